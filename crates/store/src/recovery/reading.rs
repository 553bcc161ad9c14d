//! Reading a segment or its index from the disk, and writing back what parity has rebuilt.

use std::io;
use std::ops::Range;
use std::path::Path;

use protocol::{DiskId, Handle};
use runtime::disk::{self, BLOCK_BYTES, File, Mode};

use super::groups::{Recovered, extents_in_index, recover, table_at};
use crate::error::is_resource_exhaustion;
use crate::identity::Identity;
use crate::layout::SegmentId;
use crate::log::parity::Patch;
use crate::log::{Extent, SectorSums, Table};
use crate::span::read_until_error;
use crate::stamp;

const PIECE_BYTES: usize = 4 << 20;
/// After a group this long, the next table is read by itself. Shorter groups are quicker to read through than to skip.
const LONG_GROUP_BYTES: usize = 128 << 10;

/// `None` if the index is missing, torn, rotten or unreadable. The segment itself then has to be read.
pub async fn read_index(dir: &Path, segment: SegmentId) -> Option<Vec<(Handle, Extent)>> {
    extents_in_index(segment, &disk::read(&segment.index_path(dir)).await.ok()??)
}

/// Reads a segment as it would be after a power cut. Fails if it is the disk that can't be read, and not a sector.
pub async fn read_segment(dir: &Path, segment: SegmentId) -> io::Result<Recovered> {
    let file = disk::open(&segment.path(dir), Mode::ReadDirect).await?;
    // The last process may have died in a write. What is found here may be reported, so it has to stay.
    file.sync().await?;
    let length = file.length().await?.min(u32::MAX.into()) as usize;
    let mut bytes = read_tables(&*file, segment, length).await;
    let bad_sectors = read_rest(dir, segment, &*file, length, &mut bytes).await?;
    let old = read_old_sums(dir, segment).await?;
    old.iter().for_each(|old| old.mask(segment, &mut bytes));
    Ok(recover(segment, &bytes, &bad_sectors, old.is_some()))
}

/// What a recycled segment's file held before.
async fn read_old_sums(dir: &Path, segment: SegmentId) -> io::Result<Option<SectorSums>> {
    let file = match disk::open(&segment.old_sums_path(dir), Mode::ReadDirect).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = Vec::new();
    read_rest(dir, segment, &*file, file.length().await?.min(u32::MAX.into()) as usize, &mut bytes).await?;
    Ok(Some(SectorSums::decode(&bytes)))
}

/// Extends `bytes` to `length`, with zeros in place of the bad sectors, and returns where those are.
async fn read_rest(
    dir: &Path,
    segment: SegmentId,
    file: &dyn File,
    length: usize,
    bytes: &mut Vec<u8>,
) -> io::Result<Vec<Range<usize>>> {
    let mut bad_sectors = Vec::new();
    while bytes.len() < length {
        let end = length.min(bytes.len() + PIECE_BYTES);
        let (piece, error) = read_until_error(file, bytes.len() as u64, end - bytes.len()).await;
        bytes.extend_from_slice(&piece);
        match error {
            _ if bytes.len() == end => {}
            None => break,
            Some(error) if is_resource_exhaustion(&error) => return Err(error),
            Some(error) => {
                tracing::warn!(dir = %dir.display(), %segment, offset = bytes.len(), %error, "can't read a part of the log");
                check_drive_reads(dir).await?;
                let sector = bytes.len()..(bytes.len() + 1).next_multiple_of(file.sector_bytes());
                bytes.resize(sector.end, 0);
                bad_sectors.push(sector);
            }
        }
    }
    Ok(bad_sectors)
}

/// Reads a file that has two copies of itself. A log on another device has a stamp, and no identity.
async fn check_drive_reads(dir: &Path) -> io::Result<()> {
    match Identity::load(dir).await.map_err(io::Error::other)? {
        Some(_) => Ok(()),
        None => stamp::read(dir, DiskId(0)).await.map(drop),
    }
}

/// Returns whether the segment is worth reading again. If a write fails, the next reading gives its patch again.
pub async fn write_patches(dir: &Path, segment: SegmentId, patches: Vec<Patch>) -> bool {
    let mut has_written = false;
    for Patch { offset, blocks } in patches {
        runtime::cover("frames of the log are rebuilt from parity");
        let writing = async {
            let file = disk::open(&segment.path(dir), Mode::WriteDirect).await?;
            file.write_at(offset as u64, vec![blocks.into()]).await
        };
        match writing.await.inspect(|()| has_written = true) {
            Ok(()) => {
                tracing::info!(dir = %dir.display(), %segment, offset, "rebuilt a part of the log from parity")
            }
            Err(error) => {
                tracing::warn!(dir = %dir.display(), %segment, offset, %error, "can't write a rebuilt part of the log")
            }
        }
    }
    has_written
}

/// Follows a segment's tables for as long as they are sound, and returns the segment up to the groups that may be torn.
/// It may have zeros in place of their frames, which a start has no need of.
async fn read_tables(file: &dyn File, segment: SegmentId, length: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    let (mut last, mut wanted_bytes) = (Table::default(), BLOCK_BYTES);
    while let offset = last.end as usize
        && offset < length
    {
        let rest = bytes.get(offset..).unwrap_or_default();
        let table_bytes = Table::claimed_bytes(rest, segment).unwrap_or(BLOCK_BYTES);
        if rest.len() < table_bytes {
            bytes.resize(bytes.len().max(offset), 0);
            let piece_bytes = wanted_bytes.max(table_bytes).min(length - bytes.len());
            match file.read_at(bytes.len() as u64, piece_bytes).await {
                Ok(piece) if !piece.is_empty() => bytes.extend_from_slice(&piece),
                _ => break,
            }
            continue;
        }
        let Some(table) = table_at(segment, &bytes, offset).filter(|it| it.offset == last.end) else { break };
        let is_long = table.end as usize - offset >= LONG_GROUP_BYTES;
        wanted_bytes = if is_long { BLOCK_BYTES } else { LONG_GROUP_BYTES };
        last = table;
    }
    bytes.truncate(last.previous_offset as usize);
    bytes
}
