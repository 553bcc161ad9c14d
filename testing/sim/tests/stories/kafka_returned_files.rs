//! Kafka's consumers of a file that leaves its name and returns (K5). Each letter is a record.

use client::Client;
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::records::RecordBatchDecoder;
use runtime::sleep;

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{STRIDE, topic, write_each};
use crate::kafka_groups::tell_of_member;
use crate::kafka_produce::{Gateway, at, batch, tell};

/// The consumer reads "abc", and then the "x" of another file that has the name. The first file then returns, and gets a "d".
async fn read_through_a_stand_in(client: &Client, gateway: &mut Gateway) {
    gateway.produce_each("abc").await;
    assert_eq!(gateway.consume(0, 3).await.unwrap(), "abc");
    client.rename(PATH, "/away", false).await.unwrap();
    write_each(client, PATH, "x").await;
    gateway.metadata().await;
    assert_eq!(gateway.consume(3, STRIDE + 1).await.unwrap(), "x");
    client.remove(PATH, false).await.unwrap();
    client.rename("/away", PATH, false).await.unwrap();
    write_each(client, PATH, "d").await;
    gateway.metadata().await;
}

#[test]
fn a_consumer_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name() {
    tell(async |_, client, [mut gateway, _]| {
        read_through_a_stand_in(&client, &mut gateway).await;
        // A client may drop a response, and ask again.
        for _ in 0..2 {
            assert_eq!(gateway.consume(STRIDE + 1, 2 * STRIDE + 4).await.unwrap(), "d");
        }
        assert_eq!(gateway.consume(STRIDE, 2 * STRIDE + 4).await.unwrap(), "abcd");
    });
}

#[test]
#[should_panic(expected = "the file is read again")] // Known bug W815
fn a_consumer_that_reconnects_keeps_its_place_in_a_file_that_returns_after_another_has_had_its_name() {
    tell(async |_, client, [mut gateway, mut other]| {
        read_through_a_stand_in(&client, &mut gateway).await;
        assert_eq!(other.consume(STRIDE + 1, 2 * STRIDE + 4).await.unwrap(), "d", "the file is read again");
    });
}

#[test]
fn a_commit_in_the_file_that_had_the_name_meanwhile_leaves_a_returned_files_offset_alone() {
    tell_of_member(async |_, client, mut member| {
        assert_eq!(member.commit(3).await, None);
        client.rename(PATH, "/away", false).await.unwrap();
        write_each(&client, PATH, "x").await;
        sleep(2 * SECOND).await;
        assert_eq!(member.commit(STRIDE as i64 + 1).await, None);
        client.remove(PATH, false).await.unwrap();
        client.rename("/away", PATH, false).await.unwrap();
        sleep(5 * SECOND).await;
        for _ in 0..2 {
            assert_eq!(member.commit(STRIDE as i64 + 1).await, None);
            assert_eq!(member.committed().await, Ok(2 * STRIDE as i64 + 3));
        }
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
