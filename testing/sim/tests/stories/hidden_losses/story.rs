//! What these stories share: appending letters, damaging disks, and doing what an alarm says.

use std::rc::Rc;
use std::time::Duration;

use client::{Client, ReadOptions, Start};
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::housekeeping::{Forget, GetRepairInfo};
use protocol::messages::layout::Locate;
use protocol::{Chunk, Handle, Lease, Offset};
use runtime::sleep;
use sim_runtime::Image;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

pub const PATH: &str = "/queues/0";
pub const SECOND: Duration = Duration::from_secs(1);
/// Four frames and a pad fill a chunk.
pub const FRAME_BYTES: usize = 1000;
pub const CHUNK_BYTES: u32 = 4096;

pub fn usual() -> Story {
    Story::on(Settings::plain(CHUNK_BYTES)).damaging_disks()
}

/// At level 2, seals are reopened, and a loss's leap is made at once.
pub fn at_level_2(mut settings: Settings) -> Story {
    settings.cluster.level = protocol::level::Level(2).into();
    Story::on(settings).damaging_disks()
}

/// Appends a record for each letter, one at a time.
pub async fn append(cluster: &Cluster, client: &Client, letters: &str) -> (Lease, [Rc<Node>; 3]) {
    let appender = client.appender(PATH).await.unwrap();
    for letter in letters.bytes() {
        let record = vec![letter; FRAME_BYTES - HEADER_BYTES];
        cluster.append(&appender, record.into()).await.unwrap().await.unwrap();
    }
    let lease = cluster.lease(cluster.files()[0].id).unwrap();
    let replicas = cluster.replicas(&lease);
    (lease, replicas)
}

/// The letters that a reader gets, and the error that stops it, if any does.
pub async fn read(client: &Client) -> (String, Option<String>) {
    let (letters, error) = read_with(client, ReadOptions::default()).await;
    (letters, error.map(|error| error.to_string()))
}

pub async fn read_with(client: &Client, options: ReadOptions) -> (String, Option<client::Error>) {
    let mut reader = client.reader(PATH, options).await.unwrap();
    let mut letters = String::new();
    loop {
        match reader.next().await {
            Ok(Some(record)) => letters.push(record.data[0].into()),
            Ok(None) => return (letters, None),
            Err(error) => return (letters, Some(error)),
        }
    }
}

pub fn while_down(servers: &[Rc<Node>], damage: impl FnOnce()) {
    servers.iter().for_each(|server| server.stop(Stop::PowerCut));
    damage();
    servers.iter().for_each(|server| server.restart());
}

pub fn rot(server: &Node, handle: Handle, frame: usize) {
    let replica = server.stored_replica(handle).unwrap();
    // A pad is a bare header.
    replica.rot((frame * FRAME_BYTES + 600).min(replica.length - 1));
    replica.disk.evict();
}

/// Six chunks and a half. The first holds "abcd".
pub const ALPHABET: &str = "abcdefghijklmnopqrstuvwxyz";

/// Has the alphabet acknowledged, with a commit mark reported only for "ab". The primary stays cut off from the coordinators.
pub async fn append_unreported(cluster: &Cluster, client: &Client) -> (Handle, [Rc<Node>; 3]) {
    let (lease, replicas) = append(cluster, client, &ALPHABET[..2]).await;
    sleep(2 * SECOND).await;
    stop_reports(cluster, &replicas[0]);
    append(cluster, client, &ALPHABET[2..]).await;
    (lease.id.handle(lease.first), replicas)
}

/// A heartbeat that the partition held up could otherwise still report a commit mark.
pub fn heal_and_lose_heartbeats(cluster: &Cluster) {
    cluster.coordinators.iter().for_each(|node| cluster.world.network().reset_connections(&node.machine, 1));
    cluster.world.network().heal();
}

/// Expects a reader's error and an alarm, and then runs the one command that the alarm names.
pub async fn give_up_as_the_alarm_says(client: &Client) {
    give_up_as_the_alarms_say(client, 1).await;
}

/// Likewise, for exactly `count` frames that are awaited at once. It leaves those that are named beyond a chunk's first.
pub async fn give_up_as_the_alarms_say(client: &Client, count: usize) {
    let (letters, error) = read(client).await;
    assert!(error.is_some(), "a reader gets {letters}, and no error");
    let named = client.call(&GetRepairInfo).await.unwrap().unreadable_frames;
    let mut frames = named.clone();
    frames.retain(|it| named.iter().all(|other| other.handle != it.handle || other.offset >= it.offset));
    assert_eq!(frames.len(), count, "{frames:?}");
    let command = format!("`tallyfs repair give-up {} --disk {}`", frames[0].handle, frames[0].disk);
    let alarms = client.call(&Status).await.unwrap().alarms;
    assert!(alarms.iter().any(|alarm| alarm.contains(&command)), "{alarms:?}");
    for frame in frames {
        client.change(&frame.give_up()).await.unwrap();
    }
}

/// Lets the seal begin, and a minute later gives up on the one frame that it waits for.
pub async fn heal_and_give_up(cluster: &Cluster, client: &Client) {
    heal_and_lose_heartbeats(cluster);
    sleep(60 * SECOND).await;
    give_up_as_the_alarm_says(client).await;
}

/// Cuts a server off from the coordinators, so that they hear of no more of its commit marks.
pub fn stop_reports(cluster: &Cluster, server: &Node) {
    let coordinators: Vec<_> = cluster.coordinators.iter().map(|node| node.machine.clone()).collect();
    cluster.world.network().partition(std::slice::from_ref(&server.machine), &coordinators);
}

pub async fn expect_a_healthy_file(client: &Client, letters: &str) {
    sleep(60 * SECOND).await;
    let alarms = client.call(&Status).await.unwrap().alarms;
    assert_eq!((read(client).await, alarms), ((letters.to_owned(), None), Vec::new()));
}

/// Likewise, for a reader that allows repeats, and for plain ones that begin after each loss.
pub async fn expect_a_healthy_file_past_losses(client: &Client, letters: &str) {
    sleep(60 * SECOND).await;
    let alarms = client.call(&Status).await.unwrap().alarms;
    assert_eq!((read_past_losses(client).await, alarms), ((letters.to_owned(), None), Vec::new()));
    assert_eq!(read_between_losses(client).await.concat(), letters);
}

/// Expects a healthy cluster whose file has only these letters, since the others were given up on.
pub async fn expect_what_is_left(client: &Client, left: &str) {
    sleep(60 * SECOND).await;
    assert_eq!(client.call(&Status).await.unwrap().alarms, Vec::<String>::new());
    expect_reads_of_what_is_left(client, left).await;
}

/// Expects a reader to stop at the first letter of the alphabet that isn't left, unless it allows repeats.
pub async fn expect_reads_of_what_is_left(client: &Client, left: &str) {
    let count = left.bytes().zip(ALPHABET.bytes()).take_while(|(left, appended)| left == appended).count();
    let lost = Offset((count / 4 * CHUNK_BYTES as usize + count % 4 * FRAME_BYTES) as u64);
    let (letters, error) = read_with(client, ReadOptions::default()).await;
    let is_told = match error {
        Some(client::Error::Lost { from, to }) => left != ALPHABET && from == lost && from < to,
        Some(_) => false,
        None => left == ALPHABET,
    };
    assert!(letters == left[..count] && is_told, "{left} is left, and a reader gets {letters} and {error:?}");
    assert_eq!(read_past_losses(client).await, (left.to_owned(), None));
    let stretches = read_between_losses(client).await;
    assert_eq!(stretches.concat(), left);
    let is_unbroken = |it: &String| ALPHABET.contains(&it.replace(|letter| !ALPHABET.contains(letter), ""));
    assert!(stretches.iter().all(is_unbroken), "a reader passed a gap in silence: {stretches:?}");
}

/// What plain readers get, each of which begins where the last was told that a loss ends. No other error may stop them.
pub async fn read_between_losses(client: &Client) -> Vec<String> {
    let (mut stretches, mut from) = (Vec::new(), Start::Beginning);
    loop {
        let (letters, error) = read_with(client, ReadOptions { from, ..ReadOptions::default() }).await;
        stretches.push(letters);
        match error {
            None => return stretches,
            Some(client::Error::Lost { from: lost, to }) if lost < to => {
                from = checked_seek(client, PATH, to).await
            }
            Some(error) => panic!("after {stretches:?}, a reader gets {error:?}"),
        }
    }
}

/// A seek to `from`. A plain read from there must give the same, until it stops with `MayRepeat` at one of those records.
pub async fn checked_seek(client: &Client, path: &str, from: protocol::Offset) -> Start {
    let open =
        async |from| client.reader(path, ReadOptions { from, ..ReadOptions::default() }).await.unwrap();
    let (mut seeking, mut plain) = (open(Start::Seek(from)).await, open(Start::Offset(from)).await);
    loop {
        let wanted = seeking.next().await.map(|it| it.map(|record| record.offset));
        let got = plain.next().await.map(|it| it.map(|record| record.offset));
        if let Err(client::Error::MayRepeat { offset }) = got
            && got != wanted
        {
            assert!(
                wanted == Ok(Some(offset)) || wanted == Err(client::Error::OutOfOrder { offset }),
                "{got:?} for {wanted:?}"
            );
        } else {
            assert_eq!(got, wanted);
        }
        if !matches!(got, Ok(Some(_))) {
            return Start::Seek(from);
        }
    }
}

pub async fn read_past_losses(client: &Client) -> (String, Option<client::Error>) {
    read_with(client, ReadOptions { allow_gaps: true, ..ReadOptions::default() }).await
}

/// Like [`append_unreported`], and also gives images of the first replica's disks from when they had only "ab".
pub async fn append_after_an_image(
    cluster: &Cluster,
    client: &Client,
) -> (Handle, [Rc<Node>; 3], Vec<Image>) {
    let (lease, replicas) = append(cluster, client, "ab").await;
    let images = replicas[0].images();
    stop_reports(cluster, &replicas[0]);
    append(cluster, client, &ALPHABET[2..]).await;
    (lease.id.handle(lease.first), replicas, images)
}

pub async fn row_of(client: &Client, handle: Handle) -> Chunk {
    let locate = Locate { file: handle.lease.file, from: handle.index, limit: 1 };
    client.call(&locate).await.unwrap().chunks.remove(0)
}

pub async fn forget(client: &Client, servers: &[Rc<Node>]) {
    for server in servers {
        client.change(&Forget { addr: server.addr.clone(), disk: None }).await.unwrap();
    }
}

/// Brings one of a lease's servers back for a minute, which is long enough for its replicas to be copied.
pub async fn return_to_be_copied(cluster: &Cluster, server: &Rc<Node>) {
    heal_and_lose_heartbeats(cluster);
    server.restart();
    sleep(60 * SECOND).await;
    server.stop(Stop::PowerCut);
}
