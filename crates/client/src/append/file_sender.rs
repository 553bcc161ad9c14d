//! All of a client's writers on one file: which lease each is on, and moving them when it ends (W2).
//!
//! Each lease in use has a [`LeaseSender`] and a supervisor of its own, so trouble on one holds up no other. Writers
//! that have no lease yet wait in the sender for [`NO_LEASE`], and leave it as they would a lease that has ended.

use std::collections::BTreeMap;
use std::mem;
use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use protocol::messages::data::Appended;
use protocol::messages::guides::LeaseMoved;
use protocol::messages::layout::LeaseOffer;
use protocol::messages::namespace::Opened;
use protocol::{Addr, ChunkSize, FileId, Refusal, Version, WriterId};
use rpc::{CallError, Connection};
use runtime::Instant;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::acks::{self, AckSender, FrameOutcome, PendingAcks};
use super::flood::Flood;
use super::framing::Frame;
use super::lease_sender::{LeaseSender, SentRequest, lease_ended, no_primary};
use super::numbered::Numbering;
use super::offers::OfferPicker;
use super::queue::WriterEntry;
use super::route::{NO_LEASE, Route, StallChecks, Successors};
use super::supervisor::supervise;
use super::writer::{Deadline, SharedClaim, Writer};
use crate::{AppendError, Bucket, Client, Error};

/// A client's senders, by file and bucket. Each is here for as long as it has a writer.
#[derive(Default)]
pub struct FileSenders(Mutex<FxHashMap<SenderKey, Weak<FileSender>>>);

impl FileSenders {
    pub fn has_several(&self) -> bool {
        self.0.lock().len() > 1
    }

    /// Moves a lease's writers on when its primary names its successors. Those that keep to a bucket can't take just any.
    pub fn handle_notice(&self, server: &Addr, LeaseMoved { past, offers, .. }: LeaseMoved) {
        let sender = self.0.lock().get(&(past.file, None)).and_then(Weak::upgrade);
        let Some(sender) = sender else { return };
        let mut state = sender.state.lock();
        if let Some(lease) = state.leases.get_mut(&past.version)
            && lease.route.lease().is_some_and(|it| it.primary().addr == *server)
            && lease.handle_offers(Ok(offers), lease.connection.clone())
        {
            lease.wake_supervisor.notify_one();
        }
    }
}

type SenderKey = (FileId, Option<Bucket>);

pub struct FileSender {
    pub client: Client,
    pub file: FileId,
    /// The bucket that all its writers keep to.
    pub bucket: Option<Bucket>,
    pub chunk_size: ChunkSize,
    /// It is here so that a producer's batches keep their turns when an appender fails and is replaced.
    pub numbering: Numbering,
    state: Mutex<State>,
}

struct State {
    /// Each has one supervisor, which alone removes it.
    leases: BTreeMap<Version, LeaseSender>,
    /// The lease of each appender, from its first record until it is dropped.
    lease_of: FxHashMap<WriterId, Version>,
    /// Picks the first lease of each writer, so that writers that come one by one are spread evenly too.
    first_picker: OfferPicker,
    /// Why nothing more can be appended, and since when: the file is removed or over a quota, or the token no longer allows it.
    fatal_error: Option<(Error, Instant)>,
    has_panicked: bool,
}

/// The writer of a claim, which is detached when this is dropped.
pub struct Attached<'a> {
    sender: &'a FileSender,
    key: WriterId,
}

impl Drop for Attached<'_> {
    fn drop(&mut self) {
        self.sender.detach(self.key);
    }
}

/// What a supervisor does after a [`FileSender::tick`].
pub enum NextAction {
    /// Records are outstanding: run these checks.
    Monitor(StallChecks),
    /// Nothing is outstanding: wait to be woken.
    Sleep,
    /// No writer is left on the lease.
    Exit { abandoned_requests: bool },
}

impl FileSender {
    /// The client's sender for the file, which is made if there is none.
    pub fn get(client: &Client, opened: &Opened, bucket: Option<Bucket>) -> Arc<Self> {
        // Declared before the lock is taken, since dropping a sender takes that lock too.
        let running;
        let mut senders = client.shared.senders.0.lock();
        running = senders.get(&(opened.file, bucket)).and_then(Weak::upgrade);
        // A removed file can be restored, and its new appenders must not inherit the fatal error.
        if let Some(sender) = running.as_ref().filter(|sender| !sender.has_fatal_error()) {
            return sender.clone();
        }
        let state = Mutex::new(State {
            leases: BTreeMap::new(),
            lease_of: FxHashMap::default(),
            first_picker: OfferPicker::new(runtime::random()),
            fatal_error: None,
            has_panicked: false,
        });
        let sender = Arc::new(Self {
            client: client.clone(),
            file: opened.file,
            bucket,
            chunk_size: opened.chunk_size,
            numbering: Numbering::default(),
            state,
        });
        senders.insert((opened.file, bucket), Arc::downgrade(&sender));
        sender
    }

    /// Has `push` queue a frame, unless its writer takes no more. `new_entry` is called for a writer's first.
    pub fn append(
        self: &Arc<Self>,
        id: WriterId,
        new_entry: impl FnOnce() -> WriterEntry,
        push: impl FnOnce(&mut Writer<AckSender>),
    ) -> Result<(), Error> {
        let now = runtime::now();
        let mut state = self.state.lock();
        if let Some((cause, _)) = &state.fatal_error {
            return Err(cause.clone());
        }
        let version = match state.lease_of.get(&id) {
            Some(version) => *version,
            None => self.add_writer(&mut state, id, new_entry(), now),
        };
        self.push(state.lease_mut(version), id, push, now)
    }

    fn push(
        self: &Arc<Self>,
        lease: &mut LeaseSender,
        id: WriterId,
        push: impl FnOnce(&mut Writer<AckSender>),
        now: Instant,
    ) -> Result<(), Error> {
        lease.expect_records(now);
        let pushed = lease.queue.update(id, self.client.config(), |entry| {
            entry.acks.refusal().map_or(Ok(&mut entry.writer), Err).map(push)
        });
        self.send(lease, now);
        pushed.expect("a writer's entry outlives its appender")
    }

    /// Puts a pinned writer on the offered lease, and returns its key.
    pub fn pin(self: &Arc<Self>, offer: &LeaseOffer, writer: Writer<AckSender>) -> WriterId {
        let (key, now, version) = (WriterId(runtime::random()), runtime::now(), offer.lease.id.version);
        let state = &mut *self.state.lock();
        if state.fatal_error.is_none() {
            let start = || self.start(Some(offer.clone()), Flood::default(), now);
            let lease = state.leases.entry(version).or_insert_with(start);
            lease.queue.insert(
                key,
                WriterEntry::new(writer, PendingAcks::without_appender()),
                self.client.config(),
            );
            state.lease_of.insert(key, version);
        }
        key
    }

    /// Has `push` queue a frame, unless the pinned writer has failed or its lease has ended.
    pub fn append_pinned(
        self: &Arc<Self>,
        key: WriterId,
        push: impl FnOnce(&mut Writer<AckSender>),
    ) -> Result<(), Error> {
        let (now, mut state) = (runtime::now(), self.state.lock());
        if let Some((cause, _)) = &state.fatal_error {
            return Err(cause.clone());
        }
        let version = *state.lease_of.get(&key).ok_or_else(lease_ended)?;
        self.push(state.lease_mut(version), key, push, now)
    }

    /// Drops a pinned writer, with whatever it has yet to send.
    pub fn unpin(&self, key: WriterId) {
        let mut state = self.state.lock();
        let Some(version) = state.lease_of.remove(&key) else { return };
        let lease = state.lease_mut(version);
        lease.queue.remove(key);
        lease.wake_supervisor.notify_one();
    }

    /// Queues the frames of a claim, all at once, so that they are one request (S23).
    pub fn append_claimed(
        self: &Arc<Self>,
        claim: SharedClaim,
        frames: &[Frame],
        deadline: &Deadline,
    ) -> Result<(Attached<'_>, Vec<oneshot::Receiver<FrameOutcome>>), Error> {
        let mut writer = Writer::for_claim(claim, self.chunk_size);
        let push = |frame: &Frame| {
            let (sender, outcome) = oneshot::channel();
            let ack = AckSender { outcome: sender, room: 0 };
            writer.push(frame.clone(), deadline.clone(), ack);
            outcome
        };
        let acks = frames.iter().map(push).collect();
        // Not the writer's id, which an earlier attempt may have requests in flight under.
        let (key, now) = (WriterId(runtime::random()), runtime::now());
        let mut state = self.state.lock();
        if let Some((cause, _)) = &state.fatal_error {
            return Err(cause.clone());
        }
        let entry = WriterEntry::new(writer, PendingAcks::without_appender());
        let version = self.add_writer(&mut state, key, entry, now);
        self.send(state.lease_mut(version), now);
        Ok((Attached { sender: self, key }, acks))
    }

    /// Puts a writer on a lease at its first record, when any open lease will do (W2). On a wide file it waits for
    /// offers of its own, since the leases that this client is using may be only some of the file's.
    fn add_writer(
        self: &Arc<Self>,
        state: &mut State,
        key: WriterId,
        entry: WriterEntry,
        now: Instant,
    ) -> Version {
        let newest = state.leases.last_key_value().filter(|(_, lease)| lease.route.takes_new_writers());
        let version = newest.map_or(NO_LEASE, |(version, _)| *version);
        let lease = state.leases.entry(version).or_insert_with(|| self.start(None, Flood::default(), now));
        lease.expect_records(now);
        lease.queue.insert(key, entry, self.client.config());
        state.lease_of.insert(key, version);
        version
    }

    /// Makes a lease's sender, and starts its supervisor.
    fn start(self: &Arc<Self>, offer: Option<LeaseOffer>, flood: Flood, now: Instant) -> LeaseSender {
        let lease = LeaseSender::new(Route::new(offer, self.chunk_size, now), flood);
        self.ensure_supervisor(&lease);
        lease
    }

    /// Starts the lease's supervisor unless one is running. It ends with its runtime, which the client may outlive.
    fn ensure_supervisor(self: &Arc<Self>, lease: &LeaseSender) {
        if Arc::strong_count(&lease.wake_supervisor) > 1 {
            return;
        }
        let (sender, version) = (self.clone(), lease.route.version());
        let supervising = supervise(self.clone(), version, lease.wake_supervisor.clone());
        runtime::spawn(async move {
            let cancelled = scopeguard::guard((), |()| sender.handle_cancelled_supervisor(version));
            runtime::with_panic_handler(supervising, || sender.handle_panic()).await;
            scopeguard::ScopeGuard::into_inner(cancelled);
        });
    }

    /// Nothing would resend the lease's outstanding records, or time them out.
    fn handle_cancelled_supervisor(&self, version: Version) {
        // Another lease's supervisor may have been cancelled first, and have removed them all.
        let is_busy =
            self.state.lock().leases.get(&version).is_some_and(|it| it.queue.has_outstanding_records());
        if is_busy {
            self.handle_panic();
        }
    }

    /// Closes every appender, since the state can't be trusted. Dropping the queues gives each outstanding record and each
    /// flush an unknown outcome.
    fn handle_panic(&self) {
        let mut state = self.state.lock();
        state.has_panicked = true;
        state.fatal_error = Some((acks::stopped().cause().clone(), runtime::now()));
        state.lease_of.clear();
        for lease in mem::take(&mut state.leases).into_values() {
            lease.wake_supervisor.notify_one();
        }
    }

    /// `None` if the writer has never appended.
    pub fn flush(&self, id: WriterId) -> Option<oneshot::Receiver<Result<(), AppendError>>> {
        let mut state = self.state.lock();
        if state.has_panicked {
            return Some(oneshot::channel().1);
        }
        let version = *state.lease_of.get(&id)?;
        let flush = |entry: &mut WriterEntry| entry.acks.flush(entry.writer.outstanding().end);
        state.lease_mut(version).queue.update(id, self.client.config(), flush)
    }

    pub fn detach(&self, id: WriterId) {
        let mut state = self.state.lock();
        let Some(version) = state.lease_of.remove(&id) else { return };
        let lease = state.lease_mut(version);
        lease.queue.update(id, self.client.config(), |entry| entry.is_detached = true);
        lease.wake_supervisor.notify_one();
    }

    fn send(self: &Arc<Self>, lease: &mut LeaseSender, now: Instant) {
        let version = lease.route.version();
        self.ensure_supervisor(lease);
        lease.send(&self.client, now, |sent| {
            let sender = Arc::downgrade(self);
            move |reply| {
                let Some(sender) = sender.upgrade() else { return };
                let handling = AssertUnwindSafe(|| sender.handle_reply(version, sent, reply));
                if let Err(cause) = panic::catch_unwind(handling) {
                    sender.handle_panic();
                    panic::resume_unwind(cause);
                }
            }
        });
    }

    fn handle_reply(
        self: &Arc<Self>,
        version: Version,
        sent: SentRequest,
        reply: Result<Appended, CallError>,
    ) {
        let (now, state) = (runtime::now(), &mut *self.state.lock());
        let Some(lease) = state.leases.get_mut(&version) else { return };
        let reply = match reply {
            Err(CallError::Refused(Refusal::Moved(_, offers))) => {
                // A writer that keeps to a bucket can't take just any successor.
                if self.bucket.is_none() && lease.handle_offers(Ok(offers), lease.connection.clone()) {
                    lease.wake_supervisor.notify_one();
                }
                Err(Refusal::NoLease.into())
            }
            other => other,
        };
        lease.handle_reply(sent, reply, now, self.client.config());
        if state.fatal_error.is_none() {
            self.send(lease, now);
        }
    }

    /// Takes the reply to an `AwaitLease` for `past`, and returns whether it has news of its end.
    pub fn handle_offers(
        &self,
        past: Version,
        reply: Result<Vec<LeaseOffer>, Error>,
        guide: Option<Connection>,
    ) -> bool {
        let (now, mut state) = (runtime::now(), self.state.lock());
        if let Err(
            cause @ (Error::Removed | Error::OverQuota(_) | Error::Unauthenticated(_) | Error::Forbidden(_)),
        ) = &reply
        {
            state.fatal_error.get_or_insert((cause.clone(), now));
        }
        state.lease_mut(past).handle_offers(reply, guide)
    }

    /// The writers that have become late on a lease since the last call.
    pub fn take_late_writers(&self, version: Version) -> Vec<WriterId> {
        let mut state = self.state.lock();
        state.leases.get_mut(&version).map(|lease| mem::take(&mut lease.late_writers)).unwrap_or_default()
    }

    /// Lets a supervisor change a writer that is still on its lease. Its next tick sends whatever that allows.
    pub fn update_writer(&self, version: Version, key: WriterId, change: impl FnOnce(&mut WriterEntry)) {
        let mut state = self.state.lock();
        let lease = state.lease_mut(version);
        lease.queue.update(key, self.client.config(), change);
        lease.wake_supervisor.notify_one();
    }

    /// For one lease: fails the records that have timed out, sends what a back-off had delayed, moves its writers on if
    /// it has ended, and says what its supervisor should do next. `lateness` is that of the timer which prompted this.
    pub fn tick(self: &Arc<Self>, version: Version, lateness: Duration) -> NextAction {
        let (now, state) = (runtime::now(), &mut *self.state.lock());
        if state.has_panicked {
            return NextAction::Exit { abandoned_requests: false };
        }
        let lease = state.leases.get_mut(&version).expect("only its supervisor removes a lease's sender");
        let fatal_error = state.fatal_error.as_ref().map(|(cause, since)| (cause, now - *since));
        lease.route.handle_lateness(lateness, now, self.client.config());
        lease.give_up(fatal_error, now, self.client.config());
        let abandoned_requests = lease.queue.wire_bytes() > 0;
        if fatal_error.is_none() {
            self.send(lease, now);
        }
        self.move_writers(state, version, now);

        let lease = state.lease_mut(version);
        if lease.queue.is_empty() {
            state.leases.remove(&version);
            return NextAction::Exit { abandoned_requests };
        }
        lease.is_supervisor_asleep = !lease.queue.has_outstanding_records();
        if lease.is_supervisor_asleep {
            return NextAction::Sleep;
        }
        NextAction::Monitor(lease.route.stall_checks(now, self.client.config()))
    }

    /// If a lease has ended, moves each writer that is ready to one of the offers that were given for it (W2).
    fn move_writers(self: &Arc<Self>, state: &mut State, from: Version, now: Instant) {
        let old = state.lease_mut(from);
        let Some(Successors { offers, was_fenced }) = old.route.successors().cloned() else { return };
        let (flood, offered_by) = (old.flood.for_next_lease(), old.successors_offered_by.clone());
        let slowest_reply = old.route.slowest_reply();
        for (id, entry) in old.take_leavers() {
            if entry.writer.is_pinned() {
                state.lease_of.remove(&id);
                continue;
            }
            let picker =
                if from == Version(0) { &mut state.first_picker } else { &mut state.lease_mut(from).picker };
            let offer = picker.pick(&offers);
            let to = offer.lease.id.version;
            state.lease_of.entry(id).and_modify(|version| *version = to);
            let new = state.leases.entry(to).or_insert_with(|| {
                let mut new = self.start(Some(offer.clone()), flood, now);
                new.offered_by = offered_by.clone();
                if !was_fenced && entry.writer.outstanding().is_empty() && !entry.is_detached {
                    new.connect_ahead(&self.client, now);
                }
                // The slowness may be the whole cluster's, or this machine's.
                new.route.handle_reply_time(slowest_reply / 2, self.client.config());
                new
            });
            new.expect_records(now);
            new.queue.insert(id, entry, self.client.config());
            // Its tick sends the writer's records, or moves the writer on if this lease has ended too.
            new.wake_supervisor.notify_one();
        }
    }

    pub fn has_fatal_error(&self) -> bool {
        self.state.lock().fatal_error.is_some()
    }

    /// Why an appender that has closed takes no more records.
    pub fn closing_cause(&self, id: WriterId) -> Error {
        let state = self.state.lock();
        let fatal_error = state.fatal_error.as_ref().map(|(cause, _)| cause.clone());
        let refusal = || state.leases[state.lease_of.get(&id)?].queue.entry(id)?.acks.refusal();
        fatal_error.or_else(refusal).unwrap_or_else(|| acks::stopped().cause().clone())
    }

    pub fn timeout_cause(&self, id: WriterId) -> Error {
        let state = self.state.lock();
        match (&state.fatal_error, state.lease_of.get(&id)) {
            (Some((cause, _)), _) => cause.clone(),
            (None, Some(version)) => state.leases[version].timeout_cause(),
            (None, None) => {
                state.leases.values().next_back().map_or_else(no_primary, LeaseSender::timeout_cause)
            }
        }
    }

    /// Shows a supervisor its lease's sender.
    pub fn inspect<T>(&self, version: Version, inspect: impl FnOnce(&LeaseSender) -> T) -> T {
        inspect(&self.state.lock().leases[&version])
    }
}

impl Drop for FileSender {
    fn drop(&mut self) {
        let mut senders = self.client.shared.senders.0.lock();
        let key = (self.file, self.bucket);
        if senders.get(&key).is_some_and(|sender| sender.strong_count() == 0) {
            senders.remove(&key);
        }
    }
}

impl State {
    fn lease_mut(&mut self, version: Version) -> &mut LeaseSender {
        self.leases.get_mut(&version).expect("a lease's sender outlives its writers and its supervisor")
    }
}
