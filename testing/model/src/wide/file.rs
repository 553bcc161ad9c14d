//! The file's leases, and what the coordinator does to them (W1, W2, W8).
//!
//! A hand-over is a seal and then a grant, a split is a seal and then several, and a merge is several seals and then
//! one. Here those are separate steps in any order, which includes every policy that a coordinator could have.

use std::ops::Range;

use super::Shortcut::*;
use super::{Focus, LEASES_MAX, Scope};

/// The chunks in a new lease's range.
const RANGE_CHUNKS: u8 = 2;
/// The chunks in a range whose limit has been raised.
const RAISED_RANGE_CHUNKS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Frame {
    pub writer: u8,
    pub sequence: u8,
    /// A resend's lower bound (S9).
    pub look_back_to: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Status {
    #[default]
    Open,
    /// It has ended with its seal undecided (S12). Readers get what a restarted replica has verified (S10).
    Skipped,
    /// Sealed with a tail that a second seal may drop (S13).
    Provisional,
    Finalized,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lease {
    pub status: Status,
    pub start: u8,
    /// The commit mark. The frames from here to `end` are the unacknowledged tail.
    pub mark: u8,
    pub end: u8,
    pub limit: u8,
    /// The grant's list, with a bit for each lease that had not ended.
    pub unended_at_grant: u8,
    frames: [Frame; RAISED_RANGE_CHUNKS as usize],
}

impl Lease {
    pub fn is_open(&self) -> bool {
        self.status == Status::Open
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.status, Status::Provisional | Status::Finalized)
    }

    /// The offsets that a reader can be given.
    pub fn readable(&self) -> Range<u8> {
        self.start..if self.is_open() { self.mark } else { self.end }
    }

    /// The offsets that can no longer be truncated.
    pub fn lasting(&self) -> Range<u8> {
        self.start..if self.status == Status::Finalized { self.end } else { self.mark }
    }

    pub fn frame(&self, offset: u8) -> Frame {
        self.frames[usize::from(offset - self.start)]
    }

    pub fn push(&mut self, frame: Frame) {
        self.frames[usize::from(self.end - self.start)] = frame;
        self.end += 1;
    }

    fn seal(&mut self, end: u8) {
        self.frames[usize::from(end - self.start)..].fill(Frame::default());
        self.end = end;
        self.status = if end > self.mark { Status::Provisional } else { Status::Finalized };
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CoordinatorStep {
    Grant,
    RaiseLimit {
        lease: usize,
    },
    Skip {
        lease: usize,
    },
    Seal {
        lease: usize,
        end: u8,
    },
    SealAgain {
        lease: usize,
        end: u8,
    },
    Finalize {
        lease: usize,
    },
    /// A lower greatest width takes effect.
    Narrow,
    /// Retention trims the first chunk.
    Expire,
}

/// A lease's index is its place in the order of grants, and stands for its version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct File {
    leases: [Lease; LEASES_MAX],
    granted: u8,
    frontier: u8,
    /// The greatest width in force.
    pub width: u8,
    /// Everything below this offset has been trimmed.
    pub start: u8,
    /// A record was acknowledged at an offset that had already been trimmed.
    pub acknowledged_below_start: bool,
}

impl File {
    pub fn new(width: u8) -> Self {
        Self { width, ..Self::default() }
    }

    pub fn leases(&self) -> &[Lease] {
        &self.leases[..self.granted.into()]
    }

    pub fn lease_mut(&mut self, lease: usize) -> &mut Lease {
        &mut self.leases[lease]
    }

    pub fn ids(&self) -> Range<usize> {
        0..self.granted.into()
    }

    /// Whether `earlier` is in the list of the grant of `later`.
    pub fn lists(&self, later: usize, earlier: usize) -> bool {
        self.leases[later].unended_at_grant & (1 << earlier) != 0
    }

    /// Whether the catalog still has this grant's list: the lease is unsealed, or has a chunk that isn't trimmed.
    pub fn keeps_list(&self, lease: usize) -> bool {
        let it = &self.leases[lease];
        !it.is_sealed() || it.end > it.start.max(self.start)
    }

    /// Whether `earlier` had ended when `later` was granted.
    pub fn precedes(&self, earlier: usize, later: usize) -> bool {
        earlier < later && !self.lists(later, earlier)
    }

    pub fn can_grant(&self) -> bool {
        self.unended().count_ones() < self.width.into()
    }

    fn unended(&self) -> u8 {
        self.ids().filter(|&id| self.leases[id].is_open()).map(|id| 1 << id).sum()
    }

    fn is_last(&self, lease: usize) -> bool {
        lease + 1 == self.ids().end
    }

    /// Whether the width can fall by one, and leave every writer a lawful lease or room for a grant (W2).
    fn can_narrow(&self, scope: &Scope) -> bool {
        let (unended, width) = (self.unended().count_ones(), u32::from(self.width) - 1);
        let suits_everyone = |open: usize| {
            self.leases[open].is_open()
                && self.ids().all(|id| self.leases[id].is_open() || self.precedes(id, open))
        };
        unended < width
            || unended == width && (self.ids().any(suits_everyone) || scope.takes(NarrowOnceTheLeasesFit))
    }

    /// Whether the first chunk is neither beyond the frontier nor one that an unsealed lease could yet fill (W8).
    fn can_expire(&self, scope: &Scope) -> bool {
        let is_unfinished = |it: &Lease| !it.is_sealed() && (it.mark..it.limit).contains(&self.start);
        self.leases().iter().any(|it| it.readable().end > self.start.max(it.start))
            && (scope.takes(TrimPastAnUnsealedLease) || !self.leases().iter().any(is_unfinished))
    }

    pub fn steps(&self, scope: &Scope, mut offer: impl FnMut(CoordinatorStep)) {
        if self.ids().end < scope.leases && self.can_grant() {
            offer(CoordinatorStep::Grant);
        }
        if scope.focus == Focus::SplitsAndNarrowing && self.width > 1 && self.can_narrow(scope) {
            offer(CoordinatorStep::Narrow);
        }
        if scope.focus == Focus::Trims && self.can_expire(scope) {
            offer(CoordinatorStep::Expire);
        }
        for (lease, it) in self.leases().iter().enumerate() {
            let needs_room = it.end == it.limit && it.limit < it.start + RAISED_RANGE_CHUNKS;
            if it.is_open() && needs_room && (self.is_last(lease) || scope.takes(RaiseAnyLimit)) {
                offer(CoordinatorStep::RaiseLimit { lease });
            }
            if it.is_open() {
                offer(CoordinatorStep::Skip { lease });
            }
            if !it.is_sealed() {
                (it.mark..=it.end).for_each(|end| offer(CoordinatorStep::Seal { lease, end }));
            }
            if it.status == Status::Provisional {
                (it.mark..it.end).for_each(|end| offer(CoordinatorStep::SealAgain { lease, end }));
            }
            // Only splits wait for this. To the other readers, a seal that is never finalized is the harder case.
            if it.status == Status::Provisional && scope.focus == Focus::SplitsAndNarrowing {
                offer(CoordinatorStep::Finalize { lease });
            }
        }
    }

    pub fn take(&mut self, scope: &Scope, step: CoordinatorStep) {
        match step {
            CoordinatorStep::Grant => {
                let (start, limit) = (self.frontier, self.frontier + RANGE_CHUNKS);
                let unended_at_grant = self.unended();
                self.leases[usize::from(self.granted)] =
                    Lease { start, mark: start, end: start, limit, unended_at_grant, ..Lease::default() };
                (self.granted, self.frontier) = (self.granted + 1, limit);
            }
            CoordinatorStep::RaiseLimit { lease } => {
                self.leases[lease].limit += 1;
                self.frontier = self.frontier.max(self.leases[lease].limit);
            }
            CoordinatorStep::Skip { lease } => self.leases[lease].status = Status::Skipped,
            CoordinatorStep::Seal { lease, end } => {
                let is_unread = self.leases[lease].is_open() || scope.takes(GiveBackAfterAnUndecidedSeal);
                self.leases[lease].seal(end);
                if is_unread && (self.is_last(lease) || scope.takes(GiveBackAnyRange)) {
                    self.give_back(lease);
                }
            }
            CoordinatorStep::SealAgain { lease, end } => {
                self.leases[lease].seal(end);
                if self.is_last(lease) && scope.takes(GiveBackAtASecondSeal) {
                    self.give_back(lease);
                }
            }
            CoordinatorStep::Finalize { lease } => self.leases[lease].status = Status::Finalized,
            CoordinatorStep::Narrow => self.width -= 1,
            CoordinatorStep::Expire => self.start += 1,
        }
    }

    fn give_back(&mut self, lease: usize) {
        self.frontier = self.leases[lease].end;
        self.leases[lease].limit = self.frontier;
    }
}
