//! Reading, in layers. [`survey`] asks what the file holds, and [`scope`] decides how much of that may be read.
//! [`fetch`] gets bytes from a replica, [`scan`] reads ahead and has them [cut](cutter) into verified frames, and
//! [`sieve`] drops padding and [`duplicates`].

mod cursor;
mod cutter;
mod doubts;
pub mod duplicates;
mod fetch;
mod record;
mod scan;
mod scope;
mod seek;
mod sieve;
mod source;
mod split;
mod stretch;
mod survey;
#[cfg(test)]
mod tests;

use std::time::Duration;
use std::{fmt, vec};

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use protocol::messages::namespace::Opened;
use protocol::{Chunk, Offset};
use runtime::Task;

pub use self::cursor::Cursor;
pub(crate) use self::fetch::Reputations;
pub use self::record::{Record, RecordKind};
use self::scan::Scan;
use self::scope::Purpose;
use self::seek::Last;
use self::sieve::{Sieve, Sifted};
use self::source::Source;
pub use self::split::Split;
use crate::{Client, Error};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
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
    /// How long a follower waits for a failover's seal to settle before it gives that chunk's records. It spares
    /// repeats to one that will be resumed from a bare offset. A cursor has no need of it.
    pub hold_back_for: Duration,
    /// A resent record's first copy may be just before the reader's start, where a failover has yet to settle. This
    /// gives the record after a brief wait, in place of [`Error::Unsettled`]. [`Start::End`] and [`Start::Last`]
    /// imply it, since they carry on from no other reader.
    pub allow_repeats: bool,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            from: Start::Beginning,
            to: None,
            follow: false,
            frames: false,
            give_up_after: Duration::from_secs(30),
            hold_back_for: Duration::ZERO,
            allow_repeats: false,
        }
    }
}

/// Gives a file's records in order, each once and verified, including all that were acknowledged before it was
/// opened (S15, S16).
pub struct Reader {
    /// Holds the work in progress, which is what makes [`next`](Self::next) safe to cancel.
    batches: BoxStream<'static, Result<Option<Sifted>, Error>>,
    ready: vec::IntoIter<Record>,
    ready_may_drop_out: bool,
    /// The place after `ready`, and the history before it.
    cursor: Cursor,
    source: Source,
    /// Asks what has become of the chunks that the cursor has doubts about.
    review: Option<Task<Vec<Chunk>>>,
}

impl Client {
    pub async fn reader(&self, path: &str, mut options: ReadOptions) -> Result<Reader, Error> {
        let opened = self.open(path, false).await?;
        let (file, source) = (opened.file, self.source(opened, options.give_up_after));
        let allows_repeats = options.allow_repeats || matches!(options.from, Start::End | Start::Last(_));
        let source = Source { hold_back_for: options.hold_back_for, allows_repeats, ..source };
        let mut last = Last::default();
        let cursor = match options.from {
            Start::Cursor(ref cursor) if cursor.file != file => {
                return Err(Error::Invalid(format!(
                    "the cursor is for another file than {path}, or one that it has replaced; start without it"
                )));
            }
            Start::Cursor(ref cursor) => cursor.clone(),
            Start::Offset(offset) => Cursor::new(file, offset, source.chunk_start(offset) == offset),
            Start::Beginning => Cursor::at_boundary(file, source.locate(Default::default(), 1).await?.start),
            Start::End | Start::Last(_) => {
                let end = source.find_end().await?;
                let is_to_the_end = !options.follow && options.to.is_none();
                if !options.follow {
                    options.to = Some(options.to.map_or(end, |to| to.min(end)));
                }
                let count = if let Start::Last(count) = options.from { count } else { 0 };
                last = source.find_last(count, end).await?;
                if !is_to_the_end {
                    last.records = 0;
                }
                Cursor::at_boundary(file, last.start)
            }
        };
        Ok(Reader::new(&source, cursor, &options, Purpose::Retrace, last))
    }

    fn source(&self, Opened { file, chunk_size }: Opened, give_up_after: Duration) -> Source {
        let (client, hold_back_for) = (self.clone(), Duration::ZERO);
        Source { client, file, chunk_size, give_up_after, hold_back_for, allows_repeats: false }
    }
}

impl Reader {
    /// `retrace_as` is how to read what others deliver, from the cursor's origin to its place.
    fn new(source: &Source, cursor: Cursor, options: &ReadOptions, retrace_as: Purpose, last: Last) -> Self {
        let purpose = if options.follow { Purpose::Follow } else { Purpose::Snapshot };
        let boundary = if cursor.is_boundary { cursor.offset } else { source.chunk_start(cursor.offset) };
        let mut sieve = Sieve::new(source, Scan::new(source, purpose, boundary, options.to), &cursor);
        (sieve.keeps_all_frames, sieve.retrace_as, sieve.owed) = (options.frames, retrace_as, last);
        sieve.from_beginning = matches!(options.from, Start::Beginning | Start::Last(_));
        let batches = stream::unfold(sieve, |mut sieve| async { Some((sieve.next().await, sieve)) });
        let (batches, ready, source) = (batches.boxed(), Vec::new().into_iter(), source.clone());
        let mut reader = Self { batches, ready, ready_may_drop_out: false, cursor, source, review: None };
        reader.review_doubts(Duration::ZERO);
        reader
    }

    /// The next record. `None` is the true end of the file or range, never a failure to see further.
    ///
    /// Cancelling this loses nothing, and after an error it can be called again.
    pub async fn next(&mut self) -> Result<Option<Record>, Error> {
        loop {
            if let Some(record) = self.next_ready() {
                return Ok(Some(record));
            }
            self.review_doubts(self.source.client.config().finalize_timeout);
            let Some(Sifted { records, end, may_drop_out, .. }) =
                self.batches.next().await.expect("it never ends")?
            else {
                return Ok(None);
            };
            (self.ready, self.ready_may_drop_out) = (records.into_iter(), may_drop_out);
            if end >= self.cursor.offset {
                (self.cursor.offset, self.cursor.is_boundary) = (end, true);
            }
        }
    }

    /// The next record, if it has already arrived. When there is none is a good time to flush output.
    pub fn next_ready(&mut self) -> Option<Record> {
        let record = self.ready.next()?;
        self.cursor.origin.get_or_insert(record.offset);
        if record.kind == RecordKind::Record {
            self.cursor.doubts.handle_delivery(&record, self.ready_may_drop_out);
        }
        Some(record)
    }

    /// The place after the last record that was returned, whether or not the caller has dealt with it. Save it only
    /// once every record returned so far has been.
    pub fn cursor(&self) -> Cursor {
        let next = self.ready.as_slice().first();
        Cursor { offset: next.map_or(self.cursor.offset, |record| record.offset), ..self.cursor.clone() }
    }

    /// Keeps the cursor short once seals have settled. No record waits for this.
    fn review_doubts(&mut self, delay: Duration) {
        if let Some(chunks) = self.review.as_mut().and_then(FutureExt::now_or_never) {
            self.cursor.doubts.handle_chunks(&chunks, self.source.chunk_size);
            self.review = None;
        }
        if self.review.is_none() && !self.cursor.doubts.is_empty() {
            let (source, offset) = (self.source.clone(), self.cursor.doubts.any_offset().unwrap_or_default());
            self.review = Some(Task::spawn(async move {
                runtime::sleep(delay).await;
                let layout = source.locate(source.chunk_size.index_of(offset), u32::MAX).await;
                layout.map(|layout| layout.chunks).unwrap_or_default()
            }));
        }
    }
}

impl fmt::Debug for Reader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reader").field("cursor", &self.cursor()).finish()
    }
}
