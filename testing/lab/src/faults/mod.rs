//! Injects a scenario's faults on schedule. Each firing has a thread of its own, since it may have to wait for its
//! target.

mod cpu_throttle;
mod damage;
pub mod directories;
pub(crate) mod disks;
mod injector;
mod permanent;
mod targeting;

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use protocol::{ChunkSize, Lease, ReplicaSlot};
use tokio::runtime::Handle;

pub use injector::FaultInjector;
use injector::Injection;
use targeting::Resolved;

use crate::clients::{Clock, FileNames};
use crate::history::Time;
use crate::metrics::LeaseOffsets;
use crate::observe::{Inspector, ReplicationCheck};
use crate::rig::{NodeId, Rig};
use crate::scenario::{Direction, FaultKind, Firing, Scenario, Target};

const TARGETING_TIMEOUT_S: f64 = 0.05;
const LEASE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A fault as it really happened: its nodes, and when it began and ended.
#[derive(Clone, Debug)]
pub struct FaultSpan {
    pub kind: FaultKind,
    pub nodes: String,
    pub from: Time,
    pub to: Time,
    /// The open leases of the files that its target names, less those with a replica on its nodes.
    pub spared: Vec<Lease>,
}

impl FaultSpan {
    pub fn spared_offsets(&self, size: ChunkSize) -> Vec<LeaseOffsets> {
        let offsets = |lease: &Lease| (lease.id.file, size.start_of(lease.first)..size.start_of(lease.limit));
        self.spared.iter().map(offsets).collect()
    }
}

pub struct FaultScheduler<'a> {
    scenario: &'a Scenario,
    rig: &'a Rig,
    injector: &'a FaultInjector<'a>,
    inspector: &'a Inspector,
    sets: &'a [FileNames],
    clock: Clock,
    tokio: Handle,
    firings: Vec<Firing>,
    /// Each firing's target, once it is known. `None` if it was skipped.
    targets_by_firing: Vec<OnceLock<Option<Vec<NodeId>>>>,
    /// Set once each firing has been injected.
    injected: Vec<OnceLock<()>>,
    /// The firings that each node is under, or about to be.
    faulted: Mutex<Vec<Vec<usize>>>,
}

impl<'a> FaultScheduler<'a> {
    pub fn new(
        scenario: &'a Scenario,
        replication: &ReplicationCheck<'a>,
        clock: Clock,
        tokio: Handle,
    ) -> Self {
        let (&ReplicationCheck { rig, injector, inspector, sets }, firings) =
            (replication, scenario.firings());
        let (targets_by_firing, faulted) =
            (firings.iter().map(|_| OnceLock::new()).collect(), vec![Vec::new(); rig.nodes.len()].into());
        let injected = firings.iter().map(|_| OnceLock::new()).collect();
        Self {
            injected,
            scenario,
            rig,
            injector,
            inspector,
            sets,
            clock,
            tokio,
            firings,
            targets_by_firing,
            faulted,
        }
    }

    /// Returns once every fault that isn't `forever` has been undone. Gives those that happened, and why each of the
    /// rest didn't.
    pub fn run(&self) -> (Vec<FaultSpan>, Vec<String>) {
        let (mut faults, mut skipped) = (Vec::new(), Vec::new());
        std::thread::scope(|scope| {
            scope.spawn(|| self.refresh_leases());
            let threads: Vec<_> =
                (0..self.firings.len()).map(|index| scope.spawn(move || self.fire(index))).collect();
            for (thread, firing) in threads.into_iter().zip(&self.firings) {
                let kind = self.scenario.faults[firing.fault].kind;
                match thread.join().expect("a fault doesn't panic") {
                    Ok(fault) => faults.push(fault),
                    Err(error) => skipped.push(format!("`{kind}` at {} s: {error:#}", firing.at_s)),
                }
            }
        });
        (faults, skipped)
    }

    /// Keeps looking up the targeted files' leases, so that a primary can still be found after the coordinators have
    /// been taken down.
    fn refresh_leases(&self) {
        let targets = self.scenario.faults.iter().flat_map(|fault| fault.target().iter().chain(fault.peer()));
        let files: std::collections::BTreeSet<_> = targets.filter_map(|target| target.file()).collect();
        while !files.is_empty()
            && self.targets_by_firing.iter().any(|targets_by_firing| targets_by_firing.get().is_none())
        {
            files.iter().for_each(|&file| _ = self.leases_of(file));
            std::thread::sleep(LEASE_POLL_INTERVAL);
        }
    }

    fn fire(&self, index: usize) -> Result<FaultSpan> {
        let Firing { fault, at_s } = self.firings[index];
        let fault = &self.scenario.faults[fault];
        self.clock.block_until(at_s);
        let resolved = self.check_repaired(fault.needs_repair).and_then(|()| self.resolve_targets(index));
        self.targets_by_firing[index].get_or_init(|| resolved.as_ref().ok().map(|it| it.target.clone()));
        let Resolved { target, peer, leases } = resolved?;
        self.await_turn(index, &target);
        let is_hit =
            |replica: &ReplicaSlot| self.rig.server_at(&replica.addr).is_some_and(|it| target.contains(&it));
        let spared =
            leases.iter().flatten().filter(|lease| !lease.replicas.iter().any(is_hit)).cloned().collect();
        let leases: Vec<_> = leases.iter().filter_map(|leases| Some(leases.first()?.id)).collect();
        let (injection, from) =
            (Injection { index, fault, target: &target, peer: &peer, leases: &leases }, self.clock.now());
        let nodes = self.describe(&injection);
        eprintln!("{from:7.2} s  {} {nodes}", fault.kind);
        let outcome = self.injector.inject(&injection, self.clock);
        self.injected[index].get_or_init(|| ());
        if outcome.is_ok() && fault.forever {
            return Ok(FaultSpan { kind: fault.kind, nodes, from, to: self.scenario.end_s(), spared });
        }
        if outcome.is_ok() {
            let lasts_s = fault.for_s.unwrap_or(if fault.kind.is_instant() { 0.0 } else { f64::INFINITY });
            self.clock.block_until((from + lasts_s).min(self.scenario.duration_s));
        }
        let healed = self.injector.heal(&injection, self.clock);
        target.iter().for_each(|&node| self.faulted.lock()[node].retain(|&firing| firing != index));
        outcome.and(healed.context("can't undo it"))?;
        Ok(FaultSpan { kind: fault.kind, nodes, from, to: self.clock.now(), spared })
    }

    /// Waits until the faults that are due together have all picked their targets, unless one has to wait for its
    /// target. On any one node, they are injected in the file's order.
    fn await_turn(&self, index: usize, target: &[NodeId]) {
        let at_s = self.firings[index].at_s;
        let is_resolving =
            |other: usize| self.firings[other].at_s == at_s && self.targets_by_firing[other].get().is_none();
        while (0..self.firings.len()).any(is_resolving) && self.clock.now() < at_s + TARGETING_TIMEOUT_S {
            std::thread::sleep(Duration::from_micros(200));
        }
        for (targets_by_firing, injected) in self.targets_by_firing.iter().zip(&self.injected).take(index) {
            if targets_by_firing
                .get()
                .into_iter()
                .flatten()
                .flatten()
                .any(|node| target.binary_search(node).is_ok())
            {
                injected.wait();
            }
        }
    }

    fn check_repaired(&self, needed: bool) -> Result<()> {
        if needed {
            let replication = ReplicationCheck {
                rig: self.rig,
                injector: self.injector,
                inspector: self.inspector,
                sets: self.sets,
            };
            let lacking =
                self.tokio.block_on(replication.lacking()).context("can't tell whether repair is done")?;
            ensure!(
                lacking.is_empty(),
                "it needs repair to be done, but {} chunks lack a replica",
                lacking.len()
            );
        }
        Ok(())
    }

    fn describe(&self, injection: &Injection) -> String {
        let list = |nodes: &[NodeId]| {
            let names: Vec<_> = nodes.iter().map(|&node| self.rig.nodes[node].name.as_str()).collect();
            if names.len() <= 3 {
                names.join(", ")
            } else {
                format!("{} and {} more", names[0], names.len() - 1)
            }
        };
        let peer = if injection.fault.peer() == [Target::Rest] {
            "the rest".to_owned()
        } else {
            list(injection.peer)
        };
        let target = list(injection.target);
        if !injection.fault.kind.is_on_network() {
            return target;
        }
        match injection.fault.direction.unwrap_or_default() {
            Direction::Both => format!("{target} <-> {peer}"),
            Direction::Out => format!("{target} -> {peer}"),
            Direction::In => format!("{target} <- {peer}"),
        }
    }
}
