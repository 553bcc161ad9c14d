//! The two kinds of file that let extents leave memory. Both can be made again from the segments' indexes.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use protocol::frame::crc;
use protocol::{ChunkIndex, FileId, Handle, LeaseId, Version};

use super::Extent;

/// One replica's extents in order of position, each with the salt of its segment.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ExtentList(pub Vec<(u64, Extent)>);

/// The replicas that have ever had bytes in one segment.
pub struct Tenants {
    /// Each with how many bytes the segment's index lists for it.
    pub bytes: BTreeMap<Handle, u32>,
    /// The segment may have bytes of others too, which have been removed.
    pub has_removed: bool,
}

impl ExtentList {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        for &(salt, Extent { position, length, segment, offset }) in &self.0 {
            out.put_u64_le(salt);
            [position, length, segment, offset].into_iter().for_each(|field| out.put_u32_le(field));
        }
        with_checksum(out)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let decode = |mut entry: &[u8]| {
            let salt = entry.get_u64_le();
            let [position, length, segment, offset] = [(); 4].map(|()| entry.get_u32_le());
            let is_sound = length > 0 && position.max(offset).checked_add(length).is_some();
            is_sound.then_some((salt, Extent { position, length, segment, offset }))
        };
        checked(bytes)?.chunks_exact(24).map(decode).collect::<Option<_>>().map(Self)
    }
}

impl Tenants {
    pub fn encode(&self) -> Bytes {
        let mut out = vec![self.has_removed.into()];
        for (Handle { lease, index }, bytes) in &self.bytes {
            out.put_u64_le(lease.file.0);
            [lease.version.0, index.0, *bytes].into_iter().for_each(|field| out.put_u32_le(field));
        }
        with_checksum(out)
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let decode = |mut entry: &[u8]| {
            let lease = LeaseId { file: FileId(entry.get_u64_le()), version: Version(entry.get_u32_le()) };
            (lease.handle(ChunkIndex(entry.get_u32_le())), entry.get_u32_le())
        };
        let (has_removed, entries) = checked(bytes)?.split_first()?;
        Some(Self { bytes: entries.chunks_exact(20).map(decode).collect(), has_removed: *has_removed != 0 })
    }
}

fn with_checksum(mut body: Vec<u8>) -> Bytes {
    body.put_u32_le(crc(&body));
    body.into()
}

fn checked(bytes: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = bytes.split_last_chunk()?;
    (!body.is_empty() && crc(body) == u32::from_le_bytes(*checksum)).then_some(body)
}
