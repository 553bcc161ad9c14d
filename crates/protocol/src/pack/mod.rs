//! Packs: several records of one writer in one frame, compressed together. `docs/reference/chunk-format.md` has the layout.
//!
//! The records are encoded as in a record batch of Kafka's, so that a batch and a pack convert without being decompressed.
//! A primary checks that it can decode a pack. After that, chunkservers go by the [`Pack`](crate::frame::Pack) in the frame's header.

mod build;
mod compression;
mod decode;

pub use build::{Compression, KafkaFields, NewRecord, PackBuilder, payload_of};
pub use compression::may_compress;
pub use decode::{
    BadPack, Bookmark, Contents, Headers, PackedRecord, Unpacked, check, examine, split_payload, unpack,
};

/// The most that a pack's records may take once they are decompressed.
pub const MAX_UNPACKED_BYTES: usize = 16 << 20;

/// A payload's first byte that isn't padding says whether [`Times`] follow.
const WITHOUT_TIMES: u8 = 1;
const WITH_TIMES: u8 = 2;

/// The times that a producer gave its records, in milliseconds since 1970. Each record stores its distance from `base_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Times {
    pub base_ms: i64,
    pub max_ms: i64,
}
