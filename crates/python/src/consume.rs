//! The Python `Consumer` and `Batch`.

use std::sync::{Arc, Mutex, Weak};
use std::task::Poll;

use client::{ConsumeOptions, ConsumerInfo, Error, Start};
use protocol::RecordNumber;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyIterator, PyTuple};

use crate::errors::raise;
use crate::gaps::PassedGaps;
use crate::process::{ProcessLocal, ProcessRuntime, lock};
use crate::read::Record;
use crate::receipt::{CallSite, Receipt};
use crate::session::Session;

/// An iterator over batches. After an exception, Ctrl-C included, it can go on from where it was.
#[pyclass(frozen, module = "tallyfs")]
pub struct Consumer(Arc<ProcessLocal<State>>);

struct State {
    consumer: tokio::sync::Mutex<client::FilesConsumer>,
    /// A batch that didn't [reach the caller](crate::receipt). The next one's commit would cover it.
    put_back: Mutex<Option<Arc<client::Batch>>>,
    gaps: PassedGaps,
}

/// Runs `work` on a value, unless this is a forked child.
fn run<T, R>(
    py: Python<'_>,
    local: &ProcessLocal<T>,
    work: impl AsyncFnOnce(&T) -> Result<R, Error>,
) -> PyResult<R> {
    local.poll_until(py, None, |_, _| Poll::Ready(()))?;
    local.runtime.wait(py, work(local.get().expect("this process made it")))?.map_err(raise)
}

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct Arguments {
    shared: bool,
    batch: i64,
    follow: bool,
    allow_gaps: bool,
}

#[pyfunction]
pub fn open_consumer(
    py: Python<'_>,
    session: &Session,
    name: &str,
    path: &str,
    arguments: Arguments,
) -> PyResult<Consumer> {
    let Arguments { shared, batch, follow, allow_gaps } = arguments;
    let gaps = PassedGaps::default();
    let consumer = session.run(py, async |client| {
        let (batch_records, give_up_after) = (batch.try_into().unwrap_or(0), client.config().timeout);
        let options = ConsumeOptions {
            shared,
            batch_records,
            follow,
            allow_gaps,
            on_gap: gaps.on_gap(),
            give_up_after,
            ..Default::default()
        };
        client.consume_files(name, path, options).await
    })?;
    let state = State { consumer: consumer.into(), put_back: Mutex::default(), gaps };
    Ok(Consumer(Arc::new(ProcessLocal::new(ProcessRuntime::current(py)?, state))))
}

#[pyfunction]
pub fn list_consumers<'py>(
    py: Python<'py>,
    session: &Session,
    path: &str,
) -> PyResult<Vec<Bound<'py, PyDict>>> {
    session
        .run(py, async |client| client.list_consumers(path).await)?
        .iter()
        .map(|it| describe(py, it))
        .collect()
}

#[derive(FromPyObject)]
pub enum Destination {
    Number(u64),
    Text(String),
}

#[pyfunction]
pub fn seek_consumer(
    py: Python<'_>,
    session: &Session,
    name: &str,
    path: &str,
    to: Destination,
    create: bool,
) -> PyResult<u64> {
    session.run(py, async |client| {
        let to = match to {
            Destination::Number(number) => Start::Number(RecordNumber(number)),
            Destination::Text(text) if text == "beginning" => Start::Beginning,
            Destination::Text(text) if text == "end" => Start::End,
            Destination::Text(time) => Start::Time(client::parse_time(&time)?),
        };
        Ok(client.seek_consumer(name, path, to, create).await?.0)
    })
}

#[pyfunction]
pub fn remove_consumer(py: Python<'_>, session: &Session, name: &str, path: &str) -> PyResult<()> {
    session.run(py, async |client| client.remove_consumer(name, path).await)
}

#[pymethods]
impl Consumer {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Batch>> {
        let site = CallSite::enter(py)?;
        let next = run(py, &self.0, async |state| {
            let put_back = lock(&state.put_back).take();
            match put_back {
                Some(batch) => Ok(Some(batch)),
                None => Ok(state.consumer.lock().await.next().await?.map(Arc::new)),
            }
        })?;
        let state = self.0.get().expect("this process made it");
        state.gaps.log(py).inspect_err(|_| *lock(&state.put_back) = next.clone())?;
        let Some(next) = next else { return Ok(None) };
        let records = PyTuple::new(py, next.records.iter().map(|record| Record::of(py, record)))?.unbind();
        let origin = site.map(|site| (site.leave(py, || ()), Arc::downgrade(&self.0)));
        Ok(Some(Batch {
            records,
            file_id: next.file().0,
            first_number: next.numbers().start.0,
            next_number: next.numbers().end.0,
            skipped: next.skipped.iter().map(Error::to_string).collect(),
            batch: ProcessLocal::new(self.0.runtime, next),
            origin,
        }))
    }
}

/// Consecutive records of a file. They come again until they are committed.
#[pyclass(frozen, sequence, module = "tallyfs")]
pub struct Batch {
    #[pyo3(get)]
    records: Py<PyTuple>,
    #[pyo3(get)]
    file_id: u64,
    /// In a pool it is the same each time that the batch is given out, so output can be named by it and the file's id.
    #[pyo3(get)]
    first_number: u64,
    #[pyo3(get)]
    next_number: u64,
    /// A message for each pack of records that couldn't be decoded, and was left out.
    #[pyo3(get)]
    skipped: Vec<String>,
    batch: ProcessLocal<Arc<client::Batch>>,
    /// The consumer that gave it to the main thread.
    origin: Option<(Receipt, Weak<ProcessLocal<State>>)>,
}

#[pymethods]
impl Batch {
    fn __iter__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyIterator>> {
        self.records.bind(py).try_iter()
    }

    fn __len__(&self, py: Python<'_>) -> usize {
        self.records.bind(py).len()
    }

    /// Says that the batch has been dealt with. Unless the consumer is shared, this commits its earlier batches too.
    fn commit(&self, py: Python<'_>) -> PyResult<()> {
        run(py, &self.batch, async |batch| batch.commit().await)
    }

    /// Gives the batch back. In a pool, the next worker to ask gets it at once. A lone consumer goes back to its first record.
    fn release(&self, py: Python<'_>) -> PyResult<()> {
        run(py, &self.batch, async |batch| {
            batch.release().await;
            Ok(())
        })
    }

    fn __repr__(&self, py: Python<'_>) -> String {
        format!("<tallyfs.Batch of {} records from number {}>", self.__len__(py), self.first_number)
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        if let Some((receipt, state)) = &self.origin
            && receipt.was_interrupted()
            && let Some(state) = state.upgrade()
            && let Some(state) = state.get()
        {
            *lock(&state.put_back) = self.batch.get().cloned();
        }
    }
}

/// The fields of Python's `ConsumerInfo`.
fn describe<'py>(py: Python<'py>, consumer: &ConsumerInfo) -> PyResult<Bound<'py, PyDict>> {
    let fields = PyDict::new(py);
    fields.set_item("name", &consumer.name)?;
    fields.set_item("path", &consumer.path)?;
    fields.set_item("lag_records", consumer.lag_records)?;
    fields.set_item("lag_s", consumer.lag.as_secs_f64())?;
    fields.set_item("place", consumer.place.0)?;
    fields.set_item("shared", consumer.is_shared)?;
    fields.set_item("unfinished_batches", consumer.unfinished_batches)?;
    fields.set_item("retention_percent", consumer.retention_percent)?;
    fields.set_item("overtaken", consumer.is_overtaken)?;
    Ok(fields)
}
