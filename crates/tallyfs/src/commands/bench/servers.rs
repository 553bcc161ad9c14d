//! The cluster's processes, when they run on this machine.

use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use local::process::{self, Signal};
use local::{Manifest, registry};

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

    fn usage(&self) -> process::Usage {
        let mut total = process::Usage::default();
        for (pid, cpu) in self.pids.iter().zip(self.cpu.lock().expect("a panic aborts").iter_mut()) {
            let usage = pid.and_then(process::usage).unwrap_or_default();
            *cpu = usage.cpu.max(*cpu);
            total.cpu += *cpu;
            total.resident_bytes += usage.resident_bytes;
        }
        total
    }
}

/// The servers' figures include the coordinators.
#[derive(Clone, Copy)]
pub struct Cost {
    pub client_cpu: Duration,
    pub servers: Option<process::Usage>,
}

impl Cost {
    pub fn so_far(servers: Option<&Servers>) -> Self {
        let client_cpu = process::usage(std::process::id()).unwrap_or_default().cpu;
        Self { client_cpu, servers: servers.map(Servers::usage) }
    }

    pub fn since(&self, earlier: &Self) -> Self {
        let both = self.servers.zip(earlier.servers);
        let servers = both.map(|(now, earlier)| process::Usage { cpu: now.cpu - earlier.cpu, ..now });
        Self { client_cpu: self.client_cpu - earlier.client_cpu, servers }
    }
}
