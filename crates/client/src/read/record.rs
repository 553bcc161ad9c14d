//! The record, as a reader returns it.

use std::fmt;
use std::time::SystemTime;

use protocol::{Offset, RecordNumber, Sequence, WriterId, pack};

use crate::Bytes;

/// One record of a file, with its checksum verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its place in the file, which says nothing of its size. Each writer's offsets rise, with gaps.
    pub offset: Offset,
    /// The [`Appender`](crate::Appender) that wrote it.
    pub writer: WriterId,
    /// Its number among that writer's records, from 0. Together, `writer` and `sequence` identify the record.
    pub sequence: Sequence,
    /// The bytes that were appended. They are a slice of a larger buffer, so copy them to keep only a few records for
    /// long.
    pub data: Bytes,
    /// It is a Kafka producer's tombstone, whose empty [`data`](Self::data) stands for null.
    pub is_null: bool,
    /// Always [`RecordKind::Record`], unless [`ReadOptions::frames`](crate::ReadOptions::frames) is set.
    pub kind: RecordKind,
    /// Its number in the file. Only a read in the order of numbers gives it.
    pub number: Option<RecordNumber>,
    /// When the cluster took it. That of a resent record may be rounded down to a second. A record has none if it was
    /// appended before the cluster was upgraded to 0.2.
    pub stamp: Option<SystemTime>,
    /// The time that its producer gave it, as Kafka's do, or else its [`stamp`](Self::stamp).
    pub time: Option<SystemTime>,
    /// Its Kafka producer's timestamp, exactly as given. It may be negative, or later than [`time`](Self::time) can show.
    pub timestamp_ms: Option<i64>,
    /// The key that it was appended with.
    pub key: Option<Bytes>,
    /// The headers that it was appended with.
    pub headers: Headers,
}

impl Record {
    /// The size of its data, its key and its headers together.
    #[inline]
    pub fn appended_bytes(&self) -> usize {
        let headers = self.headers.iter().map(|(name, value)| name.len() + value.len());
        self.data.len()
            + self.key.as_ref().map_or(0, Bytes::len)
            + if self.headers.is_empty() { 0 } else { headers.sum() }
    }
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

/// A record's headers: names with values, in the order that they were given. A name may come more than once.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Headers(pub(super) Option<Bytes>);

impl Headers {
    /// Whether the record has no headers.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The names and values.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &[u8])> {
        self.iter_with_nulls().map(|(name, value)| (name, value.unwrap_or_default()))
    }

    /// Like [`iter`](Self::iter), but a Kafka producer's null is `None` and not empty.
    pub fn iter_with_nulls(&self) -> impl Iterator<Item = (&str, Option<&[u8]>)> {
        pack::Headers::from_bytes(self.0.as_deref().unwrap_or_default()).iter()
    }
}

impl fmt::Debug for Headers {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
