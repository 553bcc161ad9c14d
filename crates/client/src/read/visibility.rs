//! The rules for how much of a file's layout a reader may see, given its [`ReadMode`] (S14, S16). They are pure
//! functions.

use std::ops::Range;

use protocol::messages::layout::{Layout, LayoutTail};
use protocol::{Chunk, Lease, LeaseId, Offset, Version};

use super::plan::ReadPlan;

/// What a scan is for, which decides how it treats newer leases and lost chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// What the file held when the read began, and perhaps a little more.
    Snapshot,
    /// Everything, including what is appended later.
    Follow,
    /// A search for earlier copies. It passes over a finalized chunk that has no holder.
    Search,
}

/// The reader's state, as far as it decides what is visible.
pub struct Visibility {
    pub mode: ReadMode,
    /// The reader's position.
    pub at: Offset,
    pub until: Offset,
    /// The file's version when the read began. No later lease holds anything that a snapshot must see.
    pub first_version: Version,
    /// It sees only frames that no seal can cut (S16).
    pub is_committed_only: bool,
}

/// Why a plan goes no further.
pub enum StopReason {
    /// That is all that was wanted, or all that the layout has.
    Done,
    /// What comes next has to be sealed first.
    Unsealed,
    /// What comes next has to wait until its seal is final.
    Unfinalized,
    /// Only this lease's primary knows what comes next (S15).
    Open(Lease),
}

impl Visibility {
    /// Adds to `plan` what may be read of `layout`.
    pub fn extend_plan(&self, mut layout: Layout, plan: &mut ReadPlan) -> StopReason {
        plan.end = self.at.max(layout.start);
        plan.follows_cut = self.is_committed_only && plan.is_beyond_frames(&layout);
        if let (LayoutTail::More, [], Some(next)) = (&layout.tail, &layout.chunks[..], layout.next_page()) {
            plan.skip_to(next);
        }
        let chunks = std::mem::take(&mut layout.chunks);
        let tail = std::mem::replace(&mut layout.tail, LayoutTail::More);
        self.plan_chunks(chunks, &layout, plan).unwrap_or_else(|| self.plan_tail(tail, &layout, plan))
    }

    /// Adds the visible recorded chunks to `plan`. `None` if the plan gets past all of them.
    fn plan_chunks(&self, chunks: Vec<Chunk>, layout: &Layout, plan: &mut ReadPlan) -> Option<StopReason> {
        for chunk in chunks {
            plan.is_last = self.is_too_new(chunk.handle.lease);
            plan.skip_to(chunk.handle.index);
            if plan.is_last || plan.end >= self.until {
                return Some(StopReason::Done);
            }
            let limit = self.limit_in(chunk.handle.lease, layout, plan);
            let end = plan.start_of(chunk.handle.index) + u64::from(chunk.digest.length);
            match self.mode {
                // A provisional chunk with no holder isn't lost yet: a second seal may find its bytes.
                ReadMode::Search if chunk.holders.is_empty() && chunk.provisional => {
                    return Some(StopReason::Unfinalized);
                }
                ReadMode::Search if chunk.holders.is_empty() => plan.skip_to(chunk.handle.index + 1),
                _ if chunk.provisional && !self.may_leave(&chunk, end, limit, layout) => {
                    plan.add_recorded(chunk);
                    plan.end_at(limit);
                    return Some(StopReason::Unfinalized);
                }
                _ => plan.add_recorded(chunk),
            }
        }
        None
    }

    fn plan_tail(&self, tail: LayoutTail, layout: &Layout, plan: &mut ReadPlan) -> StopReason {
        match tail {
            _ if plan.end >= self.until => {}
            LayoutTail::More => {}
            LayoutTail::End { next } => {
                plan.skip_to(next);
                plan.is_last = true;
            }
            LayoutTail::Open(Lease { id: lease, unrecorded: start, .. })
            | LayoutTail::Unsealed { lease, indices: Range { start, .. }, .. }
                if self.is_too_new(lease) =>
            {
                plan.skip_to(start);
                plan.is_last = true;
            }
            LayoutTail::Open(lease) => {
                plan.skip_to(lease.unrecorded);
                return StopReason::Open(lease);
            }
            LayoutTail::Unsealed { lease, indices, verified } => {
                plan.skip_to(indices.start);
                let limit = self.limit_in(lease, layout, plan);
                if plan.end < limit && !verified.is_empty() {
                    runtime::cover("a reader reads what restarted replicas have verified");
                    plan.add_verified(verified);
                    plan.end_at(limit);
                }
                return StopReason::Unsealed;
            }
        }
        StopReason::Done
    }

    /// Whether the plan may go on beyond a provisional chunk that has frames up to `end`. A reader stays at that end while a second
    /// seal could cut them without recording a loss, since only its position there would show it the cut.
    fn may_leave(&self, chunk: &Chunk, end: Offset, limit: Offset, layout: &Layout) -> bool {
        match self.is_committed_only && self.mode != ReadMode::Search && chunk.digest.length > 0 {
            true => layout.mark_of(chunk.handle.lease.version) >= Some(end),
            false => limit >= end,
        }
    }

    /// How far the plan may go into a lease whose end isn't final.
    fn limit_in(&self, lease: LeaseId, layout: &Layout, plan: &ReadPlan) -> Offset {
        match self.is_committed_only {
            true => layout.mark_of(lease.version).map_or(plan.end, |mark| mark.max(plan.end)),
            false => Offset(u64::MAX),
        }
    }

    fn is_too_new(&self, lease: LeaseId) -> bool {
        self.mode != ReadMode::Follow && lease.version > self.first_version
    }
}
