//! What the manager decides about one chunk.

use std::time::Duration;

use protocol::Handle;
use protocol::coding::{CodedChunk, PIECES, PieceNumber};
use protocol::inventory::Item;

use crate::catalog::{DiskNumber, Pieces, Row};
use crate::repair::plan::Move;
use crate::repair::priority::Priority;

/// One step that brings a chunk closer to the form that it should have.
pub struct Job {
    pub handle: Handle,
    pub row: Row,
    pub work: Work,
    /// How long the largest of its transfers is to take, so that it keeps to the budgets.
    pub spread_over: Duration,
    pub priority: Priority,
    /// How many of the chunk's jobs have failed in a row.
    pub failures: u32,
    pub(super) disks: Vec<DiskNumber>,
}

impl Job {
    pub fn chunk(&self) -> CodedChunk {
        self.row.coded_chunk(self.handle.lease.file)
    }

    pub fn replica(&self) -> Item {
        Item::replica(self.handle, self.row.version, self.row.digest().length)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Work {
    /// Makes one replica, from the first source that gives each frame.
    Replica { to: Move, sources: Vec<DiskNumber> },
    /// Rebuilds or moves one piece of a coded chunk.
    Piece { number: PieceNumber, target: DiskNumber, sources: PieceSources },
    /// Makes all nine pieces, verifies them, and puts them in the place of the replicas. The targets are by number.
    Code { targets: [DiskNumber; PIECES], sources: PieceSources },
    /// Drops the pieces of a chunk that has three replicas again.
    Uncode(Pieces),
    /// Lists these pieces of a chunk that the table has as replicated, since there is no place for all nine.
    TakeBack(Pieces),
}

/// The disks from which a piece can be made.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PieceSources {
    pub replicas: Vec<DiskNumber>,
    pub pieces: Vec<(PieceNumber, DiskNumber)>,
}

impl PieceSources {
    /// The replicas in the order in which a piece asks them. Each is the first for a third of the pieces.
    pub fn replicas_for(&self, number: PieceNumber) -> impl Iterator<Item = DiskNumber> {
        self.replicas.iter().copied().cycle().skip(number.index()).take(self.replicas.len())
    }
}

/// A job that has yet to be admitted.
pub(super) struct Plan {
    pub row: Row,
    pub work: Work,
    pub flows: Vec<Flow>,
}

/// Bytes that a job is expected to move.
pub(super) struct Flow {
    pub from: DiskNumber,
    pub to: DiskNumber,
    pub bytes: u64,
}

impl Plan {
    pub fn disks(&self) -> Vec<DiskNumber> {
        let mut disks: Vec<_> = self.flows.iter().flat_map(|flow| [flow.from, flow.to]).collect();
        disks.sort_unstable();
        disks.dedup();
        disks
    }
}

/// Why the chunk at the front of a queue starts no job.
pub(super) enum Skip {
    /// Its disks or its budgets are busy.
    Wait,
    Reclassify(Priority),
    Stuck(String),
    /// It is left for the next scan.
    Dequeue,
    /// The chunk is gone or needs nothing, or none of its sources is up. An audit finds those again when they return.
    Forget,
}
