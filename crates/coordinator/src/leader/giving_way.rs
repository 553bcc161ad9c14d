//! Giving way to a member that servers or clients can reach, when they can't reach this one.
//!
//! Raft keeps a leader for as long as its quorum answers. Whoever can't get through to it comes back to the other
//! members again and again, so the sign is that they turn away far more callers than the leader sees.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use protocol::Addr;
use protocol::messages::members::{Callers, CountCallers};
use rpc::Pool;

use super::Leader;

/// A caller is turned away once on its way to the leader, so it takes a few, and a few intervals, to mean anything.
const LEAST_TURNED_AWAY: u64 = 3;
const LEAST_INTERVALS: u32 = 3;

/// The intervals in a row in which callers of one kind have mostly failed to get here.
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
    /// `count_callers` is what this member would answer to [`CountCallers`].
    pub async fn stay_within_reach(self: Arc<Self>, count_callers: impl Fn() -> Callers) {
        let (pool, interval) = (Pool::new(self.identity.to_coordinators()), self.tuning.heartbeat_interval);
        let (mut ours, mut theirs) = (count_callers(), BTreeMap::<Addr, Callers>::new());
        let (mut of_servers, mut of_clients) = (Drought::default(), Drought::default());
        loop {
            runtime::sleep(interval).await;
            let others = self.consensus.members().into_iter().filter(|member| *member != self.addr);
            let ask = async |member: Addr| {
                let callers = pool.call(&member, &CountCallers, interval / 4).await.ok()?;
                Some((member, callers))
            };
            let answers = join_all(others.map(ask)).await.into_iter().flatten().collect();
            let before = std::mem::replace(&mut theirs, answers);
            let ours_before = std::mem::replace(&mut ours, count_callers());

            let judge = |drought: &mut Drought, kind: fn(&Callers) -> u64| {
                let turned_away = theirs.iter().filter_map(|(member, now)| {
                    Some((member.clone(), kind(now).saturating_sub(kind(before.get(member)?))))
                });
                drought.note(kind(&ours) - kind(&ours_before), turned_away)
            };
            let verdicts = [judge(&mut of_servers, |it| it.servers), judge(&mut of_clients, |it| it.clients)];
            if let Some(member) = verdicts.into_iter().flatten().next() {
                runtime::probe("a leader that is out of reach gives way");
                tracing::warn!(%member, "servers or clients can't reach this leader, so it is handing over");
                self.consensus.hand_over_to(&member).await;
            }
        }
    }
}
