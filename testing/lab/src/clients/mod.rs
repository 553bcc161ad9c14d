//! The scenario's producers, readers and attackers, spread over worker processes.

mod attackers;
mod board;
mod cast;
mod crew;
mod names;
mod producers;
mod readers;
pub mod worker;

use std::time::Duration;

pub use cast::{Cast, Share};
pub use crew::Crew;
pub use names::Names;
pub use producers::preload;
pub use readers::read_back;
use runtime::Instant;

use crate::history::Time;

/// Counts from the start of load. Every process on a machine shares it, and no step of the wall clock moves it.
#[derive(Clone, Copy)]
pub struct Clock {
    pub origin: Instant,
}

impl Clock {
    pub fn now(self) -> Time {
        self.origin.elapsed().as_secs_f64()
    }

    pub fn instant(self, at: Time) -> Instant {
        self.origin + Duration::from_secs_f64(at)
    }

    pub async fn sleep_until(self, at: Time) {
        runtime::sleep_until(self.instant(at)).await;
    }

    pub fn block_until(self, at: Time) {
        std::thread::sleep(self.instant(at) - runtime::now());
    }
}

/// The independent streams of a scenario's seed.
#[derive(Clone, Copy)]
pub enum Draw {
    Ranks = 1,
    Victims,
    Rates,
    Arrivals,
    Sizes,
    Picks,
    Spots,
    Targets,
    Mix,
    Attacks,
}

impl Draw {
    pub fn rng(self, seed: u64, a: usize, b: usize) -> load::Rng {
        load::rng(seed, &[self as u64, a as u64, b as u64])
    }
}
