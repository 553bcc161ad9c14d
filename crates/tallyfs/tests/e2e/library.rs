//! The Rust library's promises, on real processes that are killed and paused.

use std::time::Duration;

use client::{Client, ReadOptions};
use local::{Role, Shape};

use crate::harness::{Cluster, TIMEOUT, eventually, is_healthy, uncompressed};

const PATH: &str = "/queue";
const RECORDS_PER_ROUND: u32 = 200;

fn record(number: u32) -> Vec<u8> {
    number.to_le_bytes().repeat(1 + number as usize % 7 * 500)
}

/// Reads the first `count` records, and gives up on each call of `next` that isn't ready at once.
async fn follow_impatiently(client: &Client, count: u32) {
    let options = ReadOptions { follow: true, ..ReadOptions::default() };
    let (mut reader, mut cancelled) = (client.reader(PATH, options).await.unwrap(), 0);
    for number in 0..count {
        let given = loop {
            match futures::FutureExt::now_or_never(reader.next()) {
                Some(given) => break given.unwrap().unwrap(),
                None => cancelled += 1,
            }
            runtime::sleep(Duration::from_millis(2)).await;
        };
        assert!(given.data == record(number), "record {number} was skipped, or another was repeated");
    }
    assert!(cancelled > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flush_waits_for_records_whose_acks_were_dropped_and_a_cancelled_next_loses_none() {
    let mut cluster = Cluster::new(Shape { servers: 4, chunk_bytes: 1 << 20, ..Shape::default() });
    let (client, roles) = (cluster.client(), Vec::from_iter(cluster.plan().nodes.iter().map(|it| it.role)));
    let victims = Vec::from_iter((0..roles.len()).filter(|&nth| roles[nth] != Role::Gateway));
    let (appender, count) =
        (client.appender_with(PATH, uncompressed()).await.unwrap(), victims.len() as u32 * RECORDS_PER_ROUND);
    let appending = async {
        for (&victim, first) in victims.iter().zip((0..).step_by(RECORDS_PER_ROUND as usize)) {
            cluster.pause(victim);
            for number in first..first + RECORDS_PER_ROUND {
                drop(appender.append(record(number)).await.unwrap());
            }
            runtime::sleep(Duration::from_millis(50)).await;
            cluster.kill_together(&[victim]);
            appender.flush().await.unwrap();
            let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
            for number in 0..first + RECORDS_PER_ROUND {
                assert!(reader.next().await.unwrap().is_some_and(|it| it.data == record(number)), "{number}");
            }
            assert!(reader.next().await.unwrap().is_none());
            cluster.restart(victim).unwrap();
            // Until a restarted coordinator has recovered, it counts as down, and the next victim would be one more.
            let addr = cluster.plan().nodes[victim].addr.clone();
            eventually("the node is healthy", || is_healthy(&addr).then_some(()));
            cluster.await_ready(TIMEOUT).unwrap();
        }
    };
    let both = futures::future::join(appending, follow_impatiently(&client, count));
    runtime::timeout(2 * TIMEOUT, both).await.unwrap();
}

#[test]
fn a_client_and_its_appender_outlive_the_runtime_that_first_used_them() {
    let cluster = Cluster::new(Shape::default());
    let run = |work: futures::future::LocalBoxFuture<'_, ()>| {
        let limited = async { tokio::time::timeout(TIMEOUT, work).await.expect("it hung") };
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(limited);
    };
    let mut opened = None;
    run(Box::pin(async {
        let client = cluster.client();
        opened = Some((client.appender(PATH).await.unwrap(), client));
    }));
    let (kept, client) = opened.unwrap();
    for number in [0, 2, 4] {
        run(Box::pin(async {
            kept.append(record(number)).await.unwrap().await.unwrap();
            client.appender(PATH).await.unwrap().append(record(number + 1)).await.unwrap().await.unwrap();
            follow_impatiently(&client, number + 2).await;
        }));
    }
}

fn on_a_new_runtime<T>(work: impl Future<Output = T>) -> T {
    let limited = async { tokio::time::timeout(TIMEOUT, work).await.expect("it hung") };
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(Box::pin(limited))
}

#[test]
fn a_reader_and_a_consumer_outlive_each_runtime_that_uses_them() {
    const COUNT: u32 = 60;
    let cluster = Cluster::new(Shape::default());
    let config = client::Config { read_bytes: 16 << 10, ..Default::default() };
    let client = on_a_new_runtime(async { Client::new(cluster.addrs().split(',').map(Into::into), config) });
    let append = |numbers: std::ops::Range<u32>| {
        on_a_new_runtime(async {
            let appender = client.appender_with(PATH, uncompressed()).await.unwrap();
            for number in numbers {
                appender.append(record(number)).await.unwrap().await.unwrap();
            }
        })
    };
    append(0..COUNT);
    let options = ReadOptions { follow: true, ..ReadOptions::default() };
    let mut follower = on_a_new_runtime(client.reader(PATH, options)).unwrap();
    let options = client::ConsumeOptions { batch_records: 1, ..Default::default() };
    let mut consumer = on_a_new_runtime(client.consumer("c", PATH, options)).unwrap();
    for number in 0..COUNT {
        assert!(on_a_new_runtime(follower.next()).unwrap().unwrap().data == record(number));
        assert!(on_a_new_runtime(consumer.next()).unwrap().unwrap().records[0].data == record(number));
    }
    // A call that is cancelled leaves its timers and its long poll behind.
    assert!(on_a_new_runtime(runtime::timeout(Duration::from_millis(100), follower.next())).is_err());
    append(COUNT..COUNT + 1);
    assert!(on_a_new_runtime(follower.next()).unwrap().unwrap().data == record(COUNT));
}
