//! A removed replica's bytes leave every file of the disk within a known time, whatever else the disk is doing.

use std::time::Duration;

use futures::future::join_all;
use protocol::messages::heartbeat::DiskHealth;
use sim_runtime::Volume;
use tallyfs_store::Config;

use crate::sample::{LEASED, SEALED, Sample, TestStore};
use crate::simulated::*;

pub const SECRET: &[u8] = b"a purged record. ";
const SECOND: Duration = Duration::from_secs(1);

/// Nothing else drains this log, as on a disk whose appends are always queueing.
fn busy() -> Config {
    Config { erase_delay: 20 * SECOND, segment_bytes: 30_000, cache_bytes: 0, ..never_draining() }
}

pub fn files_with_the_secret(disk: &Volume) -> Vec<String> {
    let mut paths = Vec::new();
    disk.any_durable(|path, bytes| {
        paths.extend(bytes.windows(SECRET.len()).any(|it| it == SECRET).then(|| path.to_owned()));
        false
    });
    paths
}

fn neighbour() -> Sample {
    Sample::new(0, [1000; 20])
}

/// Deletes a replica that shares its segments with one that stays.
async fn write_and_delete(disk: &Volume, store: &TestStore, before_deleting: impl AsyncFnOnce()) {
    let (secret, neighbour) =
        (Sample::of(Sample::in_file(9, 0, []).handle, vec![SECRET.repeat(3); 5]), neighbour());
    for frame in 0..20 {
        let samples = [&secret, &neighbour].into_iter().filter(|it| frame < it.frames.len());
        assert!(
            join_all(samples.map(|it| it.queue(store, frame..frame + 1))).await.iter().all(Result::is_ok)
        );
        let_upkeep_finish().await;
    }
    before_deleting().await;
    assert!(!files_with_the_secret(disk).is_empty());
    store.delete(secret.handle).await.unwrap();
}

async fn expect_erased_after(seconds: u32, disk: &Volume, store: &TestStore) {
    runtime::sleep(seconds * SECOND).await;
    assert_eq!(files_with_the_secret(disk), [""; 0]);
    assert!(neighbour().read(store, LEASED).await.unwrap() == neighbour().bytes(20));
}

#[test]
fn an_idle_disk_erases_a_removed_replica_within_seconds() {
    in_a_process(async |disk| {
        let store = open().await;
        write_and_delete(&disk, &store, async || ()).await;
        expect_erased_after(10, &disk, &store).await;
    });
}

#[test]
fn a_disk_with_no_time_to_drain_erases_a_removed_replica_after_the_delay() {
    in_a_process(async |disk| {
        let store = open_with(busy()).await;
        write_and_delete(&disk, &store, async || ()).await;
        expect_erased_after(25, &disk, &store).await;
    });
}

#[test]
fn a_restart_does_not_forget_what_is_to_be_erased() {
    across_a_power_cut(
        async |disk| write_and_delete(&disk, &open_with(busy()).await, async || ()).await,
        async |disk| expect_erased_after(25, &disk, &open_with(busy()).await).await,
    );
}

async fn fill(disk: &Volume, store: &TestStore) {
    disk.set_capacity(Some(disk.used_bytes()));
    Sample::small(9).copy(store, SEALED, 5).await.unwrap_err();
}

/// Another program takes whatever room is freed, for longer than the delay.
async fn stay_full(disk: &Volume, store: &TestStore) {
    let mut capacity_bytes = u64::MAX;
    for _ in 0..25_000 {
        capacity_bytes = capacity_bytes.min(disk.used_bytes());
        disk.set_capacity(Some(capacity_bytes));
        runtime::sleep(SECOND / 1000).await;
    }
    assert_eq!(store.report().health, DiskHealth::Full);
}

async fn expect_erased_while_full(disk: &Volume, store: &TestStore) {
    stay_full(disk, store).await;
    expect_erased_after(0, disk, store).await;
}

#[test]
fn a_disk_that_stays_full_erases_a_removed_replica_after_the_delay() {
    in_a_process(async |disk| {
        let store = open_with(busy()).await;
        let fill = async || {
            runtime::disk::replace("/disk/ballast".as_ref(), vec![1; 4 << 20].into()).await.unwrap();
            fill(&disk, &store).await;
        };
        write_and_delete(&disk, &store, fill).await;
        expect_erased_while_full(&disk, &store).await;
    });
}

/// Compacting merges a replica's extents in the file, but the store goes on counting each, and so overestimates another copy.
#[test]
fn a_full_disk_erases_a_segment_that_compacting_would_not_shorten() {
    in_a_process(async |disk| {
        let store = open_with(Config { segment_bytes: 4 << 20, ..busy() }).await;
        // The first segment's live bytes make the reserve large enough.
        let large = Sample::new(3, [200_000; 21]);
        for frame in 0..21 {
            large.append(&store, frame).await.unwrap();
        }
        let kept = Sample::new(1, [10; 300]);
        for frame in 0..300 {
            kept.append(&store, frame).await.unwrap();
        }
        let first = Sample::new(2, [10]);
        first.append(&store, 0).await.unwrap();
        let compact_once = async || {
            runtime::disk::replace("/disk/ballast".as_ref(), vec![1; 40 << 20].into()).await.unwrap();
            fill(&disk, &store).await;
            store.delete(first.handle).await.unwrap();
            stay_full(&disk, &store).await;
        };
        write_and_delete(&disk, &store, compact_once).await;
        expect_erased_while_full(&disk, &store).await;
        assert!(kept.read(&store, LEASED).await.unwrap() == kept.bytes(300));
    });
}

#[test]
fn a_full_disk_erases_a_removed_replica_from_a_separate_log() {
    with_a_machine(async |machine| {
        let ssd = machine.mount("/ssd");
        on(&machine, async move |disk| {
            let store = open_with(Config { log_dir: Some("/ssd".into()), ..busy() }).await;
            write_and_delete(&ssd, &store, async || fill(&disk, &store).await).await;
            stay_full(&disk, &store).await;
            expect_erased_after(0, &ssd, &store).await;
        })
        .await;
    });
}

/// A process that stops while it compacts the log leaves an old segment as the reserve.
#[test]
fn a_restart_erases_the_records_that_are_left_in_the_reserve() {
    across_a_power_cut(
        async |_| {
            let _store = open().await;
            runtime::disk::replace("/disk/reserve".as_ref(), SECRET.repeat(100).into()).await.unwrap();
        },
        async |disk| {
            let _store = open().await;
            runtime::sleep(60 * SECOND).await;
            assert_eq!(files_with_the_secret(&disk), [""; 0]);
        },
    );
}

#[test]
#[should_panic(expected = "a long segment keeps its purged records")] // Known bug H190
fn a_disk_that_stays_full_erases_a_long_segment_after_a_short_one() {
    in_a_process(async |disk| {
        let store = open_with(Config { segment_bytes: 4 << 20, ..busy() }).await;
        let secret = Sample::of(Sample::in_file(9, 0, []).handle, vec![SECRET.repeat(3)]);
        let (large, in_short_segment) = (Sample::new(3, [200_000; 22]), Sample::new(2, [10]));
        for sample in [&secret, &large, &in_short_segment] {
            for frame in 0..sample.frames.len() {
                sample.append(&store, frame).await.unwrap();
            }
        }
        runtime::disk::replace("/disk/ballast".as_ref(), vec![1; 40 << 20].into()).await.unwrap();
        fill(&disk, &store).await;
        for sample in [in_short_segment, secret] {
            store.delete(sample.handle).await.unwrap();
            stay_full(&disk, &store).await;
        }
        assert!(files_with_the_secret(&disk).is_empty(), "a long segment keeps its purged records");
    });
}
