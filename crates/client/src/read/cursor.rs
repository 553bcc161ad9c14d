//! The cursor: a reader's position, which can be saved and resumed from.
//!
//! Its text is `FILE-OFFSET-wCLUSTER.VERSION[.LEASE…][-rAMENDED][-pINDEX…][-nNUMBER…][-sSKIPPED…][-ORIGIN…][-PROVISIONAL…][-RECENT.WRITERS…]-CHECKSUM`.
//! The first two numbers are decimal, and the rest are hexadecimal. Only old cursors list recent writers, and those are ignored.
//! A [`FilesCursor`](super::FilesCursor) keeps its notes on each file in that field.

use std::ops::Range;
use std::str::FromStr;
use std::{fmt, iter};

use protocol::messages::consumers::KnownTrim;
use protocol::{ClusterId, FileId, Offset, RecordNumber, Version};
use serde::{Deserialize, Serialize};

use super::old_cursors::ProvisionalDeliveries;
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
    /// Its readers have dealt with the file's amendments up to this version. The text leaves out a 0, so that the previous
    /// release can read it.
    #[serde(default)]
    pub(super) amended: Version,
    /// That of the head. The text has the indices of all the places, and only if one of them is within a pack.
    #[serde(default)]
    pub(super) index_in_pack: u32,
    /// Where a numbered read goes on. Such a cursor's position means nothing.
    #[serde(default)]
    pub(super) number: Option<RecordNumber>,
    /// The trim that the first of its readers began after, until they have passed the numbers that it took (T6).
    #[serde(default)]
    pub(super) known_trim: Option<KnownTrim>,
    /// In order, the numbers still to come whose records are older than its first reader's start at a wide file's end.
    #[serde(default)]
    pub(super) skipped: Vec<Range<RecordNumber>>,
}

/// Where the first of a cursor's readers began, which decides whether they may have had a copy that is gone (S16). The two offsets differ only on a wide file.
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

    /// The origin of readers that have gone back to `offset`.
    pub fn lowered_to(self, offset: Offset) -> Self {
        Self { scanned_from: self.scanned_from.min(offset), delivered_from: self.delivered_from.min(offset) }
    }
}

impl Cursor {
    /// The file that this cursor is for.
    pub fn file(&self) -> FileId {
        self.file
    }

    /// Every record still to come is at this offset or after it, unless a seal is reopened (S11). On a wide file, so may be
    /// some that have been returned, and this is no place to resume from.
    pub fn offset(&self) -> Offset {
        self.leases.first().map_or(self.offset, |lease| lease.next.offset)
    }

    /// If it is from a read in the order of numbers, the number to go on from. Its [`offset`](Self::offset) is then 0.
    pub fn number(&self) -> Option<RecordNumber> {
        self.number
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
            amended: Version(0),
            index_in_pack: head.index_in_pack,
            number: None,
            known_trim: None,
            skipped: Vec::new(),
        }
    }

    pub(super) fn position(&self) -> Position {
        let head =
            Place { offset: self.offset, is_boundary: self.is_boundary, index_in_pack: self.index_in_pack };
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

    /// The numbers of the field that begins with `p`.
    fn pack_indices(&self) -> Vec<u32> {
        let indices =
            || iter::once(self.index_in_pack).chain(self.leases.iter().map(|lease| lease.next.index_in_pack));
        if indices().any(|index| index > 0) { indices().collect() } else { Vec::new() }
    }

    /// `None` if no cursor with these places has such a field.
    fn set_pack_indices(&mut self, indices: &[u64]) -> Option<()> {
        let leases = self.leases.iter_mut().map(|lease| &mut lease.next.index_in_pack);
        for (index, given) in iter::once(&mut self.index_in_pack).chain(leases).zip(indices) {
            *index = u32::try_from(*given).ok()?;
        }
        (self.pack_indices().len() == indices.len()).then_some(())
    }

    /// The numbers of the field that begins with `n`.
    fn numbered_place(&self) -> impl Iterator<Item = u64> {
        let trim = self.known_trim.into_iter().flat_map(|trim| [trim.below.0, trim.start.0]);
        self.number.map(|number| iter::once(number.0).chain(trim)).into_iter().flatten()
    }

    /// The numbers of the field that begins with `s`.
    fn skipped_numbers(&self) -> impl Iterator<Item = u64> {
        self.skipped.iter().flat_map(|numbers| [numbers.start.0, numbers.end.0])
    }

    /// The origin and the provisional deliveries, as the numbers that follow that field.
    fn origin_numbers(&self) -> impl Iterator<Item = u64> {
        self.origin.into_iter().flat_map(|Origin { scanned_from, delivered_from }| {
            [scanned_from.0, delivered_from.0].into_iter().chain(self.provisional_deliveries.to_numbers())
        })
    }

    /// Catches a cursor that was cut short or edited, whose offset could no longer be trusted.
    fn checksum(&self, recent_writers: &[u64]) -> String {
        let fields = [self.file.0, self.offset.0, self.is_boundary.into(), self.leases.len() as u64];
        let numbers = fields.into_iter().chain(self.place_numbers()).chain(self.origin_numbers());
        let mut bytes: Vec<_> =
            numbers.chain(recent_writers.iter().copied()).flat_map(u64::to_le_bytes).collect();
        if self.amended > Version(0) {
            // These are four bytes, so they can't pass for another field's.
            bytes.extend(self.amended.0.to_le_bytes());
        }
        for index in self.pack_indices() {
            bytes.extend(iter::once(b'p').chain(index.to_le_bytes()));
        }
        for number in self.numbered_place() {
            bytes.extend(iter::once(b'n').chain(number.to_le_bytes()));
        }
        for number in self.skipped_numbers() {
            bytes.extend(iter::once(b's').chain(number.to_le_bytes()));
        }
        format!("{:08x}", protocol::frame::crc(&bytes))
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(f, &[])
    }
}

impl Cursor {
    /// There must be several notes.
    pub(super) fn text_with_notes(&self, notes: &[u64]) -> String {
        fmt::from_fn(|f| self.write(f, notes)).to_string()
    }

    pub(super) fn parse_with_notes(text: &str) -> Option<(Self, Vec<u64>)> {
        parse_cursor(text)
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, notes: &[u64]) -> fmt::Result {
        write!(f, "{}-{}", self.file, self.offset)?;
        write_field(f, 'w', self.place_numbers())?;
        write_field(f, 'r', Some(self.amended.0.into()).filter(|version| *version > 0))?;
        write_field(f, 'p', self.pack_indices().into_iter().map(u64::from))?;
        write_field(f, 'n', self.numbered_place())?;
        write_field(f, 's', self.skipped_numbers())?;
        self.origin_numbers().try_for_each(|number| write!(f, "-{number:x}"))?;
        for (nth, note) in notes.iter().enumerate() {
            write!(f, "{}{note:x}", if nth == 0 { '-' } else { '.' })?;
        }
        write!(f, "-{}", self.checksum(notes))
    }
}

/// A field with no numbers is left out.
fn write_field(f: &mut fmt::Formatter<'_>, tag: char, numbers: impl IntoIterator<Item = u64>) -> fmt::Result {
    numbers.into_iter().enumerate().try_for_each(|(nth, number)| match nth {
        0 => write!(f, "-{tag}{number:x}"),
        _ => write!(f, ".{number:x}"),
    })
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // The text isn't quoted, since the wrong file may have been read, and that may hold a secret.
        parse_cursor(text.trim()).map(|(cursor, _)| cursor).ok_or_else(not_a_cursor)
    }
}

pub(super) fn not_a_cursor() -> Error {
    Error::Invalid("that is not a cursor that a reader gave".to_owned())
}

fn parse_cursor(text: &str) -> Option<(Cursor, Vec<u64>)> {
    let (fields, checksum) = text.rsplit_once('-')?;
    let mut fields = fields.split('-').peekable();
    let file = FileId(fields.next()?.parse().ok()?);
    let offset = Offset(fields.next()?.parse().ok()?);
    let mut tagged = |tag| {
        let field = fields.next_if(|field| field.starts_with(tag));
        parse_numbers(field.into_iter().flat_map(|field| field[1..].split('.')))
    };
    let mut cursor = parse_places(file, offset, &tagged('w')?)?;
    cursor.amended = match tagged('r')?[..] {
        [] => Version(0),
        [version @ 1..=u64::MAX] => Version(version.try_into().ok()?),
        _ => return None,
    };
    cursor.set_pack_indices(&tagged('p')?)?;
    let number = tagged('n')?;
    cursor.number = number.first().copied().map(RecordNumber);
    cursor.known_trim = match number[..] {
        [] | [_] => None,
        [_, below, start] => Some(KnownTrim { below: RecordNumber(below), start: Offset(start) }),
        _ => return None,
    };
    let skipped = tagged('s')?;
    let (skipped, []) = skipped.as_chunks() else { return None };
    cursor.skipped = skipped.iter().map(|&[start, end]| RecordNumber(start)..RecordNumber(end)).collect();
    // Of the fields that have no tag, only that of the recent writers has dots.
    let origin = parse_numbers(iter::from_fn(|| fields.next_if(|field| !field.contains('.'))))?;
    if !origin.is_empty() {
        let (origin, provisional) = origin.split_first_chunk()?;
        let [scanned_from, delivered_from] = origin.map(Offset);
        cursor.origin = Some(Origin { scanned_from, delivered_from });
        cursor.provisional_deliveries = ProvisionalDeliveries::from_numbers(provisional)?;
    }
    let recent_writers = parse_numbers(fields.next().into_iter().flat_map(|field| field.split('.')))?;
    let candidates = [true, false].map(|is_boundary| Cursor { is_boundary, ..cursor.clone() });
    let cursor = candidates.into_iter().find(|cursor| cursor.checksum(&recent_writers) == checksum)?;
    (fields.next().is_none() && cursor.position().is_valid()).then_some((cursor, recent_writers))
}

/// The cursor that has only the field which begins with `w`.
fn parse_places(file: FileId, offset: Offset, numbers: &[u64]) -> Option<Cursor> {
    let ([cluster, version], leases) = numbers.split_first_chunk()?;
    let (leases, []) = leases.as_chunks() else { return None };
    let mut cursor = Cursor::new(ClusterId(*cluster), file, Position::before(offset));
    cursor.version = version.checked_sub(1).map(u32::try_from).transpose().ok()?.map(Version);
    cursor.leases = leases.iter().map(parse_lease).collect::<Option<_>>()?;
    Some(cursor)
}

fn parse_numbers<'a>(fields: impl Iterator<Item = &'a str>) -> Option<Vec<u64>> {
    fields.map(|field| u64::from_str_radix(field, 16).ok()).collect()
}

fn parse_lease(&[version, offset, is_boundary, end]: &[u64; 4]) -> Option<LeasePosition> {
    let next = Place { offset: Offset(offset), is_boundary: is_boundary == 1, index_in_pack: 0 };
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
        let checksums = std::collections::BTreeSet::from(with_the_same_numbers.map(|it| it.checksum(&[])));
        assert_eq!(checksums.len(), 4);
    }

    #[test]
    fn a_cursor_names_an_amendment_only_if_there_is_one_and_the_checksum_covers_it() {
        let plain = Cursor::new(ClusterId(0), FileId(1), Position::before(Offset(9)));
        assert!(!plain.to_string().contains('r'));
        let amended = Cursor { amended: Version(26), ..plain };
        let text = amended.to_string();
        assert_eq!(text.parse(), Ok(amended));
        for edited in ["", "-r0", "-r1b", "-r1a.1a", "-r10000001a"] {
            assert_eq!(text.replace("-r1a", edited).parse::<Cursor>(), Err(not_a_cursor()));
        }
    }
}
