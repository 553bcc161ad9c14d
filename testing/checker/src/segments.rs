//! A file's offsets, divided into the parts that are each written in order.
//!
//! Each concurrent lease's range is a segment, and so is each stretch between those, which only exclusive leases write
//! to. A file that was never wide is one segment. A chunk whose lease is unknown is a segment by itself.

use std::ops::Range;

use protocol::{ConcurrentLease, Offset};

use crate::{Ack, History};

pub(crate) struct Segment {
    pub start: Offset,
    /// `None` for a stretch of exclusive leases, and for an unlisted chunk.
    pub lease: Option<ConcurrentLease>,
    pub is_unlisted: bool,
    /// Its part of the checker's acknowledgements.
    pub acks: Range<usize>,
}

impl Segment {
    /// Whether this is known to have ended before anything was written to `later`, which is at higher offsets.
    pub fn precedes(&self, later: &Self) -> bool {
        match (&self.lease, &later.lease) {
            (Some(earlier), Some(later)) => later.is_preceded_by(earlier.version),
            _ => self.is_exclusive() || later.is_exclusive(),
        }
    }

    /// Whether this is known to have been open when `later` was granted.
    pub fn overlaps(&self, later: &Self) -> bool {
        !self.is_unlisted && !later.is_unlisted && !self.precedes(later)
    }

    fn is_exclusive(&self) -> bool {
        self.lease.is_none() && !self.is_unlisted
    }

    /// Whether it is known to have been written at all. A stretch without acknowledgements may be no more than the
    /// range of a concurrent lease that was sealed empty and forgotten, which says nothing about order.
    pub fn is_known(&self) -> bool {
        self.lease.is_some() || !self.acks.is_empty()
    }
}

/// In order, and covering every offset. `acks` are in order of offset.
pub(crate) fn divide(history: &History, acks: &[Ack]) -> Vec<Segment> {
    let segment = |offsets: Range<Offset>| {
        let index_of = |offset| acks.partition_point(|ack| ack.offset < offset);
        let acks = index_of(offsets.start)..index_of(offsets.end);
        (!offsets.is_empty()).then_some(Segment {
            start: offsets.start,
            lease: None,
            is_unlisted: false,
            acks,
        })
    };
    let between_leases = |mut rest: Range<Offset>| {
        let mut segments = Vec::new();
        for (&start, &end) in history.unlisted_chunks.range(rest.start..rest.end.max(rest.start)) {
            if let Some(chunk) = segment(start..end).filter(Segment::is_known) {
                segments.extend(segment(rest.start..start));
                segments.push(Segment { is_unlisted: true, ..chunk });
                rest.start = end;
            }
        }
        segments.into_iter().chain(segment(rest))
    };
    let mut segments = Vec::new();
    let mut covered = Offset(0);
    for (offsets, lease) in history.concurrent_leases.values() {
        segments.extend(between_leases(covered..offsets.start));
        let range = segment(covered.max(offsets.start)..offsets.end);
        segments.extend(range.map(|range| Segment { lease: Some(lease.clone()), ..range }));
        covered = covered.max(offsets.end);
    }
    segments.extend(between_leases(covered..Offset(u64::MAX)));
    segments
}
