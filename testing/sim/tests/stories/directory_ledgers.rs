//! What the readers and consumers of a directory owe as its files come and go, before an upgrade is finalized and after.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::{
    Client, ConsumeOptions, Error, FilesConsumer, FilesCursor, FilesReader, Offset, ReadOptions, Record,
    Start, Stop,
};
use protocol::level::{Added, Level};
use protocol::messages::consumers::CLAIM_TIMEOUT;
use protocol::messages::topics::AddPartitions;
use protocol::{Nonce, Rights};
use runtime::{sleep, timeout};
use tallyfs_sim::{Cluster, QueueFile, Settings, Story};

use crate::hidden_losses::story::SECOND;
use crate::restored_leases::{back_up, restore_and_accept_loss};

/// An idle file has given its lease back by then.
const LEASE_LIFE: Duration = Duration::from_secs(15);
/// No poll in these stories takes as long.
const QUIET_TIME: Duration = Duration::from_secs(12);

fn story(level: u8, is_secured: bool) -> Story {
    let mut settings = Settings::plain(4096);
    settings.cluster.level = Level(level).into();
    settings.secured = is_secured;
    settings.disks_by_server = vec![1; 3];
    settings.chunkserver.replication.idle_timeout = 8 * SECOND;
    settings.chunkserver.replication.quiet_idle_timeout = 9 * SECOND;
    eprintln!("at level {level}");
    Story::on(settings).as_operator()
}

fn at_both_levels(tale: impl AsyncFn(&Rc<Cluster>, Client) + Copy + 'static) {
    [3, 4].into_iter().for_each(|level| story(level, false).tell(tale));
}

async fn put(client: &Client, path: &str, records: &str) {
    let appender = client.appender(path).await.unwrap();
    for record in records.split(' ') {
        appender.append(record.to_owned()).await.unwrap().await.unwrap();
    }
}

async fn allow_losses(cluster: &Cluster, client: &Client, path: &str) {
    let file = QueueFile { path: path.to_owned(), id: client.stat(path).await.unwrap().id };
    cluster.release(&file, Offset(u64::MAX));
}

/// Makes a file whose first chunks have been trimmed.
async fn put_and_trim(cluster: &Cluster, client: &Client, path: &str) {
    put(client, path, &vec!["x".repeat(900); 20].join(" ")).await;
    allow_losses(cluster, client, path).await;
    sleep(3 * SECOND).await;
    assert_ne!(client.trim(path, &Stop::Offset(Offset(2 * 4096))).await.unwrap(), Offset(0));
}

async fn mv(client: &Client, from: &str, to: &str) {
    client.rename(from, to, false).await.unwrap();
}

fn text(record: &Record) -> String {
    String::from_utf8(record.data.to_vec()).unwrap()
}

/// What it gives until it ends, or has gone quiet.
async fn drain(reader: &mut FilesReader) -> Result<String, Error> {
    let mut texts = Vec::new();
    while let Some(record) = timeout(QUIET_TIME, reader.next()).await.unwrap_or(Ok(None))? {
        texts.push(text(&record));
    }
    texts.sort();
    Ok(texts.join(" "))
}

async fn finish(consumer: &mut FilesConsumer) -> Result<String, Error> {
    let mut texts = Vec::new();
    while let Some(batch) = timeout(QUIET_TIME, consumer.next()).await.unwrap_or(Ok(None))? {
        texts.extend(batch.records.iter().map(text));
        batch.commit().await?;
    }
    texts.sort();
    Ok(texts.join(" "))
}

async fn consume(client: &Client, name: &str, options: ConsumeOptions) -> Result<String, Error> {
    finish(&mut client.consume_files(name, "/d", options).await?).await
}

fn alone() -> ConsumeOptions {
    ConsumeOptions::default()
}

fn pooled() -> ConsumeOptions {
    ConsumeOptions { shared: true, ..alone() }
}

fn following() -> ReadOptions {
    ReadOptions { follow: true, ..ReadOptions::default() }
}

/// A job that keeps a cursor of `/d` as text.
#[derive(Clone, Debug, Default)]
struct Job(Option<String>);

impl Job {
    async fn run_with(&mut self, client: &Client, options: ReadOptions) -> Result<String, Error> {
        let cursor = self.0.as_ref().map(|text| text.parse::<FilesCursor>().unwrap());
        let mut reader = client.read_files("/d", options, cursor).await?;
        let texts = drain(&mut reader).await?;
        self.0 = Some(reader.cursor().to_string());
        Ok(texts)
    }

    async fn run(&mut self, client: &Client) -> Result<String, Error> {
        self.run_with(client, ReadOptions::default()).await
    }
}

/// Every kind of reader of `/d`.
struct Readers {
    client: Client,
    job: Job,
    numbered_job: Job,
    follower: FilesReader,
    workers: [FilesConsumer; 2],
}

impl Readers {
    async fn open(client: &Client) -> Self {
        let worker = async |name, options| {
            client.consume_files(name, "/d", ConsumeOptions { follow: true, ..options }).await.unwrap()
        };
        Self {
            client: client.clone(),
            job: Job::default(),
            numbered_job: Job::default(),
            follower: client.read_files("/d", following(), None).await.unwrap(),
            workers: [worker("following", alone()).await, worker("following-pool", pooled()).await],
        }
    }

    async fn run(&mut self) -> [Result<String, Error>; 7] {
        let by_number = ReadOptions { number_order: true, ..ReadOptions::default() };
        let [lone_worker, pooled_worker] = &mut self.workers;
        let (follower, lone_worker, pooled_worker) =
            tokio::join!(drain(&mut self.follower), finish(lone_worker), finish(pooled_worker));
        [
            self.job.run(&self.client).await,
            self.numbered_job.run_with(&self.client, by_number).await,
            consume(&self.client, "alone", alone()).await,
            consume(&self.client, "pool", pooled()).await,
            follower,
            lone_worker,
            pooled_worker,
        ]
    }

    async fn expect(&mut self, texts: &str) {
        assert_eq!(self.run().await, [(); 7].map(|()| Ok(texts.to_owned())));
    }
}

#[test]
fn a_file_that_has_left_is_read_while_it_is_written_and_goes_on_from_its_place_if_it_comes_back() {
    at_both_levels(async |_, client| {
        put(&client, "/d/log", "a").await;
        let mut readers = Readers::open(&client).await;
        readers.expect("a").await;
        mv(&client, "/d/log", "/rotated").await;
        readers.expect("").await;
        put(&client, "/rotated", "b").await;
        readers.expect("b").await;
        sleep(LEASE_LIFE).await;
        readers.expect("").await;
        put(&client, "/rotated", "c").await;
        readers.expect("c").await;
        mv(&client, "/rotated", "/d/back").await;
        put(&client, "/d/back", "d").await;
        readers.expect("d").await;
    });
}

#[test]
fn a_file_that_is_removed_stops_only_those_who_had_not_finished_it() {
    at_both_levels(async |_, client| {
        for path in ["/d/finished", "/d/moved", "/d/unfinished"] {
            put(&client, path, "a").await;
        }
        let mut readers = Readers::open(&client).await;
        readers.expect("a a a").await;
        put(&client, "/d/finished", "b").await;
        mv(&client, "/d/moved", "/moved").await;
        readers.expect("b").await;
        for path in ["/d/finished", "/moved"] {
            client.remove(path, false).await.unwrap();
        }
        readers.expect("").await;
        put(&client, "/d/unfinished", "c d").await;
        client.remove("/d/unfinished", false).await.unwrap();
        for outcome in &readers.run().await[..4] {
            assert_eq!(*outcome.as_ref().unwrap_err().cause(), Error::RemovedMidway);
        }
    });
}

#[test]
fn a_file_that_goes_beyond_the_token_stops_only_those_who_had_not_finished_it() {
    for level in [3, 4] {
        story(level, true).tell(async |cluster, client| {
            for path in ["/d/finished", "/d/unfinished"] {
                put(&client, path, "a").await;
            }
            let mut readers =
                Readers::open(&cluster.client_of(cluster.create_token(Rights::READ, "/d").await)).await;
            readers.expect("a a").await;
            put(&client, "/d/finished", "b").await;
            readers.expect("b").await;
            mv(&client, "/d/finished", "/finished").await;
            readers.expect("").await;
            mv(&client, "/d/unfinished", "/unfinished").await;
            put(&client, "/unfinished", "c").await;
            let at_once = readers.job.run(&readers.client).await;
            for outcome in readers.run().await[..4].iter().chain([&at_once]) {
                assert!(matches!(outcome.as_ref().unwrap_err().cause(), Error::Forbidden(_)), "{outcome:?}");
            }
        });
    }
}

#[test]
fn a_new_file_that_is_trimmed_before_it_is_found_stops_every_reader() {
    at_both_levels(async |cluster, client| {
        client.make_directory("/d").await.unwrap();
        let mut readers = Readers::open(&client).await;
        let since = ReadOptions { from: Start::Time(runtime::wall_time()), ..following() };
        let mut from_time = client.read_files("/d", since, None).await.unwrap();
        readers.expect("").await;
        sleep(5 * SECOND).await;
        put_and_trim(cluster, &client, "/d/new").await;
        if client.known_level() == Level(4) {
            let listed = client.list_consumers("/d").await.unwrap();
            assert!(
                listed.len() == 4 && listed.iter().all(|it| it.is_overtaken && it.lag_records > 0),
                "{listed:?}"
            );
        }
        for outcome in readers.run().await {
            let cause = outcome.as_ref().unwrap_err().cause();
            assert!(matches!(
                cause,
                Error::Trimmed { .. } | Error::NumberTrimmed { .. } | Error::Overtaken { .. }
            ));
        }
        assert_eq!(*drain(&mut from_time).await.unwrap_err().cause(), Error::WindowTrimmed);
        let rest = consume(&client, "alone", ConsumeOptions { allow_gaps: true, ..alone() }).await.unwrap();
        assert!(!rest.is_empty());
        let [first, second] = [pooled(), pooled()].map(|options| consume(&client, "new", options));
        let (first, second) = tokio::join!(first, second);
        assert_eq!(first.unwrap() + &second.unwrap(), rest, "a new consumer is owed only what is left");
    });
}

#[test]
fn a_stop_at_a_time_only_postpones_the_rest_of_a_file_that_has_left() {
    at_both_levels(async |_, client| {
        let mut job = Job::default();
        put(&client, "/d/log", "a").await;
        assert_eq!(job.run(&client).await.unwrap(), "a");
        put(&client, "/d/log", "b").await;
        sleep(5 * SECOND).await;
        let until = ReadOptions { to: Some(Stop::Time(runtime::wall_time())), ..ReadOptions::default() };
        sleep(5 * SECOND).await;
        put(&client, "/d/log", "c").await;
        mv(&client, "/d/log", "/rotated").await;
        sleep(LEASE_LIFE).await;
        assert_eq!(job.run_with(&client, until).await.unwrap(), "b");
        let until = ReadOptions { to: Some(Stop::Time(runtime::wall_time())), ..ReadOptions::default() };
        assert_eq!(job.run_with(&client, until).await.unwrap(), "c");
        client.remove("/rotated", false).await.unwrap();
        assert_eq!(job.run(&client).await.unwrap(), "");
    });
}

#[test]
fn a_cursor_works_only_in_the_snapshot_or_the_live_files_where_it_was_saved() {
    at_both_levels(async |_, client| {
        put(&client, "/d/log", "a").await;
        let views = [None, Some("monday"), Some("tuesday")];
        for name in views.into_iter().flatten() {
            client.create_snapshot("/d", name).await.unwrap();
        }
        for saved_in in views {
            let mut job = Job::default();
            assert_eq!(job.run(&client.at_snapshot(saved_in)).await.unwrap(), "a");
            for view in views {
                match job.clone().run(&client.at_snapshot(view)).await {
                    Ok(texts) => assert_eq!((texts.as_str(), view), ("", saved_in)),
                    Err(error) => assert!(matches!(error, Error::Invalid(_)) && view != saved_in, "{error}"),
                }
            }
        }
    });
}

#[test]
fn a_restore_stops_every_reader_of_a_directory_that_was_empty() {
    at_both_levels(async |cluster, client| {
        client.make_directory("/d").await.unwrap();
        let mut readers = Readers::open(&client).await;
        readers.expect("").await;
        let backup = back_up(&client).await;
        sleep(5 * SECOND).await;
        put(&client, "/d/lost", "a").await;
        allow_losses(cluster, &client, "/d/lost").await;
        restore_and_accept_loss(cluster, &client, backup).await;
        assert_eq!(readers.run().await, [(); 7].map(|()| Err(Error::ForgottenMoves)));
        consume(&client, "alone", ConsumeOptions { allow_gaps: true, ..alone() }).await.unwrap();
        consume(&client, "alone", alone()).await.unwrap();
    });
}

#[test]
fn followers_of_a_file_get_the_partitions_that_are_added_to_it() {
    at_both_levels(async |_, client| {
        put(&client, "/d", "a").await;
        let mut readers = Readers::open(&client).await;
        readers.expect("a").await;
        let (path, node) = ("/d".parse().unwrap(), client.stat("/d").await.unwrap().id);
        client
            .call(&AddPartitions { added: Added, nonce: Nonce(1), path, node, partitions: 2 })
            .await
            .unwrap();
        put(&client, "/d/0", "b").await;
        put(&client, "/d/1", "c").await;
        let outcomes = readers.run().await;
        assert_eq!(outcomes[..2], [Err(Error::ForgottenMoves), Err(Error::ForgottenMoves)]);
        assert_eq!(outcomes[2..], [(); 5].map(|()| Ok("b c".to_owned())));
        let allowing = ReadOptions { allow_gaps: true, ..ReadOptions::default() };
        assert_eq!(readers.job.run_with(&client, allowing).await.unwrap(), "b c");
    });
}

#[test]
fn a_token_that_replaces_another_is_owed_the_same_files() {
    for (level, finalizes) in [(3, false), (3, true), (4, false)] {
        story(level, true).tell(async move |cluster, client| {
            let [old, new] = [
                cluster.create_token(Rights::READ, "/").await,
                cluster.create_token(Rights::READ, "/").await,
            ];
            put(&client, "/d/1", "a").await;
            assert_eq!(consume(&cluster.client_of(old), "c", alone()).await.unwrap(), "a");
            client.remove("/d/1", false).await.unwrap();
            put(&client, "/d/2", "b").await;
            mv(&client, "/d/2", "/rotated").await;
            if finalizes {
                cluster.finalize().await.unwrap();
                sleep(5 * SECOND).await;
            }
            if level == 4 {
                let refused = consume(&cluster.client_of(new), "c", alone()).await;
                assert!(matches!(refused, Err(Error::Forbidden(_))), "{refused:?}");
                assert_eq!(client.give_consumer("c", "/", new.id).await.unwrap(), ["/d"]);
            }
            assert_eq!(consume(&cluster.client_of(new), "c", alone()).await.unwrap(), "b");
        });
    }
}

#[test]
fn a_consumer_that_is_given_to_another_token_takes_its_rotated_files_along() {
    for level in [3, 4] {
        story(level, true).tell(async |cluster, client| {
            let [old, new] = [
                cluster.create_token(Rights::READ, "/").await,
                cluster.create_token(Rights::READ, "/").await,
            ];
            put(&client, "/d/1", "a").await;
            put(&client, "/d/2", "b").await;
            assert_eq!(consume(&cluster.client_of(old), "c", alone()).await.unwrap(), "a b");
            mv(&client, "/d/1", "/rotated").await;
            put(&client, "/rotated", "c").await;
            client.give_consumer("c", "/d", new.id).await.unwrap();
            assert_eq!(consume(&cluster.client_of(new), "c", alone()).await.unwrap(), "c");
        });
    }
}

#[test]
fn a_new_consumer_begins_at_the_oldest_records_though_other_files_are_moved_as_it_starts() {
    at_both_levels(async |cluster, client| {
        put_and_trim(cluster, &client, "/d/1").await;
        put(&client, "/x", "a").await;
        let moving = async {
            for nth in 0..20 {
                let (from, to) = if nth % 2 == 0 { ("/x", "/y") } else { ("/y", "/x") };
                mv(&client, from, to).await;
            }
        };
        let (consumed, ()) = tokio::join!(consume(&client, "c", alone()), moving);
        assert!(!consumed.unwrap().is_empty());
    });
}

#[test]
fn a_consumer_does_not_open_a_rotated_file_that_has_a_lease_and_nothing_new() {
    story(4, false).tell(async |_, client| {
        put(&client, "/d/1", "a").await;
        assert_eq!(consume(&client, "c", alone()).await.unwrap(), "a");
        mv(&client, "/d/1", "/rotated").await;
        // Opening the file would fence this.
        let options = ConsumeOptions { follow: true, ..alone() };
        let mut witness = client.consume_files("c", "/rotated", options).await.unwrap();
        assert_eq!(consume(&client, "c", alone()).await.unwrap(), "");
        put(&client, "/rotated", "b").await;
        assert_eq!(finish(&mut witness).await.unwrap(), "b");
        put(&client, "/rotated", "c").await;
        assert_eq!(consume(&client, "c", alone()).await.unwrap(), "c");
    });
}

#[test]
fn a_replaced_worker_stops_and_leaves_new_files_to_its_successor() {
    at_both_levels(async |_, client| {
        put(&client, "/d/1", "a").await;
        let start = async || {
            client.consume_files("c", "/d", ConsumeOptions { follow: true, ..alone() }).await.unwrap()
        };
        let mut old = start().await;
        assert_eq!(finish(&mut old).await.unwrap(), "a");
        let mut new = start().await;
        sleep(2 * SECOND).await;
        put(&client, "/d/2", "b").await;
        assert_eq!(finish(&mut new).await.unwrap(), "b");
        assert_eq!(*finish(&mut old).await.unwrap_err().cause(), Error::Fenced);
        put(&client, "/d/2", "c").await;
        assert_eq!(finish(&mut new).await.unwrap(), "c");
    });
}

#[test]
fn a_replaced_worker_stops_though_its_last_file_has_gone() {
    replace_worker_of_empty_directory(4);
}

#[test]
#[should_panic(expected = "the replaced worker goes on")] // Known bug W1494
fn a_replaced_worker_stops_though_its_last_file_has_gone_before_the_upgrade_is_finalized() {
    replace_worker_of_empty_directory(3);
}

fn replace_worker_of_empty_directory(level: u8) {
    story(level, false).tell(async |_, client| {
        put(&client, "/d/1", "a").await;
        let start = async || {
            client.consume_files("c", "/d", ConsumeOptions { follow: true, ..alone() }).await.unwrap()
        };
        let mut old = start().await;
        assert_eq!(finish(&mut old).await.unwrap(), "a");
        client.remove("/d/1", false).await.unwrap();
        let _new = start().await;
        assert!(finish(&mut old).await.is_err(), "the replaced worker goes on");
    });
}

#[test]
fn a_pool_passes_a_batch_that_hangs_and_takes_it_over_once_it_is_dropped() {
    at_both_levels(async |_, client| {
        let start = async |follow| {
            client
                .consume_files("c", "/d", ConsumeOptions { follow, batch_records: 1, ..pooled() })
                .await
                .unwrap()
        };
        put(&client, "/d/1", "hangs").await;
        put(&client, "/d/2", "a").await;
        let (mut busy, mut idle) = (start(true).await, start(true).await);
        let hanging = busy.next().await.unwrap().unwrap();
        assert_eq!(finish(&mut idle).await.unwrap(), "a");
        put(&client, "/d/2", "b").await;
        put(&client, "/d/3", "c").await;
        assert_eq!(finish(&mut idle).await.unwrap(), "b c");
        idle.close().await;

        let mut last = start(false).await;
        assert!(timeout(5 * SECOND, last.next()).await.is_err(), "it waits for the other worker");
        drop(hanging);
        sleep(CLAIM_TIMEOUT).await;
        assert_eq!(finish(&mut last).await.unwrap(), "hangs");
    });
}

#[test]
fn a_consumer_that_is_removed_from_its_directory_begins_afresh() {
    story(4, false).tell(async |_, client| {
        put(&client, "/d/1", "a").await;
        put(&client, "/d/2", "b").await;
        assert_eq!(consume(&client, "c", alone()).await.unwrap(), "a b");
        mv(&client, "/d/2", "/rotated").await;
        client.remove_consumer("c", "/d").await.unwrap();
        assert!(matches!(client.remove_consumer("c", "/d").await, Err(Error::NoConsumer { .. })));
        assert_eq!(consume(&client, "c", alone()).await.unwrap(), "a");
    });
}

#[test]
fn a_consumer_can_be_removed_after_its_directory_or_if_it_last_ran_before_the_upgrade() {
    story(3, false).tell(async |cluster, client| {
        put_and_trim(cluster, &client, "/d/1").await;
        let all = consume(&client, "c", alone()).await.unwrap();
        cluster.finalize().await.unwrap();
        sleep(5 * SECOND).await;
        client.remove_consumer("c", "/d").await.unwrap();
        assert_eq!(consume(&client, "c", alone()).await.unwrap(), all);

        client.remove("/d", true).await.unwrap();
        client.remove_consumer("c", "/d").await.unwrap();
        assert!(matches!(client.remove_consumer("c", "/d").await, Err(Error::NotFound(_))));
    });
}

#[test]
fn a_cursor_stays_small_and_stops_at_a_file_that_comes_back_after_its_place_has_gone() {
    come_back_after_many_others(4);
}

#[test]
#[should_panic(expected = "it was read again")] // Known bug W1378
fn a_cursor_stops_at_a_file_that_comes_back_after_its_place_has_gone_before_the_upgrade_is_finalized() {
    come_back_after_many_others(3);
}

fn come_back_after_many_others(level: u8) {
    story(level, false).tell(async move |_, client| {
        let mut job = Job::default();
        put(&client, "/d/first", "a").await;
        assert_eq!(job.run(&client).await.unwrap(), "a");
        mv(&client, "/d/first", "/first").await;
        for nth in 0..300 {
            client.open(&format!("/d/later/{nth}"), true).await.unwrap();
        }
        mv(&client, "/d/later", "/later").await;
        sleep(LEASE_LIFE).await;
        assert_eq!(job.run(&client).await.unwrap(), "");
        assert!(level == 3 || job.0.as_ref().unwrap().len() < 4000, "{job:?}");
        mv(&client, "/first", "/d/first").await;
        assert_eq!(*job.run(&client).await.expect_err("it was read again").cause(), Error::ForgottenPlace);
        let allowing = ReadOptions { allow_repeats: true, ..ReadOptions::default() };
        assert_eq!(job.run_with(&client, allowing).await.unwrap(), "a");
    });
}

#[test]
fn a_follower_polls_the_files_that_it_has_no_memory_to_follow() {
    #[derive(Debug, Default)]
    struct Scarce(Arc<()>);

    impl client::ReaderMemory for Scarce {
        fn reserve(&self, bytes: usize) -> Result<Box<dyn Send + Sync>, String> {
            let holders = &self.0;
            match bytes {
                ..0x10_0000 => Ok(Box::new(())),
                _ if Arc::strong_count(holders) <= 2 => Ok(Box::new(holders.clone())),
                _ => Err("it is full".to_owned()),
            }
        }
    }

    story(4, false).tell(async |cluster, client| {
        let config =
            client::Config { reader_memory: Some(Arc::new(Scarce::default())), ..client.config().clone() };
        let scarce = Client::with_credentials(cluster.coordinator_addrs(), config, None);
        client.make_directory("/d").await.unwrap();
        let mut follower = scarce.read_files("/d", following(), None).await.unwrap();
        for record in ["a", "b"] {
            for nth in 0..5 {
                put(&client, &format!("/d/{nth}"), record).await;
            }
            assert_eq!(drain(&mut follower).await.unwrap(), [record; 5].join(" "));
        }
    });
}
