//! The numbered batches of the last ten minutes: the writer of each, and where it was stored (S23).

use std::ops::Range;

use imbl::{OrdMap, OrdSet};
use protocol::level::Added;
use protocol::messages::batches::{
    BatchId, Claim, ClaimBatch, FinishBatch, FirstRecord, Placement, RETRY_WINDOW,
};
use protocol::{FileId, LogIndex, Offset, Refusal};
use serde::{Deserialize, Serialize};

use super::quotas::Owner;
use super::{Catalog, Uptime};

/// How many expired batches one command forgets.
const EXPIRIES_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Batch {
    owner: Owner,
    id: BatchId,
    expiry: Uptime,
    first: FirstRecord,
    /// No copy of it is below this.
    look_back_to: Offset,
    /// The file's count of losses from before any of it was sent.
    loss_count: u32,
    /// A second claim has been told to send it.
    is_shared: bool,
    placement: Option<Placement>,
}

impl Batch {
    /// The offset of its last record in each chunk, once it has been acknowledged.
    fn last_offsets(&self) -> impl Iterator<Item = Offset> {
        self.placement.iter().flatten().map(|run| *run.end())
    }

    /// With a count that the file has passed, it stays lost after a trim.
    fn mark_lost(&mut self) {
        self.loss_count = self.loss_count.wrapping_sub(1);
    }
}

/// Only `by_claim` is in a snapshot.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Batches {
    /// By the entry that claimed each, and so oldest first.
    pub by_claim: OrdMap<LogIndex, Batch>,
    by_id: OrdMap<(Owner, BatchId), LogIndex>,
    by_last_offset: OrdSet<(FileId, Offset, LogIndex)>,
}

impl Batches {
    /// Derives the rest from `by_claim`.
    pub fn reindex(&mut self) {
        for (index, batch) in std::mem::take(self).by_claim {
            self.insert(index, batch);
        }
    }

    fn insert(&mut self, index: LogIndex, batch: Batch) {
        self.by_id.insert((batch.owner, batch.id), index);
        self.by_last_offset.extend(batch.last_offsets().map(|offset| (batch.id.file, offset, index)));
        self.by_claim.insert(index, batch);
    }

    fn remove(&mut self, index: LogIndex) -> Option<Batch> {
        let batch = self.by_claim.remove(&index)?;
        self.by_id.remove(&(batch.owner, batch.id));
        for offset in batch.last_offsets() {
            self.by_last_offset.remove(&(batch.id.file, offset, index));
        }
        Some(batch)
    }

    fn find(&self, owner: Owner, id: BatchId) -> Option<(LogIndex, &Batch)> {
        let index = *self.by_id.get(&(owner, id))?;
        Some((index, &self.by_claim[&index]))
    }

    /// Forgets some that have expired. None goes sooner: the leader limits their number by pacing the claims.
    pub fn evict(&mut self, now: Uptime) {
        for _ in 0..EXPIRIES_MAX {
            let Some(&(index, _)) = self.by_claim.get_min().filter(|(_, it)| it.expiry <= now) else { break };
            self.remove(index);
        }
    }
}

impl Catalog {
    pub fn batch_count(&self) -> usize {
        self.batches.by_claim.len()
    }

    /// Whether this very claim has been applied, so that a copy of it would add no batch.
    pub fn has_claim(&self, owner: Owner, claim: &ClaimBatch) -> bool {
        self.batches.find(owner, claim.batch).is_some_and(|(_, batch)| batch.first == claim.proposed)
    }

    /// Where a batch is, if it was acknowledged and the file still has it. That is unknown while its lease is skipped.
    pub fn stored_batch(&self, owner: Owner, id: BatchId, now: Uptime) -> Result<Option<Claim>, Refusal> {
        let Some((_, batch)) = self.batches.find(owner, id).filter(|(_, it)| now < it.expiry) else {
            return Ok(None);
        };
        let Some(placement) = &batch.placement else { return Ok(None) };
        let is_stored = self.are_stored(id.file, batch.loss_count, batch.last_offsets())?;
        Ok(is_stored.then(|| Claim::Stored { first: batch.first, placement: placement.clone() }))
    }

    /// A seal has left these offsets empty. A batch that was acknowledged there is marked now, since a trim would hide that.
    /// The file's other batches are still stored.
    pub(super) fn note_cut_batches(&mut self, file: FileId, cut: Range<Offset>) {
        let Batches { by_claim, by_last_offset, .. } = &mut self.batches;
        let later = by_last_offset.range((file, cut.start, LogIndex(0))..);
        for (.., index) in later.take_while(|(its_file, offset, _)| *its_file == file && *offset < cut.end) {
            by_claim[index].mark_lost();
        }
    }

    pub(super) fn claim_batch(&mut self, request: ClaimBatch) -> Result<Claim, Refusal> {
        let ClaimBatch { batch: id, bucket, proposed, producer } = request;
        let (owner, now) = (self.caller, self.uptime());
        let file = self.live_file(id.file)?;
        let loss_count = file.loss_count;
        // The bucket's records go to its lease, or else to one that has yet to be granted (W1, W2).
        let lowest = self.lease_of_bucket(id.file, bucket).map_or(file.next, |grant| grant.lease.unrecorded);
        if let Some(stored) = self.stored_batch(owner, id, now)? {
            return Ok(stored);
        }
        if let Some((index, _)) = self.batches.find(owner, id) {
            let batch = &mut self.batches.by_claim[&index];
            let is_copy = batch.first == proposed;
            if is_copy || (now < batch.expiry && batch.placement.is_none()) {
                batch.is_shared |= !is_copy;
                return Ok(Claim::Send { first: batch.first, look_back_to: batch.look_back_to });
            }
            self.batches.remove(index);
        }
        if let Some((name, epoch)) = *producer
            && let Err(bad) = self.producers.admit(owner, name, epoch, self.head.applied)
        {
            return Ok(Claim::BadEpoch(Added, bad));
        }
        let look_back_to = self.chunk_size().start_of(lowest);
        let batch = Batch {
            owner,
            id,
            expiry: now + RETRY_WINDOW,
            first: proposed,
            look_back_to,
            loss_count,
            is_shared: false,
            placement: None,
        };
        self.note_numbered_batch(id.file);
        self.batches.insert(self.head.applied, batch);
        self.batches.evict(now);
        Ok(Claim::Send { first: proposed, look_back_to })
    }

    pub(super) fn finish_batch(&mut self, FinishBatch { batch: id, first, placement }: FinishBatch) -> bool {
        let Some((index, _)) = self.batches.find(self.caller, id).filter(|(_, it)| it.first == first) else {
            return false;
        };
        let mut batch = self.batches.remove(index).expect("it was just found");
        let is_shared = batch.is_shared;
        batch.placement = batch.placement.take().or(placement);
        // A seal may have cut it off before this came.
        if batch.placement.is_some()
            && self.are_stored(id.file, batch.loss_count, batch.last_offsets()) == Ok(false)
        {
            batch.mark_lost();
        }
        // If it has no copy, a retry can have a new writer, and a bound that is nearer to where it will be stored.
        if batch.placement.is_some() || is_shared {
            self.batches.insert(index, batch);
        }
        !is_shared
    }
}
