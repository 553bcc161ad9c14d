//! The read path, as a pipeline.
//!
//! [`locate`] asks the coordinator and the primary where the file's bytes are. [`visibility`] decides how much of
//! that a reader may see, and the result is a [`plan`]. [`fetch`] gets a planned range from the best replica, and
//! [`decode`] turns bytes into verified frames. [`scan`] drives those steps, with read-ahead, over one range.
//! [`file_scan`] runs such a scan for each concurrent lease of a wide file, and keeps the reader's [`position`].
//! [`dedup`] then drops padding and duplicates, and [`Reader`] gives out the records and the [`cursor`]. A read of
//! the last records has [`last_reader`] between those two.

mod bounds;
mod cursor;
mod decode;
pub mod dedup;
mod fetch;
mod file_scan;
mod history;
mod last;
mod last_reader;
mod lease_watch;
mod locate;
mod offset_set;
mod options;
mod plan;
mod position;
mod read_ahead;
mod record;
mod scan;
mod seek;
mod source_file;
mod split;
#[cfg(test)]
mod tests;
mod visibility;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, vec};

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use protocol::messages::layout::Layout;
use protocol::messages::namespace::Opened;
use protocol::{Offset, Version};
use runtime::Task;

pub use self::cursor::Cursor;
use self::cursor::Origin;
use self::dedup::provisional::ProvisionalDeliveries;
use self::dedup::recent_writers::RecentWriters;
use self::dedup::{DedupReader, RecordBatch};
pub(crate) use self::fetch::ReplicaSelector;
use self::file_scan::{FileScanner, Order};
use self::last_reader::{LastReader, Request};
pub use self::options::{ReadOptions, Start, Stop};
use self::plan::Finality;
use self::position::{Place, Position};
pub use self::record::{Record, RecordKind};
use self::source_file::SourceFile;
pub use self::split::Split;
use self::visibility::ReadMode;
use crate::{Client, Error};

/// Returns a file's records, each once and with its checksum verified. It sees every record that was acknowledged
/// before it was opened (S15, S16).
///
/// They come in the order of their offsets, except that a follower of a wide file reads its leases side by side. Each
/// writer's records are in order even then (W3).
///
/// [`Client::reader`] and [`Client::read_split`] make one. It is bound to the file, not to its name.
pub struct Reader {
    /// The pipeline, as a stream. The stream holds the work in progress, which makes [`next`](Self::next) safe to
    /// cancel.
    batches: BoxStream<'static, Result<Option<RecordBatch>, Error>>,
    /// The rest of the current batch.
    ready: vec::IntoIter<Record>,
    /// The offsets of the current batch's records that were resent.
    ready_resent: Vec<Offset>,
    ready_finality: Finality,
    /// The offset of the current batch's last record that has been returned.
    last_returned: Option<Offset>,
    /// The concurrent lease that the current batch is from.
    ready_lease: Option<Version>,
    /// The position after the current batch.
    end: Position,
    /// Where the head was when the read began.
    start: Place,
    /// The cursor's origin, recent writers and provisional deliveries, which cover only the records that have been returned.
    origin: Option<Origin>,
    recent_writers: RecentWriters,
    provisional_deliveries: ProvisionalDeliveries,
    /// The last offset that this reader has returned from an open lease, at the head and in each unfinished lease.
    last_committed: BTreeMap<Option<Version>, Offset>,
    /// Where look-backs find the last offsets of those deliveries.
    last_offsets: Arc<Mutex<BTreeSet<Offset>>>,
    source: SourceFile,
    /// A look-up of the chunks that the cursor's provisional deliveries came from, to see if they are finalized.
    pruning: Option<Task<Option<(Offset, Layout)>>>,
}

impl Client {
    /// Opens a file for reading.
    ///
    /// # Errors
    ///
    /// [`Error::NotFound`] if there is no such file, [`Error::Invalid`] for a cursor from another file or
    /// cluster, and
    /// [`Error::AmbiguousOffset`] or [`Error::AmbiguousLast`] where the file was wide.
    pub async fn reader(&self, path: &str, options: ReadOptions) -> Result<Reader, Error> {
        if options.offset_order && !options.follow {
            return Err(Error::Invalid(
                "offset order is for followers, since it waits for each lease to be sealed".to_owned(),
            ));
        }
        let source = SourceFile {
            hold_back_for: options.hold_back_for,
            allows_repeats: options.allow_repeats || matches!(options.from, Start::End | Start::Last(_)),
            ..self.source(self.open(path, false).await?, options.give_up_after)
        };
        let mut to = match &options.to {
            Some(stop) => Some(source.resolve_stop(stop, path).await?),
            None => None,
        };
        let cursor_at = |position| source.cursor_at(position);
        let mut may_skip_below = Offset(0);
        let cursor = match options.from {
            Start::Cursor(ref cursor) => source.check_cursor(cursor, path).map(|()| cursor.clone())?,
            Start::Offset(offset) => {
                source.check_offset(offset).await?;
                let place = source.place_at(offset);
                let origin =
                    Origin { scanned_from: source.boundary_at_or_after(place), delivered_from: Offset(0) };
                Cursor { origin: options.resumes.then_some(origin), ..cursor_at(Position::new(place)) }
            }
            Start::Seek(offset) => cursor_at(Position::new(source.place_at(offset))),
            Start::Beginning => {
                let layout = source.locate(Default::default(), 1).await?;
                // A follower of a file with nothing to trim yet is owed every record that comes.
                if !(options.follow && layout.chunks.is_empty()) {
                    may_skip_below = Offset(u64::MAX);
                }
                cursor_at(Position::at_version(layout.start, layout.version))
            }
            Start::End | Start::Last(0) => {
                let end = source.find_end().await?;
                may_skip_below = end.lowest();
                if !options.follow {
                    to = Some(to.into_iter().fold(end.clone(), Position::intersection));
                }
                cursor_at(end)
            }
            Start::Last(count) => return Reader::of_last(source, count, to, options).await,
        };
        Ok(Reader::scanning(&source, cursor, to, &options, ReadMode::Delivered, may_skip_below))
    }

    fn source(
        &self,
        Opened { cluster, file, chunk_size, .. }: Opened,
        give_up_after: Duration,
    ) -> SourceFile {
        let (client, hold_back_for) = (self.clone(), Duration::ZERO);
        SourceFile {
            client,
            cluster,
            file,
            chunk_size,
            give_up_after,
            hold_back_for,
            allows_repeats: false,
            open_when_split: Default::default(),
        }
    }
}

impl Reader {
    /// `delivered_mode` is how a look-back reads the range from the cursor's origin to its offset, which other
    /// readers deliver.
    fn scanning(
        source: &SourceFile,
        cursor: Cursor,
        to: Option<Position>,
        options: &ReadOptions,
        delivered_mode: ReadMode,
        may_skip_below: Offset,
    ) -> Self {
        let mut scan = FileScanner::new(source, Order::of(options), cursor.position(), to);
        scan.may_skip_below = may_skip_below;
        let mut dedup = DedupReader::new(
            source,
            scan,
            cursor.origin,
            cursor.provisional_deliveries.clone(),
            cursor.recent_writers.clone(),
        );
        dedup.apply(options);
        dedup.look_backs.delivered_mode = delivered_mode;
        let last_offsets = dedup.look_backs.last_offsets.clone();
        let batches = stream::unfold(dedup, |mut dedup| async { Some((dedup.next().await, dedup)) });
        Self::new(source, cursor, batches.boxed(), last_offsets)
    }

    async fn of_last(
        source: SourceFile,
        count: u64,
        to: Option<Position>,
        options: ReadOptions,
    ) -> Result<Self, Error> {
        let end = source.find_end().await?;
        let estimate = source.estimate_last(count, &end, !options.allow_repeats).await?;
        source.check_estimate(&estimate, &end).await?;
        let cursor = source.cursor_at(estimate.position(&end));
        let last_offsets = Arc::default();
        let request = Request {
            source: source.clone(),
            options,
            count,
            end,
            to,
            last_offsets: Arc::clone(&last_offsets),
        };
        let last = LastReader::new(request, estimate);
        let batches = stream::unfold(last, |mut last| async { Some((last.next().await, last)) });
        Ok(Self::new(&source, cursor, batches.boxed(), last_offsets))
    }

    fn new(
        source: &SourceFile,
        cursor: Cursor,
        batches: BoxStream<'static, Result<Option<RecordBatch>, Error>>,
        last_offsets: Arc<Mutex<BTreeSet<Offset>>>,
    ) -> Self {
        let start = cursor.position();
        let mut reader = Self {
            last_offsets,
            batches,
            ready: Vec::new().into_iter(),
            ready_resent: Vec::new(),
            ready_finality: Finality::Final,
            last_returned: None,
            last_committed: BTreeMap::new(),
            ready_lease: None,
            start: start.head,
            end: start,
            origin: cursor.origin,
            recent_writers: if cursor.origin.is_some() {
                cursor.recent_writers
            } else {
                RecentWriters::complete()
            },
            provisional_deliveries: cursor.provisional_deliveries,
            source: source.clone(),
            pruning: None,
        };
        reader.prune_provisional_deliveries(Duration::ZERO);
        reader
    }

    /// Waits for the next record. `None` is the true end of the file or range, never a failure to see further.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Record>, Error> {
        self.peek().await?;
        Ok(self.next_ready())
    }

    /// Like [`next`](Self::next), but the record stays the next one, and the cursor stays before it.
    pub async fn peek(&mut self) -> Result<Option<&Record>, Error> {
        loop {
            if !self.ready.as_slice().is_empty() {
                return Ok(self.ready.as_slice().first());
            }
            if let Some((lease_start, last)) = self.committed_delivery() {
                self.provisional_deliveries.handle_committed(lease_start, last);
                let is_unfinished = |version| self.end.leases.iter().any(|lease| lease.version == version);
                self.last_committed.retain(|lease, _| lease.is_none_or(is_unfinished));
                self.last_committed.insert(self.ready_lease, last);
            }
            self.last_returned = None;
            self.prune_provisional_deliveries(self.source.client.config().finalize_timeout);
            self.last_offsets.lock().clone_from(self.provisional_deliveries.last_offsets());
            let Some(RecordBatch { records, resent, lease, start, end, finality }) =
                self.batches.next().await.expect("it never ends")?
            else {
                return Ok(None);
            };
            self.ready = records.into_iter();
            self.ready_resent = resent;
            self.ready_finality = finality;
            self.ready_lease = lease;
            self.start = start;
            self.end = end;
            // A reader that takes only one batch prunes its cursor too.
            self.finish_pruning();
        }
    }

    /// Returns the next record if it is already buffered, without waiting. `None` is not the end of the file, but it
    /// is a good time for the caller to flush its output.
    pub fn next_ready(&mut self) -> Option<Record> {
        if self.origin.is_none() {
            self.origin = Some(self.origin_given(self.ready.as_slice().first()?.offset));
        }
        let record = self.ready.next()?;
        if record.kind == RecordKind::Record {
            let is_provisional = self.ready_finality == Finality::Provisional;
            self.provisional_deliveries.handle_delivery(&record, is_provisional, self.source.chunk_size);
            self.last_returned = Some(record.offset);
            let is_resent = self.ready_resent.binary_search(&record.offset).is_ok();
            self.recent_writers.handle_delivery(
                &record,
                is_resent,
                self.source.client.config().cursor_writers,
            );
        }
        Some(record)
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
            provisional_deliveries,
            ..self.source.cursor_at(self.position())
        }
    }

    /// If the current batch is from an open lease, that lease's start and the last offset that has been returned.
    fn committed_delivery(&self) -> Option<(Offset, Offset)> {
        let Finality::Committed { lease_start } = self.ready_finality else { return None };
        Some((lease_start, self.last_returned?))
    }

    fn position(&self) -> Position {
        let mut position = self.end.clone();
        if let Some(next) = self.ready.as_slice().first() {
            *position.place_mut(self.ready_lease) = Place::boundary(next.offset);
        }
        position
    }

    /// The cursor's origin, if the first record to be returned is at `first`.
    ///
    /// What the reader delivers below `scanned_from`, from leases that were open when it started, later counts as before
    /// its start. That is safe: a look-back then trusts a copy only once it is finalized.
    fn origin_given(&self, first: Offset) -> Origin {
        let delivered_from = self.position().lowest();
        if first >= self.start.offset && first == delivered_from {
            return Origin::at(first);
        }
        Origin { scanned_from: self.source.boundary_at_or_after(self.start), delivered_from }
    }

    /// Drops the cursor's provisional deliveries whose chunks have been finalized, to keep the cursor short. The
    /// look-up runs in the background, so no record waits for it.
    fn prune_provisional_deliveries(&mut self, delay: Duration) {
        self.finish_pruning();
        let is_passed = |offset| {
            let rest_of_chunk = offset..self.source.chunk_end(offset);
            !self.end.places().any(|place| rest_of_chunk.contains(&place.offset))
                && !self.last_committed.values().any(|last| *last == offset)
        };
        if self.pruning.is_none()
            && let Some(offset) = self.provisional_deliveries.random_offset(is_passed)
        {
            let source = self.source.clone();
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
            self.provisional_deliveries.handle_layout(asked, &layout, self.source.chunk_size);
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("cursor", &self.cursor()).finish()
    }
}
