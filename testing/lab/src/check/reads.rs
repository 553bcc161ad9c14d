//! Replays each history file's reads through the checker, and measures them for the metrics.

use std::collections::{BTreeMap, BTreeSet};

use checker::{Delivery, Payload, Read, ReadCheck, ReadStart};
use protocol::frame::HEADER_BYTES;
use protocol::{ChunkIndex, ChunkSize, FileId, Offset, RecordNumber};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::append_table::FileAppends;
use super::{AppendTable, Breach, Violations};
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
    numbered: Vec<(FileId, RecordNumber, Offset)>,
    pub(super) is_leaderless: bool,
}

/// How long after its acknowledgement a tailing reader got a record.
pub struct Lag {
    pub group: u16,
    pub due: f32,
    pub lag_ms: f32,
}

/// Bytes of a file that aren't payload.
pub struct Overhead {
    /// The record that they are charged to, as an index into [`AppendTable::records`].
    pub record: u32,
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
        self.numbered.extend(other.numbered);
        self.records += other.records;
        self.is_leaderless |= other.is_leaderless;
    }
}

pub fn check(
    history_files: &[HistoryFile],
    appends: &AppendTable,
    chunk_size: ChunkSize,
    violations: &mut Violations,
) -> ReadStats {
    let mut stats = ReadStats::default();
    for replay in
        history_files.par_iter().map(|source| Replay::of(source, appends, chunk_size)).collect::<Vec<_>>()
    {
        stats.merge(replay.stats);
        violations.merge(replay.violations);
    }
    let owed = appends.files().map(FileAppends::id).filter(|file| !appends.unverified.contains(file));
    for file in owed.filter(|file| !stats.read_back.contains(file)) {
        violations.add(Breach::Lost, format_args!("file {file} couldn't be read back to its end"));
    }
    check_numbers(std::mem::take(&mut stats.numbered), violations);
    stats
}

/// All readers agree on which record each number names, and on each record's number (T9).
fn check_numbers(mut numbered: Vec<(FileId, RecordNumber, Offset)>, violations: &mut Violations) {
    numbered.sort_unstable();
    numbered.dedup();
    for same in numbered.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).filter(|same| same.len() > 1) {
        violations.add(Breach::Disagreement, format_args!("one number names several records: {same:?}"));
    }
    numbered.sort_unstable_by_key(|(file, _, offset)| (*file, *offset));
    for same in numbered.chunk_by(|a, b| (a.0, a.2) == (b.0, b.2)).filter(|same| same.len() > 1) {
        violations.add(Breach::Disagreement, format_args!("one record has several numbers: {same:?}"));
    }
}

/// A read that the replay is in the middle of.
struct OpenRead<'a> {
    group: u16,
    mode: ReadMode,
    file: &'a FileAppends,
    check: ReadCheck<'a>,
    duplicates: Vec<Overhead>,
    pads: Vec<Overhead>,
    last_record: Option<u32>,
}

/// The replay of one history file.
struct Replay<'a> {
    appends: &'a AppendTable,
    stats: ReadStats,
    violations: Violations,
}

impl<'a> Replay<'a> {
    fn of(source: &HistoryFile, appends: &'a AppendTable, chunk_size: ChunkSize) -> Self {
        let mut replay = Self { appends, stats: ReadStats::default(), violations: Violations::default() };
        let mut reads = FxHashMap::<ReadId, OpenRead>::default();
        for (at, event) in source.events() {
            const OPEN: &str = "a read is opened first";
            match event {
                Event::Opened { read, group, file, mode, took_us } => {
                    reads.insert(read, replay.open(group, file, mode, at - took_us as f64 / 1e6, at));
                }
                Event::Got { read, seen, duplicate } => {
                    replay.got(reads.get_mut(&read).expect(OPEN), at, &seen, duplicate);
                }
                Event::Resumed { read, took_us } => {
                    reads.get_mut(&read).expect(OPEN).check.resume(at - took_us as f64 / 1e6);
                }
                Event::Stuck { read, offset } => {
                    let file = reads.get(&read).expect(OPEN).file.id();
                    let what = format_args!(
                        "a tail of file {file} never came back for the record at offset {offset}"
                    );
                    replay.violations.add(Breach::Passed, what);
                }
                Event::Overtaken { read, index } => {
                    replay.overtaken(reads.get_mut(&read).expect(OPEN), index, chunk_size)
                }
                Event::Padded { read, gap_bytes } => padded(reads.get_mut(&read).expect(OPEN), gap_bytes),
                Event::Ended { read } => replay.ended(reads.remove(&read).expect(OPEN)),
                Event::Left { read } => replay.left(reads.get(&read).expect(OPEN), at),
                Event::Spot { group, file, offset, found } => replay.spot(group, file, offset, found, at),
                Event::Attacked { group, connections: 0, .. } => {
                    let what = format_args!("group {} of the attackers never connected", group + 1);
                    replay.violations.add(Breach::FaultSkipped, what);
                }
                Event::Numbered { file, number, offset } => {
                    replay.stats.numbered.push((file, number, offset))
                }
                Event::Leaderless => replay.stats.is_leaderless = true,
                Event::Failed { why } => *replay.stats.failures.entry(why).or_default() += 1,
                _ => {}
            }
        }
        reads.into_values().for_each(|read| replay.stopped(read, source.killed));
        replay
    }

    fn open(&self, group: u16, file: FileId, mode: ReadMode, asked: Time, opened: Time) -> OpenRead<'a> {
        let whole = Read { began: asked, ..Read::FINAL };
        let read = match mode {
            ReadMode::Batch => Read { name: "batch read", ..whole },
            ReadMode::TailFromStart => Read { name: "tail", ..whole },
            ReadMode::TailFromEnd => Read { name: "tail", from: ReadStart::End { opened }, ..whole },
            ReadMode::Resume => Read { name: "resumed follower", ..whole },
            ReadMode::ReadBack => {
                // A retired file was read back during the run, and any other after it.
                let began = if self.appends.retired.contains(&file) { asked } else { Read::FINAL.began };
                Read { name: "read-back", began, shows_duplicates: true, ..whole }
            }
        };
        let file = self.appends.file(file);
        let check = ReadCheck::new(&file.checker, read);
        OpenRead { group, mode, file, check, duplicates: Vec::new(), pads: Vec::new(), last_record: None }
    }

    fn delivery(&self, file: FileId, at: Time, seen: &Seen, is_duplicate: bool) -> Delivery {
        let payload = seen.label.map_or(Payload::Corrupt, |label| {
            let attempt = self.appends.attempt_by(label, seen.writer).filter(|attempt| attempt.file == file);
            attempt.map_or(Payload::Unknown, |attempt| Payload::Of(attempt.id))
        });
        Delivery { offset: seen.offset, bytes: seen.bytes, payload, is_duplicate, at: Some(at) }
    }

    fn got(&mut self, read: &mut OpenRead, at: Time, seen: &Seen, is_duplicate: bool) {
        self.stats.count(read.group, at, seen);
        let delivery = self.delivery(read.file.id(), at, seen, is_duplicate);
        let Some(id) = read.check.deliver(&delivery, &mut self.violations.reporter()) else { return };
        let record = read.file.record_index(id);
        read.last_record = Some(record);
        if is_duplicate {
            read.duplicates.push(Overhead { record, bytes: seen.bytes });
        } else if read.mode.follows()
            && let Some(acked) = read.file.checker.history().first_acked_at(id)
        {
            let (due, lag_ms) = (self.appends.records[record as usize].due, (at - acked).max(0.0) * 1e3);
            self.stats.lags.push(Lag { group: read.group, due: due as f32, lag_ms: lag_ms as f32 });
        }
    }

    /// An index with no acknowledged record may be only a gap between leases, which retention can pass at any time.
    fn overtaken(&mut self, read: &mut OpenRead, index: ChunkIndex, chunk_size: ChunkSize) {
        let offsets = chunk_size.start_of(index)..chunk_size.start_of(index + 1);
        let acks_below = |offset| read.file.checker.acks().partition_point(|ack| ack.offset < offset);
        let count = acks_below(offsets.end) - acks_below(offsets.start);
        if count > 0 {
            read.check.skip(offsets, &mut self.violations.reporter());
            let file = read.file.id();
            let what =
                format_args!("chunk {index} of file {file} went unread, with {count} acknowledged records");
            self.violations.add(Breach::Overtaken, what);
        }
    }

    fn ended(&mut self, read: OpenRead) {
        read.check.end(&mut self.violations.reporter());
        if read.mode == ReadMode::ReadBack && self.stats.read_back.insert(read.file.id()) {
            self.stats.duplicates.extend(read.duplicates);
            self.stats.pads.extend(read.pads);
        }
    }

    /// Any reader may stop short of the end but a resumed one, which is owed every record.
    fn stopped(&mut self, read: OpenRead, was_killed: bool) {
        let file = read.file.id();
        if read.mode == ReadMode::Resume && !was_killed && !self.appends.retired.contains(&file) {
            let what = format_args!("a resumed follower of file {file} couldn't read on to its end");
            self.violations.add(Breach::Passed, what);
        }
    }

    fn left(&mut self, read: &OpenRead, at: Time) {
        for ack in
            read.check.remaining().filter(|&ack| read.file.checker.acked_at(ack) + ABANDONED_AFTER_S < at)
        {
            let due = self.appends.record_of(read.file, ack.id).due as f32;
            self.stats.lags.push(Lag { group: read.group, due, lag_ms: f32::INFINITY });
        }
    }

    fn spot(&mut self, group: u16, file: FileId, offset: Offset, found: Found, at: Time) {
        let checker = &self.appends.file(file).checker;
        let index = checker.acks().binary_search_by_key(&offset, |ack| ack.offset);
        let ack = checker.acks()[index.expect("only acknowledged offsets are read")];
        let delivery = match found {
            Found::Nothing => None,
            Found::Record(seen) => {
                self.stats.count(group, at, &seen);
                Some(self.delivery(file, at, &seen, false))
            }
        };
        let report = &mut |anomaly: checker::Anomaly, what: std::fmt::Arguments<'_>| {
            self.violations.add(anomaly.into(), format_args!("at {at:.3} s, {what}"));
        };
        checker.history().check_read_at(offset, ack.id, delivery.as_ref(), report);
    }
}

/// A gap that some record wouldn't fit in is padding. A larger one follows a hand-over, and costs only the pad's
/// own frame, since the rest of a chunk is never written.
fn padded(read: &mut OpenRead, gap_bytes: u32) {
    let too_small = gap_bytes as usize <= load::MAX_PAYLOAD_BYTES + 2 * HEADER_BYTES;
    let bytes = if too_small { gap_bytes } else { HEADER_BYTES as u32 };
    read.pads.extend(read.last_record.map(|record| Overhead { record, bytes }));
}
