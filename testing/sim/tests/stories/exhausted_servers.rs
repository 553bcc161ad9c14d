//! One server that can open no file doesn't stop the writers whose leases it is in.

use std::time::Duration;

use runtime::{now, sleep};
use tallyfs_sim::{Settings, Story};

const SECOND: Duration = Duration::from_secs(1);

/// Appends every five seconds, so that the head of each disk's log is closed in between.
fn append_while_out_of_descriptors(slot: Option<usize>) {
    Story::on(Settings::plain(1 << 20)).run(async move |cluster| {
        let appender = cluster.client().appender("/queues/0").await.unwrap();
        cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
        let replicas = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        let disks = || slot.into_iter().flat_map(|slot| replicas[slot].volumes());
        disks().for_each(|disk| disk.set_out_of_descriptors(true));
        for _ in 0..4 {
            sleep(5 * SECOND).await;
            let began = now();
            let outcome = cluster.append(&appender, "b".into()).await.unwrap().await;
            let took = began.elapsed();
            assert!(outcome.is_ok() && took < 10 * SECOND, "an append took {took:?}: {outcome:?}");
        }
        disks().for_each(|disk| disk.set_out_of_descriptors(false));
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn appends_leave_a_primary_that_is_out_of_descriptors() {
    append_while_out_of_descriptors(Some(0));
}

#[test]
fn appends_leave_a_secondary_that_is_out_of_descriptors() {
    append_while_out_of_descriptors(Some(2));
}

#[test]
fn appends_with_pauses_go_on_while_no_server_is_out_of_descriptors() {
    append_while_out_of_descriptors(None);
}
