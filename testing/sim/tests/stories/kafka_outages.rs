//! Kafka's clients when a connection, a gateway or the leader is lost. Each letter is a record.

use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{ListOffsetsRequest, MetadataRequest, MetadataResponse, TopicName};
use runtime::sleep;
use tallyfs_sim::{KafkaClaim, Stop};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{deletion_below, topic, write_each};
use crate::kafka_produce::{Gateway, at, batch, letters, tell};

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

#[test]
fn a_batch_that_waited_at_a_paused_gateway_is_not_stored_after_its_retry_and_a_later_one() {
    tell(async |cluster, _, [mut gateway, mut other]| {
        assert_eq!(gateway.produce(letters(KafkaClaim::NONE, "a")).await, at(0));
        cluster.clients[0].machine.pause();
        gateway.send(letters(KafkaClaim::NONE, "b")).await;
        sleep(5 * SECOND).await;
        assert_eq!(other.produce(letters(KafkaClaim::NONE, "b")).await, at(1));
        assert_eq!(other.produce(letters(KafkaClaim::NONE, "c")).await, at(2));
        cluster.clients[0].machine.resume();
        assert!(gateway.0.receive_produced().await.is_err(), "the first try is answered");
        sleep(5 * SECOND).await;
        assert_eq!(Gateway::open(cluster, 0).await.produce(letters(KafkaClaim::NONE, "d")).await, at(3));
        assert_eq!(other.consume(0, 4).await.unwrap(), "abcd");
    });
}

#[test]
fn a_batch_that_was_stuck_behind_a_cut_is_not_stored_after_its_retry_and_a_later_one() {
    tell(async |cluster, _, [mut gateway, mut other]| {
        assert_eq!(gateway.produce(letters(KafkaClaim::NONE, "a")).await, at(0));
        for node in cluster.servers.iter().chain(&cluster.coordinators) {
            cluster.world.network().cut(&cluster.clients[0].machine, &node.machine);
        }
        let request = gateway.0.produce_request(letters(KafkaClaim::NONE, "b")).with_timeout_ms(7000);
        gateway.0.send(&request).await.unwrap();
        assert_eq!(gateway.answer().await, Err(RequestTimedOut));
        assert_eq!(other.produce(letters(KafkaClaim::NONE, "b")).await, at(1));
        assert_eq!(other.produce(letters(KafkaClaim::NONE, "c")).await, at(2));
        cluster.world.network().heal();
        sleep(5 * SECOND).await;
        assert_eq!(other.produce(letters(KafkaClaim::NONE, "d")).await, at(3));
        assert_eq!(other.consume(0, 4).await.unwrap(), "abcd");
    });
}

#[test]
fn a_deletion_that_waited_at_a_paused_gateway_takes_no_record_that_followed_its_retry() {
    tell(async |cluster, _, [mut gateway, mut other]| {
        gateway.produce_each("a").await;
        cluster.clients[0].machine.pause();
        gateway.0.send(&deletion_below(-1)).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(other.delete_below(-1).await, Ok(0));
        other.produce_each("bcdefghijklmnopqrstuvwxyz").await;
        sleep(5 * SECOND).await;
        cluster.clients[0].machine.resume();
        sleep(20 * SECOND).await;
        assert_eq!(other.watermarks().await, [0, 26]);
    });
}

#[test]
fn a_busy_producer_that_is_not_idempotent_keeps_its_connection_through_a_time_with_no_leader() {
    tell(async |cluster, _, [mut gateway, _]| {
        for nth in 0..20 {
            assert_eq!(gateway.produce(letters(KafkaClaim::NONE, "a")).await, at(nth));
            match nth {
                1 => cluster.coordinators.iter().for_each(|it| it.machine.pause()),
                9 => cluster.coordinators.iter().for_each(|it| it.machine.resume()),
                _ => sleep(SECOND).await,
            }
        }
    });
}

#[test]
fn a_batch_is_answered_before_its_client_gives_up_on_the_connection() {
    for is_known in [true, false] {
        tell(async move |cluster, _, [mut gateway, _]| {
            if is_known {
                gateway.produce_each("a").await;
            }
            cluster.clients[1].stop(Stop::Crash);
            sleep(5 * SECOND).await;
            cluster.servers.iter().chain(&cluster.coordinators).for_each(|it| it.machine.pause());
            let answer = runtime::timeout(29 * SECOND, gateway.produce(batch("b"))).await;
            cluster.servers.iter().chain(&cluster.coordinators).for_each(|it| it.machine.resume());
            assert_eq!(answer.ok(), Some(Err(if is_known { RequestTimedOut } else { NotLeaderOrFollower })));
        });
    }
}

#[test]
fn a_request_waits_for_a_paused_leader_once_however_many_topics_it_names() {
    tell(async |cluster, client, [Gateway(mut gateway), _]| {
        let mut request = gateway.produce_request(letters(KafkaClaim::NONE, "a"));
        let template = request.topic_data.remove(0);
        for nth in 0..12 {
            write_each(&client, &format!("/queues/t{nth}"), "").await;
            request.topic_data.push(template.clone().with_name(TopicName(format!("t{nth}").into())));
        }
        gateway.call(&request).await.unwrap();
        sleep(2 * SECOND).await;
        cluster.coordinators.iter().for_each(|it| it.machine.pause());
        let response = runtime::timeout(SECOND / 4, gateway.call(&request)).await.unwrap().unwrap();
        cluster.coordinators.iter().for_each(|it| it.machine.resume());
        assert!(response.responses.iter().all(|it| it.partition_responses[0].error_code == 0));
    });
}
