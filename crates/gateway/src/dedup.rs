//! Recognising a batch that a shipper sends again.
//!
//! A repeat is answered with the first attempt's offsets only if that attempt was acknowledged in full, and had the
//! same records for the same file, and the coordinators know of no loss of them since. If only its first records were
//! acknowledged, the retry appends the rest. In every other case it is appended again, as under S9. A producer's numbers
//! never become a writer's: nothing stops a shipper from reusing them, and readers would drop what it sent (S8).

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use bytes::Bytes;
use client::{Client, Error, FileId, Opened};
use parking_lot::Mutex;
use protocol::Version;
use protocol::messages::layout::CheckStored;
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::Config;
use crate::append::Offsets;
use crate::failure::Failure;
use crate::quota::Owner;

const ENTRY_BYTES: usize = 256;

/// The name that a shipper gives itself, and the number that it gives a batch. The name alone keeps its batches in order.
/// Only a batch with both can be a repeat.
#[derive(Hash)]
pub struct Label {
    pub producer: Vec<u8>,
    pub sequence: Option<u64>,
}

impl Label {
    pub fn of(headers: &HeaderMap) -> Result<Option<Self>, Failure> {
        let bad_sequence = || Failure::bad("Tallyfs-Sequence must be a whole number");
        let parse = |value: &HeaderValue| value.to_str().ok()?.parse().ok();
        let sequence = headers.get("tallyfs-sequence").map(|value| parse(value).ok_or_else(bad_sequence));
        match (headers.get("tallyfs-producer"), sequence.transpose()?) {
            (None, None) => Ok(None),
            (None, Some(_)) => Err(Failure::bad("Tallyfs-Sequence needs Tallyfs-Producer")),
            (Some(producer), _) if producer.is_empty() => Err(Failure::bad("Tallyfs-Producer is empty")),
            (Some(producer), sequence) => Ok(Some(Self { producer: producer.as_bytes().to_vec(), sequence })),
        }
    }
}

/// What is known of a batch. An attempt holds the lock while it is under way.
pub type Outcome = Arc<tokio::sync::Mutex<Option<Stored>>>;

/// What has been acknowledged of a batch.
pub struct Stored {
    /// For its first records, or for all.
    pub offsets: Offsets,
    /// The file's [`Opened::loss_count`] from before it was appended.
    pub loss_count: u32,
}

impl Stored {
    /// Asks the coordinators whether the file still has all of these records.
    pub async fn is_intact(&self, client: &Client, opened: &Opened) -> Result<bool, Error> {
        let mut last_in_chunks: Vec<_> = self.offsets.iter().rev().flatten().copied().collect();
        last_in_chunks.dedup_by_key(|offset| opened.chunk_size.index_of(*offset));
        for offsets in last_in_chunks.chunks(CheckStored::OFFSETS_MAX).map(Vec::from) {
            if !client.call(&CheckStored { file: opened.file, loss_count: self.loss_count, offsets }).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A keyed hash of an owner, a file, a label and the records. Its key is secret, so nobody can craft one batch to pass for another.
type Digest = [u64; 2];

pub struct DedupCache {
    keys: [RandomState; 2],
    max_age: Duration,
    limit_bytes: usize,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    batches: FxHashMap<Digest, Outcome>,
    by_owner: FxHashMap<Owner, Remembered>,
    bytes: usize,
}

/// One owner's batches, of which there is at least one.
#[derive(Default)]
struct Remembered {
    oldest_first: VecDeque<(Digest, Instant, usize)>,
    bytes: usize,
}

impl Memory {
    fn next_expiry(&self, owner: Owner) -> Option<Instant> {
        self.by_owner.get(&owner)?.oldest_first.front().map(|(_, expiry, _)| *expiry)
    }

    fn forget_oldest(&mut self, owner: Owner) {
        let remembered = self.by_owner.get_mut(&owner).expect("the owner has a batch");
        let (digest, _, bytes) = remembered.oldest_first.pop_front().expect("the owner has a batch");
        remembered.bytes -= bytes;
        if remembered.oldest_first.is_empty() {
            self.by_owner.remove(&owner);
        }
        self.batches.remove(&digest);
        self.bytes -= bytes;
    }
}

impl DedupCache {
    pub fn new(config: &Config) -> Self {
        let (max_age, limit_bytes) = (config.dedup_max_age, config.dedup_bytes);
        Self { keys: Default::default(), max_age, limit_bytes, memory: Mutex::default() }
    }

    /// The place for this batch's offsets, which every attempt at it shares.
    pub fn outcome(
        &self,
        owner: Owner,
        file: FileId,
        lost_through: Version,
        label: &Label,
        records: &[Bytes],
    ) -> Outcome {
        let digest =
            self.keys.each_ref().map(|key| key.hash_one((owner, file, lost_through, label, records)));
        let (now, mut memory) = (runtime::now(), self.memory.lock());
        while memory.next_expiry(owner).is_some_and(|expiry| expiry <= now) {
            memory.forget_oldest(owner);
        }
        // Whoever has most gives way, so that a busy token can't push out a quiet one's batches.
        while memory.bytes > self.limit_bytes
            && let Some((&largest, _)) = memory.by_owner.iter().max_by_key(|(_, it)| it.bytes)
        {
            memory.forget_oldest(largest);
        }
        if !memory.batches.contains_key(&digest) {
            let bytes = ENTRY_BYTES + records.len() * size_of::<Option<client::Offset>>();
            let remembered = memory.by_owner.entry(owner).or_default();
            remembered.oldest_first.push_back((digest, now + self.max_age, bytes));
            remembered.bytes += bytes;
            memory.bytes += bytes;
        }
        memory.batches.entry(digest).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use protocol::Fingerprint;

    use super::*;

    #[tokio::test]
    async fn a_busy_token_pushes_out_only_its_own_batches() {
        let dedup = DedupCache::new(&Config { dedup_bytes: 10 * ENTRY_BYTES, ..Config::default() });
        let outcome = |token, sequence| {
            dedup.outcome(
                Some(Fingerprint::of(&[token])),
                FileId(1),
                Version(0),
                &Label { producer: vec![1], sequence: Some(sequence) },
                &[],
            )
        };
        let (quiet, busy) = (outcome(1, 0), outcome(2, 0));
        (1..100).for_each(|sequence| drop(outcome(2, sequence)));
        assert!(Arc::ptr_eq(&quiet, &outcome(1, 0)));
        assert!(!Arc::ptr_eq(&busy, &outcome(2, 0)));
    }
}
