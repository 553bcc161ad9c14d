//! Building a reader's stages from its cursor, and building them again whenever the file is amended (S11, S16).
//!
//! The stages see the file as of one list of amendments, so no verdict that they keep is older than a reopened seal.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use protocol::messages::amendments::{self, Amendment, AmendmentKind};
use protocol::verdict::Marking;
use protocol::{Offset, Version};
use tokio::sync::Notify;

use super::file_scan::FileScanner;
use super::judged::{FrameSource, JudgedReader, RecordBatch};
use super::merge::Order;
use super::offset_set::OffsetSet;
use super::position::Position;
use super::reopened::CatchUp;
use super::source_file::SourceFile;
use super::{Cursor, Gap, ReadOptions};
use crate::Error;

type Steps = BoxStream<'static, Result<Step, Error>>;

/// What a read is to give, wherever it has got to.
#[derive(Default)]
pub struct Query {
    pub options: ReadOptions,
    pub to: Option<Position>,
    /// For a split, the version of the file's last amendment when its job began.
    pub job_amended: Option<Version>,
    /// The same for a read that follows no other, or for the job of its split.
    pub first_amended: Version,
    /// Its records are only being counted, so it stops at none.
    pub is_counting: bool,
    /// Frames at any other offsets are left out. Its ranges start and end between frames.
    pub within: Option<OffsetSet>,
    /// For a split, the commit marks at which its job leaves the open leases below it.
    pub earlier_marks: Vec<Offset>,
}

impl Query {
    pub fn new(options: ReadOptions, to: Option<Position>) -> Self {
        Self { options, to, ..Self::default() }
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
    /// Where the reader was opened.
    first_position: Position,
    /// The reader has dealt with the amendments up to this version.
    pub amended: Version,
    /// The file's amendments, as last listed. They are listed only if a layout shows that this is out of date.
    amendments: Vec<Amendment>,
    /// These two hold the work in progress, which makes [`next`](Self::next) safe to cancel.
    listing: Option<BoxFuture<'static, Result<Vec<Amendment>, Error>>>,
    steps: Steps,
}

impl Pipeline {
    pub fn new(source: SourceFile, query: Query, cursor: Cursor) -> Self {
        let mut pipeline = Self {
            source,
            query,
            first_position: cursor.position(),
            amended: cursor.amended,
            amendments: Vec::new(),
            listing: None,
            steps: stream::empty().boxed(),
        };
        pipeline.start(cursor);
        pipeline
    }

    /// The oldest amendment that the reader has yet to deal with. Any batch comes from its range, behind the reader.
    pub fn pending(&self) -> Option<&Amendment> {
        self.amendments.iter().find(|it| self.amended < it.version)
    }

    /// Whether the reader has dealt with every amendment, of which there are some.
    pub fn is_up_to_date(&self) -> bool {
        self.amendments.last().is_some_and(|last| last.version <= self.amended)
    }

    /// After an error, it can be called again, and so can every stage. That is how a follower outlasts any transient failure.
    pub async fn next(&mut self) -> Result<Step, Error> {
        loop {
            match self.try_next().await {
                Err(error) if self.query.options.follow && error.is_transient() => {
                    runtime::sleep(self.source.client.config().backoff_max).await;
                }
                step => return step,
            }
        }
    }

    async fn try_next(&mut self) -> Result<Step, Error> {
        if let Some(step) = self.steps.next().await {
            return Ok(match (step?, self.pending()) {
                (Step::Batch(mut batch), _) => {
                    if let Some(offsets) = &self.query.within {
                        batch.deliveries.retain(|it| offsets.contains(it.frame.offset));
                    }
                    Step::Batch(batch)
                }
                (Step::End, Some(amendment)) => {
                    self.amended = amendment.version;
                    Step::Restart
                }
                (step, _) => step,
            });
        }
        let source = self.source.clone();
        let list = || async move { source.list_amendments().await }.boxed();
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
        self.source.given_up = self.offsets_of(AmendmentKind::GivenUp);
        self.source.marking = Marking::new(&self.amendments);
        let steps = match (self.error_of_split(), self.pending()) {
            (Some(error), _) => stream::repeat_with(move || Err(error.clone())).boxed(),
            (None, Some(amendment)) => self.deal_with(amendment, cursor),
            (None, None) => self.read_on(cursor),
        };
        self.steps = steps.take_until(outdated.notified_owned()).fuse().boxed();
    }

    fn offsets_of(&self, kind: AmendmentKind) -> OffsetSet {
        let mut offsets = OffsetSet::default();
        let losses = self.amendments.iter().filter(|it| it.kind == kind);
        losses.for_each(|it| offsets.insert(it.offsets.clone()));
        offsets
    }

    /// No cursor carries on from a job's splits, so each of them fails if the job may lack acknowledged records.
    fn error_of_split(&self) -> Option<Error> {
        let made = self.query.job_amended?;
        self.amendments.iter().filter(|it| it.version > made).find_map(
            |Amendment { offsets, kind, .. }| {
                let (from, to) = (offsets.start, offsets.end);
                match *kind {
                    AmendmentKind::Reopened { was_committed: true, .. } => {
                        self.source.gaps.pass(Gap::Lost(from..to)).err().map(|_| Error::Missed { from, to })
                    }
                    // An earlier split may have passed the place, and a later one would then drop the records' resent copies.
                    AmendmentKind::Reopened { .. } => {
                        (!self.source.allows_repeats).then_some(Error::Missed { from, to })
                    }
                    AmendmentKind::LostHistory | AmendmentKind::LostEnd => {
                        self.source.gaps.pass(Gap::Lost(from..to)).err()
                    }
                    _ => None,
                }
            },
        )
    }

    /// The stage that ends once the reader may go on past `amendment`.
    fn deal_with(&self, amendment: &Amendment, cursor: Cursor) -> Steps {
        let offsets = amendment.offsets.clone();
        match amendment.kind {
            _ if self.query.job_amended.is_some() => stream::repeat_with(|| Ok(Step::End)).boxed(),
            AmendmentKind::Reopened { .. } => {
                let batches = CatchUp::stream(&self.source, amendment, cursor);
                batches.map(|batch| Ok(batch?.map_or(Step::End, Step::Batch))).boxed()
            }
            // A seal can prove short long after readers have passed it (S11).
            AmendmentKind::LostEnd if cursor.position().passed().contains(offsets.start) => {
                stream::repeat(self.source.clone())
                    .then(move |it| report_loss_behind(it, offsets.start))
                    .boxed()
            }
            // A reader that is beyond the gap can't go on at all, and its scan says so.
            AmendmentKind::LostHistory if cursor.offset <= offsets.end => {
                let gaps = self.source.gaps.clone();
                stream::repeat_with(move || gaps.pass(Gap::Lost(offsets.clone())).map(|()| Step::End)).boxed()
            }
            _ => stream::repeat_with(|| Ok(Step::End)).boxed(),
        }
    }

    fn read_on(&self, cursor: Cursor) -> Steps {
        let Query { options, to, .. } = &self.query;
        if cursor.number.is_some() {
            return self.judge(self.source.numbered_scan(options, &cursor), &cursor);
        }
        let scan = FileScanner::new(&self.source, Order::of(options), cursor.position(), to.clone());
        self.judge(scan, &cursor)
    }

    fn judge(&self, scan: impl FrameSource + Send + 'static, cursor: &Cursor) -> Steps {
        let mut reader = JudgedReader::new(&self.source, scan, &self.query.options, cursor.origin);
        reader.is_counting = self.query.is_counting;
        reader.passed_at_first = Some(self.first_position.passed());
        reader.earlier_marks.clone_from(&self.query.earlier_marks);
        // Any loss since the read began may have taken a copy that it had.
        if amendments::last_version(&self.amendments) <= self.query.first_amended {
            reader.earlier_losses = self.offsets_of(AmendmentKind::LostHistory);
        }
        let next = |mut reader: JudgedReader<_>| async move {
            let step = match reader.next().await {
                // The frames were trimmed before their verdict came. A new scan deals with that as with any trim.
                Err(Error::Trimmed { .. }) if reader.is_mid_batch() => Ok(Step::Restart),
                batch => batch.map(|batch| batch.map_or(Step::End, Step::Batch)),
            };
            Some((step, reader))
        };
        stream::unfold(reader, next).boxed()
    }
}

async fn report_loss_behind(source: SourceFile, start: Offset) -> Result<Step, Error> {
    let loss = source.loss_behind_reader(start).await?;
    loss.map_or(Ok(()), |loss| source.gaps.pass(Gap::Lost(loss))).map(|()| Step::End)
}
