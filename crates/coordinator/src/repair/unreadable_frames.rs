//! The frames that seals are waiting for because no disk can read them, and an operator's giving up on one (S10).

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::messages::chunkserver_control::SetAside;
use protocol::messages::housekeeping::{GIVE_UP_WAIT_MAX, GiveUp, UnreadableFrame};
use protocol::{ChunkDigest, Handle, Offset, Refusal};

use super::chunkserver_calls;
use crate::catalog::{Catalog, DiskNumber};
use crate::service::Leader;

const LISTED_MAX: usize = 1000;

/// For each chunk, the prefix that its replicas hold between them, and the disks that can't read what follows. It is
/// only in memory: a new leader asks the disks again.
#[derive(Default)]
pub struct UnreadableFrames(BTreeMap<Handle, (ChunkDigest, Vec<DiskNumber>)>);

impl UnreadableFrames {
    pub fn note(&mut self, handle: Handle, prefix: ChunkDigest, disks: Vec<DiskNumber>) {
        if disks.is_empty() {
            return self.forget(handle);
        }
        runtime::cover("a seal waits for a frame that can't be read");
        let found = (prefix, disks);
        if self.0.insert(handle, found.clone()) != Some(found) {
            tracing::error!(%handle, position = prefix.length, "a seal waits for a frame that no disk can read");
        }
    }

    pub fn forget(&mut self, handle: Handle) {
        self.0.remove(&handle);
    }

    /// Also forgets the chunks that have since been sealed or trimmed.
    pub fn list(&mut self, catalog: &Catalog) -> Vec<UnreadableFrame> {
        self.0.retain(|handle, _| commit_mark(catalog, *handle).is_some());
        let frames = self.0.iter().flat_map(|(handle, (prefix, disks))| {
            disks.iter().filter_map(|disk| describe(catalog, *handle, prefix, *disk))
        });
        frames.take(LISTED_MAX).collect()
    }
}

/// The commit mark that a chunk's seal must reach. `None` once that seal is final.
fn commit_mark(catalog: &Catalog, handle: Handle) -> Option<Offset> {
    let unsealed = catalog.lease(handle.lease).map(|grant| grant.commit);
    unsealed.or_else(|| Some(catalog.provisional(handle.lease)?.commit))
}

fn describe(
    catalog: &Catalog,
    handle: Handle,
    prefix: &ChunkDigest,
    disk: DiskNumber,
) -> Option<UnreadableFrame> {
    let (holder, offset) = (catalog.holder(disk)?, catalog.chunk_size().end_of(handle.index, prefix));
    Some(UnreadableFrame {
        path: catalog.path_of(handle.lease.file),
        handle,
        offset,
        addr: holder.addr,
        disk: holder.disk,
        is_committed: offset < commit_mark(catalog, handle)?,
    })
}

pub async fn give_up(leader: Arc<Leader>, GiveUp { handle, disk }: GiveUp) -> Result<(), Refusal> {
    leader.confirm().await?;
    let (after, disks) = leader.repair.unreadable_frames.lock().0.get(&handle).cloned().unwrap_or_default();
    let awaited = leader.read(|catalog| {
        let number = disks.into_iter().find(|number| catalog.disk(*number).id == disk)?;
        Some((number, describe(catalog, handle, &after, number)?, catalog.log_position()))
    });
    let Some((number, frame, log_position)) = awaited else {
        return Err(Refusal::Invalid(format!(
            "no seal is waiting for an unreadable frame of chunk {handle} on disk {disk}; see `repair status`"
        )));
    };
    if frame.is_committed {
        return Err(Refusal::Invalid(format!(
            "the frame at offset {} of {} was acknowledged, so no seal may end before it; mend disk {disk}, or see \
             TallyfsLeaseUnsealed in docs/guide/operations.md",
            frame.offset, frame.path
        )));
    }
    tracing::warn!(%handle, file = frame.path, offset = %frame.offset, %disk, "an operator gives up on a replica");
    let request = SetAside { log_position, disk, handle, after };
    let reply = chunkserver_calls::call(&leader, &frame.addr, number, &request, GIVE_UP_WAIT_MAX / 2).await;
    reply.map_err(|error| {
        Refusal::Unavailable(format!("{} hasn't set its replica aside: {error}", frame.addr))
    })
}
