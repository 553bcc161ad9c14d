//! Estimating how many bytes a second the disk could append, from the syncs that it does anyway. No IO.
//!
//! With group commit a disk is busy all the time at a fraction of what it can do, since each flush has a fixed cost, and
//! flushes only grow as the load does. So the estimate is the rate at which a flush takes in *more* bytes: how much
//! more it carried than the quickest sync, over how much longer it took. While the disk is saturated, it is no more than
//! what the disk gets through.

use std::collections::VecDeque;
use std::time::Duration;

use runtime::Instant;

/// The time of a smaller flush is nearly all fixed cost and jitter.
const FLUSH_BYTES_MIN: u64 = 64 << 10;
const SAMPLES_MAX: usize = 256;
/// There is no estimate until the samples hold this much. A disk's first flushes are slow, since they create files.
const SAMPLED_BYTES_MIN: u64 = 3 << 20;
/// A sample's weight falls by a factor of e in this time, so that a change shows soon at any load.
const SAMPLE_FADES_IN: Duration = Duration::from_secs(10);
/// Placement avoids a disk that was slow, so it may get no new samples. Forgetting the old ones gives it another try.
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(300);
/// At least one part in this many of a flush's time is put down to its bytes, which bounds an overestimate.
const TRANSFER_PART_MIN: u32 = 16;
/// Each small sync on an idle disk lets the quickest grow by this factor, in case the disk has become slower.
const QUICKEST_GROWTH: f64 = 1.01;
/// Saturation is judged over this long. A flush that takes `STALL_TIME` is no sign of it.
const PERIOD: Duration = Duration::from_secs(2);
const STALL_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct CapacityEstimator {
    syncs_under_way: usize,
    /// When the first of the syncs that have kept the disk busy began.
    busy_since: Option<Instant>,
    /// When the latest flush ended, which is when the first of its syncs did.
    flush_ended: Option<Instant>,
    latest: Flush,
    quickest: Option<Flush>,
    samples: VecDeque<Sample>,
    period: Option<Period>,
    /// The disk's rate in the period before, if it was saturated then.
    saturated_rate: Option<u64>,
}

/// The sum of the flushes since a time.
struct Period {
    began: Instant,
    flush_count: u32,
    total: Flush,
}

/// Syncs that ended together, and how long the disk was busy with them.
#[derive(Clone, Copy, Default)]
struct Flush {
    bytes: u64,
    time: Duration,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    bytes: u64,
    bytes_per_second: u64,
}

impl CapacityEstimator {
    /// Returns `now`, to be handed back when the sync ends.
    pub fn handle_sync_begun(&mut self, now: Instant) -> Instant {
        self.syncs_under_way += 1;
        self.busy_since.get_or_insert(now);
        now
    }

    /// `bytes` is how many the sync made durable, and so zero if it failed.
    pub fn handle_sync_ended(&mut self, began: Instant, bytes: u64, now: Instant) {
        let busy_since = self.busy_since.expect("the sync has begun");
        self.syncs_under_way -= 1;
        if self.syncs_under_way == 0 {
            self.busy_since = None;
        }
        if bytes == 0 {
            return;
        }
        let quickest = self.update_quickest(Flush { bytes, time: now - began }, began == busy_since);
        let time = now - self.flush_ended.map_or(busy_since, |ended| ended.max(busy_since));
        // No flush is much quicker than the quickest sync, so a sync that ends sooner was part of the latest.
        if time >= quickest.time * 9 / 10 {
            self.samples.extend(self.sample(quickest));
            if self.samples.len() > SAMPLES_MAX {
                self.samples.pop_front();
            }
            self.add_to_period(quickest, now);
            self.latest = Flush { bytes: 0, time };
            self.flush_ended = Some(now);
        }
        self.latest.bytes += bytes;
    }

    /// In bytes a second. It is the median sample by bytes, so that large flushes decide, and a stall doesn't.
    pub fn estimate(&self, now: Instant) -> Option<u64> {
        let samples = self.samples.iter().copied().chain(self.sample(self.quickest?));
        let mut samples: Vec<_> = samples.filter(|sample| now - sample.at < SAMPLE_AGE_MAX).collect();
        if samples.iter().map(|sample| sample.bytes).sum::<u64>() < SAMPLED_BYTES_MIN {
            return None;
        }
        samples.sort_unstable_by_key(|sample| sample.bytes_per_second);
        let weight = |it: &Sample| it.bytes as f64 * (-(now - it.at).div_duration_f64(SAMPLE_FADES_IN)).exp();
        let mut to_median = samples.iter().map(weight).sum::<f64>() / 2.0;
        let median = samples.iter().find(|sample| {
            to_median -= weight(sample);
            to_median <= 0.0
        });
        let is_recent = self.period.as_ref().is_some_and(|period| now - period.began < 2 * PERIOD);
        Some(median?.bytes_per_second.min(self.saturated_rate.filter(|_| is_recent).unwrap_or(u64::MAX)))
    }

    /// A disk is saturated if it is nearly always busy, and mostly not with fixed costs. The median is then too hopeful
    /// of one that stalls often, or is shared.
    fn add_to_period(&mut self, quickest: Flush, now: Instant) {
        let ended = self.flush_ended.unwrap_or(now);
        let period =
            self.period.get_or_insert(Period { began: ended, flush_count: 0, total: Flush::default() });
        if self.latest.time < STALL_TIME {
            period.flush_count += 1;
            period.total.bytes += self.latest.bytes;
            period.total.time += self.latest.time;
        }
        let elapsed = ended - period.began;
        if elapsed >= PERIOD {
            let transfer_time = period.total.time.saturating_sub(quickest.time * period.flush_count);
            let is_saturated = transfer_time > elapsed * 3 / 4;
            self.saturated_rate =
                is_saturated.then(|| (period.total.bytes as f64 / transfer_time.as_secs_f64()) as u64);
            *period = Period { began: ended, flush_count: 0, total: Flush::default() };
        }
    }

    fn update_quickest(&mut self, sync: Flush, found_disk_idle: bool) -> Flush {
        let quickest = self.quickest.get_or_insert(sync);
        if found_disk_idle && sync.bytes < FLUSH_BYTES_MIN {
            quickest.time = quickest.time.mul_f64(QUICKEST_GROWTH);
        }
        if sync.time < quickest.time {
            *quickest = sync;
        }
        *quickest
    }

    /// What the latest flush says of the disk, if it was large enough to say anything.
    fn sample(&self, quickest: Flush) -> Option<Sample> {
        let Flush { bytes, time } = self.latest;
        let transfer_time = time.saturating_sub(quickest.time).max(time / TRANSFER_PART_MIN);
        if bytes < FLUSH_BYTES_MIN.max(2 * quickest.bytes) || transfer_time.is_zero() {
            return None;
        }
        let bytes_per_second = ((bytes - quickest.bytes) as f64 / transfer_time.as_secs_f64()) as u64;
        Some(Sample { at: self.flush_ended?, bytes, bytes_per_second })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// A disk with group commit: a flush takes all the syncs that were waiting when it began.
    struct Disk {
        estimator: CapacityEstimator,
        now: Instant,
        bytes_per_second: u64,
        fixed_cost: Duration,
    }

    impl Disk {
        fn new(bytes_per_second: u64, fixed_ms: u64) -> Self {
            let fixed_cost = Duration::from_millis(fixed_ms);
            Self { estimator: CapacityEstimator::default(), now: Instant::BOOT, bytes_per_second, fixed_cost }
        }

        /// Offers syncs of these sizes in turn at a steady rate, and lets the disk finish them.
        fn offer(&mut self, bytes_per_second: u64, sizes: &[u64], seconds: u64) {
            let (mut arrival, until) = (self.now, self.now + Duration::from_secs(seconds));
            let (mut waiting, mut flushing, mut flush_ends) = (Vec::new(), Vec::new(), None);
            let mut sizes = sizes.iter().copied().cycle();
            while arrival < until || flush_ends.is_some() {
                if let Some(ends) = flush_ends.take_if(|ends| *ends <= arrival || arrival >= until) {
                    self.now = ends;
                    for (began, bytes) in flushing.drain(..) {
                        self.estimator.handle_sync_ended(began, bytes, ends);
                    }
                } else {
                    let bytes = sizes.next().unwrap();
                    self.now = arrival;
                    self.estimator.handle_sync_begun(arrival);
                    waiting.push((arrival, bytes));
                    arrival = arrival + Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
                }
                if flush_ends.is_none() && !waiting.is_empty() {
                    flushing = std::mem::take(&mut waiting);
                    let bytes: u64 = flushing.iter().map(|(_, bytes)| bytes).sum();
                    let transfer = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64);
                    flush_ends = Some(self.now + self.fixed_cost + transfer);
                }
            }
        }

        #[track_caller]
        fn assert_is_known(&self) {
            let estimate = self.estimator.estimate(self.now).unwrap();
            assert!(estimate.abs_diff(self.bytes_per_second) < self.bytes_per_second / 10, "{estimate}");
        }
    }

    const MIXED: &[u64] = &[1_000, 200_000, 30_000, 5_000, 100_000];

    #[test]
    fn a_second_of_any_load_gives_the_disks_rate() {
        for (speed, fixed_ms) in [(40, 2), (120, 8), (1000, 1)] {
            for percent in [10, 50, 95, 300] {
                let mut disk = Disk::new(speed * MB, fixed_ms);
                disk.offer(speed * MB * percent / 100, MIXED, 1);
                disk.assert_is_known();
            }
        }
    }

    #[test]
    fn syncs_that_are_all_small_or_all_alike_give_no_estimate() {
        for (bytes_per_second, size) in [(MB, 1_000), (10 * MB, MB)] {
            let mut disk = Disk::new(40 * MB, 2);
            disk.offer(bytes_per_second, &[size], 5);
            assert_eq!(disk.estimator.estimate(disk.now), None);
        }
    }

    #[test]
    fn a_disk_that_changes_is_measured_anew() {
        let mut disk = Disk::new(200 * MB, 1);
        disk.offer(50 * MB, MIXED, 5);
        (disk.bytes_per_second, disk.fixed_cost) = (20 * MB, Duration::from_millis(5));
        disk.offer(2 * MB, MIXED, 40);
        disk.assert_is_known();
        assert_eq!(disk.estimator.estimate(disk.now + SAMPLE_AGE_MAX), None);
    }

    #[test]
    fn a_disk_that_is_saturated_is_credited_with_no_more_than_it_gets_through() {
        let mut disk = Disk::new(100 * MB, 1);
        disk.offer(MB, MIXED, 1);
        // Every other flush is held up, as if by another user of the device.
        for (bytes, ms) in [(MB, 11), (70_000, 14)].repeat(200) {
            disk.estimator.handle_sync_begun(disk.now);
            disk.estimator.handle_sync_ended(disk.now, bytes, disk.now + Duration::from_millis(ms));
            disk.now = disk.now + Duration::from_millis(ms);
        }
        assert!(disk.estimator.estimate(disk.now).unwrap() < 50 * MB);
        disk.offer(10 * MB, MIXED, 5);
        disk.assert_is_known();
    }

    #[test]
    fn a_stall_or_a_failed_sync_changes_nothing() {
        let mut disk = Disk::new(40 * MB, 2);
        disk.offer(10 * MB, MIXED, 1);
        for (bytes, took) in [(MB, Duration::from_secs(5)), (0, Duration::ZERO)] {
            disk.estimator.handle_sync_begun(disk.now);
            disk.estimator.handle_sync_ended(disk.now, bytes, disk.now + took);
            disk.now = disk.now + took;
        }
        disk.offer(10 * MB, MIXED, 1);
        disk.assert_is_known();
    }
}
