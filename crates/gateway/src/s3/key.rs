//! An object's key, `PATH.FILE-CHUNK-BYTES.txt`. Its numbers have fixed widths, so a file's keys sort as its chunks do.
//!
//! Objects lie beside their file's name and not beneath it, since Spark silently reads nothing from a directory of directories.

use std::fmt;

use client::objects::Object;
use protocol::{ChunkIndex, FileId, FilePath};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key {
    pub path: FilePath,
    pub file: FileId,
    pub index: ChunkIndex,
    /// It is 0 if the chunk is lost. Such a key can never be read, even if the chunk comes back.
    pub bytes: u64,
}

/// What all of a file's keys begin with.
pub fn stem(path: &FilePath, file: FileId) -> String {
    format!("{}.{:010}-", &path.as_str()[1..], file.0)
}

impl Key {
    /// Each object has one spelling.
    pub fn parse(text: &str) -> Option<Self> {
        let (path, numbers) = text.strip_suffix(".txt")?.rsplit_once('.')?;
        let [file, index, bytes] = Vec::from_iter(numbers.split('-'))[..] else { return None };
        let key = Self {
            path: format!("/{path}").parse().ok()?,
            file: FileId(file.parse().ok()?),
            index: ChunkIndex(index.parse().ok()?),
            bytes: bytes.parse().ok()?,
        };
        (key.to_string() == text).then_some(key)
    }

    /// A loss takes a byte, since engines don't open an empty object.
    pub fn size(&self) -> u64 {
        self.bytes.max(1)
    }

    /// It ends as that of an upload in parts does, so that no client takes it for an MD5.
    pub fn etag(&self, object: &Object) -> String {
        let hash = u128::from_be_bytes(
            *object.fingerprint(self.bytes).as_bytes().first_chunk().expect("it is longer"),
        );
        format!("\"{hash:032x}-1\"")
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{:010}-{:012}.txt", stem(&self.path, self.file), self.index.0, self.bytes)
    }
}
