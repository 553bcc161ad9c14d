//! Where frames come in: a client's at the primary, and the primary's at a secondary.
//!
//! Each waits for memory and is verified on its connection's task, and is then handed to its disk's shard.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use protocol::level::{Feature, Level};
use protocol::messages::data::Append;
use protocol::messages::replication::{Confirm, Probe, Replicate, ReplicateBundle};
use protocol::{DiskId, LeaseId, Principal, Refusal};
use replication::Instant;
use replication::frames::{ReceivedBatch, Records};
use replication::primary::IncomingAppend;
use rpc::{InOrder, Responder};

use crate::bundles::BundleCall;
use crate::config::COORDINATOR_TIMEOUT;
use crate::credits::Credit;
use crate::driver::{AppendCall, BatchCall, now};
use crate::replica::Replica;
use crate::server::Server;

impl InOrder<Append> for Server {
    /// The lease's replica, the append's memory, and when it began to wait for that.
    type Admission = Result<(Arc<Replica>, Credit<LeaseId>, Instant), Refusal>;

    async fn screen(&self, frames: &[u8], sender: Principal) -> Result<(), Refusal> {
        self.pack_checker.check(frames, sender).await
    }

    async fn admit(&self, &Append { lease, .. }: &Append, payload_bytes: usize) -> Self::Admission {
        let (replica, arrived) = (self.leases.get(lease)?, now());
        let credit = match self.append_credits.acquire(lease, payload_bytes) {
            Ok(credit) => credit,
            // A lease that stops after this check refuses all that are in line.
            Err(grant) if replica.driver.with(|shard| shard.takes_appends(lease, now())) => {
                grant.await.map_err(|_| Refusal::NoLease)?
            }
            Err(_) => return Err(Refusal::NoLease),
        };
        Ok((replica, credit, arrived))
    }

    fn take(
        &self,
        request: Append,
        frames: BytesMut,
        admission: Self::Admission,
        responder: Responder<Append>,
    ) {
        let verified = self.authorizer.stored_writer(&request, responder.token()).and_then(|writer| {
            let (replica, credit, arrived) = admission?;
            let records = Records::verify(&request, writer, frames, replica.chunk_size)?;
            if records.needs_level_1()
                && let Err(refusal) = replica.driver.store.level().require(Feature::Packs)
            {
                // A writer may hear of the finalizing before this server does, so it must try again.
                self.heartbeat.send_now();
                return Err(Refusal::Unavailable(refusal.to_string()));
            }
            Ok((records, replica, credit, arrived))
        });
        let (records, replica, credit, arrived) = match verified {
            Ok(verified) => verified,
            Err(refusal) => {
                let refusal = self.guide.explain(refusal, request.lease, &responder);
                return responder.reply(Err(refusal));
            }
        };
        let token = responder.token();
        let (file, payload_bytes) = (request.lease.file, records.payload_bytes());
        let client = responder.connection_label(request.writer.0);
        if replica.primary.is_none() && records.count() > 0 {
            replica.audience.lock().add(client, &responder);
        }
        let fence = request.fence.0;
        let call =
            AppendCall { responder, file, records: records.count(), payload_bytes, arrived, _credit: credit };
        let append = IncomingAppend { call, records: records.sent_with(token), arrived, client, fence };
        replica.driver.add(|inputs| inputs.appends.push((request.lease, append)));
    }
}

impl InOrder<Replicate> for Server {
    type Admission = Result<(Arc<Replica>, Credit<DiskId>), Refusal>;

    async fn admit(&self, request: &Replicate, payload_bytes: usize) -> Self::Admission {
        let replica = self.secondary_for(request).await?;
        let credit = self.batch_credit(&replica, payload_bytes).await?;
        Ok((replica, credit))
    }

    fn take(
        &self,
        request: Replicate,
        frames: BytesMut,
        admission: Self::Admission,
        responder: Responder<Replicate>,
    ) {
        match admission {
            Ok((replica, _credit)) => {
                take_batch(request, frames.freeze(), &replica, BatchCall::Alone { responder, _credit });
            }
            Err(refusal) => responder.reply(Err(refusal)),
        }
    }
}

impl InOrder<ReplicateBundle> for Server {
    /// Each batch's replica, and the memory of them all unless none has one.
    type Admission = Result<(Vec<Result<Arc<Replica>, Refusal>>, Option<Credit<DiskId>>), Refusal>;

    fn keeps_short_payloads(&self) -> bool {
        false
    }

    async fn admit(&self, ReplicateBundle(_, batches): &ReplicateBundle, bytes: usize) -> Self::Admission {
        if batches.is_empty() || batches.iter().map(|(_, bytes)| *bytes as usize).sum::<usize>() != bytes {
            return Err(Refusal::Invalid(
                "a bundle must have batches, which must fill its payload".to_owned(),
            ));
        }
        let mut replicas = Vec::with_capacity(batches.len());
        for (request, _) in batches {
            replicas.push(self.secondary_for(request).await);
        }
        let credit = match replicas.iter().flatten().next() {
            Some(replica) => Some(self.batch_credit(replica, bytes).await?),
            None => None,
        };
        Ok((replicas, credit))
    }

    fn take(
        &self,
        ReplicateBundle(_, batches): ReplicateBundle,
        payload: BytesMut,
        admission: Self::Admission,
        responder: Responder<ReplicateBundle>,
    ) {
        let (replicas, credit) = match admission {
            Ok(admitted) => admitted,
            Err(refusal) => return responder.reply(Err(refusal)),
        };
        let bundle = Arc::new(BundleCall::new(responder, batches.len(), credit));
        let mut payload = &payload[..];
        for (nth, ((request, bytes), replica)) in (0..).zip(batches.into_iter().zip(replicas)) {
            // The store keeps each batch for as long as it likes, so a slice would keep all the others.
            let frames = Bytes::copy_from_slice(payload.split_off(..bytes as usize).expect("they fill it"));
            let call = BatchCall::Bundled { bundle: bundle.clone(), nth };
            match replica {
                Ok(replica) => take_batch(request, frames, &replica, call),
                Err(refusal) => call.answer(Err(refusal)),
            }
        }
    }
}

impl Server {
    /// The replica that a batch is for, once its disk is at the batch's level.
    async fn secondary_for(&self, request: &Replicate) -> Result<Arc<Replica>, Refusal> {
        let replica = self.leases.get(request.lease)?;
        replica.primary.as_ref().ok_or(Refusal::NoLease)?.count_batch();
        if replica.driver.store.level() < *request.level {
            Box::pin(self.catch_up_with_level(&replica, *request.level)).await?;
        }
        Ok(replica)
    }

    async fn batch_credit(&self, replica: &Replica, bytes: usize) -> Result<Credit<DiskId>, Refusal> {
        match self.batch_credits.acquire(replica.driver.disk, bytes) {
            Ok(credit) => Ok(credit),
            Err(grant) => grant.await.map_err(|_| Refusal::NoLease),
        }
    }

    /// A primary may hear of the finalizing before its secondaries do. Only a coordinator is believed about that.
    async fn catch_up_with_level(&self, replica: &Replica, level: Level) -> Result<(), Refusal> {
        if self.identity.level() < level {
            self.coordinators.learn_level(COORDINATOR_TIMEOUT).await;
        }
        if self.identity.level() < level {
            return Err(Refusal::Unavailable(
                "this server has yet to hear that the upgrade is finished".to_owned(),
            ));
        }
        Ok(replica.driver.store.raise_level(level).await?)
    }
}

fn take_batch(request: Replicate, frames: Bytes, replica: &Replica, call: BatchCall) {
    match ReceivedBatch::verify(&request, frames, replica.chunk_size) {
        Ok(batch) => replica.driver.add(|inputs| inputs.batches.push((call, request, batch))),
        Err(refusal) => call.answer(Err(refusal)),
    }
}

impl InOrder<Confirm> for Server {
    type Admission = ();

    async fn admit(&self, _: &Confirm, _: usize) {}

    fn take(&self, request: Confirm, _: BytesMut, (): (), responder: Responder<Confirm>) {
        responder.reply(confirm(self, request));
    }
}

fn confirm(server: &Server, request: Confirm) -> Result<(), Refusal> {
    server.leases.get(request.lease)?.driver.with(|shard| shard.handle_confirm_request(&request))
}

pub(crate) async fn probe(server: Arc<Server>, request: Probe) -> Result<bool, Refusal> {
    Ok(server.leases.get(request.lease)?.driver.store.is_silent())
}
