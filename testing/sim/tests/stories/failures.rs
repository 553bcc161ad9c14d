//! The failures that Tallyfs was built for, one step at a time. Each ends with every promise being checked.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use client::{Client, ErrorKind, ReadOptions, RecordKind};
use futures::future::join_all;
use protocol::frame::{Header, Kind};
use protocol::level::Level;
use protocol::messages::admin::Status;
use protocol::messages::chunkserver_control::{Adopt, MakeCopy};
use protocol::messages::data::{Append, Tail};
use protocol::messages::width::{SetWidth, WidthLimits};
use protocol::{
    ChunkDigest, ChunkIndex, FileId, LeaderEpoch, Lease, LeaseId, LogIndex, LogPosition, Offset, Refusal,
    Sequence, WriterId,
};
use rpc::{CallError, Connection, Identity};
use runtime::{now, sleep};
use tallyfs_sim::{Cluster, Node, Settings, Story};

const PATH: &str = "/queues/0";
const KIB: usize = 1 << 10;
const SECOND: Duration = Duration::from_secs(1);

fn usual() -> Story {
    Story::on(Settings::plain(1 << 20))
}

fn lease(cluster: &Cluster) -> Lease {
    cluster.lease(cluster.files()[0].id).unwrap()
}

/// What a server's disk holds of a lease at the lease's version, with each record shown as one of its letters.
fn on_disk(server: &Node, lease: &Lease) -> String {
    let describe = |mut bytes: &[u8]| {
        let mut frames = Vec::new();
        while let Ok(header) = Header::decode(bytes) {
            let (frame, rest) = bytes.split_at(header.frame_bytes());
            frames.push(if header.kind == Kind::Pad {
                "pad".to_owned()
            } else {
                char::from(frame[frame.len() - 1]).into()
            });
            bytes = rest;
        }
        format!("[{}]", frames.join(" "))
    };
    let chunk = |index| server.with_replica(lease.id.handle(ChunkIndex(index)), lease.id.version, describe);
    (lease.first.0..).map_while(chunk).collect::<Vec<_>>().join(" ")
}

/// What a reader gets, with duplicates in brackets if it asks for `frames`.
async fn read(client: &Client, frames: bool) -> String {
    let mut reader = client.reader(PATH, ReadOptions { frames, ..ReadOptions::default() }).await.unwrap();
    let mut words = Vec::new();
    while let Some(record) = reader.next().await.unwrap() {
        words.push(match record.kind {
            RecordKind::Record => char::from(record.data[0]).into(),
            RecordKind::Duplicate => format!("({})", char::from(record.data[0])),
            RecordKind::Pad => "pad".to_owned(),
        });
    }
    words.join(" ")
}

#[test]
fn a_primary_paused_under_500_appenders_does_not_become_a_second_writer() {
    usual().tell_each(0..5, async |cluster, client| {
        let appenders = join_all((0..500).map(async |_| client.appender(PATH).await.unwrap())).await;
        let all_append = async |text: &'static str| {
            join_all(
                appenders
                    .iter()
                    .map(async |it| cluster.append(it, text.into()).await.unwrap().await.unwrap()),
            )
            .await
        };

        // 500 writers share one chunk, and every one of them knows where its primary is.
        let before = all_append("before").await;
        assert!(before.iter().all(|offset| cluster.chunk_size().index_of(*offset) == ChunkIndex(0)));
        let old = lease(cluster);
        let [primary, ..] = cluster.replicas(&old);

        // The primary freezes, with its lease good for many seconds more. They all append again, to it.
        primary.machine.pause();
        let paused = now();
        let during = all_append("during").await;

        // Its secondaries were fenced, so the file has moved on without waiting for that lease to run out.
        assert!(paused.elapsed() < 2 * SECOND);
        assert_ne!(lease(cluster).primary(), old.primary());
        assert!(during.iter().all(|offset| cluster.chunk_size().index_of(*offset) > ChunkIndex(0)));

        // It wakes where no coordinator can tell it so, and finds 500 appends waiting, and one more from a
        // client that has heard nothing either.
        let coordinators: Vec<_> = cluster.coordinators.iter().map(|node| node.machine.clone()).collect();
        cluster.world.network().partition(std::slice::from_ref(&primary.machine), &coordinators);
        let stale = Connection::open(primary.addr.clone(), Identity::client());
        let append = Append {
            lease: old.id,
            writer: WriterId(1),
            oldest_outstanding: Sequence(0),
            fence: None.into(),
        };
        let frame = [&Header::record(WriterId(1), Sequence(0), b"stale").encode()[..], b"stale"].concat();
        let appended = stale.send(&append, &[frame.into()]);
        let end_of_file =
            stale.send(&Tail { lease: old.id, from: Offset(0), max_bytes: 0, wait: false }, &[]);
        runtime::sleep_until(paused + 2 * SECOND).await;
        primary.machine.resume();

        // It can't acknowledge without the fenced replicas, nor say where the file ends.
        assert!(matches!(appended.await, Err(CallError::Refused(Refusal::InDoubt | Refusal::NoLease))));
        assert_eq!(end_of_file.await, Err(CallError::Refused(Refusal::NoLease)));

        // Readers get each writer's two records once, and nothing else.
        assert_eq!(read(&client, false).await, [["b"; 500], ["d"; 500]].concat().join(" "));
        cluster.world.network().heal();
        cluster.run_liveness_phase().await;
    });
}

/// Appends "a" and "b", and has the lease handed over while the acknowledgement of "b" is held. That is let go 0.1 s
/// later, and then takes `back_off`.
async fn overtake_an_acknowledgement(cluster: &Rc<Cluster>, client: &Client, back_off: Duration) {
    let appender = client.appender(PATH).await.unwrap();
    cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
    let (old, network) = (lease(cluster), cluster.world.network());
    let [primary, ..] = cluster.replicas(&old);
    network.cut(&primary.machine, &cluster.operator);
    let ack = cluster.append(&appender, "b".into()).await.unwrap();
    sleep(SECOND / 20).await;

    primary.terminate.notify_one();
    while lease(cluster).id == old.id {
        sleep(SECOND / 100).await;
    }
    sleep(SECOND / 10).await;
    network.heal_link_with_back_off(&primary.machine, &cluster.operator, back_off);
    if back_off > SECOND {
        // The primary exits first. Its kernel might still deliver what it had sent, so the link is cut again just before.
        sleep(SECOND * 85 / 100).await;
        network.cut(&primary.machine, &cluster.operator);
    }
    ack.await.unwrap();
    network.heal();
}

#[test]
fn news_of_a_hand_over_that_overtakes_an_acknowledgement_stores_nothing_twice() {
    // The acknowledgement is held for 0.1 to 0.95 s after the hand-over, and the primary exits after one second.
    for back_off in [Duration::ZERO, SECOND * 4 / 10, SECOND * 85 / 100] {
        usual().tell_each(0..5, async move |cluster, client| {
            overtake_an_acknowledgement(cluster, &client, back_off).await;
            assert_eq!(read(&client, true).await, "a b pad");
            cluster.run_liveness_phase().await;
        });
    }
}

#[test]
fn an_acknowledgement_that_its_primary_exits_before_delivering_costs_at_most_a_marked_duplicate() {
    // From level 3 the writer is late, and the leader finds its record (S9).
    for (level, frames) in [(Level(2), "a b pad (b)"), (Level::NEWEST, "a b pad")] {
        let mut settings = Settings::plain(1 << 20);
        *settings.cluster.level = level;
        Story::on(settings).tell_each(0..5, async move |cluster, client| {
            overtake_an_acknowledgement(cluster, &client, 2 * SECOND).await;
            assert_eq!(read(&client, true).await, frames);
            assert_eq!(read(&client, false).await, "a b");
            cluster.run_liveness_phase().await;
        });
    }
}

#[test]
fn a_writer_waits_for_a_former_primary_that_answers_pings_however_late_its_acknowledgement_is() {
    for back_off in [2 * SECOND, 6 * SECOND] {
        usual().tell_each(0..5, async move |cluster, client| {
            let appender = client.appender(PATH).await.unwrap();
            cluster.append(&appender, "a".into()).await.unwrap().await.unwrap();
            let (old, network) = (lease(cluster), cluster.world.network());
            let [primary, ..] = cluster.replicas(&old);

            // The acknowledgement of "b" is held up in its connection, as it is behind a flood. Pings use another.
            network.cut(&primary.machine, &cluster.operator);
            let ack = cluster.append(&appender, "b".into()).await.unwrap();
            sleep(SECOND / 20).await;
            network.heal_link_with_back_off(&primary.machine, &cluster.operator, back_off);

            // The lease is split, and the writer hears of that long before it hears of "b".
            let limits = Some(WidthLimits { min: 2, max: 2 });
            client.change(&SetWidth { path: PATH.parse().unwrap(), limits }).await.unwrap();
            ack.await.unwrap();
            assert_ne!(lease(cluster).id, old.id);
            assert_eq!(read(&client, true).await, "a b pad");
            cluster.run_liveness_phase().await;
        });
    }
}

#[test]
fn an_append_to_an_idle_lease_waits_no_longer_for_a_paused_server() {
    usual().tell_each(0..5, async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        let append = async || cluster.append(&appender, "r".into()).await.unwrap().await.unwrap();
        append().await;
        for replica in 0..3 {
            // Keepalives slow down, so nobody may be about to notice that a server has frozen.
            sleep(5 * SECOND + SECOND / 3 * replica as u32).await;
            let frozen = cluster.replicas(&lease(cluster))[replica].machine.clone();
            frozen.pause();
            let paused = now();
            append().await;
            assert!(paused.elapsed() < SECOND * 6 / 10, "replica {replica} took {:?}", paused.elapsed());
            frozen.resume();
        }
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn an_urgent_copy_does_not_wait_for_those_that_are_taking_their_time() {
    usual().tell_each(0..5, async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "r".into()).await.unwrap().await.unwrap();
        let lease = lease(cluster);
        let [target, source, _] = &lease.replicas;
        let connection = Connection::open(target.addr.clone(), Identity::client());
        let order = |index, sources, is_urgent| {
            let handle = LeaseId { file: FileId(999), ..lease.id }.handle(ChunkIndex(index));
            let digest = ChunkDigest { length: 1000, ..ChunkDigest::default() };
            let log_position = LogPosition { index: LogIndex(0), epoch: LeaderEpoch(0), servers: 0.into() };
            let (disk, version) = (target.disk, lease.id.version);
            let adopt = Adopt {
                log_position,
                disk,
                handle,
                version,
                digest,
                preserves_longer: false,
                frame_key: None,
            };
            connection.send(
                &MakeCopy {
                    adopt,
                    sources,
                    route: Vec::new(),
                    spread_over: Duration::ZERO,
                    is_urgent,
                    is_prefix: false,
                },
                &[],
            )
        };

        // A frozen source keeps these busy for seconds, and they are more than a server does at once.
        let frozen = cluster.replicas(&lease)[1].machine.clone();
        frozen.pause();
        let _patient: Vec<_> = (1..50).map(|index| order(index, vec![source.holder()], false)).collect();
        sleep(SECOND / 10).await;

        // One with no source says so as soon as it has its turn.
        let urgent = runtime::timeout(SECOND, order(0, vec![], true)).await;
        assert_eq!(urgent.unwrap(), Err(CallError::Refused(Refusal::NoReplica)));
        frozen.resume();
        cluster.run_liveness_phase().await;
    });
}

#[test]
fn a_partial_append_leaves_padding_and_a_duplicate_that_readers_skip() {
    usual().tell_each(0..5, async |cluster, client| {
        let appender = client.appender(PATH).await.unwrap();
        let append =
            async |letter| cluster.append(&appender, Bytes::from(vec![letter; 256 * KIB])).await.unwrap();

        // Three records of 256 KiB leave a chunk too little room for a fourth.
        for letter in *b"abc" {
            append(letter).await.await.unwrap();
        }
        let old = lease(cluster);
        let [primary, near, far] = cluster.replicas(&old);

        // One secondary drops off the network. The fourth record pads the chunk and starts the next, but only
        // on two replicas. They now differ from the third, and nothing is acknowledged.
        let others: Vec<_> = cluster.nodes().map(|node| node.machine.clone()).collect();
        cluster.world.network().partition(std::slice::from_ref(&far.machine), &others);
        let mut fourth = Box::pin(append(b'd').await);
        assert!(runtime::timeout(SECOND / 10, &mut fourth).await.is_err());
        assert_eq!(on_disk(&primary, &old), "[a b c pad] [d]");
        assert_eq!(on_disk(&near, &old), "[a b c pad] [d]");
        assert_eq!(on_disk(&far, &old), "[a b c]");

        // The lease is sealed with what those two have. The writer can't know that, and sends the record again.
        // It is acknowledged at the start of a fresh chunk, under a new lease.
        assert_eq!(fourth.await, Ok(cluster.chunk_size().start_of(ChunkIndex(2))));
        append(b'e').await.await.unwrap();
        assert_eq!(read(&client, true).await, "a b c pad d (d) e");
        assert_eq!(read(&client, false).await, "a b c d e");

        // The short replica comes back. Its version is stale, so it is never served, and it is soon replaced.
        cluster.world.network().heal();
        assert_eq!(read(&client, false).await, "a b c d e");
        cluster.run_liveness_phase().await;
        assert_eq!(on_disk(&far, &old), "");
    });
}

#[test]
fn coordinators_that_all_go_back_in_time_stop_and_raise_the_alarm() {
    usual().tell_each(0..5, async |cluster, client| {
        // The coordinators are backed up. Then a file gets a lease, and a record.
        let images = || cluster.coordinators.iter().map(|node| node.images()).collect::<Vec<_>>();
        let backups = images();
        let appender = client.appender(PATH).await.unwrap();
        cluster.append(&appender, "k".into()).await.unwrap().await.unwrap();
        let written = lease(cluster);

        // All of them are restored from the backup, so nothing among them can tell.
        let newest = images();
        cluster.restore_coordinators(&backups);

        // The servers can (S19). The leader changes nothing, and above all doesn't collect the unknown chunk.
        sleep(60 * SECOND).await;
        let status = client.call(&Status).await.unwrap();
        assert!(status.alarms.iter().any(|alarm| alarm.contains("lost history")), "{status:?}");
        assert_eq!(client.make_directory("/new").await.unwrap_err().kind(), ErrorKind::Unhealthy);
        assert!(cluster.replicas(&written).iter().all(|server| on_disk(server, &written).starts_with("[k")));

        // With their newest disks back, nothing has been lost.
        cluster.restore_coordinators(&newest);
        cluster.run_liveness_phase().await;
    });
}
