//! States that the cluster was once stuck in. The liveness phase fails if it doesn't get out of them by itself.

use protocol::messages::chunkserver_control::MakeCopy;
use protocol::messages::heartbeat::{Cause, ReportFailure};
use sim_runtime::{CpuQuota, Hang};

use super::*;

#[test]
fn a_disk_that_fails_to_open_is_tried_again_for_its_report() {
    let settings = Settings { disks_by_server: vec![2; 6], ..Settings::plain(1 << 20) };
    set_trap_on(settings, async |cluster| {
        append(cluster).await;
        let lease = lease_after(cluster, Version(0)).await;
        let replicas = cluster.replicas(&lease);
        let (_, disk) = replicas[0].disk_named(lease.primary().disk).unwrap();

        // With no live replica the seal needs all three disks. One can't be read while its server starts.
        disk.fail_reads(u64::MAX);
        replicas.iter().for_each(|replica| replica.stop(Stop::Crash));
        replicas.iter().for_each(|replica| replica.restart());
        sleep(2 * SECOND).await;
        disk.fail_reads(0);
    });
}

#[test]
fn a_chunk_is_sealed_again_though_its_only_holder_had_confirmed_it_before_it_rotted() {
    set_trap(async |cluster| {
        append(cluster).await;
        let old = lease_after(cluster, Version(0)).await;
        let [primary, holder, far] = cluster.replicas(&old);

        // A second record reaches only one disk. That replica seals the lease alone, and confirms the seal.
        primary.disks[0].1.hang(Hang::AllCalls);
        cluster.world.network().cut(&primary.machine, &far.machine);
        let _unacknowledged = append_by_hand(cluster, &old).await;
        [&primary, &far].iter().for_each(|replica| replica.stop(Stop::PowerCut));
        primary.disks[0].1.end_hang();
        stop_copies(cluster);
        sleep(5 * SECOND).await;

        // The record rots before it can be copied.
        cluster.rot(&holder, old.id.handle(old.first), |length| length - 1);
        [&primary, &far].iter().for_each(|replica| replica.restart());
    });
}

#[test]
fn a_copy_whose_reply_was_lost_saves_a_sealed_chunk_that_has_lost_its_holder() {
    lose_a_copys_reply_and_then_its_source(async |_| (), |_| ());
}

#[test]
fn a_copy_whose_reply_was_lost_saves_its_chunk_under_the_next_leader_too() {
    lose_a_copys_reply_and_then_its_source(async |_| (), restart_the_leader);
}

/// The new leader grants a lease to the three dead servers.
#[test]
fn a_copy_whose_reply_was_lost_saves_its_chunk_if_the_leader_changes_before_the_wipes() {
    let replace_leader_and_lease = async |cluster: &Cluster| {
        restart_the_leader(cluster);

        // The inherited lease fails before the leader has missed any server, so the next avoids the three that are up.
        sleep(SECOND).await;
        let inherited = cluster.lease(cluster.files()[0].id).unwrap();
        let suspect = inherited.primary().incarnation;
        let report = ReportFailure { lease: inherited.id, reporter: suspect, suspect, cause: Cause::Gone };
        cluster.client().call(&report).await.unwrap();
    };
    lose_a_copys_reply_and_then_its_source(replace_leader_and_lease, |_| ());
}

fn restart_the_leader(cluster: &Cluster) {
    let leader = cluster.leader();
    leader.stop(Stop::Crash);
    leader.restart();
}

#[test]
fn a_lease_that_no_server_took_up_is_sealed_though_its_disks_are_destroyed() {
    set_trap(async |cluster| {
        let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
        sleep(300 * SECOND).await;
        assert_eq!(cluster.leaders_catalog().leases().count(), 0);
        cluster.servers.iter().for_each(|server| server.stop(Stop::PowerCut));
        let _unacknowledged = cluster.append(&appender, vec![1].into()).await.unwrap();
        sleep(10 * SECOND).await;
        let lease = cluster.leaders_catalog().leases().next().unwrap().lease.clone();
        cluster.replicas(&lease).iter().for_each(|replica| replica.disks[0].1.wipe());
        cluster.servers.iter().for_each(|server| server.restart());
    });
}

fn lose_a_copys_reply_and_then_its_source(
    meanwhile: impl AsyncFn(&Cluster) + Copy + 'static,
    afterwards: fn(&Cluster),
) {
    set_trap(async move |cluster| {
        append(cluster).await;
        let old = lease_after(cluster, Version(0)).await;
        let (replicas, handle) = (cluster.replicas(&old), old.id.handle(old.first));
        [&replicas[0], &replicas[2]].iter().for_each(|replica| replica.stop(Stop::PowerCut));

        // The second replica seals the lease alone. The leader never hears that its first copy was made.
        let spares = cluster.servers.iter().filter(|it| replicas.iter().all(|own| own.addr != it.addr));
        let target = loop {
            match spares.clone().find(|spare| spare.stored_replica(handle).is_some()) {
                Some(target) => break target,
                None => sleep(SECOND / 20_000).await,
            }
        };
        let network = cluster.world.network();
        cluster.coordinators.iter().for_each(|member| network.cut(&target.machine, &member.machine));
        replicas[1].stop(Stop::PowerCut);
        meanwhile(cluster).await;
        sleep(10 * SECOND).await;
        for replica in &replicas {
            replica.disks[0].1.wipe();
            replica.restart();
        }
        afterwards(cluster);
    });
}

#[test]
fn disks_that_each_have_more_than_a_page_of_excess_replicas_do_not_wait_for_each_other() {
    let mut settings = Settings { disks_by_server: vec![1; 4], racks: 4, files: 4, ..Settings::plain(1000) };
    settings.chunkserver.listing_items = 1;
    settings.chunkserver.replication.idle_timeout = SECOND;
    set_trap_on(settings, async |cluster| {
        let client = cluster.client();
        for file in cluster.files() {
            let appender = client.appender(&file.path).await.unwrap();
            for _ in 0..6 {
                cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
            }
        }
        sleep(5 * SECOND).await;

        // Every chunk gets a fourth replica, behind the coordinator's back.
        for file in cluster.files() {
            let locate = Locate { file: file.id, from: ChunkIndex(0), limit: 100 };
            for chunk in client.call(&locate).await.unwrap().chunks {
                let (fourth, order) = cluster.fourth_copy(&chunk).await;
                client
                    .call_server(&fourth, &MakeCopy { is_urgent: true, ..order }, 5 * SECOND)
                    .await
                    .unwrap();
            }
        }

        // An excess replica is deleted only once its holders have been audited in full since they started.
        cluster.servers.iter().for_each(|server| server.stop(Stop::Crash));
        cluster.servers.iter().for_each(|server| server.restart());
    });
}

#[test]
fn a_starved_server_takes_back_many_small_replicas() {
    take_back_while_starved(90, |_| {});
}

#[test]
fn a_starved_server_takes_back_replicas_though_each_reply_is_late() {
    take_back_while_starved(30, |settings| settings.coordinator.repair.request_timeout = SECOND);
}

#[test]
fn a_starved_server_takes_back_replicas_however_few_fit_in_a_log_entry() {
    take_back_while_starved(95, |settings| {
        settings.coordinator.repair.chunks_per_entry = 2;
        settings.coordinator.heartbeat_interval = SECOND / 4;
    });
}

fn take_back_while_starved(chunks: usize, adjust: fn(&mut Settings)) {
    let mut settings = Settings { disks_by_server: vec![1, 2, 1, 1], ..Settings::plain(1000) };
    adjust(&mut settings);
    settings.cluster.repair_delay = SECOND;
    settings.chunkserver.replication.idle_timeout = SECOND;
    set_trap_on(settings, async move |cluster| {
        let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
        for _ in 0..chunks {
            cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
        }
        sleep(10 * SECOND).await;

        // The only server of its rack is away until its chunks have been copied, and comes back starved.
        // It gets as long as a step of the liveness phase does.
        let server = &cluster.servers[1];
        server.stop(Stop::Crash);
        sleep(30 * SECOND).await;
        server.restart();
        server.machine.set_cpu_quota(Some(CpuQuota { steps: 5, period: SECOND / 10 }));
        let locate = Locate { file: cluster.files()[0].id, from: ChunkIndex(0), limit: 100 };
        let held = async || {
            let chunks = cluster.client().call(&locate).await.unwrap().chunks;
            chunks.iter().flat_map(|chunk| &chunk.holders).filter(|holder| holder.addr == server.addr).count()
        };
        assert_eq!(held().await, 0);
        let taking_back = async {
            while held().await < chunks {
                sleep(SECOND).await;
            }
        };
        runtime::timeout(120 * SECOND, taking_back).await.expect("every replica is taken back");
        server.machine.set_cpu_quota(None);
    });
}

/// A server with two disks is away while its replicas are replaced, and comes back starved. It gets as long to discard them
/// as a step of the liveness phase does.
fn discard_while_starved(chunks: usize, adjust: fn(&mut Settings)) {
    let mut settings = Settings { disks_by_server: vec![2, 1, 1, 1], racks: 4, ..Settings::plain(1000) };
    adjust(&mut settings);
    settings.cluster.repair_delay = SECOND;
    settings.chunkserver.replication.idle_timeout = SECOND;
    set_trap_on(settings, async move |cluster| {
        let held = |server: &Node| {
            let files = server.disks.iter().flat_map(|(_, disk)| disk.files());
            files.filter(|(path, _)| store::replica_at(path).is_some()).count()
        };
        // With the last server down, this one has a replica of every chunk.
        let (server, spare) = (&cluster.servers[0], &cluster.servers[3]);
        spare.stop(Stop::Crash);
        sleep(5 * SECOND).await;
        let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
        for _ in 0..chunks {
            cluster.append(&appender, vec![1; 800].into()).await.unwrap().await.unwrap();
        }
        sleep(10 * SECOND).await;
        server.stop(Stop::Crash);
        spare.restart();
        sleep(30 * SECOND).await;
        assert_eq!((held(server), held(spare)), (chunks, chunks));

        server.restart();
        server.machine.set_cpu_quota(Some(CpuQuota { steps: 6, period: SECOND / 10 }));
        let discarding = async {
            while held(server) + held(spare) > chunks {
                sleep(SECOND).await;
            }
        };
        runtime::timeout(120 * SECOND, discarding).await.expect("every excess replica is discarded");
        server.machine.set_cpu_quota(None);
    });
}

#[test]
fn a_starved_server_discards_replicas_however_few_chunks_a_log_entry_may_change() {
    discard_while_starved(200, |settings| {
        settings.coordinator.repair.chunks_per_entry = 1;
        settings.coordinator.heartbeat_interval = SECOND / 4;
    });
}

#[test]
fn a_starved_server_is_audited_though_its_listings_outlast_the_heartbeat_timeout() {
    discard_while_starved(200, |settings| {
        settings.chunkserver.listing_items = 1;
        settings.coordinator.heartbeat_interval = SECOND / 10;
        settings.coordinator.heartbeat_timeout = 3 * SECOND / 10;
    });
}

#[test]
fn a_coordinator_that_cannot_read_a_sector_of_its_log_rejoins_by_itself() {
    set_trap(async |cluster| {
        let leader = cluster.leader().clone();
        let member = cluster.coordinators.iter().find(|it| it.addr != leader.addr).unwrap();
        member.stop(Stop::Crash);
        let disk = &member.disks[0].1;
        let (log, length) =
            disk.files().into_iter().find(|(path, _)| path.to_string_lossy().contains("log-")).unwrap();
        assert!(disk.make_bad_sector(log, length / 2));
        member.restart();
        sleep(20 * SECOND).await;

        // An append now needs that member for the quorum.
        leader.stop(Stop::PowerCut);
        append(cluster).await;
        leader.restart();
    });
}

#[test]
fn coordinators_whose_disks_fail_every_read_for_a_while_keep_their_data() {
    set_trap(async |cluster| {
        for member in &cluster.coordinators {
            member.stop(Stop::Crash);
            member.disks[0].1.fail_reads(u64::MAX);
            member.restart();
        }
        sleep(60 * SECOND).await;
        cluster.coordinators.iter().for_each(|member| member.disks[0].1.fail_reads(0));
    });
}
