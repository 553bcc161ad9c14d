//! State that the worker processes on one machine share through a mapped file: the start time, byte and rate limits,
//! and each file's latest acknowledgement.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use protocol::{FileId, Offset};
use runtime::Instant;

use super::Clock;
use crate::rig::sys::SharedWords;
use crate::scenario::Scenario;

const ORIGIN: usize = 0;
const READY: usize = 1;
const OFFSET_BITS: u32 = 48;

/// How much of its unused time a rate-limited group of readers may spend at once, to catch up.
const BURST: Duration = Duration::from_millis(50);

pub struct SharedState {
    words: SharedWords,
    readers_from: usize,
    /// Where each set's slots start. Each file has one, of two words.
    sets_from: Vec<usize>,
}

impl SharedState {
    pub fn open(path: &Path, scenario: &Scenario) -> Result<Self> {
        let readers_from = READY + 1 + scenario.producers.len();
        let mut words = readers_from + scenario.readers.len();
        let place = |count| {
            words += count;
            words - count
        };
        let sets_from = scenario.files.iter().map(|set| 2 * set.count).map(place).collect();
        Ok(Self { words: SharedWords::open(path, words)?, readers_from, sets_from })
    }

    pub fn ready(&self) -> &AtomicU64 {
        &self.words[READY]
    }

    pub fn start(&self, clock: Clock) {
        self.words[ORIGIN].store(clock.origin.since_boot.as_nanos() as u64, SeqCst);
    }

    pub fn clock(&self) -> Option<Clock> {
        let origin_ns = self.words[ORIGIN].load(SeqCst);
        (origin_ns != 0).then(|| Clock { origin: Instant::BOOT + Duration::from_nanos(origin_ns) })
    }

    /// Counts bytes against a group of producers, and tells how many it had sent before.
    pub fn count_sent_bytes(&self, group: usize, bytes: usize) -> u64 {
        self.words[READY + 1 + group].fetch_add(bytes as u64, SeqCst)
    }

    /// Charges `cost` to a rate-limited group of readers, and gives the time until which the reader must wait.
    pub fn reserve_read_time(&self, group: usize, cost: Duration) -> Instant {
        let earliest = (runtime::now().since_boot - BURST).as_nanos() as u64;
        let after = |booked: u64| booked.max(earliest) + cost.as_nanos() as u64;
        let before = self.words[self.readers_from + group].update(SeqCst, SeqCst, after);
        Instant::BOOT + Duration::from_nanos(after(before))
    }

    pub fn publish_ack(&self, set: usize, place: usize, ack: LatestAck) {
        if ack.offset.0 >> OFFSET_BITS == 0 && ack.generation < u16::MAX.into() && ack.file.0 >> 32 == 0 {
            let position = ((ack.generation as u64 + 1) << OFFSET_BITS) | ack.offset.0;
            let slot = self.sets_from[set] + 2 * place;
            self.words[slot].store(position, SeqCst);
            self.words[slot + 1].store(tag(position) | ack.file.0, SeqCst);
        }
    }

    /// A file's latest acknowledgement. `None` if it has had none, or if one is being written just now.
    pub fn latest_ack(&self, set: usize, place: usize) -> Option<LatestAck> {
        let slot = self.sets_from[set] + 2 * place;
        let position = self.words[slot].load(SeqCst);
        let file = FileId(self.words[slot + 1].load(SeqCst) ^ tag(position));
        let generation = ((position >> OFFSET_BITS) as usize).checked_sub(1)?;
        (file.0 >> 32 == 0).then_some(LatestAck {
            file,
            generation,
            offset: Offset(position & ((1 << OFFSET_BITS) - 1)),
        })
    }
}

/// A file's latest acknowledgement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct LatestAck {
    pub file: FileId,
    pub generation: usize,
    pub offset: Offset,
}

/// A hash of a slot's first word, kept in the top half of its second, so that a half-written slot can be recognised.
fn tag(position: u64) -> u64 {
    position.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32 << 32
}
