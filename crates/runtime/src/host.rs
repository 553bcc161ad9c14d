//! The interface between Tallyfs and whatever it runs on: Linux, or the simulator.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use futures::future::BoxFuture;

use crate::clock::Clock;
use crate::disk::Disk;
use crate::linux::Linux;
use crate::net::Net;

/// All that one process can do to the world, or learn from it.
pub trait Host: Clock + Net + Disk {
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// Like `spawn`, for a task that is allowed to block its thread.
    fn spawn_on_disk_thread(&self, task: BoxFuture<'static, ()>);

    /// Has `waker` woken once the tasks that are ready now have had a turn.
    fn wake_later(&self, waker: &Waker) {
        waker.wake_by_ref();
    }

    fn worker_count(&self) -> usize {
        1
    }

    fn executor_id(&self) -> Option<ExecutorId> {
        None
    }

    fn random(&self) -> u64;

    fn cover(&self, name: &'static str);
}

thread_local! {
    static ENTERED: RefCell<Option<Rc<dyn Host>>> = const { RefCell::new(None) };
}

pub(crate) fn with<T>(ask: impl FnOnce(&dyn Host) -> T) -> T {
    match ENTERED.with_borrow(Clone::clone) {
        Some(host) => ask(&*host),
        None => ask(&Linux),
    }
}

/// Makes `host` this thread's host, until the guard is dropped.
pub fn enter(host: Rc<dyn Host>) -> Entered {
    Entered { previous: ENTERED.replace(Some(host)) }
}

#[must_use]
pub struct Entered {
    previous: Option<Rc<dyn Host>>,
}

impl Drop for Entered {
    fn drop(&mut self) {
        ENTERED.set(self.previous.take());
    }
}

/// How many threads run this process's tasks, not counting disk threads.
pub fn worker_count() -> usize {
    with(|host| host.worker_count())
}

/// Tells one tokio runtime from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutorId(pub(crate) tokio::runtime::Id);

/// The tokio runtime that the caller is on, if any. The tasks and timers that it starts end with that runtime.
pub fn executor_id() -> Option<ExecutorId> {
    with(|host| host.executor_id())
}

/// A random number, which is unpredictable on a real machine, even across a `fork`.
pub fn random() -> u64 {
    with(|host| host.random())
}

/// A number in `0..bound`, or 0 if that is empty.
pub fn random_below(bound: u64) -> u64 {
    ((u128::from(random()) * u128::from(bound)) >> 64) as u64
}

/// Three to five quarters of `mean`, so that nodes which start together drift apart.
pub fn jitter(mean: Duration) -> Duration {
    mean * 3 / 4 + Duration::from_nanos(random_below(mean.as_nanos() as u64 / 2))
}

/// A coverage mark on a rare branch, so that the simulator can show that it ran.
pub fn cover(name: &'static str) {
    with(|host| host.cover(name));
}
