//! How much of a layout a reader may use, given what it is reading for (S14, S16). Values in, values out.

use protocol::messages::layout::{Layout, LayoutTail};
use protocol::{Chunk, Lease, LeaseId, Offset, Version};

use super::stretch::Stretch;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// What the file held when the read began, and perhaps a little more.
    Snapshot,
    Follow,
    /// Only frames that can no longer drop out (S16).
    LookBack,
    /// Frames that a cursor has passed. They were delivered, so they count even if they could drop out.
    Retrace,
    /// Frames that a job's earlier splits deliver. None can drop out, and none may be passed over.
    OtherSplits,
}

pub struct Scope {
    pub purpose: Purpose,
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
pub enum Stop {
    /// That is all that was wanted, or all that the layout has.
    Done,
    /// What comes next has to be sealed first, or its seal confirmed.
    Unsettled,
    /// Only this lease's primary knows what comes next (S15).
    Open(Lease),
}

impl Scope {
    /// Adds to `stretch` what may be read of `layout`.
    pub fn cover(&self, layout: Layout, stretch: &mut Stretch) -> Stop {
        stretch.end = self.at.max(layout.start);
        self.cover_chunks(layout.chunks, stretch).unwrap_or_else(|| self.cover_beyond(layout.tail, stretch))
    }

    /// `None` if the stretch gets past all of them.
    fn cover_chunks(&self, chunks: Vec<Chunk>, stretch: &mut Stretch) -> Option<Stop> {
        for chunk in chunks {
            stretch.is_last = self.is_too_new(chunk.handle.lease);
            stretch.skip_to(chunk.handle.index);
            let (has_no_holder, next) = (chunk.holders.is_empty(), chunk.handle.index + 1);
            match self.purpose {
                _ if stretch.is_last || stretch.end >= self.until => return Some(Stop::Done),
                _ if chunk.provisional && self.skips_provisional => stretch.skip_to(next),
                Purpose::LookBack if chunk.provisional => return Some(Stop::Unsettled),
                // Until it is sealed again, its bytes may be missing and yet not lost.
                Purpose::Retrace if chunk.provisional && has_no_holder => return Some(Stop::Unsettled),
                Purpose::LookBack | Purpose::Retrace if has_no_holder => stretch.skip_to(next),
                Purpose::Follow if chunk.provisional && self.holds_back => return Some(Stop::Unsettled),
                _ => stretch.add_recorded(chunk),
            }
        }
        None
    }

    fn cover_beyond(&self, beyond: LayoutTail, stretch: &mut Stretch) -> Stop {
        match beyond {
            _ if stretch.end >= self.until => {}
            LayoutTail::More => {}
            LayoutTail::End { next } => {
                stretch.skip_to(next);
                stretch.is_last = true;
            }
            LayoutTail::Open(Lease { id: lease, .. }) | LayoutTail::Unsealed { lease, .. }
                if self.is_too_new(lease) =>
            {
                stretch.is_last = true;
            }
            LayoutTail::Open(lease) => {
                stretch.skip_to(lease.unrecorded);
                return Stop::Open(lease);
            }
            LayoutTail::Unsealed { indices, .. } if self.skips_provisional => {
                stretch.skip_to(indices.end);
                stretch.is_last = stretch.end == self.at;
            }
            LayoutTail::Unsealed { indices, verified, .. } => {
                stretch.skip_to(indices.start);
                if self.purpose != Purpose::LookBack && !self.holds_back && !verified.is_empty() {
                    runtime::cover("a reader reads what witnesses have verified");
                    stretch.add_verified(verified);
                }
                return Stop::Unsettled;
            }
        }
        Stop::Done
    }

    fn is_too_new(&self, lease: LeaseId) -> bool {
        self.purpose != Purpose::Follow && lease.version > self.first_version
    }
}
