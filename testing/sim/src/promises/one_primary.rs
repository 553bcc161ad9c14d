//! "Each chunk has at most one primary accepting appends at a time."
//!
//! Here it is so for a whole file, and a chunk has only one primary ever.

use protocol::messages::replication::Replicate;
use protocol::{LeaseId, Offset};

use crate::Cluster;
use crate::wiretap::Exchange;

/// Secondaries take a chunk from its primary alone, in order, and both take the same bytes (S4).
pub(crate) fn on_batch(cluster: &Cluster, exchange: &Exchange, &Replicate { lease, offset, .. }: &Replicate) {
    is_primary(cluster, &exchange.caller, lease);
    let handle = lease.handle(cluster.chunk_size().index_of(offset));
    let position = cluster.chunk_size().position_of(offset) as usize;
    let mut wire_state = cluster.wire_state.borrow_mut();
    let chunk = wire_state.chunks.entry(handle).or_default();
    // Replies may overtake each other.
    chunk.early.push((position, exchange.request.payload.clone()));
    while let Some(next) = chunk.early.iter().position(|(position, _)| *position <= chunk.bytes.len()) {
        let (position, frames) = chunk.early.swap_remove(next);
        let (known, new) = frames.split_at(frames.len().min(chunk.bytes.len() - position));
        require!(
            chunk.bytes[position..].starts_with(known),
            "chunk {handle} was written twice at {position}"
        );
        chunk.bytes.extend_from_slice(new);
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
    let before = file.frontier_before(exchange.asked_at);
    require!(
        before.lease <= lease.version,
        "lease {lease} acknowledged an append that was sent after version {} had acknowledged one",
        before.lease,
    );
    require!(
        before.lease == lease.version || before.end <= offset,
        "lease {lease} acknowledged offset {offset}, after an older lease had reached {}",
        before.end,
    );
}

fn is_primary(cluster: &Cluster, name: &str, lease: LeaseId) {
    let wire_state = cluster.wire_state.borrow();
    let primary = wire_state.leases.get(&lease).and_then(|lease| cluster.node(&lease.primary().addr));
    require!(
        primary.is_some_and(|primary| primary.name() == name),
        "{name} acts as the primary of lease {lease}"
    );
}
