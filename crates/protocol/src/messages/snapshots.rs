//! Client to coordinator: snapshots of files and directories (T13).
//!
//! Each file of a snapshot has a [`FileId`] of its own, which every request of a reader takes. It names a file that has no
//! leases and never changes, and whose chunks have the handles of the file that it was taken from.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::namespace::{Entry, Opened};
use crate::level::Added;
use crate::{FileId, FilePath, Nonce, Rights};

requests! {
    234: CreateSnapshot => SnapshotInfo, |it| Path(Rights::ADMIN, &it.path), waits CREATE_WAIT, once nonce;
    235: RemoveSnapshot => (), |it| Path(Rights::ADMIN, &it.path), repeatable "it names its snapshot by an id that is never reused";
    236: ListSnapshots => Vec<SnapshotInfo>, |it| Path(Rights::READ, &it.within), reads super::PATHS_BYTES;
    237: OpenInSnapshot => Opened, |it| Path(Rights::READ, &it.path), reads 0;
    238: ListSnapshotFiles => Vec<(FilePath, Entry)>, |it| Path(Rights::READ, &it.path), reads super::PATHS_BYTES;
}

/// How long the leader waits for a snapshot's records to be numbered.
pub const CREATE_WAIT: Duration = Duration::from_secs(8);
/// A page of either listing has this many entries, unless it is the last.
pub const ENTRIES_PER_PAGE: usize = 500;

/// Takes a snapshot of a file or a directory, with every record that was acknowledged before the request arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreateSnapshot {
    pub added: Added<1>,
    pub nonce: Nonce,
    pub path: FilePath,
    /// What the caller found at that path (S20).
    pub node: FileId,
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoveSnapshot {
    pub added: Added<1>,
    pub path: FilePath,
    pub id: FileId,
}

/// Lists the snapshots that were taken of `within` or of anything beneath it, by path and then by age.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSnapshots {
    pub added: Added<1>,
    pub within: FilePath,
    /// The path and the id of the previous page's last snapshot.
    pub after: Option<(FilePath, FileId)>,
}

/// Finds the file that was at `path`, in the nearest snapshot with this name of that path or of a directory above it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenInSnapshot {
    pub added: Added<1>,
    pub path: FilePath,
    pub name: String,
}

/// Lists the files that were at `path` or beneath it, in the same snapshot that [`OpenInSnapshot`] would find.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListSnapshotFiles {
    pub added: Added<1>,
    pub path: FilePath,
    pub name: String,
    /// The id of the previous page's last file, or 0.
    pub after: FileId,
}

/// A snapshot, as `create` and `list` describe it. The counts include duplicates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// Snapshots draw their ids from the same counter as files.
    pub id: FileId,
    /// Where its file or directory was when it was taken. A later rename doesn't change this.
    pub path: FilePath,
    /// No other snapshot of that path has this name.
    pub name: String,
    /// When it was taken, by the coordinator's clock.
    pub created: SystemTime,
    /// How many files it has.
    pub files: u64,
    /// How many records those store.
    pub records: u64,
    /// What one replica of those records takes on disk.
    pub stored_bytes: u64,
    /// The part of that which has since been trimmed or purged, and is kept only for snapshots. Other snapshots may hold
    /// the same bytes.
    pub held_bytes: u64,
}
