//! A replica's last extents, kept in memory while they are short, so that they can be drained without being read.
//!
//! A file of small records gets a short extent in each commit group, between those of other files. To read them back costs
//! a seek each, whether for a reader, a copy or the drain. So they go from memory to the replica's file, many at a time.

use std::collections::VecDeque;

use bytes::Bytes;
use runtime::Instant;

use crate::Config;

#[derive(Clone, Copy, Default)]
pub struct RunLimits {
    /// A run goes on for as long as its extents are no longer than this on average.
    pub extent_bytes: usize,
    /// The memory of all the runs on a disk. It is taken from the cache.
    pub total_bytes: usize,
}

impl RunLimits {
    pub fn new(config: &Config) -> Self {
        Self { extent_bytes: config.transfer_bytes / config.run_extents, total_bytes: config.cache_bytes / 2 }
    }
}

pub struct ShortRun {
    /// Consecutive pieces that reach to the replica's end, each with its position. There is at least one.
    pub pieces: VecDeque<(u32, Bytes)>,
    pub grown: Instant,
}

impl ShortRun {
    pub fn start(&self) -> u32 {
        self.pieces[0].0
    }
}
