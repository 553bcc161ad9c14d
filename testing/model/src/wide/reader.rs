//! A reader of a wide file: a follower or a bounded read, with its cursor (W3, W4, W5, W7).

use super::Shortcut::*;
use super::file::{File, Status};
use super::filter::Filter;
use super::{Focus, LEASES_MAX, Scope, WRITERS};

/// All that survives when a reader is stopped (W4).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cursor {
    highest: u8,
    /// The position in each unfinished lease below `highest`.
    pub below: [Option<u8>; LEASES_MAX],
    /// For each writer whose last delivered record could still be truncated, how many were delivered (S16).
    provisional_deliveries: [u8; WRITERS],
}

impl Cursor {
    fn position(&self, file: &File, lease: usize) -> u8 {
        self.below[lease].unwrap_or(self.highest.max(file.leases()[lease].start))
    }

    fn has_finished(&self, file: &File, lease: usize) -> bool {
        let it = &file.leases()[lease];
        it.is_sealed() && self.position(file, lease) >= it.end
    }

    /// Every record still to come is at this offset or after it.
    fn lowest(&self, file: &File) -> u8 {
        let unfinished = file.ids().filter(|&id| !self.has_finished(file, id));
        unfinished.map(|id| self.position(file, id)).min().unwrap_or(self.highest)
    }

    fn advance(&mut self, scope: &Scope, file: &File, lease: usize, to: u8) {
        let before = *self;
        self.highest = self.highest.max(to);
        for (id, it) in file.leases().iter().enumerate() {
            let position = if id == lease { to } else { before.position(file, id) };
            let is_omitted = it.is_sealed() && position >= it.end
                || scope.takes(OmitUnbegunLeasesFromTheCursor) && position == it.start;
            self.below[id] = (position < self.highest && !is_omitted).then_some(position);
        }
    }
}

/// A bounded read's one list of leases, and the marks that they have given (W5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Listing {
    /// How many leases had been granted, which stands for the file's version.
    granted: u8,
    pub marks: [Option<u8>; LEASES_MAX],
    /// How many of each writer's records had been acknowledged when the read began.
    due: [u8; WRITERS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Mode {
    #[default]
    Idle,
    SideBySide,
    OffsetOrder,
    Bounded(Listing),
}

/// What a reader can get wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fault {
    Repeat,
    OutOfOrder,
    FalseEnd,
    TrimmedUnread,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReaderStep {
    Read { lease: usize },
    ResumeFromCursor,
    ResumeFromOffset(u8),
    Begin,
    TakeMark { lease: usize },
    End,
    TrimToCursor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reader {
    pub mode: Mode,
    pub cursor: Cursor,
    pub filter: Filter,
    /// The lease and offset of the last record delivered, in the scopes that resume from it.
    pub last: Option<(u8, u8)>,
    /// How many of each writer's records the application has had. Only the checks use it.
    pub delivered: [u8; WRITERS],
    pub fault: Option<Fault>,
}

impl Reader {
    pub fn new(focus: Focus) -> Self {
        let mode = match focus {
            Focus::Follower | Focus::BareOffset | Focus::Trims => Mode::SideBySide,
            Focus::OffsetOrder => Mode::OffsetOrder,
            Focus::BoundedRead | Focus::SplitsAndNarrowing | Focus::NoLostAnswers => Mode::Idle,
        };
        Self { mode, ..Self::default() }
    }

    /// Whether the reader stops with an error, because a trim has passed one of its positions (W8).
    pub fn is_trimmed(&self, scope: &Scope, file: &File) -> bool {
        let only_highest = scope.takes(CheckOnlyTheHighestPositionForATrim);
        file.start > 0
            && file.start > if only_highest { self.cursor.highest } else { self.cursor.lowest(file) }
    }

    /// The offset of the frame that the reader may read next in this lease.
    pub fn next_offset(&self, scope: &Scope, file: &File, lease: usize) -> Option<u8> {
        let it = &file.leases()[lease];
        let end = match self.mode {
            Mode::Idle => return None,
            Mode::SideBySide | Mode::OffsetOrder => it.readable().end,
            Mode::Bounded(listing) => {
                let is_listed = lease < listing.granted.into() || scope.takes(ReadLeasesSealedSinceTheList);
                listing.marks[lease].or((is_listed && !it.may_commit()).then_some(it.end))?
            }
        };
        let offset = self.cursor.position(file, lease).max(file.start);
        let may_begin = || (0..lease).all(|lower| !self.waits_for(scope, file, lower, lease));
        (offset < end && may_begin() && !self.is_trimmed(scope, file)).then_some(offset)
    }

    /// Whether `lower` must be read further, or be sealed, before `lease` is begun (W3, W7).
    pub fn waits_for(&self, scope: &Scope, file: &File, lower: usize, lease: usize) -> bool {
        let it = &file.leases()[lower];
        let is_passed = match scope.shortcut {
            Some(FollowWithoutWaiting) => true,
            Some(FollowPastASkippedLease) => it.status == Status::Skipped,
            Some(FollowPastAClosedLease) => it.status == Status::Closed,
            Some(PassAnOpenLeaseInOffsetOrder) => it.is_open(),
            _ => false,
        };
        (self.mode == Mode::OffsetOrder || file.precedes(lower, lease))
            && !is_passed
            && !self.has_reached_end(file, lower)
    }

    /// Whether the reader has reached the lease's seal, or the mark that it gave a bounded read.
    fn has_reached_end(&self, file: &File, lease: usize) -> bool {
        let mark = if let Mode::Bounded(listing) = self.mode { listing.marks[lease] } else { None };
        mark.is_some_and(|mark| self.cursor.position(file, lease) >= mark)
            || self.cursor.has_finished(file, lease)
    }

    /// Whether a bare offset in this lease is a place to resume from (W7).
    pub fn accepts_offset_in(&self, scope: &Scope, file: &File, lease: usize) -> bool {
        let it = &file.leases()[lease];
        let is_concurrent = if scope.takes(JudgeOverlapByTheLeasesOwnList) {
            file.ids().any(|other| file.lists(lease, other))
        } else {
            file.shows_concurrent(lease)
        };
        // Once a concurrent lease's range is trimmed away, every offset in it counts as trimmed, its last included.
        let is_trimmed =
            it.is_concurrent && it.limit <= file.start && !scope.takes(ResumeAtTheEndOfATrimmedRange);
        self.mode == Mode::OffsetOrder
            || scope.takes(ResumeAnyOffsetInOffsetOrder)
            || !(is_concurrent || is_trimmed)
    }

    pub fn steps(&self, scope: &Scope, file: &File, mut offer: impl FnMut(ReaderStep)) {
        for lease in file.ids().filter(|&lease| self.next_offset(scope, file, lease).is_some()) {
            offer(ReaderStep::Read { lease });
        }
        match self.mode {
            Mode::Idle if scope.focus == Focus::BoundedRead => offer(ReaderStep::Begin),
            Mode::Idle => {}
            Mode::SideBySide | Mode::OffsetOrder => offer(ReaderStep::ResumeFromCursor),
            Mode::Bounded(listing) => {
                let mut listed = 0..usize::from(listing.granted);
                let can_answer = |&id: &usize| {
                    let it = &file.leases()[id];
                    let gives_marks = it.is_open() || it.may_commit() && scope.takes(GiveAMarkWhileClosed);
                    gives_marks && listing.marks[id].is_none()
                };
                listed.clone().filter(can_answer).for_each(|lease| offer(ReaderStep::TakeMark { lease }));
                if listed.all(|lease| self.has_reached_end(file, lease)) {
                    offer(ReaderStep::End);
                }
            }
        }
        if let Some((lease, offset)) = self.last
            && self.accepts_offset_in(scope, file, lease.into())
        {
            offer(ReaderStep::ResumeFromOffset(offset + 1));
        }
        if scope.focus == Focus::Trims && !self.is_trimmed(scope, file) {
            offer(ReaderStep::TrimToCursor);
        }
    }

    pub fn take(&mut self, scope: &Scope, file: &mut File, acknowledged: [u8; WRITERS], step: ReaderStep) {
        match (step, &mut self.mode) {
            (ReaderStep::Read { lease }, _) => self.read(scope, file, lease),
            (ReaderStep::ResumeFromCursor, _) => self.resume(),
            (ReaderStep::ResumeFromOffset(highest), mode) => {
                if scope.takes(ResumeAnyOffsetInOffsetOrder) {
                    *mode = Mode::OffsetOrder;
                }
                self.cursor = Cursor { highest, ..Cursor::default() };
                self.resume();
            }
            (ReaderStep::Begin, mode) => {
                let mut listing =
                    Listing { granted: file.ids().end as u8, due: acknowledged, ..Listing::default() };
                for (mark, it) in listing.marks.iter_mut().zip(file.leases()) {
                    *mark =
                        (scope.takes(ListOnlyOpenLeases) && it.status == Status::Skipped).then_some(it.start);
                }
                *mode = Mode::Bounded(listing);
            }
            (ReaderStep::TakeMark { lease }, Mode::Bounded(listing)) => {
                listing.marks[lease] = Some(file.leases()[lease].mark);
            }
            (ReaderStep::End, Mode::Bounded(listing)) => {
                if !self.delivered.iter().zip(listing.due).all(|(&delivered, due)| delivered >= due) {
                    self.fault = Some(Fault::FalseEnd);
                }
                self.mode = Mode::SideBySide;
                self.resume();
            }
            (ReaderStep::TakeMark { .. } | ReaderStep::End, _) => {
                unreachable!("no bounded read is under way")
            }
            (ReaderStep::TrimToCursor, _) => self.trim(scope, file),
        }
    }

    fn resume(&mut self) {
        self.filter = Filter::new(self.cursor.provisional_deliveries);
    }

    fn read(&mut self, scope: &Scope, file: &File, lease: usize) {
        let offset = self.next_offset(scope, file, lease).expect("the step was offered");
        self.cursor.advance(scope, file, lease, offset + 1);
        if !self.filter.is_first(scope, file, lease, offset) {
            return;
        }
        let it = &file.leases()[lease];
        let (writer, sequence) = (usize::from(it.frame(offset).writer), it.frame(offset).sequence);
        let is_kept = !it.lasting().contains(&offset) && !scope.takes(OmitProvisionalDeliveriesFromTheCursor);
        self.cursor.provisional_deliveries[writer] = if is_kept { sequence + 1 } else { 0 };

        // With a trim or a bare offset, S16 allows a repeat if the first copy is gone.
        let uses_offsets = matches!(scope.focus, Focus::BareOffset | Focus::OffsetOrder | Focus::Trims);
        if uses_offsets {
            self.last = Some((lease as u8, offset));
        }
        if sequence == self.delivered[writer] {
            self.delivered[writer] += 1;
        } else if sequence > self.delivered[writer] {
            self.fault = Some(Fault::OutOfOrder);
        } else if !uses_offsets || is_first_send_or_has_copy(file, lease, offset) {
            self.fault = Some(Fault::Repeat);
        }
    }

    fn trim(&mut self, scope: &Scope, file: &mut File) {
        let to = if scope.takes(TrimToTheHighestPosition) {
            self.cursor.highest
        } else {
            self.cursor.lowest(file)
        };
        file.start = file.start.max(to.min(self.cursor.highest));
        if self.is_trimmed(scope, file) {
            self.fault = Some(Fault::TrimmedUnread);
        }
    }
}

/// Whether a repeat has no excuse: the frame is a first send, or an earlier copy of it is still in the file.
fn is_first_send_or_has_copy(file: &File, lease: usize, offset: u8) -> bool {
    let frame = file.leases()[lease].frame(offset);
    let mut earlier = file.leases()[..lease]
        .iter()
        .flat_map(|it| (it.start.max(file.start)..it.end).map(|offset| it.frame(offset)));
    frame.look_back_to.is_none()
        || earlier.any(|it| (it.writer, it.sequence) == (frame.writer, frame.sequence))
}
