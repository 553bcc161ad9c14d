//! One disk's shard, and the task that carries out what it decides.
//!
//! The frequent [`Inputs`] are applied by the disk's own task, and any other by whichever task has it, under the shard's one lock.
//! Only the disk's task takes the results, so all that arrives between two of its steps shares batches, packets and one write to the disk.

mod inputs;
mod task;

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::messages::data::Append;
use protocol::messages::replication::Replicate;
use protocol::{DiskId, FileId, Incarnation, LeaseId, Refusal};
use replication::{Instant, Write};
use rpc::Responder;
use store::{NewAppend, Store};
use tokio::sync::Notify;

pub(crate) use self::inputs::{Ack, Inputs};
use crate::Config;
use crate::batch_lists::BatchLists;
use crate::bundles::BundleCall;
use crate::credits::Credit;
use crate::frame_lists::FrameLists;
use crate::summaries::Summaries;
use crate::tail::Follower;

pub(crate) type Shard = replication::Shard<AppendCall, BatchCall>;

/// An append that has yet to be answered.
pub(crate) struct AppendCall {
    pub responder: Responder<Append>,
    pub file: FileId,
    pub records: u32,
    pub payload_bytes: u64,
    pub arrived: Instant,
    pub _credit: Credit<LeaseId>,
}

/// A batch that a secondary has yet to answer.
#[allow(clippy::large_enum_variant)] // A box would cost each batch an allocation.
pub(crate) enum BatchCall {
    Alone { responder: Responder<Replicate>, _credit: Credit<DiskId> },
    Bundled { bundle: Arc<BundleCall>, nth: u32 },
}

impl BatchCall {
    pub fn answer(self, outcome: Result<(), Refusal>) {
        match self {
            Self::Alone { responder, .. } => responder.reply(outcome),
            Self::Bundled { bundle, nth } => bundle.settle(nth, outcome),
        }
    }
}

pub(crate) struct Driver {
    pub disk: DiskId,
    pub store: Store,
    pub summaries: Summaries,
    pub batch_lists: BatchLists,
    pub frame_lists: FrameLists,
    shard: Mutex<Shard>,
    inputs: Mutex<Inputs>,
    has_work: Notify,
}

pub(crate) fn now() -> Instant {
    Instant(runtime::now().since_boot)
}

impl Driver {
    pub fn new(store: Store, incarnation: Incarnation, config: &Config) -> Arc<Self> {
        let shard = Shard::new(incarnation, store.disk(), config.replication, config.keepalive_interval);
        Arc::new(Self {
            disk: store.disk(),
            store,
            summaries: Summaries::default(),
            batch_lists: BatchLists::default(),
            frame_lists: FrameLists::default(),
            shard: Mutex::new(shard),
            inputs: Mutex::default(),
            has_work: Notify::new(),
        })
    }

    /// Applies an input to the shard, or asks it something.
    pub fn with<T>(&self, step: impl FnOnce(&mut Shard) -> T) -> T {
        let mut shard = self.shard.lock();
        let timeout = shard.poll_timeout();
        let result = step(&mut shard);
        let has_work = shard.has_output() || shard.poll_timeout() != timeout;
        self.queue_writes(&mut shard);
        drop(shard);
        if has_work {
            self.has_work.notify_one();
        }
        result
    }

    /// Adds to the inputs of the next step.
    pub fn add(&self, add: impl FnOnce(&mut Inputs)) {
        let mut inputs = self.inputs.lock();
        let is_first = inputs.is_empty();
        add(&mut inputs);
        drop(inputs);
        if is_first {
            self.has_work.notify_one();
        }
    }

    pub fn add_follower(&self, follower: Follower) {
        self.add(|inputs| inputs.followers.push(follower));
    }

    /// S4: a write joins the store's queue before the shard is unlocked, so no fence falls between its check and that.
    fn queue_writes(&self, shard: &mut Shard) {
        let mut appends = Vec::new();
        while let Some(write) = shard.poll_write() {
            match write {
                Write::Append { handle, position, frames, digest } => {
                    self.summaries.handle_append(handle, position, &frames, &digest);
                    self.batch_lists.handle_append(handle, position, &frames, &digest);
                    appends.push(NewAppend { handle, position, frames, digest });
                }
                Write::Close(handle) => {
                    self.store.append_all(std::mem::take(&mut appends));
                    self.store.close(handle);
                    if self.store.is_stalled() {
                        // Its batches hold memory that the server's other disks need, and may never be written.
                        self.store.cancel_waiting(handle.lease);
                    }
                }
            }
        }
        self.store.append_all(appends);
    }
}
