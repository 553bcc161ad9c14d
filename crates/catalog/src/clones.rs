//! What tells a disk from its clone, whoever is leader: which processes have copies, and which had a disk first.

use protocol::level::Feature;
use protocol::messages::heartbeat::Register;
use protocol::{Addr, DiskId, Incarnation, ReplicaSlot};

use super::{Catalog, DiskNumber};

/// How many refused clones are remembered. One that is forgotten is refused again, if its original is running then.
const REFUSED_CLONES_MAX: usize = 1024;
/// How many moves of disks are remembered. An original whose move is forgotten is refused, with its data intact.
const DISPLACED_MAX: usize = 4096;

impl Catalog {
    /// The disk of which this process has been found to have a copy.
    pub fn cloned_disk(&self, register: &Register) -> Option<DiskId> {
        let (incarnation, disk) = self.head.refused_clones.get(&register.addr)?;
        (*incarnation == register.incarnation).then_some(*disk)
    }

    /// Whether the disk was taken to have moved while this process, which ran it, was silent.
    pub fn was_taken_from(&self, disk: DiskId, process: Incarnation) -> bool {
        self.head.displaced.contains(&(disk, process))
    }

    /// Whether a later process has had this replica's port on the same boot of the same machine, which no clone can.
    pub fn has_certainly_stopped(&self, replica: &ReplicaSlot) -> bool {
        let server = self.server_at(&replica.addr).and_then(|number| self.server(number));
        server.is_some_and(|server| server.stopped.contains(&replica.incarnation))
    }

    /// Whether the disk counts as destroyed only because another machine, or another boot, has shown a new one at its address.
    pub fn is_only_presumed_destroyed(&self, disk: DiskNumber) -> bool {
        self.is_destroyed(disk) && *self.disk(disk).may_run_elsewhere
    }

    pub(super) fn refuse_clone(&mut self, addr: Addr, process: Incarnation, disk: DiskId) {
        self.head.refused_clones.remove(&addr);
        while self.has(Feature::DisplacedDisks) && self.head.refused_clones.len() >= REFUSED_CLONES_MAX {
            self.head.refused_clones.pop_first();
        }
        self.head.refused_clones.insert(addr, (process, disk));
    }

    pub(super) fn note_taken_from(&mut self, disk: DiskId, process: Incarnation) {
        if self.has(Feature::DisplacedDisks) {
            if self.head.displaced.len() >= DISPLACED_MAX {
                self.head.displaced.pop_front();
            }
            self.head.displaced.push_back((disk, process));
        }
    }

    /// If the process has got the disk back, then all that have had it since had copies, and have no claim to it.
    pub(super) fn note_given_to(&mut self, disk: DiskId, process: Incarnation) {
        let mut is_since = false;
        self.head.displaced.retain(|taken| {
            is_since |= *taken == (disk, process);
            !(is_since && taken.0 == disk)
        });
    }
}
