//! The cluster's state as the wiretap has seen it: leases, leader epochs, replicated bytes and acknowledgements.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use protocol::messages::amendments::{Amendment, AmendmentKind};
use protocol::{
    ChunkIndex, ChunkSize, ConcurrentLease, FileId, Handle, LeaderEpoch, Lease, LeaseId, LogIndex, Offset,
    Version,
};

use crate::history::RecordId;

pub(crate) struct WireState {
    /// The first writer key that any chunkserver was given. A token's records must be stored under ids bound with it
    /// (S8).
    pub writer_key: Option<protocol::Secret>,
    pub chunk_size: ChunkSize,
    /// The name of the coordinator that last answered a heartbeat.
    pub leader: Arc<str>,
    /// When a coordinator first said that it had lost history (S19).
    pub alarm: Option<Duration>,
    pub epochs: BTreeMap<LogIndex, LeaderEpoch>,
    pub leases: BTreeMap<LeaseId, Lease>,
    /// The offsets that each ended lease may have, and its file's count of losses, until it is seen to be sealed or trimmed.
    pub unsealed: BTreeMap<LeaseId, (Range<Offset>, u32)>,
    pub chunks: BTreeMap<Handle, ReplicatedChunk>,
    pub files: BTreeMap<FileId, FileWireState>,
}

/// A chunk as its secondaries took it.
#[derive(Default)]
pub(crate) struct ReplicatedChunk {
    pub bytes: Vec<u8>,
    /// The chunk as far as it has been read, if that is beyond `bytes`. A seal can keep batches that no secondary answered.
    served: Vec<u8>,
    /// Batches that were answered before one ahead of them, by position.
    pub early: Vec<(usize, Bytes)>,
    /// The chunk's length up to the end of the last record that was acknowledged.
    pub acknowledged_bytes: usize,
    /// The greatest length at which a seal has had a disk adopt it.
    pub sealed_bytes: Option<usize>,
    /// When `bytes` last grew.
    pub grown_at: Duration,
}

#[derive(Default)]
pub(crate) struct FileWireState {
    /// Every acknowledgement that a primary has sent, whether or not it arrived.
    pub acknowledged: BTreeMap<Offset, RecordId>,
    /// For a record that was acknowledged as resent, or is stored as resent and was never acknowledged, how far back an
    /// earlier copy may be (S9).
    pub look_backs: BTreeMap<RecordId, Offset>,
    /// The same for each frame on the disks that is marked as resent. It can excuse a reader's stop, but never a miss.
    pub stored_resends: BTreeMap<Offset, Offset>,
    /// For each lease, how far its acknowledgements had got, and when.
    progress: BTreeMap<Version, Vec<(Duration, Offset)>>,
    /// Its concurrent leases. Any other that a server has been told of is exclusive.
    pub concurrent: BTreeMap<Version, ConcurrentLease>,
    /// Each start that a layout has shown, and when it first did.
    pub starts: BTreeMap<Offset, Duration>,
    /// The lease under which each chunk has acknowledged appends.
    pub owners: BTreeMap<ChunkIndex, Version>,
    /// The newest version that the coordinator has given for each chunk, and when it first did.
    pub versions: BTreeMap<ChunkIndex, (Version, Duration)>,
    /// An operator has asked for what is below this to be dropped.
    pub released_below: Offset,
    /// The end of the last range that a trim took from a lease with no seal.
    pub trimmed_unsealed_below: Offset,
    /// The offsets of the frames that an operator has given up on.
    pub given_up: BTreeSet<Offset>,
    /// Where each run of voids begins on the disks, once the liveness phase has read them.
    pub stored_voids: BTreeSet<Offset>,
    /// The amendments that readers have been told of, each with the first time that one was.
    pub amendments: BTreeMap<Version, (Amendment, Duration)>,
    pub numbers: crate::promises::one_number::SeenNumbers,
    /// When a removal returned that no undelete can have undone.
    pub removed_at: Option<Duration>,
    /// The hostile client made it, and nothing is expected of its replicas.
    pub is_hostile: bool,
    pub undeletes_begun: u32,
    /// The undeletes that have succeeded. Any other may yet take effect.
    pub undeletes_done: u32,
}

impl FileWireState {
    pub const ALL: Offset = Offset(u64::MAX);

    /// A seal can keep a resend that no primary acknowledged, and it can be late like any other. An acknowledged
    /// record is left alone, since a look-back can also excuse a reader for missing it.
    pub fn note_stored_resend(&mut self, offset: Offset, record: RecordId, look_back_to: Offset) {
        self.stored_resends.insert(offset, look_back_to);
        if !self.look_backs.contains_key(&record) && !self.acknowledged.values().any(|it| *it == record) {
            self.look_backs.insert(record, look_back_to);
        }
    }

    /// The furthest that any layout has shown the file to be trimmed.
    pub fn shown_start(&self) -> Offset {
        self.starts.keys().next_back().copied().unwrap_or_default()
    }

    /// The ranges that reopened seals have filled, each with a time by which it had been (S11).
    pub fn reopened(&self) -> impl Iterator<Item = (Range<Offset>, f64)> {
        let reopened =
            self.amendments.values().filter(|(it, _)| matches!(it.kind, AmendmentKind::Reopened { .. }));
        reopened.map(|(amendment, at)| (amendment.offsets.clone(), at.as_secs_f64()))
    }

    pub fn advance(&mut self, now: Duration, lease: Version, end: Offset) {
        let progress = self.progress.entry(lease).or_default();
        progress.push((now, progress.last().map_or(end, |(_, before)| end.max(*before))));
    }

    /// Each lease that had acknowledged anything by `time`, with the furthest offset.
    pub fn ends_before(&self, time: Duration) -> impl Iterator<Item = (Version, Offset)> {
        self.progress.iter().filter_map(move |(&lease, progress)| {
            let earlier = &progress[..progress.partition_point(|(at, _)| *at < time)];
            earlier.last().map(|&(_, end)| (lease, end))
        })
    }

    /// The furthest offset that any lease had acknowledged by `time`.
    pub fn end_before(&self, time: Duration) -> Offset {
        self.ends_before(time).map(|(_, end)| end).max().unwrap_or_default()
    }

    /// Whether `earlier` had ended when `later` was granted.
    pub fn precedes(&self, earlier: Version, later: Version) -> bool {
        self.concurrent.get(&later).map_or(earlier < later, |later| later.is_preceded_by(earlier))
    }

    pub fn is_in_concurrent_range(&self, index: ChunkIndex) -> bool {
        self.concurrent.values().any(|lease| lease.chunks.contains(&index))
    }
}

impl ReplicatedChunk {
    /// All that any replica is known to have stored.
    pub fn stored(&self) -> &[u8] {
        if self.served.len() > self.bytes.len() { &self.served } else { &self.bytes }
    }

    /// The part of that which no seal is known to have cut off.
    pub fn kept(&self) -> &[u8] {
        self.sealed_bytes.and_then(|bytes| self.stored().get(..bytes)).unwrap_or(self.stored())
    }

    pub fn note_read(&mut self, position: usize, bytes: &[u8]) {
        if (position..position + bytes.len()).contains(&self.stored().len()) {
            self.served = [self.stored(), &bytes[self.stored().len() - position..]].concat();
        }
    }

    pub fn acknowledged(&self) -> &[u8] {
        &self.bytes[..self.acknowledged_bytes]
    }
}

impl WireState {
    pub fn new(chunk_size: ChunkSize) -> Self {
        Self {
            writer_key: None,
            chunk_size,
            leader: Arc::default(),
            alarm: None,
            epochs: BTreeMap::new(),
            leases: BTreeMap::new(),
            unsealed: BTreeMap::new(),
            chunks: BTreeMap::new(),
            files: BTreeMap::new(),
        }
    }

    pub fn file(&mut self, file: FileId) -> &mut FileWireState {
        self.files.entry(file).or_default()
    }

    /// How many leaders have answered a heartbeat.
    pub fn epoch_count(&self) -> usize {
        self.epochs.values().map(|epoch| epoch.0).collect::<BTreeSet<_>>().len()
    }

    /// A file's leases, oldest first.
    pub fn leases_of(&self, file: FileId) -> impl DoubleEndedIterator<Item = &Lease> {
        let id = |version| LeaseId { file, version: Version(version) };
        self.leases.range(id(0)..=id(u32::MAX)).map(|(_, lease)| lease)
    }

    /// Whether the cluster owes anyone this chunk: it holds an acknowledged record, and nobody asked to drop it.
    pub fn is_owed(&self, handle: Handle) -> bool {
        let released = |file: &FileWireState| self.chunk_size.start_of(handle.index) < file.released_below;
        self.chunks.get(&handle).is_some_and(|chunk| chunk.acknowledged_bytes > 0)
            && !self.files.get(&handle.lease.file).is_some_and(released)
    }
}
