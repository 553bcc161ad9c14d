//! The ways to get a cluster: `dev`, `demo`, and nodes started by hand.

use std::path::Path;
use std::process::{Command, Stdio};

use local::process::{self, Signal};
use local::{Manifest, Role};
use serde_json::Value;

use crate::harness::{Cluster, Running, eventually, tallyfs};

fn start_dev(dir: &Path, options: &str) -> (Running, Manifest) {
    let dev = tallyfs(&format!("dev --dir {} {options}", dir.display())).start();
    let ready =
        || Manifest::read(&Manifest::path_in(dir)).ok().map(Some).or((!dev.is_alive()).then_some(None));
    match eventually("dev is ready", ready) {
        Some(manifest) => (dev, manifest),
        None => panic!("dev ended: {}", dev.finish().stderr),
    }
}

fn is_gone(manifest: &Manifest) -> bool {
    manifest.live_pids().iter().all(Option::is_none)
        && !manifest.nodes.iter().any(|node| process::is_alive(node.pid))
}

#[test]
fn the_same_directory_brings_back_the_same_addresses_and_data() {
    let dir = tempfile::tempdir().unwrap();
    let (dev, first) = start_dev(dir.path(), "--chunk-size 4MiB --repair-delay 90s");
    let run = |arguments: &str| tallyfs(&format!("{arguments} --cluster {}", first.cluster));
    let count = |role| first.nodes.iter().filter(|node| node.role == role).count();
    assert_eq!((count(Role::Coordinator), count(Role::Chunkserver)), (5, 6));
    run("append /log").feed("before\n").ok();
    dev.signal(Signal::INT).ok();
    assert!(is_gone(&first));

    tallyfs(&format!("dev --dir {} --chunk-size 8MiB", dir.path().display())).run().fails(2, "4194304 bytes");
    let (dev, second) = start_dev(dir.path(), "");
    assert_eq!(second.cluster, first.cluster);
    run("append /log").feed("after\n").ok();
    assert_eq!(run("cat /log").run().ok(), "before\nafter\n");
    assert_eq!(run("status --json").run().json()["chunk_size"], 4 << 20);
    dev.signal(Signal::TERM).ok();
    assert!(is_gone(&second));
}

#[test]
fn a_dead_node_stays_dead_until_its_argv_is_run_and_then_stops_with_the_rest() {
    let dir = tempfile::tempdir().unwrap();
    let (dev, manifest) = start_dev(dir.path(), "--servers 3 --coordinators 1");
    let status = || tallyfs(&format!("status --cluster {}", manifest.cluster)).run().code;
    let node = &manifest.nodes[1];
    process::signal(node.pid, Signal::KILL).unwrap();
    eventually("it is missed", || (status() == Some(3)).then_some(()));

    let mut command = Command::new(&node.argv[0]);
    command.args(&node.argv[1..]).stderr(Stdio::null());
    let mut revived = process::launch(command).unwrap();
    eventually("it is back", || (status() == Some(0)).then_some(()));
    assert!(dev.signal(Signal::TERM).stderr.contains(&format!("{} at {} ended", node.name, node.addr)));
    assert!(revived.try_wait().unwrap().unwrap().success());
}

#[test]
fn no_node_outlives_a_dev_that_is_killed_outright() {
    let dir = tempfile::tempdir().unwrap();
    let (dev, manifest) = start_dev(dir.path(), "--servers 3 --coordinators 1");
    process::signal(manifest.nodes[1].pid, Signal::STOP).unwrap();
    dev.signal(Signal::KILL);
    eventually("all are gone", || is_gone(&manifest).then_some(()));
}

#[test]
fn commands_find_a_dev_cluster_by_themselves_and_bench_can_hurt_it() {
    let dir = tempfile::tempdir().unwrap();
    let (_dev, manifest) = start_dev(dir.path(), "--coordinators 1");
    // The latest `dev` to start is used, which may be another test's, so this only looks.
    eventually("a cluster is found", || {
        tallyfs("status --json").run().stdout.starts_with(b"{").then_some(())
    });

    let load = "--writers 50 --files 1 --rate 2 --warmup 0 --seconds 0.5 --retain 6";
    let figures: Value = tallyfs(&format!("bench --json {load} --cluster {}", manifest.cluster)).run().json();
    assert!(figures["verified"] == true && figures["steady"] == true, "{figures}");

    let load = "--writers 50 --files 1 --rate 2 --warmup 0 --seconds 2 --fault kill --fault-at 1";
    let figures: Value = tallyfs(&format!("bench --json {load} --cluster {}", manifest.cluster)).run().json();
    assert!(
        figures["verified"] == true && figures["errors"] == 0 && figures["server_rss_mb"].as_u64() > Some(0)
    );
    assert_eq!(manifest.live_pids().iter().filter(|pid| pid.is_none()).count(), 1);
}

#[test]
fn a_chunkserver_with_two_disks_joins_from_a_toml_file() {
    let cluster = Cluster::small();
    let (dir, port) = (cluster.dir.path().display(), cluster.addrs().replace("127.0.0.1:", ""));
    let config = format!(
        "cluster = 'localhost:{port}'\ndir = ['{dir}/a', '{dir}/b']\nlisten = '127.0.0.1:0'\nrack = 'attic'\nthreads = 1\n"
    );
    let start = |config: &str| {
        std::fs::write(format!("{dir}/server.toml"), config).unwrap();
        tallyfs(&format!("chunkserver --config {dir}/server.toml")).start()
    };
    start(&format!("{config}colour = 'red'")).finish().fails(2, "colour");

    let server = start(&config);
    eventually("it has joined", || {
        cluster.tallyfs("status --json").run().ok().contains("attic").then_some(())
    });
    server.signal(Signal::TERM).ok();
    for disk in ["a", "b"] {
        assert!(tallyfs(&format!("inspect --json {dir}/{disk}")).run().json()["cluster"].is_string());
    }
}

#[test]
fn the_demo_kills_a_primary_and_verifies_every_record() {
    let story = tallyfs("demo --json").run().json();
    assert!(
        story["verified"] == true && story["errors"] == 0 && story["killed"] != story["successor"],
        "{story}"
    );
}

#[test]
fn a_server_that_falls_idle_gives_back_the_memory_that_it_needed() {
    const SLACK_KIB: u64 = 4 << 10;
    let own_kib = |pid: u32| -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        field.trim_end_matches("kB").trim().parse().unwrap()
    };
    let dir = tempfile::tempdir().unwrap();
    let (dev, manifest) = start_dev(dir.path(), "--servers 3 --coordinators 1");
    let servers = manifest.nodes.iter().filter(|node| node.role == Role::Chunkserver);
    let fresh: Vec<_> = servers.map(|node| (node.pid, own_kib(node.pid))).collect();
    let load = "--writers 64 --files 4 --rate 10 --seconds 2 --warmup 0";
    tallyfs(&format!("bench {load} --cluster {}", manifest.cluster)).run().ok();
    for (pid, fresh_kib) in fresh {
        eventually("the memory is given back", || (own_kib(pid) < fresh_kib + SLACK_KIB).then_some(()));
    }
    dev.signal(Signal::TERM).ok();
}
