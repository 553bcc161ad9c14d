//! Files and directories.

use std::ops::{Bound, Index, Range};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::level::Since;
use protocol::messages::amendments::{Amendment, RetriedBatch};
use protocol::messages::namespace::{
    Entry, FileInfo, FilesPage, List, ListFiles, Page, Remove, Rename, stored_bytes,
};
use protocol::messages::quotas::Size;
use protocol::{ChunkDigest, ChunkIndex, FileId, FilePath, LogIndex, Offset, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::disk_seals::DiskSeal;
use super::housekeeping::PURGING;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table};
use super::path_index::PathIndex;
use super::path_limits::{PathSize, PathSizes};
use super::quotas::units_for;
use super::sizes::PathHash;
use super::snapshot::NODE;
use super::{Catalog, Change, Settings, Uptime};

/// Directories draw their ids from the same counter as files.
pub const ROOT: FileId = FileId(0);

/// Bounds the work for one page of a tree's files, which are picked out of all the cluster's.
const VISITS_PER_PAGE: usize = 100_000;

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

/// Trimmed offsets that held no record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimmedGap {
    pub offsets: Range<Offset>,
    /// Every lease whose unused end is among those offsets has one of these versions.
    pub leases: Range<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub version: Version,
    /// Everything before this has been trimmed.
    pub start: Offset,
    /// Where the last trimmed record ended. Only padding lay between that and `start`.
    pub trimmed_to: Offset,
    /// Some of the gaps that trims have passed between concurrent leases' records, in order. A cursor has a position at
    /// the end of each lease that it has caught up with, and these show that it has missed nothing there (W8).
    pub trimmed_gaps: Vec<TrimmedGap>,
    /// The frontier: where the next lease starts, once an exclusive one is out of the way. It never goes down (W1).
    pub next: ChunkIndex,
    /// The totals of the file's chunks in the table.
    pub totals: Totals,
    /// A lost history may have used the versions up to this one (S19).
    pub lost_through: Version,
    /// How often it has lost records in a way that its chunks and leases no longer show.
    pub loss_count: u32,
    /// Its latest seals that no live replica vouched for, oldest first.
    pub disk_seals: Vec<DiskSeal>,
    /// The changes to its past that readers must hear of, oldest first.
    pub amendments: Since<1, Vec<Amendment>>,
    /// The first copies of the numbered batches that were cut off and retried, in case they are put back (S23).
    pub retried_batches: Since<1, Vec<RetriedBatch>>,
    /// Retention drops nothing before this, so that readers can catch up after a late seal (W8).
    pub retention_resumes: Since<1, Uptime>,
    /// The longest time for which any of its writers has said that it retries a record.
    pub retry_time: Since<1, Duration>,
    pub has_had_numbered_batches: Since<1, bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub chunks: u64,
    pub records: u64,
    /// As appended. The sizes of packs are their writers' claims, so this and the next two wrap rather than overflow.
    pub payload_bytes: u64,
    /// The sum of the chunks' [`ChunkDigest::saved_bytes`].
    pub saved_bytes: Since<1, i64>,
    /// The part of `payload_bytes` that retention doesn't count, since it was compressed away.
    pub uncounted_bytes: Since<1, u64>,
}

impl Totals {
    pub fn stored_bytes(&self) -> u64 {
        stored_bytes(self.records, self.payload_bytes, *self.saved_bytes)
    }

    /// The sum of the chunks' [`ChunkDigest::retained_bytes`].
    pub fn retained_bytes(&self) -> u64 {
        self.payload_bytes.wrapping_sub(*self.uncounted_bytes)
    }

    pub(super) fn add(&mut self, chunk: &ChunkDigest) {
        self.chunks += 1;
        self.records += u64::from(chunk.records);
        self.payload_bytes = self.payload_bytes.wrapping_add(chunk.payload_bytes());
        *self.saved_bytes = self.saved_bytes.wrapping_add(*chunk.saved_bytes);
        *self.uncounted_bytes =
            self.uncounted_bytes.wrapping_add(chunk.payload_bytes() - chunk.retained_bytes());
    }

    pub(super) fn subtract(&mut self, chunk: &ChunkDigest) {
        self.chunks -= 1;
        self.records -= u64::from(chunk.records);
        self.payload_bytes = self.payload_bytes.wrapping_sub(chunk.payload_bytes());
        *self.saved_bytes = self.saved_bytes.wrapping_sub(*chunk.saved_bytes);
        *self.uncounted_bytes =
            self.uncounted_bytes.wrapping_sub(chunk.payload_bytes() - chunk.retained_bytes());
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

impl Catalog {
    pub fn node(&self, id: FileId) -> Option<&Node> {
        super::count_visit();
        self.namespace.get(id)
    }

    /// The file with this id, even if it is in the trash.
    pub fn file(&self, id: FileId) -> Option<&File> {
        self.node(id)?.file.as_ref()
    }

    /// A file that clients may use.
    pub fn live_file(&self, id: FileId) -> Result<&File, Refusal> {
        self.file(id).filter(|_| self.is_within(id, ROOT)).ok_or(Refusal::Removed)
    }

    /// How many files there are, including those in the trash.
    pub fn file_count(&self) -> u64 {
        self.head.file_count
    }

    /// What has been removed, oldest first, and when each expires.
    pub fn trash(&self) -> impl DoubleEndedIterator<Item = (Uptime, FileId)> {
        self.namespace.trash.iter().copied()
    }

    pub fn resolve(&self, path: &FilePath) -> Result<FileId, Refusal> {
        self.resolve_from(ROOT, path.names()).ok_or_else(|| Refusal::NotFound(path.clone()))
    }

    pub(super) fn resolve_from<'a>(
        &self,
        top: FileId,
        mut names: impl Iterator<Item = &'a str>,
    ) -> Option<FileId> {
        names.try_fold(top, |directory, name| self.child(directory, name))
    }

    /// Checks that `path` still leads to the node that a caller found there (S20).
    pub fn check_node_at(&self, path: &FilePath, node: FileId) -> Result<(), Refusal> {
        (self.resolve(path)? == node).then_some(()).ok_or_else(|| Refusal::Replaced(path.clone()))
    }

    /// The last of the nodes above `path` that exists.
    pub(super) fn nearest_directory_above(&self, path: &FilePath) -> FileId {
        let mut above = path.names();
        above.next_back();
        above.try_fold(ROOT, |id, name| self.child(id, name).ok_or(id)).unwrap_or_else(|id| id)
    }

    pub fn resolve_file(&self, path: &FilePath) -> Result<FileId, Refusal> {
        let id = self.resolve(path)?;
        self.file(id).map(|_| id).ok_or_else(|| Refusal::IsADirectory(path.clone()))
    }

    /// A directory's entries in order of name.
    pub fn children(&self, directory: FileId, after: Option<&str>) -> impl Iterator<Item = FileId> + use<'_> {
        self.namespace.children(directory, after)
    }

    /// A node, and then the directories above it, as far as the root or the trash.
    pub fn ancestors(&self, id: FileId) -> impl Iterator<Item = FileId> {
        std::iter::successors(Some(id), |id| match self.node(*id)?.location {
            NodeLocation::In { directory, .. } => Some(directory),
            NodeLocation::Root | NodeLocation::Trash { .. } => None,
        })
    }

    pub fn is_within(&self, id: FileId, ancestor: FileId) -> bool {
        self.ancestors(id).any(|above| above == ancestor)
    }

    /// A node's path, for messages. What is in the trash or in a snapshot goes by the path that it had.
    pub fn path_of(&self, id: FileId) -> String {
        if let Some(pin) = self.pins.get(id) {
            return pin.path.to_string();
        }
        let name = |id| match &self.node(id)?.location {
            NodeLocation::Root => Some(""),
            NodeLocation::In { name, .. } => Some(&**name),
            NodeLocation::Trash { path, .. } => Some(path.as_str()),
        };
        let mut names: Vec<_> = self.ancestors(id).filter_map(name).collect();
        names.reverse();
        if id == ROOT { "/".to_owned() } else { names.join("/") }
    }

    pub fn stat(&self, path: &FilePath) -> Result<Entry, Refusal> {
        Ok(self.entry(self.resolve(path)?, |_| PathHash::of(path)))
    }

    pub fn list(&self, list: &List, limit: usize) -> Result<Page, Refusal> {
        let directory = self.resolve(&list.path)?;
        if self.file(directory).is_some() {
            return Err(Refusal::NotADirectory(list.path.clone()));
        }
        let mut children = self.children(directory, list.after.as_deref());
        let above = PathHash::of(&list.path);
        let entries =
            children.by_ref().take(limit).map(|child| self.entry(child, |name| above.join(name))).collect();
        Ok(Page { entries, more: children.next().is_some() })
    }

    pub fn list_files(&self, list: &ListFiles, limit: usize) -> Result<FilesPage, Refusal> {
        let &ListFiles { ref path, node: top, from } = list;
        self.check_node_at(path, top)?;
        let mut page = FilesPage {
            files: Vec::new(),
            next: None,
            chunk_size: self.chunk_size(),
            short_seals: Default::default(),
        };
        if self.file(top).is_some() {
            page.files.push((top, path.clone()));
            return Ok(page);
        }
        let mut visits = 0;
        for (&id, node) in self.namespace.nodes.range(from..) {
            if page.files.len() >= limit || visits >= VISITS_PER_PAGE {
                return Ok(FilesPage { next: Some(id), ..page });
            }
            let is_in_tree = self.ancestors(id).inspect(|_| visits += 1).any(|above| above == top);
            if is_in_tree && node.file.is_some() {
                page.files.push((id, self.path_of(id).parse().unwrap_or_else(|_| path.clone())));
            }
        }
        Ok(page)
    }

    /// `path` is given the node's name.
    fn entry(&self, id: FileId, path: impl FnOnce(&str) -> PathHash) -> Entry {
        let node = &self.namespace.nodes[&id];
        let name = match &node.location {
            NodeLocation::In { name, .. } => name.to_string(),
            NodeLocation::Root | NodeLocation::Trash { .. } => self.path_of(id),
        };
        Entry {
            id,
            usage: Some(self.usage(id, path(&name))).into(),
            name,
            created: node.created,
            file: node.file.as_ref().map(|file| self.file_info(id, file)),
        }
    }

    pub(super) fn totals_with_open_chunks(&self, id: FileId, file: &File) -> Totals {
        let mut totals = file.totals;
        self.leases_of(id).filter(|it| it.open_chunk.length > 0).for_each(|it| totals.add(&it.open_chunk));
        totals
    }

    pub(super) fn file_info(&self, id: FileId, file: &File) -> FileInfo {
        let last = self.last_readable_row(id, |_| true);
        let mut end = last.map_or(file.start, |row| self.chunk_size().end_of(row.index, &row.digest()));
        for grant in self.leases_of(id).filter(|grant| grant.open_chunk.length > 0) {
            end = end.max(grant.commit);
        }
        let last_concurrent = self.concurrent_records(id, self.end_of_held_chunks(id)).next_back();
        let wide_until = last_concurrent.map(|record| self.chunk_size().start_of(record.lease.chunks.end));
        let end = Some(end).filter(|end| wide_until.is_none_or(|wide_until| *end > wide_until));
        let Totals { chunks, records, payload_bytes, saved_bytes, .. } =
            self.totals_with_open_chunks(id, file);
        FileInfo {
            id,
            start: file.start,
            end,
            chunks,
            records,
            payload_bytes,
            saved_bytes,
            width: self.width(id),
            was_wide: wide_until.is_some(),
            numbers: self.numbers_if_caught_up(id).into(),
        }
    }

    pub(super) fn child(&self, directory: FileId, name: &str) -> Option<FileId> {
        self.namespace.children.get(&(directory, Arc::from(name))).copied()
    }
}

impl Catalog {
    pub(super) fn init(&mut self, settings: Settings) -> Result<(), Refusal> {
        if self.node(ROOT).is_some() {
            return Err(Refusal::Exists(FilePath::root()));
        }
        self.head.settings = settings;
        let root = Node { location: NodeLocation::Root, created: self.now(), moved: LogIndex(0), file: None };
        self.namespace.insert(ROOT, root);
        self.limit_tokens_of_new_cluster();
        Ok(())
    }

    pub(super) fn create(&mut self, path: &FilePath) -> Result<FileId, Refusal> {
        match self.resolve_file(path) {
            Err(Refusal::NotFound(_)) => self.make_path(path, Some(File::default())),
            init => init,
        }
    }

    pub(super) fn make_directory(&mut self, path: &FilePath) -> Result<FileId, Refusal> {
        self.make_path(path, None)
    }

    /// Makes the nodes of `path` that are missing, the last with `file`. A refusal leaves none of them behind.
    fn make_path(&mut self, path: &FilePath, mut file: Option<File>) -> Result<FileId, Refusal> {
        let (mut id, mut names) = (ROOT, path.names().peekable());
        while let Some(child) = names.peek().and_then(|name| self.child(id, name)) {
            if self.file(child).is_some() {
                return Err(Refusal::NotADirectory(self.path_of(child).parse().unwrap_or(path.clone())));
            }
            id = child;
            names.next();
        }
        let missing: Vec<_> = names.collect();
        if missing.is_empty() {
            return Ok(id);
        }
        PathSize::default().check_under(path)?;
        self.check_name_quota(missing.len() as u64)?;

        self.head.file_count += u64::from(file.is_some());
        let mut added = Vec::new();
        for name in &missing {
            id = self.add_node(id, name, file.take_if(|_| added.len() + 1 == missing.len()));
            added.push(id);
        }
        for id in added[1..].iter().rev() {
            self.namespace.path_sizes.enter(*id, &self.namespace.nodes[id].location);
        }
        self.namespace.path_sizes.link(added[0], &self.namespace.nodes);
        Ok(id)
    }

    pub(super) fn rename(&mut self, rename: &Rename) -> Result<(), Refusal> {
        let &Rename { ref from, node: moving, ref to, replace, seen, .. } = rename;
        self.check_node_at(from, moving)?;
        self.check_unmoved(from, moving, seen)?;
        if from == to {
            return Ok(());
        }
        if to.is_within(from) {
            return Err(Refusal::Invalid(format!("can't move {from} into itself")));
        }
        let (above, name) = to.split_last().ok_or_else(|| Refusal::Exists(to.clone()))?;
        let directory = self.resolve(&above)?;
        if self.file(directory).is_some() {
            return Err(Refusal::NotADirectory(above));
        }
        self.check_may_shed_quota(moving, from)?;
        self.namespace.check_move(moving, to)?;
        self.check_rule_is_known(moving, to, seen)?;
        match self.child(directory, name) {
            None => {}
            Some(_) if replace.is_none() => return Err(Refusal::Exists(to.clone())),
            Some(old) if replace != Some(old) => return Err(Refusal::Replaced(to.clone())),
            Some(old) if self.file(old).is_none() => return Err(Refusal::IsADirectory(to.clone())),
            Some(_) if self.file(moving).is_none() => return Err(Refusal::NotADirectory(to.clone())),
            Some(old) => self.check_unmoved(to, old, seen).and_then(|()| self.move_to_trash(old, to))?,
        }
        self.revise_name_of(moving);
        self.move_node(moving, NodeLocation::In { directory, name: name.into() });
        Ok(())
    }

    pub(super) fn remove(
        &mut self,
        Remove { path, node, recursive, seen, .. }: &Remove,
    ) -> Result<(), Refusal> {
        let id = node.ok_or_else(|| Refusal::NotFound(path.clone()))?;
        self.check_node_at(path, id)?;
        self.check_unmoved(path, id, *seen)?;
        if id == ROOT {
            return Err(Refusal::Invalid("the root directory can't be removed".to_owned()));
        }
        if !recursive && self.children(id, None).next().is_some() {
            return Err(Refusal::NotEmpty(path.clone()));
        }
        self.move_to_trash(id, path)
    }

    /// Moves a node to the trash. [`follow_changed_files`](Self::follow_changed_files) then ends the leases under it.
    fn move_to_trash(&mut self, id: FileId, path: &FilePath) -> Result<(), Refusal> {
        self.check_may_shed_quota(id, path)?;
        let expires = self.uptime() + self.settings().trash_retention;
        let location = NodeLocation::Trash { path: path.clone(), removed: self.now(), expires };
        // Only a long path adds to what is used, and then whoever removes it is charged.
        if location.quota_units() > 1 {
            self.check_name_quota(location.quota_units())?;
            self.charge_node_to_caller(id);
        }
        self.revise_name_of(id);
        self.move_node(id, location);
        self.changes.push(Change::File(id));
        Ok(())
    }

    /// Puts a new directory in a file's place, with the file in it under `inner_name`, and returns the directory.
    pub(super) fn wrap_in_directory(&mut self, file: FileId, inner_name: &str) -> FileId {
        let place = self.namespace[file].location.clone();
        let NodeLocation::In { directory: above, .. } = place else { panic!("the file has a path") };
        // No other entry can have this name, which the directory has only until it moves.
        let directory = self.add_node(above, "/", None);
        self.namespace.path_sizes.link(directory, &self.namespace.nodes);
        self.move_node(file, NodeLocation::In { directory, name: inner_name.into() });
        self.move_node(directory, place);
        directory
    }

    fn add_node(&mut self, directory: FileId, name: &str, file: Option<File>) -> FileId {
        let id = self.head.last_file + 1;
        self.head.last_file = id;
        let location = NodeLocation::In { directory, name: name.into() };
        self.ledgers.names.charge(id, self.caller, location.quota_units());
        self.namespace.insert(id, Node { location, created: self.now(), moved: LogIndex(0), file });
        self.count_size_of(id);
        id
    }

    pub(super) fn move_node(&mut self, id: FileId, location: NodeLocation) {
        let owner = self.ledgers.names.refund(&id, self.namespace.nodes[&id].location.quota_units());
        self.ledgers.names.charge(id, owner, location.quota_units());
        let is_leased = self.unlist_as_leased(id);
        let size = self.sizes.of(id);
        self.replace_size_above(id, size, Size::default());
        self.namespace.relocate(id, location, self.head.applied);
        self.replace_size_above(id, Size::default(), size);
        if is_leased {
            self.list_as_leased(id);
        }
    }

    pub(super) fn file_mut(&mut self, id: FileId) -> &mut File {
        Arc::make_mut(&mut self.namespace.nodes[&id])
            .file
            .as_mut()
            .expect("only files have leases and chunks")
    }

    pub(super) fn raise_version(&mut self, id: FileId) -> Version {
        self.changes.push(Change::File(id));
        let file = self.file_mut(id);
        file.version = file.version + 1;
        file.version
    }
}
