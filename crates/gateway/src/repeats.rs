//! Recognising a batch that a shipper sends again.
//!
//! A repeat is answered with the first attempt's offsets only if that attempt was acknowledged in full, and had the
//! same records for the same file. In every other case it is appended again, as under S9. A producer's numbers
//! never become a writer's: nothing stops a shipper from reusing them, and readers would drop what it sent (S8).

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use bytes::Bytes;
use client::FileId;
use parking_lot::Mutex;
use runtime::Instant;
use rustc_hash::FxHashMap;
use tokio::sync::OnceCell;

use crate::Tuning;
use crate::append::Offsets;
use crate::failure::Failure;

const ENTRY_BYTES: usize = 256;

/// What a shipper calls a batch.
#[derive(Hash)]
pub struct Label {
    producer: Vec<u8>,
    sequence: u64,
}

impl Label {
    pub fn of(headers: &HeaderMap) -> Result<Option<Self>, Failure> {
        let sequence = headers.get("tallyfs-sequence").map(|value| value.to_str().ok()?.parse().ok());
        match (headers.get("tallyfs-producer"), sequence) {
            (None, None) => Ok(None),
            (Some(producer), Some(Some(sequence))) if !producer.is_empty() => {
                Ok(Some(Self { producer: producer.as_bytes().to_vec(), sequence }))
            }
            _ => Err(Failure::bad("give both Tallyfs-Producer and a whole Tallyfs-Sequence, or neither")),
        }
    }
}

/// Of a file, a label and the records. Its key is secret, so nobody can craft one batch to pass for another.
type Digest = [u64; 2];

pub struct Repeats {
    keys: [RandomState; 2],
    keep_time: Duration,
    limit_bytes: usize,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    /// A cell is filled by the first attempt that succeeds. Others wait while one is under way.
    batches: FxHashMap<Digest, Arc<OnceCell<Offsets>>>,
    oldest_first: VecDeque<(Digest, Instant, usize)>,
    bytes: usize,
}

impl Repeats {
    pub fn new(tuning: &Tuning) -> Self {
        let (keep_time, limit_bytes) = (tuning.repeat_time, tuning.repeat_bytes);
        Self { keys: Default::default(), keep_time, limit_bytes, memory: Mutex::default() }
    }

    /// The place for this batch's offsets, which every attempt at it shares.
    pub fn outcome(&self, file: FileId, label: &Label, records: &[Bytes]) -> Arc<OnceCell<Offsets>> {
        let digest = self.keys.each_ref().map(|key| key.hash_one((file, label, records)));
        let (now, mut memory) = (runtime::now(), self.memory.lock());
        while let Some(&(oldest, expiry, bytes)) = memory.oldest_first.front()
            && (expiry <= now || memory.bytes > self.limit_bytes)
        {
            memory.oldest_first.pop_front();
            memory.batches.remove(&oldest);
            memory.bytes -= bytes;
        }
        if !memory.batches.contains_key(&digest) {
            let bytes = ENTRY_BYTES + records.len() * size_of::<Option<client::Offset>>();
            memory.oldest_first.push_back((digest, now + self.keep_time, bytes));
            memory.bytes += bytes;
        }
        memory.batches.entry(digest).or_default().clone()
    }
}
