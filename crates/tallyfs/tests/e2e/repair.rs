//! The cluster heals itself, and keeps its size. What the commands say is checked against the disks themselves.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::time::Duration;

use local::Shape;
use serde_json::Value;

use crate::harness::{Cluster, TIMEOUT, eventually};
use crate::replicas::flip_in;

const FILES: usize = 6;
/// Four chunks and a half.
const RECORDS: usize = 45;
const SOON: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_secs(3600);

/// A cluster in three racks, with a few files in it.
struct Stocked(Cluster);

impl Deref for Stocked {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}

impl DerefMut for Stocked {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.0
    }
}

fn lines(file: usize) -> String {
    (0..RECORDS).map(|nth| format!("{file}.{nth:03}").repeat(20_000) + "\n").collect()
}

impl Stocked {
    fn new(servers: usize, coordinators: usize, grace: Duration) -> Self {
        let shape = Shape {
            servers,
            racks: 3,
            coordinators,
            chunk_bytes: 1 << 20,
            repair_delay: Some(grace),
            ..Shape::default()
        };
        let cluster = Self(Cluster::new(shape));
        (0..FILES).for_each(|file| _ = cluster.tallyfs(&format!("append /q/{file}")).feed(lines(file)).ok());
        cluster.await_repair("the finished chunks are recorded", |it| it["chunks"] == 4 * FILES);
        cluster
    }

    fn run(&self, arguments: &str) -> String {
        self.tallyfs(arguments).run().ok()
    }

    fn json(&self, arguments: &str) -> Value {
        self.tallyfs(&format!("{arguments} --json")).run().json()
    }

    fn servers(&self) -> Vec<usize> {
        (self.plan().shape().coordinators..self.plan().nodes.len()).collect()
    }

    fn rack(&self, nth: usize) -> Vec<usize> {
        let rack = |node: usize| self.plan().nodes[node].rack.clone();
        self.servers().into_iter().filter(|node| rack(*node) == rack(self.servers()[nth])).collect()
    }

    fn addr(&self, node: usize) -> String {
        self.plan().nodes[node].addr.clone()
    }

    fn fullest(&self) -> usize {
        self.servers().into_iter().max_by_key(|node| self.replicas(*node).len()).unwrap()
    }

    /// By handle.
    fn replicas(&self, node: usize) -> BTreeMap<String, PathBuf> {
        let files = fs::read_dir(self.plan().nodes[node].dir.join("chunks")).into_iter().flatten().flatten();
        files.filter_map(|file| Some((store::replica_at(&file.path())?.0.to_string(), file.path()))).collect()
    }

    /// Waits until every replica's bytes are in its own file, and the finished ones have their lasting names.
    fn await_drained(&self) {
        let is_drained = |node: usize| {
            let is_final = |(handle, path): (&String, &PathBuf)| {
                handle.ends_with("-4") || path.extension().is_some_and(|it| it != "partial")
            };
            let mut segments = fs::read_dir(self.plan().nodes[node].dir.join("log")).unwrap().flatten();
            segments.all(|it| it.metadata().is_ok_and(|it| it.len() == 0))
                && self.replicas(node).iter().all(is_final)
        };
        eventually("the logs are drained", || self.servers().into_iter().all(is_drained).then_some(()));
    }

    /// Leaves the replicas in their files alone. A server that stayed up would have recent appends in memory too.
    fn drain_and_restart(&mut self) {
        self.await_drained();
        let servers = self.servers();
        self.kill_together(&servers);
        self.bring_back(&servers);
        self.await_repair("the open chunks are sealed", |it| it["done"] == true && it["chunks"] == 5 * FILES);
    }

    /// The servers that have a file for each handle.
    fn on_disk(&self) -> BTreeMap<String, Vec<usize>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for node in self.servers() {
            self.replicas(node).into_keys().for_each(|handle| holders.entry(handle).or_default().push(node));
        }
        holders
    }

    #[track_caller]
    fn await_repair(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || Some(self.json("repair status")).filter(&holds))
    }

    fn kill_and_await_silence(&mut self, nodes: &[usize]) {
        self.kill_together(nodes);
        let is_down = |server: &&Value| server["up"] == false;
        let down = || self.json("server list").as_array().unwrap().iter().filter(is_down).count();
        eventually("the servers are missed", || (down() >= nodes.len()).then_some(()));
    }

    fn bring_back(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|node| self.restart(*node).unwrap());
        self.await_ready(TIMEOUT).unwrap();
    }

    /// Every chunk ends up with three good replicas, in three racks, and no others.
    #[track_caller]
    fn assert_heals(&self) {
        self.await_repair("repair is done", |it| it["done"] == true);
        let racks =
            |nodes: &[usize]| BTreeSet::from_iter(nodes.iter().map(|it| &self.plan().nodes[*it].rack)).len();
        let is_right = |nodes: &Vec<usize>| nodes.len() == 3 && racks(nodes) == 3;
        eventually("each chunk is on three disks", || self.on_disk().values().all(is_right).then_some(()));
        assert_eq!(self.json("fsck")["replicas"], 3 * 5 * FILES);
        self.assert_readable();
    }

    fn assert_readable(&self) {
        (0..FILES).for_each(|file| assert!(self.run(&format!("cat /q/{file}")) == lines(file)));
    }
}

#[test]
fn a_lost_rack_is_made_good_and_on_its_return_chunks_spread_out_again() {
    let mut cluster = Stocked::new(6, 1, SOON);
    let rack = cluster.rack(0);
    cluster.kill_and_await_silence(&rack);
    cluster.await_repair("all have three copies", |it| it["done"] == true && it["chunks"] == 5 * FILES);
    assert_eq!(cluster.json("fsck")["replicas"], 3 * 5 * FILES);
    let copied = cluster.json("repair status")["copies"].as_u64().unwrap();

    cluster.bring_back(&rack);
    cluster.assert_heals();
    assert_eq!(cluster.json("repair status")["copies"], copied, "the rack's own replicas would have done");
}

#[test]
fn a_rolling_restart_copies_nothing_but_the_chunks_that_were_open() {
    let mut cluster = Stocked::new(6, 1, NEVER);
    let mut finished = cluster.on_disk();
    finished.retain(|handle, _| !handle.ends_with("-4"));
    for node in cluster.servers() {
        cluster.kill_and_await_silence(&[node]);
        cluster.bring_back(&[node]);
    }
    cluster.assert_heals();
    assert!(cluster.json("repair status")["copies"].as_u64().unwrap() <= FILES as u64);
    assert!(finished.iter().all(|(handle, nodes)| cluster.on_disk()[handle] == *nodes));
}

#[test]
fn with_repair_paused_only_chunks_down_to_one_copy_are_copied() {
    let mut cluster = Stocked::new(6, 1, SOON);
    cluster.run("repair limit 0");
    let victims = cluster.on_disk().into_values().next().unwrap()[..2].to_vec();
    cluster.kill_and_await_silence(&victims);
    let status =
        cluster.await_repair("none has one copy", |it| it["one_copy"] == 0 && it["stuck"][0].is_object());
    assert!(status["under_replicated"].as_u64().unwrap() >= 4, "{status}");
    assert!(cluster.run("repair status").contains("a limit is zero"));
    cluster.tallyfs("status").run().fails(3, "unhealthy");

    cluster.run("repair limit --reset");
    cluster.run("repair status --wait");
    cluster.run("fsck");
}

#[test]
fn repair_carries_on_when_the_leader_and_then_another_server_fail() {
    let mut cluster = Stocked::new(9, 5, SOON);
    cluster.run("repair limit 2MB");
    let leader = cluster.index_of(cluster.json("status")["leader"].as_str().unwrap()).unwrap();
    let first = cluster.fullest();
    cluster.kill_and_await_silence(&[first]);
    cluster.await_repair("the seals are finalized", |it| it["provisional_seals"] == 0);
    let lacking = |status: &Value| status["under_replicated"].as_u64().unwrap();
    let most = Cell::new(0);
    cluster.await_repair("copying is under way", |it| {
        most.set(most.get().max(lacking(it)));
        lacking(it) != 0 && (it["copies_under_way"] != 0 || lacking(it) < most.get())
    });
    let second =
        cluster.servers().into_iter().filter(|it| *it != first).max_by_key(|it| cluster.replicas(*it).len());
    cluster.kill(leader);
    cluster.kill_and_await_silence(&[first, second.unwrap()]);
    cluster.await_repair("the new leader has missed them", |it| it["under_replicated"] != 0);
    assert_eq!(cluster.json("repair limit")["cluster"], 2_000_000);
    cluster.run("repair limit --reset");
    cluster.run("repair status --wait");
    cluster.run("fsck");
    cluster.assert_readable();
}

#[test]
fn the_scrubber_mends_a_chunk_that_has_rot_in_every_replica() {
    let mut cluster = Stocked::new(3, 1, NEVER);
    cluster.drain_and_restart();
    let paths = || cluster.servers().into_iter().map(|node| cluster.replicas(node).pop_first().unwrap().1);
    let good = fs::read(paths().next().unwrap()).unwrap();
    paths().zip([50_000, 450_000, 850_000]).for_each(|(path, position)| flip_in(&path, position));
    eventually("all three are whole", || paths().all(|path| fs::read(path).unwrap() == good).then_some(()));
    cluster.assert_heals();
}

#[test]
fn rot_reaches_no_reader_and_fsck_names_it() {
    let mut cluster = Stocked::new(3, 1, NEVER);
    cluster.drain_and_restart();
    cluster.run("repair limit 0");
    let node = cluster.servers()[0];
    cluster.replicas(node).values().for_each(|path| flip_in(path, 250_000));
    let report = cluster.tallyfs("fsck").run().fails(3, "repair status").stdout;
    assert!(
        String::from_utf8(report)
            .unwrap()
            .contains(&format!("{}  the replica is damaged", cluster.addr(node)))
    );
    cluster.assert_readable();
    cluster.run("repair limit --reset");
    eventually("it is repaired", || (cluster.tallyfs("fsck").run().code == Some(0)).then_some(()));
    cluster.assert_heals();
}

#[test]
fn a_disk_that_lost_some_replicas_or_all_gets_no_grace() {
    let mut cluster = Stocked::new(3, 1, NEVER);
    let [thinned, wiped, _] = cluster.servers()[..] else { unreachable!() };
    cluster.await_drained();
    cluster.kill_together(&[thinned, wiped]);
    for (nth, path) in cluster.replicas(thinned).values().enumerate() {
        match nth % 3 {
            0 => fs::remove_file(path).unwrap(),
            1 => fs::File::options().write(true).open(path).unwrap().set_len(100_036).unwrap(),
            _ => {}
        }
    }
    fs::remove_dir_all(&cluster.plan().nodes[wiped].dir).unwrap();
    cluster.bring_back(&[thinned, wiped]);
    cluster.assert_heals();
}

#[test]
fn a_disk_that_lost_its_log_or_the_end_of_it_gets_no_grace() {
    let mut cluster = Stocked::new(3, 1, NEVER);
    let [emptied, shortened, _] = cluster.servers()[..] else { unreachable!() };
    cluster.kill_together(&[emptied, shortened]);
    let segments = |node: usize| fs::read_dir(cluster.plan().nodes[node].dir.join("log")).unwrap().flatten();
    segments(emptied).for_each(|segment| fs::remove_file(segment.path()).unwrap());
    for segment in segments(shortened).map(|it| fs::File::options().write(true).open(it.path()).unwrap()) {
        segment.set_len(segment.metadata().unwrap().len() / 3).unwrap();
    }
    cluster.bring_back(&[emptied, shortened]);
    cluster.assert_heals();
}

#[test]
fn a_server_is_drained_and_forgotten_and_its_replacement_is_filled() {
    let mut cluster = Stocked::new(6, 1, NEVER);
    let node = cluster.fullest();
    let addr = cluster.addr(node);
    cluster.tallyfs(&format!("server forget {addr} --yes")).run().fails(1, "is running");
    cluster.run(&format!("server drain {addr}"));
    eventually("its disk is empty", || cluster.replicas(node).is_empty().then_some(()));
    cluster.kill(node);
    cluster.tallyfs(&format!("server forget {addr}")).run().fails(2, "--yes");
    cluster.run(&format!("server forget {addr} --yes"));
    assert_eq!(cluster.json("status")["servers"], 5);

    fs::remove_dir_all(&cluster.plan().nodes[node].dir).unwrap();
    cluster.bring_back(&[node]);
    cluster.assert_heals();
    assert!(cluster.replicas(node).len() >= 10, "it has {} of its rack's 30", cluster.replicas(node).len());
}

#[test]
fn a_drain_that_would_leave_too_few_servers_is_refused() {
    let cluster = Cluster::small();
    cluster
        .tallyfs(&format!("server drain {}", cluster.plan().nodes[1].addr))
        .run()
        .fails(1, "three are needed");
}

#[test]
fn a_rack_is_drained_and_then_a_disk_is_drained_and_swapped_beneath_its_running_server() {
    let cluster = Stocked::new(3, 1, NEVER);
    let rack = cluster.plan().nodes[1].rack.clone().unwrap();
    cluster.tallyfs(&format!("server drain --rack {rack}")).run().fails(1, "three are needed");
    cluster.tallyfs("server drain --rack nowhere").run().fails(1, "no server is in");

    let [first, second, pulled] = ["first", "second", "pulled"].map(|name| cluster.dir.path().join(name));
    let dirs = format!("--dir {} --dir {}", first.display(), second.display());
    let server = cluster.tallyfs(&format!("chunkserver --listen 127.0.0.1:0 --rack new {dirs}")).start();
    let listed = || cluster.json("server list").as_array()?.iter().find(|it| it["rack"] == "new").cloned();
    let addr = eventually("it has joined", listed)["addr"].as_str().unwrap().to_owned();
    let id_of =
        |dir: &PathBuf| Some(store::disk_named_in(&fs::read(dir.join("identity")).ok()?)?.to_string());
    let disk_in = |dir| {
        listed()?["disks"].as_array()?.iter().find(|it| it["id"].as_str() == id_of(dir).as_deref()).cloned()
    };

    cluster.run(&format!("server drain --rack {rack}"));
    eventually("the rack's disk is empty", || cluster.replicas(1).is_empty().then_some(()));
    let old = id_of(&first).unwrap();
    cluster.run(&format!("server drain {addr} --disk {old} --no-wait"));
    cluster.run(&format!("server resume {addr}"));
    assert_eq!(disk_in(&first).unwrap()["drain"], Value::Null);
    cluster.run(&format!("server drain {addr} --disk {old}"));
    assert_eq!(disk_in(&first).unwrap()["drain"], "drained");

    fs::rename(&first, &pulled).unwrap();
    fs::create_dir(&first).unwrap();
    eventually("the new disk is filled", || disk_in(&first).filter(|it| it["replicas"] != 0));
    assert_eq!((id_of(&pulled), disk_in(&pulled)), (Some(old), None));
    let metrics = crate::harness::get(&addr, "/metrics").unwrap();
    assert!(metrics.contains(first.to_str().unwrap()) && !metrics.contains("/../"), "{metrics}");
    cluster.run(&format!("server resume --rack {rack}"));
    cluster.await_repair("all is done", |it| it["done"] == true);
    cluster.run("status");
    cluster.assert_readable();
    assert!(server.is_alive());
}

#[test]
fn a_racks_drain_goes_on_when_a_server_joins_it_and_then_names_that_server() {
    let cluster = Stocked::new(6, 1, NEVER);
    let rack = cluster.plan().nodes[1].rack.clone().unwrap();
    cluster.run("repair limit 0");
    let drain = cluster.tallyfs(&format!("server drain --rack {rack}")).start();
    eventually("it has begun", || {
        cluster.json("server list").as_array()?.iter().any(|it| it["state"] == "draining").then_some(())
    });
    let dir = cluster.dir.path().join("new");
    let arguments = format!("chunkserver --listen 127.0.0.1:0 --rack {rack} --dir {}", dir.display());
    let _server = cluster.tallyfs(&arguments).start();
    eventually("it has joined", || (cluster.json("server list").as_array()?.len() == 7).then_some(()));
    cluster.run("repair limit --reset");

    drain.finish().fails(1, "joined it meanwhile");
    for node in cluster.rack(0) {
        eventually("its disk is empty", || cluster.replicas(node).is_empty().then_some(()));
    }
    cluster.run(&format!("server drain --rack {rack}"));
}

#[test]
fn a_server_under_maintenance_outstays_the_grace_period() {
    let mut cluster = Stocked::new(6, 1, SOON);
    let node = cluster.fullest();
    cluster.run(&format!("server maintain {}", cluster.addr(node)));
    cluster.kill_and_await_silence(&[node]);
    let status = cluster.json("repair status");
    assert!(status["in_grace"] != 0 && status["in_grace"] == status["under_replicated"], "{status}");
    cluster.run(&format!("server resume {}", cluster.addr(node)));
    cluster.await_repair("it counts as lost", |it| it["under_replicated"] == 0);
}

#[test]
fn a_removed_file_comes_back_until_the_trash_is_emptied() {
    let mut cluster = Stocked::new(4, 1, NEVER);
    cluster.run("rm -r /q");
    assert_eq!(cluster.json("trash list")[0]["path"], "/q");
    cluster.run("undelete /q");
    cluster.assert_readable();

    let absent = cluster.fullest();
    cluster.kill(absent);
    cluster.run("rm -r --purge --yes /q");
    cluster.tallyfs("undelete /q").run().fails(1, "isn't in the trash");
    cluster.bring_back(&[absent]);
    eventually("every disk is empty", || cluster.on_disk().is_empty().then_some(()));
}

#[test]
fn a_reader_of_what_was_trimmed_is_told_where_the_file_starts() {
    let cluster = Stocked::new(3, 1, NEVER);
    assert_eq!(cluster.json("trim /q/0 --before 2500000 --yes")["start"], 2 << 20);
    assert_eq!(cluster.on_disk().len(), 5 * FILES - 2);
    cluster.tallyfs("cat /q/0 --from 0").run().fails(1, "2097152");
    assert!(cluster.run("cat /q/0").lines().eq(lines(0).lines().skip(20)));
}

#[test]
fn retention_holds_files_to_their_size_and_age() {
    let cluster = Stocked::new(3, 1, NEVER);
    cluster.run("retention /q/0 --forever");
    cluster.run("retention /q --size 1500kB --yes");
    assert!(cluster.run("retention /q/1").contains("as set on /q"));
    eventually("two finished chunks are left", || {
        (cluster.on_disk().len() == 5 + 3 * (FILES - 1)).then_some(())
    });
    cluster.run("retention /q --age 1s --yes");
    eventually("the open chunk is left", || (cluster.on_disk().len() == 5 + (FILES - 1)).then_some(()));
    assert!(cluster.run("cat /q/0") == lines(0));
    assert!(cluster.run("cat /q/1").lines().eq(lines(1).lines().skip(40)));
}

/// Each server that is drained gives its chunks to others, which are drained next.
#[test]
fn fsck_finds_no_problem_in_chunks_that_move_again_and_again() {
    let shape = Shape { servers: 6, racks: 1, coordinators: 1, chunk_bytes: 64 << 10, ..Shape::default() };
    let cluster = Stocked(Cluster::new(shape));
    cluster.tallyfs("append /moving --compression none").feed(("x".repeat(8000) + "\n").repeat(2000)).ok();
    let addrs = Vec::from_iter(cluster.servers().into_iter().map(|node| cluster.addr(node)));
    for half in addrs.chunks(3).cycle().take(4) {
        let checks = [(); 3].map(|()| cluster.tallyfs("fsck --jobs 1").start());
        half.iter().for_each(|addr| _ = cluster.run(&format!("server drain {addr} --no-wait")));
        eventually("the servers are drained", || {
            cluster.run("fsck --jobs 1");
            (cluster.json("repair status")["to_drain"] == 0).then_some(())
        });
        checks.into_iter().for_each(|check| _ = check.finish().ok());
        half.iter().for_each(|addr| _ = cluster.run(&format!("server resume {addr}")));
    }
}
