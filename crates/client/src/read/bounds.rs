//! Checking the offsets and cursors that callers give as the bounds of a read or a trim (W7, W8).

use protocol::Offset;
use protocol::messages::housekeeping::{Keep, Trim};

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
        if cursor.file != self.file {
            return Err(Error::Invalid(format!(
                "the cursor is for another file than {path}, or one that it has replaced; start without it"
            )));
        }
        cursor.position().is_valid().then_some(()).ok_or_else(not_a_cursor)
    }

    pub async fn resolve_stop(&self, stop: &Stop, path: &str) -> Result<Position, Error> {
        match stop {
            Stop::Offset(offset) => self.check_offset(*offset).await.map(|()| Position::before(*offset)),
            Stop::Seek(offset) => Ok(Position::before(*offset)),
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
    /// record that a reader starting at `before` would return.
    ///
    /// # Errors
    ///
    /// As [`trim_offset`](Self::trim_offset).
    pub async fn trim(&self, path: &str, before: &Stop) -> Result<Offset, Error> {
        let keep = Keep::From(self.trim_offset(path, before).await?);
        self.change(&Trim { path: path.parse()?, keep }).await
    }

    /// The offset from which a [`trim`](Self::trim) would keep the file. For a cursor, it is the lowest position (W8).
    ///
    /// # Errors
    ///
    /// [`Error::AmbiguousOffset`] for a bare offset where the file was wide, and [`Error::Invalid`] for a cursor from
    /// another file, or from a history that a restored backup lacks if new records lie below it.
    pub async fn trim_offset(&self, path: &str, before: &Stop) -> Result<Offset, Error> {
        let source = self.source(self.open(path, false).await?, self.config().timeout);
        Ok(source.resolve_stop(before, path).await?.lowest())
    }
}
