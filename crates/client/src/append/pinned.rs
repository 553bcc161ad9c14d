//! A writer that never leaves its lease, for the batches of Kafka's producers (K2, K3).
//!
//! An [`Appender`](super::Appender) that changes lease appends its outstanding records again, and readers drop the copies. This
//! writer fails them instead, and its user finds out which were stored before it sends any to another lease.

use std::sync::Arc;

use bytes::Bytes;
use coordinator_client::Purpose;
use protocol::frame::Pack;
use protocol::messages::layout::{AwaitBucketLease, LeaseOffer};
use protocol::messages::namespace::Opened;
use protocol::{Addr, LeaseId, RecordNumber, Sequence, WriterId};
use tokio::sync::{Mutex, oneshot};

use super::acks::{AckSender, or_stopped};
use super::file_sender::FileSender;
use super::framing::Frame;
use super::receipts::KnownNumbers;
use super::route::NO_LEASE;
use super::writer::{Deadline, Writer};
use crate::{Bucket, Client, Error, RelayedRequest};

/// The lease that had a bucket when the leader was asked.
pub struct PinnedLease {
    sender: Arc<FileSender>,
    offer: LeaseOffer,
    known_numbers: Arc<Mutex<KnownNumbers>>,
}

/// One writer on one lease. After any failure it takes nothing more.
pub struct PinnedWriter {
    sender: Arc<FileSender>,
    /// Not the writer's id, which an earlier `PinnedWriter` may have requests in flight under.
    key: WriterId,
    primary: Addr,
    known_numbers: Arc<Mutex<KnownNumbers>>,
}

impl Client {
    /// Finds the lease that has a bucket of a file. `None` means that there is none yet, and the caller asks again.
    #[doc(hidden)]
    pub async fn pin_lease(&self, opened: &Opened, bucket: Bucket) -> Result<Option<PinnedLease>, Error> {
        let request = AwaitBucketLease { file: opened.file, past: NO_LEASE, bucket };
        let offer = self.call_as(Purpose::Background, &request, self.config().timeout).await?.pop();
        Ok(offer.map(|offer| PinnedLease {
            sender: FileSender::get(self, opened, Some(bucket)),
            offer,
            known_numbers: Arc::default(),
        }))
    }

    /// A pack that has timed out may be stuck behind a cut, and below level 4 would be stored when that heals.
    fn hang_up_if_silent(&self, primary: &Addr) {
        for pool in [&self.shared.appends, &self.shared.floods] {
            if pool.has(primary) && pool.get(primary).is_overdue() {
                pool.disconnect(primary, "timed out");
            }
        }
    }
}

impl PinnedLease {
    /// The lease's id.
    pub fn id(&self) -> LeaseId {
        self.offer.lease.id
    }

    /// A writer whose first record has the sequence number `next`. Any earlier record that it is to follow must be committed,
    /// since the primary takes this for the writer's word that it is (S8).
    pub fn writer(&self, id: WriterId, next: Sequence) -> PinnedWriter {
        let key = self.sender.pin(&self.offer, Writer::pinned(id, next, self.sender.chunk_size));
        let primary = self.offer.lease.primary().addr.clone();
        PinnedWriter { sender: self.sender.clone(), key, primary, known_numbers: self.known_numbers.clone() }
    }
}

impl PinnedWriter {
    /// Sends a pack at once. The future gives its first record's number, as [`Appender::number_of`](super::Appender::number_of)
    /// does. After an error, the pack may or may not be stored. A primary refuses it unless `payload_checksum` is right.
    pub fn append(
        &self,
        pack: Pack,
        payload: Bytes,
        payload_checksum: u32,
        request: &RelayedRequest,
    ) -> impl Future<Output = Result<Option<RecordNumber>, Error>> + use<> {
        let frame = Frame { pack: Some(pack), payload, payload_checksum };
        let (outcome, stored) = oneshot::channel();
        let ack = AckSender { outcome, room: 0 };
        let request = request.clone();
        let deadline = Deadline::Of(vec![request.clone()]);
        let queued = self.sender.append_pinned(self.key, |writer| writer.push(frame, deadline, ack));
        let (sender, known_numbers) = (self.sender.clone(), self.known_numbers.clone());
        let primary = self.primary.clone();
        async move {
            queued?;
            let stored = or_stopped(stored.await);
            if stored.is_err() && request.has_ended() {
                sender.client.hang_up_if_silent(&primary);
            }
            match sender.number_of(stored?, &known_numbers).await {
                // The pack is committed, and has gone to the trash with its file.
                Err(Error::Removed) => Ok(None),
                number => number,
            }
        }
    }
}

impl Drop for PinnedWriter {
    fn drop(&mut self) {
        self.sender.unpin(self.key);
    }
}
