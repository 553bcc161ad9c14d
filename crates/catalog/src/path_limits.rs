//! The limits on the length and depth of every path in the namespace.
//!
//! A move changes the path of everything under a directory. To check it without a walk, each directory counts its
//! entries by the longest and the deepest path through each. A change then costs one step for each directory above it.

use imbl::OrdMap;
use protocol::{FileId, FilePath, MAX_PATH_BYTES, Refusal};

use super::{Catalog, NodeLocation};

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

impl Catalog {
    /// Checks every path that there would be if the node were at `to`.
    pub(super) fn check_move(&self, id: FileId, to: &FilePath) -> Result<(), Refusal> {
        self.indices.path_sizes.below(id).check_under(to)
    }

    /// Counts a node's paths in every directory above its place.
    pub(super) fn link_paths(&mut self, id: FileId) {
        self.recount_above(id, None, Some(self.indices.path_sizes.below(id)));
    }

    pub(super) fn unlink_paths(&mut self, id: FileId) {
        self.recount_above(id, Some(self.indices.path_sizes.below(id)), None);
    }

    /// `old` and `new` are the sizes below the node, or `None` for a node that isn't counted.
    fn recount_above(&mut self, mut id: FileId, mut old: Option<PathSize>, mut new: Option<PathSize>) {
        let sizes = &mut self.indices.path_sizes;
        while old != new
            && let Some(NodeLocation::In { directory, name }) = self.nodes.get(&id).map(|node| &node.location)
        {
            let before = sizes.below(*directory);
            sizes.replace(*directory, old.map(|size| size.under(name)), new.map(|size| size.under(name)));
            (id, old, new) = (*directory, Some(before), Some(sizes.below(*directory)));
        }
    }

    /// Counts every node afresh, each before the directory that it is in.
    pub(super) fn count_paths(&mut self) {
        let tops = self.nodes.iter().filter(|(_, node)| !matches!(node.location, NodeLocation::In { .. }));
        let (mut top_down, mut visited) = (Vec::from_iter(tops.map(|(id, _)| *id)), 0);
        while let Some(&id) = top_down.get(visited) {
            if self.file(id).is_none() {
                top_down.extend(self.children(id, None));
            }
            visited += 1;
        }
        for id in top_down.into_iter().rev() {
            self.indices.path_sizes.enter(id, &self.nodes[&id].location);
        }
    }
}
