//! Scanning a file that may be wide: running a [`LeaseStream`] at the head, or in each concurrent lease, as [`Merge`] decides.

use std::collections::VecDeque;
use std::future::pending;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use protocol::{ConcurrentLease, Offset, Version};

use super::frame::{self, Frame};
use super::judged::{FrameSource, RecordBatch};
use super::lease_stream::{LeaseStream, StreamOptions, Stretch};
use super::lease_watch::LeaseWatch;
use super::locate::{Locator, Scope};
use super::merge::{Merge, Order};
use super::position::{LeasePosition, Place, Position};
use super::read_ahead::ReadAhead;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

/// Some frames of one lease. There may be none, if only the position has moved.
#[derive(Default)]
pub struct FrameBatch {
    pub frames: Vec<Frame>,
    pub lease: Version,
    /// The same lease, if the reader keeps a position in it apart from its head.
    pub concurrent: Option<Version>,
}

type Scanned = Result<Option<Stretch>, Error>;

struct LeaseScan {
    version: Version,
    stream: Box<LeaseStream>,
}

pub struct FileScanner {
    source: SourceFile,
    merge: Merge,
    /// The stream of exclusive leases. There is none while a concurrent lease is being read.
    head: Option<LeaseStream>,
    /// The scans of concurrent leases that aren't running, starting with the one that ran last.
    idle: VecDeque<LeaseScan>,
    running: FuturesUnordered<BoxFuture<'static, (LeaseScan, Scanned)>>,
    /// The wait for the next concurrent leases, while leases are read side by side.
    discovery: Option<BoxFuture<'static, Vec<ConcurrentLease>>>,
    watch: Option<LeaseWatch>,
    read_ahead: ReadAhead,
}

impl FileScanner {
    pub fn new(source: &SourceFile, order: Order, from: Position, to: Option<Position>) -> Self {
        let mut scanner = Self {
            source: source.clone(),
            merge: Merge::new(order, source.chunk_size, from.clone(), to),
            head: None,
            idle: VecDeque::new(),
            running: FuturesUnordered::new(),
            discovery: None,
            watch: None,
            read_ahead: ReadAhead::default(),
        };
        from.leases.iter().for_each(|lease| scanner.add_scan(lease));
        scanner
    }
}

impl FrameSource for FileScanner {
    fn progress(&self) -> RecordBatch {
        RecordBatch::empty(self.position().clone())
    }

    async fn next(&mut self) -> Result<Option<FrameBatch>, Error> {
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
}

impl FileScanner {
    fn position(&self) -> &Position {
        self.merge.position()
    }

    fn lease_count(&self) -> usize {
        self.idle.len() + self.running.len()
    }

    /// Reads on at the head. `None` at the end of the read, or at a concurrent lease.
    async fn scan_head(&mut self) -> Result<Option<FrameBatch>, Error> {
        if self.head.is_none() {
            self.merge.handle_upcoming(Vec::new());
            self.discovery = None;
            self.watch = None;
            self.read_ahead.set_scans(1);
            self.head =
                Some(self.stream(Scope::Exclusive, self.position().head, self.merge.to().head.offset));
        }
        let head = self.head.as_mut().expect("it was just made");
        let scanned = head.next().await;
        let stretch = pass_trim(scanned, head)?;
        self.merge.handle_first_version(head.locator().first_version());
        self.merge.handle_head_version(head.locator().history().map(|history| history.version));
        Ok(stretch.map(|stretch| self.advance(None, stretch)))
    }

    /// Enters the concurrent lease at which the head has stopped. False if it stopped because the read is over.
    fn leave_head(&mut self) -> Result<bool, Error> {
        let head = self.head.as_ref().expect("it has just stopped");
        let upcoming = head.locator().concurrent();
        if !upcoming.first().is_some_and(|next| self.merge.may_leave_head(head.at(), next)) {
            return Ok(false);
        }
        self.merge.handle_upcoming(upcoming.to_vec());
        self.head = None;
        self.enter_next().map(|()| true)
    }

    fn enter_next(&mut self) -> Result<(), Error> {
        if let Some(lease) = self.merge.enter_next()? {
            self.add_scan(&lease);
        }
        Ok(())
    }

    fn add_scan(&mut self, lease: &LeasePosition) {
        if self.merge.order() == Order::SideBySide {
            self.watch.get_or_insert_with(|| LeaseWatch::start(&self.source));
        }
        let stream =
            Box::new(self.stream(Scope::Lease(lease.version), lease.next, self.merge.to().end_in(lease)));
        self.idle.push_back(LeaseScan { version: lease.version, stream });
    }

    fn stream(&self, scope: Scope, from: Place, until: Offset) -> LeaseStream {
        let mode = if self.merge.order() == Order::Bounded { ReadMode::Snapshot } else { ReadMode::Follow };
        let mut locator = Locator::new(self.source.clone(), mode).for_delivery(from).scoped(
            scope,
            self.position().history(),
            self.watch.clone(),
        );
        locator.handle_first_version(self.merge.first_version());
        let options = StreamOptions {
            read_ahead: self.read_ahead.clone(),
            stops_at: self.source.given_up.within(from.offset..until),
            resumes_at: Some(from.offset).filter(|_| !self.source.given_up.is_empty()),
        };
        LeaseStream::with_options(locator, self.source.boundary_at_or_before(from)..until, options)
    }

    /// Waits for any concurrent lease to give frames or end. `None` if more leases were found first.
    async fn scan_leases(&mut self) -> Result<Option<FrameBatch>, Error> {
        while self.merge.may_enter_next() {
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
                self.merge.handle_upcoming(leases);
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
        let is_side_by_side = self.merge.order() == Order::SideBySide;
        self.read_ahead.set_scans(if is_side_by_side { self.lease_count() } else { 1 });
        while (is_side_by_side || self.running.is_empty())
            && let Some(mut scan) = self.idle.pop_front()
        {
            scan.stream.handle_first_version(self.merge.first_version());
            self.running.push(Box::pin(async move {
                let scanned = scan.stream.next().await;
                (scan, scanned)
            }));
        }
    }

    fn start_discovery(&mut self) {
        if let Some(watch) = &self.watch
            && self.discovery.is_none()
            && self.merge.lacks_upcoming()
        {
            let head = self.position().head.offset;
            self.discovery = Some(watch.clone().await_leases_from(self.source.clone(), head).boxed());
        }
    }

    fn handle_scanned(&mut self, mut scan: LeaseScan, scanned: Scanned) -> Result<FrameBatch, Error> {
        self.merge.handle_first_version(scan.stream.locator().first_version());
        let version = scan.version;
        let scanned = pass_trim(scanned, &mut scan.stream);
        let Some(scanned) = scanned.transpose() else {
            self.merge.handle_stream_end(version);
            return Ok(FrameBatch::default());
        };
        self.idle.push_front(scan);
        Ok(self.advance(Some(version), scanned?))
    }

    fn advance(&mut self, concurrent: Option<Version>, stretch: Stretch) -> FrameBatch {
        let Stretch { mut frames, lease, end, .. } = stretch;
        // Frames before the reader's start are scanned only to find where the next one starts.
        let wanted_from = self.merge.advance(concurrent, end);
        frame::drop_below(&mut frames, wanted_from);
        FrameBatch { frames, lease, concurrent }
    }
}

/// Names a trim and goes on after it, if the read allows gaps.
fn pass_trim(scanned: Scanned, stream: &mut LeaseStream) -> Scanned {
    match scanned {
        Err(Error::Trimmed { start }) => {
            stream.locator().source().gaps.pass(super::Gap::Trimmed(stream.at()..start))?;
            stream.skip_to(start);
            Ok(Some(stream.empty_stretch()))
        }
        scanned => scanned,
    }
}
