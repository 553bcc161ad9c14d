//! Entries of the trash, by the path that each was removed from. Many can have the same path.

use std::ops::Bound;
use std::sync::Arc;

use imbl::OrdSet;
use protocol::{FileId, FilePath};

/// Each path is kept with a slash at its end, so that the paths within a directory are one range.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct PathIndex(OrdSet<(Arc<str>, FileId)>);

impl PathIndex {
    pub fn insert(&mut self, path: &FilePath, id: FileId) {
        self.0.insert((key(path), id));
    }

    /// Returns whether the entry was there.
    pub fn remove(&mut self, path: &FilePath, id: FileId) -> bool {
        self.0.remove(&(key(path), id)).is_some()
    }

    /// The entries at `path` or beneath it, and if `after` is given only those that come after it.
    pub fn within(
        &self,
        path: &FilePath,
        after: Option<&(FilePath, FileId)>,
    ) -> impl Iterator<Item = FileId> + use<'_> {
        let prefix = key(path);
        // The root directory has the id 0, and is never in the trash.
        let before_first = (prefix.clone(), FileId(0));
        let after = after.map(|(path, id)| (key(path), *id)).filter(|after| *after > before_first);
        let from = self.0.range((Bound::Excluded(after.unwrap_or(before_first)), Bound::Unbounded));
        from.take_while(move |(key, _)| key.starts_with(&*prefix)).map(|(_, id)| *id)
    }

    /// The entries at `path` or at a directory above it, each with the depth of its own path.
    pub fn at_or_above(&self, path: &FilePath) -> impl Iterator<Item = (FileId, usize)> {
        let path = key(path);
        let ends: Vec<_> = path.match_indices('/').map(|(end, _)| end).collect();
        ends.into_iter().enumerate().take(super::MAX_PATH_DEPTH + 1).flat_map(move |(depth, end)| {
            let key = Arc::<str>::from(&path[..=end]);
            self.0.range((key.clone(), FileId(0))..=(key, FileId(u64::MAX))).map(move |(_, id)| (*id, depth))
        })
    }
}

fn key(path: &FilePath) -> Arc<str> {
    format!("{}/", path.as_str().trim_end_matches('/')).into()
}
