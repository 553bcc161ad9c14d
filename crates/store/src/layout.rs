//! What is where in a disk's directory.

use std::fmt;
use std::path::{Path, PathBuf};

use protocol::{Handle, Version};

pub(crate) const LOCK: &str = "lock";
pub(crate) const IDENTITY: &str = "identity";
pub(crate) const RESERVE: &str = "reserve";
pub(crate) const SCRUBBED: &str = "scrubbed";
pub const STAMP: &str = "stamp";
pub const CHUNKS: &str = "chunks";
pub const PIECES: &str = "pieces";
pub const LOG: &str = "log";
pub const QUARANTINE: &str = "quarantine";
pub(crate) const LENGTHS: &str = "lengths";
pub(crate) const DAMAGED: &str = "damaged";

/// Begins the name of a copy that isn't whole yet. It lies among the replicas, so one directory sync admits it.
pub const INCOMING: &str = "incoming-";
pub(crate) const SUMS: &str = "sums";
pub(crate) const OLD_SUMS: &str = "before";
pub(crate) const FREE: &str = "free";
/// Ends the name of a file in the pool.
pub(crate) const FILLED: &str = ".filled";
/// The file that is being made for the pool.
pub(crate) const FILLING: &str = "draft.filled";
pub(crate) const LIST: &str = ".extents";
pub(crate) const TENANTS: &str = ".tenants";
const BIRTHS: &str = ".births";
const PARTIAL: &str = ".partial";

/// The name of a replica's file. Of two names for one chunk, the greater is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplicaName {
    pub handle: Handle,
    pub version: Version,
    /// The file has all of the replica's bytes. Otherwise the replica is *partial*, and the log's extents lie over it.
    pub is_whole: bool,
}

impl ReplicaName {
    /// The name that a replica's first append gives it.
    pub fn first(handle: Handle) -> Self {
        Self { handle, version: handle.lease.version, is_whole: false }
    }

    pub fn parse(name: &str) -> Option<Self> {
        let stem = name.strip_suffix(PARTIAL);
        let (handle, version) = stem.unwrap_or(name).split_once(".v")?;
        let parsed = Self {
            handle: handle.parse().ok()?,
            version: Version(version.parse().ok()?),
            is_whole: stem.is_none(),
        };
        // "07" parses too, but isn't where we would look for it.
        (parsed.to_string() == name).then_some(parsed)
    }

    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(CHUNKS).join(self.to_string())
    }
}

impl fmt::Display for ReplicaName {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}.v{}{}", self.handle, self.version, if self.is_whole { "" } else { PARTIAL })
    }
}

/// The name of a segment's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentId {
    pub number: u32,
    /// Begins each of its tables. It is random, so no record can forge one.
    pub salt: u64,
}

impl SegmentId {
    pub fn parse(name: &str) -> Option<Self> {
        let (number, salt) = name.split_once('-')?;
        let parsed =
            Self { number: u32::from_str_radix(number, 16).ok()?, salt: u64::from_str_radix(salt, 16).ok()? };
        (parsed.to_string() == name).then_some(parsed)
    }

    /// The name of a compacted copy of this segment. It is a little greater, so that a start can tell which came first.
    pub fn successor(self, random: u64) -> Self {
        Self { salt: self.salt + 1 + random % (1 << 16), ..self }
    }

    pub fn has_successor(self) -> bool {
        self.salt < u64::MAX - (1 << 16)
    }

    pub fn is_successor_of(self, earlier: Self) -> bool {
        self.number == earlier.number && self.salt > earlier.salt && self.salt - earlier.salt < 1 << 32
    }

    /// The segment that a path is for, if it is one that [`path`](Self::path) gives.
    pub fn at(path: &Path) -> Option<Self> {
        Self::parse(name_in(LOG, path)?)
    }

    pub fn path(self, dir: &Path) -> PathBuf {
        dir.join(LOG).join(self.to_string())
    }

    pub fn index_path(self, dir: &Path) -> PathBuf {
        self.path(dir).with_added_extension("index")
    }

    /// The checksums of its own sectors.
    pub(crate) fn sums_path(self, dir: &Path) -> PathBuf {
        self.path(dir).with_added_extension(SUMS)
    }

    /// The checksums of what its file held before it was recycled.
    pub fn old_sums_path(self, dir: &Path) -> PathBuf {
        self.path(dir).with_added_extension(OLD_SUMS)
    }

    /// Its file, once it is dead and waits to be recycled.
    pub(crate) fn free_path(self, dir: &Path) -> PathBuf {
        self.path(dir).with_added_extension(FREE)
    }

    pub(crate) fn tenants_path(self, dir: &Path) -> PathBuf {
        dir.join(LOG).join(format!("{self}{TENANTS}"))
    }
}

impl fmt::Display for SegmentId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:08x}-{:016x}", self.number, self.salt)
    }
}

pub(crate) fn list_path(dir: &Path, handle: Handle) -> PathBuf {
    dir.join(LOG).join(format!("{handle}{LIST}"))
}

pub(crate) fn pool_path(dir: &Path, salt: u64) -> PathBuf {
    dir.join(LOG).join(format!("{salt:016x}{FILLED}"))
}

pub(crate) fn birth_mark_path(dir: &Path, segment: u32) -> PathBuf {
    dir.join(LOG).join(format!("{segment:08x}{BIRTHS}"))
}

/// The number of the segment from which on replicas may lack their files, if this is the name of a birth mark.
pub fn birth_mark_in(name: &str) -> Option<u32> {
    let stem = name.strip_suffix(BIRTHS)?;
    u32::from_str_radix(stem, 16).ok().filter(|segment| format!("{segment:08x}") == stem)
}

pub fn identity_path(dir: &Path) -> PathBuf {
    dir.join(IDENTITY)
}

/// Where the disk at `dir` keeps a replica once it is whole.
pub fn replica_path(dir: &Path, handle: Handle, version: Version) -> PathBuf {
    ReplicaName { handle, version, is_whole: true }.path(dir)
}

/// The replica that a path is for, whole or partial.
pub fn replica_at(path: &Path) -> Option<(Handle, Version)> {
    ReplicaName::parse(name_in(CHUNKS, path)?).map(|name| (name.handle, name.version))
}

fn name_in<'a>(directory: &str, path: &'a Path) -> Option<&'a str> {
    path.parent().filter(|parent| parent.ends_with(directory))?;
    path.file_name()?.to_str()
}
