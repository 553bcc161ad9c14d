//! A stretch of time in which load is measured.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use client::AppendError;
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use runtime::Instant;

use crate::Record;

/// The counters are split this many ways, so that producers on different cores seldom meet at a lock.
const SHARDS: usize = 64;
/// Bounds the generator's memory when an open loop offers more than the cluster takes.
const MAX_PENDING_BYTES: u64 = 2_000_000_000;
/// What all cores share is changed only in steps of these sizes, or it would limit the rate of small records.
const UNIT_BYTES: u64 = 64 << 10;
const HOT_ACK_RESOLUTION: Duration = Duration::from_micros(50);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A warm-up, and then the measured time.
///
/// Latency covers every record due in the measured time, however late it ends. Throughput counts the
/// acknowledgements that fall inside it.
pub struct Window {
    pub start: Instant,
    pub from: Instant,
    until: Moment,
    cut_short: AtomicBool,
    last_hot_ack: Moment,
    longest_hot_gap_ns: AtomicU64,
    /// The sum of the shards' pending bytes, each rounded down to a whole number of units.
    pending_units: AtomicU64,
    shards: Vec<Mutex<Figures>>,
}

#[derive(Clone, Debug)]
pub struct Figures {
    pub measured: Duration,
    pub cut_short: bool,
    /// The longest time with no acknowledgement for any writer of the hottest file.
    pub hot_gap: Duration,
    pub acked_bytes: u64,
    pub acked_records: u64,
    /// Records that the generator was too far behind to send.
    pub unsent: u64,
    /// Records with no outcome yet.
    pub pending: u64,
    pub errors: u64,
    pub first_error: Option<AppendError>,
    pending_bytes: u64,
    latency_micros: Histogram<u64>,
}

impl Figures {
    fn new() -> Self {
        Self {
            measured: Duration::ZERO,
            cut_short: false,
            hot_gap: Duration::ZERO,
            acked_bytes: 0,
            acked_records: 0,
            unsent: 0,
            pending: 0,
            errors: 0,
            first_error: None,
            pending_bytes: 0,
            latency_micros: Histogram::new(3).expect("three digits are allowed"),
        }
    }

    pub fn latency_ms(&self, percentile: f64) -> f64 {
        self.latency_micros.value_at_percentile(percentile) as f64 / 1e3
    }

    pub fn acked_mb_s(&self) -> f64 {
        self.acked_bytes as f64 / 1e6 / self.measured.as_secs_f64()
    }
}

impl Window {
    pub fn starting_now(warmup: Duration, length: Duration) -> Self {
        let start = runtime::now();
        Self {
            start,
            from: start + warmup,
            until: Moment::new(start + warmup + length),
            cut_short: AtomicBool::new(false),
            last_hot_ack: Moment::new(start + warmup),
            longest_hot_gap_ns: AtomicU64::new(0),
            pending_units: AtomicU64::new(0),
            shards: (0..SHARDS).map(|_| Mutex::new(Figures::new())).collect(),
        }
    }

    pub fn until(&self) -> Instant {
        self.until.get()
    }

    pub fn has_ended(&self) -> bool {
        runtime::now() >= self.until()
    }

    pub async fn ended(&self) {
        while !self.has_ended() {
            runtime::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn cut_short(&self) {
        if !self.has_ended() {
            self.until.set(runtime::now());
            self.cut_short.store(true, Relaxed);
        }
    }

    /// So far, if it hasn't ended.
    pub fn figures(&self) -> Figures {
        let end = self.until().min(runtime::now());
        let hot_gap =
            Duration::from_nanos(self.longest_hot_gap_ns.load(Relaxed)).max(end - self.last_hot_ack.get());
        let cut_short = self.cut_short.load(Relaxed);
        let mut all = Figures { measured: end - self.from, cut_short, hot_gap, ..Figures::new() };
        for shard in &self.shards {
            let shard = shard.lock();
            all.acked_bytes += shard.acked_bytes;
            all.acked_records += shard.acked_records;
            all.unsent += shard.unsent;
            all.pending += shard.pending;
            all.errors += shard.errors;
            all.first_error = all.first_error.or_else(|| shard.first_error.clone());
            all.latency_micros.add(&shard.latency_micros).expect("it grows as needed");
        }
        all
    }

    pub(crate) fn pending(&self) -> u64 {
        self.shards.iter().map(|shard| shard.lock().pending).sum()
    }

    /// Whether a record is to be sent. One that isn't counts as unsent.
    pub(crate) fn admit(&self, record: &Record, too_late: bool) -> bool {
        let mut shard = self.shard(record).lock();
        let admitted = !too_late && self.pending_units.load(Relaxed) * UNIT_BYTES < MAX_PENDING_BYTES;
        if admitted {
            shard.pending += 1;
            self.add_pending_bytes(&mut shard, record.bytes as i64);
        } else {
            shard.unsent += 1;
        }
        admitted
    }

    pub(crate) fn settle(&self, record: &Record, hot: bool, error: Option<AppendError>) {
        let now = runtime::now();
        if hot && error.is_none() {
            self.note_hot_ack(now);
        }
        let mut shard = self.shard(record).lock();
        shard.pending -= 1;
        self.add_pending_bytes(&mut shard, -(record.bytes as i64));
        if let Some(error) = error {
            shard.errors += 1;
            shard.first_error.get_or_insert(error);
            return;
        }
        if record.due >= self.from {
            shard.latency_micros.record((now - record.due).as_micros() as u64).expect("it grows as needed");
        }
        if (self.from..self.until()).contains(&now) {
            shard.acked_bytes += record.bytes as u64;
            shard.acked_records += 1;
        }
    }

    fn add_pending_bytes(&self, shard: &mut Figures, bytes: i64) {
        let units_before = shard.pending_bytes / UNIT_BYTES;
        shard.pending_bytes = shard.pending_bytes.strict_add_signed(bytes);
        let change = (shard.pending_bytes / UNIT_BYTES).wrapping_sub(units_before);
        if change != 0 {
            self.pending_units.fetch_add(change, Relaxed);
        }
    }

    fn note_hot_ack(&self, now: Instant) {
        if now - self.last_hot_ack.get() < HOT_ACK_RESOLUTION {
            return;
        }
        let previous = self.last_hot_ack.advance_to(now);
        let gap_ns = (now - previous).as_nanos() as u64;
        if previous < self.until() && gap_ns > self.longest_hot_gap_ns.load(Relaxed) {
            self.longest_hot_gap_ns.fetch_max(gap_ns, Relaxed);
        }
    }

    fn shard(&self, record: &Record) -> &Mutex<Figures> {
        &self.shards[record.label.producer as usize % SHARDS]
    }
}

/// An instant that threads share.
struct Moment(AtomicU64);

impl Moment {
    fn new(time: Instant) -> Self {
        Self(AtomicU64::new(time.since_boot.as_nanos() as u64))
    }

    fn get(&self) -> Instant {
        Instant::BOOT + Duration::from_nanos(self.0.load(Relaxed))
    }

    fn set(&self, time: Instant) {
        self.0.store(time.since_boot.as_nanos() as u64, Relaxed);
    }

    /// Gives the instant that it held before.
    fn advance_to(&self, time: Instant) -> Instant {
        Instant::BOOT + Duration::from_nanos(self.0.fetch_max(time.since_boot.as_nanos() as u64, Relaxed))
    }
}
