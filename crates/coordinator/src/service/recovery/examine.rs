//! Asking disks what they have of a chunk, wherever a lost history may have moved it (S13, S19).

use futures::future::join_all;
use protocol::messages::chunkserver_control::Examine;
use protocol::{ChunkDigest, Handle};

use super::join::join_stray_pieces;
use crate::catalog::DiskNumber;
use crate::repair::chunkserver_calls;
use crate::service::Leader;

/// The disks other than `asked` that have some of a chunk, and the longest prefix that one of them verifies. `None` until
/// the search is over. Only the chunks of an abandoned lease can be on any.
pub async fn examine_strays(
    leader: &Leader,
    handle: Handle,
    asked: &[DiskNumber],
    at_most: u32,
) -> Option<(Vec<DiskNumber>, ChunkDigest)> {
    if !leader.read(|catalog| catalog.is_abandoned(handle.lease)) {
        return Some(Default::default());
    }
    // A server that joined in the lost history is unknown until it registers again.
    (leader.began.elapsed() >= leader.config.heartbeat_timeout).then_some(())?;
    leader.read(|catalog| {
        let (registry, mut strays) = (leader.registry.read(), leader.repair.strays.lock());
        strays.is_over(catalog, &registry, runtime::now()).then_some(())
    })?;
    join_stray_pieces(leader, handle, asked).await?;
    let mut disks = leader.read(|catalog| leader.repair.strays.lock().disks_with(catalog, handle));
    disks.retain(|disk| !asked.contains(disk));
    let verified = join_all(disks.iter().map(|disk| examine_replica(leader, *disk, handle, at_most))).await;
    let longest = verified.into_iter().flatten().max_by_key(|digest| digest.length);
    Some((disks, longest.unwrap_or_default()))
}

/// A disk's verified prefix of a chunk, if it answers. The lease is fenced there first (S13).
pub async fn examine_replica(
    leader: &Leader,
    disk: DiskNumber,
    handle: Handle,
    at_most: u32,
) -> Option<ChunkDigest> {
    let (holder, log_position) =
        leader.read(|catalog| Some((catalog.holder(disk)?, catalog.log_position())))?;
    let request = Examine { log_position, disk: holder.disk, handle, at_most };
    chunkserver_calls::call(leader, &holder.addr, disk, &request).await.ok()
}
