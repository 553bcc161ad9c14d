//! Assigns a scenario's producers, readers and attackers to worker processes.

use std::collections::BTreeMap;
use std::str::FromStr;

use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::RngStream;
use crate::scenario::{Pick, Scenario, Target};

/// One machine's part of a scenario's clients: `index` of `count`, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    pub index: usize,
    pub count: usize,
}

impl Share {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn has(self, client: usize) -> bool {
        client % self.count == self.index
    }

    /// Checks that these are all the shares of one whole, each once.
    pub fn ensure_complete(shares: impl Iterator<Item = Self>, of_what: &str) -> anyhow::Result<()> {
        let mut shares = Vec::from_iter(shares);
        shares.sort();
        let count = shares.first().map_or(1, |share| share.count);
        let is_complete = shares.into_iter().eq((0..count).map(|index| Self { index, count }));
        anyhow::ensure!(is_complete, "give each of the {count} shares' {of_what} once");
        Ok(())
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let (index, count) =
            numbers.filter(|(index, count)| index < count).ok_or("a share is I/N, with I from 0")?;
        Ok(Self { index, count })
    }
}

/// Producers of one group that share a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProducerSet {
    pub group: usize,
    pub members: Vec<usize>,
}

/// One worker's clients.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerAssignment {
    pub teams: Vec<ProducerSet>,
    /// Each reader's group, and its index in that group.
    pub readers: Vec<(usize, usize)>,
    /// A group of attackers has a process, and so an address, to itself.
    pub attackers: Option<usize>,
    pub threads: usize,
    /// The faults whose `producers:GROUP:N` selects this worker. Each is a firing's index, and 0 for its target or 1
    /// for its peer.
    pub targeted_by: Vec<(usize, usize)>,
}

pub struct Assignment {
    pub parts: Vec<WorkerAssignment>,
    pub share: Share,
}

impl Assignment {
    /// Producers that a fault targets get processes of their own. Readers do too, so that checking bytes
    /// never holds up a send.
    pub fn new(scenario: &Scenario, share: Share, cores: usize, file_limit: usize) -> Self {
        let budget = Budget { threads: cores.div_ceil(2).clamp(1, 32), sockets: file_limit / 2 };
        let victims = victims(scenario);
        let mut classes = BTreeMap::<Vec<(usize, usize)>, Vec<ProducerSet>>::new();
        for (group, given) in scenario.producers.iter().enumerate() {
            for client in (0..given.clients()).filter(|client| share.has(client + group)) {
                let mut teams = BTreeMap::<_, Vec<_>>::new();
                for member in (client..given.count).step_by(given.clients()) {
                    teams
                        .entry(victims.get(&(group, member)).cloned().unwrap_or_default())
                        .or_default()
                        .push(member);
                }
                for (class, members) in teams {
                    classes.entry(class).or_default().push(ProducerSet { group, members });
                }
            }
        }
        let everyone = classes.values().map(Vec::len).sum::<usize>();
        let mut parts = Vec::new();
        for (targeted_by, teams) in classes {
            let threads = (budget.threads * teams.len()).div_ceil(everyone);
            let sockets = teams.iter().map(|team| sockets_of(team, scenario)).sum();
            let part = |(teams, threads)| WorkerAssignment {
                teams,
                threads,
                targeted_by: targeted_by.clone(),
                ..WorkerAssignment::default()
            };
            parts.extend(Budget { threads, ..budget }.distribute(teams, sockets).into_iter().map(part));
        }
        let groups = scenario.readers.iter().enumerate();
        let readers = groups.flat_map(|(group, given)| (0..given.count).map(move |reader| (group, reader)));
        let readers: Vec<_> = readers.filter(|(group, reader)| share.has(group + reader)).collect();
        let of_reader = |&(group, reader): &(usize, usize)| {
            let files = scenario.readers[group].ranks_of(reader, scenario).len();
            scenario.cluster.coordinators + 2 * scenario.cluster.servers.min(12 * files)
        };
        let sockets = readers.iter().map(of_reader).sum();
        let part = |(readers, threads)| WorkerAssignment { readers, threads, ..WorkerAssignment::default() };
        parts.extend(budget.distribute(readers, sockets).into_iter().map(part));
        let attackers = (0..scenario.attackers.len()).filter(|&group| share.has(group));
        parts.extend(attackers.map(|group| WorkerAssignment {
            attackers: Some(group),
            threads: 1,
            ..WorkerAssignment::default()
        }));
        Self { parts, share }
    }
}

#[derive(Clone, Copy)]
struct Budget {
    threads: usize,
    /// The most sockets that one process may have.
    sockets: usize,
}

impl Budget {
    /// Spreads clients over as many processes as their sockets need, or as keep the threads busy.
    fn distribute<T: Clone>(self, clients: Vec<T>, sockets: usize) -> Vec<(Vec<T>, usize)> {
        let processes = sockets.div_ceil(self.sockets).max(self.threads.div_ceil(2)).min(clients.len());
        let hand = |process| clients.iter().skip(process).step_by(processes).cloned().collect();
        (0..processes).map(|process| (hand(process), self.threads.div_ceil(processes).min(8))).collect()
    }
}

/// A generous estimate of one client's sockets, since a client may keep connections to the primaries that it has had
/// before.
fn sockets_of(team: &ProducerSet, scenario: &Scenario) -> usize {
    let group = &scenario.producers[team.group];
    let files = scenario.files[scenario.set(&group.files)].count;
    let files = if group.pick == Pick::PerRecord { files } else { team.members.len().min(files) };
    scenario.cluster.coordinators + 2 * scenario.cluster.servers.min(files + 4)
}

/// For each producer that any fault targets, the firings that do. No producer is targeted twice until all of its group
/// have been.
fn victims(scenario: &Scenario) -> BTreeMap<(usize, usize), Vec<(usize, usize)>> {
    let mut victims = BTreeMap::<_, Vec<_>>::new();
    for (group, given) in scenario.producers.iter().enumerate() {
        let mut clients = Vec::from_iter(0..given.clients());
        clients.shuffle(&mut RngStream::Victims.rng(scenario.seed, group, 0));
        let members = clients.iter().flat_map(|&client| (client..given.count).step_by(given.clients()));
        let mut members = members.cycle();
        for (firing, fault) in
            scenario.firings().iter().map(|firing| &scenario.faults[firing.fault]).enumerate()
        {
            for (side, targets) in [fault.target(), fault.peer()].into_iter().enumerate() {
                let counts = targets.iter().map(|target| match target {
                    Target::Producers { group, count } if *group == given.name => *count,
                    _ => 0,
                });
                for member in members.by_ref().take(counts.sum()) {
                    victims.entry((group, member)).or_default().push((firing, side));
                }
            }
        }
    }
    victims
}
