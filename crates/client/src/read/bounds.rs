//! Checking the offsets and cursors that callers give as the bounds of a read or a trim (W7, W8).

use protocol::FileId;
use protocol::Offset;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::FindConsumersHorizon;
use protocol::messages::housekeeping::{Keep, Trim};
use protocol::messages::layout::{DEFAULT_RETRY_TIME, DeclareRetryTime, FindResendHorizon};

use super::cursor::not_a_cursor;
use super::position::Position;
use super::source_file::SourceFile;
use super::{Cursor, ReadOptions, Start, Stop};
use crate::{Client, Error};

impl SourceFile {
    /// Refuses a bare offset in the range of a concurrent lease, unless it is the file's start or a seek's (W7).
    ///
    /// This gives the last offsets before it that second seals have taken back or yet may, since the caller may have read those.
    /// A cut whose Kafka producers aren't known stops every later one, so after a trim it counts only for a read that `resumes`.
    pub async fn check_offset(&self, offset: Offset, options: &ReadOptions) -> Result<Vec<Offset>, Error> {
        let index = self.chunk_size.index_of(offset);
        let layout = self.locate(index, 1).await?;
        let is_start = offset == layout.start || offset == Offset(0);
        if !is_start
            && !matches!(options.from, Start::Seek(_))
            && layout.concurrent.iter().any(|lease| lease.chunks.contains(&index))
        {
            runtime::cover("a bare offset is refused");
            return Err(Error::AmbiguousOffset { offset });
        }
        let last_before = |end: Offset| Offset(end.min(offset).0 - 1);
        let mut ends =
            Vec::from_iter(layout.provisional.iter().filter(|it| it.start < offset).map(|it| it.end));
        if let Some(end) = layout.cuts.iter().filter(|cut| cut.start < offset).map(|cut| cut.end).max() {
            let counts = options.resumes
                || offset <= end
                || layout.start < end
                || self
                    .list_cuts_through(last_before(end))
                    .await?
                    .iter()
                    .all(|cut| cut.kafka_writers.is_some());
            ends.extend(counts.then_some(end));
        }
        Ok(ends.into_iter().map(last_before).collect())
    }

    pub fn check_cursor(&self, cursor: &Cursor, path: &str) -> Result<(), Error> {
        if cursor.cluster != self.cluster {
            return Err(Error::Invalid(format!(
                "the cursor is for cluster {}, but this is cluster {}; check the coordinators' address, or start \
                 without the cursor",
                cursor.cluster, self.cluster
            )));
        }
        if cursor.file != self.file {
            return Err(Error::Invalid(format!(
                "the cursor is for another file than {path}, or one that it has replaced; if that file was moved or \
                 removed, it may have unread records, so use the cursor at its new path or after `undelete`; then \
                 start without it"
            )));
        }
        cursor.position().is_valid().then_some(()).ok_or_else(not_a_cursor)
    }

    /// A read from `stop` goes by what that cursor's reader was given. So a read up to it must lack none of those records,
    /// and give none that a second seal could yet move beyond it (S13). One that allows repeats waits for no seal.
    pub async fn check_range_to_cursor(
        &self,
        from: &Position,
        stop: &Cursor,
        allows_repeats: bool,
    ) -> Result<(), Error> {
        let mut offsets = stop.position().passed().without(&from.passed());
        // The cursor lists each record that its reader had and that could be cut.
        let unread_below = stop.origin.map_or(Offset(u64::MAX), |origin| origin.delivered_from);
        for range in offsets.within(Offset(0)..unread_below).ranges().iter().filter(|_| !allows_repeats) {
            self.await_finalized(range.clone()).await?;
        }
        let mut deliveries = stop.provisional_deliveries.clone();
        while let Some(offset) = deliveries.first_run_end_among(&offsets) {
            if !allows_repeats {
                self.await_finalized(offset..offset + 1).await?;
            }
            let layout = self.locate(self.chunk_size.index_of(offset), 1).await?;
            deliveries.handle_layout(offset, &layout, self.chunk_size);
            // The read reports a trim for itself.
            offsets.remove(Offset(0)..layout.start);
            if deliveries.first_run_end_among(&offsets) == Some(offset) {
                if !layout.chunks.first().is_some_and(|chunk| chunk.provisional) {
                    self.gaps.pass(super::Gap::Cut(offset))?;
                }
                offsets.remove(Offset(0)..offset + 1);
            }
        }
        Ok(())
    }

    pub async fn resolve_stop(&self, stop: &Stop, path: &str) -> Result<Position, Error> {
        match stop {
            Stop::Offset(offset) => {
                self.check_offset(*offset, &ReadOptions::default()).await.map(|_| Position::before(*offset))
            }
            Stop::Seek(offset) => Ok(Position::before(*offset)),
            Stop::Time(time) => self.position_at_time(*time, super::time::Bound::Stop).await,
            Stop::Number(_) | Stop::Cursor(Cursor { number: Some(_), .. }) => Err(Error::Invalid(
                "a file can't be trimmed to a number, or to the cursor of a read in the order of numbers"
                    .to_owned(),
            )),
            Stop::Cursor(cursor) => {
                self.check_cursor(cursor, path)?;
                let position = cursor.position();
                if let Some(seen) = position.history() {
                    self.check_history(seen, self.locate(Default::default(), 1).await?.version).await?;
                }
                Ok(position)
            }
        }
    }
}

impl Client {
    /// Drops a file's oldest chunks for good, and returns where it now starts. Only whole chunks go, and none with a
    /// record that a reader starting at `before` would return. A trim to a cursor also keeps what that reader may have
    /// to look back to, which is about [`Config::resend_window`](crate::Config::resend_window) of appends. A trim to
    /// a time keeps any chunk that was still open a few seconds before then. After a failover, any of them may keep as much
    /// for a consumer that has more writers than it can list, unless it overtakes that consumer.
    ///
    /// # Errors
    ///
    /// As [`prepare_trim`](Self::prepare_trim), and [`Error::Replaced`] if another file takes the path during the call.
    pub async fn trim(&self, path: &str, before: &Stop) -> Result<Offset, Error> {
        self.change(&self.prepare_trim(path, before).await?).await
    }

    /// The change that [`trim`](Self::trim) would make. It names the file that `before` was checked against (S20), and
    /// for a cursor it keeps the file from where a look-back from the lowest position may start (W8).
    ///
    /// # Errors
    ///
    /// [`Error::AmbiguousOffset`] for a bare offset where the file was wide, and [`Error::Invalid`] for a cursor from
    /// another file or cluster, or from a history that a restored backup lacks if new records lie below it.
    pub async fn prepare_trim(&self, path: &str, before: &Stop) -> Result<Trim, Error> {
        let opened = self.open(path, false).await?;
        let amended = *opened.amended;
        let source = self.source(opened, self.config().timeout);
        let mut offset = source.resolve_stop(before, path).await?.lowest();
        if let Stop::Cursor(cursor) = before {
            offset = offset.min(source.catch_up_start(cursor, amended).await?);
        }
        if let Stop::Time(time) = before {
            offset = offset.min(source.trim_limit_for_window(*time).await?);
        }
        let window = self.config().resend_window;
        if matches!(before, Stop::Cursor(_)) && !window.is_zero() {
            offset = offset.min(self.call(&FindResendHorizon { file: source.file, offset, window }).await?);
        }
        if !window.is_zero() && self.shared.identity.level().has(Feature::CommittedRecords) {
            offset =
                self.call(&FindConsumersHorizon { added: Added, file: source.file, offset, window }).await?;
        }
        let keep = Keep::From(offset);
        Ok(Trim { path: path.parse()?, file: source.file, keep })
    }

    /// Has the file's trims to cursors allow for a writer that retries for this long (W8).
    pub(crate) async fn declare_retry_time(
        &self,
        file: FileId,
        time: std::time::Duration,
    ) -> Result<(), Error> {
        if time > DEFAULT_RETRY_TIME && self.shared.identity.level().has(Feature::HeldTrims) {
            self.call(&DeclareRetryTime { added: Added, file, time }).await?;
        }
        Ok(())
    }
}
