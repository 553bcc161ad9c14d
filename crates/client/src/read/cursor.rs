//! The cursor: a reader's position, which can be saved and resumed from.

use std::fmt;
use std::str::FromStr;

use protocol::{FileId, Offset, Version};
use serde::{Deserialize, Serialize};

use super::dedup::provisional::ProvisionalDeliveries;
use super::position::{LeasePosition, Place, Position};
use crate::Error;

/// A saved position of a [`Reader`](crate::Reader). A reader that starts from it returns exactly the records that
/// follow (S16).
///
/// It is bound to one file, not to a name. Store it as text, with [`Display`](fmt::Display) and [`FromStr`]. The text
/// is opaque, and has a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(super) file: FileId,
    /// The head of the reader's [`Position`].
    pub(super) offset: Offset,
    pub(super) is_boundary: bool,
    /// This reader, or the readers that it was resumed from, have scanned every frame that it has passed from here on.
    /// It is `None` until they have returned a record.
    pub(super) origin: Option<Offset>,
    /// The key is part of the format of cursors that callers have stored through serde.
    #[serde(rename = "doubts")]
    pub(super) provisional_deliveries: ProvisionalDeliveries,
    /// The rest of the reader's [`Position`] (W4).
    #[serde(default)]
    pub(super) version: Option<Version>,
    #[serde(default)]
    pub(super) leases: Vec<LeasePosition>,
    /// What its readers have scanned in long look-backs, and have yet to earn back by reading forward. It is nearly
    /// always 0, and is then left out of the text.
    #[serde(default)]
    pub(super) look_back_debt_bytes: u64,
}

impl Cursor {
    /// The file that this cursor is for.
    pub fn file(&self) -> FileId {
        self.file
    }

    /// Every record still to come is at this offset or after it. On a wide file, so may be some that have been returned,
    /// and this is no place to resume from.
    pub fn offset(&self) -> Offset {
        self.leases.first().map_or(self.offset, |lease| lease.next.offset)
    }

    pub(super) fn new(file: FileId, Position { head, mut leases, version }: Position) -> Self {
        leases.retain(|lease| !lease.is_finished());
        Self {
            file,
            offset: head.offset,
            is_boundary: head.is_boundary,
            origin: None,
            provisional_deliveries: ProvisionalDeliveries::default(),
            version,
            leases,
            look_back_debt_bytes: 0,
        }
    }

    pub(super) fn position(&self) -> Position {
        let head = Place { offset: self.offset, is_boundary: self.is_boundary };
        Position { head, leases: self.leases.clone(), version: self.version }
    }

    /// The version and the positions in leases, as the numbers of the text's field that begins with `w`.
    fn wide_state(&self) -> impl Iterator<Item = u64> {
        let numbers = |LeasePosition { version, next, end }: &LeasePosition| {
            [version.0.into(), next.offset.0, next.is_boundary.into(), end.0]
        };
        self.version.map(|version| version.0.into()).into_iter().chain(self.leases.iter().flat_map(numbers))
    }

    /// The origin and the provisional deliveries, as the numbers that follow the offset in the text.
    fn dedup_state(&self) -> impl Iterator<Item = u64> {
        self.origin
            .into_iter()
            .flat_map(|origin| [origin.0].into_iter().chain(self.provisional_deliveries.to_numbers()))
    }

    fn debt(&self) -> Option<u64> {
        Some(self.look_back_debt_bytes).filter(|bytes| *bytes > 0)
    }

    /// Catches a cursor that was cut short or edited, whose offset could no longer be trusted.
    fn checksum(&self) -> u32 {
        let fields = [self.file.0, self.offset.0, self.is_boundary.into()];
        let wide_count = self.version.map(|_| self.leases.len() as u64);
        let numbers = fields.into_iter().chain(wide_count).chain(self.wide_state()).chain(self.dedup_state());
        let mut bytes: Vec<_> = numbers.chain(self.debt()).flat_map(u64::to_le_bytes).collect();
        // The count of numbers tells the other fields apart, but a debt alone would pass for an origin.
        bytes.extend(self.debt().map(|_| b'l'));
        protocol::frame::crc(&bytes)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.file, self.offset)?;
        for (nth, number) in self.wide_state().enumerate() {
            write!(f, "{}{number:x}", if nth == 0 { "-w" } else { "." })?;
        }
        self.debt().into_iter().try_for_each(|bytes| write!(f, "-l{bytes:x}"))?;
        self.dedup_state().try_for_each(|number| write!(f, "-{number:x}"))?;
        write!(f, "-{:08x}", self.checksum())
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // The text isn't quoted, since the wrong file may have been read, and that may hold a secret.
        parse(text.trim()).ok_or_else(not_a_cursor)
    }
}

pub(super) fn not_a_cursor() -> Error {
    Error::Invalid("that is not a cursor that a reader gave".to_owned())
}

fn parse(text: &str) -> Option<Cursor> {
    let (fields, checksum) = text.rsplit_once('-')?;
    let mut fields = fields.split('-').peekable();
    let (file, offset) = (FileId(fields.next()?.parse().ok()?), Offset(fields.next()?.parse().ok()?));
    let mut cursor = Cursor::new(file, Position::before(offset));
    if let Some(field) = fields.next_if(|field| field.starts_with('w')) {
        let numbers = parse_numbers(field[1..].split('.'))?;
        let (version, (leases, [])) = (*numbers.first()?, numbers[1..].as_chunks()) else { return None };
        cursor.version = Some(Version(version.try_into().ok()?));
        cursor.leases = leases.iter().map(parse_lease).collect::<Option<_>>()?;
    }
    if let Some(field) = fields.next_if(|field| field.starts_with('l')) {
        cursor.look_back_debt_bytes = u64::from_str_radix(&field[1..], 16).ok().filter(|bytes| *bytes > 0)?;
    }
    let dedup_state = parse_numbers(fields)?;
    cursor.origin = dedup_state.first().copied().map(Offset);
    cursor.provisional_deliveries =
        ProvisionalDeliveries::from_numbers(dedup_state.get(1..).unwrap_or_default())?;
    let candidates = [true, false].map(|is_boundary| Cursor { is_boundary, ..cursor.clone() });
    let cursor = candidates.into_iter().find(|cursor| format!("{:08x}", cursor.checksum()) == checksum)?;
    cursor.position().is_valid().then_some(cursor)
}

fn parse_numbers<'a>(fields: impl Iterator<Item = &'a str>) -> Option<Vec<u64>> {
    fields.map(|field| u64::from_str_radix(field, 16).ok()).collect()
}

fn parse_lease(&[version, offset, is_boundary, end]: &[u64; 4]) -> Option<LeasePosition> {
    let next = Place { offset: Offset(offset), is_boundary: is_boundary == 1 };
    let lease = LeasePosition { version: Version(version.try_into().ok()?), next, end: Offset(end) };
    (is_boundary <= 1).then_some(lease)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_checksum_covers_which_field_a_number_is_in() {
        let plain = Cursor::new(FileId(1), Position::before(Offset(9)));
        let with_the_same_numbers = [
            Cursor { look_back_debt_bytes: 5, ..plain.clone() },
            Cursor { origin: Some(Offset(5)), ..plain.clone() },
            Cursor { origin: Some(Offset(0)), look_back_debt_bytes: 5, ..plain.clone() },
            Cursor { version: Some(Version(5)), ..plain },
        ];
        let checksums = std::collections::BTreeSet::from(with_the_same_numbers.map(|it| it.checksum()));
        assert_eq!(checksums.len(), 4);
    }
}
