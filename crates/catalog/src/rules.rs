//! Rules that are set on a file or a directory, and govern everything beneath it that has no nearer rule.

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::FileId;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::parts::{Diff, PartBytes, Parts, Table, restore_entry};

/// The rules of one sort, whose parts of a snapshot are of kind `KIND`.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Rules<T: Copy, const KIND: u8>(OrdMap<FileId, T>);

impl<T: Copy, const KIND: u8> Default for Rules<T, KIND> {
    fn default() -> Self {
        Self(OrdMap::new())
    }
}

impl<T: Copy, const KIND: u8> Rules<T, KIND> {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The rule that is set on this very node.
    pub fn on(&self, node: FileId) -> Option<T> {
        self.0.get(&node).copied()
    }

    /// The rule that governs a node with these ancestors, and where it is set.
    pub fn nearest(&self, mut ancestors: impl Iterator<Item = FileId>) -> Option<(FileId, T)> {
        ancestors.find_map(|above| Some((above, self.on(above)?)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&FileId, &T)> {
        self.0.iter()
    }

    /// Moves a node's rule, if it has one, to another.
    pub fn transfer(&mut self, from: FileId, to: FileId) {
        let rule = self.set(from, None);
        self.set(to, rule);
    }

    /// Sets or clears a node's rule, and returns the one that it had.
    pub fn set(&mut self, node: FileId, rule: Option<T>) -> Option<T> {
        match rule {
            Some(rule) => self.0.insert(node, rule),
            None => self.0.remove(&node),
        }
    }
}

impl<T, const KIND: u8> Table for Rules<T, KIND>
where
    T: Copy + PartialEq + Serialize + DeserializeOwned + Send + Sync,
{
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(KIND, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}
