//! Scanning a range of a file: it follows read plans, keeps fetches in flight ahead of the decoder, and yields every
//! frame, verified and in order.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use bytes::Bytes;
use protocol::{Holder, Offset, Version};
use runtime::Task;

use super::decode::{Frame, FrameDecoder};
use super::fetch::Preference;
use super::locate::Locator;
use super::offset_set::OffsetSet;
use super::plan::{Extent, ExtentEnd, Finality};
use super::read_ahead::{ReadAhead, Share};
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

pub struct FrameScanner {
    pub locator: Locator,
    pub read_ahead: ReadAhead,
    /// The scanner's position, a frame boundary. All the frames before it have been returned.
    at: Offset,
    /// Frames that start here or later aren't wanted.
    until: Offset,
    /// The extents that are being fetched. With the decoder's partial frame and `extents`, they cover
    /// `at..planned_to`.
    fetches: VecDeque<(Extent, Fetch)>,
    /// The extents that are still to be fetched.
    extents: VecDeque<Extent>,
    planned_to: Offset,
    decoder: Option<FrameDecoder>,
    /// Some replica gave bad bytes for the next frame, so that frame is to be fetched whole from a single replica.
    refetches_frame: bool,
    finality: Finality,
    /// It has passed a frame that an operator gave up on.
    pub has_passed_void: bool,
    /// It doesn't pass a void that covers one of these offsets.
    pub stops_at: OffsetSet,
    /// The void that it has stopped at.
    lost: Option<Range<Offset>>,
    /// The lease of the frames that were returned last has none below this.
    pub lease_floor: Offset,
    /// The lease that it last decoded bytes of, and where those frames end.
    last_decoded: Option<(Version, Offset)>,
}

enum Fetch {
    Done((Bytes, Holder)),
    Running(Task<Result<(Bytes, Holder), Error>>),
}

impl FrameScanner {
    /// `from` must be a frame boundary.
    pub fn new(source: &SourceFile, mode: ReadMode, from: Offset, until: Offset) -> Self {
        Self::with_locator(Locator::new(source.clone(), mode), from, until)
    }

    pub fn with_locator(locator: Locator, from: Offset, until: Offset) -> Self {
        Self {
            read_ahead: ReadAhead::default(),
            locator,
            at: from,
            until,
            fetches: VecDeque::new(),
            extents: VecDeque::new(),
            planned_to: from,
            decoder: None,
            refetches_frame: false,
            finality: Finality::Final,
            has_passed_void: false,
            stops_at: OffsetSet::default(),
            lost: None,
            lease_floor: Offset(0),
            last_decoded: None,
        }
    }

    pub fn at(&self) -> Offset {
        self.at
    }

    /// Whether the frames that were returned last could yet be cut by a seal.
    pub fn finality(&self) -> Finality {
        self.finality
    }

    /// Moves on to a later frame boundary, over frames that are gone.
    pub fn skip_to(&mut self, offset: Offset) {
        self.at = self.at.max(offset);
        self.drop_plan();
    }

    /// The next frames, which may be none if the scan only crossed a gap. `None` is the end.
    ///
    /// After an error, it can be asked again.
    pub async fn next(&mut self) -> Result<Option<Vec<Frame>>, Error> {
        let from = self.at;
        while self.at < self.until {
            if let Some(void) = &self.lost {
                return Err(Error::Lost { from: void.start, to: void.end });
            }
            match self.step().await {
                Ok(frames) if self.at > from => {
                    self.locator.handle_progress();
                    return Ok(Some(frames));
                }
                Ok(_) => {}
                Err(error) => {
                    self.drop_plan();
                    self.locator.handle_failure(error).await?;
                }
            }
        }
        Ok(None)
    }

    /// Discards the plan and its fetches. Once one part of a layout has proved stale, none of the rest is trusted.
    fn drop_plan(&mut self) {
        self.fetches.clear();
        self.extents.clear();
        (self.planned_to, self.decoder) = (self.at, None);
    }

    async fn step(&mut self) -> Result<Vec<Frame>, Error> {
        if self.fetches.is_empty() && self.extents.is_empty() {
            self.make_plan().await?;
        }
        self.start_fetches();
        let mut frames = Vec::new();
        if let Some((extent, fetch)) = self.fetches.pop_front() {
            let (bytes, holder) = match fetch {
                Fetch::Done(fetched) => fetched,
                Fetch::Running(task) => task.await?,
            };
            self.finality = extent.finality;
            if !self.decode(&extent, bytes, &mut frames) {
                self.locator.source.client.report_damage(extent.replicas.handle, &holder);
                self.refetches_frame = true;
                self.drop_plan();
            }
        }
        if self.decoder.as_ref().is_none_or(|decoder| !decoder.is_mid_frame()) {
            let next = self.fetches.front().map(|(extent, _)| extent).or(self.extents.front());
            self.at = next.map_or(self.planned_to, Extent::start).max(self.at);
        }
        if let Some(void) = self.lost.clone() {
            frames.retain(|frame| frame.offset < void.start);
            self.at = void.start;
            self.drop_plan();
        }
        if let Some(unwanted) = frames.iter().position(|frame| frame.offset >= self.until) {
            self.at = frames[unwanted].offset;
            frames.truncate(unwanted);
        }
        frames.retain(|frame| !self.locator.source.hidden.contains(frame.offset));
        self.locator.source.retried.substitute_writers(&mut frames);
        Ok(frames)
    }

    async fn make_plan(&mut self) -> Result<(), Error> {
        let mut plan = self.locator.next(self.at, self.until).await?;
        if plan.is_last && self.locator.mode != ReadMode::Follow {
            self.until = self.until.min(plan.end);
        }
        self.until = self.locator.within_scope(self.until);
        plan.clip(self.until);
        if let Some(first) = plan.extents.front_mut() {
            if self.refetches_frame {
                plan.inline_bytes =
                    Some(self.locator.source.client.fetch_frame(&first.replicas, first.from).await?);
            }
            if let Some((mut bytes, holder)) = plan.inline_bytes {
                let piece = first.split_to(bytes.len() as u32);
                bytes.truncate((piece.to - piece.from) as usize);
                self.fetches.push_back((piece, Fetch::Done((bytes, holder))));
                plan.extents.pop_front_if(|first| first.from == first.to);
            }
        }
        (self.extents, self.planned_to, self.decoder, self.refetches_frame) =
            (plan.extents, plan.end, None, false);
        Ok(())
    }

    fn start_fetches(&mut self) {
        let client = &self.locator.source.client;
        let Share { reads, read_bytes } = self.read_ahead.share(client.config());
        // A follower must keep up with each lease, and what it reads is usually in every replica's page cache.
        let follows = self.locator.mode == ReadMode::Follow;
        let preference = if follows { Preference::LeastBusy } else { Preference::Listed };
        while self.fetches.len() < reads
            && let Some(extent) = self.extents.front_mut()
        {
            let piece = extent.split_to(read_bytes);
            self.extents.pop_front_if(|extent| extent.from == extent.to);
            let length = piece.to - piece.from;
            let fetch = client.clone().fetch_bytes(piece.replicas.clone(), piece.from, length, preference);
            self.fetches.push_back((piece, Fetch::Running(Task::spawn(fetch))));
        }
    }

    /// Decodes the bytes that were fetched for `piece` into `frames`. Returns false if they were damaged or too few.
    fn decode(&mut self, piece: &Extent, bytes: Bytes, frames: &mut Vec<Frame>) -> bool {
        let (handle, start) = (piece.replicas.handle, piece.replicas.start);
        let continued = mem::take(&mut self.decoder).filter(|decoder| decoder.handle == handle);
        let decoder =
            self.decoder.insert(continued.unwrap_or_else(|| FrameDecoder::new(handle, start, piece.from)));
        let is_whole = bytes.len() == (piece.to - piece.from) as usize;
        let verified = decoder.decode(bytes, frames).is_ok();
        self.at = decoder.offset();
        let previous = self.last_decoded.replace((handle.lease.version, self.at));
        match (piece.finality, previous) {
            (Finality::Committed { lease_start }, _) => self.lease_floor = lease_start,
            (_, Some((lease, end))) if lease != handle.lease.version => self.lease_floor = end,
            _ => {}
        }
        for void in mem::take(&mut decoder.voids) {
            if let Some(lost) = &mut self.lost {
                lost.end = if lost.end == void.start { void.end } else { lost.end };
                continue;
            }
            if !self.stops_at.within(void.clone()).is_empty() {
                self.lost = Some(void);
                continue;
            }
            self.has_passed_void = true;
            self.locator.gone.insert(void);
        }
        if decoder.is_padded() {
            while self.fetches.pop_front_if(|(extent, _)| extent.replicas.handle == handle).is_some() {}
            self.extents.pop_front_if(|extent| extent.replicas.handle == handle);
            return true;
        }
        verified && is_whole && (piece.ending == ExtentEnd::Unaligned || !decoder.is_mid_frame())
    }
}
