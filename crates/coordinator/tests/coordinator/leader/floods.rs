//! One client proposes as much as it can. The cluster is open, so each machine is a principal. The times are simulated.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use protocol::messages::namespace::{Creation, MakeDirectory};
use protocol::messages::relay::{Hop, Relayed};
use protocol::{FilePath, Nonce};
use rpc::{Connection, Identity};
use sim_runtime::{DiskLatency, Machine};
use tallyfs_coordinator::Config;

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, addr, scripted_with_config};

const LOG_BYTES_MAX: u64 = 8 << 20;

fn with_small_log<F: Future<Output = ()> + 'static>(script: fn(Rc<Cluster>) -> F) {
    let mut config = Config::default();
    config.consensus.log_bytes_max = LOG_BYTES_MAX;
    config.consensus.snapshot_after_bytes = LOG_BYTES_MAX / 12;
    config.consensus.segment_bytes = LOG_BYTES_MAX / 12;
    config.consensus.piece_bytes = 64 << 10;
    scripted_with_config(config, script);
}

impl Cluster {
    async fn leader_and_follower(&self) -> (Machine, Machine) {
        let leader = self.leader().await.0;
        let follower = self.members.iter().find(|member| member.name() != leader.name()).unwrap();
        (leader, follower.clone())
    }

    /// Keeps 2,000 requests in flight that each make a directory which is there already. Gives the count of replies.
    fn flood(&self, leader: &Machine, through: Option<&Machine>) -> Rc<Cell<u64>> {
        let (leader, through, replies) = (addr(leader), through.map(addr), Rc::new(Cell::new(0)));
        let path: FilePath = format!("/{}", "x".repeat(255)).repeat(15).parse().unwrap();
        let counted = replies.clone();
        self.world.machine("flooder").spawn(async move {
            let connection = Connection::open(through.clone().unwrap_or(leader.clone()), Identity::client());
            let sending = (0..2000).map(async |_| {
                loop {
                    let request = MakeDirectory {
                        creation: Creation::regardless(Nonce(runtime::random())),
                        path: path.clone(),
                    };
                    let hop = Hop::ToFollower { leader: leader.clone() };
                    let reply = match through {
                        Some(_) => connection.send(&Relayed::new(hop, request), &[]).await,
                        None => connection.send(&request, &[]).await,
                    };
                    assert!(!connection.is_closed());
                    counted.set(counted.get() + u64::from(reply.is_ok()));
                }
            });
            join_all(sending).await;
        });
        replies
    }

    /// The most that any member's disk holds during that time.
    async fn disk_bytes_max(&self, time: Duration) -> u64 {
        let (deadline, mut most) = (runtime::now() + time, 0);
        while runtime::now() < deadline {
            most = self.members.iter().map(|member| member.disk().used_bytes()).fold(most, u64::max);
            runtime::sleep(SECOND / 20).await;
        }
        most
    }
}

#[test]
fn a_flood_of_proposals_is_overtaken_by_another_client_even_through_a_follower() {
    with_small_log(|cluster| async move {
        let (leader, follower) = cluster.leader_and_follower().await;
        for through in [None, Some(&follower)] {
            let replies = cluster.flood(&leader, through);
            runtime::sleep(SECOND).await;
            let before = replies.get();
            cluster.with_client(|client| async move { client.make_directory("/other").await.unwrap() }).await;
            let overtaking = replies.get() - before;
            assert!(before > 0 && overtaking < 300, "{overtaking} were answered meanwhile, after {before}");
            cluster.world.machine("flooder").crash();
        }
    });
}

#[test]
fn a_follower_that_is_slower_than_a_flood_does_not_make_the_log_grow() {
    with_small_log(|cluster| async move {
        let (leader, follower) = cluster.leader_and_follower().await;
        cluster.world.network().set_delay(&follower, SECOND / 10);
        let replies = cluster.flood(&leader, None);
        let most = cluster.disk_bytes_max(10 * SECOND).await;
        assert!(most < LOG_BYTES_MAX * 5 / 4, "a member held {most} bytes");
        assert!(replies.get() * 4000 > 2 * LOG_BYTES_MAX, "only {} were answered", replies.get());
        cluster.append(20).await;
    });
}

#[test]
fn a_log_that_outgrows_slow_snapshots_holds_clients_back_but_not_seals() {
    with_small_log(|cluster| async move {
        let (leader, _) = cluster.leader_and_follower().await;
        let (lease, [primary, ..]) = cluster.lease().await;
        leader.disk().set_latency(DiskLatency { sync: SECOND..=SECOND, ..DiskLatency::default() });
        let replies = cluster.flood(&leader, None);
        let most = cluster.disk_bytes_max(5 * SECOND).await;
        primary.crash();
        cluster.append(1).await;
        assert_ne!(cluster.lease().await.0.id, lease.id);
        let most = most.max(cluster.disk_bytes_max(20 * SECOND).await);
        assert!(most < LOG_BYTES_MAX * 3 / 2, "a member held {most} bytes");
        assert!(replies.get() * 4000 > 2 * LOG_BYTES_MAX, "only {} were answered", replies.get());
    });
}

#[test]
fn a_repeated_request_adds_nothing_to_the_log() {
    with_small_log(|cluster| async move {
        let request = MakeDirectory { creation: Creation::regardless(Nonce(1)), path: "/a".parse().unwrap() };
        let before = cluster.leader().await.1.log_position().index;
        let repeating = |client: client::Client| async move {
            for _ in 0..100 {
                client.call(&request).await.unwrap();
            }
        };
        cluster.with_client(repeating).await;
        assert!(cluster.leader().await.1.log_position().index < before + 10);
    });
}

#[test]
fn a_crowd_that_creates_one_file_at_once_adds_one_entry_to_the_log() {
    with_small_log(|cluster| async move {
        let before = cluster.leader().await.1.log_position().index;
        let opening = cluster.with_client(async |client| {
            join_all((0..200).map(async |_| client.open("/rotated", true).await.unwrap().file)).await
        });
        let files = opening.await;
        assert!(files.iter().all(|file| *file == files[0]));
        // The leader may have logged something of its own meanwhile.
        let added = cluster.leader().await.1.log_position().index.0 - before.0;
        assert!(added < 10, "{added} entries");
    });
}
