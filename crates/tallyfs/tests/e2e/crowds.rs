//! Many writers at once, with no faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use client::{ReadOptions, Start};
use local::{Manifest, Role};
use protocol::messages::admin::{ClusterStatus, Reason, Status};
use protocol::messages::heartbeat::Cause;

use crate::freezes::FreezeWatch;
use crate::harness::{Cluster, TIMEOUT, tallyfs, uncompressed};
use crate::replicas;
use crate::trial::{MB, Trial, acknowledged};

async fn everything_is_kept_through_a_stop_and_a_start(chunk_mib: u32, writers: usize, files: usize) {
    let mut trial = Trial::new(chunk_mib, writers, files).await;
    let (began, freezes) = (runtime::now(), FreezeWatch::start(&trial.cluster));
    let starved = time_starved(trial.rush(2, async |_, window| acknowledged(window, 100 * MB).await)).await;
    let status = trial.cluster.client().call(&Status).await.unwrap();
    assert_few_false_failovers(&status, files, starved, freezes.stop(), began.elapsed());
    trial.verify().await;

    if trial.cluster.client().call(&Status).await.unwrap().failovers.is_empty() {
        look_at_the_disks_while_stopped(&mut trial.cluster, files, 3).await;
    } else {
        // On a starved machine, false alarms can bench a whole rack. What is written meanwhile is spread later.
        look_at_the_disks_while_stopped(&mut trial.cluster, files, 2).await;
        trial.cluster.tallyfs("repair status --wait").run().ok();
        look_at_the_disks_while_stopped(&mut trial.cluster, files, 3).await;
    }
    trial.verify().await;

    trial.rush(1, async |_, window| acknowledged(window, MB).await).await;
    trial.verify().await;
}

/// Runs `work`, and gives how long this process's tasks were meanwhile kept from running, in waits of 20 ms or more.
async fn time_starved(work: impl Future<Output = ()>) -> Duration {
    let total_ms = Arc::new(AtomicU64::new(0));
    let counted_ms = total_ms.clone();
    let _probe = runtime::Task::spawn(async move {
        loop {
            let due = runtime::now() + Duration::from_millis(5);
            runtime::sleep_until(due).await;
            if due.elapsed() >= Duration::from_millis(20) {
                counted_ms.fetch_add(due.elapsed().as_millis() as u64, Ordering::Relaxed);
            }
        }
    });
    work.await;
    Duration::from_millis(total_ms.load(Ordering::Relaxed))
}

/// With no faults, only a timeout may end a lease, and only a machine that is short of CPU excuses many. Each half
/// second for which it was seen to be, which is the least time between a file's moves, excuses one for each file.
/// However starved it is, the crowd has one address, which may move only 100 leases and then two a second.
/// Beyond that, the failovers `of_frozen` blamed a server that the kernel had just frozen, and so were right.
fn assert_few_false_failovers(
    status: &ClusterStatus,
    files: usize,
    starved: Duration,
    of_frozen: usize,
    lasted: Duration,
) {
    for failover in &status.failovers {
        let is_timeout = matches!(
            failover.reason,
            Reason::Reported(Cause::Late | Cause::Silent | Cause::DiskSilent)
                | Reason::MissedHeartbeats
                | Reason::LeaseUnacknowledged
                | Reason::HandOverOverdue
                | Reason::ClientCannotReach
        );
        assert!(is_timeout, "{failover:?}");
    }
    let half_seconds = |time: Duration| time.as_millis().div_ceil(500) as usize;
    let allowed =
        2 + files / 10 + (files * half_seconds(starved)).min(100 + half_seconds(lasted)) + of_frozen;
    let found = format!(
        "{} failovers of {allowed} allowed, when starved for {starved:?}, and {of_frozen} blamed a frozen server",
        status.failover_count
    );
    println!("{found}");
    assert!(status.failover_count <= allowed as u64, "{found}: {:?}", status.failovers);
}

async fn look_at_the_disks_while_stopped(cluster: &mut Cluster, files: usize, least_racks: usize) {
    let (shape, manifest) = (*cluster.plan().shape(), cluster.manifest());
    let chunks = current_chunks(cluster, files).await;
    cluster.stop();
    assert_three_identical_replicas(&manifest, &chunks, least_racks);
    cluster.start(shape);
}

/// Each chunk's handle, and its length.
async fn current_chunks(cluster: &Cluster, files: usize) -> BTreeMap<String, usize> {
    let (client, mut chunks) = (cluster.client(), BTreeMap::new());
    for rank in 0..files {
        // A chunk that a false alarm has sealed may take a moment to reach its third holder.
        let began = runtime::now();
        let located = loop {
            let located = client.locate(&format!("/trial/{rank}")).await.unwrap();
            if located.iter().all(|chunk| chunk.holders.len() >= 3) {
                break located;
            }
            assert!(began.elapsed() < TIMEOUT, "{located:?}");
            runtime::sleep(Duration::from_millis(50)).await;
        };
        let written = located.iter().filter(|chunk| chunk.length > 0);
        chunks.extend(written.map(|chunk| (chunk.handle.to_string(), chunk.length as usize)));
    }
    chunks
}

fn assert_three_identical_replicas(
    manifest: &Manifest,
    chunks: &BTreeMap<String, usize>,
    least_racks: usize,
) {
    let mut replicas = BTreeMap::<String, Vec<_>>::new();
    for node in manifest.nodes.iter().filter(|node| node.role == Role::Chunkserver) {
        tallyfs(&format!("inspect --json {}", node.dir.display())).run().ok();
        for replica in replicas::on(&node.dir) {
            replicas.entry(replica.name.handle.to_string()).or_default().push((node.rack.clone(), replica));
        }
    }
    for (handle, &length) in chunks {
        let newest = replicas[handle].iter().map(|(_, replica)| replica.name.version).max().unwrap();
        let current = replicas[handle].iter().filter(|(_, replica)| replica.name.version == newest);
        let (racks, contents): (BTreeSet<_>, Vec<_>) =
            current.map(|(rack, replica)| (rack, replicas::read(replica))).unzip();
        assert!(contents.len() >= 3, "chunk {handle} has {} replicas", contents.len());
        assert!(racks.len() >= least_racks, "chunk {handle} is in {racks:?}");
        assert!(
            contents.iter().all(|bytes| bytes.len() >= length && *bytes == contents[0]),
            "chunk {handle}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn five_hundred_writers_share_one_file_of_4_mib_chunks() {
    everything_is_kept_through_a_stop_and_a_start(4, 500, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn five_hundred_writers_share_one_file_of_64_mib_chunks() {
    everything_is_kept_through_a_stop_and_a_start(64, 500, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn three_thousand_writers_share_300_files_of_4_mib_chunks() {
    everything_is_kept_through_a_stop_and_a_start(4, 3000, 300).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn three_thousand_writers_share_300_files_of_64_mib_chunks() {
    everything_is_kept_through_a_stop_and_a_start(64, 3000, 300).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_that_starts_after_an_acknowledgement_sees_that_record() {
    let cluster = Cluster::small();
    let writers = (0..8_u8).map(async |writer| {
        let appender = cluster.client().appender_with("/fresh", uncompressed()).await.unwrap();
        for round in 0..40 {
            let data = [writer, round].repeat(1 + usize::from(round) * 2000);
            let offset = appender.append(data.clone()).await.unwrap().await.unwrap();
            let newcomer = cluster.client();
            assert!(newcomer.read_at("/fresh", offset).await.unwrap().data == data);
            let options = ReadOptions { from: Start::Offset(offset), frames: true, ..ReadOptions::default() };
            let first = newcomer.reader("/fresh", options).await.unwrap().next().await.unwrap().unwrap();
            assert!(first.offset == offset && first.data == data);
        }
    });
    futures::future::join_all(writers).await;
}
