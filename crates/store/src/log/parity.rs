//! The parity that follows a commit group's frames, and rebuilding lost frames from it.
//!
//! It rebuilds a stretch that reads as zeros or as filler. A confirmed sector whose write the drive has forgotten looks exactly
//! like one that a torn write missed, and a start needn't tell them apart, since it gets the frames back in both cases.

use std::ops::Range;

use protocol::frame::{self, HEADER_BYTES, Header};
use runtime::disk::BLOCK_BYTES;

use super::checksummer::Checksummer;
use super::format::{SECTOR_BYTES, Table};
use crate::layout::SegmentId;

/// The most that can be rebuilt. Most drives lose a whole block at a time.
pub const PARITY_BYTES: usize = BLOCK_BYTES;

/// Whole blocks that are to be written over a segment at `offset`.
pub struct Patch {
    pub offset: usize,
    pub blocks: Vec<u8>,
}

impl Patch {
    /// Whether the damage begins with zeros or filler to the end of a sector, as it does after a failed write of this very patch.
    pub fn fills_a_blank(&self, id: SegmentId, segment: &[u8]) -> bool {
        let present = &segment[self.offset..][..self.blocks.len()];
        let first = present.iter().zip(&self.blocks).position(|(old, new)| old != new);
        first.is_some_and(|first| id.is_blank(&present[first..(first + 1).next_multiple_of(SECTOR_BYTES)]))
    }
}

/// The patch after which all of a group's frames verify. There is one if some don't, and all the damage to the frames and
/// their parity lies within [`PARITY_BYTES`] that begin at a sector.
pub fn rebuild(id: SegmentId, table: &Table, segment: &[u8]) -> Option<Patch> {
    let (start, frames) = (table.offset as usize, table.frame_offsets());
    let mut group = segment.get(start..(frames.end + PARITY_BYTES).next_multiple_of(BLOCK_BYTES))?.to_vec();
    let frames = frames.start - start..frames.end - start;
    let bad = first_bad_frame(table, &group, frames.start)?;
    let mut checksummer = Checksummer::with_capacity(group.len());
    checksummer.add(&group[frames.start..frames.end + PARITY_BYTES]);
    let mut difference = checksummer.parity(&id.pattern(table.level, PARITY_BYTES));
    difference.rotate_right(frames.end % PARITY_BYTES);

    // The parity tells what is wrong, and only the frames' checksums tell where. It begins within the first bad frame.
    let sectors = (bad.start / SECTOR_BYTES * SECTOR_BYTES..bad.end.min(frames.end)).step_by(SECTOR_BYTES);
    for sector in sectors {
        let damaged = sector.max(bad.start)..frames.end.min(sector + PARITY_BYTES);
        let flip =
            |group: &mut [u8]| damaged.clone().for_each(|at| group[at] ^= difference[at % PARITY_BYTES]);
        flip(&mut group);
        if first_bad_frame(table, &group, bad.start).is_none() {
            let blocks = sector / BLOCK_BYTES * BLOCK_BYTES..damaged.end.next_multiple_of(BLOCK_BYTES);
            return Some(Patch { offset: start + blocks.start, blocks: group[blocks].to_vec() });
        }
        flip(&mut group);
    }
    None
}

/// Where in a group the first frame lies that fails to verify, of those from `from` on. If its header fails, it is only that.
fn first_bad_frame(table: &Table, group: &[u8], from: usize) -> Option<Range<usize>> {
    let mut start = table.frame_offsets().start - table.offset as usize;
    for &(handle, extent) in &table.extents {
        let (mut at, end) = (start.max(from), start + extent.length as usize);
        while at < end {
            let (bytes, position) = (&group[at..end], extent.position + (at - start) as u32);
            let Ok(header) = frame::verify(bytes, handle, position) else {
                let header = Header::decode_at(bytes, handle, position);
                return Some(at..at + header.map_or(HEADER_BYTES, |it| it.frame_bytes()));
            };
            at += header.frame_bytes();
        }
        start = end;
    }
    None
}
