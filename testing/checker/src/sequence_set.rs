//! The sequences of one writer that a reader has been given.

use std::ops::Range;

/// Sorted ranges. Records come in order with few gaps, so millions of them take a few ranges.
#[derive(Default)]
pub(crate) struct SequenceSet {
    earlier: Vec<Range<u32>>,
    /// Nearly every insertion extends this one, so it is kept inline. It is empty only if the set is.
    last: Range<u32>,
}

impl SequenceSet {
    #[inline]
    pub fn max(&self) -> Option<u32> {
        self.last.end.checked_sub(1)
    }

    pub fn contains(&self, sequence: u32) -> bool {
        self.last.contains(&sequence)
            || self.earlier.get(self.index_for(sequence)).is_some_and(|range| range.contains(&sequence))
    }

    /// Returns whether the sequence is new.
    #[inline]
    pub fn insert(&mut self, sequence: u32) -> bool {
        if sequence == self.last.end {
            self.last.end += 1;
        } else if sequence > self.last.end {
            let before = std::mem::replace(&mut self.last, sequence..sequence + 1);
            self.earlier.extend((!before.is_empty()).then_some(before));
        } else if self.contains(sequence) {
            return false;
        } else {
            self.earlier.insert(self.index_for(sequence), sequence..sequence + 1);
        }
        true
    }

    fn index_for(&self, sequence: u32) -> usize {
        self.earlier.partition_point(|range| range.end <= sequence)
    }
}
