//! Frames that a replica has lost: how far the damage goes, the mark of an operator's giving up, and the voids that let
//! a seal go past it (S10).

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use protocol::frame::{self, FrameKey, HEADER_BYTES, Header, Kind, Walker, crc};
use protocol::messages::chunkserver_control::{LateFrames, LostFrame};
use protocol::messages::kafka_batches::NextSequences;
use protocol::{ChunkDigest, Handle};

use crate::StoreError;
use crate::disk::{Disk, ReplicaGuard, State};
use crate::read::{Source, read};
use crate::receive::Draft;
use crate::scan::examine_rest;
use crate::state::{Class, Replica};

const MARK_MAGIC: &[u8; 8] = b"TLFSGONE";
const CHUNK_END: u32 = LostFrame::CHUNK_END;

/// What overwrites the header of a frame that is given up on. It is no frame, so no reader or copy takes it.
pub fn mark(position: u32, until: Option<u32>) -> Vec<u8> {
    let mut mark = [&MARK_MAGIC[..], &until.unwrap_or(0).to_le_bytes(), &position.to_le_bytes()].concat();
    mark.resize(HEADER_BYTES - 4, 0);
    mark.extend(crc(&mark).to_le_bytes());
    mark
}

fn decode_mark(bytes: &[u8], position: u32) -> Option<LostFrame> {
    let until = u32::from_le_bytes(*bytes.strip_prefix(MARK_MAGIC)?.first_chunk()?);
    let until = Some(until).filter(|until| *until > 0);
    bytes.starts_with(&mark(position, until)).then_some(LostFrame { until, is_given_up: true })
}

/// Describes the bad frame at `position`. Where it ends is left open if its header is gone too.
pub async fn describe(disk: &Arc<Disk>, handle: Handle, position: u32) -> Result<LostFrame, StoreError> {
    let mut bytes = Vec::new();
    while bytes.len() < HEADER_BYTES && read_more(disk, handle, position, &mut bytes).await? {}
    let header = Header::decode_at(&bytes, handle, position).ok();
    let until = header.map(|header| position + header.frame_bytes() as u32);
    Ok(decode_mark(&bytes, position).unwrap_or(LostFrame { until, is_given_up: false }))
}

/// This disk's replicas that have frames of the same lease, in later chunks.
pub fn later_chunks(state: &State, handle: Handle) -> impl Iterator<Item = &Replica> {
    state
        .replicas
        .of_lease(handle.lease)
        .filter(move |it| it.name.handle.index > handle.index && it.length > 0)
}

/// Whether this disk once had the whole chunk, up to its pad. It writes a lease's frames in order, so a later chunk shows
/// that, unless a seal has since cut either or had it copied here.
pub fn was_whole(disk: &Disk, handle: Handle) -> bool {
    let (state, is_unsealed) = (disk.state(), |it: &Replica| it.version == handle.lease.version);
    state.replicas.get(handle).is_none_or(is_unsealed) && later_chunks(&state, handle).any(is_unsealed)
}

/// The first header after the one at `position` that the primary wrote.
pub async fn find_next_frame(
    disk: &Arc<Disk>,
    handle: Handle,
    position: u32,
    key: FrameKey,
) -> Result<Option<u32>, StoreError> {
    let (mut start, mut window) = (position + HEADER_BYTES as u32, Vec::new());
    while read_more(disk, handle, start, &mut window).await? {
        if let Some(skipped) = key.find_frame(&window, handle, start) {
            return Ok(Some(start + skipped as u32));
        }
        let searched = window.len().saturating_sub(HEADER_BYTES - 1);
        window.drain(..searched);
        start += searched as u32;
    }
    Ok(None)
}

/// The good frames that follow `sealed`, in this chunk and the lease's later ones, up to the first that is bad or missing (S11).
pub async fn examine_late(
    disk: &Arc<Disk>,
    mut handle: Handle,
    mut sealed: ChunkDigest,
    key: FrameKey,
) -> Result<LateFrames, StoreError> {
    let mut late = LateFrames::default();
    while late.chunks.last().is_none_or(|chunk| chunk.padded)
        && disk.state().replicas.get(handle).is_some_and(|replica| replica.length > sealed.length)
    {
        let digest = match examine_rest(disk, handle, sealed, u32::MAX).await {
            Ok(digest) if digest != sealed => digest,
            // A replica with a bad frame here goes to quarantine, and is reported, before it is cut.
            Ok(_) | Err(StoreError::Lost { .. } | StoreError::Erased) => break,
            // A read error may pass. The frames before it are put back first, and the disk is then asked again.
            Err(_) if !late.chunks.is_empty() => break,
            Err(error) => return Err(error),
        };
        late.was_committed = late.was_committed || has_commit_beyond(disk, handle, sealed, key).await?;
        note_kafka_writers(disk, handle, sealed, digest.length, &mut late.kafka_writers).await?;
        late.chunks.push(digest);
        handle.index = handle.index + 1;
        sealed = ChunkDigest::default();
    }
    Ok(late)
}

/// Notes the Kafka producers that have batches between `sealed` and `end`, since those may have been stored again (K3).
async fn note_kafka_writers(
    disk: &Arc<Disk>,
    handle: Handle,
    sealed: ChunkDigest,
    end: u32,
    writers: &mut NextSequences,
) -> Result<(), StoreError> {
    // They must fit in one entry of the coordinators' log.
    const WRITERS_MAX: usize = 1 << 16;
    let (mut walker, mut start, mut piece) = (Walker::new(handle, sealed), sealed.length, Vec::new());
    while start < end && read_more(disk, handle, start, &mut piece).await? {
        let fed = walker.feed(&piece, |position, header, _| {
            if position < end && header.pack.is_some_and(|pack| pack.is_kafka) && writers.len() < WRITERS_MAX
            {
                writers.insert(header.writer, header.next_sequence());
            }
        });
        if fed.is_err() {
            break;
        }
        start += piece.len() as u32;
        piece.clear();
    }
    Ok(())
}

/// Whether a good frame's tag shows that the first record after `sealed` was committed. The seal has then lost a record
/// that was on all three disks (S11).
pub async fn has_commit_beyond(
    disk: &Arc<Disk>,
    handle: Handle,
    sealed: ChunkDigest,
    key: FrameKey,
) -> Result<bool, StoreError> {
    let (mut walker, mut start, mut piece) = (Walker::new(handle, sealed), sealed.length, Vec::new());
    let (mut records_before, mut is_shown) = (0, false);
    while !is_shown && read_more(disk, handle, start, &mut piece).await? {
        let fed = walker.feed(&piece, |position, header, _| {
            is_shown |=
                key.uncommitted_before(header, handle, position).is_some_and(|it| it < records_before);
            records_before += u32::from(header.kind != Kind::Void);
        });
        if fed.is_err() {
            break;
        }
        start += piece.len() as u32;
        piece.clear();
    }
    Ok(is_shown)
}

/// Adds a replica's next bytes to `window`, which begins at `start`, with zeros for a sector that can't be read. Returns
/// false at the replica's end.
async fn read_more(
    disk: &Arc<Disk>,
    handle: Handle,
    start: u32,
    window: &mut Vec<u8>,
) -> Result<bool, StoreError> {
    let position = start + window.len() as u32;
    let positions = position..position.saturating_add(disk.config.piece_bytes());
    let read = read(disk, handle, positions, Class::Seal, Source::Drive).await;
    let mut bytes = read.pieces.concat();
    bytes.resize(bytes.len() + read.unreadable_bytes, 0);
    window.extend(&bytes);
    match read.error {
        Some(error @ StoreError::Exhausted(_)) => Err(error),
        Some(error) if bytes.is_empty() => Err(error),
        _ => Ok(!bytes.is_empty()),
    }
}

/// A copy of a replica's first `length` bytes with `patch` at `position`, and the copy's length.
pub async fn patched_copy(
    disk: &Arc<Disk>,
    guard: &ReplicaGuard<'_>,
    length: u32,
    position: u32,
    patch: Bytes,
) -> Result<(Draft, u32), StoreError> {
    let end = position + patch.len() as u32;
    let mut copy = Draft::create(disk, guard.handle, Class::Repair).await?;
    copy.copy_from(guard.handle, 0..position).await?;
    copy.write(patch).await?;
    copy.copy_from(guard.handle, end..length).await?;
    Ok((copy, length.max(end)))
}

/// Puts voids in place of a frame that has been given up on. It does nothing to any other frame.
pub async fn fill_hole(
    disk: Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    until: Option<u32>,
    at_most: u32,
) -> Result<(), StoreError> {
    let guard = disk.lock_closed(handle).await.ok_or(StoreError::NoReplica)?;
    disk.state().check_writable()?;
    let ((name, length), position) = (guard.name_and_length(), after.length);
    let lost = describe(&disk, handle, position).await?;
    if !lost.is_given_up {
        return Ok(());
    }
    let (patch, length) = match (until, lost.until) {
        (Some(CHUNK_END), Some(CHUNK_END) | None) => (last_frames(handle, position..at_most), position),
        (None, None) => (last_frames(handle, position..length.min(at_most)), position),
        (Some(until), own) if (position + HEADER_BYTES as u32..=own.unwrap_or(until)).contains(&until) => {
            (frame::voids(handle, position..until.min(at_most)), length)
        }
        _ => return Err(StoreError::BadCopy(handle)),
    };
    let (copy, length) = patched_copy(&disk, &guard, length, position, patch.into()).await?;
    runtime::cover("a seal goes past a frame that was given up on");
    copy.install(&guard, name.version, length).await
}

/// What takes the place of a replica's whole end. Wherever there was room for a record there is a void, by which readers know
/// of the loss. Wherever there was room for a pad there is one, so that the lease's later chunks are kept.
fn last_frames(handle: Handle, positions: Range<u32>) -> Vec<u8> {
    let pad = |position| Header::PAD.placed(handle, position).encode().to_vec();
    if positions.len() <= HEADER_BYTES {
        pad(positions.start)
    } else if positions.len() < 2 * HEADER_BYTES {
        frame::voids(handle, positions)
    } else {
        let last = positions.end - HEADER_BYTES as u32;
        [frame::voids(handle, positions.start..last), pad(last)].concat()
    }
}
