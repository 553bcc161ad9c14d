//! Starting copies, most needed first, as fast as the budgets allow.
//!
//! A survey's list is only a hint. Each chunk is judged again when its turn comes, so a server's return cancels
//! whatever hadn't begun, and nothing is lost with a leader but the copies that were under way.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::Handle;
use protocol::messages::orders::Pace;
use runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

use super::budget::{Budget, Flow};
use super::fleet::Fleet;
use super::need::{Condition, Need};
use super::plan::{self, Move};
use super::survey::Queues;
use super::{errands, reconcile};
use crate::catalog::{Catalog, DiskNumber, Row};
use crate::service::Leader;

/// A cycle looks at this many chunks, so that it is short even when every disk is busy.
const CHUNKS_PER_CYCLE: usize = 512;
const CYCLES_PER_TICK: u32 = 12;
/// However tight the budget, a copy isn't drawn out for longer, so that a new limit soon takes effect.
const LONGEST_SPREAD: Duration = Duration::from_secs(4);
const SETBACKS_KEPT: usize = 1 << 14;
/// A chunk whose copies keep failing waits up to this many times the usual time between tries.
const LONGEST_SETBACK: u32 = 8;

#[derive(Default)]
pub struct Work {
    queues: Queues,
    copying: FxHashSet<Handle>,
    copies_by_disk: FxHashMap<DiskNumber, u32>,
    setbacks: FxHashMap<Handle, Setback>,
    /// Why chunks were passed over, since the last survey and before it.
    stuck: [BTreeMap<String, u64>; 2],
}

struct Setback {
    failures: u32,
    retry_at: Instant,
    target: DiskNumber,
    reason: String,
}

struct Job {
    handle: Handle,
    row: Row,
    to: Move,
    sources: Vec<DiskNumber>,
    pace: Pace,
}

enum Step {
    Start(Job),
    /// Its disks or its budgets are busy.
    Wait,
    Reclassify(Need),
    Stuck(String),
    Forget,
}

/// All that one cycle goes by.
struct Cycle<'a> {
    leader: &'a Leader,
    catalog: &'a Catalog,
    fleet: &'a Fleet,
    budget: &'a mut Budget,
    now: Instant,
}

impl Work {
    pub fn begin_again(&mut self, queues: Queues) {
        if queues.iter().all(|queue| queue.is_empty()) {
            self.setbacks.clear();
            self.stuck = Default::default();
        }
        self.queues = queues;
        self.stuck = [BTreeMap::new(), std::mem::take(&mut self.stuck[0])];
    }

    pub fn is_copying(&self, handle: Handle) -> bool {
        self.copying.contains(&handle)
    }

    pub fn copies_under_way(&self) -> usize {
        self.copying.len()
    }

    /// Whether any chunk that lacks a replica is waiting its turn.
    pub fn is_pressing(&self) -> bool {
        self.queues[..=Need::Restore as usize].iter().any(|queue| !queue.is_empty())
    }

    pub fn stuck(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        self.stuck[usize::from(self.stuck[0].is_empty())].clone().into_iter()
    }

    /// Nothing starts while a chunk in greater need is waiting for a disk or for budget.
    fn choose_jobs(&mut self, cycle: &mut Cycle, may_tidy: bool) -> Vec<Job> {
        let mut jobs = Vec::new();
        for need in Need::ALL.into_iter().filter(|need| *need < Need::Spread || may_tidy) {
            for _ in 0..self.queues[need as usize].len().min(CHUNKS_PER_CYCLE) {
                if self.copying.len() >= cycle.leader.config.repair.copies_at_once
                    || !cycle.budget.allows_anything(need == Need::Rescue, cycle.now)
                {
                    return jobs;
                }
                let handle = self.queues[need as usize].pop_front().expect("they were counted");
                match self.consider(cycle, handle, need) {
                    Step::Start(job) => {
                        self.copying.insert(handle);
                        job.disks().for_each(|disk| *self.copies_by_disk.entry(disk).or_default() += 1);
                        jobs.push(job);
                    }
                    Step::Wait => self.queues[need as usize].push_back(handle),
                    Step::Reclassify(need) => self.queues[need as usize].push_back(handle),
                    Step::Stuck(reason) => *self.stuck[0].entry(reason).or_default() += 1,
                    Step::Forget => {}
                }
            }
            if !self.queues[need as usize].is_empty() {
                break;
            }
        }
        jobs
    }

    fn consider(&self, cycle: &mut Cycle, handle: Handle, queued_as: Need) -> Step {
        let Cycle { leader, catalog, fleet, now, .. } = *cycle;
        let Some(row) = catalog.row_of(handle).filter(|_| !self.is_copying(handle)) else {
            return Step::Forget;
        };
        let condition = Condition { fleet, handle, holders: row.holders };
        let need = match condition.need() {
            Some(need) if need != queued_as => return Step::Reclassify(need),
            None if queued_as != Need::Balance => return Step::Forget,
            _ => queued_as,
        };
        let setback = self.setbacks.get(&handle);
        if let Some(setback) = setback.filter(|setback| now < setback.retry_at) {
            return Step::Stuck(setback.reason.clone());
        }

        let copies = |disk| self.copies_by_disk.get(&disk).copied().unwrap_or(0);
        let has_slot = |disk| copies(disk) < leader.config.repair.copies_per_disk;
        let to = if need == Need::Balance {
            // One at a time, or a taker would be overfilled before the table showed it.
            match plan::find_move(catalog, &condition, row, |taker| copies(taker) == 0) {
                None if plan::find_move(catalog, &condition, row, |_| true).is_some() => return Step::Wait,
                None => return Step::Forget,
                found => found,
            }
        } else {
            plan::choose_move(catalog, &leader.registry.read(), &condition, need, setback.map(|it| it.target))
        };
        let Some(to) = to else { return Step::Stuck(errands::NO_TARGET.to_owned()) };

        let sources = plan::sources(&condition);
        let (from, into) = (fleet.site(sources[0]).place, fleet.site(to.target).place);
        let flow = Flow { from, to: Some(into), vital: need == Need::Rescue };
        if !has_slot(sources[0]) || !has_slot(to.target) || !cycle.budget.allows(&flow, now) {
            return Step::Wait;
        }
        let bytes = row.digest().length.into();
        cycle.budget.spend(&flow, bytes, now);
        let pace = Pace::SpreadOver(cycle.budget.time_for(&flow, bytes).min(LONGEST_SPREAD));
        Step::Start(Job { handle, row: *row, to, sources, pace })
    }

    fn finish(&mut self, job: &Job, outcome: Result<(), String>, retry_interval: Duration) {
        self.copying.remove(&job.handle);
        job.disks().for_each(|disk| *self.copies_by_disk.entry(disk).or_default() -= 1);
        let failures = self.setbacks.remove(&job.handle).map_or(0, |setback| setback.failures);
        let Err(reason) = outcome else {
            // It may need another.
            return self.queues[Need::Restore as usize].push_back(job.handle);
        };
        if self.setbacks.len() >= SETBACKS_KEPT {
            self.setbacks.clear();
        }
        let wait = (retry_interval / 8 * (1 << failures.min(16))).min(retry_interval * LONGEST_SETBACK);
        let setback = Setback {
            failures: failures + 1,
            retry_at: runtime::now() + wait,
            target: job.to.target,
            reason,
        };
        self.setbacks.insert(job.handle, setback);
    }
}

impl Job {
    fn disks(&self) -> impl Iterator<Item = DiskNumber> + use<> {
        [self.sources[0], self.to.target].into_iter()
    }

    async fn run(self, leader: Arc<Leader>) {
        let Self { handle, row, to, .. } = self;
        let outcome = errands::copy(&leader, handle, row.version, to, &self.sources, self.pace).await;
        if let (Ok(()), Some(replaced)) = (&outcome, to.instead_of) {
            reconcile::collect(&leader, replaced, &[handle]).await;
        }
        let outcome = outcome.map_err(|error| error.to_string());
        leader.repair.work.lock().finish(&self, outcome, leader.config.repair.retry_interval);
        leader.repair.work_changed.notify_one();
    }
}

pub async fn keep_dispatching(leader: Arc<Leader>) {
    let repair = &leader.repair;
    loop {
        if repair.work.lock().queues.iter().all(|queue| queue.is_empty()) {
            repair.work_changed.notified().await;
            continue;
        }
        let (catalog, fleet) = repair.glance(&leader);
        // A returning disk may have the very replica that a chunk would be copied for.
        let may_tidy = !repair.audits.lock().is_finding_replicas();
        let jobs = {
            let (mut work, mut budget) = (repair.work.lock(), repair.budget.lock());
            budget.limits = catalog.limits();
            let (leader, catalog, fleet, now) = (&*leader, &catalog, &*fleet, runtime::now());
            work.choose_jobs(&mut Cycle { leader, catalog, fleet, budget: &mut budget, now }, may_tidy)
        };
        drop(catalog);
        jobs.into_iter().for_each(|job| leader.spawn(job.run(leader.clone())));
        runtime::sleep(leader.config.repair.tick / CYCLES_PER_TICK).await;
    }
}
