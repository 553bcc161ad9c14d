//! The in-memory table of the disk's replicas, their known damage, and their open files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use protocol::{ChunkDigest, ChunkIndex, Handle, LeaseId, Version};
use runtime::Instant;
use runtime::disk::{File, Mode};

use crate::StoreError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaInfo {
    pub handle: Handle,
    pub version: Version,
    /// What can be read. For a replica found at start that is its file's length, torn tail and all.
    pub length: u32,
    /// Appends may still lengthen it.
    pub open: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Replica {
    /// Tells this file from any other that has had its name.
    pub serial: u64,
    /// The version that it is sure to have after a power cut.
    pub version: Version,
    /// The version in its file's name, which is ahead until the directory has been synced.
    pub name_version: Version,
    /// The file may be longer, but bytes that are unsynced, or whose sync failed, count for nothing (S6).
    pub length: u32,
    pub open: bool,
    /// This process synced it, or has since emptied the page cache of it. Otherwise the cache may show bytes
    /// that an earlier process wrote, and that the disk never got.
    pub is_cache_trusted: bool,
    /// From here on its bytes may be only in the journal, which the disk has had no room to replay.
    pub unreplayed_from: Option<u32>,
    /// A bad sector may have kept a replay from restoring all that was acknowledged.
    pub incomplete: bool,
}

impl Replica {
    pub fn info(&self, handle: Handle) -> ReplicaInfo {
        ReplicaInfo { handle, version: self.version, length: self.length, open: self.open }
    }

    /// Whether a journal segment that is still to be replayed may have frames for it.
    pub fn may_be_short(&self, handle: Handle) -> bool {
        self.incomplete && self.name_version == handle.lease.version
    }

    pub fn check_replayed(&self, handle: Handle) -> Result<(), StoreError> {
        self.unreplayed_from.map_or(Ok(()), |_| Err(StoreError::Unreplayed(handle)))
    }
}

/// Why a replica is listed as damaged, from the weakest evidence to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Damage {
    /// A read failed, which may pass. It is tried once more when the disk has been probed.
    Unreadable,
    /// Its bytes didn't verify, or couldn't be read a second time.
    Unverifiable,
    /// It isn't what the coordinator has on record, however well its own frames verify.
    Mismatched,
}

/// What a scan found in a closed replica. The requests that follow it, and their retries, needn't read the replica
/// again.
#[derive(Clone, Copy)]
pub(crate) struct RecentScan {
    pub verified: ChunkDigest,
    /// How far it was asked to read, if it read the disk and not the page cache.
    pub disk_bytes: u32,
    pub expires: Instant,
}

struct OpenFile {
    file: Arc<dyn File>,
    mode: Mode,
    last_used: Instant,
}

#[derive(Default)]
pub(crate) struct ReplicaTable {
    replicas: BTreeMap<Handle, Replica>,
    damaged: BTreeMap<Handle, Damage>,
    files: BTreeMap<Handle, OpenFile>,
    recent_scans: BTreeMap<Handle, RecentScan>,
    last_serial: u64,
}

impl ReplicaTable {
    pub fn get(&self, handle: Handle) -> Option<Replica> {
        self.replicas.get(&handle).copied()
    }

    /// Enters a file, closed and trusted, in place of any other of this handle.
    pub fn insert(&mut self, handle: Handle, version: Version, length: u32) -> &mut Replica {
        self.remove(handle);
        self.last_serial += 1;
        let serial = self.last_serial;
        let replica = Replica {
            serial,
            version,
            name_version: version,
            length,
            open: false,
            is_cache_trusted: true,
            unreplayed_from: None,
            incomplete: false,
        };
        self.replicas.entry(handle).or_insert(replica)
    }

    pub fn update(&mut self, handle: Handle, change: impl FnOnce(&mut Replica)) {
        change(self.replicas.get_mut(&handle).expect("a replica stays while it is locked or open"));
    }

    pub fn remove(&mut self, handle: Handle) {
        self.replicas.remove(&handle);
        self.damaged.remove(&handle);
        self.files.remove(&handle);
        self.recent_scans.remove(&handle);
    }

    /// Returns whether the replica is here, and still at its lease's version.
    pub fn mark_incomplete(&mut self, handle: Handle) -> bool {
        let replica =
            self.replicas.get_mut(&handle).filter(|replica| replica.name_version == handle.lease.version);
        replica.map(|replica| replica.incomplete = true).is_some()
    }

    pub fn recent_scan(&self, handle: Handle) -> Option<RecentScan> {
        self.recent_scans.get(&handle).copied()
    }

    pub fn note_scan(&mut self, handle: Handle, scan: RecentScan) {
        self.recent_scans.insert(handle, scan);
    }

    pub fn forget_old_scans(&mut self) {
        let now = runtime::now();
        self.recent_scans.retain(|_, scan| now < scan.expires);
    }

    pub fn note_replayed(&mut self) {
        self.replicas.values_mut().for_each(|replica| replica.unreplayed_from = None);
    }

    pub fn all(&self) -> impl Iterator<Item = ReplicaInfo> {
        self.replicas.iter().map(|(handle, replica)| replica.info(*handle))
    }

    pub fn of_lease(&self, lease: LeaseId) -> impl Iterator<Item = ReplicaInfo> {
        let handles = lease.handle(ChunkIndex(0))..=lease.handle(ChunkIndex(u32::MAX));
        self.replicas.range(handles).map(|(handle, replica)| replica.info(*handle))
    }

    pub fn damaged(&self) -> impl Iterator<Item = Handle> {
        self.damaged.keys().copied()
    }

    pub fn is_damaged(&self, handle: Handle) -> bool {
        self.damaged.contains_key(&handle)
    }

    /// Returns whether this is the first damage found in the replica.
    pub fn note_damage(&mut self, handle: Handle, damage: Damage) -> bool {
        let known = self.damaged.get(&handle).copied();
        self.recent_scans.remove(&handle);
        if self.replicas.contains_key(&handle) {
            self.damaged.insert(handle, known.map_or(damage, |known| known.max(damage)));
        }
        known.is_none()
    }

    /// Forgets damage for which the evidence was no stronger than `disproved`.
    pub fn clear_damage(&mut self, handle: Handle, disproved: Damage) {
        if self.damaged.get(&handle).is_some_and(|known| *known <= disproved) {
            self.damaged.remove(&handle);
        }
    }

    /// An unreadable replica that is due its second try.
    pub fn take_unreadable(&mut self) -> Option<Handle> {
        let (handle, damage) = self.damaged.iter_mut().find(|(_, damage)| **damage == Damage::Unreadable)?;
        *damage = Damage::Unverifiable;
        Some(*handle)
    }

    /// The replica's file, if it is open in a mode that will do.
    pub fn file(&mut self, handle: Handle, mode: Mode) -> Option<Arc<dyn File>> {
        let open =
            self.files.get_mut(&handle).filter(|open| mode == Mode::Read || open.mode != Mode::Read)?;
        open.last_used = runtime::now();
        Some(open.file.clone())
    }

    /// Keeps a file open for its next use, and closes the least recently used if that makes more than `limit`.
    pub fn keep_open(&mut self, handle: Handle, serial: u64, file: Arc<dyn File>, mode: Mode, limit: usize) {
        // The replica may have been deleted or replaced while its file was being opened.
        if self.get(handle).is_some_and(|replica| replica.serial == serial) {
            self.files.insert(handle, OpenFile { file, mode, last_used: runtime::now() });
        }
        if self.files.len() > limit
            && let Some((&coldest, _)) = self.files.iter().min_by_key(|(_, open)| open.last_used)
        {
            self.files.remove(&coldest);
        }
    }

    /// Whether it has lately been appended to or read.
    pub fn is_hot(&self, handle: Handle) -> bool {
        self.files.contains_key(&handle)
    }

    pub fn close_file(&mut self, handle: Handle) -> Option<Arc<dyn File>> {
        self.files.remove(&handle).map(|open| open.file)
    }

    pub fn close_idle_files(&mut self, idle_timeout: Duration) {
        let now = runtime::now();
        self.files.retain(|_, open| now - open.last_used < idle_timeout);
    }
}
