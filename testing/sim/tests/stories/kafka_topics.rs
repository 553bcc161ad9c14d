//! Kafka's consumers and administrators, behind two gateways. Each letter is a record, and four fill a chunk.

use client::{Client, ConsumeOptions};
use kafka_protocol::ResponseError::{self, *};
use kafka_protocol::messages::create_partitions_request::CreatePartitionsTopic;
use kafka_protocol::messages::create_topics_request::{CreatableTopic, CreatableTopicConfig};
use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteRecordsRequest, DeleteTopicsRequest, FetchRequest,
    ListOffsetsRequest, MetadataRequest, MetadataResponse, TopicName,
};
use kafka_protocol::records::RecordBatchDecoder;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, GetCoding, SetCoding};
use protocol::messages::housekeeping::{GetRetention, Retention, SetRetention};
use protocol::messages::numbers::{AwaitRuns, ListRuns};
use protocol::messages::quotas::{ByteLimit, SetByteQuota};
use protocol::{FilePath, RecordNumber, Version};
use runtime::sleep;
use tallyfs_sim::{KafkaClaim, Stop};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_produce::{Gateway, at, batch, tell};
use crate::snapshots::read_snapshot;

pub fn topic(name: &'static str) -> TopicName {
    TopicName(name.into())
}

pub fn outcome(code: i16) -> Result<(), ResponseError> {
    ResponseError::try_from_code(code).map_or(Ok(()), Err)
}

impl Gateway {
    async fn produce_each(&mut self, letters: &str) {
        for nth in 0..letters.len() {
            self.produce(batch(&letters[nth..=nth])).await.unwrap();
        }
    }

    async fn consume(&mut self, from: u64, to: u64) -> Result<String, String> {
        let records =
            self.0.fetch(RecordNumber(from), RecordNumber(to)).await.map_err(|it| it.to_string())?;
        Ok(records.iter().map(|(_, value)| char::from(value[0])).collect())
    }

    async fn watermarks(&mut self) -> [u64; 2] {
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

    async fn metadata(&mut self) -> MetadataResponse {
        self.0.call(&MetadataRequest::default().with_topics(None)).await.unwrap()
    }

    async fn delete_below(&mut self, offset: i64) -> Result<i64, ResponseError> {
        let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
        let topics = vec![DeleteRecordsTopic::default().with_name(topic("0")).with_partitions(partitions)];
        let response = self.0.call(&DeleteRecordsRequest::default().with_topics(topics)).await.unwrap();
        let result = &response.topics[0].partitions[0];
        outcome(result.error_code).map(|()| result.low_watermark)
    }

    async fn create(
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

    async fn delete(&mut self, name: &'static str) -> Result<(), ResponseError> {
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

#[test]
fn a_consumer_whose_topic_is_replaced_gets_all_of_the_new_one() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("abc").await;
        assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
        for base in (1..=5).map(|nth| nth * STRIDE) {
            client.remove(PATH, false).await.unwrap();
            write_each(&client, PATH, "vwxyz").await;
            gateway.metadata().await;
            assert_eq!(gateway.consume(base - STRIDE + 3, base + 5).await.unwrap(), "vwxyz");
            assert_eq!(gateway.watermarks().await, [base, base + 5]);
            assert_eq!(gateway.consume(0, base + 5).await.unwrap(), "vwxyz");
        }
    });
}

#[test]
fn a_consumer_at_zero_gets_all_of_a_trimmed_file_that_replaces_its_topic() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.watermarks().await, [0, 0]);
        let appender = client.appender("/next").await.unwrap();
        for letter in *b"abcdef" {
            appender
                .append(vec![letter; cluster.chunk_size().max_payload_bytes() * 9 / 10])
                .await
                .unwrap()
                .await
                .unwrap();
        }
        sleep(5 * SECOND).await;
        let second_chunk = cluster.chunk_size().start_of(protocol::ChunkIndex(1));
        let id = client.open("/next", false).await.unwrap().file;
        cluster.release(&tallyfs_sim::QueueFile { id, path: "/next".to_owned() }, second_chunk);
        client.trim("/next", &client::Stop::Offset(second_chunk)).await.unwrap();
        client.rename(PATH, "/rotated", false).await.unwrap();
        client.rename("/next", PATH, false).await.unwrap();
        sleep(5 * SECOND).await;
        let trimmed = (gateway.watermarks().await[0] - STRIDE) as usize;
        assert!((1..6).contains(&trimmed));
        assert_eq!(gateway.consume(0, STRIDE + 6).await.unwrap(), "abcdef"[trimmed..]);
    });
}

#[test]
#[should_panic(expected = "the file is read again")] // Known bug W815
fn a_consumer_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("abc").await;
        assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
        client.rename(PATH, "/away", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        gateway.metadata().await;
        assert_eq!(gateway.consume(3, STRIDE + 1).await.unwrap(), "x");
        client.remove(PATH, false).await.unwrap();
        client.rename("/away", PATH, false).await.unwrap();
        write_each(&client, PATH, "d").await;
        gateway.metadata().await;
        assert_eq!(gateway.consume(STRIDE + 1, 2 * STRIDE + 4).await.unwrap(), "d", "the file is read again");
    });
}

#[test]
fn a_consumer_that_reconnects_as_its_topic_is_replaced_skips_none_of_the_new_one() {
    tell(async |_, client, [mut gateway, mut other]| {
        gateway.produce_each("ab").await;
        assert_eq!(gateway.consume(0, 2).await.unwrap(), "ab");
        client.remove(PATH, false).await.unwrap();
        client.appender(PATH).await.unwrap().append("z").await.unwrap().await.unwrap();
        other.produce_each("ab").await;
        assert_eq!(other.consume(2, STRIDE + 3).await.unwrap(), "zab");
    });
}

#[test]
fn every_call_agrees_on_the_offsets_of_a_file_that_is_moved_over_a_topic() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        write_each(&client, "/next", "xy").await;
        gateway.produce_each("a").await;
        assert_eq!(gateway.watermarks().await, [0, 1]);
        client.rename(PATH, "/rotated", false).await.unwrap();
        client.rename("/next", PATH, false).await.unwrap();
        assert_eq!(other.produce(batch("b")).await, Err(RequestTimedOut));
        assert_eq!(other.produce(batch("a")).await, at(STRIDE + 2));
        // This gateway's cache still has the earlier file.
        assert_eq!(gateway.consume(STRIDE + 1, STRIDE + 3).await.unwrap(), "ya");

        cluster.leader().stop(Stop::Crash);
        sleep(10 * SECOND).await;
        assert_eq!(gateway.watermarks().await, [STRIDE, STRIDE + 3]);
        assert_eq!(gateway.consume(1, STRIDE + 3).await.unwrap(), "xya");
        assert_eq!(gateway.delete_below(1).await, Ok(STRIDE as i64));
    });
}

#[test]
fn once_a_topic_has_been_moved_no_batch_is_acknowledged_in_its_old_file_or_at_its_old_offsets() {
    for moved in [PATH, "/queues"] {
        tell(async move |_, client, [mut gateway, mut other]| {
            // As a client would, it sends the batch again if it is told to.
            let mut produce = async |letter: &'static str| {
                let batch = KafkaClaim::NONE.batch([letter.into()]);
                match gateway.produce(batch.clone()).await {
                    Err(error) if error.is_retriable() => gateway.produce(batch).await,
                    produced => produced,
                }
            };
            assert_eq!(produce("a").await, at(0));
            client.rename(moved, "/old", false).await.unwrap();
            write_each(&client, PATH, "x").await;
            assert_eq!(produce("b").await, at(STRIDE + 1));
            assert_eq!(other.consume(STRIDE, STRIDE + 2).await.unwrap(), "xb");

            client.rename(PATH, "/queues/away", false).await.unwrap();
            other.metadata().await;
            client.rename("/queues/away", PATH, false).await.unwrap();
            assert_eq!(produce("c").await, at(2 * STRIDE + 2));
        });
    }
}

#[test]
fn deleting_records_drops_whole_chunks_and_nothing_from_the_offset_on() {
    tell(async |_, _, [mut gateway, mut other]| {
        let letters = "abcdefghijklmn";
        assert_eq!(gateway.delete_below(0).await, Ok(0));
        gateway.produce_each(letters).await;
        sleep(2 * SECOND).await;
        for offset in [15, -2] {
            assert_eq!(gateway.delete_below(offset).await, Err(OffsetOutOfRange));
        }
        for (offset, start) in [(0, 0), (3, 0), (4, 4), (11, 8), (2, 8), (-1, 12)] {
            assert_eq!(gateway.delete_below(offset).await, Ok(start), "below {offset}");
            assert_eq!(other.consume(start as u64, 14).await.unwrap(), letters[start as usize..]);
        }
        assert!(other.consume(11, 14).await.is_err_and(|error| error.contains("OffsetOutOfRange")));
        assert_eq!(gateway.produce(batch("o")).await, at(14));
    });
}

#[test]
fn a_topic_that_gets_more_partitions_keeps_its_records_and_its_producers() {
    tell(async |_, client, [mut gateway, mut other]| {
        gateway.produce_each("ab").await;
        assert_eq!(other.grow("0", 3).await, Ok(()));
        assert_eq!(other.grow("0", 2).await, Err(InvalidPartitions));
        assert_eq!((gateway.produce(batch("c")).await, other.produce(batch("c")).await), (at(2), at(2)));
        assert_eq!(gateway.metadata().await.topics[0].partitions.len(), 3);
        assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
        assert_eq!(client.numbers("/queues/0/0").await.unwrap().end.0, 3);
    });
}

#[test]
fn a_files_quota_and_coding_rule_cover_later_partitions_and_its_consumers_and_snapshots_last() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("ab").await;
        let path: FilePath = PATH.parse().unwrap();
        let rule = CodingRule::After(3600 * SECOND);
        client.change(&SetCoding { added: Added, path: path.clone(), rule: Some(rule) }).await.unwrap();
        let mut consumer = client.consumer("c", PATH, ConsumeOptions::default()).await.unwrap();
        consumer.next().await.unwrap().unwrap().commit().await.unwrap();
        client.create_snapshot(PATH, "nightly").await.unwrap();
        let limit = Some(ByteLimit::Bytes(1));
        client.change(&SetByteQuota { added: Added, path: Some(path.clone()), limit }).await.unwrap();
        sleep(2 * SECOND).await;
        assert_eq!(gateway.grow("0", 2).await, Ok(()));

        let mut request = gateway.0.produce_request(batch("a"));
        request.topic_data[0].partition_data[0].index = 1;
        gateway.0.send(&request).await.unwrap();
        assert_eq!(gateway.0.receive_produced().await.unwrap(), Err(KafkaStorageError));
        let coding = client.call(&GetCoding { added: Added, path: path.join("1").unwrap() }).await.unwrap();
        assert_eq!((coding.rule, coding.set_on), (rule, Some(path)));
        assert_eq!(client.consumer_info("c", "/queues/0/0").await.unwrap().place.0, 2);
        assert_eq!(read_snapshot(&client, PATH).await.unwrap(), "ab");
    });
}

#[test]
fn a_topics_retention_covers_later_partitions_and_deleting_it_takes_no_other_file() {
    tell(async |_, client, [mut gateway, _]| {
        let hour = ["retention.ms", "3600000"];
        assert_eq!(gateway.create("new", 1, ["cleanup.policy", "compact"]).await, Err(InvalidConfig));
        assert_eq!(gateway.create("new", 257, hour).await, Err(InvalidPartitions));
        assert_eq!(gateway.create("..", 1, hour).await, Err(InvalidTopicException));
        assert_eq!(gateway.create("new", 1, hour).await, Ok(()));
        assert_eq!(gateway.create("0", 1, hour).await, Err(TopicAlreadyExists));
        assert_eq!(gateway.grow("new", 2).await, Ok(()));
        assert_eq!(client.width_limits("/queues/new/1").await.unwrap().limits.max, 1);
        for (path, age) in
            [("/queues/new/0", Some(3600 * SECOND)), ("/queues/new/1", Some(3600 * SECOND)), (PATH, None)]
        {
            let rule = client.call(&GetRetention { path: path.parse().unwrap() }).await.unwrap();
            assert_eq!(rule.and_then(|rule| rule.retention.age), age, "{path}");
        }

        client.appender("/queues/new/notes").await.unwrap().append("mine").await.unwrap().await.unwrap();
        assert_eq!(gateway.delete("new").await, Err(PolicyViolation));
        client.remove("/queues/new/notes", false).await.unwrap();
        assert_eq!(gateway.delete("new").await, Ok(()));
        assert_eq!(gateway.delete("new").await, Err(UnknownTopicOrPartition));
        assert_eq!(client.list("/queues").await.unwrap().len(), 1);
    });
}

#[test]
fn a_topic_keeps_no_copy_of_its_directorys_retention() {
    tell(async |_, client, [mut gateway, _]| {
        let node = client.stat("/queues").await.unwrap().id;
        let rule = |age| SetRetention {
            path: "/queues".parse().unwrap(),
            node,
            retention: Some(Retention::new(age, None)),
        };
        client.change(&rule(Some(3600 * SECOND))).await.unwrap();
        assert_eq!(gateway.create("new", 1, ["retention.bytes", "5000"]).await, Ok(()));
        for age in [None, Some(60 * SECOND)] {
            client.change(&rule(age)).await.unwrap();
            let found = client.call(&GetRetention { path: "/queues/new".parse().unwrap() }).await.unwrap();
            assert_eq!(found.map(|it| (it.retention.age, it.retention.bytes)), Some((age, Some(5000))));
        }
    });
}

#[test]
fn the_readers_of_many_idle_partitions_hold_up_no_other_call_to_the_leader() {
    tell(async |_, _, [mut gateway, _]| {
        let hour = ["retention.ms", "3600000"];
        assert_eq!(gateway.create("idle", 256, hour).await, Ok(()));
        let partitions = (0..256).map(|index| FetchPartition::default().with_partition(index));
        let topics =
            vec![FetchTopic::default().with_topic(topic("idle")).with_partitions(partitions.collect())];
        gateway.0.call(&FetchRequest::default().with_topics(topics)).await.unwrap();
        sleep(2 * SECOND).await;
        let began = runtime::now();
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        assert!(began.elapsed() < SECOND / 2, "the first batch took {:?}", began.elapsed());
    });
}

#[test]
fn a_long_poll_for_runs_gives_a_short_page_that_says_where_to_go_on() {
    tell(async |cluster, client, [mut gateway, _]| {
        for _ in 0..80 {
            gateway.produce(KafkaClaim::NONE.batch([vec![0; 900].into()])).await.unwrap();
        }
        sleep(2 * SECOND).await;
        let request =
            ListRuns { added: Added, file: cluster.files()[0].id, from: RecordNumber(0), limit: 100 };
        let all = client.call(&request).await.unwrap().runs;
        let page = client.call(&AwaitRuns(request, Version(0))).await.unwrap();
        let (start, rest) = all.split_at(AwaitRuns::RUNS_MAX);
        assert_eq!((&page.runs[..], page.until), (start, rest[0].first));
    });
}

#[test]
fn a_dead_gateway_leaves_the_metadata_but_an_election_drops_nobody() {
    tell(async |cluster, _, [mut gateway, _]| {
        cluster.leader().stop(Stop::Crash);
        for _ in 0..50 {
            assert_eq!(gateway.metadata().await.brokers.len(), 2);
            sleep(SECOND / 5).await;
        }
        cluster.clients[1].stop(Stop::PowerCut);
        sleep(5 * SECOND).await;
        let MetadataResponse { brokers, topics, .. } = gateway.metadata().await;
        assert_eq!(Vec::from_iter(brokers.iter().map(|it| it.node_id)), [topics[0].partitions[0].leader_id]);
    });
}

#[test]
fn a_request_with_too_many_fields_closes_only_its_own_connection() {
    tell(async |_, _, [mut gateway, mut other]| {
        let topics = vec![MetadataRequestTopic::default().with_name(Some(topic(""))); 1 << 18];
        assert!(gateway.0.call(&MetadataRequest::default().with_topics(Some(topics))).await.is_err());
        sleep(5 * SECOND).await;
        assert_eq!(other.metadata().await.brokers.len(), 2);
    });
}

#[test]
fn a_search_by_time_that_waits_for_a_leader_still_gives_the_right_answer() {
    tell(async |cluster, _, [mut gateway, _]| {
        gateway.produce_each("ab").await;
        cluster.coordinators.iter().for_each(|it| it.machine.pause());
        let after_all = vec![ListOffsetsPartition::default().with_timestamp(1_000_000_000_001)];
        let topics = vec![ListOffsetsTopic::default().with_name(topic("0")).with_partitions(after_all)];
        gateway.0.send(&ListOffsetsRequest::default().with_topics(topics)).await.unwrap();
        sleep(12 * SECOND).await;
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
        let response = gateway.0.receive::<ListOffsetsRequest>().await.unwrap();
        let found = &response.topics[0].partitions[0];
        assert_eq!((found.error_code, found.offset), (0, -1));
    });
}

#[test]
fn records_can_be_deleted_just_after_another_gateway_has_grown_their_topic() {
    tell(async |_, _, [mut gateway, mut other]| {
        gateway.produce_each("abcdef").await;
        sleep(2 * SECOND).await;
        gateway.metadata().await;
        assert_eq!(other.grow("0", 2).await, Ok(()));
        assert_eq!(gateway.delete_below(4).await, Ok(4));
    });
}

#[test]
fn records_can_be_deleted_while_their_topic_grows() {
    for delay_ms in (0..1000).step_by(100) {
        tell(async move |cluster, _, [mut gateway, mut other]| {
            gateway.produce_each("abcdef").await;
            sleep(2 * SECOND).await;
            cluster.world.network().set_delay(&cluster.clients[0].machine, SECOND / 20);
            let growing = async {
                sleep(delay_ms * SECOND / 1000).await;
                other.grow("0", 2).await
            };
            assert_eq!(futures::join!(gateway.delete_below(4), growing), (Ok(4), Ok(())), "{delay_ms} ms");
        });
    }
}

#[test]
fn a_gateway_that_reaches_no_chunkserver_stops_giving_its_old_end() {
    tell(async |cluster, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        assert_eq!(gateway.high_watermark(0).await, Ok(1));
        // With no other gateway to send its clients to, it must go on answering them.
        cluster.clients[1].stop(Stop::Crash);
        for server in &cluster.servers {
            cluster.world.network().cut(&server.machine, &cluster.clients[0].machine);
        }
        write_each(&client, PATH, "b").await;
        sleep(20 * SECOND).await;
        assert_eq!(gateway.high_watermark(1).await, Ok(2));
    });
}

#[test]
fn a_gateway_that_reaches_no_chunkserver_leaves_the_metadata() {
    tell(async |cluster, _, [mut gateway, mut other]| {
        gateway.produce_each("a").await;
        cluster
            .servers
            .iter()
            .for_each(|it| cluster.world.network().cut(&it.machine, &cluster.clients[0].machine));
        _ = gateway.produce(batch("b")).await;
        sleep(30 * SECOND).await;
        assert_eq!(other.metadata().await.brokers.len(), 1, "it keeps its clients");
        cluster.world.network().heal();
        sleep(10 * SECOND).await;
        assert_eq!(other.metadata().await.brokers.len(), 2);
    });
}

#[test]
fn a_consumer_keeps_its_place_in_a_file_that_returns_to_its_name() {
    tell(async |_, client, [mut gateway, _]| {
        write_each(&client, PATH, "abc").await;
        gateway.metadata().await;
        client.rename(PATH, "/queues/away", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        gateway.metadata().await;
        client.remove(PATH, false).await.unwrap();
        client.rename("/queues/away", PATH, false).await.unwrap();
        gateway.metadata().await;
        assert_eq!(gateway.consume(1, 2 * STRIDE + 3).await.unwrap(), "bc");
        assert_eq!(gateway.consume(STRIDE + 1, 2 * STRIDE + 3).await.unwrap(), "abc");
    });
}

#[test]
fn a_consumer_at_zero_is_led_to_the_end_of_an_empty_remade_topic() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "").await;
        gateway.metadata().await;
        runtime::timeout(10 * SECOND, gateway.consume(0, STRIDE)).await.unwrap().unwrap();
    });
}

#[test]
fn a_consumer_inside_a_batch_of_a_file_that_returns_to_its_name_gets_only_the_rest() {
    tell(async |_, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(batch("abc")).await, at(0));
        for (from, to) in [(PATH, "/queues/away"), ("/queues/away", PATH)] {
            client.rename(from, to, false).await.unwrap();
            gateway.metadata().await;
        }
        let partitions = vec![FetchPartition::default().with_fetch_offset(2)];
        let topics = vec![FetchTopic::default().with_topic(topic("0")).with_partitions(partitions)];
        let mut response = gateway.0.call(&FetchRequest::default().with_topics(topics)).await.unwrap();
        let mut bytes = response.responses[0].partitions[0].records.take().unwrap();
        let records = RecordBatchDecoder::decode(&mut bytes).unwrap().records;
        assert_eq!(Vec::from_iter(records.iter().map(|it| it.offset as u64)), [STRIDE + 2]);
    });
}

#[test]
fn a_topic_that_is_made_again_after_a_restore_reuses_no_offset_of_the_lost_one() {
    for is_an_older_file in [false, true] {
        tell(async move |cluster, client, [mut gateway, _]| {
            client.rename(PATH, "/moved", false).await.unwrap();
            sleep(5 * SECOND).await;
            let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
            write_each(&client, PATH, "").await;
            assert_eq!(gateway.watermarks().await, [0, 0]);
            sleep(5 * SECOND).await;
            cluster.restore_coordinators(&backup);
            sleep(10 * SECOND).await;
            crate::rolled_back_coordinators::accept_loss(&client).await;
            sleep(10 * SECOND).await;
            if is_an_older_file {
                client.rename("/moved", PATH, false).await.unwrap();
            }
            write_each(&client, PATH, "xyz").await;
            let [start, end] = gateway.watermarks().await;
            assert!(start >= STRIDE, "a consumer of the lost topic would skip this one's first records");
            // An older file's consumers stop at the loss.
            for from in [2, 0].into_iter().filter(|_| !is_an_older_file) {
                assert_eq!(gateway.consume(from, end).await.unwrap(), "xyz");
            }
        });
    }
}

#[test]
fn a_consumer_gets_nothing_that_was_appended_to_its_file_after_a_move() {
    for is_reading in [true, false] {
        tell(async move |_, client, [mut gateway, _]| {
            write_each(&client, PATH, "a").await;
            gateway.metadata().await;
            if is_reading {
                assert_eq!(gateway.consume(0, 1).await.unwrap(), "a");
            }
            client.rename(PATH, "/moved", false).await.unwrap();
            write_each(&client, "/moved", "b").await;
            let consumed = gateway.consume(1, 2).await;
            assert!(consumed.is_err(), "it got {consumed:?}");
        });
    }
}

#[test]
fn the_readers_of_thousands_of_idle_partitions_hold_up_no_look_up() {
    tell(async |cluster, _, [mut gateway, _]| {
        assert_eq!(gateway.create("idle", 256, ["retention.ms", "3600000"]).await, Ok(()));
        let partitions = (0..256).map(|index| FetchPartition::default().with_partition(index));
        let wanted = FetchTopic::default().with_topic(topic("idle")).with_partitions(partitions.collect());
        let request = FetchRequest::default().with_topics(vec![wanted]);
        let mut consumers = Vec::new();
        for _ in 0..24 {
            let mut consumer = Gateway::open(cluster, 0).await;
            consumer.0.send(&request).await.unwrap();
            consumers.push(consumer);
        }
        sleep(SECOND).await;
        for _ in 0..4 {
            sleep(SECOND / 2).await;
            let began = runtime::now();
            gateway.metadata().await;
            assert!(began.elapsed() < SECOND / 2, "a look-up took {:?}", began.elapsed());
        }
    });
}

#[test]
fn a_consumer_that_has_had_a_record_of_a_lease_gets_the_next_with_no_leader() {
    tell(async |cluster, _, [mut gateway, mut consumer]| {
        gateway.produce_each("a").await;
        assert_eq!(consumer.consume(0, 1).await.unwrap(), "a");
        sleep(2 * SECOND).await;
        cluster.coordinators.iter().for_each(|it| it.machine.pause());
        let began = runtime::now();
        gateway.produce_each("b").await;
        assert_eq!(consumer.consume(1, 2).await.unwrap(), "b");
        assert!(began.elapsed() < SECOND / 2, "it took {:?}", began.elapsed());
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
    });
}

#[test]
fn a_topic_keeps_its_partitions_through_a_long_time_with_no_leader() {
    tell(async |cluster, _, [mut gateway, _]| {
        let named = MetadataRequestTopic::default().with_name(Some(topic("0")));
        let request = MetadataRequest::default().with_topics(Some(vec![named]));
        gateway.metadata().await;
        cluster.coordinators.iter().for_each(|it| it.machine.pause());
        for _ in 0..15 {
            assert_eq!(gateway.0.call(&request).await.unwrap().topics[0].partitions.len(), 1);
            sleep(5 * SECOND).await;
        }
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
    });
}

#[test]
fn the_end_is_the_new_files_as_soon_as_a_move_has_returned() {
    tell(async |_, client, [mut gateway, _]| {
        write_each(&client, PATH, "a").await;
        write_each(&client, "/new", "xyz").await;
        assert_eq!(gateway.watermarks().await, [0, 1]);
        client.rename(PATH, "/old", false).await.unwrap();
        client.rename("/new", PATH, false).await.unwrap();
        assert_eq!(gateway.watermarks().await, [STRIDE, STRIDE + 3]);
    });
}

#[test]
fn a_gateway_that_is_cut_off_hangs_up_on_a_producer_whose_batch_has_timed_out() {
    tell(async |cluster, _, [mut gateway, mut other]| {
        let cut = |node: &std::rc::Rc<tallyfs_sim::Node>| {
            cluster.world.network().cut(&cluster.clients[0].machine, &node.machine)
        };
        gateway.produce_each("a").await;
        cluster.coordinators.iter().for_each(cut);
        sleep(5 * SECOND).await;
        assert_eq!(gateway.produce(batch("b")).await, at(1));
        cluster.servers.iter().for_each(cut);
        assert_eq!(gateway.produce(batch("c")).await, Err(RequestTimedOut));
        gateway.send(batch("c")).await;
        assert!(gateway.0.receive_produced().await.is_err(), "it keeps its producer");
        assert_eq!(other.produce(batch("c")).await, at(2));
    });
}
