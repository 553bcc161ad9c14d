//! What a node demands when it starts, and which signals it outlasts.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{BINARY, Cluster, eventually, tallyfs};

#[test]
fn a_server_beyond_loopback_needs_a_rack_unless_it_has_joined_without_one() {
    let cluster = Cluster::small();
    let dir = cluster.dir.path().join("rackless").display().to_string();
    let server = |listening: &str| cluster.tallyfs(&format!("chunkserver --dir {dir} --listen {listening}"));
    let exposed = "0.0.0.0:0 --advertise 127.0.0.1:1 --insecure";
    for _ in 0..2 {
        server(exposed).run().fails(2, "add --rack NAME");
    }

    let local = server("127.0.0.1:0").start();
    eventually("it has joined", || {
        let servers = cluster.tallyfs("server list --json").run().json();
        let has_reported =
            |it: &serde_json::Value| it["rack"] == "default" && it["free_bytes"].as_u64() > Some(0);
        servers.as_array().unwrap().iter().any(has_reported).then_some(())
    });
    local.signal(Signal::TERM).ok();
    let mut existing = server(exposed).start();
    existing.await_stderr("the chunkserver is listening");
    existing.signal(Signal::TERM).ok();
}

#[test]
fn a_node_outlasts_sighup() {
    let dir = tempfile::tempdir().unwrap();
    let arguments =
        format!("chunkserver --listen 127.0.0.1:0 --cluster 127.0.0.1:1 --dir {}", dir.path().display());
    let mut node = tallyfs(&arguments).start();
    node.await_stderr("the chunkserver is listening");
    node.send(Signal::HUP);
    node.signal(Signal::TERM).ok();
}

#[test]
fn a_start_names_the_file_that_it_may_not_open() {
    let dir = tempfile::tempdir().unwrap();
    let lock = dir.path().join("lock");
    fs::write(&lock, "").unwrap();
    fs::set_permissions(&lock, Permissions::from_mode(0o000)).unwrap();
    let mut server = Command::new("setpriv");
    // Root may open any file, unless it gives that up.
    server.args(rustix::process::geteuid().is_root().then_some("--bounding-set=-dac_override"));
    server.args([BINARY, "chunkserver", "--listen", "127.0.0.1:0", "--cluster", "127.0.0.1:1", "--dir"]);
    let stderr = String::from_utf8(server.arg(dir.path()).output().unwrap().stderr).unwrap();
    assert!(stderr.contains(&format!("{}: Permission denied", lock.display())), "{stderr}");
}
