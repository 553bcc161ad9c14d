//! Verdicts, which say whether each frame that may be a duplicate is one (V1 to V4).
//!
//! [`Marking`] says which frames need a verdict, and a [`Search`] reaches it. The leader runs that search once and the catalog
//! keeps the result. Below level 3, each reader runs it for itself.

mod filter;
mod marking;
mod search;

use std::ops::Range;

pub use filter::FrameFilter;
pub use marking::Marking;
pub use search::{SEARCH_BYTES_MAX, SEARCH_FRAMES_MAX, Scope, Search};
use serde::{Deserialize, Serialize};

use crate::frame::{Header, Kind};
use crate::{Offset, Sequence, WriterId};

/// What a search needs of a frame that has records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameSummary {
    pub offset: Offset,
    /// How many of its chunk's records come before it.
    pub ordinal: u32,
    pub frame_bytes: u32,
    pub records: u32,
    pub appended_bytes: u32,
    pub writer: WriterId,
    pub sequence: Sequence,
    pub payload_checksum: u32,
    pub is_kafka: bool,
    /// The bound of a frame that was stored as resent (S9).
    pub bound: Option<Offset>,
}

impl FrameSummary {
    /// Takes the offset and the header of a whole frame, as it is stored. A pad or a void has no summary.
    pub fn of(offset: Offset, ordinal: u32, header: &Header) -> Option<Self> {
        let bound = match header.kind {
            Kind::Record => None,
            Kind::Resent { look_back_to } => Some(look_back_to),
            Kind::Pad | Kind::Void => return None,
        };
        Some(Self {
            offset,
            ordinal,
            frame_bytes: header.frame_bytes() as u32,
            records: header.records(),
            appended_bytes: header.appended_bytes(),
            writer: header.writer,
            sequence: header.sequence,
            payload_checksum: header.payload_checksum,
            is_kafka: header.pack.is_some_and(|pack| pack.is_kafka),
            bound,
        })
    }

    pub fn end(&self) -> Offset {
        self.offset + u64::from(self.frame_bytes)
    }

    pub fn next_sequence(&self) -> Sequence {
        Sequence(self.sequence.0.saturating_add(self.records.into()))
    }
}

/// The order in which a reader meets a file's frames. The two agree on which copy is first, except around a seal that an
/// earlier release reopened, whose records have old offsets and new numbers (T5).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Offsets,
    Numbers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It is its records' first copy.
    Live,
    /// The nearest earlier copy is at this offset.
    Dead { copy: Offset },
    /// No earlier copy is left, but one may have been trimmed or lost.
    Doubtful {
        /// A later record of its writer comes before it.
        follows_later_record: bool,
        /// The end of the highest hole in which a copy may have been.
        gone_to: Offset,
    },
}

impl Outcome {
    pub fn is_dead(self) -> bool {
        matches!(self, Self::Dead { .. })
    }

    /// The outcome of the frame that lies this many bytes further into the same run.
    #[must_use]
    pub fn advanced(self, bytes: u64) -> Self {
        match self {
            Self::Dead { copy } => Self::Dead { copy: copy + bytes },
            other => other,
        }
    }
}

/// Adjacent frames of one chunk that have the same outcome. If they are dead, their earlier copies are adjacent too.
///
/// The part of a chunk that no holder could list is a doubtful run with no records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerdictRun {
    /// From the first frame's start to the last one's end.
    pub offsets: Range<Offset>,
    /// How many of the chunk's records come before it.
    pub ordinal: u32,
    pub records: u32,
    /// The size of those records as they were appended.
    pub appended_bytes: u64,
    /// The first frame's outcome in each [`Order`].
    pub by_offset: Outcome,
    pub by_number: Outcome,
    /// If it is dead by offsets, how many records come before its earlier copy in that copy's chunk.
    pub copy_ordinal: u32,
}

impl VerdictRun {
    pub fn unlisted(offsets: Range<Offset>, ordinal: u32) -> Self {
        let outcome = Outcome::Doubtful { follows_later_record: false, gone_to: offsets.start };
        Self {
            offsets,
            ordinal,
            records: 0,
            appended_bytes: 0,
            copy_ordinal: 0,
            by_offset: outcome,
            by_number: outcome,
        }
    }

    pub fn outcome(&self, order: Order) -> Outcome {
        match order {
            Order::Offsets => self.by_offset,
            Order::Numbers => self.by_number,
        }
    }

    /// Adds `next` to this run, if it continues it.
    fn absorb(&mut self, next: &Self) -> bool {
        let bytes = self.offsets.end.0 - self.offsets.start.0;
        let continues = self.offsets.end == next.offsets.start
            && self.ordinal + self.records == next.ordinal
            && self.by_offset.advanced(bytes) == next.by_offset
            // A trim may fall between two chunks of earlier copies.
            && (!next.by_offset.is_dead() || next.copy_ordinal > 0)
            && self.by_number.advanced(bytes) == next.by_number;
        if continues {
            self.offsets.end = next.offsets.end;
            self.records += next.records;
            self.appended_bytes += next.appended_bytes;
        }
        continues
    }
}

/// The outcome of every marked frame that begins in a range of offsets. It never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub offsets: Range<Offset>,
    /// In order. A frame that is in none of them is live.
    pub runs: Vec<VerdictRun>,
}

/// How much of a range is dead to a reader by offsets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeadTotals {
    pub records: u64,
    pub appended_bytes: u64,
    /// Where the last dead frame ends.
    pub end: Option<Offset>,
}

impl Verdict {
    /// The outcome of the marked frame that has a record at `offset`, or `None` if this verdict doesn't cover it. For a record
    /// within a pack, a dead outcome names the same record of the earlier copy.
    pub fn outcome_at(&self, offset: Offset, order: Order) -> Option<Outcome> {
        let begun = &self.runs[..self.runs.partition_point(|run| run.offsets.start <= offset)];
        let run = begun.last().filter(|run| offset < run.offsets.end);
        let outcome =
            run.map_or(Outcome::Live, |run| run.outcome(order).advanced(offset.0 - run.offsets.start.0));
        self.offsets.contains(&offset).then_some(outcome)
    }
}

impl<'a> FromIterator<&'a VerdictRun> for DeadTotals {
    fn from_iter<I: IntoIterator<Item = &'a VerdictRun>>(runs: I) -> Self {
        let dead = runs.into_iter().filter(|run| run.by_offset.is_dead());
        dead.fold(Self::default(), |totals, run| Self {
            records: totals.records + u64::from(run.records),
            appended_bytes: totals.appended_bytes + run.appended_bytes,
            end: totals.end.max(Some(run.offsets.end)),
        })
    }
}
