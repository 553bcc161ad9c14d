//! What all of one server's repairs share.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::{DiskId, Handle};
use rpc::{Identity, Pool};
use runtime::Instant;
use tokio::sync::Semaphore;

use super::check_queue::CheckQueue;
use super::chunk_locks::ChunkLocks;
use super::copy_jobs::CopyJobs;
use crate::Config;

pub(crate) struct RepairState {
    pub(super) chunk_locks: ChunkLocks,
    /// Copies have connections of their own, so that no batch waits behind one.
    pub sources: Pool,
    pub(super) copy_jobs: CopyJobs,
    pub(super) copy_permits: Semaphore,
    /// A chunk that is down to one copy doesn't wait for the others.
    pub(super) urgent_copy_permits: Semaphore,
    /// The scrubber's place on each disk, locked for as long as a scrub of it is under way.
    pub(super) scrubbed_to: Mutex<BTreeMap<DiskId, Arc<tokio::sync::Mutex<ScrubPlace>>>>,
    pub(super) checks: CheckQueue,
}

impl RepairState {
    pub fn new(identity: Identity, config: &Config) -> Self {
        Self {
            chunk_locks: ChunkLocks::new(config.adopts_remembered),
            sources: Pool::new(identity),
            copy_jobs: CopyJobs::default(),
            copy_permits: Semaphore::new(config.copies_at_once),
            urgent_copy_permits: Semaphore::new(config.copies_at_once),
            scrubbed_to: Mutex::default(),
            checks: CheckQueue::default(),
        }
    }
}

#[derive(Default)]
pub struct ScrubPlace {
    /// The last replica that was scrubbed.
    pub(super) last: Option<Handle>,
    pub(super) saved_at: Option<Instant>,
}
