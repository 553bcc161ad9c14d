//! Dry runs of the changes that drop records.

use std::collections::BTreeSet;

use protocol::messages::housekeeping::{DropPreview, Keep, PreviewDrop, Retention, Trim};
use protocol::{FileId, FilePath, LeaseId, Offset, Refusal};

use super::retention::DroppedChunks;
use super::trim_limit::Trimmer;
use crate::{Catalog, Uptime};

/// Bounds the work and the memory of one dry run. At 64 MiB a chunk, it counts up to 4 TiB.
const PREVIEW_CHUNKS_MAX: u32 = 1 << 16;

/// Where a change could drop records.
#[derive(Clone, Copy)]
pub struct DropTarget {
    top: FileId,
    /// What the change would keep of each file at or beneath `top` that has no nearer rule, if not everything.
    keep: Option<Keep>,
    kind: Kind,
    /// An undelete takes the node from a suspended rule to one that is in force.
    ends_suspension: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Trim,
    NewRule,
    /// No rule is applied in the trash, so every rule at or beneath `top` takes effect anew.
    Undelete,
}

impl Catalog {
    pub fn drop_target(&self, change: &PreviewDrop) -> Result<DropTarget, Refusal> {
        let mut ends_suspension = false;
        let (top, retention, kind) = match change {
            PreviewDrop::Trim(Trim { path, file, keep }) => {
                self.check_may_trim(path, *file)?;
                self.resolve_file(path)?;
                return Ok(DropTarget { top: *file, keep: Some(*keep), kind: Kind::Trim, ends_suspension });
            }
            PreviewDrop::SetRetention { path, retention } => {
                let above = self.retention_at(path, []);
                let own = retention.map(|rule| rule.beneath(above.unwrap_or_default()));
                (self.resolve(path)?, own.or(above), Kind::NewRule)
            }
            PreviewDrop::Rename { from, to } => {
                let top = self.resolve(from)?;
                (top, self.retention_after_move(top, to), Kind::NewRule)
            }
            PreviewDrop::Undelete { from, to } => {
                let top = self.last_removed_from(from)?;
                let rules = self.undeleted_rules(top, to);
                ends_suspension = rules.ends_suspension;
                (top, Some(rules.retention), Kind::Undelete)
            }
        };
        Ok(DropTarget { top, keep: retention.and_then(limit_of), kind, ends_suspension })
    }

    /// The files that a change would put a limit on, each with that limit.
    fn limited_files(&self, target: DropTarget) -> impl Iterator<Item = (FileId, Keep)> {
        let is_undelete = target.kind == Kind::Undelete;
        let mut unvisited =
            Vec::from_iter((target.keep.is_some() || is_undelete).then_some((target.top, target.keep)));
        std::iter::from_fn(move || {
            loop {
                let (id, keep) = unvisited.pop()?;
                if self.is_compacted_topic(id) {
                    continue;
                }
                if let (Some(_), Some(keep)) = (self.file(id), keep) {
                    return Some((id, keep));
                }
                unvisited.extend(self.children(id, None).filter_map(|child| {
                    match self.retentions.on(child) {
                        None => Some((child, keep)),
                        Some(own) => (is_undelete || own.inherits.is_some())
                            .then(|| (child, limit_of(own.beneath(rule_of(keep).unwrap_or_default())))),
                    }
                }));
            }
        })
    }

    /// The leases whose latest appends count towards a rule on size. A preview is short of those that are unreported.
    pub fn leases_to_count(&self, target: DropTarget) -> Vec<LeaseId> {
        let by_size = |(_, keep): &(_, Keep)| matches!(keep, Keep::Within(Retention { bytes: Some(_), .. }));
        let files = self.limited_files(target).filter(by_size);
        files.flat_map(|(file, _)| self.live_leases(file)).map(|grant| grant.lease.id).collect()
    }

    /// The limits of a node at `path`, if the rules of `nearer` came before those of the directories that are there now.
    pub(super) fn retention_at(
        &self,
        path: &FilePath,
        nearer: impl IntoIterator<Item = FileId>,
    ) -> Option<Retention> {
        self.retention_along(self.ancestors_at(path, nearer)).map(|(_, retention)| retention)
    }

    /// `nearer`, and then the directories that are above `path` now.
    pub(super) fn ancestors_at(
        &self,
        path: &FilePath,
        nearer: impl IntoIterator<Item = FileId>,
    ) -> impl Iterator<Item = FileId> {
        let above =
            path.split_last().into_iter().flat_map(|_| self.ancestors(self.nearest_directory_above(path)));
        nearer.into_iter().chain(above)
    }

    /// The rule that a node would come under by moving to `to`, unless the same limits have as much force on it already.
    fn retention_after_move(&self, id: FileId, to: &FilePath) -> Option<Retention> {
        let before = self.retention_of(id).map(|(_, retention)| retention);
        let ends_suspension = self.suspended_rules_along(self.ancestors_at(to, [id]))
            < self.suspended_rules_along(self.ancestors(id));
        self.retention_at(to, [id]).filter(|after| ends_suspension || Some(*after) != before)
    }

    /// Drops the chunks from this copy of the catalog, by the code that would drop them from the real one, and
    /// counts what went. The `uncounted` files may have had appends that the catalog lacks.
    pub fn count_drops(
        mut self,
        target: DropTarget,
        now: Uptime,
        uncounted: &BTreeSet<FileId>,
    ) -> DropPreview {
        self = self.as_if_folded();
        let trimmer = if target.kind == Kind::Trim { Trimmer::Request } else { Trimmer::Unguarded };
        self.head.uptime = self.head.uptime.max(now);
        let retention = rule_of(target.keep);
        let mut preview = DropPreview { node: target.top, retention, ..DropPreview::default() };
        *preview.keeps_as_much = target.kind == Kind::Undelete
            && !target.ends_suspension
            && retention.unwrap_or_default().keeps_as_much_as(self.retention_when_removed(target.top));
        let mut dropped = DroppedChunks::with_limit(PREVIEW_CHUNKS_MAX);
        let original = self.clone();
        for (id, keep) in original.limited_files(target) {
            let keep = match target.kind {
                Kind::Trim => original.orderly_keep(id, keep, &mut preview),
                Kind::NewRule | Kind::Undelete => keep,
            };
            let chunks_left = dropped.chunks_left;
            self.drop_oldest(id, keep, trimmer, &mut dropped);
            let [before, after] = [&original, &self].map(|it| it.file(id).expect("it is a file").totals);
            preview.files += u64::from(dropped.chunks_left < chunks_left);
            preview.records += before.records - after.records;
            preview.payload_bytes =
                preview.payload_bytes.saturating_add(before.payload_bytes.wrapping_sub(after.payload_bytes));
            let kept_bytes = self.file(id).map_or(0, |file| self.file_info(id, file).payload_bytes);
            preview.kept_bytes = preview.kept_bytes.saturating_add(kept_bytes);
            preview.unsealed_leases +=
                u64::from(chunks_left - dropped.chunks_left) - (before.chunks - after.chunks);
            preview.uncounted_files += u64::from(uncounted.contains(&id));
            match target.kind {
                Kind::Trim => preview.start = self.finish_trim(id, keep),
                Kind::NewRule | Kind::Undelete => {
                    preview.later_records += self.drop_later(id, keep, &mut dropped)
                }
            }
            let has_other_rule = target.kind == Kind::Undelete && Some(keep) != target.keep;
            if has_other_rule && (dropped.chunks_left < chunks_left || uncounted.contains(&id)) {
                preview.retention = None;
            }
            if dropped.chunks_left == 0 {
                return DropPreview { is_partial: true, ..preview };
            }
        }
        preview
    }

    /// What a caller's trim comes to, once it keeps whatever the rest of the file depends on.
    fn orderly_keep(&self, file: FileId, keep: Keep, preview: &mut DropPreview) -> Keep {
        *preview.kept_from = self.clone().finish_trim(file, keep);
        let reached = self.chunk_size().index_of(*preview.kept_from);
        Keep::From(self.chunk_size().start_of(self.limit_of_request(file, keep, reached, self.uptime())))
    }

    /// Drops what a trim has left, however much that is, and returns where the file then starts.
    fn finish_trim(&mut self, file: FileId, keep: Keep) -> Offset {
        while self.can_trim(file, keep, self.uptime()) {
            self.drop_oldest(
                file,
                keep,
                Trimmer::Request,
                &mut DroppedChunks::with_limit(PREVIEW_CHUNKS_MAX),
            );
        }
        self.file_mut(file).start
    }

    /// Applies a rule as if the file's leases had ended where they are, and returns how many records went. The indices
    /// of leases are left stale, which only a copy that is thrown away can bear.
    fn drop_later(&mut self, file: FileId, keep: Keep, dropped: &mut DroppedChunks) -> u64 {
        let leases: Vec<_> = self.live_leases(file).map(|grant| (grant.lease.id, grant.open_chunk)).collect();
        if leases.is_empty() {
            return 0;
        }
        for (lease, open_chunk) in leases {
            if open_chunk.length > 0 {
                self.record_finished(lease, &[open_chunk]);
            }
            self.leases.remove(lease);
        }
        let before = self.file_mut(file).totals.records;
        self.drop_oldest(file, keep, Trimmer::Unguarded, dropped);
        before - self.file_mut(file).totals.records
    }
}

/// What a rule keeps, unless that is everything.
fn limit_of(retention: Retention) -> Option<Keep> {
    retention.has_limit().then_some(Keep::Within(retention))
}

fn rule_of(keep: Option<Keep>) -> Option<Retention> {
    if let Some(Keep::Within(retention)) = keep { Some(retention) } else { None }
}
