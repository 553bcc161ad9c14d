//! Spawning tasks, and cancelling them.

use std::future::poll_fn;
use std::mem;
use std::panic::{self, AssertUnwindSafe};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::host;

/// Runs `task` until it ends by itself.
pub fn spawn(task: impl Future<Output = ()> + Send + 'static) {
    host::with(|host| host.spawn(Box::pin(task)));
}

/// Runs `work`, and `on_panic` before a panic in it goes on. A program that links the client may outlive a panic, and
/// whoever is waiting on a background task has to hear of it.
pub async fn with_panic_handler<T>(work: impl Future<Output = T>, on_panic: impl FnOnce()) -> T {
    AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(|cause| {
        on_panic();
        panic::resume_unwind(cause)
    })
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

/// Work running in the background. Awaiting this gives its result, or panics if it did. Dropping this cancels it.
#[must_use = "dropping a task cancels it"]
pub struct Task<T = ()> {
    /// `None` if the work panicked.
    result: oneshot::Receiver<Option<T>>,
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
                done = AssertUnwindSafe(work).catch_unwind() => match done {
                    Ok(done) => drop(owner.send(Some(done))),
                    Err(cause) => {
                        drop(owner.send(None));
                        panic::resume_unwind(cause)
                    }
                },
            }
        };
        (Self { result }, Box::pin(body))
    }
}

impl Task {
    /// Whether the work has neither ended nor vanished with its tokio runtime. Once this is false, don't await the task.
    pub fn is_running(&mut self) -> bool {
        self.result.try_recv() == Err(oneshot::error::TryRecvError::Empty)
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        if self.result.is_terminated() {
            return Poll::Pending;
        }
        match ready!(Pin::new(&mut self.result).poll(context)) {
            Ok(done) => Poll::Ready(done.expect("a background task panicked")),
            // Work vanishes without a result only with its process or its tokio runtime. An owner that may outlive
            // that runtime has to notice for itself.
            Err(_) => Poll::Pending,
        }
    }
}
