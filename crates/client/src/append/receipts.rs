//! Telling a writer the numbers of its records (T4).

use std::ops::Range;

use protocol::level::Added;
use protocol::messages::numbers::{AwaitNumberOf, NumberOf};
use protocol::{ChunkIndex, LeaseId, Offset, RecordNumber, Version};

use super::Appender;
use super::file_sender::FileSender;
use crate::Error;

/// Where an acknowledged record is stored. [`Ack::receipt`](crate::Ack::receipt) gives one, and [`Appender::number_of`] turns it into a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// The record's offset, which is what awaiting its `Ack` would have given.
    pub offset: Offset,
    pub(super) lease: Version,
    pub(super) lease_start: ChunkIndex,
    /// How many records come before it in its lease. That is unknown if the leader found it in a lease that is partly trimmed.
    pub(super) ordinal: Option<u64>,
}

impl Receipt {
    /// The receipt of a later record of the same pack.
    pub(super) fn advanced_by(self, records: u64) -> Self {
        Self {
            offset: self.offset + records,
            ordinal: self.ordinal.map(|it| it.saturating_add(records)),
            ..self
        }
    }
}

/// The last that an appender has learnt of its records' numbers: these ordinals of a lease have consecutive ones.
#[derive(Default)]
pub struct KnownNumbers {
    lease: Version,
    ordinals: Range<u64>,
    first: RecordNumber,
}

impl Appender {
    /// The number of one of this appender's records, which is its place in the order that all the file's readers share.
    ///
    /// On a file that isn't wide, only the first record of each lease needs a call to the coordinator, and after a failover
    /// that waits until the seal is final. On a wide file a number comes about a second after the acknowledgement.
    ///
    /// If the record was resent after a failover, readers may get an earlier copy of it, which has a lower number. The result is
    /// `None` if the start of the record's lease has been trimmed since, or if some of that lease was lost. Until an upgrade to
    /// 0.4.0 is finalized, that is also so on a wide file if a late disk has put Kafka batches back just before that lease.
    ///
    /// # Errors
    ///
    /// [`Error::Unavailable`] if the record has no number within [`Config::timeout`](crate::Config::timeout). It is stored all
    /// the same, and this can be called again.
    pub async fn number_of(&self, receipt: Receipt) -> Result<Option<RecordNumber>, Error> {
        self.sender.number_of(receipt, &self.known_numbers).await
    }
}

impl FileSender {
    pub async fn number_of(
        &self,
        receipt: Receipt,
        known: &tokio::sync::Mutex<KnownNumbers>,
    ) -> Result<Option<RecordNumber>, Error> {
        let Some(ordinal) = receipt.ordinal else { return Ok(None) };
        let (client, lease) = (&self.client, LeaseId { file: self.file, version: receipt.lease });
        let deadline = runtime::now() + client.config().timeout;
        // One caller asks, and those that wait behind it mostly find their answer in the same run.
        let mut known = known.lock().await;
        while known.lease != lease.version || !known.ordinals.contains(&ordinal) {
            if runtime::now() >= deadline {
                return Err(Error::Unavailable(
                    "the record is stored, but its number is waiting for a lease to be sealed; see `tallyfs status`".to_owned(),
                ));
            }
            match client
                .call(&AwaitNumberOf { added: Added, lease, first: receipt.lease_start, ordinal })
                .await?
            {
                Some(NumberOf::Run { ordinals, first }) => {
                    *known = KnownNumbers { lease: lease.version, ordinals, first }
                }
                Some(NumberOf::Unknown) => return Ok(None),
                None => {}
            }
        }
        Ok(Some(RecordNumber(known.first.0.saturating_add(ordinal - known.ordinals.start))))
    }
}
