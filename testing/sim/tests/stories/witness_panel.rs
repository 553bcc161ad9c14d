//! Who is on the panel of witnesses, and who may answer for a member (S19).

use std::rc::Rc;

use client::Client;
use protocol::level::{Added, Level};
use protocol::messages::housekeeping::{DrainDisk, Forget, ListServers, Mode, SetMode};
use runtime::sleep;
use sim_runtime::{Hang, Image};
use tallyfs_sim::{Cluster, Node, Settings, StoredCluster, Story};

use crate::rolled_back_coordinators::{SECOND, expect_it_waited, has_lost_history, usual};
use crate::witnesses::{
    cut_power, lose_a_change_beside_late_disks, restart, with_servers, with_two_disks_a_server,
};

fn at_level(level: Level, servers: usize) -> Story {
    let mut settings = Settings { disks_by_server: vec![1; servers], ..Settings::plain(1 << 20) };
    settings.cluster.level = level.into();
    Story::on(settings).after(5 * SECOND)
}

fn images_of(nodes: &[Rc<Node>]) -> Vec<Vec<Image>> {
    nodes.iter().map(|node| node.images()).collect()
}

/// The servers, with the panel's members first.
pub(super) fn members_first(cluster: &Cluster) -> Vec<Rc<Node>> {
    let catalog = cluster.leaders_catalog();
    let mut servers = cluster.servers.clone();
    servers.sort_by_key(|it| !catalog.is_witness(catalog.server_at(&it.addr).unwrap()));
    servers
}

async fn drain(client: &Client, servers: &[Rc<Node>]) {
    for server in servers {
        client.change(&SetMode { addr: server.addr.clone(), mode: Mode::Draining }).await.unwrap();
    }
}

async fn until_drained(client: &Client) {
    while client.call(&ListServers).await.unwrap().iter().any(|it| !it.drain_waits_for.is_empty()) {
        sleep(SECOND / 100).await;
    }
}

/// Drains half of the servers, and cuts the site's power as soon as that ends. They are neither started nor forgotten.
fn retire_half_of(servers: usize, level: Level) {
    at_level(level, servers).tell(async move |cluster, client| {
        let retired = &members_first(cluster)[..servers / 2];
        drain(&client, retired).await;
        until_drained(&client).await;
        cut_power(retired);
        cut_power(&cluster.coordinators);
        restart(&cluster.coordinators);
        sleep(30 * SECOND).await;
        client.make_directory("/new").await.expect("drained servers are waited for");
    });
}

#[test]
fn drained_servers_give_their_places_on_the_panel_to_others() {
    retire_half_of(18, Level::NEWEST);
}

#[test]
fn drained_servers_leave_a_panel_that_nobody_else_can_join() {
    retire_half_of(6, Level::OLDEST_RUNNING);
    retire_half_of(6, Level::NEWEST);
}

/// The old images know a panel of six, whose check does without two.
#[test]
fn a_panel_that_has_shrunk_hides_no_change_from_the_old_one() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        at_level(level, 6).tell(async |cluster, client| {
            let old = images_of(&cluster.coordinators);
            cut_power(&cluster.servers[3..]);
            drain(&client, &cluster.servers[3..]).await;
            sleep(5 * SECOND).await;
            cut_power(&cluster.servers[..3]);
            cluster.restore_coordinators(&old);
            restart(&cluster.servers[2..]);
            sleep(20 * SECOND).await;
            assert!(has_lost_history(&client).await);
        });
    }
}

#[test]
fn a_witness_at_a_new_address_is_heard_by_each_leader() {
    for level in [Level::OLDEST_RUNNING, Level::NEWEST] {
        at_level(level, 4).tell(async |cluster, client| {
            cut_power(&cluster.coordinators);
            cut_power(&cluster.servers);
            cluster.start_at_new_address("moved", &cluster.servers[0]);
            restart(&cluster.coordinators);
            sleep(20 * SECOND).await;
            cut_power(&cluster.coordinators);
            restart(&cluster.coordinators);
            restart(&cluster.servers[1..3]);
            sleep(20 * SECOND).await;
            client.make_directory("/new").await.expect("three of four have been heard");
        });
    }
}

/// Has a change confirmed while `unaware` are down. Then `witnesses` stop, the coordinators go back, and `unaware` start.
async fn lose_a_change(cluster: &Cluster, old: &[Vec<Image>], witnesses: &[Rc<Node>], unaware: &[Rc<Node>]) {
    cluster.client().make_directory("/kept").await.unwrap();
    cut_power(witnesses);
    cluster.restore_coordinators(old);
    restart(unaware);
}

async fn expect_a_wait_for(client: &Client, witness: &Rc<Node>) {
    sleep(30 * SECOND).await;
    expect_it_waited(client.stat("/kept").await);
    witness.restart();
    sleep(5 * SECOND).await;
    assert!(has_lost_history(client).await);
}

fn swap_disks(one: &Node, other: &Node) {
    let images = one.images();
    one.restore(&other.images());
    other.restore(&images);
}

#[test]
fn a_server_at_the_address_of_a_witness_does_not_answer_for_it() {
    at_level(Level::NEWEST, 10).tell(async |cluster, client| {
        let servers = members_first(cluster);
        let old = images_of(&cluster.coordinators);
        cut_power(&servers[3..]);
        lose_a_change(cluster, &old, &servers[..3], &servers[3..9]).await;
        swap_disks(&servers[0], &servers[9]);
        servers[0].restart();
        expect_a_wait_for(&client, &servers[9]).await;
    });
}

#[test]
fn a_server_at_the_address_of_a_member_does_not_witness_for_it() {
    at_level(Level::NEWEST, 10).tell(async |cluster, client| {
        let servers = members_first(cluster);
        cut_power(&servers[2..]);
        swap_disks(&servers[2], &servers[9]);
        servers[2].restart();
        sleep(5 * SECOND).await;
        assert!(client.make_directory("/new").await.is_err(), "only two members' disks have it");
        servers[9].restart();
        client.make_directory("/new").await.unwrap();
    });
}

#[test]
fn a_witness_that_is_known_for_an_old_image_does_not_count_as_heard() {
    usual().after(5 * SECOND).tell(async |cluster, client| {
        let (witnesses, unaware) = cluster.servers.split_at(3);
        let image = witnesses[0].images();
        sleep(40 * SECOND).await;
        let old = images_of(&cluster.coordinators);
        cut_power(unaware);
        lose_a_change(cluster, &old, witnesses, unaware).await;
        witnesses[0].restore(&image);
        witnesses[0].restart();
        expect_a_wait_for(&client, &witnesses[1]).await;
    });
}

/// As few servers witness a change as will do. One goes back with the coordinators, so no stamp betrays it, and the rest stay down.
fn take_a_witness_back_with_the_coordinators(servers: usize, racks: usize) {
    with_servers(servers, racks).after(5 * SECOND).tell(async |cluster, client| {
        let servers = members_first(cluster);
        let old = images_of(&cluster.coordinators);
        let image = servers[0].images();
        let mut count = 3;
        cut_power(&servers[count..]);
        while client.make_directory("/kept").await.is_err() {
            servers[count].restart();
            count += 1;
        }
        lose_a_change(cluster, &old, &servers[..count], &servers[count..]).await;
        servers[0].restore(&image);
        servers[0].restart();
        expect_a_wait_for(&client, &servers[1]).await;
    });
}

#[test]
fn a_large_cluster_has_a_witness_to_spare_for_an_image_that_is_not_known() {
    take_a_witness_back_with_the_coordinators(12, 4);
}

#[test]
fn a_small_cluster_has_a_witness_to_spare_for_an_image_that_is_not_known() {
    take_a_witness_back_with_the_coordinators(6, 3);
}

#[test]
fn a_witness_without_the_only_disk_that_saved_a_change_does_not_count_as_heard() {
    with_two_disks_a_server().tell(async |cluster, client| {
        lose_a_change_beside_late_disks(cluster, &client, false).await;
        let error = client.stat("/confirmed").await.unwrap_err().to_string();
        assert!(error.contains(&format!("server forget {} --disk", cluster.servers[0].addr)), "{error}");
    });
}

fn restart_without_first_disks(servers: &[Rc<Node>]) {
    cut_power(servers);
    servers.iter().for_each(|server| server.disks[0].1.hang(Hang::AllCalls));
    restart(servers);
}

#[test]
fn drained_disks_are_not_waited_for_after_a_restart() {
    for pause in [0, 30] {
        with_two_disks_a_server().after(5 * SECOND).tell(async move |cluster, client| {
            for server in &cluster.servers[..2] {
                let listed = client.call(&ListServers).await.unwrap();
                let disk = listed.iter().find(|it| it.addr == server.addr).unwrap().disks[0].disk;
                let drain = DrainDisk { added: Added, addr: server.addr.clone(), disk, is_draining: true };
                client.change(&drain).await.unwrap();
            }
            until_drained(&client).await;
            sleep(pause * SECOND).await;
            cut_power(&cluster.coordinators);
            cut_power(&cluster.servers[2..]);
            restart_without_first_disks(&cluster.servers[..2]);
            restart(&cluster.coordinators);
            restart(&cluster.servers[2..]);
            sleep(30 * SECOND).await;
            client.make_directory("/new").await.unwrap();
        });
    }
}

/// Four servers have two disks each, and the catalog names no panel.
fn from_level_1(stored: &'static str) -> Story {
    Story::on(Settings { disks_by_server: vec![2; 4], stored: Some(stored), ..Settings::plain(1 << 20) })
}

#[test]
fn disks_that_went_before_the_migration_are_not_waited_for() {
    from_level_1("level-1-two-disks-gone").tell(async |cluster, client| {
        restart_without_first_disks(&cluster.servers[..2]);
        sleep(30 * SECOND).await;
        client.make_directory("/new").await.unwrap();
    });
}

/// The first leader mustn't leave the second to think that the disks went before the change.
#[test]
fn disks_that_go_with_the_history_are_waited_for_by_each_leader_of_a_catalog_with_no_panel() {
    for is_forgotten in [false, true] {
        from_level_1("level-1-two-disks").after(30 * SECOND).tell(async move |cluster, client| {
            client.make_directory("/confirmed").await.unwrap();
            sleep(SECOND / 10).await;
            // Only the first disks have seen anything since the migration.
            let stored = StoredCluster::load("level-1-two-disks");
            cut_power(&cluster.servers);
            for (server, images) in cluster.servers.iter().zip(stored.images_of(&cluster.servers)) {
                server.disks[0].1.hang(Hang::AllCalls);
                server.disks[1].1.restore(&images[1]);
            }
            cluster.restore_coordinators(&stored.images_of(&cluster.coordinators));
            restart(&cluster.servers);
            sleep(20 * SECOND).await;
            cut_power(&cluster.coordinators);
            restart(&cluster.coordinators);
            sleep(30 * SECOND).await;
            let error = client.stat("/confirmed").await.unwrap_err().to_string();
            assert!(error.contains("too few chunkservers have been heard"), "{error}");
            let forgets = tallyfs_sim::all_printed_forgets(&client).await;
            assert_eq!(forgets.len(), 4, "{forgets:?}");
            if is_forgotten {
                for forget in forgets {
                    let _ = client.change(&forget).await;
                }
                client.make_directory("/new").await.unwrap();
            }
            cluster.servers[0].disks[0].1.end_hang();
            sleep(10 * SECOND).await;
            assert!(has_lost_history(&client).await);
        });
    }
}

#[test]
fn a_running_server_that_is_held_back_is_not_forgotten() {
    from_level_1("level-1-two-disks").tell(async |cluster, client| {
        cut_power(&cluster.coordinators);
        restart_without_first_disks(&cluster.servers[..2]);
        restart(&cluster.coordinators);
        sleep(30 * SECOND).await;
        let forget = Forget { addr: cluster.servers[0].addr.clone(), disk: None };
        let error = client.change(&forget).await.expect_err("it was forgotten").to_string();
        assert!(error.contains("is running"), "{error}");
        for forget in tallyfs_sim::all_printed_forgets(&client).await {
            assert!(forget.disk.is_some(), "{forget:?}");
            let _ = client.change(&forget).await;
        }
        client.make_directory("/new").await.unwrap();
    });
}

#[test]
fn servers_that_fail_one_after_another_leave_the_panel_but_a_change_keeps_three_witnesses() {
    with_servers(8, 8).tell(async |cluster, client| {
        for server in cluster.servers[3..].chunks(1) {
            cut_power(server);
            sleep(6 * SECOND).await;
        }
        client.make_directory("/new").await.unwrap();
        assert_eq!(cluster.leaders_catalog().witness_panel().members.len(), 4);
        cut_power(&cluster.servers[2..3]);
        sleep(6 * SECOND).await;
        client.make_directory("/unconfirmed").await.expect_err("two servers confirmed a change");
        restart(&cluster.servers[2..]);
        sleep(5 * SECOND).await;
        assert_eq!(cluster.leaders_catalog().witness_panel().members.len(), 8);
    });
}

#[test]
fn a_panel_whose_members_die_together_does_not_shrink() {
    with_servers(7, 7).tell(async |cluster, _| {
        let before = cluster.leaders_catalog().named_witness_panels().clone();
        for server in cluster.servers.chunks(1) {
            cut_power(server);
            sleep(SECOND / 5).await;
        }
        sleep(10 * SECOND).await;
        assert_eq!(*cluster.leaders_catalog().named_witness_panels(), before);
    });
}
