//! Finding the leases under one directory, and counting the cluster's, with no walk of all its leases or files.
//!
//! A file is *leased* if it has a live lease, and a directory if something in it is leased. Each directory lists its
//! leased entries, so a grant, a seal or a move costs at most one step for each directory above it.

use std::cmp::Reverse;

use imbl::{OrdMap, OrdSet};
use protocol::messages::admin::Reason;
use protocol::messages::width::MAX_WIDTH;
use protocol::{FileId, FilePath};

use super::grants::GRANT_COUNTER_MAX;
use super::path_index::PathIndex;
use super::{Catalog, Change, Grant, NodeLocation};

/// How many of a removed directory's leases are ended at a time. All of one file's leases fit in this.
const REMOVED_LEASES_ENDING_MAX: usize = MAX_WIDTH as usize;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct LeaseIndex {
    /// Each directory's leased entries.
    leased: OrdSet<(FileId, FileId)>,
    leased_trash: PathIndex,
    /// How many open leases each file has, if it has any, and how many of those aren't closed.
    open_counts: OrdMap<FileId, (u32, u32)>,
    open_total: u64,
    /// The files that have several leases which take appends, widest first.
    wide: OrdSet<(Reverse<u32>, FileId)>,
    /// The files that have a lease which has ended, and isn't sealed.
    unsealed: OrdSet<FileId>,
    /// The files that have a lease, and have used over half of their chunk indices or versions.
    short_of_indices: OrdSet<FileId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseCounts {
    pub open: u64,
    /// Leases that have ended, and aren't sealed.
    pub unsealed: u64,
    pub open_files: u64,
    pub wide_files: u64,
}

impl Catalog {
    /// The files at or beneath `top` that have live leases.
    pub fn leased_files_under(&self, top: FileId) -> impl Iterator<Item = FileId> {
        let mut unvisited = vec![self.leased_entries(top)];
        let beneath = std::iter::from_fn(move || {
            loop {
                match unvisited.last_mut()?.next() {
                    None => _ = unvisited.pop(),
                    Some(id) if self.file(id).is_some() => return Some(id),
                    Some(directory) => unvisited.push(self.leased_entries(directory)),
                }
            }
        });
        self.live_leases(top).next().map(|_| top).into_iter().chain(beneath)
    }

    /// A file in the trash that was at `path` or beneath it, and may still take an append (S3).
    pub fn leased_file_removed_from(&self, path: &FilePath) -> Option<FileId> {
        let trash = &self.lease_index.leased_trash;
        let with_a_directory = trash
            .at_or_above(path)
            .filter_map(|(top, depth)| self.resolve_from(top, path.names().skip(depth)));
        trash.within(path, None).chain(with_a_directory).find_map(|top| self.leased_files_under(top).next())
    }

    pub fn lease_counts(&self) -> LeaseCounts {
        let LeaseIndex { open_counts, open_total, wide, .. } = &self.lease_index;
        LeaseCounts {
            open: *open_total,
            unsealed: self.leases.count() as u64 - open_total,
            open_files: open_counts.len() as u64,
            wide_files: wide.len() as u64,
        }
    }

    /// The files that have several leases which take appends, widest first, and how many each has.
    pub fn wide_files(&self) -> impl Iterator<Item = (FileId, u32)> {
        self.lease_index.wide.iter().map(|&(Reverse(width), file)| (file, width))
    }

    /// The leases that have ended, and aren't sealed.
    pub fn unsealed_leases(&self) -> impl Iterator<Item = &Grant> {
        let leases = self.lease_index.unsealed.iter().flat_map(|file| self.leases_of(*file));
        leases.filter(|grant| !grant.stage.is_open())
    }

    /// The files that are being appended to and have used over half of their chunk indices or versions, each with the
    /// percentage.
    pub fn files_short_of_indices(&self) -> impl ExactSizeIterator<Item = (FileId, u64)> {
        self.lease_index.short_of_indices.iter().map(|file| (*file, self.percent_of_indices_used(*file)))
    }

    /// As of the file's newest lease, or 0 if it has none.
    fn percent_of_indices_used(&self, file: FileId) -> u64 {
        let used =
            self.leases_of(file).next_back().map_or(0, |it| it.lease.first.0.max(it.lease.id.version.0));
        u64::from(used) * 100 / u64::from(GRANT_COUNTER_MAX)
    }

    fn leased_entries(&self, directory: FileId) -> impl Iterator<Item = FileId> + use<'_> {
        let entries = (directory, FileId(0))..=(directory, FileId(u64::MAX));
        self.lease_index.leased.range(entries).map(|(_, entry)| *entry)
    }
}

impl Catalog {
    /// Brings the index up to date with a command's changes, and goes on ending the leases of what is in the trash.
    pub(super) fn follow_changed_files(&mut self) {
        let mut trash = Vec::new();
        for id in self.changed_files(0) {
            self.index_leases_of(id);
            trash.extend(self.trash_entry_above(id));
        }
        trash.dedup();
        let earlier = self.changes.len();
        trash.into_iter().for_each(|top| self.end_removed_leases(top));
        self.changed_files(earlier).into_iter().for_each(|id| self.index_leases_of(id));
    }

    pub(super) fn changed_files(&self, from: usize) -> Vec<FileId> {
        let file = |change: &Change| if let Change::File(id) = change { Some(*id) } else { None };
        let mut files: Vec<_> = self.changes[from..].iter().filter_map(file).collect();
        files.dedup();
        files
    }

    /// Ends the first few leases under an entry of the trash. The seal of each then ends one more, under whichever
    /// leader, so removing a directory neither holds up the log nor has thousands of leases fenced at once.
    fn end_removed_leases(&mut self, top: FileId) {
        let live = self.leased_files_under(top).flat_map(|file| self.live_leases(file));
        let open = live.take(REMOVED_LEASES_ENDING_MAX).filter(|grant| grant.stage.is_open());
        for lease in open.map(|grant| grant.lease.id).collect::<Vec<_>>() {
            self.end(lease, Reason::Removed, None).expect("it is open");
        }
    }

    pub(super) fn index_leases_of(&mut self, id: FileId) {
        let open = self.leases_of(id).filter(|grant| grant.stage.is_open()).count() as u32;
        let has_unsealed = self.leases_of(id).any(|grant| !grant.stage.is_open());
        let serving = self.leases_of(id).filter(|grant| grant.is_serving()).count() as u32;
        self.lease_index.set_counts(id, open, serving, has_unsealed);
        if open > 0 && self.percent_of_indices_used(id) >= 50 {
            self.lease_index.short_of_indices.insert(id);
        } else {
            self.lease_index.short_of_indices.remove(&id);
        }
        if self.live_leases(id).next().is_some() {
            self.list_as_leased(id);
        } else if self.file(id).is_some() {
            self.unlist_as_leased(id);
        }
    }

    pub(super) fn list_as_leased(&mut self, mut id: FileId) {
        let index = &mut self.lease_index;
        // A damaged snapshot may have a lease whose file, or a directory above it, is missing.
        while let Some(node) = self.namespace.get(id) {
            match &node.location {
                NodeLocation::In { directory, .. } if !index.leased.contains(&(*directory, id)) => {
                    index.leased.insert((*directory, id));
                    id = *directory;
                }
                NodeLocation::Trash { path, .. } => return index.leased_trash.insert(path, id),
                NodeLocation::In { .. } | NodeLocation::Root => return,
            }
        }
    }

    /// Returns whether the node was listed.
    pub(super) fn unlist_as_leased(&mut self, id: FileId) -> bool {
        match self.namespace[id].location {
            NodeLocation::Root => false,
            NodeLocation::Trash { ref path, .. } => self.lease_index.leased_trash.remove(path, id),
            NodeLocation::In { directory, .. } => {
                let was_listed = self.lease_index.leased.remove(&(directory, id)).is_some();
                if was_listed && !self.has_leased_entries(directory) {
                    self.unlist_as_leased(directory);
                }
                was_listed
            }
        }
    }

    pub(super) fn has_leased_entries(&self, directory: FileId) -> bool {
        self.leased_entries(directory).next().is_some()
    }
}

impl LeaseIndex {
    fn set_counts(&mut self, file: FileId, open: u32, serving: u32, has_unsealed: bool) {
        let before = if open > 0 {
            self.open_counts.insert(file, (open, serving))
        } else {
            self.open_counts.remove(&file)
        };
        let (open_before, serving_before) = before.unwrap_or_default();
        self.open_total = self.open_total + u64::from(open) - u64::from(open_before);
        self.wide.remove(&(Reverse(serving_before), file));
        self.wide.extend((serving > 1).then_some((Reverse(serving), file)));
        if has_unsealed {
            self.unsealed.insert(file);
        } else {
            self.unsealed.remove(&file);
        }
    }
}
