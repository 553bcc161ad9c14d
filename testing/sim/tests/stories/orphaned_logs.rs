//! The separate log of a disk that is gone is removed, but only once nothing can be needed from it.

use std::rc::Rc;

use protocol::messages::admin::Status;
use protocol::messages::housekeeping::Forget;
use runtime::sleep;
use tallyfs_sim::{Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;

fn settings() -> Settings {
    Settings { has_log_devices: true, disks_by_server: vec![2; 4], ..Settings::plain(CHUNK_BYTES) }
}

fn with_log_devices() -> Story {
    Story::on(settings()).damaging_disks()
}

/// Whether any file of this disk's log has the record "a".
fn has_record(server: &Node, disk: protocol::DiskId) -> bool {
    let device = server.log_device.as_ref().unwrap();
    let mut files = device
        .files()
        .into_iter()
        .filter(|(path, _)| path.iter().any(|it| *it == *format!("{:016x}", disk.0)));
    files.any(|(path, _)| device.read(path).unwrap().windows(100).any(|it| it == [b'a'; 100]))
}

#[test]
fn the_log_of_a_replaced_disk_is_removed() {
    // A server looks for such logs only under its present `--log-dir`.
    Story::on(Settings { log_dirs: &["a"], ..settings() }).damaging_disks().tell_each(
        0..4,
        async |cluster, client| {
            let (lease, servers) = append(cluster, &client, "ab").await;
            let disk = lease.primary().disk;
            while_down(&servers[..1], || servers[0].disk_named(disk).unwrap().1.wipe());
            assert!(has_record(&servers[0], disk));
            expect_a_healthy_file(&client, "ab").await;
            assert!(!has_record(&servers[0], disk));
        },
    );
}

/// Each start draws its `--log-dir`, so this restarts the server until it has logs under "b", or has none there.
async fn restart_until_under_b(server: &Rc<Node>, is_wanted: bool) {
    for _ in 0..20 {
        sleep(2 * SECOND).await;
        let files = server.log_device.as_ref().unwrap().files();
        // A log that moves leaves its lock and stamp behind.
        let mut logs = files.iter().filter(|(path, _)| path.parent().unwrap().ends_with("log"));
        if logs.any(|(path, _)| path.iter().any(|it| it == "b")) == is_wanted {
            return;
        }
        while_down(std::slice::from_ref(server), || {});
    }
    panic!("the logs never moved");
}

#[test]
#[should_panic(expected = "the old directory keeps the record")] // Known bug X1031
fn the_log_of_a_disk_that_is_replaced_as_the_logs_move_is_removed() {
    let settings = Settings { log_dirs: &["a", "b"], ..settings() };
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        for server in &cluster.servers {
            restart_until_under_b(server, false).await;
        }
        let (lease, servers) = append(cluster, &client, "ab").await;
        let disk = lease.primary().disk;
        while_down(&servers[..1], || servers[0].disk_named(disk).unwrap().1.wipe());
        restart_until_under_b(&servers[0], true).await;
        assert!(has_record(&servers[0], disk));
        expect_a_healthy_file(&client, "ab").await;
        assert!(!has_record(&servers[0], disk), "the old directory keeps the record");
    });
}

#[test]
fn the_log_of_a_dead_disk_stays_until_the_disk_is_forgotten() {
    with_log_devices().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        let disk = lease.primary().disk;
        let (_, volume) = servers[0].disk_named(disk).unwrap();
        volume.fail_writes(u64::MAX);
        sleep(400 * SECOND).await;
        assert!(has_record(&servers[0], disk));
        client.change(&Forget { addr: servers[0].addr.clone(), disk: Some(disk) }).await.unwrap();
        sleep(60 * SECOND).await;
        assert!(!has_record(&servers[0], disk));

        volume.fail_writes(0);
        sleep(20 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert!(alarms.iter().any(|it| it.contains("restart the server")), "{alarms:?}");
        while_down(&servers[..1], || {});
        expect_a_healthy_file(&client, "ab").await;
    });
}

#[test]
fn a_log_that_a_seal_did_without_is_kept_and_gives_its_records_to_an_operator() {
    with_log_devices().judging_losses().forgetting_what_is_gone().tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        let images = [servers[1].images(), servers[2].images()];
        stop_reports(cluster, &servers[0]);
        append(cluster, &client, "c").await;
        servers.iter().for_each(|server| server.stop(Stop::Crash));
        let (_, volume) = servers[0].disk_named(lease.primary().disk).unwrap();
        let real = volume.image();
        volume.wipe();
        servers[1..].iter().zip(&images).for_each(|(server, images)| server.restore(images));
        heal_and_lose_heartbeats(cluster);
        servers.iter().for_each(|server| server.restart());
        sleep(120 * SECOND).await;
        assert!(cluster.leaders_catalog().lease(lease.id).is_none());
        while_down(&servers[..1], || volume.restore(&real));
        crate::hidden_losses::final_seals::expect_late_records(cluster, &client, "ab", "c", false).await;
    });
}
