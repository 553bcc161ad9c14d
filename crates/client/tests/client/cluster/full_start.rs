//! A power cut on full disks, which then have no room to drain their logs.

use protocol::Handle;
use protocol::messages::chunkserver_control::{Discard, DiscardMode};
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::Heartbeat;
use runtime::disk;
use sim_runtime::Machine;
use tallyfs_client::*;

use crate::cluster::nodes::{Cluster, FILE, SECOND, append, on_cluster};

const OLD_FILES: usize = 12;
const FRAME_BYTES: usize = 1048;

fn old_path(nth: usize) -> String {
    format!("/old/{nth}")
}

async fn count_records(client: &Client, path: &str) -> Result<usize, Error> {
    let (mut reader, mut count) = (client.reader(path, ReadOptions::default()).await?, 0);
    while reader.next().await?.is_some() {
        count += 1;
    }
    Ok(count)
}

/// Leaves old files on every server, and the file's ten records in three logs alone.
async fn cut_power_and_fill(cluster: &Cluster) -> Location {
    for nth in 0..OLD_FILES {
        append(&cluster.client.appender(&old_path(nth)).await.unwrap(), 40).await;
    }
    runtime::sleep(130 * SECOND).await;
    let appender = cluster.appender(20 * SECOND).await;
    for _ in 0..10 {
        append(&appender, 1).await;
    }
    let (replicas, chunk) = (cluster.replicas().await, cluster.client.locate(FILE).await.unwrap().remove(0));
    replicas.iter().for_each(Machine::cut_power);
    for replica in &replicas {
        replica.run(async { disk::remove("/data/reserve".as_ref()).await.unwrap() }).await;
        replica.disk().set_capacity(Some(replica.disk().used_bytes()));
        cluster.start_server(replica);
    }
    runtime::sleep(10 * SECOND).await;
    chunk
}

#[test]
fn a_lease_is_read_whole_from_logs_that_have_no_room_to_drain_and_a_purge_lets_them() {
    on_cluster(async |cluster| {
        cut_power_and_fill(&cluster).await;
        let partial_count = || {
            let files = cluster.servers.iter().flat_map(|server| server.disk().files());
            files.filter(|(path, _)| path.extension().is_some_and(|it| it == "partial")).count()
        };
        assert_eq!(partial_count(), 3);
        for nth in 0..OLD_FILES {
            assert_eq!(count_records(&cluster.client, &old_path(nth)).await.unwrap(), 40);
        }
        assert_eq!(cluster.read(Start::Beginning).await, Vec::from_iter(0..10));

        cluster.client.remove("/old", true).await.unwrap();
        cluster.client.empty_trash("/", &cluster.client.list_trash("/").await.unwrap()).await.unwrap();
        runtime::sleep(60 * SECOND).await;
        assert_eq!(partial_count(), 0);
        assert_eq!(cluster.read(Start::Beginning).await, Vec::from_iter(0..10));
    });
}

#[test]
fn a_discard_that_is_refused_does_not_keep_back_the_deletions_that_would_make_room() {
    on_cluster(async |cluster| {
        let (chunk, client) = (cut_power_and_fill(&cluster).await, &cluster.client);
        let (addr, disk) = (&chunk.holders[0].addr, chunk.holders[0].disk);
        let mut old: Vec<Handle> = Vec::new();
        for nth in 0..OLD_FILES {
            let chunks = client.locate(&old_path(nth)).await.unwrap().into_iter();
            old.extend(chunks.filter(|it| it.holders.iter().any(|it| it.disk == disk)).map(|it| it.handle));
        }
        // The first call finds that its connection went with the power.
        let _ = client.call_server(addr, &Ping, SECOND).await;
        let incarnation = client.call_server(addr, &Ping, SECOND).await.unwrap();
        let (disks, progress) = Default::default();
        let beat = Heartbeat {
            leases_as_of: None,
            incarnation,
            log_position: None,
            disks,
            progress,
            leaving: false,
            appends: None,
            leases: Vec::new(),
            wall_time: None.into(),
            failed_disks: Vec::new(),
        };
        let log_position = client.call(&beat).await.unwrap().log_position;

        let mut replicas = vec![(chunk.handle, DiscardMode::Quarantine); 100];
        replicas.push((old[0], DiscardMode::Delete));
        let order = Discard { log_position, incarnation, disk, replicas, pieces: Vec::new().into() };
        client.call_server(addr, &order, SECOND).await.unwrap_err();
        let server =
            cluster.servers.iter().find(|it| addr.to_string() == format!("{}:1", it.name())).unwrap();
        let holds = |handle: Handle| {
            let prefix = format!("/data/chunks/{handle}.");
            server.disk().files().iter().any(|(path, _)| path.to_string_lossy().starts_with(&prefix))
        };
        assert!(!holds(old[0]));
        // The deletion may have made room for one of the last tries.
        let is_in_quarantine = server
            .disk()
            .files()
            .iter()
            .any(|(path, length)| path.starts_with("/data/quarantine") && *length == 10 * FRAME_BYTES);
        assert!(holds(chunk.handle) || is_in_quarantine);
    });
}
