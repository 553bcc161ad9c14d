//! Random histories of a directory, under every kind of reader at once.
//!
//! Too few files leave for any to stop being a member. So each reader owes every record of each file that was ever in the
//! directory, unless the file is removed, and must then name a gap.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use client::{Client, ConsumeOptions, Error, FilesCursor, OnGap, ReadOptions, Record};
use protocol::level::Level;
use runtime::{sleep, timeout};
use tallyfs_sim::{Cluster, QueueFile, Settings, Stop, Story};

use crate::hidden_losses::story::SECOND;

const STEPS: usize = 60;
/// No poll in these histories takes as long.
const QUIET_TIME: Duration = Duration::from_secs(15);

fn below(bound: u64) -> u64 {
    runtime::random() % bound
}

#[derive(Default)]
struct File {
    is_inside: bool,
    was_inside: bool,
    is_removed: bool,
    records: Vec<String>,
}

fn path(nth: usize, is_inside: bool) -> String {
    format!("/{}/{nth}", if is_inside { "d" } else { "out" })
}

async fn make_history(cluster: &Cluster, client: &Client, removes: bool) -> Vec<File> {
    let mut files: Vec<File> = Vec::new();
    for step in 0..STEPS {
        sleep(Duration::from_millis(below(3) * below(400))).await;
        if step == STEPS / 2 {
            let leader = cluster.leader();
            leader.stop(Stop::Crash);
            leader.restart();
            sleep(5 * SECOND).await;
        }
        let nth = below(files.len() as u64 + 1) as usize;
        if files.get(nth).is_none_or(|file| file.is_removed) {
            let is_inside = below(4) > 0;
            client.open(&path(files.len(), is_inside), true).await.unwrap();
            files.push(File { is_inside, was_inside: is_inside, ..File::default() });
            continue;
        }
        let (old_path, file) = (path(nth, files[nth].is_inside), &mut files[nth]);
        match below(10) {
            0 if removes => {
                cluster.release(
                    &QueueFile { id: client.stat(&old_path).await.unwrap().id, path: old_path.clone() },
                    client::Offset(u64::MAX),
                );
                client.remove(&old_path, false).await.unwrap();
                file.is_removed = true;
            }
            0..4 => {
                file.is_inside = !file.is_inside;
                file.was_inside = true;
                client.rename(&old_path, &path(nth, file.is_inside), false).await.unwrap();
            }
            _ => {
                client
                    .appender(&old_path)
                    .await
                    .unwrap()
                    .append(step.to_string())
                    .await
                    .unwrap()
                    .await
                    .unwrap();
                file.records.push(step.to_string());
            }
        }
    }
    files
}

/// What one reader has had, over all its runs. It allows gaps, and counts them.
#[derive(Default)]
struct Log {
    records: RefCell<Vec<String>>,
    gaps: Arc<AtomicUsize>,
}

impl Log {
    fn on_gap(&self) -> OnGap {
        let gaps = self.gaps.clone();
        OnGap::new(move |_| _ = gaps.fetch_add(1, Ordering::Relaxed))
    }

    fn take(&self, record: &Record) {
        self.records.borrow_mut().push(String::from_utf8(record.data.to_vec()).unwrap());
    }
}

/// Each run is cut short at random, until one has begun after the history's end.
fn run_time(is_last: bool) -> Duration {
    if is_last { QUIET_TIME } else { Duration::from_millis(below(3) * below(3000)) }
}

async fn read(client: &Client, options: ReadOptions, first: FilesCursor, is_over: &Cell<bool>, log: &Log) {
    let options = ReadOptions { allow_gaps: true, on_gap: log.on_gap(), ..options };
    let mut cursor = first.to_string();
    loop {
        let is_last = is_over.get();
        let mut reader =
            client.read_files("/d", options.clone(), Some(cursor.parse().unwrap())).await.unwrap();
        while let Ok(next) = timeout(run_time(is_last), reader.next()).await
            && let Some(record) = next.unwrap()
        {
            log.take(&record);
        }
        cursor = reader.cursor().to_string();
        if is_last {
            return;
        }
        sleep(run_time(false)).await;
    }
}

async fn consume(client: &Client, name: &str, options: ConsumeOptions, is_over: &Cell<bool>, log: &Log) {
    let options = ConsumeOptions { allow_gaps: true, on_gap: log.on_gap(), batch_records: 2, ..options };
    loop {
        let is_last = is_over.get();
        let mut consumer = client.consume_files(name, "/d", options.clone()).await.unwrap();
        // A claim that was cut off may have to lapse.
        let patience = if is_last && options.shared { 3 } else { 1 };
        while let Ok(next) = timeout(patience * run_time(is_last), consumer.next()).await
            && let Some(batch) = next.unwrap()
        {
            match batch.commit().await {
                Err(Error::Removed) => continue,
                committed => committed.unwrap(),
            }
            batch.records.iter().for_each(|record| log.take(record));
        }
        consumer.close().await;
        if is_last {
            return;
        }
        sleep(run_time(false)).await;
    }
}

fn check_set_once(name: &str, log: &Log, files: &[File]) {
    let records = log.records.borrow();
    let given = BTreeSet::from_iter(records.iter());
    assert_eq!(given.len(), records.len(), "{name} repeated a record: {records:?}");
    let mut unfinished = 0;
    for (nth, file) in files.iter().enumerate() {
        let count = file.records.iter().filter(|record| given.contains(record)).count();
        match file.was_inside {
            false => assert_eq!(count, 0, "{name} read file {nth}, which was never in the directory"),
            true if file.is_removed => unfinished += usize::from(count < file.records.len()),
            true => assert_eq!(count, file.records.len(), "{name} skipped a record of file {nth}"),
        }
    }
    let gaps = log.gaps.load(Ordering::Relaxed);
    assert!(gaps >= unfinished, "{name} named {gaps} gaps, and left {unfinished} files unfinished");
    assert!(gaps == 0 || files.iter().any(|file| file.is_removed), "{name} named a gap with no cause");
}

fn run_history(seed: u64) {
    let mut settings = Settings::plain(4096);
    settings.cluster.level = Level(3 + (seed % 2) as u8).into();
    settings.disks_by_server = vec![1; 3];
    settings.chunkserver.replication.idle_timeout = 4 * SECOND;
    settings.chunkserver.replication.quiet_idle_timeout = 5 * SECOND;
    Story::on(settings).seed(seed).as_operator().tell(async move |cluster, client| {
        let (client, is_over) = (&client, &Cell::new(false));
        for directory in ["/d", "/out"] {
            client.make_directory(directory).await.unwrap();
        }
        let names = ["cursor", "follower", "numbered", "alone", "following", "pool"];
        let logs = names.map(|_| Log::default());
        let first = client.read_files("/d", ReadOptions::default(), None).await.unwrap().cursor();
        let worker = |shared, follow| ConsumeOptions { shared, follow, ..ConsumeOptions::default() };
        for name in &names[3..] {
            client.consume_files(name, "/d", worker(*name == "pool", false)).await.unwrap();
        }
        let reader = |follow, number_order| ReadOptions { follow, number_order, ..ReadOptions::default() };
        let history = async {
            let files = make_history(cluster, client, seed % 4 >= 2).await;
            is_over.set(true);
            files
        };
        let (files, ..) = tokio::join!(
            history,
            read(client, reader(false, false), first.clone(), is_over, &logs[0]),
            read(client, reader(true, false), first.clone(), is_over, &logs[1]),
            read(client, reader(seed.is_multiple_of(3), true), first, is_over, &logs[2]),
            consume(client, names[3], worker(false, false), is_over, &logs[3]),
            consume(client, names[4], worker(false, true), is_over, &logs[4]),
            consume(client, names[5], worker(true, false), is_over, &logs[5]),
            consume(client, names[5], worker(true, true), is_over, &logs[5]),
        );
        names.iter().zip(&logs).for_each(|(name, log)| check_set_once(name, log, &files));
    });
}

/// `DIRECTORY_SEEDS=100..200` runs others.
#[test]
fn every_reader_of_a_directory_gives_each_record_once_or_names_a_gap() {
    let seeds = std::env::var("DIRECTORY_SEEDS").unwrap_or("1..3".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).for_each(run_history);
}
