//! A reader, which merges leases up to a watermark (O6, O7), and drops duplicates (O9, O10).
//!
//! Its list of leases, its promises and the frames that it has fetched may all be as stale as it likes.

use protocol::Version;

use super::Breach::*;
use super::file::{FRAMES_PER_CHUNK, File, Frame, Lease, Record, Stage};
use super::rules::catalog::may_hold_copy;
use super::rules::merge::{Merge, Progress, seek};
use super::rules::position::{Position, TICK};
use super::{Focus, Scope};

/// What a reader has of one lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Scan {
    /// As of its last list.
    stage: Stage,
    next_frame: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct BoundedRead {
    /// The last position that each lease of its first list has given, by a commit mark or a seal.
    marks: Vec<Option<Position>>,
    /// That list is from before the read began.
    has_old_list: bool,
    /// For the checks: the records that had been committed when it began.
    due: Vec<Record>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReaderStep {
    /// It lists the leases, but for the last few, which are left for another page.
    List {
        omitted: usize,
    },
    /// It fetches a lease's next frame, and has the promise that came with it if that was the last.
    Fetch {
        lease: usize,
    },
    /// It fetches a frame that a restarted replica has verified (S10).
    FetchVerified {
        lease: usize,
    },
    Deliver,
    PassToWatermark,
    /// It lists, fetches and delivers all that it can. Random walks would seldom take so many of those steps in a row.
    CatchUp,
    Resume,
    Begin {
        has_old_list: bool,
    },
    TakeMark {
        lease: usize,
    },
    End,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reader {
    /// It has passed everything at or below this.
    pub at: Position,
    /// The end of its window of time.
    pub until: Option<Position>,
    /// Where this process began.
    origin: Position,
    /// Each frame comes with whether a second seal could truncate it.
    merge: Merge<(Frame, bool)>,
    scans: Vec<Scan>,
    seen: Vec<Record>,
    /// What it has delivered from frames that could be truncated. A cursor carries this, and a position doesn't.
    provisional: Vec<Record>,
    read: Option<BoundedRead>,
    /// These are for the checks.
    pub delivered: Vec<(Record, Position)>,
    pub gave_false_end: bool,
    pub found_copy: bool,
}

#[derive(PartialEq)]
enum Verdict {
    First,
    Duplicate,
    Wait,
}

fn version(lease: usize) -> Version {
    Version(lease as u32 + 1)
}

impl Reader {
    pub fn new(start: Position, until: Option<Position>) -> Self {
        Self {
            at: start,
            until,
            origin: start,
            merge: Merge::new(start),
            scans: Vec::new(),
            seen: Vec::new(),
            provisional: Vec::new(),
            read: None,
            delivered: Vec::new(),
            gave_false_end: false,
            found_copy: false,
        }
    }

    /// How far it may go. A bounded read waits until it has all its marks.
    fn end(&self) -> Position {
        let Some(read) = &self.read else { return self.until.unwrap_or(Position::MAX) };
        read.marks.iter().try_fold(self.at, |end, mark| Some(end.max((*mark)?))).unwrap_or(self.at)
    }

    fn next_record(&self) -> Option<(Frame, Record, Position)> {
        let (frame, _) = *self.merge.peek()?;
        let (record, position) = frame.records().find(|(_, position)| self.at < *position)?;
        Some((frame, record, position))
    }

    /// Looks back if a copy could be below where this process began (O9). All that it takes from a chunk is each writer's
    /// last sequence number, which is what a pad lists.
    fn judge(&self, scope: &Scope, file: &File, frame: Frame, record: Record) -> Verdict {
        let Some(bound) = frame.resent else { return Verdict::First };
        if self.seen.contains(&record) {
            return Verdict::Duplicate;
        }
        let by_offset = file.leases.iter().rposition(|it| it.grant.range.contains(&bound.offset));
        let mut verdict = Verdict::First;
        for (lease, it) in file.leases.iter().enumerate().filter(|_| bound.position < self.origin) {
            let end = it.end();
            let is_read = match (scope.breach, by_offset) {
                (Some(FindTheFirstLeaseByAnOffset), Some(first)) => {
                    let ended_after = file.leases[first].grant.final_ceiling;
                    (lease == first || ended_after < end)
                        && may_hold_copy(end, bound.position, frame.position)
                }
                (Some(LookBackInSealedLeasesAlone), _) if !it.is_sealed() => false,
                (Some(LookBackInAnAbandonedLease), _) if it.grant.is_abandoned => true,
                _ => may_hold_copy(end, bound.position, frame.position) && !it.grant.is_abandoned,
            };
            let has_copy = |count: usize| {
                let stored = it.frames[..count]
                    .iter()
                    .skip(it.grant.trimmed)
                    .filter(|it| it.position < frame.position);
                let mut records = stored.flat_map(|frame| frame.records()).map(|(record, _)| record);
                records.any(|other| other.writer == record.writer && other.sequence >= record.sequence)
            };
            // A cursor has delivered all that it has passed, so to it even a provisional copy counts.
            let trusts_all = scope.focus == Focus::Cursor || scope.takes(TrustAProvisionalCopy);
            if !is_read {
                continue;
            } else if it.is_sealed() && has_copy(if trusts_all { it.readable().len() } else { it.lasting() })
            {
                return Verdict::Duplicate;
            } else if !it.is_sealed() || has_copy(it.readable().len()) {
                verdict = Verdict::Wait;
            }
        }
        verdict
    }

    pub fn steps(&self, scope: &Scope, file: &File, mut offer: impl FnMut(ReaderStep)) {
        if self.at < file.start {
            return; // It has been told of a trim.
        }
        if scope.focus != Focus::Windows && self.read.is_none() {
            offer(ReaderStep::Resume);
        }
        if scope.focus == Focus::BoundedReads && self.read.is_none() {
            if self.scans.iter().any(|scan| scan.stage == Stage::Open) {
                offer(ReaderStep::Begin { has_old_list: true });
            }
            return offer(ReaderStep::Begin { has_old_list: false });
        }
        offer(ReaderStep::CatchUp);
        offer(ReaderStep::List { omitted: 0 });
        if self.scans.len() + 1 < file.leases.len() && self.read.is_none() {
            offer(ReaderStep::List { omitted: 1 });
        }
        for (lease, it) in
            file.leases.iter().enumerate().filter(|(lease, _)| self.merge.wants(version(*lease)))
        {
            offer(ReaderStep::Fetch { lease });
            let is_overdue = it.stage() == Stage::Skipped
                || it.stage() == Stage::Open && scope.takes(ReadVerifiedFramesBeforeASkip);
            if is_overdue && self.until.is_none() && self.scans[lease].next_frame < it.frames.len() {
                offer(ReaderStep::FetchVerified { lease });
            }
        }
        self.step_forward(scope, file).into_iter().for_each(&mut offer);
        let Some(read) = &self.read else { return };
        for lease in (0..read.marks.len()).filter(|lease| read.marks[*lease].is_none()) {
            // S15 and W9: with an old list, only a lease that still hasn't ended shows that none was granted since.
            let must_be_open = read.has_old_list && self.scans[lease].stage == Stage::Open;
            let answers = match file.leases[lease].stage() {
                Stage::Open => true,
                Stage::Closed => !must_be_open || scope.takes(TakeAClosedLeasesMarkAsFresh),
                Stage::Skipped => false,
                _ => !must_be_open || scope.takes(TakeADeposedPrimarysMarkAsFresh),
            };
            if answers {
                offer(ReaderStep::TakeMark { lease });
            }
        }
        if !read.marks.contains(&None) && self.at >= self.end() {
            offer(ReaderStep::End);
        }
    }

    fn step_forward(&self, scope: &Scope, file: &File) -> Option<ReaderStep> {
        match self.next_record() {
            Some((frame, record, position)) if position <= self.end() => {
                (self.judge(scope, file, frame, record) != Verdict::Wait).then_some(ReaderStep::Deliver)
            }
            _ => (self.at < self.passable()).then_some(ReaderStep::PassToWatermark),
        }
    }

    /// How far it can go without passing a record.
    fn passable(&self) -> Position {
        let next = self.next_record().map(|(_, _, position)| position.previous());
        let watermark = self.merge.popped_to();
        // A pack that straddles the end is passed in part, but nobody resumes within one of the model's runs.
        next.filter(|next| *next >= self.end()).unwrap_or(watermark).min(self.end())
    }

    pub fn take(&mut self, scope: &Scope, file: &File, step: ReaderStep) {
        match step {
            ReaderStep::List { omitted } => {
                if let Some(read) =
                    self.read.as_mut().filter(|it| it.has_old_list && it.marks.contains(&None))
                {
                    (read.marks, read.has_old_list) = (vec![None; file.leases.len()], false);
                }
                self.list(scope, file, file.leases.len() - omitted);
            }
            ReaderStep::Fetch { lease } => self.fetch(scope, &file.leases[lease], lease),
            ReaderStep::FetchVerified { lease } => self.push(&file.leases[lease], lease, true),
            ReaderStep::Deliver => self.deliver(scope, file),
            ReaderStep::PassToWatermark => self.at = self.passable(),
            ReaderStep::CatchUp => self.catch_up(scope, file),
            ReaderStep::Resume => self.resume(scope),
            ReaderStep::Begin { has_old_list } => {
                if !has_old_list {
                    self.list(scope, file, file.leases.len());
                }
                let committed = file.leases.iter().flat_map(|it| &it.frames[..it.committed()]);
                let due = committed.flat_map(|frame| frame.records()).map(|(record, _)| record).collect();
                let is_left_out =
                    |scan: &Scan| scan.stage == Stage::Closed && scope.takes(EndWithoutAClosedLease);
                let marks = self.scans.iter().map(|scan| is_left_out(scan).then_some(Position(0))).collect();
                self.read = Some(BoundedRead { marks, has_old_list, due });
            }
            ReaderStep::TakeMark { lease } => {
                let marks = &mut self.read.as_mut().expect("it was offered").marks;
                marks[lease] = Some(file.leases[lease].last_position());
                let open = file.leases.iter().filter(|it| it.stage() == Stage::Open);
                if let Some(least) = open.map(|it| it.promise(scope)).min()
                    && scope.takes(EndAtTheLeastPromise)
                {
                    marks[lease] = marks[lease].min(Some(least));
                }
            }
            ReaderStep::End => {
                let due = self.read.take().expect("it was offered").due;
                self.gave_false_end |= due.iter().any(|due| self.delivered.iter().all(|(it, _)| it != due));
            }
        }
    }

    fn catch_up(&mut self, scope: &Scope, file: &File) {
        self.take(scope, file, ReaderStep::List { omitted: 0 });
        for (lease, it) in file.leases.iter().enumerate() {
            for _ in 0..=it.frames.len() {
                if self.merge.wants(version(lease)) {
                    self.fetch(scope, it, lease);
                }
            }
        }
        while let Some(step) = self.step_forward(scope, file) {
            self.take(scope, file, step);
        }
    }

    /// The process ends. All that is left is its position, or its cursor.
    pub fn resume(&mut self, scope: &Scope) {
        if scope.focus != Focus::Cursor || scope.takes(OmitProvisionalDeliveriesFromTheCursor) {
            self.provisional.clear();
        }
        self.origin = self.at;
        self.seen = self.provisional.clone();
        self.merge = Merge::new(self.at);
        self.scans.clear();
    }

    fn list(&mut self, scope: &Scope, file: &File, count: usize) {
        let listed = &file.leases[..count];
        for (lease, it) in listed.iter().enumerate() {
            match self.scans.get_mut(lease) {
                Some(scan) => scan.stage = it.stage(),
                None => self.scans.push(Scan { stage: it.stage(), next_frame: self.seek(scope, it) }),
            }
        }
        let time =
            if scope.takes(PromiseLaterGrantsByAnUncommittedTime) { file.time + TICK } else { file.time };
        let unlisted = match file.leases.get(count) {
            Some(next) if !scope.takes(TakeAPageForTheWholeList) => next.grant.floor,
            _ => file.floor.for_later_grants(time, file.width() == 0),
        };
        let first_list = self.read.as_ref().map_or(count, |read| read.marks.len());
        let progress = |(lease, it): (usize, &Lease)| {
            let is_ignored = it.stage() == Stage::Skipped && scope.takes(PassASkippedLease)
                || it.stage() == Stage::Closed && scope.takes(PassAClosedLease)
                || lease >= first_list && scope.takes(EndWithoutLaterGrants);
            let final_ceiling = if is_ignored { Position(0) } else { it.end() };
            (version(lease), Progress { promise: it.grant.floor, final_ceiling })
        };
        self.merge.handle_list(listed.iter().enumerate().map(progress), unlisted);
    }

    /// The frame to start a lease at, by the chunk table and then by that chunk's index (O11).
    fn seek(&self, scope: &Scope, it: &Lease) -> usize {
        let first = it.rows(scope).take_while(|last| *last <= self.origin).count() * FRAMES_PER_CHUNK;
        let chunk = it.readable().iter().skip(first).take(FRAMES_PER_CHUNK);
        let index = Vec::from_iter(chunk.map(|frame| frame.position).zip(0..));
        match scope.takes(SeekToTheFirstFrameThatBeginsAbove) {
            true => first + index.partition_point(|(position, _)| *position <= self.origin),
            false => first + seek(&index, self.origin) as usize,
        }
    }

    fn fetch(&mut self, scope: &Scope, it: &Lease, lease: usize) {
        let is_listed_as_sealed =
            !matches!(self.scans[lease].stage, Stage::Open | Stage::Closed | Stage::Skipped);
        let (count, promise) =
            if !(is_listed_as_sealed || it.is_sealed() && scope.takes(LearnOfASealWithoutAList)) {
                // Even a deposed primary may answer. What it says is stale, and still true.
                (it.committed(), it.promise(scope))
            } else if self.until.is_some()
                && it.stage() == Stage::Provisional
                && !scope.takes(PutAProvisionalRecordInAWindow)
            {
                (it.lasting(), Position(0))
            } else {
                (it.readable().len(), Position::MAX)
            };
        let next_frame = &mut self.scans[lease].next_frame;
        *next_frame = it.grant.trimmed.max(*next_frame);
        if *next_frame < count {
            let is_provisional = is_listed_as_sealed && *next_frame >= it.lasting();
            self.push(it, lease, is_provisional);
        }
        if self.scans[lease].next_frame >= count || scope.takes(TakeAPromiseBeforeItsFrames) {
            self.merge.handle_promise(version(lease), promise);
        }
    }

    fn push(&mut self, it: &Lease, lease: usize, is_provisional: bool) {
        let frame = it.frames[self.scans[lease].next_frame];
        self.merge.push(version(lease), frame.position, frame.last(), (frame, is_provisional));
        self.scans[lease].next_frame += 1;
    }

    fn deliver(&mut self, scope: &Scope, file: &File) {
        let (frame, record, position) = self.next_record().expect("it was offered");
        let (_, is_provisional) = *self.merge.peek().expect("it has a record");
        let judged = if scope.takes(JudgeAPackByItsFirstRecord) { frame.first } else { record };
        if self.judge(scope, file, frame, judged) == Verdict::First {
            self.seen.push(record);
            self.delivered.push((record, position));
            self.provisional.extend(is_provisional.then_some(record));
        } else {
            self.found_copy |= !self.seen.contains(&record);
        }
        self.at = position;
        if position == frame.last() {
            self.merge.pop();
        }
    }
}
