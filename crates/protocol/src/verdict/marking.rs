//! Which frames may be duplicates, and so need a verdict (V1).
//!
//! Nearly all of them were stored as resent (S9). The others follow from a file's amendments.

use std::ops::Range;
use std::sync::Arc;

use super::{FrameFilter, FrameSummary};
use crate::frame::Header;
use crate::messages::amendments::{Amendment, AmendmentKind, RetriedBatch};
use crate::messages::kafka_batches::NextSequences;
use crate::{Offset, Sequence, WriterId};

/// What a file's amendments say of its frames. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Marking(Arc<Amended>);

#[derive(Debug, Default)]
struct Amended {
    /// In order, the frames that earlier releases put back (S11).
    reopenings: Vec<Reopening>,
    /// In order, the numbered batches among those that had been retried under another writer (S23).
    retried: Vec<RetriedBatch>,
    /// What was unsettled when a loss of history was accepted (S19). The lost history may have sealed one of those leases
    /// shorter, and then had its last records stored again in another, with no mark.
    lost_histories: Vec<Range<Offset>>,
    losses: Vec<Range<Offset>>,
}

#[derive(Debug)]
struct Reopening {
    offsets: Range<Offset>,
    successors_from: Offset,
    /// These may have retried their batches meanwhile, and a Kafka batch is never stored as resent (K3).
    kafka_writers: NextSequences,
}

/// Where the earlier copies of a marked frame may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark {
    /// At this offset or above it, and before the frame's own lease.
    pub bound: Offset,
    /// A copy may have been delivered from this offset on, so that a hole there leaves a doubt.
    pub doubt_from: Offset,
    /// The frame was put back, so copies from this offset on may have lower numbers.
    pub successors_from: Option<Offset>,
}

impl Marking {
    pub fn new(amendments: &[Amendment]) -> Self {
        let mut amended = Amended::default();
        for Amendment { offsets, kind, retried, kafka_writers, .. } in amendments {
            let offsets = offsets.clone();
            amended.retried.extend_from_slice(retried);
            if let AmendmentKind::Reopened { successors_from, .. } = *kind {
                amended.reopenings.push(Reopening {
                    offsets,
                    successors_from,
                    kafka_writers: kafka_writers.clone(),
                });
                continue;
            }
            if *kind == AmendmentKind::LostHistory {
                amended.lost_histories.push(offsets.clone());
            }
            amended.losses.push(offsets);
        }
        amended.reopenings.sort_by_key(|it| it.offsets.start);
        amended.retried.sort_by_key(|it| it.offsets.start);
        Self(Arc::new(amended))
    }

    /// Whether the frame needs a verdict. Any other is its records' first copy.
    #[inline]
    pub fn is_marked(&self, offset: Offset, header: &Header) -> bool {
        FrameSummary::of(offset, 0, header).is_some_and(|frame| self.marks(&frame))
    }

    #[inline]
    pub fn marks(&self, frame: &FrameSummary) -> bool {
        let is_amended = !self.0.reopenings.is_empty() || !self.0.lost_histories.is_empty();
        frame.bound.is_some() || (is_amended && self.mark(frame).is_some())
    }

    /// Whether the frame at this offset was put back. A search needs the numbers of frames only if it involves such a one.
    pub fn was_put_back(&self, offset: Offset) -> bool {
        self.reopening_at(offset).is_some()
    }

    /// The offsets of all the frames that were put back.
    pub fn reopened(&self) -> impl Iterator<Item = &Range<Offset>> {
        self.0.reopenings.iter().map(|it| &it.offsets)
    }

    /// A filter that passes every marked frame, and few others.
    pub fn filter(&self) -> FrameFilter {
        let offsets = self.reopened().chain(&self.0.lost_histories).cloned().collect();
        let mut filter = FrameFilter { resent: true, offsets, ..FrameFilter::default() };
        for (writer, next) in self.0.reopenings.iter().flat_map(|it| &it.kafka_writers) {
            filter.add_writer(*writer, Sequence(0)..*next);
        }
        filter
    }

    pub(super) fn mark(&self, frame: &FrameSummary) -> Option<Mark> {
        let has_copy = |it: &&Reopening| {
            let next = it.kafka_writers.get(&frame.writer);
            frame.is_kafka
                && it.offsets.end <= frame.offset
                && next.is_some_and(|next| frame.sequence < *next)
        };
        let retried_from = self.0.reopenings.iter().find(has_copy).map(|it| it.offsets.start);
        let doubt_from = retried_from.or(frame.bound);
        let lost_history = self.0.lost_histories.iter().find(|it| it.contains(&frame.offset));
        let bound = doubt_from.into_iter().chain(lost_history.map(|it| it.start)).min();
        let successors_from = self.reopening_at(frame.offset).map(|it| it.successors_from);
        (bound.is_some() || successors_from.is_some()).then(|| Mark {
            bound: bound.unwrap_or(frame.offset),
            doubt_from: doubt_from.unwrap_or(Offset(u64::MAX)),
            successors_from,
        })
    }

    /// The frame's writer, or that of its retry if it is the first copy of a numbered batch that was put back.
    pub(super) fn writer_of(&self, frame: &FrameSummary) -> WriterId {
        let retried = &self.0.retried;
        let begun = &retried[..retried.partition_point(|it| it.offsets.start <= frame.offset)];
        let batch =
            begun.last().filter(|it| it.offsets.contains(&frame.offset) && it.original == frame.writer);
        batch.map_or(frame.writer, |it| it.writer)
    }

    /// The ids under which this writer's frames may be stored.
    pub(super) fn stored_ids(&self, writer: WriterId) -> impl Iterator<Item = WriterId> {
        let originals = self.0.retried.iter().filter(move |it| it.writer == writer).map(|it| it.original);
        originals.chain([writer])
    }

    pub(super) fn losses(&self) -> &[Range<Offset>] {
        &self.0.losses
    }

    fn reopening_at(&self, offset: Offset) -> Option<&Reopening> {
        self.0.reopenings.iter().find(|it| it.offsets.contains(&offset))
    }
}
