//! Asking the catalog about a file's numbers.

use std::ops::Range;

use protocol::level::Added;
use protocol::messages::data::CommitMark;
use protocol::messages::layout::{LayoutTail, ListLeases, UnsealedLease};
use protocol::messages::numbers::{
    AwaitNumbered, ChunkOrdinal, FileNumbers, FindNumber, Leap, ListRuns, RUNS_PER_PAGE_MAX, RunPage,
};
use protocol::{Offset, RecordNumber, Version};

use crate::Error;
use crate::read::locate::Locator;
use crate::read::source_file::SourceFile;
use crate::read::visibility::ReadMode;

impl SourceFile {
    pub fn runs_request(&self, numbers: Range<RecordNumber>) -> ListRuns {
        let limit = numbers
            .end
            .0
            .saturating_sub(numbers.start.0)
            .min(self.client.config().locate_chunks.max(1).into());
        ListRuns { added: Added, file: self.file, from: numbers.start, limit: limit as u32 }
    }

    /// The first of the runs that have these numbers.
    pub async fn list_runs(&self, numbers: Range<RecordNumber>) -> Result<RunPage, Error> {
        let page = self.call(&self.runs_request(numbers)).await?;
        self.check_cluster(page.cluster).map(|()| page)
    }

    /// All the file's leaps. They come only with its runs, so this takes many requests for a long and wide file.
    pub async fn list_leaps(&self) -> Result<Vec<Leap>, Error> {
        let mut leaps = Vec::new();
        let mut from = RecordNumber(0);
        loop {
            let page = self
                .call(&ListRuns { added: Added, file: self.file, from, limit: RUNS_PER_PAGE_MAX })
                .await?;
            leaps.extend(page.leaps);
            from = page.until;
            if from >= page.numbers.next {
                return Ok(leaps);
            }
        }
    }

    pub async fn file_numbers(&self) -> Result<FileNumbers, Error> {
        Ok(self.list_runs(Range::default()).await?.numbers)
    }

    /// No record in the chunk of `offset`, or in a later one, has a lower number than this.
    pub async fn lowest_number_from(&self, offset: Offset) -> Result<RecordNumber, Error> {
        self.lowest_number_of(&[ChunkOrdinal::start_of(self.chunk_size.index_of(offset))..ChunkOrdinal::MAX])
            .await
    }

    pub async fn lowest_number_of(&self, records: &[Range<ChunkOrdinal>]) -> Result<RecordNumber, Error> {
        self.call(&FindNumber { added: Added, file: self.file, among: records.to_vec() }).await
    }

    /// A number above those of all the records that have been acknowledged, and not above that of any that is appended once it
    /// has returned. A start needs [`Self::numbered_end_at`], since this may wait.
    pub async fn end_number(&self) -> Result<RecordNumber, Error> {
        let began = runtime::now();
        match self.end_of_live_lease().await {
            Ok(Some(end)) => Ok(end),
            Err(error) if !error.is_transient() => Err(error),
            _ => self.await_numbered(began).await,
        }
    }

    /// Waits until the catalog itself has numbered all the records that have been acknowledged, and gives its next number.
    pub async fn await_numbered(&self, began: runtime::Instant) -> Result<RecordNumber, Error> {
        let (list, marks) = self.find_marks().await?;
        let marks = list.leases.iter().map(|listed| listed.lease.id.version).zip(marks).collect();
        let request = AwaitNumbered { added: Added, file: self.file, version: list.version, marks };
        let mut seal_wait = None;
        loop {
            if self.awaits_seals {
                let skipped = self.skipped_offset().await?;
                seal_wait = skipped.map(|offset| self.seal_waits.keep(seal_wait, Error::Unsealed { offset }));
            }
            if let Some(end) = self.call(&request).await? {
                return Ok(end);
            }
            if began.elapsed() >= self.give_up_after && !self.awaits_seals {
                let reason = "the file's last records have no numbers yet, since a failover's seal isn't final; try again, or see `tallyfs status`";
                let skipped = self.skipped_offset().await?.map(|offset| Error::Unsealed { offset });
                return Err(skipped.unwrap_or(Error::Unavailable(reason.to_owned())));
            }
        }
    }

    /// The end without waiting for a heartbeat, if the file's last records have their numbers from a base (T4).
    pub(super) async fn end_of_live_lease(&self) -> Result<Option<RecordNumber>, Error> {
        let Some(live) = self.list_runs(Range::default()).await?.live else { return Ok(None) };
        let layout = self.locate(live.next.chunk, u32::MAX).await?;
        let LayoutTail::Open(lease) = layout.tail else { return Ok(None) };
        // Records that a reopened seal has put back may be waiting for this lease to end.
        if lease.id.version != live.lease || *layout.amended > Version(0) {
            return Ok(None);
        }
        let mut locator = Locator::new(self.clone(), ReadMode::Snapshot);
        locator.handle_version(layout.version);
        let listed = UnsealedLease { lease, is_open: true, is_skipped: false, concurrent: None };
        let CommitMark(_, ordinal, ..) = locator.ask_commit_mark(&listed).await?;
        Ok(ordinal.map(|ordinal| live.base + ordinal))
    }

    /// Where the first lease is whose end is unknown, and which holds up the file's numbers (S12).
    pub async fn skipped_offset(&self) -> Result<Option<Offset>, Error> {
        let list = self.call(&ListLeases { file: self.file }).await?;
        let skipped = list.leases.iter().find(|listed| listed.is_skipped);
        Ok(skipped.map(|listed| self.chunk_size.start_of(listed.lease.unrecorded)))
    }
}
