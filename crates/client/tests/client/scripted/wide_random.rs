//! Readers of a wide file whose leases are granted, skipped, sealed and sealed again at random, as in the model.
//!
//! The simulator runs the same readers on a whole cluster, where a second seal is rare. Here it is common.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use runtime::random_below;
use tallyfs_client::{Config, Error, Offset, ReadOptions, Record, Start};

use crate::scripted::fake_wide_file::{
    Stage, WideCluster, WideFile, given, on_wide_cluster, on_wide_cluster_with, saved,
};

use crate::scripted::offset_of;

const WRITERS: usize = 4;
const RECORDS: usize = 40;
const WIDTH_MAX: usize = 4;
const SEEDS: u64 = 40;

#[derive(Default)]
struct Writer {
    lease: Option<usize>,
    /// For each record that has been sent, a mark of the lease that it was first sent to (W6).
    bounds: Vec<Offset>,
    acknowledged: usize,
    next: usize,
}

#[derive(Default)]
struct Writers([Writer; WRITERS]);

pub fn draw(count: usize) -> usize {
    random_below(count as u64) as usize
}

pub fn pick(file: &WideFile, suits: impl Fn(usize) -> bool) -> Option<usize> {
    let suitable: Vec<_> = (0..file.leases.len()).filter(|lease| suits(*lease)).collect();
    suitable.get(draw(suitable.len().max(1))).copied()
}

pub fn change_a_lease(file: &mut WideFile) {
    let Some(lease) = pick(file, |lease| file.leases[lease].stage != Stage::Finalized) else { return };
    match (file.leases[lease].stage, draw(4)) {
        (Stage::Open, 0) => file.end(lease, Stage::Skipped),
        (Stage::Open | Stage::Skipped, 1) => file.end(lease, Stage::Provisional),
        (_, 2) => file.seal_without_tail(lease),
        _ => file.seal(lease),
    }
}

/// Finds a lease for a writer that comes from `past` (W2).
pub fn lease_after(file: &mut WideFile, past: Option<usize>) -> usize {
    let is_open = |file: &WideFile, lease: usize| file.leases[lease].is_current();
    let lawful = pick(file, |lease| is_open(file, lease) && past.is_none_or(|it| file.precedes(it, lease)));
    lawful.unwrap_or_else(|| match pick(file, |lease| is_open(file, lease)) {
        Some(_) => file.grant(),
        None if draw(3) == 0 && file.leases.iter().all(|it| it.stage != Stage::Open) => {
            file.grant_exclusive()
        }
        None => (0..2 + draw(WIDTH_MAX - 1)).map(|_| file.grant()).last().unwrap(),
    })
}

impl Writers {
    fn step(&mut self, file: &mut WideFile) {
        let nth = draw(WRITERS);
        let writer = &mut self.0[nth];
        let Some(lease) = writer.lease.filter(|lease| file.leases[*lease].stage == Stage::Open) else {
            writer.lease = Some(lease_after(file, writer.lease));
            writer.next = writer.acknowledged;
            return;
        };
        match draw(20) {
            0 | 1 => change_a_lease(file),
            2..=4 => file.commit(lease),
            5..=8 => {
                file.commit(lease);
                writer.acknowledged = writer.next;
            }
            _ if file.leases[lease].is_full() => file.seal(lease),
            _ if writer.next < RECORDS => {
                let bound = writer.bounds.get(writer.next).copied();
                writer.bounds.extend(bound.is_none().then(|| file.leases[lease].mark()));
                file.store(lease, &format!("{}{}", (b'a' + nth as u8) as char, writer.next), bound);
                writer.next += 1;
            }
            _ => {}
        }
    }

    fn counts(&self, count: impl Fn(&Writer) -> usize) -> [usize; WRITERS] {
        self.0.each_ref().map(count)
    }
}

/// Runs the writers until all their records are acknowledged, and then seals every lease.
async fn write(cluster: &WideCluster, writers: &RefCell<Writers>) {
    while writers.borrow().counts(|writer| writer.acknowledged) != [RECORDS; WRITERS] {
        writers.borrow_mut().step(&mut cluster.file());
        runtime::sleep(Duration::from_micros(random_below(4000))).await;
    }
    let count = cluster.file().leases.len();
    (0..count).for_each(|lease| cluster.file().seal(lease));
}

/// For each writer, the record that a chain of readers is to give next.
#[derive(Default)]
struct Delivered(BTreeMap<usize, usize>);

impl Delivered {
    fn from_the_beginning() -> Self {
        Self((0..WRITERS).map(|writer| (writer, 0)).collect())
    }

    fn add(&mut self, record: &Record) {
        let (writer, sequence) = (record.writer.0 as usize - usize::from(b'a'), record.sequence.0 as usize);
        let next = self.0.entry(writer).or_insert(sequence);
        assert_eq!(sequence, *next, "writer {writer}, at offset {}", record.offset);
        *next += 1;
    }

    fn has(&self, counts: [usize; WRITERS]) -> bool {
        (0..WRITERS).all(|writer| self.0.get(&writer).is_some_and(|next| *next >= counts[writer]))
    }
}

/// Follows the file to its last record. The follower is often cancelled, and often resumed from its cursor.
async fn follow(cluster: &WideCluster, offset_order: bool) {
    let (mut from, mut delivered, mut last) = (Start::Beginning, Delivered::from_the_beginning(), None);
    while !delivered.has([RECORDS; WRITERS]) {
        let options = ReadOptions { from, follow: true, offset_order, ..ReadOptions::default() };
        let mut reader = cluster.open(options).await.unwrap();
        for _ in 0..draw(40) {
            let Ok(record) = runtime::timeout(Duration::from_micros(random_below(9000)), reader.next()).await
            else {
                continue;
            };
            let record = record.unwrap().unwrap();
            assert!(!offset_order || last.replace(record.offset) < Some(record.offset));
            delivered.add(&record);
        }
        from = saved(&reader);
    }
}

/// Reads the file as a nightly job does, each time from the last cursor to the end.
async fn read_in_rounds(cluster: &WideCluster, writers: &RefCell<Writers>) {
    let (mut from, mut delivered) = (Start::Beginning, Delivered::from_the_beginning());
    while !delivered.has([RECORDS; WRITERS]) {
        let due = writers.borrow().counts(|writer| writer.acknowledged);
        let give_up_after = Duration::from_millis(100);
        let mut reader =
            cluster.open(ReadOptions { from, give_up_after, ..Default::default() }).await.unwrap();
        loop {
            match reader.next().await {
                Ok(Some(record)) => delivered.add(&record),
                Ok(None) => break assert!(delivered.has(due), "the read ended too soon"),
                Err(error) => break assert!(error.is_transient(), "{error}"),
            }
        }
        from = saved(&reader);
        runtime::sleep(Duration::from_millis(random_below(50))).await;
    }
}

/// Follows the file from its end, or its last records. It must give every record that is first sent after that.
async fn follow_from_the_end(cluster: &WideCluster, writers: &RefCell<Writers>) {
    runtime::sleep(Duration::from_millis(random_below(300))).await;
    let from = [Start::End, Start::Last(random_below(9))][draw(2)].clone();
    let follow = |from| cluster.open(ReadOptions { from, follow: true, ..Default::default() });
    let opened = match follow(from).await {
        Err(Error::AmbiguousLast) => follow(Start::End).await,
        opened => opened,
    };
    let mut reader = match opened {
        Err(Error::Unavailable(_) | Error::Unsealed { .. }) => return,
        opened => opened.unwrap(),
    };
    let sent = writers.borrow().counts(|writer| writer.bounds.len());
    let (mut owed, mut seen) = (Delivered(sent.into_iter().enumerate().collect()), Vec::new());
    while !owed.has([RECORDS; WRITERS]) {
        let record = reader.next().await.unwrap().unwrap();
        assert!(!seen.contains(&(record.writer, record.sequence)), "a repeat at offset {}", record.offset);
        seen.push((record.writer, record.sequence));
        if record.sequence.0 as usize >= sent[record.writer.0 as usize - usize::from(b'a')] {
            owed.add(&record);
        }
        if draw(8) == 0 {
            reader = cluster.follower(saved(&reader)).await;
        }
    }
}

async fn read_as_splits(cluster: &WideCluster, writers: &RefCell<Writers>) {
    runtime::sleep(Duration::from_millis(random_below(600))).await;
    let due = writers.borrow().counts(|writer| writer.acknowledged);
    let mut delivered = Delivered::from_the_beginning();
    for split in cluster.client.splits("/file", random_below(2000)).await.unwrap() {
        let mut reader = cluster.client.read_split(&split).await.unwrap();
        while let Some(record) = reader.next().await.unwrap() {
            delivered.add(&record);
        }
    }
    assert!(delivered.has(due));
}

#[test]
fn every_reader_gives_each_writers_records_once_and_in_order() {
    on_wide_cluster_with(0..SEEDS, async |cluster| {
        let config = Config {
            read_bytes: [100, 1000][draw(2)],
            locate_chunks: [1, 3, 100][draw(3)],
            ..Config::default()
        };
        let (cluster, writers) = (cluster.with_config(config), RefCell::default());
        tokio::join!(
            biased;
            write(&cluster, &writers),
            follow(&cluster, false),
            follow(&cluster, true),
            read_in_rounds(&cluster, &writers),
            follow_from_the_end(&cluster, &writers),
            read_as_splits(&cluster, &writers),
        );
    });
}

/// Leases are granted, filled and sealed at random. Each has a writer of its own, so only the leases give an order.
#[test]
fn the_last_records_are_refused_if_and_only_if_the_leases_leave_them_in_doubt() {
    on_wide_cluster(async |cluster| {
        // Each record's lease and name, oldest first.
        let mut records: Vec<(usize, String)> = Vec::new();
        for step in 0..60 {
            {
                let mut file = cluster.file();
                let is_open = |lease: usize| file.leases[lease].stage == Stage::Open;
                match (pick(&file, is_open), draw(6)) {
                    (None, _) | (_, 0) => _ = file.grant(),
                    (Some(lease), 1 | 2) => file.seal(lease),
                    (Some(lease), _) if !file.leases[lease].is_full() => {
                        let record = format!("{}{step}", char::from(b'A' + lease as u8));
                        file.append(lease, &record);
                        records.push((lease, record));
                    }
                    _ => {}
                }
            }
            for count in 1..=records.len().min(6) {
                let (older, newest) = records.split_at(records.len() - count);
                let is_known = older.iter().all(|(old, _)| {
                    newest.iter().all(|(new, _)| old == new || cluster.file().precedes(*old, *new))
                });
                let mut newest = newest.to_vec();
                newest.sort_by_key(|(lease, _)| *lease);
                let names = Vec::from_iter(newest.into_iter().map(|(_, name)| name)).join(" ");
                let options = ReadOptions { from: Start::Last(count as u64), ..Default::default() };
                let answer = match cluster.open(options).await {
                    Ok(mut reader) => Ok(given(&mut reader).await),
                    Err(error) => Err(error),
                };
                assert_eq!(answer, if is_known { Ok(names) } else { Err(Error::AmbiguousLast) });
            }
        }
    });
}

/// Follows the file from some frame for a while, by cursors. Returns whether a late record stopped it.
async fn follow_in_order_or_stop(cluster: &WideCluster) -> bool {
    let Some(lease) = pick(&cluster.file(), |_| true) else { return false };
    let lease = cluster.file().leases[lease].clone();
    let from = [Start::Beginning, Start::Seek(lease.offset_of(draw(lease.committed + 1)))][draw(2)].clone();
    let (mut reader, mut newest) = (cluster.follower(from).await, BTreeMap::new());
    loop {
        match runtime::timeout(Duration::from_millis(300), reader.next()).await {
            Ok(Ok(Some(Record { writer, sequence, offset, .. }))) => {
                assert!(newest.insert(writer, sequence) < Some(sequence), "disorder at offset {offset}");
            }
            end => return matches!(end, Ok(Err(Error::OutOfOrder { .. }))),
        }
        if draw(8) == 0 {
            reader = cluster.follower(saved(&reader)).await;
        }
    }
}

#[test]
fn readers_from_anywhere_keep_each_writers_order_through_trims_and_second_seals() {
    static STOPPED: AtomicUsize = AtomicUsize::new(0);
    on_wide_cluster_with(0..12, async |cluster| {
        let (cluster, writers) = (&cluster, RefCell::default());
        let trim = async {
            for _ in 0..draw(100) {
                runtime::sleep(Duration::from_millis(random_below(100))).await;
                let mut file = cluster.file();
                let kept = file.leases.iter().find(|lease| file.start < lease.chunks().end);
                if let Some(lease) = kept.filter(|lease| lease.stage == Stage::Finalized) {
                    let next = file.start.max(lease.chunks().start) + 1;
                    let has_more = offset_of(next.0.into(), 0) < lease.offset_of(lease.frames.len());
                    file.start = if has_more { next } else { lease.chunks().end };
                }
            }
        };
        let readers = futures::future::join_all((0..30).map(async |_| {
            runtime::sleep(Duration::from_millis(random_below(1500))).await;
            STOPPED.fetch_add(follow_in_order_or_stop(cluster).await.into(), Ordering::Relaxed);
        }));
        tokio::join!(biased; write(cluster, &writers), trim, readers);
    });
    assert!(STOPPED.load(Ordering::Relaxed) > 0, "no reader met a late record");
}
