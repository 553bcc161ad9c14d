//! A file's chunks: putting them in the table, and describing them to readers.

use protocol::messages::layout::{Layout, LayoutTail, Locate};
use protocol::{Chunk, ChunkIndex, FileId, Holder, LeaseId, Offset, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::{Catalog, DiskNumber, Holders, Row, Stage};

/// A seal that three holders have yet to confirm, with what it would take to seal it again (S13).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    /// The disks of the lease's replicas. Each had every acknowledged record, whether or not it is a holder.
    pub disks: [DiskNumber; 3],
    /// The lease's chunks from this one on have the seal's version.
    pub first: ChunkIndex,
    pub version: Version,
    pub commit: Offset,
}

impl Catalog {
    pub fn provisional(&self, lease: LeaseId) -> Option<&Provisional> {
        self.provisional.get(&lease)
    }

    pub fn provisional_seals(&self) -> impl Iterator<Item = (LeaseId, &Provisional)> {
        self.provisional.iter().map(|(lease, seal)| (*lease, seal))
    }

    /// A row as a reader needs it. `is_up` says which holders go first.
    pub fn chunk(&self, file: FileId, row: &Row, is_up: impl Fn(DiskNumber) -> bool) -> Chunk {
        self.chunk_with_holders(file, row, self.holders_up_first(row.holders, is_up))
    }

    /// Like [`chunk`](Self::chunk), for many rows. Neighbours mostly share their holders, and looking those up is
    /// most of the work.
    fn chunks<'a>(
        &self,
        file: FileId,
        rows: impl Iterator<Item = &'a Row>,
        is_up: impl Fn(DiskNumber) -> bool,
    ) -> Vec<Chunk> {
        let (mut disks, mut holders) = (Holders::default(), Vec::new());
        let describe = |row: &Row| {
            if row.holders != disks {
                (disks, holders) = (row.holders, self.holders_up_first(row.holders, &is_up));
            }
            self.chunk_with_holders(file, row, holders.clone())
        };
        rows.map(describe).collect()
    }

    fn holders_up_first(&self, holders: Holders, is_up: impl Fn(DiskNumber) -> bool) -> Vec<Holder> {
        let (up, down): (Vec<_>, Vec<_>) = holders.iter().partition(|disk| is_up(*disk));
        up.into_iter().chain(down).filter_map(|disk| self.holder(disk)).collect()
    }

    fn chunk_with_holders(&self, file: FileId, row: &Row, holders: Vec<Holder>) -> Chunk {
        let handle = row.handle(file);
        Chunk {
            handle,
            version: row.version,
            digest: row.digest(),
            holders,
            provisional: self.provisional(handle.lease).is_some_and(|seal| row.index >= seal.first),
        }
    }

    /// Stops at the first lease that isn't sealed, so that no reader passes over records that may be in it.
    pub fn layout(&self, locate: &Locate, is_up: impl Fn(DiskNumber) -> bool) -> Result<Layout, Refusal> {
        let file = self.live_file(locate.file)?;
        let from = locate.from.max(self.chunk_size().index_of(file.start));
        let mut leases = self.leases_of(locate.file);
        let unsealed = leases.find(|grant| grant.stage != Stage::Skipped || from < grant.lease.limit);
        let until = unsealed.map_or(ChunkIndex(u32::MAX), |grant| grant.lease.unrecorded);

        let mut rows = self.table.rows(locate.file, from).take_while(|row| row.index < until);
        let chunks = self.chunks(locate.file, rows.by_ref().take(locate.limit as usize), is_up);
        let tail = match unsealed {
            _ if rows.next().is_some() => LayoutTail::More,
            None => LayoutTail::End { next: file.next },
            Some(grant) if grant.stage.is_open() => LayoutTail::Open(grant.lease.clone()),
            Some(grant) => LayoutTail::Unsealed {
                lease: grant.lease.id,
                indices: until..grant.lease.limit,
                verified: Vec::new(),
            },
        };
        Ok(Layout { version: file.version, start: file.start, trimmed_to: file.trimmed_to, chunks, tail })
    }

    /// Sets or clears the row at an index. This is the one way in which the table changes.
    pub(super) fn set_row(&mut self, file: FileId, index: ChunkIndex, row: Option<Row>) {
        let before = match row {
            Some(row) => self.table.put(file, row),
            None => self.table.remove(file, index),
        };
        let (before, after) = (before.map(|row| row.digest()), row.map(|row| row.digest()));
        if before != after {
            let totals = &mut self.file_mut(file).totals;
            before.inspect(|digest| totals.subtract(digest));
            after.inspect(|digest| totals.add(digest));
        }
    }
}
