//! Repair doesn't swamp appends, and appends don't starve repair.
//!
//! This is the lab's scenario `disk/repair-beside-appends` in simulated time, which no load on the machine can change. Each
//! drive serves its reads, writes and syncs one at a time. Sizes and rates are an eighth of the scenario's, and there
//! is half as much to repair.

use std::cell::RefCell;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use protocol::messages::housekeeping::GetRepairInfo;
use runtime::{Instant, now, sleep};
use sim_runtime::DiskLatency;
use tallyfs_sim::{Cluster, Settings, Stop};

const SECOND: Duration = Duration::from_secs(1);
const SCALE: usize = 8;
const DISK_BYTES_PER_SECOND: u64 = ((60 << 20) / SCALE) as u64;
const SYNC_TIME: Duration = Duration::from_millis(5);
const REPAIR_DELAY: Duration = Duration::from_secs(3);
const COLD_FILES: usize = 24;
const COLD_RECORDS_PER_FILE: usize = 400;
const COLD_RECORD_BYTES: usize = (64 << 10) / SCALE;
const LIVE_FILES: usize = 24;
/// Together the live files take 10 MB/s.
const LIVE_RECORD_BYTES: usize = 46_000 / SCALE;
const APPEND_INTERVAL: Duration = Duration::from_micros(4600);

#[derive(Debug)]
struct Measured {
    p99_before: Duration,
    p99_during_repair: Duration,
    repair_time: Duration,
    /// How long the copies would take if they had all that the appends leave of the disks' bandwidth.
    repair_time_min: Duration,
}

fn settings() -> Settings {
    let chunk_bytes = (8 << 20) / SCALE as u32;
    let mut settings = Settings {
        disks_by_server: vec![1; 8],
        racks: 4,
        files: COLD_FILES + LIVE_FILES,
        ..Settings::plain(chunk_bytes)
    };
    settings.cluster.repair_delay = REPAIR_DELAY;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings.chunkserver.copy_piece_bytes /= SCALE as u32;
    let store = &mut settings.chunkserver.store;
    store.transfer_bytes /= SCALE;
    store.cache_bytes /= SCALE;
    store.segment_bytes /= SCALE as u64;
    settings
}

/// Appends at a steady rate for ever, and notes when each record was sent and how long it took.
async fn append_steadily(cluster: &Cluster, latencies: &RefCell<Vec<(Instant, Duration)>>) {
    let (client, files) = (cluster.client(), cluster.files().split_off(COLD_FILES));
    let appenders = join_all(files.iter().map(async |file| client.appender(&file.path).await.unwrap())).await;
    let (mut unanswered, mut next_at) = (FuturesUnordered::new(), now());
    for appender in appenders.iter().cycle() {
        let sent = next_at;
        unanswered.push(async move {
            cluster.append(appender, vec![b'a'; LIVE_RECORD_BYTES].into()).await.unwrap().await.unwrap();
            latencies.borrow_mut().push((sent, sent.elapsed()));
        });
        next_at = next_at + APPEND_INTERVAL;
        let _ = runtime::timeout_at(next_at, async { while unanswered.next().await.is_some() {} }).await;
        runtime::sleep_until(next_at).await;
    }
}

/// Kills a rack, and waits for its chunks to be repaired.
async fn lose_a_rack(cluster: &Cluster, latencies: &RefCell<Vec<(Instant, Duration)>>) -> Measured {
    let p99_between = |from: Instant, to: Instant| {
        let all = latencies.borrow();
        let mut within: Vec<_> =
            all.iter().filter(|(sent, _)| (from..to).contains(sent)).map(|it| it.1).collect();
        within.sort_unstable();
        within[within.len() * 99 / 100]
    };
    let client = cluster.client();
    let info = async || client.call(&GetRepairInfo).await.unwrap();
    sleep(SECOND).await;
    let settled = now();
    sleep(4 * SECOND).await;
    cluster.servers.iter().step_by(4).for_each(|server| server.stop(Stop::PowerCut));
    sleep(REPAIR_DELAY).await;
    let (began, before) = (now(), info().await);
    while info().await.replication.under_replicated > 0 {
        assert!(began.elapsed() < 120 * SECOND, "{:?}", info().await);
        sleep(SECOND / 20).await;
    }
    let (ended, copied_bytes) = (now(), info().await.totals.copied_bytes - before.totals.copied_bytes);
    // Every append that was sent during the repair is answered by then.
    sleep(5 * SECOND).await;
    let append_bytes_per_second = 3.0 * LIVE_RECORD_BYTES as f64 / APPEND_INTERVAL.as_secs_f64();
    let spare_bytes_per_second = 6.0 * DISK_BYTES_PER_SECOND as f64 - append_bytes_per_second;
    Measured {
        p99_before: p99_between(settled, settled + 3 * SECOND),
        p99_during_repair: p99_between(began, ended),
        repair_time: ended - began,
        repair_time_min: Duration::from_secs_f64(2.0 * copied_bytes as f64 / spare_bytes_per_second),
    }
}

fn measure() -> Measured {
    sim_runtime::run(0, move |world| async move {
        let cluster = Cluster::start(&world, settings()).await;
        let operator = cluster.operator.clone();
        let measuring = async move {
            let client = cluster.client();
            for file in &cluster.files()[..COLD_FILES] {
                let (appender, mut acks) = (client.appender(&file.path).await.unwrap(), Vec::new());
                for _ in 0..COLD_RECORDS_PER_FILE {
                    acks.push(cluster.append(&appender, vec![b'a'; COLD_RECORD_BYTES].into()).await.unwrap());
                }
                assert!(join_all(acks).await.iter().all(Result::is_ok));
            }
            // The cold files' leases end, and the logs are drained.
            sleep(90 * SECOND).await;
            for disk in cluster.servers.iter().flat_map(|server| server.volumes()) {
                disk.set_latency(DiskLatency { sync: SYNC_TIME..=SYNC_TIME, ..DiskLatency::default() });
                disk.set_read_rate(Some(DISK_BYTES_PER_SECOND));
                disk.set_write_rate(Some(DISK_BYTES_PER_SECOND));
            }
            let latencies = RefCell::default();
            tokio::select! {
                biased;
                measured = lose_a_rack(&cluster, &latencies) => measured,
                () = append_steadily(&cluster, &latencies) => unreachable!("the appends never end"),
            }
        };
        operator.run(measuring).await
    })
}

#[test]
fn repair_neither_swamps_appends_nor_is_starved_by_them() {
    let measured = measure();
    assert!(measured.p99_during_repair < 4 * measured.p99_before, "repair swamps appends: {measured:?}");
    assert!(measured.repair_time < measured.repair_time_min * 5 / 2, "repair is slow: {measured:?}");
}
