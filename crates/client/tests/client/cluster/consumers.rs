//! A consumer that uses a file as a queue: it reads from its cursor, and then trims the file to it.

use std::collections::BTreeMap;

use futures::future::join_all;
use protocol::messages::admin::FailOver;
use protocol::messages::layout::ListLeases;
use protocol::messages::width::WidthLimits;
use tallyfs_client::*;

use crate::cluster::FOREVER;
use crate::cluster::nodes::{Cluster, FILE, SECOND, append, on_cluster, queue};

struct Consumer {
    trimmer: Client,
    cursor: Cursor,
    /// By writer, the sequence number that has to come next.
    next: BTreeMap<WriterId, u64>,
    duplicates_stored: usize,
    file_start: Offset,
}

impl Consumer {
    async fn new(cluster: &Cluster, config: Config) -> Self {
        let trimmer = Client::new(["c0:1".into()], config);
        let cursor = cluster.reader(Start::Beginning, false).await.cursor();
        Self { trimmer, cursor, next: BTreeMap::new(), duplicates_stored: 0, file_start: Offset(0) }
    }

    /// Takes up to `count` records with a reader of its own, and trims.
    async fn poll(&mut self, cluster: &Cluster, count: usize) {
        let from = Start::Cursor(self.cursor.to_string().parse().unwrap());
        let options = ReadOptions { from, frames: true, ..Default::default() };
        let mut reader = cluster.client.reader(FILE, options).await.unwrap();
        for _ in 0..count {
            let Some(record) = reader.next().await.unwrap() else { break };
            self.duplicates_stored += usize::from(record.kind == RecordKind::Duplicate);
            if record.kind == RecordKind::Record {
                let next = self.next.entry(record.writer).or_default();
                assert_eq!(record.sequence.0, *next, "at offset {}", record.offset);
                *next += 1;
            }
        }
        self.cursor = reader.cursor();
        self.file_start = self.trimmer.trim(FILE, &Stop::Cursor(self.cursor.clone())).await.unwrap();
    }
}

/// A secondary pauses every half minute or so, which stores the records that are in flight twice. The consumer takes
/// one frame at a time, so that it trims between any two of them, and it is sometimes minutes behind.
fn consume_through_failovers(width: u32) {
    on_cluster(async move |cluster| {
        const ROUNDS: u64 = 12;
        let file = cluster.client.open(FILE, true).await.unwrap().file;
        let leases = async || {
            let listed = cluster.client.call(&ListLeases { file }).await.unwrap().leases;
            Vec::from_iter(listed.iter().map(|it| it.lease.id))
        };
        cluster.client.set_width_limits(FILE, Some(WidthLimits { min: width, max: width })).await.unwrap();
        let writers = join_all((0..4).map(|_| cluster.appender(FOREVER))).await;
        let append_five_each = async || {
            for writer in writers.iter().cycle().take(5 * writers.len()) {
                queue(writer).await;
            }
            join_all(writers.iter().map(async |writer| writer.flush().await.unwrap())).await;
        };
        // The default window would grow to an hour, since these writers never give up.
        let config = Config { resend_window: 119 * SECOND, ..Config::default() };
        let mut consumer = Consumer::new(&cluster, config).await;
        for round in 0..ROUNDS {
            append_five_each().await;
            let secondary = cluster.replicas().await.remove(2);
            let earlier = leases().await;
            secondary.pause();
            append_five_each().await;
            secondary.resume();
            // No trim passes the leases that overlap a recent one, so a lease that the pauses kept missing would prevent them all.
            for lease in leases().await.into_iter().filter(|it| earlier.contains(it)) {
                _ = cluster.client.call(&FailOver { lease }).await;
            }
            runtime::sleep(25 * SECOND).await;
            for _ in 0..if (3..9).contains(&round) { 0 } else { 200 } {
                consumer.poll(&cluster, 1).await;
            }
        }
        consumer.poll(&cluster, usize::MAX).await;
        assert_eq!(Vec::from_iter(consumer.next.values().copied()), [10 * ROUNDS; 4]);
        assert!(consumer.duplicates_stored > 0, "no record was stored twice");
        assert!(consumer.file_start > Offset(0), "nothing was trimmed");

        // Once the file has been quiet for long enough, nothing is kept for a resend's sake.
        drop(writers);
        runtime::sleep(220 * SECOND).await;
        consumer.poll(&cluster, usize::MAX).await;
        consumer.poll(&cluster, usize::MAX).await;
        assert_eq!(cluster.read(Start::Beginning).await, []);
    });
}

#[test]
fn a_consumer_that_trims_to_its_cursor_neither_repeats_nor_fails() {
    consume_through_failovers(1);
}

#[test]
fn a_consumer_of_a_wide_file_that_trims_to_its_cursor_neither_repeats_nor_fails() {
    consume_through_failovers(3);
}

/// A writer hears nothing for this long after one of its records is stored, while other writers and the consumer go on.
fn consume_while_a_writer_is_cut_off(seconds: u32, short_lived_writers: usize) {
    on_cluster(async move |cluster| {
        let (busy, far) = (cluster.appender(FOREVER).await, cluster.world.machine("far"));
        let others = Vec::from_iter(cluster.servers.iter().chain(&cluster.coordinators).cloned());
        let (world, own) = (cluster.world.clone(), far.clone());
        let cut_off = far.spawn(async move {
            let client = Client::new(
                ["c0:1".into(), "c1:1".into(), "c2:1".into()],
                Config { pack_bytes: 0, ..Config::default() },
            );
            client.reach().await.unwrap();
            let options = AppendOptions { give_up_after: FOREVER, ..Default::default() };
            let appender = client.appender_with(FILE, options).await.unwrap();
            append(&appender, 1).await;
            others.iter().for_each(|other| world.network().cut(other, &own));
            append(&appender, 1).await;
        });
        let mut consumer = Consumer::new(&cluster, Config::default()).await;
        for _ in 0..seconds / 10 {
            runtime::sleep(10 * SECOND).await;
            append(&busy, 20).await;
            for _ in 0..short_lived_writers / (seconds / 10) as usize {
                append(&cluster.appender(FOREVER).await, 1).await;
            }
            consumer.poll(&cluster, usize::MAX).await;
        }
        cluster.world.network().heal();
        cut_off.await.unwrap();
        consumer.poll(&cluster, usize::MAX).await;
        assert!(cluster.world.coverage().contains_key("a late writer's record is found"));
        assert!(consumer.duplicates_stored == 0 && consumer.next.values().any(|next| *next == 2));
    });
}

#[test]
fn a_consumer_that_trims_outlasts_a_writer_that_resends_within_the_window() {
    consume_while_a_writer_is_cut_off(100, 0);
    consume_while_a_writer_is_cut_off(100, 40);
}

#[test]
fn a_consumer_that_trims_outlasts_a_writer_that_resends_after_the_window() {
    consume_while_a_writer_is_cut_off(200, 0);
}

#[test]
fn a_consumer_that_trims_outlasts_a_late_resend_though_more_writers_came_than_its_cursor_lists() {
    consume_while_a_writer_is_cut_off(200, 40);
}
