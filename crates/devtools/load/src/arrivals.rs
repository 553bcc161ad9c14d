//! When an open-loop producer means to send, however the system is doing.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand_distr::{Exp1, StandardNormal};
use serde::{Deserialize, Serialize};

use crate::Rng;

/// Each has the same mean rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "arrival", rename_all = "lowercase")]
pub enum Arrival {
    Poisson,
    /// Poisson during bursts, and silent between them. Both last an exponential time, with these means.
    OnOff {
        on_ms: f64,
        off_ms: f64,
    },
    /// A whole tick's quota at once, up to `jitter_ms` after each multiple of `tick_ms`.
    Tick {
        tick_ms: f64,
        jitter_ms: f64,
    },
}

/// One producer's mean rate over time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rate {
    pub records_s: f64,
    /// `(from_s, multiplier)`, in order. The multiplier is 1 before the first.
    pub steps: Vec<(f64, f64)>,
}

impl Rate {
    /// The rate at a moment, and the time until which it holds.
    fn at(&self, time_s: f64) -> (f64, f64) {
        let (past, coming) = self.steps.split_at(self.steps.partition_point(|step| step.0 <= time_s));
        let multiplier = past.last().map_or(1.0, |step| step.1);
        (self.records_s * multiplier, coming.first().map_or(f64::INFINITY, |step| step.0))
    }
}

/// Shares of a group's rate, spread lognormally over its producers. They add up to 1.
pub fn spread(producers: usize, sigma: f64, rng: &mut Rng) -> Vec<f64> {
    let weights: Vec<f64> =
        (0..producers).map(|_| (sigma * rng.sample::<f64, _>(StandardNormal)).exp()).collect();
    let sum: f64 = weights.iter().sum();
    weights.iter().map(|weight| weight / sum).collect()
}

/// One producer's intended send times, in order, counted from the start of load.
pub struct Arrivals {
    arrival: Arrival,
    rate: Rate,
    rng: Rng,
    now_s: f64,
    stop_s: f64,
    /// When the present burst ends, or the next tick comes.
    turn_s: f64,
    /// Records due from ticks so far. A fraction carries over.
    owed: f64,
}

impl Arrivals {
    pub fn new(arrival: Arrival, rate: Rate, span_s: Range<f64>, mut rng: Rng) -> Self {
        let (mut now_s, stop_s) = (span_s.start, span_s.end);
        let turn_s = match arrival {
            Arrival::Poisson => f64::INFINITY,
            Arrival::OnOff { on_ms, off_ms } => {
                assert!(on_ms > 0.0 && off_ms >= 0.0, "a burst takes time");
                // Producers that all began with a burst would overshoot the mean at first.
                if rng.random_bool(off_ms / (on_ms + off_ms)) {
                    now_s += exponential(off_ms / 1e3, &mut rng);
                }
                now_s + exponential(on_ms / 1e3, &mut rng)
            }
            Arrival::Tick { tick_ms, .. } => {
                assert!(tick_ms > 0.0, "a tick takes time");
                (now_s * 1e3 / tick_ms).ceil() * tick_ms / 1e3
            }
        };
        Self { arrival, rate, now_s, stop_s, turn_s, owed: rng.random(), rng }
    }

    /// Waits have no memory, so one that crosses a step or the end of a burst can be drawn afresh from there.
    fn advance_through_bursts(&mut self, on_s: f64, off_s: f64) {
        while self.now_s < self.stop_s {
            let (records_s, step_ends_s) = self.rate.at(self.now_s);
            let due_s = self.now_s + exponential(on_s / (on_s + off_s) / records_s, &mut self.rng);
            let change_s = step_ends_s.min(self.turn_s);
            self.now_s = due_s.min(change_s);
            if due_s < change_s {
                return;
            }
            if self.now_s >= self.turn_s {
                self.now_s += exponential(off_s, &mut self.rng);
                self.turn_s = self.now_s + exponential(on_s, &mut self.rng);
            }
        }
    }

    fn advance_through_ticks(&mut self, tick_s: f64, jitter_s: f64) {
        while self.owed < 1.0 && self.now_s < self.stop_s {
            // Adding a little keeps a tick that falls on a step from being rounded into the step before.
            self.owed += self.rate.at(self.turn_s + 1e-9).0 * tick_s;
            self.now_s = self.now_s.max(self.turn_s + jitter_s * self.rng.random::<f64>());
            self.turn_s += tick_s;
        }
        self.owed -= 1.0;
    }
}

impl Iterator for Arrivals {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        match self.arrival {
            Arrival::Poisson => self.advance_through_bursts(1.0, 0.0),
            Arrival::OnOff { on_ms, off_ms } => self.advance_through_bursts(on_ms / 1e3, off_ms / 1e3),
            Arrival::Tick { tick_ms, jitter_ms } => {
                self.advance_through_ticks(tick_ms / 1e3, jitter_ms / 1e3)
            }
        }
        (self.now_s < self.stop_s).then(|| Duration::from_secs_f64(self.now_s))
    }
}

fn exponential(mean: f64, rng: &mut Rng) -> f64 {
    mean * rng.sample::<f64, _>(Exp1)
}
