//! The test suite, whole or in part.
//!
//! The suite first builds everything, and then runs its tests in lanes that share no cores. So no compiler, seed or
//! model competes with a test that runs in real time.

mod job;
mod tally;

use std::path::PathBuf;
use std::thread;

use anyhow::Result;
use clap::ValueEnum;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use xshell::cmd;

use self::job::Job;
use self::tally::Tally;
use crate::workspace::Workspace;
use crate::{install, mutants, previous_release};

#[derive(clap::Args)]
pub struct Options {
    /// [default: all]
    stages: Vec<Stage>,
    /// Only the lints, the quick tests and 250 seeds. Run this before each commit
    #[arg(long, conflicts_with = "stages")]
    quick: bool,
    /// Passed on to nextest or pytest
    #[arg(last = true)]
    arguments: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Stage {
    /// Formatting, clippy, ruff, and the API documentation
    Lints,
    /// The licences, bans and sources of dependencies, as in deny.toml
    Dependencies,
    /// Every Rust test that is in no other stage
    Quick,
    /// The examples in the API documentation
    Doctests,
    /// Each known bug is put back, and must be caught
    Mutants,
    /// The simulator's targets named `slow_*`, which run random seeds
    Seeds,
    /// The other targets named `slow_*`: the model, and the fuzzers' corpus
    Slow,
    /// Each coverage mark was reached by a test of the stages `quick`, `slow` and `seeds`, so name those too
    Marks,
    /// The targets named `e2e`: the command line and the lab's scenarios, on real processes
    E2e,
    /// The commands that measure a large catalog, at a size that only shows that they work
    Scale,
    /// Other people's programs, the Python package, and the black-box checker
    Interop,
}

/// Each lane's share of the cores, and the stages that it runs one after another.
const LANES: [(usize, &[Stage]); 3] = [
    (4, &[Stage::Quick, Stage::Doctests, Stage::Mutants, Stage::Slow, Stage::Seeds, Stage::Marks]),
    (3, &[Stage::E2e]),
    (1, &[Stage::Interop, Stage::Scale]),
];
const QUICK_STAGES: [Stage; 3] = [Stage::Lints, Stage::Quick, Stage::Seeds];
/// Seeds are counted by the core, and `--quick` runs those of this many.
const QUICK_SEED_CORES: usize = 2;
/// A smaller machine runs one lane at a time, on all of its cores.
const LARGE_MACHINE_CORES: usize = 16;

/// What most stages run. Cargo would build another selection of packages again, with other features.
const WORKSPACE: &[&str] = &["--locked", "--workspace", "--tests"];
const OPTIMISED_SEEDS: &[&str] = &["--locked", "--release", "--package", "tallyfs-sim", "--test", "slow_*"];
/// Without the feature, the Python package's crate is empty.
const CLIPPY: &str =
    "clippy --workspace --all-targets --features tallyfs-python/extension --locked -- --deny warnings";

pub fn run(workspace: &Workspace, options: &Options) -> Result<()> {
    let suite = Suite { workspace, options, cores: cores()?, tally: Tally::new() };
    install::python_packages(workspace, install::CARGO_SUBCOMMANDS)?;
    mutants::check_anchors(workspace)?;
    workspace.sh.remove_path(suite.reached_marks())?;
    suite.build()?;
    if !suite.tally.has_failed_build() {
        suite.test()?;
    }
    suite.tally.finish()
}

struct Suite<'a> {
    workspace: &'a Workspace,
    options: &'a Options,
    cores: Vec<usize>,
    tally: Tally,
}

impl Suite<'_> {
    fn includes(&self, stage: Stage) -> bool {
        let named = if self.options.quick { &QUICK_STAGES[..] } else { &self.options.stages };
        named.is_empty() || named.contains(&stage)
    }

    /// The file in which simulated runs list the coverage marks that they reach.
    fn reached_marks(&self) -> PathBuf {
        job::logs(self.workspace).join("reached-marks.txt")
    }

    fn is_on_large_machine(&self) -> bool {
        self.cores.len() >= LARGE_MACHINE_CORES
    }

    /// Optimisation halves the cost of a seed. Seeds are counted by the core, so only a large machine saves more by it
    /// than the second build takes.
    fn targets(&self, stage: Stage) -> &'static [&'static str] {
        let are_seeds_many = self.is_on_large_machine() && !self.options.quick;
        if stage == Stage::Seeds && are_seeds_many { OPTIMISED_SEEDS } else { WORKSPACE }
    }

    /// Builds, lints and installs side by side. Cargo locks its directory, so each build has one of its own.
    fn build(&self) -> Result<()> {
        use Stage::*;
        let (workspace, tally) = (self.workspace, &self.tally);
        let (sh, xtask) = (&workspace.sh, std::env::current_exe()?);
        let job = |name, command| Job::new(workspace, name, command);
        thread::scope(|scope| {
            let start =
                |jobs: Vec<Job>| drop(scope.spawn(|| jobs.into_iter().for_each(|job| job.run(tally))));
            for (name, targets) in [("build", WORKSPACE), ("build-seeds", OPTIMISED_SEEDS)] {
                let users = [Quick, Doctests, Seeds, Slow, E2e, Scale, Interop];
                if users.into_iter().any(|stage| self.includes(stage) && self.targets(stage) == targets) {
                    start(vec![job(name, cmd!(sh, "cargo test {targets...} --no-run --quiet")).builds()]);
                }
            }
            if self.includes(Mutants) {
                start(vec![job("build-mutants", cmd!(sh, "{xtask} mutants --no-run")).builds()]);
            }
            if self.includes(E2e) {
                start(vec![job("build-previous", cmd!(sh, "{xtask} previous-release")).builds()]);
            }
            if self.includes(Lints) {
                let cargo =
                    || cmd!(sh, "cargo --quiet").env("CARGO_TARGET_DIR", workspace.target.join("lints"));
                let doc = "doc --no-deps --locked --package tallyfs-client".split(' ');
                start(vec![
                    job("format", cmd!(sh, "cargo fmt --all --check")),
                    job("ruff", cmd!(sh, "ruff check --no-cache")),
                    job("clippy", cargo().args(CLIPPY.split(' '))),
                    job("documentation", cargo().args(doc).env("RUSTDOCFLAGS", "--deny warnings")),
                ]);
            }
            if self.includes(Dependencies) {
                start(vec![job("dependencies", cmd!(sh, "cargo-deny --locked check licenses bans sources"))]);
            }
            if self.includes(Interop) {
                install::python_packages(workspace, install::INTEROP_REQUIREMENTS)?;
                let wheel = install::wheel(workspace, "dev");
                start(vec![
                    job("build-wheel", wheel.env("CARGO_TARGET_DIR", workspace.target.join("wheel")))
                        .builds(),
                ]);
                start(vec![job("build-dist", cmd!(sh, "{xtask} dist")).builds()]);
                install::debian_packages(
                    workspace,
                    &["chromium", "curl", "systemd", "syslog-ng-core", "syslog-ng-mod-http"],
                );
                install::prometheus(workspace);
                install::debian_kafka_clients(workspace);
                let clients = install::built_kafka_clients(workspace).into_iter();
                start(clients.map(|(name, command)| job(name, command)).collect());
            }
            if self.includes(E2e) || self.includes(Interop) {
                // Partitions are made with nftables, and the lab cuts the power to ext4 on loop devices.
                install::debian_packages(workspace, &["nftables", "iproute2", "e2fsprogs", "mount", "curl"]);
            }
            Ok(())
        })
    }

    fn test(&self) -> Result<()> {
        let is_wanted = |(_, stages): &&(usize, &[Stage])| stages.iter().any(|stage| self.includes(*stage));
        let (shares, lanes): (Vec<_>, Vec<_>) = LANES.iter().filter(is_wanted).copied().unzip();
        let jobs = |stages: &[Stage], cores: usize| -> Result<Vec<Job>> {
            let stages = stages.iter().filter(|stage| self.includes(**stage));
            stages.map(|stage| self.job(*stage, cores)).collect()
        };
        let tally = &self.tally;
        if !self.is_on_large_machine() {
            let mut stages = lanes.concat();
            if stages.contains(&Stage::Marks) {
                stages.retain(|stage| *stage != Stage::Marks);
                tally.skip(format!(
                    "marks: some are reached only by the seeds of {LARGE_MACHINE_CORES} cores"
                ));
            }
            jobs(&stages, self.cores.len())?.into_iter().for_each(|job| job.run(tally));
            return Ok(());
        }
        thread::scope(|scope| {
            for (stages, cores) in lanes.into_iter().zip(divide(&self.cores, &shares)) {
                let jobs = jobs(stages, cores.len())?;
                scope.spawn(move || {
                    keep_to(cores);
                    jobs.into_iter().for_each(|job| job.run(tally));
                });
            }
            Ok(())
        })
    }

    fn job(&self, stage: Stage, cores: usize) -> Result<Job> {
        let (workspace, arguments) = (self.workspace, &self.options.arguments);
        let (sh, programs) = (&workspace.sh, workspace.target.join("debug"));
        let name = &format!("{stage:?}").to_lowercase();
        let previous = previous_release::binary(workspace)?;
        // Given the binary, the lab doesn't build it again.
        let job = |command: xshell::Cmd| {
            let command = command.env(previous_release::VARIABLE, &previous);
            Job::new(workspace, name, command.env("TALLYFS_BINARY", programs.join("tallyfs")))
        };
        let nextest = |tests_at_once: usize| {
            let (targets, threads) = (self.targets(stage), tests_at_once.to_string());
            let run = cmd!(sh, "cargo-nextest nextest run {targets...} --cargo-quiet --profile {name}");
            // The simulator's seeds are counted by the machine's cores, and not by the lane's.
            let seed_cores = if self.options.quick { QUICK_SEED_CORES } else { self.cores.len() };
            let run = run.args(["--test-threads", &threads]).env("MACHINE_CORES", seed_cores.to_string());
            let run = run.env("SIM_MARKS", self.reached_marks());
            job(run.args(arguments))
                .reports_to(workspace.root.join(format!("target/nextest/{name}/junit.xml")))
        };
        // A cluster keeps less than one core busy on average.
        let clusters_at_once = (cores * 2 / 3).max(2);
        Ok(match stage {
            Stage::Lints | Stage::Dependencies => unreachable!("they run beside the builds"),
            Stage::Quick | Stage::Seeds | Stage::Slow => nextest(cores),

            Stage::E2e => nextest(clusters_at_once),
            Stage::Doctests => job(cmd!(sh, "cargo test --workspace --locked --doc --no-fail-fast --quiet")),
            Stage::Mutants => job(sh.cmd(std::env::current_exe()?).arg("mutants")),
            Stage::Marks => job(sh.cmd(programs.join("tallyfs-sim")).arg("marks").arg(self.reached_marks())),
            Stage::Scale => {
                let scale = "scale table --chunks 20000 --fake-servers 120 --coordinators 3 leader wipe";
                job(sh.cmd(programs.join("tallyfs-lab")).args(scale.split(' ')))
            }
            Stage::Interop => {
                let (workers, report) = (cores.to_string(), job::logs(workspace).join("interop.xml"));
                let pytest = cmd!(sh, "python -m pytest testing/interop --quiet --junit-xml {report}");
                job(pytest.args(["--numprocesses", &workers, "--maxschedchunk", "1"]).args(arguments))
                    .reports_to(report)
            }
        })
    }
}

/// The cores that this process may use: no more of them than a container's quota pays for.
fn cores() -> Result<Vec<usize>> {
    let (allowed, count) = (sched_getaffinity(None)?, thread::available_parallelism()?.get());
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(count).collect())
}

/// Divides all of `cores` in proportion to `shares`.
fn divide<'a>(cores: &'a [usize], shares: &[usize]) -> Vec<&'a [usize]> {
    let start = |lane| cores.len() * shares[..lane].iter().sum::<usize>() / shares.iter().sum::<usize>();
    (0..shares.len()).map(|lane| &cores[start(lane)..start(lane + 1)]).collect()
}

/// Confines this thread, and every process that it starts, to `cores`.
fn keep_to(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set).expect("this process may use these cores");
}

#[test]
fn every_core_is_in_one_lane_and_every_lane_has_two() {
    for count in LARGE_MACHINE_CORES..200 {
        let cores = Vec::from_iter(0..count);
        let lanes = divide(&cores, &LANES.map(|(share, _)| share));
        assert_eq!(lanes.concat(), cores);
        assert!(lanes.iter().all(|lane| lane.len() >= 2), "{lanes:?}");
    }
}
