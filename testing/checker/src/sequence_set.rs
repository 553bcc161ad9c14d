//! The sequences of one writer that a reader has been given.

use std::ops::Range;

/// Sorted ranges. Records come in order with few gaps, so millions of them take a few ranges.
#[derive(Default)]
pub(crate) struct SequenceSet(Vec<Range<u32>>);

impl SequenceSet {
    #[inline]
    pub fn max(&self) -> Option<u32> {
        self.0.last().map(|range| range.end - 1)
    }

    #[inline]
    pub fn contains(&self, sequence: u32) -> bool {
        self.0.get(self.index_for(sequence)).is_some_and(|range| range.contains(&sequence))
    }

    /// Returns whether the sequence is new.
    #[inline]
    pub fn insert(&mut self, sequence: u32) -> bool {
        if let Some(last) = self.0.last_mut().filter(|last| last.end == sequence) {
            last.end += 1;
        } else if self.contains(sequence) {
            return false;
        } else {
            self.0.insert(self.index_for(sequence), sequence..sequence + 1);
        }
        true
    }

    #[inline]
    fn index_for(&self, sequence: u32) -> usize {
        self.0.partition_point(|range| range.end <= sequence)
    }
}
