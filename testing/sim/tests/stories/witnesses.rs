//! Coordinators that have lost a confirmed change raise the alarm, or wait for the servers that could show the loss (S19).

use std::rc::Rc;

use client::{Client, Error};
use protocol::Rights;
use protocol::level::Level;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Forget, ListServers, Mode, Retention, SetMode, SetRetention};
use protocol::messages::members::RemoveMember;
use protocol::messages::tokens::RevokeToken;
use runtime::sleep;
use sim_runtime::Hang;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::rolled_back_coordinators::{
    PATH, SECOND, append_one, count_records, expect_it_waited, has_lost_history, roll_back, roll_back_unseen,
    usual,
};

pub(super) fn cut_power(nodes: &[Rc<Node>]) {
    nodes.iter().for_each(|node| node.stop(Stop::PowerCut));
}

pub(super) fn restart(nodes: &[Rc<Node>]) {
    nodes.iter().for_each(|node| node.restart());
}

pub(super) async fn set_retention(client: &Client, path: &str, age_seconds: Option<u32>) {
    let node = client.revision(Some(&path.parse().unwrap())).await.unwrap().node.unwrap();
    let retention = Some(Retention::new(age_seconds.map(|age| age * SECOND), None));
    client.change(&SetRetention { path: path.parse().unwrap(), node, retention }).await.unwrap();
}

/// The chunkservers are down for `seconds_down` after the rollback, so the old rule may fall due before any has reported.
fn undo_a_rule_to_keep_forever(seconds_down: u32) {
    usual().tell(async move |cluster, client| {
        let images = || Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        append_one(&client).await;
        set_retention(&client, PATH, Some(600)).await;
        sleep(300 * SECOND).await;
        let old = images();
        set_retention(&client, PATH, None).await;
        let newest = images();
        cut_power(&cluster.servers);
        cluster.restore_coordinators(&old);
        sleep(seconds_down * SECOND).await;
        restart(&cluster.servers);
        sleep(900 * SECOND).await;
        assert_eq!(client.call(&Status).await.unwrap().chunks, 1, "the old rule has dropped the record");
        assert!(has_lost_history(&client).await);

        cluster.restore_coordinators(&newest);
        sleep(20 * SECOND).await;
        assert_eq!(count_records(&client).await, Ok(1));
        assert!(client.call(&Status).await.unwrap().healthy);
    });
}

#[test]
fn old_images_do_not_undo_a_rule_to_keep_forever() {
    undo_a_rule_to_keep_forever(0);
}

#[test]
fn an_old_rule_drops_nothing_while_the_history_is_unchecked() {
    undo_a_rule_to_keep_forever(900);
}

/// Retention also waits for a chunk's servers (W8). Here they are up, so only the check of the history holds it back.
#[test]
fn an_old_rule_drops_nothing_from_servers_that_missed_its_change_while_the_witnesses_are_down() {
    usual().tell(async |cluster, client| {
        let images = || Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        append_one(&client).await;
        set_retention(&client, PATH, Some(600)).await;
        sleep(300 * SECOND).await;
        let chunk = client.locate(PATH).await.unwrap().remove(0);
        let is_holder = |server: &Rc<Node>| chunk.holders.iter().any(|holder| holder.addr == server.addr);
        let (holders, witnesses): (Vec<_>, Vec<_>) = cluster.servers.iter().cloned().partition(is_holder);
        cut_power(&holders);
        sleep(5 * SECOND).await;
        let old = images();
        set_retention(&client, PATH, None).await;
        let newest = images();
        cut_power(&witnesses);
        cluster.restore_coordinators(&old);
        restart(&holders);
        sleep(900 * SECOND).await;
        assert!(!has_lost_history(&client).await, "a holder has seen the change");
        assert_eq!(client.call(&Status).await.unwrap().chunks, 1, "the old rule has dropped the record");

        restart(&witnesses);
        sleep(20 * SECOND).await;
        assert!(has_lost_history(&client).await);
        cluster.restore_coordinators(&newest);
        sleep(20 * SECOND).await;
        assert_eq!(count_records(&client).await, Ok(1));
    });
}

/// Every chunkserver stays up, but no lease is granted after the change.
#[test]
fn a_revocation_that_no_grant_follows_is_not_lost_in_silence() {
    Story::on(Settings { secured: true, ..Settings::plain(1 << 20) }).tell(async |cluster, _| {
        let token = cluster.create_token(Rights::ADMIN, "/").await;
        sleep(3 * SECOND).await;
        let old = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        cluster.operator_client().change(&RevokeToken { id: token.id }).await.unwrap();
        sleep(600 * SECOND).await;
        cluster.restore_coordinators(&old);
        sleep(60 * SECOND).await;
        let made = cluster.client_of(token).make_directory("/new").await;
        let is_healthy = cluster.operator_client().call(&Status).await.unwrap().healthy;
        assert!(made.is_err() && !is_healthy, "a revoked token's mkdir: {made:?}; healthy: {is_healthy}");
    });
}

#[test]
fn the_removal_of_a_member_is_not_lost_in_silence() {
    Story::on(Settings { coordinators: 4, ..Settings::plain(1 << 20) }).tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        let follower = cluster.coordinators.iter().find(|node| node.addr != cluster.leader().addr).unwrap();
        let removal = RemoveMember { addr: follower.addr.clone() };
        roll_back(cluster, true, async { client.change(&removal).await.unwrap() }).await;
        assert!(has_lost_history(&client).await);
    });
}

/// Only the first three servers are up when a record is appended. The coordinators then go back to before that, and only
/// `returning` are started. The first of those comes a little after the rest.
async fn read_after_a_grant_that_three_saw(cluster: &Cluster, returning: &[Rc<Node>]) -> Result<u64, Error> {
    let client = cluster.client();
    sleep(3 * SECOND).await;
    cut_power(&cluster.servers[3..]);
    sleep(5 * SECOND).await;
    let old = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
    append_one(&client).await;
    cut_power(&cluster.servers[..3]);
    cluster.restore_coordinators(&old);
    sleep(10 * SECOND).await;
    restart(&returning[1..]);
    let returning_late = async {
        sleep(2 * SECOND).await;
        returning[0].restart();
    };
    // A reader's false end of file would fail the checkers, so this asks for the file's size.
    let (entry, ()) = futures::join!(client.stat(PATH), returning_late);
    Ok(entry?.file.unwrap().records)
}

/// Every running node holds just what it would if the record had never been appended.
#[test]
fn a_leader_that_can_hear_no_witness_answers_nothing_and_names_the_servers_that_it_needs() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        let mut settings = Settings::plain(1 << 20);
        settings.cluster.level = level.into();
        Story::on(settings).tell(async |cluster, client| {
            expect_it_waited(read_after_a_grant_that_three_saw(cluster, &cluster.servers[3..]).await);
            sleep(600 * SECOND).await;
            let error = client.stat(PATH).await.unwrap_err().to_string();
            let are_named = Vec::from_iter(cluster.servers.iter().map(|it| error.contains(&*it.addr)));
            assert_eq!(are_named, [true, true, true, false, false, false], "{error}");
            assert!(error.contains("server forget"), "{error}");
            let alarms = client.call(&Status).await.unwrap().alarms;
            assert!(alarms.iter().any(|alarm| error.contains(alarm)), "{alarms:?}");
            cluster.servers[0].restart();
            sleep(2 * SECOND).await;
            assert!(has_lost_history(&client).await);
        });
    }
}

#[test]
fn forgetting_one_witness_does_not_end_the_wait_for_the_others() {
    usual().tell(async |cluster, client| {
        expect_it_waited(read_after_a_grant_that_three_saw(cluster, &cluster.servers[3..]).await);
        for server in &cluster.servers[..3] {
            expect_it_waited(client.stat(PATH).await);
            let _ = client.change(&Forget { addr: server.addr.clone(), disk: None }).await;
        }
        client.make_directory("/new").await.unwrap();
    });
}

pub(super) fn with_servers(count: usize, racks: usize) -> Story {
    Story::on(Settings { disks_by_server: vec![1; count], racks, ..Settings::plain(1 << 20) })
}

/// The panel has moved to other servers by the time of the change, and the old images know only the first panel.
#[test]
fn the_panel_follows_the_running_servers_and_its_old_members_show_that_it_has() {
    with_servers(18, 3).tell(async |cluster, client| {
        sleep(5 * SECOND).await;
        let old = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
        let (early, last) = cluster.servers.split_at(15);
        for server in early {
            server.stop(Stop::PowerCut);
            sleep(6 * SECOND).await;
        }
        client.make_directory("/kept").await.unwrap();
        cut_power(last);
        cluster.restore_coordinators(&old);
        restart(early);
        sleep(30 * SECOND).await;
        assert!(has_lost_history(&client).await);
    });
}

/// Cuts the site's power, and starts all but one coordinator and one rack. Gives that rack's servers.
async fn lose_a_coordinator_and_a_rack(cluster: &Cluster, client: &Client) -> Vec<Rc<Node>> {
    sleep(5 * SECOND).await;
    let listed = client.call(&ListServers).await.unwrap();
    let is_dead = |node: &Rc<Node>| listed.iter().any(|it| it.addr == node.addr && it.rack == listed[0].rack);
    let (dead, alive): (Vec<_>, Vec<_>) = cluster.servers.iter().cloned().partition(is_dead);
    cut_power(&cluster.servers);
    cut_power(&cluster.coordinators);
    restart(&alive);
    restart(&cluster.coordinators[1..]);
    sleep(35 * SECOND).await;
    dead
}

#[test]
fn a_power_cut_that_kills_a_coordinator_and_a_rack_needs_no_operator() {
    for (servers, racks) in [(4, 4), (6, 6), (12, 4), (20, 5)] {
        with_servers(servers, racks).tell(async |cluster, client| {
            lose_a_coordinator_and_a_rack(cluster, &client).await;
            append_one(&client).await;
        });
    }
}

async fn append_without_a_rack(cluster: &Rc<Cluster>, client: Client) {
    lose_a_coordinator_and_a_rack(cluster, &client).await;
    append_one(&client).await;
}

#[test]
#[should_panic(expected = "too few chunkservers have been heard")] // Known bug H1450
fn a_power_cut_that_kills_two_servers_of_six_needs_no_operator() {
    with_servers(6, 3).tell(append_without_a_rack);
}

#[test]
fn a_power_cut_that_kills_two_servers_of_six_needs_no_operator_if_restarts_are_trusted() {
    with_servers(6, 3).trusting_restarts().tell(append_without_a_rack);
}

#[test]
fn a_small_cluster_that_restarts_without_a_rack_names_its_servers_and_goes_on_once_they_are_forgotten() {
    for (servers, racks) in [(5, 3), (6, 3)] {
        with_servers(servers, racks).tell(async |cluster, client| {
            let dead = lose_a_coordinator_and_a_rack(cluster, &client).await;
            expect_it_waited(client.stat(PATH).await);
            let forgets = tallyfs_sim::all_printed_forgets(&client).await;
            assert!(forgets.iter().map(|it| &it.addr).eq(dead.iter().map(|it| &it.addr)), "{forgets:?}");
            for forget in forgets {
                // Each but the last is made and not yet confirmed.
                let _ = client.change(&forget).await;
            }
            append_one(&client).await;
        });
    }
}

#[test]
fn one_witness_among_servers_that_know_nothing_is_enough() {
    usual().tell(async |cluster, _| {
        let error = read_after_a_grant_that_three_saw(cluster, &cluster.servers[2..]).await.unwrap_err();
        assert!(error.to_string().contains("lost history"), "{error}");
    });
}

#[test]
fn the_check_waits_for_the_last_server_since_that_may_be_the_only_witness() {
    usual().tell(async |cluster, client| {
        sleep(3 * SECOND).await;
        let (witness, others) = cluster.servers.split_first().unwrap();
        let old = Vec::from_iter(others.iter().map(|server| server.images()));
        roll_back_unseen(cluster, async { client.make_directory("/kept").await.unwrap() }).await;
        others.iter().zip(&old).for_each(|(server, images)| server.restore(images));
        restart(others);
        let returning_late = async {
            sleep(2 * SECOND).await;
            witness.restart();
        };
        let (found, ()) = futures::join!(client.stat("/kept"), returning_late);
        assert!(found.as_ref().is_err_and(|it| it.to_string().contains("lost history")), "{found:?}");
    });
}

#[test]
fn blank_servers_do_not_vouch_for_an_old_history() {
    for first_blank in [1, 0] {
        usual().tell(async move |cluster, client| {
            roll_back_unseen(cluster, async { client.make_directory("/kept").await.unwrap() }).await;
            for server in &cluster.servers[first_blank..] {
                server.disks[0].1.wipe();
                server.restart();
            }
            sleep(60 * SECOND).await;
            expect_it_waited(client.stat("/kept").await);
        });
    }
}

async fn is_change_confirmed(client: &Client) -> bool {
    match client.make_directory("/new").await {
        Ok(()) => true,
        Err(Error::Unknown(why)) if why.contains("could yet be undone") => false,
        Err(other) => panic!("a change that was made is reported as {other:?}"),
    }
}

#[test]
fn a_change_is_confirmed_only_by_as_many_witnesses_as_its_panel_needs() {
    for (servers, needed) in [(3, 2), (4, 3), (6, 3), (7, 4)] {
        with_servers(servers, 3).tell(async move |cluster, client| {
            sleep(3 * SECOND).await;
            cut_power(&cluster.servers);
            sleep(10 * SECOND).await;
            for server in &cluster.servers[..needed] {
                assert!(!is_change_confirmed(&client).await);
                server.restart();
            }
            assert!(is_change_confirmed(&client).await);
        });
    }
}

#[test]
fn a_change_with_no_witness_is_confirmed_only_by_four_coordinators_or_all() {
    for (coordinators, down, is_confirmed) in [(3, 0, true), (3, 1, false), (5, 1, true), (5, 2, false)] {
        Story::on(Settings { coordinators, ..Settings::plain(1 << 20) }).tell(
            async move |cluster, client| {
                sleep(3 * SECOND).await;
                cut_power(&cluster.servers);
                sleep(10 * SECOND).await;
                for server in &cluster.servers {
                    let _ = client.change(&Forget { addr: server.addr.clone(), disk: None }).await;
                }
                cut_power(&cluster.coordinators[..down]);
                sleep(10 * SECOND).await;
                assert_eq!(
                    is_change_confirmed(&client).await,
                    is_confirmed,
                    "{down} of {coordinators} are down"
                );
                cluster.servers[0].restart();
                client.make_directory("/new").await.unwrap();
            },
        );
    }
}

#[test]
fn witnesses_that_are_dead_or_hung_hold_up_neither_a_grant_nor_a_change() {
    for servers in [4, 9] {
        let settings = Settings { disks_by_server: vec![1; servers], ..Settings::plain(1 << 20) };
        Story::on(settings).tell(async move |cluster, client| {
            sleep(3 * SECOND).await;
            for server in &cluster.servers[3..] {
                client.change(&SetMode { addr: server.addr.clone(), mode: Mode::Draining }).await.unwrap();
            }
            cluster.servers[3].disks[0].1.hang(Hang::Syncs);
            cut_power(&cluster.servers[4..]);
            let began = runtime::now();
            append_one(&client).await;
            assert!(began.elapsed() < SECOND / 20, "a first append took {:?}", began.elapsed());
            client.make_directory("/new").await.unwrap();
            assert!(began.elapsed() < 2 * SECOND, "a change took {:?}", began.elapsed());
        });
    }
}

/// The coordinators go back to before a change, and each server starts with its first disk hung.
pub(super) async fn lose_a_change_beside_late_disks(
    cluster: &Cluster,
    client: &Client,
    is_on_second_disks: bool,
) {
    sleep(3 * SECOND).await;
    let old = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
    let restart_without = |late: usize| {
        for server in &cluster.servers {
            server.disks[1 - late].1.end_hang();
            server.disks[late].1.hang(Hang::AllCalls);
            server.restart();
        }
    };
    if !is_on_second_disks {
        cut_power(&cluster.servers);
        restart_without(1);
        sleep(5 * SECOND).await;
    }
    client.make_directory("/confirmed").await.unwrap();
    if !is_on_second_disks {
        // Two witnesses confirm it, and the story needs the first server to be one.
        sleep(SECOND / 10).await;
    }
    cut_power(&cluster.servers);
    cluster.restore_coordinators(&old);
    restart_without(0);
    sleep(20 * SECOND).await;
}

pub(super) fn with_two_disks_a_server() -> Story {
    Story::on(Settings { disks_by_server: vec![2; 4], ..Settings::plain(1 << 20) })
}

#[test]
fn any_one_disk_of_a_witness_shows_lost_history() {
    with_two_disks_a_server().tell(async |cluster, client| {
        lose_a_change_beside_late_disks(cluster, &client, true).await;
        assert!(has_lost_history(&client).await);
    });
}

#[test]
fn a_disk_that_opens_after_the_log_has_passed_its_position_still_shows_lost_history() {
    with_two_disks_a_server().tell(async |cluster, client| {
        lose_a_change_beside_late_disks(cluster, &client, false).await;
        for forget in tallyfs_sim::all_printed_forgets(&client).await {
            let _ = client.change(&forget).await;
        }
        for nth in 0..50 {
            client.make_directory(&format!("/later-{nth}")).await.unwrap();
        }
        cluster.servers[0].disks[0].1.end_hang();
        for seconds in [10, 300] {
            sleep(seconds * SECOND).await;
            assert!(has_lost_history(&client).await);
        }
    });
}
