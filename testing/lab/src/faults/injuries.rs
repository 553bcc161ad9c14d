//! Doing and undoing each kind of fault.
//!
//! Faults overlap, so a node's state is worked out afresh from all those that it is under: it restarts when the
//! last one that holds it down is undone, and so on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use protocol::{Handle, LeaseId};
use rayon::prelude::*;

use super::damage::{Damage, Order};
use super::disks;
use super::throttle::Throttle;
use crate::clients::{Clock, Draw};
use crate::rig::network::Impairment;
use crate::rig::shim::Knob;
use crate::rig::{self, NodeId, Rig};
use crate::scenario::{Direction, Fault, Harm, Scenario, Target};
use crate::watch::shelf;

/// One firing of a fault, aimed.
pub struct Strike<'a> {
    pub index: usize,
    pub fault: &'a Fault,
    pub target: &'a [NodeId],
    pub peer: &'a [NodeId],
    /// Those of the files that the target names.
    pub leases: &'a [LeaseId],
}

pub struct Injuries<'a> {
    pub(super) scenario: &'a Scenario,
    pub(super) rig: &'a Rig,
    pub throttle: Throttle<'a>,
    nodes: Vec<Patient>,
    damage: Mutex<Damage>,
}

#[derive(Default)]
struct Patient {
    /// The faults that it is under, by firing, each with the time at which it really struck. Held for as long as one
    /// is being done or undone.
    under: Mutex<BTreeMap<usize, Fault>>,
    away: AtomicBool,
    tampered: AtomicBool,
    /// It is paused for good, or cut off for good from all the servers or all the coordinators.
    stranded: AtomicBool,
}

fn holds_down(fault: &Fault) -> bool {
    matches!(fault.harm, Harm::Kill | Harm::Wipe | Harm::Restore | Harm::PowerLoss)
}

fn freezes(fault: &Fault) -> bool {
    matches!(fault.harm, Harm::Pause | Harm::Snapshot)
}

/// The node is down, frozen, or cut off from everyone.
pub(super) fn stops_serving(fault: &Fault) -> bool {
    holds_down(fault) || freezes(fault) || (fault.harm == Harm::Partition && fault.peer() == [Target::Rest])
}

impl<'a> Injuries<'a> {
    pub fn new(scenario: &'a Scenario, rig: &'a Rig) -> Self {
        Self {
            scenario,
            rig,
            nodes: rig.nodes.iter().map(|_| Patient::default()).collect(),
            throttle: Throttle::new(rig),
            damage: Mutex::default(),
        }
    }

    pub(super) fn faults_of(&self, node: NodeId) -> Vec<Fault> {
        self.nodes[node].under.lock().values().cloned().collect()
    }

    pub(super) fn is_stranded(&self, node: NodeId) -> bool {
        self.nodes[node].stranded.load(Ordering::SeqCst)
    }

    /// It is down, frozen or cut off from everyone, or its disk is hung.
    pub fn is_away(&self, node: NodeId) -> bool {
        self.nodes[node].away.load(Ordering::SeqCst)
    }

    pub fn was_tampered_with(&self, node: NodeId) -> bool {
        self.nodes[node].tampered.load(Ordering::SeqCst)
    }

    /// Whether this node has anything for such a fault to work on.
    pub fn can_suffer(&self, harm: Harm, node: NodeId) -> bool {
        match harm {
            Harm::Restore => self.has_snapshot(node),
            Harm::Corrupt | Harm::BadSector if self.rig.servers.contains(&node) => {
                !shelf::list(&self.rig.nodes[node].dir).is_empty()
            }
            _ => true,
        }
    }

    fn has_snapshot(&self, node: NodeId) -> bool {
        disks::snapshot_of(&self.rig.nodes[node]).exists()
    }

    /// A replica's file has a flipped bit or a bad sector.
    pub fn is_damaged(&self, server: NodeId, handle: Handle, path: &Path) -> bool {
        self.damage.lock().is_flipped(server, handle, path)
            || !self.rig.nodes[server].bad_sectors_of(path).is_empty()
    }

    /// Targets are in order, so two faults can't each wait for the other.
    fn lock(&self, target: &[NodeId]) -> Vec<MutexGuard<'_, BTreeMap<usize, Fault>>> {
        target.iter().map(|&node| self.nodes[node].under.lock()).collect()
    }

    pub fn inflict(&self, strike: &Strike, clock: Clock) -> Result<()> {
        let (&Strike { index, fault, target, .. }, rig) = (strike, self.rig);
        let mut locked = self.lock(target);
        for (&node, under) in target.iter().zip(&mut locked) {
            under.entry(index).or_insert(fault.clone()).at_s = clock.now();
            self.adjust(node, under);
            if let Some(worker) = rig.worker(node).filter(|_| holds_down(fault) || freezes(fault)) {
                rig.crew.disturb(worker, clock.now());
            }
        }
        match fault.harm {
            Harm::Kill | Harm::Wipe | Harm::Restore => rig.kill(target),
            Harm::Snapshot => rig.freeze(target),
            Harm::PowerLoss => self.cut_power(strike)?,
            Harm::Partition | Harm::Lossy => rig.network().set(index, self.impairments(strike))?,
            _ => {}
        }
        let under: Vec<_> = locked.iter().map(|under| &**under).collect();
        target.par_iter().zip(under).try_for_each(|(&node, under)| self.hurt_disk(strike, node, under))?;
        if matches!(fault.harm, Harm::Corrupt | Harm::BadSector) {
            let hits = target.iter().map(|&node| self.damage_files(strike, node)).sum::<Result<usize>>()?;
            ensure!(hits > 0, "there was no record to damage");
        }
        if fault.forever {
            self.note_stranded(strike);
        }
        Ok(())
    }

    fn note_stranded(&self, &Strike { fault, target, peer, .. }: &Strike) {
        let is_cut = fault.harm == Harm::Partition || fault.loss_pct == Some(100.0);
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

    pub fn heal(&self, strike: &Strike, clock: Clock) -> Result<()> {
        let (&Strike { index, fault, target, .. }, rig) = (strike, self.rig);
        let mut locked = self.lock(target);
        if fault.harm.is_on_network() || fault.harm == Harm::PowerLoss {
            rig.network().set(index, Vec::new())?;
        }
        for (&node, under) in target.iter().zip(&mut locked) {
            under.remove(&index);
            if fault.harm == Harm::DiskFull && !under.values().any(|other| other.harm == Harm::DiskFull) {
                rig.nodes[node].volume.iter().for_each(|volume| volume.make_room());
            }
            if fault.harm == Harm::BadSector {
                self.damage.lock().mend_sectors(node, &rig.nodes[node], Some(index));
            }
            let wanted = rig.worker(node).is_none() || clock.now() < self.scenario.duration_s;
            if holds_down(fault) && !under.values().any(holds_down) && wanted {
                rig.restart(node)?;
            }
            self.adjust(node, under);
        }
        Ok(())
    }

    /// Sets what follows from all the faults that a node is under.
    fn adjust(&self, id: NodeId, under: &BTreeMap<usize, Fault>) {
        let away = under.values().any(|fault| stops_serving(fault) || fault.harm == Harm::HangDisk);
        self.nodes[id].away.store(away, Ordering::SeqCst);
        let cpu_pcts =
            under.values().filter_map(|fault| if freezes(fault) { Some(0.0) } else { fault.cpu_pct });
        self.throttle.set_share(id, cpu_pcts.fold(100.0, f64::min) / 100.0);
        let node = &self.rig.nodes[id];
        if self.scenario.has(Harm::HangDisk) {
            node.knobs().set(Knob::Hung, under.values().any(|fault| fault.harm == Harm::HangDisk).into());
        }
        if self.scenario.has(Harm::ClockStep) {
            let step_s: f64 = under.values().filter_map(|fault| fault.by_s).sum();
            node.knobs().set(Knob::ClockStepNs, (step_s * 1e9) as i64);
        }
        if self.scenario.has(Harm::SlowDisk) {
            let usual = Some(&self.scenario.cluster).filter(|_| self.rig.servers.contains(&id));
            let syncs_ms = under.values().map(|fault| fault.sync_ms).chain(usual.map(|usual| usual.sync_ms));
            let speeds =
                under.values().map(|fault| fault.disk_mib_s).chain(usual.map(|usual| usual.disk_mib_s));
            rig::set_disk_speed(node, syncs_ms.flatten().reduce(f64::max), speeds.flatten().reduce(f64::min));
        }
    }

    fn impairments(&self, strike: &Strike) -> Vec<Impairment> {
        let ips =
            |nodes: &[NodeId]| nodes.iter().map(|&node| self.rig.nodes[node].ip).collect::<BTreeSet<_>>();
        let (fault, target, peer) = (strike.fault, ips(strike.target), ips(strike.peer));
        let loss_pct = if fault.harm == Harm::Lossy { fault.loss_pct.unwrap_or(0.0) } else { 100.0 };
        let delay = Duration::from_secs_f64(fault.delay_ms.unwrap_or(0.0) / 1e3);
        let out = Impairment { from: target.clone(), to: peer.clone(), loss_pct, delay };
        let back = Impairment { from: peer, to: target, loss_pct, delay };
        match fault.direction.unwrap_or_default() {
            Direction::Both => vec![out, back],
            Direction::Out => vec![out],
            Direction::In => vec![back],
        }
    }

    /// A machine that loses power says nothing more, not even that its connections have closed.
    fn cut_power(&self, strike: &Strike) -> Result<()> {
        let rig = self.rig;
        strike.target.iter().for_each(|&node| self.throttle.set_share(node, 0.0));
        let volumes = strike.target.par_iter().filter_map(|&node| rig.nodes[node].volume.as_ref());
        let cut = volumes.try_for_each(|volume| volume.cut_power());
        let everyone = Vec::from_iter(0..rig.nodes.len());
        let silenced =
            rig.network().set(strike.index, self.impairments(&Strike { peer: &everyone, ..*strike }));
        rig.kill(strike.target);
        cut.and(silenced)
    }

    fn hurt_disk(&self, strike: &Strike, id: NodeId, under: &BTreeMap<usize, Fault>) -> Result<()> {
        let (node, harm) = (&self.rig.nodes[id], strike.fault.harm);
        let is_full = under.values().any(|fault| fault.harm == Harm::DiskFull);
        let tampers = matches!(harm, Harm::Restore | Harm::Corrupt)
            || (strike.fault.forever && matches!(harm, Harm::BadSector | Harm::PowerLoss));
        self.nodes[id].tampered.fetch_or(tampers, Ordering::SeqCst);
        if matches!(harm, Harm::Wipe | Harm::Restore) {
            self.damage.lock().mend_sectors(id, node, None);
        }
        match (harm, &node.volume) {
            (Harm::Wipe, _) => disks::empty(&node.dir).and_then(|()| disks::settle(node))?,
            (Harm::Snapshot, _) => disks::replace(&disks::snapshot_of(node), &node.dir)?,
            (Harm::Restore, volume) => {
                ensure!(self.has_snapshot(id), "{} has no snapshot", node.name);
                volume.iter().for_each(|volume| volume.make_room());
                disks::replace(&node.dir, &disks::snapshot_of(node)).and_then(|()| disks::settle(node))?;
            }
            (Harm::DropCache, volume) => {
                disks::drop_cache(&node.dir);
                volume.iter().for_each(|volume| disks::drop_cache(&volume.image));
            }
            (Harm::PowerLoss, _) => disks::restore_power(node)?,
            _ => {}
        }
        let may_have_room = matches!(harm, Harm::DiskFull | Harm::Restore | Harm::PowerLoss);
        node.volume.iter().filter(|_| is_full && may_have_room).try_for_each(|volume| volume.fill())
    }

    /// Gives the number of files that `corrupt` or `bad_sector` hit on one node.
    fn damage_files(&self, &Strike { index, fault, leases, .. }: &Strike, id: NodeId) -> Result<usize> {
        let rng = Draw::Targets.rng(self.scenario.seed, index, id + 1);
        let order =
            Order { firing: index, id, node: &self.rig.nodes[id], chunks: fault.chunks.unwrap_or(1), rng };
        match fault.harm {
            Harm::Corrupt => Ok(self.damage.lock().flip_bits(order)),
            _ => self.damage.lock().spoil_sectors(order, leases),
        }
    }
}
