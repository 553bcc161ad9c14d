//! A map whose values are shared by whoever is using them.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Values that are made when first asked for, and last for as long as somebody holds them.
pub struct WeakMap<K, V>(Mutex<BTreeMap<K, Weak<V>>>);

impl<K, V> Default for WeakMap<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, V: Default> WeakMap<K, V> {
    pub fn get(&self, key: K) -> Arc<V> {
        let mut values = self.0.lock();
        values.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            if values.len().is_power_of_two() {
                values.retain(|_, value| value.strong_count() > 0);
            }
            let value = Arc::default();
            values.insert(key, Arc::downgrade(&value));
            value
        })
    }

    /// Removes a key. Those who hold its value keep that, and the next to ask gets a new one.
    pub fn remove(&self, key: &K) {
        self.0.lock().remove(key);
    }
}
