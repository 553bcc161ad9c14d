//! Finding the files at a path once, and going by their ids from then on, so that no rename can hide or swap one.

use futures::{StreamExt, TryStreamExt, stream};
use protocol::level::Added;
use protocol::messages::layout::Locate;
use protocol::messages::namespace::{DeparturePage, GetChunkSize, ListFiles, Opened};
use protocol::{ChunkIndex, ChunkSize, FileId, FilePath};
use serde::{Deserialize, Serialize};

use crate::file_set::Selection;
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

/// A file as a listing gives it.
#[derive(Clone, Debug)]
pub struct Listed {
    /// A rename doesn't change it.
    pub id: FileId,
    /// The path that it had then.
    pub path: FilePath,
    /// The cluster's.
    pub chunk_size: ChunkSize,
}

impl Client {
    /// The path itself if it is a file's, and otherwise the paths of all the files beneath it or that it matches, in order.
    pub async fn files_at(&self, path: &str) -> Result<Vec<String>, Error> {
        Ok(self.find_files(path).await?.into_iter().map(|file| file.path).collect())
    }

    #[doc(hidden)]
    pub async fn find_file(&self, path: &str) -> Result<FoundFile, Error> {
        Ok(FoundFile { path: path.to_owned(), opened: self.open(path, false).await? })
    }

    /// The file at `path`, or all that it selects as a directory or a pattern, in order of path. A file that stays beneath it is found once, however
    /// it is renamed meanwhile.
    #[doc(hidden)]
    pub async fn find_files(&self, path: &str) -> Result<Vec<FoundFile>, Error> {
        let selection = match self.find_file(path).await {
            Ok(found) => return Ok(vec![found]),
            Err(error) => Selection::instead_of(path, error)?,
        };
        let opening =
            stream::iter(selection.list(self).await?).map(|Listed { id, path, chunk_size }| async move {
                match self.open_for_reading(id, chunk_size).await {
                    // A live directory may lose a file at any time, but a snapshot is whole or gone.
                    Err(Error::Removed) if self.snapshot.is_none() => Ok(None),
                    opened => opened.map(|opened| Some(FoundFile { path: path.to_string(), opened })),
                }
            });
        let found: Vec<_> = opening.buffered(FILES_AT_ONCE).try_collect().await?;
        if found.contains(&None) {
            // If the directory itself has gone, the files that were opened before that are no answer.
            self.stat(selection.root.as_str()).await?;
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

    #[doc(hidden)]
    pub async fn chunk_size(&self) -> Result<ChunkSize, Error> {
        self.call(&GetChunkSize(Added)).await
    }

    /// All the files that have left a path or a pattern by the moves from `first_move` on. Ask after listing it, or a file that
    /// leaves in between is in neither answer.
    #[doc(hidden)]
    pub async fn list_departures(&self, path: &str, first_move: Option<u64>) -> Result<DeparturePage, Error> {
        let pattern = self.stat(path).await.err().map(|error| Selection::instead_of(path, error));
        let selection = match pattern {
            Some(Ok(pattern)) => pattern,
            None | Some(Err(Error::NotFound(_) | Error::NotADirectory(_))) => {
                Selection::beneath(path.parse()?)
            }
            Some(Err(error)) => return Err(error),
        };
        selection.departures(self, first_move, None).await
    }

    /// In order of path.
    pub(crate) async fn list_beneath(&self, path: &str) -> Result<Vec<Listed>, Error> {
        match &self.snapshot {
            Some(name) => self.list_pins(path, name).await,
            None => self.list_tree(path, usize::MAX).await,
        }
    }

    /// The same, whatever the snapshot. It is refused if there are more than `files_max`.
    #[doc(hidden)]
    pub async fn list_tree(&self, path: &str, files_max: usize) -> Result<Vec<Listed>, Error> {
        let mut request = ListFiles { path: path.parse()?, node: self.stat(path).await?.id, from: FileId(0) };
        let mut files = Vec::new();
        loop {
            let page = self.call(&request).await?;
            files.extend(page.files.into_iter().map(|(id, path)| Listed {
                id,
                path,
                chunk_size: page.chunk_size,
            }));
            if files.len() > files_max {
                return Err(Error::Invalid(format!(
                    "{path} has over {files_max} files beneath it; list a directory in it"
                )));
            }
            let Some(next) = page.next else { break };
            request.from = next;
        }
        files.sort_by(|a, b| a.path.names().cmp(b.path.names()));
        Ok(files)
    }

    async fn list_pins(&self, path: &str, name: &str) -> Result<Vec<Listed>, Error> {
        let pins = self.list_snapshot_files(path, name).await?;
        let chunk_size = self.chunk_size().await?;
        Ok(pins.into_iter().map(|(path, entry)| Listed { id: entry.id, path, chunk_size }).collect())
    }
}
