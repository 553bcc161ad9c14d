//! Produce and InitProducerId (K1 to K4).
//!
//! [`batch`] checks what a client sends. Each producer has a task for each file that it writes to, which is a [`producer`], and
//! [`sequences`] decides for that task whether a batch is new, stored already or out of order.

mod batch;
mod failures;
mod producer;
pub mod rules;
mod sequences;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use client::{Opened, RelayedRequest};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_response::{PartitionProduceResponse, TopicProduceResponse};
use kafka_protocol::messages::{
    InitProducerIdRequest, InitProducerIdResponse, ProduceRequest, ProduceResponse, TopicName,
};
use parking_lot::Mutex;
use protocol::Fingerprint;
use protocol::level::{Added, Feature};
use protocol::messages::kafka_batches::NewProducerId;
use rpc::MemoryBudget;
use tokio::sync::{mpsc, oneshot};

pub use self::batch::Batch;
use self::batch::ProducerId;
pub use self::failures::Failures;
use self::producer::{Producer, Submission};
pub use self::rules::BatchRules;
use crate::api::{Call, Hangup, Reply};
use crate::session::Session;
use crate::topics::Binding;
use crate::{Context, errors};

/// How many producers a gateway serves at once, each counted once for each of its partitions. One takes about 4 KB.
const PRODUCERS_MAX: usize = 200_000;
/// A request's own timeout is kept within these. A shorter one would leave batches in doubt at every failover.
const TIMEOUT_MIN: Duration = Duration::from_secs(5);
const TIMEOUT_MAX: Duration = Duration::from_secs(60);
/// Clients wait for the answer only as long as the timeout that they send, and then fail every request on the connection.
const ANSWER_MARGIN: Duration = Duration::from_secs(2);

/// The offset of a stored batch's first record, unless that is no longer known.
type Outcome = Result<Option<u64>, Failure>;

/// Why a batch wasn't acknowledged, for its client's code and for that code's user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub error: ResponseError,
    pub message: Option<String>,
}

impl Failure {
    fn new(error: ResponseError, message: impl Into<String>) -> Self {
        Self { error, message: Some(message.into()) }
    }
}

impl From<ResponseError> for Failure {
    fn from(error: ResponseError) -> Self {
        Self { error, message: None }
    }
}

/// Clients take this error as fatal, where most would retry any other for ever. With the error for a transactional id, Java's
/// client would drop the message, and say only that it isn't authorized.
pub fn no_transactions() -> Failure {
    Failure::new(
        ResponseError::ClusterAuthorizationFailed,
        "transactions are unsupported in Tallyfs; unset transactional.id",
    )
}

/// A gateway's producers that have written lately.
pub struct Producers {
    tasks: Arc<Mutex<BTreeMap<TaskKey, mpsc::UnboundedSender<Box<Submission>>>>>,
    room: Arc<MemoryBudget>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct TaskKey {
    /// A task shows the secret that it began with, which may be retired while its token has another.
    secret: Option<Fingerprint>,
    binding: Binding,
    source: Source,
}

/// Whose batches are kept in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Producer(ProducerId),
    Connection(u64),
}

impl Default for Producers {
    fn default() -> Self {
        Self { tasks: Arc::default(), room: MemoryBudget::new(PRODUCERS_MAX) }
    }
}

impl Producers {
    /// Hands a batch to its producer's task, which is started if there is none.
    fn submit(
        &self,
        context: &Context,
        file: Opened,
        binding: Binding,
        submission: Submission,
    ) -> Result<(), Failure> {
        let id = submission.batch.producer.map(|(id, _)| id);
        let source = id.map_or(Source::Connection(context.connection), Source::Producer);
        let key = TaskKey { secret: context.session.secret, binding, source };
        let mut tasks = self.tasks.lock();
        let task = match tasks.entry(key.clone()) {
            Entry::Occupied(running) => running.into_mut(),
            Entry::Vacant(place) => place.insert(self.start(
                context,
                key.clone(),
                Producer::new(
                    context.session.client.clone(),
                    context.session.topics.clone(),
                    file,
                    key.binding,
                    id,
                    context.sender(),
                ),
            )?),
        };
        _ = task.send(Box::new(submission));
        Ok(())
    }

    fn start(
        &self,
        context: &Context,
        key: TaskKey,
        mut producer: Producer,
    ) -> Result<mpsc::UnboundedSender<Box<Submission>>, Failure> {
        let room = self.room.try_reserve(context.account(), 1).ok_or_else(|| {
            let message =
                format!("this client has used up its share of the gateway's {PRODUCERS_MAX} producers");
            Failure::new(ResponseError::NotLeaderOrFollower, message)
        })?;
        let (tasks, (sender, mut submissions)) = (self.tasks.clone(), mpsc::unbounded_channel());
        runtime::spawn(async move {
            let _room = room;
            loop {
                producer.serve(&mut submissions).await;
                // Batches are submitted under this lock, so none can be left behind.
                let mut tasks = tasks.lock();
                if submissions.is_empty() {
                    tasks.remove(&key);
                    return;
                }
            }
        });
        Ok(sender)
    }
}

/// Returns once each of the request's batches has its place in its producer's order. Whatever `acks` says, a batch is
/// acknowledged only when it is on three disks.
pub async fn produce(mut call: Call) -> Result<Reply, Hangup> {
    let request: ProduceRequest = call.decode()?;
    let (context, memory) = (call.context.clone(), call.take_memory());
    let timeout = Duration::from_millis(request.timeout_ms.try_into().unwrap_or(0));
    let deadline = runtime::now() + timeout.saturating_sub(ANSWER_MARGIN).clamp(TIMEOUT_MIN, TIMEOUT_MAX);
    context.session.topics.prefetch(request.topic_data.iter().map(|it| &it.name));
    let mut topics = Vec::with_capacity(request.topic_data.len());
    let mut files = BTreeSet::new();
    let wants_response = request.acks != 0;
    let mut has_stale_batch = false;
    let mut awaited = Awaited::default();
    for topic in &request.topic_data {
        // The name is copied, since a slice of the request would keep all its records in memory a second time.
        let name = TopicName(topic.name.to_string().into());
        let mut outcomes = Vec::with_capacity(topic.partition_data.len());
        for partition in &topic.partition_data {
            let submitting = async {
                check_request(&request)?;
                let finding = context.session.topics.partition(&topic.name, partition.index);
                let found = runtime::timeout_at(deadline, finding)
                    .await
                    .or(Err(ResponseError::NotLeaderOrFollower))??;
                let binding = found.binding(&name, partition.index);
                let file = found.opened;
                if !files.insert(file.file) {
                    return Err(Failure::new(
                        ResponseError::InvalidRequest,
                        "the request names this partition twice",
                    ));
                }
                let batch = parse(
                    &context,
                    &file,
                    &binding,
                    found.rules,
                    partition.records.clone().unwrap_or_default(),
                )
                .await?;
                // S25: a client that awaits answers loses nothing by connecting again, which dates its batches afresh.
                if context.is_stale && batch.producer.is_none() && wants_response {
                    has_stale_batch = true;
                    return Err(ResponseError::NotLeaderOrFollower.into());
                }
                let records = batch.pack.records;
                let sender = batch.producer.is_none().then(|| context.sender());
                let request =
                    RelayedRequest::new(&context.broker.registry.absences, sender, context.date, deadline);
                if !wants_response {
                    request.handle_unawaited();
                } else if sender.is_some() {
                    awaited.0.push(request.clone());
                }
                let (answer, outcome) = oneshot::channel();
                let submission = Submission {
                    batch,
                    request,
                    answer,
                    failures: context.failures.clone(),
                    arrived_after: context.failures.mark(),
                    _memory: memory.clone(),
                };
                context
                    .broker
                    .producers
                    .submit(&context, file, binding, submission)
                    .map(|()| (outcome, records))
            };
            let submitted = submitting.await.inspect_err(|_| context.failures.note());
            outcomes.push((partition.index, submitted));
        }
        topics.push((name, outcomes));
    }
    Ok(call.reply_if_any(async move {
        let _held = (memory, awaited);
        let response = respond(&context, topics).await;
        if has_stale_batch {
            return Err(Hangup::overtaken());
        }
        let mut partitions = response.responses.iter().flat_map(|topic| &topic.partition_responses);
        if !wants_response && partitions.any(|partition| partition.error_code != 0) {
            return Err(Hangup::because("a batch has failed, and with acks=0 nothing else can say so"));
        }
        Ok(wants_response.then_some(response))
    }))
}

/// Batches that end with their connection. Their client will send them again, and nothing would show those to be retries (S25).
#[derive(Default)]
struct Awaited(Vec<RelayedRequest>);

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.iter().for_each(RelayedRequest::end);
    }
}

/// Nothing is decompressed for a token that may not append.
async fn parse(
    context: &Context,
    &Opened { file, chunk_size, .. }: &Opened,
    binding: &Binding,
    rules: BatchRules,
    bytes: Bytes,
) -> Result<Batch, Failure> {
    let unpacked_bytes = Batch::unpacked_bytes_max(&bytes);
    if unpacked_bytes > 0 {
        let checked = context.session.check_may_append(file).await.map_err(|error| errors::for_topic(&error));
        context.session.topics.unless_moved(binding, checked).await?;
    }
    let now = runtime::wall_time();
    let parse = move || {
        let batch = Batch::parse(&bytes, chunk_size)?;
        rules.check(&batch, bytes.len(), now).map(|()| batch)
    };
    context.session.unpackers.run(unpacked_bytes, parse).await
}

fn check_request(request: &ProduceRequest) -> Result<(), Failure> {
    if request.transactional_id.as_ref().is_some_and(|id| !id.is_empty()) {
        return Err(no_transactions());
    }
    if !(-1..=1).contains(&request.acks) {
        return Err(ResponseError::InvalidRequiredAcks.into());
    }
    Ok(())
}

/// A partition's index, the outcome to come of its batch, and the batch's count of records.
type Submitted = (i32, Result<(oneshot::Receiver<Outcome>, u32), Failure>);

async fn respond(context: &Context, topics: Vec<(TopicName, Vec<Submitted>)>) -> ProduceResponse {
    let mut response = ProduceResponse::default();
    for (name, outcomes) in topics {
        let mut topic = TopicProduceResponse::default().with_name(name);
        for (index, submitted) in outcomes {
            let outcome = async {
                let (outcome, records) = submitted?;
                let outcome = outcome.await.unwrap_or(Err(ResponseError::RequestTimedOut.into()));
                // librdkafka adds each record's index even to -1, and no record may get an offset that looks real.
                outcome
                    .map(|offset| offset.map_or(-i64::from(records), |it| it.try_into().unwrap_or(i64::MAX)))
            };
            // Zero is never past the log's real start.
            let mut partition = PartitionProduceResponse::default()
                .with_index(index)
                .with_base_offset(-1)
                .with_log_start_offset(0);
            match outcome.await {
                Ok(offset) => partition.base_offset = offset,
                Err(Failure { error, message }) => {
                    if error == ResponseError::UnknownTopicOrPartition {
                        context.session.topics.forget(&topic.name);
                    }
                    if error == ResponseError::RequestTimedOut && context.broker.registry.names_only_others()
                    {
                        context.has_timed_out_in_lapse.store(true, Relaxed);
                    }
                    partition.error_code = error.code();
                    partition.error_message = message.map(Into::into);
                }
            }
            topic.partition_responses.push(partition);
        }
        response.responses.push(topic);
    }
    response
}

/// As in Kafka, a producer without transactions that asks for a new epoch gets a new id.
pub async fn init_producer_id(context: Context, request: InitProducerIdRequest) -> InitProducerIdResponse {
    let id = match request.transactional_id.filter(|id| !id.is_empty()) {
        Some(_) => Err(no_transactions().error),
        // Every client retries this error.
        None => new_id(&context.session).await.or(Err(ResponseError::CoordinatorLoadInProgress)),
    };
    let response = InitProducerIdResponse::default();
    match id {
        Ok(id) => response.with_producer_id(id.cast_signed().into()),
        Err(error) => response.with_error_code(error.code()).with_producer_epoch(-1),
    }
}

/// K1: the leader gives out a token's ids. Any other is random, as a native writer's is.
async fn new_id(session: &Session) -> Result<u64, client::Error> {
    if session.token.is_some() && session.topics.look_up_feature(Feature::ProducerIdBlocks).await? {
        return session.client.call(&NewProducerId(Added)).await;
    }
    Ok(runtime::random() >> 1)
}
