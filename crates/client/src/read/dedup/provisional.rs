//! The records that a reader has delivered from provisional chunks, which a second seal could still truncate (S13).
//!
//! A look-back can't find a copy that has been truncated, so a cursor carries these itself (S16). Of an open lease, which
//! is cut only if all three of its disks lose data, it carries just the last offset, by which a look-back sees the cut.
//!
//! A reader has two such sets. The duplicate filter's is updated as each batch is classified. The cursor's is updated
//! as each record is returned, since a cursor that named a record not yet returned would lose it.

use std::collections::BTreeSet;
use std::ops::Bound;

use protocol::messages::layout::Layout;
use protocol::{Chunk, ChunkSize, Offset, Sequence, WriterId, WriterRun};
use serde::{Deserialize, Serialize};

use crate::read::offset_set::OffsetSet;

/// Above this many runs, those that were delivered longest ago are evicted. A cursor has to fit in a URL.
const RUNS_MAX: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvisionalDeliveries {
    runs: BTreeSet<WriterRun>,
    /// The last offset of the deliveries that no run lists: of the evicted runs in each chunk, and of each lease that was
    /// read while it was open. A seal keeps a prefix, so while a frame is still there, a look-back finds those records.
    /// Once it isn't, nobody can say which records they were.
    last_offsets: BTreeSet<Offset>,
}

impl ProvisionalDeliveries {
    fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.last_offsets.is_empty()
    }

    pub fn contains(&self, writer: WriterId, sequence: Sequence) -> bool {
        self.run_from(writer, sequence).is_some_and(|run| sequence <= run.last)
    }

    /// The highest sequence number among the writer's runs.
    pub fn newest(&self, writer: WriterId) -> Option<Sequence> {
        self.run_from(writer, Sequence(u64::MAX)).map(|run| run.last)
    }

    pub fn last_offsets(&self) -> &BTreeSet<Offset> {
        &self.last_offsets
    }

    /// The last offset of the lowest run that ends among `offsets`.
    pub fn first_run_end_among(&self, offsets: &OffsetSet) -> Option<Offset> {
        self.runs.iter().map(|run| run.last_offset).filter(|offset| offsets.contains(*offset)).min()
    }

    /// The writer's last run that starts at or below `sequence`.
    fn run_from(&self, writer: WriterId, sequence: Sequence) -> Option<WriterRun> {
        let bound =
            WriterRun { writer, first: sequence, last: Sequence(u64::MAX), last_offset: Offset(u64::MAX) };
        let below = self.runs.range((Bound::Unbounded, Bound::Included(bound))).next_back();
        below.filter(|run| run.writer == writer).copied()
    }

    pub fn handle_delivery(&mut self, new: WriterRun, is_provisional: bool, chunk_size: ChunkSize) {
        if !is_provisional {
            // The last record is finalized, and any earlier one that could be resent has a copy before it (S8).
            while let Some(run) = self.run_from(new.writer, new.last).filter(|run| run.last < new.last) {
                self.runs.remove(&run);
            }
            return;
        }
        let continued =
            self.run_from(new.writer, new.first).filter(|run| run.last.0.checked_add(1) == Some(new.first.0));
        if let Some(run) = &continued {
            self.runs.remove(run);
        }
        if self.runs.len() >= RUNS_MAX {
            self.evict_half(chunk_size);
        }
        let first = continued.map_or(new.first, |run| run.first);
        self.runs.insert(WriterRun { first, ..new });
    }

    /// Notes that records were delivered from an open lease, which starts at `lease_start`, up to the frame at `last`.
    pub fn handle_committed(&mut self, lease_start: Offset, last: Offset) {
        self.last_offsets.retain(|offset| !(lease_start..last).contains(offset));
        self.last_offsets.insert(last);
    }

    /// Drops what is safe by the layout from the chunk of offset `asked` on: what is in a finalized chunk, and that offset
    /// if a look-back would see that it has been trimmed.
    pub fn handle_layout(&mut self, asked: Offset, layout: &Layout, chunk_size: ChunkSize) {
        if asked < layout.trimmed_to && !layout.trimmed_gap.as_ref().is_some_and(|gap| gap.contains(&asked)) {
            self.last_offsets.remove(&asked);
        }
        for Chunk { handle, digest, .. } in layout.chunks.iter().filter(|chunk| !chunk.provisional) {
            let start = chunk_size.start_of(handle.index);
            let kept =
                start..start + u64::from(if digest.padded { chunk_size.bytes() } else { digest.length });
            self.runs.retain(|run| !kept.contains(&run.last_offset));
            self.last_offsets.retain(|offset| !kept.contains(offset));
        }
    }

    /// The last offset of some run, to look up its chunk. The run is drawn at random, so that one that was truncated,
    /// and is never finalized, doesn't keep the others from being pruned. An open lease isn't worth looking up, so a last
    /// offset is drawn only once it `is_passed`.
    pub fn random_offset(&self, is_passed: impl Fn(Offset) -> bool) -> Option<Offset> {
        let passed = self.last_offsets.iter().copied().filter(|offset| is_passed(*offset));
        let offsets = Vec::from_iter(self.runs.iter().map(|run| run.last_offset).chain(passed));
        (!offsets.is_empty()).then(|| offsets[runtime::random() as usize % offsets.len()])
    }

    /// The count of last offsets, those offsets, and four numbers for each run. An empty set has no numbers.
    pub fn to_numbers(&self) -> impl Iterator<Item = u64> {
        let count = (!self.is_empty()).then_some(self.last_offsets.len() as u64);
        let runs =
            self.runs.iter().flat_map(|run| [run.writer.0, run.first.0, run.last.0, run.last_offset.0]);
        count.into_iter().chain(self.last_offsets.iter().map(|offset| offset.0)).chain(runs)
    }

    pub fn from_numbers(numbers: &[u64]) -> Option<Self> {
        let Some((count, numbers)) = numbers.split_first() else { return Some(Self::default()) };
        let (last_offsets, numbers) = numbers.split_at_checked(usize::try_from(*count).ok()?)?;
        let (runs, []) = numbers.as_chunks() else { return None };
        let run = |&[writer, first, last, offset]: &[u64; 4]| WriterRun {
            writer: WriterId(writer),
            first: Sequence(first),
            last: Sequence(last),
            last_offset: Offset(offset),
        };
        let last_offsets = last_offsets.iter().copied().map(Offset).collect();
        (runs.len() <= RUNS_MAX).then(|| Self { runs: runs.iter().map(run).collect(), last_offsets })
    }

    fn evict_half(&mut self, chunk_size: ChunkSize) {
        let mut offsets: Vec<_> = self.runs.iter().map(|run| run.last_offset).collect();
        let evicted_to = *offsets.select_nth_unstable(RUNS_MAX / 2).1;
        self.runs.retain(|run| run.last_offset > evicted_to);

        offsets.retain(|offset| *offset <= evicted_to);
        offsets.extend(&self.last_offsets);
        offsets.sort_by(|lower, higher| higher.cmp(lower));
        offsets.dedup_by_key(|offset| chunk_size.index_of(*offset));
        self.last_offsets = offsets.into_iter().collect();
    }
}
