//! The primary's one decision: where each record goes.

use std::collections::{BTreeSet, VecDeque};

use bytes::BytesMut;
use protocol::frame::{FrameKey, HEADER_BYTES, Header, Kind};
use protocol::level::{Feature, Level};
use protocol::messages::heartbeat::Resends;
use protocol::messages::kafka_batches::CHUNK_WRITERS_MAX;
use protocol::{ChunkDigest, ChunkIndex, ChunkSize, Lease, LeaseId, Offset, Refusal, TimeOfDay, WriterId};

use crate::Config;
use crate::frames::{Batch, Records};
use crate::window::ResendWindow;
use crate::writers::{DedupTable, EntryPool};

#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    Refused(Refusal),
    /// A record may have a copy in an earlier lease, and this one has no window for it (S9).
    Late,
    /// Only a new lease can take more.
    WriterTableFull,
    /// Only a new lease can take more.
    LimitReached,
}

/// Where an append's records are.
#[derive(Debug)]
pub struct Placed {
    pub offsets: Vec<Offset>,
    /// For each frame, how many of the lease's records come before it (T4).
    pub ordinals: Vec<u64>,
    /// How many of them, from the first, had been taken before.
    pub repeats: usize,
    /// The size of the others' frames.
    pub new_bytes: usize,
}

pub struct Sequencer {
    lease: LeaseId,
    chunk_size: ChunkSize,
    frame_key: FrameKey,
    first: ChunkIndex,
    limit: ChunkIndex,
    config: Config,
    writers: DedupTable,
    pub(crate) window: ResendWindow,
    /// How many records the lease has taken.
    records: u64,
    /// What the next frame is stamped with. Zero leaves it unstamped.
    stamp: TimeOfDay,
    /// The open chunk.
    index: ChunkIndex,
    chunk: ChunkDigest,
    /// The Kafka producers that have written to it.
    kafka_writers: BTreeSet<WriterId>,
    /// The positions of the open chunk's frames that some replica has yet to sync.
    uncommitted: VecDeque<u32>,
    unsent: VecDeque<Batch>,
    /// Small records don't wait for the batch in flight.
    pub is_eager: bool,
    /// The level of the primary's disk, which decides what a header may hold.
    pub level: Level,
    /// The lowest level at which a disk can store all the frames so far.
    level_needed: Level,
}

impl Sequencer {
    pub fn new(lease: &Lease, chunk_size: ChunkSize, frame_key: FrameKey, config: Config) -> Self {
        Self {
            lease: lease.id,
            chunk_size,
            frame_key,
            first: lease.first,
            limit: lease.limit,
            config,
            writers: DedupTable::new(&config),
            window: ResendWindow::new(Resends::Any, chunk_size.start_of(lease.first)),
            records: 0,
            stamp: TimeOfDay(0),
            index: lease.first,
            chunk: ChunkDigest::default(),
            kafka_writers: BTreeSet::new(),
            uncommitted: VecDeque::new(),
            unsent: VecDeque::new(),
            is_eager: false,
            level: Feature::Packs.level(),
            level_needed: Feature::Packs.level(),
        }
    }

    pub fn storing(self, resends: Resends) -> Self {
        Self { window: ResendWindow::new(resends, self.chunk_size.start_of(self.first)), ..self }
    }

    pub fn raise_limit(&mut self, limit: ChunkIndex) {
        self.limit = self.limit.max(limit);
    }

    /// T10: stamps never go back within a lease, whatever the clock does.
    pub fn raise_stamp(&mut self, time: TimeOfDay) {
        self.stamp = self.stamp.max(time);
    }

    pub fn stamp(&self) -> TimeOfDay {
        self.stamp
    }

    pub fn level_needed(&self) -> Level {
        self.level_needed
    }

    /// The commit mark is now at the end of `committed`, in the chunk `index`. The next frames' tags will say so (S11).
    pub fn handle_commit(&mut self, (index, committed): (ChunkIndex, ChunkDigest)) {
        if index == self.index {
            assert!(committed.records <= self.chunk.records, "only records that were placed are committed");
            self.uncommitted
                .drain(..self.uncommitted.partition_point(|position| *position < committed.length));
        }
    }

    /// Where the next frame would go.
    pub fn end(&self) -> Offset {
        self.chunk_size.end_of(self.index, &self.chunk)
    }

    /// The chunk that the next frame would go in.
    pub fn open_index(&self) -> ChunkIndex {
        self.index
    }

    pub fn is_unused(&self) -> bool {
        self.end() == self.chunk_size.start_of(self.first)
    }

    /// Gives every record its offset, or takes none of them. A repeat gets the offset that it got before (S8).
    pub fn place(&mut self, records: Records, pool: impl EntryPool) -> Result<Placed, Rejection> {
        let Records { oldest_outstanding, token, headers, mut frames } = records;
        if !self.writers.make_room(pool) {
            return Err(Rejection::WriterTableFull);
        }
        // Another sender of the same batch may have found its first frames in an earlier lease, and sent only the rest (S23).
        if self.window.is_for_leader(&headers[0]) && self.writers.has_passed(&headers[0]) {
            return Err(Rejection::Late);
        }
        let (mut offsets, mut ordinals) =
            self.writers.repeats(oldest_outstanding, &headers).map_err(Rejection::Refused)?;
        let (repeated, fresh) = headers.split_at(offsets.len());
        if !self.window.admits(fresh, token, &self.config) {
            return Err(Rejection::Late);
        }
        let is_crowded = self.kafka_writers.len() >= CHUNK_WRITERS_MAX
            && fresh.first().is_some_and(|first| !self.kafka_writers.contains(&first.writer));
        if self.last_chunk_needed_by(fresh, is_crowded) >= self.limit {
            return Err(Rejection::LimitReached);
        }
        if is_crowded {
            self.pad();
        }
        if !repeated.is_empty() {
            // The store caches the fresh frames, and a slice would keep the repeats in memory too.
            frames = frames[repeated.iter().map(Header::frame_bytes).sum()..].into();
        }
        let new_bytes = frames.len();
        for record in fresh {
            if !self.fits(self.chunk.length, record) {
                self.pad();
            }
            self.kafka_writers.extend(record.pack.filter(|pack| pack.is_kafka).map(|_| record.writer));
            offsets.push(self.end());
            ordinals.push(self.records);
            self.records += u64::from(record.records());
            let mut header = *record;
            if self.window.earlier_bound(record).is_some() {
                self.window.handle_marked(self.end()..self.end() + record.frame_bytes() as u64, token);
            } else {
                header.kind = Kind::Record;
            }
            // Splitting a buffer costs an allocation.
            let is_last = frames.len() == record.frame_bytes();
            let frame =
                if is_last { std::mem::take(&mut frames) } else { frames.split_to(record.frame_bytes()) };
            self.push(header, frame);
        }
        self.writers.remember(fresh, &offsets[repeated.len()..], &ordinals[repeated.len()..]);
        Ok(Placed { offsets, ordinals, repeats: repeated.len(), new_bytes })
    }

    /// S7: closes the open chunk, unless it is still empty, and moves on to the next.
    pub fn pad(&mut self) {
        if self.chunk.length > 0 {
            self.push(Header::PAD, BytesMut::zeroed(HEADER_BYTES));
            self.index = self.index + 1;
            self.chunk = ChunkDigest::default();
            self.kafka_writers.clear();
            self.uncommitted.clear();
        }
    }

    /// Nagle's rule for replication: while a batch is in flight, small records wait to share the next one.
    pub fn should_send(&self, inflight_count: usize) -> bool {
        let Some(batch) = self.unsent.front() else { return false };
        let is_full =
            self.unsent.len() > 1 || batch.digest.padded || batch.bytes() >= self.config.batch_bytes;
        if inflight_count == 0 || is_full {
            return true;
        }
        let is_filling =
            !self.is_eager && batch.has_small_records() && batch.bytes() < self.config.eager_bytes;
        !is_filling && inflight_count < self.config.batches_in_flight
    }

    /// The oldest batch that hasn't been sent, if it should be sent now.
    pub fn poll_batch(&mut self, inflight_count: usize) -> Option<Batch> {
        let mut batch = self.should_send(inflight_count).then(|| self.unsent.pop_front())??;
        batch.compact();
        Some(batch)
    }

    /// Drops the batches that will never be sent.
    pub fn clear(&mut self) {
        self.unsent.clear();
    }

    /// There must always be room left for the pad.
    fn fits(&self, length: u32, record: &Header) -> bool {
        length as usize + record.frame_bytes() + HEADER_BYTES <= self.chunk_size.bytes() as usize
    }

    fn last_chunk_needed_by(&self, records: &[Header], pads_first: bool) -> ChunkIndex {
        let (mut index, mut length) =
            if pads_first { (self.index + 1, 0) } else { (self.index, self.chunk.length) };
        for record in records {
            if !self.fits(length, record) {
                (index, length) = (index + 1, 0);
            }
            length += record.frame_bytes() as u32;
        }
        index
    }

    /// Stamps a frame where it lies, so that its payload is never copied.
    fn push(&mut self, header: Header, mut frame: BytesMut) {
        let (index, position) = (self.index, self.chunk.length);
        let handle = self.lease.handle(index);
        let tag = self.frame_key.tag_with_commit(handle, position, self.uncommitted.len() as u32);
        self.uncommitted.push_back(position);
        let header = Header { tag, ..header }.stamped(self.stamp.0, self.chunk_size, self.level);
        let header = header.placed(handle, position);
        if header.bound_chunk.is_some() {
            self.level_needed = Feature::ChunkBounds.level();
        }
        frame[..HEADER_BYTES].copy_from_slice(&header.encode());
        self.chunk.add(&header);
        assert!(index < self.limit, "a primary writes only the chunks that its lease covers");
        assert!(self.chunk.length <= self.chunk_size.bytes(), "a frame fits in its chunk");

        let (frame, digest) = (frame.freeze(), self.chunk);
        match self.unsent.back_mut() {
            Some(batch) if batch.index == index && batch.bytes() + frame.len() <= self.config.batch_bytes => {
                batch.frames.push(frame);
                batch.digest = digest;
            }
            _ => self.unsent.push_back(Batch { index, position, frames: vec![frame], digest }),
        }
    }
}
