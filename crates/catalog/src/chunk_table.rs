//! The chunk table: 48 bytes for each finished or sealed chunk, in copy-on-write pages.

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use protocol::level::Since;
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Version};
use serde::{Deserialize, Serialize};

use super::{DiskNumber, Uptime};

/// A page has the rows of one file that fall in one run of this many indices. An index without a chunk takes
/// no room, and nor does a page without any.
const PAGE_INDICES: u32 = 128;
/// A page grows by at most this many rows at a time, so that little of it is slack.
const GROWTH_ROWS: usize = 16;
/// No chunk is this long, so the bit is free.
const PADDED: u32 = 1 << 31;

pub(super) type PageId = (FileId, u32);
pub(super) type Page = Arc<Vec<Row>>;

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
    pub(super) pages: OrdMap<PageId, Page>,
    aggregates: Aggregates,
}

/// Counts that are derived from the rows. Every row that is added or removed passes through [`Aggregates::count`].
#[derive(Clone, Debug, Default)]
struct Aggregates {
    total: Usage,
    /// By [`DiskNumber::index`].
    by_disk: Arc<Vec<Usage>>,
    short_of_holders: OrdSet<(FileId, ChunkIndex)>,
}

impl Aggregates {
    /// `sign` is 1 for rows that come, and -1 for rows that go.
    fn count(&mut self, file: FileId, rows: &[Row], sign: i64) {
        let by_disk = Arc::make_mut(&mut self.by_disk);
        for rows in rows.chunk_by(|a, b| a.holders == b.holders) {
            let (holders, chunks) = (rows[0].holders, sign * rows.len() as i64);
            let bytes = sign * rows.iter().map(|row| i64::from(row.digest().length)).sum::<i64>();
            self.total.count(chunks, bytes);
            for disk in holders.iter() {
                if by_disk.len() <= disk.index() {
                    by_disk.resize(disk.index() + 1, Usage::default());
                }
                by_disk[disk.index()].count(chunks, bytes);
            }
            match (holders.count(), sign) {
                (3, _) => {}
                (_, 1) => self.short_of_holders.extend(rows.iter().map(|row| (file, row.index))),
                _ => rows.iter().for_each(|row| _ = self.short_of_holders.remove(&(file, row.index))),
            }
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
    pub fn row(&self, file: FileId, index: ChunkIndex) -> Option<&Row> {
        let page = self.pages.get(&page_of(file, index))?;
        page.binary_search_by_key(&index, |row| row.index).ok().map(|nth| &page[nth])
    }

    /// A file's rows in order, from an index on.
    pub fn rows(&self, file: FileId, from: ChunkIndex) -> impl DoubleEndedIterator<Item = &Row> {
        let pages = self.pages.range(page_of(file, from)..=(file, u32::MAX));
        pages.flat_map(move |(_, page)| &page[page.partition_point(|row| row.index < from)..])
    }

    pub fn rows_within(
        &self,
        file: FileId,
        indices: std::ops::Range<ChunkIndex>,
    ) -> impl DoubleEndedIterator<Item = &Row> {
        let pages =
            self.pages.range(page_of(file, indices.start)..=page_of(file, indices.end.max(indices.start)));
        pages.flat_map(|(_, page)| page.iter()).filter(move |row| indices.contains(&row.index))
    }

    /// Every row, a page at a time. This takes long enough that it belongs on a clone, and on a thread.
    pub fn pages(&self) -> impl Iterator<Item = (FileId, &[Row])> {
        self.pages.iter().map(|((file, _), page)| (*file, page.as_slice()))
    }

    pub fn total(&self) -> Usage {
        self.aggregates.total
    }

    pub fn usage_of(&self, disk: DiskNumber) -> Usage {
        self.aggregates.by_disk.get(disk.index()).copied().unwrap_or_default()
    }

    /// The chunks whose rows name fewer than three holders, whatever the state of those.
    pub fn short_of_holders(&self) -> &OrdSet<(FileId, ChunkIndex)> {
        &self.aggregates.short_of_holders
    }

    /// Inserts a row, and returns the row that it replaces.
    pub(super) fn put(&mut self, file: FileId, row: Row) -> Option<Row> {
        let page = Arc::make_mut(self.pages.entry(page_of(file, row.index)).or_default());
        let before = match page.binary_search_by_key(&row.index, |row| row.index) {
            Ok(nth) => Some(std::mem::replace(&mut page[nth], row)),
            Err(nth) => {
                if page.len() == page.capacity() {
                    page.reserve_exact(
                        page.len().clamp(1, GROWTH_ROWS).min(PAGE_INDICES as usize - page.len()),
                    );
                }
                page.insert(nth, row);
                None
            }
        };
        self.aggregates.count(file, before.as_slice(), -1);
        self.aggregates.count(file, &[row], 1);
        before
    }

    pub(super) fn remove(&mut self, file: FileId, index: ChunkIndex) -> Option<Row> {
        let row = *self.row(file, index)?;
        let page = Arc::make_mut(&mut self.pages[&page_of(file, index)]);
        page.retain(|row| row.index != index);
        if page.is_empty() {
            self.pages.remove(&page_of(file, index));
        }
        self.aggregates.count(file, &[row], -1);
        Some(row)
    }

    pub(super) fn restore_page(&mut self, id: PageId, rows: Vec<Row>) {
        self.aggregates.count(id.0, &rows, 1);
        self.pages.insert(id, Arc::new(rows));
    }
}

fn page_of(file: FileId, index: ChunkIndex) -> PageId {
    (file, index.0 / PAGE_INDICES)
}
