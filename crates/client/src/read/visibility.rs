//! How much of a layout a reader may use, given what it is reading for (S14, S16). Values in, values out.

use protocol::messages::layout::{Layout, LayoutTail};
use protocol::{Chunk, Lease, LeaseId, Offset, Version};

use super::plan::ReadPlan;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// What the file held when the read began, and perhaps a little more.
    Snapshot,
    Follow,
    /// Only frames that can no longer drop out (S16).
    LookBack,
    /// Frames that a cursor has passed. They were delivered, so they count even if they could drop out.
    Delivered,
    /// Frames that a job's earlier splits deliver. None can drop out, and none may be passed over.
    OtherSplits,
}

pub struct Visibility {
    pub mode: ReadMode,
    /// Where the reader is.
    pub at: Offset,
    pub until: Offset,
    /// The file's version when the read began. No later lease holds anything that a snapshot must see.
    pub first_version: Version,
    /// It allows repeats, has waited long enough for provisional chunks, and now goes round them.
    pub skips_provisional: bool,
    /// A follower is still waiting for a seal to settle.
    pub holds_back: bool,
}

/// Why a stretch goes no further.
pub enum StopReason {
    /// That is all that was wanted, or all that the layout has.
    Done,
    /// What comes next has to be sealed first, or its seal confirmed.
    Unfinalized,
    /// Only this lease's primary knows what comes next (S15).
    Open(Lease),
}

impl Visibility {
    /// Adds to `plan` what may be read of `layout`.
    pub fn extend_plan(&self, layout: Layout, plan: &mut ReadPlan) -> StopReason {
        plan.end = self.at.max(layout.start);
        self.plan_chunks(layout.chunks, plan).unwrap_or_else(|| self.plan_tail(layout.tail, plan))
    }

    /// `None` if the stretch gets past all of them.
    fn plan_chunks(&self, chunks: Vec<Chunk>, plan: &mut ReadPlan) -> Option<StopReason> {
        for chunk in chunks {
            plan.is_last = self.is_too_new(chunk.handle.lease);
            plan.skip_to(chunk.handle.index);
            let (has_no_holder, next) = (chunk.holders.is_empty(), chunk.handle.index + 1);
            match self.mode {
                _ if plan.is_last || plan.end >= self.until => return Some(StopReason::Done),
                _ if chunk.provisional && self.skips_provisional => plan.skip_to(next),
                ReadMode::LookBack if chunk.provisional => return Some(StopReason::Unfinalized),
                // Until it is sealed again, its bytes may be missing and yet not lost.
                ReadMode::Delivered if chunk.provisional && has_no_holder => {
                    return Some(StopReason::Unfinalized);
                }
                ReadMode::LookBack | ReadMode::Delivered if has_no_holder => plan.skip_to(next),
                ReadMode::Follow if chunk.provisional && self.holds_back => {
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
            LayoutTail::Open(Lease { id: lease, .. }) | LayoutTail::Unsealed { lease, .. }
                if self.is_too_new(lease) =>
            {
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
                if self.mode != ReadMode::LookBack && !self.holds_back && !verified.is_empty() {
                    runtime::cover("a reader reads what witnesses have verified");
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
