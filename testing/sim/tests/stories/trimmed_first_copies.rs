//! Readers that go on from a number meet a resend, after a trim that was aimed at its first copy (S16, T11, W8).

use std::slice::from_ref;

use client::{Appender, Client, ConsumeOptions, Error, ReadOptions, Start, Stop};
use protocol::level::Level;
use protocol::{COMMITTED_RUNS_MAX, Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Story};

use crate::hidden_losses::reopened_seals::drain;
use crate::hidden_losses::story::*;
use crate::kafka_groups::Member;
use crate::kafka_produce::{self, Gateway};

/// Stores "a" and "b" in a lease that fails, and then "b" again and "c". Gives the offset at which the next lease starts.
async fn store_b_twice(cluster: &Cluster, client: &Client) -> Offset {
    let (_, [primary, ..]) = append(cluster, client, "a").await;
    let others = || cluster.servers.iter().filter(|node| node.addr != primary.addr);
    others().for_each(|node| node.machine.pause());
    let pausing = async {
        sleep(6 * SECOND).await;
        others().for_each(|node| node.machine.resume());
    };
    tokio::join!(pausing, append(cluster, client, "b"));
    append(cluster, client, "c").await;
    sleep(20 * SECOND).await;
    let mut frames = client.reader(PATH, ReadOptions { frames: true, ..Default::default() }).await.unwrap();
    let mut copies = Vec::new();
    while let Some(frame) = frames.next().await.unwrap() {
        copies.extend(frame.data.starts_with(b"b").then_some(frame.offset));
    }
    assert_eq!(copies.len(), 2);
    copies[1]
}

/// Commits up to `count` records one at a time, as a gateway does: each by a new consumer, and by the text of its receipt.
async fn consume(client: &Client, name: &str, count: usize, allow_gaps: bool) -> Result<String, Error> {
    let options =
        ConsumeOptions { shared: name.ends_with("pool"), batch_records: 1, allow_gaps, ..Default::default() };
    let mut letters = String::new();
    while letters.len() < count
        && let Some(batch) = client.consumer(name, PATH, options.clone()).await?.next().await?
    {
        client.commit(&batch.receipt().to_string().parse()?).await?;
        letters.extend(batch.records.iter().map(|record| char::from(record.data[0])));
    }
    Ok(letters)
}

async fn trim(cluster: &Cluster, client: &Client, offset: Offset) -> Offset {
    cluster.release(&cluster.files()[0], offset);
    client.trim(PATH, &Stop::Offset(offset)).await.unwrap()
}

fn at_level_2(mut settings: Settings) -> Story {
    settings.cluster.level = Level(2).into();
    Story::on(settings).damaging_disks()
}

fn old_cluster() -> Story {
    at_level_2(Settings::plain(CHUNK_BYTES))
}

/// Trims to `offset` as retention does, which keeps nothing for any consumer.
async fn trim_keeping_nothing(cluster: &Cluster, client: &Client, offset: Offset) -> Offset {
    cluster.release(&cluster.files()[0], offset);
    let config = client::Config { resend_window: std::time::Duration::ZERO, ..client.config().clone() };
    Client::new(cluster.coordinator_addrs(), config).trim(PATH, &Stop::Offset(offset)).await.unwrap()
}

#[test]
fn no_reader_that_has_had_a_first_copy_is_stopped_or_given_the_second_after_a_trim() {
    usual().tell(async |cluster, client| {
        let second_copy = store_b_twice(cluster, &client).await;
        for name in ["single", "pool", "lenient", "moved pool", "forced", "forced and lenient"] {
            assert_eq!(consume(&client, name, 2, false).await.unwrap(), "ab");
        }
        client.seek_consumer("moved pool", PATH, Start::Number(RecordNumber(2)), false).await.unwrap();
        trim_keeping_nothing(cluster, &client, second_copy).await;
        for name in ["single", "pool", "moved pool"] {
            assert_eq!(consume(&client, name, 9, false).await.unwrap(), "c", "{name}");
        }
        assert_eq!(consume(&client, "lenient", 9, true).await.unwrap(), "c");
        assert_eq!(consume(&client, "new", 9, false).await.unwrap(), "abc");
        cluster.force_trim(&cluster.files()[0], second_copy).await;
        assert_eq!(consume(&client, "forced", 9, false).await.unwrap(), "c");
        assert_eq!(consume(&client, "forced and lenient", 9, true).await.unwrap(), "bc");

        let splits =
            client.splits_by_number(PATH, Start::Number(RecordNumber(2)), None, u64::MAX).await.unwrap();
        assert_eq!(drain(&mut client.read_split(&splits[0]).await.unwrap()).await, ("c".to_owned(), None));
        let from = Start::Seek(second_copy);
        let options = ReadOptions { from, follow: true, offset_order: true, ..Default::default() };
        assert_eq!(client.reader(PATH, options).await.unwrap().next().await.unwrap().unwrap().data[0], b'c');
    });
}

#[test]
fn a_new_reader_gets_a_resend_whose_first_copy_was_trimmed_after_it_was_judged() {
    usual().tell(async |cluster, client| {
        let second_copy = store_b_twice(cluster, &client).await;
        cluster.force_trim(&cluster.files()[0], second_copy).await;
        for number_order in [false, true] {
            let options = ReadOptions { number_order, ..Default::default() };
            assert_eq!(read_with(&client, options).await, ("bc".to_owned(), None));
        }
        assert_eq!(consume(&client, "new", 9, false).await.unwrap(), "bc");

        let (file, size) = (cluster.files()[0].id, cluster.chunk_size());
        let pages = client.chunk_pages(file, size, size.index_of(second_copy), false).await.unwrap();
        let object = pages.only_first().await.unwrap().unwrap().measure().await.unwrap().unwrap();
        let (bytes, mut text) = (object.bytes, Vec::new());
        let mut reader = object.read(0..bytes, |_| false).await.unwrap();
        while let Some(piece) = reader.next().await.unwrap() {
            text.extend(piece);
        }
        assert_eq!((text.len() as u64, text[0]), (bytes, b'c'), "the object has changed");
    });
}

/// The cursor is just behind retention, on a wide file whose many writers are all resending.
#[test]
fn a_cursor_that_is_just_ahead_of_the_trims_of_a_wide_file_is_not_stopped_by_a_failover_among_many_writers() {
    usual().tell(async |cluster, client| {
        let limits = client::WidthLimits { min: 2, max: 2 };
        client.set_width_limits(PATH, Some(limits)).await.unwrap();
        let appenders = futures::future::try_join_all((0..80).map(|_| client.appender(PATH))).await.unwrap();
        let append_all = async || {
            let append = async |it| cluster.append(it, "x".into()).await.unwrap().await.unwrap();
            futures::future::join_all(appenders.iter().map(append)).await;
        };
        append_all().await;
        let request = protocol::messages::layout::ListLeases { file: cluster.files()[0].id };
        let [_, secondary, _] = cluster.replicas(&client.call(&request).await.unwrap().leases[0].lease);
        secondary.machine.pause();
        append_all().await;
        secondary.machine.resume();
        sleep(30 * SECOND).await;

        let (mut from, mut count) = (Start::Beginning, 0);
        loop {
            let mut reader = client.reader(PATH, ReadOptions { from, ..Default::default() }).await.unwrap();
            if reader.next().await.unwrap().is_none() {
                break;
            }
            count += 1;
            let cursor = reader.cursor();
            cluster.release(&cluster.files()[0], cursor.offset());
            let config =
                client::Config { resend_window: std::time::Duration::ZERO, ..client.config().clone() };
            let trimming = Client::new(cluster.coordinator_addrs(), config);
            trimming.trim(PATH, &Stop::Cursor(cursor.clone())).await.unwrap();
            from = Start::Cursor(cursor);
        }
        assert_eq!(count, 2 * appenders.len());
    });
}

#[test]
fn below_level_3_a_consumer_stops_at_a_resend_only_if_it_may_have_had_the_trimmed_copy() {
    old_cluster().tell(async |cluster, client| {
        let offset = store_b_twice(cluster, &client).await;
        for name in ["single", "pool"] {
            assert_eq!(consume(&client, name, 2, false).await.unwrap(), "ab");
        }
        assert_eq!(trim_keeping_nothing(cluster, &client, offset).await, offset);
        let first = client.numbers(PATH).await.unwrap().start;
        for (name, start) in [("sought", Start::Beginning), ("sought pool", Start::Number(first))] {
            client.seek_consumer(name, PATH, start, true).await.unwrap();
        }
        for name in ["new", "new pool", "sought", "sought pool"] {
            assert_eq!(consume(&client, name, 9, false).await.unwrap(), "bc", "{name}");
        }
        for _ in 0..2 {
            for name in ["single", "pool"] {
                assert_eq!(consume(&client, name, 9, false).await, Err(Error::ConsumerMayRepeat { offset }));
            }
            cluster.finalize().await.unwrap();
        }
        assert_eq!(consume(&client, "single", 9, true).await.unwrap(), "bc");
        client.seek_consumer("pool", PATH, Start::Beginning, false).await.unwrap();
        assert_eq!(consume(&client, "pool", 9, false).await.unwrap(), "bc");
    });
}

/// "d" and "e" are in flight on the two sides of a chunk's end, and are stored twice. The trim takes the first "d".
#[test]
fn a_lone_consumer_keeps_a_writers_order_though_a_trim_cuts_among_first_copies() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.chunkserver.replication.eager_bytes = 1;
    at_level_2(settings).tell(async |cluster, client| {
        let (_, [_, secondary, _]) = append(cluster, &client, "abc").await;
        let appender = client.appender(PATH).await.unwrap();
        secondary.machine.pause();
        let mut sent = Vec::new();
        for letter in *b"de" {
            let record = vec![letter; FRAME_BYTES - protocol::frame::HEADER_BYTES];
            sent.push(cluster.append(&appender, record.into()).await.unwrap());
            sleep(SECOND / 200).await;
        }
        futures::future::try_join_all(sent).await.unwrap();
        secondary.machine.resume();
        sleep(20 * SECOND).await;
        trim(cluster, &client, Offset(CHUNK_BYTES.into())).await;
        assert_eq!(consume(&client, "single", 1, false).await.unwrap(), "e");
        assert_eq!(consume(&client, "pool", 9, false).await.unwrap(), "ed");
        let stop = consume(&client, "single", 9, false).await;
        let Err(Error::ConsumerOutOfOrder { offset }) = stop else { panic!("{stop:?}") };
        assert_eq!(trim_keeping_nothing(cluster, &client, offset).await, offset);
        assert_eq!(consume(&client, "single", 9, false).await, Err(Error::ConsumerMayRepeat { offset }));
        assert_eq!(consume(&client, "single", 9, true).await.unwrap(), "de");
    });
}

#[test]
fn below_level_3_a_trim_keeps_a_failed_lease_until_its_consumers_are_beyond_the_resends() {
    old_cluster().tell(async |cluster, client| {
        let second_copy = store_b_twice(cluster, &client).await;
        assert_eq!(consume(&client, "pool", 2, false).await.unwrap(), "ab");
        consume(&client, "overtaken", 1, false).await.unwrap();
        assert_eq!(trim(cluster, &client, second_copy).await, Offset(0));
        assert_eq!(consume(&client, "pool", 9, false).await.unwrap(), "c");

        sleep(200 * SECOND).await;
        append(cluster, &client, "defghijklm").await;
        sleep(5 * SECOND).await;
        client.seek_consumer("pool", PATH, Start::End, false).await.unwrap();
        assert_eq!(trim(cluster, &client, second_copy).await, second_copy);
    });
}

/// Appends "a", and then has the pool commit that and the records of many other writers.
async fn commit_a_among_many(cluster: &Cluster, client: &Client) -> Appender {
    let appender = cluster.client().appender(PATH).await.unwrap();
    cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
    let others = COMMITTED_RUNS_MAX + 1;
    for _ in 0..others {
        append(cluster, client, "-").await;
    }
    assert_eq!(consume(client, "pool", 1 + others, false).await.unwrap(), format!("a{}", "-".repeat(others)));
    appender
}

/// Only the writer loses the primary, so the lease is handed over. "b" is stored once, but as a resend.
async fn move_lease_for_b(cluster: &Cluster, appender: &Appender) -> Offset {
    let [primary, ..] = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
    cluster.world.network().partition(from_ref(&primary.machine), from_ref(&cluster.operator));
    let offset = cluster.append(appender, "b".into()).await.unwrap().await.unwrap();
    cluster.world.network().reset_connections(&primary.machine, 1);
    cluster.world.network().heal();
    sleep(5 * SECOND).await;
    offset
}

#[test]
fn below_level_3_a_trim_keeps_a_lease_that_was_moved_for_a_consumer() {
    old_cluster().tell(async |cluster, client| {
        let appender = commit_a_among_many(cluster, &client).await;
        let resend = move_lease_for_b(cluster, &appender).await;
        trim(cluster, &client, resend).await;
        assert_eq!(consume(&client, "pool", 9, false).await.unwrap(), "b");

        sleep(200 * SECOND).await;
        assert_eq!(trim(cluster, &client, resend).await, resend);
    });
}

#[test]
fn a_trim_of_an_open_lease_does_not_stop_a_consumer_at_a_later_resend() {
    usual().tell(async |cluster, client| {
        let appender = commit_a_among_many(cluster, &client).await;
        let second_chunk = Offset(CHUNK_BYTES.into());
        assert_eq!(trim(cluster, &client, second_chunk).await, second_chunk);
        // The trim has passed the writer's commit mark, so nothing can show that "b" never arrived (S9).
        let [primary, ..] = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        cluster.world.network().partition(from_ref(&primary.machine), from_ref(&cluster.operator));
        let outcome = cluster.append(&appender, "b".into()).await.unwrap().await;
        assert!(matches!(outcome, Err(client::AppendError::Unknown(Error::Untraceable(_)))), "{outcome:?}");
        cluster.world.network().reset_connections(&primary.machine, 1);
        cluster.world.network().heal();
        append(cluster, &client, "c").await;
        assert_eq!(consume(&client, "pool", 9, false).await.unwrap(), "c");
    });
}

#[test]
fn a_false_resend_stops_no_reader_of_a_trimmed_file() {
    use protocol::frame::{Header, Kind};

    use crate::verdicts::{WRITER, end_lease, open_lease, store};

    usual().tell(async |cluster, client| {
        append(cluster, &client, "abcde").await;
        let start = Offset(CHUNK_BYTES.into());
        assert_eq!(trim(cluster, &client, start).await, start);
        let (lease, _) = store(cluster, &client, Kind::Record, 2..3).await;
        end_lease(cluster, &client, &lease).await;

        let (lease, sequence) = (open_lease(cluster, &client).await, protocol::Sequence(3));
        let kind = Kind::Resent { look_back_to: Offset(0) };
        let frame = Header { kind, ..Header::record(WRITER, sequence, b"d") }.encode().to_vec();
        let request = protocol::messages::data::Append {
            lease: lease.id,
            writer: WRITER,
            oldest_outstanding: sequence,
            fence: None.into(),
        };
        let primary = rpc::Connection::open(lease.primary().addr.clone(), rpc::Identity::client());
        assert!(
            primary.send(&request, &[frame.into(), "d".into()]).await.is_err(),
            "a bound below the trim is taken"
        );
        let (_, lies) = store(cluster, &client, Kind::Resent { look_back_to: start }, 3..4).await;
        append(cluster, &client, "z").await;

        assert_eq!(consume(&client, "single", 9, false).await.unwrap(), "ecdz");
        for from in [Start::Offset(lies[0]), Start::Number(RecordNumber(6))] {
            let mut reader = client.reader(PATH, ReadOptions { from, ..Default::default() }).await.unwrap();
            assert_eq!(drain(&mut reader).await, ("dz".to_owned(), None));
        }
    });
}

#[test]
fn a_consumer_that_committed_at_level_1_stops_at_such_a_resend() {
    crate::migration::stored("level-1-trimmed-first-copy").after(30 * SECOND).tell(
        async |cluster, client| {
            let offset = Offset(CHUNK_BYTES.into());
            assert_eq!(consume(&client, "new", 9, false).await.unwrap(), "bc");
            for _ in 0..2 {
                assert_eq!(
                    consume(&client, "single", 9, false).await,
                    Err(Error::ConsumerMayRepeat { offset })
                );
                cluster.finalize().await.unwrap();
            }
            assert_eq!(consume(&client, "single", 9, true).await.unwrap(), "bc");
        },
    );
}

#[test]
fn splits_from_a_number_and_a_resumed_follower_in_offset_order_stop_at_such_a_resend() {
    old_cluster().tell(async |cluster, client| {
        let offset = store_b_twice(cluster, &client).await;
        trim(cluster, &client, offset).await;
        let first = client.numbers(PATH).await.unwrap().start;
        for (from, expected) in [
            (Start::Number(first), (String::new(), Some(Error::MayRepeat { offset }))),
            (Start::Beginning, ("bc".to_owned(), None)),
        ] {
            let splits = client.splits_by_number(PATH, from, None, u64::MAX).await.unwrap();
            assert_eq!(drain(&mut client.read_split(&splits[0]).await.unwrap()).await, expected);
        }
        let from = Start::Seek(offset);
        let options = ReadOptions { from, follow: true, offset_order: true, ..Default::default() };
        let next = client.reader(PATH, options).await.unwrap().next().await;
        assert_eq!(next.err(), Some(Error::MayRepeat { offset }));
    });
}

#[test]
fn below_level_3_a_trim_keeps_a_failed_lease_until_a_kafka_group_is_beyond_its_resends() {
    for by_kafka in [false, true] {
        kafka_produce::tell_at(Level(2), async move |cluster, client, _| {
            let offset = store_b_twice(cluster, &client).await;
            let mut member = Member::join(cluster).await;
            assert_eq!(member.commit(2).await, None);
            cluster.release(&cluster.files()[0], offset);
            let delete = async |number, offset| match by_kafka {
                true => _ = Gateway::open(cluster, 0).await.delete_below(number).await.unwrap(),
                false => _ = trim(cluster, &client, offset).await,
            };
            delete(2, offset).await;
            let mut gateway = Gateway::open(cluster, 1).await;
            let records = gateway.0.fetch(RecordNumber(2), RecordNumber(4)).await.unwrap();
            let letters = String::from_iter(records.iter().map(|(_, value)| char::from(value[0])));
            assert_eq!(letters.trim_matches('\0'), "c");

            sleep(200 * SECOND).await;
            append(cluster, &client, "defghijklm").await;
            sleep(5 * SECOND).await;
            assert_eq!(member.commit(14).await, None);
            cluster.release(&cluster.files()[0], offset + CHUNK_BYTES.into());
            delete(4, offset + CHUNK_BYTES.into()).await;
            assert_eq!(client.numbers(PATH).await.unwrap().start, RecordNumber(4));
        });
    }
}

#[test]
fn a_group_holds_no_trim_back_where_kafkas_producers_have_had_no_failover() {
    kafka_produce::tell(async |cluster, _, [mut gateway, _]| {
        gateway.produce_each("ab").await;
        sleep(100 * SECOND).await;
        gateway.produce(kafka_produce::batch("c")).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(Member::join(cluster).await.commit(3).await, None);
        assert_eq!(gateway.delete_below(2).await, Ok(2));
    });
}

#[test]
fn a_kafka_consumer_that_changes_its_gateway_does_not_get_such_a_resend() {
    kafka_produce::tell(async |cluster, client, _| {
        let offset = store_b_twice(cluster, &client).await;
        let fetch = async |gateway, from, to| {
            let records =
                Gateway::open(cluster, gateway).await.0.fetch(RecordNumber(from), RecordNumber(to)).await;
            String::from_iter(records.into_iter().flatten().map(|(_, value)| char::from(value[0])))
        };
        assert!(fetch(0, 0, 2).await.starts_with("ab"));
        trim(cluster, &client, offset).await;
        assert_eq!(fetch(1, 2, 4).await, "c", "a fetched record came again");
        cluster.force_trim(&cluster.files()[0], offset).await;
        assert_eq!(fetch(0, 2, 4).await, "c", "a fetched record came again");
    });
}
