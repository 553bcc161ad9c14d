//! How much a lease's writers are sending, which the coordinator splits, merges and places leases by.

use std::time::Duration;

use protocol::WriterId;

use crate::Instant;

/// A rate is taken over the last one to two of these. Over less, it is mostly noise.
const WINDOW: Duration = Duration::from_millis(500);
/// Writers are counted in this many buckets, by id, so that the meter has a fixed size.
const WRITER_BUCKETS: usize = 64;
/// A large queue is a backlog once its oldest append has waited this long, and a burst is a surge once it is this old.
const DELAY_MIN: Duration = Duration::from_millis(50);

/// After a stall of this long, writers catch up. A burst counts only once they have, or have made up that many seconds.
const STALL_MIN: Duration = Duration::from_millis(250);
const OWED_TIME_MAX: f64 = 2.0;

/// The appends that a primary has taken and not yet acknowledged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Queue {
    pub bytes: usize,
    /// How long the oldest has waited.
    pub delay: Duration,
}

/// The writers' part of a [`LeaseReport`](protocol::messages::heartbeat::LeaseReport).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Demand {
    pub bytes_per_second: u64,
    pub divisible_into: u32,
    pub is_backlogged: bool,
}

pub struct DemandMeter {
    /// The least size of a backlog or a surge. A smaller queue that waits long shows a slow disk, and a smaller burst is
    /// chance.
    significant_bytes: usize,
    began: Instant,
    current: Window,
    previous: Window,
    /// `None` while a lease's writers may still be catching up after a hand-over.
    reported_bytes_per_second: Option<u64>,
    burst: Burst,
    /// How far the lease was behind its reported rate at its last append, in bytes, and when that was.
    owed: (f64, Instant),
    /// The rate of a surge, until it is reported.
    surge: Option<u64>,
    /// When there last was a backlog.
    last_backlog: Option<Instant>,
}

/// The appends since they last came at less than twice the reported rate. This is a CUSUM test, so a steep rise shows
/// in tens of milliseconds, and chance hardly ever does.
#[derive(Clone, Copy)]
struct Burst {
    began: Instant,
    bytes: usize,
    /// It began at a backlog, which refills in bursts that say nothing of the demand.
    is_refill: bool,
}

#[derive(Clone, Copy)]
struct Window {
    began: Instant,
    bytes_by_writer: [u64; WRITER_BUCKETS],
}

impl Window {
    fn new(began: Instant) -> Self {
        Self { began, bytes_by_writer: [0; WRITER_BUCKETS] }
    }
}

impl DemandMeter {
    pub fn new(significant_bytes: usize, follows_hand_over: bool, now: Instant) -> Self {
        Self {
            significant_bytes,
            began: now,
            current: Window::new(now),
            previous: Window::new(now),
            reported_bytes_per_second: (!follows_hand_over).then_some(0),
            burst: Burst { began: now, bytes: 0, is_refill: false },
            owed: (0.0, now),
            surge: None,
            last_backlog: None,
        }
    }

    pub fn handle_append(&mut self, writer: WriterId, bytes: usize, now: Instant) {
        self.roll(now);
        self.current.bytes_by_writer[writer.0 as usize % WRITER_BUCKETS] += bytes as u64;
        if self.excess_bytes(now) == 0 {
            self.end_burst(now);
        }
        self.burst.bytes += self.beyond_what_is_owed(bytes, now);
    }

    fn beyond_what_is_owed(&mut self, bytes: usize, now: Instant) -> usize {
        let rate = self.reported_bytes_per_second.unwrap_or(0) as f64;
        let (earlier, then) = self.owed;
        let gap = now - then;
        let missed = if gap >= STALL_MIN { rate * gap.as_secs_f64() } else { 0.0 };
        let owed = (earlier + missed).min(earlier.max(rate * OWED_TIME_MAX));
        self.owed = ((owed - bytes as f64).max(0.0), now);
        bytes.saturating_sub(owed as usize)
    }

    /// What to tell the coordinator, or `None` if the lease is too new to have a rate.
    pub fn report(&mut self, queue: Queue, now: Instant) -> Option<Demand> {
        self.roll(now);
        let elapsed = now - self.previous.began;
        let surge = self.surge.take();
        if (elapsed < WINDOW && surge.is_none()) || self.is_catching_up(queue, now) {
            return None;
        }
        let by_writer: [u64; WRITER_BUCKETS] =
            std::array::from_fn(|nth| self.previous.bytes_by_writer[nth] + self.current.bytes_by_writer[nth]);
        let bytes = by_writer.iter().sum();
        let bytes_per_second = surge.unwrap_or_else(|| rate(bytes, elapsed));
        if self.reported_bytes_per_second.replace(bytes_per_second).is_none() {
            self.end_burst(now);
        }
        Some(Demand {
            bytes_per_second,
            divisible_into: effective_writers(&by_writer),
            is_backlogged: self.is_backlog(queue),
        })
    }

    /// Whether appends that a hand-over held back have waited a whole window here too. They came in a burst that says nothing
    /// of the demand, and a split for it would hold their writers back for a second drain.
    fn is_catching_up(&self, queue: Queue, now: Instant) -> bool {
        self.reported_bytes_per_second.is_none()
            && queue.delay >= WINDOW
            && now - self.began < queue.delay + WINDOW
    }

    /// Whether the demand has surged, so that the coordinator should be told at once.
    pub fn poll_surge(&mut self, queue: Queue, now: Instant) -> bool {
        if self.is_backlog(queue) {
            self.last_backlog = Some(now);
        }
        let Burst { began, bytes, is_refill } = self.burst;
        if is_refill || now - began < DELAY_MIN || self.excess_bytes(now) < self.significant_bytes.max(1) {
            return false;
        }
        self.surge = Some(rate(bytes as u64, now - began));
        self.reported_bytes_per_second = self.surge;
        self.end_burst(now);
        true
    }

    /// By how much the burst exceeds twice the reported rate, and `significant_bytes` a second. Without that floor, a
    /// quiet lease's burst would begin at any stray append, and the time since would dilute a surge's rate.
    fn excess_bytes(&self, now: Instant) -> usize {
        let Some(reported) = self.reported_bytes_per_second else { return 0 };
        let usual_rate_max = (2.0 * reported as f64).max(self.significant_bytes as f64);
        self.burst.bytes.saturating_sub((usual_rate_max * (now - self.burst.began).as_secs_f64()) as usize)
    }

    fn end_burst(&mut self, now: Instant) {
        let is_refill = self.last_backlog.is_some_and(|last| now - last < 2 * WINDOW);
        self.burst = Burst { began: now, bytes: 0, is_refill };
    }

    fn is_backlog(&self, queue: Queue) -> bool {
        queue.bytes >= self.significant_bytes && queue.delay >= DELAY_MIN
    }

    fn roll(&mut self, now: Instant) {
        if now - self.current.began >= WINDOW {
            self.previous = std::mem::replace(&mut self.current, Window::new(now));
        }
    }
}

/// How many equal writers would be as concentrated as these: the inverse of the Herfindahl index. It is rounded down,
/// unless it is nearly the next.
fn effective_writers(bytes: &[u64]) -> u32 {
    let sum = bytes.iter().sum::<u64>() as f64;
    let sum_of_squares: f64 = bytes.iter().map(|bytes| (*bytes as f64).powi(2)).sum();
    ((sum * sum / sum_of_squares.max(1.0) + 0.25) as u32).max(1)
}

fn rate(bytes: u64, over: Duration) -> u64 {
    (bytes as f64 / over.as_secs_f64()) as u64
}
