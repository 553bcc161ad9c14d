//! Kafka's consumers at a gateway that is short of memory. They all have one address, and so one share of it.

use std::rc::Rc;

use client::Client;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use protocol::RecordNumber;
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, Settings, Story};

use crate::hidden_losses::story::SECOND;
use crate::kafka_calls::topic;
use crate::kafka_produce::{Gateway, at, tell_as};

const PARTITIONS: i32 = 24;
const RECORD_BYTES: usize = 30_000;

/// Each partition of the topic "backlog" has three records, which together fill the gateway's memory for fetches twice over.
fn tell(story: impl AsyncFnOnce(&Rc<Cluster>, Client, Gateway) + Send + 'static) {
    let mut settings = Settings { clients: 2, kafka_memory_bytes: 2 << 20, ..Settings::plain(256 << 10) };
    settings.network.window_bytes = 16 << 10;
    tell_as(Story::on(settings), async |cluster, client, [gateway, _]| {
        for index in 0..PARTITIONS {
            let appender = client.appender(&format!("/queues/backlog/{index}")).await.unwrap();
            for _ in 0..3 {
                appender.append(vec![0; RECORD_BYTES]).await.unwrap().await.unwrap();
            }
        }
        sleep(2 * SECOND).await;
        story(cluster, client, gateway).await;
    });
}

fn fetch_of_backlog(offsets: &[i64], partition_bytes: i32) -> FetchRequest {
    let partition = |(index, offset): (i32, &i64)| {
        let partition = FetchPartition::default().with_partition(index).with_fetch_offset(*offset);
        partition.with_partition_max_bytes(partition_bytes)
    };
    let partitions = (0..).zip(offsets).map(partition).collect();
    let topics = vec![FetchTopic::default().with_topic(topic("backlog")).with_partitions(partitions)];
    FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1).with_topics(topics)
}

fn advance(offsets: &mut [i64], response: &FetchResponse) {
    for (offset, answer) in offsets.iter_mut().zip(&response.responses[0].partitions) {
        assert_eq!(answer.error_code, 0);
        *offset += answer.records.as_ref().map_or(0, |it| it.len() / RECORD_BYTES) as i64;
    }
}

/// A record goes through another topic, to a consumer that is waiting and to one that comes afterwards.
async fn expect_prompt_delivery(
    cluster: &Cluster,
    producer: &mut Gateway,
    waiting: &mut Gateway,
    number: u64,
) {
    let batch = KafkaClaim::NONE.batch([vec![b'a'; 100_000].into()]);
    let began = runtime::now();
    let (produced, got) = futures::join!(producer.produce(batch), waiting.consume(number, number + 1));
    assert_eq!((produced, &*got.unwrap()), (at(number), "a"));
    assert!(number == 0 || began.elapsed() < SECOND / 10, "the record took {:?}", began.elapsed());
    assert_eq!(Gateway::open(cluster, 0).await.consume(number, number + 1).await.unwrap(), "a");
    assert!(began.elapsed() < 4 * SECOND, "a new consumer took {:?}", began.elapsed());
}

#[test]
fn consumers_that_are_slow_or_frozen_hold_up_no_producer_and_no_other_consumer() {
    for is_frozen in [false, true] {
        tell(async move |cluster, _, mut producer| {
            let mut waiting = Gateway::open(cluster, 0).await;
            let mut stragglers = Vec::new();
            for number in 0..4 {
                expect_prompt_delivery(cluster, &mut producer, &mut waiting, number).await;
                let Gateway(mut straggler) = Gateway::open(cluster, 0).await;
                straggler.call(&fetch_of_backlog(&[0; PARTITIONS as usize], 1)).await.unwrap();
                if is_frozen {
                    straggler.send(&fetch_of_backlog(&[0; PARTITIONS as usize], 1 << 20)).await.unwrap();
                }
                stragglers.push(straggler);
                sleep(SECOND / 2).await;
            }
        });
    }
}

#[test]
fn a_consumer_of_more_backlogs_than_the_memory_holds_gets_them_all_without_a_pause() {
    tell(async |_, _, Gateway(mut consumer)| {
        let (mut offsets, began) = ([0; PARTITIONS as usize], runtime::now());
        while offsets != [3; PARTITIONS as usize] {
            let response = consumer.call(&fetch_of_backlog(&offsets, 1 << 20)).await.unwrap();
            advance(&mut offsets, &response);
            assert!(began.elapsed() < 2 * SECOND, "it has got only to {offsets:?}");
        }
    });
}

#[test]
fn a_slow_consumer_gets_many_short_backlogs_in_one_reply() {
    let settings = Settings { clients: 2, kafka_memory_bytes: 8 << 20, ..Settings::plain(256 << 10) };
    tell_as(Story::on(settings), async |cluster, client, [mut producer, Gateway(mut consumer)]| {
        for index in 0..PARTITIONS {
            let appender = client.appender(&format!("/queues/backlog/{index}")).await.unwrap();
            appender.append(vec![0; RECORD_BYTES]).await.unwrap().await.unwrap();
        }
        sleep(2 * SECOND).await;
        // Another consumer's window takes enough that memory isn't plentiful.
        let mut other = Gateway::open(cluster, 1).await;
        assert_eq!(other.high_watermark(0).await, Ok(0));
        for number in 0..12 {
            assert_eq!(
                producer.produce(KafkaClaim::NONE.batch([vec![b'a'; 100_000].into()])).await,
                at(number)
            );
        }
        let mut offsets = [0; PARTITIONS as usize];
        for _ in 0..4 {
            sleep(SECOND / 2).await;
            let response = consumer.call(&fetch_of_backlog(&offsets, 1 << 20)).await.unwrap();
            advance(&mut offsets, &response);
        }
        assert_eq!(offsets, [1; PARTITIONS as usize]);
    });
}

#[test]
fn consumers_that_have_caught_up_share_one_copy_of_a_record() {
    tell(async |cluster, _, mut producer| {
        assert_eq!(producer.produce(KafkaClaim::NONE.batch([vec![b'a'].into()])).await, at(0));
        let mut consumers = Vec::new();
        for _ in 0..40 {
            let mut consumer = Gateway::open(cluster, 0).await;
            assert_eq!(consumer.high_watermark(1).await, Ok(1));
            consumers.push(consumer);
        }
        assert_eq!(producer.produce(KafkaClaim::NONE.batch([vec![b'b'; 100_000].into()])).await, at(1));
        sleep(SECOND / 20).await;
        // Forty copies wouldn't fit, and none can be read again.
        cluster.servers.iter().for_each(|it| it.machine.pause());
        for Gateway(consumer) in &mut consumers {
            let mut records = Vec::new();
            consumer.fetch_once(&mut records, &mut RecordNumber(1)).await.unwrap().unwrap();
            assert_eq!(records.len(), 1);
        }
        cluster.servers.iter().for_each(|it| it.machine.resume());
    });
}
