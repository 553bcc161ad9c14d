//! Finding, listing and describing files and directories.

use std::cell::LazyCell;
use std::sync::Arc;

use protocol::messages::namespace::{Entry, FileInfo, FilesPage, List, ListFiles, Page};
use protocol::{FileId, FilePath, Refusal};

use super::{File, Node, NodeLocation, ROOT, Totals};
use crate::sizes::PathHash;
use crate::{Catalog, Uptime};

/// Bounds the work for one page of a tree's files, which are picked out of all the cluster's.
const VISITS_PER_PAGE: usize = 100_000;

impl Catalog {
    pub fn node(&self, id: FileId) -> Option<&Node> {
        crate::count_visit();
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

    pub(crate) fn resolve_from<'a>(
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
    pub fn nearest_directory_above(&self, path: &FilePath) -> FileId {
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

    /// What an alarm calls a file. Another file may have taken the path of one that was removed.
    pub fn describe_file(&self, id: FileId) -> String {
        match (self.live_file(id), self.file(id)) {
            (Ok(_), _) => self.path_of(id),
            (_, Some(_)) => format!("the removed file {}", self.path_of(id)),
            (_, None) => format!("file {id}"),
        }
    }

    /// The argument by which a command reaches a file. There is none for a file that was removed.
    pub fn argument_for(&self, id: FileId) -> Option<String> {
        self.live_file(id).ok().map(|_| protocol::shell_word(self.path_of(id)))
    }

    pub fn stat(&self, path: &FilePath) -> Result<Entry, Refusal> {
        Ok(self.entry(
            self.resolve(path)?,
            |_| PathHash::of(path),
            |id| self.nodes_awaiting_seals().contains(&id),
        ))
    }

    pub fn list(&self, list: &List, limit: usize) -> Result<Page, Refusal> {
        let directory = self.resolve(&list.path)?;
        if self.file(directory).is_some() {
            return Err(Refusal::NotADirectory(list.path.clone()));
        }
        let mut children = self.children(directory, list.after.as_deref());
        let above = PathHash::of(&list.path);
        let awaiting = LazyCell::new(|| self.nodes_awaiting_seals());
        let entry = |child| self.entry(child, |name| above.join(name), |id| awaiting.contains(&id));
        let entries = children.by_ref().take(limit).map(entry).collect();
        Ok(Page { entries, more: children.next().is_some() })
    }

    pub fn list_files(&self, list: &ListFiles, limit: usize) -> Result<FilesPage, Refusal> {
        let &ListFiles { ref path, node: top, from } = list;
        self.check_node_at(path, top)?;
        if self.file(top).is_some() {
            return Ok(FilesPage { files: vec![(top, path.clone())], ..self.empty_files_page() });
        }
        Ok(self.files_page(path, from, limit, |_, above| above == top))
    }

    /// The files that can be brought back at `within` or beneath it.
    pub fn list_trash_files(&self, within: &FilePath, from: FileId, limit: usize) -> FilesPage {
        self.files_page(within, from, limit, |id, above| {
            self.node(above).is_some_and(|it| matches!(it.location, NodeLocation::Trash { .. }))
                && self.unpurged_file(id).is_ok()
                && self.is_in_scope(id, within)
        })
    }

    fn empty_files_page(&self) -> FilesPage {
        FilesPage {
            files: Vec::new(),
            next: None,
            chunk_size: self.chunk_size(),
            short_seals: Default::default(),
        }
    }

    /// Lists a file if `chooses` accepts it together with itself or any node above it.
    fn files_page(
        &self,
        path: &FilePath,
        from: FileId,
        limit: usize,
        chooses: impl Fn(FileId, FileId) -> bool,
    ) -> FilesPage {
        let mut page = self.empty_files_page();
        let mut visits = 0;
        for (&id, node) in self.namespace.nodes.range(from..) {
            if page.files.len() >= limit || visits >= VISITS_PER_PAGE {
                return FilesPage { next: Some(id), ..page };
            }
            let is_in_tree = self.ancestors(id).inspect(|_| visits += 1).any(|above| chooses(id, above));
            if is_in_tree && node.file.is_some() {
                page.files.push((id, self.path_of(id).parse().unwrap_or_else(|_| path.clone())));
            }
        }
        page
    }

    /// `path` is given the node's name. Only a directory is shown to `awaits_seal`.
    fn entry(
        &self,
        id: FileId,
        path: impl FnOnce(&str) -> PathHash,
        awaits_seal: impl FnOnce(FileId) -> bool,
    ) -> Entry {
        let node = &self.namespace.nodes[&id];
        let name = match &node.location {
            NodeLocation::In { name, .. } => name.to_string(),
            NodeLocation::Root | NodeLocation::Trash { .. } => self.path_of(id),
        };
        let file = node.file.as_ref().map(|file| self.file_info(id, file));
        let awaits_seal = file.as_ref().map_or_else(|| awaits_seal(id), |file| *file.awaits_seal);
        Entry {
            id,
            usage: Some(self.usage(id, path(&name), awaits_seal)).into(),
            name,
            created: node.created,
            file,
            is_compacted: self.is_compacted(id).into(),
        }
    }

    pub(crate) fn totals_with_open_chunks(&self, id: FileId, file: &File) -> Totals {
        let mut totals = file.totals;
        self.leases_of(id).filter(|it| it.open_chunk.length > 0).for_each(|it| totals.add(&it.open_chunk));
        totals
    }

    pub(crate) fn file_info(&self, id: FileId, file: &File) -> FileInfo {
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
            awaits_seal: self.leases_of(id).any(|grant| !grant.stage.is_open()).into(),
        }
    }

    pub(crate) fn child(&self, directory: FileId, name: &str) -> Option<FileId> {
        self.namespace.children.get(&(directory, Arc::from(name))).copied()
    }
}
