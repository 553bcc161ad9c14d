//! Fires a scenario's faults: each on a thread of its own, since one may have to wait for its target.

mod aim;
mod damage;
pub mod directories;
pub(crate) mod disks;
mod injuries;
mod standing;
mod throttle;

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::runtime::Handle;

pub use injuries::Injuries;
use injuries::Strike;

use crate::clients::{Clock, Names};
use crate::history::Time;
use crate::rig::{NodeId, Rig};
use crate::scenario::{Direction, Firing, Harm, Scenario, Target};
use crate::watch::{Census, Scout};

const AIMING_S: f64 = 0.05;
const LEASE_POLL: Duration = Duration::from_millis(200);

/// A fault as it really happened.
#[derive(Clone, Debug)]
pub struct Mark {
    pub harm: Harm,
    pub nodes: String,
    pub from: Time,
    pub to: Time,
}

pub struct Director<'a> {
    scenario: &'a Scenario,
    rig: &'a Rig,
    injuries: &'a Injuries<'a>,
    scout: &'a Scout,
    sets: &'a [Names],
    clock: Clock,
    tokio: Handle,
    firings: Vec<Firing>,
    /// Each firing's target, once it is known. `None` if it was skipped.
    struck: Vec<OnceLock<Option<Vec<NodeId>>>>,
    /// Set once each firing has done its harm.
    landed: Vec<OnceLock<()>>,
    /// The firings that each node is under, or about to be.
    faulted: Mutex<Vec<Vec<usize>>>,
}

impl<'a> Director<'a> {
    pub fn new(scenario: &'a Scenario, census: &Census<'a>, clock: Clock, tokio: Handle) -> Self {
        let (&Census { rig, injuries, scout, sets }, firings) = (census, scenario.firings());
        let (struck, faulted) =
            (firings.iter().map(|_| OnceLock::new()).collect(), vec![Vec::new(); rig.nodes.len()].into());
        let landed = firings.iter().map(|_| OnceLock::new()).collect();
        Self { landed, scenario, rig, injuries, scout, sets, clock, tokio, firings, struck, faulted }
    }

    /// Returns once every fault that isn't `forever` has been undone. Gives those that happened, and why each of the
    /// rest didn't.
    pub fn run(&self) -> (Vec<Mark>, Vec<String>) {
        let (mut marks, mut skipped) = (Vec::new(), Vec::new());
        std::thread::scope(|scope| {
            scope.spawn(|| self.keep_leases_in_sight());
            let threads: Vec<_> =
                (0..self.firings.len()).map(|index| scope.spawn(move || self.fire(index))).collect();
            for (thread, firing) in threads.into_iter().zip(&self.firings) {
                let harm = self.scenario.faults[firing.fault].harm;
                match thread.join().expect("a fault doesn't panic") {
                    Ok(mark) => marks.push(mark),
                    Err(error) => skipped.push(format!("`{harm}` at {} s: {error:#}", firing.at_s)),
                }
            }
        });
        (marks, skipped)
    }

    /// So that a primary can still be found when the coordinators have been struck first.
    fn keep_leases_in_sight(&self) {
        let targets = self.scenario.faults.iter().flat_map(|fault| fault.target().iter().chain(fault.peer()));
        let files: std::collections::BTreeSet<_> = targets.filter_map(|target| target.file()).collect();
        while !files.is_empty() && self.struck.iter().any(|struck| struck.get().is_none()) {
            files.iter().for_each(|&file| _ = self.lease_of(file));
            std::thread::sleep(LEASE_POLL);
        }
    }

    fn fire(&self, index: usize) -> Result<Mark> {
        let Firing { fault, at_s } = self.firings[index];
        let fault = &self.scenario.faults[fault];
        self.clock.block_until(at_s);
        let aimed = self.check_repaired(fault.needs_repair).and_then(|()| self.aim(index));
        self.struck[index].get_or_init(|| aimed.as_ref().ok().map(|sides| sides.0.clone()));
        let (target, peer) = aimed?;
        self.await_turn(index, &target);
        let files = fault.target().iter().filter_map(Target::file);
        let leases: Vec<_> =
            files.filter_map(|file| self.scout.last_lease(&self.path_of(file))).map(|it| it.id).collect();
        let (strike, from) =
            (Strike { index, fault, target: &target, peer: &peer, leases: &leases }, self.clock.now());
        let nodes = self.describe(&strike);
        eprintln!("{from:7.2} s  {} {nodes}", fault.harm);
        let inflicted = self.injuries.inflict(&strike, self.clock);
        self.landed[index].get_or_init(|| ());
        if inflicted.is_ok() && fault.forever {
            return Ok(Mark { harm: fault.harm, nodes, from, to: self.scenario.end_s() });
        }
        if inflicted.is_ok() {
            let lasts_s = fault.for_s.unwrap_or(if fault.harm.is_instant() { 0.0 } else { f64::INFINITY });
            self.clock.block_until((from + lasts_s).min(self.scenario.duration_s));
        }
        let healed = self.injuries.heal(&strike, self.clock);
        target.iter().for_each(|&node| self.faulted.lock()[node].retain(|&firing| firing != index));
        inflicted.and(healed.context("can't undo it"))?;
        Ok(Mark { harm: fault.harm, nodes, from, to: self.clock.now() })
    }

    /// Faults that are due together are all aimed before any strikes, unless one has to wait for its target.
    /// On any one node, they strike in the file's order.
    fn await_turn(&self, index: usize, target: &[NodeId]) {
        let at_s = self.firings[index].at_s;
        let is_aiming = |other: usize| self.firings[other].at_s == at_s && self.struck[other].get().is_none();
        while (0..self.firings.len()).any(is_aiming) && self.clock.now() < at_s + AIMING_S {
            std::thread::sleep(Duration::from_micros(200));
        }
        for (struck, landed) in self.struck.iter().zip(&self.landed).take(index) {
            if struck.get().into_iter().flatten().flatten().any(|node| target.binary_search(node).is_ok()) {
                landed.wait();
            }
        }
    }

    fn check_repaired(&self, needed: bool) -> Result<()> {
        if needed {
            let census =
                Census { rig: self.rig, injuries: self.injuries, scout: self.scout, sets: self.sets };
            let lacking =
                self.tokio.block_on(census.lacking()).context("can't tell whether repair is done")?;
            ensure!(
                lacking.is_empty(),
                "it needs repair to be done, but {} chunks lack a replica",
                lacking.len()
            );
        }
        Ok(())
    }

    fn describe(&self, strike: &Strike) -> String {
        let list = |nodes: &[NodeId]| {
            let names: Vec<_> = nodes.iter().map(|&node| self.rig.nodes[node].name.as_str()).collect();
            if names.len() <= 3 {
                names.join(", ")
            } else {
                format!("{} and {} more", names[0], names.len() - 1)
            }
        };
        let peer =
            if strike.fault.peer() == [Target::Rest] { "the rest".to_owned() } else { list(strike.peer) };
        let target = list(strike.target);
        if !strike.fault.harm.is_on_network() {
            return target;
        }
        match strike.fault.direction.unwrap_or_default() {
            Direction::Both => format!("{target} <-> {peer}"),
            Direction::Out => format!("{target} -> {peer}"),
            Direction::In => format!("{target} <- {peer}"),
        }
    }
}
