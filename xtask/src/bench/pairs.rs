//! The main figures of two builds on one disk, from alternating runs.
//!
//! A cloud's disk takes a burst into its host's cache, and then holds any design to the rate at which that drains. So
//! each run is short, has a cluster of its own, and is followed by a rest in proportion to what it wrote.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::table::short;
use super::{Ceiling, last_line, workload};
use crate::workspace::Workspace;

const SIDES: [&str; 2] = ["old", "new"];
const USUAL_OPTIONS: &str = "--warmup 1 --seconds 2 --max-disk-gb 11.5";
const ORCHARD_S: u32 = 3;
/// Each figure's name, its workload, and its key in that workload's JSON.
const FIGURES: [(&str, &str, &str); 4] = [
    ("small-records/s", "small", "records_s"),
    ("small-3000-clients", "small --clients 3000 --warmup 3", "records_s"),
    ("hot-MB/s", "hot", "acked_mb_s"),
    ("lone-p50-ms", "lone", "p50_ms"),
];
/// The ladder bisects this range of shares of the build's own orchard.
const LADDER_SHARES: (f64, f64) = (0.3, 1.1);
const LADDER_RUNS: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "\
Needs fio, and 30 GB under $TMPDIR. A line has a figure of the old build, that of the new one, and their ratio. The
ladder is the most MB/s with p99 within 50 ms, and its line ends with rate:p99 for each run.")]
pub struct Options {
    /// The `tallyfs` to compare with
    old: PathBuf,
    /// The `tallyfs` to measure
    new: PathBuf,
    /// With more than one, the median and the range of each ratio come last
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// What the disk sustains. A run and its rest last as long as its writes would take at this rate
    #[arg(long, default_value_t = 450.0)]
    sustained_mb_s: f64,
}

pub fn run(workspace: &Workspace, options: &Options) -> Result<()> {
    let binaries = [std::path::absolute(&options.old)?, std::path::absolute(&options.new)?];
    let mut pairs =
        Pairs { workspace, options, binaries, rested_at: Instant::now(), ratios: Vec::new(), failures: 0 };
    (0..options.rounds).for_each(|round| pairs.round(round));
    for (name, ratios) in pairs.ratios.iter_mut().filter(|(_, ratios)| ratios.len() > 1) {
        ratios.sort_by(f64::total_cmp);
        let last = ratios.len() - 1;
        let median = ratios[last / 2].midpoint(ratios[last.div_ceil(2)]);
        println!("median {name} {median:.2}x [{:.2}, {:.2}] of {}", ratios[0], ratios[last], ratios.len());
    }
    // Whatever runs next finds the disk rested too.
    pairs.rest();
    ensure!(pairs.failures == 0, "{} runs failed", pairs.failures);
    Ok(())
}

struct Pairs<'a> {
    workspace: &'a Workspace,
    options: &'a Options,
    binaries: [PathBuf; 2],
    rested_at: Instant,
    ratios: Vec<(&'static str, Vec<f64>)>,
    failures: usize,
}

impl Pairs<'_> {
    fn round(&mut self, round: usize) {
        let order = [round % 2, 1 - round % 2];
        let orchard = self.pair(order, |_| format!("orchard --seconds {ORCHARD_S}"));
        let orchard_mb_s = figure(&orchard, "acked_mb_s");
        self.print("orchard-MB/s", orchard_mb_s, &remarks(&orchard));
        self.print("orchard-cpu-s/GB", figure(&orchard, "server_cpu_s_per_gb"), "");
        let ceiling = Ceiling { warmup: 1, seconds: ORCHARD_S, dir: std::env::temp_dir() };
        let ceiling = self.paced("the ceiling", |workspace| ceiling.measure(workspace));
        let ceiling_mb_s = ceiling["ceiling_mb_s"].as_f64().unwrap_or(f64::NAN);
        self.print("ceiling-then-new-orchard", [ceiling_mb_s, orchard_mb_s[1]], "");
        if orchard_mb_s.iter().all(|mb_s| *mb_s > 0.0) {
            self.ladder(order, orchard_mb_s);
        }
        for (name, words, key) in FIGURES {
            let runs = self.pair(order, |_| words.to_owned());
            self.print(name, figure(&runs, key), &remarks(&runs));
        }
    }

    /// Only a rate that was run, and met the limit, is given as the best.
    fn ladder(&mut self, order: [usize; 2], orchard_mb_s: [f64; 2]) {
        let mut bounds = orchard_mb_s.map(|most| (LADDER_SHARES.0 * most, LADDER_SHARES.1 * most));
        let (mut best, mut steps) = ([0.0; 2], [String::new(), String::new()]);
        for _ in 0..LADDER_RUNS {
            let rates = bounds.map(|(low, high)| low.midpoint(high).round());
            let runs = self.pair(order, |side| format!("orchard --rate {}", rates[side]));
            for (side, run) in runs.iter().enumerate() {
                if run["p99_ms"].as_f64().is_some_and(|p99_ms| p99_ms <= 50.0) && run["unsent"] == 0 {
                    bounds[side].0 = rates[side];
                    best[side] = rates[side];
                } else {
                    bounds[side].1 = rates[side];
                }
                steps[side] += &format!(" {}:{}", rates[side], short(&run["p99_ms"]));
            }
        }
        self.print("ladder-MB/s", best, &steps.join(" |"));
    }

    /// Runs a workload on each build. `words` is given 0 for the old one, and 1 for the new.
    fn pair(&mut self, order: [usize; 2], words: impl Fn(usize) -> String) -> [Value; 2] {
        let mut runs = [Value::Null, Value::Null];
        for side in order {
            let (binary, words) = (self.binaries[side].clone(), words(side));
            let name = format!("{words} ({})", SIDES[side]);
            runs[side] = self.paced(&name, |workspace| load(workspace, &binary, &words));
        }
        runs
    }

    /// Makes a run once the disk has rested. One that fails gives null, and doesn't end the round.
    fn paced(&mut self, name: &str, run: impl FnOnce(&Workspace) -> Result<Value>) -> Value {
        self.rest();
        let figures = written_mb().and_then(|before_mb| {
            let (began, figures) = (Instant::now(), run(self.workspace));
            let drain_s = (written_mb()? - before_mb) / self.options.sustained_mb_s;
            self.rested_at = began + Duration::try_from_secs_f64(drain_s)?;
            figures
        });
        figures.unwrap_or_else(|error| {
            self.failures += 1;
            println!(
                "FAILED {name}: {:.300}",
                Vec::from_iter(format!("{error:#}").split_whitespace()).join(" ")
            );
            Value::Null
        })
    }

    fn rest(&self) {
        std::thread::sleep(self.rested_at.saturating_duration_since(Instant::now()));
    }

    fn print(&mut self, name: &'static str, [old, new]: [f64; 2], remarks: &str) {
        let ratio = new / old;
        println!("{name} {} {} {ratio:.2}x{remarks}", short(&old.into()), short(&new.into()));
        if ratio.is_nan() {
            return;
        }
        match self.ratios.iter_mut().find(|(known, _)| *known == name) {
            Some((_, ratios)) => ratios.push(ratio),
            None => self.ratios.push((name, vec![ratio])),
        }
    }
}

fn load(workspace: &Workspace, binary: &Path, words: &str) -> Result<Value> {
    let mut words = Vec::from_iter(words.split_whitespace());
    words.splice(1..1, USUAL_OPTIONS.split_whitespace());
    workspace.sh.set_var("TALLYFS", binary);
    let output = workload(workspace, &words)?.ignore_status().output()?;
    ensure!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    last_line(&String::from_utf8_lossy(&output.stdout))
}

fn figure(runs: &[Value; 2], key: &str) -> [f64; 2] {
    runs.each_ref().map(|run| run[key].as_f64().unwrap_or(f64::NAN))
}

fn remarks(runs: &[Value; 2]) -> String {
    let mut remarks = String::new();
    for (side, run) in SIDES.iter().zip(runs) {
        if run["cut_short"] == true {
            remarks += &format!(" ({side} cut at {} s)", short(&run["measured_s"]));
        }
        if run["errors"].as_u64() > Some(0) {
            remarks += &format!(" ({side} had {} errors)", run["errors"]);
        }
    }
    remarks
}

/// All that the machine has written to its disks.
fn written_mb() -> Result<f64> {
    let counters = std::fs::read_to_string("/proc/vmstat")?;
    let kib =
        counters.lines().find_map(|line| line.strip_prefix("pgpgout ")).context("no count of writes")?;
    Ok(kib.parse::<f64>()? * 1024.0 / 1e6)
}
