//! Taking in an unverified copy, in place of a replica that has a rotten frame (S12).

use protocol::frame::HEADER_BYTES;
use sim_runtime::Volume;
use tallyfs_store::StoreError;

use crate::sample::{LEASED, Sample, TestStore, until};
use crate::simulated::*;

/// A store whose only replica is known to have rot in its second frame, and that replica's bytes.
async fn store_with_rot(disk: &Volume, sample: &Sample) -> (TestStore, Vec<u8>) {
    let (store, path) = (open().await, whole_path(sample, LEASED));
    sample.copy(&store, LEASED, 5).await.unwrap();
    assert!(disk.rot(&path, sample.prefixes[1].length as usize + HEADER_BYTES));
    disk.evict();
    store.verify(sample.handle).await.unwrap_err();
    (store, disk.read(&path).unwrap())
}

#[test]
fn a_replica_stays_damaged_until_a_copy_has_mended_it() {
    in_a_process(async |disk| {
        let sample = Sample::small(0);
        let (store, rotten) = store_with_rot(&disk, &sample).await;
        let install = async |bytes: Vec<u8>| {
            let_upkeep_finish().await;
            let copy = store.receive_verbatim(sample.handle).await.unwrap();
            copy.write(bytes.into()).await.unwrap().finish().await.unwrap();
        };
        install(rotten).await;
        let_upkeep_finish().await;
        assert_eq!(store.damaged(), [sample.handle]);
        install(sample.bytes(5)).await;
        until("it is sound", || store.damaged().is_empty()).await;
    });
}

#[test]
fn a_copy_that_began_before_a_frame_was_given_up_on_does_not_undo_that() {
    in_a_process(async |disk| {
        let sample = Sample::small(0);
        let (store, rotten) = store_with_rot(&disk, &sample).await;
        let copy = store.receive_verbatim(sample.handle).await.unwrap();
        let copy = copy.write(rotten.into()).await.unwrap();
        store.give_up(sample.handle, sample.prefixes[1], 0).await.unwrap();
        let _ = copy.finish().await;
        let rest = store.examine_rest(sample.handle, sample.prefixes[1], u32::MAX).await;
        assert!(matches!(rest, Err(StoreError::Lost { frame, .. }) if frame.is_given_up), "{rest:?}");
    });
}

/// A heartbeat, or the task that saves the list of damage, may look while the copy waits for any of its syncs.
#[test]
fn a_replica_is_listed_as_damaged_at_every_step_of_installing_a_rotten_copy() {
    in_a_process(async |disk| {
        let sample = Sample::new(0, [1000; 6]);
        let (store, mut rotten) = store_with_rot(&disk, &sample).await;
        let_upkeep_finish().await;
        // A longer copy has its length recorded after it is installed, which takes a sync.
        rotten.extend(&sample.frames[5]);
        let copy = store.receive_verbatim(sample.handle).await.unwrap().write(rotten.into()).await.unwrap();
        let sync = std::time::Duration::from_millis(50);
        disk.set_latency(sim_runtime::DiskLatency { sync: sync..=sync, ..Default::default() });
        let mut finishing = std::pin::pin!(copy.finish());
        while runtime::timeout(sync / 50, &mut finishing).await.is_err() {
            assert_eq!(store.damaged(), [sample.handle]);
        }
        assert_eq!(store.replicas()[0].length, sample.whole().length);
    });
}
