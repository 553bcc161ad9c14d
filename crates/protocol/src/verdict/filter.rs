//! Choosing the few frames of a chunk that a search needs, so that a holder sends the leader no others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::FrameSummary;
use crate::{Offset, Sequence, WriterId};

/// A frame passes if any of the fields asks for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameFilter {
    /// The frames that were stored as resent.
    pub resent: bool,
    /// Every frame in these offsets.
    pub offsets: Vec<Range<Offset>>,
    /// Each of these writers' frames that has one of these sequence numbers, and its first frame beyond them.
    pub writers: BTreeMap<WriterId, Range<Sequence>>,
}

impl FrameFilter {
    /// Gives a predicate for frames that come in order.
    pub fn selector(&self) -> impl FnMut(&FrameSummary) -> bool {
        let mut passed = BTreeSet::new();
        move |frame| {
            let is_of_writer = self.writers.get(&frame.writer).is_some_and(|wanted| {
                wanted.start < frame.next_sequence()
                    && (frame.sequence < wanted.end || passed.insert(frame.writer))
            });
            is_of_writer
                || (self.resent && frame.bound.is_some())
                || self.offsets.iter().any(|range| range.contains(&frame.offset))
        }
    }

    pub(super) fn add_writer(&mut self, writer: WriterId, sequences: Range<Sequence>) {
        let known = self.writers.entry(writer).or_insert(sequences.clone());
        *known = known.start.min(sequences.start)..known.end.max(sequences.end);
    }
}
