//! Turning frames into records, without padding or duplicates, by obeying each marked frame's verdict (S16).

use std::collections::VecDeque;
use std::ops::Range;

use protocol::frame::Kind;
use protocol::level::Feature;
use protocol::verdict::{Order, Outcome};
use protocol::{Offset, RecordNumber, Version};

use super::cursor::Origin;
use super::file_scan::FrameBatch;
use super::frame::Frame;
use super::offset_set::OffsetSet;
use super::position::{Place, Position};
use super::source_file::SourceFile;
use super::unpack::Delivery;
use super::verdicts::Verdicts;
use super::{ReadOptions, RecordKind, Start};
use crate::Error;

/// The stage before this one, which gives each writer's frames in order.
pub trait FrameSource {
    /// The next frames. `None` is the end. After an error, it can be asked again.
    fn next(&mut self) -> impl Future<Output = Result<Option<FrameBatch>, Error>> + Send;

    /// A batch with no records, which says how far this has got.
    fn progress(&self) -> RecordBatch;
}

/// Some records of one lease, and the position after them.
pub struct RecordBatch {
    pub deliveries: Vec<Delivery>,
    /// The concurrent lease that the records are from, or `None` for the head.
    pub lease: Option<Version>,
    pub end: Position,
    /// In a numbered read, the number to go on from after them.
    pub next_number: Option<RecordNumber>,
    /// In a numbered read, none of them is from a lease after this one.
    pub newest_lease: Option<Version>,
}

impl RecordBatch {
    pub fn empty(end: Position) -> Self {
        Self { deliveries: Vec::new(), lease: None, end, next_number: None, newest_lease: None }
    }
}

/// Reads frames from a [`FrameSource`], and remembers nothing of them but where it began.
pub struct JudgedReader<S> {
    source: SourceFile,
    scan: S,
    order: Order,
    verdicts: Verdicts,
    /// The rest of the scan's last batch, the lease that it is from, and the same if that lease is concurrent.
    unjudged: VecDeque<Frame>,
    lease: Version,
    concurrent: Option<Version>,
    keeps_all_frames: bool,
    ignores_order: bool,
    /// Its records are only being counted, so it stops at none.
    pub is_counting: bool,
    /// The caller has asked for whatever is stored from an offset on.
    is_seek: bool,
    /// Where the first of the readers began that this one goes on from.
    origin: Option<Origin>,
    start: Place,
    /// The lowest offset that this reader has delivered.
    lowest_delivered: Option<Offset>,
    /// The losses that were there before any of those readers, none of which can have had their records.
    pub earlier_losses: OffsetSet,
    /// The commit marks at which the earlier splits of its job leave leases that were open.
    pub earlier_marks: Vec<Offset>,
    /// The offsets that the reader had passed when it was opened. Those of leases that it had yet to finish aren't among them.
    pub passed_at_first: Option<OffsetSet>,
    /// The highest such mark, or place where it has left a lease itself, that a seal has been found to end below.
    cut_mark: Option<Offset>,
    /// Where the file started, once that has mattered.
    file_start: Option<Offset>,
}

impl<S: FrameSource> JudgedReader<S> {
    pub fn new(source: &SourceFile, scan: S, options: &ReadOptions, origin: Option<Origin>) -> Self {
        let RecordBatch { end, next_number, .. } = scan.progress();
        let order = if next_number.is_some() { Order::Numbers } else { Order::Offsets };
        Self {
            source: source.clone(),
            scan,
            order,
            verdicts: Verdicts::new(source, order, options.follow),
            unjudged: VecDeque::new(),
            lease: Version(0),
            concurrent: None,
            keeps_all_frames: options.frames,
            ignores_order: options.ignores_order,
            is_counting: false,
            is_seek: matches!(options.from, Start::Seek(_)) && !options.offset_order,
            origin,
            start: end.head,
            lowest_delivered: None,
            earlier_losses: OffsetSet::default(),
            earlier_marks: Vec::new(),
            passed_at_first: None,
            cut_mark: None,
            file_start: None,
        }
    }

    /// Whether it holds frames that its scan has passed.
    pub fn is_mid_batch(&self) -> bool {
        !self.unjudged.is_empty()
    }

    /// The next batch of records. `None` is the end. After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, Error> {
        if self.unjudged.is_empty() {
            let Some(batch) = self.scan.next().await? else { return Ok(None) };
            self.unjudged = batch.frames.into();
            self.lease = batch.lease;
            self.concurrent = batch.concurrent;
        }
        let count = self.unjudged.len();
        let mut deliveries = Vec::with_capacity(count);
        while let Some(frame) = self.unjudged.front() {
            let kind = match self.plain_kind(frame) {
                Some(kind) => kind,
                // A verdict can be slow, or stop the reader. So what is ready goes out first, even if that is only a position.
                None if self.unjudged.len() < count => break,
                None => Box::pin(self.judge_first()).await?,
            };
            let frame = self.unjudged.pop_front().expect("it was just judged");
            if kind == RecordKind::Record {
                self.lowest_delivered = Some(self.lowest_delivered.unwrap_or(frame.offset).min(frame.offset));
            }
            if self.keeps_all_frames || kind == RecordKind::Record {
                deliveries.push(Delivery { frame, kind });
            }
        }
        let mut batch = RecordBatch { deliveries, ..self.scan.progress() };
        match (self.unjudged.front(), self.order) {
            (Some(frame), Order::Numbers) => batch.next_number = frame.number,
            (Some(frame), Order::Offsets) => *batch.end.place_mut(self.concurrent) = frame.place(),
            (None, _) => {}
        }
        Ok(Some(RecordBatch { lease: self.concurrent, ..batch }))
    }

    /// What a frame is, if that takes no request and stops nobody.
    #[inline]
    fn plain_kind(&self, frame: &Frame) -> Option<RecordKind> {
        if frame.header.kind == Kind::Pad {
            return Some(RecordKind::Pad);
        }
        let (offset, header) = frame.stored();
        if !self.source.marking.is_marked(offset, &header) {
            return Some(RecordKind::Record);
        }
        match self.verdicts.known(offset)? {
            Outcome::Live if self.cut_mark.is_none() => Some(RecordKind::Record),
            Outcome::Dead { copy } if !self.may_lack(copy) && !self.may_have_missed(copy) => {
                Some(RecordKind::Duplicate)
            }
            _ => None,
        }
    }

    async fn judge_first(&mut self) -> Result<RecordKind, Error> {
        let delivered_from = self.lowest_delivered.unwrap_or(Offset(u64::MAX));
        let outcome = self.verdicts.of_first(&self.unjudged, self.lease, delivered_from).await?;
        self.find_cut_mark().await?;
        if self.file_start.is_none()
            && matches!(outcome, Outcome::Dead { copy } if self.may_be_parted_from(copy))
        {
            self.file_start = Some(self.source.locate(Default::default(), 1).await?.start);
        }
        match outcome {
            Outcome::Live if let Some(mark) = self.cut_after_bound() => {
                self.judge_doubtful(mark, false).await
            }
            Outcome::Live => Ok(RecordKind::Record),
            Outcome::Doubtful { follows_later_record, gone_to } => {
                self.judge_doubtful(gone_to, follows_later_record).await
            }
            Outcome::Dead { copy } if self.may_have_missed(copy) => {
                let is_split = |range: &Range<Offset>| range.contains(&copy) && self.began() < range.end;
                let began_among_them = self.source.marking.reopened().any(is_split);
                self.judge_doubtful(copy + 1, began_among_them).await
            }
            Outcome::Dead { copy } if self.may_lack(copy) && !self.source.has_frame_at(copy).await? => {
                runtime::cover("a reader finds that a duplicate's earlier copy is gone");
                let copy_lease = self.lease_at(copy).await?;
                let had_its_lease = self.first_lease().await?.is_some_and(|first| Some(first) == copy_lease);
                self.judge_doubtful(copy + 1, had_its_lease).await
            }
            Outcome::Dead { .. } => Ok(RecordKind::Duplicate),
        }
    }

    /// A search can't see that all three disks have lost committed frames, but whoever read up to the lease's mark can. The
    /// verdict has waited for the seals of the leases that matter. A follower leaves no lease before its seal.
    async fn find_cut_mark(&mut self) -> Result<(), Error> {
        let left = self.scan.progress().end.leases.into_iter().filter(|_| !self.verdicts.follows());
        let left = left.filter_map(|lease| self.source.mark_at(lease.next));
        let marks = Vec::from_iter(left.chain(self.earlier_marks.iter().copied()));
        for mark in marks {
            if mark < self.unjudged[0].offset && self.source.is_sealed_below(mark).await? {
                self.cut_mark = self.cut_mark.max(Some(mark));
            }
        }
        Ok(())
    }

    /// The cut that may have taken the first frame's earlier copy.
    fn cut_after_bound(&self) -> Option<Offset> {
        let kind = self.unjudged[0].header.kind;
        self.cut_mark.filter(|mark| !matches!(kind, Kind::Resent { look_back_to } if *mark <= look_back_to))
    }

    /// Delivers or stops at a frame whose earlier copy, if it had one, is gone. That was below `gone_to`, or in a cut that no
    /// verdict knows of.
    async fn judge_doubtful(&mut self, gone_to: Offset, may_be_late: bool) -> Result<RecordKind, Error> {
        let offset = self.unjudged[0].offset;
        if self.is_counting {
            return Ok(RecordKind::Record);
        }
        if !self.source.allows_repeats {
            for gone_to in self.cut_after_bound().into_iter().chain([gone_to]) {
                if self.may_have_delivered_below(gone_to).await? {
                    return Err(Error::MayRepeat { offset });
                }
            }
            // A primary takes a writer's records in order (S8), so a later one can only have come from an earlier lease.
            if may_be_late
                && !self.ignores_order
                && self.first_lease().await?.is_some_and(|it| it < self.lease)
            {
                runtime::cover("a reader stops at a late record");
                return Err(Error::OutOfOrder { offset });
            }
        }
        tracing::warn!(%offset, "giving a resent record whose earlier copy, if it had one, is gone; another reader may have had that");
        Ok(RecordKind::Record)
    }

    async fn may_have_delivered_below(&mut self, gone_to: Offset) -> Result<bool, Error> {
        let Some(from) = self.delivered_from().filter(|from| *from < gone_to) else { return Ok(false) };
        if !self.earlier_losses.contains(Offset(gone_to.0 - 1)) {
            return Ok(true);
        }
        // Only the highest hole is named, and a trim may have made a lower one since the read began.
        Ok(from < self.source.locate(Default::default(), 1).await?.trimmed_to)
    }

    /// Nothing below this has been delivered, by this reader or by those that it goes on from. `None` if nothing at all has.
    fn delivered_from(&self) -> Option<Offset> {
        self.origin.map(|origin| origin.delivered_from).into_iter().chain(self.lowest_delivered).min()
    }

    /// No record has been delivered from a lease before this one.
    async fn first_lease(&mut self) -> Result<Option<Version>, Error> {
        let Some(from) = self.delivered_from() else { return Ok(None) };
        Ok(Some(self.lease_at(from).await?.unwrap_or_default()))
    }

    /// The lease of the last chunk at or before `offset`, unless that has been trimmed.
    async fn lease_at(&mut self, offset: Offset) -> Result<Option<Version>, Error> {
        Ok(self.source.chunk_before(Offset(offset.0.saturating_add(1))).await?.map(|(_, lease)| lease))
    }

    /// Whether the caller is owed a duplicate should its earlier copy prove to be gone, and this reader hasn't had that copy.
    fn may_lack(&self, copy: Offset) -> bool {
        let is_before_start = self.lowest_delivered.is_none_or(|lowest| copy < lowest);
        match self.source.allows_repeats {
            true => is_before_start || !self.source.given_up.is_empty(),
            false => (self.is_seek && copy < self.began()) || self.may_be_parted_from(copy),
        }
    }

    /// Whether a trim may have taken a copy before any of these readers could have had it (V7).
    fn may_be_parted_from(&self, copy: Offset) -> bool {
        self.file_start.is_none_or(|start| copy < start)
            && self.delivered_from().is_none_or(|from| copy < from)
            && (self.order == Order::Numbers || copy < self.began())
            // A reader's own search finds no copy that has been trimmed.
            && self.source.client.known_level().has(Feature::Verdicts)
    }

    /// Whether a copy was put back below the readers' start, so that whoever read up to there may have come too soon for it (S11).
    fn may_have_missed(&self, copy: Offset) -> bool {
        self.order == Order::Offsets
            && self.source.marking.was_put_back(copy)
            && copy < self.began()
            && self.passed_at_first.as_ref().is_none_or(|passed| passed.contains(copy))
    }

    fn began(&self) -> Offset {
        self.origin.map_or(self.start.offset, |origin| origin.scanned_from)
    }
}
