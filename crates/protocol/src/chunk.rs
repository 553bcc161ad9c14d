//! Chunks: how they are named, measured and described.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::coding::PieceNumber;
use crate::frame::{HEADER_BYTES, Header, Kind, LEVEL_0_RECORD_BYTES, MAX_PAYLOAD_BYTES, MAX_RECORD_BYTES};
use crate::level::{Feature, Level, Since};
use crate::{Addr, ChunkIndex, DiskId, FileId, LeaseId, Offset, Version};

/// The most bytes that a chunk holds. Fixed for the life of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32")]
pub struct ChunkSize(u32);

impl TryFrom<u32> for ChunkSize {
    type Error = &'static str;

    fn try_from(bytes: u32) -> Result<Self, Self::Error> {
        if (256..=1 << 30).contains(&bytes) {
            Ok(Self(bytes))
        } else {
            Err("a chunk holds 256 bytes to 1 GiB")
        }
    }
}

impl ChunkSize {
    /// 64 MiB.
    pub const DEFAULT: Self = Self(64 << 20);

    /// The chunk size in bytes.
    pub fn bytes(self) -> u32 {
        self.0
    }

    /// The largest record: 1 MiB, or a quarter of the chunk if that is less, but no less than level 0 takes.
    pub fn max_record_bytes(self) -> usize {
        (self.0 as usize / 4).clamp(LEVEL_0_RECORD_BYTES, MAX_RECORD_BYTES).min(self.max_payload_bytes())
    }

    /// The largest record that a cluster at this level takes.
    pub fn max_record_bytes_at(self, level: Level) -> usize {
        self.max_record_bytes().min(if level.has(Feature::Packs) {
            MAX_RECORD_BYTES
        } else {
            LEVEL_0_RECORD_BYTES
        })
    }

    /// The largest payload that fits in a chunk along with a pad.
    pub fn max_payload_bytes(self) -> usize {
        MAX_PAYLOAD_BYTES.min(self.0 as usize - 2 * HEADER_BYTES)
    }

    /// The index of the chunk that `offset` is in. An offset beyond any that a file can reach falls in the last
    /// chunk.
    pub fn index_of(self, offset: Offset) -> ChunkIndex {
        ChunkIndex((offset.0 / u64::from(self.0)).try_into().unwrap_or(u32::MAX))
    }

    /// How far into its chunk `offset` is.
    pub fn position_of(self, offset: Offset) -> u32 {
        (offset.0 % u64::from(self.0)) as u32
    }

    /// The offset of a chunk's first byte.
    pub fn start_of(self, index: ChunkIndex) -> Offset {
        Offset(u64::from(index.0) * u64::from(self.0))
    }

    /// Where a chunk that holds `digest` leaves off: after a pad, that is the start of the next.
    pub fn end_of(self, index: ChunkIndex, digest: &ChunkDigest) -> Offset {
        self.start_of(index) + u64::from(if digest.padded { self.0 } else { digest.length })
    }
}

/// Names a chunk's bytes. It includes the lease, so it is never reused (S2), and so all replicas of one handle
/// are prefixes of the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle {
    pub lease: LeaseId,
    pub index: ChunkIndex,
}

impl fmt::Display for Handle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.lease, self.index)
    }
}

impl FromStr for Handle {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (file, rest) = text.split_once('-')?;
            let (version, index) = rest.split_once('-')?;
            let lease = LeaseId { file: FileId(file.parse().ok()?), version: Version(version.parse().ok()?) };
            Some(lease.handle(ChunkIndex(index.parse().ok()?)))
        };
        parse().ok_or("expected three numbers, such as 7-2-31")
    }
}

/// The length, checksum and record count of a prefix of a chunk, which ends at a frame boundary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkDigest {
    pub length: u32,
    /// Folded from each frame's checksum in turn, so it covers every byte without reading any twice.
    pub checksum: u32,
    /// Each record of a pack counts.
    pub records: u32,
    /// The last frame is a pad, and nothing can follow.
    pub padded: bool,
    /// How much longer the chunk would be if each record were uncompressed, in a frame of its own.
    pub saved_bytes: Since<1, i64>,
}

impl ChunkDigest {
    pub fn add(&mut self, frame: &Header) {
        assert!(!self.padded, "a frame follows a pad");
        self.length += frame.frame_bytes() as u32;
        self.checksum = (self.checksum.rotate_left(5) ^ frame.checksum).wrapping_mul(0x9E37_79B1);
        self.padded = frame.kind == Kind::Pad;
        self.records += frame.records();
        if let Some(pack) = frame.pack {
            let unpacked = i64::from(pack.records) * HEADER_BYTES as i64 + i64::from(pack.appended_bytes);
            *self.saved_bytes += unpacked - frame.frame_bytes() as i64;
        }
    }

    /// The size of its records as they were appended.
    pub fn payload_bytes(&self) -> u64 {
        let frames = u64::from(self.records) + u64::from(self.padded);
        let unpacked = u64::from(self.length).saturating_add_signed(*self.saved_bytes);
        unpacked.saturating_sub(frames * HEADER_BYTES as u64)
    }

    /// The size of its records in an S3 object, duplicates and all.
    pub fn rendered_bytes(&self) -> u64 {
        crate::frame::rendered_bytes(self.records.into(), self.payload_bytes())
    }

    /// Its size as retention and trims count it: what is stored, but never more than was appended. So a rule keeps at least
    /// the bytes that it names, however its records are framed.
    pub fn retained_bytes(&self) -> u64 {
        self.payload_bytes().min(self.length.into())
    }
}

/// A disk that holds a replica, and the server to ask for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub addr: Addr,
    pub disk: DiskId,
}

/// A finished or sealed chunk, as the coordinator's table has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub handle: Handle,
    /// A finished chunk keeps its lease's version. A sealed one has the seal's.
    pub version: Version,
    pub digest: ChunkDigest,
    /// The disks that answer reads of it. Those believed to be up come first.
    pub holders: Vec<Holder>,
    /// Its seal has yet to be confirmed by three holders, so records in it that were never acknowledged
    /// could still be truncated (S13).
    pub provisional: bool,
    pub coding: Since<1, Option<Box<Coding>>>,
}

/// What a reader needs in order to ask the right holder of a coded chunk first. Any holder answers for the whole chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coding {
    /// The length of the chunk that was coded. A snapshot may have only a prefix of it.
    pub chunk_length: u32,
    /// The piece that each of the first holders has. Any further holders have whole replicas.
    pub pieces: Vec<PieceNumber>,
}
