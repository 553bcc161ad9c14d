//! `init`, given only one of the addresses that every member was started with. Any one is enough for other commands.

use protocol::Addr;
use tallyfs_consensus::Config;

use crate::cluster::{Cluster, seconds};
use crate::test_machine::{Put, TestMachine};

async fn init(addrs: &[Addr]) -> bool {
    tallyfs_consensus::init::<TestMachine>(addrs, Put::default(), None).await.is_ok()
}

#[test]
fn init_through_one_of_five_members_does_not_leave_the_other_four_out() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::blank(&world, "m", 5, Config::default());
        let has_formed = init(&cluster.addrs()[..1]).await;
        runtime::sleep(seconds(10)).await;
        let joined = cluster.nodes.iter().filter(|it| it.consensus().unwrap().cluster().is_some()).count();
        assert_eq!(joined, if has_formed { 5 } else { 0 }, "members in the cluster");
    });
}

/// One of three is wiped while another is down, so there is no leader to take it in, and every command says to check
/// "that `init` was run".
fn expect_no_second_cluster(addrs_given: usize) {
    sim_runtime::run(1, move |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        cluster.commit(5).await;
        let [wiped, down, survivor] = cluster.roles().await;
        [&wiped, &down].into_iter().for_each(|node| node.machine.cut_power());
        wiped.machine.disk().wipe();
        cluster.start(&wiped);
        runtime::sleep(seconds(5)).await;

        let addrs = [&wiped, &down, &survivor].map(|node| node.addr.clone());
        assert!(!init(&addrs[..addrs_given]).await, "the wiped member began a second cluster");
        cluster.start(&down);
        cluster.converge().await;
    });
}

#[test]
fn a_wiped_member_starts_no_second_cluster_if_init_names_everyone() {
    expect_no_second_cluster(3);
}

#[test]
fn a_wiped_member_starts_no_second_cluster_if_init_names_it_alone() {
    expect_no_second_cluster(1);
}
