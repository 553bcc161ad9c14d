//! How slow each disk is, judged by the delays that primaries see from it and from its peers.
//!
//! A disk's *delay* is how long batches wait for it. Its *slowness* is 1 if it is like its peers, and about 2 if it keeps
//! up with them only at half their rate. A slow disk, a starved process and a long link all look the same.
//!
//! No IO: time is an argument. Rates are in bytes a second, and delays in seconds.

use std::time::Duration;

use runtime::Instant;

use super::number_map::NumberMap;
use crate::catalog::{DiskNumber, ServerNumber};

/// A primary's report counts for this long, which is a little over a heartbeat interval.
const REPORT_LIFETIME: Duration = Duration::from_millis(1500);
/// A delay that rests on fewer batches than this counts for less.
const BATCHES_TRUSTED: u32 = 8;

/// The cluster is busy once a quarter of its disks have this many times the delay floor. A queue's delay grows ever faster
/// with its load, so from there on the same difference in delay stands for a smaller difference in speed.
const BUSY_DELAY_FACTOR: f64 = 1.4;
const BUSY_POWER: f64 = 0.75;
/// A healthy disk's expected delay when it is idle, as a part of that at the typical rate. The rest grows with its rate.
const IDLE_DELAY: f64 = 0.2;
/// The first limits how much load a fast disk attracts, and the second how long a sick one is remembered.
const SLOWNESS_MIN: f64 = 0.5;
const SLOWNESS_MAX: f64 = 30.0;

/// The time constants, in seconds, with which slowness follows its samples.
const RISE_TIME: f64 = 1.5;
const FALL_TIME: f64 = 3.0;
/// Slowness decays towards 1, so a disk that was left is tried again by real appends. While a disk is in use the decay is
/// far slower, or a disk of half the speed would be overloaded again and again.
const FORGET_TIME: f64 = 45.0;
const FORGET_TIME_IN_USE: f64 = 200.0;
/// On noisy hosts every disk has bad spells, and the few that had none lately would carry the load of all. So there a disk that is no
/// slower than the median is soon forgiven.
const FORGET_TIME_ON_NOISY_HOSTS: f64 = 10.0;

/// A disk's lag raises its slowness only by what it exceeds this many times the median disk's swing from its usual lag. On
/// noisy hosts a disk would otherwise seem ever slower as it was given less, since its delay doesn't fall with its rate.
const NOISE_FACTOR: f64 = 3.0;
/// A disk counts as faster than its peers only by what its lead exceeds this many times that. It is then given more, and keeping up
/// with that confirms its speed. So on noisy hosts one lucky moment would double a server's load, and fill its link.
const LUCK_FACTOR: f64 = 5.0;
/// Luck up to this lag can shift little load, and is ignored.
const LUCK_NEGLIGIBLE: f64 = 0.2;
/// The time constant of a disk's usual lag, and of that median.
const NOISE_TIME: f64 = 3.0;

/// Operators are told of a disk from the first of these values of slowness, until it falls to the second.
const SLOW_FROM: f64 = 4.5;
const SLOW_UNTIL: f64 = 3.5;

#[derive(Default)]
pub struct Delays {
    disks: NumberMap<DiskNumber, Disk>,
    typical_delay: f64,
    noise: f64,
}

struct Disk {
    /// The latest report of each primary.
    reports: Vec<(ServerNumber, Instant, Observation)>,
    /// What those reports amount to.
    observed: Option<Observation>,
    rate: f64,
    lag: f64,
    usual_lag: f64,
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

/// What a disk is compared with.
#[derive(Clone, Copy)]
struct Peers {
    /// The median delay and the median rate of the disks that are in use, each raised to its floor.
    delay: f64,
    rate: f64,
    delay_floor: f64,
    /// How much a difference in delay counts. It is 1 unless the cluster is busy.
    delay_weight: f64,
    /// The lag that chance explains.
    chance_lag: f64,
}

impl Peers {
    fn is_noisy(&self) -> bool {
        self.chance_lag / self.delay_weight > 2.0 * LUCK_NEGLIGIBLE
    }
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
        let reports = &mut self.disks.get_or_default(disk).reports;
        reports.retain(|(reporter, ..)| *reporter != primary);
        reports.push((primary, now, seen));
    }

    pub fn forget(&mut self, disk: DiskNumber) {
        self.disks.remove(&disk);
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
        rates.for_each(|(disk, rate)| self.disks.get_or_default(disk).observe(rate as f64, now));

        let in_use = self.disks.values().filter_map(|disk| Some((disk.observed?.delay, disk.rate)));
        let (mut delays, mut rates): (Vec<_>, Vec<_>) = in_use.unzip();
        self.typical_delay = quantile(&mut delays, 0.5).unwrap_or(0.0);
        let delay_floor = config.delay_floor.as_secs_f64().max(1e-6);
        let busyness = quantile(&mut delays, 0.75).unwrap_or(0.0) / (BUSY_DELAY_FACTOR * delay_floor);
        let peers = Peers {
            delay: self.typical_delay.max(delay_floor),
            rate: quantile(&mut rates, 0.5).unwrap_or(0.0).max(config.disk_rate_min()),
            delay_floor,
            delay_weight: busyness.max(1.0).powf(-BUSY_POWER),
            chance_lag: NOISE_FACTOR * self.noise,
        };
        self.disks.iter_mut().for_each(|(_, disk)| disk.learn(peers, elapsed.as_secs_f64()));

        let in_use =
            self.disks.values().filter(|disk| disk.observed.is_some_and(|it| it.delay > delay_floor));
        let mut swings = Vec::from_iter(in_use.map(|disk| (disk.lag - disk.usual_lag).abs()));
        // The disks that are below the floor have no swing that matters.
        swings.resize(delays.len(), 0.0);
        let noise = quantile(&mut swings, 0.5).unwrap_or(0.0);
        self.noise = noise + (self.noise - noise) * decay(elapsed.as_secs_f64(), NOISE_TIME);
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

    /// The logarithm of the disk's present delay over the median disk's, scaled down in a busy cluster. It is zero for a
    /// disk that isn't in use.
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
        Self {
            reports: Vec::new(),
            observed: None,
            rate: 0.0,
            lag: 0.0,
            usual_lag: 0.0,
            slowness: 1.0,
            is_slow: false,
        }
    }
}

impl Disk {
    /// Takes the median of the primaries' reports, so that one slow or lying primary condemns nobody.
    fn observe(&mut self, rate: f64, now: Instant) {
        self.rate = rate;
        self.reports.retain(|(_, at, _)| now - *at < REPORT_LIFETIME);
        let reports = || self.reports.iter().map(|(.., seen)| seen);
        let batches = reports().map(|seen| seen.batches).fold(0, u32::saturating_add);
        let delay = quantile(&mut Vec::from_iter(reports().map(|seen| seen.delay)), 0.5);
        self.observed = delay.map(|delay| Observation { batches, delay });
    }

    fn learn(&mut self, peers: Peers, elapsed: f64) {
        if let Some(Observation { batches, delay }) = self.observed {
            self.lag = peers.delay_weight * (delay.max(f64::MIN_POSITIVE) / peers.delay).ln();
            self.usual_lag = self.lag + (self.usual_lag - self.lag) * decay(elapsed, NOISE_TIME);
            let is_cleared = peers.is_noisy() && self.usual_lag <= 0.0 && self.slowness > 1.0;
            let forget_time = if is_cleared { FORGET_TIME_ON_NOISY_HOSTS } else { FORGET_TIME_IN_USE };
            self.slowness = self.slowness.powf(decay(elapsed, forget_time));
            let sample = self.slowness_sample(delay, peers);
            let trust = f64::from(batches.min(BATCHES_TRUSTED)) / f64::from(BATCHES_TRUSTED);
            let time = if sample > self.slowness { RISE_TIME } else { FALL_TIME };
            self.slowness = sample * (self.slowness / sample).powf(decay(trust * elapsed, time));
        } else {
            self.lag = 0.0;
            self.slowness = self.slowness.powf(decay(elapsed, FORGET_TIME));
        }
        self.is_slow = self.slowness > if self.is_slow { SLOW_UNTIL } else { SLOW_FROM };
    }

    /// The slowness with which the disk's expected delay, at its present rate, would match the delay that it has. So a
    /// disk that keeps up only because it has half its peers' rate keeps a slowness of about 2.
    fn slowness_sample(&self, delay: f64, peers: Peers) -> f64 {
        let lag = self.lag - self.lag.clamp(0.0, peers.chance_lag);
        // The square makes a disk with three times the typical delay worse when it is idle than the others under load.
        let ratio = (lag + lag.max(0.0).powi(2)).exp();
        // Only a longer delay than its peers' shows that a disk is slower, and only a shorter one that it is faster.
        let max = if lag > 0.0 { SLOWNESS_MAX } else { self.slowness };
        let luck = (LUCK_FACTOR * (peers.chance_lag / peers.delay_weight - LUCK_NEGLIGIBLE).max(0.0)).exp();
        let min = (luck * delay.max(peers.delay_floor) / peers.delay).powi(2).clamp(SLOWNESS_MIN, 1.0);
        (ratio / load_factor(self.rate, peers.rate)).max(min.min(self.slowness)).min(max)
    }
}

/// How a healthy disk's expected delay grows with its rate. It is 1 at the `typical` rate.
pub fn load_factor(rate: f64, typical: f64) -> f64 {
    IDLE_DELAY + (1.0 - IDLE_DELAY) * rate / typical
}

/// The part of a value that is left after `elapsed`, if it decays exponentially.
fn decay(elapsed: f64, time_constant: f64) -> f64 {
    (-elapsed / time_constant).exp()
}

/// Of two values around the quantile this gives the lower, so that two primaries have to agree that a disk is slow.
fn quantile(values: &mut [f64], part: f64) -> Option<f64> {
    let index = (values.len().checked_sub(1)? as f64 * part) as usize;
    Some(*values.select_nth_unstable_by(index, f64::total_cmp).1)
}
