//! The lab's command line.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use tallyfs_lab::clients::{ClusterAccess, Share, worker};
use tallyfs_lab::gather::Gatherer;
use tallyfs_lab::history::HistoryBundle;
use tallyfs_lab::observe::Inspector;
use tallyfs_lab::remote::EvidenceSource;
use tallyfs_lab::report::Report;
use tallyfs_lab::rig::{SkippedSyncs, workspace};
use tallyfs_lab::scenario::{Place, Scenario};
use tallyfs_lab::synthetic::fake_chunkserver;
use tallyfs_lab::{random_scenario, remote, run, scale, supervise, tenants};

/// Runs scenarios of load and faults on real processes, and checks every promise.
///
/// Exits with 0 if all was well, 1 if a rule or an expectation was broken, and 2 if the run couldn't be made.
#[derive(Parser)]
#[command(name = "tallyfs-lab")]
enum Cli {
    /// Starts a cluster on this machine, runs a scenario against it, judges it, and cleans up
    Run(RunArgs),
    /// Runs scenarios drawn from one seed after another, until the time is up or one fails
    Soak(SoakArgs),
    /// Prints the scenario that `soak` draws from a seed
    Mix {
        seed: u64,
        #[arg(long, default_value_t = 20.0)]
        duration_s: f64,
    },
    /// Runs a share of a scenario's clients against a running cluster, and writes their history
    Load(LoadArgs),
    /// Reads a share of the cluster back after `load`, so that several machines do that for `check`
    Gather(GatherArgs),
    /// Does what `gather` does while `load` runs, so that a retention rule can drop each chunk once it has been read
    Follow(FollowArgs),
    /// Merges the histories that `load` wrote, reads the cluster back, and judges both
    Check(CheckArgs),
    /// Takes the figures for scale in docs/performance.md. It judges nothing
    Scale {
        #[command(flatten)]
        machine: Machine,
        #[command(subcommand)]
        measurement: scale::Measurement,
    },
    /// Has one tenant flood a secured cluster with each kind of request, and judges what that does to another
    Tenants {
        #[command(flatten)]
        machine: Machine,
        #[command(flatten)]
        options: tenants::Options,
    },
    /// Brings the binary under test up to date, and prints its path
    Build(Machine),
    #[command(hide = true)]
    Work { orders: PathBuf },
    #[command(hide = true)]
    FakeChunkservers { orders: String },
    #[command(hide = true)]
    CleanUp { dirs: Vec<PathBuf> },
}

#[derive(Args)]
struct Output {
    /// End with one line of JSON
    #[arg(long)]
    json: bool,
    /// Write the report, its plot and the nodes' logs here
    #[arg(long, value_name = "DIR")]
    report: Option<PathBuf>,
}

#[derive(Args)]
struct Machine {
    /// The binary under test [default: the one beside this, built afresh if the source is at hand]
    #[arg(long, env = "TALLYFS_BINARY", value_name = "PATH")]
    tallyfs: Option<PathBuf>,
    /// Where the nodes' disks go [default: the temporary directory]
    #[arg(long, env = "TALLYFS_LAB_DIR")]
    dir: Option<PathBuf>,
}

#[derive(Args)]
struct RunArgs {
    scenario: PathBuf,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    machine: Machine,
    /// Multiply every rate by this, and judge only safety
    #[arg(long)]
    scale: Option<f64>,
    /// If a chunk lacks a replica when `settle_s` is over, wait up to this much longer for its repair
    #[arg(long, value_name = "SECONDS", default_value_t = 0, requires = "scale")]
    await_repair_s: u32,
    /// Leave the disks and history files behind
    #[arg(long)]
    keep: bool,
    /// Make the servers' syncs do nothing, to show that `power_loss` notices
    #[arg(long)]
    skip_syncs: bool,
    /// The same, for the syncs of one directory on each server's disk (`chunks`), or of some files (`'chunks/*'`)
    #[arg(long, value_name = "PATTERN", conflicts_with = "skip_syncs")]
    skip_syncs_of: Option<PathBuf>,
    #[arg(long, hide = true, num_args = 2)]
    dirs: Vec<PathBuf>,
}

#[derive(Args)]
struct SoakArgs {
    #[arg(long, default_value_t = 10.0)]
    minutes: f64,
    /// The first seed
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long each scenario's load lasts
    #[arg(long, default_value_t = 20.0)]
    duration_s: f64,
    /// Where a scenario that fails is left, with its report and logs
    #[arg(long, value_name = "DIR", default_value = "target/soak")]
    report: PathBuf,
    #[command(flatten)]
    machine: Machine,
}

#[derive(Args)]
struct ClusterArgs {
    #[arg(long, env = "TALLYFS_CLUSTER", value_delimiter = ',')]
    cluster: Vec<String>,
    /// For a secured cluster, which is reached by TLS. `gather` and `check` need an admin's
    #[arg(long, env = "TALLYFS_TOKEN", hide_env_values = true)]
    token: Option<String>,
}

#[derive(Args)]
struct LoadArgs {
    scenario: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Which of how many machines this is, from 0
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    share: Share,
    /// Where to write the history, or the evidence
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The directory in Tallyfs for the scenario's files. Each run needs a new one
    #[arg(long, default_value = run::ROOT)]
    root: String,
    /// When the load starts, in seconds since 1970 [default: when ready]
    #[arg(long)]
    start_at: Option<u64>,
    /// Multiply every rate by this, and judge only safety
    #[arg(long)]
    scale: Option<f64>,
}

#[derive(Args)]
struct GatherArgs {
    /// Any one of the run's histories
    history: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Which of how many machines this is, from 0. They needn't be those that ran `load`
    #[arg(long, value_name = "I/N")]
    share: Share,
    /// Where to write the evidence
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
struct FollowArgs {
    #[command(flatten)]
    run: LoadArgs,
    /// How long the retention rule keeps a finished chunk
    #[arg(long, value_name = "SECONDS")]
    retain_s: u64,
    /// For how long it fetches and compares the replicas that are left at the end. The report counts those that it doesn't get to
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    fetch_s: u64,
}

#[derive(Args)]
struct CheckArgs {
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArgs,
    /// What `gather` wrote, for every share. The cluster is then not needed
    #[arg(long, value_name = "FILE", num_args = 1..)]
    evidence: Vec<PathBuf>,
    /// The most by which the machines may have disagreed about when the load started
    #[arg(long, default_value_t = 1000)]
    skew_ms: u64,
    #[command(flatten)]
    output: Output,
}

fn main() -> ExitCode {
    let outcome = match Cli::parse() {
        Cli::Run(args) if args.dirs.is_empty() => match args.supervise() {
            Ok(code) => return code,
            Err(error) => args.output.show(&args.scenario, Err(error)),
        },
        Cli::Run(args) => args.output.show(&args.scenario, args.run()),
        Cli::Soak(args) => args.soak(),
        Cli::Mix { seed, duration_s } => {
            print!("{}", random_scenario::scenario(seed, duration_s));
            Ok(true)
        }
        Cli::Load(args) => args.load(),
        Cli::Gather(args) => args.gather().map(|()| true),
        Cli::Follow(args) => args.follow().map(|()| true),
        Cli::Check(args) => args.output.show(&args.histories[0], args.check()),
        Cli::Scale { machine, measurement } => {
            machine.binary().and_then(|binary| measurement.take(&binary, &machine.dir())).map(|()| true)
        }
        Cli::Tenants { machine, options } => {
            machine.binary().and_then(|binary| options.run(&binary, &machine.dir()))
        }
        Cli::Build(machine) => machine.binary().map(|path| println!("{}", path.display())).map(|()| true),
        Cli::Work { orders } => worker::work(&orders).map(|()| true),
        Cli::FakeChunkservers { orders } => fake_chunkserver::serve(&orders).map(|()| true),
        Cli::CleanUp { dirs } => {
            workspace::clean_up(&dirs);
            Ok(true)
        }
    };
    ExitCode::from(
        outcome.inspect_err(|error| eprintln!("tallyfs-lab: {error:#}")).map_or(2, |well| u8::from(!well)),
    )
}

impl ClusterArgs {
    fn access(&self) -> Result<ClusterAccess> {
        ensure!(!self.cluster.is_empty(), "give --cluster, or set TALLYFS_CLUSTER");
        let coordinators = self.cluster.iter().map(|addr| addr.as_str().into()).collect();
        ClusterAccess::new(coordinators, self.token.clone().filter(|token| !token.is_empty()))
    }
}

fn scaled(scenario: Scenario, scale: Option<f64>) -> Result<Scenario> {
    let Some(scale) = scale else { return Ok(scenario) };
    ensure!(scale > 0.0 && scale.is_finite(), "--scale must be above 0");
    Ok(scenario.scaled(scale))
}

impl Output {
    fn show(&self, input: &Path, report: Result<Report>) -> Result<bool> {
        if let Ok(report) = &report {
            print!("\n{}", report.text);
            self.report.iter().try_for_each(|dir| report.save(dir))?;
        }
        if self.json {
            let name = input.file_stem().unwrap_or_default().to_string_lossy();
            let failure = report.as_ref().err().map(|error| Report::of_failure(&name, error));
            println!("{}", serde_json::to_string(&report.as_ref().ok().or(failure.as_ref()))?);
        }
        Ok(report?.passed)
    }
}

impl Machine {
    /// The binary under test. One in a cargo target directory is rebuilt first, since testing a stale one would prove
    /// nothing.
    fn binary(&self) -> Result<PathBuf> {
        if let Some(given) = &self.tallyfs {
            return given.canonicalize().with_context(|| format!("can't find {}", given.display()));
        }
        let beside = std::env::current_exe()?.with_file_name("tallyfs");
        let (profile, source) =
            (beside.parent().context("the lab is in a directory")?, env!("CARGO_MANIFEST_DIR"));
        if Path::new(source).exists() && profile.join(".fingerprint").exists() {
            let mut build = Command::new("cargo");
            build.current_dir(source).args([
                "build",
                "--quiet",
                "--workspace",
                "--bin",
                "tallyfs",
                "--target-dir",
            ]);
            build.arg(profile.join("..")).args(profile.ends_with("release").then_some("--release"));
            ensure!(build.status().ok().is_none_or(|status| status.success()), "`tallyfs` doesn't build");
        }
        ensure!(beside.exists(), "there is no {}; build it, or give --tallyfs", beside.display());
        Ok(beside)
    }

    fn dir(&self) -> PathBuf {
        self.dir.clone().unwrap_or_else(std::env::temp_dir)
    }
}

impl RunArgs {
    fn supervise(&self) -> Result<ExitCode> {
        local::process::die_with_launcher();
        let status = supervise::in_workspace(&self.machine.dir(), self.keep)?;
        match status.code() {
            Some(code @ 0..=2) => Ok(ExitCode::from(code as u8)),
            _ => anyhow::bail!("the run was cut short ({status})"),
        }
    }

    fn run(&self) -> Result<Report> {
        local::process::die_with_launcher();
        let scenario = Scenario::read(&self.scenario)?;
        let scale = scenario.one_machine_scale.filter(|_| scenario.place == Place::Vms);
        let scenario = scaled(scaled(scenario, scale)?, self.scale)?;
        let of_paths = self.skip_syncs_of.clone().map(SkippedSyncs::Of);
        let options = run::Options {
            binary: self.machine.binary()?,
            dirs: workspace::Dirs { data: self.dirs[0].clone(), scratch: self.dirs[1].clone() },
            skip_syncs: of_paths.or(self.skip_syncs.then_some(SkippedSyncs::All)),
            await_repair_s: self.await_repair_s.into(),
            logs_to: self.output.report.clone(),
        };
        run::run(&scenario, &options)
    }
}

impl SoakArgs {
    fn soak(&self) -> Result<bool> {
        ensure!(self.duration_s >= 6.0, "--duration-s must be at least 6");
        let (began, binary) = (Instant::now(), self.machine.binary()?);
        for seed in (self.seed..).take_while(|_| began.elapsed().as_secs_f64() < self.minutes * 60.0) {
            let dir = self.report.join(format!("mix-{seed}"));
            std::fs::create_dir_all(&dir).with_context(|| format!("can't create {}", dir.display()))?;
            std::fs::write(dir.join("scenario.toml"), random_scenario::scenario(seed, self.duration_s))?;
            let mut run = Command::new("/proc/self/exe");
            run.arg("run").arg(dir.join("scenario.toml")).arg("--json").arg("--report").arg(&dir);
            run.arg("--tallyfs").arg(&binary).arg("--dir").arg(self.machine.dir());
            run.stdout(Stdio::piped()).stderr(std::fs::File::create(dir.join("progress.log"))?);
            let output = local::process::launch(run)?.wait_with_output()?;
            let text = String::from_utf8_lossy(&output.stdout);
            if !output.status.success() {
                println!(
                    "{text}\nseed {seed} failed; its scenario, report and logs are in {}",
                    dir.display()
                );
                return Ok(false);
            }
            println!("{}", text.lines().last().unwrap_or_default());
            std::fs::remove_dir_all(&dir)?;
        }
        Ok(true)
    }
}

impl LoadArgs {
    fn start_at(&self) -> Option<SystemTime> {
        self.start_at.map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
    }

    fn load(&self) -> Result<bool> {
        let scenario = scaled(Scenario::read(&self.scenario)?, self.scale)?;
        let history =
            remote::load(&scenario, self.cluster.access()?, &self.root, self.share, self.start_at())?;
        history.write(&self.out)?;
        history.exits.iter().for_each(|exit| eprintln!("{exit}"));
        Ok(history.exits.is_empty())
    }
}

impl GatherArgs {
    fn gather(&self) -> Result<()> {
        let history = HistoryBundle::read(&self.history)?;
        let inspector = Inspector::new(self.cluster.access()?);
        let scenario = Scenario::from_source(&history.source)?;
        let evidence = async {
            Gatherer::new(&inspector, &scenario, &history.root, self.share).await?.finish(None).await
        };
        tokio::runtime::Runtime::new()?.block_on(evidence)?.write(&self.out)
    }
}

impl FollowArgs {
    fn follow(&self) -> Result<()> {
        let LoadArgs { scenario, cluster, share, out, root, .. } = &self.run;
        let (scenario, inspector) = (Scenario::read(scenario)?, Inspector::new(cluster.access()?));
        let start_at = self.run.start_at().context("give the --start-at that `load` has")?;
        let start =
            runtime::now() + start_at.duration_since(SystemTime::now()).context("--start-at has passed")?;
        let evidence = async {
            let mut gatherer = Gatherer::new(&inspector, &scenario, root, *share).await?;
            runtime::sleep_until(start).await;
            let load_end = start + Duration::from_secs_f64(scenario.duration_s);
            gatherer.follow(Duration::from_secs(self.retain_s), start, load_end).await?;
            gatherer.catch_up(start + Duration::from_secs_f64(scenario.end_s())).await;
            gatherer.finish(Some(Duration::from_secs(self.fetch_s))).await
        };
        tokio::runtime::Runtime::new()?.block_on(evidence)?.write(out)
    }
}

impl CheckArgs {
    fn check(&self) -> Result<Report> {
        let source = match &self.evidence[..] {
            [] => EvidenceSource::Cluster(self.cluster.access()?),
            paths => EvidenceSource::Gathered(paths.to_vec()),
        };
        remote::check(&self.histories, source, Duration::from_millis(self.skew_ms))
    }
}
