//! Following a leader that may belong to another history (S17). That can happen only after a quorum has restarted,
//! since all of them may then be on old images.
//!
//! A member that knows a committed entry to be at stake stops. If the witnesses have shown its leader no loss, it first
//! sets its data aside, so that it rejoins at its next start. One that can't know keeps a copy of its directory, and
//! follows. It may itself be the one old image, whose last entries were never committed, so it doesn't wait for
//! an operator. The cluster's status has an alarm for as long as the copy is there.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use protocol::Refusal;

use crate::member::Member;
use crate::messages::{AppendEntries, AppendEntriesReply, InstallSnapshotEnd};
use crate::raft_types::{Ballot, EntryId, Vote};
use crate::restart_recovery::has_leapt;
use crate::{StartError, StateMachine};

const COPIES_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl<M: StateMachine> Member<M> {
    /// Returns `None` once Raft may be given these entries, or else the reply to them.
    pub async fn check_entries(&self, append: &AppendEntries) -> Result<Option<AppendEntriesReply>, Refusal> {
        let theirs = || append.entries.iter().map(|entry| entry.id).chain(append.previous);
        self.refuse_if_lacked_by(append.vote, theirs().chain(append.committed))?;
        let Some(last) = self.change_at_stake(append.vote, theirs()) else { return Ok(None) };
        if let Some(missing) = append.previous.filter(|id| self.replaces(*id, last)) {
            // Raft would truncate at once. This has the leader go back to where the logs part, which says more.
            return Ok(Some(AppendEntriesReply::Conflict { missing, hint: None }));
        }
        if theirs().any(|id| self.replaces(id, last)) {
            self.keep_copy(last).await?;
        }
        Ok(None)
    }

    /// Returns once Raft may be given this snapshot.
    pub async fn check_snapshot(&self, end: &InstallSnapshotEnd) -> Result<(), Refusal> {
        let (log, history) = (&self.peers.log, &end.commit_history);
        let theirs = || history.iter().copied().chain(end.meta.last);
        self.refuse_if_lacked_by(end.vote, theirs())?;
        if let Some(last) = self.change_at_stake(end.vote, theirs())
            && (may_lack(history, last) || theirs().any(|id| self.replaces(id, last)))
        {
            self.keep_copy(last).await?;
        }
        if log.would_follow(end.vote) {
            log.adopt_commit_history(history).await;
        }
        Ok(())
    }

    /// Keeps the status up to date with the copies in the directory, until an operator has taken them all away.
    pub async fn watch_copies(&self) -> Infallible {
        let Ok(disk) = self.disk() else { return std::future::pending().await };
        loop {
            if self.kept_copy.lock().is_none() {
                disk.directory.copy_seen.notified().await;
            }
            if let Ok(found) = disk.directory.find_copy().await {
                *self.kept_copy.lock() = found.map(|path| path.display().to_string());
            }
            runtime::sleep(COPIES_CHECK_INTERVAL).await;
        }
    }

    fn refuse_if_lacked_by(
        &self,
        leader: Vote,
        theirs: impl Iterator<Item = EntryId>,
    ) -> Result<(), Refusal> {
        if self.peers.log.is_lacked_by(leader, theirs) {
            let mut diverged_from = self.diverged_from.lock();
            diverged_from.take_if(|(ballot, _)| *ballot != leader.ballot);
            diverged_from.get_or_insert((leader.ballot, runtime::now()));
            if self.state.live.read().machine.witness_offset().is_none() {
                self.stop_as_diverged();
            }
        }
        if let Some(failure) = self.failure.get() {
            return Err(Refusal::Unavailable(failure.to_string()));
        }
        if self.must_give_way.initialized() || self.diverged_for(leader.ballot).is_some() {
            return Err(Refusal::Unavailable(
                "this coordinator holds committed changes that the leader lacks".to_owned(),
            ));
        }
        Ok(())
    }

    /// How long this leader has been known to lack committed entries.
    fn diverged_for(&self, leader: Ballot) -> Option<Duration> {
        self.diverged_from.lock().filter(|(ballot, _)| *ballot == leader).map(|(_, since)| since.elapsed())
    }

    /// Acts on the verdict of a leader that lacks committed entries, once the witnesses have had time to reach it. A change is
    /// confirmed only after it has been witnessed, so if they show no loss, the entries can be given up (S19).
    pub fn settle_divergence(&self, leader: Ballot, is_history_checked: bool) {
        let is_due = self.diverged_for(leader).is_some_and(|time| time >= self.config().divergence_timeout);
        if is_due && is_history_checked {
            let _ = self.must_give_way.set(());
        } else if is_due && !self.must_give_way.initialized() {
            self.stop_as_diverged();
        }
    }

    fn stop_as_diverged(&self) {
        drop(self.failure.set(StartError::Diverged { dir: self.options.dir.clone() }));
    }

    /// Leaves the directory blank but for a copy, whose path it returns. Raft has stopped, since it can't take back entries
    /// that it has applied.
    pub async fn give_way(&self) -> io::Result<PathBuf> {
        runtime::cover("a coordinator gives up committed entries that were never confirmed");
        let disk = self.disk().map_err(io::Error::other)?;
        let blanking = runtime::on_disk_thread(async move {
            let kept_in = disk.snapshots.copy_directory_aside().await?;
            disk.directory.make_blank().await.map(|()| kept_in)
        });
        blanking.await
    }

    /// This member's last change, if a leader whose log holds `theirs` may be of a history that never had it. That takes a
    /// restart of a quorum since. If an ordinary election came first, its winner had all that was committed.
    fn change_at_stake(&self, leader: Vote, mut theirs: impl Iterator<Item = EntryId>) -> Option<EntryId> {
        let last = self.peers.log.last_change()?;
        let is_successor = |id: EntryId| id.ballot > last.ballot && !has_leapt(last.ballot, id.ballot);
        (has_leapt(last.ballot, leader.ballot)
            && self.peers.log.would_follow(leader)
            && !theirs.any(is_successor))
        .then_some(last)
    }

    /// Whether `theirs` shows that its log lacks `ours`.
    fn replaces(&self, theirs: EntryId, ours: EntryId) -> bool {
        theirs.index <= ours.index && self.peers.log.conflicts_with(theirs)
    }

    /// Whether every member has been running since before `entry` was made. No disk has then gone back, so Raft replaces
    /// the entry only if it was never committed. The leap was that of a member which was slow to finish restarting.
    ///
    /// It isn't enough that this member has been running, since the others can restart and go on without it.
    async fn have_all_run_since(&self, entry: EntryId) -> bool {
        let Some(then) = self.recovery_poll.get() else { return false };
        if then.0.values().any(|member| member.last >= Some(entry))
            || self.addrs().iter().any(|addr| !then.0.contains_key(addr))
        {
            return false;
        }
        let others = || then.0.iter().filter(|(addr, _)| **addr != self.options.addr);
        let now = self.status_client.ask(others().map(|(addr, _)| addr.clone()).collect()).await;
        others().all(|(addr, then)| now.0.get(addr).is_some_and(|now| now.incarnation == then.incarnation))
    }

    /// Copies the directory aside, unless this process has made a copy that holds `last`, or can show that none is needed.
    async fn keep_copy(&self, last: EntryId) -> Result<(), Refusal> {
        let disk = self.disk()?;
        let mut kept_through = disk.kept_through.lock().await;
        if *kept_through >= Some(last) || self.have_all_run_since(last).await {
            return Ok(());
        }
        let snapshots = disk.snapshots.clone();
        let copying = runtime::on_disk_thread(async move { snapshots.copy_directory_aside().await });
        let kept_in = copying.await.map_err(|error| {
            drop(self.failure.set(self.stopped_by(format!("can't keep a copy of its directory: {error}"))));
            Refusal::DiskFailed(error.to_string())
        })?;
        *kept_through = Some(last);
        runtime::cover("a coordinator keeps a copy of entries that may have been committed");
        tracing::error!(
            kept_in = %kept_in.display(),
            "most or all coordinators have restarted, and their leader may lack this one's last changes; if they were \
             started on old images, those changes may have been confirmed, and `tallyfs restore` can read the copy \
             that has been kept; if not, remove the copy"
        );
        Ok(())
    }
}

/// Whether a log with this commit history has another entry in place of `entry`, or no longer knows what it had there.
fn may_lack(history: &[EntryId], entry: EntryId) -> bool {
    let is_covered = history.last().is_none_or(|last| last.index >= entry.index);
    is_covered
        && history.iter().rfind(|id| id.index <= entry.index).is_none_or(|id| id.ballot != entry.ballot)
}
