//! What clients asked for, and what they were told.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use client::AppendError;
use protocol::frame::Header;
use protocol::{FileId, Offset, Sequence, WriterId};

#[derive(Default)]
pub(crate) struct History {
    pub appends: BTreeMap<RecordId, Appended>,
    pub readings: Vec<Reading>,
    /// What any reader has found at each offset.
    pub seen: BTreeMap<(FileId, Offset), RecordId>,
    /// The writer of each file's last record, which tells those who follow the file to stop.
    pub closers: BTreeMap<FileId, WriterId>,
    /// The clients' tasks that have yet to finish, by name.
    pub busy: Vec<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordId {
    pub writer: WriterId,
    pub sequence: Sequence,
}

impl From<&Header> for RecordId {
    fn from(header: &Header) -> Self {
        Self { writer: header.writer, sequence: header.sequence }
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "record {} of writer {}", self.sequence, self.writer)
    }
}

pub(crate) struct Appended {
    pub file: FileId,
    pub data: Bytes,
    /// `None` if the writer hasn't heard, or died first.
    pub outcome: Option<Result<Offset, AppendError>>,
}

/// One pass over part of a file, by one reader or by several that took over from each other's cursors.
#[derive(Debug)]
pub(crate) struct Reading {
    pub file: FileId,
    pub kind: &'static str,
    /// `None` if the reader chose, as one that starts near the end does.
    pub from: Option<Offset>,
    pub to: Option<Offset>,
    pub began: Duration,
    pub delivered: Vec<(Offset, RecordId)>,
    pub reached_end: bool,
}

impl History {
    pub fn acknowledged(&self) -> usize {
        self.appends.values().filter(|append| matches!(append.outcome, Some(Ok(_)))).count()
    }

    pub fn was_refused(&self, record: RecordId) -> bool {
        matches!(self.appends[&record].outcome, Some(Err(AppendError::Refused(_))))
    }
}
