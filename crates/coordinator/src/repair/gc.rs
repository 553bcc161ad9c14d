//! Garbage collection: discarding orphan and excess replicas, once that is safe (S20).

use std::sync::Arc;

use protocol::Handle;

use super::budget::Transfer;
use super::disk_status::{DiskStatusTable, Liveness};
use super::priority::ChunkHealth;
use super::{chunkserver_calls, long_calls, propose, reopen};
use crate::catalog::{Catalog, DiskNumber, Housekeeping, ReplicaState};
use crate::service::Leader;

/// A disk is told to delete at most this much at once.
pub const DISCARD_BATCH_BYTES: u32 = 256 << 20;
/// Deleting this many bytes takes as much of the budget as copying one.
const DELETIONS_PER_COPY: u64 = 3;

/// Charges deletions to the budget while the disk takes appends. Freeing blocks holds up its syncs in a way that its
/// queue can't see, and a server that returns after its chunks were re-replicated has all its replicas to delete.
pub async fn throttle_discards(leader: &Leader, disk: DiskNumber, unwanted: &[Handle]) {
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let excess_bytes = |handle: &Handle| match catalog.classify_replica(disk, *handle) {
        ReplicaState::Excess(row) if can_discard(leader, &catalog, &status_table, disk, *handle) => {
            row.digest().length.into()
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

/// Has a disk discard those of these replicas that can safely go. Returns whether that was all of them.
pub async fn discard_replicas(leader: &Arc<Leader>, disk: DiskNumber, unwanted: &[Handle]) -> bool {
    if unwanted.is_empty() {
        return true;
    }
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let can_discard = |handle: &Handle| {
        status_table.status(disk).liveness.is_up()
            && can_discard(leader, &catalog, &status_table, disk, *handle)
    };
    let discardable: Vec<_> = unwanted.iter().copied().filter(can_discard).collect();
    drop(catalog);
    let mut handles = Vec::new();
    for handle in discardable {
        if reopen::check_seal(leader, disk, handle).await.is_ok() {
            handles.push(handle);
        }
    }
    let is_all = handles.len() == unwanted.len();
    let mut is_done = false;
    if !handles.is_empty()
        && let Ok(answer) = propose(leader, Housekeeping::InvalidateReplicas { disk, handles }).await
    {
        // Only this disk's audit waits for it.
        chunkserver_calls::send_discards(leader, answer, long_calls::CALL_TIMEOUT).await;
        is_done = true;
    }
    if !(is_all && is_done) {
        leader.repair.audits.lock().request_audit(disk);
    }
    is_all && is_done
}

/// Whether a replica can be discarded. For an excess one the catalog requires three holders. This also requires that
/// they are up, aren't known to be damaged, and have been audited since they last started, and so aren't old disk
/// images.
pub fn can_discard(
    leader: &Leader,
    catalog: &Catalog,
    status_table: &DiskStatusTable,
    disk: DiskNumber,
    handle: Handle,
) -> bool {
    match catalog.classify_replica(disk, handle) {
        ReplicaState::Deleted | ReplicaState::Unknown => true,
        ReplicaState::Undecided | ReplicaState::Counted(_) => false,
        ReplicaState::Excess(row) => {
            // Rot seldom comes alone, and the other holders may have yet to report theirs.
            if row.holders.iter().any(|holder| leader.registry.read().is_newly_mended(holder, handle)) {
                return false;
            }
            let audits = leader.repair.audits.lock();
            ChunkHealth { status_table, handle, holders: row.holders }.holder_liveness()[2]
                <= Liveness::Draining
                && row.holders.iter().all(|holder| audits.is_verified(holder, catalog.incarnation_of(holder)))
        }
    }
}
