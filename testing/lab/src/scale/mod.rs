//! `tallyfs-lab scale`: the figures for scale in `docs/performance.md` that a scenario can't give.

mod background_load;
mod batch_jobs;
mod full_table;
mod latency;
mod outages;
mod servers;
mod stress_tests;

use std::fmt::Display;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::Client;
use runtime::Instant;
use tokio::runtime::Runtime;

pub(crate) use self::background_load::next_lease;
use crate::clients::{Share, WorkerPool};
use crate::rig::workspace::Workspace;
use crate::rig::{NodeId, Requirements, Rig};
use crate::scenario::Scenario;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum Measurement {
    /// How soon many real chunkservers are ready, and what they cost when idle
    Idle(servers::Idle),
    /// How soon a real chunkserver with many replicas serves again
    Restart(servers::Restart),
    /// Real coordinators with a full table, through failures and under load
    Table(full_table::Options),
    /// How long a snapshot of many busy files takes, and their appends meanwhile
    Snapshots(batch_jobs::Snapshots),
    /// How soon a reader that starts at a number or a time in a large file has its first record
    Starts(batch_jobs::Starts),
}

impl Measurement {
    pub fn take(&self, binary: &Path, under: &Path) -> Result<()> {
        let start = |cluster: String| TestCluster::start(&cluster, binary, under);
        match self {
            Self::Idle(idle) => idle.measure(&start(idle.cluster())?),
            Self::Restart(restart) => restart.measure(&start(restart.cluster())?),
            Self::Table(table) => table.measure(&start(table.cluster())?),
            Self::Snapshots(snapshots) => {
                start(String::new()).and_then(|bench| bench.tokio.block_on(snapshots.measure(&bench)))
            }
            Self::Starts(starts) => {
                start(String::new()).and_then(|bench| bench.tokio.block_on(starts.measure(&bench)))
            }
        }
    }
}

/// A running cluster, and what it takes to talk to it. Fields are dropped in order, so the disks go last.
struct TestCluster {
    tokio: Runtime,
    client: Client,
    rig: Rig,
    scenario: Scenario,
    space: Workspace,
}

impl TestCluster {
    /// `cluster` has the keys of a scenario's `[cluster]`.
    fn start(cluster: &str, binary: &Path, under: &Path) -> Result<Self> {
        let scenario =
            Scenario::parse(&format!("name = 'scale'\nduration_s = 1\ncluster = {{ {cluster} }}"))?;
        let (space, began) = (Workspace::create(under, false)?, runtime::now());
        let worker_pool = WorkerPool::new(&scenario, Share::WHOLE, crate::run::ROOT, &space.dirs.scratch)?;
        let rig = Rig::start(&scenario, Requirements::of(&scenario, None), binary, &space.dirs, worker_pool)?;
        show("ready", format!("{} processes in {:.1?}", rig.servers.end, began.elapsed()));
        Ok(Self { tokio: Runtime::new()?, client: new_client(&rig), rig, scenario, space })
    }

    /// The CPU time that some nodes' present processes have used.
    fn cpu(&self, nodes: Range<NodeId>) -> Duration {
        nodes.filter_map(|node| local::process::usage(self.rig.pid(node)?)).map(|usage| usage.cpu).sum()
    }

    /// How long a node's present threads have been ready to run, with no core to run on.
    fn run_queue_wait(&self, node: NodeId) -> Duration {
        let threads = self.rig.pid(node).and_then(|pid| std::fs::read_dir(format!("/proc/{pid}/task")).ok());
        let waited = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("schedstat"))
                .ok()?
                .split(' ')
                .nth(1)?
                .parse::<u64>()
                .ok()
        };
        Duration::from_nanos(threads.into_iter().flatten().flatten().filter_map(waited).sum())
    }

    /// The most that any of the nodes has of one line in `/proc/PID/status`, in bytes.
    fn memory(&self, nodes: Range<NodeId>, key: &str) -> u64 {
        let of = |node| {
            let status = std::fs::read_to_string(format!("/proc/{}/status", self.rig.pid(node)?)).ok()?;
            let line = status.lines().find_map(|line| line.strip_prefix(key))?;
            line.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u64>().ok()
        };
        nodes.filter_map(of).max().unwrap_or(0) << 10
    }
}

/// A client with nothing cached, and a timeout longer than any outage.
fn new_client(rig: &Rig) -> Client {
    let config = client::Config { timeout: TIMEOUT, ..Default::default() };
    Client::new(rig.addrs(rig.coordinators.clone()), config)
}

/// Prints a figure with the load average, since it means little without knowing what else the machine was doing.
fn show(what: &str, figure: impl Display) {
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    println!("{what:<24} {figure}  [load {}]", load.split(' ').next().unwrap_or_default());
}

/// Gives how long after `since` the condition held.
async fn until(since: Instant, what: &str, holds: impl AsyncFn() -> Result<bool>) -> Result<Duration> {
    while !holds().await? {
        ensure!(since.elapsed() < TIMEOUT, "gave up waiting until {what}");
        runtime::sleep(POLL_INTERVAL).await;
    }
    Ok(since.elapsed())
}

/// Appends one record, and returns once it is acknowledged.
async fn append_one(client: &Client, path: &str, bytes: usize) -> Result<protocol::Offset> {
    Ok(client.appender(path).await?.append(load::incompressible(bytes)).await?.await?)
}
