//! The store's limits and timeouts.

use std::path::PathBuf;
use std::time::Duration;

use runtime::disk::Space;

#[derive(Clone, Debug)]
pub struct Config {
    /// A directory on another device, under which the log is kept. A start moves the log if it is somewhere else.
    pub log_dir: Option<PathBuf>,
    /// How many disks share that device.
    pub log_sharer_count: u64,
    /// A segment of the log is closed at this size, or at a hundredth of the disk. The drain holds one in memory.
    pub segment_bytes: u64,
    /// A log that is larger than this is drained even if that holds up appends. A start reads an index for each segment.
    pub log_bytes: u64,
    /// The same for its number of extents, each of which takes 16 bytes of memory.
    pub log_extents: usize,
    /// A segment is left in the log for this long, so that a burst isn't written twice while it lasts, and a file that
    /// is soon removed never is.
    pub drain_delay: Duration,
    /// Once appends have stopped for this long, all that isn't to stay in the log is drained.
    pub idle_timeout: Duration,
    /// A segment that has bytes of a removed replica is drained after this long, even if appends are queueing.
    pub erase_delay: Duration,
    /// How much of what was last appended stays in memory, for readers at the tail.
    pub cache_bytes: usize,
    /// How much stays in memory until it is drained, but at most four times `cache_bytes`. The more there is, the fewer seeks
    /// the drain makes.
    pub run_bytes: usize,
    /// A run of short extents is drained from memory once it has this many, so that one write and one sync save that many
    /// reads. They are short if this many fit in `transfer_bytes`.
    pub run_extents: usize,
    /// The least that the queue limits one read or write to, however slow the disk. The most is 128 times this.
    pub transfer_bytes: usize,
    /// The least size of the reserve file, which is deleted to make space when the disk fills. At most a hundredth of
    /// the disk, and enough to replace its identity file.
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
    /// After a stall or one sync of this long, the disk counts as failed. A hard disk may take 7 s to give up on a bad sector.
    pub hang_timeout: Duration,
    /// How long to wait for the directory's lock, which a process that was just killed may still hold.
    pub lock_timeout: Duration,
}

impl Config {
    /// The limits for each of a server's disks, which together take the memory that one does alone. Segments shrink last,
    /// since each costs the drain a seek for every replica in it.
    pub fn shared_by(self, disk_count: usize) -> Self {
        let quarter = |bytes: usize| bytes / disk_count.min(4);
        let segment_bytes = self.segment_bytes / disk_count.min(4) as u64;
        let mut shared = Self {
            segment_bytes,
            log_sharer_count: disk_count as u64,
            log_extents: self.log_extents / disk_count,
            cache_bytes: quarter(self.cache_bytes),
            run_bytes: quarter(self.run_bytes),
            ..self.clone()
        };
        if disk_count > 4 {
            let share_bytes = self.held_bytes_max() / disk_count as u64;
            shared.segment_bytes = segment_bytes.min(share_bytes / 2);
            let rest_bytes = (share_bytes - shared.segment_bytes) as usize;
            shared.cache_bytes = (self.cache_bytes / disk_count).min(rest_bytes);
            shared.run_bytes = rest_bytes - shared.cache_bytes;
        }
        shared
    }

    /// About the most that the store holds of its replicas' bytes: the cache, the runs and a segment that is being drained.
    pub fn held_bytes_max(&self) -> u64 {
        (self.cache_bytes + self.run_bytes) as u64 + self.segment_bytes
    }

    /// The limits for a log on a device of this size. The logs get half of it, which leaves room for their open segments.
    pub(crate) fn with_log_on(self, space: Space) -> Self {
        let share_bytes = space.total_bytes / 2 / self.log_sharer_count;
        Self {
            log_bytes: self.log_bytes.min(share_bytes),
            segment_bytes: self.segment_bytes.min(share_bytes / 8),
            ..self
        }
    }

    pub(crate) fn segment_bytes_on(&self, space: Space) -> u64 {
        self.segment_bytes.min(space.total_bytes / 100).max(1)
    }

    pub(crate) fn short_extent_bytes(&self) -> usize {
        self.transfer_bytes / self.run_extents
    }

    /// How much of a replica a scan or a copy holds in memory at a time.
    pub(crate) fn piece_bytes(&self) -> u32 {
        16 * self.transfer_bytes as u32
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            log_dir: None,
            log_sharer_count: 1,
            segment_bytes: 64 << 20,
            log_bytes: 1 << 40,
            log_extents: 4 << 20,
            drain_delay: Duration::from_secs(60),
            idle_timeout: Duration::from_secs(3),
            erase_delay: Duration::from_secs(60 * 60),
            cache_bytes: 64 << 20,
            run_bytes: 224 << 20,
            run_extents: 32,
            transfer_bytes: 256 << 10,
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
