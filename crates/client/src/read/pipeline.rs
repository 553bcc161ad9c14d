//! Building a reader's stages from its cursor, and building them again whenever the file is amended (S11, S16).
//!
//! The stages see the file as of one list of amendments. So a look-back never finds a copy in a range that was filled after
//! the reader had passed it, unless the reader has since caught up with that range.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use protocol::messages::amendments::{self, Amendment, AmendmentKind};
use protocol::{Offset, Version};
use tokio::sync::Notify;

use super::catch_up::{CatchUp, Reopened, unread_offsets};
use super::dedup::{DedupReader, RecordBatch};
use super::file_scan::FileScanner;
use super::last::Estimate;
use super::last_reader::{LastReader, Request};
use super::merge::Order;
use super::numbered::NumberedReader;
use super::offset_set::OffsetSet;
use super::position::Position;
use super::retried::RetriedBatches;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use super::{Cursor, Gap, ReadOptions};
use crate::Error;

type Batches = BoxStream<'static, Result<Option<RecordBatch>, Error>>;

/// What a read is to give, wherever it has got to.
pub struct Query {
    pub options: ReadOptions,
    pub to: Option<Position>,
    /// The read sees the file as the reader of this cursor did, without any later amendment.
    pub as_of: Option<Cursor>,
    /// How a look-back reads the range from the cursor's origin to its offset, which other readers deliver.
    pub delivered_mode: ReadMode,
    /// Until a record has been returned, a trim below this offset is no error.
    pub may_skip_below: Offset,
    /// For a read of the last records: how many, the file's end when it was opened, and about where they start.
    pub last: Option<(u64, Position, Estimate)>,
    /// Frames at any other offsets are left out. Its ranges start and end between frames.
    pub within: Option<OffsetSet>,
}

impl Query {
    pub fn new(options: ReadOptions, to: Option<Position>, as_of: Option<Cursor>) -> Self {
        Self {
            options,
            to,
            as_of,
            delivered_mode: ReadMode::Delivered,
            may_skip_below: Offset(0),
            last: None,
            within: None,
        }
    }
}

pub enum Step {
    Batch(RecordBatch),
    End,
    /// The pipeline must be [started](Pipeline::start) again.
    Restart,
}

pub struct Pipeline {
    pub source: SourceFile,
    query: Query,
    /// The reader has dealt with the amendments up to this version.
    pub amended: Version,
    /// The file's amendments, as last listed. They are listed only if a layout shows that this is out of date.
    amendments: Vec<Amendment>,
    /// These two hold the work in progress, which makes [`next`](Self::next) safe to cancel.
    listing: Option<BoxFuture<'static, Result<Vec<Amendment>, Error>>>,
    batches: Batches,
    /// Where look-backs find the last offsets of the cursor's deliveries.
    pub last_offsets: Arc<Mutex<BTreeSet<Offset>>>,
}

impl Pipeline {
    pub fn new(source: SourceFile, query: Query, cursor: Cursor) -> Self {
        let mut pipeline = Self {
            source,
            query,
            amended: cursor.amended,
            amendments: Vec::new(),
            listing: None,
            batches: stream::empty().boxed(),
            last_offsets: Arc::default(),
        };
        pipeline.start(cursor);
        pipeline
    }

    /// The oldest amendment that the reader has yet to deal with. Any batch comes from its range, behind the reader.
    pub fn pending(&self) -> Option<&Amendment> {
        let newest = self.query.as_of.as_ref().map_or(Version(u32::MAX), |cursor| cursor.amended);
        self.amendments.iter().find(|it| self.amended < it.version && it.version <= newest)
    }

    /// After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Step, Error> {
        if let Some(batch) = self.batches.next().await {
            return Ok(match (batch?, self.pending()) {
                (Some(mut batch), _) => {
                    if let Some(offsets) = &self.query.within {
                        batch.deliveries.retain(|it| offsets.contains(it.frame.offset));
                    }
                    Step::Batch(batch)
                }
                (None, None) => Step::End,
                (None, Some(amendment)) => {
                    self.amended = amendment.version;
                    Step::Restart
                }
            });
        }
        let list = || list_amendments(self.source.clone(), self.query.options.follow).boxed();
        let listed = self.listing.get_or_insert_with(list).await;
        self.listing = None;
        self.amendments = listed?;
        Ok(Step::Restart)
    }

    /// Builds the stages for a reader that has returned just what `cursor` covers.
    pub fn start(&mut self, cursor: Cursor) {
        self.listing = None;
        let outdated = Arc::new(Notify::new());
        self.source.known_amendment = Some((amendments::last_version(&self.amendments), outdated.clone()));
        if cursor.number.is_some() {
            // Numbers leap at each amendment, so such a reader deals with it when it gets there (T5).
            self.amended = amendments::last_version(&self.amendments);
        }
        self.source.hidden = self.hidden_offsets(&cursor);
        self.source.voids = self.given_up_after(Version(0));
        self.source.given_up = self.source.voids.clone();
        self.source.newly_given_up =
            self.given_up_after(cursor.position().version.unwrap_or(Version(u32::MAX)));
        self.source.retried = RetriedBatches::new(&self.amendments);
        let batches = match (self.error_of_split(), self.pending()) {
            (Some(error), _) => stream::repeat_with(move || Err(error.clone())).boxed(),
            (None, Some(amendment)) => self.deal_with(amendment, cursor),
            (None, None) => self.read_on(cursor),
        };
        self.batches = batches.take_until(outdated.notified_owned()).fuse().boxed();
    }

    /// The reopened ranges in which a copy doesn't show that its record has been delivered. Besides those that a cursor has
    /// passed unread, they are the ones before the first reader's start: a bare offset doesn't say when it was reached.
    fn hidden_offsets(&self, cursor: &Cursor) -> OffsetSet {
        let mut hidden = unread_offsets(&self.amendments, cursor);
        if let Some(as_of) = &self.query.as_of {
            unread_offsets(&self.amendments, as_of).ranges().iter().for_each(|it| hidden.insert(it.clone()));
        }
        let began = match cursor.number {
            // A numbered reader judges the copies in every reopened range by their numbers.
            Some(_) => Offset(u64::MAX),
            None => cursor.origin.map_or(cursor.offset(), |origin| origin.scanned_from.min(cursor.offset())),
        };
        for Amendment { offsets, kind, .. } in &self.amendments {
            let AmendmentKind::Reopened { successors_from, .. } = *kind else { continue };
            let is_beyond = offsets.end < began || successors_from <= began;
            // A read of the last records has chosen its own start, from the file as it is now.
            if is_beyond || (offsets.start < began && self.query.last.is_none()) {
                hidden.insert(offsets.start..offsets.end.min(began));
            }
        }
        hidden
    }

    fn given_up_after(&self, version: Version) -> OffsetSet {
        let mut offsets = OffsetSet::default();
        let losses =
            self.amendments.iter().filter(|it| it.kind == AmendmentKind::GivenUp && version < it.version);
        losses.for_each(|it| offsets.insert(it.offsets.clone()));
        offsets
    }

    /// No cursor carries on from a job's splits, so each of them fails if the job is known to lack acknowledged records.
    fn error_of_split(&self) -> Option<Error> {
        let Query { as_of, delivered_mode, .. } = &self.query;
        let made = as_of.as_ref().filter(|_| *delivered_mode == ReadMode::OtherSplits)?;
        self.amendments.iter().filter(|it| it.version > made.amended).find_map(
            |Amendment { offsets, kind, .. }| {
                let (from, to) = (offsets.start, offsets.end);
                match kind {
                    AmendmentKind::Reopened { was_committed: true, .. } => {
                        self.source.gaps.pass(Gap::Lost(from..to)).err().map(|_| Error::Missed { from, to })
                    }
                    AmendmentKind::LostHistory => self.source.gaps.pass(Gap::Lost(from..to)).err(),
                    AmendmentKind::Reopened { .. } | AmendmentKind::GivenUp | AmendmentKind::LostEnd => None,
                }
            },
        )
    }

    /// The stage that ends once the reader may go on past `amendment`.
    fn deal_with(&self, amendment: &Amendment, cursor: Cursor) -> Batches {
        let (offsets, options) = (amendment.offsets.clone(), self.query.options.clone());
        match amendment.kind {
            AmendmentKind::Reopened { was_committed, successors_from } => {
                let unread = unread_offsets(slice::from_ref(amendment), &cursor);
                let reopened = Reopened { offsets, unread, was_committed, successors_from };
                let catch_up = CatchUp::new(&self.source, cursor, options, reopened);
                stream::unfold(catch_up, |mut it| async { Some((it.next().await, it)) }).boxed()
            }
            // A reader that is beyond the gap can't go on at all, and its scan says so.
            AmendmentKind::LostHistory if cursor.offset <= offsets.end => {
                let gaps = self.source.gaps.clone();
                stream::repeat_with(move || gaps.pass(Gap::Lost(offsets.clone())).map(|()| None)).boxed()
            }
            AmendmentKind::LostHistory | AmendmentKind::GivenUp | AmendmentKind::LostEnd => {
                stream::repeat_with(|| Ok(None)).boxed()
            }
        }
    }

    fn read_on(&self, cursor: Cursor) -> Batches {
        let Query { options, to, delivered_mode, may_skip_below, last, .. } = &self.query;
        if cursor.number.is_some() {
            let numbered = NumberedReader::new(&self.source, options, cursor);
            return stream::unfold(numbered, |mut it| async { Some((it.next().await, it)) }).boxed();
        }
        let has_returned_none = cursor.origin.is_none();
        if let Some((count, end, estimate)) = last.clone().filter(|_| has_returned_none) {
            let request = Request {
                source: self.source.clone(),
                options: options.clone(),
                count,
                end,
                to: to.clone(),
                last_offsets: self.last_offsets.clone(),
            };
            let last = LastReader::new(request, estimate);
            return stream::unfold(last, |mut last| async { Some((last.next().await, last)) }).boxed();
        }
        let scan = FileScanner::new(&self.source, Order::of(options), cursor.position(), to.clone())
            .skipping_trims_below(if has_returned_none { *may_skip_below } else { Offset(0) });
        let Cursor { origin, provisional_deliveries, recent_writers, .. } = cursor;
        let mut dedup = DedupReader::new(&self.source, scan, origin, provisional_deliveries, recent_writers);
        dedup.apply(options);
        dedup.look_backs.delivered_mode = *delivered_mode;
        dedup.look_backs.last_offsets = self.last_offsets.clone();
        stream::unfold(dedup, |mut dedup| async { Some((dedup.next().await, dedup)) }).boxed()
    }
}

async fn list_amendments(source: SourceFile, follows: bool) -> Result<Vec<Amendment>, Error> {
    loop {
        match source.list_amendments().await {
            Err(error) if follows && error.is_transient() => {
                runtime::sleep(source.client.config().backoff_max).await
            }
            listed => return listed,
        }
    }
}
