//! The Python `Reader` and `Record`.

use std::borrow::Cow;
use std::cell::Cell;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, ready};
use std::time::UNIX_EPOCH;

use client::{Error, FilesCursor, FilesReader};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyType};

use crate::errors::raise;
use crate::gaps::PassedGaps;
use crate::process::{ProcessLocal, ProcessRuntime, lock};
use crate::receipt::{CallSite, Receipt};

/// An iterator over records. After an exception, Ctrl-C included, it can go on from where it was.
#[pyclass(frozen, module = "tallyfs")]
pub struct Reader(Arc<SharedState>);

type SharedState = ProcessLocal<Mutex<State>>;

struct State {
    reader: FilesReader,
    seal_watch: client::SealWatch,
    /// `None` unless the read allows gaps, or has files that may be removed.
    gaps: Option<PassedGaps>,
    /// The main thread's latest record, which is put back if it doesn't [reach the caller](crate::receipt).
    latest: Option<(Receipt, Given)>,
    put_back: Option<Box<Taken>>,
}

/// A record that has been given to Python.
enum Given {
    /// It is still the client's next record. That is the usual case, since making a cursor for each would be slow.
    Peeked,
    Taken(Box<Taken>),
}

struct Taken {
    record: client::Record,
    cursor_before: FilesCursor,
}

impl State {
    /// Moves the client past the latest record. Unless that is known to have arrived, it can still be put back.
    fn pass_latest(&mut self) {
        let Some((receipt, given @ Given::Peeked)) = &mut self.latest else { return };
        let cursor_before = (!receipt.has_arrived()).then(|| self.reader.cursor());
        let record = self.reader.next_ready().expect("a record that was peeked at is ready");
        match cursor_before {
            Some(cursor_before) => *given = Given::Taken(Box::new(Taken { record, cursor_before })),
            None => self.latest = None,
        }
    }

    fn poll_next(
        &mut self,
        py: Python<'_>,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<(Record, Given)>, Error>> {
        self.pass_latest();
        if let Some(taken) = self.put_back.take() {
            return Poll::Ready(Ok(Some((Record::of(py, &taken.record), Given::Taken(taken)))));
        }
        // The reader keeps its own progress, so the lock needn't be held from one poll to the next.
        let next = ready!(pin!(self.reader.peek()).poll(context))?;
        Poll::Ready(Ok(next.map(|record| (Record::of(py, record), Given::Peeked))))
    }

    fn put_back(&mut self, receipt: Receipt) {
        if let Some((_, Given::Taken(taken))) = self.latest.take_if(|(latest, _)| *latest == receipt) {
            self.put_back = Some(taken);
        }
    }

    fn cursor(&mut self) -> FilesCursor {
        self.pass_latest();
        self.put_back.as_ref().map_or_else(|| self.reader.cursor(), |taken| taken.cursor_before.clone())
    }
}

fn seal_warning(wait: Error) -> String {
    format!("waiting for a seal, since {wait}")
}

pub fn logger(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    py.import("logging")?.call_method1("getLogger", ("tallyfs",))
}

impl Reader {
    pub fn open(
        py: Python<'_>,
        client: &client::Client,
        path: &str,
        mut options: client::ReadOptions,
        cursor: Option<FilesCursor>,
    ) -> PyResult<Self> {
        let gaps = PassedGaps::default();
        options.on_gap = gaps.on_gap();
        let allows_gaps = options.allow_gaps;
        let runtime = ProcessRuntime::current(py)?;
        let new_wait = Cell::new(None);
        let mut opening =
            pin!(client.read_files_with_warnings(path, options, cursor, |wait| new_wait.set(Some(wait))));
        loop {
            let step = runtime.poll_until(py, None, |context| match opening.as_mut().poll(context) {
                Poll::Ready(opened) => Poll::Ready(ControlFlow::Break(opened)),
                Poll::Pending => {
                    new_wait.take().map(ControlFlow::Continue).map_or(Poll::Pending, Poll::Ready)
                }
            })?;
            match step {
                ControlFlow::Break(opened) => {
                    let reader: FilesReader = opened.map_err(raise)?;
                    let gaps = (allows_gaps || reader.has_many_files()).then_some(gaps);
                    return Self::new(py, reader, gaps);
                }
                ControlFlow::Continue(wait) => logger(py)?.call_method1("warning", (seal_warning(wait),))?,
            };
        }
    }

    pub fn new(py: Python<'_>, reader: FilesReader, gaps: Option<PassedGaps>) -> PyResult<Self> {
        let state =
            Mutex::new(State { seal_watch: reader.seal_watch(), reader, gaps, latest: None, put_back: None });
        Ok(Self(Arc::new(ProcessLocal::new(ProcessRuntime::current(py)?, state))))
    }
}

#[pymethods]
impl Reader {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Record>> {
        loop {
            let site = CallSite::enter(py)?;
            let mut warning = None;
            let next = self.0.poll_until(py, None, |state, context| {
                let mut state = lock(state);
                let polled = state.poll_next(py, context);
                warning = match &polled {
                    Poll::Pending => state.seal_watch.new_wait().map(seal_warning),
                    Poll::Ready(Err(skipped)) if matches!(skipped.cause(), Error::Undecodable { .. }) => {
                        Some(skipped.to_string())
                    }
                    Poll::Ready(_) => None,
                };
                if warning.is_none() && !matches!(polled, Poll::Ready(Ok(Some((_, Given::Taken(_)))))) {
                    // A record that was only peeked at is still the next one.
                    warning = state.gaps.as_ref().and_then(PassedGaps::take);
                }
                if warning.is_some() {
                    return Poll::Ready(Ok(None));
                }
                let Some((mut record, given)) = ready!(polled)? else {
                    return Poll::Ready(state.reader.check_nothing_skipped().map(|()| None));
                };
                if let Some(site) = site {
                    let receipt = site.leave(py, || ());
                    state.latest = Some((receipt, given));
                    record.origin = Some((receipt, Arc::downgrade(&self.0)));
                } else if let Given::Peeked = given {
                    state.reader.next_ready();
                }
                Poll::Ready(Ok(Some(record)))
            });
            let Some(warning) = warning else { return next?.map_err(raise) };
            let logger = logger(py)?;
            logger.call_method1("warning", ("%s", warning))?;
        }
    }

    /// In a directory or a pattern, the path of the last record's file.
    #[getter]
    fn path(&self, py: Python<'_>) -> PyResult<Option<String>> {
        self.0.poll_until(py, None, |state, _| Poll::Ready(lock(state).reader.path().map(str::to_owned)))
    }

    /// The position after the last record that was returned, to resume from. Save it only once every record returned
    /// so far has been dealt with.
    #[getter]
    fn cursor(&self, py: Python<'_>) -> PyResult<String> {
        self.0.poll_until(py, None, |state, _| Poll::Ready(lock(state).cursor().to_string()))
    }
}

/// A record, where it is, and which writer gave it which number.
#[pyclass(frozen, module = "tallyfs")]
pub struct Record {
    #[pyo3(get)]
    offset: u64,
    #[pyo3(get)]
    writer: u64,
    #[pyo3(get)]
    seq: u64,
    #[pyo3(get)]
    data: Py<PyBytes>,
    #[pyo3(get)]
    kind: Cow<'static, str>,
    #[pyo3(get)]
    number: Option<u64>,
    /// In seconds since 1970.
    #[pyo3(get)]
    time: Option<f64>,
    #[pyo3(get)]
    key: Option<Py<PyBytes>>,
    #[pyo3(get)]
    headers: Headers,
    #[pyo3(get)]
    is_null: bool,
    /// The reader that gave it to the main thread.
    origin: Option<(Receipt, Weak<SharedState>)>,
}

impl Drop for Record {
    fn drop(&mut self) {
        if let Some((receipt, state)) = &self.origin
            && receipt.was_interrupted()
            && let Some(state) = state.upgrade()
            && let Some(state) = state.get()
        {
            lock(state).put_back(*receipt);
        }
    }
}

type Headers = Vec<(String, Option<Vec<u8>>)>;
type Fields<'a> = (
    u64,
    u64,
    u64,
    &'a Py<PyBytes>,
    &'a str,
    Option<u64>,
    Option<f64>,
    &'a Option<Py<PyBytes>>,
    &'a Headers,
    bool,
);

impl Record {
    pub fn of(py: Python<'_>, record: &client::Record) -> Self {
        let since_1970 = record.time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self {
            offset: record.offset.0,
            writer: record.writer.0,
            seq: record.sequence.0,
            data: PyBytes::new(py, &record.data).unbind(),
            kind: record.kind.name().into(),
            number: record.number.map(|number| number.0),
            time: since_1970.map(|time| time.as_secs_f64()),
            key: record.key.as_ref().map(|key| PyBytes::new(py, key).unbind()),
            headers: record
                .headers
                .iter_with_nulls()
                .map(|(name, value)| (name.to_owned(), value.map(<[u8]>::to_vec)))
                .collect(),
            is_null: record.is_null,
            origin: None,
        }
    }
}

#[pymethods]
impl Record {
    #[new]
    #[pyo3(signature = (offset, writer, seq, data, kind, number=None, time=None, key=None, headers=Vec::new(), is_null=false))]
    #[expect(clippy::too_many_arguments, reason = "pickle passes every field")]
    fn new(
        offset: u64,
        writer: u64,
        seq: u64,
        data: Py<PyBytes>,
        kind: String,
        number: Option<u64>,
        time: Option<f64>,
        key: Option<Py<PyBytes>>,
        headers: Headers,
        is_null: bool,
    ) -> Self {
        Self {
            offset,
            writer,
            seq,
            data,
            kind: kind.into(),
            number,
            time,
            key,
            headers,
            is_null,
            origin: None,
        }
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, Fields<'_>) {
        (
            py.get_type::<Self>(),
            (
                self.offset,
                self.writer,
                self.seq,
                &self.data,
                &self.kind,
                self.number,
                self.time,
                &self.key,
                &self.headers,
                self.is_null,
            ),
        )
    }

    fn __eq__(&self, py: Python<'_>, other: &Self) -> bool {
        (self.offset, self.writer, self.seq) == (other.offset, other.writer, other.seq)
            && self.data.as_bytes(py) == other.data.as_bytes(py)
    }

    fn __hash__(&self) -> u64 {
        self.offset
    }

    fn __repr__(&self, py: Python<'_>) -> String {
        let data = self.data.as_bytes(py);
        let (shown, more) = data.split_at(data.len().min(60));
        let more = if more.is_empty() { "" } else { "..." };
        format!("Record(offset={}, data=b'{}'{more})", self.offset, shown.escape_ascii())
    }
}
