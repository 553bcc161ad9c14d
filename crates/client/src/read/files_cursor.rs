//! The cursor of a file, a directory or a pattern.
//!
//! That of one file is its [`Cursor`]. Any other is a [`Ledger`], whose text is `files.CLUSTER.PATH.MARK[~dLOW.HIGH][~ACCOUNT…]~CHECKSUM`.
//! `PATH` is a checksum too. An account is a cursor with the notes `DONE.LEFT.FLAGS`, which release 0.4.0 ignores. That release
//! can't take closed accounts or the range of dropped ones, so those are written only from level 4 on.
//!
//! From then on, too, a long text is compressed with zstd, and written as `filez.BASE64`.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use protocol::frame::crc;
use protocol::{ClusterId, FileId, FilePath, Offset, RecordNumber};

use super::Cursor;
use super::cursor::not_a_cursor;
use super::position::Position;
use crate::Error;
use crate::file_set::{Account, Ledger};

const PREFIX: &str = "files.";
const COMPRESSED_PREFIX: &str = "filez.";
const UNCOMPRESSED_BYTES_MAX: usize = 2 << 10;
/// It bounds what a stranger's cursor can make a gateway allocate. Each account has a checksum, so real ones shrink far less.
const COMPRESSION_RATIO_MAX: usize = 32;
const IS_CLOSED: u64 = 1;
/// The account's cursor stands for the file's number 0.
const HAS_NO_PLACE: u64 = 2;

/// A saved position of a [`FilesReader`](crate::FilesReader). Store it as text.
///
/// That of a single file is the same as the file's [`Cursor`]. Any other works only with the same directory or pattern.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FilesCursor(pub(super) Places);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Places {
    One(Cursor),
    Many(Box<ManyPlaces>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ManyPlaces {
    pub cluster: ClusterId,
    pub path_checksum: u32,
    pub ledger: Ledger<Cursor>,
    /// That of the file which is being read. It overrides the ledger's, so that no record costs a change to that.
    pub current: Option<(FileId, Account<Cursor>)>,
    pub is_numbered: bool,
    /// Its text is to be one that release 0.4.0 can read.
    pub is_for_level_3: bool,
}

impl ManyPlaces {
    pub fn whole_ledger(&self) -> Ledger<Cursor> {
        let mut ledger = self.ledger.clone();
        ledger.accounts.extend(self.current.clone());
        ledger
    }

    fn text_of(&self, file: FileId, account: &Account<Cursor>) -> String {
        let flags =
            u64::from(account.is_closed) * IS_CLOSED + u64::from(account.place.is_none()) * HAS_NO_PLACE;
        let notes = [account.done.0, account.left.map_or(0, |it| it + 1), flags];
        let first_place = || Cursor {
            number: self.is_numbered.then_some(RecordNumber(0)),
            ..Cursor::new(self.cluster, file, Position::before(Offset(0)))
        };
        account.place.clone().unwrap_or_else(first_place).text_with_notes(&notes)
    }
}

fn parse_account(text: &str) -> Option<(FileId, Account<Cursor>)> {
    let (cursor, notes) = Cursor::parse_with_notes(text)?;
    let [done, left, flags] = if notes.is_empty() { [0; 3] } else { notes.try_into().ok()? };
    let file = cursor.file();
    let account = Account {
        place: (flags & HAS_NO_PLACE == 0).then_some(cursor),
        done: RecordNumber(done),
        left: left.checked_sub(1),
        old_path: None,
        is_closed: flags & IS_CLOSED != 0,
    };
    Some((file, account))
}

pub(super) fn checksum_of(path: &FilePath) -> u32 {
    crc(path.as_str().as_bytes())
}

impl FilesCursor {
    /// The file's own cursor, if this is of a single file.
    pub fn of_one_file(&self) -> Option<&Cursor> {
        match &self.0 {
            Places::One(cursor) => Some(cursor),
            Places::Many(_) => None,
        }
    }
}

impl fmt::Display for FilesCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let places = match &self.0 {
            Places::One(cursor) => return cursor.fmt(f),
            Places::Many(places) => places,
        };
        let ledger = places.whole_ledger();
        let mark = ledger.mark.map(|it| format!("{it:x}")).unwrap_or_default();
        let mut text = format!("{PREFIX}{:x}.{:x}.{mark}", places.cluster.0, places.path_checksum);
        let dropped = ledger.dropped.iter().filter(|_| !places.is_for_level_3);
        text.extend(dropped.map(|ids| format!("~d{:x}.{:x}", ids.start().0, ids.end().0)));
        let accounts = ledger.accounts.iter().filter(|(_, it)| !(it.is_closed && places.is_for_level_3));
        text.extend(accounts.map(|(file, account)| format!("~{}", places.text_of(*file, account))));
        text += &format!("~{:08x}", crc(text.as_bytes()));
        let is_compressible = text.len() > UNCOMPRESSED_BYTES_MAX && !places.is_for_level_3;
        f.write_str(&is_compressible.then(|| compress(&text)).flatten().unwrap_or(text))
    }
}

fn compress(text: &str) -> Option<String> {
    let bytes = zstd::bulk::compress(text.as_bytes(), 1).ok()?;
    let encode = || format!("{COMPRESSED_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(&bytes));
    (text.len() <= COMPRESSION_RATIO_MAX * bytes.len()).then(encode)
}

fn decompress(encoded: &str) -> Option<String> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?;
    String::from_utf8(zstd::bulk::decompress(&bytes, COMPRESSION_RATIO_MAX * bytes.len()).ok()?).ok()
}

impl FromStr for FilesCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let places = match text.strip_prefix(COMPRESSED_PREFIX) {
            Some(encoded) => decompress(encoded).and_then(|text| parse_places(&text)),
            None if text.starts_with(PREFIX) => parse_places(text),
            None => return text.parse().map(|cursor| Self(Places::One(cursor))),
        };
        places.map(|places| Self(Places::Many(Box::new(places)))).ok_or_else(not_a_cursor)
    }
}

fn parse_places(text: &str) -> Option<ManyPlaces> {
    let hex = |it| u64::from_str_radix(it, 16).ok();
    let (body, checksum) = text.rsplit_once('~')?;
    (checksum == format!("{:08x}", crc(body.as_bytes()))).then_some(())?;
    let mut parts = body.strip_prefix(PREFIX)?.split('~').peekable();
    let [cluster, path, mark] = Vec::from_iter(parts.next()?.split('.'))[..] else { return None };
    let mut dropped = None;
    if let Some(part) = parts.next_if(|it| it.starts_with('d')) {
        let (low, high) = part[1..].split_once('.')?;
        dropped = Some(FileId(hex(low)?)..=FileId(hex(high)?));
    }
    let is_numbered =
        parts.peek().and_then(|it| it.parse::<Cursor>().ok()).is_some_and(|it| it.number.is_some());
    let mut ledger = Ledger::new(hex(mark), parts.map(parse_account).collect::<Option<_>>()?);
    ledger.dropped = dropped;
    Some(ManyPlaces {
        cluster: ClusterId(hex(cluster)?),
        path_checksum: hex(path)?.try_into().ok()?,
        ledger,
        current: None,
        is_numbered,
        is_for_level_3: false,
    })
}
