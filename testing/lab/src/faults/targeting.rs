//! Turns a fault's `target` and `peer` into nodes, at the moment that it fires.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use protocol::Lease;
use rand::seq::SliceRandom;

use super::FaultScheduler;
use crate::clients::RngStream;
use crate::rig::NodeId;
use crate::scenario::Target;

const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The nodes that a firing has picked.
pub(super) struct Resolved {
    pub target: Vec<NodeId>,
    pub peer: Vec<NodeId>,
    /// The open leases of each file that the target names, starting with the one that it was picked from.
    pub leases: Vec<Vec<Lease>>,
}

/// The nodes that one of a fault's targets could select just now.
struct Candidates {
    candidates: Vec<NodeId>,
    /// How many to pick, or `None` to take them all.
    count: Option<usize>,
    /// The candidates instead, if another target of the same side has taken them all.
    stand_ins: Vec<NodeId>,
}

impl Candidates {
    fn all(nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self { candidates: Vec::from_iter(nodes), count: None, stand_ins: Vec::new() }
    }

    fn some(count: usize, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        Self { count: Some(count), ..Self::all(nodes) }
    }
}

impl FaultScheduler<'_> {
    /// Picks the nodes of a firing's target and peer, waiting until there are some. The target counts as faulted from
    /// here on.
    pub(super) fn resolve_targets(&self, index: usize) -> Result<Resolved> {
        let fault = &self.scenario.faults[self.firings[index].fault];
        let files: BTreeSet<_> = fault.target().iter().chain(fault.peer()).filter_map(Target::file).collect();
        loop {
            let mut leases: BTreeMap<_, _> =
                files.iter().map(|&file| (file, self.ranked_leases(file, index))).collect();
            let lease_of = |target: &Target| {
                let (_, leases) = leases.iter().find(|(file, _)| target.file() == Some(**file))?;
                leases.first()
            };
            let choices = |side, targets: &[Target]| -> Result<Vec<_>> {
                let named = targets.iter().filter(|target| **target != Target::Rest);
                named.map(|target| self.choice(target, lease_of(target), index, side)).collect()
            };
            let sides = [choices(0, fault.target())?, choices(1, fault.peer())?];
            if let Some((target, peer)) = self.pick(index, sides) {
                let named = fault.target().iter().filter_map(|target| leases.remove(&target.file()?));
                return Ok(Resolved { target, peer, leases: named.collect() });
            }
            ensure!(self.clock.now() < self.scenario.duration_s, "it found no target before the load ended");
            std::thread::sleep(RETRY_DELAY);
        }
    }

    pub(super) fn leases_of(&self, (set, rank): (&str, usize)) -> Vec<Lease> {
        let path = self.sets[self.scenario.set(set)].path_at(rank, self.clock.now());
        self.tokio.block_on(self.inspector.leases(&path))
    }

    /// A file's open leases in a random order, but those with the fewest faulted servers first. A firing aims at the
    /// first, so its `primary` and `secondary` are of one lease.
    fn ranked_leases(&self, file: (&str, usize), index: usize) -> Vec<Lease> {
        let mut leases = self.leases_of(file);
        leases.shuffle(&mut RngStream::Targets.rng(self.scenario.seed, index, 1));
        let faulted = self.faulted.lock();
        leases.sort_by_key(|lease| {
            let servers = lease.replicas.iter().filter_map(|replica| self.rig.server_at(&replica.addr));
            servers.filter(|&server| !self.is_free(&faulted[server])).count()
        });
        leases
    }

    fn choice(
        &self,
        target: &Target,
        lease: Option<&Lease>,
        index: usize,
        side: usize,
    ) -> Result<Candidates> {
        let rig = self.rig;
        let replicas =
            lease.iter().flat_map(|lease| &lease.replicas).filter_map(|replica| rig.server_at(&replica.addr));
        let leader = || self.tokio.block_on(self.inspector.leader());
        Ok(match target {
            Target::Primary { .. } => Candidates {
                stand_ins: replicas.clone().skip(1).collect(),
                ..Candidates::some(1, replicas.take(1))
            },
            Target::Secondary { .. } => Candidates::some(1, replicas.skip(1)),
            Target::Replicas { count, .. } => Candidates::some(*count, replicas),
            Target::Servers(count) => Candidates::some(*count, rig.servers.clone()),
            Target::Rack(rack) => {
                let name = Some(format!("rack{rack}"));
                Candidates::all(rig.servers.clone().filter(|&server| rig.nodes[server].rack == name))
            }
            Target::AllServers => Candidates::all(rig.servers.clone()),
            Target::Leader => Candidates::some(1, leader()),
            Target::Follower => {
                let leader = leader();
                Candidates::some(1, rig.coordinators.clone().filter(|&member| Some(member) != leader))
            }
            Target::Coordinators => Candidates::all(rig.coordinators.clone()),
            Target::Clients => Candidates::all(rig.workers.clone()),
            Target::Producers { .. } => {
                Candidates::all(rig.worker_pool.victims(index, side).map(|worker| rig.workers.start + worker))
            }
            Target::Label(label) => Candidates::all(self.labelled(label, index)?),
            Target::Rest => unreachable!("the rest is known only once the others are"),
        })
    }

    /// The nodes of the labelled fault's latest firing before this one.
    fn labelled(&self, label: &str, index: usize) -> Result<Vec<NodeId>> {
        let fault = self.scenario.labelled(label);
        let latest = self.firings[..index].iter().rposition(|firing| Some(firing.fault) == fault);
        let nodes = self.targets_by_firing[latest.expect("a label comes before its use")].wait();
        nodes.clone().with_context(|| format!("{label:?} was skipped"))
    }

    /// Whether a node under these firings can be picked. A fault that leaves it serving, and lasts as long as the
    /// load, doesn't hold another up: waiting for it to end would be waiting for ever.
    fn is_free(&self, firings: &[usize]) -> bool {
        firings.iter().map(|&index| &self.scenario.faults[self.firings[index].fault]).all(|fault| {
            let lasting = match fault.for_s {
                Some(for_s) => fault.at_s + for_s >= self.scenario.duration_s,
                None => fault.forever || !fault.kind.is_instant(),
            };
            fault.kind.is_mild() && lasting
        })
    }

    /// Picks the target and the peer from the candidates. `None` if some target has to be waited for.
    fn pick(&self, index: usize, sides: [Vec<Candidates>; 2]) -> Option<(Vec<NodeId>, Vec<NodeId>)> {
        let fault = &self.scenario.faults[self.firings[index].fault];
        let mut rng = RngStream::Targets.rng(self.scenario.seed, index, 0);
        let earlier = (0..index).filter(|&earlier| self.firings[earlier].fault == self.firings[index].fault);
        let earlier: Vec<_> =
            earlier.filter_map(|earlier| self.targets_by_firing[earlier].get()?.as_ref()).flatten().collect();
        let mut faulted = self.faulted.lock();
        let mut picked = [Vec::new(), Vec::new()];
        for (side, choices) in sides.into_iter().enumerate() {
            for Candidates { mut candidates, count, stand_ins } in choices {
                if !stand_ins.is_empty() && candidates.iter().all(|node| picked[side].contains(node)) {
                    candidates = stand_ins;
                }
                let offered = candidates.len();
                candidates.retain(|node| !picked.iter().any(|side| side.contains(node)));
                if let Some(count) = count {
                    candidates.retain(|&node| self.injector.can_apply(fault.kind, node));
                    if candidates.is_empty() {
                        return None;
                    }
                    candidates.shuffle(&mut rng);
                    candidates.sort_by_key(|node| {
                        let hits = earlier.iter().filter(|hit| **hit == node).count();
                        (!self.is_free(&faulted[*node]), hits, !faulted[*node].is_empty())
                    });
                    let single_is_free =
                        count > 1 || candidates.first().is_some_and(|&node| self.is_free(&faulted[node]));
                    if offered < count || !single_is_free {
                        return None;
                    }
                    candidates.truncate(count);
                }
                picked[side].extend(candidates);
            }
        }
        if let Some(side) =
            [fault.target(), fault.peer()].iter().position(|side| side.contains(&Target::Rest))
        {
            // Fake chunkservers can be cut off, but have nothing else to break.
            let reach = if fault.kind.is_on_network() { faulted.len() } else { self.rig.fake_servers.start };
            let rest: Vec<_> =
                (0..reach).filter(|node| !picked.iter().any(|side| side.contains(node))).collect();
            picked[side].extend(rest);
        }
        let [mut target, peer] = picked;
        target.sort_unstable();
        target.iter().for_each(|&node| faulted[node].push(index));
        Some((target, peer))
    }
}
