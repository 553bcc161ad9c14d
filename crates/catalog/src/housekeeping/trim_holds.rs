//! What a trim keeps for the sake of resends: each dead frame's earlier copy, and whatever may yet prove to be one (W8).

use std::ops::Range;

use protocol::level::Feature;
use protocol::verdict::{Outcome, VerdictRun};
use protocol::{ChunkIndex, FileId, LeaseId, Offset};

use crate::{Catalog, Row, Uptime};

/// What a trim is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrimHold {
    /// The trim would pass the floor of this lease's window.
    Window(LeaseId),
    /// A lease from before windows has failed, and its records may have been resent to these offsets. Nobody judges such
    /// chunks until asked to.
    OldResends(Range<Offset>),
    /// One lease after another has failed, so any cut among them would part a dead frame from its earlier copy.
    Failovers,
}

/// Where a run's earlier copies begin. The two orders differ only where a seal was reopened.
fn copies_of(run: &VerdictRun) -> impl Iterator<Item = Offset> {
    [run.by_offset, run.by_number].into_iter().filter_map(|outcome| match outcome {
        Outcome::Dead { copy } => Some(copy),
        Outcome::Live | Outcome::Doubtful { .. } => None,
    })
}

impl Catalog {
    /// The lowest chunk that has the live copy of a dead frame from `kept` on, or else `kept`. Readers skip the dead frame, though
    /// its writer may have been given that offset, so a trim of the copy would hide the record.
    pub(super) fn below_earlier_copies(&self, file: FileId, kept: ChunkIndex) -> ChunkIndex {
        let size = self.chunk_size();
        let start = self.file(file).map(|it| it.start).unwrap_or_default();
        let (mut lowest, mut copies) = (kept, Vec::<Range<Offset>>::new());
        for run in self.verdict_runs(file, size.index_of(start)).rev() {
            let chunk = size.index_of(run.offsets.start);
            if chunk < lowest {
                break;
            }
            // A verdict names the nearest copy, which may be dead too.
            if kept <= chunk
                || copies.iter().any(|it| it.start < run.offsets.end && run.offsets.start < it.end)
            {
                for copy in copies_of(run) {
                    if start <= copy {
                        lowest = lowest.min(size.index_of(copy));
                        let length = run.offsets.end.0 - run.offsets.start.0;
                        copies.extend((size.index_of(copy) < kept).then(|| copy..copy + length));
                    }
                }
            }
        }
        lowest
    }

    /// How many dead runs a trim to `cut` parts from their earlier copies.
    pub fn count_parted_runs(&self, file: FileId, cut: ChunkIndex) -> u32 {
        let dropped = self.file(file).map(|it| it.start).unwrap_or_default()..self.chunk_size().start_of(cut);
        self.verdict_runs(file, cut).filter(|run| copies_of(run).any(|copy| dropped.contains(&copy))).count()
            as u32
    }

    /// The verdicts that a trim to `cut` needs, and a lower place that it may reach without them.
    pub(super) fn awaited_verdicts(
        &self,
        file: FileId,
        cut: ChunkIndex,
        now: Uptime,
    ) -> Option<(ChunkIndex, TrimHold)> {
        if !self.has(Feature::OrderlyTrims) {
            return None;
        }
        if let Some((floor, lease)) = self.lowest_floor(file)
            && let floor = self.chunk_size().index_of(floor)
            && self.untrimmed_rows(file, floor).next().is_some_and(|row| row.index < cut)
        {
            return Some((floor, TrimHold::Window(lease)));
        }
        let mut end = cut;
        while let Some(row) = self.last_row_below(file, end, |_| true) {
            let last = self.last_row_below(file, ChunkIndex(u32::MAX), |it| it.lease <= row.lease)?;
            if let Some(resends) = self.unjudged_old_resends(file, &last, cut, now) {
                let is_old =
                    |it: &Row| it.lease < last.lease || self.is_beyond_resending(file, it, &last, now);
                let allowed =
                    self.last_row_below(file, last.index, is_old).map_or(ChunkIndex(0), |it| it.index + 1);
                if allowed <= row.index {
                    return Some((allowed, TrimHold::OldResends(resends)));
                }
            }
            end = self.last_row_below(file, end, |it| it.lease < row.lease)?.index + 1;
        }
        None
    }

    /// The unjudged chunks from `cut` on that were begun within a resend window of a lease's `last` one, if the lease failed.
    /// Only a failover gives that chunk a version of its own.
    fn unjudged_old_resends(
        &self,
        file: FileId,
        last: &Row,
        cut: ChunkIndex,
        now: Uptime,
    ) -> Option<Range<Offset>> {
        let is_old = |row: &Row| self.predates_windows(LeaseId { file, version: row.lease });
        if last.version == last.lease || !is_old(last) {
            return None;
        }
        let later = self.untrimmed_rows(file, cut.max(last.index + 1)).take_while(is_old);
        let window = later.take_while(|row| !self.is_beyond_resending(file, last, row, now));
        let mut unjudged = window.filter(|row| !self.is_judged(file, row));
        let first = unjudged.next()?;
        let size = self.chunk_size();
        let end = unjudged.last().unwrap_or(first);
        Some(size.start_of(first.index)..size.end_of(end.index, &end.digest()))
    }
}
