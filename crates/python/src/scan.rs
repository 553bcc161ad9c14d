//! Reading as an Arrow C stream. Batches are built on the client's thread, and no record becomes a Python object.

use std::cell::Cell;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use arrow_array::ffi_stream::FFI_ArrowArrayStream;
use arrow_array::{RecordBatch, RecordBatchIterator};
use arrow_schema::ArrowError;
use client::{Client, Error, FoundFile, ReadOptions, Reader, Record, Split};
use futures::{StreamExt, stream};
use pyo3::prelude::*;
use pyo3::types::PyCapsule;
use runtime::Task;
use tokio::sync::mpsc;

use crate::columns::Columns;
use crate::gaps::print_gaps;
use crate::interrupts::{InterruptWatch, is_main_thread, raise_at_call};
use crate::process::{ProcessLocal, ProcessRuntime, is_python_thread, lock, process_id};

const BATCH_BYTES: usize = 4 << 20;
const PARTS_AT_ONCE: usize = 16;
const BATCH_RECORDS: usize = 65_536;
/// How long an exit waits for engines. One may keep a stream that it has stopped reading.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// The streams that may be open, each with the process that made it.
static STREAMS: Mutex<Vec<(u32, Weak<StreamState>)>> = Mutex::new(Vec::new());

/// A message from the reading task. The end is an explicit `Ok(None)`, so that a task that has died isn't taken for
/// it.
type BatchResult = Result<Option<RecordBatch>, Error>;

/// What one of a scan's readers covers.
pub enum Part {
    Split(Box<Split>),
    Read(FoundFile, Box<ReadOptions>),
}

/// Reads nothing until a batch is asked for, since engines open a stream just to see its schema.
pub fn stream(
    py: Python<'_>,
    runtime: ProcessRuntime,
    client: Client,
    parts: Vec<Part>,
    columns: Columns,
) -> PyResult<Bound<'_, PyCapsule>> {
    let schema = columns.batch(&[], "").schema();
    let (sender, batches) = mpsc::channel(1);
    let (start, started) = tokio::sync::oneshot::channel::<()>();
    runtime.spawn(async move {
        _ = started.await;
        let last = tokio::select! {
            biased;
            () = sender.closed() => return,
            outcome = produce(&client, parts, &columns, &sender) => outcome.map(|()| None),
        };
        _ = sender.send(last).await;
    });
    let receiver = ProcessLocal::new(runtime, Mutex::new(BatchReceiver { batches, start: Some(start) }));
    let state = Arc::new(StreamState::default());
    let mut streams = lock(&STREAMS);
    streams.retain(|(_, state)| state.strong_count() > 0);
    streams.push((process_id(), Arc::downgrade(&state)));
    drop(streams);
    let batches =
        RecordBatchIterator::new(Batches { receiver, state, interrupts: InterruptWatch::start(py)? }, schema);
    PyCapsule::new_with_value(py, FFI_ArrowArrayStream::new(Box::new(batches)), c"arrow_array_stream")
}

/// Ends the streams that engines are still reading ahead, and waits for the engines to let go of them. It runs at exit,
/// since Arrow crashes or hangs if a batch arrives while it is destroying its thread pools.
#[pyfunction]
pub fn stop_streams(py: Python<'_>) {
    let mut streams = std::mem::take(&mut *lock(&STREAMS));
    streams.retain(|(pid, state)| {
        let Some(state) = state.upgrade().filter(|_| *pid == process_id()) else { return false };
        state.is_stopped.store(true, SeqCst);
        state.is_read_by_engine.load(SeqCst) && !state.has_ended.load(SeqCst)
    });
    let deadline = Instant::now() + STOP_TIMEOUT;
    py.detach(|| {
        while streams.iter().any(|(_, state)| state.strong_count() > 0) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
    });
}

async fn produce(
    client: &Client,
    parts: Vec<Part>,
    columns: &Columns,
    sender: &mpsc::Sender<BatchResult>,
) -> Result<(), Error> {
    let mut records = Vec::new();
    let mut outcome = Ok(());
    let mut begun =
        stream::iter(parts).map(|part| Task::spawn(begin(client.clone(), part))).buffered(PARTS_AT_ONCE);
    while let Some(part) = begun.next().await {
        let (mut reader, path) = part?;
        while read_batch(&mut reader, &mut records).await? {
            _ = sender.send(Ok(Some(columns.batch(&records, &path)))).await;
        }
        outcome = outcome.and(reader.check_nothing_skipped());
    }
    outcome
}

/// Opens a part. A small one is also fetched, since its round trips would otherwise take longer than its records.
async fn begin(client: Client, part: Part) -> Result<(Reader, String), Error> {
    match part {
        Part::Split(split) => {
            let mut reader = client.read_split_reporting(&split, print_gaps()).await?;
            if split.bytes <= BATCH_BYTES as u64 {
                peek_decodable(&mut reader).await?;
            }
            Ok((reader, split.path))
        }
        Part::Read(FoundFile { path, opened }, options) => Ok((
            client.reader_of(opened, &path, ReadOptions { on_gap: print_gaps(), ..*options }).await?,
            path,
        )),
    }
}

/// Replaces `records` with the next batch's, and says whether there are any.
async fn read_batch(reader: &mut Reader, records: &mut Vec<Record>) -> Result<bool, Error> {
    records.clear();
    let mut bytes = 0;
    while records.len() < BATCH_RECORDS
        && bytes < BATCH_BYTES
        && let Some(record) = next_decodable(reader).await?
    {
        bytes += record.appended_bytes();
        records.push(record);
    }
    Ok(!records.is_empty())
}

async fn next_decodable(reader: &mut Reader) -> Result<Option<Record>, Error> {
    if let Some(record) = reader.next_ready() {
        return Ok(Some(record));
    }
    peek_decodable(reader).await?;
    Ok(reader.next_ready())
}

/// Reports to stderr, since neither this thread nor an engine's may take the GIL.
async fn peek_decodable(reader: &mut Reader) -> Result<(), Error> {
    loop {
        match reader.peek().await {
            Err(skipped @ Error::Undecodable { .. }) => _ = writeln!(io::stderr(), "tallyfs: {skipped}"),
            next => return next.map(drop),
        }
    }
}

struct BatchReceiver {
    batches: mpsc::Receiver<BatchResult>,
    /// Dropping this starts the reading. It comes after `batches`, so that an unused stream is closed first.
    start: Option<tokio::sync::oneshot::Sender<()>>,
}

/// The iterator behind the Arrow stream. Engines call it from any thread, with or without the GIL.
struct Batches {
    receiver: ProcessLocal<Mutex<BatchReceiver>>,
    state: Arc<StreamState>,
    interrupts: Option<InterruptWatch>,
}

#[derive(Default)]
struct StreamState {
    /// A thread that Python doesn't know has asked for a batch.
    is_read_by_engine: AtomicBool,
    has_ended: AtomicBool,
    /// Python is exiting, so such a thread gets no more.
    is_stopped: AtomicBool,
}

impl Batches {
    /// An engine's own thread never takes the GIL. One that asked for it while Python was shutting down would be parked
    /// for ever, and the engine waits for its threads at exit.
    fn receive(&self) -> Result<Option<RecordBatch>, String> {
        let mut interrupted_at = None;
        let handles_signals = Cell::new(false);
        let poll = |receiver: &Mutex<BatchReceiver>, context: &mut Context<'_>| {
            let mut receiver = lock(receiver);
            receiver.start = None;
            match receiver.batches.poll_recv(context) {
                Poll::Pending
                    if !handles_signals.get() && self.has_waited_past_ctrl_c(&mut interrupted_at) =>
                {
                    Poll::Ready(Err("KeyboardInterrupt"))
                }
                polled => polled.map(|received| received.ok_or("this scan has failed; start another")),
            }
        };
        let received = if is_python_thread() {
            let waiting = |py: Python<'_>| {
                let waited = is_main_thread(py).and_then(|is_main| {
                    handles_signals.set(is_main);
                    self.receiver.poll_until(py, None, poll)
                });
                waited.map_err(|it| raise_at_call(py, it))
            };
            Python::try_attach(waiting).ok_or("Python is shutting down")??
        } else {
            self.state.is_read_by_engine.store(true, SeqCst);
            self.receiver.poll_without_python(&self.state.is_stopped, poll)?
        };
        received?.map_err(|error| error.to_string())
    }

    /// Only the main thread handles signals, and an engine may have it waiting for this one.
    fn has_waited_past_ctrl_c(&self, interrupted_at: &mut Option<Instant>) -> bool {
        let watch = self.interrupts.as_ref().filter(|watch| watch.is_interrupted());
        watch.is_some_and(|watch| interrupted_at.get_or_insert_with(Instant::now).elapsed() >= watch.delay)
    }

    fn is_interrupted(&self) -> bool {
        self.interrupts.as_ref().is_some_and(InterruptWatch::is_interrupted)
    }
}

impl Drop for Batches {
    /// An engine whose own thread met Ctrl-C may let go of the stream on the main thread, as its call fails. Python would
    /// otherwise raise `KeyboardInterrupt` a moment later, inside the program's handler for that failure.
    fn drop(&mut self) {
        if self.receiver.get().is_some() && self.is_interrupted() && is_python_thread() {
            Python::try_attach(|py| {
                let unwinding = PyErr::take(py);
                _ = py.check_signals().map_err(|error| raise_at_call(py, error));
                unwinding.map(|error| error.restore(py))
            });
        }
    }
}

impl Iterator for Batches {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.state.has_ended.load(SeqCst) {
            return None;
        }
        let received = self.receive();
        self.state.has_ended.store(matches!(received, Ok(None)), SeqCst);
        received
            .map_err(|message| ArrowError::ExternalError(message.trim_end_matches(": ").into()))
            .transpose()
    }
}
