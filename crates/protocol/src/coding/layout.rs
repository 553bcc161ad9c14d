//! Which piece has which of a chunk's bytes. This is part of the stored format, and depends only on the chunk's length.
//!
//! A chunk is cut into *cells*, which are dealt to the six data pieces in turn. Six cells and their three parity cells make a
//! *stripe*. The last stripe's cells shrink to fit what is left, and are filled up with zeros.

use std::ops::Range;

use super::{DATA_PIECES, PieceNumber};

const CELL_BYTES_MAX: u32 = 1 << 20;
const BLOCKS_PER_CELL: u32 = 16;
/// The code mixes the bytes within each run of this many, so only whole runs can be decoded.
pub(super) const CODE_WORD_BYTES: u32 = 64;
const CELLS_PER_STRIPE: u32 = DATA_PIECES as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    chunk_length: u32,
    cell_bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stripe {
    pub in_chunk: Range<u32>,
    /// Where each piece has its cell of this stripe.
    pub in_piece: Range<u32>,
}

/// Some consecutive bytes of a chunk that one data piece has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub number: PieceNumber,
    pub in_piece: Range<u32>,
}

impl Layout {
    /// Cells are 1 MiB, or for a chunk under 6 MiB, the largest power of two with which it fills a stripe.
    pub fn of(chunk_length: u32) -> Self {
        let share = (chunk_length / CELLS_PER_STRIPE).clamp(CODE_WORD_BYTES, CELL_BYTES_MAX);
        Self { chunk_length, cell_bytes: 1 << share.ilog2() }
    }

    pub fn piece_bytes(self) -> u32 {
        self.stripe_at(self.chunk_length).in_piece.end
    }

    /// How many of a piece's bytes share a checksum.
    pub fn block_bytes(self) -> u32 {
        (self.cell_bytes / BLOCKS_PER_CELL).max(CODE_WORD_BYTES)
    }

    /// The whole blocks that cover a range of a piece. Nothing smaller can be checked or decoded.
    pub fn blocks_around(self, in_piece: &Range<u32>) -> Range<u32> {
        let (block, piece_bytes) = (self.block_bytes(), self.piece_bytes());
        let end = in_piece.end.min(piece_bytes).next_multiple_of(block).min(piece_bytes);
        in_piece.start.min(end) / block * block..end
    }

    /// Each of these whole blocks by itself.
    pub fn each_block(self, blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
        let (block, end) = (self.block_bytes(), blocks.end);
        blocks.step_by(block as usize).map(move |start| start..end.min(start + block))
    }

    pub fn stripes(self) -> impl Iterator<Item = Stripe> + Clone {
        (0..self.chunk_length).step_by(self.stripe_bytes() as usize).map(move |start| self.stripe_at(start))
    }

    /// The bytes from `position` to the end of its cell. `None` if the chunk ends before that.
    pub fn slice_at(self, position: u32) -> Option<Slice> {
        let stripe = (position < self.chunk_length).then(|| self.stripe_at(position))?;
        let number = PieceNumber::ALL[((position - stripe.in_chunk.start) / stripe.cell_bytes()) as usize];
        let cell = stripe.cell_in_chunk(number);
        let in_piece = |position| stripe.in_piece.start + (position - cell.start);
        Some(Slice { number, in_piece: in_piece(position)..in_piece(cell.end) })
    }

    /// The slices that make up a range of the chunk, in order. They stop short where the chunk does.
    pub fn slices(self, mut positions: Range<u32>) -> impl Iterator<Item = Slice> {
        std::iter::from_fn(move || {
            let mut slice = self.slice_at(positions.start).filter(|_| !positions.is_empty())?;
            let length = slice.in_piece.len().min(positions.len()) as u32;
            slice.in_piece.end = slice.in_piece.start + length;
            positions.start += length;
            Some(slice)
        })
    }

    /// The chunk's bytes, from its six whole data pieces.
    pub fn join(self, data: &[impl AsRef<[u8]>; DATA_PIECES]) -> Vec<u8> {
        let bytes_of = |Slice { number, in_piece }| {
            &data[number.index()].as_ref()[in_piece.start as usize..in_piece.end as usize]
        };
        Vec::from_iter(self.slices(0..self.chunk_length).map(bytes_of)).concat()
    }

    fn stripe_bytes(self) -> u32 {
        self.cell_bytes * CELLS_PER_STRIPE
    }

    fn stripe_at(self, position: u32) -> Stripe {
        let nth = position / self.stripe_bytes();
        let (start, start_in_piece) = (nth * self.stripe_bytes(), nth * self.cell_bytes);
        let length = self.stripe_bytes().min(self.chunk_length - start);
        let cell_bytes = length.div_ceil(CELLS_PER_STRIPE).next_multiple_of(CODE_WORD_BYTES);
        Stripe { in_chunk: start..start + length, in_piece: start_in_piece..start_in_piece + cell_bytes }
    }
}

impl Stripe {
    pub fn cell_bytes(&self) -> u32 {
        self.in_piece.len() as u32
    }

    /// The chunk's bytes in a data piece's cell. In the last stripe they may not fill it.
    pub fn cell_in_chunk(&self, number: PieceNumber) -> Range<u32> {
        let boundary =
            |nth: u32| self.in_chunk.start.saturating_add(nth * self.cell_bytes()).min(self.in_chunk.end);
        boundary(number as u32)..boundary(number as u32 + 1)
    }
}
