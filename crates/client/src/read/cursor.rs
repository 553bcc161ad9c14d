//! The cursor: a reader's position, which can be saved and resumed from.
//!
//! Its text is `FILE-OFFSET-wCLUSTER.VERSION[.LEASE…][-ORIGIN…][-PROVISIONAL…][-RECENT.WRITERS…]-CHECKSUM`. The
//! first two numbers are decimal, and the rest are hexadecimal.

use std::str::FromStr;
use std::{fmt, iter};

use protocol::{ClusterId, FileId, Offset, Version};
use serde::{Deserialize, Serialize};

use super::dedup::provisional::ProvisionalDeliveries;
use super::dedup::recent_writers::RecentWriters;
use super::position::{LeasePosition, Place, Position};
use crate::Error;

/// A saved position of a [`Reader`](crate::Reader). A reader that starts from it returns exactly the records that
/// follow, or fails (S16).
///
/// It is bound to one file of one cluster, not to a name. Store it as text, with [`Display`](fmt::Display) and
/// [`FromStr`]. The text is opaque, and has a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// Every cluster gives out the same file ids, so the file's alone doesn't name it.
    pub(super) cluster: ClusterId,
    pub(super) file: FileId,
    /// The head of the reader's [`Position`].
    pub(super) offset: Offset,
    pub(super) is_boundary: bool,
    /// It is `None` until this reader, or one that it was resumed from, has returned a record.
    pub(super) origin: Option<Origin>,
    pub(super) provisional_deliveries: ProvisionalDeliveries,
    /// The rest of the reader's [`Position`] (W4).
    pub(super) version: Option<Version>,
    pub(super) leases: Vec<LeasePosition>,
    #[serde(default)]
    pub(super) recent_writers: RecentWriters,
}

/// Where the first of a cursor's readers began. The two offsets differ only on a wide file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The readers have scanned every frame that they have passed from here on.
    pub scanned_from: Offset,
    /// They have delivered nothing below this.
    pub delivered_from: Offset,
}

impl Origin {
    pub fn at(offset: Offset) -> Self {
        Self { scanned_from: offset, delivered_from: offset }
    }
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

    pub(super) fn new(cluster: ClusterId, file: FileId, position: Position) -> Self {
        let Position { head, mut leases, version } = position;
        leases.retain(|lease| !lease.is_finished());
        Self {
            cluster,
            file,
            offset: head.offset,
            is_boundary: head.is_boundary,
            origin: None,
            provisional_deliveries: ProvisionalDeliveries::default(),
            version,
            leases,
            recent_writers: RecentWriters::default(),
        }
    }

    pub(super) fn position(&self) -> Position {
        let head = Place { offset: self.offset, is_boundary: self.is_boundary };
        Position { head, leases: self.leases.clone(), version: self.version }
    }

    /// The numbers of the text's field that begins with `w`. The version is raised by one, so that 0 can mean none.
    fn place_numbers(&self) -> impl Iterator<Item = u64> {
        let numbers = |LeasePosition { version, next, end }: &LeasePosition| {
            [version.0.into(), next.offset.0, next.is_boundary.into(), end.0]
        };
        let version = self.version.map_or(0, |version| u64::from(version.0) + 1);
        [self.cluster.0, version].into_iter().chain(self.leases.iter().flat_map(numbers))
    }

    /// The origin and the provisional deliveries, as the numbers that follow that field.
    fn dedup_numbers(&self) -> impl Iterator<Item = u64> {
        self.origin.into_iter().flat_map(|Origin { scanned_from, delivered_from }| {
            [scanned_from.0, delivered_from.0].into_iter().chain(self.provisional_deliveries.to_numbers())
        })
    }

    /// Catches a cursor that was cut short or edited, whose offset could no longer be trusted.
    fn checksum(&self) -> String {
        let fields = [self.file.0, self.offset.0, self.is_boundary.into(), self.leases.len() as u64];
        let numbers = fields.into_iter().chain(self.place_numbers()).chain(self.dedup_numbers());
        checksum(numbers.chain(self.recent_writers.to_numbers()), b"")
    }
}

fn checksum(numbers: impl Iterator<Item = u64>, suffix: &[u8]) -> String {
    let bytes: Vec<_> = numbers.flat_map(u64::to_le_bytes).chain(suffix.iter().copied()).collect();
    format!("{:08x}", protocol::frame::crc(&bytes))
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.file, self.offset)?;
        for (nth, number) in self.place_numbers().enumerate() {
            write!(f, "{}{number:x}", if nth == 0 { "-w" } else { "." })?;
        }
        self.dedup_numbers().try_for_each(|number| write!(f, "-{number:x}"))?;
        for (nth, number) in self.recent_writers.to_numbers().enumerate() {
            write!(f, "{}{number:x}", if nth == 0 { "-" } else { "." })?;
        }
        write!(f, "-{}", self.checksum())
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // The text isn't quoted, since the wrong file may have been read, and that may hold a secret.
        let fields = Fields::split(text.trim()).ok_or_else(not_a_cursor)?;
        if let Some(offset) = fields.offset_in_first_format() {
            return Err(Error::Invalid(format!(
                "that cursor was saved by an earlier version, and doesn't say which cluster it is for; if it is for this \
                 one, start a new cursor with a seek to offset {offset} (`--from {offset} --seek`), which misses \
                 nothing, and on a wide file may repeat records"
            )));
        }
        fields.cursor().ok_or_else(not_a_cursor)
    }
}

pub(super) fn not_a_cursor() -> Error {
    Error::Invalid("that is not a cursor that a reader gave".to_owned())
}

/// A cursor's text, as numbers that have yet to be checked.
struct Fields<'a> {
    file: FileId,
    offset: Offset,
    /// The field that begins with `w`.
    place: Vec<u64>,
    /// The field that begins with `l`, which only the first format has.
    debt: Option<u64>,
    dedup: Vec<u64>,
    /// The field after those, which alone among them has dots.
    recent_writers: Vec<u64>,
    checksum: &'a str,
}

impl<'a> Fields<'a> {
    fn split(text: &'a str) -> Option<Self> {
        let (fields, checksum) = text.rsplit_once('-')?;
        let mut fields = fields.split('-').peekable();
        let file = FileId(fields.next()?.parse().ok()?);
        let offset = Offset(fields.next()?.parse().ok()?);
        let mut tagged = |tag| {
            let field = fields.next_if(|field| field.starts_with(tag));
            parse_numbers(field.into_iter().flat_map(|field| field[1..].split('.')))
        };
        let place = tagged('w')?;
        let debt = tagged('l')?.pop();
        let dedup = parse_numbers(iter::from_fn(|| fields.next_if(|field| !field.contains('.'))))?;
        let recent_writers = parse_numbers(fields.next().into_iter().flat_map(|field| field.split('.')))?;
        fields.next().is_none().then_some(Self { file, offset, place, debt, dedup, recent_writers, checksum })
    }

    fn cursor(&self) -> Option<Cursor> {
        let ([cluster, version], leases) = self.place.split_first_chunk().filter(|_| self.debt.is_none())?;
        let (leases, []) = leases.as_chunks() else { return None };
        let mut cursor = Cursor::new(ClusterId(*cluster), self.file, Position::before(self.offset));
        cursor.version = version.checked_sub(1).map(u32::try_from).transpose().ok()?.map(Version);
        cursor.leases = leases.iter().map(parse_lease).collect::<Option<_>>()?;
        if !self.dedup.is_empty() {
            let (origin, provisional) = self.dedup.split_first_chunk()?;
            let [scanned_from, delivered_from] = origin.map(Offset);
            cursor.origin = Some(Origin { scanned_from, delivered_from });
            cursor.provisional_deliveries = ProvisionalDeliveries::from_numbers(provisional)?;
        }
        cursor.recent_writers = RecentWriters::from_numbers(&self.recent_writers)?;
        let candidates = [true, false].map(|is_boundary| Cursor { is_boundary, ..cursor.clone() });
        let cursor = candidates.into_iter().find(|cursor| cursor.checksum() == self.checksum)?;
        cursor.position().is_valid().then_some(cursor)
    }

    /// The lowest position, if this is an intact cursor of the first format. That named no cluster, so its `w` field
    /// is missing or is one number shorter.
    fn offset_in_first_format(&self) -> Option<Offset> {
        let lease_count = match self.place.len() {
            0 => None,
            count if count % 4 == 1 => Some(count as u64 / 4),
            _ => return None,
        };
        let is_intact = [0, 1].into_iter().any(|is_boundary| {
            let head = [self.file.0, self.offset.0, is_boundary].into_iter().chain(lease_count);
            let numbers = head.chain(self.place.iter().chain(&self.dedup).copied()).chain(self.debt);
            checksum(numbers, if self.debt.is_some() { b"l" } else { b"" }) == self.checksum
        });
        is_intact.then(|| self.place.get(2).copied().map_or(self.offset, Offset))
    }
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
        let plain = Cursor::new(ClusterId(0), FileId(1), Position::before(Offset(9)));
        let origin = |scanned_from, delivered_from| {
            Some(Origin { scanned_from: Offset(scanned_from), delivered_from: Offset(delivered_from) })
        };
        let with_the_same_numbers = [
            Cursor { cluster: ClusterId(5), ..plain.clone() },
            Cursor { origin: origin(5, 0), ..plain.clone() },
            Cursor { origin: origin(0, 5), ..plain.clone() },
            Cursor { version: Some(Version(4)), ..plain },
        ];
        let checksums = std::collections::BTreeSet::from(with_the_same_numbers.map(|it| it.checksum()));
        assert_eq!(checksums.len(), 4);
    }

    #[test]
    fn a_cursor_of_the_first_format_is_refused_with_the_offset_to_go_on_from() {
        let sign = |text: &str, numbers: &[u64], suffix| {
            format!("{text}-{}", checksum(numbers.iter().copied(), suffix))
        };
        for (text, offset) in [
            (sign("7-4096", &[7, 4096, 0], b""), 4096),
            (sign("7-4096-ff", &[7, 4096, 1, 255], b""), 4096),
            (sign("7-4096-w3-l9-ff-a-1-2-3", &[7, 4096, 1, 0, 3, 255, 10, 1, 2, 3, 9], b"l"), 4096),
            (sign("7-4096-w3.2.10.1.20-0", &[7, 4096, 1, 1, 3, 2, 16, 1, 32, 0], b""), 16),
        ] {
            let message = text.parse::<Cursor>().unwrap_err().to_string();
            assert!(message.contains(&format!("--from {offset} --seek")), "{message}");
            assert_eq!(text.replace("4096", "4097").parse::<Cursor>(), Err(not_a_cursor()));
        }
    }
}
