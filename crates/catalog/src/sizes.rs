//! The size of every file and directory, so that neither `du` nor a quota has to walk a tree.
//!
//! A change in a file's size costs one step for each directory above it. Nothing here is in a snapshot.

use std::collections::BTreeSet;

use imbl::OrdMap;
use protocol::messages::quotas::{Size, Usage};
use protocol::{FileId, FilePath};

use super::{Catalog, NodeLocation};

/// Only a damaged report or snapshot could say that a file is larger, and that mustn't overflow a sum.
const FILE_BYTES_MAX: u64 = 1 << 56;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Sizes {
    /// A node that has no files has no entry.
    nodes: OrdMap<FileId, Size>,
    /// The bytes in the trash that were removed from each path, or from beneath it.
    trash: OrdMap<PathHash, Size>,
    /// The files whose chunks have changed since they were last counted.
    stale: Vec<FileId>,
}

/// Stands for a path, so that keeping every prefix of a long one takes little memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct PathHash([u8; 32]);

impl PathHash {
    pub fn of(path: &FilePath) -> Self {
        path.names().fold(Self::default(), Self::join)
    }

    pub fn join(self, name: &str) -> Self {
        Self(blake3::keyed_hash(&self.0, name.as_bytes()).into())
    }
}

impl Sizes {
    pub fn of(&self, node: FileId) -> Size {
        self.nodes.get(&node).copied().unwrap_or_default()
    }

    pub fn mark_stale(&mut self, file: FileId) {
        if self.stale.last() != Some(&file) {
            self.stale.push(file);
        }
    }

    fn replace_in(&mut self, node: FileId, before: Size, after: Size) {
        let size = self.of(node).replacing(before, after);
        if size == Size::default() {
            self.nodes.remove(&node);
        } else {
            self.nodes.insert(node, size);
        }
    }

    fn replace_in_trash(&mut self, path: &FilePath, before: Size, after: Size) {
        let [before, after] = [before, after].map(|Size { stored_bytes, held_bytes, .. }| Size {
            stored_bytes,
            held_bytes,
            ..Size::default()
        });
        if before == after {
            return;
        }
        let mut names = path.names();
        for prefix in std::iter::successors(Some(PathHash::default()), |it| Some(it.join(names.next()?))) {
            let size = self.trash.remove(&prefix).unwrap_or_default().replacing(before, after);
            self.trash.extend((size != Size::default()).then_some((prefix, size)));
        }
    }
}

impl Catalog {
    /// The files that have an ended lease with no seal, and the directories above them.
    pub(super) fn nodes_awaiting_seals(&self) -> BTreeSet<FileId> {
        let mut nodes = BTreeSet::new();
        for grant in self.unsealed_leases() {
            self.ancestors(grant.lease.id.file).take_while(|node| nodes.insert(*node)).for_each(drop);
        }
        nodes
    }

    /// What the node at this path takes, and may take.
    pub(super) fn usage(&self, node: FileId, path: PathHash, awaits_seal: bool) -> Usage {
        let (size, removed) = (self.sizes.of(node), self.sizes.trash.get(&path).copied().unwrap_or_default());
        Usage {
            // A purged file stays in the trash for as long as a snapshot holds any of it.
            size: Size { held_bytes: size.held_bytes.saturating_add(removed.held_bytes), ..size },
            trash_bytes: removed.stored_bytes,
            quota_bytes: self.byte_quota_on(node),
            awaits_seal: awaits_seal.into(),
        }
    }

    pub(super) fn count_stale_sizes(&mut self) {
        while let Some(file) = self.sizes.stale.pop() {
            self.count_size_of(file);
        }
    }

    pub(super) fn count_size_of(&mut self, id: FileId) {
        let Some(file) = self.file(id) else { return };
        let totals = self.totals_with_open_chunks(id, file);
        let size = Size {
            files: 1,
            records: totals.records,
            payload_bytes: totals.payload_bytes,
            stored_bytes: totals.stored_bytes().min(FILE_BYTES_MAX),
            held_bytes: self.pins.held_bytes(id).min(FILE_BYTES_MAX),
        };
        self.set_file_size(id, size);
    }

    /// A file that is about to be purged is given the default size.
    pub(super) fn set_file_size(&mut self, file: FileId, after: Size) {
        let before = self.sizes.of(file);
        if before != after {
            self.sizes.replace_in(file, before, after);
            self.replace_size_above(file, before, after);
            self.ledgers.bytes.resize(
                self.ledgers.names.owner(&file),
                before.charged_bytes(),
                after.charged_bytes(),
            );
        }
    }

    /// Changes what a node counts for in the directories above it, and in the trash if that is where it is.
    pub(super) fn replace_size_above(&mut self, mut id: FileId, before: Size, after: Size) {
        while let Some(node) = self.namespace.get(id) {
            match &node.location {
                NodeLocation::In { directory, .. } => {
                    id = *directory;
                    self.sizes.replace_in(id, before, after);
                }
                NodeLocation::Trash { path, .. } => {
                    return self.sizes.replace_in_trash(path, before, after);
                }
                NodeLocation::Root => return,
            }
        }
    }
}
