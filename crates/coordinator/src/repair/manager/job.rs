//! What the manager decides about one chunk.

use std::time::Duration;

use protocol::Handle;

use crate::catalog::{DiskNumber, Row};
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Work {
    /// Makes one replica, from the first source that gives each frame.
    Replica { to: Move, sources: Vec<DiskNumber> },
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
