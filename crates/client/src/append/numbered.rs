//! Numbered batches, which are read once however many processes send them (S23).
//!
//! A batch goes in parts, each of which is one request, and so is taken whole or not at all. The coordinators say which
//! writer and sequence numbers a part has, so a second process's copy of it is an ordinary resend.

use std::borrow::Cow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::frame::HEADER_BYTES;
use protocol::level::{Added, Level};
use protocol::messages::batches::{
    BatchId, Claim, ClaimBatch, FindBatchFile, FinishBatch, FirstRecord, Placement,
};
use protocol::messages::data::MAX_OUTSTANDING_RECORDS;
use protocol::messages::producers::{GetUptime, ProducerEpoch, RegisterProducer};
use protocol::pack::{Compression, NewRecord};
use protocol::{ChunkSize, Fingerprint, Nonce, Offset, Sequence, WriterId};
use runtime::Instant;
use tokio::sync::oneshot;

use super::acks::{self, FrameOutcome};
use super::damaged::Damage;
use super::framing::{Frame, Framing};
use super::writer::{self, Deadline, SharedClaim};
use super::{Appender, check_record};
use crate::{AppendError, Bucket, Client, Error, Opened, RelayedRequest};

/// Every sender of a part must make the same packs, so this is no setting.
const PACK_BYTES: usize = 256 << 10;
const IDLE_WRITERS_MAX: usize = 16;
/// How long the coordinators get to note a part's outcome. If they don't, a retry sends it again, and readers drop it.
const FINISH_TIMEOUT: Duration = Duration::from_secs(5);

type Turn = tokio::sync::Mutex<()>;

/// What a bucket's appenders keep from one numbered batch to the next.
#[derive(Default)]
pub struct Numbering {
    /// The next records of writers that nobody is sending under. A new writer for each batch would fill the primary's and
    /// the readers' tables.
    idle_writers: Mutex<Vec<FirstRecord>>,
    /// For each producer that has a batch under way.
    turns: Mutex<Vec<(Fingerprint, Weak<Turn>)>>,
}

/// The outcome of [`Appender::append_numbered`].
#[derive(Debug)]
pub struct NumberedOutcome {
    /// One for each record that is within `record_bytes_max`.
    pub offsets: Vec<Offset>,
    /// A batch that was first sent before the cluster's upgrade was finalized keeps the limit of that time.
    pub record_bytes_max: usize,
    /// All of the batch was known to be stored, so nothing was sent.
    pub is_repeat: bool,
    /// Nothing was sent, since the batch's alias shows it to be a retry that belongs in this other file.
    pub belongs_in: Option<Opened>,
}

/// What tells a batch from every other.
#[derive(Clone, Copy, Debug)]
pub struct BatchName {
    /// A hash of the records and of their label.
    pub digest: Fingerprint,
    /// A hash of those and of the path that it was sent to.
    pub alias: Option<Fingerprint>,
}

/// What the coordinators say of one part.
pub(super) struct Claimed {
    batch: BatchId,
    proposed: FirstRecord,
    pub first: FirstRecord,
    pub state: PartState,
}

pub(super) enum PartState {
    ToSend { look_back_to: Offset, substitute: Option<WriterId> },
    Stored(Placement),
    Damaged { writer: WriterId, placement: Placement, look_back_to: Offset },
}

/// What a part is claimed and sent with.
#[derive(Clone, Copy)]
pub(super) struct PartTerms<'a> {
    like: NewRecord<'a>,
    epoch: Option<ProducerEpoch>,
    /// Only the first part needs its producer's newest epoch, so that a batch that has begun can be finished.
    producer: Option<Fingerprint>,
    pub request: &'a RelayedRequest,
}

pub(super) struct PartOutcome {
    /// One for each record.
    pub offsets: Vec<Offset>,
    pub is_repeat: bool,
}

impl Numbering {
    fn turn_of(&self, producer: Fingerprint) -> Arc<Turn> {
        let mut turns = self.turns.lock();
        turns.retain(|(_, turn)| turn.strong_count() > 0);
        let running = turns.iter().find(|(name, _)| *name == producer).and_then(|(_, turn)| turn.upgrade());
        running.unwrap_or_else(|| {
            let turn = Arc::default();
            turns.push((producer, Arc::downgrade(&turn)));
            turn
        })
    }

    fn take_writer(&self, is_packed: bool) -> FirstRecord {
        let new = || FirstRecord {
            writer: WriterId(runtime::random()),
            sequence: Sequence(0),
            is_packed: is_packed.into(),
        };
        self.idle_writers.lock().pop().filter(|idle| *idle.is_packed == is_packed).unwrap_or_else(new)
    }

    fn give_back_writer(&self, next: FirstRecord) {
        let mut idle = self.idle_writers.lock();
        if idle.len() < IDLE_WRITERS_MAX {
            idle.push(next);
        }
    }
}

/// Requests for an epoch that are made this close together may take effect in either order.
const RACING_TIME: std::time::Duration = std::time::Duration::from_millis(250);

fn under_epoch(hash: Fingerprint, epoch: Option<ProducerEpoch>) -> Fingerprint {
    epoch.map_or(hash, |epoch| Fingerprint::of_parts([hash.as_bytes(), &epoch.0.to_le_bytes()[..]]))
}

impl Client {
    /// The file that a batch with this alias was sent to within the last ten minutes, if there was one.
    #[doc(hidden)]
    pub async fn file_of_batch(
        &self,
        alias: Fingerprint,
        epoch: Option<ProducerEpoch>,
    ) -> Result<Option<Opened>, Error> {
        self.call(&FindBatchFile(Added, under_epoch(alias, epoch))).await
    }

    /// Begins a new run of a producer of numbered batches, and fences its earlier runs.
    ///
    /// The shipper may have given up on a call that was held up, and got its epoch elsewhere. So the registration has the date
    /// of the shipper's request (S25), and fences no later run.
    #[doc(hidden)]
    pub async fn register_producer(&self, name: &[u8]) -> Result<ProducerEpoch, Error> {
        let began = crate::relayed::current_request().map_or_else(runtime::now, |it| it.date());
        let uptime = self.call(&GetUptime(Added)).await?;
        let asked = Some((uptime + RACING_TIME).saturating_sub(began.elapsed()));
        let (nonce, name) = (Nonce(runtime::random()), Fingerprint::of(name));
        match self.call(&RegisterProducer { added: Added, nonce, name, asked: asked.into() }).await {
            Err(Error::Fenced) => Err(Error::Unavailable(
                "a later request has already got an epoch for this producer; ask again to fence that one"
                    .to_owned(),
            )),
            outcome => outcome,
        }
    }
}

impl Appender {
    /// Appends the records so that they are read once, if this or any other process with the same token gives the same
    /// `digest` within ten minutes. That has to be a hash of the records and of the batch's name.
    ///
    /// With an `epoch`, only a batch under the same one is a repeat, and a new batch fails unless the epoch is the newest.
    ///
    /// Nothing is sent after `deadline`.
    ///
    /// # Panics
    ///
    /// If the appender has no bucket.
    #[doc(hidden)]
    pub async fn append_numbered(
        &self,
        producer: &[u8],
        epoch: Option<ProducerEpoch>,
        digest: Fingerprint,
        records: &[Bytes],
        deadline: Instant,
    ) -> Result<NumberedOutcome, Error> {
        self.append_numbered_like(
            NewRecord::default(),
            producer,
            epoch,
            BatchName { digest, alias: None },
            records,
            &RelayedRequest::until(deadline),
        )
        .await
    }

    /// The same, where every record gets the key and headers of `like`. The digest must cover those too.
    #[doc(hidden)]
    pub async fn append_numbered_like(
        &self,
        like: NewRecord<'_>,
        producer: &[u8],
        epoch: Option<ProducerEpoch>,
        BatchName { mut digest, mut alias }: BatchName,
        records: &[Bytes],
        request: &RelayedRequest,
    ) -> Result<NumberedOutcome, Error> {
        let record_bytes_max = self.chunk_size().max_record_bytes();
        records.iter().try_for_each(|value| check_record(&NewRecord { value, ..like }, self.chunk_size()))?;
        let name = Fingerprint::of(producer);
        alias = alias.map(|alias| under_epoch(alias, epoch));
        digest = under_epoch(digest, epoch);
        let mut terms = PartTerms { like, epoch, producer: Some(name), request };
        let turn = self.sender.numbering.turn_of(name);
        let _turn =
            runtime::timeout_at(request.deadline(), turn.lock()).await.map_err(|_| self.timeout_cause())?;
        let mut outcome = NumberedOutcome {
            offsets: Vec::with_capacity(records.len()),
            record_bytes_max,
            is_repeat: !records.is_empty(),
            belongs_in: None,
        };
        let should_pack = self.should_pack(records);
        let mut records = Cow::from(records);
        while outcome.offsets.len() < records.len() {
            let batch = BatchId { file: self.file(), digest };
            // From here on another process may send under this writer, so it is used again only on the coordinators' word.
            let proposed = self.sender.numbering.take_writer(should_pack);
            let claimed = match self.claim(batch, alias.take(), proposed, terms).await? {
                Ok(claimed) => claimed,
                Err(other_file) => return Ok(NumberedOutcome { belongs_in: Some(other_file), ..outcome }),
            };
            let first = claimed.first;
            if outcome.offsets.is_empty() && !*first.is_packed {
                outcome.record_bytes_max = self.chunk_size().max_record_bytes_at(Level::OLDEST);
                records.to_mut().retain(|record| record.len() <= outcome.record_bytes_max);
            }
            let rest = &records[outcome.offsets.len()..];
            let part =
                rest.get(..part_length(rest, like, self.chunk_size())).ok_or_else(|| bad_claim("limits"))?;
            let PartOutcome { offsets, is_repeat } = self.append_part(claimed, part, terms).await?;
            outcome.is_repeat &= is_repeat;
            outcome.offsets.extend(offsets);
            terms.producer = None;
            // A part's id depends on the last one's claim. So if one is appended anew, so are the rest, and they follow it.
            let claim = [first.writer.0, first.sequence.0, part.len() as u64].map(u64::to_le_bytes);
            digest = Fingerprint::of_parts([digest.as_bytes(), claim.as_flattened()]);
        }
        Ok(outcome)
    }

    /// A numbered batch's packs are always compressed, so an appender that doesn't compress does without them if it can.
    /// It can't if a record is over level 0's limit, which every sender applies to a batch that was claimed without packs.
    fn should_pack(&self, records: &[Bytes]) -> bool {
        let unpacked_bytes_max = self.chunk_size().max_record_bytes_at(Level::OLDEST);
        self.packer.framing().compression() == Compression::Zstd
            || records.iter().any(|record| record.len() > unpacked_bytes_max)
    }

    pub(super) fn bucket_of_batches(&self) -> Bucket {
        self.sender.bucket.expect("only a bucket keeps a numbered batch's senders in order")
    }

    /// Gives the claim, or else the other file that the batch belongs in.
    pub(super) async fn claim(
        &self,
        batch: BatchId,
        alias: Option<Fingerprint>,
        proposed: FirstRecord,
        PartTerms { epoch, producer, request, .. }: PartTerms<'_>,
    ) -> Result<Result<Claimed, Opened>, Error> {
        let deadline = request.deadline();
        let (client, bucket) = (&self.sender.client, self.bucket_of_batches());
        let producer = producer.zip(epoch).into();
        let request =
            ClaimBatch { batch, bucket, proposed, producer, alias: alias.into(), epoch: epoch.into() };
        let claim = runtime::timeout_at(deadline, client.call(&request)).await;
        let late =
            || Error::Unavailable("the coordinators didn't give the batch a writer in time".to_owned());
        let (first, state) = match claim.ok().filter(|_| runtime::now() < deadline).ok_or_else(late)?? {
            Claim::Send { first, look_back_to, substitute } => {
                (first, PartState::ToSend { look_back_to, substitute: *substitute })
            }
            Claim::Stored { first, placement } => (first, PartState::Stored(placement)),
            Claim::Damaged { first, writer, placement, look_back_to, .. } => {
                (first, PartState::Damaged { writer, placement, look_back_to })
            }
            Claim::Untraceable(_, cause) => return Err(Error::Untraceable(cause.to_string())),
            Claim::BadEpoch(_, bad) => return Err(Error::BadEpoch(bad)),
            Claim::Elsewhere { file, lost_through, .. } => {
                return Ok(Err(Opened { file, lost_through, ..self.opened.clone() }));
            }
        };
        Ok(Ok(Claimed { batch, proposed, first, state }))
    }

    pub(super) async fn append_part(
        &self,
        claimed: Claimed,
        records: &[Bytes],
        terms @ PartTerms { like, request, .. }: PartTerms<'_>,
    ) -> Result<PartOutcome, Error> {
        let Claimed { batch, proposed, first, state } = claimed;
        let client = &self.sender.client;
        let pack_bytes = if *first.is_packed { PACK_BYTES } else { 0 };
        let frames = Framing::new(pack_bytes, Compression::Zstd, self.chunk_size()).frames(records, like);
        let (look_back_to, substitute) = match state {
            PartState::ToSend { look_back_to, substitute } => (look_back_to, substitute),
            PartState::Stored(placement) => {
                let offsets = offsets_in(&placement, &frames).ok_or_else(|| bad_claim("offsets"))?;
                return Ok(PartOutcome { offsets: record_offsets(&frames, &offsets), is_repeat: true });
            }
            PartState::Damaged { writer, placement, look_back_to } => {
                let offsets = offsets_in(&placement, &frames).ok_or_else(|| bad_claim("offsets"))?;
                let damage = Damage { writer, look_back_to, offsets };
                return self.mend_part((batch, first), damage, records, &frames, terms).await;
            }
        };
        let next = first.sequence.0.checked_add(records.len() as u64).filter(|next| *next < u64::MAX / 2);
        let next = FirstRecord { sequence: Sequence(next.ok_or_else(|| bad_claim("numbers"))?), ..first };
        if first != proposed {
            runtime::cover("a numbered batch is taken over");
            tracing::warn!(file = %batch.file, "took a batch for a retry of one whose outcome is unknown");
        }

        let deadline = Deadline::Of(vec![request.clone()]);
        let finish = async |placement| {
            client
                .call_within(&FinishBatch { batch, first, placement }, FINISH_TIMEOUT)
                .await
                .unwrap_or(false)
        };
        let sent_as = FirstRecord { writer: substitute.unwrap_or(first.writer), ..first };
        let claim = SharedClaim {
            first: sent_as,
            look_back_to,
            first_claim_of: (first == proposed).then_some(batch),
        };
        let (_writer, acks) = self.sender.append_claimed(claim, &frames, &deadline)?;
        match offsets_of(acks).await {
            Ok(offsets) => {
                if finish(Some(placement_of(&offsets, self.chunk_size()))).await && first == proposed {
                    self.sender.numbering.give_back_writer(next);
                }
                Ok(PartOutcome { offsets: record_offsets(&frames, &offsets), is_repeat: false })
            }
            Err(AppendError::Refused(cause)) => {
                finish(None).await;
                Err(cause)
            }
            Err(error) => Err(error.cause().clone()),
        }
    }
}

/// Only another client with the same token can have made such a claim.
pub(super) fn bad_claim(what: &str) -> Error {
    Error::Unavailable(format!("the coordinators have {what} for this batch that don't fit its records"))
}

/// Fails if any frame does.
async fn offsets_of(acks: Vec<oneshot::Receiver<FrameOutcome>>) -> Result<Vec<Offset>, AppendError> {
    let mut offsets = Vec::with_capacity(acks.len());
    for ack in acks {
        offsets.push(acks::or_stopped(ack.await)?.offset);
    }
    Ok(offsets)
}

pub(super) fn record_offsets(frames: &[Frame], offsets: &[Offset]) -> Vec<Offset> {
    let of_frame =
        |(frame, &offset): (&Frame, &Offset)| (0..frame.records()).map(move |nth| offset + u64::from(nth));
    frames.iter().zip(offsets).flat_map(of_frame).collect()
}

/// How many of the records go in the next request. Every process must divide a batch in the same way.
fn part_length(records: &[Bytes], like: NewRecord<'_>, chunk_size: ChunkSize) -> usize {
    let mut bytes = 0;
    let fits = |value: &&Bytes| {
        bytes += HEADER_BYTES
            + if like.is_plain() { value.len() } else { 1 + NewRecord { value, ..like }.packed_bytes_max() };
        bytes <= writer::request_bytes_max(chunk_size)
    };
    records.iter().take(MAX_OUTSTANDING_RECORDS as usize).take_while(fits).count().max(1)
}

fn placement_of(offsets: &[Offset], chunk_size: ChunkSize) -> Placement {
    let runs = offsets.chunk_by(|a, b| chunk_size.index_of(*a) == chunk_size.index_of(*b));
    runs.map(|run| run[0]..=run[run.len() - 1]).collect()
}

/// The inverse of [`placement_of`]. `None` if the frames can't be placed so.
fn offsets_in(placement: &Placement, frames: &[Frame]) -> Option<Vec<Offset>> {
    let (mut offsets, mut frames) = (Vec::with_capacity(frames.len()), frames.iter());
    for run in placement {
        let mut at = run.start().0;
        while at <= run.end().0 {
            offsets.push(Offset(at));
            at = at.checked_add(frames.next()?.bytes() as u64)?;
        }
        offsets.last().filter(|last| *last == run.end())?;
    }
    frames.next().is_none().then_some(offsets)
}
