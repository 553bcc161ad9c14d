//! The file's leases, and what the coordinator does to them (W1, W2, W8).
//!
//! A hand-over closes or seals a group of leases and grants their successors: a split is one to several, and a merge is
//! several to one. Here those are separate steps in any order, which includes every policy that a coordinator could have.

use std::ops::Range;

use protocol::{ChunkIndex, ConcurrentLease, Version};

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
    /// It has ended, and takes no more appends, but may still commit those that it took (W9).
    Closed,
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
    pub is_concurrent: bool,
    /// The catalog has dropped its record of this concurrent lease, because it was sealed empty.
    pub is_forgotten: bool,
    /// A bit for each lease that precedes it.
    preceded_by: u8,
    frames: [Frame; RAISED_RANGE_CHUNKS as usize],
}

impl Lease {
    pub fn is_open(&self) -> bool {
        self.status == Status::Open
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.status, Status::Provisional | Status::Finalized)
    }

    /// Whether its commit mark may yet rise.
    pub fn may_commit(&self) -> bool {
        matches!(self.status, Status::Open | Status::Closed)
    }

    /// The offsets that a reader can be given.
    pub fn readable(&self) -> Range<u8> {
        self.start..if self.may_commit() { self.mark } else { self.end }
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
    Grant {
        is_concurrent: bool,
    },
    RaiseLimit {
        lease: usize,
    },
    Close {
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
    /// The maximum width is lowered.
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
    pub width_max: u8,
    /// Everything below this offset has been trimmed.
    pub start: u8,
    /// A record was acknowledged at an offset that had already been trimmed.
    pub acknowledged_below_start: bool,
}

impl File {
    pub fn new(width_max: u8) -> Self {
        Self { width_max, ..Self::default() }
    }

    pub fn leases(&self) -> &[Lease] {
        &self.leases[..self.granted.into()]
    }

    pub fn lease_mut(&mut self, lease: usize) -> &mut Lease {
        &mut self.leases[lease]
    }

    /// Commits the lease's next frame, and returns it.
    pub fn commit(&mut self, lease: usize) -> Frame {
        let it = &mut self.leases[lease];
        self.acknowledged_below_start |= it.mark < self.start;
        it.mark += 1;
        it.frame(it.mark - 1)
    }

    pub fn ids(&self) -> Range<usize> {
        0..self.granted.into()
    }

    /// Whether `earlier` is in the list of the grant of `later`.
    pub fn lists(&self, later: usize, earlier: usize) -> bool {
        earlier < later && !self.precedes(earlier, later)
    }

    /// Whether `earlier` had ended when `later` was granted.
    pub fn precedes(&self, earlier: usize, later: usize) -> bool {
        self.leases[later].preceded_by & (1 << earlier) != 0
    }

    /// Whether the catalog shows a reader that this lease is concurrent. Its record goes when its range is trimmed away.
    pub fn shows_concurrent(&self, lease: usize) -> bool {
        let it = &self.leases[lease];
        it.is_concurrent && !it.is_forgotten && it.limit > self.start
    }

    /// An exclusive lease is alone. A stranded writer gets a concurrent one even beyond the maximum (W2).
    pub fn can_grant(&self, scope: &Scope, is_concurrent: bool, is_writer_stranded: bool) -> bool {
        if self.width() == 0 {
            return !is_concurrent || self.width_max > 1;
        }
        let has_exclusive = self.leases().iter().any(|it| it.is_open() && !it.is_concurrent);
        let has_room =
            self.width() < self.width_max || is_writer_stranded && !scope.takes(KeepToALoweredMaximum);
        is_concurrent && has_room && (!has_exclusive || scope.takes(GrantBesideAnExclusiveLease))
    }

    /// A concurrent lease is granted beside another, or along with another.
    fn grant_count(&self, is_concurrent: bool) -> usize {
        if is_concurrent && self.width() == 0 { 2 } else { 1 }
    }

    /// How many leases have yet to end.
    pub fn width(&self) -> u8 {
        self.leases().iter().filter(|it| it.is_open()).count() as u8
    }

    fn is_last(&self, lease: usize) -> bool {
        lease + 1 == self.ids().end
    }

    /// Whether the first chunk is neither beyond the frontier nor one that an unsealed lease could yet fill (W8).
    fn can_expire(&self, scope: &Scope) -> bool {
        let is_passed = |it: &Lease| it.status == Status::Closed && scope.takes(TrimPastAClosedLease);
        let is_unfinished =
            |it: &Lease| !it.is_sealed() && !is_passed(it) && (it.mark..it.limit).contains(&self.start);
        self.leases().iter().any(|it| it.readable().end > self.start.max(it.start))
            && (scope.takes(TrimPastAnUnsealedLease) || !self.leases().iter().any(is_unfinished))
    }

    /// `is_writer_stranded`: some writer may use none of the open leases.
    pub fn steps(&self, scope: &Scope, is_writer_stranded: bool, mut offer: impl FnMut(CoordinatorStep)) {
        for is_concurrent in [false, true] {
            let fits = self.ids().end + self.grant_count(is_concurrent) <= scope.leases;
            if fits && self.can_grant(scope, is_concurrent, is_writer_stranded) {
                offer(CoordinatorStep::Grant { is_concurrent });
            }
        }
        if scope.focus == Focus::SplitsAndNarrowing && self.width_max > 1 {
            offer(CoordinatorStep::Narrow);
        }
        if scope.focus == Focus::Trims && self.can_expire(scope) {
            offer(CoordinatorStep::Expire);
        }
        for (lease, it) in self.leases().iter().enumerate() {
            let needs_room = it.end == it.limit && it.limit < it.start + RAISED_RANGE_CHUNKS;
            if it.is_open() && needs_room && (!it.is_concurrent || scope.takes(RaiseAnyLimit)) {
                offer(CoordinatorStep::RaiseLimit { lease });
            }
            // With nothing left to commit, a closed lease would be just like a skipped one.
            if it.is_open() && it.mark < it.end {
                offer(CoordinatorStep::Close { lease });
            }
            if it.may_commit() {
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
            CoordinatorStep::Grant { is_concurrent } => {
                (0..self.grant_count(is_concurrent)).for_each(|_| self.grant(is_concurrent))
            }
            CoordinatorStep::RaiseLimit { lease } => {
                self.leases[lease].limit += 1;
                self.frontier = self.frontier.max(self.leases[lease].limit);
            }
            CoordinatorStep::Close { lease } => {
                self.leases[lease].status = Status::Closed;
                if !self.leases[lease].is_concurrent {
                    self.give_back(lease);
                    if scope.takes(CloseAtTheCommitMark) {
                        self.frontier = self.leases[lease].mark;
                        self.leases[lease].limit = self.frontier;
                    }
                }
            }
            CoordinatorStep::Skip { lease } => self.leases[lease].status = Status::Skipped,
            CoordinatorStep::Seal { lease, end } => {
                let is_unread = self.leases[lease].is_open() || scope.takes(GiveBackAfterAnUndecidedSeal);
                let it = &mut self.leases[lease];
                it.is_forgotten =
                    it.is_concurrent && end == it.start && (it.is_open() || scope.takes(ForgetAnyEmptyLease));
                it.seal(end);
                let is_exclusive = !it.is_concurrent;
                if is_unread && (is_exclusive && self.is_last(lease) || scope.takes(GiveBackAnyRange)) {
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
            CoordinatorStep::Narrow => self.width_max -= 1,
            CoordinatorStep::Expire => self.start += 1,
        }
    }

    fn grant(&mut self, is_concurrent: bool) {
        let version = |id: usize| Version(id as u32 + 1);
        let start = self.frontier;
        let limit = start + RANGE_CHUNKS;
        let record = ConcurrentLease {
            version: version(self.ids().end),
            chunks: ChunkIndex(start.into())..ChunkIndex(limit.into()),
            overlaps: self.ids().filter(|&id| self.leases[id].is_open()).map(version).collect(),
        };
        let preceded_by = self.ids().filter(|&id| record.is_preceded_by(version(id))).map(|id| 1 << id).sum();
        self.leases[usize::from(self.granted)] =
            Lease { start, mark: start, end: start, limit, is_concurrent, preceded_by, ..Lease::default() };
        self.granted += 1;
        self.frontier = limit;
    }

    fn give_back(&mut self, lease: usize) {
        self.frontier = self.leases[lease].end;
        self.leases[lease].limit = self.frontier;
    }
}
