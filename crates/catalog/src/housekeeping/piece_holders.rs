//! Which disks hold a coded chunk's pieces, and when a disk may let go of one (S24). Receipts and discards are ordered as they
//! are for replicas.

use std::collections::BTreeSet;

use protocol::coding::{CodedChunk, DATA_PIECES, PIECES, PieceId, PieceName, PieceNumber};
use protocol::inventory::Item;
use protocol::level::{Added, Feature};
use protocol::messages::chunkserver_control::DiscardMode;
use protocol::messages::coding::{LocatedPieces, PieceHolders};
use protocol::{FileId, Handle, Refusal, Version};
use serde::{Deserialize, Serialize};

use super::{AdoptReceipt, ReplicaState, stale_command};
use crate::{Answer, Catalog, DiskNumber, Pieces, Row};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PieceChange {
    /// Puts nine pieces, which have been read back and decoded, in the place of a chunk's holders. The receipts are by
    /// number. The replicas stay on their disks until they are invalidated.
    Code { chunk: CodedChunk, receipts: Box<[AdoptReceipt; PIECES]> },
    /// Gives a piece of a coded chunk a holder, in the place of any that it had.
    Put { piece: PieceId, version: Version, receipt: AdoptReceipt },
    /// Removes a holder that has shown that it lacks the piece.
    Remove { piece: PieceId, version: Version, disk: DiskNumber },
    /// Forgets the pieces of a chunk that has three replicas again. They stay on their disks until they are invalidated.
    Uncode { handle: Handle, version: Version },
    /// Lists enough pieces to decode a chunk that a lost history coded (S19). They haven't been decoded, so its holders stay.
    TakeBack { added: Added<2>, chunk: CodedChunk, receipts: Vec<(PieceNumber, AdoptReceipt)> },
}

impl Catalog {
    /// `None` unless the chunk is in the table, and is coded.
    pub fn pieces_of(&self, handle: Handle) -> Option<Pieces> {
        self.table.pieces(handle.lease.file, handle.index).filter(|_| self.row_of(handle).is_some())
    }

    /// The disks that answer reads of a chunk: those with its replicas, and those with its pieces.
    pub fn disks_of(&self, file: FileId, row: &Row) -> Vec<DiskNumber> {
        row.holders.iter().chain(self.table.pieces(file, row.index).unwrap_or_default().disks()).collect()
    }

    pub fn locate_pieces<K: Ord>(
        &self,
        handle: Handle,
        read_order: impl Fn(DiskNumber) -> K,
    ) -> Option<LocatedPieces> {
        let holders = self.piece_holders(self.pieces_of(handle)?, read_order);
        Some(LocatedPieces { chunk: self.row_of(handle)?.coded_chunk(handle.lease.file), holders })
    }

    pub(crate) fn piece_holders<K: Ord>(
        &self,
        pieces: Pieces,
        read_order: impl Fn(DiskNumber) -> K,
    ) -> PieceHolders {
        let mut ordered = Vec::from_iter(pieces.iter());
        ordered.sort_by_key(|(_, disk)| read_order(*disk));
        ordered.into_iter().filter_map(|(number, disk)| Some((number, self.holder(disk)?))).collect()
    }

    /// What the catalog makes of a piece that is found on a disk. One that isn't of the row's very bytes is unknown.
    pub fn classify_piece(&self, disk: DiskNumber, item: &Item) -> ReplicaState {
        let Some(row) = self.row_of(item.handle) else { return self.classify_replica(disk, item.handle) };
        let holder = self.pieces_of(item.handle).zip(*item.piece).and_then(|(it, number)| it.get(number));
        match holder {
            _ if self.is_provisional(item.handle) => ReplicaState::Undecided,
            _ if (row.version, row.digest().length) != (item.version, item.length) => ReplicaState::Unknown,
            Some(holder) if holder == disk => ReplicaState::Counted(row),
            _ => ReplicaState::Excess(row),
        }
    }

    pub(super) fn change_pieces(&mut self, changes: Vec<PieceChange>) -> Result<(), Refusal> {
        self.require(Feature::Coding)?;
        let mut answer = Ok(());
        for change in changes {
            answer = answer.and(match change {
                PieceChange::Code { chunk, receipts } => self.code(chunk, &receipts),
                PieceChange::Put { piece, version, receipt } => self.put_piece(piece, version, receipt),
                PieceChange::Remove { piece, version, disk } => self.remove_piece(piece, version, disk),
                PieceChange::Uncode { handle, version } => self.uncode(handle, version),
                PieceChange::TakeBack { chunk, receipts, .. } => self.take_back(chunk, &receipts),
            });
        }
        answer
    }

    fn code(&mut self, chunk: CodedChunk, receipts: &[AdoptReceipt; PIECES]) -> Result<(), Refusal> {
        let mut row = self.list_pieces(chunk, &Vec::from_iter(PieceNumber::all().zip(*receipts)))?;
        row.holders = Default::default();
        self.set_row(chunk.handle.lease.file, row.index, Some(row));
        Ok(())
    }

    fn take_back(
        &mut self,
        chunk: CodedChunk,
        receipts: &[(PieceNumber, AdoptReceipt)],
    ) -> Result<(), Refusal> {
        if self.pieces_of(chunk.handle).is_some() || receipts.len() < DATA_PIECES {
            return Err(stale_command("the chunk is coded already, or too few of its pieces can be read"));
        }
        self.list_pieces(chunk, receipts).map(drop)
    }

    fn list_pieces(
        &mut self,
        chunk: CodedChunk,
        receipts: &[(PieceNumber, AdoptReceipt)],
    ) -> Result<Row, Refusal> {
        let file = chunk.handle.lease.file;
        let row = self.row_at_version(chunk.handle, chunk.version)?;
        if row.digest() != chunk.digest || !self.is_immutable(file, &row) {
            return Err(stale_command("the chunk's bytes have changed, or may yet"));
        }
        let mut pieces = Pieces::default();
        for &(number, receipt) in receipts {
            self.check_piece_receipt(receipt)?;
            self.check_may_gain(receipt.disk, chunk.handle)?;
            pieces.set(number, Some(receipt.disk));
        }
        if BTreeSet::from_iter(pieces.disks().map(|disk| self.disk(disk).server)).len() < receipts.len() {
            return Err(stale_command("two of the pieces are on one server"));
        }
        self.table.set_pieces(file, row.index, Some(pieces));
        Ok(row)
    }

    fn put_piece(&mut self, piece: PieceId, version: Version, receipt: AdoptReceipt) -> Result<(), Refusal> {
        let PieceId { handle, number } = piece;
        let mut pieces = self.pieces_at_version(handle, version)?;
        self.check_piece_receipt(receipt)?;
        if pieces.get(number) == Some(receipt.disk) {
            return Ok(());
        }
        self.check_may_gain(receipt.disk, handle)?;
        pieces.set(number, None);
        let mut others = pieces.disks().filter(|disk| !self.is_destroyed(*disk));
        if others.any(|disk| self.disk(disk).server == self.disk(receipt.disk).server) {
            return Err(stale_command("the chunk has another piece on the same server"));
        }
        pieces.set(number, Some(receipt.disk));
        self.table.set_pieces(handle.lease.file, handle.index, Some(pieces));
        Ok(())
    }

    fn remove_piece(&mut self, piece: PieceId, version: Version, disk: DiskNumber) -> Result<(), Refusal> {
        let PieceId { handle, number } = piece;
        let mut pieces = self.pieces_at_version(handle, version)?;
        pieces.set(number, pieces.get(number).filter(|holder| *holder != disk));
        self.table.set_pieces(handle.lease.file, handle.index, Some(pieces));
        Ok(())
    }

    fn uncode(&mut self, handle: Handle, version: Version) -> Result<(), Refusal> {
        let row = self.row_at_version(handle, version)?;
        if self.count_present(row.holders.iter()) < 3 {
            return Err(stale_command("the chunk has fewer than three replicas"));
        }
        self.table.set_pieces(handle.lease.file, handle.index, None);
        Ok(())
    }

    fn pieces_at_version(&self, handle: Handle, version: Version) -> Result<Pieces, Refusal> {
        self.row_at_version(handle, version)?;
        self.pieces_of(handle).ok_or_else(|| stale_command("the chunk isn't coded"))
    }

    fn check_piece_receipt(&self, receipt: AdoptReceipt) -> Result<(), Refusal> {
        if !self.servers.has_disk(receipt.disk) || !Pieces::can_name(receipt.disk) {
            return Err(Refusal::Invalid("that disk can't hold a piece".to_owned()));
        }
        self.check_receipt(receipt, self.last_piece_discards.get(&receipt.disk))
    }

    /// Only a finalized chunk is ever coded, so an unknown piece is of a history that was lost, and is always preserved (S19).
    pub(super) fn invalidate_pieces(&mut self, disk: DiskNumber, items: &[Item]) -> Result<Answer, Refusal> {
        self.require(Feature::Coding)?;
        let mut discards = Vec::new();
        for name in items.iter().filter_map(PieceName::of_item) {
            let mode = match self.classify_piece(disk, &name.item()) {
                ReplicaState::Excess(row) if self.is_complete(name.handle, &row) => {
                    self.last_piece_discards.insert(disk, self.head.applied);
                    DiscardMode::Delete
                }
                ReplicaState::Deleted => DiscardMode::Delete,
                ReplicaState::Unknown => DiscardMode::Preserve,
                ReplicaState::Undecided | ReplicaState::Counted(_) | ReplicaState::Excess(_) => continue,
            };
            discards.push((disk, name, mode));
        }
        Ok(self.discard_requests(Vec::new(), discards))
    }
}
