//! How much a server takes from writers at once.
//!
//! What has been taken stands in line at three disks, ahead of every later append to any file. So a server that is
//! behind takes only about what it commits in `queue_time`, and a flood waits in its writers' sockets instead.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use runtime::Instant;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Tuning;

/// The window is always this many shares. What changes is how many bytes make one.
const SHARES: u32 = 1 << 20;

pub(crate) struct Intake {
    window: Mutex<Window>,
    shares: Arc<Semaphore>,
    /// Held by whoever is next, so that a share is priced when its turn comes.
    turn: tokio::sync::Mutex<()>,
}

struct Window {
    least_bytes: usize,
    queue_time: Duration,
    /// Fades by a factor of e in each `queue_time`, so at a steady rate it is what that time brings.
    committed_bytes: f64,
    as_of: Instant,
}

impl Window {
    fn fade(&mut self, now: Instant) {
        self.committed_bytes *= (-(now - self.as_of).div_duration_f64(self.queue_time)).exp();
        self.as_of = now;
    }

    fn shares_for(&mut self, bytes: usize, now: Instant) -> u32 {
        self.fade(now);
        let fraction = bytes as f64 / (self.least_bytes as f64 + self.committed_bytes);
        (fraction.min(1.0) * f64::from(SHARES)) as u32
    }
}

impl Intake {
    pub fn new(tuning: &Tuning) -> Self {
        let window = Window {
            least_bytes: tuning.least_intake_bytes,
            queue_time: tuning.queue_time,
            committed_bytes: 0.0,
            as_of: Instant::BOOT,
        };
        Self {
            window: Mutex::new(window),
            shares: Arc::new(Semaphore::new(SHARES as usize)),
            turn: tokio::sync::Mutex::default(),
        }
    }

    /// Waits, first come first served, until the window has room for `bytes`.
    pub async fn enter(&self, bytes: usize) -> OwnedSemaphorePermit {
        let _turn = self.turn.lock().await;
        let shares = self.window.lock().shares_for(bytes, runtime::now());
        self.shares.clone().acquire_many_owned(shares).await.expect("it is never closed")
    }

    pub fn note_committed(&self, bytes: usize) {
        let mut window = self.window.lock();
        window.fade(runtime::now());
        window.committed_bytes += bytes as f64;
    }
}
