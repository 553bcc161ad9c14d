//! A producer's last batches in the files that had its partition's name before, which it may yet retry (K3).

use protocol::messages::kafka_batches::{EarlierBatches, NumberedBatch};

use super::batch::{Batch, Claim};

#[derive(Default)]
pub struct EarlierFiles(pub Vec<EarlierBatches>);

impl EarlierFiles {
    /// The stored batches that have exactly these sequence numbers.
    pub fn with_numbers(
        &self,
        claim: Claim,
        records: u32,
    ) -> impl Iterator<Item = (&EarlierBatches, NumberedBatch)> {
        let all = self.0.iter().flat_map(|file| file.batches.iter().map(move |stored| (file, *stored)));
        all.filter(move |(_, stored)| claim.stands_for(stored.sequence) && stored.records == records)
    }

    /// If the batch has a copy, the offset that it had, unless that is no longer known.
    pub fn find(&self, claim: Claim, batch: &Batch) -> Option<Option<u64>> {
        let mut same_numbers = self.with_numbers(claim, batch.pack.records);
        let (file, copy) =
            same_numbers.find(|(_, it)| it.checksum.is_none_or(|its| its == batch.checksum))?;
        Some(copy.number.map(|number| file.base.saturating_add(number.0)))
    }

    /// Whether this token has used the batch's sequence numbers. No other token's batch may get one refused.
    pub fn has_numbers_of(&self, claim: Claim, batch: &Batch) -> bool {
        self.with_numbers(claim, batch.pack.records).any(|(file, _)| file.is_own)
    }
}
