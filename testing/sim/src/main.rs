//! Runs the simulator from the command line.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use tallyfs_sim::marks;
use tallyfs_sim::sweep::{Totals, sweep};

/// The system's allocator takes a tenth of a simulated run's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a whole Tallyfs cluster in one thread, under faults drawn from a seed, and checks its promises.
#[derive(Parser)]
enum Command {
    /// Run many seeds, and report those that fail.
    Sweep {
        /// How many.
        #[arg(default_value_t = 1000)]
        seeds: u64,
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// [default: one for each core]
        #[arg(long)]
        threads: Option<NonZero<usize>>,
        /// Stop once this many have failed.
        #[arg(long, default_value_t = 10)]
        most_failures: usize,
    },
    /// Run one seed, and show its logs.
    Replay {
        seed: u64,
        /// Which logs, such as `debug` or `info,tallyfs_coordinator=trace`.
        #[arg(long, default_value = "debug,openraft=off,tallyfs_rpc=info")]
        logs: String,
    },
    /// Fail if a coverage mark is missing from a file that runs have written, as they do if `SIM_MARKS` names it.
    Marks { reached: PathBuf },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Replay { seed, logs } => {
            let report = tallyfs_sim::run(seed, Some(&logs));
            println!(
                "seed {seed} passed: {:.1?}, {} steps, trace {:016x}",
                report.time, report.steps, report.trace
            );
            ExitCode::SUCCESS
        }
        Command::Marks { reached } => {
            let reached = std::fs::read_to_string(reached).unwrap_or_default();
            let reached = BTreeSet::from_iter(reached.lines());
            let unreached = marks::unreached(|mark| reached.contains(mark));
            unreached.iter().for_each(|mark| println!("no test got as far as: {mark}"));
            if unreached.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
        Command::Sweep { seeds, from, threads, most_failures } => {
            let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
            let totals = sweep(from..from.saturating_add(seeds), threads, most_failures, |failure| {
                println!("{failure}")
            });
            print(&totals);
            if totals.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
        }
    }
}

fn print(totals: &Totals) {
    println!("{:>8}  coverage mark", "runs");
    for (mark, runs) in &totals.coverage {
        println!("{runs:>8}  {mark}");
    }
    for mark in marks::unreached(|mark| totals.coverage.contains_key(mark)) {
        println!("{:>8}  {mark}", "never");
    }
    println!(
        "{} seeds passed and {} failed: {:.1} simulated hours, {} million steps, {} records acknowledged",
        totals.passed,
        totals.failures.len(),
        totals.time.as_secs_f64() / 3600.0,
        totals.steps / 1_000_000,
        totals.acknowledged,
    );
}
