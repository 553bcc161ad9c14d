//! A Kafka administrator, who makes a topic, adds partitions to it, deletes its records, and asks where partitions start and end.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteRecordsRequest, TopicName,
};
use protocol::RecordNumber;
use protocol::level::Added;
use protocol::messages::topics::OpenTopic;

use crate::kafka_client::{EARLIEST, LATEST};
use crate::promises::kafka_topics;
use crate::wire_state::FileWireState;
use crate::{Cluster, QueueFile};

const TOPIC: &str = "grown";
const PATH: &str = "/queues/grown";
const PARTITIONS_MAX: usize = 3;

pub(super) async fn grow_topic(cluster: Rc<Cluster>) {
    while !cluster.is_liveness_phase.get() {
        let count = cluster.added_partitions.borrow().len() + 1;
        if count <= PARTITIONS_MAX {
            while !matches!(
                runtime::timeout(any_patience(&cluster), grow_to(&cluster, count)).await,
                Ok(Ok(true))
            ) {
                cluster.sleep_between_ms(50, 1000).await;
            }
            note_partitions(&cluster, count).await;
            cluster.sleep_between_ms(2000, 15_000).await;
        }
        cluster.sleep_between_ms(50, 500).await;
    }
}

/// Returns whether the topic is said to have that many partitions.
async fn grow_to(cluster: &Cluster, count: usize) -> io::Result<bool> {
    // A file that a native client makes can be wide.
    if count == 1 && cluster.random().one_in(2) {
        return Ok(cluster.client().open(PATH, true).await.is_ok());
    }
    let mut connection = cluster.connect_to_any_gateway(&cluster.files()[0]).await?;
    let name = TopicName(TOPIC.into());
    let code = if count == 1 {
        let topic =
            CreatableTopic::default().with_name(name).with_num_partitions(1).with_replication_factor(3);
        connection.call(&CreateTopicsRequest::default().with_topics(vec![topic])).await?.topics[0].error_code
    } else {
        let topic =
            CreatePartitionsTopic::default().with_name(name).with_count(count as i32).with_assignments(None);
        connection.call(&CreatePartitionsRequest::default().with_topics(vec![topic])).await?.results[0]
            .error_code
    };
    match ResponseError::try_from_code(code) {
        None | Some(ResponseError::TopicAlreadyExists | ResponseError::InvalidPartitions) => Ok(true),
        Some(error) => {
            kafka_topics::on_error("adding a partition", error);
            Ok(false)
        }
    }
}

async fn note_partitions(cluster: &Cluster, count: usize) {
    let request = OpenTopic { added: Added, path: PATH.parse().expect("it is a path") };
    let topic = loop {
        match cluster.client().call(&request).await {
            Ok(topic) => break topic,
            Err(error) => assert!(error.is_transient(), "kafka_topics: a topic that was made gives {error}"),
        }
        cluster.sleep_between_ms(50, 500).await;
    };
    let file = |(index, id)| QueueFile { path: format!("{PATH}/{index}"), id };
    let files = Vec::from_iter(topic.partitions.iter().map(|(opened, _)| opened.file).enumerate().map(file));
    let earlier = cluster.added_partitions.replace(files.clone());
    assert!(
        files.len() == count && earlier.iter().zip(&files).all(|(old, new)| old.id == new.id),
        "kafka_topics: adding a partition to {earlier:?} gave {files:?}"
    );
    if count > 1 {
        runtime::cover("a topic gains a partition among faults");
    }
}

pub(super) async fn delete_records(cluster: Rc<Cluster>) {
    while !cluster.is_liveness_phase.get() {
        let file = cluster.random().pick(&cluster.partitions()).clone();
        if let Ok(Ok(Err(error))) = runtime::timeout(any_patience(&cluster), shorten(&cluster, &file)).await {
            kafka_topics::on_error("ListOffsets or DeleteRecords", error);
        }
        cluster.sleep_between_ms(200, 4000).await;
    }
}

async fn shorten(cluster: &Cluster, file: &QueueFile) -> io::Result<Result<(), ResponseError>> {
    let random = cluster.random();
    let (start, acknowledged_to) = kafka_topics::with(cluster, file.id, |it| (it.start, it.acknowledged_to));
    let mut connection = cluster.connect_to_any_gateway(file).await?;
    if random.one_in(3) {
        let end = connection.list_offset(LATEST).await?;
        return Ok(end.map(|end| kafka_topics::on_end(file.id, acknowledged_to, end)));
    }
    // The first file is always left whole.
    if file.id == cluster.files()[0].id || random.one_in(4) {
        let found = connection.list_offset(EARLIEST).await?;
        return Ok(found.map(|found| kafka_topics::on_start(cluster, file.id, start, found)));
    }
    let below =
        *random.pick(&[acknowledged_to, RecordNumber(random.below(acknowledged_to.0 as usize) as u64)]);
    tracing::info!("deleting the records of file {} below {below}", file.id);
    kafka_topics::with(cluster, file.id, |it| it.released_below = it.released_below.max(below));
    // From here on, what the file must keep is judged by its records' numbers.
    cluster.release(file, FileWireState::ALL);
    let partition = DeleteRecordsPartition::default()
        .with_partition_index(connection.partition)
        .with_offset(below.0.cast_signed());
    let topic =
        DeleteRecordsTopic::default().with_name(connection.topic.clone()).with_partitions(vec![partition]);
    let response = connection.call(&DeleteRecordsRequest::default().with_topics(vec![topic])).await?;
    let answer = &response.topics[0].partitions[0];
    let was_wide = !cluster.wire_state.borrow_mut().file(file.id).concurrent.is_empty();
    match ResponseError::try_from_code(answer.error_code) {
        Some(ResponseError::PolicyViolation) if was_wide => return Ok(Ok(())),
        Some(error) => return Ok(Err(error)),
        None => {}
    }
    let found = RecordNumber(answer.low_watermark.cast_unsigned());
    if found > start {
        runtime::cover("DeleteRecords drops chunks among faults");
    }
    kafka_topics::on_start(cluster, file.id, start, found);
    Ok(Ok(()))
}

pub(super) fn any_patience(cluster: &Cluster) -> Duration {
    let longest = Duration::from_secs(30);
    let is_patient = cluster.is_liveness_phase.get() || cluster.random().one_in(2);
    if is_patient { longest } else { cluster.random().time(Duration::from_millis(200)..=longest) }
}
