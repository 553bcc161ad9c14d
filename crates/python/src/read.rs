//! The Python `Reader` and `Record`.

use std::pin::pin;
use std::sync::Mutex;
use std::task::Poll;

use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyType};

use crate::errors::raise;
use crate::process::{ProcessLocal, ProcessRuntime, lock};

/// An iterator over records. After an exception, Ctrl-C included, it can go on from where it was.
#[pyclass(frozen, module = "tallyfs")]
pub struct Reader(ProcessLocal<Mutex<client::Reader>>);

impl Reader {
    pub fn new(py: Python<'_>, reader: client::Reader) -> PyResult<Self> {
        Ok(Self(ProcessLocal::new(ProcessRuntime::current(py)?, Mutex::new(reader))))
    }
}

#[pymethods]
impl Reader {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Record>> {
        // The reader keeps its own progress, so the lock needn't be held from one poll to the next.
        let next = self.0.poll_until(py, None, |reader, context| pin!(lock(reader).next()).poll(context))?;
        Ok(next.map_err(raise)?.map(|record| Record::of(py, &record)))
    }

    /// The position after the last record that was returned, to resume from. Save it only once every record returned
    /// so far has been dealt with.
    #[getter]
    fn cursor(&self, py: Python<'_>) -> PyResult<String> {
        self.0.poll_until(py, None, |reader, _| Poll::Ready(lock(reader).cursor().to_string()))
    }
}

/// A record, where it is, and which writer gave it which number.
#[pyclass(frozen, get_all, module = "tallyfs")]
pub struct Record {
    offset: u64,
    writer: u64,
    seq: u64,
    data: Py<PyBytes>,
    kind: String,
}

type Fields<'a> = (u64, u64, u64, &'a Py<PyBytes>, &'a str);

impl Record {
    pub fn of(py: Python<'_>, record: &client::Record) -> Self {
        let data = PyBytes::new(py, &record.data).unbind();
        Self::new(record.offset.0, record.writer.0, record.sequence.0, data, record.kind.name().to_owned())
    }
}

#[pymethods]
impl Record {
    #[new]
    fn new(offset: u64, writer: u64, seq: u64, data: Py<PyBytes>, kind: String) -> Self {
        Self { offset, writer, seq, data, kind }
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> (Bound<'py, PyType>, Fields<'_>) {
        (py.get_type::<Self>(), (self.offset, self.writer, self.seq, &self.data, &self.kind))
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
