//! A lease from its grant to its seal.
//!
//! ```text
//! Active ──▶ HandOver ──release──▶ sealed
//!    └──────────┴──▶ Ending ──seal──▶ sealed
//!                      └──▶ Skipped ──seal──▶ sealed
//! ```

use std::sync::Arc;

use protocol::messages::admin::Reason;
use protocol::messages::heartbeat::{Assignment, Phase, Progress};
use protocol::{
    ChunkDigest, ChunkIndex, FileId, Incarnation, Lease, LeaseId, Offset, Refusal, ReplicaSlot, Version,
};
use serde::{Deserialize, Serialize};

use super::quotas::Owner;
use super::{Catalog, Change, DiskNumber, DiskState, File, LeaseTerms, Provisional, Row};
use crate::lease::seal::SealDecision;

/// A file gets no lease past this version or chunk index, so that sealing its last leases can't overflow either.
const GRANT_COUNTER_MAX: u32 = u32::MAX - (1 << 20);

/// Each heartbeat's reply lists all of a server's leases, and must fit in one message.
pub const MAX_LEASES_PER_SERVER: usize = 50_000;

/// A lease that isn't sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub lease: Lease,
    /// The replicas' disks, by slot.
    pub disks: [DiskNumber; 3],
    pub stage: Stage,
    /// The highest commit mark that the primary has reported.
    pub commit: Offset,
    /// What the chunk `unrecorded` holds below that mark.
    pub open_chunk: ChunkDigest,
}

impl Grant {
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
        self.leases.get(&id).map(Arc::as_ref)
    }

    pub fn leases(&self) -> impl Iterator<Item = &Grant> {
        self.leases.values().map(Arc::as_ref)
    }

    /// Oldest first. All but the last were skipped.
    pub fn leases_of(&self, file: FileId) -> impl DoubleEndedIterator<Item = &Grant> {
        let id = |version| LeaseId { file, version: Version(version) };
        self.leases.range(id(0)..=id(u32::MAX)).map(|(_, grant)| &**grant)
    }

    /// The file's newest lease, unless that was skipped. No other can be granted while it exists.
    pub fn current_lease(&self, file: FileId) -> Option<&Grant> {
        self.leases_of(file).next_back().filter(|grant| grant.stage != Stage::Skipped)
    }

    pub fn leases_on(&self, incarnation: Incarnation) -> impl Iterator<Item = &Grant> {
        self.lease_ids_on(incarnation).map(|lease| &*self.leases[lease])
    }

    fn lease_ids_on(&self, incarnation: Incarnation) -> impl Iterator<Item = &LeaseId> {
        let first = (incarnation, LeaseId { file: FileId(0), version: Version(0) });
        let replicas =
            self.indices.replicas.range(first..).take_while(move |(named, _)| *named == incarnation);
        replicas.map(|(_, lease)| lease)
    }

    /// How many racks a lease is in. If that is fewer than it could be, the chunks that it finishes will need spreading.
    pub fn rack_count(&self, grant: &Grant) -> usize {
        let [a, b, c] =
            grant.disks.map(|disk| self.server(self.disk(disk).server).map(|server| &server.rack));
        1 + usize::from(b != a) + usize::from(c != a && c != b)
    }

    pub fn assignments(&self, incarnation: Incarnation) -> Vec<Assignment> {
        let assignment = |grant: &Grant| Assignment {
            lease: grant.lease.clone(),
            phase: match grant.stage {
                Stage::Active => Phase::Active,
                Stage::HandOver => Phase::HandOver,
                Stage::Ending { .. } | Stage::Skipped => Phase::Ending,
            },
        };
        self.leases_on(incarnation).map(assignment).collect()
    }
}

impl Catalog {
    pub(super) fn grant(&mut self, file: FileId, terms: LeaseTerms, owner: Owner) -> Result<(), Refusal> {
        let LeaseTerms { replicas, chunk_allowance } = terms;
        let &File { next: first, version, .. } = self.live_file(file)?;
        if first.0.max(version.0) > GRANT_COUNTER_MAX {
            return Err(Refusal::Invalid(format!(
                "the file has used up its {GRANT_COUNTER_MAX} chunks or versions; append to a new file"
            )));
        }
        if self.current_lease(file).is_some() {
            return Err(Refusal::Unavailable("the file has a lease already".to_owned()));
        }
        let [Some(a), Some(b), Some(c)] = replicas.each_ref().map(|replica| self.disk_of_replica(replica))
        else {
            return Err(Refusal::Unavailable("a server restarted as it was given a lease".to_owned()));
        };
        let [x, y, z] = replicas.each_ref().map(|replica| replica.incarnation);
        if x == y || y == z || x == z {
            return Err(Refusal::Unavailable(
                "a disk moved to another server as it was given a lease".to_owned(),
            ));
        }
        if let Some(replica) = replicas.iter().find(|replica| self.is_at_lease_limit(replica.incarnation)) {
            return Err(Refusal::Unavailable(format!(
                "{} has its limit of {MAX_LEASES_PER_SERVER} leases; append to fewer files at once, or add servers",
                replica.addr
            )));
        }

        let id = LeaseId { file, version: self.raise_version(file) };
        let lease = Lease {
            id,
            replicas,
            first,
            unrecorded: first,
            limit: index_after(first, chunk_allowance),
            follows_hand_over: false,
        };
        self.indices.insert_lease(&lease);
        self.ledgers.leases.charge(id, owner, 1);
        let (commit, open_chunk) = (self.chunk_size().start_of(first), ChunkDigest::default());
        self.leases.insert(
            id,
            Arc::new(Grant { lease, disks: [a, b, c], stage: Stage::Active, commit, open_chunk }),
        );
        Ok(())
    }

    fn is_at_lease_limit(&self, incarnation: Incarnation) -> bool {
        self.leases.len() >= MAX_LEASES_PER_SERVER
            && self.lease_ids_on(incarnation).nth(MAX_LEASES_PER_SERVER - 1).is_some()
    }

    /// The replica's disk, if the replica's process still runs it (S1).
    fn disk_of_replica(&self, replica: &ReplicaSlot) -> Option<DiskNumber> {
        let number = self.disk_number(replica.disk)?;
        let disk = self.disk(number);
        let runs_it = self.server_of_incarnation(replica.incarnation) == Some(disk.server);
        (runs_it && disk.state == DiskState::Present).then_some(number)
    }

    pub(super) fn record_progress(&mut self, progress: &Progress, chunk_allowance: u32) {
        let Some((grant, unrecorded)) = self.unrecorded_chunks(progress) else { return };
        if progress.commit < grant.commit {
            return;
        }
        // Replicas' fence replies count from `unrecorded`, so once the lease is ending only its commit mark moves.
        if grant.stage.is_open() {
            let finished = unrecorded.iter().take_while(|chunk| chunk.padded).count();
            self.record_finished(progress.lease, &unrecorded[..finished]);
            let grant = self.grant_mut(progress.lease);
            grant.open_chunk = unrecorded.get(finished).copied().unwrap_or_default();
            grant.lease.limit = grant.lease.limit.max(index_after(grant.lease.unrecorded, chunk_allowance));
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

    fn record_finished(&mut self, id: LeaseId, chunks: &[ChunkDigest]) {
        let grant = self.grant_mut(id);
        let (first, holders) = (grant.lease.unrecorded, grant.disks.into_iter().collect());
        grant.lease.unrecorded = first + chunks.len() as u32;
        for (index, digest) in (first.0..).map(ChunkIndex).zip(chunks) {
            let row = Row::new(id.handle(index), id.version, *digest, holders, self.uptime());
            self.set_row(id.file, index, Some(row));
        }
    }

    pub(super) fn hand_over(&mut self, id: LeaseId) -> Result<(), Refusal> {
        self.transition_lease(id, |stage| stage == Stage::Active, Stage::HandOver)
    }

    /// Seals a lease from its primary's release. That is valid at any stage: a primary that has stopped with
    /// everything committed knows the end exactly.
    pub(super) fn release(&mut self, progress: &Progress, next: Option<LeaseTerms>) -> Result<(), Refusal> {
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
        if self.leases[&progress.lease].stage.is_open() {
            self.record_lease_end(progress.lease);
        }
        self.raise_version(progress.lease.file);
        self.close_lease(progress.lease, self.leases[&progress.lease].lease.unrecorded, next);
        if let Some(next) = self.current_lease(progress.lease.file).map(|grant| grant.lease.id) {
            self.grant_mut(next).lease.follows_hand_over = true;
        }
        Ok(())
    }

    pub(super) fn end(
        &mut self,
        id: LeaseId,
        reason: Reason,
        suspect: Option<Incarnation>,
    ) -> Result<(), Refusal> {
        self.transition_lease(id, Stage::is_open, Stage::Ending { reason, suspect })?;
        self.record_lease_end(id);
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
        next: Option<LeaseTerms>,
    ) -> Result<(), Refusal> {
        let grant = self.lease(id).filter(|grant| !grant.stage.is_open()).ok_or(Refusal::NoLease)?;
        let (from, disks) = (grant.lease.unrecorded, grant.disks);
        let until = index_after(from, decision.chunks.len() as u32);
        if decision.end < grant.commit || until > grant.lease.limit {
            return Err(Refusal::Invalid(format!("lease {id} can't end at offset {}", decision.end)));
        }
        let commit = decision.commit.max(grant.commit);
        let sealed = self.raise_version(id.file);
        for (index, chunk) in (from.0..).map(ChunkIndex).zip(&decision.chunks) {
            let version = if chunk.finished { id.version } else { sealed };
            let holders = disks.into_iter().zip(chunk.held).filter(|(_, held)| *held).map(|(disk, _)| disk);
            let row = Row::new(id.handle(index), version, chunk.digest, holders.collect(), self.uptime());
            self.set_row(id.file, index, Some(row));
        }
        if let Some(nth) = decision.chunks.iter().position(|chunk| !chunk.finished) {
            self.provisional
                .insert(id, Provisional { disks, first: from + nth as u32, version: sealed, commit });
            self.changes.push(Change::Sealed(id));
        }
        self.close_lease(id, until, next);
        Ok(())
    }

    pub(super) fn skip(&mut self, id: LeaseId) -> Result<(), Refusal> {
        self.transition_lease(id, |stage| matches!(stage, Stage::Ending { .. }), Stage::Skipped)?;
        self.file_mut(id.file).next = self.leases[&id].lease.limit;
        self.raise_version(id.file);
        Ok(())
    }

    /// Forgets a skipped lease that has been trimmed away. Audits find whatever is left of its replicas.
    pub(super) fn drop_skipped_lease(&mut self, id: LeaseId) {
        self.raise_version(id.file);
        self.close_lease(id, self.leases[&id].lease.limit, None);
    }

    /// Forgets a sealed lease whose chunks stop short of `until`, and grants the next.
    fn close_lease(&mut self, id: LeaseId, until: ChunkIndex, next: Option<LeaseTerms>) {
        let grant = self.leases.remove(&id).expect("it was just sealed");
        for replica in &grant.lease.replicas {
            self.indices.replicas.remove(&(replica.incarnation, id));
        }
        let owner = self.ledgers.leases.refund(&id, 1);
        let file = self.file_mut(id.file);
        file.next = file.next.max(until);
        self.record_seal(id);
        if let Some(terms) = next {
            // If the grant is refused the seal still holds, and the next client to ask gets a new placement.
            let _ = self.grant(id.file, terms, owner);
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

    fn grant_mut(&mut self, id: LeaseId) -> &mut Grant {
        Arc::make_mut(&mut self.leases[&id])
    }
}

impl super::Indices {
    pub(super) fn insert_lease(&mut self, lease: &Lease) {
        self.replicas.extend(lease.replicas.iter().map(|replica| (replica.incarnation, lease.id)));
    }
}

fn index_after(index: ChunkIndex, chunks: u32) -> ChunkIndex {
    ChunkIndex(index.0.saturating_add(chunks))
}

/// These tests set a file's version directly, since commands would take billions of entries to reach its limit.
#[cfg(test)]
mod tests {
    use protocol::messages::heartbeat::Register;
    use protocol::{DiskId, LeaderEpoch, LogIndex, Nonce, Version};

    use super::*;
    use crate::catalog::{Command, Proposal, Settings, Uptime};

    fn grant_at(version: u32) -> Result<(), Refusal> {
        let replica =
            |n| ReplicaSlot { addr: format!("s{n}:1").into(), disk: DiskId(n), incarnation: Incarnation(n) };
        let register = |ReplicaSlot { addr, disk, incarnation }| {
            Command::Register(Register {
                addr,
                rack: String::new(),
                incarnation,
                disks: vec![disk],
                log_position: None,
            })
        };
        let (replicas, path) = ([0, 1, 2].map(replica), "/f".parse::<protocol::FilePath>().unwrap());
        let first = [
            Command::Init(Settings::default()),
            Command::BeginEpoch(LeaderEpoch(1)),
            Command::Create(Nonce(1), path.clone()),
        ];
        let mut catalog = Catalog::default();
        for (index, command) in (1..).zip(first.into_iter().chain(replicas.clone().map(register))) {
            let proposal = Proposal::new(std::time::UNIX_EPOCH, Uptime::default(), command);
            catalog.apply(LogIndex(index), proposal).answer.unwrap();
        }
        let file = catalog.resolve(&path).unwrap();
        catalog.file_mut(file).version = Version(version);
        catalog.grant(file, LeaseTerms { replicas, chunk_allowance: 1 }, None)
    }

    #[test]
    fn a_file_gets_no_lease_past_its_last_version() {
        grant_at(GRANT_COUNTER_MAX).unwrap();
        for version in [GRANT_COUNTER_MAX + 1, u32::MAX] {
            assert!(grant_at(version).unwrap_err().to_string().contains("append to a new file"));
        }
    }
}
