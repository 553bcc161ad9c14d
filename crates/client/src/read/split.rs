//! Dividing a file among the workers of a batch job.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use protocol::messages::namespace::Opened;
use protocol::messages::places::SETTLING_DELAY;
use protocol::{Addr, ChunkSize, ClusterId, FileId, Offset, RecordNumber, Version};
use serde::{Deserialize, Serialize};

use super::cursor::Origin;
use super::gaps::{Gap, Gaps, OnGap};
use super::locate::Locator;
use super::numbered::splits::NumberedPart;
use super::offset_set::OffsetSet;
use super::pipeline::Query;
use super::plan::Extent;
use super::position::{LeasePosition, Place, Position};
use super::visibility::ReadMode;
use super::window::check_window;
use super::{Cursor, ReadOptions, Reader, Start, Stop};
use crate::found_file::FILES_AT_ONCE;
use crate::{Client, Error, FoundFile};

const EMPTY_WAIT_MAX: Duration = Duration::from_secs(60).saturating_add(SETTLING_DELAY);

/// A range of a file, for one worker of a batch job. Between them, a file's splits give each of its records once, or
/// one of them fails (S16).
///
/// [`Client::splits`] makes them, and [`Client::read_split`] reads one. They can be serialized and sent to other
/// processes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The cluster that has the file.
    pub cluster: ClusterId,
    /// The file that it is part of.
    pub file: FileId,
    /// The cluster's chunk size.
    pub chunk_size: ChunkSize,
    /// Where the range starts, which is the start of a chunk or of a window of time, unless the range is empty and only stands for a loss.
    pub from: Offset,
    /// Where the range ends. A record at this offset is not in it.
    pub to: Offset,
    /// Where the first of the file's splits starts.
    pub origin: Offset,
    /// About how many bytes are stored in it.
    pub bytes: u64,
    /// The servers that held its first chunk, for a scheduler that cares about locality.
    pub servers: Vec<Addr>,
    /// Set it to read the split with [`ReadOptions::allow_repeats`], as a job must that meets [`Error::OutOfOrder`].
    #[serde(default)]
    pub allow_repeats: bool,
    /// Set it to read the split with [`ReadOptions::allow_gaps`], as a job must that meets [`Error::Lost`].
    #[serde(default)]
    pub allow_gaps: bool,
    /// The commit marks of the concurrent leases that were open in the range. The split ends at each, so that it
    /// doesn't grow with them.
    marks: Vec<LeasePosition>,
    /// Those of the open leases below the range, whose records may have been resent in it.
    #[serde(default)]
    earlier_marks: Vec<Offset>,
    /// The version of the file's last amendment when the splits were made.
    #[serde(default)]
    amended: Version,
    /// The path that its file had when the splits were made.
    #[serde(default)]
    pub path: String,
    #[serde(default)]
    numbered: Option<NumberedPart>,
    /// A frame is known to start at `from`, so the rest of its chunk needn't be read.
    #[serde(default)]
    starts_with_frame: bool,
    /// It is for an S3 object, whose size the leader's verdicts have fixed.
    #[serde(skip)]
    is_object: bool,
    /// It is part of a window of time, so an earlier window may have delivered all that is before `origin`.
    #[serde(default)]
    follows_window: bool,
    /// Its window may lack records that were trimmed, and this split fails for that.
    #[serde(default)]
    reports_trim: bool,
    /// Its window may lack what was given up on at these offsets, and this split fails for that.
    #[serde(default)]
    reports_loss: Option<Range<Offset>>,
}

impl Split {
    /// The numbers of a split that [`Client::splits_by_number`] made. Such a split has no offsets and names no servers.
    pub fn numbers(&self) -> Option<Range<RecordNumber>> {
        self.numbered.as_ref().map(|part| part.numbers.clone())
    }

    /// A split of one chunk's frames, in a job that reads the file from `origin`.
    pub(super) fn of_frames(opened: Opened, offsets: Range<Offset>, origin: Offset) -> Self {
        Self {
            starts_with_frame: true,
            is_object: true,
            origin,
            ..Splitter::new(opened, 0).bare_split(offsets)
        }
    }

    /// What this split has of each of a window's ranges.
    fn parts_within(&self, window: &OffsetSet) -> Vec<Self> {
        let part = |range: &Range<Offset>| Self {
            from: range.start,
            to: range.end,
            bytes: self.bytes.min(range.end.0 - range.start.0),
            marks: self.marks.iter().filter(|mark| range.contains(&mark.next.offset)).copied().collect(),
            ..self.clone()
        };
        window.within(self.from..self.to).ranges().iter().map(part).collect()
    }
}

impl Client {
    /// Divides all that has been acknowledged into runs of whole chunks, of about `target_bytes` each. For a directory or a
    /// [pattern](Self::read_files), it divides every file, in the order of their paths.
    pub async fn splits(&self, path: &str, target_bytes: u64) -> Result<Vec<Split>, Error> {
        self.splits_between(path, None, None, target_bytes).await
    }

    /// Like [`splits`](Self::splits), for the records that a read gives from [one time](Start::Time) up to [another](Stop::Time).
    pub async fn splits_between(
        &self,
        path: &str,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
        target_bytes: u64,
    ) -> Result<Vec<Split>, Error> {
        let bounds = &ReadOptions {
            from: since.map_or(Start::Beginning, Start::Time),
            to: until.map(Stop::Time),
            ..ReadOptions::default()
        };
        check_window(&bounds.from, bounds.to.as_ref())?;
        let split = |opened: Opened, _| async move {
            let mut source = self.source(opened.clone(), self.config().timeout);
            source.splits_window = bounds.is_window();
            let (window, loss) = source.offsets_between(since, until).await?;
            let mut splits = self.splits_within(&opened, &window, target_bytes).await?;
            splits.iter_mut().for_each(|split| split.follows_window = bounds.is_window());
            let bare = Splitter::new(opened, 0).bare_split(Range::default());
            if source.is_window_trimmed(&bounds.from, bounds.to.as_ref()).await? {
                report_trim(&mut splits, bare.clone());
            }
            report_loss(&mut splits, loss, bare);
            Ok(splits)
        };
        self.split_each(self.find_files_until(path, until).await?, split).await
    }

    /// A file may be made up to the time at which a read stops, so several are found again once that has passed.
    async fn find_files_until(&self, path: &str, until: Option<SystemTime>) -> Result<Vec<FoundFile>, Error> {
        let files = self.find_files(path).await?;
        match until {
            Some(until) if files.first().is_none_or(|first| first.path != path) => {
                self.await_time(files.first(), until).await?;
                self.find_files(path).await
            }
            _ => Ok(files),
        }
    }

    /// Waits until a read may stop at `time`. Only a question about a file gives the cluster's time, so with no file this goes
    /// by the caller's clock.
    pub(super) async fn await_time(&self, file: Option<&FoundFile>, time: SystemTime) -> Result<(), Error> {
        let Some(file) = file else {
            let wait = time.duration_since(runtime::wall_time() - SETTLING_DELAY).unwrap_or_default();
            if wait > EMPTY_WAIT_MAX {
                return Err(Error::Invalid(
                    "that time is over a minute ahead; give an earlier one".to_owned(),
                ));
            }
            runtime::sleep(wait).await;
            return Ok(());
        };
        let mut source = self.source(file.opened.clone(), self.config().timeout);
        source.splits_window = true;
        source.offsets_between(None, Some(time)).await.map(drop)
    }

    async fn splits_within(
        &self,
        opened: &Opened,
        window: &OffsetSet,
        target_bytes: u64,
    ) -> Result<Vec<Split>, Error> {
        let Some(first) = window.ranges().first() else { return Ok(Vec::new()) };
        let splits = self.splits_of(opened.clone(), first.start..window.end(), target_bytes).await?;
        Ok(splits.iter().flat_map(|split| split.parts_within(window)).collect())
    }

    /// Divides a read [in the order of numbers](ReadOptions::number_order) into ranges of numbers, of about `target_bytes` each.
    /// Each file has its own numbers, so a directory can't be bounded by any.
    pub async fn splits_by_number(
        &self,
        path: &str,
        from: Start,
        to: Option<Stop>,
        target_bytes: u64,
    ) -> Result<Vec<Split>, Error> {
        self.splits_of_numbered_read(
            path,
            &ReadOptions { from, to, number_order: true, ..ReadOptions::default() },
            target_bytes,
        )
        .await
    }

    /// Like [`splits_by_number`](Self::splits_by_number), for a read that may also pass trimmed numbers. If the read itself
    /// isn't by number, its splits have the same records as those of [`splits_between`](Self::splits_between), with their numbers.
    #[doc(hidden)]
    pub async fn splits_of_numbered_read(
        &self,
        path: &str,
        options: &ReadOptions,
        target_bytes: u64,
    ) -> Result<Vec<Split>, Error> {
        check_window(&options.from, options.to.as_ref())?;
        let is_bounded_by_numbers = ReadOptions { number_order: false, ..options.clone() }.is_numbered();
        let files = if is_bounded_by_numbers {
            vec![self.find_file(path).await?]
        } else {
            self.find_files_until(path, options.until()).await?
        };
        self.numbered_splits(files, options, target_bytes).await
    }

    /// The same for files that have been looked up.
    #[doc(hidden)]
    pub async fn numbered_splits(
        &self,
        files: Vec<FoundFile>,
        options: &ReadOptions,
        target_bytes: u64,
    ) -> Result<Vec<Split>, Error> {
        let split = |opened: Opened, path: String| async move {
            let mut source = self.source(opened.clone(), self.config().timeout);
            source.splits_window = options.is_window();
            let since = if let Start::Time(time) = options.from { Some(time) } else { None };
            let until = options.until();
            let within = match since.or(until) {
                Some(_) if !options.is_numbered() => Some(source.offsets_between(since, until).await?.0),
                _ => None,
            };
            let (parts, loss) = source.numbered_parts(&path, options.clone(), within, target_bytes).await?;
            let bare = Splitter::new(opened, 0).bare_split(Range::default());
            let trim_above = parts.first().and_then(|(part, _)| part.known_trim);
            let split = |(part, bytes)| Split { numbered: Some(part), bytes, ..bare.clone() };
            let mut splits = Vec::from_iter(parts.into_iter().map(split));
            if source.is_numbered_window_trimmed(options, trim_above).await? {
                report_trim(&mut splits, split(Default::default()));
            }
            report_loss(&mut splits, loss, split(Default::default()));
            Ok(splits)
        };
        self.split_each(files, split).await
    }

    async fn split_each<F>(
        &self,
        files: Vec<FoundFile>,
        split: impl Fn(Opened, String) -> F,
    ) -> Result<Vec<Split>, Error>
    where
        F: Future<Output = Result<Vec<Split>, Error>>,
    {
        let split = &split;
        let of_each_file = stream::iter(files).map(|FoundFile { path, opened }| async move {
            let splits = split(opened, path.clone()).await?;
            Ok(Vec::from_iter(splits.into_iter().map(|split| Split { path: path.clone(), ..split })))
        });
        of_each_file.buffered(FILES_AT_ONCE).try_concat().await
    }

    async fn splits_of(
        &self,
        opened: Opened,
        offsets: Range<Offset>,
        target_bytes: u64,
    ) -> Result<Vec<Split>, Error> {
        let mut locator =
            Locator::new(self.source(opened.clone(), self.config().timeout), ReadMode::Snapshot);
        let mut splitter = Splitter::new(opened.clone(), target_bytes);
        let mut at = offsets.start;
        let mut start = offsets.start;
        loop {
            let mut plan = match locator.next(at, offsets.end.max(at)).await {
                Ok(plan) => plan,
                Err(Error::Trimmed { start: trimmed_to }) => {
                    start = trimmed_to;
                    (splitter, at) = (Splitter::new(opened.clone(), target_bytes), start);
                    continue;
                }
                Err(error) => {
                    locator.handle_failure(error).await?;
                    continue;
                }
            };
            locator.handle_progress();
            let mark = locator.pass_open_lease(&plan);
            plan.is_last &= mark.is_none();
            plan.extents.iter().for_each(|extent| splitter.add(extent));
            if plan.is_last || plan.end >= offsets.end {
                if *opened.amended > Version(0) {
                    let offsets = locator.source().given_up_offsets().await?.into_iter();
                    offsets.filter(|it| (start..plan.end).contains(it)).for_each(|it| splitter.cover(it));
                }
                return Ok(splitter.splits);
            }
            splitter.marks.extend(mark);
            splitter.all_marks.extend(mark.and_then(|mark| locator.source().mark_at(mark.next)));
            at = mark.map_or(plan.end, |mark| mark.end);
        }
    }

    /// Opens a reader for the records of one split. It leaves out duplicates of records that earlier splits deliver.
    pub async fn read_split(&self, split: &Split) -> Result<Reader, Error> {
        self.read_split_reporting(split, OnGap::default()).await
    }

    /// Like [`read_split`](Self::read_split), with what to call for each gap if the split [allows them](Split::allow_gaps).
    pub async fn read_split_reporting(&self, split: &Split, on_gap: OnGap) -> Result<Reader, Error> {
        let options = ReadOptions {
            allow_repeats: split.allow_repeats || split.allow_gaps,
            allow_gaps: split.allow_gaps,
            on_gap,
            ..ReadOptions::default()
        };
        let mut source = self.source(
            Opened {
                cluster: split.cluster,
                file: split.file,
                chunk_size: split.chunk_size,
                lost_through: Default::default(),
                amended: split.amended.into(),
            },
            options.give_up_after,
        );
        source.allows_repeats = options.allow_repeats;
        source.gaps = Gaps::of(&options);
        if split.reports_trim {
            source.gaps.pass(Gap::TrimmedWindow)?;
        }
        if let Some(lost) = &split.reports_loss {
            source.gaps.pass(Gap::Lost(lost.clone()))?;
        }
        if let Some(part) = &split.numbered {
            return Ok(source.read_numbered_part(part));
        }
        let from = Position::new(if split.starts_with_frame {
            Place::boundary(split.from)
        } else {
            source.place_at(split.from)
        });
        let delivered_from = if split.follows_window { Offset(0) } else { split.origin };
        // A split that goes on past a reopened seal can't know whether an earlier one had its records.
        let scanned_from = if options.allow_repeats { split.from } else { split.origin };
        // An object has no dead frame, even once its earlier copy has gone, since its bytes never change.
        let scanned_from = if split.is_object { Offset(0) } else { scanned_from };
        let origin = Some(Origin { scanned_from, delivered_from });
        let cursor = Cursor { origin, amended: split.amended, ..source.cursor_at(from) };
        let to = Some(Position { leases: split.marks.clone(), ..Position::before(split.to) });
        let first_amended = if split.follows_window { Version(0) } else { split.amended };
        let query = Query {
            job_amended: Some(split.amended),
            first_amended,
            earlier_marks: split.earlier_marks.clone(),
            ..Query::new(options, to)
        };
        Ok(Reader::new(source, cursor, query))
    }
}

/// Has a split fail, and not the call that makes them, since a job allows gaps only on its splits.
fn report_trim(splits: &mut Vec<Split>, empty: Split) {
    splits.extend(splits.is_empty().then_some(empty));
    splits[0].reports_trim = true;
}

fn report_loss(splits: &mut Vec<Split>, loss: Option<Range<Offset>>, empty: Split) {
    splits.extend(loss.is_some().then_some(Split { reports_loss: loss, ..empty }));
}

/// Groups a file's extents into splits, in offset order.
struct Splitter {
    opened: Opened,
    target_bytes: u64,
    splits: Vec<Split>,
    /// The commit marks that have been passed since the last extent. The last split ends before them if it may.
    marks: Vec<LeasePosition>,
    all_marks: Vec<Offset>,
}

impl Splitter {
    fn new(opened: Opened, target_bytes: u64) -> Self {
        Self { opened, target_bytes, splits: Vec::new(), marks: Vec::new(), all_marks: Vec::new() }
    }

    fn bare_split(&self, offsets: Range<Offset>) -> Split {
        let Opened { cluster, file, chunk_size, .. } = self.opened;
        Split {
            cluster,
            file,
            chunk_size,
            from: offsets.start,
            to: offsets.end,
            origin: offsets.start,
            bytes: 0,
            servers: Vec::new(),
            allow_repeats: false,
            allow_gaps: false,
            marks: Vec::new(),
            earlier_marks: self.all_marks.clone(),
            amended: *self.opened.amended,
            path: String::new(),
            numbered: None,
            starts_with_frame: false,
            is_object: false,
            follows_window: false,
            reports_trim: false,
            reports_loss: None,
        }
    }

    /// Sees that some split reports the loss at `offset`, which may lie between the chunks that the splits have.
    fn cover(&mut self, offset: Offset) {
        let index = self.splits.partition_point(|split| split.to <= offset);
        if self.splits.get(index).is_none_or(|next| offset < next.from) {
            self.splits.insert(index, self.bare_split(offset..offset + 1));
        }
    }

    fn add(&mut self, extent: &Extent) {
        let (from, bytes) = (extent.start(), u64::from(extent.to - extent.from));
        let origin = self.splits.first().map_or(from, |first| first.from);
        let has_room = |last: &Split| self.marks.is_empty() && last.bytes + bytes / 2 <= self.target_bytes;
        match self.splits.last_mut() {
            Some(last) if extent.from > 0 || has_room(last) => {
                (last.to, last.bytes) = (from + bytes, last.bytes + bytes);
                last.marks.append(&mut self.marks);
            }
            _ => {
                let servers = extent.replicas.holders.iter().map(|holder| holder.addr.clone()).collect();
                let split = Split {
                    starts_with_frame: true,
                    origin,
                    bytes,
                    servers,
                    ..self.bare_split(from..from + bytes)
                };
                self.splits.push(split);
            }
        }
        self.marks.clear();
    }
}
