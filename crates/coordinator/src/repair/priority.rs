//! How urgently a chunk needs a copy, and which of its holders the copy should replace. These are pure functions.

use protocol::Handle;

use super::disk_status::{DiskStatusTable, Liveness};
use crate::catalog::{DiskNumber, Form, Holders};

/// A rebalancing move must leave the source fuller than the target by this factor, so that no move is ever undone.
const REBALANCE_HYSTERESIS: f64 = 1.05;

/// Why a chunk needs a copy, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// One more failure could lose the chunk, so it gets no grace period.
    LastCopy,
    /// It would survive one more failure.
    UnderReplicated,
    /// A coded chunk lacks one piece, and would still survive two more failures.
    Degraded,
    Drain,
    /// The chunk is in fewer racks than it could be.
    RackSpread,
    Rebalance,
    /// The chunk is to be coded, or to go back to replicas. This takes turns with rebalancing.
    Convert,
}

impl Priority {
    pub const ALL: [Self; 7] = [
        Self::LastCopy,
        Self::UnderReplicated,
        Self::Degraded,
        Self::Drain,
        Self::RackSpread,
        Self::Rebalance,
        Self::Convert,
    ];
}

/// How many parts of a chunk it takes to read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Redundancy {
    needed: usize,
}

impl Redundancy {
    pub const REPLICAS: Self = Self { needed: 1 };
    pub const PIECES: Self = Self { needed: protocol::coding::DATA_PIECES };

    /// Whether a chunk with this many good parts would survive no further loss.
    pub fn is_urgent(self, good_count: usize) -> bool {
        good_count <= self.needed
    }
}

/// A chunk's holders, together with the status of their disks.
#[derive(Clone, Copy)]
pub struct ChunkHealth<'a> {
    pub status_table: &'a DiskStatusTable,
    pub handle: Handle,
    pub holders: Holders,
}

impl ChunkHealth<'_> {
    /// A holder's liveness for this chunk. A damaged replica counts as lost. So does a second one on the same server, where
    /// moving a disk can put it, since one failure would take both.
    pub fn liveness(&self, disk: DiskNumber) -> Liveness {
        let liveness = self.replica_liveness(disk);
        let server = |disk| self.status_table.status(disk).location.server;
        let is_doubled_by =
            |other| server(other) == server(disk) && (self.replica_liveness(other), other) < (liveness, disk);
        let is_second =
            liveness.is_up() && self.holders.iter().any(is_doubled_by) && self.holders.contains(disk);
        if is_second { Liveness::Lost } else { liveness }
    }

    fn replica_liveness(&self, disk: DiskNumber) -> Liveness {
        let liveness = self.status_table.status(disk).liveness;
        if self.status_table.is_damaged(self.handle, disk) { liveness.max(Liveness::Lost) } else { liveness }
    }

    /// The three holders' liveness, best first. A missing holder counts as a destroyed one.
    pub fn holder_liveness(&self) -> [Liveness; 3] {
        let mut holder_liveness = [Liveness::Destroyed; 3];
        holder_liveness.iter_mut().zip(self.holders.iter()).for_each(|(it, disk)| *it = self.liveness(disk));
        holder_liveness.sort_unstable();
        holder_liveness
    }

    pub fn rack_count(&self) -> usize {
        count_racks(self.status_table, self.holders.iter())
    }

    pub fn priority(&self) -> Option<Priority> {
        use Liveness::{Draining, InGrace, Lost, Unknown, Up};
        match self.holder_liveness() {
            [Up, Up, Up] => (self.rack_count() < self.status_table.racks).then_some(Priority::RackSpread),
            [Up | Draining, second, third] if second >= InGrace && third >= InGrace => {
                Some(Priority::LastCopy)
            }
            [Up | Draining, _, third] if third >= Lost => Some(Priority::UnderReplicated),
            holder_liveness @ [Up | Draining, ..] => {
                holder_liveness.contains(&Draining).then_some(Priority::Drain)
            }
            [Unknown, ..] => None,
            // Damaged replicas may still have a whole chunk between them, and a disk that takes no writes may be read.
            _ => self
                .holders
                .iter()
                .map(|disk| self.status_table.status(disk))
                .any(|status| status.may_be_readable())
                .then_some(Priority::LastCopy),
        }
    }

    /// The holder that a new one should replace, or `None` if fewer than three survive.
    pub fn holder_to_replace(&self) -> Option<DiskNumber> {
        if self.holder_liveness()[2] == Liveness::Destroyed {
            return None;
        }
        // A holder in its grace period may be back in a moment, but one that is draining has to go.
        let rank = |disk: &DiskNumber| {
            let liveness = self.liveness(*disk);
            let must_go = liveness == Liveness::Draining && self.holder_liveness()[1].is_up();
            (
                liveness >= Liveness::Lost,
                must_go,
                liveness,
                count_racks(self.status_table, self.remaining_holders(Some(*disk))),
            )
        };
        self.holders.iter().max_by_key(rank)
    }

    /// The surviving holders, apart from `replaced`.
    pub fn remaining_holders(
        &self,
        replaced: Option<DiskNumber>,
    ) -> impl Iterator<Item = DiskNumber> + Clone + use<'_> {
        let stays = move |disk: &DiskNumber| {
            Some(*disk) != replaced && self.status_table.status(*disk).liveness != Liveness::Destroyed
        };
        self.holders.iter().filter(stays)
    }

    /// The racks that the chunk would be in after a swap, or `None` if two holders would share a server.
    fn racks_after(&self, replaced: Option<DiskNumber>, incoming: DiskNumber) -> Option<usize> {
        let server = |disk| self.status_table.status(disk).location.server;
        let is_apart = self.remaining_holders(replaced).all(|disk| server(disk) != server(incoming));
        is_apart.then(|| count_racks(self.status_table, self.remaining_holders(replaced).chain([incoming])))
    }

    pub fn gains_rack(&self, replaced: Option<DiskNumber>, incoming: DiskNumber) -> bool {
        self.racks_after(replaced, incoming) > Some(self.rack_count())
    }

    /// Whether a replica found on `disk` would leave the chunk better off, in place of `replaced`.
    pub fn is_improved_by(&self, disk: DiskNumber, replaced: Option<DiskNumber>) -> bool {
        let replaced_liveness = replaced.map_or(Liveness::Destroyed, |replaced| self.liveness(replaced));
        let liveness = self.liveness(disk);
        let is_better =
            liveness.is_up() && liveness < replaced_liveness && self.racks_after(replaced, disk).is_some();
        is_better || (liveness == Liveness::Up && self.gains_rack(replaced, disk))
    }

    /// How much fuller `source` is than `target`, if moving this replica of `bytes` would bring the two closer and cost
    /// the chunk no rack.
    pub fn rebalance_gain(
        &self,
        source: DiskNumber,
        target: DiskNumber,
        bytes: u32,
        held: impl Fn(DiskNumber) -> u64,
    ) -> Option<f64> {
        let gain = fullness_gain(self.status_table, source, target, bytes, held)?;
        let can_move = !self.holders.contains(target)
            && self.racks_after(Some(source), target) >= Some(self.rack_count())
            && self.holder_liveness() == [Liveness::Up; 3];
        can_move.then_some(gain)
    }

    /// Whether the chunk should be coded now.
    pub fn is_due_for_coding(&self, wanted: Form) -> bool {
        wanted == Form::Pieces
            && self.status_table.coding_obstacle().is_none()
            && self.holder_liveness() == [Liveness::Up; 3]
            && self.priority().is_none()
    }
}

/// How much fuller `source` is than `target`, if moving `bytes` would bring the two closer.
pub fn fullness_gain(
    status_table: &DiskStatusTable,
    source: DiskNumber,
    target: DiskNumber,
    bytes: u32,
    held: impl Fn(DiskNumber) -> u64,
) -> Option<f64> {
    let fullness =
        |disk, change: f64| (held(disk) as f64 + change) / status_table.status(disk).total_bytes as f64;
    let can_move = status_table.status(source).total_bytes > 0
        && !status_table.status(source).in_maintenance
        && fullness(source, -f64::from(bytes)) >= fullness(target, bytes.into()) * REBALANCE_HYSTERESIS;
    can_move.then(|| fullness(source, 0.0) - fullness(target, 0.0))
}

fn count_racks(status_table: &DiskStatusTable, disks: impl Iterator<Item = DiskNumber> + Clone) -> usize {
    let racks = disks.map(|disk| status_table.status(disk).location.rack);
    racks.clone().enumerate().filter(|(nth, rack)| !racks.clone().take(*nth).any(|it| it == *rack)).count()
}
