//! Verifying a replica from the drive itself: for a seal (S10), for a check, and to find rot.

use std::sync::Arc;
use std::time::Duration;

use protocol::frame::BadFrame;
use protocol::{ChunkDigest, Handle};

use crate::StoreError;
use crate::disk::Disk;
use crate::log;
use crate::read::{Source, read};
use crate::state::{Access, Class, Damage, Stage, Verified};
use crate::verifier::Verifier;

/// How long a scan for a seal is reused. It is longer than a disk takes to read all its open chunks, since a seal may
/// wait for the last of them.
const SEAL_SCAN_LIFETIME: Duration = Duration::from_secs(600);

/// The good frames that a scan found, and what stopped them short, if anything did.
pub struct Scan {
    pub digest: ChunkDigest,
    pub fault: Option<BadFrame>,
    /// A read failed. That may pass, so there may be more good frames.
    pub read_error: Option<StoreError>,
}

impl Scan {
    pub fn unless_unreadable(mut self) -> Result<Self, StoreError> {
        self.read_error.take().map_or(Ok(self), Err)
    }
}

/// Verifies a replica from the end of `after` to `at_most`. A replica that isn't there has no frames.
pub async fn scan(
    disk: &Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    at_most: u32,
    class: Class,
    source: Source,
) -> Scan {
    let length = disk.state().replicas.get(handle).map_or(0, |replica| replica.length.min(at_most));
    let mut verifier = Verifier::new(handle, after);
    let (mut position, mut fault, mut read_error) = (after.length, None, None);
    while position < length && fault.is_none() && read_error.is_none() {
        if class == Class::Scrub {
            // Its share of the queue isn't enough of a limit, since a seal's scan leaves the queue after each piece.
            disk.until(|state| (state.seal_scan_count == 0).then_some(())).await;
        }
        let end = length.min(position.saturating_add(disk.config.piece_bytes()));
        let read = read(disk, handle, position..end, class, source).await;
        fault = read.pieces.iter().find_map(|piece| verifier.feed(piece, |_, _, _| ()).err());
        read_error = read.error;
        position = end;
    }
    let digest = verifier.digest;
    Scan { digest, fault: fault.or((digest.length < length).then_some(BadFrame::Incomplete)), read_error }
}

pub async fn examine(disk: Arc<Disk>, handle: Handle, at_most: u32) -> Result<ChunkDigest, StoreError> {
    let scan = scan(&disk, handle, ChunkDigest::default(), at_most, Class::Scan, Source::Drive).await;
    Ok(scan.unless_unreadable()?.digest)
}

pub async fn examine_for_seal(
    disk: Arc<Disk>,
    handle: Handle,
    at_most: u32,
) -> Result<ChunkDigest, StoreError> {
    let Some(_guard) = disk.lock_closed(handle).await else { return Ok(ChunkDigest::default()) };
    let (scanned_bytes, earlier) = {
        let mut state = disk.state();
        let (replica, _) = state.locked_replica(handle);
        (Some(replica.length.min(at_most)), replica.verified)
    };
    if let Some(earlier) =
        earlier.filter(|it| it.scanned_bytes == scanned_bytes && runtime::now() < it.expires)
    {
        runtime::cover("a seal shares an earlier scan");
        return Ok(earlier.digest);
    }
    disk.state().seal_scan_count += 1;
    let digest =
        scan(&disk, handle, ChunkDigest::default(), at_most, Class::Tail, Source::Drive).await.digest;
    disk.change(|state| state.seal_scan_count -= 1);
    let expires = runtime::now() + SEAL_SCAN_LIFETIME;
    disk.state().locked_replica(handle).0.verified = Some(Verified { digest, scanned_bytes, expires });
    Ok(digest)
}

/// How far a replica's good frames go on from `after`, which other replicas may have supplied. It fails if the next frame
/// can't be read, or may be in a part of the log that can't, however long that has been so (S10).
pub async fn examine_rest(
    disk: &Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    at_most: u32,
) -> Result<ChunkDigest, StoreError> {
    let may_go_on = after.length < at_most && !after.padded;
    let hidden = if may_go_on { reread_log_for(disk, handle).await.err() } else { None };
    let Scan { digest, read_error, .. } =
        scan(disk, handle, after, at_most, Class::Tail, Source::Drive).await;
    read_error.or(hidden).filter(|_| digest == after).map_or(Ok(digest), Err)
}

/// If a replica may have frames in the log's incomplete segments, reads those again. Fails if it still may.
pub async fn reread_log_for(disk: &Arc<Disk>, handle: Handle) -> Result<(), StoreError> {
    let may_be_short = || disk.state().replicas.get(handle).is_some_and(|replica| replica.may_be_short);
    if may_be_short() {
        let mut last_reread = disk.last_reread.lock().await;
        if last_reread.is_none_or(|last| last.elapsed() >= disk.config.check_interval) {
            reread_incomplete_segments(disk).await;
            *last_reread = Some(runtime::now());
        }
    }
    if may_be_short() {
        runtime::cover("a replica waits for an unreadable part of the log");
        let error =
            std::io::Error::other("a part of the log can't be read, and may hold this chunk's next frame");
        return Err(disk.describe(&error));
    }
    Ok(())
}

async fn reread_incomplete_segments(disk: &Arc<Disk>) {
    let incomplete: Vec<_> = disk
        .state()
        .log
        .all()
        .filter(|it| it.stage == Stage::Incomplete)
        .map(|it| (it.id, it.path.clone()))
        .collect();
    for (id, _pinned) in incomplete {
        let Ok(recovered) = disk.watch(Access::Read, log::read_segment(&disk.dir, id)).await else {
            continue;
        };
        disk.change(|state| state.handle_reread(id.number, &recovered.extents, recovered.is_incomplete));
    }
}

/// Reads a whole replica, and lists it as damaged if any of it fails to verify. It takes no lock, so no seal waits for it.
pub async fn verify(disk: Arc<Disk>, handle: Handle, class: Class) -> Result<ChunkDigest, StoreError> {
    let generation =
        || disk.state().replicas.get(handle).map(|it| it.generation).ok_or(StoreError::NoReplica);
    let scan = loop {
        let before = generation()?;
        let scan = scan(&disk, handle, ChunkDigest::default(), u32::MAX, class, Source::Drive).await;
        if generation()? == before {
            break scan.unless_unreadable()?;
        }
    };
    let Some(fault) = scan.fault else {
        disk.change(|state| state.handle_verified(handle, scan.digest));
        return Ok(scan.digest);
    };
    runtime::cover("a replica failed verification");
    let error = StoreError::Damaged { handle, position: scan.digest.length, fault };
    disk.change(|state| {
        if state.replicas.note_damage(handle, Damage::Unverifiable) {
            tracing::warn!(dir = %disk.dir.display(), "{error}");
            state.wants_scrub = true;
        }
    });
    Err(error)
}

/// Rot seldom comes alone. So whenever some is found, this verifies every other replica on the disk.
pub async fn scrub_after_rot(disk: Arc<Disk>) {
    loop {
        disk.until_work(|state| (state.wants_scrub && !state.has_failed()).then_some(())).await;
        runtime::cover("rot has the rest of a disk scrubbed");
        let handles: Vec<_> = disk.state().replicas.all().map(|replica| replica.name.handle).collect();
        for handle in handles {
            disk.until(|state| (!state.has_failed()).then_some(())).await;
            let _ = verify(disk.clone(), handle, Class::Repair).await;
        }
        disk.state().wants_scrub = false;
    }
}
