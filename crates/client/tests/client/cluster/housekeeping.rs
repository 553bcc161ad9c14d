//! Running out of space, undeleting and trimming, and commands that reach a disk out of order.

use protocol::messages::admin::Status;
use protocol::messages::chunkserver_control::{Adopt, Discard, DiscardMode};
use protocol::messages::data::{Check, Ping};
use protocol::messages::heartbeat::Heartbeat;
use protocol::messages::housekeeping::{Keep, Trim, Undelete};
use protocol::messages::layout::AwaitLease;
use protocol::{FilePath, Incarnation, LogIndex, LogPosition, Nonce, Offset, Version};
use tallyfs_client::*;

use crate::cluster::nodes::{FILE, SECOND, append, on_cluster, queue};

#[test]
fn a_full_cluster_says_so_serves_reads_and_recovers_once_there_is_room() {
    on_cluster(async |cluster| {
        cluster.servers.iter().for_each(|server| server.disk().set_capacity(Some(1 << 20)));
        runtime::sleep(10 * SECOND).await;
        let (appender, mut acknowledged) = (cluster.appender(20 * SECOND).await, 0);
        let refusal = loop {
            match queue(&appender).await.await {
                Ok(_) => acknowledged += 1,
                Err(error) => break error.to_string(),
            }
            runtime::sleep(SECOND / 50).await;
        };
        assert!(refusal.contains("out of space"), "{refusal}");
        assert!(acknowledged > 1500, "only {acknowledged} kB of the 2,000 that fit were taken");
        assert_eq!(
            cluster.read(Start::Beginning).await[..acknowledged],
            Vec::from_iter(0..acknowledged as u64)
        );

        let removed = format!("/data/chunks/{}-", appender.file());
        let files = || cluster.servers.iter().flat_map(|server| server.disk().files());
        let replicas = || files().filter(|(path, _)| path.to_string_lossy().starts_with(&removed)).count();
        assert!(replicas() > 300);
        cluster.client.remove(FILE, false).await.unwrap();
        cluster.client.empty_trash("/", &cluster.client.list_trash("/").await.unwrap()).await.unwrap();
        append(&cluster.appender(20 * SECOND).await, 100).await;
        assert_eq!(replicas(), 0);
        for server in &cluster.servers {
            let kept = server.disk().files().into_iter().filter(|(path, _)| !path.ends_with("reserve"));
            assert!(kept.map(|(_, length)| length).sum::<usize>() < 256 << 10, "they were only moved aside");
        }
    });
}

/// Other programs fill the disks one after another. The first three leave enough servers for a lease.
#[test]
fn status_says_that_disks_are_out_of_space_while_a_cluster_fills() {
    on_cluster(async |cluster| {
        for (full, server) in (1..).zip(&cluster.servers) {
            server.disk().set_capacity(Some(0));
            runtime::sleep(10 * SECOND).await;
            let status = cluster.client.call(&Status).await.unwrap();
            let said = [status.alarms, status.notices].concat().join("; ");
            assert!(said.contains(&format!("disks that are out of space: {full} of 6")), "{said}");
            assert_eq!(said.contains("the cluster is out of space"), full > 3, "{said}");
        }
    });
}

#[test]
fn a_restored_file_is_served_at_once_though_an_old_appender_still_awaits_answers() {
    on_cluster(async |cluster| {
        let old = cluster.appender(20 * SECOND).await;
        append(&old, 1).await;
        let mut follower = cluster.reader(Start::End, true).await;
        cluster.client.remove(FILE, false).await.unwrap();
        assert_eq!(follower.next().await, Err(Error::Removed));
        cluster.servers.iter().for_each(|server| cluster.world.network().cut(server, &cluster.here));
        queue(&old).await;
        while !old.is_closed() {
            runtime::sleep(SECOND / 1000).await;
        }

        let path: FilePath = FILE.parse().unwrap();
        cluster
            .client
            .change(&Undelete {
                nonce: Nonce(1),
                seen: LogIndex(u64::MAX),
                path: path.clone(),
                node: old.file(),
                to: path,
            })
            .await
            .unwrap();
        let new = cluster.appender(20 * SECOND).await;
        cluster.world.network().heal();
        append(&new, 1).await;
        assert_eq!(follower.next().await.unwrap().unwrap().writer, new.writer());
        assert_eq!(old.append("late").await.unwrap_err(), Error::Removed);
    });
}

#[test]
fn a_late_discard_spares_a_replica_that_was_asked_for_since() {
    on_cluster(async |cluster| {
        append(&cluster.appender(20 * SECOND).await, 20).await;
        runtime::sleep(3 * SECOND).await;
        let chunk = cluster.client.locate(FILE).await.unwrap().remove(0);
        let ChunkState::Recorded { digest, .. } = chunk.state else { panic!("{chunk:?}") };
        let (client, addr, disk, handle) =
            (&cluster.client, &chunk.holders[0].addr, chunk.holders[0].disk, chunk.handle);
        let process = client.call_server(addr, &Ping, SECOND).await.unwrap();
        let heartbeat = Heartbeat {
            leases_as_of: None,
            incarnation: process,
            log_position: None,
            disks: vec![],
            progress: vec![],
            leaving: false,
            appends: None,
            leases: Vec::new(),
            wall_time: None.into(),
            failed_disks: Vec::new(),
        };
        let latest = client.call(&heartbeat).await.unwrap().log_position;
        let log_position = |nth| LogPosition { index: LogIndex(latest.index.0 - 3 + nth), ..latest };
        let survives = async |index, incarnation| {
            let order = Discard {
                log_position: log_position(index),
                incarnation,
                disk,
                replicas: vec![(handle, DiscardMode::Delete)],
                pieces: Vec::new().into(),
            };
            let _ = client.call_server(addr, &order, SECOND).await;
            client.call_server(addr, &Check { disk, handle }, SECOND).await.is_ok()
        };

        let adopt = Adopt {
            log_position: log_position(2),
            disk,
            handle,
            version: chunk.version,
            digest,
            preserves_longer: false,
            frame_key: None,
        };
        assert!(client.call_server(addr, &adopt, SECOND).await.unwrap());
        assert!(survives(1, process).await && survives(2, process).await);
        assert!(survives(3, Incarnation(!process.0)).await);
        assert!(!survives(3, process).await);
    });
}

#[test]
fn a_cursor_that_had_read_all_of_a_trimmed_chunk_has_missed_nothing() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(20 * SECOND).await;
        append(&appender, 2).await;
        let mut reader = cluster.reader(Start::Beginning, false).await;
        reader.next().await.unwrap().unwrap();
        let behind = reader.cursor();
        reader.next().await.unwrap().unwrap();
        let caught_up = reader.cursor();

        // An idle lease is handed back, which pads its chunk.
        runtime::sleep(120 * SECOND).await;
        let file = cluster.client.open(FILE, false).await.unwrap().file;
        let trim = Trim { path: FILE.parse().unwrap(), file, keep: Keep::From(Offset(u64::MAX)) };
        assert!(cluster.client.change(&trim).await.unwrap() > caught_up.offset());
        append(&appender, 1).await;
        assert_eq!(cluster.read(Start::Cursor(caught_up)).await, [2]);
        let options = ReadOptions { from: Start::Cursor(behind), ..ReadOptions::default() };
        let reading = async { cluster.client.reader(FILE, options).await?.next().await };
        assert!(matches!(reading.await, Err(Error::Trimmed { .. })));
    });
}

#[test]
fn replicas_beyond_a_seal_at_a_chunks_edge_do_not_wait_for_a_periodic_audit() {
    seal_at_a_chunks_edge(None);
}

#[test]
fn replicas_beyond_a_seal_at_a_chunks_edge_go_though_the_primary_answers_last() {
    seal_at_a_chunks_edge(Some(SECOND / 20));
}

fn seal_at_a_chunks_edge(primary_sync: Option<std::time::Duration>) {
    on_cluster(async move |cluster| {
        let appender = cluster.appender(20 * SECOND).await;
        let request = AwaitLease { file: appender.file(), past: Version(0) };
        let lease = cluster.client.call(&request).await.unwrap().remove(0).lease;
        // The seal doesn't wait for the replica that is reported, so a second one has to be empty too.
        for secondary in lease.secondaries() {
            cluster.world.machine(secondary.addr.trim_end_matches(":1")).disk().fail_writes(1);
        }
        if let Some(sync) = primary_sync {
            let latency =
                sim_runtime::DiskLatency { sync: sync..=sync, ..sim_runtime::DiskLatency::default() };
            cluster.world.machine(lease.primary().addr.trim_end_matches(":1")).disk().set_latency(latency);
        }
        append(&appender, 1).await;

        let orphan = format!("/data/chunks/{}.", lease.id.handle(lease.first));
        let files = || cluster.servers.iter().flat_map(|server| server.disk().files());
        let orphans = || files().filter(|(path, _)| path.to_string_lossy().starts_with(&orphan)).count();
        let chunks = cluster.client.locate(FILE).await.unwrap();
        assert!(chunks.iter().all(|chunk| chunk.handle.lease != lease.id), "the seal kept the chunk");
        assert!(orphans() > 0);
        runtime::sleep(2 * SECOND).await;
        assert_eq!(orphans(), 0);
    });
}

#[test]
fn a_trash_of_several_pages_is_listed_newest_first_and_emptied() {
    on_cluster(async |cluster| {
        let (client, mut removed) = (&cluster.client, Vec::new());
        for nth in 0..1100 {
            let path = format!("/old/{}", nth % 3);
            removed.insert(0, client.open(&path, true).await.unwrap().file);
            client.remove(&path, false).await.unwrap();
        }
        let trash = client.list_trash("/old").await.unwrap();
        assert_eq!(Vec::from_iter(trash.iter().map(|entry| entry.key.node)), removed);
        client.empty_trash("/other", &trash).await.unwrap();
        client.empty_trash("/old", &trash[1..]).await.unwrap();
        assert_eq!(
            client.list_trash("/").await.unwrap().iter().map(|it| it.key).collect::<Vec<_>>(),
            [trash[0].key]
        );
    });
}

#[test]
fn a_file_is_not_renamed_to_a_path_that_ends_with_a_slash() {
    on_cluster(async |cluster| {
        cluster.client.open(FILE, true).await.unwrap();
        assert!(matches!(cluster.client.rename(FILE, "/archive/", true).await, Err(Error::Invalid(_))));
        cluster.client.rename("/queues", "/archive/", true).await.unwrap();
    });
}
