//! The upgrade of docs/guide/operations.md, run as it is printed, from the previous release's own binary.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use client::{Client, Config, ReadOptions, RecordKind};
use load::{Crowd, Offer, Window, Workload};
use local::process::Signal;
use local::{Role, Shape};
use serde_json::Value;

use crate::harness::{
    BINARY, Cluster, Invocation, Running, TIMEOUT, eventually, is_healthy, program, released_binary,
};

const UPGRADE: &str = "upgrade this program";
const SLOWEST_APPEND_MS: f64 = 1000.0;

/// Stand-ins for the guide's two commands that need a real machine. Each says what it was asked, and waits until that is done.
const MACHINE: &str = r#"install() { echo install "$@"; read; }; systemctl() { echo systemctl "$@"; read; }"#;

/// The guide's scripts: for a coordinator or a chunkserver, for a secured gateway, and for finalizing.
fn guide() -> [String; 3] {
    let page =
        fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guide/operations.md")).unwrap();
    let section = page.split("\n## ").find(|section| section.starts_with("A rolling upgrade")).unwrap();
    let scripts = section.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0.to_owned());
    Vec::from_iter(scripts).try_into().unwrap()
}

/// How to run either release's commands on the cluster, with a token that has every right.
#[derive(Clone)]
struct Login {
    addrs: String,
    token: String,
}

impl Login {
    fn run(&self, binary: impl AsRef<Path>, arguments: &str) -> Invocation {
        program(binary, arguments).env("TALLYFS_CLUSTER", &self.addrs).env("TALLYFS_TOKEN", &self.token)
    }

    fn client(&self) -> Client {
        let config = Config { timeout: TIMEOUT, ..Config::default() };
        Client::with_token(self.addrs.split(',').map(Into::into), config, &self.token.parse().unwrap())
    }
}

/// A secured cluster, whose nodes start from whichever binary was last installed.
struct Site {
    cluster: Cluster,
    login: Login,
}

impl Site {
    fn start(binary: &Path) -> Self {
        let mut cluster = Cluster::unstarted();
        let installed = cluster.dir.path().join("tallyfs");
        std::os::unix::fs::symlink(binary, &installed).unwrap();
        let shape = Shape { chunk_bytes: 4 << 20, gateway: true, secure: true, ..Shape::default() };
        cluster.start_binary(&installed, shape);
        let token = fs::read_to_string(cluster.plan().token_file()).unwrap().trim().to_owned();
        Self { login: Login { addrs: cluster.addrs(), token }, cluster }
    }

    fn install(&self, binary: &Path) {
        fs::remove_file(&self.cluster.plan().binary).unwrap();
        std::os::unix::fs::symlink(binary, &self.cluster.plan().binary).unwrap();
    }

    fn stop(&mut self, index: usize) {
        self.cluster.signal(index, Signal::TERM);
        let (ended, status) = eventually("the node has stopped", || self.cluster.exited().pop());
        assert!(ended == index && status.success(), "node {ended} ended with {status}");
    }

    /// One of the guide's scripts, in a directory that has the keys, and with the installed binary on the path.
    fn script(&self, script: &str) -> Invocation {
        let dir = self.cluster.dir.path().display();
        let whole = format!("{MACHINE}; PATH={dir}:$PATH; cd {dir}; ln -sfn credentials keys\n{script}");
        fs::write(format!("{dir}/script"), whole).unwrap();
        program("bash", &format!("-eu {dir}/script"))
            .env("TALLYFS_CLUSTER", &self.login.addrs)
            .env("no_proxy", "localhost")
    }

    /// Appends through the gateway, and gives the answer's body followed by its status.
    fn post(&self) -> String {
        let (ca, gateway) =
            (self.cluster.plan().credentials_dir().join("ca.pem"), self.cluster.plan().gateway().unwrap());
        let login = format!("--cacert {} --oauth2-bearer {}", ca.display(), self.login.token);
        let curl =
            format!("--noproxy * {login} --data posted --write-out %{{http_code}} {gateway}/v1/files/posts");
        String::from_utf8(program("curl", &curl).run().stdout).unwrap()
    }

    /// Moves every node to `binary`, coordinators first.
    fn roll_to(&mut self, binary: &Path, mut after_each: impl FnMut()) {
        let [for_node, for_gateway, _] = &guide();
        for (index, node) in self.cluster.plan().nodes.clone().into_iter().enumerate() {
            let (role, script) = match node.role {
                Role::Coordinator => ("coordinator", for_node),
                Role::Chunkserver => ("chunkserver", for_node),
                Role::Gateway => ("gateway", for_gateway),
            };
            let port = node.addr.rsplit_once(':').unwrap().1;
            let mut shell =
                self.script(script).env("ROLE", role).env("NAME", "localhost").env("PORT", port).start();
            assert_eq!(shell.read_line(), "install tallyfs /usr/local/bin/");
            self.install(binary);
            shell.write("\n");
            assert_eq!(shell.read_line(), format!("systemctl restart tallyfs-{role}"));
            self.stop(index);
            self.cluster.restart(index).unwrap();
            shell.write("\n");
            assert_eq!(shell.finish().ok(), "ok\n");
            let answer = self.post();
            assert!(answer.ends_with("200"), "{answer}");
            after_each();
        }
    }

    /// Fills the log with long names until every coordinator has written a new snapshot, for the other release to read.
    fn force_snapshots(&self) {
        let coordinators = || self.cluster.plan().nodes.iter().filter(|node| node.role == Role::Coordinator);
        let snapshots = || coordinators().map(|node| fs::read(node.dir.join("snapshot")).ok());
        let before = Vec::from_iter(snapshots());
        let deep = format!("/{}", "n".repeat(250)).repeat(14);
        let names = String::from_iter((0..20).map(|number| format!(" /filler{deep}/{number}")));
        eventually("every coordinator has a new snapshot", || {
            self.login.run(BINARY, &format!("mkdir{names}")).run().ok();
            self.login.run(BINARY, "rm --recursive --purge --yes /filler").run().ok();
            snapshots().zip(&before).all(|(now, before)| now != *before).then_some(())
        });
    }

    /// Readers skip duplicates, so it takes the frames to show that there are none.
    async fn assert_nothing_is_stored_twice(&self) {
        let client = self.login.client();
        let names = self.login.run(BINARY, "ls --recursive --json").run().json();
        for file in names.as_array().unwrap().iter().filter(|name| name["type"] == "file") {
            let options = ReadOptions { frames: true, ..ReadOptions::default() };
            let mut reader = client.reader(file["path"].as_str().unwrap(), options).await.unwrap();
            while let Some(frame) = reader.next().await.unwrap() {
                let status =
                    || String::from_utf8(self.login.run(BINARY, "status --json").run().stdout).unwrap();
                assert!(frame.kind != RecordKind::Duplicate, "{file} at {}: {}", frame.offset, status());
            }
        }
    }
}

/// The previous release's load generator and checker, run again and again.
struct OldLoad {
    is_wanted: Arc<AtomicBool>,
    reports: JoinHandle<Vec<Value>>,
}

impl OldLoad {
    fn start(login: Login, binary: PathBuf) -> Self {
        let bench = "bench --json --keep --writers 16 --clients 4 --files 4 --rate 1 --warmup 0 --seconds 10";
        let is_wanted = Arc::new(AtomicBool::new(true));
        let goes_on = Arc::clone(&is_wanted);
        let run = move || goes_on.load(Ordering::Relaxed).then(|| login.run(&binary, bench).run().json());
        Self { is_wanted, reports: std::thread::spawn(|| std::iter::from_fn(run).collect()) }
    }

    fn stop(self) -> Vec<Value> {
        self.is_wanted.store(false, Ordering::Relaxed);
        self.reports.join().unwrap()
    }
}

/// A writer of one release and a follower of the other, which stay open throughout.
struct Pipe {
    writer: Running,
    follower: Running,
    acknowledged: String,
}

impl Pipe {
    fn open(login: &Login, path: &str, writer: &Path, follower: &Path) -> Self {
        login.run(writer, &format!("append {path}")).feed("first\n").ok();
        let mut follower = login.run(follower, &format!("tail --follow {path}")).start();
        assert_eq!(follower.read_line(), "first");
        let writer = login.run(writer, &format!("append --acks {path}")).start();
        Self { writer, follower, acknowledged: "first\n".to_owned() }
    }

    fn send_a_record(&mut self) -> String {
        let line = format!("record {}\n", self.acknowledged.len());
        self.writer.write(&line);
        line
    }

    fn pass_a_record(&mut self) {
        let line = self.send_a_record();
        assert!(self.writer.read_line().contains("offset"));
        assert_eq!(self.follower.read_line(), line.trim_end());
        self.acknowledged += &line;
    }
}

#[test]
fn a_secured_cluster_under_load_rolls_from_the_previous_release_and_back_and_forwards_and_is_finalized() {
    let Some(old) = &released_binary("0.4.0") else { return };
    let new = Path::new(BINARY);
    let mut site = Site::start(old);
    let login = site.login.clone();

    let tokio = tokio::runtime::Runtime::new().unwrap();
    let (directory, sizes) = ("/new".to_owned(), "loguniform:1024:262144".parse().unwrap());
    let workload = Workload {
        directory,
        writers: 32,
        clients: 8,
        files: 4,
        zipf: 1.0,
        sizes,
        content: load::Content::Random,
        seed: 1,
    };
    let (crowd, window) = tokio.block_on(async {
        let crowd = Crowd::gather(&workload, || login.client()).await.unwrap();
        (crowd, Arc::new(Window::starting_now(Duration::ZERO, 10 * TIMEOUT)))
    });
    let new_load = tokio.spawn({
        let window = Arc::clone(&window);
        async move {
            crowd.run(Offer::Open { mb_s: 2.0 }, &window).await;
            crowd
        }
    });
    let old_load = OldLoad::start(login.clone(), old.clone());
    let mut pipes = [Pipe::open(&login, "/from-old", old, new), Pipe::open(&login, "/from-new", new, old)];

    for to in [new, old, new] {
        site.force_snapshots();
        site.script("tallyfs backup catalog --credentials keys/operator.pem").run().ok();
        site.script(&format!("{} restore catalog", to.display())).run().ok();
        site.roll_to(to, || pipes.iter_mut().for_each(Pipe::pass_a_record));
    }
    let old_reports = old_load.stop();

    let [.., finalize] = &guide();
    site.script(finalize).run().ok();
    let [from_old, from_new] = pipes;
    assert_old_clients_are_told_to_upgrade(&mut site, old, from_old, from_new.follower);
    site.force_snapshots();
    assert_old_nodes_refuse_their_directories(&mut site, old);
    assert_an_old_gateway_has_shippers_retry(&mut site, old);
    let mut pipe = Pipe::open(&login, "/finalized", new, new);
    site.roll_to(new, || pipe.pass_a_record());

    let figures = tokio.block_on(async {
        window.cut_short();
        let read_back = new_load.await.unwrap().read_back(vec![login.client()]).await.unwrap();
        assert!(read_back.is_verified() && read_back.acked_records > 0, "{read_back}");
        site.assert_nothing_is_stored_twice().await;
        window.figures()
    });
    assert_eq!(site.cluster.exited(), []);
    assert_eq!((&figures.first_error, figures.pending), (&None, 0));
    assert!(old_reports.iter().all(|it| it["errors"] == 0 && it["unanswered"] == 0), "{old_reports:#?}");
    let slowest_old = old_reports.iter().map(|it| it["max_ms"].as_f64().unwrap()).reduce(f64::max).unwrap();
    let slowest_new = figures.latency_ms(100.0);
    eprintln!(
        "The slowest append took {slowest_old} ms from an old client, and {slowest_new} ms from a new one."
    );
    assert!(slowest_old.max(slowest_new) <= SLOWEST_APPEND_MS);
}

fn assert_old_clients_are_told_to_upgrade(
    site: &mut Site,
    old: &Path,
    mut from_old: Pipe,
    old_follower: Running,
) {
    let login = site.login.clone();
    login.run(old, "cat /from-old --timeout 2s").run().fails(3, UPGRADE);
    login.run(old, "append /from-old --timeout 2s").feed("refused\n").fails(3, UPGRADE);

    // A running writer goes on until its lease is handed over, which a restart of one of its servers brings about. What it
    // was told by then must be true.
    let nodes = site.cluster.plan().nodes.clone();
    let mut servers = nodes.iter().enumerate().filter(|(_, node)| node.role == Role::Chunkserver);
    let last = loop {
        let line = from_old.send_a_record();
        if !from_old.writer.read_line().contains("offset") {
            break line;
        }
        from_old.acknowledged += &line;
        let (index, node) = servers.next().expect("the old writer outlasted a restart of every chunkserver");
        site.stop(index);
        site.cluster.restart(index).unwrap();
        eventually("the node is healthy", || is_healthy(&node.addr).then_some(()));
    };
    let ended = from_old.writer.finish();
    assert!(ended.code != Some(0) && ended.stderr.contains(UPGRADE), "{}", ended.stderr);
    let stored = login.run(BINARY, "cat /from-old").run().ok();
    let is_last_in_doubt = ended.code == Some(5);
    assert!(stored == from_old.acknowledged || (is_last_in_doubt && stored == from_old.acknowledged + &last));
    old_follower.finish().fails(1, UPGRADE);
}

/// A shipper keeps its batch after a 503, and would drop it after a 400.
fn assert_an_old_gateway_has_shippers_retry(site: &mut Site, old: &Path) {
    let gateway = site.cluster.plan().nodes.len() - 1;
    site.install(old);
    site.cluster.restart(gateway).unwrap();
    let answer = eventually("the gateway answers", || Some(site.post()).filter(|it| !it.ends_with("000")));
    assert!(answer.contains(UPGRADE) && answer.ends_with("503"), "{answer}");
    site.install(Path::new(BINARY));
    site.cluster.restart(gateway).unwrap();
    site.cluster.await_ready(TIMEOUT).unwrap();
}

fn assert_old_nodes_refuse_their_directories(site: &mut Site, old: &Path) {
    for role in [Role::Coordinator, Role::Chunkserver] {
        let index = site.cluster.plan().nodes.iter().position(|node| node.role == role).unwrap();
        let node = site.cluster.plan().nodes[index].clone();
        site.stop(index);
        program(old, &site.cluster.plan().argv(&node)[1..].join(" ")).run().fails(1, "format");
        site.cluster.restart(index).unwrap();
        eventually("the node is healthy", || is_healthy(&node.addr).then_some(()));
    }
}
