//! What one replica of a lease has taken and synced, and whether it may take more.

use std::collections::VecDeque;

use bytes::Bytes;
use protocol::messages::chunkserver_control::FenceReply;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset, Refusal};

use crate::prefix::LeasePrefix;

const SMALL_FRAME_BYTES: usize = 2 << 10;

/// Consecutive stamped frames of one chunk.
#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub index: ChunkIndex,
    pub position: u32,
    pub frames: Vec<Bytes>,
    /// The chunk up to the end of this batch.
    pub digest: ChunkDigest,
}

impl Batch {
    pub fn bytes(&self) -> usize {
        (self.digest.length - self.position) as usize
    }

    /// Whether the records of its chunk have been small, on average.
    pub fn follows_small_records(&self) -> bool {
        (self.digest.length as usize) < self.digest.records as usize * SMALL_FRAME_BYTES
    }

    /// Copies a batch of small frames into one piece, once, to spare two sockets and a disk from gathering them.
    pub fn compact(&mut self) {
        if self.frames.len() > 1 && self.bytes() < self.frames.len() * SMALL_FRAME_BYTES {
            self.frames = vec![self.frames.concat().into()];
        }
    }
}

/// Names a batch that was taken, until its sync returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SyncTicket {
    index: ChunkIndex,
    digest: ChunkDigest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sync {
    Running,
    Returned,
    Failed,
}

#[derive(Debug)]
pub(crate) struct ReplicaState {
    taken: LeasePrefix,
    /// The batches between `synced` and `taken`. Syncs of different chunks can return in either order.
    syncs: VecDeque<(SyncTicket, Sync)>,
    synced: LeasePrefix,
    /// The highest commit mark heard of, which lags the primary's.
    commit: Offset,
    fenced: bool,
}

impl ReplicaState {
    pub fn new(chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        let empty = LeasePrefix::new(chunk_size, first);
        Self {
            commit: empty.end(),
            taken: empty.clone(),
            syncs: VecDeque::new(),
            synced: empty,
            fenced: false,
        }
    }

    /// Where the next batch must start.
    pub fn open_chunk(&self) -> (ChunkIndex, ChunkDigest) {
        self.taken.open_chunk()
    }

    /// Takes a batch only at the next offset, and only while not fenced (S4).
    pub fn take(&mut self, batch: &Batch) -> Result<SyncTicket, Refusal> {
        self.check_not_fenced()?;
        let (index, so_far) = self.open_chunk();
        if (batch.index, batch.position) != (index, so_far.length) {
            return Err(Refusal::OutOfOrder);
        }
        self.taken.grow(index, batch.digest);
        let ticket = SyncTicket { index, digest: batch.digest };
        self.syncs.push_back((ticket, Sync::Running));
        Ok(ticket)
    }

    /// A failed sync ends this replica's part in the lease, and nothing from it on ever counts as synced (S6). Returns
    /// whether the batch may be acknowledged.
    pub fn sync_returned(&mut self, ticket: SyncTicket, succeeded: bool) -> bool {
        let (_, sync) =
            self.syncs.iter_mut().find(|(taken, _)| *taken == ticket).expect("a ticket is used once");
        let succeeded = succeeded && *sync == Sync::Running;
        *sync = if succeeded { Sync::Returned } else { Sync::Failed };
        self.fenced |= !succeeded;
        while let Some((ticket, _)) = self.syncs.pop_front_if(|(_, sync)| *sync == Sync::Returned) {
            self.synced.grow(ticket.index, ticket.digest);
        }
        succeeded
    }

    /// Treats the running syncs as failed. None is acknowledged if it does return, so the fence reply isn't short
    /// (S10).
    pub fn give_up_syncs(&mut self) {
        self.fenced = true;
        let running = self.syncs.iter_mut().filter(|(_, sync)| *sync == Sync::Running);
        running.for_each(|(_, sync)| *sync = Sync::Failed);
    }

    pub fn learn_commit(&mut self, commit: Offset) {
        self.commit = self.commit.max(commit.min(self.synced.end()));
    }

    pub fn check_not_fenced(&self) -> Result<(), Refusal> {
        if self.fenced { Err(Refusal::NoLease) } else { Ok(()) }
    }

    pub fn fence(&mut self) {
        self.fenced = true;
    }

    /// Whether the replica is fenced and has no sync running, so that its fence reply can't change.
    pub fn is_quiesced(&self) -> bool {
        self.fenced && self.syncs.iter().all(|(_, sync)| *sync != Sync::Running)
    }

    pub fn has_synced_all_of(&self, index: ChunkIndex) -> bool {
        index < self.synced.open_chunk().0
    }

    /// The replica's report. It covers every batch that the replica has acknowledged, or ever will, so it is never
    /// short (S10).
    pub fn fence_reply(&self, from: ChunkIndex) -> Option<FenceReply> {
        assert!(self.is_quiesced(), "a replica reports only once it is fenced and its syncs have returned");
        Some(FenceReply::Live { commit: self.commit, chunks: self.synced.chunks_from(from)? })
    }

    pub fn forget_before(&mut self, index: ChunkIndex) {
        self.taken.forget_before(index);
        self.synced.forget_before(index);
    }
}
