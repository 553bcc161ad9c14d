//! Just enough of a Kafka client to produce and fetch through a gateway's port, with control over every batch and retry.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    DeleteGroupsRequest, FetchRequest, InitProducerIdRequest, ListOffsetsRequest, ProduceRequest,
    RequestHeader, ResponseHeader, SaslAuthenticateRequest, SaslHandshakeRequest, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use kafka_protocol::records::{
    Compression, Record, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use protocol::frame::{Codec, Pack};
use protocol::{Fingerprint, RecordNumber, Role, Token, TokenKey, pack};
use runtime::net::Stream;
use sim_runtime::Machine;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Cluster, QueueFile, Stop, security};

const PORT: u16 = 9092;
/// The times by which ListOffsets asks for a partition's start and its end.
pub(crate) const EARLIEST: i64 = -2;
pub(crate) const LATEST: i64 = -1;

/// This client speaks version 4 of each call that has one. Gateways serve DeleteGroups only up to version 2.
fn version<R: Request>() -> i16 {
    R::VERSIONS.max.min(match R::KEY {
        DeleteGroupsRequest::KEY => 2,
        // It is the first with static members.
        kafka_protocol::messages::JoinGroupRequest::KEY => 5,
        _ => 4,
    })
}

impl Cluster {
    /// Runs a gateway's Kafka port on a machine, until its process dies.
    pub fn serve_kafka(self: &std::rc::Rc<Self>, machine: &Machine) {
        let (cluster, host) = (self.clone(), machine.clone());
        machine.spawn(async move {
            let port = cluster.start_kafka_port(&host).await;
            if let Some(node) = cluster.node(host.name()).filter(|_| cluster.settings.has_kafka_groups) {
                node.terminate.notified().await;
                _ = runtime::timeout(kafka::Port::LEAVE_TIMEOUT, port.leave()).await;
                let node = node.clone();
                cluster.world.spawn(async move {
                    node.stop(Stop::Crash);
                    node.restart();
                });
            }
            std::future::pending::<()>().await;
        });
    }

    /// This must be called on that machine.
    pub(crate) async fn start_kafka_port(&self, machine: &Machine) -> kafka::Port {
        let options = kafka::StartOptions {
            listen: format!("{}:{PORT}", machine.name()).into(),
            advertise: None,
            coordinators: self.coordinator_addrs(),
            certificate: self.credentials(Role::Gateway).map(|credentials| tls::Certificate {
                role: Role::Gateway,
                authority: authority(),
                old_authority: None,
                credentials,
            }),
            config: kafka::Config {
                client: self.settings.client.clone(),
                memory_bytes: self.settings.kafka_memory_bytes,
                credentials_for: |token| security::credentials(None, Some(token.key)),
                ..kafka::Config::default()
            },
        };
        kafka::Port::start(options).await.expect("the port is free")
    }

    pub(crate) async fn connect_to_any_gateway(&self, file: &QueueFile) -> io::Result<KafkaConnection> {
        self.connect_to_gateway(&self.random().pick(&self.clients).machine, file).await
    }

    /// In a secured cluster, this logs in with the workload's token.
    pub(crate) async fn connect_to_gateway(
        &self,
        gateway: &Machine,
        file: &QueueFile,
    ) -> io::Result<KafkaConnection> {
        self.connect_to_gateway_as(gateway, file, self.token.get()).await
    }

    /// Only a token that was made after the workload's can be missing from an old image of the catalog.
    pub(crate) async fn connect_to_gateway_as(
        &self,
        gateway: &Machine,
        file: &QueueFile,
        token: Option<TokenKey>,
    ) -> io::Result<KafkaConnection> {
        KafkaConnection::open_as(gateway, file, token).await.inspect_err(|error| {
            let may_be_lost = token != self.token.get() && self.may_have_lost_history.get();
            assert!(
                may_be_lost || error.kind() != io::ErrorKind::PermissionDenied,
                "a good token is refused: {error}"
            );
        })
    }
}

impl KafkaConnection {
    /// Connects, and logs in if there is a token.
    pub async fn open_as(gateway: &Machine, file: &QueueFile, token: Option<TokenKey>) -> io::Result<Self> {
        let mut connection = Self::open(gateway, file).await?;
        let Some(key) = token else { return Ok(connection) };
        let transport = security::credentials(None, None).transport;
        connection.stream = transport.connect(connection.stream, Role::Gateway).await?;
        connection.call(&SaslHandshakeRequest::default().with_mechanism("PLAIN".into())).await?;
        let message = format!("\0token\0{}", Token { key, authority: authority() }.reveal());
        let answer =
            connection.call(&SaslAuthenticateRequest::default().with_auth_bytes(message.into())).await?;
        let refusal =
            || io::Error::new(io::ErrorKind::PermissionDenied, format!("{:?}", answer.error_message));
        (answer.error_code == 0).then_some(connection).ok_or_else(refusal)
    }
}

fn authority() -> Fingerprint {
    Fingerprint::of(b"the simulator")
}

/// The topic and the partition that a file is.
pub(crate) fn partition_of(file: &QueueFile) -> (TopicName, i32) {
    let name = file.path.trim_start_matches("/queues/");
    let (topic, index) = name.split_once('/').unwrap_or((name, "0"));
    (TopicName(topic.to_owned().into()), index.parse().expect("a partition is named by its number"))
}

/// What a batch says of its producer. The id is -1 unless that is idempotent.
#[derive(Clone, Copy, Debug)]
pub struct KafkaClaim {
    pub id: i64,
    pub epoch: i16,
    pub sequence: i32,
}

impl KafkaClaim {
    pub const NONE: Self = Self { id: -1, epoch: -1, sequence: -1 };

    pub fn batch(self, values: impl IntoIterator<Item = Bytes>) -> Bytes {
        self.batch_at(1_000_000_000_000, values)
    }

    pub fn batch_at(self, timestamp: i64, values: impl IntoIterator<Item = Bytes>) -> Bytes {
        let record = |(nth, value): (i32, Bytes)| Record {
            transactional: false,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: -1,
            producer_id: self.id,
            producer_epoch: self.epoch,
            timestamp_type: TimestampType::Creation,
            offset: nth.into(),
            sequence: self.sequence.wrapping_add(nth),
            timestamp,
            key: None,
            value: Some(value),
            headers: Default::default(),
        };
        let (mut batch, records) = (BytesMut::new(), Vec::from_iter((0..).zip(values).map(record)));
        let options = RecordEncodeOptions { version: 2, compression: Compression::None };
        RecordBatchEncoder::encode(&mut batch, &records, &options).expect("the records are sound");
        batch.freeze()
    }
}

/// The number of a batch's first record, if the gateway knows it.
pub type Produced = Result<Option<RecordNumber>, ResponseError>;

/// A connection for one partition.
pub struct KafkaConnection {
    stream: Stream,
    pub(crate) topic: TopicName,
    pub(crate) partition: i32,
    pub(crate) client_id: Option<StrBytes>,
}

impl KafkaConnection {
    pub async fn open(gateway: &Machine, file: &QueueFile) -> io::Result<Self> {
        let stream = runtime::net::connect(&format!("{}:{PORT}", gateway.name())).await?;
        let (topic, partition) = partition_of(file);
        Ok(Self { stream, topic, partition, client_id: None })
    }

    pub async fn send<R: Request>(&mut self, request: &R) -> io::Result<()> {
        let mut frame = vec![0; 4];
        let header =
            RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version::<R>());
        let header = header.with_client_id(self.client_id.clone());
        header.encode(&mut frame, R::header_version(version::<R>())).expect("the header is sound");
        request.encode(&mut frame, version::<R>()).expect("the request is sound");
        let bytes = frame.len() as u32 - 4;
        (&mut frame[..4]).put_u32(bytes);
        self.stream.writer.write_all(&frame).await
    }

    pub async fn call<R: Request>(&mut self, request: &R) -> io::Result<R::Response> {
        self.send(request).await?;
        self.receive::<R>().await
    }

    pub async fn receive<R: Request>(&mut self) -> io::Result<R::Response> {
        let mut frame = vec![0; self.stream.reader.read_u32().await? as usize];
        self.stream.reader.read_exact(&mut frame).await?;
        let mut frame = Bytes::from(frame);
        ResponseHeader::decode(&mut frame, R::Response::header_version(version::<R>()))
            .expect("gateways send sound headers");
        Ok(R::Response::decode(&mut frame, version::<R>()).expect("gateways send sound responses"))
    }

    /// Hangs up, and returns once the gateway has too.
    pub(crate) async fn close(mut self) -> io::Result<()> {
        self.stream.writer.shutdown().await?;
        self.stream.reader.read_to_end(&mut Vec::new()).await.map(drop)
    }

    pub async fn new_producer_id(&mut self) -> io::Result<Result<i64, ResponseError>> {
        let response = self.call(&InitProducerIdRequest::default().with_transactional_id(None)).await?;
        Ok(ResponseError::try_from_code(response.error_code).map_or(Ok(response.producer_id.0), Err))
    }

    pub fn produce_request(&self, batch: Bytes) -> ProduceRequest {
        let partition = PartitionProduceData::default().with_index(self.partition).with_records(Some(batch));
        let topic =
            TopicProduceData::default().with_name(self.topic.clone()).with_partition_data(vec![partition]);
        ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000).with_topic_data(vec![topic])
    }

    pub async fn receive_produced(&mut self) -> io::Result<Produced> {
        let response = self.receive::<ProduceRequest>().await?;
        let partition = &response.responses[0].partition_responses[0];
        let number = partition.base_offset.try_into().ok().map(RecordNumber);
        Ok(ResponseError::try_from_code(partition.error_code).map_or(Ok(number), Err))
    }

    /// Fetches every record in a range of offsets, as a consumer would.
    pub async fn fetch(
        &mut self,
        mut from: RecordNumber,
        to: RecordNumber,
    ) -> io::Result<Vec<(RecordNumber, Bytes)>> {
        let mut records = Vec::new();
        while from < to {
            if let Err(error) = self.fetch_once(&mut records, &mut from).await? {
                return Err(io::Error::other(format!("a fetch from {from} gives {error}")));
            }
        }
        Ok(records)
    }

    /// Moves `from` towards `to` until the high watermark says that nothing is ahead, and gives the error that stops it, if one does.
    pub(crate) async fn fetch_into(
        &mut self,
        records: &mut Vec<(RecordNumber, Bytes)>,
        from: &mut RecordNumber,
        to: RecordNumber,
    ) -> io::Result<Option<ResponseError>> {
        while *from < to {
            match self.fetch_once(records, from).await? {
                Ok(high_watermark) if high_watermark == Some(*from) => break,
                Ok(_) => {}
                Err(error) => return Ok(Some(error)),
            }
        }
        Ok(None)
    }

    /// Gives the high watermark, unless that was withheld.
    pub async fn fetch_once(
        &mut self,
        records: &mut Vec<(RecordNumber, Bytes)>,
        from: &mut RecordNumber,
    ) -> io::Result<Result<Option<RecordNumber>, ResponseError>> {
        let partition = FetchPartition::default()
            .with_partition(self.partition)
            .with_fetch_offset(from.0.cast_signed())
            .with_partition_max_bytes(1 << 20);
        let topic = FetchTopic::default().with_topic(self.topic.clone()).with_partitions(vec![partition]);
        self.send(&FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(vec![topic]))
            .await?;
        let partition = self.receive::<FetchRequest>().await?.responses.remove(0).partitions.remove(0);
        if let Some(error) = ResponseError::try_from_code(partition.error_code) {
            return Ok(Err(error));
        }
        let mut batches = partition.records.unwrap_or_default();
        while !batches.is_empty() {
            let (end, batch) = take_batch(&mut batches);
            records.extend(batch.into_iter().filter(|(number, _)| *from <= *number));
            *from = end.max(*from);
        }
        Ok(Ok(partition.high_watermark.try_into().ok().map(RecordNumber)))
    }

    pub async fn list_offset(&mut self, time: i64) -> io::Result<Result<RecordNumber, ResponseError>> {
        let partition =
            ListOffsetsPartition::default().with_partition_index(self.partition).with_timestamp(time);
        let topic =
            ListOffsetsTopic::default().with_name(self.topic.clone()).with_partitions(vec![partition]);
        let response = self.call(&ListOffsetsRequest::default().with_topics(vec![topic])).await?;
        let answer = &response.topics[0].partitions[0];
        Ok(ResponseError::try_from_code(answer.error_code)
            .map_or(Ok(RecordNumber(answer.offset.cast_unsigned())), Err))
    }
}

/// The offset after the first of `batches`, and that batch's values.
fn take_batch(batches: &mut Bytes) -> (RecordNumber, Vec<(RecordNumber, Bytes)>) {
    let mut whole = batches.clone();
    let first = RecordNumber(batches.get_u64());
    let length = batches.get_u32() as usize;
    let mut batch = batches.split_to(length);
    // The leader's epoch, the magic byte and the checksum.
    batch.advance(9);
    let codec = Codec::from_number(batch.get_u16() as u8 & 7).expect("it is one of Kafka's");
    let end = first + (u64::from(batch.get_u32()) + 1);
    // Two times, and the producer's claim.
    batch.advance(30);
    let records = batch.get_u32();
    // The later part of a pack keeps its records' offset deltas, as a compacted batch does in Kafka. So it is no pack itself.
    if first + u64::from(records) != end {
        let part = RecordBatchDecoder::decode(&mut whole).expect("gateways send sound batches").records;
        let part = Vec::from_iter(
            part.into_iter()
                .map(|it| (RecordNumber(it.offset.cast_unsigned()), it.value.unwrap_or_default())),
        );
        let numbers = part.iter().map(|(number, _)| number.0);
        assert!(numbers.eq(end.0 - u64::from(records)..end.0), "a part of a pack has no gap");
        return (end, part);
    }
    let appended_bytes =
        pack::examine(codec, None, &batch).expect("gateways send sound batches").appended_bytes as u32;
    let pack = Pack { codec, records, appended_bytes, is_kafka: true };
    let values = values_in(pack, pack::payload_of(records, None, &batch));
    (end, (first.0..).map(RecordNumber).zip(values).collect())
}

pub(crate) fn values_in(pack: Pack, payload: Bytes) -> Vec<Bytes> {
    let unpacked = pack::unpack(pack, payload).expect("gateways pass on only sound packs");
    unpacked.records().map(|record| unpacked.bytes().slice_ref(record.value.unwrap_or_default())).collect()
}
