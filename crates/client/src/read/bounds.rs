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
use super::{Cursor, Stop};
use crate::{Client, Error};

impl SourceFile {
    /// Refuses a bare offset in the range of a concurrent lease, unless it is the file's start (W7).
    pub async fn check_offset(&self, offset: Offset) -> Result<(), Error> {
        let index = self.chunk_size.index_of(offset);
        let layout = self.locate(index, 1).await?;
        let is_start = offset == layout.start || offset == Offset(0);
        if !is_start && layout.concurrent.iter().any(|lease| lease.chunks.contains(&index)) {
            runtime::cover("a bare offset is refused");
            return Err(Error::AmbiguousOffset { offset });
        }
        Ok(())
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

    pub async fn resolve_stop(&self, stop: &Stop, path: &str) -> Result<Position, Error> {
        match stop {
            Stop::Offset(offset) => self.check_offset(*offset).await.map(|()| Position::before(*offset)),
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
    /// a time keeps any chunk that was still open a few seconds before then.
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
        // Until verdicts are stored, a consumer has only the first copy to tell a resend by.
        if !window.is_zero() && !self.known_level().has(Feature::Verdicts) {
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
        if time > DEFAULT_RETRY_TIME {
            self.call(&DeclareRetryTime { added: Added, file, time }).await?;
        }
        Ok(())
    }
}
