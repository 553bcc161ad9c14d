//! A stream of frames that knows how many records come before each in its chunk, which is how runs name them (T8).

use std::collections::VecDeque;
use std::ops::Range;

use protocol::frame::Kind;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::places::{FoundFrame, Target};
use protocol::{ConcurrentLease, Offset, Version};

use crate::Error;
use crate::read::file_scan::FrameBatch;
use crate::read::frame::{Frame, pop_records};
use crate::read::lease_stream::{LeaseStream, StreamOptions, Stretch};
use crate::read::locate::{Locator, Scope};
use crate::read::plan::Finality;
use crate::read::read_ahead::ReadAhead;
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

/// It reads one concurrent lease, or exclusive leases one after another. It reads provisional chunks too, since no seal cuts a
/// record that has a number (T2).
pub struct CountedStream {
    stream: LeaseStream,
    concurrent: Option<ConcurrentLease>,
    /// The records that have been read and not taken, which are all of one chunk.
    buffered: VecDeque<Frame>,
    /// The first of those. If there are none, it is where the last one was taken.
    next: ChunkOrdinal,
    /// The stretch that they came in, without its frames.
    stretch: Stretch,
}

/// What came of reading more.
#[derive(PartialEq, Eq)]
pub enum Filled {
    Frames,
    /// The frames follow a void, so they don't have the ordinals that they had before it was made (T5).
    PastVoid,
    End,
}

impl CountedStream {
    /// Opens a stream at or before the record `start` of a lease. No more than `count` records are wanted.
    pub async fn open(
        source: &SourceFile,
        mode: ReadMode,
        read_ahead: ReadAhead,
        lease: Version,
        start: ChunkOrdinal,
        count: u64,
    ) -> Result<Self, Error> {
        let layout = source.locate(start.chunk, 1).await?;
        let concurrent = layout.concurrent.into_iter().find(|it| it.version == lease);
        let (scope, until) = match &concurrent {
            Some(concurrent) => (Scope::Lease(lease), source.chunk_size.start_of(concurrent.chunks.end)),
            None => (Scope::Exclusive, Offset(u64::MAX)),
        };
        let (offsets, next) = match find_records(source, start, count).await {
            Ok(Some(found)) => found,
            Err(error) if !error.is_transient() => return Err(error),
            // Counting from the chunk's start works even if each replica is damaged somewhere.
            _ => (source.chunk_size.start_of(start.chunk)..until, ChunkOrdinal::start_of(start.chunk)),
        };
        let locator = Locator::new(source.clone(), mode).scoped(scope, None, None);
        let options = StreamOptions { read_ahead, ..StreamOptions::default() };
        let stream = LeaseStream::with_options(locator, offsets.start..until.min(offsets.end), options);
        Ok(Self { stretch: stream.empty_stretch(), stream, concurrent, buffered: VecDeque::new(), next })
    }

    pub fn concurrent(&self) -> Option<&ConcurrentLease> {
        self.concurrent.as_ref()
    }

    pub fn next(&self) -> ChunkOrdinal {
        self.next
    }

    pub fn is_empty(&self) -> bool {
        self.buffered.is_empty()
    }

    /// Whether the buffered records are of this lease, and can't be cut by its seal.
    pub fn has_committed_records_of(&self, lease: Version) -> bool {
        self.stretch.lease == lease && self.stretch.finality != Finality::Provisional
    }

    /// Reads on, once all the buffered records have been taken. It may find none.
    pub async fn fill(&mut self) -> Result<Filled, Error> {
        let holes_end = self.holes_end();
        let Some(stretch) = self.stream.next().await? else { return Ok(Filled::End) };
        self.buffered = stretch.frames.into();
        self.buffered.pop_back_if(|frame| frame.header.kind == Kind::Pad);
        self.stretch = Stretch { frames: Vec::new(), ..stretch };
        if let Some(first) = self.buffered.front() {
            let chunk = self.stream.locator().source().chunk_size.index_of(first.offset);
            self.next = self.next.max(ChunkOrdinal::start_of(chunk));
        }
        Ok(if self.holes_end() > holes_end { Filled::PastVoid } else { Filled::Frames })
    }

    /// Takes as many as are buffered of the next `count` records, and says which ordinals those have.
    pub fn take(&mut self, count: u64) -> (FrameBatch, Range<u32>) {
        let start = self.next.ordinal;
        let end = start.saturating_add(count.try_into().unwrap_or(u32::MAX));
        let mut frames = Vec::with_capacity(self.buffered.len().min((end - start) as usize));
        while self.next.ordinal < end
            && let Some(frame) = pop_records(&mut self.buffered, end - self.next.ordinal)
        {
            self.next.ordinal += frame.len();
            frames.push(frame);
        }
        (FrameBatch { frames, lease: self.stretch.lease, concurrent: None }, start..self.next.ordinal)
    }

    fn holes_end(&self) -> Offset {
        self.stream.locator().gone().end()
    }
}

/// Asks a holder for offsets that take in `count` records from `start` on, and for the record at the first of those offsets.
async fn find_records(
    source: &SourceFile,
    start: ChunkOrdinal,
    count: u64,
) -> Result<Option<(Range<Offset>, ChunkOrdinal)>, Error> {
    let last = u32::try_from(count.saturating_add(start.ordinal.into()) - 1).ok();
    if start.ordinal == 0 && last.is_none() {
        return Ok(None);
    }
    let chunk_start = source.chunk_size.start_of(start.chunk);
    let plan = Locator::new(source.clone(), ReadMode::Snapshot).next(chunk_start, chunk_start + 1).await?;
    let Some(extent) = plan.extents.front().filter(|extent| extent.start() == chunk_start) else {
        return Ok(None);
    };
    let find = async |ordinal| match ordinal {
        Some(ordinal) => {
            source.client.find_frame(&extent.replicas, extent.to, Target::Ordinal(ordinal)).await
        }
        None => Ok(FoundFrame::default()),
    };
    let (first, found_last) = tokio::try_join!(find(Some(start.ordinal).filter(|it| *it > 0)), find(last))?;
    // Only a stamp shows that the search didn't end at a void.
    let within_frame =
        last.filter(|_| found_last.stamp.is_some()).and_then(|last| last.checked_sub(found_last.ordinal));
    let end = within_frame
        .map_or(Offset(u64::MAX), |nth| chunk_start + u64::from(found_last.position) + u64::from(nth) + 1);
    let next = ChunkOrdinal { ordinal: first.ordinal, ..start };
    Ok((next <= start).then_some((chunk_start + u64::from(first.position)..end, next)))
}
