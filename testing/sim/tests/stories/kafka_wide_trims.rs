//! Kafka's consumers of a wide file in whose numbers a trim has left gaps (T6, W8).

use std::collections::BTreeMap;

use client::{Client, ReadOptions, Start, Stop};
use kafka_protocol::messages::FetchRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use protocol::level::Level;
use protocol::messages::admin::FailOver;
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::width::WidthLimits;
use protocol::{ChunkIndex, Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaClaim, Node, Settings, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND};
use crate::kafka_calls::{topic, write_each};
use crate::kafka_groups::{Member, group};
use crate::kafka_produce::{Gateway, letters, tell, tell_as, tell_at};

/// Each of the file's two sets of three leases has this many records.
const HALF: u64 = 40;
const END: u64 = 2 * HALF;

async fn fill(cluster: &Cluster, client: &Client, gateway: &mut Gateway) {
    client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
    for ids in [0..HALF, HALF..END] {
        for id in ids.map(u64::cast_signed) {
            gateway.produce(letters(KafkaClaim { id, epoch: 0, sequence: 0 }, "a")).await.unwrap();
        }
        let catalog = cluster.leaders_catalog();
        for grant in catalog.leases_of(cluster.files()[0].id) {
            client.change(&FailOver { lease: grant.lease.id }).await.unwrap();
        }
        sleep(5 * SECOND).await;
    }
}

/// The offset of each stored record, by its number.
async fn stored(client: &Client) -> BTreeMap<u64, Offset> {
    let options = ReadOptions { number_order: true, ..ReadOptions::default() };
    let (mut reader, mut stored) = (client.reader(PATH, options).await.unwrap(), BTreeMap::new());
    while let Some(record) = reader.next().await.unwrap() {
        stored.insert(record.number.unwrap().0, record.offset);
    }
    stored
}

/// Makes the shortest trim that leaves gaps, which it does only among records that were due to go. Returns the lowest number that
/// is left, and the one after the last gap.
async fn trim(cluster: &Cluster, client: &Client) -> (u64, u64) {
    let mut offsets = Vec::from_iter(stored(client).await.into_values());
    offsets.sort();
    for until in offsets {
        cluster.release(&cluster.files()[0], until);
        client.trim(PATH, &Stop::Seek(until)).await.unwrap();
        let left = Vec::from_iter(stored(client).await.into_keys());
        if let Some(gap) = left.windows(2).rfind(|pair| pair[0] + 1 < pair[1]).filter(|gap| gap[1] > 5) {
            return (left[0], gap[1]);
        }
    }
    panic!("no trim leaves a gap");
}

async fn fetch(gateway: &mut Gateway, from: u64) -> Result<Vec<u64>, String> {
    let records =
        gateway.0.fetch(RecordNumber(from), RecordNumber(END)).await.map_err(|it| it.to_string())?;
    Ok(records.iter().map(|(number, _)| number.0).collect())
}

async fn expect_out_of_range(gateway: &mut Gateway, from: u64) {
    let fetched = fetch(gateway, from).await;
    let is_told = fetched.as_ref().is_err_and(|it| it.contains("OffsetOutOfRange"));
    assert!(is_told, "the consumer isn't told of the trim: {fetched:?}");
}

async fn expect_all_from(gateway: &mut Gateway, from: u64) {
    assert_eq!(fetch(gateway, from).await, Ok(Vec::from_iter(from..END)));
}

#[test]
fn the_log_starts_above_the_gaps_and_every_lower_offset_is_out_of_range_on_any_connection() {
    tell(async |cluster, client, [mut gateway, mut other]| {
        fill(cluster, &client, &mut gateway).await;
        let (_, start) = trim(cluster, &client).await;
        assert_eq!(gateway.watermarks().await, [start, END]);
        assert_eq!(gateway.0.list_offset(0).await.unwrap().unwrap().0, start);
        for from in 0..start {
            expect_out_of_range(&mut other, from).await;
        }
        for from in [start, start + 1, END - 1] {
            expect_all_from(&mut other, from).await;
        }
    });
}

/// A monitor of lag fetches the group's offset, and a member then commits what it had fetched before the trim.
#[test]
fn a_group_that_the_trim_has_overtaken_is_told_whoever_has_fetched_its_offset_and_then_goes_on() {
    for is_member in [true, false] {
        tell(async move |cluster, client, [mut gateway, mut other]| {
            fill(cluster, &client, &mut gateway).await;
            client.seek_consumer(&group(), PATH, Start::Number(RecordNumber(4)), true).await.unwrap();
            let (_, start) = trim(cluster, &client).await;
            let mut member = Member::join(cluster).await;
            if !is_member {
                member.leave_as_outsider().await;
            }
            assert_eq!(member.committed().await, Ok(4));
            assert_eq!(member.commit(5).await, None);
            expect_out_of_range(&mut gateway, 5).await;
            assert_eq!(member.commit(start.cast_signed() + 1).await, None);
            assert_eq!(member.committed().await, Ok(start.cast_signed() + 1));
            expect_all_from(&mut other, start + 1).await;
        });
    }
}

#[test]
#[should_panic(expected = "Kafka's log hides")] // Known bug W1353
fn the_log_has_every_record_that_a_trim_has_left() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        let (first, _) = trim(cluster, &client).await;
        let earliest = gateway.0.list_offset(-2).await.unwrap();
        assert_eq!(earliest, Ok(RecordNumber(first)), "Kafka's log hides stored records");
    });
}

#[test]
fn neither_a_seek_nor_a_commit_among_the_gaps_excuses_their_trim() {
    for level in [Level(3), Level::NEWEST] {
        tell_at(level, async move |cluster, client, [mut gateway, _]| {
            fill(cluster, &client, &mut gateway).await;
            let (first, start) = trim(cluster, &client).await;
            let seek = |number| client.seek_consumer("c", PATH, Start::Number(RecordNumber(number)), true);
            for number in [first, start - 1] {
                assert!(matches!(seek(number).await, Err(client::Error::Invalid(_))));
            }
            assert_eq!(seek(start).await, Ok(RecordNumber(start)));

            // Below level 4 the leader stores the number before the first, which there may not be.
            let Some(expected) = first.checked_sub((level < Level::NEWEST).into()) else { return };
            let mut member = Member::join(cluster).await;
            assert_eq!(member.commit(first.cast_signed()).await, None);
            let committed = member.committed().await.unwrap().cast_unsigned();
            assert_eq!(committed, expected);
            expect_out_of_range(&mut gateway, committed).await;
            assert!(client.consumer_info(&group(), PATH).await.unwrap().is_overtaken);
        });
    }
}

#[test]
fn a_group_that_is_moved_to_the_files_beginning_is_at_the_logs_start() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        let (first, start) = trim(cluster, &client).await;
        assert_eq!(
            client.seek_consumer(&group(), PATH, Start::Beginning, true).await,
            Ok(RecordNumber(first))
        );
        assert_eq!(Member::join(cluster).await.committed().await, Ok(start.cast_signed()));
    });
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
fn a_paused_consumer_is_told_of_a_trim_once_and_then_gets_all_of_the_log() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        expect_all_from(&mut gateway, 0).await;
        pause(&client, &mut gateway).await;
        let (_, start) = trim(cluster, &client).await;
        // As librdkafka does, it has dropped what it fetched ahead.
        expect_out_of_range(&mut gateway, 5).await;
        expect_all_from(&mut gateway, start).await;
        pause(&client, &mut gateway).await;
        expect_all_from(&mut gateway, start + 1).await;
    });
}

#[test]
fn no_trim_to_an_offset_hides_a_record_that_it_was_asked_to_keep() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        let all = stored(&client).await;
        let mut offsets = Vec::from_iter(all.values().copied());
        offsets.sort();
        for until in offsets.into_iter().step_by(7) {
            cluster.release(&cluster.files()[0], until);
            client.trim(PATH, &Stop::Seek(until)).await.unwrap();
            let [start, _] = gateway.watermarks().await;
            assert!(
                all.range(..start).all(|(_, offset)| *offset < until),
                "{start} hides what is from {until} on"
            );
            expect_all_from(&mut gateway, start).await;
        }
        assert!(gateway.watermarks().await[0] >= HALF);
    });
}

/// A new group on `earliest` reads slowly while retention goes on, and is reset to the log's start whenever it is overtaken.
#[test]
fn a_consumer_on_earliest_repeats_nothing_under_retention_and_skips_only_what_it_is_told_of() {
    for level in [Level(2), Level::NEWEST] {
        tell_at(level, async |cluster, client, [mut gateway, _]| {
            fill(cluster, &client, &mut gateway).await;
            cluster.release(&cluster.files()[0], Offset(u64::MAX));
            let all = stored(&client).await;
            let bytes =
                cluster.leaders_catalog().file(cluster.files()[0].id).unwrap().totals.retained_bytes();
            let (mut next, mut resets) = (0, 0);
            for eighths in (1..8).rev() {
                let rule = Retention::new(None, Some(bytes * eighths / 8));
                let (path, node) = (PATH.parse().unwrap(), cluster.files()[0].id);
                client.change(&SetRetention { path, node, retention: Some(rule) }).await.unwrap();
                sleep(10 * SECOND).await;
                let mut gateway = Gateway::open(cluster, 0).await;
                let [start, _] = gateway.watermarks().await;
                assert!(
                    8 * all.range(start..).count() as u64 >= eighths * END,
                    "{start} hides what the rule keeps"
                );
                if next < start {
                    expect_out_of_range(&mut gateway, next).await;
                    (next, resets) = (start, resets + 1);
                }
                expect_all_from(&mut gateway, next).await;
                next += 3;
            }
            assert!(resets > 0);
        });
    }
}

/// Reads the whole log, and goes on at the next stored record after each stop. Gives the records, and where it was stopped.
async fn read_past_stops(gateway: &mut Gateway, left: &[u64]) -> (Vec<u64>, Vec<u64>) {
    let [start, end] = gateway.watermarks().await;
    let (mut records, mut from, mut stops) = (Vec::new(), RecordNumber(start), Vec::new());
    while from.0 < end {
        if let Err(error) = gateway.0.fetch_once(&mut records, &mut from).await.unwrap() {
            assert_eq!(error, kafka_protocol::ResponseError::InvalidRecord, "at {from}");
            stops.push(from.0);
            from.0 = left.iter().copied().find(|it| from.0 < *it).unwrap_or(end);
        }
    }
    (records.iter().map(|(number, _)| number.0).collect(), stops)
}

fn gaps_after(left: &[u64]) -> Vec<u64> {
    left.windows(2).filter(|pair| pair[0] + 1 < pair[1]).map(|pair| pair[0] + 1).collect()
}

#[test]
fn a_forced_trim_hides_no_stored_record_and_consumers_stop_at_its_gaps_until_those_are_trimmed() {
    tell(async |cluster, client, [mut gateway, _]| {
        fill(cluster, &client, &mut gateway).await;
        let (file, all) = (&cluster.files()[0], stored(&client).await);
        let first = cluster.leaders_catalog().table().rows(file.id, ChunkIndex(0)).next().unwrap().index;
        cluster.force_trim(file, cluster.chunk_size().start_of(first + 2)).await;
        let left = Vec::from_iter(stored(&client).await.into_keys());
        assert!(!gaps_after(&left).is_empty());
        assert_eq!(read_past_stops(&mut gateway, &left).await, (left.clone(), gaps_after(&left)));

        let until = *all.range(HALF..).map(|(_, offset)| offset).min().unwrap();
        cluster.release(file, until);
        client.trim(PATH, &Stop::Seek(until)).await.unwrap();
        assert_eq!(gateway.watermarks().await, [HALF, END]);
        expect_all_from(&mut gateway, HALF).await;
    });
}

#[test]
fn a_trim_of_a_skipped_lease_hides_no_record_of_the_leases_beside_it() {
    // With enough servers, no other lease has the three that are lost.
    let settings = Settings { clients: 2, disks_by_server: vec![1; 12], ..Settings::plain(CHUNK_BYTES) };
    tell_as(Story::on(settings).damaging_disks(), async |cluster, client, [mut gateway, _]| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
        for id in 0..HALF.cast_signed() {
            gateway.produce(letters(KafkaClaim { id, epoch: 0, sequence: 0 }, "a")).await.unwrap();
        }
        let (file, all) = (&cluster.files()[0], stored(&client).await);
        let leases = Vec::from_iter(cluster.leaders_catalog().leases_of(file.id).map(|it| it.lease.clone()));
        for lease in &leases[1..] {
            crate::verdicts::end_lease(cluster, &client, lease).await;
        }
        let servers = cluster.replicas(&leases[0]);
        let is_lost = |node: &std::rc::Rc<Node>| servers.iter().any(|it| it.addr == node.addr);
        assert!(!leases[1..].iter().any(|it| cluster.replicas(it).iter().all(is_lost)));
        servers.iter().for_each(|it| it.stop(tallyfs_sim::Stop::PowerCut));
        sleep(30 * SECOND).await;
        // They stay down, so the lease can't be sealed.
        let until = cluster.chunk_size().start_of(leases[0].limit);
        crate::hidden_losses::story::forget(&client, &servers).await;
        cluster.release(file, until);
        client.trim(PATH, &Stop::Seek(until)).await.unwrap();
        let left =
            Vec::from_iter(all.iter().filter(|(_, offset)| until <= **offset).map(|(number, _)| *number));
        let (read, stops) = read_past_stops(&mut gateway, &left).await;
        assert_eq!(read, left);
        assert!(stops.starts_with(&gaps_after(&left)), "{stops:?}");
    });
}
