//! Committing many leases' commands in one entry of the log.
//!
//! A server's death ends thousands of leases, and an entry costs Raft far more than a command costs the catalog. A command
//! never waits for company: an entry takes whatever has been queued when it is made.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::level::Added;
use protocol::{LeaseId, Refusal, TokenId};
use rpc::Turn;
use tokio::sync::{Notify, Semaphore};

use super::Leader;
use crate::catalog::{Answer, Command, Housekeeping};

/// The most that an entry's commands may [weigh](weight). That keeps the catalog locked for a few milliseconds.
const WEIGHT_MAX: usize = 1024;

/// Repair has a queue of its own, so that no failover waits behind it.
pub(super) struct GroupQueues {
    pub leases: GroupQueue,
    pub repair: GroupQueue,
}

impl Default for GroupQueues {
    /// Writers wait for the leases' entries. Repair's matter less than the time that they take from those.
    fn default() -> Self {
        let queue = |entries_in_flight_max| GroupQueue { entries_in_flight_max, ..GroupQueue::default() };
        Self { leases: queue(4), repair: queue(1) }
    }
}

#[derive(Default)]
pub(super) struct GroupQueue {
    /// Once this many entries are being committed, further commands wait, and so the next entry is larger.
    entries_in_flight_max: usize,
    waiting: Mutex<VecDeque<(Command, Proposer)>>,
    has_commands: Notify,
    /// For each lease whose end is waiting or being committed, the others who have asked for it since.
    repeated_ends: Mutex<BTreeMap<LeaseId, Vec<Callback>>>,
}

type Callback = Box<dyn FnOnce(&Leader, Result<(), Refusal>) + Send>;

pub(super) struct Proposer {
    pub token: Option<TokenId>,
    /// A client's turn at the log, which is charged for its share of the entry.
    pub turn: Option<Turn>,
    pub when_done: Callback,
}

/// How many leases and chunks a command has. Only those that may share an entry are counted properly.
fn weight(command: &Command) -> usize {
    match command {
        Command::Grant { terms: next, .. } | Command::Close { next, .. } => 1 + next.len(),
        Command::Release { progress, next } => 1 + progress.chunks.len() + next.len(),
        Command::Seal { decision, next, .. } => 1 + decision.chunks.len() + next.len(),
        Command::Housekeeping(Housekeeping::FinalizeSeal { rows, .. }) => 1 + rows.len(),
        Command::Housekeeping(Housekeeping::ChangeHolders(changes)) => 1 + changes.len(),
        Command::Housekeeping(Housekeeping::ChangePieces(_, changes)) => 1 + changes.len(),
        Command::ByToken(_, command) => weight(command),
        _ => 1,
    }
}

/// The lease that a command ends, if its outcome would be the same whoever had asked.
fn shared_end(command: &Command, token: Option<TokenId>) -> Option<LeaseId> {
    if let (Command::End { lease, .. }, None) = (command, token) { Some(*lease) } else { None }
}

impl GroupQueue {
    /// Both of the other replicas report a failure. A second entry for that would hold up the seal's for a whole sync.
    pub fn push(&self, command: Command, proposer: Proposer) {
        if let Some(lease) = shared_end(&command, proposer.token) {
            let mut repeated_ends = self.repeated_ends.lock();
            if let Some(others) = repeated_ends.get_mut(&lease) {
                return others.push(proposer.when_done);
            }
            repeated_ends.insert(lease, Vec::new());
        }
        self.waiting.lock().push_back((command, proposer));
        self.has_commands.notify_one();
    }

    /// Takes the oldest commands, but only one for each file (S19).
    fn take_group(&self) -> Vec<(Command, Proposer)> {
        let mut waiting = self.waiting.lock();
        let (mut group, mut deferred) = (Vec::new(), Vec::new());
        let mut files = BTreeSet::new();
        let mut total = 0;
        while let Some(next) = waiting.pop_front_if(|it| total == 0 || total + weight(&it.0) <= WEIGHT_MAX) {
            // Ending a lease raises no counter.
            let is_end = matches!(next.0, Command::End { .. });
            if is_end || next.0.leased_file().is_none_or(|file| files.insert(file)) {
                total += weight(&next.0);
                group.push(next);
            } else {
                deferred.push(next);
            }
        }
        deferred.into_iter().rev().for_each(|it| waiting.push_front(it));
        if !waiting.is_empty() {
            self.has_commands.notify_one();
        }
        group
    }
}

impl Leader {
    /// The queue for a command that may share its entry.
    pub(super) fn group_queue(&self, command: &Command) -> Option<&GroupQueue> {
        match command {
            Command::Housekeeping(
                Housekeeping::ChangeHolders(_)
                | Housekeeping::ChangePieces(..)
                | Housekeeping::FinalizeSeal { .. },
            ) => Some(&self.groups.repair),
            _ => command.leased_file().map(|_| &self.groups.leases),
        }
    }

    pub(super) async fn commit_groups(self: Arc<Self>, pick: fn(&GroupQueues) -> &GroupQueue) {
        let queue = pick(&self.groups);
        let in_flight = Arc::new(Semaphore::new(queue.entries_in_flight_max));
        loop {
            queue.has_commands.notified().await;
            let permit = in_flight.clone().acquire_owned().await;
            let group = queue.take_group();
            if !group.is_empty() {
                let leader = self.clone();
                self.spawn(async move {
                    leader.commit_group(pick(&leader.groups), group).await;
                    drop(permit);
                });
            }
        }
    }

    async fn commit_group(&self, queue: &GroupQueue, group: Vec<(Command, Proposer)>) {
        let count = group.len();
        if count > 1 {
            runtime::cover("several leases share an entry");
        }
        let (commands, proposers): (Vec<_>, Vec<_>) =
            group.into_iter().map(|(command, proposer)| ((proposer.token, command), proposer)).unzip();
        let ends = Vec::from_iter(commands.iter().map(|(token, command)| shared_end(command, *token)));
        let (outcomes, cost) = match self.commit(Command::Group(Added, commands), None).await {
            Ok((Ok(Answer::Group(_, outcomes)), cost)) => (outcomes, cost),
            Ok((other, _)) => unreachable!("a group was answered with {other:?}"),
            Err(refusal) => (vec![Err(refusal); count], Default::default()),
        };
        for ((Proposer { turn, when_done, .. }, outcome), end) in
            proposers.into_iter().zip(outcomes).zip(ends)
        {
            turn.into_iter().for_each(|mut turn| turn.charge(cost / count as u32));
            let others = end.and_then(|lease| queue.repeated_ends.lock().remove(&lease));
            others
                .into_iter()
                .flatten()
                .for_each(|other| other(self, outcome.clone().and(Err(Refusal::NoLease))));
            when_done(self, outcome);
        }
        self.apply_backpressure();
    }
}
