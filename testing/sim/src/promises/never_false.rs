//! "During a partition, appends may be delayed or refused, but never falsely acknowledged."
//!
//! Nor falsely refused: a record that its writer was told isn't in the file never turns up there. That is
//! one of the rules that [`read_once`](super::read_once) applies.

use protocol::frame::{Codec, Header, Kind};
use protocol::{FileId, LeaseId, Offset};

use super::frames;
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
    file.advance(cluster.world.now(), lease.version, offset + header.frame_bytes() as u64);

    let mut history = cluster.history.borrow_mut();
    for (offset, record) in RecordId::all_in(&header, offset) {
        file.acknowledged.insert(offset, record);
        if let Kind::Resent { look_back_to } = header.kind {
            file.look_backs.insert(record, look_back_to);
        }
        // A hostile client's own files aren't in the history. Any other unknown record fails when it is read.
        if let Some(id) = history.id_of(lease.file, record) {
            history.file(lease.file).appends.acknowledge(id, offset, cluster.world.now().as_secs_f64());
        }
    }
    if header.records() > 1 && header.kind != Kind::Record {
        runtime::cover("a resent pack is acknowledged");
    }
    if header.pack.is_some_and(|pack| pack.codec != Codec::None) {
        runtime::cover("a compressed pack is acknowledged");
    }
}

/// A client passes on only what a primary said.
pub(crate) fn on_outcome(cluster: &Cluster, file: FileId, record: RecordId, offset: Offset) {
    let said = cluster.wire_state.borrow_mut().file(file).acknowledged.get(&offset) == Some(&record);
    require!(said, "the writer was told that {record} is at {offset} of file {file}, but no primary said so");
}
