//! The model's state: the replicas, the coordinator's knowledge of them, and a reader.

use crate::log::{CHUNKS_MAX, Lengths};
use crate::machines::Memory;

pub const PRIMARY: usize = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; 3],
    /// The most frames that the primary can have acknowledged. An answer may be on its way for any length of time.
    pub committed: u8,
    /// The lease has run out, by the primary's clock and so perhaps by the coordinator's.
    pub expired: bool,

    pub stage: Stage,
    /// The commit mark that the coordinator knows, in frames.
    pub known_commit: u8,
    /// How many chunks are finished, and outside any seal.
    pub finished: u8,
    pub reports: [Report; 3],
    pub table: [Row; CHUNKS_MAX],

    /// The chunk that the second lease starts at, once it has been granted.
    pub next_lease: Option<u8>,
    pub read: Read,
    /// A bit for each record that a reader of the second lease could have dropped as a duplicate, before
    /// the last time that a chunk was sealed again.
    pub dropped: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub process: Process,
    /// The state of the real replica, for as long as the process that the lease names lives.
    pub memory: Memory,
    /// How many frames it has taken.
    pub taken: u8,
    /// The frames that it has acknowledged. Chunks sync independently.
    pub synced: Lengths,
    /// What would verify on the disk.
    pub disk: Lengths,
    /// Whether each chunk's replica has the version in the table.
    pub current: [bool; CHUNKS_MAX],
    pub has_lost_data: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Process {
    /// The incarnation that the lease names. Being paused or cut off is just taking no step.
    #[default]
    Named,
    Restarted,
    OnNewDisk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    Active,
    Ending,
    Sealed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Report {
    #[default]
    Nothing,
    NewDisk,
    Live {
        synced: u8,
        commit: u8,
    },
    Restarted(Lengths),
    /// Restarted, and it can't read the frame that follows what it verified of `chunk`.
    Unreadable {
        verified: Lengths,
        chunk: u8,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Row {
    pub frames: u8,
    pub holders: [bool; 3],
    /// It has three good copies, beyond the reach of this model's losses.
    pub finalized: bool,
    pub resealed: bool,
}

/// A reader that asks the first lease's primary where the file ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Read {
    #[default]
    NotSent,
    /// It was sent after the second lease acknowledged a record, so any answer would be a false end of file.
    Waiting {
        confirmed: [bool; 3],
    },
    Answered,
}

impl State {
    pub fn sealed_lengths(&self) -> Lengths {
        self.table.map(|row| row.frames)
    }
}
