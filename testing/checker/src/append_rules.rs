//! A finished history, indexed by offset, and the rules that it must keep before any read is considered.

use std::fmt::{self, Display};

use parking_lot::Mutex;
use protocol::Offset;
use rustc_hash::FxHashMap;

use crate::history::frame_end;
use crate::{Anomaly, AppendId, Delivery, History, RecordsByOffset, Report, Time};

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
    /// When a reader was last told of provisional records, which might still drop out (S13).
    pub last_provisional_at: Option<Time>,
    /// For each record that was resent, how far back an earlier copy may be (S9).
    pub look_backs: FxHashMap<AppendId, Offset>,
}

/// Judges one file. Many threads can check reads against it at once.
pub struct Checker {
    history: History,
    /// The most by which two recorders' clocks can disagree.
    pub(crate) skew_s: f64,
    pub exemptions: Exemptions,
    /// In order of offset.
    acks: Vec<Ack>,
    /// For each of `acks`, the time of the earliest acknowledgement at its offset or beyond. Empty without times.
    earliest_onwards: Vec<Time>,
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
            history,
            skew_s,
            exemptions: Exemptions::default(),
            acks,
            earliest_onwards: Vec::new(),
            first_copies: FxHashMap::default(),
            unacked_copies: Mutex::default(),
        };
        if checker.history.has_times() {
            let mut times: Vec<_> = checker.acks.iter().map(|&ack| checker.acked_at(ack)).collect();
            (1..times.len()).rev().for_each(|index| times[index - 1] = times[index - 1].min(times[index]));
            checker.earliest_onwards = times;
        }
        checker
    }

    /// Acknowledged records don't overlap, weren't also refused, and lie in the order of real time: a primary only
    /// moves forwards, and its successor starts beyond it.
    pub fn check_appends(&self, report: &mut impl Report) {
        let file = self.history.file;
        for (index, &ack) in self.acks.iter().enumerate() {
            self.history.check_not_refused(ack.id, ack.offset, report);
            let Some(&next) = self.acks.get(index + 1) else { break };
            if self.end_of(ack) > next.offset {
                let (ack, next) = (self.describe(ack), self.describe(next));
                report(Anomaly::Overlap, format_args!("in file {file}, {ack}, runs into {next}"));
            }
            let Some(&beyond) = self.earliest_onwards.get(index + 1) else { continue };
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
    }

    /// Takes every copy of every record in the file, in order. Each writer's first copies must be in order too, unless
    /// a trim took some. Reads that are checked afterwards must deliver those first copies. Returns how many
    /// duplicates there are.
    pub fn check_contents(
        &mut self,
        copies: impl Iterator<Item = Delivery>,
        report: &mut impl Report,
    ) -> usize {
        let (mut newest, mut duplicate_count) = (FxHashMap::default(), 0);
        for copy in copies {
            let Some(id) = self.history.check_delivery(&copy, report) else { continue };
            if *self.first_copies.entry(id).or_insert(copy.offset) != copy.offset {
                duplicate_count += 1;
            } else if newest.insert(id.writer, id.sequence) >= Some(id.sequence) && !self.is_trimmed() {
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

    /// How many of [`acks`](Self::acks) lie at or below an offset that had been acknowledged before `time`.
    pub(crate) fn committed_before(&self, time: Time) -> usize {
        if self.earliest_onwards.is_empty() {
            return self.acks.len();
        }
        self.earliest_onwards.partition_point(|&earliest| earliest < time)
    }

    #[inline]
    pub(crate) fn end_of(&self, ack: Ack) -> Offset {
        frame_end(ack.offset, self.history.append(ack.id).bytes)
    }

    pub(crate) fn is_trimmed(&self) -> bool {
        self.exemptions.trimmed_below > Offset(0)
    }
}
