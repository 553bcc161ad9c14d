//! A reader of a file, a directory or a pattern.

use std::fmt;

use futures::FutureExt;
use imbl::OrdMap;
use protocol::ClusterId;
use protocol::level::Feature;

use super::file_reader::{FileReader, Options};
use super::files_cursor::{FilesCursor, ManyPlaces, Places, checksum_of};
use super::seal_wait::SealWaits;
use super::{Cursor, ReadOptions, Reader, Record, SealWatch, Start, Stop};
use crate::consume::is_passing;
use crate::file_set::{Account, FileSet, Ledger, Plan, Selection, Source, Widening};
use crate::{Client, Error};

/// No cluster remembers this move.
const UNKNOWN_MOVE: u64 = u64::MAX;

/// Returns the records of a file, of all the files beneath a directory, or of those that a pattern matches.
///
/// It gives one file after another, in order of path. A follower then gives new records as they come, in no order between
/// files, and takes up new files within a second. [`Client::read_files`] makes one. Unlike a [`Reader`], one of several files
/// can't outlive its tokio runtime.
pub struct FilesReader(Files);

enum Files {
    /// A follower's file may become the first of a directory, which is then read with these options.
    One(Box<Reader>, Option<Box<(Widening, ReadOptions)>>),
    Many(Box<Many>),
}

struct Many {
    set: FileSet<FileReader>,
    cluster: ClusterId,
    /// Otherwise the cluster's level left no trace of them, so a read from this one's cursor can't tell what it has missed.
    knows_removals: bool,
    first_skipped: Option<Error>,
}

/// Where a read of several files begins.
enum Origin {
    Options,
    Cursor(ManyPlaces),
    /// The path was one file's, whose reader got this far. It became a directory's at this move or later.
    OneFile(Cursor, u64),
}

impl Client {
    /// Opens a file, a directory or a pattern for reading, from `cursor` if there is one, and otherwise as `options` say.
    ///
    /// In a pattern, `*`, `?` and `[a-z]` match within a name, and `**` matches any number of names. A path that exists is never
    /// taken for one. Each file has its own offsets and numbers, so several can be bounded only by times, or by [`Start::Last`]
    /// and [`Start::End`], which apply to each.
    ///
    /// # Errors
    ///
    /// As [`reader`](Self::reader). The error of one file among several is an [`Error::InFile`].
    pub async fn read_files(
        &self,
        path: &str,
        options: ReadOptions,
        cursor: Option<FilesCursor>,
    ) -> Result<FilesReader, Error> {
        self.read_files_with_warnings(path, options, cursor, drop).await
    }

    /// Like [`read_files`](Self::read_files), with the `warn` of [`reader_with_warnings`](Self::reader_with_warnings).
    #[doc(hidden)]
    pub async fn read_files_with_warnings(
        &self,
        path: &str,
        mut options: ReadOptions,
        cursor: Option<FilesCursor>,
        warn: impl Fn(Error),
    ) -> Result<FilesReader, Error> {
        options.asked.get_or_insert_with(crate::Moment::now);
        let mut origin = Origin::Options;
        match cursor.map(|it| it.0) {
            Some(Places::One(cursor)) => options.from = Start::Cursor(cursor),
            Some(Places::Many(places)) => origin = Origin::Cursor(*places),
            None => {}
        }
        let is_endless = options.follow && options.to.is_none();
        let mark = if is_endless { Widening::mark(self, path).await? } else { None };
        let selection = match self.reader_with_warnings(path, options.clone(), warn).await {
            Ok(_) if matches!(origin, Origin::Cursor(_)) => return Err(is_for_another(path)),
            Ok(reader) => {
                let (path, file) = (path.parse()?, reader.pipeline.source.file);
                let widening = mark.map(|mark| Box::new((Widening::new(self, path, file, mark), options)));
                return Ok(FilesReader(Files::One(Box::new(reader), widening)));
            }
            Err(error) => Selection::instead_of(path, error)?,
        };
        if let (Origin::Options, Start::Cursor(cursor)) = (&origin, &options.from)
            && self.is_first_partition(cursor, &selection).await
        {
            origin = Origin::OneFile(cursor.clone(), UNKNOWN_MOVE);
            options.from = Start::Beginning;
        }
        check_bounds(&selection, &options)?;
        let many = self.read_many(selection, options, origin, SealWaits::default()).boxed().await?;
        Ok(FilesReader(Files::Many(Box::new(many))))
    }

    async fn is_first_partition(&self, cursor: &Cursor, directory: &Selection) -> bool {
        let opened = self.open(&format!("{}/0", directory.path), false).await;
        opened.is_ok_and(|it| (it.cluster, it.file) == (cursor.cluster, cursor.file))
    }

    async fn read_many(
        &self,
        selection: Selection,
        mut read: ReadOptions,
        origin: Origin,
        seal_waits: SealWaits,
    ) -> Result<Many, Error> {
        let (cluster, path) = (self.cluster_id().await?, selection.path.clone());
        let saved = match origin {
            Origin::Options => None,
            Origin::Cursor(places)
                if (places.cluster, places.path_checksum) != (cluster, checksum_of(&path)) =>
            {
                return Err(is_for_another(path.as_str()));
            }
            Origin::Cursor(places) => Some(places.whole_ledger()),
            Origin::OneFile(cursor, mark) => {
                read.number_order |= cursor.number.is_some();
                let (file, account) = (cursor.file, Account { place: Some(cursor), ..Account::default() });
                Some(Ledger::new(Some(mark), OrdMap::unit(file, account)))
            }
        };
        // Opening a reader waits for the time at which it stops, so there is nothing to follow afterwards. A follower
        // from the end still starts where the files ended before that wait.
        let has_stop = read.to.is_some();
        let is_from_end = saved.is_none() && matches!(read.from, Start::End | Start::Last(_));
        read.follow &= !has_stop || read.offset_order || is_from_end;
        let (follows, has_begun) = (read.follow && !has_stop, saved.is_some());
        let knows_removals = self.snapshot.is_some() || self.known_level().has(Feature::Renames);
        if !knows_removals && (has_begun || follows) {
            self.known_level().require(Feature::Renames)?;
        }
        if has_begun {
            // A cursor overrides the start, for the files that have come since it was saved too.
            read.from = Start::Beginning;
        }
        let plan = Plan::<FileReader> {
            client: self.clone(),
            selection,
            follows,
            allows_repeats: read.allow_repeats || read.allow_gaps,
            allows_gaps: read.allow_gaps,
            on_gap: read.on_gap.clone(),
            consumer: None,
            listed_count: Default::default(),
            options: Options { read, seal_waits, is_from_cursor: has_begun },
        };
        let ledger = match saved {
            // Only a snapshot's cursor has no mark.
            Some(saved) if saved.mark.is_none() != self.snapshot.is_some() => {
                return Err(is_for_another_view());
            }
            Some(saved) => saved,
            None => Ledger::new(plan.next_move().await?, OrdMap::new()),
        };
        let look = plan.look(ledger.mark, !has_begun).await?;
        // A snapshot never changes, and no other has files with the same ids.
        if has_begun && self.snapshot.is_some() && !ledger.accounts.keys().eq(&look.sighting.listed) {
            return Err(is_for_another_view());
        }
        let mut set = FileSet::open(plan, ledger, look, has_begun).await?;
        if let Some(until) = set.plan.options.read.until() {
            if set.is_empty() {
                self.await_time(None, until).await?;
            }
            // A file may have been made during that wait.
            set.look_again().await?;
        }
        Ok(Many { set, cluster, knows_removals, first_skipped: None })
    }
}

fn is_for_another_view() -> Error {
    Error::Invalid(
        "a cursor works only where it was saved, in one snapshot or in the live files, and this one was saved elsewhere; \
         start without it"
            .to_owned(),
    )
}

fn is_for_another(path: &str) -> Error {
    Error::Invalid(format!(
        "the cursor is for another directory, pattern or cluster than {path}; start without it"
    ))
}

fn check_bounds(selection: &Selection, options: &ReadOptions) -> Result<(), Error> {
    let path = &selection.path;
    match (&options.from, &options.to) {
        (Start::Beginning | Start::Time(_) | Start::End | Start::Last(_), None | Some(Stop::Time(_))) => {
            Ok(())
        }
        (Start::Cursor(_), _) => {
            Err(Error::Invalid(format!("the cursor is for one file, and {path} is a directory or a pattern")))
        }
        _ => Err(Error::Invalid(format!(
            "{path} is a directory or a pattern, and each file has its own offsets and numbers; bound the read by time"
        ))),
    }
}

impl From<Reader> for FilesReader {
    fn from(reader: Reader) -> Self {
        Self(Files::One(Box::new(reader), None))
    }
}

impl FilesReader {
    /// Like [`Reader::next`].
    pub async fn next(&mut self) -> Result<Option<Record>, Error> {
        let Some(reader) = self.next_reader().await? else { return Ok(None) };
        reader.next().await
    }

    /// Like [`Reader::peek`].
    pub async fn peek(&mut self) -> Result<Option<&Record>, Error> {
        let Some(reader) = self.next_reader().await? else { return Ok(None) };
        reader.peek().await
    }

    /// The reader that the next record is to come from. Among several, this waits until one has a record ready, or all have ended.
    async fn next_reader(&mut self) -> Result<Option<&mut Reader>, Error> {
        while let Files::One(reader, Some(widening)) = &mut self.0
            && !reader.has_ready()
        {
            let (widening, options) = &mut **widening;
            let (directory, mark) = tokio::select! {
                biased;
                widened = widening.wait() => widened,
                peeked = reader.peek() => {
                    peeked?;
                    break;
                }
            };
            let (client, seal_waits) =
                (&reader.pipeline.source.client, reader.pipeline.source.seal_waits.clone());
            let origin = Origin::OneFile(reader.cursor(), mark);
            match client.read_many(directory, options.clone(), origin, seal_waits).boxed().await {
                Err(error) if is_passing(&error) => runtime::sleep(client.config().backoff_max).await,
                many => {
                    self.0 =
                        Files::Many(Box::new(Many { first_skipped: reader.first_skipped.clone(), ..many? }))
                }
            }
        }
        let many = match &mut self.0 {
            Files::One(reader, _) => return Ok(Some(reader)),
            Files::Many(many) => many,
        };
        let is_ready = many.set.current_mut().is_some_and(|it| it.source_mut().reader.has_ready());
        if !is_ready && let Err(error) = many.set.advance().await {
            if matches!(error.cause(), Error::Undecodable { .. }) {
                many.first_skipped.get_or_insert_with(|| error.clone());
            }
            return Err(error);
        }
        Ok(many.set.current_mut().map(|member| &mut member.source_mut().reader))
    }

    /// Like [`Reader::next_ready`].
    #[inline]
    pub fn next_ready(&mut self) -> Option<Record> {
        match &mut self.0 {
            Files::One(reader, _) => reader.next_ready(),
            Files::Many(many) => many.set.current_mut()?.source_mut().reader.next_ready(),
        }
    }

    /// The path that the last record's file had when it was found, unless this reads a single file. A file that had already
    /// left has one that it had before, or else the directory's or the pattern's.
    #[inline]
    pub fn path(&self) -> Option<&str> {
        match &self.0 {
            Files::One(..) => None,
            Files::Many(many) => many.set.current().map(|member| member.path()),
        }
    }

    /// Whether it reads a directory or a pattern.
    pub fn has_many_files(&self) -> bool {
        matches!(self.0, Files::Many(_))
    }

    /// The position after the last record that was returned. Save it only once every record so far has been processed.
    pub fn cursor(&self) -> FilesCursor {
        let Many { set, cluster, knows_removals, .. } = match &self.0 {
            Files::One(reader, _) => return FilesCursor(Places::One(reader.cursor())),
            Files::Many(many) => &**many,
        };
        let mut ledger = set.ledger.clone();
        if !knows_removals {
            ledger.mark = Some(UNKNOWN_MOVE);
        }
        let current = set.current().map(|member| {
            let file = member.source().reader.pipeline.source.file;
            let mut account = ledger.accounts[&file].clone();
            member.source().note(&mut account);
            (file, account)
        });
        FilesCursor(Places::Many(Box::new(ManyPlaces {
            cluster: *cluster,
            path_checksum: checksum_of(&set.plan.selection.path),
            ledger,
            current,
            is_numbered: set.plan.options.read.number_order,
            is_for_level_3: !set.plan.client.known_level().has(Feature::SetConsumers),
        })))
    }

    /// Like [`Reader::check_nothing_skipped`].
    #[doc(hidden)]
    pub fn check_nothing_skipped(&mut self) -> Result<(), Error> {
        match &mut self.0 {
            Files::One(reader, _) => reader.check_nothing_skipped(),
            Files::Many(many) => {
                many.first_skipped.take().filter(|_| !many.set.plan.allows_gaps).map_or(Ok(()), Err)
            }
        }
    }

    /// Like [`Reader::seal_watch`], for whichever file has waited longest.
    pub fn seal_watch(&self) -> SealWatch {
        match &self.0 {
            Files::One(reader, _) => reader.seal_watch(),
            Files::Many(many) => SealWatch::new(many.set.plan.options.seal_waits.clone()),
        }
    }
}

impl fmt::Debug for FilesReader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("FilesReader").field("path", &self.path()).finish_non_exhaustive()
    }
}
