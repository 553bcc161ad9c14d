//! The records that a consumer gives out together, and how they are committed.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use protocol::frame::crc;
use protocol::level::{Added, Feature};
use protocol::messages::consumers::{CommitRange, ConsumerEpoch, ConsumerHandle, ConsumerId, RenewClaim};
use protocol::{ClusterId, CommittedRecords, FileId, Nonce, Offset, RecordNumber};

use super::claim::Claim;
use super::{RETRY_DELAY, is_passing};
use crate::{Client, Error, Record};

/// Consecutive records of a file, from a [`Consumer`](crate::Consumer).
///
/// In a pool, no other worker gets them while this exists and its process can reach the cluster. If it is dropped without a
/// commit, they go to another worker after 30 s.
pub struct Batch {
    /// In the order of their numbers. A duplicate leaves a gap in those.
    pub records: Vec<Record>,
    /// An [`Error::Undecodable`] for each pack among the batch's numbers that had to be left out. Report them.
    pub skipped: Vec<Error>,
    /// The records that follow `records`. Only [`poll`](crate::Consumer::poll) leaves any.
    #[doc(hidden)]
    pub rest: Option<super::BatchRest>,
    pub(super) _reservations: Vec<Box<dyn Send + Sync>>,
    pub(super) client: Client,
    pub(super) receipt: BatchReceipt,
    pub(super) claim: Mutex<Option<Claim>>,
    pub(super) committed: Arc<AtomicU64>,
    pub(super) fence_checked: Arc<Mutex<runtime::Instant>>,
    pub(super) retries_without_limit: bool,
    /// Unless the consumer is shared, the batches that it has yet to go back for.
    pub(super) released: Option<Released>,
}

/// The numbers of a lone consumer's released batches.
pub(super) type Released = Arc<Mutex<Vec<Range<RecordNumber>>>>;

impl Batch {
    /// The numbers that it covers. A pool's batch has the same ones each time that it is given out, so its output can be named
    /// by the first.
    pub fn numbers(&self) -> Range<RecordNumber> {
        self.receipt.numbers()
    }

    /// The file that it is from.
    pub fn file(&self) -> FileId {
        self.receipt.commit.consumer.file
    }

    /// What another process needs to [commit](Client::commit) the batch.
    pub fn receipt(&self) -> &BatchReceipt {
        &self.receipt
    }

    /// Says that the batch has been dealt with, so that it never comes again. Unless the consumer is shared, this commits all
    /// of its earlier batches too.
    ///
    /// # Errors
    ///
    /// [`Error::Fenced`] or [`Error::ClaimLapsed`] if it wasn't committed, because the records are now somebody else's.
    /// [`Error::Unknown`] if it may have been committed.
    pub async fn commit(&self) -> Result<(), Error> {
        let (mut doubt, began) = (None, runtime::now());
        loop {
            match self.client.commit(&self.receipt).await {
                Ok(()) => break,
                Err(error) if self.retries_without_limit && is_passing(&error) => {
                    doubt = doubt.or(Some(error).filter(|error| !error.is_transient()));
                    runtime::sleep(RETRY_DELAY).await;
                }
                Err(error) if is_passing(&error) => return Err(error),
                Err(error) => {
                    self.claim.lock().take();
                    let forgotten =
                        (error == Error::CommitterForgotten).then(|| Error::Unknown(error.to_string()));
                    return Err(doubt.or(forgotten).unwrap_or(error));
                }
            }
        }
        self.note_committed();
        *self.fence_checked.lock() = began;
        Ok(())
    }

    /// Gives the batch back, unless it has been committed. In a pool, the next worker to ask gets it at once. A lone consumer goes
    /// back to its first record, so its later batches come again too, and a commit of one of those still covers this one.
    pub async fn release(&self) {
        if let Some(released) = &self.released
            && self.committed.load(Ordering::SeqCst) < self.numbers().end.0
        {
            released.lock().push(self.numbers());
        }
        let claim = self.claim.lock().take();
        if let Some(claim) = claim {
            claim.release().await;
        }
    }

    pub(super) fn note_committed(&self) {
        self.claim.lock().take();
        self.committed.fetch_max(self.numbers().end.0, Ordering::SeqCst);
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Batch")
            .field("numbers", &self.numbers())
            .field("records", &self.records.len())
            .finish()
    }
}

/// Names one batch of one consumer. It can be turned into text and back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchReceipt {
    cluster: ClusterId,
    commit: CommitRange,
}

impl BatchReceipt {
    pub(super) fn new(
        cluster: ClusterId,
        consumer: ConsumerHandle,
        numbers: Range<RecordNumber>,
        claim: Option<Nonce>,
    ) -> Self {
        Self {
            cluster,
            commit: CommitRange {
                added: Added,
                consumer,
                numbers,
                claim,
                metadata: String::new(),
                records: None.into(),
            },
        }
    }

    pub(super) fn numbers(&self) -> Range<RecordNumber> {
        self.commit.numbers.clone()
    }
}

/// The text has a checksum, since a receipt with a wrong number in it could commit records that nobody has seen.
impl fmt::Display for BatchReceipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CommitRange { consumer: ConsumerHandle { file, id, epoch }, numbers, claim, .. } = &self.commit;
        let fields = [self.cluster.0, file.0, id.0, epoch.0, numbers.start.0, numbers.end.0]
            .into_iter()
            .chain(claim.map(|it| it.0));
        let text = Vec::from_iter(fields.map(|field| format!("{field:x}"))).join("-");
        write!(f, "{text}-{:08x}", crc(text.as_bytes()))
    }
}

impl FromStr for BatchReceipt {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let hex = |it| u64::from_str_radix(it, 16).ok();
            let (body, checksum) = text.rsplit_once('-')?;
            (checksum == format!("{:08x}", crc(body.as_bytes()))).then_some(())?;
            // A receipt of 0.3.0 goes on to list its records, after an underscore.
            let fields: Vec<_> =
                body.split('_').next()?.split_terminator('-').map(hex).collect::<Option<_>>()?;
            let &[cluster, file, id, epoch, start, end, ref claim @ ..] = &fields[..] else { return None };
            (claim.len() <= 1).then_some(())?;
            let consumer =
                ConsumerHandle { file: FileId(file), id: ConsumerId(id), epoch: ConsumerEpoch(epoch) };
            Some(Self::new(
                ClusterId(cluster),
                consumer,
                RecordNumber(start)..RecordNumber(end),
                claim.first().copied().map(Nonce),
            ))
        };
        parse().ok_or_else(|| Error::Invalid("that is not a batch's receipt, or only part of one".to_owned()))
    }
}

impl Client {
    /// Like [`Batch::commit`], for a batch that another process was given.
    pub async fn commit(&self, receipt: &BatchReceipt) -> Result<(), Error> {
        self.check_receipt(receipt).await?;
        // Until verdicts are stored, this has trims keep the first copies of resends that the consumer has yet to pass (W8).
        let unlisted = CommittedRecords { runs: Vec::new(), unlisted_below: Offset(u64::MAX) };
        let records = (!self.known_level().has(Feature::Verdicts)).then_some(unlisted);
        self.send_change(&CommitRange { records: records.into(), ..receipt.commit.clone() }).await
    }

    /// Keeps the claim on a pool's batch for another 30 s, or with `release` lets it lapse now. A [`Batch`] does this itself.
    pub async fn renew_claim(&self, receipt: &BatchReceipt, release: bool) -> Result<(), Error> {
        self.check_receipt(receipt).await?;
        let CommitRange { added, consumer, claim: Some(claim), .. } = receipt.commit else { return Ok(()) };
        self.call(&RenewClaim { added, consumer, claim, release }).await
    }

    /// Two clusters that were set up alike have the same ids and epochs.
    async fn check_receipt(&self, receipt: &BatchReceipt) -> Result<(), Error> {
        let is_ours = self.cluster_id().await? == receipt.cluster;
        is_ours.then_some(()).ok_or_else(|| Error::Invalid("that receipt is from another cluster".to_owned()))
    }

    pub(crate) async fn cluster_id(&self) -> Result<ClusterId, Error> {
        if self.shared.identity.cluster().is_none() {
            self.reach().await?;
        }
        let unknown =
            || Error::Unavailable("no coordinator has said which cluster this is; try again".to_owned());
        self.shared.identity.cluster().ok_or_else(unknown)
    }
}
