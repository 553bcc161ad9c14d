//! Which chunks the leader's searches may read, and how much of each can no longer be cut (V2).

use std::ops::Range;

use protocol::level::Feature;
use protocol::verdict::{Marking, Scope};
use protocol::{ChunkIndex, ConcurrentLease, FileId, Handle, LeaseId, Offset, Refusal, Version};

use crate::{Catalog, DiskNumber, Grant, Provisional, Row};

/// A recorded chunk, or one that an unsealed lease may have written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredChunk {
    pub handle: Handle,
    pub version: Version,
    /// No seal can cut this much of it. For an unrecorded chunk below a commit mark it is the chunk size, and a pad ends it sooner.
    pub length: u32,
    pub disks: Vec<DiskNumber>,
    pub standing: ChunkStanding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChunkStanding {
    /// It has nothing beyond its length, and three holders have confirmed that.
    Final,
    /// It has nothing beyond its length, though its seal is provisional.
    Committed,
    /// It may have more frames, which a seal may cut.
    Unsettled,
    /// An earlier release put some of its frames back, and they have no numbers yet (T5).
    Unnumbered,
    /// The disks that had it are destroyed.
    Lost,
}

/// What a search needs to know of a file, besides its chunks.
pub struct SearchContext {
    /// The file or the pin that has the most of what came before the marked frames.
    pub view: FileId,
    pub marking: Marking,
    lease: Version,
    first: ChunkIndex,
    concurrent: Vec<ConcurrentLease>,
    trimmed_to: Offset,
}

impl Catalog {
    /// In order, the file's chunks among these indices. That includes those which only snapshots keep, and a file in the trash.
    pub fn stored_chunks(
        &self,
        file: FileId,
        indices: Range<ChunkIndex>,
    ) -> impl Iterator<Item = StoredChunk> {
        let file = self.source_of(file);
        let mut rows =
            self.table.rows(file, indices.start).take_while(move |row| row.index < indices.end).peekable();
        let unrecorded = self.leases_of(file).flat_map(move |grant| {
            let indices = grant.lease.unrecorded.max(indices.start).0..grant.lease.limit.min(indices.end).0;
            indices.map(move |index| (ChunkIndex(index), grant))
        });
        let mut unrecorded = unrecorded.peekable();
        std::iter::from_fn(move || {
            match rows.next_if(|row| unrecorded.peek().is_none_or(|(index, _)| row.index < *index)) {
                Some(row) => Some(self.recorded_chunk(file, &row)),
                None => unrecorded.next().map(|(index, grant)| self.unrecorded_chunk(grant, index)),
            }
        })
    }

    pub fn stored_chunk(&self, file: FileId, index: ChunkIndex) -> Option<StoredChunk> {
        self.stored_chunks(file, index..ChunkIndex(index.0.saturating_add(1))).next()
    }

    /// The same for a search, nearest first. It has only the lowest unrecorded chunk of each unsealed lease, which stands for
    /// the rest of its range.
    pub fn chunks_to_search(
        &self,
        file: FileId,
        offsets: &Range<Offset>,
    ) -> impl Iterator<Item = StoredChunk> {
        let indices = self.chunk_size().index_of(offsets.start)..self.chunk_size().index_of(offsets.end);
        let unrecorded = self.leases_of(file).filter_map(move |grant| {
            let index = grant.lease.unrecorded.max(indices.start);
            (index < grant.lease.limit.min(indices.end)).then(|| self.unrecorded_chunk(grant, index))
        });
        unrecorded.chain(
            self.table.rows_within(file, indices).rev().map(move |row| self.recorded_chunk(file, &row)),
        )
    }

    /// The offsets that a chunk of [`chunks_to_search`](Self::chunks_to_search) stands for.
    pub fn extent_of(&self, Handle { lease, index }: Handle) -> Range<Offset> {
        let size = self.chunk_size();
        let end = match self.table.row(lease.file, index) {
            Some(row) => self.records_end(&row),
            None => size.start_of(self.lease(lease).map_or(index, |grant| grant.lease.limit)),
        };
        size.start_of(index)..end
    }

    fn recorded_chunk(&self, file: FileId, row: &Row) -> StoredChunk {
        let (handle, disks) = (row.handle(file), self.disks_of(file, row));
        let mut length = row.digest().length;
        let standing = if self.is_lost(file, row) {
            ChunkStanding::Lost
        } else if !self.is_provisional(handle) {
            if self.awaits_late_numbers(file, row) { ChunkStanding::Unnumbered } else { ChunkStanding::Final }
        } else if self.committed_bytes(handle) < length || self.awaits_late_numbers(file, row) {
            length = length.min(self.committed_bytes(handle));
            ChunkStanding::Unsettled
        } else {
            ChunkStanding::Committed
        };
        StoredChunk { handle, version: row.version, length, disks, standing }
    }

    fn unrecorded_chunk(&self, grant: &Grant, index: ChunkIndex) -> StoredChunk {
        let (handle, disks) = (grant.lease.id.handle(index), self.seal_disks(grant));
        let is_lost = disks.iter().all(|disk| self.is_destroyed(*disk));
        StoredChunk {
            handle,
            version: handle.lease.version,
            length: self.committed_bytes(handle),
            disks: disks.to_vec(),
            standing: if is_lost { ChunkStanding::Lost } else { ChunkStanding::Unsettled },
        }
    }

    /// The lowest of these offsets that may have a frame with no verdict, now or later. Lost chunks need none.
    pub fn first_unjudged(&self, file: FileId, offsets: Range<Offset>) -> Option<Offset> {
        let size = self.chunk_size();
        let last = size.index_of(Offset(offsets.end.0.checked_sub(1)?));
        let chunks =
            self.stored_chunks(file, size.index_of(offsets.start)..ChunkIndex(last.0.saturating_add(1)));
        chunks.filter(|chunk| chunk.standing != ChunkStanding::Lost).find_map(|chunk| {
            let start = size.start_of(chunk.handle.index);
            let length = if chunk.standing == ChunkStanding::Unsettled { size.bytes() } else { chunk.length };
            let from =
                offsets.start.max(start + self.judged_prefix(file, chunk.handle.index).position.into());
            (from < offsets.end.min(start + length.into())).then_some(from)
        })
    }

    /// Whether every frame in these offsets has a verdict, and no other can come.
    pub fn is_range_judged(&self, file: FileId, offsets: Range<Offset>) -> bool {
        self.first_unjudged(file, offsets).is_none()
    }

    /// The lowest offset that a second seal could cut. A lost history may have cut it, and stored its record again unmarked (V1).
    pub(crate) fn first_cuttable_offset(&self, file: FileId) -> Option<Offset> {
        let is_cuttable = |(lease, _): &(LeaseId, &Provisional)| {
            self.provisional_rows(*lease)
                .iter()
                .any(|row| self.committed_bytes(row.handle(file)) < row.digest().length)
        };
        let seals =
            self.provisional.of_file(file).filter(|_| self.has(Feature::Verdicts)).filter(is_cuttable);
        seals.map(|(_, seal)| seal.commit).min()
    }

    pub fn marking(&self, source: FileId) -> Result<Marking, Refusal> {
        Ok(Marking::new(&self.file(source).ok_or(Refusal::Removed)?.amendments))
    }

    /// The context for frames of this chunk whose copies are at `bound` or above.
    pub fn search_context(
        &self,
        Handle { lease, index }: Handle,
        bound: Offset,
    ) -> Result<SearchContext, Refusal> {
        let LeaseId { file: source, version } = lease;
        let pins = self.pins.of_source(source).filter(|(_, pin)| pin.extent.covers(index, 0));
        let views = pins.map(|(id, pin)| (pin.file.trimmed_to, id));
        let own = (self.file(source).ok_or(Refusal::Removed)?.trimmed_to, source);
        let (trimmed_to, view) = views.fold(own, Ord::min);
        let records =
            self.concurrent_records(source, self.chunk_size().index_of(bound.max(trimmed_to)).min(index));
        let concurrent =
            Vec::from_iter(records.map(|it| &it.lease).take_while(|it| it.chunks.start <= index).cloned());
        let earlier =
            self.table.rows_within(source, ChunkIndex(0)..index).rev().take_while(|row| row.lease == version);
        let first = self
            .lease(lease)
            .map_or_else(|| earlier.last().map_or(index, |row| row.index), |it| it.lease.first);
        Ok(SearchContext {
            view,
            marking: self.marking(source)?,
            lease: version,
            first,
            concurrent,
            trimmed_to,
        })
    }

    pub fn scope<'a>(&self, context: &'a SearchContext) -> Scope<'a> {
        let &SearchContext { ref marking, lease, first, ref concurrent, trimmed_to, .. } = context;
        Scope { chunk_size: self.chunk_size(), marking, lease, first, concurrent, trimmed_to }
    }

    /// The first chunk of a chunk's lease, and how many records that lease has before the chunk. `None` if a trim may have taken some.
    pub fn records_before(&self, Handle { lease, index }: Handle) -> Option<(ChunkIndex, u64)> {
        let (mut first, mut records) = (index, 0);
        for row in self.table.rows_within(lease.file, ChunkIndex(0)..index).rev() {
            if row.lease != lease.version {
                break;
            }
            first = row.index;
            records += u64::from(row.digest().records);
        }
        let start = self.file(lease.file)?.start;
        (start == Offset(0) || start < self.chunk_size().start_of(first)).then_some((first, records))
    }
}
