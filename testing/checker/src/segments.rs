//! A file's offsets, divided into the parts that are each written in order.
//!
//! Each concurrent lease's range is a segment, and so is each stretch between those, which only exclusive leases write
//! to. A file that was never wide is one segment.

use std::ops::Range;

use protocol::{ConcurrentLease, Offset};

use crate::{Ack, History};

pub(crate) struct Segment {
    pub start: Offset,
    /// `None` for a stretch of exclusive leases.
    pub lease: Option<ConcurrentLease>,
    /// Its part of the checker's acknowledgements.
    pub acks: Range<usize>,
}

impl Segment {
    /// Whether this had ended before anything was written to `later`, which is at higher offsets.
    pub fn precedes(&self, later: &Self) -> bool {
        match (&self.lease, &later.lease) {
            (Some(earlier), Some(later)) => later.is_preceded_by(earlier.version),
            _ => true,
        }
    }

    /// Whether it is known to have been written at all. A stretch without acknowledgements may be no more than the
    /// range of a concurrent lease that was sealed empty and forgotten, which says nothing about order.
    pub fn is_known(&self) -> bool {
        self.lease.is_some() || !self.acks.is_empty()
    }
}

/// In order, and covering every offset. `acks` are in order of offset.
pub(crate) fn divide(history: &History, acks: &[Ack]) -> Vec<Segment> {
    let mut segments = Vec::new();
    let mut push = |offsets: Range<Offset>, lease| {
        let index_of = |offset| acks.partition_point(|ack| ack.offset < offset);
        let acks = index_of(offsets.start)..index_of(offsets.end);
        segments.extend((!offsets.is_empty()).then_some(Segment { start: offsets.start, lease, acks }));
    };
    let mut covered = Offset(0);
    for (offsets, lease) in history.concurrent_leases.values() {
        push(covered..offsets.start, None);
        push(covered.max(offsets.start)..offsets.end, Some(lease.clone()));
        covered = covered.max(offsets.end);
    }
    push(covered..Offset(u64::MAX), None);
    segments
}
