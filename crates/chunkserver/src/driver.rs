//! One disk's shard, and the task that carries out what it decides.
//!
//! As in Quinn, whichever task has an input applies it, under the shard's one lock. Only the disk's own task takes the
//! results, so all that arrives between two of its turns shares batches, packets and one write to the disk.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::Fuse;
use parking_lot::Mutex;
use protocol::messages::data::Append;
use protocol::messages::replication::Replicate;
use protocol::{DiskId, FileId, Incarnation, LeaseId};
use replication::{Action, Instant, Write};
use rpc::Responder;
use rustc_hash::FxHashMap;
use store::{Appended, Store};
use tokio::sync::Notify;

use crate::Config;
use crate::batch_lists::BatchLists;
use crate::credits::Credit;
use crate::links::Links;
use crate::server::Server;
use crate::summaries::Summaries;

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
pub(crate) struct BatchCall {
    pub responder: Responder<Replicate>,
    pub _credit: Credit<DiskId>,
}

pub(crate) struct Driver {
    pub disk: DiskId,
    pub store: Store,
    pub summaries: Summaries,
    pub batch_lists: BatchLists,
    shard: Mutex<Shard>,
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
            shard: Mutex::new(shard),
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

    /// S4: a write joins the store's queue before the shard is unlocked, so no fence falls between its check and that.
    fn queue_writes(&self, shard: &mut Shard) {
        while let Some(write) = shard.poll_write() {
            match write {
                Write::Append { handle, position, frames, digest } => {
                    self.summaries.handle_append(handle, position, &frames, &digest);
                    self.batch_lists.handle_append(handle, position, &frames, &digest);
                    self.store.append(handle, position, frames, digest)
                }
                Write::Close(handle) => {
                    self.store.close(handle);
                    if self.store.is_stalled() {
                        // Its batches hold memory that the server's other disks need, and may never be written.
                        self.store.cancel_waiting(handle.lease);
                    }
                }
            }
        }
    }

    pub async fn run(self: Arc<Self>, server: Arc<Server>) {
        let mut links = FxHashMap::default();
        let (mut actions, mut acks) = (Vec::new(), Vec::new());
        let (mut timer, mut armed_for) = (Fuse::terminated(), None);
        loop {
            let mut appended = Vec::new();
            tokio::select! {
                biased;
                () = &mut timer => armed_for = None,
                returned = self.store.appended() => appended = returned,
                () = self.has_work.notified() => {}
            }
            let timeout = {
                let (shard, now) = (&mut *self.shard.lock(), now());
                for Appended { handle, end, result } in &appended {
                    shard.handle_synced(
                        *handle,
                        *end,
                        result.clone().map_err(|error| error.to_string()),
                        now,
                    );
                }
                shard.handle_timeout(now);
                actions.extend(std::iter::from_fn(|| shard.poll_action(now)));
                acks.extend(std::iter::from_fn(|| shard.poll_ack()));
                self.queue_writes(shard);
                shard.poll_timeout()
            };
            self.store.submit();
            acks.drain(..).for_each(|(call, answer)| call.responder.reply(answer));
            actions.drain(..).for_each(|action| self.perform(action, &server, &mut links));
            for replica in appended.iter().filter_map(|it| server.leases.get(it.handle.lease).ok()) {
                replica.synced.notify_waiters();
            }
            if let Some(Instant(since_boot)) = timeout.filter(|_| timeout != armed_for) {
                timer = runtime::sleep_until(runtime::Instant { since_boot }).fuse();
                armed_for = timeout;
            }
            // The connections that were just given something to write may be waiting for this very thread.
            runtime::yield_now().await;
        }
    }

    fn perform(
        self: &Arc<Self>,
        action: Action<AppendCall>,
        server: &Arc<Server>,
        links: &mut FxHashMap<LeaseId, Links>,
    ) {
        fn of(links: &mut FxHashMap<LeaseId, Links>, lease: LeaseId) -> &mut Links {
            links.get_mut(&lease).expect("a lease's actions fall between its Connect and its Disconnect")
        }
        match action {
            Action::Connect(lease) => drop(links.insert(lease.id, Links::new(server, self, &lease))),
            Action::Disconnect(lease) => drop(links.remove(&lease)),
            Action::Answer(call, answer) => {
                if answer.is_ok() && call.records > 0 {
                    server.meter.lock().count(
                        call.file,
                        call.records,
                        call.payload_bytes,
                        now() - call.arrived,
                    );
                }
                call.responder.reply(answer);
            }
            Action::RefuseWaiting(lease) => server.append_credits.refuse_waiting(lease),
            Action::WakeReads(lease) => drop(server.leases.get(lease).map(|it| it.readable.notify_waiters())),
            Action::Replicate { request, frames, round, has_small_records, is_alone } => {
                let links = of(links, request.lease);
                if is_alone {
                    links.choose_lane(has_small_records);
                }
                links.replicate(&request, &frames, round);
            }
            Action::Confirm(request) => of(links, request.lease).confirm(&request),
            Action::CheckConnections { lease, is_waiting } => of(links, lease).check_connections(is_waiting),
            Action::Probe(probe) => of(links, probe.lease).probe(probe),
            Action::Close(close) => of(links, close.lease).close(close),
            Action::Release(release) => of(links, release.progress.lease).release(release),
            Action::ReportFailure { lease, suspect, cause } => {
                of(links, lease).report_failure(suspect, cause)
            }
            Action::Heartbeat => {
                runtime::cover("a primary reports a surge at once");
                server.heartbeat.send_now();
            }
            Action::Cover(name) => runtime::cover(name),
        }
    }
}
