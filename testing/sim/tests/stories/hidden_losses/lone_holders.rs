//! A primary seals a lease alone, and then can't give one of its frames (S13).

use std::rc::Rc;

use client::Client;
use protocol::Handle;
use protocol::messages::admin::Status;
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;

fn without_a_cache() -> Story {
    let mut settings = Settings::plain(1 << 20);
    settings.chunkserver.store.cache_bytes = 0;
    Story::on(settings)
}

/// The long frame "c" reaches only the primary, whose secondaries then stop. Its writer sends it again.
async fn seal_alone(cluster: &Cluster, client: &Client, servers: &[Rc<Node>; 3], damage: impl FnOnce()) {
    servers[1..].iter().for_each(|server| server.machine.pause());
    let appender = client.appender(PATH).await.unwrap();
    let resent = cluster.append(&appender, vec![b'c'; 100_000].into()).await.unwrap();
    sleep(SECOND / 20).await;
    servers[1..].iter().for_each(|server| server.stop(Stop::PowerCut));
    damage();
    resent.await.unwrap();
}

/// It is too much for the log's parity to mend.
fn damage_the_long_frame(server: &Node, handle: Handle, is_rot: bool) {
    let replica = server.stored_replica(handle).unwrap();
    for position in (20_000..90_000).step_by(4096) {
        if is_rot { replica.rot(position) } else { replica.make_bad_sector(position) }
    }
    replica.disk.evict();
}

#[test]
fn a_frame_beyond_the_last_commit_mark_is_cut_with_no_operator() {
    for (is_rot, returning_count) in [(true, 2), (false, 2), (true, 1), (false, 0)] {
        without_a_cache().tell(async move |cluster, client| {
            let (lease, servers) = append(cluster, &client, "ab").await;
            let damage = || damage_the_long_frame(&servers[0], lease.id.handle(lease.first), is_rot);
            seal_alone(cluster, &client, &servers, damage).await;
            servers[1..][..returning_count].iter().for_each(|server| server.restart());
            sleep(60 * SECOND).await;
            assert_eq!(read(&client).await, ("abc".to_owned(), None), "{is_rot} {returning_count}");
            servers[1..][returning_count..].iter().for_each(|server| server.restart());
            expect_a_healthy_file(&client, "abc").await;
        });
    }
}

#[test]
fn an_acknowledged_frame_is_not_cut_though_two_old_images_deny_it() {
    without_a_cache().damaging_disks().judging_losses().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "a").await;
        let images = [servers[1].images(), servers[2].images()];
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, vec![b'b'; 100_000].into()).await.unwrap().await.unwrap();
        let damage = || damage_the_long_frame(&servers[0], lease.id.handle(lease.first), true);
        seal_alone(cluster, &client, &servers, damage).await;
        for (server, images) in servers[1..].iter().zip(&images) {
            server.restore(images);
            server.restart();
        }
        sleep(120 * SECOND).await;
        assert!(read(&client).await.1.is_some());
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert!(alarms.iter().any(|it| it.contains("--acknowledged`")), "{alarms:?}");
    });
}
