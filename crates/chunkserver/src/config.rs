//! A chunkserver's limits and timeouts.

use std::time::Duration;

/// How long one call to the coordinator keeps trying. Whoever still cares after that calls again.
pub(crate) const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Config {
    pub replication: replication::Config,
    pub turns: crate::TurnLimits,
    /// What a server's primaries may have taken from writers and not yet committed. One lease gets at most half.
    pub primary_queue_bytes: usize,
    /// What a server may have taken as a secondary and not yet synced. One disk gets at most half.
    pub secondary_queue_bytes: usize,
    /// The entries that a server's tables of writers can borrow. No one token gets more than half of what the others leave.
    pub server_writer_table_entries: usize,

    /// How often the replicas of a lease send each other keepalives.
    pub keepalive_interval: Duration,
    /// A peer is late after this much silence, or more if its replies have lately been slow. It is silent after
    /// [`rpc::GRACE`] more.
    pub silence_timeout: Duration,
    /// A connection that carries batches is closed after this long without any reply, which ends its leases.
    pub connection_timeout: Duration,

    /// How many copies may run at once. As many urgent ones may run besides.
    pub copies_at_once: usize,
    pub copy_piece_bytes: u32,
    /// For how many replicas the log index of the latest `Adopt` is remembered (S20).
    pub adopts_remembered: usize,
    /// A reply to an audit stops at the end of the bucket that takes it past this many replicas.
    pub listing_items: usize,

    pub connections: rpc::Limits,
    pub store: store::Config,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            replication: replication::Config::default(),
            turns: crate::TurnLimits::default(),
            primary_queue_bytes: 32 << 20,
            secondary_queue_bytes: 448 << 20,
            server_writer_table_entries: 1 << 22,
            keepalive_interval: Duration::from_millis(100),
            silence_timeout: Duration::from_millis(150),
            connection_timeout: Duration::from_secs(2),
            copies_at_once: 16,
            copy_piece_bytes: 1 << 20,
            adopts_remembered: 4096,
            listing_items: 100_000,
            connections: rpc::Limits::default(),
            store: store::Config::default(),
        }
    }
}
