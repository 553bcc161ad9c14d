//! Granting leases, each with a range of chunks of its own (S1, W1).

use protocol::level::Feature;
use protocol::messages::width::MAX_WIDTH;
use protocol::{
    ChunkDigest, ChunkIndex, ConcurrentLease, FileId, Incarnation, Lease, LeaseId, LogPosition, Refusal,
    ReplicaSlot, TokenId, Version,
};

use super::leases::index_after;
use super::quotas::Owner;
use super::width::ConcurrentRecord;
use super::{Catalog, DiskNumber, DiskState, File, Grant, LeaseTerms, Stage, Succession};

/// A file gets no lease past this version or chunk index, so that sealing its last leases can't overflow either.
pub(super) const GRANT_COUNTER_MAX: u32 = u32::MAX - (1 << 20);

/// What a concurrent lease leaves of its range is lost, and a writer can have leases moved without storing anything. So once
/// a file has used a sixteenth of its indices, each range is in proportion to what the leases before it stored.
const RATIONED_FROM_INDEX: u32 = 1 << 28;
/// A lease is handed over with half of its range left, so under a steady load each range can be twice the last.
const RANGE_PER_STORED_CHUNK: u32 = 4;

/// A heartbeat's reply may list all of a server's leases, and must fit in one message.
pub const MAX_LEASES_PER_SERVER: usize = 50_000;

impl Catalog {
    pub(super) fn grant_for_writer(
        &mut self,
        past: LeaseId,
        mut terms: Vec<LeaseTerms>,
    ) -> Result<(), Refusal> {
        self.check_lease_quota(self.caller)?;
        if !self.needs_grant(past) {
            return Err(Refusal::Unavailable("the file has a lease already".to_owned()));
        }
        terms.truncate(self.grant_count(past.file) as usize);
        let granted = self.grant_all(past.file, terms, &[past.version], self.caller)?;
        self.open_windows(&granted, None);
        Ok(())
    }

    /// Grants as many of these leases as it can, and fails if that isn't even the first.
    pub(super) fn grant_all(
        &mut self,
        file: FileId,
        terms: Vec<LeaseTerms>,
        predecessors: &[Version],
        owner: Owner,
    ) -> Result<Vec<LeaseId>, Refusal> {
        let is_concurrent = self.width(file) as usize + terms.len() > 1;
        let mut granted = Vec::new();
        for terms in terms {
            // The first takes the place of a lease that has just ended, or has had its quota checked.
            let within_quota = if granted.is_empty() { Ok(()) } else { self.check_lease_quota(owner) };
            match within_quota.and_then(|()| self.grant(file, terms, predecessors, is_concurrent, owner)) {
                Ok(lease) => granted.push(lease),
                Err(refusal) if granted.is_empty() => return Err(refusal),
                Err(_) => {}
            }
        }
        self.deal_buckets(file, &granted);
        Ok(granted)
    }

    fn grant(
        &mut self,
        file: FileId,
        LeaseTerms { replicas, chunk_allowance }: LeaseTerms,
        predecessors: &[Version],
        is_concurrent: bool,
        owner: Owner,
    ) -> Result<LeaseId, Refusal> {
        let &File { next: first, version, .. } = self.live_file(file)?;
        if first.0.max(version.0) > GRANT_COUNTER_MAX {
            return Err(Refusal::Invalid(format!(
                "the file has used up its {GRANT_COUNTER_MAX} chunks or versions; append to a new file"
            )));
        }
        if self.width(file) >= MAX_WIDTH {
            return Err(Refusal::Unavailable(format!("the file has its limit of {MAX_WIDTH} leases")));
        }
        self.check_chunk_quota(file)?;
        self.count_stale_sizes();
        self.check_byte_quotas(file)?;
        let disks = self.disks_of_replicas(&replicas, owner)?;
        assert!(
            self.current_leases(file).all(|other| is_concurrent && other.lease.limit <= first),
            "W1: a range starts above those of the current leases, and an exclusive lease is alone"
        );

        let id = LeaseId { file, version: self.raise_version(file) };
        let is_rationed = is_concurrent && first.0 >= RATIONED_FROM_INDEX && self.has(Feature::ByteQuotas);
        let ration = if is_rationed { self.earned_range(file, predecessors) } else { u32::MAX };
        let limit = index_after(first, chunk_allowance.clamp(1, ration));
        if is_concurrent {
            let overlaps = self.current_leases(file).map(|other| other.lease.id.version).collect();
            let lease = ConcurrentLease { version: id.version, chunks: first..limit, overlaps };
            let record =
                ConcurrentRecord { lease, granted: self.uptime(), payload_bytes: 0, trimmed: None.into() };
            self.concurrent.insert(file, record);
            self.advance_frontier(file, limit);
        }
        let lease = Lease { id, replicas, first, unrecorded: first, limit };
        self.ledgers.leases.charge(id, owner, 1);
        let grant = Grant {
            lease,
            disks,
            stage: Stage::Active,
            is_closed: false,
            has_reported_to_backup: false.into(),
            renewed_before: None.into(),
            commit: self.chunk_size().start_of(first),
            open_chunk: ChunkDigest::default(),
            predecessors: predecessors.to_vec(),
            follows_every_end: true,
            buckets: 0,
            follows_hand_over: false,
            succession: Succession { group: vec![id.version], successors: 1 },
            copies: Vec::new(),
            resends: Default::default(),
        };
        self.leases.insert(grant);
        self.head.last_grant = self.head.epoch.map(|_| self.log_position());
        Ok(id)
    }

    /// The most chunks that a rationed lease may cover, by what its predecessors stored.
    fn earned_range(&self, file: FileId, predecessors: &[Version]) -> u32 {
        let recent = self.concurrent_records(file, ChunkIndex(0)).rev().take(4 * MAX_WIDTH as usize);
        let stored = recent.filter(|it| predecessors.contains(&it.lease.version)).map(|it| it.payload_bytes);
        let chunks = stored.fold(0, u64::saturating_add) / u64::from(self.chunk_size().bytes());
        u32::try_from(chunks + 1).map_or(u32::MAX, |chunks| chunks.saturating_mul(RANGE_PER_STORED_CHUNK))
    }

    pub fn last_grant(&self) -> Option<LogPosition> {
        self.head.last_grant
    }

    pub(super) fn advance_frontier(&mut self, file: FileId, to: ChunkIndex) {
        let file = self.file_mut(file);
        file.next = file.next.max(to);
    }

    /// The disks of a new lease, if its three servers can still take it.
    fn disks_of_replicas(
        &self,
        replicas: &[ReplicaSlot; 3],
        owner: Owner,
    ) -> Result<[DiskNumber; 3], Refusal> {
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
        if let Some(replica) = replicas.iter().find(|it| self.lease_room_on(it.incarnation, owner) == 0) {
            return Err(Refusal::Unavailable(format!(
                "{} is at or near its limit of {MAX_LEASES_PER_SERVER} leases; append to fewer files at once, or add servers",
                replica.addr
            )));
        }
        Ok([a, b, c])
    }

    /// How many more leases a server takes from a token. The more that a token has in the cluster, the more room it must
    /// leave on each server, up to half. So no token can fill a server, however few there are, or however it is placed.
    pub fn lease_room_on(&self, incarnation: Incarnation, token: Option<TokenId>) -> usize {
        let held = token.map_or(0, |_| self.ledgers.leases.used_by(token) as usize);
        let limit = MAX_LEASES_PER_SERVER - held.min(MAX_LEASES_PER_SERVER / 2);
        limit.saturating_sub(self.lease_count_on(incarnation))
    }

    /// The replica's disk, if the replica's process still runs it (S1).
    fn disk_of_replica(&self, replica: &ReplicaSlot) -> Option<DiskNumber> {
        let number = self.disk_number(replica.disk)?;
        let disk = self.disk(number);
        let runs_it = self.server_of_incarnation(replica.incarnation) == Some(disk.server);
        (runs_it && disk.state == DiskState::Present).then_some(number)
    }
}

/// These tests set a file's version directly, since commands would take billions of entries to reach its limit.
#[cfg(test)]
mod tests {
    use super::*;

    fn grant_at(version: u32) -> Result<(), Refusal> {
        let mut catalog = Catalog::with_other_files(0);
        let file = catalog.create(&"/new".parse().unwrap()).unwrap();
        catalog.file_mut(file).version = Version(version);
        catalog.grant_all(file, vec![Catalog::terms()], &[], None).map(drop)
    }

    #[test]
    fn a_file_gets_no_lease_past_its_last_version() {
        grant_at(GRANT_COUNTER_MAX).unwrap();
        for version in [GRANT_COUNTER_MAX + 1, u32::MAX] {
            assert!(grant_at(version).unwrap_err().to_string().contains("append to a new file"));
        }
    }
}
