//! Kafka's consumers of a wide file in whose numbers a trim has left gaps (T6).

use client::{Client, ReadOptions, Start, Stop};
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use protocol::messages::admin::FailOver;
use protocol::messages::width::WidthLimits;
use protocol::{ChunkIndex, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim};

use crate::hidden_losses::story::{PATH, SECOND};
use crate::kafka_calls::{topic, write_each};
use crate::kafka_groups::{Member, group};
use crate::kafka_produce::{Gateway, letters, tell};

const END: u64 = 40;
/// The value of the control record that takes a consumer over a gap. Real clients hide it.
const MARKER: [u8; 6] = [0; 6];

async fn fill(cluster: &Cluster, client: &Client, gateway: &mut Gateway) {
    client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
    for id in 0..END.cast_signed() {
        gateway.produce(letters(KafkaClaim { id, epoch: 0, sequence: 0 }, "a")).await.unwrap();
    }
    let catalog = cluster.leaders_catalog();
    for grant in catalog.leases_of(cluster.files()[0].id) {
        client.change(&FailOver { lease: grant.lease.id }).await.unwrap();
    }
    sleep(5 * SECOND).await;
}

/// Drops two chunks, and returns the numbers that are left.
async fn trim(cluster: &Cluster, client: &Client) -> Vec<u64> {
    let file = &cluster.files()[0];
    let first = cluster.leaders_catalog().table().rows(file.id, ChunkIndex(0)).next().unwrap().index;
    let until = cluster.chunk_size().start_of(first + 2);
    cluster.release(file, until);
    client.change(&client.prepare_trim(PATH, &Stop::Seek(until)).await.unwrap()).await.unwrap();
    let options = ReadOptions { number_order: true, ..ReadOptions::default() };
    let (mut reader, mut left) = (client.reader(PATH, options).await.unwrap(), Vec::new());
    while let Some(record) = reader.next().await.unwrap() {
        left.push(record.number.unwrap().0);
    }
    assert!(left[1..].windows(2).any(|pair| pair[0] + 1 < pair[1]), "the trim left no gap in {left:?}");
    left
}

async fn fetch(gateway: &mut Gateway, from: u64) -> Result<Vec<u64>, String> {
    let records =
        gateway.0.fetch(RecordNumber(from), RecordNumber(END)).await.map_err(|it| it.to_string())?;
    Ok(records.iter().filter(|(_, value)| value[..] != MARKER).map(|(number, _)| number.0).collect())
}

async fn expect_out_of_range(gateway: &mut Gateway, from: u64) {
    let fetched = fetch(gateway, from).await;
    let is_told = fetched.as_ref().is_err_and(|it| it.contains("OffsetOutOfRange"));
    assert!(is_told, "the consumer isn't told of the trim: {fetched:?}");
}

#[test]
fn a_new_consumer_gets_all_that_is_left_even_if_it_reconnects() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        fill(cluster, &client, &mut gateway).await;
        let left = trim(cluster, &client).await;
        assert_eq!(gateway.watermarks().await, [left[0], END]);
        assert_eq!(fetch(&mut gateway, left[0]).await.unwrap(), left);
        client.seek_consumer(&group(), PATH, Start::Number(RecordNumber(left[1])), true).await.unwrap();
        assert_eq!(Member::join(cluster).await.committed().await, Ok(left[1].cast_signed()));
        for nth in 1..left.len() {
            assert_eq!(fetch(&mut other, left[nth - 1] + 1).await.unwrap(), left[nth..]);
        }
    });
}

#[test]
fn a_group_that_the_trim_has_overtaken_is_told() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        client.seek_consumer(&group(), PATH, Start::Number(RecordNumber(5)), true).await.unwrap();
        let left = trim(cluster, &client).await;
        assert!(left[0] < 5);
        expect_out_of_range(&mut gateway, 5).await;
        assert_eq!(fetch(&mut gateway, left[0]).await.unwrap(), left);
    });
}

#[test]
fn a_group_that_has_been_told_goes_on_from_its_next_commit() {
    for is_member in [true, false] {
        tell(async move |cluster, client, [mut gateway, mut other]| {
            fill(cluster, &client, &mut gateway).await;
            let mut member = Member::join(cluster).await;
            if !is_member {
                member.leave_as_outsider().await;
            }
            assert_eq!(member.commit(5).await, None);
            let left = trim(cluster, &client).await;
            // A program may commit its position when it starts.
            assert_eq!(member.committed().await, Ok(5));
            assert_eq!(member.commit(5).await, None);
            expect_out_of_range(&mut gateway, 5).await;
            let next = left.iter().position(|it| *it > 5).unwrap() + 1;
            assert_eq!(member.commit(left[next].cast_signed()).await, None);
            assert_eq!(fetch(&mut other, left[next]).await.unwrap(), left[next..]);
        });
    }
}

/// Fetches only another topic for so long that the gateway closes its read of this one.
async fn pause(client: &Client, gateway: &mut Gateway) {
    write_each(client, "/queues/other", "a").await;
    sleep(40 * SECOND).await;
    let other = FetchTopic::default().with_topic(topic("other"));
    let topics = vec![other.with_partitions(vec![FetchPartition::default()])];
    gateway.0.call(&FetchRequest::default().with_topics(topics)).await.unwrap();
}

#[test]
fn a_paused_consumer_is_told_of_a_trim_once_and_then_gets_all_that_is_left() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        assert_eq!(fetch(&mut gateway, 0).await.unwrap(), Vec::from_iter(0..END));
        pause(&client, &mut gateway).await;
        let left = trim(cluster, &client).await;
        // As librdkafka does, it has dropped what it fetched ahead.
        expect_out_of_range(&mut gateway, 5).await;
        assert_eq!(fetch(&mut gateway, left[0]).await.unwrap(), left);
        pause(&client, &mut gateway).await;
        assert_eq!(fetch(&mut gateway, left[1]).await.unwrap(), left[1..]);
    });
}

#[test]
fn a_consumer_that_goes_back_to_the_start_or_to_a_time_is_not_told_of_a_trim() {
    for by_time in [false, true] {
        tell(async move |cluster, client, [mut gateway, _]| {
            fill(cluster, &client, &mut gateway).await;
            fetch(&mut gateway, 0).await.unwrap();
            let left = trim(cluster, &client).await;
            if by_time {
                gateway.0.list_offset(0).await.unwrap().unwrap();
            }
            let wanted = &left[usize::from(by_time)..];
            assert_eq!(fetch(&mut gateway, wanted[0]).await.unwrap(), wanted);
        });
    }
}

#[test]
#[should_panic(expected = "the consumer isn't told of the trim")] // Known bug W881
fn a_consumer_with_no_group_that_the_trim_has_overtaken_is_told() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        trim(cluster, &client).await;
        expect_out_of_range(&mut gateway, 5).await;
    });
}
