//! The sender for one lease: it sends the batches of all of a client's writers that are on that lease, over one
//! connection, and handles the replies.
//!
//! A record is sent by the task that appends it, and acknowledged by the connection's task. No other task runs for
//! it, and no timer is set. Timeouts and failover are the [`supervisor`](super::supervisor)'s job.

use std::sync::Arc;
use std::time::Duration;

use protocol::level::Feature;
use protocol::messages::data::{Append, Appended};
use protocol::messages::fences::{AppendFence, LeaseTime};
use protocol::messages::layout::{LeaseOffer, TaggedCommit};
use protocol::{Lease, Refusal, WriterId};
use rpc::{CallError, Connection, Payload};
use runtime::Instant;
use tokio::sync::Notify;

use super::Receipt;
use super::acks::AckSender;
use super::flood::Flood;
use super::late::still_searching;
use super::offers::OfferPicker;
use super::queue::{SendQueue, WriterEntry};
use super::route::{Failure, Route};
use super::writer::{Batch, KnownCommitMark, Reply, RequestId};
use crate::relayed::appends::YOUTH;
use crate::relayed::clock::Reading;
use crate::{Client, Config, Error};

/// A request of this size fits in one packet on any path, and one of [`FULL_PACKET_BYTES`] fills one on most.
const SMALL_PACKET_BYTES: usize = 1000;
const FULL_PACKET_BYTES: usize = 1500;

pub struct LeaseSender {
    pub route: Route,
    pub queue: SendQueue,
    pub flood: Flood,
    /// Picks the leases that this one's writers move to. Each starts at random: the clients on a lease all made much the
    /// same pick to get there, and if they went on from it they would all pick the same successor.
    pub picker: OfferPicker,
    /// The connection to the lease's primary.
    pub connection: Option<Connection>,
    /// The connection on which this lease was offered, until its primary has answered, if that is to a chunkserver.
    pub offered_by: Option<Connection>,
    /// The same for its successors.
    pub successors_offered_by: Option<Connection>,
    /// The latest reading of the primary's clock, which only a gateway asks for (S25).
    clock: Option<Reading>,
    /// The readings since this one have come less than [`YOUTH`] apart.
    answering_since: Instant,
    /// A request that filled a packet has been answered since the last failure.
    has_carried_full_packets: bool,
    /// `connection` is from the pool for busy leases, and not the usual one.
    set_apart: bool,
    pub wake_supervisor: Arc<Notify>,
    /// The supervisor has no timer set, so the next record must wake it.
    pub is_supervisor_asleep: bool,
    /// The writers for which the supervisor has yet to ask the leader (S9).
    pub late_writers: Vec<WriterId>,
    /// The latest errors from the coordinator and the primary, kept to explain a record that times out.
    last_coordinator_error: Option<Error>,
    last_primary_error: Option<Error>,
}

/// An append request that awaits its reply.
#[derive(Clone, Copy)]
pub struct SentRequest {
    writer: WriterId,
    request_id: RequestId,
    at: Instant,
    bytes: usize,
    /// What the receipts of its frames have in common.
    receipt: Receipt,
}

/// Why a batch didn't leave.
enum Unsent {
    Failed(SentRequest, CallError),
    Fenced(SentRequest, Error),
}

impl LeaseSender {
    pub fn new(route: Route, flood: Flood) -> Self {
        Self {
            route,
            queue: SendQueue::default(),
            flood,
            picker: OfferPicker::new(runtime::random()),
            connection: None,
            offered_by: None,
            successors_offered_by: None,
            clock: None,
            answering_since: Instant::BOOT,
            has_carried_full_packets: false,
            set_apart: false,
            wake_supervisor: Arc::default(),
            is_supervisor_asleep: false,
            late_writers: Vec::new(),
            last_coordinator_error: None,
            last_primary_error: None,
        }
    }

    /// Starts the timing of stalls, before records are queued. An idle lease hasn't stalled, however long ago its last
    /// acknowledgement was.
    pub fn expect_records(&mut self, now: Instant) {
        if !self.queue.has_outstanding_records() {
            self.route.handle_progress(now);
        }
        if std::mem::take(&mut self.is_supervisor_asleep) {
            self.wake_supervisor.notify_one();
        }
    }

    /// Begins the handshake with the primary, so that it is over before the next record comes.
    pub fn connect_ahead(&mut self, client: &Client, now: Instant) {
        self.set_apart = self.flood.is_on(now);
        self.connection = self.route.lease().map(|lease| connect(client, lease, self.set_apart));
    }

    /// Sends batches until there are none, or the lease has [`Config::wire_bytes`] in flight. `on_reply` makes the
    /// callback for each request's reply.
    pub fn send<F>(&mut self, client: &Client, now: Instant, on_reply: impl Fn(SentRequest) -> F)
    where
        F: FnOnce(Result<Appended, CallError>) + Send + 'static,
    {
        let config = client.config();
        if self.flood.is_on(now) != self.set_apart {
            // Requests on two connections could overtake each other (S8).
            if self.queue.wire_bytes() > 0 {
                return;
            }
            runtime::cover("a flooded file changes connections");
            self.connection = None;
            self.set_apart = !self.set_apart;
        }
        while self.queue.wire_bytes() < config.wire_bytes
            && let Some((lease, mark)) = self.route.poll_lease(now, config)
        {
            // An empty request, whose fence never expires, brings back the first reading.
            let needs_clock =
                config.relays_appends && self.clock.is_none() && client.known_level().has(Feature::Fences);
            let mark = KnownCommitMark { is_fresh: mark.is_fresh && !needs_clock, ..mark };
            let send = |writer, batch: Batch<'_, AckSender>| {
                let receipt =
                    Receipt { lease: lease.id.version, lease_start: lease.first, ..Receipt::default() };
                let sent = SentRequest {
                    writer,
                    request_id: batch.request_id,
                    at: now,
                    bytes: batch.bytes,
                    receipt,
                };
                let fence = match config.relays_appends.then(|| client.shared.tickets.take()) {
                    None => None,
                    Some(ticket) if needs_clock => {
                        Some(AppendFence { ticket, expiry: LeaseTime::NEVER, senders: Vec::new() })
                    }
                    Some(ticket) => {
                        batch.fence(ticket, self.clock, now).map_err(|cause| Unsent::Fenced(sent, cause))?
                    }
                };
                self.connection.take_if(|connection| connection.is_closed());
                let connection =
                    self.connection.get_or_insert_with(|| connect(client, lease, self.set_apart));
                let request = Append {
                    lease: lease.id,
                    writer: batch.writer(),
                    oldest_outstanding: batch.oldest_outstanding,
                    fence: fence.map(Box::new).into(),
                };
                let write = |out: &mut Payload| {
                    for (header, payload) in batch.frames() {
                        out.copy(&header.encode());
                        out.share(payload);
                    }
                };
                connection
                    .send_then(&request, batch.bytes, write, on_reply(sent))
                    .map_err(|error| Unsent::Failed(sent, error))
            };
            match self.queue.send_next(mark, config, send) {
                Some(Ok(())) => self.route.handle_sent(now),
                Some(Err(Unsent::Failed(sent, error))) => self.handle_reply(sent, Err(error), now, config),
                Some(Err(Unsent::Fenced(sent, cause))) => self.handle_fenced(sent, &cause, config),
                None => return,
            }
        }
    }

    /// Fails a writer whose next batch mustn't be sent, once its earlier ones have had their replies.
    fn handle_fenced(&mut self, unsent: SentRequest, cause: &Error, config: &Config) {
        self.queue.update(unsent.writer, config, |entry| {
            let WriterEntry { writer, acks, .. } = entry;
            writer.handle_reply(unsent.request_id, Reply::Refused, |ack, outcome| {
                acks.complete(ack, outcome, None)
            });
            if !writer.has_failed_request() {
                entry.fail(cause);
            }
        });
    }

    fn handle_clock(&mut self, time: Option<LeaseTime>, received: Instant) {
        if let Some(LeaseTime(micros)) = time {
            if self.clock.is_none_or(|last| received - last.received >= YOUTH) {
                self.answering_since = received;
            }
            self.clock = Some(Reading { time: Duration::from_micros(micros), received });
        }
    }

    pub fn handle_reply(
        &mut self,
        sent: SentRequest,
        reply: Result<Appended, CallError>,
        now: Instant,
        config: &Config,
    ) {
        if !self.queue.writer(sent.writer).is_some_and(|writer| writer.awaits(sent.request_id)) {
            return;
        }
        let reply = match reply {
            Ok(Appended { offsets, commit, commit_tag, ordinals, clock }) => {
                self.handle_clock(*clock, now);
                self.route.handle_commit_mark(TaggedCommit { mark: commit, tag: commit_tag }, now, config);
                self.route.handle_reply_time(now - sent.at, config);
                self.offered_by = None;
                self.has_carried_full_packets |= sent.bytes >= FULL_PACKET_BYTES;
                self.flood.handle_reply(commit, sent.at, self.queue.wire_bytes(), now, config);
                if !offsets.is_empty() {
                    self.route.handle_progress(now);
                    self.last_coordinator_error = None;
                    self.last_primary_error = None;
                }
                let receipt =
                    |(nth, offset)| Receipt { offset, ordinal: ordinals.get(nth).copied(), ..sent.receipt };
                Reply::Stored(offsets.into_iter().enumerate().map(receipt).collect())
            }
            Err(CallError::Refused(Refusal::Overtaken { sender, now: time, .. })) => {
                self.handle_clock(Some(time), now);
                self.queue.update(sent.writer, config, |it| {
                    it.writer.handle_overtaken(sent.request_id, sender, self.answering_since, now)
                });
                Reply::Refused
            }
            // It only followed a request that was refused.
            Err(CallError::Refused(Refusal::OutOfOrder))
                if config.relays_appends
                    && self.queue.writer(sent.writer).is_some_and(|it| it.has_failed_request()) =>
            {
                Reply::Refused
            }
            // Another gateway has sent this writer's records, so the same request would be refused for ever (K3).
            Err(CallError::Refused(refusal @ (Refusal::OutOfOrder | Refusal::Invalid(_))))
                if self.queue.writer(sent.writer).is_some_and(|writer| writer.is_pinned()) =>
            {
                runtime::cover("a rival gateway overtakes a pinned writer");
                self.queue.update(sent.writer, config, |entry| {
                    entry.fail(&Error::Unavailable(refusal.to_string()))
                });
                Reply::Refused
            }
            // Nothing is wrong with the lease, so its other writers don't back off.
            Err(CallError::Refused(Refusal::AskLeader(_))) => Reply::AskLeader,
            Err(CallError::Refused(Refusal::OutOfOrder))
                if self.queue.writer(sent.writer).is_some_and(|writer| writer.is_late()) =>
            {
                Reply::Refused
            }
            Err(error) => self.handle_failure(error, now, config),
        };
        let is_late = self.queue.update(sent.writer, config, |WriterEntry { writer, acks, .. }| {
            writer.handle_reply(sent.request_id, reply, |ack, outcome| acks.complete(ack, outcome, None));
            writer.begin_asking()
        });
        if is_late == Some(true) {
            self.late_writers.push(sent.writer);
        }
        if is_late == Some(true) || self.route.successors().is_some() {
            self.wake_supervisor.notify_one();
        }
    }

    fn handle_failure(&mut self, error: CallError, now: Instant, config: &Config) -> Reply {
        self.has_carried_full_packets = false;
        let reply = if error.is_in_doubt() { Reply::InDoubt } else { Reply::Refused };
        let failure = match error {
            CallError::Refused(Refusal::NoLease) => Failure::NoLease,
            CallError::Refused(_) => Failure::Refused,
            CallError::Lost { .. } => Failure::ConnectionLost,
            CallError::Unreachable { .. } => Failure::Unreachable,
        };
        if self.route.handle_failure(failure, now, config) {
            self.last_primary_error = Some(match error {
                CallError::Refused(refusal) => refusal.into(),
                // Not `Unreachable`, which is for a cluster whose coordinators don't answer.
                lost => Error::Unavailable(format!("the file has no working primary: {lost}")),
            });
            self.wake_supervisor.notify_one();
        }
        reply
    }

    /// Takes a reply to `AwaitLease` from a `guide` or the coordinator, and returns whether it has news of the lease's end.
    pub fn handle_offers(
        &mut self,
        reply: Result<Vec<LeaseOffer>, Error>,
        guide: Option<Connection>,
    ) -> bool {
        self.last_coordinator_error = reply.as_ref().err().cloned();
        let is_news = self.route.handle_offers(reply.unwrap_or_default());
        if is_news {
            self.successors_offered_by = guide;
        }
        is_news
    }

    /// Fails the records that have timed out. After a fatal error that is all of them, though requests in flight get a
    /// short wait, since without a reply the outcome is unknown.
    pub fn give_up(&mut self, fatal_error: Option<(&Error, Duration)>, now: Instant, config: &Config) {
        let cause = fatal_error.map_or_else(|| self.timeout_cause(), |(cause, _)| cause.clone());
        for id in self.queue.writer_ids() {
            self.queue.update(id, config, |WriterEntry { writer, acks, search_error, .. }| {
                let own_cause = (fatal_error.is_none() && writer.is_late())
                    .then(|| search_error.clone().unwrap_or_else(still_searching));
                let cause = own_cause.as_ref().unwrap_or(&cause);
                let is_abandoned = fatal_error
                    .is_some_and(|(_, age)| writer.wire_bytes() == 0 || age >= config.connect_timeout);
                let is_due = |deadline| is_abandoned || deadline <= now;
                writer.give_up(is_due, |ack, outcome| acks.complete(ack, outcome, Some(cause)));
                writer.shrink_if_idle();
            });
        }
    }

    /// Takes out the writers that are ready to leave a lease that has ended, each set to resend what is outstanding.
    pub fn take_leavers(&mut self) -> Vec<(WriterId, WriterEntry)> {
        let Some(successors) = self.route.successors() else { return Vec::new() };
        let mut leavers = Vec::new();
        for id in self.queue.writer_ids() {
            if !successors.was_fenced && self.queue.writer(id).is_some_and(|it| it.awaits_replies()) {
                runtime::cover("an appender waits for a former primary's answers");
            } else if let Some(mut entry) = self.queue.remove(id) {
                if entry.writer.is_pinned() {
                    entry.fail(&lease_ended());
                }
                entry.writer.leave_lease(self.route.version());
                leavers.push((id, entry));
            }
        }
        leavers
    }

    /// Whether a path that drops full packets, as one with a wrong MTU does, could explain the primary's silence.
    pub fn may_drop_data(&self) -> bool {
        !self.has_carried_full_packets && self.queue.wire_bytes() > SMALL_PACKET_BYTES
    }

    pub fn timeout_cause(&self) -> Error {
        let silence = || match self.route.lease() {
            Some(lease) => Error::Unavailable(format!(
                "the file's primary, {}, didn't answer in time",
                lease.primary().addr
            )),
            None => no_primary(),
        };
        let last_error = self.last_coordinator_error.as_ref().or(self.last_primary_error.as_ref());
        last_error.cloned().unwrap_or_else(silence)
    }
}

fn connect(client: &Client, lease: &Lease, is_set_apart: bool) -> Connection {
    client.learn_servers(lease);
    let pool = if is_set_apart { &client.shared.floods } else { &client.shared.appends };
    let (connection, shared) = (pool.get(&lease.primary().addr), Arc::downgrade(&client.shared));
    connection.listen(move |server, notice| {
        shared.upgrade().inspect(|shared| shared.senders.handle_notice(server, notice));
    });
    connection
}

pub fn lease_ended() -> Error {
    Error::Unavailable("the file's lease has moved".to_owned())
}

pub fn no_primary() -> Error {
    Error::Unavailable("the coordinator didn't give the file a primary in time".to_owned())
}
