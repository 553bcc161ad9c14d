//! Directories that hold different histories of one cluster, as after a restore. None is ever overwritten (S17).

mod kept_copies;
mod newer_directories;

use std::path::{Path, PathBuf};

use protocol::Addr;
use rpc::Identity;
use tallyfs_consensus::{Backup, StartError};

use crate::cluster::{Cluster, DIR, Node, seconds};
use crate::test_machine::TestMachine;

async fn back_up(cluster: &Cluster) -> Backup<TestMachine> {
    let leader = cluster.leader().await;
    Backup { cluster: leader.consensus().unwrap().cluster().unwrap(), machine: leader.state().unwrap() }
}

async fn restore(backup: Backup<TestMachine>, node: &Node, members: Vec<Addr>) {
    node.machine.disk().wipe();
    let addr = node.addr.clone();
    let restoring = async move { backup.restore(DIR.as_ref(), &addr, &members, Identity::default()).await };
    node.machine.run(restoring).await.unwrap();
    node.machine.crash();
}

fn stop_all(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| node.machine.cut_power());
}

async fn failure_of(cluster: &Cluster, node: &Node) -> StartError {
    cluster.until("it to stop", async || node.failure.borrow().is_some()).await;
    node.machine.crash();
    node.failure.take().unwrap()
}

#[test]
fn a_restore_gives_way_to_members_that_were_down_and_return_with_their_data() {
    for (size, named) in [(3, 3), (3, 1), (5, 5)] {
        sim_runtime::run(1, move |world| async move {
            let cluster = Cluster::new(&world, size).await;
            let (backup, restored) = (back_up(&cluster).await, &cluster.nodes[0]);
            cluster.commit(5).await;
            stop_all(&cluster);
            restore(backup, restored, cluster.addrs()[..named].to_vec()).await;
            cluster.start(restored);
            cluster.stays_leaderless().await;

            cluster.start_all();
            assert!(matches!(failure_of(&cluster, restored).await, StartError::RestoredBesideData { .. }));
            restored.machine.disk().wipe();
            cluster.start(restored);
            cluster.converge().await;
        });
    }
}

#[test]
fn a_restore_that_names_one_of_three_members_makes_no_cluster_of_one() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let (backup, restored) = (back_up(&cluster).await, &cluster.nodes[0]);
        stop_all(&cluster);
        cluster.nodes.iter().for_each(|node| node.machine.disk().wipe());
        restore(backup, restored, vec![restored.addr.clone()]).await;
        cluster.start_all();
        assert!(matches!(failure_of(&cluster, restored).await, StartError::RestoredWithout { .. }));
    });
}

#[test]
fn a_directory_from_before_a_restore_is_left_alone_by_the_restored_group() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let backup = back_up(&cluster).await;
        cluster.commit(5).await;
        cluster.converge().await;
        stop_all(&cluster);
        let old = &cluster.nodes[2];
        let image = old.machine.disk().image();
        cluster.nodes.iter().for_each(|node| node.machine.disk().wipe());
        restore(backup, &cluster.nodes[0], cluster.addrs()).await;
        let restored = Cluster { checker: Default::default(), ..cluster.clone() };
        restored.start_all();
        restored.converge().await;

        old.machine.cut_power();
        old.machine.disk().restore(&image);
        let files = old.machine.disk().files();
        restored.start(old);
        assert!(matches!(failure_of(&restored, old).await, StartError::Superseded { .. }));
        assert_eq!(old.machine.disk().files(), files);
        restored.commit(1).await;
    });
}

fn copies_kept_by(node: &Node) -> Vec<PathBuf> {
    node.machine.disk().names(DIR, |name| name.starts_with("replaced-").then(|| Path::new(DIR).join(name)))
}

async fn change_leader(cluster: &Cluster, times: usize) {
    for _ in 0..times {
        let leader = cluster.leader().await;
        let consensus = leader.consensus().unwrap();
        leader.machine.run(async move { consensus.step_down().await }).await;
        cluster.commit(1).await;
        runtime::sleep(seconds(2)).await;
    }
}
