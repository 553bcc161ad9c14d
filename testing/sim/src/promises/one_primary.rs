//! "Each chunk has at most one primary accepting appends at a time."
//!
//! Here a chunk has only one primary ever, and a file has several at a time only if their leases were granted to overlap.

use bytes::Bytes;
use coordinator::catalog::{Catalog, Stage};
use protocol::messages::heartbeat::{Assignment, HeartbeatReply};
use protocol::messages::replication::Replicate;
use protocol::{Lease, LeaseId, Offset};

use crate::Cluster;
use crate::wiretap::Exchange;

/// No lease's range reaches into a concurrent lease's, and that never changes (W1).
pub(crate) fn on_heartbeat_reply(cluster: &Cluster, exchange: &Exchange, reply: &HeartbeatReply) {
    for Assignment { lease, .. } in &reply.assignments {
        if !cluster.wire_state.borrow().leases.contains_key(&lease.id) {
            on_grant(cluster, &cluster.catalogs.of(&exchange.callee), lease);
        }
        let range = lease.first..lease.limit;
        let mut wire_state = cluster.wire_state.borrow_mut();
        let concurrent = &wire_state.file(lease.id.file).concurrent;
        // An exclusive lease may have given range back to later ones since this reply was made.
        let is_fixed = concurrent.contains_key(&lease.id.version);
        for other in concurrent.values().filter(|other| is_fixed || other.version < lease.id.version) {
            let is_apart = other.chunks.end <= range.start || range.end <= other.chunks.start;
            require!(
                if other.version == lease.id.version { other.chunks == range } else { is_apart },
                "lease {} covers chunks {range:?}, and version {} was granted {:?}",
                lease.id,
                other.version,
                other.chunks,
            );
        }
    }
}

/// Notes whether a new lease is concurrent. Chunkservers aren't told, so this is the one thing that the checkers take
/// from a coordinator's memory. A lease that is gone from there already can never acknowledge anything.
fn on_grant(cluster: &Cluster, catalog: &Catalog, lease: &Lease) {
    let (id, mut wire_state) = (lease.id, cluster.wire_state.borrow_mut());
    let Some(grant) = catalog.lease(id) else { return };
    let file = wire_state.file(id.file);
    let previous = file.ends_before(cluster.world.now()).map(|(version, _)| version).last();
    let was_wide = previous.map(|previous| file.concurrent.contains_key(&previous));
    let concurrent = catalog.concurrent_lease(grant);
    match (was_wide, concurrent) {
        (Some(false), Some(_)) if grant.follows_hand_over => runtime::cover("a lease is split"),
        (Some(true), None) if grant.follows_hand_over => runtime::cover("leases are merged into one"),
        _ => {}
    }
    if catalog.leases_of(id.file).any(|other| other.is_closed) {
        runtime::cover("a lease is granted while a closed one drains");
    }
    let mut skipped = catalog.leases_of(id.file).filter(|other| other.stage == Stage::Skipped);
    if skipped.any(|other| catalog.concurrent_lease(other).is_some()) {
        runtime::cover("a file goes on past a skipped concurrent lease");
    }
    if let Some(concurrent) = concurrent {
        runtime::cover("a file is wide");
        let width = concurrent.overlaps.len() as u32 + 1;
        let width_max = cluster.settings.width_limits.map(|limits| limits.max);
        require!(
            file.is_hostile || width_max.is_none_or(|max| width <= max),
            "lease {id} makes its file {width} wide, and no maximum was ever above {width_max:?}"
        );
        file.concurrent.insert(id.version, concurrent.clone());
    }
}

/// Secondaries take a chunk from its primary alone, in order, and both take the same bytes (S4).
pub(crate) fn on_batch(
    cluster: &Cluster,
    exchange: &Exchange,
    &Replicate { lease, offset, .. }: &Replicate,
    frames: Bytes,
) {
    is_primary(cluster, &exchange.caller, lease);
    let handle = lease.handle(cluster.chunk_size().index_of(offset));
    let position = cluster.chunk_size().position_of(offset) as usize;
    let mut wire_state = cluster.wire_state.borrow_mut();
    let chunk = wire_state.chunks.entry(handle).or_default();
    // Replies may overtake each other.
    chunk.early.push((position, frames));
    while let Some(next) = chunk.early.iter().position(|(position, _)| *position <= chunk.bytes.len()) {
        let (position, frames) = chunk.early.swap_remove(next);
        let (known, new) = frames.split_at(frames.len().min(chunk.bytes.len() - position));
        require!(
            chunk.bytes[position..].starts_with(known),
            "chunk {handle} was written twice at {position}"
        );
        chunk.bytes.extend_from_slice(new);
        if !new.is_empty() {
            chunk.grown_at = cluster.world.now();
        }
    }
}

pub(crate) fn on_acknowledgement(cluster: &Cluster, exchange: &Exchange, lease: LeaseId, offset: Offset) {
    is_primary(cluster, &exchange.callee, lease);
    let mut wire_state = cluster.wire_state.borrow_mut();
    let (file, index) = (wire_state.file(lease.file), cluster.chunk_size().index_of(offset));
    let owner = *file.owners.entry(index).or_insert(lease.version);
    require!(
        owner == lease.version,
        "chunk {index} has appends from lease {lease}, and from version {owner}"
    );
    if file.ends_before(cluster.world.now()).any(|(other, _)| file.precedes(lease.version, other)) {
        runtime::cover("a lease acknowledges an append after its successor has");
    }
    for (other, end) in file.ends_before(exchange.asked_at) {
        require!(
            !file.precedes(lease.version, other),
            "lease {lease} acknowledged an append that was sent after version {other} had acknowledged one"
        );
        require!(
            other >= lease.version || end <= offset,
            "lease {lease} acknowledged offset {offset}, after an older lease had reached {end}"
        );
        if other > lease.version {
            runtime::cover("two leases of a file acknowledge side by side");
        }
    }
}

fn is_primary(cluster: &Cluster, name: &str, lease: LeaseId) {
    let wire_state = cluster.wire_state.borrow();
    let primary = wire_state.leases.get(&lease).and_then(|lease| cluster.node(&lease.primary().addr));
    require!(
        primary.is_some_and(|primary| primary.name() == name),
        "{name} acts as the primary of lease {lease}"
    );
}
