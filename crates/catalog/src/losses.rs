//! Whether records that were acknowledged are still stored, for a writer that would otherwise not send them again.

use protocol::coding::DATA_PIECES;
use protocol::frame::HEADER_BYTES;
use protocol::{FileId, Offset, Refusal};

use super::{Catalog, Row, Stage};

impl Catalog {
    /// Whether records that were appended when the file had this count of losses are still stored, as far as the
    /// coordinators know. One that was trimmed while it could be read counts as stored.
    pub fn are_stored(
        &self,
        id: FileId,
        loss_count: u32,
        offsets: impl IntoIterator<Item = Offset>,
    ) -> Result<bool, Refusal> {
        let file = self.live_file(id)?;
        let mut untrimmed = offsets.into_iter().filter(|offset| *offset >= file.start);
        untrimmed.try_fold(file.loss_count == loss_count, |so_far, it| Ok(so_far && self.is_stored(id, it)?))
    }

    /// An offset is enough to name the record, since none that was acknowledged is given out again (W1, S12).
    fn is_stored(&self, file: FileId, offset: Offset) -> Result<bool, Refusal> {
        let index = self.chunk_size().index_of(offset);
        if let Some(row) = self.table.row(file, index) {
            return Ok(offset < self.records_end(&row) && !self.is_lost(file, &row));
        }
        let mut leases = self.leases_of(file);
        match leases.find(|grant| (grant.lease.unrecorded..grant.lease.limit).contains(&index)) {
            None => Ok(false),
            Some(grant) if self.seal_disks(grant).iter().all(|disk| self.is_destroyed(*disk)) => Ok(false),
            Some(grant) if grant.stage == Stage::Skipped => Err(Refusal::Unavailable(format!(
                "lease {} has yet to be sealed, so nobody knows what is left of it; see `tallyfs status`",
                grant.lease.id
            ))),
            Some(_) => Ok(true),
        }
    }

    /// Where a chunk's last record ends.
    pub(super) fn records_end(&self, row: &Row) -> Offset {
        let digest = row.digest();
        let bytes = digest.length.saturating_sub(if digest.padded { HEADER_BYTES as u32 } else { 0 });
        self.chunk_size().start_of(row.index) + u64::from(bytes)
    }

    /// Whether every disk that had a chunk's acknowledged records is destroyed, or too many of its pieces' disks are.
    pub(super) fn is_lost(&self, file: FileId, row: &Row) -> bool {
        let seal = self.provisional(row.handle(file).lease).filter(|seal| row.index >= seal.first);
        let mut disks = row.holders.iter().chain(seal.into_iter().flat_map(|seal| seal.disks));
        let pieces = self.table.pieces(file, row.index).unwrap_or_default();
        disks.all(|disk| self.is_destroyed(disk))
            && pieces.disks().filter(|disk| !self.is_destroyed(*disk)).count() < DATA_PIECES
    }

    /// Counts a loss that [`Self::is_stored`] can't see.
    pub(super) fn note_loss(&mut self, file: FileId) {
        if self.file(file).is_some() {
            let file = self.file_mut(file);
            file.loss_count = file.loss_count.wrapping_add(1);
        }
    }
}
