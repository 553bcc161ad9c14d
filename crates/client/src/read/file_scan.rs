//! Scanning a file that may be wide, in an order that keeps each writer's (W3, W5, W7).
//!
//! The *head* goes through the file in offset order, and reads exclusive leases itself. It steps over the range of a
//! concurrent lease, and leaves a [`FrameScanner`] there to read it. A follower runs those side by side, and its head
//! moves on while every unfinished lease overlaps the next one. Any other reader runs one at a time.

use std::collections::VecDeque;
use std::future::pending;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::{ConcurrentLease, Offset, Version};

use super::cursor::not_a_cursor;
use super::decode::Frame;
use super::lease_watch::LeaseWatch;
use super::locate::{Locator, Scope};
use super::plan::Finality;
use super::position::{LeasePosition, Place, Position};
use super::read_ahead::ReadAhead;
use super::scan::FrameScanner;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::{Error, ReadOptions};

/// How a [`FileScanner`] goes through concurrent leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// One at a time, each to its seal or its commit mark, and none that is granted after the read began (W5).
    Bounded,
    /// One at a time, each to its seal (W7).
    Offsets,
    /// All at once, except that each waits for those that precede it (W3).
    SideBySide,
}

impl Order {
    pub fn of(options: &ReadOptions) -> Self {
        match (options.follow, options.offset_order) {
            (false, _) => Self::Bounded,
            (true, true) => Self::Offsets,
            (true, false) => Self::SideBySide,
        }
    }
}

/// Some frames of one lease. There may be none, if only the position has moved.
pub struct FrameBatch {
    pub frames: Vec<Frame>,
    /// The concurrent lease that they are from, or `None` for the head.
    pub lease: Option<Version>,
    pub finality: Finality,
    /// Their lease, concurrent or not, has no frame below this.
    pub lease_floor: Offset,
}

type Scanned = Result<Option<Vec<Frame>>, Error>;

struct LeaseScan {
    version: Version,
    scanner: Box<FrameScanner>,
}

pub struct FileScanner {
    source: SourceFile,
    order: Order,
    /// Every frame that this has passed has been returned, or was before the start.
    position: Position,
    /// Only what this has passed is wanted.
    to: Position,
    /// The file's version when the read began, which stands for W5's list. It is known before any commit mark is.
    first_version: Option<Version>,
    /// The reader wants whatever is left below this offset, so until it has had a frame, a trim there is no error.
    pub may_skip_below: Offset,
    has_passed_void: bool,
    holes_end: Offset,
    /// The start of the last concurrent lease that was entered. No later lease has a frame below it.
    entered_at: Offset,
    /// The scan of exclusive leases. There is none while a concurrent lease is being read.
    head: Option<FrameScanner>,
    /// The scans of concurrent leases that aren't running, starting with the one that ran last.
    idle: VecDeque<LeaseScan>,
    running: FuturesUnordered<BoxFuture<'static, (LeaseScan, Scanned)>>,
    /// The next concurrent leases at or above the head, with none left out.
    upcoming: VecDeque<ConcurrentLease>,
    /// The wait for `upcoming` to be filled, while leases are read side by side.
    discovery: Option<BoxFuture<'static, Vec<ConcurrentLease>>>,
    watch: Option<LeaseWatch>,
    read_ahead: ReadAhead,
}

impl FileScanner {
    pub fn new(source: &SourceFile, order: Order, from: Position, to: Option<Position>) -> Self {
        let mut scanner = Self {
            source: source.clone(),
            order,
            position: from.clone(),
            to: to.unwrap_or(Position::before(Offset(u64::MAX))),
            first_version: None,
            may_skip_below: Offset(0),
            has_passed_void: false,
            holes_end: Offset(0),
            entered_at: Offset(0),
            head: None,
            idle: VecDeque::new(),
            running: FuturesUnordered::new(),
            upcoming: VecDeque::new(),
            discovery: None,
            watch: None,
            read_ahead: ReadAhead::default(),
        };
        from.leases.iter().for_each(|lease| scanner.add_scan(lease));
        scanner
    }

    /// A scan that goes on from where this one is, and knows what it has passed.
    pub fn continued(&self, order: Order, to: Option<Position>) -> Self {
        let Self { may_skip_below, has_passed_void, holes_end, .. } = *self;
        Self {
            may_skip_below,
            has_passed_void,
            holes_end,
            ..Self::new(&self.source, order, self.position.clone(), to)
        }
    }

    pub fn position(&self) -> &Position {
        &self.position
    }

    /// Whether it has passed a frame that an operator gave up on, in any lease.
    pub fn has_passed_void(&self) -> bool {
        self.has_passed_void
    }

    /// The end of the highest stretch that it has found to be void, trimmed or lost.
    pub fn holes_end(&self) -> Offset {
        self.holes_end
    }

    pub fn follows(&self) -> bool {
        self.order != Order::Bounded
    }

    /// The earlier leases that overlap `lease`, which the last batch was from.
    pub fn overlaps_of(&self, lease: Option<Version>) -> &[Version] {
        let described = self.idle.front().map_or(&[][..], |scan| scan.scanner.locator.concurrent());
        described.iter().find(|it| Some(it.version) == lease).map_or(&[], |it| &it.overlaps)
    }

    /// The next frames. `None` is the end. After an error, it can be asked again.
    pub async fn next(&mut self) -> Result<Option<FrameBatch>, Error> {
        loop {
            let batch = if self.lease_count() > 0 {
                self.scan_leases().await?
            } else {
                match self.scan_head().await? {
                    None if !self.leave_head()? => return Ok(None),
                    batch => batch,
                }
            };
            if batch.is_some() {
                return Ok(batch);
            }
        }
    }

    fn lease_count(&self) -> usize {
        self.idle.len() + self.running.len()
    }

    /// Reads on at the head. `None` at the end of the read, or at a concurrent lease.
    async fn scan_head(&mut self) -> Result<Option<FrameBatch>, Error> {
        if self.head.is_none() {
            self.upcoming.clear();
            self.discovery = None;
            self.watch = None;
            self.head = Some(self.scanner(Scope::Exclusive, self.position.head, self.to.head.offset));
        }
        let head = self.head.as_mut().expect("it was just made");
        let scanned = head.next().await;
        self.has_passed_void |= head.has_passed_void;
        let frames = skip_trim(scanned, head, self.may_skip_below)?;
        self.first_version = head.locator.first_version;
        self.position.version = head.locator.history.map(|history| history.version);
        self.holes_end = self.holes_end.max(head.locator.gone.end());
        let (at, finality, lease_floor) = (head.at(), head.finality(), head.lease_floor);
        Ok(frames.map(|frames| self.advance(at, FrameBatch { frames, lease: None, finality, lease_floor })))
    }

    /// Enters the concurrent lease at which the head has stopped. False if it stopped because the read is over.
    fn leave_head(&mut self) -> Result<bool, Error> {
        let head = self.head.as_ref().expect("it has just stopped");
        let Some(next) = head.locator.concurrent().first() else { return Ok(false) };
        let is_too_new = self.order == Order::Bounded && Some(next.version) > self.first_version;
        let is_reached = self.source.chunk_size.start_of(next.chunks.start) <= head.at();
        if is_too_new || !is_reached || self.position.head.offset >= self.to.head.offset {
            return Ok(false);
        }
        self.upcoming = head.locator.concurrent().iter().cloned().collect();
        self.head = None;
        self.enter_next().map(|()| true)
    }

    /// Whether the next lease may be begun beside those that are being read (W3).
    ///
    /// If so, no exclusive lease lies in between, since all of them would precede whatever follows it.
    fn may_enter_next(&self) -> bool {
        let Some(next) = self.upcoming.front() else { return false };
        self.order == Order::SideBySide
            && self.source.chunk_size.start_of(next.chunks.start) < self.to.head.offset
            && !self.position.leases.iter().any(|unfinished| next.is_preceded_by(unfinished.version))
    }

    fn enter_next(&mut self) -> Result<(), Error> {
        let ConcurrentLease { version, chunks, .. } = self.upcoming.pop_front().expect("there is a next");
        let start = Place::boundary(self.source.chunk_size.start_of(chunks.start));
        let next = if start.offset < self.position.head.offset { self.position.head } else { start };
        let lease = LeasePosition { version, next, end: self.source.chunk_size.start_of(chunks.end) };
        // Only a forged cursor has a position in a lease that is yet to come.
        if self.position.leases.iter().any(|entered| entered.version >= version) {
            self.upcoming.clear();
            return Err(not_a_cursor());
        }
        self.entered_at = start.offset;
        if !lease.is_finished() {
            self.position.enter(lease);
            self.add_scan(&lease);
        }
        Ok(())
    }

    fn add_scan(&mut self, lease: &LeasePosition) {
        if self.order == Order::SideBySide {
            self.watch.get_or_insert_with(|| LeaseWatch::start(&self.source));
        }
        let mut scanner =
            Box::new(self.scanner(Scope::Lease(lease.version), lease.next, self.to.end_in(lease)));
        scanner.read_ahead = self.read_ahead.clone();
        self.idle.push_back(LeaseScan { version: lease.version, scanner });
    }

    fn scanner(&self, scope: Scope, from: Place, until: Offset) -> FrameScanner {
        let mode = if self.follows() { ReadMode::Follow } else { ReadMode::Snapshot };
        let mut locator = Locator::new(self.source.clone(), mode);
        locator.scope = scope;
        locator.lease_watch = self.watch.clone();
        locator.first_version = self.first_version;
        locator.history = self.position.history();
        let mut scanner = FrameScanner::with_locator(locator, self.source.boundary_at_or_before(from), until);
        scanner.lease_floor = self.entered_at;
        scanner.stops_at = self.source.given_up.within(from.offset..until);
        scanner
    }

    /// Waits for any concurrent lease to give frames or end. `None` if more leases were found first.
    async fn scan_leases(&mut self) -> Result<Option<FrameBatch>, Error> {
        while self.may_enter_next() {
            runtime::cover("a follower reads leases side by side");
            self.enter_next()?;
        }
        self.run_idle_scans();
        self.start_discovery();
        let discovery = self.discovery.as_mut();
        let found = async { if let Some(discovery) = discovery { discovery.await } else { pending().await } };
        tokio::select! {
            biased;
            leases = found => {
                self.upcoming = leases.into();
                self.discovery = None;
                Ok(None)
            }
            finished = self.running.next() => {
                let (scan, scanned) = finished.expect("a scan is running");
                self.handle_scanned(scan, scanned).map(Some)
            }
        }
    }

    /// A scan that has just given frames runs again behind the others that are ready, so each gets its turn.
    fn run_idle_scans(&mut self) {
        let is_side_by_side = self.order == Order::SideBySide;
        self.read_ahead.set_scans(if is_side_by_side { self.lease_count() } else { 1 });
        while (is_side_by_side || self.running.is_empty())
            && let Some(mut scan) = self.idle.pop_front()
        {
            scan.scanner.locator.first_version = self.first_version;
            self.running.push(Box::pin(async move {
                let scanned = scan.scanner.next().await;
                (scan, scanned)
            }));
        }
    }

    fn start_discovery(&mut self) {
        let head = self.position.head.offset;
        if let Some(watch) = &self.watch
            && self.upcoming.is_empty()
            && self.discovery.is_none()
            && head < self.to.head.offset
        {
            self.discovery = Some(watch.clone().await_leases_from(self.source.clone(), head).boxed());
        }
    }

    fn handle_scanned(&mut self, mut scan: LeaseScan, scanned: Scanned) -> Result<FrameBatch, Error> {
        self.first_version = self.first_version.or(scan.scanner.locator.first_version);
        self.has_passed_void |= scan.scanner.has_passed_void;
        let (version, finality) = (scan.version, scan.scanner.finality());
        let scanned = skip_trim(scanned, &mut scan.scanner, self.may_skip_below);
        self.holes_end = self.holes_end.max(scan.scanner.locator.gone.end());
        let lease_floor = scan.scanner.lease_floor;
        let Some(scanned) = scanned.transpose() else {
            // A lease that was read only to a commit mark, or to the reader's bound, keeps its position (W4).
            self.position.leases.retain(|lease| lease.version != version || !lease.is_finished());
            return Ok(FrameBatch {
                frames: Vec::new(),
                lease: None,
                finality: Finality::Final,
                lease_floor,
            });
        };
        let at = scan.scanner.at();
        self.idle.push_front(scan);
        Ok(self.advance(at, FrameBatch { frames: scanned?, lease: Some(version), finality, lease_floor }))
    }

    fn advance(&mut self, at: Offset, mut batch: FrameBatch) -> FrameBatch {
        let frames = &mut batch.frames;
        if !frames.is_empty() {
            self.may_skip_below = Offset(0);
        }
        let place = self.position.place_mut(batch.lease);
        // Frames before the reader's start are scanned only to find where the next one starts.
        frames.drain(..frames.partition_point(|frame| frame.offset < place.offset));
        if at >= place.offset {
            *place = Place::boundary(at);
        }
        batch
    }
}

fn skip_trim(scanned: Scanned, scanner: &mut FrameScanner, may_skip_below: Offset) -> Scanned {
    match scanned {
        Err(Error::Trimmed { start }) if scanner.at() < may_skip_below => {
            scanner.skip_to(start.min(may_skip_below));
            Ok(Some(Vec::new()))
        }
        scanned => scanned,
    }
}
