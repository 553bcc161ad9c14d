//! Keeping copies out of the space that appends need.

use super::{Context, RepairManager};
use crate::catalog::DiskNumber;
use crate::repair::priority::Priority;

impl RepairManager {
    /// Whether a disk may be given another part. The space that is kept for appends is only for a last copy, and for a
    /// backlog that fits.
    pub(super) fn has_room(&self, context: &Context, disk: DiskNumber, priority: Priority) -> bool {
        let under_way = u64::from(self.jobs_on(disk)) * u64::from(context.catalog.chunk_size().bytes());
        let written = self.recent_writes.bytes_on(disk);
        let status = context.status_table.status(disk);
        let may_fill = self.does_backlog_fit && priority <= Priority::Drain;
        let free_bytes =
            if may_fill { status.room_bytes.max(status.spare_bytes) } else { status.spare_bytes };
        priority == Priority::LastCopy || free_bytes > under_way + written
    }
}
