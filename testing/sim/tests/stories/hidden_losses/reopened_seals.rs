//! What readers see when a seal is reopened behind them (S11, S16).

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use client::{AppendOptions, Appender, Client, Cursor, Error, ReadOptions, Reader, Start};
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::batches::{BatchId, ClaimBatch, FirstRecord};
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::ListLeases;
use protocol::messages::namespace::ListFiles;
use protocol::messages::width::{Bucket, WidthLimits};
use protocol::{Fingerprint, Offset, Sequence, WriterId};
use runtime::sleep;
use sim_runtime::Image;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::numbered_reads::{expect_by_number, numbered};

/// Servers that run on empty disks, and what their real disks hold.
struct LateDisks(Vec<(Rc<Node>, Vec<Image>)>);

impl LateDisks {
    /// Cuts the power of all three, and starts the first `count` of them on empty disks.
    fn unmount(cluster: &Cluster, replicas: &[Rc<Node>; 3], count: usize, also: impl FnOnce()) -> Self {
        let late = Vec::from_iter(replicas[..count].iter().map(|server| (server.clone(), server.images())));
        while_down(replicas, || {
            late.iter().for_each(|(server, _)| server.disks[0].1.wipe());
            also();
        });
        heal_and_lose_heartbeats(cluster);
        Self(late)
    }

    async fn mount(&self) {
        for (server, images) in &self.0 {
            while_down(std::slice::from_ref(server), || server.restore(images));
        }
        sleep(60 * SECOND).await;
    }
}

/// The primary sends each record at once, so that several chunks can be in flight.
fn eager() -> Story {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.chunkserver.replication.eager_bytes = 1;
    Story::on(settings).damaging_disks()
}

fn record(letter: u8) -> client::Bytes {
    vec![letter; FRAME_BYTES - HEADER_BYTES].into()
}

/// After "ab", only the primary stores these letters before the power is cut. Its disk is then mounted late.
async fn cut_with_letters_in_flight(
    cluster: &Cluster,
    client: &Client,
    letters: &str,
    are_resent: bool,
) -> LateDisks {
    let (lease, replicas) = append(cluster, client, "ab").await;
    let give_up_after = if are_resent { 60 * SECOND } else { SECOND / 25 };
    let appender =
        client.appender_with(PATH, AppendOptions { give_up_after, ..Default::default() }).await.unwrap();
    let machines = replicas.each_ref().map(|replica| replica.machine.clone());
    cluster.world.network().partition(&machines[..1], &machines[1..]);
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    let mut sent = Vec::new();
    for letter in letters.bytes() {
        sent.push(appender.append(record(letter)).await.unwrap());
        sleep(SECOND / 200).await;
    }
    sleep(SECOND / 5).await;
    let last_chunk = lease.id.handle(lease.first + (letters.len() as u32 + 1) / 4);
    assert!(replicas[0].stored_replica(last_chunk).is_some(), "the letters weren't all stored");
    let late = LateDisks::unmount(cluster, &replicas, 1, || {});
    for outcome in futures::future::join_all(sent).await {
        assert_eq!(outcome.is_ok(), are_resent, "{outcome:?}");
    }
    sleep(60 * SECOND).await;
    late
}

/// After "ab", these letters are acknowledged. One disk then goes back to before them, and the others are mounted late.
async fn lose_acknowledged(cluster: &Cluster, client: &Client, letters: &str) -> (LateDisks, Appender) {
    let (_, replicas) = append(cluster, client, "ab").await;
    let (old, appender) = (replicas[2].images(), client.appender(PATH).await.unwrap());
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    for letter in letters.bytes() {
        appender.append(record(letter)).await.unwrap().await.unwrap();
    }
    sleep(SECOND / 20).await;
    let late = LateDisks::unmount(cluster, &replicas, 2, || replicas[2].restore(&old));
    sleep(60 * SECOND).await;
    (late, appender)
}

/// What a reader gives until it ends, fails or has nothing for a minute.
pub async fn drain(reader: &mut Reader) -> (String, Option<Error>) {
    let mut letters = String::new();
    loop {
        match runtime::timeout(60 * SECOND, reader.next()).await {
            Ok(Ok(Some(record))) => letters.push(record.data[0].into()),
            Ok(Err(error)) => return (letters, Some(error)),
            Ok(Ok(None)) | Err(_) => return (letters, None),
        }
    }
}

fn saved(reader: &Reader) -> Cursor {
    reader.cursor().to_string().parse().unwrap()
}

fn resuming(cursor: &Cursor) -> ReadOptions {
    ReadOptions { from: Start::Cursor(cursor.clone()), ..Default::default() }
}

pub fn following() -> ReadOptions {
    ReadOptions { follow: true, ..Default::default() }
}

/// Reads exactly these letters with no error, and gives the cursor.
async fn expect(client: &Client, options: ReadOptions, letters: &str) -> Cursor {
    let mut reader = client.reader(PATH, options).await.unwrap();
    assert_eq!(drain(&mut reader).await, (letters.to_owned(), None));
    saved(&reader)
}

/// Reads to the end with a new reader for each record.
async fn one_at_a_time(client: &Client, mut cursor: Cursor, allow_repeats: bool) -> (String, Cursor) {
    let mut letters = String::new();
    loop {
        let mut reader =
            client.reader(PATH, ReadOptions { allow_repeats, ..resuming(&cursor) }).await.unwrap();
        let record = reader.next().await.unwrap();
        cursor = saved(&reader);
        let Some(record) = record else { return (letters, cursor) };
        letters.push(record.data[0].into());
        assert!(letters.len() < 100, "{letters}");
    }
}

/// Has more writers append a dash than a cursor lists.
async fn crowd(cluster: &Cluster, client: &Client) -> String {
    for _ in 0..40 {
        append(cluster, client, "-").await;
    }
    "-".repeat(40)
}

#[test]
fn numbered_readers_get_what_was_put_back_once_and_at_the_end() {
    for (are_resent, before, after) in [(true, "abcdez", ""), (false, "abz", "cde")] {
        eager().tell(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cde", are_resent).await;
            append(cluster, &client, "z").await;
            let mut follower = client.reader(PATH, ReadOptions { follow: true, ..numbered() }).await.unwrap();
            assert_eq!(drain(&mut follower).await, (before.to_owned(), None));
            late.mount().await;
            assert_eq!(drain(&mut follower).await, (after.to_owned(), None));
            append(cluster, &client, "y").await;
            expect_by_number(&client, &format!("{before}{after}y")).await;
        });
    }
}

#[test]
fn a_reader_that_passed_a_short_seal_is_told_the_range_and_can_go_back_for_it() {
    eager().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "cdefghi").await;
        append(cluster, &client, "z").await;
        let cursor = expect(&client, ReadOptions::default(), "abz").await;
        assert!(!cursor.to_string().contains("-r"));
        let mut follower = client.reader(PATH, following()).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        let splits = client.splits(PATH, 1).await.unwrap();
        let from_the_end = expect(&client, ReadOptions { from: Start::End, ..Default::default() }, "").await;
        late.mount().await;

        let missed = Error::Missed { from: Offset(2000), to: Offset(2 * u64::from(CHUNK_BYTES) + 1000) };
        let mut resumed = client.reader(PATH, resuming(&cursor)).await.unwrap();
        for reader in [&mut follower, &mut resumed, &mut client.read_split(&splits[0]).await.unwrap()] {
            for _ in 0..2 {
                assert_eq!(drain(reader).await, (String::new(), Some(missed.clone())));
            }
        }
        let (letters, cursor) = one_at_a_time(&client, saved(&follower), true).await;
        assert_eq!(letters, "cdefghi");
        append(cluster, &client, "y").await;
        expect(&client, resuming(&cursor), "y").await;
        expect(&client, resuming(&from_the_end), "y").await;
        expect_a_healthy_file(&client, "abcdefghizy").await;
    });
}

#[test]
fn a_follower_that_had_the_records_before_they_were_cut_gets_no_error_and_no_repeat() {
    eager().tell(async |cluster, client| {
        let mut follower = client.reader(PATH, following()).await.unwrap();
        let (read, (late, _)) =
            tokio::join!(drain(&mut follower), lose_acknowledged(cluster, &client, "cdefg"));
        assert_eq!(read, ("abcdefg".to_owned(), None));
        append(cluster, &client, "y").await;
        assert_eq!(drain(&mut follower).await, ("y".to_owned(), None));
        late.mount().await;
        append(cluster, &client, "z").await;
        assert_eq!(drain(&mut follower).await, ("z".to_owned(), None));
    });
}

/// No tag shows that "c" was committed. Its writer may go on with "d", and then the reader can't have "c" in order.
#[test]
fn an_acknowledged_last_batch_is_delivered_late_or_reported() {
    for goes_on in [false, true] {
        eager().tell(async move |cluster, client| {
            let (late, appender) = lose_acknowledged(cluster, &client, "c").await;
            let later = if goes_on { "d" } else { "" };
            for letter in later.bytes() {
                appender.append(record(letter)).await.unwrap().await.unwrap();
            }
            let dashes = crowd(cluster, &client).await;
            let cursor = expect(&client, ReadOptions::default(), &format!("ab{later}{dashes}")).await;
            late.mount().await;
            if goes_on {
                let error = client.reader(PATH, resuming(&cursor)).await.unwrap().next().await;
                assert_eq!(error, Err(Error::Missed { from: Offset(2000), to: Offset(3000) }));
            }
            expect(&client, ReadOptions { allow_repeats: goes_on, ..resuming(&cursor) }, "c").await;
            expect_a_healthy_file(&client, &format!("abc{later}{dashes}")).await;
        });
    }
}

#[test]
fn what_two_old_images_sealed_away_comes_back_with_a_third_server_that_was_down_for_long() {
    for (lost, is_proved) in [("c", false), ("cdefg", true)] {
        eager().tell(async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "ab").await;
            let old = replicas.each_ref().map(|replica| replica.images());
            replicas.iter().for_each(|replica| stop_reports(cluster, replica));
            append(cluster, &client, lost).await;
            replicas[2].stop(Stop::PowerCut);
            while_down(&replicas[..2], || (0..2).for_each(|slot| replicas[slot].restore(&old[slot])));
            heal_and_lose_heartbeats(cluster);
            sleep(600 * SECOND).await;
            append(cluster, &client, "z").await;
            let cursor = expect(&client, ReadOptions::default(), "abz").await;

            replicas[2].restart();
            expect_a_healthy_file(&client, &format!("ab{lost}z")).await;
            let first = client.reader(PATH, resuming(&cursor)).await.unwrap().next().await;
            assert_eq!(matches!(first, Err(Error::Missed { .. })), is_proved, "{first:?}");
            expect(&client, ReadOptions { allow_repeats: is_proved, ..resuming(&cursor) }, lost).await;
        });
    }
}

/// A cursor is saved after every record, so some lie between the seal and the resent copies.
#[test]
fn after_an_ordinary_power_cut_every_cursor_gets_each_record_once() {
    for (are_resent, is_crowded) in [(true, false), (true, true), (false, false), (false, true)] {
        eager().tell(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cdefg", are_resent).await;
            let dashes = if is_crowded { crowd(cluster, &client).await } else { String::new() };
            let mut follower = client.reader(PATH, following()).await.unwrap();
            let (mut had, mut cursors) = (String::new(), Vec::new());
            while let Ok(record) = runtime::timeout(60 * SECOND, follower.next()).await {
                had.push(record.unwrap().unwrap().data[0].into());
                cursors.push((had.clone(), saved(&follower)));
            }
            assert_eq!(had, format!("ab{}{dashes}", if are_resent { "cdefg" } else { "" }));
            late.mount().await;

            assert_eq!(drain(&mut follower).await, (if are_resent { "" } else { "cdefg" }.to_owned(), None));
            assert!(saved(&follower).to_string().contains("-r"), "the seal wasn't reopened");
            for (had, cursor) in cursors {
                let to = Some(client::Stop::Cursor(cursor.clone()));
                expect(&client, ReadOptions { to, ..Default::default() }, &had).await;
                let all = had + &one_at_a_time(&client, cursor, false).await.0;
                assert_eq!((all.replace('-', "").as_str(), all.len()), ("abcdefg", 7 + dashes.len()));
            }
            expect_a_healthy_file(&client, &format!("abcdefg{dashes}")).await;
            let last = if is_crowded { "--" } else { "fg" };
            expect(&client, ReadOptions { from: Start::Last(2), ..Default::default() }, last).await;
            let status = client.call(&Status).await.unwrap();
            assert!(status.healthy && status.late_replicas == 0, "{status:?}");
        });
    }
}

/// Appends until a record fails or `until` has passed.
async fn keep_writing(client: &Client, bucket: Bucket, give_up_after: Duration, until: runtime::Instant) {
    let options = AppendOptions { give_up_after, bucket: Some(bucket), ..Default::default() };
    let appender = client.appender_with(PATH, options).await.unwrap();
    while runtime::now() < until && appender.append(vec![b'w'; 200]).await.is_ok() {
        sleep(SECOND / 20).await;
    }
    let _ = appender.flush().await;
}

type Sequences = BTreeMap<protocol::WriterId, Vec<protocol::Sequence>>;

async fn read_sequences(client: &Client, options: ReadOptions, mut read: Sequences) -> Sequences {
    let mut reader = client.reader(PATH, options).await.unwrap();
    while let Some(record) = reader.next().await.unwrap() {
        read.entry(record.writer).or_default().push(record.sequence);
    }
    read
}

/// Half of the writers give up during the power cut, and the others resend.
#[test]
fn on_a_wide_file_every_cursor_of_a_follower_ends_up_with_what_a_new_reader_gets() {
    static REOPENED: AtomicU64 = AtomicU64::new(0);
    for seed in (0..).take_while(|_| REOPENED.load(Relaxed) < 4) {
        assert!(seed < 12, "too few of the power cuts left a primary ahead");
        let mut settings = Settings::plain(CHUNK_BYTES);
        settings.client.cursor_writers = 3;
        Story::on(settings).seed(seed).damaging_disks().tell(async |cluster, client| {
            client.set_width_limits(PATH, Some(WidthLimits { min: 3, max: 3 })).await.unwrap();
            let until = runtime::now() + 2 * SECOND;
            let patience = [SECOND / 2, 60 * SECOND].into_iter().cycle();
            let writers =
                Bucket::all().zip(patience).map(|(bucket, time)| keep_writing(&client, bucket, time, until));
            let cutting = async {
                sleep(SECOND).await;
                let leases = client.call(&ListLeases { file: cluster.files()[0].id }).await.unwrap().leases;
                let lease = &cluster.random().pick(&leases).lease;
                let [primary, secondaries @ ..] = cluster.replicas(lease);
                let others = secondaries.each_ref().map(|it| it.machine.clone());
                cluster.world.network().partition(std::slice::from_ref(&primary.machine), &others);
                sleep(SECOND / 10).await;
                cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
                let stored_bytes = |node: &Node| -> usize {
                    let replicas =
                        (0..).map_while(|nth| node.stored_replica(lease.id.handle(lease.first + nth)));
                    replicas.map(|replica| replica.length).sum()
                };
                // If the partition caught a batch's acknowledgements, the primary held the later records back in memory.
                let is_ahead = secondaries.iter().all(|it| stored_bytes(it) < stored_bytes(&primary));
                let late = LateDisks(vec![(primary.clone(), primary.images())]);
                primary.disks[0].1.wipe();
                sleep(SECOND).await;
                cluster.world.network().heal();
                cluster.servers.iter().for_each(|server| server.restart());
                (late, is_ahead)
            };
            let mut follower = client.reader(PATH, following()).await.unwrap();
            let (mut had, mut cursors) = (Sequences::new(), Vec::new());
            let mut follow = async || {
                while let Ok(record) = runtime::timeout(60 * SECOND, follower.next()).await {
                    let record = record.unwrap().unwrap();
                    had.entry(record.writer).or_default().push(record.sequence);
                    if cluster.random().one_in(25) || follower.is_catching_up() {
                        cursors.push((had.clone(), saved(&follower)));
                    }
                }
            };
            let (_, (late, is_ahead), ()) =
                tokio::join!(futures::future::join_all(writers), cutting, follow());
            late.mount().await;
            follow().await;

            let is_reopened = saved(&follower).to_string().contains("-r");
            assert!(is_reopened || !is_ahead, "no seal was reopened");
            REOPENED.fetch_add(is_ahead.into(), Relaxed);
            let all = read_sequences(&client, ReadOptions::default(), Sequences::new()).await;
            assert_eq!(had, all);
            for (had, cursor) in cursors {
                assert_eq!(read_sequences(&client, resuming(&cursor), had).await, all, "from {cursor}");
            }
        });
    }
}

#[test]
fn a_job_gets_each_record_once_whichever_splits_are_read_after_a_seal_is_reopened() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cdefg", true).await;
        let mut splits = Vec::new();
        for target_bytes in [1, 6000, u64::MAX] {
            splits.extend(client.splits(PATH, target_bytes).await.unwrap());
        }
        for is_reopened in [false, true] {
            let mut read = Vec::new();
            for split in &splits {
                read.push(drain(&mut client.read_split(split).await.unwrap()).await);
            }
            assert_eq!(
                read,
                ["ab", "cdef", "g", "abcdef", "g", "abcdefg"].map(|it| (it.to_owned(), None)),
                "{is_reopened}"
            );
            late.mount().await;
        }
    });
}

/// Whoever read up to that offset may never have seen the first copies.
#[test]
fn a_reader_from_a_bare_offset_drops_no_record_for_a_copy_that_was_put_back_before_it() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cd", true).await;
        let from = Start::Offset(client.splits(PATH, 1).await.unwrap()[1].from);
        late.mount().await;
        expect(&client, ReadOptions { from: from.clone(), ..Default::default() }, "cd").await;
        let mut reader =
            client.reader(PATH, ReadOptions { from, resumes: true, ..Default::default() }).await.unwrap();
        assert!(matches!(reader.next().await, Err(Error::MayRepeat { .. })));
    });
}

#[test]
fn a_catch_up_can_stop_and_resume_within_a_pack() {
    for (are_resent, before, after) in [(true, "abcdz", ""), (false, "abz", "cd")] {
        let mut settings = Settings::plain(CHUNK_BYTES);
        settings.client.pack_bytes = 256 << 10;
        Story::on(settings).damaging_disks().tell(async move |cluster, client| {
            let late = cut_with_letters_in_flight(cluster, &client, "cd", are_resent).await;
            append(cluster, &client, "z").await;
            let cursor = expect(&client, ReadOptions::default(), before).await;
            late.mount().await;
            assert_eq!(one_at_a_time(&client, cursor, false).await.0, after);
            expect_by_number(&client, &format!("{before}{after}")).await;

            let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
            let mut offsets = Vec::new();
            while let Some(record) = reader.next().await.unwrap() {
                offsets.push(record.offset);
            }
            assert_eq!(offsets[2] + 1, offsets[3], "the letters weren't in one pack");
        });
    }
}

#[test]
fn a_follower_that_waits_for_seals_gets_a_dead_writers_last_records_and_no_error() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cd", false).await;
        append(cluster, &client, "z").await;
        let options = ReadOptions { hold_back_for: Duration::MAX, ..following() };
        let mut follower = client.reader(PATH, options).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        late.mount().await;
        assert_eq!(drain(&mut follower).await, ("cd".to_owned(), None));
    });
}

#[test]
fn a_follower_in_offset_order_never_goes_back_unasked() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", false).await;
        append(cluster, &client, "z").await;
        let mut follower =
            client.reader(PATH, ReadOptions { offset_order: true, ..following() }).await.unwrap();
        assert_eq!(drain(&mut follower).await, ("abz".to_owned(), None));
        late.mount().await;
        assert!(matches!(follower.next().await, Err(Error::Missed { .. })));
    });
}

/// The two ranges meet in the gap that follows the seal, and the first is read before the seal is reopened.
#[test]
fn adjacent_ranges_of_offsets_lose_no_record_to_a_reopening() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", true).await;
        let middle = Offset(CHUNK_BYTES.into());
        expect(&client, ReadOptions { to: Some(client::Stop::Offset(middle)), ..Default::default() }, "ab")
            .await;
        late.mount().await;
        expect(&client, ReadOptions { from: Start::Offset(middle), ..Default::default() }, "c").await;
    });
}

/// The two ranges meet where "c", "d" and "e" will be put back, and the first is read before that.
#[test]
fn a_range_that_begins_among_the_records_that_come_back_gets_their_resent_copies_or_an_error() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cde", true).await;
        let (at_e, after_e) = (Offset(CHUNK_BYTES.into()), Offset(CHUNK_BYTES.into()) + FRAME_BYTES as u64);
        let to = Some(client::Stop::Offset(after_e));
        expect(&client, ReadOptions { to, ..Default::default() }, "ab").await;
        late.mount().await;

        let from = |offset| ReadOptions { from: Start::Offset(offset), ..Default::default() };
        expect(&client, from(after_e), "cde").await;
        for (offset, in_place) in [(Offset(2500), "de"), (Offset(3000), "de"), (at_e, "e")] {
            let mut reader = client.reader(PATH, from(offset)).await.unwrap();
            let (letters, error) = drain(&mut reader).await;
            assert!(
                letters == in_place && matches!(error, Some(Error::OutOfOrder { .. })),
                "{letters} {error:?}"
            );
            expect(
                &client,
                ReadOptions { allow_repeats: true, ..from(offset) },
                &"cdecde"[3 - in_place.len()..][..3],
            )
            .await;
        }
        let mut job = String::new();
        for split in client.splits(PATH, 1).await.unwrap() {
            let (letters, error) = drain(&mut client.read_split(&split).await.unwrap()).await;
            assert_eq!(error, None);
            job += &letters;
        }
        assert_eq!(job, "abcde");
    });
}

#[test]
fn a_trim_to_a_cursor_keeps_what_was_put_back_behind_it() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", false).await;
        append(cluster, &client, "vwxyz").await;
        sleep(600 * SECOND).await;
        let cursor = expect(&client, ReadOptions::default(), "abvwxyz").await;
        late.mount().await;
        assert_eq!(client.trim(PATH, &client::Stop::Cursor(cursor.clone())).await, Ok(Offset(0)));
        let cursor = expect(&client, resuming(&cursor), "c").await;
        assert!(client.trim(PATH, &client::Stop::Cursor(cursor)).await.unwrap() > Offset(0));
    });
}

#[test]
fn retention_gives_readers_time_for_what_was_put_back() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "c", false).await;
        let cursor = expect(&client, ReadOptions::default(), "ab").await;
        let retention = Some(Retention { age: Some(600 * SECOND), bytes: None });
        let node = cluster.files()[0].id;
        client.change(&SetRetention { path: PATH.parse().unwrap(), node, retention }).await.unwrap();
        sleep(500 * SECOND).await;
        late.mount().await;
        sleep(200 * SECOND).await;
        expect(&client, resuming(&cursor), "c").await;
        sleep(600 * SECOND).await;
        expect(&client, ReadOptions::default(), "").await;
    });
}

/// Moves a server's `late_` files out of quarantine, as `status` says to, and gives the letters in them.
async fn take_late_replicas(server: &Node) -> BTreeSet<char> {
    let (mut letters, volume) = (BTreeSet::new(), &server.disks[0].1);
    for (path, _) in volume.files().into_iter().filter(|(path, _)| path.to_str().unwrap().contains("/late_"))
    {
        let bytes = volume.read(&path).unwrap();
        letters.extend(bytes.chunks_exact(FRAME_BYTES).map(|frame| char::from(frame[HEADER_BYTES])));
        server.machine.run(async move { runtime::disk::remove(&path).await.unwrap() }).await;
    }
    letters
}

/// Whether `fsck` is told that the file's seal has lost records.
async fn has_short_seal(client: &Client) -> bool {
    let node = client.stat(PATH).await.unwrap().id;
    let list = ListFiles { path: PATH.parse().unwrap(), node, from: node };
    client.call(&list).await.unwrap().short_seals.contains_key(&node)
}

#[test]
fn a_disk_that_returns_after_its_seal_was_trimmed_keeps_its_records_and_proof_raises_the_alarm() {
    for (lost, is_proved) in [("c", false), ("cd", true)] {
        eager().tell(async move |cluster, client| {
            let (late, _) = lose_acknowledged(cluster, &client, lost).await;
            client.trim(PATH, &client::Stop::Offset(Offset(CHUNK_BYTES.into()))).await.unwrap();
            late.mount().await;
            let status = client.call(&Status).await.unwrap();
            assert_eq!((status.late_replicas, status.healthy), (2, !is_proved), "{status:?}");
            let said = if is_proved { &status.alarms } else { &status.notices };
            assert!(
                said.iter()
                    .any(|it| it.contains(PATH) && it.contains("`tallyfs inspect /disk0/quarantine/late_"))
            );
            assert_eq!(has_short_seal(&client).await, is_proved);
            for (server, _) in &late.0 {
                assert_eq!(String::from_iter(take_late_replicas(server).await), format!("ab{lost}"));
            }
            sleep(60 * SECOND).await;
            let status = client.call(&Status).await.unwrap();
            assert!(
                status.healthy && status.late_replicas == 0 && !has_short_seal(&client).await,
                "{status:?}"
            );
        });
    }
}

#[test]
fn until_the_upgrade_is_finalized_a_late_disk_raises_the_alarm_and_cursors_keep_their_format() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.cluster.level = protocol::level::Level::OLDEST.into();
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (late, _) = lose_acknowledged(cluster, &client, "cd").await;
        late.mount().await;
        assert!(!expect(&client, ReadOptions::default(), "ab").await.to_string().contains('r'));
        assert!(!client.call(&Status).await.unwrap().healthy && has_short_seal(&client).await);
        assert_eq!(String::from_iter(take_late_replicas(&late.0[0].0).await), "abcd");
    });
}

/// The late disk is the one holder of the longer chunk, so the lease is sealed again from the others (S13).
#[test]
fn a_late_disk_that_dies_before_it_is_copied_takes_only_its_own_frames_with_it() {
    eager().tell(async |cluster, client| {
        let late = cut_with_letters_in_flight(cluster, &client, "cdefg", false).await;
        let cursor = expect(&client, ReadOptions::default(), "ab").await;
        let (server, images) = &late.0[0];
        while_down(std::slice::from_ref(server), || server.restore(images));
        while client.open(PATH, false).await.unwrap().amended.0.0 == 0 {}
        server.stop(Stop::PowerCut);
        sleep(20 * SECOND).await;
        forget(&client, std::slice::from_ref(server)).await;
        expect_a_healthy_file(&client, "ab").await;
        let cursor = expect(&client, resuming(&cursor), "").await;

        server.restart();
        expect_a_healthy_file(&client, "abcdefg").await;
        expect(&client, resuming(&cursor), "cdefg").await;
    });
}

#[test]
fn a_follower_says_when_it_is_waiting_for_a_seal() {
    eager().tell(async |cluster, client| {
        let mut follower = client.reader(PATH, following()).await.unwrap();
        let mut watch = follower.seal_watch();
        assert_eq!((drain(&mut follower).await, watch.waiting()), ((String::new(), None), None));
        let cutting = async {
            let (_, replicas) = append(cluster, &client, "ab").await;
            sleep(SECOND).await;
            replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
            (watch.next_wait().await, replicas)
        };
        let (read, (wait, replicas)) = tokio::join!(drain(&mut follower), cutting);
        assert_eq!((read, &wait), (("ab".to_owned(), None), &Error::Unsealed { offset: Offset(2000) }));
        assert_eq!((watch.new_wait(), watch.waiting()), (None, Some(wait)));
        replicas.iter().for_each(|server| server.restart());
        assert_eq!((drain(&mut follower).await, watch.waiting()), ((String::new(), None), None));
    });
}

/// Sends these letters as one numbered batch, and gives whether it was taken for a repeat.
async fn post(appender: &Appender, letters: &str) -> bool {
    let (digest, records) =
        (Fingerprint::of(letters.as_bytes()), Vec::from_iter(letters.bytes().map(record)));
    let deadline = runtime::now() + 30 * SECOND;
    appender.append_numbered(b"shipper", None, digest, &records, deadline).await.unwrap().is_repeat
}

/// After "ab", the batch "cdefgh" is acknowledged, in several parts, and cut off. Its writer then goes on to "z".
async fn lose_a_batch(cluster: &Cluster, client: &Client) -> (LateDisks, Appender) {
    let (_, replicas) = append(cluster, client, "ab").await;
    let options = AppendOptions { bucket: Some(Bucket::of(b"")), ..Default::default() };
    let (old, appender) = (replicas[2].images(), client.appender_with(PATH, options).await.unwrap());
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    post(&appender, "cdefgh").await;
    sleep(SECOND / 20).await;
    let late = LateDisks::unmount(cluster, &replicas, 2, || replicas[2].restore(&old));
    sleep(60 * SECOND).await;
    post(&appender, "z").await;
    (late, appender)
}

#[test]
fn a_batch_that_is_cut_off_and_put_back_is_read_once_whenever_it_is_retried() {
    for is_retried_first in [true, false] {
        eager().tell(async move |cluster, client| {
            let (late, appender) = lose_a_batch(cluster, &client).await;
            let mut cursor = None;
            if is_retried_first {
                assert!(!post(&appender, "cdefgh").await);
                cursor = Some(expect(&client, ReadOptions::default(), "abzcdefgh").await);
            }
            late.mount().await;
            assert!(post(&appender, "cdefgh").await);

            expect(&client, ReadOptions::default(), "abcdefghz").await;
            let start = saved(&client.reader(PATH, ReadOptions::default()).await.unwrap());
            assert_eq!(one_at_a_time(&client, start, false).await.0, "abcdefghz");
            if let Some(cursor) = cursor {
                expect(&client, resuming(&cursor), "").await;
            }
        });
    }
}

#[test]
fn a_batch_that_is_put_back_is_read_once_before_and_after_its_claimed_retry_is_stored() {
    eager().tell(async |cluster, client| {
        let (late, appender) = lose_a_batch(cluster, &client).await;
        let claim = ClaimBatch {
            batch: BatchId { file: appender.file(), digest: Fingerprint::of(b"cdefgh") },
            bucket: Bucket::of(b""),
            proposed: FirstRecord { writer: WriterId(1), sequence: Sequence(0), is_packed: false.into() },
            producer: None.into(),
        };
        client.call(&claim).await.unwrap();
        late.mount().await;
        let cursor = expect(&client, ReadOptions::default(), "abcdefghz").await;

        assert!(!post(&appender, "cdefgh").await);
        expect(&client, resuming(&cursor), "").await;
        expect(&client, ReadOptions::default(), "abcdefghz").await;
    });
}
