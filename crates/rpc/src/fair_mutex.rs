//! Round robin between principals, for costly work that a node does one piece at a time.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, OwnedMutexGuard};

/// A lock whose queue has one waiter for each principal. A principal's other requests wait behind that one.
pub struct FairMutex<P> {
    queue: Arc<Queue<()>>,
    by_principal: WeakMap<P, Queue<()>>,
}

/// Holds a [`FairMutex`]. It should be kept by whatever does the work, which may outlast the request.
pub struct FairMutexGuard {
    _guards: [OwnedMutexGuard<()>; 2],
}

impl<P> Default for FairMutex<P> {
    fn default() -> Self {
        Self { queue: Arc::default(), by_principal: WeakMap::default() }
    }
}

impl<P: Ord> FairMutex<P> {
    pub async fn lock(&self, principal: P) -> FairMutexGuard {
        let own = self.by_principal.get(principal).lock_owned().await;
        FairMutexGuard { _guards: [self.queue.clone().lock_owned().await, own] }
    }
}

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
