//! The checksums of a segment's sectors, by which they pass for filler once its file has been recycled.
//!
//! Filler has to differ from damage, and from what is written over it. So a sector that is one byte repeated has no checksum,
//! and a writer strikes out the checksum of a sector that it is about to write unchanged.

use std::ops::Range;

use bytes::Bytes;
use protocol::frame::crc;
use runtime::disk::BLOCK_BYTES;

use super::format::SECTOR_BYTES;
use crate::layout::SegmentId;

const NONE: u32 = 0;
const SUM_BYTES: usize = 4;
const SECTORS_PER_BLOCK: usize = BLOCK_BYTES / SECTOR_BYTES;

#[derive(Default)]
pub struct SectorSums(Vec<u32>);

fn sum_of(sector: &[u8]) -> u32 {
    let is_uniform = sector[0] == sector[1] && sector[1..] == sector[..SECTOR_BYTES - 1];
    if is_uniform { NONE } else { crc(sector) }
}

/// Where a sector's checksum lies in a file whose halves are this long. No block of it has both blocks of a lead.
fn place_of(sector: usize, half_bytes: usize) -> usize {
    let block = sector / SECTORS_PER_BLOCK;
    block % 2 * half_bytes + (block / 2 * SECTORS_PER_BLOCK + sector % SECTORS_PER_BLOCK) * SUM_BYTES
}

impl SectorSums {
    /// Of these pieces, which together are whole sectors.
    pub fn of(pieces: &[Bytes]) -> Self {
        let mut sums = Vec::with_capacity(pieces.iter().map(Bytes::len).sum::<usize>() / SECTOR_BYTES);
        let mut split = Vec::with_capacity(SECTOR_BYTES);
        for piece in pieces {
            let lacking_bytes = (SECTOR_BYTES - split.len()) % SECTOR_BYTES;
            let (start, rest) = piece.split_at(lacking_bytes.min(piece.len()));
            split.extend_from_slice(start);
            if split.len() == SECTOR_BYTES {
                sums.push(sum_of(&split));
                split.clear();
            }
            let sectors = rest.chunks_exact(SECTOR_BYTES);
            split.extend_from_slice(sectors.remainder());
            sums.extend(sectors.map(sum_of));
        }
        assert!(split.is_empty(), "a commit group is whole sectors");
        Self(sums)
    }

    pub fn extend(&mut self, next: &Self) {
        self.0.extend_from_slice(&next.0);
    }

    /// How much of a segment they cover.
    pub fn covered_bytes(&self) -> u64 {
        (self.0.len() * SECTOR_BYTES) as u64
    }

    /// Whether every sector at these offsets would pass for filler.
    pub fn are_all_known(&self, offsets: Range<u64>) -> bool {
        let sectors = offsets.start as usize / SECTOR_BYTES..offsets.end as usize / SECTOR_BYTES;
        self.0.get(sectors).is_some_and(|sums| !sums.contains(&NONE))
    }

    /// What has to be zeroed in their file before `new` is written at `offset`, since it would leave those checksums true.
    pub fn places_to_strike(&self, offset: u64, new: &Self) -> Vec<Range<usize>> {
        let old = self.0.iter().enumerate().skip(offset as usize / SECTOR_BYTES);
        let alike = old.zip(&new.0).filter(|((_, old), new)| old == new && **old != NONE);
        let mut places = Vec::from_iter(alike.map(|((sector, _), _)| place_of(sector, self.half_bytes())));
        places.sort_unstable();
        let runs = places.chunk_by(|place, next| place + SUM_BYTES == *next);
        runs.map(|run| run[0]..run[0] + run.len() * SUM_BYTES).collect()
    }

    fn half_bytes(&self) -> usize {
        (self.0.len() * SUM_BYTES).next_multiple_of(2 * BLOCK_BYTES) / 2
    }

    pub fn encode(&self) -> Vec<u8> {
        let half_bytes = self.half_bytes();
        let mut file = vec![0; 2 * half_bytes];
        for (sector, sum) in self.0.iter().enumerate() {
            file[place_of(sector, half_bytes)..][..SUM_BYTES].copy_from_slice(&sum.to_le_bytes());
        }
        file.extend(crc(&file).to_le_bytes());
        file
    }

    /// Whatever a file says. A checksum that has been damaged only keeps its sector from passing for filler.
    pub fn decode(file: &[u8]) -> Self {
        let half_bytes = file.len() / 2 / BLOCK_BYTES * BLOCK_BYTES;
        let words = file.as_chunks::<SUM_BYTES>().0;
        let sum = |sector| u32::from_le_bytes(words[place_of(sector, half_bytes) / SUM_BYTES]);
        let mut sums = Vec::from_iter((0..2 * half_bytes / SUM_BYTES).map(sum));
        let count = sums.iter().rposition(|sum| *sum != NONE).map_or(0, |last| last + 1);
        sums.truncate(count.next_multiple_of(SECTORS_PER_BLOCK));
        Self(sums)
    }

    /// `None` unless the file is just as it was written.
    pub fn decode_sound(file: &[u8]) -> Option<Self> {
        Some(Self::decode(file)).filter(|sums| sums.encode() == file)
    }

    /// Puts filler in place of each sector of a recycled segment that still has its old bytes.
    pub fn mask(&self, id: SegmentId, segment: &mut [u8]) {
        let filler = id.filler(SECTOR_BYTES);
        for (sector, old) in segment.chunks_exact_mut(SECTOR_BYTES).zip(&self.0) {
            if *old != NONE && sum_of(sector) == *old {
                sector.copy_from_slice(&filler);
            }
        }
    }
}
