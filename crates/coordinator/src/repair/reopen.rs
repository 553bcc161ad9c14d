//! Reopening a seal from disks alone, when a disk turns up with frames beyond it (S11).
//!
//! Whatever can cut, replace or delete a replica asks here first: an adoption, a copy onto its disk, and a discard. If the
//! disk changes between that check and the request, the chunkserver still keeps the longer replica in quarantine.

use std::sync::Arc;

use protocol::Handle;
use protocol::level::Added;
use protocol::messages::chunkserver_control::ExamineLate;
use rpc::CallError;

use super::chunkserver_calls;
use crate::catalog::{Command, DiskNumber, Reopen};
use crate::service::Leader;

/// Succeeds if the disk has no good frame of this chunk that could be added to its seal. If it has, this reopens the seal,
/// and fails, since whatever the caller had planned for the replica is then out of date.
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
        Err(CallError::Refused(protocol::Refusal::DiskFailed(_))) => {
            leader.repair.unreadable_frames.lock().note_late(handle, disk, end.digest);
        }
        Err(_) => {}
    }
    let late = late?;
    if late.chunks.is_empty() {
        return Ok(());
    }
    let was_committed = late.was_committed;
    leader.propose(Command::Reopen(Added, Reopen { lease, end, disk, late })).await?;
    runtime::cover("a seal is reopened");
    tracing::warn!(%handle, server = %holder.addr, was_committed, "a seal was reopened for the frames of a late disk");
    Err(protocol::Refusal::Unavailable(format!("the seal of lease {lease} has just been reopened")).into())
}
