//! A primary's limits and timeouts.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A batch is no larger than this, unless it is a single frame.
    pub batch_bytes: usize,
    /// With this many batches in flight, a primary sends only full ones.
    pub batches_in_flight: usize,
    /// With any batch in flight, a file of small records lets the next grow to this size.
    pub eager_bytes: usize,
    /// The least size of a backlog or a surge that is reported to the coordinator.
    pub backlog_bytes: usize,
    /// The size of a lease's deduplication table, in writers and records. A primary whose table is full hands over
    /// (S8).
    pub writer_table_entries: usize,
    /// Each lease has this many entries to itself. It borrows more, as many at a time, from the server's pool.
    pub own_writer_table_entries: usize,
    /// A lease with no appends for this long is given back.
    pub idle_timeout: Duration,
    /// It has up to this long if its writers come back after pauses, and the leader allows that.
    pub quiet_idle_timeout: Duration,
    /// A hand-over after this long with no appends grants no successor, whose idle time would start afresh.
    pub successor_idle_timeout: Duration,
    /// How many marked frames a lease's window takes in all, which keeps their verdicts within a few entries of the log (S9).
    pub marked_frames: usize,
    /// How many it takes from one token.
    pub marked_frames_per_token: usize,
    /// How long a window stays open after its primary hears that the earlier leases are final.
    pub window_closing_delay: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            batch_bytes: 1 << 20,
            batches_in_flight: 32,
            eager_bytes: 32 << 10,
            backlog_bytes: 2 << 20,
            writer_table_entries: 1 << 18,
            own_writer_table_entries: 1 << 14,
            idle_timeout: Duration::from_secs(60),
            quiet_idle_timeout: Duration::from_secs(600),
            successor_idle_timeout: Duration::from_secs(30),
            marked_frames: 1 << 16,
            marked_frames_per_token: 1 << 14,
            window_closing_delay: Duration::from_secs(10),
        }
    }
}
