//! The read path, as a pipeline.
//!
//! Each stage passes its results up, and none reaches into another:
//!
//! 1. [`chunk_source`] gets bytes from the best replicas ([`fetch`]), with read-ahead.
//! 2. [`lease_stream`] reads one range of offsets. [`locate`] asks the coordinator and the primary where its bytes are,
//!    [`visibility`] decides how much of that may be seen, and the result is a [`plan`]. [`decode`] verifies the frames.
//! 3. [`merge`] decides which lease of a wide file goes next, and keeps the reader's [`position`]. [`file_scan`] runs
//!    the streams for it. A read in the order of numbers has [`numbered`] here instead.
//! 4. [`dedup`] drops padding and duplicates.
//! 5. [`unpack`] turns each [`frame`] into its records, and [`Reader`] gives out those and the [`cursor`].
//!
//! A read of the last records has [`last_reader`] after the fourth stage. [`pipeline`] builds the stages, and puts a
//! [`catch_up`] before them if a seal has been reopened behind the reader.

mod bounds;
mod catch_up;
mod chunk_source;
mod cursor;
mod decode;
pub mod dedup;
mod fetch;
mod file_scan;
mod frame;
mod gaps;
mod history;
mod json;
mod last;
mod last_reader;
mod lease_stream;
mod lease_watch;
mod locate;
mod loose_frames;
mod merge;
mod numbered;
mod offset_set;
mod open;
mod options;
mod pipeline;
mod plan;
mod position;
mod read_ahead;
mod record;
mod retried;
mod seal_wait;
mod seek;
mod source_file;
mod split;
mod stored;
#[cfg(test)]
mod tests;
mod time;
mod undated;
mod unpack;
mod visibility;
mod window;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::FutureExt;
use protocol::messages::consumers::KnownTrim;
use protocol::messages::layout::Layout;
use protocol::{Offset, RecordNumber, Version, WriterRun};
use runtime::{ExecutorId, Task};

pub use self::cursor::Cursor;
use self::cursor::Origin;
use self::dedup::RecordBatch;
use self::dedup::provisional::ProvisionalDeliveries;
use self::dedup::recent_writers::RecentWriters;
pub(crate) use self::fetch::ReplicaSelector;
use self::frame::Frame;
pub use self::gaps::{Gap, OnGap};
pub use self::options::{ReadOptions, Start, Stop};
use self::pipeline::{Pipeline, Query, Step};
use self::plan::Finality;
use self::position::{Place, Position};
pub use self::record::{Headers, Record, RecordKind};
pub use self::seal_wait::SealWatch;
use self::source_file::SourceFile;
pub use self::split::Split;
pub use self::stored::StoredFrame;
use self::unpack::{Delivery, Unpacker};
use crate::Error;

/// Returns a file's records, each once and with its checksum verified. It sees every record that was acknowledged
/// before it was opened (S15, S16).
///
/// They come in the order of their offsets, except that a follower of a wide file reads its leases side by side. Each
/// writer's records are in order even then (W3). The last records of a writer that died in a power cut may also come late,
/// if they were only on a disk that was slow to return (S11).
///
/// [`Client::reader`](crate::Client::reader) and [`Client::read_split`](crate::Client::read_split) make one.
/// It is bound to the file, not to its name.
pub struct Reader {
    pipeline: Pipeline,
    /// The rest of the current batch.
    ready: Unpacker,
    ready_finality: Finality,
    /// The offset of the current batch's last record that has been returned.
    last_returned: Option<Offset>,
    /// The concurrent lease that the current batch is from.
    ready_lease: Option<Version>,
    /// The position after the current batch.
    end: Position,
    /// The same for a numbered read.
    end_number: Option<RecordNumber>,
    newest_lease: Option<Version>,
    known_trim: Option<KnownTrim>,
    /// Where the head was when the read began.
    start: Place,
    /// The cursor's origin, recent writers and provisional deliveries, which cover only the records that have been returned.
    origin: Option<Origin>,
    recent_writers: RecentWriters,
    provisional_deliveries: ProvisionalDeliveries,
    /// The last offset that this reader has returned from an open lease, at the head and in each unfinished lease.
    last_committed: BTreeMap<Option<Version>, Offset>,
    /// A look-up of the chunks that the cursor's provisional deliveries came from, to see if they are finalized.
    pruning: Option<Task<Option<(Offset, Layout)>>>,
    first_skipped: Option<Error>,
    /// The tokio runtime that has the pipeline's tasks and timers.
    executor: Option<ExecutorId>,
}

impl Reader {
    fn new(source: SourceFile, cursor: Cursor, query: Query) -> Self {
        let start = cursor.position();
        let mut reader = Self {
            pipeline: Pipeline::new(SourceFile { awaits_seals: false, ..source }, query, cursor.clone()),
            ready: Unpacker::default(),
            ready_finality: Finality::Final,
            last_returned: None,
            last_committed: BTreeMap::new(),
            ready_lease: None,
            start: start.head,
            end: start,
            end_number: cursor.number,
            newest_lease: None,
            known_trim: cursor.known_trim,
            origin: cursor.origin,
            recent_writers: if cursor.origin.is_some() {
                cursor.recent_writers
            } else {
                RecentWriters::complete()
            },
            provisional_deliveries: cursor.provisional_deliveries,
            pruning: None,
            first_skipped: None,
            executor: runtime::executor_id(),
        };
        reader.prune_provisional_deliveries(Duration::ZERO);
        reader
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
            self.skip_undecodable();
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
        if let Some((lease_start, last)) = self.committed_delivery() {
            self.provisional_deliveries.handle_committed(lease_start, last);
            let is_unfinished = |version| self.end.leases.iter().any(|lease| lease.version == version);
            self.last_committed.retain(|lease, _| lease.is_none_or(is_unfinished));
            self.last_committed.insert(self.ready_lease, last);
        }
        self.last_returned = None;
        // A follower may wait here for ever, and mustn't stay charged for its last pack.
        self.ready = Unpacker::default();
        if let Some(current) = runtime::executor_id()
            && self.executor.replace(current) != Some(current)
        {
            // The last runtime may have ended.
            self.restart();
        }
        self.prune_provisional_deliveries(self.pipeline.source.client.config().finalize_timeout);
        self.pipeline.last_offsets.lock().clone_from(self.provisional_deliveries.last_offsets());
        let RecordBatch { deliveries, lease, start, end, finality, next_number, newest_lease } =
            match self.pipeline.next().await? {
                Step::Batch(batch) => batch,
                Step::End => return Ok(false),
                Step::Restart => {
                    self.restart();
                    return Ok(true);
                }
            };
        self.ready = Unpacker::new(deliveries, self.pipeline.source.client.config().reader_memory.clone());
        self.ready_finality = finality;
        self.ready_lease = lease;
        self.start = start;
        self.end = end;
        self.end_number = next_number;
        self.newest_lease = newest_lease;
        // A reader that takes only one batch prunes its cursor too.
        self.finish_pruning();
        Ok(true)
    }

    fn restart(&mut self) {
        self.pruning = None;
        self.pipeline.start(self.cursor());
    }

    /// Returns the next record if it is already buffered, without waiting. `None` is not the end of the file, but it
    /// is a good time for the caller to flush its output.
    pub fn next_ready(&mut self) -> Option<Record> {
        let next = self.ready.front()?;
        let (origin, is_resent) = (self.origin_after(&next.frame), next.is_resent);
        let record = self.ready.next()?;
        self.origin = Some(origin);
        if record.kind == RecordKind::Record {
            self.handle_delivery(record.as_run(), is_resent);
        }
        Some(record)
    }

    /// The pack counts as delivered, so that a later copy of it is dropped like any other duplicate.
    fn skip_undecodable(&mut self) {
        runtime::cover("a reader skips a pack that can't be decoded");
        self.origin = self.ready.front().map(|next| self.origin_after(&next.frame));
        if let Some(Delivery { frame, kind: RecordKind::Record, is_resent }) = self.ready.skip_front() {
            self.handle_delivery(WriterRun::all(frame.offset, &frame.header), is_resent);
        }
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
    fn handle_delivery(&mut self, delivered: WriterRun, is_resent: bool) {
        let source = &self.pipeline.source;
        let is_provisional = self.ready_finality == Finality::Provisional;
        self.provisional_deliveries.handle_delivery(delivered, is_provisional, source.chunk_size);
        self.recent_writers.handle_delivery(delivered, is_resent, source.client.config().cursor_writers);
        self.last_returned = Some(delivered.last_offset);
    }

    /// The position after the last record that was returned, to resume from with [`Start::Cursor`]. Save it only once
    /// every record returned so far has been processed.
    pub fn cursor(&self) -> Cursor {
        let mut provisional_deliveries = self.provisional_deliveries.clone();
        if let Some((lease_start, last)) = self.committed_delivery() {
            provisional_deliveries.handle_committed(lease_start, last);
        }
        Cursor {
            origin: self.origin,
            recent_writers: self.recent_writers.saved(),
            amended: self.pipeline.amended,
            number: self.next_number(),
            known_trim: self.known_trim.filter(|trim| self.next_number() < Some(trim.below)),
            provisional_deliveries,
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

    /// Whether it has gone back for records that a reopened seal has put behind it (S11). That can take as long as reading
    /// all that it has passed since, and a reader that is dropped meanwhile leaves the next one to start over.
    pub fn is_catching_up(&self) -> bool {
        self.pipeline.pending().is_some()
    }

    /// If the current batch is from an open lease, that lease's start and the last offset that has been returned.
    fn committed_delivery(&self) -> Option<(Offset, Offset)> {
        let Finality::Committed { lease_start } = self.ready_finality else { return None };
        Some((lease_start, self.last_returned?))
    }

    fn position(&self) -> Position {
        let mut position = self.end.clone();
        if let Some(next) =
            self.ready.front().filter(|next| !self.is_catching_up() && next.frame.number.is_none())
        {
            *position.place_mut(self.ready_lease) = next.frame.place();
        }
        position
    }

    /// The cursor's origin, if the first record to be returned is from `frame`.
    ///
    /// What the reader delivers below `scanned_from`, from leases that were open when it started, later counts as before
    /// its start. That is safe: a look-back then trusts a copy only once it is finalized.
    fn origin_given(&self, frame: &Frame) -> Origin {
        let first = frame.offset;
        let delivered_from = self.position().lowest();
        if first >= self.start.offset && first == delivered_from {
            let scanned_from = if frame.place().index_in_pack == 0 { first } else { frame.end() };
            return Origin { scanned_from, delivered_from };
        }
        Origin { scanned_from: self.pipeline.source.boundary_at_or_after(self.start), delivered_from }
    }

    /// Drops the cursor's provisional deliveries whose chunks have been finalized, to keep the cursor short. The
    /// look-up runs in the background, so no record waits for it.
    fn prune_provisional_deliveries(&mut self, delay: Duration) {
        self.finish_pruning();
        let is_passed = |offset| {
            let rest_of_chunk = offset..self.pipeline.source.chunk_end(offset);
            !self.end.places().any(|place| rest_of_chunk.contains(&place.offset))
                && !self.last_committed.values().any(|last| *last == offset)
        };
        // A catch-up relies on the last offsets that were delivered from its range.
        if self.pruning.is_none()
            && !self.is_catching_up()
            && let Some(offset) = self.provisional_deliveries.random_offset(is_passed)
        {
            let source = self.pipeline.source.clone();
            self.pruning = Some(Task::spawn(async move {
                runtime::sleep(delay).await;
                Some((offset, source.locate(source.chunk_size.index_of(offset), u32::MAX).await.ok()?))
            }));
        }
    }

    fn finish_pruning(&mut self) {
        let Some(found) = self.pruning.as_mut().and_then(FutureExt::now_or_never) else { return };
        self.pruning = None;
        if let Some((asked, layout)) = found {
            self.provisional_deliveries.handle_layout(asked, &layout, self.pipeline.source.chunk_size);
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("cursor", &self.cursor()).finish()
    }
}
