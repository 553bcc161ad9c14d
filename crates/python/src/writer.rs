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
use tokio::time::Instant;

use crate::process::{ProcessRuntime, lock};
use crate::receipt::is_delayed_by_handler;

/// The longest that a record is held, unless a signal's handler is running. In `list(map(append, stdin))` no Python code runs
/// that could release it sooner.
pub const HOLD_TIMEOUT: Duration = Duration::from_millis(100);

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
    latest: Option<Latest>,
    has_timer: bool,
    /// A held record was refused on its release, which the client's own flush doesn't know.
    late_refusal: Option<AppendError>,
}

impl State {
    /// The program was told that an orphan wasn't queued, so the main thread's next record takes its place if they are equal.
    fn adopt_orphan(&mut self, next: &OwnedRecord) -> Option<Outcome> {
        let latest = self.latest.as_mut()?;
        (std::mem::take(&mut latest.is_orphan) && latest.record == *next).then(|| latest.outcome.clone())
    }
}

/// A record that has been copied out of Python.
#[derive(PartialEq)]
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

/// The main thread's latest record.
struct Latest {
    record: OwnedRecord,
    outcome: Outcome,
    /// `None` once the record has been released.
    held: Option<Reservation>,
    release_at: Instant,
    /// Its `append` raised after it had been released.
    is_orphan: bool,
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
    fn new(stage: Stage) -> Self {
        Self(Arc::new(Mutex::new(stage)))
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

    /// Queues a record of a thread that can't be interrupted.
    pub fn queue(&self, reservation: Reservation, record: &OwnedRecord) -> Result<Outcome, Error> {
        self.release();
        let _entered = self.runtime.enter();
        Ok(Outcome::new(Stage::Queued(record.submit(&self.appender, reservation)?)))
    }

    /// Queues a record whose outcome only a flush will give.
    pub fn queue_unwatched(
        &self,
        reservation: Reservation,
        record: &OwnedRecord,
        is_main_thread: bool,
    ) -> Result<(), Error> {
        let mut state = lock(&self.state);
        self.release_in(&mut state);
        if is_main_thread && state.adopt_orphan(record).is_some() {
            return Ok(());
        }
        let _entered = self.runtime.enter();
        record.submit(&self.appender, reservation).map(drop)
    }

    /// Holds a record of the main thread, until it is released or withdrawn.
    pub fn hold(self: &Arc<Self>, reservation: Reservation, record: OwnedRecord) -> Result<Outcome, Error> {
        if let Some(cause) = self.appender.closing_cause() {
            return Err(cause);
        }
        let mut state = lock(&self.state);
        self.release_in(&mut state);
        if let Some(outcome) = state.adopt_orphan(&record) {
            return Ok(outcome);
        }
        let outcome = Outcome::new(Stage::Held);
        state.latest = Some(Latest {
            record,
            outcome: outcome.clone(),
            held: Some(reservation),
            release_at: Instant::now() + HOLD_TIMEOUT,
            is_orphan: false,
        });
        if !std::mem::replace(&mut state.has_timer, true) {
            self.runtime.spawn(self.clone().release_when_overdue());
        }
        Ok(outcome)
    }

    /// Queues the record that is held, if there is one.
    pub fn release(&self) {
        self.release_in(&mut lock(&self.state));
    }

    fn release_in(&self, state: &mut State) {
        let Some(latest) = &mut state.latest else { return };
        let Some(reservation) = latest.held.take() else { return };
        let _entered = self.runtime.enter();
        *lock(&latest.outcome.0) = match latest.record.submit(&self.appender, reservation) {
            Ok(ack) => Stage::Queued(ack),
            Err(cause) => Stage::Done(Err(state.late_refusal.insert(AppendError::Refused(cause)).clone())),
        };
    }

    /// Takes back a record whose `append` has raised.
    pub fn withdraw(&self, outcome: &Outcome) {
        let mut state = lock(&self.state);
        if let Some(latest) = state.latest.as_mut().filter(|it| Arc::ptr_eq(&it.outcome.0, &outcome.0)) {
            latest.is_orphan = latest.held.take().is_none();
        }
    }

    async fn release_when_overdue(self: Arc<Self>) {
        while let Some(next_check) = self.release_if_overdue() {
            tokio::time::sleep_until(next_check).await;
            self.await_handler().await;
        }
    }

    /// Waits while a record is held, and a signal's handler may yet make its `append` raise.
    pub async fn await_handler(&self) {
        let is_held = || lock(&self.state).latest.as_ref().is_some_and(|it| it.held.is_some());
        while is_held() && is_delayed_by_handler().await {
            tokio::time::sleep(HOLD_TIMEOUT).await;
        }
    }

    /// Gives the time to look again. It goes on looking while records come, so that each needn't start a timer.
    fn release_if_overdue(&self) -> Option<Instant> {
        let mut state = lock(&self.state);
        let next_check = state.latest.as_ref().map(|it| it.release_at).filter(|at| Instant::now() < *at);
        if next_check.is_none() {
            self.release_in(&mut state);
            state.has_timer = false;
        }
        next_check
    }

    pub async fn flush(&self) -> Result<(), AppendError> {
        self.release();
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
