//! Frames: what a chunk is made of, on the wire and on disk alike. `docs/reference/chunk-format.md` has the layout.
//!
//! A writer builds a frame, the primary [binds it to its place](Header::placed), and from there the same
//! bytes travel to three disks and on to every reader.

use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::level::{Feature, Level};
use crate::pack::MAX_UNPACKED_BYTES;
pub use crate::walker::{Walked, Walker};
use crate::{
    ChunkDigest, ChunkIndex, ChunkSize, Handle, Incarnation, LeaseId, Offset, Secret, Sequence, WriterId,
};

pub const HEADER_BYTES: usize = 48;
pub const MAX_RECORD_BYTES: usize = 1 << 20;
/// The longest record that level 0 takes.
pub const LEVEL_0_RECORD_BYTES: usize = 256 << 10;
/// A payload has room for the longest record, and 64 KiB more for its key, its headers and their encoding.
pub const MAX_PAYLOAD_BYTES: usize = MAX_RECORD_BYTES + (64 << 10);
pub const MAX_FRAME_BYTES: usize = HEADER_BYTES + MAX_PAYLOAD_BYTES;
pub const MAX_PACK_RECORDS: u32 = 1 << (COUNT_BITS + MORE_COUNT_BITS);
/// A pack's first sequence number is below this, since the top byte of that field has other uses.
pub const PACK_SEQUENCE_LIMIT: u64 = 1 << PACK_SEQUENCE_BITS;

/// Holders of different releases must fill a gap with the same voids, so this never changes.
const MAX_VOID_BYTES: usize = 256 << 10;

const PLACE_BYTES: usize = 20;

/// Far more than any writer sends, and low enough that counting on from it can't overflow.
const MAX_SEQUENCE: u64 = u64::MAX / 2;

/// A header's first word has a byte for the kind, codec and flags, two sizes of this many bits, and a count.
const SIZE_BITS: u32 = 22;
const COUNT_BITS: u32 = 12;

/// A pack's third word has its sequence number, then more bits of its count, and then two more of its appended size.
const PACK_SEQUENCE_BITS: u32 = 56;
const MORE_COUNT_BITS: u32 = 6;

/// A stamped resend keeps this many leading bits of its bound, and has six more to say how far to shift them.
const BOUND_BITS: u32 = 26;
const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

const RECORD: u8 = 1;
const RESENT: u8 = 2;
const PAD: u8 = 3;
/// A void has kind 0 and the last flag, since zeros alone must never be a frame.
const VOID: u8 = 0x80;
const STAMPED_RESENT: u8 = 0x80 | RESENT;
const STAMPED_RESENT_FROM_CHUNK: u8 = 0x80 | RECORD;
const KIND_MASK: u8 = 0x83;
const CODEC_SHIFT: u32 = 2;
const PACK_FLAG: u8 = 0x20;
const KAFKA_FLAG: u8 = 0x40;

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

/// How a pack's records are compressed. The numbers are Kafka's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    None = 0,
    Gzip = 1,
    Snappy = 2,
    Lz4 = 3,
    Zstd = 4,
}

impl Codec {
    pub fn from_number(number: u8) -> Option<Self> {
        [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd].get(usize::from(number)).copied()
    }
}

/// What a header says of the [pack](crate::pack) in its payload. It is the writer's claim, which only readers check.
///
/// Record `i` has the frame's offset plus `i`, and the frame's sequence number plus `i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pack {
    pub codec: Codec,
    /// At least one, and no more than the payload has bytes.
    pub records: u32,
    /// The total length of the records' values, keys, and headers' names and values. It is below 16 MiB.
    pub appended_bytes: u32,
    /// It is a Kafka producer's batch.
    pub is_kafka: bool,
}

impl Pack {
    /// The most that the records may take once decompressed. It leaves room for the lengths of the shortest headers.
    pub fn unpacked_bytes_max(&self) -> usize {
        MAX_UNPACKED_BYTES.min(3 * self.appended_bytes as usize + 40 * self.records as usize)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub payload_bytes: u32,
    /// `None` if the payload is one record, as it was appended.
    pub pack: Option<Pack>,
    pub writer: WriterId,
    /// That of the frame's first record.
    pub sequence: Sequence,
    /// When the primary took the frame, in microseconds since 1970, or zero if it doesn't say. See [`Self::stamped`].
    pub stamp_us: u64,
    /// Set in a stamped resend whose bound is the start of this chunk. A header doesn't know the chunk size, so its kind has
    /// a bound of 0 until [`Self::with_bound_in`] is called.
    pub bound_chunk: Option<ChunkIndex>,
    /// The primary's proof that a frame begins here: see [`FrameKey`]. Readers ignore it.
    pub tag: u64,
    /// Computed by the writer, and checked by everyone after it.
    pub payload_checksum: u32,
    /// Covers the fields above, the chunk's handle and the frame's position. Zero until placed.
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

    /// A tag which says that all but the last `uncommitted` of its chunk's earlier frames are committed, if that fits.
    pub fn tag_with_commit(&self, handle: Handle, position: u32, uncommitted: u32) -> u64 {
        self.tag(handle, position) ^ u64::from(u16::try_from(uncommitted.saturating_add(1)).unwrap_or(0))
    }

    /// Whether the primary wrote this header here.
    pub fn has_tagged(&self, header: &Header, handle: Handle, position: u32) -> bool {
        self.commit_code(header, handle, position).is_some()
    }

    /// How far into `bytes`, which were read from `position`, the first header is that the primary wrote. The search goes
    /// through payloads, in which a writer may have put headers of its own, so a good checksum isn't enough.
    pub fn find_frame(&self, bytes: &[u8], handle: Handle, position: u32) -> Option<usize> {
        bytes.windows(HEADER_BYTES).zip(position..).position(|(bytes, at)| {
            Header::decode_at(bytes, handle, at).is_ok_and(|header| self.has_tagged(&header, handle, at))
        })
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

/// The size of some records in an S3 object, where each takes a newline and as many bytes as were appended.
pub fn rendered_bytes(records: u64, appended_bytes: u64) -> u64 {
    records + appended_bytes
}

impl Header {
    pub const PAD: Self = Self {
        kind: Kind::Pad,
        payload_bytes: 0,
        pack: None,
        writer: WriterId(0),
        sequence: Sequence(0),
        stamp_us: 0,
        bound_chunk: None,
        tag: 0,
        payload_checksum: 0,
        checksum: 0,
    };

    /// The header of a frame that holds one record, with no pack.
    pub fn record(writer: WriterId, sequence: Sequence, payload: &[u8]) -> Self {
        Self::of(writer, sequence, None, payload)
    }

    pub fn of(writer: WriterId, sequence: Sequence, pack: Option<Pack>, payload: &[u8]) -> Self {
        assert!((1..=MAX_PAYLOAD_BYTES).contains(&payload.len()), "a record is checked before it is framed");
        let (payload_bytes, payload_checksum) = (payload.len() as u32, crc(payload));
        Self { kind: Kind::Record, payload_bytes, pack, writer, sequence, payload_checksum, ..Self::PAD }
    }

    pub fn frame_bytes(&self) -> usize {
        HEADER_BYTES + self.payload_bytes as usize
    }

    /// How many records the frame holds.
    pub fn records(&self) -> u32 {
        match self.kind {
            Kind::Record | Kind::Resent { .. } => self.pack.map_or(1, |pack| pack.records),
            Kind::Pad | Kind::Void => 0,
        }
    }

    /// The size of those records as they were appended.
    pub fn appended_bytes(&self) -> u32 {
        self.pack.map_or_else(|| self.records() * self.payload_bytes, |pack| pack.appended_bytes)
    }

    pub fn rendered_bytes(&self) -> u64 {
        rendered_bytes(self.records().into(), self.appended_bytes().into())
    }

    /// The sequence number after that of the frame's last record.
    pub fn next_sequence(&self) -> Sequence {
        self.sequence + u64::from(self.records())
    }

    /// Whether the previous release would take this frame for damage.
    pub fn needs_level_1(&self) -> bool {
        self.pack.is_some() || self.stamp_us != 0 || self.payload_bytes as usize > LEVEL_0_RECORD_BYTES
    }

    /// Gives the frame its stamp. That comes before [`placed`](Self::placed), whose checksum covers it.
    ///
    /// A resend shares the field with its bound, so its stamp is rounded down to a second, and its bound to 26 significant
    /// bits. If that would move the bound to an earlier chunk, which may be another lease's, the frame names the bound's chunk
    /// instead. Below [`Feature::ChunkBounds`] it then gets no stamp.
    #[must_use]
    pub fn stamped(self, stamp_us: u64, chunk_size: ChunkSize, level: Level) -> Self {
        let Kind::Resent { look_back_to } = self.kind else { return Self { stamp_us, ..self } };
        let stamp_us = (stamp_us / MICROSECONDS_PER_SECOND).min(u32::MAX.into()) * MICROSECONDS_PER_SECOND;
        let rounded = widen_bound(narrow_bound(look_back_to));
        let chunk = chunk_size.index_of(look_back_to);
        let (look_back_to, bound_chunk) = match chunk_size.index_of(rounded) == chunk {
            true if stamp_us != 0 => (rounded, None),
            false if stamp_us != 0 && level.has(Feature::ChunkBounds) => (Offset(0), Some(chunk)),
            _ => return Self { stamp_us: 0, bound_chunk: None, ..self },
        };
        Self { kind: Kind::Resent { look_back_to }, stamp_us, bound_chunk, ..self }
    }

    /// Turns a bound that names a chunk into an offset.
    #[must_use]
    pub fn with_bound_in(self, chunk_size: ChunkSize) -> Self {
        let Some(chunk) = self.bound_chunk else { return self };
        Self { kind: Kind::Resent { look_back_to: chunk_size.start_of(chunk) }, ..self }
    }

    /// Binds the frame to its place, so that it verifies nowhere else.
    #[must_use]
    pub fn placed(self, handle: Handle, position: u32) -> Self {
        Self { checksum: header_checksum(&self.encode(), handle, position), ..self }
    }

    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        let (kind, stamp_or_bound) = match self.kind {
            Kind::Record => (RECORD, self.stamp_us),
            Kind::Resent { look_back_to } if self.stamp_us == 0 => (RESENT, look_back_to.0),
            Kind::Resent { look_back_to } => {
                let seconds = self.stamp_us / MICROSECONDS_PER_SECOND;
                let (kind, bound) = match self.bound_chunk {
                    Some(chunk) => (STAMPED_RESENT_FROM_CHUNK, chunk.0),
                    None => (STAMPED_RESENT, narrow_bound(look_back_to)),
                };
                (kind, seconds << 32 | u64::from(bound))
            }
            Kind::Pad => (PAD, self.stamp_us),
            Kind::Void => (VOID, 0),
        };
        let flags = self.pack.map_or(0, |pack| {
            PACK_FLAG | (pack.codec as u8) << CODEC_SHIFT | if pack.is_kafka { KAFKA_FLAG } else { 0 }
        });
        let appended = u64::from(self.pack.map_or(self.payload_bytes, |pack| pack.appended_bytes));
        let further = u64::from(self.pack.map_or(0, |pack| pack.records.wrapping_sub(1)));
        let sizes = u64::from(self.payload_bytes) | bits(appended, 0, SIZE_BITS) << SIZE_BITS;
        let overflow = further >> COUNT_BITS | (appended >> SIZE_BITS) << MORE_COUNT_BITS;

        let mut bytes = [0; HEADER_BYTES];
        let mut out = &mut bytes[..];
        out.put_u64_le(u64::from(kind | flags) | sizes << 8 | further << (8 + 2 * SIZE_BITS));
        out.put_u64_le(self.writer.0);
        out.put_u64_le(self.sequence.0 | overflow << PACK_SEQUENCE_BITS);
        out.put_u64_le(self.tag);
        out.put_u64_le(stamp_or_bound);
        out.put_u32_le(self.payload_checksum);
        out.put_u32_le(self.checksum);
        bytes
    }

    /// Reads the fields, and checks only that they make sense.
    pub fn decode(bytes: &[u8]) -> Result<Self, BadFrame> {
        let bytes = bytes.first_chunk().ok_or(BadFrame::Incomplete)?;
        // Each header has one encoding, so a stray bit in a field that its kind doesn't use shows as a difference.
        Self::parse(bytes).filter(|it| it.is_lawful() && it.encode() == *bytes).ok_or(BadFrame::Header)
    }

    fn parse(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let mut bytes = &bytes[..];
        let word = bytes.get_u64_le();
        let writer = WriterId(bytes.get_u64_le());
        let mut sequence = bytes.get_u64_le();
        let tag = bytes.get_u64_le();
        let stamp_or_bound = bytes.get_u64_le();
        let mut bound_chunk = None;
        let (kind, stamp_us) = match word as u8 & KIND_MASK {
            RECORD => (Kind::Record, stamp_or_bound),
            RESENT => (Kind::Resent { look_back_to: Offset(stamp_or_bound) }, 0),
            STAMPED_RESENT => {
                let look_back_to = widen_bound(stamp_or_bound as u32);
                (Kind::Resent { look_back_to }, (stamp_or_bound >> 32) * MICROSECONDS_PER_SECOND)
            }
            STAMPED_RESENT_FROM_CHUNK => {
                bound_chunk = Some(ChunkIndex(stamp_or_bound as u32));
                (Kind::Resent { look_back_to: Offset(0) }, (stamp_or_bound >> 32) * MICROSECONDS_PER_SECOND)
            }
            PAD => (Kind::Pad, stamp_or_bound),
            VOID => (Kind::Void, 0),
            _ => return None,
        };
        let mut pack = None;
        if word as u8 & PACK_FLAG != 0 {
            let overflow = sequence >> PACK_SEQUENCE_BITS;
            let further = word >> (8 + 2 * SIZE_BITS) | bits(overflow, 0, MORE_COUNT_BITS) << COUNT_BITS;
            let appended = bits(word, 8 + SIZE_BITS, SIZE_BITS) | (overflow >> MORE_COUNT_BITS) << SIZE_BITS;
            sequence %= PACK_SEQUENCE_LIMIT;
            pack = Some(Pack {
                codec: Codec::from_number(bits(word, CODEC_SHIFT, 3) as u8)?,
                records: further as u32 + 1,
                appended_bytes: appended as u32,
                is_kafka: word as u8 & KAFKA_FLAG != 0,
            });
        }
        Some(Self {
            kind,
            payload_bytes: bits(word, 8, SIZE_BITS) as u32,
            pack,
            writer,
            sequence: Sequence(sequence),
            stamp_us,
            bound_chunk,
            tag,
            payload_checksum: bytes.get_u32_le(),
            checksum: bytes.get_u32_le(),
        })
    }

    fn is_lawful(&self) -> bool {
        let payload_bytes = self.payload_bytes as usize;
        let holds_nothing = self.pack.is_none() && self.sequence.0 == 0;
        match self.kind {
            Kind::Record | Kind::Resent { .. } => {
                (self.records() as usize..=MAX_PAYLOAD_BYTES).contains(&payload_bytes)
                    && self.sequence.0 <= MAX_SEQUENCE
            }
            Kind::Pad => holds_nothing && payload_bytes == 0,
            Kind::Void => holds_nothing && payload_bytes <= MAX_VOID_BYTES,
        }
    }

    /// Reads a header that must have been written for this place. Its length can then be trusted.
    pub fn decode_at(bytes: &[u8], handle: Handle, position: u32) -> Result<Self, BadFrame> {
        let header = Self::decode(bytes)?;
        if header_checksum(bytes, handle, position) == header.checksum {
            Ok(header)
        } else {
            Err(BadFrame::Header)
        }
    }

    /// Checks the payload of `frame`, which starts with this header.
    pub fn verify_payload(&self, frame: &[u8]) -> Result<(), BadFrame> {
        let payload = frame.get(HEADER_BYTES..self.frame_bytes()).ok_or(BadFrame::Incomplete)?;
        if crc(payload) == self.payload_checksum { Ok(()) } else { Err(BadFrame::Payload) }
    }
}

fn header_checksum(header: &[u8], handle: Handle, position: u32) -> u32 {
    const COVERED_BYTES: usize = HEADER_BYTES - 4;
    let mut covered = [0; COVERED_BYTES + PLACE_BYTES];
    covered[..COVERED_BYTES].copy_from_slice(&header[..COVERED_BYTES]);
    covered[COVERED_BYTES..].copy_from_slice(&place(handle, position));
    crc(&covered)
}

/// The `count` bits of `word` from bit `first` on.
fn bits(word: u64, first: u32, count: u32) -> u64 {
    (word >> first) % (1 << count)
}

/// A resend's bound in 32 bits, rounded down. It doesn't depend on the chunk size, so a disk can be read without that.
fn narrow_bound(bound: Offset) -> u32 {
    let shift = (u64::BITS - bound.0.leading_zeros()).saturating_sub(BOUND_BITS);
    shift << BOUND_BITS | (bound.0 >> shift) as u32
}

fn widen_bound(narrow: u32) -> Offset {
    Offset(bits(narrow.into(), 0, BOUND_BITS) << (narrow >> BOUND_BITS))
}

/// Whether any of these whole, verified frames holds a Kafka producer's batch. It is far quicker than decoding their headers.
pub fn has_kafka_batch(mut frames: &[u8]) -> bool {
    while let Some(word) = frames.first_chunk().map(|bytes| u64::from_le_bytes(*bytes)) {
        if word as u8 & KAFKA_FLAG != 0 {
            return true;
        }
        frames = &frames[HEADER_BYTES + bits(word, 8, SIZE_BITS) as usize..];
    }
    false
}

/// The voids that fill these positions of a chunk exactly. There must be room for a header.
pub fn voids(handle: Handle, positions: Range<u32>) -> Vec<u8> {
    assert!(positions.len() >= HEADER_BYTES, "a void takes the place of at least one frame");
    let mut frames = Vec::with_capacity(positions.len());
    while frames.len() < positions.len() {
        let room = positions.len() - frames.len() - HEADER_BYTES;
        // A void that isn't the last leaves room for another.
        let payload = vec![0; if room <= MAX_VOID_BYTES { room } else { MAX_VOID_BYTES - HEADER_BYTES }];
        let (payload_bytes, payload_checksum) = (payload.len() as u32, crc(&payload));
        let header = Header { kind: Kind::Void, payload_bytes, payload_checksum, ..Header::PAD };
        frames.extend(header.placed(handle, positions.start + frames.len() as u32).encode());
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
pub fn verify_all(bytes: &[u8], handle: Handle, digest: &mut ChunkDigest) -> Result<(), BadFrame> {
    let mut walker = Walker::new(handle, *digest);
    let fed = walker.feed(bytes, |_, _, _| ());
    *digest = walker.digest();
    fed.and(if walker.is_mid_frame() { Err(BadFrame::Incomplete) } else { Ok(()) })
}
