//! Noticing a disk that has stopped answering.
//!
//! A slow or overloaded disk finishes some call now and then, so the sign of a hung one is that calls are pending and
//! none finishes. Reads and writes are judged apart, since the page cache answers reads while the drive answers nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use runtime::FailureDetector;
use tokio::sync::{Notify, watch};

use crate::StoreError;
use crate::store::Shared;

const TICK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Answering,
    /// It may only be slow, so new leases and copies avoid it, and that is all.
    Stalled,
    /// It has been stalled for longer than its recent calls would explain, or has finished other syncs and never one,
    /// so its leases are fenced.
    Silent,
    /// It stays so until every call that is pending has returned.
    Hung,
}

#[derive(Default)]
pub(crate) struct Watchdog {
    reads: Calls,
    writes: Calls,
    call_begun: Notify,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct Calls {
    begun: AtomicU64,
    /// Calls are numbered as they begin.
    pending: Mutex<BTreeSet<u64>>,
    finished: AtomicU64,
}

/// Counts as pending until it is dropped.
struct Pending<'a>(&'a Calls, u64);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.pending.lock().remove(&self.1);
    }
}

impl Watchdog {
    pub fn read<T>(&self, call: impl Future<Output = T>) -> impl Future<Output = T> {
        self.watch(&self.reads, call)
    }

    /// `call` should end in a sync, since the page cache takes a write whatever the drive does.
    pub fn write<T>(&self, call: impl Future<Output = T>) -> impl Future<Output = T> {
        self.watch(&self.writes, call)
    }

    async fn watch<T>(&self, calls: &Calls, call: impl Future<Output = T>) -> T {
        let number = calls.begun.fetch_add(1, SeqCst);
        let was_idle = {
            let mut pending = calls.pending.lock();
            pending.insert(number);
            pending.len() == 1
        };
        let _pending = Pending(calls, number);
        if was_idle {
            self.call_begun.notify_one();
        }
        let outcome = call.await;
        calls.finished.fetch_add(1, SeqCst);
        outcome
    }

    /// True of a silent or a hung disk too.
    pub fn is_stalled(&self) -> bool {
        *self.state.borrow() != State::Answering
    }

    /// True of a hung disk too.
    pub fn is_silent(&self) -> bool {
        matches!(*self.state.borrow(), State::Silent | State::Hung)
    }

    pub fn is_hung(&self) -> bool {
        *self.state.borrow() == State::Hung
    }

    /// Resolves when the disk next stalls, hangs or answers again.
    pub async fn changed(&self) {
        let _ = self.state.subscribe().changed().await;
    }
}

impl Shared {
    pub async fn watch_for_hangs(self: Arc<Self>) {
        let watchdog = &self.watchdog;
        let detector = FailureDetector::new(self.config.silence_timeout, TICK_INTERVAL);
        let mut oldest_write = detector.clone();
        let mut detectors = [(&watchdog.reads, detector.clone()), (&watchdog.writes, detector)];
        loop {
            let (mut is_idle, mut is_silent, mut silence) = (true, false, Duration::ZERO);
            for (calls, detector) in &mut detectors {
                let is_waiting = !calls.pending.lock().is_empty();
                is_idle &= !is_waiting;
                is_silent |= detector.tick(calls.finished.load(SeqCst), is_waiting, runtime::now()).is_some();
                silence = silence.max(detector.silence());
            }
            // One sync can be lost while the others go on. Only the end of the oldest counts as a reply here.
            let oldest = watchdog.writes.pending.lock().first().copied();
            oldest_write.tick(oldest.unwrap_or(u64::MAX), oldest.is_some(), runtime::now());
            is_silent |= oldest_write.silence() >= self.config.hang_timeout;
            let before = *watchdog.state.borrow();
            let state = match before {
                State::Hung if !is_idle => State::Hung,
                _ if silence >= self.config.hang_timeout => State::Hung,
                _ if is_silent => State::Silent,
                _ if silence >= self.config.stall_timeout => State::Stalled,
                _ => State::Answering,
            };
            if state != before {
                watchdog.state.send_replace(state);
                if state == State::Hung {
                    runtime::cover("a disk hung");
                    self.fail_waiting_appends(&self.write_failed(&self.hang()), |_| true);
                }
            }
            runtime::sleep(TICK_INTERVAL).await;
            if is_idle {
                watchdog.call_begun.notified().await;
            }
        }
    }

    fn hang(&self) -> std::io::Error {
        let limit = self.config.hang_timeout;
        std::io::Error::other(format!("it is hung, with no answer to a read or a sync for over {limit:?}"))
    }

    pub fn hang_error(&self) -> StoreError {
        self.describe(&self.hang())
    }

    /// Doesn't start `work` on a hung disk, and stops waiting for it if the disk hangs.
    pub async fn unless_hung<T, E: From<StoreError>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut state = self.watchdog.state.subscribe();
        let hung = async { drop(state.wait_for(|state| *state == State::Hung).await) };
        tokio::select! {
            biased;
            () = hung => Err(self.hang_error().into()),
            done = work => done,
        }
    }
}
