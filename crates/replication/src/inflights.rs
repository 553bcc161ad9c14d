//! Batches on their way to three disks, and the commit mark that follows them.

use std::collections::VecDeque;

use protocol::messages::heartbeat::Progress;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, LeaseId, Offset};

use crate::Instant;
use crate::frames::Batch;
use crate::prefix::LeasePrefix;
use crate::read_barrier::Round;

#[derive(Debug)]
pub struct Inflights {
    batches: VecDeque<Inflight>,
    committed: LeasePrefix,
    committed_records: u64,
}

#[derive(Debug)]
struct Inflight {
    round: Round,
    index: ChunkIndex,
    digest: ChunkDigest,
    sent: Instant,
    is_synced: [bool; 3],
}

impl Inflights {
    pub fn new(chunk_size: ChunkSize, first: ChunkIndex) -> Self {
        Self {
            batches: VecDeque::new(),
            committed: LeasePrefix::new(chunk_size, first),
            committed_records: 0,
        }
    }

    pub fn count(&self) -> usize {
        self.batches.len()
    }

    /// The offset up to which all three replicas have synced.
    pub fn commit(&self) -> Offset {
        self.committed.end()
    }

    /// How many of the lease's records are below the commit mark.
    pub fn committed_records(&self) -> u64 {
        self.committed_records
    }

    /// The chunk that the commit mark is in, and how much of it is committed.
    pub fn committed_chunk(&self) -> (ChunkIndex, ChunkDigest) {
        self.committed.open_chunk()
    }

    pub fn push(&mut self, round: Round, batch: &Batch, now: Instant) {
        assert!(self.batches.back().is_none_or(|last| last.round < round), "each batch has a later round");
        let &Batch { index, digest, .. } = batch;
        self.batches.push_back(Inflight { round, index, digest, sent: now, is_synced: [false; 3] });
    }

    /// Records that the replica in `slot` has synced a batch, and returns the newest batch that this commits.
    ///
    /// S5: a batch commits only when all three replicas have synced it and every batch before it.
    pub fn handle_synced(&mut self, round: Round, slot: usize) -> Option<Round> {
        let nth = self.find(round).expect("only a batch in flight is acknowledged");
        let batch = &mut self.batches[nth];
        assert!(!batch.is_synced[slot], "a replica acknowledges a batch once");
        batch.is_synced[slot] = true;

        let mut newest = None;
        while let Some(batch) = self.batches.pop_front_if(|batch| batch.is_synced == [true; 3]) {
            self.committed_records += u64::from(batch.digest.records - self.committed_chunk().1.records);
            self.committed.grow(batch.index, batch.digest);
            newest = Some(batch.round);
        }
        newest
    }

    /// The batch in flight that ends at this place.
    pub fn ending_at(&self, index: ChunkIndex, end: u32) -> Option<Round> {
        let nth =
            self.batches.binary_search_by_key(&(index, end), |batch| (batch.index, batch.digest.length));
        Some(self.batches[nth.ok()?].round)
    }

    pub fn sent_at(&self, round: Round) -> Option<Instant> {
        Some(self.batches[self.find(round)?].sent)
    }

    /// Whether the other two replicas have synced the batch.
    pub fn awaits_only(&self, round: Round, slot: usize) -> bool {
        self.find(round)
            .is_some_and(|nth| self.batches[nth].is_synced == [0, 1, 2].map(|other| other != slot))
    }

    /// When the oldest batch that this replica has yet to sync was sent.
    pub fn oldest_unsynced(&self, slot: usize) -> Option<Instant> {
        self.batches.iter().find(|batch| !batch.is_synced[slot]).map(|batch| batch.sent)
    }

    pub fn progress(&self, lease: LeaseId) -> Progress {
        let first = self.committed.first();
        let chunks = self.committed.chunks_from(first).expect("it starts at its first chunk");
        Progress { lease, commit: self.commit(), first, chunks, marks: None.into() }
    }

    pub fn forget_before(&mut self, index: ChunkIndex) {
        self.committed.forget_before(index);
    }

    fn find(&self, round: Round) -> Option<usize> {
        self.batches.binary_search_by_key(&round, |batch| batch.round).ok()
    }
}
