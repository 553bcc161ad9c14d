//! What the processes cost, and whether the machine's disk is about to fill.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};

use crate::rig::workspace::free_bytes;
use crate::rig::{NodeId, Rig};

/// The free space at which a run stops: a second or two of writing flat out.
const RESERVE_BYTES: u64 = 3 << 30;

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The CPU time of all the processes together, since the first sample.
    pub cpu: Duration,
    /// The most memory that any one of them held.
    pub peak_bytes: u64,
}

pub struct ResourceMonitor {
    /// By node and process: the CPU time at the first sample and at the latest, and the peak memory.
    seen: BTreeMap<(NodeId, u32), (Duration, Duration, u64)>,
    reserve_bytes: u64,
}

impl ResourceMonitor {
    pub fn new(data: &Path) -> Result<Self> {
        Ok(Self { seen: BTreeMap::new(), reserve_bytes: RESERVE_BYTES.min(free_bytes(data)? / 8) })
    }

    pub fn check_room(&self, data: &Path) -> Result<()> {
        let free_gb = free_bytes(data)? as f64 / 1e9;
        let enough = free_gb * 1e9 > self.reserve_bytes as f64;
        ensure!(
            enough,
            "stopped with only {free_gb:.1} GB left under {}; give --dir more room",
            data.display()
        );
        Ok(())
    }

    /// Gives the most memory that any node holds now.
    pub fn sample(&mut self, rig: &Rig) -> u64 {
        let mut most_bytes = 0;
        for (node, pid) in (0..rig.servers.end).filter_map(|node| Some((node, rig.pid(node)?))) {
            if let Some(now) = local::process::usage(pid) {
                let seen = self.seen.entry((node, pid)).or_insert((now.cpu, now.cpu, 0));
                (seen.1, seen.2) = (now.cpu, seen.2.max(now.resident_bytes));
                most_bytes = most_bytes.max(now.resident_bytes);
            }
        }
        most_bytes
    }

    pub fn usage(&self, nodes: &Range<NodeId>) -> Usage {
        let seen = self.seen.range((nodes.start, 0)..(nodes.end, 0)).map(|seen| seen.1);
        seen.fold(Usage::default(), |sum, &(first, latest, peak_bytes)| Usage {
            cpu: sum.cpu + latest.saturating_sub(first),
            peak_bytes: sum.peak_bytes.max(peak_bytes),
        })
    }
}
