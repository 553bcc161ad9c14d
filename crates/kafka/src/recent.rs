//! A bounded memory of what a gateway has lately seen.

use std::collections::BTreeMap;

use protocol::Fingerprint;

/// At most twice this many are kept, which take about 30 MB.
const ENTRIES_MIN: usize = 250_000;

pub struct Recent<T> {
    newer: BTreeMap<Fingerprint, T>,
    older: BTreeMap<Fingerprint, T>,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { newer: BTreeMap::new(), older: BTreeMap::new() }
    }
}

impl<T: Copy> Recent<T> {
    pub fn insert(&mut self, key: Fingerprint, value: T) {
        if self.newer.len() >= ENTRIES_MIN {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(key, value);
    }

    pub fn remove(&mut self, key: &Fingerprint) {
        self.newer.remove(key);
        self.older.remove(key);
    }

    pub fn get(&self, key: &Fingerprint) -> Option<T> {
        self.newer.get(key).or(self.older.get(key)).copied()
    }
}
