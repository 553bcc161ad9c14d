//! What tells a disk from its clone, whoever is leader: which processes have copies, and which had a disk first.

use protocol::level::Feature;
use protocol::messages::heartbeat::Register;
use protocol::{Addr, DiskId, Incarnation};

use super::Catalog;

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
