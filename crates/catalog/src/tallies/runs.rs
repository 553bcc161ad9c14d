//! A file's runs, in the order of their numbers.
//!
//! A narrow file has one run for each few thousand chunks. A wide file that is followed gains one with each report of each
//! lease, so all but the latest are packed into pages, at about four bytes each.

use std::ops::Range;
use std::sync::Arc;

use imbl::OrdMap;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkIndex, RecordNumber};
use serde::{Deserialize, Serialize};

use super::tally::{CountedChunk, FileView};

const RUNS_PER_PAGE: usize = 256;
/// A run stops growing once it reaches over this many chunk indices, so that finding a number in it takes little time.
const INDICES_PER_RUN: u32 = 4096;

/// Gives consecutive numbers to all the records in a range, which may cross chunks and leases.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct LongRun {
    pub first: RecordNumber,
    pub count: u64,
    pub records: Range<ChunkOrdinal>,
}

impl LongRun {
    pub fn end(&self) -> RecordNumber {
        RecordNumber(self.first.0.saturating_add(self.count))
    }

    /// The number of the run's first record at or after `place`, or else the run's end.
    fn number_at(&self, place: ChunkOrdinal, file: &impl FileView) -> RecordNumber {
        if place >= self.records.end {
            return self.end();
        }
        let before = count_records(self.records.start..place.max(self.records.start), file);
        RecordNumber(self.first.0.saturating_add(before)).min(self.end())
    }
}

/// Every chunk before the range's last must be in the chunk table.
fn count_records(Range { start, end }: Range<ChunkOrdinal>, file: &impl FileView) -> u64 {
    let whole = file.chunks(start.chunk).take_while(|chunk| chunk.index < end.chunk);
    let records: u64 = whole.map(|chunk| u64::from(chunk.records)).sum();
    (records + u64::from(end.ordinal)).saturating_sub(start.ordinal.into())
}

fn intersect(a: &Range<ChunkOrdinal>, b: &Range<ChunkOrdinal>) -> bool {
    a.start < b.end && b.start < a.end
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Runs {
    /// Each is a part of a snapshot by itself. Its key is no higher than its first number, and above the previous page's last.
    #[serde(skip)]
    pages: OrdMap<RecordNumber, Page>,
    #[serde(skip)]
    page_bytes: u64,
    latest: Vec<LongRun>,
}

impl Runs {
    pub fn pages(&self) -> &OrdMap<RecordNumber, Page> {
        &self.pages
    }

    pub fn page_bytes(&self) -> u64 {
        self.page_bytes
    }

    pub fn set_page(&mut self, key: RecordNumber, page: Option<Page>) {
        self.page_bytes += page.as_ref().map_or(0, Page::bytes);
        let before = match page {
            Some(page) => self.pages.insert(key, page),
            None => self.pages.remove(&key),
        };
        self.page_bytes -= before.as_ref().map_or(0, Page::bytes);
    }

    /// The runs that end after `from`.
    pub fn iter_from(&self, from: RecordNumber) -> impl Iterator<Item = LongRun> {
        let first_key = self.pages.get_prev(&from).map_or(from, |(key, _)| *key);
        let packed = self.pages.range(first_key..).flat_map(|(_, page)| page.unpack());
        packed.chain(self.latest.iter().cloned()).skip_while(move |run| run.end() <= from)
    }

    /// The lowest number of any record in these ranges.
    pub fn lowest_among(&self, ranges: &[Range<ChunkOrdinal>], file: &impl FileView) -> Option<RecordNumber> {
        let lowest = ranges.iter().map(|range| range.start).min()?;
        let pages = self.pages.values().filter(|page| lowest < page.bounds.end);
        let pages = pages.filter(|page| ranges.iter().any(|range| intersect(range, &page.bounds)));
        pages.flat_map(Page::unpack).chain(self.latest.iter().cloned()).find_map(|run| {
            let ranges = ranges.iter().filter(|range| intersect(range, &run.records));
            let numbers =
                ranges.map(|range| run.number_at(range.start, file)..run.number_at(range.end, file));
            numbers.filter(|numbers| !numbers.is_empty()).map(|numbers| numbers.start).min()
        })
    }

    /// The lowest chunk below `end` in which a run begins whose numbers are all from `from` on.
    pub fn lowest_chunk_from(&self, from: RecordNumber, end: ChunkIndex) -> ChunkIndex {
        let first_key = self.pages.get_prev(&from).map_or(from, |(key, _)| *key);
        let pages = self.pages.range(first_key..).filter(|(_, page)| page.bounds.start.chunk < end);
        let runs = pages.flat_map(|(_, page)| page.unpack()).chain(self.latest.iter().cloned());
        runs.filter(|run| from <= run.first).map(|run| run.records.start.chunk).fold(end, Ord::min)
    }

    /// Adds a run, or lengthens the last one if no record lies between the two and none can come to. Records can still
    /// be added at each place in `growing`.
    pub fn push(
        &mut self,
        run: LongRun,
        mut growing: impl Iterator<Item = ChunkOrdinal>,
        previous: Option<CountedChunk>,
        file: &impl FileView,
    ) {
        if let Some(last) = self.latest.last_mut() {
            let between = last.records.end..run.records.start;
            let is_end_of = |it: CountedChunk| {
                between
                    == (ChunkOrdinal { chunk: it.index, ordinal: it.records }
                        ..ChunkOrdinal::start_of(it.index + 1))
            };
            if last.end() == run.first
                && between.start <= between.end
                && between.end.chunk.0.saturating_sub(last.records.start.chunk.0) < INDICES_PER_RUN
                && !growing.any(|place| between.contains(&place))
                && (between.is_empty()
                    || previous.is_some_and(is_end_of)
                    || count_records(between, file) == 0)
            {
                last.count += run.count;
                last.records.end = run.records.end;
                return;
            }
        }
        if self.latest.len() >= RUNS_PER_PAGE {
            let full = std::mem::take(&mut self.latest);
            self.set_page(full[0].first, Page::pack(&full));
        }
        // Most files never have a second run.
        self.latest.reserve_exact(usize::from(self.latest.is_empty()));
        self.latest.push(run);
    }

    /// Takes a range out of every run, and returns one more than the highest number that went with it. The search stops once
    /// `count_max` numbers have gone, so that a trim visits only the oldest pages.
    ///
    /// The chunks in the range must still have the counts by which they were numbered.
    pub fn cut(
        &mut self,
        records: Range<ChunkOrdinal>,
        count_max: u64,
        file: &impl FileView,
    ) -> Option<RecordNumber> {
        let mut cut = Cut { records, count: 0, end: None };
        let mut changed = Vec::new();
        for (key, page) in &self.pages {
            if cut.count >= count_max {
                break;
            }
            if intersect(&page.bounds, &cut.records) {
                changed.push((*key, Page::pack(&cut.apply_to(&page.unpack(), file))));
            }
        }
        changed.into_iter().for_each(|(key, page)| self.set_page(key, page));
        if cut.count < count_max {
            self.latest = cut.apply_to(&self.latest, file);
        }
        cut.end
    }
}

/// A range of records that is being taken out of runs, and the numbers that have gone with it so far.
struct Cut {
    records: Range<ChunkOrdinal>,
    count: u64,
    end: Option<RecordNumber>,
}

impl Cut {
    fn apply_to(&mut self, runs: &[LongRun], file: &impl FileView) -> Vec<LongRun> {
        let mut kept = Vec::with_capacity(runs.len());
        for run in runs {
            if !intersect(&run.records, &self.records) {
                kept.push(run.clone());
                continue;
            }
            let gone = run.number_at(self.records.start, file)..run.number_at(self.records.end, file);
            if !gone.is_empty() {
                self.count += gone.end.0 - gone.start.0;
                self.end = Some(gone.end);
            }
            let before = (run.first..gone.start, run.records.start..self.records.start);
            let after = (gone.end..run.end(), self.records.end..run.records.end);
            for (numbers, records) in [before, after].into_iter().filter(|(numbers, _)| !numbers.is_empty()) {
                kept.push(LongRun { first: numbers.start, count: numbers.end.0 - numbers.start.0, records });
            }
        }
        kept
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Page {
    /// Every run's records are within these.
    bounds: Range<ChunkOrdinal>,
    /// A list of [`PackedRun`], in postcard's encoding.
    packed: Arc<[u8]>,
}

#[derive(Serialize, Deserialize)]
enum PackedRun {
    Whole(LongRun),
    /// It has the next numbers, and goes on in the same chunk from the end of an earlier run, with this many between the two.
    Continuation {
        runs_between: usize,
        count: u32,
    },
}

impl Page {
    fn pack(runs: &[LongRun]) -> Option<Self> {
        let start = runs.iter().map(|run| run.records.start).min()?;
        let end = runs.iter().map(|run| run.records.end).max()?;
        let packed =
            Vec::from_iter(runs.iter().enumerate().map(|(nth, run)| PackedRun::new(run, &runs[..nth])));
        Some(Self {
            bounds: start..end,
            packed: postcard::to_stdvec(&packed).expect("runs can be encoded").into(),
        })
    }

    fn unpack(&self) -> Vec<LongRun> {
        self.try_unpack().expect("a page is checked when it is restored")
    }

    pub fn try_unpack(&self) -> Option<Vec<LongRun>> {
        let packed: Vec<PackedRun> = postcard::from_bytes(&self.packed).ok()?;
        let mut runs = Vec::with_capacity(packed.len());
        for run in packed {
            runs.push(run.unpack(&runs)?);
        }
        Some(runs)
    }

    fn bytes(&self) -> u64 {
        (size_of::<Self>() + self.packed.len()) as u64
    }
}

impl PackedRun {
    fn new(run: &LongRun, earlier: &[LongRun]) -> Self {
        let continued = earlier.iter().rev().position(|other| other.records.end == run.records.start);
        let short =
            continued.map(|runs_between| Self::Continuation { runs_between, count: run.count as u32 });
        short
            .filter(|it| it.unpack(earlier).as_ref() == Some(run))
            .unwrap_or_else(|| Self::Whole(run.clone()))
    }

    fn unpack(&self, earlier: &[LongRun]) -> Option<LongRun> {
        match *self {
            Self::Whole(ref run) => Some(run.clone()),
            Self::Continuation { runs_between, count } => {
                let start = earlier.iter().nth_back(runs_between)?.records.end;
                let end = ChunkOrdinal { ordinal: start.ordinal.checked_add(count)?, ..start };
                Some(LongRun { first: earlier.last()?.end(), count: count.into(), records: start..end })
            }
        }
    }
}

#[test]
fn a_stored_page_keeps_its_format_and_a_continuation_takes_four_bytes() {
    let run = |first, chunk, ordinals: Range<u32>| {
        let at = |ordinal| ChunkOrdinal { chunk: ChunkIndex(chunk), ordinal };
        LongRun {
            first: RecordNumber(first),
            count: ordinals.len() as u64,
            records: at(ordinals.start)..at(ordinals.end),
        }
    };
    let runs = [run(0, 1, 0..5), run(5, 9, 0..2), run(7, 1, 5..305)];
    let page = Page::pack(&runs).unwrap();
    assert_eq!(*page.packed, [3, 0, 0, 5, 1, 0, 1, 5, 0, 5, 2, 9, 0, 9, 2, 1, 1, 172, 2]);
    assert_eq!(page.unpack(), runs);
}
