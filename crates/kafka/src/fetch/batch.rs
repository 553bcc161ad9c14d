//! Turning stored frames into Kafka's record batches. Nothing is ever compressed here.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use client::StoredFrame;
use crc_fast::{CrcAlgorithm, Digest};
use protocol::RecordNumber;
use protocol::frame::{Codec, Pack};
use protocol::messages::topics::OffsetRange;
use protocol::pack::{self, BadPack, Compression, NewRecord, PackBuilder, Times};
use rpc::Reservation;

use crate::Context;

/// The first version of Fetch whose clients can decompress zstd.
const ZSTD_VERSION: i16 = 10;
const HEADER_BYTES: usize = 61;
/// A batch's length doesn't count its base offset or itself.
const UNCOUNTED_BYTES: usize = 12;
/// The checksum covers all that follows it.
const CHECKSUM: std::ops::Range<usize> = 17..21;
const MAGIC: u8 = 2;
const LOG_APPEND_TIME: u16 = 1 << 3;
pub const NO_TIME: i64 = -1;
/// Records that have a frame each share a batch until it has this size.
const SHARED_BATCH_BYTES: usize = 64 << 10;
/// About what a batch takes in memory besides its records.
const BOOKKEEPING_BYTES: usize = 256;

#[derive(Clone)]
pub struct Batch {
    header: [u8; HEADER_BYTES],
    records: Bytes,
    /// The number after its last record's.
    pub end: RecordNumber,
}

/// Records that count against the gateway's memory until the last reply that has them has been sent.
struct Charged {
    records: Bytes,
    _memory: Arc<Reservation>,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.records
    }
}

/// What a batch's header says.
struct Outline {
    /// The number of its first record, and the offset deltas that its records have.
    first: RecordNumber,
    deltas: std::ops::Range<u32>,
    attributes: u16,
    times: Times,
}

impl Batch {
    fn new(Outline { first, deltas, attributes, times }: Outline, records: Bytes) -> Self {
        let mut header = [0; HEADER_BYTES];
        let mut out = &mut header[..];
        out.put_i64(first.0 as i64 - i64::from(deltas.start));
        out.put_u32((HEADER_BYTES - UNCOUNTED_BYTES + records.len()) as u32);
        out.put_i32(-1); // The leader's epoch.
        out.put_u8(MAGIC);
        out.put_u32(0);
        out.put_u16(attributes);
        out.put_u32(deltas.end - 1);
        out.put_i64(times.base_ms);
        out.put_i64(times.max_ms);
        out.put_bytes(0xff, 8 + 2 + 4); // The producer's id, epoch and sequence are each -1.
        out.put_u32(deltas.len() as u32);
        let mut checksum = Digest::new(CrcAlgorithm::Crc32Iscsi);
        checksum.update(&header[CHECKSUM.end..]);
        checksum.update(&records);
        header[CHECKSUM].copy_from_slice(&(checksum.finalize() as u32).to_be_bytes());
        Self { header, records, end: RecordNumber(first.0.wrapping_add(deltas.len() as u64)) }
    }

    /// A batch of no records, as compaction leaves on Kafka. It moves a consumer on to `end`.
    pub fn empty_before(end: RecordNumber) -> Self {
        Self::new(Outline::stamped(end, 1..1, NO_TIME), Bytes::new())
    }

    pub fn charge_all(mut batches: Vec<Self>, charge: impl FnOnce(usize) -> Reservation) -> Vec<Self> {
        if !batches.is_empty() {
            let memory =
                Arc::new(charge(batches.iter().map(|it| it.records.len() + BOOKKEEPING_BYTES).sum()));
            for Self { records, .. } in &mut batches {
                *records =
                    Bytes::from_owner(Charged { records: std::mem::take(records), _memory: memory.clone() });
            }
        }
        batches
    }

    pub fn bytes(&self) -> usize {
        HEADER_BYTES + self.records.len()
    }

    /// Writes the header, and returns the records that follow it. The header begins with a record number, which becomes an
    /// offset here. The checksum doesn't cover that.
    pub fn put_header(self, out: &mut impl BufMut, offsets: OffsetRange) -> Bytes {
        let mut header = &self.header[..];
        out.put_i64(header.get_i64().saturating_add_unsigned(offsets.base));
        out.put_slice(header);
        self.records
    }
}

impl Outline {
    /// For uncompressed records whose time is the cluster's.
    fn stamped(first: RecordNumber, deltas: std::ops::Range<u32>, time_ms: i64) -> Self {
        let attributes = if time_ms == NO_TIME { 0 } else { LOG_APPEND_TIME };
        Self { first, deltas, attributes, times: Times { base_ms: time_ms, max_ms: time_ms } }
    }
}

/// What a consumer can be given.
#[derive(Clone, Copy, Default)]
pub struct Recipient {
    /// Where it began to read.
    pub from: RecordNumber,
    /// That of its fetches.
    pub version: i16,
    /// Even a pack that is marked as Kafka's is checked, since any token that may append can give one that mark.
    pub distrusts_writers: bool,
}

pub struct Undecodable {
    pub numbers: std::ops::Range<RecordNumber>,
    pub cause: BadPack,
}

impl Recipient {
    pub fn new(context: &Context, from: RecordNumber) -> Self {
        Self { from, version: context.version, distrusts_writers: context.session.token.is_some() }
    }

    pub fn takes_zstd(self) -> bool {
        self.version >= ZSTD_VERSION
    }

    /// The most that converting a frame decompresses.
    pub fn unpacked_bytes_max(self, frame: &StoredFrame) -> usize {
        let is_unpacked =
            frame.pack.is_some_and(|pack| self.must_check(pack) || !self.takes_as_stored(frame, pack));
        if is_unpacked { decompressed_bytes_max(frame) } else { 0 }
    }

    /// A Kafka producer's batch was checked on its way in.
    fn must_check(self, pack: Pack) -> bool {
        !pack.is_kafka || self.distrusts_writers
    }

    fn takes_as_stored(self, StoredFrame { number, wanted, .. }: &StoredFrame, pack: Pack) -> bool {
        let drops_the_rest = *number == self.from && u64::from(wanted.start) <= number.0;
        let may_send_all = (wanted.start == 0 || drops_the_rest) && wanted.end == pack.records;
        // Several clients lack zstd whatever their version says, so a consumer gets only a codec that a Kafka producer chose.
        may_send_all && (pack.codec != Codec::Zstd || (pack.is_kafka && self.takes_zstd()))
    }

    /// Takes frames until they or their batches fill `room`, or up to a pack that can't be decoded. Only the first may unpack to
    /// more than is left.
    pub fn convert(
        self,
        frames: &mut VecDeque<StoredFrame>,
        mut room: usize,
    ) -> (Vec<Batch>, Option<Undecodable>) {
        let mut batches = Vec::new();
        while room > 0
            && let Some(frame) =
                frames.pop_front_if(|it| batches.is_empty() || self.unpacked_bytes_max(it) <= room)
        {
            match frame.pack.map(|pack| self.convert_pack(&frame, pack)) {
                Some(Ok(batch)) => batches.push(batch),
                Some(Err(cause)) => {
                    let numbers = frame.number..frame.number + frame.wanted.len() as u64;
                    return (batches, Some(Undecodable { numbers, cause }));
                }
                None => {
                    let mut builder = PackBuilder::default();
                    builder.push(&NewRecord::of(&frame.payload));
                    while let Some(next) = frames.pop_front_if(|next| continues(&frame, &builder, next)) {
                        builder.push(&NewRecord::of(&next.payload));
                    }
                    let outline = Outline::stamped(frame.number, 0..builder.records(), stamp_ms(&frame));
                    batches.push(Batch::new(outline, records_of(builder)));
                }
            }
            room = room
                .saturating_sub(batches.last().map_or(0, Batch::bytes).max(self.unpacked_bytes_max(&frame)));
        }
        (batches, None)
    }

    fn convert_pack(self, frame: &StoredFrame, pack: Pack) -> Result<Batch, BadPack> {
        let StoredFrame { number, wanted, payload, .. } = frame;
        let (times, stored) = pack::split_payload(payload).ok_or(BadPack::Malformed)?;
        let mut outline = Outline::stamped(*number, wanted.clone(), stamp_ms(frame));
        if let Some(times) = times {
            outline = Outline { attributes: 0, times, ..outline };
        }
        if !self.takes_as_stored(frame, pack) {
            return Ok(Batch::new(outline, pack::unpack(pack, payload.clone())?.slice(wanted.clone())));
        }
        if self.must_check(pack) {
            pack::unpack(pack, payload.clone())?;
        }
        outline.attributes |= pack.codec as u16;
        // The header counts every record that is sent, wanted or not.
        outline.first = RecordNumber(number.0 - u64::from(wanted.start));
        outline.deltas = 0..pack.records;
        // A slice would keep a whole read's buffer in memory, uncounted, for as long as the consumer takes.
        Ok(Batch::new(outline, Bytes::copy_from_slice(stored)))
    }
}

/// Whether `next` can join the batch of unpacked records that began with `first`.
fn continues(first: &StoredFrame, builder: &PackBuilder, next: &StoredFrame) -> bool {
    next.pack.is_none()
        && next.number == first.number + u64::from(builder.records())
        && stamp_ms(next) == stamp_ms(first)
        && builder.bytes() + next.payload.len() <= SHARED_BATCH_BYTES
}

pub fn decompressed_bytes_max(frame: &StoredFrame) -> usize {
    frame.pack.filter(|pack| pack.codec != Codec::None).map_or(0, |pack| pack.unpacked_bytes_max())
}

pub fn stamp_ms(frame: &StoredFrame) -> i64 {
    if frame.stamp_us == 0 { NO_TIME } else { (frame.stamp_us / 1000) as i64 }
}

fn records_of(builder: PackBuilder) -> Bytes {
    let (_, payload) = builder.finish(Compression::None);
    payload.slice_ref(pack::split_payload(&payload).expect("it was just made").1)
}

#[test]
fn on_a_secured_cluster_no_client_gets_a_faulty_pack_that_claims_to_be_kafkas() {
    let frame = StoredFrame {
        number: RecordNumber(4),
        wanted: 0..1,
        pack: Some(Pack { codec: Codec::None, records: 1, appended_bytes: 1, is_kafka: true }),
        stamp_us: 0,
        payload: pack::payload_of(1, None, b"no record"),
    };
    let recipient = Recipient { distrusts_writers: true, ..Recipient::default() };
    let (batches, undecodable) = recipient.convert(&mut [frame].into(), 1);
    assert_eq!((batches.len(), undecodable.map(|it| it.numbers.end.0)), (0, Some(5)));
}
