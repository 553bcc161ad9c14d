//! A coordinator that is out of touch goes on naming the last leader that it knew. Callers must still find the real one.

use std::rc::Rc;
use std::time::Duration;

use protocol::messages::admin::Status;
use protocol::messages::members::{FindLeader, RemoveMember};
use rpc::{Connection, Identity};
use runtime::sleep;
use sim_runtime::Machine;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);

/// Gives `fault` the leader and then the other four, in the order in which every node's configuration lists them. The
/// fault leaves the last three a quorum. Half a minute later every server must be up, and an append must succeed.
fn expect_appends_to_go_on_after(fault: impl AsyncFn(&Cluster, [Rc<Node>; 5]) + Copy + 'static) {
    for seed in 0..3 {
        Story::on(Settings { coordinators: 5, ..Settings::plain(1 << 20) }).seed(seed).run(
            async move |cluster| {
                let appender = cluster.operator_client().appender("/queues/0").await.unwrap();
                let append = async || cluster.append(&appender, vec![1].into()).await.unwrap().await;
                append().await.unwrap();
                let mut members = cluster.coordinators.clone();
                let leader = members.iter().position(|it| it.addr == cluster.leader().addr).unwrap();
                members.rotate_left(leader);

                fault(&cluster, members.clone().try_into().ok().unwrap()).await;
                sleep(30 * SECOND).await;

                let mut new_leader = None;
                for member in &members[2..] {
                    let connection = Connection::open(member.addr.clone(), Identity::client());
                    if connection.call(&FindLeader, SECOND).await.is_ok() {
                        new_leader = Some(connection);
                    }
                }
                let new_leader = new_leader.expect("the other three elect a leader");
                let servers_up = new_leader.call(&Status, 5 * SECOND).await.unwrap().servers_up;
                let appended = append().await;
                assert!(
                    servers_up == cluster.servers.len() && appended.is_ok(),
                    "{} leads, but {servers_up} of {} servers have found it, and an append gave {appended:?}",
                    new_leader.addr(),
                    cluster.servers.len(),
                );
            },
        );
    }
}

fn machines(nodes: &[Rc<Node>]) -> Vec<Machine> {
    nodes.iter().map(|node| node.machine.clone()).collect()
}

async fn remove(cluster: &Cluster, member: &Node) {
    cluster.operator_client().change(&RemoveMember { addr: member.addr.clone() }).await.unwrap();
}

#[test]
fn a_removed_coordinator_that_stays_down_hides_no_leader() {
    expect_appends_to_go_on_after(async |cluster, [leader, removed, ..]| {
        removed.stop(Stop::PowerCut);
        remove(cluster, &removed).await;
        leader.stop(Stop::Crash);
    });
}

#[test]
fn a_removed_coordinator_that_is_started_again_hides_no_leader() {
    expect_appends_to_go_on_after(async |cluster, [leader, removed, ..]| {
        removed.stop(Stop::PowerCut);
        remove(cluster, &removed).await;
        removed.restart();
        sleep(5 * SECOND).await;
        leader.stop(Stop::Crash);
    });
}

#[test]
fn a_coordinator_that_is_cut_off_from_the_others_hides_no_leader() {
    expect_appends_to_go_on_after(async |cluster, members| {
        cluster.world.network().partition(&machines(&members[1..2]), &machines(&members[2..]));
        members[0].stop(Stop::Crash);
    });
}

#[test]
fn two_coordinators_on_the_small_side_of_a_partition_hide_no_leader() {
    expect_appends_to_go_on_after(async |cluster, members| {
        cluster.world.network().partition(&machines(&members[..2]), &machines(&members[2..]));
    });
}
