//! A disk's directories: as they list, and as the disk holds them.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::mem;
use std::ops::Bound;
use std::path::{Component, Path};

use super::contents::Inode;

/// Every file and directory, by [`key`]. The root, whose key is empty, is a directory like any other.
pub(super) type Tree = BTreeMap<String, Node>;

#[derive(Clone)]
pub(super) enum Node {
    Directory,
    File(Inode),
}

pub(super) struct Directories {
    pub cached: Tree,
    pub durable: Tree,
    dirty: Vec<Change>,
    pub changes: u64,
}

/// A creation, a removal, or both at once, which is a rename.
struct Change {
    number: u64,
    unlink: Option<String>,
    link: Option<(String, Node)>,
}

impl Change {
    fn paths(&self) -> impl Iterator<Item = &String> {
        self.unlink.iter().chain(self.link.iter().map(|(path, _)| path))
    }

    fn apply(&self, tree: &mut Tree) {
        if let Some(path) = &self.unlink {
            tree.remove(path);
        }
        tree.extend(self.link.clone());
    }
}

/// A path as `/a/b`, however it was spelled.
pub(super) fn key(path: &Path) -> String {
    let mut key = String::with_capacity(path.as_os_str().len() + 1);
    for component in path.components() {
        if let Component::Normal(name) = component {
            key.push('/');
            key.push_str(&name.to_string_lossy());
        }
    }
    key
}

pub(super) fn parent(key: &str) -> &str {
    key.rsplit_once('/').map_or("", |(parent, _)| parent)
}

pub(super) fn children<'a>(tree: &'a Tree, dir: &str) -> impl Iterator<Item = (&'a str, &'a Node)> {
    children_from(tree, dir, "")
}

/// The children whose names begin with `start`.
pub(super) fn children_from<'a>(
    tree: &'a Tree,
    dir: &str,
    start: &str,
) -> impl Iterator<Item = (&'a str, &'a Node)> {
    let prefix = [dir, "/", start].concat();
    let below = tree.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
    below
        .map_while(move |(path, node)| path.starts_with(&prefix).then(|| (&path[dir.len() + 1..], node)))
        .filter(|(name, _)| !name.contains('/'))
}

impl Directories {
    pub fn holding(tree: Tree) -> Self {
        Self { cached: tree.clone(), durable: tree, dirty: Vec::new(), changes: 0 }
    }

    pub fn file(&self, path: &str) -> io::Result<Inode> {
        match self.cached.get(path).ok_or(ErrorKind::NotFound)? {
            Node::File(inode) => Ok(inode.clone()),
            Node::Directory => Err(ErrorKind::IsADirectory.into()),
        }
    }

    pub fn expect_directory(&self, path: &str) -> io::Result<()> {
        match self.cached.get(path).ok_or(ErrorKind::NotFound)? {
            Node::File(_) => Err(ErrorKind::NotADirectory.into()),
            Node::Directory => Ok(()),
        }
    }

    pub fn change(&mut self, unlink: Option<String>, link: Option<(String, Node)>) -> io::Result<()> {
        if let Some((path, _)) = &link {
            self.expect_directory(parent(path))?;
        }
        self.changes += 1;
        let change = Change { number: self.changes, unlink, link };
        change.apply(&mut self.cached);
        self.dirty.push(change);
        Ok(())
    }

    pub fn sync(&mut self, dir: &str, up_to: u64) {
        self.persist(|change| change.number <= up_to && change.paths().any(|path| parent(path) == dir));
    }

    pub fn cut_power(&mut self, mut survives: impl FnMut() -> bool) {
        self.persist(|_| survives());
        let mut reachable = Tree::new();
        for (path, node) in mem::take(&mut self.durable) {
            if path.is_empty() || reachable.contains_key(parent(&path)) {
                reachable.insert(path, node);
            }
        }
        *self = Self::holding(reachable);
    }

    /// Makes the chosen changes durable, and with them the earlier changes to the same names.
    fn persist(&mut self, mut chosen: impl FnMut(&Change) -> bool) {
        let mut persisted: Vec<Change> = Vec::new();
        for change in mem::take(&mut self.dirty).into_iter().rev() {
            let needed = |path| persisted.iter().flat_map(Change::paths).any(|later| later == path);
            if chosen(&change) || change.paths().any(needed) {
                persisted.push(change);
            } else {
                self.dirty.push(change);
            }
        }
        self.dirty.reverse();
        persisted.iter().rev().for_each(|change| change.apply(&mut self.durable));
    }
}
