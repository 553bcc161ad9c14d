//! Raft's messages in sequences that no member would send: late, repeated, with gaps, and from several terms at once.
//!
//! Each message is one that a member did send. A forged one could commit anything, so members have to trust each other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use protocol::wire::{Envelope, Hello};
use sim_runtime::{Random, TappedBytes, World};
use tallyfs_consensus::Config;
use tokio::io::AsyncWriteExt;

use crate::cluster::{Cluster, millis, seconds};

/// From `AppendEntries` to `InstallSnapshotEnd`.
const RAFT_METHODS: RangeInclusive<u16> = 910..=914;

/// What was sent to a member on one connection.
struct Recording {
    callee: Arc<str>,
    hello: Bytes,
    messages: Vec<(u16, Bytes)>,
}

fn recordings(tapped: impl Iterator<Item = TappedBytes>) -> Vec<Recording> {
    let mut streams = BTreeMap::<_, BytesMut>::new();
    for it in tapped.filter(|it| it.from_caller) {
        streams.entry((it.connection, it.callee)).or_default().extend_from_slice(&it.bytes);
    }
    let parse = |((_, callee), bytes): ((u64, Arc<str>), BytesMut)| {
        let mut bytes = Some(bytes.freeze()).filter(|it| it.len() > Hello::BYTES)?;
        let (hello, mut messages) = (bytes.split_to(Hello::BYTES), Vec::new());
        while let Some(envelope) = bytes.first_chunk().map(|it| Envelope::decode(it).unwrap())
            && let length = Envelope::BYTES + envelope.message_bytes + envelope.payload_bytes
            && length <= bytes.len()
        {
            messages.push((envelope.method, bytes.split_to(length)));
        }
        messages.retain(|(method, _)| RAFT_METHODS.contains(method));
        (!messages.is_empty()).then_some(Recording { callee, hello, messages })
    };
    streams.into_iter().filter_map(parse).collect()
}

/// Sends the recording again, with some of its messages left out, doubled or swapped.
async fn replay(recording: &Recording, random: &Random, pause_max_ms: usize) {
    let mut messages = recording.messages.clone();
    for _ in 0..random.below(4) {
        let (one, other) = (random.below(messages.len()), random.below(messages.len()));
        match random.below(3) {
            0 if messages.len() > 1 => drop(messages.remove(one)),
            1 => messages.insert(one, messages[other].clone()),
            _ => messages.swap(one, other),
        }
    }
    let mut stream = runtime::net::connect(&format!("{}:1", recording.callee)).await.unwrap();
    stream.writer.write_all(&recording.hello).await.unwrap();
    let sending = async {
        for (_, message) in messages {
            stream.writer.write_all(&message).await.expect("a member hung up");
            runtime::sleep(millis(random.below(pause_max_ms) as u64)).await;
        }
    };
    tokio::select! {
        biased;
        () = sending => {}
        _ = async { tokio::io::copy(&mut stream.reader, &mut tokio::io::sink()).await } => panic!("a member hung up"),
    }
}

/// Has the members send every kind of message.
async fn make_history(cluster: &Cluster) {
    for _ in 0..3 {
        let [leader, ..] = cluster.roles::<3>().await;
        cluster.isolate(&leader);
        // The others replace this entry, and go so far ahead that it takes a snapshot to catch up.
        cluster.commit_at(&leader).await.unwrap_err();
        cluster.commit(40).await;
        runtime::sleep(seconds(2)).await;
        cluster.world.network().heal();
        cluster.converge().await;
        let leader = cluster.leader().await;
        let consensus = leader.consensus().unwrap();
        leader.machine.run(async move { consensus.step_down().await }).await;
    }
}

async fn replay_a_history(world: World) -> BTreeSet<u16> {
    let (mut tap, random) = (world.network().tap(), world.random());
    let config =
        Config { snapshot_after_bytes: 2000, log_bytes_max: 16_000, piece_bytes: 500, ..Config::default() };
    let cluster = Cluster::blank(&world, "m", 3, config);
    cluster.init().await;
    make_history(&cluster).await;
    let mut recordings = recordings(std::iter::from_fn(|| tap.try_recv().ok()));
    for _ in 0..2 {
        random.shuffle(&mut recordings);
        for group in recordings.chunks(3) {
            futures::join!(join_all(group.iter().map(|it| replay(it, random, 20))), cluster.commit(2));
        }
        // The old messages now fall among those of a snapshot that this member needs.
        let [_, behind, _] = cluster.roles().await;
        behind.machine.crash();
        cluster.commit(100).await;
        runtime::sleep(seconds(2)).await;
        cluster.start(&behind);
        cluster.until("its start", async || behind.consensus().is_some()).await;
        let began = runtime::now();
        join_all(recordings.iter().filter(|it| *it.callee == *behind.machine.name()).map(async |it| {
            while began.elapsed() < seconds(1) {
                replay(it, random, 5).await;
            }
        }))
        .await;
        cluster.converge().await;
    }
    assert!(cluster.nodes.iter().all(|node| node.failure.borrow().is_none()));
    recordings.iter().flat_map(|it| &it.messages).map(|(method, _)| *method).collect()
}

#[test]
fn no_sequence_of_rafts_messages_stops_a_member_or_changes_what_is_committed() {
    let methods: BTreeSet<_> = (0..10).flat_map(|seed| sim_runtime::run(seed, replay_a_history)).collect();
    assert_eq!(methods, RAFT_METHODS.collect());
}
