//! A lock on each replica, which also keeps a delayed `Discard` from undoing a later `Adopt` or copy (S20).
//!
//! Requests can be delayed for any time, and come from leaders long deposed. So they are ordered here by the log index
//! that they carry, and not by when they arrive.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use protocol::{DiskId, Handle, LogIndex};
use rpc::WeakMap;
use tokio::sync::OwnedMutexGuard;

type Replica = (DiskId, Handle);

pub struct ChunkLocks {
    state: Mutex<State>,
    locks: WeakMap<Replica, tokio::sync::Mutex<()>>,
    adopts_max: usize,
}

#[derive(Default)]
struct State {
    /// For each replica, the highest log index in an `Adopt` of it.
    adopted_at: BTreeMap<Replica, LogIndex>,
    /// The highest log index that has been dropped from `adopted_at`. It may have been any replica's.
    forgotten: LogIndex,
}

impl ChunkLocks {
    pub fn new(adopts_max: usize) -> Self {
        Self { state: Mutex::default(), locks: WeakMap::default(), adopts_max }
    }

    /// Waits until no other request is at work on this replica.
    pub async fn lock(&self, disk: DiskId, handle: Handle) -> ChunkGuard<'_> {
        let replica = (disk, handle);
        ChunkGuard { chunk_locks: self, replica, _locked: self.locks.get(replica).lock_owned().await }
    }
}

/// The sole right to change one replica.
pub struct ChunkGuard<'a> {
    chunk_locks: &'a ChunkLocks,
    replica: Replica,
    _locked: OwnedMutexGuard<()>,
}

impl ChunkGuard<'_> {
    /// Records that a leader whose log had reached `index` may come to count on this replica.
    pub fn note_adopt(&self, index: LogIndex) {
        let mut state = self.chunk_locks.state.lock();
        if state.adopted_at.len() >= self.chunk_locks.adopts_max {
            let newest = std::mem::take(&mut state.adopted_at).into_values().max();
            state.forgotten = state.forgotten.max(newest.unwrap_or_default());
        }
        let adopted_at = state.adopted_at.entry(self.replica).or_default();
        *adopted_at = index.max(*adopted_at);
    }

    /// Whether a `Discard` at `index` is newer than every `Adopt` of this replica. An older `Adopt` is no obstacle,
    /// since the catalog rejects its receipt.
    pub fn may_discard(&self, index: LogIndex) -> bool {
        let state = self.chunk_locks.state.lock();
        index > state.forgotten
            && state.adopted_at.get(&self.replica).is_none_or(|adopted_at| index > *adopted_at)
    }
}
