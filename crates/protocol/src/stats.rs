//! A node's stats, for the monitor that runs in the same process.

use std::path::PathBuf;
use std::sync::Arc;

use crate::LogIndex;
use crate::messages::heartbeat::DiskReport;
use crate::messages::traffic::AppendTally;

/// Gives the stats as they are now, and waits for nothing.
pub type StatsSource<V> = Arc<dyn Fn() -> V + Send + Sync>;

#[derive(Clone, Debug)]
pub struct ChunkserverStats {
    /// Whether it could be given a lease, or why not.
    pub health: Result<(), &'static str>,
    /// What it has acknowledged as a primary since the process started.
    pub appends: AppendTally,
    /// For each directory that is open.
    pub batches: Vec<(PathBuf, BatchStats)>,
    pub primary_replicas: usize,
    pub secondary_replicas: usize,
    pub primary_queue_bytes: usize,
    pub secondary_queue_bytes: usize,
    /// There is no report for a directory that can't be opened.
    pub disks: Vec<(PathBuf, Option<DiskReport>)>,
    /// For each directory that is open.
    pub stores: Vec<(PathBuf, StoreStats)>,
    pub coding: CodingStats,
}

/// Where the time of one disk's primaries has gone. What an append takes beyond these is the wait for earlier batches.
#[derive(Clone, Debug, Default)]
pub struct BatchStats {
    /// For each append, the time from its arrival until its batch is sent.
    pub waits: AppendTally,
    /// For each batch, the time from then until the primary hears that its own replica has synced it.
    pub own_syncs: AppendTally,
    /// The same for each of the two secondaries.
    pub round_trips: AppendTally,
    /// The same for the last of the three.
    pub slowest: AppendTally,
}

/// What a chunkserver has done for coded chunks since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct CodingStats {
    pub pieces_made_total: u64,
    /// What has been decoded from parity, for readers or for repair.
    pub decoded_bytes_total: u64,
    /// Reads that were refused because fewer than six pieces could be read.
    pub refused_reads_total: u64,
}

/// The totals count from when the process started.
#[derive(Clone, Debug, Default)]
pub struct StoreStats {
    /// The size of the log's segments, and how much of that has yet to be drained.
    pub log_bytes: u64,
    pub log_live_bytes: u64,
    pub log_extents: u64,
    pub drained_bytes_total: u64,
    /// What has been read for clients, and for other servers' copies.
    pub read_bytes_total: u64,
    pub pieces: u64,
    pub groups: GroupStats,
}

/// The commit groups that a disk has confirmed.
#[derive(Clone, Debug, Default)]
pub struct GroupStats {
    /// For each group, the time from its start to its confirmation.
    pub times: AppendTally,
    /// For each batch of records, the time from its arrival at the store to the start of its group.
    pub waits: AppendTally,
    /// A group takes one durable write, or two or three in a row in a new file.
    pub writes_total: u64,
}

#[derive(Clone, Debug)]
pub struct CoordinatorStats {
    /// Whether it counts toward a quorum that works, or why not.
    pub health: Result<(), &'static str>,
    pub leads: bool,
    pub applied: LogIndex,
    /// How many requests it has taken as the leader.
    pub requests: u64,
}
