//! Polling the members for their status.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use protocol::{Addr, ClusterId};
use rpc::{Identity, Pool};

use crate::messages::{GetStatus, MemberStatus};
use crate::raft_types::{Generation, LoggedMembership, RaftId};

/// Sends [`GetStatus`]. Its connections name no cluster, so that a node of the wrong one can be told from one that is
/// down. They allow aliases, since an operator gives some of the addresses.
pub struct StatusClient {
    pub pool: Pool,
    timeout: Duration,
}

/// The replies to one poll, by address.
#[derive(Clone, Debug, Default)]
pub struct MemberStatuses(pub BTreeMap<Addr, MemberStatus>);

impl StatusClient {
    pub fn new(identity: &Identity, timeout: Duration) -> Self {
        let identity = Identity::outsider().with(identity.credentials()).to_coordinators();
        Self { pool: Pool::new(identity.allowing_aliases(true)), timeout }
    }

    pub async fn ask(&self, addrs: BTreeSet<Addr>) -> MemberStatuses {
        let asking = addrs.into_iter().map(async |addr| {
            let status = self.pool.call(&addr, &GetStatus, self.timeout).await.ok()?;
            if status.addr != addr {
                self.pool.forget(&addr);
            }
            Some((addr, status))
        });
        MemberStatuses(join_all(asking).await.into_iter().flatten().collect())
    }
}

impl MemberStatuses {
    pub fn of(&self, member: RaftId) -> Option<&MemberStatus> {
        self.0.values().find(|status| status.id == member)
    }

    /// Drops the answers that came from the wrong node. A member's address is never an alias, so a node of another name
    /// that answers there has only been given its IP address, and says nothing of that member's disk.
    pub fn drop_wrong_nodes(&mut self, members: &[Addr]) {
        self.0.retain(|addr, status| status.addr == *addr || !members.contains(addr));
    }

    /// Whether a process that advertises `member`'s address has another disk.
    pub fn is_gone(&self, member: RaftId, addr: &Addr) -> bool {
        self.0.get(addr).is_some_and(|status| status.id != member && status.addr == *addr)
    }

    /// Forgets what members of other generations said of their logs, which can't be compared with ours.
    pub fn disregard_logs_outside(&mut self, generation: Generation) {
        for status in self.0.values_mut().filter(|status| status.generation != generation) {
            (status.vote, status.last, status.membership) = (None, None, None);
        }
    }

    pub fn within(&self, cluster: ClusterId) -> impl Iterator<Item = &MemberStatus> {
        self.0.values().filter(move |status| status.cluster == Some(cluster))
    }

    pub fn newest_membership(&self, cluster: ClusterId) -> Option<&LoggedMembership> {
        self.within(cluster).filter_map(|status| status.membership.as_ref()).max_by_key(|logged| logged.since)
    }
}
