//! Client to coordinator: files and directories by name.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::consumers::ConsumerName;
use crate::level::{Added, Hint, Since};
use crate::{
    Addr, ChunkIndex, ChunkSize, ClusterId, FileId, FilePath, LogIndex, Nonce, Offset, RecordNumber, Rights,
    Version,
};

requests! {
    100: Open => Opened, |it| Path(it.create.map_or(Rights::ANY, |_| Rights::APPEND), &it.path), once create, cancellable true;
    101: Stat => Entry, |it| Path(Rights::ANY, &it.path), reads 0;
    102: List => Page, |it| Path(Rights::READ, &it.path), reads super::PAGE_BYTES;
    103: MakeDirectory => (), |it| Path(Rights::APPEND, &it.path), once creation;
    104: Rename => (), |it| Move(&it.from, &it.to), once nonce;
    105: Remove => (), |it| Path(Rights::ADMIN, &it.path), once nonce;
    106: ListFiles => FilesPage, |it| Path(Rights::READ, &it.path), reads super::PATHS_BYTES;
    160: GetChunkSize => ChunkSize, |_| Somewhere(Rights::ANY), reads 0;
    161: ListDepartures => DeparturePage, |it| Path(Rights::READ, &it.path), reads super::PAGE_BYTES;
    162: GetRemoval => Option<Removal>, |_| Somewhere(Rights::READ), reads 0;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetChunkSize(pub Added<2>);

/// Finds a file's id, which is all that appenders and readers use from then on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    pub path: FilePath,
    /// Create the file, and the directories above it, if they are missing.
    pub create: Option<Creation>,
}

/// What keeps a creation that was held up on its way from bringing back a name that has been removed (S22).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    pub nonce: Nonce,
    /// The index of the caller's [`Revision`](super::changes::Revision). Nothing is made if anything has left the path,
    /// or a path above it, since then. The refusal is `Replaced`.
    pub seen: LogIndex,
}

impl Creation {
    /// A creation that is made whatever has become of its path, for a caller whose requests can't be late.
    pub fn regardless(nonce: Nonce) -> Self {
        Self { nonce, seen: LogIndex(u64::MAX) }
    }
}

/// What a client needs to append to a file or read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The cluster that has the file. Other clusters give out the same file ids.
    pub cluster: ClusterId,
    /// The file's id, which a rename doesn't change.
    pub file: FileId,
    /// The cluster's chunk size, which maps offsets to chunks.
    pub chunk_size: ChunkSize,
    /// It rises each time that the coordinators accept a loss of history (S19), which may drop acknowledged records.
    pub lost_through: Version,
    /// The version of the file's last [amendment](super::amendments::Amendment), or 0 if it has none.
    pub amended: Since<1, Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stat {
    pub path: FilePath,
}

/// A file or directory, as `stat` and `list` describe it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its id, which a rename doesn't change. Files and directories draw their ids from one counter.
    pub id: FileId,
    /// The last part of its path.
    pub name: String,
    /// When it was created, by the coordinator's clock.
    pub created: SystemTime,
    /// The file's size and state, or `None` for a directory.
    pub file: Option<FileInfo>,
    /// The space that it takes, with all that is beneath it. `None` until the cluster's upgrade is finalized, and in a snapshot.
    pub usage: crate::level::Hint<1, Option<super::quotas::Usage>>,
    /// It is a Kafka topic with `cleanup.policy=compact`, or is in one, and so keeps every record.
    pub is_compacted: crate::level::Hint<3, bool>,
}

/// A file's size and state. The counts include duplicates, and an open lease's data only as far as its last
/// heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileInfo {
    /// The file's id, which a rename doesn't change.
    pub id: FileId,
    /// The file's first offset. Everything before this has been trimmed.
    pub start: Offset,
    /// The offset after its last known record. Offsets can skip, so `end - start` is not its size.
    ///
    /// `None` if the file is wide there. Records may then be added below the highest one, so no offset is a place to
    /// resume from (W7).
    pub end: Option<Offset>,
    /// How many chunks it has.
    pub chunks: u64,
    /// How many records it stores.
    pub records: u64,
    /// The total length of those records as they were appended, with their keys and headers.
    pub payload_bytes: u64,
    /// What packing and compression have saved. See [`Self::stored_bytes`].
    pub saved_bytes: Since<1, i64>,
    /// How many leases it has. With none, it hasn't been appended to lately.
    pub width: u32,
    /// Some part that hasn't been trimmed was written under concurrent leases, so its offsets aren't in order of time.
    pub was_wide: bool,
    /// The bounds of its records' numbers. `None` until the cluster's upgrade is finalized and its old records have been numbered.
    pub numbers: crate::level::Hint<1, Option<super::numbers::FileNumbers>>,
    /// A lease has ended and isn't sealed yet, so the counts and `end` may lack any number of acknowledged records (S10).
    pub awaits_seal: crate::level::Hint<2, bool>,
}

impl FileInfo {
    /// What one replica of its records takes on disk, with the headers of their frames.
    pub fn stored_bytes(&self) -> u64 {
        stored_bytes(self.records, self.payload_bytes, *self.saved_bytes)
    }
}

/// What one copy of some records takes, given their totals as [`FileInfo`] has them.
pub fn stored_bytes(records: u64, payload_bytes: u64, saved_bytes: i64) -> u64 {
    let headers = records.wrapping_mul(crate::frame::HEADER_BYTES as u64);
    payload_bytes.wrapping_add(headers).wrapping_sub_signed(saved_bytes)
}

/// A directory's entries in order of name, a page at a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct List {
    pub path: FilePath,
    pub after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub entries: Vec<Entry>,
    pub more: bool,
}

/// The files at or beneath a path in order of id, a page at a time. A rename within that tree hides no file from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListFiles {
    pub path: FilePath,
    /// The id of what the caller found at `path`.
    pub node: FileId,
    pub from: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilesPage {
    pub files: Vec<(FileId, FilePath)>,
    /// Where to ask from next, unless this is the last page. An empty page need not be the last.
    pub next: Option<FileId>,
    pub chunk_size: ChunkSize,
    /// For each of these files whose seal has lost records that a disk has come back with, one such chunk and its server.
    pub short_seals: BTreeMap<FileId, (ChunkIndex, Addr)>,
}

/// The files that moves have taken from their paths beneath a directory, a page at a time. From level 3 a removal is a move
/// too, and a move's number is the index of its entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListDepartures {
    pub added: Added<2>,
    pub path: FilePath,
    /// With `None`, it lists nothing.
    pub from: Option<Departure>,
    /// Whose place each [`Removal`] is to give.
    pub consumer: Hint<3, Option<ConsumerName>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Departure {
    pub move_number: u64,
    pub file: FileId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeparturePage {
    pub cluster: ClusterId,
    pub departures: Vec<Departure>,
    /// Where to ask from next, unless this is the last page.
    pub next: Option<Departure>,
    /// The moves that are still remembered. No later one will have a number below its end.
    pub remembered: std::ops::Range<u64>,
    /// For each of the departures, the path that its file had until then.
    pub paths: Hint<3, Vec<FilePath>>,
    /// Those of the files that have been removed, by that move or a later one.
    pub removed: Hint<3, BTreeMap<FileId, Removal>>,
}

/// It also answers for a file that a move has taken beyond the caller's path. The answer is `None` for any other file, or if the
/// move was too long ago, or from a path that the caller may not read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRemoval {
    pub added: Added<3>,
    pub file: FileId,
    pub consumer: Option<ConsumerName>,
}

/// What a file had when it was removed. The cluster knows this even after a purge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub move_number: u64,
    /// The number after its last record. It may rise until it `is_final`, which takes the file's last seals. In a file that
    /// has only moved, it covers every record that has been acknowledged.
    pub end: RecordNumber,
    pub is_final: bool,
    /// The lowest number that the consumer hadn't committed, if the file had that consumer.
    pub place: Option<RecordNumber>,
}

impl Removal {
    /// Whether the file certainly had no record, or none from the place on.
    pub fn took_nothing(&self) -> bool {
        self.is_final && self.end <= self.place.unwrap_or_default()
    }

    /// Whether a seal may yet show that.
    pub fn is_undecided(&self) -> bool {
        !self.is_final && self.end <= self.place.unwrap_or_default()
    }
}

/// Makes a directory and those above it. It is no error if it is already there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MakeDirectory {
    pub creation: Creation,
    pub path: FilePath,
}

/// Moves a file or directory in one step. Appenders and readers follow a file to its new name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rename {
    pub nonce: Nonce,
    /// The index of the caller's [`Revision`](super::changes::Revision). It is refused if the node has moved since, even
    /// there and back, or if the retention rule at `to` has changed (S22).
    pub seen: LogIndex,
    pub from: FilePath,
    /// The id of what the caller found at `from`. Nothing else is moved (S20).
    pub node: FileId,
    pub to: FilePath,
    /// The file at `to` that may be replaced, just as if it had been removed.
    pub replace: Option<FileId>,
    /// Go ahead even if that ends a Kafka topic which is in use (K5).
    pub ends_topics: Hint<3, bool>,
}

/// Succeeds only once the lease of every file removed is sealed or has run out (S3). While that is
/// outstanding the answer is `InDoubt`, and the caller asks again with the same nonce.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remove {
    pub nonce: Nonce,
    /// The index of the caller's [`Revision`](super::changes::Revision). It is refused if the node has moved since, even
    /// to the trash and back (S22).
    pub seen: LogIndex,
    pub path: FilePath,
    /// The id of what the caller found at `path`. Nothing else is removed (S20). With `None` it found nothing, and only
    /// waits for the leases of an earlier removal.
    pub node: Option<FileId>,
    /// Remove a directory even if it isn't empty.
    pub recursive: bool,
    /// Go ahead even if that takes only some of a Kafka topic's partitions (K5).
    pub ends_topics: Hint<3, bool>,
}
