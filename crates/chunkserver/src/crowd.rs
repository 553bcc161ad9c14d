//! Whether a crowd is appending, and if so how long a turn lasts.
//!
//! A wake-up and a system call cost more than most records do. So under a crowd a server works in turns: it reads all of its
//! sockets, steps each shard once, starts one commit group, writes once to each connection, and sleeps until the next turn.
//! That adds about three turns to an append, which must not slow down writers that wait for each answer.

use std::time::Duration;

use protocol::WriterId;
use runtime::Instant;

/// The frames of each period of this length decide how long the turns of the next are.
const PERIOD: Duration = Duration::from_millis(250);
/// Writers are counted by hashing them to this many bits. A collision only shortens the turns.
const WRITER_BITS: usize = 1 << 14;
/// Up to this many times the least rate for turns, a server has the CPU to send a batch of each lease in each turn.
const EAGER_LOAD_MAX: f64 = 6.0;

#[derive(Clone, Copy, Debug)]
pub struct TurnLimits {
    /// A server works in turns while it takes this many frames a second, as primary and as secondary. With fewer it has CPU
    /// to spare, and a turn would have little to share.
    pub frames_per_second_min: u32,
    /// A turn lasts half of this at that rate, and all of it from one and a half times that rate on.
    pub interval_max: Duration,
    /// A shorter turn isn't worth a sleep.
    pub interval_min: Duration,
    /// At least this many turns pass between two frames of the average writer.
    pub turns_per_frame_min: u32,
}

impl Default for TurnLimits {
    fn default() -> Self {
        Self {
            frames_per_second_min: 3000,
            interval_max: Duration::from_millis(1),
            interval_min: Duration::from_micros(400),
            turns_per_frame_min: 48,
        }
    }
}

pub(crate) struct CrowdMeter {
    limits: TurnLimits,
    period_began: Instant,
    frames: u64,
    writers: Box<[u64; WRITER_BITS / 64]>,
    /// The last period's frames, as a multiple of the least rate for turns.
    load: f64,
    interval: Option<Duration>,
}

impl CrowdMeter {
    pub fn new(limits: TurnLimits, now: Instant) -> Self {
        Self { limits, period_began: now, frames: 0, writers: Box::new([0; _]), load: 0.0, interval: None }
    }

    /// Takes the writer of each frame.
    pub fn count(&mut self, writers: impl IntoIterator<Item = WriterId>) {
        for writer in writers {
            let bit = writer.0 as usize % WRITER_BITS;
            self.writers[bit / 64] |= 1 << (bit % 64);
            self.frames += 1;
        }
    }

    /// The time from the start of one turn to the start of the next. With `None`, each message is handled as it comes.
    pub fn turn_interval(&mut self, now: Instant) -> Option<Duration> {
        let elapsed = now - self.period_began;
        if elapsed >= PERIOD {
            self.load =
                self.frames as f64 / elapsed.as_secs_f64() / f64::from(self.limits.frames_per_second_min);
            self.interval = self.interval_after(elapsed);
            self.period_began = now;
            self.frames = 0;
            self.writers.fill(0);
        }
        self.interval
    }

    /// Whether small records needn't wait for their lease's batch in flight, because the server has CPU to spare or the turns
    /// gather them well enough.
    pub fn is_eager(&self) -> bool {
        self.load < 1.0 || (self.interval.is_some() && self.load <= EAGER_LOAD_MAX)
    }

    fn interval_after(&self, elapsed: Duration) -> Option<Duration> {
        let TurnLimits { interval_max, interval_min, turns_per_frame_min, .. } = self.limits;
        let load = self.load;
        if load < 1.0 {
            return None;
        }
        let writers: u32 = self.writers.iter().map(|word| word.count_ones()).sum();
        let writers_gap = elapsed.mul_f64(f64::from(writers) / self.frames as f64);
        let interval = interval_max.mul_f64(load.min(1.5) - 0.5).min(writers_gap / turns_per_frame_min);
        (interval >= interval_min).then_some(interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The length of a turn in microseconds, after a second in which the writers have appended one after another.
    fn turn_micros(meter: &mut CrowdMeter, writer_count: u64, frames_per_second: u64) -> Option<u128> {
        let began = meter.period_began;
        let step = |nth: u64| {
            meter.count([WriterId(nth % writer_count)]);
            meter.turn_interval(began + Duration::from_nanos(nth * 1_000_000_000 / frames_per_second))
        };
        let intervals = Vec::from_iter((1..=frames_per_second).map(step));
        intervals[intervals.len() - 1].map(|interval| interval.as_micros())
    }

    #[test]
    fn turns_lengthen_with_the_load_and_end_with_it() {
        let mut meter = CrowdMeter::new(TurnLimits::default(), Instant::BOOT);
        assert_eq!(turn_micros(&mut meter, 3000, 2400), None);
        assert!(meter.is_eager());
        assert_eq!(turn_micros(&mut meter, 3000, 4000), Some(833));
        assert_eq!(turn_micros(&mut meter, 3000, 10_000), Some(1000));
        assert!(meter.is_eager());
        assert_eq!(turn_micros(&mut meter, 3000, 20_000), Some(1000));
        assert!(!meter.is_eager());
        assert_eq!(meter.turn_interval(meter.period_began + 4 * PERIOD), None);
    }

    #[test]
    fn writers_that_come_back_soon_get_short_turns_or_none() {
        let mut meter = CrowdMeter::new(TurnLimits::default(), Instant::BOOT);
        assert_eq!(turn_micros(&mut meter, 1, 5000), None);
        assert_eq!(turn_micros(&mut meter, 64, 50_000), None);
        assert!(!meter.is_eager());
        assert_eq!(turn_micros(&mut meter, 1000, 50_000), Some(416));
    }
}
