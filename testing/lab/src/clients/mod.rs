//! The scenario's producers, readers and attackers, spread over worker processes.

mod access;
mod assignment;
mod attackers;
mod consumers;
mod file_names;
mod producers;
mod readers;
mod recorded_read;
mod shared_state;
pub mod worker;
mod worker_pool;

use std::time::Duration;

pub use access::ClusterAccess;
pub use assignment::{Assignment, Share};
pub use file_names::FileNames;
pub use producers::preload;
pub use recorded_read::{frame_event, read_back, record_leases};
use runtime::Instant;
pub use worker_pool::WorkerPool;

use crate::history::Time;

/// The scenario's clock, which counts from the start of load. Every process on a machine shares it, and no step of the
/// wall clock moves it.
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

/// The independent streams of random numbers that are derived from a scenario's seed.
#[derive(Clone, Copy)]
pub enum RngStream {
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

impl RngStream {
    pub fn rng(self, seed: u64, a: usize, b: usize) -> load::Rng {
        load::rng(seed, &[self as u64, a as u64, b as u64])
    }
}
