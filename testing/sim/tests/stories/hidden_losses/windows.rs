//! A record that was given up on has no stamp, so each window of time that may have had it fails (T10, S16).

use std::rc::Rc;
use std::time::SystemTime;

use client::{Client, Error, ReadOptions, Reader, Split, Start, Stop};
use kafka_protocol::ResponseError;
use protocol::Lease;
use protocol::level::Level;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use protocol::messages::numbers::LeapCause;
use runtime::sleep;
use tallyfs_sim::{Cluster, KafkaConnection, Node, Settings, Story};

use super::old_images::{KNOWN_AGE, append_after_images, wipe};
use super::story::*;
use crate::rolled_back_coordinators::{accept_loss, roll_back};
use crate::times::{read_window, window};

async fn quiet_time() -> SystemTime {
    sleep(3 * SECOND).await;
    let time = runtime::wall_time();
    sleep(3 * SECOND).await;
    time
}

async fn letters_of(mut reader: Reader) -> Result<String, Error> {
    let mut letters = String::new();
    while let Some(record) = reader.next().await? {
        letters.push(record.data[0].into());
    }
    Ok(letters)
}

async fn letters_of_splits(client: &Client, splits: Vec<Split>, allow_gaps: bool) -> Result<String, Error> {
    let mut letters = String::new();
    for mut split in splits {
        split.allow_gaps = allow_gaps;
        letters += &letters_of(client.read_split(&split).await?).await?;
    }
    Ok(letters)
}

/// Reads a window by offset and by number, with a reader and with splits. Each gives `left` if it allows repeats.
async fn expect_window(client: &Client, since: SystemTime, until: SystemTime, left: &str, is_whole: bool) {
    for (number_order, allow_gaps) in [(false, false), (true, false), (false, true), (true, true)] {
        let (from, to) = (Start::Time(since), Some(Stop::Time(until)));
        let splits = match number_order {
            true => client.splits_by_number(PATH, from.clone(), to.clone(), 1).await,
            false => client.splits_between(PATH, Some(since), Some(until), 1).await,
        };
        let options = ReadOptions { from, to, number_order, allow_gaps, ..ReadOptions::default() };
        let read = async { letters_of(client.reader(PATH, options).await?).await }.await;
        for outcome in [read, letters_of_splits(client, splits.unwrap(), allow_gaps).await] {
            if is_whole || allow_gaps {
                assert_eq!(outcome.unwrap(), left);
            } else {
                assert!(
                    matches!(outcome, Err(Error::Lost { .. } | Error::Leapt { .. })),
                    "{left}: {outcome:?}"
                );
            }
        }
    }
}

#[test]
fn each_window_that_borders_on_a_void_fails() {
    usual().tell(async |cluster, client| {
        let mut times = vec![quiet_time().await];
        let (lease, replicas) = append(cluster, &client, "a").await;
        for letter in ["b", "c", "d", "e", "f", "g", "h"] {
            times.push(quiet_time().await);
            append(cluster, &client, letter).await;
        }
        times.push(quiet_time().await);
        while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(lease.first + 1), 1)));
        sleep(60 * SECOND).await;
        let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
        cluster.give_up(&client, &frame).await.unwrap_err();
        client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        sleep(30 * SECOND).await;
        for (nth, left) in ["a", "b", "c", "d", "e", "", "g", "h"].into_iter().enumerate() {
            expect_window(&client, times[nth], times[nth + 1], left, !(4..=6).contains(&nth)).await;
        }

        let from =
            Start::Number(client.seek_consumer("late", PATH, Start::Time(times[5]), true).await.unwrap());
        let read = read_with(&client, ReadOptions { from, ..ReadOptions::default() }).await;
        assert!(matches!(read, (_, Some(Error::Leapt { .. }))), "{read:?}");
    });
}

#[test]
fn a_window_that_starts_after_the_last_record_of_old_images_fails() {
    usual().tell_twins(async |cluster, client| {
        let imaged = append_after_images(cluster, &client, KNOWN_AGE).await;
        let (since, until) = (runtime::wall_time() - 2 * SECOND, runtime::wall_time() + 3 * SECOND);
        imaged.go_back(cluster, 1, wipe).await;
        give_up_as_the_alarm_says(&client).await;
        sleep(60 * SECOND).await;
        expect_window(&client, since, until, "", false).await;

        let since = quiet_time().await;
        append(cluster, &client, "A").await;
        expect_window(&client, since, quiet_time().await, "A", true).await;
    });
}

/// Gives up on "n", whose lease had reported only "ab". Below level 3 its leap comes before "c". Returns a time just before "j".
async fn lose_a_record_far_beyond_its_leap(cluster: &Cluster, client: &Client) -> SystemTime {
    let (lease, replicas) = append(cluster, client, "ab").await;
    sleep(2 * SECOND).await;
    stop_reports(cluster, &replicas[0]);
    append(cluster, client, "cdefghi").await;
    sleep(SECOND / 5).await;
    let time = runtime::wall_time();
    sleep(SECOND / 5).await;
    append(cluster, client, "jklmno").await;
    while_down(&replicas, || replicas.iter().for_each(|it| rot(it, lease.id.handle(lease.first + 3), 1)));
    heal_and_give_up(cluster, client).await;
    sleep(60 * SECOND).await;
    time
}

async fn expect_a_loss_by_number(client: &Client, from: Start, left: &str) {
    let options = ReadOptions { from: from.clone(), number_order: true, ..ReadOptions::default() };
    let read = async |options| letters_of(client.reader(PATH, options).await?).await;
    let splits = client.splits_by_number(PATH, from.clone(), None, 1).await.unwrap();
    let moved = Start::Number(client.seek_consumer("moved", PATH, from, true).await.unwrap());
    for outcome in [
        read(options.clone()).await,
        letters_of_splits(client, splits, false).await,
        read(ReadOptions { from: moved, ..options.clone() }).await,
    ] {
        assert!(matches!(outcome, Err(Error::Lost { .. } | Error::Leapt { .. })), "{outcome:?}");
    }
    assert_eq!(read(ReadOptions { allow_gaps: true, ..options }).await.unwrap(), left);
}

async fn expect_no_loss_by_number(client: &Client, from: Start, letters: &str) {
    let options = ReadOptions { from, number_order: true, ..ReadOptions::default() };
    assert_eq!(read_with(client, options).await, (letters.to_owned(), None));
}

#[test]
fn a_read_by_number_from_a_time_is_told_of_a_loss_whose_leap_is_behind_it() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        let time = lose_a_record_far_beyond_its_leap(cluster, &client).await;
        expect_a_loss_by_number(&client, Start::Time(time), "jklmo").await;
        let last = ReadOptions { from: Start::Last(3), number_order: true, ..ReadOptions::default() };
        assert!(matches!(client.reader(PATH, last).await, Err(Error::Lost { .. })));
        let later = quiet_time().await;
        append(cluster, &client, "A").await;
        expect_no_loss_by_number(&client, Start::Time(later), "A").await;
        expect_no_loss_by_number(&client, Start::Last(2), "oA").await;
    });
}

/// The numbers leap after "b", and the loss is after "m".
#[test]
fn a_read_from_a_number_between_a_leap_and_its_loss_is_told() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let read = async |from, to: Option<_>, allow_gaps| {
            let (from, to) = (Start::Number(from), to.map(Stop::Number));
            let options = ReadOptions { from, to, allow_gaps, ..ReadOptions::default() };
            letters_of(client.reader(PATH, options).await?).await
        };
        let Err(Error::Leapt { to: c, .. }) = read(protocol::RecordNumber(0), None, false).await else {
            panic!("the numbers don't leap")
        };
        let rest = "cdefghijklmo";
        assert_eq!(read(c, None, false).await.unwrap(), rest);
        for nth in 1..=10 {
            let (from, m) = (c + nth as u64, c + 10);
            for to in [None, Some(m + 1)] {
                assert!(matches!(read(from, to, false).await, Err(Error::Lost { .. })), "{from} to {to:?}");
            }
            assert_eq!(read(from, Some(m), false).await.unwrap(), rest[nth..10]);
            assert_eq!(read(from, None, true).await.unwrap(), rest[nth..]);
            let splits = client.splits_by_number(PATH, Start::Number(from), None, 1).await.unwrap();
            assert!(matches!(letters_of_splits(&client, splits, false).await, Err(Error::Lost { .. })));
            let moved = client.seek_consumer("moved", PATH, Start::Number(from), true).await;
            assert!(matches!(moved, Err(Error::Lost { .. })), "{moved:?}");
        }
        assert_eq!(read(c + 11, None, false).await.unwrap(), "o");
    });
}

#[test]
fn a_trim_that_passes_a_leap_but_not_its_loss_leaves_new_readers_stopped() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let chunks = |count: u32| Stop::Seek(protocol::Offset((count * CHUNK_BYTES).into()));
        client.trim(PATH, &chunks(2)).await.unwrap();
        expect_a_loss_by_number(&client, Start::Beginning, "ijklmo").await;
        crate::leaps::expect_leap_at_the_start(&client, LeapCause::GivenUp, "ijklmo").await;
        append(cluster, &client, "A").await;
        client.trim(PATH, &chunks(4)).await.unwrap();
        expect_no_loss_by_number(&client, Start::Beginning, "A").await;
    });
}

async fn kafka_connection(cluster: &Rc<Cluster>) -> KafkaConnection {
    cluster.serve_kafka(&cluster.operator);
    sleep(2 * SECOND).await;
    KafkaConnection::open(&cluster.operator, &cluster.files()[0]).await.unwrap()
}

#[test]
fn kafka_gives_no_offset_for_a_time_if_a_consumer_would_pass_a_loss_from_there() {
    let ms = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as i64;
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async move |cluster, client| {
        let earlier = quiet_time().await;
        let time = lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let later = quiet_time().await;
        let mut kafka = kafka_connection(cluster).await;
        assert_eq!(kafka.list_offset(ms(time)).await.unwrap(), Err(ResponseError::InvalidRecord));
        let numbers = client.numbers(PATH).await.unwrap();
        append(cluster, &client, "A").await;
        assert_eq!(kafka.list_offset(ms(earlier)).await.unwrap(), Ok(numbers.start));
        assert_eq!(kafka.list_offset(ms(later)).await.unwrap(), Ok(numbers.end));
    });
}

#[test]
fn a_kafka_seek_between_a_leap_and_its_loss_is_told_and_then_gets_every_later_offset() {
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let end = client.numbers(PATH).await.unwrap().end;
        let mut kafka = kafka_connection(cluster).await;
        assert!(kafka.fetch(protocol::RecordNumber(0), end).await.is_err());
        let from = protocol::RecordNumber(end.0 - 6);
        let error = kafka.fetch(from, end).await.map(|records| records.len()).unwrap_err();
        assert_eq!(error.to_string(), format!("a fetch from {from} gives InvalidRecord"));
        let numbers = kafka.fetch(from, end).await.unwrap().into_iter().map(|(number, _)| number.0);
        assert!(numbers.eq(from.0..end.0));
    });
}

#[test]
fn kafkas_earliest_offset_stays_at_a_leap_until_its_loss_is_trimmed() {
    const EARLIEST: i64 = -2;
    at_level_2(Settings::plain(CHUNK_BYTES)).tell(async |cluster, client| {
        lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let chunks = |count: u32| Stop::Seek(protocol::Offset((count * CHUNK_BYTES).into()));
        client.trim(PATH, &chunks(2)).await.unwrap();
        let mut kafka = kafka_connection(cluster).await;
        let end = client.numbers(PATH).await.unwrap().end;
        let earliest = kafka.list_offset(EARLIEST).await.unwrap().unwrap();
        let error = kafka.fetch(earliest, end).await.map(|records| records.len()).unwrap_err();
        assert_eq!(error.to_string(), format!("a fetch from {earliest} gives InvalidRecord"));
        append(cluster, &client, "A").await;
        client.trim(PATH, &chunks(4)).await.unwrap();
        assert_eq!(kafka.list_offset(EARLIEST).await.unwrap(), Ok(end));
    });
}

#[test]
fn kafka_and_new_readers_get_what_precedes_a_loss_and_stop_there_until_it_is_trimmed() {
    const EARLIEST: i64 = -2;
    usual().tell(async |cluster, client| {
        let time = lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as i64;
        let chunks = |count: u32| Stop::Seek(protocol::Offset((count * CHUNK_BYTES).into()));
        let (leap, end) = (protocol::RecordNumber(13), client.numbers(PATH).await.unwrap().end);
        let mut kafka = kafka_connection(cluster).await;
        for (trimmed, asked, left) in [(0, ms, "jklm"), (2, EARLIEST, "ijklm"), (3, EARLIEST, "m")] {
            client.trim(PATH, &chunks(trimmed)).await.unwrap();
            let start = kafka.list_offset(asked).await.unwrap().unwrap();
            assert_eq!(start + left.len() as u64, leap);
            let error = kafka.fetch(start, end).await.map(|records| records.len()).unwrap_err();
            assert_eq!(error.to_string(), format!("a fetch from {leap} gives InvalidRecord"));
        }
        expect_a_loss_by_number(&client, Start::Beginning, "mo").await;
        append(cluster, &client, "A").await;
        client.trim(PATH, &chunks(4)).await.unwrap();
        assert_eq!(kafka.list_offset(EARLIEST).await.unwrap(), Ok(end));
        expect_no_loss_by_number(&client, Start::Beginning, "A").await;
    });
}

#[test]
fn a_read_from_any_number_before_a_loss_stops_just_there() {
    usual().tell(async |cluster, client| {
        cluster.keep_checking_numbers();
        let time = lose_a_record_far_beyond_its_leap(cluster, &client).await;
        let before = "abcdefghijklm";
        let numbers =
            (0..=before.len()).map(|nth| (Start::Number(protocol::RecordNumber(nth as u64)), &before[nth..]));
        let end = client.numbers(PATH).await.unwrap().end;
        for (from, expected) in numbers.chain([(Start::Time(time), "jklm"), (Start::Last(3), "lm")]) {
            let (letters, error) =
                read_with(&client, ReadOptions { from, number_order: true, ..Default::default() }).await;
            let is_told =
                matches!(error, Some(Error::Leapt { from, to, .. }) if from.0 == 13 && to + 1 == end);
            assert!(letters == expected && is_told, "a reader gets {letters}, and {error:?}");
        }
        expect_no_loss_by_number(&client, Start::Last(1), "o").await;
    });
}

#[test]
fn a_read_by_number_from_a_time_in_a_lost_history_is_told() {
    usual().tell(async |cluster, client| {
        append(cluster, &client, "ab").await;
        let mut time = quiet_time().await;
        let lost = async {
            sleep(700 * SECOND).await;
            time = quiet_time().await;
            append(cluster, &client, "cd").await;
        };
        roll_back(cluster, false, lost).await;
        sleep(20 * SECOND).await;
        accept_loss(&client).await;
        sleep(30 * SECOND).await;
        let later = quiet_time().await;
        append(cluster, &client, "AB").await;
        expect_a_loss_by_number(&client, Start::Time(time), "AB").await;
        expect_no_loss_by_number(&client, Start::Time(later), "AB").await;
    });
}

#[test]
fn each_window_that_may_have_had_records_of_a_lost_history_fails() {
    // The lease of "b" is still open in the history that survives, or else has lapsed.
    for (before_image, after_image) in [(4 * SECOND, 100 * SECOND), (104 * SECOND, SECOND)] {
        usual().tell(async move |cluster, client| {
            let mut times = vec![quiet_time().await];
            append(cluster, &client, "a").await;
            times.push(quiet_time().await);
            append(cluster, &client, "b").await;
            sleep(before_image).await;
            let lost = async {
                sleep(after_image).await;
                times.push(quiet_time().await);
                append(cluster, &client, "cd").await;
                times.push(quiet_time().await);
            };
            roll_back(cluster, false, lost).await;
            sleep(20 * SECOND).await;
            accept_loss(&client).await;
            sleep(30 * SECOND).await;
            let accepted = quiet_time().await;
            for letters in ["", "A"] {
                if !letters.is_empty() {
                    append(cluster, &client, letters).await;
                }
                let now = quiet_time().await;
                expect_window(&client, times[0], times[1], "a", true).await;
                expect_window(&client, times[2], times[3], "", false).await;
                expect_window(&client, times[1], now, &format!("b{letters}"), false).await;
                expect_window(&client, accepted, now, letters, true).await;
                for (since, is_whole) in [(times[2], false), (accepted, true)] {
                    let options = ReadOptions { from: Start::Time(since), ..ReadOptions::default() };
                    let read = async { letters_of(client.reader(PATH, options).await?).await }.await;
                    let splits = client.splits_between(PATH, Some(since), None, 1).await.unwrap();
                    for outcome in [read, letters_of_splits(&client, splits, false).await] {
                        match is_whole {
                            true => assert_eq!(outcome.unwrap(), letters),
                            false => assert!(matches!(outcome, Err(Error::Lost { .. })), "{outcome:?}"),
                        }
                    }
                }
            }
        });
    }
}

#[test]
fn a_read_that_resumes_from_an_offset_is_told_of_a_lost_history_that_it_would_cross() {
    usual().tell(async |cluster, client| {
        append(cluster, &client, "abc").await;
        sleep(3 * SECOND).await;
        let lost = async {
            sleep(100 * SECOND).await;
            append(cluster, &client, "de").await;
        };
        roll_back(cluster, false, lost).await;
        accept_loss(&client).await;
        sleep(30 * SECOND).await;
        append(cluster, &client, "AB").await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        let mut after = async || reader.next().await.unwrap().unwrap().offset + 1;
        let [after_a, after_b, after_c, after_the_loss] =
            [after().await, after().await, after().await, after().await];
        let read = async |from, to, allow_gaps| {
            let options = ReadOptions { from, to, allow_gaps, ..ReadOptions::default() };
            letters_of(client.reader(PATH, options).await?).await
        };
        for (offset, left) in [(after_a, "bcAB"), (after_c, "AB")] {
            let outcome = read(Start::Offset(offset), None, false).await;
            assert!(matches!(outcome, Err(Error::Lost { .. })), "{outcome:?}");
            assert_eq!(read(Start::Offset(offset), None, true).await.unwrap(), left);
            assert_eq!(read(Start::Seek(offset), None, false).await.unwrap(), left);
        }
        assert_eq!(read(Start::Offset(after_a), Some(Stop::Offset(after_b)), false).await.unwrap(), "b");
        assert_eq!(read(Start::Offset(after_the_loss), None, false).await.unwrap(), "B");
    });
}

#[test]
fn a_window_fails_for_a_loss_of_a_whole_chunk() {
    usual().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcde").await;
        let since = quiet_time().await;
        append(cluster, &client, "f").await;
        let until = quiet_time().await;
        lose_a_whole_chunk(&client, lease.id.handle(lease.first + 1), &servers).await;
        let later = quiet_time().await;
        append(cluster, &client, "A").await;
        expect_window(&client, since, until, "", false).await;
        expect_window(&client, later, quiet_time().await, "A", true).await;
    });
}

async fn lose_a_whole_chunk(client: &Client, handle: protocol::Handle, servers: &[Rc<Node>]) {
    while_down(servers, || {
        for server in servers {
            let replica = server.stored_replica(handle).unwrap();
            replica.disk.remove_tree(replica.name.path(&server.disks[0].0));
        }
    });
    for _ in 0..=servers.len() {
        sleep(60 * SECOND).await;
        for frame in client.call(&GetRepairInfo).await.unwrap().unreadable_frames {
            client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
        }
    }
}

#[test]
fn readers_that_start_within_a_lost_end_or_at_the_last_records_are_told_of_it() {
    usual().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        let first = reader.next().await.unwrap().unwrap().offset;
        quiet_time().await;
        lose_a_whole_chunk(&client, lease.id.handle(lease.first), &servers).await;
        for letters in ["", "A"] {
            if !letters.is_empty() {
                append(cluster, &client, letters).await;
            }
            let from_the_end = ReadOptions { from: Start::End, ..ReadOptions::default() };
            let from = Start::Cursor(client.reader(PATH, from_the_end).await.unwrap().cursor());
            assert_eq!(
                read_with(&client, ReadOptions { from, ..ReadOptions::default() }).await,
                (String::new(), None)
            );
            for from in [Start::Cursor(reader.cursor()), Start::Offset(first + 1), Start::Last(10)] {
                let options = ReadOptions { from: from.clone(), ..ReadOptions::default() };
                let read = async |options| letters_of(client.reader(PATH, options).await?).await;
                let outcome = read(options.clone()).await;
                assert!(matches!(outcome, Err(Error::Lost { .. })), "{from:?}: {outcome:?}");
                assert_eq!(read(ReadOptions { allow_gaps: true, ..options }).await.unwrap(), letters);
            }
        }
    });
}

/// "c" and "d" are only on a primary, whose seal is provisional until its disk is lost. Their writer then resends them.
fn read_through_a_second_seal(level: protocol::level::Level, has_successor: bool) {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.cluster.level = level.into();
    settings.chunkserver.replication.batch_bytes = 1;
    Story::on(settings).damaging_disks().tell(async move |cluster, client| {
        let (_, [primary, secondaries @ ..]) = append(cluster, &client, "a").await;
        let others = Vec::from_iter(cluster.servers.iter().filter(|it| it.addr != primary.addr).cloned());
        let patient = client::AppendOptions { give_up_after: 300 * SECOND, ..Default::default() };
        let other = cluster.operator_client().appender_with(PATH, patient.clone()).await.unwrap();
        cluster.append(&other, "b".into()).await.unwrap().await.unwrap();
        let appender = client.appender_with(PATH, patient).await.unwrap();
        cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
        // A successor makes even a read by offset wait for the seal.
        if !has_successor {
            let is_spare = |node: &&Rc<Node>| secondaries.iter().all(|it| it.addr != node.addr);
            others.iter().filter(is_spare).for_each(|node| node.stop(tallyfs_sim::Stop::PowerCut));
            sleep(10 * SECOND).await;
        }
        secondaries.iter().for_each(|node| node.machine.pause());
        let _c = cluster.append(&appender, "c".into()).await.unwrap();
        sleep(SECOND / if has_successor { 200 } else { 20 }).await;
        let _d = cluster.append(&other, "d".into()).await.unwrap();
        sleep(SECOND / 25).await;
        let running = if has_successor { &others[..] } else { &secondaries[..] };
        running.iter().for_each(|node| node.stop(tallyfs_sim::Stop::PowerCut));
        sleep(5 * SECOND).await;
        // Only a reader that allows repeats is given what the seal may cut.
        let lenient = ReadOptions { allow_repeats: true, ..ReadOptions::default() };
        let mut early = client.reader(PATH, lenient).await.unwrap();
        for _ in 0..4 {
            early.next().await.unwrap();
        }
        let last = early.next().await.unwrap().unwrap();
        let time = last.time.unwrap();
        let options = |from| ReadOptions { from, give_up_after: 300 * SECOND, ..ReadOptions::default() };
        let by_offset = letters_of(client.reader(PATH, options(Start::Beginning)).await.unwrap());
        let by_number = client.reader(PATH, ReadOptions { number_order: true, ..options(Start::Time(time)) });
        let cutting = async {
            sleep(2 * SECOND).await;
            while_down(std::slice::from_ref(&primary), || wipe(&primary));
            others.iter().for_each(|node| node.restart());
            sleep(90 * SECOND).await;
        };
        let (by_number, by_offset, ()) = tokio::join!(by_number, by_offset, cutting);
        // A bounded read leaves out any lease that was granted after it began.
        let (by_offset, whole) = (by_offset.unwrap(), read(&client).await.0);
        assert!(by_offset.len() >= 3 && whole.starts_with(&by_offset), "{by_offset} of {whole}");
        assert!(whole == "abbcd" || whole == "abbdc", "{whole}");
        assert_eq!(letters_of(by_number.unwrap()).await.as_deref(), Ok(&whole[3..]));
    });
}

#[test]
fn readers_that_wait_through_a_second_seal_neither_skip_nor_repeat_a_record() {
    for has_successor in [false, true] {
        read_through_a_second_seal(Level(2), has_successor);
        read_through_a_second_seal(Level::NEWEST, has_successor);
    }
}

/// Nothing on the disks says that "c" was the last record to be acknowledged.
#[test]
fn a_reader_that_resumes_just_after_a_void_that_ends_its_lease_is_told_of_it() {
    usual().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        sleep(2 * SECOND).await;
        stop_reports(cluster, &servers[0]);
        append(cluster, &client, "c").await;
        while_down(&servers, || servers.iter().for_each(|it| rot(it, lease.id.handle(lease.first), 2)));
        heal_and_give_up(cluster, &client).await;
        sleep(60 * SECOND).await;
        let read = async |from| read_with(&client, ReadOptions { from, ..ReadOptions::default() }).await;
        let at_the_end = ReadOptions { from: Start::End, ..ReadOptions::default() };
        let later = client.reader(PATH, at_the_end).await.unwrap().cursor();
        append(cluster, &client, "A").await;
        let outcome = read(Start::Offset(protocol::Offset(3 * FRAME_BYTES as u64))).await;
        let (_, Some(Error::Lost { to, .. })) = outcome else { panic!("{outcome:?}") };
        for from in [Start::Offset(to), Start::Cursor(later)] {
            assert_eq!(read(from).await, ("A".to_owned(), None));
        }
    });
}

/// The chunk with this number loses these frames on all its disks, and an operator lets the seal go past them.
async fn lose_frames(cluster: &Cluster, client: &Client, lease: &Lease, chunk: u32, frames: &[usize]) {
    let (replicas, handle) = (cluster.replicas(lease), lease.id.handle(lease.first + chunk));
    while_down(&replicas, || {
        for node in &replicas {
            frames.iter().for_each(|it| node.stored_replica(handle).unwrap().rot(it * FRAME_BYTES + 1));
        }
    });
    heal_and_give_up(cluster, client).await;
    sleep(60 * SECOND).await;
}

/// Appends the alphabet with no chunk recorded, and gives a time before each letter.
async fn append_at_times(cluster: &Cluster, client: &Client) -> (Lease, Vec<SystemTime>) {
    let mut times = vec![quiet_time().await];
    let (lease, [primary, ..]) = append(cluster, client, "a").await;
    sleep(2 * SECOND).await;
    stop_reports(cluster, &primary);
    for letter in ALPHABET[1..].split_inclusive(|_| true) {
        sleep(SECOND / 100).await;
        times.push(runtime::wall_time());
        sleep(SECOND / 100).await;
        append(cluster, client, letter).await;
    }
    (lease, times)
}

#[test]
fn windows_of_one_record_meet_around_a_chunk_that_has_lost_its_end() {
    for (chunk, lost) in [(2, 'l'), (4, 't')] {
        usual().tell(async move |cluster, client| {
            let (lease, times) = append_at_times(cluster, &client).await;
            lose_frames(cluster, &client, &lease, chunk, &[3, 4]).await;
            let mut letters = String::new();
            for (nth, since) in times.iter().enumerate() {
                let to = times.get(nth + 1).copied().map(Stop::Time);
                let options = ReadOptions { to, allow_gaps: true, ..window(*since, *since) };
                letters += &read_with(&client, options).await.0;
            }
            assert_eq!(letters, ALPHABET.replace(lost, ""));
        });
    }
}

#[test]
fn a_pad_that_a_seal_has_made_afresh_moves_no_time() {
    for chunk in [0, 4] {
        usual().tell(async move |cluster, client| {
            let (lease, times) = append_at_times(cluster, &client).await;
            lose_frames(cluster, &client, &lease, chunk, &[4]).await;
            for (nth, pair) in times.windows(2).enumerate() {
                assert_eq!(read_window(&client, pair[0], pair[1]).await, ALPHABET[nth..=nth]);
            }
        });
    }
}

/// Skips the file's lease, which moves its offsets beyond 26 bits. Chunks of this size then mostly start between the offsets that
/// a stamped header can hold. The letter is resent, with the start of such a chunk as its bound.
async fn resend_at_a_large_offset(cluster: &Cluster, client: &Client, letter: &str) -> Lease {
    let (_, replicas) = append(cluster, client, "a").await;
    replicas.iter().for_each(|it| it.stop(tallyfs_sim::Stop::PowerCut));
    sleep(30 * SECOND).await;
    append(cluster, client, "bcde").await;
    replicas.iter().for_each(|it| it.restart());
    sleep(10 * SECOND).await;
    let (lease, [primary, ..]) = append(cluster, client, "f").await;
    assert!(cluster.chunk_size().start_of(lease.first).0 > 1 << 26);
    sleep(10 * SECOND).await;
    primary.machine.pause();
    let (lease, _) = append(cluster, client, letter).await;
    primary.machine.resume();
    lease
}

const ODD_CHUNK_BYTES: u32 = CHUNK_BYTES + 1;

#[test]
fn a_resend_keeps_its_time_whatever_the_chunk_size_and_the_offset() {
    for level in [Level(3), Level::NEWEST] {
        let mut settings = Settings::plain(ODD_CHUNK_BYTES);
        settings.cluster.level = level.into();
        Story::on(settings).tell(async move |cluster, client| {
            resend_at_a_large_offset(cluster, &client, "R").await;
            let until = quiet_time().await;
            let options = ReadOptions { from: Start::Last(1), ..ReadOptions::default() };
            let resend = client.reader(PATH, options).await.unwrap().next().await.unwrap().unwrap();
            assert_eq!(
                resend.time.is_some(),
                level == Level::NEWEST,
                "the previous level has no room for it"
            );
            assert_eq!(read(&client).await, ("abcdefR".to_owned(), None));
            if level == Level::NEWEST {
                assert_eq!(read_window(&client, until - 5 * SECOND, until).await, "R");
            }
        });
    }
}

#[test]
fn a_pad_that_a_seal_has_made_afresh_moves_no_time_in_a_chunk_that_begins_with_no_stamp() {
    let mut settings = Settings::plain(ODD_CHUNK_BYTES);
    settings.cluster.level = Level(3).into();
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let since = quiet_time().await;
        let lease = resend_at_a_large_offset(cluster, &client, "R").await;
        append(cluster, &client, "g").await;
        sleep(3 * SECOND).await;
        let until = runtime::wall_time();
        sleep(SECOND / 10).await;
        stop_reports(cluster, &cluster.replicas(&lease)[0]);
        append(cluster, &client, "hijk").await;
        lose_frames(cluster, &client, &lease, 0, &[4]).await;
        assert_eq!(read_window(&client, since, until).await, "abcdefRg");
    });
}

/// Only the first chunk is recorded before the seal, so the search for a later time leaves it out, and begins at the damaged one.
#[test]
fn windows_meet_though_a_chunk_has_lost_its_last_record_and_its_pad() {
    usual().tell(async |cluster, client| {
        let mut since = quiet_time().await;
        let (lease, [primary, ..]) = append(cluster, &client, "abcde").await;
        sleep(SECOND * 3 / 2).await;
        stop_reports(cluster, &primary);
        append(cluster, &client, &ALPHABET[5..]).await;
        let ended = runtime::wall_time();
        lose_frames(cluster, &client, &lease, 1, &[3, 4]).await;
        let mut letters = String::new();
        for until in [ended + SECOND / 10, ended + 10 * SECOND, runtime::wall_time()] {
            letters += &read_with(&client, ReadOptions { allow_gaps: true, ..window(since, until) }).await.0;
            since = until;
        }
        assert_eq!(letters, ALPHABET.replace('h', ""));
    });
}
