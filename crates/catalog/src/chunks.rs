//! A file's chunks: putting them in the table, and describing them to readers.

use protocol::messages::coding::PieceHolders;
use protocol::messages::layout::{Layout, LayoutTail, LeaseList, Locate, UnsealedLease};
use protocol::{
    Chunk, ChunkDigest, ChunkIndex, ClusterId, Coding, FileId, Holder, LeaseId, Offset, Refusal, Version,
};
use serde::{Deserialize, Serialize};

use super::{Catalog, ChunkTable, DiskNumber, File, Grant, Holders, Row, Stage};

/// Keeps a layout within its size, since each of these lists up to as many others.
const CONCURRENT_LEASES_PER_LAYOUT: usize = 64;

/// A seal that three holders have yet to confirm, with what it would take to seal it again (S13).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    /// The disks of the lease's replicas. Each had every acknowledged record, whether or not it is a holder.
    pub disks: [DiskNumber; 3],
    /// The disks that the lease was copied to while it was unsealed (S12).
    pub copies: Vec<DiskNumber>,
    /// The lease's chunks from this one on have the seal's version.
    pub first: ChunkIndex,
    pub version: Version,
    pub commit: Offset,
    /// Nothing beyond `commit` was acknowledged, so any replica that reaches it has every acknowledged record.
    pub is_commit_final: protocol::level::Since<2, bool>,
    /// Each Kafka producer's last batch in those chunks, once a holder has listed them.
    pub kafka_batches: protocol::level::Since<2, Option<crate::LastBatches>>,
    /// Readers may have had the frames below this. A second seal cuts one only after three losses, and then records a loss.
    pub raised_mark: protocol::level::Since<3, Offset>,
    /// The process whose tags prove a writer's commit mark.
    pub primary: protocol::level::Since<3, Option<protocol::Incarnation>>,
}

impl Catalog {
    pub fn provisional(&self, lease: LeaseId) -> Option<&Provisional> {
        self.provisional.get(lease)
    }

    pub fn provisional_seals(&self) -> impl Iterator<Item = (LeaseId, &Provisional)> {
        self.provisional.iter()
    }

    pub fn provisional_leases_of(&self, file: FileId) -> impl Iterator<Item = LeaseId> {
        self.provisional.of_file(file).map(|(lease, _)| lease)
    }

    /// Describes rows to a reader, with each one's holders in the order of `read_order`. Neighbours mostly share their
    /// holders, and looking those up is most of the work.
    fn chunks<K: Ord>(
        &self,
        file: FileId,
        rows: impl Iterator<Item = Row>,
        read_order: impl Fn(DiskNumber) -> K,
    ) -> Vec<Chunk> {
        let (mut disks, mut holders) = (Holders::default(), Vec::new());
        let source = self.source_of(file);
        let describe = |row: Row| {
            if row.holders != disks {
                let mut ordered: Vec<_> = row.holders.iter().collect();
                ordered.sort_by_key(|disk| read_order(*disk));
                disks = row.holders;
                holders = ordered.into_iter().filter_map(|disk| self.holder(disk)).collect();
            }
            match self.table.pieces(source, row.index) {
                Some(pieces) => {
                    self.chunk_with_pieces(file, &row, self.piece_holders(pieces, &read_order), &holders)
                }
                None => self.chunk_with_holders(file, &row, holders.clone()),
            }
        };
        rows.map(describe).collect()
    }

    fn chunk_with_holders(&self, file: FileId, row: &Row, holders: Vec<Holder>) -> Chunk {
        let handle = row.handle(self.source_of(file));
        // No second seal cuts what a snapshot has, but one may be needed before anybody holds it.
        let may_change = handle.lease.file == file || holders.is_empty();
        Chunk {
            handle,
            version: row.version,
            digest: row.digest(),
            holders,
            provisional: may_change && self.is_provisional(handle),
            coding: None.into(),
        }
    }

    fn chunk_with_pieces(&self, file: FileId, row: &Row, pieces: PieceHolders, replicas: &[Holder]) -> Chunk {
        let (pieces, mut holders): (_, Vec<_>) = pieces.into_iter().unzip();
        holders.extend_from_slice(replicas);
        let whole = self.table.row(self.source_of(file), row.index).unwrap_or(*row);
        let coding = Coding { chunk_length: whole.digest().length, pieces };
        Chunk { coding: Some(Box::new(coding)).into(), ..self.chunk_with_holders(file, row, holders) }
    }

    /// Stops at the first unsealed lease from `locate.from` on, so that no reader passes over records that may be in it.
    pub fn layout<K: Ord>(
        &self,
        cluster: ClusterId,
        locate: &Locate,
        read_order: impl Fn(DiskNumber) -> K,
    ) -> Result<Layout, Refusal> {
        Ok(self.layout_of(self.readable_file(locate.file)?, cluster, locate, read_order))
    }

    /// The same, for a file that the caller has looked up.
    pub fn layout_of<K: Ord>(
        &self,
        file: &File,
        cluster: ClusterId,
        locate: &Locate,
        read_order: impl Fn(DiskNumber) -> K,
    ) -> Layout {
        let from = locate.from.max(self.chunk_size().index_of(file.start));
        // A current exclusive lease is ahead of the frontier, and its limit may yet rise past `from`.
        let is_ahead = |grant: &&Grant| from < grant.lease.limit || file.next <= grant.lease.first;
        let unsealed = self.leases_of(locate.file).find(is_ahead);
        let until = unsealed.map_or(ChunkIndex(u32::MAX), |grant| grant.lease.unrecorded);

        let concurrent = || self.concurrent_records(locate.file, from).map(|record| &record.lease);
        let unlisted = concurrent().nth(CONCURRENT_LEASES_PER_LAYOUT).map(|lease| lease.chunks.start);
        let unlisted = unlisted.filter(|start| *start <= until);
        let mut rows =
            self.readable_rows(locate.file, from).take_while(|row| row.index < unlisted.unwrap_or(until));
        // A coded chunk has three times the holders, and so counts three times towards the size of the reply.
        let mut room = locate.limit;
        let page = std::iter::from_fn(|| {
            let row = (room > 0).then(|| rows.next())??;
            let is_coded = self.table.pieces(self.source_of(locate.file), row.index).is_some();
            room = room.saturating_sub(if is_coded { 3 } else { 1 });
            Some(row)
        });
        let chunks = self.chunks(locate.file, page, read_order);
        let more = rows.next().map(|row| row.index).or(unlisted);
        let concurrent = concurrent().take(CONCURRENT_LEASES_PER_LAYOUT);
        let concurrent =
            concurrent.take_while(|lease| lease.chunks.start <= more.unwrap_or(until)).cloned().collect();

        let tail = match unsealed {
            _ if more.is_some() => LayoutTail::More,
            None => LayoutTail::End { next: file.next },
            Some(grant) if grant.is_serving() => LayoutTail::Open(grant.lease.clone()),
            Some(grant) => LayoutTail::Unsealed {
                lease: grant.lease.id,
                indices: until..grant.lease.limit,
                verified: Vec::new(),
            },
        };
        let &File { version, start, trimmed_to, .. } = file;
        let asked_from = self.chunk_size().start_of(locate.from);
        let trimmed_gap =
            file.trimmed_gaps.iter().map(|gap| &gap.offsets).find(|gap| asked_from < gap.end).cloned();
        let amended = file.amended().into();
        let begun = file
            .cuts
            .iter()
            .map(|cut| &cut.offsets)
            .filter(|cut| self.chunk_size().index_of(cut.start) <= locate.from);
        let (mut cuts, below): (Vec<_>, Vec<_>) = begun.cloned().partition(|cut| asked_from < cut.end);
        cuts.extend(below.into_iter().max_by_key(|cut| cut.end));
        let cuts = cuts.into();
        let marks = self.marks_of(&chunks, &tail).into();
        Layout {
            cluster,
            version,
            start,
            trimmed_to,
            trimmed_gap,
            chunks,
            tail,
            concurrent,
            amended,
            cuts,
            provisional: self.provisional_offsets(locate.file, locate.from).into(),
            marks,
        }
    }

    fn marks_of(&self, chunks: &[Chunk], tail: &LayoutTail) -> Vec<(Version, Offset)> {
        let mut leases = Vec::from_iter(chunks.iter().filter(|it| it.provisional).map(|it| it.handle.lease));
        if let LayoutTail::Unsealed { lease, .. } = tail {
            leases.push(*lease);
        }
        leases.dedup();
        leases.into_iter().filter_map(|lease| Some((lease.version, self.readable_mark(lease)?))).collect()
    }

    pub fn lease_list(&self, id: FileId) -> Result<LeaseList, Refusal> {
        let file = self.readable_file(id)?;
        let describe = |grant: &Grant| UnsealedLease {
            lease: grant.lease.clone(),
            is_open: grant.is_serving(),
            is_skipped: grant.stage == Stage::Skipped,
            concurrent: self.concurrent_lease(grant).cloned(),
        };
        Ok(LeaseList {
            version: file.version,
            leases: self.leases_of(id).map(describe).collect(),
            next: file.next,
        })
    }

    /// Sets rows that are in order, as [`set_row`](Self::set_row) would one by one. Those that fill a new page are counted
    /// together, unless a snapshot or a concurrent lease has to count each.
    pub(super) fn set_rows(&mut self, file: FileId, rows: &[Row]) {
        for rows in ChunkTable::by_page(rows) {
            let is_plain = self.table.is_new_page(file, rows)
                && self.end_of_held_chunks(file) <= rows[0].index
                && self.concurrent_records(file, rows[0].index).next().is_none();
            if !is_plain {
                rows.iter().for_each(|row| self.set_row(file, row.index, Some(*row)));
                continue;
            }
            self.table.add_page(file, rows);
            rows.iter().for_each(|row| self.kafka_writers.handle_recorded(file, row.index, self.head.uptime));
            self.sizes.mark_stale(file);
            self.ledgers.chunks.resize(self.ledgers.names.owner(&file), 0, rows.len() as u64);
            let totals = &mut self.file_mut(file).totals;
            rows.iter().for_each(|row| totals.add(&row.digest()));
        }
    }

    /// Sets or clears the row at an index. The table changes only here, and in [`set_rows`](Self::set_rows).
    pub(super) fn set_row(&mut self, file: FileId, index: ChunkIndex, row: Option<Row>) {
        let before = match row {
            Some(row) => self.table.put(file, row),
            None => self.table.remove(file, index),
        };
        let (before, after) = (before.map(|row| row.digest()), row.map(|row| row.digest()));
        if before == after {
            return;
        }
        match after {
            Some(_) => self.kafka_writers.handle_recorded(file, index, self.head.uptime),
            None => self.kafka_writers.handle_dropped(file, index),
        }
        if after.is_none() {
            self.forget_verdicts(file, index..index + 1);
        }
        self.sizes.mark_stale(file);
        let owner = self.ledgers.names.owner(&file);
        self.ledgers.chunks.resize(owner, before.is_some().into(), after.is_some().into());
        if index < self.end_of_held_chunks(file) {
            self.pins.count_held_chunk(file, before, after);
        } else {
            self.count_in_totals(file, index, before, after);
        }
    }

    /// Takes a row that is being trimmed out of its file's totals, and leaves it in the table for the file's snapshots (T13).
    pub(super) fn hold_row(&mut self, file: FileId, row: &Row) {
        self.count_in_totals(file, row.index, Some(row.digest()), None);
        self.pins.count_held_chunk(file, None, Some(row.digest()));
        self.sizes.mark_stale(file);
    }

    fn count_in_totals(
        &mut self,
        file: FileId,
        index: ChunkIndex,
        before: Option<ChunkDigest>,
        after: Option<ChunkDigest>,
    ) {
        let totals = &mut self.file_mut(file).totals;
        before.inspect(|digest| totals.subtract(digest));
        after.inspect(|digest| totals.add(digest));
        if let Some(end) = self.concurrent_record_at(file, index).map(|record| record.lease.chunks.end) {
            let [before, after] = [before, after].map(|it| it.map_or(0, |digest| digest.retained_bytes()));
            self.concurrent.resize(file, end, before, after);
        }
    }
}
