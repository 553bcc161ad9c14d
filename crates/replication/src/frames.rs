//! Frames whose checksums have been verified. That reads every byte, so it is done before a shard is given them, and on
//! any thread.

use bytes::{Bytes, BytesMut};
use protocol::frame::{self, BadFrame, HEADER_BYTES, Header, Kind};
use protocol::messages::data::{Append, MAX_APPEND_BYTES};
use protocol::messages::replication::Replicate;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Refusal, Sequence, TokenId, WriterId};

const SMALL_FRAME_BYTES: usize = 2 << 10;
/// The store copies no batch that is in one piece, and would otherwise copy a piece of up to this size.
const SHORT_BATCH_BYTES: usize = 16 << 10;

/// One append's frames: a run of one writer's records, which have yet to be stamped.
#[derive(Debug)]
pub struct Records {
    pub(crate) oldest_outstanding: Sequence,
    pub(crate) token: Option<TokenId>,
    pub(crate) headers: Vec<Header>,
    pub(crate) frames: BytesMut,
}

impl Records {
    /// The frames get `stored_writer` as their writer when they are stamped (S8).
    pub fn verify(
        request: &Append,
        stored_writer: WriterId,
        frames: BytesMut,
        chunk_size: ChunkSize,
    ) -> Result<Self, Refusal> {
        let invalid = |reason: &str| Err(Refusal::Invalid(reason.to_owned()));
        if frames.len() > MAX_APPEND_BYTES {
            return invalid("the append is larger than the protocol allows");
        }
        let corrupt = |_: BadFrame| Refusal::Corrupt;
        let (mut headers, mut rest) = (Vec::<Header>::new(), &frames[..]);
        while !rest.is_empty() {
            let header = Header::decode(rest).map_err(corrupt)?;
            header.verify_payload(rest).map_err(corrupt)?;
            let follows = headers.last().is_none_or(|last| header.sequence == last.next_sequence());
            if matches!(header.kind, Kind::Pad | Kind::Void) || header.writer != request.writer || !follows {
                return invalid("an append must hold consecutive records of one writer");
            }
            if header.payload_bytes as usize > chunk_size.max_payload_bytes() {
                return invalid("the record is too large for this cluster's chunks");
            }
            rest = &rest[header.frame_bytes()..];
            headers.push(Header {
                writer: stored_writer,
                stamp_us: 0,
                bound_chunk: None,
                ..header.with_bound_in(chunk_size)
            });
        }
        Ok(Self { oldest_outstanding: request.oldest_outstanding, token: None, headers, frames })
    }

    /// Names the token whose share of a window they use (S9).
    pub fn sent_with(self, token: Option<TokenId>) -> Self {
        Self { token, ..self }
    }

    /// Whether the previous release would take any of the frames for damage.
    pub fn needs_level_1(&self) -> bool {
        self.headers.iter().any(Header::needs_level_1)
    }

    /// The writer of each frame.
    pub fn writers(&self) -> impl Iterator<Item = WriterId> {
        self.headers.iter().map(|header| header.writer)
    }

    /// Each record of a pack counts.
    pub fn count(&self) -> u32 {
        self.headers.iter().map(Header::records).sum()
    }

    /// Their size as they were appended.
    pub fn payload_bytes(&self) -> u64 {
        self.headers.iter().map(|header| u64::from(header.appended_bytes())).sum()
    }
}

/// Consecutive stamped frames of one chunk.
#[derive(Clone, Debug)]
pub struct Batch {
    pub index: ChunkIndex,
    pub position: u32,
    pub frames: Vec<Bytes>,
    /// The chunk up to the end of this batch.
    pub digest: ChunkDigest,
}

impl Batch {
    pub fn bytes(&self) -> usize {
        (self.digest.length - self.position) as usize
    }

    /// Whether the records of its chunk have been small, on average.
    pub fn has_small_records(&self) -> bool {
        (self.digest.length as usize) < self.digest.records as usize * SMALL_FRAME_BYTES
    }

    /// Copies a batch of small frames into one piece, once, to spare two sockets and a disk from gathering them.
    /// A batch that is then a single short piece is no slice of a longer request, so the store can keep it as it is.
    pub(crate) fn compact(&mut self) {
        if self.bytes() < self.frames.len() * SMALL_FRAME_BYTES || self.bytes() <= SHORT_BATCH_BYTES {
            self.frames = vec![self.frames.concat().into()];
        }
    }
}

/// A batch as a secondary receives it. Its frames are stamped for the place that its request names.
#[derive(Debug)]
pub struct ReceivedBatch {
    index: ChunkIndex,
    position: u32,
    headers: Vec<Header>,
    frames: Bytes,
}

impl ReceivedBatch {
    pub fn verify(request: &Replicate, frames: Bytes, chunk_size: ChunkSize) -> Result<Self, Refusal> {
        let index = chunk_size.index_of(request.offset);
        let position = chunk_size.position_of(request.offset);
        let (mut headers, mut verified) = (Vec::<Header>::new(), 0);
        let is_padded = |headers: &[Header]| headers.last().is_some_and(|last| last.kind == Kind::Pad);
        while verified < frames.len() {
            let header =
                frame::verify(&frames[verified..], request.lease.handle(index), position + verified as u32);
            let header = header.ok().filter(|_| !is_padded(&headers)).ok_or(Refusal::Corrupt)?;
            verified += header.frame_bytes();
            headers.push(header);
        }
        let pad_bytes = if is_padded(&headers) { 0 } else { HEADER_BYTES };
        if headers.is_empty() || position as usize + verified + pad_bytes > chunk_size.bytes() as usize {
            let reason = "a batch must hold a frame, and leave its chunk room for a pad";
            return Err(Refusal::Invalid(reason.to_owned()));
        }
        Ok(Self { index, position, headers, frames })
    }

    /// The writer of each frame.
    pub fn writers(&self) -> impl Iterator<Item = WriterId> {
        self.headers.iter().map(|header| header.writer)
    }

    /// The batch, if it follows `digest`. A replica refuses it otherwise.
    pub(crate) fn after(self, mut digest: ChunkDigest) -> Batch {
        self.headers.iter().for_each(|header| digest.add(header));
        Batch { index: self.index, position: self.position, frames: vec![self.frames], digest }
    }
}

#[test]
fn a_short_batch_does_not_keep_the_request_that_it_was_part_of() {
    let request = Bytes::from(vec![0; 1 << 20]);
    let digest = ChunkDigest { length: SHORT_BATCH_BYTES as u32, ..ChunkDigest::default() };
    let mut batch =
        Batch { index: ChunkIndex(0), position: 0, frames: vec![request.slice(..SHORT_BATCH_BYTES)], digest };
    batch.compact();
    assert!(request.is_unique());
}
