//! A wait costs only as much space as it lasted, and no hold outlasts a shortage of space or an operator's new rule (W8).

use client::Client;
use protocol::level::Level;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::GetRetention;
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, PATH, SECOND, append};
use crate::witnesses::{cut_power, restart, set_retention};

fn three_servers_at(level: Level) -> Story {
    let mut settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(CHUNK_BYTES) };
    settings.cluster.level = level.into();
    Story::on(settings).judging_losses()
}

fn chunks(cluster: &Cluster) -> u64 {
    cluster.leaders_catalog().table().total().chunks
}

/// Fills a chunk each second, and gives the most chunks that the file had.
async fn load(cluster: &Cluster, client: &Client, seconds: u32) -> u64 {
    let mut most = 0;
    for _ in 0..seconds {
        tokio::join!(append(cluster, client, "abcd"), sleep(SECOND));
        most = most.max(chunks(cluster));
    }
    most
}

/// Has a seal wait for its third holder.
async fn restart_a_server(cluster: &Cluster, client: &Client, down_seconds: u32) {
    let (_, [_, secondary, _]) = append(cluster, client, "a").await;
    secondary.stop(Stop::Crash);
    sleep(down_seconds * SECOND).await;
    secondary.restart();
}

async fn holds(client: &Client) -> Vec<String> {
    let mut notices = client.call(&Status).await.unwrap().notices;
    notices.retain(|it| it.starts_with("the retention of /queues/0 "));
    notices
}

#[test]
fn retention_goes_on_at_the_rate_of_appends_after_a_short_restart() {
    for level in [Level(2), Level(3), Level::NEWEST] {
        three_servers_at(level).tell(async |cluster, client| {
            set_retention(&client, PATH, Some(10)).await;
            let usual = load(cluster, &client, 20).await;
            restart_a_server(cluster, &client, 8).await;
            let most = load(cluster, &client, 40).await;
            assert!(most <= 2 * usual, "the file had {usual} chunks, and then {most}");
            assert!(load(cluster, &client, 5).await <= usual + 1);
            assert_eq!(holds(&client).await, [""; 0]);
        });
    }
}

/// The wait is for a seal, or for a chunk's servers, and the readers' time to catch up has just begun.
async fn hold(cluster: &Cluster, client: &Client, is_for_seal: bool) {
    set_retention(client, PATH, Some(10)).await;
    append(cluster, client, "abcde").await;
    if is_for_seal {
        tokio::join!(restart_a_server(cluster, client, 90), async {
            sleep(80 * SECOND).await;
            assert!(holds(client).await[0].contains("for a seal"));
        });
    } else {
        client
            .call(&protocol::messages::admin::FailOver {
                lease: cluster.lease(cluster.files()[0].id).unwrap().id,
            })
            .await
            .unwrap();
        sleep(3 * SECOND).await;
        cut_power(&cluster.servers);
        sleep(90 * SECOND).await;
        assert!(holds(client).await[0].contains("servers are all down"));
        restart(&cluster.servers);
    }
    sleep(25 * SECOND).await;
    assert!(chunks(cluster) > 0 && holds(client).await[0].contains("catch up"));
}

#[test]
fn a_hold_is_reported_and_ends_when_an_operator_sets_the_rule() {
    for (level, is_for_seal) in [(Level(3), true), (Level::NEWEST, true), (Level::NEWEST, false)] {
        three_servers_at(level).tell(async move |cluster, client| {
            hold(cluster, &client, is_for_seal).await;
            let info = client.call(&GetRetention { path: PATH.parse().unwrap() }).await.unwrap().unwrap();
            assert_eq!(info.holds.0.map(|it| it.len()), (level == Level::NEWEST).then_some(1));
            set_retention(&client, PATH, Some(10)).await;
            sleep(5 * SECOND).await;
            assert_eq!((chunks(cluster), holds(&client).await), (0, Vec::new()));
        });
    }
}

#[test]
fn a_hold_ends_when_space_is_short() {
    for (level, is_for_seal) in [(Level(3), true), (Level::NEWEST, false)] {
        three_servers_at(level).tell(async move |cluster, client| {
            hold(cluster, &client, is_for_seal).await;
            let disk = &cluster.servers[0].disks[0].1;
            disk.set_capacity(Some(disk.used_bytes() * 11 / 10));
            sleep(8 * SECOND).await;
            assert_eq!(chunks(cluster), 0);
            disk.set_capacity(None);
        });
    }
}

#[test]
fn an_election_begins_no_hold() {
    three_servers_at(Level::NEWEST).tell(async |cluster, client| {
        append(cluster, &client, "abcde").await;
        sleep(100 * SECOND).await;
        set_retention(&client, PATH, Some(5)).await;
        let leader = [cluster.leader().clone()];
        cut_power(&leader);
        restart(&leader);
        sleep(15 * SECOND).await;
        assert!(client.stat(PATH).await.unwrap().file.unwrap().start.0 > 0);
    });
}

#[test]
fn a_move_to_the_same_limits_ends_no_hold() {
    three_servers_at(Level::NEWEST).tell(async |cluster, client| {
        client.make_directory("/archive").await.unwrap();
        set_retention(&client, "/archive", Some(10)).await;
        set_retention(&client, "/queues", Some(10)).await;
        append(cluster, &client, "abcde").await;
        restart_a_server(cluster, &client, 90).await;
        sleep(25 * SECOND).await;
        client.rename(PATH, "/archive/0", false).await.unwrap();
        sleep(20 * SECOND).await;
        assert!(chunks(cluster) > 0, "the move ended the hold");
    });
}

#[test]
fn a_wait_for_servers_goes_on_through_an_election() {
    three_servers_at(Level::NEWEST).tell(async |cluster, client| {
        set_retention(&client, PATH, Some(60)).await;
        append(cluster, &client, "a").await;
        sleep(40 * SECOND).await;
        cut_power(&cluster.servers);
        sleep(150 * SECOND).await;
        let leader = [cluster.leader().clone()];
        cut_power(&leader);
        restart(&leader);
        sleep(80 * SECOND).await;
        restart(&cluster.servers);
        sleep(105 * SECOND).await;
        assert!(chunks(cluster) > 0, "the wait before the election was forgotten");
    });
}
