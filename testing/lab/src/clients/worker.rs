//! A worker process, which runs some of a scenario's clients.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use client::Client;
use load::{Payloads, Timer};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::assignment::WorkerAssignment;
use super::shared_state::SharedState;
use super::{Clock, ClusterAccess, FileNames, Share, attackers, producers, readers};
use crate::history::{Event, Recorder};
use crate::scenario::{Scenario, Source};

const SAMPLE_INTERVAL_S: f64 = 0.25;
const TIMER_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(super) struct WorkerOptions {
    pub source: Source,
    pub part: WorkerAssignment,
    pub share: Share,
    /// How many times this worker has been restarted.
    pub restarts: u32,
    pub cluster: ClusterAccess,
    pub root: String,
    pub shared: PathBuf,
    pub history_file: PathBuf,
}

/// What a worker's clients have in common. It holds no Tallyfs client, so that they share no cache or connection.
pub(super) struct WorkerContext {
    pub scenario: Scenario,
    pub options: WorkerOptions,
    pub names: Vec<FileNames>,
    pub payloads: Payloads,
    pub recorder: Recorder,
    pub shared: SharedState,
    pub timer: Timer,
    pub clock: Clock,
}

impl WorkerContext {
    pub fn new_client(&self) -> Client {
        self.options.cluster.client()
    }
}

pub fn work(options: &Path) -> Result<()> {
    local::process::die_with_launcher();
    // A panic in one of the client's background tasks must not pass for a slow append.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
    let options: WorkerOptions = serde_json::from_slice(&std::fs::read(options)?)?;
    let scenario = Scenario::from_source(&options.source)?;
    let (shared, recorder) =
        (SharedState::open(&options.shared, &scenario)?, Recorder::create(&options.history_file)?);
    let (payloads, names) =
        (Payloads::of(scenario.payload, scenario.seed), FileNames::of_every_set(&scenario, &options.root));
    let rates = producers::rates(&scenario);
    let tokio = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(options.part.threads)
        .enable_all()
        .build()?;
    shared.ready().fetch_add(1, Ordering::SeqCst);
    let clock = loop {
        match shared.clock() {
            Some(clock) => break clock,
            None => std::thread::sleep(Duration::from_millis(5)),
        }
    };
    let context = Arc::new(WorkerContext {
        scenario,
        options,
        names,
        payloads,
        recorder,
        shared,
        timer: tokio.block_on(async { Timer::start() }),
        clock,
    });
    tokio.block_on(run_clients(context, &rates));
    tokio.shutdown_background();
    Ok(())
}

async fn run_clients(context: Arc<WorkerContext>, rates: &[Vec<f64>]) {
    let mut clients = JoinSet::new();
    // These are kept to the end. A client would otherwise hang up after its last record, which at a low rate is long before that.
    let shared_clients = Vec::from_iter(context.options.part.teams.iter().map(|_| context.new_client()));
    for (team, client) in context.options.part.teams.iter().zip(&shared_clients) {
        for &member in &team.members {
            let records_s = rates[team.group][member];
            clients.spawn(producers::produce(context.clone(), client.clone(), team.group, member, records_s));
        }
    }
    for &(group, reader) in &context.options.part.readers {
        clients.spawn(readers::read(context.clone(), group, reader));
    }
    match context.options.part.attackers {
        Some(group) => clients.spawn(attackers::attack(context.clone(), group)),
        None => clients.spawn(sample_load(context.clone())),
    };
    clients.join_all().await;
}

/// Records this process's CPU use and how late its timers run, which shows whether it kept up. This task waits in the
/// same queues as the producers do.
async fn sample_load(context: Arc<WorkerContext>) {
    let cpu = || local::process::usage(std::process::id()).unwrap_or_default().cpu;
    context.clock.sleep_until(0.0).await;
    while context.clock.now() < context.scenario.duration_s {
        let (began, cpu_before) = (runtime::now(), cpu());
        let mut late = Duration::ZERO;
        while began.elapsed().as_secs_f64() < SAMPLE_INTERVAL_S {
            let due = runtime::now() + TIMER_INTERVAL;
            context.timer.sleep_until(due).await;
            late = late.max(due.elapsed());
        }
        let busy = cpu().saturating_sub(cpu_before).div_duration_f64(began.elapsed())
            / context.options.part.threads as f64;
        context
            .recorder
            .record(&Event::LoadSample { busy_pct: (busy * 100.0) as u8, late_us: late.as_micros() as u64 });
    }
}
