//! A node's way to stderr. Only one thread ever waits for whoever reads that, and lines are dropped while it is far behind.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A rack's death under 20,000 open files logs about 3 MB at once.
const QUEUED_BYTES_MAX: usize = 8 << 20;
/// How long a process that is ending waits for its last lines to be taken.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: VecDeque::new(), bytes: 0, unreported_drops: 0 });
static HAS_LINES: Condvar = Condvar::new();
static IS_FLUSHED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Of those lines, and of the one that is being written.
    bytes: usize,
    unreported_drops: u64,
}

/// Takes one whole line at each write.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        push(line, QUEUED_BYTES_MAX);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start() -> io::Result<()> {
    std::thread::Builder::new().name("log".to_owned()).spawn(write_lines).map(drop)
}

/// Queues why the process is ending, however long the queue is.
pub fn say_last(words: &str) {
    push(format!("{words}\n").as_bytes(), usize::MAX);
}

pub fn flush() {
    drop(IS_FLUSHED.wait_timeout_while(queue(), FLUSH_TIMEOUT, |queue| queue.bytes > 0));
}

fn push(line: &[u8], bytes_max: usize) {
    let mut queue = queue();
    if queue.bytes + line.len() > bytes_max {
        queue.unreported_drops += 1;
        monitor::DROPPED_LOG_LINES.fetch_add(1, Relaxed);
    } else {
        queue.bytes += line.len();
        queue.lines.push_back(line.to_vec());
        HAS_LINES.notify_one();
    }
}

fn write_lines() {
    loop {
        let waited = HAS_LINES.wait_while(queue(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
        // One write for each line keeps it whole in a pipe that several nodes share.
        if io::stderr().write_all(&line).is_err() {
            monitor::DROPPED_LOG_LINES.fetch_add(1, Relaxed);
        }
        let mut queue = queue();
        queue.bytes -= line.len();
        if queue.bytes == 0 {
            IS_FLUSHED.notify_all();
            let count = std::mem::take(&mut queue.unreported_drops);
            drop(queue);
            if count > 0 {
                tracing::warn!(count, "lines of this log were dropped, since its reader fell behind");
            }
        }
    }
}

fn queue() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}
