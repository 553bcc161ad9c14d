//! A commit group, and the table that begins and ends it, and that a segment's index consists of.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use protocol::frame::crc;
use protocol::level::Level;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};
use runtime::disk::BLOCK_BYTES;

use super::checksummer::Checksummer;
use super::parity::PARITY_BYTES;
use super::sector_sums::SectorSums;
use crate::layout::SegmentId;

/// Every drive writes at least this much all or not at all.
pub const SECTOR_BYTES: usize = 512;
const HEADER_BYTES: usize = 40;
const EXTENT_BYTES: usize = 28;
pub const CHECKSUM: Range<usize> = 8..12;
const COUNTS: Range<usize> = 24..32;
const FOLLOWS_CONFIRMED: u64 = 1;
const IS_LAST: u64 = 2;
/// The top byte of the flags is the level.
const LEVEL_SHIFT: u32 = 56;

/// A run of one replica's frames in one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// Where it begins in its chunk.
    pub position: u32,
    pub length: u32,
    /// The segment's number, and where it begins there.
    pub segment: u32,
    pub offset: u32,
}

impl Extent {
    pub fn end(self) -> u32 {
        self.position + self.length
    }

    /// The part of it that lies within these positions, which must overlap it.
    pub fn within(self, positions: Range<u32>) -> Self {
        let (position, end) = (self.position.max(positions.start), self.end().min(positions.end));
        assert!(position < end, "an extent is never empty");
        Self { position, length: end - position, offset: self.offset + (position - self.position), ..self }
    }

    pub fn offsets(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    /// Where its group begins in the segment, and where the next one does.
    pub offset: u32,
    pub end: u32,
    pub extents: Vec<(Handle, Extent)>,
    /// The group before it is listed again, so that one damaged table loses nothing.
    pub previous_offset: u32,
    pub previous_extents: Vec<(Handle, Extent)>,
    /// The group before it had been confirmed when this one began, and so can't be torn.
    pub follows_confirmed: bool,
    /// No group will follow it in its segment, so no filler does.
    pub is_last: bool,
    /// Its disk's level when it was written. A segment that is open while an upgrade is finalized has groups of both.
    pub level: Level,
}

impl Table {
    pub fn encoded_bytes(extent_count: usize) -> usize {
        HEADER_BYTES + extent_count * EXTENT_BYTES
    }

    /// How long a commit group is. The copy of its table has the last sectors to itself, and shares no block with the table.
    pub fn group_bytes(table_bytes: usize, frame_bytes: usize) -> usize {
        let copy_bytes = table_bytes.next_multiple_of(SECTOR_BYTES);
        (table_bytes + frame_bytes + PARITY_BYTES + copy_bytes).next_multiple_of(BLOCK_BYTES)
    }

    /// The table of the group that follows this one in segment `number`, and has these positions of these chunks.
    pub fn next(self, number: u32, runs: Vec<(Handle, Range<u32>)>, follows_confirmed: bool) -> Self {
        let (offset, table_bytes) = (self.end, Self::encoded_bytes(runs.len() + self.extents.len()));
        let (mut extents, mut frame_bytes) = (Vec::with_capacity(runs.len()), 0);
        for (handle, positions) in runs {
            let (position, length) = (positions.start, positions.end - positions.start);
            let offset = offset + (table_bytes + frame_bytes) as u32;
            extents.push((handle, Extent { position, length, segment: number, offset }));
            frame_bytes += length as usize;
        }
        let end = offset + Self::group_bytes(table_bytes, frame_bytes) as u32;
        let (previous_offset, previous_extents) = (self.offset, self.extents);
        Self {
            offset,
            end,
            extents,
            previous_offset,
            previous_extents,
            follows_confirmed,
            is_last: false,
            level: self.level,
        }
    }

    pub fn bytes(&self) -> usize {
        Self::encoded_bytes(self.extents.len() + self.previous_extents.len())
    }

    /// Where in the segment the table itself lies, and where its copy does.
    pub fn places(&self) -> [Range<usize>; 2] {
        let copy = (self.end as usize).saturating_sub(self.bytes().next_multiple_of(SECTOR_BYTES));
        [self.offset as usize, copy].map(|start| start..start + self.bytes())
    }

    /// Where in the segment its group's frames lie.
    pub fn frame_offsets(&self) -> Range<usize> {
        let start = self.offset as usize + self.bytes();
        start..start + self.extents.iter().map(|(_, extent)| extent.length as usize).sum::<usize>()
    }

    /// The whole commit group that has these frames, with this much filler after it, and the checksums of all that.
    pub fn encode_group(
        &self,
        segment: SegmentId,
        frames: Vec<Bytes>,
        filler_bytes: usize,
    ) -> (Vec<Bytes>, SectorSums) {
        let ([_, copy], frame_offsets) = (self.places(), self.frame_offsets());
        let table = Bytes::from(self.encode(segment));
        let pattern = segment.pattern(self.level, BLOCK_BYTES);
        let padding = |offsets: Range<usize>| pattern.slice(BLOCK_BYTES - offsets.len()..);
        let mut checksummer = Checksummer::with_capacity((self.end - self.offset) as usize + filler_bytes);
        checksummer.add(&table);
        // The parity covers no table, or a writer could shape it into one that has the salt.
        checksummer.restart_parity();
        frames.iter().for_each(|piece| checksummer.add(piece));
        let end = [
            checksummer.parity(&pattern).into(),
            padding(frame_offsets.end + PARITY_BYTES..copy.start),
            table.clone(),
            padding(copy.end..self.end as usize),
            segment.filler(filler_bytes),
        ];
        end.iter().for_each(|piece| checksummer.add(piece));
        let pieces = [table].into_iter().chain(frames).chain(end).filter(|piece| !piece.is_empty());
        (pieces.collect(), checksummer.into_sums())
    }

    pub fn encode(&self, segment: SegmentId) -> Vec<u8> {
        let mut out = Vec::with_capacity(self.bytes());
        out.put_u64_le(segment.salt);
        out.put_u32_le(0);
        out.put_u32_le(self.offset);
        out.put_u32_le(self.end);
        out.put_u32_le(self.previous_offset);
        out.put_u32_le(self.extents.len() as u32);
        out.put_u32_le(self.previous_extents.len() as u32);
        let flag = |is_set, flag| if is_set { flag } else { 0 };
        out.put_u64_le(
            flag(self.follows_confirmed, FOLLOWS_CONFIRMED)
                | flag(self.is_last, IS_LAST)
                | u64::from(self.level.0) << LEVEL_SHIFT,
        );
        for (handle, extent) in self.extents.iter().chain(&self.previous_extents) {
            out.put_u64_le(handle.lease.file.0);
            out.put_u32_le(handle.lease.version.0);
            out.put_u32_le(handle.index.0);
            out.put_u32_le(extent.position);
            out.put_u32_le(extent.length);
            out.put_u32_le(extent.offset);
        }
        let checksum = crc(&out[CHECKSUM.end..]);
        out[CHECKSUM].copy_from_slice(&checksum.to_le_bytes());
        out
    }

    /// How long the table at the start of `bytes` says that it is, if they begin with the segment's salt.
    pub fn claimed_bytes(bytes: &[u8], segment: SegmentId) -> Option<usize> {
        let header =
            bytes.get(..HEADER_BYTES).filter(|header| header.starts_with(&segment.salt.to_le_bytes()))?;
        let mut counts = &header[COUNTS];
        Some(Self::encoded_bytes(counts.get_u32_le() as usize + counts.get_u32_le() as usize))
    }

    pub fn decode(bytes: &[u8], segment: SegmentId) -> Option<Self> {
        let mut bytes = bytes.get(CHECKSUM.start..Self::claimed_bytes(bytes, segment)?)?;
        if bytes.get_u32_le() != crc(bytes) {
            return None;
        }
        let (offset, end, previous_offset) = (bytes.get_u32_le(), bytes.get_u32_le(), bytes.get_u32_le());
        let (count, previous_count) = (bytes.get_u32_le(), bytes.get_u32_le());
        let flags = bytes.get_u64_le();
        let mut take = |count| (0..count).map(|_| decode_extent(&mut bytes, segment)).collect::<Option<_>>();
        Some(Self {
            offset,
            end,
            extents: take(count)?,
            previous_offset,
            previous_extents: take(previous_count)?,
            follows_confirmed: flags & FOLLOWS_CONFIRMED != 0,
            is_last: flags & IS_LAST != 0,
            level: Some(Level((flags >> LEVEL_SHIFT) as u8)).filter(|level| *level <= Level::NEWEST)?,
        })
    }
}

fn decode_extent(bytes: &mut &[u8], segment: SegmentId) -> Option<(Handle, Extent)> {
    let lease = LeaseId { file: FileId(bytes.get_u64_le()), version: Version(bytes.get_u32_le()) };
    let handle = lease.handle(ChunkIndex(bytes.get_u32_le()));
    let (position, length, offset) = (bytes.get_u32_le(), bytes.get_u32_le(), bytes.get_u32_le());
    let fits = length > 0 && position.max(offset).checked_add(length).is_some();
    fits.then_some((handle, Extent { position, length, segment: segment.number, offset }))
}
