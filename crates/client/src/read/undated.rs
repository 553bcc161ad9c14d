//! The losses that a read by time must report though it may never reach them, since a lost record has no stamp (T10, S16).

use std::ops::Range;

use protocol::messages::amendments::AmendmentKind;
use protocol::messages::numbers::LeapCause;
use protocol::{Offset, RecordNumber, Version};

use super::offset_set::OffsetSet;
use super::position::Position;
use super::source_file::SourceFile;
use super::time::Cut;
use crate::Error;

/// A loss that a read by number would pass, since it begins beyond the loss's leap.
pub struct LossBehind {
    pub offsets: Range<Offset>,
    /// Where that leap starts, if the file has it.
    pub leap: Option<RecordNumber>,
}

impl SourceFile {
    /// The offsets of each amendment of this kind that is newer than `version`.
    pub async fn losses_after(
        &self,
        version: Version,
        kind: AmendmentKind,
    ) -> Result<Vec<Range<Offset>>, Error> {
        let amendments = self.list_amendments().await?.into_iter();
        Ok(amendments.filter(|it| it.kind == kind && version < it.version).map(|it| it.offsets).collect())
    }

    /// A loss that may be from the time of `cut` or later, and of which no leap from `number` on tells.
    pub async fn loss_behind(&self, cut: &Cut, number: RecordNumber) -> Result<Option<LossBehind>, Error> {
        if !cut.is_amended {
            return Ok(None);
        }
        let mut later = OffsetSet::from(Offset(0)..Offset(u64::MAX)).without(&self.position_at(cut).passed());
        later.insert_all(&cut.undated);
        let given_up = self.loss_among(&later).await?;
        self.first_behind(given_up, self.histories_lost_since(cut).await?.pop(), number).await
    }

    /// Stops at the first lost history among these offsets, or names them all. An offset doesn't say when its reader got there.
    pub async fn pass_lost_histories(&self, offsets: Range<Offset>) -> Result<(), Error> {
        let losses = self.losses_after(Version(0), AmendmentKind::LostHistory).await?.into_iter();
        let mut crossed = losses.filter(|lost| offsets.start < lost.end && lost.start < offsets.end);
        crossed.try_for_each(|lost| self.gaps.pass(super::Gap::Lost(lost)))
    }

    /// A lost history that may have had records from a time on, up to any stop. Nobody knows when one began, so only a frame that is stored
    /// before it, and after the stop, shows that it had none.
    pub async fn history_lost_between(
        &self,
        since: &Cut,
        until: Option<&Position>,
    ) -> Result<Option<Range<Offset>>, Error> {
        if !since.is_amended {
            return Ok(None);
        }
        let Some(lost) = self.histories_lost_since(since).await?.into_iter().next() else { return Ok(None) };
        let Some(stop) = until.map(Position::lowest) else { return Ok(Some(lost)) };
        let last_chunk = self.chunk_before(lost.start).await?;
        let began_later =
            stop < lost.start && last_chunk.is_some_and(|(chunk, _)| stop < self.chunk_end(chunk));
        Ok((!began_later).then_some(lost))
    }

    /// Whichever of a give-up and a lost history has the lower leap, unless a reader from `number` on would meet one of its kind.
    pub async fn first_behind(
        &self,
        given_up: Option<Range<Offset>>,
        history: Option<Range<Offset>>,
        number: RecordNumber,
    ) -> Result<Option<LossBehind>, Error> {
        if given_up.is_none() && history.is_none() {
            return Ok(None);
        }
        let leaps = self.list_leaps().await?;
        let behind = |offsets, causes: &[LeapCause]| {
            let leaps = || leaps.iter().filter(|leap| causes.contains(&leap.cause)).map(|leap| &leap.numbers);
            let leap = leaps().find(|it| it.end == number).or(leaps().next_back()).map(|it| it.start);
            (leap < Some(number)).then_some(LossBehind { offsets, leap })
        };
        // A seal that has proved short leaps as a destroyed lease does.
        let given_up = given_up.and_then(|it| behind(it, &[LeapCause::GivenUp, LeapCause::DestroyedLease]));
        let history =
            history.and_then(|it| behind(it, &[LeapCause::LostHistory])).filter(|it| it.leap.is_some());
        Ok(given_up.into_iter().chain(history).min_by_key(|loss| loss.leap.unwrap_or(number)))
    }

    /// In order, the offsets of each lost history that may have gone on past the time of `cut`.
    async fn histories_lost_since(&self, cut: &Cut) -> Result<Vec<Range<Offset>>, Error> {
        let mut later = self.losses_after(cut.lost_earlier, AmendmentKind::LostHistory).await?;
        if !later.is_empty() {
            let earlier_chunk = self.chunk_before(self.position_at(cut).lowest()).await?;
            later.retain(|lost| earlier_chunk.is_none_or(|(chunk, _)| chunk < lost.end));
        }
        Ok(later)
    }
}
