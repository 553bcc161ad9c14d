//! Every record that producers took up, with its attempts, and a checker for each file that they went to.

use std::collections::{BTreeMap, BTreeSet};

use checker::{AppendId, Checker, History, WriterHistory};
use load::Label;
use protocol::{ChunkSize, FileId, Offset, WriterId};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::history::{Event, HistoryFile, Time};

const NONE: u32 = u32::MAX;

#[derive(Default)]
pub struct AppendTable {
    pub records: Vec<Record>,
    attempts: Vec<Attempt>,
    /// Records that were due and never sent: their group, and when they were due.
    pub shed: Vec<(u16, Time)>,
    pub retired: BTreeSet<FileId>,
    /// The retired files that weren't read back first.
    pub unverified: BTreeSet<FileId>,
    /// For each place that retention left a file starting at, the latest that a record below it can rightly have been sent.
    pub trims: BTreeMap<(FileId, Offset), Time>,
    /// When the followers' retention rule was set and lifted, in order.
    pub retention: Vec<(Time, bool)>,
    /// Every file that was appended to or read.
    files: BTreeMap<FileId, FileAppends>,
    /// For each producer, its records by sequence number.
    by_label: FxHashMap<u32, Vec<u32>>,
}

pub struct Record {
    pub label: Label,
    pub group: u16,
    /// The index of the history file that has it.
    pub history_file: u32,
    pub bytes: u32,
    pub due: Time,
    /// Its producer was killed or paused before it was acknowledged, so its latency says nothing.
    pub disturbed: bool,
    pub survived: bool,
    last_attempt: u32,
    /// Infinite unless the last attempt was acknowledged.
    acked_at: Time,
}

/// One try at a record, which to the checker is an append of its own.
pub struct Attempt {
    pub file: FileId,
    pub id: AppendId,
    writer: WriterId,
    previous: u32,
}

pub struct FileAppends {
    pub checker: Checker,
    /// The index of each append's record, by writer and sequence.
    records: Vec<Vec<u32>>,
}

/// A file's appends while the history files are being read.
struct FileBuilder {
    history: History,
    writers: FxHashMap<WriterId, u32>,
    records: Vec<Vec<u32>>,
}

impl Record {
    pub fn acked_at(&self) -> Option<Time> {
        self.acked_at.is_finite().then_some(self.acked_at)
    }
}

impl FileAppends {
    pub fn id(&self) -> FileId {
        self.checker.history().file
    }

    /// An index into [`AppendTable::records`].
    pub fn record_index(&self, id: AppendId) -> u32 {
        self.records[id.writer as usize][id.sequence as usize]
    }
}

impl FileBuilder {
    fn of(builders: &mut FxHashMap<FileId, Self>, file: FileId) -> &mut Self {
        let new = || Self { history: History::new(file), writers: FxHashMap::default(), records: Vec::new() };
        builders.entry(file).or_insert_with(new)
    }

    fn send(&mut self, writer: WriterId, record: u32, bytes: u32, at: Time) -> AppendId {
        let index = *self.writers.entry(writer).or_insert_with(|| {
            self.records.push(Vec::new());
            self.history.add_writer(WriterHistory::new(writer))
        });
        self.records[index as usize].push(record);
        self.history.send(index, bytes, at)
    }
}

impl AppendTable {
    pub fn from_history_files(
        history_files: &[HistoryFile],
        chunk_size: ChunkSize,
        content: load::Content,
        skew_s: f64,
    ) -> Self {
        let (mut table, mut builders) = (Self::default(), FxHashMap::default());
        for (index, source) in (0..).zip(history_files) {
            source.events().for_each(|(at, event)| match event {
                Event::Listed { file, lease } => {
                    FileBuilder::of(&mut builders, file).history.add_concurrent_lease(&lease, chunk_size)
                }
                Event::Unlisted { file, index } => {
                    let offsets = chunk_size.start_of(index)..chunk_size.start_of(index + 1);
                    FileBuilder::of(&mut builders, file).history.add_unlisted_chunk(offsets)
                }
                Event::Trimmed { file, start, age_s } => {
                    let expired_by = table.trims.entry((file, start)).or_insert(Time::INFINITY);
                    *expired_by = expired_by.min(at - age_s + skew_s);
                }
                Event::Retention { is_in_force } => table.retention.push((at, is_in_force)),
                event => table.enter(at, &event, (index, source), &mut builders),
            });
        }
        let index = |(file, FileBuilder { mut history, records, .. })| {
            history.framing = content.framing(&history);
            (file, FileAppends { checker: Checker::new(history, skew_s), records })
        };
        table.files = builders.into_par_iter().map(index).collect();
        table
    }

    fn enter(
        &mut self,
        at: Time,
        event: &Event,
        (history_file, source): (u32, &HistoryFile),
        files: &mut FxHashMap<FileId, FileBuilder>,
    ) {
        let undisturbed = source.disturbed_at.is_none_or(|disturbed_at| at < disturbed_at);
        match *event {
            Event::Due { group, label, bytes, late_us } => {
                let records = self.by_label.entry(label.producer).or_default();
                records.resize(records.len().max(label.sequence as usize + 1), NONE);
                records[label.sequence as usize] = self.records.len() as u32;
                self.records.push(Record {
                    label,
                    group,
                    history_file,
                    bytes,
                    due: at - late_us as f64 / 1e6,
                    disturbed: source.disturbed_at.is_some(),
                    survived: !source.killed,
                    last_attempt: NONE,
                    acked_at: Time::INFINITY,
                });
            }
            Event::Shed { group, late_us } if undisturbed => {
                self.shed.push((group, at - late_us as f64 / 1e6))
            }
            Event::Sent { label, writer, file } => {
                let index = self.index_of(label).expect("a record is due before it is sent");
                let record = &mut self.records[index as usize];
                let id = FileBuilder::of(files, file).send(writer, index, record.bytes, at);
                let previous = std::mem::replace(&mut record.last_attempt, self.attempts.len() as u32);
                self.attempts.push(Attempt { file, id, writer, previous });
            }
            Event::Acked { label, offset } => {
                let (record, attempt) = self.answered(label);
                record.disturbed = !undisturbed;
                record.acked_at = at;
                FileBuilder::of(files, attempt.file).history.acknowledge(attempt.id, offset, at);
            }
            Event::Refused { label } => {
                let (_, attempt) = self.answered(label);
                FileBuilder::of(files, attempt.file).history.refuse(attempt.id);
            }
            Event::Opened { file, .. } => _ = FileBuilder::of(files, file),
            Event::Retired { file } => _ = self.retired.insert(file),
            Event::Unverified { file } => _ = self.unverified.insert(file),
            _ => {}
        }
    }

    /// A record, and the attempt that an outcome for it belongs to.
    fn answered(&mut self, label: Label) -> (&mut Record, &Attempt) {
        let index = self.index_of(label).expect("a record is due before it is answered");
        let record = &mut self.records[index as usize];
        let attempt = &self.attempts[record.last_attempt as usize];
        (record, attempt)
    }

    fn index_of(&self, label: Label) -> Option<u32> {
        let index = *self.by_label.get(&label.producer)?.get(label.sequence as usize)?;
        (index != NONE).then_some(index)
    }

    /// The attempt in which `writer` sent this record.
    pub fn attempt_by(&self, label: Label, writer: WriterId) -> Option<&Attempt> {
        let last = self.last_attempt(&self.records[self.index_of(label)? as usize]);
        std::iter::successors(last, |attempt| self.attempts.get(attempt.previous as usize))
            .find(|attempt| attempt.writer == writer)
    }

    pub fn last_attempt(&self, record: &Record) -> Option<&Attempt> {
        self.attempts.get(record.last_attempt as usize)
    }

    pub fn record_of(&self, file: &FileAppends, id: AppendId) -> &Record {
        &self.records[file.record_index(id) as usize]
    }

    pub fn file(&self, file: FileId) -> &FileAppends {
        &self.files[&file]
    }

    pub fn find_file(&self, file: FileId) -> Option<&FileAppends> {
        self.files.get(&file)
    }

    /// Those with an acknowledged record.
    pub fn files(&self) -> impl Iterator<Item = &FileAppends> {
        self.files.values().filter(|file| !file.checker.acks().is_empty())
    }
}
