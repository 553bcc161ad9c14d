//! The requests that name files and directories by path.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::namespace::{Entry, List, MakeDirectory, Open, Opened, Page, Remove, Rename, Stat};
use protocol::{FilePath, LeaseId, Nonce, Refusal, TokenId};

use super::Leader;
use crate::catalog::{Answer, Catalog, Command, Stage};

impl Leader {
    pub async fn open(
        self: Arc<Self>,
        Open { path, create }: Open,
        token: Option<TokenId>,
    ) -> Result<Opened, Refusal> {
        let file = match create {
            Some(nonce) => match self.propose(Command::Create(nonce, path).by(token)).await? {
                Answer::File(file) => file,
                _ => return Err(Refusal::Invalid("the nonce was used for another change".to_owned())),
            },
            None => {
                self.confirm().await?;
                self.read(|catalog| catalog.resolve_file(&path))?
            }
        };
        Ok(Opened { file, chunk_size: self.read(Catalog::chunk_size) })
    }

    pub async fn stat(self: Arc<Self>, Stat { path }: Stat) -> Result<Entry, Refusal> {
        self.confirm().await?;
        self.read(|catalog| catalog.stat(&path))
    }

    pub async fn list(self: Arc<Self>, list: List) -> Result<Page, Refusal> {
        self.confirm().await?;
        self.read(Catalog::clone).list(&list, self.config.entries_per_page)
    }

    pub async fn make_directory(
        self: Arc<Self>,
        MakeDirectory { nonce, path }: MakeDirectory,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.propose(Command::MakeDirectory(nonce, path).by(token)).await.map(drop)
    }

    pub async fn rename(self: Arc<Self>, rename: Rename, token: Option<TokenId>) -> Result<(), Refusal> {
        self.propose_once_and_await_lease_ends(rename.nonce, Command::Rename(rename).by(token)).await
    }

    pub async fn remove(self: Arc<Self>, remove: Remove, token: Option<TokenId>) -> Result<(), Refusal> {
        let path = remove.path.clone();
        let outcome = self
            .clone()
            .propose_once_and_await_lease_ends(remove.nonce, Command::Remove(remove).by(token))
            .await;
        if let Ok(()) | Err(Refusal::NotFound(_)) = outcome {
            // An earlier removal may have been given up on, and this caller will take the files to be gone (S3).
            self.wait_for_lease_ends(self.read(|catalog| leases_removed_from(catalog, &path))).await?;
        }
        outcome
    }

    /// Succeeds only once no file that the change removed can take another append (S3).
    async fn propose_once_and_await_lease_ends(
        self: Arc<Self>,
        nonce: Nonce,
        command: Command,
    ) -> Result<(), Refusal> {
        let answer = match self.read(|catalog| catalog.answer_to(nonce).cloned()) {
            Some(answer) => answer?,
            None => self.propose(command).await?,
        };
        let Answer::AwaitLeaseEnds(leases) = answer else { return Ok(()) };
        self.wait_for_lease_ends(leases).await
    }

    /// Waits until each of the leases is sealed or has expired.
    async fn wait_for_lease_ends(&self, leases: Vec<LeaseId>) -> Result<(), Refusal> {
        let waiting = async {
            for lease in leases {
                loop {
                    let changed = self.file_watchers.changed(lease.file);
                    if !self.read(|catalog| catalog.is_current(lease)) {
                        break;
                    }
                    changed.await;
                }
            }
        };
        // Callers don't expect this request to be held, so they hear well before they would give up on it.
        runtime::timeout(LONG_POLL / 2, waiting).await.map_err(|_| Refusal::InDoubt)
    }
}

/// The leases that may still be live, of files in the trash that were at `path` or under it.
fn leases_removed_from(catalog: &Catalog, path: &FilePath) -> Vec<LeaseId> {
    let was_within = |file| catalog.path_of(file).parse().is_ok_and(|was: FilePath| was.is_within(path));
    let ending = catalog.leases().filter(|grant| matches!(grant.stage, Stage::Ending { .. }));
    let ids = ending.map(|grant| grant.lease.id);
    ids.filter(|id| catalog.live_file(id.file).is_err() && was_within(id.file)).collect()
}
