//! Whether a resent record, of which no copy has been found, would come after a later record of its writer (S16).
//!
//! The lease that held the later record held this one too, before it (S8). So an honest writer's record is late only if
//! the reader couldn't see that part of that lease. Elsewhere, a writer that numbers its records backwards stops nobody.

use protocol::{Offset, Sequence};

use super::holes::Holes;

/// What a reader does with a resent record that it can't vouch for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Repeats {
    /// It stops.
    Forbidden,
    /// The reader began near the file's end, and has missed nothing since. It delivers the record, but keeps order.
    Implied,
    /// It delivers the record.
    Allowed,
}

/// What is known of the lease that a frame is in.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Provenance {
    /// The lease has no frame below this.
    pub lease_floor: Offset,
    /// The frame's chunk wasn't finalized, so a seal may since have cut the frame, and others before it.
    pub may_be_cut: bool,
}

/// What has been delivered of one writer's records after a given one.
pub(super) struct LaterRecords {
    /// Where the newest is from that the reader or a look-back has seen.
    seen: Option<Provenance>,
    /// One was in a provisional chunk.
    has_provisional: bool,
    /// No look-back has found that one, so it has been cut or trimmed itself.
    has_missing: bool,
}

#[derive(PartialEq, Eq)]
pub(super) enum Lateness {
    InOrder,
    Late,
    /// It is late, but its first copy was before the start of a reader that isn't owed it.
    NotOwed,
}

impl LaterRecords {
    /// Takes the newest of the writer's delivered records that has been seen, and the newest that was provisional.
    pub fn new(
        sequence: Sequence,
        seen: Option<(Sequence, Provenance)>,
        provisional: Option<Sequence>,
    ) -> Self {
        let has_provisional = provisional > Some(sequence);
        Self {
            seen: seen.filter(|(newest, _)| *newest > sequence).map(|(_, provenance)| provenance),
            has_provisional,
            has_missing: has_provisional && provisional > seen.map(|(newest, _)| newest),
        }
    }

    pub fn has_any(&self) -> bool {
        self.seen.is_some() || self.has_provisional
    }

    /// Judges a record that was first sent at `bound` or above, for readers of which the first began at `start`.
    pub fn judge(&self, bound: Offset, start: Offset, holes: &Holes, repeats: Repeats) -> Lateness {
        match repeats {
            Repeats::Forbidden if self.may_follow_hole(bound, start, holes) => Lateness::Late,
            // Such a reader knows as much as any other, unless it has shortened a look-back.
            Repeats::Implied if !holes.may_have_missed_any && !self.may_follow_hole(bound, start, holes) => {
                Lateness::InOrder
            }
            // A second seal may yet cut what is before a provisional record.
            Repeats::Implied
                if self
                    .seen
                    .is_some_and(|it| it.lease_floor < start || holes.has_any_above(it.lease_floor)) =>
            {
                if self.has_provisional {
                    Lateness::Late
                } else {
                    Lateness::NotOwed
                }
            }
            _ => Lateness::InOrder,
        }
    }

    fn may_follow_hole(&self, bound: Offset, start: Offset, holes: &Holes) -> bool {
        let is_before_start = bound < start;
        let is_in_lease = self.seen.is_some_and(|Provenance { lease_floor, may_be_cut }| {
            let from = lease_floor.max(bound);
            holes.has_any_above(from) || (may_be_cut && is_before_start && holes.may_have_cut_above(from))
        });
        is_in_lease || (self.has_missing && (is_before_start || holes.has_any_above(bound)))
    }
}
