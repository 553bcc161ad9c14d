//! What the workers on one machine share.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use protocol::Offset;
use runtime::Instant;

use super::Clock;
use crate::rig::sys::SharedWords;
use crate::scenario::Scenario;

const ORIGIN: usize = 0;
const READY: usize = 1;
const OFFSET_BITS: u32 = 48;

/// A capped group that fell behind may catch up by this much at once.
const BURST: Duration = Duration::from_millis(50);

pub struct Board {
    words: SharedWords,
    readers_from: usize,
    /// Where each set's slots start. There is one for each file.
    sets_from: Vec<usize>,
}

impl Board {
    pub fn open(path: &Path, scenario: &Scenario) -> Result<Self> {
        let readers_from = READY + 1 + scenario.producers.len();
        let mut words = readers_from + scenario.readers.len();
        let place = |count| {
            words += count;
            words - count
        };
        let sets_from = scenario.files.iter().map(|set| set.count).map(place).collect();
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
    pub fn spend(&self, group: usize, bytes: usize) -> u64 {
        self.words[READY + 1 + group].fetch_add(bytes as u64, SeqCst)
    }

    /// Books time against a capped group of readers, and tells when it has been paid for.
    pub fn book(&self, group: usize, cost: Duration) -> Instant {
        let earliest = (runtime::now().since_boot - BURST).as_nanos() as u64;
        let after = |booked: u64| booked.max(earliest) + cost.as_nanos() as u64;
        let before = self.words[self.readers_from + group].update(SeqCst, SeqCst, after);
        Instant::BOOT + Duration::from_nanos(after(before))
    }

    pub fn post_ack(&self, set: usize, file: usize, generation: usize, offset: Offset) {
        if offset.0 >> OFFSET_BITS == 0 && generation < u16::MAX.into() {
            self.words[self.sets_from[set] + file]
                .store(((generation as u64 + 1) << OFFSET_BITS) | offset.0, SeqCst);
        }
    }

    /// The generation and offset of a file's latest acknowledgement.
    pub fn latest_ack(&self, set: usize, file: usize) -> Option<(usize, Offset)> {
        let word = self.words[self.sets_from[set] + file].load(SeqCst);
        Some((((word >> OFFSET_BITS) as usize).checked_sub(1)?, Offset(word & ((1 << OFFSET_BITS) - 1))))
    }
}
