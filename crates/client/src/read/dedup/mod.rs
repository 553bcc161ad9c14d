//! Deduplication: turning frames into records, without padding or duplicates (S16).
//!
//! [`filter`] classifies each frame. When it can't without seeing earlier frames, [`DedupReader`] scans those for it,
//! which is a look-back. [`provisional`] covers the delivered records that a look-back might not find.

pub mod filter;
pub(super) mod provisional;

use std::collections::VecDeque;
use std::ops::Range;

use protocol::frame::{Header, Kind};
use protocol::{Offset, WriterId};

use self::filter::{Classification, DuplicateFilter, LookBack};
use super::decode::Frame;
use super::scan::FrameScanner;
use super::seek::LastRecords;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use super::{Cursor, Record, RecordKind};
use crate::Error;

/// If look-backs find many writers, the filter may grow to this many times `Config::remembered_writers`.
const WRITERS_GROWTH_FACTOR_MAX: usize = 16;
/// After this many look-backs that found no frame, the next goes to the horizon. Otherwise a writer could lead a reader
/// back through a trimmed part of the file, one chunk for each record.
const EMPTY_LOOK_BACKS_MAX: usize = 8;

/// Some deduplicated records, and the frame boundary after them.
pub struct RecordBatch {
    pub records: Vec<Record>,
    /// The offsets of the records that their writers had resent.
    pub resent: Vec<Offset>,
    pub end: Offset,
    /// The records are from a provisional chunk or an unsealed lease (S13).
    pub is_provisional: bool,
}

/// Reads frames from a [`FrameScanner`] through a [`DuplicateFilter`], and runs the look-backs that the filter asks
/// for.
pub struct DedupReader {
    source: SourceFile,
    scan: FrameScanner,
    /// Frames before this are scanned only to find where the next one starts.
    from: Offset,
    /// The frames from here to `from` are delivered by the readers that this one was resumed from, or by earlier
    /// splits.
    origin: Offset,
    /// How a look-back reads `origin..from`.
    pub delivered_mode: ReadMode,
    /// The offset of the first frame at or after `from`.
    first_scanned: Option<Offset>,
    unclassified: VecDeque<Frame>,
    filter: DuplicateFilter,
    /// The limit on look-backs: one to before this offset would read more than `Config::look_back_bytes_max`.
    horizon: Offset,
    empty_look_backs: usize,
    /// The reader wants whatever the file starts with, so until it has had a frame, a trim is no error.
    pub from_beginning: bool,
    pub keeps_all_frames: bool,
    /// The records that `Start::Last` counted and that have yet to be returned. They are delivered even if a
    /// look-back would now find an earlier copy.
    pub expected: LastRecords,
}

impl DedupReader {
    pub fn new(source: &SourceFile, scan: FrameScanner, cursor: &Cursor) -> Self {
        let (from, origin) = (cursor.offset, cursor.origin.unwrap_or(cursor.offset));
        let limit = source.client.config().remembered_writers;
        let mut filter =
            DuplicateFilter::new(from, limit).with_writers_limit_max(WRITERS_GROWTH_FACTOR_MAX * limit);
        filter.inherit(origin, cursor.provisional_deliveries.clone());
        Self {
            source: source.clone(),
            scan,
            from,
            origin,
            delivered_mode: ReadMode::Delivered,
            first_scanned: None,
            unclassified: VecDeque::new(),
            filter,
            horizon: Offset(0),
            empty_look_backs: 0,
            from_beginning: false,
            keeps_all_frames: false,
            expected: LastRecords::default(),
        }
    }

    /// The next batch of records. `None` is the end. After an error, it can be called again.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>, Error> {
        if self.unclassified.is_empty() {
            match self.scan.next().await {
                Ok(Some(frames)) => self.unclassified = frames.into(),
                Ok(None) => return self.check_expected_were_delivered().await.map(|()| None),
                Err(Error::Trimmed { start }) if self.from_beginning => self.scan.skip_to(start),
                Err(error) => return Err(error),
            }
            self.from_beginning &= self.unclassified.is_empty();
        }
        let (mut records, mut resent) = (Vec::with_capacity(self.unclassified.len()), Vec::new());
        while let Some(frame) = self.unclassified.front() {
            self.first_scanned =
                self.first_scanned.or(Some(frame.offset).filter(|offset| *offset >= self.from));
            let kind = match frame.header.kind {
                _ if frame.offset < self.from => None,
                Kind::Pad => Some(RecordKind::Pad),
                _ if self.expected.resent.remove(&(frame.header.writer, frame.header.sequence)) => {
                    self.filter.classify(frame.offset, &Header { kind: Kind::Record, ..frame.header });
                    Some(RecordKind::Record)
                }
                _ => match self.filter.classify(frame.offset, &self.within_horizon(frame.header)) {
                    Classification::First => Some(RecordKind::Record),
                    Classification::Duplicate => Some(RecordKind::Duplicate),
                    // What is ready goes out first, since a look-back can be slow, or fail.
                    Classification::LookBack(_) if !records.is_empty() => break,
                    Classification::LookBack(range) => {
                        self.look_back(range, frame.offset, frame.header.writer).await?;
                        continue;
                    }
                },
            };
            let frame = self.unclassified.pop_front().expect("it was just classified");
            if let Some(kind) = kind.filter(|kind| self.keeps_all_frames || *kind == RecordKind::Record) {
                resent.extend(matches!(frame.header.kind, Kind::Resent { .. }).then_some(frame.offset));
                let record = Record::new(frame, kind);
                if kind == RecordKind::Record {
                    self.expected.records = self.expected.records.saturating_sub(1);
                    self.filter.handle_delivery(&record, self.scan.is_provisional());
                }
                records.push(record);
            }
        }
        let end = self.unclassified.front().map_or(self.scan.at(), |frame| frame.offset);
        Ok(Some(RecordBatch { records, resent, end, is_provisional: self.scan.is_provisional() }))
    }

    /// Fails if records that `Start::Last` counted have since been truncated (S13), so that a short answer isn't
    /// taken for the whole.
    async fn check_expected_were_delivered(&mut self) -> Result<(), Error> {
        if self.expected.records == 0
            || self.source.locate(Default::default(), 1).await?.start > self.expected.start
        {
            return Ok(());
        }
        let reason = "a failover dropped some of the last records, which were never acknowledged; read again";
        Err(Error::Unavailable(reason.to_owned()))
    }

    /// Clears the look-back of a record that was first sent before the horizon, so that the filter classifies it by
    /// what it knows already.
    fn within_horizon(&self, header: Header) -> Header {
        match header.kind {
            Kind::Resent { look_back_to } if look_back_to < self.horizon => {
                Header { kind: Kind::Resent { look_back_to: Offset(u64::MAX) }, ..header }
            }
            _ => header,
        }
    }

    /// Where a look-back to `wanted`, for the record at `at`, is to start. `None` if that is beyond the horizon.
    async fn plan_look_back(&mut self, wanted: Offset, at: Offset) -> Result<Option<Offset>, Error> {
        let (start, limit) = (self.boundary_before(wanted), self.source.client.config().look_back_bytes_max);
        let is_near = self.source.stores_at_most(start..at, limit).await?;
        if is_near && self.empty_look_backs < EMPTY_LOOK_BACKS_MAX {
            return Ok(Some(start));
        }
        let horizon = self.source.look_back_horizon(at, limit).await?;
        self.horizon = self.horizon.max(horizon);
        if !is_near {
            tracing::warn!(%at, limit, "a record was first sent too far back to look; it may be a repeat");
            self.horizon = self.horizon.max(wanted + 1);
        }
        self.empty_look_backs = 0;
        Ok(is_near.then_some(start.min(horizon)))
    }

    /// A known frame boundary at or before `offset`, to scan from. A writer's `look_back_to` can't be trusted to be
    /// one: it may point into a payload that the writer has made to look like another writer's frame.
    fn boundary_before(&self, offset: Offset) -> Offset {
        let known = [self.origin, self.from].into_iter().filter(|known| *known <= offset);
        known.fold(self.source.chunk_start(offset), Offset::max)
    }

    /// Shows the filter the frames in `range`, so that it can classify a record that `writer` has resent at `at`. If
    /// that is too much to read, it moves the horizon instead.
    async fn look_back(&mut self, range: Range<Offset>, at: Offset, writer: WriterId) -> Result<(), Error> {
        runtime::cover("a reader looks back");
        let range = match self.plan_look_back(range.start, at).await {
            Ok(Some(start)) if start < range.end => start..range.end,
            Ok(_) => return Ok(()),
            Err(error) if self.scan.follows() && error.is_transient() => {
                runtime::sleep(self.source.client.config().backoff_max).await;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        let mut found = self.filter.begin_look_back(range.clone(), writer);
        // What this reader has delivered itself counts, even if it is provisional.
        let own = self.first_scanned.expect("it is at or before this frame");
        for (mode, part) in [
            (ReadMode::LookBack, range.start..range.end.min(self.origin)),
            (self.delivered_mode, range.start.max(self.origin)..range.end.min(self.from)),
            (ReadMode::Snapshot, range.start.max(own)..range.end),
        ] {
            Box::pin(scan_into(&self.source, mode, part, &mut found, self.scan.follows())).await?;
        }
        self.empty_look_backs += usize::from(found.is_empty());
        self.filter.handle_look_back(found);
        Ok(())
    }
}

/// Scans `range` into a look-back.
///
/// Data that is trimmed or damaged on every replica is skipped, since a copy that is gone for good is no reason to
/// withhold a record. Data that is unreachable or not finalized is waited for, or is an error. In another split's
/// range nothing is skipped, because that split may have delivered the copy before it went.
async fn scan_into(
    source: &SourceFile,
    mode: ReadMode,
    range: Range<Offset>,
    found: &mut LookBack,
    follows: bool,
) -> Result<(), Error> {
    let mut scan = FrameScanner::new(source, mode, range.start, Some(range.end));
    loop {
        match scan.next().await {
            Ok(Some(frames)) => frames.iter().for_each(|frame| found.observe(frame.offset, &frame.header)),
            Ok(None) => return Ok(()),
            Err(error) if mode == ReadMode::OtherSplits => return Err(error),
            Err(Error::Trimmed { start }) => {
                runtime::cover("a look-back meets a trim");
                scan.skip_to(start);
            }
            Err(error @ Error::Damaged { .. }) => {
                runtime::cover("a look-back passes over a damaged chunk");
                tracing::warn!(%error, "can't look for a record's earlier copy; it may be delivered twice");
                scan.skip_to(source.chunk_start(scan.at()) + u64::from(source.chunk_size.bytes()));
            }
            Err(error) if follows && error.is_transient() => {
                runtime::sleep(source.client.config().backoff_max).await
            }
            Err(Error::Unsealed { offset }) => return Err(Error::Unfinalized { offset }),
            Err(error) => return Err(error),
        }
    }
}
