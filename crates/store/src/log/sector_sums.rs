//! The checksums of a segment's sectors, by which they pass for filler once its file has been recycled.
//!
//! Filler has to differ from damage, and from what is written over it. So a sector that is one byte repeated has no checksum,
//! and a writer strikes out the checksum of a sector that it is about to write unchanged.

use std::ops::Range;

use protocol::frame::crc;
use runtime::disk::BLOCK_BYTES;

use super::format::SECTOR_BYTES;
use crate::layout::SegmentId;

const NONE: u32 = 0;
const SUM_BYTES: usize = 4;
const SECTORS_PER_BLOCK: usize = BLOCK_BYTES / SECTOR_BYTES;

#[derive(Default)]
pub struct SectorSums(Vec<u32>);

#[inline]
fn sum_of(sector: &[u8; SECTOR_BYTES], crc: u32) -> u32 {
    let is_uniform = sector[..8] == sector[1..9] && sector[1..] == sector[..SECTOR_BYTES - 1];
    if is_uniform { NONE } else { crc }
}

/// Where a sector's checksum lies in a file whose halves are this long. No block of it has both blocks of a lead.
fn place_of(sector: usize, half_bytes: usize) -> usize {
    let block = sector / SECTORS_PER_BLOCK;
    block % 2 * half_bytes + (block / 2 * SECTORS_PER_BLOCK + sector % SECTORS_PER_BLOCK) * SUM_BYTES
}

impl SectorSums {
    /// With room for the checksums of this many bytes.
    pub(super) fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes / SECTOR_BYTES))
    }

    /// Adds the next sector, which has this CRC.
    #[inline]
    pub(super) fn push(&mut self, sector: &[u8; SECTOR_BYTES], crc: u32) {
        self.0.push(sum_of(sector, crc));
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
        let mut file = Vec::with_capacity(2 * half_bytes + SUM_BYTES);
        file.resize(2 * half_bytes, 0);
        for (block, sums) in self.0.chunks(SECTORS_PER_BLOCK).enumerate() {
            let words = file[place_of(block * SECTORS_PER_BLOCK, half_bytes)..].as_chunks_mut().0;
            words.iter_mut().zip(sums).for_each(|(word, sum)| *word = sum.to_le_bytes());
        }
        file.extend(crc(&file).to_le_bytes());
        file
    }

    /// Whatever a file says. A checksum that has been damaged only keeps its sector from passing for filler.
    pub fn decode(file: &[u8]) -> Self {
        let half_bytes = file.len() / 2 / BLOCK_BYTES * BLOCK_BYTES;
        let mut sums = vec![NONE; 2 * half_bytes / SUM_BYTES];
        for (block, sums) in sums.as_chunks_mut::<SECTORS_PER_BLOCK>().0.iter_mut().enumerate() {
            let words = &file[place_of(block * SECTORS_PER_BLOCK, half_bytes)..].as_chunks().0[..sums.len()];
            sums.iter_mut().zip(words).for_each(|(sum, word)| *sum = u32::from_le_bytes(*word));
        }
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
        for (sector, old) in segment.as_chunks_mut().0.iter_mut().zip(&self.0) {
            if *old != NONE && sum_of(sector, crc(sector)) == *old {
                sector.copy_from_slice(&filler);
            }
        }
    }
}
