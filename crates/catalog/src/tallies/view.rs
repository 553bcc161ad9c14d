//! One file of the catalog, as its tally sees it.

use std::collections::BTreeSet;

use protocol::level::Feature;
use protocol::messages::amendments::AmendmentKind;
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkIndex, FileId, LeaseId, Version};

use super::{CountedChunk, FileView, Standing};
use crate::{Catalog, Grant, Row, Stage};

pub(super) struct CatalogFile<'a> {
    pub catalog: &'a Catalog,
    pub file: FileId,
}

impl From<&Row> for CountedChunk {
    fn from(row: &Row) -> Self {
        Self { index: row.index, lease: row.lease, records: row.digest().records }
    }
}

impl FileView for CatalogFile<'_> {
    fn chunks(&self, from: ChunkIndex) -> impl Iterator<Item = CountedChunk> {
        self.catalog.readable_rows(self.file, from).map(|row| CountedChunk::from(&row))
    }

    fn lease_after(&self, past: Version, from: ChunkIndex) -> Option<(Version, ChunkIndex)> {
        let with_chunks = self.chunks(from).map(|chunk| (chunk.lease, chunk.index)).find(|it| it.0 > past);
        let mut unsealed = self.catalog.leases_of(self.file).map(|it| (it.lease.id.version, it.lease.first));
        with_chunks.into_iter().chain(unsealed.find(|it| it.0 > past)).min()
    }

    fn lease_at(&self, chunk: ChunkIndex) -> Option<Version> {
        let mut unsealed = self.catalog.leases_of(self.file).filter(|it| it.lease.unrecorded == chunk);
        let row = self.chunks(chunk).next().filter(|row| row.index == chunk);
        row.map(|row| row.lease).or_else(|| Some(unsealed.next_back()?.lease.id.version))
    }

    fn overlaps(&self, first: ChunkIndex, earlier: Version) -> bool {
        let record = self.catalog.concurrent_record_at(self.file, first);
        record.is_some_and(|record| record.lease.overlaps.contains(&earlier))
    }

    fn leases_with_voids(&self, from: ChunkIndex) -> Option<usize> {
        let Self { catalog, file } = *self;
        let file = catalog.readable_file(file).ok().or(catalog.file(file))?;
        let given_up = file.amendments.iter().filter(|it| it.kind == AmendmentKind::GivenUp);
        let chunks =
            given_up.map(|it| catalog.chunk_size().index_of(it.offsets.start)).filter(|it| from <= *it);
        let leases = chunks.map(|chunk| self.lease_at(chunk).ok_or(chunk));
        catalog.has(Feature::UnnumberedLosses).then(|| BTreeSet::from_iter(leases).len())
    }

    fn standing(&self, version: Version) -> Standing {
        let (catalog, id) = (self.catalog, LeaseId { file: self.file, version });
        if let Some(grant) = catalog.lease(id) {
            return self.standing_of(grant);
        }
        let row =
            catalog.provisional(id).and_then(|seal| catalog.untrimmed_rows(self.file, seal.first).next());
        match row.filter(|row| row.lease == version) {
            Some(row) => Standing::Undecided {
                from: row.index,
                are_disks_destroyed: catalog.is_lost(self.file, &row) && catalog.lease_copies(id).is_empty(),
            },
            // No second seal is longer than the first, so one that has no chunks left can't change.
            None => Standing::Final,
        }
    }
}

impl CatalogFile<'_> {
    fn standing_of(&self, grant: &Grant) -> Standing {
        let (catalog, lease) = (self.catalog, &grant.lease);
        if !grant.stage.is_open() {
            let are_disks_destroyed = grant.stage == Stage::Skipped
                && catalog.seal_disks(grant).iter().all(|disk| catalog.is_destroyed(*disk));
            return Standing::Undecided { from: lease.unrecorded, are_disks_destroyed };
        }
        let range = catalog.chunk_size().start_of(lease.first)..catalog.chunk_size().start_of(lease.limit);
        // A lease that lost chunks to a trim before numbering began can't have a base, since nobody counted them.
        let is_whole = catalog.file(self.file).is_some_and(|file| file.start <= range.start);
        Standing::Open {
            reported: ChunkOrdinal { chunk: lease.unrecorded, ordinal: grant.open_chunk.records },
            // No frame has more records than bytes.
            capacity: range.end.0.saturating_sub(range.start.0),
            may_have_base: is_whole && catalog.concurrent_lease(grant).is_none(),
        }
    }
}
