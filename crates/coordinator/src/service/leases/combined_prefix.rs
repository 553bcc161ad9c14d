//! Finding how much of a chunk its replicas hold between them, when each is rotten or unreadable somewhere (S10, S13).

use std::time::Duration;

use futures::future::join_all;
use protocol::messages::chunkserver_control::ExamineRest;
use protocol::{ChunkDigest, Handle, LeaseId, Refusal};
use rpc::CallError;

use crate::catalog::DiskNumber;
use crate::lease::seal::{self, Continuation, SealInput};
use crate::service::Leader;

const EXAMINE_TIMEOUT: Duration = Duration::from_secs(10);

/// Each of a lease's open chunks, as far as `disks` hold it between them. `None` while that can't be known.
pub async fn merge_chunks(
    leader: &Leader,
    lease: LeaseId,
    mut input: SealInput,
    disks: &[DiskNumber],
) -> Option<Vec<ChunkDigest>> {
    while input.merged.last().is_none_or(|chunk| chunk.padded)
        && let Some(prefix) = input.longest_of(input.merged.len())
    {
        let handle = lease.handle(input.index(input.merged.len()));
        input.merged.push(combined_prefix(leader, handle, disks, prefix, u32::MAX).await?);
    }
    Some(input.merged)
}

/// Extends a verified prefix through whichever of `disks` has the next frame, until none has, or it is
/// `at_most` long. `None` while that can't be known. If a frame can't be read, it is noted for the alarm.
pub async fn combined_prefix(
    leader: &Leader,
    handle: Handle,
    disks: &[DiskNumber],
    mut prefix: ChunkDigest,
    at_most: u32,
) -> Option<ChunkDigest> {
    while !disks.is_empty() && !prefix.padded {
        let ask = async |disk: &DiskNumber| {
            let holder = leader.read(|catalog| catalog.holder(*disk))?;
            let request = ExamineRest { disk: holder.disk, handle, after: prefix, at_most };
            Some(leader.leases.fences.call(&holder.addr, &request, EXAMINE_TIMEOUT).await)
        };
        let replies = join_all(disks.iter().map(ask)).await;
        let continuation = |reply: &Option<_>| match reply {
            Some(Ok(verified)) => Continuation::Verified(*verified),
            Some(Err(_)) | None => Continuation::Unknown,
        };
        let Some(longer) = seal::extend(prefix, &replies.iter().map(continuation).collect::<Vec<_>>()) else {
            let unreadable = disks.iter().zip(&replies).filter_map(|(disk, reply)| {
                matches!(reply, Some(Err(CallError::Refused(Refusal::DiskFailed(_))))).then_some(*disk)
            });
            leader.repair.unreadable_frames.lock().note(handle, prefix, unreadable.collect());
            return None;
        };
        if longer == prefix {
            break;
        }
        runtime::cover("a chunk is merged from rotten replicas");
        prefix = longer;
    }
    leader.repair.unreadable_frames.lock().forget(handle);
    Some(prefix)
}
