//! The balancer makes no more work for a cluster that is already behind.

use protocol::messages::admin::Status;
use runtime::sleep;
use sim_runtime::DiskLatency;
use tallyfs_sim::{Settings, Story};

use crate::rolled_back_coordinators::{PATH, SECOND};

/// How many leases are moved in a minute of appends, if this many of the servers take seconds over each sync.
fn moves_with(servers: usize, slow: usize, seed: u64) -> u64 {
    let settings = Settings { disks_by_server: vec![1; servers], ..Settings::plain(1 << 20) };
    Story::on(settings).seed(seed).after(3 * SECOND).tell(async move |cluster, client| {
        for server in &cluster.servers[..slow] {
            server.disks[0]
                .1
                .set_latency(DiskLatency { sync: SECOND..=3 * SECOND, ..DiskLatency::default() });
        }
        let appender = client.appender(PATH).await.unwrap();
        let mut acks = Vec::new();
        for _ in 0..300 {
            acks.push(
                appender.append(Vec::from_iter((0..2000).map(|_| runtime::random() as u8))).await.unwrap(),
            );
            sleep(SECOND / 5).await;
        }
        futures::future::try_join_all(acks).await.unwrap();
        client.call(&Status).await.unwrap().balance.moves
    })
}

#[test]
fn no_lease_is_moved_if_it_cannot_leave_its_slow_disk() {
    assert_eq!(moves_with(3, 1, 0), 0);
}

#[test]
fn a_lease_is_not_moved_back_and_forth_between_two_slow_disks() {
    for seed in 0..3 {
        let moves = moves_with(4, 2, seed);
        assert!(moves <= 2, "{moves} moves");
    }
}
