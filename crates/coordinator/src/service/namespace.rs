//! The requests that name files and directories by path.

use std::sync::Arc;

use protocol::messages::LONG_POLL;
use protocol::messages::namespace::{
    Creation, DeparturePage, Entry, FilesPage, GetChunkSize, GetRemoval, List, ListDepartures, ListFiles,
    MakeDirectory, Open, Opened, Page, Removal, Remove, Rename, Stat,
};
use protocol::{ChunkSize, FileId, FilePath, Refusal, TokenId};

use super::changes::nonce_reused;
use super::{Leader, late_records};
use crate::catalog::{Answer, Catalog, Command};

impl Leader {
    pub async fn open(
        self: Arc<Self>,
        Open { path, create }: Open,
        token: Option<TokenId>,
    ) -> Result<Opened, Refusal> {
        let file = match create {
            Some(creation) => self.create(creation, path, token).await?,
            None => self.read(|catalog| match catalog.resolve_file(&path) {
                Err(Refusal::NotFound(path)) => {
                    Err(Refusal::NoFile { path, seen: catalog.log_position().index })
                }
                found => found,
            })?,
        };
        Ok(self.opened(file))
    }

    pub(super) fn opened(&self, file: FileId) -> Opened {
        let cluster = self.cluster();
        self.read(|catalog| {
            let found = catalog.file(file).or_else(|| catalog.readable_file(file).ok());
            let lost_through = found.map(|file| file.lost_through).unwrap_or_default();
            let amended = found.map(|file| file.amended()).unwrap_or_default().into();
            Opened { cluster, file, chunk_size: catalog.chunk_size(), lost_through, amended }
        })
    }

    /// When a file rotates, all of its writers find the new one missing at once. One of them proposes it, and the rest
    /// wait for that, or each file's creation would queue behind thousands of commands that change nothing. A creation that
    /// finds its file needs no log entry, since a late copy of it is refused for what its caller had seen (S22).
    async fn create(
        self: &Arc<Self>,
        creation: Creation,
        path: FilePath,
        token: Option<TokenId>,
    ) -> Result<FileId, Refusal> {
        let under_way = self.creations.get((token, path.clone()));
        let proposing = under_way.try_write().ok();
        if proposing.is_none() {
            drop(under_way.read().await);
        }
        if self.answer_to(creation.nonce).is_none()
            && let Ok(file) = self.read(|catalog| catalog.resolve_file(&path))
        {
            return Ok(file);
        }
        match self.propose_once(creation.nonce, Command::Create(creation, path).by(token)).await? {
            Answer::File(file) => Ok(file),
            _ => Err(nonce_reused()),
        }
    }

    pub async fn stat(self: Arc<Self>, Stat { path }: Stat) -> Result<Entry, Refusal> {
        self.read(|catalog| catalog.stat(&path))
    }

    pub async fn list(self: Arc<Self>, list: List) -> Result<Page, Refusal> {
        self.read(Catalog::clone).list(&list, self.config.entries_per_page)
    }

    pub async fn list_files(self: Arc<Self>, list: ListFiles) -> Result<FilesPage, Refusal> {
        let limit = self.config.entries_per_page;
        let mut page = self.query(move |catalog| catalog.list_files(&list, limit)).await??;
        let (catalog, registry) = self.catalog_and_registry();
        for (holder, late) in late_records::late_replicas(&catalog, &registry) {
            let file = late.handle.lease.file;
            let is_listed = page.files.binary_search_by_key(&file, |(id, _)| *id).is_ok();
            if is_listed && late_records::is_alarming(&catalog, late) {
                page.short_seals.insert(file, (late.handle.index, holder.addr));
            }
        }
        Ok(page)
    }

    pub async fn list_departures(self: Arc<Self>, list: ListDepartures) -> Result<DeparturePage, Refusal> {
        let cluster = self.cluster();
        if list.from.is_none() {
            return self.read(|catalog| catalog.list_departures(cluster, &list));
        }
        self.query(move |catalog| catalog.list_departures(cluster, &list)).await?
    }

    pub async fn get_removal(
        self: Arc<Self>,
        request: GetRemoval,
        token: Option<TokenId>,
    ) -> Result<Option<Removal>, Refusal> {
        let file = request.file;
        let asking = self.query(move |catalog| {
            let scope = token.map(|token| catalog.scope_of(token, catalog.now())).transpose()?;
            let removal = catalog.get_removal(&request, &scope.unwrap_or_else(protocol::FilePath::root))?;
            Ok::<_, Refusal>((removal, catalog.lease_list(file).ok()))
        });
        match asking.await?? {
            // It has only moved, and may keep its lease for minutes. A wide file has no end that one server could give.
            (Some(removal), Some(list)) if !removal.is_final => {
                if list.leases.iter().any(|lease| lease.concurrent.is_some()) {
                    return Ok(None);
                }
                Ok(Some(Removal { end: self.end_of_live_lease(file).await?, ..removal }))
            }
            (removal, _) => Ok(removal),
        }
    }

    pub async fn get_chunk_size(self: Arc<Self>, _: GetChunkSize) -> Result<ChunkSize, Refusal> {
        Ok(self.read(Catalog::chunk_size))
    }

    pub async fn make_directory(
        self: Arc<Self>,
        MakeDirectory { creation, path }: MakeDirectory,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.propose_once(creation.nonce, Command::MakeDirectory(creation, path).by(token)).await.map(drop)
    }

    pub async fn rename(self: Arc<Self>, rename: Rename, token: Option<TokenId>) -> Result<(), Refusal> {
        let replaced = rename.replace.map(|_| rename.to.clone());
        let Rename { nonce, node, .. } = rename;
        self.propose_unless_it_ends_topics(
            nonce,
            Command::Rename(rename.clone()),
            token,
            |catalog, is_topic| catalog.check_rename_ends_no_topic(&rename, is_topic),
        )
        .await?;
        self.end_kafka_sessions_under(node, nonce).await?;
        match replaced {
            Some(path) => self.until_removed_leases_end(&path).await,
            None => Ok(()),
        }
    }

    pub async fn remove(self: Arc<Self>, remove: Remove, token: Option<TokenId>) -> Result<(), Refusal> {
        let path = remove.path.clone();
        let command = Command::Remove(remove.clone());
        let outcome = self
            .propose_unless_it_ends_topics(remove.nonce, command, token, |catalog, is_topic| {
                catalog.check_removal_ends_no_topic(&remove, is_topic)
            })
            .await;
        // If nothing is there, an earlier removal may have been given up on, and this caller takes the files to be gone.
        if let Ok(_) | Err(Refusal::NotFound(_)) = outcome {
            self.until_removed_leases_end(&path).await?;
        }
        outcome
    }

    /// Succeeds only once no file that was removed from `path`, or from beneath it, can take another append (S3).
    async fn until_removed_leases_end(&self, path: &FilePath) -> Result<(), Refusal> {
        let leased_file = || self.read(|catalog| catalog.leased_file_removed_from(path));
        let waiting = async {
            while let Some(file) = leased_file() {
                let changed = self.file_watchers.changed(file);
                if leased_file() == Some(file) {
                    changed.await;
                }
            }
        };
        // Callers don't expect this request to be held, so they hear well before they would give up on it.
        runtime::timeout(LONG_POLL / 2, waiting).await.map_err(|_| Refusal::InDoubt)
    }
}
