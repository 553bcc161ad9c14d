//! Kafka's clients on a secured cluster, whose tokens change or don't reach a moved file (K1). Each letter is a record.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use client::Client;
use futures::future::join;
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::{JoinGroupRequest, OffsetCommitRequest, SyncGroupRequest};
use protocol::messages::tokens::RevokeToken;
use protocol::{RecordNumber, Rights, TokenKey};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, KafkaConnection, Produced, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, read, while_down};
use crate::kafka_calls::{outcome, topic, write_each};
use crate::kafka_groups::group;
use crate::kafka_produce::{Gateway, at, batch, expect_stored, letters, replicas, restamped, tell_as};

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

/// The same, but the tokens were made before the cluster was finalized, so they may have ids from no block.
fn tell_with_old_tokens(story: impl AsyncFnOnce(&Rc<Cluster>, Client, [TokenKey; 2]) + Send + 'static) {
    let mut settings = Settings { clients: 2, secured: true, ..Settings::plain(CHUNK_BYTES) };
    settings.cluster.level = protocol::level::Level(2).into();
    tell_as(Story::on(settings).damaging_disks().trusting_restarts(), async |cluster, client, _| {
        let create = || cluster.create_token(Rights::APPEND, "/queues");
        let tokens = [create().await, create().await];
        cluster.finalize().await.unwrap();
        sleep(5 * SECOND).await;
        story(cluster, client, tokens).await;
    });
}

async fn log_in(cluster: &Cluster, nth: usize, token: TokenKey) -> Gateway {
    Gateway(
        KafkaConnection::open_as(&cluster.clients[nth].machine, &cluster.files()[0], Some(token))
            .await
            .unwrap(),
    )
}

/// A producer whose id is from its token's block, and whose records are the alphabet.
#[derive(Clone, Copy)]
struct Producer(i64);

impl Producer {
    async fn begin(gateway: &mut Gateway) -> Self {
        Self(gateway.0.new_producer_id().await.unwrap().unwrap())
    }

    fn batch(self, text: &str) -> Bytes {
        letters(KafkaClaim { id: self.0, epoch: 0, sequence: (text.as_bytes()[0] - b'a').into() }, text)
    }
}

/// As a client would, it sends the batch again if it is told to.
async fn insist(gateway: &mut Gateway, batch: Bytes) -> Produced {
    match gateway.produce(batch.clone()).await {
        Err(RequestTimedOut) => gateway.produce(batch).await,
        produced => produced,
    }
}

fn foreign_batch(id: i64, epoch: i16, sequence: i32) -> Bytes {
    letters(KafkaClaim { id, epoch, sequence }, "X")
}

#[test]
fn a_producers_id_is_refused_under_another_token_through_elections_and_after_its_own_is_revoked() {
    tell(async |cluster, client, [own, foreign]| {
        let mut gateway = log_in(cluster, 0, own).await;
        let producer = Producer::begin(&mut gateway).await;
        let mut rival = log_in(cluster, 1, foreign).await;
        for (nth, text) in (0..).zip(["a", "b", "c"]) {
            for (epoch, sequence) in [(0, nth), (9, 0)] {
                let produced = rival.produce(foreign_batch(producer.0, epoch, sequence)).await;
                assert_eq!(produced, Err(ClusterAuthorizationFailed));
            }
            assert_eq!(gateway.produce(producer.batch(text)).await, at(nth as u64));
            cluster.coordinators.iter().for_each(|it| it.stop(Stop::PowerCut));
            cluster.coordinators.iter().for_each(|it| it.restart());
            sleep(5 * SECOND).await;
        }
        client.change(&RevokeToken { id: own.id }).await.unwrap();
        assert_eq!(rival.produce(producer.batch("c")).await, Err(ClusterAuthorizationFailed));
        expect_stored(&client, "abc").await;
    });
}

#[test]
fn no_producer_id_is_given_twice_by_two_gateways_or_by_two_leaders() {
    tell(async |cluster, _, [first, second]| {
        let mut ids = BTreeSet::new();
        for _ in 0..3 {
            for (nth, token) in [(0, first), (1, first), (0, second)] {
                let id = Producer::begin(&mut log_in(cluster, nth, token).await).await.0.cast_unsigned();
                assert!(ids.insert(id));
                assert_eq!(cluster.leaders_catalog().owner_of_producer_id(id), Some(token.id));
            }
            let leader = cluster.leader();
            leader.stop(Stop::Crash);
            sleep(3 * SECOND).await;
            leader.restart();
        }
        let blocks = BTreeSet::from_iter(ids.iter().map(|id| id >> 20));
        assert_eq!(blocks.len(), 6, "a token takes one block under each leader");
    });
}

#[test]
fn an_id_from_no_block_stays_with_its_first_token_and_no_other_stops_it_or_stores_its_retry() {
    tell_with_old_tokens(async move |cluster, client, [own, foreign]| {
        let mut producer = log_in(cluster, 0, own).await;
        let mut rival = log_in(cluster, 1, foreign).await;
        for (nth, text) in (0..).zip(["a", "b", "c"]) {
            assert_eq!(producer.produce(batch(text)).await, at(nth as u64));
            let others = [foreign_batch(7, 0, nth + 1), foreign_batch(7, 9, 0)];
            for batch in [batch(text), restamped(&batch(text))].into_iter().chain(others) {
                assert_eq!(rival.produce(batch).await, Err(ClusterAuthorizationFailed));
            }
            sleep(150 * SECOND).await;
        }
        client.change(&RevokeToken { id: own.id }).await.unwrap();
        assert_eq!(rival.produce(batch("c")).await, Err(ClusterAuthorizationFailed));
        expect_stored(&client, "abc").await;
    });
}

#[test]
fn a_producer_whose_id_from_no_block_another_token_used_first_is_refused_until_it_takes_a_new_id() {
    for (first, stored) in [(foreign_batch(7, 0, 0), "Xz"), (batch("a"), "az")] {
        tell_with_old_tokens(async move |cluster, client, [own, foreign]| {
            let mut producer = log_in(cluster, 0, own).await;
            let mut rival = log_in(cluster, 1, foreign).await;
            assert_eq!(rival.produce(first).await, at(0));
            for _ in 0..2 {
                for batch in [batch("a"), restamped(&batch("a")), batch("b")] {
                    assert_eq!(producer.produce(batch).await, Err(ClusterAuthorizationFailed));
                }
                sleep(150 * SECOND).await;
            }
            let Producer(id) = Producer::begin(&mut producer).await;
            assert_eq!(rival.produce(foreign_batch(id, 0, 0)).await, Err(ClusterAuthorizationFailed));
            let renewed = letters(KafkaClaim { id, epoch: 0, sequence: 0 }, "z");
            for _ in 0..2 {
                assert_eq!(producer.produce(renewed.clone()).await, at(1));
            }
            expect_stored(&client, stored).await;
        });
    }
}

#[test]
fn a_first_batch_from_no_block_that_is_on_its_way_is_not_stored_under_two_tokens() {
    for delay_ms in (0..1200).step_by(100) {
        tell_with_old_tokens(async move |cluster, client, [old, new]| {
            write_each(&client, PATH, "x").await;
            let mut before = log_in(cluster, 0, old).await;
            let mut after = log_in(cluster, 1, new).await;
            cluster.world.network().set_delay(&cluster.clients[0].machine, SECOND / 20);
            before.send(batch("a")).await;
            sleep(delay_ms * SECOND / 1000).await;
            let produced = [after.produce(batch("a")).await, before.0.receive_produced().await.unwrap()];
            assert!(produced.contains(&Err(ClusterAuthorizationFailed)), "{delay_ms} ms: {produced:?}");
            let stored = if produced.contains(&at(1)) { "xa" } else { "x" };
            assert_eq!(read(&client).await.0, stored, "{delay_ms} ms");
        });
    }
}

#[test]
fn an_id_from_no_block_is_refused_under_a_token_that_is_younger_than_it() {
    // The first names an early entry of the log, and the second none.
    for id in [7, 0x5eed_5eed_5eed_5eed] {
        tell_with_old_tokens(async move |cluster, client, [old, _]| {
            let first = Producer(id).batch("a");
            assert_eq!(log_in(cluster, 0, old).await.produce(first.clone()).await, at(0));
            let new = cluster.create_token(Rights::APPEND, "/queues").await;
            let produced = insist(&mut log_in(cluster, 1, new).await, first).await;
            assert_eq!(read(&client).await.0, "a", "the batch is stored twice");
            assert_eq!(produced, Err(ClusterAuthorizationFailed));
        });
    }
}

#[test]
fn a_first_batch_that_is_retried_with_new_times_under_a_new_token_that_cannot_read_is_stored_once() {
    tell(async |cluster, client, [old, new]| {
        let mut gateway = log_in(cluster, 0, old).await;
        let first = Producer::begin(&mut gateway).await.batch("a");
        assert_eq!(gateway.produce(first.clone()).await, at(0));
        let produced = insist(&mut log_in(cluster, 1, new).await, restamped(&first)).await;
        assert_eq!(read(&client).await.0, "a", "the batch is stored twice");
        assert_eq!(produced, Err(ClusterAuthorizationFailed));
    });
}

/// A seal lacks "b" while the other token retries it. A late disk then returns with it, and the file is read.
async fn read_after_a_late_disk(
    cluster: &Rc<Cluster>,
    client: &Client,
    [old, new]: [TokenKey; 2],
) -> (Produced, String) {
    let mut one = log_in(cluster, 0, old).await;
    let mut other = log_in(cluster, 1, new).await;
    let producer = Producer::begin(&mut one).await;
    assert_eq!(one.produce(producer.batch("a")).await, at(0));
    let [primary, secondaries @ ..] = replicas(cluster);
    secondaries.iter().for_each(|it| cluster.world.network().cut(&primary.machine, &it.machine));
    one.send(producer.batch("b")).await;
    sleep(SECOND / 20).await;
    [&cluster.clients[0], &primary].iter().for_each(|it| it.stop(Stop::PowerCut));
    cluster.take_for_dead(&primary);
    while_down(&secondaries, || cluster.world.network().heal());
    sleep(30 * SECOND).await;
    let produced = insist(&mut other, producer.batch("b")).await;
    primary.restart();
    sleep(90 * SECOND).await;
    (produced, read(client).await.0)
}

#[test]
fn a_batch_that_a_late_disk_has_is_not_read_twice_though_its_retry_had_another_token() {
    tell(async |cluster, client, tokens| {
        let (produced, text) = read_after_a_late_disk(cluster, &client, tokens).await;
        assert!(["a", "ab"].contains(&&*text), "the batch is read twice: {text}");
        assert_eq!(produced, Err(ClusterAuthorizationFailed));
    });
}

#[test]
fn a_producer_goes_on_through_one_gateway_or_another_while_its_token_is_renewed_and_retired() {
    tell(async |cluster, client, [old, _]| {
        let mut before = log_in(cluster, 0, old).await;
        let producer = Producer::begin(&mut before).await;
        assert_eq!(before.produce(producer.batch("a")).await, at(0));
        let new = cluster.renew_token(old.id, 1, None).await.unwrap();
        let mut after = [log_in(cluster, 0, new).await, log_in(cluster, 1, new).await];
        assert_eq!(after[1].produce(producer.batch("a")).await, at(0));
        assert_eq!(after[0].produce(producer.batch("b")).await, at(1));
        assert_eq!(before.produce(producer.batch("c")).await, at(2));
        cluster.retire_secrets(old.id, 1).await.unwrap();
        let closed = runtime::timeout(2 * SECOND, before.0.receive_produced()).await;
        assert!(matches!(closed, Ok(Err(_))), "the old secret's connection is closed");
        sleep(2 * SECOND).await;
        for (number, text) in [(2, "c"), (3, "d")] {
            for gateway in &mut after {
                assert_eq!(gateway.produce(producer.batch(text)).await, at(number));
            }
        }
        expect_stored(&client, "abcd").await;
    });
}

#[test]
fn a_group_that_began_under_a_retired_secret_rebalances_with_no_error() {
    tell(async |cluster, _, _| {
        let old = cluster.create_token(Rights::READ, "/queues").await;
        let protocols = vec![JoinGroupRequestProtocol::default().with_name("any".into())];
        let mut join = JoinGroupRequest::default().with_group_id(group()).with_protocol_type("any".into());
        join = join.with_session_timeout_ms(60_000).with_rebalance_timeout_ms(3000).with_protocols(protocols);
        let mut nth = 0;
        while join.member_id.is_empty() {
            nth = 1 - nth;
            join.member_id = log_in(cluster, nth, old).await.0.call(&join).await.unwrap().member_id;
        }
        let rebalance = async |token, generation| {
            let Gateway(mut member) = log_in(cluster, nth, token).await;
            let joined = member.call(&join).await.unwrap();
            assert_eq!((outcome(joined.error_code), joined.generation_id), (Ok(()), generation));
            let sync = SyncGroupRequest::default().with_group_id(group()).with_member_id(joined.member_id);
            assert_eq!(
                outcome(member.call(&sync.with_generation_id(generation)).await.unwrap().error_code),
                Ok(())
            );
        };
        rebalance(old, 1).await;
        let new = cluster.renew_token(old.id, 1, None).await.unwrap();
        cluster.retire_secrets(old.id, 1).await.unwrap();
        rebalance(new, 2).await;
    });
}

#[test]
fn a_batch_under_a_revoked_token_gets_an_error_that_clients_retry() {
    tell_with_old_tokens(async |cluster, client, [old, new]| {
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
            client.ending_topics().rename(PATH, to, false).await.unwrap();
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

        let end = RecordNumber(consumer.high_watermark(1).await.unwrap().cast_unsigned());
        let error = join(consumer.0.fetch(end, end + 1), rotate("/second")).await.0.unwrap_err().to_string();
        assert!(error.ends_with(&NotLeaderOrFollower.to_string()), "{error}");

        assert_eq!(consumer.produce(batch("a")).await, Err(TopicAuthorizationFailed));
        assert_eq!(
            log_in(cluster, 0, appending).await.high_watermark(0).await,
            Err(TopicAuthorizationFailed)
        );
    });
}
