//! Trims beside records that were stored twice (W8, T6). Each letter is a record.

use std::rc::Rc;

use client::{Client, ConsumeOptions, Error, ReadOptions, Start, Stop};
use protocol::level::{Added, Level};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Keep, Retention, SetRetention};
use protocol::{Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Story};

use crate::hidden_losses::story::*;
use crate::kafka_produce::Gateway;
use crate::witnesses::{cut_power, restart};

const SECOND_CHUNK: Offset = Offset(CHUNK_BYTES as u64);
const EVERYTHING: Offset = Offset(u64::MAX);

fn story_at(level: Level) -> Story {
    Story::on(settings_at(level)).damaging_disks()
}

fn settings_at(level: Level) -> Settings {
    let mut settings = Settings { clients: 1, disks_by_server: vec![1; 9], ..Settings::plain(CHUNK_BYTES) };
    settings.chunkserver.replication.eager_bytes = 1;
    settings.cluster.level = level.into();
    settings
}

/// "d" and "e" are in flight on the two sides of a chunk's end when their lease fails, and are stored again in the next.
/// Returns that lease's servers.
async fn store_de_twice(cluster: &Cluster, client: &Client) -> [Rc<Node>; 3] {
    let (_, [_, secondary, _]) = append(cluster, client, "abc").await;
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
    cluster.release(&cluster.files()[0], EVERYTHING);
    cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap())
}

async fn keep_only(cluster: &Cluster, client: &Client, retention: Retention) {
    let (path, node) = (PATH.parse().unwrap(), cluster.files()[0].id);
    client.change(&SetRetention { path, node, retention: Some(retention) }).await.unwrap();
}

pub(crate) async fn force_trim(client: &Client, offset: Offset) -> Offset {
    let mut trim = client.prepare_trim(PATH, &Stop::Seek(offset)).await.unwrap();
    trim.keep = Keep::OnlyFrom(Added, offset);
    client.change(&trim).await.unwrap()
}

async fn open_gateway(cluster: &Rc<Cluster>) -> Gateway {
    cluster.serve_kafka(&cluster.clients[0].machine);
    sleep(2 * SECOND).await;
    Gateway::open(cluster, 0).await
}

async fn start(client: &Client) -> Offset {
    client.stat(PATH).await.unwrap().file.unwrap().start
}

/// At level 2 nobody has judged the resends, so the trim has that done.
#[test]
fn no_trim_parts_a_resent_record_from_its_first_copy_so_every_reader_keeps_its_writers_order() {
    for level in [Level(2), Level::NEWEST] {
        story_at(level).tell(async |cluster, client| {
            store_de_twice(cluster, &client).await;
            append(cluster, &client, "fgh").await;
            sleep(20 * SECOND).await;
            cluster.finalize().await.unwrap();
            for offset in [SECOND_CHUNK, SECOND_CHUNK + CHUNK_BYTES.into()] {
                assert_eq!(client.trim(PATH, &Stop::Offset(offset)).await, Ok(Offset(0)));
            }
            assert_eq!(read(&client).await, ("abcdefgh".to_owned(), None));
            let mut gateway = open_gateway(cluster).await;
            let [first, end] = gateway.watermarks().await.map(RecordNumber);
            let records = gateway.0.fetch(first, end).await.unwrap();
            assert_eq!(String::from_iter(records.iter().map(|(_, value)| char::from(value[0]))), "abcdefgh");

            append(cluster, &client, "ijkl").await;
            client.trim(PATH, &Stop::Offset(Offset(3 * u64::from(CHUNK_BYTES)))).await.unwrap();
            assert_eq!(read(&client).await, ("hijkl".to_owned(), None));
        });
    }
}

#[test]
fn retention_keeps_a_failed_leases_last_chunks_for_as_long_as_their_resent_copies() {
    // "h" and the letters after it must share a lease, so that they finish its chunk.
    let mut settings = settings_at(Level::NEWEST);
    settings.coordinator.lease_age_min = 120 * SECOND;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        store_de_twice(cluster, &client).await;
        append(cluster, &client, "fgh").await;
        keep_only(cluster, &client, Retention::new(None, Some(2 * FRAME_BYTES as u64))).await;
        sleep(30 * SECOND).await;
        assert_eq!(read(&client).await, ("abcdefgh".to_owned(), None));
        append(cluster, &client, "ijkl").await;
        sleep(30 * SECOND).await;
        assert_eq!(read(&client).await, ("hijkl".to_owned(), None));
    });
}

/// The rule keeps nine records. Only eight follow "wxyz", though there are ten frames.
#[test]
fn a_limit_on_size_counts_no_dead_frame() {
    story_at(Level::NEWEST).tell(async |cluster, client| {
        append(cluster, &client, "wxyz").await;
        let lease = cluster.lease(cluster.files()[0].id).unwrap().id;
        client.call(&protocol::messages::admin::FailOver { lease }).await.unwrap();
        sleep(20 * SECOND).await;
        store_de_twice(cluster, &client).await;
        append(cluster, &client, "fgh").await;
        sleep(2 * SECOND).await;
        let rule = Retention::new(None, Some(8 * (FRAME_BYTES - protocol::frame::HEADER_BYTES) as u64 + 1));
        keep_only(cluster, &client, rule).await;
        sleep(30 * SECOND).await;
        let mut trim = client.prepare_trim(PATH, &Stop::Offset(Offset(0))).await.unwrap();
        trim.keep = Keep::Within(rule);
        assert_eq!(client.change(&trim).await, Ok(Offset(0)));
        assert_eq!(read(&client).await, ("wxyzabcdefgh".to_owned(), None));
        append(cluster, &client, "ijklm").await;
        sleep(5 * SECOND).await;
        assert_eq!(read(&client).await, ("abcdefghijklm".to_owned(), None));
    });
}

#[test]
fn a_trim_waits_for_resends_to_be_judged_and_says_so_unless_it_is_forced() {
    story_at(Level::NEWEST).tell(async |cluster, client| {
        let servers = store_de_twice(cluster, &client).await;
        let successor = cluster.lease(cluster.files()[0].id).unwrap().first;
        let successor = cluster.chunk_size().start_of(successor);
        append(cluster, &client, "fgh").await;
        sleep(2 * SECOND).await;
        cut_power(&servers);
        keep_only(cluster, &client, Retention::new(Some(SECOND), None)).await;
        sleep(90 * SECOND).await;
        assert_eq!(start(&client).await, Offset(0));
        let is_named = |text: &String| text.contains("have yet to be compared") && text.contains("--force");
        let notices = client.call(&Status).await.unwrap().notices;
        assert!(notices.iter().any(|it| is_named(it) && it.contains(PATH)), "{notices:?}");
        let error = client.trim(PATH, &Stop::Offset(successor)).await.unwrap_err();
        assert!(is_named(&error.to_string()), "{error}");

        assert_eq!(force_trim(&client, successor).await, successor);
        restart(&servers);
        sleep(10 * SECOND).await;
        assert!(!client.call(&Status).await.unwrap().notices.iter().any(is_named));
    });
}

#[test]
fn a_reader_that_has_had_the_last_live_record_is_not_overtaken_by_a_trim_of_the_dead_frames_after_it() {
    story_at(Level::NEWEST).tell(async |cluster, client| {
        store_de_twice(cluster, &client).await;
        sleep(200 * SECOND).await;
        assert_eq!(read(&client).await, ("abcde".to_owned(), None));
        assert_eq!(client.trim(PATH, &Stop::Offset(SECOND_CHUNK)).await, Ok(Offset(0)));
        let place = RecordNumber(5);
        client.seek_consumer("done", PATH, Start::Number(place), true).await.unwrap();
        client.trim(PATH, &Stop::Seek(EVERYTHING)).await.unwrap();
        let mut gateway = open_gateway(cluster).await;
        assert_eq!(gateway.watermarks().await[0], place.0);
        append(cluster, &client, "f").await;

        let mut records = gateway.0.fetch(place, RecordNumber(8)).await.unwrap();
        records.retain(|(_, value)| value[0].is_ascii_lowercase());
        assert_eq!(Vec::from_iter(records.iter().map(|(number, value)| (number.0, value[0]))), [(7, b'f')]);
        let mut consumer = client.consumer("done", PATH, ConsumeOptions::default()).await.unwrap();
        assert_eq!(consumer.next().await.unwrap().unwrap().records[0].data[0], b'f');
        let from = |number| ReadOptions { from: Start::Number(number), ..ReadOptions::default() };
        assert_eq!(read_with(&client, from(place)).await, ("f".to_owned(), None));
        let (_, error) = read_with(&client, from(RecordNumber(4))).await;
        assert_eq!(error, Some(Error::NumberTrimmed { first: place }));
    });
}
