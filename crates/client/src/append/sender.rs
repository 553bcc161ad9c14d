//! The sender for one file: it batches and sends the records of all of a client's writers on that file, and handles
//! the replies.
//!
//! A record is sent by the task that appends it, and acknowledged by the connection's task. No other task runs for
//! it, and no timer is set. Timeouts and failover are the [`supervisor`](super::supervisor)'s job.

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

use super::acks::{AckSender, PendingAcks};
use super::flood::Flood;
use super::route::{Route, StallChecks};
use super::supervisor::supervise;
use super::writer::{Reply, RequestId, Writer};
use crate::{AppendError, Client, Error};

/// A client's senders, by file. Each is here for as long as it has a writer.
#[derive(Default)]
pub struct FileSenders(Mutex<FxHashMap<FileId, Weak<FileSender>>>);

pub struct FileSender {
    pub client: Client,
    pub file: FileId,
    pub wake_supervisor: Notify,
    state: Mutex<State>,
}

struct State {
    route: Route,
    /// The connection to the route's primary.
    connection: Option<Connection>,
    flood: Flood,
    /// `connection` is from the pool for busy files, and not the usual one.
    set_apart: bool,
    writers: FxHashMap<WriterId, WriterEntry>,
    /// Writers that have a batch to send. They are served round-robin, a batch each.
    send_queue: VecDeque<WriterId>,
    outstanding_records: u64,
    /// Bytes in flight, over all writers.
    wire_bytes: usize,
    /// The supervisor has no timer set, so the next append must wake it.
    is_supervisor_asleep: bool,
    /// The latest errors from the coordinator and the primary, kept to explain a record that times out.
    last_coordinator_error: Option<Error>,
    last_primary_error: Option<Error>,
    /// Why nothing more can be appended, and since when: the file is removed, or the token no longer allows it.
    fatal_error: Option<(Error, Instant)>,
}

struct WriterEntry {
    writer: Writer<AckSender>,
    acks: PendingAcks,
    /// It is in `send_queue`.
    is_queued: bool,
    /// Its appender has been dropped. The entry stays until its records have their outcomes.
    detached: bool,
}

/// An append request that awaits its reply.
#[derive(Clone, Copy)]
struct SentRequest {
    writer: WriterId,
    request_id: RequestId,
    at: Instant,
}

/// What the supervisor does after a [`FileSender::tick`].
pub enum NextAction {
    /// Records are outstanding: run these checks.
    Monitor(StallChecks),
    /// Nothing is outstanding: wait to be woken.
    Sleep,
    /// No writer is left, or there is a fatal error.
    Exit,
}

impl FileSender {
    /// Adds a writer to the file's sender, and starts the sender if there is none.
    pub fn attach(client: &Client, opened: &Opened, id: WriterId, room: Arc<Semaphore>) -> Arc<Self> {
        let mut senders = client.shared.senders.0.lock();
        // A removed file can be restored, and its new appenders must not inherit the fatal error.
        let running =
            senders.get(&opened.file).and_then(Weak::upgrade).filter(|sender| !sender.has_fatal_error());
        let sender = running.unwrap_or_else(|| {
            let state = Mutex::new(State::new(Route::new(opened.chunk_size)));
            let sender = Arc::new(Self {
                client: client.clone(),
                file: opened.file,
                wake_supervisor: Notify::new(),
                state,
            });
            senders.insert(opened.file, Arc::downgrade(&sender));
            runtime::spawn(supervise(sender.clone()));
            sender
        });
        let entry = WriterEntry {
            writer: Writer::new(id, opened.chunk_size),
            acks: PendingAcks::new(room),
            is_queued: false,
            detached: false,
        };
        sender.state.lock().writers.insert(id, entry);
        sender
    }

    pub fn detach(&self, id: WriterId) {
        self.state.lock().with_writer(id, |entry| entry.detached = true);
        self.wake_supervisor.notify_one();
    }

    pub fn append(
        self: &Arc<Self>,
        id: WriterId,
        payload: Bytes,
        give_up_after: Duration,
        ack: AckSender,
    ) -> Result<Sequence, Error> {
        let (checksum, now) = (crc(&payload), runtime::now());
        let mut state = self.state.lock();
        if let Some((cause, _)) = &state.fatal_error {
            return Err(cause.clone());
        }
        if state.outstanding_records == 0 {
            state.route.handle_progress(now);
        }
        if std::mem::take(&mut state.is_supervisor_asleep) {
            self.wake_supervisor.notify_one();
        }
        let sequence =
            state.with_writer(id, |entry| entry.writer.push(payload, checksum, now + give_up_after, ack));
        self.enqueue_if_ready(&mut state, id);
        self.send(&mut state, now);
        Ok(sequence.expect("a writer's entry outlives its appender"))
    }

    pub fn flush(&self, id: WriterId) -> oneshot::Receiver<Result<(), AppendError>> {
        let flushed =
            self.state.lock().with_writer(id, |entry| entry.acks.flush(entry.writer.outstanding().end));
        flushed.expect("a writer's entry outlives its appender")
    }

    fn enqueue_if_ready(&self, state: &mut State, id: WriterId) {
        if let Some(entry) = state.writers.get_mut(&id)
            && !entry.is_queued
            && entry.writer.wants_to_send(self.client.config())
        {
            entry.is_queued = true;
            state.send_queue.push_back(id);
        }
    }

    /// Sends batches until there are none, or the file has [`Config::wire_bytes`](crate::Config::wire_bytes) in
    /// flight.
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
            && state.fatal_error.is_none()
            && let Some((lease, mark)) = state.route.poll_lease(now, config)
            && let Some(id) = state.send_queue.pop_front()
        {
            let Some(entry) = state.writers.get_mut(&id) else { continue };
            entry.is_queued = false;
            let Some(batch) = entry.writer.poll_batch(mark, config) else { continue };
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
            let (sender, sent) =
                (Arc::downgrade(self), SentRequest { writer: id, request_id: batch.request_id, at: now });
            let then = move |reply| {
                let Some(sender) = sender.upgrade() else { return };
                let (now, mut state) = (runtime::now(), sender.state.lock());
                sender.handle_reply(&mut state, sent, reply, now);
                sender.send(&mut state, now);
            };
            match connection.send_then(&request, batch.bytes, write, then) {
                Ok(()) => self.enqueue_if_ready(state, id),
                Err(error) => self.handle_reply(state, sent, Err(error), now),
            }
        }
    }

    fn handle_reply(
        &self,
        state: &mut State,
        SentRequest { writer: id, request_id, at }: SentRequest,
        reply: Result<Appended, CallError>,
        now: Instant,
    ) {
        if !state.writers.get(&id).is_some_and(|entry| entry.writer.awaits(request_id)) {
            return;
        }
        let reply = match reply {
            Ok(Appended { offsets, commit }) => {
                state.route.handle_commit_mark(commit, now);
                state.flood.handle_reply(commit, at, state.wire_bytes, now, self.client.config());
                if !offsets.is_empty() {
                    state.route.handle_progress(now);
                    (state.last_coordinator_error, state.last_primary_error) = (None, None);
                }
                Reply::Stored(offsets)
            }
            Err(error) => {
                let reply = if error.is_in_doubt() { Reply::InDoubt } else { Reply::Refused };
                if state.route.handle_failure(now, self.client.config()) {
                    state.last_primary_error = Some(match error {
                        CallError::Refused(refusal) => refusal.into(),
                        // Not `Unreachable`, which is for a cluster whose coordinators don't answer.
                        lost => Error::Unavailable(format!("the file has no working primary: {lost}")),
                    });
                    self.wake_supervisor.notify_one();
                }
                reply
            }
        };
        state.with_writer(id, |WriterEntry { writer, acks, .. }| {
            writer.handle_reply(request_id, reply, |ack, outcome| acks.complete(ack, outcome, None));
        });
        self.enqueue_if_ready(state, id);
    }

    /// Handles the coordinator's reply to `AwaitLease`. A newer lease makes every writer resend its outstanding
    /// records. Returns whether that abandoned any requests in flight.
    pub fn handle_lease(&self, reply: Result<Option<Lease>, Error>) -> bool {
        let mut state = self.state.lock();
        if let Err(cause @ (Error::Removed | Error::Unauthenticated(_) | Error::Forbidden(_))) = &reply {
            state.fatal_error.get_or_insert((cause.clone(), runtime::now()));
        }
        state.last_coordinator_error = reply.as_ref().err().cloned();
        if !reply.ok().flatten().is_some_and(|lease| state.route.handle_lease(lease, runtime::now())) {
            return false;
        }
        state.flood.handle_lease();
        let abandons_requests = state.wire_bytes > 0;
        (state.connection, state.last_primary_error) = (None, None);
        for id in state.writer_ids() {
            state.with_writer(id, |entry| entry.writer.resend_outstanding());
        }
        abandons_requests
    }

    /// Fails the records that have timed out, sends what a back-off had delayed, and says what the supervisor should
    /// do next.
    pub fn tick(self: &Arc<Self>) -> NextAction {
        let now = runtime::now();
        let mut state = self.state.lock();
        let (fatal_error_age, cause) =
            (state.fatal_error.as_ref().map(|(_, since)| now - *since), state.timeout_cause());
        for id in state.writer_ids() {
            state.with_writer(id, |WriterEntry { writer, acks, .. }| {
                // After a fatal error, requests in flight get a short wait, since without a reply the outcome is unknown.
                let is_abandoned = fatal_error_age.is_some_and(|time| {
                    writer.wire_bytes() == 0 || time >= self.client.config().connect_timeout
                });
                let is_due = |deadline| is_abandoned || deadline <= now;
                writer.give_up(is_due, |ack, outcome| acks.complete(ack, outcome, Some(&cause)));
            });
            self.enqueue_if_ready(&mut state, id);
        }
        self.send(&mut state, now);
        if state.outstanding_records > 0 {
            return NextAction::Monitor(state.route.stall_checks(now, self.client.config()));
        }
        state.is_supervisor_asleep = true;
        drop(state);
        self.exit_if_unused()
    }

    fn exit_if_unused(self: &Arc<Self>) -> NextAction {
        let mut senders = self.client.shared.senders.0.lock();
        let state = self.state.lock();
        if state.writers.is_empty() || state.fatal_error.is_some() {
            senders.retain(|_, sender| sender.as_ptr() != Arc::as_ptr(self));
            return NextAction::Exit;
        }
        NextAction::Sleep
    }

    pub fn has_fatal_error(&self) -> bool {
        self.state.lock().fatal_error.is_some()
    }

    pub fn timeout_cause(&self) -> Error {
        self.state.lock().timeout_cause()
    }

    pub fn awaits_replies(&self) -> bool {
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
            writers: FxHashMap::default(),
            send_queue: VecDeque::new(),
            outstanding_records: 0,
            wire_bytes: 0,
            is_supervisor_asleep: false,
            last_coordinator_error: None,
            last_primary_error: None,
            fatal_error: None,
        }
    }

    fn writer_ids(&self) -> Vec<WriterId> {
        self.writers.keys().copied().collect()
    }

    /// Changes a writer's entry and keeps the file's totals in step. It drops a detached entry that has no records
    /// left.
    fn with_writer<T>(&mut self, id: WriterId, change: impl FnOnce(&mut WriterEntry) -> T) -> Option<T> {
        let entry = self.writers.get_mut(&id)?;
        let count = |entry: &WriterEntry| entry.writer.outstanding().end - entry.writer.outstanding().start;
        self.outstanding_records -= count(entry);
        self.wire_bytes -= entry.writer.wire_bytes();
        let result = change(entry);
        entry.acks.give_back_room();
        if entry.detached && count(entry) == 0 {
            self.writers.remove(&id);
        } else {
            self.outstanding_records += count(entry);
            self.wire_bytes += entry.writer.wire_bytes();
        }
        Some(result)
    }

    fn timeout_cause(&self) -> Error {
        if let Some((cause, _)) = &self.fatal_error {
            return cause.clone();
        }
        let silence = || match self.route.lease() {
            Some(lease) => format!("the file's primary, {}, didn't answer in time", lease.primary().addr),
            None => "the coordinator didn't give the file a primary in time".to_owned(),
        };
        let last_error = self.last_coordinator_error.as_ref().or(self.last_primary_error.as_ref());
        last_error.cloned().unwrap_or_else(|| Error::Unavailable(silence()))
    }
}
