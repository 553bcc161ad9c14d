//! The frames that the primary writes. They are the same in every run, so a replica is just a length a chunk.

use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Offset};

pub const CHUNKS_MAX: usize = 3;
const FRAME_BYTES: u32 = 64;
const CHUNK_BYTES: u32 = 4 * FRAME_BYTES;

/// How many frames of each chunk.
pub type Lengths = [u8; CHUNKS_MAX];

/// Records fill one chunk after another, and each full chunk but the last ends in a pad.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Log {
    pub records: u8,
    pub records_per_chunk: u8,
}

impl Log {
    pub(crate) fn chunk_size() -> ChunkSize {
        ChunkSize::try_from(CHUNK_BYTES).expect("it is large enough")
    }

    pub(crate) fn chunks(self) -> usize {
        self.records.div_ceil(self.records_per_chunk).into()
    }

    pub(crate) fn frames(self) -> u8 {
        self.records + self.chunks() as u8 - 1
    }

    /// The frames in a chunk that has its pad.
    pub(crate) fn whole(self) -> u8 {
        self.records_per_chunk + 1
    }

    /// The first `frames` frames, chunk by chunk.
    pub(crate) fn prefix(self, frames: u8) -> Lengths {
        std::array::from_fn(|chunk| frames.saturating_sub(chunk as u8 * self.whole()).min(self.whole()))
    }

    /// How many frames there are before the first hole.
    pub(crate) fn unbroken(self, lengths: Lengths) -> u8 {
        let whole = lengths.iter().take_while(|length| **length == self.whole()).count();
        lengths.iter().take(whole + 1).sum()
    }

    pub(crate) fn records_in(self, frames: u8) -> u8 {
        frames - frames / self.whole()
    }

    /// Where the first `frames` frames end.
    pub(crate) fn offset(self, frames: u8) -> Offset {
        Self::place((frames / self.whole()).into(), frames % self.whole())
    }

    pub(crate) fn place(chunk: usize, nth: u8) -> Offset {
        Self::chunk_size().start_of(ChunkIndex(chunk as u32)) + u64::from(u32::from(nth) * FRAME_BYTES)
    }

    /// The chunks from `from` on, as far as the last that isn't empty.
    pub(crate) fn digests(self, lengths: Lengths, from: usize) -> Vec<ChunkDigest> {
        let until = lengths.iter().rposition(|length| *length > 0).map_or(0, |last| last + 1);
        let digest = |frames: &u8| ChunkDigest {
            length: u32::from(*frames) * FRAME_BYTES,
            records: self.records_in(*frames).into(),
            padded: *frames == self.whole(),
            ..ChunkDigest::default()
        };
        lengths[..until].iter().skip(from).map(digest).collect()
    }

    pub(crate) fn frames_in(digest: ChunkDigest) -> u8 {
        (digest.length / FRAME_BYTES) as u8
    }

    /// Each record's offset and sequence number.
    pub(crate) fn records(self, lengths: Lengths) -> impl Iterator<Item = (Offset, u8)> {
        let per_chunk = self.records_per_chunk;
        lengths.into_iter().enumerate().flat_map(move |(chunk, frames)| {
            (0..frames.min(per_chunk))
                .map(move |nth| (Self::place(chunk, nth), chunk as u8 * per_chunk + nth))
        })
    }
}
