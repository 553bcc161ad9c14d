//! A chunkserver's limits and timeouts.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// A batch stops growing at this size.
    pub batch_bytes: usize,
    /// With this many batches in flight, a primary sends only full ones.
    pub batches_in_flight: usize,
    /// With any batch in flight, a file of small records lets the next grow to this size.
    pub eager_bytes: usize,
    /// What one lease may have taken from writers and not yet committed.
    pub lease_queue_bytes: usize,
    /// The same for all of a primary's leases together.
    pub primary_queue_bytes: usize,
    /// Each lease has this much besides, so that a quiet file never waits behind a busy one.
    pub own_queue_bytes: usize,
    /// What a server may have taken as a secondary and not yet synced.
    pub secondary_queue_bytes: usize,
    /// The size of a lease's deduplication table, in writers and records. A primary whose table is full hands over
    /// (S8).
    pub writer_table_entries: usize,
    /// Each lease has this many entries to itself. It borrows more, as many at a time, from the server's pool.
    pub own_writer_table_entries: usize,
    /// The size of that pool. No one token gets more than half of what the others leave.
    pub server_writer_table_entries: usize,
    /// A lease with no appends for this long is given back.
    pub idle_timeout: Duration,
    /// A hand-over after this long with no appends grants no successor, whose idle time would start afresh.
    pub successor_idle_timeout: Duration,

    /// How often the replicas of a lease send each other keepalives.
    pub keepalive_interval: Duration,
    /// A peer is late after this much silence, or more if its replies have lately been slow. It is silent after
    /// [`rpc::GRACE`] more.
    pub silence_timeout: Duration,
    /// A connection that carries batches is closed after this long without any reply, which ends its leases.
    pub connection_timeout: Duration,

    /// How many throttled copies may run at once. As many unthrottled ones may run besides.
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
            batch_bytes: 1 << 20,
            batches_in_flight: 32,
            eager_bytes: 32 << 10,
            lease_queue_bytes: 16 << 20,
            primary_queue_bytes: 32 << 20,
            own_queue_bytes: 512 << 10,
            secondary_queue_bytes: 256 << 20,
            writer_table_entries: 1 << 18,
            own_writer_table_entries: 1 << 14,
            server_writer_table_entries: 1 << 22,
            idle_timeout: Duration::from_secs(60),
            successor_idle_timeout: Duration::from_secs(30),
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
