//! Proposing commands, and sharing the Raft log between the clients that want them.
//!
//! A command for a client's request waits in a [`FairQueue`], and is charged for its bytes and the time that it took to
//! apply. The commands of chunkservers, of operators and of the leader itself don't wait, so a seal is behind no more
//! than the few clients' commands that are in flight.

use std::sync::Arc;
use std::time::Duration;

use protocol::{Principal, Refusal, TokenId};
use rpc::{FairQueue, Turn};
use tokio::sync::oneshot;

use super::Leader;
use super::group_commit::Proposer;
use crate::catalog::{Answer, Command};

/// How many of clients' commands may be in flight. It is enough to fill the log's batches on a slow disk.
const IN_FLIGHT_MAX: usize = 512;
/// Those may be expected to take this long to apply, and as long again as the log takes to sync. Any less would leave the
/// leader idle during syncs, and any more would only be a queue for every other command and every read to wait in.
const BACKLOG_MIN: Duration = Duration::from_millis(1);
/// They may also take this part of the time that an entry now needs to commit, up to a limit. While failovers and repair
/// make that long, clients would otherwise get only a command or two through in each such time.
const COMMIT_TIME_DIVISOR: u32 = 4;
const COMMIT_TIME_MAX: Duration = Duration::from_millis(200);
/// A command that has waited this long for its turn is refused.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// A log that is fuller than this is growing faster than it is purged.
const LOG_PERCENT_NORMAL: u64 = 25;

pub fn new_queue() -> Arc<FairQueue> {
    FairQueue::new(IN_FLIGHT_MAX)
}

/// Backpressure from the log, which lets a slow follower or a slow snapshot catch up. It narrows to one command at a time
/// long before it stops, since that slows a flood and still serves a client that asks for little.
fn in_flight_max(log_percent: u64) -> usize {
    match log_percent {
        100.. => 0,
        _ => (IN_FLIGHT_MAX >> (log_percent.saturating_sub(LOG_PERCENT_NORMAL) / 2)).max(1),
    }
}

impl Leader {
    /// Commits a command, in the share of the client whose request is being answered, if there is one. Dropping the
    /// future withdraws it only if it is a client's, and is still waiting for its turn.
    pub async fn propose(self: &Arc<Self>, command: Command) -> Result<Answer, Refusal> {
        self.propose_then(command, |_| {}).await
    }

    /// Like [`propose`](Self::propose), and runs `then` once the command has committed or failed, even if the future has
    /// been dropped.
    pub async fn propose_then(
        self: &Arc<Self>,
        command: Command,
        then: impl FnOnce(&Self) + Send + 'static,
    ) -> Result<Answer, Refusal> {
        let (reply, answer) = oneshot::channel();
        let answer = async { self.during_epoch(answer).await.and_then(Result::ok) };
        let Some(principal) = rpc::current_principal() else {
            self.submit(command, None, None, move |leader, outcome| {
                then(leader);
                let _ = reply.send(outcome);
            });
            return answer.await.unwrap_or(Err(Refusal::InDoubt));
        };
        let leader = self.clone();
        // The request's own task may be waiting for a thread, and mustn't hold a turn meanwhile.
        self.spawn(async move {
            let mut reply = reply;
            let turn = tokio::select! {
                biased;
                turn = leader.proposal_turn(principal) => turn,
                () = reply.closed() => Err(Refusal::Unavailable("the change was withdrawn".to_owned())),
            };
            let when_done = move |leader: &Self, outcome| {
                then(leader);
                let _ = reply.send(outcome);
            };
            match turn {
                Ok(turn) => leader.submit(command, principal.token(), Some(turn), when_done),
                Err(refusal) => when_done(&leader, Err(refusal)),
            }
        });
        answer.await.unwrap_or(Err(Refusal::InDoubt))
    }

    /// Proposes a command without waiting or retrying, so it is only for those whose cause will be seen again.
    pub(super) fn propose_in_background(self: &Arc<Self>, command: Command) {
        self.submit(command, None, None, |_, _| {});
    }

    /// Has a command committed, in an entry that it shares if it can. `when_done` isn't run if the leader epoch ends first.
    pub(super) fn submit(
        self: &Arc<Self>,
        command: Command,
        token: Option<TokenId>,
        turn: Option<Turn>,
        when_done: impl FnOnce(&Self, Result<Answer, Refusal>) + Send + 'static,
    ) {
        if let Some(queue) = self.group_queue(&command) {
            let when_done =
                |leader: &Self, outcome: Result<(), _>| when_done(leader, outcome.map(|()| Answer::Done));
            return queue.push(command, Proposer { token, turn, when_done: Box::new(when_done) });
        }
        let leader = self.clone();
        self.spawn(async move {
            let committed = leader.commit(command, token).await;
            if let (Some(mut turn), Ok((_, cost))) = (turn, &committed) {
                turn.charge(*cost);
                leader.apply_backpressure();
            }
            when_done(&leader, committed.and_then(|(answer, _)| answer));
        });
    }

    /// Commits one entry, and follows its changes. Gives its answer, and how long it kept the log from other entries.
    pub(super) async fn commit(
        &self,
        command: Command,
        token: Option<TokenId>,
    ) -> Result<(Result<Answer, Refusal>, Duration), Refusal> {
        if !self.history_check.is_done() && self.read(|it| crate::migration::must_await_history(it, &command))
        {
            runtime::cover("a change to a migrated catalog waits for the check of the history");
            self.history_check.until_done().await;
        }
        let _under_way = self.proposals_under_way.subscribe();
        self.check_history()?;
        let proposed_at = runtime::now();
        let proposed =
            self.leadership.propose_with_cost(self.clock.stamp(command).authorised_by(token)).await;
        if matches!(proposed, Err(Refusal::InDoubt)) {
            // It may yet be applied unnoticed, so what is in memory can't be trusted to match the catalog.
            self.step_down();
        }
        let (outcome, cost) = proposed?;
        let began = runtime::now();
        *self.commit_time.lock() = (began - proposed_at).min(COMMIT_TIME_MAX);
        let follow = || outcome.changes.iter().for_each(|change| self.handle_change(change));
        if outcome.changes.len() > 1 {
            self.leases.gathering_calls(follow)
        } else {
            follow()
        }
        Ok((outcome.answer, cost + began.elapsed()))
    }

    async fn proposal_turn(&self, principal: Principal) -> Result<Turn, Refusal> {
        self.check_history()?;
        runtime::timeout(QUEUE_TIMEOUT, self.proposal_queue.turn(principal)).await.map_err(|_| {
            Refusal::Unavailable(format!(
                "the coordinators' log had no room for this change in {} s; try again",
                QUEUE_TIMEOUT.as_secs()
            ))
        })
    }

    /// Lets clients' commands through again when the log has been purged.
    pub(super) async fn watch_log(self: Arc<Self>) {
        loop {
            self.apply_backpressure();
            runtime::sleep(self.config.consensus.heartbeat_interval).await;
        }
    }

    pub(super) fn apply_backpressure(&self) {
        self.proposal_queue.set_turns_max(in_flight_max(self.consensus.log_percent()));
        let share = *self.commit_time.lock() / COMMIT_TIME_DIVISOR;
        self.proposal_queue.set_backlog_max(BACKLOG_MIN + self.consensus.sync_time().max(share));
    }
}
