//! Faults and procedures that meet each other, in orders that the whole cluster's simulator seldom draws.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use protocol::messages::heartbeat::DiskHealth;
use runtime::disk::BLOCK_BYTES;
use runtime::sleep;
use sim_runtime::DiskLatency;
use tallyfs_store::{CHUNKS, Config};

use crate::sample::{LEASED, SEALED, Sample, until};
use crate::simulated::{
    DIR, GROUP_BYTES, across_a_power_cut, files_in, hide_tables, in_a_process, never_draining, on, open,
    open_with, segments, until_health_is, whole_path, with_a_machine,
};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn a_replica_whose_name_could_not_be_synced_leaves_no_file() {
    in_a_process(async |disk| {
        let store = open().await;
        sleep(SECOND / 2).await;
        disk.fail_syncs(1);
        Sample::small(0).append(&store, 0).await.unwrap_err();
        until_health_is(&store, DiskHealth::Healthy).await;
        assert_eq!(files_in(&disk, CHUNKS), []);
    });
}

#[test]
fn a_forced_drain_does_not_wait_for_a_removal_that_waits_for_the_appends_that_it_holds_up() {
    in_a_process(async |_| {
        let config = Config { segment_bytes: 8192, log_extents: 1, transfer_bytes: 64, ..Config::default() };
        let (store, sample) = (open_with(config).await, Sample::new(0, [1000; 100]));
        let _appends: Vec<_> = (0..100).map(|frame| sample.append(&store, frame)).collect();
        runtime::timeout(60 * SECOND, store.delete(sample.handle)).await.unwrap().unwrap();
    });
}

#[test]
fn an_unreadable_table_is_silence_though_the_one_before_it_is_rotten() {
    across_a_power_cut(
        async |_| Sample::small(0).append_each(&open().await).await,
        async |disk| {
            let (sample, segment) = (Sample::small(0), segments(&disk)[0].path(Path::new(DIR)));
            // This is too much rot to be mended.
            for byte in 0..4 {
                assert!(
                    disk.rot(&segment, 3 * GROUP_BYTES + byte)
                        && disk.rot(&segment, 4 * GROUP_BYTES - 512 + byte)
                );
            }
            hide_tables(&disk, &segment, 4 * GROUP_BYTES);
            let store = open().await;
            store.examine_rest(sample.handle, sample.prefixes[3], u32::MAX).await.unwrap_err();

            disk.clear_bad_sectors();
            sleep(2 * SECOND).await;
            let rest = store.examine_rest(sample.handle, sample.prefixes[3], u32::MAX).await;
            assert_eq!(rest, Ok(sample.whole()));
        },
    );
}

/// A reader would take no bytes, or zeros, for damage, and its look-back would pass over a copy that isn't gone (S16).
#[test]
fn a_read_of_a_frame_whose_table_is_unreadable_fails_until_the_table_reads_again() {
    // The last frame is missing, and then one in the middle.
    for blocks in [&[4][..], &[2, 3]] {
        across_a_power_cut(
            async |_| Sample::small(0).append_each(&open().await).await,
            async move |disk| {
                let (sample, segment) = (Sample::small(0), segments(&disk)[0].path(Path::new(DIR)));
                let position = sample.prefixes[blocks[0]].length;
                blocks.iter().for_each(|block| hide_tables(&disk, &segment, block * GROUP_BYTES));
                let store = open().await;
                let read_from = async |position| store.read(sample.handle, LEASED, position, 1).await;
                assert_eq!(read_from(0).await.unwrap().len(), 1);
                read_from(position).await.unwrap_err();

                disk.clear_bad_sectors();
                sleep(2 * SECOND).await;
                assert_eq!(read_from(position).await.unwrap().len(), 1);
                assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
            },
        );
    }
}

#[test]
fn a_table_that_reads_again_does_not_lengthen_a_replica_that_is_taking_a_seal() {
    across_a_power_cut(
        async |_| {
            let store = open().await;
            Sample::small(1).write(&store, 5).await;
            Sample::small(0).append_each(&store).await;
        },
        async |disk| {
            let (sample, other) = (Sample::small(0), Sample::small(1));
            assert!(disk.make_bad_sector(segments(&disk)[0].path(Path::new(DIR)), 6 * GROUP_BYTES));
            let store = open().await;
            sleep(SECOND / 2).await;
            disk.set_latency(DiskLatency { sync: 2 * SECOND..=2 * SECOND, ..DiskLatency::default() });
            let rereading = async {
                sleep(SECOND * 7 / 2).await;
                disk.clear_bad_sectors();
                disk.set_latency(DiskLatency::default());
                store.examine_rest(other.handle, other.whole(), u32::MAX).await.unwrap();
            };
            let (adopted, ()) =
                futures::join!(store.adopt(sample.handle, SEALED, sample.prefixes[4]), rereading);
            assert_eq!(adopted, Ok(true));
            assert_eq!(store.replica(sample.handle).unwrap().length, sample.prefixes[4].length);
        },
    );
}

/// An index lists only confirmed appends. A start that can't read it finds the others too, and a seal may keep them.
#[test]
fn an_index_that_reads_again_does_not_hide_frames_that_were_sealed_without_it() {
    let config = || Config {
        segment_bytes: 2 * GROUP_BYTES as u64,
        drain_delay: HOUR,
        idle_timeout: HOUR,
        ..Config::default()
    };
    with_a_machine(async move |machine| {
        on(&machine, async move |_| {
            let (store, sample) = (open_with(config()).await, Sample::small(0));
            sample.append(&store, 0).await.unwrap();
            let unconfirmed = sample.append(&store, 1);
            store.cancel_waiting(sample.handle.lease);
            unconfirmed.await.unwrap_err();
            Sample::small(1).append_each(&store).await;
            sleep(SECOND).await;
        })
        .await;
        machine.crash();
        on(&machine, async move |disk| {
            assert!(disk.make_bad_sector(segments(&disk)[0].index_path(Path::new(DIR)), 0));
            let (store, sample) = (open_with(config()).await, Sample::small(0));
            disk.fail_syncs(2);
            sleep(10 * SECOND).await;
            assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[2]).await, Ok(true));
        })
        .await;
        machine.cut_power();
        on(&machine, async move |_| {
            let (store, sample) = (open_with(config()).await, Sample::small(0));
            assert_eq!(store.verify(sample.handle).await, Ok(sample.prefixes[2]));
        })
        .await;
    });
}

#[test]
fn an_idle_log_uses_no_segment_again() {
    in_a_process(async |disk| {
        let config = Config { segment_bytes: 8192, drain_delay: Duration::ZERO, ..Config::default() };
        let (store, idle_timeout) = (open_with(config.clone()).await, config.idle_timeout);
        Sample::new(0, [1000; 100]).append_each(&store).await;
        sleep(idle_timeout).await;
        let before = segments(&disk);
        for _ in 0..100 {
            sleep(SECOND / 10).await;
            assert!(segments(&disk).iter().all(|segment| before.contains(segment)));
        }
        assert_eq!(segments(&disk), []);
    });
}

/// A write to a part of a bad sector fails every time. The replica verifies from the log, so no repair would replace it.
#[test]
fn a_replica_is_drained_into_a_new_file_if_its_own_takes_no_write() {
    in_a_process(async |disk| {
        let store = open_with(Config { segment_bytes: BLOCK_BYTES as u64, ..Config::default() }).await;
        let sample = Sample::small(0);
        sample.append_each(&store).await;
        assert_eq!(store.adopt(sample.handle, SEALED, sample.whole()).await, Ok(true));
        let (path, _) = files_in(&disk, CHUNKS).remove(0);
        assert!(disk.make_bad_sector(path, sample.prefixes[1].length as usize));

        until("the log is empty", || segments(&disk).is_empty()).await;
        assert_eq!(files_in(&disk, CHUNKS), [(whole_path(&sample, SEALED), sample.bytes(5).len())]);
        assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
    });
}

#[test]
fn a_forced_drain_does_not_hold_up_appends_for_a_replica_that_is_being_quarantined() {
    in_a_process(async |disk| {
        let config =
            Config { segment_bytes: 8192, log_bytes: 200_000, transfer_bytes: 1024, ..never_draining() };
        let (store, doomed) = (open_with(config).await, Sample::new(0, [[100_000; 20], [1000; 20]].concat()));
        doomed.queue(&store, 0..20).await.unwrap();
        store.drain().await.unwrap();
        for frame in 20..40 {
            doomed.append(&store, frame).await.unwrap();
        }
        // The copy reads 2 MB, which takes far longer than to drain the other replica.
        disk.set_read_rate(Some(10_000));
        let other = Sample::new(1, [3900; 70]);
        let (quarantining, appending) = (store.quarantine(doomed.handle), other.append_each(&store));
        let (quarantining, appending) = (pin!(quarantining), pin!(appending));
        assert!(matches!(select(quarantining, appending).await, Either::Right(_)));
    });
}

/// A holder that said that it lacks its chunk would stop being a holder (S10).
#[test]
fn a_replica_whose_end_may_be_in_an_unreadable_table_neither_adopts_nor_refuses_a_seal() {
    across_a_power_cut(
        async |_| Sample::small(0).append_each(&open().await).await,
        async |disk| {
            let (sample, segment) = (Sample::small(0), segments(&disk)[0].path(Path::new(DIR)));
            assert!(disk.make_bad_sector(&segment, 4 * GROUP_BYTES));
            let store = open().await;
            store.adopt(sample.handle, SEALED, sample.whole()).await.unwrap_err();

            disk.clear_bad_sectors();
            sleep(2 * SECOND).await;
            assert_eq!(store.adopt(sample.handle, SEALED, sample.whole()).await, Ok(true));
        },
    );
}
