//! Resolves the pieces that an audit finds where the chunk table expects none.

use std::sync::Arc;
use std::time::Duration;

use protocol::coding::{CodedChunk, PieceName, piece_bytes};
use protocol::messages::coding::Purpose;

use super::budget::Transfer;
use super::piece_health::PieceHealth;
use super::reconcile::{Resolution, discard_after_rereading};
use super::{gc, piece_calls};
use crate::catalog::{DiskNumber, PieceChange, Pieces, ReplicaState, Row};
use crate::service::Leader;

pub async fn resolve_piece(leader: &Arc<Leader>, disk: DiskNumber, name: PieceName) -> Resolution {
    match leader.read(|catalog| gc::classify(catalog, disk, &name.item())) {
        ReplicaState::Undecided | ReplicaState::Counted(_) => Resolution::Done,
        ReplicaState::Deleted | ReplicaState::Unknown => Resolution::Discard,
        ReplicaState::Excess(row) => try_reuse_excess(leader, disk, name, &row).await,
    }
}

async fn try_reuse_excess(leader: &Arc<Leader>, disk: DiskNumber, name: PieceName, row: &Row) -> Resolution {
    let PieceName { handle, number, version, chunk_length } = name;
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let is_spare = gc::can_discard(leader, &catalog, &status_table, disk, &name.item());
    let pieces = catalog.pieces_of(handle);
    drop(catalog);
    if pieces.is_none() && !is_spare {
        leader.repair.manager.lock().handle_found_piece(name.id(), disk);
        return Resolution::RetryLater;
    }
    if leader.repair.manager.lock().is_working_on(handle) {
        // A conversion that fails has its own targets audited.
        return if pieces.is_none() { Resolution::Done } else { Resolution::RetryLater };
    }
    let improves = |pieces: &Pieces| {
        let health = PieceHealth { status_table: &status_table, handle, pieces: *pieces };
        health.is_improved_by(number, disk) && !(is_spare && status_table.status(disk).is_flapping)
    };
    let Some(pieces) = pieces.filter(improves) else {
        return discard_after_rereading(leader, disk, &name.item(), row).await;
    };
    let (location, health) =
        (status_table.status(disk).location, PieceHealth { status_table: &status_table, handle, pieces });
    let transfer = Transfer { from: location, to: Some(location), urgent: health.is_in_danger() };
    if !leader.repair.wait_for_budget(leader, &transfer, piece_bytes(chunk_length).into()).await {
        return Resolution::RetryLater;
    }
    let Ok(receipt) = piece_calls::adopt(leader, row.coded_chunk(handle.lease.file), number, disk).await
    else {
        return discard_after_rereading(leader, disk, &name.item(), row).await;
    };
    if piece_calls::commit(leader, PieceChange::Put { piece: name.id(), version, receipt }).await.is_err() {
        return Resolution::RetryLater;
    }
    runtime::cover("an excess piece was reused");
    leader.repair.totals.lock().adopted += 1;
    pieces.get(number).into_iter().for_each(|replaced| gc::discard_soon(leader, replaced, name.item()));
    Resolution::Done
}

/// Whether the pieces that the table lists still have all that an excess part has. For a piece that takes only its twin,
/// and for a whole replica all nine.
pub async fn reread(
    leader: &Leader,
    chunk: CodedChunk,
    pieces: Pieces,
    excess: Option<PieceName>,
    is_urgent: bool,
) -> bool {
    let needed = pieces.iter().filter(|(number, _)| excess.is_none_or(|name| name.number == *number));
    let disks: Vec<_> = needed.map(|(_, disk)| disk).collect();
    let (_, status_table) = leader.repair.cached_disk_status(leader);
    for disk in &disks {
        let transfer = Transfer { from: status_table.status(*disk).location, to: None, urgent: is_urgent };
        if !leader.repair.wait_for_budget(leader, &transfer, piece_bytes(chunk.digest.length).into()).await {
            return false;
        }
    }
    let is_intact = match excess {
        Some(name) => piece_calls::adopt(leader, chunk, name.number, disks[0]).await.is_ok(),
        None => piece_calls::verify(leader, chunk, &disks, Duration::ZERO, Purpose::Repair).await.is_ok(),
    };
    if !is_intact {
        leader.repair.request_audits(disks);
    }
    is_intact
}
