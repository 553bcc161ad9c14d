//! How often a peer is sent a keepalive, which depends on how busy the leases shared with it are.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use runtime::Instant;
use tokio::sync::Notify;

use crate::replica::Replica;

/// A peer is idle once no lease has needed it for this many keepalive intervals.
const IDLE_INTERVALS: u32 = 10;
/// An idle peer's keepalives are this many times as far apart.
const IDLE_SLOWDOWN: u32 = 50;

/// A busy peer is sent keepalives this many times as often. Each record keeps it busy for one of those keepalives, so
/// they never outnumber the records.
const BUSY_FACTOR: u32 = 4;

/// When a lease needs keepalives to a peer at the full rate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeepaliveMode {
    WhileInUse,
    /// For one secondary of each lease. It can't tell that the lease is in use if the appends go to a silent primary.
    Always,
}

pub(super) struct KeepaliveSchedule {
    pub interval: Duration,
    last_needed: Mutex<Instant>,
    needed_again: Notify,
    busy_until: Mutex<Instant>,
    /// Each [`KeepaliveMode::Always`] holds a clone.
    always_needed: Arc<()>,
}

impl KeepaliveSchedule {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            last_needed: Mutex::new(runtime::now()),
            needed_again: Notify::new(),
            busy_until: Mutex::new(Instant::BOOT),
            always_needed: Arc::default(),
        }
    }

    /// Waits until the next keepalive is due. An idle peer is sent one as soon as a lease needs it, so a silent peer
    /// holds that append up no longer than any other.
    pub async fn until_due(&self) {
        if self.is_busy() {
            return runtime::sleep(self.interval / BUSY_FACTOR).await;
        }
        if Arc::strong_count(&self.always_needed) > 1 || self.last_needed.lock().elapsed() < self.idle_delay()
        {
            return runtime::sleep(self.interval).await;
        }
        runtime::cover("keepalives slow down for an unused lease");
        let _ = runtime::timeout(self.interval * IDLE_SLOWDOWN, self.needed_again.notified()).await;
    }

    pub fn is_busy(&self) -> bool {
        runtime::now() < *self.busy_until.lock()
    }

    fn note_records(&self, records: u32) {
        let (now, mut busy_until) = (runtime::now(), self.busy_until.lock());
        *busy_until =
            (now + self.idle_delay()).min(now.max(*busy_until) + self.interval / BUSY_FACTOR * records);
    }

    pub fn note_need(&self) {
        let now = runtime::now();
        if now - std::mem::replace(&mut *self.last_needed.lock(), now) >= self.idle_delay() {
            self.needed_again.notify_one();
        }
    }

    /// Adjusts the schedule to how busy one lease is, until the future is dropped.
    pub async fn track_lease(&self, replica: &Replica, mode: KeepaliveMode) -> Infallible {
        let _held = (mode == KeepaliveMode::Always).then(|| self.always_needed.clone());
        loop {
            let (used, (index, before)) = (replica.next_sync(), replica.open_chunk());
            self.note_need();
            runtime::sleep(self.idle_delay() / 2).await;
            let (later_index, after) = replica.open_chunk();
            let plenty = BUSY_FACTOR * IDLE_INTERVALS;
            self.note_records(if later_index > index { plenty } else { after.records - before.records });
            used.await;
        }
    }

    fn idle_delay(&self) -> Duration {
        self.interval * IDLE_INTERVALS
    }
}
