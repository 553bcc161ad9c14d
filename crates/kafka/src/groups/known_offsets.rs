//! Which offsets a gateway has seen in the catalog. That tells a new group from one whose offset has been lost in a restore,
//! or has gone with a replaced file.

use std::collections::BTreeMap;

use protocol::{FileId, Fingerprint};

use super::table::GroupKey;

/// An offset has two entries, and a group has one more for each topic. At most twice this many are kept, which take about 30 MB.
const ENTRIES_MIN: usize = 250_000;

/// Each offset has the mark of the history in which it was last seen, and each partition of a group has its last file.
/// Each topic of a group has the newest file that it had when the group was first seen with an offset in it.
#[derive(Default)]
pub struct KnownOffsets {
    newer: BTreeMap<Fingerprint, u64>,
    older: BTreeMap<Fingerprint, u64>,
    /// How many groups have been deleted. Each has an entry with the number of its last deletion.
    deletions: u64,
}

impl KnownOffsets {
    pub fn insert(&mut self, group: &GroupKey, file: FileId, history_mark: u64) {
        self.set(key(group, file), history_mark);
    }

    pub fn insert_partition(&mut self, group: &GroupKey, topic: &str, index: i32, file: FileId) {
        self.set_note(group, topic, Some(index), file);
    }

    pub fn had_another_file(&self, group: &GroupKey, topic: &str, index: i32, file: FileId) -> bool {
        self.get(self.note_key(group, topic, Some(index))).is_some_and(|seen| seen != file.0)
    }

    /// Only the first `newest` file is kept.
    pub fn insert_topic(&mut self, group: &GroupKey, topic: &str, newest: FileId) {
        let first = self.get(self.note_key(group, topic, None)).map_or(newest, FileId);
        self.set_note(group, topic, None, first);
    }

    pub fn had_topic_before(&self, group: &GroupKey, topic: &str, file: FileId) -> bool {
        self.get(self.note_key(group, topic, None)).is_some_and(|newest| newest < file.0)
    }

    pub fn remove_partition(&mut self, group: &GroupKey, topic: &str, index: i32) {
        self.unset(self.note_key(group, topic, Some(index)));
        self.unset(self.note_key(group, topic, None));
    }

    /// A group's entries can't be listed, so its topics and partitions get new keys.
    pub fn remove_topics(&mut self, group: &GroupKey) {
        self.deletions += 1;
        self.set(deletion_key(group), self.deletions);
    }

    /// The key of a group's partition, or with no `index`, of its topic.
    fn note_key(&self, group: &GroupKey, topic: &str, index: Option<i32>) -> Fingerprint {
        let deletion = self.get(deletion_key(group)).unwrap_or(0);
        Fingerprint::of(format!("note {deletion} {topic} {index:?} {}", group.name).as_bytes())
    }

    fn set_note(&mut self, group: &GroupKey, topic: &str, index: Option<i32>, file: FileId) {
        self.set(self.note_key(group, topic, index), file.0);
        // The deletion's number must last as long as the keys that are made from it.
        if let Some(deletion) = self.get(deletion_key(group)) {
            self.set(deletion_key(group), deletion);
        }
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

    fn unset(&mut self, key: Fingerprint) {
        self.newer.remove(&key);
        self.older.remove(&key);
    }

    pub fn remove(&mut self, group: &GroupKey, file: FileId) {
        self.unset(key(group, file));
    }

    pub fn was_seen_before(&self, group: &GroupKey, file: FileId, history_mark: u64) -> bool {
        self.get(key(group, file)).is_some_and(|seen| seen < history_mark)
    }
}

fn key(group: &GroupKey, file: FileId) -> Fingerprint {
    Fingerprint::of_parts([&file.0.to_le_bytes(), group.name.as_str().as_bytes()])
}

fn deletion_key(group: &GroupKey) -> Fingerprint {
    Fingerprint::of(format!("deletion {}", group.name).as_bytes())
}
