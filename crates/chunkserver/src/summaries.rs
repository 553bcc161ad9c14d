//! A disk's cache of summaries, which tell a search where in a replica to begin (T8).
//!
//! Each entry of a summary is true by itself. So a summary may lack any of them, and losing one only costs a longer search.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::frame::{Header, Kind};
use protocol::messages::places::Target;
use protocol::{ChunkDigest, Handle, TimeOfDay, Version};

/// A summary has an entry for the frame that reaches each multiple of this.
pub(crate) const ENTRY_INTERVAL_BYTES: u32 = 256 << 10;

/// With chunks of 64 MiB, this many summaries take 6 MiB, and cover 64 GiB.
const SUMMARIES_MAX: usize = 1024;

/// A seal may put voids in a chunk, which changes its ordinals, so each version has a summary of its own.
pub(crate) type SummaryKey = (Handle, Version);

/// A frame that no void comes before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    pub position: u32,
    /// How many of the chunk's records come before it.
    pub ordinal: u32,
    /// What those take in an S3 object.
    pub rendered_bytes: u64,
    /// Its stamp, which no earlier frame's is above. It is zero if the frame has none, or only a rounded one.
    stamp: TimeOfDay,
}

impl Entry {
    /// `None` unless a summary should have this frame.
    pub fn of(header: &Header, position: u32, ordinal: u32, rendered_bytes: u64) -> Option<Self> {
        let stamp = TimeOfDay(if matches!(header.kind, Kind::Resent { .. }) { 0 } else { header.stamp_us });
        has_entry(position, position + header.frame_bytes() as u32).then_some(Self {
            position,
            ordinal,
            rendered_bytes,
            stamp,
        })
    }

    fn is_at_or_before(&self, target: Target) -> bool {
        match target {
            Target::Ordinal(ordinal) => self.ordinal <= ordinal,
            Target::RenderedByte(_, byte) => self.rendered_bytes <= byte,
            Target::Time(time) => TimeOfDay(0) < self.stamp && self.stamp < time,
        }
    }
}

fn has_entry(start: u32, end: u32) -> bool {
    start / ENTRY_INTERVAL_BYTES < end / ENTRY_INTERVAL_BYTES
}

#[derive(Default)]
struct Summary {
    /// In the order of their positions.
    entries: Vec<Entry>,
    last_use: u64,
}

#[derive(Default)]
pub(crate) struct Summaries(Mutex<Cache>);

#[derive(Default)]
struct Cache {
    summaries: BTreeMap<SummaryKey, Summary>,
    by_last_use: BTreeMap<u64, SummaryKey>,
    uses: u64,
}

impl Summaries {
    /// Notes a batch that takes a chunk from `position` to `digest`. Most batches have no entry, and aren't looked into.
    pub fn handle_append(&self, handle: Handle, position: u32, frames: &[Bytes], digest: &ChunkDigest) {
        if !has_entry(position, digest.length) {
            return;
        }
        let mut entries = Vec::new();
        let mut next = Entry { position, ..Entry::default() };
        for mut rest in frames.iter().map(|piece| &piece[..]) {
            while !rest.is_empty() {
                let header = Header::decode(rest).expect("a batch's pieces are whole, verified frames");
                entries.extend(Entry::of(&header, next.position, next.ordinal, next.rendered_bytes));
                next.position += header.frame_bytes() as u32;
                next.ordinal += header.records();
                next.rendered_bytes += header.rendered_bytes();
                rest = &rest[header.frame_bytes()..];
            }
        }
        for entry in &mut entries {
            entry.ordinal += digest.records - next.ordinal;
            entry.rendered_bytes += digest.rendered_bytes().saturating_sub(next.rendered_bytes);
        }
        self.add((handle, handle.lease.version), entries);
    }

    /// Adds to a summary, which becomes the last to be evicted.
    pub fn add(&self, key: SummaryKey, entries: Vec<Entry>) {
        let Cache { summaries, by_last_use, uses } = &mut *self.0.lock();
        if entries.is_empty() && !summaries.contains_key(&key) {
            return;
        }
        let summary = summaries.entry(key).or_default();
        for entry in entries {
            if let Err(nth) = summary.entries.binary_search_by_key(&entry.position, |it| it.position) {
                summary.entries.insert(nth, entry);
            }
        }
        *uses += 1;
        by_last_use.remove(&std::mem::replace(&mut summary.last_use, *uses));
        by_last_use.insert(*uses, key);
        if summaries.len() > SUMMARIES_MAX
            && let Some((_, oldest)) = by_last_use.pop_first()
        {
            summaries.remove(&oldest);
        }
    }

    /// The last known frame below `length` from which a search finds `target`, or else the chunk's start.
    pub fn start_for(&self, key: SummaryKey, length: u32, target: Target) -> Entry {
        let cache = self.0.lock();
        let mut entries = cache.summaries.get(&key).into_iter().flat_map(|summary| &summary.entries);
        entries.rfind(|it| it.position < length && it.is_at_or_before(target)).copied().unwrap_or_default()
    }
}

#[test]
fn the_summary_that_was_used_longest_ago_is_evicted() {
    let lease = protocol::LeaseId { file: protocol::FileId(1), version: Version(1) };
    let key = |index| (lease.handle(protocol::ChunkIndex(index)), lease.version);
    let summaries = Summaries::default();
    for index in 0..=SUMMARIES_MAX as u32 {
        summaries.add(key(index), vec![Entry { position: 7, ..Entry::default() }]);
        summaries.add(key(0), Vec::new());
    }
    let starts = [0, 1, 2].map(|index| summaries.start_for(key(index), 100, Target::Ordinal(0)).position);
    assert_eq!(starts, [7, 0, 7]);
}
