//! Learning the cluster's level and each node's release, and finalizing an upgrade.
//!
//! These requests are needed before the upgrade is finalized, so they carry no [`Added`](crate::level::Added).

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::level::Level;
use crate::{Addr, Refusal, Role, TokenId};

requests! {
    790: GetLevel => Level, |_| Anyone, reads 0;
    791: GetRelease => Release, |_| Operator, reads 0;
    792: GetUpgrade => Upgrade, |_| Observer, waits GetUpgrade::SURVEY_TIMEOUT, reads super::REPORT_BYTES;
    793: Finalize => (), |_| Operator, waits Finalize::SURVEY_TIMEOUT, repeatable "the level only rises";
    794: ListOldClients => Vec<OldClient>, |_| Coordinator, reads 64 << 10;
    795: Supports => (), |_| Anyone, reads 0;
}

/// Asks any node for the cluster's level, as far as that node knows it.
///
/// A node also sends this reply unasked, ahead of its reply to any request that was sent below its level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetLevel;

/// Tells a node the newest level that the caller supports, so that the node can list the clients that finalizing would
/// shut out. Releases before level 2 refuse it, and the caller ignores the answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Supports {
    pub level: Level,
}

/// Asks any node which program it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRelease;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.2.0`.
    pub version: String,
    /// The newest level that the program supports.
    pub supports: Level,
    /// The cluster's level, as far as the node knows it.
    pub level: Level,
}

impl Release {
    pub fn of_this_program(level: Level) -> Self {
        Self { version: env!("CARGO_PKG_VERSION").to_owned(), supports: Level::NEWEST, level }
    }
}

/// Asks the leader how far an upgrade has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetUpgrade;

impl GetUpgrade {
    /// How long the leader spends asking nodes for their releases. It remembers each server's until that restarts.
    pub const SURVEY_TIMEOUT: Duration = Duration::from_millis(800);
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    pub level: Level,
    /// The coordinators, and then the chunkservers.
    pub nodes: Vec<NodeRelease>,
    /// The most recently seen come first.
    pub old_clients: Vec<OldClient>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRelease {
    pub addr: Addr,
    pub role: Role,
    /// `None` if the node didn't answer, or is down.
    pub release: Option<Release>,
    /// It is a chunkserver that has missed its heartbeats.
    pub is_down: bool,
}

impl NodeRelease {
    pub fn version(&self) -> Option<&str> {
        Some(&self.release.as_ref()?.version)
    }
}

impl Upgrade {
    /// How many nodes are known to run each version.
    pub fn versions(&self) -> BTreeMap<&str, usize> {
        let mut counts = BTreeMap::new();
        self.nodes.iter().filter_map(NodeRelease::version).for_each(|it| *counts.entry(it).or_default() += 1);
        counts
    }

    /// Refuses unless every coordinator, and every server that isn't down, is known to support `level`.
    pub fn check_all_support(&self, level: Level) -> Result<(), Refusal> {
        let running = || self.nodes.iter().filter(|node| !node.is_down);
        let is_old = |node: &&NodeRelease| node.release.as_ref().is_some_and(|it| it.supports < level);
        if let Some(old) = name_first(running().filter(is_old)) {
            return Err(Refusal::Invalid(format!(
                "an older release still runs on {old}; upgrade every node first, and see `tallyfs upgrade status`"
            )));
        }
        name_first(running().filter(|node| node.release.is_none())).map_or(Ok(()), |silent| {
            Err(Refusal::Unavailable(format!(
                "{silent} didn't answer, and may run an older release; start every coordinator, or use `tallyfs \
                 member remove` on one that is gone for good, and try again"
            )))
        })
    }
}

fn name_first<'a>(mut nodes: impl Iterator<Item = &'a NodeRelease>) -> Option<String> {
    let NodeRelease { role, addr, .. } = nodes.next()?;
    Some(match nodes.count() {
        0 => format!("the {role} at {addr}"),
        more => format!("the {role} at {addr} and {more} more"),
    })
}

/// Raises the cluster's level for good. It is no error if the cluster has reached that level already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finalize {
    pub level: Level,
}

impl Finalize {
    /// How long the leader spends asking every node for its release again.
    pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);
}

/// Asks a coordinator which clients of the previous release have called it in the last [`OldClient::MAX_AGE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListOldClients;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldClient {
    pub ip: IpAddr,
    /// The last token that an old client has shown from there.
    pub token: Option<TokenId>,
    pub silent_for: Duration,
}

impl OldClient {
    pub const MAX_AGE: Duration = Duration::from_secs(10 * 60);
    /// The most addresses that one coordinator remembers.
    pub const COUNT_MAX: usize = 1000;
}
