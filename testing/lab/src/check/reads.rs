//! Walks each reader's pass through a file alongside that file's acknowledgements.

use std::collections::{BTreeMap, BTreeSet};

use protocol::frame::{HEADER_BYTES, MAX_RECORD_BYTES};
use protocol::{FileId, Offset, WriterId};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::append_table::Ack;
use super::{AppendTable, Breach, Outcome, Violations};
use crate::history::{Event, Found, HistoryFile, ReadId, ReadMode, Seen, Time};

/// A tailing reader that leaves without a record acknowledged this long before never got it.
const ABANDONED_AFTER_S: f64 = 1.0;

/// What the metrics need to know of the reads.
#[derive(Default)]
pub struct ReadStats {
    /// Payload bytes, by group and by millisecond.
    pub bytes: BTreeMap<(u16, i64), u64>,
    pub lags: Vec<Lag>,
    pub duplicates: Vec<Overhead>,
    pub pads: Vec<Overhead>,
    pub failures: BTreeMap<String, usize>,
    pub records: u64,
    read_back: BTreeSet<FileId>,
}

/// How long after its acknowledgement a tailing reader got a record.
pub struct Lag {
    pub group: u16,
    pub due: f32,
    pub lag_ms: f32,
}

/// Bytes of a file that aren't payload, and the attempt that they are put down to.
pub struct Overhead {
    pub attempt: u32,
    pub bytes: u32,
}

impl ReadStats {
    fn count(&mut self, group: u16, at: Time, seen: &Seen) {
        *self.bytes.entry((group, (at * 1e3).floor() as i64)).or_default() += u64::from(seen.bytes);
        self.records += 1;
    }

    fn merge(&mut self, other: Self) {
        other.bytes.into_iter().for_each(|(when, bytes)| *self.bytes.entry(when).or_default() += bytes);
        other.failures.into_iter().for_each(|(why, count)| *self.failures.entry(why).or_default() += count);
        self.lags.extend(other.lags);
        self.duplicates.extend(other.duplicates);
        self.pads.extend(other.pads);
        self.read_back.extend(other.read_back);
        self.records += other.records;
    }
}

pub fn check(
    history_files: &[HistoryFile],
    appends: &AppendTable,
    skew_s: f64,
    violations: &mut Violations,
) -> ReadStats {
    let mut reads = ReadStats::default();
    for judge in history_files
        .par_iter()
        .map(|history_file| Judge::of(history_file, appends, skew_s))
        .collect::<Vec<_>>()
    {
        reads.merge(judge.reads);
        violations.merge(judge.violations);
    }
    for file in appends.files().filter(|file| !reads.read_back.contains(file)) {
        violations.add(Breach::Lost, format_args!("file {file} couldn't be read back to its end"));
    }
    reads
}

struct Pass<'a> {
    group: u16,
    file: FileId,
    mode: ReadMode,
    asked: Time,
    opened: Time,
    /// The acknowledged records that the reader has yet to reach.
    ahead: &'a [Ack],
    /// Where the last record ended.
    reached: Offset,
    newest: FxHashMap<WriterId, u32>,
    /// Attempts that were delivered from a copy other than the acknowledged one.
    from_other_copy: FxHashSet<u32>,
    duplicates: Vec<Overhead>,
    pads: Vec<Overhead>,
    last_attempt: Option<u32>,
}

impl Pass<'_> {
    /// Whether the reader still has to be given this record. One that starts at the end of a file is owed only
    /// what was sent afterwards.
    fn is_owed(&self, ack: &Ack, skew_s: f64) -> bool {
        match self.mode {
            ReadMode::ReadBack => true,
            ReadMode::TailFromEnd if ack.sent <= self.opened + skew_s => false,
            _ => !self.from_other_copy.contains(&ack.attempt),
        }
    }
}

struct Judge<'a> {
    appends: &'a AppendTable,
    skew_s: f64,
    reads: ReadStats,
    violations: Violations,
}

impl<'a> Judge<'a> {
    fn of(history_file: &HistoryFile, appends: &'a AppendTable, skew_s: f64) -> Self {
        let mut judge =
            Self { appends, skew_s, reads: ReadStats::default(), violations: Violations::default() };
        let mut passes = FxHashMap::<ReadId, Pass>::default();
        for (at, event) in history_file.events() {
            const OPEN: &str = "a pass is opened first";
            match event {
                Event::Opened { read: pass, group, file, mode, took_us } => {
                    passes.insert(pass, judge.open(group, file, mode, at - took_us as f64 / 1e6, at));
                }
                Event::Got { read: pass, seen, duplicate } => {
                    judge.got(passes.get_mut(&pass).expect(OPEN), at, &seen, duplicate);
                }
                Event::Padded { read: pass, gap_bytes } => {
                    padded(passes.get_mut(&pass).expect(OPEN), gap_bytes)
                }
                Event::Ended { read: pass } => judge.ended(passes.remove(&pass).expect(OPEN), at),
                Event::Left { read: pass } => judge.left(&passes.remove(&pass).expect(OPEN), at),
                Event::Spot { group, file, offset, found } => judge.spot(group, file, offset, found, at),
                Event::Attacked { group, connections: 0, .. } => {
                    let what = format_args!("group {} of the attackers never connected", group + 1);
                    judge.violations.add(Breach::FaultSkipped, what);
                }
                Event::Failed { why } => *judge.reads.failures.entry(why).or_default() += 1,
                _ => {}
            }
        }
        judge
    }

    fn open(&self, group: u16, file: FileId, mode: ReadMode, asked: Time, opened: Time) -> Pass<'a> {
        Pass {
            group,
            file,
            mode,
            asked,
            opened,
            ahead: self.appends.acks_of(file),
            reached: Offset(0),
            newest: FxHashMap::default(),
            from_other_copy: FxHashSet::default(),
            duplicates: Vec::new(),
            pads: Vec::new(),
            last_attempt: None,
        }
    }

    fn breach(&mut self, breach: Breach, file: FileId, at: Time, what: std::fmt::Arguments<'_>) {
        self.violations.add(breach, format_args!("reading file {file} at {at:.3} s: {what}"));
    }

    /// The attempt that put this record in this file, if there is one.
    fn identify(&mut self, file: FileId, at: Time, seen: &Seen) -> Option<u32> {
        let Seen { offset, bytes, .. } = *seen;
        let Some(label) = seen.label else {
            self.breach(
                Breach::Torn,
                file,
                at,
                format_args!("the {bytes} bytes at offset {offset} are wrong"),
            );
            return None;
        };
        let appends = self.appends;
        let sent_here = |&index: &u32| {
            appends.attempts[index as usize].file == file && appends.record_of(index).bytes == bytes
        };
        let Some(index) = appends.attempt_by(label, seen.writer).filter(sent_here) else {
            self.breach(Breach::NeverSent, file, at, format_args!("{label} at offset {offset}"));
            return None;
        };
        if appends.attempts[index as usize].outcome == Outcome::Refused {
            self.breach(Breach::RefusedButRead, file, at, format_args!("{label} at offset {offset}"));
        }
        Some(index)
    }

    fn got(&mut self, pass: &mut Pass, at: Time, seen: &Seen, duplicate: bool) {
        self.reads.count(pass.group, at, seen);
        let attempt = self.identify(pass.file, at, seen);
        let in_place = self.advance(pass, at, seen, attempt);
        let Some(attempt) = attempt else { return };
        pass.last_attempt = Some(attempt);
        if !duplicate {
            self.deliver(pass, at, seen, attempt, in_place);
            return;
        }
        pass.duplicates.push(Overhead { attempt, bytes: seen.bytes });
        if in_place && !pass.from_other_copy.contains(&attempt) {
            let what = format_args!("offset {} was called a duplicate, but is the first copy", seen.offset);
            self.breach(Breach::Lost, pass.file, at, what);
        }
    }

    /// Moves past a record, and all the acknowledgements up to its end. Tells whether one of them is its own.
    fn advance(&mut self, pass: &mut Pass, at: Time, seen: &Seen, attempt: Option<u32>) -> bool {
        let (file, offset) = (pass.file, seen.offset);
        if offset < pass.reached {
            let what = format_args!("went back from offset {} to {offset}", pass.reached);
            self.breach(Breach::Reordered, file, at, what);
        }
        pass.reached = pass.reached.max(offset + (HEADER_BYTES as u64 + u64::from(seen.bytes)));
        let mut in_place = false;
        while let Some((ack, rest)) = pass.ahead.split_first().filter(|(ack, _)| ack.offset < pass.reached) {
            pass.ahead = rest;
            if ack.offset == offset && attempt.is_none_or(|attempt| attempt == ack.attempt) {
                in_place = true;
            } else if ack.end > offset {
                let what = format_args!("got other bytes at offset {offset} than {ack}");
                self.breach(Breach::Disagreement, file, at, what);
            } else if pass.is_owed(ack, self.skew_s) {
                let breach = if pass.mode == ReadMode::ReadBack { Breach::Lost } else { Breach::Passed };
                self.breach(breach, file, at, format_args!("went on to offset {offset} without {ack}"));
            }
        }
        in_place
    }

    fn deliver(&mut self, pass: &mut Pass, at: Time, seen: &Seen, attempt: u32, in_place: bool) {
        let record = self.appends.record_of(attempt);
        let outcome = self.appends.attempts[attempt as usize].outcome;
        match pass.newest.insert(seen.writer, attempt) {
            Some(newest) if newest >= attempt => {
                pass.newest.insert(seen.writer, newest);
                let passed_its_place =
                    matches!(outcome, Outcome::Acked { offset, .. } if offset < seen.offset);
                let repeated =
                    newest == attempt || passed_its_place || pass.from_other_copy.contains(&attempt);
                let breach = if repeated { Breach::Repeated } else { Breach::Reordered };
                let newest = self.appends.record_of(newest).label;
                let what = format_args!("{} came at offset {}, after {newest}", record.label, seen.offset);
                self.breach(breach, pass.file, at, what);
            }
            _ => {}
        }
        if !in_place {
            pass.from_other_copy.insert(attempt);
        }
        if let (ReadMode::TailFromStart | ReadMode::TailFromEnd, Outcome::Acked { at: acked, .. }) =
            (pass.mode, outcome)
        {
            let lag_ms = ((at - acked).max(0.0) * 1e3) as f32;
            self.reads.lags.push(Lag { group: pass.group, due: record.due as f32, lag_ms });
        }
    }

    /// The end of a file lies beyond all that was acknowledged before the reader was asked for. The last
    /// read-back of a file that is still there owes everything.
    fn ended(&mut self, pass: Pass, at: Time) {
        let read_back = pass.mode == ReadMode::ReadBack;
        let last_word = read_back && !self.appends.retired.contains(&pass.file);
        let horizon = if last_word { Time::INFINITY } else { pass.asked - self.skew_s };
        for ack in pass.ahead.iter().take_while(|ack| ack.earliest_onwards < horizon) {
            if ack.at < horizon && pass.is_owed(ack, self.skew_s) {
                let breach = if read_back { Breach::Lost } else { Breach::FalseEnd };
                let what = format_args!("the file ended at offset {} without {ack}", pass.reached);
                self.breach(breach, pass.file, at, what);
            }
        }
        if read_back && self.reads.read_back.insert(pass.file) {
            self.reads.duplicates.extend(pass.duplicates);
            self.reads.pads.extend(pass.pads);
        }
    }

    fn left(&mut self, pass: &Pass, at: Time) {
        let missed = |ack: &&Ack| ack.at + ABANDONED_AFTER_S < at && pass.is_owed(ack, self.skew_s);
        for ack in pass.ahead.iter().filter(missed) {
            let due = self.appends.record_of(ack.attempt).due as f32;
            self.reads.lags.push(Lag { group: pass.group, due, lag_ms: f32::INFINITY });
        }
    }

    fn spot(&mut self, group: u16, file: FileId, offset: Offset, found: Found, at: Time) {
        let acks = self.appends.acks_of(file);
        let index = acks.binary_search_by_key(&offset, |ack| ack.offset);
        let ack = &acks[index.expect("only acknowledged offsets are read")];
        match found {
            Found::Nothing => self.breach(Breach::Stale, file, at, format_args!("found nothing for {ack}")),
            Found::Record(seen) => {
                self.reads.count(group, at, &seen);
                let attempt = self.identify(file, at, &seen);
                if seen.offset != offset || attempt.is_some_and(|attempt| attempt != ack.attempt) {
                    self.breach(Breach::Stale, file, at, format_args!("found another record for {ack}"));
                }
            }
        }
    }
}

/// A gap that some record wouldn't fit in is padding. A larger one follows a hand-over, and costs only the pad's
/// own frame, since the rest of a chunk is never written.
fn padded(pass: &mut Pass, gap_bytes: u32) {
    let too_small = gap_bytes as usize <= MAX_RECORD_BYTES + 2 * HEADER_BYTES;
    let bytes = if too_small { gap_bytes } else { HEADER_BYTES as u32 };
    pass.pads.extend(pass.last_attempt.map(|attempt| Overhead { attempt, bytes }));
}
