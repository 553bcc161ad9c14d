//! Frames: what a chunk is made of, on the wire and on disk alike. `docs/reference/chunk-format.md` has the layout.
//!
//! A writer builds a frame, the primary [stamps](Header::stamp) it with its place, and from there the same
//! bytes travel to three disks and on to every reader.

use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{ChunkDigest, Handle, Incarnation, LeaseId, Offset, Secret, Sequence, WriterId};

pub const HEADER_BYTES: usize = 48;
pub const MAX_RECORD_BYTES: usize = 256 << 10;

const PLACE_BYTES: usize = 20;

/// Far more than any writer sends, and low enough that counting on from it can't overflow.
const MAX_SEQUENCE: u64 = u64::MAX / 2;

/// A header's first word has a byte for the kind, codec and flags, two sizes of this many bits, and a count.
const SIZE_BITS: u32 = 22;

/// A void has kind 0 and the last flag, since zeros alone must never be a frame.
const VOID: u8 = 0x80;

/// CRC-32C.
pub fn crc(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Record,
    /// A record that may have been stored before. Any earlier copy is at or after `look_back_to` (S9).
    Resent {
        look_back_to: Offset,
    },
    /// Closes its chunk (S7).
    Pad,
    /// Fills the place of frames that an operator has given up on, so that the frames after them can be read (S10).
    Void,
}

/// The stored header also has fields for a count of records, a codec, flags and the records' size
/// before compression. Each has only one lawful value so far, so they aren't kept here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub payload_bytes: u32,
    pub writer: WriterId,
    pub sequence: Sequence,
    /// The primary's proof that a frame begins here: see [`FrameKey`]. Readers ignore it.
    pub tag: u64,
    /// Computed by the writer, and checked by everyone after it.
    pub payload_checksum: u32,
    /// Covers the fields above, the chunk's handle and the frame's position. Zero until stamped.
    pub checksum: u32,
}

/// The key to the tags in frames' headers, which only coordinators and chunkservers have.
///
/// A writer can work out where its record will lie, and put a header with a good checksum in the payload. It can't give
/// that header its tag. So where a header is lost, the next frame is the first that has one (S10).
///
/// A tag's low 16 bits also carry the commit mark, which shows what a seal from disks alone has lost (S11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameKey(Secret);

impl FrameKey {
    pub fn derive(cluster_secret: &Secret) -> Self {
        Self(cluster_secret.derive("tallyfs frame tags"))
    }

    /// A tag that says nothing of the commit mark.
    pub fn tag(&self, handle: Handle, position: u32) -> u64 {
        self.0.hash(&place(handle, position))
    }

    /// A tag which says that all but the last `uncommitted` of its chunk's earlier records are committed, if that fits.
    pub fn tag_with_commit(&self, handle: Handle, position: u32, uncommitted: u32) -> u64 {
        self.tag(handle, position) ^ u64::from(u16::try_from(uncommitted.saturating_add(1)).unwrap_or(0))
    }

    /// Whether the primary wrote this header here.
    pub fn has_tagged(&self, header: &Header, handle: Handle, position: u32) -> bool {
        self.commit_code(header, handle, position).is_some()
    }

    /// What [`tag_with_commit`](Self::tag_with_commit) was given, if the header says.
    pub fn uncommitted_before(&self, header: &Header, handle: Handle, position: u32) -> Option<u32> {
        self.commit_code(header, handle, position)?.checked_sub(1).map(u32::from)
    }

    /// A primary's proof that its commit mark has reached `commit`, for a writer to pass on to the coordinator (S10).
    ///
    /// Clients see these. What is hashed is longer than a frame's place, so none of them is any frame's tag.
    pub fn commit_tag(&self, lease: LeaseId, primary: Incarnation, commit: Offset) -> u64 {
        let words = [lease.file.0, lease.version.0.into(), primary.0, commit.0];
        self.0.hash(words.map(u64::to_le_bytes).as_flattened())
    }

    fn commit_code(&self, header: &Header, handle: Handle, position: u32) -> Option<u16> {
        u16::try_from(header.tag ^ self.tag(handle, position)).ok()
    }
}

/// A frame's place, as its checksum and its tag cover it.
fn place(handle: Handle, position: u32) -> [u8; PLACE_BYTES] {
    let mut bytes = [0; PLACE_BYTES];
    let mut out = &mut bytes[..];
    out.put_u64_le(handle.lease.file.0);
    out.put_u32_le(handle.lease.version.0);
    out.put_u32_le(handle.index.0);
    out.put_u32_le(position);
    bytes
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("the bytes end in the middle of a frame")]
    Incomplete,
    #[error("a frame's header is damaged, or was written for another place")]
    Header,
    #[error("a record doesn't match its checksum")]
    Payload,
}

impl Header {
    pub const PAD: Self = Self {
        kind: Kind::Pad,
        payload_bytes: 0,
        writer: WriterId(0),
        sequence: Sequence(0),
        tag: 0,
        payload_checksum: 0,
        checksum: 0,
    };

    pub fn record(writer: WriterId, sequence: Sequence, payload: &[u8]) -> Self {
        assert!((1..=MAX_RECORD_BYTES).contains(&payload.len()), "a record is checked before it is framed");
        let payload_bytes = payload.len() as u32;
        Self {
            kind: Kind::Record,
            payload_bytes,
            writer,
            sequence,
            tag: 0,
            payload_checksum: crc(payload),
            checksum: 0,
        }
    }

    pub fn frame_bytes(&self) -> usize {
        HEADER_BYTES + self.payload_bytes as usize
    }

    /// Binds the frame to its place, so that it verifies nowhere else.
    #[must_use]
    pub fn stamp(self, handle: Handle, position: u32) -> Self {
        let mut covered = [0; HEADER_BYTES - 4 + PLACE_BYTES];
        covered[..HEADER_BYTES].copy_from_slice(&self.encode());
        covered[HEADER_BYTES - 4..].copy_from_slice(&place(handle, position));
        Self { checksum: crc(&covered), ..self }
    }

    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let (kind, look_back_to) = match self.kind {
            Kind::Record => (1, 0),
            Kind::Resent { look_back_to } => (2, look_back_to.0),
            Kind::Pad => (3, 0),
            Kind::Void => (VOID, 0),
        };
        let mut bytes = [0; HEADER_BYTES];
        let mut out = &mut bytes[..];
        out.put_u64_le(first_word(kind, self.payload_bytes));
        out.put_u64_le(self.writer.0);
        out.put_u64_le(self.sequence.0);
        out.put_u64_le(self.tag);
        out.put_u64_le(look_back_to);
        out.put_u32_le(self.payload_checksum);
        out.put_u32_le(self.checksum);
        bytes
    }

    /// Reads the fields, and checks only that they make sense.
    pub fn decode(bytes: &[u8]) -> Result<Self, BadFrame> {
        let mut bytes = bytes.get(..HEADER_BYTES).ok_or(BadFrame::Incomplete)?;
        let word = bytes.get_u64_le();
        let writer = bytes.get_u64_le();
        let sequence = bytes.get_u64_le();
        let tag = bytes.get_u64_le();
        let look_back_to = bytes.get_u64_le();
        let payload_bytes = (word >> 8) as u32 % (1 << SIZE_BITS);
        if word != first_word(word as u8, payload_bytes) {
            return Err(BadFrame::Header);
        }
        let kind = match (word as u8, payload_bytes as usize, sequence, look_back_to) {
            (1, 1..=MAX_RECORD_BYTES, ..=MAX_SEQUENCE, 0) => Kind::Record,
            (2, 1..=MAX_RECORD_BYTES, ..=MAX_SEQUENCE, _) => {
                Kind::Resent { look_back_to: Offset(look_back_to) }
            }
            (3, 0, 0, 0) => Kind::Pad,
            (VOID, ..=MAX_RECORD_BYTES, 0, 0) => Kind::Void,
            _ => return Err(BadFrame::Header),
        };
        Ok(Self {
            kind,
            payload_bytes,
            writer: WriterId(writer),
            sequence: Sequence(sequence),
            tag,
            payload_checksum: bytes.get_u32_le(),
            checksum: bytes.get_u32_le(),
        })
    }

    /// Reads a header that must have been stamped for this place. Its length can then be trusted.
    pub fn decode_at(bytes: &[u8], handle: Handle, position: u32) -> Result<Self, BadFrame> {
        let header = Self::decode(bytes)?;
        if header.stamp(handle, position) == header { Ok(header) } else { Err(BadFrame::Header) }
    }

    /// Checks the payload of `frame`, which starts with this header.
    pub fn verify_payload(&self, frame: &[u8]) -> Result<(), BadFrame> {
        let payload = frame.get(HEADER_BYTES..self.frame_bytes()).ok_or(BadFrame::Incomplete)?;
        if crc(payload) == self.payload_checksum { Ok(()) } else { Err(BadFrame::Payload) }
    }
}

/// The first word of a frame that holds one record as it was appended: no codec, no flags, and both sizes the same.
fn first_word(kind: u8, payload_bytes: u32) -> u64 {
    let size = u64::from(payload_bytes);
    u64::from(kind) | size << 8 | size << (8 + SIZE_BITS)
}

/// The voids that fill these positions of a chunk exactly. There must be room for a header.
pub fn voids(handle: Handle, positions: Range<u32>) -> Vec<u8> {
    assert!(positions.len() >= HEADER_BYTES, "a void takes the place of at least one frame");
    let mut frames = Vec::with_capacity(positions.len());
    while frames.len() < positions.len() {
        let room = positions.len() - frames.len() - HEADER_BYTES;
        // A void that isn't the last leaves room for another.
        let payload = vec![0; if room <= MAX_RECORD_BYTES { room } else { MAX_RECORD_BYTES - HEADER_BYTES }];
        let (payload_bytes, payload_checksum) = (payload.len() as u32, crc(&payload));
        let header = Header { kind: Kind::Void, payload_bytes, payload_checksum, ..Header::PAD };
        frames.extend(header.stamp(handle, positions.start + frames.len() as u32).encode());
        frames.extend(payload);
    }
    frames
}

/// Checks the whole frame at the start of `bytes`, which were read from `position` in the chunk `handle`.
pub fn verify(bytes: &[u8], handle: Handle, position: u32) -> Result<Header, BadFrame> {
    let header = Header::decode_at(bytes, handle, position)?;
    header.verify_payload(bytes)?;
    Ok(header)
}

/// Checks `bytes`, which continue the chunk where `digest` leaves off, and adds each good frame to it.
///
/// On an error, `digest` describes everything before the frame at fault.
pub fn verify_all(mut bytes: &[u8], handle: Handle, digest: &mut ChunkDigest) -> Result<(), BadFrame> {
    while !bytes.is_empty() {
        if digest.padded {
            return Err(BadFrame::Header);
        }
        let header = verify(bytes, handle, digest.length)?;
        digest.add(&header);
        bytes = &bytes[header.frame_bytes()..];
    }
    Ok(())
}
