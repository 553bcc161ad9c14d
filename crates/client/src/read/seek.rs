//! Seeking without reading the whole file: to its end, and to one record.

use futures::future::join_all;
use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::messages::layout::{LayoutTail, LeaseList, ListLeases, UnsealedLease};
use protocol::{ChunkIndex, Offset, Version};

use super::cursor::Origin;
use super::decode::FrameDecoder;
use super::fetch::Preference;
use super::frame::Frame;
use super::lease_stream::{LeaseStream, Stretch};
use super::locate::Locator;
use super::plan::ReadPlan;
use super::position::{LeasePosition, Position};
use super::source_file::SourceFile;
use super::unpack::Unpacker;
use super::visibility::ReadMode;
use super::{Cursor, Record};
use crate::{Client, Error};

/// How far before an acknowledged record its pack's header is looked for. Few packs have more records than this.
const PACK_SEARCH_BYTES: u32 = 4096;

impl SourceFile {
    /// Finds a position that is after every acknowledged record, and before every record that is appended once it has
    /// returned. A start needs [`Self::end_at`], since this may wait.
    pub async fn find_end(&self) -> Result<Position, Error> {
        let (list, marks) = self.find_marks().await?;
        Ok(self.end_of(list, marks))
    }

    /// The leases that were open at one moment, and the commit mark that each has reached since (W5).
    pub async fn find_marks(&self) -> Result<(LeaseList, Vec<Offset>), Error> {
        let mut retries = Locator::new(self.clone(), ReadMode::Snapshot);
        loop {
            let list = self.call(&ListLeases { file: self.file }).await?;
            retries.handle_version(list.version);
            match self.marks_of(list).await {
                Ok(found) => return Ok(found),
                Err(error) => retries.handle_failure(error).await?,
            }
        }
    }

    /// Asks every lease of one list for its commit mark (W5). A skipped lease acknowledges no more, and is passed.
    pub async fn marks_of(&self, mut list: LeaseList) -> Result<(LeaseList, Vec<Offset>), Error> {
        list.leases.retain(|it| !it.is_skipped);
        if let Some(ending) = list.leases.iter().find(|it| !it.is_open) {
            return Err(Error::Unsealed { offset: self.chunk_size.start_of(ending.lease.unrecorded) });
        }
        let ask = async |listed| {
            let mut locator = Locator::new(self.clone(), ReadMode::Snapshot);
            locator.handle_version(list.version);
            locator.commit_mark(listed).await
        };
        // A failure cancels none of the other calls, so that one round finds every primary that is out of reach.
        let marks = join_all(list.leases.iter().map(ask)).await.into_iter().collect::<Result<Vec<_>, _>>()?;
        Ok((list, marks))
    }

    pub fn end_of(&self, list: LeaseList, marks: Vec<Offset>) -> Position {
        let mut end = Position::at_version(self.chunk_size.start_of(list.next), list.version);
        for (UnsealedLease { lease, concurrent, .. }, mark) in list.leases.iter().zip(marks) {
            let (version, next) = (lease.id.version, self.place_in(lease, mark));
            if concurrent.is_some() {
                end.leases.push(LeasePosition { version, next, end: self.chunk_size.start_of(lease.limit) });
            } else {
                end.head = next;
            }
        }
        end.leases.retain(|lease| !lease.is_finished());
        end
    }

    /// The start of the last chunk that may hold something before `offset`, and its lease. Indices can skip by
    /// thousands (S12, W1).
    pub async fn chunk_before(&self, offset: Offset) -> Result<Option<(Offset, Version)>, Error> {
        let Some(before) = offset.0.checked_sub(1) else { return Ok(None) };
        let last = self.chunk_size.index_of(Offset(before));
        let (mut lowest, mut from, mut found) = (last, last, None);
        loop {
            let layout = self.locate(from, (last.0 - from.0).saturating_add(1)).await?;
            let recorded = layout.chunks.iter().map(|chunk| (chunk.handle.index, chunk.handle.lease.version));
            let next = layout.next_page().filter(|next| from < *next && *next <= last);
            let unsealed = match &layout.tail {
                LayoutTail::Open(lease) if lease.unrecorded <= last => {
                    Some((next.map_or(last, |next| ChunkIndex(next.0 - 1)), lease.id.version))
                }
                // Reading from the unsealed lease gives the caller the right error.
                LayoutTail::Unsealed { lease, indices, .. } => Some((indices.start, lease.version)),
                _ => None,
            };
            found = recorded.chain(unsealed).filter(|(index, _)| *index <= last).max().max(found);
            if let Some(next) = next {
                from = next;
            } else if found.is_some() || self.chunk_size.start_of(lowest) <= layout.start {
                return Ok(found.map(|(index, lease)| (self.chunk_size.start_of(index), lease)));
            } else {
                let searched = (last.0 - lowest.0).saturating_add(1);
                lowest = ChunkIndex(last.0.saturating_sub(searched.saturating_mul(8)));
                from = lowest;
            }
        }
    }

    /// Whether a seal has cut frames from below a commit mark.
    pub async fn is_sealed_below(&self, mark: Offset) -> Result<bool, Error> {
        let layout = self.locate(self.chunk_size.index_of(mark), 1).await?;
        Ok(layout.start <= mark && ReadPlan::new(self.chunk_size, mark, 0).is_beyond_frames(&layout))
    }

    /// Whether a seal has cut the pad before this chunk's start. It fails while a second seal could still do so in silence.
    pub async fn is_pad_cut(&self, offset: Offset) -> Result<bool, Error> {
        let mark = Offset(offset.0 - 1);
        let layout = self.locate(self.chunk_size.index_of(mark), 1).await?;
        if let Some(chunk) = layout.chunks.first().filter(|chunk| chunk.provisional)
            && self.chunk_size.start_of(chunk.handle.index) < offset
            && layout.mark_of(chunk.handle.lease.version)
                < Some(self.chunk_start(mark) + u64::from(chunk.digest.length))
        {
            return Err(Error::Unfinalized { offset });
        }
        self.is_sealed_below(mark).await
    }

    /// Whether the frame that began at `offset` can still be read. It fails if its holders are only out of reach.
    pub async fn has_frame_at(&self, offset: Offset) -> Result<bool, Error> {
        let mut locator = Locator::new(self.clone(), ReadMode::Snapshot);
        loop {
            let fetching = async {
                let plan = locator.next(offset, offset + 1).await?;
                let extent =
                    plan.extents.front().filter(|it| it.start() == offset && !it.replicas.holders.is_empty());
                let Some(extent) = extent else { return Ok(false) };
                let (bytes, _) = self.client.fetch_frame(&extent.replicas, extent.from).await?;
                Ok(Header::decode(&bytes).is_ok_and(|header| header.records() > 0))
            };
            match fetching.await {
                Err(Error::Trimmed { .. } | Error::Damaged { .. }) => return Ok(false),
                Err(error) => locator.handle_failure(error).await?,
                found => return found,
            }
        }
    }

    /// Fetches the frame with the record at `offset`, with no retries. It takes any bytes that verify for a frame.
    async fn fetch_at(&self, offset: Offset) -> Result<Option<Frame>, Error> {
        let plan = Locator::new(self.clone(), ReadMode::Snapshot).next(offset, offset + 1).await?;
        let Some(extent) = plan.extents.front().filter(|extent| extent.start() == offset) else {
            return Ok(None);
        };
        let (replicas, from) = (&extent.replicas, extent.from.saturating_sub(PACK_SEARCH_BYTES));
        let length = extent.from - from + HEADER_BYTES as u32;
        let (near, _) =
            self.client.clone().fetch_bytes(replicas.clone(), from, length, Preference::Listed).await?;
        let is_header = |position: &u32| {
            let bytes = near.get((position - from) as usize..).unwrap_or_default();
            Header::decode_at(bytes, replicas.handle, *position)
                .is_ok_and(|it| extent.from < position + it.records())
        };
        let Some(position) = (from..=extent.from).rev().find(is_header) else { return Ok(None) };
        let (bytes, _) = self.client.fetch_frame(replicas, position).await?;
        let mut frames = Vec::new();
        let decoded =
            FrameDecoder::new(replicas.handle, replicas.start, position).decode(&bytes, &mut frames);
        decoded.expect("the frame has been verified");
        Ok(frames.pop())
    }

    /// Finds the last frame that starts at `offset` or before it, by scanning from the start of its chunk. Nothing less shows that a frame starts
    /// there, since a payload can hold bytes that verify as a frame of any writer.
    async fn walk_to(&self, offset: Offset) -> Result<Option<Frame>, Error> {
        let mut scan = LeaseStream::new(self, ReadMode::Snapshot, self.chunk_start(offset), offset + 1);
        let mut last = None;
        while let Some(Stretch { mut frames, .. }) = scan.next().await? {
            last = frames.pop().or(last);
        }
        Ok(last)
    }
}

impl Client {
    /// The cursor that a reader from `since` would give at the file's present end, found without reading. It is for a
    /// job that reads from `since` [up to](crate::Stop::Cursor) this cursor, and then goes on from it.
    ///
    /// # Errors
    ///
    /// As [`reader`](Self::reader).
    pub async fn cursor_at_end(&self, path: &str, since: &Cursor) -> Result<Cursor, Error> {
        self.cursor_at_end_of(self.open(path, false).await?, path, since).await
    }

    /// The same for a file that has been looked up. `path` only names it in errors.
    #[doc(hidden)]
    pub async fn cursor_at_end_of(
        &self,
        opened: crate::Opened,
        path: &str,
        since: &Cursor,
    ) -> Result<Cursor, Error> {
        let amended = *opened.amended;
        let source = self.source(opened, self.config().timeout);
        source.check_cursor(since, path)?;
        if let Some(number) = since.number {
            let end = source.cursor_at_number(source.end_number().await?.max(number));
            return Ok(Cursor { origin: Some(Origin::at(Offset(0))), ..end });
        }
        let start = since.position();
        let end = source.find_end().await?;
        let origin =
            Origin { scanned_from: source.boundary_at_or_after(start.head), delivered_from: start.lowest() };
        let origin = since.origin.unwrap_or(origin).lowered_to(source.catch_up_start(since, amended).await?);
        Ok(Cursor { origin: Some(origin), amended, ..source.cursor_at(end) })
    }

    /// Reads the one record that starts at `offset`, such as an offset that an [`Ack`](crate::Ack) gave. It returns
    /// the record even if that is a duplicate of an earlier copy.
    ///
    /// It reads the record's chunk from its start, so use a reader for many records.
    ///
    /// # Errors
    ///
    /// [`Error::NoRecord`] if no record starts exactly there, and [`Error::Trimmed`] if that part of the file is
    /// gone.
    pub async fn read_at(&self, path: &str, offset: Offset) -> Result<Record, Error> {
        let source = self.source(self.open(path, false).await?, self.config().timeout);
        if source.chunk_size.index_of(offset) == ChunkIndex(u32::MAX) {
            return Err(Error::NoRecord { offset });
        }
        record_in(source.walk_to(offset).await?, offset)
    }

    /// Like [`read_at`](Self::read_at), but it reads only the one frame. It is for the load generator and the lab, which
    /// pass offsets that were acknowledged to them. At any other offset, a payload can pose as a record.
    #[doc(hidden)]
    pub async fn read_acknowledged(&self, path: &str, offset: Offset) -> Result<Record, Error> {
        let source = self.source(self.open(path, false).await?, self.config().timeout);
        let frame = match source.fetch_at(offset).await {
            Ok(Some(frame)) => Some(frame),
            Err(error) if !error.is_transient() => return Err(error),
            _ => source.walk_to(offset).await?,
        };
        record_in(frame, offset)
    }
}

fn record_in(frame: Option<Frame>, offset: Offset) -> Result<Record, Error> {
    let record = frame.filter(|frame| frame.header.kind != Kind::Pad);
    Unpacker::first_record(
        record.and_then(|frame| frame.within(offset..offset + 1)).ok_or(Error::NoRecord { offset })?,
    )
}
