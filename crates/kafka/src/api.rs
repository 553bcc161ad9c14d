//! Which of Kafka's calls are served, and which handler answers each.

use std::fmt::Display;
use std::future::ready;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::BoxFuture;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::api_versions_response::ApiVersion;
use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use rpc::{Reservation, Share};

use crate::{Context, admin, fetch, groups, metadata, wire};

/// Copying this much into a socket takes about a tenth of a millisecond.
const LONG_REPLY_BYTES: usize = 256 << 10;

/// The calls and versions that clients are told of. The ceilings stop short of topic ids.
const SERVED: &[(ApiKey, RangeInclusive<i16>)] = &[
    (ApiKey::ApiVersions, 0..=3),
    (ApiKey::SaslHandshake, 0..=1),
    (ApiKey::SaslAuthenticate, 0..=2),
    // Producing.
    // Older librdkafka compresses only if version 0 is offered. As in Kafka 4, a request below version 3 can't be decoded.
    (ApiKey::Produce, 0..=9),
    (ApiKey::InitProducerId, 0..=4),
    // The cluster, its topics, and reading.
    (ApiKey::Metadata, 0..=9),
    (ApiKey::Fetch, 4..=12),
    (ApiKey::ListOffsets, 1..=7),
    (ApiKey::DescribeCluster, 0..=0),
    (ApiKey::CreateTopics, 2..=6),
    (ApiKey::DeleteTopics, 1..=5),
    (ApiKey::CreatePartitions, 0..=3),
    (ApiKey::DeleteRecords, 0..=2),
    (ApiKey::DescribeConfigs, 1..=4),
    (ApiKey::AlterConfigs, 0..=2),
    (ApiKey::IncrementalAlterConfigs, 0..=1),
    (ApiKey::DescribeLogDirs, 1..=4),
    (ApiKey::DescribeAcls, 1..=3),
    // Groups.
    (ApiKey::FindCoordinator, 0..=4),
    (ApiKey::JoinGroup, 0..=9),
    (ApiKey::SyncGroup, 0..=5),
    (ApiKey::Heartbeat, 0..=4),
    (ApiKey::LeaveGroup, 0..=5),
    (ApiKey::OffsetCommit, 2..=8),
    (ApiKey::OffsetFetch, 1..=7),
    (ApiKey::OffsetDelete, 0..=0),
    (ApiKey::ListGroups, 0..=5),
    (ApiKey::DescribeGroups, 0..=5),
    (ApiKey::DeleteGroups, 0..=2),
];

/// Starts on a request of a client that may make it. The connection's next request isn't read until this returns.
pub async fn dispatch(call: Call) -> Result<Reply, Hangup> {
    match call.key {
        // Clients ask for the metadata again when they lose a connection.
        ApiKey::Produce | ApiKey::Fetch | ApiKey::ListOffsets
            if call.context.broker.registry.is_withdrawn() =>
        {
            Err(Hangup::because("this gateway reaches no chunkserver"))
        }
        // librdkafka retries a timeout at the same broker. Producers that get through stay, since all gateways may be out of touch.
        ApiKey::Produce
            if call.context.has_timed_out_in_lapse.swap(false, Relaxed)
                && call.context.broker.registry.names_only_others() =>
        {
            Err(Hangup::because("this gateway is cut off from the cluster"))
        }
        // Producing.
        ApiKey::Produce => crate::produce::produce(call).await,
        ApiKey::InitProducerId => call.answer(crate::produce::init_producer_id),
        // The cluster, its topics, and reading.
        ApiKey::Metadata => metadata::handle(call),
        ApiKey::Fetch => fetch::handle(call),
        ApiKey::ListOffsets => call.answer(fetch::offsets::handle),
        ApiKey::DescribeCluster => call.answer(metadata::describe_cluster),
        ApiKey::CreateTopics => call.answer_change(admin::topics::create),
        ApiKey::DeleteTopics => call.answer_change(admin::topics::delete),
        ApiKey::CreatePartitions => call.answer_change(admin::topics::create_partitions),
        ApiKey::DeleteRecords => call.answer_change(admin::records::delete),
        ApiKey::DescribeConfigs => call.answer(admin::configs::describe),
        ApiKey::AlterConfigs => call.answer_change(admin::configs::replace),
        ApiKey::IncrementalAlterConfigs => call.answer_change(admin::configs::alter),
        ApiKey::DescribeLogDirs => call.answer(admin::log_dirs::describe),
        ApiKey::DescribeAcls => call.answer(admin::describe_acls),
        // Groups.
        ApiKey::FindCoordinator => call.answer(groups::find_coordinator),
        ApiKey::JoinGroup => call.answer(groups::join),
        ApiKey::SyncGroup => call.answer(groups::sync),
        ApiKey::Heartbeat => call.answer(groups::heartbeat),
        ApiKey::LeaveGroup => call.answer(groups::leave),
        ApiKey::OffsetCommit => groups::commit_offsets(call),
        ApiKey::OffsetFetch => call.answer(groups::fetch_offsets),
        ApiKey::OffsetDelete => {
            groups::check_connection(&call.context).and_then(|()| call.answer(groups::delete_offsets))
        }
        ApiKey::ListGroups => call.answer(groups::list),
        ApiKey::DescribeGroups => call.answer(groups::describe),
        ApiKey::DeleteGroups => {
            groups::check_connection(&call.context).and_then(|()| call.answer(groups::delete))
        }
        key => unreachable!("{key:?} is served, and has no handler"),
    }
}

/// A reply in the making, which is first polled when all earlier replies of its connection have been sent. It is dropped if
/// the connection closes. `None` sends nothing.
pub type Reply = BoxFuture<'static, Result<Option<Encoded>, Hangup>>;

/// A response as it is sent, which counts against the gateway's memory until then.
pub struct Encoded {
    pub pieces: Vec<Bytes>,
    /// It is long, and so is sent in this share of the threads.
    pub share: Option<Share>,
    _memory: Reservation,
}

impl Encoded {
    pub fn new(pieces: Vec<Bytes>, context: &Context) -> Self {
        Self::sharing(pieces, 0, context)
    }

    /// Some of the pieces, which have `shared_bytes` between them, count against the memory already.
    fn sharing(pieces: Vec<Bytes>, shared_bytes: usize, context: &Context) -> Self {
        let bytes = pieces.iter().map(Bytes::len).sum();
        context.broker.meter.count_response(bytes);
        Self {
            _memory: context.broker.fetch_memory.overdraw(context.account(), bytes - shared_bytes),
            share: (bytes >= LONG_REPLY_BYTES).then(|| Share::Client(context.account().principal)),
            pieces,
        }
    }
}

/// Why a connection is closed. That is Kafka's only answer to a request that can't be understood.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Hangup(String);

impl Hangup {
    pub fn overtaken() -> Self {
        Self::because("its request may have waited while it went on through another gateway")
    }

    pub fn because(reason: impl Display) -> Self {
        Self(reason.to_string())
    }
}

/// What a request counts for against the gateway's memory, for work that may outlast its connection.
pub type RequestMemory = std::sync::Arc<[Reservation]>;

/// A request whose header has been read.
pub struct Call {
    pub key: ApiKey,
    pub context: Context,
    correlation_id: i32,
    body: Bytes,
    memory: Vec<Reservation>,
}

impl Call {
    pub fn new(mut frame: Bytes, memory: Reservation, mut context: Context) -> Result<Self, Hangup> {
        let (key, header) = wire::decode_header(&mut frame)?;
        context.broker.meter.count_request(key, frame.len());
        context.version = header.request_api_version;
        // A slice would keep the whole request in memory for as long as a group remembers its member.
        context.client_id = header.client_id.unwrap_or_default().to_string().into();
        if key != ApiKey::ApiVersions && !is_served(key, context.version) {
            return Err(Hangup::because(format!("version {} of {key:?} isn't served", context.version)));
        }
        Ok(Self { key, context, correlation_id: header.correlation_id, body: frame, memory: vec![memory] })
    }

    pub fn decode<R: Decodable>(&mut self) -> Result<R, Hangup> {
        let (request, bytes) = wire::decode(&mut std::mem::take(&mut self.body), self.context.version)?;
        self.memory.push(self.context.broker.memory.overdraw(self.context.account(), bytes));
        Ok(request)
    }

    pub fn take_memory(&mut self) -> RequestMemory {
        std::mem::take(&mut self.memory).into()
    }

    /// Answers with what `handler` makes of the request.
    pub fn answer<R, F>(mut self, handler: impl FnOnce(Context, R) -> F) -> Result<Reply, Hangup>
    where
        R: Request,
        F: Future<Output = R::Response> + Send + 'static,
    {
        let response = handler(self.context.clone(), self.decode()?);
        Ok(self.reply(response))
    }

    /// Like [`answer`](Self::answer), for a request that changes the cluster. Whatever `handler` changes is fenced (S25).
    fn answer_change<R, F>(self, handler: impl FnOnce(Context, R) -> F) -> Result<Reply, Hangup>
    where
        R: Request,
        F: Future<Output = R::Response> + Send + 'static,
    {
        if self.context.is_stale {
            return Err(Hangup::overtaken());
        }
        self.answer(|context, request| {
            let work = handler(context.clone(), request);
            async move { context.make_changes(work).await }
        })
    }

    pub fn reply<R: Encodable + HeaderVersion>(
        self,
        response: impl Future<Output = R> + Send + 'static,
    ) -> Reply {
        self.reply_if_any(async { Ok(Some(response.await)) })
    }

    /// Like [`reply`](Self::reply), for a request that may get no response. Its memory is held until `response` resolves.
    pub fn reply_if_any<R: Encodable + HeaderVersion>(
        self,
        response: impl Future<Output = Result<Option<R>, Hangup>> + Send + 'static,
    ) -> Reply {
        self.reply_in_pieces(|id, version| async move {
            let frame = response.await?.map(|it| wire::encode(id, &it, version)).transpose()?;
            Ok(frame.map(|frame| (vec![frame.into()], 0)))
        })
    }

    /// The same for a handler that makes its own frame, given the correlation id and the version. It also gives the
    /// bytes of the pieces that count against the memory already.
    pub fn reply_in_pieces<F>(self, respond: impl FnOnce(i32, i16) -> F) -> Reply
    where
        F: Future<Output = Result<Option<(Vec<Bytes>, usize)>, Hangup>> + Send + 'static,
    {
        let Self { context, correlation_id, memory, .. } = self;
        let pieces = respond(correlation_id, context.version);
        Box::pin(async move {
            let pieces = pieces.await?;
            drop(memory);
            Ok(pieces.map(|(pieces, shared_bytes)| Encoded::sharing(pieces, shared_bytes, &context)))
        })
    }
}

fn is_served(key: ApiKey, version: i16) -> bool {
    SERVED.iter().any(|(served, versions)| *served == key && versions.contains(&version))
}

/// Answers ApiVersions. A client that asks in a newer version is answered in version 0, and then asks again.
pub fn versions(mut call: Call) -> Result<Reply, Hangup> {
    let describe = |(key, versions): &(ApiKey, RangeInclusive<i16>)| {
        let api = ApiVersion::default().with_api_key(*key as i16);
        api.with_min_version(*versions.start()).with_max_version(*versions.end())
    };
    let mut response = ApiVersionsResponse::default().with_api_keys(SERVED.iter().map(describe).collect());
    if !is_served(call.key, call.context.version) {
        call.context.version = 0;
        response.error_code = ResponseError::UnsupportedVersion.code();
    }
    Ok(call.reply(ready(response)))
}
