//! The worker processes that run the clients: starting them, killing them, and collecting their histories.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;

use super::shared_state::SharedState;
use super::worker::WorkerOptions;
use super::{Assignment, Clock, ClusterAccess, Share};
use crate::history::{HistoryFile, Time};
use crate::rig::exit_reason;
use crate::scenario::{Scenario, Source};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long after the end a worker may take to exit.
const EXIT_TIMEOUT_S: f64 = 20.0;

pub struct WorkerPool {
    assignment: Assignment,
    source: Source,
    root: String,
    dir: PathBuf,
    shared: SharedState,
    cluster: OnceLock<ClusterAccess>,
    workers: Vec<Mutex<Worker>>,
}

#[derive(Default)]
struct Worker {
    child: Option<Child>,
    env: Vec<(String, String)>,
    /// For each process that this worker has had, whether a fault killed it.
    was_killed: Vec<bool>,
    disturbed_at: Option<Time>,
}

impl WorkerPool {
    pub fn new(scenario: &Scenario, share: Share, root: &str, dir: &Path) -> Result<Self> {
        local::process::raise_file_limit();
        let file_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let cores = std::thread::available_parallelism()?.get();
        let assignment = Assignment::new(scenario, share, cores, file_limit.unwrap_or(1 << 20) as usize);
        Ok(Self {
            workers: assignment.parts.iter().map(|_| Mutex::default()).collect(),
            assignment,
            source: scenario.source.clone(),
            root: root.to_owned(),
            dir: dir.to_owned(),
            shared: SharedState::open(&dir.join("board"), scenario)?,
            cluster: OnceLock::new(),
        })
    }

    pub fn name(worker: usize) -> String {
        format!("clients{worker}")
    }

    pub fn size(&self) -> usize {
        self.workers.len()
    }

    pub fn set_env(&mut self, worker: usize, env: Vec<(String, String)>) {
        self.workers[worker].get_mut().env = env;
    }

    /// The workers that hold the producers named on one side of a firing.
    pub fn victims(&self, firing: usize, side: usize) -> impl Iterator<Item = usize> {
        (0..self.size())
            .filter(move |&worker| self.assignment.parts[worker].targeted_by.contains(&(firing, side)))
    }

    /// Starts every worker, and returns once all are waiting for the clock.
    pub fn start_workers(&self, cluster: ClusterAccess) -> Result<()> {
        self.cluster.get_or_init(|| cluster);
        (0..self.size()).try_for_each(|worker| self.restart(worker))?;
        while self.shared.ready().load(Ordering::SeqCst) < self.size() as u64 {
            for (index, worker) in self.workers.iter().enumerate() {
                let ended = worker.lock().child.as_mut().expect("it was started").try_wait()?;
                ensure!(ended.is_none(), "a worker couldn't start: {}", exit_reason(&self.log(index)));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Sets the time at which the load starts: after `wait`, and late enough for every worker to see it first.
    pub fn start_clock(&self, wait: Duration) -> Clock {
        let clock = Clock { origin: runtime::now() + wait.max(Duration::from_millis(100)) };
        self.shared.start(clock);
        clock
    }

    pub fn restart(&self, index: usize) -> Result<()> {
        let mut worker = self.workers[index].lock();
        let options = WorkerOptions {
            source: self.source.clone(),
            part: self.assignment.parts[index].clone(),
            share: self.assignment.share,
            restarts: worker.was_killed.len() as u32,
            cluster: self.cluster.get().expect("the workers have been started").clone(),
            root: self.root.clone(),
            shared: self.dir.join("board"),
            history_file: self.history_file(index, worker.was_killed.len()),
        };
        let path = options.history_file.with_extension("orders");
        // The options may hold a token.
        let mut private = File::options().write(true).create(true).truncate(true).mode(0o600).open(&path)?;
        private.write_all(&serde_json::to_vec(&options)?)?;
        let log = File::options().create(true).append(true).open(self.log(index))?;
        let mut command = Command::new("/proc/self/exe");
        command.arg("work").arg(path).envs(worker.env.iter().cloned());
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        std::os::unix::process::CommandExt::arg0(&mut command, "tallyfs-lab");
        worker.child = Some(local::process::launch(command)?);
        worker.was_killed.push(false);
        Ok(())
    }

    pub fn pid(&self, worker: usize) -> Option<u32> {
        self.workers[worker].lock().child.as_ref().map(Child::id)
    }

    pub fn disturb(&self, worker: usize, at: Time) {
        self.workers[worker].lock().disturbed_at.get_or_insert(at);
    }

    /// Kills a worker. One that has already failed by itself is left for [`finish`](Self::finish) to report.
    pub fn kill(&self, worker: usize) {
        let worker = &mut *self.workers[worker].lock();
        if let Some(mut child) = worker.child.take_if(|child| matches!(child.try_wait(), Ok(None))) {
            _ = child.kill();
            _ = child.wait();
            *worker.was_killed.last_mut().expect("it was started") = true;
        }
    }

    /// Waits for the workers to end. Gives their histories, and a line for each that failed.
    pub fn finish(&self, clock: Clock, end_s: Time) -> Result<(Vec<HistoryFile>, Vec<String>)> {
        let (mut history_files, mut exits) = (Vec::new(), Vec::new());
        for (index, worker) in self.workers.iter().enumerate() {
            let mut worker = worker.lock();
            if let Some(mut child) = worker.child.take() {
                while child.try_wait()?.is_none() && clock.now() < end_s + EXIT_TIMEOUT_S {
                    std::thread::sleep(POLL_INTERVAL);
                }
                _ = child.kill();
                let status = child.wait()?;
                if !status.success() {
                    exits.push(format!(
                        "{} ended ({status}): {}",
                        Self::name(index),
                        exit_reason(&self.log(index))
                    ));
                }
            }
            // A process may have been killed before it made its history file.
            for (restarts, &killed) in worker
                .was_killed
                .iter()
                .enumerate()
                .filter(|(restarts, _)| self.history_file(index, *restarts).exists())
            {
                let mut history_file = HistoryFile::read(&self.history_file(index, restarts), clock.origin)?;
                (history_file.killed, history_file.disturbed_at) = (killed, worker.disturbed_at);
                std::fs::remove_file(self.history_file(index, restarts))?;
                history_files.push(history_file);
            }
        }
        Ok((history_files, exits))
    }

    fn history_file(&self, worker: usize, restarts: usize) -> PathBuf {
        self.dir.join(format!("{}-{restarts}.history", Self::name(worker)))
    }

    pub fn log(&self, worker: usize) -> PathBuf {
        self.dir.join(format!("{}.log", Self::name(worker)))
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        (0..self.size()).for_each(|worker| self.kill(worker));
    }
}
