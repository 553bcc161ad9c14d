//! What a read between two times is owed: all of its records, or an error (T10).

use std::time::{Duration, SystemTime};

use protocol::level::Added;
use protocol::messages::places::{FindTime, LaterTrim, SETTLING_DELAY, TimeCandidates};
use protocol::{ChunkIndex, Offset, TimeOfDay, Version};

use super::source_file::SourceFile;
use super::time::{Bound, first_lease};
use crate::{Error, ReadOptions, Start, Stop};

impl ReadOptions {
    /// A read between two times may follow another, which delivered all that is before it.
    pub(super) fn is_window(&self) -> bool {
        matches!(self.from, Start::Time(_)) && self.until().is_some()
    }

    pub(super) fn until(&self) -> Option<SystemTime> {
        if let Some(Stop::Time(time)) = self.to { Some(time) } else { None }
    }
}

fn start_of_second(time: SystemTime) -> SystemTime {
    TimeOfDay::from(time).whole_second().into()
}

/// Refuses a window that ends before it starts.
pub fn check_window(from: &Start, to: Option<&Stop>) -> Result<(), Error> {
    match (from, to) {
        (Start::Time(since), Some(Stop::Time(until))) if until < since => Err(Error::Invalid(
            "the window ends before it starts; `since` must be the earlier time, and `until` the later"
                .to_owned(),
        )),
        _ => Ok(()),
    }
}

impl SourceFile {
    /// Whether these bounds are a window, and a trim may have taken some of its records. Ask once its start has been
    /// resolved, since a reader notices any later trim for itself.
    pub async fn is_window_trimmed(&self, from: &Start, to: Option<&Stop>) -> Result<bool, Error> {
        let (&Start::Time(since), Some(&Stop::Time(until))) = (from, to) else { return Ok(false) };
        self.may_have_trimmed(since, Some(until), self.find_time(since).await?).await
    }

    /// Whether a trim may have taken a record from `time` or later.
    pub async fn has_trimmed_since(&self, time: SystemTime) -> Result<bool, Error> {
        self.may_have_trimmed(time, None, self.find_time(time).await?).await
    }

    /// An earlier time for a read that goes on after a trim, if it needs one to miss nothing. A resend's stamp is rounded down
    /// to its second, so a chunk that was trimmed before stamps were kept may be all that put it after `since`. Ask once that
    /// has been resolved.
    pub async fn start_after_trims(
        &self,
        since: SystemTime,
        until: Option<SystemTime>,
    ) -> Result<Option<SystemTime>, Error> {
        let candidates = self.find_time(since).await?;
        let is_exact = candidates.trimmed.as_ref().is_some_and(|it| it.is_complete);
        Ok((!is_exact && self.may_have_trimmed(since, until, candidates).await?)
            .then(|| start_of_second(since)))
    }

    pub async fn find_time(&self, time: SystemTime) -> Result<TimeCandidates, Error> {
        self.call(&FindTime { added: Added, file: self.file, time: time.into() }).await
    }

    async fn may_have_trimmed(
        &self,
        since: SystemTime,
        until: Option<SystemTime>,
        candidates: TimeCandidates,
    ) -> Result<bool, Error> {
        let trim = candidates.gone.map_or(Some(LaterTrim::UNDATED), |gone| gone.later_trim);
        let Some(trim) = trim else { return Ok(false) };
        if until.is_some_and(|it| since == it || TimeOfDay::from(it) + SETTLING_DELAY < trim.file_created) {
            return Ok(false);
        }
        if let Some(trimmed) = candidates.trimmed.0.filter(|it| it.is_complete && it.unknown.is_empty()) {
            return Ok(!trimmed.later.is_empty());
        }
        Ok(trim.was_wide || !self.has_trimmed_only_before(since, trim.is_undated).await?)
    }

    /// A chunk can be recorded long after its last append, so a frame that is left can say more than a trimmed chunk's time.
    async fn has_trimmed_only_before(
        &self,
        time: SystemTime,
        may_have_been_wide: bool,
    ) -> Result<bool, Error> {
        if self.locate(ChunkIndex(0), 1).await?.trimmed_to == Offset(0) {
            return Ok(true);
        }
        let start = self.end_of_earlier(time).await?;
        let first = first_lease(&self.locate(ChunkIndex(0), 1).await?);
        let Some((first, _)) = first.filter(|(_, chunk)| self.chunk_size.start_of(*chunk) < start) else {
            return Ok(false);
        };
        Ok(!may_have_been_wide || self.follows_leases_below(start, first).await?)
    }

    /// Where the frames end that are known to be from before `time`. A resend in the same second isn't, by its own stamp.
    async fn end_of_earlier(&self, time: SystemTime) -> Result<Offset, Error> {
        let offset_at = async |time| self.position_at_time(time, Bound::Start).await.map(|it| it.lowest());
        let (end, second) = (offset_at(time).await?, start_of_second(time));
        if offset_at(second + Duration::from_micros(1)).await? < end {
            return Ok(end);
        }
        offset_at(second).await
    }

    /// Whether every lease before `first` precedes the lease of the last frame before `offset`.
    async fn follows_leases_below(&self, offset: Offset, first: Version) -> Result<bool, Error> {
        let Some((chunk, _)) = self.chunk_before(offset).await? else { return Ok(false) };
        Ok(self
            .concurrent_lease_at(chunk)
            .await?
            .is_none_or(|it| it.overlaps.iter().all(|other| first <= *other)))
    }

    /// How far a trim may go, if the window that starts at `time` is still to know that it is whole. Where the catalog keeps
    /// no times of trims, that takes an earlier frame.
    pub async fn trim_limit_for_window(&self, time: SystemTime) -> Result<Offset, Error> {
        let candidates = self.find_time(time).await?;
        if candidates.gone.is_none_or(|gone| gone.later_trim.is_some_and(|trim| trim.is_undated)) {
            let start = self.end_of_earlier(time).await?;
            return Ok(self.chunk_before(start).await?.map_or(start, |(chunk, _)| chunk));
        }
        let first = candidates.chunks.iter().find(|chunks| !chunks.is_empty());
        Ok(first.map_or(Offset(u64::MAX), |chunks| self.chunk_size.start_of(chunks.start)))
    }
}
