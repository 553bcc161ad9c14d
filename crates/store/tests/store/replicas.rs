//! The life of a replica, in real files.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use protocol::{ChunkDigest, Version};
use tallyfs_store::{Config, ReplicaInfo, StoreError, replica_path};
use tempfile::tempdir;

use crate::sample::{LEASED, SEALED, Sample, TestStore, until};
use crate::start_up::{fast_config, open};

fn contents(dir: &Path) -> Vec<Vec<u8>> {
    fs::read_dir(dir).unwrap().filter_map(|entry| fs::read(entry.unwrap().path()).ok()).collect()
}

#[tokio::test]
async fn a_replicas_file_is_exactly_its_frames() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::new(4, (1..3000).chain([256 << 10; 5])));
    let syncing: Vec<_> = (0..sample.frames.len()).map(|frame| sample.append(&store, frame)).collect();
    assert!(store.replica(sample.handle).unwrap().open);
    store.close(sample.handle);
    assert!(join_all(syncing).await.iter().all(Result::is_ok));
    assert!(sample.read(&store, LEASED).await.unwrap() == sample.frames.concat());

    store.drain().await.unwrap();
    assert!(fs::read(dir.path().join("chunks/7-2-4.v2")).unwrap() == sample.frames.concat());
    let info =
        ReplicaInfo { handle: sample.handle, version: LEASED, length: sample.whole().length, open: false };
    assert_eq!(store.replicas(), [info]);
    assert_eq!(store.verify(sample.handle).await, Ok(sample.whole()));
}

#[tokio::test]
async fn an_append_out_of_place_is_refused() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    let is_refused =
        async |frame| matches!(sample.append(&store, frame).await, Err(StoreError::NotAppendable { .. }));
    assert!(is_refused(1).await);
    sample.append(&store, 0).await.unwrap();
    assert!(is_refused(0).await && is_refused(2).await);
    store.close(sample.handle);
    assert!(is_refused(0).await && is_refused(1).await);
    assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(1));
}

#[tokio::test]
async fn a_read_needs_the_exact_version_and_stops_at_the_end() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    assert_eq!(sample.read(&store, LEASED).await, Err(StoreError::NoReplica));
    sample.write(&store, 2).await;
    assert_eq!(sample.read(&store, SEALED).await, Err(StoreError::NoReplica));
    assert_eq!(store.read(sample.handle, LEASED, 2000, 500).await.unwrap(), sample.bytes(2)[2000..]);
    assert_eq!(store.read(sample.handle, LEASED, u32::MAX, u32::MAX).await, Ok(Bytes::new()));
}

#[tokio::test]
async fn examining_stops_at_the_last_whole_frame_within_the_limit() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    assert_eq!(store.examine(sample.handle, u32::MAX).await, Ok(ChunkDigest::default()));
    sample.write(&store, 5).await;
    for (at_most, frames) in [(0, 0), (1047, 0), (1048, 1), (3000, 2), (u32::MAX, 5)] {
        assert_eq!(store.examine(sample.handle, at_most).await, Ok(sample.prefixes[frames]));
    }
}

#[tokio::test]
async fn adopting_takes_the_version_and_quarantines_the_excess() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    let _queued: Vec<_> = (0..5).map(|frame| sample.append(&store, frame)).collect();
    for _ in 0..2 {
        assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[3]).await, Ok(true));
    }
    assert_eq!(sample.read(&store, LEASED).await, Err(StoreError::NoReplica));
    assert_eq!(sample.read(&store, SEALED).await.unwrap(), sample.bytes(3));
    store.drain().await.unwrap();
    assert_eq!(contents(&dir.path().join("chunks")), [sample.bytes(3)]);
    assert_eq!(contents(&dir.path().join("quarantine")), [sample.frames[3..].concat()]);
}

#[tokio::test]
async fn a_replica_that_does_not_match_a_seal_is_left_as_it_is() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[3]).await, Ok(false));
    sample.write(&store, 3).await;
    let other_bytes = ChunkDigest { checksum: 1, ..sample.prefixes[2] };
    for (version, sealed) in
        [(SEALED, sample.prefixes[4]), (SEALED, other_bytes), (Version(1), sample.prefixes[2])]
    {
        assert_eq!(store.adopt(sample.handle, version, sealed).await, Ok(false));
    }
    assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(3));
    assert_eq!(store.damaged(), []);

    // Short of what its own version should hold: no frame is bad, yet it is damaged.
    assert_eq!(store.adopt(sample.handle, LEASED, sample.whole()).await, Ok(false));
    assert_eq!(store.verify(sample.handle).await, Ok(sample.prefixes[3]));
    assert_eq!(store.damaged(), [sample.handle]);
}

#[tokio::test]
async fn a_copy_replaces_a_stale_replica_only_once_it_is_whole() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    sample.write(&store, 2).await;
    let mut incoming = store.receive(sample.handle, SEALED, sample.whole()).await.unwrap();
    incoming.write(sample.bytes(5).into()).await.unwrap();
    assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(2));
    assert_eq!(sample.read(&store, SEALED).await, Err(StoreError::NoReplica));
    incoming.finish().await.unwrap();
    assert_eq!(sample.read(&store, SEALED).await.unwrap(), sample.bytes(5));
    assert_eq!(contents(&dir.path().join("chunks")), [sample.bytes(5)]);
    assert!(matches!(sample.copy(&store, LEASED, 2).await, Err(StoreError::Superseded { .. })));
}

#[tokio::test]
async fn a_copy_that_is_short_long_damaged_or_another_chunks_leaves_nothing() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    let mut damaged = sample.bytes(4);
    damaged[2000] ^= 4;
    for bytes in [
        sample.bytes(3),
        sample.bytes(4)[..4000].to_vec(),
        sample.bytes(5),
        damaged,
        Sample::small(1).bytes(4),
    ] {
        let mut incoming = store.receive(sample.handle, SEALED, sample.prefixes[4]).await.unwrap();
        let _ = incoming.write(bytes.into()).await;
        assert_eq!(incoming.finish().await, Err(StoreError::BadCopy(sample.handle)));
    }
    assert_eq!(store.replicas(), []);
    until("the drafts are gone", || contents(&dir.path().join("chunks")).is_empty()).await;
}

#[tokio::test]
async fn rot_is_reported_until_a_copy_replaces_it() {
    let dir = tempdir().unwrap();
    let (store, sample) = (open(dir.path()).await, Sample::small(0));
    sample.write(&store, 5).await;
    store.drain().await.unwrap();
    drop(store);
    let store = open(dir.path()).await;
    let mut rotten = sample.bytes(5);
    rotten[2500] ^= 1;
    fs::write(replica_path(dir.path(), sample.handle, LEASED), &rotten).unwrap();
    assert!(matches!(store.verify(sample.handle).await, Err(StoreError::Damaged { position: 2096, .. })));
    assert_eq!(store.report().damaged, [sample.handle]);
    assert_eq!(sample.read(&store, LEASED).await.unwrap(), rotten);

    sample.copy(&store, LEASED, 5).await.unwrap();
    assert_eq!(store.damaged(), []);
    assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(5));
}

#[tokio::test]
async fn deleting_frees_a_replica_and_quarantine_keeps_it_aside() {
    let dir = tempdir().unwrap();
    let (store, doomed, unknown) = (open(dir.path()).await, Sample::small(0), Sample::small(1));
    doomed.write(&store, 5).await;
    unknown.write(&store, 5).await;
    for _ in 0..2 {
        store.delete(doomed.handle).await.unwrap();
        store.quarantine(unknown.handle).await.unwrap();
    }
    assert_eq!(doomed.read(&store, LEASED).await, Err(StoreError::NoReplica));
    assert!(store.replicas().is_empty() && contents(&dir.path().join("chunks")).is_empty());
    assert_eq!(contents(&dir.path().join("quarantine")), [unknown.bytes(5)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_replicas_hold_no_file_descriptors() {
    let dir = tempdir().unwrap();
    let store = open(dir.path()).await;
    let samples: Vec<_> = (0..100).map(Sample::small).collect();
    for frame in 0..5 {
        let syncing = samples.iter().map(|sample| sample.append(&store, frame));
        assert!(join_all(syncing).await.iter().all(Result::is_ok));
    }
    for sample in &samples {
        assert_eq!(sample.read(&store, LEASED).await.unwrap(), sample.bytes(5));
    }
    let dir = dir.path().canonicalize().unwrap();
    let targets = fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
    assert!(targets.filter(|target| target.starts_with(&dir)).count() <= 12);
}

/// The simulator has one thread, so it shows no race between the disk's threads.
#[allow(clippy::disallowed_methods)]
#[tokio::test(flavor = "multi_thread")]
async fn appends_reads_seals_copies_and_drains_run_side_by_side_on_real_threads() {
    let dir = tempdir().unwrap();
    let config = Config {
        segment_bytes: 50_000,
        log_bytes: 200_000,
        idle_timeout: Duration::from_millis(20),
        cache_bytes: 10_000,
        transfer_bytes: 4096,
        ..fast_config()
    };
    let store = Arc::new(TestStore::open(dir.path(), config).await.unwrap());
    let life = async |store: Arc<TestStore>, index: u32| {
        let sample = Sample::new(index, [2000; 12]);
        for frame in 0..12 {
            sample.append(&store, frame).await.unwrap();
            assert!(sample.read(&store, LEASED).await.unwrap() == sample.bytes(frame + 1));
        }
        match index % 3 {
            0 => assert_eq!(store.adopt(sample.handle, SEALED, sample.prefixes[9]).await, Ok(true)),
            1 => sample.copy(&store, SEALED, 9).await.unwrap(),
            _ => return store.delete(sample.handle).await.unwrap(),
        }
        assert_eq!(store.verify(sample.handle).await, Ok(sample.prefixes[9]));
    };
    for round in 0..4 {
        let lives = (0..24).map(|index| tokio::spawn(life(store.clone(), 24 * round + index)));
        join_all(lives).await.into_iter().for_each(Result::unwrap);
    }
    store.drain().await.unwrap();
    until("the log is empty", || store.stats().log_bytes == 0).await;
    assert_eq!(store.damaged(), []);
    let mut expected =
        Vec::from_iter((0..96).filter(|it| it % 3 < 2).map(|it| Sample::new(it, [2000; 9]).bytes(9)));
    let mut files = contents(&dir.path().join("chunks"));
    expected.sort();
    files.sort();
    assert!(files == expected);
}
