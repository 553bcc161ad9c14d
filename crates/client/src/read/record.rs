//! The record, as a reader returns it.

use protocol::{Offset, Sequence, WriterId};

use super::decode::Frame;
use crate::Bytes;

/// One record of a file, with its checksum verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Where it starts in the file. Each writer's offsets rise, with gaps.
    pub offset: Offset,
    /// The [`Appender`](crate::Appender) that wrote it.
    pub writer: WriterId,
    /// Its number among that writer's records, from 0. Together, `writer` and `sequence` identify the record.
    pub sequence: Sequence,
    /// The bytes that were appended. They are a slice of a larger buffer, so copy them to keep only a few records for
    /// long.
    pub data: Bytes,
    /// Always [`RecordKind::Record`], unless [`ReadOptions::frames`](crate::ReadOptions::frames) is set.
    pub kind: RecordKind,
}

/// What sort of frame a [`Record`] came from. A reader returns duplicates and pads only if
/// [`ReadOptions::frames`](crate::ReadOptions::frames) is set.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// A record that is being delivered.
    Record,
    /// A later copy of a record, which its writer resent after a failover.
    Duplicate,
    /// The padding that ends a chunk.
    Pad,
}

impl RecordKind {
    /// The kind's name in lower case, as the command line and Python show it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Record => "record",
            Self::Duplicate => "duplicate",
            Self::Pad => "pad",
        }
    }
}

impl Record {
    pub(super) fn new(Frame { offset, header, payload }: Frame, kind: RecordKind) -> Self {
        Self { offset, writer: header.writer, sequence: header.sequence, data: payload, kind }
    }
}
