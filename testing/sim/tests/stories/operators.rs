//! What an operator is told is true, and what an operator has last asked for stays so.

use std::path::PathBuf;
use std::time::Duration;

use client::{Client, ReadOptions};
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{
    Forget, GetRetention, ListServers, Mode, PreviewDrop, Retention, SetMode, SetRetention, Undelete,
};
use protocol::messages::layout::Locate;
use protocol::{Addr, ChunkIndex, FilePath, LogIndex, Nonce};
use runtime::{now, sleep};
use sim_runtime::{Hang, Volume};
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::{PATH, append};

const SECOND: Duration = Duration::from_secs(1);
/// Four frames and a pad fill a chunk.
const CHUNK_BYTES: u32 = 4096;

fn usual() -> Story {
    Story::on(Settings::plain(CHUNK_BYTES)).as_operator().judging_losses()
}

async fn read(client: &Client) -> Result<String, String> {
    let mut reader = client.reader(PATH, ReadOptions::default()).await.unwrap();
    let mut letters = String::new();
    while let Some(record) = reader.next().await.map_err(|error| error.to_string())? {
        letters.push(record.data[0].into());
    }
    Ok(letters)
}

/// Does what `tallyfs server drain` does. Returns whether that says, within a minute, that the server is drained.
async fn drain(client: &Client, addr: &Addr) -> bool {
    client.change(&SetMode { addr: addr.clone(), mode: Mode::Draining }).await.unwrap();
    let deadline = now() + 60 * SECOND;
    while now() < deadline {
        let servers = client.call(&ListServers).await.unwrap();
        let server = servers.iter().find(|server| server.addr == *addr).unwrap();
        if server.leases == 0 && server.disks.iter().all(|disk| disk.replicas == 0) {
            return true;
        }
        sleep(SECOND).await;
    }
    false
}

async fn retire(client: &Client, server: &Node) {
    server.stop(Stop::PowerCut);
    server.volumes().for_each(|disk| disk.wipe());
    client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
}

/// Two of a lease's servers die for good. The third is drained, and is retired only if it is said to be drained.
fn expect_a_drain_to_lose_nothing(does_the_third_restart: bool) {
    usual().tell(async move |cluster, client| {
        let (_, [survivor, dead @ ..]) = append(cluster, &client, "abc").await;
        sleep(3 * SECOND).await;
        dead.iter().for_each(|server| server.stop(Stop::PowerCut));
        if does_the_third_restart {
            survivor.stop(Stop::PowerCut);
            survivor.restart();
        }
        sleep(20 * SECOND).await;

        let is_drained = drain(&client, &survivor.addr).await;
        if is_drained {
            retire(&client, &survivor).await;
        }
        for server in &dead {
            client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
        }
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await.as_deref(), Ok("abc"), "it was said to be drained: {is_drained}");
    });
}

#[test]
fn a_drain_copies_the_last_replica_of_a_lease_that_was_sealed_on_it() {
    expect_a_drain_to_lose_nothing(false);
}

#[test]
fn a_server_with_the_last_replica_of_an_unsealed_lease_is_not_drained() {
    expect_a_drain_to_lose_nothing(true);
}

/// S13 keeps a provisional chunk's stale replicas, since they hold every acknowledged record too.
#[test]
fn a_server_with_the_last_stale_replica_of_a_provisional_chunk_is_not_drained() {
    usual().tell(async |cluster, client| {
        let (lease, [primary, near, stale]) = append(cluster, &client, "abc").await;
        sleep(3 * SECOND).await;

        // One replica is cut off, and misses a record that is never acknowledged. The other two are sealed with it.
        let others: Vec<_> =
            cluster.nodes().filter(|it| it.addr != stale.addr).map(|it| it.machine.clone()).collect();
        cluster.world.network().partition(std::slice::from_ref(&stale.machine), &others);
        let writer = cluster.client();
        let appender = writer.appender(PATH).await.unwrap();
        let _resent = cluster.append(&appender, "d".into()).await.unwrap();
        while cluster.lease(lease.id.file).unwrap().id == lease.id {
            sleep(SECOND / 1000).await;
        }
        // Both holders die before the chunk has been copied.
        [&primary, &near].iter().for_each(|server| server.stop(Stop::PowerCut));
        stale.stop(Stop::Crash);
        cluster.world.network().heal();
        stale.restart();
        sleep(20 * SECOND).await;

        let is_drained = drain(&client, &stale.addr).await;
        if is_drained {
            retire(&client, &stale).await;
        }
        for server in [&primary, &near] {
            client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
        }
        sleep(60 * SECOND).await;
        assert_eq!(read(&client).await.as_deref(), Ok("abcd"), "it was said to be drained: {is_drained}");
    });
}

/// Does what `tallyfs retention` does, with `meanwhile` happening as it asks whether to go ahead.
async fn set_retention(cluster: &Cluster, retention: Retention, meanwhile: impl FnOnce()) {
    let (client, path) = (cluster.operator_client(), PATH.parse::<FilePath>().unwrap());
    let retention = Some(retention);
    let seen = client.revision(Some(&path)).await.unwrap();
    let preview = client.call(&PreviewDrop::SetRetention { path: path.clone(), retention }).await.unwrap();
    meanwhile();
    client
        .change_over(seen, SetRetention { path: path.clone(), node: preview.node, retention })
        .await
        .unwrap();
    assert_eq!(client.call(&GetRetention { path }).await.unwrap().map(|it| it.retention), retention);
}

fn expect_the_last_retention_rule_to_stand(is_first_try_held_up: bool) {
    usual().tell(async move |cluster, client| {
        append(cluster, &client, "abcdefghij").await;
        sleep(3 * SECOND).await;
        let (network, leader) = (cluster.world.network(), &cluster.leader().machine);

        // The first try is held up on its way to the leader, so a follower relays a second, which succeeds.
        let an_hour = Retention::new(Some(3600 * SECOND), None);
        set_retention(cluster, an_hour, || {
            if is_first_try_held_up {
                network.cut(&cluster.operator, leader);
            }
        })
        .await;
        // The operator thinks better of it. This succeeds too, and nothing has been dropped.
        set_retention(cluster, Retention::default(), || {}).await;
        network.heal();

        sleep(3700 * SECOND).await;
        let rule = client.call(&GetRetention { path: PATH.parse().unwrap() }).await.unwrap();
        assert_eq!(read(&client).await.as_deref(), Ok("abcdefghij"), "the rule is {rule:?}");
    });
}

#[test]
fn a_retention_rule_that_has_been_lifted_drops_nothing() {
    expect_the_last_retention_rule_to_stand(false);
}

#[test]
fn a_late_copy_of_a_request_does_not_bring_back_a_retention_rule() {
    expect_the_last_retention_rule_to_stand(true);
}

/// A file with an age rule is in the trash for longer than that age. Does what `tallyfs undelete` does to bring it back.
fn expect_undelete_to_warn(removed: &'static str) {
    usual().tell(async move |cluster, client| {
        append(cluster, &client, "abcdefghij").await;
        set_retention(cluster, Retention::new(Some(300 * SECOND), None), || {}).await;
        client.remove(removed, true).await.unwrap();
        sleep(400 * SECOND).await;

        let path: FilePath = removed.parse().unwrap();
        let change = PreviewDrop::Undelete { from: path.clone(), to: path.clone() };
        let preview = client.call(&change).await.unwrap();
        if preview.files == 0 {
            let undelete = Undelete {
                nonce: Nonce(1),
                seen: LogIndex(u64::MAX),
                path: path.clone(),
                node: preview.node,
                to: path,
            };
            client.change(&undelete).await.unwrap();
            sleep(5 * SECOND).await;
            assert_eq!(read(&client).await.as_deref(), Ok("abcdefghij"), "nobody was asked: {preview:?}");
        }
    });
}

#[test]
fn undelete_asks_before_a_files_own_rule_drops_its_records() {
    expect_undelete_to_warn(PATH);
}

#[test]
fn undelete_asks_before_a_rule_within_a_directory_drops_records() {
    expect_undelete_to_warn("/queues");
}

/// One holder's disk hangs and is forgotten, and works again after the other two have been lost.
fn expect_a_forgotten_disk_to_be_taken_back(disks_per_server: usize) {
    let settings = Settings { disks_by_server: vec![disks_per_server; 6], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).as_operator().judging_losses().tell(async move |cluster, client| {
        let (lease, _) = append(cluster, &client, "abc").await;
        sleep(120 * SECOND).await;
        let locate = Locate { file: lease.id.file, from: ChunkIndex(0), limit: 1 };
        let holders = client.call(&locate).await.unwrap().chunks.remove(0).holders;
        let [last, a, b] = [0, 1, 2].map(|nth| cluster.node(&holders[nth].addr).unwrap());
        let (_, disk) = last.disk_named(holders[0].disk).unwrap();

        disk.hang(Hang::AllCalls);
        [a, b].iter().for_each(|server| server.stop(Stop::PowerCut));
        sleep(30 * SECOND).await;
        client.change(&Forget { addr: last.addr.clone(), disk: Some(holders[0].disk) }).await.unwrap();
        disk.end_hang();
        sleep(20 * 60 * SECOND).await;
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!(read(&client).await.as_deref(), Ok("abc"), "{alarms:?}");
    });
}

#[test]
fn a_forgotten_disk_that_works_again_is_taken_back_if_it_was_its_servers_only_one() {
    expect_a_forgotten_disk_to_be_taken_back(1);
}

#[test]
fn a_forgotten_disk_that_works_again_is_taken_back_if_its_server_has_another() {
    expect_a_forgotten_disk_to_be_taken_back(2);
}

/// A server's last two disks hang and are forgotten, and one of them works again.
fn expect_a_hung_disk_to_stay_forgotten(disks_per_server: usize) {
    let settings = Settings { disks_by_server: vec![disks_per_server; 6], ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).as_operator().judging_losses().tell(async |cluster, client| {
        let server = &cluster.servers[0];
        let listed = async || {
            let servers = client.call(&ListServers).await.unwrap();
            let disks = &servers.iter().find(|it| it.addr == server.addr).unwrap().disks;
            disks.iter().map(|it| it.disk).collect::<Vec<_>>()
        };
        sleep(5 * SECOND).await;
        let [.., mended, hung] = listed().await[..] else { unreachable!() };
        let volume = |disk| &server.disk_named(disk).unwrap().1;
        for disk in [mended, hung] {
            volume(disk).hang(Hang::AllCalls);
            sleep(60 * SECOND).await;
            client.change(&Forget { addr: server.addr.clone(), disk: Some(disk) }).await.unwrap();
        }
        volume(mended).end_hang();
        sleep(120 * SECOND).await;
        let listed = listed().await;
        assert!(listed.contains(&mended));
        assert!(!listed.contains(&hung), "the hung disk was taken back");
        assert_eq!(listed.len(), server.disks.len() - 1);
    });
}

#[test]
fn a_forgotten_disk_that_is_still_hung_stays_forgotten_when_its_neighbour_works_again() {
    expect_a_hung_disk_to_stay_forgotten(3);
}

#[test]
fn a_forgotten_disk_that_is_still_hung_stays_forgotten_when_its_whole_server_was() {
    expect_a_hung_disk_to_stay_forgotten(2);
}

/// An image would fit only the directory that it was taken from.
async fn copy_disk((from, source): &(PathBuf, Volume), server: &Node, (to, target): &(PathBuf, Volume)) {
    let move_file =
        |(path, _): (PathBuf, usize)| (to.join(path.strip_prefix(from).unwrap()), source.read(path).unwrap());
    let files: Vec<_> = source.files().into_iter().map(move_file).collect();
    let dirs = [store::CHUNKS, store::LOG].map(|name| to.join(name));
    target.wipe();
    let copying = async move {
        for dir in dirs {
            runtime::disk::create_dir_all(&dir).await.unwrap();
        }
        for (path, bytes) in files {
            runtime::disk::create_dir_all(path.parent().unwrap()).await.unwrap();
            let file = runtime::disk::open(&path, runtime::disk::Mode::Create).await.unwrap();
            file.write_at(0, vec![bytes.into()]).await.unwrap();
            file.sync().await.unwrap();
        }
    };
    server.machine.run(copying).await;
    server.machine.crash();
}

/// A dead server's disk is moved into a server that holds another replica of the same chunk.
fn expect_three_servers_after_a_disk_has_moved(racks: usize) {
    let settings = Settings { disks_by_server: vec![2; 6], racks, ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).as_operator().judging_losses().tell(async move |cluster, client| {
        let (lease, _) = append(cluster, &client, "abc").await;
        sleep(120 * SECOND).await;
        let locate = Locate { file: lease.id.file, from: ChunkIndex(0), limit: 1 };
        let holders = client.call(&locate).await.unwrap().chunks.remove(0).holders;
        let [from, to] = [0, 1].map(|nth| cluster.node(&holders[nth].addr).unwrap());
        let moving = from.disk_named(holders[0].disk).unwrap();
        let (holding, _) = to.disk_named(holders[1].disk).unwrap();
        let empty_bay = to.disks.iter().find(|(dir, _)| dir != holding).unwrap();

        [from, to].iter().for_each(|server| server.stop(Stop::PowerCut));
        copy_disk(moving, to, empty_bay).await;
        to.restart();
        sleep(20 * 60 * SECOND).await;
        let holders = client.call(&locate).await.unwrap().chunks.remove(0).holders;
        let mut servers: Vec<_> = holders.iter().map(|holder| &holder.addr).collect();
        servers.sort();
        servers.dedup();
        let alarms = client.call(&Status).await.unwrap().alarms;
        assert_eq!(servers.len(), 3, "the holders are {holders:?}, and the alarms {alarms:?}");
    });
}

#[test]
fn a_chunk_returns_to_three_servers_after_a_disk_has_moved_in_three_racks() {
    expect_three_servers_after_a_disk_has_moved(3);
}

#[test]
fn a_chunk_returns_to_three_servers_after_a_disk_has_moved_in_one_rack() {
    expect_three_servers_after_a_disk_has_moved(1);
}
