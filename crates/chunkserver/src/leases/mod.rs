//! Which disk each of this process's leases is on. The leases themselves are in the disks' shards.

mod renewal;

use std::sync::Arc;

use parking_lot::RwLock;
use protocol::{FileId, LeaseId, Refusal};
use runtime::Task;
use rustc_hash::FxHashMap;

use crate::peers::Peer;
use crate::replica::Replica;

#[derive(Default)]
pub(crate) struct Leases(RwLock<Table>);

#[derive(Default)]
struct Table {
    entries: FxHashMap<LeaseId, Entry>,
    /// The server has been dropped, and must start no more tasks.
    is_closed: bool,
}

struct Entry {
    replica: Arc<Replica>,
    /// A primary watches both secondaries, and each of them watches the primary.
    watched: Vec<Arc<Peer>>,
    _watches: Vec<Task>,
}

impl Leases {
    pub fn get(&self, lease: LeaseId) -> Result<Arc<Replica>, Refusal> {
        self.0.read().entries.get(&lease).map(|entry| entry.replica.clone()).ok_or(Refusal::NoLease)
    }

    /// Wakes those who wait for the next sync of any of these leases.
    pub fn notify_synced(&self, leases: impl Iterator<Item = LeaseId>) {
        let entries = &self.0.read().entries;
        leases
            .filter_map(|lease| entries.get(&lease))
            .for_each(|entry| entry.replica.synced.notify_waiters());
    }

    pub fn has_any_of(&self, file: FileId) -> bool {
        self.0.read().entries.keys().any(|lease| lease.file == file)
    }

    /// Whether this server is the lease's primary, and suspects both of its secondaries.
    pub fn is_isolated(&self, lease: LeaseId) -> bool {
        let is_isolated =
            |it: &Entry| it.replica.primary.is_none() && it.watched.iter().all(|peer| peer.is_suspected());
        self.0.read().entries.get(&lease).is_some_and(is_isolated)
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().entries.is_empty()
    }

    /// In how many leases this server is the primary, and in how many a secondary.
    pub fn count_replicas(&self) -> (usize, usize) {
        let entries = &self.0.read().entries;
        let primary = entries.values().filter(|entry| entry.replica.primary.is_none()).count();
        (primary, entries.len() - primary)
    }

    /// Stops every lease's tasks for good, as the server is dropped.
    pub fn close(&self) {
        *self.0.write() = Table { entries: FxHashMap::default(), is_closed: true };
    }
}
