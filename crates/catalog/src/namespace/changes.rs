//! Creating, moving and removing files and directories.

use std::sync::Arc;

use protocol::level::Feature;
use protocol::messages::namespace::{Remove, Rename};
use protocol::messages::quotas::Size;
use protocol::{FileId, FilePath, LogIndex, Refusal, Version};

use super::{File, Node, NodeLocation, ROOT};
use crate::path_limits::PathSize;
use crate::{Catalog, Change, Settings};

impl Catalog {
    pub(crate) fn init(&mut self, settings: Settings) -> Result<(), Refusal> {
        if self.node(ROOT).is_some() {
            return Err(Refusal::Exists(FilePath::root()));
        }
        self.head.settings = settings;
        let root = Node { location: NodeLocation::Root, created: self.now(), moved: LogIndex(0), file: None };
        self.namespace.insert(ROOT, root);
        self.limit_tokens_of_new_cluster();
        Ok(())
    }

    pub(crate) fn create(&mut self, path: &FilePath) -> Result<FileId, Refusal> {
        match self.resolve_file(path) {
            Err(Refusal::NotFound(_)) => self
                .make_path(path, Some(File::default()))
                .inspect(|id| self.follow_arrival(path, *id, false)),
            init => init,
        }
    }

    pub(crate) fn make_directory(&mut self, path: &FilePath) -> Result<FileId, Refusal> {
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

    pub(crate) fn rename(&mut self, rename: &Rename) -> Result<(), Refusal> {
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
        let old = self.child(directory, name);
        match old {
            None => {}
            Some(_) if replace.is_none() => return Err(Refusal::Exists(to.clone())),
            Some(old) if replace != Some(old) => return Err(Refusal::Replaced(to.clone())),
            Some(old) if self.file(old).is_none() => return Err(Refusal::IsADirectory(to.clone())),
            Some(_) if self.file(moving).is_none() => return Err(Refusal::NotADirectory(to.clone())),
            Some(old) => self.check_unmoved(to, old, seen)?,
        }
        let mut leaving = Vec::new();
        if self.has(Feature::EndedTopics) {
            self.check_rename_ends_no_topic(rename, |_| false)?;
        }
        old.map_or(Ok(()), |old| self.check_may_trash(old, to))?;
        if self.has(Feature::UnreadOffsets) {
            self.leave_offsets_in(self.partitions_taken_by(moving, old), moving);
        } else if self.has(Feature::EndedTopics) {
            leaving = self.offsets_left_by(moving, old);
        }
        self.remember_move(moving, from, directory, old.map(|old| (old, to)));
        old.inspect(|old| self.move_to_trash(*old, to));
        self.note_offsets_left(leaving);
        self.revise_name_of(moving);
        self.move_node(moving, NodeLocation::In { directory, name: name.into() });
        self.follow_arrival(to, moving, old.is_some());
        Ok(())
    }

    pub(crate) fn remove(
        &mut self,
        remove @ Remove { path, node, recursive, seen, .. }: &Remove,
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
        if self.has(Feature::EndedTopics) {
            self.check_removal_ends_no_topic(remove, |_| false)?;
        }
        self.check_may_trash(id, path)?;
        self.remember_removal(id, path);
        self.move_to_trash(id, path);
        Ok(())
    }

    /// Only a long path adds to what is used, and then whoever removes it is charged.
    fn check_may_trash(&self, id: FileId, path: &FilePath) -> Result<(), Refusal> {
        self.check_may_shed_quota(id, path)?;
        match self.trash_location(path).quota_units() {
            ..=1 => Ok(()),
            units => self.check_name_quota(units),
        }
    }

    fn trash_location(&self, path: &FilePath) -> NodeLocation {
        let expires = self.uptime() + self.settings().trash_retention;
        NodeLocation::Trash { path: path.clone(), removed: self.now(), expires }
    }

    /// Moves a node to the trash. [`follow_changed_files`](Self::follow_changed_files) then ends the leases under it.
    fn move_to_trash(&mut self, id: FileId, path: &FilePath) {
        let location = self.trash_location(path);
        if location.quota_units() > 1 {
            self.charge_node_to_caller(id);
        }
        self.revise_name_of(id);
        self.record_origin(id);
        self.move_node(id, location);
        self.changes.push(Change::File(id));
    }

    /// Puts a new directory in a file's place, with the file in it under `inner_name`, and returns the directory.
    pub(crate) fn wrap_in_directory(&mut self, file: FileId, inner_name: &str) -> FileId {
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

    pub(crate) fn move_node(&mut self, id: FileId, location: NodeLocation) {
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

    pub(crate) fn file_mut(&mut self, id: FileId) -> &mut File {
        Arc::make_mut(&mut self.namespace.nodes[&id])
            .file
            .as_mut()
            .expect("only files have leases and chunks")
    }

    pub(crate) fn raise_version(&mut self, id: FileId) -> Version {
        self.changes.push(Change::File(id));
        let file = self.file_mut(id);
        file.version = file.version + 1;
        file.version
    }
}
