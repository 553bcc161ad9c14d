//! A coordinator's limits, timeouts and intervals. What all members must agree on is in [`Settings`](crate::Settings).

use std::time::Duration;

use protocol::ChunkSize;

#[derive(Clone, Debug)]
pub struct Config {
    pub heartbeat_interval: Duration,
    /// A server is missing after this much silence, and its leases end.
    pub heartbeat_timeout: Duration,
    /// Primaries' progress reports are batched for this long, and proposed as one entry.
    pub progress_interval: Duration,
    /// An idle log gets an entry at least this often, so an election sets ages back by no more than this.
    pub uptime_interval: Duration,

    /// How far a lease's limit is kept beyond its finished chunks, so that appends outlast an election.
    pub chunk_allowance_bytes: u64,
    /// A lease is handed over at a tenth of its file's retention, but within these bounds. The second one prevails.
    pub lease_age_min: Duration,
    pub lease_age_max: Duration,
    /// How long a server has to acknowledge a new lease. It gets longer if it has been failing leases.
    pub notify_timeout: Duration,
    /// How long a primary has to acknowledge a hand-over, before it is fenced. It then has three times as long to drain,
    /// or six if its lease isn't closed.
    pub hand_over_timeout: Duration,
    /// A lease is closed before it has drained (W9) only while the median disk's delay is shorter than this.
    pub early_close_delay_max: Duration,
    /// How long a seal waits for the other replicas' reports, once the first has come (S10).
    pub seal_delay_max: Duration,
    /// If set, restarted replicas are taken at their word (S10): two seal a lease once its third disk has been down for
    /// this long, and a seal from disks needn't wait for the lease to run out. Reads then resume with no operator after a
    /// power cut that kills a server. It is off because fresh images and clones look like restarts, and can then hide
    /// acknowledged records. Set it only where disks are never imaged or cloned. See `journal/waiting-for-every-disk.md`.
    pub third_disk_timeout: Option<Duration>,

    /// The first back-off for a server that fails a lease. Each next one doubles.
    pub backoff_min: Duration,
    pub backoff_max: Duration,

    /// The free space that a disk must have to be given a lease, or a twentieth of the disk if that is less.
    pub reserve_bytes: u64,
    pub entries_per_page: usize,
    pub chunks_per_layout: u32,
    /// While the catalog has this many numbered batches, only as many more are claimed in ten minutes (S23).
    pub unpaced_batches: u32,

    /// How long a file token is valid. That is how long clients can work without a leader, and also how long they keep
    /// access to a file that has left their scope.
    pub file_token_lifetime: Duration,
    pub connections: rpc::Limits,
    pub balance: crate::balance::Config,
    pub repair: crate::RepairConfig,
    pub consensus: consensus::Config,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_secs(1),
            heartbeat_timeout: Duration::from_secs(3),
            progress_interval: Duration::from_millis(100),
            uptime_interval: Duration::from_secs(30),
            chunk_allowance_bytes: 32 << 30,
            lease_age_min: Duration::from_secs(20),
            lease_age_max: Duration::from_secs(60 * 60),
            notify_timeout: Duration::from_millis(300),
            hand_over_timeout: Duration::from_secs(5),
            early_close_delay_max: Duration::from_millis(50),
            seal_delay_max: Duration::from_millis(100),
            third_disk_timeout: None,
            backoff_min: Duration::from_secs(1),
            backoff_max: Duration::from_secs(60),
            reserve_bytes: 2 << 30,
            entries_per_page: 1000,
            chunks_per_layout: 1024,
            unpaced_batches: 500_000,
            file_token_lifetime: Duration::from_secs(60),
            connections: rpc::Limits::default(),
            balance: crate::balance::Config::default(),
            repair: crate::RepairConfig::default(),
            consensus: consensus::Config::default(),
        }
    }
}

impl Config {
    /// Whether the operator vouches that a new process with a replica's disk is a restart, and never a clone.
    pub(crate) fn trusts_restarts(&self) -> bool {
        self.third_disk_timeout.is_some()
    }

    /// The chunk allowance, in chunks. Skipping a lease uses up this many of a file's four billion indices (S12),
    /// hence the cap.
    pub(crate) fn chunk_allowance(&self, chunk_size: ChunkSize) -> u32 {
        (self.chunk_allowance_bytes / u64::from(chunk_size.bytes())).clamp(2, 1 << 15) as u32
    }
}
