//! The read path, as a pipeline.
//!
//! Each stage passes its results up, and none reaches into another:
//!
//! 1. [`chunk_source`] gets bytes from the best replicas ([`fetch`]), with read-ahead.
//! 2. [`lease_stream`] reads one range of offsets. [`locate`] asks the coordinator and the primary where its bytes are,
//!    [`visibility`] decides how much of that may be seen, and the result is a [`plan`]. [`decode`] verifies the frames.
//! 3. [`merge`] decides which lease of a wide file goes next, and keeps the reader's [`position`]. [`file_scan`] runs
//!    the streams for it. A read in the order of numbers has [`numbered`] here instead.
//! 4. [`judged`] drops padding and duplicates, by the [`verdicts`] of the leader or of its own [`search`].
//! 5. [`unpack`] turns each [`frame`] into its records, and [`Reader`] gives out those and the [`cursor`].
//!
//! [`pipeline`] builds the stages, and builds them again whenever the file is amended.

mod bounds;
mod chunk_source;
mod cursor;
mod decode;
mod fetch;
mod file_reader;
mod file_scan;
mod files;
mod files_cursor;
mod frame;
mod gaps;
mod history;
mod json;
mod judged;
mod last;
mod lease_stream;
mod lease_watch;
mod locate;
mod loose_frames;
mod losses;
mod merge;
mod moment;
mod numbered;
pub mod objects;
mod offset_set;
mod old_cursors;
mod open;
mod options;
mod pipeline;
mod plan;
mod position;
mod read_ahead;
mod record;
mod reopened;
mod seal_wait;
mod search;
mod seek;
mod source_file;
mod split;
mod stored;
#[cfg(test)]
mod tests;
mod time;
mod undated;
mod unpack;
mod verdicts;
mod visibility;
mod window;

use std::fmt;
use std::ops::Range;

use protocol::messages::consumers::KnownTrim;
use protocol::{Offset, RecordNumber, Version};
use runtime::ExecutorId;

pub use self::cursor::Cursor;
use self::cursor::Origin;
pub(crate) use self::fetch::ReplicaSelector;
pub use self::files::FilesReader;
pub use self::files_cursor::FilesCursor;
use self::frame::Frame;
pub use self::gaps::{Gap, OnGap};
use self::judged::RecordBatch;
pub use self::moment::Moment;
use self::old_cursors::ProvisionalDeliveries;
pub use self::options::{ReadOptions, Start, Stop};
use self::pipeline::{Pipeline, Query, Step};
use self::position::{Place, Position};
pub use self::record::{Headers, Record, RecordKind};
pub use self::seal_wait::SealWatch;
use self::source_file::SourceFile;
pub use self::split::Split;
pub use self::stored::StoredFrame;
pub use self::unpack::ReaderMemory;
use self::unpack::Unpacker;
use crate::Error;

/// Returns a file's records, each once and with its checksum verified. It sees every record that was acknowledged
/// before it was opened (S15, S16).
///
/// They come in the order of their offsets, except that a follower of a wide file reads its leases side by side. Each
/// writer's records are in order even then (W3).
///
/// [`Client::reader`](crate::Client::reader) and [`Client::read_split`](crate::Client::read_split) make one.
/// It is bound to the file, not to its name.
pub struct Reader {
    pipeline: Pipeline,
    /// The rest of the current batch.
    ready: Unpacker,
    /// The concurrent lease that the current batch is from.
    ready_lease: Option<Version>,
    /// The positions before the current batch and after it.
    before: Position,
    end: Position,
    /// The same for a numbered read.
    end_number: Option<RecordNumber>,
    newest_lease: Option<Version>,
    known_trim: Option<KnownTrim>,
    skipped: Vec<Range<RecordNumber>>,
    /// Where the head was when the read began.
    start: Place,
    /// The cursor's origin, which covers only the records that have been returned.
    origin: Option<Origin>,
    /// How far it has got among the records that a reopened seal has put behind it.
    caught_up: ProvisionalDeliveries,
    first_skipped: Option<Error>,
    /// The tokio runtime that has the pipeline's tasks and timers.
    executor: Option<ExecutorId>,
}

impl Reader {
    fn new(source: SourceFile, cursor: Cursor, query: Query) -> Self {
        let start = cursor.position();
        Self {
            pipeline: Pipeline::new(SourceFile { awaits_seals: false, ..source }, query, cursor.clone()),
            ready: Unpacker::default(),
            ready_lease: None,
            start: start.head,
            before: start.clone(),
            end: start,
            end_number: cursor.number,
            newest_lease: None,
            known_trim: cursor.known_trim,
            skipped: cursor.skipped,
            origin: cursor.origin,
            caught_up: cursor.provisional_deliveries,
            first_skipped: None,
            executor: runtime::executor_id(),
        }
    }

    /// Waits for the next record. `None` is the true end of the file or range, never a failure to see further.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Record>, Error> {
        if let Some(record) = self.next_ready() {
            return Ok(Some(record));
        }
        self.peek().await?;
        Ok(self.next_ready())
    }

    /// Like [`next`](Self::next), but the record stays the next one, and the cursor stays before it.
    pub async fn peek(&mut self) -> Result<Option<&Record>, Error> {
        if !self.fill().await? {
            return Ok(None);
        }
        if let Err(error @ Error::Undecodable { .. }) = self.ready.peek() {
            runtime::cover("a reader skips a pack that can't be decoded");
            self.take_frame();
            self.first_skipped.get_or_insert_with(|| error.clone());
            return Err(error);
        }
        self.ready.peek().map(Some)
    }

    /// Repeats the first [`Error::Undecodable`], unless the read [allows gaps](ReadOptions::allow_gaps). A caller that
    /// goes on past such a pack asks this at its end, so that it neither hides other records nor succeeds without these.
    #[doc(hidden)]
    pub fn check_nothing_skipped(&mut self) -> Result<(), Error> {
        self.first_skipped.take().filter(|_| !self.pipeline.source.gaps.are_allowed()).map_or(Ok(()), Err)
    }

    /// Whether [`peek`](Self::peek) would give a record without waiting.
    fn has_ready(&mut self) -> bool {
        matches!(self.ready.front().is_some().then(|| self.ready.peek()), Some(Ok(_)))
    }

    /// Waits until some frame is ready to be unpacked. Returns false at the end.
    async fn fill(&mut self) -> Result<bool, Error> {
        while self.ready.front().is_none() {
            if !self.take_batch().await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Replaces the current batch, which has been used up, with the next. That may be empty. Returns false at the end.
    async fn take_batch(&mut self) -> Result<bool, Error> {
        // A follower may wait here for ever, and mustn't stay charged for its last pack.
        self.ready = Unpacker::default();
        if let Some(current) = runtime::executor_id()
            && self.executor.replace(current) != Some(current)
        {
            // The last runtime may have ended.
            self.restart();
        }
        let RecordBatch { deliveries, lease, end, next_number, newest_lease } =
            match self.pipeline.next().await? {
                Step::Batch(batch) => batch,
                Step::End => return Ok(false),
                Step::Restart => {
                    self.restart();
                    return Ok(true);
                }
            };
        self.ready = Unpacker::new(deliveries, self.pipeline.source.client.config().reader_memory.clone());
        self.ready_lease = lease;
        self.before = std::mem::replace(&mut self.end, end);
        self.end_number = next_number;
        self.newest_lease = newest_lease;
        Ok(true)
    }

    fn restart(&mut self) {
        if self.pipeline.is_up_to_date() {
            self.caught_up = ProvisionalDeliveries::default();
        }
        self.pipeline.start(self.cursor());
    }

    /// Returns the next record if it is already buffered, without waiting. `None` is not the end of the file, but it
    /// is a good time for the caller to flush its output.
    pub fn next_ready(&mut self) -> Option<Record> {
        let origin = self.origin_after(&self.ready.front()?.frame);
        let record = self.ready.next()?;
        self.handle_delivery(origin, record.offset);
        Some(record)
    }

    /// Counts all the wanted records of the next frame as returned.
    fn take_frame(&mut self) -> Option<Frame> {
        let origin = self.origin_after(&self.ready.front()?.frame);
        let frame = self.ready.skip_front()?.frame;
        self.handle_delivery(origin, frame.last_offset());
        Some(frame)
    }

    /// The cursor's origin once the next record, which is from `frame`, has been returned.
    #[inline]
    fn origin_after(&self, frame: &Frame) -> Origin {
        if frame.number.is_some() {
            return self.origin.unwrap_or(Origin::at(frame.offset)).lowered_to(frame.offset);
        }
        let origin = self.origin.unwrap_or_else(|| self.origin_given(frame));
        self.pipeline.pending().map_or(origin, |amendment| origin.lowered_to(amendment.offsets.start))
    }

    #[inline]
    fn handle_delivery(&mut self, origin: Origin, offset: Offset) {
        self.origin = Some(origin);
        if let Some(amendment) = self.pipeline.pending() {
            self.caught_up.last_offsets.retain(|earlier| !amendment.offsets.contains(earlier));
            self.caught_up.last_offsets.insert(offset);
        }
    }

    /// The position after the last record that was returned, to resume from with [`Start::Cursor`]. Save it only once
    /// every record returned so far has been processed.
    pub fn cursor(&self) -> Cursor {
        Cursor {
            origin: self.origin,
            amended: self.pipeline.amended,
            number: self.next_number(),
            known_trim: self.known_trim.filter(|trim| self.next_number() < Some(trim.below)),
            skipped: self.skipped.iter().filter(|it| self.next_number() < Some(it.end)).cloned().collect(),
            provisional_deliveries: self.caught_up.clone(),
            ..self.pipeline.source.cursor_at(self.position())
        }
    }

    /// In a read in the order of numbers, the number to resume from with [`Start::Number`]. It is past the last record that was
    /// returned, and past any duplicates and leaps that have been found to follow that.
    pub fn next_number(&self) -> Option<RecordNumber> {
        self.ready.front().map_or(self.end_number, |next| next.frame.number)
    }

    /// A watch by which a follower's caller can tell a wait for a seal from a quiet file.
    pub fn seal_watch(&self) -> SealWatch {
        SealWatch::new(self.pipeline.source.seal_waits.clone())
    }

    fn position(&self) -> Position {
        let mut position = self.end.clone();
        let is_catching_up = self.pipeline.pending().is_some();
        if let Some(next) = self.ready.front().filter(|next| !is_catching_up && next.frame.number.is_none()) {
            let is_after_pad =
                |it: &Place| it.offset == next.frame.offset && self.pipeline.source.follows_pad(*it);
            *position.place_mut(self.ready_lease) =
                self.before.places().find(is_after_pad).unwrap_or(next.frame.place());
        }
        position
    }

    /// The cursor's origin, if the first record to be returned is from `frame`.
    fn origin_given(&self, frame: &Frame) -> Origin {
        let first = frame.offset;
        let delivered_from = self.position().lowest();
        if first >= self.start.offset && first == delivered_from {
            let scanned_from = if frame.place().index_in_pack == 0 { first } else { frame.end() };
            return Origin { scanned_from, delivered_from };
        }
        Origin { scanned_from: self.pipeline.source.boundary_at_or_after(self.start), delivered_from }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("cursor", &self.cursor()).finish()
    }
}
