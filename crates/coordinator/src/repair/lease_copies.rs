//! Copying what is left of a lease whose seal waits for absent servers, so that one more failure can't lose it (S12).
//!
//! A copy decides nothing about where the lease ends. It only answers in place of a disk that is destroyed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use protocol::messages::chunkserver_control::{Adopt, CopyVerbatim, ExamineRest, LostFrame, MakeCopy, Rest};
use protocol::{Chunk, ChunkDigest, Handle, Holder, LeaseId, Refusal};
use rpc::CallError;
use runtime::Backoff;

use super::budget::Transfer;
use super::chunkserver_calls::CopyError;
use super::disk_status::Liveness;
use super::manager::{Demand, DemandKind};
use super::priority::Redundancy;
use super::{chunkserver_calls, driver, long_calls, propose};
use crate::catalog::{DiskNumber, Housekeeping, LEASE_COPIES_MAX, LeaseCopy, Stage};
use crate::service::Leader;

const VERBATIM_COPY_ATTEMPTS: usize = 3;
/// When a copy that was cut short, or has a bad frame, is made again. Its source may have been out of reach, or may never
/// give the rest.
const REDO_BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_secs(3600));

/// Each lease has a task of its own, so a slow copy holds up none from another disk.
pub async fn copy_loop(leader: Arc<Leader>) {
    let mut started = BTreeSet::new();
    loop {
        runtime::sleep(leader.config.repair.retry_interval / 2).await;
        let skipped: BTreeSet<_> = leader.read(|catalog| {
            let skipped = catalog.unsealed_leases().filter(|grant| grant.stage == Stage::Skipped);
            skipped.map(|grant| grant.lease.id).collect()
        });
        for lease in skipped.difference(&started) {
            leader.spawn(keep_copied(leader.clone(), *lease));
        }
        started = skipped;
    }
}

async fn keep_copied(leader: Arc<Leader>, lease: LeaseId) {
    let (mut cut_short_count, mut redo_at) = (0, runtime::now());
    let (mut last_routes, mut mend_count, mut mend_at) = (Vec::new(), 0, runtime::now());
    while leader.read(|catalog| catalog.lease(lease).is_some()) {
        let turn = wait_for_turn(&leader, lease).await;
        let copy = copy_lease(&leader, lease, runtime::now() >= redo_at).await;
        let routes = mending_routes(&leader, lease);
        if routes.iter().any(|route| !last_routes.contains(route)) {
            // A copy that has only just been made has what its source could give.
            let delay = if copy.is_some() { REDO_BACKOFF.delay(0) } else { Duration::ZERO };
            (mend_count, mend_at) = (0, runtime::now() + delay);
        }
        if runtime::now() >= mend_at {
            for (source, target) in &routes {
                mend_copy(&leader, lease, *source, *target).await;
            }
            mend_at = runtime::now() + REDO_BACKOFF.delay(mend_count);
            mend_count += 1;
        }
        last_routes = routes;
        drop(turn);
        if copy.is_some_and(|copy| copy.is_cut_short) {
            redo_at = runtime::now() + REDO_BACKOFF.delay(cut_short_count);
            cut_short_count += 1;
        }
        runtime::sleep(leader.config.repair.retry_interval / 2).await;
    }
    // A mending may have outlasted the seal, and left replicas that nothing lists.
    last_routes.into_iter().for_each(|(_, target)| leader.repair.audits.lock().request_audit(target));
}

/// Waits for a turn at one of the lease's disks that are up, if there is any. The copy is planned only then, since the wait
/// may be long.
async fn wait_for_turn(leader: &Leader, lease: LeaseId) -> Option<driver::Turn<'_>> {
    let (disks, chunk_size) =
        leader.read(|catalog| Some((catalog.lease(lease)?.disks, catalog.chunk_size())))?;
    let sources = disks.into_iter().filter(|disk| leader.registry.read().is_up(*disk)).collect();
    let demand = Demand { sources, bytes: chunk_size.bytes().into(), kind: DemandKind::UnsealedLease };
    driver::wait_for_turn(leader, &demand).await
}

/// Whether disks in these states need another copy, and if so whether it is urgent. As for a recorded chunk, a last copy
/// gets no grace period. A lease whose disks are all up or destroyed isn't waiting for any of them.
fn needs_copy(replicas: [Liveness; 3], copies: &[Liveness]) -> Option<bool> {
    let count = |wanted| replicas.iter().chain(copies).filter(|it| **it == wanted).count();
    let is_waiting = replicas.iter().any(|it| matches!(it, Liveness::InGrace | Liveness::Lost));
    let is_last = Redundancy::REPLICAS.is_urgent(count(Liveness::Up));
    let is_short = count(Liveness::Up) + count(Liveness::InGrace) < 3;
    (is_waiting && count(Liveness::Unknown) == 0 && (is_last || is_short)).then_some(is_last)
}

/// Makes one more copy of what a lease's replicas have verified, and of what follows a bad frame there, if it needs one.
/// Gives the copy as the catalog then lists it.
async fn copy_lease(leader: &Arc<Leader>, lease: LeaseId, redoes_cut_short: bool) -> Option<LeaseCopy> {
    let chunks = leader.leases.manager().verified_chunks(lease).to_vec();
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let (grant, last) = (catalog.lease(lease)?.clone(), chunks.last()?);
    let end = catalog.chunk_size().end_of(last.handle.index, &last.digest);
    let liveness = |disk: DiskNumber| status_table.status(disk).liveness;
    let mut sources = last.holders.iter().filter_map(|holder| catalog.disk_number(holder.disk));
    let source = sources.find(|disk| liveness(*disk).is_up())?;
    let source_holder = catalog.holder(source)?;
    let is_redone = |copy: &LeaseCopy| redoes_cut_short && copy.is_cut_short && copy.end == end;
    let (current, outdated): (Vec<LeaseCopy>, Vec<_>) =
        grant.copies.iter().partition(|copy| copy.end >= end && !is_redone(copy));
    let current: Vec<_> = current.iter().map(|copy| liveness(copy.disk)).collect();
    let is_urgent = needs_copy(grant.disks.map(liveness), &current)?;

    let accepts_copies = |disk| status_table.status(disk).accepts_copies;
    let mut taken: Vec<_> = grant.copies.iter().map(|copy| copy.disk).collect();
    taken.retain(|disk| liveness(*disk) != Liveness::Destroyed);
    let has_room = taken.len() < LEASE_COPIES_MAX;
    taken.extend(grant.disks);
    let place = || leader.registry.read().place_copy(&catalog, &taken, accepts_copies).filter(|_| has_room);
    let target = outdated.iter().map(|copy| copy.disk).find(|disk| accepts_copies(*disk)).or_else(place)?;
    let (holder, log_position) = (catalog.holder(target)?, catalog.log_position());
    drop(catalog);

    let (from, to) = (status_table.status(source).location, status_table.status(target).location);
    let transfer = Transfer { from, to: Some(to), urgent: is_urgent };
    let bytes = chunks.iter().map(|chunk| u64::from(chunk.digest.length)).sum();
    let (next, after) = place_after(last);
    let has_bad_frame = what_follows(leader, &source_holder, next, after).await? != Follows::Nothing;
    // A source that has nothing more can't make up for what another had.
    if let Some(copy) = outdated.iter().find(|copy| copy.disk == target && is_redone(copy))
        && !has_bad_frame
    {
        return Some(*copy);
    }
    leader.repair.wait_for_budget(leader, &transfer, bytes).await.then_some(())?;
    let mut is_cut_short = has_bad_frame;
    for _ in 0..VERBATIM_COPY_ATTEMPTS {
        is_cut_short = is_cut_short
            && copy_rest_verbatim(leader, &transfer, &source_holder, target, next).await.is_none();
    }
    // These come second, so that verified frames replace whatever a verbatim copy has in their place, from any source.
    for Chunk { handle, version, digest, holders, .. } in chunks {
        let adopt = Adopt {
            log_position,
            disk: holder.disk,
            handle,
            version,
            digest,
            preserves_longer: false,
            frame_key: None,
        };
        let request = MakeCopy {
            adopt,
            sources: holders,
            route: Vec::new(),
            spread_over: Duration::ZERO,
            is_urgent,
            is_prefix: !digest.padded,
        };
        let copied = chunkserver_calls::await_copy(leader, &holder.addr, target, &request).await;
        leader.repair.audits.lock().request_audit(target);
        // The source may have rotted since it verified the last chunk, of which the verbatim copy then has all that is left.
        let has_rotted = matches!(copied, Err(CopyError::NoSource)) && has_bad_frame && handle == next;
        (copied.is_ok() || has_rotted).then_some(())?;
    }
    runtime::cover("an unsealed lease is copied");
    let copy = LeaseCopy { disk: target, end, is_cut_short };
    propose(leader, Housekeeping::AddLeaseCopy { lease, copy }).await.ok().map(|_| copy)
}

/// The chunk that has the frame after `last`, and what precedes the frame there.
fn place_after(last: &Chunk) -> (Handle, ChunkDigest) {
    match last.digest.padded {
        true => (last.handle.lease.handle(last.handle.index + 1), ChunkDigest::default()),
        false => (last.handle, last.digest),
    }
}

/// Each of a lease's disks that is up, paired with each of its copies that takes writes, while the seal waits for another.
fn mending_routes(leader: &Leader, lease: LeaseId) -> Vec<(DiskNumber, DiskNumber)> {
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let status = |disk| status_table.status(disk);
    let is_awaited = |disk: &DiskNumber| matches!(status(*disk).liveness, Liveness::InGrace | Liveness::Lost);
    let Some(grant) = catalog.lease(lease).filter(|it| it.disks.iter().any(is_awaited)) else {
        return Vec::new();
    };
    let sources = grant.disks.into_iter().filter(|disk| status(*disk).liveness.is_up());
    let targets = || grant.copies.iter().map(|copy| copy.disk).filter(|disk| status(*disk).accepts_copies);
    sources.flat_map(|source| targets().map(move |target| (source, target))).collect()
}

/// Gives a copy the source's frames after a bad one on either disk, which no count of verified bytes shows it to lack.
/// A copy only gains by this, so the catalog needn't know.
async fn mend_copy(leader: &Leader, lease: LeaseId, source: DiskNumber, target: DiskNumber) -> Option<()> {
    let (next, after) = place_after(leader.leases.manager().verified_chunks(lease).last()?);
    let (catalog, status_table) = leader.repair.cached_disk_status(leader);
    let (source_holder, holder) = (catalog.holder(source)?, catalog.holder(target)?);
    drop(catalog);
    let ends_there = async |holder| what_follows(leader, holder, next, after).await == Some(Follows::Nothing);
    if ends_there(&holder).await && ends_there(&source_holder).await {
        return Some(());
    }
    let (from, to) = (status_table.status(source).location, status_table.status(target).location);
    copy_rest_verbatim(leader, &Transfer { from, to: Some(to), urgent: false }, &source_holder, target, next)
        .await
}

/// Copies the source's replicas from `handle` on as they are. `None` unless the target then has all that the source has.
async fn copy_rest_verbatim(
    leader: &Leader,
    transfer: &Transfer,
    source: &Holder,
    target: DiskNumber,
    mut handle: Handle,
) -> Option<()> {
    let mut is_all = true;
    loop {
        let (holder, log_position) = leader.read(|it| Some((it.holder(target)?, it.log_position())))?;
        let request = CopyVerbatim { log_position, disk: holder.disk, handle, source: source.clone() };
        let length = chunkserver_calls::call(leader, &holder.addr, target, &request).await;
        let copied = ChunkDigest { length: length.ok()?, ..ChunkDigest::default() };
        // A part of the source's log that can't be read may hide more.
        let follows = what_follows(leader, source, handle, copied).await;
        is_all &= matches!(follows, Some(Follows::Nothing | Follows::LaterChunk));
        if copied.length == 0 && follows != Some(Follows::LaterChunk) {
            return is_all.then_some(());
        }
        runtime::cover("a damaged replica of an unsealed lease is copied as it is");
        leader.repair.wait_for_budget(leader, transfer, copied.length.into()).await;
        handle.index = handle.index + 1;
    }
}

/// What a holder has after some of a chunk's bytes.
#[derive(PartialEq, Eq)]
enum Follows {
    Nothing,
    /// A frame that is rotten or can't be read.
    BadFrame,
    /// No more of this chunk, but some of the lease.
    LaterChunk,
}

/// `None` if the holder doesn't say, or has good frames there.
async fn what_follows(
    leader: &Leader,
    holder: &Holder,
    handle: Handle,
    after: ChunkDigest,
) -> Option<Follows> {
    let frame_key = leader.read(|catalog| catalog.frame_key())?;
    let request = ExamineRest { disk: holder.disk, handle, after, at_most: u32::MAX, frame_key };
    match long_calls::call(leader.repair.connections.get(&holder.addr), &request).await {
        Ok(Rest::Verified(verified)) => (verified == after).then_some(Follows::Nothing),
        Ok(Rest::Lost(LostFrame::MISSING_END)) => Some(Follows::LaterChunk),
        Ok(Rest::Lost(_) | Rest::Erased) | Err(CallError::Refused(Refusal::DiskFailed(_))) => {
            Some(Follows::BadFrame)
        }
        Err(_) => None,
    }
}
