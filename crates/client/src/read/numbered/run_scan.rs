//! Scanning a file in the order of its numbers: running a stream in each lease, and taking from them as the runs say (T9).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use protocol::messages::numbers::{AwaitRuns, ChunkOrdinal, LiveLease, Run, RunPage};
use protocol::{Offset, RecordNumber, Version};
use runtime::Instant;

use super::counted_stream::{CountedStream, Filled};
use super::runs::{Next, Runs, Tolerance};
use crate::Error;
use crate::read::file_scan::FrameBatch;
use crate::read::judged::{FrameSource, RecordBatch};
use crate::read::read_ahead::ReadAhead;
use crate::read::seal_wait::{SealWait, SealWatch};
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

/// Yields every stored copy of each record, with its number.
pub struct RunScanner {
    source: SourceFile,
    follows: bool,
    tolerance: Tolerance,
    /// The numbers that are still wanted.
    wanted: Range<RecordNumber>,
    /// Those among them that are passed unread. Each range begins where a run does.
    skipped: Vec<Range<RecordNumber>>,
    /// The read doesn't follow, and `wanted` has been cut at the file's end.
    has_found_end: bool,
    runs: Option<Runs>,
    /// How far the live lease has been read, as a run that has no end.
    live: Option<Run>,
    /// The last live lease that has been read to its end.
    ended_live: Version,
    /// The newest lease that it has begun to read.
    newest_lease: Version,
    /// The stream of each concurrent lease, and under `None` that of the exclusive ones.
    streams: BTreeMap<Option<Version>, CountedStream>,
    read_ahead: ReadAhead,
    /// When a new stream first lacked the next record.
    missing_since: Option<Instant>,
    seal_wait: Option<Arc<SealWait>>,
}

impl RunScanner {
    pub fn new(
        source: &SourceFile,
        wanted: Range<RecordNumber>,
        follows: bool,
        tolerance: Tolerance,
    ) -> Self {
        Self {
            source: source.clone(),
            follows,
            tolerance,
            wanted,
            skipped: Vec::new(),
            has_found_end: false,
            runs: None,
            live: None,
            ended_live: Version(0),
            newest_lease: Version(0),
            streams: BTreeMap::new(),
            read_ahead: ReadAhead::default(),
            missing_since: None,
            seal_wait: None,
        }
    }
}

impl FrameSource for RunScanner {
    fn progress(&self) -> RecordBatch {
        let (next_number, newest_lease) = (Some(self.wanted.start), Some(self.newest_lease));
        RecordBatch { next_number, newest_lease, ..RecordBatch::empty(super::numbered_position()) }
    }

    /// There are no frames if only the number has moved.
    async fn next(&mut self) -> Result<Option<FrameBatch>, Error> {
        while !self.wanted.is_empty() {
            match self.step().await {
                Ok(None) => {}
                Ok(batch) => return Ok(batch),
                // Whether the trim took a number that is wanted is for the catalog to say.
                Err(Error::Trimmed { .. }) => {
                    self.end_live();
                    self.streams.clear();
                    self.handle_missing().await?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

impl RunScanner {
    pub fn skipping(self, numbers: &[Range<RecordNumber>]) -> Self {
        Self { skipped: numbers.to_vec(), ..self }
    }

    pub fn reading_ahead(self, reads_ahead: bool) -> Self {
        if reads_ahead { self } else { Self { read_ahead: ReadAhead::off(), ..self } }
    }

    async fn step(&mut self) -> Result<Option<FrameBatch>, Error> {
        let skipped = self.skipped.get(self.skipped.partition_point(|it| it.end <= self.wanted.start));
        let next = match &mut self.runs {
            _ if let Some(skipped) = skipped.filter(|it| it.start <= self.wanted.start) => {
                Next::SkipTo(skipped.end)
            }
            Some(runs) => runs.next_past_gap(self.wanted.start, self.tolerance, &self.source.gaps)?,
            None => Next::AnotherPage,
        };
        match next {
            Next::Run(run) => return self.read(run, false).await,
            Next::SkipTo(number) => {
                self.wanted.start = number.min(self.wanted.end);
                self.streams.clear();
                return Ok(Some(FrameBatch::default()));
            }
            Next::AnotherPage => {
                let page = self.source.list_runs(self.wanted.clone()).await?;
                self.handle_page(page).await?;
            }
            _ if !self.follows && !self.has_found_end => {
                self.wanted.end = self.wanted.end.min(self.source.end_number().await?);
                self.has_found_end = true;
            }
            Next::Live { lease: LiveLease { lease, next, .. }, first } => {
                runtime::cover("a reader numbers records from their lease's base");
                let run = *self.live.get_or_insert(Run { first, count: u32::MAX, lease, start: next });
                return self.read_live(run).await;
            }
            Next::Unnumbered => self.await_runs().await?,
        }
        Ok(None)
    }

    async fn handle_page(&mut self, mut page: RunPage) -> Result<(), Error> {
        let has_trimmed_numbers = self.wanted.start < page.numbers.trimmed_below;
        let start = if has_trimmed_numbers {
            self.source.locate(Default::default(), 1).await?.start
        } else {
            Offset(0)
        };
        page.live.take_if(|live| live.lease <= self.ended_live);
        if page.numbers.next < self.wanted.start {
            // The live lease will be counted again from a record that its stream has passed.
            self.streams.retain(|_, _| page.live.is_none());
        }
        self.runs = Some(Runs::new(page, start));
        self.live = None;
        Ok(())
    }

    async fn await_runs(&mut self) -> Result<(), Error> {
        let request = AwaitRuns(self.source.runs_request(self.wanted.clone()), self.ended_live);
        let page = self.source.call(&request).await?;
        self.source.check_cluster(page.cluster)?;
        let is_held_up = page.skipped.is_some() && page.numbers.next <= self.wanted.start;
        let offset = if is_held_up { self.source.skipped_offset().await? } else { None };
        let earlier = self.seal_wait.take();
        if let Some(offset) = offset {
            if !self.follows {
                return Err(Error::Unsealed { offset });
            }
            self.seal_wait =
                earlier.or_else(|| Some(self.source.seal_waits.begin(Error::Unsealed { offset })));
        }
        self.handle_page(page).await?;
        Ok(())
    }

    /// A stream would wait for ever at a lease that can't be sealed, though the catalog may leap over that lease.
    async fn read_live(&mut self, run: Run) -> Result<Option<FrameBatch>, Error> {
        self.seal_wait = None;
        let mut seals = SealWatch::new(self.source.seal_waits.clone());
        let reopened = self.source.marking.reopened().next().map(|_| self.source.clone());
        let settled = until_settled(reopened, self.wanted.clone(), run.lease);
        tokio::select! {
            biased;
            read = self.read(run, true) => return read,
            () = settled => {}
            _ = seals.next_wait() => {}
        }
        self.end_live();
        self.streams.clear();
        Ok(None)
    }

    fn end_live(&mut self) {
        if let Some((live, runs)) = self.live.take().zip(self.runs.as_mut()) {
            self.ended_live = live.lease;
            runs.handle_live_end();
        }
    }

    /// Takes one step towards the wanted records of a run.
    async fn read(&mut self, mut run: Run, is_live: bool) -> Result<Option<FrameBatch>, Error> {
        self.newest_lease = self.newest_lease.max(run.lease);
        // Nobody knows where a live lease's chunks end, so it is counted from the last record that the catalog has numbered.
        if !is_live {
            run = advanced(run, (self.wanted.start.0 - run.first.0) as u32);
        }
        let Some(key) = self.seek(run).await? else { return Ok(None) };
        let stream = self.streams.get_mut(&key).expect("it has been opened");
        if is_live && stream.next() == ChunkOrdinal::start_of(run.start.chunk + 1) {
            run.start = stream.next();
        }
        let has_record = !stream.is_empty() && stream.next() == run.start;
        if is_live && !(has_record && stream.has_committed_records_of(run.lease)) {
            self.end_live();
            return Ok(None);
        }
        if !has_record {
            self.streams.remove(&key);
            return self.handle_missing().await.map(|()| None);
        }
        let is_wanted = run.first == self.wanted.start;
        let end = if is_wanted { self.wanted.end } else { self.wanted.start };
        let (mut batch, ordinals) = stream.take((end.0 - run.first.0).min(run.count.into()));
        let mut number = run.first;
        for frame in &mut batch.frames {
            frame.number = Some(number);
            number = number + u64::from(frame.len());
        }
        self.live = is_live.then(|| Run { count: u32::MAX, ..advanced(run, ordinals.len() as u32) });
        self.wanted.start = self.wanted.start.max(number);
        self.missing_since = None;
        Ok(is_wanted.then_some(batch))
    }

    /// Has a stream buffer the run's first record, or failing that whatever follows it, and returns the stream's key. `None`
    /// if the run has to be worked out again first.
    async fn seek(&mut self, run: Run) -> Result<Option<Option<Version>>, Error> {
        let mut key = Some(run.lease).filter(|lease| self.streams.contains_key(&Some(*lease)));
        let mut is_new = false;
        loop {
            let is_stuck = match self.streams.get_mut(&key) {
                None => true,
                Some(stream) if stream.next() > run.start && (stream.is_empty() || self.live.is_none()) => {
                    true
                }
                Some(stream) if stream.is_empty() => match stream.fill().await? {
                    Filled::PastVoid => {
                        runtime::cover("a numbered reader lists the runs again at a void");
                        self.runs = None;
                        return Ok(None);
                    }
                    filled => filled == Filled::End,
                },
                Some(stream) if stream.next() < run.start => {
                    let is_in_chunk = stream.next().chunk == run.start.chunk;
                    stream.take(if is_in_chunk {
                        (run.start.ordinal - stream.next().ordinal).into()
                    } else {
                        u64::MAX
                    });
                    false
                }
                Some(_) => return Ok(Some(key)),
            };
            if is_stuck && is_new {
                return Ok(Some(key));
            }
            if is_stuck {
                key = self.open_stream(run).await?;
                if self.live.is_some_and(|live| live != run) {
                    return Ok(None);
                }
                is_new = true;
            }
        }
    }

    async fn open_stream(&mut self, run: Run) -> Result<Option<Version>, Error> {
        let mode = if self.follows { ReadMode::Follow } else { ReadMode::Snapshot };
        let is_live = self.live.is_some();
        let skipped = (self.wanted.start.0 - run.first.0).min((u32::MAX - run.start.ordinal).into());
        let start = advanced(run, skipped as u32).start;
        let count = Some(self.wanted.end.0 - self.wanted.start.0).filter(|count| *count <= run.count.into());
        let opening = CountedStream::open(
            &self.source,
            mode,
            self.read_ahead.clone(),
            run.lease,
            start,
            count.unwrap_or(u64::MAX),
        );
        let stream = Box::pin(opening).await?;
        if is_live {
            self.live = Some(advanced(run, stream.next().ordinal.saturating_sub(run.start.ordinal)));
        }
        let key = stream.concurrent().map(|lease| lease.version);
        // The leases that precede this one have been read to their ends (T3).
        let overlaps = |other: Version| {
            stream.concurrent().is_some_and(|it| other > it.version || !it.is_preceded_by(other))
        };
        self.streams.retain(|other, _| other.is_some_and(overlaps));
        self.streams.insert(key, stream);
        self.read_ahead.set_scans(self.streams.len());
        Ok(key)
    }

    /// The next record isn't where the runs said. They are listed again, since a trim or an operator may have changed them.
    async fn handle_missing(&mut self) -> Result<(), Error> {
        self.runs = None;
        let Some(since) = self.missing_since.replace(self.missing_since.unwrap_or_else(runtime::now)) else {
            return Ok(());
        };
        if !self.follows && since.elapsed() >= self.source.give_up_after {
            self.missing_since = None;
            let number = self.wanted.start;
            return Err(Error::Unavailable(format!(
                "no replica has record number {number}; see `tallyfs status`"
            )));
        }
        runtime::sleep(self.source.client.config().backoff_max).await;
        Ok(())
    }
}

/// Returns once a live lease is settled, if its file has been `reopened`. Records that were put back get their numbers then
/// (T5), while the lease's stream would go on waiting for the next append.
async fn until_settled(reopened: Option<SourceFile>, wanted: Range<RecordNumber>, lease: Version) {
    let Some(source) = reopened else { return std::future::pending().await };
    loop {
        runtime::sleep(protocol::messages::LONG_POLL).await;
        let page = source.list_runs(wanted.clone()).await;
        if page.is_ok_and(|page| page.live.is_none_or(|live| live.lease != lease)) {
            return;
        }
    }
}

/// The run without its first `count` records.
fn advanced(run: Run, count: u32) -> Run {
    let start = ChunkOrdinal { ordinal: run.start.ordinal + count, ..run.start };
    Run { first: run.first + u64::from(count), count: run.count - count, start, ..run }
}
