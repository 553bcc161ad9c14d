//! What is where in a disk's directory.

use std::path::{Path, PathBuf};

use protocol::{Handle, Version};

pub(crate) const LOCK: &str = "lock";
pub(crate) const IDENTITY: &str = "identity";
pub(crate) const RESERVE: &str = "reserve";
pub const CHUNKS: &str = "chunks";
pub(crate) const JOURNAL: &str = "journal";
pub const QUARANTINE: &str = "quarantine";

/// The journal's files: one being filled, one whose replicas are being synced, and room to fall behind.
pub(crate) const SEGMENTS: usize = 4;

/// Begins the name of a copy that isn't whole yet. It lies among the replicas, so one directory sync admits it.
pub const INCOMING: &str = "incoming-";

/// Begins the name of an empty file in the journal's directory, which says that a replay left a hole in a replica.
pub(crate) const HOLE: &str = "hole-";

/// A file in the journal's directory, which lists the replicas that a bad sector may have kept a replay from completing.
const INCOMPLETE: &str = "incomplete";

/// Begins the name of a segment in the journal's directory that a bad sector kept from being replayed whole.
pub(crate) const UNREPLAYED: &str = "unreplayed-";

pub fn identity_path(dir: &Path) -> PathBuf {
    dir.join(IDENTITY)
}

/// Where the disk at `dir` keeps a replica.
pub fn replica_path(dir: &Path, handle: Handle, version: Version) -> PathBuf {
    dir.join(CHUNKS).join(replica_name(handle, version))
}

/// The replica that a path is for, if it is one that [`replica_path`] gives.
pub fn replica_at(path: &Path) -> Option<(Handle, Version)> {
    path.parent().filter(|dir| dir.ends_with(CHUNKS))?;
    parse_replica_name(path.file_name()?.to_str()?)
}

/// Every file that the journal of the disk at `dir` may have.
pub fn segment_paths(dir: &Path) -> Vec<PathBuf> {
    (0..SEGMENTS).map(|number| segment_path(dir, number)).collect()
}

/// Whether a path is that of a segment which a bad sector kept from being replayed whole.
pub fn is_kept_segment(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(UNREPLAYED))
}

/// The file that lists the replicas which the kept segments are still to be replayed into.
pub fn incomplete_path(dir: &Path) -> PathBuf {
    dir.join(JOURNAL).join(INCOMPLETE)
}

pub(crate) fn segment_path(dir: &Path, number: usize) -> PathBuf {
    dir.join(JOURNAL).join(number.to_string())
}

pub(crate) fn replica_name(handle: Handle, version: Version) -> String {
    format!("{handle}.v{version}")
}

pub fn parse_replica_name(name: &str) -> Option<(Handle, Version)> {
    let (handle, version) = name.split_once(".v")?;
    let (handle, version) = (handle.parse().ok()?, Version(version.parse().ok()?));
    // "07" parses too, but isn't where we would look for it.
    (replica_name(handle, version) == name).then_some((handle, version))
}
