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
/// `at_most` long. `None` while that can't be known.
pub async fn combined_prefix(
    leader: &Leader,
    handle: Handle,
    disks: &[DiskNumber],
    mut prefix: ChunkDigest,
    at_most: u32,
) -> Option<ChunkDigest> {
    while !disks.is_empty() && !prefix.padded {
        let ask = async |disk: &DiskNumber| {
            let Some(holder) = leader.read(|catalog| catalog.holder(*disk)) else {
                return Continuation::Unknown;
            };
            let request = ExamineRest { disk: holder.disk, handle, after: prefix, at_most };
            match leader.leases.fences.call(&holder.addr, &request, EXAMINE_TIMEOUT).await {
                Ok(verified) => Continuation::Verified(verified),
                Err(CallError::Refused(Refusal::Incomplete)) => Continuation::Lost,
                Err(_) => Continuation::Unknown,
            }
        };
        let longer = seal::extend(prefix, &join_all(disks.iter().map(ask)).await)?;
        if longer == prefix {
            break;
        }
        runtime::cover("a chunk is merged from rotten replicas");
        prefix = longer;
    }
    Some(prefix)
}
