//! What readers see when a seal is reopened behind them, which happens only below level 3 (S11, S16).

mod batches;
mod cursors;
mod evidence;
mod ranges;
mod upkeep;
mod wide;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use client::{AppendOptions, Appender, Client, Cursor, Error, ReadOptions, Reader, Start};
use protocol::frame::HEADER_BYTES;
use protocol::messages::admin::Status;
use protocol::messages::batches::{BatchId, ClaimBatch, FirstRecord};
use protocol::messages::housekeeping::{Retention, SetRetention};
use protocol::messages::layout::ListLeases;
use protocol::messages::width::{Bucket, WidthLimits};
use protocol::{Fingerprint, Offset, Sequence, WriterId};
use runtime::sleep;
use sim_runtime::Image;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::*;
use crate::numbered_reads::{expect_by_number, numbered};

/// Servers that run on empty disks, and what their real disks hold.
pub struct LateDisks(Vec<(Rc<Node>, Vec<Image>)>);

impl LateDisks {
    /// Cuts the power of all three, and starts the first `count` of them on empty disks.
    fn unmount(cluster: &Cluster, replicas: &[Rc<Node>; 3], count: usize, also: impl FnOnce()) -> Self {
        let late = Vec::from_iter(replicas[..count].iter().map(|server| (server.clone(), server.images())));
        while_down(replicas, || {
            late.iter().for_each(|(server, _)| server.disks[0].1.wipe());
            also();
        });
        heal_and_lose_heartbeats(cluster);
        Self(late)
    }

    pub async fn mount(&self) {
        for (server, images) in &self.0 {
            while_down(std::slice::from_ref(server), || server.restore(images));
        }
        sleep(60 * SECOND).await;
    }
}

/// The primary sends each record at once, so that several chunks can be in flight.
fn eager() -> Story {
    at_level_2(eager_settings())
}

fn eager_settings() -> Settings {
    let mut settings = Settings::plain(CHUNK_BYTES);
    settings.chunkserver.replication.eager_bytes = 1;
    settings
}

fn record(letter: u8) -> client::Bytes {
    vec![letter; FRAME_BYTES - HEADER_BYTES].into()
}

/// After "ab", only the primary stores these letters before the power is cut. Its disk is then mounted late.
pub async fn cut_with_letters_in_flight(
    cluster: &Cluster,
    client: &Client,
    letters: &str,
    are_resent: bool,
) -> LateDisks {
    let (lease, replicas) = append(cluster, client, "ab").await;
    let give_up_after = if are_resent { 60 * SECOND } else { SECOND / 25 };
    let appender =
        client.appender_with(PATH, AppendOptions { give_up_after, ..Default::default() }).await.unwrap();
    let machines = replicas.each_ref().map(|replica| replica.machine.clone());
    cluster.world.network().partition(&machines[..1], &machines[1..]);
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    let mut sent = Vec::new();
    for letter in letters.bytes() {
        sent.push(appender.append(record(letter)).await.unwrap());
        sleep(SECOND / 200).await;
    }
    sleep(SECOND / 5).await;
    let last_chunk = lease.id.handle(lease.first + (letters.len() as u32 + 1) / 4);
    assert!(replicas[0].stored_replica(last_chunk).is_some(), "the letters weren't all stored");
    let late = LateDisks::unmount(cluster, &replicas, 1, || {});
    for outcome in futures::future::join_all(sent).await {
        assert_eq!(outcome.is_ok(), are_resent, "{outcome:?}");
    }
    sleep(60 * SECOND).await;
    late
}

/// After "ab", these letters are acknowledged. One disk then goes back to before them, and the others are mounted late.
pub async fn lose_acknowledged(cluster: &Cluster, client: &Client, letters: &str) -> (LateDisks, Appender) {
    let (_, replicas) = append(cluster, client, "ab").await;
    let (old, appender) = (replicas[2].images(), client.appender(PATH).await.unwrap());
    replicas.iter().for_each(|replica| stop_reports(cluster, replica));
    for letter in letters.bytes() {
        appender.append(record(letter)).await.unwrap().await.unwrap();
    }
    sleep(SECOND / 20).await;
    let late = LateDisks::unmount(cluster, &replicas, 2, || replicas[2].restore(&old));
    sleep(60 * SECOND).await;
    (late, appender)
}

/// What a reader gives until it ends, fails or has nothing for a minute.
pub async fn drain(reader: &mut Reader) -> (String, Option<Error>) {
    let mut letters = String::new();
    loop {
        match runtime::timeout(60 * SECOND, reader.next()).await {
            Ok(Ok(Some(record))) => letters.push(record.data[0].into()),
            Ok(Err(error)) => return (letters, Some(error)),
            Ok(Ok(None)) | Err(_) => return (letters, None),
        }
    }
}

fn saved(reader: &Reader) -> Cursor {
    reader.cursor().to_string().parse().unwrap()
}

fn resuming(cursor: &Cursor) -> ReadOptions {
    ReadOptions { from: Start::Cursor(cursor.clone()), ..Default::default() }
}

pub fn following() -> ReadOptions {
    ReadOptions { follow: true, ..Default::default() }
}

/// Reads exactly these letters with no error, and gives the cursor.
async fn expect(client: &Client, options: ReadOptions, letters: &str) -> Cursor {
    let mut reader = client.reader(PATH, options).await.unwrap();
    assert_eq!(drain(&mut reader).await, (letters.to_owned(), None));
    saved(&reader)
}

/// A reader from this cursor is told of a reopening and gets nothing. With repeats allowed, readers get these letters.
pub async fn go_back(client: &Client, cursor: Cursor, letters: &str) -> Cursor {
    let (none, error) = read_with(client, resuming(&cursor)).await;
    assert!(none.is_empty() && matches!(error, Some(Error::Missed { .. })), "{none} {error:?}");
    let (late, cursor) = one_at_a_time(client, cursor, true).await;
    assert_eq!(late, letters);
    cursor
}

/// Reads to the end with a new reader for each record.
async fn one_at_a_time(client: &Client, mut cursor: Cursor, allow_repeats: bool) -> (String, Cursor) {
    let mut letters = String::new();
    loop {
        let mut reader =
            client.reader(PATH, ReadOptions { allow_repeats, ..resuming(&cursor) }).await.unwrap();
        let record = reader.next().await.unwrap();
        cursor = saved(&reader);
        let Some(record) = record else { return (letters, cursor) };
        letters.push(record.data[0].into());
        assert!(letters.len() < 100, "{letters}");
    }
}

/// Has many writers append a dash.
async fn crowd(cluster: &Cluster, client: &Client) -> String {
    for _ in 0..40 {
        append(cluster, client, "-").await;
    }
    "-".repeat(40)
}
