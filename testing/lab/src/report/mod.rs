//! A run's report: as Markdown for a person, and as one line of JSON.

mod plot;
mod time_spent;

use std::fmt::Write as _;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::check::Findings;
use crate::faults::FaultSpan;
use crate::history::{Event, HistoryFile, PRELOAD};
use crate::metrics::{Measures, Repairs, Samples, quantile};
use crate::observe::Usage;
use crate::observe::widths::Widths;
use crate::scenario::{Expect, FileSet, MIB, Metric, Scenario};

/// A worker this busy, or a timer this late, was in the way of the measurement.
const SATURATED_PCT: u8 = 90;
const LATE_US: u64 = 20_000;

/// What is known of a run besides its history.
#[derive(Default)]
pub struct RunContext {
    pub faults: Vec<FaultSpan>,
    pub repairs: Repairs,
    pub samples: Samples,
    /// What the faults were seen to do, a sentence each.
    pub effects: Vec<String>,
    /// The CPU and memory used by the servers, and by the coordinators.
    pub usage: Option<[Usage; 2]>,
    pub replicas: usize,
    pub checked_in: Duration,
    /// The client machine of each history file, if there were several.
    pub machines: Vec<usize>,
}

#[derive(Serialize)]
pub struct Report {
    pub name: String,
    pub passed: bool,
    pub violations: Vec<String>,
    pub expects: Vec<Verdict>,
    pub acked_records: usize,
    #[serde(skip)]
    pub text: String,
    #[serde(skip)]
    plot: String,
    #[serde(skip)]
    pub time_spent: String,
}

/// One expectation's result. JSON has no infinity, so an infinite value is `null`, as is one with nothing to measure.
#[derive(Serialize)]
pub struct Verdict {
    pub metric: Metric,
    pub value: f64,
    pub passed: bool,
}

impl Report {
    /// Whether a report reads this event itself. It has all else from the findings.
    pub fn needs(event: &Event) -> bool {
        matches!(event, Event::Held { .. } | Event::LoadSample { .. } | Event::Attacked { .. })
    }

    pub fn new(
        scenario: &Scenario,
        history_files: &[HistoryFile],
        findings: &Findings,
        context: RunContext,
    ) -> Self {
        let (measures, appends) = (
            Measures { scenario, findings, repairs: &context.repairs, samples: &context.samples },
            &findings.appends,
        );
        let verdict = |expect: &Expect| {
            let value = measures.value(expect);
            Verdict {
                metric: expect.metric,
                value,
                passed: scenario.source.scale.is_some() || expect.is_met_by(value),
            }
        };
        let (violations, expects) =
            (findings.violations.lines(), Vec::from_iter(scenario.expects.iter().map(verdict)));
        let acked =
            appends.records.iter().filter(|record| record.group != PRELOAD && record.acked_at().is_some());
        let mut report = Self {
            name: scenario.name.clone(),
            passed: violations.is_empty() && expects.iter().all(|verdict| verdict.passed),
            violations,
            expects,
            acked_records: acked.count(),
            text: String::new(),
            plot: plot::draw(&measures, &context.faults),
            time_spent: time_spent::describe(&measures, history_files, &context.machines),
        };
        let sections = [
            report.summary(&measures, &context),
            report.expectations(scenario),
            producers(&measures),
            steps(&measures),
            readers(&measures),
            widths(&measures),
            attackers(scenario, history_files),
            fault_table(&context.faults),
            notes(history_files, findings, &context),
        ];
        report.text =
            sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n");
        report
    }

    /// A run that couldn't be carried out.
    pub fn of_failure(name: &str, error: &anyhow::Error) -> Self {
        let (name, violations) = (name.to_owned(), vec![format!("error: {error:#}")]);
        let (text, plot, time_spent) = Default::default();
        Self {
            name,
            passed: false,
            violations,
            expects: Vec::new(),
            acked_records: 0,
            text,
            plot,
            time_spent,
        }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        std::fs::create_dir_all(dir)?;
        std::fs::write(dir.join("plot.svg"), &self.plot)?;
        std::fs::write(dir.join("time.md"), &self.time_spent)?;
        std::fs::write(dir.join("report.json"), serde_json::to_string(self)? + "\n")?;
        Ok(std::fs::write(
            dir.join("report.md"),
            format!("{}\n![Throughput and latency](plot.svg)\n", self.text),
        )?)
    }

    fn summary(&self, measures: &Measures, context: &RunContext) -> String {
        let about = &measures.scenario.about;
        let mut text = format!("# {}: {}\n\n", self.name, if self.passed { "passed" } else { "FAILED" });
        if !about.is_empty() {
            _ = writeln!(text, "{}\n", about.trim());
        }
        _ = writeln!(
            text,
            "{} records acknowledged, {} read and {} replicas examined; the check took {:.1?}. {}",
            self.acked_records,
            measures.findings.reads.records,
            context.replicas,
            context.checked_in,
            if self.violations.is_empty() { "No violation." } else { "Violations:\n" },
        );
        self.violations.iter().for_each(|violation| _ = writeln!(text, "- {violation}"));
        text
    }

    fn expectations(&self, scenario: &Scenario) -> String {
        let row = |(expect, verdict): (&Expect, &Verdict)| {
            let bounds =
                [expect.min.map(|min| format!(">= {min}")), expect.max.map(|max| format!("<= {max}"))];
            let (bounds, window_s) =
                (bounds.into_iter().flatten().collect::<Vec<_>>(), expect.window_s(scenario));
            let result = match (bounds.is_empty(), scenario.source.scale, verdict.passed) {
                (true, ..) => "score",
                (_, Some(_), _) => "not judged",
                (.., true) => "met",
                (.., false) => "MISSED",
            };
            let of = if expect.of.is_empty() { "all".to_owned() } else { expect.of.join(", ") };
            let baseline = expect.baseline.map(|(from_s, to_s)| format!(" / {from_s}-{to_s} s"));
            let window = format!("{}-{} s{}", window_s.start, window_s.end, baseline.unwrap_or_default());
            vec![
                expect.metric.to_string(),
                of,
                window,
                figure(verdict.value),
                bounds.join(", "),
                result.to_owned(),
            ]
        };
        table(
            &["expected", "of", "window", "value", "bound", ""],
            scenario.expects.iter().zip(&self.expects).map(row),
        )
    }
}

fn group_row(measures: &Measures, name: &str, metrics: &[Metric]) -> Vec<String> {
    let value =
        |&metric| figure(measures.value(&Expect { of: vec![name.to_owned()], ..Expect::plain(metric) }));
    [name.to_owned()].into_iter().chain(metrics.iter().map(value)).collect()
}

fn producers(measures: &Measures) -> String {
    use Metric::{AckedMbS, DupPct, MaxStallMs, P50Ms, P99Ms, PadPct};
    let metrics = [AckedMbS, P50Ms, P99Ms, MaxStallMs, DupPct, PadPct];
    let rows = measures.scenario.producers.iter().map(|group| group_row(measures, &group.name, &metrics));
    table(&["producers", "MB/s", "p50 ms", "p99 ms", "worst ms", "duplicate %", "padding %"], rows)
}

fn steps(measures: &Measures) -> String {
    let scenario = measures.scenario;
    if scenario.producers.iter().all(|group| group.steps.is_empty()) {
        return String::new();
    }
    let steps = measures.steps(|_| true, &Expect::plain(Metric::BestStepMbS).window_s(scenario));
    table(
        &["offered MB/s", "worst group's p99 ms"],
        steps.iter().map(|step| vec![figure(step.0), figure(step.1)]),
    )
}

fn readers(measures: &Measures) -> String {
    let row = |group: &crate::scenario::ReaderGroup| {
        let metrics = [Metric::ReadMbS, Metric::TailLagP99Ms];
        group_row(measures, &group.name, &metrics[..1 + usize::from(group.kind.follows())])
    };
    table(&["readers", "MB/s", "p99 lag ms"], measures.scenario.readers.iter().map(row))
}

/// For each set that went wide, the width of its widest file at each change.
fn widths(measures: &Measures) -> String {
    let line = |(set, widths): (&FileSet, &Widths)| {
        let changes = widths
            .samples
            .chunk_by(|a, b| a.1 == b.1)
            .map(|run| format!("{} at {:.1} s", run[0].1, run[0].0));
        let changes = changes.collect::<Vec<_>>().join(", ");
        let went_wide = widths.samples.iter().any(|sample| sample.1 > 1);
        went_wide.then(|| format!("The widest file of {} had this many leases: {changes}.\n", set.name))
    };
    measures.scenario.files.iter().zip(&measures.samples.widths).filter_map(line).collect()
}

fn attackers(scenario: &Scenario, history_files: &[HistoryFile]) -> String {
    let row = |(_, event)| {
        let Event::Attacked { group, connections, requests, refusals } = event else { return None };
        let counts = [connections, requests, refusals].map(|count| count.to_string());
        Some([scenario.attackers[usize::from(group)].attack.to_string()].into_iter().chain(counts).collect())
    };
    let history_files = history_files.iter().filter(|_| !scenario.attackers.is_empty());
    table(
        &["attack", "connections", "requests", "refusals read"],
        history_files.flat_map(HistoryFile::events).filter_map(row),
    )
}

fn fault_table(faults: &[FaultSpan]) -> String {
    let row = |fault: &FaultSpan| {
        vec![
            fault.kind.to_string(),
            format!("{:.2}", fault.from),
            format!("{:.2}", fault.to),
            fault.nodes.clone(),
        ]
    };
    table(&["fault", "from s", "to s", "nodes"], faults.iter().map(row))
}

fn notes(history_files: &[HistoryFile], findings: &Findings, context: &RunContext) -> String {
    let mut text = format!("- {}\n", load_generator_note(history_files));
    for (who, usage) in ["Chunkservers", "Coordinators"].into_iter().zip(context.usage.iter().flatten()) {
        let (cpu_s, peak_mib) = (usage.cpu.as_secs_f64(), usage.peak_bytes as f64 / MIB);
        _ = writeln!(text, "- {who} used {cpu_s:.1} s of CPU in all, and at most {peak_mib:.0} MiB each.");
    }
    context.effects.iter().for_each(|effect| _ = writeln!(text, "- {effect}"));
    if let shed @ 1.. = findings.appends.shed.len() {
        _ = writeln!(
            text,
            "- {shed} records were never sent, since their producers' backlog outlasted the load."
        );
    }
    let mut failures = Vec::from_iter(&findings.reads.failures);
    failures.sort_by_key(|failure| std::cmp::Reverse(failure.1));
    failures
        .iter()
        .take(5)
        .for_each(|(why, count)| _ = writeln!(text, "- Clients were told {count} times: {why}"));
    text
}

/// A sentence on whether the load generator kept up, since otherwise the figures measure it and not the cluster.
fn load_generator_note(history_files: &[HistoryFile]) -> String {
    let samples = |history_file: &HistoryFile| {
        let sample = |(_, event)| match event {
            Event::LoadSample { busy_pct, late_us } => Some((busy_pct, late_us)),
            _ => None,
        };
        let undisturbed =
            |(at, _): &(f64, Event)| history_file.disturbed_at.is_none_or(|disturbed_at| *at < disturbed_at);
        history_file.events().take_while(undisturbed).filter_map(sample).collect::<Vec<_>>()
    };
    let workers: Vec<_> = history_files.iter().map(samples).collect();
    let in_the_way = |samples: &Vec<(u8, u64)>| {
        let hindered =
            samples.iter().filter(|&&(busy_pct, late_us)| busy_pct >= SATURATED_PCT || late_us >= LATE_US);
        hindered.count() * 100 / samples.len().max(1)
    };
    let worst_pct = workers.iter().map(in_the_way).max().unwrap_or(0);
    let all = || workers.iter().flatten();
    let late_ms = quantile(&mut all().map(|sample| sample.1 as f64 / 1e3).collect::<Vec<_>>(), 0.99);
    let figures = format!(
        "its busiest process peaked at {}% of its threads, and its timers were up to {} ms late",
        all().map(|sample| sample.0).max().unwrap_or(0),
        figure(late_ms),
    );
    if worst_pct >= 10 {
        format!("THE GENERATOR WAS A LIMIT, for {worst_pct}% of the time: {figures}.")
    } else {
        format!("The generator kept up: {figures}.")
    }
}

pub(crate) fn figure(value: f64) -> String {
    match value {
        _ if value.is_nan() => "-".to_owned(),
        f64::INFINITY => "infinite".to_owned(),
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}

/// Markdown that also lines up in a terminal.
pub(crate) fn table(head: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut rows: Vec<_> = rows.collect();
    if rows.is_empty() {
        return String::new();
    }
    rows.iter_mut().for_each(|row| row.resize(head.len(), String::new()));
    rows.insert(0, head.iter().map(|&title| title.to_owned()).collect());
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0).max(3);
    let widths: Vec<_> = (0..head.len()).map(width).collect();
    rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
    let cells = |row: &[String]| {
        row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect::<Vec<_>>()
    };
    rows.iter().map(|row| format!("| {} |\n", cells(row).join(" | "))).collect()
}
