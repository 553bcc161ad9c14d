//! Dry runs of the changes that drop records.

use std::collections::BTreeSet;

use protocol::messages::housekeeping::{DropPreview, Keep, PreviewDrop, Retention, Trim};
use protocol::{FileId, FilePath, LeaseId, Offset, Refusal, Version};

use super::kept::Kept;
use super::retention::DroppedChunks;
use super::trim_limit::Trimmer;
use crate::{Catalog, Uptime};

/// Bounds the work and the memory of one dry run. At 64 MiB a chunk, it counts up to 4 TiB.
const PREVIEW_CHUNKS_MAX: u32 = 1 << 16;

/// Where a change could drop records.
#[derive(Clone, Copy)]
pub struct DropTarget {
    top: FileId,
    kind: Kind,
    /// What `top` would keep from then on.
    kept: Kept,
    /// The change takes the node from a suspended rule to one that is in force.
    ends_suspension: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Trim(Keep),
    NewRule,
    Rename,
    /// No rule is applied in the trash, so every rule at or beneath `top` takes effect anew.
    Undelete,
}

impl Catalog {
    pub fn drop_target(&self, change: &PreviewDrop) -> Result<DropTarget, Refusal> {
        let mut ends_suspension = false;
        let (top, kind, kept) = match change {
            PreviewDrop::Trim(Trim { path, file, keep }) => {
                self.check_may_trim(path, *file)?;
                self.resolve_file(path)?;
                (*file, Kind::Trim(*keep), Kept::default())
            }
            PreviewDrop::SetRetention { path, retention } => {
                let top = self.resolve(path)?;
                let own = Kept::new(top, *retention, self.is_compacted_topic(top));
                (top, Kind::NewRule, own.beneath(self.kept_along(self.ancestors(top).skip(1))))
            }
            PreviewDrop::Rename { from, to } => {
                let top = self.resolve(from)?;
                ends_suspension = self.suspended_rules_along(self.ancestors_at(to, [top]))
                    < self.suspended_rules_along(self.ancestors(top));
                (top, Kind::Rename, self.kept_along(self.ancestors_at(to, [top])))
            }
            PreviewDrop::Undelete { from, to } => {
                let top = self.last_removed_from(from)?;
                let rules = self.undeleted_rules(top, to);
                ends_suspension = rules.ends_suspension;
                (top, Kind::Undelete, rules.kept)
            }
        };
        Ok(DropTarget { top, kind, kept, ends_suspension })
    }

    /// The nodes that a change would put a limit on, from its top down, each with the limits that it would then have.
    fn limited_nodes(&self, target: DropTarget) -> impl Iterator<Item = (FileId, Retention)> {
        let is_same = |id, kept: Kept| {
            let [before, after] = [self.kept_by(id), kept].map(|it| (it.is_compacted(), it.limits()));
            before == after
        };
        let is_reached = move |id: FileId, kept: Kept| match target.kind {
            Kind::Trim(_) => false,
            Kind::Undelete => true,
            Kind::NewRule if id == target.top => kept.limits().has_limit(),
            Kind::Rename if !target.ends_suspension => !is_same(id, kept),
            // A nearer rule that is whole shields all that is beneath it, unless compaction did.
            Kind::NewRule | Kind::Rename => {
                id == target.top
                    || self.retentions.on(id).is_none_or(|own| own.inherits.is_some())
                    || !is_same(id, kept)
            }
        };
        let mut unvisited = vec![(target.top, target.kept)];
        let reached = std::iter::from_fn(move || {
            loop {
                let (id, kept) = unvisited.pop()?;
                if !kept.is_compacted() && is_reached(id, kept) {
                    unvisited
                        .extend(self.children(id, None).map(|it| (it, self.kept_along([it]).beneath(kept))));
                    return Some((id, kept.limits()));
                }
            }
        });
        reached.filter(|(_, limits)| limits.has_limit())
    }

    /// The files that a change would put a limit on, each with that limit.
    fn limited_files(&self, target: DropTarget) -> impl Iterator<Item = (FileId, Keep)> {
        let trimmed = if let Kind::Trim(keep) = target.kind { Some((target.top, keep)) } else { None };
        let files = self.limited_nodes(target).filter(|(id, _)| self.file(*id).is_some());
        trimmed.into_iter().chain(files.map(|(id, limits)| (id, Keep::Within(limits))))
    }

    /// The limits of the first node that would keep less than it last did.
    fn first_to_keep_less(&self, target: DropTarget) -> Option<Retention> {
        let keeps_less = |&(id, limits): &(FileId, Retention)| {
            let had = self.last_kept_by(id);
            if target.kind != Kind::Rename {
                return target.ends_suspension || !limits.keeps_as_much_as(had.limits());
            }
            // A move answers only for the records that it brings. A limit on size takes none of those unless the preview counts
            // them or more are appended, but a limit on age takes them all in the end.
            let by_age = Retention::new(limits.age, None);
            let is_sooner = if target.ends_suspension {
                by_age.has_limit()
            } else {
                !by_age.keeps_as_much_as(had.limits())
            };
            self.file(id).is_some_and(|file| file.version > Version(0)) && (is_sooner || had.is_compacted())
        };
        self.limited_nodes(target).find(keeps_less).map(|(_, limits)| limits)
    }

    /// The leases whose latest appends count towards a rule on size. A preview is short of those that are unreported.
    pub fn leases_to_count(&self, target: DropTarget) -> Vec<LeaseId> {
        let by_size = |(_, keep): &(_, Keep)| matches!(keep, Keep::Within(Retention { bytes: Some(_), .. }));
        let files = self.limited_files(target).filter(by_size);
        files.flat_map(|(file, _)| self.live_leases(file)).map(|grant| grant.lease.id).collect()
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

    /// Drops the chunks from this copy of the catalog, by the code that would drop them from the real one, and
    /// counts what went. The `uncounted` files may have had appends that the catalog lacks.
    pub fn count_drops(
        mut self,
        target: DropTarget,
        now: Uptime,
        uncounted: &BTreeSet<FileId>,
    ) -> DropPreview {
        self = self.as_if_folded();
        let is_trim = matches!(target.kind, Kind::Trim(_));
        let trimmer = if is_trim { Trimmer::Request } else { Trimmer::Unguarded };
        self.head.uptime = self.head.uptime.max(now);
        let retention = match target.kind {
            Kind::Trim(Keep::Within(retention)) => Some(retention),
            _ => self
                .limited_nodes(target)
                .next()
                .filter(|(id, _)| *id == target.top)
                .map(|(_, limits)| limits),
        };
        let less = self.first_to_keep_less(target);
        let mut preview =
            DropPreview { node: target.top, retention: retention.or(less), ..DropPreview::default() };
        *preview.keeps_as_much = !is_trim && less.is_none();
        let mut dropped = DroppedChunks::with_limit(PREVIEW_CHUNKS_MAX);
        let original = self.clone();
        for (id, keep) in original.limited_files(target) {
            let keep = if is_trim { original.orderly_keep(id, keep, &mut preview) } else { keep };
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
            match is_trim {
                true => preview.start = self.finish_trim(id, keep),
                false => preview.later_records += self.drop_later(id, keep, &mut dropped),
            }
            let has_other_rule = target.kind == Kind::Undelete && Some(keep) != retention.map(Keep::Within);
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
