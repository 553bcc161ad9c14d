//! One term as leader: proposals, ReadIndex rounds, CheckQuorum and leadership transfer.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::{ClientWriteError, ForwardReason};
use openraft::impls::ProgressResponder;
use openraft::{EntryPayload, Precondition, ReadPolicy};
use protocol::wire::encode_at;
use protocol::{Addr, Refusal};
use runtime::Instant;
use tokio::sync::{Notify, SetOnce, oneshot, watch};

use crate::member::Member;
use crate::member_revisions::MemberRevisions;
use crate::membership::{MemberIds, Membership};
use crate::messages::RequestVote;
use crate::peers::Peers;
use crate::raft::{Command, LiveState, Raft};
use crate::raft_types::{Ballot, LoggedMembership, RaftId, Vote};
use crate::stalls::Stalls;
use crate::{MAX_COMMAND_BYTES, StateMachine};

/// Entries are replicated in batches, so one can't be timed alone. This is 100 MB/s.
const REPLICATION_TIME_PER_BYTE: Duration = Duration::from_nanos(10);

/// The right to lead for one term. Once lost it stays lost, even if this member leads again.
#[derive(Clone)]
pub struct Leadership<M: StateMachine>(pub(crate) Arc<Term<M>>);

pub(crate) struct Term<M: StateMachine> {
    pub ballot: Ballot,
    pub raft: Raft<M>,
    pub peers: Arc<Peers>,
    pub state: Arc<LiveState<M>>,
    _relies_on_machine: Arc<()>,
    lost: SetOnce<()>,
    round_wanted: Notify,
    rounds_begun: AtomicU64,
    rounds_confirmed: watch::Sender<u64>,
    /// Held across the steps of one change to the membership.
    pub changing_membership: tokio::sync::Mutex<MemberRevisions>,
    /// See [`Leadership::take_last_renewal`].
    pub last_round_before: parking_lot::Mutex<Option<Instant>>,
    pub stalls: parking_lot::Mutex<Stalls>,
    /// The changes to the membership that have been committed, and are waiting for witnesses.
    pub unwitnessed_changes: watch::Sender<Vec<oneshot::Sender<()>>>,
}

impl<M: StateMachine> Leadership<M> {
    /// Commits a command in this term or not at all, and applies it. Concurrent ones commit in any order.
    ///
    /// `NotLeader` means that it certainly wasn't logged. `InDoubt` means that a later leader may yet commit it.
    pub async fn propose(&self, command: M::Command) -> Result<M::Outcome, Refusal> {
        let (outcome, _) = self.propose_with_cost(command).await?;
        self.save_commit_index().await;
        Ok(outcome)
    }

    /// Waits until this member's disk says that what has been applied is committed, so that its directory will never give
    /// way to another history (S17). A slow or hung disk mustn't hold up the cluster, and isn't waited for.
    pub async fn save_commit_index(&self) {
        let peers = &self.0.peers;
        drop(runtime::timeout(peers.config.heartbeat_interval, peers.log.sync()).await);
    }

    /// Like [`propose`](Self::propose), but it doesn't wait to [save the commit index](Self::save_commit_index). It also
    /// gives how long the command kept the log from other commands.
    pub async fn propose_with_cost(&self, command: M::Command) -> Result<(M::Outcome, Duration), Refusal> {
        let term = &self.0;
        let level = term.state.live.read().machine.level();
        let command = Bytes::from(encode_at(level, &command).inspect_err(|_| {
            runtime::cover("a command needs a newer level");
            tracing::error!("a command wasn't proposed, since it needs a newer level than the cluster's");
        })?);
        if command.len() > MAX_COMMAND_BYTES {
            return Err(Refusal::Invalid(format!(
                "a change of {} bytes is too large to commit",
                command.len()
            )));
        }
        while !self.is_lost() {
            term.check_disks()?;
            let (responder, outcome) = ProgressResponder::complete_only();
            let write = term
                .raft
                .write(Command(level, command.clone()))
                .responder(responder)
                .with_leader(term.ballot);
            let writing = async { write.await.ok().and(outcome.await.ok()) };
            match term.unless_lost(writing).await.flatten() {
                Some(Ok(applied)) => {
                    term.check_disks().map_err(|_| Refusal::InDoubt)?;
                    let (outcome, apply_time): (_, Duration) =
                        *applied.data.downcast().expect("a command has an outcome");
                    return Ok((outcome, apply_time + REPLICATION_TIME_PER_BYTE * command.len() as u32));
                }
                // A quorum is slow to reply, or a leadership transfer is under way. Retry until that passes or the term
                // ends.
                Some(Err(ClientWriteError::ForwardToLeader(refused)))
                    if refused.reason != ForwardReason::NotLeader =>
                {
                    term.unless_lost(term.pause()).await;
                }
                Some(Err(ClientWriteError::ForwardToLeader(_))) => break,
                Some(Err(_)) | None => return Err(Refusal::InDoubt),
            }
        }
        Err(term.not_leader())
    }

    /// Raft's ReadIndex. Returns once a quorum has confirmed this term in a round begun after the call, and everything
    /// committed before the call is applied. One round serves all who are waiting.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.0.confirm().await.and_then(|()| self.check_disks())
    }

    /// Like [`confirm`](Self::confirm), but waits up to `delay` for another caller to begin a round, so as to share it.
    pub async fn confirm_batched(&self, delay: Duration) -> Result<(), Refusal> {
        let term = &self.0;
        let needed = term.next_round();
        if let Ok(confirmed) = runtime::timeout(delay, term.confirmed(needed)).await {
            return confirmed.and_then(|()| self.check_disks());
        }
        if term.next_round() == needed {
            term.round_wanted.notify_one();
        }
        term.confirmed(needed).await.and_then(|()| self.check_disks())
    }

    pub(crate) fn check_disks(&self) -> Result<(), Refusal> {
        self.0.check_disks()
    }

    /// The members that are running, and that this leader's log has not reached for several seconds.
    pub fn stalled_members(&self) -> Vec<protocol::Addr> {
        let members = self.0.peers.log.membership().into_iter().flat_map(|logged| logged.membership.members);
        let stalls = self.0.stalls.lock();
        members.filter(|(id, _)| stalls.is_stalled(*id)).map(|(_, addr)| addr).collect()
    }

    pub async fn lost(&self) {
        self.0.lost.wait().await;
    }

    pub fn is_lost(&self) -> bool {
        self.0.lost.initialized()
    }
}

impl<M: StateMachine> Term<M> {
    /// Fails while what is applied may be on too few disks (S18). The term goes on, so as to take in more voters, but it
    /// confirms no command and no read. An operator who has accepted a loss has asked for the survivors to go on.
    pub fn check_disks(&self) -> Result<(), Refusal> {
        let (live, gone) = (self.state.live.read(), self.peers.gone.lock());
        let holders = self.peers.disks_with_proxied_entries(self.ballot);
        let has_enough =
            live.meta.membership.as_ref().is_none_or(|LoggedMembership { membership, .. }| {
                membership.has_enough_disks(&gone)
                    && holders.is_none_or(|disks| disks >= membership.disks_per_change_min())
            });
        if has_enough || !self.peers.loss_accepted.lock().is_empty() {
            return Ok(());
        }
        Err(Refusal::Unavailable(
            "too few coordinators have caught up to put a change on three disks; start another, or use `tallyfs \
             member remove` on those that won't be replaced"
                .to_owned(),
        ))
    }

    /// A ReadIndex round alone, which is enough for a change to the membership.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        let needed = self.next_round();
        self.round_wanted.notify_one();
        self.confirmed(needed).await
    }

    pub async fn unless_lost<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            _ = self.lost.wait() => None,
        }
    }

    fn next_round(&self) -> u64 {
        self.rounds_begun.load(Ordering::SeqCst) + 1
    }

    async fn confirmed(&self, needed: u64) -> Result<(), Refusal> {
        let mut confirmed = self.rounds_confirmed.subscribe();
        let waiting = async { drop(confirmed.wait_for(|round| *round >= needed).await) };
        self.unless_lost(waiting).await.ok_or_else(|| self.not_leader())
    }

    fn not_leader(&self) -> Refusal {
        Refusal::NotLeader { leader: self.peers.leader(), members: self.peers.addrs() }
    }

    async fn pause(&self) {
        runtime::sleep(self.peers.config.heartbeat_interval / 10).await;
    }

    async fn run_read_index_rounds(&self) -> Infallible {
        loop {
            self.round_wanted.notified().await;
            let round = self.rounds_begun.fetch_add(1, Ordering::SeqCst) + 1;
            self.peers.renewals.note_confirmation();
            let is_ours = |read: openraft::raft::linearizable_read::ReadLogId<_>| {
                self.ballot == Ballot::from(*read.committed_leader_id())
            };
            while !self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok_and(is_ours) {
                self.pause().await;
            }
            self.rounds_confirmed.send_replace(round);
        }
    }

    /// Commits a membership, provided that `current` is still the latest.
    pub async fn replace_membership(
        &self,
        current: &LoggedMembership,
        new: Membership,
    ) -> Result<(), Refusal> {
        let conditions = [
            Precondition::CommittedLeaderId { committed_leader_id: self.ballot.into() },
            Precondition::LastMembershipLogId { last_membership_log_id: Some(current.since.into()) },
        ];
        let changing = self.raft.append_membership(new.into(), EntryPayload::Blank, conditions);
        self.unless_lost(changing).await.and_then(Result::ok).map(drop).ok_or(Refusal::InDoubt)
    }

    /// Returns when openraft no longer leads under this ballot.
    async fn deposed(&self) {
        let mut changes = self.raft.server_metrics();
        while elected(&self.raft) == Some(self.ballot) && changes.changed().await.is_ok() {}
    }

    /// Raft's CheckQuorum. Returns when no quorum has answered for too long. openraft by itself would go on calling
    /// itself leader.
    async fn quorum_lost(&self) {
        let config = &self.peers.config;
        let mut answered = runtime::now();
        while answered.elapsed() < config.check_quorum_timeout {
            runtime::sleep(config.heartbeat_interval).await;
            let metrics = self.raft.metrics();
            let metrics = metrics.borrow_watched();
            if metrics.membership_config.voter_ids().eq([self.peers.me]) {
                answered = runtime::now();
            } else if let Some(at) = metrics.last_quorum_acked {
                answered = answered.max(Instant::from(at.into_inner()));
            }
        }
    }

    /// Asks `successor` to take over, and gives it time to end this term.
    async fn transfer_to(&self, successor: RaftId) {
        drop(self.raft.trigger().transfer_leader(successor).await);
        let _ = runtime::timeout(self.peers.config.check_quorum_timeout, self.lost.wait()).await;
    }

    /// Ends the term, by voting for a higher ballot that has no candidate.
    async fn step_down(&self) {
        let (vote, transfer_from) =
            (self.ballot.end_of_term(), Some(Vote { ballot: self.ballot, won: true }));
        while elected(&self.raft) == Some(self.ballot) {
            let vote_request =
                RequestVote { is_pre_vote: false, vote, last: self.peers.log.last(), transfer_from };
            drop(self.raft.vote(vote_request.into()).await);
            self.pause().await;
        }
    }
}

/// Marks a term as lost, however the leading ends.
struct LostOnDrop<M: StateMachine>(Arc<Term<M>>);

impl<M: StateMachine> Drop for LostOnDrop<M> {
    fn drop(&mut self) {
        let _ = self.0.lost.set(());
    }
}

fn elected<M: StateMachine>(raft: &Raft<M>) -> Option<Ballot> {
    let metrics = raft.server_metrics();
    let metrics = metrics.borrow_watched();
    let Vote { ballot, won } = metrics.vote.into();
    (metrics.state.is_leader() && won && ballot.candidate == metrics.id).then_some(ballot)
}

impl<M: StateMachine> Member<M> {
    pub async fn lead_when_elected(&self, raft: &Raft<M>) -> Infallible {
        let mut changes = raft.server_metrics();
        loop {
            match elected(raft) {
                Some(ballot) => self.lead(raft, ballot).await,
                None if changes.changed().await.is_ok() => {}
                None => return std::future::pending().await,
            }
        }
    }

    async fn lead(&self, raft: &Raft<M>, ballot: Ballot) {
        let term = Arc::new(Term {
            ballot,
            raft: raft.clone(),
            peers: self.peers.clone(),
            state: self.state.clone(),
            _relies_on_machine: self.state.relied_on.clone(),
            lost: SetOnce::new(),
            round_wanted: Notify::new(),
            rounds_begun: AtomicU64::new(0),
            rounds_confirmed: watch::Sender::new(0),
            last_round_before: self
                .peers
                .renewals
                .last_round_before(ballot, self.peers.me, &self.peers.log)
                .into(),
            stalls: Default::default(),
            changing_membership: MemberRevisions::new(self.peers.log.membership()).into(),
            unwitnessed_changes: watch::Sender::default(),
        });
        let lost_on_drop = LostOnDrop(term.clone());
        let serving = async {
            let is_caught_up = || self.state.live.read().meta.last.is_some_and(|last| last.ballot == ballot);
            let mut applied = self.state.applied.subscribe();
            while !is_caught_up() {
                applied.changed().await.expect("the member holds the sender");
            }
            tracing::info!(term = ballot.term, "this coordinator now leads");
            self.leadership.send_replace(Some(Leadership(term.clone())));
            self.reconcile_membership(&term).await
        };
        tokio::select! {
            biased;
            () = term.deposed() => {}
            () = term.quorum_lost() => {
                runtime::cover("a leader is cut off from its quorum");
                tracing::warn!(term = ballot.term, "this coordinator can't reach a quorum, and stops leading");
            }
            never = term.run_read_index_rounds() => match never {},
            never = self.step_down_if_starved(&term) => match never {},
            never = serving => match never {},
        }
        drop(lost_on_drop);
        self.peers.candidacy.lock().note_leader(runtime::now());
        self.leadership.send_replace(None);
        term.step_down().await;
    }

    /// Transfers leadership to the most up-to-date of the voters that are answering.
    pub async fn step_down(&self, only_to: Option<&Addr>) {
        let Some(Leadership(term)) = self.leadership() else { return };
        let Some(LoggedMembership { membership, .. }) = self.peers.log.membership() else { return };
        let mut voters: MemberIds = membership.voters();
        voters.retain(|id| only_to.is_none_or(|addr| membership.id_at(addr) == Some(*id)));
        let followers = self.followers(&term).into_iter().filter(|(id, follower)| {
            voters.contains(id)
                && follower.answered.is_some_and(|at| at.elapsed() < self.config().election_timeout_min)
        });
        let Some((successor, _)) = followers.max_by_key(|(_, follower)| follower.matched) else { return };
        term.transfer_to(successor).await;
    }

    /// Transfers leadership to a voter that the caller has just heard from, however old its last heartbeat is.
    pub async fn step_down_for(&self, successor: &Addr) {
        let Some(Leadership(term)) = self.leadership() else { return };
        let Some(LoggedMembership { membership, .. }) = self.peers.log.membership() else { return };
        if let Some(successor) = membership.id_at(successor).filter(|id| membership.is_voter(*id)) {
            term.transfer_to(successor).await;
        }
    }
}
