//! How much of what a consumer has read must outlast a trim to its cursor (W8).
//!
//! A record that the consumer has yet to read may be a resend, and the consumer can tell a repeat from a first copy only
//! by looking back to where it was first sent (S16). A writer resends a record for a limited time. So no look-back needs
//! a chunk that was finished longer than that before the oldest unread record was stored.

use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::batches::RETRY_WINDOW;
use protocol::messages::layout::{DEFAULT_RESEND_WINDOW, DEFAULT_RETRY_TIME, FindResendHorizon};
use protocol::{ChunkIndex, FileId, Offset, Refusal};

use super::retention::ROW_TIME_RESOLUTION;
use crate::{Catalog, Row, Uptime};

/// How many failovers in a row the search for a chunk that was recorded on time goes back over.
const SEALS_MAX: usize = 64;
/// A writer that retries for longer counts as retrying for this long, or one that never gives up would stop every trim.
const RETRY_TIME_MAX: Duration = Duration::from_secs(60 * 60);

impl Catalog {
    /// Whether the file's trims already allow for a writer that retries for this long.
    pub fn covers_retry_time(&self, file: FileId, time: Duration) -> Result<bool, Refusal> {
        Ok(time.min(RETRY_TIME_MAX) <= DEFAULT_RETRY_TIME.max(*self.live_file(file)?.retry_time))
    }

    pub(super) fn raise_retry_time(&mut self, file: FileId, time: Duration) -> Result<(), Refusal> {
        if !self.covers_retry_time(file, time)? {
            // Whole minutes bound the number of entries that a file's writers can cause.
            let minutes = time.min(RETRY_TIME_MAX).as_nanos().div_ceil(Duration::from_mins(1).as_nanos());
            *self.file_mut(file).retry_time = Duration::from_mins(minutes as u64);
        }
        Ok(())
    }

    pub(crate) fn note_numbered_batch(&mut self, file: FileId) {
        if self.has(Feature::HeldTrims) && self.file(file).is_some_and(|file| !*file.has_had_numbered_batches)
        {
            *self.file_mut(file).has_had_numbered_batches = true;
        }
    }

    /// The window that a trim keeps. A caller that asks for less than the default has chosen to risk an error for the sake
    /// of space, and gets what it asks for.
    fn resend_window(&self, file: FileId, asked: Duration) -> Result<Duration, Refusal> {
        let file = self.live_file(file)?;
        if asked < DEFAULT_RESEND_WINDOW {
            return Ok(asked);
        }
        // A numbered batch may be retried at the end of its window, and then be in doubt for as long again (S23).
        let batch_time = if *file.has_had_numbered_batches { 2 * RETRY_WINDOW } else { Duration::ZERO };
        let retry_time =
            (DEFAULT_RETRY_TIME.max(*file.retry_time).saturating_add(batch_time)).min(RETRY_TIME_MAX);
        Ok(asked.max(retry_time + (DEFAULT_RESEND_WINDOW - DEFAULT_RETRY_TIME)))
    }

    pub fn resend_horizon(&self, request: &FindResendHorizon, now: Uptime) -> Result<Offset, Refusal> {
        let &FindResendHorizon { file, offset, window } = request;
        let window = self.resend_window(file, window)?;
        let unread = self.chunk_size().index_of(offset);
        let Some(stored_since) = self.stored_since(file, unread, now) else { return Ok(Offset(0)) };
        let is_old = |row: &Row| row.finished() + ROW_TIME_RESOLUTION + window <= stored_since;
        let Some(old) = self.last_row_below(file, unread, is_old) else { return Ok(Offset(0)) };
        // A lower lease may have gone on long after this chunk was finished.
        let lower = self.concurrent_records(file, self.start_of_overlap(file, old.index));
        let old_until = (lower.map(|record| &record.lease.chunks))
            .take_while(|chunks| chunks.end <= old.index)
            .find(|chunks| self.last_row_below(file, chunks.end, |_| true).is_some_and(|last| !is_old(&last)))
            .map_or(old.index + 1, |chunks| chunks.start);
        // Below a chunk that is too new, the leases that overlap its own may be as new.
        let first_kept =
            self.untrimmed_rows(file, old_until).next().map_or(unread, |row| row.index.min(unread));
        Ok(self.chunk_size().start_of(old_until.min(self.start_of_overlap(file, first_kept))))
    }

    /// Whether writers had stopped resending the records of `row` before anything was stored in `later`.
    pub(super) fn is_beyond_resending(&self, file: FileId, row: &Row, later: &Row, now: Uptime) -> bool {
        let window = self.resend_window(file, DEFAULT_RESEND_WINDOW).unwrap_or(RETRY_TIME_MAX);
        Some(row.finished() + ROW_TIME_RESOLUTION + window) <= self.stored_since(file, later.index, now)
    }

    /// A time before which nothing was stored in chunk `from` or above it, if the table shows one.
    fn stored_since(&self, file: FileId, from: ChunkIndex, now: Uptime) -> Option<Uptime> {
        let first = self.untrimmed_rows(file, from).next();
        let unsealed = self.leases_of(file).map(|grant| &grant.lease).find(|lease| lease.limit > from);
        let starts = first.map(|row| row.index).into_iter().chain(unsealed.map(|lease| lease.first));
        let Some(lowest) = starts.min() else { return Some(now) };
        if let Some(record) = self.concurrent_record_at(file, lowest) {
            return Some(record.granted);
        }
        // Chunks that were recorded together may have been written long before. And a failover's seal, whose last chunk
        // has a version of its own, may come long after later leases began.
        let (mut end, mut later) = (from, first);
        for _ in 0..SEALS_MAX {
            let is_earlier = |row: &Row| later.is_none_or(|later| row.finished() < later.finished());
            let row = self.last_row_below(file, end, is_earlier)?;
            if row.version == row.lease {
                return Some(row.finished());
            }
            (end, later) = (row.index, Some(row));
        }
        None
    }

    /// Where the lowest lease that overlaps this chunk's starts, or else its own. If that is exclusive, it is `index`.
    pub(crate) fn start_of_overlap(&self, file: FileId, index: ChunkIndex) -> ChunkIndex {
        let Some(own) = self.concurrent_record_at(file, index).map(|record| &record.lease) else {
            return index;
        };
        let lowest = own.overlaps.iter().copied().min().unwrap_or(own.version);
        let below = self.concurrent.ending_within(self.source_of(file), ChunkIndex(0)..=own.chunks.end).rev();
        let overlapping = below.map(|record| &record.lease).take_while(|lease| lease.version >= lowest);
        overlapping.last().map_or(index, |lease| lease.chunks.start)
    }

    /// A row below `end` that `is_old`, and that no such row follows directly. It is found by bisection, so where
    /// times don't rise with the index, it may not be the last one.
    pub(crate) fn last_row_below(
        &self,
        file: FileId,
        end: ChunkIndex,
        is_old: impl Fn(&Row) -> bool,
    ) -> Option<Row> {
        let (mut low, mut high, mut found) = (0, end.0, None);
        while low < high {
            let middle = low.midpoint(high);
            match self.untrimmed_rows(file, ChunkIndex(middle)).next() {
                Some(row) if row.index.0 < high && is_old(&row) => {
                    low = row.index.0 + 1;
                    found = Some(row);
                }
                _ => high = middle,
            }
        }
        found
    }
}
