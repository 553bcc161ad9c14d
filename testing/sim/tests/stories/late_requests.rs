//! Requests that a gateway relays, and that their senders give up on (S25). Each letter is a record.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{Absences, Client, NewRecord, RelayedRequest};
use kafka_protocol::ResponseError::*;
use kafka_protocol::messages::DeleteTopicsRequest;
use protocol::level::Level;
use protocol::messages::fences::SenderId;
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, Node, Settings, Stop, Story};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{deletion_below, outcome, topic, write_each};
use crate::kafka_produce::{Gateway, at, batch, letters, tell, tell_at};

const LEVELS: [Level; 2] = [Level(3), Level::NEWEST];

fn plain(text: &str) -> Bytes {
    letters(KafkaClaim::NONE, text)
}

/// Holds back what the first gateway sends to these nodes.
fn cut_from(cluster: &Cluster, nodes: &[Rc<Node>]) {
    nodes.iter().for_each(|node| cluster.world.network().cut(&cluster.clients[0].machine, &node.machine));
}

async fn go_on_through(gateway: &mut Gateway, text: &str) {
    for letter in text.chars() {
        gateway.produce(plain(&letter.to_string())).await.unwrap();
    }
}

async fn expect_in_the_end(client: &Client, wanted: &str) {
    sleep(10 * SECOND).await;
    let (mut reader, mut found) = (client.reader(PATH, Default::default()).await.unwrap(), String::new());
    while let Some(record) = reader.next().await.unwrap() {
        found.push(record.data[0].into());
    }
    assert_eq!(found, wanted);
}

fn deletion_of(name: &'static str) -> DeleteTopicsRequest {
    DeleteTopicsRequest::default().with_topic_names(vec![topic(name)])
}

#[test]
fn a_late_deletion_spares_the_topic_that_was_made_after_its_retry() {
    for (level, is_paused) in LEVELS.into_iter().flat_map(|level| [(level, true), (level, false)]) {
        tell_at(level, async move |cluster, client, [mut gateway, mut other]| {
            write_each(&client, "/queues/t", "a").await;
            if is_paused {
                cluster.clients[0].machine.pause()
            } else {
                cut_from(cluster, &cluster.coordinators)
            }
            gateway.0.send(&deletion_of("t")).await.unwrap();
            sleep(4 * SECOND).await;
            assert_eq!(other.delete("t").await, Ok(()));
            write_each(&client, "/queues/t", "b").await;
            cluster.world.network().heal();
            cluster.clients[0].machine.resume();
            sleep(20 * SECOND).await;
            assert!(client.look_up("/queues/t").await.unwrap().is_some(), "the new topic is gone");
        });
    }
}

#[test]
fn a_deletion_of_records_that_waited_for_the_high_watermark_takes_none_that_followed_its_retry() {
    for level in LEVELS {
        tell_at(level, async |cluster, _, [mut gateway, mut other]| {
            other.produce_each("a").await;
            cut_from(cluster, &cluster.servers);
            gateway.0.send(&deletion_below(-1)).await.unwrap();
            sleep(3 * SECOND).await;
            assert_eq!(other.delete_below(-1).await, Ok(0));
            other.produce_each("bcdefghijklmnopqrstuvwxyz").await;
            cluster.world.network().heal();
            sleep(20 * SECOND).await;
            assert_eq!(other.watermarks().await, [0, 26]);
        });
    }
}

#[test]
fn a_change_that_is_stuck_on_its_way_to_the_leader_is_not_made_after_its_answer() {
    tell(async |cluster, client, _| {
        let mut failures = 0;
        for step in 0..60 {
            write_each(&client, "/queues/t", "").await;
            let Gateway(mut gateway) = Gateway::open(cluster, 0).await;
            gateway.send(&deletion_of("t")).await.unwrap();
            sleep(Duration::from_micros(250) * step).await;
            cut_from(cluster, &cluster.coordinators);
            let response = gateway.receive::<DeleteTopicsRequest>().await.unwrap();
            failures += u32::from(outcome(response.responses[0].error_code).is_err());
            let found = client.look_up("/queues/t").await.unwrap();
            cluster.world.network().heal();
            sleep(6 * SECOND).await;
            assert_eq!(client.look_up("/queues/t").await.unwrap(), found, "at step {step}");
        }
        assert!((1..60).contains(&failures), "the cuts must span the request, and {failures} failed it");
    });
}

#[test]
fn a_long_row_of_changes_is_not_cut_short() {
    tell(async |cluster, _, [mut gateway, _]| {
        cluster.world.network().set_delay(&cluster.clients[0].machine, SECOND / 10);
        let began = runtime::now();
        let names = Vec::from_iter((0..30).map(|nth| &*format!("t{nth}").leak()));
        for name in &names {
            assert_eq!(gateway.create(name, 1, ["segment.ms", "1"]).await, Ok(()));
        }
        for name in &names {
            gateway.0.send(&deletion_of(name)).await.unwrap();
        }
        for _ in &names {
            assert_eq!(gateway.0.receive::<DeleteTopicsRequest>().await.unwrap().responses[0].error_code, 0);
        }
        assert!(began.elapsed() > 10 * SECOND);
    });
}

#[test]
fn a_batch_that_its_sender_gave_up_on_early_is_not_stored_after_a_later_one() {
    for is_killed in [false, true] {
        tell(async move |cluster, client, [mut gateway, mut other]| {
            assert_eq!(gateway.produce(plain("a")).await, at(0));
            cut_from(cluster, &cluster.servers);
            // So its gateway can't have the lease moved, which the next story is about.
            cut_from(cluster, &cluster.coordinators);
            gateway.send(plain("b")).await;
            sleep(SECOND / 10).await;
            if is_killed {
                cluster.clients[0].stop(Stop::Crash);
            } else {
                sleep(SECOND).await;
            }
            go_on_through(&mut other, "bc").await;
            let (network, machine) = (cluster.world.network(), &cluster.clients[0].machine);
            cluster
                .servers
                .iter()
                .for_each(|it| network.heal_link_with_back_off(machine, &it.machine, SECOND / 100));
            sleep(SECOND / 2).await;
            network.heal();
            expect_in_the_end(&client, "abc").await;
        });
    }
}

#[test]
#[should_panic(expected = "\"abcb\"")] // Known bug W1503
fn a_batch_that_its_sender_gave_up_on_is_not_stored_in_a_lease_that_moved_for_its_gateway() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        assert_eq!(gateway.produce(plain("a")).await, at(0));
        cut_from(cluster, &cluster.servers);
        gateway.send(plain("b")).await;
        sleep(SECOND / 10).await;
        go_on_through(&mut other, "bc").await;
        sleep(3 * SECOND).await;
        cluster.world.network().heal();
        expect_in_the_end(&client, "abc").await;
    });
}

#[test]
fn a_batch_that_a_killed_gateway_left_on_a_slow_link_is_not_stored_after_a_later_one() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        assert_eq!(gateway.produce(plain("a")).await, at(0));
        cluster.world.network().set_delay(&cluster.clients[0].machine, 8 * SECOND);
        gateway.send(plain("b")).await;
        sleep(SECOND / 10).await;
        cluster.clients[0].stop(Stop::Crash);
        go_on_through(&mut other, "bc").await;
        expect_in_the_end(&client, "abc").await;
    });
}

/// Its first try and its new batch are the same bytes on a connection that has just been as quiet.
#[test]
#[should_panic(expected = "\"abcb\"")] // Known bug W1304
fn a_batch_that_was_held_up_before_it_reached_its_gateway_is_not_stored_after_a_later_one() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        assert_eq!(gateway.produce(plain("a")).await, at(0));
        cluster.world.network().cut(&cluster.operator, &cluster.clients[0].machine);
        gateway.send(plain("b")).await;
        sleep(5 * SECOND).await;
        go_on_through(&mut other, "bc").await;
        cluster.world.network().heal();
        expect_in_the_end(&client, "abc").await;
    });
}

#[test]
fn a_batch_that_is_stuck_in_a_paused_gateways_kernel_expires() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        assert_eq!(gateway.produce(batch("a")).await, at(0));
        cut_from(cluster, &cluster.servers);
        gateway.0.send(&gateway.0.produce_request(batch("b")).with_timeout_ms(7000)).await.unwrap();
        sleep(SECOND / 10).await;
        cluster.clients[0].machine.pause();
        sleep(7 * SECOND).await;
        // Its program has begun again, as another producer.
        go_on_through(&mut other, "bc").await;
        cluster.world.network().heal();
        expect_in_the_end(&client, "abc").await;
    });
}

#[test]
fn a_batch_that_awaits_no_answer_is_not_stored_after_a_later_one_when_its_gateway_resumes() {
    for level in LEVELS {
        tell_at(level, async |cluster, client, [mut gateway, mut other]| {
            assert_eq!(gateway.produce(plain("a")).await, at(0));
            cluster.clients[0].machine.pause();
            gateway.0.send(&gateway.0.produce_request(plain("b")).with_acks(0)).await.unwrap();
            sleep(5 * SECOND).await;
            go_on_through(&mut other, "c").await;
            cluster.clients[0].machine.resume();
            expect_in_the_end(&client, "ac").await;
        });
    }
}

#[test]
fn a_batch_that_was_read_before_a_pause_is_not_stored_in_a_lease_that_knows_nothing_of_its_successor() {
    for level in LEVELS {
        tell_at(level, async |cluster, client, [mut gateway, mut other]| {
            go_on_through(&mut other, "a").await;
            cut_from(cluster, &cluster.coordinators);
            gateway.send(plain("b")).await;
            sleep(SECOND / 10).await;
            cluster.clients[0].machine.pause();
            sleep(2 * SECOND).await;
            go_on_through(&mut other, "bc").await;
            crate::kafka_produce::replicas(cluster)[0].stop(Stop::Crash);
            sleep(5 * SECOND).await;
            write_each(&client, PATH, "d").await;
            cluster.world.network().heal();
            cluster.clients[0].machine.resume();
            assert!(matches!(gateway.answer().await, Err(RequestTimedOut | NotLeaderOrFollower)));
            expect_in_the_end(&client, "abcd").await;
        });
    }
}

#[test]
fn a_batch_ends_with_its_connection() {
    for level in LEVELS {
        tell_at(level, async |cluster, client, [mut gateway, mut other]| {
            gateway.produce_each("a").await;
            cut_from(cluster, &cluster.coordinators);
            gateway.send(plain("b")).await;
            sleep(SECOND / 5).await;
            drop(gateway);
            sleep(SECOND / 10).await;
            go_on_through(&mut other, "bc").await;
            for node in &cluster.coordinators {
                cluster.world.network().heal_link_with_back_off(
                    &cluster.clients[0].machine,
                    &node.machine,
                    SECOND / 100,
                );
            }
            expect_in_the_end(&client, "abc").await;
        });
    }
}

#[test]
fn batches_that_wait_for_a_new_connection_are_not_taken_for_overtaken() {
    tell(async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(plain("a")).await, at(0));
        let (network, machine) = (cluster.world.network(), &cluster.clients[0].machine);
        cluster.servers.iter().for_each(|server| network.cut(&server.machine, machine));
        gateway.send(plain("b")).await;
        sleep(SECOND / 10).await;
        cluster.servers.iter().for_each(|server| network.cut(machine, &server.machine));
        sleep(12 * SECOND).await;
        network.heal();
        assert_eq!(gateway.answer().await, at(1));
        expect_in_the_end(&client, "ab").await;
    });
}

#[test]
fn senders_that_look_alike_use_two_gateways_at_once_with_no_error() {
    tell(async |cluster, client, [mut near, mut far]| {
        cluster.world.network().set_delay(&cluster.clients[1].machine, SECOND / 50);
        let (near_text, far_text) = ("a".repeat(300), "a".repeat(20));
        futures::join!(go_on_through(&mut near, &near_text), go_on_through(&mut far, &far_text));
        expect_in_the_end(&client, &"a".repeat(320)).await;
    });
}

#[test]
fn a_long_batch_is_stored_though_a_sender_that_looks_alike_uses_another_gateway_meanwhile() {
    async fn relay(cluster: &Cluster, records: usize) {
        let config = client::Config {
            relays_appends: true,
            wire_bytes: 1,
            batch_bytes: 1,
            pack_bytes: 1000,
            ..Default::default()
        };
        let appender = Client::new(cluster.coordinator_addrs(), config).appender(PATH).await.unwrap();
        let (absences, now) = (Absences::watch(), runtime::now());
        let request = RelayedRequest::new(&absences, Some(SenderId(1)), now, now + 60 * SECOND);
        let (value, mut acks) = (vec![b'a'; 900], Vec::new());
        for _ in 0..records {
            let room = appender.reserve(NewRecord::of(&value)).await.unwrap();
            acks.push(appender.submit(room, NewRecord::of(&value), None, Some(&request)).unwrap());
        }
        futures::future::try_join_all(acks).await.expect("the batch is stored");
    }
    Story::on(Settings { clients: 1, ..Settings::plain(16 << 20) }).tell(async |cluster, client| {
        write_each(&client, PATH, "a").await;
        let (machine, held) = (&cluster.clients[0].machine, cluster.clone());
        cluster.world.network().set_delay(machine, SECOND / 5);
        let long = machine.spawn(async move { relay(&held, 200).await });
        sleep(4 * SECOND).await;
        relay(cluster, 1).await;
        let overtaken = runtime::now();
        long.await.unwrap();
        assert!(overtaken.elapsed() > SECOND, "the long batch must outlast the other");
        expect_in_the_end(&client, &"a".repeat(202)).await;
    });
}

#[test]
fn a_new_batch_that_awaits_no_answer_is_stored_after_an_outage_of_the_coordinators() {
    for level in LEVELS {
        tell_at(level, async |cluster, client, [mut gateway, _]| {
            cluster.coordinators.iter().for_each(|node| node.machine.pause());
            sleep(10 * SECOND).await;
            cluster.coordinators.iter().for_each(|node| node.machine.resume());
            sleep(8 * SECOND).await;
            gateway.0.send(&gateway.0.produce_request(plain("a")).with_acks(0)).await.unwrap();
            expect_in_the_end(&client, "a").await;
        });
    }
}

#[test]
fn a_batch_that_awaits_no_answer_is_stored_after_a_pause_that_sends_no_client_elsewhere() {
    for level in LEVELS {
        tell_at(level, async |cluster, client, [mut gateway, _]| {
            sleep(SECOND).await;
            cluster.clients[0].machine.pause();
            gateway.0.send(&gateway.0.produce_request(plain("a")).with_acks(0)).await.unwrap();
            sleep(SECOND * 3 / 2).await;
            cluster.clients[0].machine.resume();
            expect_in_the_end(&client, "a").await;
        });
    }
}

#[test]
#[should_panic(expected = "left: \"a\"")] // Known bug L1502
fn a_batch_that_awaits_no_answer_is_stored_after_a_long_pause_if_nothing_has_followed_it() {
    tell_at(Level(3), async |cluster, client, [mut gateway, _]| {
        assert_eq!(gateway.produce(plain("a")).await, at(0));
        cluster.clients[0].machine.pause();
        gateway.0.send(&gateway.0.produce_request(plain("b")).with_acks(0)).await.unwrap();
        sleep(4 * SECOND).await;
        cluster.clients[0].machine.resume();
        expect_in_the_end(&client, "ab").await;
    });
}
