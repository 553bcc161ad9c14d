//! The handlers of the RPCs between members.

use std::any::Any;
use std::sync::Arc;

use protocol::Refusal;
use protocol::messages::reach::NodeName;
use protocol::wire::decode_at;
use rpc::Router;

use crate::member::Member;
use crate::membership::MemberIds;
use crate::messages::{
    AppendEntries, AppendEntriesReply, Bootstrap, GetStatus, InstallSnapshotEnd, InstallSnapshotPiece,
    JoinCluster, MeasureCpu, MemberReply, RaftMessage, RequestVote, ToMember, TransferLeader, VoteReply,
};
use crate::raft::Raft;
use crate::raft_types::{Ballot, Content, Entry, EntryId, Generation, Vote};
use crate::{StateMachine, starvation};

pub fn add<M: StateMachine>(member: &Arc<Member<M>>, router: &mut Router) {
    router
        .identify_as(NodeName { addr: member.options.addr.clone(), is_coordinator: true })
        .call(member, async |member, _: GetStatus| member.disk().map(|_| member.status()))
        .call(member, async |_, MeasureCpu| starvation::measure_cpu().await)
        .call(member, bootstrap)
        .call(member, join_cluster);
    if let Ok(disk) = member.disk() {
        member.peers.renewals.add_route(router, member.peers.me, &member.peers.log, &disk.directory);
    }
    add_raft(member, router, append_entries);
    add_raft(member, router, request_vote);
    add_raft(member, router, transfer_leader);
    add_raft(member, router, install_snapshot_piece);
    add_raft(member, router, install_snapshot_end);
}

/// Adds a route that passes a message to Raft only if it is for this member's Raft id (S17), and only after restart
/// recovery (S18).
fn add_raft<
    M: StateMachine,
    T: RaftMessage,
    F: Future<Output = Result<T::Reply, Refusal>> + Send + 'static,
>(
    member: &Arc<Member<M>>,
    router: &mut Router,
    handler: fn(Arc<Member<M>>, Raft<M>, T) -> F,
) {
    router.call(member, move |member, request: ToMember<T>| async move {
        if request.member != member.peers.me {
            return Ok(MemberReply::DiskGone);
        }
        let waiting = || Refusal::Unavailable("this coordinator isn't taking part yet".to_owned());
        let raft = member.raft.get().ok_or_else(waiting)?.clone();
        let leader = (&request.message as &dyn Any).downcast_ref().map(|it: &AppendEntries| it.vote.ballot);
        if let Some(ballot) = leader {
            member.peers.renewals.note_confirmation();
            member.peers.candidacy.lock().note_leader(runtime::now());
            member.settle_divergence(ballot, request.is_history_checked);
        }
        let reply = handler(member.clone(), raft, request.message).await?;
        if let Some(ballot) = leader {
            member.peers.set_history_checked(ballot, request.is_history_checked);
        }
        let renewal_ages = Some(member.peers.renewals.ages(&member.peers.log)).into();
        Ok(MemberReply::Reply { reply, log_percent: member.peers.log_percent(), renewal_ages })
    });
}

async fn append_entries<M: StateMachine>(
    member: Arc<Member<M>>,
    raft: Raft<M>,
    append: AppendEntries,
) -> Result<AppendEntriesReply, Refusal> {
    if let Some(reply) = member.check_entries(&append).await? {
        return Ok(reply);
    }
    if !append.entries.is_empty() && member.peers.is_log_full() {
        runtime::cover("a follower's log is full");
        return Err(Refusal::Unavailable(
            "this coordinator's log is full until it takes a snapshot".to_owned(),
        ));
    }
    Ok(raft.append_entries(append.into()).await.map_err(|_| Refusal::InDoubt)?.into())
}

async fn request_vote<M: StateMachine>(
    member: Arc<Member<M>>,
    raft: Raft<M>,
    vote_request: RequestVote,
) -> Result<VoteReply, Refusal> {
    if vote_request.is_pre_vote {
        let turn = member.peers.turn_of_pre_vote(&vote_request);
        if turn > runtime::now() {
            runtime::sleep_until(turn).await;
        }
    }
    if let Some(reason) = member.peers.reason_to_refuse_vote(&vote_request) {
        return Err(Refusal::Unavailable(reason.to_owned()));
    }
    let reply = if vote_request.is_pre_vote {
        raft.pre_vote(vote_request.into()).await
    } else {
        raft.vote(vote_request.into()).await
    };
    Ok(reply.map_err(|_| Refusal::InDoubt)?.into())
}

async fn transfer_leader<M: StateMachine>(
    _: Arc<Member<M>>,
    raft: Raft<M>,
    request: TransferLeader,
) -> Result<(), Refusal> {
    let outcome = raft.handle_transfer_leader(request.into()).await.map_err(|_| Refusal::InDoubt)?;
    outcome.map_err(|error| Refusal::Unavailable(error.to_string()))
}

async fn install_snapshot_piece<M: StateMachine>(
    member: Arc<Member<M>>,
    _: Raft<M>,
    piece: InstallSnapshotPiece,
) -> Result<(), Refusal> {
    member.disk()?.receiver.piece(piece).await
}

async fn install_snapshot_end<M: StateMachine>(
    member: Arc<Member<M>>,
    raft: Raft<M>,
    end: InstallSnapshotEnd,
) -> Result<Vote, Refusal> {
    member.check_snapshot(&end).await?;
    member.disk()?.receiver.end(&raft, end).await
}

async fn bootstrap<M: StateMachine>(member: Arc<Member<M>>, request: Bootstrap) -> Result<(), Refusal> {
    if request.membership.voter_sets != [MemberIds::from([member.peers.me])] {
        return Err(restarted_meanwhile());
    }
    if decode_at::<M::Command>(*request.level, &request.first_command).is_err() {
        return Err(Refusal::Invalid(
            "the coordinator doesn't understand these settings; upgrade it".to_owned(),
        ));
    }
    let peers = request.membership.members.values().cloned().collect();
    let contents =
        [Content::Membership(request.membership), Content::command(*request.level, request.first_command)];
    let entry = |(content, index)| Entry { id: EntryId { ballot: Ballot::default(), index }, content };
    let entries = contents.into_iter().zip(0..).map(entry).collect();
    member.join(request.cluster, Generation::default(), peers, entries).await?;
    member.options.identity.raise_level(*request.level);
    Ok(())
}

async fn join_cluster<M: StateMachine>(member: Arc<Member<M>>, request: JoinCluster) -> Result<(), Refusal> {
    if request.member != member.peers.me {
        return Err(restarted_meanwhile());
    }
    member.join(request.cluster, request.generation, request.peers, Vec::new()).await?;
    member.joined.get_or_init(runtime::now);
    Ok(())
}

fn restarted_meanwhile() -> Refusal {
    Refusal::Unavailable("the coordinator has restarted since it was asked; try again".to_owned())
}
