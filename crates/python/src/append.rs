//! The Python `Appender` and `Ack`.

use std::pin::Pin;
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
    /// `None` once closed.
    writer: Mutex<Option<Writer>>,
}

type Writer = ProcessLocal<Arc<client::Appender>>;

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
        let writer = Mutex::new(Some(ProcessLocal::new(ProcessRuntime::current(py)?, Arc::new(writer))));
        Ok(Self { session, path, file, options: AppendOptions { create: false, ..options }, writer })
    }

    /// This process's writer, if it has one.
    fn existing(&self) -> Option<(ProcessRuntime, Arc<client::Appender>)> {
        let writer = lock(&self.writer);
        writer.as_ref().and_then(|writer| Some((writer.runtime, writer.get()?.clone())))
    }

    /// This process's writer, which is opened anew in a forked child. A child that went on with its parent's writer
    /// would reuse its sequence numbers (S8).
    fn writer(&self, py: Python<'_>) -> PyResult<(ProcessRuntime, Arc<client::Appender>)> {
        loop {
            if let Some(existing) = self.existing() {
                return Ok(existing);
            }
            if lock(&self.writer).is_none() {
                return Err(PyValueError::new_err("the appender is closed"));
            }
            let (path, options) = (&self.path, self.options.clone());
            let fresh =
                self.session.get().run(py, async |client| client.appender_with(path, options).await)?;
            if fresh.file() != self.file {
                return Err(raise(Error::Removed));
            }
            let fresh = ProcessLocal::new(ProcessRuntime::current(py)?, Arc::new(fresh));
            // Another thread may have got there first.
            if let Some(inherited) = lock(&self.writer).as_mut().filter(|writer| writer.get().is_none()) {
                *inherited = fresh;
            }
        }
    }
}

#[pymethods]
impl Appender {
    /// Queues a record, waiting only while the queue is full. If this raises, the record was not queued.
    fn append(&self, py: Python<'_>, data: &Bound<'_, PyAny>) -> PyResult<Ack> {
        let data = payload(data)?;
        let (runtime, writer) = self.writer(py)?;
        let ack = runtime.wait(py, writer.append(data))?.map_err(raise)?;
        Ok(Ack(ProcessLocal::new(runtime, Mutex::new(AckState::Waiting(ack)))))
    }

    /// Waits for every record queued so far, and raises if any since the last flush has failed.
    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let Some((runtime, writer)) = self.existing() else { return Ok(()) };
        runtime.wait(py, writer.flush())?.map_err(raise_outcome)
    }

    /// Takes no more records, and flushes.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let closed = lock(&self.writer).take();
        let Some((local, writer)) = closed.as_ref().and_then(|local| Some((local, local.get()?))) else {
            return Ok(());
        };
        local.runtime.wait(py, writer.flush())?.map_err(raise_outcome)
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
            lock(&self.writer).take();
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
