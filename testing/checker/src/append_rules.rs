//! A finished history, indexed by offset, and the rules that it must keep before any read is considered.

use std::fmt::{self, Display};
use std::ops::Range;

use parking_lot::Mutex;
use protocol::Offset;
use protocol::frame::HEADER_BYTES;
use protocol::messages::width::Bucket;
use rustc_hash::FxHashMap;

use crate::segments::{self, Segment};
use crate::{Anomaly, AppendId, Delivery, Framing, History, RecordsByOffset, Report, Time};

/// An acknowledgement: this append is at this offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub offset: Offset,
    pub id: AppendId,
}

/// The events for which the promises make exceptions. The default claims none, and so is the strictest.
#[derive(Default)]
pub struct Exemptions {
    /// An operator has asked for the records below this to be dropped.
    pub trimmed_below: Offset,
    /// No trim has taken a record's first copy and left its second.
    pub are_trims_orderly: bool,
    /// For each record that was resent, how far back an earlier copy may be (S9).
    pub look_backs: FxHashMap<AppendId, Offset>,
    /// The places of the frames that an operator has given up on (S10).
    pub voids: Vec<Range<Offset>>,
    /// The ranges that reopened seals have filled (S11), each with a time by which it had been.
    pub reopened: Vec<(Range<Offset>, Time)>,
}

impl Exemptions {
    /// A time by which the frame at this offset had been put back, if a seal once lacked it.
    pub(crate) fn reopened_at(&self, offset: Offset) -> Option<Time> {
        self.reopened.iter().filter(|(range, _)| range.contains(&offset)).map(|(_, at)| *at).reduce(Time::max)
    }

    /// Whether an operator has given up on a frame between where this record was first sent and its resent copy at `offset`.
    fn may_have_voided_copy(&self, id: AppendId, offset: Offset) -> bool {
        let Some(&first_sent) = self.look_backs.get(&id) else { return false };
        self.voids.iter().any(|void| first_sent < void.end && void.start < offset)
    }
}

/// Judges one file. Many threads can check reads against it at once.
pub struct Checker {
    history: History,
    /// The most by which two recorders' clocks can disagree.
    pub(crate) skew_s: f64,
    pub exemptions: Exemptions,
    /// In order of offset.
    acks: Vec<Ack>,
    pub(crate) segments: Vec<Segment>,
    /// For each of `acks`, the time of the earliest acknowledgement that shows it to be committed: its own, one beyond
    /// it in its segment, or one in a segment that its own precedes. Empty without times.
    committed_by: Vec<Time>,
    /// Where each record first is, if [`check_contents`](Self::check_contents) was told.
    pub(crate) first_copies: FxHashMap<AppendId, Offset>,
    /// Only the copies that were never acknowledged, which are few. `acks` accounts for the rest.
    pub(crate) unacked_copies: Mutex<RecordsByOffset>,
}

impl Checker {
    pub fn new(history: History, skew_s: f64) -> Self {
        let append_count: usize = history.writers.iter().map(|writer| writer.appends.len()).sum();
        let mut acks = Vec::with_capacity(append_count + history.further_acks.len());
        for (writer, appends) in (0..).zip(history.writers.iter().map(|writer| &writer.appends)) {
            for (sequence, append) in (0..).zip(appends) {
                acks.extend(
                    append.acked_offset().map(|offset| Ack { offset, id: AppendId { writer, sequence } }),
                );
            }
        }
        acks.extend(history.further_acks.keys().map(|&(offset, id)| Ack { offset, id }));
        acks.sort_unstable_by_key(|ack| ack.offset);
        let mut checker = Self {
            segments: segments::divide(&history, &acks),
            history,
            skew_s,
            exemptions: Exemptions::default(),
            acks,
            committed_by: Vec::new(),
            first_copies: FxHashMap::default(),
            unacked_copies: Mutex::default(),
        };
        if checker.history.has_times() {
            checker.committed_by = checker.commit_times();
        }
        checker
    }

    fn commit_times(&self) -> Vec<Time> {
        let mut times: Vec<_> = self.acks.iter().map(|&ack| self.acked_at(ack)).collect();
        // For each segment, the earliest acknowledgement in it or in any above it.
        let mut earliest_from = vec![Time::INFINITY; self.segments.len() + 1];
        for (index, segment) in self.segments.iter().enumerate().rev() {
            // A lease that precedes one precedes every later one.
            let is_successor = |later: &Segment| later.is_known() && segment.precedes(later);
            let successor = self.segments[index + 1..].iter().position(is_successor);
            let mut earliest = successor.map_or(Time::INFINITY, |after| earliest_from[index + 1 + after]);
            for time in times[segment.acks.clone()].iter_mut().rev() {
                earliest = earliest.min(*time);
                *time = earliest;
            }
            earliest_from[index] = earliest.min(earliest_from[index + 1]);
        }
        times
    }

    /// Acknowledged records don't overlap, weren't also refused, and lie in the order of real time: a primary only
    /// moves forwards, and a lease that it precedes starts beyond it.
    pub fn check_appends(&self, report: &mut impl Report) {
        let file = self.history.file;
        // How much further the pack of this record reaches, for the records that come before it there.
        let mut earlier_bytes = 0u64;
        for (index, &ack) in self.acks.iter().enumerate() {
            self.history.check_not_refused(ack.id, ack.offset, report);
            let Some(&next) = self.acks.get(index + 1) else { break };
            let end = self.end_of(ack) + std::mem::take(&mut earlier_bytes);
            let is_in_pack = end > next.offset && self.history.may_share_a_pack(ack, next);
            if is_in_pack && self.history.framing != Framing::Plain {
                earlier_bytes = (end.0 - next.offset.0).saturating_sub(HEADER_BYTES as u64);
            }
            if end > next.offset && !is_in_pack {
                let (ack, next) = (self.describe(ack), self.describe(next));
                report(Anomaly::Overlap, format_args!("in file {file}, {ack}, runs into {next}"));
            }
            let Some(&beyond) = self.committed_by.get(index) else { continue };
            let sent = self.history.sent_at(ack.id);
            if beyond + self.skew_s < sent {
                report(
                    Anomaly::TwoPrimaries,
                    format_args!(
                        "in file {file}, {}, was sent at {sent:.3} s, but a later offset had been acknowledged at \
                         {beyond:.3} s",
                        self.describe(ack),
                    ),
                );
            }
        }
        if self.segments.len() > 1 {
            self.check_ranges(report);
            self.check_moves(report);
        }
    }

    /// No two concurrent leases share a chunk (W1).
    fn check_ranges(&self, report: &mut impl Report) {
        let leases = self.history.concurrent_leases.values();
        for ((lower, a), (upper, b)) in leases.clone().zip(leases.skip(1)) {
            if upper.start < lower.end {
                let (file, chunk) = (self.history.file, b.chunks.start);
                report(
                    Anomaly::TwoPrimaries,
                    format_args!(
                        "leases {} and {} of file {file} both cover chunk {chunk}",
                        a.version, b.version
                    ),
                );
            }
        }
    }

    /// A writer leaves a lease only for one that it precedes, and so do all the writers of a bucket, taken as one (W2).
    fn check_moves(&self, report: &mut impl Report) {
        let writers = &self.history.writers;
        let mut latest: Vec<Option<(usize, Ack)>> = vec![None; writers.len() + Bucket::COUNT];
        for (index, segment) in self.segments.iter().enumerate() {
            for &ack in &self.acks[segment.acks.clone()] {
                let writer = ack.id.writer as usize;
                let mover = writers[writer].bucket.map_or(writer, |bucket| writers.len() + bucket.index());
                let Some((left, before)) = latest[mover].replace((index, ack)) else {
                    continue;
                };
                if left != index && self.segments[left].overlaps(segment) {
                    let (file, before, ack) = (self.history.file, self.describe(before), self.describe(ack));
                    report(
                        Anomaly::Reordered,
                        format_args!("in file {file}, {before}, and {ack}, are in leases that overlap"),
                    );
                }
            }
        }
    }

    /// Takes every copy of every record in the file, in order. Each writer's first copies must be in order too, but for
    /// records whose true first copies a trim took. Reads that are checked afterwards must deliver those first copies.
    /// Returns how many duplicates there are.
    pub fn check_contents(
        &mut self,
        copies: impl Iterator<Item = Delivery>,
        report: &mut impl Report,
    ) -> usize {
        let mut duplicate_count = 0;
        // For each writer, the first sequence in the file, and the highest so far.
        let mut sequences = FxHashMap::default();
        for copy in copies {
            let Some(id) = self.history.check_delivery(&copy, report) else { continue };
            if *self.first_copies.entry(id).or_insert(copy.offset) != copy.offset {
                duplicate_count += 1;
                continue;
            }
            let (first, newest) = sequences.entry(id.writer).or_insert((id.sequence, id.sequence));
            *newest = id.sequence.max(*newest);
            let is_excused = || {
                id.sequence < *first && self.may_have_trimmed_copy(id)
                    || self.exemptions.may_have_voided_copy(id, copy.offset)
            };
            if id.sequence < *newest && !is_excused() {
                let (file, record) = (self.history.file, self.history.describe(id));
                report(
                    Anomaly::Reordered,
                    format_args!("{record} is out of order at offset {} of file {file}", copy.offset),
                );
            }
        }
        duplicate_count
    }

    #[inline]
    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn into_history(self) -> History {
        self.history
    }

    /// In order of offset.
    #[inline]
    pub fn acks(&self) -> &[Ack] {
        &self.acks
    }

    /// For each concurrent lease, how many leases the file had once it was granted, and a time by which it had been:
    /// that of the first acknowledgement at its offsets or beyond.
    pub fn widths(&self) -> impl Iterator<Item = (Time, u32)> {
        let mut earliest = Time::INFINITY;
        self.segments.iter().rev().filter_map(move |segment| {
            let times = self.acks[segment.acks.clone()].iter().map(|&ack| self.acked_at(ack));
            earliest = times.fold(earliest, Time::min);
            Some((earliest, segment.lease.as_ref()?.overlaps.len() as u32 + 1))
        })
    }

    #[inline]
    pub fn acked_at(&self, ack: Ack) -> Time {
        let further = self.history.further_acks.get(&(ack.offset, ack.id)).copied();
        further.or(self.history.first_acked_at(ack.id)).unwrap_or(Time::NEG_INFINITY)
    }

    #[inline]
    pub fn describe(&self, ack: Ack) -> impl Display {
        fmt::from_fn(move |f| {
            write!(f, "{}, acknowledged at offset {}", self.history.describe(ack.id), ack.offset)?;
            let at = self.acked_at(ack);
            if at.is_finite() { write!(f, " at {at:.3} s") } else { Ok(()) }
        })
    }

    /// The index at which a segment's acknowledgements stop being known to have been committed before `time`.
    pub(crate) fn committed_before(&self, segment: &Segment, time: Time) -> usize {
        if self.committed_by.is_empty() {
            return segment.acks.end;
        }
        segment.acks.start
            + self.committed_by[segment.acks.clone()].partition_point(|&earliest| earliest < time)
    }

    /// The index of the segment that holds an offset.
    #[inline]
    pub(crate) fn segment_at(&self, offset: Offset) -> usize {
        self.segments[1..].partition_point(|segment| segment.start <= offset)
    }

    #[inline]
    pub(crate) fn end_of(&self, ack: Ack) -> Offset {
        self.history.frame_end(ack.offset, self.history.append(ack.id).bytes)
    }

    /// Whether a trim may have taken an earlier copy of this record.
    pub(crate) fn may_have_trimmed_copy(&self, id: AppendId) -> bool {
        self.exemptions.look_backs.get(&id).copied().unwrap_or_default() < self.exemptions.trimmed_below
    }
}
