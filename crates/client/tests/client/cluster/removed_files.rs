//! Files that are removed from a directory or a pattern before a reader or a consumer has finished them.

use futures::FutureExt;
use protocol::messages::housekeeping::Undelete;
use protocol::{LogIndex, Nonce};
use tallyfs_client::*;

use super::directories::{drain, noting_gaps, put, removed, saved, text};
use super::nodes::{SECOND, on_cluster_of_seed};

/// The path that a file has in `/d` when [`come_and_go`] makes it.
const LOST: &str = "/d/x/lost.log";
const WAYS: usize = 6;

/// Makes a file with these records, and removes it in one of several ways.
async fn come_and_go(client: &Client, records: Option<&str>, way: usize, purges: bool) {
    client.open(LOST, true).await.unwrap();
    if let Some(records) = records {
        put(client, LOST, records).await;
    }
    let rename = async |from, to| client.rename(from, to, true).await.unwrap();
    let last_path = match way {
        0 => LOST,
        1 => "/d/x",
        2 => "/d",
        3 => {
            client.open("/empty", true).await.unwrap();
            rename("/empty", LOST).await;
            LOST
        }
        4 => {
            rename(LOST, "/away").await;
            "/away"
        }
        _ => {
            client.make_directory("/archive").await.unwrap();
            rename("/d", "/archive/d").await;
            "/archive"
        }
    };
    client.remove(last_path, true).await.unwrap();
    client.make_directory("/d").await.unwrap();
    if purges {
        purge(client).await;
    }
}

async fn purge(client: &Client) {
    client.empty_trash("/", &client.list_trash("/").await.unwrap()).await.unwrap();
    runtime::sleep(10 * SECOND).await;
}

fn in_every_way(test: impl AsyncFn(&Client, &'static str, usize, bool) + Copy + 'static) {
    for (way, purges) in (0..WAYS).flat_map(|way| [(way, false), (way, true)]) {
        println!("way {way}, purges: {purges}");
        let path = if (way + usize::from(purges)) % 2 == 0 { "/d" } else { "/d/*/*.log" };
        on_cluster_of_seed(way as u64, async move |cluster| test(&cluster.client, path, way, purges).await);
    }
}

fn stop_at(path: &str) -> Error {
    Error::InFile { path: path.to_owned(), cause: Error::RemovedMidway.into() }
}

/// Gives the records that a run has committed, and the gaps that it has passed.
async fn consume(client: &Client, path: &str, options: ConsumeOptions) -> Result<(String, Vec<Gap>), Error> {
    let (ReadOptions { on_gap, .. }, gaps) = noting_gaps(false);
    let mut consumer = client.consume_files("c", path, ConsumeOptions { on_gap, ..options }).await?;
    let mut texts = Vec::new();
    while let Some(batch) = consumer.next().await? {
        texts.extend(batch.records.iter().map(text));
        batch.commit().await?;
    }
    Ok((texts.join(" "), gaps.lock().clone()))
}

#[test]
fn a_file_that_is_made_and_removed_between_two_looks_stops_a_cursor_and_a_follower_unless_it_was_empty() {
    in_every_way(async |client, path, way, purges| {
        client.make_directory("/d").await.unwrap();
        let ((options, gaps), (follow, _)) = (noting_gaps(true), noting_gaps(true));
        let mut follower = client.read_files(path, follow.clone(), None).await.unwrap();
        let cursor = saved(&follower);
        come_and_go(client, None, way, purges).await;
        assert!(drain(&mut follower).await.is_empty());
        let mut resumed = client.read_files(path, follow.clone(), cursor).await.unwrap();
        assert!(drain(&mut resumed).await.is_empty());

        // A follower looks only once for each time that its caller waits.
        runtime::sleep(2 * SECOND).await;
        let cursor = saved(&resumed);
        come_and_go(client, Some("lost"), way, purges).await;
        put(client, "/d/y/kept.log", "kept").await;
        assert_eq!(follower.next().await, Err(stop_at(LOST)));
        assert_eq!(follower.next().await, Err(stop_at(LOST)));
        assert_eq!(client.read_files(path, follow.clone(), cursor.clone()).await.unwrap_err(), stop_at(LOST));
        let options = ReadOptions { allow_gaps: true, ..options };
        let mut passing = client.read_files(path, options, cursor).await.unwrap();
        assert_eq!(drain(&mut passing).await, ["kept"]);
        assert_eq!(*gaps.lock(), [removed(LOST)]);
        assert!(drain(&mut client.read_files(path, follow, saved(&passing)).await.unwrap()).await.is_empty());
    });
}

#[test]
fn a_file_that_is_removed_while_no_worker_runs_stops_a_consumer_until_one_run_has_passed_it() {
    in_every_way(async |client, path, way, purges| {
        let options = ConsumeOptions { shared: way < WAYS / 2, ..ConsumeOptions::default() };
        let run =
            async |allow_gaps| consume(client, path, ConsumeOptions { allow_gaps, ..options.clone() }).await;
        let none = Ok((String::new(), Vec::new()));
        come_and_go(client, Some("before it began"), way, purges).await;
        for committed in ["", "a"] {
            client.open(LOST, true).await.unwrap();
            if !committed.is_empty() {
                put(client, LOST, committed).await;
            }
            assert_eq!(run(false).await, Ok((committed.to_owned(), Vec::new())));
            come_and_go(client, None, way, purges).await;
        }
        // It has a place on the first of these, and never sees the second.
        put(client, LOST, "b").await;
        assert_eq!(run(false).await, Ok(("b".to_owned(), Vec::new())));
        for _ in 0..2 {
            come_and_go(client, Some("lost"), way, purges).await;
            client.open("/d/y/kept.log", true).await.unwrap();
            assert_eq!([run(false).await, run(false).await], [Err(stop_at(LOST)), Err(stop_at(LOST))]);
            assert_eq!(run(true).await, Ok((String::new(), vec![removed(LOST)])));
            assert_eq!(run(false).await, none);
        }
    });
}

#[test]
fn a_consumer_that_has_only_ever_found_its_directory_empty_is_owed_what_passes_through_it() {
    on_cluster_of_seed(0, async |cluster| {
        let client = &cluster.client;
        let run = async || consume(client, "/d", ConsumeOptions::default()).await.map(|(texts, _)| texts);
        client.make_directory("/d").await.unwrap();
        assert_eq!(run().await.unwrap(), "");
        put(client, "/d/moved", "moved").await;
        client.rename("/d/moved", "/moved", false).await.unwrap();
        put(client, LOST, "undeleted").await;
        let node = client.stat(LOST).await.unwrap().id;
        client.remove("/d/x", true).await.unwrap();
        assert_eq!(run().await, Err(stop_at(LOST)));
        let (path, to) = (LOST.parse().unwrap(), "/elsewhere".parse().unwrap());
        client.call(&Undelete { nonce: Nonce(1), seen: LogIndex(u64::MAX), path, node, to }).await.unwrap();
        assert_eq!(run().await.unwrap(), "moved undeleted");
    });
}

#[test]
fn those_that_follow_go_on_past_an_open_file_that_was_empty_or_finished_and_name_any_other_once() {
    on_cluster_of_seed(0, async |cluster| {
        let (client, (options, gaps)) = (&cluster.client, noting_gaps(true));
        client.open("/d/empty", true).await.unwrap();
        put(client, "/d/done", "a").await;
        let mut reader =
            client.read_files("/d", ReadOptions { allow_gaps: true, ..options }, None).await.unwrap();
        let options = ConsumeOptions { follow: true, ..ConsumeOptions::default() };
        let mut consumer = client.consume_files("c", "/d", options).await.unwrap();
        consumer.next().await.unwrap().unwrap().commit().await.unwrap();
        let removing = async {
            runtime::sleep(2 * SECOND).await;
            for path in ["/d/empty", "/d/done"] {
                client.remove(path, false).await.unwrap();
            }
        };
        let (texts, waited, ()) =
            tokio::join!(drain(&mut reader), runtime::timeout(10 * SECOND, consumer.next()), removing);
        assert!(waited.is_err(), "{waited:?}");
        assert_eq!((texts, gaps.lock().clone()), (vec!["a".to_owned()], vec![]));

        put(client, "/d/uncommitted", "b").await;
        drop(consumer.next().await.unwrap().unwrap());
        client.remove("/d/uncommitted", false).await.unwrap();
        assert_eq!(consumer.next().await.unwrap_err(), stop_at("/d/uncommitted"));
        assert_eq!(
            (drain(&mut reader).await, gaps.lock().clone()),
            (vec![], vec![removed("/d/uncommitted")])
        );
    });
}

#[test]
fn a_file_that_leaves_while_a_worker_starts_is_consumed_or_stops_it() {
    on_cluster_of_seed(0, async |cluster| {
        let client = &cluster.client;
        for nth in 0..200 {
            let (directory, is_removed) = (format!("/{nth}"), nth % 2 == 0);
            let (path, options) = (format!("{directory}/file"), ConsumeOptions::default());
            client.make_directory(&directory).await.unwrap();
            consume(client, &directory, options.clone()).await.unwrap();
            put(client, &path, "a").await;
            let leaving = async {
                match is_removed {
                    true => client.remove(&path, false).await.unwrap(),
                    false => client.rename(&path, &format!("/moved{nth}"), false).await.unwrap(),
                }
            };
            let leaving = runtime::sleep(SECOND / 20_000 * nth).then(|()| leaving);
            match tokio::join!(consume(client, &directory, options), leaving).0 {
                Ok((texts, _)) => assert_eq!(texts, "a", "{nth}"),
                Err(error) => {
                    assert!(
                        is_removed && matches!(error.cause(), Error::RemovedMidway | Error::Removed),
                        "{error}"
                    )
                }
            }
        }
    });
}
