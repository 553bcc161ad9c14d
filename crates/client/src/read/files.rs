//! A reader of a file, a directory or a pattern.

use std::fmt;

use futures::FutureExt;
use imbl::OrdMap;
use parking_lot::Mutex;
use protocol::level::Feature;
use protocol::{ClusterId, FileId, Offset, RecordNumber};

use super::files_cursor::{FilesCursor, ManyPlaces, Places, checksum_of};
use super::seal_wait::SealWaits;
use super::{Cursor, ReadOptions, Reader, Record, SealWatch, Start, Stop};
use crate::file_set::{FileSet, Known, Observer, Plan, Selection, Source};
use crate::{Client, Error, FoundFile};

/// No cluster remembers this move.
const UNKNOWN_MOVE: u64 = u64::MAX;

/// Returns the records of a file, of all the files beneath a directory, or of those that a pattern matches.
///
/// It gives one file after another, in order of path. A follower then gives new records as they come, in no order between
/// files, and takes up new files within a second. [`Client::read_files`] makes one. Unlike a [`Reader`], one of several files
/// can't outlive its tokio runtime.
pub struct FilesReader(Files);

enum Files {
    One(Box<Reader>),
    Many(Box<Many>),
}

struct Many {
    set: FileSet<FileReader, OrdMap<FileId, Cursor>>,
    cluster: ClusterId,
    /// Otherwise the cluster's level left no trace of them, so a read from this one's cursor can't tell what it has missed.
    knows_removals: bool,
    first_skipped: Option<Error>,
}

struct FileReader {
    reader: Reader,
    follows: bool,
}

struct Options {
    read: ReadOptions,
    /// The places of the cursor that the read began at, until their files have been opened.
    saved: Mutex<OrdMap<FileId, Cursor>>,
    seal_waits: SealWaits,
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
        let mut saved = None;
        match cursor.map(|it| it.0) {
            Some(Places::One(cursor)) => options.from = Start::Cursor(cursor),
            Some(Places::Many(places)) => saved = Some(places),
            None => {}
        }
        let selection = match self.reader_with_warnings(path, options.clone(), warn).await {
            Ok(_) if saved.is_some() => return Err(is_for_another(path)),
            Ok(reader) => return Ok(reader.into()),
            Err(error) => Selection::instead_of(path, error)?,
        };
        Ok(FilesReader(Files::Many(Box::new(Box::pin(self.read_many(selection, options, saved)).await?))))
    }

    async fn read_many(
        &self,
        selection: Selection,
        mut read: ReadOptions,
        saved: Option<ManyPlaces>,
    ) -> Result<Many, Error> {
        check_bounds(&selection, &read)?;
        let cluster = self.cluster_id().await?;
        if saved
            .as_ref()
            .is_some_and(|it| (it.cluster, it.path_checksum) != (cluster, checksum_of(&selection.path)))
        {
            return Err(is_for_another(selection.path.as_str()));
        }
        // Opening a reader waits for the time at which it stops, so there is nothing to follow afterwards.
        let has_stop = read.to.is_some();
        read.follow &= !has_stop || read.offset_order;
        let knows_removals = self.snapshot.is_some() || self.known_level().has(Feature::Renames);
        if !knows_removals && (saved.is_some() || read.follow && !has_stop) {
            self.known_level().require(Feature::Renames)?;
        }
        if saved.is_some() {
            // A cursor overrides the start, for the files that have come since it was saved too.
            read.from = Start::Beginning;
        }
        let (has_looked, next_move) = (saved.is_some(), saved.as_ref().and_then(|it| it.next_move));
        let saved = saved.map(|it| it.all_cursors()).unwrap_or_default();
        let owed = saved.keys().map(|id| (*id, selection.path.clone())).collect();
        let known = Known { owed, next_move, has_looked, ..Known::default() };
        let plan = Plan {
            client: self.clone(),
            selection,
            follows: read.follow && !has_stop,
            allows_gaps: read.allow_gaps,
            on_gap: read.on_gap.clone(),
            consumer: None,
            named_removals: Mutex::default(),
            options: Options { read, saved: saved.into(), seal_waits: SealWaits::default() },
        };
        let mut set = FileSet::open(plan, OrdMap::new(), known).await?;
        set.plan.options.saved.lock().clear();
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

impl FileReader {
    async fn at(plan: &Plan<Self>, file: &FoundFile, from: Start, follows: bool) -> Result<Self, Error> {
        let Options { read, seal_waits, .. } = &plan.options;
        let on_gap = read.on_gap.in_file(&file.path);
        let options = ReadOptions {
            from,
            follow: follows,
            offset_order: follows && read.offset_order,
            on_gap,
            ..read.clone()
        };
        let opening = plan.client.open_reader(file.opened.clone(), &file.path, options, seal_waits.clone());
        Ok(Self { reader: opening.await?, follows })
    }
}

impl Source for FileReader {
    type Options = Options;

    const READ_AT_ONCE: usize = 16;

    async fn open(plan: &Plan<Self>, file: &FoundFile, is_new: bool) -> Result<Self, Error> {
        let Options { read, saved, .. } = &plan.options;
        let saved = saved.lock().get(&file.opened.file).cloned();
        let from = match (saved, &read.from) {
            (Some(cursor), _) => Start::Cursor(cursor),
            (None, from) if !is_new || matches!(from, Start::Time(_)) => from.clone(),
            // Unlike the beginning, these fail if the file has been trimmed before it was found.
            (None, _) if read.number_order => Start::Number(RecordNumber(0)),
            (None, _) => Start::Offset(Offset(0)),
        };
        let follows = read.follow && (read.offset_order || matches!(from, Start::End | Start::Last(_)));
        Self::at(plan, file, from, follows).boxed().await
    }

    fn follows(&self) -> bool {
        self.follows
    }

    async fn reopen(&mut self, plan: &Plan<Self>, file: &FoundFile, follows: bool) -> Result<(), Error> {
        let (from, old) = (Start::Cursor(self.reader.cursor()), &file.opened);
        let file = FoundFile {
            opened: plan.client.open_for_reading(old.file, old.chunk_size).await?,
            ..file.clone()
        };
        *self = Self::at(plan, &file, from, follows).boxed().await?;
        Ok(())
    }

    async fn wait(&mut self) -> Result<bool, Error> {
        Ok(self.reader.peek().await?.is_some())
    }
}

impl Observer<FileReader> for OrdMap<FileId, Cursor> {
    fn note(&mut self, file: FileId, source: &FileReader) {
        self.insert(file, source.reader.cursor());
    }

    fn forget(&mut self, file: FileId) {
        self.remove(&file);
    }
}

impl From<Reader> for FilesReader {
    fn from(reader: Reader) -> Self {
        Self(Files::One(Box::new(reader)))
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
        let many = match &mut self.0 {
            Files::One(reader) => return Ok(Some(reader)),
            Files::Many(many) => many,
        };
        let is_ready = many.set.current_mut().is_some_and(|it| it.source_mut().reader.has_ready());
        if !is_ready && let Err(error) = many.set.advance().await {
            if matches!(error.cause(), Error::Undecodable { .. }) {
                many.first_skipped.get_or_insert_with(|| error.clone());
            }
            return Err(error);
        }
        Ok(many.set.current_mut().map(|entry| &mut entry.source_mut().reader))
    }

    /// Like [`Reader::next_ready`].
    #[inline]
    pub fn next_ready(&mut self) -> Option<Record> {
        match &mut self.0 {
            Files::One(reader) => reader.next_ready(),
            Files::Many(many) => many.set.current_mut()?.source_mut().reader.next_ready(),
        }
    }

    /// The path that the last record's file had when it was found, unless this reads a single file. A file that had already
    /// left has one that it had before, or else the directory's or the pattern's.
    #[inline]
    pub fn path(&self) -> Option<&str> {
        match &self.0 {
            Files::One(_) => None,
            Files::Many(many) => many.set.current().map(|entry| entry.file().path.as_str()),
        }
    }

    /// Whether it reads a directory or a pattern.
    pub fn has_many_files(&self) -> bool {
        matches!(self.0, Files::Many(_))
    }

    /// The position after the last record that was returned. Save it only once every record so far has been processed.
    pub fn cursor(&self) -> FilesCursor {
        let Many { set, cluster, knows_removals, .. } = match &self.0 {
            Files::One(reader) => return FilesCursor(Places::One(reader.cursor())),
            Files::Many(many) => &**many,
        };
        FilesCursor(Places::Many(ManyPlaces {
            cluster: *cluster,
            path_checksum: checksum_of(&set.plan.selection.path),
            next_move: if *knows_removals { set.next_move } else { Some(UNKNOWN_MOVE) },
            cursors: set.observer.clone(),
            current: set.current().map(|entry| entry.source().reader.cursor()),
        }))
    }

    /// Like [`Reader::check_nothing_skipped`].
    #[doc(hidden)]
    pub fn check_nothing_skipped(&mut self) -> Result<(), Error> {
        match &mut self.0 {
            Files::One(reader) => reader.check_nothing_skipped(),
            Files::Many(many) => {
                many.first_skipped.take().filter(|_| !many.set.plan.allows_gaps).map_or(Ok(()), Err)
            }
        }
    }

    /// Like [`Reader::seal_watch`], for whichever file has waited longest.
    pub fn seal_watch(&self) -> SealWatch {
        match &self.0 {
            Files::One(reader) => reader.seal_watch(),
            Files::Many(many) => SealWatch::new(many.set.plan.options.seal_waits.clone()),
        }
    }
}

impl fmt::Debug for FilesReader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("FilesReader").field("path", &self.path()).finish_non_exhaustive()
    }
}
