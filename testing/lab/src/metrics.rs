//! The figures that a scenario can ask for. One with nothing to measure is not a number.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use protocol::messages::admin::ClusterStatus;
use protocol::{FileId, Offset};

use crate::check::{Findings, Overhead, Record};
use crate::history::Time;
use crate::observe::widths::Widths;
use crate::scenario::{Expect, MB, MIB, Metric, ReaderGroup, ReaderKind, Scenario};

pub(crate) const STEP_P99_MS: f64 = 50.0;
const BUSY_FILE_APPENDS: usize = 200;

/// What watching the servers' disks showed of repair.
#[derive(Clone, Debug, Default)]
pub struct Repairs {
    /// When the disks were looked at, and the bytes of the copies that had appeared.
    pub copies: Vec<(Time, u64)>,
    /// When each check of replication was made, and how many chunks lacked a replica.
    pub lacking: Vec<(Time, usize)>,
}

impl Repairs {
    /// The time from the window's start until the end of the last under-replication that was seen in it.
    fn seconds(&self, window_s: &Range<f64>) -> f64 {
        let last_short = self.lacking.iter().rposition(|(at, lacking)| window_s.contains(at) && *lacking > 0);
        let since =
            last_short.unwrap_or_else(|| self.lacking.partition_point(|sample| sample.0 < window_s.start));
        match self.lacking[since..].iter().position(|sample| sample.1 == 0) {
            Some(0) => 0.0,
            Some(later) => self.lacking[since + later].0 - window_s.start,
            None => f64::INFINITY,
        }
    }
}

/// The cluster's own counts of the leases that it has ended.
#[derive(Clone, Copy, Debug)]
pub struct LeaseEnds {
    pub fenced: u64,
    pub for_any_reason: u64,
}

impl LeaseEnds {
    pub fn of(status: &ClusterStatus) -> Self {
        Self { fenced: status.failover_count, for_any_reason: status.lease_move_count }
    }
}

/// The part of a file that one lease covers.
pub type LeaseOffsets = (FileId, Range<Offset>);

/// What was read from the nodes during a run.
#[derive(Clone, Debug, Default)]
pub struct Samples {
    /// The counts of ended leases, at the edges of the windows that ask for them.
    pub lease_ends: Vec<(Time, LeaseEnds)>,
    /// The resident bytes of the largest node.
    pub memory: Vec<(Time, u64)>,
    /// The space that all the servers' files took at the end of `settle_s`, if a metric needs it.
    pub stored_bytes: Option<u64>,
    /// By set. Empty unless a metric needs them.
    pub widths: Vec<Widths>,
    /// When each fault began, and the offsets of the leases that it spared in the files that it aimed at.
    pub spared: Vec<(Time, Vec<LeaseOffsets>)>,
}

impl Samples {
    fn growth(&self, count: fn(&LeaseEnds) -> u64, window_s: &Range<f64>) -> f64 {
        let at =
            |edge| self.lease_ends.iter().find(|it| it.0 == edge).map_or(f64::NAN, |it| count(&it.1) as f64);
        at(window_s.end) - at(window_s.start)
    }
}

pub struct Measures<'a> {
    pub scenario: &'a Scenario,
    pub findings: &'a Findings,
    pub repairs: &'a Repairs,
    pub samples: &'a Samples,
}

/// The smallest value that at least `fraction` of them don't exceed.
pub fn quantile(values: &mut [f64], fraction: f64) -> f64 {
    if values.is_empty() {
        return f64::NAN;
    }
    let rank = ((values.len() as f64 * fraction).ceil() as usize).clamp(1, values.len());
    *values.select_nth_unstable_by(rank - 1, f64::total_cmp).1
}

impl Measures<'_> {
    pub fn value(&self, expect: &Expect) -> f64 {
        self.in_window(expect) / expect.of_baseline().map_or(1.0, |it| self.in_window(&it))
    }

    fn in_window(&self, expect: &Expect) -> f64 {
        let window_s = expect.window_s(self.scenario);
        let per_second = |bytes: u64| bytes as f64 / MB / (window_s.end - window_s.start);
        let (appends, reads) = (&self.findings.appends, &self.findings.reads);
        let producers: Vec<_> =
            self.scenario.producers.iter().map(|group| expect.covers(&group.name)).collect();
        let producers = |group: u16| producers.get(usize::from(group)) == Some(&true);
        // A resumed follower's lag includes its restarts, so it counts only where it is asked for.
        let is_unasked = |group: &ReaderGroup| {
            expect.metric == Metric::TailLagP99Ms && group.kind == ReaderKind::Resume && expect.of.is_empty()
        };
        let readers: Vec<_> = self
            .scenario
            .readers
            .iter()
            .map(|group| expect.covers(&group.name) && !is_unasked(group))
            .collect();
        let readers = |group: u16| readers.get(usize::from(group)) == Some(&true);
        match expect.metric {
            Metric::P50Ms => quantile(&mut self.latencies_ms(producers, &window_s), 0.5),
            Metric::P99Ms => quantile(&mut self.latencies_ms(producers, &window_s), 0.99),
            Metric::MaxStallMs => quantile(&mut self.latencies_ms(producers, &window_s), 1.0),
            Metric::WorstFileP99Ms => self.worst_file_p99_ms(producers, &window_s),
            Metric::BestStepMbS => self.best_step_mb_s(producers, &window_s),
            Metric::AckedMbS => {
                let in_window = |record: &&Record| record.acked_at().is_some_and(|at| window_s.contains(&at));
                let acked = appends.records.iter().filter(|record| producers(record.group)).filter(in_window);
                per_second(acked.map(|record| u64::from(record.bytes)).sum())
            }
            Metric::TailLagP99Ms => {
                let lags =
                    reads.lags.iter().filter(|lag| readers(lag.group) && window_s.contains(&lag.due.into()));
                quantile(&mut lags.map(|lag| lag.lag_ms.into()).collect::<Vec<_>>(), 0.99)
            }
            Metric::ReadMbS => per_second(self.read_in(readers, &window_s).0),
            Metric::ScanMbS => {
                let (bytes, last_s) = self.read_in(readers, &window_s);
                bytes as f64 / MB / (last_s - window_s.start)
            }
            Metric::StoredPct => self.stored_pct(),
            Metric::RetentionPct => self.retention_pct(&window_s),
            Metric::DupPct => self.percent_of_payload(&reads.duplicates, producers, &window_s),
            Metric::PadPct => self.percent_of_payload(&reads.pads, producers, &window_s),
            Metric::RepairMb if self.repairs.copies.is_empty() => f64::NAN,
            Metric::RepairS if self.repairs.lacking.is_empty() => f64::NAN,
            Metric::RepairMb => {
                // Repair goes on during `settle_s`, so by default that counts too.
                let window_s = window_s.start..expect.window.map_or(f64::INFINITY, |window| window.1);
                let copies = self.repairs.copies.iter().filter(|copy| window_s.contains(&copy.0));
                copies.map(|copy| copy.1).sum::<u64>() as f64 / MB
            }
            Metric::RepairS => self.repairs.seconds(&window_s),
            Metric::Failovers => self.samples.growth(|ends| ends.fenced, &window_s),
            Metric::LeaseMoves => self.samples.growth(|ends| ends.for_any_reason, &window_s),
            Metric::MaxWidth => self.max_width(expect, &window_s),
            Metric::WidthChanges => self.width_changes(expect, &window_s),
            Metric::WidenedFiles => {
                let times = self.widths_of(expect).flat_map(|widths| widths.widened_at.values());
                times.filter(|at| window_s.contains(at)).count() as f64
            }
            Metric::BystanderStallMs => self.bystander_stall_ms(producers, &window_s),
            Metric::PeakMemoryMib => {
                let samples = self.samples.memory.iter().filter(|sample| window_s.contains(&sample.0));
                samples.map(|sample| sample.1 as f64 / MIB).fold(f64::NAN, f64::max)
            }
        }
    }

    /// The payload that some readers got in a window, and the end of the millisecond in which the last of it came.
    fn read_in(&self, groups: impl Fn(u16) -> bool, window_s: &Range<f64>) -> (u64, Time) {
        let (mut total, mut last_s) = (0, f64::NAN);
        for (&(group, ms), bytes) in &self.findings.reads.bytes {
            if groups(group) && window_s.contains(&(ms as f64 / 1e3)) {
                total += bytes;
                last_s = last_s.max((ms + 1) as f64 / 1e3);
            }
        }
        (total, last_s)
    }

    /// The share of a window in which the followers' retention rule was in force.
    fn retention_pct(&self, window_s: &Range<f64>) -> f64 {
        let changes = &self.findings.appends.retention;
        let spans = changes.array_windows().filter(|[(_, is_in_force), _]| *is_in_force);
        let within =
            spans.map(|[(from, _), (to, _)]| (to.min(window_s.end) - from.max(window_s.start)).max(0.0));
        100.0 * within.fold(0.0, |sum, seconds| sum + seconds) / (window_s.end - window_s.start)
    }

    fn stored_pct(&self) -> f64 {
        let appends = &self.findings.appends;
        let live = appends.files().filter(|file| !appends.retired.contains(&file.id()));
        let records =
            live.flat_map(|file| file.checker.acks().iter().map(|ack| appends.record_of(file, ack.id)));
        let live_bytes: u64 = records.map(|record| u64::from(record.bytes)).sum();
        self.samples.stored_bytes.map_or(f64::NAN, |stored| 100.0 * stored as f64 / (3 * live_bytes) as f64)
    }

    /// The sets that an expectation names, by their own names or by their producers'.
    fn widths_of(&self, expect: &Expect) -> impl Iterator<Item = &Widths> {
        let is_asked = |set: &str| {
            let mut producers = self.scenario.producers.iter();
            expect.covers(set) || producers.any(|group| group.files == set && expect.covers(&group.name))
        };
        let sets = self.scenario.files.iter().zip(&self.samples.widths);
        sets.filter(move |(set, _)| is_asked(&set.name)).map(|(_, widths)| widths)
    }

    fn width_changes(&self, expect: &Expect, window_s: &Range<f64>) -> f64 {
        let changes = |widths: &Widths| {
            let pairs = widths.samples.array_windows().filter(|[_, after]| window_s.contains(&after.0));
            pairs.map(|[before, after]| f64::from(before.1 != after.1)).reduce(|sum, change| sum + change)
        };
        self.widths_of(expect).filter_map(changes).fold(f64::NAN, f64::max)
    }

    /// The samples, and the width at each concurrent lease's grant, which has the peaks between them.
    fn max_width(&self, expect: &Expect, window_s: &Range<f64>) -> f64 {
        let widths = self.widths_of(expect).flat_map(|widths| {
            let files = widths.files.iter().filter_map(|&file| self.findings.appends.find_file(file));
            files.flat_map(|file| file.checker.widths()).chain(widths.samples.iter().copied())
        });
        widths.filter(|(at, _)| window_s.contains(at)).map(|(_, width)| width.into()).fold(f64::NAN, f64::max)
    }

    /// The worst append of the writers who were in a spared lease at each of the window's faults.
    fn bystander_stall_ms(&self, groups: impl Fn(u16) -> bool, window_s: &Range<f64>) -> f64 {
        let appends = &self.findings.appends;
        let writers_in = |(file, offsets): &LeaseOffsets| {
            let acks = appends.find_file(*file).into_iter().flat_map(|file| file.checker.acks());
            Vec::from_iter(acks.filter(|ack| offsets.contains(&ack.offset)).map(|ack| (*file, ack.id.writer)))
        };
        let faults = self.samples.spared.iter().filter(|(at, _)| window_s.contains(at));
        let bystanders = faults.map(|(_, spared)| BTreeSet::from_iter(spared.iter().flat_map(writers_in)));
        let bystanders = bystanders.reduce(|all, next| &all & &next).unwrap_or_default();
        let counts = |record: &&Record| {
            let writer = appends.last_attempt(record).map(|attempt| (attempt.file, attempt.id.writer));
            !record.disturbed
                && groups(record.group)
                && window_s.contains(&record.due)
                && writer.is_some_and(|writer| bystanders.contains(&writer))
        };
        appends.records.iter().filter(counts).map(|record| self.latency_ms(record)).fold(f64::NAN, f64::max)
    }

    fn latency_ms(&self, record: &Record) -> f64 {
        record.acked_at().map_or(f64::INFINITY, |at| (at - record.due) * 1e3)
    }

    /// The group, intended send time and latency of every append that counts.
    pub fn appends(&self) -> impl Iterator<Item = (u16, Time, f64)> {
        let appends = &self.findings.appends;
        let sent = appends.records.iter().filter(|record| !record.disturbed);
        let shed = appends.shed.iter().map(|&(group, due)| (group, due, f64::INFINITY));
        sent.map(|record| (record.group, record.due, self.latency_ms(record))).chain(shed)
    }

    fn latencies_ms(&self, groups: impl Fn(u16) -> bool, window_s: &Range<f64>) -> Vec<f64> {
        self.appends()
            .filter(|(group, due, _)| groups(*group) && window_s.contains(due))
            .map(|append| append.2)
            .collect()
    }

    fn worst_file_p99_ms(&self, groups: impl Fn(u16) -> bool, window_s: &Range<f64>) -> f64 {
        let appends = &self.findings.appends;
        let mut by_file = BTreeMap::<_, Vec<f64>>::new();
        for record in &appends.records {
            if !record.disturbed && groups(record.group) && window_s.contains(&record.due) {
                let file = appends.last_attempt(record).map(|attempt| attempt.file);
                by_file.entry(file).or_default().push(self.latency_ms(record));
            }
        }
        let busy = by_file.values_mut().filter(|latencies| latencies.len() >= BUSY_FILE_APPENDS);
        busy.map(|latencies| quantile(latencies, 0.99)).fold(f64::NAN, f64::max)
    }

    /// Each part of the window over which the offered rate holds still: that rate, and the worst group's p99.
    pub fn steps(&self, groups: impl Fn(u16) -> bool, window_s: &Range<f64>) -> Vec<(f64, f64)> {
        let scenario = self.scenario;
        let chosen: Vec<_> = (0..).zip(&scenario.producers).filter(|(index, _)| groups(*index)).collect();
        let mut edges = vec![window_s.start, window_s.end];
        for (_, group) in chosen.iter().filter(|(_, group)| group.mb_s.is_some()) {
            let span_s = group.span_s(scenario);
            edges.extend(group.steps.iter().map(|step| step.0).chain([span_s.start, span_s.end]));
        }
        edges.retain(|edge| (window_s.start..=window_s.end).contains(edge));
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        let step = |&[from_s, to_s]: &[f64; 2]| {
            let offered = chosen.iter().map(|(_, group)| group.offered_mb_s(from_s, scenario)).sum();
            let p99 = |index| quantile(&mut self.latencies_ms(|group| group == index, &(from_s..to_s)), 0.99);
            (offered, chosen.iter().map(|(index, _)| p99(*index)).fold(f64::NAN, f64::max))
        };
        edges.array_windows().map(step).filter(|step| !step.1.is_nan()).collect()
    }

    fn best_step_mb_s(&self, groups: impl Fn(u16) -> bool, window_s: &Range<f64>) -> f64 {
        let steps = self.steps(groups, window_s);
        let lowest_miss =
            steps.iter().filter(|step| step.1 > STEP_P99_MS).fold(f64::INFINITY, |low, step| step.0.min(low));
        steps.iter().map(|step| step.0).filter(|&offered| offered < lowest_miss).fold(0.0, f64::max)
    }

    fn percent_of_payload(
        &self,
        overhead: &[Overhead],
        groups: impl Fn(u16) -> bool,
        window_s: &Range<f64>,
    ) -> f64 {
        let appends = &self.findings.appends;
        let counts = |record: &Record| groups(record.group) && window_s.contains(&record.due);
        let acked = appends.records.iter().filter(|record| counts(record) && record.acked_at().is_some());
        let overhead = overhead.iter().filter(|overhead| counts(&appends.records[overhead.record as usize]));
        let overhead_bytes: u64 = overhead.map(|overhead| u64::from(overhead.bytes)).sum();
        100.0 * overhead_bytes as f64 / acked.map(|record| u64::from(record.bytes)).sum::<u64>() as f64
    }
}
