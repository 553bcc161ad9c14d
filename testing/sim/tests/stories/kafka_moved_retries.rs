//! An idempotent producer's batches after its topic's file has been moved (K1). Each letter is a record.

use std::time::Duration;

use bytes::Bytes;
use client::Client;
use runtime::sleep;
use tallyfs_sim::{Produced, Stop};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, topic, write_each};
use crate::kafka_produce::{Gateway, at, batch, expect_stored, replicas, tell};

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

async fn end_topic(client: &Client, from: &str, to: &str) {
    client.ending_topics().rename(from, to, false).await.unwrap();
    sleep(CACHE_EXPIRY).await;
}

#[test]
fn a_producer_that_filled_a_file_under_another_name_has_equal_records_stored_under_the_new_one() {
    for is_trimmed in [false, true] {
        tell(async move |_, client, [mut one, mut other]| {
            one.produce_each("abcde").await;
            if is_trimmed {
                sleep(300 * SECOND).await;
                assert_eq!(one.delete_below(4).await, Ok(4));
            }
            end_topic(&client, PATH, "/queues/live").await;
            for (number, text) in [(5, "a"), (6, "b"), (5, "a"), (7, "cX")] {
                for gateway in [&mut one, &mut other] {
                    send_to(gateway, "live", batch(text)).await;
                    assert_eq!(gateway.answer().await, at(number), "{text}");
                }
            }
            assert_eq!(client.numbers("/queues/live").await.unwrap().end.0, 9);
        });
    }
}

#[test]
fn a_producer_goes_on_with_a_names_own_numbers_in_a_file_that_it_filled_under_another() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("abc").await;
        write_each(&client, "/queues/staged", "x").await;
        for text in ["a", "b", "c", "d"] {
            send_to(&mut gateway, "staged", batch(text)).await;
            gateway.answer().await.unwrap();
        }
        end_topic(&client, PATH, "/old").await;
        end_topic(&client, "/queues/staged", PATH).await;
        assert_eq!(deliver(&mut gateway, batch("d")).await, at(STRIDE + 5));
        expect_stored(&client, "xabcdd").await;
    });
}

#[test]
fn a_file_that_returns_with_its_range_still_knows_a_retry() {
    tell(async |_, client, [mut one, mut other]| {
        one.produce_each("ab").await;
        end_topic(&client, PATH, "/away").await;
        end_topic(&client, "/away", PATH).await;
        assert_eq!(deliver(&mut other, batch("b")).await, at(1));
        expect_stored(&client, "ab").await;
    });
}

#[test]
fn a_names_next_file_is_a_new_topic_whose_producers_neither_search_nor_await_the_old_one() {
    tell(async |cluster, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        let holders = replicas(cluster);
        end_topic(&client, PATH, "/old").await;
        holders.iter().for_each(|it| it.stop(Stop::Crash));
        // Until the leader misses them, they may get the new file's lease too, and producers would wait for its seal.
        sleep(5 * SECOND).await;
        write_each(&client, PATH, "x").await;
        assert_eq!(deliver(&mut gateway, batch("a")).await, at(STRIDE + 1));
        holders.iter().for_each(|it| it.restart());
    });
}

#[test]
#[should_panic(expected = "the retry is stored again")] // Known bug W880
fn a_retry_is_not_stored_again_in_the_topic_that_has_replaced_its_own() {
    tell(async |_, client, [mut gateway, _]| {
        gateway.produce_each("a").await;
        end_topic(&client, PATH, "/old").await;
        write_each(&client, PATH, "x").await;
        _ = deliver(&mut gateway, batch("a")).await;
        assert_eq!(client.numbers(PATH).await.unwrap().end.0, 1, "the retry is stored again");
    });
}
