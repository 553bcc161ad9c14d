//! Reading a range of a file in the order of offsets: one concurrent lease, or exclusive leases one after another.

use std::mem;
use std::ops::Range;

use protocol::{Offset, Version};

use super::chunk_source::{ChunkSource, Piece};
use super::decode::FrameDecoder;
use super::fetch::Preference;
use super::frame::{self, Frame};
use super::locate::Locator;
use super::offset_set::OffsetSet;
use super::plan::{ExtentEnd, Finality};
use super::position::Place;
use super::read_ahead::ReadAhead;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

/// Follows read plans, and yields every frame, verified and in order.
pub struct LeaseStream {
    locator: Locator,
    /// With the decoder's partial frame, its extents cover `at..planned_to`.
    chunks: ChunkSource,
    /// The stream's position, a frame boundary. All the frames before it have been returned.
    at: Offset,
    /// Where it has stopped, once it has met a record that isn't wanted. That may be within a pack.
    stopped_at: Option<Place>,
    /// The records from this offset on aren't wanted.
    until: Offset,
    planned_to: Offset,
    decoder: Option<FrameDecoder>,
    finality: Finality,
    stops_at: OffsetSet,
    resumes_at: Option<Offset>,
    /// The void that `until` is in the middle of, once it has been decoded.
    void_at_end: Option<Range<Offset>>,
    /// It is at one of `stops_at`, and has found no frame there.
    has_reached_loss: bool,
    /// Where the last piece that didn't decode left it. The frame there is fetched again, and verified.
    damaged_at: Option<Offset>,
    /// The lease that it last decoded bytes of.
    lease: Version,
}

/// What a stream needs to know if its frames are to be delivered, and not only searched.
#[derive(Default)]
pub struct StreamOptions {
    pub read_ahead: ReadAhead,
    /// The stream doesn't pass a loss that begins at one of these offsets.
    pub stops_at: OffsetSet,
    /// Where its reader has got to, if it is also to stop should that prove to be within a loss.
    pub resumes_at: Option<Offset>,
}

/// Some consecutive frames of one chunk. There are none if the stream only crossed a gap.
pub struct Stretch {
    pub frames: Vec<Frame>,
    /// Their lease.
    pub lease: Version,
    /// Where the stream goes on.
    pub end: Place,
    /// Whether a seal could yet cut the frames.
    pub finality: Finality,
}

impl LeaseStream {
    /// `from` must be a frame boundary.
    pub fn new(source: &SourceFile, mode: ReadMode, from: Offset, until: Offset) -> Self {
        Self::with_options(Locator::new(source.clone(), mode), from..until, StreamOptions::default())
    }

    pub fn with_options(locator: Locator, range: Range<Offset>, options: StreamOptions) -> Self {
        // A follower must keep up with each lease, and what it reads is usually in every replica's page cache.
        let preference = if locator.follows() { Preference::LeastBusy } else { Preference::Listed };
        Self {
            chunks: ChunkSource::new(locator.source().client.clone(), preference, options.read_ahead),
            locator,
            at: range.start,
            stopped_at: None,
            until: range.end,
            planned_to: range.start,
            decoder: None,
            finality: Finality::Final,
            stops_at: options.stops_at,
            resumes_at: options.resumes_at,
            void_at_end: None,
            has_reached_loss: false,
            damaged_at: None,
            lease: Version(0),
        }
    }

    pub fn at(&self) -> Offset {
        self.at
    }

    /// What the stream has learned of the file's leases and holes.
    pub fn locator(&self) -> &Locator {
        &self.locator
    }

    /// Tells the stream the file's version when the read began, which another of the reader's streams may have found.
    pub fn handle_first_version(&mut self, version: Option<Version>) {
        self.locator.handle_first_version(version);
    }

    /// Moves on to a later frame boundary, over frames that are gone.
    pub fn skip_to(&mut self, offset: Offset) {
        self.at = self.at.max(offset);
        self.drop_plan();
    }

    /// A stretch that only says where the stream is.
    pub fn empty_stretch(&self) -> Stretch {
        let Self { finality, lease, .. } = *self;
        Stretch {
            frames: Vec::new(),
            lease,
            end: self.stopped_at.unwrap_or(self.locator.place(self.at)),
            finality,
        }
    }

    /// The next frames. `None` is the end. After an error, it can be asked again.
    pub async fn next(&mut self) -> Result<Option<Stretch>, Error> {
        let from = self.at;
        while self.at < self.until {
            match self.pass_loss().await {
                Ok(true) => return Ok(Some(self.empty_stretch())),
                Ok(false) => {}
                Err(error) => {
                    self.locator.handle_failure(error).await?;
                    continue;
                }
            }
            match self.step().await {
                Ok(frames) if self.at > from => {
                    self.locator.handle_progress();
                    self.locator.handle_arrival(self.at);
                    return Ok(Some(Stretch { frames, ..self.empty_stretch() }));
                }
                Ok(_) => {}
                Err(error) => {
                    self.drop_plan();
                    match self.enclosing_void(&error).await {
                        Some(void) => {
                            self.skip_to(void.end);
                            self.locator.handle_void(void);
                            return Ok(Some(self.empty_stretch()));
                        }
                        None => self.locator.handle_failure(error).await?,
                    }
                }
            }
        }
        Ok(None)
    }

    /// The next frames, or `None` at the end or at any failure.
    pub async fn next_without_retries(&mut self) -> Option<Vec<Frame>> {
        let from = self.at;
        while self.at == from && self.at < self.until {
            let frames = self.step().await.ok()?;
            if self.at > from {
                return Some(frames);
            }
            self.chunks.next_offset()?;
        }
        None
    }

    /// One void may have replaced several frames since the reader stopped between two of them. Its position then looks like
    /// damage to every replica, so this reads up to it from the chunk's first void.
    async fn enclosing_void(&mut self, error: &Error) -> Option<Range<Offset>> {
        let source = self.locator.source();
        let first_void = source.given_up.within(source.chunk_start(self.at)..self.at).ranges().first()?.start;
        if *error != (Error::Damaged { offset: self.at }) {
            return None;
        }
        let mut probe = Self::new(source, ReadMode::Snapshot, first_void, self.at);
        while probe.at < probe.until {
            probe.step().await.ok()?;
        }
        probe.void_at_end
    }

    /// Discards the plan and its fetches. Once one part of a layout has proved stale, none of the rest is trusted.
    fn drop_plan(&mut self) {
        self.chunks.drop_plan();
        self.planned_to = self.at;
        self.decoder = None;
    }

    async fn step(&mut self) -> Result<Vec<Frame>, Error> {
        let from = self.at;
        if self.chunks.next_offset().is_none() {
            self.make_plan().await?;
        }
        let mut frames = Vec::new();
        if let Some(piece) = self.chunks.next().await? {
            self.finality = piece.extent.finality;
            if !self.decode(&piece, &mut frames) {
                self.chunks.handle_damage(&piece);
                self.drop_plan();
                if self.damaged_at.replace(self.at) == Some(self.at) && self.at == from {
                    return Err(Error::Damaged { offset: self.at });
                }
            }
        }
        if self.decoder.as_ref().is_none_or(|decoder| !decoder.is_mid_frame()) {
            self.at = self.chunks.next_offset().unwrap_or(self.planned_to).max(self.at);
        }
        // A void or a gap is where a frame was given up on, unless a disk has brought that frame back.
        let passed = self.stops_at.within(from..self.at);
        let mut starts = passed.ranges().iter().map(|range| range.start);
        if let Some(lost) = starts.find(|start| !frames.iter().any(|frame| frame.offset == *start)) {
            frames.retain(|frame| frame.offset < lost);
            self.at = lost;
            self.has_reached_loss = true;
            self.drop_plan();
        }
        if let Some(place) = frame::drop_from(&mut frames, self.until) {
            self.at = place.offset;
            self.stopped_at = Some(place);
        }
        Ok(frames)
    }

    /// Stops at a loss that the stream starts in or has reached, or names it and moves to its end. Returns whether it has moved.
    async fn pass_loss(&mut self) -> Result<bool, Error> {
        let source = self.locator.source();
        let loss = match (self.resumes_at, self.has_reached_loss) {
            (Some(place), _) => Box::pin(source.loss_around(place)).await?,
            (None, true) => source.loss_from(self.at).await?,
            (None, false) => return Ok(false),
        };
        if let Some(loss) = &loss {
            source.gaps.pass(super::Gap::Lost(loss.clone()))?;
        }
        if self.resumes_at.take().is_none() {
            self.has_reached_loss = false;
            self.stops_at.remove(self.at..self.at + 1);
        }
        let Some(loss) = loss else { return Ok(false) };
        self.skip_to(loss.end);
        self.locator.handle_void(loss);
        Ok(true)
    }

    async fn make_plan(&mut self) -> Result<(), Error> {
        let mut plan = self.locator.next(self.at, self.until).await?;
        if plan.follows_cut {
            runtime::cover("a reader finds that a seal has cut frames which it had passed");
            return Err(Error::MayRepeat { offset: self.at });
        }
        if plan.is_last && !self.locator.follows() {
            self.until = self.until.min(plan.end);
        }
        self.until = self.locator.within_scope(self.until);
        plan.clip(self.until);
        let end = plan.end;
        self.chunks.begin(plan).await?;
        self.planned_to = end;
        self.decoder = None;
        Ok(())
    }

    /// Decodes a piece into `frames`. Returns false if its bytes were damaged or too few.
    fn decode(&mut self, Piece { extent, bytes, .. }: &Piece, frames: &mut Vec<Frame>) -> bool {
        let (handle, start) = (extent.replicas.handle, extent.replicas.start);
        let continued = mem::take(&mut self.decoder).filter(|decoder| decoder.handle() == handle);
        let decoder =
            self.decoder.insert(continued.unwrap_or_else(|| FrameDecoder::new(handle, start, extent.from)));
        let is_whole = bytes.len() == (extent.to - extent.from) as usize;
        let verified = decoder.decode(bytes, frames).is_ok();
        for frame in frames.iter_mut().filter(|it| it.header.bound_chunk.is_some()) {
            frame.header = frame.header.with_bound_in(self.locator.source().chunk_size);
        }
        self.at = decoder.offset();
        self.lease = handle.lease.version;
        let (is_padded, is_mid_frame) = (decoder.is_padded(), decoder.is_mid_frame());
        let mut voids = decoder.take_voids();
        // A snapshot ends where a frame did, and one void may since have replaced the frames on both sides of that.
        let ends_in_void =
            verified && is_whole && extent.ending != ExtentEnd::Unaligned && decoder.is_mid_void();
        if ends_in_void {
            voids.push(self.at..start + u64::from(extent.to));
            self.decoder = None;
        }
        for void in voids {
            if void.start < self.until && self.until < void.end {
                self.void_at_end = Some(void.clone());
            }
            self.locator.handle_void(void);
        }
        if is_padded {
            self.chunks.handle_pad(handle);
            return true;
        }
        verified && is_whole && (extent.ending == ExtentEnd::Unaligned || !is_mid_frame || ends_in_void)
    }
}
