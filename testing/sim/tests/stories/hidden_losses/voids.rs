//! The voids that take the place of frames that were given up on (S10, S13).

use protocol::frame::{HEADER_BYTES, Header, Kind, crc};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{GetRepairInfo, GiveUp};
use protocol::{Chunk, ChunkDigest, Holder};
use runtime::sleep;
use tallyfs_sim::{Cluster, Settings, Story};

use crate::hidden_losses::story::*;

/// The first seal has a void for "b". Its disk is lost, and another comes back that has "b" and has lost "c". So the second
/// seal has the same length and the same count of records, and other bytes.
#[test]
fn a_second_seal_with_other_voids_is_served_alike_by_every_holder() {
    usual().tell_twins(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "a").await;
        let (chunk, network) = (lease.id.handle(lease.first), cluster.world.network());
        stop_reports(cluster, &replicas[0]);
        append(cluster, &client, "bcde").await;
        let mut images = [const { Vec::new() }; 2];
        while_down(&replicas, || {
            (0..2).for_each(|slot| rot(&replicas[slot], chunk, 1 + slot));
            images[1] = replicas[1].images();
            replicas[1..].iter().for_each(|replica| replica.disks[0].1.wipe());
        });
        heal_and_lose_heartbeats(cluster);
        cluster.servers.iter().for_each(|it| network.raise_firewall(&it.machine, &replicas[0].machine));
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        sleep(10 * SECOND).await;
        let first_seal = row_of(&client, chunk).await;
        assert!(first_seal.provisional);

        while_down(&replicas[..2], || {
            images[0] = replicas[0].images();
            replicas[0].disks[0].1.wipe();
            replicas[1].restore(&images[1]);
        });
        cluster.servers.iter().for_each(|it| network.lower_firewall(&it.machine, &replicas[0].machine));
        sleep(60 * SECOND).await;
        give_up_as_the_alarm_says(&client).await;
        sleep(60 * SECOND).await;
        while_down(&replicas[..1], || replicas[0].restore(&images[0]));
        expect_what_is_left(&client, "abde").await;
        let sealed = row_of(&client, chunk).await;
        assert_eq!(ChunkDigest { checksum: sealed.digest.checksum, ..first_seal.digest }, sealed.digest);
        assert!(sealed.digest != first_seal.digest && sealed.version > first_seal.version);
        expect_alike_holders(cluster, &sealed);
    });
}

fn expect_alike_holders(cluster: &Cluster, chunk: &Chunk) {
    let bytes_at = |holder: &Holder| {
        let server = cluster.node(&holder.addr).unwrap();
        server.with_replica(chunk.handle, chunk.version, <[u8]>::to_vec).unwrap()
    };
    let [a, b, c] = Vec::from_iter(chunk.holders.iter().map(bytes_at)).try_into().unwrap();
    assert!(a == b && b == c);
}

/// The search for the next frame needs the key that the tags were made with.
#[test]
fn the_frames_after_a_lost_header_are_found_after_every_process_has_restarted() {
    usual().tell(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        let images: Vec<_> = cluster.coordinators.iter().map(|node| node.images()).collect();
        while_down(&replicas, || {
            replicas.iter().for_each(|replica| replica.stored_replica(chunk).unwrap().rot(2001));
            cluster.restore_coordinators(&images);
        });
        heal_and_give_up(cluster, &client).await;
        expect_what_is_left(&client, &ALPHABET.replace('c', "")).await;
    });
}

/// Readers know by a void that a resent record may have had an earlier copy. A pad alone wouldn't tell them.
#[test]
fn a_record_that_is_lost_with_its_chunks_pad_leaves_a_void() {
    usual().tell(async |cluster, client| {
        let (chunk, replicas) = append_unreported(cluster, &client).await;
        while_down(&replicas, || {
            for replica in &replicas {
                [3001, 4001].into_iter().for_each(|at| replica.stored_replica(chunk).unwrap().rot(at));
            }
        });
        heal_and_give_up(cluster, &client).await;
        expect_what_is_left(&client, &ALPHABET.replace('d', "")).await;
        let sealed = client.locate(PATH).await.unwrap().remove(0);
        let holder = cluster.node(&sealed.holders[0].addr).unwrap();
        let header = holder.with_replica(chunk, sealed.version, |bytes| Header::decode(&bytes[3000..]));
        let header = header.unwrap().unwrap();
        assert_eq!((header.kind, header.frame_bytes()), (Kind::Void, FRAME_BYTES));
    });
}

#[test]
fn a_frame_below_a_reported_commit_mark_is_given_up_on_only_in_so_many_words() {
    for (position, old_images, left) in [(2600, 0, "abd"), (3001, 0, "abc"), (2600, 2, "abd")] {
        usual().tell(async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "ab").await;
            let (chunk, images) = (lease.id.handle(lease.first), replicas.each_ref().map(|it| it.images()));
            append(cluster, &client, "cd").await;
            sleep(3 * SECOND).await;
            while_down(&replicas, || {
                replicas.iter().for_each(|replica| replica.stored_replica(chunk).unwrap().rot(position));
                (0..old_images).for_each(|slot| replicas[slot].restore(&images[slot]));
            });
            sleep(60 * SECOND).await;
            let [frame] = client.call(&GetRepairInfo).await.unwrap().unreadable_frames.try_into().unwrap();
            let command = format!("`tallyfs repair give-up {chunk} --disk {} --acknowledged`", frame.disk);
            let alarms = client.call(&Status).await.unwrap().alarms;
            assert!(alarms.iter().any(|alarm| alarm.contains(&command)), "{alarms:?}");
            client.change(&frame.give_up()).await.unwrap_err();
            client.change(&GiveUp { even_if_acknowledged: true, ..frame.give_up() }).await.unwrap();
            expect_what_is_left(&client, left).await;
        });
    }
}

/// The disk that has "c" is back when the others have just been given up on, or when the seal is done.
#[test]
fn a_disk_that_returns_with_a_frame_that_was_given_up_on_leaves_the_replicas_alike() {
    let cases = [0, 100, 200, 300, 400, 600, 1000, 60_000]
        .map(|delay_ms| [None, Some(0), Some(1), Some(3)].map(|it| (delay_ms, it)));
    for (delay_ms, also_rotten) in cases.into_iter().flatten() {
        usual().tell_twins(async move |cluster, client| {
            let (chunk, replicas) = append_unreported(cluster, &client).await;
            let images = replicas[0].images();
            while_down(&replicas, || {
                replicas[0].disks[0].1.wipe();
                [1, 2].into_iter().for_each(|slot| rot(&replicas[slot], chunk, 2));
                // No one of these two has all the other frames.
                [(1, 3), (2, 1)].into_iter().for_each(|(slot, frame)| rot(&replicas[slot], chunk, frame));
            });
            heal_and_give_up(cluster, &client).await;
            sleep(delay_ms * SECOND / 1000).await;
            while_down(&replicas[..1], || {
                replicas[0].restore(&images);
                also_rotten.into_iter().for_each(|frame| rot(&replicas[0], chunk, frame));
            });
            sleep(120 * SECOND).await;
            let (letters, _) = read_past_losses(&client).await;
            assert!(
                letters == ALPHABET || letters == ALPHABET.replace('c', ""),
                "{delay_ms} ms, {also_rotten:?}: {letters}"
            );
            expect_what_is_left(&client, &letters).await;
            expect_alike_holders(cluster, &row_of(&client, chunk).await);
        });
    }
}

/// Two disks have voids in place of several frames, and rot in others. The third comes back with those frames, and rot of
/// its own, before any copy has been made.
#[test]
fn a_chunk_with_several_voids_is_copied_though_a_disk_returns_with_their_frames() {
    const LETTERS: &str = "abcdefghijklmnopqrst";
    for seed in 0..20 {
        Story::on(Settings::plain(16 * FRAME_BYTES as u32 + 100)).seed(seed).damaging_disks().tell_twins(
            async move |cluster, client| {
                let (lease, replicas) = append(cluster, &client, &LETTERS[..1]).await;
                let (chunk, random, network) =
                    (lease.id.handle(lease.first), cluster.random(), cluster.world.network());
                stop_reports(cluster, &replicas[0]);
                append(cluster, &client, &LETTERS[1..]).await;
                // For each frame, the replicas in which it is rotten.
                let choices: [&[usize]; 7] = [&[1, 2], &[1, 2], &[0], &[1], &[2], &[0, 1], &[0, 2]];
                let rotten: Vec<_> = (1..16).map(|frame| (frame, *random.pick(&choices))).collect();
                let mut images = Vec::new();
                while_down(&replicas, || {
                    for (frame, slots) in &rotten {
                        slots.iter().for_each(|slot| rot(&replicas[*slot], chunk, *frame));
                    }
                    images = replicas[0].images();
                    replicas[0].disks[0].1.wipe();
                });
                heal_and_lose_heartbeats(cluster);
                let links = || cluster.servers.iter().flat_map(|it| replicas.iter().map(move |to| (it, to)));
                links().for_each(|(from, to)| network.raise_firewall(&from.machine, &to.machine));
                while client.call(&GetRepairInfo).await.unwrap().provisional_seals == 0 {
                    sleep(SECOND).await;
                    for frame in client.call(&GetRepairInfo).await.unwrap().unreadable_frames {
                        client.change(&frame.give_up()).await.unwrap();
                    }
                }
                while_down(&replicas[..1], || replicas[0].restore(&images));
                sleep(5 * SECOND).await;
                links().for_each(|(from, to)| network.lower_firewall(&from.machine, &to.machine));
                for _ in 0..120 {
                    if client.call(&Status).await.unwrap().healthy {
                        break;
                    }
                    sleep(5 * SECOND).await;
                }

                let (letters, error) = read_past_losses(&client).await;
                let is_given_up = |nth| rotten.contains(&(nth, &[1, 2]));
                let mut owed = LETTERS.chars().enumerate().filter(|(nth, _)| !is_given_up(*nth));
                assert!(
                    owed.all(|(_, letter)| letters.contains(letter)),
                    "seed {seed}: {letters}, {error:?}"
                );
                expect_a_healthy_file_past_losses(&client, &letters).await;
            },
        );
    }
}

/// The hidden frame is stamped for the place where it lands. Its host loses one bit of its header, or some of each byte.
#[test]
fn a_frame_that_is_hidden_in_a_record_is_not_read_once_that_record_is_given_up_on() {
    for (rotten, later) in [(1..2, ""), (1..2, "de"), (0..HEADER_BYTES, "de")] {
        usual().tell(async move |cluster, client| {
            let (lease, replicas) = append(cluster, &client, "ab").await;
            let (chunk, payload) = (lease.id.handle(lease.first), [b'!'; 100]);
            let header = Header {
                kind: Kind::Record,
                payload_bytes: payload.len() as u32,
                payload_checksum: crc(&payload),
                ..Header::PAD
            };
            // The writer may read the file, so it copies what it can from the last header there.
            let last =
                replicas[0].with_replica(chunk, lease.id.version, |it| Header::decode(&it[FRAME_BYTES..]));
            let header = Header { tag: last.unwrap().unwrap().tag, ..header };
            let hidden = header.placed(chunk, (2 * FRAME_BYTES + HEADER_BYTES) as u32).encode();
            stop_reports(cluster, &replicas[0]);
            let appender = client.appender(PATH).await.unwrap();
            cluster.append(&appender, [&hidden[..], &payload].concat().into()).await.unwrap().await.unwrap();
            append(cluster, &client, later).await;
            while_down(&replicas, || {
                for replica in replicas.iter().map(|it| it.stored_replica(chunk).unwrap()) {
                    rotten.clone().for_each(|within| replica.rot(2 * FRAME_BYTES + within));
                }
            });
            heal_and_give_up(cluster, &client).await;
            expect_what_is_left(&client, &format!("ab{later}")).await;
        });
    }
}
