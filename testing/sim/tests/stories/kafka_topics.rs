//! Making, growing, trimming and deleting Kafka's topics. Each letter is a record, and four fill a chunk.

use client::ConsumeOptions;
use kafka_protocol::ResponseError::*;
use protocol::FilePath;
use protocol::level::Added;
use protocol::messages::coding::{CodingRule, GetCoding, SetCoding};
use protocol::messages::housekeeping::{GetRetention, Retention, SetRetention};
use protocol::messages::quotas::{ByteLimit, SetByteQuota};
use runtime::sleep;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_produce::{at, batch, tell};
use crate::snapshots::read_snapshot;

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
        assert_eq!(gateway.create("new", 1, ["cleanup.policy", "shred"]).await, Err(InvalidConfig));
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
