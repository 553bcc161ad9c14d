//! Files and directories.

mod changes;
mod file;
mod lookups;

use std::ops::{Bound, Index};
use std::sync::Arc;
use std::time::SystemTime;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::{FileId, FilePath, LogIndex, Refusal};
use serde::{Deserialize, Serialize};

pub use self::file::{File, Totals, TrimmedGap};
use super::Uptime;
use super::housekeeping::PURGING;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::path_index::PathIndex;
use super::path_limits::PathSizes;
use super::quotas::units_for;
use super::snapshot::NODE;

/// Directories draw their ids from the same counter as files.
pub const ROOT: FileId = FileId(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub location: NodeLocation,
    pub created: SystemTime,
    /// The entry that last changed its location, or 0 (S22).
    pub moved: LogIndex,
    /// `None` for a directory.
    pub file: Option<File>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeLocation {
    Root,
    In {
        directory: FileId,
        name: Arc<str>,
    },
    /// A directory goes to the trash in one step, with all that is under it still in it (S20).
    Trash {
        path: FilePath,
        removed: SystemTime,
        expires: Uptime,
    },
}

impl NodeLocation {
    /// What a node here counts for against a quota of names. The trash keeps a whole path, which may be long.
    pub(super) fn quota_units(&self) -> u64 {
        match self {
            Self::Root => 0,
            Self::In { .. } => 1,
            Self::Trash { path, .. } => units_for(path.as_str().len()),
        }
    }
}

/// The tree of nodes, and the trash. Only `nodes` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Namespace {
    nodes: OrdMap<FileId, Arc<Node>>,
    children: OrdMap<(FileId, Arc<str>), FileId>,
    path_sizes: PathSizes,
    trash: OrdSet<(Uptime, FileId)>,
    recoverable: PathIndex,
}

impl Index<FileId> for Namespace {
    type Output = Node;

    fn index(&self, id: FileId) -> &Node {
        &self.nodes[&id]
    }
}

impl Namespace {
    pub fn newest_node(&self) -> FileId {
        self.nodes.get_max().map_or(ROOT, |(id, _)| *id)
    }

    pub fn get(&self, id: FileId) -> Option<&Node> {
        self.nodes.get(&id).map(Arc::as_ref)
    }

    pub fn first_from(&self, from: FileId) -> Option<FileId> {
        self.nodes.get_next(&from).map(|(id, _)| *id)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (FileId, &Node)> {
        self.nodes.iter().map(|(id, node)| (*id, &**node))
    }

    /// The entries of the trash, by when each expires.
    pub fn trash(&self) -> &OrdSet<(Uptime, FileId)> {
        &self.trash
    }

    /// The entries of the trash that can still be brought back.
    pub fn recoverable(&self) -> &PathIndex {
        &self.recoverable
    }

    /// Checks every path that there would be if the node were at `to`.
    pub fn check_move(&self, id: FileId, to: &FilePath) -> Result<(), Refusal> {
        self.path_sizes.below(id).check_under(to)
    }

    /// Removes an entry of the trash that has nothing left under it.
    pub fn remove(&mut self, id: FileId) -> Node {
        let node = Arc::unwrap_or_clone(self.nodes.remove(&id).expect("it is in the trash"));
        self.unlist(id, &node.location);
        node
    }

    /// Every node that is beneath the root or in the trash, each after the directory that it is in.
    pub fn top_down(&self) -> Vec<FileId> {
        let tops = self.nodes().filter(|(_, node)| !matches!(node.location, NodeLocation::In { .. }));
        let (mut top_down, mut visited) = (Vec::from_iter(tops.map(|(id, _)| id)), 0);
        while let Some(&id) = top_down.get(visited) {
            if self[id].file.is_none() {
                top_down.extend(self.children(id, None));
            }
            visited += 1;
        }
        top_down
    }

    /// Counts every restored node's paths, each before the directory that it is in.
    pub fn count_paths(&mut self, top_down: &[FileId]) {
        for &id in top_down.iter().rev() {
            self.path_sizes.enter(id, &self.nodes[&id].location);
        }
    }

    fn children(&self, directory: FileId, after: Option<&str>) -> impl Iterator<Item = FileId> + use<'_> {
        let first = Bound::Excluded((directory, Arc::<str>::from(after.unwrap_or(""))));
        let last = Bound::Excluded((directory + 1, Arc::from("")));
        self.children.range((first, last)).map(|(_, child)| *child)
    }

    fn insert(&mut self, id: FileId, node: Node) {
        self.list(id, &node.location);
        self.nodes.insert(id, Arc::new(node));
    }

    fn relocate(&mut self, id: FileId, location: NodeLocation, moved: LogIndex) {
        self.path_sizes.unlink(id, &self.nodes);
        self.unlist(id, &self[id].location.clone());
        self.list(id, &location);
        let node = Arc::make_mut(&mut self.nodes[&id]);
        node.location = location;
        node.moved = moved;
        self.path_sizes.link(id, &self.nodes);
    }

    fn list(&mut self, id: FileId, location: &NodeLocation) {
        match location {
            NodeLocation::Root => {}
            NodeLocation::In { directory, name } => _ = self.children.insert((*directory, name.clone()), id),
            NodeLocation::Trash { path, expires, .. } => {
                self.trash.insert((*expires, id));
                if *expires != PURGING {
                    self.recoverable.insert(path, id);
                }
            }
        }
    }

    fn unlist(&mut self, id: FileId, location: &NodeLocation) {
        match location {
            NodeLocation::Root => unreachable!("the root stays where it is"),
            NodeLocation::In { directory, name } => _ = self.children.remove(&(*directory, name.clone())),
            NodeLocation::Trash { path, expires, .. } => {
                self.trash.remove(&(*expires, id));
                self.recoverable.remove(path, id);
            }
        }
    }
}

impl Table for Namespace {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(NODE, table.of(|it| &it.nodes));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        self.insert(PartKey::of_part(id)?, bytes.decode()?);
        Ok(())
    }
}
