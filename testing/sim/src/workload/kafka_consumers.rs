//! Kafka consumers, which join groups, fetch and commit as Java's does, with `auto.offset.reset=earliest`.
//!
//! They stop only once their group has committed every acknowledged record.

use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::leave_group_request::MemberIdentity;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::sync_group_request::SyncGroupRequestAssignment;
use kafka_protocol::messages::{
    FindCoordinatorRequest, GroupId, HeartbeatRequest, JoinGroupRequest, LeaveGroupRequest,
    OffsetCommitRequest, OffsetFetchRequest, SyncGroupRequest,
};
use kafka_protocol::protocol::{Request, StrBytes};
use protocol::RecordNumber;

use super::kafka_admin::any_patience;
use crate::kafka_client::{EARLIEST, partition_of};
use crate::promises::kafka_commits::{self, Commit};
use crate::promises::kafka_topics;
use crate::{Cluster, KafkaConnection, QueueFile};

/// Version 0, with the topics "0" and "grown", and no data of the user's.
const SUBSCRIPTION: &[u8] = b"\0\0\0\0\0\x02\0\x010\0\x05grown\xff\xff\xff\xff";
const NO_GENERATION: i32 = -1;
/// It is well within the shortest session.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

struct Consumer<'a> {
    cluster: &'a Cluster,
    group: GroupId,
    /// Otherwise it uses `assign`, and has its group's name to itself.
    is_member: bool,
    id: StrBytes,
    generation: i32,
    joining: Range<Duration>,
    /// How many partitions there were when it joined. It joins again whenever that is wrong.
    partition_count: usize,
    assigned: Vec<Assigned>,
    /// The name of the group's gateway, and the connection to it.
    coordinator: Option<(String, KafkaConnection)>,
}

struct Assigned {
    file: QueueFile,
    position: Position,
    committed: Option<RecordNumber>,
    connection: Option<KafkaConnection>,
}

#[derive(Clone, Copy, PartialEq)]
enum Position {
    Unknown,
    Earliest,
    At(RecordNumber),
}

enum Failure {
    Disconnected,
    Refused(ResponseError),
}

impl From<io::Error> for Failure {
    fn from(_: io::Error) -> Self {
        Self::Disconnected
    }
}

fn check(code: i16) -> Result<(), Failure> {
    ResponseError::try_from_code(code).map_or(Ok(()), |error| Err(Failure::Refused(error)))
}

pub(super) async fn run(cluster: Rc<Cluster>) {
    let random = cluster.random();
    let is_member = !random.one_in(4);
    let number = if is_member { random.below(2) as u64 } else { random.number() };
    let mut consumer = Consumer {
        cluster: &cluster,
        group: GroupId(format!("group{number}").into()),
        is_member,
        id: StrBytes::default(),
        generation: NO_GENERATION,
        joining: Range::default(),
        partition_count: 0,
        assigned: Vec::new(),
        coordinator: None,
    };
    while !consumer.is_done() {
        let before = consumer.positions();
        if let Err(failure) = consumer.poll().await {
            consumer.handle(failure);
        }
        // A port that is short of memory drops what it has read ahead for a consumer that rests, and then gives it a batch at a time.
        let has_advanced = before.iter().zip(consumer.positions()).any(|pair| match pair {
            (Position::At(before), Position::At(now)) => *before < now,
            _ => false,
        });
        if !(has_advanced && cluster.is_liveness_phase.get() && cluster.settings.is_kafka_short_of_memory()) {
            cluster.sleep_between_ms(50, 1000).await;
        }
    }
}

impl Consumer<'_> {
    fn positions(&self) -> Vec<Position> {
        self.assigned.iter().map(|it| it.position).collect()
    }

    fn is_done(&self) -> bool {
        let cluster = self.cluster;
        let is_consumed = |file: &QueueFile| {
            let (end, has_loss) =
                kafka_topics::with(cluster, file.id, |it| (it.acknowledged_to, it.has_loss));
            let is_at_end = |commit: &Commit| commit.acknowledged.is_some() && commit.offset >= end;
            has_loss
                || end == RecordNumber(0)
                || kafka_commits::with(cluster, &self.group, file.id, |all| all.iter().any(is_at_end))
        };
        let has_writers = cluster.history.borrow().busy.contains(&"writer");
        cluster.is_liveness_phase.get() && !has_writers && cluster.partitions().iter().all(is_consumed)
    }

    async fn poll(&mut self) -> Result<(), Failure> {
        let (cluster, random) = (self.cluster, self.cluster.random());
        if self.partition_count != cluster.partitions().len() {
            self.take_partitions().await?;
        }
        for nth in 0..self.assigned.len() {
            if self.assigned[nth].position == Position::Unknown {
                let committed = self.committed(&self.assigned[nth].file.clone()).await?;
                self.assigned[nth].position = committed.map_or(Position::Earliest, Position::At);
            }
        }
        join_all(self.assigned.iter_mut().map(|it| runtime::timeout(FETCH_TIMEOUT, it.fetch(cluster)))).await;
        for nth in 0..self.assigned.len() {
            self.commit(nth).await?;
        }
        if random.one_in(3) {
            self.committed(random.pick(&cluster.partitions())).await?;
        }
        match random.below(30) {
            0 | 1 if cluster.is_liveness_phase.get() => {}
            0 => self.assigned.iter_mut().for_each(|it| it.position = Position::Earliest),
            _ if !self.is_member => {}
            1 => self.leave().await?,
            _ => {
                let request = HeartbeatRequest::default()
                    .with_group_id(self.group.clone())
                    .with_member_id(self.id.clone());
                check(self.call(&request.with_generation_id(self.generation)).await?.error_code)?;
            }
        }
        Ok(())
    }

    fn handle(&mut self, failure: Failure) {
        let Failure::Refused(error) = failure else { return };
        tracing::debug!(group = %*self.group, id = %self.id, %error, "a Kafka consumer is refused");
        match error {
            ResponseError::UnknownMemberId => {
                self.id = StrBytes::default();
                self.generation = NO_GENERATION;
                self.partition_count = 0;
            }
            ResponseError::RebalanceInProgress
            | ResponseError::IllegalGeneration
            | ResponseError::MemberIdRequired => {
                self.partition_count = 0;
            }
            ResponseError::NotCoordinator | ResponseError::CoordinatorNotAvailable => self.coordinator = None,
            error => kafka_topics::on_error("a request about a group", error),
        }
    }

    async fn take_partitions(&mut self) -> Result<(), Failure> {
        let files = self.cluster.partitions();
        self.assigned.clear();
        let count = files.len() as u8;
        let indices = if self.is_member { self.join(count).await? } else { (0..count).collect() };
        self.partition_count = files.len();
        // The group's leader may know of more partitions than there were.
        let files = self.cluster.partitions();
        let assigned = |index: u8| Assigned {
            file: files[usize::from(index)].clone(),
            position: Position::Unknown,
            committed: None,
            connection: None,
        };
        self.assigned = indices.into_iter().map(assigned).collect();
        Ok(())
    }

    /// Returns the member's assignment, which has a byte for each of its partitions.
    async fn join(&mut self, partition_count: u8) -> Result<Bytes, Failure> {
        let began = self.cluster.world.now();
        let protocol =
            JoinGroupRequestProtocol::default().with_name("range".into()).with_metadata(SUBSCRIPTION.into());
        let request = JoinGroupRequest::default()
            .with_group_id(self.group.clone())
            .with_member_id(self.id.clone())
            .with_session_timeout_ms(*self.cluster.random().pick(&[6000, 15_000]))
            .with_rebalance_timeout_ms(6000)
            .with_protocol_type("consumer".into())
            .with_protocols(vec![protocol]);
        let joined = self.call(&request).await?;
        if joined.error_code == ResponseError::MemberIdRequired.code() {
            self.id = joined.member_id;
        }
        check(joined.error_code)?;
        let shares = joined.members.iter().zip(0..).map(|(member, nth)| {
            let share = (nth..partition_count).step_by(joined.members.len()).collect();
            SyncGroupRequestAssignment::default()
                .with_member_id(member.member_id.clone())
                .with_assignment(share)
        });
        let request = SyncGroupRequest::default()
            .with_group_id(self.group.clone())
            .with_member_id(self.id.clone())
            .with_generation_id(joined.generation_id)
            .with_assignments(shares.collect());
        let synced = self.call(&request).await?;
        check(synced.error_code)?;
        if std::mem::replace(&mut self.generation, joined.generation_id) != joined.generation_id {
            self.joining = began..self.cluster.world.now();
        }
        tracing::debug!(group = %*self.group, id = %self.id, self.generation, share = ?synced.assignment, "a Kafka consumer has joined");
        Ok(synced.assignment)
    }

    async fn leave(&mut self) -> Result<(), Failure> {
        let member = MemberIdentity::default().with_member_id(self.id.clone());
        self.handle(Failure::Refused(ResponseError::UnknownMemberId));
        let request =
            LeaveGroupRequest::default().with_group_id(self.group.clone()).with_members(vec![member]);
        check(self.call(&request).await?.error_code)
    }

    async fn committed(&mut self, file: &QueueFile) -> Result<Option<RecordNumber>, Failure> {
        let (topic, index) = partition_of(file);
        let topic = OffsetFetchRequestTopic::default().with_name(topic).with_partition_indexes(vec![index]);
        let request =
            OffsetFetchRequest::default().with_group_id(self.group.clone()).with_topics(Some(vec![topic]));
        let asked = self.cluster.world.now();
        let response = self.call(&request).await?;
        check(response.error_code)?;
        let answer = &response.topics[0].partitions[0];
        check(answer.error_code)?;
        let offset = answer.committed_offset.try_into().ok().map(RecordNumber);
        kafka_commits::on_offset(self.cluster, &self.group, file.id, asked, offset);
        Ok(offset)
    }

    async fn commit(&mut self, nth: usize) -> Result<(), Failure> {
        let (cluster, file) = (self.cluster, self.assigned[nth].file.clone());
        let Position::At(offset) = self.assigned[nth].position else { return Ok(()) };
        if self.assigned[nth].committed == Some(offset) {
            return Ok(());
        }
        let (topic, index) = partition_of(&file);
        let partition = OffsetCommitRequestPartition::default()
            .with_partition_index(index)
            .with_committed_offset(offset.0.cast_signed())
            .with_committed_metadata(cluster.random().one_in(2).then(|| "metadata".into()));
        let request = OffsetCommitRequest::default()
            .with_group_id(self.group.clone())
            .with_member_id(self.id.clone())
            .with_generation_id_or_member_epoch(self.generation)
            .with_topics(vec![
                OffsetCommitRequestTopic::default().with_name(topic).with_partitions(vec![partition]),
            ]);
        let gateway = self.find_coordinator().await?;
        let commit = Commit {
            offset,
            gateway,
            joining: self.joining.clone(),
            sent: cluster.world.now(),
            acknowledged: None,
        };
        tracing::debug!(group = %*self.group, id = %self.id, file = %file.id, ?commit, "a Kafka consumer commits");
        let place = kafka_commits::with(cluster, &self.group, file.id, |all| {
            all.push(commit);
            all.len() - 1
        });
        check(self.call(&request).await?.topics[0].partitions[0].error_code)?;
        runtime::cover("a Kafka group commits among faults");
        kafka_commits::with(cluster, &self.group, file.id, |all| {
            all[place].acknowledged = Some(cluster.world.now())
        });
        self.assigned[nth].committed = Some(offset);
        Ok(())
    }

    /// Connects to the group's gateway if need be, and gives its name.
    async fn find_coordinator(&mut self) -> Result<String, Failure> {
        if let Some((name, _)) = &self.coordinator {
            return Ok(name.clone());
        }
        let (cluster, file) = (self.cluster, &self.cluster.files()[0]);
        let request = FindCoordinatorRequest::default().with_coordinator_keys(vec![self.group.0.clone()]);
        let finding = async {
            let found =
                cluster.connect_to_any_gateway(file).await?.call(&request).await?.coordinators.remove(0);
            let gateway = cluster.node(&found.host).expect("a gateway is on a client's machine");
            io::Result::Ok((
                gateway.name().to_owned(),
                cluster.connect_to_gateway(&gateway.machine, file).await?,
            ))
        };
        let found = runtime::timeout(FETCH_TIMEOUT, finding).await.or(Err(Failure::Disconnected))??;
        Ok(self.coordinator.insert(found).0.clone())
    }

    /// The connection is kept only if an answer comes.
    async fn call<R: Request>(&mut self, request: &R) -> Result<R::Response, Failure> {
        self.find_coordinator().await?;
        let (name, mut connection) = self.coordinator.take().expect("it was just found");
        let calling = runtime::timeout(any_patience(self.cluster), connection.call(request));
        let response = calling.await.or(Err(Failure::Disconnected))??;
        self.coordinator = Some((name, connection));
        Ok(response)
    }
}

impl Assigned {
    async fn fetch(&mut self, cluster: &Cluster) -> io::Result<()> {
        let file = self.file.id;
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => cluster.connect_to_any_gateway(&self.file).await?,
        };
        if let Position::At(began) = self.position {
            let (mut records, mut from) = (Vec::new(), began);
            let error = connection.fetch_once(&mut records, &mut from).await?.err();
            tracing::debug!(%file, %began, %from, ?error, "a Kafka consumer has fetched");
            kafka_topics::on_fetch(cluster, file, began..from, &records);
            error.inspect(|error| kafka_topics::on_fetch_error(cluster, file, from, *error));
            self.position = if error == Some(ResponseError::OffsetOutOfRange) {
                Position::Earliest
            } else {
                Position::At(from)
            };
        } else {
            let earlier = kafka_topics::with(cluster, file, |it| it.start);
            match connection.list_offset(EARLIEST).await? {
                Ok(start) => {
                    kafka_topics::on_start(cluster, file, earlier, start);
                    self.position = Position::At(start);
                }
                Err(error) => kafka_topics::on_error("ListOffsets", error),
            }
        }
        self.connection = Some(connection);
        Ok(())
    }
}
