//! Operator to coordinator.

use std::fmt;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::heartbeat::Cause;
use crate::{Addr, ChunkSize, ClusterId, LeaseId};

requests! {
    700: Status => ClusterStatus, |_| Observer, reads super::REPORT_BYTES;
    706: FailOver => (), |_| Admin, repeatable "a lease ends only once";
}

/// Asks for the cluster's health at a glance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status;

/// Fences a lease at once, if it is still open, and holds that against no server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailOver {
    pub lease: LeaseId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub cluster: ClusterId,
    pub leader: Addr,
    pub chunk_size: ChunkSize,
    /// The leader has heard from everyone that matters, and knows of nothing wrong.
    pub healthy: bool,
    /// What is wrong, a sentence each. Empty exactly when the cluster is healthy.
    pub alarms: Vec<String>,
    pub servers: usize,
    /// The servers that this leader has heard from lately.
    pub servers_up: usize,
    /// The servers that have a disk which is far slower than its peers, and which leases therefore avoid.
    pub slow_servers: Vec<Addr>,
    pub racks: Vec<RackStatus>,
    /// The capacity of the disks that are up.
    pub total_bytes: u64,
    pub free_bytes: u64,
    pub append_bytes_per_second: u64,
    /// Files, chunks and bytes include what is in the trash, and count each chunk once. Only the bytes include open chunks.
    pub files: u64,
    pub chunks: u64,
    pub chunk_bytes: u64,
    /// Chunks with fewer than three holders that are up.
    pub under_replicated: u64,
    /// Chunks with no holder that is up.
    pub unavailable: u64,
    pub open_leases: u64,
    /// Files that have a lease.
    pub open_files: u64,
    /// Files that have several.
    pub wide_files: u64,
    /// The widest few of those, widest first.
    pub widest_files: Vec<WideFile>,
    /// Files that have a lease, and have used over half of their chunk indices.
    pub files_short_of_indices: u64,
    /// Leases that have ended, and whose end isn't known yet (S10).
    pub unsealed_leases: u64,
    /// Replicas that disks have come back with, and that have records which their seals lack.
    pub late_replicas: u64,
    /// How many leases have ever had to be fenced.
    pub failover_count: u64,
    /// The latest failovers, newest first.
    pub failovers: Vec<Failover>,
    /// How many leases have ever ended: by a failover, by a hand-over, or with their file's removal.
    pub lease_move_count: u64,
    pub balance: BalanceTotals,
    /// It isn't healthy, but for all that the leader knows, appends can be placed and everything can be read.
    pub degraded: bool,
    /// What is worth knowing and no cause for alarm, such as a server that is down and no longer needed.
    pub notices: Vec<String>,
    pub coordinators: usize,
    pub coordinators_up: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WideFile {
    pub path: String,
    /// How many open leases it has.
    pub width: u32,
}

/// The hand-overs that this leader has begun in order to spread load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceTotals {
    pub splits: u64,
    pub merges: u64,
    /// Leases moved off a busy disk.
    pub moves: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RackStatus {
    pub name: String,
    pub servers: usize,
    pub servers_up: usize,
}

/// A lease that was ended by a fence rather than by a hand-over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failover {
    pub lease: LeaseId,
    /// The file's name at the time.
    pub path: String,
    pub at: SystemTime,
    pub reason: Reason,
    pub suspect: Option<Addr>,
    /// The time from ending the lease to sealing it. `None` while it is unsealed.
    pub sealed_after: Option<Duration>,
}

/// Why a lease was ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    Reported(Cause),
    Restarted,
    MissedHeartbeats,
    LeaseUnacknowledged,
    HandOverOverdue,
    DiskFailed,
    DiskFull,
    Damaged,
    ClientCannotReach,
    Removed,
    Forgotten,
    Requested,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Reported(Cause::Gone) => "a replica's connection broke",
            Self::Reported(Cause::Late | Cause::Silent) => "a replica fell silent",
            Self::Reported(Cause::DiskSilent) => "a disk stopped answering",
            Self::Reported(Cause::Refused) => "a replica turned a batch down",
            Self::Reported(Cause::DiskFailed) => "a disk failed or is full",
            Self::DiskFailed => "a disk failed",
            Self::Restarted => "a server restarted",
            Self::MissedHeartbeats => "a server missed its heartbeats",
            Self::LeaseUnacknowledged => "a server didn't take up the new lease",
            Self::HandOverOverdue => "the primary didn't hand over in time",
            Self::DiskFull => "a disk is full",
            Self::Damaged => "an open replica is damaged",
            Self::ClientCannotReach => "neither a client nor the leader could reach the primary",
            Self::Removed => "the file was removed",
            Self::Forgotten => "a disk was declared destroyed",
            Self::Requested => "an operator asked for it",
        })
    }
}
