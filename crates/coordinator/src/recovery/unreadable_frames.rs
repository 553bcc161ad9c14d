//! The frames that seals are waiting for because no disk can give them or rule them out, and an operator's giving up on one (S10).

use std::collections::BTreeMap;

use protocol::messages::housekeeping::{GiveUp, UnreadableFrame};
use protocol::{ChunkDigest, Handle, Holder, LeaseId};

use super::denials::{self, Source};
use crate::catalog::{Catalog, DiskNumber};

const LISTED_MAX: usize = 1000;

/// What each chunk's seal is waiting for. It is only in memory: a new leader asks the disks again.
#[derive(Default)]
pub struct UnreadableFrames {
    awaited: BTreeMap<Handle, Awaited>,
    /// The late disks that can't read what they have after a seal, which would be reopened for it (S11).
    late: BTreeMap<(Handle, DiskNumber), Awaited>,
    /// The rotten frames that follow an awaited one in its chunk, by their positions.
    later: BTreeMap<Handle, BTreeMap<u32, LaterFrame>>,
}

struct LaterFrame {
    disk: DiskNumber,
    /// An operator's giving up on it. That has to wait for the walk, since the loss is recorded with the digest of what precedes it.
    agreement: Option<GiveUp>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct Awaited {
    /// What the replicas hold between them.
    pub prefix: ChunkDigest,
    /// The disks that can't read the next frame, or one on which it is rotten, or one old image.
    pub disks: Vec<DiskNumber>,
    pub cause: Cause,
    /// The disks that have a copy of the lease, and so perhaps the frame, but that didn't say.
    pub silent_copies: Vec<DiskNumber>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    ReadError,
    Rot,
    /// Only old images say that there is no such frame.
    OldImage,
}

/// A frame that an operator may give up on.
pub struct Expendable {
    pub frame: UnreadableFrame,
    pub disk: DiskNumber,
    /// The frames before it.
    pub prefix: ChunkDigest,
    /// The seal has been made without it already.
    pub is_late: bool,
}

/// Why an operator may not give up on a frame.
pub enum Objection {
    NotAwaited,
    /// This copy of the lease may have the frame.
    SilentCopy(Holder),
    /// It was acknowledged, and the operator hasn't agreed to that.
    Acknowledged(UnreadableFrame),
}

impl UnreadableFrames {
    pub fn note(&mut self, handle: Handle, found: Awaited) {
        if found.disks.is_empty() {
            return self.forget(handle);
        }
        runtime::cover("a seal waits for a frame that can't be read");
        let position = found.prefix.length;
        if self.awaited.insert(handle, found.clone()) != Some(found) {
            tracing::error!(%handle, position, "a seal waits for a frame that no disk can read");
        }
    }

    pub fn note_late(&mut self, handle: Handle, disk: DiskNumber, prefix: ChunkDigest) {
        let awaited =
            Awaited { prefix, disks: vec![disk], cause: Cause::ReadError, silent_copies: Vec::new() };
        self.late.insert((handle, disk), awaited);
    }

    pub fn note_later(&mut self, handle: Handle, found: Vec<(u32, DiskNumber)>) {
        let frames = self.later.entry(handle).or_default();
        frames.retain(|_, frame| frame.agreement.is_some());
        for (position, disk) in found {
            frames.entry(position).or_insert(LaterFrame { disk, agreement: None });
        }
        if frames.is_empty() {
            self.later.remove(&handle);
        }
    }

    pub fn awaited_prefix(&self, handle: Handle) -> Option<ChunkDigest> {
        self.awaited.get(&handle).map(|it| it.prefix)
    }

    /// Keeps an operator's giving up on a frame that the walk has yet to reach.
    pub fn agree_to_later(&mut self, catalog: &Catalog, request: &GiveUp) -> Result<(), Objection> {
        let mut frames = self.later.get_mut(&request.handle).into_iter().flatten();
        let named = frames.find_map(|(position, later)| {
            let frame = describe_later(catalog, request.handle, *position, later.disk)?;
            ((frame.disk, frame.offset) == (request.disk, request.offset)).then_some((frame, later))
        });
        let (frame, later) = named.ok_or(Objection::NotAwaited)?;
        if frame.is_committed && !request.even_if_acknowledged {
            return Err(Objection::Acknowledged(frame));
        }
        later.agreement = Some(request.clone());
        Ok(())
    }

    pub fn take_agreement(&mut self, handle: Handle, position: u32) -> Option<GiveUp> {
        self.later.get_mut(&handle)?.remove(&position)?.agreement
    }

    fn list_later(&self, catalog: &Catalog, handle: Handle, awaited: &Awaited) -> Vec<UnreadableFrame> {
        let frames = self.later.get(&handle).into_iter().flat_map(|it| it.range(awaited.prefix.length + 1..));
        let undecided = frames.filter(|(_, frame)| frame.agreement.is_none());
        undecided.filter_map(|(position, it)| describe_later(catalog, handle, *position, it.disk)).collect()
    }

    pub fn forget_late(&mut self, lease: LeaseId, disk: DiskNumber) {
        self.late.retain(|(handle, late), _| (handle.lease, *late) != (lease, disk));
    }

    /// Whether a lease may end in this chunk after `prefix`, since none of `disks` has more. If not, the next frame is awaited.
    pub fn check_end(
        &mut self,
        catalog: &Catalog,
        handle: Handle,
        prefix: ChunkDigest,
        disks: &[DiskNumber],
    ) -> bool {
        let source = |disk: &DiskNumber| catalog.source(handle.lease, *disk);
        let is_credible = denials::are_credible(disks.iter().map(source));
        // No operator can end a lease below its commit mark, and the lease's own alarm says so.
        let can_give_up = !is_credible && catalog.is_committed_after(handle, &prefix) == Some(false);
        let image = disks.iter().copied().find(|disk| can_give_up && source(disk) == Source::OldImage);
        self.awaited.retain(|later, _| later.lease != handle.lease || later.index <= handle.index);
        let disks = Vec::from_iter(image);
        self.note(handle, Awaited { prefix, disks, cause: Cause::OldImage, silent_copies: Vec::new() });
        is_credible
    }

    /// A walk has met no obstacle, and has ended after `prefix`. That leaves open whether the chunk may end there.
    pub fn handle_walk_end(&mut self, handle: Handle, prefix: ChunkDigest) {
        if self.awaited.get(&handle).is_some_and(|it| it.cause != Cause::OldImage || it.prefix != prefix) {
            self.forget(handle);
        }
    }

    pub fn forget(&mut self, handle: Handle) {
        self.awaited.remove(&handle);
    }

    /// Forgets a chunk, and the later ones of its lease.
    pub fn forget_from(&mut self, first: Handle) {
        self.awaited.retain(|handle, _| handle.lease != first.lease || handle.index < first.index);
    }

    pub fn is_awaited(&self, handle: Handle) -> bool {
        self.awaited.contains_key(&handle)
    }

    /// Also forgets the chunks that have since been sealed or trimmed.
    pub fn list(&mut self, catalog: &Catalog) -> Vec<UnreadableFrame> {
        self.awaited.retain(|handle, awaited| catalog.is_committed_after(*handle, &awaited.prefix).is_some());
        self.late.retain(|(handle, _), awaited| is_end_of_seal(catalog, *handle, awaited.prefix));
        self.later.retain(|handle, _| catalog.lease(handle.lease).is_some());
        let frames = self.awaited.iter().flat_map(|(handle, awaited)| {
            let first = awaited.disks.iter().filter_map(|disk| describe(catalog, *handle, awaited, *disk));
            first.chain(self.list_later(catalog, *handle, awaited))
        });
        let late = self.late.iter().filter(|((handle, _), _)| !self.awaited.contains_key(handle));
        let late = late.filter_map(|((handle, disk), awaited)| describe(catalog, *handle, awaited, *disk));
        frames.chain(late).take(LISTED_MAX).collect()
    }

    /// A copy that may have the frame which a seal is waiting for, and has yet to say.
    pub fn silent_copy(&self, catalog: &Catalog, handle: Handle) -> Option<Holder> {
        self.awaited.get(&handle)?.silent_copies.iter().find_map(|disk| catalog.holder(*disk))
    }

    pub fn judge_giving_up(&self, catalog: &Catalog, request: &GiveUp) -> Result<Expendable, Objection> {
        let late = || self.late.get(&(request.handle, catalog.disk_number(request.disk)?));
        let awaited = self.awaited.get(&request.handle).or_else(late).ok_or(Objection::NotAwaited)?;
        let disk = awaited.disks.iter().copied().find(|disk| catalog.disk(*disk).id == request.disk);
        let disk = disk.ok_or(Objection::NotAwaited)?;
        let frame = describe(catalog, request.handle, awaited, disk).filter(|it| it.offset == request.offset);
        let frame = frame.ok_or(Objection::NotAwaited)?;
        if let Some(copy) = self.silent_copy(catalog, request.handle) {
            return Err(Objection::SilentCopy(copy));
        }
        if frame.is_committed && !request.even_if_acknowledged {
            return Err(Objection::Acknowledged(frame));
        }
        Ok(Expendable { frame, disk, prefix: awaited.prefix, is_late: !self.is_awaited(request.handle) })
    }
}

fn is_end_of_seal(catalog: &Catalog, handle: Handle, prefix: ChunkDigest) -> bool {
    catalog.reopenable_end(handle.lease).is_some_and(|end| (end.index, end.digest) == (handle.index, prefix))
}

fn describe_later(
    catalog: &Catalog,
    handle: Handle,
    position: u32,
    disk: DiskNumber,
) -> Option<UnreadableFrame> {
    let prefix = ChunkDigest { length: position, ..ChunkDigest::default() };
    let awaited = Awaited { prefix, disks: vec![disk], cause: Cause::Rot, silent_copies: Vec::new() };
    describe(catalog, handle, &awaited, disk)
}

fn describe(
    catalog: &Catalog,
    handle: Handle,
    Awaited { prefix, cause, .. }: &Awaited,
    disk: DiskNumber,
) -> Option<UnreadableFrame> {
    let (holder, offset) = (catalog.holder(disk)?, catalog.chunk_size().end_of(handle.index, prefix));
    Some(UnreadableFrame {
        path: catalog.path_of(handle.lease.file),
        handle,
        offset,
        addr: holder.addr,
        disk: holder.disk,
        is_committed: catalog
            .is_committed_after(handle, prefix)
            .or(is_end_of_seal(catalog, handle, *prefix).then_some(false))?,
        is_rotten: *cause == Cause::Rot,
        is_past_old_image: (*cause == Cause::OldImage).into(),
    })
}
