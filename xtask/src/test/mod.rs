//! The test suite, whole or in part: its stages, and the commands that they run.

mod cores;
mod job;
mod schedule;
mod tally;

use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use anyhow::Result;
use clap::ValueEnum;
use xshell::cmd;

use self::cores::Cores;
use self::job::Job;
use self::schedule::{Lanes, Schedule, Sequence};
use self::tally::Tally;
use crate::workspace::{LTO_VARIABLE, Workspace};
use crate::{install, mutants, releases};

#[derive(clap::Args)]
pub struct Options {
    /// [default: all]
    stages: Vec<Stage>,
    /// Only the lints, the quick tests and 260 seeds. Run this before each commit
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
    /// The simulator's scripted runs of the whole cluster
    Stories,
    /// The examples in the API documentation
    Doctests,
    /// Each known bug is put back, and must be caught
    Mutants,
    /// The simulator's targets named `slow_*`, which run random seeds
    Seeds,
    /// The other targets named `slow_*`: the model, and the fuzzers' corpus
    Slow,
    /// Each coverage mark was reached by a test of the stages `quick`, `stories`, `slow` and `seeds`, so name those too
    Marks,
    /// The targets named `e2e`: the command line and the lab's scenarios, on real processes
    E2e,
    /// The commands that measure a large catalog, at a size that only shows that they work
    Scale,
    /// Other people's programs, the Python package, and the black-box checker
    Interop,
    /// The wheel, the tarball and the Debian package are built and installed, and each runs the demo
    Dist,
}

/// The stages that watch no clock, other than the seeds.
const COMPUTING_STAGES: [Stage; 5] =
    [Stage::Quick, Stage::Stories, Stage::Doctests, Stage::Mutants, Stage::Slow];
const QUICK_STAGES: [Stage; 3] = [Stage::Lints, Stage::Quick, Stage::Seeds];
/// Seeds are counted by the core, and `--quick` runs those of this many.
const QUICK_SEED_CORES: usize = 2;
/// A smaller machine runs one lane at a time, on all of its cores.
const LARGE_MACHINE_CORES: usize = 16;

/// What most stages run. Cargo would build another selection of packages again, with other features.
const WORKSPACE: &[&str] = &["--locked", "--workspace", "--tests"];
const OPTIMISED_SEEDS: &[&str] = &["--locked", "--release", "--package", "tallyfs-sim", "--test", "slow_*"];
const DIST_TESTS: &str = "testing/interop/test_dist.py";
/// Without the feature, the Python package's crate is empty.
const CLIPPY: &str =
    "clippy --workspace --all-targets --features tallyfs-python/extension --locked -- --deny warnings";

pub fn run(workspace: &Workspace, options: &Options) -> Result<()> {
    let suite = Suite { workspace, options, cores: Cores::available()?, tally: Tally::new() };
    install::python_packages(workspace, install::CARGO_SUBCOMMANDS)?;
    mutants::check_anchors(workspace)?;
    workspace.sh.remove_path(suite.reached_marks())?;
    workspace.sh.set_var("CARGO_PROFILE_RELEASE_DEBUG", "false");
    workspace.sh.set_var(LTO_VARIABLE, "false");
    let lanes = suite.lanes();
    let mut schedule = suite.builds()?;
    suite.add_tests(&mut schedule, &lanes)?;
    if suite.is_on_large_machine() {
        schedule.run_side_by_side(&suite.cores, &lanes);
    } else {
        schedule.run_in_turn();
    }
    suite.tally.finish()
}

struct Suite<'a> {
    workspace: &'a Workspace,
    options: &'a Options,
    cores: Cores,
    tally: Tally,
}

impl Suite<'_> {
    fn includes(&self, stage: Stage) -> bool {
        let named = if self.options.quick { &QUICK_STAGES[..] } else { &self.options.stages };
        named.is_empty() || named.contains(&stage)
    }

    fn includes_any(&self, stages: &[Stage]) -> bool {
        stages.iter().any(|stage| self.includes(*stage))
    }

    /// The file in which simulated runs list the coverage marks that they reach.
    fn reached_marks(&self) -> PathBuf {
        job::logs(self.workspace).join("reached-marks.txt")
    }

    fn is_on_large_machine(&self) -> bool {
        self.cores.all.len() >= LARGE_MACHINE_CORES
    }

    /// Optimisation saves a third of the cost of a seed. Seeds are counted by the core, so only a large machine saves more by it
    /// than the second build takes.
    fn targets(&self, stage: Stage) -> &'static [&'static str] {
        let are_seeds_many = self.is_on_large_machine() && !self.options.quick;
        if stage == Stage::Seeds && are_seeds_many { OPTIMISED_SEEDS } else { WORKSPACE }
    }

    fn lanes(&self) -> Lanes<'_> {
        use Stage::*;
        let all = &self.cores.all;
        if !self.is_on_large_machine() {
            return Lanes { computing: all, e2e: all, interop: all };
        }
        let has_computing =
            self.includes_any(&COMPUTING_STAGES) || self.includes_any(&[Lints, Dependencies, Seeds, Marks]);
        Lanes::divide(all, has_computing, self.includes(E2e), self.includes_any(&[Interop, Scale, Dist]))
    }

    /// The builds, lints and installations. Cargo locks its directory, so each build has one of its own.
    fn builds(&self) -> Result<Schedule<'_>> {
        use Stage::*;
        let (workspace, tally) = (self.workspace, &self.tally);
        let (sh, xtask) = (&workspace.sh, std::env::current_exe()?);
        let job = |name, command| Job::new(workspace, name, command);
        let sequence = |jobs: Vec<Job>| {
            Sequence::from_iter(jobs.into_iter().map(|job| Box::new(|| job.run(tally)) as _))
        };
        let build = |name, command| sequence(vec![job(name, command).builds()]);
        let mut schedule = Schedule::default();

        let are_seeds_optimised = self.includes(Seeds) && self.targets(Seeds) == OPTIMISED_SEEDS;
        if are_seeds_optimised {
            let cargo = cmd!(sh, "cargo test {OPTIMISED_SEEDS...} --no-run --quiet");
            schedule.seeds_build = build("build-seeds", cargo);
        }
        if self.includes_any(&[Quick, Stories, Doctests, Slow, E2e, Scale, Interop, Dist])
            || (self.includes(Seeds) && !are_seeds_optimised)
        {
            schedule
                .first_builds
                .push(build("build", cmd!(sh, "cargo test {WORKSPACE...} --no-run --quiet")));
        }
        if self.includes_any(&[E2e, Interop]) {
            schedule.first_builds.push(build("build-releases", cmd!(sh, "{xtask} releases")));
        }
        if self.includes(Mutants) {
            schedule.other_builds.push(build("build-mutants", cmd!(sh, "{xtask} mutants --no-run")));
        }
        if self.includes(Lints) {
            let cargo = || cmd!(sh, "cargo --quiet").env("CARGO_TARGET_DIR", workspace.target.join("lints"));
            let doc = "doc --no-deps --locked --package tallyfs-client".split(' ');
            schedule.other_builds.push(sequence(vec![
                job("format", cmd!(sh, "cargo fmt --all --check")),
                job("ruff", cmd!(sh, "ruff check --no-cache")),
                job("clippy", cargo().args(CLIPPY.split(' '))),
                job("documentation", cargo().args(doc).env("RUSTDOCFLAGS", "--deny warnings")),
            ]));
        }
        if self.includes(Dependencies) {
            let deny = cmd!(sh, "cargo-deny --locked check licenses bans sources");
            schedule.other_builds.push(sequence(vec![job("dependencies", deny)]));
        }
        if self.includes_any(&[E2e, Interop]) {
            let more = self.includes(Interop).then_some("--interop");
            schedule.first_builds.push(sequence(vec![job("install", cmd!(sh, "{xtask} install {more...}"))]));
        }
        // Both builds run pip, so they wait for this.
        let pip = job("install-python", install::pip(workspace, install::INTEROP_REQUIREMENTS)).builds();
        let installed = Arc::new(LazyLock::new(|| pip.run(tally)));
        let build_after_pip = |name, command| {
            let (mut jobs, installed) = (build(name, command), installed.clone());
            jobs.insert(0, Box::new(move || *LazyLock::force(&installed)));
            jobs
        };
        if self.includes(Interop) {
            let wheel =
                install::wheel(workspace, "dev").env("CARGO_TARGET_DIR", workspace.target.join("wheel"));
            schedule.wheel_build =
                build_after_pip("build-wheel", wheel.env("CARGO_PROFILE_DEV_DEBUG", "false"));
        }
        if self.includes(Dist) {
            schedule.dist_build = build_after_pip("build-dist", cmd!(sh, "{xtask} dist"));
        }
        Ok(schedule)
    }

    fn add_tests<'a>(&'a self, schedule: &mut Schedule<'a>, lanes: &Lanes) -> Result<()> {
        schedule.e2e = self.tests(&[Stage::E2e], lanes.e2e)?;
        if self.includes(Stage::E2e) {
            // Otherwise the builds' files would be written back while the first tests wait for their syncs.
            let Self { workspace: Workspace { sh, target, .. }, tally, .. } = self;
            let sync = Job::new(self.workspace, "sync", cmd!(sh, "sync --file-system {target}")).builds();
            schedule.e2e.insert(0, Box::new(|| sync.run(tally)));
        }
        schedule.interop = self.tests(&[Stage::Interop, Stage::Scale], lanes.interop)?;
        schedule.dist = self.tests(&[Stage::Dist], lanes.interop)?;
        schedule.computing = self.tests(&COMPUTING_STAGES, lanes.computing)?;
        schedule.seeds = self.tests(&[Stage::Seeds], lanes.computing)?;
        if self.is_on_large_machine() {
            schedule.last = self.tests(&[Stage::Marks], lanes.computing)?;
        } else if self.includes(Stage::Marks) {
            self.tally
                .skip(format!("marks: some are reached only by the seeds of {LARGE_MACHINE_CORES} cores"));
        }
        Ok(())
    }

    fn tests(&self, stages: &[Stage], cores: &[usize]) -> Result<Sequence<'_>> {
        let (tally, mut jobs) = (&self.tally, Sequence::new());
        for stage in stages.iter().filter(|stage| self.includes(**stage)) {
            let job = self.job(*stage, cores.len())?;
            jobs.push(Box::new(|| {
                if !tally.has_failed_build() {
                    job.run(tally);
                }
            }));
        }
        Ok(jobs)
    }

    fn job(&self, stage: Stage, cores: usize) -> Result<Job> {
        let (workspace, arguments) = (self.workspace, &self.options.arguments);
        let (sh, programs) = (&workspace.sh, workspace.target.join("debug"));
        let name = &format!("{stage:?}").to_lowercase();
        let released = releases::directory(workspace)?;
        // Given the binary, the lab doesn't build it again.
        let job = |command: xshell::Cmd| {
            let command = command.env(releases::VARIABLE, &released);
            Job::new(workspace, name, command.env("TALLYFS_BINARY", programs.join("tallyfs")))
        };
        let nextest = |tests_at_once: usize| {
            let (targets, threads) = (self.targets(stage), tests_at_once.to_string());
            let run = cmd!(sh, "cargo-nextest nextest run {targets...} --cargo-quiet --profile {name}");
            // The simulator's seeds are counted by the machine's cores, and not by the lane's.
            let seed_cores = if self.options.quick { QUICK_SEED_CORES } else { self.cores.all.len() };
            let run = run.args(["--test-threads", &threads]).env("MACHINE_CORES", seed_cores.to_string());
            let run = run.env("SIM_MARKS", self.reached_marks());
            job(run.args(arguments))
                .reports_to(workspace.root.join(format!("target/nextest/{name}/junit.xml")))
        };
        // With one test handed out at a time, the workers keep to the order that `running_order.py` gives.
        let pytest = |selection: &[&str]| {
            let (workers, report) = (cores.to_string(), job::logs(workspace).join(format!("{name}.xml")));
            let pytest = cmd!(sh, "python -m pytest {selection...} --quiet --junit-xml {report}");
            job(pytest.args(["--numprocesses", &workers, "--maxschedchunk", "1"]).args(arguments))
                .reports_to(report)
        };
        // A cluster keeps less than one core busy on average.
        let clusters_at_once = (cores * 2 / 3).max(2);
        Ok(match stage {
            Stage::Lints | Stage::Dependencies => unreachable!("they run beside the builds"),
            Stage::Quick | Stage::Slow => nextest(cores),
            // The stories run for long enough to be given the cores of a lane that ends.
            Stage::Stories => nextest(self.cores.all.len()),
            // Each sweep has a thread for every core.
            Stage::Seeds => nextest(2),
            Stage::E2e => nextest(clusters_at_once),
            Stage::Doctests => job(cmd!(sh, "cargo test --workspace --locked --doc --no-fail-fast --quiet")),
            Stage::Mutants => job(sh.cmd(std::env::current_exe()?).arg("mutants")),
            Stage::Marks => job(sh.cmd(programs.join("tallyfs-sim")).arg("marks").arg(self.reached_marks())),
            Stage::Scale => {
                let scale = "scale table --chunks 20000 --fake-servers 120 --coordinators 3 leader wipe";
                job(sh.cmd(programs.join("tallyfs-lab")).args(scale.split(' ')))
            }
            Stage::Interop => pytest(&["testing/interop", "--ignore", DIST_TESTS]),
            Stage::Dist => pytest(&[DIST_TESTS]),
        })
    }
}
