//! The verdicts on files' marked frames (V3). A chunk is judged from its start, and keeps its verdicts for as long as its row.

mod queries;
mod stored;
mod views;

use std::ops::Range;
use std::sync::Arc;

use consensus::{BadPart, PartId};
use imbl::OrdMap;
use protocol::messages::verdicts::FramePlace;
use protocol::verdict::Verdict;
use protocol::{ChunkIndex, FileId, LeaseId, Offset};
use serde::{Deserialize, Serialize};

pub use self::stored::{ChunkStanding, SearchContext, StoredChunk};
use super::Catalog;
use super::parts::{Diff, PartBytes, PartKey, Parts, Table, restore_entry};
use super::snapshot::VERDICT;

/// A verdict is joined to the one before it if they have no more runs than this between them. So a chunk that is judged as it
/// grows still has one entry, and no entry is costly to copy.
const JOINED_RUNS_MAX: usize = 1024;

/// The verdict on a part of one chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judgment {
    pub lease: LeaseId,
    /// It ends at a frame's boundary, or at the next chunk's start if this chunk is known to have no more frames.
    pub verdict: Verdict,
    /// How many of the chunk's records come before that end.
    pub records: u32,
}

/// By file, and by the offset at which each begins. A snapshot's are under its source.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Verdicts(OrdMap<(FileId, Offset), Arc<Judgment>>);

impl Verdicts {
    fn beginning_in(
        &self,
        file: FileId,
        offsets: Range<Offset>,
    ) -> impl DoubleEndedIterator<Item = &Judgment> {
        let keys = (!offsets.is_empty()).then_some((file, offsets.start)..(file, offsets.end));
        keys.into_iter().flat_map(|keys| self.0.range(keys)).map(|(_, judgment)| &**judgment)
    }
}

impl Table for Verdicts {
    fn save<'a>(table: Diff<'a, Self>, parts: &mut Parts<'a>) {
        parts.add_map(VERDICT, table.of(|it| &it.0));
    }

    fn restore(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        restore_entry(&mut self.0, id, bytes)
    }
}

impl PartKey for (FileId, Offset) {
    fn to_numbers(&self) -> (u64, u64) {
        (self.0.0, self.1.0)
    }

    fn from_numbers(major: u64, minor: u64) -> Option<Self> {
        Some((FileId(major), Offset(minor)))
    }
}

impl Catalog {
    /// Where the judged prefix of a chunk ends. Its position is the chunk size once the whole chunk is known to be judged.
    pub fn judged_prefix(&self, file: FileId, index: ChunkIndex) -> FramePlace {
        let start = self.chunk_size().start_of(index);
        self.judgments_of(file, index).next_back().map_or(FramePlace::default(), |last| FramePlace {
            position: (last.verdict.offsets.end.0 - start.0) as u32,
            ordinal: last.records,
        })
    }

    /// In order. This takes a pin's id too.
    fn judgments_of(&self, file: FileId, index: ChunkIndex) -> impl DoubleEndedIterator<Item = &Judgment> {
        let start = self.chunk_size().start_of(index);
        self.verdicts.beginning_in(self.source_of(file), start..start + self.chunk_size().bytes().into())
    }

    /// A judgment that doesn't begin where its chunk's judged prefix ends is dropped, so no verdict ever changes.
    pub(super) fn record_verdict(&mut self, mut judgment: Judgment) {
        let (file, offsets) = (judgment.lease.file, judgment.verdict.offsets.clone());
        let handle = judgment.lease.handle(self.chunk_size().index_of(offsets.start));
        let is_open = self.lease(handle.lease).is_some_and(|grant| grant.lease.unrecorded <= handle.index);
        let is_next =
            self.judged_prefix(file, handle.index).position == self.chunk_size().position_of(offsets.start);
        if !is_next || offsets.is_empty() || !(is_open || self.row_of(handle).is_some()) {
            return;
        }
        if let Some(last) = self.judgments_of(file, handle.index).next_back()
            && last.verdict.runs.len() + judgment.verdict.runs.len() <= JOINED_RUNS_MAX
        {
            judgment.verdict.offsets.start = last.verdict.offsets.start;
            judgment.verdict.runs.splice(..0, last.verdict.runs.iter().cloned());
        }
        self.verdicts.0.insert((file, judgment.verdict.offsets.start), Arc::new(judgment));
        self.follow_windows(file);
    }

    /// Forgets the verdicts on an unsealed lease's chunks below `until` that will never be recorded.
    pub(super) fn forget_unrecorded_verdicts(&mut self, id: LeaseId, until: ChunkIndex) {
        if let Some(chunks) = self.lease(id).map(|grant| grant.lease.unrecorded..grant.lease.limit.min(until))
        {
            self.forget_verdicts(id.file, chunks);
        }
    }

    pub(super) fn forget_verdicts(&mut self, file: FileId, chunks: Range<ChunkIndex>) {
        let offsets = self.chunk_size().start_of(chunks.start)..self.chunk_size().start_of(chunks.end);
        for start in
            Vec::from_iter(self.verdicts.beginning_in(file, offsets).map(|it| it.verdict.offsets.start))
        {
            self.verdicts.0.remove(&(file, start));
        }
    }
}
