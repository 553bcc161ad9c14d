//! Starts at a file's end that a fault holds up, while records go on being acknowledged (T14).

use client::{AppendOptions, Appender, Client, Error, Moment, ReadOptions, Start};
use futures::future::join_all;
use protocol::RecordNumber;
use protocol::messages::layout::ListLeases;
use protocol::messages::width::{Bucket, WidthLimits};
use runtime::sleep;
use tallyfs_sim::{Settings, Stop, Story};

use crate::hidden_losses::reopened_seals::{drain, following};
use crate::hidden_losses::story::*;
use crate::kafka_produce::tell_as;

/// Makes the file two leases wide, and gives an appender of each. Both have appended.
async fn widen(client: &Client) -> [Appender; 2] {
    client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
    let mut appenders = std::collections::BTreeMap::new();
    for bucket in Bucket::all() {
        let options = AppendOptions { bucket: Some(bucket), ..AppendOptions::default() };
        let appender = client.appender_with(PATH, options).await.unwrap();
        appenders.insert(appender.append("-").await.unwrap().await.unwrap(), appender);
    }
    [appenders.pop_first(), appenders.pop_last()].map(|it| it.unwrap().1)
}

async fn send(appender: &Appender, letters: &str) {
    for letter in letters.bytes() {
        appender.append(vec![letter]).await.unwrap().await.unwrap();
    }
}

async fn open_followers(client: &Client, starts: &[(Start, bool)]) -> Vec<client::Reader> {
    let open = async |(from, number_order)| {
        client.reader(PATH, ReadOptions { from, number_order, ..following() }).await.unwrap()
    };
    join_all(starts.iter().cloned().map(open)).await
}

#[test]
fn followers_and_a_seek_start_where_the_file_ended_when_they_began_to_wait_for_a_seal() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, "ab").await;
        replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
        sleep(30 * SECOND).await;
        append(cluster, &client, "cdefg").await;
        let starts =
            [(Start::End, false), (Start::Last(2), false), (Start::End, true), (Start::Last(2), true)];
        let appending = async {
            sleep(SECOND).await;
            append(cluster, &client, "hijkl").await;
            replicas.iter().for_each(|server| server.restart());
        };
        let seeking = client.seek_consumer("late", PATH, Start::End, true);
        let (followers, place, ()) = tokio::join!(open_followers(&client, &starts), seeking, appending);
        append(cluster, &client, "m").await;
        for (mut follower, expected) in followers.into_iter().zip(["hijklm", "fghijklm"].repeat(2)) {
            assert_eq!(drain(&mut follower).await, (expected.to_owned(), None));
        }
        assert_eq!(place, Ok(RecordNumber(7)));
    });
}

/// The followers start before anybody has noticed the fault, while the lease is ending, and once it has been skipped.
#[test]
fn followers_of_a_wide_file_get_what_one_lease_takes_while_they_wait_for_the_seal_of_another() {
    for delay in [SECOND / 100, 7 * SECOND, 30 * SECOND] {
        let settings = Settings { disks_by_server: vec![1; 9], ..Settings::plain(CHUNK_BYTES) };
        Story::on(settings).tell(async move |cluster, client| {
            let [_, appender] = &widen(&client).await;
            let leases = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases;
            let stopped = cluster.replicas(&leases[0].lease);
            stopped.iter().for_each(|server| server.stop(Stop::PowerCut));
            sleep(delay).await;
            send(appender, "-").await;
            let appending = async {
                sleep(SECOND / 2).await;
                send(appender, "abc").await;
                sleep(20 * SECOND).await;
                send(appender, "def").await;
                stopped.iter().for_each(|server| server.restart());
            };
            let starts = [(Start::End, false), (Start::End, true), (Start::Last(1), true)];
            let (followers, ()) = tokio::join!(open_followers(&client, &starts), appending);
            send(appender, "g").await;
            for (mut follower, (from, by_number)) in followers.into_iter().zip(starts) {
                let mut read = String::new();
                while !read.ends_with('g') {
                    let record = runtime::timeout(60 * SECOND, follower.next()).await.unwrap();
                    read.push(record.unwrap().unwrap().data[0].into());
                }
                let new = if matches!(from, Start::Last(_)) { read.replace('-', "") } else { read };
                assert_eq!(new, "abcdefg", "{delay:?}, {from:?}, {by_number}");
            }
        });
    }
}

/// One primary's reports are late, so the other lease's new records are numbered before that one's old records.
#[test]
fn a_follower_of_a_wide_file_gets_just_what_is_appended_after_its_start_however_short_its_wait() {
    let settings = Settings { disks_by_server: vec![1; 9], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).tell(async move |cluster, client| {
        let [first, last] = &widen(&client).await;
        let leases = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases;
        stop_reports(cluster, &cluster.replicas(&leases[0].lease)[0]);
        send(first, "-").await;
        let appending = async {
            sleep(SECOND / 2).await;
            send(last, "a").await;
            sleep(SECOND * 3 / 2).await;
            heal_and_lose_heartbeats(cluster);
        };
        let (mut followers, ()) = tokio::join!(open_followers(&client, &[(Start::End, true)]), appending);
        send(first, "b").await;
        for letter in ["a", "b"] {
            let from = Start::Cursor(followers[0].cursor().to_string().parse().unwrap());
            let options = ReadOptions { from, follow: true, ..ReadOptions::default() };
            for reader in [&mut followers[0], &mut client.reader(PATH, options).await.unwrap()] {
                let record = runtime::timeout(60 * SECOND, reader.next()).await.unwrap();
                assert_eq!(record.unwrap().unwrap().data, letter);
            }
        }
    });
}

#[test]
fn followers_that_start_during_a_failover_begin_at_the_failed_leases_end() {
    Story::on(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "abc").await;
        primary.stop(Stop::Crash);
        let starts =
            [(Start::End, false), (Start::Last(1), false), (Start::End, true), (Start::Last(1), true)];
        let followers = open_followers(&client, &starts).await;
        primary.restart();
        append(cluster, &client, "d").await;
        for (mut follower, expected) in followers.into_iter().zip(["d", "cd"].repeat(2)) {
            assert_eq!(drain(&mut follower).await, (expected.to_owned(), None));
        }
    });
}

#[test]
fn kafkas_latest_and_a_seek_skip_nothing_that_a_wide_file_takes_while_they_wait_for_a_seal() {
    for delay in [SECOND / 100, 7 * SECOND] {
        let settings = Settings { disks_by_server: vec![1; 9], clients: 2, ..Settings::plain(CHUNK_BYTES) };
        tell_as(Story::on(settings), async move |cluster, client, [mut gateway, _]| {
            let [_, appender] = &widen(&client).await;
            let end = client.numbers(PATH).await.unwrap().end;
            let leases = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases;
            let stopped = cluster.replicas(&leases[0].lease);
            stopped.iter().for_each(|server| server.stop(Stop::PowerCut));
            sleep(delay).await;
            send(appender, "-").await;
            let appending = async {
                sleep(SECOND).await;
                send(appender, "abc").await;
                sleep(10 * SECOND).await;
                stopped.iter().for_each(|server| server.restart());
            };
            let seeking = client.seek_consumer("late", PATH, Start::End, true);
            let (latest, place, ()) = tokio::join!(gateway.0.list_offset(-1), seeking, appending);
            assert_eq!((latest.unwrap(), place), (Ok(end + 1), Ok(end + 1)), "{delay:?}");
            assert_eq!(gateway.consume(end.0 + 1, end.0 + 4).await.unwrap(), "abc");
        });
    }
}

/// An old record is numbered after a new one, so no number divides them. `check` gets what Kafka's consumers get from `latest`
/// and up to it, and what a native consumer gets after a seek to the end.
fn start_between_interleaved_records(check: fn([&str; 3])) {
    let settings = Settings { disks_by_server: vec![1; 9], clients: 2, ..Settings::plain(CHUNK_BYTES) };
    tell_as(Story::on(settings), async move |cluster, client, [mut gateway, _]| {
        let [first, last] = &widen(&client).await;
        let end = client.numbers(PATH).await.unwrap().end.0;
        let leases = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases;
        stop_reports(cluster, &cluster.replicas(&leases[0].lease)[0]);
        send(first, "o").await;
        let appending = async {
            sleep(SECOND / 2).await;
            send(last, "n").await;
            sleep(SECOND * 3 / 2).await;
            heal_and_lose_heartbeats(cluster);
        };
        let seeking = client.seek_consumer("late", PATH, Start::End, true);
        let (latest, place, ()) = tokio::join!(gateway.0.list_offset(-1), seeking, appending);
        let both = gateway.consume(end, end + 2).await.unwrap();
        let (before_latest, from_latest) = both.split_at((latest.unwrap().unwrap().0 - end) as usize);
        check([from_latest, before_latest, &both[(place.unwrap().0 - end) as usize..]]);
    });
}

/// A job that ends at `latest` must have all the old records, and a consumer must skip no new one.
#[test]
fn kafkas_latest_is_above_an_old_record_that_is_numbered_after_a_new_one_and_a_seek_is_below_both() {
    start_between_interleaved_records(|[_, before_latest, from_seek]| {
        assert!(before_latest.ends_with('o') && from_seek.contains('n'), "{before_latest}, {from_seek}");
    });
}

#[test]
#[should_panic(expected = "a consumer from `latest` skips")] // Known bug W1352
fn kafkas_latest_is_below_a_new_record_that_is_numbered_before_an_old_one() {
    start_between_interleaved_records(|[from_latest, ..]| {
        assert!(from_latest.contains('n'), "a consumer from `latest` skips the new record");
    });
}

const STARTS_AT_THE_END: [(Start, bool); 4] =
    [(Start::End, false), (Start::End, true), (Start::Last(1), false), (Start::Last(1), true)];

/// A paused secondary leaves the first copies of the new records in the old lease, and a paused primary leaves only resends.
#[test]
fn no_start_at_the_end_skips_what_is_sent_while_it_waits_for_a_failover() {
    for paused in [0, 2] {
        let settings = Settings { clients: 2, ..Settings::plain(CHUNK_BYTES) };
        tell_as(Story::on(settings), async move |cluster, client, [mut gateway, _]| {
            let appender = client.appender(PATH).await.unwrap();
            send(&appender, "ab").await;
            let replicas = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
            replicas[paused].machine.pause();
            let appending = async {
                sleep(SECOND / 10).await;
                send(&appender, "cd").await;
            };
            let seeking = client.seek_consumer("late", PATH, Start::End, true);
            let opening = open_followers(&client, &STARTS_AT_THE_END);
            let (followers, place, latest, ()) =
                tokio::join!(opening, seeking, gateway.0.list_offset(-1), appending);
            assert_eq!((latest.unwrap(), place), (Ok(RecordNumber(2)), Ok(RecordNumber(2))));
            let read = join_all(followers.into_iter().map(async |mut it| drain(&mut it).await)).await;
            assert_eq!(read, ["cd", "cd", "bcd", "bcd"].map(|it| (it.to_owned(), None)));
        });
    }
}

/// So it is for a file that waits for its turn among those of a directory, or for a leader.
#[test]
fn a_follower_that_is_opened_late_starts_where_the_file_ended_when_it_was_asked_for() {
    usual().tell(async |cluster, client| {
        let (_, [primary, ..]) = append(cluster, &client, "ab").await;
        let appender = client.appender(PATH).await.unwrap();
        send(&appender, "c").await;
        // The next record is resent within the second of the asking, and so has a stamp from before it.
        let into_second = protocol::TimeOfDay::from(runtime::wall_time());
        sleep(SECOND - into_second.since(into_second.whole_second()) + SECOND / 100).await;
        let asked = Some(Moment::now());
        sleep(SECOND / 20).await;
        primary.stop(Stop::Crash);
        send(&appender, "d").await;
        append(cluster, &client, "efghijkl").await;
        let open = async |(from, number_order)| {
            client.reader(PATH, ReadOptions { from, number_order, asked: asked.clone(), ..following() }).await
        };
        let read = STARTS_AT_THE_END.map(async |start| drain(&mut open(start).await.unwrap()).await);
        let expected = ["defghijkl", "defghijkl", "cdefghijkl", "cdefghijkl"];
        assert_eq!(join_all(read).await, expected.map(|it| (it.to_owned(), None)));

        // No trim passes an open window for resends.
        sleep(30 * SECOND).await;
        let until = protocol::Offset(2 * u64::from(CHUNK_BYTES));
        cluster.release(&cluster.files()[0], until);
        let start = client.trim(PATH, &client::Stop::Seek(until)).await.unwrap();
        assert_eq!(start, until);
        for late in STARTS_AT_THE_END {
            assert_eq!(open(late).await.err(), Some(Error::Trimmed { start }));
        }
    });
}

#[test]
fn the_last_records_are_those_before_the_stop_in_either_order() {
    usual().tell(async |cluster, client| {
        append(cluster, &client, "abcdef").await;
        sleep(SECOND).await;
        let to = Some(client::Stop::Time(runtime::wall_time()));
        append(cluster, &client, "ghijkl").await;
        for number_order in [false, true] {
            let options =
                ReadOptions { from: Start::Last(3), to: to.clone(), number_order, ..Default::default() };
            assert_eq!(read_with(&client, options).await, ("def".to_owned(), None));
        }
    });
}
