//! The *pool*: files that are all filler, and so make segments whose commit groups take one write each.
//!
//! A log that is growing has no dead segment to recycle. On a spinning disk the second write would triple an append's wait, so
//! there such files are made ahead, with time that the disk has to spare.

use protocol::level::Feature;
use runtime::Instant;

use super::State;
use crate::Config;

const COUNT_MAX: usize = 256;
/// So many are kept ready even beside appends, if those are light.
const COUNT_BESIDE_APPENDS: usize = 4;
/// The pool takes at most one part in this many of the room that the disk has.
const ROOM_DIVISOR: u64 = 20;

#[derive(Default)]
pub struct Pool {
    /// Each file's filler is that of a segment with this salt.
    pub salts: Vec<u64>,
    /// How many segments the log has wanted from it. An idle disk prepares for as many again.
    pub demand: usize,
    pub is_being_filled: bool,
}

impl<W> State<W> {
    fn pool_count_max(&self) -> usize {
        if !self.identity.level.has(Feature::FilledSegments)
            || self.log.is_separate
            || self.check_writable().is_err()
        {
            return 0;
        }
        let room_count = self.space.free_bytes / self.log.segment_bytes + self.log.pool.salts.len() as u64;
        COUNT_MAX.min((room_count / ROOM_DIVISOR) as usize)
    }

    /// Whether a file should be added to the pool now.
    pub fn should_fill_pool(&self, config: &Config, now: Instant) -> bool {
        let (pool, is_needed) = (&self.log.pool, self.log.seeks() && self.queue.takes_turns());
        let wanted_count = if !is_needed || pool.demand == 0 {
            0
        } else if self.log.is_idle(config, now) {
            pool.demand.max(COUNT_BESIDE_APPENDS)
        } else if self.workload.is_heavy
            || self.drains_long_runs()
            || self.queue.has_backlog(now)
            || !self.log.free_files.is_empty()
        {
            0
        } else {
            COUNT_BESIDE_APPENDS
        };
        // The last place is left empty, so that a small change in the free space doesn't cost a file.
        pool.salts.len() < wanted_count.min(self.pool_count_max().saturating_sub(1))
    }

    pub fn take_unwanted_pool_files(&mut self) -> Vec<u64> {
        let kept_count = self.pool_count_max().min(self.log.pool.salts.len());
        self.log.pool.salts.split_off(kept_count)
    }
}
