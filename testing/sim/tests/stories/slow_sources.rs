//! A chunk is read, and returns to three replicas, from a disk that still answers, however slowly.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions};
use protocol::messages::admin::Status;
use protocol::messages::chunkserver_control::CopyState;
use protocol::messages::housekeeping::{
    Forget, GetRepairInfo, Keep, ListServers, Mode, Retention, SetMode, SetRetention, Trim,
};
use protocol::messages::layout::Locate;
use protocol::{ChunkIndex, Offset};
use runtime::{now, sleep};
use sim_runtime::{CpuQuota, DiskLatency, Hang};
use tallyfs_sim::{Cluster, QueueFile, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const RECORDS: usize = 10;

/// Two of a chunk's three servers are lost, and the third's disk is sick.
fn repair_from_a_disk_that_reads(bytes_per_second: u64, records: usize) {
    sim_runtime::run(0, move |world| async move {
        let mut settings = Settings::plain(4 << 20);
        if records > RECORDS {
            // One of a scrub's long reads would take so long that the disk would count as hung.
            settings = Settings::plain(64 << 20);
            settings.coordinator.repair.scrub_bytes_per_second = 1;
        }
        let cluster = Cluster::start(&world, settings).await;
        let operator = cluster.operator.clone();
        let telling = async move {
            let (client, file) = (cluster.client(), cluster.files().remove(0));
            let appender = client.appender(&file.path).await.unwrap();
            for _ in 0..records {
                cluster.append(&appender, vec![b'a'; 250_000].into()).await.unwrap().await.unwrap();
            }
            let [sick, lost @ ..] = cluster.replicas(&cluster.lease(file.id).unwrap());
            sleep(120 * SECOND).await;

            sick.volumes().for_each(|disk| disk.set_read_rate(Some(bytes_per_second)));
            lost.iter().for_each(|server| server.stop(Stop::PowerCut));
            sleep(1800 * SECOND).await;
            let status = client.call(&Status).await.unwrap();
            let read_bytes: u64 = sick.volumes().map(|disk| disk.bytes_read()).sum();
            let alarms = status.alarms;
            let failed_copies = client.call(&GetRepairInfo).await.unwrap().totals.failed_copies;
            assert!(records == RECORDS || failed_copies == 0, "{failed_copies} copies failed: {alarms:?}");
            assert_eq!(status.under_replicated, 0, "the disk has read {read_bytes} bytes: {alarms:?}");
        };
        operator.run(telling).await;
    });
}

#[test]
fn a_last_copy_is_copied_from_a_disk_that_reads_250_kb_a_second() {
    repair_from_a_disk_that_reads(250_000, RECORDS);
}

#[test]
fn a_last_copy_is_copied_from_a_disk_that_reads_a_megabyte_a_second() {
    repair_from_a_disk_that_reads(1_000_000, RECORDS);
}

/// The copy takes 200 s, which is longer than the leader ever waits for one call.
#[test]
fn a_copy_that_outlasts_every_timeout_keeps_its_progress() {
    repair_from_a_disk_that_reads(250_000, 200);
}

#[test]
fn a_copy_is_dropped_once_nobody_asks_about_it() {
    Story::on(Settings::plain(4 << 20)).run(async move |cluster| {
        let (client, file) = (cluster.client(), cluster.files().remove(0));
        let appender = client.appender(&file.path).await.unwrap();
        for _ in 0..RECORDS {
            cluster.append(&appender, vec![b'a'; 250_000].into()).await.unwrap().await.unwrap();
        }
        sleep(120 * SECOND).await;
        let chunk = client
            .call(&Locate { file: file.id, from: ChunkIndex(0), limit: 1 })
            .await
            .unwrap()
            .chunks
            .remove(0);
        let (target, mut request) = cluster.fourth_copy(&chunk).await;
        // The copy is paced, and so would end long after its only request.
        request.spread_over = 300 * SECOND;
        let reply = client.call_server(&target, &request, 10 * SECOND).await;
        assert_eq!(reply.unwrap(), CopyState::UnderWay);
        let files = || cluster.node(&target).unwrap().disks[0].1.files().into_iter();
        let is_copying = || files().any(|(path, _)| path.to_string_lossy().contains(store::INCOMING));
        assert!(is_copying());
        sleep(90 * SECOND).await;
        assert!(!is_copying() && cluster.node(&target).unwrap().stored_replica(chunk.handle).is_none());
    });
}

/// Each of the reader's first reads waits behind the others for several times its timeout.
#[test]
fn a_reader_waits_for_disks_that_are_slow() {
    const RECORDS: usize = 32;
    sim_runtime::run(0, move |world| async move {
        let mut settings = Settings::plain(16 << 20);
        // Reads stay short enough that no disk counts as hung.
        settings.chunkserver.store.transfer_bytes = 4 << 10;
        settings.coordinator.repair.scrub_bytes_per_second = 1;
        let cluster = Cluster::start(&world, settings).await;
        let operator = cluster.operator.clone();
        let telling = async move {
            let (client, file) = (cluster.client(), cluster.files().remove(0));
            let appender = client.appender(&file.path).await.unwrap();
            for _ in 0..RECORDS {
                cluster.append(&appender, vec![b'a'; 250_000].into()).await.unwrap().await.unwrap();
            }
            sleep(120 * SECOND).await;

            let disks = cluster.servers.iter().flat_map(|server| server.volumes());
            disks.for_each(|disk| disk.set_read_rate(Some(60_000)));
            let mut reader = client.reader(&file.path, ReadOptions::default()).await.unwrap();
            for _ in 0..RECORDS {
                assert!(reader.next().await.unwrap().is_some());
            }
        };
        operator.run(telling).await;
    });
}

/// Tells a story from the moment when `records` of `record_bytes` each are in the chunk table.
fn tell_with_records(
    settings: Settings,
    (records, record_bytes): (usize, usize),
    story: impl AsyncFnOnce(&Rc<Cluster>, Client) + Send + 'static,
) {
    Story::on(settings).run(async move |cluster| {
        let (client, file) = (cluster.operator_client(), cluster.files().remove(0));
        // These stories judge for themselves what has been lost.
        cluster.release(&file, Offset(u64::MAX));
        let appender = client.appender(&file.path).await.unwrap();
        for _ in 0..records {
            cluster.append(&appender, vec![b'a'; record_bytes].into()).await.unwrap().await.unwrap();
        }
        sleep(120 * SECOND).await;
        story(&cluster, client).await;
    });
}

#[test]
fn a_reader_does_not_wait_for_hung_disks_whose_servers_answer_pings() {
    let mut settings = Settings::plain(4 << 20);
    settings.chunkserver.store.cache_bytes = 0;
    tell_with_records(settings, (RECORDS, 250_000), async |cluster, client| {
        let file = cluster.files().remove(0);
        let locate = Locate { file: file.id, from: ChunkIndex(0), limit: 1 };
        let holders = client.call(&locate).await.unwrap().chunks.remove(0).holders;
        for holder in &holders[..2] {
            cluster.node(&holder.addr).unwrap().disks[0].1.hang(Hang::AllCalls);
        }
        let (began, mut reader) = (now(), client.reader(&file.path, ReadOptions::default()).await.unwrap());
        for _ in 0..RECORDS {
            assert!(reader.next().await.unwrap().is_some());
        }
        assert!(began.elapsed() < 2 * SECOND, "{:?}", began.elapsed());
    });
}

/// An unsealed chunk grows without a new version or a log entry, so two requests can differ in nothing but their length.
#[test]
fn a_finished_copy_does_not_answer_a_request_for_more_of_its_chunk() {
    tell_with_records(Settings::plain(4 << 20), (RECORDS, 250_000), async |cluster, client| {
        let locate = Locate { file: cluster.files()[0].id, from: ChunkIndex(0), limit: 1 };
        let chunk = client.call(&locate).await.unwrap().chunks.remove(0);
        let (target, mut request) = cluster.fourth_copy(&chunk).await;
        request.spread_over = 20 * SECOND;
        assert_eq!(client.call_server(&target, &request, 10 * SECOND).await, Ok(CopyState::UnderWay));
        sleep(25 * SECOND).await;
        request.adopt.digest.length += 1000;
        assert_ne!(client.call_server(&target, &request, 10 * SECOND).await, Ok(CopyState::Done));
    });
}

/// The server has replicas of trimmed chunks, among others that are worth verifying. It never stays up for long enough
/// to verify them all.
#[test]
fn a_server_that_never_finishes_an_audit_still_discards_its_stale_replicas() {
    const CHUNKS: u32 = 400;
    let mut settings = Settings { disks_by_server: vec![1; 4], racks: 1, ..Settings::plain(4096) };
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    tell_with_records(settings, (4 * CHUNKS as usize, 950), async |cluster, client| {
        let file = cluster.files().remove(0);
        let locate = Locate { file: file.id, from: ChunkIndex(0), limit: 1 };
        let chunk = client.call(&locate).await.unwrap().chunks.remove(0);
        let [slow, lost] = [0, 1].map(|nth| cluster.node(&chunk.holders[nth].addr).unwrap());
        slow.stop(Stop::PowerCut);
        sleep(20 * 60 * SECOND).await;
        let keep = Keep::From(cluster.chunk_size().start_of(ChunkIndex(CHUNKS / 2)));
        client.change(&Trim { path: file.path.parse().unwrap(), file: file.id, keep }).await.unwrap();
        lost.stop(Stop::PowerCut);
        client.change(&Forget { addr: lost.addr.clone(), disk: None }).await.unwrap();

        let stale_count = || {
            let handles = (0..CHUNKS / 2).map(|index| chunk.handle.lease.handle(ChunkIndex(index)));
            handles.filter(|handle| slow.stored_replica(*handle).is_some()).count()
        };
        let before = stale_count();
        slow.disks[0].1.set_read_rate(Some(8000));
        for _ in 0..3 {
            slow.restart();
            sleep(20 * SECOND).await;
            slow.stop(Stop::PowerCut);
            sleep(5 * SECOND).await;
        }
        let info = client.call(&GetRepairInfo).await.unwrap();
        assert!(info.totals.adopted > 0 && info.replication.under_replicated > 0, "{info:?}");
        assert!(stale_count() < before, "none of {before} stale replicas was discarded: {info:?}");
    });
}

/// One of four servers is frozen until its chunks have been copied, and then gets so many steps in each 100 ms. It has as
/// long as the liveness phase allows to delete each replica, or to become its holder again.
fn return_with_excess_replicas(racks: usize, chunks: usize, steps: u64) {
    return_in_spells(racks, chunks, steps, 1);
}

/// The same, with that time cut into so many spells. Between them the server is paused until it has missed its heartbeats.
fn return_in_spells(racks: usize, chunks: usize, steps: u64, spells: u32) {
    let mut settings = Settings { disks_by_server: vec![1; 4], racks, ..Settings::plain(872) };
    settings.cluster.repair_delay = SECOND;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings.coordinator.repair.chunks_per_entry = 8;
    settings.coordinator.heartbeat_interval = SECOND * 3 / 10;
    settings.coordinator.chunks_per_layout = 2048;
    settings.chunkserver.listing_items = 16;
    settings.chunkserver.store.transfer_bytes = 44;
    tell_with_records(settings, (3 * chunks + 1, 170), async move |cluster, client| {
        let locate = Locate { file: cluster.files()[0].id, from: ChunkIndex(0), limit: u32::MAX };
        let first = client.call(&locate).await.unwrap().chunks.remove(0);
        // With three racks, this holder is alone in its own.
        let mut alone = cluster.servers[1..3].iter();
        let slow = alone.find(|it| first.holders.iter().any(|holder| holder.addr == it.addr)).unwrap();
        let excess_count = async || {
            let mut chunks = client.call(&locate).await.unwrap().chunks;
            chunks.retain(|chunk| chunk.holders.iter().all(|holder| holder.addr != slow.addr));
            chunks.iter().filter(|chunk| slow.stored_replica(chunk.handle).is_some()).count()
        };
        slow.machine.pause();
        sleep(300 * SECOND).await;
        let before = excess_count().await;
        assert!(before >= chunks, "only {before} chunks were copied");
        slow.machine.set_cpu_quota(Some(CpuQuota { steps, period: SECOND / 10 }));
        slow.machine.resume();
        sleep(120 * SECOND / spells).await;
        for _ in 1..spells {
            slow.machine.pause();
            sleep(4 * SECOND).await;
            slow.machine.resume();
            sleep(120 * SECOND / spells).await;
        }
        let left = excess_count().await;
        let adopted = client.call(&GetRepairInfo).await.unwrap().totals.adopted;
        assert!(left < before || adopted > 0, "no excess replica was deleted or taken back");
        assert!(left == 0, "a server still has excess replicas: {left} of {before}");
    });
}

#[test]
fn a_slow_server_is_rid_of_its_excess_replicas_in_two_minutes() {
    return_with_excess_replicas(1, 1200, 200);
    return_with_excess_replicas(3, 100, 200);
}

#[test]
fn a_starved_server_deletes_its_excess_replicas_in_two_minutes() {
    return_with_excess_replicas(1, 1200, 5);
}

#[test]
fn a_starved_server_that_is_alone_in_its_rack_is_rid_of_its_excess_replicas_in_two_minutes() {
    return_with_excess_replicas(3, 100, 5);
}

#[test]
#[should_panic(expected = "no excess replica was deleted")] // Known bug H1532
fn a_starved_server_that_keeps_missing_heartbeats_is_rid_of_its_excess_replicas() {
    return_in_spells(3, 100, 5, 80);
}

/// Each replica has another rotten frame, so the seal has a disk verify the rest of the chunk, which takes it 40 s.
#[test]
fn a_lease_is_sealed_from_rotten_replicas_on_slow_disks() {
    let mut settings = Settings::plain(4 << 20);
    settings.chunkserver.store.transfer_bytes = 4 << 10;
    settings.chunkserver.store.cache_bytes = 0;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    tell_with_records(settings, (0, 0), async |cluster, client| {
        let file = cluster.files().remove(0);
        let appender = client.appender(&file.path).await.unwrap();
        for _ in 0..RECORDS {
            cluster.append(&appender, vec![b'a'; 250_000].into()).await.unwrap().await.unwrap();
        }
        let lease = cluster.lease(file.id).unwrap();
        let (replicas, handle) = (cluster.replicas(&lease), lease.id.handle(lease.first));
        replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
        for (frame, server) in replicas.iter().enumerate() {
            server.stored_replica(handle).unwrap().rot(frame * 250_000 + 1000);
            server.disks[0].1.set_read_rate(Some(50_000));
            server.restart();
        }
        sleep(1200 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        assert!(status.healthy, "{:?}", status.alarms);
        let mut reader = client.reader(&file.path, ReadOptions::default()).await.unwrap();
        for _ in 0..RECORDS {
            assert!(reader.next().await.unwrap().is_some());
        }
    });
}

/// The trim comes at each moment of the seal's finalization in turn.
#[test]
fn a_trim_of_chunks_whose_seal_is_being_finalized_raises_no_alarm() {
    for tenths in (0..40).step_by(4) {
        let mut settings = Settings::plain(4096);
        settings.chunkserver.store.cache_bytes = 0;
        settings.coordinator.repair.scrub_bytes_per_second = 1;
        tell_with_records(settings, (0, 0), async move |cluster, client| {
            let file = cluster.files().remove(0);
            let appender = client.appender(&file.path).await.unwrap();
            let append =
                async || cluster.append(&appender, vec![b'a'; 3000].into()).await.unwrap().await.unwrap();
            append().await;
            cluster.servers.iter().for_each(|server| server.disks[0].1.set_read_rate(Some(1500)));
            cluster.replicas(&cluster.lease(file.id).unwrap())[1].stop(Stop::PowerCut);
            append().await;
            append().await;
            sleep(SECOND * tenths / 10).await;
            // Any other trim would wait for the seal.
            assert_eq!(cluster.force_trim(&file, Offset(2 * 4096)).await, Offset(2 * 4096));
            for _ in 0..1000 {
                let stuck = client.call(&GetRepairInfo).await.unwrap().stuck;
                assert!(stuck.is_empty(), "after {tenths} tenths of a second: {stuck:?}");
                sleep(SECOND / 100).await;
            }
        });
    }
}

/// The first of them to be back could be given copies of the chunks that the other has.
#[test]
fn a_rack_whose_servers_return_one_after_another_is_given_no_copies() {
    tell_with_records(Settings::plain(4096), (120, 950), async |cluster, client| {
        let rack = Vec::from_iter(cluster.servers.iter().step_by(cluster.settings.racks));
        rack.iter().for_each(|server| server.stop(Stop::PowerCut));
        sleep(20 * 60 * SECOND).await;
        let before = client.call(&GetRepairInfo).await.unwrap();
        assert!(before.totals.copies > 0 && before.replication.under_replicated == 0, "{before:?}");
        for server in rack.iter().rev() {
            server.restart();
            sleep(5 * SECOND).await;
        }
        sleep(60 * SECOND).await;
        let after = client.call(&GetRepairInfo).await.unwrap();
        assert_eq!((after.totals.copies, after.replication.to_spread), (before.totals.copies, 0));
    });
}

#[test]
fn a_slow_disk_does_not_hold_up_what_else_expires() {
    expire_from_a_slow_disk(None);
}

#[test]
fn a_slow_disk_does_not_lengthen_a_maintenance_window_however_many_log_entries_its_chunks_take() {
    expire_from_a_slow_disk(Some(40));
}

/// The disk would take minutes to delete its replicas of the chunks that expire.
fn expire_from_a_slow_disk(chunks_per_entry: Option<u32>) {
    let mut settings = Settings { disks_by_server: vec![1; 5], racks: 1, ..Settings::plain(872) };
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    if let Some(chunks) = chunks_per_entry {
        settings.coordinator.repair.chunks_per_entry = chunks;
    }
    tell_with_records(settings, (300, 700), async |cluster, client| {
        let file = cluster.files().remove(0);
        let locate = Locate { file: file.id, from: ChunkIndex(0), limit: 1 };
        let holders = client.call(&locate).await.unwrap().chunks.remove(0).holders;
        let (slow, other) = (cluster.node(&holders[0].addr).unwrap(), &holders[1]);
        let time = SECOND / 2..=SECOND / 2;
        slow.disks[0].1.set_latency(DiskLatency { call: time.clone(), sync: time });
        keep_nothing_of(&client, &file).await;
        while client.call(&locate).await.unwrap().chunks.iter().any(|it| it.handle.index == ChunkIndex(0)) {
            sleep(SECOND).await;
        }
        let mode = Mode::Maintenance { until: runtime::wall_time() + 10 * SECOND };
        client.change(&SetMode { addr: other.addr.clone(), mode }).await.unwrap();
        let began = now();
        while client.call(&ListServers).await.unwrap().iter().any(|it| it.mode != Mode::InService) {
            sleep(SECOND).await;
        }
        assert!(began.elapsed() < 60 * SECOND, "the maintenance window ended after {:?}", began.elapsed());
    });
}

/// One lease's last replica takes many minutes to copy. Meanwhile another lease is left with one replica, for two minutes.
#[test]
fn a_slow_copy_of_one_unsealed_lease_does_not_hold_up_that_of_another() {
    let mut settings = Settings { disks_by_server: vec![1; 12], files: 8, ..Settings::plain(16 << 20) };
    settings.chunkserver.store.transfer_bytes = 4 << 10;
    settings.chunkserver.store.cache_bytes = 0;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    tell_with_records(settings, (0, 0), async |cluster, client| {
        let append = async |file: &QueueFile, records| {
            cluster.release(file, Offset(u64::MAX));
            let appender = client.appender(&file.path).await.unwrap();
            for _ in 0..records {
                cluster.append(&appender, vec![b'a'; 250_000].into()).await.unwrap().await.unwrap();
            }
            let lease = cluster.lease(file.id).unwrap();
            let replicas = cluster.replicas(&lease);
            replicas.iter().for_each(|server| server.stop(Stop::PowerCut));
            replicas[0].restart();
            (lease.id.handle(lease.first), replicas)
        };
        let copies =
            |chunk| cluster.servers.iter().filter(|it| it.stored_replica(chunk).is_some()).count() - 3;
        let files = cluster.files();
        let (first, [slow, ..]) = append(&files[0], 60).await;
        let is_incoming =
            |(path, _): &(std::path::PathBuf, _)| path.to_string_lossy().contains(store::INCOMING);
        while !cluster.servers.iter().any(|it| it.disks[0].1.files().iter().any(is_incoming)) {
            sleep(SECOND / 1000).await;
        }
        slow.disks[0].1.set_read_rate(Some(30_000));
        client.change(&SetMode { addr: slow.addr.clone(), mode: Mode::Draining }).await.unwrap();
        sleep(10 * SECOND).await;
        let (second, _) = append(&files[1], 1).await;
        sleep(120 * SECOND).await;
        assert_eq!([first, second].map(copies), [0, 1]);
    });
}

#[test]
fn a_slow_disk_does_not_hold_up_another_files_retention() {
    let mut settings = Settings { disks_by_server: vec![1; 5], racks: 1, files: 2, ..Settings::plain(872) };
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings.coordinator.repair.chunks_per_entry = 40;
    tell_with_records(settings, (300, 700), async |cluster, client| {
        let files = cluster.files();
        cluster.release(&files[1], Offset(u64::MAX));
        crate::space::append(cluster, &client, &files[1].path, 40).await;
        let first_chunk = async |file: &QueueFile| {
            let mut located =
                client.call(&Locate { file: file.id, from: ChunkIndex(0), limit: 1 }).await.unwrap();
            located.chunks.pop().filter(|it| it.handle.index == ChunkIndex(0))
        };
        let slow = cluster.node(&first_chunk(&files[0]).await.unwrap().holders[0].addr).unwrap();
        let time = SECOND / 2..=SECOND / 2;
        slow.disks[0].1.set_latency(DiskLatency { call: time.clone(), sync: time });
        for (file, complaint) in
            files.iter().zip(["retention never began", "retention waited for another file"])
        {
            keep_nothing_of(&client, file).await;
            sleep(30 * SECOND).await;
            assert!(first_chunk(file).await.is_none(), "{complaint}");
        }
    });
}

async fn keep_nothing_of(client: &Client, file: &QueueFile) {
    let retention = Some(Retention::new(None, Some(1)));
    let path = file.path.parse().unwrap();
    let seen = client.revision(Some(&path)).await.unwrap();
    client.change_over(seen, SetRetention { path, node: file.id, retention }).await.unwrap();
}
