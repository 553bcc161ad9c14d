//! What readers and the leader ask about files' numbers (T8).

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::kafka_batches::{NumberedBatch, StoredBatch};
use protocol::messages::numbers::{
    AwaitNumberOf, AwaitNumbered, ChunkOrdinal, FileNumbers, FindNumber, ListRuns, LiveLease, NumberOf,
    RUNS_PER_PAGE_MAX, Run, RunPage,
};
use protocol::messages::width::MAX_WIDTH;
use protocol::{ChunkIndex, ClusterId, FileId, LeaseId, Offset, RecordNumber, Refusal, Version};

use super::view::CatalogFile;
use super::{FileView, Standing, Tally};
use crate::{Catalog, File, Stage};

/// A cursor has a position in each of a file's leases, and this leaves as many again for closed and for skipped ones.
const RANGES_MAX: usize = 4 * MAX_WIDTH as usize;

/// A lease, and the records of its range from some record on.
type LeaseRest = (Version, Range<ChunkOrdinal>);
/// Bounds the work of giving a pool's worker a range (T12).
const RUNS_PER_CLAIM_MAX: usize = 512;

impl Catalog {
    fn tally_for_reader(&self, file: FileId) -> Result<(&Tally, CatalogFile<'_>), Refusal> {
        self.require(Feature::Numbers)?;
        self.readable_file(file)?;
        if self.pins.get(file).is_some_and(|pin| pin.may_have_void) {
            return Err(Refusal::Invalid(
                "an operator has given up on a record of this snapshot, so it can no longer be read by number".to_owned(),
            ));
        }
        Ok((self.tallies.get(file), CatalogFile { catalog: self, file }))
    }

    /// Until a loss is trimmed, the file begins no later than its leap, so that new readers stop there too (T5).
    pub fn file_numbers(&self, file: FileId) -> FileNumbers {
        let tally = self.tallies.get(file);
        let numbers = tally.numbers();
        let leaps = tally.leaps().iter().take_while(|leap| leap.numbers.start < numbers.first);
        let starts = leaps.filter(|leap| leap.cause.stops_readers()).map(|leap| leap.numbers.start);
        let first = starts.filter(|start| numbers.trimmed_below <= *start).last();
        let first = first.filter(|_| self.has_untrimmed_loss(file)).unwrap_or(numbers.first);
        // A reader that had come to the end of the live records is still at the file's start.
        let dead = self.dead_numbers(file);
        let first = if first <= dead.end { first.min(dead.start) } else { first };
        FileNumbers {
            first: self.first_leap_of_a_loss(file).map_or(first, |leap| leap.min(first)),
            trimmed_below: dead.start,
            ..numbers
        }
    }

    fn first_leap_of_a_loss(&self, file: FileId) -> Option<RecordNumber> {
        let tally = Some(self.tallies.get(file)).filter(|tally| !tally.leaps().is_empty())?;
        let start = self.chunk_size().index_of(self.readable_file(file).ok()?.start);
        tally.first_leap_of_a_loss(start, &CatalogFile { catalog: self, file })
    }

    fn has_untrimmed_loss(&self, id: FileId) -> bool {
        let has_void = |file: &File| {
            file.amendments.iter().any(|it| it.kind == AmendmentKind::GivenUp && file.start < it.offsets.end)
        };
        self.tallies.get(id).has_written_off_a_lease() || self.readable_file(id).is_ok_and(has_void)
    }

    /// `None` until the file has been numbered as far as it can be.
    pub(crate) fn numbers_if_caught_up(&self, file: FileId) -> Option<FileNumbers> {
        (self.has(Feature::Numbers) && !self.tallies.is_behind(file)).then(|| self.file_numbers(file))
    }

    /// How many numbers have been given from `from` on, less those of leaps. That is the lag of a reader which is there.
    pub fn count_numbers_from(&self, file: FileId, from: RecordNumber) -> u64 {
        let tally = self.tallies.get(file);
        let from = from.max(tally.numbers().first);
        let leaps = tally.leaps().iter().map(|leap| &leap.numbers);
        let leapt: u64 = leaps.map(|leap| leap.end.0.saturating_sub(leap.start.max(from).0)).sum();
        tally.next().0.saturating_sub(from.0).saturating_sub(leapt)
    }

    /// The number that follows `count` stored records from `from` on, or fewer if they are in many runs. Numbers that were
    /// trimmed, withdrawn or leapt over don't count, and those that have yet to be given do.
    pub(crate) fn number_after(&self, file: FileId, from: RecordNumber, mut count: u64) -> RecordNumber {
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        for (run, visited) in tally.runs_from(from, &view).zip(1..) {
            let taken = count.min(run.count.into());
            count -= taken;
            if count == 0 || visited == RUNS_PER_CLAIM_MAX {
                return run.first + taken;
            }
        }
        RecordNumber(from.max(tally.next()).0.saturating_add(count))
    }

    /// A number above those of all the chunk's records, unless some have none yet.
    pub(crate) fn number_after_chunk(&self, file: FileId, row: &crate::Row) -> Option<RecordNumber> {
        self.number_before(file, end_of_records(row))
    }

    /// One more than the number of the record that comes before this one in its chunk, if there is one and it has a number.
    fn number_before(&self, file: FileId, end: ChunkOrdinal) -> Option<RecordNumber> {
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        let last = ChunkOrdinal { ordinal: end.ordinal.checked_sub(1)?, ..end };
        Some(tally.lowest_among(&[last..end], &view) + 1).filter(|after| *after <= tally.next())
    }

    /// From above the highest live number that a trim to `until` leaves trimmed to above the highest of all, if those differ.
    pub fn dead_numbers_after_trim(&self, file: FileId, until: ChunkIndex) -> Option<Range<RecordNumber>> {
        let mut dead = self.dead_numbers(file);
        let has_dead_frames = |row: crate::Row| self.verdict_runs_of(file, row.index).next().is_some();
        if dead.is_empty() && !self.rows_below(file, until).any(has_dead_frames) {
            return None;
        }
        for row in self.rows_below(file, until).filter(|row| row.digest().records > 0) {
            let mut live = end_of_records(&row);
            for run in self.verdict_runs_of(file, row.index).rev() {
                if self.view(file).skips(run) && run.ordinal + run.records == live.ordinal {
                    live.ordinal = run.ordinal;
                }
            }
            dead.end = dead.end.max(self.number_after_chunk(file, &row)?);
            dead.start = dead.start.max(self.number_before(file, live).unwrap_or_default());
        }
        Some(dead).filter(|dead| !dead.is_empty())
    }

    /// The numbers among which only dead frames have been trimmed. None has been trimmed from the end of these on.
    pub fn dead_numbers(&self, file: FileId) -> Range<RecordNumber> {
        let end = self.tallies.get(file).numbers().trimmed_below;
        let dead = self.readable_file(file).ok().and_then(|it| it.dead_numbers.0.clone());
        dead.filter(|dead| dead.end == end).unwrap_or(end..end)
    }

    pub(crate) fn forced_gaps_from(&self, file: FileId) -> Option<RecordNumber> {
        *self.readable_file(file).ok()?.forced_gaps_from
    }

    pub(crate) fn first_stored_number(&self, file: FileId, from: RecordNumber) -> Option<RecordNumber> {
        self.tallies
            .get(file)
            .runs_from(from, &CatalogFile { catalog: self, file })
            .next()
            .map(|run| run.first)
    }

    /// The first chunk that has or would get a number above that of a record from `kept` on, or else that record's chunk.
    pub(crate) fn first_chunk_numbered_after(&self, file: FileId, kept: ChunkOrdinal) -> ChunkIndex {
        let end = kept.chunk;
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        let lowest = tally.lowest_among(&[kept..ChunkOrdinal::MAX], &view);
        let Some(first) = tally.runs_from(lowest, &view).next() else { return end };
        // A record that has no number takes the next one as it is trimmed (T6).
        let unnumbered = tally.unsettled().map(|(_, next)| next.chunk);
        unnumbered.fold(tally.runs.lowest_chunk_from(lowest, end.min(first.start.chunk)), Ord::min)
    }

    /// The first stored record from a number on, and then where each lease's unnumbered records would begin.
    pub fn records_from(&self, file: FileId, from: RecordNumber) -> impl Iterator<Item = ChunkOrdinal> {
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        let numbered = tally.runs_from(from, &view).next().map(|run| run.start);
        let waiting_max = if numbered.is_some() { 0 } else { MAX_WIDTH as usize };
        let waiting = tally.waiting(&view).take(waiting_max).map(|(_, first)| ChunkOrdinal::start_of(first));
        numbered.into_iter().chain(tally.unsettled().map(|(_, next)| next)).chain(Vec::from_iter(waiting))
    }

    /// Whether a reader may have had every number below this one, from the catalog or from a base (T4).
    pub fn may_have_reached(&self, file: FileId, number: RecordNumber) -> bool {
        number <= self.tallies.get(file).unused_from()
    }

    /// The file's lease that has a base and may still commit records (T4).
    pub fn live_lease(&self, file: FileId) -> Option<LiveLease> {
        let is_open = |version| self.lease(LeaseId { file, version }).is_some_and(|it| it.stage.is_open());
        self.tallies.get(file).lease_with_base().filter(|live| is_open(live.lease))
    }

    /// The file's lease that has a base, has ended, and has yet to settle. With it comes the number after all that its seal
    /// has, if it has one. Otherwise that is the file's next number.
    pub fn ended_lease_with_base(&self, file: FileId) -> Option<(LiveLease, RecordNumber)> {
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        let ended = tally.lease_with_base().filter(|_| self.live_lease(file).is_none())?;
        let chunks = view.chunks(ended.next.chunk).take_while(|chunk| chunk.lease == ended.lease);
        let stored: u64 = chunks.map(|chunk| u64::from(chunk.records)).sum();
        let unnumbered = stored.saturating_sub(ended.next.ordinal.into());
        Some((ended, tally.next() + unnumbered))
    }

    pub(crate) fn has_leap_among(&self, file: FileId, numbers: &Range<RecordNumber>) -> bool {
        let mut leaps = self.tallies.get(file).leaps().iter().map(|leap| &leap.numbers);
        leaps.any(|leap| leap.start < numbers.end && numbers.start < leap.end)
    }

    pub fn run_page(&self, cluster: ClusterId, request: &ListRuns) -> Result<RunPage, Refusal> {
        let &ListRuns { file, from, limit, .. } = request;
        let (tally, view) = self.tally_for_reader(file)?;
        let limit = limit.min(RUNS_PER_PAGE_MAX) as usize;
        let leaps = tally.leaps().iter().filter(|leap| from < leap.numbers.end);
        let until = leaps.clone().nth(RUNS_PER_PAGE_MAX as usize).map_or(tally.next(), |it| it.numbers.start);
        let mut all_runs = tally.runs_from(from, &view).take_while(|run| run.first < until);
        let runs = all_runs.by_ref().take(limit).collect();
        let until = all_runs.next().map_or(until, |run| run.first).max(from);
        let skipped = self.leases_of(file).filter(|grant| grant.stage == Stage::Skipped);
        Ok(RunPage {
            cluster,
            numbers: self.file_numbers(file),
            runs,
            leaps: leaps.take_while(|leap| leap.numbers.start < until).cloned().collect(),
            until,
            live: self.live_lease(file),
            dead_below: self.dead_numbers(file).end.into(),
            forced_gaps_from: self.forced_gaps_from(file).into(),
            skipped: skipped
                .map(|it| it.lease.id.version)
                .find(|it| tally.unsettled().any(|(lease, _)| lease == *it)),
        })
    }

    pub fn find_number(&self, request: &FindNumber) -> Result<RecordNumber, Refusal> {
        let (tally, view) = self.tally_for_reader(request.file)?;
        if request.among.len() > RANGES_MAX {
            return Err(Refusal::Invalid(format!("a number can be sought in at most {RANGES_MAX} ranges")));
        }
        Ok(tally.lowest_among(&request.among, &view))
    }

    /// The file's next number, if each lease up to the request's version is settled or is numbered up to its mark (T9).
    pub fn end_if_numbered(&self, request: &AwaitNumbered) -> Result<Option<RecordNumber>, Refusal> {
        let (tally, view) = self.tally_for_reader(request.file)?;
        if request.marks.len() > RANGES_MAX {
            return Err(Refusal::Invalid(format!("a read can end at no more than {RANGES_MAX} marks")));
        }
        let is_wanted = |(lease, _): &(Version, ChunkOrdinal)| *lease <= request.version;
        let waiting = tally.waiting(&view).map(|(lease, first)| (lease, ChunkOrdinal::start_of(first)));
        let is_numbered = tally.unsettled().filter(is_wanted).chain(waiting.take_while(is_wanted)).all(
            |(version, next)| {
                let id = LeaseId { file: request.file, version };
                let numbered_to = self.offset_at_or_before(id, next);
                request.marks.iter().any(|(lease, mark)| *lease == version && *mark <= numbered_to)
                    || self.committed_end(id).is_some_and(|last| end_of_records(&last) == next)
            },
        );
        Ok(is_numbered.then(|| tally.next()))
    }

    /// Where the leases that are waiting begin, and the range of each unsettled lease's records that have no numbers. `None`
    /// if any other record may lack one.
    pub(crate) fn unnumbered_parts(&self, file: FileId) -> Option<(Option<ChunkIndex>, Vec<LeaseRest>)> {
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        let rest = |(lease, next): (Version, ChunkOrdinal)| {
            let end = view.lease_after(lease, next.chunk).map(|(_, first)| ChunkOrdinal::start_of(first));
            (lease, next..end.unwrap_or(ChunkOrdinal::MAX))
        };
        let waiting = tally.waiting(&view).next().map(|(_, first)| first);
        (!self.tallies.is_behind(file) && !tally.has_passed_a_lease())
            .then(|| (waiting, tally.unsettled().map(rest).collect()))
    }

    /// What is known of the number of a record that has been acknowledged (T4).
    pub fn number_of_ordinal(&self, request: &AwaitNumberOf) -> Result<Option<NumberOf>, Refusal> {
        let &AwaitNumberOf { lease: LeaseId { file, version }, first, ordinal, .. } = request;
        let (tally, view) = self.tally_for_reader(file)?;
        if let Some(live) = tally.lease_with_base().filter(|it| it.lease == version) {
            return Ok(Some(NumberOf::Run { ordinals: 0..u64::MAX, first: live.base }));
        }
        let record = self.concurrent_record_at(file, first).filter(|it| it.lease.version == version);
        let (first, before) = record.and_then(|it| *it.trimmed).unwrap_or((first, 0));
        let Some(mut rest) = ordinal.checked_sub(before) else { return Ok(Some(NumberOf::Unknown)) };
        let mut chunk = first;
        for counted in view.chunks(first).take_while(|it| it.lease == version) {
            let Some(later) = rest.checked_sub(counted.records.into()) else { break };
            (chunk, rest) = (counted.index + 1, later);
        }
        // Ordinals count from the lease's first record, which nobody can do past a void, or a trim that wasn't counted.
        let is_trimmed = self.chunk_size().start_of(first) < self.readable_file(file)?.start;
        if is_trimmed
            || self.has_given_up_in(file, first..=chunk)
            || rest >= u32::MAX.into()
            || self.may_be_read_at_first_copy(file, first)
        {
            return Ok(Some(NumberOf::Unknown));
        }
        let at = |ordinal| ChunkOrdinal { chunk, ordinal };
        let number = tally.lowest_among(&[at(rest as u32)..at(rest as u32 + 1)], &view);
        let is_settled = || {
            !tally.unsettled().any(|(lease, _)| lease == version)
                && tally.waiting(&view).next().is_none_or(|(lease, _)| version < lease)
        };
        // An open chunk's count may be behind, and the chunk after it may be another lease's.
        Ok(match tally.runs_from(number, &view).next().filter(|run| run.lease == version) {
            Some(run) => {
                Some(NumberOf::Run { ordinals: ordinal..ordinal + u64::from(run.count), first: number })
            }
            None => is_settled().then_some(NumberOf::Unknown),
        })
    }

    /// Whether this chunk may have the retry of a Kafka batch whose first copy was put back, and numbered first (K3, S11). Readers
    /// would pass the retry's number. That can't happen in an exclusive lease, since nothing else is numbered until it is settled.
    fn may_be_read_at_first_copy(&self, file: FileId, chunk: ChunkIndex) -> bool {
        self.file(file).into_iter().flat_map(|it| it.amendments.iter()).any(|it| {
            matches!(it.kind, AmendmentKind::Reopened { successors_from, .. } if successors_from <= self.chunk_size().start_of(chunk))
                && !it.kafka_writers.is_empty()
                && self.concurrent_record_at(file, chunk).is_some_and(|record| record.lease.version < it.version)
        })
    }

    /// Whether every lease that precedes this unsealed one is settled, so that no seal can add to them or cut them (K2).
    pub fn are_predecessors_settled(&self, lease: LeaseId) -> bool {
        let (tally, view) = (self.tallies.get(lease.file), CatalogFile { catalog: self, file: lease.file });
        let concurrent = self.concurrent_lease(self.lease(lease).expect("the lease is unsealed"));
        let precedes = |other| concurrent.map_or(other < lease.version, |it| it.is_preceded_by(other));
        let waiting = tally.waiting(&view).map(|(other, _)| other).take_while(|other| *other < lease.version);
        !tally.unsettled().map(|(other, _)| other).chain(waiting).any(precedes)
    }

    /// Whether all of a file's leases up to this version are settled.
    pub fn are_leases_settled_through(&self, file: FileId, last: Version) -> bool {
        let (tally, view) = (self.tallies.get(file), CatalogFile { catalog: self, file });
        tally.unsettled().all(|(it, _)| it > last)
            && tally.waiting(&view).next().is_none_or(|(it, _)| it > last)
    }

    /// The numbers of batches that are committed, or `None` if one of them has yet to get its number.
    pub fn number_batches(
        &self,
        file: FileId,
        batches: &[StoredBatch],
    ) -> Result<Option<Vec<NumberedBatch>>, Refusal> {
        let (tally, view) = self.tally_for_reader(file)?;
        let first_stored = self.chunk_size().index_of(self.readable_file(file)?.start);
        let beyond_reports = tally.lease_with_base().map(|live| Run {
            first: tally.next(),
            count: u32::MAX,
            lease: live.lease,
            start: live.next,
        });
        let number_in = |run: Option<Run>, place: ChunkOrdinal| {
            let run = run.filter(|run| run.start.chunk == place.chunk)?;
            let passed = place.ordinal.checked_sub(run.start.ordinal).filter(|passed| *passed < run.count)?;
            Some(run.first + passed.into())
        };
        // Neighbours mostly share a run, and finding one is most of the work.
        let mut run = None;
        let numbered = batches.iter().map(|&StoredBatch { sequence, records, place, checksum }| {
            let number = number_in(beyond_reports, place).or(number_in(run, place)).or_else(|| {
                let after = ChunkOrdinal { ordinal: place.ordinal.saturating_add(1), ..place };
                run = tally.runs_from(tally.lowest_among(&[place..after], &view), &view).next();
                number_in(run, place)
            });
            (number.is_some() || place.chunk < first_stored).then_some(NumberedBatch {
                sequence,
                records,
                number: number.filter(|_| !self.may_be_read_at_first_copy(file, place.chunk)),
                checksum,
            })
        });
        Ok(numbered.collect())
    }

    /// The highest offset that the catalog knows not to be past a record of a lease.
    fn offset_at_or_before(&self, lease: LeaseId, record: ChunkOrdinal) -> Offset {
        let grant = self.lease(lease).filter(|grant| grant.lease.unrecorded == record.chunk);
        let before = grant.map(|grant| grant.open_chunk).filter(|open| open.records <= record.ordinal);
        self.chunk_size().end_of(record.chunk, &before.unwrap_or_default())
    }
}

fn end_of_records(row: &crate::Row) -> ChunkOrdinal {
    ChunkOrdinal { chunk: row.index, ordinal: row.digest().records }
}

/// How far the log has decided in which order a file's concurrent leases are numbered (T3).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DecidedOrder {
    Below(RecordNumber),
    /// This is its last concurrent lease, and none of them has any more records to number.
    ThroughLease(Version),
}

/// What the leader has to propose.
impl Catalog {
    pub fn is_followed(&self, file: FileId) -> bool {
        self.tallies.followed().contains(&file)
    }

    /// `None` if the file has no concurrent lease, open or not, or is a snapshot's, which was witnessed as it was made.
    pub fn decided_order(&self, file: FileId) -> Option<DecidedOrder> {
        self.file(file)?;
        let last = self.concurrent_records(file, ChunkIndex(0)).next_back()?.lease.version;
        let tally = self.tallies.get(file);
        Some(match tally.has_settled_through(last, &CatalogFile { catalog: self, file }) {
            true => DecidedOrder::ThroughLease(last),
            false => DecidedOrder::Below(tally.next()),
        })
    }

    pub fn followed_files(&self) -> impl Iterator<Item = FileId> {
        self.tallies.followed().iter().copied()
    }

    pub fn has_numbering_backlog(&self) -> bool {
        self.tallies.first_behind().or(self.tallies.unvisited_from()).is_some()
    }

    /// Whether a provisional seal has records that could be numbered without waiting for its third holder (T2).
    pub fn can_number_seal(&self, lease: LeaseId) -> bool {
        let next = self.tallies.get(lease.file).in_turn_from(lease.version);
        next.zip(self.committed_end(lease)).is_some_and(|(next, last)| next < end_of_records(&last))
    }

    /// Whether the file is part of that backlog.
    pub fn is_numbering_behind(&self, file: FileId) -> bool {
        self.tallies.is_behind(file)
    }

    /// The files whose numbers are waiting for a lease that has lost all its disks. The entry that destroys a disk doesn't visit
    /// its leases, so only a [`CatchUp`](super::Numbering::CatchUp) lets them go on (T5).
    pub fn files_awaiting_destroyed_leases(&self) -> impl Iterator<Item = FileId> {
        let unsealed = self.unsealed_leases().map(|grant| grant.lease.id);
        let undecided = unsealed.chain(self.provisional_seals().map(|(lease, _)| lease));
        let is_awaited = |&LeaseId { file, version }: &LeaseId| {
            let standing = CatalogFile { catalog: self, file }.standing(version);
            matches!(standing, Standing::Undecided { are_disks_destroyed: true, .. })
                && self.tallies.get(file).unsettled().any(|(lease, _)| lease == version)
        };
        undecided.filter(is_awaited).map(|lease| lease.file)
    }

    pub(crate) fn awaits_late_numbers(&self, file: FileId, row: &crate::Row) -> bool {
        self.tallies.get(file).awaits_late_numbers(row.lease, row.index)
    }

    /// The active lease that has to end before a reopened seal's records can be numbered (T5).
    pub fn lease_before_late_records(&self, file: FileId) -> Option<LeaseId> {
        let lease = LeaseId { file, version: self.live_lease(file)?.lease };
        let is_in_the_way = self.tallies.get(file).has_late_records(&CatalogFile { catalog: self, file });
        Some(lease)
            .filter(|lease| is_in_the_way && self.lease(*lease).is_some_and(|it| it.stage == Stage::Active))
    }
}
