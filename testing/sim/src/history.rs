//! What clients asked for and what they were told, recorded for the `checker` crate.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use checker::{AppendId, Delivery, Payload, Read, RecordsByOffset, Time, WriterHistory};
use protocol::frame::Header;
use protocol::messages::width::Bucket;
use protocol::pack::NewRecord;
use protocol::{FileId, Offset, Sequence, WriterId};

use crate::promises::commit_once::{ConsumerHistory, ConsumerKey};

#[derive(Default)]
pub(crate) struct History {
    files: BTreeMap<FileId, FileHistory>,
    sent: BTreeMap<RecordId, SentRecord>,
    pub reads: Vec<RecordedRead>,
    /// How many acknowledgements have reached their writers.
    pub acknowledged_count: u64,
    /// The writer of each file's last record, which tells those who follow the file to stop.
    pub closers: BTreeMap<FileId, WriterId>,
    /// The writers that keep to a bucket.
    pub buckets: BTreeMap<WriterId, Bucket>,
    pub consumers: BTreeMap<ConsumerKey, ConsumerHistory>,
    pub kafka: BTreeMap<FileId, crate::promises::kafka_once::KafkaHistory>,
    pub kafka_producer_ids: std::collections::BTreeSet<i64>,
    pub partitions: BTreeMap<FileId, crate::promises::kafka_topics::PartitionHistory>,
    /// By group and partition, in the order of their sending.
    pub kafka_commits: BTreeMap<(String, FileId), Vec<crate::promises::kafka_commits::Commit>>,
    /// The clients' tasks that have yet to finish, by name.
    pub busy: Vec<&'static str>,
}

pub(crate) struct FileHistory {
    /// With every acknowledgement that a primary has sent, whether or not it arrived.
    pub appends: checker::History,
    pub delivered: RecordsByOffset,
    /// Each writer's index in `appends`, and the sequence of its latest record.
    writers: BTreeMap<WriterId, (u32, Sequence)>,
}

struct SentRecord {
    file: FileId,
    id: AppendId,
    data: Bytes,
    key: Option<Bytes>,
    headers: Vec<(String, Bytes)>,
}

#[derive(Clone)]
pub(crate) struct RecordedRead {
    pub file: FileId,
    pub read: Read,
    pub deliveries: Vec<Delivery>,
    pub last_writer: Option<WriterId>,
    pub reached_end: bool,
    /// When a new reader last took over from a cursor.
    pub resumed_at: Option<Time>,
    /// The highest offset of any cursor that its readers have given.
    pub cursor_offset: Offset,
}

/// A record as its header names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordId {
    pub writer: WriterId,
    pub sequence: Sequence,
}

impl From<&Header> for RecordId {
    fn from(header: &Header) -> Self {
        Self { writer: header.writer, sequence: header.sequence }
    }
}

impl RecordId {
    /// Each record of the frame at `offset`, with its own offset.
    pub fn all_in(header: &Header, offset: Offset) -> impl Iterator<Item = (Offset, Self)> {
        (0..u64::from(header.records()))
            .map(move |nth| (offset + nth, Self { writer: header.writer, sequence: header.sequence + nth }))
    }
}

impl fmt::Display for RecordId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "record {} of writer {}", self.sequence, self.writer)
    }
}

impl History {
    pub fn file(&mut self, file: FileId) -> &mut FileHistory {
        self.files.entry(file).or_insert_with(|| FileHistory {
            appends: checker::History::new(file),
            delivered: RecordsByOffset::default(),
            writers: BTreeMap::new(),
        })
    }

    pub fn send(&mut self, file: FileId, record: RecordId, sent: NewRecord<'_>, now: Duration) -> AppendId {
        let bucket = self.buckets.get(&record.writer).copied();
        let FileHistory { appends, writers, .. } = self.file(file);
        let writer = match writers.get(&record.writer) {
            None => appends.add_writer(WriterHistory::new(record.writer)),
            Some(&(writer, latest)) => {
                assert!(latest < record.sequence, "{record} was appended after its record {latest} (S8)");
                writer
            }
        };
        appends.writers[writer as usize].bucket = bucket;
        writers.insert(record.writer, (writer, record.sequence));
        let id = appends.send(writer, sent.value.len() as u32, now.as_secs_f64());
        let data = Bytes::copy_from_slice(sent.value);
        let key = sent.key.map(Bytes::copy_from_slice);
        let reused =
            self.sent.insert(record, SentRecord { file, id, data, key, headers: sent.headers.to_vec() });
        assert!(reused.is_none(), "{record} was appended twice (S8)");
        id
    }

    /// `None` unless the record was sent to this file.
    pub fn id_of(&self, file: FileId, record: RecordId) -> Option<AppendId> {
        self.sent.get(&record).filter(|sent| sent.file == file).map(|sent| sent.id)
    }

    /// Whether a record that a reader got has the key and the headers that it was sent with.
    pub fn has_key_and_headers(&self, id: RecordId, got: &client::Record) -> bool {
        self.sent.get(&id).is_some_and(|sent| {
            sent.key == got.key
                && got.headers.iter().eq(sent.headers.iter().map(|(name, value)| (&name[..], &value[..])))
        })
    }

    /// Compares a record that was found in a file with what was sent. Without `data`, only its id is compared.
    pub fn delivery(&self, file: FileId, offset: Offset, record: RecordId, data: Option<&[u8]>) -> Delivery {
        let sent = self.sent.get(&record).filter(|sent| sent.file == file);
        let payload = match sent {
            None => Payload::Unknown,
            Some(sent) if data.is_some_and(|data| data != sent.data) => Payload::Corrupt,
            Some(sent) => Payload::Of(sent.id),
        };
        let bytes = data.or(sent.map(|sent| &sent.data[..])).map_or(0, <[u8]>::len) as u32;
        Delivery { offset, bytes, payload, is_duplicate: false, at: None }
    }
}
