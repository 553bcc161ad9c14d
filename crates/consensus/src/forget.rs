//! `tallyfs member forget`, which declares a member's disk destroyed. It needs no leader, so the running members keep the
//! declaration in memory, until they have a leader and it changes the membership.

use std::sync::Arc;

use futures::future::join_all;
use protocol::messages::members::{Absence, ForgetMember, GetAbsence, OverMembers};
use protocol::{Addr, Refusal};
use rpc::Router;
use rpc::audit::Audit;

use crate::StateMachine;
use crate::admin::newest_membership;
use crate::member::Member;
use crate::member_revisions::revision_at;
use crate::membership::{MemberIds, Membership};
use crate::messages::{DiskDestroyed, MemberStatus};
use crate::raft_types::{Ballot, EntryId, RaftId};
use crate::status::MemberStatuses;

pub fn add_routes<M: StateMachine>(member: &Arc<Member<M>>, router: &mut Router) {
    router.call(member, get_absence).call(member, disk_destroyed);
    router.call_as(member, async |member, request: OverMembers<ForgetMember, Absence>, caller| {
        let audit = Audit::begin(&request, caller, || None);
        audit.end(forget(member, request).await)
    });
}

async fn get_absence<M: StateMachine>(
    member: Arc<Member<M>>,
    GetAbsence { addr }: GetAbsence,
) -> Result<Absence, Refusal> {
    let (statuses, membership) = newest_membership(&member).await?;
    let unknown = || Refusal::Invalid(format!("{addr} is not a coordinator; see `tallyfs member list`"));
    let id = membership.id_at(&addr).ok_or_else(unknown)?;
    check_is_absent(&statuses, id, &addr)?;
    let witnesses = witnesses(&statuses, &membership, id);
    let newest = witnesses.iter().filter_map(|witness| witness.last).max();
    Ok(Absence {
        member: id.0,
        witnesses: witnesses.iter().map(|witness| witness.incarnation).collect(),
        newest: newest.map(|entry| (revision_at(Some(entry)), entry.ballot.candidate.0)),
    })
}

async fn forget<M: StateMachine>(
    member: Arc<Member<M>>,
    OverMembers { seen, change: ForgetMember { addr, accept_loss } }: OverMembers<ForgetMember, Absence>,
) -> Result<Option<String>, Refusal> {
    let (mut statuses, membership) = newest_membership(&member).await?;
    let id = RaftId(seen.member);
    if membership.id_at(&addr) != Some(id) {
        // It has been replaced or removed, so nobody waits for it. Its successor is another member.
        return Ok(None);
    }
    check_is_absent(&statuses, id, &addr)?;
    let witnesses = witnesses(&statuses, &membership, id);
    let are_all_running =
        seen.witnesses.iter().all(|seen| witnesses.iter().any(|witness| witness.incarnation == *seen));
    if !are_all_running || may_have_been_back(&seen, &witnesses) {
        return answer_overtaken(&member, id, &addr, accept_loss);
    }
    statuses.0.retain(|_, status| status.id != id);
    announce(&member, &statuses, DiskDestroyed { seen: seen.clone(), loss_accepted: false }).await;
    if accept_loss {
        let gone = member.peers.gone.lock().clone();
        if let Err(obstacle) = check_loss_can_be_accepted(&statuses, &membership, &gone) {
            return Ok(Some(obstacle));
        }
        // What is given up is whatever the survivors lack, whichever of the others held it.
        let accept = |id: RaftId| {
            let seen = Absence { member: id.0, ..seen.clone() };
            announce(&member, &statuses, DiskDestroyed { seen, loss_accepted: true })
        };
        join_all(gone.into_iter().map(accept)).await;
    }
    Ok(None)
}

/// A resend finds that the members have moved on, as its first copy let them.
fn answer_overtaken<M: StateMachine>(
    member: &Member<M>,
    id: RaftId,
    addr: &Addr,
    accept_loss: bool,
) -> Result<Option<String>, Refusal> {
    let asked_for = if accept_loss { &member.peers.loss_accepted } else { &member.peers.gone };
    if asked_for.lock().contains(&id) {
        return Ok(None);
    }
    Err(Refusal::Invalid(format!(
        "a coordinator has stopped, or {addr} may have been back, since this change looked, so it was not made; see \
         `tallyfs member list`, and try again"
    )))
}

/// This message may be late too, so its receiver judges it again by what it knows itself.
async fn disk_destroyed<M: StateMachine>(
    member: Arc<Member<M>>,
    DiskDestroyed { seen, loss_accepted }: DiskDestroyed,
) -> Result<(), Refusal> {
    if !may_have_been_back(&seen, &[&member.status()]) {
        member.peers.forget(RaftId(seen.member), loss_accepted);
    }
    Ok(())
}

/// Whether the absent member may have acknowledged an entry that is newer than any that the caller saw (S22). It hasn't if
/// there is no such entry, or if one leader has made them all, and has had no such answer from it.
fn may_have_been_back(seen: &Absence, witnesses: &[&MemberStatus]) -> bool {
    let newest_now = witnesses.iter().filter_map(|witness| witness.last).max();
    let Some((revision, leader)) = seen.newest else { return newest_now.is_some() };
    let ballot = Ballot { term: revision.term, candidate: RaftId(leader) };
    let vouches = |witness: &&MemberStatus| {
        witness.id == ballot.candidate
            && seen.witnesses.contains(&witness.incarnation)
            && witness.matched.get(&RaftId(seen.member)).is_none_or(|index| *index <= revision.index)
    };
    let later = newest_now.filter(|now| *now > EntryId { ballot, index: revision.index });
    later.is_some_and(|now| now.ballot != ballot || !witnesses.iter().any(vouches))
}

fn witnesses<'a>(
    statuses: &'a MemberStatuses,
    membership: &Membership,
    absent: RaftId,
) -> Vec<&'a MemberStatus> {
    membership.members.keys().filter(|id| **id != absent).filter_map(|id| statuses.of(*id)).collect()
}

fn check_is_absent(statuses: &MemberStatuses, id: RaftId, addr: &Addr) -> Result<(), Refusal> {
    if statuses.of(id).is_some_and(|status| !status.is_disk_hung) {
        return Err(Refusal::Invalid(format!(
            "{addr} is running and has its data; to take it out, use `tallyfs member remove`"
        )));
    }
    Ok(())
}

async fn announce<M: StateMachine>(member: &Member<M>, statuses: &MemberStatuses, destroyed: DiskDestroyed) {
    member.peers.forget(RaftId(destroyed.seen.member), destroyed.loss_accepted);
    let timeout = member.config().status_timeout;
    let others = statuses.0.keys().filter(|other| **other != member.options.addr);
    join_all(others.map(|other| member.peers.control.call(other, &destroyed, timeout))).await;
}

/// The survivors will rewrite history past their own logs, so no member may be left that could hold more of it.
fn check_loss_can_be_accepted(
    statuses: &MemberStatuses,
    membership: &Membership,
    gone: &MemberIds,
) -> Result<(), String> {
    let newest = membership.voters().into_iter().filter_map(|id| statuses.of(id)?.last).max();
    membership.members.iter().try_for_each(|(id, addr)| match statuses.of(*id) {
        None if !gone.contains(id) => Err(format!("{addr} may still have its data; start it, or forget it too")),
        Some(learner) if learner.last > newest => Err(format!(
            "the learner at {addr} is ahead of every surviving voter; keep a copy of its directory, and empty it"
        )),
        _ => Ok(()),
    })
}
