//! Seeking without reading the whole file: to its end, to its last records, and to one record.

use std::collections::{BTreeSet, VecDeque};

use protocol::frame::Kind;
use protocol::messages::layout::LayoutTail;
use protocol::{ChunkIndex, Offset, Sequence, WriterId};

use super::decode::{Frame, FrameDecoder};
use super::dedup::{DedupReader, RecordBatch};
use super::locate::Locator;
use super::scan::FrameScanner;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use super::{Cursor, Record, RecordKind};
use crate::{Client, Error};

/// A file's last records, as they were when counted. A seal may be finalized, or made again, before they are read.
#[derive(Default)]
pub struct LastRecords {
    pub start: Offset,
    pub records: u64,
    /// Those that were resent, and were counted as first copies.
    pub resent: BTreeSet<(WriterId, Sequence)>,
}

impl SourceFile {
    /// Finds a frame boundary that is after every acknowledged record.
    pub async fn find_end(&self) -> Result<Offset, Error> {
        let mut locator = Locator::new(self.clone(), ReadMode::Snapshot);
        loop {
            let end = match self.locate(ChunkIndex(u32::MAX), 1).await?.tail {
                LayoutTail::End { next } => Ok(self.chunk_size.start_of(next)),
                LayoutTail::Open(lease) => locator.commit_mark(&lease).await,
                LayoutTail::Unsealed { indices, .. } => {
                    Err(Error::Unsealed { offset: self.chunk_size.start_of(indices.start) })
                }
                LayoutTail::More => Err(Error::Invalid("the file has used up its chunk indices".to_owned())),
            };
            match end {
                Ok(end) => return Ok(end),
                Err(error) => locator.handle_failure(error).await?,
            }
        }
    }

    /// Where the last `count` records before `end` start. It reads a chunk at a time, backwards.
    pub async fn find_last(&self, count: u64, end: Offset) -> Result<LastRecords, Error> {
        let (mut found, mut until) = (LastRecords { start: end, ..LastRecords::default() }, end);
        while found.records < count
            && let Some(from) = self.chunk_before(until).await?
        {
            let mut dedup = DedupReader::new(
                self,
                FrameScanner::new(self, ReadMode::Snapshot, from, Some(until)),
                &Cursor::at_boundary(self.file, from),
            );
            // Each has its offset, and its writer and sequence too if it was resent.
            let mut last = VecDeque::new();
            loop {
                let RecordBatch { records, resent, .. } = match dedup.next().await {
                    Ok(Some(batch)) => batch,
                    Ok(None) => break,
                    Err(Error::Trimmed { .. }) => return Ok(found),
                    Err(error) => return Err(error),
                };
                let with_ids = records.iter().map(|record| (record.offset, (record.writer, record.sequence)));
                for (offset, id) in with_ids.filter(|(_, id)| !found.resent.contains(id)) {
                    last.push_back((offset, resent.binary_search(&offset).is_ok().then_some(id)));
                }
                last.drain(..(last.len() as u64).saturating_sub(count - found.records) as usize);
            }
            found.records += last.len() as u64;
            (found.start, until) = (last.front().map_or(found.start, |(offset, _)| *offset), from);
            found.resent.extend(last.into_iter().filter_map(|(_, id)| id));
        }
        Ok(found)
    }

    /// The start of the last chunk that may hold something before `offset`. Indices can skip by thousands (S12).
    async fn chunk_before(&self, offset: Offset) -> Result<Option<Offset>, Error> {
        let Some(before) = offset.0.checked_sub(1) else { return Ok(None) };
        let last = self.chunk_size.index_of(Offset(before));
        let (mut from, mut found) = (last, None);
        loop {
            let layout = self.locate(from, last.0 - from.0 + 1).await?;
            let recorded = layout.chunks.iter().map(|chunk| chunk.handle.index);
            found = recorded.clone().rfind(|index| *index <= last).or(found);
            match (layout.tail, recorded.max()) {
                (LayoutTail::More, Some(listed)) if listed < last => from = listed + 1,
                (LayoutTail::Open(lease), _) if lease.unrecorded <= last => {
                    break Ok(Some(self.chunk_size.start_of(last)));
                }
                // Reading from the unsealed lease gives the caller the right error.
                (LayoutTail::Unsealed { indices, .. }, _) if indices.start <= last => {
                    break Ok(Some(self.chunk_size.start_of(indices.start)));
                }
                _ if found.is_some() || self.chunk_size.start_of(from) <= layout.start => {
                    break Ok(found.map(|index| self.chunk_size.start_of(index)));
                }
                _ => from = ChunkIndex(last.0.saturating_sub((last.0 - from.0 + 1).saturating_mul(8))),
            }
        }
    }

    /// Fetches the frame at `offset`, with no retries. It fails if no frame starts exactly there.
    async fn fetch_at(&self, offset: Offset) -> Result<Option<Frame>, Error> {
        let plan = Locator::new(self.clone(), ReadMode::Snapshot).next(offset, offset + 1).await?;
        let Some(extent) = plan.extents.front().filter(|extent| extent.start() == offset) else {
            return Ok(None);
        };
        let (bytes, _) = self.client.fetch_frame(&extent.replicas, extent.from).await?;
        let mut frames = Vec::new();
        let decoded = FrameDecoder::new(extent.replicas.handle, extent.replicas.start, extent.from)
            .decode(bytes, &mut frames);
        decoded.expect("the frame has been verified");
        Ok(frames.pop())
    }

    /// Finds the frame at `offset` by scanning from the start of its chunk. Only that can tell a wrong offset from a
    /// damaged frame.
    async fn walk_to(&self, offset: Offset) -> Result<Option<Frame>, Error> {
        let mut scan =
            FrameScanner::new(self, ReadMode::Snapshot, self.chunk_start(offset), Some(offset + 1));
        let mut last = None;
        while let Some(mut frames) = scan.next().await? {
            last = frames.pop().or(last);
        }
        Ok(last.filter(|frame| frame.offset == offset))
    }
}

impl Client {
    /// Reads the one record that starts at `offset`, such as an offset that an [`Ack`](crate::Ack) gave. It returns
    /// the record even if that is a duplicate of an earlier copy.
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
        let frame = match source.fetch_at(offset).await {
            Ok(Some(frame)) => Some(frame),
            Err(error) if !error.is_transient() => return Err(error),
            _ => source.walk_to(offset).await?,
        };
        let record = frame.filter(|frame| frame.header.kind != Kind::Pad);
        record.map(|frame| Record::new(frame, RecordKind::Record)).ok_or(Error::NoRecord { offset })
    }
}
