//! Following a leader that may belong to another history (S17). That can happen only after every member has restarted,
//! since all of them may then be on old images.
//!
//! A member that knows a committed entry to be at stake stops. One that can't know keeps a copy of its directory, and
//! follows. It may itself be the one old image, whose last entries were never committed, and that needs no operator.

use protocol::Refusal;

use crate::member::Member;
use crate::messages::{AppendEntries, InstallSnapshotEnd};
use crate::raft_types::{EntryId, Vote};
use crate::restart_recovery::SKIPPED_TERMS;
use crate::{StartError, StateMachine};

impl<M: StateMachine> Member<M> {
    /// Returns once Raft may be given these entries.
    pub async fn check_entries(&self, append: &AppendEntries) -> Result<(), Refusal> {
        let theirs = || append.entries.iter().map(|entry| entry.id).chain(append.previous);
        self.stop_if_lacked_by(append.vote, theirs().chain(append.committed))?;
        self.keep_copy_if(append.vote, |_| theirs().any(|id| self.peers.log.conflicts_with(id))).await
    }

    /// Returns once Raft may be given this snapshot.
    pub async fn check_snapshot(&self, end: &InstallSnapshotEnd) -> Result<(), Refusal> {
        let (log, history) = (&self.peers.log, &end.commit_history);
        let theirs = || history.iter().copied().chain(end.meta.last);
        self.stop_if_lacked_by(end.vote, theirs())?;
        let may_replace = |last| may_lack(history, last) || theirs().any(|id| log.conflicts_with(id));
        self.keep_copy_if(end.vote, may_replace).await?;
        if log.would_follow(end.vote) {
            log.adopt_commit_history(history).await;
        }
        Ok(())
    }

    fn stop_if_lacked_by(&self, leader: Vote, theirs: impl Iterator<Item = EntryId>) -> Result<(), Refusal> {
        if self.peers.log.is_lacked_by(leader, theirs) {
            drop(self.failure.set(StartError::Diverged { dir: self.options.dir.clone() }));
        }
        self.failure.get().map_or(Ok(()), |failure| Err(Refusal::Unavailable(failure.to_string())))
    }

    /// Copies the directory aside if all the members have restarted since its last entry, and `may_replace` that entry.
    async fn keep_copy_if(
        &self,
        leader: Vote,
        may_replace: impl FnOnce(EntryId) -> bool,
    ) -> Result<(), Refusal> {
        let log = &self.peers.log;
        let is_before_leap =
            |last: &EntryId| leader.ballot.term.saturating_sub(last.ballot.term) >= SKIPPED_TERMS.start;
        let last =
            log.last().filter(is_before_leap).filter(|last| log.would_follow(leader) && may_replace(*last));
        if last.is_none() {
            return Ok(());
        }
        let disk = self.disk()?;
        let mut kept_through = disk.kept_through.lock().await;
        if *kept_through >= last {
            return Ok(());
        }
        let snapshots = disk.snapshots.clone();
        let copying = runtime::on_disk_thread(async move { snapshots.copy_directory_aside().await });
        let kept_in = copying.await.map_err(|error| {
            drop(self.failure.set(self.stopped_by(format!("can't keep a copy of its directory: {error}"))));
            Refusal::DiskFailed(error.to_string())
        })?;
        *kept_through = last;
        runtime::cover("a coordinator keeps a copy of entries that may have been committed");
        tracing::error!(
            kept_in = %kept_in.display(),
            "all the coordinators have restarted, and their leader may lack this one's last changes; if they were \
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
