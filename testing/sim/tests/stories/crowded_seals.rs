//! Repairing the open chunks of a server that dies, from disks that take a while to read them all (S13).
//!
//! Sizes are a 64th of the real ones. An open chunk lies in the log in many extents, so a spinning disk reads it at a few
//! megabytes a second.

use std::collections::BTreeMap;
use std::time::Duration;

use client::Client;
use futures::future::join_all;
use protocol::messages::housekeeping::GetRepairInfo;
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Settings, Stop, Story};

const SECOND: Duration = Duration::from_secs(1);
const SCALE: usize = 64;
const CHUNK_BYTES: usize = (4 << 20) / SCALE;
const READ_BYTES_PER_SECOND: u64 = ((2 << 20) / SCALE) as u64;
/// How many times as long as the reads themselves the repair may take.
const SLACK: u32 = 5;

fn scaled_settings(files: usize) -> Settings {
    let mut settings = Settings { files, ..Settings::plain(1 << 20) };
    settings.chunkserver.copy_piece_bytes /= SCALE as u32;
    settings.chunkserver.store.transfer_bytes /= SCALE;
    settings.chunkserver.store.cache_bytes /= SCALE;
    settings.coordinator.repair.scrub_bytes_per_second = 1;
    settings
}

/// Tells a story from the moment when each file has an open chunk that its disks would have to read.
fn tell_with_open_chunks(settings: Settings, story: impl AsyncFnOnce(&Cluster, Client) + Send + 'static) {
    Story::on(settings).run(async move |cluster| {
        let client = cluster.client();
        let fill = async |path: String| {
            let appender = client.appender(&path).await.unwrap();
            cluster.append(&appender, vec![b'a'; CHUNK_BYTES].into()).await.unwrap().await.unwrap();
        };
        join_all(cluster.files().into_iter().map(|file| fill(file.path))).await;
        // A seal trusts what was appended in the last 30 s, and an idle lease is given back after 60.
        sleep(35 * SECOND).await;
        story(&cluster, client).await;
    });
}

fn repair_after_one_death(files: usize) {
    tell_with_open_chunks(scaled_settings(files), async |cluster, client| {
        let (dead, survivors) = cluster.servers.split_first().unwrap();
        let disks = || survivors.iter().flat_map(|server| server.volumes());
        let bytes_read = || disks().map(|disk| disk.bytes_read()).sum::<u64>();
        disks().for_each(|disk| disk.set_read_rate(Some(READ_BYTES_PER_SECOND)));
        let (began, read_before) = (now(), bytes_read());
        dead.stop(Stop::PowerCut);
        sleep(2 * SECOND).await;

        // Both of a chunk's survivors verify it, and one is copied.
        let chunks = client.call(&GetRepairInfo).await.unwrap().provisional_seals;
        assert!(chunks > 0);
        let needed_bytes = 3 * chunks * CHUNK_BYTES as u64;
        let needed = SECOND * needed_bytes.div_ceil(READ_BYTES_PER_SECOND * survivors.len() as u64) as u32;
        loop {
            let info = client.call(&GetRepairInfo).await.unwrap();
            if info.provisional_seals == 0 {
                break;
            }
            let is_dangerous = |reason: &str| reason.contains("forget") || reason.contains("don't have");
            assert!(!info.stuck.iter().any(|(reason, _)| is_dangerous(reason)), "{:?}", info.stuck);
            assert!(
                began.elapsed() < SLACK * needed,
                "the reads take {needed:?}, but after {:.0?}, {} of {chunks} chunks still lack a replica; the disks \
                     have read {:.1} times what was needed, and {} copies have failed",
                began.elapsed(),
                info.provisional_seals,
                (bytes_read() - read_before) as f64 / needed_bytes as f64,
                info.totals.failed_copies,
            );
            sleep(5 * SECOND).await;
        }
    });
}

#[test]
fn a_dead_servers_few_open_chunks_are_repaired_at_the_speed_of_the_disks() {
    repair_after_one_death(12);
}

#[test]
fn a_dead_servers_many_open_chunks_are_repaired_at_the_speed_of_the_disks() {
    repair_after_one_death(300);
}

#[test]
fn the_last_copies_are_rescued_ahead_of_other_copies_when_a_second_server_dies() {
    tell_with_open_chunks(scaled_settings(300), async |cluster, client| {
        let [first, second, ..] = &cluster.servers[..] else { unreachable!() };
        let disks = cluster.servers[1..].iter().flat_map(|server| server.volumes());
        disks.for_each(|disk| disk.set_read_rate(Some(READ_BYTES_PER_SECOND)));
        first.stop(Stop::PowerCut);
        sleep(30 * SECOND).await;
        second.stop(Stop::PowerCut);
        sleep(5 * SECOND).await;

        let info = async || client.call(&GetRepairInfo).await.unwrap();
        let (before, began) = (info().await, now());
        assert!(before.replication.one_copy > 10, "{before:?}");
        // At worst, one disk has to verify every chunk, and is the source of every last copy.
        let needed_bytes = (before.provisional_seals + before.replication.one_copy) * CHUNK_BYTES as u64;
        let needed = SECOND * (needed_bytes / READ_BYTES_PER_SECOND) as u32;
        while let info = info().await
            && info.replication.one_copy > 0
        {
            assert!(began.elapsed() < needed * 3 / 2, "{info:?}");
            assert!(!info.stuck.iter().any(|(reason, _)| reason.contains("forget")), "{info:?}");
            sleep(SECOND).await;
        }
        assert!(cluster.world.coverage().contains_key("a seal's copy gives way to a last copy"));
    });
}

/// Two servers die, 3 s apart. The others still have hundreds of chunks to verify, and their drives write no faster
/// than they read.
#[test]
fn the_last_copies_are_rescued_ahead_of_the_verification_of_seals() {
    let mut settings = scaled_settings(300);
    let store = &mut settings.chunkserver.store;
    store.segment_bytes /= SCALE as u64;
    // One block of the log takes these drives an eighth of a second, which is no stall.
    store.stall_timeout *= 8;
    store.silence_timeout *= 8;
    tell_with_open_chunks(settings, async move |cluster, client| {
        let (dead, survivors) = cluster.servers.split_at(2);
        for disk in cluster.servers.iter().flat_map(|server| server.volumes()) {
            disk.set_read_rate(Some(READ_BYTES_PER_SECOND));
            disk.set_write_rate(Some(READ_BYTES_PER_SECOND));
        }
        let mut last_copy_counts = BTreeMap::<String, u32>::new();
        for file in cluster.files() {
            let mut holders = cluster.replicas(&cluster.lease(file.id).unwrap()).to_vec();
            holders.retain(|holder| survivors.iter().any(|it| it.name() == holder.name()));
            if let [holder] = &holders[..] {
                *last_copy_counts.entry(holder.name().to_owned()).or_default() += 1;
            }
        }
        dead[0].stop(Stop::PowerCut);
        sleep(3 * SECOND).await;
        dead[1].stop(Stop::PowerCut);
        sleep(5 * SECOND).await;

        // The busiest disk reads its own last copies, and may be the target of as many.
        let most = *last_copy_counts.values().max().expect("the dead servers share chunks");
        let needed = 2 * most * SECOND * CHUNK_BYTES as u32 / READ_BYTES_PER_SECOND as u32;
        let (began, info) = (now(), async || client.call(&GetRepairInfo).await.unwrap());
        assert!(info().await.replication.one_copy > 10);
        while let info = info().await
            && info.replication.one_copy > 0
        {
            assert!(
                began.elapsed() < needed * 3 / 2,
                "last copies wait for other work, and need {needed:?}: {info:?}"
            );
            sleep(SECOND).await;
        }
    });
}

/// The one chunk takes half a minute to copy.
#[test]
fn a_copy_that_is_under_way_becomes_urgent_once_its_chunk_is_down_to_its_last_copy() {
    let mut settings = scaled_settings(1);
    // A disk's first read is of the whole chunk, and must not make it count as silent or hung.
    let store = &mut settings.chunkserver.store;
    [store.stall_timeout, store.silence_timeout, store.hang_timeout] = [60 * SECOND; 3];
    tell_with_open_chunks(settings, async |cluster, client| {
        let holders = cluster.replicas(&cluster.lease(cluster.files()[0].id).unwrap());
        holders.iter().flat_map(|it| it.volumes()).for_each(|disk| disk.set_read_rate(Some(2000)));
        holders[0].stop(Stop::PowerCut);
        let began = now();
        let files = || cluster.servers.iter().flat_map(|it| it.volumes()).flat_map(|disk| disk.files());
        while !files().any(|(path, _)| path.to_string_lossy().contains(store::INCOMING)) {
            assert!(began.elapsed() < 300 * SECOND, "no copy has begun");
            sleep(SECOND).await;
        }
        let is_urgent = || cluster.world.coverage().contains_key("a copy becomes urgent while it is made");
        assert!(!is_urgent());
        holders[1].stop(Stop::PowerCut);
        sleep(20 * SECOND).await;
        assert!(is_urgent());
        sleep(300 * SECOND).await;
        assert_eq!(client.call(&GetRepairInfo).await.unwrap().replication.under_replicated, 0);
    });
}
