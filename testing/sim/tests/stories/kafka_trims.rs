//! Kafka's producers whose batches have been trimmed (K4). Each letter is a record.

use client::Client;
use kafka_protocol::ResponseError::*;
use protocol::messages::width::WidthLimits;
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, Stop};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, forget, read, while_down};
use crate::kafka_produce::{at, batch, letters, replicas, tell};

#[test]
fn a_producer_is_remembered_through_restarts_and_after_its_records_are_trimmed() {
    tell(async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("abc")).await, at(0));
        assert_eq!(one.produce(batch("def")).await, at(3));
        while_down(&cluster.servers, || {});
        assert_eq!(other.produce(batch("abc")).await, at(0));
        for text in ["XXX", "YYY"] {
            other.produce(letters(KafkaClaim::NONE, text)).await.unwrap();
        }
        sleep(3 * SECOND).await;
        let second_lease = cluster.chunk_size().start_of(cluster.lease(cluster.files()[0].id).unwrap().first);
        client.trim(PATH, &client::Stop::Offset(second_lease)).await.unwrap();
        sleep(120 * SECOND).await;
        while_down(&cluster.coordinators, || {});
        sleep(30 * SECOND).await;
        assert_eq!(cluster.leaders_catalog().unfolded_rows(cluster.files()[0].id).count(), 0);
        assert_eq!(one.produce(batch("def")).await, Ok(None));
        assert_eq!(one.produce(batch("h")).await, Err(OutOfOrderSequenceNumber));
        assert_eq!(one.produce(batch("g")).await, at(12));
        assert_eq!(read(&client).await, ("XXXYYYg".to_owned(), None));
    });
}

/// Cuts the power of the lease's three servers, appends X, and gives the end of the lease.
async fn skip_lease(cluster: &Cluster, client: &Client) -> client::Stop {
    let limit = cluster.lease(cluster.files()[0].id).unwrap().limit;
    replicas(cluster).iter().for_each(|replica| replica.stop(Stop::PowerCut));
    crate::kafka_calls::write_each(client, PATH, "X").await;
    client::Stop::Offset(cluster.chunk_size().start_of(limit))
}

#[test]
fn a_request_that_its_client_abandoned_is_not_stored_again_after_a_trim_of_an_unsealed_lease() {
    tell(async |cluster, client, [mut one, mut other]| {
        cluster.clients[1].machine.pause();
        other.send(batch("a")).await;
        drop(other);
        assert_eq!(one.produce(batch("a")).await, at(0));
        let servers = replicas(cluster);
        let end = skip_lease(cluster, &client).await;
        forget(&client, &servers).await;
        client.trim(PATH, &end).await.unwrap();
        cluster.clients[1].machine.resume();
        sleep(10 * SECOND).await;
        assert_eq!(read(&client).await, ("X".to_owned(), None));
    });
}

#[test]
fn a_retry_is_not_stored_again_after_a_trim_of_an_unsealed_lease() {
    tell(async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("a")).await, at(0));
        let servers = replicas(cluster);
        let end = skip_lease(cluster, &client).await;
        let early = client.trim(PATH, &end).await;
        servers.iter().for_each(|it| it.restart());
        sleep(30 * SECOND).await;
        client.trim(PATH, &end).await.unwrap();
        assert_eq!(other.produce(batch("a")).await, Ok(None), "the retry was stored again");
        assert!(early.is_err_and(|it| it.to_string().contains("start or forget")));
        assert_eq!(read(&client).await, ("X".to_owned(), None), "the retry was stored again");
    });
}

#[test]
fn no_record_of_a_retry_whose_batch_has_been_trimmed_gets_a_false_offset() {
    tell(async |cluster, client, [mut one, mut other]| {
        assert_eq!(one.produce(batch("abc")).await, at(0));
        let servers = replicas(cluster);
        let end = skip_lease(cluster, &client).await;
        servers.iter().for_each(|it| it.restart());
        sleep(30 * SECOND).await;
        client.trim(PATH, &end).await.unwrap();
        let response = other.0.call(&other.0.produce_request(batch("abc"))).await.unwrap();
        let answer = &response.responses[0].partition_responses[0];
        assert_eq!((answer.error_code, answer.base_offset), (0, -3));
    });
}

#[test]
fn a_producer_gets_offsets_after_the_start_of_its_concurrent_lease_has_been_trimmed() {
    tell(async |_, client, [mut gateway, _]| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        // There are enough producers for each lease to have some, and so to fill a chunk.
        let mut produce_from_each = async |sequence| {
            for id in 1..=12 {
                let offset = gateway.produce(letters(KafkaClaim { id, epoch: 0, sequence }, "abc")).await;
                assert!(offset.unwrap().is_some(), "a new record was acknowledged with no offset");
            }
        };
        produce_from_each(0).await;
        sleep(3 * SECOND).await;
        let mut reader = client.reader(PATH, Default::default()).await.unwrap();
        let second_chunk = reader.next().await.unwrap().unwrap().offset + u64::from(CHUNK_BYTES);
        assert_eq!(crate::orderly_trims::force_trim(&client, second_chunk).await, second_chunk);
        produce_from_each(3).await;
    });
}
