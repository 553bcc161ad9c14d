//! Sealing after every server has restarted, from disks that are slow or have bad sectors (S10).

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions};
use futures::future::join_all;
use protocol::Lease;
use protocol::messages::admin::Status;
use protocol::messages::data::Ping;
use protocol::messages::housekeeping::GetRepairInfo;
use runtime::disk::BLOCK_BYTES;
use runtime::{now, sleep};
use sim_runtime::Volume;
use tallyfs_sim::{Cluster, Node, Settings, Stop, StoredReplica, Story};

use crate::hidden_losses::story::{read_between_losses, read_past_losses};

const PATH: &str = "/queues/0";
const SECOND: Duration = Duration::from_secs(1);
/// With its header, a record fills two sectors.
const FRAME_BYTES: usize = 1024;
const RECORD_BYTES: usize = FRAME_BYTES - protocol::frame::HEADER_BYTES;

fn usual() -> Story {
    Story::on(Settings::plain(1 << 20))
}

/// Does as the alarm says, for the one frame that a seal is waiting for.
async fn give_up(client: &Client) {
    let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
    client.change(&frame.give_up()).await.unwrap();
}

/// Appends a record for each letter, one at a time.
async fn append(cluster: &Cluster, client: &Client, letters: &str) -> (Lease, [Rc<Node>; 3]) {
    let appender = client.appender(PATH).await.unwrap();
    for letter in letters.bytes() {
        cluster.append(&appender, vec![letter; RECORD_BYTES].into()).await.unwrap().await.unwrap();
    }
    let lease = cluster.lease(cluster.files()[0].id).unwrap();
    let replicas = cluster.replicas(&lease);
    (lease, replicas)
}

async fn read(client: &Client) -> String {
    read_with(client, ReadOptions::default()).await
}

async fn read_with(client: &Client, options: ReadOptions) -> String {
    let mut reader = client.reader(PATH, options).await.unwrap();
    let mut letters = String::new();
    while let Some(record) = reader.next().await.unwrap() {
        letters.push(record.data[0].into());
    }
    letters
}

fn disk(server: &Node) -> &Volume {
    &server.disks[0].1
}

fn replica<'a>(server: &'a Node, lease: &Lease) -> StoredReplica<'a> {
    server.stored_replica(lease.id.handle(lease.first)).unwrap()
}

fn make_frame_unreadable(server: &Node, lease: &Lease, frame: usize) {
    replica(server, lease).make_bad_sector(frame * FRAME_BYTES + 600);
}

/// Each frame has a commit group of its own. A table is repeated by the next, so all the later ones go too.
fn make_tables_unreadable(server: &Node, lease: &Lease, first_frame: usize) {
    let replica = replica(server, lease);
    for position in (first_frame * FRAME_BYTES..replica.length).step_by(FRAME_BYTES) {
        let [(segment, offset)] = replica.places(position).try_into().unwrap();
        assert!(store::SegmentId::at(&segment).is_some());
        let group = offset / BLOCK_BYTES * BLOCK_BYTES;
        assert!(
            [0, 2 * BLOCK_BYTES - 1]
                .iter()
                .all(|table| disk(server).make_bad_sector(&segment, group + table))
        );
    }
}

fn while_down(servers: &[Rc<Node>], damage: impl FnOnce()) {
    servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    damage();
    servers.iter().for_each(|server| server.restart());
}

async fn is_sealed_within(client: &Client, time: Duration) -> bool {
    let deadline = now() + time;
    // The leader has to notice the restart first.
    sleep(2 * SECOND).await;
    while client.call(&Status).await.unwrap().unsealed_leases > 0 {
        if now() >= deadline {
            return false;
        }
        sleep(SECOND / 4).await;
    }
    true
}

/// Long enough for an idle log to be drained.
async fn wait_for_drain() {
    sleep(4 * SECOND + SECOND / 10).await;
}

#[test]
fn a_slow_disk_reads_each_open_chunk_once_for_fence_seal_and_adoption() {
    const FILES: usize = 30;
    const CHUNK_BYTES: usize = 100_000;
    const READ_DURATION: Duration = Duration::from_secs(40);
    let settings = |is_drained| {
        let mut settings = Settings { disks_by_server: vec![1; 3], files: FILES, ..Settings::plain(1 << 20) };
        // Pieces take as long here as whole ones do on a real disk. The scrubber's reads aren't the subject.
        settings.chunkserver.store.transfer_bytes = 4096 / 16;
        // A segment that one file has to itself is never drained.
        settings.chunkserver.store.segment_bytes = CHUNK_BYTES as u64 * if is_drained { 4 } else { 1 };
        settings.coordinator.repair.scrub_bytes_per_second = 1;
        settings
    };
    for is_drained in [true, false] {
        Story::on(settings(is_drained)).tell_each(0..2, async move |cluster, client| {
            // On flash these extents would stay in the log, so the disks seek until they have been drained.
            let set_seek_time = |time| cluster.servers.iter().for_each(|it| disk(it).set_seek_time(time));
            if is_drained {
                set_seek_time(Duration::from_micros(2500));
            }
            let fill = async |path: String| {
                let appender = client.appender(&path).await.unwrap();
                cluster.append(&appender, vec![b'a'; CHUNK_BYTES].into()).await.unwrap().await.unwrap();
            };
            join_all(cluster.files().into_iter().map(|file| fill(file.path))).await;
            if is_drained {
                while disk(&cluster.servers[0])
                    .files()
                    .iter()
                    .any(|(path, bytes)| store::SegmentId::at(path).is_some() && *bytes > 0)
                {
                    sleep(SECOND).await;
                }
                set_seek_time(Duration::ZERO);
            }
            let (slow, open_bytes) = (disk(&cluster.servers[0]), (FILES * CHUNK_BYTES) as u64);
            while_down(&cluster.servers, || slow.set_read_rate(Some(open_bytes / READ_DURATION.as_secs())));
            let before = slow.bytes_read();

            assert!(is_sealed_within(&client, READ_DURATION * 3 / 2).await);
            sleep(10 * SECOND).await;
            assert!(client.call(&Status).await.unwrap().healthy);
            let read_bytes = slow.bytes_read() - before;
            let drained_bytes = if is_drained { 0 } else { open_bytes };
            assert!(
                read_bytes < open_bytes * 11 / 10 + drained_bytes,
                "it read {read_bytes} bytes, and holds {open_bytes}"
            );
        });
    }
}

#[test]
fn replicas_that_lack_only_their_last_frame_keep_the_others() {
    let settings = || {
        let mut settings = Settings { disks_by_server: vec![1; 3], ..Settings::plain(1 << 20) };
        settings.chunkserver.store.idle_timeout = 60 * SECOND;
        settings
    };
    Story::on(settings()).tell_twins_each(0..2, async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "abcdef").await;
        // In the log's last group, filler in a sector and in its parity is a torn write.
        while_down(&servers, || {
            for server in &servers[1..] {
                let (segment, offset) = replica(server, &lease).places(5 * FRAME_BYTES + 600).remove(0);
                let filler = store::SegmentId::at(&segment).unwrap().filler(BLOCK_BYTES);
                let miss = |at: &usize| disk(server).set_sector(&segment, *at, &filler);
                assert!([offset, offset + BLOCK_BYTES].iter().all(miss));
            }
        });
        assert!(is_sealed_within(&client, 10 * SECOND + cluster.wait_after_reboot()).await);
        sleep(5 * SECOND).await;
        for server in &servers {
            let replica = replica(server, &lease);
            assert_eq!(replica.length, 6 * FRAME_BYTES);
            assert!(store::SegmentId::at(&replica.places(0)[0].0).is_some(), "the whole chunk was copied");
        }
        assert_eq!(read(&client).await, "abcdef");
    });
}

const PIECE_BYTES: u64 = 10_000;

/// Three servers, whose disks will read five pieces a second after [`restart_slowly`].
fn small_pieces() -> Settings {
    let mut settings = Settings { disks_by_server: vec![1; 3], files: 30, ..Settings::plain(1 << 20) };
    settings.chunkserver.store.transfer_bytes = PIECE_BYTES as usize / 16;
    settings.chunkserver.store.segment_bytes = 10 * PIECE_BYTES;
    settings
}

async fn fill(cluster: &Cluster, client: &Client, files: usize, pieces: u64) {
    let fill_one = async |path: String| {
        let appender = client.appender(&path).await.unwrap();
        let record = vec![b'a'; (pieces * PIECE_BYTES) as usize];
        cluster.append(&appender, record.into()).await.unwrap().await.unwrap();
    };
    join_all(cluster.files().into_iter().take(files).map(|file| fill_one(file.path))).await;
}

fn restart_slowly(cluster: &Cluster) {
    let slow_down = || cluster.servers.iter().for_each(|it| disk(it).set_read_rate(Some(5 * PIECE_BYTES)));
    while_down(&cluster.servers, slow_down);
}

#[test]
fn rereading_after_a_restart_queues_one_piece_at_a_time() {
    for is_drained in [true, false] {
        Story::on(small_pieces()).tell_each(0..2, async move |cluster, client| {
            fill(cluster, &client, 30, 10).await;
            if is_drained {
                wait_for_drain().await;
            }
            restart_slowly(cluster);
            // A start reads the log in pieces of its own, before there is any append to delay.
            while !is_drained && client.call_server(&cluster.servers[0].addr, &Ping, SECOND).await.is_err() {
                sleep(SECOND / 10).await;
            }
            sleep(10 * SECOND).await;
            let (server, slow) = (&cluster.servers[0], disk(&cluster.servers[0]));
            let (before, identity) = (slow.bytes_read(), store::identity_path(&server.disks[0].0));
            let read_a_byte = async move {
                let file = runtime::disk::open(&identity, runtime::disk::Mode::Read).await.unwrap();
                file.read_at(0, 1).await.unwrap();
            };
            server.machine.run(read_a_byte).await;
            let pieces_ahead = (slow.bytes_read() - before).div_ceil(PIECE_BYTES);
            assert!(pieces_ahead <= 3, "a read waited behind {pieces_ahead} pieces");
            assert!(client.call(&Status).await.unwrap().unsealed_leases > 0);
        });
    }
}

#[test]
fn the_scrubber_leaves_a_disk_to_its_seals() {
    Story::on(small_pieces()).trusting_restarts().tell_each(0..2, async |cluster, client| {
        fill(cluster, &client, 30, 2).await;
        while_down(&cluster.servers, || {});
        assert!(is_sealed_within(&client, 20 * SECOND).await);
        wait_for_drain().await;
        fill(cluster, &client, 1, 20).await;
        fill(cluster, &client, 1, 20).await;
        wait_for_drain().await;
        restart_slowly(cluster);
        let slow = disk(&cluster.servers[0]);
        let before = slow.bytes_read();
        assert!(is_sealed_within(&client, 60 * SECOND).await);
        let pieces = (slow.bytes_read() - before) / PIECE_BYTES;
        assert!(pieces <= 50, "it read {pieces} pieces to seal 40");
    });
}

#[test]
fn a_bad_sector_in_one_open_replica_does_not_block_the_file() {
    for is_drained in [true, false] {
        usual().tell_twins_each(0..2, async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "abcde").await;
            if is_drained {
                wait_for_drain().await;
            }
            while_down(&replicas, || make_frame_unreadable(&replicas[0], &lease, 2));
            assert!(is_sealed_within(&client, 5 * SECOND + cluster.wait_after_reboot()).await);
            assert_eq!(read(&client).await, "abcde");
            cluster.run_liveness_phase().await;
        });
    }
}

#[test]
fn bad_sectors_in_all_three_replicas_at_different_places_lose_nothing() {
    for (restart_all, is_drained) in [(true, true), (false, true), (true, false), (false, false)] {
        usual().tell_twins_each(0..2, async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "abcde").await;
            if is_drained {
                wait_for_drain().await;
            }
            let down = if restart_all { &replicas[..] } else { &replicas[..1] };
            while_down(down, || {
                (0..3).for_each(|nth| make_frame_unreadable(&replicas[nth], &lease, 2 * nth))
            });
            let wait = cluster.wait_after_reboot() * restart_all.into();
            assert!(is_sealed_within(&client, 5 * SECOND + wait).await);
            wait_for_drain().await;
            assert_eq!(read(&client).await, "abcde");
        });
    }
}

#[test]
fn a_seal_waits_for_an_unreadable_frame_that_no_other_replica_has() {
    // The others are old images, or rotten in that frame, or gone.
    for loss in 0..3 {
        usual().tell_twins_each(0..2, async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "ab").await;
            wait_for_drain().await;
            let images = [replicas[1].images(), replicas[2].images()];
            // No heartbeat gets to report these as committed.
            let coordinators: Vec<_> = cluster.coordinators.iter().map(|node| node.machine.clone()).collect();
            cluster.world.network().partition(&[replicas[0].machine.clone()], &coordinators);
            let appender = client.appender(PATH).await.unwrap();
            let large = vec![b'c'; 100_000];
            cluster.append(&appender, large.into()).await.unwrap().await.unwrap();
            let lease = cluster.lease(cluster.files()[0].id).unwrap();
            while_down(&replicas, || {
                make_frame_unreadable(&replicas[0], &lease, 2);
                for (replica, image) in replicas[1..].iter().zip(&images) {
                    match loss {
                        0 => replica.restore(image),
                        1 => self::replica(replica, &lease).rot(3 * FRAME_BYTES),
                        _ => disk(replica).wipe(),
                    }
                }
            });
            cluster.world.network().heal();
            assert!(!is_sealed_within(&client, 60 * SECOND).await);

            disk(&replicas[0]).clear_bad_sectors();
            assert!(is_sealed_within(&client, 5 * SECOND).await);
            wait_for_drain().await;
            assert_eq!(read(&client).await, "abc");
        });
    }
}

#[test]
fn a_reader_stops_at_a_last_frame_that_was_given_up_on_for_bad_sectors() {
    let mut settings = Settings::plain(1 << 20);
    settings.chunkserver.store.cache_bytes = 0;
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "ab").await;
        wait_for_drain().await;
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, vec![b'c'; 100_000].into()).await.unwrap().await.unwrap();
        drop(appender);
        while_down(&replicas, || replicas.iter().for_each(|it| make_frame_unreadable(it, &lease, 2)));
        sleep(30 * SECOND).await;
        for frame in client.call(&GetRepairInfo).await.unwrap().unreadable_frames {
            client.change(&frame.give_up()).await.unwrap();
        }
        sleep(10 * SECOND).await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        for letter in *b"ab" {
            assert_eq!(reader.next().await.unwrap().unwrap().data[0], letter);
        }
        let error = reader.next().await.expect_err("the reader passed the loss in silence");
        assert!(matches!(error, client::Error::Lost { .. }), "{error:?}");
    });
}

#[test]
fn a_sector_that_stays_bad_in_a_frame_that_was_never_acknowledged_waits_for_an_operator() {
    let mut settings = Settings::plain(1 << 20);
    // The primary would otherwise have the frame copied from memory.
    settings.chunkserver.store.cache_bytes = 0;
    Story::on(settings).tell_each(0..2, async move |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "ab").await;
        wait_for_drain().await;
        replicas[1..].iter().for_each(|replica| replica.machine.pause());
        let appender = client.appender(PATH).await.unwrap();
        let _unacknowledged = cluster.append(&appender, vec![b'c'; 100_000].into()).await.unwrap();
        sleep(SECOND / 20).await;
        while_down(&replicas, || make_frame_unreadable(&replicas[0], &lease, 2));
        sleep(30 * SECOND).await;
        assert!(!client.call(&Status).await.unwrap().healthy);
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert!(alarms.iter().any(|it| it.contains("`tallyfs repair give-up ")), "{alarms:?}");
        give_up(&client).await;
        sleep(10 * SECOND).await;
        assert!(client.call(&Status).await.unwrap().healthy);
        assert_eq!(read_with(&client, ReadOptions { allow_gaps: true, ..Default::default() }).await, "abc");
    });
}

/// Leaves "ab" on all three disks and "cdef" on the first alone, and restarts them all.
async fn restart_with_two_old_images(
    cluster: &Cluster,
    client: &Client,
    is_drained: bool,
    damage: impl FnOnce(&Node, &Lease),
) -> (Lease, Rc<Node>) {
    let (_, replicas) = append(cluster, client, "ab").await;
    wait_for_drain().await;
    let images = [replicas[1].images(), replicas[2].images()];
    // No heartbeat gets to report these as committed.
    let coordinators: Vec<_> = cluster.coordinators.iter().map(|node| node.machine.clone()).collect();
    cluster.world.network().partition(&[replicas[0].machine.clone()], &coordinators);
    let (lease, _) = append(cluster, client, "cdef").await;
    if is_drained {
        replicas[1..].iter().for_each(|replica| replica.machine.pause());
        cluster.coordinators.iter().for_each(|node| node.machine.pause());
        wait_for_drain().await;
    }
    while_down(&replicas, || {
        damage(&replicas[0], &lease);
        replicas[1..].iter().zip(&images).for_each(|(replica, image)| replica.restore(image));
    });
    if is_drained {
        cluster.coordinators.iter().for_each(|node| node.machine.resume());
    }
    cluster.world.network().heal();
    (lease, replicas[0].clone())
}

#[test]
fn a_seal_waits_for_one_unreadable_frame_after_another() {
    usual().tell_each(0..2, async |cluster, client| {
        let damage = |server: &Node, lease: &Lease| make_frame_unreadable(server, lease, 2);
        let (lease, server) = restart_with_two_old_images(cluster, &client, true, damage).await;
        assert!(!is_sealed_within(&client, 15 * SECOND).await);
        disk(&server).clear_bad_sectors();
        make_frame_unreadable(&server, &lease, 4);
        assert!(!is_sealed_within(&client, 15 * SECOND).await);
        disk(&server).clear_bad_sectors();
        assert!(is_sealed_within(&client, 5 * SECOND).await);
        wait_for_drain().await;
        assert_eq!(read(&client).await, "abcdef");
    });
}

#[test]
fn a_read_error_in_the_log_that_passes_loses_nothing() {
    for (first_frame, restarts_again) in [(2, false), (2, true), (5, false), (5, true)] {
        usual().tell_each(0..2, async move |cluster, client| {
            let damage = |server: &Node, lease: &Lease| make_tables_unreadable(server, lease, first_frame);
            let (_, server) = restart_with_two_old_images(cluster, &client, false, damage).await;
            assert!(!is_sealed_within(&client, 60 * SECOND).await);
            if restarts_again {
                while_down(std::slice::from_ref(&server), || {});
                assert!(!is_sealed_within(&client, 10 * SECOND).await);
            }
            disk(&server).clear_bad_sectors();
            assert!(is_sealed_within(&client, 5 * SECOND).await);
            wait_for_drain().await;
            assert_eq!(read(&client).await, "abcdef");
        });
    }
}

#[test]
fn a_drain_that_a_passing_error_kept_out_of_a_replica_is_made_again() {
    usual().tell_twins_each(0..2, async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
        wait_for_drain().await;
        let (lease, replicas) = append(cluster, &client, "bcde").await;
        while_down(&replicas, || {
            replica(&replicas[0], &lease).make_bad_sector(0);
            replicas[1..].iter().for_each(|replica| disk(replica).wipe());
        });
        assert!(!is_sealed_within(&client, 10 * SECOND).await);
        disk(&replicas[0]).clear_bad_sectors();
        assert!(is_sealed_within(&client, 5 * SECOND).await);
        wait_for_drain().await;
        assert_eq!(read(&client).await, "abcde");
    });
}

#[test]
fn a_bad_sector_in_the_log_does_not_keep_a_disk_from_opening() {
    // Three disks, so that no append can do without the one that has the bad sector.
    let settings = || Settings { disks_by_server: vec![1; 3], files: 2, ..Settings::plain(1 << 20) };
    for frame in [1, 3] {
        Story::on(settings()).tell_twins_each(0..2, async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "abcde").await;
            while_down(&replicas, || make_tables_unreadable(&replicas[0], &lease, frame));
            let restarted = now();
            let other = client.appender("/queues/1").await.unwrap();
            cluster.append(&other, "x".into()).await.unwrap().await.unwrap();
            assert!(restarted.elapsed() <= 5 * SECOND + cluster.wait_after_reboot());
            // The file itself goes on once its lease has run out, without waiting for the seal.
            append(cluster, &client, "f").await;
            assert!(restarted.elapsed() <= 15 * SECOND);
            assert!(!is_sealed_within(&client, 19 * SECOND - restarted.elapsed()).await);
            let [unreadable] =
                client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
            cluster.give_up(&client, &unreadable).await.unwrap();
            assert!(is_sealed_within(&client, 25 * SECOND - restarted.elapsed()).await);
            // Nothing can show that the hidden tables had no further record.
            assert_eq!(read_between_losses(&client).await, ["abcde", "f"]);
            assert_eq!(read_past_losses(&client).await, ("abcdef".to_owned(), None));
            cluster.run_liveness_phase().await;
        });
    }
}

#[test]
fn a_bad_sector_where_the_log_is_drained_does_not_keep_a_disk_from_opening() {
    usual().tell_twins_each(0..2, async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
        wait_for_drain().await;
        let (lease, replicas) = append(cluster, &client, "bcde").await;
        while_down(&replicas, || replica(&replicas[0], &lease).make_bad_sector(0));
        assert!(is_sealed_within(&client, 5 * SECOND + cluster.wait_after_reboot()).await);
        assert_eq!(read(&client).await, "abcde");
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_replica_that_lost_part_of_its_log_never_decides_the_end_alone() {
    usual().tell_each(0..2, async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcde").await;
        while_down(&replicas, || {
            make_tables_unreadable(&replicas[0], &lease, 3);
            replicas[1..].iter().for_each(|replica| disk(replica).wipe());
        });
        assert!(!is_sealed_within(&client, 40 * SECOND).await);
        // The disk still knows after a restart that it may have lost frames.
        while_down(&replicas[..1], || {});
        assert!(!is_sealed_within(&client, 40 * SECOND).await);
    });
}

#[test]
fn a_bad_sector_in_the_identity_file_is_rewritten() {
    for (position, restarts) in [(0, true), (0, false), (4096, true)] {
        usual().tell_each(0..2, async move |cluster, client| {
            let (_, replicas) = append(cluster, &client, "ab").await;
            wait_for_drain().await;
            let identity = store::identity_path(&replicas[0].disks[0].0);
            let down = if restarts { &replicas[..] } else { &[] };
            while_down(down, || assert!(disk(&replicas[0]).make_bad_sector(&identity, position)));
            sleep(10 * SECOND).await;
            assert!(!disk(&replicas[0]).has_bad_sector(&identity));
            cluster.run_liveness_phase().await;
        });
    }
}
