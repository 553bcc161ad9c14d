//! The seeded random numbers from which every choice in a run is made.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// SplitMix64, written out so that no upgrade of a library changes what a seed means. Clones share a stream.
#[derive(Clone)]
pub struct Random(Arc<AtomicU64>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(AtomicU64::new(mix(seed))))
    }

    pub fn number(&self) -> u64 {
        let state = self.0.load(Relaxed).wrapping_add(0x9e37_79b9_7f4a_7c15);
        self.0.store(state, Relaxed);
        mix(state)
    }

    /// A number in `0..bound`, or 0 if that is empty.
    pub fn below(&self, bound: usize) -> usize {
        ((u128::from(self.number()) * bound as u128) >> 64) as usize
    }

    pub fn between(&self, range: RangeInclusive<usize>) -> usize {
        range.start() + self.below(range.end() - range.start() + 1)
    }

    /// Like `between`, but each order of magnitude is equally likely.
    pub fn spread(&self, range: RangeInclusive<usize>) -> usize {
        let bits = |number: usize| (usize::BITS - number.leading_zeros()) as usize;
        let ceiling = 1 << self.between(bits(*range.start())..=bits(*range.end()));
        self.between((ceiling / 2).max(*range.start())..=(ceiling - 1).min(*range.end()))
    }

    /// A time in `range`, each order of magnitude being equally likely.
    pub fn time(&self, range: RangeInclusive<Duration>) -> Duration {
        let nanos = range.start().as_nanos() as usize..=range.end().as_nanos() as usize;
        Duration::from_nanos(self.spread(nanos) as u64)
    }

    pub fn one_in(&self, times: usize) -> bool {
        self.below(times) == 0
    }

    pub fn pick<'a, T>(&self, items: &'a [T]) -> &'a T {
        &items[self.below(items.len())]
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last + 1));
        }
    }
}

pub(crate) fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
