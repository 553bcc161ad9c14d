//! Taking, listing, opening and removing users' snapshots (T13).

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use protocol::level::{Added, Feature};
use protocol::messages::namespace::{Entry, Opened};
use protocol::messages::numbers::AwaitNumbered;
use protocol::messages::snapshots::{
    CREATE_WAIT, CreateSnapshot, ListSnapshotFiles, ListSnapshots, OpenInSnapshot, RemoveSnapshot,
    SnapshotInfo,
};
use protocol::{FileId, FilePath, LeaseId, Refusal, TokenId};
use runtime::Instant;
use tokio::sync::Semaphore;

use super::Leader;
use super::changes::nonce_reused;
use super::previews::PRIMARIES_ASKED_AT_ONCE;
use crate::catalog::{Answer, AwaitedFiles, Catalog, Command};

impl Leader {
    pub async fn create_snapshot(
        self: Arc<Self>,
        request: CreateSnapshot,
        token: Option<TokenId>,
    ) -> Result<SnapshotInfo, Refusal> {
        let is_first_try = self.answer_to(request.nonce).is_none();
        if is_first_try && !self.read(|catalog| catalog.has(Feature::UnshadowedSnapshots)) {
            self.leadership.confirm().await?;
            self.read(Catalog::clone).check_snapshot_name_is_clear(&request)?;
        }
        let awaited = if is_first_try { Some(self.await_files(&request).await?) } else { None };
        let nonce = request.nonce;
        let command = match awaited {
            Some(awaited) => Command::CreateAwaitedSnapshot(Added, request, awaited),
            None => Command::CreateSnapshot(request),
        };
        let Answer::File(id) = self.propose_once(nonce, command.by(token)).await? else {
            return Err(nonce_reused());
        };
        let removed = || Refusal::Invalid("the snapshot was taken, and has already been removed".to_owned());
        self.read(Catalog::clone).snapshot_info(id).ok_or_else(removed)
    }

    /// Waits for the records of each file of the snapshot, including those that are moved in or undeleted meanwhile.
    async fn await_files(self: &Arc<Self>, request: &CreateSnapshot) -> Result<AwaitedFiles, Refusal> {
        let mut awaited =
            AwaitedFiles { files: BTreeSet::new(), newest_owed: self.read(Catalog::last_file_id) };
        let (deadline, turns) = (runtime::now() + CREATE_WAIT, Semaphore::new(PRIMARIES_ASKED_AT_ONCE));
        loop {
            // The log entry gives any refusal again, and remembers it for a late copy of the request (S22).
            let mut files = self.read(Catalog::clone).files_for_snapshot(request).unwrap_or_default();
            files.retain(|file| awaited.lack(*file));
            if files.is_empty() {
                return Ok(awaited);
            }
            let waits = files.into_iter().map(|file| self.number_all_acknowledged(file, &turns, deadline));
            awaited.files.extend(try_join_all(waits).await?.into_iter().flatten());
        }
    }

    /// Waits until each record that the file's leases have committed by now is in a run, and has any verdict. It gives the file, unless that has been
    /// removed meanwhile.
    async fn number_all_acknowledged(
        self: &Arc<Self>,
        file: FileId,
        turns: &Semaphore,
        deadline: Instant,
    ) -> Result<Option<FileId>, Refusal> {
        let version = self.read(|catalog| catalog.file(file).map(|it| it.version)).unwrap_or_default();
        let mut wanted = AwaitNumbered { added: Added, file, version, marks: Vec::new() };
        while runtime::now() < deadline {
            for lease in self.read(|catalog| leases_without_marks(catalog, &wanted)) {
                let _turn = turns.acquire().await;
                wanted
                    .marks
                    .extend(self.ask_commit_mark(lease, deadline).await.map(|mark| (lease.version, mark)));
            }
            match self.await_numbers(file, |catalog| catalog.end_if_numbered(&wanted)).await {
                Ok(None) => {}
                Ok(Some(_)) => return self.judge_windows_of(&wanted, deadline).await.map(|()| Some(file)),
                Err(Refusal::Removed) => return Ok(None),
                Err(refusal) => return Err(refusal),
            }
        }
        Err(Refusal::Unavailable(format!(
            "no snapshot was taken, since a lease of {} has yet to report or to be sealed; see `tallyfs status`, and try again",
            self.read(|catalog| catalog.path_of(file))
        )))
    }

    /// V3: a later loss of a first copy then leaves the snapshot in no doubt. Leases from before windows would all have to be
    /// read, so those are judged when a reader asks.
    async fn judge_windows_of(
        self: &Arc<Self>,
        wanted: &AwaitNumbered,
        deadline: Instant,
    ) -> Result<(), Refusal> {
        let &AwaitNumbered { file, version, .. } = wanted;
        for offsets in self.read(|catalog| catalog.committed_unjudged_marks(file, version)) {
            runtime::timeout_at(deadline, self.judge(file, offsets)).await.map_err(|_| {
                Refusal::Unavailable(format!(
                    "no snapshot was taken, since nobody can tell yet which of the resent records of {} are duplicates; see \
                     `tallyfs status`, and try again",
                    self.read(|catalog| catalog.path_of(file))
                ))
            })??;
        }
        Ok(())
    }

    pub async fn remove_snapshot(self: Arc<Self>, request: RemoveSnapshot) -> Result<(), Refusal> {
        self.propose_change(Command::RemoveSnapshot(request)).await.map(drop)
    }

    pub async fn list_snapshots(
        self: Arc<Self>,
        request: ListSnapshots,
    ) -> Result<Vec<SnapshotInfo>, Refusal> {
        self.query(move |catalog| catalog.list_snapshots(&request)).await
    }

    pub async fn open_in_snapshot(self: Arc<Self>, request: OpenInSnapshot) -> Result<Opened, Refusal> {
        self.read(|catalog| catalog.resolve_in_snapshot(&request.path, &request.name))
            .map(|pin| self.opened(pin))
    }

    pub async fn list_snapshot_files(
        self: Arc<Self>,
        request: ListSnapshotFiles,
    ) -> Result<Vec<(FilePath, Entry)>, Refusal> {
        self.query(move |catalog| catalog.list_snapshot_files(&request)).await?
    }
}

fn leases_without_marks(catalog: &Catalog, wanted: &AwaitNumbered) -> Vec<LeaseId> {
    let leases =
        catalog.leases_of(wanted.file).filter(|grant| grant.is_serving()).map(|grant| grant.lease.id);
    let has_mark = |lease: &LeaseId| wanted.marks.iter().any(|(version, _)| *version == lease.version);
    leases.filter(|lease| lease.version <= wanted.version && !has_mark(lease)).collect()
}
