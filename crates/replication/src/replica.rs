//! What one replica of a lease has taken and synced, and whether it may take more. It is the same on the primary and on
//! the secondaries.

use std::collections::VecDeque;

use protocol::messages::chunkserver_control::FenceReply;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, LeaseId, Offset, Refusal};

use crate::Write;
use crate::frames::Batch;
use crate::prefix::LeasePrefix;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    lease: LeaseId,
    taken: LeasePrefix,
    /// The batches between `synced` and `taken`. Syncs of different chunks can return in either order.
    syncs: VecDeque<Sync>,
    synced: LeasePrefix,
    /// The highest commit mark heard of, which lags the primary's.
    commit: Offset,
    is_fenced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sync {
    index: ChunkIndex,
    digest: ChunkDigest,
    state: SyncState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum SyncState {
    Running,
    Returned,
    Failed,
}

impl Replica {
    pub fn new(lease: LeaseId, chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        let empty = LeasePrefix::new(chunk_size, first);
        let commit = empty.end();
        Self { lease, taken: empty.clone(), syncs: VecDeque::new(), synced: empty, commit, is_fenced: false }
    }

    /// Where the next batch must start.
    pub fn open_chunk(&self) -> (ChunkIndex, ChunkDigest) {
        self.taken.open_chunk()
    }

    /// S4: a replica takes a batch only at its next offset, and only while it isn't fenced. Nothing else makes a write.
    pub fn take(&mut self, batch: Batch, commit: Offset) -> Result<Write, Refusal> {
        self.confirm(commit)?;
        let Batch { index, position, frames, digest } = batch;
        let (open, so_far) = self.open_chunk();
        if (index, position) != (open, so_far.length) {
            return Err(Refusal::OutOfOrder);
        }
        self.taken.grow(index, digest);
        self.syncs.push_back(Sync { index, digest, state: SyncState::Running });
        Ok(Write::Append { handle: self.lease.handle(index), position, frames, digest })
    }

    /// Records that the sync of the batch that ends at `end` has returned, and says whether it may be acknowledged.
    ///
    /// S6: a failed sync ends this replica's part in the lease, and nothing from it on ever counts as synced.
    pub fn handle_synced(&mut self, index: ChunkIndex, end: u32, succeeded: bool) -> bool {
        let found = self.syncs.binary_search_by_key(&(index, end), |sync| (sync.index, sync.digest.length));
        let sync = &mut self.syncs[found.expect("only a batch that was taken is synced")];
        assert_ne!(sync.state, SyncState::Returned, "a sync returns once");
        let succeeded = succeeded && sync.state == SyncState::Running;
        sync.state = if succeeded { SyncState::Returned } else { SyncState::Failed };
        self.is_fenced |= !succeeded;
        while let Some(sync) = self.syncs.pop_front_if(|sync| sync.state == SyncState::Returned) {
            self.synced.grow(sync.index, sync.digest);
        }
        succeeded
    }

    /// S15: a replica confirms that its lease stands only while it isn't fenced. It learns the commit mark either way.
    pub fn confirm(&mut self, commit: Offset) -> Result<(), Refusal> {
        self.commit = self.commit.max(commit.min(self.synced.end()));
        if self.is_fenced { Err(Refusal::NoLease) } else { Ok(()) }
    }

    pub fn fence(&mut self) -> Write {
        self.is_fenced = true;
        Write::Close(self.lease.handle(self.open_chunk().0))
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced
    }

    /// Treats the running syncs as failed, since the disk has hung. None is acknowledged if it does return, so the report
    /// isn't short (S10).
    pub fn give_up_syncs(&mut self) {
        assert!(self.is_fenced, "only a fenced replica gives up its syncs");
        let running = self.syncs.iter_mut().filter(|sync| sync.state == SyncState::Running);
        running.for_each(|sync| sync.state = SyncState::Failed);
    }

    /// Whether the replica is fenced and has no sync running, so that its report can't change.
    pub fn is_quiesced(&self) -> bool {
        self.is_fenced && self.syncs.iter().all(|sync| sync.state != SyncState::Running)
    }

    pub fn has_synced_all_of(&self, index: ChunkIndex) -> bool {
        index < self.synced.open_chunk().0
    }

    /// S10: a live replica's report covers everything that its primary has committed or ever will, so it is never short.
    /// There is none if it has forgotten the chunk `from`.
    pub fn report(&self, from: ChunkIndex) -> Option<FenceReply> {
        assert!(self.is_quiesced(), "a replica reports only once it is fenced and its syncs have returned");
        Some(FenceReply::Live { commit: self.commit, chunks: self.synced.chunks_from(from)? })
    }

    pub fn forget_before(&mut self, index: ChunkIndex) {
        self.taken.forget_before(index);
        self.synced.forget_before(index);
    }
}
