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

/// Bounds on a disk's delay as a multiple of its peers'. They limit how much load one disk can attract, and how long a
/// disk that has recovered goes unused.
const RATIO_MIN: f64 = 0.7;
const RATIO_MAX: f64 = 3.0;

/// The time constants, in seconds, with which slowness follows the samples up and down.
const RISE_TIME: f64 = 2.0;
const FALL_TIME: f64 = 4.0;
/// Slowness always decays towards 1, so a disk that was left is tried again by real appends.
const FORGET_TIME: f64 = 30.0;
/// A high rate is remembered for as long as its queue can show in reports.
const PEAK_RATE_TIME: f64 = 2.0;
const USUAL_RATE_TIME: f64 = 5.0;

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
    usual_rate: f64,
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
            disk.learn(typical, config.delay_floor.as_secs_f64(), elapsed);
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
        Self {
            reports: BTreeMap::new(),
            observed: None,
            peak_rate: 0.0,
            usual_rate: 0.0,
            slowness: 1.0,
            is_slow: false,
        }
    }
}

impl Disk {
    /// Takes the median of the primaries' reports, so that one slow or lying primary condemns nobody.
    fn observe(&mut self, rate: f64, elapsed: f64, now: Instant) {
        self.peak_rate = rate.max(self.peak_rate * decay(elapsed, knob!("PEAK", PEAK_RATE_TIME)));
        self.usual_rate = rate + (self.usual_rate - rate) * decay(elapsed, USUAL_RATE_TIME);
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFETIME);
        let reports = || self.reports.values().map(|(_, seen)| seen);
        let batches = reports().map(|seen| seen.batches).fold(0, u32::saturating_add);
        let mut delays: Vec<_> = reports().map(|seen| seen.delay).collect();
        delays.sort_by(f64::total_cmp);
        let delay = if knob!("POOL", 1.0) > 0.0 {
            let mut all: Vec<_> = reports().copied().collect();
            all.sort_by(|a, b| a.delay.total_cmp(&b.delay));
            all.truncate(all.len().max(2) - 1);
            all.into_iter()
                .map(|it| Observation { batches: it.batches.min(100), ..it })
                .reduce(Observation::merge)
                .map(|it| it.delay)
        } else {
            delays.get((delays.len().saturating_sub(1) as f64 * knob!("QUANTILE", 0.5)) as usize).copied()
        };
        self.observed = delay.map(|delay| Observation { batches, delay });
    }

    /// Slowness moves with the square of its error, so a fault shows within a second while noise averages out.
    fn learn(&mut self, typical: Typical, delay_floor: f64, elapsed: f64) {
        let mut level = self.slowness.ln() * decay(elapsed, knob!("FORGET", FORGET_TIME));
        if let Some(Observation { batches, delay }) = self.observed {
            let typical_delay = typical.delay.max(delay_floor);
            let ratio = delay.max(delay_floor) / typical_delay;
            // Load may account for a difference from the peers, but never makes one.
            let explained = self.ratio_due_to_load(typical.rate).clamp(ratio.min(1.0), ratio.max(1.0));
            let band = knob!("BAND", 1.25);
            let explained = explained * (ratio / explained).clamp(1.0 / band, band);
            let sample = (ratio / explained).powf(knob!("GAIN", 3.0)).max(RATIO_MIN * RATIO_MIN);
            let expected_max = (knob!("CAP_MS", 60.0) / 1e3 / typical_delay)
                .clamp(knob!("CAP_MIN", 1.4), RATIO_MAX * RATIO_MAX / 2.0);
            let sample_max = (expected_max / load_factor(self.peak_rate, typical.rate)).max(1.0);
            let error = sample.min(sample_max).ln() - level;
            let urgency = if knob!("URGENT", 1.0) > 0.0 { (sample.ln() - level).abs() } else { error.abs() };
            let trust = f64::from(batches.min(BATCHES_TRUSTED)) / f64::from(BATCHES_TRUSTED);
            let time = if error > 0.0 { knob!("RISE", RISE_TIME) } else { knob!("FALL", FALL_TIME) };
            level += error * (1.0 - decay(elapsed * trust * urgency, time));
        }
        self.slowness = level.exp();
        self.is_slow = self.slowness > if self.is_slow { SLOW_UNTIL } else { SLOW_FROM };
    }

    /// How many times the typical delay this disk's load would cause on a healthy disk. A load that is new to the disk
    /// may be more than it can take, and so explains far more than a load that it has been carrying.
    fn ratio_due_to_load(&self, typical_rate: f64) -> f64 {
        let peak = load_factor(self.peak_rate, typical_rate);
        let surge = peak / load_factor(self.usual_rate.max(typical_rate), typical_rate);
        peak * surge.max(1.0).powf(knob!("SURGE", 0.0))
    }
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
