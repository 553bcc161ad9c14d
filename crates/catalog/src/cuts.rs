//! What second seals have taken back, for the readers that may have had it and can't say which records it was (S13, S16).

use std::ops::Range;

use protocol::level::Feature;
use protocol::messages::amendments::SealCut;
use protocol::messages::kafka_batches::{NextSequences, StoredBatch};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::{ChunkDigest, ChunkIndex, FileId, Handle, LeaseId, Offset, Version, WriterId};

use super::{Catalog, Provisional};

/// Each Kafka producer's last batch in some chunks.
pub type LastBatches = std::collections::BTreeMap<WriterId, StoredBatch>;

impl Catalog {
    pub(super) fn note_provisional_batches(
        &mut self,
        lease: LeaseId,
        version: Version,
        batches: LastBatches,
    ) {
        if let Some(seal) = self.provisional(lease).filter(|seal| seal.version == version).cloned() {
            self.provisional.insert(lease, Provisional { kafka_batches: Some(batches).into(), ..seal });
        }
    }

    /// The offsets of each of the file's provisional seals that begins in this chunk or below it.
    pub(super) fn provisional_offsets(&self, file: FileId, through: ChunkIndex) -> Vec<Range<Offset>> {
        let size = self.chunk_size();
        let seals = self.provisional.of_file(file).filter(|(_, seal)| seal.first <= through);
        let offsets = seals.filter_map(|(lease, seal)| {
            let last = self.provisional_rows(lease).pop()?;
            Some(size.start_of(seal.first)..size.end_of(last.index, &last.digest()))
        });
        offsets.collect()
    }

    /// A provisional seal that reached `old_end` is about to end after `kept`, which is a prefix of this chunk.
    pub(super) fn note_cut(&mut self, handle: Handle, kept: &ChunkDigest, old_end: Offset) {
        let offsets = self.chunk_size().end_of(handle.index, kept)..old_end;
        if self.has(Feature::KnownCuts) && !offsets.is_empty() {
            let first_cut = ChunkOrdinal { chunk: handle.index, ordinal: kept.records };
            let kafka_writers = self.kafka_writers_from(handle.lease, first_cut);
            let file = self.file_mut(handle.lease.file);
            file.cuts.retain(|cut| file.trimmed_to <= cut.offsets.end);
            file.cuts.push(SealCut { offsets, kafka_writers });
        }
    }

    fn kafka_writers_from(&self, lease: LeaseId, place: ChunkOrdinal) -> Option<NextSequences> {
        if !self.has_kafka_writers(lease.file) {
            return Some(NextSequences::new());
        }
        // A void hides batches from a list, and changes the places of those after it.
        if self.has_given_up_in(lease.file, place.chunk..=ChunkIndex(u32::MAX)) {
            return None;
        }
        let later =
            self.provisional(lease)?.kafka_batches.as_ref()?.iter().filter(|(_, it)| place <= it.place);
        Some(later.map(|(writer, batch)| (*writer, batch.next_sequence())).collect())
    }
}
