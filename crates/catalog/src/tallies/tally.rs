//! The rules by which one file's records get their numbers (T1 to T6).
//!
//! A tally goes through the file's leases in the order of their grants, which is also the order of their chunks. Like a
//! reader's cursor (W4), it keeps only how far it has got, and a position in each unsettled lease below that. So a lease that
//! is waiting for its turn costs nothing, and a file that has never been numbered is simply one whose tally is at its start.

use std::ops::Range;

use protocol::level::Since;
use protocol::messages::numbers::{ChunkOrdinal, FileNumbers, Leap, LeapCause, LiveLease, Run};
use protocol::{ChunkIndex, RecordNumber, Version};
use serde::{Deserialize, Serialize};

use super::runs::{LongRun, Runs};

/// Beyond this a leap takes only one number, so that numbers can't overflow. It takes 512 of the longest leaps to get here.
const LEAP_END_MAX: RecordNumber = RecordNumber(1 << 63);

/// What a tally needs to know of its file. The catalog implements it, and so does the model.
pub trait FileView {
    /// The file's finished and sealed chunks, in order, from an index on.
    fn chunks(&self, from: ChunkIndex) -> impl Iterator<Item = CountedChunk>;

    /// The first lease after `past` that is unsealed or has a chunk, and where it begins. None of those is below `from`.
    fn lease_after(&self, past: Version, from: ChunkIndex) -> Option<(Version, ChunkIndex)>;

    /// The lease whose range has this chunk.
    fn lease_at(&self, chunk: ChunkIndex) -> Option<Version>;

    /// Whether `earlier` had yet to end when the lease that begins at `first` was granted.
    fn overlaps(&self, first: ChunkIndex, earlier: Version) -> bool;

    fn standing(&self, lease: Version) -> Standing;

    /// How many leases have had a frame given up on, from a chunk on. `None` if trims keep no leap for a loss.
    fn leases_with_voids(&self, _from: ChunkIndex) -> Option<usize> {
        None
    }
}

#[derive(Clone, Copy, Debug)]
pub struct CountedChunk {
    pub index: ChunkIndex,
    pub lease: Version,
    pub records: u32,
}

/// How much is certain about a lease's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It may still commit records, and has reported all that come before `reported`. Its range can hold at most
    /// `capacity` records. Only an exclusive lease may have a base (T4).
    Open {
        reported: ChunkOrdinal,
        capacity: u64,
        may_have_base: bool,
    },
    /// It has ended, and its chunks from `from` on are unsealed or provisional.
    Undecided {
        from: ChunkIndex,
        are_disks_destroyed: bool,
    },
    Final,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    next: RecordNumber,
    trimmed_below: RecordNumber,
    /// Each lease up to this one is settled, or is in `unsettled`. The later ones are waiting.
    begun: Version,
    /// No waiting lease has a chunk below this.
    frontier: ChunkIndex,
    unsettled: Vec<Unsettled>,
    leaps: Vec<Leap>,
    pub(super) runs: Runs,
    /// The losses that numbering has yet to reach, in order (T5).
    losses_ahead: Since<3, Vec<LossAhead>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct LossAhead {
    lease: Version,
    /// The first record after the loss.
    place: ChunkOrdinal,
    cause: LeapCause,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Unsettled {
    lease: Version,
    /// Its first record that has no number.
    next: ChunkOrdinal,
    turn: Turn,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Turn {
    /// Its records are numbered as soon as they are certain.
    Now,
    /// The same, and anyone may work out their numbers, so no other lease is numbered until it has settled (T4).
    Exclusive {
        /// From its base, all the numbers that it may have used.
        reserved: Range<RecordNumber>,
        /// Its seal did without a disk that may have more records, whose numbers must not be given again.
        lacks_a_disk: bool,
    },
    /// Its seal was reopened after it had settled. It holds up no other lease, and is numbered after this leap once it is final.
    Late(Option<LeapCause>),
    /// All its disks were destroyed, and the file has gone on. It is numbered like a late one if it is ever sealed.
    WrittenOff,
}

/// What one log entry may still do, and what it has done that others must hear of.
#[derive(Debug, Default)]
pub struct Work {
    /// How many more chunks and leases it may visit.
    pub steps_left: usize,
    /// Each lease that had a base and has settled, with the first number that it didn't use (T4).
    pub ended_bases: Vec<(Version, RecordNumber)>,
}

impl Tally {
    /// Numbers all that can be numbered (T2, T3), or as much as `work` allows.
    pub fn advance(&mut self, file: &impl FileView, is_followed: bool, work: &mut Work) {
        let mut nth = 0;
        while nth < self.unsettled.len() {
            nth += usize::from(!self.number_lease(nth, file, work));
        }
        while self.exclusive().is_none() {
            let nth = match self.next_late_lease(file) {
                Some(nth) => self.resume(nth, file),
                None if work.steps_left == 0 => break,
                None => {
                    let Some((lease, first)) = self.next_waiting(file) else { break };
                    if !self.in_turn().all(|earlier| is_followed && file.overlaps(first, earlier.lease)) {
                        break;
                    }
                    work.steps_left -= 1;
                    self.begin(lease, first, file)
                }
            };
            self.number_lease(nth, file, work);
        }
        self.unsettled.shrink_to_fit();
    }

    /// Ends a lease's wait, and returns its position among the unsettled ones.
    fn begin(&mut self, lease: Version, first: ChunkIndex, file: &impl FileView) -> usize {
        assert!(self.exclusive().is_none(), "T4: no lease is numbered beside one that has a base");
        let turn = match file.standing(lease) {
            Standing::Open { capacity, may_have_base: true, .. } => {
                assert!(
                    self.in_turn().next().is_none(),
                    "T4: a base is fixed only once all earlier leases have settled"
                );
                Turn::Exclusive { reserved: self.next..self.next + capacity, lacks_a_disk: false }
            }
            _ => Turn::Now,
        };
        self.begun = lease;
        self.unsettled.push(Unsettled { lease, next: ChunkOrdinal::start_of(first), turn });
        self.unsettled.len() - 1
    }

    /// A lease that has lost all its chunks still takes its turn, to leap.
    fn next_waiting(&self, file: &impl FileView) -> Option<(Version, ChunkIndex)> {
        let with_losses = self.losses_ahead.iter().map(|loss| (loss.lease, loss.place.chunk));
        let with_losses = with_losses.filter(|(lease, _)| self.begun < *lease);
        file.lease_after(self.begun, self.frontier).into_iter().chain(with_losses).min()
    }

    fn next_late_lease(&self, file: &impl FileView) -> Option<usize> {
        self.unsettled.iter().position(|it| !it.is_in_turn() && file.standing(it.lease) == Standing::Final)
    }

    /// Gives a late lease its turn, after a leap that tells readers that its records are out of order (T5).
    fn resume(&mut self, nth: usize, file: &impl FileView) -> usize {
        let late = &mut self.unsettled[nth];
        let cause = match std::mem::replace(&mut late.turn, Turn::Now) {
            Turn::Late(cause) => cause,
            _ => late.chunks(file).next().map(|_| LeapCause::Reopened),
        };
        cause.inspect(|cause| self.leap(*cause, 1));
        nth
    }

    /// Numbers the records of an unsettled lease that are certain, if it is the lease's turn. Returns whether it has settled.
    fn number_lease(&mut self, nth: usize, file: &impl FileView, work: &mut Work) -> bool {
        let lease = &mut self.unsettled[nth];
        let standing = file.standing(lease.lease);
        if !lease.is_in_turn() {
            if matches!(standing, Standing::Undecided { are_disks_destroyed: true, .. }) {
                lease.turn = Turn::WrittenOff;
            }
            return false;
        }
        if let Turn::Exclusive { reserved, .. } = &mut lease.turn
            && let Standing::Open { capacity, .. } = standing
        {
            reserved.end = reserved.start + capacity;
        }
        let uncertain = match standing {
            Standing::Open { reported, .. } => reported.chunk,
            Standing::Undecided { from, .. } => from,
            Standing::Final => ChunkIndex(u32::MAX),
        };
        if lease.next.chunk < uncertain {
            let mut previous = None;
            for chunk in lease.chunks(file).take_while(|chunk| chunk.index < uncertain) {
                let Some(steps_left) = work.steps_left.checked_sub(1) else { return false };
                work.steps_left = steps_left;
                self.number_chunk(nth, chunk, previous.replace(chunk), file);
            }
        }
        match standing {
            Standing::Open { reported, .. } => self.number_until(nth, reported, None, file),
            Standing::Undecided { are_disks_destroyed: false, .. } => {}
            Standing::Undecided { are_disks_destroyed: true, .. } => {
                self.leap(LeapCause::DestroyedLease, 1);
                self.unsettled[nth].turn = Turn::WrittenOff;
            }
            Standing::Final => self.settle(nth, work),
        }
        standing == Standing::Final
    }

    fn settle(&mut self, nth: usize, work: &mut Work) {
        while let Some(loss) = self.take_loss_through(self.unsettled[nth].lease, ChunkOrdinal::MAX) {
            self.leap_once(loss.cause);
        }
        match self.unsettled[nth].turn {
            Turn::Exclusive { lacks_a_disk: true, .. } => self.leap(LeapCause::AbsentDisk, 1),
            Turn::Exclusive { .. } => work.ended_bases.push((self.unsettled[nth].lease, self.next)),
            _ => {}
        }
        self.unsettled.remove(nth);
    }

    /// Numbers the rest of a chunk whose count is final. The `previous` chunk, if it is at hand, saves looking that up.
    fn number_chunk(
        &mut self,
        nth: usize,
        chunk: CountedChunk,
        previous: Option<CountedChunk>,
        file: &impl FileView,
    ) {
        let end = ChunkOrdinal { chunk: chunk.index, ordinal: chunk.records };
        // Counts come from chunkservers, so one that has fallen isn't taken for a broken invariant.
        if end < self.unsettled[nth].next {
            self.renumber_from(nth, ChunkOrdinal::start_of(chunk.index), file);
        }
        while let Some(loss) = self.take_loss_through(chunk.lease, end) {
            self.number_until(nth, loss.place, previous, file);
            self.leap_once(loss.cause);
        }
        self.number_until(nth, end, previous, file);
        self.pass_chunk(nth, chunk.index);
    }

    fn take_loss_through(&mut self, lease: Version, last: ChunkOrdinal) -> Option<LossAhead> {
        let nth = self.losses_ahead.iter().position(|loss| loss.lease == lease && loss.place <= last)?;
        Some(self.losses_ahead.remove(nth))
    }

    /// Losses with no record between them share a leap.
    fn leap_once(&mut self, cause: LeapCause) {
        if !self.leaps.last().is_some_and(|leap| leap.cause == cause && leap.numbers.end == self.next) {
            self.leap(cause, 1);
        }
    }

    fn pass_chunk(&mut self, nth: usize, index: ChunkIndex) {
        self.unsettled[nth].next = ChunkOrdinal::start_of(index + 1);
        self.frontier = self.frontier.max(index + 1);
    }

    /// Numbers the records of one chunk that come before `end`. The lease's earlier chunks have been numbered.
    fn number_until(
        &mut self,
        nth: usize,
        end: ChunkOrdinal,
        previous: Option<CountedChunk>,
        file: &impl FileView,
    ) {
        let Unsettled { lease, next, .. } = self.unsettled[nth];
        assert!(
            self.exclusive().is_none_or(|(it, _)| it.lease == lease),
            "T4: a base's numbers are consecutive"
        );
        let start = next.max(ChunkOrdinal::start_of(end.chunk));
        if start < end {
            let run = LongRun {
                first: self.next,
                count: (end.ordinal - start.ordinal).into(),
                records: start..end,
            };
            self.next = run.end();
            let growing = self.unsettled.iter().filter(|it| it.lease != lease).map(|it| it.next);
            self.runs.push(run, growing, previous, file);
        }
        self.unsettled[nth].next = start.max(end);
    }

    /// Passes over `count` numbers, and over all that a base may have given out. That base is withdrawn (T5).
    fn leap(&mut self, cause: LeapCause, count: u64) {
        let mut end = self.next + count;
        for lease in &mut self.unsettled {
            if let Turn::Exclusive { reserved, .. } = &lease.turn {
                end = end.max(reserved.end);
                lease.turn = Turn::Now;
            }
        }
        let numbers = self.next..end.min(LEAP_END_MAX).max(self.next + 1);
        self.next = numbers.end;
        self.leaps.push(Leap { numbers, cause });
    }

    /// Takes back the numbers of a lease's records from `from` on, and returns whether it had any.
    fn withdraw(&mut self, nth: usize, from: ChunkOrdinal, file: &impl FileView) -> bool {
        let next = self.unsettled[nth].next;
        self.unsettled[nth].next = next.min(from);
        from < next && self.runs.cut(from..next, u64::MAX, file).is_some()
    }

    fn position_of(&self, lease: Version) -> Option<usize> {
        self.unsettled.iter().position(|it| it.lease == lease)
    }

    fn in_turn(&self) -> impl Iterator<Item = &Unsettled> {
        self.unsettled.iter().filter(|it| it.is_in_turn())
    }

    /// The lease that has a base, and the numbers that it may have used.
    fn exclusive(&self) -> Option<(&Unsettled, &Range<RecordNumber>)> {
        self.unsettled.iter().find_map(|lease| match &lease.turn {
            Turn::Exclusive { reserved, .. } => Some((lease, reserved)),
            _ => None,
        })
    }
}

/// The events that a tally can't see for itself. Each is reported before the file changes, and [`Tally::advance`] follows.
impl Tally {
    /// A lease is being sealed without a disk that may come back with more of its records (S10, S13).
    pub fn seal_without_a_disk(&mut self, lease: Version) {
        let turn = self.position_of(lease).map(|nth| &mut self.unsettled[nth].turn);
        if let Some(Turn::Exclusive { lacks_a_disk, .. }) = turn {
            *lacks_a_disk = true;
        }
    }

    /// A provisional seal ends with this chunk, and all its records are committed. They are numbered as if their primary had
    /// reported them (T2). That is an event and no standing, since the counts are stale between a give-up and its second seal.
    pub fn number_committed(&mut self, last: CountedChunk, file: &impl FileView) {
        let Some(nth) = self.position_of(last.lease).filter(|nth| self.unsettled[*nth].is_in_turn()) else {
            return;
        };
        for chunk in self.unsettled[nth].chunks(file).take_while(|chunk| chunk.index < last.index) {
            self.number_chunk(nth, chunk, None, file);
        }
        self.number_until(nth, ChunkOrdinal { chunk: last.index, ordinal: last.records }, None, file);
    }

    /// An operator is giving up on the frame at `place`. A void hides how many records it replaced, so the later records of
    /// the lease can't keep their numbers (T5).
    pub fn give_up(&mut self, lease: Version, place: ChunkOrdinal, file: &impl FileView) {
        if let (Some(nth), Standing::Undecided { from, .. }) = (self.position_of(lease), file.standing(lease))
            && from <= place.chunk
        {
            self.renumber_from(nth, place, file);
        }
    }

    /// Like [`Self::give_up`], but it stops numbered readers even if no number is withdrawn.
    pub fn give_up_and_leap(&mut self, lease: Version, place: ChunkOrdinal, file: &impl FileView) {
        self.give_up(lease, place, file);
        self.leap_once(LeapCause::GivenUp);
    }

    /// Has the numbers leap when they reach a loss at `place`, so that none lies between the loss and its leap. Returns false,
    /// and does nothing, if they have reached it already.
    pub fn defer_leap(&mut self, lease: Version, place: ChunkOrdinal, cause: LeapCause) -> bool {
        let next = self.position_of(lease).map(|nth| self.unsettled[nth].next);
        let is_ahead = next.map_or(self.begun < lease, |next| next < place);
        let loss = LossAhead { lease, place, cause };
        if is_ahead && !self.losses_ahead.contains(&loss) {
            self.losses_ahead.push(loss);
            self.losses_ahead.sort_by_key(|loss| loss.place);
        }
        is_ahead
    }

    /// Stops numbered readers, since a seal has been shown to lack acknowledged records.
    pub fn warn_of_loss(&mut self) {
        self.leap(LeapCause::DestroyedLease, 1);
    }

    fn renumber_from(&mut self, nth: usize, place: ChunkOrdinal, file: &impl FileView) {
        let had_numbers = self.withdraw(nth, place, file);
        match &mut self.unsettled[nth].turn {
            Turn::Exclusive { .. } => self.leap(LeapCause::GivenUp, 1),
            Turn::Now if had_numbers => self.leap(LeapCause::GivenUp, 1),
            Turn::Late(cause) if had_numbers => *cause = Some(LeapCause::GivenUp),
            _ => {}
        }
    }

    /// A seal is being reopened (S11). `unused` reaches from its old end to the end of its lease's range.
    pub fn reopen(
        &mut self,
        lease: Version,
        unused: Range<ChunkOrdinal>,
        adds_records: bool,
        file: &impl FileView,
    ) {
        let cause = adds_records.then_some(LeapCause::Reopened);
        match self.position_of(lease).map(|nth| &mut self.unsettled[nth].turn) {
            Some(Turn::Late(earlier)) => *earlier = earlier.or(cause),
            None if lease <= self.begun => {
                self.unsettled.push(Unsettled { lease, next: unused.start, turn: Turn::Late(cause) });
                // A run may go on into the next lease, and mustn't take in the records that are put between.
                self.runs.cut(unused, u64::MAX, file);
            }
            _ => {}
        }
    }

    /// The file's first chunk is being trimmed. Its records take numbers even if they had none, so that a base still holds,
    /// and so that readers learn what they have missed (T6).
    pub fn trim_chunk(&mut self, chunk: CountedChunk, file: &impl FileView, work: &mut Work) {
        if let Some(nth) = self.begin_first_lease(chunk.lease, file, work)
            && self.unsettled[nth].next.chunk <= chunk.index
        {
            match self.unsettled[nth].is_in_turn() {
                true => self.number_chunk(nth, chunk, None, file),
                false => self.pass_chunk(nth, chunk.index),
            }
        }
        self.trim_runs(chunk.index + 1, chunk.records.into(), file);
    }

    /// A skipped lease at the front of the file is being trimmed whole, up to its `limit` (S12).
    pub fn trim_lease(&mut self, lease: Version, limit: ChunkIndex, file: &impl FileView, work: &mut Work) {
        if let Some(nth) = self.leap_over_trim(lease, file, work) {
            self.unsettled.remove(nth);
        }
        self.losses_ahead.retain(|loss| loss.lease != lease);
        self.trim_runs(limit, u64::MAX, file);
    }

    /// The same for only those of its chunks that are before `until` (S19).
    pub fn trim_start(&mut self, lease: Version, until: ChunkIndex, file: &impl FileView, work: &mut Work) {
        if let Some(nth) = self.leap_over_trim(lease, file, work) {
            self.unsettled[nth].next = ChunkOrdinal::start_of(until);
        }
        self.trim_runs(until, u64::MAX, file);
    }

    /// Tells readers that the first lease is losing records that nobody has counted, and returns its position.
    fn leap_over_trim(&mut self, lease: Version, file: &impl FileView, work: &mut Work) -> Option<usize> {
        let nth = self.begin_first_lease(lease, file, work)?;
        if self.unsettled[nth].is_in_turn() {
            self.leap(LeapCause::TrimmedLease, 1);
            self.trimmed_below = self.next;
        }
        Some(nth)
    }

    /// Ends the wait of the lease at the front of the file, however far behind the tally is. `None` if it has settled.
    fn begin_first_lease(&mut self, lease: Version, file: &impl FileView, work: &mut Work) -> Option<usize> {
        // The earlier leases have no chunks left, so they settle without taking any steps.
        self.advance(file, false, work);
        if lease <= self.begun {
            return self.position_of(lease);
        }
        let (_, first) = file.lease_after(self.begun, self.frontier)?;
        while let Some(emptied) =
            self.losses_ahead.iter().find(|loss| self.begun < loss.lease && loss.lease < lease)
        {
            let loss = self.take_loss_through(emptied.lease, ChunkOrdinal::MAX)?;
            self.leap_once(loss.cause);
        }
        Some(self.begin(lease, first, file))
    }

    fn trim_runs(&mut self, until: ChunkIndex, count_max: u64, file: &impl FileView) {
        let trimmed = self.runs.cut(ChunkOrdinal::default()..ChunkOrdinal::start_of(until), count_max, file);
        self.trimmed_below = self.trimmed_below.max(trimmed.unwrap_or_default());
        if !self.leaps.is_empty() {
            let of_loss = self.first_leap_of_a_loss(until, file).unwrap_or(self.next);
            let unreachable = self.numbers().first.min(self.trimmed_below).min(of_loss);
            self.leaps.retain(|leap| unreachable < leap.numbers.end);
        }
    }

    /// An operator has accepted the loss of a history that may have given up to `count` numbers (S19), and the file's
    /// leases have been abandoned. That history may also have put voids in any chunk that isn't final here.
    pub fn accept_loss(&mut self, count: u64, file: &impl FileView) {
        for nth in 0..self.unsettled.len() {
            if let Standing::Undecided { from, .. } = file.standing(self.unsettled[nth].lease)
                && self.withdraw(nth, ChunkOrdinal::start_of(from), file)
                && let Turn::Late(cause) = &mut self.unsettled[nth].turn
            {
                *cause = Some(LeapCause::LostHistory);
            }
        }
        self.leap(LeapCause::LostHistory, count);
    }
}

impl Tally {
    pub fn numbers(&self) -> FileNumbers {
        let first = self.runs.iter_from(RecordNumber(0)).next().map_or(self.next, |run| run.first);
        FileNumbers { first, trimmed_below: self.trimmed_below, next: self.next }
    }

    /// A copy that has these runs, and will never number anything more.
    pub(super) fn frozen(&self) -> Self {
        Self {
            begun: Version(u32::MAX),
            frontier: ChunkIndex(u32::MAX),
            unsettled: Vec::new(),
            losses_ahead: Since::default(),
            ..self.clone()
        }
    }

    /// Whether the file has gone on past a lease that was reopened or destroyed, and has yet to come back to it.
    pub(super) fn has_passed_a_lease(&self) -> bool {
        self.unsettled.iter().any(|it| !it.is_in_turn())
    }

    pub(super) fn has_settled_through(&self, lease: Version, file: &impl FileView) -> bool {
        self.unsettled().all(|(other, _)| lease < other)
            && (lease <= self.begun || self.waiting(file).next().is_none_or(|(other, _)| lease < other))
    }

    pub(super) fn has_written_off_a_lease(&self) -> bool {
        self.unsettled.iter().any(|it| it.turn == Turn::WrittenOff)
    }

    /// Where the leaps begin that tell of the losses from a chunk on. Records at lower offsets may be numbered after such a
    /// leap, so a trim can pass it and leave the loss. No leap names its lease, so each lease is given one of the newest.
    pub(super) fn first_leap_of_a_loss(
        &self,
        from: ChunkIndex,
        file: &impl FileView,
    ) -> Option<RecordNumber> {
        let written_off = self.unsettled.iter().filter(|it| it.turn == Turn::WrittenOff).count();
        let newest =
            |cause, count| self.leaps.iter().rev().filter(move |leap| leap.cause == cause).take(count);
        let leaps = newest(LeapCause::GivenUp, file.leases_with_voids(from)?);
        leaps.chain(newest(LeapCause::DestroyedLease, written_off)).map(|leap| leap.numbers.start).min()
    }

    pub fn next(&self) -> RecordNumber {
        self.next
    }

    /// No number from here on has been given to anyone, even from a base.
    pub fn unused_from(&self) -> RecordNumber {
        self.exclusive().map_or(self.next, |(_, reserved)| reserved.end.max(self.next))
    }

    pub fn leaps(&self) -> &[Leap] {
        &self.leaps
    }

    /// The lease that has a base, whether or not it is still open, unless a loss in it keeps anyone from counting on.
    pub fn lease_with_base(&self) -> Option<LiveLease> {
        let is_whole = |lease| self.losses_ahead.iter().all(|loss| loss.lease != lease);
        self.exclusive().filter(|(it, _)| is_whole(it.lease)).map(|(it, reserved)| LiveLease {
            lease: it.lease,
            base: reserved.start,
            next: it.next,
        })
    }

    /// The leases that have stopped waiting and can be expected to settle, each with its first record that has no number.
    pub fn unsettled(&self) -> impl Iterator<Item = (Version, ChunkOrdinal)> {
        let expected = self.unsettled.iter().filter(|it| it.turn != Turn::WrittenOff);
        expected.map(|it| (it.lease, it.next))
    }

    /// The first record that has no number, if it is the lease's turn.
    pub(super) fn in_turn_from(&self, lease: Version) -> Option<ChunkOrdinal> {
        self.in_turn().find(|it| it.lease == lease).map(|it| it.next)
    }

    /// The leases that are waiting for their turn, in order, each with its first chunk.
    pub fn waiting(&self, file: &impl FileView) -> impl Iterator<Item = (Version, ChunkIndex)> {
        let first = file.lease_after(self.begun, self.frontier);
        std::iter::successors(first, |(lease, first)| file.lease_after(*lease, *first))
    }

    /// Whether a chunk has records that came after its lease had settled, and that have no numbers yet.
    pub fn awaits_late_numbers(&self, lease: Version, chunk: ChunkIndex) -> bool {
        self.unsettled.iter().any(|it| it.lease == lease && !it.is_in_turn() && it.next.chunk <= chunk)
    }

    /// Whether a reopened seal's records are waiting only for a lease with a base to end.
    pub fn has_late_records(&self, file: &impl FileView) -> bool {
        self.next_late_lease(file).is_some()
    }

    /// The runs from `from` on, divided at the ends of chunks (T8).
    pub fn runs_from(&self, from: RecordNumber, file: &impl FileView) -> impl Iterator<Item = Run> {
        let runs = self.runs.iter_from(from).flat_map(|run| divide_by_chunk(run, file));
        runs.filter(move |run| run.count > 0 && from < run.first + run.count.into()).map(move |run| {
            let passed = from.0.saturating_sub(run.first.0) as u32;
            let start = ChunkOrdinal { ordinal: run.start.ordinal + passed, ..run.start };
            Run { first: run.first + passed.into(), count: run.count - passed, start, ..run }
        })
    }

    /// The lowest number that any record in these ranges has or will get.
    pub fn lowest_among(&self, ranges: &[Range<ChunkOrdinal>], file: &impl FileView) -> RecordNumber {
        self.runs.lowest_among(ranges, file).unwrap_or(self.next)
    }
}

/// A run's last chunk may still be open, so its count comes from the run.
fn divide_by_chunk(run: LongRun, file: &impl FileView) -> impl Iterator<Item = Run> {
    let Range { start, end } = run.records;
    let whole = (start.chunk < end.chunk).then(|| file.chunks(start.chunk)).into_iter().flatten();
    let last =
        file.lease_at(end.chunk).map(|lease| CountedChunk { index: end.chunk, lease, records: end.ordinal });
    whole.take_while(move |chunk| chunk.index < end.chunk).chain(last).scan(run.first, move |next, chunk| {
        let start = start.max(ChunkOrdinal::start_of(chunk.index));
        let count = chunk.records.saturating_sub(start.ordinal);
        Some(Run { first: std::mem::replace(next, *next + count.into()), count, lease: chunk.lease, start })
    })
}

impl Unsettled {
    fn is_in_turn(&self) -> bool {
        matches!(self.turn, Turn::Now | Turn::Exclusive { .. })
    }

    /// Its chunks in the table, from the one that has its next record.
    fn chunks<'a, F: FileView>(&self, file: &'a F) -> impl Iterator<Item = CountedChunk> + use<'a, F> {
        let lease = self.lease;
        file.chunks(self.next.chunk).take_while(move |chunk| chunk.lease == lease)
    }
}
