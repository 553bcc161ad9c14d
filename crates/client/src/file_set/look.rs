//! Asking the cluster which files a selection has gained, and how those that have left it end.

use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use protocol::level::{Added, Feature};
use protocol::messages::consumers::{ConsumerName, GetConsumer};
use protocol::messages::layout::ListLeases;
use protocol::messages::namespace::{GetRemoval, Removal};
use protocol::{ChunkSize, FileId, RecordNumber};

use super::ledger::{Ending, Sighting};
use super::{Selection, Source};
use crate::found_file::Listed;
use crate::{Client, Error, Gap, OnGap};

const FILES_MAX: usize = 100_000;
/// Each followed file has a long poll of its own.
const FOLLOWED_FILES_MAX: usize = 4096;
/// A leased file whose end takes longer to find is read instead.
const LEASED_END_TIMEOUT: Duration = Duration::from_secs(2);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What one read of a selection does with every file.
pub struct Plan<S: Source> {
    pub client: Client,
    pub selection: Selection,
    pub options: S::Options,
    pub follows: bool,
    pub allows_repeats: bool,
    pub allows_gaps: bool,
    pub on_gap: OnGap,
    /// The consumer that has the read's place on each file.
    pub consumer: Option<ConsumerName>,
    /// How many files the last look listed.
    pub listed_count: AtomicUsize,
}

pub struct Look {
    pub sighting: Sighting,
    /// In order of path.
    pub listed: Vec<Listed>,
}

/// What the cluster says of a file that may have left.
pub struct Answer {
    pub ending: Ending,
    /// How far the file's consumer has got.
    pub committed: Option<RecordNumber>,
    /// Why the file is out of reach.
    pub refusal: Option<Error>,
}

impl Client {
    /// What the cluster knows of a file that has been removed, or moved beyond the token's path. If it has been removed, and only
    /// its last seal can show whether it had records from `place` on, or else from the consumer's place on, this waits for that until the client's timeout.
    #[doc(hidden)]
    pub async fn removal_of(
        &self,
        file: FileId,
        consumer: Option<ConsumerName>,
        place: Option<RecordNumber>,
        is_removed: bool,
    ) -> Result<Option<Removal>, Error> {
        if !self.known_level().has(Feature::Renames) {
            return Ok(None);
        }
        let (request, began) = (GetRemoval { added: Added, file, consumer }, runtime::now());
        loop {
            let removal = self.call(&request).await?.map(|it| Removal { place: place.or(it.place), ..it });
            if !is_removed
                || !removal.is_some_and(|it| it.is_undecided())
                || began.elapsed() >= self.config().timeout
            {
                return Ok(removal);
            }
            runtime::sleep(SEAL_POLL_INTERVAL).await;
        }
    }
}

impl<S: Source> Plan<S> {
    /// The mark of a ledger that begins now.
    pub async fn next_move(&self) -> Result<Option<u64>, Error> {
        if self.client.snapshot.is_some() {
            return Ok(None);
        }
        Ok(Some(self.selection.departures(&self.client, None, None).await?.remembered.end))
    }

    pub async fn look(&self, mark: Option<u64>, is_first: bool) -> Result<Look, Error> {
        let listed = match self.selection.list(&self.client).await {
            Err(Error::NotFound(_)) if !is_first && self.client.snapshot.is_none() => Vec::new(),
            // A follower may begin before the first file that its pattern matches.
            Err(Error::NotFound(path)) if self.follows && path != self.selection.root => Vec::new(),
            listed => listed?,
        };
        self.check_count(listed.len())?;
        let ids = listed.iter().map(|file| file.id).collect();
        let mut sighting = Sighting { listed: ids, departures: Vec::new(), remembered: None };
        if mark.is_some() {
            let page = self.selection.departures(&self.client, mark, None).await?;
            sighting.departures = page.departures.into_iter().zip(page.paths.0).collect();
            sighting.remembered = Some(page.remembered);
        }
        Ok(Look { sighting, listed })
    }

    pub fn pass_forgotten_moves(&self) -> Result<(), Error> {
        if !self.allows_gaps {
            return Err(Gap::ForgottenMoves.into());
        }
        self.on_gap.report(&Gap::ForgottenMoves);
        Ok(())
    }

    pub(super) fn pass_dropped_place(&self, path: &str) -> Result<(), Error> {
        if !self.allows_repeats {
            return Err(Error::ForgottenPlace.in_file(path));
        }
        tracing::warn!("{path} is read from its start, and may have been read before");
        Ok(())
    }

    pub(super) fn reserve(&self, bytes: usize) -> Result<Option<Box<dyn Send + Sync>>, Error> {
        let refuse =
            |reason| Error::Unavailable(format!("there is no memory to read so many files: {reason}"));
        self.client.config().reader_memory.as_ref().map(|it| it.reserve(bytes).map_err(refuse)).transpose()
    }

    fn check_count(&self, files: usize) -> Result<(), Error> {
        let (limit, done) = if self.follows { (FOLLOWED_FILES_MAX, "followed") } else { (FILES_MAX, "read") };
        if files > limit {
            let path = &self.selection.path;
            return Err(Error::Invalid(format!(
                "{path} has {files} files, and at most {limit} can be {done} together; give a narrower pattern"
            )));
        }
        Ok(())
    }

    /// `done` is how far the ledger has got in the file.
    pub async fn ask(
        &self,
        file: FileId,
        chunk_size: ChunkSize,
        done: RecordNumber,
    ) -> Result<Answer, Error> {
        let refusal = match self.ask_of_readable(file, chunk_size).await {
            Err(refusal @ (Error::Removed | Error::Forbidden(_))) => refusal,
            answer => return answer,
        };
        let (place, is_removed) = (self.consumer.is_none().then_some(done), refusal == Error::Removed);
        let removal = self.client.removal_of(file, self.consumer.clone(), place, is_removed).await?;
        let ending = match removal {
            // A read that doesn't follow can't wait any longer for the seal.
            Some(it) if is_removed && it.is_undecided() && !self.follows => Ending::Unknown,
            Some(it) => Ending::OutOfReach { end: it.end, is_final: it.is_final },
            None => Ending::Unknown,
        };
        let committed = self.consumer.as_ref().map(|_| removal.and_then(|it| it.place).unwrap_or_default());
        Ok(Answer { ending, committed, refusal: Some(refusal) })
    }

    pub(super) async fn is_within_reach(&self, file: FileId) -> bool {
        self.client.call(&ListLeases { file }).await.is_ok()
    }

    async fn ask_of_readable(&self, file: FileId, chunk_size: ChunkSize) -> Result<Answer, Error> {
        let client = &self.client;
        let is_leased = !client.call(&ListLeases { file }).await?.leases.is_empty();
        let finding = async { client.end_number_of(client.open_for_reading(file, chunk_size).await?).await };
        // A consumer reads one file at a time, so it mustn't spend a turn on each of hundreds that have nothing new.
        let end = match is_leased {
            false => Some(finding.await?),
            // Below level 4, only such an opening tells a replaced worker that it has a successor.
            true if self.consumer.is_some() && client.known_level().has(Feature::SetConsumers) => {
                runtime::timeout(LEASED_END_TIMEOUT, Box::pin(finding)).await.ok().and_then(Result::ok)
            }
            true => None,
        };
        let Some(end) = end else {
            return Ok(Answer { ending: Ending::Leased, committed: None, refusal: None });
        };
        let mut committed = None;
        if let Some(name) = self.consumer.clone() {
            let state = client.call(&GetConsumer { added: Added, file, name }).await?;
            committed = Some(state.map(|it| it.place).unwrap_or_default());
        }
        let ending = if is_leased { Ending::LeasedAt(end) } else { Ending::Idle(end) };
        Ok(Answer { ending, committed, refusal: None })
    }
}
