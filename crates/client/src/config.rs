//! A client's limits and times.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// How long [`Client::connect`](crate::Client::connect) looks for any coordinator.
    pub connect_timeout: Duration,
    /// How long a call to the coordinator is retried, through elections and lost connections.
    pub timeout: Duration,
    /// Retries start this far apart, and slow down to `backoff_max`.
    pub backoff_min: Duration,
    pub backoff_max: Duration,

    /// After this long without an answer from a primary, also ask the coordinator for its successor.
    pub stall_timeout: Duration,
    /// After this long, an appender pings the primary, and gives the ping twice as long.
    pub ping_delay: Duration,
    /// A reader is in less of a hurry, and allows this long for each. It is also the time between pings.
    pub ping_interval: Duration,
    /// A connection that brings no answers for this long is replaced, even though its server answers pings.
    pub silence_timeout: Duration,

    /// What one file may have sent and unanswered, so that it can't crowd others out of a shared connection.
    pub wire_bytes: usize,
    /// The most that one request carries, unless a single record is larger.
    pub batch_bytes: usize,
    /// A writer with this many requests unanswered sends only full batches.
    pub eager_requests: usize,
    /// A file is busy if it grows by this much in a second, or has this much unanswered.
    pub flood_bytes: usize,
    /// A commit mark older than this is refreshed before it bounds a record, to keep look-backs short (S9).
    pub commit_mark_max_age: Duration,

    /// The size of one read.
    pub read_bytes: u32,
    /// How many reads a reader keeps under way.
    pub reads_ahead: usize,
    /// How long one read may take.
    pub read_timeout: Duration,
    /// The soonest that a read is also tried on another replica. It is later when all reads are slow.
    pub hedge_delay: Duration,
    /// How long a server that was slow or wrong is asked last.
    pub deprioritize_duration: Duration,
    /// How many chunks to locate at once.
    pub locate_chunks: u32,
    /// How long a provisional chunk is waited for by `splits`, and by a reader that allows repeats (S16).
    pub finalize_timeout: Duration,
    /// How many writers a reader remembers, or up to 16 times as many if a look-back finds them. Forgetting one
    /// costs a look-back, never a duplicate.
    pub remembered_writers: usize,
    /// The most stored data that a reader searches for a resent record's first copy, since any writer can ask for a
    /// search of the whole file. A record that was first sent before that may be delivered twice (S16).
    pub look_back_bytes_max: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            connect_timeout: Duration::from_secs(3),
            timeout: Duration::from_secs(20),
            backoff_min: Duration::from_millis(5),
            backoff_max: Duration::from_millis(250),
            stall_timeout: Duration::from_millis(100),
            ping_delay: Duration::from_millis(250),
            ping_interval: Duration::from_secs(1),
            silence_timeout: Duration::from_secs(8),
            wire_bytes: 4 << 20,
            batch_bytes: 512 << 10,
            eager_requests: 16,
            flood_bytes: 1 << 20,
            commit_mark_max_age: Duration::from_secs(2),
            read_bytes: 1 << 20,
            reads_ahead: 8,
            read_timeout: Duration::from_secs(10),
            hedge_delay: Duration::from_millis(50),
            deprioritize_duration: Duration::from_secs(10),
            locate_chunks: 1024,
            finalize_timeout: Duration::from_secs(3),
            remembered_writers: 1 << 17,
            look_back_bytes_max: 128 << 30,
        }
    }
}

impl Config {
    /// The wait after `failures` earlier failures in a row.
    pub(crate) fn backoff(&self, failures: u32) -> Duration {
        runtime::Backoff::new(self.backoff_min, self.backoff_max).delay(failures)
    }
}
