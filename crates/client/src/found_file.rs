//! Finding the files at a path once, and going by their ids from then on, so that no rename can hide or swap one.

use futures::{StreamExt, TryStreamExt, stream};
use protocol::level::Added;
use protocol::messages::layout::Locate;
use protocol::messages::namespace::{Departure, DeparturePage, ListDepartures, ListFiles, Opened};
use protocol::{ChunkIndex, ChunkSize, FileId, FilePath};
use serde::{Deserialize, Serialize};

use crate::{Client, Error};

/// How many of a directory's files are asked about at once.
pub(crate) const FILES_AT_ONCE: usize = 32;

/// A file that has been looked up for reading.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundFile {
    /// The path that it had then, which only labels it.
    pub path: String,
    /// What a reader needs of it.
    pub opened: Opened,
}

impl Client {
    /// The path itself if it is a file's, and otherwise the paths of all the files beneath it, in order.
    pub async fn files_at(&self, path: &str) -> Result<Vec<String>, Error> {
        Ok(self.find_files(path).await?.into_iter().map(|file| file.path).collect())
    }

    #[doc(hidden)]
    pub async fn find_file(&self, path: &str) -> Result<FoundFile, Error> {
        Ok(FoundFile { path: path.to_owned(), opened: self.open(path, false).await? })
    }

    /// The file at `path`, or all the files beneath it in order of path. A file that stays beneath it is found once, however
    /// it is renamed meanwhile.
    #[doc(hidden)]
    pub async fn find_files(&self, path: &str) -> Result<Vec<FoundFile>, Error> {
        match self.find_file(path).await {
            Err(Error::IsADirectory(_)) => {}
            found => return Ok(vec![found?]),
        }
        let listed = match &self.snapshot {
            Some(name) => self.list_pins(path, name).await?,
            None => self.list_tree(path).await?,
        };
        let opening = stream::iter(listed).map(|(id, path, chunk_size)| async move {
            match self.open_for_reading(id, chunk_size).await {
                // A live directory may lose a file at any time, but a snapshot is whole or gone.
                Err(Error::Removed) if self.snapshot.is_none() => Ok(None),
                opened => opened.map(|opened| Some(FoundFile { path: path.to_string(), opened })),
            }
        });
        let found: Vec<_> = opening.buffered(FILES_AT_ONCE).try_collect().await?;
        if found.contains(&None) {
            // If the directory itself has gone, the files that were opened before that are no answer.
            self.stat(path).await?;
        }
        Ok(found.into_iter().flatten().collect())
    }

    /// Opens a file by its id. The result lacks what only an appender needs.
    #[doc(hidden)]
    pub async fn open_for_reading(&self, file: FileId, chunk_size: ChunkSize) -> Result<Opened, Error> {
        let layout = self.call(&Locate { file, from: ChunkIndex(u32::MAX), limit: 1 }).await?;
        Ok(Opened {
            cluster: layout.cluster,
            file,
            chunk_size,
            lost_through: Default::default(),
            amended: layout.amended,
        })
    }

    /// The cluster's chunk size, for a caller that may read `path` and has found no file there.
    #[doc(hidden)]
    pub async fn chunk_size_at(&self, path: &str) -> Result<ChunkSize, Error> {
        let node = self.stat(path).await?.id;
        Ok(self.call(&ListFiles { path: path.parse()?, node, from: FileId(u64::MAX) }).await?.chunk_size)
    }

    /// All the files that have left `path` by the moves from `first_move` on. Ask after listing the path, or a file that leaves
    /// in between is in neither answer.
    #[doc(hidden)]
    pub async fn list_departures(&self, path: &str, first_move: Option<u64>) -> Result<DeparturePage, Error> {
        let from = first_move.map(|move_number| Departure { move_number, file: FileId(0) });
        let mut request = ListDepartures { added: Added, path: path.parse()?, from };
        let mut departures = Vec::new();
        loop {
            let mut page = self.call(&request).await?;
            departures.append(&mut page.departures);
            request.from = page.next;
            if page.next.is_none() {
                return Ok(DeparturePage { departures, ..page });
            }
        }
    }

    async fn list_tree(&self, path: &str) -> Result<Vec<(FileId, FilePath, ChunkSize)>, Error> {
        let mut request = ListFiles { path: path.parse()?, node: self.stat(path).await?.id, from: FileId(0) };
        let mut files = Vec::new();
        loop {
            let page = self.call(&request).await?;
            files.extend(page.files.into_iter().map(|(id, path)| (id, path, page.chunk_size)));
            let Some(next) = page.next else { break };
            request.from = next;
        }
        files.sort_by(|(_, a, _), (_, b, _)| a.names().cmp(b.names()));
        Ok(files)
    }

    async fn list_pins(&self, path: &str, name: &str) -> Result<Vec<(FileId, FilePath, ChunkSize)>, Error> {
        let pins = self.list_snapshot_files(path, name).await?;
        let Some((first, _)) = pins.first() else { return Ok(Vec::new()) };
        let chunk_size = self.open(first.as_str(), false).await?.chunk_size;
        Ok(pins.into_iter().map(|(path, entry)| (entry.id, path, chunk_size)).collect())
    }
}
