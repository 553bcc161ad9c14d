//! Repair and scans don't swamp appends, and appends don't starve them.
//!
//! These are the lab's scenarios `disk/repair-beside-appends` and `disk/scans-beside-appends` in simulated time, which no
//! load on the machine can change. Each drive serves its reads, writes and syncs one at a time. Sizes and rates are an
//! eighth of the scenarios', and there is half as much cold data.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use client::ReadOptions;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use protocol::messages::housekeeping::GetRepairInfo;
use runtime::{Instant, now, sleep};
use sim_runtime::DiskLatency;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const SCALE: usize = 8;
const SYNC_TIME: Duration = Duration::from_millis(5);
const REPAIR_DELAY: Duration = Duration::from_secs(3);
const COLD_FILES: usize = 24;
const COLD_RECORDS_PER_FILE: usize = 400;
const COLD_RECORD_BYTES: usize = (64 << 10) / SCALE;
const LIVE_FILES: usize = 24;
const LIVE_RECORD_BYTES: usize = 46_000 / SCALE;

#[derive(Clone, Copy)]
struct Scenario {
    servers: usize,
    disk_bytes_per_second: usize,
    append_bytes_per_second: usize,
}

const REPAIR: Scenario = Scenario {
    servers: 8,
    disk_bytes_per_second: (60 << 20) / SCALE,
    append_bytes_per_second: 10_000_000 / SCALE,
};
const SCANS: Scenario = Scenario {
    servers: 6,
    disk_bytes_per_second: (120 << 20) / SCALE,
    append_bytes_per_second: 30_000_000 / SCALE,
};

impl Scenario {
    /// What three copies of the appends leave of six disks' bandwidth.
    fn spare_bytes_per_second(&self) -> f64 {
        (6 * self.disk_bytes_per_second - 3 * self.append_bytes_per_second) as f64
    }
}

/// When each append was sent, and how long it took.
#[derive(Default)]
struct Latencies(RefCell<Vec<(Instant, Duration)>>);

impl Latencies {
    fn p99_between(&self, from: Instant, to: Instant) -> Duration {
        let all = self.0.borrow();
        let mut within: Vec<_> =
            all.iter().filter(|(sent, _)| (from..to).contains(sent)).map(|it| it.1).collect();
        within.sort_unstable();
        within[within.len() * 99 / 100]
    }
}

#[derive(Debug)]
struct Measured {
    p99_before: Duration,
    p99_during_repair: Duration,
    repair_time: Duration,
    /// How long the copies would take if they had all that the appends leave of the disks' bandwidth.
    repair_time_min: Duration,
}

fn settings(servers: usize) -> Settings {
    let chunk_bytes = (8 << 20) / SCALE as u32;
    let mut settings = Settings {
        disks_by_server: vec![1; servers],
        racks: servers / 2,
        files: COLD_FILES + LIVE_FILES,
        ..Settings::plain(chunk_bytes)
    };
    settings.cluster.repair_delay = REPAIR_DELAY;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings.client.read_bytes /= SCALE as u32;
    settings.chunkserver.copy_piece_bytes /= SCALE as u32;
    let store = &mut settings.chunkserver.store;
    store.transfer_bytes /= SCALE;
    store.cache_bytes /= SCALE;
    store.segment_bytes /= SCALE as u64;
    settings
}

/// Appends at a steady rate for ever.
async fn append_steadily(cluster: &Cluster, bytes_per_second: usize, latencies: &Latencies) {
    let interval = SECOND * LIVE_RECORD_BYTES as u32 / bytes_per_second as u32;
    let (client, files) = (cluster.client(), cluster.files().split_off(COLD_FILES));
    let appenders = join_all(files.iter().map(async |file| client.appender(&file.path).await.unwrap())).await;
    let (mut unanswered, mut next_at) = (FuturesUnordered::new(), now());
    for appender in appenders.iter().cycle() {
        let sent = next_at;
        unanswered.push(async move {
            cluster.append(appender, vec![b'a'; LIVE_RECORD_BYTES].into()).await.unwrap().await.unwrap();
            latencies.0.borrow_mut().push((sent, sent.elapsed()));
        });
        next_at = next_at + interval;
        let _ = runtime::timeout_at(next_at, async { while unanswered.next().await.is_some() {} }).await;
        runtime::sleep_until(next_at).await;
    }
}

/// Kills a rack, and waits for its chunks to be repaired.
async fn lose_a_rack(cluster: &Cluster, latencies: &Latencies) -> Measured {
    let client = cluster.client();
    let info = async || client.call(&GetRepairInfo).await.unwrap();
    sleep(SECOND).await;
    let settled = now();
    sleep(4 * SECOND).await;
    cluster.servers.iter().step_by(4).for_each(|server| server.stop(Stop::PowerCut));
    sleep(REPAIR_DELAY).await;
    let (began, before) = (now(), info().await);
    // The leader takes about as long as the delay to miss a server, and until then it has nothing to repair.
    let mut lacking = before.replication.under_replicated;
    while lacking == 0 {
        assert!(began.elapsed() < SECOND, "the leader hasn't missed the rack");
        sleep(SECOND / 20).await;
        lacking = info().await.replication.under_replicated;
    }
    while info().await.replication.under_replicated > 0 {
        assert!(began.elapsed() < 120 * SECOND, "{:?}", info().await);
        sleep(SECOND / 20).await;
    }
    let (ended, copied_bytes) = (now(), info().await.totals.copied_bytes - before.totals.copied_bytes);
    // Every append that was sent during the repair is answered by then.
    sleep(5 * SECOND).await;
    Measured {
        p99_before: latencies.p99_between(settled, settled + 3 * SECOND),
        p99_during_repair: latencies.p99_between(began, ended),
        repair_time: ended - began,
        repair_time_min: Duration::from_secs_f64(2.0 * copied_bytes as f64 / REPAIR.spare_bytes_per_second()),
    }
}

/// Has a reader scan each cold file again and again.
async fn scan_for_ever(cluster: &Cluster, read_bytes: &Cell<usize>) {
    let files = cluster.files();
    join_all(files[..COLD_FILES].iter().map(async |file| {
        let client = cluster.client();
        loop {
            let mut reader = client.reader(&file.path, ReadOptions::default()).await.unwrap();
            while let Some(record) = reader.next().await.unwrap() {
                read_bytes.set(read_bytes.get() + record.data.len());
            }
        }
    }))
    .await;
}

/// Like [`lose_a_rack`], with scans that begin just before it is lost.
async fn lose_a_rack_beside_scans(cluster: &Cluster, latencies: &Latencies) -> Measured {
    let scanning = async {
        sleep(SECOND * 9 / 2).await;
        scan_for_ever(cluster, &Cell::new(0)).await
    };
    tokio::select! {
        biased;
        measured = lose_a_rack(cluster, latencies) => measured,
        () = scanning => unreachable!("the scans never end"),
    }
}

/// Returns appends' p99 beside scans, and the scans' share of the spare bandwidth.
async fn scan_cold_files(cluster: &Cluster, latencies: &Latencies) -> (Duration, f64) {
    let read_bytes = Cell::new(0);
    let scanning = scan_for_ever(cluster, &read_bytes);
    let measuring = async {
        sleep(2 * SECOND).await;
        let (began, before) = (now(), read_bytes.get());
        sleep(6 * SECOND).await;
        let (ended, bytes) = (now(), read_bytes.get() - before);
        sleep(SECOND).await;
        let share = bytes as f64 / (ended - began).as_secs_f64() / SCANS.spare_bytes_per_second();
        (latencies.p99_between(began, ended), share)
    };
    tokio::select! {
        biased;
        measured = measuring => measured,
        _ = scanning => unreachable!("the scans never end"),
    }
}

/// Runs `work` on slow disks that hold cold files and take steady appends.
fn beside_appends<T: Send + 'static>(
    seed: u64,
    scenario: Scenario,
    work: impl AsyncFnOnce(&Cluster, &Latencies) -> T + Send + 'static,
) -> T {
    Story::on(settings(scenario.servers)).seed(seed).run(async move |cluster| {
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
                disk.set_read_rate(Some(scenario.disk_bytes_per_second as u64));
                disk.set_write_rate(Some(scenario.disk_bytes_per_second as u64));
            }
            let latencies = Latencies::default();
            tokio::select! {
                biased;
                measured = work(&cluster, &latencies) => measured,
                () = append_steadily(&cluster, scenario.append_bytes_per_second, &latencies) => unreachable!("the appends never end"),
            }
})
}

#[test]
fn repair_neither_swamps_appends_nor_is_starved_by_them() {
    let measured = beside_appends(0, REPAIR, lose_a_rack);
    assert!(measured.p99_during_repair < 4 * measured.p99_before, "repair swamps appends: {measured:?}");
    assert!(measured.repair_time < measured.repair_time_min * 5 / 2, "repair is slow: {measured:?}");
}

#[test]
#[should_panic(expected = "scans get less than half")] // Known bug H1533
fn scans_get_half_of_the_spare_bandwidth() {
    for seed in 0..16 {
        let (_, share) = beside_appends(seed, SCANS, scan_cold_files);
        assert!(share >= 0.5, "scans get less than half of the spare bandwidth: {share:.3}");
    }
}

#[test]
fn appends_stay_within_50_ms_beside_scans() {
    for seed in 0..16 {
        let (p99, _) = beside_appends(seed, SCANS, scan_cold_files);
        assert!(p99 <= Duration::from_millis(50), "scans swamp appends, whose p99 is {p99:?}");
    }
}

#[test]
#[should_panic(expected = "appends are swamped")] // Known bug H1533
fn repair_and_scans_together_at_most_double_the_appends_p99() {
    let measured = beside_appends(0, REPAIR, lose_a_rack_beside_scans);
    assert!(measured.p99_during_repair <= 2 * measured.p99_before, "appends are swamped: {measured:?}");
}
