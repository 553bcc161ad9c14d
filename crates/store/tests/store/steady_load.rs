//! What a load that never lets up costs each kind of disk, in simulated time.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use protocol::level::Level;
use protocol::{LeaderEpoch, LogIndex, LogPosition};
use sim_runtime::{DiskLatency, Hang, Volume};
use tallyfs_store::Config;

use crate::erasing::{SECRET, files_with_the_secret};
use crate::sample::{LEASED, Sample, TestStore};
use crate::simulated::*;

const SECOND: Duration = Duration::from_secs(1);
const FILES: u32 = 8;
const RECORDS: usize = 20;

/// Every size is a sixty-fourth of the usual, or so.
fn config() -> Config {
    Config { segment_bytes: 1 << 20, cache_bytes: 1 << 20, transfer_bytes: 64 << 10, ..Config::default() }
}

fn chunk(file: u32, index: u32) -> Sample {
    Sample::in_file(file.into(), index, [50_000; RECORDS])
}

/// Appends `rounds / n` chunks to file `n`, each file at its own pace, and shows `full` each chunk. Returns the bytes appended.
async fn append_unevenly(store: &TestStore, rounds: u32, full: impl AsyncFn(u32, u32)) -> u64 {
    let appended_bytes = Cell::new(0);
    let append_to = async |file| {
        for index in 0..rounds / file {
            let sample = chunk(file, index);
            for frame in 0..RECORDS {
                let (appended, ()) =
                    futures::join!(sample.append(store, frame), runtime::sleep(file * SECOND / 20));
                appended.unwrap();
            }
            store.close(sample.handle);
            appended_bytes.update(|bytes| bytes + u64::from(sample.whole().length));
            full(file, index).await;
        }
    };
    join_all((1..=FILES).map(append_to)).await;
    appended_bytes.get()
}

fn chunks(rounds: u32) -> impl Iterator<Item = Sample> {
    (1..=FILES).flat_map(move |file| (0..rounds / file).map(move |index| chunk(file, index)))
}

async fn check_reads(store: &TestStore, samples: impl Iterator<Item = Sample>) {
    for sample in samples {
        assert!(sample.read(store, LEASED).await.unwrap() == sample.bytes(RECORDS));
    }
    assert_eq!(store.damaged(), []);
}

/// Runs each life in a process of its own, with a power cut between them.
fn two_lives(
    config: fn() -> Config,
    first: impl AsyncFnOnce(&Volume, TestStore) + 'static,
    second: impl AsyncFnOnce(&Volume, TestStore, u64) + 'static,
) {
    sim_runtime::run(0, async move |world| {
        let machine = world.machine("a");
        on(&machine, async move |disk| {
            let store = open_with(config()).await;
            store.raise_level(Level::NEWEST).await.unwrap();
            first(&disk, store).await;
        })
        .await;
        machine.cut_power();
        on(&machine, async move |disk| {
            let before = disk.reads();
            let store = open_with(config()).await;
            second(&disk, store, disk.reads() - before).await;
        })
        .await;
    });
}

#[test]
fn a_spinning_disk_drains_a_steady_load_without_reading_its_log() {
    let append = async |disk: &Volume, store: TestStore| {
        disk.set_seek_time(Duration::from_millis(8));
        let appended_bytes = append_unevenly(&store, 24, async |_, _| ()).await;
        assert!(store.stats().drained_bytes_total > appended_bytes * 9 / 10, "{:?}", store.stats());
        runtime::sleep(10 * SECOND).await;
        assert_eq!(store.stats().log_live_bytes, 0);
        // Recycling a segment reads its checksums, which are about a hundredth of it.
        assert!(disk.bytes_read() < appended_bytes / 50, "{} bytes were read", disk.bytes_read());
    };
    two_lives(config, append, async |_, store, _| check_reads(&store, chunks(24)).await);
}

#[test]
fn flash_is_written_once_though_retention_deletes_at_uneven_ages() {
    let append = async |_: &Volume, store: TestStore| {
        let expire = async |file, index: u32| {
            if let Some(index) = index.checked_sub(1) {
                store.delete(chunk(file, index).handle).await.unwrap();
            }
        };
        let appended_bytes = append_unevenly(&store, 80, expire).await;
        let stats = store.stats();
        assert!(
            stats.drained_bytes_total < appended_bytes / 10 && stats.log_bytes < appended_bytes / 3,
            "{stats:?}"
        );
    };
    let last_chunks = (1..=FILES).map(|file| chunk(file, 80 / file - 1));
    two_lives(config, append, async |_, store, _| check_reads(&store, last_chunks).await);
}

#[test]
fn flash_that_has_room_cleans_no_segment_however_little_of_it_is_live() {
    let append = async |_: &Volume, store: TestStore| {
        let mut drained_bytes = Vec::new();
        for index in 0..100 {
            let quiet = Sample::in_file(2, index, [30_000]);
            futures::join!(quiet.write(&store, 1), async { chunk(1, index).append_each(&store).await });
            runtime::sleep(SECOND).await;
            store.delete(chunk(1, index).handle).await.unwrap();
            drained_bytes.push(store.stats().drained_bytes_total);
        }
        // By then the disk is known to be flash, and what was in memory before that has been dealt with.
        assert_eq!(drained_bytes[99], drained_bytes[10]);
    };
    two_lives(config, append, async |_, _, _| ());
}

#[test]
fn a_filling_disk_keeps_little_more_than_its_live_bytes() {
    const CAPACITY_BYTES: u64 = 64 << 20;
    let append = async |disk: &Volume, store: TestStore| {
        disk.set_capacity(Some(CAPACITY_BYTES));
        let delete_busiest = async |file, index| {
            if file <= 2 {
                store.delete(chunk(file, index).handle).await.unwrap();
            }
        };
        append_unevenly(&store, 40, delete_busiest).await;
        let live_bytes: u64 = store.replicas().iter().map(|it| u64::from(it.length)).sum();
        assert!(live_bytes > CAPACITY_BYTES * 2 / 3);
        assert!(disk.used_bytes() < live_bytes * 13 / 10, "{} bytes for {live_bytes}", disk.used_bytes());
    };
    let kept = chunks(40).filter(|it| it.handle.lease.file.0 > 2);
    two_lives(config, append, async |_, store, _| check_reads(&store, kept).await);
}

fn config_with_few_extents() -> Config {
    Config { log_extents: 400, erase_delay: 100 * SECOND, ..config() }
}

async fn fill_the_shelf(_: &Volume, store: TestStore) {
    let appended_bytes =
        append_unevenly(&store, 24, async |_, _| assert!(store.stats().log_extents < 400)).await;
    runtime::sleep(10 * SECOND).await;
    assert!(store.stats().drained_bytes_total < appended_bytes / 20, "{:?}", store.stats());
    // Its segment's name is synced, and so are the shelf's.
    Sample::in_file(99, 0, [1]).append_each(&store).await;
    runtime::sleep(SECOND).await;
}

#[test]
fn extents_that_stay_leave_memory_and_a_start_reads_few_indexes() {
    two_lives(config_with_few_extents, fill_the_shelf, async |disk, store, start_reads| {
        assert!(segments(disk).len() > 60 && start_reads < 20, "a start made {start_reads} reads");
        check_reads(&store, chunks(24)).await;
        runtime::sleep(5 * SECOND).await;
        assert!(
            store.stats().log_extents < 100 && store.stats().log_live_bytes > 50_000_000,
            "{:?}",
            store.stats()
        );
        store.delete_all(chunks(24).map(|it| it.handle)).await.unwrap();
        until_the_log_is_empty(disk).await;
    });
}

#[test]
fn a_removed_replica_is_erased_from_shelved_segments_in_time() {
    two_lives(config_with_few_extents, fill_the_shelf, async |disk, store, _| {
        let removed = chunk(2, 3);
        store.delete(removed.handle).await.unwrap();
        runtime::sleep(110 * SECOND).await;
        assert!(durable_extents(disk).iter().all(|(handle, ..)| *handle != removed.handle));
        assert!(store.stats().drained_bytes_total < 15_000_000, "other segments stay: {:?}", store.stats());
        check_reads(&store, chunks(24).filter(|it| it.handle != removed.handle)).await;
    });
}

#[test]
fn rot_in_the_shelfs_files_loses_nothing() {
    let fill_and_rot = async |disk: &Volume, store| {
        fill_the_shelf(disk, store).await;
        let mut files = files_in(disk, tallyfs_store::LOG);
        files.retain(|(path, _)| path.extension().is_some_and(|it| it == "extents" || it == "tenants"));
        assert!(files.len() > 100);
        for (path, bytes) in files {
            overwrite(&path, bytes / 2, vec![0xee; 4]).await;
        }
    };
    two_lives(config_with_few_extents, fill_and_rot, async |_, store, _| {
        runtime::sleep(5 * SECOND).await;
        check_reads(&store, chunks(24).step_by(2)).await;
        runtime::sleep(200 * SECOND).await;
        check_reads(&store, chunks(24)).await;
    });
}

#[test]
fn a_shelved_segment_whose_index_and_tables_are_gone_is_still_freed() {
    let fill_and_erase = async |disk: &Volume, store| {
        fill_the_shelf(disk, store).await;
        let (id, dir) = (segments(disk)[5], std::path::Path::new(DIR));
        overwrite(&id.path(dir), 0, vec![0; 1 << 20]).await;
        overwrite(&id.index_path(dir), 0, vec![0; 40]).await;
    };
    two_lives(config_with_few_extents, fill_and_erase, async |disk, store, _| {
        store.delete_all(chunks(24).map(|it| it.handle)).await.unwrap();
        until_the_log_is_empty(disk).await;
    });
}

#[test]
fn flash_that_was_overloaded_at_first_is_soon_recognised() {
    let append = async |disk: &Volume, store: TestStore| {
        disk.set_latency(DiskLatency { call: SECOND / 25..=SECOND / 25, ..DiskLatency::default() });
        append_unevenly(&store, 24, async |file, index| {
            store.delete(chunk(file, index).handle).await.unwrap()
        })
        .await;
        disk.set_latency(DiskLatency::default());
        let mut drained_bytes = Vec::new();
        for index in 0..20 {
            chunk(99, index).append_each(&store).await;
            runtime::sleep(SECOND / 2).await;
            drained_bytes.push(store.stats().drained_bytes_total);
        }
        assert!(drained_bytes[19] - drained_bytes[6] < 1_000_000, "{drained_bytes:?}");
    };
    two_lives(config, append, async |_, _, _| ());
}

#[test]
fn a_shelf_is_drained_once_its_disk_proves_to_seek() {
    let shelving_everything = || Config { log_extents: 100, ..config() };
    let fill = async |_: &Volume, store: TestStore| {
        append_unevenly(&store, 24, async |_, _| ()).await;
        runtime::sleep(10 * SECOND).await;
        Sample::in_file(99, 0, [1]).append_each(&store).await;
        runtime::sleep(SECOND).await;
    };
    two_lives(shelving_everything, fill, async |disk, store, _| {
        disk.set_seek_time(Duration::from_millis(8));
        assert!(store.stats().log_live_bytes > 20_000_000, "{:?}", store.stats());
        runtime::sleep(120 * SECOND).await;
        assert_eq!(store.stats().log_live_bytes, 0);
        check_reads(&store, chunks(24)).await;
    });
}

#[test]
fn log_positions_that_wait_together_share_their_syncs() {
    in_a_process(async |disk| {
        let store = open().await;
        let_upkeep_finish().await;
        let position =
            |index| LogPosition { index: LogIndex(index), epoch: LeaderEpoch(1), servers: 0.into() };
        let before = disk.syncs();
        let saved = join_all((1..=50).map(|index| store.save_log_position(position(index)))).await;
        assert!(saved.iter().all(Result::is_ok));
        assert_eq!(store.log_position(), Some(position(50)));
        assert!(disk.syncs() - before <= 4, "it took {} syncs", disk.syncs() - before);
    });
}

#[test]
fn flash_erases_an_append_that_was_cancelled_while_it_was_being_written() {
    let append = async |disk: &Volume, store: TestStore| {
        let secret = Sample::of(chunk(99, 0).handle, [vec![1; 10], SECRET.to_vec()]);
        secret.append(&store, 0).await.unwrap();
        append_unevenly(&store, 24, async |_, _| ()).await;
        chunk(98, 0).append_each(&store).await;
        disk.hang(Hang::Syncs);
        let stalled = secret.append(&store, 1);
        let_upkeep_finish().await;
        store.cancel_waiting(secret.handle.lease);
        stalled.await.unwrap_err();
        disk.end_hang();
        chunk(97, 0).append_each(&store).await;
        assert!(!files_with_the_secret(disk).is_empty());
        store.delete(secret.handle).await.unwrap();
        runtime::sleep(15 * SECOND).await;
        assert_eq!(files_with_the_secret(disk), [""; 0]);
    };
    two_lives(config, append, async |_, _, _| ());
}

/// A removal takes a replica's recorded length away before its file.
#[test]
fn a_stop_during_a_removal_leaves_the_shelf_as_it_is() {
    let fill_and_begin_a_removal = async |disk: &Volume, store| {
        fill_the_shelf(disk, store).await;
        let prefix = format!("{}.", chunk(2, 3).handle);
        let is_its =
            |path: &std::path::Path| path.file_name().unwrap().to_str().unwrap().starts_with(&prefix);
        assert!(files_in(disk, tallyfs_store::LOG).iter().any(|(path, _)| is_its(path)), "it has a list");
        let (record, _) = files_in(disk, "lengths").into_iter().find(|(path, _)| is_its(path)).unwrap();
        runtime::disk::remove(&record).await.unwrap();
        runtime::disk::sync_dir(record.parent().unwrap()).await.unwrap();
    };
    two_lives(config_with_few_extents, fill_and_begin_a_removal, async |_, store, start_reads| {
        assert!(start_reads < 20, "a start made {start_reads} reads");
        check_reads(&store, chunks(24)).await;
        runtime::sleep(200 * SECOND).await;
        assert!(store.stats().drained_bytes_total < 15_000_000, "{:?}", store.stats());
    });
}
