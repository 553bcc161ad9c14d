//! From frames to records: sorts out padding and duplicates, and looks back when it has to (S16).

use std::collections::VecDeque;
use std::ops::Range;

use protocol::frame::{Header, Kind};
use protocol::{Offset, WriterId};

use super::cutter::Frame;
use super::duplicates::{Duplicates, LookBack, Verdict};
use super::scan::Scan;
use super::scope::Purpose;
use super::seek::Last;
use super::source::Source;
use super::{Cursor, Record, RecordKind};
use crate::Error;

/// A reader whose look-backs find many writers may come to remember this many times the usual number of writers.
const MOST_GROWTH: usize = 16;
/// After this many look-backs that found no frame, the next goes to the horizon. Otherwise a writer could lead a reader
/// back through a trimmed part of the file, one chunk for each record.
const EMPTY_LOOK_BACKS_MAX: usize = 8;

/// Some records, and the frame boundary after them.
pub struct Sifted {
    pub records: Vec<Record>,
    /// The offsets of those that had been sent before.
    pub resent: Vec<Offset>,
    pub end: Offset,
    /// They are from a provisional chunk or an unsealed lease (S13).
    pub may_drop_out: bool,
}

pub struct Sieve {
    source: Source,
    scan: Scan,
    /// Frames before this are scanned only to find where the next one starts.
    from: Offset,
    /// The frames from here to `from` are passed by readers that this one took over from, or by earlier splits.
    origin: Offset,
    pub retrace_as: Purpose,
    /// The first frame at or after `from`.
    first_passed: Option<Offset>,
    unjudged: VecDeque<Frame>,
    duplicates: Duplicates,
    /// A look-back to before this would read more than is allowed.
    horizon: Offset,
    empty_look_backs: usize,
    /// The reader wants whatever the file starts with, so until it has had a frame, a trim is no error.
    pub from_beginning: bool,
    pub keeps_all_frames: bool,
    /// What has been counted, and has yet to be given, whatever a look-back would find by now.
    pub owed: Last,
}

impl Sieve {
    pub fn new(source: &Source, scan: Scan, cursor: &Cursor) -> Self {
        let (from, origin) = (cursor.offset, cursor.origin.unwrap_or(cursor.offset));
        let limit = source.client.config().remembered_writers;
        let mut duplicates = Duplicates::new(from, limit).growing_to(MOST_GROWTH * limit);
        duplicates.inherit(origin, cursor.doubts.clone());
        Self {
            source: source.clone(),
            scan,
            from,
            origin,
            retrace_as: Purpose::Retrace,
            first_passed: None,
            unjudged: VecDeque::new(),
            duplicates,
            horizon: Offset(0),
            empty_look_backs: 0,
            from_beginning: false,
            keeps_all_frames: false,
            owed: Last::default(),
        }
    }

    /// `None` is the end. After an error, it can be asked again.
    pub async fn next(&mut self) -> Result<Option<Sifted>, Error> {
        if self.unjudged.is_empty() {
            match self.scan.next().await {
                Ok(Some(frames)) => self.unjudged = frames.into(),
                Ok(None) => return self.check_nothing_is_owed().await.map(|()| None),
                Err(Error::Trimmed { start }) if self.from_beginning => self.scan.skip_to(start),
                Err(error) => return Err(error),
            }
            self.from_beginning &= self.unjudged.is_empty();
        }
        let (mut records, mut resent) = (Vec::with_capacity(self.unjudged.len()), Vec::new());
        while let Some(frame) = self.unjudged.front() {
            self.first_passed =
                self.first_passed.or(Some(frame.offset).filter(|offset| *offset >= self.from));
            let kind = match frame.header.kind {
                _ if frame.offset < self.from => None,
                Kind::Pad => Some(RecordKind::Pad),
                _ if self.owed.resent.remove(&(frame.header.writer, frame.header.sequence)) => {
                    self.duplicates.judge(frame.offset, &Header { kind: Kind::Record, ..frame.header });
                    Some(RecordKind::Record)
                }
                _ => match self.duplicates.judge(frame.offset, &self.within_horizon(frame.header)) {
                    Verdict::First => Some(RecordKind::Record),
                    Verdict::Duplicate => Some(RecordKind::Duplicate),
                    // What is ready goes out first, since a look-back can be slow, or fail.
                    Verdict::LookBack(_) if !records.is_empty() => break,
                    Verdict::LookBack(range) => {
                        self.look_back(range, frame.offset, frame.header.writer).await?;
                        continue;
                    }
                },
            };
            let frame = self.unjudged.pop_front().expect("it was just judged");
            if let Some(kind) = kind.filter(|kind| self.keeps_all_frames || *kind == RecordKind::Record) {
                resent.extend(matches!(frame.header.kind, Kind::Resent { .. }).then_some(frame.offset));
                let record = Record::new(frame, kind);
                if kind == RecordKind::Record {
                    self.owed.records = self.owed.records.saturating_sub(1);
                    self.duplicates.handle_delivery(&record, self.scan.may_drop_out());
                }
                records.push(record);
            }
        }
        let end = self.unjudged.front().map_or(self.scan.at(), |frame| frame.offset);
        Ok(Some(Sifted { records, resent, end, may_drop_out: self.scan.may_drop_out() }))
    }

    /// Records that were counted may have dropped out since (S13). A short answer mustn't pass for the whole.
    async fn check_nothing_is_owed(&mut self) -> Result<(), Error> {
        if self.owed.records == 0 || self.source.locate(Default::default(), 1).await?.start > self.owed.start
        {
            return Ok(());
        }
        let reason = "a failover dropped some of the last records, which were never acknowledged; read again";
        Err(Error::Unavailable(reason.to_owned()))
    }

    /// Has a record that was first sent beyond the horizon judged by what the filter knows already.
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
        let is_near = self.source.holds_at_most(start..at, limit).await?;
        if is_near && self.empty_look_backs < EMPTY_LOOK_BACKS_MAX {
            return Ok(Some(start));
        }
        let horizon = self.source.horizon(at, limit).await?;
        self.horizon = self.horizon.max(horizon);
        if !is_near {
            tracing::warn!(%at, limit, "a record was first sent too far back to look; it may be a repeat");
            self.horizon = self.horizon.max(wanted + 1);
        }
        self.empty_look_backs = 0;
        Ok(is_near.then_some(start.min(horizon)))
    }

    /// Where to scan from, for the frames at `offset` and after. A writer's word is no proof that a frame starts
    /// there: it may be in a payload that the writer has made to look like another's frame.
    fn boundary_before(&self, offset: Offset) -> Offset {
        let known = [self.origin, self.from].into_iter().filter(|known| *known <= offset);
        known.fold(self.source.chunk_start(offset), Offset::max)
    }

    /// Shows the filter the frames in `range`, so that it can judge a record that `writer` has resent at `at`. If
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
        let mut found = self.duplicates.begin_look_back(range.clone(), writer);
        // What this reader has delivered itself counts, even if it could yet drop out.
        let own = self.first_passed.expect("it is at or before this frame");
        for (purpose, part) in [
            (Purpose::LookBack, range.start..range.end.min(self.origin)),
            (self.retrace_as, range.start.max(self.origin)..range.end.min(self.from)),
            (Purpose::Snapshot, range.start.max(own)..range.end),
        ] {
            Box::pin(scan_into(&self.source, purpose, part, &mut found, self.scan.follows())).await?;
        }
        self.empty_look_backs += usize::from(found.is_empty());
        self.duplicates.handle_look_back(found);
        Ok(())
    }
}

/// A copy that is gone for good is no reason to hold a record back. One that is out of reach, or whose fate is
/// open, is. So is one that another split may have delivered before it went.
async fn scan_into(
    source: &Source,
    purpose: Purpose,
    range: Range<Offset>,
    found: &mut LookBack,
    follows: bool,
) -> Result<(), Error> {
    let mut scan = Scan::new(source, purpose, range.start, Some(range.end));
    loop {
        match scan.next().await {
            Ok(Some(frames)) => frames.iter().for_each(|frame| found.observe(frame.offset, &frame.header)),
            Ok(None) => return Ok(()),
            Err(error) if purpose == Purpose::OtherSplits => return Err(error),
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
            Err(Error::Unsealed { offset }) => return Err(Error::Unsettled { offset }),
            Err(error) => return Err(error),
        }
    }
}
