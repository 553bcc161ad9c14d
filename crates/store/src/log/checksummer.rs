//! The one pass over a commit group's bytes, which gives both its parity and the checksums of its sectors.
//!
//! Another core received those bytes, so fetching them takes longer than either sum does.

use protocol::frame::crc;

use super::format::SECTOR_BYTES;
use super::parity::PARITY_BYTES;
use super::sector_sums::SectorSums;

type Sector = [u8; SECTOR_BYTES];

pub struct Checksummer {
    /// The complement of the XOR of the bytes so far, by their offsets within a block.
    columns: [u8; PARITY_BYTES],
    offset: usize,
    /// The bytes since the last whole sector.
    partial: Sector,
    sums: SectorSums,
}

impl Checksummer {
    pub fn with_capacity(bytes: usize) -> Self {
        let sums = SectorSums::with_capacity(bytes);
        Self { columns: [u8::MAX; PARITY_BYTES], offset: 0, partial: [0; SECTOR_BYTES], sums }
    }

    pub fn add(&mut self, piece: &[u8]) {
        let lacking_bytes = self.offset.next_multiple_of(SECTOR_BYTES) - self.offset;
        let (start, rest) = piece.split_at(lacking_bytes.min(piece.len()));
        self.add_within_sector(start);
        let (sectors, end) = rest.as_chunks();
        for sector in self.add_several_at_once(sectors) {
            self.finish_sector(sector, crc(sector));
        }
        self.add_within_sector(end);
    }

    /// Leaves all that has been added so far out of the parity.
    pub fn restart_parity(&mut self) {
        self.columns.fill(u8::MAX);
    }

    /// The parity that is to follow what has been added.
    pub fn parity(&self, pattern: &[u8]) -> Vec<u8> {
        let (before, after) = self.columns.split_at(self.offset % PARITY_BYTES);
        let mut parity = [after, before].concat();
        xor(&mut parity, pattern);
        parity
    }

    pub fn into_sums(self) -> SectorSums {
        assert!(self.offset.is_multiple_of(SECTOR_BYTES), "a commit group is whole sectors");
        self.sums
    }

    fn add_within_sector(&mut self, bytes: &[u8]) {
        let start = self.offset % SECTOR_BYTES;
        self.partial[start..][..bytes.len()].copy_from_slice(bytes);
        self.add_to_parity(bytes);
        if start + bytes.len() == SECTOR_BYTES {
            self.sums.push(&self.partial, crc(&self.partial));
        }
    }

    #[inline(always)]
    fn finish_sector(&mut self, sector: &Sector, crc: u32) {
        self.add_to_parity(sector);
        self.sums.push(sector, crc);
    }

    #[inline(always)]
    fn add_to_parity(&mut self, bytes: &[u8]) {
        let column = &mut self.columns[self.offset % PARITY_BYTES..][..bytes.len()];
        xor(column, bytes);
        self.offset += bytes.len();
    }

    /// Returns the sectors that it has left out.
    #[allow(unsafe_code)]
    fn add_several_at_once<'a>(&mut self, sectors: &'a [Sector]) -> &'a [Sector] {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let (batches, rest) = sectors.as_chunks();
            // SAFETY: the processor has the instructions that the function is compiled for.
            batches.iter().for_each(|batch| unsafe { self.add_batch(batch) });
            return rest;
        }
        sectors
    }

    /// A library takes one sector at a time, and then waits for memory and for each step of the CRC in turn.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn add_batch(&mut self, batch: &[Sector; 4]) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_crc32_u64, _mm_prefetch};
        const PREFETCH_DISTANCE_BYTES: usize = 4096;
        const STEP_BYTES: usize = 16;

        let ahead = batch.as_ptr().cast::<i8>().wrapping_add(PREFETCH_DISTANCE_BYTES);
        let mut crcs = [u64::from(u32::MAX); 4];
        for at in (0..SECTOR_BYTES).step_by(STEP_BYTES) {
            _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_add(at * batch.len()));
            for (crc, sector) in crcs.iter_mut().zip(batch) {
                for word in sector[at..at + STEP_BYTES].as_chunks().0 {
                    *crc = _mm_crc32_u64(*crc, u64::from_le_bytes(*word));
                }
            }
        }
        for (sector, crc) in batch.iter().zip(crcs) {
            self.finish_sector(sector, !(crc as u32));
        }
    }
}

#[inline(always)]
fn xor(target: &mut [u8], source: &[u8]) {
    let (target_words, target_rest) = target.as_chunks_mut();
    let (source_words, source_rest) = source.as_chunks();
    for (target, source) in target_words.iter_mut().zip(source_words) {
        *target = (u64::from_ne_bytes(*target) ^ u64::from_ne_bytes(*source)).to_ne_bytes();
    }
    target_rest.iter_mut().zip(source_rest).for_each(|(target, source)| *target ^= source);
}

#[test]
fn the_sums_and_the_parity_are_those_of_the_format_however_the_bytes_are_cut() {
    let mut bytes = Vec::from_iter((0..40 * 512usize).map(|at| ((at * at) >> 5) as u8));
    bytes[3 * 512..5 * 512].fill(7);
    let (skipped_bytes, end) = (96, bytes.len() - 777);
    let pattern = Vec::from_iter((0..PARITY_BYTES).map(|at| at as u8));
    let mut parity = Vec::from_iter(pattern.iter().map(|it| !it));
    (skipped_bytes..end).for_each(|at| parity[(at + 5 * PARITY_BYTES - end) % PARITY_BYTES] ^= bytes[at]);
    let mut sums = SectorSums::default();
    bytes.as_chunks().0.iter().for_each(|sector| sums.push(sector, crc(sector)));

    for piece_bytes in [1, 416, 512, 2049, 5000, usize::MAX] {
        let mut checksummer = Checksummer::with_capacity(0);
        checksummer.add(&bytes[..skipped_bytes]);
        checksummer.restart_parity();
        bytes[skipped_bytes..end].chunks(piece_bytes).for_each(|piece| checksummer.add(piece));
        assert!(checksummer.parity(&pattern) == parity, "pieces of {piece_bytes}");
        checksummer.add(&bytes[end..]);
        assert!(checksummer.into_sums().encode() == sums.encode(), "pieces of {piece_bytes}");
    }
}
