//! The parts of a file whose frames a reader can't see, and never will (S16). It does no IO.
//!
//! A scan sees a trim, a void, or a chunk that is damaged or lost. It can't see that a seal has cut a lease short, since
//! that looks like any other gap. So a look-back notices a cut only where it expects a frame, and finds none.

use std::collections::BTreeSet;
use std::ops::Range;

use protocol::Offset;

use crate::read::offset_set::OffsetSet;

/// What a reader knows of the holes in its file.
#[derive(Default)]
pub(super) struct Holes {
    /// Those that records may have been delivered from, by this reader or an earlier one.
    delivered: OffsetSet,
    /// The end of the highest that a scan has seen.
    end: Offset,
    /// The highest end of a look-back that found no frame there. A seal may have cut the frames before it.
    cuts_end: Offset,
    /// A look-back was shortened or left out, so frames and holes before the reader's start may not have been seen.
    pub may_have_missed_any: bool,
}

impl Holes {
    /// Notes where the holes end that the reader has passed. It delivered nothing from those.
    pub fn handle_passed(&mut self, end: Offset) {
        self.end = self.end.max(end);
    }

    /// Adds what a look-back over `wanted` has met. Nothing below `delivered_from` has been delivered.
    pub fn handle_search(&mut self, search: HoleSearch, wanted: &OffsetSet, delivered_from: Option<Offset>) {
        let HoleSearch { seen, never_delivered, unconfirmed, unreached } = search;
        let seen = seen.intersection(wanted);
        self.end = self.end.max(seen.end());
        self.cuts_end = self.cuts_end.max(unreached.last().map_or(Offset(0), |last| *last + 1));

        let mut gone = seen.without(&never_delivered);
        unconfirmed.into_iter().filter(|it| wanted.contains(*it)).for_each(|cut| gone.insert(cut..cut + 1));
        for range in gone.within(delivered_from.unwrap_or(Offset(u64::MAX))..Offset(u64::MAX)).ranges() {
            self.delivered.insert(range.clone());
        }
    }

    /// Whether a record that was delivered may have been in this range, and be gone.
    pub fn hide_delivery_in(&self, range: Range<Offset>) -> bool {
        range.start < self.delivered.end_below(range.end)
    }

    /// Whether any frame is known to be gone from `offset` on.
    pub fn has_any_above(&self, offset: Offset) -> bool {
        offset < self.end
    }

    /// Whether a seal may have cut frames from `offset` on, which the reader had never seen.
    pub fn may_have_cut_above(&self, offset: Offset) -> bool {
        offset < self.cuts_end
    }
}

/// The holes that one look-back has met so far.
#[derive(Default)]
pub(super) struct HoleSearch {
    seen: OffsetSet,
    /// Those of them that are known to be older than any delivery.
    never_delivered: OffsetSet,
    /// The [last offsets](super::provisional::ProvisionalDeliveries::last_offsets) of deliveries, at which no frame has
    /// been seen yet.
    unconfirmed: BTreeSet<Offset>,
    /// The last offsets of the ranges that are searched, at which no frame has been seen yet.
    unreached: BTreeSet<Offset>,
}

impl HoleSearch {
    /// Says which offsets are searched.
    pub fn expect_to_reach(&mut self, wanted: &OffsetSet) {
        self.unreached = wanted.ranges().iter().map(|range| Offset(range.end.0 - 1)).collect();
    }

    /// Adds offsets up to which records were delivered, so that whatever has no frame at one counts as gone.
    pub fn expect_frames_at(&mut self, offsets: &BTreeSet<Offset>) {
        self.unconfirmed.extend(offsets);
    }

    /// Notes that frames still fill these offsets.
    pub fn confirm(&mut self, offsets: Range<Offset>) {
        self.unconfirmed.retain(|offset| !offsets.contains(offset));
        self.unreached.retain(|offset| !offsets.contains(offset));
    }

    /// Notes offsets whose frames can't be read, and never will be.
    pub fn observe(&mut self, hole: Range<Offset>, may_have_been_delivered: bool) {
        if !may_have_been_delivered {
            self.never_delivered.insert(hole.clone());
        }
        self.seen.insert(hole);
    }
}
