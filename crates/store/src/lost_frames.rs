//! Frames that a replica has lost: how far the damage goes, the mark of an operator's giving up, and the voids that let
//! a seal go past it (S10).

use std::sync::Arc;

use bytes::Bytes;
use protocol::frame::{self, HEADER_BYTES, Header, crc};
use protocol::messages::chunkserver_control::LostFrame;
use protocol::{ChunkDigest, Handle};

use crate::StoreError;
use crate::disk::{Disk, ReplicaGuard};
use crate::read::{Source, read};
use crate::receive::Draft;
use crate::state::Class;

const MARK_MAGIC: &[u8; 8] = b"TLFSGONE";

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

/// Describes the bad frame at `position`. If its header is gone too, the damage ends at the next header that was stamped
/// for its place.
pub async fn describe(disk: &Arc<Disk>, handle: Handle, position: u32) -> Result<LostFrame, StoreError> {
    let mut window = read_or_zeros(disk, handle, position).await?;
    let mut start = position;
    let mut from = HEADER_BYTES;
    let ends_at = |until| Ok(LostFrame { until, is_given_up: false });
    loop {
        if start == position {
            if let Some(given_up) = decode_mark(&window, position) {
                return Ok(given_up);
            }
            if let Ok(header) = Header::decode_at(&window, handle, position) {
                return ends_at(Some(position + header.frame_bytes() as u32));
            }
        }
        let candidates = from..(window.len() + 1).saturating_sub(HEADER_BYTES);
        let is_header = |at: &usize| Header::decode_at(&window[*at..], handle, start + *at as u32).is_ok();
        if let Some(at) = candidates.clone().find(is_header) {
            return ends_at(Some(start + at as u32));
        }
        if !candidates.is_empty() {
            window.drain(..candidates.end);
            start += candidates.end as u32;
            from = 0;
        }
        let more = read_or_zeros(disk, handle, start + window.len() as u32).await?;
        if more.is_empty() {
            return ends_at(None);
        }
        window.extend(more);
    }
}

/// A replica's next bytes, with zeros for a sector that can't be read. There are none only at its end.
async fn read_or_zeros(disk: &Arc<Disk>, handle: Handle, position: u32) -> Result<Vec<u8>, StoreError> {
    let positions = position..position.saturating_add(disk.config.piece_bytes());
    let read = read(disk, handle, positions, Class::Tail, Source::Drive).await;
    let mut bytes = read.pieces.concat();
    bytes.resize(bytes.len() + read.unreadable_bytes, 0);
    match read.error {
        Some(error @ StoreError::Exhausted(_)) => Err(error),
        Some(error) if bytes.is_empty() => Err(error),
        _ => Ok(bytes),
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

/// Puts voids, or else a pad, in place of a frame that has been given up on. It does nothing to any other frame.
pub async fn fill_hole(
    disk: Arc<Disk>,
    handle: Handle,
    after: ChunkDigest,
    until: Option<u32>,
) -> Result<(), StoreError> {
    let guard = disk.lock_closed(handle).await.ok_or(StoreError::NoReplica)?;
    disk.state().check_writable()?;
    let ((name, length), position) = (guard.name_and_length(), after.length);
    let Some(lost) = decode_mark(&read_or_zeros(&disk, handle, position).await?, position) else {
        return Ok(());
    };
    let (patch, length) = match (until, lost.until) {
        (None, None) => (Header::PAD.stamp(handle, position).encode().to_vec(), position),
        (Some(until), own) if (position + HEADER_BYTES as u32..=own.unwrap_or(until)).contains(&until) => {
            (frame::voids(handle, position..until), length)
        }
        _ => return Err(StoreError::BadCopy(handle)),
    };
    let (copy, length) = patched_copy(&disk, &guard, length, position, patch.into()).await?;
    runtime::cover("a seal goes past a frame that was given up on");
    copy.install(&guard, name.version, length).await
}
