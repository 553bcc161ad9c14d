//! A reader's place, in a form that outlives it.

use std::fmt;
use std::str::FromStr;

use protocol::{FileId, Offset};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Where a reader has got to. A reader that starts from it gives exactly the records that follow (S16).
///
/// It is bound to one file, not to a name. Its text is opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(super) file: FileId,
    pub(super) offset: Offset,
    /// If not, `offset` is a number that a user gave, and may be in the middle of a frame.
    pub(super) is_boundary: bool,
}

impl Cursor {
    pub fn file(&self) -> FileId {
        self.file
    }

    /// Every record still to come is at this offset or after it.
    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub(super) fn at_boundary(file: FileId, offset: Offset) -> Self {
        Self { file, offset, is_boundary: true }
    }

    /// Catches a cursor that was cut short or edited, whose offset could no longer be trusted.
    fn checksum(&self) -> u32 {
        let fields = [self.file.0, self.offset.0, self.is_boundary.into()];
        protocol::frame::crc(fields.map(u64::to_le_bytes).as_flattened())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{:08x}", self.file, self.offset, self.checksum())
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (file, rest) = text.trim().split_once('-')?;
            let (offset, checksum) = rest.split_once('-')?;
            let (file, offset) = (FileId(file.parse().ok()?), Offset(offset.parse().ok()?));
            let candidates = [true, false].map(|is_boundary| Self { file, offset, is_boundary });
            candidates.into_iter().find(|cursor| format!("{:08x}", cursor.checksum()) == checksum)
        };
        parse().ok_or_else(|| {
            let text: String = text.chars().take(80).collect();
            Error::Invalid(format!("{text:?} is not a cursor that a reader gave"))
        })
    }
}
