//! How much of the catalog the cluster may use, and how much of that one token may.
//!
//! A name, a lease or a remembered answer is charged to the token whose request made it, for as long as it exists. A
//! file's chunks are charged to the same token as its name.

use std::collections::BTreeSet;

use consensus::{BadPart, PartId};
use imbl::{OrdMap, OrdSet};
use protocol::messages::quotas::{Quota, QuotaReport, QuotaUsage, Resource, SetQuota};
use protocol::{FileId, LeaseId, Refusal, TokenId};
use serde::{Deserialize, Serialize};

use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::snapshot::{LEASE_OWNER, NAME_OWNER, QUOTAS};
use super::{Catalog, Grant};

const TOP_TOKENS: usize = 5;
/// A name or an answer counts once more for each time that it holds this many bytes.
const BYTES_PER_UNIT: usize = 256;

/// `None` is the holder of a certificate, or anyone in an open cluster. Only the cluster's quota limits it.
pub(super) type Owner = Option<TokenId>;

pub(super) fn units_for(bytes: usize) -> u64 {
    1 + (bytes / BYTES_PER_UNIT) as u64
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Quotas {
    names: Quota,
    leases: Quota,
    chunks: Quota,
}

impl Quotas {
    fn with(mut self, &SetQuota { resource, cluster, per_token }: &SetQuota) -> Self {
        let quota = match resource {
            Resource::Names => &mut self.names,
            Resource::Leases => &mut self.leases,
            Resource::Chunks => &mut self.chunks,
        };
        quota.cluster = cluster.unwrap_or(quota.cluster);
        quota.per_token = per_token.unwrap_or(quota.per_token);
        self
    }
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            names: Quota { cluster: 20_000_000, per_token: 250_000 },
            leases: Quota { cluster: 400_000, per_token: 100_000 },
            chunks: Quota { cluster: 200_000_000, per_token: 100_000_000 },
        }
    }
}

/// Who is charged for each thing of one kind, and what that comes to. Only `owners` is in a snapshot.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Ledger<K: Ord + Clone> {
    owners: OrdMap<K, TokenId>,
    total: u64,
    used: OrdMap<Owner, u64>,
    by_use: OrdSet<(u64, Owner)>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Ledgers {
    quotas: Quotas,
    pub names: Ledger<FileId>,
    pub leases: Ledger<LeaseId>,
    /// It keeps no owners, since those are the owners of the files' names.
    pub chunks: Ledger<()>,
    /// Likewise.
    pub bytes: Ledger<()>,
}

impl Ledgers {
    pub fn set_quota(&mut self, request: &SetQuota) {
        self.quotas = self.quotas.with(request);
    }

    /// Whether `request` would change nothing.
    pub fn has_quota(&self, request: &SetQuota) -> bool {
        self.quotas.with(request) == self.quotas
    }
}

impl Table for Ledgers {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_value(QUOTAS, table.of(|it| &it.quotas));
        Ledger::save(NAME_OWNER, table.of(|it| &it.names), parts);
        Ledger::save(LEASE_OWNER, table.of(|it| &it.leases), parts);
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        match id.0 {
            QUOTAS => bytes.decode().map(|quotas| self.quotas = quotas),
            NAME_OWNER => self.names.restore(id, bytes),
            _ => self.leases.restore(id, bytes),
        }
    }
}

impl<K: PartKey> Ledger<K> {
    pub fn save<'a>(kind: u8, ledger: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(kind, ledger.of(|it| &it.owners));
    }

    pub fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.owners, id, bytes)
    }
}

impl<K: Ord + Clone> Default for Ledger<K> {
    fn default() -> Self {
        Self { owners: OrdMap::new(), total: 0, used: OrdMap::new(), by_use: OrdSet::new() }
    }
}

impl<K: Ord + Clone> Ledger<K> {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn owner(&self, key: &K) -> Owner {
        self.owners.get(key).copied()
    }

    pub fn largest_owner(&self) -> Option<Owner> {
        self.by_use.get_max().map(|(_, owner)| *owner)
    }

    pub fn charge(&mut self, key: K, owner: Owner, units: u64) {
        self.owners.extend(owner.map(|token| (key, token)));
        self.set_used(owner, self.used_by(owner) + units);
    }

    /// Charges for a thing that was restored from a snapshot, to the owner that was restored with it.
    pub fn recharge(&mut self, key: &K, units: u64) {
        let owner = self.owner(key);
        self.set_used(owner, self.used_by(owner) + units);
    }

    pub fn refund(&mut self, key: &K, units: u64) -> Owner {
        let owner = self.owners.remove(key);
        self.set_used(owner, self.used_by(owner) - units);
        owner
    }

    /// Follows a thing whose size has changed, and whose owner is kept elsewhere.
    pub fn resize(&mut self, owner: Owner, before: u64, after: u64) {
        if before != after {
            self.set_used(owner, self.used_by(owner) + after - before);
        }
    }

    pub fn used_by(&self, owner: Owner) -> u64 {
        self.used.get(&owner).copied().unwrap_or(0)
    }

    fn set_used(&mut self, owner: Owner, units: u64) {
        if let Some(before) = self.used.remove(&owner) {
            self.by_use.remove(&(before, owner));
            self.total -= before;
        }
        if units > 0 {
            self.used.insert(owner, units);
            self.by_use.insert((units, owner));
            self.total += units;
        }
    }

    /// Says which limit `more` would exceed, and the option of `tallyfs quota` that sets it.
    fn check(&self, quota: Quota, owner: Owner, more: u64, noun: &str, remedy: &str) -> Result<(), String> {
        let (who, limit, option) = match owner {
            Some(token) if self.used_by(owner) + more > quota.per_token => {
                (format!("token {token}"), quota.per_token, format!("--{noun}-per-token"))
            }
            _ if self.total + more > quota.cluster => {
                ("the cluster".to_owned(), quota.cluster, format!("--{noun}"))
            }
            _ => return Ok(()),
        };
        Err(format!(
            "{who} has reached its quota of {limit} {noun}; {remedy}, or raise it with `tallyfs quota {option}`"
        ))
    }

    /// The few tokens that use most, largest first.
    pub fn top_tokens(&self) -> impl Iterator<Item = (TokenId, u64)> {
        self.by_use.iter().rev().filter_map(|(used, owner)| Some(((*owner)?, *used))).take(TOP_TOKENS)
    }

    fn usage(&self, quota: Quota) -> QuotaUsage {
        QuotaUsage { quota, used: self.total, top_tokens: self.top_tokens().collect() }
    }
}

impl Catalog {
    pub fn quota_report(&self) -> QuotaReport {
        let Ledgers { names, leases, chunks, .. } = &self.ledgers;
        QuotaReport {
            names: names.usage(self.ledgers.quotas.names),
            leases: leases.usage(self.ledgers.quotas.leases),
            chunks: chunks.usage(self.ledgers.quotas.chunks),
        }
    }

    /// The tokens that use most of some resource.
    pub fn largest_tokens(&self) -> impl Iterator<Item = TokenId> {
        let QuotaReport { names, leases, chunks } = self.quota_report();
        let tokens = [names, leases, chunks].into_iter().flat_map(|usage| usage.top_tokens);
        BTreeSet::from_iter(tokens.map(|(token, _)| token)).into_iter()
    }

    /// The refusals that a token would get for one more of each resource. With `None`, those that everybody would get.
    pub fn reached_quotas(&self, token: Option<TokenId>) -> impl Iterator<Item = Refusal> {
        let checks =
            [self.check_names_of(token, 1), self.check_lease_quota(token), self.check_chunks_of(token)];
        checks.into_iter().filter_map(Result::err)
    }

    pub fn lease_owner(&self, grant: &Grant) -> Option<TokenId> {
        self.ledgers.leases.owner(&grant.lease.id)
    }

    pub(super) fn check_name_quota(&self, more: u64) -> Result<(), Refusal> {
        self.check_names_of(self.caller, more)
    }

    /// Whether the file may have another lease. One that it has goes on until its next hand-over.
    pub fn check_chunk_quota(&self, file: FileId) -> Result<(), Refusal> {
        self.check_chunks_of(self.ledgers.names.owner(&file))
    }

    /// Charges a node's name, and any chunks that it has, to the caller from now on.
    pub(super) fn charge_node_to_caller(&mut self, id: FileId) {
        let chunks = self.chunk_quota_units(id);
        let owner = self.ledgers.names.refund(&id, 1);
        self.ledgers.names.charge(id, self.caller, 1);
        self.ledgers.chunks.resize(owner, chunks, 0);
        self.ledgers.chunks.resize(self.caller, 0, chunks);
        let bytes = self.file(id).map_or(0, |_| self.sizes.of(id).charged_bytes());
        self.ledgers.bytes.resize(owner, bytes, 0);
        self.ledgers.bytes.resize(self.caller, 0, bytes);
    }

    /// What a file counts for against the quota on chunks.
    pub(super) fn chunk_quota_units(&self, id: FileId) -> u64 {
        self.file(id).map_or(0, |file| file.totals.chunks)
            + self.pins.held_chunks(id)
            + self.tallies.quota_units(id)
    }

    pub(super) fn check_room_for_chunks(&self, more: u64) -> Result<(), Refusal> {
        if more == 0 { Ok(()) } else { self.check_more_chunks(self.caller, more) }
    }

    fn check_chunks_of(&self, owner: Owner) -> Result<(), Refusal> {
        self.check_more_chunks(owner, 1)
    }

    fn check_more_chunks(&self, owner: Owner, more: u64) -> Result<(), Refusal> {
        let remedy = "trim files, or remove them and empty the trash";
        self.ledgers
            .chunks
            .check(self.ledgers.quotas.chunks, owner, more, "chunks", remedy)
            .map_err(Refusal::Invalid)
    }

    pub(super) fn check_names_of(&self, owner: Owner, more: u64) -> Result<(), Refusal> {
        let remedy = "remove files or directories and empty the trash";
        let checked = self.ledgers.names.check(self.ledgers.quotas.names, owner, more, "names", remedy);
        checked.map_err(Refusal::Invalid)
    }

    /// Refuses with a retryable error, since an idle file gives its lease back.
    pub fn check_lease_quota(&self, token: Option<TokenId>) -> Result<(), Refusal> {
        self.check_quota_for_leases(token, 1)
    }

    /// Whether the lease's token, its servers and the cluster each have at most half of the leases that they may.
    pub fn has_leases_to_spare(&self, grant: &crate::Grant) -> bool {
        let (ledger, quota) = (&self.ledgers.leases, self.ledgers.quotas.leases);
        let owner = self.lease_owner(grant);
        let has_room = |server| self.lease_count_on(server) <= self.lease_room_on(server, owner);
        ledger.total <= quota.cluster / 2
            && (owner.is_none() || ledger.used_by(owner) <= quota.per_token / 2)
            && grant.lease.replicas.iter().all(|replica| has_room(replica.incarnation))
    }

    pub(super) fn check_quota_for_leases(&self, token: Option<TokenId>, count: u64) -> Result<(), Refusal> {
        let remedy = "append to fewer files at once";
        let checked = self.ledgers.leases.check(self.ledgers.quotas.leases, token, count, "leases", remedy);
        checked.map_err(Refusal::Unavailable)
    }
}
