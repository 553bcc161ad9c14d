//! Transferring leadership to a member that servers can reach, when they can't reach this one.
//!
//! Raft keeps a leader for as long as its quorum answers. A server that can't get through to it comes back to the
//! other members again and again, so the sign is that they turn away far more servers than the leader sees.
//! A few such servers are done without, unless the leader has too few others to grant a lease.
//! Clients aren't counted: followers [relay](super::relay) for those that can't reach the leader.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use protocol::Addr;
use protocol::messages::members::CountServerCalls;
use rpc::Pool;

use super::Leader;

/// A caller is turned away once on its way to the leader, so only several calls, over several intervals, mean anything.
const REDIRECTED_CALLS_MIN: u64 = 3;
const INTERVALS_MIN: u32 = 3;
/// One server's calls are spread over all the members, so they take a while to add up. Older calls are forgotten.
const INTERVALS_MAX: u32 = 30;

/// Counts calls over the consecutive intervals in which servers have mostly failed to reach this leader.
#[derive(Default)]
struct ReachabilityCheck {
    intervals: u32,
    arrived: u64,
    turned_away: BTreeMap<Addr, u64>,
}

impl ReachabilityCheck {
    /// Records one interval's calls, of which `arrived` count in this leader's favour. Returns the member to transfer
    /// leadership to, if it is time to.
    fn record(&mut self, arrived: u64, turned_away: impl Iterator<Item = (Addr, u64)>) -> Option<Addr> {
        turned_away.for_each(|(member, calls)| *self.turned_away.entry(member).or_default() += calls);
        (self.intervals, self.arrived) = (self.intervals + 1, self.arrived + arrived);
        let (member, most) = self.turned_away.iter().max_by_key(|(_, calls)| **calls)?;
        if *most <= 2 * self.arrived || self.intervals > INTERVALS_MAX {
            *self = Self::default();
        } else if *most >= REDIRECTED_CALLS_MIN && self.intervals >= INTERVALS_MIN {
            let member = member.clone();
            *self = Self::default();
            return Some(member);
        }
        None
    }
}

impl Leader {
    /// `count_calls` is what this member would answer to [`CountServerCalls`].
    pub async fn transfer_leadership_if_unreachable(self: Arc<Self>, count_calls: impl Fn() -> u64) {
        let (pool, interval) = (Pool::new(self.identity.to_coordinators()), self.config.heartbeat_interval);
        let (mut ours, mut theirs) = (count_calls(), BTreeMap::<Addr, u64>::new());
        let mut check = ReachabilityCheck::default();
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
            let lacks_servers = self.registry.read().lacks_servers_in_service();
            // At first the last leader turns away each server that has yet to hear of this one.
            let has_settled = self.began.elapsed() > self.config.heartbeat_timeout;
            let arrived = if lacks_servers && has_settled { 0 } else { ours - ours_before };
            if let Some(member) = check.record(arrived, turned_away) {
                runtime::cover("a leader that is out of reach transfers leadership");
                tracing::warn!(%member, "servers can't reach this leader, so it is transferring leadership");
                self.consensus.transfer_leadership_to(&member).await;
            }
        }
    }
}
