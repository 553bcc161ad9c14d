//! Limits that are small next to each other, in ways that few seeds draw.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use client::Client;
use futures::future::join_all;
use protocol::frame::Header;
use protocol::messages::admin::Status;
use protocol::messages::data::Append;
use protocol::messages::housekeeping::ListServers;
use protocol::{Rights, Sequence, WriterId};
use rpc::{Connection, Identity};
use tallyfs_sim::{Cluster, Settings, Story};

#[test]
fn a_burst_that_needs_more_chunks_than_a_lease_covers_is_still_appended() {
    sim_runtime::run(0, |world| async move {
        let mut settings = Settings::plain(1000);
        settings.coordinator.chunk_allowance_bytes = 2000;
        let cluster = Cluster::start(&world, settings).await;
        let appender = cluster.client().appender("/queues/0").await.unwrap();
        let append = async |_| cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
        join_all((0..10).map(append)).await;
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_hand_over_does_not_start_the_idle_time_afresh() {
    for seed in 0..8 {
        sim_runtime::run(seed, move |world| async move {
            // The lease is handed over in the middle of the idle time.
            let mut settings = Settings::plain(1000);
            settings.coordinator.lease_age_max = Duration::from_secs(70);
            let idle_timeout = settings.chunkserver.replication.idle_timeout;
            let cluster = Cluster::start(&world, settings).await;
            let operator = cluster.operator.clone();
            let telling = async move {
                let appender = cluster.client().appender("/queues/0").await.unwrap();
                for _ in 0..3 {
                    cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
                }
                runtime::sleep(idle_timeout + Duration::from_secs(5)).await;
                assert_eq!(cluster.client().call(&Status).await.unwrap().open_leases, 0, "seed {seed}");
            };
            operator.run(telling).await;
        });
    }
}

#[test]
fn a_file_that_comes_back_keeps_its_idle_lease_for_longer_unless_leases_are_scarce() {
    use protocol::messages::quotas::{Resource, SetQuota};
    for is_scarce in [false, true] {
        let mut settings = Settings::plain(1 << 20);
        settings.chunkserver.replication.idle_timeout = Duration::from_secs(5);
        tallyfs_sim::Story::on(settings).as_operator().tell(async move |cluster, client| {
            if is_scarce {
                client
                    .change(&SetQuota { resource: Resource::Leases, cluster: Some(1), per_token: None })
                    .await
                    .unwrap();
            }
            let appender = client.appender("/queues/0").await.unwrap();
            let mut leases = Vec::new();
            for pause in [10, 10, 10, 100] {
                cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
                runtime::sleep(Duration::from_secs(pause)).await;
                leases.push(client.call(&Status).await.unwrap().open_leases);
            }
            assert_eq!(leases, if is_scarce { [0; 4] } else { [0, 1, 1, 0] });
        });
    }
}

#[test]
fn an_idle_file_is_not_handed_from_lease_to_lease_for_ever() {
    sim_runtime::run(0, |world| async move {
        // Each lease is handed over long before it could go idle.
        let mut settings = Settings::plain(1000);
        settings.coordinator.lease_age_max = Duration::from_millis(300);
        let cluster = Cluster::start(&world, settings).await;
        let appender = cluster.client().appender("/queues/0").await.unwrap();
        cluster.append(&appender, "r".into()).await.unwrap().await.unwrap();
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn appends_that_store_nothing_are_no_demand() {
    // A record that leaves a gap is refused, and one that the primary has taken already is only answered.
    for (sequence, is_refused) in [(5, true), (0, false)] {
        Story::on(Settings::plain(1 << 20)).run(async move |cluster| {
            let (client, file) = (cluster.client(), cluster.files()[0].id);
            let appender = client.appender("/queues/0").await.unwrap();
            cluster.append(&appender, "r".into()).await.unwrap().await.unwrap();
            let lease = cluster.lease(file).unwrap();
            let primary = Connection::open(lease.primary().addr.clone(), Identity::client());
            let (writer, record) = (WriterId(1), Bytes::from(vec![1; 10_000]));
            cluster.note_append(file, writer, Sequence(0), record.clone());
            let request =
                Append { lease: lease.id, writer, oldest_outstanding: Sequence(0), fence: None.into() };
            let header = Header::record(writer, Sequence(sequence), &record).encode();
            let frame = [Bytes::copy_from_slice(&header), record];
            for _ in 0..100 {
                assert_eq!(primary.send(&request, &frame).await.is_err(), is_refused);
                runtime::sleep(Duration::from_millis(100)).await;
            }
            for disk in client.call(&ListServers).await.unwrap().iter().flat_map(|server| &server.disks) {
                assert!(disk.load_bytes_per_second < 10_000, "{disk:?}");
            }
        });
    }
}

#[test]
fn one_token_cannot_take_the_entries_that_another_needs_in_its_table_of_writers() {
    sim_runtime::run(0, |world| async move {
        let mut settings =
            Settings { secured: true, disks_by_server: vec![1; 3], ..Settings::plain(1 << 20) };
        settings.chunkserver.replication.own_writer_table_entries = 4;
        settings.chunkserver.server_writer_table_entries = 64;
        let cluster = Cluster::start(&world, settings).await;
        let operator = cluster.operator.clone();
        let telling = async move {
            // A writer and its record are two entries. This gives the chunks that the records went to.
            let write = async |client: &Client, path: &str, writers| {
                let mut chunks = BTreeSet::new();
                for _ in 0..writers {
                    let appended = client.appender(path).await.unwrap().append("r").await.unwrap();
                    chunks.insert(cluster.chunk_size().index_of(appended.await.unwrap()));
                }
                chunks
            };
            let greedy = cluster.client_of(cluster.create_token(Rights::APPEND, "/greedy").await);
            for file in 0..100 {
                write(&greedy, &format!("/greedy/{file}"), 3).await;
            }
            let other = cluster.client_of(cluster.create_token(Rights::APPEND, "/other").await);
            assert_eq!(write(&other, "/other/file", 6).await.len(), 1, "its lease was handed over");
        };
        operator.run(telling).await;
    });
}

/// The table is small, so that few requests fill it.
#[test]
#[should_panic(expected = "hand-overs have no limit")] // Known bug BX4
fn a_token_that_fills_tables_of_writers_ends_leases_at_a_limited_rate() {
    let mut settings = Settings { secured: true, ..Settings::plain(1 << 20) };
    settings.chunkserver.replication.writer_table_entries = 2;
    tallyfs_sim::Story::on(settings).run(async |cluster| {
        let client = cluster.client_of(cluster.create_token(Rights::APPEND, "/greedy").await);
        let (began, mut chunks) = (runtime::now(), BTreeSet::new());
        for _ in 0..200 {
            let appended = client.appender("/greedy/file").await.unwrap().append("r").await.unwrap();
            chunks.insert(cluster.chunk_size().index_of(appended.await.unwrap()));
        }
        // This is the limit on the leases that a token may end by reporting their primaries.
        assert!(chunks.len() as u64 <= 102 + 2 * began.elapsed().as_secs(), "hand-overs have no limit");
    });
}
