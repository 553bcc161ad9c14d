//! Repair's limits, timeouts and intervals. Its byte budgets are set by the operator, and are in the catalog.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// How often repair's tasks look for work.
    pub tick_interval: Duration,
    /// How long a step of repair waits for the budget, a seal for adoptions, or a trim for a disk's deletions, before it goes on.
    pub request_timeout: Duration,
    /// How long a failed lease's writers have the disks to themselves, before finalizing its seal begins.
    pub finalize_delay: Duration,
    /// How long the other disks are waited for once one has adopted a sealed chunk, before it is copied instead.
    pub adopt_timeout: Duration,
    /// The scale of the back-off after a failure. The first retries come sooner than this.
    pub retry_interval: Duration,
    /// How long a new leader waits to hear from a server, which may just be looking for it, before it counts as
    /// missing. A returning rack's other servers are given as long, before chunks are copied there to spread them.
    pub rediscovery_timeout: Duration,

    /// Concurrent copies into and out of one disk, together.
    pub copies_per_disk_max: u32,
    pub concurrent_copies_max: usize,
    /// A replication scan queues this many chunks at each priority. The next scan finds the rest.
    pub queued_chunks_max: usize,

    /// How often each disk gets a routine audit. The interval is longer if the chunk table is large.
    pub audit_interval: Duration,
    pub concurrent_audits_max: usize,
    /// The most chunks that one entry of the log drops or changes.
    pub chunks_per_entry: u32,

    /// Every replica is verified at least this often, if the budgets allow.
    pub scrub_interval: Duration,
    /// A cluster scrubs at least this fast, so a small one finishes a pass in seconds.
    pub scrub_bytes_per_second: u64,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            tick_interval: Duration::from_millis(250),
            request_timeout: Duration::from_secs(20),
            finalize_delay: Duration::from_millis(100),
            adopt_timeout: Duration::from_millis(200),
            retry_interval: Duration::from_secs(2),
            rediscovery_timeout: Duration::from_secs(15),
            copies_per_disk_max: 4,
            concurrent_copies_max: 4096,
            queued_chunks_max: 1 << 18,
            audit_interval: Duration::from_secs(30),
            concurrent_audits_max: 256,
            chunks_per_entry: 512,
            scrub_interval: Duration::from_secs(14 * 24 * 60 * 60),
            scrub_bytes_per_second: 250_000_000,
        }
    }
}
