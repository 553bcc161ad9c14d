//! The lab's scenario `placement/one-slow-small-records` before its fault, in simulated time, which no machine can change.
//!
//! It has six of the scenario's twelve servers, and each takes half of the records that it takes there.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use sim_runtime::DiskLatency;

use crate::cluster::nodes::{SECOND, with_chunks_of};

const FILES: usize = 50;
const RECORDS_PER_SECOND: u32 = 7500;
const SECONDS: u32 = 6;
const SYNC_TIME: Duration = Duration::from_millis(2);

#[test]
fn small_records_stay_within_their_p99() {
    with_chunks_of(64 << 20, async |cluster| {
        for disk in cluster.servers.iter().map(|server| server.disk()) {
            disk.set_write_rate(Some(120 << 20));
            disk.set_latency(DiskLatency { sync: SYNC_TIME..=SYNC_TIME, ..DiskLatency::default() });
        }
        let open = async |nth| cluster.client.appender(&format!("/queue{nth}")).await.unwrap();
        let appenders = join_all((0..FILES).map(open)).await;
        let began = runtime::now();
        let append = async |nth: u32| {
            let sent = began + SECOND * nth / RECORDS_PER_SECOND;
            runtime::sleep_until(sent).await;
            appenders[nth as usize % FILES].append(vec![b'a'; 1024]).await.unwrap().await.unwrap();
            sent.elapsed()
        };
        let appends = FuturesUnordered::from_iter((0..SECONDS * RECORDS_PER_SECOND).map(append));
        // The first second's appends wait for their leases.
        let mut latencies: Vec<_> = appends.skip(RECORDS_PER_SECOND as usize).collect().await;
        latencies.sort_unstable();
        let p99 = latencies[latencies.len() * 99 / 100];
        assert!(p99 <= Duration::from_millis(25), "small records wait too long: {p99:?}");
    });
}
