//! One writer's records: which are outstanding, what to send next, and what each answer means (S8, S9).

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use protocol::frame::{HEADER_BYTES, Header, Kind};
use protocol::messages::data::{MAX_APPEND_BYTES, MAX_OUTSTANDING_RECORDS};
use protocol::{ChunkSize, Offset, Sequence, WriterId};
use runtime::Instant;

use crate::Config;

/// Each record carries a `T`, which comes back with its [`Outcome`]. Outcomes come in the records' order.
pub struct Writer<T> {
    id: WriterId,
    /// A request is taken whole or not at all, so one that spanned many chunks might fit in no lease.
    most_request_bytes: usize,
    /// Consecutive, from `oldest` on.
    records: VecDeque<Outstanding<T>>,
    oldest: u64,
    next_to_send: u64,
    unsent_bytes: usize,
    /// Consecutive, from `first_flight` on. All are under one lease.
    flights: VecDeque<Flight>,
    first_flight: u64,
    /// A flight has failed. Once the rest are answered, the writer starts again from its oldest record.
    broken: bool,
    wire_bytes: usize,
}

struct Outstanding<T> {
    payload: Bytes,
    payload_checksum: u32,
    deadline: Instant,
    /// The commit mark that was known when it was first sent. No copy of it can be before that (S9).
    look_back_to: Option<Offset>,
    /// Some send of it was not refused.
    may_be_stored: bool,
    receipt: T,
}

impl<T> Outstanding<T> {
    fn frame_bytes(&self) -> usize {
        HEADER_BYTES + self.payload.len()
    }
}

/// A request on its way.
struct Flight {
    sequences: Range<u64>,
    bytes: usize,
    answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlightId(u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Stored(Vec<Offset>),
    /// This send changed nothing.
    Refused,
    InDoubt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Acknowledged(Offset),
    Refused,
    Unknown,
}

/// The newest commit mark that this client has heard for the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub offset: Offset,
    /// If not, an empty request goes ahead of any records, to bring back a newer one.
    pub is_fresh: bool,
}

/// A request to send.
pub struct Batch<'a, T> {
    pub flight: FlightId,
    pub oldest_outstanding: Sequence,
    pub bytes: usize,
    writer: &'a Writer<T>,
    sequences: Range<u64>,
    /// Those before this have been sent before.
    first_new: u64,
}

impl<T> Batch<'_, T> {
    pub fn frames(&self) -> impl Iterator<Item = (Header, &Bytes)> {
        self.sequences.clone().map(|sequence| {
            let record = &self.writer.records[(sequence - self.writer.oldest) as usize];
            let kind = match record.look_back_to {
                Some(look_back_to) if sequence < self.first_new => Kind::Resent { look_back_to },
                _ => Kind::Record,
            };
            let header = Header {
                kind,
                payload_bytes: record.payload.len() as u32,
                writer: self.writer.id,
                sequence: Sequence(sequence),
                payload_checksum: record.payload_checksum,
                checksum: 0,
            };
            (header, &record.payload)
        })
    }
}

impl<T> Writer<T> {
    pub fn new(id: WriterId, chunk_size: ChunkSize) -> Self {
        Self {
            id,
            most_request_bytes: MAX_APPEND_BYTES.min(chunk_size.bytes() as usize),
            records: VecDeque::new(),
            oldest: 0,
            next_to_send: 0,
            unsent_bytes: 0,
            flights: VecDeque::new(),
            first_flight: 0,
            broken: false,
            wire_bytes: 0,
        }
    }

    /// The records that have no outcome yet.
    pub fn outstanding(&self) -> Range<u64> {
        self.oldest..self.oldest + self.records.len() as u64
    }

    /// What has been sent and not answered.
    pub fn wire_bytes(&self) -> usize {
        self.wire_bytes
    }

    pub fn push(&mut self, payload: Bytes, payload_checksum: u32, deadline: Instant, receipt: T) -> Sequence {
        let sequence = Sequence(self.outstanding().end);
        let record = Outstanding {
            payload,
            payload_checksum,
            deadline,
            look_back_to: None,
            may_be_stored: false,
            receipt,
        };
        self.unsent_bytes += record.frame_bytes();
        self.records.push_back(record);
        sequence
    }

    /// Nothing ever waits on a timer for company. Records gather only while earlier requests are unanswered.
    pub fn wants_to_send(&self, config: &Config) -> bool {
        let worth_sending =
            self.flights.len() < config.eager_requests || self.unsent_bytes >= config.batch_bytes;
        let allowed = !self.broken && self.next_to_send - self.oldest < MAX_OUTSTANDING_RECORDS;
        self.unsent_bytes > 0 && worth_sending && allowed
    }

    pub fn poll_batch(&mut self, mark: Mark, config: &Config) -> Option<Batch<'_, T>> {
        if !self.wants_to_send(config) || !(mark.is_fresh || self.flights.is_empty()) {
            return None;
        }
        let first = self.next_to_send;
        let (mut bytes, mut first_new) = (0, first);
        let sendable = if mark.is_fresh { MAX_OUTSTANDING_RECORDS - (first - self.oldest) } else { 0 };
        for record in self.records.range_mut((first - self.oldest) as usize..).take(sendable as usize) {
            if bytes > 0 && bytes + record.frame_bytes() > config.batch_bytes.min(self.most_request_bytes) {
                break;
            }
            bytes += record.frame_bytes();
            self.next_to_send += 1;
            match record.look_back_to {
                Some(_) => first_new = self.next_to_send,
                None => record.look_back_to = Some(mark.offset),
            }
        }
        self.unsent_bytes -= bytes;
        self.wire_bytes += bytes;
        let flight = FlightId(self.first_flight + self.flights.len() as u64);
        let sequences = first..self.next_to_send;
        self.flights.push_back(Flight { sequences: sequences.clone(), bytes, answer: None });
        let oldest_outstanding = Sequence(self.oldest);
        Some(Batch { flight, oldest_outstanding, bytes, writer: self, sequences, first_new })
    }

    /// Whether the answer to `flight` would still be listened to.
    pub fn awaits(&self, flight: FlightId) -> bool {
        flight.0 >= self.first_flight
    }

    /// Answers take effect in the order of their requests, so that a writer's offsets only ever rise.
    pub fn handle_answer(&mut self, flight: FlightId, answer: Answer, mut settle: impl FnMut(T, Outcome)) {
        let Some(index) = flight.0.checked_sub(self.first_flight) else { return };
        let flight = &mut self.flights[index as usize];
        let answer = match answer {
            Answer::Stored(offsets) if offsets.len() != flight.sequences.clone().count() => Answer::InDoubt,
            answer => answer,
        };
        self.broken |= !matches!(answer, Answer::Stored(_));
        self.wire_bytes -= flight.bytes;
        flight.answer = Some(answer);
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.answer.is_some()) {
            self.first_flight += 1;
            match flight.answer {
                Some(Answer::Stored(offsets)) if flight.sequences.start <= self.oldest => {
                    for offset in offsets.into_iter().skip((self.oldest - flight.sequences.start) as usize) {
                        settle(self.pop().receipt, Outcome::Acknowledged(offset));
                    }
                }
                Some(Answer::Refused) => {}
                _ => self.doubt(flight.sequences),
            }
        }
        if self.broken && self.flights.is_empty() {
            self.start_again();
        }
    }

    /// Stops listening for answers, and sends everything outstanding once more. This is for a new lease, under
    /// which a record is appended again even if the old one has it (S9).
    pub fn start_again(&mut self) {
        while let Some(flight) = self.flights.pop_front() {
            self.first_flight += 1;
            if flight.answer != Some(Answer::Refused) {
                self.doubt(flight.sequences);
            }
        }
        self.broken = false;
        self.wire_bytes = 0;
        self.next_to_send = self.oldest;
        self.unsent_bytes = self.records.iter().map(Outstanding::frame_bytes).sum();
    }

    /// Gives up on the oldest records, as far as their deadlines satisfy `is_due`.
    pub fn give_up(&mut self, is_due: impl Fn(Instant) -> bool, mut settle: impl FnMut(T, Outcome)) {
        while self.records.front().is_some_and(|record| is_due(record.deadline)) {
            let flight = self.flights.iter().find(|flight| flight.sequences.contains(&self.oldest));
            let on_its_way = flight.is_some_and(|flight| flight.answer != Some(Answer::Refused));
            let record = self.pop();
            settle(
                record.receipt,
                if record.may_be_stored || on_its_way { Outcome::Unknown } else { Outcome::Refused },
            );
        }
    }

    fn pop(&mut self) -> Outstanding<T> {
        let record = self.records.pop_front().expect("only outstanding records are settled");
        if self.next_to_send == self.oldest {
            self.next_to_send += 1;
            self.unsent_bytes -= record.frame_bytes();
        }
        self.oldest += 1;
        record
    }

    fn doubt(&mut self, sequences: Range<u64>) {
        let index = |sequence: u64| sequence.saturating_sub(self.oldest) as usize;
        for record in self.records.range_mut(index(sequences.start)..index(sequences.end)) {
            record.may_be_stored = true;
        }
    }
}
