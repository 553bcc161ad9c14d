//! Retention takes no record that readers are being kept from (W8).

use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Retention, SetRetention};
use runtime::sleep;
use tallyfs_sim::{Settings, Story};

use crate::rolled_back_coordinators::{PATH, SECOND, count_records};
use crate::witnesses::{cut_power, restart, set_retention};

#[test]
fn retention_waits_for_a_chunk_whose_servers_are_all_down_and_then_for_its_readers() {
    let settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(1 << 20) };
    Story::on(settings).judging_losses().tell(async |cluster, client| {
        let chunks = async || client.call(&Status).await.unwrap().chunks;
        client.appender(PATH).await.unwrap().append("a").await.unwrap().await.unwrap();
        while chunks().await == 0 {
            sleep(SECOND).await;
        }
        sleep(5 * SECOND).await;
        set_retention(&client, PATH, Some(20)).await;
        cut_power(&cluster.servers);
        sleep(45 * SECOND).await;
        restart(&cluster.servers);
        sleep(15 * SECOND).await;
        assert_eq!(count_records(&client).await, Ok(1));
        sleep(30 * SECOND).await;
        assert_eq!(chunks().await, 0);
    });
}

#[test]
fn an_election_does_not_end_the_time_that_readers_have_to_catch_up() {
    let by_age = Retention { age: Some(20 * SECOND), ..Retention::default() };
    for rule in [by_age, Retention { bytes: Some(1), ..Retention::default() }] {
        let settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(4096) };
        Story::on(settings).judging_losses().tell(async move |cluster, client| {
            crate::space::append(cluster, &client, PATH, 9).await;
            sleep(120 * SECOND).await;
            cut_power(&cluster.servers);
            sleep(10 * SECOND).await;
            let change = &SetRetention {
                path: PATH.parse().unwrap(),
                node: cluster.files()[0].id,
                retention: Some(rule),
            };
            assert!(
                matches!(client.change(change).await, Err(client::Error::Unknown(_))),
                "no witness is up"
            );
            sleep(75 * SECOND).await;
            restart(&cluster.servers);
            sleep(10 * SECOND).await;
            let leader = [cluster.leader().clone()];
            cut_power(&leader);
            restart(&leader);
            sleep(45 * SECOND).await;
            assert_eq!(count_records(&client).await, Ok(9));
            sleep(300 * SECOND).await;
            assert!(client.call(&Status).await.unwrap().chunks <= 1);
        });
    }
}
