//! Disks that rot, vanish, go back in time or are cloned under an open lease.

use std::path::PathBuf;

use client::ReadOptions;
use protocol::ChunkIndex;
use runtime::disk::Mode;
use sim_runtime::DiskLatency;

use crate::leader::SECOND;
use crate::leader::cluster::{Cluster, FILE, scripted};

impl Cluster {
    pub async fn has_alarm(&self, words: &str) -> bool {
        self.status().await.alarms.iter().any(|alarm| alarm.contains(words))
    }
}

/// Cuts the power of the lease's servers, and spoils each one's replicas in a different frame.
async fn rot_everywhere(cluster: &Cluster) {
    let (lease, replicas) = cluster.lease().await;
    let mut rotten_count = 0;
    replicas.iter().for_each(|replica| replica.cut_power());
    for (nth, replica) in replicas.iter().enumerate() {
        let layouts = replica.run(store::inspect_layout("/data".as_ref())).await.unwrap();
        let position = 500 + 2000 * nth as u32;
        for layout in layouts.iter().filter(|layout| layout.length > 5000) {
            let in_log = layout.extents.iter().find(|(it, _)| (it.position..it.end()).contains(&position));
            let (path, offset) = in_log
                .map_or((&layout.path, position), |(it, path)| (path, it.offset + position - it.position));
            assert!(replica.disk().rot(path, offset as usize));
            rotten_count += 1;
        }
        replica.cut_power();
    }
    assert!(rotten_count >= 3);
    replicas.iter().for_each(|replica| cluster.restart(replica));
    cluster.until_catalog(|it| it.lease(lease.id).is_none() && it.provisional(lease.id).is_none()).await;
    cluster.assert_nothing_is_lost().await;
}

#[test]
fn an_open_lease_survives_rot_in_another_frame_of_each_replica() {
    scripted(3, |cluster| async move {
        cluster.append(14).await;
        rot_everywhere(&cluster).await;
    });
}

#[test]
fn rot_below_a_reported_commit_mark_does_not_hold_up_the_seal() {
    scripted(6, |cluster| async move {
        cluster.append(14).await;
        runtime::sleep(3 * SECOND).await;
        rot_everywhere(&cluster).await;
    });
}

#[test]
fn a_lease_whose_disks_are_all_gone_raises_an_alarm_until_it_is_trimmed_away() {
    scripted(6, |cluster| async move {
        let (lease, replicas) = cluster.lease().await;
        replicas.iter().for_each(|replica| replica.crash());
        replicas.iter().for_each(|replica| replica.disk().wipe());
        replicas.iter().for_each(|replica| cluster.restart(replica));
        runtime::sleep(SECOND).await;
        assert!(cluster.has_alarm("is lost").await);

        cluster.append(1).await;
        let (_, catalog) = cluster.leader().await;
        let end = catalog.chunk_size().start_of(catalog.lease(lease.id).unwrap().lease.limit);
        assert!(cluster.has_alarm(&format!("--before {end}")).await);
        let reading = cluster.with_client(|client| async move {
            client.trim(FILE, &client::Stop::Seek(end)).await.unwrap();
            client.reader(FILE, ReadOptions::default()).await.unwrap().next().await.unwrap()
        });
        assert_eq!(reading.await.unwrap().offset, end);
        assert!(!cluster.has_alarm("is lost").await);
    });
}

#[test]
fn the_alarm_of_a_removed_files_lost_lease_names_no_command_for_its_former_path() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        replicas.iter().for_each(|replica| replica.crash());
        replicas.iter().for_each(|replica| replica.disk().wipe());
        replicas.iter().for_each(|replica| cluster.restart(replica));
        runtime::sleep(SECOND).await;
        cluster.with_client(|client| async move { client.remove(FILE, false).await.unwrap() }).await;
        assert!(!cluster.has_alarm("trim").await && !cluster.has_alarm("--from").await);
        assert!(cluster.has_alarm(&format!("the removed file {FILE} is lost")).await);

        let purging = cluster.with_client(|client| async move {
            client.empty_trash(FILE, &client.list_trash(FILE).await.unwrap()).await.unwrap();
        });
        purging.await;
        runtime::sleep(5 * SECOND).await;
        assert!(!cluster.has_alarm("is lost").await);
    });
}

#[test]
fn the_alarm_of_a_lost_lease_names_the_snapshots_that_keep_it() {
    scripted(6, |cluster| async move {
        let snapshot = |name| {
            cluster
                .with_client(move |client| async move { client.create_snapshot(FILE, name).await.unwrap() })
        };
        let remove_snapshot = |name| {
            cluster
                .with_client(move |client| async move { client.remove_snapshot(FILE, name).await.unwrap() })
        };
        let command = |name| format!("`tallyfs snapshot rm {FILE} {name}`");
        // This one ends in a chunk that the lease goes on to finish, so it doesn't need the lease.
        snapshot("early").await;
        cluster.append(9).await;
        runtime::sleep(5 * SECOND).await;
        snapshot("hourly").await;
        snapshot("last night").await;
        let (_, replicas) = cluster.lease().await;
        replicas.iter().for_each(|replica| replica.crash());
        replicas.iter().for_each(|replica| replica.disk().wipe());
        replicas.iter().for_each(|replica| cluster.restart(replica));
        runtime::sleep(SECOND).await;
        assert!(cluster.has_alarm(&command("hourly")).await, "{:?}", cluster.status().await.alarms);
        assert!(cluster.has_alarm(&command("'last night'")).await && !cluster.has_alarm("early").await);

        remove_snapshot("last night").await;
        let purging = cluster.with_client(|client| async move {
            client.remove(FILE, false).await.unwrap();
            client.empty_trash(FILE, &client.list_trash(FILE).await.unwrap()).await.unwrap();
        });
        purging.await;
        runtime::sleep(5 * SECOND).await;
        assert!(cluster.has_alarm(&command("hourly")).await && !cluster.has_alarm("last night").await);
        remove_snapshot("hourly").await;
        runtime::sleep(5 * SECOND).await;
        assert!(!cluster.has_alarm("is lost").await);
    });
}

#[test]
fn the_read_that_a_lost_leases_alarm_advises_gives_a_record_that_was_in_flight() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        let slow = DiskLatency { sync: SECOND..=SECOND, ..DiskLatency::default() };
        replicas.iter().for_each(|replica| replica.disk().set_latency(slow.clone()));
        futures::join!(cluster.append(1), async {
            runtime::sleep(SECOND / 20).await;
            replicas.iter().for_each(|replica| replica.crash());
            replicas.iter().for_each(|replica| replica.disk().wipe());
            replicas.iter().for_each(|replica| replica.disk().set_latency(DiskLatency::default()));
            replicas.iter().for_each(|replica| cluster.restart(replica));
        });
        runtime::sleep(SECOND).await;

        let alarms = cluster.status().await.alarms;
        let alarm = alarms.iter().find(|alarm| alarm.contains("is lost")).unwrap();
        let flags = Vec::from_iter(alarm.split('`').nth(1).unwrap().split(' '));
        let options = ReadOptions {
            from: client::Start::Offset(protocol::Offset(flags[1].parse().unwrap())),
            allow_gaps: flags.contains(&"--allow-gaps"),
            ..ReadOptions::default()
        };
        let reading = cluster
            .with_client(|client| async move { client.reader(FILE, options).await.unwrap().next().await });
        assert!(reading.await.unwrap().unwrap().data.ends_with(b"020"));
    });
}

#[test]
fn a_replica_that_came_back_on_an_old_image_is_asked_again_when_it_has_its_data() {
    scripted(6, |cluster| async move {
        let (lease, replicas) = cluster.lease().await;
        let old = replicas[0].disk().image();
        // They end in the middle of a chunk, so the reported commit mark is beyond all that the old image has.
        cluster.append(30).await;
        runtime::sleep(3 * SECOND).await;
        replicas.iter().for_each(|replica| replica.crash());
        let newest = replicas[0].disk().image();
        replicas[0].disk().restore(&old);
        replicas[1..].iter().for_each(|replica| replica.disk().wipe());
        replicas.iter().for_each(|replica| cluster.restart(replica));
        runtime::sleep(20 * SECOND).await;
        assert!(cluster.has_alarm("back with their data").await);

        replicas[0].crash();
        replicas[0].disk().restore(&newest);
        cluster.restart(&replicas[0]);
        cluster.until_catalog(|it| it.lease(lease.id).is_none() && it.provisional(lease.id).is_none()).await;
        cluster.assert_nothing_is_lost().await;
    });
}

#[test]
fn an_excess_replica_is_not_deleted_on_the_strength_of_a_holder_whose_replica_was_listed_short() {
    scripted(6, |cluster| async move {
        let (lease, replicas) = cluster.lease().await;
        let old = replicas[0].disk().image();
        cluster.append(10).await;
        runtime::sleep(5 * SECOND).await;
        // The old image has only the start of this chunk, which has since been finished.
        let path = format!("/data/chunks/{}.v{}", lease.id.handle(ChunkIndex(2)), lease.id.version);
        let whole = replicas[0].disk().read(&path).unwrap();

        // The holder is quick to list what it has, and slow to say whether that will do.
        replicas[0].crash();
        replicas[0].disk().restore(&old);
        cluster.restart(&replicas[0]);
        cluster.until_catalog(|it| it.server_of_incarnation(lease.replicas[0].incarnation).is_none()).await;
        replicas[0]
            .disk()
            .set_latency(DiskLatency { sync: 2 * SECOND..=2 * SECOND, ..DiskLatency::default() });

        let mut idle =
            cluster.servers.iter().filter(|it| replicas.iter().all(|replica| replica.name() != it.name()));
        let (other, spare_path, spare) = (idle.next().unwrap(), PathBuf::from(&path), whole.clone());
        let planting = async move {
            let file = runtime::disk::open(&spare_path, Mode::Create).await.unwrap();
            file.write_at(0, vec![spare.into()]).await.unwrap();
        };
        other.run(planting).await;
        cluster.restart(other);

        for _ in 0..3000 {
            let copies = cluster.servers.iter().filter(|it| it.disk().read(&path).as_ref() == Some(&whole));
            assert!(copies.count() >= 3);
            runtime::sleep(SECOND / 100).await;
        }
    });
}

#[test]
fn a_clone_of_a_running_disk_is_refused_by_name() {
    scripted(6, |cluster| async move {
        let (_, replicas) = cluster.lease().await;
        let mut idle =
            cluster.servers.iter().filter(|it| replicas.iter().all(|replica| replica.name() != it.name()));
        let clone = idle.next().unwrap();
        clone.crash();
        clone.disk().restore(&replicas[0].disk().image());
        cluster.restart(clone);
        runtime::sleep(10 * SECOND).await;
        assert!(cluster.has_alarm("is a copy of").await);
        assert_eq!(cluster.status().await.failover_count, 0);
    });
}
