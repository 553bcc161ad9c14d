//! Records that say who sent them, and can be checked byte for byte without being remembered.

use std::fmt;
use std::str::FromStr;

use bytes::{Buf, BufMut, Bytes};
use checker::{Framing, History};
use rand::Rng as _;
use serde::{Deserialize, Serialize};

/// Room for the length, the producer and the sequence number.
pub const MIN_PAYLOAD_BYTES: usize = 12;
pub const MAX_PAYLOAD_BYTES: usize = 256 << 10;

/// Larger than any compressor's window, and than a core's caches.
const POOL_BYTES: usize = 64 << 20;

/// Bytes that no writer can compress, for filling a chunk or a disk. One length always gives the same ones.
pub fn incompressible(bytes: usize) -> Vec<u8> {
    random_bytes(bytes, &mut crate::rng(0, &[]))
}

fn random_bytes(bytes: usize, rng: &mut crate::Rng) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rng.fill_bytes(&mut noise);
    noise
}

/// Which record of which producer a payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label {
    pub producer: u32,
    pub sequence: u32,
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "producer {}'s record {}", self.producer, self.sequence)
    }
}

/// What payloads are made of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Content {
    /// Bytes that can't be compressed.
    #[default]
    Random,
    /// A web server's log.
    Text,
}

impl Content {
    /// What a writer can make of such payloads.
    pub fn framing(self, history: &History) -> Framing {
        match self {
            // Only among short records can the labels add up to the tenth that compression has to save.
            Self::Random if history.all_have_at_least(512) => Framing::Packed { compressible_bytes: 0 },
            Self::Random => Framing::Packed { compressible_bytes: MIN_PAYLOAD_BYTES as u32 },
            Self::Text => Framing::Packed { compressible_bytes: u32::MAX },
        }
    }
}

impl FromStr for Content {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "random" => Ok(Self::Random),
            "text" => Ok(Self::Text),
            _ => Err(r#"payloads are "random" or "text""#),
        }
    }
}

/// A payload is its length and label, then a slice of a pool, so making one is a copy and checking one
/// a comparison. Clones share the pool.
#[derive(Clone)]
pub struct Payloads {
    content: Content,
    pool: Bytes,
}

impl Payloads {
    /// Random payloads.
    pub fn new(seed: u64) -> Self {
        Self::of(Content::Random, seed)
    }

    pub fn of(content: Content, seed: u64) -> Self {
        let mut rng = crate::rng(seed, &[]);
        let pool = match content {
            Content::Random => random_bytes(POOL_BYTES + MAX_PAYLOAD_BYTES, &mut rng),
            Content::Text => crate::access_log::generate(POOL_BYTES + MAX_PAYLOAD_BYTES, &mut rng),
        };
        Self { content, pool: pool.into() }
    }

    pub fn content(&self) -> Content {
        self.content
    }

    pub fn pool(&self) -> &[u8] {
        &self.pool
    }

    pub fn make(&self, label: Label, bytes: usize) -> Bytes {
        assert!((MIN_PAYLOAD_BYTES..=MAX_PAYLOAD_BYTES).contains(&bytes), "no payload has {bytes} bytes");
        let mut payload = Vec::with_capacity(bytes);
        payload.put_u32(bytes as u32);
        payload.put_u32(label.producer);
        payload.put_u32(label.sequence);
        payload.put_slice(self.body(label, bytes));
        payload.into()
    }

    /// The payload's label, if every byte of it is as [`make`](Self::make) would have it.
    pub fn verify(&self, mut payload: &[u8]) -> Option<Label> {
        let bytes = payload.len();
        if !(MIN_PAYLOAD_BYTES..=MAX_PAYLOAD_BYTES).contains(&bytes) || payload.get_u32() as usize != bytes {
            return None;
        }
        let label = Label { producer: payload.get_u32(), sequence: payload.get_u32() };
        (payload == self.body(label, bytes)).then_some(label)
    }

    fn body(&self, label: Label, bytes: usize) -> &[u8] {
        let scatter = |sequence: u32| {
            let key = (u64::from(label.producer) << 32) | u64::from(sequence);
            (key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize
        };
        let start = match self.content {
            Content::Random => scatter(label.sequence),
            // A producer's records of one size follow each other in the text, as a log's lines do.
            Content::Text => scatter(0) + label.sequence as usize * (bytes - MIN_PAYLOAD_BYTES),
        } % POOL_BYTES;
        &self.pool[start..][..bytes - MIN_PAYLOAD_BYTES]
    }
}
