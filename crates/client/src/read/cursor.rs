//! The cursor: a reader's position, which can be saved and resumed from.

use std::fmt;
use std::str::FromStr;

use protocol::{FileId, Offset};
use serde::{Deserialize, Serialize};

use super::dedup::provisional::ProvisionalDeliveries;
use crate::Error;

/// A saved position of a [`Reader`](crate::Reader). A reader that starts from it returns exactly the records that
/// follow (S16).
///
/// It is bound to one file, not to a name. Store it as text, with [`Display`](fmt::Display) and [`FromStr`]. The text
/// is opaque, and has a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(super) file: FileId,
    pub(super) offset: Offset,
    /// Whether a frame is known to start at `offset`. If not, `offset` is a number that a user gave.
    pub(super) is_boundary: bool,
    /// The offset of the first record that this reader returned, or the readers that it was resumed from. They have
    /// scanned every frame from there to `offset`.
    pub(super) origin: Option<Offset>,
    /// The key is part of the format of cursors that callers have stored through serde.
    #[serde(rename = "doubts")]
    pub(super) provisional_deliveries: ProvisionalDeliveries,
}

impl Cursor {
    /// The file that this cursor is for.
    pub fn file(&self) -> FileId {
        self.file
    }

    /// Every record still to come is at this offset or after it.
    pub fn offset(&self) -> Offset {
        self.offset
    }

    pub(super) fn at_boundary(file: FileId, offset: Offset) -> Self {
        Self::new(file, offset, true)
    }

    pub(super) fn new(file: FileId, offset: Offset, is_boundary: bool) -> Self {
        Self {
            file,
            offset,
            is_boundary,
            origin: None,
            provisional_deliveries: ProvisionalDeliveries::default(),
        }
    }

    /// The origin and the provisional deliveries, as the numbers that follow the offset in the text.
    fn dedup_state(&self) -> impl Iterator<Item = u64> {
        self.origin
            .into_iter()
            .flat_map(|origin| [origin.0].into_iter().chain(self.provisional_deliveries.to_numbers()))
    }

    /// Catches a cursor that was cut short or edited, whose offset could no longer be trusted.
    fn checksum(&self) -> u32 {
        let fields = [self.file.0, self.offset.0, self.is_boundary.into()];
        let bytes: Vec<_> = fields.into_iter().chain(self.dedup_state()).flat_map(u64::to_le_bytes).collect();
        protocol::frame::crc(&bytes)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.file, self.offset)?;
        self.dedup_state().try_for_each(|number| write!(f, "-{number:x}"))?;
        write!(f, "-{:08x}", self.checksum())
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (fields, checksum) = text.trim().rsplit_once('-')?;
            let mut fields = fields.split('-');
            let (file, offset) = (FileId(fields.next()?.parse().ok()?), Offset(fields.next()?.parse().ok()?));
            let dedup_state: Vec<_> =
                fields.map(|field| u64::from_str_radix(field, 16).ok()).collect::<Option<_>>()?;
            let origin = dedup_state.first().copied().map(Offset);
            let provisional_deliveries =
                ProvisionalDeliveries::from_numbers(dedup_state.get(1..).unwrap_or_default())?;
            let candidates = [true, false].map(|is_boundary| Self {
                file,
                offset,
                is_boundary,
                origin,
                provisional_deliveries: provisional_deliveries.clone(),
            });
            candidates.into_iter().find(|cursor| format!("{:08x}", cursor.checksum()) == checksum)
        };
        // The text isn't quoted, since the wrong file may have been read, and that may hold a secret.
        parse().ok_or_else(|| Error::Invalid("that is not a cursor that a reader gave".to_owned()))
    }
}
