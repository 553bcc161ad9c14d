//! Taking, listing and removing snapshots (T13). [`Client::at_snapshot`] reads one.

use protocol::level::Added;
use protocol::messages::namespace::{Entry, Opened};
use protocol::messages::snapshots::{
    CreateSnapshot, ENTRIES_PER_PAGE, ListSnapshotFiles, ListSnapshots, OpenInSnapshot, RemoveSnapshot,
    SnapshotInfo,
};
use protocol::{FilePath, Nonce};

use crate::{Client, Error};

impl Client {
    /// Takes a snapshot of a file, or of all the files beneath a directory. It copies nothing, and appends go on meanwhile.
    ///
    /// The snapshot has every record that was acknowledged before this call, and perhaps some later ones. It then stays as
    /// it is until it is removed, whether its files are appended to, trimmed, renamed or removed.
    ///
    /// # Errors
    ///
    /// [`Error::Invalid`] if the name is taken or a limit is reached, [`Error::Unavailable`] while one of the files has a lease
    /// that can't be sealed, and [`Error::Unknown`] if the snapshot may or may not have been taken.
    pub async fn create_snapshot(&self, path: &str, name: &str) -> Result<SnapshotInfo, Error> {
        let (node, nonce) = (self.stat(path).await?.id, Nonce(runtime::random()));
        self.send_change(&CreateSnapshot {
            added: Added,
            nonce,
            path: path.parse()?,
            node,
            name: name.to_owned(),
        })
        .await
    }

    /// Lists the snapshots that were taken of `path` or of anything beneath it, by path and then by age.
    pub async fn list_snapshots(&self, path: &str) -> Result<Vec<SnapshotInfo>, Error> {
        let within: FilePath = path.parse()?;
        let page_after = |last: Option<&SnapshotInfo>| ListSnapshots {
            added: Added,
            within: within.clone(),
            after: last.map(|it| (it.path.clone(), it.id)),
        };
        self.list_all_pages(page_after).await
    }

    /// Lists the files that were at `path` or beneath it when a snapshot was taken, in order of path. The snapshot may be of
    /// a directory above `path`.
    pub async fn list_snapshot_files(&self, path: &str, name: &str) -> Result<Vec<(FilePath, Entry)>, Error> {
        let path: FilePath = path.parse()?;
        let page_after = |last: Option<&(FilePath, Entry)>| {
            let after = last.map(|(_, entry)| entry.id).unwrap_or_default();
            ListSnapshotFiles { added: Added, path: path.clone(), name: name.to_owned(), after }
        };
        let files = self.list_all_pages(page_after).await?;
        // One snapshot's files have consecutive ids, which shows if another took the name between two pages.
        if !files.is_sorted_by(|(_, first), (_, second)| first.id + 1 == second.id) {
            return Err(Error::Unavailable(format!(
                "the snapshot {name} was replaced while it was listed; try again"
            )));
        }
        Ok(files)
    }

    /// Removes the snapshot that was taken of `path` under this name. The records that only it kept are deleted, for good.
    pub async fn remove_snapshot(&self, path: &str, name: &str) -> Result<(), Error> {
        self.remove_snapshot_exactly(&self.find_snapshot(path, name).await?).await
    }

    /// Like [`remove_snapshot`](Self::remove_snapshot), but a later snapshot that has taken the name is left alone (S20).
    pub async fn remove_snapshot_exactly(&self, snapshot: &SnapshotInfo) -> Result<(), Error> {
        self.send_change(&RemoveSnapshot { added: Added, path: snapshot.path.clone(), id: snapshot.id }).await
    }

    /// Describes the snapshot that was taken of `path` under this name.
    pub async fn find_snapshot(&self, path: &str, name: &str) -> Result<SnapshotInfo, Error> {
        let (snapshots, path): (_, FilePath) = (self.list_snapshots(path).await?, path.parse()?);
        let missing =
            || Error::Invalid(format!("{path} has no snapshot named {name}; see `tallyfs snapshot list`"));
        snapshots.into_iter().find(|it| it.path == path && it.name == name).ok_or_else(missing)
    }

    /// A client that shares this one's connections, and sees files as they were in the snapshots with this name. It can open, read,
    /// split and `stat` them, and can change nothing. With `None`, it sees them as they are now.
    ///
    /// For each path it uses the one such snapshot, of that path or of a directory above it. A `name` of `PATH/NAME` says which. A snapshot's cursors are its own,
    /// but any client can read its splits.
    pub fn at_snapshot<'a>(&self, name: impl Into<Option<&'a str>>) -> Self {
        Self { snapshot: name.into().map(Into::into), ..self.clone() }
    }

    pub(crate) fn refuse_in_snapshot(&self, participle: &str) -> Result<(), Error> {
        self.snapshot
            .as_ref()
            .map_or(Ok(()), |_| Err(Error::Invalid(format!("a snapshot can't be {participle}"))))
    }

    pub(crate) async fn open_in_snapshot(&self, path: FilePath, name: &str) -> Result<Opened, Error> {
        self.call(&OpenInSnapshot { added: Added, path, name: name.to_owned() }).await
    }

    /// A snapshot keeps only files, so this fails for a directory.
    pub(crate) async fn stat_in_snapshot(&self, path: FilePath, name: &str) -> Result<Entry, Error> {
        let request = ListSnapshotFiles {
            added: Added,
            path: path.clone(),
            name: name.to_owned(),
            after: Default::default(),
        };
        let found = self.call(&request).await?.into_iter().find(|(its_path, _)| *its_path == path);
        found.map(|(_, entry)| entry).ok_or_else(|| protocol::Refusal::IsADirectory(path).into())
    }

    async fn list_all_pages<T, R: protocol::Request<Reply = Vec<T>>>(
        &self,
        page_after: impl Fn(Option<&T>) -> R,
    ) -> Result<Vec<T>, Error> {
        let mut all = Vec::new();
        loop {
            let page = self.call(&page_after(all.last())).await?;
            let is_last = page.len() < ENTRIES_PER_PAGE;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }
}
