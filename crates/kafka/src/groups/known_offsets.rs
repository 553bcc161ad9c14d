//! Which offsets a gateway has seen in the catalog. That tells a new group from one whose offset has been lost in a restore,
//! or has gone with a replaced file.

use std::collections::BTreeMap;

use protocol::{FileId, Fingerprint};

use super::table::GroupKey;

/// An offset has two entries. At most twice this many are kept, which take about 30 MB.
const ENTRIES_MIN: usize = 250_000;

/// Each offset has the mark of the history in which it was last seen, and each partition of a group has its last file.
#[derive(Default)]
pub struct KnownOffsets {
    newer: BTreeMap<Fingerprint, u64>,
    older: BTreeMap<Fingerprint, u64>,
}

impl KnownOffsets {
    pub fn insert(&mut self, group: &GroupKey, file: FileId, history_mark: u64) {
        self.set(key(group, file), history_mark);
    }

    pub fn insert_partition(&mut self, group: &GroupKey, topic: &str, index: i32, file: FileId) {
        self.set(partition_key(group, topic, index), file.0);
    }

    pub fn had_another_file(&self, group: &GroupKey, topic: &str, index: i32, file: FileId) -> bool {
        self.get(partition_key(group, topic, index)).is_some_and(|seen| seen != file.0)
    }

    fn get(&self, key: Fingerprint) -> Option<u64> {
        self.newer.get(&key).or(self.older.get(&key)).copied()
    }

    fn set(&mut self, key: Fingerprint, value: u64) {
        if self.newer.len() >= ENTRIES_MIN {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, value);
    }

    pub fn remove(&mut self, group: &GroupKey, file: FileId) {
        self.newer.remove(&key(group, file));
        self.older.remove(&key(group, file));
    }

    pub fn was_seen_before(&self, group: &GroupKey, file: FileId, history_mark: u64) -> bool {
        self.get(key(group, file)).is_some_and(|seen| seen < history_mark)
    }
}

fn key(group: &GroupKey, file: FileId) -> Fingerprint {
    Fingerprint::of_parts([&file.0.to_le_bytes(), group.name.as_str().as_bytes()])
}

fn partition_key(group: &GroupKey, topic: &str, index: i32) -> Fingerprint {
    Fingerprint::of(format!("partition {topic} {index} {}", group.name).as_bytes())
}
