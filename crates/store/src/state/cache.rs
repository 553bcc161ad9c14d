//! The appended bytes that stay in memory: the most recent for readers at the tail, and each replica's *run* for the drain.
//!
//! A replica's extents lie between those of other replicas, so reading them back costs a spinning disk a seek each. A run is
//! a replica's last extents, which go from memory to its file in one long write.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use protocol::Handle;
use runtime::Instant;

use super::{Replica, Replicas};
use crate::log::Extent;

/// Recent bytes are dropped at this age, so that an idle server holds none.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);
/// What it takes to keep one piece in memory, besides its bytes.
const CACHE_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Copy, Default)]
pub struct RunLimits {
    /// A run goes on for as long as its extents are no longer than this on average.
    pub extent_bytes: usize,
    /// The memory of all the runs on a disk.
    pub total_bytes: usize,
}

pub struct MemoryRun {
    /// Consecutive pieces from the start of an extent to the replica's end, each with its position. There is at least one.
    pub pieces: VecDeque<(u32, Bytes)>,
    /// Its bytes below this position are durable in the file already, though the rest of their extent isn't.
    pub drained_end: u32,
    pub began: Instant,
    pub memory_bytes: usize,
}

impl MemoryRun {
    pub fn start(&self) -> u32 {
        self.pieces[0].0
    }
}

#[derive(Default)]
pub struct Cache {
    /// The pieces in all replicas' `recent`, oldest first, each with its size.
    recent: VecDeque<(Handle, usize, Instant)>,
    recent_bytes: usize,
    /// The replicas that have runs.
    runs: BTreeSet<Handle>,
    pub run_bytes: usize,
}

impl Replica {
    pub fn has_recent_bytes(&self) -> bool {
        !self.bytes_in_memory().is_empty()
    }

    /// The longer of the two stretches at its end that are in memory.
    pub(super) fn bytes_in_memory(&self) -> &VecDeque<(u32, Bytes)> {
        let is_longer = |run: &&MemoryRun| self.recent.front().is_none_or(|(start, _)| run.start() < *start);
        self.run.as_deref().filter(is_longer).map_or(&self.recent, |run| &run.pieces)
    }

    /// Its bytes at these positions, as far as it goes, if they are in memory and make at most `pieces_max` pieces.
    pub fn cached(&self, positions: Range<u32>, pieces_max: usize) -> Option<Vec<Bytes>> {
        let (pieces, start, end) = (self.bytes_in_memory(), positions.start, positions.end.min(self.length));
        let first = pieces.partition_point(|(at, _)| *at <= start).checked_sub(1)?;
        let wanted = first..pieces.partition_point(|(at, _)| *at < end);
        let cut = |(at, piece): &(u32, Bytes)| {
            piece.slice(start.saturating_sub(*at) as usize..piece.len().min((end - at) as usize))
        };
        (self.hidden_end <= start && start < end && wanted.len() <= pieces_max)
            .then(|| pieces.range(wanted).map(cut).collect())
    }

    pub(super) fn count_extents_from(&self, position: u32) -> usize {
        self.extents().len() - self.extents().partition_point(|earlier| earlier.position < position)
    }

    /// The bytes of its run, each piece with its position. A seal may have cut some off since they were appended.
    pub fn run_pieces(&self) -> VecDeque<(u32, Bytes)> {
        let pieces = self.run.iter().flat_map(|run| &run.pieces).filter(|(at, _)| *at < self.length);
        pieces.map(|(at, piece)| (*at, piece.slice(..piece.len().min((self.length - at) as usize)))).collect()
    }
}

impl Replicas {
    pub fn runs(&self) -> impl Iterator<Item = (&Replica, &MemoryRun)> {
        let replicas = self.cache.runs.iter().filter_map(|handle| self.get(*handle));
        replicas.filter_map(|replica| Some((replica, replica.run.as_deref()?)))
    }

    /// Keeps the frames of a replica's newest extent in memory. They join its run, or else end it.
    pub fn cache(
        &mut self,
        handle: Handle,
        extent: Extent,
        frames: Vec<Bytes>,
        limits: RunLimits,
        now: Instant,
    ) {
        let replica = self.table.get_mut(&handle).expect("an open replica is listed");
        let joins_run = extent.length as usize <= limits.extent_bytes
            || replica.run.as_ref().is_some_and(|run| {
                (extent.end() - run.start()) as usize / replica.count_extents_from(run.start())
                    <= limits.extent_bytes
            });
        let mut position = extent.position;
        for mut piece in frames.into_iter().filter(|piece| !piece.is_empty()) {
            let (length, memory_bytes) = (piece.len(), memory_of(&piece));
            if joins_run {
                if length > crate::SMALL_PIECE_BYTES {
                    // It may be a slice of a message that has other replicas' bytes, which a run would keep for minutes.
                    piece = Bytes::copy_from_slice(&piece);
                }
                let run = replica.run.get_or_insert_with(|| {
                    self.cache.runs.insert(handle);
                    Box::new(MemoryRun {
                        pieces: VecDeque::new(),
                        drained_end: 0,
                        began: now,
                        memory_bytes: 0,
                    })
                });
                run.pieces.push_back((position, piece.clone()));
                run.memory_bytes += memory_bytes;
                self.cache.run_bytes += memory_bytes;
            }
            replica.recent.push_back((position, piece));
            position += length as u32;
            self.cache.recent.push_back((handle, memory_bytes, now));
            self.cache.recent_bytes += memory_bytes;
        }
        if !joins_run && replica.run.is_some() {
            self.drop_run_before(handle, u32::MAX);
        }
        // Of all the runs, the longest costs least to read back from the log.
        while self.cache.run_bytes > limits.total_bytes {
            let (longest, _) =
                self.runs().max_by_key(|(_, run)| run.memory_bytes).expect("a run has that memory");
            self.drop_run_before(longest.name.handle, u32::MAX);
        }
    }

    /// Drops the pieces of a replica's run that begin before `position`.
    pub fn drop_run_before(&mut self, handle: Handle, position: u32) {
        let Some(replica) = self.table.get_mut(&handle) else { return };
        let Some(run) = &mut replica.run else { return };
        while let Some((_, piece)) = run.pieces.pop_front_if(|(start, _)| *start < position) {
            run.memory_bytes -= memory_of(&piece);
            self.cache.run_bytes -= memory_of(&piece);
        }
        if replica.run.take_if(|run| run.pieces.is_empty()).is_some() {
            self.cache.runs.remove(&handle);
        }
    }

    pub fn drop_runs(&mut self) {
        for handle in self.cache.runs.clone() {
            self.drop_run_before(handle, u32::MAX);
        }
    }

    /// Drops the oldest recent frames, and returns them so that they can be freed at leisure.
    pub fn trim_cache(&mut self, bytes_max: usize, now: Instant) -> Vec<Bytes> {
        let Cache { recent, recent_bytes, run_bytes, .. } = &mut self.cache;
        // Runs serve readers too.
        let bytes_max = bytes_max - (bytes_max / 2).min(*run_bytes);
        let mut dropped = Vec::new();
        while let Some((handle, bytes, _)) =
            recent.pop_front_if(|(.., since)| *recent_bytes > bytes_max || now - *since > CACHE_LIFETIME)
        {
            *recent_bytes -= bytes;
            let Some(replica) = self.table.get_mut(&handle) else { continue };
            dropped.extend(replica.recent.pop_front().map(|(_, piece)| piece));
            if replica.recent.is_empty() {
                replica.recent.shrink_to_fit();
            }
        }
        if recent.is_empty() {
            recent.shrink_to_fit();
        }
        dropped
    }
}

fn memory_of(piece: &Bytes) -> usize {
    piece.len() + CACHE_OVERHEAD_BYTES
}
