//! A fetch's response. It is written by hand, since the library would copy all its records before the first could be sent.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use protocol::messages::topics::OffsetRange;

use super::Wanted;
use super::batch::Batch;
use super::feed::Taken;

/// From this version on, lengths are varints and each structure ends with tagged fields.
const FLEXIBLE_VERSION: i16 = 12;
/// Copying records shorter than this costs less than having the kernel gather them.
const COPY_BELOW_BYTES: usize = 2 << 10;

/// A partition's index, and what it gives.
pub type Answer = (i32, Result<Fetched, ResponseError>);

#[derive(Default)]
pub struct Fetched {
    batches: Vec<Batch>,
    offsets: OffsetRange,
    log_start: Option<i64>,
    high_watermark: Option<i64>,
}

impl Fetched {
    /// K5: a consumer that has come from an earlier file of the name is led up to this one, even while that has no record.
    pub(super) fn new(Taken { mut batches, start, end }: Taken, wanted: &Wanted, fetch_offset: i64) -> Self {
        let offsets = wanted.partition.offsets;
        if end == Some(wanted.from) && fetch_offset < offsets.offset_of(wanted.from) {
            batches.push(Batch::empty_before(wanted.from));
        }
        let high_watermark = end.map(|end| offsets.offset_of(end));
        let log_start = start.map(|start| offsets.offset_of(start).min(high_watermark.unwrap_or(i64::MAX)));
        Self { batches, offsets, log_start, high_watermark }
    }
}

#[derive(Default)]
pub struct Response {
    pub error: Option<ResponseError>,
    pub topics: Vec<(TopicName, Vec<Answer>)>,
}

impl Response {
    /// The pieces of its frame, for any version from 4 to 12, and the bytes of those that it shares with a window.
    pub fn encode(self, correlation_id: i32, version: i16) -> (Vec<Bytes>, usize) {
        let mut out = Encoder { version, pieces: vec![Bytes::new()], tail: BytesMut::new(), shared_bytes: 0 };
        out.tail.put_i32(correlation_id);
        out.end_structure();
        out.tail.put_i32(0); // The throttle time.
        if version >= 7 {
            out.tail.put_i16(self.error.map_or(0, |error| error.code()));
            out.tail.put_i32(0); // The session's id.
        }
        out.put_length(self.topics.len(), 4);
        for (name, answers) in self.topics {
            out.put_length(name.len(), 2);
            out.tail.put_slice(name.as_bytes());
            out.put_length(answers.len(), 4);
            answers.into_iter().for_each(|answer| out.put_answer(answer));
            out.end_structure();
        }
        out.end_structure();
        out.pieces.push(out.tail.freeze());
        let bytes: usize = out.pieces.iter().map(Bytes::len).sum();
        out.pieces[0] = Bytes::copy_from_slice(&(bytes as u32).to_be_bytes());
        (out.pieces, out.shared_bytes)
    }
}

struct Encoder {
    version: i16,
    pieces: Vec<Bytes>,
    /// What follows `pieces`.
    tail: BytesMut,
    shared_bytes: usize,
}

impl Encoder {
    fn put_answer(&mut self, (index, outcome): Answer) {
        self.tail.put_i32(index);
        self.tail.put_i16(outcome.as_ref().err().map_or(0, ResponseError::code));
        let Fetched { batches, offsets, log_start, high_watermark } = outcome.unwrap_or_default();
        self.tail.put_i64(high_watermark.unwrap_or(-1));
        self.tail.put_i64(high_watermark.unwrap_or(-1)); // The last stable offset.
        if self.version >= 5 {
            self.tail.put_i64(log_start.unwrap_or(-1));
        }
        self.put_length(0, 4); // The aborted transactions.
        if self.version >= 11 {
            self.tail.put_i32(-1); // The preferred replica.
        }
        self.put_length(batches.iter().map(|batch| batch.bytes()).sum(), 4);
        for batch in batches {
            let records = batch.put_header(&mut self.tail, offsets);
            if records.len() < COPY_BELOW_BYTES {
                self.tail.put_slice(&records);
            } else {
                self.shared_bytes += records.len();
                self.pieces.extend([Bytes::copy_from_slice(&self.tail), records]);
                self.tail.clear();
            }
        }
        self.end_structure();
    }

    /// `width` is the length's size in bytes in the older versions.
    fn put_length(&mut self, length: usize, width: usize) {
        if self.version < FLEXIBLE_VERSION {
            return self.tail.put_uint(length as u64, width);
        }
        let mut rest = length + 1;
        while rest >= 0x80 {
            self.tail.put_u8(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.tail.put_u8(rest as u8);
    }

    fn end_structure(&mut self) {
        if self.version >= FLEXIBLE_VERSION {
            self.tail.put_u8(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use client::StoredFrame;
    use kafka_protocol::messages::FetchResponse;
    use kafka_protocol::messages::fetch_response::{FetchableTopicResponse, PartitionData};
    use protocol::RecordNumber;

    use super::super::batch::Recipient;
    use super::*;

    #[test]
    fn each_version_has_the_bytes_that_the_library_would_write() {
        let offsets = OffsetRange { base: 1000, end: 2000, ..OffsetRange::default() };
        let frame = |number| StoredFrame {
            number: RecordNumber(number),
            wanted: 0..1,
            pack: None,
            stamp_us: 0,
            payload: "record".into(),
        };
        let batches = || {
            Recipient { version: 12, ..Recipient::default() }
                .convert(&mut [4, 6, 8].map(frame).into(), 1 << 20)
                .0
        };
        let mut records = BytesMut::new();
        for batch in batches() {
            let rest = batch.put_header(&mut records, offsets);
            records.put_slice(&rest);
        }
        let error = ResponseError::OffsetOutOfRange;
        let full = PartitionData::default().with_high_watermark(1009).with_last_stable_offset(1009);
        let partitions = vec![
            full.with_log_start_offset(1002).with_records(Some(records.freeze())),
            PartitionData::default()
                .with_partition_index(3)
                .with_error_code(error.code())
                .with_high_watermark(-1),
        ];
        let name = TopicName("topic".into());
        let topic = FetchableTopicResponse::default().with_topic(name.clone()).with_partitions(partitions);
        let expected = FetchResponse::default().with_responses(vec![topic]);
        for version in 4..=12 {
            let fetched =
                Fetched { batches: batches(), offsets, log_start: Some(1002), high_watermark: Some(1009) };
            let topics = vec![(name.clone(), vec![(0, Ok(fetched)), (3, Err(error))])];
            let ours = Response { error: None, topics }.encode(7, version).0.concat();
            assert_eq!(ours, crate::wire::encode(7, &expected, version).unwrap(), "version {version}");
        }
    }
}
