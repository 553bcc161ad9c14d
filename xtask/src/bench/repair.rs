//! Drills that measure repair and retention on a fresh cluster.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use super::last_line;
use crate::workspace::Workspace;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "The data goes under $TMPDIR. Set TALLYFS to use a binary that is already built.")]
pub struct Options {
    drill: Drill,
    #[arg(long, default_value_t = 200)]
    servers: usize,
    /// What is stored before the rack is lost, counting all three copies
    #[arg(long, default_value_t = 6.0)]
    preload_gb: f64,
    /// The steady appends
    #[arg(long, default_value_t = 20)]
    rate_mb_s: u32,
    /// Repair's limit in the idle drill
    #[arg(long, default_value_t = 200)]
    budget_mb_s: u32,
    /// The length of the soak
    #[arg(long, default_value_t = 30)]
    minutes: u64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Drill {
    /// One rack of five and two more servers are killed under steady appends. The repair is timed, and the appends' p99
    /// is taken before and during it. Then they all come back
    Rack,
    /// The same with `tallyfs repair limit --off`
    Unthrottled,
    /// The same loss with no appends, to see how much of its budget repair uses
    Idle,
    /// Appends with retention on, showing disk, memory and file descriptors as it goes
    Soak,
}

pub fn run(workspace: &Workspace, options: &Options) -> Result<()> {
    let binary = workspace.tallyfs()?;
    if let Drill::Soak = options.drill {
        return soak(&Cluster::start(binary, "")?, options.minutes);
    }
    let mut cluster =
        Cluster::start(binary, &format!("--servers {} --racks 5 --repair-delay 1s", options.servers))?;
    cluster.run(&format!(
        "bench --writers 200 --files 200 --zipf 0 --sizes fixed:262144 --warmup 0 --seconds 600 --keep --max-disk-gb {}",
        options.preload_gb
    ))?;
    let victims = cluster.rack_and_two_more();
    match options.drill {
        Drill::Unthrottled => drop(cluster.run("repair limit --off")?),
        Drill::Idle => drop(cluster.run(&format!("repair limit {}MB", options.budget_mb_s))?),
        Drill::Rack | Drill::Soak => {}
    }
    thread::sleep(Duration::from_secs(3));
    match options.drill {
        Drill::Idle => time_repair(&cluster, &victims)?,
        _ => time_repair_under_load(&cluster, &victims, options.rate_mb_s)?,
    }
    bring_back(&mut cluster, &victims)
}

fn time_repair_under_load(cluster: &Cluster, victims: &[Node], rate_mb_s: u32) -> Result<()> {
    let p99_ms = |seconds: u32| -> Result<String> {
        let bench = format!(
            "bench --writers 200 --files 50 --rate {rate_mb_s} --warmup 0.5 --seconds {seconds} --json"
        );
        Ok(format!("{:.1}", last_line(&cluster.run(&bench)?)?["p99_ms"].as_f64().unwrap_or(f64::INFINITY)))
    };
    println!("p99 before: {} ms, {} ms", p99_ms(5)?, p99_ms(5)?);
    thread::scope(|scope| {
        let repair = scope.spawn(|| {
            thread::sleep(Duration::from_secs(2));
            time_repair(cluster, victims)
        });
        println!("p99 across the failover: {} ms", p99_ms(4)?);
        let mut during = Vec::new();
        while !repair.is_finished() {
            during.push(p99_ms(3)?);
        }
        println!("p99 during the repair, 3 s at a time: {} ms", during.join(" "));
        repair.join().expect("timing the repair panicked")
    })
}

/// Kills the victims, and says how the repair went once it is over.
fn time_repair(cluster: &Cluster, victims: &[Node]) -> Result<()> {
    victims.iter().try_for_each(|node| signal(node.pid, Signal::KILL))?;
    cluster.wait_until_down(victims.len())?;
    let (began, first) = (Instant::now(), cluster.repair_status()?);
    let (mut status, mut one_copy_max, mut one_copy_s) = (first, 0, 0.0);
    while status.under_replicated > 0 {
        if status.one_copy > 0 {
            one_copy_max = one_copy_max.max(status.one_copy);
            one_copy_s = began.elapsed().as_secs_f64();
        }
        thread::sleep(POLL_INTERVAL);
        status = cluster.repair_status()?;
    }
    let (seconds, mb) =
        (began.elapsed().as_secs_f64(), (status.copied_bytes - first.copied_bytes) as f64 / 1e6);
    println!(
        "{} chunks repaired in {seconds:.1} s: {mb:.0} MB, at {:.0} MB/s",
        first.under_replicated,
        mb / seconds
    );
    println!("{one_copy_max} were down to one copy, the last of them seen after {one_copy_s:.1} s");
    Ok(())
}

fn bring_back(cluster: &mut Cluster, victims: &[Node]) -> Result<()> {
    let (began, copies_before) = (Instant::now(), cluster.repair_status()?.copies);
    for node in victims {
        cluster.children.push(spawn(Command::new(&node.argv[0]).args(&node.argv[1..]))?);
    }
    cluster.wait_until_down(0)?;
    cluster.run("repair status --wait")?;
    let (seconds, copies) = (began.elapsed().as_secs_f64(), cluster.repair_status()?.copies - copies_before);
    println!("back and reconciled in {seconds:.1} s, with {copies} more copies");
    println!("{} MB are on the disks", cluster.disk_mb()?);
    print!("{}", cluster.run("fsck")?);
    Ok(())
}

fn soak(cluster: &Cluster, minutes: u64) -> Result<()> {
    cluster.run("mkdir /by-size /by-age")?;
    cluster.run("retention /by-size --size 20MB --yes")?;
    cluster.run("retention /by-age --age 20s --yes")?;
    let line = format!("{}\n", "x".repeat(32_000));
    println!("minute disk_mb chunks coordinators_mb coordinators_fds chunkservers_mb chunkservers_fds");
    for minute in 1..=minutes {
        let end = Instant::now() + Duration::from_secs(60);
        while Instant::now() < end {
            for file in ["/by-size/a", "/by-size/b", "/by-size/c", "/by-age/a", "/by-age/b", "/by-age/c"] {
                cluster.feed(&format!("append {file}"), &line.repeat(32))?;
            }
            cluster.feed("append /passing", &line)?;
            cluster.run("rm --purge --yes /passing")?;
            thread::sleep(Duration::from_secs(1));
        }
        let (disk_mb, chunks) = (cluster.disk_mb()?, cluster.repair_status()?.chunks);
        println!(
            "{minute} {disk_mb} {chunks} {} {}",
            cluster.usage("coordinator")?,
            cluster.usage("chunkserver")?
        );
    }
    print!("{}", cluster.run("fsck")?);
    Ok(())
}

/// The fields of `tallyfs repair status --json` that the drills watch.
#[derive(Clone, Copy, Deserialize)]
struct RepairStatus {
    chunks: u64,
    under_replicated: u64,
    one_copy: u64,
    copies: u64,
    copied_bytes: u64,
}

/// The contents of `cluster.json`.
#[derive(Default, Deserialize)]
struct Manifest {
    cluster: String,
    nodes: Vec<Node>,
}

#[derive(Clone, Deserialize)]
struct Node {
    role: String,
    rack: Option<String>,
    pid: u32,
    argv: Vec<String>,
}

/// A `tallyfs dev` cluster. Dropping it stops its processes, and deletes its data.
struct Cluster {
    binary: PathBuf,
    manifest: Manifest,
    children: Vec<Child>,
    dir: TempDir,
}

impl Cluster {
    fn start(binary: PathBuf, options: &str) -> Result<Self> {
        let dir = TempDir::with_prefix("tallyfs-drill-")?;
        let (manifest, mut dev) = (dir.path().join("cluster.json"), Command::new(&binary));
        dev.args(["dev", "--chunk-size", "4MiB", "--dir"]).arg(dir.path()).args(options.split_whitespace());
        let mut cluster =
            Self { binary, manifest: Manifest::default(), children: vec![spawn(&mut dev)?], dir };
        while !manifest.exists() {
            ensure!(cluster.children[0].try_wait()?.is_none(), "{dev:?} failed");
            thread::sleep(POLL_INTERVAL);
        }
        cluster.manifest = serde_json::from_slice(&std::fs::read(manifest)?)?;
        Ok(cluster)
    }

    fn run(&self, arguments: &str) -> Result<String> {
        self.feed(arguments, "")
    }

    fn feed(&self, arguments: &str, input: &str) -> Result<String> {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).env("TALLYFS_CLUSTER", &self.manifest.cluster);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it was piped").write_all(input.as_bytes())?;
        let output = child.wait_with_output()?;
        ensure!(output.status.success(), "tallyfs {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    fn repair_status(&self) -> Result<RepairStatus> {
        Ok(serde_json::from_str(&self.run("repair status --json")?)?)
    }

    fn wait_until_down(&self, count: usize) -> Result<()> {
        loop {
            let servers: Vec<Value> = serde_json::from_str(&self.run("server list --json")?)?;
            if servers.iter().filter(|server| server["up"] == false).count() == count {
                return Ok(());
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn nodes(&self, role: &str) -> impl Iterator<Item = &Node> {
        self.manifest.nodes.iter().filter(move |node| node.role == role)
    }

    /// All the servers of the first rack, and two of the second.
    fn rack_and_two_more(&self) -> Vec<Node> {
        let mut servers: Vec<_> = self.nodes("chunkserver").cloned().collect();
        servers.sort_by_key(|node| node.rack.clone());
        servers.truncate(servers.partition_point(|node| node.rack == servers[0].rack) + 2);
        servers
    }

    fn disk_mb(&self) -> Result<String> {
        // It fails if a file is deleted under it, but still prints the total.
        let output = Command::new("du").arg("-sm").arg(self.dir.path()).output()?;
        Ok(String::from_utf8(output.stdout)?.split('\t').next().unwrap_or_default().to_owned())
    }

    /// The megabytes of heap and the file descriptors that a role's processes hold between them.
    fn usage(&self, role: &str) -> Result<String> {
        let (mut kilobytes, mut descriptors) = (0, 0);
        for Node { pid, .. } in self.nodes(role) {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
            let heap = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).context("no RssAnon")?;
            kilobytes += heap.trim_end_matches("kB").trim().parse::<u64>()?;
            descriptors += std::fs::read_dir(format!("/proc/{pid}/fd"))?.count();
        }
        Ok(format!("{} {descriptors}", kilobytes / 1024))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.children.iter().for_each(|child| _ = signal(child.id(), Signal::TERM));
        self.children.iter_mut().for_each(|child| _ = child.wait());
    }
}

/// Starts a node, or `dev`, which stops when this process does, even if that is killed outright.
fn spawn(command: &mut Command) -> Result<Child> {
    command.env("TALLYFS_LAUNCHER", std::process::id().to_string());
    Ok(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?)
}

fn signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(kill_process(Pid::from_raw(pid as i32).context("a node has no pid")?, signal)?)
}
