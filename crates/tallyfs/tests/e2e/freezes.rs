//! Counts the failovers that blamed a chunkserver which the kernel had kept from running. Its peers can't tell that from a pause.
//!
//! A server that is slow by its own fault is running or asleep, so that doesn't count.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use local::{LocalCluster, Role};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A server is late after 150 ms of silence, some of which is the wait for the next keepalive.
const FREEZE_MIN: Duration = Duration::from_millis(100);
/// A suspect is given no lease for this long, so it has none to lose.
const EXCLUSION: Duration = Duration::from_secs(1);
/// How long after a freeze a starved leader may still log a failover that it caused.
const AFTERMATH: Duration = Duration::from_secs(2);

struct Freeze {
    server: String,
    began: Instant,
    ended: Instant,
}

struct Failover {
    suspect: String,
    file: String,
    seen: Instant,
}

impl Failover {
    /// `status` names only the latest few, so these come from the coordinators' logs.
    fn parse(line: &str) -> Option<Self> {
        let fields = line.split_once("lease ended by a failover")?.1;
        let field = |name| fields.split_whitespace().find_map(|it| it.strip_prefix(name)).map(str::to_owned);
        Some(Self { suspect: field("suspect=")?, file: field("file=")?, seen: Instant::now() })
    }
}

pub struct FreezeWatch {
    running: Sender<()>,
    sampler: JoinHandle<usize>,
}

impl FreezeWatch {
    pub fn start(cluster: &LocalCluster) -> Self {
        let servers = cluster.manifest().nodes.into_iter().filter(|node| node.role == Role::Chunkserver);
        let mut servers = Vec::from_iter(servers.map(|node| (run_delays(node.pid), node)));
        let coordinators = cluster.plan().nodes.iter().filter(|node| node.role == Role::Coordinator);
        let logs = coordinators.map(|node| BufReader::new(File::open(cluster.plan().log(node)).unwrap()));
        let mut logs = Vec::from_iter(logs);
        let (running, stopped) = mpsc::channel();
        let sampler = std::thread::spawn(move || {
            let (mut freezes, mut failovers, mut is_running) = (Vec::new(), Vec::new(), true);
            while is_running {
                let sampled = Instant::now();
                is_running = stopped.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout);
                let lines = logs.iter_mut().flat_map(|log| log.lines());
                failovers.extend(lines.filter_map(|line| Failover::parse(&line.ok()?)));
                for (delays, node) in &mut servers {
                    let before = std::mem::replace(delays, run_delays(node.pid));
                    let waits = delays.iter().map(|(thread, delay)| {
                        delay.saturating_sub(before.get(thread).copied().unwrap_or_default())
                    });
                    // The kernel adds a wait to its figure only once the wait is over.
                    if let Some(wait) = waits.max().filter(|wait| *wait >= FREEZE_MIN) {
                        let (began, ended) = (sampled - wait, Instant::now());
                        add(&mut freezes, Freeze { server: node.addr.clone(), began, ended });
                    }
                }
            }
            count_explained(&freezes, &failovers)
        });
        Self { running, sampler }
    }

    pub fn stop(self) -> usize {
        drop(self.running);
        self.sampler.join().unwrap()
    }
}

fn add(freezes: &mut Vec<Freeze>, freeze: Freeze) {
    match freezes.iter_mut().rfind(|it| it.server == freeze.server) {
        Some(last) if freeze.ended < last.began + EXCLUSION => last.ended = freeze.ended,
        _ => freezes.push(freeze),
    }
}

/// A freeze explains only a failover that blames its server, during it or just after it, and only one for each file.
fn count_explained(freezes: &[Freeze], failovers: &[Failover]) -> usize {
    let mut explained = BTreeSet::new();
    for Failover { suspect, file, seen } in failovers {
        let fits = |it: &Freeze| it.server == *suspect && (it.began..it.ended + AFTERMATH).contains(seen);
        freezes.iter().enumerate().any(|(nth, freeze)| fits(freeze) && explained.insert((nth, file)));
    }
    explained.len()
}

/// How long each of a process's threads has been ready to run, and has had no core.
fn run_delays(pid: u32) -> BTreeMap<PathBuf, Duration> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let delays = threads.filter_map(|thread| {
        let figures = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        Some((thread.path(), Duration::from_nanos(figures.split(' ').nth(1)?.parse().ok()?)))
    });
    delays.collect()
}

#[test]
fn a_freeze_explains_only_its_own_servers_failovers_at_that_time_and_one_for_each_file() {
    let at = |start: Instant, seconds| start + Duration::from_secs(seconds);
    let start = Instant::now();
    let freezes = [Freeze { server: "a:1".to_owned(), began: at(start, 1), ended: at(start, 2) }];
    let failover = |(suspect, file, seconds)| {
        let line = format!("lease ended by a failover, because of it file={file:?} suspect={suspect}");
        Failover { seen: at(start, seconds), ..Failover::parse(&line).unwrap() }
    };
    let failovers = [
        ("a:1", "/early", 0),
        ("a:1", "/twice", 1),
        ("a:1", "/twice", 2),
        ("b:1", "/other", 2),
        ("a:1", "/once", 3),
        ("a:1", "/late", 5),
    ];
    assert_eq!(count_explained(&freezes, &failovers.map(failover)), 2);
}
