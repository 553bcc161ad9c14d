//! Which offsets a gateway has seen in the catalog. That tells a new group from one whose offset has been lost in a restore.

use std::collections::BTreeMap;

use protocol::{FileId, Fingerprint};

use super::table::GroupKey;

/// At most twice this many are kept, which take about 30 MB.
const ENTRIES_MIN: usize = 250_000;

/// Each offset has the mark of the history in which it was last seen.
#[derive(Default)]
pub struct KnownOffsets {
    newer: BTreeMap<Fingerprint, u64>,
    older: BTreeMap<Fingerprint, u64>,
}

impl KnownOffsets {
    pub fn insert(&mut self, group: &GroupKey, file: FileId, history_mark: u64) {
        if self.newer.len() >= ENTRIES_MIN {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key(group, file), history_mark);
    }

    pub fn remove(&mut self, group: &GroupKey, file: FileId) {
        let key = key(group, file);
        self.newer.remove(&key);
        self.older.remove(&key);
    }

    pub fn was_seen_before(&self, group: &GroupKey, file: FileId, history_mark: u64) -> bool {
        let key = key(group, file);
        self.newer.get(&key).or(self.older.get(&key)).is_some_and(|seen| *seen < history_mark)
    }
}

fn key(group: &GroupKey, file: FileId) -> Fingerprint {
    Fingerprint::of_parts([&file.0.to_le_bytes(), group.name.as_str().as_bytes()])
}
