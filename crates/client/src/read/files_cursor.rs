//! The cursor of a file, a directory or a pattern.
//!
//! That of one file is its [`Cursor`]. Any other's text is `files.CLUSTER.PATH.MOVE[~CURSOR…]~CHECKSUM`, where `PATH` is a checksum too.

use std::fmt;
use std::str::FromStr;

use imbl::OrdMap;
use protocol::frame::crc;
use protocol::{ClusterId, FileId, FilePath};

use super::Cursor;
use super::cursor::not_a_cursor;
use crate::Error;

const PREFIX: &str = "files.";

/// A saved position of a [`FilesReader`](crate::FilesReader). Store it as text.
///
/// That of a single file is the same as the file's [`Cursor`]. Any other works only with the same directory or pattern.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FilesCursor(pub(super) Places);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Places {
    One(Cursor),
    Many(ManyPlaces),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ManyPlaces {
    pub cluster: ClusterId,
    pub path_checksum: u32,
    pub next_move: Option<u64>,
    /// A file that isn't here is new. The map shares its parts with its copies, since a cursor is taken for each record.
    pub cursors: OrdMap<FileId, Cursor>,
    /// That of the file which is being read. It overrides the map's, so that no record costs a change to that.
    pub current: Option<Cursor>,
}

impl ManyPlaces {
    pub fn all_cursors(&self) -> OrdMap<FileId, Cursor> {
        self.current
            .as_ref()
            .map_or_else(|| self.cursors.clone(), |it| self.cursors.update(it.file(), it.clone()))
    }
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
        let places @ ManyPlaces { cluster, path_checksum, next_move, .. } = match &self.0 {
            Places::One(cursor) => return cursor.fmt(f),
            Places::Many(places) => places,
        };
        let next_move = next_move.map(|it| format!("{it:x}")).unwrap_or_default();
        let mut text = format!("{PREFIX}{:x}.{path_checksum:x}.{next_move}", cluster.0);
        text.extend(places.all_cursors().values().map(|cursor| format!("~{cursor}")));
        write!(f, "{text}~{:08x}", crc(text.as_bytes()))
    }
}

impl FromStr for FilesCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if !text.starts_with(PREFIX) {
            return text.parse().map(|cursor| Self(Places::One(cursor)));
        }
        let parse = || {
            let hex = |it| u64::from_str_radix(it, 16).ok();
            let (body, checksum) = text.rsplit_once('~')?;
            (checksum == format!("{:08x}", crc(body.as_bytes()))).then_some(())?;
            let mut parts = body.strip_prefix(PREFIX)?.split('~');
            let [cluster, path, next_move] = Vec::from_iter(parts.next()?.split('.'))[..] else {
                return None;
            };
            let cursors = parts.map(|it| it.parse().ok().map(|cursor: Cursor| (cursor.file(), cursor)));
            Some(ManyPlaces {
                cluster: ClusterId(hex(cluster)?),
                path_checksum: hex(path)?.try_into().ok()?,
                next_move: hex(next_move),
                cursors: cursors.collect::<Option<_>>()?,
                current: None,
            })
        };
        parse().map(|places| Self(Places::Many(places))).ok_or_else(not_a_cursor)
    }
}
