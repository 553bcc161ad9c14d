//! The [`RepairManager`], which decides when each of repair's copies may start. It does no IO, and time is an argument.
//!
//! ```text
//! scans, audits' finds,    ──handle_*──▶ RepairManager ──poll_job────▶ `driver`, which has the parts made
//! demands, jobs' outcomes                              ──poll_grant──▶ the task of a seal, or of an unsealed lease
//! ```
//!
//! A scan's queues are only a hint. Each chunk is compared with the form that it should have when it is dequeued, so a
//! server's return cancels whatever hadn't begun, and a change of leader loses only the jobs that were under way.

mod demands;
mod job;
mod pieces;
mod replicas;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::task::Poll;
use std::time::Duration;

use protocol::Handle;
use protocol::coding::{DATA_PIECES, PieceId, PieceNumber, piece_bytes};
use protocol::messages::housekeeping::Limits;
use runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

use self::demands::Demands;
pub use self::demands::{Demand, DemandId, DemandKind};
pub use self::job::{Job, PieceSources, Work};
use self::job::{Plan, Skip};
use super::Config;
use super::audit::Audits;
use super::budget::{Budget, Transfer};
use super::disk_status::DiskStatusTable;
use super::piece_health::PieceHealth;
use super::priority::{ChunkHealth, Priority};
use super::rebalance::Reach;
use super::recent_writes::RecentWrites;
use super::scan::Queues;
use crate::catalog::{Catalog, DiskNumber, Uptime};
use crate::servers::ServerRegistry;

/// A cycle looks at this many chunks of each priority, so that it is short even when every disk is busy.
const CHUNKS_PER_CYCLE: usize = 512;
/// Placing nine pieces takes far longer than placing one copy.
const CONVERSIONS_PER_CYCLE: usize = 32;
/// However tight the budget, a copy isn't paced over longer than this, so that a new limit soon takes effect.
const COPY_PACING_MAX: Duration = Duration::from_secs(4);
const RETRIES_KEPT_MAX: usize = 1 << 14;
/// Audits' finds are kept for this many chunks. Those with the lowest handles stay, and later audits find the others again.
const FINDS_KEPT_MAX: usize = 1 << 18;
/// A chunk whose jobs keep failing backs off to this many times the retry interval.
const BACKOFF_FACTOR_MAX: u32 = 8;

/// The chunks that are waiting for a part, the jobs under way, and the budget that they share.
pub struct RepairManager {
    pub budget: Budget,
    queues: Queues,
    /// The priorities of which the last pass found chunks that are stuck, and none that could be copied.
    stuck_priorities: BTreeSet<Priority>,
    demands: Demands,
    rebalance_reach: Reach,
    /// The last scan found that the disks have room for all of [the backlog](super::backlog).
    does_backlog_fit: bool,
    running: FxHashSet<Handle>,
    jobs_by_disk: FxHashMap<DiskNumber, u32>,
    recent_writes: RecentWrites,
    retries: FxHashMap<Handle, Retry>,
    /// For chunks with no good holder, the other disks on which audits have found some of the chunk.
    partial_sources: BTreeMap<Handle, Vec<DiskNumber>>,
    /// The pieces that audits have found of chunks that the table has as replicated, and whose replicas may be gone.
    found_pieces: BTreeMap<Handle, Vec<(PieceNumber, DiskNumber)>>,
    /// Of rebalancing and conversion, it was rebalancing that last started a job.
    is_conversions_turn: bool,
    /// Why chunks couldn't be copied, with counts: since the last scan, and in the period before it.
    stuck: [BTreeMap<String, u64>; 2],
}

/// The back-off of a chunk whose last job failed.
struct Retry {
    failures: u32,
    retry_at: Instant,
    failure: Failure,
}

/// Why a job failed, and the target that the next one should avoid.
pub struct Failure {
    pub target: Option<DiskNumber>,
    pub reason: String,
}

/// What the manager may look at while it decides.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub config: &'a Config,
    pub catalog: &'a Catalog,
    pub registry: &'a ServerRegistry,
    pub status_table: &'a DiskStatusTable,
    pub audits: &'a Audits,
    pub now: Instant,
    pub uptime: Uptime,
}

/// One pass over the queues, from the highest priority down.
pub struct Cycle {
    /// The priorities still to be looked at, the next last, each with how many chunks are left once its turn has come.
    remaining: Vec<(Priority, Option<usize>)>,
    /// The last priority at which a chunk has started a job, or has had to wait for a disk or for budget.
    busy: Option<Priority>,
}

impl RepairManager {
    pub fn new(limits: Limits) -> Self {
        Self {
            budget: Budget::new(limits),
            queues: Queues::default(),
            stuck_priorities: BTreeSet::new(),
            demands: Demands::default(),
            rebalance_reach: Reach::default(),
            does_backlog_fit: false,
            running: FxHashSet::default(),
            jobs_by_disk: FxHashMap::default(),
            recent_writes: RecentWrites::default(),
            retries: FxHashMap::default(),
            partial_sources: BTreeMap::new(),
            found_pieces: BTreeMap::new(),
            is_conversions_turn: false,
            stuck: Default::default(),
        }
    }

    pub fn handle_scan(&mut self, mut queues: Queues, rebalance_reach: Reach, does_backlog_fit: bool) {
        self.does_backlog_fit = does_backlog_fit;
        self.rebalance_reach = rebalance_reach;
        // A scan knows only of holders, so it leaves out a chunk whose holders are all away.
        queues[Priority::LastCopy as usize].extend(self.partial_sources.keys());
        let decodable = self.found_pieces.iter().filter(|(_, found)| found.len() >= DATA_PIECES);
        queues[Priority::LastCopy as usize].extend(decodable.map(|(handle, _)| handle));
        if queues.iter().all(|queue| queue.is_empty()) {
            self.retries.clear();
            self.stuck = Default::default();
        }
        self.queues = queues;
        self.stuck = [BTreeMap::new(), std::mem::take(&mut self.stuck[0])];
    }

    /// Has the chunk's copies also ask a disk that isn't a holder, since it may have the one frame that the holders lack.
    pub fn handle_partial_source(&mut self, handle: Handle, disk: DiskNumber) {
        if note_find(&mut self.partial_sources, handle, disk) {
            self.retries.remove(&handle);
            self.queues[Priority::LastCopy as usize].push_back(handle);
        }
    }

    pub fn handle_found_piece(&mut self, piece: PieceId, disk: DiskNumber) {
        note_find(&mut self.found_pieces, piece.handle, (piece.number, disk));
    }

    /// No disk that is up has anything left that the table doesn't list.
    pub fn handle_clean_audits(&mut self) {
        self.found_pieces.clear();
    }

    /// Queues a copy of a chunk that has no final row yet. [`poll_grant`](Self::poll_grant) says when it may start.
    pub fn handle_demand(&mut self, demand: Demand) -> DemandId {
        self.demands.insert(demand)
    }

    /// The copy has ended, or is no longer wanted.
    pub fn handle_demand_end(&mut self, id: DemandId) {
        self.demands.remove(id);
    }

    pub fn handle_job_end(&mut self, job: &Job, outcome: Result<(), Failure>, config: &Config, now: Instant) {
        self.running.remove(&job.handle);
        job.disks.iter().for_each(|disk| *self.jobs_by_disk.entry(*disk).or_default() -= 1);
        let failures = self.retries.remove(&job.handle).map_or(0, |retry| retry.failures);
        let Err(failure) = outcome else {
            let length = job.row.digest().length;
            match job.work {
                Work::Replica { to, .. } => self.recent_writes.add(to.target, length),
                Work::Piece { target, .. } => self.recent_writes.add(target, piece_bytes(length)),
                Work::Code { .. } | Work::Uncode(_) | Work::TakeBack(_) => {}
            }
            self.partial_sources.remove(&job.handle);
            self.found_pieces.remove(&job.handle);
            // The chunk may need another part.
            return self.queues[Priority::UnderReplicated as usize].push_back(job.handle);
        };
        if self.retries.len() >= RETRIES_KEPT_MAX {
            self.retries.clear();
        }
        let backoff =
            runtime::Backoff::new(config.retry_interval / 8, config.retry_interval * BACKOFF_FACTOR_MAX);
        let retry = Retry { failures: failures + 1, retry_at: now + backoff.delay(failures), failure };
        self.retries.insert(job.handle, retry);
    }

    /// The next demand that may start, and the source that has room for it.
    pub fn poll_grant(&mut self) -> Option<(DemandId, DiskNumber)> {
        self.demands.poll_grant()
    }

    /// Until every disk has been audited, only chunks that lack a part are looked at.
    pub fn begin_cycle(&self, is_audited: bool) -> Cycle {
        let mut priorities = Priority::ALL;
        if self.is_conversions_turn {
            priorities.swap(Priority::Rebalance as usize, Priority::Convert as usize);
        }
        let priorities = priorities.into_iter().filter(|it| *it < Priority::RackSpread || is_audited);
        Cycle { remaining: priorities.rev().map(|priority| (priority, None)).collect(), busy: None }
    }

    /// Looks at one chunk, so that the caller can release its locks in between. `Pending` means that the chunk starts no job,
    /// and `Ready(None)` that the cycle is over. No job starts while a chunk of higher priority is waiting for a disk or for
    /// budget.
    pub fn poll_job(&mut self, cycle: &mut Cycle, context: &Context) -> Poll<Option<Job>> {
        let Some((priority, left)) = cycle.remaining.last_mut() else { return Poll::Ready(None) };
        let (priority, queued) = (*priority, self.queues[*priority as usize].len());
        let count_max = if priority == Priority::Convert { CONVERSIONS_PER_CYCLE } else { CHUNKS_PER_CYCLE };
        let left = left.get_or_insert(queued.min(count_max));
        if *left == 0 {
            cycle.remaining.pop();
            let holds_up_the_rest = self.is_waiting(priority) && priority < Priority::Rebalance;
            return if holds_up_the_rest { Poll::Ready(None) } else { Poll::Pending };
        }
        *left -= 1;
        self.recent_writes.age(context.config, context.now);
        self.budget.limits = context.catalog.limits();
        if self.running.len() >= context.config.concurrent_copies_max
            || !self.budget.allows_anything(priority == Priority::LastCopy, context.now)
        {
            return Poll::Ready(None);
        }
        let handle = self.queues[priority as usize].pop_front().expect("they were counted");
        let admitted =
            self.plan(context, handle, priority).and_then(|plan| self.admit(context, handle, priority, plan));
        match admitted {
            Ok(_) | Err(Skip::Wait) => {
                cycle.busy = Some(priority);
                self.stuck_priorities.remove(&priority);
            }
            Err(Skip::Stuck(_)) if cycle.busy != Some(priority) => _ = self.stuck_priorities.insert(priority),
            Err(_) => {}
        }
        match admitted {
            Ok(job) => return Poll::Ready(Some(job)),
            Err(Skip::Wait) => self.queues[priority as usize].push_back(handle),
            Err(Skip::Reclassify(priority)) => self.queues[priority as usize].push_back(handle),
            Err(Skip::Stuck(reason)) => *self.stuck[0].entry(reason).or_default() += 1,
            Err(Skip::Dequeue) => {}
            Err(Skip::Forget) => {
                self.partial_sources.remove(&handle);
                // Until its holders have been audited, a chunk whose replicas are gone looks healthy.
                if self.found_pieces.contains_key(&handle) && !context.audits.has_first_pass_pending() {
                    self.found_pieces.remove(&handle);
                }
            }
        }
        Poll::Pending
    }

    pub fn is_idle(&self) -> bool {
        self.queues.iter().all(|queue| queue.is_empty())
    }

    pub fn is_working_on(&self, handle: Handle) -> bool {
        self.running.contains(&handle)
    }

    pub fn jobs_under_way(&self) -> usize {
        self.running.len()
    }

    /// Whether any chunk that lacks a part is waiting its turn.
    pub fn has_under_replicated(&self) -> bool {
        Priority::ALL.into_iter().any(|priority| priority < Priority::Drain && self.is_waiting(priority))
    }

    fn is_waiting(&self, priority: Priority) -> bool {
        !self.queues[priority as usize].is_empty() && !self.stuck_priorities.contains(&priority)
    }

    pub fn stuck(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        self.stuck[usize::from(self.stuck[0].is_empty())].clone().into_iter()
    }

    /// Compares a chunk's row with the form that it should have.
    fn plan(&self, context: &Context, handle: Handle, queued_as: Priority) -> Result<Plan, Skip> {
        if self.is_working_on(handle) {
            return Err(Skip::Dequeue);
        }
        let Context { catalog, status_table, uptime, .. } = *context;
        let (row, file) = (catalog.row_of(handle).ok_or(Skip::Forget)?, handle.lease.file);
        let wanted = catalog.wanted_form(catalog.coding_goal(file), file, &row, uptime);
        if let Some(pieces) = catalog.pieces_of(handle) {
            return self.plan_coded(
                context,
                &PieceHealth { status_table, handle, pieces },
                &row,
                wanted,
                queued_as,
            );
        }
        let health = ChunkHealth { status_table, handle, holders: row.holders };
        if health.is_due_for_coding(wanted) {
            return self.plan_conversion(context, &health, &row, queued_as);
        }
        match self.plan_taking_back(context, &health, &row, queued_as) {
            None => self.plan_replica(context, handle, &row, queued_as),
            // Damaged replicas may still add up to a whole one.
            Some(Err(stuck @ Skip::Stuck(_))) => {
                self.plan_replica(context, handle, &row, queued_as).or(Err(stuck))
            }
            Some(planned) => planned,
        }
    }

    /// Succeeds if the chunk is in the right queue for its `need`, and isn't backing off. Gives the target to avoid.
    fn check_due(
        &self,
        handle: Handle,
        need: Option<Priority>,
        queued_as: Priority,
        now: Instant,
    ) -> Result<Option<DiskNumber>, Skip> {
        match (need, self.retries.get(&handle)) {
            (Some(priority), _) if priority != queued_as => Err(Skip::Reclassify(priority)),
            (None, _) if queued_as != Priority::Rebalance => Err(Skip::Forget),
            (_, Some(retry)) if now < retry.retry_at => Err(Skip::Stuck(retry.failure.reason.clone())),
            (_, retry) => Ok(retry.and_then(|retry| retry.failure.target)),
        }
    }

    /// Starts a job, if all its disks and budgets have room. The budget is charged at every source.
    fn admit(
        &mut self,
        context: &Context,
        handle: Handle,
        priority: Priority,
        plan: Plan,
    ) -> Result<Job, Skip> {
        let Context { status_table, now, .. } = *context;
        let transfers = plan.flows.iter().map(|flow| {
            let (from, to) = (status_table.status(flow.from).location, status_table.status(flow.to).location);
            (Transfer { from, to: Some(to), urgent: priority == Priority::LastCopy }, flow.bytes)
        });
        let has_capacity = |disk: &DiskNumber| self.has_capacity(context, *disk, priority);
        let disks = plan.disks();
        if !disks.iter().all(has_capacity) || !transfers.clone().all(|(it, _)| self.budget.allows(&it, now)) {
            // A failed disk may give nothing however often it is tried, so its chunks hold up no others. The next scan
            // queues them again.
            let has_failed = disks.iter().any(|disk| status_table.status(*disk).has_failed);
            return Err(if has_failed { Skip::Dequeue } else { Skip::Wait });
        }
        let mut spread_over = Duration::ZERO;
        for (transfer, bytes) in transfers {
            self.budget.spend(&transfer, bytes, now);
            spread_over = spread_over.max(self.budget.duration_of(&transfer, bytes).min(COPY_PACING_MAX));
        }
        if priority >= Priority::Rebalance {
            self.is_conversions_turn = priority == Priority::Rebalance;
        }
        self.running.insert(handle);
        disks.iter().for_each(|disk| *self.jobs_by_disk.entry(*disk).or_default() += 1);
        let failures = self.retries.get(&handle).map_or(0, |retry| retry.failures);
        Ok(Job { handle, row: plan.row, work: plan.work, spread_over, priority, failures, disks })
    }

    /// Whether a disk may take part in one more job.
    fn has_capacity(&self, context: &Context, disk: DiskNumber, priority: Priority) -> bool {
        let ahead = if priority == Priority::LastCopy { 0 } else { self.demands.load_of(disk) };
        ahead + self.jobs_on(disk) < context.config.copies_per_disk_max
    }

    fn jobs_on(&self, disk: DiskNumber) -> u32 {
        self.jobs_by_disk.get(&disk).copied().unwrap_or(0)
    }
}

/// Returns whether the find is new, and has been kept.
fn note_find<T: PartialEq>(finds: &mut BTreeMap<Handle, Vec<T>>, handle: Handle, find: T) -> bool {
    let known = finds.entry(handle).or_default();
    if known.contains(&find) {
        return false;
    }
    known.push(find);
    if finds.len() > FINDS_KEPT_MAX {
        finds.pop_last();
    }
    finds.contains_key(&handle)
}
