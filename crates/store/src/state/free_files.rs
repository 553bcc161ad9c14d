//! The files of dead segments that wait to be recycled: how many are kept, and for how long.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use runtime::Instant;

use super::{Segment, State};
use crate::Config;
use crate::layout::SegmentId;

/// Retention frees segments in bursts, and these have to last until the next.
const COUNT_MAX: usize = 256;
const LIFETIME_MAX: Duration = Duration::from_secs(300);

/// How many a busy spinning disk gathers once it has run out. It would otherwise run out again at each small swing of its log.
const STOCK_COUNT: usize = 6;

#[derive(Clone, Copy)]
pub struct FreeFile {
    pub id: SegmentId,
    /// When its bytes have to be gone, since they may be a removed replica's.
    pub due: Instant,
}

#[derive(Default)]
pub struct FreeFiles {
    free: VecDeque<FreeFile>,
    /// The segments whose sectors' checksums have been saved, and are known to be still true.
    recyclable: BTreeSet<u32>,
    is_stocking_up: bool,
}

impl FreeFiles {
    pub fn note_sums(&mut self, segment: u32) {
        self.recyclable.insert(segment);
    }

    /// Keeps a segment's file from being recycled, and returns whether it could have been.
    pub fn forget(&mut self, segment: u32) -> bool {
        self.recyclable.remove(&segment)
    }

    pub fn is_empty(&self) -> bool {
        self.free.is_empty()
    }

    pub fn add(&mut self, file: FreeFile) {
        self.free.push_back(file);
    }
}

impl<W> State<W> {
    fn is_recycling(&self, config: &Config, now: Instant) -> bool {
        self.check_writable().is_ok() && !self.log.is_idle(config, now)
    }

    /// The file that the next spare is to be written over, if any.
    pub fn take_free_file(&mut self) -> Option<FreeFile> {
        let may_stock_up = self.log.seeks() && self.workload.is_heavy && self.log.pool.salts.is_empty();
        let FreeFiles { free, is_stocking_up, .. } = &mut self.log.free_files;
        *is_stocking_up = may_stock_up && (free.is_empty() || *is_stocking_up && free.len() < STOCK_COUNT);
        free.pop_front_if(|_| !*is_stocking_up)
    }

    /// What a dead segment is to become, unless it is to be removed.
    pub fn free_file_for(&mut self, dead: &Segment, config: &Config, now: Instant) -> Option<FreeFile> {
        let is_sound = self.log.free_files.forget(dead.id.number);
        let count = self.log.free_files.free.len() + 1;
        let room_bytes = if self.log.is_separate { config.log_bytes / 4 } else { self.space.free_bytes / 10 };
        let fits = count <= COUNT_MAX && count as u64 * dead.bytes <= room_bytes;
        self.log.free_files.is_stocking_up &= fits;
        let due = (dead.has_removed_since.unwrap_or(now) + config.erase_delay).min(now + LIFETIME_MAX);
        (is_sound && fits && now < due && self.is_recycling(config, now))
            .then_some(FreeFile { id: dead.id, due })
    }

    pub fn take_unwanted_free_files(&mut self, config: &Config, now: Instant) -> VecDeque<FreeFile> {
        let is_recycling = self.is_recycling(config, now);
        let (kept, unwanted) =
            self.log.free_files.free.drain(..).partition(|it| is_recycling && now < it.due);
        self.log.free_files.free = kept;
        unwanted
    }
}
