//! Opening a reader: turning the start and the stop that a caller gave into positions.

use std::time::Duration;

use protocol::messages::namespace::Opened;
use protocol::{Offset, Version};

use super::cursor::Origin;
use super::gaps::{Gap, Gaps};
use super::moment::{InDoubt, Moment};
use super::offset_set::OffsetSet;
use super::pipeline::Query;
use super::position::Position;
use super::seal_wait::{SealWaits, SealWatch};
use super::source_file::SourceFile;
use super::time::Bound;
use super::{Cursor, ReadOptions, Reader, Start, Stop};
use crate::{Client, Error};

impl Client {
    /// Opens a file for reading.
    ///
    /// # Errors
    ///
    /// [`Error::NotFound`] if there is no such file, [`Error::Invalid`] for a cursor from another file or
    /// cluster, and
    /// [`Error::AmbiguousOffset`] or [`Error::AmbiguousLast`] where the file was wide.
    pub async fn reader(&self, path: &str, options: ReadOptions) -> Result<Reader, Error> {
        self.reader_at_path(path, options, SealWaits::default()).await
    }

    /// Like [`reader`](Self::reader), but calls `warn` if a seal holds a follower up before it has a [`SealWatch`].
    #[doc(hidden)]
    pub async fn reader_with_warnings(
        &self,
        path: &str,
        options: ReadOptions,
        warn: impl Fn(Error),
    ) -> Result<Reader, Error> {
        let waits = SealWaits::default();
        let mut watch = SealWatch::new(waits.clone());
        let follows = options.follow;
        let mut opening = Box::pin(self.reader_at_path(path, options, waits));
        loop {
            tokio::select! {
                biased;
                opened = &mut opening => return opened,
                wait = watch.next_wait(), if follows => warn(wait),
            }
        }
    }

    async fn reader_at_path(
        &self,
        path: &str,
        mut options: ReadOptions,
        waits: SealWaits,
    ) -> Result<Reader, Error> {
        options.asked.get_or_insert_with(Moment::now);
        if options.follow {
            self.refuse_in_snapshot("followed, since it never grows")?;
        }
        self.open_reader(self.open(path, false).await?, path, options, waits).await
    }

    /// Like [`reader`](Self::reader), for a file that has been looked up. `path` only names it in errors.
    #[doc(hidden)]
    pub async fn reader_of(&self, opened: Opened, path: &str, options: ReadOptions) -> Result<Reader, Error> {
        self.open_reader(opened, path, options, SealWaits::default()).await
    }

    pub(super) async fn open_reader(
        &self,
        opened: Opened,
        path: &str,
        mut options: ReadOptions,
        seal_waits: SealWaits,
    ) -> Result<Reader, Error> {
        let asked = options.asked.take().unwrap_or_else(Moment::now);
        options.allow_repeats |= options.allow_gaps;
        super::window::check_window(&options.from, options.to.as_ref())?;
        let amended = *opened.amended;
        let source = SourceFile {
            seal_waits,
            awaits_seals: options.follow,
            allows_repeats: options.allow_repeats,
            gaps: Gaps::of(&options),
            ..self.source(opened, options.give_up_after)
        };
        if options.is_numbered() {
            return Box::pin(source.numbered_reader(path, options, &asked)).await;
        }
        if options.offset_order && !options.follow {
            return Err(Error::Invalid(
                "offset order is for followers, since it waits for each lease to be sealed".to_owned(),
            ));
        }
        let mut undated = OffsetSet::default();
        let mut to = match &options.to {
            Some(Stop::Time(time)) => {
                let cut = source.cut_at_time(*time, Bound::Stop).await?;
                undated.insert_all(&cut.undated);
                Some(source.position_at(&cut))
            }
            Some(stop) => Some(source.resolve_stop(stop, path).await?),
            None => None,
        };
        let cursor_at = |position| Cursor { amended, ..source.cursor_at(position) };
        let cursor = match options.from {
            Start::Cursor(ref cursor) => {
                source.check_cursor(cursor, path)?;
                Box::pin(source.settle(cursor.clone(), amended)).await?
            }
            Start::Seek(offset) if !options.offset_order => cursor_at(Position::new(source.place_at(offset))),
            Start::Offset(offset) | Start::Seek(offset) => {
                if matches!(options.from, Start::Offset(_)) {
                    source.check_offset(offset).await?;
                }
                let place = source.place_at(offset);
                let scanned_from = source.boundary_at_or_after(place);
                let origin =
                    (offset > Offset(0)).then_some(Origin { scanned_from, delivered_from: Offset(0) });
                if origin.is_some() && amended > Version(0) {
                    let stop = to.as_ref().map_or(Offset(u64::MAX), |to| to.passed().end());
                    Box::pin(source.pass_lost_histories(offset..stop)).await?;
                }
                Cursor { origin, ..cursor_at(Position::new(place)) }
            }
            Start::Number(_) => unreachable!("such a read is numbered"),
            Start::Time(at) => {
                let mut cut = source.cut_at_time(at, Bound::Start).await?;
                if options.allow_repeats
                    && let Some(earlier) = Box::pin(source.start_after_trims(at, options.until())).await?
                {
                    cut = source.cut_at_time(earlier, Bound::Start).await?;
                }
                undated.insert_all(&cut.undated);
                let position = source.position_at(&cut);
                if source.is_window_trimmed(&options.from, options.to.as_ref()).await? {
                    source.gaps.pass(Gap::TrimmedWindow)?;
                }
                if let Some(lost) = Box::pin(source.history_lost_between(&cut, to.as_ref())).await? {
                    source.gaps.pass(Gap::Lost(lost))?;
                }
                let origin = Origin { scanned_from: position.head.offset, delivered_from: Offset(0) };
                Cursor { origin: options.is_window().then_some(origin), ..cursor_at(position) }
            }
            Start::Beginning => {
                let layout = source.locate(Default::default(), 1).await?;
                cursor_at(Position::at_version(layout.start, layout.version))
            }
            Start::End | Start::Last(_) => {
                let count = if let Start::Last(count) = options.from { count } else { 0 };
                let mut start = match (options.follow, count) {
                    (true, _) => source.end_at(&asked, InDoubt::New).await?,
                    (false, 0) => source.end_at(&asked, InDoubt::Old).await?,
                    (false, _) => source.find_end().await?,
                };
                let before_stop = to.iter().cloned().fold(start.clone(), Position::intersection);
                if !options.follow {
                    to = Some(before_stop.clone());
                }
                if count > 0 {
                    start = before_stop;
                    let last = Box::pin(source.find_last(count, &start, amended)).await?;
                    if last.is_whole_file && amended > Version(0) {
                        undated.insert(Offset(0)..last.start.offset + 1);
                    }
                    if amended > Version(0) {
                        undated.insert_all(&Box::pin(source.losses_beside(last.start.offset)).await?);
                    }
                    start = start.intersection(Position::new(last.start));
                }
                cursor_at(start)
            }
        };
        source.pass_losses_among(undated).await?;
        let follows_none = cursor.origin.is_none() && !matches!(options.from, Start::Cursor(_));
        let first_amended = if follows_none { amended } else { Version(0) };
        Ok(Reader::new(source, cursor, Query { first_amended, ..Query::new(options, to) }))
    }

    pub(super) fn source(
        &self,
        Opened { cluster, file, chunk_size, .. }: Opened,
        give_up_after: Duration,
    ) -> SourceFile {
        SourceFile {
            client: self.clone(),
            cluster,
            file,
            chunk_size,
            give_up_after,
            allows_repeats: false,
            gaps: Gaps::default(),
            splits_window: false,
            given_up: Default::default(),
            marking: Default::default(),
            known_amendment: None,
            seal_waits: Default::default(),
            awaits_seals: false,
        }
    }
}
