//! The frames that seals are waiting for because they are rotten or no disk can read them, and an operator's giving up on one (S10).

use std::collections::BTreeMap;
use std::sync::Arc;

use protocol::messages::chunkserver_control::SetAside;
use protocol::messages::housekeeping::{GiveUp, UnreadableFrame};
use protocol::{ChunkDigest, Handle, Refusal};

use super::chunkserver_calls;
use crate::catalog::{Catalog, Command, DiskNumber};
use crate::service::Leader;

const LISTED_MAX: usize = 1000;

/// What each chunk's seal is waiting for. It is only in memory: a new leader asks the disks again.
#[derive(Default)]
pub struct UnreadableFrames(BTreeMap<Handle, Awaited>);

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Awaited {
    /// What the replicas hold between them.
    pub prefix: ChunkDigest,
    /// The disks that can't read the next frame, or one on which it is rotten.
    pub disks: Vec<DiskNumber>,
    pub is_rotten: bool,
    /// The disks that have a copy of the lease, and so perhaps the frame, but that didn't say.
    pub silent_copies: Vec<DiskNumber>,
}

impl UnreadableFrames {
    pub fn note(&mut self, handle: Handle, found: Awaited) {
        if found.disks.is_empty() {
            return self.forget(handle);
        }
        runtime::cover("a seal waits for a frame that can't be read");
        let position = found.prefix.length;
        if self.0.insert(handle, found.clone()) != Some(found) {
            tracing::error!(%handle, position, "a seal waits for a frame that no disk can read");
        }
    }

    pub fn forget(&mut self, handle: Handle) {
        self.0.remove(&handle);
    }

    /// Forgets a chunk, and the later ones of its lease.
    pub fn forget_from(&mut self, first: Handle) {
        self.0.retain(|handle, _| handle.lease != first.lease || handle.index < first.index);
    }

    pub fn is_awaited(&self, handle: Handle) -> bool {
        self.0.contains_key(&handle)
    }

    /// Also forgets the chunks that have since been sealed or trimmed.
    pub fn list(&mut self, catalog: &Catalog) -> Vec<UnreadableFrame> {
        self.0.retain(|handle, awaited| catalog.is_committed_after(*handle, &awaited.prefix).is_some());
        let frames = self.0.iter().flat_map(|(handle, awaited)| {
            awaited.disks.iter().filter_map(|disk| describe(catalog, *handle, awaited, *disk))
        });
        frames.take(LISTED_MAX).collect()
    }
}

fn describe(
    catalog: &Catalog,
    handle: Handle,
    Awaited { prefix, is_rotten, .. }: &Awaited,
    disk: DiskNumber,
) -> Option<UnreadableFrame> {
    let (holder, offset) = (catalog.holder(disk)?, catalog.chunk_size().end_of(handle.index, prefix));
    Some(UnreadableFrame {
        path: catalog.path_of(handle.lease.file),
        handle,
        offset,
        addr: holder.addr,
        disk: holder.disk,
        is_committed: catalog.is_committed_after(handle, prefix)?,
        is_rotten: *is_rotten,
    })
}

pub async fn give_up(leader: Arc<Leader>, request: GiveUp) -> Result<(), Refusal> {
    let GiveUp { handle, disk, offset, even_if_acknowledged } = request;
    leader.confirm().await?;
    let found = leader.repair.unreadable_frames.lock().0.get(&handle).cloned().unwrap_or_default();
    let awaited = leader.read(|catalog| {
        let number = found.disks.iter().copied().find(|number| catalog.disk(*number).id == disk)?;
        let frame = describe(catalog, handle, &found, number).filter(|frame| frame.offset == offset)?;
        Some((number, frame, catalog.log_position()))
    });
    let Some((number, frame, log_position)) = awaited else {
        return Err(Refusal::Invalid(format!(
            "no seal is waiting for an unreadable frame of chunk {handle} on disk {disk}; see `repair status`"
        )));
    };
    if let Some(copy) =
        leader.read(|catalog| found.silent_copies.iter().find_map(|disk| catalog.holder(*disk)))
    {
        return Err(Refusal::Invalid(format!(
            "{} has a copy of this chunk, which may have the frame, and has yet to answer for it; start or mend it, or \
             stop it and `server forget` its disk if that is destroyed",
            copy.addr
        )));
    }
    if frame.is_committed && !even_if_acknowledged {
        return Err(Refusal::Invalid(format!(
            "the frame at offset {} of {} was acknowledged, so its record would be lost; mend disk {disk}, or \
             add --acknowledged",
            frame.offset, frame.path
        )));
    }
    tracing::warn!(%handle, file = frame.path, offset = %frame.offset, %disk, "an operator gives up on a replica");
    leader.propose(Command::NoteLoss(handle.lease.file)).await?;
    let request = SetAside { log_position, disk, handle, after: found.prefix };
    let reply = chunkserver_calls::call(&leader, &frame.addr, number, &request).await;
    reply.map_err(|error| {
        Refusal::Unavailable(format!("{} hasn't set its replica aside: {error}", frame.addr))
    })
}
