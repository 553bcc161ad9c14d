//! The write path: each replica's queue of appends, and the two ways that they become durable.
//!
//! Whatever queues for a replica during one sync goes in its next, as a group. A large group is worth a sync of the
//! replica's own file, and is written once. A small one isn't, and shares a sync of the journal with those of other
//! replicas. The busier the disk, the longer a sync takes and the larger the groups grow, so the less is written twice.
//!
//! The rest of the store sees only `append`, `close` and `drain`, and a replica's length rising.

use std::collections::VecDeque;
use std::io;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use protocol::Handle;
use runtime::Instant;
use runtime::disk::{File, Mode};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::store::Shared;
use crate::{StoreError, Tuning};

const MAX_TURN_BYTES: u32 = 4 << 20;

type Waiter = oneshot::Sender<Result<(), StoreError>>;

/// An append on its way to the disk. It gets there whether or not this is awaited.
pub struct Syncing(oneshot::Receiver<Result<(), StoreError>>);

impl Future for Syncing {
    type Output = Result<(), StoreError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = ready!(Pin::new(&mut self.0).poll(context));
        Poll::Ready(outcome.unwrap_or_else(|_| Err(StoreError::Failed("the server is stopping".to_owned()))))
    }
}

pub(crate) struct WritePath {
    /// Locked before the table.
    queues: Mutex<Queues>,
    queue_ended: Notify,
    sync_slots: Semaphore,
}

#[derive(Default)]
struct Queues {
    open: FxHashMap<Handle, Queue>,
    /// The replicas whose groups are waiting for the journal's next turn.
    for_journal: VecDeque<Handle>,
    /// A task is taking those turns.
    journaling: bool,
}

#[derive(Default)]
struct Queue {
    /// Where the next append must start.
    end: u32,
    waiting: Option<Group>,
    /// One of its groups has been dispatched, and hasn't been settled.
    flushing: bool,
    closed: bool,
    failure: Option<StoreError>,
}

/// Appends that share one sync.
struct Group {
    position: u32,
    bytes: u32,
    frames: Vec<Bytes>,
    waiters: Vec<Waiter>,
    first_queued: Instant,
}

impl WritePath {
    pub fn new(tuning: &Tuning) -> Self {
        let sync_slots = Semaphore::new(tuning.concurrent_syncs);
        Self { queues: Mutex::default(), queue_ended: Notify::new(), sync_slots }
    }
}

impl Shared {
    pub fn append(self: &Arc<Self>, handle: Handle, position: u32, frames: Vec<Bytes>) -> Syncing {
        let (waiter, outcome) = oneshot::channel();
        let mut queues = self.write_path.queues.lock();
        match self.queue_for(&mut queues.open, handle, position) {
            Err(error) => drop(waiter.send(Err(error))),
            Ok(queue) => {
                queue.push(frames, waiter);
                if !mem::replace(&mut queue.flushing, true) {
                    self.dispatch(queues, handle);
                }
            }
        }
        Syncing(outcome)
    }

    pub fn close(&self, handle: Handle) {
        let mut queues = self.write_path.queues.lock();
        if let Some(queue) = queues.open.get_mut(&handle) {
            queue.closed = true;
            if !queue.flushing {
                self.end_queue(queues, handle);
            }
        }
    }

    /// Closes a replica, and waits until nothing more will be written to its file.
    pub async fn drain(&self, handle: Handle) {
        self.close(handle);
        loop {
            let ended = self.write_path.queue_ended.notified();
            if !self.write_path.queues.lock().open.contains_key(&handle) {
                return;
            }
            ended.await;
        }
    }

    fn queue_for<'a>(
        &self,
        queues: &'a mut FxHashMap<Handle, Queue>,
        handle: Handle,
        position: u32,
    ) -> Result<&'a mut Queue, StoreError> {
        let not_appendable = StoreError::NotAppendable { handle, position };
        if position == 0
            && !queues.contains_key(&handle)
            && let Some(_claim) = self.claims.try_claim(handle)
            && !self.journal.mentions(handle)
            && let mut table = self.table.lock()
            && table.get(handle).is_none()
        {
            table.insert(handle, handle.lease.version, 0).open = true;
            queues.insert(handle, Queue::default());
        }
        match queues.get_mut(&handle) {
            Some(Queue { failure: Some(failure), .. }) => Err(failure.clone()),
            Some(queue) if !queue.closed && queue.end == position => Ok(queue),
            _ => Err(not_appendable),
        }
    }

    fn end_queue(&self, mut queues: MutexGuard<'_, Queues>, handle: Handle) {
        queues.open.remove(&handle);
        self.table.lock().update(handle, |replica| replica.open = false);
        self.write_path.queue_ended.notify_waiters();
    }

    /// Sees to it that the group waiting for a replica is taken up.
    fn dispatch(self: &Arc<Self>, mut queues: MutexGuard<'_, Queues>, handle: Handle) {
        if !self.suits_journal(queues.waiting(handle)) {
            drop(queues);
            return runtime::spawn(self.clone().flush_alone(handle, None));
        }
        queues.for_journal.push_back(handle);
        if !mem::replace(&mut queues.journaling, true) {
            drop(queues);
            runtime::spawn_on_disk_thread(self.clone().flush_together());
        }
    }

    /// A replay creates no file, so a replica's first group never does.
    fn suits_journal(&self, group: &Group) -> bool {
        group.position > 0 && (group.bytes as usize) < self.tuning.journal_below_bytes
    }

    /// Writes one group, and syncs its replica's file. A group that isn't taken yet grows while it waits for a slot.
    async fn flush_alone(self: Arc<Self>, handle: Handle, taken: Option<Group>) {
        let slot = self.write_path.sync_slots.acquire().await.expect("it is never closed");
        let mut group = taken.unwrap_or_else(|| self.write_path.queues.lock().take(handle));
        let outcome = self.write_and_sync(handle, group.position, mem::take(&mut group.frames)).await;
        drop(slot);
        self.settle(handle, group, outcome);
    }

    async fn write_and_sync(
        self: &Arc<Self>,
        handle: Handle,
        position: u32,
        frames: Vec<Bytes>,
    ) -> Result<(), StoreError> {
        self.check_writable()?;
        let failed = |error| self.write_failed(&error);
        if let Some(borrower) = self.journal.borrower(handle) {
            let writing = async move { borrower.write_and_sync(position, frames).await };
            return runtime::on_disk_thread(writing).await.map_err(failed);
        }
        let mode = if position == 0 { Mode::Create } else { Mode::Update };
        let file = self.open_replica(handle, mode).await.map_err(failed)?;
        let writing = runtime::on_disk_thread(async move {
            file.write_at(position.into(), frames).await?;
            file.sync().await
        });
        let named = if position == 0 { self.sync_directory().await } else { Ok(()) };
        writing.await.map_err(failed).and(named)
    }

    pub async fn open_replica(&self, handle: Handle, mode: Mode) -> io::Result<Arc<dyn File>> {
        let replica = self.table.lock().get(handle).expect("an open replica stays");
        self.file(handle, replica, mode).await
    }

    /// Takes turns at the journal, for as long as any group is waiting for one.
    async fn flush_together(self: Arc<Self>) {
        while let Some(groups) = self.take_small_groups() {
            let bytes = groups.iter().map(|(_, group)| group.bytes as usize).sum();
            let writable = self.check_writable().is_ok() && !groups.is_empty();
            let mut turn = if writable { self.take_turn(groups.len(), bytes).await } else { None };
            let mut written = Vec::with_capacity(groups.len());
            for (handle, mut group) in groups {
                match turn.as_mut().filter(|turn| turn.has_room_for(handle)) {
                    None => runtime::spawn(self.clone().flush_alone(handle, Some(group))),
                    Some(turn) => {
                        match turn.append(handle, group.position, mem::take(&mut group.frames)).await {
                            Ok(()) => written.push((handle, group)),
                            Err(error) => self.settle(handle, group, Err(self.write_failed(&error))),
                        }
                    }
                }
            }
            if let Some(turn) = turn {
                let outcome = turn.sync().await;
                written.into_iter().for_each(|(handle, group)| self.settle(handle, group, outcome.clone()));
            }
        }
    }

    fn take_small_groups(self: &Arc<Self>) -> Option<Vec<(Handle, Group)>> {
        let mut queues = self.write_path.queues.lock();
        queues.journaling = !queues.for_journal.is_empty();
        let (mut groups, mut bytes) = (Vec::new(), 0);
        while bytes < MAX_TURN_BYTES
            && let Some(handle) = queues.for_journal.pop_front()
        {
            if self.suits_journal(queues.waiting(handle)) {
                let group = queues.take(handle);
                bytes += group.bytes;
                groups.push((handle, group));
            } else {
                runtime::spawn(self.clone().flush_alone(handle, None));
            }
        }
        queues.journaling.then_some(groups)
    }

    /// Tells a group's waiters how it went, and dispatches the next if there is one.
    fn settle(self: &Arc<Self>, handle: Handle, group: Group, outcome: Result<(), StoreError>) {
        let mut waiters = group.waiters;
        let mut queues = self.write_path.queues.lock();
        let queue = queues.open.get_mut(&handle).expect("a queue stays while it is flushing");
        match &outcome {
            Ok(()) => {
                self.table.lock().update(handle, |replica| replica.length = group.position + group.bytes)
            }
            Err(error) => {
                // A later sync could succeed, and leave a hole where this group was (S6).
                runtime::probe("an append failed at the disk");
                queue.failure = Some(error.clone());
                waiters.extend(queue.waiting.take().into_iter().flat_map(|later| later.waiters));
            }
        }
        queue.flushing = queue.waiting.is_some();
        if queue.flushing {
            self.dispatch(queues, handle);
        } else if queue.closed {
            self.end_queue(queues, handle);
        } else {
            drop(queues);
        }
        for waiter in waiters {
            let _ = waiter.send(outcome.clone());
        }
        let now = runtime::now();
        self.meter.lock().record(now, group.bytes.into(), now - group.first_queued);
        self.note_activity();
    }
}

impl Queues {
    fn waiting(&self, handle: Handle) -> &Group {
        self.open[&handle].waiting.as_ref().expect("a dispatched replica has a group waiting")
    }

    fn take(&mut self, handle: Handle) -> Group {
        let waiting = self.open.get_mut(&handle).and_then(|queue| queue.waiting.take());
        waiting.expect("a dispatched replica has a group waiting")
    }
}

impl Queue {
    fn push(&mut self, frames: Vec<Bytes>, waiter: Waiter) {
        let bytes = u32::try_from(frames.iter().map(Bytes::len).sum::<usize>()).expect("it fits in a chunk");
        let group = self.waiting.get_or_insert_with(|| Group {
            position: self.end,
            bytes: 0,
            frames: Vec::new(),
            waiters: Vec::new(),
            first_queued: runtime::now(),
        });
        group.bytes += bytes;
        group.frames.extend(frames);
        group.waiters.push(waiter);
        self.end += bytes;
    }
}
