//! Where appends' time went in each window that a scenario asks a p99 of: by cause, by client machine and by server.

use std::collections::BTreeMap;
use std::hash::Hash;

use protocol::{ChunkIndex, FileId, Version};
use rustc_hash::FxHashMap;

use super::{figure, table};
use crate::check::Findings;
use crate::history::{Event, HistoryFile, PRELOAD, Time};
use crate::metrics::{Measures, STEP_P99_MS, quantile};
use crate::scenario::{Expect, Metric};

/// An append that takes this long has stalled.
const STALL_MS: f64 = 1000.0;
const SERVERS_NAMED: usize = 5;

/// What an acknowledged append met. The first of these that applies counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Cause {
    FirstRecord,
    NewLease,
    /// It was due before the writer's first record in this lease was acknowledged.
    BehindNewLease,
    /// It spent more time waiting in its producer than after it was sent.
    Unsent,
    SameLease,
}

impl Cause {
    fn name(self) -> &'static str {
        match self {
            Self::FirstRecord => "a writer's first",
            Self::NewLease => "a writer's first in a new lease",
            Self::BehindNewLease => "queued behind one of those",
            Self::Unsent => "mostly waiting to be sent",
            Self::SameLease => "the rest",
        }
    }
}

#[derive(Default)]
struct Placement {
    lease: Option<Version>,
    servers: Vec<String>,
}

type Placements = FxHashMap<(FileId, ChunkIndex), Placement>;

struct Append<'a> {
    due: Time,
    latency_ms: f64,
    cause: Cause,
    group: u16,
    machine: u32,
    placement: Option<&'a Placement>,
}

/// `machines` has the machine of each history file. One that it lacks counts as a machine of its own.
pub fn describe(measures: &Measures, history_files: &[HistoryFile], machines: &[usize]) -> String {
    let mut placements = Placements::default();
    for (_, event) in history_files.iter().flat_map(HistoryFile::events) {
        if let Event::Held { file, index, lease, server } = event {
            let placement = placements.entry((file, index)).or_default();
            placement.lease = Some(lease);
            if !placement.servers.contains(&server) {
                placement.servers.push(server);
            }
        }
    }
    let appends = classify(measures.findings, &placements, machines);
    let expects = measures.scenario.expects.iter().filter(|expect| expect.metric == Metric::P99Ms);
    let mut asked = Vec::from_iter(expects);
    asked.dedup_by_key(|expect| (expect.window_s(measures.scenario), &expect.of));
    let section = |expect: &Expect| {
        let window_s = expect.window_s(measures.scenario);
        let is_covered = Vec::from_iter(measures.scenario.producers.iter().map(|it| expect.covers(&it.name)));
        let counts =
            |append: &&Append| is_covered[usize::from(append.group)] && window_s.contains(&append.due);
        let appends = Vec::from_iter(appends.iter().filter(counts));
        let tables = [by_cause(&appends), by_machine(&appends, window_s.start), by_server(&appends)];
        let of = String::from_iter(expect.of.iter().map(|group| format!(", {group}")));
        format!("## From {} to {} s{of}\n\n{}", window_s.start, window_s.end, tables.join("\n"))
    };
    Vec::from_iter(asked.into_iter().map(section)).join("\n")
}

fn classify<'a>(
    Findings { appends: table, chunk_size, .. }: &Findings,
    placements: &'a Placements,
    machines: &[usize],
) -> Vec<Append<'a>> {
    let mut appends = Vec::new();
    for file in table.files() {
        // Each writer's lease, and when it was first acknowledged there. A writer's offsets only rise.
        let mut writers = FxHashMap::<u32, (Option<Version>, Time)>::default();
        for ack in file.checker.acks() {
            let record = table.record_of(file, ack.id);
            let Some(acked_at) = record.acked_at().filter(|_| record.group != PRELOAD) else { continue };
            let placement = placements.get(&(file.id(), chunk_size.index_of(ack.offset)));
            let lease = placement.and_then(|placement| placement.lease);
            let sent_at = file.checker.history().sent_at(ack.id);
            let cause = match writers.get(&ack.id.writer) {
                None => Cause::FirstRecord,
                Some(&(last, _)) if lease.is_some() && last != lease => Cause::NewLease,
                Some(&(_, since)) if record.due < since => Cause::BehindNewLease,
                Some(_) if sent_at - record.due > acked_at - sent_at => Cause::Unsent,
                Some(_) => Cause::SameLease,
            };
            if matches!(cause, Cause::FirstRecord | Cause::NewLease) {
                writers.insert(ack.id.writer, (lease, acked_at));
            }
            let source = record.history_file as usize;
            appends.push(Append {
                due: record.due,
                latency_ms: (acked_at - record.due) * 1e3,
                cause,
                group: record.group,
                machine: machines.get(source).copied().unwrap_or(source) as u32,
                placement,
            });
        }
    }
    appends
}

fn latencies_by<K: Ord + Hash>(keyed: impl Iterator<Item = (K, f64)>) -> BTreeMap<K, Vec<f64>> {
    let mut groups = FxHashMap::<K, Vec<f64>>::default();
    keyed.for_each(|(key, latency_ms)| groups.entry(key).or_default().push(latency_ms));
    groups.into_iter().collect()
}

fn count_slow(latencies_ms: impl IntoIterator<Item = f64>) -> usize {
    latencies_ms.into_iter().filter(|&latency_ms| latency_ms > STEP_P99_MS).count()
}

/// A group's shares of all the appends and of the slow ones, and its latencies.
fn group_row(name: &str, latencies_ms: &mut [f64], (all, slow): (usize, usize)) -> Vec<String> {
    let percent = |part: usize, whole: usize| 100.0 * part as f64 / whole as f64;
    let shares = [percent(latencies_ms.len(), all), percent(count_slow(latencies_ms.iter().copied()), slow)];
    let figures = shares.into_iter().chain([0.5, 0.99, 1.0].map(|share| quantile(latencies_ms, share)));
    [name.to_owned()].into_iter().chain(figures.map(figure)).collect()
}

fn group_table(title: &str, rows: impl Iterator<Item = Vec<String>>) -> String {
    table(&[title, "% of appends", "% of those over 50 ms", "p50 ms", "p99 ms", "worst ms"], rows)
}

fn totals(appends: &[&Append]) -> (usize, usize) {
    (appends.len(), count_slow(appends.iter().map(|append| append.latency_ms)))
}

fn by_cause(appends: &[&Append]) -> String {
    let totals = totals(appends);
    let all = group_row("all", &mut Vec::from_iter(appends.iter().map(|append| append.latency_ms)), totals);
    let causes = latencies_by(appends.iter().map(|append| (append.cause, append.latency_ms)));
    let rows =
        causes.into_iter().map(|(cause, mut latencies)| group_row(cause.name(), &mut latencies, totals));
    group_table("appends", [all].into_iter().chain(rows))
}

fn by_machine(appends: &[&Append], from_s: Time) -> String {
    let mut machines = latencies_by(appends.iter().map(|append| (append.machine, append.latency_ms)));
    let mut stalled_until = BTreeMap::from_iter(machines.keys().map(|&machine| (machine, 0.0_f64)));
    for append in appends.iter().filter(|append| append.latency_ms >= STALL_MS) {
        let until = stalled_until.entry(append.machine).or_default();
        *until = until.max(append.due + append.latency_ms / 1e3 - from_s);
    }
    let mut at = |share| Vec::from_iter(machines.iter_mut().map(|(id, it)| (*id, quantile(it, share))));
    let measures = [
        ("p50 ms", at(0.5)),
        ("p99 ms", at(0.99)),
        ("worst ms", at(1.0)),
        ("s until its last stall of 1 s ended", Vec::from_iter(stalled_until)),
    ];
    let row = |(name, values): (&str, Vec<(u32, f64)>)| {
        let last = values.iter().max_by(|a, b| a.1.total_cmp(&b.1)).map(|value| value.0.to_string());
        let mut values = Vec::from_iter(values.iter().map(|value| value.1));
        let spread = [0.5, 0.9, 1.0].map(|share| figure(quantile(&mut values, share)));
        [name.to_owned()].into_iter().chain(spread).chain(last).collect()
    };
    table(&["a client machine's", "half", "90%", "the last", "which is"], measures.into_iter().map(row))
}

/// The servers that held most of the slow appends which met nothing else. An append counts for each of its servers.
fn by_server(appends: &[&Append]) -> String {
    let plain = Vec::from_iter(appends.iter().copied().filter(|append| append.cause == Cause::SameLease));
    let held = plain.iter().flat_map(|append| {
        let servers = append.placement.iter().flat_map(|placement| &placement.servers);
        servers.map(|server| (server, append.latency_ms))
    });
    let mut servers = Vec::from_iter(latencies_by(held));
    servers.sort_by_cached_key(|(_, latencies)| std::cmp::Reverse(count_slow(latencies.iter().copied())));
    let (totals, middle) = (totals(&plain), servers.len() / 2);
    let shown = servers.into_iter().enumerate().filter(|(rank, _)| *rank < SERVERS_NAMED || *rank == middle);
    let rows = shown.map(|(rank, (server, mut latencies))| {
        group_row(&format!("{}: {server}", rank + 1), &mut latencies, totals)
    });
    group_table("the rest, by server", rows)
}
