//! What the coordinator decides: where a lease's positions end (O4) and begin (O5), and which leases a look-back reads (O9).

use super::position::{LANE_COUNT, Lanes, Position};

/// The position that no record or promise of an ending lease is above.
///
/// `reports` has the highest position that each fenced live replica has heard, or that of a primary that has stopped for
/// good. With none, all that is known is `highest_ceiling`: the last that this leader gave to the primary, or if it gave
/// none, the ceiling of the time that it inherited.
pub fn final_ceiling(reports: impl IntoIterator<Item = Position>, highest_ceiling: Position) -> Position {
    reports.into_iter().max().unwrap_or(highest_ceiling)
}

/// The highest final ceiling of any of a file's leases. It lasts as long as the file does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct FileFloor(pub Position);

impl FileFloor {
    pub fn handle_lease_end(&mut self, final_ceiling: Position) {
        self.0 = self.0.max(final_ceiling);
    }

    /// The floor of a lease that is granted now. All its positions are above that.
    pub fn for_grant(self, committed_time: Position) -> Position {
        self.0.max(committed_time)
    }

    /// What a complete list of the file's leases promises of those that are granted after it (O6).
    ///
    /// While some lease hasn't ended, the next grant waits for a lease to end and begins above that lease's promises. So
    /// the list needn't hold a reader back.
    pub fn for_later_grants(self, committed_time: Position, all_have_ended: bool) -> Position {
        if all_have_ended { self.for_grant(committed_time) } else { Position::MAX }
    }
}

/// A lane for a concurrent lease, given the lanes of the file's leases that haven't ended.
pub fn free_lane(taken: &[Lanes]) -> Option<Lanes> {
    assert!(!taken.contains(&Lanes::All), "W1: no lease is granted beside an exclusive one");
    (0..LANE_COUNT).map(Lanes::One).find(|lane| !taken.contains(lane))
}

/// Whether a lease can hold an earlier copy of the record that was resent at `resend`, with the lower bound `bound`.
///
/// `end` is the lease's last position if it is sealed, its final ceiling if it has only ended, and otherwise
/// [`Position::MAX`]. A writer leaves a copy only in a lease that has ended, and resends above that lease's end (O8).
pub fn may_hold_copy(end: Position, bound: Position, resend: Position) -> bool {
    bound < end && end < resend
}
