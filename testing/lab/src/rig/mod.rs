//! The processes of a run on one machine, each with its address, its disk and its shim.

pub mod network;
pub mod shim;
pub mod sys;
pub mod tool;
pub mod volume;
pub mod workspace;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use local::process::Signal;
use local::{LocalCluster, Plan, PlannedNode, Shape};
use parking_lot::Mutex;
use protocol::Addr;
use rayon::prelude::*;

use crate::clients::{ClusterAccess, WorkerPool};
use crate::scenario::{FaultKind, MIB, Scenario, Target};
use crate::synthetic;
use network::Network;
use shim::{Knob, Knobs};
use volume::Volume;
use workspace::Dirs;

/// A node gives up on its hand-overs well before this.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);

/// An index into [`Rig::nodes`].
pub type NodeId = usize;

pub struct Node {
    pub name: String,
    pub ip: Ipv4Addr,
    pub addr: Option<Addr>,
    pub rack: Option<String>,
    pub dir: PathBuf,
    pub volume: Option<Volume>,
    /// Where the shim logs new names and syncs of directories, if the node may lose power.
    pub directory_log: Option<PathBuf>,
    pub knobs: Option<Knobs>,
}

impl Node {
    pub fn knobs(&self) -> &Knobs {
        self.knobs.as_ref().expect("a scenario that turns knobs has the shim")
    }

    /// What the shim has counted, or 0 if there is no shim.
    pub fn count(&self, knob: Knob) -> i64 {
        self.knobs.as_ref().map_or(0, |knobs| knobs.get(knob))
    }

    /// The parts of one of its files that `bad_sector` has left unreadable.
    pub fn bad_sectors_of(&self, path: &Path) -> Vec<Range<u64>> {
        let knobs = self.knobs.as_ref().filter(|knobs| knobs.get(Knob::BadSectorCount) > 0);
        knobs.and_then(|knobs| Some(knobs.bad_sectors_of(&path.metadata().ok()?))).unwrap_or_default()
    }

    pub fn env(&self) -> Vec<(String, String)> {
        self.knobs.as_ref().map_or_else(Vec::new, |knobs| knobs.env.clone())
    }
}

/// Which of the servers' syncs are made to do nothing, to show that `power_loss` notices.
#[derive(Clone)]
pub enum SkippedSyncs {
    All,
    /// Those of the files or directories that match a shell pattern, named from the data directory.
    Of(PathBuf),
}

/// The machinery that a scenario's faults call for. It gets no more, so that the rest costs it nothing.
#[derive(Clone)]
pub struct Requirements {
    pub namespaces: bool,
    server_volumes: bool,
    coordinator_volumes: bool,
    power_loss: bool,
    /// Every process sends from an address of its own, so that packet rules and the nodes can tell them apart.
    own_addresses: bool,
    disk_calls: bool,
    shim: bool,
    skip_syncs: Option<SkippedSyncs>,
}

impl Requirements {
    pub fn of(scenario: &Scenario, skip_syncs: Option<SkippedSyncs>) -> Self {
        let volumes_for = |kind| {
            let mut on_volumes = scenario
                .faults
                .iter()
                .filter(|fault| matches!(fault.kind, FaultKind::PowerLoss | FaultKind::DiskFull));
            on_volumes.any(|fault| fault.may_hit(kind, scenario))
        };
        let kinds = [FaultKind::Partition, FaultKind::Lossy, FaultKind::PowerLoss, FaultKind::DiskFull];
        let namespaces = kinds.into_iter().any(|kind| scenario.has(kind));
        let own_addresses = namespaces || !scenario.attackers.is_empty();
        let cluster = &scenario.cluster;
        let disk_calls = scenario.faults.iter().any(|fault| fault.kind.is_in_disk_calls())
            || cluster.sync_ms.or(cluster.disk_mib_s).or(cluster.seek_ms).is_some();
        Self {
            namespaces,
            server_volumes: volumes_for(Target::is_servers),
            coordinator_volumes: volumes_for(Target::is_coordinators),
            power_loss: scenario.has(FaultKind::PowerLoss),
            disk_calls,
            own_addresses,
            shim: own_addresses || disk_calls || skip_syncs.is_some() || scenario.has(FaultKind::ClockStep),
            skip_syncs,
        }
    }
}

pub struct Rig {
    /// The coordinators, then the chunkservers, then the processes that run clients, and those that run fake
    /// chunkservers.
    pub nodes: Vec<Node>,
    pub coordinators: Range<NodeId>,
    pub servers: Range<NodeId>,
    pub workers: Range<NodeId>,
    pub fake_servers: Range<NodeId>,
    pub worker_pool: WorkerPool,
    cluster: Mutex<LocalCluster>,
    network: Option<Network>,
    requirements: Requirements,
}

impl Rig {
    /// Starts the cluster. The workers are started later.
    pub fn start(
        scenario: &Scenario,
        requirements: Requirements,
        binary: &Path,
        space: &Dirs,
        mut worker_pool: WorkerPool,
    ) -> Result<Self> {
        let given = &scenario.cluster;
        let shape = Shape {
            gateway: false,
            secure: given.secure,
            servers: given.servers,
            racks: given.racks,
            coordinators: given.coordinators,
            chunk_bytes: (given.chunk_mib * MIB) as u32,
            repair_delay: given.repair_delay_s.map(Duration::from_secs_f64),
        };
        let delays = scenario.faults.iter().any(|fault| fault.delay_ms.is_some());
        let network = requirements.namespaces.then(|| Network::new(delays)).transpose()?;
        let mut plan = Plan::new(binary, &space.data.join("cluster"), shape)?;
        for coordinator in &mut plan.nodes[..given.coordinators] {
            coordinator
                .flags
                .extend(given.third_disk_timeout_s.map(|s| format!("--third-disk-timeout={s}s")));
            coordinator
                .flags
                .extend(given.old_images_tolerated.map(|it| format!("--old-images-tolerated={it}")));
        }
        for server in &mut plan.nodes[given.coordinators..] {
            if given.log_on_flash {
                let flash = plan.dir.join("flash").display().to_string();
                server.flags.push(format!("--log-dir={flash}"));
                server.env.push(("TALLYFS_LAB_FLASH".to_owned(), flash));
            }
            server.flags.extend(given.log_mib.map(|mib| format!("--log-size={mib}MiB")));
            server.flags.extend(given.cache_mib.map(|mib| format!("--cache-size={mib}MiB")));
        }
        let library = shim::install(&space.data)?;
        let bare = |id: NodeId, name: String| -> Result<Node> {
            let ip = network::address_of(id);
            let path = space.scratch.join(format!("{name}.knobs"));
            let knobs = requirements.shim.then(|| Knobs::create(&library, &path)).transpose()?;
            if let Some(knobs) = &knobs {
                knobs.set(Knob::SourceIp, if requirements.own_addresses { ip.to_bits().into() } else { 0 });
            }
            Ok(Node {
                name,
                ip,
                addr: None,
                rack: None,
                dir: PathBuf::new(),
                volume: None,
                directory_log: None,
                knobs,
            })
        };
        let set_up_node = |(id, planned): (NodeId, &mut PlannedNode)| {
            let node = set_up_node(bare(id, planned.name.clone())?, planned, &requirements, space)?;
            if let Some(server) = id.checked_sub(given.coordinators).filter(|_| requirements.shim) {
                set_disk_speed(&node, given.sync_ms, given.disk_mib_s_of(server));
                node.knobs().set(Knob::SeekNs, given.seek_ms.map_or(0, |ms| (ms * 1e6) as i64));
            }
            Ok(node)
        };
        let mut nodes = plan.nodes.par_iter_mut().enumerate().map(set_up_node).collect::<Result<Vec<_>>>()?;
        let servers = given.coordinators..nodes.len();
        for worker in 0..worker_pool.size() {
            nodes.push(bare(servers.end + worker, WorkerPool::name(worker))?);
            worker_pool.set_env(worker, nodes[servers.end + worker].env());
        }
        let (coordinators, workers) = (0..servers.start, servers.end..nodes.len());
        for process in 0..synthetic::processes(given) {
            nodes.push(bare(workers.end + process, format!("ballast{process}"))?);
        }
        let fake_servers = workers.end..nodes.len();
        let cluster = Mutex::new(LocalCluster::start(plan)?);
        if !given.repair_throttle {
            let argv = cluster.lock().plan().tool_argv(&["repair", "limit", "--off"]);
            tool::run(&argv[0], &Vec::from_iter(argv[1..].iter().map(|word| word as _)))?;
        }
        let rig = Self {
            nodes,
            coordinators,
            servers,
            workers,
            fake_servers,
            worker_pool,
            cluster,
            network,
            requirements,
        };
        rig.check_shim()?;
        // Syncs are skipped only from now on, so that a power cut loses records, and not the formatting of the disks.
        for server in rig.nodes[rig.servers.clone()].iter().filter(|_| rig.requirements.skip_syncs.is_some())
        {
            server.knobs().set(Knob::SkipSyncs, 1);
        }
        Ok(rig)
    }

    /// Checks that the shim sees the nodes' calls. A fault that silently did nothing would make a run look better than
    /// it was.
    fn check_shim(&self) -> Result<()> {
        for node in self.nodes[..self.servers.end].iter().filter(|_| self.requirements.shim) {
            ensure!(
                node.knobs().get(Knob::Loaded) != 0,
                "the shim didn't load; is `tallyfs` linked statically?"
            );
            let seen = !self.requirements.disk_calls || node.knobs().get(Knob::BytesWritten) > 0;
            ensure!(
                seen,
                "{} writes by calls that the shim doesn't see, so its disk can't be given faults",
                node.name
            );
            ensure!(
                node.directory_log.is_none() || node.count(Knob::DirectoryChanges) > 0,
                "{} makes files by calls that the shim doesn't see, so a power cut can't lose their names",
                node.name
            );
        }
        Ok(())
    }

    pub fn network(&self) -> &Network {
        self.network.as_ref().expect("a scenario with faults on the network has one")
    }

    pub fn addrs(&self, ids: Range<NodeId>) -> Vec<Addr> {
        self.nodes[ids].iter().filter_map(|node| node.addr.clone()).collect()
    }

    /// How clients reach the cluster. In a secured one they all share the admin's token.
    pub fn access(&self) -> Result<ClusterAccess> {
        let cluster = self.cluster.lock();
        let token =
            cluster.plan().shape().secure.then(|| std::fs::read_to_string(cluster.plan().token_file()));
        ClusterAccess::new(
            self.addrs(self.coordinators.clone()),
            token.transpose()?.map(|it| it.trim().to_owned()),
        )
    }

    pub fn server_at(&self, addr: &Addr) -> Option<NodeId> {
        self.servers.clone().find(|&id| self.nodes[id].addr.as_ref() == Some(addr))
    }

    /// A node's index in the worker pool, if it is a worker.
    pub fn worker(&self, id: NodeId) -> Option<usize> {
        self.workers.contains(&id).then(|| id - self.workers.start)
    }

    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.worker(id).map_or_else(|| self.cluster.lock().pid(id), |worker| self.worker_pool.pid(worker))
    }

    pub fn signal(&self, ids: &[NodeId], signal: Signal) {
        ids.iter().filter_map(|&id| self.pid(id)).for_each(|pid| _ = local::process::signal(pid, signal));
    }

    /// Returns once every thread has stopped, and so no write is under way.
    pub fn freeze(&self, ids: &[NodeId]) {
        self.signal(ids, Signal::STOP);
        for pid in ids.iter().filter_map(|&id| self.pid(id)) {
            while !is_stopped(pid) {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }

    pub fn kill(&self, ids: &[NodeId]) {
        let (workers, nodes): (Vec<_>, Vec<_>) = ids.iter().partition(|&&id| self.workers.contains(&id));
        self.cluster.lock().kill_together(&nodes);
        workers.iter().for_each(|id| self.worker_pool.kill(id - self.workers.start));
    }

    /// Sends SIGTERM, and returns once the nodes have exited.
    pub fn stop(&self, ids: &[NodeId]) -> Result<()> {
        let pids = Vec::from_iter(ids.iter().filter_map(|&id| self.pid(id)));
        self.signal(ids, Signal::TERM);
        let began = std::time::Instant::now();
        let is_running = || pids.iter().any(|&pid| local::process::is_alive(pid));
        while is_running() && began.elapsed() < STOP_TIMEOUT {
            std::thread::sleep(Duration::from_millis(5));
        }
        let has_exited = !is_running();
        self.kill(ids);
        anyhow::ensure!(has_exited, "a node was still running {STOP_TIMEOUT:?} after SIGTERM");
        Ok(())
    }

    pub fn restart(&self, id: NodeId) -> Result<()> {
        match self.worker(id) {
            Some(worker) => self.worker_pool.restart(worker),
            None => Ok(self.cluster.lock().restart(id)?),
        }
    }

    /// The coordinators and servers that have ended by themselves since this was last asked.
    pub fn exits(&self) -> Vec<String> {
        let mut cluster = self.cluster.lock();
        let exited = cluster.exited().into_iter();
        let describe = |(id, status): (NodeId, _)| {
            let log = cluster.plan().log(&cluster.plan().nodes[id]);
            format!("{} ended ({status}): {}", self.nodes[id].name, exit_reason(&log))
        };
        exited.map(describe).collect()
    }

    pub fn logs(&self) -> PathBuf {
        self.cluster.lock().plan().dir.join("logs")
    }
}

fn set_up_node(
    mut node: Node,
    planned: &mut PlannedNode,
    requirements: &Requirements,
    space: &Dirs,
) -> Result<Node> {
    let is_server = planned.rack.is_some();
    if requirements.namespaces {
        planned.addr = planned.addr.replace("127.0.0.1", &node.ip.to_string());
    }
    if if is_server { requirements.server_volumes } else { requirements.coordinator_volumes } {
        node.volume =
            Some(Volume::create(&planned.dir).with_context(|| format!("can't give {} a disk", node.name))?);
        planned.dir.push("disk");
        node.directory_log =
            requirements.power_loss.then(|| space.scratch.join(format!("{}.names", node.name)));
    }
    if let Some(knobs) = &mut node.knobs {
        knobs.set_disk(&planned.dir);
        node.directory_log.iter().for_each(|log| knobs.set_directory_log(log));
        if let Some(SkippedSyncs::Of(pattern)) = &requirements.skip_syncs {
            knobs.set_skipped_paths(&planned.dir.join(pattern).components().collect::<PathBuf>());
        }
    }
    planned.env.extend(node.env());
    Ok(Node {
        addr: Some(planned.addr.as_str().into()),
        rack: planned.rack.clone(),
        dir: planned.dir.clone(),
        ..node
    })
}

pub fn set_disk_speed(node: &Node, sync_ms: Option<f64>, mib_s: Option<f64>) {
    node.knobs().set(Knob::SyncNs, sync_ms.map_or(0, |ms| (ms * 1e6) as i64));
    node.knobs().set(Knob::BytesPerSecond, mib_s.map_or(0, |mib_s| (mib_s * MIB).ceil() as i64));
}

fn is_stopped(pid: u32) -> bool {
    std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().all(|thread| {
        let stat = std::fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_none_or(|(_, state)| state.starts_with(['T', 'Z', 'X']))
    })
}

/// Why a process ended, as far as its log says.
pub fn exit_reason(log: &Path) -> String {
    let text = std::fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    let from =
        lines.iter().rposition(|line| line.contains("panicked at")).unwrap_or(lines.len().saturating_sub(2));
    lines[from..].iter().take(2).copied().collect::<Vec<_>>().join(" ")
}
