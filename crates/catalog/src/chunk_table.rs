//! The chunk table: a row for each finished or sealed chunk, in copy-on-write pages, most of which are [packed](StoredPage).

use std::borrow::Borrow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use consensus::BadPart;
use imbl::{OrdMap, OrdSet};
use protocol::coding::{CodedChunk, PIECES, piece_bytes};
use protocol::level::Since;
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Version};
use serde::{Deserialize, Serialize};

use super::stored_page::StoredPage;
use super::{DiskNumber, Pieces, Uptime, page_format};

/// A page has the rows of one file that fall in one run of this many indices. An index without a chunk takes
/// no room, and nor does a page without any.
const PAGE_INDICES: u32 = 128;
/// A page grows by at most this many rows at a time, so that little of it is slack.
const GROWTH_ROWS: usize = 16;
/// No chunk is this long, so the bit is free.
const PADDED: u32 = 1 << 31;

pub(super) type PageId = (FileId, u32);

/// Both lists are in order of index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Page {
    pub rows: Vec<Row>,
    pub coded: Vec<CodedRow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CodedRow {
    /// The row's index, counted from the page's first.
    pub slot: u8,
    pub pieces: Pieces,
}

const _: () = assert!(size_of::<CodedRow>() == 28);

impl Page {
    fn disks(&self) -> impl Iterator<Item = DiskNumber> {
        let holders = self.rows.iter().flat_map(|row| row.holders.iter());
        holders.chain(self.coded.iter().flat_map(|it| it.pieces.disks()))
    }

    pub fn has_a_row_for_all_pieces(&self) -> bool {
        self.coded.is_empty()
            || with_pieces(&self.rows, &self.coded).filter_map(|it| it.1).count() == self.coded.len()
    }

    fn find(&self, index: ChunkIndex) -> Result<usize, usize> {
        self.rows.binary_search_by_key(&index, |row| row.index)
    }

    fn find_coded(&self, index: ChunkIndex) -> Result<usize, usize> {
        self.coded.binary_search_by_key(&slot_of(index), |it| it.slot)
    }

    fn pieces(&self, index: ChunkIndex) -> Option<Pieces> {
        Some(self.coded[self.find_coded(index).ok()?].pieces)
    }
}

/// Pairs each of a page's rows with its pieces, if it has any.
fn with_pieces<R: Borrow<Row>>(
    rows: impl IntoIterator<Item = R>,
    coded: impl IntoIterator<Item: Borrow<CodedRow>>,
) -> impl Iterator<Item = (R, Option<Pieces>)> {
    let mut coded = coded.into_iter().map(|it| *it.borrow()).peekable();
    rows.into_iter().map(move |row| {
        let pieces = coded.next_if(|it| it.slot == slot_of(row.borrow().index)).map(|it| it.pieces);
        (row, pieces)
    })
}

/// The page is decoded only when its first row is wanted, since each thread of a scan passes over most pages.
fn rows_with_pieces_of(page: &StoredPage) -> impl Iterator<Item = (Row, Option<Pieces>)> {
    std::iter::once(page).flat_map(|page| {
        let Page { rows, coded } = page.read().into_owned();
        with_pieces(rows, coded)
    })
}

/// A page of a snapshot, with what the table needs to know of its rows. Many threads count pages, and only one adds them.
pub(super) struct CountedPage {
    bytes: Bytes,
    pub last_disk: Option<DiskNumber>,
    /// What each run of rows with the same holders comes to. `None` unless every row has three holders and no pieces.
    runs: Option<Vec<(Holders, Usage)>>,
}

impl CountedPage {
    pub fn decode(bytes: Bytes) -> Result<Self, BadPart> {
        Ok(Self::count(&page_format::decode(&bytes)?, bytes))
    }

    fn count(page: &Page, bytes: Bytes) -> Self {
        let count = |rows: &[Row]| {
            let bytes = rows.iter().map(|row| u64::from(row.digest().length)).sum();
            (rows[0].holders.count() == 3)
                .then_some((rows[0].holders, Usage { chunks: rows.len() as u64, bytes }))
        };
        let runs: Option<Vec<_>> = page.rows.chunk_by(|a, b| a.holders == b.holders).map(count).collect();
        let runs = runs.filter(|_| page.coded.is_empty());
        let last_disk = match &runs {
            Some(runs) => runs.iter().flat_map(|(holders, _)| holders.iter()).max(),
            None => page.disks().max(),
        };
        Self { bytes, last_disk, runs }
    }
}

/// Up to three different disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holders(pub(super) [Option<DiskNumber>; 3]);

impl Holders {
    pub fn iter(self) -> impl Iterator<Item = DiskNumber> + Clone {
        self.0.into_iter().flatten()
    }

    pub fn count(self) -> usize {
        self.iter().count()
    }

    pub fn contains(self, disk: DiskNumber) -> bool {
        self.0.contains(&Some(disk))
    }
}

impl FromIterator<DiskNumber> for Holders {
    fn from_iter<I: IntoIterator<Item = DiskNumber>>(disks: I) -> Self {
        let mut holders = Self::default();
        for disk in disks {
            if !holders.contains(disk) {
                *holders.0.iter_mut().find(|slot| slot.is_none()).expect("a fourth holder") = Some(disk);
            }
        }
        holders
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    pub index: ChunkIndex,
    /// The version of the lease that it was written under.
    pub lease: Version,
    pub version: Version,
    /// The disks with whole replicas. A coded chunk has none, unless it is on its way back to replicas.
    pub holders: Holders,
    pub(super) length_and_padded: u32,
    pub(super) checksum: u32,
    pub(super) records: u32,
    pub(super) finished_uptime_seconds: u32,
    pub(super) saved_bytes: Since<1, i64>,
}

const _: () = assert!(size_of::<Row>() == 48);

impl Row {
    pub fn new(handle: Handle, version: Version, digest: ChunkDigest, holders: Holders, at: Uptime) -> Self {
        Self {
            index: handle.index,
            lease: handle.lease.version,
            version,
            holders,
            length_and_padded: digest.length & !PADDED | if digest.padded { PADDED } else { 0 },
            checksum: digest.checksum,
            records: digest.records,
            saved_bytes: digest.saved_bytes,
            finished_uptime_seconds: at.0.as_secs().try_into().unwrap_or(u32::MAX),
        }
    }

    pub fn handle(&self, file: FileId) -> Handle {
        LeaseId { file, version: self.lease }.handle(self.index)
    }

    pub fn digest(&self) -> ChunkDigest {
        ChunkDigest {
            length: self.length_and_padded & !PADDED,
            checksum: self.checksum,
            records: self.records,
            padded: self.length_and_padded & PADDED != 0,
            saved_bytes: self.saved_bytes,
        }
    }

    pub fn coded_chunk(&self, file: FileId) -> CodedChunk {
        CodedChunk { handle: self.handle(file), version: self.version, digest: self.digest() }
    }

    /// When the chunk entered the table. Every record in it is older.
    pub fn finished(&self) -> Uptime {
        Uptime(Duration::from_secs(self.finished_uptime_seconds.into()))
    }
}

/// How much there is on one disk, or in the whole table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    pub chunks: u64,
    pub bytes: u64,
}

impl Usage {
    fn count(&mut self, chunks: i64, bytes: i64) {
        self.chunks = self.chunks.strict_add_signed(chunks);
        self.bytes = self.bytes.strict_add_signed(bytes);
    }
}

#[derive(Clone, Debug, Default)]
pub struct ChunkTable {
    pub(super) pages: OrdMap<PageId, StoredPage>,
    aggregates: Aggregates,
}

/// Counts that are derived from the rows. Every row that is added or removed passes through [`Aggregates::count`].
#[derive(Clone, Debug, Default)]
struct Aggregates {
    total: Usage,
    coded: Usage,
    /// By [`DiskNumber::index`].
    by_disk: Arc<Vec<Usage>>,
    short_of_holders: OrdSet<(FileId, ChunkIndex)>,
}

impl Aggregates {
    /// `sign` is 1 for rows that come, and -1 for rows that go.
    fn count(&mut self, file: FileId, row: &Row, pieces: Option<Pieces>, sign: i64) {
        self.count_replicas(row.holders, sign, sign * i64::from(row.digest().length));
        if let Some(pieces) = pieces {
            let length = row.digest().length;
            self.coded.count(sign, sign * i64::from(length));
            self.count_on(pieces.disks(), sign, sign * i64::from(piece_bytes(length)));
        }
        match (pieces.map_or(row.holders.count() == 3, |pieces| pieces.count() == PIECES), sign) {
            (true, _) => {}
            (false, 1) => _ = self.short_of_holders.insert((file, row.index)),
            (false, _) => _ = self.short_of_holders.remove(&(file, row.index)),
        }
    }

    fn count_replicas(&mut self, holders: Holders, chunks: i64, bytes: i64) {
        self.total.count(chunks, bytes);
        self.count_on(holders.iter(), chunks, bytes);
    }

    fn count_on(&mut self, disks: impl Iterator<Item = DiskNumber>, chunks: i64, bytes: i64) {
        let by_disk = Arc::make_mut(&mut self.by_disk);
        for disk in disks {
            if by_disk.len() <= disk.index() {
                by_disk.resize(disk.index() + 1, Usage::default());
            }
            by_disk[disk.index()].count(chunks, bytes);
        }
    }
}

impl PartialEq for ChunkTable {
    fn eq(&self, other: &Self) -> bool {
        self.pages == other.pages
            && self.total() == other.total()
            && self.aggregates.short_of_holders == other.aggregates.short_of_holders
    }
}

impl ChunkTable {
    pub fn row(&self, file: FileId, index: ChunkIndex) -> Option<Row> {
        let page = self.pages.get(&page_of(file, index))?.read();
        page.find(index).ok().map(|nth| page.rows[nth])
    }

    /// `None` unless the chunk is coded.
    pub fn pieces(&self, file: FileId, index: ChunkIndex) -> Option<Pieces> {
        self.pages.get(&page_of(file, index)).filter(|page| page.has_coded_rows())?.read().pieces(index)
    }

    pub fn rows_with_pieces(&self, file: FileId) -> impl Iterator<Item = (Row, Option<Pieces>)> {
        self.pages.range((file, 0)..=(file, u32::MAX)).flat_map(|(_, page)| rows_with_pieces_of(page))
    }

    /// A file's rows in order, from an index on.
    pub fn rows(&self, file: FileId, from: ChunkIndex) -> impl DoubleEndedIterator<Item = Row> {
        self.rows_of_pages(page_of(file, from)..=(file, u32::MAX), move |index| index >= from)
    }

    pub fn rows_within(
        &self,
        file: FileId,
        indices: std::ops::Range<ChunkIndex>,
    ) -> impl DoubleEndedIterator<Item = Row> {
        let pages = page_of(file, indices.start)..=page_of(file, indices.end.max(indices.start));
        self.rows_of_pages(pages, move |index| indices.contains(&index))
    }

    fn rows_of_pages(
        &self,
        pages: std::ops::RangeInclusive<PageId>,
        is_wanted: impl Fn(ChunkIndex) -> bool,
    ) -> impl DoubleEndedIterator<Item = Row> {
        let rows = self.pages.range(pages).flat_map(|(_, page)| page.read().into_owned().rows);
        rows.filter(move |row| is_wanted(row.index))
    }

    /// Every row, a page at a time. This takes long enough that it belongs on a clone, and on a thread.
    pub fn pages(&self) -> impl Iterator<Item = (FileId, Vec<Row>)> {
        self.pages.iter().map(|((file, _), page)| (*file, page.read().into_owned().rows))
    }

    /// Like [`pages`](Self::pages), with the pieces of each row that is coded.
    pub fn pages_with_pieces(
        &self,
    ) -> impl Iterator<Item = (FileId, impl Iterator<Item = (Row, Option<Pieces>)>)> {
        self.pages.iter().map(|((file, _), page)| (*file, rows_with_pieces_of(page)))
    }

    /// The part of the [`total`](Self::total) that is coded.
    pub fn coded(&self) -> Usage {
        self.aggregates.coded
    }

    pub fn total(&self) -> Usage {
        self.aggregates.total
    }

    /// A piece counts as a chunk, at its own size.
    pub fn usage_of(&self, disk: DiskNumber) -> Usage {
        self.aggregates.by_disk.get(disk.index()).copied().unwrap_or_default()
    }

    /// The chunks whose rows name fewer than three holders, or if coded fewer than nine pieces, whatever the state of those.
    pub fn short_of_holders(&self) -> &OrdSet<(FileId, ChunkIndex)> {
        &self.aggregates.short_of_holders
    }

    /// Inserts a row, and returns the row that it replaces. A coded chunk keeps its pieces, unless the new row is of other bytes.
    pub(super) fn put(&mut self, file: FileId, row: Row) -> Option<Row> {
        let id = page_of(file, row.index);
        let (before, pieces, row_count) = self.pages.entry(id).or_default().change(|page| {
            let place = page.find(row.index);
            (put_at(&mut page.rows, place, row), page.pieces(row.index), page.rows.len())
        });
        if row_count == 1 {
            self.pack_page_before(id);
        }
        before.inspect(|before| self.aggregates.count(file, before, pieces, -1));
        self.aggregates.count(file, &row, pieces, 1);
        if pieces.is_some() && before.is_some_and(|it| it.coded_chunk(file) != row.coded_chunk(file)) {
            self.set_pieces(file, row.index, None);
        }
        before
    }

    /// Divides one file's rows, which are in order, by their pages.
    pub(super) fn by_page(rows: &[Row]) -> impl Iterator<Item = &[Row]> {
        rows.chunk_by(|a, b| a.index.0 / PAGE_INDICES == b.index.0 / PAGE_INDICES)
    }

    /// Whether the rows of one page fill it, and the table lacks it.
    pub(super) fn is_new_page(&self, file: FileId, rows: &[Row]) -> bool {
        rows.len() == PAGE_INDICES as usize && !self.pages.contains_key(&page_of(file, rows[0].index))
    }

    pub(super) fn add_page(&mut self, file: FileId, rows: &[Row]) {
        let (id, page) = (page_of(file, rows[0].index), Page { rows: rows.to_vec(), coded: Vec::new() });
        self.pack_page_before(id);
        self.restore_page(id, CountedPage::count(&page, Bytes::copy_from_slice(&page_format::encode(&page))));
    }

    /// A file that has begun a page has most likely finished the one before.
    fn pack_page_before(&mut self, id @ (file, _): PageId) {
        if let Some((earlier, StoredPage::Open(page))) = self.pages.range((file, 0)..id).next_back() {
            self.pages.insert(*earlier, StoredPage::pack(page));
        }
    }

    pub(super) fn set_pieces(&mut self, file: FileId, index: ChunkIndex, pieces: Option<Pieces>) {
        let row = self.row(file, index).expect("only a chunk in the table has pieces");
        let before = self.pages[&page_of(file, index)].change(|page| {
            let place = page.find_coded(index);
            let before = match pieces {
                Some(pieces) => put_at(&mut page.coded, place, CodedRow { slot: slot_of(index), pieces }),
                None => place.ok().map(|nth| page.coded.remove(nth)),
            };
            if page.coded.is_empty() {
                page.coded.shrink_to_fit();
            }
            before
        });
        self.aggregates.count(file, &row, before.map(|it| it.pieces), -1);
        self.aggregates.count(file, &row, pieces, 1);
    }

    pub(super) fn remove(&mut self, file: FileId, index: ChunkIndex) -> Option<Row> {
        let row = self.row(file, index)?;
        let (pieces, is_empty) = self.pages[&page_of(file, index)].change(|page| {
            let pieces = page.find_coded(index).ok().map(|nth| page.coded.remove(nth).pieces);
            page.rows.retain(|row| row.index != index);
            (pieces, page.rows.is_empty())
        });
        if is_empty {
            self.pages.remove(&page_of(file, index));
        }
        self.aggregates.count(file, &row, pieces, -1);
        Some(row)
    }

    pub(super) fn restore_page(&mut self, id: PageId, CountedPage { bytes, runs, .. }: CountedPage) {
        let page = StoredPage::Packed(bytes);
        match runs {
            Some(runs) => runs.into_iter().for_each(|(holders, Usage { chunks, bytes })| {
                self.aggregates.count_replicas(holders, chunks as i64, bytes as i64)
            }),
            None => rows_with_pieces_of(&page)
                .for_each(|(row, pieces)| self.aggregates.count(id.0, &row, pieces, 1)),
        }
        self.pages.insert(id, page);
    }
}

/// Puts an entry at the place that a binary search of one of a page's lists gave, and returns the entry that was there.
fn put_at<T>(list: &mut Vec<T>, place: Result<usize, usize>, entry: T) -> Option<T> {
    match place {
        Ok(nth) => Some(std::mem::replace(&mut list[nth], entry)),
        Err(nth) => {
            if list.len() == list.capacity() {
                list.reserve_exact(list.len().clamp(1, GROWTH_ROWS).min(PAGE_INDICES as usize - list.len()));
            }
            list.insert(nth, entry);
            None
        }
    }
}

fn slot_of(index: ChunkIndex) -> u8 {
    (index.0 % PAGE_INDICES) as u8
}

fn page_of(file: FileId, index: ChunkIndex) -> PageId {
    (file, index.0 / PAGE_INDICES)
}

#[cfg(test)]
mod tests;
