//! Asking every address where it stands.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use protocol::{Addr, ClusterId};
use rpc::{Identity, Pool};

use crate::history::{DatedMembership, RaftId};
use crate::messages::{Standing, Survey};

/// Its connections name no cluster, so that a node of the wrong one can be told from one that is down.
pub struct Surveyor {
    pub pool: Pool,
    limit: Duration,
}

/// The answers to one survey.
#[derive(Clone, Debug, Default)]
pub struct Findings(pub BTreeMap<Addr, Standing>);

impl Surveyor {
    pub fn new(identity: &Identity, limit: Duration) -> Self {
        Self { pool: Pool::new(Identity::default().with(identity.credentials()).to_coordinators()), limit }
    }

    pub async fn ask(&self, addrs: BTreeSet<Addr>) -> Findings {
        let asking = addrs.into_iter().map(async |addr| {
            let standing = self.pool.call(&addr, &Survey, self.limit).await.ok()?;
            Some((addr, standing))
        });
        Findings(join_all(asking).await.into_iter().flatten().collect())
    }
}

impl Findings {
    pub fn of(&self, member: RaftId) -> Option<&Standing> {
        self.0.values().find(|standing| standing.id == member)
    }

    /// Whether something other than `member` answered at its address.
    pub fn is_gone(&self, member: RaftId, addr: &Addr) -> bool {
        self.0.get(addr).is_some_and(|standing| standing.id != member)
    }

    pub fn within(&self, cluster: ClusterId) -> impl Iterator<Item = &Standing> {
        self.0.values().filter(move |standing| standing.cluster == Some(cluster))
    }

    pub fn newest_membership(&self, cluster: ClusterId) -> Option<&DatedMembership> {
        self.within(cluster)
            .filter_map(|standing| standing.membership.as_ref())
            .max_by_key(|dated| dated.since)
    }
}
