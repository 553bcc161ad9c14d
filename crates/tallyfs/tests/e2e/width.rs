//! What an operator and a shipper see of wide files. A minimum width makes one without any load.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::net::TcpStream;

use client::Appender;
use local::Shape;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, Ended, eventually, uncompressed};
use crate::replicas;

const FILE: &str = "/logs/web";
const WIDTH: usize = 3;
const WRITERS: usize = 9;

/// A cluster with a wide file, and writers on all of its leases.
pub struct Wide {
    pub cluster: Cluster,
    tokio: Runtime,
    writers: Vec<Appender>,
    /// How many records each writer has appended.
    rounds: usize,
}

impl Wide {
    fn new() -> Self {
        Self::on(Cluster::new(shape()))
    }

    pub fn on(cluster: Cluster) -> Self {
        cluster.tallyfs("mkdir /logs").run().ok();
        cluster.tallyfs(&format!("width /logs --min {WIDTH}")).run().ok();
        let (tokio, client) = (Runtime::new().unwrap(), cluster.client());
        let writers = (0..WRITERS)
            .map(|_| tokio.block_on(client.appender_with(FILE, uncompressed())).unwrap())
            .collect();
        let mut wide = Self { cluster, tokio, writers, rounds: 0 };
        wide.append(1);
        wide
    }

    fn run(&self, arguments: &str) -> Ended {
        self.cluster.tallyfs(arguments).run()
    }

    /// Has each writer append records of 100 kB, of which ten fill a chunk.
    pub fn append(&mut self, rounds: usize) {
        self.tokio.block_on(async {
            for round in self.rounds..self.rounds + rounds {
                for (nth, writer) in self.writers.iter().enumerate() {
                    writer.append(format!("{nth} {round} {}", "x".repeat(100_000))).await.unwrap();
                }
            }
            for writer in &self.writers {
                writer.flush().await.unwrap();
            }
        });
        self.rounds += rounds;
    }

    /// Each writer's rounds, as `cat` gives them.
    pub fn read(&self, path: &str) -> BTreeMap<usize, Vec<usize>> {
        let mut rounds = BTreeMap::<_, Vec<_>>::new();
        for line in self.run(&format!("cat {path}")).ok().lines() {
            let mut numbers = line.split(' ').map(|number| number.parse().unwrap());
            rounds.entry(numbers.next().unwrap()).or_default().push(numbers.next().unwrap());
        }
        rounds
    }

    #[track_caller]
    pub fn assert_whole(&self, path: &str) {
        let expected = (0..WRITERS).map(|writer| (writer, Vec::from_iter(0..self.rounds))).collect();
        assert_eq!(self.read(path), expected);
    }

    fn chunks(&self) -> Vec<Value> {
        self.run(&format!("locate {FILE} --json")).json()["chunks"].as_array().unwrap().clone()
    }

    fn open_chunks(&self) -> Vec<Value> {
        self.chunks().into_iter().filter(|chunk| chunk["open"] == true).collect()
    }

    fn stat(&self, path: &str) -> Value {
        self.run(&format!("stat {path} --json")).json()
    }

    fn await_recorded(&self) {
        let is_recorded = || self.stat(FILE)["records"].as_u64() >= Some((self.rounds * WRITERS) as u64);
        eventually("the coordinator has heard of every record", || is_recorded().then_some(()));
    }
}

fn shape() -> Shape {
    Shape { servers: 5, coordinators: 1, chunk_bytes: 1 << 20, ..Shape::default() }
}

/// Sends one request on a connection of its own, and gives the reply's body.
fn http(addr: &str, request_line: &str, headers: &str, body: &str) -> String {
    let mut socket = TcpStream::connect(addr).unwrap();
    write!(socket, "{request_line} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len())
        .unwrap();
    let reply = io::read_to_string(socket).unwrap();
    assert!(reply.starts_with("HTTP/1.0 200"), "{reply}");
    reply.split_once("\r\n\r\n").unwrap().1.to_owned()
}

#[test]
fn width_shows_sets_inherits_and_clears_limits() {
    let cluster = Cluster::small();
    let run = |arguments: &str| cluster.tallyfs(arguments).run();
    let limits = |arguments: &str| {
        let shown = run(&format!("width {arguments} --json")).json();
        json!([shown["min"], shown["max"], shown["set_on"]])
    };
    cluster.tallyfs("append /logs/web").feed("one\n").ok();
    assert_eq!(run("width /logs/web").ok(), "/logs/web has 1 lease now, and is widened as its load needs\n");
    assert_eq!(limits("/logs --max 1"), json!([1, 1, "/logs"]));
    assert_eq!(
        run("width /logs/web").ok(),
        "/logs/web has 1 lease now, and is never widened, as set on /logs\n"
    );
    run("width /logs/web --min 2").fails(1, "no more than the maximum");
    assert_eq!(limits("/logs/web --max auto"), json!([1, null, "/logs/web"]));
    assert_eq!(limits("/logs/web --min 4"), json!([4, null, "/logs/web"]));
    assert_eq!(limits("/logs/web --max 2"), json!([2, 2, "/logs/web"]));
    assert_eq!(limits("/logs/web --clear"), json!([1, 1, "/logs"]));
    assert_eq!(run("width /logs --json").json()["width"], Value::Null);

    for bad in ["--max 0", "--max 65", "--max wide", "--min 0", "--min 17", "--max 2 --clear"] {
        run(&format!("width /logs {bad}")).fails(2, "--m");
    }
    run("width /nowhere --max 1").fails(1, "no such file");
}

#[test]
fn locate_stat_ls_status_and_metrics_show_a_wide_file() {
    let mut wide = Wide::new();
    wide.append(8);
    let (chunks, open) = (wide.chunks(), wide.open_chunks());
    assert!(chunks.is_sorted_by(|low, high| low["index"].as_u64() < high["index"].as_u64()));
    assert!(open.len() == WIDTH && chunks.len() > 2 * WIDTH, "{chunks:?}");
    assert!(open.iter().all(|chunk| chunk["primary"] == chunk["replicas"][0]));
    let stored: u64 = chunks.iter().map(|chunk| chunk["length"].as_u64().unwrap()).sum();
    assert!(stored > 9 * WRITERS as u64 * 100_000);

    wide.await_recorded();
    let stat = wide.stat(FILE);
    assert_eq!(
        [&stat["width"], &stat["end"], &stat["records"]],
        [&json!(WIDTH), &Value::Null, &json!(9 * WRITERS)]
    );
    assert!(wide.run(&format!("stat {FILE}")).ok().contains("resume from a cursor"));
    assert_eq!(wide.run("ls /logs --json").json()[0]["width"], WIDTH);
    assert!(wide.run("ls -l /logs").ok().contains("WIDTH"));

    wide.cluster.tallyfs("append /narrow").feed("one\n").ok();
    assert!(wide.run("status").ok().contains("2 of them open, and 1 wide: /logs/web has 3 leases"));
    assert_eq!(wide.run("status --json").json()["widest_files"], json!([{ "path": FILE, "width": WIDTH }]));
    let metrics = http(&wide.cluster.addrs(), "GET /metrics", "", "");
    for (name, value) in [("files_open", 2), ("files_wide", 1), ("file_width_max", 3), ("leases_open", 4)] {
        let line = metrics.lines().find(|line| line.starts_with(&format!("tallyfs_{name}")));
        assert!(line.is_some_and(|line| line.ends_with(&format!(" {value}.0"))), "{name}: {line:?}");
    }
}

#[test]
fn a_maximum_of_one_narrows_a_file_under_its_writers_and_restores_the_order_of_acknowledgements() {
    let mut wide = Wide::new();
    assert_eq!(wide.run(&format!("width {FILE} --max 1 --json")).json()["width"], 1);
    wide.append(2);
    assert_eq!(wide.open_chunks().len(), 1);
    wide.assert_whole(FILE);
    assert!(!wide.run(&format!("cat {FILE} --frames --format json")).ok().contains("duplicate"));

    let offsets = (0..8).map(|_| {
        wide.cluster.tallyfs(&format!("append {FILE} --acks")).feed("run\n").json()["offset"]
            .as_u64()
            .unwrap()
    });
    assert!(Vec::from_iter(offsets).is_sorted());
    eventually("the file has an end again", || wide.stat(FILE)["end"].as_u64());
}

#[test]
fn moving_a_wide_file_keeps_its_writers_and_a_directorys_maximum_then_narrows_it() {
    let mut wide = Wide::new();
    wide.run("mkdir /ordered").ok();
    wide.run("width /ordered --max 1").ok();
    wide.run(&format!("mv {FILE} /ordered/web")).ok();
    wide.append(1);
    eventually("it is narrow", || (wide.stat("/ordered/web")["width"].as_u64() <= Some(1)).then_some(()));
    wide.append(1);
    wide.assert_whole("/ordered/web");
}

#[test]
fn removing_a_wide_file_stops_every_writer_and_undelete_brings_back_every_record() {
    let mut wide = Wide::new();
    wide.append(4);
    wide.run(&format!("rm {FILE}")).ok();
    for writer in &wide.writers {
        let late = async { writer.append("late").await.ok()?.await.ok() };
        assert_eq!(wide.tokio.block_on(late), None);
    }
    wide.run(&format!("undelete {FILE}")).ok();
    wide.assert_whole(FILE);

    wide.run(&format!("rm {FILE} --purge --yes")).ok();
    eventually("it is purged", || (wide.run("status --json").json()["chunks"] == 0).then_some(()));
}

#[test]
fn retention_drops_what_it_said_it_would_and_keeps_every_writers_newest_records() {
    let mut wide = Wide::new();
    wide.append(10);
    wide.await_recorded();
    // No lease has 5 MB, and those above the lowest have more between them.
    wide.run("retention /logs --size 5MB").fails(2, "That drops nothing now");

    wide.run(&format!("width {FILE} --max 1")).ok();
    // Five finished chunks, which are enough by themselves, however the writers were spread before.
    wide.append(6);
    wide.await_recorded();
    let said = wide.run("retention /logs --size 5MB --yes").fails(0, "drops ").stderr;
    let dropped: usize = said.split("drops ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    let left = wide.rounds * WRITERS - dropped;
    eventually("they have gone", || (wide.stat(FILE)["records"] == left).then_some(()));
    let kept = wide.read(FILE);
    assert!(
        kept.len() == WRITERS && kept.values().all(|rounds| rounds.ends_with(&[11, 12, 13, 14, 15, 16])),
        "{kept:?}"
    );
}

#[test]
fn fsck_reads_every_lease_and_finds_damage_above_an_open_chunk() {
    let mut wide = Wide::new();
    wide.append(8);
    wide.await_recorded();
    let chunks = wide.chunks();
    let filled = chunks.iter().filter(|chunk| chunk["length"] != 0).count();
    assert_eq!(wide.run("fsck --json").json()["chunks"], filled);

    let victim = chunks.iter().rfind(|chunk| chunk["state"] == "finished").unwrap();
    let index = wide.cluster.index_of(victim["replicas"][1].as_str().unwrap()).unwrap();
    let dir = wide.cluster.plan().nodes[index].dir.clone();
    wide.cluster.stop();
    let replica = replicas::on(&dir).into_iter().find(|it| victim["handle"] == it.name.handle.to_string());
    replicas::flip(&replica.unwrap(), 500_000);
    wide.cluster.start(shape());
    let report: Value = serde_json::from_slice(&wide.run("fsck --json").fails(3, "").stdout).unwrap();
    assert!(
        report["problems"].as_array().unwrap().iter().any(|it| it["index"] == victim["index"]),
        "{report}"
    );
    eventually("it is repaired", || (wide.run("fsck").code == Some(0)).then_some(()));
    wide.assert_whole(FILE);
}

#[test]
fn a_wide_file_is_repaired_after_one_of_its_primaries_is_lost() {
    let mut wide = Wide::new();
    wide.append(4);
    let primary = wide.open_chunks()[0]["primary"].as_str().unwrap().to_owned();
    let index = wide.cluster.index_of(&primary).unwrap();
    wide.cluster.kill(index);
    wide.append(4);
    eventually("it is forgotten", || {
        wide.run(&format!("server forget {primary} --yes")).code.filter(|code| *code == 0)
    });
    eventually("it is repaired", || (wide.run("fsck").code == Some(0)).then_some(()));
    assert!(
        wide.chunks().iter().all(|chunk| !chunk["replicas"].as_array().unwrap().contains(&json!(primary)))
    );
    wide.assert_whole(FILE);
}

#[test]
fn the_alarm_for_an_unsealed_lease_says_to_seek_past_it_where_the_file_is_wide() {
    let mut wide = Wide::new();
    wide.cluster.kill_together(&[1, 2, 3, 4, 5]);
    let alarms = eventually("every lease has its alarm", || {
        let status = String::from_utf8(wide.run("status").stdout).unwrap();
        let alarms: Vec<_> =
            status.lines().filter(|line| line.contains("--from")).map(str::to_owned).collect();
        (alarms.len() == WIDTH).then_some(alarms)
    });
    // Nothing follows the last lease's range yet.
    assert_eq!(Vec::from_iter(alarms.iter().map(|alarm| alarm.contains("--seek"))), [true, true, false]);
}

#[test]
fn a_gateway_keeps_each_shippers_batches_in_order_and_spreads_its_shippers() {
    let cluster = Cluster::new(Shape { gateway: true, ..shape() });
    cluster.tallyfs("width / --min 4").run().ok();
    let gateway = cluster.manifest().gateway.unwrap();
    let producers = (0..12).map(|nth| Some(format!("shipper-{nth}"))).chain([None]).collect::<Vec<_>>();
    for batch in 0..6 {
        for producer in &producers {
            let label = |name| {
                format!(
                    "Tallyfs-Producer: {name}\r\nTallyfs-Sequence: {batch}\r\nTallyfs-Sequence-Never-Restarts: true\r\n"
                )
            };
            let headers = producer.as_ref().map(label).unwrap_or_default();
            let record = format!("{} {batch}", producer.as_deref().unwrap_or("unnamed"));
            http(gateway.trim_start_matches("http://"), "POST /v1/files/web", &headers, &record);
        }
    }

    let mut batches = BTreeMap::<_, Vec<u32>>::new();
    for line in cluster.tallyfs("cat /web").run().ok().lines() {
        let (shipper, batch) = line.split_once(' ').unwrap();
        batches.entry(shipper.to_owned()).or_default().push(batch.parse().unwrap());
    }
    assert!(batches.len() == 13 && batches.values().all(|it| *it == [0, 1, 2, 3, 4, 5]), "{batches:?}");
    let chunks = cluster.tallyfs("locate /web --json").run().json()["chunks"].clone();
    let used = chunks.as_array().unwrap().iter().filter(|chunk| chunk["length"] != 0);
    assert!(BTreeSet::from_iter(used.map(|chunk| chunk["version"].as_u64())).len() >= 3, "{chunks}");
}

#[test]
fn bench_checks_a_wide_file_through_the_pause_of_one_of_its_primaries() {
    let cluster = Cluster::new(shape());
    cluster.tallyfs("width / --min 3").run().ok();
    let manifest = cluster.dir.path().join("manifest.json");
    std::fs::write(&manifest, serde_json::to_vec(&cluster.manifest()).unwrap()).unwrap();
    let load = "--writers 30 --files 1 --rate 3 --seconds 4 --warmup 1 --fault pause --pause 1";
    let figures =
        cluster.tallyfs(&format!("bench --json --cluster-json {} {load}", manifest.display())).run().json();
    assert_eq!([&figures["verified"], &figures["errors"]], [&json!(true), &json!(0)], "{figures}");
}
