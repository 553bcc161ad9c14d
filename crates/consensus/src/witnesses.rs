//! What consensus knows of witnesses: the nodes outside Raft that remember how far the log went, and so can show that the
//! members have lost some of it (S18, S19). The crate's caller talks to them.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use protocol::{ClusterId, LogIndex, Refusal};
use runtime::Instant;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::leadership::Term;
use crate::member::Member;
use crate::peers::Peers;
use crate::raft::LiveState;
use crate::raft_types::Ballot;
use crate::restart_recovery::has_leapt;
use crate::status::MemberStatuses;
use crate::{Leadership, StateMachine};

/// A change that no witness has saved must be on this many members, or on all. Any three of five then include two of them.
const HOLDERS_WITHOUT_WITNESS: usize = 4;

/// What the witnesses have told a member since it last had a leader.
#[derive(Clone, Copy)]
pub struct WitnessReports {
    first_heard: Instant,
    newest: LogIndex,
}

/// Whether the newest leader that a member has heard from had checked its history with the witnesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryVerdict {
    ballot: Ballot,
    is_checked: bool,
}

impl Peers {
    /// A verdict doesn't outlast a leap of the term, since the next leader may have been elected by members on old images.
    pub fn is_history_checked(&self) -> bool {
        let ballot = self.log.vote().map(|vote| vote.ballot).unwrap_or_default();
        let verdict = self.history_verdict.lock();
        verdict.is_checked && !has_leapt(verdict.ballot, ballot)
    }

    /// Takes on what the others know, so that a member that is elected just after its own restart needn't check again.
    pub fn adopt_history_verdict(&self, cluster: ClusterId, statuses: &MemberStatuses) {
        for member in statuses.within(cluster).filter(|member| member.vote.is_some()) {
            self.set_history_checked(member.history_verdict.ballot, member.history_verdict.is_checked);
        }
    }

    pub fn set_history_checked(&self, ballot: Ballot, is_checked: bool) {
        let mut verdict = self.history_verdict.lock();
        if ballot >= verdict.ballot {
            *verdict = HistoryVerdict { ballot, is_checked };
        }
    }
}

impl<M: StateMachine> Member<M> {
    pub fn note_witness_report(&self, index: LogIndex) {
        let mut reports = self.witness_reports.lock();
        let reports = reports.get_or_insert(WitnessReports { first_heard: runtime::now(), newest: index });
        reports.newest = reports.newest.max(index);
    }

    /// The newest index of the Raft log that a witness knows of. It is `None` until they have had `time` to say, and always
    /// if the cluster has no witnesses.
    pub async fn witnessed_index(&self, time: Duration) -> Option<u64> {
        let reports = *self.witness_reports.lock();
        let reports = reports.filter(|it| it.first_heard.elapsed() >= time)?;
        Some(reports.newest.0.saturating_sub(self.witness_offset().await?))
    }

    /// The [`StateMachine::witness_offset`] after the last entry that this member knows to be committed. Raft applies
    /// nothing until restart recovery is over, so this replays the log on a clone of the machine.
    pub async fn witness_offset(&self) -> Option<u64> {
        let committed = self.peers.log.commit_history().last()?.index;
        if let Some((_, offset)) = self.replayed_offset.lock().filter(|(index, _)| *index == committed) {
            return offset;
        }
        let applied = self.state.live.read().clone();
        let first = applied.meta.last.map_or(0, |last| last.index + 1);
        let entries = self.peers.log.entries(first..=committed, u64::MAX);
        if entries.first().is_some_and(|entry| entry.id.index != first) {
            // A snapshot is being installed, so there is a leader.
            return None;
        }
        let replaying = runtime::on_disk_thread(async move {
            let clone = LiveState::new(applied);
            entries.into_iter().try_for_each(|entry| clone.apply(entry).map(drop)).ok()?;
            clone.live.into_inner().machine.witness_offset()
        });
        let offset = replaying.await;
        *self.replayed_offset.lock() = Some((committed, offset));
        offset
    }

    /// Makes an operator's change to the membership under the rules for any other change: it waits for the check of the
    /// history, and is confirmed only once it has witnesses.
    pub async fn change_with_witnesses(
        &self,
        change: impl Future<Output = Result<(), Refusal>>,
    ) -> Result<(), Refusal> {
        let Leadership(term) = self.leadership().ok_or_else(|| self.not_leader())?;
        if self.state.live.read().machine.witness_offset().is_none() {
            return change.await;
        }
        // A leader with too few disks serves no witness, and a change of members is the way out of that.
        if term.check_disks().is_ok() && !self.peers.is_history_checked() {
            return Err(Refusal::NotYet(
                "the coordinators may have lost history, so their members can't be changed; start the chunkservers, and \
                 see `tallyfs status`"
                    .to_owned(),
            ));
        }
        change.await?;
        let witnessing = runtime::timeout(self.config().reply_lifetime, term.ask_for_witnesses());
        witnessing.await.ok().flatten().ok_or(Refusal::InDoubt)
    }
}

impl<M: StateMachine> Term<M> {
    async fn ask_for_witnesses(&self) -> Option<()> {
        let (done, witnessed) = oneshot::channel();
        self.unwitnessed_changes.send_modify(|waiting| {
            waiting.retain(|done| !done.is_closed());
            waiting.push(done);
        });
        self.unless_lost(witnessed).await?.ok()
    }
}

impl<M: StateMachine> Leadership<M> {
    /// See [`Consensus::is_history_checked`](crate::Consensus::is_history_checked).
    pub fn set_history_checked(&self, is_checked: bool) {
        self.0.peers.set_history_checked(self.0.ballot, is_checked);
    }

    /// Waits for changes to the membership that have been committed. Each is confirmed to its operator when the caller
    /// answers that it has witnesses.
    pub async fn unwitnessed_member_changes(&self) -> Vec<oneshot::Sender<()>> {
        let changes = &self.0.unwitnessed_changes;
        drop(changes.subscribe().wait_for(|waiting| !waiting.is_empty()).await);
        changes.send_replace(Vec::new())
    }

    /// Waits until all that has been applied is on so many members that it can be confirmed with no witness.
    pub async fn until_widely_replicated(&self) {
        let term = &self.0;
        let applied = term.state.live.read().meta.last.map(|last| last.index);
        let mut metrics = term.raft.metrics();
        loop {
            let gone = term.peers.gone.lock().clone();
            let followers = metrics.borrow_watched().replication.clone().unwrap_or_default();
            let holders = followers.into_iter().filter(|(id, matched)| {
                // What Raft has for a gone member was acknowledged by its proxies.
                matched.map(|last| last.index) >= applied && !gone.contains(id)
            });
            if holders.count() >= HOLDERS_WITHOUT_WITNESS.min(term.peers.addrs().len()) {
                return;
            }
            if metrics.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }
}
