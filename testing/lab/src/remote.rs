//! A scenario against a cluster that someone else runs and breaks: `load` on each client machine, then `check`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use load::Payloads;
use protocol::Addr;
use protocol::messages::admin::Status;
use tokio::runtime::Runtime;

use crate::check::{self, Breach, ReplicaScan};
use crate::clients::{self, FileNames, Share, WorkerPool};
use crate::history::{HistoryBundle, HistoryFile, Recorder};
use crate::observe::{Inspector, evidence};
use crate::report::{Report, RunContext};
use crate::retention::RetentionTask;
use crate::rig::workspace::Workspace;
use crate::scenario::Scenario;
use crate::width_limits;

/// Runs one share of the clients. The wall clock is read once, to start together; after that it may do anything.
pub fn load(
    scenario: &Scenario,
    cluster: Vec<Addr>,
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
    let (tokio, client) = (Runtime::new()?, Inspector::new(cluster.clone()).client);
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
        payloads: &Payloads::new(scenario.seed),
        clock,
        share,
    };
    let width_steps = width_limits::take_steps(
        if share.index == 0 { &sets } else { &[] },
        &client,
        clock,
        scenario.end_s(),
    );
    let ((), untaken) =
        tokio.block_on(futures::future::join(retention.run(&sets, scenario.end_s()), width_steps));
    untaken.iter().for_each(|why| eprintln!("{why}"));
    clock.block_until(scenario.end_s());
    let (mut history_files, exits) = worker_pool.finish(clock, scenario.end_s())?;
    history_files.push(HistoryFile::read(&own_history, clock.origin)?);
    Ok(HistoryBundle { source: scenario.source.clone(), root: root.to_owned(), share, history_files, exits })
}

/// Merges the histories, reads the cluster back, and judges both. `skew` is the most by which the machines may have
/// disagreed about when the load started.
pub fn check(paths: &[impl AsRef<Path>], cluster: Vec<Addr>, skew: Duration) -> Result<Report> {
    let histories =
        paths.iter().map(|path| HistoryBundle::read(path.as_ref())).collect::<Result<Vec<_>>>()?;
    let first = histories.first().context("give at least one history")?;
    let same_run = |other: &HistoryBundle| (&other.source, &other.root) == (&first.source, &first.root);
    ensure!(histories.iter().all(same_run), "these histories aren't of the same scenario and root");
    let (shares, count) =
        (histories.iter().map(|history| history.share).collect::<BTreeSet<_>>(), histories.len());
    let complete = shares.into_iter().eq((0..count).map(|index| Share { index, count }));
    ensure!(complete, "give each of the {} shares' histories once", first.share.count);
    let scenario = Scenario::from_source(&first.source)?;
    for metric in scenario.expects.iter().map(|expect| expect.metric).filter(|metric| metric.is_of_cluster())
    {
        eprintln!(
            "{metric} is measured on the nodes during a run, so `check` can't meet an expectation of it"
        );
    }

    let (space, began) = (Workspace::create(&std::env::temp_dir(), false)?, runtime::now());
    let (tokio, inspector, payloads) =
        (Runtime::new()?, Inspector::new(cluster), Payloads::new(scenario.seed));
    let sets = FileNames::of_every_set(&scenario, &first.root);
    let chunk_size = tokio.block_on(inspector.client.call(&Status))?.chunk_size;
    let (replicas, racks) = tokio.block_on(evidence::from_servers(&inspector, &sets, &payloads))?;
    let scan = ReplicaScan { chunk_size, racks: racks.min(2), replicas, lacking_in_time: BTreeSet::new() };
    let origin =
        runtime::Instant::BOOT + began.since_boot.saturating_sub(Duration::from_secs_f64(scenario.end_s()));
    let mut history_files =
        tokio.block_on(evidence::read_back(&inspector, &sets, &payloads, &space.dirs.scratch, origin))?;
    history_files.extend(histories.iter().flat_map(|history| history.history_files.clone()));

    let mut findings = check::check(&history_files, &scan, if count == 1 { 0.0 } else { skew.as_secs_f64() });
    histories
        .iter()
        .flat_map(|history| &history.exits)
        .for_each(|exit| findings.violations.add(Breach::Exit, exit));
    let replicas = scan.replicas.values().map(Vec::len).sum();
    let context = RunContext { replicas, checked_in: began.elapsed(), ..RunContext::default() };
    Ok(Report::new(&scenario, &history_files, &findings, context))
}
