//! Records that say who sent them, and can be checked byte for byte without being remembered.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use checker::Framing;
use rand::Rng as _;
use serde::{Deserialize, Serialize};

/// Room for the length, the producer and the sequence number.
pub const MIN_PAYLOAD_BYTES: usize = 12;
pub const MAX_PAYLOAD_BYTES: usize = 256 << 10;

/// Larger than any compressor's window, and than a core's caches.
const POOL_BYTES: usize = 64 << 20;

/// Bytes that no writer can compress, for filling a chunk or a disk. One length always gives the same ones.
pub fn incompressible(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    crate::rng(0, &[]).fill_bytes(&mut noise);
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

/// A payload is its length and label, then a slice of a random pool, so making one is a copy and checking one
/// a comparison. Clones share the pool.
#[derive(Clone)]
pub struct Payloads {
    pool: Bytes,
}

impl Payloads {
    pub fn new(seed: u64) -> Self {
        let mut pool = vec![0; POOL_BYTES + MAX_PAYLOAD_BYTES];
        crate::rng(seed, &[]).fill_bytes(&mut pool);
        Self { pool: pool.into() }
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

    /// What a writer can make of these payloads.
    pub fn framing(&self) -> Framing {
        Framing::Packed { compressible_bytes: MIN_PAYLOAD_BYTES as u32 }
    }

    fn body(&self, label: Label, bytes: usize) -> &[u8] {
        let key = (u64::from(label.producer) << 32) | u64::from(label.sequence);
        let start = (key.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize % POOL_BYTES;
        &self.pool[start..][..bytes - MIN_PAYLOAD_BYTES]
    }
}
