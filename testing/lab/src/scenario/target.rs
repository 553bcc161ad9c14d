//! A fault's targets, as a scenario file names them.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};

use super::Scenario;

/// The nodes that a fault selects. Ranks count from 0 here, and from 1 in a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Target {
    Primary { set: String, rank: usize },
    Secondary { set: String, rank: usize },
    Replicas { set: String, rank: usize, count: usize },
    Servers(usize),
    Rack(usize),
    AllServers,
    Leader,
    Follower,
    Coordinators,
    Clients,
    Producers { group: String, count: usize },
    Rest,
    Label(String),
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if let Some(label) = text.strip_prefix('@') {
            return Ok(Self::Label(label.to_owned()));
        }
        let number = |part: &str| part.parse::<usize>().with_context(|| format!("no number in {text:?}"));
        let from_one = |part: &str| {
            number(part)?.checked_sub(1).with_context(|| format!("ranks and counts start at 1 in {text:?}"))
        };
        Ok(match text.split(':').collect::<Vec<_>>()[..] {
            ["primary", set, rank] => Self::Primary { set: set.into(), rank: from_one(rank)? },
            ["secondary", set, rank] => Self::Secondary { set: set.into(), rank: from_one(rank)? },
            ["replicas", set, rank, count] => {
                Self::Replicas { set: set.into(), rank: from_one(rank)?, count: from_one(count)? + 1 }
            }
            ["servers", count] => Self::Servers(from_one(count)? + 1),
            ["rack", rack] => Self::Rack(number(rack)?),
            ["all_servers"] => Self::AllServers,
            ["leader"] => Self::Leader,
            ["follower"] => Self::Follower,
            ["coordinators"] => Self::Coordinators,
            ["clients"] => Self::Clients,
            ["producers", group, count] => {
                Self::Producers { group: group.into(), count: from_one(count)? + 1 }
            }
            ["rest"] => Self::Rest,
            _ => bail!("{text:?} is no target; testing/lab/README.md lists them"),
        })
    }
}

impl Target {
    /// The set and rank of the file whose open chunk decides this target.
    pub fn file(&self) -> Option<(&str, usize)> {
        match self {
            Self::Primary { set, rank }
            | Self::Secondary { set, rank }
            | Self::Replicas { set, rank, .. } => Some((set, *rank)),
            _ => None,
        }
    }

    pub fn is_servers(&self) -> bool {
        self.file().is_some() || matches!(self, Self::Servers(_) | Self::Rack(_) | Self::AllServers)
    }

    pub fn is_coordinators(&self) -> bool {
        matches!(self, Self::Leader | Self::Follower | Self::Coordinators)
    }

    pub fn is_clients(&self) -> bool {
        matches!(self, Self::Clients | Self::Producers { .. })
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        if let Some((set, rank)) = self.file() {
            let files = scenario.files[scenario.set_named(set)?].count;
            ensure!(rank < files, "{set:?} has only {files} files");
        }
        let cluster = &scenario.cluster;
        match self {
            Self::Replicas { count, .. } => ensure!(*count <= 3, "a chunk has only three replicas"),
            Self::Servers(count) => ensure!(*count <= cluster.servers, "there aren't {count} servers"),
            Self::Rack(rack) => ensure!(*rack < cluster.racks, "there is no rack {rack}; they count from 0"),
            Self::Follower => ensure!(cluster.coordinators > 1, "a lone coordinator has no follower"),
            Self::Producers { group, count } => {
                let found = scenario.producers.iter().find(|producers| producers.name == *group);
                let found = found.with_context(|| format!("no producers are named {group:?}"))?;
                ensure!(*count <= found.count, "{group:?} has only {} producers", found.count);
            }
            _ => {}
        }
        Ok(())
    }
}
