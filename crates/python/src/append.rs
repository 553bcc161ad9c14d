//! The Python `Appender` and `Ack`.

use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};

use client::{AppendError, AppendOptions, Bytes, Error, FileId, Offset};
use pyo3::exceptions::{PyKeyboardInterrupt, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyMemoryView, PyString};

use crate::errors::{raise, raise_outcome, seconds};
use crate::process::{ProcessLocal, ProcessRuntime, lock};
use crate::session::Session;

/// One writer of one file. Threads may share it. After a fork, the child's copy is a new writer.
#[pyclass(frozen, module = "tallyfs")]
pub struct Appender {
    session: Py<Session>,
    path: String,
    file: FileId,
    options: AppendOptions,
    /// It outlives `close`, so that every later flush gives the true outcome.
    writer: Mutex<ProcessLocal<Arc<client::Appender>>>,
    is_closed: AtomicBool,
}

impl Appender {
    pub fn open(
        py: Python<'_>,
        session: Py<Session>,
        path: String,
        options: AppendOptions,
    ) -> PyResult<Self> {
        let writer =
            session.get().run(py, async |client| client.appender_with(&path, options.clone()).await)?;
        let file = writer.file();
        let writer = Mutex::new(ProcessLocal::new(ProcessRuntime::current(py)?, Arc::new(writer)));
        let options = AppendOptions { create: false, ..options };
        Ok(Self { session, path, file, options, writer, is_closed: AtomicBool::new(false) })
    }

    /// This process's writer, if it has one.
    fn existing(&self) -> Option<(ProcessRuntime, Arc<client::Appender>)> {
        let writer = lock(&self.writer);
        Some((writer.runtime, writer.get()?.clone()))
    }

    fn check_open(&self) -> PyResult<()> {
        if self.is_closed.load(SeqCst) {
            Err(PyValueError::new_err("the appender is closed"))
        } else {
            Ok(())
        }
    }

    /// This process's writer, which is opened anew in a forked child. A child that went on with its parent's writer
    /// would reuse its sequence numbers (S8).
    fn writer(&self, py: Python<'_>) -> PyResult<(ProcessRuntime, Arc<client::Appender>)> {
        loop {
            self.check_open()?;
            if let Some(existing) = self.existing() {
                return Ok(existing);
            }
            let (path, options) = (&self.path, self.options.clone());
            let fresh =
                self.session.get().run(py, async |client| client.appender_with(path, options).await)?;
            if fresh.file() != self.file {
                return Err(raise(Error::Removed));
            }
            let fresh = ProcessLocal::new(ProcessRuntime::current(py)?, Arc::new(fresh));
            // Another thread may have got there first.
            let mut writer = lock(&self.writer);
            if writer.get().is_none() {
                *writer = fresh;
            }
        }
    }
}

#[pymethods]
impl Appender {
    /// The body of `append`, which `tallyfs/_append.py` adds to this class. That file says why this is an operator.
    fn __lshift__(&self, py: Python<'_>, data: &Bound<'_, PyAny>) -> PyResult<Ack> {
        let data = payload(data)?;
        let (runtime, writer) = self.writer(py)?;
        let mut queueing = pin!(writer.append(data));
        // Another thread may close the appender while this one waits for room, and its flush wouldn't cover this record.
        let ack = runtime.poll_until(py, None, |context| match self.check_open() {
            Ok(()) => queueing.as_mut().poll(context).map_err(raise),
            Err(closed) => Poll::Ready(Err(closed)),
        })??;
        Ok(Ack(ProcessLocal::new(runtime, Mutex::new(AckState::Waiting(ack)))))
    }

    /// Waits for every record queued so far, and raises if any of them has failed, however long ago.
    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let Some((runtime, writer)) = self.existing() else { return Ok(()) };
        runtime.wait(py, writer.flush())?.map_err(raise_outcome)
    }

    /// Takes no more records, and flushes.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.is_closed.store(true, SeqCst);
        self.flush(py)
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// Closes the appender. After Ctrl-C it doesn't flush, since an unresponsive cluster may be why the user pressed
    /// it.
    fn __exit__(
        &self,
        py: Python<'_>,
        _kind: Py<PyAny>,
        error: &Bound<'_, PyAny>,
        _trace: Py<PyAny>,
    ) -> PyResult<()> {
        if error.is_instance_of::<PyKeyboardInterrupt>() {
            self.is_closed.store(true, SeqCst);
            return Ok(());
        }
        self.close(py)
    }

    fn __repr__(&self) -> String {
        format!("<tallyfs.Appender of {}>", self.path)
    }
}

fn payload(data: &Bound<'_, PyAny>) -> PyResult<Bytes> {
    if let Ok(bytes) = data.cast::<PyBytes>() {
        Ok(Bytes::copy_from_slice(bytes.as_bytes()))
    } else if let Ok(text) = data.cast::<PyString>() {
        Ok(Bytes::copy_from_slice(text.to_str()?.as_bytes()))
    } else {
        payload(&PyMemoryView::from(data)?.call_method0("tobytes")?)
    }
}

/// The outcome of one append. Dropping it doesn't stop the append.
#[pyclass(frozen, module = "tallyfs")]
pub struct Ack(ProcessLocal<Mutex<AckState>>);

enum AckState {
    Waiting(client::Ack),
    Done(Result<Offset, AppendError>),
}

impl Ack {
    fn outcome(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Result<Offset, AppendError>> {
        self.0.poll_until(py, timeout.map(seconds).transpose()?, |state, context| {
            let mut state = lock(state);
            loop {
                match &mut *state {
                    AckState::Waiting(ack) => *state = AckState::Done(ready!(Pin::new(ack).poll(context))),
                    AckState::Done(outcome) => return Poll::Ready(outcome.clone()),
                }
            }
        })
    }
}

#[pymethods]
impl Ack {
    /// The record's offset, once it is on three disks. After a `TimeoutError` the append goes on.
    #[pyo3(signature = (timeout=None))]
    fn result(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<u64> {
        self.outcome(py, timeout)?.map(|offset| offset.0).map_err(raise_outcome)
    }

    /// Whether `result` would return or raise at once.
    fn done(&self, py: Python<'_>) -> PyResult<bool> {
        match self.outcome(py, Some(0.0)) {
            Err(error) if error.is_instance_of::<PyTimeoutError>(py) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}
