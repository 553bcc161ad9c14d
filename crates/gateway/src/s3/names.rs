//! The files and directories that a listing covers, and how its later pages know that those are the same.

use client::{Client, Error, Listed};
use protocol::messages::namespace::List;
use protocol::{FileId, FilePath, Fingerprint};

use super::key::stem;

/// Every page lists them all again.
const FILES_MAX: usize = 100_000;

pub struct Name {
    /// What a file's keys begin with, or a directory's common prefix.
    pub text: String,
    pub id: FileId,
    /// `None` for a directory.
    pub file: Option<Listed>,
}

/// Stands for the names of a listing's first page. A rename between pages could hide a file, or show it twice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seen {
    /// Anything with a higher id has come since.
    pub newest: FileId,
    pub hash: u64,
}

impl Seen {
    pub fn of(names: &[Name]) -> Self {
        let hash = Fingerprint::of_parts(names.iter().map(|name| name.text.as_bytes()));
        Self {
            newest: names.iter().map(|name| name.id).max().unwrap_or_default(),
            hash: u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer")),
        }
    }
}

/// The names that may have keys with this prefix, in order. With `is_shallow`, a directory stands for all that is beneath it.
pub async fn with_prefix(client: &Client, prefix: &str, is_shallow: bool) -> Result<Vec<Name>, Error> {
    let Ok(directory) = format!("/{}", &prefix[..prefix.rfind('/').map_or(0, |at| at + 1)]).parse() else {
        return Ok(Vec::new());
    };
    let mut names = match beneath(client, &directory, is_shallow).await {
        Err(Error::NotFound(_) | Error::NotADirectory(_)) => Vec::new(),
        names => names?,
    };
    names.retain(|name| {
        name.text.starts_with(prefix) || (name.file.is_some() && prefix.starts_with(&name.text))
    });
    names.sort_by(|a, b| (&a.text, a.id).cmp(&(&b.text, b.id)));
    names.dedup_by(|a, b| a.text == b.text);
    Ok(names)
}

async fn beneath(client: &Client, directory: &FilePath, is_shallow: bool) -> Result<Vec<Name>, Error> {
    let of_file = |file: Listed| Name { text: stem(&file.path, file.id), id: file.id, file: Some(file) };
    let of_directory =
        |path: FilePath, id| Name { text: format!("{}/", &path.as_str()[1..]), id, file: None };
    // One page is of one moment. Several go by name, and so could miss a file that is renamed, which a listing by id can't.
    if is_shallow {
        let request = List { path: directory.clone(), after: None };
        let (page, chunk_size) = tokio::try_join!(client.call(&request), client.chunk_size())?;
        if !page.more {
            let names = page.entries.into_iter().map(|entry| {
                let (path, id) = (directory.join(&entry.name)?, entry.id);
                Ok(if entry.file.is_some() {
                    of_file(Listed { id, path, chunk_size })
                } else {
                    of_directory(path, id)
                })
            });
            return names.collect();
        }
    }
    let depth = directory.names().count();
    let names = client.list_tree(directory.as_str(), FILES_MAX).await?.into_iter().map(|file| {
        let inner =
            file.path.names().nth(depth).filter(|_| is_shallow && file.path.names().count() > depth + 1);
        Ok(match inner {
            Some(inner) => of_directory(directory.join(inner)?, file.id),
            None => of_file(file),
        })
    });
    names.collect()
}
