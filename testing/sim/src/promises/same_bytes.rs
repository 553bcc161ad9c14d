//! "Every reader of a chunk sees the same bytes for acknowledged regions, and replicas with a stale version are
//! never served."

use protocol::messages::chunkserver_control::Adopt;
use protocol::messages::data::Read;
use protocol::messages::layout::{Layout, LayoutTail, Locate};
use protocol::{FileId, Handle, LeaseId, Offset};

use crate::Cluster;
use crate::history::RecordId;
use crate::wiretap::Exchange;

/// A reader finds at an offset the record that the wiretap heard a primary acknowledge there.
pub(crate) fn on_delivery(cluster: &Cluster, file: FileId, offset: Offset, record: RecordId) {
    if let Some(&other) = cluster.wire_state.borrow_mut().file(file).acknowledged.get(&offset) {
        require!(other == record, "offset {offset} of file {file} holds both {record} and {other}");
    }
}

/// A primary's "the file ends here" takes in all that had been acknowledged when it was asked (S15), but for what is
/// in later leases that overlap its own.
pub(crate) fn on_commit_mark(cluster: &Cluster, exchange: &Exchange, lease: LeaseId, mark: Offset) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let file = &*wire_state.file(lease.file);
    let counts = |other| other <= lease.version || file.precedes(lease.version, other);
    let ends = file.ends_before(exchange.asked_at).filter(|(other, _)| counts(*other));
    let end = ends.map(|(_, end)| end).max().unwrap_or_default();
    require!(
        mark >= end,
        "the primary of {lease} says that the file ends at {mark}, but it had reached {end}"
    );
}

/// A server whose only replica is older than the version asked for serves nothing (S14).
pub(crate) fn on_read(
    cluster: &Cluster,
    exchange: &Exchange,
    &Read { disk, handle, version, position, .. }: &Read,
) {
    if let Some(chunk) = cluster.wire_state.borrow_mut().chunks.get_mut(&handle) {
        chunk.note_read(position as usize, &exchange.reply.payload);
    }
    let server = cluster.node_or_twin(&exchange.callee).expect("a read goes to a server");
    if server.with_replica(handle, version, |_| ()).is_some() {
        return;
    }
    if server.stored_pieces_of(handle).iter().any(|piece| piece.name.version == version) {
        return on_coded_read(cluster, exchange, handle, position);
    }
    // A fault can come between a reply and this check. If it has wiped the disk that was read, what is left on the
    // server's other disks says nothing of what was served.
    if !server.machine.is_running() && server.disk_named(disk).is_none() {
        return;
    }
    let mut newest = None;
    server.durable_replicas(|held| held == handle, |_, version, _| newest = newest.max(Some(version)));
    require!(
        newest.is_none_or(|newest| newest >= version),
        "{} served version {version} of chunk {handle} from a replica at {newest:?}",
        server.name(),
    );
}

/// What is read from pieces is exactly what was acknowledged. Only a replica, which may have been discarded a moment ago,
/// ever gives damaged bytes.
fn on_coded_read(cluster: &Cluster, exchange: &Exchange, handle: Handle, position: u32) {
    let wire_state = cluster.wire_state.borrow();
    let acknowledged =
        wire_state.chunks.get(&handle).and_then(|it| it.acknowledged().get(position as usize..));
    let is_same = acknowledged.unwrap_or_default().iter().zip(&exchange.reply.payload).all(|(a, b)| a == b);
    require!(
        is_same
            || cluster
                .loss_budget
                .borrow()
                .has_lost(&cluster.node(&exchange.callee).expect("it is a server").addr, handle),
        "{} gave other bytes than were acknowledged at position {position} of coded chunk {handle}",
        exchange.callee
    );
}

/// A replica that takes a seal's version is as long as the seal, so a stale one never passes for current (S11).
pub(crate) fn on_adoption(cluster: &Cluster, exchange: &Exchange, adopt: &Adopt) {
    let &Adopt { disk, handle, version, digest, .. } = adopt;
    if let Some(chunk) = cluster.wire_state.borrow_mut().chunks.get_mut(&handle) {
        chunk.sealed_bytes = chunk.sealed_bytes.max(Some(digest.length as usize));
    }
    let server = cluster.node_or_twin(&exchange.callee).expect("a command goes to a server");
    // Only at its lease's version can a replica on the server's other disk be short by right.
    let ordered = server.length_on(disk, handle, version).filter(|_| version == handle.lease.version);
    for length in ordered.map_or_else(|| server.lengths(handle, version).collect(), |length| vec![length]) {
        require!(
            length == digest.length as usize,
            "{} took version {version} of chunk {handle} with {length} bytes, and the seal has {}",
            server.name(),
            digest.length,
        );
    }
}

/// The coordinator never gives an old version of a chunk, nor an old end of a file.
pub(crate) fn on_layout(cluster: &Cluster, exchange: &Exchange, locate: &Locate, layout: &Layout) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let (file, now) = (wire_state.file(locate.file), cluster.world.now());
    file.starts.entry(layout.start).or_insert(now);
    for lease in &layout.concurrent {
        // No server may have heard of it. But if one has acknowledged anything under it, its kind is known.
        let is_used = file.owners.range(lease.chunks.clone()).next().is_some();
        require!(
            file.concurrent.insert(lease.version, lease.clone()).map_or(!is_used, |known| known == *lease),
            "{lease:?} of file {} isn't as it was granted",
            locate.file
        );
    }
    for chunk in &layout.chunks {
        let newest = file.versions.entry(chunk.handle.index).or_insert((chunk.version, now));
        let is_stale = chunk.version < newest.0 && newest.1 < exchange.asked_at;
        require!(
            !is_stale,
            "chunk {} went from version {} back to {}",
            chunk.handle,
            newest.0,
            chunk.version
        );
        if chunk.version > newest.0 {
            let lease = chunk.handle.lease.version;
            if newest.0 > lease && file.concurrent.contains_key(&lease) {
                runtime::cover("a reader is told that a concurrent lease was sealed again");
            }
            *newest = (chunk.version, now);
        }
    }
    if let LayoutTail::End { next } = layout.tail {
        let (said, end) = (cluster.chunk_size().start_of(next), file.end_before(exchange.asked_at));
        require!(
            said >= end,
            "the coordinator says that file {} ends by {said}, but it had reached {end}",
            locate.file
        );
    }
}
