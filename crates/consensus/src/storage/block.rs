//! The checksummed block, of which every file in the directory is a sequence.

use bytes::{Buf, Bytes};
use protocol::frame::crc;
use protocol::wire::decode_message;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::raft_types::RaftId;

pub const HEADER_BYTES: usize = 12;

/// Where a block belongs. Its header's checksum covers this, so it is valid nowhere else: not in a stale
/// extent of another file, and not inside a command that a user chose.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockAddress {
    pub member: RaftId,
    pub file: u64,
    pub position: u64,
}

impl BlockAddress {
    pub fn start_of(member: RaftId, file: u64) -> Self {
        Self { member, file, position: 0 }
    }

    pub fn after(self, bytes: usize) -> Self {
        Self { position: self.position + bytes as u64, ..self }
    }

    /// The size of a block here, once it is padded to end at a multiple of `alignment`.
    pub fn padded(self, size: usize, alignment: u64) -> usize {
        (self.after(size).position.next_multiple_of(alignment) - self.position) as usize
    }

    fn checksum(self, length: u32, body_checksum: u32) -> u32 {
        let fields = u64::from(length) | u64::from(body_checksum) << 32;
        crc([self.member.0, self.file, self.position, fields].map(u64::to_le_bytes).as_flattened())
    }
}

pub fn encode(address: BlockAddress, value: &impl Serialize) -> Bytes {
    encode_padded(address, value, 1)
}

/// A block whose body goes on in zeros after the value, up to a multiple of `alignment` in the file.
pub fn encode_padded(address: BlockAddress, value: &impl Serialize, alignment: u64) -> Bytes {
    let mut block =
        postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("everything stored can be encoded");
    block.resize(address.padded(block.len(), alignment), 0);
    let (header, body) = block.split_at_mut(HEADER_BYTES);
    let (length, checksum) = (u32::try_from(body.len()).expect("blocks are bounded"), crc(body));
    let fields = [length, checksum, address.checksum(length, checksum)];
    header.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
    block.into()
}

/// The size of the block that `bytes` starts with, if they start with a sound header.
pub fn size(address: BlockAddress, bytes: &[u8]) -> Option<usize> {
    let mut header = bytes.get(..HEADER_BYTES)?;
    let (length, checksum) = (header.get_u32_le(), header.get_u32_le());
    (length > 0 && header.get_u32_le() == address.checksum(length, checksum))
        .then_some(HEADER_BYTES + length as usize)
}

/// The body of the block that `bytes` starts with, if it is whole and sound.
pub fn body(address: BlockAddress, bytes: &[u8]) -> Option<&[u8]> {
    let body = bytes.get(HEADER_BYTES..size(address, bytes)?)?;
    (crc(body).to_le_bytes() == bytes[4..8]).then_some(body)
}

/// The value in the block that `bytes` starts with, and the block's size.
pub fn decode<T: DeserializeOwned>(address: BlockAddress, bytes: &[u8]) -> Option<(T, usize)> {
    let body = body(address, bytes)?;
    Some((decode_message(body).ok()?, HEADER_BYTES + body.len()))
}
