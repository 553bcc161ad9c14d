//! Every append of a history, indexed for the checks and the metrics.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use load::Label;
use protocol::frame::HEADER_BYTES;
use protocol::{FileId, Offset, WriterId};
use rustc_hash::FxHashMap;

use crate::history::{Event, HistoryFile, Time};

const NONE: u32 = u32::MAX;

#[derive(Default)]
pub struct AppendTable {
    pub records: Vec<Record>,
    /// A writer's attempts are in the order that it sent them.
    pub attempts: Vec<Attempt>,
    /// Records that were due and never sent: their group, and when they were due.
    pub shed: Vec<(u16, Time)>,
    pub retired: BTreeSet<FileId>,
    acks: BTreeMap<FileId, Vec<Ack>>,
    /// For each producer, its records by sequence number.
    by_label: FxHashMap<u32, Vec<u32>>,
}

pub struct Record {
    pub label: Label,
    pub group: u16,
    pub bytes: u32,
    pub due: Time,
    /// Its producer was killed or paused before it was acknowledged, so its latency says nothing.
    pub disturbed: bool,
    pub survived: bool,
    last_attempt: u32,
}

pub struct Attempt {
    pub record: u32,
    pub writer: WriterId,
    pub file: FileId,
    pub sent: Time,
    pub outcome: Outcome,
    previous: u32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Pending,
    Acked { offset: Offset, at: Time },
    Refused,
    Unknown,
}

/// An acknowledged append, in its place in its file.
#[derive(Clone, Copy)]
pub struct Ack {
    pub offset: Offset,
    pub end: Offset,
    pub attempt: u32,
    pub label: Label,
    pub sent: Time,
    pub at: Time,
    /// The earliest acknowledgement at this offset or beyond it.
    pub earliest_onwards: Time,
}

impl fmt::Display for Ack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, acknowledged at offset {} at {:.3} s", self.label, self.offset, self.at)
    }
}

impl AppendTable {
    pub fn from_history_files(history_files: &[HistoryFile]) -> Self {
        let mut appends = Self::default();
        for history_file in history_files {
            history_file.events().for_each(|(at, event)| appends.enter(at, &event, history_file));
        }
        for acks in appends.acks.values_mut() {
            acks.sort_unstable_by_key(|ack| ack.offset);
            let mut earliest = Time::INFINITY;
            for ack in acks.iter_mut().rev() {
                earliest = earliest.min(ack.at);
                ack.earliest_onwards = earliest;
            }
        }
        appends
    }

    fn enter(&mut self, at: Time, event: &Event, history_file: &HistoryFile) {
        let undisturbed = |at| history_file.disturbed_at.is_none_or(|disturbed_at| at < disturbed_at);
        match *event {
            Event::Due { group, label, bytes, late_us } => {
                let records = self.by_label.entry(label.producer).or_default();
                records.resize(records.len().max(label.sequence as usize + 1), NONE);
                records[label.sequence as usize] = self.records.len() as u32;
                let (due, disturbed) = (at - late_us as f64 / 1e6, history_file.disturbed_at.is_some());
                let survived = !history_file.killed;
                self.records.push(Record {
                    label,
                    group,
                    bytes,
                    due,
                    disturbed,
                    survived,
                    last_attempt: NONE,
                });
            }
            Event::Shed { group, late_us } if undisturbed(at) => {
                self.shed.push((group, at - late_us as f64 / 1e6))
            }
            Event::Sent { label, writer, file } => {
                let record = self.index_of(label).expect("a record is due before it is sent");
                let last = &mut self.records[record as usize].last_attempt;
                let previous = std::mem::replace(last, self.attempts.len() as u32);
                self.attempts.push(Attempt {
                    record,
                    writer,
                    file,
                    sent: at,
                    outcome: Outcome::Pending,
                    previous,
                });
            }
            Event::Acked { label, offset } => {
                let index = self.settle(label, Outcome::Acked { offset, at });
                let attempt = &self.attempts[index as usize];
                let record = &mut self.records[attempt.record as usize];
                record.disturbed = !undisturbed(at);
                let end = offset + (HEADER_BYTES as u64 + u64::from(record.bytes));
                let ack =
                    Ack { offset, end, attempt: index, label, sent: attempt.sent, at, earliest_onwards: at };
                self.acks.entry(attempt.file).or_default().push(ack);
            }
            Event::Refused { label } => _ = self.settle(label, Outcome::Refused),
            Event::Unknown { label } => _ = self.settle(label, Outcome::Unknown),
            Event::Retired { file } => _ = self.retired.insert(file),
            _ => {}
        }
    }

    fn settle(&mut self, label: Label, outcome: Outcome) -> u32 {
        let record = self.index_of(label).expect("a record is due before it is answered");
        let index = self.records[record as usize].last_attempt;
        self.attempts[index as usize].outcome = outcome;
        index
    }

    fn index_of(&self, label: Label) -> Option<u32> {
        self.by_label
            .get(&label.producer)?
            .get(label.sequence as usize)
            .copied()
            .filter(|&index| index != NONE)
    }

    /// The attempt in which `writer` sent this record.
    pub fn attempt_by(&self, label: Label, writer: WriterId) -> Option<u32> {
        let mut index = self.records[self.index_of(label)? as usize].last_attempt;
        while self.attempts.get(index as usize)?.writer != writer {
            index = self.attempts[index as usize].previous;
        }
        Some(index)
    }

    pub fn last_attempt(&self, record: &Record) -> Option<&Attempt> {
        self.attempts.get(record.last_attempt as usize)
    }

    pub fn acked_at(&self, record: &Record) -> Option<Time> {
        match self.last_attempt(record)?.outcome {
            Outcome::Acked { at, .. } => Some(at),
            _ => None,
        }
    }

    pub fn record_of(&self, attempt: u32) -> &Record {
        &self.records[self.attempts[attempt as usize].record as usize]
    }

    /// In order of offset.
    pub fn acks_of(&self, file: FileId) -> &[Ack] {
        self.acks.get(&file).map_or(&[], Vec::as_slice)
    }

    /// Those with an acknowledged record.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.acks.keys().copied()
    }
}
