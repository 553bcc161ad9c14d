//! Answering the other members.

use std::sync::Arc;

use protocol::Refusal;
use rpc::Router;

use crate::Machine;
use crate::history::{Ballot, Content, Entry, EntryId, Vote};
use crate::member::Member;
use crate::membership::Ids;
use crate::messages::{
    Append, Appended, Canvass, Destroyed, Enlist, For, Found, HandOver, Heard, RaftMessage, SnapshotEnd,
    SnapshotPiece, Survey, Verdict,
};
use crate::raft::Raft;

pub fn add<M: Machine>(member: &Arc<Member<M>>, router: &mut Router) {
    router
        .call(member, async |member, _: Survey| member.disk().map(|_| member.standing()))
        .call(member, found)
        .call(member, enlist)
        .call(member, destroyed);
    add_raft(member, router, append);
    add_raft(member, router, canvass);
    add_raft(member, router, hand_over);
    add_raft(member, router, snapshot_piece);
    add_raft(member, router, snapshot_end);
}

/// Raft hears only what is meant for this life of the member (S17), and only once it is vouched for (S18).
fn add_raft<M: Machine, T: RaftMessage, F: Future<Output = Result<T::Reply, Refusal>> + Send + 'static>(
    member: &Arc<Member<M>>,
    router: &mut Router,
    answer: fn(Arc<Member<M>>, Raft<M>, T) -> F,
) {
    router.call(member, move |member, request: For<T>| async move {
        if request.member != member.peers.me {
            return Ok(Heard::DiskGone);
        }
        let waiting = || Refusal::Unavailable("this coordinator isn't taking part yet".to_owned());
        let raft = member.raft.get().ok_or_else(waiting)?.clone();
        answer(member, raft, request.message).await.map(Heard::Reply)
    });
}

async fn append<M: Machine>(_: Arc<Member<M>>, raft: Raft<M>, append: Append) -> Result<Appended, Refusal> {
    Ok(raft.append_entries(append.into()).await.map_err(|_| Refusal::InDoubt)?.into())
}

async fn canvass<M: Machine>(
    member: Arc<Member<M>>,
    raft: Raft<M>,
    canvass: Canvass,
) -> Result<Verdict, Refusal> {
    if let Some(objection) = member.peers.objection_to(&canvass) {
        return Err(Refusal::Unavailable(objection.to_owned()));
    }
    let verdict =
        if canvass.trial { raft.pre_vote(canvass.into()).await } else { raft.vote(canvass.into()).await };
    Ok(verdict.map_err(|_| Refusal::InDoubt)?.into())
}

async fn hand_over<M: Machine>(_: Arc<Member<M>>, raft: Raft<M>, hand_over: HandOver) -> Result<(), Refusal> {
    let outcome = raft.handle_transfer_leader(hand_over.into()).await.map_err(|_| Refusal::InDoubt)?;
    outcome.map_err(|error| Refusal::Unavailable(error.to_string()))
}

async fn snapshot_piece<M: Machine>(
    member: Arc<Member<M>>,
    _: Raft<M>,
    piece: SnapshotPiece,
) -> Result<(), Refusal> {
    member.disk()?.receiver.piece(piece).await
}

async fn snapshot_end<M: Machine>(
    member: Arc<Member<M>>,
    raft: Raft<M>,
    end: SnapshotEnd,
) -> Result<Vote, Refusal> {
    member.disk()?.receiver.end(&raft, end).await
}

async fn found<M: Machine>(member: Arc<Member<M>>, found: Found) -> Result<(), Refusal> {
    if found.membership.electorates != [Ids::from([member.peers.me])] {
        return Err(restarted_meanwhile());
    }
    if postcard::from_bytes::<M::Command>(&found.first_command).is_err() {
        return Err(Refusal::Invalid(
            "the coordinator doesn't understand these settings; upgrade it".to_owned(),
        ));
    }
    let peers = found.membership.members.values().cloned().collect();
    let contents = [Content::Membership(found.membership), Content::Command(found.first_command)];
    let entry = |(content, index)| Entry { id: EntryId { ballot: Ballot::default(), index }, content };
    member.join(found.cluster, peers, contents.into_iter().zip(0..).map(entry).collect()).await
}

async fn enlist<M: Machine>(member: Arc<Member<M>>, enlist: Enlist) -> Result<(), Refusal> {
    if enlist.member != member.peers.me {
        return Err(restarted_meanwhile());
    }
    member.join(enlist.cluster, enlist.peers, Vec::new()).await
}

async fn destroyed<M: Machine>(member: Arc<Member<M>>, destroyed: Destroyed) -> Result<(), Refusal> {
    member.peers.forget(&destroyed);
    Ok(())
}

fn restarted_meanwhile() -> Refusal {
    Refusal::Unavailable("the coordinator has restarted since it was asked; try again".to_owned())
}
