//! Sleeping between turns, so that one wake-up serves every packet, timer and sync that has come since the last.
//!
//! While a task [rests](crate::rest_until), a thread that runs out of work sleeps where nothing can wake it. A thread that
//! never runs out ends the rest between two polls. Tasks that rest together share the earliest of their deadlines.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::Notify;

use super::Linux;
use super::overflow::nanoseconds;
use crate::{Clock, Instant};

const NEVER: u64 = u64::MAX;

pub(super) struct Rest {
    /// In nanoseconds since boot.
    ends_at: AtomicU64,
    ended: Notify,
}

impl Default for Rest {
    fn default() -> Self {
        Self { ends_at: NEVER.into(), ended: Notify::new() }
    }
}

impl Rest {
    /// The caller's thread must go on to call [`end_if_due`](Self::end_if_due) or [`sleep`](Self::sleep).
    pub fn until(&'static self, deadline: Instant) -> BoxFuture<'static, ()> {
        let ended = self.ended.notified();
        self.ends_at.fetch_min(nanoseconds(deadline.since_boot), SeqCst);
        Box::pin(ended)
    }

    pub fn end_if_due(&self, now: Instant) {
        let ends_at = self.ends_at.load(SeqCst);
        if ends_at <= nanoseconds(now.since_boot) {
            self.end(ends_at);
        }
    }

    /// Blocks the thread for what is left of the rest, if there is one.
    pub fn sleep(&self) {
        let ends_at = self.ends_at.load(SeqCst);
        if ends_at != NEVER {
            std::thread::sleep(Duration::from_nanos(ends_at).saturating_sub(Linux.now().since_boot));
            self.end(ends_at);
        }
    }

    fn end(&self, ends_at: u64) {
        if self.ends_at.compare_exchange(ends_at, NEVER, SeqCst, SeqCst).is_ok() {
            self.ended.notify_waiters();
        }
    }
}
