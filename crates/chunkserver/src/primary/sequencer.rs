//! The primary's one decision: where each record goes.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};
use protocol::frame::{BadFrame, HEADER_BYTES, Header, Kind};
use protocol::messages::data::{Append, MAX_APPEND_BYTES};
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Lease, LeaseId, Offset, Principal, Refusal, WriterId};
use rpc::Account;

use super::writers::DedupTable;
use crate::Config;
use crate::replica::Batch;

/// One request's frames, verified: a run of one writer's records.
#[derive(Debug)]
pub(super) struct Records {
    headers: Vec<Header>,
    frames: BytesMut,
}

impl Records {
    pub fn verify(request: &Append, frames: BytesMut, chunk_size: ChunkSize) -> Result<Self, Refusal> {
        let invalid = |reason: &str| Err(Refusal::Invalid(reason.to_owned()));
        if frames.len() > MAX_APPEND_BYTES {
            return invalid("the append is larger than the protocol allows");
        }
        let corrupt = |_: BadFrame| Refusal::Corrupt;
        let (mut headers, mut rest) = (Vec::<Header>::new(), &frames[..]);
        while !rest.is_empty() {
            let header = Header::decode(rest).map_err(corrupt)?;
            header.verify_payload(rest).map_err(corrupt)?;
            let follows = headers.last().is_none_or(|last| header.sequence == last.sequence + 1);
            if header.kind == Kind::Pad || header.writer != request.writer || !follows {
                return invalid("an append must hold consecutive records of one writer");
            }
            if header.payload_bytes as usize > chunk_size.max_record_bytes() {
                return invalid("the record is too large for this cluster's chunks");
            }
            rest = &rest[header.frame_bytes()..];
            headers.push(header);
        }
        Ok(Self { headers, frames })
    }

    /// Replaces the writer's id. The frames get it when they are stamped.
    pub fn stored_as(mut self, writer: WriterId) -> Self {
        self.headers.iter_mut().for_each(|header| header.writer = writer);
        self
    }

    pub fn payload_bytes(&self) -> u64 {
        self.headers.iter().map(|header| u64::from(header.payload_bytes)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Rejection {
    Refused(Refusal),
    /// The lease has reached its limit, or its table of writers is full. Only a new lease can take more.
    Exhausted,
}

pub(super) struct Sequencer {
    lease: LeaseId,
    chunk_size: ChunkSize,
    first: ChunkIndex,
    limit: ChunkIndex,
    batch_bytes: usize,
    batches_in_flight: usize,
    eager_bytes: usize,
    writers: DedupTable,
    /// The open chunk.
    index: ChunkIndex,
    chunk: ChunkDigest,
    unsent: VecDeque<Batch>,
    /// The frames of all the records that it has taken. Repeats and pads aren't counted.
    pub taken_bytes: u64,
}

impl Sequencer {
    pub fn new(lease: &Lease, chunk_size: ChunkSize, config: &Config, writers: DedupTable) -> Self {
        Self {
            lease: lease.id,
            chunk_size,
            first: lease.first,
            limit: lease.limit,
            batch_bytes: config.batch_bytes,
            batches_in_flight: config.batches_in_flight,
            eager_bytes: config.eager_bytes,
            writers,
            index: lease.first,
            chunk: ChunkDigest::default(),
            unsent: VecDeque::new(),
            taken_bytes: 0,
        }
    }

    pub fn raise_limit(&mut self, limit: ChunkIndex) {
        self.limit = self.limit.max(limit);
    }

    /// Where the next frame would go.
    pub fn end(&self) -> Offset {
        self.chunk_size.end_of(self.index, &self.chunk)
    }

    /// Gives every record its offset, or takes none of them. A repeat gets the offset that it got before.
    pub fn place(
        &mut self,
        request: &Append,
        sender: Principal,
        records: Records,
    ) -> Result<Vec<Offset>, Rejection> {
        let Records { headers, mut frames } = records;
        if !self.writers.make_room(Account { principal: sender, file: Some(self.lease.file) }) {
            runtime::cover("a table of writers fills up");
            return Err(Rejection::Exhausted);
        }
        let repeats = self.writers.repeats(request.oldest_outstanding, &headers);
        let mut offsets = repeats.map_err(Rejection::Refused)?;
        let (repeated, fresh) = headers.split_at(offsets.len());
        if self.last_chunk_needed_by(fresh) >= self.limit {
            runtime::cover("a lease reaches its limit");
            return Err(Rejection::Exhausted);
        }
        frames.advance(repeated.iter().map(Header::frame_bytes).sum());
        self.taken_bytes += frames.len() as u64;
        for record in fresh {
            if !self.fits(self.chunk.length, record) {
                self.pad();
            }
            offsets.push(self.end());
            self.writers.remember(record, self.end());
            self.push(self.without_needless_look_back(*record), frames.split_to(record.frame_bytes()));
        }
        Ok(offsets)
    }

    /// A lease stores no record twice (S8). So a resend that claims no copy below this lease is a first copy, and is
    /// stored as one, which spares every reader a look-back (S9).
    fn without_needless_look_back(&self, record: Header) -> Header {
        match record.kind {
            Kind::Resent { look_back_to } if look_back_to >= self.chunk_size.start_of(self.first) => {
                Header { kind: Kind::Record, ..record }
            }
            _ => record,
        }
    }

    /// Closes the open chunk, unless it is still empty, and moves on to the next (S7).
    pub fn pad(&mut self) {
        if self.chunk.length > 0 {
            self.push(Header::PAD, BytesMut::zeroed(HEADER_BYTES));
            (self.index, self.chunk) = (self.index + 1, ChunkDigest::default());
        }
    }

    /// The oldest batch not yet sent. With `only_full`, one that could still grow is left to grow.
    pub fn next_batch(&mut self, only_full: bool) -> Option<Batch> {
        self.unsent.pop_front_if(|batch| !only_full || is_full(batch, self.batch_bytes))
    }

    /// Whether the next batch should be sent now, with `in_flight` ahead of it. This is Nagle's rule: a batch costs
    /// three servers far more than a small record does, so small records wait to share one, but only while another is
    /// in flight.
    pub fn is_worth_sending(&self, in_flight: usize) -> bool {
        self.unsent.front().is_some_and(|batch| {
            let expects_company = batch.bytes() < self.eager_bytes && batch.follows_small_records();
            let is_eager = in_flight < self.batches_in_flight && !expects_company;
            in_flight == 0 || is_eager || is_full(batch, self.batch_bytes)
        })
    }

    /// There must always be room left for the pad.
    fn fits(&self, length: u32, record: &Header) -> bool {
        length as usize + record.frame_bytes() + HEADER_BYTES <= self.chunk_size.bytes() as usize
    }

    fn last_chunk_needed_by(&self, records: &[Header]) -> ChunkIndex {
        let (mut index, mut length) = (self.index, self.chunk.length);
        for record in records {
            if !self.fits(length, record) {
                (index, length) = (index + 1, 0);
            }
            length += record.frame_bytes() as u32;
        }
        index
    }

    /// Stamps a frame where it lies, so that its payload is never copied.
    fn push(&mut self, header: Header, mut frame: BytesMut) {
        let position = self.chunk.length;
        let header = header.stamp(self.lease.handle(self.index), position);
        frame[..HEADER_BYTES].copy_from_slice(&header.encode());
        self.chunk.add(&header);
        let frame: Bytes = frame.freeze();
        match self.unsent.back_mut().filter(|batch| !is_full(batch, self.batch_bytes)) {
            Some(batch) => {
                batch.frames.push(frame);
                batch.digest = self.chunk;
            }
            None => self.unsent.push_back(Batch {
                index: self.index,
                position,
                frames: vec![frame],
                digest: self.chunk,
            }),
        }
    }
}

fn is_full(batch: &Batch, batch_bytes: usize) -> bool {
    batch.digest.padded || batch.bytes() >= batch_bytes
}
