//! Where frames come in: a client's at the primary, and the primary's at a secondary.
//!
//! Each waits for memory and is verified on its connection's task, and is then handed to its disk's shard.

use std::sync::Arc;

use bytes::BytesMut;
use protocol::level::{Feature, Level};
use protocol::messages::data::Append;
use protocol::messages::replication::{Confirm, Probe, Replicate};
use protocol::{DiskId, LeaseId, Principal, Refusal};
use replication::Instant;
use replication::frames::{ReceivedBatch, Records};
use replication::primary::IncomingAppend;
use rpc::{Account, InOrder, Responder};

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
            Err(refusal) => return responder.reply(Err(refusal)),
        };
        self.crowd.lock().count(records.writers());
        let sender = Account { principal: responder.principal(), file: Some(request.lease.file) };
        let pool =
            |entries| Some(Box::new(self.writer_table_pool.try_reserve(sender, entries)?) as Box<dyn Send>);
        let (file, payload_bytes) = (request.lease.file, records.payload_bytes());
        let call =
            AppendCall { responder, file, records: records.count(), payload_bytes, arrived, _credit: credit };
        let append = IncomingAppend { call, records: records.sent_with(sender.principal.token()), arrived };
        replica.driver.with(|shard| shard.handle_append(request.lease, append, pool, now()));
    }
}

impl InOrder<Replicate> for Server {
    type Admission = Result<(Arc<Replica>, Credit<DiskId>), Refusal>;

    /// The store copies a short batch as it queues it.
    fn keeps_short_payloads(&self) -> bool {
        false
    }

    async fn admit(&self, request: &Replicate, payload_bytes: usize) -> Self::Admission {
        let replica = self.leases.get(request.lease)?;
        replica.primary.as_ref().ok_or(Refusal::NoLease)?.count_batch();
        if replica.driver.store.level() < *request.level {
            Box::pin(self.catch_up_with_level(&replica, *request.level)).await?;
        }
        let credit = match self.batch_credits.acquire(replica.driver.disk, payload_bytes) {
            Ok(credit) => credit,
            Err(grant) => grant.await.map_err(|_| Refusal::NoLease)?,
        };
        Ok((replica, credit))
    }

    fn take(
        &self,
        request: Replicate,
        frames: BytesMut,
        admission: Self::Admission,
        responder: Responder<Replicate>,
    ) {
        let verified = admission.and_then(|(replica, credit)| {
            Ok((ReceivedBatch::verify(&request, frames.freeze(), replica.chunk_size)?, replica, credit))
        });
        match verified {
            Ok((batch, replica, credit)) => {
                self.crowd.lock().count(batch.writers());
                let call = BatchCall { responder, _credit: credit };
                replica.driver.with(|shard| shard.handle_replicate(call, &request, batch));
            }
            Err(refusal) => responder.reply(Err(refusal)),
        }
    }
}

impl Server {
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

pub(crate) async fn confirm(server: Arc<Server>, request: Confirm) -> Result<(), Refusal> {
    server.leases.get(request.lease)?.driver.with(|shard| shard.handle_confirm_request(&request))
}

pub(crate) async fn probe(server: Arc<Server>, request: Probe) -> Result<bool, Refusal> {
    Ok(server.leases.get(request.lease)?.driver.store.is_silent())
}
