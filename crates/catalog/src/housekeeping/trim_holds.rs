//! What a trim keeps for the sake of resends: each dead frame's earlier copy, and whatever may yet prove to be one (W8).

use std::ops::Range;

use protocol::level::Feature;
use protocol::verdict::Outcome;
use protocol::{ChunkIndex, FileId, LeaseId, Offset};

use crate::{Catalog, Row, Uptime};

/// The verdicts that a trim is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TrimHold {
    /// The trim would pass the floor of this lease's window.
    Window(LeaseId),
    /// A lease from before windows has failed, and its records may have been resent to these offsets. Nobody judges such
    /// chunks until asked to.
    OldResends(Range<Offset>),
}

impl Catalog {
    /// The highest place at or below `cut` that parts no dead frame from its earlier copy. Readers skip the dead frame, though
    /// its writer may have been given that offset, so the record would be hidden.
    pub(super) fn below_earlier_copies(&self, file: FileId, mut cut: ChunkIndex) -> ChunkIndex {
        let size = self.chunk_size();
        let start = self.file(file).map(|it| it.start).unwrap_or_default();
        for run in self.verdict_runs(file, size.index_of(start)).rev() {
            if size.index_of(run.offsets.start) < cut {
                break;
            }
            for outcome in [run.by_offset, run.by_number] {
                if let Outcome::Dead { copy } = outcome
                    && start <= copy
                {
                    cut = cut.min(size.index_of(copy));
                }
            }
        }
        cut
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
            if let Some(resends) = self.unjudged_old_resends(file, last, cut, now) {
                let is_old =
                    |it: &Row| it.lease < last.lease || self.is_beyond_resending(file, it, last, now);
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
        let is_old = |row: &&Row| self.predates_windows(LeaseId { file, version: row.lease });
        if last.version == last.lease || !is_old(&last) {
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
