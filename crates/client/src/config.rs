//! A client's limits, timeouts and intervals.

use std::sync::Arc;
use std::time::Duration;

use crate::ReaderMemory;

/// The limits and timeouts of a [`Client`](crate::Client). The defaults suit a cluster in one data centre.
///
/// Settings for a single appender or reader are in [`AppendOptions`](crate::AppendOptions) and
/// [`ReadOptions`](crate::ReadOptions).
#[derive(Clone, Debug)]
pub struct Config {
    /// How long [`Client::connect`](crate::Client::connect) looks for any coordinator.
    pub connect_timeout: Duration,
    /// How long a call to the coordinator is retried, through elections and lost connections.
    pub timeout: Duration,
    /// The delay before the first retry. It doubles with each failure in a row, up to `backoff_max`.
    pub backoff_min: Duration,
    /// The longest delay between retries.
    pub backoff_max: Duration,

    /// After this long without a reply from a primary, or longer if its replies have been slow, the client also asks for a newer lease.
    pub stall_timeout: Duration,
    /// After this long without an acknowledgement, an appender checks the primary. If that answers neither a ping nor a probe in as
    /// long again and another 250 ms, it is out of reach.
    pub ping_delay: Duration,
    /// The time between an appender's pings. It also serves as the timeout of a reader's request for the commit mark,
    /// beyond the time that the server may hold that request.
    pub ping_interval: Duration,
    /// A connection that brings no replies for this long is replaced, even though its server is within reach. After slow replies it gets up to twice as long.
    pub silence_timeout: Duration,

    /// A pack is full once its records take this much before compression. With 0, records are neither packed nor
    /// compressed, and each is sent at once.
    pub pack_bytes: usize,
    /// The most bytes that may be in flight to one lease, so that it can't crowd others out of a shared connection.
    pub wire_bytes: usize,
    /// The most bytes that one append request carries, unless a single record is larger.
    pub batch_bytes: usize,
    /// A writer with this many requests in flight sends only full batches.
    pub eager_requests: usize,
    /// A lease is busy if it grows by this much in a second, or has this much in flight. A busy lease whose appends are
    /// slow moves to a separate connection, so that backpressure on it doesn't delay other files.
    pub flood_bytes: usize,
    /// A record is sent with the commit mark that the client last heard, which bounds a reader's look-back for it
    /// (S9). A mark older than this is refreshed first, to keep look-backs short. On a lease that has hardly been growing, it may
    /// be eight times as old.
    pub commit_mark_max_age: Duration,

    /// The most bytes that one read request asks for.
    pub read_bytes: u32,
    /// How many read requests a reader keeps in flight.
    pub reads_ahead: usize,
    /// How long a server may be silent during a read. One that answers pings gets up to 30 times as long.
    pub read_timeout: Duration,
    /// The least delay before a slow read is also sent to another replica. The delay is longer when all reads are
    /// slow.
    pub hedge_delay: Duration,
    /// How long a server that was slow, failed or gave bad bytes is tried last for reads.
    pub deprioritize_duration: Duration,
    /// How many chunks' locations to ask the coordinator for at once.
    pub locate_chunks: u32,
    /// How long a reader that allows repeats waits for a verdict, and any reader for a damaged frame's repair (S16).
    pub finalize_timeout: Duration,
    /// The budget that large packs and consumers' batches are charged to. A reader that the budget
    /// refuses fails with [`Error::Unavailable`](crate::Error::Unavailable). By default there is none.
    pub reader_memory: Option<Arc<dyn ReaderMemory>>,
    /// It appends for a gateway's clients. Its appends then have fences, and one that is stuck in this machine's kernel is
    /// dropped when its connection closes or the process dies (S25).
    #[doc(hidden)]
    pub relays_appends: bool,
    /// The most that a reader which allows repeats searches for a resent record's first copy, besides what it has read (S16).
    pub look_back_bytes_max: u64,
    /// How long after its first send a record may be stored again. A trim to a cursor keeps what was written that long
    /// before the cursor's unread records, since their look-backs need it (W8). The default is two minutes. A window of at
    /// least that much is raised to cover the longest [`give_up_after`](crate::AppendOptions::give_up_after) of the file's
    /// writers, up to an hour. A shorter one is used as it is.
    pub resend_window: Duration,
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
            pack_bytes: 256 << 10,
            wire_bytes: 4 << 20,
            batch_bytes: 512 << 10,
            eager_requests: 16,
            flood_bytes: 1 << 20,
            commit_mark_max_age: Duration::from_secs(5),
            read_bytes: 1 << 20,
            reads_ahead: 8,
            read_timeout: Duration::from_secs(10),
            hedge_delay: Duration::from_millis(50),
            deprioritize_duration: Duration::from_secs(10),
            locate_chunks: 1024,
            finalize_timeout: Duration::from_secs(3),
            reader_memory: None,
            relays_appends: false,
            look_back_bytes_max: 256 << 20,
            resend_window: protocol::messages::layout::DEFAULT_RESEND_WINDOW,
        }
    }
}

impl Config {
    /// The delay before a retry, after `failures` earlier failures in a row.
    pub(crate) fn backoff(&self, failures: u32) -> Duration {
        runtime::Backoff::new(self.backoff_min, self.backoff_max).delay(failures)
    }
}
