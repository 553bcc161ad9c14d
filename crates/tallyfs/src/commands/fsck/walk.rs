//! Finding the ids of all the files beneath a path, while they may be being renamed.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use client::{Client, Error};
use protocol::{ChunkSize, FileId, FilePath};

pub struct FoundFile {
    pub id: FileId,
    /// Where it was last seen.
    pub path: FilePath,
    pub chunk_size: ChunkSize,
}

/// Returns the files in order of path.
///
/// A rename can take a file from a directory that has yet to be listed to one that has been. So the walk is made twice,
/// and again for as long as it finds a file that was missed. Ids rise, which tells those from files that are new.
pub async fn files_at(client: &Client, top: &FilePath) -> Result<Vec<FoundFile>> {
    let mut walker = Walker { client, paths: BTreeMap::new(), chunk_size: None };
    let entry = client.stat(top.as_str()).await?;
    if entry.file.is_some() {
        walker.note(entry.id, top.clone()).await?;
    } else {
        walker.walk(top).await?;
        let mut lowest_new = walker.walk(top).await?;
        let newest = walker.paths.keys().next_back().copied();
        while lowest_new.is_some() && lowest_new <= newest {
            lowest_new = walker.walk(top).await?;
        }
    }
    let Walker { paths, chunk_size, .. } = walker;
    let found = |(id, path)| Some(FoundFile { id, path, chunk_size: chunk_size? });
    let files: Option<Vec<_>> = paths.into_iter().map(found).collect();
    let mut files = files.context("every file was moved as soon as it was listed; try again")?;
    files.sort_by(|a, b| a.path.names().cmp(b.path.names()));
    Ok(files)
}

struct Walker<'a> {
    client: &'a Client,
    paths: BTreeMap<FileId, FilePath>,
    chunk_size: Option<ChunkSize>,
}

impl Walker<'_> {
    /// Returns the lowest id among the files that no earlier walk found.
    async fn walk(&mut self, top: &FilePath) -> Result<Option<FileId>> {
        let (mut unvisited, mut new) = (vec![top.clone()], Vec::new());
        while let Some(directory) = unvisited.pop() {
            let entries = match self.client.list(directory.as_str()).await {
                Err(Error::NotFound(_) | Error::NotADirectory(_)) if directory != *top => continue,
                entries => entries?,
            };
            for entry in entries {
                let path = directory.join(&entry.name)?;
                if entry.file.is_none() {
                    unvisited.push(path);
                } else if self.note(entry.id, path).await? {
                    new.push(entry.id);
                }
            }
        }
        Ok(new.into_iter().min())
    }

    /// Returns whether the file is new. The chunk size is the cluster's, so any file that opens can give it.
    async fn note(&mut self, id: FileId, path: FilePath) -> Result<bool> {
        if self.chunk_size.is_none() {
            self.chunk_size = match self.client.open(path.as_str(), false).await {
                Err(Error::NotFound(_) | Error::IsADirectory(_)) => None,
                opened => Some(opened?.chunk_size),
            };
        }
        Ok(self.paths.insert(id, path).is_none())
    }
}
