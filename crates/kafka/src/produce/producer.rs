//! The task that appends one producer's batches to one file, in order and once each (K2, K3).
//!
//! It works in *sessions*. A session keeps to one lease, and begins by asking the leader what the producer has stored. Whatever
//! goes wrong ends the session, and the next one judges the unanswered batches afresh.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use client::{Bucket, Client, Error, Opened, PinnedLease, PinnedWriter, ReadOptions, RelayedRequest, Start};
use futures::future::BoxFuture;
use kafka_protocol::ResponseError;
use protocol::level::Added;
use protocol::messages::fences::SenderId;
use protocol::messages::kafka_batches::{FindBatches, KafkaProducer, LATEST_BATCHES, NumberedBatch};
use protocol::{RecordNumber, Sequence, WriterId};
use runtime::Backoff;
use tokio::sync::{mpsc, oneshot};

use super::batch::{Batch, Claim, ProducerId};
use super::failures::{FailureMark, Failures};
use super::sequences::{Sequences, Verdict};
use super::{Failure, Outcome};
use crate::api::RequestMemory;
use crate::errors;
use crate::topics::{Binding, Topics};

/// A lease that is unused for this long lapses too, so the next batch would need a new session anyway.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const BACKOFF_MIN: Duration = Duration::from_millis(2);
const BACKOFF_MAX: Duration = Duration::from_millis(250);

/// A batch that has yet to be answered.
pub struct Submission {
    pub batch: Batch,
    pub request: RelayedRequest,
    pub answer: oneshot::Sender<Outcome>,
    /// Those of its connection.
    pub failures: Arc<Failures>,
    /// The same, as they were when it arrived.
    pub arrived_after: FailureMark,
    /// The batch may be appended even if its connection closes, and takes memory until then.
    pub _memory: RequestMemory,
}

struct Unanswered {
    submission: Submission,
    claim: Claim,
    /// The current session began after it arrived.
    was_looked_up: bool,
    /// Its records have been compared with those that are stored under its sequence numbers.
    was_compared: bool,
    /// It has gone to a primary, and so may be stored.
    was_sent: bool,
    /// It was deferred, and has come again with no earlier batch or failure ahead of it. Clients resend from the oldest that they await.
    is_oldest: bool,
}

impl Unanswered {
    /// Whether its client may still await an earlier batch that isn't stored.
    fn may_follow_failure(&self) -> bool {
        !self.is_oldest && self.submission.failures.mark().has_any()
    }
}

struct Session {
    lease: PinnedLease,
    /// `None` until the session's first batch.
    writer: Option<PinnedWriter>,
    /// One for each of the oldest unanswered batches.
    in_flight: VecDeque<(Sequence, Appending)>,
}

type Appending = BoxFuture<'static, Result<Option<RecordNumber>, Error>>;

pub struct Producer {
    client: Client,
    topics: Arc<Topics>,
    file: Opened,
    binding: Binding,
    id: Option<ProducerId>,
    sender: SenderId,
    writer: WriterId,
    /// For a client that isn't idempotent, the gateway is the producer, and this is its next batch's claim.
    own_claim: Option<Claim>,
    sequences: Sequences,
    unanswered: VecDeque<Unanswered>,
    /// The latest batches that were sent back for leaving a gap, each until it or an earlier one comes.
    deferred: VecDeque<(Claim, FailureMark)>,
    session: Option<Session>,
    /// How many sessions have been attempted since a batch was last answered.
    attempts: u32,
}

impl Producer {
    pub fn new(
        client: Client,
        topics: Arc<Topics>,
        file: Opened,
        binding: Binding,
        id: Option<ProducerId>,
        sender: SenderId,
    ) -> Self {
        Self {
            id,
            sender,
            writer: id.map_or_else(|| new_writer_for(sender), |id| id.as_writer_in(binding.range)),
            client,
            topics,
            file,
            binding,
            own_claim: id.is_none().then(Claim::default),
            sequences: Sequences::default(),
            unanswered: VecDeque::new(),
            deferred: VecDeque::new(),
            session: None,
            attempts: 0,
        }
    }

    /// Answers submissions until none has come for a while.
    pub async fn serve(&mut self, submissions: &mut mpsc::UnboundedReceiver<Box<Submission>>) {
        while let Ok(Some(first)) = runtime::timeout(IDLE_TIMEOUT, submissions.recv()).await {
            self.enqueue(*first);
            while !self.unanswered.is_empty() {
                // A copy that came before a batch was deferred must not count as its client's answer to that.
                while let Ok(next) = submissions.try_recv() {
                    self.enqueue(*next);
                }
                self.advance();
                match &mut self.session {
                    _ if self.unanswered.is_empty() => {}
                    None => Box::pin(self.begin_session()).await,
                    Some(session) => tokio::select! {
                        biased;
                        (sequence, outcome) = session.oldest_outcome() => self.handle_outcome(sequence, outcome),
                        Some(next) = submissions.recv() => self.enqueue(*next),
                    },
                }
            }
        }
    }

    fn enqueue(&mut self, submission: Submission) {
        let Batch { producer, pack, .. } = submission.batch;
        let claim =
            producer.map(|(_, claim)| claim).or(self.own_claim).expect("a task has one kind of client");
        self.own_claim = self.own_claim.map(|claim| claim.after(pack.records));
        let is_oldest = self
            .deferred
            .iter()
            .any(|(its, mark)| *its == claim && !submission.arrived_after.has_any_since(*mark));
        self.deferred.retain(|(it, _)| self.sequences.extend(*it) < self.sequences.extend(claim));
        self.unanswered.push_back(Unanswered {
            submission,
            claim,
            was_looked_up: false,
            was_compared: false,
            was_sent: false,
            is_oldest,
        });
    }

    /// K3: appends or answers each batch that isn't in flight, as far as that can be done without waiting.
    fn advance(&mut self) {
        while let Some(session) = &mut self.session
            && let Some(next) = self.unanswered.get(session.in_flight.len())
        {
            let Submission { batch, request, answer, .. } = &next.submission;
            let sequence = self.sequences.extend(next.claim);
            let is_abandoned = self.own_claim.is_none() && answer.is_closed();
            let lease = session.lease.id();
            if !next.was_looked_up
                && !self.client.has_lead_permit(lease.file, batch.latest_time_ms, lease.version)
            {
                self.session.take_if(|session| session.in_flight.is_empty());
                return;
            }
            match self.sequences.judge(sequence, batch.pack.records, batch.checksum) {
                // Its client may have had it acknowledged by another gateway, in a chunk that was then trimmed unlisted. If
                // not, that client will send it again.
                Verdict::Next | Verdict::NewEpoch | Verdict::AfterUnknown
                    if is_abandoned && self.sequences.may_miss_copies() =>
                {
                    if !session.in_flight.is_empty() {
                        return;
                    }
                    self.answer_oldest(Err(ResponseError::RequestTimedOut.into()));
                    continue;
                }
                Verdict::Next => {}
                _ if !session.in_flight.is_empty() => return,
                Verdict::NewEpoch => session.writer = None,
                Verdict::Stored(number) => {
                    runtime::cover("a Kafka batch is found to be stored already");
                    self.answer_oldest(Ok(number));
                    continue;
                }
                _ if !next.was_looked_up => return self.session = None,
                Verdict::AfterUnknown if next.is_oldest || self.own_claim.is_some() => session.writer = None,
                Verdict::AfterUnknown => {
                    self.defer_oldest();
                    continue;
                }
                Verdict::Differs(_) if !next.was_compared => return self.session = None,
                Verdict::Differs(_) => {
                    let message = "other records are stored under the batch's sequence numbers";
                    self.answer_oldest(Err(Failure::new(ResponseError::OutOfOrderSequenceNumber, message)));
                    continue;
                }
                Verdict::Refused(error) => {
                    self.refuse_oldest(error);
                    continue;
                }
            }
            self.sequences.handle_sent(sequence, batch.pack.records);
            let writer = session.writer.get_or_insert_with(|| session.lease.writer(self.writer, sequence));
            let appending = writer.append(batch.pack, batch.payload.clone(), batch.payload_checksum, request);
            session.in_flight.push_back((sequence, Box::pin(appending)));
            self.unanswered[session.in_flight.len() - 1].was_sent = true;
        }
    }

    fn handle_outcome(&mut self, sequence: Sequence, outcome: Result<Option<RecordNumber>, Error>) {
        let Ok(number) = outcome else { return self.session = None };
        let Batch { pack, checksum, .. } = self.unanswered[0].submission.batch;
        let checksum = Some(checksum).into();
        self.sequences.handle_committed(NumberedBatch { sequence, records: pack.records, number, checksum });
        // Its file may have been removed, and a batch that is never sent can be refused with no doubt.
        self.session.take_if(|session| number.is_none() && session.in_flight.is_empty());
        self.answer_oldest(Ok(number));
    }

    /// Tries until the oldest batch's deadline, and then gives up on them all.
    async fn begin_session(&mut self) {
        let deadline = self.unanswered[0].submission.request.deadline();
        let mut cause = "the partition's lease didn't settle, or its primary didn't answer".to_owned();
        while runtime::now() < deadline {
            match runtime::timeout_at(deadline, self.try_session()).await {
                Ok(Ok(Some(session))) => return self.session = Some(session),
                Ok(Ok(None)) if self.unanswered.is_empty() => return,
                Ok(Ok(None)) | Err(_) => {}
                Ok(Err(error))
                    if error.is_transient() && !matches!(error, Error::Full | Error::OverQuota(_)) =>
                {
                    cause = error.to_string()
                }
                Ok(Err(error)) => {
                    // A client takes any other error to mean "not stored", and may give the sequence numbers to other records.
                    if self.unanswered.iter().any(|it| it.was_sent) {
                        cause = error.to_string();
                        self.topics.forget(&self.binding.topic);
                        break;
                    }
                    let refusal = Err::<Infallible, _>(errors::for_topic(&error));
                    let Err(refusal) = self.topics.unless_moved(&self.binding, refusal).await;
                    return self.give_up(&Failure::new(refusal, error.to_string()));
                }
            }
        }
        let message = format!("the batch may or may not be stored, since {cause}");
        self.give_up(&Failure::new(ResponseError::RequestTimedOut, message));
    }

    /// K2: finds the producer's lease, and learns what is stored in that one and before it.
    async fn try_session(&mut self) -> Result<Option<Session>, Error> {
        if let Some(failures) = self.attempts.checked_sub(1) {
            runtime::sleep(Backoff::new(BACKOFF_MIN, BACKOFF_MAX).delay(failures)).await;
        }
        self.attempts = self.attempts.saturating_add(1);
        let bucket = bucket_of(self.writer.0);
        let Some(lease) = self.client.pin_lease(&self.file, bucket).await? else { return Ok(None) };
        let from = self.unanswered.iter().map(|it| self.sequences.extend(it.claim)).min().unwrap_or_default();
        let producer =
            Some(self.id.map_or(KafkaProducer::Gateway, |id| KafkaProducer::Idempotent(id.0))).into();
        let request = FindBatches { added: Added, lease: lease.id(), writer: self.writer, from, producer };
        let Some(mut found) = self.client.call(&request).await? else { return Ok(None) };
        if *found.is_foreign {
            let message =
                "the producer began under another token; restart it, and in future use `tallyfs token renew`";
            self.give_up(&Failure::new(ResponseError::ClusterAuthorizationFailed, message));
            return Ok(None);
        }
        // K5: a rename that this doesn't show will end the lease before it returns.
        let binding = self.topics.rebind(&self.binding).await?;
        if binding.as_ref() != Some(&self.binding) {
            let error = if from < found.next {
                ResponseError::RequestTimedOut
            } else {
                ResponseError::NotLeaderOrFollower
            };
            self.give_up(&Failure::new(error, "the topic's file has been moved"));
            return Ok(None);
        }
        // The producer's earlier batches may be in an earlier file of this name.
        found.may_have_forgotten |= self.binding.base > 0;
        self.sequences.handle_found(found);
        self.recognise_rebuilt_batches().await?;
        // K8: a lead is declared for a lease, so it doesn't matter how long a batch is held up.
        let times = self.unanswered.iter().map(|it| it.submission.batch.latest_time_ms);
        self.client.declare_record_time(self.file.file, times.max().unwrap_or(0), lease.id().version).await?;
        self.unanswered.iter_mut().for_each(|it| it.was_looked_up = true);
        Ok(Some(Session { lease, writer: None, in_flight: VecDeque::new() }))
    }

    /// Some clients build a batch afresh for each try, with new timestamps. Such a retry takes the stored batch's checksum.
    async fn recognise_rebuilt_batches(&mut self) -> Result<(), Error> {
        for Unanswered { submission: Submission { batch, .. }, claim, was_compared, .. } in
            &mut self.unanswered
        {
            let verdict =
                self.sequences.judge(self.sequences.extend(*claim), batch.pack.records, batch.checksum);
            *was_compared = matches!(verdict, Verdict::Differs(_));
            let Verdict::Differs(NumberedBatch { number: Some(number), checksum, .. }) = verdict else {
                continue;
            };
            let reading = async {
                let options = ReadOptions {
                    from: Start::Number(number),
                    allow_gaps: true,
                    on_gap: client::OnGap::new(|_| ()),
                    ..ReadOptions::default()
                };
                self.client
                    .reader_of(self.file.clone(), &self.binding.topic, options)
                    .await?
                    .next_frames()
                    .await
            };
            let frames = match reading.await {
                Err(error) if error.is_transient() => return Err(error),
                frames => frames.ok().flatten().unwrap_or_default(),
            };
            if frames.into_iter().next().is_some_and(|it| it.number == number && batch.has_records_of(it)) {
                batch.checksum = checksum.unwrap_or(batch.checksum);
            }
        }
        Ok(())
    }

    fn answer_oldest(&mut self, outcome: Result<Option<RecordNumber>, Failure>) {
        self.attempts = 0;
        let oldest = self.unanswered.pop_front().expect("a batch is unanswered");
        let offset_of = |number: RecordNumber| self.binding.base.saturating_add(number.0);
        _ = oldest.submission.answer.send(outcome.map(|number| number.map(offset_of)));
    }

    /// Sends back a batch that leaves a gap. If its client still awaits an earlier one, it will resend that first.
    fn defer_oldest(&mut self) {
        let oldest = &self.unanswered[0];
        self.deferred.push_front((oldest.claim, oldest.submission.arrived_after));
        self.deferred.truncate(LATEST_BATCHES);
        let message = "the batch doesn't follow any that is known; send the oldest unanswered one again";
        self.answer_oldest(Err(Failure::new(ResponseError::RequestTimedOut, message)));
    }

    fn refuse_oldest(&mut self, error: ResponseError) {
        let may_be_filled = self.unanswered[0].may_follow_failure();
        runtime::cover("a Kafka batch is refused for its sequence number");
        let (error, message) = match error {
            // Its client knows nothing of sequence numbers, and needs only to hear that the batch is stored.
            ResponseError::DuplicateSequenceNumber if self.own_claim.is_some() => {
                return self.answer_oldest(Ok(None));
            }
            _ if self.own_claim.is_some() => {
                return self
                    .give_up(&Failure::new(ResponseError::NotLeaderOrFollower, "send the batch again"));
            }
            ResponseError::DuplicateSequenceNumber => (error, "the batch is stored already"),
            ResponseError::InvalidProducerEpoch => (error, "the producer has written under a newer epoch"),
            // The errors below have a client send everything again under a new epoch, which would repeat a batch that is in doubt.
            _ if may_be_filled => return self.defer_oldest(),
            ResponseError::UnknownProducerId => {
                (error, "the epoch's sequence numbers are used up in this file; begin a new epoch")
            }
            _ => (
                ResponseError::OutOfOrderSequenceNumber,
                "the batch doesn't follow the producer's last stored one",
            ),
        };
        self.answer_oldest(Err(Failure::new(error, message)));
    }

    /// Fails every unanswered batch, so that none is stored after a gap.
    fn give_up(&mut self, failure: &Failure) {
        runtime::cover("a gateway gives up on a Kafka batch");
        self.unanswered.iter().for_each(|it| it.submission.failures.note());
        while !self.unanswered.is_empty() {
            self.answer_oldest(Err(failure.clone()));
        }
        if self.own_claim.is_some() {
            *self = Self::new(
                self.client.clone(),
                self.topics.clone(),
                self.file.clone(),
                self.binding.clone(),
                None,
                self.sender,
            );
        }
    }
}

fn bucket_of(id: u64) -> Bucket {
    Bucket::of(&id.to_le_bytes())
}

/// A client's batches keep to one lease of a wide file through every connection, so that its primary sees any overtaking (S25).
fn new_writer_for(sender: SenderId) -> WriterId {
    let mut ids = std::iter::successors(Some(runtime::random()), |id| Some(id.wrapping_add(1)));
    WriterId(ids.find(|id| bucket_of(*id) == bucket_of(sender.0)).expect("the ids don't end"))
}

impl Session {
    /// It can be cancelled without losing the outcome.
    async fn oldest_outcome(&mut self) -> (Sequence, Result<Option<RecordNumber>, Error>) {
        let Some((sequence, appending)) = self.in_flight.front_mut() else { return pending().await };
        let outcome = (*sequence, appending.await);
        self.in_flight.pop_front();
        outcome
    }
}
