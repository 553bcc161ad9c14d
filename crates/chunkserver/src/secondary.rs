//! The secondary's part: check a batch, write it, and answer once it is synced.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use protocol::frame::{self, HEADER_BYTES};
use protocol::messages::replication::{Confirm, Probe, Replicate};
use protocol::{Offset, Refusal};
use rpc::{InOrder, Responder};
use tokio::sync::OwnedSemaphorePermit;

use crate::replica::{Batch, Replica};
use crate::server::Server;

impl InOrder<Replicate> for Server {
    type Admission = OwnedSemaphorePermit;

    async fn admit(&self, _: &Replicate, payload_bytes: usize) -> OwnedSemaphorePermit {
        let bytes = payload_bytes.min(self.config.secondary_queue_bytes) as u32;
        self.secondary_room.clone().acquire_many_owned(bytes).await.expect("it is never closed")
    }

    fn take(
        &self,
        request: Replicate,
        frames: BytesMut,
        room: OwnedSemaphorePermit,
        responder: Responder<Replicate>,
    ) {
        let replica = match self.leases.secondary(request.lease) {
            Ok(replica) => replica,
            Err(refusal) => return responder.reply(Err(refusal)),
        };
        let batch = check_batch(&replica, request.offset, frames.freeze());
        match batch.and_then(|batch| replica.take(batch, request.commit)) {
            Ok(taken) => taken.write(move |synced| {
                responder.reply(synced);
                drop(room);
            }),
            Err(refusal) => responder.reply(Err(refusal)),
        }
    }
}

/// Verifies frames that are to follow what the replica holds.
fn check_batch(replica: &Replica, offset: Offset, frames: Bytes) -> Result<Batch, Refusal> {
    let (index, before) = replica.open_chunk();
    if offset != replica.chunk_size.end_of(index, &before) {
        return Err(Refusal::OutOfOrder);
    }
    let mut digest = before;
    frame::verify_all(&frames, replica.lease.handle(index), &mut digest).map_err(|_| Refusal::Corrupt)?;
    let pad_bytes = if digest.padded { 0 } else { HEADER_BYTES as u32 };
    if frames.is_empty() || digest.length + pad_bytes > replica.chunk_size.bytes() {
        return Err(Refusal::Invalid(
            "a batch must hold a frame, and leave its chunk room for a pad".to_owned(),
        ));
    }
    Ok(Batch { index, position: before.length, frames: vec![frames], digest })
}

pub(crate) async fn confirm(server: Arc<Server>, request: Confirm) -> Result<(), Refusal> {
    server.leases.secondary(request.lease)?.confirm(request.commit)
}

pub(crate) async fn probe(server: Arc<Server>, request: Probe) -> Result<bool, Refusal> {
    Ok(server.leases.secondary(request.lease)?.store.is_silent())
}
