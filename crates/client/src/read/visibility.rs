//! The rules for how much of a file's layout a reader may see, given its [`ReadMode`] (S14, S16). They are pure
//! functions.

use std::ops::Range;

use protocol::messages::layout::{Layout, LayoutTail};
use protocol::{Chunk, Lease, LeaseId, Offset, Version};

use super::plan::ReadPlan;

/// What a scan is for, which decides how it treats provisional chunks and newer leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// What the file held when the read began, and perhaps a little more.
    Snapshot,
    /// Everything, including what is appended later.
    Follow,
    /// A search for a record's first copy. It sees only frames that can no longer be truncated (S16).
    LookBack,
    /// A look-back over frames that a cursor's readers have delivered. They count even if they are provisional.
    Delivered,
    /// A look-back over frames that a job's earlier splits deliver. None is provisional, and none may be skipped.
    OtherSplits,
}

/// The reader's state, as far as it decides what is visible.
pub struct Visibility {
    pub mode: ReadMode,
    /// The reader's position.
    pub at: Offset,
    pub until: Offset,
    /// The file's version when the read began. No later lease holds anything that a snapshot must see.
    pub first_version: Version,
    /// The reader allows repeats, has waited long enough for provisional chunks, and now skips them.
    pub skips_provisional: bool,
    /// A follower is still waiting for a seal to be finalized.
    pub awaits_finalization: bool,
}

/// Why a plan goes no further.
pub enum StopReason {
    /// That is all that was wanted, or all that the layout has.
    Done,
    /// What comes next has to be sealed first, or its seal finalized.
    Unfinalized,
    /// Only this lease's primary knows what comes next (S15).
    Open(Lease),
}

impl Visibility {
    /// Adds to `plan` what may be read of `layout`.
    pub fn extend_plan(&self, layout: Layout, plan: &mut ReadPlan) -> StopReason {
        plan.end = self.at.max(layout.start);
        if let (LayoutTail::More, [], Some(next)) = (&layout.tail, &layout.chunks[..], layout.next_page()) {
            plan.skip_to(next);
        }
        self.plan_chunks(layout.chunks, plan).unwrap_or_else(|| self.plan_tail(layout.tail, plan))
    }

    /// Adds the visible recorded chunks to `plan`. `None` if the plan gets past all of them.
    fn plan_chunks(&self, chunks: Vec<Chunk>, plan: &mut ReadPlan) -> Option<StopReason> {
        for chunk in chunks {
            plan.is_last = self.is_too_new(chunk.handle.lease);
            plan.skip_to(chunk.handle.index);
            let (has_no_holder, next) = (chunk.holders.is_empty(), chunk.handle.index + 1);
            match self.mode {
                _ if plan.is_last || plan.end >= self.until => return Some(StopReason::Done),
                _ if chunk.provisional && self.skips_provisional => plan.skip_to(next),
                ReadMode::LookBack if chunk.provisional => return Some(StopReason::Unfinalized),
                // A provisional chunk with no holder isn't lost yet: a second seal may find its bytes.
                ReadMode::Delivered if chunk.provisional && has_no_holder => {
                    return Some(StopReason::Unfinalized);
                }
                ReadMode::LookBack | ReadMode::Delivered if has_no_holder => plan.skip_to(next),
                ReadMode::Follow if chunk.provisional && self.awaits_finalization => {
                    return Some(StopReason::Unfinalized);
                }
                _ => plan.add_recorded(chunk),
            }
        }
        None
    }

    fn plan_tail(&self, tail: LayoutTail, plan: &mut ReadPlan) -> StopReason {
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
            LayoutTail::Unsealed { indices, .. } if self.skips_provisional => {
                plan.skip_to(indices.end);
                plan.is_last = plan.end == self.at;
            }
            LayoutTail::Unsealed { indices, verified, .. } => {
                plan.skip_to(indices.start);
                if self.mode != ReadMode::LookBack && !self.awaits_finalization && !verified.is_empty() {
                    runtime::cover("a reader reads what restarted replicas have verified");
                    plan.add_verified(verified);
                }
                return StopReason::Unfinalized;
            }
        }
        StopReason::Done
    }

    fn is_too_new(&self, lease: LeaseId) -> bool {
        self.mode != ReadMode::Follow && lease.version > self.first_version
    }
}
