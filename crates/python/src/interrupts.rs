//! Seeing Ctrl-C from a thread that may not take the GIL. Python writes the number of each signal to a socket, which
//! `tallyfs/_interrupts.py` gives it.

use std::io::{self, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use pyo3::prelude::*;

use crate::process::lock;

const SIGINT: u8 = 2;

/// One process's socket. It lasts until the process ends.
struct Signals {
    pid: u32,
    reader: UnixStream,
    writer: UnixStream,
    interrupt_count: AtomicUsize,
}

impl Signals {
    fn current(_: Python<'_>) -> io::Result<&'static Self> {
        static CURRENT: Mutex<Option<&'static Signals>> = Mutex::new(None);
        let (mut current, pid) = (lock(&CURRENT), std::process::id());
        if let Some(signals) = current.filter(|signals| signals.pid == pid) {
            return Ok(signals);
        }
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        let signals = Self { pid, reader, writer, interrupt_count: AtomicUsize::new(0) };
        Ok(current.insert(Box::leak(Box::new(signals))))
    }

    fn count_interrupts(&self) -> usize {
        let mut numbers = [0; 256];
        while let Ok(length @ 1..) = (&self.reader).read(&mut numbers) {
            self.interrupt_count.fetch_add(usize::from(numbers[..length].contains(&SIGINT)), SeqCst);
        }
        self.interrupt_count.load(SeqCst)
    }
}

#[pyfunction]
pub fn wakeup_fd(py: Python<'_>) -> io::Result<RawFd> {
    Ok(Signals::current(py)?.writer.as_raw_fd())
}

/// Whether Ctrl-C has been pressed since this was made.
pub struct InterruptWatch {
    signals: &'static Signals,
    earlier_count: usize,
    /// How long an engine's thread goes on waiting for a batch once it has seen Ctrl-C.
    pub delay: Duration,
}

impl InterruptWatch {
    /// `None` if Ctrl-C is to end no scan.
    pub fn start(py: Python<'_>) -> PyResult<Option<Self>> {
        let seconds: Option<f64> = py.import("tallyfs._interrupts")?.call_method0("watch")?.extract()?;
        let Some(delay) = seconds.map(Duration::from_secs_f64) else { return Ok(None) };
        let signals = Signals::current(py)?;
        Ok(Some(Self { signals, earlier_count: signals.count_interrupts(), delay }))
    }

    pub fn is_interrupted(&self) -> bool {
        self.signals.count_interrupts() != self.earlier_count
    }
}

/// Whether this is the thread that runs signal handlers.
pub fn is_main_thread(py: Python<'_>) -> PyResult<bool> {
    py.import("tallyfs._interrupts")?.call_method0("is_main_thread")?.extract()
}

/// Has a signal handler's exception come out of the engine's call, and gives its text for the stream.
pub fn raise_at_call(py: Python<'_>, error: PyErr) -> String {
    let text = error.to_string();
    _ = py.import("tallyfs._interrupts").and_then(|it| it.call_method1("raise_at_call", (error,)));
    text
}
