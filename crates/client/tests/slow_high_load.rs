//! The lab's scenario `placement/pause-busiest` at its full size, in simulated time, which no machine can change.
//!
//! The simulated disks take about 7 GB of memory.

#[allow(dead_code)]
#[path = "cluster/cluster.rs"]
mod cluster;

use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sim_runtime::DiskLatency;
use tallyfs_client::Client;

use crate::cluster::{FILE, SECOND, Shape, addr, with_shape};

const FILES: usize = 100;
const WRITERS: usize = 1000;
const BYTES_PER_SECOND: f64 = 105e6;
const SYNC_TIME: Duration = Duration::from_millis(2);
const LIMIT: Duration = Duration::from_millis(50);

/// The file of a writer, by Zipf's law with an exponent of 0.7. The busiest is `FILE`.
fn path_of(writer: usize) -> String {
    let weights = (1..=FILES).map(|rank| (rank as f64).powf(-0.7));
    let mut left = weights.clone().sum::<f64>() * (writer as f64 + 0.5) / WRITERS as f64;
    let is_passed = |weight: &f64| {
        left -= weight;
        left > 0.0
    };
    match weights.take_while(is_passed).count() {
        0 => FILE.to_owned(),
        rank => format!("/queue{rank}"),
    }
}

/// When each record is sent, by which writer, and its size: Poisson arrivals, of 1 to 256 KiB.
fn arrivals() -> Vec<(f64, usize, usize)> {
    // The load is the same on every seed, as the scenario's is in every run.
    let mut state = 1u64;
    let mut uniform = || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let (mean_bytes, mut at) = (1024.0 * 255.0 / 256f64.ln(), 0.0);
    let next = || {
        at -= (1.0 - uniform()).ln() * mean_bytes / BYTES_PER_SECOND;
        (at, (uniform() * WRITERS as f64) as usize, (1024.0 * 256f64.powf(uniform())) as usize)
    };
    std::iter::repeat_with(next).take_while(|(at, ..)| *at < 14.0).collect()
}

#[test]
#[should_panic(expected = "appends wait too long after the pause")] // Known bug H54
fn appends_are_within_their_p99_a_second_after_the_busiest_primary_pauses() {
    with_shape(Shape { servers: 12, racks: Some(4), chunk_bytes: 64 << 20 }, async |cluster| {
        for disk in cluster.servers.iter().map(|server| server.disk()) {
            disk.set_write_rate(Some(60 << 20));
            disk.set_latency(DiskLatency { sync: SYNC_TIME..=SYNC_TIME, ..DiskLatency::default() });
        }
        let open = async |writer| {
            let client = Client::connect(cluster.coordinators.iter().map(addr)).await.unwrap();
            client.appender(&path_of(writer)).await.unwrap()
        };
        let appenders = join_all((0..WRITERS).map(open)).await;
        let began = runtime::now();
        let append = async |(at, writer, bytes): (f64, usize, usize)| {
            let sent = began + SECOND.mul_f64(at);
            runtime::sleep_until(sent).await;
            appenders[writer].append(vec![b'a'; bytes]).await.unwrap().await.unwrap();
            (at, sent.elapsed())
        };
        let pause = async {
            runtime::sleep(8 * SECOND).await;
            let primary = cluster.replicas().await.remove(0);
            primary.pause();
            runtime::sleep(4 * SECOND).await;
            primary.resume();
        };
        let appends = FuturesUnordered::from_iter(arrivals().into_iter().map(append));
        let (waits, ()) = futures::join!(appends.collect::<Vec<_>>(), pause);
        let p99 = |seconds: Range<f64>| {
            let mut waits = Vec::from_iter(waits.iter().filter(|it| seconds.contains(&it.0)).map(|it| it.1));
            waits.sort_unstable();
            waits[waits.len() * 99 / 100]
        };
        let (before, after) = (p99(4.0..7.5), [p99(9.0..10.0), p99(9.0..14.0)]);
        let is_met = after.iter().all(|it| *it <= LIMIT);
        assert!(is_met, "appends wait too long after the pause: {after:?}, and {before:?} before it");
    });
}
