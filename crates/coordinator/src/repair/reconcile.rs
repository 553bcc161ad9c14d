//! Putting right the differences that an audit finds between a disk and the table.
//!
//! A listing is out of date as soon as it is made, so it deletes nothing by itself: the catalog decides that
//! (S20). It can get a holder struck off wrongly, but every strike is followed by another audit, which would
//! find the replica and enlist it again.

use std::sync::Arc;

use protocol::Handle;
use protocol::inventory::Item;

use super::budget::Transfer;
use super::commands::AdoptRequest;
use super::priority::ChunkHealth;
use super::{gc, propose};
use crate::catalog::{Catalog, DiskNumber, HolderChange, Housekeeping, ReplicaState, Row};
use crate::service::Leader;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Differences {
    /// As the table has them. The disk has nothing under these handles.
    pub missing: Vec<Item>,
    /// As the disk has them. The table counts on these, but at another version or length.
    pub mismatched: Vec<Item>,
    /// As the disk has them. The table doesn't count on these.
    pub orphans: Vec<Item>,
}

/// Stops counting on what the disk lacks. Returns whether there was nothing to do.
pub async fn remove_missing_holders(
    leader: &Arc<Leader>,
    disk: DiskNumber,
    missing: &[Item],
) -> Result<bool, ()> {
    let mut is_clean = true;
    for batch in missing.chunks(leader.config.repair.chunks_per_entry as usize) {
        let mut removals = Vec::new();
        leader.read(|catalog| {
            for &Item { handle, version, .. } in batch {
                if matches!(catalog.classify_replica(disk, handle), ReplicaState::Counted(row) if row.version == version) {
                    removals.push(HolderChange::Remove { handle, version, disk });
                }
            }
        });
        if !removals.is_empty() {
            runtime::cover("a disk lacks replicas that it was counted on for");
            is_clean = false;
            propose(leader, Housekeeping::ChangeHolders(removals)).await.map_err(drop)?;
        }
    }
    Ok(is_clean)
}

/// Puts each to use, or has it struck off or collected. Returns whether none is left to come back to.
pub async fn resolve_replicas(leader: &Arc<Leader>, disk: DiskNumber, orphans: &[Item]) -> bool {
    let incarnation = || leader.read(|catalog| catalog.incarnation_of(disk));
    let (audited, mut is_clean) = (incarnation(), true);
    for batch in orphans.chunks(leader.config.repair.chunks_per_entry as usize) {
        let mut unwanted = Vec::new();
        for orphan in batch {
            if incarnation() != audited || !leader.registry.read().is_up(disk) {
                return false;
            }
            match resolve_replica(leader, disk, orphan).await {
                Resolution::Done => {}
                Resolution::RetryLater => is_clean = false,
                Resolution::Discard => unwanted.push(orphan.handle),
            }
        }
        let per_step = gc::DISCARD_BATCH_BYTES / leader.read(Catalog::chunk_size).bytes();
        for step in unwanted.chunks(per_step.max(1) as usize) {
            gc::throttle_discards(leader, disk, step).await;
            is_clean &= gc::discard_replicas(leader, disk, step).await;
        }
    }
    is_clean
}

enum Resolution {
    Done,
    RetryLater,
    Discard,
}

async fn resolve_replica(leader: &Arc<Leader>, disk: DiskNumber, orphan: &Item) -> Resolution {
    let handle = orphan.handle;
    let (replica, is_provisional) =
        leader.read(|it| (it.classify_replica(disk, handle), it.is_provisional(handle)));
    match replica {
        // An audit follows the end of each provisional seal, and of each lease that a disk was audited in.
        _ if is_provisional => Resolution::Done,
        ReplicaState::Undecided => Resolution::Done,
        ReplicaState::Deleted | ReplicaState::Unknown => Resolution::Discard,
        ReplicaState::Counted(row)
            if (row.version, row.digest().length) == (orphan.version, orphan.length) =>
        {
            Resolution::Done
        }
        _ if leader.repair.scheduler.lock().is_copying(handle) => Resolution::RetryLater,
        ReplicaState::Counted(row) => verify_holder(leader, disk, handle, &row).await,
        ReplicaState::Excess(row) if orphan.length < row.digest().length => Resolution::Discard,
        ReplicaState::Excess(row) => try_reuse_excess(leader, disk, handle, &row).await,
    }
}

/// The listing may be older than the table's row, so only the disk's own answer counts.
async fn verify_holder(leader: &Arc<Leader>, disk: DiskNumber, handle: Handle, row: &Row) -> Resolution {
    let version = row.version;
    let Some(request) = leader.read(|catalog| AdoptRequest::new(catalog, handle, version, disk)) else {
        return Resolution::RetryLater;
    };
    match request.send(leader).await {
        Some(true) => return Resolution::Done,
        Some(false) => {
            runtime::cover("a holder came back with an old replica");
            let _ = propose(
                leader,
                Housekeeping::ChangeHolders(vec![HolderChange::Remove { handle, version, disk }]),
            )
            .await;
        }
        None => {}
    }
    Resolution::RetryLater
}

/// Verifying a spare costs one read, where a copy would cost a read, a transfer and a write.
async fn try_reuse_excess(leader: &Arc<Leader>, disk: DiskNumber, handle: Handle, row: &Row) -> Resolution {
    let (_, snapshot) = leader.repair.cached_snapshot(leader);
    let health = ChunkHealth { snapshot: &snapshot, handle, holders: row.holders };
    let same_server = health
        .without(None)
        .find(|it| snapshot.status(*it).location.server == snapshot.status(disk).location.server);
    let replaces = same_server.or(health.holder_to_replace());
    if !health.is_improved_by(disk, replaces) {
        return Resolution::Discard;
    }
    if health.holder_liveness()[1].is_up() {
        // It stands in for a copy, so it may grow into the slack as one would.
        let transfer = Transfer {
            from: snapshot.status(disk).location,
            to: Some(snapshot.status(disk).location),
            urgent: false,
        };
        if !leader.repair.wait_for_budget(leader, &transfer, row.digest().length.into()).await {
            return Resolution::RetryLater;
        }
    }
    let request = leader.read(|catalog| AdoptRequest::new(catalog, handle, row.version, disk));
    let Some(request) = request else { return Resolution::RetryLater };
    match request.send(leader).await {
        Some(true)
            if propose(leader, Housekeeping::ChangeHolders(vec![request.to_add_holder(replaces)]))
                .await
                .is_ok() =>
        {
            runtime::cover("a spare replica was put to use");
            leader.repair.totals.lock().adopted += 1;
            replaces.inspect(|replaced| leader.repair.audits.lock().request_audit(*replaced));
            Resolution::Done
        }
        Some(false) => Resolution::Discard,
        _ => Resolution::RetryLater,
    }
}
