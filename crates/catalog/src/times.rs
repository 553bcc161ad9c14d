//! The time of day of the chunk table's rows, and which chunks a time may lie in (T10).
//!
//! Rows hold the cluster's uptime, which stands still while there is no leader, and ignores steps of the leader's clock. So the
//! catalog lists each change in the difference between the two.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::places::{FindTime, TimeCandidates};
use protocol::{ChunkIndex, FileId, Refusal, TimeOfDay};
use serde::{Deserialize, Serialize};

use super::{Catalog, Row, Uptime};

/// A smaller change in the difference isn't listed.
const TOLERANCE_MS: u64 = 1000;

/// A row's time is this much after the start of the second in which it was recorded. That allows a second each for the
/// rounding, for the tolerance, and for a primary whose stamps are ahead.
const ROW_MARGIN: Duration = Duration::from_secs(3);

const DIFFERENCES_MAX: usize = 1024;

/// From each second of uptime on, by how many milliseconds the time of day was ahead of the uptime.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClockDifferences(Arc<Vec<(u64, i64)>>);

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

    /// The seconds of uptime from each step forward to the step back that undid it, with the time of a row recorded just after.
    fn undone_steps(&self) -> Vec<(RangeInclusive<u64>, TimeOfDay)> {
        let step =
            |pair: &[(u64, i64)]| (pair[1].0, time_at(pair[1].0, pair[0].1), time_at(pair[1].0, pair[1].1));
        let steps = Vec::from_iter(self.0.windows(2).map(step));
        let back = steps.iter().enumerate().filter(|(_, (_, from, to))| *to + ROW_MARGIN < *from);
        let undone = back.filter_map(|(nth, &(last, _, time))| {
            let &(first, _, ahead) = steps[..nth].iter().rfind(|(_, from, _)| *from <= time)?;
            (time < ahead).then_some((first..=last, time + ROW_MARGIN))
        });
        undone.collect()
    }
}

fn time_at(second: u64, difference_ms: i64) -> TimeOfDay {
    TimeOfDay(0) + Duration::from_millis((second * 1000).saturating_add_signed(difference_ms))
}

impl Catalog {
    pub(super) fn note_time_of_day(&mut self) {
        if self.has(Feature::Times) {
            self.head.clock_differences.handle_entry(self.head.uptime, self.head.clock);
        }
    }

    /// A time shortly after a chunk was recorded. Every record in it is older.
    pub fn chunk_time(&self, file: FileId, index: ChunkIndex) -> Option<TimeOfDay> {
        self.table.row(file, index).map(|row| self.head.clock_differences.time_of(row.finished()))
    }

    /// Leaves out the last row whose time is before the given one, the leases that precede its lease, and each overlapping
    /// lease up to its own last such row.
    ///
    /// Rows' times don't rise with their indices, since leases overlap and seals can be late. So a bisection's answer would
    /// change as the file grows, and the rows are gone through from the end.
    pub fn find_time(&self, request: &FindTime, now: TimeOfDay) -> Result<TimeCandidates, Refusal> {
        self.require(Feature::Times)?;
        let &FindTime { file, time, .. } = request;
        let start = self.chunk_size().index_of(self.readable_file(file)?.start);
        let mut undone = self.head.clock_differences.undone_steps();
        undone.retain(|(_, put_right)| *put_right < time);
        let is_earlier = |row: &Row| {
            self.head.clock_differences.time_of(row.finished()) < time
                || undone.iter().any(|(seconds, _)| seconds.contains(&row.finished().0.as_secs()))
        };
        let last_earlier = self.last_readable_row(file, is_earlier).map(|row| row.index);

        let mut chunks = Vec::new();
        if let Some(own) = last_earlier.and_then(|index| self.concurrent_record_at(file, index)) {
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
        chunks.push(last_earlier.map_or(start, |index| index + 1)..ChunkIndex(u32::MAX));

        let first_provisional = self.provisional.first_of(file).map(|seal| seal.first);
        Ok(TimeCandidates { now, chunks, first_provisional })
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
