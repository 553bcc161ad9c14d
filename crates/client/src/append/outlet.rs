//! Everything that one client is appending to one file.
//!
//! A record is sent by the task that appends it, and acknowledged by the connection's task. Nothing else runs
//! for it, and no timer is set, unless something goes wrong. That is the [`supervisor`](super::supervisor)'s job.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::frame::crc;
use protocol::messages::data::{Append, Appended};
use protocol::messages::namespace::Opened;
use protocol::{FileId, Lease, Sequence, Version, WriterId};
use rpc::{CallError, Connection, Payload};
use runtime::Instant;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore, oneshot};

use super::flood::Flood;
use super::receipts::{Receipt, Receipts};
use super::route::{Advice, Route};
use super::supervisor::supervise;
use super::writer::{Answer, FlightId, Writer};
use crate::{AppendError, Client, Error};

/// A client's outlets. Each is here for as long as it has a writer.
#[derive(Default)]
pub struct Outlets(Mutex<FxHashMap<FileId, Weak<Outlet>>>);

pub struct Outlet {
    pub client: Client,
    pub file: FileId,
    /// Wakes the supervisor.
    pub news: Notify,
    state: Mutex<State>,
}

struct State {
    route: Route,
    /// To the route's primary.
    connection: Option<Connection>,
    flood: Flood,
    /// `connection` is the one for floods.
    set_apart: bool,
    slots: FxHashMap<WriterId, Slot>,
    /// Writers that take turns to send, a batch each.
    turns: VecDeque<WriterId>,
    outstanding_records: u64,
    wire_bytes: usize,
    /// The supervisor has no timer set.
    asleep: bool,
    /// What each last said that was wrong, to explain a record that is given up on.
    coordinator_trouble: Option<Error>,
    primary_trouble: Option<Error>,
    /// Why nothing more can be appended, and since when: the file is removed, or the token no longer reaches it.
    barred: Option<(Error, Instant)>,
}

struct Slot {
    writer: Writer<Receipt>,
    receipts: Receipts,
    has_turn: bool,
    /// Its appender is gone. The slot stays until its records have their outcomes.
    detached: bool,
}

/// A request that awaits its answer.
#[derive(Clone, Copy)]
struct Sent {
    writer: WriterId,
    flight: FlightId,
    at: Instant,
}

pub enum Duty {
    Watch(Advice),
    Sleep,
    Retire,
}

impl Outlet {
    /// Adds a writer to the file's outlet, which is started if need be.
    pub fn attach(client: &Client, opened: &Opened, id: WriterId, room: Arc<Semaphore>) -> Arc<Self> {
        let mut outlets = client.shared.outlets.0.lock();
        // A removed file can be restored, and its new appenders must not inherit the verdict.
        let running = outlets.get(&opened.file).and_then(Weak::upgrade).filter(|outlet| !outlet.is_barred());
        let outlet = running.unwrap_or_else(|| {
            let state = Mutex::new(State::new(Route::new(opened.chunk_size)));
            let outlet =
                Arc::new(Self { client: client.clone(), file: opened.file, news: Notify::new(), state });
            outlets.insert(opened.file, Arc::downgrade(&outlet));
            runtime::spawn(supervise(outlet.clone()));
            outlet
        });
        let slot = Slot {
            writer: Writer::new(id, opened.chunk_size),
            receipts: Receipts::new(room),
            has_turn: false,
            detached: false,
        };
        outlet.state.lock().slots.insert(id, slot);
        outlet
    }

    pub fn detach(&self, id: WriterId) {
        self.state.lock().with_slot(id, |slot| slot.detached = true);
        self.news.notify_one();
    }

    pub fn append(
        self: &Arc<Self>,
        id: WriterId,
        payload: Bytes,
        give_up_after: Duration,
        receipt: Receipt,
    ) -> Result<Sequence, Error> {
        let (checksum, now) = (crc(&payload), runtime::now());
        let mut state = self.state.lock();
        if let Some((cause, _)) = &state.barred {
            return Err(cause.clone());
        }
        if state.outstanding_records == 0 {
            state.route.handle_progress(now);
        }
        if std::mem::take(&mut state.asleep) {
            self.news.notify_one();
        }
        let sequence =
            state.with_slot(id, |slot| slot.writer.push(payload, checksum, now + give_up_after, receipt));
        self.take_turn(&mut state, id);
        self.send(&mut state, now);
        Ok(sequence.expect("a slot outlives its appender"))
    }

    pub fn flush(&self, id: WriterId) -> oneshot::Receiver<Result<(), AppendError>> {
        let flushed =
            self.state.lock().with_slot(id, |slot| slot.receipts.flush(slot.writer.outstanding().end));
        flushed.expect("a slot outlives its appender")
    }

    fn take_turn(&self, state: &mut State, id: WriterId) {
        if let Some(slot) = state.slots.get_mut(&id)
            && !slot.has_turn
            && slot.writer.wants_to_send(self.client.config())
        {
            slot.has_turn = true;
            state.turns.push_back(id);
        }
    }

    /// Sends batches until there are none, or the file has had its share of the connection.
    fn send(self: &Arc<Self>, state: &mut State, now: Instant) {
        let config = self.client.config();
        if state.flood.is_on(now) != state.set_apart {
            // Requests on two connections could overtake each other (S8).
            if state.wire_bytes > 0 {
                return;
            }
            runtime::cover("a flooded file changes connections");
            (state.connection, state.set_apart) = (None, !state.set_apart);
        }
        let pool = if state.set_apart { &self.client.shared.floods } else { &self.client.shared.appends };
        while state.wire_bytes < config.wire_bytes
            && state.barred.is_none()
            && let Some((lease, mark)) = state.route.poll_open(now, config)
            && let Some(id) = state.turns.pop_front()
        {
            let Some(slot) = state.slots.get_mut(&id) else { continue };
            slot.has_turn = false;
            let Some(batch) = slot.writer.poll_batch(mark, config) else { continue };
            state.wire_bytes += batch.bytes;
            state.connection.take_if(|connection| connection.is_closed());
            let connection = state.connection.get_or_insert_with(|| pool.get(&lease.primary().addr));

            let request =
                Append { lease: lease.id, writer: id, oldest_outstanding: batch.oldest_outstanding };
            let write = |out: &mut Payload| {
                for (header, payload) in batch.frames() {
                    out.copy(&header.encode());
                    out.share(payload);
                }
            };
            let (outlet, sent) = (Arc::downgrade(self), Sent { writer: id, flight: batch.flight, at: now });
            let then = move |reply| {
                let Some(outlet) = outlet.upgrade() else { return };
                let (now, mut state) = (runtime::now(), outlet.state.lock());
                outlet.handle_reply(&mut state, sent, reply, now);
                outlet.send(&mut state, now);
            };
            match connection.send_then(&request, batch.bytes, write, then) {
                Ok(()) => self.take_turn(state, id),
                Err(error) => self.handle_reply(state, sent, Err(error), now),
            }
        }
    }

    fn handle_reply(
        &self,
        state: &mut State,
        Sent { writer: id, flight, at }: Sent,
        reply: Result<Appended, CallError>,
        now: Instant,
    ) {
        if !state.slots.get(&id).is_some_and(|slot| slot.writer.awaits(flight)) {
            return;
        }
        let answer = match reply {
            Ok(Appended { offsets, commit }) => {
                state.route.handle_mark(commit, now);
                state.flood.handle_answer(commit, at, state.wire_bytes, now, self.client.config());
                if !offsets.is_empty() {
                    state.route.handle_progress(now);
                    (state.coordinator_trouble, state.primary_trouble) = (None, None);
                }
                Answer::Stored(offsets)
            }
            Err(error) => {
                let answer = if error.is_in_doubt() { Answer::InDoubt } else { Answer::Refused };
                if state.route.handle_failure(now, self.client.config()) {
                    state.primary_trouble = Some(match error {
                        CallError::Refused(refusal) => refusal.into(),
                        // The cluster isn't out of reach unless its coordinators are.
                        lost => Error::Unavailable(format!("the file has no working primary: {lost}")),
                    });
                    self.news.notify_one();
                }
                answer
            }
        };
        state.with_slot(id, |Slot { writer, receipts, .. }| {
            writer.handle_answer(flight, answer, |receipt, outcome| receipts.settle(receipt, outcome, None));
        });
        self.take_turn(state, id);
    }

    /// Takes in the coordinator's answer to `AwaitLease`. Returns whether requests were left unanswered.
    pub fn handle_lease(&self, reply: Result<Option<Lease>, Error>) -> bool {
        let mut state = self.state.lock();
        if let Err(cause @ (Error::Removed | Error::Unauthenticated(_) | Error::Forbidden(_))) = &reply {
            state.barred.get_or_insert((cause.clone(), runtime::now()));
        }
        state.coordinator_trouble = reply.as_ref().err().cloned();
        if !reply.ok().flatten().is_some_and(|lease| state.route.handle_lease(lease, runtime::now())) {
            return false;
        }
        state.flood.handle_lease();
        let abandons_requests = state.wire_bytes > 0;
        (state.connection, state.primary_trouble) = (None, None);
        for id in state.writers() {
            state.with_slot(id, |slot| slot.writer.start_again());
        }
        abandons_requests
    }

    /// Does whatever the passing of time calls for, and says what the supervisor should do next.
    pub fn tick(self: &Arc<Self>) -> Duty {
        let now = runtime::now();
        let mut state = self.state.lock();
        let (barred_for, cause) = (state.barred.as_ref().map(|(_, since)| now - *since), state.cause());
        for id in state.writers() {
            state.with_slot(id, |Slot { writer, receipts, .. }| {
                // An answer that is on its way is worth a short wait, since without it the outcome is unknown.
                let is_barred = barred_for.is_some_and(|time| {
                    writer.wire_bytes() == 0 || time >= self.client.config().connect_timeout
                });
                let is_due = |deadline| is_barred || deadline <= now;
                writer.give_up(is_due, |receipt, outcome| receipts.settle(receipt, outcome, Some(&cause)));
            });
            self.take_turn(&mut state, id);
        }
        self.send(&mut state, now);
        if state.outstanding_records > 0 {
            return Duty::Watch(state.route.advise(now, self.client.config()));
        }
        state.asleep = true;
        drop(state);
        self.retire_if_unused()
    }

    fn retire_if_unused(self: &Arc<Self>) -> Duty {
        let mut outlets = self.client.shared.outlets.0.lock();
        let state = self.state.lock();
        if state.slots.is_empty() || state.barred.is_some() {
            outlets.retain(|_, outlet| outlet.as_ptr() != Arc::as_ptr(self));
            return Duty::Retire;
        }
        Duty::Sleep
    }

    pub fn is_barred(&self) -> bool {
        self.state.lock().barred.is_some()
    }

    pub fn cause(&self) -> Error {
        self.state.lock().cause()
    }

    pub fn awaits_answers(&self) -> bool {
        self.state.lock().wire_bytes > 0
    }

    pub fn version(&self) -> Version {
        self.state.lock().route.version()
    }

    pub fn lease(&self) -> Option<Lease> {
        self.state.lock().route.lease().cloned()
    }

    pub fn connection(&self) -> Option<Connection> {
        self.state.lock().connection.clone()
    }
}

impl State {
    fn new(route: Route) -> Self {
        Self {
            route,
            connection: None,
            flood: Flood::default(),
            set_apart: false,
            slots: FxHashMap::default(),
            turns: VecDeque::new(),
            outstanding_records: 0,
            wire_bytes: 0,
            asleep: false,
            coordinator_trouble: None,
            primary_trouble: None,
            barred: None,
        }
    }

    fn writers(&self) -> Vec<WriterId> {
        self.slots.keys().copied().collect()
    }

    /// Changes a slot, keeps the file's totals in step with it, and drops it once it is done with.
    fn with_slot<T>(&mut self, id: WriterId, change: impl FnOnce(&mut Slot) -> T) -> Option<T> {
        let slot = self.slots.get_mut(&id)?;
        let count = |slot: &Slot| slot.writer.outstanding().end - slot.writer.outstanding().start;
        self.outstanding_records -= count(slot);
        self.wire_bytes -= slot.writer.wire_bytes();
        let result = change(slot);
        slot.receipts.give_back_room();
        if slot.detached && count(slot) == 0 {
            self.slots.remove(&id);
        } else {
            self.outstanding_records += count(slot);
            self.wire_bytes += slot.writer.wire_bytes();
        }
        Some(result)
    }

    fn cause(&self) -> Error {
        if let Some((cause, _)) = &self.barred {
            return cause.clone();
        }
        let silence = || match self.route.lease() {
            Some(lease) => format!("the file's primary, {}, didn't answer in time", lease.primary().addr),
            None => "the coordinator didn't give the file a primary in time".to_owned(),
        };
        let trouble = self.coordinator_trouble.as_ref().or(self.primary_trouble.as_ref());
        trouble.cloned().unwrap_or_else(|| Error::Unavailable(silence()))
    }
}
