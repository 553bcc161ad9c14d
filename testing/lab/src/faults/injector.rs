//! Injects and undoes each kind of fault.
//!
//! Faults overlap, so a node's state is worked out afresh from all those that it is under: it restarts when the
//! last one that holds it down is undone, and so on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use protocol::{Chunk, LeaseId};
use rayon::prelude::*;

use super::cpu_throttle::CpuThrottle;
use super::damage::{Damage, DamageRequest};
use super::disks;
use crate::clients::{Clock, RngStream};
use crate::observe::replica_files;
use crate::rig::network::Impairment;
use crate::rig::shim::Knob;
use crate::rig::{self, NodeId, Rig};
use crate::scenario::{Direction, Fault, FaultKind, Scenario, Target};

/// One firing of a fault, with its targets resolved to nodes.
pub struct Injection<'a> {
    pub index: usize,
    pub fault: &'a Fault,
    pub target: &'a [NodeId],
    pub peer: &'a [NodeId],
    /// The leases of the files that the target names.
    pub leases: &'a [LeaseId],
}

pub struct FaultInjector<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) rig: &'a Rig,
    pub throttle: CpuThrottle<'a>,
    nodes: Vec<NodeFaults>,
    damage: Mutex<Damage>,
}

#[derive(Default)]
struct NodeFaults {
    /// The node's active faults, by firing, each with the time at which it was really injected. The lock is held for as
    /// long as one is being done or undone.
    active: Mutex<BTreeMap<usize, Fault>>,
    away: AtomicBool,
    tampered: AtomicBool,
    /// It is paused for good, or cut off for good from all the servers or all the coordinators.
    stranded: AtomicBool,
}

fn holds_down(fault: &Fault) -> bool {
    use FaultKind::{Kill, PowerLoss, Restore, Stop, Wipe};
    matches!(fault.kind, Kill | Stop | Wipe | Restore | PowerLoss)
}

fn freezes(fault: &Fault) -> bool {
    matches!(fault.kind, FaultKind::Pause | FaultKind::Snapshot)
}

/// The node is down, frozen, or cut off from everyone.
pub(super) fn stops_serving(fault: &Fault) -> bool {
    holds_down(fault)
        || freezes(fault)
        || (fault.kind == FaultKind::Partition && fault.peer() == [Target::Rest])
}

impl<'a> FaultInjector<'a> {
    pub fn new(scenario: &'a Scenario, rig: &'a Rig) -> Self {
        Self {
            scenario,
            rig,
            nodes: rig.nodes.iter().map(|_| NodeFaults::default()).collect(),
            throttle: CpuThrottle::new(rig),
            damage: Mutex::default(),
        }
    }

    pub(super) fn faults_of(&self, node: NodeId) -> Vec<Fault> {
        self.nodes[node].active.lock().values().cloned().collect()
    }

    pub(super) fn is_stranded(&self, node: NodeId) -> bool {
        self.nodes[node].stranded.load(Ordering::SeqCst)
    }

    /// It is down, frozen or cut off from everyone, or its disk is hung.
    pub fn is_away(&self, node: NodeId) -> bool {
        self.nodes[node].away.load(Ordering::SeqCst)
    }

    /// A fault may have put an older image in place of its disk.
    pub fn may_be_restored(&self, node: NodeId) -> bool {
        self.scenario.has(FaultKind::Restore) && self.was_tampered_with(node)
    }

    pub fn was_tampered_with(&self, node: NodeId) -> bool {
        self.nodes[node].tampered.load(Ordering::SeqCst)
    }

    /// Whether this node has anything for such a fault to work on.
    pub fn can_apply(&self, kind: FaultKind, node: NodeId) -> bool {
        match kind {
            FaultKind::Restore => self.has_snapshot(node),
            FaultKind::Corrupt | FaultKind::BadSector if self.rig.servers.contains(&node) => {
                !replica_files::is_empty(&self.rig.nodes[node].dir)
            }
            _ => true,
        }
    }

    fn has_snapshot(&self, node: NodeId) -> bool {
        disks::snapshot_of(&self.rig.nodes[node]).exists()
    }

    /// A server's replica of a chunk, whose file is at `path`, has a flipped bit or a bad sector.
    pub fn is_damaged(&self, server: NodeId, chunk: &Chunk, path: &Path, is_whole: bool) -> bool {
        self.damage.lock().is_in(server, &self.rig.nodes[server], chunk, path, is_whole)
    }

    /// Locks the nodes' active faults. Targets are sorted, so two faults can't deadlock.
    fn lock(&self, target: &[NodeId]) -> Vec<MutexGuard<'_, BTreeMap<usize, Fault>>> {
        target.iter().map(|&node| self.nodes[node].active.lock()).collect()
    }

    pub fn inject(&self, injection: &Injection, clock: Clock) -> Result<()> {
        let (&Injection { index, fault, target, .. }, rig) = (injection, self.rig);
        let mut locked = self.lock(target);
        for (&node, active) in target.iter().zip(&mut locked) {
            active.entry(index).or_insert(fault.clone()).at_s = clock.now();
            self.apply_active_faults(node, active);
            if let Some(worker) = rig.worker(node).filter(|_| holds_down(fault) || freezes(fault)) {
                rig.worker_pool.disturb(worker, clock.now());
            }
        }
        match fault.kind {
            FaultKind::Kill | FaultKind::Wipe | FaultKind::Restore => rig.kill(target),
            FaultKind::Stop => rig.stop(target)?,
            FaultKind::Snapshot => rig.freeze(target),
            FaultKind::PowerLoss => self.cut_power(injection)?,
            FaultKind::Partition | FaultKind::Lossy => {
                rig.network().set(index, self.impairments(injection))?
            }
            _ => {}
        }
        let active: Vec<_> = locked.iter().map(|active| &**active).collect();
        target
            .par_iter()
            .zip(active)
            .try_for_each(|(&node, active)| self.apply_to_disk(injection, node, active))?;
        if matches!(fault.kind, FaultKind::Corrupt | FaultKind::BadSector) {
            let hits =
                target.iter().map(|&node| self.damage_files(injection, node)).sum::<Result<usize>>()?;
            ensure!(hits > 0, "there was no record to damage");
        }
        if fault.forever {
            self.mark_stranded(injection);
        }
        Ok(())
    }

    fn mark_stranded(&self, &Injection { fault, target, peer, .. }: &Injection) {
        let is_cut = fault.kind == FaultKind::Partition || fault.loss_pct == Some(100.0);
        let roles = [&self.rig.servers, &self.rig.coordinators];
        let has_a_whole_role =
            |side: &[NodeId]| roles.iter().any(|&role| role.clone().all(|it| side.contains(&it)));
        let is_frozen = freezes(fault) || fault.cpu_pct == Some(0.0);
        for (side, other) in [(target, peer), (peer, target)] {
            if is_frozen || (is_cut && has_a_whole_role(other)) {
                side.iter().for_each(|&node| self.nodes[node].stranded.store(true, Ordering::SeqCst));
            }
        }
    }

    pub fn heal(&self, injection: &Injection, clock: Clock) -> Result<()> {
        let (&Injection { index, fault, target, .. }, rig) = (injection, self.rig);
        let mut locked = self.lock(target);
        if fault.kind.is_on_network() || fault.kind == FaultKind::PowerLoss {
            rig.network().set(index, Vec::new())?;
        }
        for (&node, active) in target.iter().zip(&mut locked) {
            active.remove(&index);
            if fault.kind == FaultKind::DiskFull
                && !active.values().any(|other| other.kind == FaultKind::DiskFull)
            {
                rig.nodes[node].volume.iter().for_each(|volume| volume.make_room());
            }
            if fault.kind == FaultKind::BadSector {
                self.damage.lock().clear_bad_sectors(node, &rig.nodes[node], Some(index));
            }
            let wanted = rig.worker(node).is_none() || clock.now() < self.scenario.duration_s;
            if holds_down(fault) && !active.values().any(holds_down) && wanted {
                rig.restart(node)?;
            }
            self.apply_active_faults(node, active);
        }
        Ok(())
    }

    /// Sets a node's CPU share, clock and disk from all of its active faults.
    fn apply_active_faults(&self, id: NodeId, active: &BTreeMap<usize, Fault>) {
        let away = active.values().any(|fault| stops_serving(fault) || fault.kind == FaultKind::HangDisk);
        self.nodes[id].away.store(away, Ordering::SeqCst);
        let cpu_pcts =
            active.values().filter_map(|fault| if freezes(fault) { Some(0.0) } else { fault.cpu_pct });
        self.throttle.set_share(id, cpu_pcts.fold(100.0, f64::min) / 100.0);
        let node = &self.rig.nodes[id];
        if self.scenario.has(FaultKind::HangDisk) {
            node.knobs()
                .set(Knob::Hung, active.values().any(|fault| fault.kind == FaultKind::HangDisk).into());
        }
        if self.scenario.has(FaultKind::ClockStep) {
            let step_s: f64 = active.values().filter_map(|fault| fault.by_s).sum();
            node.knobs().set(Knob::ClockStepNs, (step_s * 1e9) as i64);
        }
        if self.scenario.has(FaultKind::SlowDisk) {
            let usual = Some(&self.scenario.cluster).filter(|_| self.rig.servers.contains(&id));
            let syncs_ms = active.values().map(|fault| fault.sync_ms).chain(usual.map(|usual| usual.sync_ms));
            let usual_speed = usual.map(|usual| usual.disk_mib_s_of(id - self.rig.servers.start));
            let speeds = active.values().map(|fault| fault.disk_mib_s).chain(usual_speed);
            rig::set_disk_speed(node, syncs_ms.flatten().reduce(f64::max), speeds.flatten().reduce(f64::min));
        }
    }

    fn impairments(&self, injection: &Injection) -> Vec<Impairment> {
        let ips =
            |nodes: &[NodeId]| nodes.iter().map(|&node| self.rig.nodes[node].ip).collect::<BTreeSet<_>>();
        let (fault, target, peer) = (injection.fault, ips(injection.target), ips(injection.peer));
        let loss_pct = if fault.kind == FaultKind::Lossy { fault.loss_pct.unwrap_or(0.0) } else { 100.0 };
        let delay = Duration::from_secs_f64(fault.delay_ms.unwrap_or(0.0) / 1e3);
        let out = Impairment { from: target.clone(), to: peer.clone(), loss_pct, delay };
        let back = Impairment { from: peer, to: target, loss_pct, delay };
        match fault.direction.unwrap_or_default() {
            Direction::Both => vec![out, back],
            Direction::Out => vec![out],
            Direction::In => vec![back],
        }
    }

    /// Cuts the targets' power. Their packets are dropped too, since a machine without power doesn't even close its
    /// connections.
    fn cut_power(&self, injection: &Injection) -> Result<()> {
        let rig = self.rig;
        injection.target.iter().for_each(|&node| self.throttle.set_share(node, 0.0));
        let volumes = injection.target.par_iter().filter_map(|&node| rig.nodes[node].volume.as_ref());
        let cut = volumes.try_for_each(|volume| volume.cut_power());
        let everyone = Vec::from_iter(0..rig.nodes.len());
        let silenced = rig
            .network()
            .set(injection.index, self.impairments(&Injection { peer: &everyone, ..*injection }));
        rig.kill(injection.target);
        cut.and(silenced)
    }

    fn apply_to_disk(
        &self,
        injection: &Injection,
        id: NodeId,
        active: &BTreeMap<usize, Fault>,
    ) -> Result<()> {
        let (node, kind) = (&self.rig.nodes[id], injection.fault.kind);
        let is_full = active.values().any(|fault| fault.kind == FaultKind::DiskFull);
        let tampers = matches!(kind, FaultKind::Restore | FaultKind::Corrupt)
            || (injection.fault.forever && kind == FaultKind::BadSector);
        self.nodes[id].tampered.fetch_or(tampers, Ordering::SeqCst);
        if matches!(kind, FaultKind::Wipe | FaultKind::Restore) {
            self.damage.lock().clear_bad_sectors(id, node, None);
        }
        match (kind, &node.volume) {
            (FaultKind::Wipe, _) => disks::empty(&node.dir).and_then(|()| disks::make_durable(node))?,
            (FaultKind::Snapshot, _) => disks::replace(&disks::snapshot_of(node), &node.dir)?,
            (FaultKind::Restore, volume) => {
                ensure!(self.has_snapshot(id), "{} has no snapshot", node.name);
                volume.iter().for_each(|volume| volume.make_room());
                disks::replace(&node.dir, &disks::snapshot_of(node))
                    .and_then(|()| disks::make_durable(node))?;
            }
            (FaultKind::DropCache, volume) => {
                node.knobs.iter().for_each(|knobs| knobs.drop_cache(false));
                disks::drop_cache(&node.dir);
                volume.iter().for_each(|volume| disks::drop_cache(&volume.image));
            }
            (FaultKind::PowerLoss, _) => disks::restore_power(node)?,
            _ => {}
        }
        let may_have_room = matches!(kind, FaultKind::DiskFull | FaultKind::Restore | FaultKind::PowerLoss);
        node.volume.iter().filter(|_| is_full && may_have_room).try_for_each(|volume| volume.fill())
    }

    /// Gives the number of files that `corrupt` or `bad_sector` hit on one node.
    fn damage_files(&self, &Injection { index, fault, leases, .. }: &Injection, id: NodeId) -> Result<usize> {
        let rng = RngStream::Targets.rng(self.scenario.seed, index, id + 1);
        let request = DamageRequest {
            firing: index,
            id,
            node: &self.rig.nodes[id],
            chunks: fault.chunks.unwrap_or(1),
            rng,
        };
        match fault.kind {
            FaultKind::Corrupt => Ok(self.damage.lock().flip_bits(request)),
            _ => self.damage.lock().make_bad_sectors(request, leases),
        }
    }
}
