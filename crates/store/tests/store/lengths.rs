//! A file that has been cut between two frames, or has gone, isn't taken for the end of its replica (S10).

use std::path::Path;
use std::time::Duration;

use protocol::Version;
use runtime::disk;
use runtime::sleep;
use sim_runtime::Volume;
use tallyfs_store::{CHUNKS, Config, StoreError};

use crate::sample::{LEASED, SEALED, Sample, TestStore};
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
