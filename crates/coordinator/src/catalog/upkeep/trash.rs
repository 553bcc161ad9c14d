//! What has been removed: bringing it back, or giving it up for good (S20).

use std::sync::Arc;
use std::time::SystemTime;

use protocol::messages::upkeep::{Keep, Trashed};
use protocol::{ChunkIndex, FileId, FilePath, Offset, Refusal};

use super::retention::Dropped;
use crate::catalog::{Answer, Catalog, Change, Place};

/// The time of removal of what can no longer be brought back, and is being freed a little at a time.
const DOOMED: SystemTime = SystemTime::UNIX_EPOCH;

impl Catalog {
    /// What can still be brought back, oldest first.
    pub fn recoverable(&self) -> impl DoubleEndedIterator<Item = (FileId, Trashed)> {
        self.trash().filter(|(removed, _)| *removed != DOOMED).filter_map(|(removed, id)| {
            let node = self.node(id)?;
            let Place::Trash { path, .. } = &node.place else { return None };
            let expires = removed.checked_add(self.settings().trash_time)?;
            Some((id, Trashed { path: path.clone(), removed, expires, directory: node.file.is_none() }))
        })
    }

    /// What was last removed from `path`, by itself or along with a directory above it.
    pub fn find_in_trash(&self, path: &FilePath) -> Option<FileId> {
        let mut candidates = self.recoverable().rev().filter(|(_, trashed)| path.is_within(&trashed.path));
        candidates.find_map(|(top, trashed)| {
            path.names().skip(trashed.path.names().count()).try_fold(top, |id, name| self.child(id, name))
        })
    }

    /// Whether a `Purge` would free anything.
    pub fn can_purge(&self) -> bool {
        self.doomed().any(|id| self.is_ready_for_purge(id))
    }

    fn doomed(&self) -> impl Iterator<Item = FileId> {
        self.trash().take_while(|(removed, _)| *removed == DOOMED).map(|(_, id)| id)
    }

    /// A file stays until its leases are sealed, though it loses its chunks before that.
    fn is_ready_for_purge(&self, id: FileId) -> bool {
        self.leases_of(id).next().is_none() || self.can_trim(id, Keep::From(Offset(u64::MAX)), self.now())
    }

    pub(super) fn undelete(&mut self, id: FileId, to: &FilePath) -> Result<Answer, Refusal> {
        let top = self.lineage(id).last().and_then(|top| self.node(top));
        if !top.is_some_and(|top| matches!(top.place, Place::Trash { removed, .. } if removed != DOOMED)) {
            return Err(Refusal::Invalid("it is no longer in the trash".to_owned()));
        }
        let (above, name) = to.split_last().ok_or_else(|| Refusal::Exists(to.clone()))?;
        if self.resolve(to).is_ok() {
            return Err(Refusal::Exists(to.clone()));
        }
        let directory = self.make_directory(&above)?;
        self.move_node(id, Place::In { directory, name: name.into() });
        self.changes.push(Change::File(id));
        Ok(Answer::Done)
    }

    pub(super) fn purge(&mut self, trash: &[(SystemTime, FileId)], at_most: u32) -> Answer {
        for entry @ (removed, id) in trash {
            if *removed != DOOMED && self.indices.trash.contains(entry) {
                self.doom(*id);
            }
        }
        let mut dropped = Dropped::at_most(at_most);
        while dropped.room > 0 {
            let Some(id) = self.doomed().find(|id| self.is_ready_for_purge(*id)) else { break };
            self.free_some_of(id, &mut dropped);
        }
        self.order_discards(dropped.replicas)
    }

    fn doom(&mut self, id: FileId) {
        let path = self.path_of(id).parse().unwrap_or_else(|_| FilePath::root());
        self.move_node(id, Place::Trash { path, removed: DOOMED });
    }

    fn free_some_of(&mut self, id: FileId, dropped: &mut Dropped) {
        self.drop_oldest(id, Keep::From(Offset(u64::MAX)), dropped);
        dropped.room = dropped.room.saturating_sub(1);
        let child = self.children(id, None).next();
        if let Some(child) = child {
            self.doom(child);
        } else if self.leases_of(id).next().is_none() && self.table.rows(id, ChunkIndex(0)).next().is_none() {
            let node = Arc::unwrap_or_clone(self.nodes.remove(&id).expect("it is in the trash"));
            self.head.file_count -= u64::from(node.file.is_some());
            self.indices.trash.remove(&(DOOMED, id));
            self.retentions.remove(&id);
        }
    }
}
