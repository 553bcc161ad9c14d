//! Putting all the commits and claims that are waiting into one log entry, with one such entry in flight (T11).
//!
//! However many consumers there are, a seal then waits behind at most one of their entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::consumers::{CLAIM_TIMEOUT, ClaimRange, CommitRange};
use protocol::{Principal, RecordNumber, Refusal};
use tokio::sync::{Notify, oneshot};

use super::pacing::Pacing;
use crate::catalog::{Answer, Catalog, Command, ConsumerStep};
use crate::service::Leader;

/// Keeps an entry under 100 kB, or 400 kB with the longest metadata, and its application under a millisecond or so.
const STEPS_PER_ENTRY: usize = 1024;
/// The runs of records that commits list add at most 160 kB to that.
const RUNS_PER_ENTRY: usize = 4096;

type Outcome = Result<Option<Range<RecordNumber>>, Refusal>;

struct Waiter {
    caller: Principal,
    step: ConsumerStep,
    reply: oneshot::Sender<Outcome>,
}

#[derive(Default)]
pub struct StepQueue {
    waiting: Mutex<Waiting>,
    has_waiters: Notify,
    pacing: Mutex<Pacing>,
    /// Told of a step that ends the wait between two entries.
    is_hurried: Notify,
}

impl StepQueue {
    fn next_entry(&self) -> Vec<Waiter> {
        let mut waiters = Vec::new();
        let mut runs = 0;
        while waiters.len() < STEPS_PER_ENTRY && runs < RUNS_PER_ENTRY {
            let Some(waiter) = self.waiting.lock().pop() else { break };
            if waiter.reply.is_closed() {
                continue;
            }
            if let ConsumerStep::Commit(commit) = &waiter.step {
                runs += commit.records.as_ref().map_or(0, |it| it.runs.len());
            }
            waiters.push(waiter);
        }
        waiters
    }
}

/// Callers take turns, so that one token's flood delays no other's commits.
#[derive(Default)]
struct Waiting {
    by_caller: BTreeMap<Principal, VecDeque<Waiter>>,
    turns: VecDeque<Principal>,
}

impl Waiting {
    fn push(&mut self, waiter: Waiter) {
        let line = self.by_caller.entry(waiter.caller).or_default();
        self.turns.extend(line.is_empty().then_some(waiter.caller));
        line.push_back(waiter);
    }

    fn pop(&mut self) -> Option<Waiter> {
        let caller = self.turns.pop_front()?;
        let mut line = self.by_caller.remove(&caller)?;
        let waiter = line.pop_front();
        if !line.is_empty() {
            self.by_caller.insert(caller, line);
            self.turns.push_back(caller);
        }
        waiter
    }
}

impl Leader {
    pub(super) async fn propose_step(&self, step: ConsumerStep, caller: Principal) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        let queue = &self.consumers.steps;
        let (ConsumerStep::Commit(CommitRange { consumer, .. })
        | ConsumerStep::Claim(ClaimRange { consumer, .. }, _)) = step;
        queue.waiting.lock().push(Waiter { caller, step, reply });
        queue.has_waiters.notify_one();
        if queue.pacing.lock().handle_step(consumer.id, runtime::now()) {
            queue.is_hurried.notify_one();
        }
        outcome.await.unwrap_or(Err(Refusal::InDoubt))
    }

    pub(in crate::service) async fn propose_consumer_steps(self: Arc<Self>) {
        let queue = &self.consumers.steps;
        let mut pruned = runtime::now();
        loop {
            if pruned.elapsed() >= CLAIM_TIMEOUT {
                pruned = runtime::now();
                self.consumers.deadlines.lock().prune(pruned);
            }
            while self.consensus.log_percent() >= 100 {
                runtime::sleep(self.config.consensus.heartbeat_interval).await;
            }
            let waiters = queue.next_entry();
            if waiters.is_empty() {
                queue.has_waiters.notified().await;
            } else {
                let (began, is_full) = (runtime::now(), waiters.len() == STEPS_PER_ENTRY);
                self.propose_entry(waiters).await;
                let next_at = began + queue.pacing.lock().interval();
                if runtime::now() < next_at && !is_full {
                    let _ = runtime::timeout_at(next_at, queue.is_hurried.notified()).await;
                }
            }
        }
    }

    async fn propose_entry(self: &Arc<Self>, mut waiters: Vec<Waiter>) {
        self.read(|catalog| self.assign_lapsed_claims(catalog, &mut waiters));
        let steps = waiters.iter().map(|it| (it.caller.token(), it.step.clone())).collect();
        let outcomes = match self.propose(Command::ConsumerSteps(Added, steps)).await {
            Ok(Answer::ConsumerSteps(_, outcomes)) => outcomes,
            Ok(other) => unreachable!("consumers' steps were answered with {other:?}"),
            Err(refusal) => vec![Err(refusal); waiters.len()],
        };
        let mut deadlines = self.consumers.deadlines.lock();
        for (Waiter { step, reply, .. }, outcome) in waiters.into_iter().zip(outcomes) {
            let has_range = matches!(outcome, Ok(Some(_)));
            let is_wanted = reply.send(outcome).is_ok();
            if let (ConsumerStep::Claim(request, _), true) = (step, has_range) {
                let is_wanted = is_wanted && !deadlines.was_released(request.claim);
                let deadline = if is_wanted { runtime::now() + CLAIM_TIMEOUT } else { runtime::now() };
                deadlines.set(request.consumer.id, request.claim, deadline);
                if let Some(rest) = request.claim_of_rest() {
                    deadlines.set(request.consumer.id, rest, runtime::now());
                }
            }
        }
    }

    /// Every claim in the catalog has its deadline by now, since no other entry of steps is in flight.
    fn assign_lapsed_claims(&self, catalog: &Catalog, waiters: &mut [Waiter]) {
        let mut deadlines = self.consumers.deadlines.lock();
        let mut lapsed_by_pool = BTreeMap::new();
        for waiter in waiters {
            if let ConsumerStep::Claim(request, lapsed) = &mut waiter.step
                && request.shorten_to.is_none()
                && let Ok(pool) = catalog.pool(request.consumer)
            {
                let id = request.consumer.id;
                let find = || deadlines.lapsed(id, pool.claims(), runtime::now()).into_iter();
                *lapsed = lapsed_by_pool.entry(id).or_insert_with(find).next();
                lapsed.inspect(|_| runtime::cover("a lapsed claim goes to another worker"));
            }
        }
    }
}
