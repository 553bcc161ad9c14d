//! Giving way to a member that servers can reach, when they can't reach this one.
//!
//! Raft keeps a leader for as long as its quorum answers. A server that can't get through to it comes back to the
//! other members again and again, so the sign is that they turn away far more servers than the leader sees.
//! Clients have no say: followers [relay](super::relay) for those that can't reach the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use protocol::Addr;
use protocol::messages::members::CountServerCalls;
use rpc::Pool;

use super::Leader;

/// A caller is turned away once on its way to the leader, so it takes a few, and a few intervals, to mean anything.
const LEAST_TURNED_AWAY: u64 = 3;
const LEAST_INTERVALS: u32 = 3;

/// The intervals in a row in which servers have mostly failed to get here.
#[derive(Default)]
struct Drought {
    intervals: u32,
    arrived: u64,
    turned_away: BTreeMap<Addr, u64>,
}

impl Drought {
    /// Takes in one interval's calls, and gives the member to hand over to, if it has come to that.
    fn note(&mut self, arrived: u64, turned_away: impl Iterator<Item = (Addr, u64)>) -> Option<Addr> {
        turned_away.for_each(|(member, calls)| *self.turned_away.entry(member).or_default() += calls);
        (self.intervals, self.arrived) = (self.intervals + 1, self.arrived + arrived);
        let (member, most) = self.turned_away.iter().max_by_key(|(_, calls)| **calls)?;
        if *most <= 2 * self.arrived {
            *self = Self::default();
        } else if *most >= LEAST_TURNED_AWAY && self.intervals >= LEAST_INTERVALS {
            let member = member.clone();
            *self = Self::default();
            return Some(member);
        }
        None
    }
}

impl Leader {
    /// `count_calls` is what this member would answer to [`CountServerCalls`].
    pub async fn stay_within_reach(self: Arc<Self>, count_calls: impl Fn() -> u64) {
        let (pool, interval) = (Pool::new(self.identity.to_coordinators()), self.config.heartbeat_interval);
        let (mut ours, mut theirs) = (count_calls(), BTreeMap::<Addr, u64>::new());
        let mut drought = Drought::default();
        loop {
            runtime::sleep(interval).await;
            let others = self.consensus.members().into_iter().filter(|member| *member != self.addr);
            let ask = async |member: Addr| {
                let calls = pool.call(&member, &CountServerCalls, interval / 4).await.ok()?;
                Some((member, calls))
            };
            let answers = join_all(others.map(ask)).await.into_iter().flatten().collect();
            let before = std::mem::replace(&mut theirs, answers);
            let ours_before = std::mem::replace(&mut ours, count_calls());

            let turned_away = theirs
                .iter()
                .filter_map(|(member, now)| Some((member.clone(), now.saturating_sub(*before.get(member)?))));
            if let Some(member) = drought.note(ours - ours_before, turned_away) {
                runtime::cover("a leader that is out of reach gives way");
                tracing::warn!(%member, "servers can't reach this leader, so it is handing over");
                self.consensus.transfer_leadership_to(&member).await;
            }
        }
    }
}
