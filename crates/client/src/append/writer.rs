//! The state machine for one writer's records: which are outstanding, what to send next, and what each reply means
//! (S8, S9). It does no IO. The records of a pack are sent, resent and answered together, so here a pack counts as one record.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use protocol::frame::{Header, Kind};
use protocol::messages::batches::{BatchId, FirstRecord};
use protocol::messages::data::MAX_OUTSTANDING_RECORDS;
use protocol::messages::fences::{AppendFence, SenderId, Ticket};
use protocol::messages::verdicts::{FindRecords, SoughtFrame};
use protocol::{ChunkSize, Offset, Sequence, Version, WriterId};

use super::Receipt;
use runtime::Instant;

use super::framing::Frame;
use super::late::Question;
use crate::relayed::appends::{ParallelSenders, REQUESTS_MAX};
use crate::relayed::clock::Reading;
use crate::{Config, Error, RelayedRequest};

/// How many records an idle writer keeps room for.
const IDLE_QUEUE_RECORDS: usize = 16;

/// Every release takes this much, and divides numbered batches by it (S23).
const REQUEST_BYTES_MAX: usize = 1 << 20;

/// The limit on one request, unless a single frame is larger. A primary takes a request whole or not at all, so one that
/// spanned many chunks might fit in no lease.
pub fn request_bytes_max(chunk_size: ChunkSize) -> usize {
    REQUEST_BYTES_MAX.min(chunk_size.bytes() as usize)
}

/// One writer's queue of outstanding records. Each record carries a `T`, which comes back with its [`Outcome`].
/// Outcomes come in the records' order.
pub struct Writer<T> {
    id: WriterId,
    request_bytes_max: usize,
    /// Set if other processes may send these records too. They then go in one request, as resends (S23).
    claim: Option<SharedClaim>,
    /// It never leaves its lease, which stores no record twice (S8), so it marks none as resent (K3).
    is_pinned: bool,
    /// The outstanding records, which have consecutive places in the queue from `oldest` on.
    records: VecDeque<OutstandingRecord<T>>,
    oldest: u64,
    next_to_send: u64,
    next_sequence: Sequence,
    unsent_bytes: usize,
    /// The requests in flight, with consecutive ids from `first_request_id` on. All are under one lease.
    inflight: VecDeque<InflightRequest>,
    first_request_id: u64,
    /// A request has failed. Once the rest have their replies, the writer resends from its oldest record.
    has_failed_request: bool,
    /// It takes no more records, since they could follow a gap.
    has_given_up: bool,
    lateness: Lateness,
    /// The primary of its present lease may have stored some of its outstanding records.
    has_doubt_here: bool,
    /// The last lease that it left with such a doubt.
    last_in_doubt: Option<Version>,
    wire_bytes: usize,
    parallel_senders: ParallelSenders,
}

/// What all the senders of a numbered batch's part were told.
#[derive(Clone, Copy, Debug)]
pub struct SharedClaim {
    pub first: FirstRecord,
    pub look_back_to: Offset,
    /// The part, if this sender was the first to claim it.
    pub first_claim_of: Option<BatchId>,
}

/// Whether the primary has refused a resend, which the leader must then look for (S9).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lateness {
    InTime,
    Refused,
    /// Every request has had its reply, and the writer sends nothing until the leader has answered.
    Asking,
}

/// When a writer gives up on a record.
#[derive(Clone)]
pub enum Deadline {
    At(Instant),
    /// When the first of the requests ends that a gateway took its records from (S25).
    Of(Vec<RelayedRequest>),
}

impl Deadline {
    fn time(&self) -> Instant {
        match self {
            Self::At(time) => *time,
            Self::Of(requests) => {
                requests.iter().map(RelayedRequest::deadline).min().expect("it has a request")
            }
        }
    }

    fn requests(&self) -> &[RelayedRequest] {
        if let Self::Of(requests) = self { requests } else { &[] }
    }
}

struct OutstandingRecord<T> {
    frame: Frame,
    sequence: Sequence,
    deadline: Deadline,
    /// The commit mark of the lease that it was first sent to, as known then. No copy of it can be before that
    /// (S9, W6). A send that was refused doesn't count.
    look_back_to: Option<Offset>,
    /// Some send of it was not refused.
    may_be_stored: bool,
    ack: T,
}

impl<T> OutstandingRecord<T> {
    fn frame_bytes(&self) -> usize {
        self.frame.bytes()
    }
}

/// A request that has been sent. It keeps its reply until all earlier requests have theirs.
struct InflightRequest {
    places: Range<u64>,
    bytes: usize,
    reply: Option<Reply>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestId(u64);

/// The result of one append request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The records are committed, with a receipt for each frame.
    Stored(Vec<Receipt>),
    /// The primary stored none of the records.
    Refused,
    /// The same, because one may be in an earlier lease.
    AskLeader,
    /// The records may or may not be stored, as when the connection is lost.
    InDoubt,
}

impl Reply {
    fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused | Self::AskLeader)
    }
}

/// The final result of one record, over all the requests that carried it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged(Receipt),
    Refused,
    Unknown,
}

/// The newest commit mark that this client has heard from the lease that it is sending to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownCommitMark {
    pub offset: Offset,
    /// Whether it is recent. If not, an empty request goes ahead of any records, to bring back a newer mark.
    pub is_fresh: bool,
}

/// A request to send.
pub struct Batch<'a, T> {
    pub request_id: RequestId,
    pub oldest_outstanding: Sequence,
    pub bytes: usize,
    writer: &'a Writer<T>,
    places: Range<u64>,
    /// The first place that is being sent for the first time. Earlier records are marked as resent.
    first_new: u64,
}

impl<T> Batch<'_, T> {
    pub fn writer(&self) -> WriterId {
        self.writer.id
    }

    /// See [`ParallelSenders::fence`].
    pub fn fence(
        &self,
        ticket: Ticket,
        clock: Option<Reading>,
        now: Instant,
    ) -> Result<Option<AppendFence>, Error> {
        let requests = requests_in(&self.writer.records, self.writer.oldest, &self.places);
        self.writer.parallel_senders.fence(requests, ticket, clock, now)
    }

    pub fn frames(&self) -> impl Iterator<Item = (Header, &Bytes)> {
        self.places.clone().map(|place| {
            let record = &self.writer.records[(place - self.writer.oldest) as usize];
            let kind = match record.look_back_to {
                Some(look_back_to) if place < self.first_new && !self.writer.is_pinned => {
                    Kind::Resent { look_back_to }
                }
                _ => Kind::Record,
            };
            let kind =
                self.writer.claim.map_or(kind, |claim| Kind::Resent { look_back_to: claim.look_back_to });
            let header = Header {
                kind,
                payload_bytes: record.frame.payload.len() as u32,
                pack: record.frame.pack,
                writer: self.writer.id,
                sequence: record.sequence,
                payload_checksum: record.frame.payload_checksum,
                ..Header::PAD
            };
            (header, &record.frame.payload)
        })
    }
}

/// The relayed requests of those records at `places` that are still outstanding.
fn requests_in<'a, T>(
    records: &'a VecDeque<OutstandingRecord<T>>,
    oldest: u64,
    places: &Range<u64>,
) -> impl Iterator<Item = &'a RelayedRequest> + use<'a, T> {
    let index = |place: u64| place.saturating_sub(oldest) as usize;
    records.range(index(places.start)..index(places.end)).flat_map(|record| record.deadline.requests())
}

impl<T> Writer<T> {
    pub fn new(id: WriterId, chunk_size: ChunkSize) -> Self {
        Self {
            id,
            request_bytes_max: request_bytes_max(chunk_size),
            claim: None,
            is_pinned: false,
            records: VecDeque::new(),
            oldest: 0,
            next_to_send: 0,
            next_sequence: Sequence(0),
            unsent_bytes: 0,
            inflight: VecDeque::new(),
            first_request_id: 0,
            has_failed_request: false,
            has_given_up: false,
            lateness: Lateness::InTime,
            has_doubt_here: false,
            last_in_doubt: None,
            wire_bytes: 0,
            parallel_senders: ParallelSenders::default(),
        }
    }

    /// A writer for the records of one claim, which must fit in one request.
    pub fn for_claim(claim: SharedClaim, chunk_size: ChunkSize) -> Self {
        Self { claim: Some(claim), ..Self::starting_at(claim.first.writer, claim.first.sequence, chunk_size) }
    }

    pub fn starting_at(id: WriterId, next: Sequence, chunk_size: ChunkSize) -> Self {
        Self { next_sequence: next, ..Self::new(id, chunk_size) }
    }

    /// A writer that keeps to one lease, and whose first record has the sequence number `next`.
    pub fn pinned(id: WriterId, next: Sequence, chunk_size: ChunkSize) -> Self {
        Self { is_pinned: true, ..Self::starting_at(id, next, chunk_size) }
    }

    pub fn is_pinned(&self) -> bool {
        self.is_pinned
    }

    /// The places of the records that have no outcome yet.
    pub fn outstanding(&self) -> Range<u64> {
        self.oldest..self.oldest + self.records.len() as u64
    }

    /// The bytes that have been sent and have no reply yet.
    pub fn wire_bytes(&self) -> usize {
        self.wire_bytes
    }

    /// Whether it has sent records whose replies have yet to take effect. Those that it has given up on don't count.
    pub fn awaits_replies(&self) -> bool {
        self.oldest < self.next_to_send
    }

    pub fn push(&mut self, frame: Frame, deadline: Deadline, ack: T) {
        assert!(!self.has_given_up, "no record may follow one that its writer gave up on (S8)");
        let sequence = self.next_sequence;
        self.next_sequence = sequence + u64::from(frame.records());
        let record =
            OutstandingRecord { frame, sequence, deadline, look_back_to: None, may_be_stored: false, ack };
        self.unsent_bytes += record.frame_bytes();
        self.records.push_back(record);
    }

    /// Whether a batch should be sent now. Records accumulate into larger batches only
    /// while earlier requests are in flight.
    pub fn wants_to_send(&self, config: &Config) -> bool {
        let should_send =
            self.inflight.len() < config.eager_requests || self.unsent_bytes >= config.batch_bytes;
        let allowed = !self.has_failed_request && self.next_to_send - self.oldest < MAX_OUTSTANDING_RECORDS;
        self.unsent_bytes > 0 && should_send && allowed && !self.is_late()
    }

    pub fn poll_batch(&mut self, mark: KnownCommitMark, config: &Config) -> Option<Batch<'_, T>> {
        if !self.wants_to_send(config) || !(mark.is_fresh || self.inflight.is_empty()) {
            return None;
        }
        let first = self.next_to_send;
        let (mut bytes, mut first_new) = (0, first);
        let mut requests = 0;
        let sendable = if mark.is_fresh { MAX_OUTSTANDING_RECORDS - (first - self.oldest) } else { 0 };
        let batch_bytes = if self.claim.is_some() { usize::MAX } else { config.batch_bytes };
        for record in self.records.range_mut((first - self.oldest) as usize..).take(sendable as usize) {
            if bytes > 0 && bytes + record.frame_bytes() > batch_bytes.min(self.request_bytes_max) {
                break;
            }
            // A claim's frames are all of one request.
            if requests >= REQUESTS_MAX && self.claim.is_none() {
                break;
            }
            requests += record.deadline.requests().len();
            bytes += record.frame_bytes();
            self.next_to_send += 1;
            match record.look_back_to {
                Some(_) => first_new = self.next_to_send,
                None => record.look_back_to = Some(mark.offset),
            }
        }
        self.unsent_bytes -= bytes;
        self.wire_bytes += bytes;
        let request_id = RequestId(self.first_request_id + self.inflight.len() as u64);
        let places = first..self.next_to_send;
        self.inflight.push_back(InflightRequest { places: places.clone(), bytes, reply: None });
        let oldest_outstanding = self.records[0].sequence;
        Some(Batch { request_id, oldest_outstanding, bytes, writer: self, places, first_new })
    }

    /// Whether the reply to this request still matters. It doesn't once [`Self::resend_outstanding`] has abandoned
    /// it.
    pub fn awaits(&self, request_id: RequestId) -> bool {
        request_id.0 >= self.first_request_id
    }

    /// The primary has refused a request, since `sender` has reached it by another way (S25). Its reply follows.
    pub fn handle_overtaken(
        &mut self,
        request_id: RequestId,
        sender: SenderId,
        answering_since: Instant,
        now: Instant,
    ) {
        // What follows a refused request is sent again with it, and would be refused for the same cause.
        let Some(index) =
            request_id.0.checked_sub(self.first_request_id).filter(|_| !self.has_failed_request)
        else {
            return;
        };
        let places = self.inflight[index as usize].places.start..self.outstanding().end;
        let requests = requests_in(&self.records, self.oldest, &places);
        self.parallel_senders.handle_overtaken(requests, sender, answering_since, now);
    }

    /// Whether it will resend from its oldest record, once its requests have their replies.
    pub fn has_failed_request(&self) -> bool {
        self.has_failed_request
    }

    /// Records a reply. Replies take effect in the order of their requests, so that a writer's offsets only ever
    /// rise.
    pub fn handle_reply(
        &mut self,
        request_id: RequestId,
        reply: Reply,
        mut complete: impl FnMut(T, Outcome),
    ) {
        let Some(index) = request_id.0.checked_sub(self.first_request_id) else { return };
        let request = &mut self.inflight[index as usize];
        let reply = match reply {
            Reply::Stored(receipts) if receipts.len() != request.places.clone().count() => Reply::InDoubt,
            reply => reply,
        };
        self.has_failed_request |= !matches!(reply, Reply::Stored(_));
        if reply == Reply::AskLeader {
            self.lateness = Lateness::Refused;
        }
        self.wire_bytes -= request.bytes;
        request.reply = Some(reply);
        while let Some(request) = self.inflight.pop_front_if(|request| request.reply.is_some()) {
            self.first_request_id += 1;
            match request.reply {
                Some(Reply::Stored(receipts)) if request.places.start <= self.oldest => {
                    for receipt in receipts.into_iter().skip((self.oldest - request.places.start) as usize) {
                        complete(self.pop().ack, Outcome::Acknowledged(receipt));
                    }
                }
                Some(Reply::Refused | Reply::AskLeader) => {}
                _ => self.mark_may_be_stored(request.places),
            }
        }
        if self.has_failed_request && self.inflight.is_empty() {
            self.resend_outstanding();
        }
    }

    /// Abandons the requests in flight, and queues every outstanding record to be sent again. Under a new lease, a
    /// record is appended again even if the old lease stored it (S9).
    pub fn resend_outstanding(&mut self) {
        while let Some(request) = self.inflight.pop_front() {
            self.first_request_id += 1;
            if !request.reply.as_ref().is_some_and(Reply::is_refusal) {
                self.mark_may_be_stored(request.places);
            }
        }
        // A record whose every send was refused has no copy. It goes as a first send, which costs readers no look-back.
        for record in self.records.iter_mut().filter(|record| !record.may_be_stored) {
            record.look_back_to = None;
        }
        self.has_failed_request = false;
        self.wire_bytes = 0;
        self.next_to_send = self.oldest;
        self.unsent_bytes = self.records.iter().map(OutstandingRecord::frame_bytes).sum();
    }

    /// Sets it to resend what is outstanding under another lease, which may have a window for that.
    pub fn leave_lease(&mut self, lease: Version) {
        self.resend_outstanding();
        if self.has_doubt_here {
            self.last_in_doubt = Some(lease);
        }
        self.lateness = Lateness::InTime;
        self.has_doubt_here = false;
    }

    pub fn is_late(&self) -> bool {
        self.lateness != Lateness::InTime
    }

    /// Returns `true` once for each refusal of a resend, when the writer is ready to ask the leader.
    pub fn begin_asking(&mut self) -> bool {
        if self.records.is_empty() {
            // The refusal came after it had given up on those records.
            self.lateness = Lateness::InTime;
        }
        let is_ready = self.lateness == Lateness::Refused && self.inflight.is_empty();
        if is_ready {
            self.lateness = Lateness::Asking;
        }
        is_ready
    }

    /// What it has to ask the leader, if anything, on a lease that begins at `lease_start`.
    pub fn question(&self, lease_start: Offset) -> Option<Question> {
        let sought = |record: &OutstandingRecord<T>| {
            Some(SoughtFrame {
                sequence: record.sequence,
                records: record.frame.records(),
                payload_checksum: record.frame.payload_checksum,
                bound: self.bound_of(record).filter(|bound| *bound < lease_start)?,
            })
        };
        let is_unsent = |_: &SharedClaim| !self.records.iter().any(|record| record.may_be_stored);
        (self.lateness == Lateness::Asking).then(|| Question {
            writer: self.id,
            last_in_doubt: self.last_in_doubt.filter(|_| self.claim.is_none()),
            frames: self.records.iter().map_while(sought).take(FindRecords::FRAMES_MAX).collect(),
            unsent_claim: self.claim.filter(is_unsent).and_then(|it| Some((it.first_claim_of?, it.first))),
        })
    }

    fn bound_of(&self, record: &OutstandingRecord<T>) -> Option<Offset> {
        self.claim.map(|claim| claim.look_back_to).or(record.look_back_to)
    }

    /// Acknowledges the oldest record where the leader has found it.
    pub fn handle_found(&mut self, receipt: Receipt, mut complete: impl FnMut(T, Outcome)) {
        assert_eq!(self.lateness, Lateness::Asking, "only a writer with nothing in flight asks");
        complete(self.pop().ack, Outcome::Acknowledged(receipt));
        if self.records.is_empty() {
            self.lateness = Lateness::InTime;
        }
    }

    /// The oldest record has no copy below `bound`, where the writer's lease starts. Nor has any later one, since primaries
    /// take them in order (S8). Another sender of a claim may yet store them in this lease, so those stay marked.
    pub fn handle_absent(&mut self, bound: Offset) {
        assert_eq!(self.lateness, Lateness::Asking, "only a writer with nothing in flight asks");
        self.lateness = Lateness::InTime;
        if let Some(claim) = &mut self.claim {
            claim.look_back_to = claim.look_back_to.max(bound);
            return;
        }
        for record in &mut self.records {
            record.may_be_stored &= self.has_doubt_here;
            record.look_back_to =
                record.look_back_to.filter(|_| record.may_be_stored).map(|it| it.max(bound));
        }
    }

    /// Gives up on every outstanding record, if the oldest one's deadline satisfies `is_due`. The file then has a prefix of
    /// the writer's records, with no gap (S8).
    pub fn give_up(&mut self, is_due: impl Fn(Instant) -> bool, mut complete: impl FnMut(T, Outcome)) {
        if !self.records.front().is_some_and(|record| is_due(record.deadline.time())) {
            return;
        }
        self.has_given_up = true;
        self.lateness = Lateness::InTime;
        while !self.records.is_empty() {
            let request = self.inflight.iter().find(|request| request.places.contains(&self.oldest));
            let is_inflight = request.is_some_and(|it| !it.reply.as_ref().is_some_and(Reply::is_refusal));
            let record = self.pop();
            complete(
                record.ack,
                if record.may_be_stored || is_inflight { Outcome::Unknown } else { Outcome::Refused },
            );
        }
    }

    /// Frees the queue's memory if it is empty, since a client may keep thousands of writers that were once busy.
    pub fn shrink_if_idle(&mut self) {
        if self.records.is_empty() {
            self.records.shrink_to(IDLE_QUEUE_RECORDS);
        }
    }

    fn pop(&mut self) -> OutstandingRecord<T> {
        let record = self.records.pop_front().expect("only outstanding records are completed");
        if self.next_to_send == self.oldest {
            self.next_to_send += 1;
            self.unsent_bytes -= record.frame_bytes();
        }
        self.oldest += 1;
        record
    }

    fn mark_may_be_stored(&mut self, places: Range<u64>) {
        self.has_doubt_here |= !places.is_empty();
        let index = |place: u64| place.saturating_sub(self.oldest) as usize;
        for record in self.records.range_mut(index(places.start)..index(places.end)) {
            record.may_be_stored = true;
        }
    }
}
