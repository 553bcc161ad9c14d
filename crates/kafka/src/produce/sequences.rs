//! What a gateway knows of one producer's batches in one file, and what that makes of its next batch (K1, K3). It does no IO.

use std::collections::VecDeque;

use kafka_protocol::ResponseError;
use protocol::messages::kafka_batches::{FoundBatches, LATEST_BATCHES, NumberedBatch};
use protocol::{RecordNumber, Sequence};

use super::batch::Claim;

/// Kafka's sequence numbers wrap at this.
const WRAP: u64 = 1 << 31;
/// A stored sequence number is the producer's epoch times this, plus the count of its earlier records in that epoch. So a
/// primary that has taken a batch of a newer epoch refuses those of older ones (S8).
const RECORDS_PER_EPOCH: u64 = 1 << 41;

impl Claim {
    /// The claim of the batch that follows one of this many records.
    pub fn after(self, records: u32) -> Self {
        Self { sequence: ((u64::from(self.sequence) + u64::from(records)) % WRAP) as u32, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It directly follows all that is stored or in flight.
    Next,
    /// It begins a newer epoch, and so follows nothing.
    NewEpoch,
    /// It leaves a gap, and its producer is unknown or may have had batches that were forgotten or lost. So it is next only if
    /// its client awaits it, and none before it. This holds only when `Refused` would.
    AfterUnknown,
    /// It is committed already.
    Stored(Option<RecordNumber>),
    /// This committed batch has its sequence numbers, and other bytes.
    Differs(NumberedBatch),
    /// This holds only if nothing is in flight, and the leader has been asked since the batch arrived. Otherwise the batches
    /// that explain it may have gone through another gateway.
    Refused(ResponseError),
}

#[derive(Debug, Default)]
pub struct Sequences {
    /// Every record of the current epoch below this is committed.
    committed: Sequence,
    /// The records from `committed` up to this are in flight.
    sent: Sequence,
    /// The latest committed batches, in order.
    batches: VecDeque<NumberedBatch>,
    may_have_forgotten: bool,
}

impl Sequences {
    /// The stored sequence number for a claim. Of those that wrap to the claim's, it is the nearest to the next that is expected.
    pub fn extend(&self, Claim { epoch, sequence }: Claim) -> Sequence {
        let first = u64::from(epoch) * RECORDS_PER_EPOCH + u64::from(sequence);
        if u64::from(epoch) != epoch_of(self.sent) {
            return Sequence(first);
        }
        Sequence(first + (self.sent.0 + WRAP / 2).saturating_sub(first) / WRAP * WRAP)
    }

    pub fn judge(&self, sequence: Sequence, records: u32, checksum: u32) -> Verdict {
        let end = sequence + records.into();
        let overlaps =
            |known: &&NumberedBatch| known.sequence < end && sequence < known.sequence + known.records.into();
        let error = match self.batches.iter().rfind(overlaps) {
            Some(known) if (known.sequence, known.records) == (sequence, records) => {
                let is_copy = known.checksum.is_none_or(|stored| stored == checksum);
                return if is_copy { Verdict::Stored(known.number) } else { Verdict::Differs(*known) };
            }
            // This asks the client for a new epoch.
            _ if epoch_of(end) > epoch_of(sequence) => ResponseError::UnknownProducerId,
            _ if epoch_of(sequence) < epoch_of(self.sent) => ResponseError::InvalidProducerEpoch,
            _ if sequence == self.sent => return Verdict::Next,
            _ if sequence > self.sent && sequence.0.is_multiple_of(RECORDS_PER_EPOCH) => {
                return Verdict::NewEpoch;
            }
            None if end <= self.committed && !self.may_have_skipped() => {
                ResponseError::DuplicateSequenceNumber
            }
            None if sequence > self.sent && (self.may_have_forgotten || self.sent == Sequence(0)) => {
                return Verdict::AfterUnknown;
            }
            _ => ResponseError::OutOfOrderSequenceNumber,
        };
        Verdict::Refused(error)
    }

    /// Whether a batch that its client still awaits could be in a gap that [`Verdict::AfterUnknown`] has left.
    fn may_have_skipped(&self) -> bool {
        let mut neighbours = self.batches.iter().zip(self.batches.iter().skip(1));
        let has_gap =
            neighbours.any(|(earlier, later)| earlier.sequence + earlier.records.into() < later.sequence);
        has_gap || self.batches.len() < LATEST_BATCHES
    }

    /// Whether a batch that seems new may be stored, in a chunk that the leader has missed (K4).
    pub fn may_miss_copies(&self) -> bool {
        self.may_have_forgotten
    }

    pub fn handle_sent(&mut self, sequence: Sequence, records: u32) {
        assert!(self.sent <= sequence, "K3: a batch is appended only if it repeats nothing");
        self.sent = sequence + records.into();
    }

    pub fn handle_committed(&mut self, batch: NumberedBatch) {
        assert!(self.committed <= batch.sequence, "a writer's batches are committed in order (S8)");
        self.committed = batch.sequence + batch.records.into();
        self.batches.push_back(batch);
        self.batches.drain(..self.batches.len().saturating_sub(LATEST_BATCHES));
    }

    /// Begins a session with what the leader has found (K2). Whatever was in flight and wasn't found is no longer in flight.
    pub fn handle_found(&mut self, found: FoundBatches) {
        // The leader may have forgotten what this gateway saw committed. If it can't have, a seal has lost those batches.
        if found.next >= self.committed || !found.may_have_forgotten {
            self.committed = found.next;
            self.batches = found.batches.into();
        }
        self.sent = self.committed;
        self.may_have_forgotten = found.may_have_forgotten;
    }
}

fn epoch_of(sequence: Sequence) -> u64 {
    sequence.0 / RECORDS_PER_EPOCH
}

#[cfg(test)]
mod tests {
    use ResponseError::{
        DuplicateSequenceNumber, InvalidProducerEpoch, OutOfOrderSequenceNumber, UnknownProducerId,
    };
    use Verdict::{NewEpoch, Next, Refused, Stored};

    use super::*;

    /// A producer whose last batch had ten records, from this count of this epoch on, and got the number 77. Four came before it.
    fn after_batch(epoch: u64, count: u64) -> Sequences {
        let last = Sequence(epoch * RECORDS_PER_EPOCH + count);
        let batch = |sequence| NumberedBatch {
            sequence,
            records: 10,
            number: Some(RecordNumber(77)),
            checksum: Some(0).into(),
        };
        let earlier = [40, 30, 20, 10].into_iter().filter(|back| *back <= count);
        let batches = earlier.chain([0]).map(|back| batch(Sequence(last.0 - back))).collect();
        let mut sequences = Sequences::default();
        sequences.handle_found(FoundBatches { next: last + 10, batches, ..FoundBatches::default() });
        sequences
    }

    fn judge(sequences: &Sequences, epoch: u16, sequence: u32, records: u32) -> Verdict {
        sequences.judge(sequences.extend(Claim { epoch, sequence }), records, 0)
    }

    #[test]
    fn a_batch_is_appended_only_if_it_is_next_or_begins_an_epoch() {
        for (epoch, sequence, records, verdict) in [
            (3, 110, 1, Next),
            (3, 100, 10, Stored(Some(RecordNumber(77)))),
            (3, 50, 10, Refused(DuplicateSequenceNumber)),
            (3, 0, 1, Refused(DuplicateSequenceNumber)),
            (3, 100, 9, Refused(OutOfOrderSequenceNumber)),
            (3, 105, 10, Refused(OutOfOrderSequenceNumber)),
            (3, 111, 1, Refused(OutOfOrderSequenceNumber)),
            (3, i32::MAX as u32, 1, Refused(OutOfOrderSequenceNumber)),
            (4, 0, 1, NewEpoch),
            (4, 110, 1, Refused(OutOfOrderSequenceNumber)),
            (2, 0, 1, Refused(InvalidProducerEpoch)),
        ] {
            assert_eq!(judge(&after_batch(3, 100), epoch, sequence, records), verdict, "{epoch}, {sequence}");
        }
    }

    #[test]
    fn sequence_numbers_go_on_past_kafkas_wrap_until_the_epoch_is_full() {
        let last = Claim { epoch: 1, sequence: WRAP as u32 - 4 };
        for wraps in [1, 2, 1000] {
            let sequences = after_batch(1, wraps * WRAP - 4);
            assert_eq!(judge(&sequences, 1, last.after(10).sequence, 1), Next);
            assert_eq!(judge(&sequences, 1, last.sequence, 10), Stored(Some(RecordNumber(77))));
        }
        let nearly_full = after_batch(1, RECORDS_PER_EPOCH - 14);
        assert_eq!(judge(&nearly_full, 1, last.sequence, 3), Next);
        assert_eq!(judge(&nearly_full, 1, last.sequence, 4), Refused(UnknownProducerId));
    }

    #[test]
    fn a_batch_that_an_unknown_producer_may_have_skipped_is_not_called_stored() {
        let mut sequences = Sequences::default();
        sequences.handle_sent(Sequence(10), 1);
        sequences.handle_committed(NumberedBatch {
            sequence: Sequence(10),
            records: 1,
            number: None,
            checksum: None.into(),
        });
        assert_eq!(judge(&sequences, 0, 9, 1), Refused(OutOfOrderSequenceNumber));
    }

    #[test]
    fn an_unknown_producer_may_start_anywhere_and_a_gateway_remembers_what_the_leader_forgets() {
        for may_have_forgotten in [false, true] {
            let nothing = FoundBatches { may_have_forgotten, ..FoundBatches::default() };
            let (mut new, mut known_here) = (Sequences::default(), after_batch(0, 0));
            new.handle_found(nothing.clone());
            known_here.handle_found(nothing);
            assert_eq!(judge(&new, 0, 0, 1), Next);
            assert_eq!(judge(&new, 0, 10, 1), Verdict::AfterUnknown);
            let [retry, later] = match may_have_forgotten {
                true => [Stored(Some(RecordNumber(77))), Next],
                false => [Next, Verdict::AfterUnknown],
            };
            assert_eq!([judge(&known_here, 0, 0, 10), judge(&known_here, 0, 10, 1)], [retry, later]);
        }
    }
}
