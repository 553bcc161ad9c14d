//! One server that can open no file doesn't stop the writers whose leases it is in, and a leader that can open no socket
//! blames no server.

use std::time::Duration;

use protocol::messages::admin::Status;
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

#[test]
fn a_leader_that_is_out_of_descriptors_fails_no_lease_over() {
    let settings = Settings { disks_by_server: vec![1; 9], ..Settings::plain(1 << 20) };
    Story::on(settings).after(5 * SECOND).as_operator().tell_each(0..3, async |cluster, client| {
        let appender = client.appender("/queues/0").await.unwrap();
        let leader = cluster.leader().machine.clone();
        leader.set_out_of_sockets(true);
        let ack = cluster.append(&appender, "a".into()).await.unwrap();
        sleep(8 * SECOND).await;
        leader.set_out_of_sockets(false);
        runtime::timeout(SECOND, ack).await.unwrap().unwrap();
        let status = client.call(&Status).await.unwrap();
        assert_eq!((status.failover_count, status.servers_up), (0, 9));
    });
}
