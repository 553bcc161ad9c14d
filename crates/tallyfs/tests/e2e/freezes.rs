//! Counts the times at which the kernel kept a chunkserver from running, which its peers can't tell from a pause.
//!
//! A server that is slow by its own fault is running or asleep, so that doesn't count.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use local::{Manifest, Role};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// A server is late after 150 ms of silence, some of which is the wait for the next keepalive.
const FREEZE_MIN: Duration = Duration::from_millis(100);
/// A suspect is given no lease for this long, so it has none to lose.
const EXCLUSION: Duration = Duration::from_secs(1);

pub struct FreezeCounter {
    running: Sender<()>,
    sampler: JoinHandle<usize>,
}

impl FreezeCounter {
    pub fn start(manifest: &Manifest) -> Self {
        let servers = manifest.nodes.iter().filter(|node| node.role == Role::Chunkserver);
        let mut servers =
            Vec::from_iter(servers.map(|node| (node.pid, run_delays(node.pid), Instant::now())));
        let (running, stopped) = mpsc::channel();
        let sampler = std::thread::spawn(move || {
            let (mut count, mut is_running) = (0, true);
            while is_running {
                is_running = stopped.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout);
                for (pid, delays, counts_from) in &mut servers {
                    let before = std::mem::replace(delays, run_delays(*pid));
                    let was_frozen = delays.iter().any(|(thread, delay)| {
                        *delay >= before.get(thread).copied().unwrap_or_default() + FREEZE_MIN
                    });
                    if was_frozen && Instant::now() >= *counts_from {
                        count += 1;
                        *counts_from = Instant::now() + EXCLUSION;
                    }
                }
            }
            count
        });
        Self { running, sampler }
    }

    pub fn stop(self) -> usize {
        drop(self.running);
        self.sampler.join().unwrap()
    }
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
