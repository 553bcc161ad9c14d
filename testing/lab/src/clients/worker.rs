//! A process that plays some of a scenario's clients.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use client::Client;
use load::{Payloads, Timer};
use protocol::Addr;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::board::Board;
use super::cast::Part;
use super::{Clock, Names, Share, attackers, producers, readers};
use crate::history::{Event, Recorder};
use crate::scenario::{Scenario, Source};

const PULSE_S: f64 = 0.25;
const PROBE: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub source: Source,
    pub part: Part,
    pub share: Share,
    /// How many times this worker has been restarted.
    pub life: u32,
    pub cluster: Vec<Addr>,
    pub root: String,
    pub board: PathBuf,
    pub tape: PathBuf,
}

/// What a worker's clients have in common. None of it is the product's.
pub(super) struct Stage {
    pub scenario: Scenario,
    pub orders: Orders,
    pub names: Vec<Names>,
    pub payloads: Payloads,
    pub recorder: Recorder,
    pub board: Board,
    pub timer: Timer,
    pub clock: Clock,
}

impl Stage {
    pub fn new_client(&self) -> Client {
        Client::new(self.orders.cluster.clone(), client::Config::default())
    }
}

pub fn work(orders: &Path) -> Result<()> {
    local::process::die_with_launcher();
    // A panic in one of the client's background tasks must not pass for a slow append.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
    let orders: Orders = serde_json::from_slice(&std::fs::read(orders)?)?;
    let scenario = Scenario::from_source(&orders.source)?;
    let (board, recorder) = (Board::open(&orders.board, &scenario)?, Recorder::create(&orders.tape)?);
    let (payloads, names) = (Payloads::new(scenario.seed), Names::of_every_set(&scenario, &orders.root));
    let rates = producers::rates(&scenario);
    let tokio = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(orders.part.threads)
        .enable_all()
        .build()?;
    board.ready().fetch_add(1, Ordering::SeqCst);
    let clock = loop {
        match board.clock() {
            Some(clock) => break clock,
            None => std::thread::sleep(Duration::from_millis(5)),
        }
    };
    let stage =
        Arc::new(Stage { scenario, orders, names, payloads, recorder, board, timer: Timer::start(), clock });
    tokio.block_on(perform(stage, &rates));
    tokio.shutdown_background();
    Ok(())
}

async fn perform(stage: Arc<Stage>, rates: &[Vec<f64>]) {
    let mut clients = JoinSet::new();
    for team in &stage.orders.part.teams {
        let client = stage.new_client();
        for &member in &team.members {
            let records_s = rates[team.group][member];
            clients.spawn(producers::produce(stage.clone(), client.clone(), team.group, member, records_s));
        }
    }
    for &(group, reader) in &stage.orders.part.readers {
        clients.spawn(readers::read(stage.clone(), group, reader));
    }
    match stage.orders.part.attackers {
        Some(group) => clients.spawn(attackers::attack(stage.clone(), group)),
        None => clients.spawn(take_pulse(stage.clone())),
    };
    clients.join_all().await;
}

/// Shows afterwards whether this process kept up. The probe waits in the same queues as the producers do.
async fn take_pulse(stage: Arc<Stage>) {
    let cpu = || local::process::usage(std::process::id()).unwrap_or_default().cpu;
    stage.clock.sleep_until(0.0).await;
    while stage.clock.now() < stage.scenario.duration_s {
        let (began, cpu_before) = (runtime::now(), cpu());
        let mut late = Duration::ZERO;
        while began.elapsed().as_secs_f64() < PULSE_S {
            let due = runtime::now() + PROBE;
            stage.timer.sleep_until(due).await;
            late = late.max(due.elapsed());
        }
        let busy = cpu().saturating_sub(cpu_before).div_duration_f64(began.elapsed())
            / stage.orders.part.threads as f64;
        stage
            .recorder
            .record(&Event::Pulse { busy_pct: (busy * 100.0) as u8, late_us: late.as_micros() as u64 });
    }
}
