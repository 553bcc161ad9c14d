//! All that is known of one disk, and the decisions that follow from it. Nothing here does IO, or reads a clock.

mod appends;
mod backoff;
mod births;
mod cache;
mod drain_orders;
mod free_files;
mod groups;
mod health;
mod log_upkeep;
mod medium;
mod meter;
mod news;
mod open_replicas;
mod pacing;
mod pool;
mod queue;
mod replicas;
mod segments;
mod shelf;
mod sure_lengths;
#[cfg(test)]
mod tests;
mod watchdog;
mod write_once;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;

use protocol::stats::GroupStats;
use protocol::{Handle, LogPosition, Version};
use runtime::Instant;
use runtime::disk::Space;

use self::appends::Appends;
pub use self::appends::{Append, Run};
pub use self::backoff::Backoff;
use self::births::Births;
use self::cache::RunLimits;
pub use self::drain_orders::{DrainOrder, RunReason};
use self::groups::Group;
pub use self::groups::GroupId;
use self::medium::Medium;
use self::meter::LoadMeter;
use self::pacing::Pacer;
pub use self::queue::{Chore, Class, Grant, Queue};
pub use self::replicas::{Damage, Replica, Replicas, Verified};
pub use self::segments::{Log, Segment, Stage};
pub use self::shelf::Listing;
use self::watchdog::Watchdog;
pub use self::watchdog::{Access, Liveness, TICK_INTERVAL};
use self::write_once::Workload;
use crate::identity::Identity;
use crate::layout::ReplicaName;
use crate::{Config, StoreError};

/// For how long a seal takes the digest of what was appended on trust, and doesn't read the replica.
pub const VERIFIED_LIFETIME: std::time::Duration = std::time::Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaInfo {
    pub handle: Handle,
    pub version: Version,
    /// What can be read. For a replica found at start, that may include frames that were never confirmed.
    pub length: u32,
    /// Appends may still lengthen it.
    pub open: bool,
}

/// The outcome of one append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Appended {
    pub handle: Handle,
    /// Where the append ends in its chunk.
    pub end: u32,
    /// `Ok` once these bytes and all before them are durable and readable.
    pub result: Result<(), StoreError>,
}

pub struct State<W> {
    pub identity: Identity,
    /// The newest log position that anybody has asked to have saved in the identity file.
    pub wanted_log_position: Option<LogPosition>,
    pub replicas: Replicas,
    pub log: Log,
    pub births: Births,
    pub queue: Queue<W>,
    pub watchdog: Watchdog,
    pub meter: LoadMeter,
    pub group_stats: GroupStats,
    pub drained_bytes_total: u64,
    pub read_bytes_total: u64,
    appends: Appends,
    pub pacer: Pacer,
    groups: VecDeque<Group>,
    started_group_count: u64,
    /// Outcomes that the store's user has yet to take.
    appended: Vec<Appended>,

    /// A replica that grows past this has the file for its lease's next chunk created, so that no append waits for that.
    busy_replica_bytes: u32,
    run_limits: RunLimits,
    /// Runs are being drained, and appends are to wait for those before they overflow memory.
    holds_appends_to_runs: bool,
    /// At the last health check, the log had less than half as many extents as it may.
    has_few_extents: bool,
    pub medium: Medium,
    workload: Workload,
    /// Replicas whose empty files are to be created, and those whose files are durable and have yet to be used.
    files_to_create: BTreeSet<Handle>,
    unused_files: BTreeSet<Handle>,
    unused_files_revision: u64,
    /// The replicas that are being adopted, drained, replaced or removed. Appends and reads take no lock.
    pub locked: BTreeSet<Handle>,
    /// Those of them that may be about to lose bytes, so that their recorded lengths mustn't rise.
    shrinking: BTreeSet<Handle>,
    /// Those of them whose ends have proved to follow a torn write, each with where it is to be cut.
    due_cuts: BTreeMap<Handle, u32>,
    /// The replicas that one of the two drains is writing. The other waits, since it would spoil that work.
    pub draining: BTreeSet<Handle>,
    /// The next health check is to record the replicas' lengths.
    pub has_unrecorded_lengths: bool,
    /// The files of copies that were dropped unfinished.
    abandoned: Vec<PathBuf>,
    /// Files that another of their chunk has replaced, until their removal is known to be durable.
    pub replaced_files: Vec<ReplicaName>,

    pub space: Space,
    /// Why writes are refused: `Full` or `Failed`, with the error of the last write for an operator.
    write_error: Option<(StoreError, String)>,
    /// Its log has been removed, so no later error or probe changes `write_error`.
    has_failed_for_good: bool,
    /// A read failed. That may be one bad sector, so a probe decides whether it is the whole disk.
    has_read_error: bool,
    /// The last check found the disk full, and its separate log's device short of room.
    pub is_log_device_full: bool,
    /// The last write of the stamp failed, so no probe passes.
    pub is_stamp_stuck: bool,
    /// Rot has been found, so the rest of the disk is to be scrubbed.
    pub wants_scrub: bool,
    /// Something was written or removed since the last health check.
    pub is_active: bool,
    pub quarantine_grew: bool,
    /// The reserve may be a former segment's file or a copy of one, which has yet to be erased.
    pub has_segment_in_reserve: bool,
    /// The reserve still has the part that a disk gives up as soon as it is full.
    pub is_reserve_intact: bool,
    /// As of the last sweep of the quarantine.
    pub late_replicas: Vec<protocol::messages::heartbeat::LateReplica>,
    /// A replica has closed, a segment has, or a file is to be created, and whoever waits for that has yet to be woken.
    has_news: bool,
}

impl<W> State<W> {
    pub fn new(
        identity: Identity,
        replicas: Replicas,
        log: Log,
        space: Space,
        config: &Config,
        now: Instant,
    ) -> Self {
        Self {
            medium: if log.shelf.is_empty() { Medium::default() } else { Medium::FLASH },
            queue: Queue::new(config.transfer_bytes, !log.is_separate),
            identity,
            wanted_log_position: None,
            replicas,
            log,
            births: Births::default(),
            watchdog: Watchdog::new(config),
            meter: LoadMeter::new(now),
            group_stats: GroupStats::default(),
            drained_bytes_total: 0,
            read_bytes_total: 0,
            appends: Appends::default(),
            pacer: Pacer::new(now),
            groups: VecDeque::new(),
            started_group_count: 0,
            appended: Vec::new(),
            busy_replica_bytes: 4 * config.transfer_bytes as u32,
            run_limits: RunLimits {
                extent_bytes: config.short_extent_bytes(),
                total_bytes: config.run_bytes.min(config.cache_bytes.saturating_mul(4)),
            },
            holds_appends_to_runs: false,
            has_few_extents: true,
            workload: Workload::default(),
            files_to_create: BTreeSet::new(),
            unused_files: BTreeSet::new(),
            unused_files_revision: 0,
            locked: BTreeSet::new(),
            shrinking: BTreeSet::new(),
            draining: BTreeSet::new(),
            due_cuts: BTreeMap::new(),
            has_unrecorded_lengths: true,
            abandoned: Vec::new(),
            replaced_files: Vec::new(),
            space,
            write_error: None,
            has_failed_for_good: false,
            has_read_error: false,
            is_log_device_full: false,
            is_stamp_stuck: false,
            wants_scrub: false,
            is_active: false,
            quarantine_grew: false,
            has_segment_in_reserve: false,
            is_reserve_intact: false,
            late_replicas: Vec::new(),
            has_news: false,
        }
    }

    pub fn info(&self, replica: &Replica) -> ReplicaInfo {
        let handle = replica.name.handle;
        ReplicaInfo { handle, version: replica.version, length: replica.length, open: self.is_open(handle) }
    }

    pub fn is_open(&self, handle: Handle) -> bool {
        self.appends.is_open(handle)
    }

    /// Whether there is no file to create or remove, no segment but the spare, and nothing to verify.
    pub fn is_at_rest(&self) -> bool {
        let has_files = !self.files_to_create.is_empty() || !self.unused_files.is_empty();
        let has_segments = !self.log.has_spare() || self.log.all().nth(1).is_some();
        let has_damage =
            self.wants_scrub || self.replicas.has_unsaved_damage || self.replicas.damaged().next().is_some();
        !(has_files || has_segments || has_damage)
    }

    /// A replica that the caller has locked, and so knows to be there.
    pub fn locked_replica(&mut self, handle: Handle) -> (&mut Replica, &mut Log) {
        assert!(self.locked.contains(&handle), "a replica is changed only under its lock");
        (self.replicas.get_mut(handle).expect("a replica stays while it is locked"), &mut self.log)
    }

    /// The next health check is to remove the file of a copy that was dropped unfinished.
    pub fn abandon(&mut self, path: PathBuf) {
        self.abandoned.push(path);
    }

    pub fn take_abandoned(&mut self) -> Vec<PathBuf> {
        std::mem::take(&mut self.abandoned)
    }
}
