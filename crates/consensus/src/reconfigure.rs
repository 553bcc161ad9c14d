//! The leader keeps the membership in step with who is really there (S17, S18).
//!
//! Every change of voters goes through a joint membership, so that whoever hears of the newest membership knows every
//! quorum that could still form.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use protocol::Addr;
use runtime::Instant;

use crate::Machine;
use crate::history::RaftId;
use crate::leadership::Term;
use crate::member::Member;
use crate::membership::{Ids, Membership};
use crate::messages::Enlist;
use crate::survey::Findings;

/// What the leader knows of the members.
#[derive(Debug, Default)]
pub struct Info {
    pub gone: Ids,
    /// Silent for long enough to be demoted.
    pub away: Ids,
    /// Answering, and up to date.
    pub caught_up: Ids,
    /// Who is at each address, if it is blank or one of ours.
    pub occupants: BTreeMap<Addr, RaftId>,
}

/// The next step toward a membership in which those who are present vote, and nobody else does.
pub fn next_membership(membership: &Membership, leader: RaftId, info: &Info) -> Option<Membership> {
    let with = |electorates| Some(Membership { electorates, ..membership.clone() });
    let voters = match &membership.electorates[..] {
        [voters] => voters,
        // A change that would leave out the leader was begun by an earlier one, on facts that no longer hold.
        joint => return with(vec![joint.iter().rev().find(|voters| voters.contains(&leader))?.clone()]),
    };
    let deserves_vote =
        |id: &RaftId| (voters.contains(id) || info.caught_up.contains(id)) && !info.gone.contains(id);
    let mut wanted: Ids = membership.members.keys().copied().filter(deserves_vote).collect();
    // A lone voter would be a single point of failure for as long as the others stayed away.
    if wanted.difference(&info.away).count() >= 2 {
        wanted = &wanted - &info.away;
    }
    if wanted != *voters {
        return with(vec![voters.clone(), wanted]);
    }
    let occupant = |id: &RaftId, addr| match info.occupants.get(addr) {
        Some(new) if !voters.contains(id) && !membership.members.contains_key(new) => *new,
        _ => *id,
    };
    let members = membership.members.iter().map(|(id, addr)| (occupant(id, addr), addr.clone())).collect();
    (members != membership.members).then(|| Membership { members, ..membership.clone() })
}

pub struct Follower {
    /// When the last call that it answered in this term was made.
    pub answered: Option<Instant>,
    pub matched: Option<u64>,
}

impl<M: Machine> Member<M> {
    pub async fn tend_membership(&self, term: &Term<M>) -> Infallible {
        let began = runtime::now();
        let mut changed = began;
        loop {
            // Whoever has this much by the end of the pause is keeping up.
            let applied = self.state.applied.borrow().0;
            let is_unsettled = changed.elapsed() < self.config().check_quorum_timeout;
            let interval = self.config().heartbeat_interval;
            runtime::sleep(if is_unsettled { interval / 4 } else { interval * 4 }).await;
            let heard = self.survey().await;
            self.enlist_blanks(&heard).await;

            let _changing = term.changing_membership.lock().await;
            let info = self.info(term, &heard, began, applied);
            while let Some(current) = self.peers.log.membership()
                && let Some(next) = next_membership(&current.membership, self.peers.me, &info)
            {
                report(&current.membership, &next, &info);
                changed = runtime::now();
                if term.replace_membership(&current, next).await.is_err() {
                    break;
                }
            }
        }
    }

    async fn enlist_blanks(&self, heard: &Findings) {
        let (Some(&cluster), Some(dated)) = (self.cluster.get(), self.peers.log.membership()) else { return };
        let blanks = heard
            .0
            .iter()
            .filter(|(addr, found)| found.cluster.is_none() && dated.membership.id_at(addr).is_some());
        join_all(blanks.map(async |(addr, blank)| {
            let enlist = Enlist { member: blank.id, cluster, peers: self.addrs() };
            self.peers.control.call(addr, &enlist, self.peers.call_time()).await
        }))
        .await;
    }

    fn info(&self, term: &Term<M>, heard: &Findings, began: Instant, applied: u64) -> Info {
        let mut info = Info { gone: self.peers.gone.lock().clone(), ..Info::default() };
        info.caught_up.insert(self.peers.me);
        for (id, follower) in self.followers(term) {
            let silence = follower.answered.unwrap_or(began).elapsed();
            let is_present = heard.of(id).is_some_and(|standing| standing.active);
            if silence > self.config().demotion_timeout {
                info.away.insert(id);
            } else if is_present
                && silence < self.config().check_quorum_timeout
                && follower.matched >= Some(applied)
            {
                info.caught_up.insert(id);
            }
        }
        let ours = heard
            .0
            .iter()
            .filter(|(_, found)| found.cluster.is_none_or(|theirs| Some(&theirs) == self.cluster.get()));
        info.occupants = ours.map(|(addr, found)| (addr.clone(), found.id)).collect();
        info
    }

    pub fn followers(&self, term: &Term<M>) -> BTreeMap<RaftId, Follower> {
        let metrics = term.raft.metrics().borrow_watched().clone();
        let heartbeats = metrics.heartbeat.unwrap_or_default();
        let others = metrics.replication.into_iter().flatten().filter(|(id, _)| *id != self.peers.me);
        let follower = |(id, matched): (RaftId, Option<openraft::LogId<_>>)| {
            let answered = heartbeats.get(&id).copied().flatten().map(|at| at.into_inner().into());
            (id, Follower { answered, matched: matched.map(|id| id.index) })
        };
        others.map(follower).collect()
    }
}

fn report(old: &Membership, new: &Membership, info: &Info) {
    if let [from, to] = &new.electorates[..] {
        for id in from.symmetric_difference(to) {
            let addr = &old.members[id];
            if to.contains(id) {
                tracing::info!(%addr, "a coordinator has caught up, and now votes");
            } else if info.gone.contains(id) {
                runtime::cover("a coordinator whose disk is gone loses its vote");
                tracing::warn!(%addr, "a coordinator's disk is gone; it will rejoin as a learner");
            } else {
                runtime::cover("an absent coordinator is demoted");
                tracing::warn!(%addr, "a coordinator has stayed away, and won't vote until it is back");
            }
        }
    }
}
