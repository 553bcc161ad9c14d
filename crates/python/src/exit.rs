//! Flushing every appender when the process exits, and making it fail if records were lost without its knowledge.

use std::collections::HashMap;
use std::io::{self, Write};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use client::WriterId;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::process::{ProcessLocal, ProcessRuntime, lock};
use crate::writer::Writer;

/// How long an exit waits before it says why.
const NOTICE_DELAY: Duration = Duration::from_secs(3);

/// The writers whose appenders exist, or which have records outstanding or a failure that the program doesn't know of.
type Writers = Arc<Mutex<HashMap<WriterId, Arc<Writer>>>>;

static WRITERS: Mutex<Option<ProcessLocal<Writers>>> = Mutex::new(None);
static IS_FLUSH_SKIPPED: AtomicBool = AtomicBool::new(false);

fn own_writers() -> Option<(ProcessRuntime, Writers)> {
    lock(&WRITERS).as_ref().and_then(|writers| Some((writers.runtime, writers.get()?.clone())))
}

/// Has a new writer flushed at exit.
pub fn watch(py: Python<'_>, writer: &Arc<Writer>) -> PyResult<()> {
    if own_writers().is_none() {
        py.import("tallyfs._exit")?.call_method0("watch_worker")?;
    }
    let writers = own_writers().map_or_else(Writers::default, |(_, writers)| writers);
    lock(&writers).insert(writer.appender.writer(), writer.clone());
    *lock(&WRITERS) = Some(ProcessLocal::new(writer.runtime, writers));
    Ok(())
}

/// Lets go of a writer that will get no more records, once the exit has nothing to wait for or to say.
pub fn forget_when_settled(writer: Arc<Writer>) {
    let Some((runtime, writers)) = own_writers() else { return };
    runtime.spawn(async move {
        // In `fs.appender(path).append(record)` the appender is dropped while the record may yet be withdrawn.
        writer.await_nothing_held().await;
        if writer.unreported_failure().await.is_none() {
            lock(&writers).remove(&writer.appender.writer());
        }
    });
}

/// Whether all is well. It prints each failure that the program doesn't know of.
async fn flush(writers: Writers) -> bool {
    let writers = Vec::from_iter(lock(&writers).values().cloned());
    let mut is_well = true;
    for writer in &writers {
        writer.release_all();
        let mut flushing = pin!(writer.unreported_failure());
        let failure = match tokio::time::timeout(NOTICE_DELAY, &mut flushing).await {
            Ok(failure) => failure,
            Err(_) => {
                _ = writeln!(io::stderr(), "tallyfs: waiting for records to {} before exiting", writer.path);
                flushing.await
            }
        };
        if let Some(failure) = failure {
            _ = writeln!(io::stderr(), "tallyfs: not every record to {} was saved: {failure}", writer.path);
            is_well = false;
        }
    }
    is_well
}

/// For a worker of `multiprocessing`, which exits without shutting Python down.
#[pyfunction]
pub fn flush_all(py: Python<'_>) -> PyResult<bool> {
    own_writers().map_or(Ok(true), |(runtime, writers)| runtime.wait(py, flush(writers)))
}

#[pyfunction]
pub fn skip_flush_at_exit() {
    IS_FLUSH_SKIPPED.store(true, SeqCst);
}

/// The flush comes after Python has shut down. One of `atexit`'s functions would miss what later ones append, and couldn't
/// set the exit status without skipping them.
#[allow(unsafe_code)]
pub fn register(_: Python<'_>) -> PyResult<()> {
    extern "C" fn flush_at_exit() {
        if !IS_FLUSH_SKIPPED.load(SeqCst)
            && let Some((runtime, writers)) = own_writers()
            && !runtime.wait_without_python(flush(writers))
        {
            std::process::exit(1);
        }
    }
    // SAFETY: this thread holds the GIL, and the function makes no call to Python.
    match unsafe { pyo3::ffi::Py_AtExit(Some(flush_at_exit)) } {
        0 => Ok(()),
        _ => Err(PyRuntimeError::new_err(
            "Python has no room for another exit function; import tallyfs earlier",
        )),
    }
}
