//! One fault at a time, on a simulated disk.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::heartbeat::DiskHealth;
use protocol::{LeaderEpoch, LogIndex, LogPosition};
use sim_runtime::Volume;
use tallyfs_store::{Config, Store, StoreError, journal_entries, replica_path, segment_paths};

use crate::sample::{LEASED, SEALED, Sample, until};

pub const DIR: &str = "/disk";

pub async fn open() -> Store {
    Store::open(Path::new(DIR), Config::default()).await.unwrap()
}

fn path_of(sample: &Sample) -> PathBuf {
    replica_path(Path::new(DIR), sample.handle, LEASED)
}

/// Runs `test` in one process, under several seeds.
fn in_a_process(test: impl AsyncFn(Volume) + Copy + 'static) {
    for seed in 0..20 {
        sim_runtime::run(seed, async move |world| {
            let (machine, disk) = (world.machine("a"), world.machine("a").disk());
            machine.run(async move { test(disk).await }).await;
        });
    }
}

async fn until_health_is(store: &Store, health: DiskHealth) {
    until(&format!("the disk is {health:?}"), || store.report().health == health).await;
}

#[test]
fn appends_that_queue_together_share_a_sync_and_new_replicas_share_the_directorys() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::new(0, [100; 500]));
        let before = disk.syncs();
        join_all((0..500).map(|frame| sample.append(&store, frame))).await;
        assert_eq!(disk.syncs() - before, 2);

        let before = disk.syncs();
        join_all((1..=50).map(|index| Sample::small(index).append(&store, 0))).await;
        assert!(disk.syncs() - before < 75);
    });
}

#[test]
fn bytes_are_not_readable_before_they_are_durable() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        for frame in 0..5 {
            drop(sample.append(&store, frame));
            while let read = sample.read(&store, LEASED).await.unwrap()
                && read != sample.bytes(frame + 1)
            {
                runtime::sleep(Duration::from_micros(10)).await;
            }
            assert!(durable_bytes(&disk, &sample) == sample.bytes(frame + 1), "{frame} isn't durable");
        }
    });
}

/// What a replica's file would hold after a power cut, and a replay of the journal.
fn durable_bytes(disk: &Volume, sample: &Sample) -> Vec<u8> {
    let mut file = disk.with_durable(path_of(sample), <[u8]>::to_vec).unwrap();
    for path in segment_paths(Path::new(DIR)) {
        let segment = disk.with_durable(path, <[u8]>::to_vec).unwrap_or_default();
        for entry in journal_entries(&segment).filter(|entry| entry.handle == sample.handle) {
            let (start, end) = (entry.position as usize, entry.position as usize + entry.bytes.len());
            file.resize(file.len().max(end), 0);
            file[start..end].copy_from_slice(entry.bytes);
        }
    }
    file
}

#[test]
fn after_a_failed_sync_a_replica_takes_no_more_and_counts_only_what_was_synced() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.append(&store, 0).await.unwrap();
        disk.fail_syncs(1);
        let failing = sample.append(&store, 1);
        runtime::sleep(Duration::from_micros(150)).await;
        let queued_behind = sample.append(&store, 2);
        assert!(failing.await.is_err() && queued_behind.await.is_err());
        assert_eq!(store.report().health, DiskHealth::Failed);

        until_health_is(&store, DiskHealth::Healthy).await;
        assert!(sample.append(&store, 1).await.is_err() && sample.append(&store, 3).await.is_err());
        assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(1));
        assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[2]).await, Ok(false));
        assert_eq!(store.examine(sample.handle, u32::MAX).await, Ok(sample.prefixes[1]));
        assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[1]).await, Ok(true));
        Sample::small(1).write(&store, 5).await;
    });
}

#[test]
fn a_full_disk_serves_reads_seals_and_deletes_and_recovers_once_there_is_room() {
    in_a_process(async |disk| {
        disk.set_capacity(Some(100_000));
        let (store, big, next) = (open().await, Sample::new(0, [90_000]), Sample::new(1, [1000; 20]));
        big.write(&store, 1).await;
        let mut frame = 0;
        while next.append(&store, frame).await.is_ok() {
            frame += 1;
        }
        assert_eq!(store.report().health, DiskHealth::Full);
        assert_eq!(Sample::small(2).append(&store, 0).await, Err(StoreError::Full));
        assert_eq!(Sample::small(3).copy(&store, SEALED, 1).await, Err(StoreError::Full));
        assert_eq!(big.read(&store, LEASED).await.unwrap(), big.bytes(1));
        store.save_log_position(LogPosition { index: LogIndex(5), epoch: LeaderEpoch(1) }).await.unwrap();
        assert_eq!(store.adopt(next.handle, SEALED, next.prefixes[frame]).await, Ok(true));
        runtime::sleep(Duration::from_secs(10)).await;
        assert_eq!(store.report().health, DiskHealth::Full);

        drop(store);
        disk.set_capacity(Some(disk.used_bytes()));
        let store = open().await;
        assert_eq!(store.report().health, DiskHealth::Full);
        store.delete(big.handle).await.unwrap();
        until_health_is(&store, DiskHealth::Healthy).await;
        Sample::small(4).write(&store, 5).await;
    });
}

#[test]
fn a_disk_that_keeps_failing_or_is_swapped_stays_failed() {
    in_a_process(async |disk| {
        let store = open().await;
        disk.fail_writes(u64::MAX);
        assert!(matches!(Sample::small(0).append(&store, 0).await, Err(StoreError::Failed(_))));
        runtime::sleep(Duration::from_secs(10)).await;
        assert_eq!(store.report().health, DiskHealth::Failed);

        disk.wipe();
        disk.fail_writes(0);
        let _other = open().await;
        runtime::sleep(Duration::from_secs(10)).await;
        assert_eq!(store.report().health, DiskHealth::Failed);
    });
}

#[test]
fn a_replica_stays_listed_as_damaged_only_if_its_reads_keep_failing() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.write(&store, 5).await;
        disk.fail_reads(1);
        assert!(matches!(sample.read(&store, LEASED).await, Err(StoreError::Failed(_))));
        until("it was tried again", || store.damaged().is_empty()).await;

        disk.fail_reads(u64::MAX);
        assert!(store.examine(sample.handle, u32::MAX).await.is_err(), "an error isn't a short replica");
        until_health_is(&store, DiskHealth::Failed).await;
        assert_eq!(store.damaged(), [sample.handle]);
    });
}

#[test]
fn a_scrub_finds_rot_beneath_the_page_cache_of_a_cold_replica() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.write(&store, 5).await;
        disk.rot(path_of(&sample), 3000);
        assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()), "a hot replica stays cached");
        runtime::sleep(Config::default().idle_file_timeout * 2).await;
        assert!(matches!(store.verify(sample.handle).await, Err(StoreError::Damaged { .. })));
    });
}

#[test]
fn any_one_rotten_byte_of_the_identity_is_repaired() {
    in_a_process(async |disk| {
        let id = open().await.disk();
        for position in (0..52).chain(4096..4096 + 52) {
            assert!(disk.rot("/disk/identity", position));
            disk.evict();
            assert_eq!(open().await.disk(), id);
        }
    });
}

#[test]
fn quarantine_is_bounded_in_size_and_in_age() {
    in_a_process(async |disk| {
        let config = Config {
            quarantine_bytes: 12_000,
            quarantine_max_age: Duration::from_secs(20),
            ..Config::default()
        };
        let store = Store::open(Path::new(DIR), config).await.unwrap();
        for sample in (0..4).map(Sample::small) {
            sample.write(&store, 5).await;
            store.quarantine(sample.handle).await.unwrap();
            runtime::sleep(Duration::from_secs(2)).await;
        }
        let kept = || disk.files().into_iter().filter(|(path, _)| path.starts_with("/disk/quarantine"));
        let names: Vec<_> =
            kept().map(|(path, _)| path.to_str().unwrap().rsplit('_').next().unwrap().to_owned()).collect();
        assert_eq!(names, ["7-2-2.v2", "7-2-3.v2"]);
        until("they are too old", || kept().next().is_none()).await;
    });
}

#[test]
fn the_report_shows_the_load_and_an_idle_disk_is_only_pinged() {
    in_a_process(async |disk| {
        let store = open().await;
        Sample::small(0).write(&store, 5).await;
        runtime::sleep(Duration::from_secs(1)).await;
        let busy = store.report();
        assert!(
            (4000..=5240).contains(&busy.append_bytes_per_second) && busy.append_latency > Duration::ZERO
        );

        let syncs = disk.syncs();
        // Any write would fail the disk.
        disk.fail_writes(u64::MAX);
        runtime::sleep(Duration::from_secs(1000)).await;
        let idle = store.report();
        assert_eq!((idle.append_bytes_per_second, idle.append_latency), (0, Duration::ZERO));
        assert_eq!(idle.health, DiskHealth::Healthy);
        assert!(disk.syncs() - syncs <= 1000 / 3 + 1);
    });
}

#[test]
fn a_copy_stops_yielding_to_appends_at_its_deadline() {
    sim_runtime::run(0, async |world| {
        let machine = world.machine("a");
        let disk = machine.disk();
        let work = async move {
            let (store, copy) = (open().await, Sample::small(1));
            Sample::small(0).write(&store, 1).await;
            let mut incoming = store.receive(copy.handle, SEALED, copy.whole()).await.unwrap();
            let (syncs, deadline) = (disk.syncs(), runtime::now() + Duration::from_millis(500));
            incoming.write_between_appends(copy.frames[0].clone(), deadline).await.unwrap();
            assert_eq!(disk.syncs(), syncs + 1);
            for frame in &copy.frames[1..] {
                incoming.write_between_appends(frame.clone(), runtime::now()).await.unwrap();
            }
            assert_eq!(disk.syncs(), syncs + 1);
            incoming.finish().await.unwrap();
        };
        machine.run(work).await;
    });
}
