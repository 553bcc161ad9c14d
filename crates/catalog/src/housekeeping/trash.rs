//! The trash: restoring what was removed, or purging it for good (S20).

use std::time::SystemTime;

use protocol::level::Feature;
use protocol::messages::housekeeping::{Keep, TrashEntry, TrashKey};
use protocol::{ChunkIndex, FileId, FilePath, LogIndex, Offset, Refusal};

use super::retention::DroppedChunks;
use super::trim_limit::Trimmer;
use crate::{Answer, Catalog, Change, NodeLocation, Uptime};

/// The expiry that marks an entry as being purged. It can no longer be restored, and is freed a little at a time.
pub const PURGING: Uptime = Uptime::ZERO;

impl Catalog {
    /// The entries of the trash that can still be brought back, oldest first, and when each expires.
    pub fn recoverable(&self) -> impl Iterator<Item = (Uptime, FileId)> {
        self.namespace.trash().range((PURGING, FileId(u64::MAX))..).copied()
    }

    /// What can be brought back at `path` or beneath it, in order of path, from just past `after`. That includes what was at
    /// `path` when a directory above it was removed.
    pub fn recoverable_within(
        &self,
        path: &FilePath,
        after: Option<&(FilePath, FileId)>,
    ) -> impl Iterator<Item = FileId> {
        let mut at_path = Vec::from_iter(self.removed_from(path).map(|(_, id)| id));
        at_path.retain(|id| after.is_none_or(|(last_path, last)| last_path == path && last < id));
        at_path.sort_unstable();
        let past_path = (path.clone(), FileId(u64::MAX));
        let after = after.filter(|(last_path, _)| last_path != path).unwrap_or(&past_path);
        at_path.into_iter().chain(self.namespace.recoverable().within(path, Some(after)))
    }

    /// The entry of the trash that a node is, or is under.
    pub(crate) fn trash_entry_above(&self, id: FileId) -> Option<FileId> {
        self.ancestors(id).last().filter(|top| self.expiry(*top).is_some())
    }

    pub(crate) fn is_being_purged(&self, id: FileId) -> bool {
        self.trash_entry_above(id).is_some_and(|top| self.expiry(top) == Some(PURGING))
    }

    fn expiry(&self, id: FileId) -> Option<Uptime> {
        let NodeLocation::Trash { expires, .. } = self.node(id)?.location else { return None };
        Some(expires)
    }

    /// Describes an entry of the trash for an operator, given the present uptime and time of day.
    pub fn trash_entry(&self, id: FileId, now: Uptime, time_of_day: SystemTime) -> Option<TrashEntry> {
        let node = self.node(id)?;
        let NodeLocation::Trash { removed, expires, .. } = &self.node(self.trash_entry_above(id)?)?.location
        else {
            return None;
        };
        let key = TrashKey { expires: expires.0, node: id };
        let expires = time_of_day.checked_add(expires.since(now).unwrap_or_default())?;
        Some(TrashEntry {
            key,
            path: self.path_of(id).parse().ok()?,
            removed: *removed,
            expires,
            directory: node.file.is_none(),
        })
    }

    /// The stored bytes that were at `path` when a directory above it was removed.
    pub fn trash_bytes_from_above(&self, path: &FilePath) -> u64 {
        let nodes = self.removed_from(path).filter(|(top, id)| top != id);
        nodes.map(|(_, id)| self.sizes.of(id).stored_bytes).fold(0, u64::saturating_add)
    }

    /// What was last removed from `path`, by itself or along with a directory above it.
    pub fn find_in_trash(&self, path: &FilePath) -> Option<FileId> {
        self.removed_from(path).max_by_key(|(top, _)| (self.expiry(*top), *top)).map(|(_, id)| id)
    }

    /// Each node that was removed from `path`, after the entry of the trash that it is, or is under.
    fn removed_from(&self, path: &FilePath) -> impl Iterator<Item = (FileId, FileId)> {
        let tops = self.namespace.recoverable().at_or_above(path);
        tops.filter_map(|(top, depth)| Some((top, self.resolve_from(top, path.names().skip(depth))?)))
    }

    /// Like [`find_in_trash`](Self::find_in_trash), with the refusal for a path that isn't there.
    pub fn last_removed_from(&self, path: &FilePath) -> Result<FileId, Refusal> {
        let missing = || Refusal::Invalid(format!("{path} isn't in the trash; see `trash list`"));
        self.find_in_trash(path).ok_or_else(missing)
    }

    /// Whether a node is in the trash, and was removed from `within` or beneath it.
    pub fn was_removed_within(&self, id: FileId, within: &FilePath) -> bool {
        self.trash_entry_above(id).is_some()
            && self.path_of(id).parse().is_ok_and(|path: FilePath| path.is_within(within))
    }

    /// The directory that a node was removed with, if that is still to expire at this time.
    pub fn removed_with(&self, expires: Uptime, id: FileId) -> Option<FileId> {
        self.trash_entry_above(id)
            .filter(|top| *top != id && expires != PURGING && self.expiry(*top) == Some(expires))
    }

    /// A file that is in the namespace, or can be brought back to it.
    pub fn unpurged_file(&self, id: FileId) -> Result<&crate::File, Refusal> {
        self.file(id).filter(|_| !self.is_being_purged(id)).ok_or(Refusal::Removed)
    }

    /// Whether a `Purge` would free anything.
    pub fn can_purge(&self) -> bool {
        self.pins.next_release().is_some() || self.next_to_purge(FileId(0)).is_some()
    }

    /// Looks from `from` to the end and then round again, so that a purge seldom passes the same waiting entry twice.
    fn next_to_purge(&self, from: FileId) -> Option<FileId> {
        let marked =
            |first, end| self.namespace.trash().range((PURGING, first)..(PURGING, end)).map(|(_, id)| *id);
        marked(from, FileId(u64::MAX)).chain(marked(FileId(0), from)).find(|id| self.is_ready_for_purge(*id))
    }

    /// A directory stays whole until the leases under it have ended. A file stays until its leases are sealed and its
    /// snapshots are gone, though it loses its chunks before that.
    fn is_ready_for_purge(&self, id: FileId) -> bool {
        match self.leases_of(id).next() {
            None if !self.pins.is_source(id) => !self.has_leased_entries(id),
            _ => self.can_drop(id, Keep::From(Offset(u64::MAX)), Trimmer::Unguarded, self.uptime()),
        }
    }

    pub(super) fn undelete(&mut self, id: FileId, to: &FilePath, seen: LogIndex) -> Result<Answer, Refusal> {
        let Some(top) = self.trash_entry_above(id).filter(|top| self.expiry(*top) != Some(PURGING)) else {
            return Err(Refusal::Invalid("it is no longer in the trash".to_owned()));
        };
        let (above, name) = to.split_last().ok_or_else(|| Refusal::Exists(to.clone()))?;
        if self.resolve(to).is_ok() {
            return Err(Refusal::Exists(to.clone()));
        }
        self.namespace.check_move(id, to)?;
        self.check_unmoved(to, id, seen)?;
        self.check_rule_is_known(id, to, seen)?;
        let rules = self.undeleted_rules(id, to);
        let directory = self.make_directory(&above)?;
        self.remember_undelete(id);
        self.move_node(id, NodeLocation::In { directory, name: name.into() });
        self.set_undeleted_rules(id, rules);
        self.follow_arrival(to, id, false);
        // The leases that were being ended may have left with the node, and then others under `top` take their turn.
        self.changes.extend([id, top].map(Change::File));
        Ok(Answer::Done)
    }

    pub(super) fn purge(&mut self, trash: &[(Uptime, FileId)], chunks_max: u32) -> Answer {
        for entry @ (expires, id) in trash {
            if *expires != PURGING && self.namespace.trash().contains(entry) {
                self.mark_for_purge(*id);
            } else if let Some(top) =
                self.removed_with(*expires, *id).filter(|_| self.has(Feature::PurgesInsideTheTrash))
            {
                self.mark_for_purge(*id);
                self.changes.extend([*id, top].map(Change::File));
            }
        }
        let mut dropped = DroppedChunks::with_limit(chunks_max);
        self.release_held_chunks(&mut dropped);
        let mut last = FileId(0);
        while dropped.chunks_left > 0
            && let Some(id) = self.next_to_purge(last)
        {
            self.purge_some_of(id, &mut dropped);
            last = id;
        }
        self.discard_requests(dropped.replicas, dropped.pieces)
    }

    fn mark_for_purge(&mut self, id: FileId) {
        self.remember_purge(id);
        let path = self.path_of(id).parse().unwrap_or_else(|_| FilePath::root());
        self.move_node(id, NodeLocation::Trash { path, removed: self.now(), expires: PURGING });
    }

    fn purge_some_of(&mut self, id: FileId, dropped: &mut DroppedChunks) {
        self.drop_oldest(id, Keep::From(Offset(u64::MAX)), Trimmer::Unguarded, dropped);
        dropped.chunks_left = dropped.chunks_left.saturating_sub(1);
        if self.purge_a_consumer(id) || self.kafka_writers.purge_some(id) {
            return;
        }
        let child = self.children(id, None).next();
        if let Some(child) = child {
            self.mark_for_purge(child);
        } else if self.leases_of(id).next().is_none()
            && self.table.rows(id, ChunkIndex(0)).next().is_none()
            && !self.pins.is_source(id)
        {
            self.remember_purged_end(id);
            self.forget_offsets_of(id);
            self.set_file_size(id, Default::default());
            self.byte_rules.set(id, None);
            let node = self.namespace.remove(id);
            self.head.file_count -= u64::from(node.file.is_some());
            self.forget_tally(id);
            self.forget_kafka_configs(id);
            self.time_leads.forget_file(id);
            self.kafka_writers.forget_file(id);
            self.kafka_departures.remove(id);
            self.ledgers.names.refund(&id, node.location.quota_units());
            self.retentions.set(id, None);
            self.width_rules.set(id, None);
            self.coding_rules.set(id, None);
            self.trash_origins.set(id, None);
            self.revisions.forget_node(id);
            self.forget_concurrent_leases(id, ChunkIndex(0)..=ChunkIndex(u32::MAX));
        }
    }
}
