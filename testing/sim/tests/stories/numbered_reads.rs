//! Reading in the order of numbers (T9). `leaps.rs` and `reopened_seals.rs` read through their faults in this way too.

use client::{AppendOptions, Client, Error, ReadOptions, Start, Stop};
use protocol::RecordNumber;
use protocol::messages::width::{Bucket, WidthLimits};
use runtime::sleep;
use tallyfs_sim::{Settings, Story};

use crate::hidden_losses::reopened_seals::drain;
use crate::hidden_losses::story::*;

pub fn numbered() -> ReadOptions {
    ReadOptions { number_order: true, ..ReadOptions::default() }
}

pub async fn read_numbered(client: &Client, options: ReadOptions) -> (String, Option<Error>) {
    drain(&mut client.reader(PATH, options).await.unwrap()).await
}

/// Checks that the file has these letters in the order of numbers, wherever a read starts or stops.
pub async fn expect_by_number(client: &Client, letters: &str) {
    let mut reader = client.reader(PATH, numbered()).await.unwrap();
    for at in 0..=letters.len() {
        let (number, cursor) = (reader.next_number().unwrap(), reader.cursor().to_string().parse().unwrap());
        for from in [Start::Number(number), Start::Cursor(cursor), Start::Last((letters.len() - at) as u64)] {
            let read = read_numbered(client, ReadOptions { from: from.clone(), ..numbered() }).await;
            assert_eq!(read, (letters[at..].to_owned(), None), "{from:?}");
        }
        let to = Some(Stop::Number(number));
        assert_eq!(
            read_numbered(client, ReadOptions { to, ..numbered() }).await,
            (letters[..at].to_owned(), None)
        );
        assert_eq!(
            reader.next().await.unwrap().map(|record| record.data[0]),
            letters.as_bytes().get(at).copied()
        );
    }
    let mut joined = String::new();
    for split in client.splits_by_number(PATH, Start::Beginning, None, 1).await.unwrap() {
        let (letters, error) = drain(&mut client.read_split(&split).await.unwrap()).await;
        assert_eq!(error, None);
        joined += &letters;
    }
    assert_eq!(joined, letters);
}

#[test]
fn a_numbered_follower_of_a_narrow_file_needs_no_heartbeat() {
    usual().tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, "a").await;
        let mut follower = client.reader(PATH, ReadOptions { follow: true, ..numbered() }).await.unwrap();
        assert_eq!(follower.next().await.unwrap().unwrap().number, Some(RecordNumber(0)));
        stop_reports(cluster, &replicas[0]);
        for (number, letter) in (1..).zip(["b", "c", "d", "e", "f"]) {
            append(cluster, &client, letter).await;
            let record = runtime::timeout(SECOND / 10, follower.next()).await.unwrap().unwrap().unwrap();
            assert_eq!((record.number, &record.data[..1]), (Some(RecordNumber(number)), letter.as_bytes()));
        }
        while_down(&replicas[..1], || {});
        heal_and_lose_heartbeats(cluster);
        append(cluster, &client, "gh").await;
        assert_eq!(drain(&mut follower).await, ("gh".to_owned(), None));
        expect_by_number(&client, "abcdefgh").await;
    });
}

#[test]
fn every_reader_of_a_wide_file_gets_the_order_that_its_follower_did() {
    usual().tell(async |_, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 2, max: 2 })).await.unwrap();
        let mut follower = client.reader(PATH, ReadOptions { follow: true, ..numbered() }).await.unwrap();
        let writing = async {
            for letter in b'a'..=b'l' {
                let options =
                    AppendOptions { bucket: Some(Bucket::of(&[letter])), ..AppendOptions::default() };
                client
                    .appender_with(PATH, options)
                    .await
                    .unwrap()
                    .append(vec![letter; 900])
                    .await
                    .unwrap()
                    .await
                    .unwrap();
                sleep(2 * SECOND).await;
            }
        };
        let ((letters, error), ()) = tokio::join!(drain(&mut follower), writing);
        assert_eq!((letters.as_str(), error), ("abcdefghijkl", None));
        assert_ne!(read_numbered(&client, ReadOptions::default()).await.0, letters, "the file wasn't wide");
        expect_by_number(&client, &letters).await;
    });
}

#[test]
fn a_reader_whose_next_number_is_trimmed_is_told_where_the_file_is_whole() {
    usual().tell(async |cluster, client| {
        append(cluster, &client, "abcdefghij").await;
        sleep(3 * SECOND).await;
        let mut early = client.reader(PATH, numbered()).await.unwrap();
        client.trim(PATH, &Stop::Offset(client::Offset(CHUNK_BYTES.into()))).await.unwrap();
        let trimmed = (String::new(), Some(Error::NumberTrimmed { first: RecordNumber(4) }));
        assert_eq!(drain(&mut early).await, trimmed);
        assert_eq!(
            read_numbered(&client, ReadOptions { from: Start::Number(RecordNumber(3)), ..numbered() }).await,
            trimmed
        );
        assert_eq!(client.numbers(PATH).await, Ok(RecordNumber(4)..RecordNumber(10)));
        expect_by_number(&client, "efghij").await;

        let by_offset = client.reader(PATH, ReadOptions::default()).await.unwrap().cursor();
        for from in [Start::Offset(by_offset.offset()), Start::Cursor(by_offset)] {
            assert!(matches!(
                client.reader(PATH, ReadOptions { from, ..numbered() }).await,
                Err(Error::Invalid(_))
            ));
        }
        assert!(matches!(client.trim(PATH, &Stop::Cursor(early.cursor())).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_reader_of_a_trimmed_wide_file_passes_only_the_trim_that_it_began_after() {
    usual().tell(async |cluster, client| {
        client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
        let mut leases = std::collections::BTreeMap::new();
        for name in 0..16 {
            let options = AppendOptions { bucket: Some(Bucket::of(&[name])), ..AppendOptions::default() };
            let appender = client.appender_with(PATH, options).await.unwrap();
            let offset = appender.append("-").await.unwrap().await.unwrap();
            leases.insert(cluster.chunk_size().index_of(offset), appender);
        }
        assert_eq!(leases.len(), 3);
        // The lowest lease gets the highest number, so the second trim takes only numbers below those of the first.
        client.numbers(PATH).await.unwrap();
        leases.values().next().unwrap().append("z").await.unwrap().await.unwrap();
        client.set_width_limits(PATH, Some(WidthLimits { min: 1, max: 1 })).await.unwrap();
        sleep(5 * SECOND).await;
        let trim = async |lease| {
            let start = cluster.chunk_size().start_of(*leases.keys().nth(lease).unwrap());
            cluster.force_trim(&cluster.files()[0], start).await;
        };

        trim(1).await;
        let (left, _) = read_numbered(&client, ReadOptions::default()).await;
        let mut early = client.reader(PATH, numbered()).await.unwrap();
        let resuming =
            ReadOptions { from: Start::Cursor(early.cursor().to_string().parse().unwrap()), ..numbered() };
        assert_eq!(read_numbered(&client, resuming.clone()).await, (left.clone(), None));
        let splits = client.splits_by_number(PATH, Start::Beginning, None, u64::MAX).await.unwrap();
        assert_eq!(drain(&mut client.read_split(&splits[0]).await.unwrap()).await, (left, None));

        trim(2).await;
        let mut resumed = client.reader(PATH, resuming).await.unwrap();
        for reader in [&mut early, &mut resumed, &mut client.read_split(&splits[0]).await.unwrap()] {
            assert!(matches!(drain(reader).await, (_, Some(Error::NumberTrimmed { .. }))));
        }
    });
}

#[test]
fn a_read_can_start_at_a_number_in_a_chunk_that_the_catalog_has_yet_to_hear_of() {
    usual().tell(async |cluster, client| {
        append_unreported(cluster, &client).await;
        let began = runtime::now();
        for first in [4, 5, 13] {
            let options = ReadOptions { from: Start::Number(RecordNumber(first)), ..numbered() };
            assert_eq!(read_numbered(&client, options).await, (ALPHABET[first as usize..].to_owned(), None));
        }
        assert!(began.elapsed() < SECOND, "the reads waited for the lease's seal");
    });
}

/// Either a secondary dies before any heartbeat has reported the last records, or the primary does after one has.
#[test]
fn a_seal_that_ends_at_its_mark_is_read_by_number_and_in_a_snapshot_while_one_of_only_three_servers_is_dead()
{
    for (slot, letters, quiet_time) in [(1, "ab", 0), (2, ALPHABET, 0), (0, "ab", 2)] {
        let settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(CHUNK_BYTES) };
        Story::on(settings).tell(async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, letters).await;
            sleep(quiet_time * SECOND).await;
            replicas[slot].stop(tallyfs_sim::Stop::PowerCut);
            sleep(20 * SECOND).await;
            let whole = (letters.to_owned(), None);
            assert_eq!(read_numbered(&client, numbered()).await, whole);
            client.create_snapshot(PATH, "degraded").await.unwrap();
            let snapshot = client.at_snapshot("degraded");
            assert_eq!(read_numbered(&snapshot, numbered()).await, whole);
            assert!(cluster.leaders_catalog().provisional(lease.id).is_some());

            replicas[slot].restart();
            append(cluster, &client, "z").await;
            let from_second = ReadOptions { from: Start::Number(RecordNumber(1)), ..numbered() };
            assert_eq!(read_numbered(&client, from_second).await, (format!("{}z", &letters[1..]), None));
            assert_eq!(read_numbered(&snapshot, numbered()).await, whole);
        });
    }
}

#[test]
fn a_writer_that_outlives_the_primary_of_only_three_servers_lets_readers_have_all_that_it_was_told_is_stored()
{
    for stop in [tallyfs_sim::Stop::PowerCut, tallyfs_sim::Stop::Crash] {
        let settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(CHUNK_BYTES) };
        Story::on(settings).tell(async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "a").await;
            let appender = client.appender(PATH).await.unwrap();
            cluster.append(&appender, "b".into()).await.unwrap().await.unwrap();
            replicas[0].stop(stop);
            sleep(5 * SECOND).await;
            let stalled = cluster.append(&appender, "c".into()).await.unwrap();
            let reading = async {
                sleep(5 * SECOND).await;
                for options in [ReadOptions::default(), numbered()] {
                    assert_eq!(read_numbered(&client, options).await, ("ab".to_owned(), None));
                }
                replicas[0].restart();
            };
            futures::join!(stalled, reading).0.unwrap();
        });
    }
}

#[test]
#[should_panic(expected = "numbers wait for the dead server")] // Known bug BH9
fn records_are_read_by_number_though_one_of_only_three_servers_is_dead() {
    let settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, "ab").await;
        replicas[0].stop(tallyfs_sim::Stop::PowerCut);
        sleep(20 * SECOND).await;
        let whole = ("ab".to_owned(), None);
        let by_offset = ReadOptions { allow_repeats: true, ..ReadOptions::default() };
        assert_eq!(read_numbered(&client, by_offset).await, whole);
        assert_eq!(read_numbered(&client, numbered()).await, whole, "numbers wait for the dead server");
    });
}
