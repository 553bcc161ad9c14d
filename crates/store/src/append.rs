//! The write path: a buffered write and an `fdatasync` of the replica's own file.
//!
//! Whatever queues for a replica during one sync goes in its next. A replica with nothing queued has no task and
//! no thread. The rest of the store sees only `append`, `close` and `drain`, and a replica's length rising.

use std::io;
use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::Handle;
use runtime::Instant;
use runtime::disk::Mode;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::store::Shared;
use crate::{StoreError, Tuning};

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
    /// One for each open replica. Locked before the table.
    queues: Mutex<FxHashMap<Handle, Queue>>,
    queue_ended: Notify,
    sync_slots: Semaphore,
}

#[derive(Default)]
struct Queue {
    /// Where the next append must start.
    end: u32,
    waiting: Option<Group>,
    /// A task is taking groups from this queue.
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
        match self.queue_for(&mut queues, handle, position) {
            Err(error) => drop(waiter.send(Err(error))),
            Ok(queue) => {
                queue.push(frames, waiter);
                if !mem::replace(&mut queue.flushing, true) {
                    drop(queues);
                    runtime::spawn(self.clone().flush(handle));
                }
            }
        }
        Syncing(outcome)
    }

    pub fn close(&self, handle: Handle) {
        let mut queues = self.write_path.queues.lock();
        if let Some(queue) = queues.get_mut(&handle) {
            queue.closed = true;
            if !queue.flushing {
                self.end_queue(&mut queues, handle);
            }
        }
    }

    /// Closes a replica, and waits until nothing more will be written to its file.
    pub async fn drain(&self, handle: Handle) {
        self.close(handle);
        loop {
            let ended = self.write_path.queue_ended.notified();
            if !self.write_path.queues.lock().contains_key(&handle) {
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

    fn end_queue(&self, queues: &mut FxHashMap<Handle, Queue>, handle: Handle) {
        queues.remove(&handle);
        self.table.lock().update(handle, |replica| replica.open = false);
        self.write_path.queue_ended.notify_waiters();
    }

    async fn flush(self: Arc<Self>, handle: Handle) {
        loop {
            let slot = self.write_path.sync_slots.acquire().await.expect("it is never closed");
            let mut group = self.take_group(handle);
            let mut outcome = self.write_and_sync(handle, group.position, mem::take(&mut group.frames)).await;
            drop(slot);
            if group.position == 0 && outcome.is_ok() {
                outcome = self.sync_directory().await;
            }
            if !self.settle(handle, group, outcome) {
                return;
            }
        }
    }

    fn take_group(&self, handle: Handle) -> Group {
        let mut queues = self.write_path.queues.lock();
        queues.get_mut(&handle).and_then(|queue| queue.waiting.take()).expect("a flush has a group waiting")
    }

    async fn write_and_sync(
        self: &Arc<Self>,
        handle: Handle,
        position: u32,
        frames: Vec<Bytes>,
    ) -> Result<(), StoreError> {
        self.check_writable()?;
        let shared = self.clone();
        let written: io::Result<()> = runtime::on_disk_thread(async move {
            let replica = shared.table.lock().get(handle).expect("an open replica stays");
            let mode = if position == 0 { Mode::Create } else { Mode::Update };
            let file = shared.file(handle, replica, mode).await?;
            file.write_at(position.into(), frames).await?;
            file.sync().await
        })
        .await;
        written.map_err(|error| self.write_failed(&error))
    }

    /// Tells a group's waiters how it went, and returns whether another group is waiting.
    fn settle(&self, handle: Handle, group: Group, outcome: Result<(), StoreError>) -> bool {
        let mut waiters = group.waiters;
        let mut queues = self.write_path.queues.lock();
        let queue = queues.get_mut(&handle).expect("a queue stays while it is flushing");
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
        let more = queue.waiting.is_some();
        queue.flushing = more;
        if queue.closed && !more {
            self.end_queue(&mut queues, handle);
        }
        drop(queues);
        let now = runtime::now();
        self.meter.lock().record(now, group.bytes.into(), now - group.first_queued);
        self.note_activity();
        for waiter in waiters {
            let _ = waiter.send(outcome.clone());
        }
        more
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
