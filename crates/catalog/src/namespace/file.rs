//! What the catalog keeps of each file, besides its chunks and leases.

use std::ops::Range;
use std::time::Duration;

use protocol::level::Since;
use protocol::messages::amendments::{Amendment, RetriedBatch, SealCut};
use protocol::messages::namespace::stored_bytes;
use protocol::{ChunkDigest, ChunkIndex, Offset, Version};
use serde::{Deserialize, Serialize};

use crate::Uptime;
use crate::disk_seals::DiskSeal;

/// Trimmed offsets that held no record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimmedGap {
    pub offsets: Range<Offset>,
    /// Every lease whose unused end is among those offsets has one of these versions.
    pub leases: Range<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct File {
    pub version: Version,
    /// Everything before this has been trimmed.
    pub start: Offset,
    /// Where the last trimmed record ended. Only padding lay between that and `start`.
    pub trimmed_to: Offset,
    /// Some of the gaps that trims have passed between concurrent leases' records, in order. A cursor has a position at
    /// the end of each lease that it has caught up with, and these show that it has missed nothing there (W8).
    pub trimmed_gaps: Vec<TrimmedGap>,
    /// The frontier: where the next lease starts, once an exclusive one is out of the way. It never goes down (W1).
    pub next: ChunkIndex,
    /// The totals of the file's chunks in the table.
    pub totals: Totals,
    /// A lost history may have used the versions up to this one (S19).
    pub lost_through: Version,
    /// How often it has lost records in a way that its chunks and leases no longer show.
    pub loss_count: u32,
    /// Its latest seals that no live replica vouched for, oldest first.
    pub disk_seals: Vec<DiskSeal>,
    /// The changes to its past that readers must hear of, oldest first.
    pub amendments: Since<1, Vec<Amendment>>,
    /// The first copies of the numbered batches that were cut off and retried, in case they are put back (S23).
    pub retried_batches: Since<1, Vec<RetriedBatch>>,
    /// Its readers have until this to catch up after a late seal. Below level 4, the log refuses its rule's trims meanwhile (W8).
    pub retention_resumes: Since<1, Uptime>,
    /// The longest time for which any of its writers has said that it retries a record.
    pub retry_time: Since<1, Duration>,
    pub has_had_numbered_batches: Since<1, bool>,
    pub cuts: Since<2, Vec<SealCut>>,
    /// When the newest of its trimmed chunks was recorded.
    pub newest_trimmed: Since<2, Option<Uptime>>,
    /// The same for those of concurrent leases, which can be newer than chunks that are left.
    pub newest_trimmed_wide: Since<2, Option<Uptime>>,
    /// It had been trimmed before those times were first kept.
    pub has_undated_trims: Since<2, bool>,
    /// When each of its losses was accepted, with the version of that amendment.
    pub loss_times: Since<2, Vec<(Version, Uptime)>>,
    /// Its leases from this one on store resends only in windows (S9).
    pub windows_from: Since<3, Option<Version>>,
    pub trimmed_stamps: Since<3, Option<Box<crate::TrimmedStamps>>>,
    /// Its highest trimmed numbers, if they were dead frames'. A reader has missed nothing by passing them (T6).
    pub dead_numbers: Since<3, Option<Range<protocol::RecordNumber>>>,
    /// From this number on, only trims that overrode the rule on numbers have left gaps. Kafka's log starts here (T6).
    pub forced_gaps_from: Since<3, Option<protocol::RecordNumber>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub chunks: u64,
    pub records: u64,
    /// As appended. The sizes of packs are their writers' claims, so this and the next two wrap rather than overflow.
    pub payload_bytes: u64,
    /// The sum of the chunks' [`ChunkDigest::saved_bytes`].
    pub saved_bytes: Since<1, i64>,
    /// The part of `payload_bytes` that retention doesn't count, since it was compressed away.
    pub uncounted_bytes: Since<1, u64>,
}

impl Totals {
    pub fn stored_bytes(&self) -> u64 {
        stored_bytes(self.records, self.payload_bytes, *self.saved_bytes)
    }

    /// The sum of the chunks' [`ChunkDigest::retained_bytes`].
    pub fn retained_bytes(&self) -> u64 {
        self.payload_bytes.wrapping_sub(*self.uncounted_bytes)
    }

    pub(crate) fn add(&mut self, chunk: &ChunkDigest) {
        self.chunks += 1;
        self.records += u64::from(chunk.records);
        self.payload_bytes = self.payload_bytes.wrapping_add(chunk.payload_bytes());
        *self.saved_bytes = self.saved_bytes.wrapping_add(*chunk.saved_bytes);
        *self.uncounted_bytes =
            self.uncounted_bytes.wrapping_add(chunk.payload_bytes() - chunk.retained_bytes());
    }

    pub(crate) fn subtract(&mut self, chunk: &ChunkDigest) {
        self.chunks -= 1;
        self.records -= u64::from(chunk.records);
        self.payload_bytes = self.payload_bytes.wrapping_sub(chunk.payload_bytes());
        *self.saved_bytes = self.saved_bytes.wrapping_sub(*chunk.saved_bytes);
        *self.uncounted_bytes =
            self.uncounted_bytes.wrapping_sub(chunk.payload_bytes() - chunk.retained_bytes());
    }
}
