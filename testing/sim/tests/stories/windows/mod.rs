//! Windows for resends, and the writers that come too late for one (S9).

mod batches;
mod closing;
mod retention;

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{AppendError, Appender, Client, Error, ReadOptions};
use futures::future::join_all;
use protocol::frame::HEADER_BYTES;
use protocol::{Lease, Offset};
use runtime::sleep;
use tallyfs_sim::{Cluster, Node, Settings, Stop, Story};

use crate::hidden_losses::story::{CHUNK_BYTES, FRAME_BYTES, PATH, SECOND, append, read, usual};

const FOUND: &str = "a late writer's record is found";
const ABSENT: &str = "a late writer's record is absent";

fn record(letter: char) -> Bytes {
    vec![letter as u8; FRAME_BYTES - HEADER_BYTES].into()
}

fn count(cluster: &Cluster, mark: &str) -> u64 {
    cluster.world.coverage().get(mark).copied().unwrap_or(0)
}

fn lease_of(cluster: &Cluster) -> (Lease, [Rc<Node>; 3]) {
    let lease = cluster.lease(cluster.files()[0].id).unwrap();
    let replicas = cluster.replicas(&lease);
    (lease, replicas)
}

/// The letter of every stored frame, duplicates too.
async fn frames(client: &Client) -> String {
    let options = ReadOptions { frames: true, allow_repeats: true, ..ReadOptions::default() };
    let (mut reader, mut letters) = (client.reader(PATH, options).await.unwrap(), String::new());
    while let Some(frame) = reader.next().await.unwrap() {
        letters.extend(frame.data.first().map(|letter| char::from(*letter)));
    }
    letters
}

/// Sends records together, and gives their outcomes.
async fn send(cluster: &Cluster, appender: &Appender, letters: &str) -> Vec<Result<Offset, AppendError>> {
    let mut acks = Vec::new();
    for letter in letters.chars() {
        acks.push(cluster.append(appender, record(letter)).await.unwrap());
    }
    join_all(acks).await
}

/// An appender that has stored "a", and its lease's primary.
async fn warm_appender(cluster: &Cluster, client: &Client) -> (Appender, Rc<Node>) {
    let appender = client.appender(PATH).await.unwrap();
    assert_eq!(send(cluster, &appender, "a").await, [Ok(Offset(0))]);
    (appender, lease_of(cluster).1[0].clone())
}

/// A writer's report causes a hand-over, which grants no window.
#[test]
fn a_writer_whose_acknowledgements_were_lost_is_given_the_offsets_of_its_first_copies() {
    usual().tell_each(0..3, async |cluster, client| {
        let (appender, primary) = warm_appender(cluster, &client).await;
        cluster.world.network().cut(&primary.machine, &cluster.operator);
        let (b, c) =
            (appender.append(record('b')).await.unwrap(), appender.append(record('c')).await.unwrap());
        cluster.note_append(appender.file(), appender.writer(), b.sequence(), record('b'));
        cluster.note_append(appender.file(), appender.writer(), c.sequence(), record('c'));
        assert_eq!(b.await, Ok(Offset(1000)));
        let receipt = c.receipt().await.unwrap();
        assert_eq!((receipt.offset, count(cluster, FOUND)), (Offset(2000), 2));
        assert_eq!(appender.number_of(receipt).await, Ok(Some(protocol::RecordNumber(2))));
        assert_eq!(send(cluster, &appender, "d").await, [Ok(Offset(CHUNK_BYTES.into()))]);
        cluster.world.network().heal();
        assert_eq!(frames(&client).await, "abcd");
    });
}

#[test]
fn a_late_writer_sends_in_order_the_records_that_never_arrived() {
    usual().tell_each(0..3, async |cluster, client| {
        let (appender, primary) = warm_appender(cluster, &client).await;
        let network = cluster.world.network();
        network.cut(&primary.machine, &cluster.operator);
        let later = async {
            sleep(SECOND / 50).await;
            network.cut(&cluster.operator, &primary.machine);
            send(cluster, &appender, "cd").await
        };
        let (stored, lost) = tokio::join!(send(cluster, &appender, "b"), later);
        assert_eq!(stored, [Ok(Offset(1000))]);
        assert_eq!(lost, [Ok(Offset(4096)), Ok(Offset(5096))]);
        assert_eq!([FOUND, ABSENT].map(|mark| count(cluster, mark)), [1, 1]);
        network.heal();
        assert_eq!(frames(&client).await, "abcd");
    });
}

/// A follower may have had the first copy, and nothing is left that would show a second to be one.
#[test]
fn a_record_whose_first_copy_may_have_been_trimmed_is_not_stored_again() {
    let settings = Settings { clients: 1, ..Settings::plain(CHUNK_BYTES) };
    Story::on(settings).damaging_disks().tell(async |cluster, client| {
        let (writer, on_writer) = (&cluster.clients[0].machine, cluster.clone());
        let writing = writer.spawn(async move {
            let (appender, primary) = warm_appender(&on_writer, &on_writer.client()).await;
            on_writer.world.network().cut(&primary.machine, &on_writer.clients[0].machine);
            send(&on_writer, &appender, "b").await
        });
        while read(&client).await.0 != "ab" {
            sleep(SECOND / 100).await;
        }
        writer.pause();
        let (lease, _) = lease_of(cluster);
        client.call(&protocol::messages::admin::FailOver { lease: lease.id }).await.unwrap();
        sleep(15 * SECOND).await;
        append(cluster, &client, "c").await;
        let start = Offset(CHUNK_BYTES.into());
        assert_eq!(client.trim(PATH, &client::Stop::Offset(start)).await, Ok(start));
        writer.resume();
        let outcomes = writing.await.unwrap();
        assert!(matches!(outcomes[..], [Err(AppendError::Unknown(Error::Untraceable(_)))]), "{outcomes:?}");
        assert_eq!(frames(&client).await, "c");
    });
}

/// Twenty writers append until `is_done`, and this gives the longest that any record took.
async fn load(cluster: &Cluster, is_done: &std::cell::Cell<bool>) -> Duration {
    let write = async |_| {
        let (appender, mut longest) = (cluster.client().appender(PATH).await.unwrap(), Duration::ZERO);
        cluster.append(&appender, "first".into()).await.unwrap().await.unwrap();
        while !is_done.get() {
            let began = runtime::now();
            cluster.append(&appender, "next".into()).await.unwrap().await.unwrap();
            longest = longest.max(began.elapsed());
            sleep(runtime::jitter(SECOND / 100)).await;
        }
        longest
    };
    join_all((0..20).map(write)).await.into_iter().max().unwrap()
}

async fn under_load(cluster: &Cluster, faults: impl AsyncFnOnce()) -> Duration {
    let is_done = std::cell::Cell::new(false);
    let faulting = async {
        sleep(SECOND).await;
        faults().await;
        is_done.set(true);
    };
    tokio::join!(load(cluster, &is_done), faulting).0
}

#[test]
fn no_writer_asks_the_leader_at_a_hand_over_a_reconnection_or_a_kill() {
    let mut settings = Settings::plain(1 << 20);
    settings.coordinator.lease_age_max = SECOND / 2;
    Story::on(settings).tell(async |cluster, _| {
        under_load(cluster, async || {
            let first = lease_of(cluster).0.id.version;
            sleep(2 * SECOND).await;
            assert!(lease_of(cluster).0.id.version.0 > first.0 + 6, "the leases didn't move");
        })
        .await;
        assert_eq!([FOUND, ABSENT].map(|mark| count(cluster, mark)), [0, 0]);
    });
    Story::on(Settings::plain(1 << 20)).tell(async |cluster, _| {
        under_load(cluster, async || {
            for _ in 0..10 {
                cluster.world.network().reset_connections(&cluster.operator, 1);
                sleep(SECOND / 10).await;
            }
            lease_of(cluster).1[0].stop(Stop::Crash);
            sleep(SECOND).await;
        })
        .await;
        assert!(count(cluster, "a primary recognises a repeat") > 0);
        assert_eq!([FOUND, ABSENT].map(|mark| count(cluster, mark)), [0, 0]);
    });
}
