//! The limits on the length and depth of every path in the namespace.
//!
//! A move changes the path of everything under a directory. To check it without a walk, each directory counts its
//! entries by the longest and the deepest path through each. A change then costs one step for each directory above it.

use std::sync::Arc;

use imbl::OrdMap;
use protocol::{FileId, FilePath, MAX_PATH_BYTES, Refusal};

use super::{Node, NodeLocation};

/// The most names in a path, and so the most directories that one request can make.
pub const MAX_PATH_DEPTH: usize = 64;

/// The most bytes and the most names in a set of paths. They may belong to different paths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct PathSize {
    bytes: usize,
    depth: usize,
}

impl PathSize {
    /// The size of the same paths with `name` in front.
    fn under(self, name: &str) -> Self {
        Self { bytes: self.bytes + 1 + name.len(), depth: self.depth + 1 }
    }

    /// Checks paths of this size, if they were to continue from `path`.
    pub fn check_under(self, path: &FilePath) -> Result<(), Refusal> {
        let Self { bytes, depth } = path.names().fold(self, Self::under);
        if bytes <= MAX_PATH_BYTES && depth <= MAX_PATH_DEPTH {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "a path may be at most {MAX_PATH_BYTES} bytes long and {MAX_PATH_DEPTH} names deep, and that would \
             make paths of up to {bytes} bytes and {depth} names; use a shorter path"
        )))
    }
}

/// For each directory, how many of its entries have each size.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct PathSizes {
    bytes: Histograms,
    depth: Histograms,
}

impl PathSizes {
    /// Of the paths from a node to everything under it.
    pub fn below(&self, id: FileId) -> PathSize {
        PathSize { bytes: self.bytes.max(id), depth: self.depth.max(id) }
    }

    fn replace(&mut self, directory: FileId, old: Option<PathSize>, new: Option<PathSize>) {
        self.bytes.replace(directory, old.map(|size| size.bytes), new.map(|size| size.bytes));
        self.depth.replace(directory, old.map(|size| size.depth), new.map(|size| size.depth));
    }

    /// Counts a node's paths in every directory above its place.
    pub fn link(&mut self, id: FileId, nodes: &OrdMap<FileId, Arc<Node>>) {
        self.recount_above(id, None, Some(self.below(id)), nodes);
    }

    pub fn unlink(&mut self, id: FileId, nodes: &OrdMap<FileId, Arc<Node>>) {
        self.recount_above(id, Some(self.below(id)), None, nodes);
    }

    /// `old` and `new` are the sizes below the node, or `None` for a node that isn't counted.
    fn recount_above(
        &mut self,
        mut id: FileId,
        mut old: Option<PathSize>,
        mut new: Option<PathSize>,
        nodes: &OrdMap<FileId, Arc<Node>>,
    ) {
        while old != new
            && let Some(NodeLocation::In { directory, name }) = nodes.get(&id).map(|node| &node.location)
        {
            let before = self.below(*directory);
            self.replace(*directory, old.map(|size| size.under(name)), new.map(|size| size.under(name)));
            (id, old, new) = (*directory, Some(before), Some(self.below(*directory)));
        }
    }

    /// Counts a node in its own directory only. All that is under the node must have been counted already.
    pub fn enter(&mut self, id: FileId, location: &NodeLocation) {
        if let NodeLocation::In { directory, name } = location {
            self.replace(*directory, None, Some(self.below(id).under(name)));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Histograms(OrdMap<(FileId, usize), u64>);

impl Histograms {
    fn max(&self, id: FileId) -> usize {
        let last = self.0.get_prev(&(id, usize::MAX)).map(|(key, _)| *key);
        last.filter(|(directory, _)| *directory == id).map_or(0, |(_, size)| size)
    }

    fn replace(&mut self, directory: FileId, old: Option<usize>, new: Option<usize>) {
        if let Some(size) = new {
            *self.0.entry((directory, size)).or_default() += 1;
        }
        if let Some(size) = old {
            match self.0.get_mut(&(directory, size)) {
                Some(count) if *count > 1 => *count -= 1,
                _ => _ = self.0.remove(&(directory, size)),
            }
        }
    }
}
