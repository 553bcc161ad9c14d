//! Garbage collection: discarding orphan and excess replicas and pieces, once that is safe (S20).

use std::sync::Arc;

use protocol::Handle;
use protocol::coding::PIECES;
use protocol::inventory::Item;
use protocol::level::Added;

use super::budget::Transfer;
use super::disk_status::{DiskStatusTable, Liveness};
use super::piece_health::PieceHealth;
use super::priority::ChunkHealth;
use super::{chunkserver_calls, late_disks, long_calls, propose};
use crate::catalog::{Catalog, DiskNumber, Form, Housekeeping, ReplicaState, Row};
use crate::service::Leader;

/// A disk is told to delete at most this much at once.
pub const DISCARD_BATCH_BYTES: u32 = 256 << 20;
/// Deleting this many bytes takes as much of the budget as copying one.
const DELETIONS_PER_COPY: u64 = 3;

/// Charges deletions to the budget while the disk takes appends. Freeing blocks holds up its syncs in a way that its
/// queue can't see, and a server that returns after its chunks were re-replicated has all its replicas to delete.
pub async fn throttle_discards(leader: &Leader, disk: DiskNumber, unwanted: &[Item]) {
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let excess_bytes = |item: &Item| match classify(&catalog, disk, item) {
        ReplicaState::Excess(row) if can_discard(leader, &catalog, &status_table, disk, item) => {
            let length = row.digest().length;
            item.piece.map_or(length, |_| protocol::coding::piece_bytes(length)).into()
        }
        _ => 0,
    };
    let bytes: u64 = unwanted.iter().map(excess_bytes).sum();
    drop(catalog);
    // A full disk takes no appends, so this never keeps it full.
    let has_appends =
        leader.registry.read().disk_report(disk).is_some_and(|it| it.append_bytes_per_second > 0);
    if bytes > 0 && has_appends {
        let transfer = Transfer { from: status_table.status(disk).location, to: None, urgent: false };
        leader.repair.wait_for_budget(leader, &transfer, bytes / DELETIONS_PER_COPY).await;
    }
}

/// Has a part that a job has made excess discarded shortly. One log entry then serves all of a disk's parts, and seldom makes
/// the receipts of other jobs stale.
pub fn discard_soon(leader: &Leader, disk: DiskNumber, item: Item) {
    leader.repair.pending_discards.lock().entry(disk).or_default().push(item);
}

pub fn is_discard_pending(leader: &Leader, disk: DiskNumber, item: &Item) -> bool {
    leader.repair.pending_discards.lock().get(&disk).is_some_and(|items| items.contains(item))
}

pub async fn discard_loop(leader: Arc<Leader>) {
    loop {
        runtime::sleep(leader.config.repair.retry_interval).await;
        let pending = std::mem::take(&mut *leader.repair.pending_discards.lock());
        for (disk, items) in pending {
            let owned = leader.clone();
            leader.spawn(async move { _ = discard_parts(&owned, disk, &items).await });
        }
    }
}

/// The parts on a disk that the catalog doesn't list there, and that may be their chunks' last.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct NeededOrphans {
    /// Those of chunks that couldn't be read from the holders which audits have verified.
    pub recorded: usize,
    /// Those that a restored lease has yet to be sealed from (S19).
    pub strays: usize,
}

pub fn count_needed_orphans(leader: &Leader, disk: DiskNumber, orphans: &[Item]) -> NeededOrphans {
    let catalog = leader.read(Catalog::clone);
    let is_verified =
        |disk: &DiskNumber| leader.repair.audits.lock().is_verified(*disk, catalog.incarnation_of(*disk));
    let is_needed = |item: &&Item| {
        let ReplicaState::Excess(row) = classify(&catalog, disk, item) else { return false };
        let pieces = catalog.pieces_of(item.handle).unwrap_or_default();
        !row.holders.iter().any(|disk| is_verified(&disk))
            && pieces.disks().filter(is_verified).count() < protocol::coding::DATA_PIECES
    };
    let is_stray = |item: &&Item| {
        catalog.is_abandoned(item.handle.lease)
            && classify(&catalog, disk, item) == ReplicaState::Undecided
            && (item.piece.is_some() || !catalog.own_disks(item.handle.lease).contains(&disk))
    };
    NeededOrphans {
        recorded: orphans.iter().filter(is_needed).count(),
        strays: orphans.iter().filter(is_stray).count(),
    }
}

/// Has a disk discard those of these parts that can safely go. Returns whether that was all of them.
pub async fn discard_parts(leader: &Arc<Leader>, disk: DiskNumber, unwanted: &[Item]) -> bool {
    let is_withheld = |item: &&Item| leader.read(|it| leader.failed_tails.is_withheld(it, disk, item.handle));
    let unwanted = Vec::from_iter(unwanted.iter().filter(|item| !is_withheld(item)).copied());
    if unwanted.is_empty() {
        return true;
    }
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    // Discarding an excess replica voids the receipts of the copies that are under way to its disk, so it waits for last copies.
    let is_rescuing = leader.repair.rescues.lock().get(&disk).is_some_and(|it| Arc::strong_count(it) > 1);
    let must_wait = |item: &Item| {
        is_rescuing
            && item.piece.is_none()
            && matches!(classify(&catalog, disk, item), ReplicaState::Excess(_))
    };
    let can_discard = |item: &Item| {
        status_table.status(disk).liveness.is_up()
            && !must_wait(item)
            && can_discard(leader, &catalog, &status_table, disk, item)
    };
    let (items, replicas): (Vec<_>, Vec<_>) =
        unwanted.iter().copied().filter(can_discard).partition(|item| item.piece.is_some());
    drop(catalog);
    let mut handles = Vec::new();
    for Item { handle, .. } in replicas {
        if late_disks::check_seal(leader, disk, handle).await.is_ok() {
            handles.push(handle);
        }
    }
    let mut is_all = handles.len() + items.len() == unwanted.len();
    let for_replicas = (!handles.is_empty()).then_some(Housekeeping::InvalidateReplicas { disk, handles });
    let for_pieces =
        (!items.is_empty()).then_some(Housekeeping::InvalidatePieces { added: Added, disk, items });
    for command in for_replicas.into_iter().chain(for_pieces) {
        match propose(leader, command).await {
            // Only this disk's audit waits for it.
            Ok(answer) => chunkserver_calls::send_discards(leader, answer, long_calls::CALL_TIMEOUT).await,
            Err(_) => is_all = false,
        }
    }
    if !is_all {
        leader.repair.audits.lock().request_audit(disk);
    }
    is_all
}

/// What the catalog makes of a replica or a piece that is found on a disk.
pub fn classify(catalog: &Catalog, disk: DiskNumber, item: &Item) -> ReplicaState {
    match *item.piece {
        None => catalog.classify_replica(disk, item.handle),
        Some(_) => catalog.classify_piece(disk, item),
    }
}

pub fn can_discard(
    leader: &Leader,
    catalog: &Catalog,
    status_table: &DiskStatusTable,
    disk: DiskNumber,
    item: &Item,
) -> bool {
    match classify(catalog, disk, item) {
        ReplicaState::Deleted | ReplicaState::Unknown => true,
        ReplicaState::Undecided | ReplicaState::Counted(_) => false,
        ReplicaState::Excess(row) => sound_form(leader, catalog, status_table, item.handle, &row).is_some(),
    }
}

/// The form in which a chunk is so safe that its excess parts can go. The catalog requires three holders, or nine pieces.
/// This also requires that they are up, aren't known to be damaged, and have been audited since they last started, and so
/// aren't old disk images or entries of a restored catalog.
pub fn sound_form(
    leader: &Leader,
    catalog: &Catalog,
    status_table: &DiskStatusTable,
    handle: Handle,
    row: &Row,
) -> Option<Form> {
    let is_trusted = |holder| {
        // Rot seldom comes alone, and the other holders may have yet to report theirs.
        let is_newly_mended = leader.registry.read().is_newly_mended(holder, handle);
        !is_newly_mended && leader.repair.audits.lock().is_verified(holder, catalog.incarnation_of(holder))
    };
    let replicas = ChunkHealth { status_table, handle, holders: row.holders };
    if replicas.holder_liveness()[2].is_up() && row.holders.iter().all(is_trusted) {
        return Some(Form::Replicas);
    }
    let health = PieceHealth { status_table, handle, pieces: catalog.pieces_of(handle)? };
    (health.count(Liveness::is_up) == PIECES && health.pieces.disks().all(is_trusted)).then_some(Form::Pieces)
}
