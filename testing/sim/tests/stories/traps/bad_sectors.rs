//! Bad sectors that no reader meets, and that only the scrubber or an audit can find.

use runtime::disk::BLOCK_BYTES;

use super::*;

/// The last fault of the lab's `bad-sectors.toml`, with the 12 s that it allows. Here no busy machine can use them up.
/// The drain would meet a sector in a log, so another server has one in a chunk that was drained long ago.
#[test]
fn bad_sectors_that_nobody_reads_are_repaired_within_twelve_seconds_of_their_coming() {
    set_trap_on(Settings::plain(4096), async |cluster| {
        let (client, path) = (cluster.client(), &cluster.files()[0].path);
        let appender = client.appender(path).await.unwrap();
        let append_for = async |seconds| {
            for _ in 0..seconds * 10 {
                cluster.append(&appender, vec![1; 900].into()).await.unwrap().await.unwrap();
                sleep(SECOND / 10).await;
            }
        };
        append_for(3).await;
        sleep(90 * SECOND).await;
        append_for(3).await;
        let leader = cluster.leader().clone();
        leader.stop(Stop::Crash);
        append_for(1).await;
        leader.restart();
        append_for(1).await;

        let chunks = client.locate(path).await.unwrap();
        let newest = Vec::from_iter(chunks.iter().rev().filter(|it| it.length > 600).take(4));
        let busy = &newest[0].holders[0].addr;
        let other = &chunks[0].holders.iter().find(|it| it.addr != *busy).unwrap().addr;
        for (chunk, addr) in newest.iter().map(|it| (*it, busy)).chain([(&chunks[0], other)]) {
            let server = cluster.servers.iter().find(|it| it.addr == *addr).unwrap();
            let stored = server.stored_replica(chunk.handle).unwrap();
            let (file, offset) = stored.places(600).remove(0);
            assert!(stored.disk.make_bad_sector(file, offset));
        }
        futures::join!(append_for(2), sleep(12 * SECOND));

        for chunk in client.locate(path).await.unwrap().iter().filter(|it| it.length > 600) {
            let holders =
                cluster.servers.iter().filter(|it| chunk.holders.iter().any(|of| of.addr == it.addr));
            let sound = holders.filter_map(|it| it.stored_replica(chunk.handle)).filter(|stored| {
                let (file, offset) = stored.places(600).remove(0);
                !stored.disk.has_bad_sector_in(file, offset..offset + 1)
            });
            assert_eq!(sound.count(), 3, "{}", chunk.handle);
        }
    });
}

#[test]
fn an_excess_replica_in_an_unreadable_log_saves_a_chunk_that_has_no_good_holder_left() {
    return_with_the_last_good_replica_in_an_unreadable_log(false);
}

/// A copy could take the excess replica's frames too, but it would need room.
#[test]
fn an_excess_replica_in_an_unreadable_log_is_taken_back_though_no_disk_has_room_for_a_copy() {
    return_with_the_last_good_replica_in_an_unreadable_log(true);
}

fn return_with_the_last_good_replica_in_an_unreadable_log(are_disks_full: bool) {
    let mut settings = Settings::plain(4096);
    settings.cluster.repair_delay = SECOND;
    settings.chunkserver.store.idle_timeout = 20 * SECOND;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    set_trap_on(settings, async move |cluster| {
        let lease = lease_after(cluster, Version(0)).await;
        let [.., away] = cluster.replicas(&lease);
        let appender = cluster.client().appender(&cluster.files()[0].path).await.unwrap();
        for _ in 0..4 {
            cluster.append(&appender, vec![1; 900].into()).await.unwrap().await.unwrap();
        }
        // This record begins the next chunk, so the first reaches the table.
        cluster.append(&appender, vec![1; 900].into()).await.unwrap().await.unwrap();
        sleep(3 * SECOND).await;

        away.stop(Stop::PowerCut);
        let handle = lease.id.handle(lease.first);
        let stored = away.stored_replica(handle).unwrap();
        let (segment, _) = stored.places(0).remove(0);
        for group in 1..8 {
            let [table, copy] = [0, 2 * BLOCK_BYTES - 1].map(|offset| group * 2 * BLOCK_BYTES + offset);
            assert!(
                stored.disk.make_bad_sector(&segment, table) && stored.disk.make_bad_sector(&segment, copy)
            );
        }
        sleep(40 * SECOND).await;

        // The chunk has been copied. Now all three of its holders lose it, and the server that was away returns.
        let others = cluster.servers.iter().filter(|it| it.addr != away.addr);
        let holders = Vec::from_iter(others.filter(|it| it.stored_replica(handle).is_some()));
        assert_eq!(holders.len(), 3);
        for holder in &holders {
            holder.stop(Stop::Crash);
            let stored = holder.stored_replica(handle).unwrap();
            let (file, offset) = stored.places(3000).remove(0);
            assert!(stored.disk.rot(file, offset));
            holder.restart();
        }
        sleep(5 * SECOND).await;
        for holder in &cluster.client().locate(&cluster.files()[0].path).await.unwrap()[0].holders {
            let check = protocol::messages::data::Check { disk: holder.disk, handle };
            cluster.client().call_server(&holder.addr, &check, 10 * SECOND).await.unwrap();
        }
        let disks = || cluster.servers.iter().flat_map(|it| it.volumes());
        if are_disks_full {
            disks().for_each(|disk| disk.set_capacity(Some(0)));
        }
        away.restart();
        sleep(50 * SECOND).await;
        away.disks[0].1.clear_bad_sectors();
        if are_disks_full {
            sleep(120 * SECOND).await;
            let holders = cluster.client().locate(&cluster.files()[0].path).await.unwrap().remove(0).holders;
            assert!(holders.iter().any(|it| it.addr == away.addr), "the only good replica wasn't taken back");
            disks().for_each(|disk| disk.set_capacity(None));
        }
    });
}
