//! What copies have lately put on each disk, which its reports may not show yet.

use runtime::Instant;
use rustc_hash::FxHashMap;

use super::Config;
use crate::catalog::DiskNumber;

#[derive(Default)]
pub struct RecentWrites {
    /// For the current period, and for the one before it.
    bytes: [FxHashMap<DiskNumber, u64>; 2],
    period_began: Option<Instant>,
}

impl RecentWrites {
    pub fn add(&mut self, disk: DiskNumber, bytes: u32) {
        *self.bytes[0].entry(disk).or_default() += u64::from(bytes);
    }

    pub fn bytes_on(&self, disk: DiskNumber) -> u64 {
        self.bytes.iter().filter_map(|period| period.get(&disk)).sum()
    }

    pub fn age(&mut self, config: &Config, now: Instant) {
        if self.period_began.is_none_or(|began| now - began >= config.retry_interval) {
            self.bytes = [FxHashMap::default(), std::mem::take(&mut self.bytes[0])];
            self.period_began = Some(now);
        }
    }
}
