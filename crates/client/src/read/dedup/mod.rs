//! Deduplication: turning frames into records, without padding or duplicates (S16).
//!
//! [`filter`] classifies each frame. When it can't without seeing earlier frames, [`look_back`] scans those for it.
//! [`provisional`] covers the delivered records that a look-back might not find, and [`recent_writers`] what it
//! can't read any more, as [`commits`] does for a consumer. [`holes`] keeps track of those parts of the file, and
//! [`lateness`] decides whether one of them has put a record out of its writer's order.

mod commits;
pub mod filter;
mod first_lease;
mod holes;
mod lateness;
mod look_back;
pub(crate) mod memory;
pub(super) mod provisional;
pub(super) mod recent_writers;
pub(super) mod sequence_set;

use std::collections::{BTreeSet, VecDeque};

use protocol::frame::{Header, Kind};
use protocol::messages::amendments::SealCut;
use protocol::messages::consumers::ConsumerName;
use protocol::{Offset, RecordNumber, Sequence, Version, WriterId};

use self::commits::Commits;
use self::filter::{Classification, DuplicateFilter};
use self::lateness::Repeats;
use self::look_back::{LookBacks, Resend};
use self::memory::TableCharge;
use self::provisional::ProvisionalDeliveries;
use self::recent_writers::RecentWriters;
use super::cursor::Origin;
use super::file_scan::{FileScanner, FrameBatch};
use super::frame::{Frame, pop_records};
use super::merge::Order;
use super::offset_set::OffsetSet;
use super::plan::Finality;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use super::unpack::{Delivery, push_delivery};
use super::{ReadOptions, RecordKind};
use crate::Error;

/// If look-backs find many writers, the filter may grow to this many times `Config::remembered_writers`.
const WRITERS_GROWTH_FACTOR_MAX: usize = 16;

/// The stage before the filter, which gives each writer's frames in order.
pub trait FrameSource {
    /// The next frames. `None` is the end. After an error, it can be asked again.
    fn next(&mut self) -> impl Future<Output = Result<Option<FrameBatch>, Error>> + Send;

    /// Every frame that this has passed has been returned, or was before the start.
    fn position(&self) -> &Position;

    /// In a numbered read, every lower number has been returned or passed.
    fn next_number(&self) -> Option<RecordNumber> {
        None
    }

    /// In a numbered read, no frame that has been returned is from a lease after this one.
    fn newest_lease(&self) -> Option<Version> {
        None
    }

    /// The offsets that its first position had passed, and that it has now found to be after its start.
    fn take_newly_ahead(&mut self) -> OffsetSet {
        OffsetSet::default()
    }

    fn follows(&self) -> bool;

    /// Whether it has passed a frame that an operator gave up on, in any lease.
    fn has_passed_void(&self) -> bool;

    /// The end of the highest stretch that it has found to be void, trimmed or lost.
    fn holes_end(&self) -> Offset;

    /// The earlier leases that overlap `lease`, which the last batch was from.
    fn overlaps_of(&self, lease: Option<Version>) -> &[Version];
}

/// Some deduplicated records of one lease, and the position after them.
pub struct RecordBatch {
    pub deliveries: Vec<Delivery>,
    /// The concurrent lease that the records are from, or `None` for the head.
    pub lease: Option<Version>,
    /// Where the head was when the read began.
    pub start: Place,
    pub end: Position,
    pub finality: Finality,
    /// In a numbered read, the number to go on from after them.
    pub next_number: Option<RecordNumber>,
    /// In a numbered read, none of them is from a lease after this one.
    pub newest_lease: Option<Version>,
}

impl RecordBatch {
    /// Leaves out the records at these offsets.
    pub fn remove(&mut self, offsets: &OffsetSet) {
        let parts = |Delivery { frame, kind, is_resent }| {
            frame.without(offsets).map(move |frame| Delivery { frame, kind, is_resent })
        };
        self.deliveries = self.deliveries.drain(..).flat_map(parts).collect();
    }
}

/// Reads frames from a [`FrameSource`] through a [`DuplicateFilter`], and runs the look-backs that the filter asks
/// for.
pub struct DedupReader<S = FileScanner> {
    source: SourceFile,
    scan: S,
    /// The rest of the scan's last batch.
    unclassified: VecDeque<Frame>,
    /// The concurrent lease that the batch is from.
    lease: Option<Version>,
    finality: Finality,
    filter: DuplicateFilter,
    filter_charge: TableCharge,
    pub look_backs: LookBacks,
    keeps_all_frames: bool,
    /// The consumer that this reads for, and the number at which it began.
    consumer: Option<(ConsumerName, RecordNumber)>,
    /// The resends that `Start::Last` counted and that have yet to be returned. They are delivered even if a
    /// look-back would now find an earlier copy, but never out of order.
    pub counted_resends: BTreeSet<(WriterId, Sequence)>,
}

impl<S: FrameSource> DedupReader<S> {
    /// The last three arguments are what a cursor says of the readers that this one is resumed from.
    pub fn new(
        source: &SourceFile,
        scan: S,
        origin: Option<Origin>,
        provisional_deliveries: ProvisionalDeliveries,
        recent_writers: RecentWriters,
    ) -> Self {
        let start = scan.position();
        let scanned_from = origin.map_or(start.head.offset, |origin| origin.scanned_from);
        let delivered_from = origin.map(|origin| origin.delivered_from);
        let mut look_backs = LookBacks::new(source, scan.follows(), start.clone(), scanned_from);
        look_backs.is_numbered = scan.next_number().is_some();
        let limit = source.client.config().remembered_writers;
        let filter = DuplicateFilter::resume(start.passed(), delivered_from, provisional_deliveries, limit)
            .with_start(scanned_from)
            .with_recent_writers(recent_writers)
            .with_writers_limit_max(WRITERS_GROWTH_FACTOR_MAX * limit)
            .with_repeats_allowed(source.allows_repeats);
        Self {
            source: source.clone(),
            scan,
            unclassified: VecDeque::new(),
            lease: None,
            finality: Finality::Final,
            filter,
            filter_charge: TableCharge::new(source.client.config().reader_memory.clone()),
            look_backs,
            keeps_all_frames: false,
            consumer: None,
            counted_resends: BTreeSet::new(),
        }
    }

    /// Takes a caller's options. If repeats are allowed only because the reader starts near the end, and continues from no
    /// other, that excuses no disorder and none of its own records. So it ends once the filter forgets a writer, or the
    /// scan passes a void.
    pub fn apply(&mut self, options: &ReadOptions) {
        self.keeps_all_frames = options.frames;
        if self.source.allows_repeats && !options.allow_repeats {
            self.filter.set_repeats(Repeats::Implied);
        }
        if options.at_least_once {
            self.filter.set_repeats(Repeats::Allowed);
        }
        self.consumer = options.consumer.clone().zip(self.scan.next_number());
        self.filter.is_for_consumer = self.consumer.is_some();
        self.filter.keeps_order = options.keeps_order;
    }

    pub fn follows(&self) -> bool {
        self.scan.follows()
    }

    /// The next batch of records. `None` is the end. After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, Error> {
        if self.unclassified.is_empty() {
            let Some(FrameBatch { frames, lease, finality, lease_floor }) = self.scan.next().await? else {
                return Ok(None);
            };
            if frames.is_empty() {
                self.look_backs.forget_finished(self.scan.position());
            }
            self.unclassified = frames.into();
            self.lease = lease;
            self.finality = finality;
            self.filter.handle_ahead(&self.scan.take_newly_ahead());
            self.filter.begin_batch(lease_floor, finality, self.scan.holes_end());
        }
        self.filter_charge.cover(self.filter.writers(), self.unclassified.len())?;
        let mut deliveries = Vec::with_capacity(self.unclassified.len());
        while let Some(frame) = self.unclassified.front() {
            if self.filter.repeats() == Repeats::Implied
                && (self.filter.has_evicted() || self.scan.has_passed_void())
            {
                self.filter.set_repeats(Repeats::Forbidden);
                self.look_backs.forbid_repeats();
            }
            let is_resent =
                matches!(frame.header.kind, Kind::Resent { .. }) || self.filter.is_kafka_retry(&frame.header);
            let count = if is_resent || !self.counted_resends.is_empty() { 1 } else { frame.len() };
            let (offset, header) = (&frame.offset, &frame.share_of_header(count));
            let id = (header.writer, header.sequence);
            let kind = match header.kind {
                Kind::Pad => RecordKind::Pad,
                _ if self.counted_resends.contains(&id)
                    && self.filter.is_surely_in_order(*offset, header) =>
                {
                    self.filter.classify(*offset, &Header { kind: Kind::Record, ..*header });
                    RecordKind::Record
                }
                _ => {
                    match self.filter.classify(*offset, &self.look_backs.within_horizon(self.lease, *header))
                    {
                        Classification::First => RecordKind::Record,
                        Classification::Duplicate => RecordKind::Duplicate,
                        // What is ready goes out first, since a look-back can be slow, or fail.
                        _ if !deliveries.is_empty() => break,
                        // Its look-back may have skipped a provisional chunk, whose seal decides. Once the filter has
                        // forgotten what it found, repeats are forbidden, and the next look-back waits for that seal.
                        Classification::Late if self.filter.repeats() == Repeats::Implied => {
                            self.filter.evict_all();
                            continue;
                        }
                        Classification::Late => {
                            runtime::cover("a reader stops at a late record");
                            return Err(Error::OutOfOrder { offset: *offset });
                        }
                        Classification::Unknown => return Err(Error::MayRepeat { offset: *offset }),
                        Classification::FindCommits => {
                            Box::pin(self.find_commits()).await?;
                            continue;
                        }
                        Classification::FindCuts(offsets) => {
                            Box::pin(self.find_cuts(offsets)).await?;
                            continue;
                        }
                        Classification::LookBack(range) => {
                            let (lease, overlaps) = (self.lease, self.scan.overlaps_of(self.lease));
                            let version = lease.or(self.scan.position().version);
                            let resend = Resend {
                                place: frame.place(),
                                writer: header.writer,
                                lease,
                                overlaps,
                                version,
                            };
                            self.look_backs
                                .run(&mut self.filter, &mut self.filter_charge, range, resend)
                                .await?;
                            continue;
                        }
                    }
                }
            };
            self.counted_resends.remove(&id);
            let frame = pop_records(&mut self.unclassified, count).expect("it was just classified");
            if kind == RecordKind::Record {
                let is_provisional = self.finality == Finality::Provisional;
                self.filter.handle_delivery(
                    frame.offset,
                    &frame.header,
                    is_provisional,
                    self.source.chunk_size,
                );
            }
            if self.keeps_all_frames || kind == RecordKind::Record {
                push_delivery(&mut deliveries, Delivery { frame, kind, is_resent });
            }
        }
        Ok(Some(RecordBatch { deliveries, ..self.empty_batch() }))
    }

    /// Tells the filter which of these offsets a second seal has cut. If a follower can't find out yet, its filter asks again.
    async fn find_cuts(&mut self, offsets: Vec<Offset>) -> Result<(), Error> {
        match cuts_up_to_any_of(&self.source, &offsets).await {
            Ok(cuts) => self.filter.handle_cuts(offsets, cuts),
            Err(error) if self.follows() && error.is_transient() => {
                runtime::sleep(self.source.client.config().backoff_max).await;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Tells the filter what its consumer has committed. If a follower can't find out yet, its filter asks again.
    async fn find_commits(&mut self) -> Result<(), Error> {
        let (name, from) = self.consumer.as_ref().expect("only a consumer's filter asks");
        // What this reader has delivered itself is in the filter's table, unless that has evicted writers.
        let from = if self.filter.has_evicted() { RecordNumber(u64::MAX) } else { *from };
        match Commits::fetch(&self.source, name, from).await {
            Ok(commits) => self.filter.commits = Some(commits),
            Err(error) if self.follows() && error.is_transient() => {
                runtime::sleep(self.source.client.config().backoff_max).await;
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// A batch that only says where the reader is.
    pub fn empty_batch(&self) -> RecordBatch {
        let (start, mut end) = (self.look_backs.start.head, self.scan.position().clone());
        let next_number = self.unclassified.front().map_or(self.scan.next_number(), |frame| frame.number);
        if let Some(frame) = self.unclassified.front().filter(|_| next_number.is_none()) {
            *end.place_mut(self.lease) = frame.place();
        }
        let Self { lease, finality, .. } = *self;
        RecordBatch {
            deliveries: Vec::new(),
            lease,
            start,
            end,
            finality,
            next_number,
            newest_lease: self.scan.newest_lease(),
        }
    }
}

/// What has been cut up to the highest of these offsets that has been cut itself. They are in order.
async fn cuts_up_to_any_of(source: &SourceFile, offsets: &[Offset]) -> Result<Vec<SealCut>, Error> {
    for offset in offsets.iter().rev() {
        let layout = source.locate(source.chunk_size.index_of(*offset), 1).await?;
        if layout.cuts.iter().any(|cut| cut.contains(offset)) {
            return source.list_cuts_through(*offset).await;
        }
    }
    Ok(Vec::new())
}

impl DedupReader {
    /// Has a bounded read that is at its end go on as a follower.
    pub fn follow(&mut self, order: Order, to: Option<Position>) {
        assert!(self.unclassified.is_empty(), "the read is at its end");
        self.scan = self.scan.continued(order, to);
        self.look_backs.follows = true;
        self.counted_resends.clear();
    }
}
