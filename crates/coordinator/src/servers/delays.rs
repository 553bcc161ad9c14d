//! How slow each disk is, judged by the delays that primaries see from it and from its peers.
//!
//! A disk's *delay* is how long batches wait for it. Its *slowness* is 1 if it is like its peers, and higher if it has a
//! longer delay than its load explains. A slow disk, a starved process and a long link all look the same.
//!
//! No IO: time is an argument. Rates are in bytes a second, and delays in seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use runtime::Instant;

use crate::catalog::{DiskNumber, ServerNumber};

/// A primary's report counts for this long, which is a little over a heartbeat interval.
const REPORT_LIFETIME: Duration = Duration::from_millis(1500);
/// A delay that rests on fewer batches than this counts for less.
const BATCHES_TRUSTED: u32 = 8;

/// A delay within this factor of the typical one is noise. Slowness tends to a power of what is beyond that, so a disk
/// with twice the typical delay is worse when idle than the others are under load, and is left.
const NOISE_FACTOR: f64 = 1.25;
const SLOWNESS_POWER: i32 = 3;
/// Limits how much load a fast disk attracts.
const SLOWNESS_MIN: f64 = 0.5;
/// A disk's expected delay is capped at this many seconds, as a multiple of the typical delay that is within the range
/// below. In a busy cluster a little more load makes much more delay, and to empty a disk would overload the rest. So
/// there a disk sheds its load in steps, each only if it is still slow after the last.
const EXPECTED_DELAY_MAX: f64 = 0.06;
const EXPECTED_RATIO_MAX: (f64, f64) = (1.4, 4.5);

/// The time constants, in seconds, with which slowness follows a sample that differs from it by a factor of e.
const RISE_TIME: f64 = 2.0;
const FALL_TIME: f64 = 4.0;
/// Slowness decays towards 1, so a disk that was left is tried again by real appends.
const FORGET_TIME: f64 = 30.0;
/// A high rate is remembered for as long as its queue can show in reports.
const PEAK_RATE_TIME: f64 = 2.0;

/// Operators are told of a disk from the first of these values of slowness, until it falls to the second.
const SLOW_FROM: f64 = 2.0;
const SLOW_UNTIL: f64 = 1.2;

#[derive(Default)]
pub struct Delays {
    disks: BTreeMap<DiskNumber, Disk>,
    typical_delay: f64,
}

struct Disk {
    /// The latest report of each primary.
    reports: BTreeMap<ServerNumber, (Instant, Observation)>,
    /// What those reports amount to.
    observed: Option<Observation>,
    peak_rate: f64,
    slowness: f64,
    is_slow: bool,
}

/// How long some batches waited for one disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    pub batches: u32,
    /// The fourth root of the mean fourth power of their times. Short stalls show in it, where a mean hides them.
    pub delay: f64,
}

/// The delay and the rate of the median disk that is in use.
#[derive(Clone, Copy)]
struct Typical {
    delay: f64,
    rate: f64,
}

impl Observation {
    pub fn merge(self, other: Self) -> Self {
        let sum = |it: Self| f64::from(it.batches) * it.delay.powi(4);
        let count = f64::from(self.batches) + f64::from(other.batches);
        let delay = ((sum(self) + sum(other)) / count.max(1.0)).powf(0.25);
        Self { batches: self.batches.saturating_add(other.batches), delay }
    }
}

impl Delays {
    pub fn handle_report(
        &mut self,
        primary: ServerNumber,
        disk: DiskNumber,
        seen: Observation,
        now: Instant,
    ) {
        self.disks.entry(disk).or_default().reports.insert(primary, (now, seen));
    }

    /// Moves each disk's slowness towards what the reports now say. `rates` lists every disk, and `elapsed` is the time
    /// since the last call.
    pub fn update(
        &mut self,
        rates: impl Iterator<Item = (DiskNumber, u64)>,
        config: &crate::balance::Config,
        elapsed: Duration,
        now: Instant,
    ) {
        let elapsed = elapsed.as_secs_f64();
        let mut before = std::mem::take(&mut self.disks);
        self.disks.extend(rates.map(|(number, rate)| {
            let mut disk = before.remove(&number).unwrap_or_default();
            disk.observe(rate as f64, elapsed, now);
            (number, disk)
        }));

        let in_use = || self.disks.values().filter_map(|disk| Some((disk.observed?.delay, disk.peak_rate)));
        self.typical_delay = median(in_use().map(|(delay, _)| delay).collect()).unwrap_or(0.0);
        let typical_rate = median(in_use().map(|(_, rate)| rate).collect()).unwrap_or(0.0);
        let typical = Typical { delay: self.typical_delay, rate: typical_rate.max(config.disk_rate_min()) };
        for disk in self.disks.values_mut() {
            disk.learn(typical, config.delay_floor.as_secs_f64().max(1e-6), elapsed);
        }
    }

    /// The median disk's delay. It is zero while there are no appends.
    pub fn typical_delay(&self) -> Duration {
        Duration::from_secs_f64(self.typical_delay)
    }

    pub fn delay(&self, disk: DiskNumber) -> Option<Duration> {
        Some(Duration::from_secs_f64(self.disks.get(&disk)?.observed?.delay))
    }

    pub fn slowness(&self, disk: DiskNumber) -> f64 {
        self.disks.get(&disk).map_or(1.0, |disk| disk.slowness)
    }

    /// Whether the disk is so much slower than its peers that an operator should know.
    pub fn is_slow(&self, disk: DiskNumber) -> bool {
        self.disks.get(&disk).is_some_and(|disk| disk.is_slow)
    }
}

impl Default for Disk {
    fn default() -> Self {
        Self { reports: BTreeMap::new(), observed: None, peak_rate: 0.0, slowness: 1.0, is_slow: false }
    }
}

impl Disk {
    /// Takes the median of the primaries' reports, so that one slow or lying primary condemns nobody.
    fn observe(&mut self, rate: f64, elapsed: f64, now: Instant) {
        self.peak_rate = rate.max(self.peak_rate * decay(elapsed, PEAK_RATE_TIME));
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFETIME);
        let reports = || self.reports.values().map(|(_, seen)| seen);
        let batches = reports().map(|seen| seen.batches).fold(0, u32::saturating_add);
        let delay = median(reports().map(|seen| seen.delay).collect());
        self.observed = delay.map(|delay| Observation { batches, delay });
    }

    fn learn(&mut self, typical: Typical, delay_floor: f64, elapsed: f64) {
        let mut slowness = self.slowness.powf(decay(elapsed, FORGET_TIME));
        if let Some(Observation { batches, delay }) = self.observed {
            let typical_delay = typical.delay.max(delay_floor);
            let load = load_factor(self.peak_rate, typical.rate);
            let sample = slowness_sample(delay.max(delay_floor) / typical_delay, load);
            let trust = f64::from(batches.min(BATCHES_TRUSTED)) / f64::from(BATCHES_TRUSTED);
            let ratio_max =
                (EXPECTED_DELAY_MAX / typical_delay).clamp(EXPECTED_RATIO_MAX.0, EXPECTED_RATIO_MAX.1);
            slowness = follow(slowness, sample, (ratio_max / load).max(1.0), trust * elapsed);
            // A disk that keeps up only because it has less load than its peers is no faster than it was thought to be.
            slowness = slowness.max(self.slowness.min(delay / typical_delay / load));
        }
        self.slowness = slowness;
        self.is_slow = slowness > if self.is_slow { SLOW_UNTIL } else { SLOW_FROM };
    }
}

/// Moves a slowness towards a sample, but not above `max`. The further off the sample is, the faster it is followed. So a
/// fault shows at once, and noise averages out.
fn follow(slowness: f64, sample: f64, max: f64, elapsed: f64) -> f64 {
    let target = sample.min(max);
    let time = if target > slowness { RISE_TIME } else { FALL_TIME };
    target * (slowness / target).powf(decay(elapsed * (sample / slowness).ln().abs(), time))
}

/// The slowness that one observation suggests, from the disk's delay and its load factor, each as a multiple of the
/// typical disk's. Load may account for a difference in delay, but never makes one.
fn slowness_sample(delay_ratio: f64, load: f64) -> f64 {
    let unexplained = delay_ratio / load.clamp(delay_ratio.min(1.0), delay_ratio.max(1.0));
    let beyond_noise = unexplained / unexplained.clamp(1.0 / NOISE_FACTOR, NOISE_FACTOR);
    beyond_noise.powi(SLOWNESS_POWER).max(SLOWNESS_MIN)
}

/// How delay grows with load: a disk at the `typical` rate is taken to have twice the delay of an idle one.
pub fn load_factor(rate: f64, typical: f64) -> f64 {
    (1.0 + rate / typical) / 2.0
}

/// The part of a value that is left after `elapsed`, if it decays exponentially.
fn decay(elapsed: f64, time_constant: f64) -> f64 {
    (-elapsed / time_constant).exp()
}

/// Of two middle values this gives the lower, so that two primaries have to agree before a disk counts as slow.
pub fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}
