//! A file that has been cut between two frames, or has gone, isn't taken for the end of its replica (S10).

use std::path::{Path, PathBuf};
use std::time::Duration;

use protocol::Version;
use protocol::messages::heartbeat::DiskHealth;
use runtime::disk;
use runtime::sleep;
use sim_runtime::{SECTOR_BYTES, Volume};
use tallyfs_store::{CHUNKS, Config, StoreError};

use crate::sample::{LEASED, SEALED, Sample, TestStore, until};
use crate::simulated::*;

fn sample() -> Sample {
    Sample::small(0)
}

/// Cuts the only replica's file to so many frames, or removes it.
async fn shorten_the_file(disk: &Volume, frames: Option<usize>) {
    let [(path, _)] = &files_in(disk, CHUNKS)[..] else { panic!("there is one file") };
    match frames {
        Some(frames) => set_length(path, sample().prefixes[frames].length).await,
        None => disk::remove(path).await.unwrap(),
    }
}

async fn expect_a_lost_frame(store: &TestStore, frames: usize) {
    let rest = store.examine_rest(sample().handle, sample().prefixes[frames], u32::MAX).await;
    assert!(matches!(rest, Err(StoreError::Lost { .. })), "after {frames} frames it answers {rest:?}");
    assert_eq!(store.damaged(), [sample().handle]);
}

/// The power is cut as soon as `write` returns.
fn expect_each_cut_to_be_noticed(write: impl AsyncFn(Volume) + Copy + 'static) {
    for frames in [Some(3), Some(0), None] {
        across_a_power_cut(write, async move |disk| {
            shorten_the_file(&disk, frames).await;
            expect_a_lost_frame(&open().await, frames.unwrap_or(0)).await;
        });
    }
}

#[test]
fn an_open_replica_that_was_drained_has_lost_what_is_cut_off_its_file() {
    expect_each_cut_to_be_noticed(async |disk| {
        let store = open().await;
        sample().append_each(&store).await;
        until_the_log_is_empty(&disk).await;
        let_upkeep_finish().await;
    });
}

#[test]
fn a_closed_replica_that_was_drained_has_lost_what_is_cut_off_its_file() {
    expect_each_cut_to_be_noticed(async |disk| {
        let store = open().await;
        sample().append_each(&store).await;
        store.close(sample().handle);
        store.drain().await.unwrap();
        until_the_log_is_empty(&disk).await;
        let_upkeep_finish().await;
    });
}

#[test]
fn a_copy_has_lost_what_is_cut_off_its_file() {
    for version in [LEASED, SEALED] {
        expect_each_cut_to_be_noticed(async move |_| {
            let store = open().await;
            let mut copy = store.receive(sample().handle, version, sample().whole()).await.unwrap();
            copy.write(sample().bytes(5).into()).await.unwrap();
            copy.finish().await.unwrap();
        });
    }
}

#[test]
fn a_sealed_replica_whose_file_is_cut_or_gone_keeps_what_the_log_has() {
    for (frames, version) in [(Some(3), SEALED), (None, LEASED)] {
        let sealing = async |_| {
            let store = open().await;
            sample().append_each(&store).await;
            assert_eq!(store.adopt(sample().handle, SEALED, sample().whole()).await, Ok(true));
        };
        across_a_power_cut(sealing, async move |disk| {
            shorten_the_file(&disk, frames).await;
            expect_frames(&open().await, version, 5).await;
        });
    }
}

async fn expect_frames(store: &TestStore, version: Version, frames: usize) {
    let (handle, digest) = (sample().handle, sample().prefixes[frames]);
    assert_eq!(store.replica(handle).map(|it| (it.version, it.length)), Some((version, digest.length)));
    assert_eq!((store.verify(handle).await, store.damaged()), (Ok(digest), Vec::new()));
}

#[test]
fn a_closed_segment_that_has_gone_is_not_the_end_of_its_replicas() {
    let writing = async |_| {
        let store = open_with(Config { segment_bytes: GROUP_BYTES as u64, ..never_draining() }).await;
        sample().append_each(&store).await;
        sleep(Duration::from_secs(2)).await;
    };
    across_a_power_cut(writing, async |disk| {
        for segment in &segments(&disk)[1..] {
            disk::remove(&segment.path(Path::new(DIR))).await.unwrap();
        }
        let frames =
            durable_extents(&disk).iter().filter(|it| it.1.segment == segments(&disk)[0].number).count();
        expect_a_lost_frame(&open().await, frames).await;
    });
}

/// A fault begins just as a drain has emptied the only segment. The log must keep the frames until their length is recorded.
fn drain_and_then(fault: impl Fn(&Volume) + Copy + 'static) {
    let draining = async move |disk: Volume| {
        let store = open_with(never_draining()).await;
        sample().append_each(&store).await;
        store.drain().await.unwrap();
        fault(&disk);
        let_upkeep_finish().await;
    };
    across_a_power_cut(draining, async |disk| {
        disk.set_out_of_descriptors(false);
        disk.fail_syncs(0);
        shorten_the_file(&disk, Some(3)).await;
        let rest = open().await.examine_rest(sample().handle, sample().prefixes[3], u32::MAX).await;
        assert_ne!(rest, Ok(sample().prefixes[3]), "two frames have gone in silence");
    });
}

#[test]
fn a_segment_is_kept_while_a_length_is_unrecorded_for_want_of_descriptors() {
    drain_and_then(|disk| disk.set_out_of_descriptors(true));
}

#[test]
fn a_segment_is_kept_while_a_length_is_unrecorded_for_want_of_a_sync() {
    drain_and_then(|disk| disk.fail_syncs(u64::MAX));
}

#[test]
fn a_segment_is_kept_while_a_length_is_unrecorded_for_want_of_its_directory() {
    drain_and_then(|disk| disk.remove_tree(Path::new(DIR).join("lengths")));
}

/// Another program takes each inode that is freed.
#[test]
fn a_segment_is_kept_while_a_length_is_unrecorded_for_want_of_an_inode() {
    drain_and_then(|disk| {
        let disk = disk.clone();
        disk.use_up_inodes();
        runtime::spawn(async move {
            loop {
                sleep(Duration::from_micros(10)).await;
                disk.use_up_inodes();
            }
        });
    });
}

#[test]
fn a_segment_is_freed_once_its_lengths_are_recorded() {
    for lacks_inodes in [false, true] {
        in_a_process(async move |disk| {
            let (store, other) = (open_with(never_draining()).await, Sample::small(2));
            if lacks_inodes {
                other.copy(&store, SEALED, 5).await.unwrap();
            }
            sample().append_each(&store).await;
            store.drain().await.unwrap();
            if lacks_inodes {
                disk.use_up_inodes();
                until_health_is(&store, DiskHealth::Full).await;
                store.delete(other.handle).await.unwrap();
            } else {
                disk.set_out_of_descriptors(true);
                sleep(Duration::from_secs(10)).await;
                disk.set_out_of_descriptors(false);
            }
            until_the_log_is_empty(&disk).await;
            until("the length is recorded", || files_in(&disk, "lengths") == [(record_of(&sample()), 0)])
                .await;
            until_health_is(&store, DiskHealth::Healthy).await;
        });
    }
}

fn record_of(sample: &Sample) -> PathBuf {
    Path::new(DIR).join(format!("lengths/{}.{}", sample.handle, sample.whole().length))
}

/// Has each try to record the sample's length fail, until the result is removed.
async fn obstruct_the_record(sample: &Sample) -> PathBuf {
    let record = record_of(sample);
    disk::create_dir_all(&record).await.unwrap();
    record
}

#[test]
fn a_disk_that_cannot_record_a_length_has_failed_until_it_can() {
    in_a_process(async |disk| {
        let store = open_with(never_draining()).await;
        sample().append_each(&store).await;
        let obstacle = obstruct_the_record(&sample()).await;
        store.drain().await.unwrap();
        sleep(Duration::from_secs(3)).await;
        for _ in 0..100 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(store.report().health, DiskHealth::Failed, "it would fill a log that it can't free");
        }
        disk.remove_tree(obstacle);
        until_health_is(&store, DiskHealth::Healthy).await;
        until_the_log_is_empty(&disk).await;
    });
}

#[test]
fn what_a_seal_or_a_removal_takes_away_is_not_lost() {
    for is_removed in [false, true] {
        let shortening = async move |disk| {
            let store = open().await;
            sample().append_each(&store).await;
            until_the_log_is_empty(&disk).await;
            assert_eq!(store.adopt(sample().handle, SEALED, sample().prefixes[2]).await, Ok(true));
            if is_removed {
                store.delete(sample().handle).await.unwrap();
            }
        };
        across_a_power_cut(shortening, async move |_| match open().await {
            store if is_removed => assert_eq!(store.replicas(), []),
            store => expect_frames(&store, SEALED, 2).await,
        });
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Reread {
    AtOnce,
    AfterAPowerCut,
    /// While the next chunk is locked by a seal that it doesn't match.
    BesideASeal,
}

/// The last commit group has the end of a chunk and the start of the lease's next. It is torn in the first, in a sector that
/// one start can't read. The sector then reads again.
fn expect_nothing_to_follow_a_hidden_tear(reread: Reread) {
    with_a_machine(async move |machine| {
        on(&machine, async |_| {
            let store = open().await;
            sample().append(&store, 0).await.unwrap();
            let_upkeep_finish().await;
            let outcomes = [sample().queue(&store, 1..3), Sample::small(1).queue(&store, 0..1)];
            let_upkeep_finish().await;
            futures::future::try_join_all(outcomes).await.unwrap();
        })
        .await;
        machine.cut_power();
        let disk = machine.disk();
        let (segment, offset) = (segments(&disk)[0].path(Path::new(DIR)), GROUP_BYTES + SECTOR_BYTES);
        tear(&disk, &segment, offset);
        assert!(disk.make_bad_sector(&segment, offset));
        let mut store = machine.run(open()).await;
        assert_eq!(store.replicas().len(), 2);
        sleep(Duration::from_secs(3)).await;
        disk.clear_bad_sectors();
        if reread == Reread::AfterAPowerCut {
            machine.cut_power();
            store = machine.run(open()).await;
        }
        on(&machine, async move |_| {
            let examine = async || store.examine_rest(sample().handle, sample().prefixes[1], u32::MAX).await;
            if reread == Reread::BesideASeal {
                let (next, other) = (Sample::small(1), Sample::small(2).prefixes[1]);
                let sealing = async {
                    for _ in 0..200 {
                        assert_ne!(store.adopt(next.handle, SEALED, other).await, Ok(true));
                    }
                };
                drop(futures::join!(sealing, examine()));
            }
            assert_eq!(examine().await, Ok(sample().prefixes[1]), "a torn write passes for a loss");
            expect_frames(&store, LEASED, 1).await;
        })
        .await;
    });
}

#[test]
fn a_chunk_that_follows_a_hidden_tear_is_not_recorded() {
    expect_nothing_to_follow_a_hidden_tear(Reread::AfterAPowerCut);
}

#[test]
fn a_chunk_that_follows_a_hidden_tear_goes_once_the_tear_is_seen() {
    expect_nothing_to_follow_a_hidden_tear(Reread::AtOnce);
}

#[test]
fn a_chunk_that_follows_a_hidden_tear_goes_once_it_is_unlocked() {
    expect_nothing_to_follow_a_hidden_tear(Reread::BesideASeal);
}

#[test]
fn a_disk_that_has_no_inode_for_a_file_that_has_gone_still_starts() {
    across_a_power_cut(
        async |_| sample().copy(&*open().await, SEALED, 5).await.unwrap(),
        async |disk| {
            shorten_the_file(&disk, None).await;
            disk.use_up_inodes();
            let store = open().await;
            expect_a_lost_frame(&store, 0).await;
            store.delete(sample().handle).await.unwrap();
            assert_eq!((files_in(&disk, CHUNKS), files_in(&disk, "lengths")), (vec![], vec![]));
        },
    );
}

#[test]
fn a_disk_whose_lengths_are_deleted_records_them_again() {
    for is_removal_first in [false, true] {
        in_a_process(async move |disk| {
            let (store, [copied, removed]) = (open().await, [2, 4].map(Sample::small));
            for sample in [&copied, &removed] {
                sample.copy(&store, SEALED, 5).await.unwrap();
            }
            sample().write(&store, 5).await;
            disk.remove_tree(Path::new(DIR).join("lengths"));
            let adopt = async || store.adopt(sample().handle, SEALED, sample().whole()).await;
            let first =
                if is_removal_first { store.delete(removed.handle).await } else { adopt().await.map(drop) };
            assert!(first.is_err());
            sleep(Duration::from_secs(10)).await;
            assert_eq!(store.report().health, DiskHealth::Healthy);
            assert_eq!((adopt().await, store.delete(removed.handle).await), (Ok(true), Ok(())));
            assert_eq!(files_in(&disk, "lengths").len(), 2);
        });
    }
}

#[test]
fn a_disk_that_has_no_inode_for_a_record_takes_seals_and_is_full_until_it_has() {
    in_a_process(async |disk| {
        let (store, samples) = (open_with(never_draining()).await, [0, 2].map(Sample::small));
        for sample in &samples {
            sample.write(&store, 5).await;
        }
        let_upkeep_finish().await;
        disk.use_up_inodes();
        for sample in &samples {
            assert_eq!(store.adopt(sample.handle, SEALED, sample.whole()).await, Ok(true));
        }
        for _ in 0..100 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(store.report().health, DiskHealth::Full);
        }
        store.delete(samples[1].handle).await.unwrap();
        until_health_is(&store, DiskHealth::Healthy).await;
        assert_eq!(files_in(&disk, "lengths").len(), 1);
    });
}

/// The file has been removed, but the sync of that has failed, so the replica is still listed.
#[test]
fn a_seal_that_follows_a_failed_removal_leaves_no_record() {
    in_a_process(async |disk| {
        let store = open().await;
        let adopt = async || store.adopt(sample().handle, SEALED, sample().whole()).await;
        sample().copy(&store, SEALED, 5).await.unwrap();
        assert_eq!(adopt().await, Ok(true));
        let failing = async {
            while !files_in(&disk, CHUNKS).is_empty() {
                sleep(Duration::from_micros(50)).await;
            }
            disk.fail_syncs(u64::MAX);
        };
        futures::join!(store.delete(sample().handle), failing).0.unwrap_err();
        disk.fail_syncs(0);
        assert_ne!(adopt().await, Ok(true));
        assert_eq!(files_in(&disk, "lengths"), [], "a start would bring the replica back, as damaged");
    });
}

#[test]
fn a_full_disk_whose_lengths_are_deleted_can_still_be_emptied() {
    in_a_process(async |disk| {
        let store = open().await;
        sample().copy(&store, SEALED, 5).await.unwrap();
        disk.set_capacity(Some(0));
        assert_eq!(Sample::small(2).copy(&store, SEALED, 5).await, Err(StoreError::Full));
        sleep(Duration::from_secs(10)).await;
        disk.remove_tree(Path::new(DIR).join("lengths"));
        assert!(store.delete(sample().handle).await.is_err());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(store.delete(sample().handle).await, Ok(()));
    });
}

/// The replica's file is then a link to its record, and the log's frames are drained into it.
#[test]
fn a_file_that_borrows_its_records_inode_is_drained_and_sealed_across_a_power_cut_at_any_step() {
    for steps in (1..400).step_by(23) {
        with_a_machine(async move |machine| {
            on(&machine, async |_| {
                let store = open_with(never_draining()).await;
                sample().append_each(&store).await;
                assert_eq!(store.adopt(sample().handle, SEALED, sample().whole()).await, Ok(true));
            })
            .await;
            machine.cut_power();
            on(&machine, async |disk| {
                shorten_the_file(&disk, None).await;
                disk.use_up_inodes();
            })
            .await;
            let sealing = async || {
                let store = open().await;
                let _ = store.drain().await;
                assert_eq!(store.adopt(sample().handle, SEALED, sample().prefixes[3]).await, Ok(true));
                expect_frames(&store, SEALED, 3).await;
            };
            run_for(&machine, steps, sealing()).await;
            machine.cut_power();
            machine.run(sealing()).await;
        });
    }
}

/// Three replicas have been drained with no record. So many are then deleted, and the others are sealed.
#[test]
fn a_disk_with_no_inode_for_lengths_recovers_once_its_replicas_are_deleted_or_sealed() {
    for deleted in 0..=3 {
        in_a_process(async move |disk| {
            let (store, samples) = (open_with(never_draining()).await, [0, 1, 2].map(Sample::small));
            for sample in &samples {
                sample.append_each(&store).await;
            }
            store.drain().await.unwrap();
            disk.use_up_inodes();
            until_health_is(&store, DiskHealth::Full).await;
            for sample in &samples[..deleted] {
                store.delete(sample.handle).await.unwrap();
            }
            for sample in &samples[deleted..] {
                assert_eq!(store.adopt(sample.handle, SEALED, sample.whole()).await, Ok(true));
            }
            until_the_log_is_empty(&disk).await;
            if deleted > 0 {
                until_health_is(&store, DiskHealth::Healthy).await;
            }
        });
    }
}
