//! One process's writer behind a Python `Appender`.
//!
//! The main thread's latest record is *held* until its `Ack` has [reached the caller](crate::receipt), so that it can be
//! withdrawn if Ctrl-C makes the `append` raise. All of this must also work once Python has shut down.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use client::{AppendError, Bytes, Error, NewRecord, Offset, Reservation};
use pyo3::Python;

use crate::process::{ProcessRuntime, lock};
use crate::receipt::CallSite;

/// How often another thread looks whether a held record's `Ack` has arrived. In `list(map(append, stdin))` no Python code runs
/// that could release it sooner.
const ARRIVAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Writer {
    pub runtime: ProcessRuntime,
    pub path: String,
    pub appender: client::Appender,
    /// The program has had an exception for the failure of this writer.
    is_failure_reported: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Oldest first. There are several only if a signal's handler appends.
    held: Vec<Held>,
    has_timer: bool,
    /// A held record was refused on its release, which the client's own flush doesn't know.
    late_refusal: Option<AppendError>,
}

/// A record that has been copied out of Python.
pub struct OwnedRecord {
    pub key: Option<Bytes>,
    pub headers: Vec<(String, Bytes)>,
    pub value: Bytes,
}

impl OwnedRecord {
    pub fn borrowed(&self) -> NewRecord<'_> {
        NewRecord { key: self.key.as_deref(), headers: &self.headers, value: &self.value }
    }

    fn submit(&self, appender: &client::Appender, reservation: Reservation) -> Result<client::Ack, Error> {
        appender.submit(reservation, self.borrowed(), Some(&self.value), None)
    }
}

struct Held {
    record: OwnedRecord,
    reservation: Reservation,
    outcome: Outcome,
    site: CallSite,
    /// It was there when the timer last looked.
    is_overdue: bool,
}

/// What has become of one record.
#[derive(Clone)]
pub struct Outcome(Arc<Mutex<Stage>>);

enum Stage {
    Held,
    Queued(client::Ack),
    Done(Result<Offset, AppendError>),
}

impl Outcome {
    pub fn of(ack: client::Ack) -> Self {
        Self::new(Stage::Queued(ack))
    }

    fn new(stage: Stage) -> Self {
        Self(Arc::new(Mutex::new(stage)))
    }

    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub fn is_held(&self) -> bool {
        matches!(*lock(&self.0), Stage::Held)
    }

    pub fn poll(&self, context: &mut Context<'_>) -> Poll<Result<Offset, AppendError>> {
        let mut stage = lock(&self.0);
        loop {
            match &mut *stage {
                Stage::Held => unreachable!("a record is released before it is waited for"),
                Stage::Queued(ack) => *stage = Stage::Done(ready!(Pin::new(ack).poll(context))),
                Stage::Done(outcome) => return Poll::Ready(outcome.clone()),
            }
        }
    }
}

impl Writer {
    pub fn new(runtime: ProcessRuntime, path: String, appender: client::Appender) -> Self {
        Self { runtime, path, appender, is_failure_reported: AtomicBool::new(false), state: Mutex::default() }
    }

    /// Queues a record whose call can't be interrupted as it returns.
    pub fn queue(
        &self,
        py: Python<'_>,
        reservation: Reservation,
        record: &OwnedRecord,
    ) -> Result<client::Ack, Error> {
        self.release_arrived(py);
        let _entered = self.runtime.enter();
        record.submit(&self.appender, reservation)
    }

    /// Holds a record of the main thread, until it is released or withdrawn.
    pub fn hold(
        self: &Arc<Self>,
        site: CallSite,
        reservation: Reservation,
        record: OwnedRecord,
    ) -> Result<Outcome, Error> {
        if let Some(cause) = self.appender.closing_cause() {
            return Err(cause);
        }
        let outcome = Outcome::new(Stage::Held);
        let mut state = lock(&self.state);
        state.held.push(Held { record, reservation, outcome: outcome.clone(), site, is_overdue: false });
        if !std::mem::replace(&mut state.has_timer, true) {
            self.runtime.spawn(self.clone().check_arrivals());
        }
        Ok(outcome)
    }

    /// Queues a record whose `Ack` has arrived, if it is still held.
    pub fn release(&self, outcome: &Outcome) {
        self.release_if(|held| held.outcome.is(outcome));
    }

    /// Queues each held record but those whose `append` a hook may yet make raise.
    pub fn release_arrived(&self, py: Python<'_>) {
        // Looking at frames can run any Python code, so the state isn't locked meanwhile.
        let held = Vec::from_iter(lock(&self.state).held.iter().map(|it| (it.site, it.outcome.clone())));
        for (_, outcome) in held.iter().filter(|(site, _)| !site.is_delayed(py)) {
            self.release(outcome);
        }
    }

    /// For the end of the process, when no `append` can raise any more.
    pub fn release_all(&self) {
        self.release_if(|_| true);
    }

    fn release_if(&self, is_released: impl Fn(&Held) -> bool) {
        let State { held, late_refusal, .. } = &mut *lock(&self.state);
        let _entered = self.runtime.enter();
        for Held { record, reservation, outcome, .. } in held.extract_if(.., |it| is_released(it)) {
            *lock(&outcome.0) = match record.submit(&self.appender, reservation) {
                Ok(ack) => Stage::Queued(ack),
                Err(cause) => Stage::Done(Err(late_refusal.insert(AppendError::Refused(cause)).clone())),
            };
        }
    }

    /// Takes back a record whose `append` has raised.
    pub fn withdraw(&self, outcome: &Outcome) {
        lock(&self.state).held.retain(|held| !held.outcome.is(outcome));
    }

    /// It takes the GIL only for a record that has been held for a whole interval.
    async fn check_arrivals(self: Arc<Self>) {
        loop {
            tokio::time::sleep(ARRIVAL_CHECK_INTERVAL).await;
            let has_overdue = {
                let mut state = lock(&self.state);
                if state.held.is_empty() {
                    state.has_timer = false;
                    return;
                }
                let has_overdue = state.held[0].is_overdue;
                state.held.iter_mut().for_each(|held| held.is_overdue = true);
                has_overdue
            };
            if has_overdue {
                let writer = self.clone();
                _ = tokio::task::spawn_blocking(move || Python::try_attach(|py| writer.release_arrived(py)))
                    .await;
            }
        }
    }

    pub async fn await_nothing_held(&self) {
        while !lock(&self.state).held.is_empty() {
            tokio::time::sleep(ARRIVAL_CHECK_INTERVAL).await;
        }
    }

    /// It covers no record that is still held, whose `append` hasn't returned.
    pub async fn flush(&self) -> Result<(), AppendError> {
        self.appender.flush().await?;
        lock(&self.state).late_refusal.clone().map_or(Ok(()), Err)
    }

    pub fn note_failure_reported(&self) {
        self.is_failure_reported.store(true, SeqCst);
    }

    /// Flushes, and gives the failure unless the program knows of it.
    pub async fn unreported_failure(&self) -> Option<AppendError> {
        self.flush().await.err().filter(|_| !self.is_failure_reported.load(SeqCst))
    }
}
