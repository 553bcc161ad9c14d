//! The write path: the two ways that an append becomes durable.
//!
//! [`backlog`] decides what goes to the disk next, and which way, as fast as the [`window`] lets it. This file has the
//! disk threads that carry that out. The rest of the store sees only `append`, `close` and `drain`, and a replica's
//! length rising.

mod backlog;
#[cfg(test)]
mod tests;
mod window;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::{io, mem};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use protocol::Handle;
use runtime::Task;
use runtime::disk::{File, Mode};
use tokio::sync::{Notify, mpsc, oneshot};

use self::backlog::{Append, Backlog};
use crate::store::Shared;
use crate::{Config, StoreError};

type Outcome = Result<(), StoreError>;
type Waiter = Box<dyn FnOnce(Outcome) + Send>;
type Group = backlog::Group<Waiter>;

/// An append on its way to the disk. It gets there whether or not this is awaited.
pub struct Syncing(pub(crate) oneshot::Receiver<Outcome>);

impl Future for Syncing {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = ready!(Pin::new(&mut self.0).poll(context));
        Poll::Ready(outcome.unwrap_or_else(|_| Err(StoreError::Failed("the server is stopping".to_owned()))))
    }
}

pub(crate) struct WritePath {
    /// Locked before the table.
    state: Mutex<State>,
    replica_ended: Notify,
    /// Calls the journal's thread, which holds the store only while it works, and so ends with it.
    journal_calls: mpsc::Sender<Arc<Shared>>,
}

struct State {
    backlog: Backlog<Waiter>,
    /// The journal's thread has been called, and has yet to run out of work.
    is_journaling: bool,
    /// A thread is on its way to sync a group alone. If there is more to do, it calls the next.
    has_called_syncer: bool,
}

impl WritePath {
    pub fn new(config: &Config) -> Self {
        let state = State { backlog: Backlog::new(config), is_journaling: false, has_called_syncer: false };
        let (journal_calls, mut calls) = mpsc::channel::<Arc<Shared>>(1);
        // The journal has a thread of its own. Each of the pool's threads would come with cold caches, and grow a heap
        // of bundles of its own.
        runtime::spawn_on_disk_thread(async move {
            while let Some(shared) = calls.recv().await {
                shared.sync_together().await;
            }
        });
        Self { state: Mutex::new(state), replica_ended: Notify::new(), journal_calls }
    }
}

impl Shared {
    pub fn append(self: &Arc<Self>, handle: Handle, position: u32, frames: Vec<Bytes>, waiter: Waiter) {
        let now = runtime::now();
        let mut state = self.write_path.state.lock();
        if position == 0 && !state.backlog.is_open(handle) && self.begin_replica(handle) {
            state.backlog.open(handle, now);
        }
        match state.backlog.push(handle, position, Append { frames, queued: now, waiter }) {
            // The disk's threads may all be stuck, so the append is failed here.
            Ok(()) if self.watchdog.is_hung() => {
                drop(state);
                self.fail_waiting_appends(&self.hang_error(), |_| true);
            }
            Ok(()) => self.dispatch(state),
            Err((error, waiter)) => runtime::spawn(async { waiter(Err(error)) }),
        }
    }

    pub fn close(&self, handle: Handle) {
        let mut state = self.write_path.state.lock();
        if state.backlog.close(handle) {
            self.end_replica(handle);
        }
    }

    /// Fails the appends to some replicas that have yet to reach the disk.
    pub fn fail_waiting_appends(&self, error: &StoreError, chooses: impl Fn(Handle) -> bool) {
        let mut state = self.write_path.state.lock();
        let (waiters, ended) = state.backlog.fail_waiting(error, chooses);
        ended.into_iter().for_each(|handle| self.end_replica(handle));
        if !waiters.is_empty() {
            let outcome = Err(error.clone());
            runtime::spawn(async move { notify_waiters(waiters, outcome) });
        }
    }

    /// Closes a replica, and waits until nothing more will be written to its file.
    pub async fn drain(&self, handle: Handle) {
        self.close(handle);
        loop {
            let ended = self.write_path.replica_ended.notified();
            if !self.write_path.state.lock().backlog.is_open(handle) {
                return;
            }
            ended.await;
        }
    }

    /// Enters a new replica in the table, unless anything is left of an earlier one.
    fn begin_replica(&self, handle: Handle) -> bool {
        if let Some(_guard) = self.chunk_locks.try_lock(handle)
            && !self.journal.mentions(handle)
            && let mut table = self.table.lock()
            && table.get(handle).is_none()
        {
            table.insert(handle, handle.lease.version, 0).open = true;
            return true;
        }
        false
    }

    fn end_replica(&self, handle: Handle) {
        self.table.lock().update(handle, |replica| replica.open = false);
        self.write_path.replica_ended.notify_waiters();
    }

    /// Calls a thread for each line that could move now. Its groups go on growing until the thread is there.
    fn dispatch(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let State { backlog, is_journaling, has_called_syncer } = &mut *state;
        let together = backlog.has_work_for_journal() && !mem::replace(is_journaling, true);
        let alone = backlog.has_work_alone(runtime::now()) && !mem::replace(has_called_syncer, true);
        drop(state);
        if together {
            // Only one call is ever out, so this fails only if the process is going down.
            let _ = self.write_path.journal_calls.try_send(self.clone());
        }
        if alone {
            runtime::spawn_on_disk_thread(self.clone().sync_alone());
        }
    }

    /// Syncs groups in their replicas' own files, for as long as any is waiting and the window has room.
    async fn sync_alone(self: Arc<Self>) {
        let mut next = {
            let mut state = self.write_path.state.lock();
            state.has_called_syncer = false;
            self.next_alone(state)
        };
        while let Some(mut group) = next {
            let writing = self.write_and_sync(group.handle, group.position, group.take_frames());
            let outcome = self.timed(group.bytes, writing).await;
            let mut state = self.write_path.state.lock();
            let waiters = self.complete(&mut state, group, &outcome);
            next = self.next_alone(state);
            notify_waiters(waiters, outcome);
        }
    }

    fn next_alone(self: &Arc<Self>, mut state: MutexGuard<'_, State>) -> Option<Group> {
        let group = state.backlog.next_alone(runtime::now());
        self.dispatch(state);
        group
    }

    async fn write_and_sync(self: &Arc<Self>, handle: Handle, position: u32, frames: Vec<Bytes>) -> Outcome {
        self.check_writable()?;
        let failed = |error| self.write_failed(&error);
        if let Some(borrower) = self.journal.borrower(handle) {
            return borrower.write_and_sync(position, frames).await.map_err(failed);
        }
        let mode = if position == 0 { Mode::Create } else { Mode::Update };
        let file = self.open_replica(handle, mode).await.map_err(failed)?;
        let shared = self.clone();
        let naming = (position == 0).then(|| Task::spawn(async move { shared.sync_directory().await }));
        let writing = async {
            file.write_at(position.into(), frames).await?;
            file.sync().await
        };
        let written = writing.await.map_err(failed);
        match naming {
            Some(naming) => written.and(naming.await),
            None => written,
        }
    }

    pub async fn open_replica(&self, handle: Handle, mode: Mode) -> io::Result<Arc<dyn File>> {
        let replica = self.table.lock().get(handle).expect("an open replica stays");
        self.file(handle, replica, mode).await
    }

    /// Writes bundles of the journal, for as long as any group is waiting for one.
    async fn sync_together(self: Arc<Self>) {
        while let Some(groups) = self.next_bundle() {
            let bytes = groups.iter().map(|group| group.bytes).sum();
            self.timed(bytes, self.write_bundle(groups, bytes)).await;
        }
    }

    /// Runs a write and its sync where the watchdog and the capacity estimator see them.
    async fn timed<T>(&self, bytes: usize, writing: impl Future<Output = T>) -> T {
        let began = self.capacity.lock().handle_sync_begun(runtime::now());
        let outcome = self.watchdog.write(writing).await;
        let synced_bytes = self.check_writable().map_or(0, |()| bytes as u64);
        self.capacity.lock().handle_sync_ended(began, synced_bytes, runtime::now());
        outcome
    }

    async fn write_bundle(self: &Arc<Self>, groups: Vec<Group>, bytes: usize) {
        let writable = self.check_writable().is_ok() && !groups.is_empty();
        let mut writer = if writable { self.begin_bundle(groups.len(), bytes).await } else { None };
        let mut written = Vec::with_capacity(groups.len());
        for mut group in groups {
            let Some(writer) = writer.as_mut().filter(|writer| writer.has_room_for(group.handle)) else {
                let mut state = self.write_path.state.lock();
                state.backlog.turn_away(group);
                self.dispatch(state);
                continue;
            };
            match writer.append(group.handle, group.position, group.take_frames()).await {
                Ok(()) => written.push(group),
                Err(error) => self.complete_all(vec![group], Err(self.write_failed(&error))),
            }
        }
        if let Some(writer) = writer {
            self.complete_all(written, writer.sync().await);
        }
    }

    fn next_bundle(self: &Arc<Self>) -> Option<Vec<Group>> {
        let mut state = self.write_path.state.lock();
        state.is_journaling = state.backlog.has_work_for_journal();
        let groups = state.is_journaling.then(|| state.backlog.next_bundle());
        self.dispatch(state);
        groups
    }

    fn complete_all(self: &Arc<Self>, groups: Vec<Group>, outcome: Outcome) {
        let mut state = self.write_path.state.lock();
        let waiters =
            groups.into_iter().flat_map(|group| self.complete(&mut state, group, &outcome)).collect();
        self.dispatch(state);
        notify_waiters(waiters, outcome);
    }

    fn complete(&self, state: &mut State, group: Group, outcome: &Outcome) -> Vec<Waiter> {
        let (handle, now) = (group.handle, runtime::now());
        if outcome.is_ok() {
            self.table.lock().update(handle, |replica| replica.length = group.end());
        }
        self.meter.lock().record(now, group.bytes as u64, now - group.first_queued());
        self.note_activity();
        let completed = state.backlog.complete(group, outcome, now);
        if completed.has_ended {
            self.end_replica(handle);
        }
        completed.waiters
    }
}

/// A lone waiter is told on the spot. Many are left to a task, so that the disk needn't wait for what they do next.
fn notify_waiters(waiters: Vec<Waiter>, outcome: Outcome) {
    let is_lone = waiters.len() == 1;
    let notify_all = move || waiters.into_iter().for_each(|waiter| waiter(outcome.clone()));
    if is_lone { notify_all() } else { runtime::spawn(async { notify_all() }) }
}
