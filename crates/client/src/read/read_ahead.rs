//! Sharing a reader's read-ahead among the scans that it runs side by side.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::Config;

/// However many scans there are, each may have this many reads in flight.
const READS_MIN: usize = 2;
/// Between them they have at most this many times the bytes in flight that one scan would.
const GROWTH_MAX: usize = 4;

/// How many scans are running. They all hold a clone, since one may wait at a quiet lease while many others are begun.
#[derive(Clone, Default)]
pub struct ReadAhead {
    scans: Arc<AtomicUsize>,
    /// Each scan fetches only the piece that it is waiting for.
    is_off: bool,
}

/// How many fetches one scan may keep in flight, and how long each may be.
pub struct Share {
    pub reads: usize,
    pub read_bytes: u32,
}

impl ReadAhead {
    pub fn off() -> Self {
        Self { is_off: true, ..Self::default() }
    }

    pub fn set_scans(&self, scans: usize) {
        self.scans.store(scans, Ordering::Relaxed);
    }

    pub fn share(&self, config: &Config) -> Share {
        let scans = self.scans.load(Ordering::Relaxed).max(1);
        let total = if self.is_off { 1 } else { config.reads_ahead.max(1) };
        let reads = (total / scans).max(READS_MIN.min(total));
        let shortening = (reads * scans).div_ceil(GROWTH_MAX * total) as u32;
        Share { reads, read_bytes: config.read_bytes.div_ceil(shortening) }
    }
}
