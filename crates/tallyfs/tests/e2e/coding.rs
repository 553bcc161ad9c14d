//! Erasure coding as an operator sees it, and what `fsck` reads besides the replicas of files.

use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use local::Shape;

use crate::harness::{Cluster, eventually, program, tallyfs, uncompressed};
use crate::recovery::{back_up, lose_coordinators_and_restore};
use crate::replicas::flip_in;

fn lines() -> Vec<String> {
    (0..25).map(|nth| format!("{nth:04} ").repeat(20_000)).collect()
}

/// A filled and upgraded cluster, whose `/q/bad` begins with a pack that isn't one. Only the primaries of 0.2.0 took such a pack.
fn with_a_faulty_pack(shape: Shape) -> Cluster {
    let mut cluster = Cluster::unstarted();
    let archive = "../../testing/interop/stored/faulty-pack-12-servers.tar.xz";
    program("tar", &format!("--extract --file {archive} --directory {}", cluster.dir.path().display()))
        .run()
        .ok();
    cluster.start(shape);
    eventually("the upgrade is finalized", || {
        cluster.tallyfs("upgrade finalize --yes").run().code.filter(|code| *code == 0)
    });
    fill(&cluster, "/q/good");
    cluster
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
    // A stored cluster's ports are fixed, so checkouts take turns.
    let _lock = eventually("no other checkout runs this test", || TcpListener::bind("127.0.0.1:8539").ok());
    let mut cluster = with_a_faulty_pack(shape);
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
