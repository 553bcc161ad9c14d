//! Traps for the write path, and for the failover that seals what it wrote.

use client::Start;
use protocol::messages::data::Check;
use runtime::disk::BLOCK_BYTES;

use super::*;

/// Appends a record whose commit mark no coordinator hears of, so that only the replicas' reports can show it. The
/// coordinators stay cut off from `replicas`.
async fn append_unreported(cluster: &Cluster, replicas: &[&Node]) -> Offset {
    let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
    cut_off_from_coordinators(cluster, replicas);
    cluster.append(&appender, "unreported".into()).await.unwrap().await.unwrap()
}

/// Judges the seal as it is made, since a short one would be reopened before the checkers looked.
async fn expect_a_seal_past(cluster: &Cluster, lease: &Lease, acknowledged: Offset) {
    while cluster.leaders_catalog().lease(lease.id).is_some() {
        sleep(SECOND / 1000).await;
    }
    let end = cluster.leaders_catalog().seal_end(lease.id);
    let end = end.map(|end| cluster.chunk_size().end_of(end.index, &end.digest));
    assert!(end.is_none_or(|end| end > acknowledged), "the lease was sealed short");
}

#[test]
fn an_acknowledgement_waits_for_the_slowest_sync() {
    set_trap(async |cluster| {
        let [.., slow] = cluster.replicas(&lease_after(cluster, Version(0)).await);
        slow.disks[0]
            .1
            .set_latency(DiskLatency { sync: SECOND / 10..=SECOND / 10, ..DiskLatency::default() });
        append(cluster).await;
        slow.disks[0].1.set_latency(DiskLatency::default());
    });
}

#[test]
fn an_old_image_that_alone_reports_neither_seals_a_lease_nor_starts_the_next() {
    set_trap(async |cluster| {
        let [primary, near, far] = cluster.replicas(&lease_after(cluster, Version(0)).await);
        let images = far.images();
        append_unreported(cluster, &[&primary, &near]).await;

        // The only replica that the coordinators can reach has never had the record. The others stay silent until well
        // after the lease has run out.
        cluster.roll_back(&far, &images);
        append(cluster).await;
        sleep(15 * SECOND).await;
        assert_eq!(
            cluster.leaders_catalog().unsealed_leases().count(),
            1,
            "the old image has sealed the lease"
        );
    });
}

#[test]
fn an_old_image_among_three_restarted_replicas_does_not_shorten_the_seal() {
    set_trap(async |cluster| {
        let lease = lease_after(cluster, Version(0)).await;
        let [primary, near, far] = cluster.replicas(&lease);
        let images = far.images();
        let acknowledged = append_unreported(cluster, &[&primary]).await;
        for replica in [&primary, &near] {
            replica.stop(Stop::Crash);
            replica.restart();
        }
        cluster.roll_back(&far, &images);
        cluster.world.network().heal();
        expect_a_seal_past(cluster, &lease, acknowledged).await;
    });
}

#[test]
fn a_primary_whose_lease_has_run_out_still_reports_what_it_acknowledged() {
    set_trap(async |cluster| {
        let [primary, near, far] = cluster.replicas(&lease_after(cluster, Version(0)).await);
        append_unreported(cluster, &[&primary, &near, &far]).await;
        sleep(15 * SECOND).await;

        // The coordinators can call it again, and it is the only replica that reports.
        for coordinator in &cluster.coordinators {
            cluster.world.network().lower_firewall(&coordinator.machine, &primary.machine);
        }
        sleep(10 * SECOND).await;
    });
}

#[test]
fn a_holder_that_goes_back_to_an_old_image_after_its_report_does_not_adopt_the_seal() {
    let mut settings = Settings::plain(1 << 20);
    settings.coordinator.repair.finalize_delay = SECOND;
    set_trap_on(settings, async |cluster| {
        append(cluster).await;
        let old = lease_after(cluster, Version(0)).await;
        let [primary, near, _] = cluster.replicas(&old);
        let images = near.images();
        append(cluster).await;

        // The seal is committed with the next lease, and adopted only a little later.
        primary.stop(Stop::Crash);
        lease_after(cluster, old.id.version).await;
        cluster.world.network().reset_connections(&near.machine, 1);
        cluster.roll_back(&near, &images);
        sleep(5 * SECOND).await;
        primary.restart();
    });
}

#[test]
fn a_stale_replica_is_kept_while_its_chunk_cannot_be_copied() {
    set_trap(async |cluster| {
        append(cluster).await;
        let old = lease_after(cluster, Version(0)).await;
        let [primary, _, stale] = cluster.replicas(&old);

        // One replica misses a record that the seal includes. It is still the third copy of the acknowledged one.
        cluster.world.network().cut(&primary.machine, &stale.machine);
        let _unacknowledged = append_by_hand(cluster, &old).await;
        stale.stop(Stop::Crash);
        stop_copies(cluster);
        sleep(2 * SECOND).await;
        stale.restart();
        sleep(10 * SECOND).await;
    });
}

#[test]
fn a_reader_that_starts_between_two_copies_of_a_record_gets_neither() {
    set_trap(async |cluster| {
        let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();

        // A record is stored, and its primary dies with the acknowledgement unsent. It is resent to the next lease.
        let [primary, ..] = cluster.replicas(&lease_after(cluster, Version(0)).await);
        cluster.world.network().cut(&primary.machine, &cluster.operator);
        let ack = cluster.append(&appender, "twice".into()).await.unwrap();
        sleep(SECOND / 20).await;
        primary.stop(Stop::PowerCut);
        let second_copy = ack.await.unwrap();
        primary.restart();
        cluster.world.network().heal();
        cluster.scan(&cluster.files()[0], Start::Offset(second_copy)).await.unwrap();
    });
}

#[test]
fn a_frame_that_is_unreadable_for_a_long_time_is_not_lost() {
    set_trap(async |cluster| {
        let lease = lease_after(cluster, Version(0)).await;
        let replicas = cluster.replicas(&lease);
        append_unreported(cluster, &replicas.each_ref().map(|it| &**it)).await;

        replicas.iter().for_each(|replica| replica.stop(Stop::PowerCut));
        cluster.rot(&replicas[0], lease.id.handle(lease.first), |length| length - 1);
        for replica in &replicas[1..] {
            replica.stored_replica(lease.id.handle(lease.first)).unwrap().make_bad_sector(0);
        }
        replicas.iter().for_each(|replica| replica.restart());
        cluster.world.network().heal();
        sleep(11 * 60 * SECOND).await;
        replicas.iter().for_each(|replica| replica.disks[0].1.clear_bad_sectors());
    });
}

#[test]
fn a_finished_chunk_whose_end_is_in_three_unreadable_logs_is_not_lost() {
    let mut settings = Settings::plain(4096);
    settings.chunkserver.store.idle_timeout = 20 * SECOND;
    // The story says when the replicas are checked.
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    set_trap_on(settings, async |cluster| {
        let lease = lease_after(cluster, Version(0)).await;
        let replicas = cluster.replicas(&lease);
        let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
        for _ in 0..5 {
            cluster.append(&appender, vec![1; 900].into()).await.unwrap().await.unwrap();
        }
        // The first chunk reaches the table, while its records are durable only in the logs.
        sleep(3 * SECOND).await;

        for replica in &replicas {
            replica.stop(Stop::PowerCut);
            // Only the first commit group is left, since each table is repeated by the next.
            let stored = replica.stored_replica(lease.id.handle(lease.first)).unwrap();
            let (segment, _) = stored.places(0).remove(0);
            for group in 1..8 {
                let [table, copy] = [0, 2 * BLOCK_BYTES - 1].map(|offset| group * 2 * BLOCK_BYTES + offset);
                assert!(
                    stored.disk.make_bad_sector(&segment, table)
                        && stored.disk.make_bad_sector(&segment, copy)
                );
            }
            replica.restart();
        }
        // A replica that was torn and kept its length passes an audit, so this stands in for the scrubber.
        sleep(10 * SECOND).await;
        for replica in &lease.replicas {
            let check = Check { disk: replica.disk, handle: lease.id.handle(lease.first) };
            cluster.client().call_server(&replica.addr, &check, 10 * SECOND).await.unwrap();
        }
        sleep(50 * SECOND).await;
        replicas.iter().for_each(|replica| replica.disks[0].1.clear_bad_sectors());
    });
}
