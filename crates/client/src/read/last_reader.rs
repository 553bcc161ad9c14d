//! Giving exactly as many of a file's last records as were asked for.
//!
//! [`last`](super::last) only estimates where they start, since a seal may change the file afterwards, and whether a
//! reader gives a resent record depends on where it began. So the reader *rehearses*: it reads from there to the end before
//! it returns anything, and moves its start until it has the right number. It then returns the very records that it
//! counted, from memory. If they don't fit, it reads them again, and fails unless it finds as many.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{Offset, Version};
use runtime::Instant;

use super::dedup::memory::TableCharge;
use super::dedup::provisional::ProvisionalDeliveries;
use super::dedup::{DedupReader, RecordBatch};
use super::file_scan::FileScanner;
use super::last::Estimate;
use super::merge::Order;
use super::offset_set::OffsetSet;
use super::plan::Finality;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use super::{ReadOptions, RecordKind};
use crate::Error;

/// A reader that isn't a follower gives up after this many rehearsals. A file at rest usually needs one.
const REHEARSALS_MAX: usize = 16;

/// The last stage of a reader that starts at [`Start::Last`](super::Start::Last).
pub struct LastReader {
    request: Request,
    estimate: Estimate,
    /// `None` until a rehearsal has found the right number of records.
    delivery: Option<Delivery>,
}

/// What a [`LastReader`] is to give.
pub struct Request {
    pub source: SourceFile,
    pub options: ReadOptions,
    pub count: u64,
    /// The file's end when the reader was opened.
    pub end: Position,
    /// Where the caller wants the reader to stop.
    pub to: Option<Position>,
    /// The last offsets of the reader's cursor, for look-backs.
    pub last_offsets: Arc<Mutex<BTreeSet<Offset>>>,
}

/// What one read from an estimate to the end has found.
#[derive(Default)]
struct Rehearsal {
    /// How many records it left out at its start, and whether any of those is provisional.
    skipped: u64,
    skipped_provisional: bool,
    /// The place of the first of the others, how many they are, and how many come before the caller's bound.
    first: Option<Place>,
    records: u64,
    within_bound: u64,
    has_provisional: bool,
    /// The lowest two concurrent leases that have any of them, highest first, each with an offset in its range.
    leases: Vec<(Offset, Version)>,
    kept: Option<Kept>,
}

/// A rehearsal's batches, which may be returned as they are.
struct Kept {
    batches: VecDeque<RecordBatch>,
    bytes: usize,
    charge: TableCharge,
}

struct Delivery {
    kept: Option<Kept>,
    /// It goes on after `kept`.
    dedup: DedupReader,
    /// The reader follows, and `dedup` has yet to be told to, since it reads to the end as the rehearsal did.
    must_follow: bool,
    recount: Option<Recount>,
}

/// The check of a second read against its rehearsal.
struct Recount {
    /// The offsets that both read. Nothing in them below `first` is returned.
    offsets: OffsetSet,
    first: Offset,
    expected: u64,
    found: u64,
    is_complete: bool,
}

impl LastReader {
    pub fn new(request: Request, estimate: Estimate) -> Self {
        Self { request, estimate, delivery: None }
    }

    /// The next batch of records. `None` is the end. After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, Error> {
        while self.delivery.is_none() {
            match Box::pin(self.settle()).await {
                Ok(delivery) => self.delivery = Some(delivery),
                Err(error) => self.request.back_off_if_following(error).await?,
            }
        }
        self.delivery.as_mut().expect("it has been settled").next(&self.request).await
    }

    /// Rehearses until it finds the right number of records, or all that the file has.
    async fn settle(&mut self) -> Result<Delivery, Error> {
        let Self { request, estimate, .. } = self;
        let (began, mut skip, mut wanted) = (runtime::now(), 0, request.count);
        for _ in 0..REHEARSALS_MAX {
            let mut dedup = request.open(estimate, Order::Bounded, Some(request.end.clone()));
            let rehearsal = match request.rehearse(&mut dedup, skip).await {
                // The next rehearsal begins above that trim.
                Err(Error::Trimmed { start }) if start <= request.end.lowest() => continue,
                // The caller is owed the records before such a stop, and a cursor to go on from.
                Err(
                    Error::OutOfOrder { .. }
                    | Error::MayRepeat { .. }
                    | Error::Lost { .. }
                    | Error::Trimmed { .. },
                ) => {
                    request.source.check_estimate(estimate, &request.end).await?;
                    let most = if estimate.is_whole_file { estimate.records } else { u64::MAX };
                    return Ok(request.read_again(estimate, estimate.start.offset, request.count.min(most)));
                }
                rehearsal => rehearsal?,
            };
            let (first, total) =
                (rehearsal.first.unwrap_or(request.end.head), rehearsal.skipped + rehearsal.records);
            let surplus = total.saturating_sub(request.count);
            if total < request.count && !estimate.is_whole_file {
                let (start, keeps_order) = (estimate.start.offset, !request.options.allow_repeats);
                *estimate = request.source.estimate_last(wanted, &request.end, keeps_order).await?;
                if estimate.start.offset >= start {
                    wanted = wanted.saturating_mul(2);
                    *estimate = request.source.estimate_last(wanted, &request.end, keeps_order).await?;
                }
                skip = 0;
            } else if rehearsal.skipped != surplus {
                skip = surplus;
            } else if rehearsal.skipped_provisional {
                // The filter takes a skipped record for delivered, and would drop its resend even if a seal cut it.
                (estimate.start, estimate.is_whole_file, skip) = (first, false, 0);
            } else if !request.await_seals(&rehearsal, first.offset, began).await? {
                if rehearsal.records == request.count {
                    request
                        .source
                        .check_is_newest(first.offset, &rehearsal.leases, &request.end.passed())
                        .await?;
                }
                let Some(kept) = rehearsal.kept else {
                    return Ok(request.read_again(estimate, first.offset, rehearsal.within_bound));
                };
                return Ok(request.deliver(dedup, Some(kept), None));
            }
        }
        Err(changed())
    }
}

impl Request {
    fn open(&self, estimate: &Estimate, order: Order, to: Option<Position>) -> DedupReader {
        let scan = FileScanner::new(&self.source, order, estimate.position(&self.end), to)
            .skipping_trims_below(self.end.lowest());
        let mut dedup = DedupReader::new(&self.source, scan, None, Default::default(), Default::default());
        dedup.apply(&self.options);
        dedup.counted_resends = estimate.resent.clone();
        dedup
    }

    /// The end, or the caller's bound where that is lower.
    fn bound(&self) -> Position {
        self.to.iter().cloned().fold(self.end.clone(), Position::intersection)
    }

    /// Reads to the end, and leaves out the first `skip` records.
    async fn rehearse(&self, dedup: &mut DedupReader, skip: u64) -> Result<Rehearsal, Error> {
        let (config, within_bound) = (self.source.client.config(), self.bound().passed());
        let bytes_max = config.reads_ahead.saturating_mul(config.read_bytes as usize);
        // A follower in offset order gives nothing above an open lease until that is sealed (W7).
        let held_from = if self.options.offset_order { self.end.lowest() } else { Offset(u64::MAX) };
        let charge = TableCharge::new(config.reader_memory.clone());
        // Even if there are no frames, the caller's cursor has to move to this start.
        let batches = VecDeque::from([dedup.empty_batch()]);
        let kept = self.to.is_none().then_some(Kept { batches, bytes: 0, charge });
        let (mut found, mut committed) =
            (Rehearsal { kept, ..Default::default() }, ProvisionalDeliveries::default());
        while let Some(mut batch) = dedup.next().await? {
            if let (Finality::Committed { lease_start }, Some(last)) =
                (batch.finality, batch.deliveries.last())
            {
                committed.handle_committed(lease_start, last.frame.last_offset());
                dedup.look_backs.last_offsets.lock().clone_from(committed.last_offsets());
            }
            found.add(&mut batch, skip, &within_bound);
            let is_held = batch.deliveries.last().is_some_and(|last| last.frame.last_offset() >= held_from);
            found.kept = found.kept.filter(|_| !is_held).and_then(|kept| kept.with(batch, bytes_max));
        }
        Ok(found)
    }

    /// Has a follower wait for the seals of what it counted, if it holds provisional records back, or will read them again
    /// and would have to stop at a cut. Returns whether it waited.
    async fn await_seals(&self, found: &Rehearsal, first: Offset, began: Instant) -> Result<bool, Error> {
        let ReadOptions { follow, hold_back_for, .. } = self.options;
        let patience = if found.kept.is_some() { hold_back_for } else { Duration::MAX };
        let give_up_after = patience.saturating_sub(began.elapsed());
        if !follow || !found.has_provisional || give_up_after.is_zero() {
            return Ok(false);
        }
        let source = SourceFile { give_up_after, ..self.source.clone() };
        match source.await_finalized(first..self.end.head.offset).await {
            Ok(()) | Err(Error::Unfinalized { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }

    fn read_again(&self, estimate: &Estimate, first: Offset, expected: u64) -> Delivery {
        let dedup = if self.options.offset_order {
            self.open(estimate, Order::Offsets, self.to.clone())
        } else {
            self.open(estimate, Order::Bounded, Some(self.bound()))
        };
        let recount =
            Recount { offsets: self.bound().passed(), first, expected, found: 0, is_complete: false };
        self.deliver(dedup, None, Some(recount))
    }

    fn deliver(&self, mut dedup: DedupReader, kept: Option<Kept>, recount: Option<Recount>) -> Delivery {
        dedup.look_backs.last_offsets = self.last_offsets.clone();
        Delivery { kept, must_follow: self.options.follow && !dedup.follows(), dedup, recount }
    }

    /// Returns the error unless this is a follower, which retries any that is transient.
    async fn back_off_if_following(&self, error: Error) -> Result<(), Error> {
        if !self.options.follow || !error.is_transient() {
            return Err(error);
        }
        runtime::sleep(self.source.client.config().backoff_max).await;
        Ok(())
    }
}

impl Rehearsal {
    /// Counts a batch's records, and takes from it all that comes before the first that isn't skipped.
    fn add(&mut self, batch: &mut RecordBatch, skip: u64, within_bound: &OffsetSet) {
        let is_provisional = batch.finality == Finality::Provisional;
        for delivery in batch.deliveries.iter().filter(|it| it.kind == RecordKind::Record) {
            let skipped = skip.saturating_sub(self.skipped).min(delivery.frame.len().into());
            self.skipped += skipped;
            self.skipped_provisional |= is_provisional && skipped > 0;
            let counted = delivery.frame.clone().within(delivery.frame.offset + skipped..Offset(u64::MAX));
            let Some(frame) = counted else { continue };
            self.first.get_or_insert(frame.place());
            self.records += u64::from(frame.len());
            self.within_bound += frame.count_in(within_bound);
            self.has_provisional |= is_provisional;
            if let Some(lease) = batch.lease
                && self.leases.len() < 2
                && self.leases.iter().all(|(_, known)| *known != lease)
            {
                self.leases.insert(0, (frame.offset, lease));
            }
        }
        batch.remove(&OffsetSet::from(Offset(0)..self.first.map_or(Offset(u64::MAX), |first| first.offset)));
    }
}

impl Kept {
    /// Adds a batch. `None` if there is no room for it.
    fn with(mut self, mut batch: RecordBatch, bytes_max: usize) -> Option<Self> {
        batch.deliveries.shrink_to_fit();
        self.bytes += size_of::<RecordBatch>();
        self.bytes +=
            batch.deliveries.iter().map(|it| size_of_val(it) + it.frame.payload.len()).sum::<usize>();
        if self.bytes > bytes_max || self.charge.grow_to(self.bytes).is_err() {
            return None;
        }
        // A frame's bytes are a slice of a whole read, which may be mostly duplicates.
        batch
            .deliveries
            .iter_mut()
            .for_each(|it| it.frame.payload = Bytes::copy_from_slice(&it.frame.payload));
        self.batches.push_back(batch);
        Some(self)
    }
}

impl Delivery {
    async fn next(&mut self, request: &Request) -> Result<Option<RecordBatch>, Error> {
        if let Some(batch) = self.kept.as_mut().and_then(|kept| kept.batches.pop_front()) {
            return Ok(Some(batch));
        }
        self.kept = None;
        loop {
            if let Some(recount) = self.recount.as_ref().filter(|recount| recount.is_complete) {
                recount.check(&request.source).await?;
                self.recount = None;
            }
            match (self.dedup.next().await, &mut self.recount) {
                (Ok(Some(mut batch)), Some(recount)) => {
                    recount.add(&mut batch);
                    return Ok(Some(batch));
                }
                (Ok(None), Some(recount)) => recount.is_complete = true,
                (Ok(None), None) if self.must_follow => {
                    self.dedup.follow(Order::of(&request.options), request.to.clone());
                    self.must_follow = false;
                }
                (Err(error), _) if self.must_follow => request.back_off_if_following(error).await?,
                (next, _) => return next,
            }
        }
    }
}

impl Recount {
    fn add(&mut self, batch: &mut RecordBatch) {
        batch.remove(&self.offsets.within(Offset(0)..self.first));
        let records = batch.deliveries.iter().filter(|it| it.kind == RecordKind::Record);
        self.found += records.map(|it| it.frame.count_in(&self.offsets)).sum::<u64>();
        self.is_complete = self.offsets.without(&batch.end.passed()).is_empty();
    }

    /// Fails unless both reads found as many records, or a trim has left fewer.
    async fn check(&self, source: &SourceFile) -> Result<(), Error> {
        if self.found == self.expected
            || (self.found < self.expected && source.locate(Default::default(), 1).await?.start > self.first)
        {
            return Ok(());
        }
        Err(changed())
    }
}

fn changed() -> Error {
    let reason = "a failover was settled during the read, and changed which records are the last; read again";
    Error::Unavailable(reason.to_owned())
}
