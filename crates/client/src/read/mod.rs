//! Reading, in layers. [`survey`] finds out what may be read, [`fetch`] gets bytes from a replica, [`scan`] reads
//! ahead and has them [cut](cutter) into verified frames, and [`sieve`] drops padding and [`duplicates`].

mod cursor;
mod cutter;
pub mod duplicates;
mod fetch;
mod scan;
mod seek;
mod sieve;
mod split;
mod stretch;
mod survey;
#[cfg(test)]
mod tests;

use std::time::Duration;
use std::{fmt, vec};

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use protocol::Offset;
use protocol::messages::namespace::Opened;

pub use self::cursor::Cursor;
pub(crate) use self::fetch::Reputations;
use self::scan::Scan;
pub use self::sieve::{Record, RecordKind};
use self::sieve::{Sieve, Sifted};
pub use self::split::Split;
use self::survey::{Purpose, Source};
use crate::{Client, Error};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Start {
    /// The oldest record that hasn't been trimmed.
    #[default]
    Beginning,
    /// The first record at or after this offset, which may be any number.
    Offset(Offset),
    Cursor(Cursor),
    /// After every record that has been acknowledged when the reader is opened.
    End,
    /// That many records before the end.
    Last(u64),
}

#[derive(Clone, Debug)]
pub struct ReadOptions {
    pub from: Start,
    /// Stop before the first record at or after this offset.
    pub to: Option<Offset>,
    /// At the end of the file, wait for more. A follower also waits out any failure that can pass.
    pub follow: bool,
    /// Show duplicates and padding too.
    pub frames: bool,
    /// How long to keep trying without progress.
    pub give_up_after: Duration,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            from: Start::Beginning,
            to: None,
            follow: false,
            frames: false,
            give_up_after: Duration::from_secs(30),
        }
    }
}

/// Gives a file's records in order, each once and verified, including all that were acknowledged before it was
/// opened (S15, S16).
pub struct Reader {
    /// Holds the work in progress, which is what makes [`next`](Self::next) safe to cancel.
    batches: BoxStream<'static, Result<Option<Sifted>, Error>>,
    ready: vec::IntoIter<Record>,
    /// The place after `ready`.
    cursor: Cursor,
}

impl Client {
    pub async fn reader(&self, path: &str, mut options: ReadOptions) -> Result<Reader, Error> {
        let opened = self.open(path, false).await?;
        let (file, source) = (opened.file, self.source(opened, options.give_up_after));
        let cursor = match options.from {
            Start::Cursor(cursor) if cursor.file != file => {
                return Err(Error::Invalid(format!(
                    "the cursor is for another file than {path}, or one that it has replaced; start without it"
                )));
            }
            Start::Cursor(cursor) => cursor,
            Start::Offset(offset) => {
                Cursor { file, offset, is_boundary: source.chunk_start(offset) == offset }
            }
            Start::Beginning => Cursor::at_boundary(file, source.locate(Default::default(), 1).await?.start),
            Start::End | Start::Last(_) => {
                let end = source.find_end().await?;
                if !options.follow {
                    options.to = Some(options.to.map_or(end, |to| to.min(end)));
                }
                let count = if let Start::Last(count) = options.from { count } else { 0 };
                Cursor::at_boundary(file, source.find_last(count, end).await?)
            }
        };
        Ok(Reader::new(&source, cursor, &options))
    }

    fn source(&self, Opened { file, chunk_size }: Opened, give_up_after: Duration) -> Source {
        Source { client: self.clone(), file, chunk_size, give_up_after }
    }
}

impl Reader {
    fn new(source: &Source, cursor: Cursor, options: &ReadOptions) -> Self {
        let purpose = if options.follow { Purpose::Follow } else { Purpose::Snapshot };
        let boundary = if cursor.is_boundary { cursor.offset } else { source.chunk_start(cursor.offset) };
        let mut sieve = Sieve::new(source, Scan::new(source, purpose, boundary, options.to), cursor.offset);
        sieve.keeps_all_frames = options.frames;
        sieve.from_beginning = matches!(options.from, Start::Beginning | Start::Last(_));
        let batches = stream::unfold(sieve, |mut sieve| async { Some((sieve.next().await, sieve)) });
        Self { batches: batches.boxed(), ready: Vec::new().into_iter(), cursor }
    }

    /// The next record. `None` is the true end of the file or range, never a failure to see further.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Record>, Error> {
        loop {
            if let Some(record) = self.next_ready() {
                return Ok(Some(record));
            }
            let Some(Sifted { records, end }) = self.batches.next().await.expect("it never ends")? else {
                return Ok(None);
            };
            self.ready = records.into_iter();
            if end >= self.cursor.offset {
                self.cursor = Cursor::at_boundary(self.cursor.file, end);
            }
        }
    }

    /// The next record, if it has already arrived. When there is none is a good time to flush output.
    pub fn next_ready(&mut self) -> Option<Record> {
        self.ready.next()
    }

    /// The place after the last record that was returned.
    pub fn cursor(&self) -> Cursor {
        let next = self.ready.as_slice().first();
        next.map_or(self.cursor, |record| Cursor::at_boundary(self.cursor.file, record.offset))
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("cursor", &self.cursor()).finish()
    }
}
