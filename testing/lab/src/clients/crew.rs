//! Starting, killing and collecting the worker processes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use protocol::Addr;

use super::board::Board;
use super::worker::Orders;
use super::{Cast, Clock, Share};
use crate::history::{Tape, Time};
use crate::rig::last_words;
use crate::scenario::{Scenario, Source};

const POLL: Duration = Duration::from_millis(10);
/// How long after the end a worker may take to exit.
const TIMEOUT_S: f64 = 20.0;

pub struct Crew {
    cast: Cast,
    source: Source,
    root: String,
    dir: PathBuf,
    board: Board,
    cluster: OnceLock<Vec<Addr>>,
    workers: Vec<Mutex<Worker>>,
}

#[derive(Default)]
struct Worker {
    child: Option<Child>,
    env: Vec<(String, String)>,
    /// For each process that it has had, whether a fault killed that.
    lives: Vec<bool>,
    disturbed_at: Option<Time>,
}

impl Crew {
    pub fn new(scenario: &Scenario, share: Share, root: &str, dir: &Path) -> Result<Self> {
        local::process::raise_file_limit();
        let file_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
        let cores = std::thread::available_parallelism()?.get();
        let cast = Cast::new(scenario, share, cores, file_limit.unwrap_or(1 << 20) as usize);
        Ok(Self {
            workers: cast.parts.iter().map(|_| Mutex::default()).collect(),
            cast,
            source: scenario.source.clone(),
            root: root.to_owned(),
            dir: dir.to_owned(),
            board: Board::open(&dir.join("board"), scenario)?,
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
        (0..self.size()).filter(move |&worker| self.cast.parts[worker].victim_of.contains(&(firing, side)))
    }

    /// Starts every worker, and returns once all are waiting for the clock.
    pub fn assemble(&self, cluster: Vec<Addr>) -> Result<()> {
        self.cluster.get_or_init(|| cluster);
        (0..self.size()).try_for_each(|worker| self.restart(worker))?;
        while self.board.ready().load(Ordering::SeqCst) < self.size() as u64 {
            for (index, worker) in self.workers.iter().enumerate() {
                let ended = worker.lock().child.as_mut().expect("it was started").try_wait()?;
                ensure!(ended.is_none(), "a worker couldn't start: {}", last_words(&self.log(index)));
            }
            std::thread::sleep(POLL);
        }
        Ok(())
    }

    /// The load starts after `wait`, and no sooner than every worker can notice.
    pub fn start_clock(&self, wait: Duration) -> Clock {
        let clock = Clock { origin: runtime::now() + wait.max(Duration::from_millis(100)) };
        self.board.start(clock);
        clock
    }

    pub fn restart(&self, index: usize) -> Result<()> {
        let mut worker = self.workers[index].lock();
        let orders = Orders {
            source: self.source.clone(),
            part: self.cast.parts[index].clone(),
            share: self.cast.share,
            life: worker.lives.len() as u32,
            cluster: self.cluster.get().expect("the crew has assembled").clone(),
            root: self.root.clone(),
            board: self.dir.join("board"),
            tape: self.tape(index, worker.lives.len()),
        };
        let path = orders.tape.with_extension("orders");
        std::fs::write(&path, serde_json::to_vec(&orders)?)?;
        let log = File::options().create(true).append(true).open(self.log(index))?;
        let mut command = Command::new("/proc/self/exe");
        command.arg("work").arg(path).envs(worker.env.iter().cloned());
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        std::os::unix::process::CommandExt::arg0(&mut command, "tallyfs-lab");
        worker.child = Some(local::process::launch(command)?);
        worker.lives.push(false);
        Ok(())
    }

    pub fn pid(&self, worker: usize) -> Option<u32> {
        self.workers[worker].lock().child.as_ref().map(Child::id)
    }

    pub fn disturb(&self, worker: usize, at: Time) {
        self.workers[worker].lock().disturbed_at.get_or_insert(at);
    }

    /// One that has already failed by itself is left for [`finish`](Self::finish) to report.
    pub fn kill(&self, worker: usize) {
        let worker = &mut *self.workers[worker].lock();
        if let Some(mut child) = worker.child.take_if(|child| matches!(child.try_wait(), Ok(None))) {
            _ = child.kill();
            _ = child.wait();
            *worker.lives.last_mut().expect("it was started") = true;
        }
    }

    /// Waits for the workers to end. Gives their tapes, and a line for each that failed.
    pub fn finish(&self, clock: Clock, end_s: Time) -> Result<(Vec<Tape>, Vec<String>)> {
        let (mut tapes, mut exits) = (Vec::new(), Vec::new());
        for (index, worker) in self.workers.iter().enumerate() {
            let mut worker = worker.lock();
            if let Some(mut child) = worker.child.take() {
                while child.try_wait()?.is_none() && clock.now() < end_s + TIMEOUT_S {
                    std::thread::sleep(POLL);
                }
                _ = child.kill();
                let status = child.wait()?;
                if !status.success() {
                    exits.push(format!(
                        "{} ended ({status}): {}",
                        Self::name(index),
                        last_words(&self.log(index))
                    ));
                }
            }
            // A life can be too short to leave a tape.
            for (life, &killed) in
                worker.lives.iter().enumerate().filter(|life| self.tape(index, life.0).exists())
            {
                let mut tape = Tape::read(&self.tape(index, life), clock.origin)?;
                (tape.killed, tape.disturbed_at) = (killed, worker.disturbed_at);
                std::fs::remove_file(self.tape(index, life))?;
                tapes.push(tape);
            }
        }
        Ok((tapes, exits))
    }

    fn tape(&self, worker: usize, life: usize) -> PathBuf {
        self.dir.join(format!("{}-{life}.tape", Self::name(worker)))
    }

    pub fn log(&self, worker: usize) -> PathBuf {
        self.dir.join(format!("{}.log", Self::name(worker)))
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        (0..self.size()).for_each(|worker| self.kill(worker));
    }
}
