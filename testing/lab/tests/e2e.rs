//! Runs every scenario that isn't in a subdirectory on real processes, at a quarter of its rates and judged on safety, memory and width alone.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod fault_effects;
mod heavy;

use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use local::process::Signal;
use local::{LocalCluster, Plan, Shape};
use parking_lot::{Condvar, Mutex};
use serde_json::Value;
use tallyfs_lab::rig::Requirements;
use tallyfs_lab::rig::shim::{self, Knobs};
use tallyfs_lab::scenario::{Metric, Scenario};

const LAB: &str = env!("CARGO_BIN_EXE_tallyfs-lab");
/// With these flags, a run fails for a repair that never ends, but not for one that a busy machine has slowed.
const AWAIT_REPAIR: &[&str] = &["--await-repair-s", "120"];

static TALLYFS: LazyLock<PathBuf> = LazyLock::new(|| {
    let built = Command::new(LAB).arg("build").stderr(Stdio::inherit()).output().unwrap();
    assert!(built.status.success());
    String::from_utf8(built.stdout).unwrap().trim().into()
});

fn scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("scenarios/{name}.toml"))
}

fn lab() -> Command {
    let mut command = Command::new(LAB);
    command.env("TALLYFS_BINARY", &*TALLYFS);
    command
}

/// A permit to run a cluster. They are limited, so that clusters don't starve each other.
struct ClusterPermit;

static PERMITS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl ClusterPermit {
    fn take() -> Self {
        let most = (std::thread::available_parallelism().unwrap().get() / 4).max(2);
        let mut taken = PERMITS.0.lock();
        PERMITS.1.wait_while(&mut taken, |taken| *taken >= most);
        *taken += 1;
        Self
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *PERMITS.0.lock() -= 1;
        PERMITS.1.notify_one();
    }
}

fn can_run(path: &Path) -> bool {
    if !Requirements::of(&Scenario::read(path).unwrap(), None).namespaces
        || rustix::process::geteuid().is_root()
    {
        return true;
    }
    assert!(std::env::var_os("CI").is_none(), "{} needs root", path.display());
    say_skipped(&format!("{} needs root", path.display()));
    false
}

fn say_skipped(reason: &str) {
    // Not `eprintln!`, which the test harness would swallow.
    _ = std::io::Write::write_all(&mut std::io::stderr(), format!("SKIPPED: {reason}\n").as_bytes());
}

fn verdict(command: &mut Command) -> Value {
    output_of(command).0
}

/// Runs the lab and prints its output. Gives its last line as JSON, and the whole report.
fn output_of(command: &mut Command) -> (Value, String) {
    let output = command.arg("--json").output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    println!("{}{text}", String::from_utf8_lossy(&output.stderr));
    let verdict: Value = serde_json::from_str(text.lines().last().expect("it ends with JSON")).unwrap();
    assert_eq!(verdict["passed"], output.status.success());
    (verdict, text)
}

fn is_safe(path: &Path) {
    is_safe_with(path, &["--scale", "0.25"]);
}

fn is_safe_with(path: &Path, flags: &[&str]) {
    if can_run(path) {
        let _permit = ClusterPermit::take();
        let verdict = verdict(lab().arg("run").arg(path).args(flags));
        assert!(verdict["passed"] == true && verdict["acked_records"].as_u64() > Some(100));
        // Of all the limits, only those on memory and width hold however slow the machine is.
        let expects = Scenario::read(path).unwrap().expects;
        for (expect, found) in expects.iter().zip(verdict["expects"].as_array().unwrap()) {
            let is_met = found["value"].as_f64().is_some_and(|value| expect.is_met_by(value));
            assert!(!matches!(expect.metric, Metric::PeakMemoryMib | Metric::MaxWidth) || is_met, "{found}");
        }
    }
}

macro_rules! scenarios {
    ($($name:ident)*) => {
        $(#[test]
        fn $name() {
            is_safe(&scenario(&stringify!($name).replace('_', "-")));
        })*

        #[test]
        fn no_scenario_is_left_out() {
            let files = scenario("any").parent().unwrap().read_dir().unwrap();
            let run = [$(stringify!($name),)* stringify!(bad_sectors), stringify!(coding_and_back)];
            assert_eq!(files.filter(|file| file.as_ref().unwrap().path().is_file()).count(), run.len());
        }
    };
}

scenarios! {
    paused_primary retries_and_padding rack_loss partitions lost_disks rot rot_in_open_chunks power_loss power_loss_while_draining sick_disks stepped_clocks
    coordinator_faults rolling_restart rotation late_producers overload ballast
    power_cut_one_server_gone packed_lines coding
    hung_disk starvation endless_faults hostile_clients restart_with_open_chunks
    wide_failovers wide_partitions wide_power_loss wide_leader_loss wide_by_load
}

/// Runs a scenario with `--third-disk-timeout 15s` in place of its operator.
fn is_safe_with_no_operator(name: &str, flags: &[&str]) {
    let text = std::fs::read_to_string(scenario(name)).unwrap();
    assert!(text.contains("operator = true"));
    let twin = tempfile::Builder::new().suffix(".toml").tempfile().unwrap();
    std::fs::write(&twin, text.replace("operator = true", "third_disk_timeout_s = 15")).unwrap();
    is_safe_with(twin.path(), flags);
}

#[test]
fn power_cut_one_server_gone_with_no_operator() {
    is_safe_with_no_operator("power-cut-one-server-gone", &["--scale", "0.25"]);
}

/// Its last old image comes a second before the load ends, and only the scrubber is sure to find the rot in it.
#[test]
fn coding_and_back() {
    is_safe_with(&scenario("coding-and-back"), &[&["--scale", "0.25"], AWAIT_REPAIR].concat());
}

/// Only the scrubber is sure to meet the last of its sectors, and that gives way to all other work. So the time that it
/// takes is judged in the simulator, by `traps/bad_sectors.rs`.
#[test]
fn bad_sectors() {
    is_safe_with(&scenario("bad-sectors"), &[&["--scale", "0.25"], AWAIT_REPAIR].concat());
}

/// It fails if a flood is missing or isn't understood, if anything of the other tenant's fails, or if memory runs away.
#[test]
fn a_tenant_floods_with_every_kind_of_request() {
    let _permit = ClusterPermit::take();
    let small = "tenants --files 200 --leases 20 --seconds 0.2 --in-flight 256 --untimed";
    assert!(lab().args(small.split(' ')).status().unwrap().success());
}

#[test]
fn a_random_mix() {
    mix_is_safe(1);
}

#[test]
fn a_random_mix_on_wide_files() {
    mix_is_safe(2);
}

#[test]
fn a_random_mix_on_a_secured_cluster() {
    mix_is_safe(3);
}

fn mix_is_safe(seed: u64) {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("mix.toml"), tallyfs_lab::random_scenario::scenario(seed, 15.0)).unwrap();
    is_safe(&dir.path().join("mix.toml"));
}

/// Without a leader the lab can't learn which leases overlapped, and a wide file would seem to have had two primaries.
#[test]
fn a_cluster_with_no_leader_is_reported_as_that() {
    let dir = tempfile::tempdir().unwrap();
    let text = r#"
        name = "no-leader"
        duration_s = 5
        settle_s = 2
        cluster = { servers = 6, racks = 3, coordinators = 3, chunk_mib = 4 }
        files = [{ name = "queue", min_width = 2 }]
        readers = [{ name = "tails", kind = "tail", files = "queue" }]
        faults = [{ at_s = 4, do = "kill", target = "coordinators", forever = true }]

        [[producers]]
        name = "crowd"
        count = 20
        files = "queue"
        mode = "open"
        mb_s = 1
        stop_s = 3
        sizes = [{ w = 1, dist = "fixed", kib = 4 }]
    "#;
    std::fs::write(dir.path().join("no-leader.toml"), text).unwrap();
    let _permit = ClusterPermit::take();
    let violations =
        verdict(lab().arg("run").arg(dir.path().join("no-leader.toml")))["violations"].to_string();
    assert!(violations.contains("rule 6, no leader"), "{violations}");
    assert!(
        !["rule 1", "rule 2", "rule 3", "rule 4"].iter().any(|rule| violations.contains(rule)),
        "{violations}"
    );
}

fn loses_records_with(name: &str, flags: &[&str]) {
    if can_run(&scenario(name)) {
        let _permit = ClusterPermit::take();
        let verdict = verdict(lab().arg("run").arg(scenario(name)).args(["--scale", "0.25"]).args(flags));
        assert!(verdict["violations"].to_string().contains("rule 1, lost record"));
    }
}

#[test]
fn power_loss_catches_servers_that_skip_their_syncs() {
    loses_records_with("power-loss", &["--skip-syncs"]);
}

#[test]
fn power_loss_catches_servers_that_skip_the_sync_of_their_chunks_directory() {
    loses_records_with("power-loss", &["--skip-syncs-of", store::CHUNKS]);
}

#[test]
fn power_loss_catches_servers_whose_writes_to_the_log_are_not_durable() {
    loses_records_with("power-loss", &["--skip-syncs-of", "log/*"]);
}

#[test]
fn power_loss_catches_servers_that_skip_the_sync_of_their_log_directory() {
    // The first segment is made before syncs are skipped, so this needs a scenario that fills it.
    loses_records_with("power-loss-while-draining", &["--skip-syncs-of", store::LOG]);
}

#[test]
fn power_loss_catches_servers_that_skip_the_syncs_of_a_drain() {
    loses_records_with("power-loss-while-draining", &["--skip-syncs-of", "chunks/*"]);
}

#[test]
fn a_lab_that_is_interrupted_has_cleaned_up_when_it_returns() {
    leaves_nothing_behind(Signal::TERM, Duration::ZERO);
}

#[test]
fn a_lab_that_is_killed_is_cleaned_up_after() {
    leaves_nothing_behind(Signal::KILL, Duration::from_secs(60));
}

fn leaves_nothing_behind(signal: Signal, timeout: Duration) {
    if !can_run(&scenario("power-loss")) {
        return;
    }
    let (_permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    let mut run = lab();
    run.arg("run").arg(scenario("power-loss")).arg("--dir").arg(dir.path()).stderr(Stdio::piped());
    let mut run = run.spawn().unwrap();
    let mut progress = BufReader::new(run.stderr.take().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("power_loss")));
    let traces = || {
        let mentions = |under: &str, file: &str| {
            let texts = Path::new(under)
                .read_dir()
                .unwrap()
                .filter_map(|entry| std::fs::read(entry.ok()?.path().join(file)).ok());
            texts.filter(|text| String::from_utf8_lossy(text).contains(dir.path().to_str().unwrap())).count()
        };
        [
            mentions("/proc", "cmdline"),
            mentions("/sys/block", "loop/backing_file"),
            dir.path().read_dir().unwrap().count(),
        ]
    };
    assert!(traces().iter().all(|&count| count > 0));
    local::process::signal(run.id(), signal).unwrap();
    run.wait().unwrap();
    let deadline = Instant::now() + timeout;
    while traces() != [0; 3] {
        assert!(
            Instant::now() < deadline,
            "processes, loop devices and directories are left: {:?}",
            traces()
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn shares_loaded_apart_are_checked_together() {
    let (_permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    let shape = Shape { coordinators: 3, chunk_bytes: 4 << 20, ..Shape::default() };
    let cluster =
        LocalCluster::start(Plan::new(&TALLYFS, &dir.path().join("cluster"), shape).unwrap()).unwrap();
    let histories = ["a", "b"].map(|name| dir.path().join(name));
    let load = |(history, share)| {
        let mut load = lab();
        load.arg("load").arg(scenario("rotation")).args(["--scale", "0.25", "--share", share]);
        load.args(["--cluster", &cluster.addrs(), "--out"]).arg(history).spawn().unwrap()
    };
    for mut load in [(&histories[0], "0/2"), (&histories[1], "1/2")].map(load) {
        assert!(load.wait().unwrap().success());
    }
    let check = |histories| {
        verdict(lab().args(["check", "--skew-ms", "5000", "--cluster", &cluster.addrs()]).args(histories))
    };
    assert!(check(&histories[..1])["violations"].to_string().contains("each of the 2 shares"));
    assert_eq!(check(&histories)["passed"], true);
}

#[test]
fn a_secured_cluster_is_loaded_with_a_token_and_read_back_in_shares() {
    let (_permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    let shape = Shape { chunk_bytes: 4 << 20, secure: true, ..Shape::default() };
    let cluster =
        LocalCluster::start(Plan::new(&TALLYFS, &dir.path().join("cluster"), shape).unwrap()).unwrap();
    let token = std::fs::read_to_string(cluster.plan().token_file()).unwrap();
    let run = |args: &[&str]| {
        let mut command = lab();
        command.env("TALLYFS_CLUSTER", cluster.addrs()).env("TALLYFS_TOKEN", token.trim());
        assert!(command.current_dir(&dir).args(args).status().unwrap().success(), "{args:?}");
    };
    run(&["load", scenario("wide-failovers").to_str().unwrap(), "--scale", "0.25", "--out", "history"]);
    run(&["gather", "history", "--share", "0/2", "--out", "first"]);
    run(&["gather", "history", "--share", "1/2", "--out", "second"]);
    let check = |evidence: &[&str]| {
        let report = verdict(lab().current_dir(&dir).args(["check", "history", "--evidence"]).args(evidence));
        report["violations"].clone()
    };
    assert_eq!(check(&["first", "second"]), serde_json::json!([]));
    assert!(check(&["first"]).to_string().contains("each of the 2 shares"));

    let mut tool = Command::new(&*TALLYFS);
    tool.env("TALLYFS_CLUSTER", cluster.addrs()).env("TALLYFS_TOKEN", token.trim());
    assert!(tool.args(["rm", "/lab/queue/0.0"]).status().unwrap().success());
    run(&["gather", "history", "--share", "1/2", "--out", "second"]);
    assert!(check(&["first", "second"]).to_string().contains("lost record"));
}

#[test]
fn a_run_is_read_back_while_retention_drops_its_chunks() {
    let check = check_after_retention("0/1");
    let followed = check("check history --evidence evidence");
    assert_eq!(followed["violations"].to_string(), "[]");
    assert_eq!(followed["passed"], true, "{followed}");
    assert!(
        check("check history")["violations"].to_string().contains("lost record"),
        "retention dropped nothing"
    );
}

#[test]
fn retention_waits_for_a_follower_that_is_behind() {
    let held_back = check_after_retention("0/2")("check history");
    assert_eq!(held_back["violations"].to_string(), "[]");
    assert_eq!(held_back["passed"], false, "a run with no retention passed");
}

#[test]
fn an_offered_chunk_falls_to_exactly_one_follower() {
    use tallyfs_lab::gather::hand_offs::{Ticket, claim_offered};
    let (_permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    let shape = Shape { coordinators: 1, servers: 3, ..Shape::default() };
    let cluster =
        LocalCluster::start(Plan::new(&TALLYFS, &dir.path().join("cluster"), shape).unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = &client::Client::connect(cluster.addrs().split(',').map(Into::into)).await.unwrap();
        let tickets = Vec::from_iter(
            (0..12).map(|index| Ticket::new("/lab", protocol::FileId(7), protocol::ChunkIndex(index))),
        );
        futures::future::join_all(tickets[1..].iter().map(|ticket| ticket.offer(client))).await;
        let claim = |count| claim_offered(client, "/lab", count, |_| true);
        let early = claim(3).await;
        let keeping = futures::future::join_all(tickets.iter().map(|ticket| ticket.take_up(client)));
        let (kept, first, second) = futures::join!(keeping, claim(4), claim(4));
        assert!(kept[0] && early.len() == 3);
        let own = (0..).zip(kept).filter(|(_, is_kept)| *is_kept).map(|(index, _)| index);
        let mut read = Vec::from_iter([early, first, second].concat().iter().map(|it| it.1.0).chain(own));
        read.sort_unstable();
        assert_eq!(read, Vec::from_iter(0..12));
    });
}

/// Runs a load and one follower, which has this share. Gives a way to run a check, and to get its verdict.
fn check_after_retention(share: &str) -> impl Fn(&str) -> serde_json::Value {
    let (permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    let shape = Shape { coordinators: 1, servers: 3, chunk_bytes: 1 << 20, ..Shape::default() };
    let cluster =
        LocalCluster::start(Plan::new(&TALLYFS, &dir.path().join("cluster"), shape).unwrap()).unwrap();
    let text = "name = 'kept'\nduration_s = 15\nsettle_s = 2\nfiles = [{ name = 'q', preload_mb = 5 }]\n\
                expect = [{ metric = 'retention_pct', min = 1 }]\n\
                [[producers]]\nname = 'p'\nfiles = 'q'\nmode = 'open'\nmb_s = 0.5\nstop_s = 10\n\
                sizes = [{ w = 1, dist = 'fixed', kib = 16 }]";
    std::fs::write(dir.path().join("kept.toml"), text).unwrap();
    let command = move |line: &str| {
        let (_held, mut command) = (&permit, lab());
        command.current_dir(&dir).env("TALLYFS_CLUSTER", cluster.addrs()).args(line.split(' '));
        command
    };
    let start_at = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 8;
    let start = |line| command(&format!("{line} kept.toml --start-at {start_at}")).spawn().unwrap();
    let follow = format!("follow --retain-s 10 --out evidence --share {share}");
    for mut child in ["load --out history", &follow].map(start) {
        assert!(child.wait().unwrap().success());
    }
    move |line| verdict(&mut command(line))
}

#[test]
fn an_operator_gives_up_on_a_frame_that_no_disk_can_read() {
    let (_permit, dir) = (ClusterPermit::take(), tempfile::tempdir().unwrap());
    let root = dir.path().canonicalize().unwrap();
    let shape = Shape { coordinators: 1, servers: 3, chunk_bytes: 4 << 20, ..Shape::default() };
    let mut plan = Plan::new(&TALLYFS, &root.join("cluster"), shape).unwrap();
    let (servers, disk) = ([1, 2, 3], plan.nodes[1].dir.clone());
    let mut knobs = Knobs::create(&shim::install(&root).unwrap(), &root.join("knobs")).unwrap();
    knobs.set_disk(&disk);
    plan.nodes[1].env.clone_from(&knobs.env);
    let mut cluster = LocalCluster::start(plan).unwrap();
    let addrs = cluster.addrs();
    let tallyfs = |line: &str| {
        let mut shell = Command::new("sh");
        let output =
            shell.args(["-c", line]).env("T", &*TALLYFS).env("TALLYFS_CLUSTER", &addrs).output().unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    };
    assert!(tallyfs("echo first | $T append /log").0);
    let entries = |name| std::fs::read_dir(disk.join(name)).unwrap().map(Result::unwrap);
    let deadline = Instant::now() + Duration::from_secs(60);
    while entries(store::LOG).any(|segment| segment.metadata().is_ok_and(|it| it.len() > 0)) {
        assert!(Instant::now() < deadline, "the log is never drained");
        std::thread::sleep(Duration::from_millis(100));
    }

    // One disk has more than was acknowledged, and can't read it.
    cluster.kill_together(&servers);
    let replica = entries(store::CHUNKS).next().unwrap().path();
    let mut bytes = std::fs::read(&replica).unwrap();
    bytes.resize(8192, b'x');
    std::fs::write(&replica, bytes).unwrap();
    knobs.add_bad_sector(replica.metadata().unwrap().ino(), 0).unwrap();
    servers.into_iter().for_each(|server| cluster.restart(server).unwrap());

    let eventually = |line: &str, words: &str| {
        let deadline = Instant::now() + Duration::from_secs(60);
        loop {
            let (_, said) = tallyfs(line);
            if said.contains(words) {
                return said;
            }
            assert!(Instant::now() < deadline, "`{line}` says {said}");
            std::thread::sleep(Duration::from_millis(100));
        }
    };
    let status = eventually("$T status --json", "repair give-up");
    let command =
        status.split('`').find(|it| it.contains("repair give-up")).unwrap().replace("tallyfs", "$T");
    let (went_ahead, said) = tallyfs(&command);
    assert!(!went_ahead && said.contains("/log") && said.contains("--yes"), "{said}");
    assert!(tallyfs("echo second | $T append /log").0);
    assert!(tallyfs("$T repair status").1.contains("UNREADABLE"));

    let (went_ahead, said) = tallyfs(&format!("{command} --yes"));
    assert!(went_ahead, "{said}");
    eventually("$T status && $T cat /log --allow-gaps 2>/dev/null", "first\nsecond\n");
    let (is_whole, said) = tallyfs("$T cat /log");
    assert!(!is_whole && said.contains("first\n") && said.contains("accepted a loss"), "{said}");
    let kept: Vec<_> = entries(store::QUARANTINE)
        .filter(|it| it.file_name().to_string_lossy().starts_with("unreadable_"))
        .collect();
    assert_eq!(kept.iter().map(|it| it.metadata().unwrap().len()).collect::<Vec<_>>(), [8192]);
}
