//! The lab's scenarios of high load on slow disks, in simulated time, which no machine can change.
//!
//! The simulated disks take up to 7 GB of memory.

#[allow(dead_code)]
#[path = "client/cluster/nodes.rs"]
mod cluster;

use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sim_runtime::DiskLatency;
use tallyfs_client::{Client, Config};

use crate::cluster::{Cluster, FILE, SECOND, Shape, addr, with_shape};

const SHAPE: Shape = Shape { servers: 12, racks: Some(4), chunk_bytes: 64 << 20 };
const SYNC_TIME: Duration = Duration::from_millis(2);
const LIMIT: Duration = Duration::from_millis(50);

struct Load {
    files: usize,
    zipf_exponent: f64,
    writers: usize,
    bytes_per_second: f64,
    seconds: f64,
    disk_bytes_per_second: u64,
}

/// The file of a writer, by Zipf's law. The busiest is `FILE`.
fn path_of(load: &Load, writer: usize) -> String {
    let weights = (1..=load.files).map(|rank| (rank as f64).powf(-load.zipf_exponent));
    let mut left = weights.clone().sum::<f64>() * (writer as f64 + 0.5) / load.writers as f64;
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
fn arrivals(load: &Load) -> Vec<(f64, usize, usize)> {
    // The load is the same on every seed, as the scenario's is in every run.
    let mut state = 1u64;
    let mut uniform = || {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let (mean_bytes, mut at) = (1024.0 * 255.0 / 256f64.ln(), 0.0);
    let next = || {
        at -= (1.0 - uniform()).ln() * mean_bytes / load.bytes_per_second;
        (at, (uniform() * load.writers as f64) as usize, (1024.0 * 256f64.powf(uniform())) as usize)
    };
    std::iter::repeat_with(next).take_while(|(at, ..)| *at < load.seconds).collect()
}

/// Offers the load while `fault` runs. Returns a function that gives the p99 of the appends that were sent in a window.
async fn offer(
    cluster: &Cluster,
    load: Load,
    fault: impl Future<Output = ()>,
) -> impl Fn(Range<f64>) -> Duration {
    for disk in cluster.servers.iter().map(|server| server.disk()) {
        disk.set_write_rate(Some(load.disk_bytes_per_second));
        disk.set_latency(DiskLatency { sync: SYNC_TIME..=SYNC_TIME, ..DiskLatency::default() });
    }
    let open = async |writer| {
        let client =
            Client::new(cluster.coordinators.iter().map(addr), Config { pack_bytes: 0, ..Config::default() });
        client.reach().await.unwrap();
        client.appender(&path_of(&load, writer)).await.unwrap()
    };
    let appenders = join_all((0..load.writers).map(open)).await;
    let began = runtime::now();
    let append = async |(at, writer, bytes): (f64, usize, usize)| {
        let sent = began + SECOND.mul_f64(at);
        runtime::sleep_until(sent).await;
        appenders[writer].append(vec![b'a'; bytes]).await.unwrap().await.unwrap();
        (at, sent.elapsed())
    };
    let appends = FuturesUnordered::from_iter(arrivals(&load).into_iter().map(append));
    let (waits, ()) = futures::join!(appends.collect::<Vec<_>>(), fault);
    move |seconds| {
        let mut waits = Vec::from_iter(waits.iter().filter(|it| seconds.contains(&it.0)).map(|it| it.1));
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    }
}

/// This is `placement/pause-busiest` at its full size.
#[test]
#[should_panic(expected = "appends wait too long after the pause")] // Known bug H54
fn appends_are_within_their_p99_a_second_after_the_busiest_primary_pauses() {
    with_shape(SHAPE, async |cluster| {
        let load = Load {
            files: 100,
            zipf_exponent: 0.7,
            writers: 1000,
            bytes_per_second: 105e6,
            seconds: 14.0,
            disk_bytes_per_second: 60 << 20,
        };
        let pause = async {
            runtime::sleep(8 * SECOND).await;
            let primary = cluster.replicas().await.remove(0);
            primary.pause();
            runtime::sleep(4 * SECOND).await;
            primary.resume();
        };
        let p99 = offer(&cluster, load, pause).await;
        let (before, after) = (p99(4.0..7.5), [p99(9.0..10.0), p99(9.0..14.0)]);
        let is_met = after.iter().all(|it| *it <= LIMIT);
        assert!(is_met, "appends wait too long after the pause: {after:?}, and {before:?} before it");
    });
}

/// This is `wide/reshuffle` until its reshuffle, with a quarter of its servers, files, writers and load.
#[test]
#[should_panic(expected = "appends wait too long under a steady load")] // Known bug H126
fn appends_are_within_their_p99_on_slow_disks_under_a_steady_skewed_load() {
    with_shape(SHAPE, async |cluster| {
        let load = Load {
            files: 75,
            zipf_exponent: 1.0,
            writers: 750,
            bytes_per_second: 70e6,
            seconds: 10.0,
            disk_bytes_per_second: 40 << 20,
        };
        let p99 = offer(&cluster, load, async {}).await(7.0..10.0);
        assert!(p99 <= LIMIT, "appends wait too long under a steady load: {p99:?}");
    });
}
