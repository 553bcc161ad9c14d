//! Telling which copy of a record has the lowest number, where a reopened seal has put one of them back (S11, T5).
//!
//! Such a copy has an old offset and a new number, so a look-back by offsets can't judge it, or be trusted if it finds it.
//! Look-backs therefore don't see those offsets. Instead a second scan, in the order of numbers, looks for the same writers.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use protocol::frame::Kind;
use protocol::{Offset, RecordNumber, Sequence, WriterId, WriterRun};

use super::run_scan::RunScanner;
use super::runs::Tolerance;
use crate::Error;
use crate::read::dedup::sequence_set::SequenceSet;
use crate::read::frame::{Frame, pop_records};
use crate::read::lease_stream::{LeaseStream, Stretch};
use crate::read::offset_set::OffsetSet;
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// The reopening gives no reason to hold the record back.
    Due,
    /// No copy has a lower number, but a later record of its writer has.
    Overtaken,
    Duplicate,
}

/// One reopened seal, as it concerns a numbered reader.
pub struct Restored {
    source: SourceFile,
    offsets: Range<Offset>,
    search: Option<Search>,
}

struct Search {
    /// Of each writer that has a restored record, the records that the scan has passed, and the newest of those.
    writers: BTreeMap<WriterId, (SequenceSet, Option<Sequence>)>,
    scanner: RunScanner,
    unobserved: VecDeque<Frame>,
}

impl Restored {
    pub fn new(source: &SourceFile, offsets: Range<Offset>) -> Self {
        Self { source: SourceFile { hidden: OffsetSet::default(), ..source.clone() }, offsets, search: None }
    }

    pub fn contains(&self, frame: &Frame) -> bool {
        self.offsets.contains(&frame.offset)
    }

    /// Whether the frame was put back, or may be a later copy of one that was.
    pub fn concerns(&self, frame: &Frame) -> bool {
        let may_be_copy = |first_sent| first_sent < self.offsets.end && self.offsets.end <= frame.offset;
        self.contains(frame)
            || matches!(frame.header.kind, Kind::Resent { look_back_to } if may_be_copy(look_back_to))
    }

    /// Judges a frame's first record. The frames must come in the order of their numbers.
    pub async fn judge(&mut self, frame: &Frame) -> Result<Verdict, Error> {
        if self.search.is_none() {
            self.search = Some(self.begin_search().await?);
        }
        let is_restored = self.contains(frame);
        let search = self.search.as_mut().expect("it has been begun");
        let (sequence, number) = (frame.header.sequence, frame.number.expect("the read is numbered"));
        loop {
            match search.writers.get(&frame.header.writer) {
                None => return Ok(Verdict::Due),
                Some((passed, _)) if passed.contains(sequence) => return Ok(Verdict::Duplicate),
                // A primary takes a writer's records in order (S8), so no copy follows a later record.
                Some((_, newest)) if is_restored && *newest > Some(sequence) => {
                    return Ok(Verdict::Overtaken);
                }
                Some(_) => {}
            }
            if !search.observe_next_below(number).await? {
                return Ok(Verdict::Due);
            }
        }
    }

    async fn begin_search(&self) -> Result<Search, Error> {
        runtime::cover("a numbered reader looks for copies of records that were put back");
        let (mut writers, mut first_sent) = (BTreeMap::new(), self.offsets.start);
        let mut stream =
            LeaseStream::new(&self.source, ReadMode::Delivered, self.offsets.start, self.offsets.end);
        loop {
            match stream.next().await {
                Ok(Some(Stretch { frames, .. })) => {
                    for header in frames.iter().map(|frame| frame.header).filter(|it| it.kind != Kind::Pad) {
                        writers.entry(header.writer).or_default();
                        if let Kind::Resent { look_back_to } = header.kind {
                            first_sent = first_sent.min(look_back_to);
                        }
                    }
                }
                Ok(None) => break,
                Err(Error::Trimmed { start }) => stream.skip_to(start),
                Err(error) => return Err(error),
            }
        }
        let from = self.source.lowest_number_from(first_sent).await?;
        let scanner = RunScanner::new(&self.source, from..RecordNumber(u64::MAX), false, Tolerance::ANY);
        Ok(Search { writers, scanner, unobserved: VecDeque::new() })
    }
}

impl Search {
    /// Moves the scan on a little. Returns false instead if it has passed every record below `end`.
    async fn observe_next_below(&mut self, end: RecordNumber) -> Result<bool, Error> {
        let next =
            self.unobserved.front().and_then(|frame| frame.number).unwrap_or(self.scanner.next_number());
        if next >= end {
            return Ok(false);
        }
        let Some(frame) = pop_records(&mut self.unobserved, (end.0 - next.0).try_into().unwrap_or(u32::MAX))
        else {
            let Some(batch) = self.scanner.next().await? else { return Ok(false) };
            self.unobserved = batch.frames.into();
            return Ok(true);
        };
        if let Some((passed, newest)) = self.writers.get_mut(&frame.header.writer) {
            let WriterRun { first, last, .. } = WriterRun::all(frame.offset, &frame.header);
            passed.insert(first, last);
            *newest = Some(last).max(*newest);
        }
        Ok(true)
    }
}
