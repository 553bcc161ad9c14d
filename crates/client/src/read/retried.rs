//! Making a batch that was retried while a seal lacked it an ordinary resend of the copy that has been put back (S11).
//!
//! A numbered batch's retry has another writer (S23), and a Kafka batch's isn't marked as resent (K3).

use std::sync::Arc;

use protocol::Offset;
use protocol::frame::Kind;
use protocol::messages::amendments::{Amendment, RetriedBatch};
use protocol::messages::kafka_batches::NextSequences;

use super::frame::Frame;

/// What all a file's amendments say of retries, in the order of their offsets.
#[derive(Clone, Default)]
pub struct RetriedBatches {
    numbered: Arc<[RetriedBatch]>,
    kafka: Arc<[(std::ops::Range<Offset>, NextSequences)]>,
}

impl RetriedBatches {
    pub fn new(amendments: &[Amendment]) -> Self {
        let mut numbered = Vec::from_iter(amendments.iter().flat_map(|it| &it.retried).cloned());
        numbered.sort_by_key(|it| it.offsets.start);
        let with_kafka = amendments.iter().filter(|it| !it.kafka_writers.is_empty());
        let mut kafka = Vec::from_iter(with_kafka.map(|it| (it.offsets.clone(), it.kafka_writers.clone())));
        kafka.sort_by_key(|(offsets, _)| offsets.start);
        Self { numbered: numbered.into(), kafka: kafka.into() }
    }

    pub fn amend_headers(&self, frames: &mut [Frame]) {
        if self.numbered.is_empty() && self.kafka.is_empty() {
            return;
        }
        for frame in frames {
            self.substitute_writer(frame);
            self.mark_as_resent(frame);
        }
    }

    /// Gives the first copy of a numbered batch the writer of its retry.
    fn substitute_writer(&self, frame: &mut Frame) {
        let begun = &self.numbered[..self.numbered.partition_point(|it| it.offsets.start <= frame.offset)];
        if let Some(batch) = begun.last().filter(|it| it.offsets.contains(&frame.offset))
            && frame.header.writer == batch.original
        {
            frame.header.writer = batch.writer;
        }
    }

    /// Marks a later copy of a Kafka batch that was put back.
    fn mark_as_resent(&self, frame: &mut Frame) {
        let header = &mut frame.header;
        let has_copy =
            |writers: &NextSequences| writers.get(&header.writer).is_some_and(|next| header.sequence < *next);
        let first =
            self.kafka.iter().find(|(offsets, writers)| offsets.end <= frame.offset && has_copy(writers));
        if let Some((offsets, _)) = first.filter(|_| header.pack.is_some_and(|pack| pack.is_kafka)) {
            header.kind = Kind::Resent { look_back_to: offsets.start };
        }
    }
}
