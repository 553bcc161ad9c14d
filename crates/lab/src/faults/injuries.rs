//! Doing and undoing each kind of fault.
//!
//! Faults overlap, so a node's state is worked out afresh from all those that it is under: it restarts when the
//! last one that holds it down is undone, and so on.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use local::process::Signal;
use parking_lot::{Mutex, MutexGuard};
use protocol::Handle;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::disks::{self, Flip};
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
}

pub struct Injuries<'a> {
    scenario: &'a Scenario,
    rig: &'a Rig,
    nodes: Vec<Patient>,
    flips: Mutex<BTreeMap<Handle, Vec<(NodeId, Flip)>>>,
}

#[derive(Default)]
struct Patient {
    /// The faults that it is under, by firing. Held for as long as one is being done or undone.
    under: Mutex<BTreeMap<usize, Fault>>,
    away: AtomicBool,
    tampered: AtomicBool,
}

fn holds_down(fault: &Fault) -> bool {
    matches!(fault.harm, Harm::Kill | Harm::Wipe | Harm::Restore | Harm::PowerLoss)
}

fn freezes(fault: &Fault) -> bool {
    matches!(fault.harm, Harm::Pause | Harm::Snapshot)
}

impl<'a> Injuries<'a> {
    pub fn new(scenario: &'a Scenario, rig: &'a Rig) -> Self {
        Self {
            scenario,
            rig,
            nodes: rig.nodes.iter().map(|_| Patient::default()).collect(),
            flips: Mutex::default(),
        }
    }

    /// It is down, frozen, or cut off from everyone.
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
            Harm::Corrupt => !shelf::list(&self.rig.nodes[node].dir).is_empty(),
            _ => true,
        }
    }

    fn has_snapshot(&self, node: NodeId) -> bool {
        disks::snapshot_of(&self.rig.nodes[node]).exists()
    }

    pub fn is_flipped(&self, server: NodeId, handle: Handle, path: &Path) -> bool {
        let flips = self.flips.lock().get(&handle).cloned().unwrap_or_default();
        flips.iter().any(|&(on, flip)| on == server && flip.is_in(path))
    }

    /// Targets are in order, so two faults can't each wait for the other.
    fn lock(&self, target: &[NodeId]) -> Vec<MutexGuard<'_, BTreeMap<usize, Fault>>> {
        target.iter().map(|&node| self.nodes[node].under.lock()).collect()
    }

    pub fn inflict(&self, strike: &Strike, clock: Clock) -> Result<()> {
        let (&Strike { index, fault, target, .. }, rig) = (strike, self.rig);
        let mut locked = self.lock(target);
        for (&node, under) in target.iter().zip(&mut locked) {
            under.insert(index, fault.clone());
            self.adjust(node, under);
            if let Some(worker) = rig.worker(node).filter(|_| holds_down(fault) || freezes(fault)) {
                rig.crew.disturb(worker, clock.now());
            }
        }
        match fault.harm {
            Harm::Kill | Harm::Wipe | Harm::Restore => rig.kill(target),
            Harm::Pause => rig.signal(target, Signal::STOP),
            Harm::Snapshot => rig.freeze(target),
            Harm::PowerLoss => self.cut_power(strike)?,
            Harm::Partition | Harm::Lossy => rig.network().set(index, self.impairments(strike))?,
            _ => {}
        }
        let under: Vec<_> = locked.iter().map(|under| &**under).collect();
        let flips = || self.flips.lock().values().map(Vec::len).sum::<usize>();
        let flips_before = flips();
        target.par_iter().zip(under).try_for_each(|(&node, under)| self.hurt_disk(strike, node, under))?;
        ensure!(fault.harm != Harm::Corrupt || flips() > flips_before, "there was no record to corrupt");
        Ok(())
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
            let wanted = rig.worker(node).is_none() || clock.now() < self.scenario.duration_s;
            if holds_down(fault) && !under.values().any(holds_down) && wanted {
                rig.restart(node)?;
            }
            if holds_down(fault) || freezes(fault) {
                rig.signal(&[node], if under.values().any(freezes) { Signal::STOP } else { Signal::CONT });
            }
            self.adjust(node, under);
        }
        Ok(())
    }

    /// Sets what follows from all the faults that a node is under.
    fn adjust(&self, id: NodeId, under: &BTreeMap<usize, Fault>) {
        let cut_off = |fault: &Fault| fault.harm == Harm::Partition && fault.peer() == [Target::Rest];
        let away = under.values().any(|fault| holds_down(fault) || freezes(fault) || cut_off(fault));
        self.nodes[id].away.store(away, Ordering::SeqCst);
        let node = &self.rig.nodes[id];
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
        rig.signal(strike.target, Signal::STOP);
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
        self.nodes[id].tampered.fetch_or(matches!(harm, Harm::Restore | Harm::Corrupt), Ordering::SeqCst);
        match (harm, &node.volume) {
            (Harm::Wipe, _) => disks::empty(&node.dir).and_then(|()| disks::settle(node))?,
            (Harm::Snapshot, _) => disks::replace(&disks::snapshot_of(node), &node.dir)?,
            (Harm::Restore, volume) => {
                ensure!(self.has_snapshot(id), "{} has no snapshot", node.name);
                volume.iter().for_each(|volume| volume.make_room());
                disks::replace(&node.dir, &disks::snapshot_of(node)).and_then(|()| disks::settle(node))?;
            }
            (Harm::Corrupt, _) => self.corrupt(strike, id).with_context(|| format!("on {}", node.name))?,
            (Harm::DropCache, volume) => {
                disks::drop_cache(&node.dir);
                volume.iter().for_each(|volume| disks::drop_cache(&volume.image));
            }
            (Harm::PowerLoss, Some(volume)) => volume.restore_power()?,
            _ => {}
        }
        let may_have_room = matches!(harm, Harm::DiskFull | Harm::Restore | Harm::PowerLoss);
        node.volume.iter().filter(|_| is_full && may_have_room).try_for_each(|volume| volume.fill())
    }

    /// Chunks that no other flip has hit go first, and none is hit a third time, since nothing is promised then.
    /// A server with too few has them all hit.
    fn corrupt(&self, strike: &Strike, server: NodeId) -> Result<()> {
        let mut rng = Draw::Targets.rng(self.scenario.seed, strike.index, server + 1);
        let mut replicas = shelf::list(&self.rig.nodes[server].dir);
        replicas.shuffle(&mut rng);
        let mut flips = self.flips.lock();
        let hits = |handle| flips.get(&handle).map_or(0, Vec::len);
        replicas.retain(|replica| hits(replica.handle) < 2);
        replicas.sort_by_key(|replica| hits(replica.handle));
        let made =
            replicas.iter().filter_map(|replica| Some((replica.handle, Flip::make(replica, &mut rng)?)));
        let made: Vec<_> = made.take(strike.fault.chunks.unwrap_or(1)).collect();
        eprintln!("           flipped a bit in {} chunks on {}", made.len(), self.rig.nodes[server].name);
        made.into_iter().for_each(|(handle, flip)| flips.entry(handle).or_default().push((server, flip)));
        Ok(())
    }
}
