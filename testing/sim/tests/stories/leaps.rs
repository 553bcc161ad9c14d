//! Each kind of leap in a file's numbers (T5). The `one_number` checker judges what every number has named.

use std::rc::Rc;

use client::{AppendOptions, Client, ConsumeOptions, Error, ReadOptions};
use protocol::level::Added;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use protocol::messages::layout::ListLeases;
use protocol::messages::numbers::LeapCause::{self, *};
use protocol::messages::numbers::{AwaitNumbered, AwaitRuns, ListRuns};
use protocol::messages::width::{Bucket, WidthLimits};
use protocol::{RecordNumber, Version};
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaConnection, Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::numbered_reads::{expect_by_number, numbered, read_numbered};
use crate::rolled_back_coordinators::{accept_loss, has_lost_history, roll_back};

fn tell(story: impl AsyncFnOnce(&Rc<Cluster>, Client) + Clone + Send + 'static) {
    usual().tell_twins(async move |cluster, client| {
        cluster.keep_checking_numbers();
        story(cluster, client).await;
    });
}

fn runs_from(cluster: &Cluster, from: u64) -> ListRuns {
    ListRuns { added: Added, file: cluster.files()[0].id, from: RecordNumber(from), limit: 100 }
}

async fn count_numbered(cluster: &Cluster, client: &Client) -> u32 {
    client.call(&runs_from(cluster, 0)).await.unwrap().runs.iter().map(|run| run.count).sum()
}

/// Waits for the file's leases to end, and then has the checker judge its numbers.
async fn leaps_at_rest(cluster: &Cluster) -> Vec<LeapCause> {
    for _ in 0..60 {
        sleep(10 * SECOND).await;
        let catalog = cluster.leaders_catalog();
        if catalog.leases().count() + catalog.provisional_seals().count() == 0 {
            break;
        }
    }
    cluster.check_numbers(cluster.files()[0].id).unwrap().iter().map(|leap| leap.cause).collect()
}

/// A reader stops at a leap after these letters, and gets all the others if it allows repeats.
async fn expect_leap(client: &Client, from: u64, before: &str, cause: LeapCause, all: &str) {
    let options = ReadOptions { from: client::Start::Number(RecordNumber(from)), ..numbered() };
    let (letters, error) = read_numbered(client, options.clone()).await;
    assert!(
        letters == before && matches!(error, Some(Error::Leapt { cause: it, .. }) if it == cause),
        "{letters}, {error:?}"
    );
    assert_eq!(
        read_numbered(client, ReadOptions { allow_gaps: true, ..options }).await,
        (all.to_owned(), None)
    );
}

#[test]
fn numbers_go_on_without_a_leap_through_a_failover_and_a_power_cut() {
    tell(async |cluster, client| {
        let (_, replicas) = append_unreported(cluster, &client).await;
        while_down(&replicas, || {});
        heal_and_lose_heartbeats(cluster);
        let (_, replicas) = append(cluster, &client, "AB").await;
        while_down(&replicas[..1], || {});
        append(cluster, &client, "CD").await;
        assert_eq!(leaps_at_rest(cluster).await, []);
        let numbers = client.stat(PATH).await.unwrap().file.unwrap().numbers.unwrap();
        assert_eq!((numbers.first.0, numbers.next.0), (0, 30));
    });
}

/// Two disks go back to before "c" while the third is away, so the seal lacks records whose numbers their writer knows.
/// "cdef" are only on a disk that their seal does without. It returns once the next lease, which this gives, has "AB".
async fn seal_without_a_disk_that_returns(cluster: &Cluster, client: &Client) -> protocol::Lease {
    let (_, replicas) = append(cluster, client, "ab").await;
    sleep(2 * SECOND).await;
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    let old = replicas.each_ref().map(|replica| replica.images());
    append(cluster, client, "cdef").await;
    replicas[2].stop(Stop::PowerCut);
    cluster.take_for_dead(&replicas[2]);
    while_down(&replicas[..2], || (0..2).for_each(|slot| replicas[slot].restore(&old[slot])));
    heal_and_lose_heartbeats(cluster);
    sleep(60 * SECOND).await;
    let (in_the_way, _) = append(cluster, client, "AB").await;
    replicas[2].restart();
    sleep(15 * SECOND).await;
    assert_eq!(count_numbered(cluster, client).await, 4);
    in_the_way
}

#[test]
fn the_numbers_of_an_absent_disks_records_stay_unused_when_it_returns() {
    tell(async |cluster, client| {
        seal_without_a_disk_that_returns(cluster, &client).await;
        crate::hidden_losses::final_seals::expect_late_records(cluster, &client, "abAB", "cdef", true).await;
        assert_eq!(leaps_at_rest(cluster).await, [AbsentDisk, DestroyedLease]);
        assert!(client.call(&runs_from(cluster, 2)).await.unwrap().runs[0].first >= RecordNumber(6));
    });
}

#[test]
fn the_numbers_of_an_absent_disks_records_go_to_no_others() {
    at_level_2(tallyfs_sim::Settings::plain(CHUNK_BYTES)).tell_twins(async |cluster, client| {
        cluster.keep_checking_numbers();
        let in_the_way = seal_without_a_disk_that_returns(cluster, &client).await;

        // A bounded read doesn't end without the records that came back, and needn't wait for the lease to fall idle.
        let file = in_the_way.id.file;
        let version = client.call(&ListLeases { file }).await.unwrap().version;
        let marks = vec![(in_the_way.id.version, cluster.chunk_size().start_of(in_the_way.first))];
        assert!(client.call(&AwaitNumbered { added: Added, file, version, marks }).await.unwrap().is_some());
        assert_eq!(count_numbered(cluster, &client).await, 8);
        assert_eq!(leaps_at_rest(cluster).await, [AbsentDisk, Reopened]);
        expect_by_number(&client, "abABcdef").await;
    });
}

#[test]
fn the_records_after_a_void_get_new_numbers() {
    tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abc").await;
        sleep(3 * SECOND).await;
        // With "d" in place of "b", the seal has as many records as were reported.
        stop_reports(cluster, &replicas[0]);
        append(cluster, &client, "d").await;
        while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(lease.first), 1)));
        heal_and_lose_heartbeats(cluster);
        sleep(60 * SECOND).await;
        let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
        cluster.give_up(&client, &frame).await.unwrap_err();
        client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        assert_eq!(leaps_at_rest(cluster).await, [GivenUp]);
        assert_eq!(count_numbered(cluster, &client).await, 3);
        expect_leap(&client, 0, "a", GivenUp, "acd").await;

        // A Kafka consumer stops there too, even from inside the gap, until it is moved beyond it.
        let gateway = &cluster.operator;
        cluster.serve_kafka(gateway);
        sleep(2 * SECOND).await;
        let mut kafka = KafkaConnection::open(gateway, &cluster.files()[0]).await.unwrap();
        let beyond = client.call(&runs_from(cluster, 1)).await.unwrap().runs[0].first;
        for (from, stop) in [(0, 1), (1, 1), (2, 2)] {
            let error = kafka.fetch(RecordNumber(from), beyond + 2).await.unwrap_err();
            assert_eq!(error.to_string(), format!("a fetch from {stop} gives InvalidRecord"));
        }
        assert_eq!(kafka.fetch(beyond, beyond + 2).await.unwrap().len(), 2);
    });
}

#[test]
fn numbers_wait_for_a_skipped_lease_until_it_is_trimmed_or_its_disks_are_destroyed() {
    for cause in [TrimmedLease, DestroyedLease] {
        tell(async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "ab").await;
            sleep(2 * SECOND).await;
            stop_reports(cluster, &replicas[0]);
            append(cluster, &client, "cd").await;
            replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
            heal_and_lose_heartbeats(cluster);
            append(cluster, &client, "AB").await;
            sleep(5 * SECOND).await;
            let page = client.call(&runs_from(cluster, 2)).await.unwrap();
            assert_eq!((page.runs, page.live, page.skipped), (Vec::new(), None, Some(lease.id.version)));

            let past_lease = client::Stop::Offset(cluster.chunk_size().start_of(lease.limit));
            if cause == DestroyedLease {
                forget(&client, &replicas).await;
                sleep(3 * SECOND).await;
                let page = client.call(&runs_from(cluster, 3)).await.unwrap();
                assert_eq!((page.leaps[0].cause, page.runs[0].count), (cause, 2));
                expect_leap(&client, 2, "", cause, "AB").await;
            }
            client.trim(PATH, &past_lease).await.unwrap();
            let page = client.call(&runs_from(cluster, 3)).await.unwrap();
            leaps_at_rest(cluster).await;
            assert!(
                page.numbers.trimmed_below.0 > 3 || !page.leaps.is_empty(),
                "a reader is told nothing: {page:?}"
            );
        });
    }
}

/// Each kind of reader by number that begins with the file stops at once, unless it allows gaps.
pub async fn expect_leap_at_the_start(client: &Client, cause: LeapCause, all: &str) {
    let is_leap = |error: &Error| matches!(error, Error::Leapt { cause: it, .. } if *it == cause);
    let (letters, error) = read_numbered(client, numbered()).await;
    assert!(letters.is_empty() && error.as_ref().is_some_and(is_leap), "{letters}, {error:?}");
    let last = ReadOptions { from: client::Start::Last(100), ..numbered() };
    async { client.reader(PATH, last).await?.next().await }.await.unwrap_err();
    let splits = client.splits_by_number(PATH, client::Start::Beginning, None, 1).await.unwrap();
    assert!(is_leap(&client.read_split(&splits[0]).await.unwrap().next().await.unwrap_err()));
    for (name, shared) in [("alone", false), ("pool", true)] {
        let options = ConsumeOptions { shared, ..Default::default() };
        let error = client.consumer(name, PATH, options.clone()).await.unwrap().next().await.unwrap_err();
        assert!(matches!(error, Error::ConsumerGap { .. }), "{error}");
        let options = ConsumeOptions { allow_gaps: true, ..options };
        let batch = client.consumer(name, PATH, options).await.unwrap().next().await.unwrap();
        assert_eq!(batch.unwrap().records.len(), all.len());
    }
    let options = ReadOptions { allow_gaps: true, ..numbered() };
    assert_eq!(read_numbered(client, options).await, (all.to_owned(), None));
}

#[test]
fn new_readers_stop_at_a_destroyed_lease_before_the_first_number_until_it_is_trimmed() {
    tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "ab").await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        append(cluster, &client, "AB").await;
        sleep(5 * SECOND).await;
        assert_eq!(count_numbered(cluster, &client).await, 0);
        forget(&client, &replicas).await;
        sleep(3 * SECOND).await;
        expect_leap_at_the_start(&client, DestroyedLease, "AB").await;
        client.trim(PATH, &client::Stop::Offset(cluster.chunk_size().start_of(lease.limit))).await.unwrap();
        assert_eq!(read_numbered(&client, numbered()).await, ("AB".to_owned(), None));
    });
}

#[test]
fn new_readers_stop_at_a_void_in_place_of_the_first_record() {
    tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abc").await;
        sleep(3 * SECOND).await;
        while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(lease.first), 0)));
        sleep(60 * SECOND).await;
        let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
        cluster.give_up(&client, &frame).await.unwrap_err();
        client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        assert_eq!(leaps_at_rest(cluster).await, [GivenUp]);
        expect_leap_at_the_start(&client, GivenUp, "bc").await;
    });
}

#[test]
fn a_reader_by_number_stops_at_a_void_whose_record_never_had_a_number() {
    for frame in 0..3 {
        tell(async move |cluster, client| {
            client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
            let appender = client.appender(PATH).await.unwrap();
            let mut offset = protocol::Offset(0);
            for letter in *b"abcd" {
                offset = cluster.append(&appender, vec![letter; 950].into()).await.unwrap().await.unwrap();
            }
            let (catalog, index) = (cluster.leaders_catalog(), cluster.chunk_size().index_of(offset));
            let lease = &catalog.leases().find(|it| it.lease.first == index).unwrap().lease;
            let replicas = cluster.replicas(lease);
            while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(index), frame)));
            sleep(60 * SECOND).await;
            assert_eq!(count_numbered(cluster, &client).await, 0);
            let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
            cluster.give_up(&client, &frame).await.unwrap();
            leaps_at_rest(cluster).await;
            let read = read_numbered(&client, numbered()).await;
            assert!(matches!(read, (_, Some(Error::Leapt { .. } | Error::Lost { .. }))), "{read:?}");
        });
    }
}

#[test]
fn a_count_that_lacks_acknowledged_records_says_that_it_awaits_a_seal() {
    tell(async |cluster, client| {
        let count = async || {
            sleep(60 * SECOND).await;
            let of_file = client.stat(PATH).await.unwrap().file.map(|it| (it.records, *it.awaits_seal));
            for above in [client.stat("/").await.unwrap(), client.list("/").await.unwrap().remove(0)] {
                assert_eq!(above.usage.map(|it| (it.size.records, *it.awaits_seal)), of_file);
            }
            of_file.unwrap()
        };
        let (_, replicas) = append_unreported(cluster, &client).await;
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        heal_and_lose_heartbeats(cluster);
        assert!(matches!(count().await, (..26, true)));
        replicas.iter().for_each(|replica| replica.restart());
        assert_eq!(count().await, (26, false));
    });
}

#[test]
fn an_accepted_loss_gives_no_number_of_the_lost_history_again() {
    tell(async |cluster, client| {
        append(cluster, &client, "abcde").await;
        sleep(3 * SECOND).await;
        let lost = async {
            append(cluster, &client, "f").await;
            leaps_at_rest(cluster).await;
            append(cluster, &client, "gh").await;
        };
        roll_back(cluster, false, lost).await;
        sleep(20 * SECOND).await;
        accept_loss(&client).await;
        append(cluster, &client, "ABC").await;
        assert_eq!(leaps_at_rest(cluster).await, [LostHistory]);
        assert_eq!(count_numbered(cluster, &client).await, 9);
    });
}

#[test]
fn images_that_lack_only_the_order_of_a_wide_files_numbers_raise_the_alarm() {
    usual().tell(async |cluster, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        let mut appenders = Vec::new();
        for bucket in Bucket::all().take(6) {
            let options = AppendOptions { bucket: Some(bucket), ..AppendOptions::default() };
            let appender = client.appender_with(PATH, options).await.unwrap();
            appender.append("-").await.unwrap().await.unwrap();
            appenders.push(appender);
        }
        sleep(3 * SECOND).await;
        let mut before = String::new();
        let lost = async {
            for (appender, letter) in appenders.iter().zip(*b"abcdef") {
                appender.append(vec![letter]).await.unwrap().await.unwrap();
                before = read_numbered(&client, numbered()).await.0;
            }
        };
        roll_back(cluster, false, lost).await;
        assert!(has_lost_history(&client).await, "the order {before} has been lost in silence");
    });
}

#[test]
fn the_numbers_of_concurrent_leases_that_have_ended_wait_for_witnesses_once() {
    usual().tell(async |cluster, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        for bucket in Bucket::all().take(6) {
            let options = AppendOptions { bucket: Some(bucket), ..AppendOptions::default() };
            let appender = client.appender_with(PATH, options).await.unwrap();
            appender.append("a").await.unwrap().await.unwrap();
        }
        sleep(3 * SECOND).await;
        for is_witnessed in [false, true] {
            cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
            sleep(60 * SECOND).await;
            assert!(cluster.leaders_catalog().leases().all(|it| !it.stage.is_open()));
            let page = client.call(&runs_from(cluster, 0)).await;
            assert_eq!(page.is_ok(), is_witnessed, "{page:?}");
            cluster.servers.iter().for_each(|server| server.restart());
            leaps_at_rest(cluster).await;
        }
    });
}

#[test]
fn a_wide_file_is_followed_while_somebody_waits_for_its_numbers() {
    tell(async |cluster, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        let file = cluster.files()[0].id;
        for (number, bucket) in (0..).zip(Bucket::all().take(6)) {
            let options = AppendOptions { bucket: Some(bucket), ..AppendOptions::default() };
            let appender = client.appender_with(PATH, options).await.unwrap();
            cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
            let acknowledged = runtime::now();
            while client
                .call(&AwaitRuns(runs_from(cluster, number), Version(0)))
                .await
                .unwrap()
                .runs
                .is_empty()
            {}
            assert!(acknowledged.elapsed() < 2 * SECOND, "number {number} took {:?}", acknowledged.elapsed());
        }
        let runs = client.call(&runs_from(cluster, 0)).await.unwrap().runs;
        assert!(!runs.is_sorted_by_key(|run| run.lease) && cluster.leaders_catalog().is_followed(file));
        sleep(60 * SECOND).await;
        assert_eq!(leaps_at_rest(cluster).await, []);
        assert!(!cluster.leaders_catalog().is_followed(file));
    });
}

#[test]
fn old_records_are_numbered_when_the_cluster_is_migrated() {
    crate::migration::stored("level-0").after(30 * SECOND).tell(async |cluster, client| {
        cluster.keep_checking_numbers();
        append(cluster, &client, "h").await;
        assert_eq!(leaps_at_rest(cluster).await, []);
        assert_eq!(count_numbered(cluster, &client).await, 8);
    });
}

#[test]
fn a_writer_learns_a_narrow_files_numbers_at_once_and_a_wide_files_within_a_heartbeat() {
    for width in [1, 2] {
        let mut settings = Settings::plain(CHUNK_BYTES);
        settings.client.pack_bytes = 1 << 10;
        Story::on(settings).damaging_disks().tell(async move |cluster, client| {
            client.set_width_limits(PATH, Some(WidthLimits { min: width, max: width })).await.unwrap();
            let appender = client.appender(PATH).await.unwrap();
            let (mut numbers, mut waits) = (Vec::new(), Vec::new());
            for round in 0..6 {
                if round == 3 {
                    leaps_at_rest(cluster).await;
                }
                for ack in [appender.append("a").await.unwrap(), appender.append("b").await.unwrap()] {
                    let (receipt, acknowledged) = (ack.receipt().await.unwrap(), runtime::now());
                    numbers.push(appender.number_of(receipt).await.unwrap().unwrap().0);
                    waits.extend(Some(acknowledged.elapsed()).filter(|wait| !wait.is_zero()));
                }
            }
            assert_eq!(numbers, Vec::from_iter(0..12));
            let (count, longest) = if width == 1 { (2, SECOND / 50) } else { (6, 2 * SECOND) };
            assert!(waits.len() == count && waits.iter().all(|wait| *wait < longest), "{waits:?}");
        });
    }
}
