//! Clients that ask a chunkserver for more than their share.

use bytes::BytesMut;
use futures::future::join_all;
use protocol::WriterId;
use protocol::messages::data::{Append, Check, Tail};
use protocol::wire::{Envelope, Hello};
use protocol::{Request, Sequence};
use rpc::{Connection, Identity};
use tallyfs_client::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::cluster::nodes::{Cluster, FILE, SECOND, append, on_cluster, with_chunks_of};

/// A scan of one chunk takes about a tenth of a second.
const READ_BYTES_PER_SECOND: u64 = 160_000;

#[test]
fn writers_that_fall_silent_in_mid_record_hold_up_no_other() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(60 * SECOND).await;
        append(&appender, 1).await;
        let chunk = cluster.client.locate(FILE).await.unwrap().pop().unwrap();
        let mut bytes = BytesMut::from(&Hello { cluster: None }.encode()[..]);
        let request = Append {
            lease: chunk.handle.lease,
            writer: WriterId(1),
            oldest_outstanding: Sequence(0),
            fence: None.into(),
        };
        Envelope::write(&mut bytes, 1, Append::METHOD, &request, 256 << 10);
        bytes.extend([0; 1400]);
        let silent = (0..500).map(async |_| {
            let mut stream = runtime::net::connect(chunk.primary().unwrap()).await.unwrap();
            stream.writer.write_all(&bytes).await.unwrap();
            stream
        });
        let _silent = join_all(silent).await;
        runtime::sleep(SECOND / 5).await;
        runtime::timeout(SECOND, append(&appender, 1)).await.expect("it isn't held up");
    });
}

#[test]
fn a_primary_answers_tails_that_go_unread_without_their_bytes() {
    const RECORD_BYTES: usize = 256 << 10;
    with_chunks_of(1 << 20, async |cluster| {
        let appender = cluster.appender(60 * SECOND).await;
        append(&appender, 1).await;
        let chunk = cluster.client.locate(FILE).await.unwrap().pop().unwrap();
        let tail = Tail {
            lease: chunk.handle.lease,
            from: Offset(chunk.length.into()),
            max_bytes: 1 << 20,
            wait: true,
        };
        let mut bytes = BytesMut::from(&Hello { cluster: None }.encode()[..]);
        (1..=400).for_each(|call| Envelope::write(&mut bytes, call, Tail::METHOD, &tail, 0));
        let mut stream = runtime::net::connect(chunk.primary().unwrap()).await.unwrap();
        stream.writer.write_all(&bytes).await.unwrap();
        runtime::sleep(SECOND / 5).await;

        // One record wakes them all, and would make 100 MiB of replies.
        appender.append(vec![7; RECORD_BYTES]).await.unwrap().await.unwrap();
        runtime::sleep(SECOND).await;
        let mut replies = Vec::new();
        let draining = async { while stream.reader.read_buf(&mut replies).await.unwrap() > 0 {} };
        runtime::timeout(5 * SECOND, draining).await.expect_err("the connection stays open");
        assert!((RECORD_BYTES..22 << 20).contains(&replies.len()), "{} bytes", replies.len());
    });
}

#[test]
fn a_tail_waits_for_about_one_long_poll_and_is_answered_at_once_by_a_record() {
    on_cluster(async |cluster| {
        let appender = cluster.appender(60 * SECOND).await;
        append(&appender, 1).await;
        let chunk = cluster.client.locate(FILE).await.unwrap().pop().unwrap();
        let from = Offset(chunk.length.into());
        let tail = Tail { lease: chunk.handle.lease, from, max_bytes: 1 << 20, wait: true };
        let connection = Connection::open(chunk.primary().unwrap().clone(), Identity::client());

        let began = runtime::now();
        let (mark, bytes) = connection.send(&tail, &[]).await.unwrap();
        assert_eq!((mark.0, bytes.len()), (from, 0));
        assert!((SECOND * 9 / 10..SECOND * 11 / 10).contains(&began.elapsed()), "{:?}", began.elapsed());

        // These are more than a step answers itself, or than may share the cache's buffers.
        let tails = Vec::from_iter((0..100).map(|_| connection.send(&tail, &[])));
        runtime::sleep(SECOND / 5).await;
        appender.append(vec![7; 100]).await.unwrap().await.unwrap();
        for reply in runtime::timeout(SECOND / 10, join_all(tails)).await.unwrap() {
            let (mark, bytes) = reply.unwrap();
            assert!(mark.0 == from + bytes.len() as u64 && !bytes.is_empty());
        }
    });
}

/// A server with a slow disk, and a check of one of its full chunks.
async fn slow_replica(cluster: &Cluster) -> (sim_runtime::Machine, Addr, Check) {
    append(&cluster.appender(20 * SECOND).await, 20).await;
    runtime::sleep(3 * SECOND).await;
    let server = cluster.replicas().await.remove(0);
    let chunk = cluster.client.locate(FILE).await.unwrap().remove(0);
    let holder = chunk.holders.iter().find(|holder| holder.addr.starts_with(server.name())).unwrap();
    server.disk().set_read_rate(Some(READ_BYTES_PER_SECOND));
    (server, holder.addr.clone(), Check { disk: holder.disk, handle: chunk.handle })
}

#[test]
fn checks_of_one_replica_share_their_scans() {
    on_cluster(async |cluster| {
        let (server, addr, check) = slow_replica(&cluster).await;
        let (before, connection) = (server.disk().bytes_read(), Connection::open(addr, Identity::client()));
        let answers = join_all((0..200).map(|_| connection.call(&check, 60 * SECOND))).await;
        let scans =
            (server.disk().bytes_read() - before) / u64::from(answers[0].clone().unwrap().verified.length);
        assert!(answers.iter().all(|answer| *answer == answers[0]));
        assert!(scans <= 5, "{scans} scans");
    });
}

#[test]
fn endless_checks_leave_a_disk_half_of_its_time() {
    on_cluster(async |cluster| {
        let (server, addr, check) = slow_replica(&cluster).await;
        let (before, connection) = (server.disk().bytes_read(), Connection::open(addr, Identity::client()));
        let checking = join_all((0..4).map(async |_| while connection.call(&check, SECOND).await.is_ok() {}));
        runtime::timeout(10 * SECOND, checking).await.expect_err("every check is answered");
        let busy_seconds = (server.disk().bytes_read() - before) / READ_BYTES_PER_SECOND;
        assert!((3..=5).contains(&busy_seconds), "{busy_seconds} s of 10");
    });
}
