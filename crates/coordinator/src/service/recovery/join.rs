//! Giving a replica to a chunk that was unsealed in a restored catalog, and that the lost history went on to code (S19).
//!
//! A seal reads only replicas, and would otherwise end the lease before such a chunk.

use std::time::Duration;

use protocol::Handle;
use protocol::level::Added;
use protocol::messages::chunkserver_control::{Adopt, CopyState, MakeCopy};
use protocol::messages::coding::FetchFooter;

use crate::catalog::DiskNumber;
use crate::repair::chunkserver_calls::call;
use crate::service::Leader;

/// `None` if the chunk has enough pieces, and they have yet to be joined. The replica goes to none of the disks that have been
/// `asked`, since those have said already what they hold.
pub async fn join_stray_pieces(leader: &Leader, handle: Handle, asked: &[DiskNumber]) -> Option<()> {
    let strays = &leader.repair.strays;
    let mut pieces = leader.read(|catalog| strays.lock().pieces_to_join(catalog, handle));
    if pieces.is_empty() {
        return Some(());
    }
    pieces.retain(|(_, disk)| !asked.contains(disk) && leader.registry.read().is_up(*disk));
    let &(piece, target) = pieces.get(runtime::random_below(pieces.len() as u64) as usize)?;
    let (holder, log_position) = leader.read(|it| Some((it.holder(target)?, it.log_position())))?;

    let request = FetchFooter { added: Added, disk: holder.disk, piece };
    let chunk = call(leader, &holder.addr, target, &request).await.ok()?.chunk;
    strays.lock().note_coded(chunk);
    let located = leader.read(|catalog| strays.lock().locate_pieces(catalog, handle))?;
    let request = MakeCopy {
        adopt: Adopt {
            log_position,
            disk: holder.disk,
            handle,
            version: chunk.version,
            digest: chunk.digest,
            preserves_longer: false,
            frame_key: None,
        },
        sources: located.holders.into_iter().map(|(_, holder)| holder).collect(),
        route: Vec::new(),
        spread_over: Duration::ZERO,
        is_urgent: true,
        is_prefix: false,
    };
    loop {
        match call(leader, &holder.addr, target, &request).await.ok()? {
            CopyState::Done => break,
            CopyState::UnderWay => {}
            CopyState::SourcesLate { .. } => return None,
        }
    }
    runtime::cover("a restored lease's chunk is joined from its pieces");
    strays.lock().note_joined(handle, target);
    Some(())
}
