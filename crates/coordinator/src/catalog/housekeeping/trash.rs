//! The trash: restoring what was removed, or purging it for good (S20).

use std::sync::Arc;
use std::time::SystemTime;

use protocol::messages::housekeeping::{Keep, TrashEntry};
use protocol::{ChunkIndex, FileId, FilePath, Offset, Refusal};

use super::retention::DroppedChunks;
use crate::catalog::{Answer, Catalog, Change, NodeLocation, Uptime};

/// The expiry that marks an entry as being purged. It can no longer be restored, and is freed a little at a time.
const PURGING: Uptime = Uptime::ZERO;

impl Catalog {
    /// What can still be brought back, oldest first: its entry in the trash, and the path that it had.
    pub fn recoverable(&self) -> impl DoubleEndedIterator<Item = ((Uptime, FileId), &FilePath)> {
        self.trash().filter(|(expires, _)| *expires != PURGING).filter_map(|entry| {
            let NodeLocation::Trash { path, .. } = &self.node(entry.1)?.location else { return None };
            Some((entry, path))
        })
    }

    /// Describes an entry of the trash for an operator, given the present uptime and time of day.
    pub fn trash_entry(&self, id: FileId, now: Uptime, time_of_day: SystemTime) -> Option<TrashEntry> {
        let node = self.node(id)?;
        let NodeLocation::Trash { path, removed, expires } = &node.location else { return None };
        let expires = time_of_day.checked_add(expires.since(now).unwrap_or_default())?;
        Some(TrashEntry { path: path.clone(), removed: *removed, expires, directory: node.file.is_none() })
    }

    /// What was last removed from `path`, by itself or along with a directory above it.
    pub fn find_in_trash(&self, path: &FilePath) -> Option<FileId> {
        let mut candidates = self.recoverable().rev().filter(|(_, removed)| path.is_within(removed));
        candidates.find_map(|((_, top), removed)| {
            path.names().skip(removed.names().count()).try_fold(top, |id, name| self.child(id, name))
        })
    }

    /// Whether a `Purge` would free anything.
    pub fn can_purge(&self) -> bool {
        self.marked_for_purge().any(|id| self.is_ready_for_purge(id))
    }

    fn marked_for_purge(&self) -> impl Iterator<Item = FileId> {
        self.trash().take_while(|(expires, _)| *expires == PURGING).map(|(_, id)| id)
    }

    /// A file stays until its leases are sealed, though it loses its chunks before that.
    fn is_ready_for_purge(&self, id: FileId) -> bool {
        self.leases_of(id).next().is_none() || self.can_trim(id, Keep::From(Offset(u64::MAX)), self.uptime())
    }

    pub(super) fn undelete(&mut self, id: FileId, to: &FilePath) -> Result<Answer, Refusal> {
        let top = self.ancestors(id).last().and_then(|top| self.node(top));
        if !top.is_some_and(
            |top| matches!(top.location, NodeLocation::Trash { expires, .. } if expires != PURGING),
        ) {
            return Err(Refusal::Invalid("it is no longer in the trash".to_owned()));
        }
        let (above, name) = to.split_last().ok_or_else(|| Refusal::Exists(to.clone()))?;
        if self.resolve(to).is_ok() {
            return Err(Refusal::Exists(to.clone()));
        }
        self.check_move(id, to)?;
        let directory = self.make_directory(&above)?;
        self.move_node(id, NodeLocation::In { directory, name: name.into() });
        self.changes.push(Change::File(id));
        Ok(Answer::Done)
    }

    pub(super) fn purge(&mut self, trash: &[(Uptime, FileId)], chunks_max: u32) -> Answer {
        for entry @ (expires, id) in trash {
            if *expires != PURGING && self.indices.trash.contains(entry) {
                self.mark_for_purge(*id);
            }
        }
        let mut dropped = DroppedChunks::with_limit(chunks_max);
        while dropped.chunks_left > 0 {
            let Some(id) = self.marked_for_purge().find(|id| self.is_ready_for_purge(*id)) else { break };
            self.purge_some_of(id, &mut dropped);
        }
        self.discard_requests(dropped.replicas)
    }

    fn mark_for_purge(&mut self, id: FileId) {
        let path = self.path_of(id).parse().unwrap_or_else(|_| FilePath::root());
        self.move_node(id, NodeLocation::Trash { path, removed: self.now(), expires: PURGING });
    }

    fn purge_some_of(&mut self, id: FileId, dropped: &mut DroppedChunks) {
        self.drop_oldest(id, Keep::From(Offset(u64::MAX)), dropped);
        dropped.chunks_left = dropped.chunks_left.saturating_sub(1);
        let child = self.children(id, None).next();
        if let Some(child) = child {
            self.mark_for_purge(child);
        } else if self.leases_of(id).next().is_none() && self.table.rows(id, ChunkIndex(0)).next().is_none() {
            let node = Arc::unwrap_or_clone(self.nodes.remove(&id).expect("it is in the trash"));
            self.head.file_count -= u64::from(node.file.is_some());
            self.indices.trash.remove(&(PURGING, id));
            self.ledgers.names.refund(&id, node.location.quota_units());
            self.retentions.remove(&id);
            self.width_rules.remove(&id);
            self.forget_concurrent_leases(id, ChunkIndex(u32::MAX));
        }
    }
}
