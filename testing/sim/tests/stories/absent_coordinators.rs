//! A majority of the coordinators goes on after a restart without the rest, unless a witness shows that it mustn't (S18).

use std::rc::Rc;

use client::Client;
use protocol::messages::admin::Status;
use protocol::messages::members::FindLeader;
use runtime::sleep;
use sim_runtime::Hang;
use tallyfs_sim::{Cluster, Node, Settings, Story};

use crate::rolled_back_coordinators::{SECOND, accept_loss, append_one, has_lost_history, roll_back, usual};
use crate::witnesses::{cut_power, restart};

#[test]
fn a_majority_serves_soon_after_a_power_cut_with_no_operator() {
    for (coordinators, dead) in [(5, 1), (5, 2), (3, 1)] {
        Story::on(Settings { coordinators, ..Settings::plain(1 << 20) }).tell(
            async move |cluster, client| {
                sleep(3 * SECOND).await;
                client.make_directory("/kept").await.unwrap();
                let mut members = cluster.coordinators.clone();
                members.sort_by_key(|member| member.addr != cluster.leader().addr);
                cut_power(&cluster.servers);
                cut_power(&members);
                restart(&cluster.servers[1..]);
                restart(&members[dead..]);
                let booted = runtime::now();
                while client.stat("/kept").await.is_err() {
                    assert!(
                        booted.elapsed() < 60 * SECOND,
                        "{dead} of {coordinators} have stopped the cluster"
                    );
                }
                append_one(&client).await;
                assert!(booted.elapsed() < 40 * SECOND, "the cluster served after {:?}", booted.elapsed());
            },
        );
    }
}

#[test]
fn a_writer_that_starts_at_the_boot_outlasts_the_wait_for_a_dead_member() {
    usual().tell(async |cluster, _| {
        sleep(3 * SECOND).await;
        cut_power(&cluster.servers);
        cut_power(&cluster.coordinators);
        restart(&cluster.servers[1..]);
        restart(&cluster.coordinators[1..]);
        let writer = cluster.operator_client().appender("/f").await.unwrap();
        writer.append("first").await.unwrap().await.unwrap();
    });
}

/// Restarts all the coordinators but one, and says whether they have a leader 50 s later.
async fn elect_without_one(cluster: &Cluster, client: &Client) -> bool {
    sleep(3 * SECOND).await;
    cut_power(&cluster.coordinators);
    restart(&cluster.coordinators[1..]);
    sleep(50 * SECOND).await;
    let has_leader = client.call(&FindLeader).await.is_ok();
    cluster.coordinators[0].restart();
    sleep(10 * SECOND).await;
    has_leader
}

#[test]
fn a_majority_goes_on_once_the_migration_has_brought_witnesses() {
    crate::migration::stored("level-0").after(30 * SECOND).tell(async |cluster, client| {
        assert!(elect_without_one(cluster, &client).await);
    });
}

/// The positions that the servers report are then far ahead of Raft's indices.
#[test]
fn a_majority_goes_on_after_a_loss_has_been_accepted() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        roll_back(cluster, false, async { client.make_directory("/lost").await.unwrap() }).await;
        accept_loss(&client).await;
        assert!(elect_without_one(cluster, &client).await);
    });
}

/// The other two have heard of its log, and so vote for none that is older, until they give up on it.
#[test]
fn a_majority_goes_on_if_the_member_with_the_newest_log_dies_just_after_the_boot() {
    usual().tell(async |cluster, client| {
        let (leader, others) = stop_with_an_entry_on_the_leader_alone(cluster, &client).await;
        restart(&leader);
        sleep(SECOND).await;
        leader[0].disks[0].1.hang(Hang::AllCalls);
        restart(&others);
        sleep(2 * SECOND).await;
        cut_power(&leader);
        sleep(40 * SECOND).await;
        client.make_directory("/new").await.unwrap();
    });
}

/// A bare majority commits a change, and the site loses power. One of that majority stays down, and the rest of it returns
/// on images from before the change. The members that are running hold the same bytes as if it had never been made.
#[test]
fn a_majority_that_lacks_a_witnessed_change_waits_for_the_member_that_has_it() {
    for (coordinators, old_images_tolerated) in [(3, 2), (5, 2), (5, 1)] {
        let mut settings = Settings { coordinators, ..Settings::plain(1 << 20) };
        settings.coordinator.consensus.old_images_tolerated = old_images_tolerated;
        Story::on(settings).tell(async move |cluster, client| {
            let holder = hide_a_change(cluster, &client).await;
            restart(&cluster.servers);
            sleep(120 * SECOND).await;
            let error = client.stat("/kept").await.unwrap_err();
            assert!(error.to_string().contains("no leader"), "{error}");
            holder.restart();
            sleep(10 * SECOND).await;
            client.stat("/kept").await.unwrap();
            assert!(client.call(&Status).await.unwrap().healthy);
        });
    }
}

/// Leaves every chunkserver down, and the one member that has `/kept`, which it returns.
async fn hide_a_change(cluster: &Cluster, client: &Client) -> Rc<Node> {
    sleep(3 * SECOND).await;
    let members = &cluster.coordinators;
    let (majority, minority) = members.split_at(members.len() / 2 + 1);
    cut_power(minority);
    let old = Vec::from_iter(majority[1..].iter().map(|node| (node, node.images())));
    client.make_directory("/kept").await.unwrap();
    cut_power(&cluster.servers);
    cut_power(majority);
    cluster.restore_coordinators(&[]);
    old.iter().for_each(|(node, images)| node.restore(images));
    restart(&members[1..]);
    members[0].clone()
}

#[test]
fn a_witness_that_returns_after_such_a_majority_has_gone_on_raises_the_alarm() {
    Story::on(Settings { coordinators: 5, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        cut_power(&cluster.servers[..1]);
        hide_a_change(cluster, &client).await;
        restart(&cluster.servers[..1]);
        restart(&cluster.servers[..1]);
        sleep(40 * SECOND).await;
        restart(&cluster.servers[1..]);
        sleep(2 * SECOND).await;
        assert!(has_lost_history(&client).await);
    });
}

/// The member that missed the change has run throughout, and last heard that the history was checked. The server that
/// lets the other go on missed the change too, and the witnesses return just after the election.
#[test]
fn a_member_that_never_restarted_checks_the_history_if_an_old_image_elects_it() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        let mut members = cluster.coordinators.clone();
        members.sort_by_key(|member| member.addr != cluster.leader().addr);
        let machines = Vec::from_iter(members.iter().map(|member| member.machine.clone()));
        let old = members[1].images();
        cut_power(&cluster.servers[..1]);
        sleep(5 * SECOND).await;
        cluster.world.network().partition(&machines[..2], &machines[2..]);
        client.make_directory("/kept").await.unwrap();
        cut_power(&cluster.servers[1..]);
        cut_power(&members[..2]);
        cluster.restore_coordinators(&[]);
        members[1].restore(&old);
        cluster.world.network().reset_connections(&machines[2], 1);
        cluster.world.network().heal();
        members[1].restart();
        cluster.servers[0].restart();
        while client.call(&FindLeader).await.is_err() {}
        let returning = async {
            sleep(SECOND / 2).await;
            restart(&cluster.servers[1..]);
        };
        let (found, ()) = futures::join!(client.stat("/kept"), returning);
        assert!(found.as_ref().is_err_and(|it| it.to_string().contains("lost history")), "{found:?}");
    });
}

/// The leader has an entry that it couldn't commit, and returns only after the others have gone on without it.
#[test]
fn a_copy_of_entries_that_were_never_confirmed_is_only_a_notice() {
    Story::on(Settings { coordinators: 5, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        let (leader, others) = stop_with_an_entry_on_the_leader_alone(cluster, &client).await;
        restart(&others);
        sleep(40 * SECOND).await;
        restart(&leader);
        sleep(10 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        assert!(status.healthy, "{:?}", status.alarms);
        assert!(status.notices.iter().any(|it| it.contains("/replaced-")), "{:?}", status.notices);
    });
}

/// Two of three commit `/unconfirmed` while no witness is up. One goes back to an old image, and the other, which this
/// returns, stays down. Every other node is started.
async fn hide_an_unconfirmed_change(cluster: &Cluster, client: &Client) -> Rc<Node> {
    sleep(3 * SECOND).await;
    client.make_directory("/kept").await.unwrap();
    sleep(2 * SECOND).await;
    let mut members = cluster.coordinators.clone();
    members.sort_by_key(|member| member.addr != cluster.leader().addr);
    cut_power(&cluster.servers);
    cut_power(&members[2..]);
    let old = members[1].images();
    let made = runtime::timeout(2 * SECOND, client.make_directory("/unconfirmed")).await;
    assert!(!matches!(made, Ok(Ok(_))));
    cut_power(&members[..2]);
    cluster.restore_coordinators(&[]);
    members[1].restore(&old);
    restart(&members[1..]);
    restart(&cluster.servers);
    members[0].clone()
}

#[test]
fn one_old_image_loses_no_entry_if_the_other_holder_is_away_for_twenty_seconds() {
    usual().tell(async |cluster, client| {
        let holder = hide_an_unconfirmed_change(cluster, &client).await;
        sleep(20 * SECOND).await;
        holder.restart();
        sleep(10 * SECOND).await;
        client.stat("/unconfirmed").await.unwrap();
        assert!(client.call(&Status).await.unwrap().healthy);
    });
}

#[test]
fn a_late_holder_of_committed_entries_that_were_never_confirmed_keeps_a_copy_and_rejoins() {
    usual().tell(async |cluster, client| {
        let holder = hide_an_unconfirmed_change(cluster, &client).await;
        sleep(50 * SECOND).await;
        client.make_directory("/new").await.unwrap();
        holder.restart();
        sleep(30 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        assert!(status.healthy, "{status:?}");
        assert!(status.notices.iter().any(|it| it.contains("/replaced-")), "{:?}", status.notices);

        // The next leader needs the holder's vote.
        cut_power(std::slice::from_ref(cluster.leader()));
        sleep(5 * SECOND).await;
        client.stat("/kept").await.unwrap();
        client.stat("/new").await.unwrap();
    });
}

/// The holder meets a leader whose history has passed the check, since the witnesses return a little after it.
#[test]
fn a_late_holder_of_a_confirmed_change_leaves_its_directory_as_it_was() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        cut_power(&cluster.servers[..1]);
        let holder = hide_a_change(cluster, &client).await;
        let (dir, disk) = &holder.disks[0];
        let identity = disk.read(dir.join("member")).unwrap();
        restart(&cluster.servers[..1]);
        restart(&cluster.servers[..1]);
        sleep(50 * SECOND).await;
        client.call(&FindLeader).await.unwrap();
        holder.restart();
        sleep(5 * SECOND).await;
        restart(&cluster.servers[1..]);
        sleep(30 * SECOND).await;
        assert!(has_lost_history(&client).await);
        assert_eq!(disk.read(dir.join("member")), Some(identity));
    });
}

/// Returns the leader, and the other members.
async fn stop_with_an_entry_on_the_leader_alone(
    cluster: &Cluster,
    client: &Client,
) -> (Vec<Rc<Node>>, Vec<Rc<Node>>) {
    sleep(3 * SECOND).await;
    let (leader, others): (Vec<_>, Vec<_>) =
        cluster.coordinators.iter().cloned().partition(|member| member.addr == cluster.leader().addr);
    others.iter().for_each(|member| member.disks[0].1.hang(Hang::AllCalls));
    runtime::timeout(SECOND / 2, client.make_directory("/never")).await.unwrap_err();
    cut_power(&cluster.coordinators);
    others.iter().for_each(|member| member.disks[0].1.end_hang());
    (leader, others)
}

#[test]
fn any_three_of_five_serve_however_long_the_others_have_been_away() {
    Story::on(Settings { coordinators: 5, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        let members = &cluster.coordinators;
        sleep(3 * SECOND).await;
        cut_power(&members[..2]);
        sleep(45 * SECOND).await;
        for (stopped, started) in [(2..3, 2..3), (3..5, 0..2)] {
            cut_power(&members[stopped]);
            restart(&members[started]);
            sleep(35 * SECOND).await;
            client.make_directory("/new").await.expect("three of five are running");
        }
    });
}
