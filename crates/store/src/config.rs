//! The store's limits and timeouts.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// How many replicas may be writing and syncing at once. Each takes a thread while it does.
    pub concurrent_syncs: usize,
    /// The fewest syncs that a disk may be given at once. A slower disk is given more.
    pub least_window_syncs: usize,
    /// The syncs under way hold what the disk gets through in this time, plus `least_window_bytes`. The rest wait in
    /// memory.
    pub window_duration: Duration,
    pub least_window_bytes: usize,
    /// A group of appends smaller than this costs the disk less to write twice than to sync by itself.
    pub journal_below_bytes: usize,
    /// The journal grows, as it is used, to four segments at most. Each is at most 1/200 of the disk.
    pub journal_segment_bytes: u64,
    /// A segment is closed at this age, however little it holds.
    pub journal_segment_max_age: Duration,
    /// The journal is emptied once nothing has been added for this long.
    pub journal_idle_timeout: Duration,
    pub concurrent_reads: usize,
    /// How many replicas may be being read from end to end, or replayed from the journal.
    pub concurrent_scans: usize,
    /// The files kept open between uses. Each sync, read, scan and copy under way may hold one more.
    pub open_files: usize,
    /// A file that goes unused for this long is closed, and its pages no longer count as hot.
    pub idle_file_timeout: Duration,
    pub scan_piece_bytes: usize,
    /// A copy syncs each time it has written this much, so that no append waits behind a whole chunk.
    pub copy_sync_bytes: usize,
    /// The size of the reserve file, which is deleted to make space when the disk fills. At most a hundredth of the
    /// disk, and enough to replace its identity file.
    pub reserve_bytes: u64,
    /// A full disk takes writes again once this much is free, or a fiftieth of it.
    pub resume_free_bytes: u64,
    /// The oldest files in quarantine go when it holds more than this, or a twentieth of the disk.
    pub quarantine_bytes: u64,
    pub quarantine_max_age: Duration,
    /// How often the health of a busy, full or failed disk is checked. An idle one is checked a fifth as often.
    pub check_interval: Duration,
    /// A disk that has calls pending, and finishes none for this long, is avoided for new leases and copies.
    pub stall_timeout: Duration,
    /// After a stall of this long, or more if its calls have lately been slow, the disk's leases are fenced.
    pub silence_timeout: Duration,
    /// After a stall of this long, the disk counts as failed. A hard disk may take 7 s to give up on a bad sector.
    pub hang_timeout: Duration,
    /// How long to wait for the directory's lock, which a process that was just killed may still hold.
    pub lock_timeout: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            concurrent_syncs: 64,
            least_window_syncs: 3,
            window_duration: Duration::from_millis(40),
            least_window_bytes: 4 << 20,
            journal_below_bytes: 48 << 10,
            journal_segment_bytes: 64 << 20,
            journal_segment_max_age: Duration::from_secs(20),
            journal_idle_timeout: Duration::from_secs(1),
            concurrent_reads: 32,
            concurrent_scans: 8,
            open_files: 4096,
            idle_file_timeout: Duration::from_secs(30),
            scan_piece_bytes: 1 << 20,
            copy_sync_bytes: 4 << 20,
            reserve_bytes: 256 << 10,
            resume_free_bytes: 128 << 20,
            quarantine_bytes: 64 << 30,
            quarantine_max_age: Duration::from_secs(7 * 24 * 60 * 60),
            check_interval: Duration::from_secs(1),
            stall_timeout: Duration::from_millis(400),
            silence_timeout: Duration::from_millis(650),
            hang_timeout: Duration::from_secs(8),
            lock_timeout: Duration::from_secs(1),
        }
    }
}
