//! The rules for a sequential read: it gets every acknowledged record that it passes, each writer's once and in
//! order (S16), and meets no false end of the file (S15).
//!
//! On a wide file a reader has a position in each segment. It passes all of a segment when it begins one that this
//! precedes (W3), or any higher one if it asked for offset order.

use std::fmt::{self, Arguments};
use std::ops::Range;

use protocol::Offset;
use rustc_hash::FxHashMap;

use crate::segments::Segment;
use crate::sequence_set::SequenceSet;
use crate::{Ack, Anomaly, AppendId, Checker, Delivery, Read, ReadStart, Report, Time};

/// Walks one read through the file, alongside the acknowledgements.
pub struct ReadCheck<'a> {
    checker: &'a Checker,
    read: Read,
    /// When the first of its readers was asked for.
    first_began: Time,
    /// `None` until a read of the last records has shown where it starts.
    start: Option<Offset>,
    /// By segment.
    positions: Vec<Position>,
    /// The reader has passed all of every segment before this one.
    first_unfinished: usize,
    /// Where the furthest record so far ended.
    reached: Offset,
    first_delivery_at: Option<Time>,
    last_delivery_at: Option<Time>,
    /// By writer.
    delivered: FxHashMap<u32, SequenceSet>,
    /// Passed because their records had come from earlier copies.
    unread_copies: Vec<Ack>,
    /// It has [skipped](Self::skip) a chunk, which may have had the first copy of any duplicate.
    has_skipped: bool,
}

/// How far a reader has got in one segment.
#[derive(Clone, Copy)]
struct Position {
    /// The index of the first acknowledgement that the reader has yet to reach.
    next_ack: usize,
    /// Where the furthest record so far ended.
    reached: Offset,
    first_delivered: Option<Offset>,
    /// The latest record, whose pack may have more.
    last_delivered: Option<Ack>,
    /// The reader has been checked for having finished the segments that precede this one.
    is_begun: bool,
}

impl<'a> ReadCheck<'a> {
    pub fn new(checker: &'a Checker, read: Read) -> Self {
        let at_start = |segment: &Segment| Position {
            next_ack: segment.acks.start,
            reached: Offset(0),
            first_delivered: None,
            last_delivered: None,
            is_begun: false,
        };
        let mut check = Self {
            checker,
            read,
            first_began: read.began,
            start: None,
            positions: checker.segments.iter().map(at_start).collect(),
            first_unfinished: 0,
            reached: Offset(0),
            first_delivery_at: None,
            last_delivery_at: None,
            delivered: FxHashMap::default(),
            unread_copies: Vec::new(),
            has_skipped: false,
        };
        match read.from {
            ReadStart::Offset(offset) => check.start_at(offset),
            ReadStart::End { .. } => check.start_at(Offset(0)),
            ReadStart::LastRecords => {}
        }
        check
    }

    /// Judges the next record, and returns its append if it has one.
    pub fn deliver(&mut self, delivery: &Delivery, report: &mut impl Report) -> Option<AppendId> {
        self.last_delivery_at = delivery.at;
        if self.start.is_none() {
            self.start = Some(delivery.offset);
            self.first_delivery_at = delivery.at;
        }
        let history = self.checker.history();
        let id = history.check_delivery(delivery, &mut |anomaly, what| self.report(report, anomaly, what));
        let is_acked_copy = self.advance(delivery, id, report);
        let id = id?;
        if !is_acked_copy {
            self.checker.unacked_copies.lock().check(history, delivery.offset, id, report);
        }
        if !delivery.is_duplicate {
            self.check_once_in_order(id, delivery.offset, report);
        } else if is_acked_copy && !self.was_delivered(id) && !self.has_skipped {
            let what =
                format_args!("offset {} was called a duplicate, but is the first copy", delivery.offset);
            self.report(report, Anomaly::Lost, what);
        }
        Some(id)
    }

    /// The reader goes past a chunk that it had no chance to read, and isn't owed its records. The caller must report that
    /// those weren't judged.
    pub fn skip(&mut self, chunk: Range<Offset>, report: &mut impl Report) {
        let index = self.checker.segment_at(chunk.start);
        while let Some(ack) = self.take_ack_if(index, |ack| ack.offset < chunk.end) {
            if ack.offset < chunk.start {
                self.pass(ack, chunk.start, report);
            }
        }
        self.has_skipped = true;
    }

    /// Another reader was asked for at `began`, and takes over from this one's cursor.
    pub fn resume(&mut self, began: Time) {
        self.read.began = began;
    }

    /// The reader was told that the file ends here, which must be beyond all that was acknowledged before it began.
    ///
    /// Returns the acknowledged copies that it didn't show, having shown earlier copies of their records (S9).
    /// [`check_read_at`](crate::History::check_read_at) can tell whether those are there too.
    pub fn end(mut self, report: &mut impl Report) -> Vec<Ack> {
        let (checker, to) = (self.checker, self.read.to);
        let committed = |(segment, position): (&Segment, &Position)| {
            let until = checker.committed_before(segment, self.read.began - checker.skew_s);
            checker.acks().get(position.next_ack..until).unwrap_or_default()
        };
        let remaining: Vec<_> = checker.segments.iter().zip(&self.positions).map(committed).collect();
        for &ack in remaining.into_iter().flatten().take_while(|ack| to.is_none_or(|to| ack.offset < to)) {
            if self.is_owed(ack) {
                let anomaly = if self.read.shows_duplicates { Anomaly::Lost } else { Anomaly::FalseEnd };
                let ack = self.checker.describe(ack);
                self.report(
                    report,
                    anomaly,
                    format_args!("the file ended at offset {} without {ack}", self.reached),
                );
            } else if self.was_delivered(ack.id) {
                self.unread_copies.push(ack);
            }
        }
        self.unread_copies
    }

    /// The acknowledged records that the reader would have to get if it went on.
    pub fn remaining(&self) -> impl Iterator<Item = Ack> {
        let segments = self.checker.segments.iter().zip(&self.positions);
        let ahead = segments
            .flat_map(|(segment, position)| &self.checker.acks()[position.next_ack..segment.acks.end]);
        ahead.copied().filter(|&ack| self.is_owed(ack))
    }

    fn start_at(&mut self, offset: Offset) {
        self.start = Some(offset);
        self.reached = offset;
        let next_ack = self.checker.acks().partition_point(|ack| ack.offset < offset);
        for (segment, position) in self.checker.segments.iter().zip(&mut self.positions) {
            position.next_ack = next_ack.clamp(segment.acks.start, segment.acks.end);
            position.reached = offset;
        }
    }

    /// Moves past a record, and past every acknowledgement up to its end. Returns whether one of those is its own.
    fn advance(&mut self, delivery: &Delivery, id: Option<AppendId>, report: &mut impl Report) -> bool {
        let (checker, offset) = (self.checker, delivery.offset);
        let index = checker.segment_at(offset);
        let reached = if self.read.in_offset_order { self.reached } else { self.positions[index].reached };
        let (history, delivered) = (checker.history(), id.map(|id| Ack { offset, id }));
        let follows_in_pack = |earlier| delivered.is_some_and(|it| history.may_share_a_pack(earlier, it));
        let previous = std::mem::replace(&mut self.positions[index].last_delivered, delivered);
        if offset < reached && !previous.is_some_and(follows_in_pack) {
            let what = format_args!("went back from offset {reached} to {offset}");
            self.report(report, Anomaly::Reordered, what);
        }
        if self.read.to.is_some_and(|to| offset >= to) {
            self.report(
                report,
                Anomaly::Reordered,
                format_args!("went beyond its range, to offset {offset}"),
            );
        }
        let reached = reached.max(history.frame_end(offset, delivery.bytes));
        self.reached = self.reached.max(reached);
        self.positions[index].reached = reached;
        self.positions[index].first_delivered.get_or_insert(offset);
        if !self.positions[index].is_begun {
            self.begin(index, offset, report);
        }
        let mut is_acked_copy = false;
        let is_later_in_pack = |ack| delivered.is_some_and(|it| history.may_share_a_pack(it, ack));
        while let Some(ack) = self.take_ack_if(index, |ack| ack.offset < reached && !is_later_in_pack(ack)) {
            if ack.offset == offset && id.is_none_or(|id| id == ack.id) {
                is_acked_copy = true;
            } else if checker.end_of(ack) > offset && !follows_in_pack(ack) {
                let what = format_args!("got other bytes at offset {offset} than {}", checker.describe(ack));
                self.report(report, Anomaly::Disagreement, what);
            } else {
                self.pass(ack, offset, report);
            }
        }
        is_acked_copy
    }

    /// The reader has a record at `offset` of this segment, so it has passed those that precede it.
    fn begin(&mut self, index: usize, offset: Offset, report: &mut impl Report) {
        let (checker, segment) = (self.checker, &self.checker.segments[index]);
        // Below its first acknowledgement, a stretch may be the range of a concurrent lease that was forgotten.
        let is_placed = segment.lease.is_some()
            || checker.acks()[segment.acks.clone()].first().is_some_and(|first| first.offset <= offset);
        if !is_placed && !self.read.in_offset_order {
            return;
        }
        self.positions[index].is_begun = true;
        for lower in self.first_unfinished..index {
            if !self.read.in_offset_order && !checker.segments[lower].precedes(segment) {
                continue;
            }
            while let Some(ack) = self.take_ack_if(lower, |ack| ack.offset < offset) {
                self.positions[lower].reached = checker.end_of(ack);
                self.pass(ack, offset, report);
            }
            self.first_unfinished += usize::from(lower == self.first_unfinished);
        }
    }

    /// Moves past a segment's next acknowledgement, if the reader has reached it.
    #[inline]
    fn take_ack_if(&mut self, index: usize, is_reached: impl Fn(Ack) -> bool) -> Option<Ack> {
        let position = &mut self.positions[index];
        let ahead = &self.checker.acks()[position.next_ack..self.checker.segments[index].acks.end];
        let ack = *ahead.first().filter(|ack| is_reached(**ack))?;
        position.next_ack += 1;
        Some(ack)
    }

    /// The reader went on to offset `to` without showing this acknowledged copy.
    fn pass(&mut self, ack: Ack, to: Offset, report: &mut impl Report) {
        if !self.is_owed(ack) {
            if self.was_delivered(ack.id) {
                self.unread_copies.push(ack);
            }
        } else {
            let anomaly = if self.read.shows_duplicates { Anomaly::Lost } else { Anomaly::Skipped };
            let ack = self.checker.describe(ack);
            self.report(report, anomaly, format_args!("went on to offset {to} without {ack}"));
        }
    }

    /// Whether the reader must show this acknowledged copy when it gets there.
    #[inline]
    fn is_owed(&self, ack: Ack) -> bool {
        let (checker, trimmed_below) = (self.checker, self.checker.exemptions.trimmed_below);
        if !self.is_in_range(ack.offset, ack.id) {
            return false;
        }
        if self.read.shows_duplicates {
            return true;
        }
        let is_before_open = matches!(self.read.from,
            ReadStart::End { opened } if checker.history().sent_at(ack.id) <= opened + checker.skew_s);
        // A record belongs to the reader whose range holds its first copy.
        let is_first_elsewhere =
            checker.first_copies.get(&ack.id).is_some_and(|first| !self.is_in_range(*first, ack.id));
        let may_be_trimmed = !checker.exemptions.are_trims_orderly
            && checker.exemptions.look_backs.get(&ack.id).is_some_and(|to| *to < trimmed_below);
        !(self.was_delivered(ack.id) || is_before_open || is_first_elsewhere || may_be_trimmed)
    }

    /// Whether the copy of a record at `offset` is at or after the reader's start, and wasn't trimmed.
    #[inline]
    fn is_in_range(&self, offset: Offset, id: AppendId) -> bool {
        let checker = self.checker;
        let Some(start) = self.start.filter(|_| offset >= checker.exemptions.trimmed_below) else {
            return false;
        };
        if self.read.from != ReadStart::LastRecords || self.read.in_offset_order {
            return offset >= start;
        }
        let (first, own) = (checker.segment_at(start), checker.segment_at(offset));
        if first == own || checker.segments[first.min(own)].precedes(&checker.segments[first.max(own)]) {
            return offset >= start;
        }
        // The first of the last records doesn't show where the reader starts in a lease that overlaps its own.
        self.positions[own].first_delivered.is_some_and(|first| first <= offset)
            || self.first_delivery_at.is_some_and(|at| checker.history().sent_at(id) > at + checker.skew_s)
    }

    /// A record comes once, from its first copy, and after its writer's earlier ones. Nothing excuses a repeat or disorder.
    fn check_once_in_order(&mut self, id: AppendId, offset: Offset, report: &mut impl Report) {
        let checker = self.checker;
        let trimmed_below = checker.exemptions.trimmed_below;
        let earlier_copy =
            checker.first_copies.get(&id).filter(|first| (trimmed_below..offset).contains(first));
        let is_passed_over = earlier_copy.is_some_and(|first| self.may_pass_over(*first));
        let delivered = self.delivered.entry(id.writer).or_default();
        let later_record = delivered.max().filter(|newest| *newest >= id.sequence);
        let is_new = delivered.insert(id.sequence);

        let record = checker.history().describe(id);
        if let Some(newest) = later_record {
            let anomaly = if is_new { Anomaly::Reordered } else { Anomaly::Repeated };
            let what = format_args!("{record} came at offset {offset}, after its record {newest}");
            self.report(report, anomaly, what);
        } else if let Some(first) = earlier_copy.filter(|_| !is_passed_over) {
            let what = format_args!("{record} came at offset {offset}, but is first at {first}");
            self.report(report, Anomaly::Repeated, what);
        }
    }

    /// Whether a reader may pass over the copy at this offset. One that was put back counts only for a reader that began
    /// below it, and afterwards.
    fn may_pass_over(&self, copy: Offset) -> bool {
        self.checker.exemptions.reopened_at(copy).is_some_and(|at| {
            self.first_began <= at || !matches!(self.read.from, ReadStart::Offset(from) if from <= copy)
        })
    }

    #[inline]
    fn was_delivered(&self, id: AppendId) -> bool {
        self.delivered.get(&id.writer).is_some_and(|delivered| delivered.contains(id.sequence))
    }

    /// Reports an anomaly, saying which read it is in.
    #[cold]
    fn report(&self, report: &mut impl Report, anomaly: Anomaly, what: Arguments<'_>) {
        let Read { name, to, began, .. } = self.read;
        let read = fmt::from_fn(|f| {
            write!(f, "a {name} of file {}", self.checker.history().file)?;
            self.start.iter().filter(|start| start.0 > 0).try_for_each(|start| write!(f, " from {start}"))?;
            to.iter().try_for_each(|to| write!(f, " to {to}"))?;
            if began.is_finite() {
                write!(f, ", begun at {began:.3} s")?;
            }
            self.last_delivery_at.iter().try_for_each(|at| write!(f, ", at {at:.3} s"))
        });
        report(anomaly, format_args!("{read}: {what}"));
    }
}
