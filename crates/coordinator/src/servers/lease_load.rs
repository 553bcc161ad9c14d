//! The append load on each disk, as the sum of its leases.
//!
//! A disk's own figure is a heartbeat old, so a burst of grants would all pick the same idle disk. A lease is
//! counted here the moment it is placed, at the rate that its file was last seen to have.

use std::time::Duration;

use protocol::messages::heartbeat::Progress;
use protocol::{FileId, LeaseId, Offset};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::catalog::DiskNumber;

/// The rate that a lease counts for even when it carries next to nothing, in bytes a second.
const RATE_MIN: u64 = 256 << 10;
const RATE_MAX: u64 = 1 << 40;
/// A rate taken over less time than this is mostly noise.
const SAMPLE_INTERVAL_MIN: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LeaseLoad {
    by_file: FxHashMap<FileId, LeaseRate>,
    by_disk: FxHashMap<DiskNumber, DiskLoad>,
    total_rate: u64,
}

#[derive(Clone, Copy)]
struct LeaseRate {
    /// By slot, so the primary's is first.
    disks: [DiskNumber; 3],
    rate: u64,
    last_sample: Option<(LeaseId, Offset, Instant)>,
}

/// A disk's load, in bytes a second.
#[derive(Clone, Copy, Default)]
pub struct DiskLoad {
    pub written: u64,
    /// The part for which this disk's server is the primary.
    pub as_primary: u64,
}

impl LeaseLoad {
    pub fn disk_load(&self, disk: DiskNumber) -> DiskLoad {
        self.by_disk.get(&disk).copied().unwrap_or_default()
    }

    /// Removes the file's lease, and returns its rate. A file that has none is taken to have the average rate.
    pub fn remove(&mut self, file: FileId) -> u64 {
        let Some(lease_rate) = self.by_file.remove(&file) else {
            return self.total_rate.checked_div(self.by_file.len() as u64).unwrap_or(RATE_MIN);
        };
        self.add_to_totals(&lease_rate, -1);
        lease_rate.rate
    }

    pub fn insert(&mut self, file: FileId, disks: [DiskNumber; 3], rate: u64) {
        self.replace(file, LeaseRate { disks, rate, last_sample: None });
    }

    /// Updates the lease's rate. If its commit mark has advanced, returns its disks and the time of the previous sample.
    pub fn handle_progress(
        &mut self,
        progress: &Progress,
        now: Instant,
    ) -> Option<([DiskNumber; 3], Instant)> {
        let mut lease_rate = *self.by_file.get(&progress.lease.file)?;
        let mut advanced = None;
        if let Some((_, commit, then)) = lease_rate.last_sample.filter(|(lease, ..)| *lease == progress.lease)
        {
            if now - then < SAMPLE_INTERVAL_MIN {
                return None;
            }
            advanced = (progress.commit > commit).then_some((lease_rate.disks, then));
            let sampled = progress.commit.0.saturating_sub(commit.0) as f64 / (now - then).as_secs_f64();
            lease_rate.rate = lease_rate.rate.midpoint((sampled as u64).clamp(RATE_MIN, RATE_MAX));
        }
        lease_rate.last_sample = Some((progress.lease, progress.commit, now));
        self.replace(progress.lease.file, lease_rate);
        advanced
    }

    fn replace(&mut self, file: FileId, lease_rate: LeaseRate) {
        if let Some(before) = self.by_file.insert(file, lease_rate) {
            self.add_to_totals(&before, -1);
        }
        self.add_to_totals(&lease_rate, 1);
    }

    fn add_to_totals(&mut self, lease_rate: &LeaseRate, sign: i64) {
        let add = |sum: &mut u64| *sum = sum.strict_add_signed(sign * lease_rate.rate as i64);
        add(&mut self.total_rate);
        add(&mut self.by_disk.entry(lease_rate.disks[0]).or_default().as_primary);
        lease_rate.disks.iter().for_each(|disk| add(&mut self.by_disk.entry(*disk).or_default().written));
    }
}
