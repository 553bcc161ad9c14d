//! The calls about topics that Kafka's stories share.

use client::Client;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteRecordsRequest, DeleteTopicsRequest, FetchRequest,
    ListOffsetsRequest, MetadataRequest, MetadataResponse, TopicName,
};
use protocol::RecordNumber;

use crate::kafka_produce::{Gateway, batch};

pub fn topic(name: &'static str) -> TopicName {
    TopicName(name.into())
}

pub fn outcome(code: i16) -> Result<(), ResponseError> {
    ResponseError::try_from_code(code).map_or(Ok(()), Err)
}

pub fn deletion_below(offset: i64) -> DeleteRecordsRequest {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
    let topics = vec![DeleteRecordsTopic::default().with_name(topic("0")).with_partitions(partitions)];
    DeleteRecordsRequest::default().with_topics(topics)
}

impl Gateway {
    pub async fn produce_each(&mut self, letters: &str) {
        for nth in 0..letters.len() {
            self.produce(batch(&letters[nth..=nth])).await.unwrap();
        }
    }

    pub async fn consume(&mut self, from: u64, to: u64) -> Result<String, String> {
        let records =
            self.0.fetch(RecordNumber(from), RecordNumber(to)).await.map_err(|it| it.to_string())?;
        Ok(records.iter().map(|(_, value)| char::from(value[0])).collect())
    }

    pub async fn watermarks(&mut self) -> [u64; 2] {
        let partitions = [-2, -1].map(|time| ListOffsetsPartition::default().with_timestamp(time));
        let topics =
            vec![ListOffsetsTopic::default().with_name(topic("0")).with_partitions(partitions.into())];
        let response = self.0.call(&ListOffsetsRequest::default().with_topics(topics)).await.unwrap();
        [0, 1].map(|nth| response.topics[0].partitions[nth].offset as u64)
    }

    pub async fn high_watermark(&mut self, from: i64) -> Result<i64, ResponseError> {
        let partitions = vec![FetchPartition::default().with_fetch_offset(from)];
        let topics = vec![FetchTopic::default().with_topic(topic("0")).with_partitions(partitions)];
        let response = self.0.call(&FetchRequest::default().with_topics(topics)).await.unwrap();
        let answer = &response.responses[0].partitions[0];
        outcome(answer.error_code).map(|()| answer.high_watermark)
    }

    pub async fn metadata(&mut self) -> MetadataResponse {
        self.0.call(&MetadataRequest::default().with_topics(None)).await.unwrap()
    }

    pub async fn delete_below(&mut self, offset: i64) -> Result<i64, ResponseError> {
        let response = self.0.call(&deletion_below(offset)).await.unwrap();
        let result = &response.topics[0].partitions[0];
        outcome(result.error_code).map(|()| result.low_watermark)
    }

    pub async fn create(
        &mut self,
        name: &'static str,
        partitions: i32,
        config: [&'static str; 2],
    ) -> Result<(), ResponseError> {
        let config =
            CreatableTopicConfig::default().with_name(config[0].into()).with_value(Some(config[1].into()));
        let wanted = CreatableTopic::default().with_name(topic(name)).with_num_partitions(partitions);
        let topics = vec![wanted.with_replication_factor(-1).with_configs(vec![config])];
        outcome(
            self.0.call(&CreateTopicsRequest::default().with_topics(topics)).await.unwrap().topics[0]
                .error_code,
        )
    }

    pub async fn grow(&mut self, name: &'static str, count: i32) -> Result<(), ResponseError> {
        let topics = vec![
            CreatePartitionsTopic::default().with_name(topic(name)).with_count(count).with_assignments(None),
        ];
        outcome(
            self.0.call(&CreatePartitionsRequest::default().with_topics(topics)).await.unwrap().results[0]
                .error_code,
        )
    }

    pub async fn delete(&mut self, name: &'static str) -> Result<(), ResponseError> {
        let request = DeleteTopicsRequest::default().with_topic_names(vec![topic(name)]);
        outcome(self.0.call(&request).await.unwrap().responses[0].error_code)
    }
}

/// How far apart the first offsets of a name's successive files are.
pub const STRIDE: u64 = 1_000_000_000_000;

pub async fn write_each(client: &Client, path: &str, letters: &str) {
    let appender = client.appender(path).await.unwrap();
    for letter in letters.bytes() {
        appender.append(vec![letter]).await.unwrap().await.unwrap();
    }
}
