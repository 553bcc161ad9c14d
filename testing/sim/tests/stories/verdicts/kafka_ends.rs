//! Where a Kafka partition ends when its file ends with duplicates (V6).

use protocol::RecordNumber;
use protocol::messages::verdicts::IsKnownLive;

use super::*;
use crate::kafka_calls::{STRIDE, write_each};
use crate::kafka_produce::{Gateway, tell_at};

const LATEST: i64 = -1;

/// Records 0 to 5 in a lease that fails, and then the last five again.
async fn end_with_duplicates(cluster: &Cluster, client: &Client) {
    let (lease, _) = store(cluster, client, Kind::Record, 0..6).await;
    end_lease(cluster, client, &lease).await;
    store(cluster, client, RESENT, 1..6).await;
}

async fn latest(gateway: &mut Gateway) -> u64 {
    gateway.0.list_offset(LATEST).await.unwrap().unwrap().0
}

/// Fetches until the high watermark is the consumer's own offset, and gives the offsets of all that came.
async fn fetch_to_the_end(gateway: &mut Gateway, from: u64) -> (Vec<u64>, u64) {
    let (mut records, mut from) = (Vec::new(), RecordNumber(from));
    for _ in 0..20 {
        if gateway.0.fetch_once(&mut records, &mut from).await.unwrap() == Ok(Some(from)) {
            return (records.iter().map(|(number, _)| number.0).collect(), from.0);
        }
    }
    panic!("a consumer at {from} is never told that it is at the end");
}

#[test]
fn a_partition_ends_after_its_last_record_at_either_level_and_no_batch_leads_past_that() {
    for (level, finalizes) in [(Level(2), false), (Level(2), true), (Level::NEWEST, false)] {
        tell_at(level, async move |cluster, client, [mut gateway, mut other]| {
            end_with_duplicates(cluster, &client).await;
            if finalizes {
                finalize(&client).await;
            }
            assert_eq!(client.numbers(PATH).await.unwrap().end, RecordNumber(11));
            assert_eq!(latest(&mut gateway).await, 6);
            assert_eq!(fetch_to_the_end(&mut gateway, 0).await, (Vec::from_iter(0..6), 6));
            sleep(3 * SECOND).await;
            assert_eq!(fetch_to_the_end(&mut gateway, 6).await, (Vec::new(), 6));
            // A group that an earlier release led past the duplicates is still in range.
            for offset in [8, 11] {
                assert_eq!(fetch_to_the_end(&mut other, offset).await, (Vec::new(), offset));
            }

            store(cluster, &client, Kind::Record, 6..7).await;
            assert_eq!(latest(&mut other).await, 12);
            assert_eq!(fetch_to_the_end(&mut gateway, 6).await, (vec![11], 12));
        });
    }
}

#[test]
fn the_end_of_a_partition_without_resends_is_found_with_no_read() {
    tell_at(Level::NEWEST, async |cluster, client, [mut gateway, _]| {
        let file = file_of(cluster);
        let is_known_live = async |number| {
            client.call(&IsKnownLive { added: Added, file, number: RecordNumber(number) }).await.unwrap()
        };
        end_with_duplicates(cluster, &client).await;
        assert_eq!(latest(&mut gateway).await, 6);
        assert!(!is_known_live(10).await);
        sleep(30 * SECOND).await;
        assert!(!is_known_live(10).await);

        let (lease, _) = store(cluster, &client, Kind::Record, 6..7).await;
        assert!(is_known_live(11).await);
        end_lease(cluster, &client, &lease).await;
        let holders = cluster.replicas(&lease).map(|server| server.machine.clone());
        cluster.world.network().partition(&[cluster.clients[0].machine.clone()], &holders);
        assert_eq!(latest(&mut gateway).await, 12);
    });
}

#[test]
fn a_consumer_that_has_read_a_removed_topic_to_its_last_record_goes_on_in_the_next() {
    tell_at(Level::NEWEST, async |cluster, client, [mut gateway, _]| {
        end_with_duplicates(cluster, &client).await;
        assert_eq!(fetch_to_the_end(&mut gateway, 0).await, (Vec::from_iter(0..6), 6));
        client.remove(PATH, false).await.unwrap();
        write_each(&client, PATH, "z").await;
        gateway.metadata().await;
        assert_eq!(gateway.resume(6, STRIDE + 1).await.as_deref(), Ok("z"));
        gateway.expect_stop(5).await;
    });
}

#[test]
fn a_place_after_the_last_record_has_no_lag() {
    tell_at(Level::NEWEST, async |cluster, client, [mut gateway, _]| {
        end_with_duplicates(cluster, &client).await;
        let (_, end) = fetch_to_the_end(&mut gateway, 0).await;
        sleep(3 * SECOND).await;
        for (place, is_behind) in [(end - 1, true), (end, false)] {
            client.seek_consumer("g", PATH, client::Start::Number(RecordNumber(place)), true).await.unwrap();
            assert_eq!(client.list_consumers(PATH).await.unwrap()[0].lag_records > 0, is_behind);
        }
    });
}
