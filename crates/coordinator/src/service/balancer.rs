//! The task that shows the [`Balancer`] the load of files, and proposes the hand-overs that it asks for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::admin::BalanceTotals;
use protocol::messages::heartbeat::LeaseReport;
use protocol::{FileId, LeaseId};
use tokio::sync::Notify;

use super::{Leader, leases, placement};
use crate::balance::{Balancer, ClusterLoad, FileLoad, HandOver, LeaseLoad, ranges};
use crate::catalog::{Catalog, Grant, Stage};
use crate::lease::hand_over::HandOverCause;
use crate::servers::ServerRegistry;

/// Reports are reviewed in at most this many batches in each heartbeat interval.
const REVIEWS_PER_INTERVAL: u32 = 50;
/// The watched files are reviewed, and leases moved, this many times in each.
const ROUNDS_PER_INTERVAL: u32 = 5;

/// A lease that follows a failover isn't split for this long. It first takes all that its writers had queued, which says nothing of
/// their rate, and a split would cost each of them another handshake just then.
const CATCH_UP_TIME: Duration = Duration::from_secs(3);

/// Splits and merges wait for a later review while the leases that are changing are this many times what rotation allows.
const CONGESTION_MAX: f64 = 3.0;

/// Other tasks get a turn after this many reviews, however many files were reported.
const REVIEWS_PER_TURN: usize = 256;

/// What the task shares with the rest of the leader.
#[derive(Default)]
pub(super) struct BalancerHandle {
    /// The files for which appends have been reported since the last review.
    reported: Mutex<BTreeSet<FileId>>,
    report_arrived: Notify,
    totals: Mutex<BalanceTotals>,
}

impl BalancerHandle {
    /// To be called once the registry has the reports.
    pub fn handle_reports(&self, reports: &[LeaseReport]) {
        for report in reports.iter().filter(|report| report.bytes_per_second > 0) {
            self.reported.lock().insert(report.lease.file);
            self.report_arrived.notify_one();
        }
    }

    pub fn totals(&self) -> BalanceTotals {
        *self.totals.lock()
    }
}

/// Reviews each file as it is reported, and the watched files in rounds.
pub(super) async fn run(leader: Arc<Leader>) {
    let interval = leader.config.heartbeat_interval;
    let mut balancer = Balancer::new(leader.config.balance, runtime::now());
    let mut next_round = runtime::now();
    loop {
        let _ = runtime::timeout_at(next_round, leader.balancer.report_arrived.notified()).await;
        let now = runtime::now();
        let mut files = std::mem::take(&mut *leader.balancer.reported.lock());
        if now >= next_round {
            files.extend(balancer.watched_files());
        }
        let is_congested = {
            let registry = leader.registry.read();
            leader.leases.manager().congestion(&registry) >= CONGESTION_MAX
        };
        for (nth, file) in files.into_iter().enumerate() {
            if nth % REVIEWS_PER_TURN == REVIEWS_PER_TURN - 1 {
                runtime::yield_now().await;
            }
            let (load, cluster) = leader.read(|catalog| snapshot(catalog, &leader.registry.read(), file));
            for hand_over in balancer.review(&load, cluster, now) {
                if is_congested && matches!(hand_over.cause, HandOverCause::Split | HandOverCause::Merge) {
                    continue;
                }
                if hand_over.cause == HandOverCause::Merge {
                    let mut registry = leader.registry.write();
                    hand_over
                        .leases
                        .iter()
                        .for_each(|&version| registry.charge_move(LeaseId { file, version }));
                }
                propose(&leader, hand_over);
            }
        }
        if now >= next_round {
            let moves = balancer.poll_moves(&mut leader.registry.write(), now);
            moves.into_iter().for_each(|it| propose(&leader, it));
            next_round = now + interval / ROUNDS_PER_INTERVAL;
        }
        runtime::sleep(interval / REVIEWS_PER_INTERVAL).await;
    }
}

fn snapshot(catalog: &Catalog, registry: &ServerRegistry, file: FileId) -> (FileLoad, ClusterLoad) {
    let leases = catalog.current_leases(file).map(|grant| lease_load(catalog, registry, grant)).collect();
    let load = FileLoad { file, limits: catalog.attainable_width_limits(file), leases };
    let mean_disk_rate = registry.measured_mean_disk_rate();
    (
        load,
        ClusterLoad {
            mean_disk_rate,
            device_count: registry.device_count(),
            can_afford_moves: registry.can_afford_moves(),
        },
    )
}

fn lease_load(catalog: &Catalog, registry: &ServerRegistry, grant: &Grant) -> LeaseLoad {
    let id = grant.lease.id;
    let rate = registry.lease_rate(id).map_or(0, |lease| lease.rate);
    let report = registry.lease_rate(id).and_then(|lease| lease.report);
    let is_concurrent = catalog.concurrent_lease(grant).is_some();
    let used_bytes = grant.commit.0 - catalog.chunk_size().start_of(grant.lease.first).0;
    let left_bytes = catalog.chunk_size().start_of(grant.lease.limit).0 - grant.commit.0;
    let first_reported = registry.lease_rate(id).and_then(|lease| lease.first_reported);
    let is_catching_up =
        grant.has_open_window() && first_reported.is_some_and(|at| at.elapsed() < CATCH_UP_TIME);
    LeaseLoad {
        version: id.version,
        is_active: grant.stage == Stage::Active,
        is_concurrent,
        rate: rate as f64,
        senders: registry.lease_rate(id).map(|lease| lease.senders()).unwrap_or_default(),
        delay: report.and_then(|report| report.delays.into_iter().max()).unwrap_or_default(),
        divisible_into: report.filter(|_| !is_catching_up).map_or(1, |report| report.divisible_into),
        is_backlogged: report.is_some_and(|report| report.is_backlogged),
        is_surging: registry.lease_rate(id).is_some_and(|lease| lease.is_surging),
        is_running_out: is_concurrent
            && ranges::is_running_out(used_bytes, left_bytes, rate, catalog.settings().lease_duration),
    }
}

/// A hand-over that is refused isn't retried, since the balancer asks again if it is still needed.
fn propose(leader: &Arc<Leader>, HandOver { file, leases, successors, cause }: HandOver) {
    let task_leader = leader.clone();
    leader.spawn(async move {
        let leader = task_leader;
        let predecessors = leases.len();
        let outcome = leases::hand_over(&leader, file, leases, successors, cause).await;
        placement::refresh_lease_rates(&leader, file);
        if outcome.is_err() {
            return;
        }
        if let HandOverCause::Split | HandOverCause::Merge = cause {
            let file = leader.read(|catalog| catalog.path_of(file));
            let change = if cause == HandOverCause::Split { "widening" } else { "narrowing" };
            tracing::info!(file, predecessors, successors, "{change}, because {}", cause.describe());
        }
        let totals = &mut *leader.balancer.totals.lock();
        match cause {
            HandOverCause::Split => {
                runtime::cover("the balancer widens a file");
                totals.splits += 1;
            }
            HandOverCause::Merge => {
                runtime::cover("the balancer narrows a file");
                totals.merges += 1;
            }
            HandOverCause::Move => {
                runtime::cover("the balancer moves a lease");
                totals.moves += 1;
            }
            _ => runtime::cover("a lease is handed over before its range runs out"),
        }
    });
}
