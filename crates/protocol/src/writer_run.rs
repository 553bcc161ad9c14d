//! The unit in which a reader keeps track of what it has seen and delivered.

use serde::{Deserialize, Serialize};

use crate::frame::Header;
use crate::{Offset, Sequence, WriterId};

/// Some consecutive records of one writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriterRun {
    pub writer: WriterId,
    pub first: Sequence,
    pub last: Sequence,
    pub last_offset: Offset,
}

impl WriterRun {
    /// All the records of a frame.
    pub fn all(offset: Offset, header: &Header) -> Self {
        let others = u64::from(header.records().saturating_sub(1));
        Self {
            writer: header.writer,
            first: header.sequence,
            last: header.sequence + others,
            last_offset: offset + others,
        }
    }
}
