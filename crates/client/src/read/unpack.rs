//! Turning the frames that are to be delivered into records.
//!
//! A pack is decompressed only when its first record is asked for. So a reader holds one unpacked pack at a time, however
//! well the file compresses, and never unpacks a duplicate or anything that a search reads.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use protocol::pack::{self, BadPack, Bookmark, Unpacked};

use super::frame::Frame;
use super::record::{Headers, Record, RecordKind};
use crate::Error;

/// What an unpacked pack has beyond this is charged for.
const UNCHARGED_PACK_BYTES: usize = 4 << 20;

/// Memory that readers share, for [`Config::reader_memory`](crate::Config::reader_memory).
pub trait ReaderMemory: Debug + Send + Sync {
    /// Sets `bytes` aside until the result is dropped, or says why it can't. It must not wait.
    fn reserve(&self, bytes: usize) -> Result<Box<dyn Send + Sync>, String>;

    /// The same for memory that a reader can do without. It may be refused so as to leave some for others.
    fn reserve_spare(&self, bytes: usize) -> Result<Box<dyn Send + Sync>, String> {
        self.reserve(bytes)
    }
}

/// Some records of one frame, which a reader is to return.
pub struct Delivery {
    pub frame: Frame,
    pub kind: RecordKind,
}

#[derive(Default)]
pub struct Unpacker {
    /// What has yet to be returned.
    deliveries: VecDeque<Delivery>,
    /// The pack of the first of those, once it has been opened, and how far it has been read.
    pack: Option<Result<(Unpacked, Bookmark), BadPack>>,
    /// The first record, if it has been peeked at.
    peeked: Option<Record>,
    budget: Option<Arc<dyn ReaderMemory>>,
    /// It is for the last pack that was opened, and the caller's copy of its records.
    charge: Option<Box<dyn Send + Sync>>,
}

impl Unpacker {
    pub fn new(deliveries: Vec<Delivery>, budget: Option<Arc<dyn ReaderMemory>>) -> Self {
        Self { deliveries: deliveries.into(), budget, ..Self::default() }
    }

    /// The first wanted record of a frame.
    pub fn first_record(frame: Frame) -> Result<Record, Error> {
        Self::new(vec![Delivery { frame, kind: RecordKind::Record }], None).read_record()
    }

    /// The delivery that begins with the next record.
    #[inline]
    pub fn front(&self) -> Option<&Delivery> {
        self.deliveries.front()
    }

    /// The next record, which there must be. A pack that can't be decoded fails until [`skip_front`](Self::skip_front) is called.
    pub fn peek(&mut self) -> Result<&Record, Error> {
        let record = self.peeked.take().map_or_else(|| self.read_record(), Ok)?;
        Ok(self.peeked.insert(record))
    }

    /// The next record, unless there is none or it can't be decoded.
    #[inline]
    pub fn next(&mut self) -> Option<Record> {
        let is_last = self.front()?.frame.len() == 1;
        let record = self.peeked.take().or_else(|| self.read_record().ok())?;
        if is_last {
            self.skip_front();
        } else {
            self.deliveries[0].frame.advance(1);
        }
        Some(record)
    }

    #[inline]
    pub fn skip_front(&mut self) -> Option<Delivery> {
        self.pack = None;
        self.deliveries.pop_front()
    }

    #[inline]
    fn read_record(&mut self) -> Result<Record, Error> {
        let Delivery { frame, kind, .. } = self.deliveries.front_mut().expect("there is a next record");
        let stamp = (frame.header.stamp_us > 0).then(|| time_at(frame.header.stamp_us));
        let mut record = Record {
            offset: frame.offset,
            writer: frame.header.writer,
            sequence: frame.header.sequence,
            data: Bytes::new(),
            kind: *kind,
            number: frame.number,
            stamp,
            time: stamp,
            timestamp_ms: None,
            is_null: false,
            key: None,
            headers: Headers::default(),
        };
        if frame.header.pack.is_none() {
            mem::swap(&mut record.data, &mut frame.payload);
            return Ok(record);
        }
        if let Some(budget) = self.budget.as_ref().filter(|_| self.pack.is_none()) {
            self.charge = None;
            // The records take at least this. Their upper bound would refuse packs that fit.
            let room =
                charge_for(frame.stored_pack().map_or(0, |it| it.appended_bytes as usize), budget.as_ref())?;
            let opened = open(frame);
            drop(room);
            if let Ok((unpacked, _)) = &opened {
                self.charge = charge_for(unpacked.bytes().len(), budget.as_ref())?;
            }
            self.pack = Some(opened);
        }
        let (unpacked, bookmark) = match self.pack.get_or_insert_with(|| open(frame)) {
            Ok(opened) => opened,
            Err(cause) => {
                let Record { offset, writer, .. } = record;
                return Err(Error::Undecodable { offset, writer, records: frame.len(), cause: *cause });
            }
        };
        let packed = unpacked.next_record(bookmark).expect("the count was checked");
        let slice = |part| unpacked.bytes().slice_ref(part);
        record.data = slice(packed.value.unwrap_or_default());
        record.is_null = packed.value.is_none();
        record.key = packed.key.map(slice);
        record.headers = Headers((!packed.headers.is_empty()).then(|| slice(packed.headers.as_bytes())));
        record.timestamp_ms = packed.time_ms;
        if let Some(time_ms) = packed.time_ms.and_then(|time| u64::try_from(time).ok()) {
            record.time = Some(time_at(time_ms.saturating_mul(1000)));
        }
        Ok(record)
    }
}

/// The end of the year 9999. A producer may give any time, and RFC 3339 and Python can show no later one.
const TIME_MAX_US: u64 = 253_402_300_799_000_000;

#[inline]
fn time_at(micros: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(micros.min(TIME_MAX_US))
}

fn charge_for(
    unpacked_bytes: usize,
    budget: &dyn ReaderMemory,
) -> Result<Option<Box<dyn Send + Sync>>, Error> {
    let excess = unpacked_bytes.checked_sub(UNCHARGED_PACK_BYTES);
    let refuse =
        |reason| Error::Unavailable(format!("there is no memory to unpack the next records: {reason}"));
    excess.map(|bytes| budget.reserve(2 * bytes)).transpose().map_err(refuse)
}

/// Unpacks a frame, and finds its first wanted record.
fn open(frame: &Frame) -> Result<(Unpacked, Bookmark), BadPack> {
    let unpacked = pack::unpack(frame.stored_pack().expect("it is a pack"), frame.payload.clone())?;
    let mut bookmark = Bookmark::default();
    for _ in 0..frame.place().index_in_pack {
        unpacked.next_record(&mut bookmark);
    }
    Ok((unpacked, bookmark))
}

#[test]
fn a_pack_that_there_is_no_memory_for_is_not_decompressed() {
    use protocol::frame::{Codec, Header, Pack};

    #[derive(Debug)]
    struct Full;
    impl ReaderMemory for Full {
        fn reserve(&self, _: usize) -> Result<Box<dyn Send + Sync>, String> {
            Err("it is full".to_owned())
        }
    }
    // Decompressing it would give `Undecodable`.
    let peek = |appended_bytes| {
        let pack = Pack { codec: Codec::Zstd, records: 1, appended_bytes, is_kafka: false };
        let header = Header::of(protocol::WriterId(1), protocol::Sequence(0), Some(pack), b"no pack");
        let frame = Frame::new(protocol::Offset(0), header, "no pack".into());
        let delivery = Delivery { frame, kind: RecordKind::Record };
        Unpacker::new(vec![delivery], Some(Arc::new(Full))).peek().map(drop)
    };
    assert!(matches!(peek(15 << 20), Err(Error::Unavailable(_))));
    assert!(matches!(peek(3 << 20), Err(Error::Undecodable { .. })), "a small pack needs no charge");
}
