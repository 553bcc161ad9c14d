//! Only silence ends a lease, and one that is brief or one-sided takes a second witness. The times are simulated.

use std::rc::Rc;
use std::time::Duration;

use client::{Appender, Client};
use futures::future::join_all;
use protocol::messages::admin::{ClusterStatus, Status};
use protocol::messages::data::Tail;
use protocol::messages::housekeeping::{Mode, SetMode};
use protocol::{Lease, Offset};
use rpc::{CallError, Connection, Identity};
use runtime::{now, sleep};
use sim_runtime::{DiskLatency, Hang};
use tallyfs_sim::{Cluster, Node, Settings, Story};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// A cluster with one writer, whose lease has been busy for two seconds.
struct Scene {
    cluster: Rc<Cluster>,
    client: Client,
    appender: Appender,
}

fn tell(story: impl AsyncFn(&Scene) + Copy + 'static) {
    tell_with_files(1, story);
}

fn tell_with_files(files: usize, story: impl AsyncFn(&Scene) + Copy + 'static) {
    for seed in 0..5 {
        Story::on(Settings { files, ..Settings::plain(1 << 20) }).seed(seed).run(async move |cluster| {
            let client = cluster.client();
            let appender = client.appender("/queues/0").await.unwrap();
            let state = Scene { cluster, client, appender };
            state.append_for(2 * SECOND).await;
            story(&state).await;
            state.cluster.world.network().heal();
            state.cluster.run_liveness_phase().await;
        });
    }
}

impl Scene {
    /// Appends up to 200 records a second, and gives the longest that any took.
    async fn append_for(&self, time: Duration) -> Duration {
        let (end, mut longest) = (now() + time, Duration::ZERO);
        while now() < end {
            let began = now();
            self.cluster.append(&self.appender, "r".into()).await.unwrap().await.unwrap();
            longest = longest.max(began.elapsed());
            sleep(5 * MILLISECOND).await;
        }
        longest
    }

    fn lease(&self) -> Lease {
        self.cluster.lease(self.cluster.files()[0].id).unwrap()
    }

    fn replica(&self, slot: usize) -> Rc<Node> {
        self.cluster.replicas(&self.lease())[slot].clone()
    }

    async fn status(&self) -> ClusterStatus {
        self.client.call(&Status).await.unwrap()
    }
}

#[test]
fn a_busy_primary_that_both_secondaries_miss_is_left_within_a_quarter_of_a_second() {
    tell(async |scene| {
        let primary = scene.replica(0).machine.clone();
        primary.pause();
        let longest = scene.append_for(SECOND).await;
        assert!(longest < 250 * MILLISECOND, "{longest:?}");
        primary.resume();
    });
}

#[test]
fn a_link_that_stalls_for_a_third_of_a_second_ends_no_lease() {
    tell(async |scene| {
        let (from, to) = (&scene.replica(0).machine.clone(), &scene.replica(1).machine.clone());
        let network = scene.cluster.world.network();
        network.cut(from, to);
        let healing = async {
            sleep(330 * MILLISECOND).await;
            network.heal_link_with_back_off(from, to, Duration::ZERO);
        };
        futures::join!(scene.append_for(2 * SECOND), healing);
        assert_eq!(scene.status().await.failover_count, 0);
    });
}

#[test]
fn a_primary_whose_batches_arrive_is_not_late_though_both_secondaries_wait_for_a_keepalive() {
    tell(async |scene| {
        let [primary, secondaries @ ..] = [0, 1, 2].map(|slot| scene.replica(slot).machine.clone());
        let network = scene.cluster.world.network();
        secondaries.iter().for_each(|secondary| network.raise_firewall(secondary, &primary));
        scene.append_for(300 * MILLISECOND).await;
        assert_eq!(scene.status().await.failover_count, 0);

        // A secondary that can't reach it at all still says so.
        scene.append_for(300 * MILLISECOND).await;
        assert_eq!(scene.status().await.failover_count, 1);
    });
}

#[test]
fn a_server_whose_freezes_grow_from_80_to_300_ms_loses_no_lease_to_a_failover() {
    tell(async |scene| {
        let primary = scene.replica(0).machine.clone();
        let freezing = async {
            for millis in [80, 100, 80, 100, 180, 120, 300, 100, 300] {
                primary.pause();
                sleep(millis * MILLISECOND).await;
                primary.resume();
                sleep(50 * MILLISECOND).await;
            }
        };
        futures::join!(scene.append_for(3 * SECOND), freezing);
        assert_eq!(scene.status().await.failover_count, 0);
    });
}

#[test]
#[should_panic(expected = "a short freeze cost a lease")] // Known bug BP4
fn a_first_freeze_of_300_ms_loses_no_lease_to_a_failover() {
    tell(async |scene| {
        let primary = scene.replica(0).machine.clone();
        let freezing = async {
            primary.pause();
            sleep(300 * MILLISECOND).await;
            primary.resume();
        };
        futures::join!(scene.append_for(SECOND), freezing);
        assert_eq!(scene.status().await.failover_count, 0, "a short freeze cost a lease");
    });
}

#[test]
fn syncs_of_half_a_second_cause_no_failover() {
    for slot in 0..2 {
        tell(async move |scene| {
            let slow = DiskLatency { sync: SECOND / 2..=SECOND / 2, ..DiskLatency::default() };
            let server = scene.replica(slot);
            server.volumes().for_each(|disk| disk.set_latency(slow.clone()));
            scene.append_for(20 * SECOND).await;
            assert_eq!(scene.status().await.failover_count, 0);
            server.volumes().for_each(|disk| disk.set_latency(DiskLatency::default()));
        });
    }
}

#[test]
fn disks_that_all_stall_together_cause_no_failover() {
    tell(async |scene| {
        let disks = || scene.cluster.servers.iter().flat_map(|server| server.volumes());
        let slow = DiskLatency { sync: 2 * SECOND..=2 * SECOND, ..DiskLatency::default() };
        disks().for_each(|disk| disk.set_latency(slow.clone()));
        scene.append_for(10 * SECOND).await;
        assert_eq!(scene.status().await.failover_count, 0);
        disks().for_each(|disk| disk.set_latency(DiskLatency::default()));
    });
}

/// The leader gives a drain 30 s. Only one that is slow may take so long, and not one that a replica has stopped.
#[test]
fn a_hand_over_whose_drain_stops_is_fenced_within_five_seconds() {
    for (slot, is_paused) in [0, 1].into_iter().flat_map(|slot| [(slot, false), (slot, true)]) {
        tell(async move |scene| {
            let disks = || scene.cluster.servers.iter().flat_map(|server| server.volumes());
            let slow = DiskLatency { sync: SECOND / 3..=SECOND / 3, ..DiskLatency::default() };
            disks().for_each(|disk| disk.set_latency(slow.clone()));
            let (lease, victim) = (scene.lease(), scene.replica(slot));
            let set_mode = |mode| SetMode { addr: lease.replicas[2].addr.clone(), mode };
            let watching = async {
                // A primary refuses readers while it drains.
                let tail = Tail { lease: lease.id, from: Offset(0), max_bytes: 0, wait: false };
                let primary = Connection::open(lease.primary().addr.clone(), Identity::client());
                while !matches!(primary.call(&tail, SECOND).await, Err(CallError::Refused(_))) {
                    sleep(MILLISECOND).await;
                }
                match is_paused {
                    true => victim.machine.pause(),
                    false => victim.volumes().for_each(|disk| disk.hang(Hang::Syncs)),
                }
                sleep(5 * SECOND).await;
                assert!(scene.status().await.failovers.iter().any(|it| it.lease == lease.id));
                victim.machine.resume();
                disks().for_each(|disk| disk.end_hang());
            };
            // Each writer begins a little later, so the primary always has batches that wait for a sync.
            let writers = (0..8).map(async |nth| {
                sleep(nth * 50 * MILLISECOND).await;
                scene.append_for(4 * SECOND).await;
            });
            futures::join!(join_all(writers), async {
                sleep(SECOND).await;
                let draining = set_mode(Mode::Draining);
                futures::join!(scene.client.change(&draining), watching).0.unwrap();
            });
            disks().for_each(|disk| disk.set_latency(DiskLatency::default()));
            scene.client.change(&set_mode(Mode::InService)).await.unwrap();
        });
    }
}

#[test]
fn a_disk_that_hangs_while_every_disk_is_slow_loses_its_lease_within_seven_seconds() {
    tell(async |scene| {
        let disks = || scene.cluster.servers.iter().flat_map(|server| server.volumes());
        let slow = DiskLatency { sync: 2 * SECOND..=2 * SECOND, ..DiskLatency::default() };
        disks().for_each(|disk| disk.set_latency(slow.clone()));
        scene.append_for(10 * SECOND).await;

        scene.replica(1).volumes().for_each(|disk| disk.hang(Hang::Syncs));
        let watching = async {
            sleep(7 * SECOND).await;
            assert_eq!(scene.status().await.failover_count, 1);
        };
        futures::join!(scene.append_for(7 * SECOND), watching);
        disks().for_each(|disk| disk.end_hang());
        disks().for_each(|disk| disk.set_latency(DiskLatency::default()));
    });
}

#[test]
fn one_sync_that_does_not_return_ends_its_lease_in_ten_seconds_though_its_disk_finishes_others() {
    tell_with_files(13, async |scene| {
        let (cluster, server) = (&scene.cluster, scene.replica(1));
        let mut others = Vec::new();
        for file in &cluster.files()[1..] {
            let other = scene.client.appender(&file.path).await.unwrap();
            cluster.append(&other, "r".into()).await.unwrap().await.unwrap();
            others.push(other);
        }
        sleep(SECOND / 10).await;

        let stuck = DiskLatency { sync: 100 * SECOND..=100 * SECOND, ..DiskLatency::default() };
        server.volumes().for_each(|disk| disk.set_latency(stuck.clone()));
        let appending = async {
            let (began, record) = (now(), vec![1; cluster.chunk_size().max_record_bytes()]);
            cluster.append(&scene.appender, record.into()).await.unwrap().await.unwrap();
            assert!(began.elapsed() < 10 * SECOND, "{:?}", began.elapsed());
        };
        let keeping_busy = async {
            sleep(20 * MILLISECOND).await;
            server.volumes().for_each(|disk| disk.set_latency(DiskLatency::default()));
            for other in others.iter().cycle().take(1500) {
                cluster.append(other, "r".into()).await.unwrap().await.unwrap();
                sleep(10 * MILLISECOND).await;
            }
        };
        futures::join!(appending, keeping_busy);
        sleep(100 * SECOND).await;
    });
}

#[test]
fn a_connection_for_batches_that_is_black_holed_ends_its_lease_though_keepalives_pass() {
    tell(async |scene| {
        let (from, to) = (&scene.replica(0).machine.clone(), &scene.replica(1).machine.clone());
        let network = scene.cluster.world.network();
        network.cut(from, to);
        let healing = async {
            sleep(5 * MILLISECOND).await;
            network.heal_link_with_back_off(from, to, 60 * SECOND);
        };
        let (longest, ()) = futures::join!(scene.append_for(SECOND), healing);
        assert!(longest < 2500 * MILLISECOND, "{longest:?}");
        assert_eq!(scene.status().await.failover_count, 1);
    });
}

#[test]
fn a_client_that_is_cut_off_from_a_healthy_primary_gets_a_hand_over() {
    tell(async |scene| {
        let primary = &[scene.replica(0).machine.clone()];
        scene.cluster.world.network().partition(primary, std::slice::from_ref(&scene.cluster.operator));
        let longest = scene.append_for(SECOND).await;
        assert!(longest < SECOND, "{longest:?}");
        let status = scene.status().await;
        assert_eq!((status.failover_count, status.lease_move_count), (0, 1));
    });
}

#[test]
fn a_primary_that_neither_a_client_nor_the_leader_can_reach_is_fenced_before_its_heartbeats_are_missed() {
    tell(async |scene| {
        let coordinators = scene.cluster.coordinators.iter().map(|node| node.machine.clone());
        let others: Vec<_> = coordinators.chain([scene.cluster.operator.clone()]).collect();
        scene.cluster.world.network().partition(std::slice::from_ref(&scene.replica(0).machine), &others);
        let longest = scene.append_for(SECOND).await;
        assert!(longest < 2 * SECOND, "{longest:?}");
    });
}

/// Its reports of its peers still arrive, and may come before theirs of it.
#[test]
fn a_server_that_hears_nothing_is_left_within_two_seconds_and_stays_out_of_leases() {
    for slot in 0..3 {
        tell(async move |scene| {
            let Cluster { coordinators, servers, operator, world, .. } = &*scene.cluster;
            let deaf = scene.replica(slot).machine.clone();
            let machines = coordinators.iter().chain(servers).map(|node| &node.machine).chain([operator]);
            machines.filter(|it| it.name() != deaf.name()).for_each(|it| world.network().cut(it, &deaf));
            let longest = scene.append_for(SECOND / 10).await;
            assert!(longest < 2 * SECOND, "{longest:?}");
            for _ in 0..15 {
                let later = scene.append_for(MILLISECOND).await;
                assert!(later < SECOND / 2, "{later:?}");
                sleep(SECOND).await;
            }
        });
    }
}
