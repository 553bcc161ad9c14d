//! The read path, as a pipeline.
//!
//! [`locate`] asks the coordinator and the primary where the file's bytes are. [`visibility`] decides how much of
//! that a reader may see, and the result is a [`plan`]. [`fetch`] gets a planned range from the best replica, and
//! [`decode`] turns bytes into verified frames. [`scan`] drives those steps, with read-ahead. [`dedup`] then drops
//! padding and duplicates, and [`Reader`] gives out the records and keeps the [`cursor`].

mod bounds;
mod cursor;
mod decode;
pub mod dedup;
mod fetch;
mod locate;
mod options;
mod plan;
mod record;
mod scan;
mod seek;
mod source_file;
mod split;
#[cfg(test)]
mod tests;
mod visibility;

use std::time::Duration;
use std::{fmt, vec};

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use protocol::messages::namespace::Opened;
use protocol::{Chunk, Offset};
use runtime::Task;

pub use self::cursor::Cursor;
use self::dedup::{DedupReader, RecordBatch};
pub(crate) use self::fetch::ReplicaSelector;
pub use self::options::{ReadOptions, Start, Stop};
pub use self::record::{Record, RecordKind};
use self::scan::FrameScanner;
use self::seek::LastRecords;
use self::source_file::SourceFile;
pub use self::split::Split;
use self::visibility::ReadMode;
use crate::{Client, Error};

/// Returns a file's records in order, each once and with its checksum verified. It sees every record that was
/// acknowledged before it was opened (S15, S16).
///
/// [`Client::reader`] and [`Client::read_split`] make one. It is bound to the file, not to its name.
pub struct Reader {
    /// The pipeline, as a stream. The stream holds the work in progress, which makes [`next`](Self::next) safe to
    /// cancel.
    batches: BoxStream<'static, Result<Option<RecordBatch>, Error>>,
    /// The rest of the current batch.
    ready: vec::IntoIter<Record>,
    is_ready_provisional: bool,
    /// Its offset is the end of the current batch. Its other fields cover only the records that have been returned.
    cursor: Cursor,
    source: SourceFile,
    /// A look-up of the chunks that the cursor's provisional deliveries came from, to see if they are finalized.
    pruning: Option<Task<Vec<Chunk>>>,
}

impl Client {
    /// Opens a file for reading.
    ///
    /// # Errors
    ///
    /// [`Error::NotFound`] if there is no such file, and [`Error::Invalid`] for a cursor from another file.
    pub async fn reader(&self, path: &str, options: ReadOptions) -> Result<Reader, Error> {
        let opened = self.open(path, false).await?;
        let (file, source) = (opened.file, self.source(opened, options.give_up_after));
        let allows_repeats = options.allow_repeats || matches!(options.from, Start::End | Start::Last(_));
        let source = SourceFile { hold_back_for: options.hold_back_for, allows_repeats, ..source };
        let mut to = match &options.to {
            Some(stop) => Some(source.resolve_stop(stop, path).await?),
            None => None,
        };
        let mut last = LastRecords::default();
        let cursor = match options.from {
            Start::Cursor(ref cursor) => source.check_cursor(cursor, path).map(|()| cursor.clone())?,
            Start::Offset(offset) | Start::Seek(offset) => {
                if matches!(options.from, Start::Offset(_)) {
                    source.check_offset(offset).await?;
                }
                Cursor::new(file, offset, source.chunk_start(offset) == offset)
            }
            Start::Beginning => Cursor::at_boundary(file, source.locate(Default::default(), 1).await?.start),
            Start::End | Start::Last(_) => {
                let end = source.find_end().await?;
                let is_to_the_end = !options.follow && options.to.is_none();
                if !options.follow {
                    to = Some(to.map_or(end, |to| to.min(end)));
                }
                let count = if let Start::Last(count) = options.from { count } else { 0 };
                last = source.find_last(count, end).await?;
                if !is_to_the_end {
                    last.records = 0;
                }
                Cursor::at_boundary(file, last.start)
            }
        };
        Ok(Reader::new(&source, cursor, to, &options, ReadMode::Delivered, last))
    }

    fn source(&self, Opened { file, chunk_size }: Opened, give_up_after: Duration) -> SourceFile {
        let (client, hold_back_for) = (self.clone(), Duration::ZERO);
        SourceFile { client, file, chunk_size, give_up_after, hold_back_for, allows_repeats: false }
    }
}

impl Reader {
    /// `delivered_mode` is how a look-back reads the range from the cursor's origin to its offset, which other
    /// readers deliver.
    fn new(
        source: &SourceFile,
        cursor: Cursor,
        to: Option<Offset>,
        options: &ReadOptions,
        delivered_mode: ReadMode,
        last: LastRecords,
    ) -> Self {
        let mode = if options.follow { ReadMode::Follow } else { ReadMode::Snapshot };
        let boundary = if cursor.is_boundary { cursor.offset } else { source.chunk_start(cursor.offset) };
        let mut dedup = DedupReader::new(source, FrameScanner::new(source, mode, boundary, to), &cursor);
        (dedup.keeps_all_frames, dedup.delivered_mode, dedup.expected) =
            (options.frames, delivered_mode, last);
        dedup.from_beginning = matches!(options.from, Start::Beginning | Start::Last(_));
        let batches = stream::unfold(dedup, |mut dedup| async { Some((dedup.next().await, dedup)) });
        let (batches, ready, source) = (batches.boxed(), Vec::new().into_iter(), source.clone());
        let mut reader = Self { batches, ready, is_ready_provisional: false, cursor, source, pruning: None };
        reader.prune_provisional_deliveries(Duration::ZERO);
        reader
    }

    /// Waits for the next record. `None` is the true end of the file or range, never a failure to see further.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Record>, Error> {
        loop {
            if let Some(record) = self.next_ready() {
                return Ok(Some(record));
            }
            self.prune_provisional_deliveries(self.source.client.config().finalize_timeout);
            let Some(RecordBatch { records, end, is_provisional, .. }) =
                self.batches.next().await.expect("it never ends")?
            else {
                return Ok(None);
            };
            (self.ready, self.is_ready_provisional) = (records.into_iter(), is_provisional);
            if end >= self.cursor.offset {
                (self.cursor.offset, self.cursor.is_boundary) = (end, true);
            }
        }
    }

    /// Returns the next record if it is already buffered, without waiting. `None` is not the end of the file, but it
    /// is a good time for the caller to flush its output.
    pub fn next_ready(&mut self) -> Option<Record> {
        let record = self.ready.next()?;
        self.cursor.origin.get_or_insert(record.offset);
        if record.kind == RecordKind::Record {
            self.cursor.provisional_deliveries.handle_delivery(&record, self.is_ready_provisional);
        }
        Some(record)
    }

    /// The position after the last record that was returned, to resume from with [`Start::Cursor`]. Save it only once
    /// every record returned so far has been processed.
    pub fn cursor(&self) -> Cursor {
        let next = self.ready.as_slice().first();
        Cursor { offset: next.map_or(self.cursor.offset, |record| record.offset), ..self.cursor.clone() }
    }

    /// Drops the cursor's provisional deliveries whose chunks have been finalized, to keep the cursor short. The
    /// look-up runs in the background, so no record waits for it.
    fn prune_provisional_deliveries(&mut self, delay: Duration) {
        if let Some(chunks) = self.pruning.as_mut().and_then(FutureExt::now_or_never) {
            self.cursor.provisional_deliveries.handle_chunks(&chunks, self.source.chunk_size);
            self.pruning = None;
        }
        if self.pruning.is_none() && !self.cursor.provisional_deliveries.is_empty() {
            let (source, offset) =
                (self.source.clone(), self.cursor.provisional_deliveries.random_offset().unwrap_or_default());
            self.pruning = Some(Task::spawn(async move {
                runtime::sleep(delay).await;
                let layout = source.locate(source.chunk_size.index_of(offset), u32::MAX).await;
                layout.map(|layout| layout.chunks).unwrap_or_default()
            }));
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("cursor", &self.cursor()).finish()
    }
}
