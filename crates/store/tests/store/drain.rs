//! When the log is drained, and what that leaves.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use protocol::messages::heartbeat::DiskHealth;
use sim_runtime::Volume;
use tallyfs_store::{CHUNKS, Config, Store};

use crate::log::all_is_there;
use crate::sample::{LEASED, Sample, TestStore, until};
use crate::simulated::*;

/// Whether a power cut would leave all of the replica in its own file, under either name.
fn file_is_durable(disk: &Volume, sample: &Sample) -> bool {
    let is_all_there = |path| disk.with_durable(path, |bytes| bytes == sample.frames.concat()) == Some(true);
    is_all_there(partial_path(sample)) || is_all_there(whole_path(sample, LEASED))
}

#[test]
fn once_appends_stop_the_files_are_whole_and_the_log_is_empty() {
    let append_and_wait = async |disk: Volume| {
        let store = open_with(Config { segment_bytes: 1 << 20, ..Config::default() }).await;
        let (open, busy) = (Sample::small(0), Sample::new(1, [200_000; 30]));
        join_all([&open, &busy].map(|sample| sample.append_each(&store))).await;
        store.close(busy.handle);
        runtime::sleep(3 * Config::default().idle_timeout).await;
        assert!(file_is_durable(&disk, &open) && file_is_durable(&disk, &busy));
        assert_eq!(log_bytes(&disk), 0);

        store.close(open.handle);
        runtime::sleep(2 * Config::default().idle_timeout).await;
        let files = Vec::from_iter(files_in(&disk, CHUNKS).into_iter().map(|(path, _)| path));
        assert_eq!(files, [&open, &busy].map(|sample| whole_path(sample, LEASED)));
        assert!(disk.used_bytes() < u64::from(busy.whole().length) + 300_000);
    };
    across_a_power_cut(append_and_wait, all_is_there);
}

#[test]
fn a_drain_leaves_nothing_that_needs_the_log() {
    let append = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.append_each(&store).await;
        store.drain().await.unwrap();
        assert!(file_is_durable(&disk, &sample));
    };
    across_a_power_cut(append, all_is_there);
}

#[test]
fn what_is_removed_soon_is_written_once_and_its_space_stays_free() {
    let remove = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::new(0, [200_000; 3]));
        sample.append_each(&store).await;
        assert_eq!(disk.read(partial_path(&sample)).unwrap(), []);
        store.delete(sample.handle).await.unwrap();
        until_the_log_is_empty(&disk).await;
        assert!(disk.bytes_read() < 1000);
        let_upkeep_finish().await;
    };
    across_a_power_cut(remove, async |disk| assert_eq!(log_bytes(&disk), 0));
}

#[test]
fn what_a_failed_sync_dropped_is_drained_again() {
    let fail_once = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.append_each(&store).await;
        // The drain's sync is the first after its write.
        let mut draining = pin!(store.drain());
        while disk.read(partial_path(&sample)).unwrap().is_empty() {
            assert!(runtime::timeout(Duration::from_micros(100), &mut draining).await.is_err());
        }
        disk.fail_syncs(u64::MAX);
        assert!(draining.await.is_err());
        disk.fail_syncs(0);
        assert_eq!(durable_extents(&disk).len(), 5);
        assert_eq!(store.examine(sample.handle, u32::MAX).await, Ok(sample.whole()));
        until_the_log_is_empty(&disk).await;
        assert!(file_is_durable(&disk, &sample));
        assert_eq!((store.report().health, store.damaged()), (DiskHealth::Healthy, vec![]));
    };
    across_a_power_cut(fail_once, all_is_there);
}

#[test]
fn a_disk_whose_drains_keep_failing_has_failed_and_keeps_its_log() {
    let keep_failing = async |disk: Volume| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.append_each(&store).await;
        disk.fail_syncs(u64::MAX);
        assert!(store.drain().await.is_err());
        until_health_is(&store, DiskHealth::Failed).await;
        runtime::sleep(Duration::from_secs(60)).await;
        assert_eq!(durable_extents(&disk).len(), 5);
        assert!(sample.append(&store, 4).await.is_err());
        disk.fail_syncs(0);
    };
    across_a_power_cut(keep_failing, all_is_there);
}

/// Appends to each sample as fast as the store allows, and calls `check` each millisecond.
async fn flood(store: &TestStore, samples: &[Sample], mut check: impl FnMut()) {
    let appending = join_all(samples.iter().map(async |sample| {
        sample.append_each(store).await;
        store.close(sample.handle);
    }));
    let checking = async {
        loop {
            check();
            runtime::sleep(Duration::from_millis(1)).await;
        }
    };
    select(appending, pin!(checking)).await;
}

#[test]
fn a_copy_and_a_scan_finish_beside_a_flood() {
    in_a_process(async |_| {
        let store = open_with(Config { transfer_bytes: 1024, cache_bytes: 0, ..Config::default() }).await;
        let (copy, samples) =
            (Sample::small(99), Vec::from_iter((0..30).map(|it| Sample::new(it, [2000; 200]))));
        let copying = async {
            let_upkeep_finish().await;
            copy.copy(&store, LEASED, 5).await.unwrap();
            assert!(copy.read(&store, LEASED).await.unwrap() == copy.bytes(5));
        };
        let (flooding, copying) = (pin!(flood(&store, &samples, || ())), pin!(copying));
        assert!(
            matches!(select(flooding, copying).await, Either::Right(_)),
            "they waited for the flood to end"
        );
    });
}

async fn check_all_are_there(store: &Store, samples: &[Sample]) {
    for sample in samples {
        assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
    }
}

const SEGMENT_BYTES: usize = 100_000;
/// Besides those that count towards its limits, the log has a head, a spare and some that wait to be used again.
const OTHER_SEGMENTS: usize = 8;

#[test]
fn a_flood_keeps_the_log_within_its_size_and_its_segments_are_used_again() {
    const LOG_BYTES: usize = 1_000_000;
    fn samples() -> Vec<Sample> {
        (0..30).map(|index| Sample::new(index, [2000; 200])).collect()
    }
    across_a_power_cut(
        async |disk| {
            let limits = Config {
                segment_bytes: SEGMENT_BYTES as u64,
                log_bytes: LOG_BYTES as u64,
                ..never_draining()
            };
            let check = || {
                let bytes = log_bytes(&disk);
                assert!(bytes <= LOG_BYTES + OTHER_SEGMENTS * 2 * SEGMENT_BYTES, "the log has {bytes} bytes");
            };
            flood(&open_with(limits).await, &samples(), check).await;
        },
        async |_| check_all_are_there(&*open().await, &samples()).await,
    );
}

#[test]
fn a_flood_of_small_records_keeps_the_log_within_its_number_of_extents() {
    const LOG_EXTENTS: usize = 1000;
    in_a_process(async |_| {
        let limits =
            Config { segment_bytes: SEGMENT_BYTES as u64, log_extents: LOG_EXTENTS, ..never_draining() };
        let (store, samples) =
            (open_with(limits).await, Vec::from_iter((0..30).map(|it| Sample::new(it, [2; 1000]))));
        let check = || {
            let extents = store.stats().log_extents as usize;
            // A segment that is closed or being written has up to 25 groups of 30 extents.
            assert!(extents <= LOG_EXTENTS + 3 * 25 * 30, "the log has {extents} extents");
        };
        flood(&store, &samples, check).await;
        check_all_are_there(&store, &samples).await;
    });
}

#[test]
fn a_forced_drain_gets_more_of_the_disk_than_readers_do() {
    in_a_process(async |disk| {
        let limits =
            Config { segment_bytes: 100_000, log_bytes: 100_000, transfer_bytes: 1024, ..never_draining() };
        let (store, cold) = (open_with(limits).await, Sample::new(99, [2000; 10]));
        cold.copy(&store, LEASED, 10).await.unwrap();
        disk.set_read_rate(Some(100_000));
        let scanning = join_all((0..8).map(async |_| {
            loop {
                cold.read(&store, LEASED).await.unwrap();
            }
        }));
        let samples = Vec::from_iter((0..4).map(|index| Sample::new(index, [2000; 100])));
        select(std::pin::pin!(flood(&store, &samples, || ())), scanning).await;
        let stats = store.stats();
        assert!(stats.drained_bytes_total > stats.read_bytes_total / 2, "{stats:?}");
    });
}

#[test]
fn steady_appends_are_drained_once_they_are_old() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::new(0, [10_000; 200]));
        let mut lengths = std::collections::BTreeSet::new();
        for frame in 0..200 {
            sample.append(&store, frame).await.unwrap();
            let drained_frames = disk.read(partial_path(&sample)).unwrap().len() / 10_048;
            assert!(drained_frames >= frame.saturating_sub(65) && (drained_frames == 0 || frame > 55));
            lengths.insert(drained_frames);
            assert!(
                lengths.len() <= 1 + frame / 55,
                "it was drained more often than once a minute: {lengths:?}"
            );
            runtime::sleep(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn a_freeze_during_a_drain_that_fails_does_not_put_off_the_next_try() {
    with_a_machine(async |machine| {
        let (disk, sample) = (machine.disk(), || Sample::new(0, [500_000]));
        let _running = machine.spawn({
            let disk = disk.clone();
            async move {
                let store = open_with(Config { cache_bytes: 0, run_bytes: 0, ..Config::default() }).await;
                sample().write(&store, 1).await;
                assert!(disk.make_bad_sector(only_segment(&disk), 490_000));
                std::future::pending::<()>().await
            }
        });
        for round in 0..20 {
            let errors = disk.bad_sector_errors();
            until(&format!("the drain tries again after {round} freezes"), || {
                disk.bad_sector_errors() > errors
            })
            .await;
            machine.pause();
            runtime::sleep(Duration::from_secs(200)).await;
            machine.resume();
        }
        disk.clear_bad_sectors();
        let whole = whole_path(&sample(), LEASED);
        until("the replica is drained", || disk.files().iter().any(|(path, _)| *path == whole)).await;
    });
}

/// A segment rests for at least ten checks after a drain that failed.
#[test]
fn a_segment_rests_no_longer_once_its_unreadable_replica_has_been_verified() {
    with_a_machine(async |machine| {
        let disk = machine.disk();
        let story = async move {
            let config = Config { cache_bytes: 0, run_bytes: 0, ..Config::default() };
            let (short_of_a_rest, sample) = (5 * config.check_interval, Sample::new(0, [500_000]));
            let store = open_with(config).await;
            sample.write(&store, 1).await;
            assert!(disk.make_bad_sector(only_segment(&disk), 490_000));
            until("a drain has failed", || store.damaged() == [sample.handle]).await;
            runtime::sleep(short_of_a_rest / 5).await;
            disk.clear_bad_sectors();
            assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
            runtime::sleep(short_of_a_rest).await;
            assert!(file_is_durable(&disk, &sample));
        };
        machine.run(story).await;
    });
}
