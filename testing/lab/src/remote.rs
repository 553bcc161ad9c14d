//! A scenario against a cluster that someone else runs and breaks: `load` on each client machine, then `check`.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use load::Payloads;
use rayon::prelude::*;
use tokio::runtime::Runtime;

use crate::check::{self, Breach, ReplicaScan};
use crate::clients::{self, ClusterAccess, FileNames, Share, WorkerPool};
use crate::gather::Evidence;
use crate::history::{HistoryBundle, HistoryFile, Recorder};
use crate::observe::{Inspector, evidence};
use crate::report::{Report, RunContext};
use crate::retention::RetentionTask;
use crate::rig::workspace::Workspace;
use crate::scenario::Scenario;
use crate::set_rules;

const LISTING_TIMEOUT: Duration = Duration::from_secs(20);

/// Runs one share of the clients. The wall clock is read once, to start together; after that it may do anything.
pub fn load(
    scenario: &Scenario,
    cluster: ClusterAccess,
    root: &str,
    share: Share,
    start_at: Option<SystemTime>,
) -> Result<HistoryBundle> {
    if !scenario.faults.is_empty() {
        eprintln!(
            "`load` only runs the clients; the scenario's {} faults are for you to apply",
            scenario.faults.len()
        );
    }
    let space = Workspace::create(&std::env::temp_dir(), false)?;
    let (tokio, client) = (Runtime::new()?, cluster.client());
    let (sets, own_history) =
        (FileNames::of_every_set(scenario, root), space.dirs.scratch.join("lab.history"));
    let recorder = Recorder::create(&own_history)?;
    tokio.block_on(clients::preload(scenario, &sets, share, &client, &recorder))?;
    let worker_pool = WorkerPool::new(scenario, share, root, &space.dirs.scratch)?;
    worker_pool.start_workers(cluster)?;
    let wait = start_at.map(|at| at.duration_since(SystemTime::now())).transpose();
    let clock = worker_pool.start_clock(
        wait.context("--start-at had passed before the clients were ready")?.unwrap_or_default(),
    );
    let retention = RetentionTask {
        client: &client,
        recorder: &recorder,
        payloads: &Payloads::of(scenario.payload, scenario.seed),
        clock,
        share,
    };
    let rule_steps =
        set_rules::take_steps(if share.index == 0 { &sets } else { &[] }, &client, clock, scenario.end_s());
    let ((), untaken) =
        tokio.block_on(futures::future::join(retention.run(&sets, scenario.end_s()), rule_steps));
    untaken.iter().for_each(|why| eprintln!("{why}"));
    clock.block_until(scenario.end_s());
    let (mut history_files, exits) = worker_pool.finish(clock, scenario.end_s())?;
    history_files.push(HistoryFile::read(&own_history, clock.origin)?);
    Ok(HistoryBundle { source: scenario.source.clone(), root: root.to_owned(), share, history_files, exits })
}

/// Where `check` finds what the cluster holds.
pub enum EvidenceSource {
    /// It reads the whole cluster back itself.
    Cluster(ClusterAccess),
    /// The files that `gather` wrote.
    Gathered(Vec<PathBuf>),
}

/// Merges the histories, and judges them against what the cluster holds. `skew` is the most by which the machines may have
/// disagreed about when the load started.
pub fn check(paths: &[impl AsRef<Path>], source: EvidenceSource, skew: Duration) -> Result<Report> {
    let mut histories =
        paths.iter().map(|path| HistoryBundle::read(path.as_ref())).collect::<Result<Vec<_>>>()?;
    let first = histories.first().context("give at least one history")?;
    let same_run = |other: &HistoryBundle| (&other.source, &other.root) == (&first.source, &first.root);
    ensure!(histories.iter().all(same_run), "these histories aren't of the same scenario and root");
    Share::ensure_complete(histories.iter().map(|history| history.share), "histories")?;
    let scenario = Scenario::from_source(&first.source)?;
    for metric in scenario.expects.iter().map(|expect| expect.metric).filter(|metric| metric.is_of_cluster())
    {
        eprintln!(
            "{metric} is measured on the nodes during a run, so `check` can't meet an expectation of it"
        );
    }

    let began = runtime::now();
    let (mut history_files, scan) = match source {
        EvidenceSource::Cluster(cluster) => {
            Runtime::new()?.block_on(read_cluster(&Inspector::new(cluster), &scenario, &first.root))?
        }
        EvidenceSource::Gathered(paths) => {
            let shares = paths.iter().map(|path| Evidence::read(path)).collect::<Result<_>>()?;
            Evidence::merge(shares, &first.root, scenario.end_s())?
        }
    };
    let mut machines = vec![0; history_files.len()];
    for history in &mut histories {
        history_files.append(&mut history.history_files);
        machines.resize(history_files.len(), history.share.index);
    }

    let mut findings = check::check(
        &history_files,
        &scan,
        scenario.payload,
        if histories.len() == 1 { 0.0 } else { skew.as_secs_f64() },
    );
    histories
        .iter()
        .flat_map(|history| &history.exits)
        .for_each(|exit| findings.violations.add(Breach::Exit, exit));
    let unfetched = scan.unfetched.len();
    let effects = Vec::from_iter((unfetched > 0).then(|| {
        format!("{unfetched} chunks were read and are listed on three servers, but their replicas weren't compared.")
    }));
    let replicas = scan.replicas.into_values().map(|replicas| replicas.len()).sum();
    history_files.par_iter_mut().for_each(|history_file| history_file.retain(Report::needs));
    let context =
        RunContext { replicas, machines, effects, checked_in: began.elapsed(), ..RunContext::default() };
    Ok(Report::new(&scenario, &history_files, &findings, context))
}

async fn read_cluster(
    inspector: &Inspector,
    scenario: &Scenario,
    root: &str,
) -> Result<(Vec<HistoryFile>, ReplicaScan)> {
    let space = Workspace::create(&std::env::temp_dir(), false)?;
    let (sets, payloads) =
        (FileNames::of_every_set(scenario, root), Payloads::of(scenario.payload, scenario.seed));
    let origin = runtime::Instant::BOOT
        + runtime::now().since_boot.saturating_sub(Duration::from_secs_f64(scenario.end_s()));
    let listed = evidence::listed_replicas(inspector, inspector.files(&sets, LISTING_TIMEOUT).await?).await?;
    let scan = evidence::from_servers(inspector, listed, &payloads, None).await?;
    Ok((evidence::read_back(inspector, &sets, &payloads, &space.dirs.scratch, origin).await?, scan))
}
