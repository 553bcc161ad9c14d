//! What a reader gives.

use protocol::{Offset, Sequence, WriterId};

use super::decode::Frame;
use crate::Bytes;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub offset: Offset,
    pub writer: WriterId,
    pub sequence: Sequence,
    /// A slice of a larger buffer. Copy it to keep only a few records for long.
    pub data: Bytes,
    pub kind: RecordKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Record,
    /// A later copy of a record. Only a reader that asks for frames sees these, or pads.
    Duplicate,
    Pad,
}

impl RecordKind {
    /// As the command line and Python show it.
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
