//! One message for the batches that a shard's step sends to one disk, and one answer for them all.
//!
//! That answer waits for the slowest batch. So a bundle has only batches that their disk will write about together, which
//! [`Bundles::takes`] decides. Any other batch is a [`Replicate`] of its own.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::heartbeat::Cause;
use protocol::messages::replication::{Replicate, ReplicateBundle};
use protocol::{DiskId, LeaseId, Refusal};
use replication::Pipeline;
use replication::read_barrier::Round;
use rpc::{CallError, Connection, Payload, Responder};

use crate::credits::Credit;
use crate::driver::{Driver, now};

const SHORT_BATCH_BYTES: usize = store::SMALL_PIECE_BYTES;
const BUNDLE_BYTES_MAX: usize = 500 << 10;
/// A lease whose oldest batch has waited this long may have a backlog.
const PROMPT_WAIT_MAX: Duration = Duration::from_millis(25);

/// A batch on its way to the secondary in `slot`.
pub(crate) struct Outgoing {
    pub request: Replicate,
    pub frames: Vec<Bytes>,
    pub round: Round,
    pub slot: usize,
}

impl Outgoing {
    pub fn bytes(&self) -> usize {
        self.frames.iter().map(Bytes::len).sum()
    }

    fn ack(&self) -> Ack {
        Ack { lease: self.request.lease, round: self.round, slot: self.slot }
    }

    pub fn send_alone(self, connection: &Connection, driver: &Arc<Driver>) {
        let (ack, for_answer) = (self.ack(), driver.clone());
        let write = |out: &mut Payload| self.frames.iter().for_each(|frame| out.share(frame));
        let handle_answer = move |answer| handle_acks(&for_answer, [(ack, answer)]);
        if let Err(error) = connection.send_then(&self.request, self.bytes(), write, handle_answer) {
            handle_acks(driver, [(ack, Err(error))]);
        }
    }
}

/// What the shard needs to know of a batch when its answer comes.
#[derive(Clone, Copy)]
struct Ack {
    lease: LeaseId,
    round: Round,
    slot: usize,
}

fn handle_acks(driver: &Driver, answers: impl IntoIterator<Item = (Ack, Result<(), CallError>)>) {
    driver.with(|shard| {
        let now = now();
        for (Ack { lease, round, slot }, answer) in answers {
            let outcome = answer.map_err(|error| {
                tracing::debug!(%lease, slot, %error, "a batch failed");
                cause_of(&error)
            });
            shard.handle_ack(lease, round, slot, outcome, now);
        }
    });
}

fn cause_of(error: &CallError) -> Cause {
    match error {
        CallError::Refused(Refusal::DiskFailed(_)) => Cause::DiskFailed,
        CallError::Refused(_) => Cause::Refused,
        CallError::Unreachable { .. } | CallError::Lost { .. } => Cause::Gone,
    }
}

/// The batches that a primary's driver holds back until the end of its step.
#[derive(Default)]
pub(crate) struct Bundles {
    open: Vec<Bundle>,
    /// The server [is keeping up with a crowd](crate::server::Server::is_keeping_up_with_crowd).
    pub is_for_crowd: bool,
}

struct Bundle {
    connection: Connection,
    disk: DiskId,
    batches: Vec<Outgoing>,
    bytes: usize,
}

impl Bundles {
    /// Whether a batch of this size, with this ahead of it, may share its answer.
    pub fn takes(&self, bytes: usize, pipeline: Pipeline) -> bool {
        let is_prompt = match self.is_for_crowd && runtime::knob!("K_BUNDLE", 1) == 1 {
            true => bytes <= BUNDLE_BYTES_MAX && pipeline.oldest_wait < Some(PROMPT_WAIT_MAX),
            false => bytes <= SHORT_BATCH_BYTES && pipeline.is_empty(),
        };
        is_prompt && !pipeline.may_await_file
    }

    /// A full bundle is sent before the next for its disk is begun, so that a lease's batches stay in order.
    pub fn add(&mut self, connection: &Connection, disk: DiskId, batch: Outgoing, driver: &Arc<Driver>) {
        let bytes = batch.bytes();
        let empty =
            || Bundle { connection: connection.clone(), disk, batches: Vec::with_capacity(8), bytes: 0 };
        let found = self.open.iter().position(|it| it.disk == disk && it.connection.is_same_as(connection));
        let bundle = match found {
            Some(nth) => &mut self.open[nth],
            None => self.open.push_mut(empty()),
        };
        if bundle.bytes + bytes > BUNDLE_BYTES_MAX {
            std::mem::replace(bundle, empty()).send(driver);
        }
        bundle.batches.push(batch);
        bundle.bytes += bytes;
    }

    /// Sends those that have a batch of this lease, which its next batch mustn't overtake.
    pub fn send_ahead_of(&mut self, lease: LeaseId, driver: &Arc<Driver>) {
        let is_ahead = |it: &mut Bundle| it.batches.iter().any(|batch| batch.request.lease == lease);
        self.open.extract_if(.., is_ahead).for_each(|bundle| bundle.send(driver));
    }

    pub fn send_all(&mut self, driver: &Arc<Driver>) {
        self.open.drain(..).for_each(|bundle| bundle.send(driver));
    }
}

impl Bundle {
    fn send(self, driver: &Arc<Driver>) {
        let Self { connection, batches, bytes, .. } = self;
        let list = |batch: &Outgoing| (batch.request.clone(), batch.bytes() as u32);
        let request = (batches.len() > 1).then(|| ReplicateBundle(Added, batches.iter().map(list).collect()));
        let Some(request) = request.filter(|request| !connection.is_too_new(request)) else {
            return batches.into_iter().for_each(|batch| batch.send_alone(&connection, driver));
        };
        runtime::cover("several leases' batches share a message");
        let write = |out: &mut Payload| batches.iter().flat_map(|it| &it.frames).for_each(|it| out.share(it));
        let (acks, for_answer) = (Vec::from_iter(batches.iter().map(Outgoing::ack)), driver.clone());
        let handle_answer = move |answer: Result<Vec<(u32, Refusal)>, CallError>| {
            let answer_to = |nth| match answer.as_ref().map_err(Clone::clone)?.iter().find(|it| it.0 == nth) {
                Some((_, refusal)) => Err(refusal.clone().into()),
                None => Ok(()),
            };
            handle_acks(&for_answer, acks.into_iter().zip((0..).map(answer_to)));
        };
        if let Err(error) = connection.send_then(&request, bytes, write, handle_answer) {
            handle_acks(driver, batches.iter().map(|batch| (batch.ack(), Err(error.clone()))));
        }
    }
}

/// A bundle that a secondary has yet to answer. If any batch never gets its outcome, the answer is `InDoubt`.
pub(crate) struct BundleCall(Mutex<Outcomes>);

struct Outcomes {
    responder: Option<Responder<ReplicateBundle>>,
    missing: usize,
    refusals: Vec<(u32, Refusal)>,
    _credit: Option<Credit<DiskId>>,
}

impl BundleCall {
    pub fn new(
        responder: Responder<ReplicateBundle>,
        batches: usize,
        credit: Option<Credit<DiskId>>,
    ) -> Self {
        let responder = Some(responder);
        Self(Mutex::new(Outcomes { responder, missing: batches, refusals: Vec::new(), _credit: credit }))
    }

    /// S4: the answer goes only once every batch has been synced or refused.
    pub fn settle(&self, nth: u32, outcome: Result<(), Refusal>) {
        let outcomes = &mut *self.0.lock();
        outcomes.refusals.extend(outcome.err().map(|refusal| (nth, refusal)));
        outcomes.missing -= 1;
        if let Some(responder) = outcomes.responder.take_if(|_| outcomes.missing == 0) {
            responder.reply(Ok(std::mem::take(&mut outcomes.refusals)));
        }
    }
}
