//! Carries out what the [`RepairManager`](super::manager::RepairManager) decides.

use std::sync::Arc;
use std::task::Poll;

use tokio::sync::oneshot;

use super::chunkserver_calls::{self, CopyOrder};
use super::manager::{Context, Demand, DemandId, Failure, Job, RepairManager, Work};
use super::plan::Move;
use super::priority::Priority;
use super::{gc, piece_calls};
use crate::catalog::DiskNumber;
use crate::service::Leader;

const CYCLES_PER_TICK: u32 = 12;

pub async fn job_loop(leader: Arc<Leader>) {
    loop {
        if leader.repair.manager.lock().is_idle() {
            leader.repair.manager_changed.notified().await;
            continue;
        }
        choose_jobs(&leader).into_iter().for_each(|job| leader.spawn(run(leader.clone(), job)));
        let interval = leader.config.repair.tick_interval / CYCLES_PER_TICK;
        if leader.repair.manager.lock().jobs_under_way() < leader.config.repair.concurrent_copies_max {
            runtime::sleep(interval).await;
        } else {
            // Otherwise the limit on jobs at once would also be a limit on jobs in each interval.
            let _ = runtime::timeout(interval, leader.repair.manager_changed.notified()).await;
        }
    }
}

fn choose_jobs(leader: &Leader) -> Vec<Job> {
    let (repair, config, now) = (&leader.repair, &leader.config.repair, runtime::now());
    // A returning disk may have the very replica that a chunk would be copied for. An audit that ends after the catalog
    // is cloned doesn't show in the clone.
    let was_audited = !repair.audits.lock().has_first_pass_pending();
    let (catalog, status_table) = &repair.cached_disk_status(leader);
    let is_audited = was_audited && !repair.audits.lock().has_first_pass_pending();
    let uptime = leader.clock.uptime();
    let mut manager = repair.manager.lock();
    let (mut cycle, mut jobs) = (manager.begin_cycle(is_audited), Vec::new());
    loop {
        let (registry, audits) = (&*leader.registry.read(), &*repair.audits.lock());
        match manager
            .poll_job(&mut cycle, &Context { config, catalog, registry, status_table, audits, now, uptime })
        {
            Poll::Ready(Some(job)) => jobs.push(job),
            Poll::Ready(None) => return jobs,
            Poll::Pending => {}
        }
    }
}

async fn run(leader: Arc<Leader>, job: Job) {
    let outcome = match &job.work {
        Work::Replica { to, sources } => make_replica(&leader, &job, *to, sources).await,
        Work::Piece { number, target, sources } => {
            piece_calls::put(&leader, &job, *number, *target, sources).await
        }
        Work::TakeBack(pieces) => piece_calls::take_back(&leader, &job, *pieces).await,
        Work::Code { targets, sources } => piece_calls::code(&leader, &job, targets, sources).await,
        Work::Uncode(pieces) => piece_calls::uncode(&leader, &job, *pieces).await,
    };
    leader.repair.manager.lock().handle_job_end(&job, outcome, &leader.config.repair, runtime::now());
    leader.repair.manager_changed.notify_one();
}

async fn make_replica(
    leader: &Arc<Leader>,
    job: &Job,
    to: Move,
    disks: &[DiskNumber],
) -> Result<(), Failure> {
    let (spread_over, is_urgent) = (job.spread_over, job.priority == Priority::LastCopy);
    let order = CopyOrder { to, sources: disks, route: &[], spread_over, is_urgent, then: None };
    let copy = chunkserver_calls::copy(leader, job.handle, job.row.version, order);
    let outcome = if job.priority < Priority::Drain {
        chunkserver_calls::unless_target_stalls(leader, to.target, disks, job.failures, copy).await
    } else {
        copy.await
    };
    outcome.map_err(|error| error.at(to.target))?;
    if let Some(replaced) = to.replaces {
        gc::discard_parts(leader, replaced, &[job.replica()]).await;
    }
    Ok(())
}

/// The right to copy from `source`, until this is dropped.
pub struct Turn<'a> {
    pub source: DiskNumber,
    _demand: QueuedDemand<'a>,
}

/// Tells the manager when a demand ends, whether or not it had been granted.
struct QueuedDemand<'a>(&'a Leader, DemandId);

impl Drop for QueuedDemand<'_> {
    fn drop(&mut self) {
        let Self(leader, id) = *self;
        let mut manager = leader.repair.manager.lock();
        manager.handle_demand_end(id);
        leader.repair.demanders.lock().remove(&id);
        send_grants(leader, &mut manager);
    }
}

/// Waits for the first of the sources to have room. `None` if there is no source.
pub async fn wait_for_turn<'a>(leader: &'a Leader, demand: &Demand) -> Option<Turn<'a>> {
    demand.sources.first()?;
    let (sender, grant) = oneshot::channel();
    let queued = {
        let mut manager = leader.repair.manager.lock();
        let id = manager.handle_demand(demand.clone());
        leader.repair.demanders.lock().insert(id, sender);
        send_grants(leader, &mut manager);
        QueuedDemand(leader, id)
    };
    Some(Turn { source: grant.await.expect("the sender is kept until the demand ends"), _demand: queued })
}

fn send_grants(leader: &Leader, manager: &mut RepairManager) {
    while let Some((id, source)) = manager.poll_grant() {
        let demander = leader.repair.demanders.lock().remove(&id).expect("each demand is granted once");
        // A demander that has just given up is about to end its demand.
        let _ = demander.send(source);
    }
}
