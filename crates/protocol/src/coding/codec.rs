//! Reed–Solomon over a stripe's cells. The code itself notices no error, so whatever it gives is checked against a digest.

use std::sync::OnceLock;

use bytes::{Bytes, BytesMut};
use reed_solomon_simd::engine::tables::get_exp_log;
use reed_solomon_simd::engine::utils::xor;
use reed_solomon_simd::engine::{DefaultEngine, Engine, GfElement};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};
use serde::{Deserialize, Serialize};

use super::layout::CODE_WORD_BYTES;
use super::{CodedChunk, DATA_PIECES, PARITY_PIECES, PIECES, PieceNumber, Stripe};
use crate::ChunkDigest;
use crate::frame::{self, Header, Walker};

/// The same range of each piece that is at hand, by number.
pub type Cells = [Option<Bytes>; PIECES];

/// For each data cell, one for each of the six cells that it is decoded from.
type Factors = [[GfElement; DATA_PIECES]; DATA_PIECES];

const WORD_BYTES: usize = CODE_WORD_BYTES as usize;
/// Decoding takes this much of each cell at a time, so that its sums stay in the processor's first cache.
const RUN_BYTES: usize = 4096;
const VALID_SHAPE: &str = "the cells are of one length, and there are enough of them";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes aren't those that the chunk's digest describes")]
pub struct BadChunk;

/// Covers a whole piece. It is folded from the checksum of each cell in turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceChecksum(pub(super) u32);

impl PieceChecksum {
    pub fn add(&mut self, cell: &[u8]) {
        self.0 = frame::crc([self.0, frame::crc(cell)].map(u32::to_le_bytes).as_flattened());
    }
}

/// The six data cells, from any six cells. `None` if there are fewer.
pub fn decode(cells: &Cells) -> Option<[Bytes; DATA_PIECES]> {
    PieceNumber::data().map(|number| decode_cell(cells, number)).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// One data cell, from any six cells. `None` if there are fewer.
///
/// The cells must be [whole blocks](super::Layout::blocks_around), since any other range would be silently misdecoded.
pub fn decode_cell(cells: &Cells, wanted: PieceNumber) -> Option<Bytes> {
    let six: [_; DATA_PIECES] = Vec::from_iter(present(cells).take(DATA_PIECES)).try_into().ok()?;
    let length = six[0].1.len();
    assert!(!wanted.is_parity(), "only data cells are decoded");
    assert!(cells.iter().flatten().all(|cell| cell.len() == length), "the cells are of one length");
    assert!(length.is_multiple_of(WORD_BYTES), "only whole blocks are decoded");
    if let Some(cell) = &cells[wanted.index()] {
        return Some(cell.clone());
    }
    let (engine, factors) = (DefaultEngine::new(), factors(six.map(|(nth, _)| nth))[wanted.index()]);
    let (mut decoded, mut term) = (Vec::with_capacity(length), Vec::new());
    while decoded.len() < length {
        let run = decoded.len()..length.min(decoded.len() + RUN_BYTES);
        decoded.resize(run.end, 0);
        for ((_, cell), factor) in six.iter().zip(factors) {
            cell[run.clone()].as_chunks().0.clone_into(&mut term);
            engine.mul(&mut term, factor);
            xor(decoded[run.clone()].as_chunks_mut().0, &term);
        }
    }
    Some(decoded.into())
}

/// The code is linear, so each missing data cell is a sum of multiples of the `sources`. This gives the logarithms of those
/// factors, which it finds by having the library decode an identity matrix. Six multiplications then do the work of the
/// library's two transforms, which need sixteen cells of memory.
fn factors(sources: [usize; DATA_PIECES]) -> &'static Factors {
    static BY_SOURCES: [OnceLock<Factors>; 1 << PIECES] = [const { OnceLock::new() }; 1 << PIECES];
    BY_SOURCES[sources.iter().map(|nth| 1 << nth).sum::<usize>()].get_or_init(|| {
        let mut decoder = ReedSolomonDecoder::new(DATA_PIECES, PARITY_PIECES, WORD_BYTES).expect(VALID_SHAPE);
        for (column, nth) in sources.into_iter().enumerate() {
            let word: [u8; WORD_BYTES] = std::array::from_fn(|at| (at == column).into());
            let added = match nth.checked_sub(DATA_PIECES) {
                None => decoder.add_original_shard(nth, word),
                Some(parity) => decoder.add_recovery_shard(parity, word),
            };
            added.expect(VALID_SHAPE);
        }
        let mut factors = Factors::default();
        for (nth, word) in decoder.decode().expect(VALID_SHAPE).restored_original_iter() {
            // A word has the low bytes of 32 elements, and then their high bytes.
            let element = |column: usize| u16::from_le_bytes([word[column], word[WORD_BYTES / 2 + column]]);
            factors[nth] = std::array::from_fn(|column| get_exp_log().log[usize::from(element(column))]);
        }
        factors
    })
}

/// Like [`decode`], but it uses every parity cell, and so tests them. It also names the data cells that were left over, and
/// that aren't what the others decode to.
pub fn decode_from_parity(cells: &Cells) -> Option<([Bytes; DATA_PIECES], Vec<PieceNumber>)> {
    let mut last_six = cells.clone();
    last_six.iter_mut().rev().filter(|cell| cell.is_some()).skip(DATA_PIECES).for_each(|cell| *cell = None);
    let data = decode(&last_six)?;
    let differs = |it: &PieceNumber| cells[it.index()].as_ref().is_some_and(|cell| *cell != data[it.index()]);
    let mismatched = PieceNumber::data().filter(differs).collect();
    Some((data, mismatched))
}

fn present(cells: &[Option<Bytes>]) -> impl Iterator<Item = (usize, &Bytes)> {
    cells.iter().enumerate().filter_map(|(nth, cell)| Some((nth, cell.as_ref()?)))
}

impl Stripe {
    /// Makes a cell of the chunk's bytes that belong in it.
    pub fn fill_cell(&self, bytes: Bytes) -> Bytes {
        if bytes.len() == self.in_piece.len() {
            return bytes;
        }
        let mut cell = BytesMut::from(bytes);
        cell.resize(self.in_piece.len(), 0);
        cell.freeze()
    }

    /// Cuts all of the stripe's bytes into its data cells.
    pub fn cut(&self, mut bytes: Bytes) -> [Bytes; DATA_PIECES] {
        assert_eq!(bytes.len(), self.in_chunk.len(), "a stripe is cut only when it is all there");
        let length_of = |nth: usize| self.cell_in_chunk(PieceNumber::ALL[nth]).len();
        std::array::from_fn(|nth| self.fill_cell(bytes.split_to(length_of(nth))))
    }
}

/// Checks a chunk's frames a stripe at a time.
pub struct StripeWalker {
    expected: ChunkDigest,
    walker: Walker,
}

impl StripeWalker {
    pub fn new(chunk: CodedChunk) -> Self {
        Self { expected: chunk.digest, walker: Walker::new(chunk.handle, ChunkDigest::default()) }
    }

    /// Takes the next stripe, and shows `visit` the position, header and payload of each frame that it completes.
    pub fn feed(
        &mut self,
        stripe: &Stripe,
        data: &[Bytes; DATA_PIECES],
        mut visit: impl FnMut(u32, &Header, &[u8]),
    ) -> Result<(), BadChunk> {
        for (number, cell) in PieceNumber::data().zip(data) {
            let (bytes, filling) = cell.split_at(stripe.cell_in_chunk(number).len());
            if self.walker.feed(bytes, &mut visit).is_err() || filling.iter().any(|byte| *byte != 0) {
                return Err(BadChunk);
            }
        }
        Ok(())
    }

    pub fn finish(self) -> Result<(), BadChunk> {
        if self.walker.digest() == self.expected { Ok(()) } else { Err(BadChunk) }
    }
}

/// Makes a chunk's pieces a stripe at a time. Only this gives the checksums that a piece's footer needs, and only for bytes
/// that match the chunk's digest (S24).
pub struct Encoder {
    walker: StripeWalker,
    checksums: [PieceChecksum; PIECES],
}

impl Encoder {
    pub fn new(chunk: CodedChunk) -> Self {
        Self { walker: StripeWalker::new(chunk), checksums: Default::default() }
    }

    /// Takes the next stripe's data cells, and returns all its nine cells.
    pub fn encode(&mut self, stripe: &Stripe, data: [Bytes; DATA_PIECES]) -> Result<Vec<Bytes>, BadChunk> {
        self.walker.feed(stripe, &data, |_, _, _| ())?;
        let mut encoder =
            ReedSolomonEncoder::new(DATA_PIECES, PARITY_PIECES, stripe.in_piece.len()).expect(VALID_SHAPE);
        data.iter().for_each(|cell| encoder.add_original_shard(cell).expect(VALID_SHAPE));
        let mut cells = Vec::from(data);
        cells.extend(encoder.encode().expect(VALID_SHAPE).recovery_iter().map(Bytes::copy_from_slice));
        self.checksums.iter_mut().zip(&cells).for_each(|(checksum, cell)| checksum.add(cell));
        Ok(cells)
    }

    pub fn finish(self) -> Result<[PieceChecksum; PIECES], BadChunk> {
        self.walker.finish().map(|()| self.checksums)
    }
}
