//! A lease from its grant to its seal.
//!
//! ```text
//! Active ──▶ HandOver ──release──▶ sealed
//!    └──────────┴──▶ Ending ──seal──▶ sealed
//!                      └──▶ Skipped ──seal──▶ sealed
//! ```
//!
//! A lease *ends*, and so makes way for its successors, when it is first closed, skipped or sealed. One that is closed is
//! being handed over, and goes on from that stage like any other.

use std::sync::Arc;

use protocol::level::Feature;
use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{Progress, Resends};
use protocol::messages::width::MAX_SUCCESSORS;
use protocol::{
    ChunkDigest, ChunkIndex, FileId, Incarnation, Lease, LeaseId, Offset, Refusal, ReplicaSlot, Version,
};
use serde::{Deserialize, Serialize};

use super::disk_seals::SealEnd;
use super::quotas::Owner;
use super::{Catalog, Change, DiskNumber, LeaseCopy, LeaseTerms, Provisional, Row, Succession};
use crate::SealDecision;

/// A lease that isn't sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub lease: Lease,
    /// The replicas' disks, by slot.
    pub disks: [DiskNumber; 3],
    pub stage: Stage,
    /// Its primary takes no more appends, and has said where they end. It may still be committing them (W9).
    pub is_closed: bool,
    /// The highest commit mark that the primary has reported, or once the lease is ending, that a writer has passed on.
    pub commit: Offset,
    /// What the chunk `unrecorded` holds below that mark.
    pub open_chunk: ChunkDigest,
    /// The leases whose writers it was granted for: a group that was handed over, or the one that a writer came from.
    pub predecessors: Vec<Version>,
    /// None of the file's leases has ended since it was granted, so any writer may move to it (W2).
    pub follows_every_end: bool,
    /// A bit for each of the file's buckets that it has, for as long as it is current (W2).
    pub buckets: u16,
    /// It was granted at a hand-over.
    pub follows_hand_over: bool,
    pub succession: Succession,
    /// The other disks that its chunks were copied to while it couldn't be sealed, longest first.
    pub copies: Vec<LeaseCopy>,
    /// This catalog is, or was restored from, a backup to which the lease reported. So whatever it took after its commit mark is
    /// later than the backup (S19).
    pub has_reported_to_backup: protocol::level::Since<2, bool>,
    /// When the first leader epoch after its end began. Every renewal had been asked for by then (S3).
    pub renewed_before: protocol::level::Since<2, Option<crate::Uptime>>,
    pub resends: protocol::level::Since<3, Resends>,
}

impl Grant {
    /// Whether it has yet to end, by being closed or skipped.
    pub fn is_current(&self) -> bool {
        !self.is_closed && self.stage != Stage::Skipped
    }

    /// Whether writers and readers may be sent to its primary.
    pub fn is_serving(&self) -> bool {
        !self.is_closed && self.stage.is_open()
    }

    /// Whether it has a window for resends that its primary has yet to report closed (S9).
    pub fn has_open_window(&self) -> bool {
        matches!(*self.resends, Resends::Window { .. })
    }

    /// The replica that the lease is ending because of, if any was named.
    pub fn suspect(&self) -> Option<&ReplicaSlot> {
        let Stage::Ending { suspect, .. } = self.stage else { return None };
        self.lease.replicas.iter().find(|replica| Some(replica.incarnation) == suspect)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Active,
    HandOver,
    Ending {
        reason: Reason,
        suspect: Option<Incarnation>,
    },
    /// It has run out with its end still unknown, and the file has gone on past its limit (S12).
    Skipped,
}

impl Stage {
    /// Whether the lease is still renewed.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Active | Self::HandOver)
    }
}

impl Catalog {
    pub fn lease(&self, id: LeaseId) -> Option<&Grant> {
        self.leases.get(id).map(Arc::as_ref)
    }

    pub fn leases(&self) -> impl Iterator<Item = &Grant> {
        self.leases.iter().inspect(|_| super::count_visit())
    }

    /// The file's unsealed leases, in the order of their grants and so of their ranges.
    pub fn leases_of(&self, file: FileId) -> impl DoubleEndedIterator<Item = &Grant> {
        self.leases.of_file(file)
    }

    /// The racks that chunks should be spread over: those with a disk that is neither destroyed nor being drained, up or not.
    pub fn racks(&self) -> std::collections::BTreeSet<&str> {
        let is_kept = |disk: &DiskNumber| !self.is_destroyed(*disk) && !*self.disk(*disk).is_draining;
        let servers = self.servers().map(|(_, server)| server).filter(|it| it.mode != crate::Mode::Draining);
        servers.filter(|server| server.disks.iter().any(is_kept)).map(|server| &*server.rack).collect()
    }

    /// How many racks a lease is in. If that is fewer than it could be, the chunks that it finishes will need spreading.
    pub fn rack_count(&self, grant: &Grant) -> usize {
        let [a, b, c] =
            grant.disks.map(|disk| self.server(self.disk(disk).server).map(|server| &server.rack));
        1 + usize::from(b != a) + usize::from(c != a && c != b)
    }
}

impl Catalog {
    pub(super) fn record_progress(&mut self, progress: &Progress, chunk_allowance: u32) {
        self.record_marks(progress);
        let Some((grant, unrecorded)) = self.unrecorded_chunks(progress) else { return };
        if progress.commit < grant.commit {
            return;
        }
        // Replicas' fence replies count from `unrecorded`, so once the lease is ending only its commit mark moves.
        if grant.stage.is_open() {
            let is_exclusive = self.concurrent_lease(grant).is_none();
            let finished = unrecorded.iter().take_while(|chunk| chunk.padded).count();
            self.record_finished(progress.lease, &unrecorded[..finished]);
            self.sizes.mark_stale(progress.lease.file);
            let grant = self.grant_mut(progress.lease);
            grant.open_chunk = unrecorded.get(finished).copied().unwrap_or_default();
            if is_exclusive && !grant.is_closed {
                grant.lease.limit =
                    grant.lease.limit.max(index_after(grant.lease.unrecorded, chunk_allowance));
            }
        }
        self.grant_mut(progress.lease).commit = progress.commit;
    }

    /// The part of a report that isn't in the table, if it follows on from what is, and makes sense.
    fn unrecorded_chunks<'a>(&self, progress: &'a Progress) -> Option<(&Grant, &'a [ChunkDigest])> {
        let (grant, size) = (self.lease(progress.lease)?, self.chunk_size());
        let recorded = grant.lease.unrecorded.0.checked_sub(progress.first.0)?;
        let chunks = progress.chunks.get(recorded as usize..)?;
        let is_valid = progress.commit <= size.start_of(grant.lease.limit)
            && chunks.iter().all(|chunk| chunk.length <= size.bytes())
            && chunks.iter().rev().skip(1).all(|chunk| chunk.padded);
        let finished = chunks.iter().filter(|chunk| chunk.padded).count() as u32;
        let committed = size.start_of(index_after(grant.lease.unrecorded, finished)) <= progress.commit;
        (is_valid && committed).then_some((grant, chunks))
    }

    pub(super) fn record_finished(&mut self, id: LeaseId, chunks: &[ChunkDigest]) {
        let grant = self.grant_mut(id);
        let (first, holders) = (grant.lease.unrecorded, grant.disks.into_iter().collect());
        grant.lease.unrecorded = first + chunks.len() as u32;
        let row = |(index, digest): (u32, &ChunkDigest)| {
            Row::new(id.handle(ChunkIndex(index)), id.version, *digest, holders, self.uptime())
        };
        let rows = Vec::from_iter((first.0..).zip(chunks).map(row));
        self.set_rows(id.file, &rows);
    }

    pub(super) fn hand_over(
        &mut self,
        file: FileId,
        leases: &[Version],
        successors: u32,
    ) -> Result<(), Refusal> {
        let ids = leases.iter().map(|&version| LeaseId { file, version });
        let are_active =
            ids.clone().all(|id| self.lease(id).is_some_and(|grant| grant.stage == Stage::Active));
        if leases.is_empty() || !are_active {
            return Err(Refusal::NoLease);
        }
        for id in ids {
            let grant = self.grant_mut(id);
            grant.stage = Stage::HandOver;
            grant.succession =
                Succession { group: leases.to_vec(), successors: successors.clamp(1, MAX_SUCCESSORS) };
        }
        self.changes.push(Change::File(file));
        Ok(())
    }

    /// Ends a lease whose primary has taken nothing from chunk `until` on, and never will (W9).
    pub(super) fn close(
        &mut self,
        id: LeaseId,
        until: ChunkIndex,
        next: Vec<LeaseTerms>,
    ) -> Result<(), Refusal> {
        let grant = self.leases.get(id).filter(|grant| grant.is_serving()).ok_or(Refusal::NoLease)?.clone();
        let is_in_range = grant.lease.first < until && until <= grant.lease.limit;
        if !is_in_range || self.chunk_size().start_of(until) < grant.commit {
            return Err(Refusal::Invalid(format!("lease {id} can't be closed at chunk {until}")));
        }
        // It counts against its quota until its seal, so closing it could leave the file short of successors.
        let owner = self.ledgers.leases.owner(&id);
        self.check_quota_for_leases(owner, self.successor_count(&grant).into())?;
        if self.concurrent_lease(&grant).is_none() {
            self.grant_mut(id).lease.limit = until;
        }
        let closed = self.grant_mut(id);
        closed.stage = Stage::HandOver;
        closed.is_closed = true;
        self.advance_frontier(id.file, until);
        self.raise_version(id.file);
        let successors = self.grant_successors(&grant, next, owner);
        self.note_hand_over(successors);
        Ok(())
    }

    /// Seals a lease from its primary's release. That is valid at any stage: a primary that has stopped with
    /// everything committed knows the end exactly.
    pub(super) fn release(&mut self, progress: &Progress, next: Vec<LeaseTerms>) -> Result<(), Refusal> {
        let known = self.lease(progress.lease).ok_or(Refusal::NoLease)?.commit;
        let is_complete = |(grant, chunks): &(&Grant, &[ChunkDigest])| {
            let end = self.chunk_size().start_of(index_after(grant.lease.unrecorded, chunks.len() as u32));
            chunks.iter().all(|chunk| chunk.padded) && end == progress.commit && end >= known
        };
        let Some((_, chunks)) = self.unrecorded_chunks(progress).filter(is_complete) else {
            return Err(Refusal::Invalid(format!(
                "the release of {} leaves a chunk unfinished",
                progress.lease
            )));
        };
        self.record_finished(progress.lease, chunks);
        self.record_marks(progress);
        if self.leases[progress.lease].stage.is_open() {
            self.record_lease_end(progress.lease);
        }
        self.raise_version(progress.lease.file);
        let unrecorded = self.leases[progress.lease].lease.unrecorded;
        let successors = self.remove_lease(progress.lease, unrecorded, next);
        self.note_hand_over(successors);
        Ok(())
    }

    fn note_hand_over(&mut self, successors: Vec<LeaseId>) {
        for successor in successors {
            self.grant_mut(successor).follows_hand_over = true;
        }
    }

    pub(super) fn end(
        &mut self,
        id: LeaseId,
        reason: Reason,
        suspect: Option<Incarnation>,
    ) -> Result<(), Refusal> {
        self.transition_lease(id, Stage::is_open, Stage::Ending { reason, suspect })?;
        self.record_lease_end(id);
        if self.leases[id].is_closed && reason != Reason::Removed {
            self.hand_over_successors(id);
        }
        Ok(())
    }

    pub(super) fn end_leases_on(&mut self, incarnation: Incarnation, reason: Reason) {
        let open = self.leases_on(incarnation).filter(|grant| grant.stage.is_open());
        for id in open.map(|grant| grant.lease.id).collect::<Vec<_>>() {
            self.end(id, reason, Some(incarnation)).expect("it is open");
        }
    }

    pub(super) fn seal(
        &mut self,
        id: LeaseId,
        decision: &SealDecision,
        next: Vec<LeaseTerms>,
    ) -> Result<(), Refusal> {
        let grant = self.lease(id).filter(|grant| !grant.stage.is_open()).ok_or(Refusal::NoLease)?;
        let (from, limit, disks) = (grant.lease.unrecorded, grant.lease.limit, self.seal_disks(grant));
        let until = index_after(from, decision.chunks.len() as u32);
        // A decision from before a trim of the lease has chunks that now lie before `from`.
        let is_outdated = self.has(protocol::level::Feature::TrimsOfAbandonedLeases)
            && self.is_abandoned(id)
            && from < until
            && decision.end <= self.chunk_size().start_of(ChunkIndex(until.0 - 1));
        if decision.end < grant.commit || until > grant.lease.limit || is_outdated {
            return Err(Refusal::Invalid(format!("lease {id} can't end at offset {}", decision.end)));
        }
        let commit = decision.commit.max(grant.commit);
        let copies = self.lease_copies(id);
        let primary = grant.lease.primary().incarnation;
        if decision.keeps_range {
            let witnesses = grant.disks.iter().filter(|disk| !self.is_destroyed(**disk)).count();
            let chunks = Vec::from_iter(decision.chunks.iter().map(|chunk| chunk.digest));
            let primary = self.has(Feature::ShortSeals).then_some(primary);
            let end = SealEnd::new(from, limit, grant.disks, primary).after(from, &chunks);
            self.note_disk_seal(id, witnesses, Some(end));
            if *decision.has_lone_denial {
                self.note_lone_denial(id);
            }
            self.note_cut_batches(id.file, decision.end..self.chunk_size().start_of(limit));
        }
        if *decision.lacks_a_disk {
            self.tally_seal_without_a_disk(id);
        }
        let sealed = self.raise_version(id.file);
        for (index, chunk) in (from.0..).map(ChunkIndex).zip(&decision.chunks) {
            let version = if chunk.finished { id.version } else { sealed };
            let holders = disks.into_iter().zip(chunk.held).filter(|(_, held)| *held).map(|(disk, _)| disk);
            let row = Row::new(id.handle(index), version, chunk.digest, holders.collect(), self.uptime());
            self.set_row(id.file, index, Some(row));
        }
        if let Some(nth) = decision.chunks.iter().position(|chunk| !chunk.finished) {
            let first = from + nth as u32;
            let is_commit_final = (*decision.is_commit_final && self.has(Feature::ProvedStops)).into();
            self.provisional.insert(
                id,
                Provisional {
                    disks,
                    copies,
                    first,
                    version: sealed,
                    commit,
                    is_commit_final,
                    kafka_batches: None.into(),
                    raised_mark: Default::default(),
                    primary: self.has(Feature::FinalSeals).then_some(primary).into(),
                },
            );
            self.changes.push(Change::Sealed(id));
        }
        self.remove_lease(id, if decision.keeps_range { limit } else { until }, next);
        Ok(())
    }

    pub(super) fn skip(&mut self, id: LeaseId) -> Result<(), Refusal> {
        self.transition_lease(id, |stage| matches!(stage, Stage::Ending { .. }), Stage::Skipped)?;
        self.advance_frontier(id.file, self.leases[id].lease.limit);
        if !self.leases[id].is_closed {
            self.note_lease_end(id.file);
        }
        self.raise_version(id.file);
        Ok(())
    }

    /// Forgets a skipped lease that has been trimmed away. Audits find whatever is left of its replicas.
    pub(super) fn drop_skipped_lease(&mut self, id: LeaseId) {
        self.forget_unrecorded_verdicts(id, ChunkIndex(u32::MAX));
        self.kafka_writers.handle_dropped_lease(id.file);
        self.raise_version(id.file);
        self.remove_lease(id, self.leases[id].lease.limit, Vec::new());
    }

    /// Has a skipped lease sealed from chunk `from` on, since the chunks before that have been trimmed away.
    pub(super) fn drop_start_of_lease(&mut self, id: LeaseId, from: ChunkIndex) {
        self.forget_unrecorded_verdicts(id, from);
        let start = self.chunk_size().start_of(from);
        let grant = self.grant_mut(id);
        grant.lease.unrecorded = from;
        grant.commit = grant.commit.max(start);
        grant.open_chunk = ChunkDigest::default();
        self.sizes.mark_stale(id.file);
        self.kafka_writers.handle_dropped_lease(id.file);
        self.raise_version(id.file);
    }

    /// Forgets a sealed lease whose chunks stop short of `until`. Unless it had ended already, this grants
    /// the successors that are due, and returns them.
    fn remove_lease(&mut self, id: LeaseId, until: ChunkIndex, next: Vec<LeaseTerms>) -> Vec<LeaseId> {
        let grant = self.leases.remove(id);
        self.sizes.mark_stale(id.file);
        // A lease that had ended may have shown readers records that its seal dropped, so W7 still needs its range.
        let was_never_read = until == grant.lease.first && grant.stage.is_open();
        let is_pinned = self.pins.overlap(id.file, &(grant.lease.first..grant.lease.limit));
        if was_never_read && !is_pinned && self.concurrent_lease(&grant).is_some() {
            self.concurrent.remove(id.file, grant.lease.limit);
        }
        let owner = self.ledgers.leases.refund(&id, 1);
        self.advance_frontier(id.file, until);
        if grant.stage == Stage::Skipped {
            self.defer_retention(&grant.lease);
        }
        self.record_seal(id);
        let successors =
            if grant.is_current() { self.grant_successors(&grant, next, owner) } else { Vec::new() };
        self.follow_windows(id.file);
        successors
    }

    /// Follows the end of a lease, which is given as it was before. If it is the last of its group to end, this grants
    /// the successors, and returns them.
    fn grant_successors(&mut self, ended: &Grant, mut next: Vec<LeaseTerms>, owner: Owner) -> Vec<LeaseId> {
        let (file, group) = (ended.lease.id.file, &ended.succession.group);
        self.note_lease_end(file);
        if self.current_leases(file).any(|other| other.succession.group == *group) {
            return Vec::new();
        }
        next.truncate(self.successor_count(ended) as usize);
        // If the grants are refused the lease has still ended, and the next writer to ask gets a new placement.
        let granted = self.grant_all(file, next, group, owner).unwrap_or_default();
        self.open_windows(&granted, Some(ended));
        granted
    }

    /// Records that one of the file's leases has ended, and so precedes none of the others.
    fn note_lease_end(&mut self, file: FileId) {
        let overlapping = self.leases_of(file).filter(|grant| grant.follows_every_end);
        for id in overlapping.map(|grant| grant.lease.id).collect::<Vec<_>>() {
            self.grant_mut(id).follows_every_end = false;
        }
    }

    fn transition_lease(
        &mut self,
        id: LeaseId,
        from: impl Fn(Stage) -> bool,
        to: Stage,
    ) -> Result<(), Refusal> {
        self.lease(id).filter(|grant| from(grant.stage)).ok_or(Refusal::NoLease)?;
        self.grant_mut(id).stage = to;
        self.changes.push(Change::File(id.file));
        Ok(())
    }

    pub(super) fn grant_mut(&mut self, id: LeaseId) -> &mut Grant {
        self.leases.get_mut(id)
    }
}

pub(super) fn index_after(index: ChunkIndex, chunks: u32) -> ChunkIndex {
    ChunkIndex(index.0.saturating_add(chunks))
}
