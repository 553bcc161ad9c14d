//! Kafka's clients on a secured cluster, whose tokens change or don't reach a moved file (K2). Each letter is a record.

use std::rc::Rc;

use bytes::Bytes;
use client::Client;
use futures::future::join;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::OffsetCommitRequest;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use protocol::messages::tokens::RevokeToken;
use protocol::messages::width::WidthLimits;
use protocol::{RecordNumber, Rights, TokenKey};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, KafkaConnection, Produced, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, read, while_down};
use crate::kafka_calls::{outcome, topic, write_each};
use crate::kafka_groups::group;
use crate::kafka_produce::{Gateway, at, batch, expect_stored, letters, replicas, tell_as, with_later_time};

fn secured() -> Story {
    Story::on(Settings { clients: 2, secured: true, ..Settings::plain(CHUNK_BYTES) })
        .damaging_disks()
        .trusting_restarts()
}

/// The story gets two tokens that may only append.
fn tell(story: impl AsyncFnOnce(&Rc<Cluster>, Client, [TokenKey; 2]) + Send + 'static) {
    tell_as(secured(), async |cluster, client, _| {
        let create = || cluster.create_token(Rights::APPEND, "/queues");
        story(cluster, client, [create().await, create().await]).await;
    });
}

async fn log_in(cluster: &Cluster, nth: usize, token: TokenKey) -> Gateway {
    Gateway(
        KafkaConnection::open_as(&cluster.clients[nth].machine, &cluster.files()[0], Some(token))
            .await
            .unwrap(),
    )
}

#[test]
fn a_batch_that_a_gateway_holds_under_the_old_token_is_not_stored_again() {
    for (width, elects) in [(1, false), (2, false), (1, true)] {
        tell(async move |cluster, client, [old, new]| {
            client.set_width_limits(PATH, Some(WidthLimits { min: width, max: width })).await.unwrap();
            let mut one = log_in(cluster, 0, old).await;
            let mut other = log_in(cluster, 1, new).await;
            assert_eq!(one.produce(batch("a")).await, at(0));
            cluster.clients[0].machine.pause();
            one.send(batch("b")).await;
            if elects {
                let leader = cluster.leader();
                leader.stop(Stop::Crash);
                sleep(3 * SECOND).await;
                leader.restart();
            }
            assert_eq!(other.produce(batch("b")).await, at(1));
            assert_eq!(other.produce(batch("c")).await, at(2));
            cluster.clients[0].machine.resume();
            assert_eq!(one.answer().await, at(1));
            expect_stored(&client, "abc").await;
        });
    }
}

#[test]
fn a_producer_goes_back_and_forth_between_two_tokens() {
    tell(async |cluster, client, [old, new]| {
        let mut gateways = [log_in(cluster, 0, old).await, log_in(cluster, 1, new).await];
        for (nth, text) in ["a", "b", "c", "d", "e"].into_iter().enumerate() {
            assert_eq!(gateways[nth % 2].produce(batch(text)).await, at(nth as u64));
        }
        for gateway in &mut gateways {
            gateway.send(batch("f")).await;
        }
        for gateway in &mut gateways {
            assert_eq!(gateway.answer().await, at(5));
        }
        expect_stored(&client, "abcdef").await;
    });
}

/// As a client would, it sends the batch again if it is told to.
async fn insist(gateway: &mut Gateway, batch: Bytes) -> Produced {
    match gateway.produce(batch.clone()).await {
        Err(RequestTimedOut) => gateway.produce(batch).await,
        produced => produced,
    }
}

fn foreign_batch(epoch: i16, sequence: i32) -> Bytes {
    letters(KafkaClaim { id: 7, epoch, sequence }, "X")
}

#[test]
fn a_batch_is_stored_though_another_token_has_used_its_sequence_number() {
    tell(async |cluster, client, [own, foreign]| {
        let mut producer = log_in(cluster, 0, own).await;
        let mut rival = log_in(cluster, 1, foreign).await;
        assert_eq!(producer.produce(batch("a")).await, at(0));
        for sequence in 1..20 {
            rival.produce(foreign_batch(0, sequence)).await.unwrap();
        }
        assert_eq!(insist(&mut producer, batch("b")).await, at(20));
        for sequence in 20..30 {
            rival.produce(foreign_batch(0, sequence)).await.unwrap();
        }
        // Once the chunks are folded, only the rival's last five batches are known.
        sleep(150 * SECOND).await;
        assert_eq!(insist(&mut producer, batch("c")).await, at(31));
        assert_eq!(read(&client).await.0.replace('X', ""), "abc");
    });
}

#[test]
fn another_tokens_batches_stop_no_producer_as_it_begins_or_changes_its_token() {
    for epoch in [0, 9] {
        tell(async move |cluster, client, [old, new]| {
            let mut rival = log_in(cluster, 1, cluster.create_token(Rights::APPEND, "/queues").await).await;
            for (nth, (token, text)) in (0..).zip([(old, "a"), (old, "b"), (new, "c"), (old, "d")]) {
                insist(&mut rival, foreign_batch(epoch, nth)).await.unwrap();
                let produced = insist(&mut log_in(cluster, 0, token).await, batch(text)).await;
                assert_eq!(produced, at(2 * nth as u64 + 1));
            }
            expect_stored(&client, "XaXbXcXd").await;
        });
    }
}

#[test]
fn a_batch_that_a_gateway_holds_until_its_copy_under_the_new_token_is_forgotten_is_not_stored_again() {
    tell(async |cluster, client, [old, new]| {
        let mut one = log_in(cluster, 0, old).await;
        let mut other = log_in(cluster, 1, new).await;
        assert_eq!(one.produce(batch("a")).await, at(0));
        other.produce_each("abcdefghijklm").await;
        sleep(150 * SECOND).await;
        for text in ["b", "c"] {
            one.produce(batch(text)).await.unwrap_err();
        }
        expect_stored(&client, "abcdefghijklm").await;
    });
}

#[test]
fn another_tokens_batch_lets_none_overtake_one_that_is_in_doubt() {
    tell(async |cluster, client, [own, foreign]| {
        let mut producer = log_in(cluster, 0, own).await;
        assert_eq!(producer.produce(batch("a")).await, at(0));
        log_in(cluster, 1, foreign).await.produce(foreign_batch(0, 1)).await.unwrap();
        for answers in [[Err(RequestTimedOut); 2], [at(2), at(3)]] {
            producer.send(batch("b")).await;
            producer.send(batch("c")).await;
            assert_eq!([producer.answer().await, producer.answer().await], answers);
        }
        expect_stored(&client, "aXbc").await;
    });
}

#[test]
fn a_retry_with_a_new_token_and_new_times_is_recognised_if_the_token_can_read_and_is_otherwise_refused() {
    tell(async |cluster, client, [old, new]| {
        log_in(cluster, 0, old).await.produce_each("ab").await;
        let reading = cluster.create_token(Rights::APPEND | Rights::READ, "/queues").await;
        for (token, answer) in [(new, Err(OutOfOrderSequenceNumber)), (reading, at(1))] {
            assert_eq!(log_in(cluster, 1, token).await.produce(with_later_time("b")).await, answer);
        }
        assert_eq!(log_in(cluster, 0, reading).await.produce(with_later_time("a")).await, at(0));
        expect_stored(&client, "ab").await;
    });
}

#[test]
#[should_panic(expected = "the batch is stored twice")] // Known bug H761
fn a_first_batch_that_is_retried_with_new_times_under_a_new_token_that_cannot_read_is_stored_once() {
    tell(async |cluster, client, [old, new]| {
        log_in(cluster, 0, old).await.produce_each("a").await;
        _ = insist(&mut log_in(cluster, 1, new).await, with_later_time("a")).await;
        assert_eq!(read(&client).await.0, "a", "the batch is stored twice");
    });
}

/// A seal lacks the first token's "b" while the other token stores `second`. A late disk then brings it back, and the file is read.
async fn read_after_a_late_disk(
    cluster: &Rc<Cluster>,
    client: &Client,
    [old, new]: [TokenKey; 2],
    second: Bytes,
) -> String {
    let mut one = log_in(cluster, 0, old).await;
    let mut other = log_in(cluster, 1, new).await;
    assert_eq!(one.produce(batch("a")).await, at(0));
    let [primary, secondaries @ ..] = replicas(cluster);
    secondaries.iter().for_each(|it| cluster.world.network().cut(&primary.machine, &it.machine));
    one.send(batch("b")).await;
    sleep(SECOND / 20).await;
    [&cluster.clients[0], &primary].iter().for_each(|it| it.stop(Stop::PowerCut));
    cluster.take_for_dead(&primary);
    while_down(&secondaries, || cluster.world.network().heal());
    sleep(30 * SECOND).await;
    insist(&mut other, second).await.unwrap();
    primary.restart();
    sleep(90 * SECOND).await;
    read(client).await.0
}

#[test]
#[should_panic(expected = "the batch is read twice")] // Known bug W760
fn a_batch_that_a_late_disk_brings_back_is_read_once_though_its_retry_had_another_token() {
    tell(async |cluster, client, tokens| {
        let text = read_after_a_late_disk(cluster, &client, tokens, batch("b")).await;
        assert_ne!(text, "abb", "the batch is read twice");
        assert_eq!(text, "ab");
    });
}

#[test]
fn a_batch_that_a_late_disk_brings_back_hides_no_other_tokens_batch_of_the_same_number() {
    tell(async |cluster, client, tokens| {
        assert_eq!(read_after_a_late_disk(cluster, &client, tokens, foreign_batch(0, 1)).await, "abX");
    });
}

#[test]
fn a_batch_under_a_revoked_token_gets_an_error_that_clients_retry() {
    tell(async |cluster, client, [old, new]| {
        let mut gateway = log_in(cluster, 0, old).await;
        client.change(&RevokeToken { id: old.id }).await.unwrap();
        assert_eq!(gateway.produce(batch("a")).await, Err(NotLeaderOrFollower));
        assert!(gateway.0.receive_produced().await.is_err(), "the connection is closed");
        assert_eq!(log_in(cluster, 0, new).await.produce(batch("a")).await, at(0));
    });
}

#[test]
fn a_topic_that_is_moved_beyond_a_tokens_path_gives_errors_that_clients_retry() {
    tell(async |cluster, client, [appending, _]| {
        let reading = cluster.create_token(Rights::READ, "/queues").await;
        let mut consumer = log_in(cluster, 0, reading).await;
        write_each(&client, PATH, "a").await;
        let rotate = async |to| {
            client.rename(PATH, to, false).await.unwrap();
            write_each(&client, PATH, "x").await;
        };
        let mut commit = async |offset| {
            let partitions = vec![OffsetCommitRequestPartition::default().with_committed_offset(offset)];
            let topics =
                vec![OffsetCommitRequestTopic::default().with_name(topic("0")).with_partitions(partitions)];
            let request = OffsetCommitRequest::default().with_group_id(group()).with_topics(topics);
            outcome(consumer.0.call(&request).await.unwrap().topics[0].partitions[0].error_code)
        };
        assert_eq!(commit(0).await, Ok(()));
        let first_refusal = async {
            for nth in 1..1000 {
                commit(nth % 2).await?;
            }
            Ok(())
        };
        assert_eq!(join(first_refusal, rotate("/first")).await.0, Err(CoordinatorLoadInProgress));
        assert_eq!(commit(1).await, Ok(()));

        let end = RecordNumber(consumer.high_watermark(0).await.unwrap().cast_unsigned());
        let error = join(consumer.0.fetch(end, end + 1), rotate("/second")).await.0.unwrap_err().to_string();
        assert!(error.ends_with(&NotLeaderOrFollower.to_string()), "{error}");

        assert_eq!(consumer.produce(batch("a")).await, Err(TopicAuthorizationFailed));
        assert_eq!(
            log_in(cluster, 0, appending).await.high_watermark(0).await,
            Err(TopicAuthorizationFailed)
        );
    });
}
