//! An idempotent producer's retries after its topic's file has been moved (K2, K3). Each letter is a record.

use std::time::Duration;

use bytes::Bytes;
use client::Client;
use kafka_protocol::ResponseError::*;
use runtime::sleep;
use tallyfs_sim::{KafkaClaim, Produced, Stop};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, topic, write_each};
use crate::kafka_produce::{Gateway, at, batch, letters, replicas, tell, with_later_time};

/// Until then a gateway may answer from what it remembers of the old file.
const CACHE_EXPIRY: Duration = Duration::from_secs(2);

/// Sends a batch again for as long as a client would.
async fn deliver(gateway: &mut Gateway, batch: Bytes) -> Produced {
    for _ in 0..3 {
        match gateway.produce(batch.clone()).await {
            Err(error) if error.is_retriable() => {}
            produced => return produced,
        }
    }
    gateway.produce(batch).await
}

async fn send_to(gateway: &mut Gateway, name: &'static str, batch: Bytes) {
    let mut request = gateway.0.produce_request(batch);
    request.topic_data[0].name = topic(name);
    gateway.0.send(&request).await.unwrap();
}

async fn rotate(client: &Client, moved: &str, to: &str) {
    client.rename(moved, to, false).await.unwrap();
    write_each(client, PATH, "x").await;
    sleep(CACHE_EXPIRY).await;
}

#[test]
fn a_retry_after_rotations_gets_its_old_offset() {
    for (moved, delay) in [(PATH, 0), ("/queues", 0), (PATH, 100)] {
        tell(async move |cluster, client, [mut one, mut other]| {
            one.produce_each("abc").await;
            rotate(&client, moved, "/first").await;
            assert_eq!(deliver(&mut one, batch("a")).await, at(0));
            rotate(&client, moved, "/second").await;
            let leader = cluster.leader();
            leader.stop(Stop::Crash);
            sleep(delay * SECOND).await;
            leader.restart();
            assert_eq!(deliver(&mut other, batch("b")).await, at(1));
            assert_eq!(deliver(&mut other, with_later_time("c")).await, at(2));
            assert_eq!(deliver(&mut other, batch("d")).await, at(2 * STRIDE + 1));
            assert_eq!(deliver(&mut one, batch("c")).await, at(2));
            assert_eq!(deliver(&mut one, batch("e")).await, at(2 * STRIDE + 2));
        });
    }
}

#[test]
#[should_panic(expected = "the batch is stored again")] // Known bug W880
fn a_retry_after_a_rotation_gets_its_old_offset_before_the_upgrade_is_finalized() {
    crate::kafka_produce::tell_at(protocol::level::Level(1), async |_, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        rotate(&client, PATH, "/first").await;
        let produced = deliver(&mut gateway, batch("a")).await;
        assert_ne!(produced, at(STRIDE + 1), "the batch is stored again");
        assert_eq!(produced, at(0));
    });
}

#[test]
fn a_retry_in_a_returned_file_is_found_in_the_one_that_had_the_name_meanwhile() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        rotate(&client, PATH, "/queues/first").await;
        assert_eq!(deliver(&mut gateway, batch("b")).await, at(STRIDE + 1));
        client.rename(PATH, "/queues/second", false).await.unwrap();
        gateway.metadata().await;
        client.rename("/queues/first", PATH, false).await.unwrap();
        sleep(CACHE_EXPIRY).await;
        assert_eq!(deliver(&mut gateway, batch("b")).await, at(STRIDE + 1));
        assert_eq!(deliver(&mut gateway, batch("c")).await, at(2 * STRIDE + 1));
    });
}

#[test]
fn the_same_batch_for_the_moved_files_new_name_is_not_taken_for_a_copy() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        rotate(&client, PATH, "/queues/old").await;
        let b = letters(KafkaClaim { id: 7, epoch: 1, sequence: 0 }, "b");
        send_to(&mut gateway, "old", b.clone()).await;
        assert_eq!(gateway.answer().await, at(1));
        client.rename("/queues/old", "/older", false).await.unwrap();
        assert_eq!(deliver(&mut gateway, batch("a")).await, at(0));
        assert_eq!(deliver(&mut gateway, b).await, at(STRIDE + 1));
    });
}

#[test]
fn a_producer_that_filled_a_file_under_another_name_is_asked_for_a_new_epoch() {
    tell(async |_, client, [mut one, mut other]| {
        one.produce_each("ab").await;
        rotate(&client, PATH, "/queues/live").await;
        let to_live = async |gateway: &mut Gateway, epoch, text| {
            let mut request =
                gateway.0.produce_request(letters(KafkaClaim { id: 7, epoch, sequence: 0 }, text));
            request.topic_data[0].name = topic("live");
            let answer =
                gateway.0.call(&request).await.unwrap().responses.remove(0).partition_responses.remove(0);
            (answer.error_code, answer.base_offset)
        };
        for text in ["a", "X"] {
            assert_eq!(to_live(&mut one, 0, text).await, (OutOfOrderSequenceNumber.code(), -1));
        }
        for gateway in [&mut one, &mut other] {
            assert_eq!(to_live(gateway, 1, "a").await, (0, 2));
        }
        assert_eq!(deliver(&mut other, batch("b")).await, at(1));
    });
}

#[test]
fn a_producer_goes_on_with_a_names_own_numbers_in_a_file_that_it_filled_under_another() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("abc").await;
        write_each(&client, "/queues/staged", "x").await;
        send_to(&mut gateway, "staged", batch("a")).await;
        assert_eq!(gateway.answer().await, at(1));
        client.rename(PATH, "/old", false).await.unwrap();
        client.rename("/queues/staged", PATH, false).await.unwrap();
        sleep(CACHE_EXPIRY).await;
        assert_eq!(deliver(&mut gateway, batch("d")).await, at(STRIDE + 2));
    });
}

/// The third batch happens to follow the two that the file got under its old name.
#[test]
fn no_batch_overtakes_those_that_were_refused_for_another_names_numbers() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("ab").await;
        rotate(&client, PATH, "/queues/live").await;
        for (epoch, answers) in [(0, [Err(OutOfOrderSequenceNumber); 3]), (1, [at(2), at(3), at(4)])] {
            for (sequence, text) in (0..).zip(["X", "Y", "Z"]) {
                send_to(&mut gateway, "live", letters(KafkaClaim { id: 7, epoch, sequence }, text)).await;
            }
            assert_eq!([gateway.answer().await, gateway.answer().await, gateway.answer().await], answers);
        }
    });
}

#[test]
fn a_retry_waits_for_a_moved_file_that_cannot_be_searched_until_it_is_back_or_removed() {
    for is_removed in [false, true] {
        tell(async move |cluster, client, [mut gateway, _]| {
            gateway.produce_each("a").await;
            let holders = replicas(cluster);
            client.rename(PATH, "/old", false).await.unwrap();
            holders.iter().for_each(|it| it.stop(Stop::Crash));
            // Until the leader misses them, they may get the new file's lease too, and producers would wait for its seal.
            sleep(5 * SECOND).await;
            write_each(&client, PATH, "x").await;
            sleep(CACHE_EXPIRY).await;
            let new_file = client.stat(PATH).await.unwrap().id;
            assert_eq!(cluster.leaders_catalog().leases_of(new_file).count(), 1);
            assert_eq!(deliver(&mut gateway, batch("a")).await, Err(RequestTimedOut));
            if is_removed {
                client.remove("/old", false).await.unwrap();
                assert_eq!(deliver(&mut gateway, batch("a")).await, at(STRIDE + 1));
            }
            holders.iter().for_each(|it| it.restart());
            assert_eq!(deliver(&mut gateway, batch("a")).await, at(if is_removed { STRIDE + 1 } else { 0 }));
        });
    }
}
