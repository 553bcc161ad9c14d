//! Losing the coordinators for good, and going on from what is left.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_STANDARD, Engine};
use local::Shape;

use crate::harness::{Cluster, eventually, tallyfs};
use crate::width::Wide;

const COORDINATORS: [usize; 3] = [0, 1, 2];
const SERVERS: [usize; 4] = [3, 4, 5, 6];

fn cluster() -> Cluster {
    Cluster::new(Shape { servers: 4, coordinators: 3, chunk_bytes: 1 << 20, ..Shape::default() })
}

/// Enough to fill a chunk and begin another.
fn lines(word: &str) -> String {
    (0..1500).map(|number| format!("{word} {number:1000}\n")).collect()
}

fn dir(cluster: &Cluster, index: usize) -> PathBuf {
    cluster.plan().nodes[index].dir.clone()
}

pub fn back_up(cluster: &Cluster) -> PathBuf {
    let file = cluster.dir.path().join("backup");
    cluster.tallyfs(&format!("backup {}", file.display())).run().ok();
    file
}

fn restore_command(cluster: &Cluster, from: &Path) -> String {
    let (dir, addr) = (dir(cluster, 0), &cluster.plan().nodes[0].addr);
    format!("restore {} --dir {} --advertise {addr}", from.display(), dir.display())
}

pub fn lose_coordinators_and_restore(cluster: &mut Cluster, from: &Path) {
    cluster.kill_together(&COORDINATORS);
    COORDINATORS.iter().for_each(|index| _ = fs::remove_dir_all(dir(cluster, *index)));
    cluster.tallyfs(&restore_command(cluster, from)).run().ok();
    COORDINATORS.iter().for_each(|index| cluster.restart(*index).unwrap());
    await_alarm(cluster, "restored from a backup");
}

fn await_alarm(cluster: &Cluster, saying: &str) {
    let is_raised = || String::from_utf8_lossy(&cluster.tallyfs("status").run().stdout).contains(saying);
    eventually("the alarm is raised", || is_raised().then_some(()));
}

fn accept_loss(cluster: &Cluster) {
    cluster.tallyfs("accept-loss --yes").run().ok();
    eventually("the cluster is healthy", || (cluster.tallyfs("status").run().code == Some(0)).then_some(()));
}

/// Restarting the servers ends every lease, so what is appended next is under a new one.
fn end_leases(cluster: &mut Cluster) {
    SERVERS.iter().for_each(|index| cluster.restart(*index).unwrap());
}

fn chunks(cluster: &Cluster, path: &str) -> Vec<serde_json::Value> {
    cluster.tallyfs(&format!("locate {path} --json")).run().json()["chunks"].as_array().unwrap().clone()
}

/// The file id and the version of each of a file's leases.
fn leases(cluster: &Cluster, path: &str) -> BTreeSet<(u64, u64)> {
    let lease = |chunk: serde_json::Value| {
        let mut numbers = chunk["handle"].as_str().unwrap().split('-').map(|number| number.parse().unwrap());
        (numbers.next().unwrap(), numbers.next().unwrap())
    };
    chunks(cluster, path).into_iter().map(lease).collect()
}

fn records_kept_aside(cluster: &Cluster) -> BTreeSet<String> {
    let mut records = BTreeSet::new();
    for index in SERVERS {
        for entry in fs::read_dir(dir(cluster, index).join("quarantine")).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with("lost_") {
                let frames = tallyfs(&format!("inspect {} --frames --json", entry.path().display())).run();
                for frame in frames.json_lines().iter().filter(|frame| frame["kind"] != "pad") {
                    let data = BASE64_STANDARD.decode(frame["data"].as_str().unwrap()).unwrap();
                    records.insert(String::from_utf8(data).unwrap());
                }
            }
        }
    }
    records
}

#[test]
fn a_backup_restored_twice_keeps_what_it_knew_sets_the_rest_aside_and_reuses_no_name() {
    let mut cluster = cluster();
    cluster.tallyfs("append /log").feed(lines("kept")).ok();
    let backup = back_up(&cluster);
    let (mut newest_version, mut newest_file, mut newest_offset, mut lost) = (0, 0, 0, BTreeSet::new());

    for history in ["first", "second", "third"] {
        if history == "first" {
            end_leases(&mut cluster);
        } else {
            lose_coordinators_and_restore(&mut cluster, &backup);
            cluster.tallyfs("mkdir /early --timeout 1s").run().fails(3, "accept-loss");
            cluster.tallyfs("accept-loss").run().fails(2, "--yes");
            accept_loss(&cluster);
            assert!(cluster.tallyfs("cat /log").run().ok() == lines("kept"));
            cluster.tallyfs("stat /later").run().fails(1, "/later");
            eventually("the lost records are set aside", || {
                lost.is_subset(&records_kept_aside(&cluster)).then_some(())
            });
        }
        let known = leases(&cluster, "/log").first().copied();
        let acks = cluster.tallyfs("append /log --acks").feed(lines(history)).json_lines();
        cluster.tallyfs("append /later").feed(format!("{history} in another file\n")).ok();
        assert!(cluster.tallyfs("cat /log").run().ok() == lines("kept") + &lines(history));
        lost.extend(lines(history).lines().map(str::to_owned).chain([format!("{history} in another file")]));

        let new: Vec<_> = leases(&cluster, "/log").into_iter().filter(|it| Some(*it) != known).collect();
        let (file, _) = *leases(&cluster, "/later").first().unwrap();
        let offset = |ack: Option<&serde_json::Value>| ack.unwrap()["offset"].as_u64().unwrap();
        assert!(new[0].1 > newest_version && file > newest_file && offset(acks.first()) > newest_offset);
        (newest_version, newest_file, newest_offset) = (new.last().unwrap().1, file, offset(acks.last()));
    }
    cluster.tallyfs("fsck").run().ok();
    // The new group is a real one: it outlives the member that was restored.
    eventually("all three vote", || {
        (!cluster.tallyfs("member list").run().ok().contains("learner")).then_some(())
    });
    cluster.kill(0);
    cluster.tallyfs("append /log").feed("at last\n").ok();
}

#[test]
fn one_surviving_directory_brings_back_every_record_and_a_writer_carries_on() {
    let mut cluster = cluster();
    let mut writer = cluster.tallyfs("append /log --acks --timeout 2m").start();
    let mut append = |line: &str| {
        writer.write(line);
        assert!(writer.read_line().contains("offset"));
    };
    lines("before").split_inclusive('\n').step_by(10).for_each(&mut append);
    let leader = cluster.tallyfs("status --json").run().json()["leader"].as_str().unwrap().to_owned();
    let survivor = cluster.dir.path().join("survivor");
    cluster.kill_together(&COORDINATORS);
    fs::rename(dir(&cluster, cluster.index_of(&leader).unwrap()), &survivor).unwrap();

    lose_coordinators_and_restore(&mut cluster, &survivor);
    append("meanwhile\n");
    accept_loss(&cluster);
    append("after\n");
    let before: String = lines("before").split_inclusive('\n').step_by(10).collect();
    assert!(cluster.tallyfs("cat /log").run().ok() == before + "meanwhile\nafter\n");
}

#[test]
fn a_cursor_from_the_lost_history_carries_on_and_what_was_trimmed_since_can_be_trimmed_again() {
    let mut cluster = cluster();
    cluster.tallyfs("append /log").feed(lines("trimmed")).ok();
    eventually("a chunk is recorded", || {
        (cluster.tallyfs("status --json").run().json()["chunks"] == 1).then_some(())
    });
    let backup = back_up(&cluster);
    end_leases(&mut cluster);
    cluster.tallyfs("append /log").feed("lost\n").ok();
    let tail = format!("tail -n 1 --cursor {} /log", cluster.dir.path().join("cursor").display());
    assert_eq!(cluster.tallyfs(&tail).run().ok(), "lost\n");
    cluster.tallyfs("trim /log --before 1MiB --yes").run().ok();
    let names = ["chunks/1-1-0.v1.partial", "chunks/1-1-0.v1"];
    let holds_it = |index| names.iter().any(|name| dir(&cluster, index).join(name).exists());
    eventually("its replicas are deleted", || (!SERVERS.into_iter().any(holds_it)).then_some(()));

    lose_coordinators_and_restore(&mut cluster, &backup);
    cluster.tallyfs("accept-loss --yes").run().ok();
    cluster.tallyfs("append /log").feed("after\n").ok();
    assert!(cluster.tallyfs(&tail).run().fails(1, "has accepted a loss").stdout.is_empty());
    assert_eq!(cluster.tallyfs(&format!("{tail} --allow-gaps")).run().ok(), "after\n");
    assert_eq!(cluster.tallyfs(&tail).run().ok(), "");
    await_alarm(&cluster, "no copy within reach");
    assert!(String::from_utf8_lossy(&cluster.tallyfs("fsck").run().stdout).contains("/log"));
    cluster.tallyfs("trim /log --before 1MiB --yes").run().ok();
    accept_loss(&cluster);
}

#[test]
fn a_backup_brings_back_every_lease_of_a_wide_file_and_its_limits_and_its_writers_carry_on() {
    let mut wide = Wide::on(cluster());
    wide.append(4);
    let backup = back_up(&wide.cluster);
    wide.append(4);
    lose_coordinators_and_restore(&mut wide.cluster, &backup);
    accept_loss(&wide.cluster);
    wide.append(1);
    wide.assert_whole("/logs/web");
    assert_eq!(wide.cluster.tallyfs("width /logs/web --json").run().json()["min"], 3);
}

#[test]
fn a_backup_of_many_blocks_comes_back_whole() {
    let mut cluster = cluster();
    let deep = format!("/{}", "d".repeat(200)).repeat(19);
    let (tokio, client) = (tokio::runtime::Runtime::new().unwrap(), cluster.client());
    let paths = Vec::from_iter((0..200).map(|tree| format!("/{tree}{deep}")));
    tokio.block_on(futures::future::try_join_all(paths.iter().map(|path| client.open(path, true)))).unwrap();
    let (listing, backup) = (cluster.tallyfs("ls -R /").run().ok(), back_up(&cluster));
    assert!(fs::metadata(&backup).unwrap().len() > 768 << 10);
    lose_coordinators_and_restore(&mut cluster, &backup);
    accept_loss(&cluster);
    assert!(cluster.tallyfs("ls -R /").run().ok() == listing);
}

#[test]
fn coordinators_on_old_images_stop_until_enough_servers_are_heard_and_the_loss_is_accepted() {
    let mut cluster =
        Cluster::new(Shape { servers: 6, coordinators: 1, chunk_bytes: 1 << 20, ..Shape::default() });
    cluster.tallyfs("append /log").feed("kept\n").ok();
    let (live, image) = (dir(&cluster, 0), cluster.dir.path().join("image"));
    cluster.kill(0);
    assert!(std::process::Command::new("cp").arg("-r").args([&live, &image]).status().unwrap().success());
    cluster.restart(0).unwrap();
    cluster.tallyfs("append /later").feed("lost\n").ok();
    let survivor = cluster.index_of(chunks(&cluster, "/later")[0]["replicas"][0].as_str().unwrap()).unwrap();
    let others: Vec<_> = (1..=6).filter(|index| *index != survivor).collect();

    cluster.kill(0);
    cluster.kill_together(&others);
    fs::remove_dir_all(&live).and_then(|()| fs::rename(&image, &live)).unwrap();
    cluster.restart(0).unwrap();
    await_alarm(&cluster, "have lost history");
    cluster.tallyfs("accept-loss --yes").run().fails(1, "--without-silent");
    others.iter().for_each(|index| cluster.restart(*index).unwrap());
    eventually("the loss is accepted", || {
        (cluster.tallyfs("accept-loss --yes").run().code == Some(0)).then_some(())
    });
    cluster.tallyfs("append /log").feed("after\n").ok();
    assert_eq!(cluster.tallyfs("cat /log").run().ok(), "kept\nafter\n");
}

#[test]
fn a_restore_refuses_a_damaged_backup_a_running_group_and_a_directory_in_use() {
    let mut cluster = cluster();
    let backup = back_up(&cluster);
    let check = || tallyfs(&format!("restore {}", backup.display())).run();
    check().ok();
    cluster.tallyfs(&restore_command(&cluster, &backup)).run().fails(1, "is running");
    cluster.kill_together(&COORDINATORS);
    cluster.tallyfs(&restore_command(&cluster, &backup)).run().fails(1, "give an empty one");

    let mut bytes = fs::read(&backup).unwrap();
    fs::write(&backup, &bytes[..bytes.len() - 13]).unwrap();
    check().fails(1, "cut short");
    bytes[100] ^= 1;
    fs::write(&backup, &bytes).unwrap();
    check().fails(1, "damaged");
}
