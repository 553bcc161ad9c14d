//! How slow each disk is, judged by the delays that primaries see from it and from its peers.
//!
//! A disk's *delay* is how long batches wait for it. Its *slowness* is 1 if it is like its peers, and higher if it has a
//! longer delay than its load explains. A slow disk, a starved process and a long link all look the same.
//!
//! No IO: time is an argument. Rates are in bytes a second, and delays in seconds.

#![allow(dead_code)]
use std::collections::BTreeMap;
use std::time::Duration;

use runtime::Instant;
use crate::x::x;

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
    lag: f64,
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
    high: f64,
    rate: f64,
}

#[allow(dead_code)]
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
        let mut v: Vec<_> = in_use().map(|it| it.0).collect(); v.sort_by(f64::total_cmp);
        let high = v.get((v.len().saturating_sub(1) as f64 * x("HQ", 0.75)) as usize).copied().unwrap_or(0.0);
        let typical = Typical { high, delay: self.typical_delay, rate: typical_rate.max(config.disk_rate_min()) };
        for disk in self.disks.values_mut() {
            disk.learn(typical, config.delay_floor.as_secs_f64().max(1e-6), elapsed);
        }
        for (n, d) in &self.disks {
            crate::x::trace(|| format!("D {:.2} {} {:.2} {:.1} {:.2} {}", (now - Instant::BOOT).as_secs_f64(), n.0, d.peak_rate / 1e6, d.observed.map_or(0.0, |o| o.delay * 1e3), d.slowness, d.reports.values().map(|(_, o)| format!("{}:{:.1}", o.batches, o.delay * 1e3)).collect::<Vec<_>>().join(",")));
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

    pub fn lag(&self, disk: DiskNumber) -> f64 {
        self.disks.get(&disk).map_or(0.0, |disk| disk.lag)
    }

    /// Whether the disk is so much slower than its peers that an operator should know.
    pub fn is_slow(&self, disk: DiskNumber) -> bool {
        self.disks.get(&disk).is_some_and(|disk| disk.is_slow)
    }
}

impl Default for Disk {
    fn default() -> Self {
        Self { reports: BTreeMap::new(), observed: None, peak_rate: 0.0, slowness: 1.0, is_slow: false, lag: 0.0 }
    }
}

impl Disk {
    /// Takes the median of the primaries' reports, so that one slow or lying primary condemns nobody.
    fn observe(&mut self, rate: f64, elapsed: f64, now: Instant) {
        self.peak_rate = rate.max(self.peak_rate * decay(elapsed, x("PK", 0.001)));
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFETIME);
        let reports = || self.reports.values().map(|(_, seen)| seen);
        let batches = reports().map(|seen| seen.batches).fold(0, u32::saturating_add);
        let mut v: Vec<_> = reports().copied().collect();
        v.sort_by(|a, b| b.delay.total_cmp(&a.delay));
        let delay = if v.is_empty() { None } else if x("POOL", 0.0) > 0.0 {
            if v.len() > 1 { v[0].delay = v[1].delay; }
            Some(v.iter().map(|o| Observation { batches: o.batches.min(200), ..*o }).reduce(Observation::merge).unwrap().delay)
        } else { Some(v[((v.len() as f64 * x("Q", 0.5)) as usize).max(1).min(v.len() - 1)].delay) };
        self.observed = delay.map(|delay| Observation { batches, delay });
    }

    fn learn(&mut self, typical: Typical, delay_floor: f64, elapsed: f64) {
        self.lag = 0.0;
        let room = (delay_floor * x("RF", 1.4) / typical.high.max(1e-9)).min(1.0);
        let forget = if self.observed.is_some() { x("FO", 200.0) } else { x("F", 35.0) * room.powf(x("FK", 0.0)) };
        self.slowness = self.slowness.powf(decay(elapsed, forget));
        if let Some(Observation { batches, delay }) = self.observed {
            let typical_delay = typical.delay.max(delay_floor);
            let load = load_factor(self.peak_rate, typical.rate);
            let k = x("K", 1.0) * room.powf(x("EL", 0.75));
            let raw = (delay / typical_delay).ln() * k;
            let e = (raw + x("CV", 1.0) * raw.max(0.0).powi(2) - x("N", 0.0)).min(x("EC", 99.0) * room.powf(x("EP", 1.5)) + x("E0", 0.3)).exp();
            self.lag = raw;
            let least = (delay.max(delay_floor) / typical_delay).powf(x("LP", 2.0)).clamp(x("SMIN", 0.5), 1.0);
            let sample = (e / load).max(least.min(self.slowness)).min(if e > x("TH", 1.0) { x("SMAX", 30.0) } else { self.slowness });
            let sample = if e > x("NF", 99.0) { sample.max(self.slowness) } else { sample };
            let trust = f64::from(batches.min(x("BT", 8.0) as u32)) / x("BT", 8.0);
            let time = if sample > self.slowness { x("R", 1.5) } else { x("D", 3.0) };
            let speed = x("B", 1.0) + x("A", 0.0) * (sample / self.slowness).ln().abs().min(x("AM", 9.0));
            self.slowness = sample * (self.slowness / sample).powf(decay(trust * elapsed * speed, time));
        }
        self.is_slow = self.slowness > if self.is_slow { x("SU", 3.5) } else { x("SF", 4.5) };
    }
}

pub fn load_factor(rate: f64, typical: f64) -> f64 {
    let e = x("E", 0.25);
    (e + rate / typical) / (e + 1.0)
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
