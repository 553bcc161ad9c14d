//! Erasure coding as an operator sees it, and what `fsck` reads besides the replicas of files.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use bytes::BytesMut;
use local::Shape;
use protocol::frame::{Codec, Header, Pack};
use protocol::level::Level;
use protocol::messages::data::Append;
use protocol::messages::layout::AwaitLease;
use protocol::wire::{Envelope, Hello, decode_at};
use protocol::{FileId, Refusal, Request, Sequence, Version, WriterId};

use crate::harness::{Cluster, eventually, program, released_binary, tallyfs, uncompressed};
use crate::recovery::{back_up, lose_coordinators_and_restore};
use crate::replicas::flip_in;

fn lines() -> Vec<String> {
    (0..25).map(|nth| format!("{nth:04} ").repeat(20_000)).collect()
}

/// This build's own connections hang up on a cluster of 0.2.0.
fn call_at_level_1<R: Request>(addr: &str, request: &R, payload: &[u8]) -> R::Reply {
    let mut stream = TcpStream::connect(addr).unwrap();
    let mut sent = BytesMut::from(&Hello { cluster: None }.encode()[..]);
    Envelope::write_at(Level(1), &mut sent, 1, R::METHOD, request, payload.len()).unwrap();
    stream.write_all(&[&sent, payload].concat()).unwrap();
    stream.read_exact(&mut [0; Hello::BYTES]).unwrap();
    loop {
        let mut envelope = [0; Envelope::BYTES];
        stream.read_exact(&mut envelope).unwrap();
        let envelope = Envelope::decode(&envelope).unwrap();
        let mut message = vec![0; envelope.message_bytes];
        stream.read_exact(&mut message).unwrap();
        if envelope.call != Envelope::NO_CALL {
            return decode_at::<Result<_, Refusal>>(Level(1), &message).unwrap().unwrap();
        }
    }
}

/// A filled and upgraded cluster, whose `/q/bad` begins with a pack that isn't one. Only the primaries of 0.2.0 take such a pack.
fn with_a_faulty_pack(shape: Shape) -> Option<Cluster> {
    let mut cluster = Cluster::unstarted();
    let old = released_binary("0.2.0")?;
    cluster.start_binary(&old, shape);
    let run_old = |arguments| program(&old, arguments).env("TALLYFS_CLUSTER", &cluster.addrs());
    run_old("append /q/bad").feed("").ok();
    let file = FileId(run_old("stat /q/bad --json").run().json()["id"].as_u64().unwrap());
    let lease = eventually("a lease is offered", || {
        call_at_level_1(&cluster.addrs(), &AwaitLease { file, past: Version(0) }, &[]).pop()
    })
    .lease;
    let pack = Some(Pack { codec: Codec::Zstd, records: 2, appended_bytes: 9, is_kafka: false });
    let header = Header { pack, ..Header::record(WriterId(1), Sequence(0), b"no pack") };
    let append = Append { lease: lease.id, writer: WriterId(1), oldest_outstanding: Sequence(0) };
    call_at_level_1(&lease.primary().addr, &append, &[&header.encode()[..], b"no pack"].concat());
    run_old("append /q/bad").feed(lines().join("\n")).ok();
    cluster.stop();
    cluster.start(shape);
    eventually("the upgrade is finalized", || {
        cluster.tallyfs("upgrade finalize --yes").run().code.filter(|code| *code == 0)
    });
    fill(&cluster, "/q/good");
    Some(cluster)
}

/// Gives a file two chunks and a half.
fn fill(cluster: &Cluster, path: &str) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = cluster.client();
        let appender = client.appender_with(path, uncompressed()).await.unwrap();
        for line in lines() {
            appender.append(line).await.unwrap().await.unwrap();
        }
    });
}

/// The files of a chunk in one directory of each node, each with its node, in order of name.
fn files_of(cluster: &Cluster, directory: &str, handle: &str) -> Vec<(usize, PathBuf)> {
    let mut files = Vec::new();
    for (nth, node) in cluster.plan().nodes.iter().enumerate() {
        let entries = fs::read_dir(node.dir.join(directory)).into_iter().flatten().flatten();
        let ours = entries.filter(|it| it.file_name().to_string_lossy().starts_with(&format!("{handle}.")));
        files.extend(ours.map(|entry| (nth, entry.path())));
    }
    files.sort_by(|a, b| a.1.file_name().cmp(&b.1.file_name()));
    files
}

fn fsck_says(cluster: &Cluster, path: &str, words: &str) {
    let report = cluster.tallyfs(&format!("fsck {path}")).run().fails(3, "repair status").stdout;
    assert!(String::from_utf8_lossy(&report).contains(words), "{}", String::from_utf8_lossy(&report));
}

/// `piece` is piece 7 of a chunk of `/q/good`.
fn damage_a_piece_and_await_its_repair(cluster: &Cluster, piece: &Path) {
    let sound = fs::read(piece).unwrap();
    cluster.tallyfs("repair limit 0").run().ok();
    flip_in(piece, 5000);
    tallyfs(&format!("inspect {}", piece.display())).run().fails(1, "1 of 1 pieces are damaged");
    fsck_says(cluster, "/q/good", "piece 7");
    cluster.tallyfs("repair limit --reset").run().ok();
    eventually("the piece is rebuilt", || (fs::read(piece).ok()? == sound).then_some(()));
}

#[test]
fn an_operator_codes_files_checks_their_pieces_and_brings_them_back() {
    let shape = Shape { servers: 12, racks: 4, coordinators: 1, chunk_bytes: 1 << 20, ..Shape::default() };
    let Some(mut cluster) = with_a_faulty_pack(shape) else { return };
    let json = |cluster: &Cluster, command: &str| cluster.tallyfs(&format!("{command} --json")).run().json();
    let assert_readable =
        |cluster: &Cluster| assert!(cluster.tallyfs("cat /q/good").run().ok().lines().eq(lines()));
    fsck_says(&cluster, "/q/bad", "the pack at position 0");
    assert!(cluster.tallyfs("coding /q").run().ok().starts_with("/q keeps three replicas"));

    cluster.tallyfs("coding /q --after 1s").run().ok();
    eventually("four chunks are coded", || {
        (json(&cluster, "coding /q")["coded_bytes"].as_u64()? > 4_000_000).then_some(())
    });
    assert!(
        cluster.tallyfs("coding /q/good").run().ok().starts_with("/q/good is coded after 1s, as set on /q")
    );
    let chunk = &json(&cluster, "locate /q/good")["chunks"][0];
    let handle = chunk["handle"].as_str().unwrap();
    eventually("the replicas are gone", || files_of(&cluster, "chunks", handle).is_empty().then_some(()));
    let pieces =
        eventually("nine pieces", || Some(files_of(&cluster, "pieces", handle)).filter(|it| it.len() == 9));
    assert!(
        chunk["state"] == "coded" && chunk["pieces"][8]["server"] == cluster.plan().nodes[pieces[8].0].addr
    );
    let stored_bytes: u64 = pieces.iter().map(|(_, path)| path.metadata().unwrap().len()).sum();
    assert!(stored_bytes < chunk["length"].as_u64().unwrap() * 151 / 100);
    assert!(json(&cluster, "fsck /q/good")["pieces"].as_u64() >= Some(18));

    let join = |pieces: &[(usize, PathBuf)]| {
        let paths = Vec::from_iter(pieces.iter().map(|(_, path)| path.display().to_string())).join(" ");
        tallyfs(&format!("inspect --json --join {} {paths}", cluster.dir.path().display())).run()
    };
    assert_eq!(join(&pieces[3..]).json()["records"], 10);
    join(&pieces[4..]).fails(1, "fewer than six");

    cluster.tallyfs("snapshot create /q kept").run().ok();
    cluster.tallyfs("rm /q/bad").run().ok();
    fsck_says(&cluster, "/", "/q/bad (snapshot kept)");

    damage_a_piece_and_await_its_repair(&cluster, &pieces[7].1);

    cluster.kill_together(&[pieces[0].0, pieces[1].0, pieces[2].0]);
    assert_readable(&cluster);
    cluster.tallyfs("coding /q --off").run().ok();
    eventually("no chunk is coded", || (json(&cluster, "coding /q")["coded_bytes"] == 0).then_some(()));
    assert_readable(&cluster);
}

#[test]
fn a_backup_finds_its_chunks_though_they_have_been_coded_since() {
    let mut cluster =
        Cluster::new(Shape { servers: 12, coordinators: 3, chunk_bytes: 1 << 20, ..Shape::default() });
    fill(&cluster, "/q/good");
    fill(&cluster, "/q/bad");
    let backup = back_up(&cluster);
    cluster.tallyfs("coding /q --after 1s").run().ok();
    eventually("the first chunk has only pieces", || {
        let chunk = &cluster.tallyfs("locate /q/good --json").run().json()["chunks"][0];
        (chunk["state"] == "coded" && files_of(&cluster, "chunks", chunk["handle"].as_str()?).is_empty())
            .then_some(())
    });

    lose_coordinators_and_restore(&mut cluster, &backup);
    eventually("the loss is accepted", || {
        (cluster.tallyfs("accept-loss --yes").run().code == Some(0)).then_some(())
    });
    let assert_readable = || assert!(cluster.tallyfs("cat /q/good").run().ok().lines().eq(lines()));
    assert_readable();
    // `fsck` rightly reports a seal that isn't final.
    let await_chunks = |what: &str, holds: fn(usize, &str) -> bool| {
        eventually(what, || {
            let chunks = cluster.tallyfs("locate /q/good --json").run().json()["chunks"].take();
            let mut states = chunks.as_array()?.iter().map(|it| it["state"].as_str().unwrap()).enumerate();
            states.all(|(nth, state)| holds(nth, state)).then(|| chunks.clone())
        })
    };
    await_chunks("every seal is final", |_, state| !["unsealed", "provisional"].contains(&state));
    cluster.tallyfs("fsck /q/good").run().ok();

    cluster.tallyfs("coding /q --after 1s").run().ok();
    let chunks = await_chunks("the full chunks are coded again", |nth, state| nth >= 2 || state == "coded");
    let handle = chunks[0]["handle"].as_str().unwrap();
    let pieces =
        eventually("nine pieces", || Some(files_of(&cluster, "pieces", handle)).filter(|it| it.len() == 9));
    damage_a_piece_and_await_its_repair(&cluster, &pieces[7].1);
    assert_readable();
}
