//! When a writer closes a pack, and what becomes of packed records when things fail.

use std::time::Duration;

use client::{AppendError, AppendOptions, Appender, Bytes, Client, Error, NewRecord, Offset, ReadOptions};
use futures::future::join_all;
use protocol::level::Level;
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
const LINGER: Duration = AppendOptions::DEFAULT_LINGER;

fn at_level(level: Level) -> Story {
    let mut settings = Settings::plain(4 << 20);
    settings.cluster.level = level.into();
    settings.client = client::Config::default();
    settings.disk.sync = SECOND / 1000..=SECOND / 1000;
    Story::on(settings).as_operator()
}

/// Queues all of the records before it awaits any.
async fn append_all(cluster: &Cluster, appender: &Appender, records: &[Bytes]) -> Vec<Offset> {
    let mut outcomes = Vec::new();
    for record in records {
        outcomes.push(cluster.append(appender, record.clone()).await.unwrap());
    }
    join_all(outcomes).await.into_iter().map(Result::unwrap).collect()
}

async fn read(client: &Client) -> Vec<(Offset, Bytes)> {
    let (mut reader, mut records) = (client.reader(PATH, ReadOptions::default()).await.unwrap(), Vec::new());
    while let Some(record) = reader.next().await.unwrap() {
        records.push((record.offset, record.data));
    }
    records
}

fn lines(count: usize) -> Vec<Bytes> {
    (0..count)
        .map(|nth| format!("GET /products/{nth} HTTP/1.1 200 Mozilla/5.0 (X11; Linux x86_64)").into())
        .collect()
}

fn noise(bytes: usize) -> Bytes {
    std::iter::repeat_with(runtime::random).flat_map(u64::to_le_bytes).take(bytes).collect()
}

fn are_in_one_pack(offsets: &[Offset]) -> bool {
    offsets.windows(2).all(|pair| pair[0] + 1 == pair[1])
}

#[test]
fn a_record_waits_for_others_only_while_nobody_waits_for_it() {
    at_level(Level::NEWEST).tell(async |cluster, client| {
        let options = AppendOptions { max_outstanding_bytes: 1000, ..AppendOptions::default() };
        let appender = client.appender_with(PATH, options).await.unwrap();
        append_all(cluster, &appender, &lines(1)).await;
        // The last of these has to wait for room, too.
        for count in [1, 5, 30] {
            let began = now();
            let offsets = append_all(cluster, &appender, &lines(count)).await;
            assert!(began.elapsed() < LINGER, "{count} records took {:?}", began.elapsed());
            assert_eq!(are_in_one_pack(&offsets), count < 30);
        }

        let first = appender.append("first").await.unwrap();
        sleep(LINGER / 2).await;
        let second = appender.append("second").await.unwrap();
        sleep(LINGER).await;
        assert!(first.is_packed_with(&second));
        assert_eq!(read(&client).await.len(), 1 + 36 + 2);
    });
}

#[test]
fn a_writer_that_stops_awaiting_each_record_packs_again_from_its_second() {
    at_level(Level::NEWEST).tell(async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        for line in lines(20).chunks(1) {
            append_all(cluster, &appender, line).await;
        }
        let offsets = append_all(cluster, &appender, &lines(10)).await;
        assert!(!are_in_one_pack(&offsets[..2]), "the first record was held for a pack");
        assert!(are_in_one_pack(&offsets[1..]));
        assert!(are_in_one_pack(&append_all(cluster, &appender, &lines(10)).await));
    });
}

#[test]
fn records_that_are_awaited_share_packs_once_they_would_have_to_queue() {
    at_level(Level::NEWEST).tell(async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        append_all(cluster, &appender, &lines(1)).await;
        let began = now();
        let offsets =
            join_all(lines(100).chunks(1).map(|line| append_all(cluster, &appender, line))).await.concat();
        assert!(began.elapsed() < LINGER);
        assert!(are_in_one_pack(&offsets[client.config().eager_requests..]));
    });
}

#[test]
fn filling_a_pack_stops_at_a_bad_record_and_at_the_limit_of_the_queue() {
    at_level(Level::NEWEST).tell(async |_, client| {
        let options = AppendOptions { max_outstanding_bytes: 200, ..AppendOptions::default() };
        let appender = client.appender_with(PATH, options).await.unwrap();
        let fill = |values: &[&'static str]| {
            appender.fill_pack(values.iter().map(|it| NewRecord::of(it.as_bytes())), None)
        };
        for _ in 0..2 {
            assert!(fill(&["lost"]).is_none(), "no pack is open");
            let first = appender.append("open").await.unwrap();
            assert_eq!(fill(&["good", "", "lost"]).unwrap().0, 1);
            // Each of these takes 20 bytes of the queue.
            let (count, third) = fill(&["more"; 50]).unwrap();
            assert_eq!(count, 8);
            assert_eq!(third.await.unwrap(), first.await.unwrap() + 2);
        }
        let expected = [&["open", "good"][..], &["more"; 8]].concat().repeat(2);
        assert_eq!(Vec::from_iter(read(&client).await.into_iter().map(|(_, data)| data)), expected);
    });
}

#[test]
fn an_explicit_linger_holds_a_pack_until_it_is_due_or_flushed_or_its_appender_is_dropped() {
    at_level(Level::NEWEST).tell(async |cluster, client| {
        let options =
            AppendOptions { linger: Some(5 * SECOND), give_up_after: 2 * SECOND, ..AppendOptions::default() };
        let (appender, began) = (client.appender_with(PATH, options).await.unwrap(), now());
        append_all(cluster, &appender, &lines(2)).await;
        assert!(began.elapsed() >= 5 * SECOND);
        drop(appender.append("flushed").await.unwrap());
        appender.flush().await.unwrap();
        drop(appender.append("left behind").await.unwrap());
        drop(appender);
        sleep(LINGER).await;
        assert_eq!(read(&client).await.len(), 4);
        assert!(began.elapsed() < 7 * SECOND);
    });
}

#[test]
fn a_pack_that_is_open_when_its_appender_fails_is_refused_and_never_sent() {
    at_level(Level::NEWEST).tell(async |cluster, client| {
        let options =
            AppendOptions { linger: Some(20 * SECOND), give_up_after: SECOND, ..AppendOptions::default() };
        let appender = client.appender_with(PATH, options).await.unwrap();
        cluster.servers.iter().for_each(|server| server.stop(Stop::Crash));
        let sent = appender.append(noise(100_000)).await.unwrap();
        let held = appender.append("held").await.unwrap();
        assert!(sent.await.is_err());
        cluster.servers.iter().for_each(|server| server.restart());
        assert!(matches!(appender.append("late").await, Err(Error::AppenderFailed(_))));
        assert!(matches!(held.await, Err(AppendError::Refused(_))));
        assert!(appender.flush().await.is_err());
        assert_eq!(read(&client).await, []);
    });
}

#[test]
fn packs_and_the_largest_records_are_read_once_and_in_order_through_crashes() {
    at_level(Level::NEWEST).tell(async |cluster, client| {
        let (appender, mut sent) = (client.appender(PATH).await.unwrap(), lines(1));
        append_all(cluster, &appender, &sent).await;
        let refusal = appender.append(noise((1 << 20) + 1)).await.unwrap_err();
        assert_eq!(refusal, Error::RecordTooLarge { bytes: (1 << 20) + 1, limit: 1 << 20 });
        for delay_us in [300, 900, 2700] {
            let records = [lines(1500), vec![noise(1 << 20), vec![7; 1 << 20].into()]].concat();
            let primary = cluster.replicas(&cluster.lease(appender.file()).unwrap())[0].clone();
            let crash = async {
                sleep(Duration::from_micros(delay_us)).await;
                primary.stop(Stop::Crash);
            };
            futures::join!(append_all(cluster, &appender, &records), crash);
            primary.restart();
            sent.extend(records);
        }
        assert!(read(&client).await.into_iter().map(|(_, data)| data).eq(sent));
        assert!(cluster.world.coverage().contains_key("a resent pack is acknowledged"));
    });
}
