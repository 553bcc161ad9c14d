//! The Python `Appender` and `Ack`.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::task::Poll;

use client::{AppendError, AppendOptions, Bytes, Error, Offset, Opened, Reservation};
use pyo3::exceptions::{PyKeyboardInterrupt, PyTimeoutError, PyTypeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyMapping, PyMemoryView, PyString};

use crate::errors::{raise, raise_outcome, seconds};
use crate::exit;
use crate::process::{ProcessLocal, ProcessRuntime, lock};
use crate::receipt::{CallSite, Receipt};
use crate::session::Session;
use crate::writer::{Outcome, OwnedRecord, Writer};

/// One writer of one file. Threads may share it. After a fork, the child's copy is a new writer.
#[pyclass(frozen, module = "tallyfs")]
pub struct Appender {
    session: Py<Session>,
    path: String,
    file: Opened,
    options: AppendOptions,
    /// It outlives `close`, so that every later flush gives the true outcome.
    writer: Mutex<ProcessLocal<Arc<Writer>>>,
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
        let file = writer.opened().clone();
        let writer = start_writer(py, &path, writer)?;
        let writer = Mutex::new(ProcessLocal::new(writer.runtime, writer));
        let options = AppendOptions { create: false, ..options };
        Ok(Self { session, path, file, options, writer, is_closed: AtomicBool::new(false) })
    }

    /// This process's writer, if it has one.
    fn existing(&self) -> Option<Arc<Writer>> {
        lock(&self.writer).get().cloned()
    }

    fn check_open(&self) -> PyResult<()> {
        if self.is_closed.load(SeqCst) {
            Err(PyValueError::new_err("the appender is closed"))
        } else {
            Ok(())
        }
    }

    fn reserve(
        &self,
        py: Python<'_>,
        writer: &Writer,
        record: &OwnedRecord,
    ) -> PyResult<Result<Reservation, Error>> {
        let mut reserving = pin!(writer.appender.reserve(record.borrowed()));
        // Another thread may close the appender while this one waits for room, and its flush wouldn't cover this record.
        writer.runtime.poll_until(py, None, |context| match self.check_open() {
            Ok(()) => reserving.as_mut().poll(context).map(Ok),
            Err(closed) => Poll::Ready(Err(closed)),
        })?
    }

    /// This process's writer, which is opened anew in a forked child. A child that went on with its parent's writer
    /// would reuse its sequence numbers (S8).
    fn writer(&self, py: Python<'_>) -> PyResult<Arc<Writer>> {
        loop {
            self.check_open()?;
            if let Some(existing) = self.existing() {
                return Ok(existing);
            }
            let options = self.options.clone();
            let fresh = self
                .session
                .get()
                .run(py, async |client| client.appender_of(self.file.clone(), options).await)?;
            let fresh = start_writer(py, &self.path, fresh)?;
            // Another thread may have got there first.
            let mut writer = lock(&self.writer);
            match writer.get() {
                None => *writer = ProcessLocal::new(fresh.runtime, fresh),
                Some(_) => exit::forget_when_settled(fresh),
            }
        }
    }
}

fn start_writer(py: Python<'_>, path: &str, appender: client::Appender) -> PyResult<Arc<Writer>> {
    let writer = Arc::new(Writer::new(ProcessRuntime::current(py)?, path.to_owned(), appender));
    exit::watch(py, &writer)?;
    Ok(writer)
}

fn raise_refusal(writer: &Writer, error: Error) -> PyErr {
    if writer.appender.closing_cause().as_ref() == Some(&error) {
        writer.note_failure_reported();
    }
    raise(error)
}

impl Drop for Appender {
    fn drop(&mut self) {
        if let Some(writer) = self.existing() {
            exit::forget_when_settled(writer);
        }
    }
}

#[pymethods]
impl Appender {
    /// Queues a record, waiting only while the queue is full. If this raises, the record was not queued.
    #[pyo3(signature = (data, *, key=None, headers=None))]
    fn append(
        &self,
        py: Python<'_>,
        data: &Bound<'_, PyAny>,
        key: Option<&Bound<'_, PyAny>>,
        headers: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Ack> {
        let site = CallSite::enter(py)?;
        let record = OwnedRecord {
            key: key.map(payload).transpose()?,
            headers: headers.map(header_list).transpose()?.unwrap_or_default(),
            value: payload(data)?,
        };
        let writer = self.writer(py)?;
        let outcome = self.reserve(py, &writer, &record)?.and_then(|reservation| match site {
            Some(site) => writer.hold(site, reservation, record),
            None => writer.queue(py, reservation, &record).map(Outcome::of),
        });
        let outcome = outcome.map_err(|error| raise_refusal(&writer, error))?;
        let record = Arc::new(ProcessLocal::new(
            writer.runtime,
            Appended { writer: Arc::downgrade(&writer), outcome },
        ));
        let confirmed = record.clone();
        let receipt = site.map(|site| site.leave(py, move || confirmed.get().map_or((), Appended::release)));
        Ok(Ack { record, receipt })
    }

    /// Queues each of the records as it is yielded, and makes no `Ack`s. If this raises, those before stay queued.
    fn extend(&self, py: Python<'_>, records: &Bound<'_, PyAny>) -> PyResult<()> {
        if records.is_instance_of::<PyString>() || records.is_instance_of::<PyBytes>() {
            return Err(PyTypeError::new_err("extend takes an iterable of records; use append for one"));
        }
        let writer = self.writer(py)?;
        for data in records.try_iter()? {
            let record = OwnedRecord { key: None, headers: Vec::new(), value: payload(&data?)? };
            self.reserve(py, &writer, &record)?
                .and_then(|reservation| writer.queue(py, reservation, &record))
                .map_err(|error| raise_refusal(&writer, error))?;
        }
        Ok(())
    }

    /// Waits for every record queued so far, and raises if any of them has failed, however long ago.
    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let Some(writer) = self.existing() else { return Ok(()) };
        writer.release_arrived(py);
        let flushed = writer.runtime.wait(py, writer.flush())?;
        flushed.inspect_err(|_| writer.note_failure_reported()).map_err(raise_outcome)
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

/// From a mapping, or from pairs of a name and a value.
fn header_list(headers: &Bound<'_, PyAny>) -> PyResult<Vec<(String, Bytes)>> {
    // The test may run a signal's handler, whose exception a cast would discard.
    let is_mapping =
        headers.is_instance_of::<PyDict>() || headers.is_instance(&headers.py().get_type::<PyMapping>())?;
    let pairs = if is_mapping { &headers.call_method0("items")? } else { headers };
    let header = |pair: PyResult<Bound<'_, PyAny>>| {
        let (name, value): (Bound<'_, PyAny>, Bound<'_, PyAny>) = pair?.extract()?;
        Ok((name.extract()?, if value.is_none() { Bytes::new() } else { payload(&value)? }))
    };
    pairs.try_iter()?.map(header).collect()
}

/// The outcome of one append. Dropping it doesn't stop the append.
#[pyclass(frozen, module = "tallyfs")]
pub struct Ack {
    record: Arc<ProcessLocal<Appended>>,
    receipt: Option<Receipt>,
}

struct Appended {
    writer: Weak<Writer>,
    outcome: Outcome,
}

impl Appended {
    fn release(&self) {
        if self.outcome.is_held()
            && let Some(writer) = self.writer.upgrade()
        {
            writer.release(&self.outcome);
        }
    }
}

impl Ack {
    fn outcome(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<Result<Offset, AppendError>> {
        self.record.poll_until(py, timeout.map(seconds).transpose()?, |record, context| {
            record.release();
            record.outcome.poll(context)
        })
    }
}

impl Drop for Ack {
    fn drop(&mut self) {
        if self.receipt.is_some_and(Receipt::was_interrupted)
            && let Some(Appended { writer, outcome }) = self.record.get()
            && let Some(writer) = writer.upgrade()
        {
            writer.withdraw(outcome);
        }
    }
}

#[pymethods]
impl Ack {
    /// The record's offset, once it is on three disks. After a `TimeoutError` the append goes on.
    #[pyo3(signature = (timeout=None))]
    fn result(&self, py: Python<'_>, timeout: Option<f64>) -> PyResult<u64> {
        let outcome = self.outcome(py, timeout)?;
        if outcome.is_err()
            && let Some(writer) = self.record.get().and_then(|record| record.writer.upgrade())
        {
            writer.note_failure_reported();
        }
        outcome.map(|offset| offset.0).map_err(raise_outcome)
    }

    /// Whether `result` would return or raise at once.
    fn done(&self, py: Python<'_>) -> PyResult<bool> {
        match self.outcome(py, Some(0.0)) {
            Err(error) if error.is_instance_of::<PyTimeoutError>(py) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }
}
