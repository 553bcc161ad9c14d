//! Traps for a lease that is closed, and has yet to drain (W9).

use bytes::Bytes;
use client::{Appender, ReadOptions, Start};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use protocol::messages::layout::ListLeases;
use tallyfs_sim::ScriptedReader;

use super::*;

/// How long a secondary is kept from the closed lease's last batches.
const DRAIN_TIME: Duration = Duration::from_millis(2500);

/// An exclusive lease that has been closed, and whose successor has acknowledged a record.
struct Draining<'a> {
    lease: Lease,
    /// The records that it has yet to commit, which fill its first chunk and begin the next.
    acks: LocalBoxFuture<'a, Vec<Offset>>,
    /// Their writer.
    writer: Appender,
}

fn set_closed_trap(story: impl AsyncFn(&Cluster, Draining) + Copy + 'static) {
    let mut settings = Settings { disks_by_server: vec![1; 12], ..Settings::plain(1 << 20) };
    settings.chunkserver.connection_timeout = 2 * DRAIN_TIME;
    set_trap_on(settings, async move |cluster| {
        let (client, file, network) = (cluster.client(), &cluster.files()[0], cluster.world.network());
        let [writer, other] = [(); 2].map(|()| client.appender(&file.path));
        let (writer, other) = (writer.await.unwrap(), other.await.unwrap());
        let record = Bytes::from(vec![1; cluster.chunk_size().max_record_bytes()]);
        for appender in [&writer, &other] {
            cluster.append(appender, record.clone()).await.unwrap().await.unwrap();
        }
        let lease = cluster.lease(file.id).unwrap();
        let [primary, late, leaving] = cluster.replicas(&lease);

        // These batches are held up in their connection to one secondary, which still answers on its others.
        network.cut(&primary.machine, &late.machine);
        let acks = join_all((0..3).map(|_| cluster.append(&writer, record.clone()))).await;
        sleep(SECOND / 100).await;
        network.heal_link_with_back_off(&primary.machine, &late.machine, DRAIN_TIME);

        // The lease is handed over, and a writer that has nothing unanswered moves at once.
        leaving.terminate.notify_one();
        lease_after(cluster, lease.id.version).await;
        cluster.append(&other, "moved".into()).await.unwrap().await.unwrap();
        let listed = client.call(&ListLeases { file: file.id }).await.unwrap().leases;
        assert!(listed[0].lease.id == lease.id && !listed[0].is_open, "it is no longer draining: {listed:?}");

        let acks = join_all(acks.into_iter().map(|ack| ack.unwrap().map(Result::unwrap))).boxed_local();
        story(cluster, Draining { lease, acks, writer }).await;
    });
}

fn is_in(cluster: &Cluster, lease: &Lease, offset: Offset) -> bool {
    cluster.chunk_size().index_of(offset) < lease.first + 2
}

#[test]
fn a_closed_primary_gives_no_end_of_file() {
    set_closed_trap(async |cluster, Draining { lease, .. }| {
        ask(&cluster.replicas(&lease)[0], &end_of_file(&lease)).await;
    });
}

#[test]
fn no_reader_passes_a_closed_lease_for_its_successor() {
    set_closed_trap(async |cluster, Draining { .. }| {
        let mut follower =
            ScriptedReader::open(cluster, ReadOptions { follow: true, ..Default::default() }).await;
        let scanning = async { cluster.scan(&cluster.files()[0], Start::Beginning).await.unwrap() };
        let (_, followed) = tokio::join!(scanning, follower.read_all());
        followed.unwrap();
        sleep(DRAIN_TIME).await;
        follower.read_all().await.unwrap();
        follower.expect_caught_up();
    });
}

#[test]
fn a_writer_waits_for_a_closed_lease_to_drain_and_resends_nothing() {
    set_closed_trap(async |cluster, Draining { lease, acks, writer }| {
        let next = cluster.append(&writer, "next".into()).await.unwrap();
        assert!(acks.await.into_iter().all(|offset| is_in(cluster, &lease, offset)));
        assert!(!is_in(cluster, &lease, next.await.unwrap()));
        // A writer that left early would be late (S9), and would get the same offsets from a search by the leader.
        let has_asked = cluster.world.coverage().contains_key("a late writer's record is found");
        assert!(!has_asked, "the writer left without its primary's answers");
    });
}

#[test]
fn a_writer_resends_at_the_fence_when_a_closed_primary_freezes() {
    set_closed_trap(async |cluster, Draining { lease, acks, .. }| {
        let [primary, ..] = cluster.replicas(&lease);
        primary.machine.pause();
        assert!(acks.await.into_iter().all(|offset| !is_in(cluster, &lease, offset)));
        assert!(cluster.world.coverage().contains_key("a writer hears that a closed lease was fenced"));
        primary.machine.resume();
    });
}

#[test]
fn a_closed_lease_whose_replicas_all_lose_power_is_skipped_and_later_sealed() {
    set_closed_trap(async |cluster, Draining { lease, acks, .. }| {
        let replicas = cluster.replicas(&lease);
        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        acks.await;
        sleep(15 * SECOND).await;
        let listed = cluster.client().call(&ListLeases { file: lease.id.file }).await.unwrap().leases;
        assert!(listed[0].is_skipped);
        replicas.iter().for_each(|replica| replica.restart());
    });
}
