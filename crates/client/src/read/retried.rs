//! Recognizing a numbered batch that was put back as the first copy of its retry, which has another writer (S23).

use std::sync::Arc;

use protocol::messages::amendments::{Amendment, RetriedBatch};

use super::frame::Frame;

/// The retried batches of all a file's amendments, in the order of their offsets.
#[derive(Clone, Default)]
pub struct RetriedBatches(Arc<[RetriedBatch]>);

impl RetriedBatches {
    pub fn new(amendments: &[Amendment]) -> Self {
        let mut batches = Vec::from_iter(amendments.iter().flat_map(|it| &it.retried).cloned());
        batches.sort_by_key(|it| it.offsets.start);
        Self(batches.into())
    }

    /// Gives each frame of such a batch the writer of its retry.
    pub fn substitute_writers(&self, frames: &mut [Frame]) {
        if self.0.is_empty() {
            return;
        }
        for frame in frames {
            let begun = &self.0[..self.0.partition_point(|it| it.offsets.start <= frame.offset)];
            if let Some(batch) = begun.last().filter(|it| it.offsets.contains(&frame.offset))
                && frame.header.writer == batch.original
            {
                frame.header.writer = batch.writer;
            }
        }
    }
}
