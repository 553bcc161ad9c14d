//! The records that a reader has delivered from provisional chunks, which a second seal could still truncate (S13).
//!
//! A look-back can't find a copy that has been truncated, so a cursor carries these itself (S16).
//!
//! A reader has two such sets. The duplicate filter's is updated as each batch is classified. The cursor's is updated
//! as each record is returned, since a cursor that named a record not yet returned would lose it.

use std::collections::BTreeMap;

use protocol::{Chunk, ChunkSize, Offset, Sequence, WriterId};
use serde::{Deserialize, Serialize};

use crate::Record;

/// Above this many writers, those seen longest ago are evicted, and their records may be repeated.
const WRITERS_MAX: usize = 1024;

/// For each writer, the range of sequence numbers that was delivered from provisional chunks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalDeliveries(BTreeMap<WriterId, SequenceRange>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SequenceRange {
    first: Sequence,
    last: Sequence,
    last_offset: Offset,
}

impl ProvisionalDeliveries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.0.get(&writer).is_some_and(|range| (range.first..=range.last).contains(&sequence))
    }

    pub fn handle_delivery(&mut self, record: &Record, is_provisional: bool) {
        let (last, last_offset) = (record.sequence, record.offset);
        match self.0.get_mut(&record.writer) {
            // A range never grows downwards, since the records in between may be still to come.
            Some(range) if last <= range.last => {}
            Some(range) if is_provisional => *range = SequenceRange { last, last_offset, ..*range },
            // This record is finalized, and any earlier one that could be resent has a copy before it (S8).
            Some(_) => drop(self.0.remove(&record.writer)),
            None if is_provisional => {
                if self.0.len() >= WRITERS_MAX {
                    self.evict_half();
                }
                self.0.insert(record.writer, SequenceRange { first: last, last, last_offset });
            }
            None => {}
        }
    }

    /// Drops the ranges whose last record is in one of these chunks, if that chunk is finalized.
    pub fn handle_chunks(&mut self, chunks: &[Chunk], chunk_size: ChunkSize) {
        for chunk in chunks.iter().filter(|chunk| !chunk.provisional) {
            let start = chunk_size.start_of(chunk.handle.index);
            let kept = start..start + u64::from(chunk.digest.length);
            self.0.retain(|_, range| !kept.contains(&range.last_offset));
        }
    }

    /// The last offset of some range, to look up its chunk. The range is drawn at random, so that one that was
    /// truncated, and is never finalized, doesn't keep the others from being pruned.
    pub fn random_offset(&self) -> Option<Offset> {
        let draw = runtime::random() as usize % self.0.len().max(1);
        self.0.values().nth(draw).map(|range| range.last_offset)
    }

    pub fn to_numbers(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|(writer, range)| [writer.0, range.first.0, range.last.0, range.last_offset.0])
    }

    pub fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let (ranges, rest) = numbers.as_chunks();
        let range = |&[writer, first, last, offset]: &[u64; 4]| {
            let range =
                SequenceRange { first: Sequence(first), last: Sequence(last), last_offset: Offset(offset) };
            (WriterId(writer), range)
        };
        (rest.is_empty() && ranges.len() <= WRITERS_MAX).then(|| Self(ranges.iter().map(range).collect()))
    }

    fn evict_half(&mut self) {
        let mut offsets: Vec<_> = self.0.values().map(|range| range.last_offset).collect();
        let evicted_to = *offsets.select_nth_unstable(WRITERS_MAX / 2).1;
        self.0.retain(|_, range| range.last_offset > evicted_to);
    }
}
