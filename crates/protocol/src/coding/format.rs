//! A piece's file: blocks that are each followed by a checksum, and then a footer. `docs/reference/chunk-format.md` has
//! the layout.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::{CodedChunk, PIECES, PieceChecksum, PieceName, PieceNumber};
use crate::ChunkDigest;
use crate::frame::crc;

const CHECKSUM_BYTES: usize = 4;
/// Names the code: Reed–Solomon 6+3 over GF(2^16), as Leopard computes it.
const CODE: &[u8; 8] = b"RS16-6+3";
const NAME_BYTES: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadPiece {
    #[error("its block at position {0} is damaged or missing")]
    Block(u32),
    #[error("its footer is damaged or missing")]
    Footer,
    #[error("its blocks aren't those that its footer describes")]
    Contents,
}

impl PieceName {
    /// Where the file has these [whole blocks](super::Layout::blocks_around) and their checksums.
    pub fn stored_range(self, blocks: &Range<u32>) -> Range<u64> {
        let checksums_before = |position: u32| u64::from(position.div_ceil(self.layout().block_bytes()));
        let stored = |position| u64::from(position) + checksums_before(position) * CHECKSUM_BYTES as u64;
        stored(blocks.start)..stored(blocks.end)
    }

    pub fn footer_range(self) -> Range<u64> {
        let start = self.stored_range(&(0..self.layout().piece_bytes())).end;
        start..start + Footer::BYTES as u64
    }

    /// What the file has for the whole blocks that begin at `position`.
    pub fn add_checksums(self, mut position: u32, blocks: &[u8]) -> Bytes {
        let blocks = blocks.chunks(self.layout().block_bytes() as usize);
        let mut stored = Vec::with_capacity(blocks.clone().map(|block| block.len() + CHECKSUM_BYTES).sum());
        for block in blocks {
            stored.put_slice(block);
            stored.put_u32_le(self.block_checksum(position, block));
            position += block.len() as u32;
        }
        stored.into()
    }

    /// Checks what was read from the [`stored_range`](Self::stored_range) of some blocks, and returns the blocks.
    pub fn check_blocks(self, blocks: Range<u32>, mut stored: &[u8]) -> Result<Bytes, BadPiece> {
        let mut checked = Vec::with_capacity(blocks.len());
        for Range { start: position, end } in self.layout().each_block(blocks) {
            let block = stored.split_off(..(end - position) as usize);
            let is_good = |block: &&[u8]| stored.try_get_u32_le() == Ok(self.block_checksum(position, block));
            checked.put_slice(block.filter(is_good).ok_or(BadPiece::Block(position))?);
        }
        Ok(checked.into())
    }

    /// It covers the block's place too, so a block of another piece, or of another position, doesn't pass for this one.
    fn block_checksum(self, position: u32, block: &[u8]) -> u32 {
        crc(&[&self.encode()[..], &position.to_le_bytes(), &crc(block).to_le_bytes()].concat())
    }

    fn encode(self) -> [u8; NAME_BYTES] {
        let Self { handle, version, chunk_length, number } = self;
        let mut bytes = [0; NAME_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u64_le(handle.lease.file.0);
        for word in [handle.lease.version.0, handle.index.0, version.0, chunk_length, number as u32] {
            rest.put_u32_le(word);
        }
        bytes
    }
}

/// The end of a piece's file. It has the checksum of every piece, so that one piece can vouch for the making of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footer {
    pub chunk: CodedChunk,
    pub number: PieceNumber,
    pub checksums: [PieceChecksum; PIECES],
}

impl Footer {
    const BYTES: usize = CODE.len() + NAME_BYTES + 20 + (PIECES + 1) * CHECKSUM_BYTES;

    pub fn encode(&self) -> Bytes {
        let ChunkDigest { checksum, records, padded, saved_bytes, length: _ } = self.chunk.digest;
        let mut bytes = [&CODE[..], &self.chunk.piece(self.number).encode()].concat();
        [checksum, records, padded.into()].into_iter().for_each(|word| bytes.put_u32_le(word));
        bytes.put_i64_le(*saved_bytes);
        self.checksums.iter().for_each(|checksum| bytes.put_u32_le(checksum.0));
        bytes.put_u32_le(crc(&bytes));
        bytes.into()
    }

    /// Fails unless it is the footer of the piece with this name.
    pub fn decode(name: PieceName, bytes: &[u8]) -> Result<Self, BadPiece> {
        if bytes.len() != Self::BYTES {
            return Err(BadPiece::Footer);
        }
        let mut rest = &bytes[CODE.len() + NAME_BYTES..];
        let digest = ChunkDigest {
            length: name.chunk_length,
            checksum: rest.get_u32_le(),
            records: rest.get_u32_le(),
            padded: rest.get_u32_le() != 0,
            saved_bytes: rest.get_i64_le().into(),
        };
        let footer = Self {
            chunk: CodedChunk { handle: name.handle, version: name.version, digest },
            number: name.number,
            checksums: std::array::from_fn(|_| PieceChecksum(rest.get_u32_le())),
        };
        if footer.encode() == bytes { Ok(footer) } else { Err(BadPiece::Footer) }
    }

    /// Fails unless `found` is what the footer says of its own piece.
    pub fn check(&self, found: PieceChecksum) -> Result<(), BadPiece> {
        if self.checksums[self.number.index()] == found { Ok(()) } else { Err(BadPiece::Contents) }
    }
}
