//! The read plan: the byte ranges of chunks that are safe to read, built from what the coordinator and a primary say
//! (S14, S15).

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use protocol::messages::layout::{Layout, LayoutTail};
use protocol::{Chunk, ChunkIndex, ChunkSize, Coding, Handle, Holder, Lease, Offset, ReplicaSlot, Version};

use super::fetch::ChunkReplicas;

pub const MAX_FRAME_BYTES: u32 = protocol::frame::MAX_FRAME_BYTES as u32;

/// A range of bytes in one chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub replicas: Arc<ChunkReplicas>,
    pub from: u32,
    /// The end of the range, unless a pad comes first. Of an open lease's full chunks, it is known only that they end
    /// with a pad.
    pub to: u32,
    pub ending: ExtentEnd,
    pub finality: Finality,
}

/// Whether a seal could yet cut some frames from the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finality {
    /// Their chunk is finalized, or they are below the commit mark of an open lease.
    Final,
    /// Their chunk is provisional, or their lease has ended and isn't sealed (S13).
    Provisional,
}

/// What is known about the end of an [`Extent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtentEnd {
    /// Nothing can follow in this chunk.
    EndOfChunk,
    /// A frame ends here, and more may follow.
    FrameBoundary,
    /// It may be in the middle of a frame.
    Unaligned,
}

impl Extent {
    pub fn start(&self) -> Offset {
        self.replicas.start + u64::from(self.from)
    }

    /// Splits off at most `bytes` from the front.
    pub fn split_to(&mut self, bytes: u32) -> Self {
        let middle = self.to.min(self.from.saturating_add(bytes));
        let ending = if middle < self.to { ExtentEnd::Unaligned } else { self.ending };
        let front = Self { replicas: self.replicas.clone(), to: middle, ending, ..*self };
        self.from = middle;
        front
    }
}

/// The extents that hold all of a file's data from a reader's position up to `end`.
pub struct ReadPlan {
    chunk_size: ChunkSize,
    /// Decides which replica of each chunk is tried first.
    seed: u32,
    pub extents: VecDeque<Extent>,
    /// The first extent's first bytes, if the primary sent them with its commit mark.
    pub inline_bytes: Option<(Bytes, Holder)>,
    /// Where the plan ends. It is a frame boundary.
    pub end: Offset,
    /// Nothing that had been acknowledged when the read began is past `end`.
    pub is_last: bool,
    /// The plan begins beyond the end of its chunk's frames, so a seal has cut some that the reader had passed.
    pub follows_cut: bool,
}

impl ReadPlan {
    pub fn new(chunk_size: ChunkSize, from: Offset, seed: u32) -> Self {
        Self {
            chunk_size,
            seed,
            extents: VecDeque::new(),
            inline_bytes: None,
            end: from,
            is_last: false,
            follows_cut: false,
        }
    }

    pub fn start_of(&self, index: ChunkIndex) -> Offset {
        self.chunk_size.start_of(index)
    }

    /// Whether `end` is within a chunk that has ended before it, by a layout from that chunk on. A chunk's last byte stands for its pad.
    pub fn is_beyond_frames(&self, layout: &Layout) -> bool {
        let index = self.chunk_size.index_of(self.end);
        let is_last_byte = index < self.chunk_size.index_of(Offset(self.end.0.saturating_add(1)));
        let length = match (layout.chunks.first(), &layout.tail) {
            (Some(chunk), _) if chunk.handle.index == index && chunk.digest.padded && is_last_byte => {
                u32::MAX
            }
            (Some(chunk), _) if chunk.handle.index == index => chunk.digest.length,
            (None, LayoutTail::Open(lease)) if lease.unrecorded <= index => u32::MAX,
            (None, LayoutTail::Unsealed { indices, .. }) if indices.start <= index => u32::MAX,
            _ => 0,
        };
        length < self.chunk_size.position_of(self.end)
    }

    /// Moves `end` to the start of chunk `index`, over a gap or a chunk that the reader is to skip.
    pub fn skip_to(&mut self, index: ChunkIndex) {
        self.end = self.end.max(self.chunk_size.start_of(index));
    }

    pub fn add_recorded(&mut self, chunk: Chunk) {
        let Chunk { handle, version, holders, digest, provisional, coding } = chunk;
        let finality = if provisional { Finality::Provisional } else { Finality::Final };
        self.add(handle, version, (holders, coding.0), digest.length, ExtentEnd::EndOfChunk, finality);
    }

    /// Adds what restarted replicas have verified of an unsealed lease. It stops after the first chunk that isn't
    /// padded, since the seal may yet keep more of that one.
    pub fn add_verified(&mut self, chunks: Vec<Chunk>) {
        for Chunk { handle, version, holders, digest, .. } in chunks {
            let ending = if digest.padded { ExtentEnd::EndOfChunk } else { ExtentEnd::FrameBoundary };
            self.add(handle, version, (holders, None), digest.length, ending, Finality::Provisional);
            if !digest.padded {
                return;
            }
        }
    }

    /// Adds an open lease's chunks up to its commit mark. All three replicas have everything below that.
    pub fn add_open(&mut self, lease: &Lease, commit: Offset) {
        while self.end < commit {
            let index = self.chunk_size.index_of(self.end);
            let (to, ending) = if index < self.chunk_size.index_of(commit) {
                (self.chunk_size.bytes(), ExtentEnd::EndOfChunk)
            } else {
                (self.chunk_size.position_of(commit), ExtentEnd::FrameBoundary)
            };
            self.add(
                lease.id.handle(index),
                lease.id.version,
                (lease.replicas.iter().map(ReplicaSlot::holder).collect(), None),
                to,
                ending,
                Finality::Final,
            );
        }
    }

    fn add(
        &mut self,
        handle: Handle,
        version: Version,
        (mut holders, coding): (Vec<Holder>, Option<Box<Coding>>),
        to: u32,
        ending: ExtentEnd,
        finality: Finality,
    ) {
        let start = self.chunk_size.start_of(handle.index);
        let from = self.end.0.saturating_sub(start.0);
        if from < u64::from(to) {
            let first = self.seed.wrapping_add(handle.index.0) as usize % holders.len().max(1);
            holders.rotate_left(if coding.is_some() { 0 } else { first });
            let may_have_others = finality == Finality::Provisional && holders.len() < 3;
            let replicas =
                Arc::new(ChunkReplicas { handle, start, version, holders, may_have_others, coding });
            self.extents.push_back(Extent { replicas, from: from as u32, to, ending, finality });
        }
        let covered = if ending == ExtentEnd::EndOfChunk { self.chunk_size.bytes() } else { to };
        self.end = self.end.max(start + u64::from(covered));
    }

    /// Ends the plan at a frame boundary, if it goes further.
    pub fn end_at(&mut self, boundary: Offset) {
        while self.extents.pop_back_if(|extent| extent.start() >= boundary).is_some() {}
        if let Some(last) =
            self.extents.back_mut().filter(|it| boundary < it.replicas.start + u64::from(it.to))
        {
            last.to = self.chunk_size.position_of(boundary);
            last.ending = ExtentEnd::FrameBoundary;
        }
        self.end = self.end.min(boundary);
    }

    /// Keeps only what is needed for the frames that start before `until`.
    pub fn clip(&mut self, until: Offset) {
        while let Some(extent) = self.extents.pop_back_if(|extent| extent.start() >= until) {
            self.end = extent.start();
        }
        if let Some(last) = self.extents.back_mut() {
            let needed = u32::try_from(until.0 - last.start().0).unwrap_or(u32::MAX);
            *last = last.split_to(needed.saturating_add(MAX_FRAME_BYTES));
        }
    }
}
