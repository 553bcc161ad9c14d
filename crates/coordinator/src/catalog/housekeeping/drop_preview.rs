//! Dry runs of the changes that drop records.

use protocol::messages::housekeeping::{DropPreview, Keep, PreviewDrop, Retention, Trim};
use protocol::{FileId, FilePath, Offset, Refusal};

use super::retention::DroppedChunks;
use crate::catalog::{Catalog, ROOT, Uptime};

/// Bounds the work and the memory of one dry run. At 64 MiB a chunk, it counts up to 4 TiB.
const PREVIEW_CHUNKS_MAX: u32 = 1 << 16;

impl Catalog {
    /// The node at and beneath which a change could drop records, and what it would keep of each file there if
    /// not everything.
    pub fn drop_target(&self, change: &PreviewDrop) -> Result<(FileId, Option<Keep>), Refusal> {
        let (top, retention) = match change {
            PreviewDrop::Trim(Trim { path, file, keep }) => {
                return self.check_node_at(path, *file).map(|()| (*file, Some(*keep)));
            }
            PreviewDrop::SetRetention { path, retention } => {
                (self.resolve(path)?, retention.or_else(|| self.inherited_retention(path)))
            }
            PreviewDrop::Rename { from, to } => {
                let top = self.resolve(from)?;
                (top, self.retention_after_move(top, to))
            }
            PreviewDrop::Undelete { from, to } => {
                let top = self.last_removed_from(from)?;
                // No rule is applied in the trash, so even the node's own takes effect anew.
                (top, self.retentions.get(&top).copied().or_else(|| self.inherited_retention(to)))
            }
        };
        Ok((top, retention.filter(|it| *it != Retention::default()).map(Keep::Within)))
    }

    /// The rule that a node at `path` would inherit. The directories above it needn't all exist.
    fn inherited_retention(&self, path: &FilePath) -> Option<Retention> {
        let (above, _) = path.split_last()?;
        let nearest = above.names().try_fold(ROOT, |id, name| self.child(id, name).ok_or(id));
        self.retention_of(nearest.unwrap_or_else(|id| id)).map(|(_, retention)| retention)
    }

    /// The rule that a node would come under by moving to `to`, unless it is under the same limits already.
    fn retention_after_move(&self, id: FileId, to: &FilePath) -> Option<Retention> {
        let before = self.retention_of(id);
        let is_unchanged = |after| before.is_some_and(|(set_on, before)| set_on == id || before == after);
        self.inherited_retention(to).filter(|after| !is_unchanged(*after))
    }

    /// Where a file would start after a trim, however many chunks that drops from this copy of the catalog.
    pub fn start_after_trim(mut self, file: FileId, keep: Keep, now: Uptime) -> Result<Offset, Refusal> {
        self.head.uptime = self.head.uptime.max(now);
        self.live_file(file)?;
        while self.can_trim(file, keep, self.uptime()) {
            self.drop_oldest(file, keep, &mut DroppedChunks::with_limit(PREVIEW_CHUNKS_MAX));
        }
        Ok(self.live_file(file)?.start)
    }

    /// Drops the chunks from this copy of the catalog, by the code that would drop them from the real one, and
    /// counts what went.
    pub fn count_drops(mut self, top: FileId, keep: Keep, now: Uptime) -> DropPreview {
        self.head.uptime = self.head.uptime.max(now);
        let retention = if let Keep::Within(retention) = keep { Some(retention) } else { None };
        let mut preview = DropPreview { node: top, retention, ..DropPreview::default() };
        let mut dropped = DroppedChunks::with_limit(PREVIEW_CHUNKS_MAX);
        let original = self.clone();
        for id in original.files_under_rule(top) {
            let chunks_left = dropped.chunks_left;
            self.drop_oldest(id, keep, &mut dropped);
            let [before, after] = [&original, &self].map(|it| it.file(id).expect("it is a file").totals);
            preview.files += u64::from(dropped.chunks_left < chunks_left);
            preview.records += before.records - after.records;
            preview.payload_bytes += before.payload_bytes - after.payload_bytes;
            preview.kept_bytes += self.file(id).map_or(0, |file| self.file_info(id, file).payload_bytes);
            preview.unsealed_leases +=
                u64::from(chunks_left - dropped.chunks_left) - (before.chunks - after.chunks);
            if dropped.chunks_left == 0 {
                return DropPreview { is_partial: true, ..preview };
            }
        }
        preview
    }
}
