//! One message for all the short batches that a shard's step sends to one disk, and one answer for them all.
//!
//! That answer waits for the slowest batch. So a bundle has only batches that their disk will write about together: short ones,
//! of leases with little else in flight, for chunks whose files exist. Any other batch is a [`Replicate`] of its own.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::heartbeat::Cause;
use protocol::messages::replication::{Replicate, ReplicateBundle};
use protocol::{DiskId, LeaseId, Refusal};
use replication::read_barrier::Round;
use rpc::{CallError, Connection, Payload, Responder};

use crate::credits::Credit;
use crate::driver::{Ack, Driver};

/// A longer batch is worth a message, which is read into a buffer that the store can keep without a copy.
pub(crate) const BATCH_BYTES_MAX: usize = store::SMALL_PIECE_BYTES;
const BUNDLE_BYTES_MAX: usize = 256 << 10;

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

fn handle_acks(driver: &Driver, answers: impl IntoIterator<Item = (Ack, Result<(), CallError>)>) {
    let outcome_of = |(ack, answer): (Ack, Result<(), CallError>)| {
        let outcome = answer.map_err(|error| {
            tracing::debug!(lease = %ack.lease, ack.slot, %error, "a batch failed");
            cause_of(&error)
        });
        (ack, outcome)
    };
    driver.add(|inputs| inputs.acks.extend(answers.into_iter().map(outcome_of)));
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
pub(crate) struct Bundles(Vec<Bundle>);

struct Bundle {
    connection: Connection,
    disk: DiskId,
    batches: Vec<Outgoing>,
    bytes: usize,
}

impl Bundles {
    pub fn add(&mut self, connection: &Connection, disk: DiskId, batch: Outgoing) {
        let bytes = batch.bytes();
        // Only the last one will do, since an earlier one could take it ahead of its lease's previous batch.
        let last = self.0.iter_mut().rfind(|it| it.disk == disk && it.connection.is_same_as(connection));
        match last.filter(|it| it.bytes + bytes <= BUNDLE_BYTES_MAX) {
            Some(bundle) => {
                bundle.batches.push(batch);
                bundle.bytes += bytes;
            }
            None => self.0.push(Bundle { connection: connection.clone(), disk, batches: vec![batch], bytes }),
        }
    }

    /// Sends those that have a batch of this lease, which its next batch mustn't overtake.
    pub fn send_ahead_of(&mut self, lease: LeaseId, driver: &Arc<Driver>) {
        let is_ahead = |it: &mut Bundle| it.batches.iter().any(|batch| batch.request.lease == lease);
        self.0.extract_if(.., is_ahead).for_each(|bundle| bundle.send(driver));
    }

    pub fn send_all(&mut self, driver: &Arc<Driver>) {
        self.0.drain(..).for_each(|bundle| bundle.send(driver));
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

#[test]
fn a_short_batch_does_not_pass_its_leases_previous_one_by_joining_an_earlier_bundle() {
    sim_runtime::run(0, |world| async move {
        let adding = async {
            let connection = Connection::open("secondary:1".into(), rpc::Identity::node());
            let (lease, offset) =
                (LeaseId { file: protocol::FileId(1), version: protocol::Version(1) }, protocol::Offset(0));
            let mut bundles = Bundles::default();
            for bytes in [BUNDLE_BYTES_MAX - 100, 200, 50] {
                let request =
                    Replicate { lease, offset, commit: offset, level: protocol::level::Level::NEWEST.into() };
                let batch = Outgoing {
                    request,
                    frames: vec![vec![0; bytes].into()],
                    round: Round::default(),
                    slot: 1,
                };
                bundles.add(&connection, DiskId(1), batch);
            }
            assert_eq!(Vec::from_iter(bundles.0.iter().map(|it| it.bytes)), [BUNDLE_BYTES_MAX - 100, 250]);
        };
        world.machine("primary").run(adding).await;
    });
}
