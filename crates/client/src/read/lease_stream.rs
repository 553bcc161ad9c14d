//! Reading a range of a file in the order of offsets: one concurrent lease, or exclusive leases one after another.

use std::mem;
use std::ops::Range;

use futures::future::BoxFuture;
use protocol::frame::{HEADER_BYTES, Kind};
use protocol::{Chunk, Offset, Version};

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
    stops_in_void: bool,
    resumes_at: Option<Offset>,
    /// The void that `until` is in the middle of, once it has been decoded.
    void_at_end: Option<Range<Offset>>,
    /// The void or the gap that it has stopped at.
    lost: Option<Range<Offset>>,
    /// The lease that it last decoded bytes of.
    lease: Version,
}

/// What a stream needs to know if its frames are to be delivered, and not only searched.
#[derive(Default)]
pub struct StreamOptions {
    pub read_ahead: ReadAhead,
    /// The stream doesn't pass a void that covers one of these offsets, or a lease's lost end at one.
    pub stops_at: OffsetSet,
    /// Nor does it leave a void that it turns out to be in the middle of.
    pub stops_in_void: bool,
    /// Where its reader has got to, if it is also to stop should that prove to be within a void or a lease's lost end.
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
            stops_in_void: options.stops_in_void,
            resumes_at: options.resumes_at,
            void_at_end: None,
            lost: None,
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

    /// The void that the stream has ended in the middle of.
    pub fn void_at_end(&self) -> Option<Range<Offset>> {
        self.void_at_end.clone()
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
            end: self.stopped_at.unwrap_or(Place::boundary(self.at)),
            finality,
        }
    }

    /// The next frames. `None` is the end. After an error, it can be asked again.
    pub async fn next(&mut self) -> Result<Option<Stretch>, Error> {
        let from = self.at;
        while self.at < self.until {
            if let Some(lost) = self.lost.clone() {
                self.locator.source().gaps.pass(super::Gap::Lost(lost.clone()))?;
                self.lost = None;
                self.skip_to(lost.end);
                self.locator.handle_void(lost);
                return Ok(Some(self.empty_stretch()));
            }
            match self.step().await {
                Ok(frames) if self.at > from => {
                    self.locator.handle_progress();
                    return Ok(Some(Stretch { frames, ..self.empty_stretch() }));
                }
                Ok(_) => {}
                Err(error) => {
                    self.drop_plan();
                    match self.enclosing_void(&error).await {
                        Some(void) if self.stops_in_void => self.lost = Some(void),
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
        let chunk_start = source.chunk_size.start_of(source.chunk_size.index_of(self.at));
        let first_void = source.voids.within(chunk_start..self.at).ranges().first()?.start;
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
            }
        }
        if self.decoder.as_ref().is_none_or(|decoder| !decoder.is_mid_frame()) {
            self.at = self.chunks.next_offset().unwrap_or(self.planned_to).max(self.at);
        }
        self.lost = self.lost.take().or_else(|| self.lost_end(from, &frames));
        if let Some(void) = self.lost.clone() {
            frames.retain(|frame| frame.offset < void.start);
            self.at = void.start;
            self.drop_plan();
        }
        if let Some(place) = frame::drop_from(&mut frames, self.until) {
            self.at = place.offset;
            self.stopped_at = Some(place);
        }
        Ok(frames)
    }

    /// The rest of a chunk that ends where a frame was given up on, if the stream has just passed one. No void marks such a
    /// loss, and a disk that returns may yet fill it. `frames` are all that the stream has found since `from`.
    fn lost_end(&self, from: Offset, frames: &[Frame]) -> Option<Range<Offset>> {
        let source = self.locator.source();
        let passed = self.stops_at.within(from..self.at);
        let mut starts = passed.ranges().iter().map(|range| range.start);
        let lost = starts.find(|start| !frames.iter().any(|frame| frame.offset == *start))?;
        Some(lost..source.chunk_end(lost))
    }

    async fn make_plan(&mut self) -> Result<(), Error> {
        let mut plan = self.locator.next(self.at, self.until).await?;
        if let Some(place) = self.resumes_at.filter(|place| (self.at..plan.end).contains(place)) {
            self.lost = Box::pin(self.locator.source().lost_end_around(place)).await?;
        }
        if plan.follows_cut && self.lost.is_none() {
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

    /// The loss that the stream is to stop at in this void. Of a long loss's several voids, only the first has an amendment.
    fn loss_in(&self, void: &Range<Offset>) -> Option<Range<Offset>> {
        let source = self.locator.source();
        if !self.resumes_at.is_some_and(|place| void.contains(&place)) {
            return Some(void.clone()).filter(|_| !self.stops_at.within(void.clone()).is_empty());
        }
        let given_up = source.given_up.within(source.chunk_start(void.start)..void.end);
        given_up.ranges().last().map(|last| last.start.min(void.start)..void.end)
    }

    /// Decodes a piece into `frames`. Returns false if its bytes were damaged or too few.
    fn decode(&mut self, Piece { extent, bytes, .. }: &Piece, frames: &mut Vec<Frame>) -> bool {
        let (handle, start) = (extent.replicas.handle, extent.replicas.start);
        let continued = mem::take(&mut self.decoder).filter(|decoder| decoder.handle() == handle);
        let decoder =
            self.decoder.insert(continued.unwrap_or_else(|| FrameDecoder::new(handle, start, extent.from)));
        let is_whole = bytes.len() == (extent.to - extent.from) as usize;
        let verified = decoder.decode(bytes, frames).is_ok();
        self.at = decoder.offset();
        self.lease = handle.lease.version;
        let (is_padded, is_mid_frame) = (decoder.is_padded(), decoder.is_mid_frame());
        for void in decoder.take_voids() {
            if let Some(lost) = &mut self.lost {
                lost.end = if lost.end == void.start { void.end } else { lost.end };
                continue;
            }
            self.lost = self.loss_in(&void);
            if self.lost.is_some() {
                continue;
            }
            if void.start < self.until && self.until < void.end {
                self.void_at_end = Some(void.clone());
            }
            self.locator.handle_void(void);
        }
        // A void that ends its lease may have been followed by frames that left no trace.
        let chunk_end = self.locator.source().chunk_end(start);
        let is_last = |void: &&mut Range<Offset>| {
            extent.ending == ExtentEnd::EndOfChunk && void.end == start + u64::from(extent.to)
        };
        self.lost.as_mut().filter(is_last).into_iter().for_each(|void| void.end = chunk_end);
        if is_padded {
            self.chunks.handle_pad(handle);
            return true;
        }
        verified && is_whole && (extent.ending == ExtentEnd::Unaligned || !is_mid_frame)
    }
}

impl SourceFile {
    /// The loss that `place` may be within: its chunk's frames end before it, and no record follows the last loss.
    ///
    /// An error gives the start of a chunk as the end of a loss, so that counts only for a cursor from before the loss.
    async fn lost_end_around(&self, place: Offset) -> Result<Option<Range<Offset>>, Error> {
        let given_up = self.given_up.within(Offset(0)..place);
        let counts = |loss: &Offset| self.chunk_start(place) < place || self.newly_given_up.contains(*loss);
        let Some(loss) = given_up.ranges().last().map(|last| last.start).filter(counts) else {
            return Ok(None);
        };
        let index = self.chunk_size.index_of(place);
        let layout = self.locate(index, 1).await?;
        let has_place = |Chunk { handle, digest, .. }: &Chunk| {
            let needed_bytes = if digest.padded { HEADER_BYTES as u32 } else { 1 };
            handle.index == index && self.chunk_size.position_of(place) + needed_bytes <= digest.length
        };
        let lease = layout.concurrent.iter().find(|lease| lease.chunks.contains(&index));
        let is_beyond = layout.chunks.iter().any(has_place)
            || lease.is_some_and(|lease| loss < self.chunk_size.start_of(lease.chunks.start))
            || self.chunk_before(place + 1).await?.is_some_and(|(chunk, _)| loss < chunk)
            || self.has_record_in(loss..self.chunk_end(place)).await?;
        Ok((!is_beyond).then(|| loss..self.chunk_end(place)))
    }

    /// A trimmed record counts. It is boxed since a stream calls it.
    fn has_record_in(&self, offsets: Range<Offset>) -> BoxFuture<'_, Result<bool, Error>> {
        Box::pin(async move {
            let mut stream = LeaseStream::new(self, ReadMode::Snapshot, offsets.start, offsets.end);
            loop {
                match stream.next().await {
                    // A give-up writes a pad where its replica ended, which may be short of where the lease did.
                    Ok(Some(stretch))
                        if stretch.frames.iter().all(|frame| frame.header.kind == Kind::Pad) => {}
                    Ok(Some(_)) | Err(Error::Trimmed { .. }) => return Ok(true),
                    Ok(None) => return Ok(false),
                    Err(error) => return Err(error),
                }
            }
        })
    }
}
