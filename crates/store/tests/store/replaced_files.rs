//! The file that a copy has replaced never comes back as the replica.

use std::time::Duration;

use sim_runtime::Volume;

use crate::sample::{SEALED, Sample, TestStore};
use crate::simulated::*;

/// The old file has none of its bytes once the log is freed, so no later removal of the copy may leave it as the replica.
#[test]
fn the_file_that_a_copy_has_replaced_cannot_come_back() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.write(&store, 2).await;
        sample.copy(&store, SEALED, 5).await.unwrap();
        assert_eq!(disk.with_durable(partial_path(&sample), |_| ()), None);
    });
}

/// Deletes a whole replica while syncs fail, which leaves a power cut free to keep any of the directory's changes.
async fn check_that_it_outlasts_its_older_file(store: &TestStore, disk: &Volume, sample: &Sample) {
    assert!(disk.with_durable(partial_path(sample), |_| ()).is_some());
    disk.fail_syncs(u64::MAX);
    assert!(store.delete(sample.handle).await.is_err());
    assert!(disk.read(whole_path(sample, SEALED)).is_some(), "the older file could come back alone");
    disk.fail_syncs(0);
    store.delete(sample.handle).await.unwrap();
    assert_eq!(disk.durable_names("/disk/chunks", |_| Some(())), []);
}

#[test]
fn a_copy_outlasts_the_file_that_it_replaced_though_a_sync_has_failed() {
    in_a_process(async |disk| {
        let (store, sample) = (open().await, Sample::small(0));
        sample.write(&store, 2).await;
        let failing = async {
            while disk.read(partial_path(&sample)).is_some() {
                runtime::sleep(Duration::from_micros(50)).await;
            }
            disk.fail_syncs(u64::MAX);
        };
        futures::join!(sample.copy(&store, SEALED, 5), failing).0.unwrap();
        check_that_it_outlasts_its_older_file(&store, &disk, &sample).await;
    });
}

#[test]
fn a_copy_outlasts_the_older_file_that_a_start_has_found_beside_it() {
    in_a_process(async |disk| {
        let sample = Sample::small(0);
        sample.copy(&*open().await, SEALED, 5).await.unwrap();
        set_length(&partial_path(&sample), 2000).await;
        check_that_it_outlasts_its_older_file(&open().await, &disk, &sample).await;
    });
}
