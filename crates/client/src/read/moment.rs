//! Finding where a file ended when somebody asked, however long that takes to learn (T14).
//!
//! Commit marks that come at once are that end, and rest on no clock. Later ones may be beyond records that were appended
//! meanwhile, so the end is then found by the frames' stamps.

use std::sync::Arc;
use std::time::Duration;

use protocol::messages::layout::{LeaseList, ListLeases};
use protocol::messages::places::{FoundFrame, Target};
use protocol::{ChunkIndex, Offset, TimeOfDay, Version};
use runtime::Instant;
use tokio::sync::OnceCell;

use super::gaps::Gap;
use super::locate::Locator;
use super::plan::Extent;
use super::position::Position;
use super::source_file::SourceFile;
use super::visibility::ReadMode;
use crate::Error;

/// A start is an instant at most this long after the asking. By stamps it is half way, which allows for their error.
const MOMENT_LENGTH: Duration = Duration::from_millis(50);

/// A lease is skipped only once its failover has lasted for a heartbeat, and its replicas have stopped or it has run out (S12).
const SKIPPED_SILENCE_MIN: Duration = Duration::from_millis(500);

/// How often the leader is asked for its time, if its answers are slow.
const CLOCK_READINGS_MAX: usize = 3;

/// When a caller asked for a start at the end. Its clones give every file of a directory or a request the same start.
#[doc(hidden)]
#[derive(Clone, Debug)]
pub struct Moment {
    asked: Instant,
    /// The earliest and the latest that the leader's clock may have shown half way through.
    times: Arc<OnceCell<(TimeOfDay, TimeOfDay)>>,
}

/// What a record counts as, if the stamps can't tell which side of the moment it is on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InDoubt {
    /// The caller goes on from the end, and mustn't skip the record.
    New,
    /// The caller may read up to the end, and mustn't lack the record.
    Old,
}

/// What the file's first list of leases adds to a search by stamps.
pub struct FirstLook {
    /// Any lease that is newer was granted after the moment.
    pub version: Version,
    /// These had acknowledged their last records before the moment, so their seals aren't waited for.
    pub skipped: Vec<Version>,
    in_doubt: InDoubt,
}

impl Moment {
    /// It takes no request.
    pub fn now() -> Self {
        Self { asked: runtime::now(), times: Arc::default() }
    }

    /// What `asking` finds, if it does so before the moment is over.
    pub(super) async fn at_once<T>(
        &self,
        asking: impl Future<Output = Result<T, Error>>,
    ) -> Result<Option<T>, Error> {
        let end = self.asked + MOMENT_LENGTH;
        if end < runtime::now() {
            return Ok(None);
        }
        match runtime::timeout_at(end, asking).await {
            Ok(Err(error)) if !error.is_transient() => Err(error),
            // A process that was paused finds the answer ready before the timer.
            Ok(Ok(found)) if runtime::now() <= end => Ok(Some(found)),
            _ => Ok(None),
        }
    }
}

impl SourceFile {
    /// The position after the records that had been acknowledged at `moment`, and before those that were sent later.
    pub async fn end_at(&self, moment: &Moment, in_doubt: InDoubt) -> Result<Position, Error> {
        let list = self.call(&ListLeases { file: self.file }).await?;
        self.end_from(list, moment, in_doubt).await
    }

    /// The same, given the first list of leases that was asked for after the moment.
    pub async fn end_from(
        &self,
        list: LeaseList,
        moment: &Moment,
        in_doubt: InDoubt,
    ) -> Result<Position, Error> {
        match moment.at_once(self.marks_of(list.clone())).await? {
            Some((list, marks)) => Ok(self.end_of(list, marks)),
            None => Box::pin(self.end_by_stamps(moment, &list, in_doubt)).await,
        }
    }

    async fn end_by_stamps(
        &self,
        moment: &Moment,
        list: &LeaseList,
        in_doubt: InDoubt,
    ) -> Result<Position, Error> {
        runtime::cover("a start at the end goes by stamps");
        let is_recent = moment.asked.elapsed() < SKIPPED_SILENCE_MIN;
        let skipped =
            list.leases.iter().filter(|it| it.is_skipped && is_recent).map(|it| it.lease.id.version);
        let look = FirstLook { version: list.version, skipped: skipped.collect(), in_doubt };
        let mut retries = Locator::new(self.clone(), ReadMode::Snapshot);
        retries.handle_version(list.version);
        loop {
            match self.try_end_by_stamps(moment, &look).await {
                Ok(end) => return Ok(end),
                Err(error) => retries.handle_failure(error).await?,
            }
        }
    }

    async fn try_end_by_stamps(&self, moment: &Moment, look: &FirstLook) -> Result<Position, Error> {
        let &(earliest, latest) = moment.times.get_or_try_init(|| self.times_of(moment)).await?;
        let time = if look.in_doubt == InDoubt::New { earliest } else { latest };
        let candidates = self.find_time(time.into()).await?;
        let end = self.position_at(&self.cut_at_moment(time, &candidates, look).await?);
        // The search passes what is trimmed, whereas a reader notices any later trim for itself.
        let start = self.locate(ChunkIndex(0), 1).await?.start;
        if start > Offset(0) && self.has_trimmed_since(time.into()).await? {
            self.gaps.pass(Gap::Trimmed(Offset(0)..start))?;
        }
        Ok(end)
    }

    /// Counts back from the leader's time by this process's own clock. The leader reads its time at some point in each call.
    async fn times_of(&self, moment: &Moment) -> Result<(TimeOfDay, TimeOfDay), Error> {
        let middle = moment.asked + MOMENT_LENGTH / 2;
        runtime::sleep_until(middle).await;
        let mut best = (TimeOfDay(0), TimeOfDay(u64::MAX));
        for _ in 0..CLOCK_READINGS_MAX {
            let sent = runtime::now();
            let now = self.find_time(runtime::wall_time()).await?.now;
            let count_back =
                |from: Instant| TimeOfDay(now.0.saturating_sub((from - middle).as_micros() as u64));
            let reading = (count_back(runtime::now()), count_back(sent));
            best = std::cmp::min_by_key(best, reading, |(earliest, latest)| latest.since(*earliest));
            if best.1.since(best.0) <= MOMENT_LENGTH / 2 {
                break;
            }
        }
        Ok(best)
    }

    /// Corrects the search of a chunk for the frames that don't say on which side of `time` they are.
    pub async fn settle_doubt(
        &self,
        extent: &Extent,
        time: TimeOfDay,
        look: &FirstLook,
        found: FoundFrame,
    ) -> Result<FoundFrame, Error> {
        let find = |target| self.client.find_frame(&extent.replicas, extent.to, target);
        match (look.in_doubt, found.ordinal.checked_sub(1)) {
            // A resend's stamp is rounded down to its second. A frame with a whole stamp shows that all before it are older.
            (InDoubt::New, Some(before)) => match find(Target::Ordinal(before)).await?.stamp {
                Some(second) if second == time.whole_second() => find(Target::Time(second)).await,
                _ => Ok(found),
            },
            (InDoubt::Old, _) if found.stamp.is_none() && !found.is_end => {
                find(Target::Ordinal(u32::MAX)).await
            }
            _ => Ok(found),
        }
    }
}
