//! What an operator does to the membership, on purpose or by mistake.

use protocol::Refusal;
use protocol::messages::members::{AddMember, RemoveMember};
use rpc::CallError;
use tallyfs_consensus::{Config, StartError};

use crate::cluster::{Cluster, Node};

#[test]
fn a_cluster_grows_from_one_member_and_sheds_its_leader() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 1).await;
        for name in ["b", "c", "d"] {
            let node = Node::new(&world, name);
            let add = AddMember { addr: node.addr.clone() };
            assert!(matches!(cluster.call(&add).await, Err(CallError::Refused(Refusal::Unavailable(_)))));
            cluster.nodes.push(node.clone());
            cluster.start(&node);
            cluster.until("it to be added", async || cluster.call(&add).await.is_ok()).await;
            cluster.converge().await;
        }
        while cluster.nodes.len() > 1 {
            let addr = cluster.leader().await.addr;
            cluster.call(&RemoveMember { addr: addr.clone() }).await.unwrap();
            cluster.nodes.retain(|node| node.addr != addr);
            cluster.converge().await;
        }
        let last = RemoveMember { addr: cluster.nodes[0].addr.clone() };
        assert!(matches!(cluster.call(&last).await, Err(CallError::Refused(Refusal::Invalid(_)))));
    });
}

#[test]
fn a_removal_that_would_leave_no_quorum_is_refused() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [_, up, down] = cluster.roles().await;
        down.machine.crash();
        assert!(cluster.call(&RemoveMember { addr: up.addr }).await.is_err());
        cluster.call(&RemoveMember { addr: down.addr.clone() }).await.unwrap();
        assert!(cluster.member(&down).await.is_none());
    });
}

#[test]
fn a_directory_of_another_member_or_cluster_is_refused() {
    sim_runtime::run(1, |world| async move {
        let cluster = Cluster::new(&world, 3).await;
        let [first, second, _] = cluster.roles().await;
        let (own_image, neighbours_image) = (first.machine.disk().image(), second.machine.disk().image());
        let start_on = async |image| {
            first.machine.cut_power();
            first.machine.disk().restore(image);
            cluster.start(&first);
            cluster.until("a refusal", async || first.failure.borrow().is_some()).await;
            first.failure.take().unwrap()
        };
        assert!(matches!(start_on(&neighbours_image).await, StartError::OtherAddr { .. }));

        for node in &cluster.nodes {
            node.machine.cut_power();
            node.machine.disk().wipe();
        }
        Cluster::blank(&world, "m", 3, Config::default()).init().await;
        assert!(matches!(start_on(&own_image).await, StartError::OtherCluster { .. }));
    });
}

#[test]
fn a_member_that_is_still_starting_can_be_added() {
    sim_runtime::run(1, |world| async move {
        let mut cluster = Cluster::new(&world, 3).await;
        let node = Node::new(&world, "late");
        cluster.nodes.push(node.clone());
        let starting = async {
            runtime::sleep(crate::cluster::millis(500)).await;
            cluster.start(&node);
        };
        let add = AddMember { addr: node.addr.clone() };
        futures::future::join(cluster.call(&add), starting).await.0.unwrap();
    });
}
