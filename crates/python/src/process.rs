//! Running the client inside a Python process, which may fork or be interrupted at any moment.
//!
//! The client runs on one background thread, and on Python's threads only while they hold the GIL. A fork is made
//! with the GIL, so at that moment at most one thread is in the client, and none is queued on a lock. The child
//! starts a thread of its own, and never touches or drops what it inherited.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use pyo3::exceptions::{PyRuntimeError, PyTimeoutError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, EnterGuard, Runtime};

/// How long a wait goes without looking for Ctrl-C.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

const FORKED: &str = "this belongs to the process before the fork; make another";

thread_local!(static WAKER: Waker = Arc::new(Unpark(thread::current())).into());

/// The tokio runtime that the client runs on in one process. It lasts until the process ends.
#[derive(Clone, Copy)]
pub struct ProcessRuntime {
    pid: u32,
    tokio: &'static Runtime,
}

impl ProcessRuntime {
    pub fn current(_: Python<'_>) -> PyResult<Self> {
        static CURRENT: Mutex<Option<ProcessRuntime>> = Mutex::new(None);
        let mut runtime = lock(&CURRENT);
        if let Some(runtime) = runtime.filter(Self::is_current) {
            return Ok(runtime);
        }
        let tokio =
            Builder::new_multi_thread().worker_threads(1).thread_name("tallyfs").enable_all().build()?;
        Ok(*runtime.insert(Self { pid: process_id(), tokio: Box::leak(Box::new(tokio)) }))
    }

    fn is_current(&self) -> bool {
        self.pid == process_id()
    }

    pub fn spawn(self, task: impl Future<Output = ()> + Send + 'static) {
        self.tokio.spawn(task);
    }

    /// Lets this thread call the client until the guard is dropped.
    pub fn enter(self) -> EnterGuard<'static> {
        self.tokio.enter()
    }

    /// Waits once Python has shut down. Ctrl-C then ends the process.
    pub fn wait_without_python<T>(self, work: impl Future<Output = T>) -> T {
        self.tokio.block_on(work)
    }

    pub fn wait<T>(self, py: Python<'_>, work: impl Future<Output = T>) -> PyResult<T> {
        let mut work = pin!(work);
        self.poll_until(py, None, |context| work.as_mut().poll(context))
    }

    /// Calls `poll` until it is ready or `timeout` passes, and sleeps without the GIL in between. Signals are handled
    /// before a poll, never after, so that Ctrl-C can't throw away a result.
    pub fn poll_until<T>(
        self,
        py: Python<'_>,
        timeout: Option<Duration>,
        mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>,
    ) -> PyResult<T> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            py.check_signals()?;
            if !self.is_current() {
                return Err(PyRuntimeError::new_err(FORKED));
            }
            let entered = self.tokio.enter();
            if let Poll::Ready(done) = WAKER.with(|waker| poll(&mut Context::from_waker(waker))) {
                return Ok(done);
            }
            drop(entered);
            let left = deadline.map_or(Duration::MAX, |deadline| deadline.duration_since(Instant::now()));
            if left.is_zero() {
                return Err(PyTimeoutError::new_err("there is no outcome yet"));
            }
            py.detach(|| thread::park_timeout(left.min(SIGNAL_INTERVAL)));
        }
    }
}

static PROCESS_ID: AtomicU32 = AtomicU32::new(0);

/// This process's id. It is needed several times for each record, so it takes no system call.
pub fn process_id() -> u32 {
    PROCESS_ID.load(SeqCst)
}

/// Keeps [`process_id`] true from now on, in forked children too.
#[allow(unsafe_code)]
pub fn track_process_id() -> io::Result<()> {
    extern "C" fn update() {
        PROCESS_ID.store(std::process::id(), SeqCst);
    }
    update();
    // SAFETY: `update` is async-signal-safe, and Python never unloads an extension.
    match unsafe { libc::pthread_atfork(None, None, Some(update)) } {
        0 => Ok(()),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

/// Whether Python knows this thread, which may then be holding the GIL, or be the one that handles Ctrl-C.
#[allow(unsafe_code)]
pub fn is_python_thread() -> bool {
    // SAFETY: this reads a thread-local, which needs no GIL, and gives null once Python has shut down.
    !unsafe { pyo3::ffi::PyGILState_GetThisThreadState() }.is_null()
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// A value that only the process that made it may use. A child's copy may be halfway through a change, and shares
/// its sockets with the parent.
pub struct ProcessLocal<T> {
    pub runtime: ProcessRuntime,
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub fn new(runtime: ProcessRuntime, value: T) -> Self {
        Self { runtime, value: Some(value) }
    }

    /// The value, or `None` in a forked child.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.runtime.is_current())
    }

    /// Waits as [`ProcessRuntime::poll_until`] does.
    pub fn poll_until<R>(
        &self,
        py: Python<'_>,
        timeout: Option<Duration>,
        mut poll: impl FnMut(&T, &mut Context<'_>) -> Poll<R>,
    ) -> PyResult<R> {
        let value = self.value.as_ref().expect("it is there until dropped");
        self.runtime.poll_until(py, timeout, |context| poll(value, context))
    }

    /// Waits on a thread that Python doesn't know. A fork may come at any moment of that, so `poll` may use only what a
    /// child never touches, such as a channel, and not the client.
    pub fn poll_without_python<R>(
        &self,
        is_exiting: &AtomicBool,
        mut poll: impl FnMut(&T, &mut Context<'_>) -> Poll<R>,
    ) -> Result<R, &'static str> {
        let value = self.get().ok_or(FORKED)?;
        while !is_exiting.load(SeqCst) {
            match WAKER.with(|waker| poll(value, &mut Context::from_waker(waker))) {
                Poll::Ready(done) => return Ok(done),
                Poll::Pending => thread::park_timeout(SIGNAL_INTERVAL),
            }
        }
        Err("Python is shutting down")
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.runtime.is_current() {
            let _entered = self.runtime.tokio.enter();
            self.value = None;
        } else {
            std::mem::forget(self.value.take());
        }
    }
}

/// Locks a mutex that is only ever held along with the GIL, or is in a [`ProcessLocal`]. So a forked child never finds
/// one taken.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
