//! Starts copies, highest priority first, as fast as the budgets allow.
//!
//! A scan's queues are only a hint. Each chunk is checked again when it is dequeued, so a server's return cancels
//! whatever hadn't begun, and a change of leader loses only the copies that were under way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::Handle;
use runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

use super::budget::{Budget, Transfer};
use super::disk_status::{DiskStatusTable, Liveness};
use super::plan::{self, Move};
use super::priority::{ChunkHealth, Priority};
use super::rebalance::{Reach, find_rebalance_move};
use super::scan::Queues;
use super::{chunkserver_calls, gc};
use crate::catalog::{Catalog, DiskNumber, Row};
use crate::service::Leader;

/// A cycle looks at this many chunks, so that it is short even when every disk is busy.
const CHUNKS_PER_CYCLE: usize = 512;
const CYCLES_PER_TICK: u32 = 12;
/// However tight the budget, a copy isn't paced over longer than this, so that a new limit soon takes effect.
const COPY_PACING_MAX: Duration = Duration::from_secs(4);
const RETRIES_KEPT_MAX: usize = 1 << 14;
/// A chunk whose copies keep failing backs off to this many times the retry interval.
const BACKOFF_FACTOR_MAX: u32 = 8;

/// The chunks that are waiting for a copy, and the copies under way.
#[derive(Default)]
pub struct CopyScheduler {
    queues: Queues,
    rebalance_reach: Reach,
    copying: FxHashSet<Handle>,
    copies_by_disk: FxHashMap<DiskNumber, u32>,
    retries: FxHashMap<Handle, Retry>,
    /// For chunks with no good holder, the other disks on which audits have found a part of the chunk.
    partial_sources: BTreeMap<Handle, Vec<DiskNumber>>,
    /// Why chunks couldn't be copied, with counts: since the last scan, and in the period before it.
    stuck: [BTreeMap<String, u64>; 2],
}

/// The back-off of a chunk whose last copy failed.
struct Retry {
    failures: u32,
    retry_at: Instant,
    target: DiskNumber,
    reason: String,
}

struct CopyJob {
    handle: Handle,
    row: Row,
    to: Move,
    sources: Vec<DiskNumber>,
    spread_over: Duration,
    priority: Priority,
    /// How many of the chunk's copies have failed in a row.
    failures: u32,
}

/// What to do with a chunk at the front of its queue.
enum NextAction {
    Start(CopyJob),
    /// Its disks or its budgets are busy.
    Wait,
    Reclassify(Priority),
    Stuck(String),
    Dequeue,
    /// The chunk is gone or needs no copy, or none of its sources is up. An audit finds those again when they return.
    Forget,
}

/// The inputs of one scheduling cycle.
struct CycleContext<'a> {
    leader: &'a Leader,
    catalog: &'a Catalog,
    status_table: &'a DiskStatusTable,
    budget: &'a mut Budget,
    now: Instant,
}

impl CopyScheduler {
    pub fn replace_queues(&mut self, mut queues: Queues, rebalance_reach: Reach) {
        self.rebalance_reach = rebalance_reach;
        // A scan knows only of holders, so it leaves out a chunk whose holders are all away.
        queues[Priority::LastCopy as usize].extend(self.partial_sources.keys());
        if queues.iter().all(|queue| queue.is_empty()) {
            self.retries.clear();
            self.stuck = Default::default();
        }
        self.queues = queues;
        self.stuck = [BTreeMap::new(), std::mem::take(&mut self.stuck[0])];
    }

    /// Has the chunk's copies also ask a disk that isn't a holder, since it may have the one frame that the holders lack.
    pub fn add_partial_source(&mut self, handle: Handle, disk: DiskNumber) {
        if self.partial_sources.len() >= RETRIES_KEPT_MAX {
            self.partial_sources.clear();
        }
        let disks = self.partial_sources.entry(handle).or_default();
        if !disks.contains(&disk) {
            disks.push(disk);
            self.retries.remove(&handle);
            self.queues[Priority::LastCopy as usize].push_back(handle);
        }
    }

    pub fn is_copying(&self, handle: Handle) -> bool {
        self.copying.contains(&handle)
    }

    pub fn copies_under_way(&self) -> usize {
        self.copying.len()
    }

    /// Whether any chunk that lacks a replica is waiting its turn.
    pub fn has_under_replicated(&self) -> bool {
        self.queues[..=Priority::UnderReplicated as usize].iter().any(|queue| !queue.is_empty())
    }

    pub fn stuck(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        self.stuck[usize::from(self.stuck[0].is_empty())].clone().into_iter()
    }

    /// Chooses the copies to start now. None starts while a chunk of higher priority is waiting for a disk or for
    /// budget.
    fn choose_jobs(&mut self, cycle: &mut CycleContext, may_rebalance: bool) -> Vec<CopyJob> {
        let mut jobs = Vec::new();
        for priority in
            Priority::ALL.into_iter().filter(|priority| *priority < Priority::RackSpread || may_rebalance)
        {
            for _ in 0..self.queues[priority as usize].len().min(CHUNKS_PER_CYCLE) {
                if self.copying.len() >= cycle.leader.config.repair.concurrent_copies_max
                    || !cycle.budget.allows_anything(priority == Priority::LastCopy, cycle.now)
                {
                    return jobs;
                }
                let handle = self.queues[priority as usize].pop_front().expect("they were counted");
                match self.next_action(cycle, handle, priority) {
                    NextAction::Start(job) => {
                        self.copying.insert(handle);
                        job.disks().for_each(|disk| *self.copies_by_disk.entry(disk).or_default() += 1);
                        jobs.push(job);
                    }
                    NextAction::Wait => self.queues[priority as usize].push_back(handle),
                    NextAction::Reclassify(priority) => self.queues[priority as usize].push_back(handle),
                    NextAction::Stuck(reason) => *self.stuck[0].entry(reason).or_default() += 1,
                    NextAction::Dequeue => {}
                    NextAction::Forget => _ = self.partial_sources.remove(&handle),
                }
            }
            if !self.queues[priority as usize].is_empty() {
                break;
            }
        }
        jobs
    }

    fn next_action(&self, cycle: &mut CycleContext, handle: Handle, queued_as: Priority) -> NextAction {
        let CycleContext { leader, catalog, status_table, now, .. } = *cycle;
        if self.is_copying(handle) {
            return NextAction::Dequeue;
        }
        let Some(row) = catalog.row_of(handle) else { return NextAction::Forget };
        let health = ChunkHealth { status_table, handle, holders: row.holders };
        let is_up = |disk: &DiskNumber| status_table.status(*disk).liveness.is_up();
        let partial_sources = self.partial_sources.get(&handle).into_iter().flatten().copied();
        let partial_sources: Vec<_> = partial_sources.filter(|disk| !row.holders.contains(*disk)).collect();
        let has_only_parts =
            health.holder_liveness()[0] >= Liveness::Lost && partial_sources.iter().any(is_up);
        let priority = match health.priority().or(has_only_parts.then_some(Priority::LastCopy)) {
            Some(priority) if priority != queued_as => return NextAction::Reclassify(priority),
            None if queued_as != Priority::Rebalance => return NextAction::Forget,
            _ => queued_as,
        };
        let retry = self.retries.get(&handle);
        if let Some(retry) = retry.filter(|retry| now < retry.retry_at) {
            return NextAction::Stuck(retry.reason.clone());
        }

        let copies = |disk| self.copies_by_disk.get(&disk).copied().unwrap_or(0);
        let has_capacity = |disk| copies(disk) < leader.config.repair.copies_per_disk_max;
        let to = if priority == Priority::Rebalance {
            // One copy at a time to each target, or it would be overfilled before the table showed it.
            match find_rebalance_move(catalog, &health, row, self.rebalance_reach, |target| {
                copies(target) == 0
            }) {
                None if find_rebalance_move(catalog, &health, row, self.rebalance_reach, |_| true)
                    .is_some() =>
                {
                    return NextAction::Wait;
                }
                None => return NextAction::Dequeue,
                found => found,
            }
        } else {
            plan::choose_repair_move(
                catalog,
                &leader.registry.read(),
                &health,
                priority,
                retry.map(|it| it.target),
            )
        };
        let Some(to) = to else { return NextAction::Stuck(chunkserver_calls::NO_TARGET.to_owned()) };
        if priority >= Priority::RackSpread && leader.repair.audits.lock().is_running(to.target) {
            return NextAction::Wait;
        }
        // A rack's servers return one after another, and the next may have this very chunk.
        if priority == Priority::RackSpread
            && leader.repair.audits.lock().uptime(to.target, now) < leader.config.repair.rediscovery_timeout
            && status_table.is_rack_incomplete(to.target)
        {
            return NextAction::Dequeue;
        }

        let mut sources = plan::sources(&health);
        sources.extend(partial_sources);
        if health.priority().is_none() {
            sources.sort_by_key(|disk| !is_up(disk));
        }
        let (from, into) =
            (status_table.status(sources[0]).location, status_table.status(to.target).location);
        let transfer = Transfer { from, to: Some(into), urgent: priority == Priority::LastCopy };
        if !has_capacity(sources[0]) || !has_capacity(to.target) || !cycle.budget.allows(&transfer, now) {
            // A failed disk may give nothing however often it is tried, so its chunks hold up no others. The next scan
            // queues them again.
            let has_failed = status_table.status(sources[0]).has_failed;
            return if has_failed { NextAction::Dequeue } else { NextAction::Wait };
        }
        let bytes = row.digest().length.into();
        cycle.budget.spend(&transfer, bytes, now);
        let spread_over = cycle.budget.duration_of(&transfer, bytes).min(COPY_PACING_MAX);
        let failures = retry.map_or(0, |retry| retry.failures);
        NextAction::Start(CopyJob { handle, row: *row, to, sources, spread_over, priority, failures })
    }

    fn finish(&mut self, job: &CopyJob, outcome: Result<(), String>, retry_interval: Duration) {
        self.copying.remove(&job.handle);
        job.disks().for_each(|disk| *self.copies_by_disk.entry(disk).or_default() -= 1);
        let failures = self.retries.remove(&job.handle).map_or(0, |retry| retry.failures);
        let Err(reason) = outcome else {
            self.partial_sources.remove(&job.handle);
            // The chunk may need another copy.
            return self.queues[Priority::UnderReplicated as usize].push_back(job.handle);
        };
        if self.retries.len() >= RETRIES_KEPT_MAX {
            self.retries.clear();
        }
        let wait =
            runtime::Backoff::new(retry_interval / 8, retry_interval * BACKOFF_FACTOR_MAX).delay(failures);
        let retry =
            Retry { failures: failures + 1, retry_at: runtime::now() + wait, target: job.to.target, reason };
        self.retries.insert(job.handle, retry);
    }
}

impl CopyJob {
    fn disks(&self) -> impl Iterator<Item = DiskNumber> + use<> {
        [self.sources[0], self.to.target].into_iter()
    }

    async fn run(self, leader: Arc<Leader>) {
        let Self { handle, row, to, .. } = self;
        let is_urgent = self.priority == Priority::LastCopy;
        let copy = chunkserver_calls::copy(
            &leader,
            handle,
            row.version,
            to,
            chunkserver_calls::Sources { disks: &self.sources, route: &[] },
            self.spread_over,
            is_urgent,
        );
        let outcome = if self.priority <= Priority::UnderReplicated {
            chunkserver_calls::unless_target_stalls(&leader, to.target, &self.sources, self.failures, copy)
                .await
        } else {
            copy.await
        };
        if let (Ok(()), Some(replaced)) = (&outcome, to.replaces) {
            gc::discard_replicas(&leader, replaced, &[handle]).await;
        }
        let outcome = outcome.map_err(|error| error.to_string());
        leader.repair.scheduler.lock().finish(&self, outcome, leader.config.repair.retry_interval);
        leader.repair.scheduler_changed.notify_one();
    }
}

pub async fn scheduler_loop(leader: Arc<Leader>) {
    let repair = &leader.repair;
    loop {
        if repair.scheduler.lock().queues.iter().all(|queue| queue.is_empty()) {
            repair.scheduler_changed.notified().await;
            continue;
        }
        // A returning disk may have the very replica that a chunk would be copied for. An audit that ends after the catalog
        // is cloned doesn't show in the clone.
        let was_audited = !repair.audits.lock().has_first_pass_pending();
        let (catalog, status_table) = repair.cached_disk_status(&leader);
        let may_rebalance = was_audited && !repair.audits.lock().has_first_pass_pending();
        let jobs = {
            let (mut work, mut budget) = (repair.scheduler.lock(), repair.budget.lock());
            budget.limits = catalog.limits();
            let (leader, catalog, status_table, now) = (&*leader, &catalog, &*status_table, runtime::now());
            work.choose_jobs(
                &mut CycleContext { leader, catalog, status_table, budget: &mut budget, now },
                may_rebalance,
            )
        };
        drop(catalog);
        jobs.into_iter().for_each(|job| leader.spawn(job.run(leader.clone())));
        runtime::sleep(leader.config.repair.tick_interval / CYCLES_PER_TICK).await;
    }
}
