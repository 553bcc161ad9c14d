//! Judging marked frames for whoever needs their verdicts (V3).
//!
//! Each chunk has at most one job, which all who wait for it share. Nothing here outlives the leader: the next one begins
//! again when it is asked.

mod find_records;
mod listing;
mod pass;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::level::{Added, Feature};
use protocol::messages::LONG_POLL;
use protocol::messages::numbers::ListRuns;
use protocol::messages::verdicts::{AwaitVerdict, IsKnownLive};
use protocol::verdict::Verdict;
use protocol::{ChunkIndex, FileId, Handle, Offset, Principal, Refusal};
use rpc::{FairQueue, Identity};
use runtime::{Backoff, Instant};

use super::Leader;
use super::alarms::first_few;
use super::file_watchers::FileWatchers;
use crate::catalog::{Catalog, ChunkStanding};

/// How many searches run at once. Each holds a few megabytes at most.
const SEARCHES_MAX: usize = 64;
/// Further searches for callers that have had less than their share.
const SPARE_SEARCHES: usize = 8;
const JOBS_MAX: usize = 64 << 10;
/// A job that is held up ends once nobody has asked for it for this long.
const JOB_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// `status` names what has held a job up for this long.
const ALARM_DELAY: Duration = Duration::from_secs(60);
const RETRY_DELAY_MIN: Duration = Duration::from_millis(10);

pub(super) struct Judging {
    /// By the file that the chunk's handle names.
    jobs: Mutex<BTreeMap<(FileId, ChunkIndex), Job>>,
    /// Wakes a file's waiters when one of its jobs gets on or ends.
    watchers: FileWatchers,
    finds: Mutex<find_records::Finds>,
    turns: Arc<FairQueue>,
    pool: rpc::Pool,
}

struct Job {
    /// The chunk is to be judged beyond this offset.
    wanted: Offset,
    last_asked: Instant,
    /// Since when it has got nowhere, and the latest reason.
    held: Option<(Instant, Obstacle)>,
}

/// Why a search can't be finished yet.
#[derive(Clone, Debug, thiserror::Error)]
enum Obstacle {
    #[error("lease {} has yet to be sealed, or its seal has yet to be final", .0.lease)]
    Unsettled(Handle),
    #[error("the frame has yet to be committed, or its lease to be sealed")]
    Uncommitted,
    #[error("the records that were put back in chunk {0} have yet to be numbered")]
    Unnumbered(Handle),
    #[error(
        "no holder of chunk {0} can list its frames ({1}); bring back its servers, or forget those that are gone for good"
    )]
    Unlisted(Handle, String),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Obstacle {
    /// Whether the catalog shows that another try would meet it too. So thousands of jobs can wait for seals at no cost to holders.
    fn remains_in(&self, catalog: &Catalog) -> bool {
        let Self::Unsettled(handle) = self else { return false };
        let chunk = catalog.stored_chunk(handle.lease.file, handle.index);
        chunk.is_some_and(|it| it.handle == *handle && it.standing == ChunkStanding::Unsettled)
    }
}

impl Judging {
    pub fn new(identity: &Identity) -> Self {
        Self {
            jobs: Mutex::default(),
            watchers: FileWatchers::default(),
            finds: Mutex::default(),
            turns: FairQueue::with_spare_turns(SEARCHES_MAX, SPARE_SEARCHES),
            pool: rpc::Pool::new(identity.clone()).keeping_at_most(250),
        }
    }

    pub fn alarms(&self, catalog: &Catalog) -> Vec<String> {
        let jobs = self.jobs.lock();
        let sentences = jobs.iter().filter_map(|((file, _), job)| {
            let (since, obstacle) = job.held.as_ref().filter(|(since, _)| since.elapsed() >= ALARM_DELAY)?;
            catalog.file(*file)?;
            Some(format!(
                "for {} s, nobody has been able to tell whether {} has a duplicate at offset {}, so its readers and trims \
                 wait there: {obstacle}",
                since.elapsed().as_secs(),
                catalog.path_of(*file),
                job.wanted,
            ))
        });
        first_few(sentences, "chunks whose duplicates can't be judged")
    }
}

impl Leader {
    pub async fn await_verdict(
        self: Arc<Self>,
        AwaitVerdict { file, offset, .. }: AwaitVerdict,
    ) -> Result<Option<Verdict>, Refusal> {
        let known = |catalog: &Catalog| {
            let start = catalog.readable_file(file)?.start;
            if offset < start {
                Err(Refusal::Trimmed { start })
            } else {
                Ok(catalog.verdict_at(file, offset))
            }
        };
        if let Some(verdict) = self.read(known)? {
            return Ok(Some(verdict));
        }
        let judging = self.judge(file, offset..Offset(offset.0.saturating_add(1)));
        let Ok(judged) = runtime::timeout(LONG_POLL, judging).await else { return Ok(None) };
        judged?;
        let missing = || Refusal::Invalid(format!("the file has no frame at offset {offset}, or no longer"));
        self.read(known)?.ok_or_else(missing).map(Some)
    }

    pub async fn is_known_live(
        self: Arc<Self>,
        IsKnownLive { file, number, .. }: IsKnownLive,
    ) -> Result<bool, Refusal> {
        self.read(|catalog| {
            let page =
                catalog.run_page(self.cluster(), &ListRuns { added: Added, file, from: number, limit: 1 })?;
            Ok(catalog.is_known_live(file, number, &page))
        })
    }

    /// Returns once every frame in these offsets has a verdict, and no other can come. So it waits for seals, and in an open
    /// lease for the commit mark. It takes a pin's id too, or that of a file in the trash.
    pub(crate) async fn judge(
        self: &Arc<Self>,
        file: FileId,
        mut offsets: Range<Offset>,
    ) -> Result<(), Refusal> {
        let source =
            self.read(|catalog| catalog.require(Feature::Verdicts).map(|()| catalog.source_of(file)))?;
        loop {
            let progress = self.judging.watchers.changed(source);
            let Some(unjudged) = self.read(|catalog| catalog.first_unjudged(source, offsets.clone())) else {
                return Ok(());
            };
            offsets.start = unjudged;
            self.ask_for_verdict(source, unjudged)?;
            _ = runtime::timeout(LONG_POLL, progress).await;
        }
    }

    fn ask_for_verdict(self: &Arc<Self>, file: FileId, wanted: Offset) -> Result<(), Refusal> {
        let key = (file, self.read(Catalog::chunk_size).index_of(wanted));
        let mut jobs = self.judging.jobs.lock();
        if let Some(job) = jobs.get_mut(&key) {
            // The job ends once it has passed this, and whoever wants more then begins another.
            job.wanted = job.wanted.min(wanted);
            job.last_asked = runtime::now();
            return Ok(());
        }
        if jobs.len() >= JOBS_MAX {
            return Err(Refusal::NotYet(format!(
                "{JOBS_MAX} chunks are already waiting to have their duplicates judged"
            )));
        }
        jobs.insert(key, Job { wanted, last_asked: runtime::now(), held: None });
        self.spawn(self.clone().run_job(key, Self::caller()));
        Ok(())
    }

    async fn run_job(self: Arc<Self>, key: (FileId, ChunkIndex), caller: Principal) {
        let (file, _) = key;
        for attempt in 0.. {
            let change = self.change_of(file);
            let wanted = self.judging.jobs.lock()[&key].wanted;
            if self.read(|catalog| catalog.is_range_judged(file, wanted..wanted + 1)) {
                break;
            }
            let held = self.judging.jobs.lock()[&key].held.clone();
            let held_for = held.as_ref().map_or(Duration::ZERO, |(since, _)| since.elapsed());
            let outcome = match held.filter(|(_, obstacle)| self.read(|catalog| obstacle.remains_in(catalog)))
            {
                Some((_, obstacle)) => Err(obstacle),
                None => self.in_turn(caller, self.judge_next(file, wanted, held_for)).await,
            };
            let Err(obstacle) = outcome else { break };
            if !self.note_obstacle(key, obstacle) {
                break;
            }
            _ = runtime::timeout(Backoff::new(RETRY_DELAY_MIN, LONG_POLL).delay(attempt), change).await;
        }
        self.judging.jobs.lock().remove(&key);
        self.judging.watchers.notify(file);
    }

    /// Says whether anybody still waits for the job.
    fn note_obstacle(&self, key: (FileId, ChunkIndex), obstacle: Obstacle) -> bool {
        let mut jobs = self.judging.jobs.lock();
        let job = jobs.get_mut(&key).expect("a job is removed only by its own task");
        job.held = Some((job.held.as_ref().map_or(runtime::now(), |(since, _)| *since), obstacle));
        job.last_asked.elapsed() < JOB_IDLE_TIMEOUT
    }

    /// Resolves when one of the file's leases or seals gets on. Until then the file counts as awaited, so its seals go first.
    fn change_of(self: &Arc<Self>, file: FileId) -> impl Future<Output = ()> + Send + use<> {
        let (leases, numbers) =
            (self.file_watchers.changed(file), self.number_waiters.watchers.changed(file));
        super::leases::hurry_failovers(self, file, crate::lease::Waiter::Reader);
        crate::repair::hurry_seals(self, file);
        async move {
            tokio::select! {
                biased;
                () = leases => {}
                () = numbers => {}
            }
        }
    }

    async fn in_turn<T>(&self, caller: Principal, search: impl Future<Output = T>) -> T {
        let mut turn = self.judging.turns.turn(caller).await;
        let began = runtime::now();
        let outcome = search.await;
        turn.charge(began.elapsed());
        outcome
    }
}
