//! Choosing the terms of new leases, and keeping the registry's count of their load in line with the catalog.

use std::sync::Arc;

use protocol::{FileId, LeaseId, Refusal, TokenId};

use super::Leader;
use crate::balance::ranges;
use crate::catalog::{Command, Grant, LeaseTerms};
use crate::servers::PlacementRequest;

/// The leases to grant in the same entry as this one's seal, as far as the file should and can have them (S12).
pub fn successor_terms(leader: &Leader, lease: LeaseId) -> Vec<LeaseTerms> {
    let Some((token, needed, wanted, group)) = leader.read(|catalog| {
        let grant = catalog.lease(lease)?;
        let group =
            catalog.current_leases(lease.file).filter(|it| it.succession.group == grant.succession.group);
        let group: Vec<_> = group.map(|it| it.lease.id.version).collect();
        Some((catalog.lease_owner(grant), grant.succession.successors, catalog.successor_count(grant), group))
    }) else {
        return Vec::new();
    };
    let count = leader.leases.manager().leases_to_grant(token, needed, wanted, runtime::now());
    let heir = leader.read(|catalog| leader.leases.manager().heir_of(catalog.lease(lease)?, runtime::now()));
    let request = PlacementRequest { predecessors: &group, heir, ..PlacementRequest::new(lease.file, count) };
    place(leader, token, request).unwrap_or_default()
}

/// The leases to grant for a writer that has none to go to.
pub fn grant_terms(
    leader: &Leader,
    file: FileId,
    token: Option<TokenId>,
) -> Result<Vec<LeaseTerms>, Refusal> {
    let wanted = leader.read(|catalog| catalog.grant_count(file));
    let count = leader.leases.manager().leases_to_grant(token, 1, wanted, runtime::now());
    place(leader, token, PlacementRequest::new(file, count))
}

/// The share of arriving writers that a lease should get, relative to the others that are offered with it. It falls with
/// the slowness of its slowest disk.
pub fn offer_weight(leader: &Leader, grant: &Grant) -> u32 {
    let registry = leader.registry.read();
    (100.0 / grant.disks.iter().map(|disk| registry.delays().slowness(*disk)).fold(1.0, f64::max)) as u32
}

fn place(
    leader: &Leader,
    token: Option<TokenId>,
    request: PlacementRequest,
) -> Result<Vec<LeaseTerms>, Refusal> {
    let PlacementRequest { file, count, predecessors, .. } = request;
    let unreachable_primaries = &super::leases::unreachable_primaries(leader, file);
    let (chunk_size, lease_duration, staying) = leader.read(|catalog| {
        catalog.live_file(file)?;
        let staying = catalog.current_leases(file).filter(|it| !predecessors.contains(&it.lease.id.version));
        Ok::<_, Refusal>((catalog.chunk_size(), catalog.settings().lease_duration, staying.count() as u32))
    })?;
    let placement = leader.read(|catalog| {
        let grantor = Some((catalog, token));
        let request = PlacementRequest { unreachable_primaries, grantor, ..request };
        leader.registry.write().place(request, runtime::now())
    })?;
    let mean_disk_rate = leader.registry.read().mean_disk_rate();
    let chunk_allowance = if staying + count > 1 {
        let age_limit = leader.read(|catalog| crate::lease::age::limit(file, catalog, &leader.config));
        ranges::chunks_for(
            placement.rate,
            mean_disk_rate,
            age_limit,
            lease_duration,
            chunk_size,
            &leader.config,
        )
    } else {
        leader.config.chunk_allowance(chunk_size)
    };
    Ok(placement.replicas.into_iter().map(|replicas| LeaseTerms { replicas, chunk_allowance }).collect())
}

/// Proposes a command that may start or finish one of a file's leases, and updates the load that results.
pub async fn propose_placed(leader: &Arc<Leader>, file: FileId, command: Command) -> Result<(), Refusal> {
    leader.propose_then(command, move |leader| refresh_lease_rates(leader, file)).await.map(drop)
}

pub fn refresh_lease_rates(leader: &Leader, file: FileId) {
    leader.read(|catalog| leader.registry.write().refresh_lease_rates(catalog, file));
}
