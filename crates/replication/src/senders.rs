//! How many appends, writers and clients a lease has. They decide its primary's work, and what it costs to move.

use std::time::Duration;

use protocol::WriterId;
use protocol::messages::heartbeat::Senders;

use crate::Instant;

/// A writer or a client counts for one to two of these after its last append.
const MEMORY: Duration = Duration::from_secs(15);
/// With this many bits, a count is within a few percent up to about 10,000.
const BITS: usize = 2048;
/// The rate of appends is taken over at least this long, unless a surge has had the count and the time below.
const RATE_TIME: Duration = Duration::from_millis(500);
const SURGE_APPENDS: u32 = 1024;
const SURGE_TIME: Duration = Duration::from_millis(200);

pub struct SenderMeter {
    writers: Distinct,
    clients: Distinct,
    rolled: Instant,
    /// The appends since `counted_from`.
    appends: u32,
    counted_from: Instant,
    appends_per_second: u32,
    /// `None` until the first report, while writers may still be catching up after a hand-over.
    reported: Option<u32>,
}

/// Counts distinct ids in a fixed size, by linear counting. The first bitmap is the current one.
#[derive(Default)]
struct Distinct([[u64; BITS / 64]; 2]);

impl SenderMeter {
    pub fn new(follows_hand_over: bool, now: Instant) -> Self {
        Self {
            writers: Distinct::default(),
            clients: Distinct::default(),
            rolled: now,
            appends: 0,
            counted_from: now,
            appends_per_second: 0,
            reported: (!follows_hand_over).then_some(0),
        }
    }

    /// Returns whether appends have surged, so that the coordinator should be told at once.
    pub fn handle_append(&mut self, writer: WriterId, client: u64, now: Instant) -> bool {
        self.writers.insert(writer.0);
        self.clients.insert(client);
        self.appends = self.appends.saturating_add(1);
        let Some(reported) = self.reported else { return false };
        if self.appends < SURGE_APPENDS || now - self.counted_from < SURGE_TIME {
            return false;
        }
        self.take_rate(now);
        self.appends_per_second / 2 > reported
    }

    pub fn report(&mut self, now: Instant) -> Senders {
        if self.reported.is_none() || now - self.counted_from >= RATE_TIME {
            self.take_rate(now);
        }
        self.reported = Some(self.appends_per_second);
        if now - self.rolled >= MEMORY {
            self.rolled = now;
            self.writers.roll();
            self.clients.roll();
        }
        Senders {
            appends_per_second: self.appends_per_second,
            writers: self.writers.count(),
            clients: self.clients.count(),
        }
    }

    fn take_rate(&mut self, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.counted_from, now)).max(SURGE_TIME);
        self.appends_per_second =
            (f64::from(std::mem::take(&mut self.appends)) / elapsed.as_secs_f64()) as u32;
    }
}

impl Distinct {
    fn insert(&mut self, id: u64) {
        // Ids may be consecutive, and the estimate needs them to collide as random ones do.
        let mix = |it: u64| (it ^ (it >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let bit = (mix(mix(id)) >> 32) as usize % BITS;
        self.0[0][bit / 64] |= 1 << (bit % 64);
    }

    fn roll(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    fn count(&self) -> u32 {
        let clear: u32 =
            self.0[0].iter().zip(self.0[1]).map(|(now, before)| (now | before).count_zeros()).sum();
        (BITS as f64 * (BITS as f64 / f64::from(clear.max(1))).ln()).round() as u32
    }
}
