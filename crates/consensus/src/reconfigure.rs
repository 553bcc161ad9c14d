//! The leader keeps the membership in step with which members are alive (S17, S18).
//!
//! Every change of voters goes through joint consensus, so that whoever hears of the newest membership knows every
//! quorum that could still form.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use protocol::Addr;
use runtime::Instant;

use crate::StateMachine;
use crate::leadership::Term;
use crate::member::Member;
use crate::membership::{MemberIds, Membership, quorum};
use crate::messages::JoinCluster;
use crate::raft_types::RaftId;
use crate::restart_recovery::WARN_INTERVAL;
use crate::status::MemberStatuses;

/// What the leader knows of the members.
#[derive(Debug, Default)]
pub struct MemberLiveness {
    pub gone: MemberIds,
    /// Silent for long enough to be demoted.
    pub absent: MemberIds,
    /// Restarted members can then go on without an absent one, so none is demoted. A learner couldn't help to elect a leader.
    pub has_witnesses: bool,
    /// Answering, and up to date.
    pub caught_up: MemberIds,
    /// The Raft id that answers at each address, if that member is blank or in this cluster.
    pub occupants: BTreeMap<Addr, RaftId>,
}

/// The next step toward a membership in which the members that are alive and caught up vote, and no others do.
pub fn next_membership(
    membership: &Membership,
    leader: RaftId,
    liveness: &MemberLiveness,
) -> Option<Membership> {
    let with = |voter_sets| Some(Membership { voter_sets, ..membership.clone() });
    let voters = match &membership.voter_sets[..] {
        [voters] => voters,
        // A change that would leave out the leader was begun by an earlier one, for reasons that no longer hold.
        joint => return with(vec![joint.iter().rev().find(|voters| voters.contains(&leader))?.clone()]),
    };
    let deserves_vote =
        |id: &RaftId| (voters.contains(id) || liveness.caught_up.contains(id)) && !liveness.gone.contains(id);
    let mut wanted: MemberIds = membership.members.keys().copied().filter(deserves_vote).collect();
    for absent in liveness.absent.iter().filter(|_| !liveness.has_witnesses) {
        let others = &wanted - &MemberIds::from([*absent]);
        if may_demote_to(&others, membership) {
            wanted = others;
        }
    }
    wanted.extend(stand_ins(&wanted, voters, membership, liveness));
    if wanted != *voters {
        return with(vec![voters.clone(), wanted]);
    }
    let occupant = |id: &RaftId, addr| match liveness.occupants.get(addr) {
        Some(new) if !voters.contains(id) && !membership.members.contains_key(new) => *new,
        _ => *id,
    };
    let members = membership.members.iter().map(|(id, addr)| (occupant(id, addr), addr.clone())).collect();
    (members != membership.members).then(|| Membership { members, ..membership.clone() })
}

/// Whether absence may leave only these voters. Their quorum must be as large as that of all the members, so that a
/// change is on as many disks as the operator chose. They must also be able to lose one more, which rules out two.
fn may_demote_to(voters: &MemberIds, membership: &Membership) -> bool {
    let everyone = membership.members.keys().copied().collect();
    quorum(voters) >= quorum(&everyone) && quorum(voters) < voters.len()
}

/// The members that are out of service, but must count as voters if `wanted` isn't to have a smaller quorum. With two
/// of five disks gone, one of the two counts until another member has caught up, and a change still takes three disks.
///
/// One address is always left free for a new member. There are none if `wanted` couldn't make that quorum by itself.
fn stand_ins(
    wanted: &MemberIds,
    voters: &MemberIds,
    membership: &Membership,
    liveness: &MemberLiveness,
) -> Vec<RaftId> {
    let kept_quorum =
        quorum(voters).min(membership.members.len().div_ceil(2)).max(membership.disks_per_change_min());
    if wanted.len() < kept_quorum {
        return Vec::new();
    }
    let is_out = |id: &RaftId| liveness.gone.contains(id) || liveness.absent.contains(id);
    let has_successor = |id| liveness.occupants.get(&membership.members[&id]).is_some_and(|new| *new != id);
    let mut out: Vec<_> =
        membership.members.keys().copied().filter(|id| is_out(id) && !wanted.contains(id)).collect();
    out.sort_by_key(|id| (has_successor(*id), !voters.contains(id)));
    out.truncate((2 * (kept_quorum - 1)).saturating_sub(wanted.len()));
    out
}

pub struct Follower {
    /// When the last call that it answered in this term was made.
    pub answered: Option<Instant>,
    pub matched: Option<u64>,
}

impl<M: StateMachine> Member<M> {
    pub async fn reconcile_membership(&self, term: &Term<M>) -> Infallible {
        let began = runtime::now();
        let (mut changed, mut last_warning) = (began, began);
        loop {
            // A follower that has matched this index by the end of the sleep counts as caught up.
            let applied = self.state.applied.borrow().0;
            let changed_recently = changed.elapsed() < self.config().check_quorum_timeout;
            let interval = self.config().heartbeat_interval;
            runtime::sleep(if changed_recently { interval / 4 } else { interval * 4 }).await;
            let statuses = self.poll_statuses().await;
            self.admit_blank_members(&statuses).await;
            let mut running = self.followers(term);
            running
                .retain(|id, _| statuses.of(*id).is_some_and(|status| status.active && !status.is_disk_hung));
            term.stalls.lock().update(running, applied, runtime::now());

            match term.check_disks() {
                Err(_) if last_warning.elapsed() < WARN_INTERVAL => {}
                checked => {
                    last_warning = runtime::now();
                    checked.unwrap_or_else(|refusal| tracing::warn!("{refusal}"));
                }
            }

            let _changing = term.changing_membership.lock().await;
            let liveness = self.liveness(term, &statuses, began, applied);
            while let Some(current) = self.peers.log.membership()
                && let Some(next) = next_membership(&current.membership, self.peers.me, &liveness)
            {
                log_voter_changes(&current.membership, &next, &liveness);
                changed = runtime::now();
                if term.replace_membership(&current, next).await.is_err() {
                    break;
                }
            }
        }
    }

    async fn admit_blank_members(&self, statuses: &MemberStatuses) {
        let (Some(&cluster), Some(logged)) = (self.cluster.get(), self.peers.log.membership()) else {
            return;
        };
        let blanks = statuses
            .0
            .iter()
            .filter(|(addr, found)| found.cluster.is_none() && logged.membership.id_at(addr).is_some());
        join_all(blanks.map(async |(addr, blank)| {
            let join_cluster =
                JoinCluster { member: blank.id, cluster, generation: self.generation(), peers: self.addrs() };
            self.peers.control.call(addr, &join_cluster, self.peers.call_timeout()).await
        }))
        .await;
    }

    fn liveness(
        &self,
        term: &Term<M>,
        statuses: &MemberStatuses,
        began: Instant,
        applied: u64,
    ) -> MemberLiveness {
        let mut liveness =
            MemberLiveness { gone: self.peers.gone.lock().clone(), ..MemberLiveness::default() };
        liveness.has_witnesses = self.state.live.read().machine.witness_offset().is_some();
        liveness.caught_up.insert(self.peers.me);
        for (id, follower) in self.followers(term) {
            let silence = follower.answered.unwrap_or(began).elapsed();
            let is_present = statuses.of(id).is_some_and(|status| status.active);
            if silence > self.config().demotion_timeout {
                liveness.absent.insert(id);
            } else if is_present
                && silence < self.config().check_quorum_timeout
                && follower.matched >= Some(applied)
            {
                liveness.caught_up.insert(id);
            }
        }
        let ours = statuses.0.iter().filter(|(_, found)| self.may_admit(found));
        liveness.occupants = ours.map(|(addr, found)| (addr.clone(), found.id)).collect();
        liveness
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

fn log_voter_changes(old: &Membership, new: &Membership, liveness: &MemberLiveness) {
    if let [from, to] = &new.voter_sets[..] {
        for id in from.symmetric_difference(to) {
            let addr = &old.members[id];
            if to.contains(id) {
                tracing::info!(%addr, "a coordinator has caught up, and now votes");
            } else if liveness.gone.contains(id) {
                runtime::cover("a coordinator whose disk is gone loses its vote");
                tracing::warn!(%addr, "a coordinator's disk is gone; it will rejoin as a learner");
            } else {
                runtime::cover("an absent coordinator is demoted");
                tracing::warn!(%addr, "a coordinator has stayed away, and won't vote until it is back");
            }
        }
    }
}
