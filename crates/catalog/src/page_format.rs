//! The encoding of a page of the chunk table in a snapshot. `docs/reference/coordinator-format.md` has the layout.
//!
//! Pages are nearly all of a snapshot, and most stay in this form in memory, to be decoded at each use. So they are in
//! fixed-width words, and what a lease's chunks have in common is written once.

use std::num::NonZeroU32;

use consensus::BadPart;
use protocol::{ChunkIndex, Version};

use super::chunk_table::{CodedRow, Page};
use super::{DiskNumber, Holders, Pieces, Row};

type Word = [u8; 4];

const WORDS_PER_ROW: usize = 4;
/// If any row of a page has packs, the page ends with each row's saved bytes. No page of level 0 does.
const WORDS_PER_SAVING: usize = 2;
/// The upper half of the first word counts the coded rows, whose entries follow that word. No page of level 0 has any.
const WORDS_PER_CODED_ROW: usize = 7;

pub fn encode(Page { rows, coded }: &Page) -> Vec<u8> {
    let follows = |a: &Row, b: &Row| {
        (a.index.0 + 1, a.lease, a.version, a.holders) == (b.index.0, b.lease, b.version, b.holders)
    };
    let mut words: Vec<Word> = Vec::with_capacity(2 * WORDS_PER_ROW * rows.len());
    words.push(((coded.len() << 16 | rows.len()) as u32).to_le_bytes());
    words.extend(coded.iter().flat_map(encode_coded_row));
    for run in rows.chunk_by(follows) {
        let Row { index, lease, version, holders, .. } = run[0];
        let [a, b, c] = holders.0.map(|disk| disk.map_or(0, |disk| disk.0.get()));
        words.extend([run.len() as u32, index.0, lease.0, version.0, a, b, c].map(u32::to_le_bytes));
        for row in run {
            let own = [row.length_and_padded, row.checksum, row.records, row.finished_uptime_seconds];
            words.extend_from_slice(&own.map(u32::to_le_bytes));
        }
    }
    let mut bytes = words.into_flattened();
    if rows.iter().any(|row| *row.saved_bytes != 0) {
        bytes.extend(rows.iter().flat_map(|row| row.saved_bytes.to_le_bytes()));
    }
    bytes
}

fn encode_coded_row(CodedRow { slot, pieces }: &CodedRow) -> [Word; WORDS_PER_CODED_ROW] {
    let mut words = [[*slot, 0, 0, 0]; WORDS_PER_CODED_ROW];
    words.as_flattened_mut()[1..].copy_from_slice(pieces.0.as_flattened());
    words
}

fn decode_coded_row(words: &[Word; WORDS_PER_CODED_ROW]) -> CodedRow {
    let mut pieces = Pieces::default();
    pieces.0.as_flattened_mut().copy_from_slice(&words.as_flattened()[1..]);
    CodedRow { slot: words[0][0], pieces }
}

pub fn has_coded_rows(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_some_and(|counts| u32::from_le_bytes(*counts) >> 16 > 0)
}

pub fn decode(bytes: &[u8]) -> Result<Page, BadPart> {
    try_decode(bytes).ok_or_else(|| BadPart("a page of the chunk table is malformed".to_owned()))
}

fn try_decode(bytes: &[u8]) -> Option<Page> {
    let (words, []) = bytes.as_chunks() else { return None };
    let (counts, words) = words.split_first()?;
    let counts = u32::from_le_bytes(*counts) as usize;
    let (coded, mut words) = words.split_at_checked((counts >> 16) * WORDS_PER_CODED_ROW)?;
    let coded = coded.as_chunks().0.iter().map(decode_coded_row).collect();
    let count = counts & 0xFFFF;
    let mut rows = Vec::with_capacity(count.min(words.len()));
    while rows.len() < count {
        let (shared, rest) = words.split_first_chunk()?;
        let [length, first, lease, version, a, b, c] = shared.map(u32::from_le_bytes);
        let holders = Holders([a, b, c].map(|disk| NonZeroU32::new(disk).map(DiskNumber)));
        let (run, rest) = rest.split_at_checked(length as usize * WORDS_PER_ROW)?;
        let indices = first..first.checked_add(length)?;
        rows.extend(indices.zip(run.as_chunks().0).map(|(index, own)| {
            let [length_and_padded, checksum, records, finished_uptime_seconds] = own.map(u32::from_le_bytes);
            let (index, lease, version) = (ChunkIndex(index), Version(lease), Version(version));
            Row {
                index,
                lease,
                version,
                holders,
                length_and_padded,
                checksum,
                records,
                finished_uptime_seconds,
                saved_bytes: 0.into(),
            }
        }));
        words = rest;
    }
    for (row, saved_bytes) in rows.iter_mut().zip(words.as_flattened().as_chunks().0) {
        *row.saved_bytes = i64::from_le_bytes(*saved_bytes);
    }
    let is_whole = rows.len() == count && [0, WORDS_PER_SAVING * count].contains(&words.len());
    Some(Page { rows, coded }).filter(|page| is_whole && page.has_a_row_for_all_pieces())
}
