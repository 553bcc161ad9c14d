//! The records that a reader has delivered from chunks that could still shrink (S13).
//!
//! A look-back can't find a copy that has dropped out of the file, so a cursor carries these itself (S16).
//!
//! A reader has two sets. The filter's takes in a batch as that is sifted. The cursor's follows a record at a time,
//! since a cursor that named a record not yet given would lose it.

use std::collections::BTreeMap;

use protocol::{Chunk, ChunkSize, Offset, Sequence, WriterId};
use serde::{Deserialize, Serialize};

use super::Record;

/// Past this, the writers heard from longest ago are left out, and their records may be repeated.
const MAX_WRITERS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts(BTreeMap<WriterId, Run>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: Sequence,
    last: Sequence,
    last_offset: Offset,
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.0.get(&writer).is_some_and(|run| (run.first..=run.last).contains(&sequence))
    }

    pub fn handle_delivery(&mut self, record: &Record, may_drop_out: bool) {
        let (last, last_offset) = (record.sequence, record.offset);
        match self.0.get_mut(&record.writer) {
            // A run never grows downwards, since the records in between may be still to come.
            Some(run) if last <= run.last => {}
            Some(run) if may_drop_out => *run = Run { last, last_offset, ..*run },
            // Whatever could be resent has a copy before this one, which will stay (S8).
            Some(_) => drop(self.0.remove(&record.writer)),
            None if may_drop_out => {
                if self.0.len() >= MAX_WRITERS {
                    self.forget_half();
                }
                self.0.insert(record.writer, Run { first: last, last, last_offset });
            }
            None => {}
        }
    }

    /// Forgets the runs that these chunks have kept for good.
    pub fn handle_chunks(&mut self, chunks: &[Chunk], chunk_size: ChunkSize) {
        for chunk in chunks.iter().filter(|chunk| !chunk.provisional) {
            let start = chunk_size.start_of(chunk.handle.index);
            let kept = start..start + u64::from(chunk.digest.length);
            self.0.retain(|_, run| !kept.contains(&run.last_offset));
        }
    }

    /// A place worth asking about. It is drawn at random, so that a run that did drop out hides no others.
    pub fn any_offset(&self) -> Option<Offset> {
        let draw = runtime::random() as usize % self.0.len().max(1);
        self.0.values().nth(draw).map(|run| run.last_offset)
    }

    pub fn to_numbers(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|(writer, run)| [writer.0, run.first.0, run.last.0, run.last_offset.0])
    }

    pub fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let (runs, rest) = numbers.as_chunks();
        let run = |&[writer, first, last, offset]: &[u64; 4]| {
            let run = Run { first: Sequence(first), last: Sequence(last), last_offset: Offset(offset) };
            (WriterId(writer), run)
        };
        (rest.is_empty() && runs.len() <= MAX_WRITERS).then(|| Self(runs.iter().map(run).collect()))
    }

    fn forget_half(&mut self) {
        let mut offsets: Vec<_> = self.0.values().map(|run| run.last_offset).collect();
        let forgotten_to = *offsets.select_nth_unstable(MAX_WRITERS / 2).1;
        self.0.retain(|_, run| run.last_offset > forgotten_to);
    }
}
