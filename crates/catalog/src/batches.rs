//! The numbered batches of the last ten minutes: the writer of each, and where it was stored (S23).

use std::ops::Range;

use imbl::{OrdMap, OrdSet};
use protocol::level::{Added, Feature, Since};
use protocol::messages::amendments::{AmendmentKind, RetriedBatch};
use protocol::messages::batches::{
    BatchId, Claim, ClaimBatch, FinishBatch, FirstRecord, IsSoleSender, Placement, RETRY_WINDOW, Untraceable,
};
use protocol::messages::producers::ProducerEpoch;
use protocol::{Access, FileId, Fingerprint, LeaseId, LogIndex, Offset, Refusal, Rights, Version, WriterId};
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
    /// The writer that it has been sent under since a seal cut it off, below level 3.
    substitute: Since<1, Option<WriterId>>,
    alias: Since<2, Option<Fingerprint>>,
}

fn substitute_for(first: FirstRecord) -> WriterId {
    let hash = Fingerprint::of([first.writer.0, first.sequence.0].map(u64::to_le_bytes).as_flattened());
    WriterId(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
}

impl Batch {
    fn order_to_send(&self) -> Claim {
        Claim::Send { first: self.first, look_back_to: self.look_back_to, substitute: self.substitute }
    }

    /// The offsets of its records in each chunk, once it has been acknowledged.
    fn runs(&self) -> impl Iterator<Item = Range<Offset>> {
        self.placement.iter().flatten().map(|run| *run.start()..Offset(run.end().0.saturating_add(1)))
    }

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
    by_alias: OrdSet<(Owner, Fingerprint, LogIndex)>,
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
        self.by_alias.extend(batch.alias.map(|alias| (batch.owner, alias, index)));
        self.by_last_offset.extend(batch.last_offsets().map(|offset| (batch.id.file, offset, index)));
        self.by_claim.insert(index, batch);
    }

    fn remove(&mut self, index: LogIndex) -> Option<Batch> {
        let batch = self.by_claim.remove(&index)?;
        self.by_id.remove(&(batch.owner, batch.id));
        if let Some(alias) = *batch.alias {
            self.by_alias.remove(&(batch.owner, alias, index));
        }
        for offset in batch.last_offsets() {
            self.by_last_offset.remove(&(batch.id.file, offset, index));
        }
        Some(batch)
    }

    fn find(&self, owner: Owner, id: BatchId) -> Option<(LogIndex, &Batch)> {
        let index = *self.by_id.get(&(owner, id))?;
        Some((index, &self.by_claim[&index]))
    }

    /// The batches whose last record in some chunk is at one of these offsets.
    fn acknowledged_in(&self, file: FileId, offsets: Range<Offset>) -> Vec<LogIndex> {
        let later = self.by_last_offset.range((file, offsets.start, LogIndex(0))..);
        later
            .take_while(|(its_file, offset, _)| *its_file == file && *offset < offsets.end)
            .map(|it| it.2)
            .collect()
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

    /// Where a batch is, if it was acknowledged. That is unknown while its lease is skipped. Below level 3, one that the file may
    /// have lost counts as new.
    pub fn stored_batch(&self, owner: Owner, id: BatchId, now: Uptime) -> Result<Option<Claim>, Refusal> {
        let Some((_, batch)) = self.batches.find(owner, id).filter(|(_, it)| now < it.expiry) else {
            return Ok(None);
        };
        let Some(placement) = &batch.placement else { return Ok(None) };
        let is_stored = self.are_stored(id.file, batch.loss_count, batch.last_offsets())?;
        let (first, placement, start) = (batch.first, placement.clone(), self.live_file(id.file)?.start);
        Ok(if is_stored {
            Some(Claim::Stored { first, placement })
        } else if !self.has(Feature::ResendWindows) {
            None
        } else if batch.look_back_to < start {
            // A search couldn't tell a lost frame from one whose only copy has been read and trimmed.
            Some(Claim::Untraceable(Added, Untraceable::Trimmed))
        } else {
            let writer = batch.substitute.unwrap_or(first.writer);
            Some(Claim::Damaged { added: Added, first, writer, placement, look_back_to: batch.look_back_to })
        })
    }

    /// Whether only the caller has been told to send a batch, and any later sender would find the earlier leases shut.
    pub fn is_sole_sender(&self, owner: Owner, request: &IsSoleSender, now: Uptime) -> bool {
        let Some((claimed, batch)) = self.batches.find(owner, request.batch) else { return false };
        let Some(grant) = self.lease(LeaseId { file: request.batch.file, version: request.lease }) else {
            return false;
        };
        // A lost history may have had other senders.
        let is_alone = batch.first == request.first && !batch.is_shared && claimed.0 > self.history_mark();
        let is_shut = |other: &super::Grant| other.is_closed || !self.precedes(other.lease.id.version, grant);
        is_alone && now < batch.expiry && self.leases_of(request.batch.file).all(is_shut)
    }

    /// Why a batch that has no claim may be a retry all the same, if it may. A restored catalog has never heard of the later claims.
    fn forgotten_claim(&self, id: FileId, epoch: Option<ProducerEpoch>) -> Option<Untraceable> {
        let file = self.file(id).filter(|_| self.has(Feature::ResendWindows))?;
        if let Some(epoch) = epoch {
            return (self.has_lost_history() && epoch.0 <= self.history_mark())
                .then_some(Untraceable::LostEpoch);
        }
        let (_, accepted) = file.loss_times.iter().rfind(|(version, _)| *version == file.lost_through)?;
        (self.uptime() < *accepted + RETRY_WINDOW).then_some(Untraceable::LostHistory)
    }

    /// These offsets' records are gone. A batch that was acknowledged there is marked now, since a trim would hide that.
    /// The file's other batches are still stored.
    pub(super) fn note_cut_batches(&mut self, file: FileId, cut: Range<Offset>) {
        for index in self.batches.acknowledged_in(file, cut) {
            self.batches.by_claim[&index].mark_lost();
        }
    }

    /// The file is about to count a loss whose voids lie within these offsets, so its other batches count it too, and stay
    /// stored. If the seal also ends there, it marks those that it cuts off.
    pub(super) fn spare_batches(&mut self, id: FileId, voids: Range<Offset>) {
        let Some(loss_count) = self.file(id).map(|file| file.loss_count) else { return };
        for index in self.batches.acknowledged_in(id, Offset(0)..Offset(u64::MAX)) {
            let batch = &mut self.batches.by_claim[&index];
            if batch.loss_count == loss_count && !batch.last_offsets().any(|offset| voids.contains(&offset)) {
                batch.loss_count = loss_count.wrapping_add(1);
            }
        }
    }

    /// A reopening has filled these offsets again, so a batch that is now whole needs no retry.
    pub(super) fn note_restored_batches(&mut self, id: FileId, restored: Range<Offset>) {
        for index in self.batches.acknowledged_in(id, restored) {
            let (Some(file), batch) = (self.file(id), &self.batches.by_claim[&index]) else { return };
            let mut voids = file.amendments.iter().filter(|it| it.kind == AmendmentKind::GivenUp);
            let has_void = voids.any(|void| batch.runs().any(|run| run.contains(&void.offsets.start)));
            let loss_count = file.loss_count;
            if !has_void && self.are_stored(id, loss_count, batch.last_offsets()) == Ok(true) {
                self.batches.by_claim[&index].loss_count = loss_count;
            }
        }
    }

    /// Has a batch sent again whose first copy may yet be put back. Its own writer may have gone on to later batches, so it
    /// gets a substitute, which sends nothing else. The file notes that the first copy counts as the substitute's.
    fn retry_cut_batch(&mut self, index: LogIndex) -> Claim {
        let mut batch = self.batches.remove(index).expect("the caller has found it");
        if batch.substitute.is_none() {
            let writer = substitute_for(batch.first);
            let binding = self.writer_key().zip(batch.owner);
            let stored =
                |id: WriterId| binding.map_or(id, |(key, token)| id.bind(&key, token, batch.id.file));
            let original = stored(batch.first.writer);
            let file = self.file_mut(batch.id.file);
            file.retried_batches.retain(|it| file.start < it.offsets.end);
            file.retried_batches.extend(batch.runs().map(|offsets| RetriedBatch {
                offsets,
                original,
                writer: stored(writer),
            }));
            let first_copy = batch.runs().next().expect("it was acknowledged").start;
            batch.look_back_to = self.chunk_size().start_of(self.chunk_size().index_of(first_copy));
            *batch.substitute = Some(writer);
        }
        batch.placement = None;
        batch.is_shared = true;
        batch.loss_count = self.file_mut(batch.id.file).loss_count;
        let claim = batch.order_to_send();
        self.batches.insert(index, batch);
        claim
    }

    /// Sends a retry after its file, if that has been renamed.
    fn redirection(&self, alias: Fingerprint, file_at_path: FileId) -> Option<Claim> {
        let (file, lost_through) = self.file_of_batch(self.caller, alias)?;
        (file != file_at_path).then_some(Claim::Elsewhere { added: Added, file, lost_through })
    }

    /// The file that a batch was first sent to, and its last loss of history, if the batch's owner may still append to it.
    pub fn file_of_batch(&self, owner: Owner, alias: Fingerprint) -> Option<(FileId, Version)> {
        let claims =
            self.batches.by_alias.range((owner, alias, LogIndex(0))..=(owner, alias, LogIndex(u64::MAX)));
        let may_append = |file| {
            owner.is_none_or(|token| {
                self.authorise_id(token, Access::File(Rights::APPEND, file), self.now()).is_ok()
            })
        };
        claims
            .map(|(.., index)| &self.batches.by_claim[index])
            .filter(|batch| self.uptime() < batch.expiry && may_append(batch.id.file))
            .find_map(|batch| Some((batch.id.file, self.live_file(batch.id.file).ok()?.lost_through)))
    }

    pub(super) fn claim_batch(&mut self, request: ClaimBatch) -> Result<Claim, Refusal> {
        let ClaimBatch { batch: id, bucket, proposed, producer, alias, epoch } = request;
        let alias = alias.filter(|_| self.has(Feature::BatchAliases));
        let (owner, now) = (self.caller, self.uptime());
        let file = self.live_file(id.file)?;
        let loss_count = file.loss_count;
        // The bucket's records go to its lease, or else to one that has yet to be granted (W1, W2).
        let lowest = self.lease_of_bucket(id.file, bucket).map_or(file.next, |grant| grant.lease.unrecorded);
        if let Some(stored) = self.stored_batch(owner, id, now)? {
            return Ok(stored);
        }
        if let Some(redirection) = alias.and_then(|alias| self.redirection(alias, id.file)) {
            return Ok(redirection);
        }
        let mut cut = None;
        if let Some((index, _)) = self.batches.find(owner, id) {
            let batch = &mut self.batches.by_claim[&index];
            let is_copy = batch.first == proposed;
            if is_copy || (now < batch.expiry && batch.placement.is_none()) {
                batch.is_shared |= !is_copy;
                return Ok(batch.order_to_send());
            }
            let batch = &self.batches.by_claim[&index];
            if now < batch.expiry && batch.last_offsets().any(|offset| self.may_be_put_back(id.file, offset))
            {
                cut = Some(index);
            } else {
                self.batches.remove(index);
            }
        }
        if let Some(cause) = self.forgotten_claim(id.file, epoch.or(producer.map(|(_, epoch)| epoch))) {
            return Ok(Claim::Untraceable(Added, cause));
        }
        if let Some((name, epoch)) = *producer
            && let Err(bad) = self.producers.admit(owner, name, epoch, self.head.applied)
        {
            return Ok(Claim::BadEpoch(Added, bad));
        }
        if let Some(index) = cut {
            return Ok(self.retry_cut_batch(index));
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
            substitute: Since(None),
            alias: alias.into(),
        };
        let claim = batch.order_to_send();
        self.note_numbered_batch(id.file);
        self.batches.insert(self.head.applied, batch);
        self.batches.evict(now);
        Ok(claim)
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
