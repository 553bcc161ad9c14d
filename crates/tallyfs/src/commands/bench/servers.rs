//! The cluster's processes, when they run on this machine.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use local::process::{self, Signal};
use local::{Manifest, Node, Role, registry};

use crate::cluster::{self, Cluster};

/// A benchmark stops short of filling the disk that the rest of the machine lives on.
const SPARE_DISK_BYTES: u64 = 2_000_000_000;

pub struct Servers {
    manifest: Manifest,
    pids: Vec<Option<u32>>,
    /// A process that has died keeps its last reading.
    cpu: Mutex<Vec<Duration>>,
}

impl Servers {
    /// A `cluster.json` that is given also says which cluster to use, unless that is given too.
    pub fn find(cluster_json: Option<&Path>, cluster: &Cluster) -> Result<Option<Self>> {
        let manifest = if let Some(path) = cluster_json {
            let manifest = Manifest::read(path)?;
            cluster.default_to(cluster::split(&manifest.cluster));
            Some(manifest)
        } else {
            let addrs = cluster.addrs();
            let is_ours = |manifest: &Manifest| cluster::split(&manifest.cluster).contains(&addrs[0]);
            registry::running().into_iter().map(|(_, manifest)| manifest).find(is_ours)
        };
        Ok(manifest.map(|manifest| {
            let pids = manifest.live_pids();
            Self { manifest, cpu: Mutex::new(vec![Duration::ZERO; pids.len()]), pids }
        }))
    }

    pub fn signal(&self, addr: &str, signal: Signal) -> Result<()> {
        let index = self.manifest.nodes.iter().position(|node| node.addr == addr);
        let pid =
            index.and_then(|index| self.pids[index]).with_context(|| format!("{addr} doesn't run here"))?;
        self.usage();
        process::signal(pid, signal).with_context(|| format!("can't signal {addr}"))
    }

    pub fn are_full(&self) -> bool {
        let disk = self.manifest.nodes.last().and_then(|node| rustix::fs::statvfs(&node.dir).ok());
        disk.is_some_and(|disk| disk.f_bavail * disk.f_frsize < SPARE_DISK_BYTES)
    }

    /// The space that one of the chunkservers' directories takes, on all of them together.
    pub fn bytes_in(&self, directory: &str) -> u64 {
        let listings =
            self.chunkservers().filter_map(|node| std::fs::read_dir(node.dir.join(directory)).ok());
        listings.flatten().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.blocks() * 512)).sum()
    }

    pub fn chunkservers(&self) -> impl Iterator<Item = &Node> {
        self.manifest.nodes.iter().filter(|node| node.role == Role::Chunkserver)
    }

    /// Each figure is a sum, except that the peak of memory is the greatest.
    fn usage(&self) -> process::Usage {
        let mut total = process::Usage::default();
        for (pid, cpu) in self.pids.iter().zip(self.cpu.lock().expect("a panic aborts").iter_mut()) {
            let usage = pid.and_then(process::usage).unwrap_or_default();
            *cpu = usage.cpu.max(*cpu);
            total.cpu += *cpu;
            total.resident_bytes += usage.resident_bytes;
            total.peak_resident_bytes = total.peak_resident_bytes.max(usage.peak_resident_bytes);
            total.written_bytes += usage.written_bytes;
            total.read_bytes += usage.read_bytes;
        }
        total
    }
}

/// The servers' figures include the coordinators.
#[derive(Clone, Copy)]
pub struct Cost {
    pub client_cpu: Duration,
    pub servers: Option<process::Usage>,
    /// The space that their logs have gained.
    pub log_bytes: i64,
}

impl Cost {
    pub fn so_far(servers: Option<&Servers>) -> Self {
        let client_cpu = process::usage(std::process::id()).unwrap_or_default().cpu;
        let log_bytes = servers.map_or(0, |servers| servers.bytes_in(store::LOG) as i64);
        Self { client_cpu, servers: servers.map(Servers::usage), log_bytes }
    }

    pub fn since(&self, earlier: &Self) -> Self {
        let both = self.servers.zip(earlier.servers);
        let servers = both.map(|(now, earlier)| process::Usage {
            cpu: now.cpu - earlier.cpu,
            written_bytes: now.written_bytes.saturating_sub(earlier.written_bytes),
            read_bytes: now.read_bytes.saturating_sub(earlier.read_bytes),
            ..now
        });
        Self {
            client_cpu: self.client_cpu - earlier.client_cpu,
            servers,
            log_bytes: self.log_bytes - earlier.log_bytes,
        }
    }
}
