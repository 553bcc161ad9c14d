//! Reading and consuming all the files of a directory or a pattern.

use std::sync::Arc;

use parking_lot::Mutex;
use runtime::Task;
use tallyfs_client::*;

use super::nodes::{SECOND, on_cluster};

pub async fn put(client: &Client, path: &str, records: &str) {
    let appender = client.appender(path).await.unwrap();
    for record in records.split(' ') {
        appender.append(record.to_owned()).await.unwrap();
    }
    appender.flush().await.unwrap();
}

pub fn text(record: &Record) -> String {
    String::from_utf8(record.data.to_vec()).unwrap()
}

/// What it gives until it ends, or has been quiet for five seconds.
pub async fn drain(reader: &mut FilesReader) -> Vec<String> {
    let mut texts = Vec::new();
    while let Some(record) = runtime::timeout(5 * SECOND, reader.next()).await.unwrap_or(Ok(None)).unwrap() {
        texts.push(text(&record));
    }
    texts
}

fn sorted(mut texts: Vec<String>) -> Vec<String> {
    texts.sort();
    texts
}

pub fn saved(reader: &FilesReader) -> Option<FilesCursor> {
    Some(reader.cursor().to_string().parse().unwrap())
}

pub fn noting_gaps(follow: bool) -> (ReadOptions, Arc<Mutex<Vec<Gap>>>) {
    let gaps = Arc::new(Mutex::new(Vec::new()));
    let noted = gaps.clone();
    let on_gap = OnGap::new(move |gap| noted.lock().push(gap.clone()));
    (ReadOptions { follow, on_gap, ..ReadOptions::default() }, gaps)
}

pub fn removed(path: &str) -> Gap {
    Gap::InFile(path.to_owned(), Box::new(Gap::Removed))
}

#[test]
fn files_come_in_order_of_path_and_a_cursor_goes_on_from_any_record() {
    on_cluster(async |cluster| {
        let client = &cluster.client;
        for (path, records) in
            [("/d/b.log", "3 4"), ("/d/a.log", "1 2"), ("/d/c/x.log", "5"), ("/d/z", "6"), ("/d/[z]", "0")]
        {
            put(client, path, records).await;
        }
        client.open("/d/empty.log", true).await.unwrap();
        let open = async |path, cursor| client.read_files(path, ReadOptions::default(), cursor).await;
        for (path, all) in
            [("/d", "0 1 2 3 4 5 6"), ("/d/*.log", "1 2 3 4"), ("/d/**/*.log", "1 2 3 4 5"), ("/d/[z]", "0")]
        {
            let (mut reader, all) = (open(path, None).await.unwrap(), Vec::from_iter(all.split(' ')));
            for given in 0..=all.len() {
                assert_eq!(
                    drain(&mut open(path, saved(&reader)).await.unwrap()).await,
                    all[given..],
                    "{path}"
                );
                assert_eq!(
                    reader.next().await.unwrap().as_ref().map(text).as_deref(),
                    all.get(given).copied()
                );
            }
        }
        assert_eq!(client.files_at("/d/?.log").await.unwrap(), ["/d/a.log", "/d/b.log"]);
        assert!(matches!(open("/d/*.txt", None).await, Err(Error::NotFound(_))));

        let of_directory = saved(&open("/d", None).await.unwrap());
        for path in ["/d/c", "/d/*", "/d/z"] {
            assert!(matches!(open(path, of_directory.clone()).await, Err(Error::Invalid(_))), "{path}");
        }
        let text = of_directory.unwrap().to_string();
        assert!(text.match_indices('~').all(|(at, _)| text[..at].parse::<FilesCursor>().is_err()));
        let by_offset = ReadOptions { from: Start::Offset(Offset(0)), ..ReadOptions::default() };
        assert!(matches!(client.read_files("/d", by_offset, None).await, Err(Error::Invalid(_))));
    });
}

#[test]
fn a_cursor_gets_the_files_that_have_left_or_passed_through_and_says_which_were_removed() {
    on_cluster(async |cluster| {
        let (client, (options, gaps)) = (&cluster.client, noting_gaps(false));
        put(client, "/d/log", "a").await;
        put(client, "/d/old", "b").await;
        client.make_directory("/archive").await.unwrap();
        let mut reader = client.read_files("/d", options.clone(), None).await.unwrap();
        assert_eq!(drain(&mut reader).await, ["a", "b"]);
        for (record, archived) in [("c", "/archive/1"), ("d", "/archive/2")] {
            put(client, "/d/log", record).await;
            client.rename("/d/log", archived, false).await.unwrap();
        }
        put(client, "/d/log", "e").await;
        put(client, "/d/old", "unread").await;
        client.remove("/d/old", false).await.unwrap();
        runtime::sleep(3 * SECOND).await;
        let options = ReadOptions { from: Start::Time(runtime::wall_time()), ..options };
        let refused = client.read_files("/d", options.clone(), saved(&reader)).await;
        assert_eq!(*refused.unwrap_err().cause(), Error::RemovedMidway);
        let options = ReadOptions { allow_gaps: true, ..options };
        for expected in [&["c", "d", "e"][..], &[]] {
            reader = client.read_files("/d", options.clone(), saved(&reader)).await.unwrap();
            assert_eq!(drain(&mut reader).await, expected);
            assert_eq!(*gaps.lock(), [removed("/d/old")]);
        }
    });
}

#[test]
fn a_read_fails_and_names_a_file_that_is_removed_before_its_turn_or_trimmed_before_it_is_found() {
    on_cluster(async |cluster| {
        let client = &cluster.client;
        put(client, "/d/a", "a").await;
        put(client, "/d/b", "b").await;
        let mut reader = client.read_files("/d", ReadOptions::default(), None).await.unwrap();
        client.remove("/d/b", false).await.unwrap();
        assert_eq!(text(&reader.next().await.unwrap().unwrap()), "a");
        assert_eq!(
            reader.next().await,
            Err(Error::InFile { path: "/d/b".to_owned(), cause: Error::RemovedMidway.into() })
        );

        let mut reader = client.read_files("/d", ReadOptions::default(), None).await.unwrap();
        assert_eq!(drain(&mut reader).await, ["a"]);
        put(client, "/d/c", &vec!["x".repeat(1000); 100].join(" ")).await;
        runtime::sleep(3 * SECOND).await;
        assert_ne!(client.trim("/d/c", &Stop::Offset(Offset(1 << 40))).await, Ok(Offset(0)));
        let mut reader = client.read_files("/d", ReadOptions::default(), saved(&reader)).await.unwrap();
        assert!(matches!(reader.next().await.unwrap_err().cause(), Error::Trimmed { .. }));
    });
}

#[test]
fn a_window_has_the_files_that_are_made_while_it_waits_for_its_end() {
    on_cluster(async |cluster| {
        let client = cluster.client.clone();
        put(&client, "/d/a", "a").await;
        let until = runtime::wall_time() + 10 * SECOND;
        let options = ReadOptions { to: Some(Stop::Time(until)), ..ReadOptions::default() };
        let (reader, splits, ()) = tokio::join!(
            client.read_files("/d", options, None),
            client.splits_between("/d", None, Some(until), 1 << 20),
            async {
                runtime::sleep(3 * SECOND).await;
                put(&client, "/d/b", "b").await;
            }
        );
        assert_eq!(drain(&mut reader.unwrap()).await, ["a", "b"]);
        assert_eq!(Vec::from_iter(splits.unwrap().into_iter().map(|it| it.path)), ["/d/a", "/d/b"]);
    });
}

#[test]
fn a_follower_gets_each_record_once_through_rotations_crashes_and_its_own_restarts() {
    on_cluster(async |cluster| {
        let (client, (options, gaps)) = (&cluster.client, noting_gaps(true));
        client.make_directory("/d").await.unwrap();
        client.make_directory("/archive").await.unwrap();
        let mut reader = client.read_files("/d", options.clone(), None).await.unwrap();
        let writer = client.clone();
        let _writing = Task::spawn(async move {
            for nth in 0..60 {
                put(&writer, "/d/log", &format!("{nth:02}a {nth:02}b")).await;
                let to = if nth % 3 == 0 { format!("/d/log.{nth}") } else { format!("/archive/{nth}") };
                if nth % 4 != 0 {
                    writer.rename("/d/log", &to, false).await.unwrap();
                }
                runtime::sleep(SECOND / 3).await;
            }
        });
        let mut texts = Vec::new();
        while texts.len() < 120 {
            texts.push(text(&runtime::timeout(100 * SECOND, reader.next()).await.unwrap().unwrap().unwrap()));
            if texts.len() % 17 == 0 {
                reader = client.read_files("/d", options.clone(), saved(&reader)).await.unwrap();
            }
            if texts.len() == 40 {
                cluster.servers[0].crash();
                cluster.coordinators[0].crash();
            }
        }
        assert_eq!(
            sorted(texts),
            Vec::from_iter((0..60).flat_map(|nth| [format!("{nth:02}a"), format!("{nth:02}b")]))
        );
        assert_eq!((drain(&mut reader).await, gaps.lock().len()), (Vec::new(), 0));

        put(client, "/archive/1", "late").await;
        put(client, "/d/log.6", "still").await;
        assert_eq!(
            (sorted(drain(&mut reader).await).join(" "), gaps.lock().len()),
            ("late still".to_owned(), 0)
        );
        put(client, "/d/unread", "lost").await;
        client.remove("/d/unread", false).await.unwrap();
        let stopped = runtime::timeout(60 * SECOND, reader.next()).await.unwrap();
        assert_eq!(*stopped.unwrap_err().cause(), Error::RemovedMidway);
    });
}

#[test]
fn a_tail_starts_at_each_files_last_records_and_reads_a_new_file_whole() {
    on_cluster(async |cluster| {
        let client = &cluster.client;
        put(client, "/d/a.log", "1 2").await;
        put(client, "/d/b.log", "3 4").await;
        let options = ReadOptions { from: Start::Last(1), follow: true, ..ReadOptions::default() };
        let mut reader = client.read_files("/d/*.log", options, None).await.unwrap();
        assert_eq!(sorted(drain(&mut reader).await), ["2", "4"]);
        for (path, records) in [("/d/a.log", "5"), ("/d/c.log", "6 7"), ("/d/c.txt", "no")] {
            put(client, path, records).await;
        }
        assert_eq!(sorted(drain(&mut reader).await), ["5", "6", "7"]);
    });
}

#[test]
fn a_pool_shares_a_directorys_files_and_takes_up_new_ones() {
    on_cluster(async |cluster| {
        let (client, done) = (&cluster.client, Arc::new(Mutex::new(Vec::new())));
        put(client, "/d/a", "a1 a2 a3 a4 a5").await;
        put(client, "/d/b", "b1 b2 b3").await;
        let options =
            ConsumeOptions { shared: true, follow: true, batch_records: 2, ..ConsumeOptions::default() };
        let mut workers = Vec::new();
        for _ in 0..3 {
            let (mut consumer, done) =
                (client.consume_files("c", "/d", options.clone()).await.unwrap(), done.clone());
            workers.push(Task::spawn(async move {
                while let Ok(batch) = runtime::timeout(20 * SECOND, consumer.next()).await {
                    let batch = batch.unwrap().unwrap();
                    done.lock().extend(batch.records.iter().map(text));
                    runtime::sleep(SECOND).await;
                    batch.commit().await.unwrap();
                }
                consumer.close().await;
            }));
        }
        runtime::sleep(10 * SECOND).await;
        put(client, "/d/a", "a6").await;
        client.rename("/d/a", "/archived", false).await.unwrap();
        put(client, "/d/a", "c1 c2 c3").await;
        futures::future::join_all(workers).await;
        assert_eq!(sorted(done.lock().clone()).join(" "), "a1 a2 a3 a4 a5 a6 b1 b2 b3 c1 c2 c3");

        put(client, "/d/b", "b4").await;
        let mut alone = client.consume_files("c", "/d/*", ConsumeOptions::default()).await.unwrap();
        let batch = alone.next().await.unwrap().unwrap();
        assert_eq!(
            (alone.path(), Vec::from_iter(batch.records.iter().map(text))),
            (Some("/d/b"), vec!["b4".to_owned()])
        );
        assert!(alone.next().await.unwrap().is_none());
    });
}

/// Files pass through `/d/*/*.log` in every way, and others only pass it by. Gives the records of the first kind.
async fn rotate_through_pattern(client: &Client) -> [&'static str; 4] {
    for (record, paths) in [
        ("1", &["/d/x/a.log", "/d/x/a.log.1", "/d/x/a.log.2"][..]),
        ("2", &["/d/x/b.tmp", "/d/x/b.log", "/d/x/b.done"]),
        ("3", &["/d/x/c.log", "/c"]),
        ("no", &["/d/x/e.txt", "/d/x/e.txt.1", "/e"]),
    ] {
        put(client, paths[0], record).await;
        for pair in paths.windows(2) {
            client.rename(pair[0], pair[1], false).await.unwrap();
        }
    }
    put(client, "/d/y/f.log", "4").await;
    put(client, "/d/y/g.txt", "no").await;
    for (from, to) in [("/d/y", "/y"), ("/y/f.log", "/y/f.txt"), ("/y/g.txt", "/y/g.log")] {
        client.rename(from, to, false).await.unwrap();
    }
    ["1", "2", "3", "4"]
}

#[test]
fn a_pattern_gets_the_files_that_matched_it_only_between_two_looks() {
    on_cluster(async |cluster| {
        let (client, pattern) = (&cluster.client, "/d/*/*.log");
        put(client, "/d/x/first.log", "0").await;
        let mut follower = client.read_files(pattern, noting_gaps(true).0, None).await.unwrap();
        assert_eq!(drain(&mut follower).await, ["0"]);
        let cursor = saved(&follower);
        let passed = rotate_through_pattern(client).await;
        assert_eq!(sorted(drain(&mut follower).await), passed);
        let mut reader = client.read_files(pattern, ReadOptions::default(), cursor).await.unwrap();
        assert_eq!(drain(&mut reader).await, passed);
        assert_eq!(client.list_departures(pattern, Some(0)).await.unwrap().departures.len(), passed.len());

        client.rename("/d/x/a.log.2", "/d/x/a.log.3", false).await.unwrap();
        let mut reader = client.read_files(pattern, ReadOptions::default(), saved(&reader)).await.unwrap();
        assert_eq!((drain(&mut follower).await, drain(&mut reader).await), (Vec::new(), Vec::new()));
    });
}

#[test]
fn a_consumer_gets_the_files_that_have_left_since_it_began_while_no_worker_ran() {
    for shared in [false, true] {
        on_cluster(async move |cluster| {
            let client = &cluster.client;
            let consume = async |name, path| {
                let options = ConsumeOptions { shared, ..ConsumeOptions::default() };
                let (mut consumer, mut texts) =
                    (client.consume_files(name, path, options).await.unwrap(), Vec::new());
                while let Some(batch) = consumer.next().await.unwrap() {
                    texts.extend(batch.records.iter().map(text));
                    batch.commit().await.unwrap();
                }
                texts.join(" ")
            };
            let consume_both = async || [consume("whole", "/d").await, consume("some", "/d/*/*.log").await];
            put(client, "/d/x/first.log", "a").await;
            put(client, "/d/x/early.log", "early").await;
            client.rename("/d/x/early.log", "/early", false).await.unwrap();
            assert_eq!(consume_both().await, ["a", "a"]);

            put(client, "/d/x/first.log", "b").await;
            client.rename("/d/x/first.log", "/first", false).await.unwrap();
            rotate_through_pattern(client).await;
            assert_eq!(consume_both().await, ["b 3 no 4 no 1 2", "b 1 2 3 4"]);
            assert_eq!(consume_both().await, ["", ""]);
        });
    }
}
