//! Finding a segment's extents: from its index, or else from its commit groups.

use std::io;
use std::ops::Range;
use std::path::Path;

use protocol::Handle;
use protocol::frame::{self, BadFrame, Header};
use runtime::disk::{self, BLOCK_BYTES, File, Mode};

use super::format::{Extent, Table};
use crate::error::is_resource_exhaustion;
use crate::identity::Identity;
use crate::layout::SegmentId;
use crate::span::read_until_error;

/// How many commit groups may be in flight, and so how many at a segment's end a crash can have torn.
pub const GROUPS_IN_FLIGHT_MAX: usize = 2;
const PIECE_BYTES: usize = 4 << 20;
/// After a group this long, the next table is read by itself. Shorter groups are quicker to read through than to skip.
const LONG_GROUP_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Recovered {
    pub extents: Vec<(Handle, Extent)>,
    /// A table couldn't be read and no other repeats it, so any replica may have more extents (S10).
    pub lacks_table: bool,
    /// Extents that may be torn and have a bad sector in them. Only their verified frames are among `extents`.
    pub unverifiable: Vec<(Handle, Extent)>,
    /// A table was rotten or unreadable, though a later group shows that it had been confirmed.
    pub has_rot: bool,
}

impl Recovered {
    pub fn is_incomplete(&self) -> bool {
        self.lacks_table || !self.unverifiable.is_empty()
    }
}

/// The extents that an index file lists, if it is sound.
pub fn extents_in_index(segment: SegmentId, bytes: &[u8]) -> Option<Vec<(Handle, Extent)>> {
    Table::decode(bytes, segment).map(|table| table.extents)
}

/// The extents that a start would find in a segment which has no index and no bad sector.
pub fn extents_in_segment(segment: SegmentId, bytes: &[u8]) -> Vec<(Handle, Extent)> {
    recover(segment, bytes, &[]).extents
}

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
    let (mut bytes, mut bad_sectors) = (read_tables(&*file, segment, length).await, Vec::new());
    while bytes.len() < length {
        let end = length.min(bytes.len() + PIECE_BYTES);
        let (piece, error) = read_until_error(&*file, bytes.len() as u64, end - bytes.len()).await;
        bytes.extend_from_slice(&piece);
        match error {
            _ if bytes.len() == end => {}
            None => break,
            Some(error) if is_resource_exhaustion(&error) => return Err(error),
            Some(error) => {
                tracing::warn!(dir = %dir.display(), %segment, offset = bytes.len(), %error, "can't read a part of the log");
                Identity::load(dir).await.map_err(io::Error::other)?;
                let sector = bytes.len()..(bytes.len() + 1).next_multiple_of(file.sector_bytes());
                bytes.resize(sector.end, 0);
                bad_sectors.push(sector);
            }
        }
    }
    Ok(recover(segment, &bytes, &bad_sectors))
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
        let Some(table) = table_at(segment, &bytes, offset) else { break };
        let is_long = table.end as usize - offset >= LONG_GROUP_BYTES;
        wanted_bytes = if is_long { BLOCK_BYTES } else { LONG_GROUP_BYTES };
        last = table;
    }
    bytes.truncate(last.previous_offset as usize);
    bytes
}

/// `bytes` has zeros in place of `bad_sectors`.
fn recover(segment: SegmentId, bytes: &[u8], bad_sectors: &[Range<usize>]) -> Recovered {
    let is_unreadable = |offsets: Range<usize>| {
        bad_sectors.iter().any(|sector| sector.start < offsets.end && offsets.start < sector.end)
    };
    let is_table_unreadable = |offset: usize| {
        let claimed = bytes.get(offset..).and_then(|bytes| Table::claimed_bytes(bytes, segment));
        is_unreadable(offset..offset + claimed.unwrap_or(1))
    };
    // Past a table that is torn or rotten, nothing says where the next one is.
    let may_hide_a_table = |offsets: Range<usize>| {
        !bad_sectors.is_empty() && offsets.step_by(BLOCK_BYTES).any(is_table_unreadable)
    };
    let mut groups = Vec::new();
    let (mut expected, mut lacks_table) = (0, false);
    // How many groups came before the first table that is missing.
    let mut first_gap = None;
    while let Some(table) = next_table(segment, bytes, expected) {
        if table.offset as usize > expected {
            runtime::cover("a table of the log is taken from the next");
            first_gap = first_gap.or(Some(groups.len()));
            lacks_table |= table.previous_offset as usize != expected
                && may_hide_a_table(expected..table.offset as usize);
            groups.push(table.previous_extents);
        }
        expected = table.end as usize;
        groups.push(table.extents);
    }
    lacks_table |= may_hide_a_table(expected..bytes.len());

    let last_groups = groups.split_off(groups.len().saturating_sub(GROUPS_IN_FLIGHT_MAX));
    let (mut extents, mut unverifiable) = (groups.concat(), Vec::new());
    for (handle, extent) in last_groups.concat() {
        extents.extend(
            verified_parts(handle, extent, bytes, is_unreadable).into_iter().map(|part| (handle, part)),
        );
        unverifiable.extend(is_unreadable(extent.offsets()).then_some((handle, extent)));
    }
    Recovered { extents, lacks_table, unverifiable, has_rot: first_gap.is_some_and(|gap| gap < groups.len()) }
}

fn next_table(segment: SegmentId, bytes: &[u8], from: usize) -> Option<Table> {
    (from..bytes.len()).step_by(BLOCK_BYTES).find_map(|offset| table_at(segment, bytes, offset))
}

fn table_at(segment: SegmentId, bytes: &[u8], offset: usize) -> Option<Table> {
    let table = Table::decode(&bytes[offset..], segment)?;
    (table.offset as usize == offset && table.end > table.offset).then_some(table)
}

/// The parts of an extent that are whole frames. Where a write was torn, the rest is left from the segment's earlier use,
/// and is no reader's to see. Frames after a bad one are kept, since the bad one may be rot that another disk makes good.
fn verified_parts(
    handle: Handle,
    extent: Extent,
    segment: &[u8],
    is_unreadable: impl Fn(Range<usize>) -> bool,
) -> Vec<Extent> {
    let frames =
        segment.get(extent.offset as usize..extent.offsets().end.min(segment.len())).unwrap_or_default();
    let mut parts: Vec<Range<u32>> = Vec::new();
    let mut at = 0;
    while at < frames.len() {
        let position = extent.position + at as u32;
        let offset = extent.offset as usize + at;
        match frame::verify(&frames[at..], handle, position) {
            Ok(header) if is_unreadable(offset..offset + header.frame_bytes()) => at += header.frame_bytes(),
            Ok(header) => {
                at += header.frame_bytes();
                let start = parts.pop_if(|part| part.end == position).map_or(position, |part| part.start);
                parts.push(start..extent.position + at as u32);
            }
            Err(BadFrame::Payload) => at += Header::decode(&frames[at..]).map_or(1, |it| it.frame_bytes()),
            Err(BadFrame::Header) => at += 1,
            Err(BadFrame::Incomplete) => break,
        }
    }
    let parts: Vec<_> = parts.into_iter().map(|positions| extent.within(positions)).collect();
    if parts != [extent] {
        runtime::cover("a commit group was torn");
    }
    parts
}
