//! Keeping copies out of the space that appends need.

use runtime::Instant;
use rustc_hash::FxHashMap;

use super::{Context, RepairManager};
use crate::catalog::DiskNumber;
use crate::repair::Config;
use crate::repair::priority::Priority;

/// The bytes that jobs have lately put on each disk, which its reports may not show yet.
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

    pub fn age(&mut self, config: &Config, now: Instant) {
        if self.period_began.is_none_or(|began| now - began >= config.retry_interval) {
            self.bytes = [FxHashMap::default(), std::mem::take(&mut self.bytes[0])];
            self.period_began = Some(now);
        }
    }
}

impl RepairManager {
    /// Whether a disk may be given another part. The space that is kept for appends is only for a last copy, and for a
    /// backlog that fits.
    pub(super) fn has_room(&self, context: &Context, disk: DiskNumber, priority: Priority) -> bool {
        let under_way = u64::from(self.jobs_on(disk)) * u64::from(context.catalog.chunk_size().bytes());
        let written: u64 = self.recent_writes.bytes.iter().filter_map(|period| period.get(&disk)).sum();
        let status = context.status_table.status(disk);
        let may_fill = self.does_backlog_fit && priority <= Priority::Drain;
        let free_bytes =
            if may_fill { status.room_bytes.max(status.spare_bytes) } else { status.spare_bytes };
        priority == Priority::LastCopy || free_bytes > under_way + written
    }
}
