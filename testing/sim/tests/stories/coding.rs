//! Reading erasure-coded chunks, and keeping them through faults (S24).

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions, Start};
use protocol::coding::PieceNumber;
use protocol::level::Added;
use protocol::messages::admin::FailOver;
use protocol::messages::coding::{CheckPieces, CodingRule, GetCoding, SetCoding};
use protocol::messages::data::Read;
use protocol::messages::housekeeping::{Keep, Trim};
use protocol::messages::kafka_batches::ListBatches;
use protocol::messages::recovery::BeginBackup;
use protocol::{Chunk, Handle, Holder, Nonce, Offset, RecordNumber};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, StoredPiece, Story};

use crate::hidden_losses::story::*;
use crate::rolled_back_coordinators::accept_loss;

const ON: CodingRule = CodingRule::After(Duration::ZERO);
/// Two full chunks and a half.
const LETTERS: &str = "abcdefghij";

fn twelve_servers() -> Settings {
    Settings { disks_by_server: vec![1; 12], racks: 4, ..Settings::plain(CHUNK_BYTES) }
}

/// Looks often enough to come between two steps of a conversion.
async fn until(mut holds: impl FnMut() -> bool) {
    let began = runtime::now();
    while !holds() {
        assert!(began.elapsed() < 60 * SECOND, "it never happened");
        sleep(SECOND / 2000).await;
    }
}

async fn set_rule(client: &Client, rule: CodingRule) {
    client.change(&SetCoding { added: Added, path: PATH.parse().unwrap(), rule: Some(rule) }).await.unwrap();
}

/// Waits until the file's chunks have the form that its rule asks for, and the disks have nothing else of them.
async fn until_converted(cluster: &Cluster, client: &Client) {
    sleep(2 * SECOND).await;
    for _ in 0..120 {
        sleep(SECOND).await;
        let info = client.call(&GetCoding { added: Added, path: PATH.parse().unwrap() }).await.unwrap();
        let parts_of = |handle| {
            let replicas = cluster.servers.iter().filter_map(|server| server.stored_replica(handle));
            replicas.count() + pieces_of(cluster, handle).len()
        };
        let chunks = client.locate(PATH).await.unwrap();
        if info.bytes_to_code + info.bytes_to_replicate == 0
            && chunks.iter().all(|chunk| chunk.length == 0 || parts_of(chunk.handle) == chunk.holders.len())
        {
            return;
        }
    }
    panic!("the file was never converted: {:#?}", client.locate(PATH).await);
}

/// Appends letters, has their full chunks coded, and gives the first of those.
async fn append_and_code(cluster: &Cluster, client: &Client, letters: &str) -> Handle {
    let (lease, _) = append(cluster, client, letters).await;
    set_rule(client, ON).await;
    until_converted(cluster, client).await;
    assert_eq!(pieces_of(cluster, lease.id.handle(lease.first)).len(), 9);
    lease.id.handle(lease.first)
}

/// In order of number.
fn pieces_of(cluster: &Cluster, handle: Handle) -> Vec<(&Rc<Node>, StoredPiece<'_>)> {
    let all =
        cluster.servers.iter().flat_map(|it| it.stored_pieces().into_iter().map(move |piece| (it, piece)));
    let mut pieces = Vec::from_iter(all.filter(|(_, piece)| piece.name.handle == handle));
    pieces.sort_by_key(|(_, piece)| piece.name.number);
    pieces
}

fn holders_of(cluster: &Cluster, handle: Handle) -> Vec<Rc<Node>> {
    pieces_of(cluster, handle).into_iter().map(|(server, _)| server.clone()).collect()
}

fn rot_piece(piece: &StoredPiece, position: usize) {
    assert!(piece.disk.rot(&piece.path, position));
    piece.disk.evict();
}

async fn first_letter(client: &Client, from: Start) -> char {
    let mut reader = client.reader(PATH, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
    reader.next().await.unwrap().unwrap().data[0].into()
}

#[test]
fn a_coded_file_is_read_in_every_way_without_three_servers_and_refused_without_four() {
    Story::on(Settings { secured: true, ..twelve_servers() }).damaging_disks().tell(
        async |cluster, client| {
            append(cluster, &client, &LETTERS[..2]).await;
            sleep(SECOND).await;
            let between = runtime::wall_time();
            sleep(SECOND).await;
            let holders = holders_of(cluster, append_and_code(cluster, &client, &LETTERS[2..]).await);
            assert_eq!(read(&client).await, (LETTERS.to_owned(), None));
            assert!(!cluster.world.coverage().contains_key("a piece is decoded"));
            // The open chunk's lease lapses, and that chunk is coded too.
            sleep(90 * SECOND).await;
            assert!(client.locate(PATH).await.unwrap().iter().all(|chunk| chunk.pieces.is_some()));

            for server in &holders[..3] {
                server.stop(Stop::PowerCut);
                server.disks[0].1.wipe();
            }
            assert_eq!(read(&client).await, (LETTERS.to_owned(), None));
            assert_eq!(first_letter(&client, Start::Number(RecordNumber(3))).await, 'd');
            assert_eq!(first_letter(&client, Start::Time(between)).await, 'c');
            assert_eq!(first_letter(&client, Start::Last(9)).await, 'b');

            holders[3].stop(Stop::PowerCut);
            let (letters, error) = read(&client).await;
            let is_clear = |it: &String| it.contains("only 5 of its 9 pieces can be read, and it takes 6");
            assert!(letters.is_empty() && error.as_ref().is_some_and(is_clear), "{letters}, {error:?}");

            holders[3].restart();
            sleep(10 * SECOND).await;
            forget(&cluster.operator_client(), &holders[..3]).await;
            expect_a_healthy_file(&client, LETTERS).await;
            holders[3..6].iter().for_each(|server| server.stop(Stop::Crash));
            assert_eq!(read(&client).await, (LETTERS.to_owned(), None));
        },
    );
}

#[test]
fn a_paused_holder_or_a_hung_disk_costs_a_reader_only_a_moment() {
    Story::on(twelve_servers()).tell(async |cluster, client| {
        let holders = holders_of(cluster, append_and_code(cluster, &client, "abcde").await);
        holders[0].machine.pause();
        holders[1].disks[0].1.evict();
        holders[1].disks[0].1.hang(sim_runtime::Hang::AllCalls);
        let began = runtime::now();
        assert_eq!(first_letter(&client, Start::Beginning).await, 'a');
        assert!(began.elapsed() < SECOND / 2, "it took {:?}", began.elapsed());
    });
}

#[test]
fn a_paused_holder_that_is_in_the_files_lease_and_a_hung_disk_cost_a_reader_only_a_moment() {
    for slot in 0..3 {
        let is_reached = (0..8).any(|seed| read_past_a_paused_holder_in_slot(seed, slot));
        assert!(is_reached, "the first holder never takes slot {slot}");
    }
}

/// The paused holder has this place among the replicas of the file's lease. It gives false if no copyset of this seed puts it there.
fn read_past_a_paused_holder_in_slot(seed: u64, slot: usize) -> bool {
    Story::on(twelve_servers()).seed(seed).run(async move |cluster| {
        let (cluster, client) = (&cluster, cluster.client());
        let holders = holders_of(cluster, append_and_code(cluster, &client, "abcde").await);
        let (mut lease, _) = append(cluster, &client, "f").await;
        while lease.replicas[slot].addr != holders[0].addr {
            if lease.id.version.0 >= 300 {
                return false;
            }
            client.call(&FailOver { lease: lease.id }).await.unwrap();
            (lease, _) = append(cluster, &client, "f").await;
        }
        holders[0].machine.pause();
        holders[1].disks[0].1.evict();
        holders[1].disks[0].1.hang(sim_runtime::Hang::AllCalls);
        let began = runtime::now();
        assert_eq!(first_letter(&client, Start::Beginning).await, 'a');
        assert!(began.elapsed() < SECOND / 2, "it took {:?}", began.elapsed());
        true
    })
}

#[test]
fn a_paused_primary_costs_the_reader_of_a_coded_chunk_only_a_moment() {
    Story::on(twelve_servers()).tell(async |cluster, client| {
        append_and_code(cluster, &client, "abcde").await;
        let (_, [primary, ..]) = append(cluster, &client, "f").await;
        primary.machine.pause();
        let began = runtime::now();
        assert_eq!(first_letter(&client, Start::Beginning).await, 'a');
        assert!(began.elapsed() < SECOND / 2, "it took {:?}", began.elapsed());
    });
}

#[test]
fn reads_that_wait_for_four_silent_holders_do_not_hold_up_the_decoding_of_another_chunk() {
    Story::on(twelve_servers()).damaging_disks().tell(async |cluster, client| {
        let lost = append_and_code(cluster, &client, ALPHABET).await;
        let holders = holders_of(cluster, lost);
        let is_among =
            |nodes: &[Rc<Node>], holder: &Holder| nodes.iter().any(|node| node.addr == holder.addr);
        let chunks = client.locate(PATH).await.unwrap();
        let degraded_without = |silent: &[Rc<Node>]| {
            chunks.iter().find(|chunk| {
                let is_first_silent = chunk.piece_holders().first().is_some_and(|it| is_among(silent, it.1));
                is_first_silent && chunk.holders.iter().filter(|it| is_among(silent, it)).count() <= 3
            })
        };
        let (silent, degraded) = holders.windows(4).find_map(|it| Some((it, degraded_without(it)?))).unwrap();
        let holder =
            degraded.holders.iter().find(|it| is_among(&holders, it) && !is_among(silent, it)).unwrap();
        silent.iter().for_each(|server| server.machine.pause());

        let connection = rpc::Connection::open(holder.addr.clone(), rpc::Identity::client());
        let read = |handle| Read {
            disk: holder.disk,
            handle,
            version: lost.lease.version,
            position: 0,
            length: 4000,
        };
        let _waiting = Vec::from_iter((0..8).map(|_| connection.send(&read(lost), &[])));
        sleep(SECOND).await;
        let ((), bytes) = connection.transfer(&read(degraded.handle), &[], 2 * SECOND).await.unwrap();
        assert_eq!(bytes.len(), 4000);
    });
}

#[test]
fn a_reader_goes_on_while_its_chunks_are_coded_and_go_back_to_replicas() {
    let mut settings = twelve_servers();
    (settings.client.reads_ahead, settings.client.read_bytes) = (1, 1000);
    Story::on(settings).tell(async |cluster, client| {
        append(cluster, &client, ALPHABET).await;
        let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
        for (nth, letter) in ALPHABET.bytes().enumerate() {
            assert_eq!(reader.next().await.unwrap().unwrap().data[0], letter);
            if nth % 9 == 1 {
                set_rule(&client, if nth == 10 { CodingRule::Off } else { ON }).await;
                until_converted(cluster, &client).await;
            }
        }
        cluster.run_liveness_phase().await;
    });
}

/// Codes one chunk and brings it back, again and again. Each time the whole site loses power a few syncs later, and
/// again as the first of the old replicas or pieces is discarded. Coding takes about 48 syncs, and going back half as many.
fn cut_power_at_each_sync_of_converting(counts: impl Iterator<Item = u64> + Send + 'static) {
    Story::on(twelve_servers()).tell(async |cluster, client| {
        let (lease, _) = append(cluster, &client, "abcde").await;
        let handle = lease.id.handle(lease.first);
        let nodes = Vec::from_iter(cluster.nodes().cloned());
        while_down(&nodes, || {});
        sleep(20 * SECOND).await;
        let syncs = || nodes.iter().map(|node| node.disks[0].1.syncs()).sum::<u64>();
        let has_file = |server: &Node, prefix: &str| {
            let (dir, disk) = &server.disks[0];
            !disk.names(dir.join(store::CHUNKS), |name| name.starts_with(prefix).then_some(())).is_empty()
        };
        for (count, rule) in counts.flat_map(|count| [(count, ON), (count / 2, CodingRule::Off)]) {
            set_rule(&client, rule).await;
            until(|| cluster.servers.iter().any(|server| has_file(server, store::INCOMING))).await;
            let (began, before) = (runtime::now(), syncs());
            until(|| syncs() >= before + count || began.elapsed() > 10 * SECOND).await;
            while_down(&nodes, || {});
            assert_eq!(
                read(&client).await,
                ("abcde".to_owned(), None),
                "after {count} syncs towards {rule:?}"
            );
            let is_discarding = || match rule {
                CodingRule::Off => pieces_of(cluster, handle).len() < 9,
                _ => {
                    cluster.servers.iter().filter(|server| has_file(server, &format!("{handle}."))).count()
                        < 3
                }
            };
            until(is_discarding).await;
            while_down(&nodes, || {});
            until_converted(cluster, &client).await;
        }
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn nothing_is_lost_to_a_power_cut_early_in_a_conversion() {
    cut_power_at_each_sync_of_converting((0..18).step_by(2));
}

#[test]
fn nothing_is_lost_to_a_power_cut_in_the_middle_of_a_conversion() {
    cut_power_at_each_sync_of_converting((18..36).step_by(2));
}

#[test]
fn nothing_is_lost_to_a_power_cut_late_in_a_conversion() {
    cut_power_at_each_sync_of_converting((36..54).step_by(2));
}

#[test]
fn five_pieces_with_rot_in_different_blocks_are_read_around_named_and_rebuilt() {
    Story::on(twelve_servers()).damaging_disks().tell(async |cluster, client| {
        let handle = append_and_code(cluster, &client, "abcde").await;
        let pieces = pieces_of(cluster, handle);
        let sound = Vec::from_iter(pieces.iter().map(|(_, piece)| piece.disk.read(&piece.path)));
        let rotten = [0, 1, 2, 3, 8];
        rotten.iter().enumerate().for_each(|(block, nth)| rot_piece(&pieces[*nth].1, 68 * block));

        let holder = row_of(&client, handle).await.holders.remove(0);
        let request = CheckPieces { added: Added, disk: holder.disk, handle };
        let (checked, letters) =
            futures::join!(client.call_server(&holder.addr, &request, SECOND), read(&client));
        let mut named =
            Vec::from_iter(checked.unwrap().unwrap().faults.iter().map(|fault| fault.number.index()));
        named.sort();
        assert_eq!((named, letters), (rotten.to_vec(), ("abcde".to_owned(), None)));

        expect_a_healthy_file(&client, "abcde").await;
        assert!(pieces_of(cluster, handle).iter().map(|(_, piece)| piece.disk.read(&piece.path)).eq(sound));
    });
}

/// The page cache still has the good bytes, and the loss budget isn't told of the damage.
async fn rot_three_new_pieces(cluster: &Rc<Cluster>, client: Client) {
    let (lease, _) = append(cluster, &client, "abcde").await;
    set_rule(&client, ON).await;
    let mut unharmed = Vec::from_iter(PieceNumber::all().skip(6));
    until(|| {
        for (_, piece) in pieces_of(cluster, lease.id.handle(lease.first)) {
            unharmed.retain(|number| *number != piece.name.number || !piece.disk.rot(&piece.path, 9));
        }
        unharmed.is_empty()
    })
    .await;
    sleep(30 * SECOND).await;
    until_converted(cluster, &client).await;
    cluster.run_liveness_phase().await;
}

#[test]
fn replicas_are_kept_while_their_new_pieces_do_not_read_back() {
    // At its usual pace the scrubber may find the rot before the replicas go, whether or not the pieces were read back.
    let mut seldom_scrubbed = twelve_servers();
    seldom_scrubbed.coordinator.repair.scrub_bytes_per_second = 1;
    Story::on(seldom_scrubbed).tell_each(0..3, rot_three_new_pieces);
    Story::on(twelve_servers()).tell(rot_three_new_pieces);
}

#[test]
fn rot_that_nobody_has_noticed_in_two_replicas_gets_into_no_piece() {
    let mut settings = twelve_servers();
    settings.chunkserver.store.cache_bytes = 0;
    Story::on(settings).tell(async |cluster, client| {
        let (lease, replicas) = append(cluster, &client, "abcde").await;
        let handle = lease.id.handle(lease.first);
        set_rule(&client, ON).await;
        // The parities have then read the replicas, and the data pieces have yet to be cut from them.
        until(|| !pieces_of(cluster, handle).is_empty()).await;
        for cell in 0..6 {
            replicas[..2].iter().for_each(|replica| cluster.rot(replica, handle, |_| 512 * cell + 100));
        }
        until_converted(cluster, &client).await;
        cluster.run_liveness_phase().await;
        assert!(cluster.world.coverage().contains_key("a piece was cut from bad bytes"));
    });
}

#[test]
fn servers_on_images_from_before_and_from_after_the_coding_serve_nothing_wrong() {
    Story::on(twelve_servers()).tell(async |cluster, client| {
        let (_, replicas) = append(cluster, &client, &ALPHABET[..2]).await;
        let images = || Vec::from_iter(replicas[..2].iter().map(|server| (server, server.images())));
        let with_short_replicas = images();
        append_and_code(cluster, &client, &ALPHABET[2..]).await;
        let with_pieces = images();
        for (images, rule) in [(with_short_replicas, CodingRule::Off), (with_pieces, ON)] {
            images.iter().for_each(|(server, images)| cluster.roll_back(server, images));
            assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
            set_rule(&client, rule).await;
            until_converted(cluster, &client).await;
        }
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_snapshot_of_half_a_chunk_is_read_from_its_pieces_and_keeps_them_until_it_is_removed() {
    Story::on(twelve_servers()).damaging_disks().tell(async |cluster, client| {
        append(cluster, &client, &LETTERS[..2]).await;
        client.create_snapshot(PATH, "early").await.unwrap();
        let handle = append_and_code(cluster, &client, &LETTERS[2..]).await;
        let Chunk { holders, version, digest, .. } = row_of(&client, handle).await;
        for Holder { addr, disk } in holders {
            let request =
                ListBatches { added: Added, disk, handle, version, length: digest.length, writer: None };
            client
                .call_server(&addr, &request, SECOND)
                .await
                .expect("any holder can scan the chunk for Kafka");
        }
        let keep = Keep::From(Offset(2 * u64::from(CHUNK_BYTES)));
        client.change(&Trim { path: PATH.parse().unwrap(), file: handle.lease.file, keep }).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(pieces_of(cluster, handle.lease.handle(handle.index + 1)).len(), 0);
        assert_eq!(read(&client.at_snapshot("early")).await, ("ab".to_owned(), None));
        client.remove_snapshot(PATH, "early").await.unwrap();
        sleep(10 * SECOND).await;
        assert_eq!(pieces_of(cluster, handle).len(), 0);
    });
}

#[test]
fn a_lease_that_was_open_in_a_backup_keeps_the_chunks_that_have_been_coded_since() {
    for is_last_chunk_coded in [false, true] {
        Story::on(twelve_servers()).damaging_disks().tell(async move |cluster, client| {
            append(cluster, &client, &LETTERS[..2]).await;
            client.call(&BeginBackup { nonce: Nonce(1), replaces: None }).await.unwrap();
            let backup = Vec::from_iter(cluster.coordinators.iter().map(|node| node.images()));
            append_and_code(cluster, &client, &LETTERS[2..]).await;
            sleep(u32::from(is_last_chunk_coded) * 90 * SECOND).await;
            assert_eq!(client.locate(PATH).await.unwrap()[2].pieces.is_some(), is_last_chunk_coded);

            cluster.restore_coordinators(&backup);
            sleep(10 * SECOND).await;
            accept_loss(&client).await;
            expect_a_healthy_file(&client, LETTERS).await;
        });
    }
}
