//! How urgently a coded chunk needs a piece, and which one. These are pure functions.

use protocol::Handle;
use protocol::coding::{DATA_PIECES, PARITY_PIECES, PIECES, PieceId, PieceNumber};

use super::disk_status::{DiskStatusTable, Liveness};
use super::priority::{Priority, Redundancy};
use crate::catalog::{DiskNumber, Form, Holders, Pieces};

/// With no more than this in any rack, a chunk survives the loss of a whole rack.
pub const PIECES_PER_RACK_MAX: usize = PARITY_PIECES;

/// A coded chunk's pieces, together with the status of their disks.
#[derive(Clone, Copy)]
pub struct PieceHealth<'a> {
    pub status_table: &'a DiskStatusTable,
    pub handle: Handle,
    pub pieces: Pieces,
}

impl PieceHealth<'_> {
    /// A piece with no holder counts as destroyed. A damaged one counts as lost, and so does a second one on a server.
    pub fn liveness(&self, number: PieceNumber) -> Liveness {
        let Some(disk) = self.pieces.get(number) else { return Liveness::Destroyed };
        let liveness = self.liveness_on(number, disk);
        let is_second =
            self.beside(number, disk).any(|it| (self.liveness_on(it.0, it.1), it.0) < (liveness, number));
        if liveness.is_up() && is_second { Liveness::Lost } else { liveness }
    }

    fn liveness_on(&self, number: PieceNumber, disk: DiskNumber) -> Liveness {
        let liveness = self.status_table.status(disk).liveness;
        if self.is_damaged(number, disk) { liveness.max(Liveness::Lost) } else { liveness }
    }

    pub fn is_damaged(&self, number: PieceNumber, disk: DiskNumber) -> bool {
        self.status_table.status(disk).has_damage
            && self.status_table.damaged_pieces.contains(&(PieceId { handle: self.handle, number }, disk))
    }

    /// The other pieces that are on the same server as `disk`.
    fn beside(
        &self,
        number: PieceNumber,
        disk: DiskNumber,
    ) -> impl Iterator<Item = (PieceNumber, DiskNumber)> {
        let server = |disk| self.status_table.status(disk).location.server;
        self.others(number).filter(move |(_, other)| server(*other) == server(disk))
    }

    /// The pieces that aren't destroyed, apart from `number`.
    pub fn others(&self, number: PieceNumber) -> impl Iterator<Item = (PieceNumber, DiskNumber)> {
        let survives = |disk| self.status_table.status(disk).liveness != Liveness::Destroyed;
        self.pieces.iter().filter(move |(other, disk)| *other != number && survives(*disk))
    }

    pub fn count(&self, is_counted: impl Fn(Liveness) -> bool) -> usize {
        PieceNumber::all().filter(|number| is_counted(self.liveness(*number))).count()
    }

    /// The liveness of three replicas that would be as close to being lost: that of the sixth, seventh and eighth best pieces.
    pub fn as_replicas(&self) -> [Liveness; 3] {
        let mut liveness = Vec::from_iter(PieceNumber::all().map(|number| self.liveness(number)));
        liveness.sort_unstable();
        std::array::from_fn(|nth| liveness[DATA_PIECES - 1 + nth])
    }

    /// Whether the chunk would survive no further loss, or can't be read as it is.
    pub fn is_in_danger(&self) -> bool {
        Redundancy::PIECES.is_urgent(self.count(|it| it < Liveness::InGrace))
    }

    /// Damaged pieces may still have six good blocks for each stripe.
    pub fn may_be_readable(&self) -> bool {
        self.pieces.disks().filter(|disk| self.status_table.status(*disk).may_be_readable()).count()
            >= DATA_PIECES
    }

    /// Ranks the chunk by how many more losses it can survive, as for replicas.
    pub fn priority(&self) -> Option<Priority> {
        let good_count = self.count(|it| it < Liveness::InGrace);
        match self.liveness(self.piece_to_replace()) {
            _ if !self.may_be_readable() => None,
            _ if Redundancy::PIECES.is_urgent(good_count) => Some(Priority::LastCopy),
            Liveness::Lost | Liveness::Destroyed if good_count < PIECES - 1 => {
                Some(Priority::UnderReplicated)
            }
            Liveness::Lost | Liveness::Destroyed => Some(Priority::Degraded),
            Liveness::Draining => Some(Priority::Drain),
            Liveness::Up => {
                let is_crowded = |(number, disk)| self.others_in_rack(number, disk) >= PIECES_PER_RACK_MAX;
                (self.status_table.racks > 1 && self.pieces.iter().any(is_crowded))
                    .then_some(Priority::RackSpread)
            }
            Liveness::Unknown | Liveness::InGrace => None,
        }
    }

    /// The chunk's priority, given the form that it should have and the replicas that it has already.
    pub fn need(&self, wanted: Form, holders: Holders) -> Option<Priority> {
        if !is_changing_form(wanted, holders) {
            self.priority()
        } else if self.may_be_readable() {
            Some(self.priority().filter(|it| *it <= Priority::Drain).unwrap_or(Priority::Convert))
        } else {
            holders
                .iter()
                .any(|disk| self.status_table.status(disk).liveness.is_up())
                .then_some(Priority::LastCopy)
        }
    }

    /// A holder in its grace period may be back in a moment, but one that is draining has to go.
    pub fn piece_to_replace(&self) -> PieceNumber {
        let is_urgent = self.is_in_danger();
        let rank = |number: &PieceNumber| {
            let liveness = self.liveness(*number);
            let must_go = liveness == Liveness::Draining && !is_urgent;
            let crowding = self.pieces.get(*number).map(|disk| self.others_in_rack(*number, disk));
            (liveness >= Liveness::Lost, must_go, liveness, crowding)
        };
        PieceNumber::all().max_by_key(rank).expect("there are nine")
    }

    /// Whether a copy of a piece that was found on `disk` would be better than the one that the table has.
    pub fn is_improved_by(&self, number: PieceNumber, disk: DiskNumber) -> bool {
        let (found, listed) = (self.liveness_on(number, disk), self.liveness(number));
        let is_better = found.is_up() && found < listed;
        self.is_apart(number, disk)
            && (is_better || (found == Liveness::Up && self.relieves_rack(number, disk)))
    }

    /// Whether moving a piece to `disk` would take it from a rack that has too many, to one that has room.
    pub fn relieves_rack(&self, number: PieceNumber, disk: DiskNumber) -> bool {
        let has_room = |disk| self.others_in_rack(number, disk) < PIECES_PER_RACK_MAX;
        has_room(disk) && !self.pieces.get(number).is_some_and(has_room)
    }

    pub fn is_apart(&self, number: PieceNumber, disk: DiskNumber) -> bool {
        self.beside(number, disk).next().is_none()
    }

    /// How many of the other pieces are in the same rack as `disk`.
    pub fn others_in_rack(&self, number: PieceNumber, disk: DiskNumber) -> usize {
        let rack = |disk| self.status_table.status(disk).location.rack;
        self.others(number).filter(|(_, other)| rack(*other) == rack(disk)).count()
    }
}

/// Whether a coded chunk is to lose either its pieces, or the replicas that it has beside them.
pub fn is_changing_form(wanted: Form, holders: Holders) -> bool {
    wanted == Form::Replicas || holders.count() > 0
}
