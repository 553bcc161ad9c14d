//! The append load on each disk, as the sum of its leases.
//!
//! A disk's own figure is a heartbeat old, so a burst of grants would all pick the same idle disk. A lease is
//! booked here the moment it is placed, at the rate that its file was last seen to have.

use std::time::Duration;

use protocol::messages::heartbeat::Progress;
use protocol::{FileId, LeaseId, Offset};
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::catalog::DiskNumber;

/// What a lease costs even when it carries next to nothing, in bytes a second.
const LEAST_WEIGHT: u64 = 256 << 10;
const GREATEST_WEIGHT: u64 = 1 << 40;
/// A rate taken over less time than this is mostly noise.
const WEIGHING_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Bookings {
    by_file: FxHashMap<FileId, Booking>,
    by_disk: FxHashMap<DiskNumber, Load>,
    total_weight: u64,
}

#[derive(Clone, Copy)]
struct Booking {
    /// By replica.
    disks: [DiskNumber; 3],
    weight: u64,
    last_mark: Option<(LeaseId, Offset, Instant)>,
}

/// In bytes a second.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub written: u64,
    /// The part for which this disk's server is the primary.
    pub led: u64,
}

impl Bookings {
    pub fn load(&self, disk: DiskNumber) -> Load {
        self.by_disk.get(&disk).copied().unwrap_or_default()
    }

    /// Gives the file's weight. One that isn't known is taken to be like the others.
    pub fn cancel(&mut self, file: FileId) -> u64 {
        let Some(booking) = self.by_file.remove(&file) else {
            return self.total_weight.checked_div(self.by_file.len() as u64).unwrap_or(LEAST_WEIGHT);
        };
        self.count(&booking, -1);
        booking.weight
    }

    pub fn book(&mut self, file: FileId, disks: [DiskNumber; 3], weight: u64) {
        self.put(file, Booking { disks, weight, last_mark: None });
    }

    /// If the lease has advanced, gives its disks, and since when.
    pub fn weigh(&mut self, progress: &Progress, now: Instant) -> Option<([DiskNumber; 3], Instant)> {
        let mut booking = *self.by_file.get(&progress.lease.file)?;
        let mut advanced = None;
        if let Some((_, commit, then)) = booking.last_mark.filter(|(lease, ..)| *lease == progress.lease) {
            if now - then < WEIGHING_TIME {
                return None;
            }
            advanced = (progress.commit > commit).then_some((booking.disks, then));
            let rate = progress.commit.0.saturating_sub(commit.0) as f64 / (now - then).as_secs_f64();
            booking.weight = booking.weight.midpoint((rate as u64).clamp(LEAST_WEIGHT, GREATEST_WEIGHT));
        }
        booking.last_mark = Some((progress.lease, progress.commit, now));
        self.put(progress.lease.file, booking);
        advanced
    }

    fn put(&mut self, file: FileId, booking: Booking) {
        if let Some(before) = self.by_file.insert(file, booking) {
            self.count(&before, -1);
        }
        self.count(&booking, 1);
    }

    fn count(&mut self, booking: &Booking, sign: i64) {
        let add = |sum: &mut u64| *sum = sum.strict_add_signed(sign * booking.weight as i64);
        add(&mut self.total_weight);
        add(&mut self.by_disk.entry(booking.disks[0]).or_default().led);
        booking.disks.iter().for_each(|disk| add(&mut self.by_disk.entry(*disk).or_default().written));
    }
}
