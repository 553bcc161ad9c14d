//! Examining a disk that may have frames beyond a seal from disks alone (S11).
//!
//! Whatever can cut, replace or delete a replica asks here first: an adoption, a copy onto its disk, and a discard. The
//! chunkserver then copies a longer replica to quarantine before it acts, whatever was found here.

use std::sync::Arc;

use protocol::level::{Added, Feature};
use protocol::messages::chunkserver_control::{ExamineLate, LateFrames};
use protocol::{Handle, LeaseId, Refusal};
use rpc::CallError;

use super::chunkserver_calls;
use crate::catalog::{Command, DiskNumber, Housekeeping, Reopen, SealEnd};
use crate::service::Leader;

/// Succeeds once the catalog knows of any good frames that the disk has beyond this chunk's seal. Below level 3 it reopens the
/// seal for them, and fails, since whatever the caller had planned for the replica is then out of date.
pub async fn check_seal(leader: &Arc<Leader>, disk: DiskNumber, handle: Handle) -> Result<(), CallError> {
    let lease = handle.lease;
    let Some((end, holder, frame_key)) = leader.read(|catalog| {
        let end = catalog.reopenable_end(lease).filter(|end| end.index <= handle.index)?;
        Some((end, catalog.holder(disk)?, catalog.frame_key()?))
    }) else {
        return Ok(());
    };
    let handle = lease.handle(end.index);
    let request = ExamineLate { disk: holder.disk, handle, sealed: end.digest, frame_key, added: Added };
    let late = chunkserver_calls::call(leader, &holder.addr, disk, &request).await;
    match late {
        Ok(_) => leader.repair.unreadable_frames.lock().forget_late(lease, disk),
        Err(CallError::Refused(Refusal::DiskFailed(_))) => {
            leader.repair.unreadable_frames.lock().note_late(handle, disk, end.digest);
        }
        Err(_) => {}
    }
    let late = late?;
    if late.chunks.is_empty() {
        return Ok(());
    }
    if leader.read(|catalog| catalog.has(Feature::FinalSeals)) {
        return Ok(note_late_frames(leader, lease, end, &late).await?);
    }
    let was_committed = late.was_committed;
    leader.propose(Command::Reopen(Added, Reopen { lease, end, disk, late })).await?;
    runtime::cover("a seal is reopened");
    tracing::warn!(%handle, server = %holder.addr, was_committed, "a seal was reopened for the frames of a late disk");
    Err(Refusal::Unavailable(format!("the seal of lease {lease} has just been reopened")).into())
}

/// Records how far the frames go, and then a loss if their tags prove one.
async fn note_late_frames(
    leader: &Arc<Leader>,
    lease: LeaseId,
    end: SealEnd,
    late: &LateFrames,
) -> Result<(), Refusal> {
    let size = leader.read(|catalog| catalog.chunk_size());
    let last = late.chunks.len() - 1;
    let until = size.end_of(end.index + last as u32, &late.chunks[last]);
    if leader.read(|catalog| catalog.disk_seal(lease).is_some_and(|seal| *seal.found_until < until)) {
        runtime::cover("a late disk has frames that its seal will never have");
        leader.propose(Command::Housekeeping(Housekeeping::NoteLateFrames(Added, lease, until))).await?;
    }
    // A tag proves the commit of the first record that the seal lacks.
    let mark = size.end_of(end.index, &end.digest) + 1;
    if late.was_committed && leader.read(|catalog| catalog.proves_new_loss(lease, mark)) {
        leader.propose(Command::NoteShortSeal(Added, lease, mark)).await?;
    }
    Ok(())
}
