//! The time of day of the chunk table's rows, and which chunks a time may lie in (T10).
//!
//! Rows hold the cluster's uptime, which stands still while there is no leader, and ignores steps of the leader's clock. So the
//! catalog lists each change in the difference between the two.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::places::{FindTime, GoneRecords, LaterTrim, TimeCandidates};
use protocol::{ChunkIndex, FileId, Offset, Refusal, TimeOfDay};
use serde::{Deserialize, Serialize};

use super::{Catalog, File, Row, Uptime};

/// A smaller change in the difference isn't listed.
const TOLERANCE_MS: u64 = 1000;

/// A row's time is this much after the start of the second in which it was recorded. That allows a second each for the
/// rounding, for the tolerance, and for a primary whose stamps are ahead.
const ROW_MARGIN: Duration = Duration::from_secs(3);

const DIFFERENCES_MAX: usize = 1024;

/// From each second of uptime on, by how many milliseconds the time of day was ahead of the uptime.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClockDifferences(Arc<Vec<(u64, i64)>>);

/// The time of day that no leader goes back over by itself, and since when the cluster has kept that rule.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Settled {
    since: Uptime,
    time: TimeOfDay,
}

impl ClockDifferences {
    fn handle_entry(&mut self, uptime: Uptime, since_epoch: Duration) {
        let difference = (since_epoch.as_millis() as i64).saturating_sub(uptime.0.as_millis() as i64);
        if self.0.last().is_some_and(|(_, last)| last.abs_diff(difference) <= TOLERANCE_MS) {
            return;
        }
        let list = Arc::make_mut(&mut self.0);
        if list.len() >= DIFFERENCES_MAX
            && let Some(nth) = (1..list.len()).min_by_key(|nth| list[nth - 1].1.abs_diff(list[*nth].1))
        {
            // The closest two become the later of them, so that no row gets a time before its stamps.
            let (_, removed) = list.remove(nth);
            list[nth - 1].1 = list[nth - 1].1.max(removed);
        }
        list.push((uptime.0.as_secs(), difference));
    }

    /// A time after every stamp in a row that was recorded then. Rows from before the list began take its first difference.
    fn time_of(&self, finished: Uptime) -> TimeOfDay {
        let second = finished.0.as_secs();
        let first = self.0.partition_point(|(from, _)| *from < second).saturating_sub(1);
        let changes = self.0.iter().skip(first + 1).take_while(|(from, _)| *from == second);
        let difference = self.0.get(first).into_iter().chain(changes).map(|it| it.1).max().unwrap_or(0);
        time_at(second, difference) + ROW_MARGIN
    }

    /// Whether a file may have had chunks with no stamps. The list begins as level 0 ends.
    fn is_older_than_stamps(&self, file_created: TimeOfDay) -> bool {
        let first = self.0.first();
        first
            .is_some_and(|&(second, difference)| second > 0 && file_created < time_at(second + 1, difference))
    }

    /// Whether the cluster's time has gone back over `time`, so that a lease's stamps may be later than its successor's.
    fn has_gone_back_over(&self, time: TimeOfDay) -> bool {
        self.steps().any(|(_, from, to)| to < from && to < time + ROW_MARGIN && time < from + ROW_MARGIN)
    }

    /// The second of uptime of each step, with the times before and after it.
    fn steps(&self) -> impl DoubleEndedIterator<Item = (u64, TimeOfDay, TimeOfDay)> {
        self.0
            .windows(2)
            .map(|pair| (pair[1].0, time_at(pair[1].0, pair[0].1), time_at(pair[1].0, pair[1].1)))
    }

    /// The seconds from `first` on in which the time went back, with the time that it went back to. Such a step passed nothing
    /// that was settled, or was an operator's, so all that was recorded by then is earlier.
    fn corrections(&self, first: u64) -> impl Iterator<Item = (u64, TimeOfDay)> {
        let back =
            self.steps().filter(move |(second, from, to)| first <= *second && *to + ROW_MARGIN < *from);
        back.map(|(second, _, to)| (second, to + ROW_MARGIN))
    }

    /// The seconds of uptime from each step to the one that undid it, with the time that their records count as having.
    /// That is when a step forward was undone, or when a step back was made.
    ///
    /// This is for the seconds before `end`, in which every leader's clock was believed.
    fn undone_steps(&self, end: u64) -> Vec<(RangeInclusive<u64>, UndoneStep)> {
        let steps = Vec::from_iter(self.steps().filter(|(second, ..)| *second < end));
        let back = steps.iter().enumerate().filter(|(_, (_, from, to))| *to + ROW_MARGIN < *from);
        let undone = back.filter_map(|(nth, &(second, reached, time))| {
            let forward = steps[..nth].iter().rfind(|(_, from, _)| *from <= time);
            if let Some(&(first, ..)) = forward.filter(|(_, _, ahead)| time < *ahead) {
                return Some((first..=second, UndoneStep::Forward(time + ROW_MARGIN)));
            }
            // A clock that catches up by itself, or through a shorter outage, may have been right to go back.
            let &(last, from, to) = steps[nth..].iter().find(|(_, _, to)| reached <= *to)?;
            (from < reached && reached.since(time) <= to.since(from) + ROW_MARGIN)
                .then_some((second..=last, UndoneStep::Back(reached + ROW_MARGIN)))
        });
        undone.collect()
    }
}

enum UndoneStep {
    Forward(TimeOfDay),
    Back(TimeOfDay),
}

/// The times of rows, allowing for clocks that have proved to be wrong.
pub(crate) struct RowTimes<'a> {
    differences: &'a ClockDifferences,
    undone: Vec<(RangeInclusive<u64>, UndoneStep)>,
}

impl RowTimes<'_> {
    /// A row that was recorded then is from before any later time.
    pub fn of(&self, finished: Uptime) -> TimeOfDay {
        let (mut time, mut reached) = (self.differences.time_of(finished), TimeOfDay(0));
        for (_, step) in self.undone.iter().filter(|(seconds, _)| seconds.contains(&finished.0.as_secs())) {
            match *step {
                UndoneStep::Forward(put_right) => time = time.min(put_right),
                UndoneStep::Back(from) => reached = reached.max(from),
            }
        }
        time.max(reached)
    }
}

fn time_at(second: u64, difference_ms: i64) -> TimeOfDay {
    TimeOfDay(0) + Duration::from_millis((second * 1000).saturating_add_signed(difference_ms))
}

fn may_have_undated_trims(file: &File) -> bool {
    *file.has_undated_trims || (file.newest_trimmed.is_none() && file.trimmed_to > Offset(0))
}

impl Catalog {
    pub(super) fn note_time_of_day(&mut self) {
        if self.has(Feature::Times) {
            self.head.clock_differences.handle_entry(self.head.uptime, self.head.clock);
        }
        if self.has(Feature::ClockVotes) {
            let (since, now) = (self.head.uptime, TimeOfDay::from(self.now()));
            // Before an upgrade, any time that is in the log may have been resolved.
            let time = if since == Uptime::ZERO { TimeOfDay(0) } else { now };
            let settled = self.head.settled.get_or_insert(Settled { since, time });
            // An operator has set the time back.
            if now + ROW_MARGIN < settled.time {
                settled.time = now;
            }
        }
    }

    pub(super) fn settle_time(&mut self, time: TimeOfDay) {
        if let Some(settled) = &mut *self.head.settled {
            settled.time = settled.time.max(time);
        }
    }

    /// Every later leader's time of day begins after this. From level 2 on, it also stays after it.
    pub fn settled_time(&self) -> TimeOfDay {
        self.head.settled.map_or(self.now().into(), |settled| settled.time)
    }

    /// To be called as a chunk is trimmed, with a time by which it had all its records.
    pub(super) fn note_trimmed_time(&mut self, id: FileId, index: ChunkIndex, finished: Uptime) {
        if self.has(Feature::TimesOfTrims) {
            let was_wide = self.was_wide_at(id, index);
            let file = self.file_mut(id);
            // Every earlier lease precedes an exclusive one, so this time then stands for the undated trims too.
            *file.has_undated_trims = was_wide && may_have_undated_trims(file);
            *file.newest_trimmed = Some(finished).max(*file.newest_trimmed);
            *file.newest_trimmed_wide = was_wide.then_some(finished).max(*file.newest_trimmed_wide);
        }
    }

    /// A time shortly after a chunk was recorded. Every record in it is older.
    pub fn chunk_time(&self, file: FileId, index: ChunkIndex) -> Option<TimeOfDay> {
        self.table.row(file, index).map(|row| self.head.clock_differences.time_of(row.finished()))
    }

    pub(crate) fn row_times(&self) -> RowTimes<'_> {
        let differences = &self.head.clock_differences;
        let checked_since = self.head.settled.map_or(u64::MAX, |settled| settled.since.0.as_secs());
        let corrections = differences.corrections(checked_since);
        let mut undone = differences.undone_steps(checked_since);
        undone.extend(corrections.map(|(second, time)| (0..=second, UndoneStep::Forward(time))));
        RowTimes { differences, undone }
    }

    /// Leaves out the last row whose time is before the given one, the leases that precede its lease, and each overlapping
    /// lease up to its own last such row.
    ///
    /// Rows' times don't rise with their indices, since leases overlap and seals can be late. So a bisection's answer would
    /// change as the file grows, and the rows are gone through from the end.
    pub fn find_time(&self, request: &FindTime, now: TimeOfDay) -> Result<TimeCandidates, Refusal> {
        self.require(Feature::Times)?;
        let &FindTime { file, time, .. } = request;
        let stored = self.readable_file(file)?;
        let start = self.chunk_size().index_of(stored.start);
        let times = self.row_times();
        let was_earlier = |finished: Uptime| times.of(finished) < time;
        let is_earlier = |row: &Row| was_earlier(row.finished());
        let last_earlier = self.last_readable_row(file, is_earlier);
        let mut trimmed = self.trimmed_leases_after((file, stored), time, last_earlier);
        let last_earlier = last_earlier.map(|row| row.index);

        let mut chunks = Vec::new();
        // Otherwise every trimmed lease precedes the last earlier row's, and so can hold nothing back.
        let mut may_follow_trimmed = last_earlier.is_none();
        if let Some(own) = last_earlier.and_then(|index| self.concurrent_record_at(file, index)) {
            let first = self.untrimmed_rows(file, start).next().map(|row| row.lease);
            may_follow_trimmed = own.lease.overlaps.iter().any(|other| Some(*other) <= first);
            let from = self.start_of_overlap(file, own.lease.chunks.start).max(start);
            let lower = self.concurrent_records(file, from).map(|record| &record.lease);
            let lower = lower.take_while(|lease| lease.version < own.lease.version);
            for lease in lower.filter(|lease| !own.lease.is_preceded_by(lease.version)) {
                let rows = self
                    .readable_rows(file, lease.chunks.start)
                    .take_while(|row| row.index < lease.chunks.end);
                let first = rows.filter(is_earlier).last().map_or(lease.chunks.start, |row| row.index + 1);
                chunks.push(first.max(start)..lease.chunks.end);
            }
        }
        // A chunk with no stamps, or with stamps that were ahead, holds a time back before earlier stamps. If a trim has kept no
        // stamp of it, nothing says whether it did.
        let created = self.node(self.source_of(file)).map_or(TimeOfDay(0), |node| node.created.into());
        let has_trimmed_later = !stored.newest_trimmed.is_none_or(was_earlier);
        let differences = &self.head.clock_differences;
        let first = last_earlier.map_or(start, |index| index + 1);
        if !trimmed.is_complete
            && may_follow_trimmed
            && (differences.is_older_than_stamps(created) || differences.has_gone_back_over(time))
        {
            chunks.push(first..first);
        }
        chunks.push(first..ChunkIndex(u32::MAX));

        let first_provisional = self.provisional.first_of(file).map(|seal| seal.first);
        // A trim that left no time was made before the upgrade was finalized.
        let is_undated =
            may_have_undated_trims(stored) && !self.head.settled.is_some_and(|it| was_earlier(it.since));
        trimmed.is_complete &= !is_undated;
        let later_trim = (is_undated || has_trimmed_later).then(|| LaterTrim {
            file_created: created,
            was_wide: !stored.newest_trimmed_wide.is_none_or(was_earlier),
            is_undated,
        });
        let earlier_loss = stored.loss_times.iter().rfind(|(_, accepted)| was_earlier(*accepted));
        let gone = GoneRecords { later_trim, lost_earlier: earlier_loss.map(|it| it.0).unwrap_or_default() };
        Ok(TimeCandidates {
            now,
            chunks,
            first_provisional,
            gone: self.has(Feature::TimesOfTrims).then_some(gone).into(),
            trimmed: self.has(Feature::OrderlyTrims).then_some(trimmed).into(),
        })
    }
}

#[test]
fn a_rows_time_allows_for_downtime_and_steps_however_many_there_are() {
    let uptime = |seconds| Uptime(Duration::from_secs(seconds));
    let mut differences = ClockDifferences::default();
    for (up, time) in [(10, 1010), (20, 1021), (30, 5030), (40, 2040)] {
        differences.handle_entry(uptime(up), Duration::from_secs(time));
    }
    let times =
        |it: &ClockDifferences| [5, 25, 30, 35, 40, 41].map(|up| it.time_of(uptime(up)).0 / 1_000_000 - 3);
    assert_eq!(times(&differences), [1005, 1025, 5030, 5035, 5040, 2041]);
    for election in 1..2000 {
        differences.handle_entry(uptime(100 * election), Duration::from_secs(9000 + 102 * election));
    }
    assert_eq!(differences.0.len(), DIFFERENCES_MAX);
    assert_eq!(times(&differences), [1005, 1025, 5030, 5035, 5040, 2041]);
    assert!((1..2000).all(|it| differences.time_of(uptime(100 * it + 1)).0 / 1_000_000 > 9001 + 102 * it));
}
