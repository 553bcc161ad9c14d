//! "During a partition, appends may be delayed or refused, but never falsely acknowledged."
//!
//! Nor falsely refused: a record that its writer was told isn't in the file never turns up there. That is
//! one of the rules that [`read_once`](super::read_once) applies.

use protocol::frame::{self, Codec, Header, Kind};
use protocol::messages::verdicts::{FindRecords, Finding};
use protocol::{FileId, Handle, LeaseId, Offset};

use super::{frames, saved_on_three};
use crate::Cluster;
use crate::history::RecordId;
use crate::wiretap::Exchange;

/// A primary names the offset at which its secondaries took that very record.
pub(crate) fn on_acknowledgement(
    cluster: &Cluster,
    exchange: &Exchange,
    lease: LeaseId,
    offset: Offset,
    (header, payload): (Header, &[u8]),
) {
    let (record, position) = (RecordId::from(&header), cluster.chunk_size().position_of(offset) as usize);
    let mut wire_state = cluster.wire_state.borrow_mut();
    let chunk = wire_state.chunks.entry(lease.handle(cluster.chunk_size().index_of(offset))).or_default();
    let taken = frames(chunk.bytes.get(position..).unwrap_or_default()).next();
    require!(
        taken
            .is_some_and(|(taken, bytes)| (RecordId::from(&taken), taken.pack, bytes)
                == (record, header.pack, payload)),
        "{record} is acknowledged at {offset} of lease {lease}, where no secondary has synced it",
    );
    chunk.acknowledged_bytes = chunk.acknowledged_bytes.max(position + header.frame_bytes());
    let was_stored_before = chunk.grown_at < exchange.asked_at;

    let file = wire_state.file(lease.file);
    let was_removed = file.removed_at.is_some_and(|removed_at| removed_at < exchange.asked_at);
    require!(
        !was_removed,
        "{record} is acknowledged, though it was sent after file {} was removed",
        lease.file
    );
    // W8. A resent record may be answered with its first offset, which can have been trimmed since.
    // Kafka's batches are never marked as resent (K3).
    let may_be_resent =
        header.kind != Kind::Record || (was_stored_before && header.pack.is_some_and(|pack| pack.is_kafka));
    let start =
        file.starts.iter().rfind(|(_, shown_at)| **shown_at < exchange.asked_at).map(|(start, _)| *start);
    require!(
        may_be_resent || start.is_none_or(|start| start <= offset),
        "{record} is acknowledged at {offset}, though it was sent after file {} was trimmed to {start:?}",
        lease.file
    );
    drop(wire_state);
    note_acknowledgement(cluster, lease, offset, &header);
    if header.records() > 1 && header.kind != Kind::Record {
        runtime::cover("a resent pack is acknowledged");
    }
    if header.pack.is_some_and(|pack| pack.codec != Codec::None) {
        runtime::cover("a compressed pack is acknowledged");
    }
}

/// The leader acknowledges a late writer's record only where that very frame is, and is as safe as if a primary had (S9).
pub(crate) fn on_findings(cluster: &Cluster, request: &FindRecords, findings: &[Finding]) {
    for (sought, finding) in request.frames.iter().zip(findings) {
        let &Finding::Found { offset, lease, .. } = finding else { continue };
        let handle = lease.handle(cluster.chunk_size().index_of(offset));
        let stored = acknowledge_frame(cluster, handle, cluster.chunk_size().position_of(offset) as usize);
        let is_sought = |it: &Header| {
            (it.sequence, it.records(), it.payload_checksum)
                == (sought.sequence, sought.records, sought.payload_checksum)
        };
        require!(
            stored.as_ref().is_some_and(is_sought),
            "{sought:?} is found at {offset}, where {handle} has {stored:?}"
        );
        saved_on_three::copies_are_kept(cluster, [handle].into_iter());
        note_acknowledgement(cluster, lease, offset, &stored.expect("it was checked"));
    }
}

/// Counts a chunk as acknowledged through the frame at `position`.
fn acknowledge_frame(cluster: &Cluster, handle: Handle, position: usize) -> Option<Header> {
    note_voids_before(cluster, handle, position);
    if cluster.wire_state.borrow().chunks.get(&handle).is_none_or(|chunk| chunk.bytes.len() <= position) {
        note_unanswered_frames(cluster, handle, position);
    }
    let mut wire_state = cluster.wire_state.borrow_mut();
    let chunk = wire_state.chunks.get_mut(&handle)?;
    let (header, _) = frames(chunk.bytes.get(position..)?).next()?;
    chunk.acknowledged_bytes = chunk.acknowledged_bytes.max(position + header.frame_bytes());
    Some(header)
}

/// An operator may have given up on an earlier frame that a secondary took but nobody acknowledged. The disks then owe its void.
fn note_voids_before(cluster: &Cluster, handle: Handle, position: usize) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let given_up = wire_state.file(handle.lease.file).given_up.clone();
    let start = cluster.chunk_size().start_of(handle.index);
    let Some(chunk) = wire_state.chunks.get_mut(&handle).filter(|_| !given_up.is_empty()) else { return };
    for (server, disk) in cluster.servers.iter().flat_map(|it| it.disks.iter().map(move |disk| (it, disk))) {
        let copy_voids = |_, _, bytes: &[u8]| {
            let (mut at, mut is_given_up) = (0, false);
            for (header, _) in frames(bytes) {
                let known = at..(at + header.frame_bytes()).min(chunk.bytes.len());
                is_given_up =
                    header.kind == Kind::Void && (is_given_up || given_up.contains(&(start + at as u64)));
                if is_given_up && (chunk.acknowledged_bytes..position).contains(&at) && !known.is_empty() {
                    chunk.bytes[known.clone()].copy_from_slice(&bytes[known]);
                }
                at += header.frame_bytes();
            }
        };
        server.durable_replicas_on(disk, |it| it == handle, copy_voids);
    }
}

/// A seal can keep batches that no secondary answered, so a lease's frames are read from the disks, through the one at
/// `position` of `last`. Those of its earlier chunks matter too, since they count towards that frame's number (T4).
fn note_unanswered_frames(cluster: &Cluster, last: Handle, position: usize) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    for (server, disk) in cluster.servers.iter().flat_map(|it| it.disks.iter().map(move |disk| (it, disk))) {
        let extend = |handle: Handle, _, bytes: &[u8]| {
            let mut end = 0;
            for (header, _) in frames(bytes) {
                if handle == last && position < end {
                    break;
                }
                end += header.frame_bytes();
            }
            let (chunk, prefix) = (wire_state.chunks.entry(handle).or_default(), &bytes[..end]);
            if prefix.starts_with(&chunk.bytes)
                && frame::verify_all(prefix, handle, &mut Default::default()).is_ok()
            {
                chunk.bytes = prefix.to_vec();
            }
        };
        server.durable_replicas_on(disk, |it| it.lease == last.lease && it.index <= last.index, extend);
    }
}

fn note_acknowledgement(cluster: &Cluster, lease: LeaseId, offset: Offset, header: &Header) {
    let mut wire_state = cluster.wire_state.borrow_mut();
    let file = wire_state.file(lease.file);
    file.advance(cluster.world.now(), lease.version, offset + header.frame_bytes() as u64);

    let mut history = cluster.history.borrow_mut();
    for (offset, record) in RecordId::all_in(header, offset) {
        file.acknowledged.insert(offset, record);
        if let Kind::Resent { look_back_to } = header.with_bound_in(cluster.chunk_size()).kind {
            file.look_backs.insert(record, look_back_to);
        }
        // A hostile client's own files aren't in the history. Any other unknown record fails when it is read.
        if let Some(id) = history.id_of(lease.file, record) {
            history.file(lease.file).appends.acknowledge(id, offset, cluster.world.now().as_secs_f64());
        }
    }
}

/// A client passes on only what a primary or the leader said.
pub(crate) fn on_outcome(cluster: &Cluster, file: FileId, record: RecordId, offset: Offset) {
    let said = cluster.wire_state.borrow_mut().file(file).acknowledged.get(&offset) == Some(&record);
    require!(said, "the writer was told that {record} is at {offset} of file {file}, but no node said so");
}
