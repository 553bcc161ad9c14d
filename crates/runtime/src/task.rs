//! Spawning tasks, and cancelling them.

use std::future::poll_fn;
use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::host;

/// Runs `task` until it ends by itself.
pub fn spawn(task: impl Future<Output = ()> + Send + 'static) {
    host::with(|host| host.spawn(Box::pin(task)));
}

/// Runs `task` until it ends by itself, [on a disk thread](on_disk_thread).
pub fn spawn_on_disk_thread(task: impl Future<Output = ()> + Send + 'static) {
    host::with(|host| host.spawn_on_disk_thread(Box::pin(task)));
}

/// Runs `work` on a thread of its own, where disk calls block in place.
///
/// A disk call is correct anywhere, but elsewhere each one costs a trip to another thread and back.
pub fn on_disk_thread<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Task<T> {
    let (task, body) = Task::around(work);
    host::with(|host| host.spawn_on_disk_thread(body));
    task
}

/// Lets the tasks that are ready run first. With none, it costs no trip to another thread.
pub async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        host::with(|host| host.wake_later(context.waker()));
        Poll::Pending
    })
    .await
}

/// Work running in the background. Awaiting this gives its result, and dropping this cancels it.
#[must_use = "dropping a task cancels it"]
pub struct Task<T = ()> {
    result: oneshot::Receiver<T>,
}

impl<T: Send + 'static> Task<T> {
    pub fn spawn(work: impl Future<Output = T> + Send + 'static) -> Self {
        let (task, body) = Self::around(work);
        host::with(|host| host.spawn(body));
        task
    }

    fn around(work: impl Future<Output = T> + Send + 'static) -> (Self, BoxFuture<'static, ()>) {
        let (mut owner, result) = oneshot::channel();
        let body = async move {
            tokio::select! {
                biased;
                () = owner.closed() => {}
                done = work => drop(owner.send(done)),
            }
        };
        (Self { result }, Box::pin(body))
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        // Work vanishes without a result only when its process is going down, and the waiter with it.
        ready!(Pin::new(&mut self.result).poll(context)).map_or(Poll::Pending, Poll::Ready)
    }
}
