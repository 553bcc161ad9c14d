//! Putting right the differences that an audit finds between a disk and the table.
//!
//! A listing is out of date as soon as it is made, so it deletes nothing by itself: the catalog decides that
//! (S20). It can get a holder struck off wrongly, but every strike is followed by another audit, which would
//! find the replica and enlist it again.

use std::sync::Arc;

use protocol::Handle;
use protocol::inventory::Item;

use super::budget::Flow;
use super::errands::{self, Plea};
use super::fleet::{Fleet, Standing};
use super::need::Condition;
use super::propose;
use crate::catalog::{Catalog, DiskNumber, Housekeeping, Replica, Revision, Row};
use crate::service::Leader;

/// A disk is told to delete at most this much at once.
const SURPLUS_STEP_BYTES: u32 = 256 << 20;
/// Deleting this many bytes takes as much of the budget as copying one.
const DELETIONS_PER_COPY: u64 = 3;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Differences {
    /// As the table has them. The disk has nothing under these handles.
    pub missing: Vec<Item>,
    /// As the disk has them. The table counts on these, but at another version or length.
    pub mismatched: Vec<Item>,
    /// As the disk has them. The table doesn't count on these.
    pub strays: Vec<Item>,
}

/// Stops counting on what the disk lacks. Returns whether there was nothing to do.
pub async fn strike_missing(leader: &Arc<Leader>, disk: DiskNumber, missing: &[Item]) -> Result<bool, ()> {
    let mut is_clean = true;
    for batch in missing.chunks(leader.config.repair.chunks_per_entry as usize) {
        let mut strikes = Vec::new();
        leader.read(|catalog| {
            for &Item { handle, version, .. } in batch {
                if matches!(catalog.judge(disk, handle), Replica::Counted(row) if row.version == version) {
                    strikes.push(Revision::Strike { handle, version, disk });
                }
            }
        });
        if !strikes.is_empty() {
            runtime::cover("a disk lacks replicas that it was counted on for");
            is_clean = false;
            propose(leader, Housekeeping::Revise(strikes)).await.map_err(drop)?;
        }
    }
    Ok(is_clean)
}

/// Puts each to use, or has it struck off or collected. Returns whether none is left to come back to.
pub async fn settle_strays(leader: &Arc<Leader>, disk: DiskNumber, strays: &[Item]) -> bool {
    let incarnation = || leader.read(|catalog| catalog.incarnation_of(disk));
    let (audited, mut is_clean) = (incarnation(), true);
    for batch in strays.chunks(leader.config.repair.chunks_per_entry as usize) {
        let mut unwanted = Vec::new();
        for stray in batch {
            if incarnation() != audited || !leader.registry.read().is_up(disk) {
                return false;
            }
            match consider(leader, disk, stray).await {
                Stray::Settled => {}
                Stray::Unsettled => is_clean = false,
                Stray::Unwanted => unwanted.push(stray.handle),
            }
        }
        let per_step = SURPLUS_STEP_BYTES / leader.read(Catalog::chunk_size).bytes();
        for step in unwanted.chunks(per_step.max(1) as usize) {
            yield_to_appends(leader, disk, step).await;
            is_clean &= collect(leader, disk, step).await;
        }
    }
    is_clean
}

/// Freeing blocks holds up a disk's syncs, and a server that returns after a repair has all of its own to free.
async fn yield_to_appends(leader: &Leader, disk: DiskNumber, unwanted: &[Handle]) {
    let (catalog, fleet) = leader.repair.glance(leader);
    let surplus_bytes = |handle: &Handle| match catalog.judge(disk, *handle) {
        Replica::Spare(row) if can_go(leader, &catalog, &fleet, disk, *handle) => row.digest().length.into(),
        _ => 0,
    };
    let bytes: u64 = unwanted.iter().map(surplus_bytes).sum();
    drop(catalog);
    // A full cluster has no appends, so this never keeps it full.
    if bytes > 0 && leader.repair.budget.lock().yielded_to().is_some() {
        let flow = Flow { from: fleet.site(disk).place, to: None, vital: false };
        leader.repair.wait_for_budget(leader, &flow, bytes / DELETIONS_PER_COPY).await;
    }
}

enum Stray {
    Settled,
    Unsettled,
    Unwanted,
}

async fn consider(leader: &Arc<Leader>, disk: DiskNumber, stray: &Item) -> Stray {
    let handle = stray.handle;
    let (replica, is_provisional) = leader.read(|it| (it.judge(disk, handle), it.is_provisional(handle)));
    match replica {
        // An audit follows the end of each provisional seal, and of each lease that a disk was audited in.
        _ if is_provisional => Stray::Settled,
        Replica::Undecided => Stray::Settled,
        Replica::Dead | Replica::Unknown => Stray::Unwanted,
        Replica::Counted(row) if (row.version, row.digest().length) == (stray.version, stray.length) => {
            Stray::Settled
        }
        _ if leader.repair.work.lock().is_copying(handle) => Stray::Unsettled,
        Replica::Counted(row) => question_holder(leader, disk, handle, &row).await,
        Replica::Spare(row) if stray.length < row.digest().length => Stray::Unwanted,
        Replica::Spare(row) => offer_spare(leader, disk, handle, &row).await,
    }
}

/// The listing may be older than the table's row, so only the disk's own answer counts.
async fn question_holder(leader: &Arc<Leader>, disk: DiskNumber, handle: Handle, row: &Row) -> Stray {
    let version = row.version;
    let Some(plea) = leader.read(|catalog| Plea::new(catalog, handle, version, disk)) else {
        return Stray::Unsettled;
    };
    match plea.adopt(leader).await {
        Some(true) => return Stray::Settled,
        Some(false) => {
            runtime::cover("a holder came back with an old replica");
            let _ =
                propose(leader, Housekeeping::Revise(vec![Revision::Strike { handle, version, disk }])).await;
        }
        None => {}
    }
    Stray::Unsettled
}

/// Verifying a spare costs one read, where a copy would cost a read, a transfer and a write.
async fn offer_spare(leader: &Arc<Leader>, disk: DiskNumber, handle: Handle, row: &Row) -> Stray {
    let (_, fleet) = leader.repair.glance(leader);
    let condition = Condition { fleet: &fleet, handle, holders: row.holders };
    let neighbour =
        condition.without(None).find(|it| fleet.site(*it).place.server == fleet.site(disk).place.server);
    let instead_of = neighbour.or(condition.outgoing());
    if !condition.has_use_for(disk, instead_of) {
        return Stray::Unwanted;
    }
    if condition.standings()[1].is_up() {
        // It stands in for a copy, so it may grow into the slack as one would.
        let flow = Flow { from: fleet.site(disk).place, to: Some(fleet.site(disk).place), vital: false };
        if !leader.repair.wait_for_budget(leader, &flow, row.digest().length.into()).await {
            return Stray::Unsettled;
        }
    }
    let plea = leader.read(|catalog| Plea::new(catalog, handle, row.version, disk));
    let Some(plea) = plea else { return Stray::Unsettled };
    match plea.adopt(leader).await {
        Some(true)
            if propose(leader, Housekeeping::Revise(vec![plea.enlisting(instead_of)])).await.is_ok() =>
        {
            runtime::cover("a spare replica was put to use");
            leader.repair.totals.lock().adopted += 1;
            instead_of.inspect(|replaced| leader.repair.audits.lock().recheck(*replaced));
            Stray::Settled
        }
        Some(false) => Stray::Unwanted,
        _ => Stray::Unsettled,
    }
}

/// Has a disk discard those of these replicas that can safely go. Returns whether that was all of them.
pub async fn collect(leader: &Arc<Leader>, disk: DiskNumber, unwanted: &[Handle]) -> bool {
    if unwanted.is_empty() {
        return true;
    }
    let (catalog, fleet) = leader.repair.glance(leader);
    let can_go = |handle: &Handle| {
        fleet.site(disk).standing.is_up() && can_go(leader, &catalog, &fleet, disk, *handle)
    };
    let handles: Vec<_> = unwanted.iter().copied().filter(can_go).collect();
    drop(catalog);
    let is_all = handles.len() == unwanted.len();
    let is_done = !handles.is_empty()
        && errands::discard(leader, Housekeeping::Condemn { disk, handles }).await.is_ok();
    if !(is_all && is_done) {
        leader.repair.audits.lock().recheck(disk);
    }
    is_all && is_done
}

/// The catalog asks for three holders. This asks more: that they are up, aren't known to be damaged, and have been
/// audited since they last started, and so aren't old images.
fn can_go(leader: &Leader, catalog: &Catalog, fleet: &Fleet, disk: DiskNumber, handle: Handle) -> bool {
    match catalog.judge(disk, handle) {
        Replica::Dead | Replica::Unknown => true,
        Replica::Undecided | Replica::Counted(_) => false,
        Replica::Spare(row) => {
            let audits = leader.repair.audits.lock();
            Condition { fleet, handle, holders: row.holders }.standings()[2] <= Standing::Draining
                && row.holders.iter().all(|holder| audits.is_trusted(holder, catalog.incarnation_of(holder)))
        }
    }
}
