//! Readers that wait for a provisional seal, even one that can get no third copy. None gets a frame that two losses could take (S13).

use std::rc::Rc;

use client::{AppendOptions, Client, Error, ReadOptions};
use protocol::frame::HEADER_BYTES;
use protocol::messages::housekeeping::Forget;
use protocol::messages::layout::Locate;
use protocol::{ChunkIndex, Lease, Offset};
use runtime::sleep;
use sim_runtime::Hang;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use super::reopened_seals::{drain, following};
use super::story::*;

fn with_three_servers() -> Story {
    Story::on(Settings { disks_by_server: vec![1; 3], ..Settings::plain(CHUNK_BYTES) }).damaging_disks()
}

/// After "ab", a writer sends "c" and gives up. The replicas in the slots `lacking` lose power before they have stored it,
/// and the servers outside the lease are paused.
async fn seal_without(cluster: &Cluster, client: &Client, lacking: &[usize]) -> (Lease, [Rc<Node>; 3]) {
    let (lease, servers) = append(cluster, client, "ab").await;
    let options = AppendOptions { give_up_after: SECOND / 10, ..Default::default() };
    let appender = client.appender_with(PATH, options).await.unwrap();
    let lacking = Vec::from_iter(lacking.iter().map(|slot| &servers[*slot]));
    let disks = || lacking.iter().flat_map(|server| &server.disks).map(|(_, disk)| disk);
    disks().for_each(|disk| disk.hang(Hang::AllCalls));
    let sent = appender.append(vec![b'c'; FRAME_BYTES - HEADER_BYTES]).await.unwrap();
    sleep(SECOND / 20).await;
    let others = cluster.servers.iter().filter(|it| servers.iter().all(|own| own.addr != it.addr));
    others.for_each(|server| server.machine.pause());
    lacking.iter().for_each(|server| server.stop(Stop::PowerCut));
    disks().for_each(|disk| disk.end_hang());
    sent.await.unwrap_err();
    sleep(30 * SECOND).await;
    (lease, servers)
}

async fn mark_of(client: &Client, lease: &Lease) -> Option<Offset> {
    let locate = Locate { file: lease.id.file, from: ChunkIndex(0), limit: 9 };
    client.call(&locate).await.unwrap().mark_of(lease.id.version)
}

fn wipe(servers: &[Rc<Node>]) {
    while_down(servers, || servers.iter().flat_map(|it| &it.disks).for_each(|(_, disk)| disk.wipe()));
}

/// The seal is made from the disks that aren't `lacking`, and a follower waits at it. Then those disks are wiped.
fn lose_the_holders(story: Story, lacking: &'static [usize]) {
    story.forgetting_what_is_gone().tell(async move |cluster, client| {
        let (_, servers) = seal_without(cluster, &client, lacking).await;
        let mut follower = client.reader(PATH, following()).await.unwrap();
        let (before, error) = drain(&mut follower).await;
        assert_eq!(error, None);

        let holders = (0..3).filter(|slot| !lacking.contains(slot));
        wipe(&Vec::from_iter(holders.map(|slot| servers[slot].clone())));
        lacking.iter().for_each(|slot| servers[*slot].restart());
        cluster.servers.iter().for_each(|server| server.machine.resume());
        sleep(30 * SECOND).await;
        append(cluster, &client, "z").await;
        expect_a_healthy_file(&client, "abz").await;
        let (after, error) = drain(&mut follower).await;
        assert_eq!((before + &after, error), ("abz".to_owned(), None));
    });
}

#[test]
fn no_reader_is_stopped_by_a_wipe_of_the_secondary_that_sealed_a_lease_while_all_other_servers_were_silent() {
    lose_the_holders(usual(), &[0, 2]);
}

#[test]
fn no_reader_is_stopped_by_a_wipe_of_the_two_servers_of_three_that_sealed_a_lease() {
    lose_the_holders(with_three_servers(), &[0]);
    lose_the_holders(with_three_servers(), &[2]);
}

#[test]
fn a_seal_that_can_get_no_third_copy_ends_at_its_primarys_last_mark_once_somebody_asks() {
    for lacking in [&[2][..], &[1, 2]] {
        with_three_servers().tell(async move |cluster, client| {
            let (lease, servers) = seal_without(cluster, &client, lacking).await;
            let rows = || cluster.leaders_catalog().provisional_rows(lease.id);
            assert_eq!(rows()[0].digest().length, 3000);
            assert_eq!(read(&client).await, ("ab".to_owned(), None));
            assert_eq!(
                (rows()[0].digest().length, rows()[0].holders.iter().count()),
                (2000, 3 - lacking.len())
            );
            lacking.iter().for_each(|slot| servers[*slot].restart());
            expect_a_healthy_file(&client, "ab").await;
        });
    }
}

#[test]
fn records_that_no_heartbeat_reported_are_read_once_their_dead_servers_return_or_are_forgotten() {
    for (dead, is_forgotten) in [(1, false), (1, true), (2, false), (2, true)] {
        with_three_servers().tell(async move |cluster, client| {
            let (_, servers) = append_unreported(cluster, &client).await;
            servers[..dead].iter().for_each(|server| server.stop(Stop::PowerCut));
            heal_and_lose_heartbeats(cluster);
            let (letters, error) = read_with(&client, ReadOptions::default()).await;
            assert!(
                letters == ALPHABET[..25] && matches!(error, Some(Error::Unfinalized { .. })),
                "{letters} {error:?}"
            );
            let at_any_cost = ReadOptions { allow_repeats: true, ..ReadOptions::default() };
            assert_eq!(read_with(&client, at_any_cost).await, (ALPHABET.to_owned(), None));
            for server in &servers[..dead] {
                if is_forgotten {
                    // One server is too few to witness the first of two.
                    let forgotten = client.change(&Forget { addr: server.addr.clone(), disk: None }).await;
                    assert!(matches!(forgotten, Ok(_) | Err(Error::Unknown(_))), "{forgotten:?}");
                } else {
                    server.restart();
                }
            }
            assert_eq!(read(&client).await, (ALPHABET.to_owned(), None));
        });
    }
}

/// That takes three losses: an operator says that the primary is destroyed, and then both secondaries are.
#[test]
fn a_second_seal_that_cuts_what_a_raised_mark_let_readers_have_records_a_loss() {
    with_three_servers().trusting_restarts().tell(async |cluster, client| {
        let (_, servers) = seal_without(cluster, &client, &[0]).await;
        forget(&client, &servers[..1]).await;
        assert_eq!(read(&client).await, ("abc".to_owned(), None));
        wipe(&servers[1..]);
        servers[0].restart();
        sleep(60 * SECOND).await;
        let (letters, error) = read_with(&client, ReadOptions::default()).await;
        assert!(
            letters == "ab" && matches!(error, Some(Error::Lost { from: Offset(2000), .. })),
            "{letters} {error:?}"
        );
        expect_a_healthy_file_past_losses(&client, "ab").await;
    });
}

#[test]
fn a_seal_that_a_reader_awaits_is_finalized_with_no_delay() {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.coordinator.repair.finalize_delay = 600 * SECOND;
    Story::on(settings).tell(async |cluster, client| {
        let (lease, servers) = append(cluster, &client, "ab").await;
        servers[0].stop(Stop::Crash);
        sleep(30 * SECOND).await;
        assert!(cluster.leaders_catalog().provisional(lease.id).is_some());
        mark_of(&client, &lease).await;
        sleep(SECOND).await;
        assert!(cluster.leaders_catalog().provisional(lease.id).is_none());
    });
}
