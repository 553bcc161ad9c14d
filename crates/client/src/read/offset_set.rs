//! A set of offsets, kept as ranges.

use std::ops::Range;

use protocol::Offset;
use serde::{Deserialize, Serialize};

/// Its ranges are in order and not empty, and no two touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffsetSet(Vec<Range<Offset>>);

impl From<Range<Offset>> for OffsetSet {
    fn from(range: Range<Offset>) -> Self {
        Self(Vec::from_iter(Some(range).filter(|range| !range.is_empty())))
    }
}

impl OffsetSet {
    pub fn ranges(&self) -> &[Range<Offset>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, offset: Offset) -> bool {
        self.0.iter().any(|range| range.contains(&offset))
    }

    /// The end of its last range, or 0 if it has none.
    pub fn end(&self) -> Offset {
        self.0.last().map_or(Offset(0), |range| range.end)
    }

    /// The end of the set's part below `offset`, or 0 if it has none.
    pub fn end_below(&self, offset: Offset) -> Offset {
        // This runs for each record, whose offset is nearly always above the last range.
        let last_below = self.0.iter().rfind(|range| range.start < offset);
        last_below.map_or(Offset(0), |range| range.end.min(offset))
    }

    pub fn insert(&mut self, new: Range<Offset>) {
        if new.is_empty() {
            return;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let touched = first..self.0.partition_point(|range| range.start <= new.end);
        let ranges = self.0[touched.clone()].iter();
        let joined = ranges.fold(new, |all, range| all.start.min(range.start)..all.end.max(range.end));
        self.0.splice(touched, [joined]);
    }

    pub fn insert_all(&mut self, other: &Self) {
        other.0.iter().for_each(|range| self.insert(range.clone()));
    }

    pub fn remove(&mut self, gone: Range<Offset>) {
        if gone.is_empty() {
            return;
        }
        let split = |range: &Range<Offset>| {
            [range.start..range.end.min(gone.start), range.start.max(gone.end)..range.end]
        };
        self.0 = self.0.iter().flat_map(split).filter(|range| !range.is_empty()).collect();
    }

    pub fn within(&self, bounds: Range<Offset>) -> Self {
        let clip = |range: &Range<Offset>| range.start.max(bounds.start)..range.end.min(bounds.end);
        Self(self.0.iter().map(clip).filter(|range| !range.is_empty()).collect())
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut rest = self.clone();
        other.0.iter().for_each(|range| rest.remove(range.clone()));
        rest
    }
}
