//! The running processes of a local cluster.

use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use crate::process::{self, Signal};
use crate::{Error, Manifest, Node, Plan, Role, about};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
pub(crate) const START_TIMEOUT: Duration = Duration::from_secs(180);
/// Longer than a node gives itself to leave.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// Nodes are named by their index in the plan. Dropping this kills them all.
pub struct LocalCluster {
    plan: Plan,
    children: Vec<Option<Child>>,
}

impl LocalCluster {
    /// Returns once the cluster is formed and every node is up, having written `cluster.json`.
    pub fn start(plan: Plan) -> Result<Self, Error> {
        let mut cluster = Self { children: plan.nodes.iter().map(|_| None).collect(), plan };
        cluster.make_credentials()?;
        cluster.start_all(Role::Coordinator)?;
        if let Some(init) = cluster.plan.init_argv() {
            cluster.run_until(&init, START_TIMEOUT, |output| output.status.success())?;
            cluster.plan.note_initialised()?;
        }
        cluster.start_all(Role::Chunkserver)?;
        // Coordinators that have restarted make no token until a chunkserver has reported (S19).
        cluster.make_token()?;
        cluster.start_all(Role::Gateway)?;
        cluster.await_ready(START_TIMEOUT)?;
        let planned = cluster.indices(Role::Coordinator).len() as u64;
        // An operator may have added or removed members since the cluster was planned.
        cluster.await_status(START_TIMEOUT, |status| {
            let (up, members) = (status["coordinators_up"].as_u64(), status["coordinators"].as_u64());
            members.is_some_and(|members| up >= Some(members.min(planned)))
        })?;
        crate::write_json(&Manifest::path_in(&cluster.plan.dir), &cluster.manifest())?;
        Ok(cluster)
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The coordinators, as `--cluster` takes them.
    pub fn addrs(&self) -> String {
        self.plan.addrs()
    }

    /// A node that is down has pid 0.
    pub fn manifest(&self) -> Manifest {
        let nodes = self.plan.nodes.iter().enumerate().map(|(index, node)| Node {
            name: node.name.clone(),
            role: node.role,
            addr: node.addr.clone(),
            rack: node.rack.clone(),
            pid: self.pid(index).unwrap_or(0),
            dir: node.dir.clone(),
            argv: self.plan.argv(node),
        });
        Manifest {
            cluster: self.addrs(),
            http: self.plan.status_page(),
            gateway: self.plan.gateway(),
            kafka: self.plan.kafka(),
            s3: self.plan.s3(),
            nodes: nodes.collect(),
        }
    }

    pub fn index_of(&self, addr: &str) -> Option<usize> {
        self.plan.nodes.iter().position(|node| node.addr == addr)
    }

    pub fn pid(&self, index: usize) -> Option<u32> {
        self.children[index].as_ref().map(Child::id)
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self, index: usize) {
        self.kill_together(&[index]);
    }

    /// Signals all before waiting for any, so that none has time to react to another's death.
    pub fn kill_together(&mut self, indices: &[usize]) {
        indices.iter().for_each(|&index| self.signal(index, Signal::KILL));
        for mut child in indices.iter().filter_map(|&index| self.children[index].take()) {
            _ = child.wait();
        }
    }

    pub fn pause(&self, index: usize) {
        self.signal(index, Signal::STOP);
    }

    pub fn resume(&self, index: usize) {
        self.signal(index, Signal::CONT);
    }

    pub fn signal(&self, index: usize, signal: Signal) {
        if let Some(pid) = self.pid(index) {
            _ = process::signal(pid, signal);
        }
    }

    /// Starts a node's process, after killing the one that it has, if any.
    pub fn restart(&mut self, index: usize) -> Result<(), Error> {
        self.kill(index);
        let node = &self.plan.nodes[index];
        let (argv, log_path) = (self.plan.argv(node), self.plan.log(node));
        if node.role == Role::Gateway {
            // A gateway keeps nothing in its directory, but tools that walk `cluster.json` expect every "dir" to exist.
            fs::create_dir_all(&node.dir).map_err(about(&node.dir))?;
        }
        let log = || File::options().create(true).append(true).open(&log_path).map_err(about(&log_path));
        let mut command = command(&argv);
        command.envs(node.env.iter().cloned()).stdout(log()?).stderr(log()?);
        self.children[index] = Some(process::launch(command).map_err(about(Path::new(&argv[0])))?);
        Ok(())
    }

    /// The nodes that have ended other than by [`kill`](Self::kill) since this was last asked.
    pub fn exited(&mut self) -> Vec<(usize, ExitStatus)> {
        let collect = |(index, child): (usize, &mut Option<Child>)| {
            let status = child.as_mut()?.try_wait().ok()??;
            *child = None;
            Some((index, status))
        };
        self.children.iter_mut().enumerate().filter_map(collect).collect()
    }

    /// Waits until there is a leader, and it has heard from every server that is running, and until a
    /// running gateway takes connections.
    pub fn await_ready(&mut self, limit: Duration) -> Result<(), Error> {
        let running = self.indices(Role::Chunkserver).into_iter().filter_map(|index| self.pid(index)).count();
        let gateways = self.indices(Role::Gateway).into_iter().filter(|&index| self.pid(index).is_some());
        let gateways: Vec<_> = gateways.map(|index| self.plan.nodes[index].addr.clone()).collect();
        self.await_status(limit, |status| {
            status["servers_up"].as_u64() >= Some(running as u64)
                && gateways.iter().all(|addr| TcpStream::connect(addr).is_ok())
        })
    }

    fn await_status(
        &mut self,
        limit: Duration,
        holds: impl Fn(&serde_json::Value) -> bool,
    ) -> Result<(), Error> {
        let status = self.plan.tool_argv(&["status", "--json"]);
        self.run_until(&status, limit, |output| {
            serde_json::from_slice(&output.stdout).is_ok_and(|status| holds(&status))
        })
        .map(drop)
    }

    /// Asks every node to leave, and kills those that take too long. That includes any that someone else has
    /// restarted. Each role goes before those that it needs in order to finish its work.
    pub fn stop(self) {
        let restarted = self.manifest().live_pids();
        for role in [Role::Gateway, Role::Chunkserver, Role::Coordinator] {
            let indices = self.indices(role).into_iter();
            let mut pids: Vec<u32> =
                indices.filter_map(|index| self.pid(index).or(restarted[index])).collect();
            for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
                signals
                    .iter()
                    .for_each(|&signal| pids.iter().for_each(|&pid| _ = process::signal(pid, signal)));
                let deadline = Instant::now() + STOP_TIMEOUT;
                while !pids.is_empty() && Instant::now() < deadline {
                    std::thread::sleep(POLL_INTERVAL);
                    pids.retain(|&pid| process::is_alive(pid));
                }
            }
        }
    }

    fn make_credentials(&mut self) -> Result<(), Error> {
        let dir = self.plan.credentials_dir();
        if self.plan.shape().secure && !dir.exists() {
            let words =
                ["init", "--new-credentials", &dir.to_string_lossy(), "--host=localhost", "--host=127.0.0.1"];
            self.run_until(&self.plan.command_line(&[], &words), Duration::ZERO, |it| it.status.success())?;
        }
        Ok(())
    }

    fn make_token(&mut self) -> Result<(), Error> {
        let file = self.plan.token_file();
        if self.plan.shape().secure && !file.exists() {
            let create = self.plan.tool_argv(&["token", "create", "--rights=admin", "--name=dev"]);
            crate::write_secret(
                &file,
                &self.run_until(&create, START_TIMEOUT, |it| it.status.success())?.stdout,
            )?;
        }
        Ok(())
    }

    fn indices(&self, role: Role) -> Vec<usize> {
        (0..self.plan.nodes.len()).filter(|&index| self.plan.nodes[index].role == role).collect()
    }

    fn start_all(&mut self, role: Role) -> Result<(), Error> {
        self.indices(role).into_iter().try_for_each(|index| self.restart(index))
    }

    /// Runs a command again and again until its output will do, giving up at once if a node dies.
    fn run_until(
        &mut self,
        argv: &[String],
        limit: Duration,
        done: impl Fn(&Output) -> bool,
    ) -> Result<Output, Error> {
        let deadline = Instant::now() + limit;
        loop {
            let output =
                command(argv).args(["--timeout", "2s"]).output().map_err(about(Path::new(&argv[0])))?;
            if let Some(&(index, _)) = self.exited().first() {
                let node = &self.plan.nodes[index];
                let log = self.plan.log(node);
                return Err(Error::NodeExited { name: node.name.clone(), last_words: last_lines(&log), log });
            }
            if done(&output) {
                return Ok(output);
            }
            if Instant::now() >= deadline {
                let reason =
                    String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).trim().to_owned();
                return Err(Error::NotReady { reason, logs: self.plan.dir.join("logs") });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_together(&Vec::from_iter(0..self.children.len()));
        _ = fs::remove_file(Manifest::path_in(&self.plan.dir));
    }
}

/// In a process group of its own, so that Ctrl-C reaches only the launcher, which stops nodes in order.
fn command(argv: &[String]) -> Command {
    let mut command = Command::new(&argv[0]);
    command.args(&argv[1..]).stdin(Stdio::null()).process_group(0);
    // These variables are for whatever cluster the user was working with, not for this one.
    command.env_remove("TALLYFS_TOKEN").env_remove("TALLYFS_TOKEN_FILE").env_remove("TALLYFS_CREDENTIALS");
    command
}

fn last_lines(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(5)..].join("\n")
}
