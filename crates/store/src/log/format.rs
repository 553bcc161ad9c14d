//! The table that begins each commit group, and that a segment's index consists of.

use std::ops::Range;

use bytes::{Buf, BufMut};
use protocol::frame::crc;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};

use crate::layout::SegmentId;

const HEADER_BYTES: usize = 32;
const EXTENT_BYTES: usize = 28;
const CHECKSUM: Range<usize> = 8..12;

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
}

impl Table {
    pub fn encoded_bytes(extent_count: usize) -> usize {
        HEADER_BYTES + extent_count * EXTENT_BYTES
    }

    pub fn encode(&self, segment: SegmentId) -> Vec<u8> {
        let mut out =
            Vec::with_capacity(Self::encoded_bytes(self.extents.len() + self.previous_extents.len()));
        out.put_u64_le(segment.salt);
        out.put_u32_le(0);
        out.put_u32_le(self.offset);
        out.put_u32_le(self.end);
        out.put_u32_le(self.previous_offset);
        out.put_u32_le(self.extents.len() as u32);
        out.put_u32_le(self.previous_extents.len() as u32);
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
        let mut counts = &header[HEADER_BYTES - 8..];
        Some(Self::encoded_bytes(counts.get_u32_le() as usize + counts.get_u32_le() as usize))
    }

    pub fn decode(bytes: &[u8], segment: SegmentId) -> Option<Self> {
        let mut bytes = bytes.get(CHECKSUM.start..Self::claimed_bytes(bytes, segment)?)?;
        if bytes.get_u32_le() != crc(bytes) {
            return None;
        }
        let (offset, end, previous_offset) = (bytes.get_u32_le(), bytes.get_u32_le(), bytes.get_u32_le());
        let (count, previous_count) = (bytes.get_u32_le(), bytes.get_u32_le());
        let mut take = |count| (0..count).map(|_| decode_extent(&mut bytes, segment)).collect::<Option<_>>();
        Some(Self {
            offset,
            end,
            extents: take(count)?,
            previous_offset,
            previous_extents: take(previous_count)?,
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
