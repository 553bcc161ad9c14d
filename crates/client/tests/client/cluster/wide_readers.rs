//! Readers of a wide file on a whole cluster, through hand-overs and failovers.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::messages::layout::{ListLeases, UnsealedLease};
use protocol::messages::width::{SetWidth, WidthLimits};
use runtime::Task;
use sim_runtime::Machine;
use tallyfs_client::*;

use crate::cluster::FOREVER;
use crate::cluster::nodes::{Cluster, FILE, SECOND, on_cluster, queue};

const WRITERS: usize = 24;

/// How many records of each writer have been read, which must be all of them in order.
#[derive(Default)]
struct Delivered(BTreeMap<WriterId, u64>);

impl Delivered {
    fn add(&mut self, record: &Record) {
        let next = self.0.entry(record.writer).or_default();
        assert_eq!(record.sequence.0, *next, "at offset {}", record.offset);
        *next += 1;
    }

    fn count(&self) -> usize {
        self.0.values().sum::<u64>() as usize
    }

    async fn drain(&mut self, reader: &mut Reader) {
        while let Some(record) = reader.next().await.unwrap() {
            self.add(&record);
        }
    }
}

async fn set_width(cluster: &Cluster, width: u32) {
    let limits = Some(WidthLimits { min: width, max: width });
    cluster.client.change(&SetWidth { path: FILE.parse().unwrap(), limits }).await.unwrap();
}

async fn writers_of_a_wide_file(cluster: &Cluster) -> Vec<Appender> {
    cluster.client.open(FILE, true).await.unwrap();
    set_width(cluster, 3).await;
    futures::future::join_all((0..WRITERS).map(|_| cluster.appender(FOREVER))).await
}

/// Appends a record for each writer, and returns their offsets.
async fn append_round(writers: &[Appender]) -> Vec<Offset> {
    futures::future::join_all(writers.iter().map(async |writer| queue(writer).await.await.unwrap())).await
}

async fn leases(cluster: &Cluster) -> Vec<UnsealedLease> {
    let file = cluster.client.open(FILE, false).await.unwrap().file;
    cluster.client.call(&ListLeases { file }).await.unwrap().leases
}

async fn lowest_primary(cluster: &Cluster) -> Machine {
    cluster.world.machine(leases(cluster).await[0].lease.primary().addr.trim_end_matches(":1"))
}

fn saved(reader: &Reader) -> Start {
    Start::Cursor(reader.cursor().to_string().parse().unwrap())
}

/// Appends in rounds, while the file is widened, loses a primary twice, and is narrowed.
async fn append_through_changes(cluster: &Cluster, writers: Vec<Appender>, rounds: usize) {
    let appending = Task::spawn(async move {
        for _ in 0..rounds {
            for writer in &writers {
                queue(writer).await;
            }
            runtime::sleep(SECOND / 50).await;
        }
        for writer in &writers {
            writer.flush().await.unwrap();
        }
    });
    for width in [5, 2, 1] {
        runtime::sleep(SECOND / 5).await;
        set_width(cluster, width).await;
        runtime::sleep(SECOND / 5).await;
        if width > 1 {
            let primary = lowest_primary(cluster).await;
            primary.crash();
            primary.boot();
            cluster.start_server(&primary);
        }
    }
    appending.await;
}

#[test]
fn every_reader_gives_each_record_once_through_splits_merges_and_failovers() {
    const ROUNDS: usize = 80;
    on_cluster(async |cluster| {
        let writers = writers_of_a_wide_file(&cluster).await;
        let read = async |follow, resume_interval| {
            let (mut reader, mut all) =
                (cluster.reader(Start::Beginning, follow).await, Delivered::default());
            while all.count() < ROUNDS * WRITERS {
                let record = reader.next().await.unwrap();
                record.iter().for_each(|record| all.add(record));
                if record.is_none() || all.count() % resume_interval == 0 {
                    runtime::sleep(SECOND / 100).await;
                    reader = cluster.reader(saved(&reader), follow).await;
                }
            }
        };
        tokio::join!(
            biased;
            append_through_changes(&cluster, writers, ROUNDS),
            read(true, usize::MAX),
            read(true, 37),
            read(false, usize::MAX),
        );
        assert!(cluster.world.coverage().contains_key("a follower reads leases side by side"));

        let mut all = Delivered::default();
        for split in cluster.client.splits(FILE, 50_000).await.unwrap() {
            all.drain(&mut cluster.client.read_split(&split).await.unwrap()).await;
        }
        assert_eq!(all.count(), ROUNDS * WRITERS);
    });
}

#[test]
fn every_way_of_reading_sees_all_the_open_leases() {
    on_cluster(async |cluster| {
        let writers = writers_of_a_wide_file(&cluster).await;
        let mut offsets = append_round(&writers).await;
        assert_eq!(leases(&cluster).await.len(), 3);
        assert_eq!(cluster.read(Start::Beginning).await, [0; WRITERS]);
        assert_eq!(cluster.read(Start::Last(WRITERS as u64)).await, [0; WRITERS]);
        let some = ReadOptions { from: Start::Last(20), ..Default::default() };
        assert_eq!(cluster.client.reader(FILE, some).await.err(), Some(Error::AmbiguousLast));
        for offset in &offsets {
            assert_eq!(cluster.client.read_at(FILE, *offset).await.unwrap().offset, *offset);
        }

        offsets.sort();
        let from = Start::Offset(offsets[5]);
        let refusal = cluster.client.reader(FILE, ReadOptions { from, ..Default::default() }).await.err();
        assert_eq!(refusal, Some(Error::AmbiguousOffset { offset: offsets[5] }));
        assert_eq!(cluster.read(Start::Seek(offsets[5])).await, [0; WRITERS - 5]);

        let end = saved(&cluster.reader(Start::End, false).await);
        append_round(&writers).await;
        assert_eq!(cluster.read(end).await, [1; WRITERS]);
    });
}

#[test]
fn a_follower_in_offset_order_gets_the_higher_leases_once_the_lower_are_sealed() {
    on_cluster(async |cluster| {
        let mut offsets = append_round(&writers_of_a_wide_file(&cluster).await).await;
        offsets.sort();
        let mut from = Start::Beginning;
        for offset in offsets {
            let options = ReadOptions { from, follow: true, offset_order: true, ..Default::default() };
            let record = cluster.client.reader(FILE, options).await.unwrap().next().await.unwrap().unwrap();
            assert_eq!(record.offset, offset);
            let is_passed = |it: &UnsealedLease| u64::from(it.lease.limit.0) * (16 << 10) <= offset.0;
            assert!(!leases(&cluster).await.iter().any(is_passed));
            from = Start::Seek(offset + 1);
        }
    });
}

#[test]
fn a_trim_to_a_cursor_keeps_what_its_reader_has_yet_to_read_in_a_lower_lease() {
    on_cluster(async |cluster| {
        let writers = writers_of_a_wide_file(&cluster).await;
        for _ in 0..8 {
            append_round(&writers).await;
        }
        let (mut reader, mut all) = (cluster.reader(Start::Beginning, false).await, Delivered::default());
        all.drain(&mut reader).await;
        append_round(&writers).await;
        set_width(&cluster, 1).await;

        let client =
            Client::new(["c0:1".into()], Config { resend_window: Duration::ZERO, ..Config::default() });
        let start = client.trim(FILE, &Stop::Cursor(reader.cursor())).await.unwrap();
        assert!(start > Offset(0));
        all.drain(&mut cluster.reader(saved(&reader), false).await).await;
        assert_eq!(all.count(), 9 * WRITERS);
    });
}

#[test]
fn a_cursor_that_has_read_everything_is_not_failed_by_a_trim() {
    // With one writer, two of the leases take nothing.
    for writer_count in [1, WRITERS] {
        on_cluster(async move |cluster| {
            let writers = writers_of_a_wide_file(&cluster).await;
            append_round(&writers[..writer_count]).await;
            let mut reader = cluster.reader(Start::Beginning, false).await;
            Delivered::default().drain(&mut reader).await;
            let behind = saved(&reader);
            append_round(&writers[..1]).await;
            let mut reader = cluster.reader(behind.clone(), false).await;
            while reader.next().await.unwrap().is_some() {}
            set_width(&cluster, 1).await;

            let start = cluster.client.trim(FILE, &Stop::Seek(Offset(u64::MAX))).await.unwrap();
            append_round(&writers[..1]).await;
            assert_eq!(cluster.read(saved(&reader)).await, [2]);
            assert_eq!(cluster.reader(behind, false).await.next().await, Err(Error::Trimmed { start }));
        });
    }
}
