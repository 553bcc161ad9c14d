//! Benchmarks. Each starts a cluster of real processes, checks every byte, and cleans up.

mod pairs;
mod repair;
mod table;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use xshell::{Cmd, cmd};

use crate::install;
use crate::workspace::Workspace;

#[derive(clap::Subcommand)]
#[command(subcommand_value_name = "BENCHMARK")]
#[command(
    after_help = "BENCHMARK may also be a workload of `scripts/bench --help`, such as orchard, with its options."
)]
pub enum Benchmark {
    /// A workload with every node on a modelled disk of its own. Six such disks take 6 x 120 / 3 = 240 MB/s of appends
    SlowDisk {
        #[command(flatten)]
        disk: DiskModel,
        /// A workload of `scripts/bench`, and its options
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        workload: Vec<String>,
    },
    /// The most that three replicas on one disk could take: a third of what fio writes durably there
    Ceiling(Ceiling),
    /// One round of the figures in the performance report, a short line for each run
    Table(table::Options),
    /// The main figures of two builds on one disk, from alternating runs that are too short to be throttled
    Pairs(pairs::Options),
    /// What the HTTP gateway and the Python package cost, against the Rust client
    #[command(disable_help_flag = true)]
    Edges {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        options: Vec<String>,
    },
    /// Time Spark on a file, and on the same records in local Parquet
    #[command(disable_help_flag = true)]
    Spark {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        options: Vec<String>,
    },
    /// Repair after the loss of a rack, and retention over a long run
    Repair(repair::Options),
    /// The same workloads on Kafka, BookKeeper or HDFS. Needs a JDK and Maven
    #[command(disable_help_flag = true)]
    Peer {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        options: Vec<String>,
    },
    #[command(external_subcommand)]
    Workload(Vec<String>),
}

impl Benchmark {
    pub fn run(self, workspace: &Workspace) -> Result<()> {
        let sh = &workspace.sh;
        match self {
            Self::Workload(words) => workload(workspace, &words)?.run()?,
            Self::SlowDisk { disk, workload: words } => {
                disk.slow(workspace, workload(workspace, &words)?)?.run()?
            }
            Self::Ceiling(ceiling) => println!("{}", ceiling.measure(workspace)?),
            Self::Table(options) => table::run(workspace, &options)?,
            Self::Pairs(options) => pairs::run(workspace, &options)?,
            Self::Repair(options) => repair::run(workspace, &options)?,
            Self::Peer { options } => cmd!(sh, "testing/peers/run {options...}").quiet().run()?,
            Self::Edges { options } => {
                cmd!(sh, "cargo build --release --locked --package tallyfs --example plain").run()?;
                run_python(workspace, "testing/interop/costs.py", &options)?;
            }
            Self::Spark { options } => run_python(workspace, "testing/interop/spark_costs.py", &options)?,
        }
        Ok(())
    }
}

/// `scripts/bench` is a script, and not a part of this, so that it can compare any two commits.
fn workload<'a>(workspace: &'a Workspace, words: &[impl AsRef<str>]) -> Result<Cmd<'a>> {
    workspace.tallyfs()?;
    Ok(cmd!(workspace.sh, "scripts/bench").args(words.iter().map(AsRef::as_ref)).quiet())
}

#[derive(clap::Args)]
pub struct DiskModel {
    /// How long each sync takes
    #[arg(long, default_value_t = Self::DEFAULT.sync_ms)]
    sync_ms: f64,
    /// Each disk's bandwidth
    #[arg(long, default_value_t = Self::DEFAULT.disk_mb_s)]
    disk_mb_s: f64,
    /// How long a read or write takes to begin, unless it follows on from the last
    #[arg(long, default_value_t = Self::DEFAULT.seek_ms)]
    seek_ms: f64,
}

impl DiskModel {
    const DEFAULT: Self = Self { sync_ms: 5.0, disk_mb_s: 120.0, seek_ms: 0.0 };

    /// Has `command`, and all that it starts, run under the lab's model of a disk.
    fn slow<'a>(&self, workspace: &Workspace, command: Cmd<'a>) -> Result<Cmd<'a>> {
        let dir = workspace.sh.create_dir(workspace.target.join("slow-disk"))?;
        cmd!(workspace.sh, "cc -O2 -shared -fPIC -o {dir}/shim.so testing/lab/shim.c -ldl -lpthread")
            .quiet()
            .run()?;
        // The layout is `struct knobs` in shim.c, which adds zeros for the rest of it.
        let knobs = [0.0, 0.0, self.sync_ms * 1e6, self.disk_mb_s * 1e6, self.seek_ms * 1e6];
        std::fs::write(dir.join("knobs"), knobs.map(|knob| (knob as i64).to_ne_bytes()).concat())?;
        Ok(command.env("TALLYFS_LAB_KNOBS", dir.join("knobs")).env("LD_PRELOAD", dir.join("shim.so")))
    }
}

/// Many disks slow down after a burst, so give the same window as the run that this is to be compared with.
#[derive(clap::Args)]
pub struct Ceiling {
    /// Seconds of writing that aren't measured
    #[arg(long, default_value_t = 1)]
    warmup: u32,
    #[arg(long, default_value_t = 3)]
    seconds: u32,
    /// A directory on the disk to measure, with 30 GB free
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

impl Ceiling {
    fn measure(&self, workspace: &Workspace) -> Result<Value> {
        install::debian_packages(workspace, &["fio"]);
        let scratch = tempfile::TempDir::with_prefix_in("tallyfs-ceiling-", &self.dir)?;
        let (dir, warmup, seconds) = (scratch.path(), self.warmup.to_string(), self.seconds.to_string());
        let report = cmd!(
            workspace.sh,
            "fio --name=ceiling --directory={dir} --rw=write --ioengine=io_uring --bs=16m --iodepth=16 --direct=1
                --sync=dsync --fallocate=native --size=30g --ramp_time={warmup} --runtime={seconds} --output-format=json"
        )
        // Direct writes from ordinary pages reach half the rate of those from huge pages.
        .env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1")
        .read()?;
        drop(scratch);
        sync_file_system(&self.dir)?;
        let report: Value = serde_json::from_str(&report).context("fio's report isn't JSON")?;
        let mb_s =
            report["jobs"][0]["write"]["bw_bytes"].as_u64().context("fio reported no rate")? / 1_000_000;
        Ok(json!({ "disk_mb_s": mb_s, "ceiling_mb_s": mb_s / 3 }))
    }
}

/// Freeing a run's blocks is part of that run, and mustn't slow the next.
fn sync_file_system(dir: &Path) -> Result<()> {
    Ok(rustix::fs::syncfs(std::fs::File::open(dir)?)?)
}

/// The JSON on the last line of a benchmark's output.
fn last_line(stdout: &str) -> Result<Value> {
    Ok(serde_json::from_str(stdout.lines().last().context("it printed nothing")?)?)
}

/// Runs a script that needs optimized builds of the command and of the Python package.
fn run_python(workspace: &Workspace, script: &str, options: &[String]) -> Result<()> {
    let binary = workspace.build_release("tallyfs")?;
    install::python_packages(workspace, install::INTEROP_REQUIREMENTS)?;
    install::wheel(workspace, "release").run()?;
    Ok(cmd!(workspace.sh, "python {script} {options...}").env("TALLYFS_BINARY", binary).run()?)
}
