//! The requests of consumers (T11), and of the workers of pools (T12).

mod claim_deadlines;
mod lag;
mod pacing;
mod reached;
mod sets;
mod steps;

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::consumers::{
    AdvanceDirectoryPlace, CLAIM_TIMEOUT, ChangeConsumer, ClaimRange, Claimed, CommitRange, ConsumerChange,
    ConsumerState, DirectoryPlace, FindConsumersHorizon, GetCommittedRecords, GetConsumer,
    METADATA_BYTES_MAX, RenewClaim, Superseded,
};
use protocol::{COMMITTED_RUNS_MAX, CommittedRecords, Offset, Principal, Refusal, TokenId};
use runtime::Instant;

use self::claim_deadlines::ClaimDeadlines;
use self::steps::StepQueue;
use super::Leader;
use super::changes::nonce_reused;
use crate::catalog::{Answer, Catalog, Command, ConsumerStep};

pub(super) struct Consumers {
    steps: StepQueue,
    deadlines: Mutex<ClaimDeadlines>,
    stamps: lag::StampCache,
    counts: reached::Counts,
}

impl Consumers {
    pub fn new(elected: Instant) -> Self {
        let deadlines = Mutex::new(ClaimDeadlines::new(elected));
        Self { steps: StepQueue::default(), deadlines, stamps: Mutex::default(), counts: Default::default() }
    }
}

/// What a worker that asks for a range needn't wait for.
#[derive(Clone, Copy)]
enum Prospect {
    Range,
    Finished,
}

impl Leader {
    pub async fn get_consumer(
        self: Arc<Self>,
        request: GetConsumer,
    ) -> Result<Option<ConsumerState>, Refusal> {
        self.read(|catalog| catalog.consumer(request.file, &request.name))
    }

    pub async fn get_committed_records(
        self: Arc<Self>,
        request: GetCommittedRecords,
    ) -> Result<Option<CommittedRecords>, Refusal> {
        self.read(|catalog| catalog.committed_records(request.consumer))
    }

    pub async fn find_consumers_horizon(
        self: Arc<Self>,
        request: FindConsumersHorizon,
    ) -> Result<Offset, Refusal> {
        let now = self.clock.uptime();
        self.read(|catalog| catalog.consumers_horizon(&request, now))
    }

    pub async fn advance_directory_place(
        self: Arc<Self>,
        request: AdvanceDirectoryPlace,
        token: Option<TokenId>,
    ) -> Result<DirectoryPlace, Refusal> {
        request.name.check().map_err(|error| Refusal::Invalid(error.to_string()))?;
        let earlier = self.read(|catalog| catalog.directory_place(&request.path, &request.name, token));
        match self.propose_change(Command::AdvanceDirectoryPlace(request).by(token)).await? {
            Answer::DirectoryPlace(_, place) => {
                Ok(self.read(|catalog| catalog.shown_directory_place(place, earlier)))
            }
            other => unreachable!("the command was answered with {other:?}"),
        }
    }

    pub async fn change_consumer(
        self: Arc<Self>,
        mut request: ChangeConsumer,
        token: Option<TokenId>,
    ) -> Result<Option<ConsumerState>, Refusal> {
        request.name.check().map_err(|error| Refusal::Invalid(error.to_string()))?;
        if let ConsumerChange::Seek(Some(place)) | ConsumerChange::OpenForGroup { place: Some(place), .. } =
            request.change
        {
            self.check_reached(request.file, place).await?;
        }
        if let ConsumerChange::OpenForGroup { place: Some(place), .. } = &mut request.change {
            *place = self.read(|catalog| catalog.place_for_group(request.file, *place));
        }
        match self.propose(Command::ChangeConsumer(request).by(token)).await? {
            Answer::Consumer(_, state) => Ok(state),
            _ => Err(nonce_reused()),
        }
    }

    /// A worker that would get nothing costs no entry in the log.
    pub async fn claim_range(
        self: Arc<Self>,
        request: ClaimRange,
        caller: Principal,
    ) -> Result<Claimed, Refusal> {
        let find = |catalog: &Catalog| self.prospect(catalog, &request);
        let at_first = self.read(find)?;
        let prospect = match request.wait {
            true => self.await_numbers(request.consumer.file, find).await?,
            false => at_first,
        };
        Ok(match prospect {
            None => Claimed::Nothing,
            Some(Prospect::Finished) => Claimed::Finished,
            // The worker may have stopped waiting, and the range would then be stuck until its claim lapsed. So it asks again.
            Some(Prospect::Range) if at_first.is_none() => Claimed::Nothing,
            Some(Prospect::Range) => {
                let end = self.read(|catalog| catalog.claimable_below(&request));
                self.check_reached(request.consumer.file, end).await?;
                let shortened = request.shorten_to.map(|_| request.consumer.file);
                let numbers = self.propose_step(ConsumerStep::Claim(request, None), caller).await?;
                shortened.inspect(|file| self.number_waiters.watchers.notify(*file));
                numbers.map_or(Claimed::Nothing, Claimed::Range)
            }
        })
    }

    fn prospect(&self, catalog: &Catalog, request: &ClaimRange) -> Result<Option<Prospect>, Refusal> {
        let (pool, end) = (catalog.pool(request.consumer)?, catalog.claimable_below(request));
        let is_repeat = pool.range_of(request.claim).is_some();
        if !is_repeat && request.until.is_some() && end <= pool.lowest_unfinished() {
            return Ok(Some(Prospect::Finished));
        }
        let lapsed =
            || self.consumers.deadlines.lock().lapsed(request.consumer.id, pool.claims(), runtime::now());
        Ok((is_repeat || pool.next() < end || !lapsed().is_empty()).then_some(Prospect::Range))
    }

    pub async fn renew_claim(
        self: Arc<Self>,
        request: RenewClaim,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        let RenewClaim { consumer, claim, release, .. } = request;
        self.read(|catalog| catalog.check_may_run((consumer.file, consumer.id), token))?;
        if release {
            self.consumers.deadlines.lock().note_release(claim);
        }
        self.read(|catalog| {
            catalog.pool(consumer)?.range_of(claim).ok_or(Refusal::from(Superseded::ClaimLapsed))
        })?;
        let deadline = if release { runtime::now() } else { runtime::now() + CLAIM_TIMEOUT };
        self.consumers.deadlines.lock().set(consumer.id, claim, deadline);
        if release {
            self.number_waiters.watchers.notify(consumer.file);
        }
        Ok(())
    }

    pub async fn commit_range(
        self: Arc<Self>,
        request: CommitRange,
        caller: Principal,
    ) -> Result<(), Refusal> {
        if request.metadata.len() > METADATA_BYTES_MAX {
            return Err(Refusal::Invalid(format!(
                "a commit's metadata is at most {METADATA_BYTES_MAX} bytes"
            )));
        }
        if request.records.as_ref().is_some_and(|it| it.runs.len() > COMMITTED_RUNS_MAX) {
            return Err(Refusal::Invalid(format!(
                "a commit lists at most {COMMITTED_RUNS_MAX} runs of records"
            )));
        }
        if request.claim.is_none() {
            self.check_reached(request.consumer.file, request.numbers.end).await?;
        }
        let pool = request.claim.map(|_| request.consumer);
        self.propose_step(ConsumerStep::Commit(request), caller).await?;
        // Workers that stop at the file's end are waiting for the pool's last range.
        let is_idle =
            |pool: &_| self.read(|catalog| catalog.pool(*pool).is_ok_and(|it| it.claims().is_empty()));
        if let Some(pool) = pool.filter(is_idle) {
            self.number_waiters.watchers.notify(pool.file);
        }
        Ok(())
    }
}
