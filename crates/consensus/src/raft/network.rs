//! Implements openraft's network traits on [`Peers`].

use std::marker::PhantomData;
use std::sync::Arc;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotOf, VoteOf};
use openraft::{RaftNetworkFactory, RaftNetworkV2};

use super::apply::SnapshotSource;
use super::{Types, snapshot_transfer};
use crate::StateMachine;
use crate::messages::{AppendEntries, AppendEntriesReply, RequestVote, TransferLeader, VoteReply};
use crate::peers::{Channel, PeerAddress, Peers};
use crate::raft_types::{RaftId, SnapshotMeta, Vote};

pub struct Network<M> {
    peers: Arc<Peers>,
    machine: PhantomData<fn() -> M>,
}

pub struct PeerClient<M> {
    peers: Arc<Peers>,
    target: PeerAddress,
    /// The connections that this client's `AppendEntries` use.
    channel: Channel,
    machine: PhantomData<fn() -> M>,
}

impl<M> Network<M> {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self { peers, machine: PhantomData }
    }

    fn client(&self, id: RaftId, addr: &str, channel: Channel) -> PeerClient<M> {
        PeerClient {
            peers: self.peers.clone(),
            target: PeerAddress { id, addr: addr.into() },
            channel,
            machine: PhantomData,
        }
    }
}

impl<M: StateMachine> RaftNetworkFactory<Types> for Network<M> {
    type Network = PeerClient<M>;

    async fn new_client(&mut self, id: RaftId, addr: &String) -> PeerClient<M> {
        self.client(id, addr, Channel::Entries)
    }

    async fn new_heartbeat_client(&mut self, id: RaftId, addr: &String) -> PeerClient<M> {
        self.client(id, addr, Channel::Control)
    }
}

impl<M> PeerClient<M> {
    async fn request_vote(&self, vote_request: RequestVote) -> Result<VoteResponse<Types>, RPCError<Types>> {
        let reply =
            self.peers.request_vote(&self.target, vote_request).await.map_err(Unreachable::from_string)?;
        let vote = if reply.granted { reply.vote } else { self.without_false_win(reply.vote) };
        Ok(VoteReply { vote, ..reply }.into())
    }

    /// A peer's vote, as Raft may take it up. A vote for this member that it never cast is from another history (S17),
    /// and Raft would lead with it, and give new entries the ids of that history's. So it stands for the end of its term.
    fn without_false_win(&self, theirs: Vote) -> Vote {
        if theirs.ballot.candidate == self.peers.me && Some(theirs) > self.peers.log.vote() {
            return theirs.ballot.end_of_term();
        }
        theirs
    }
}

impl<M: StateMachine> RaftNetworkV2<Types> for PeerClient<M> {
    type SnapshotData = SnapshotSource<M>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let appended = self.peers.append_entries(&self.target, self.channel, request.into()).await;
        Ok(match appended.map_err(Unreachable::from_string)? {
            AppendEntriesReply::HigherVote(vote) => {
                AppendEntriesReply::HigherVote(self.without_false_win(vote))
            }
            reply => reply,
        }
        .into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(request.into()).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(RequestVote { is_pre_vote: true, ..request.into() }).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let told = self.peers.call(&self.target, Channel::Control, TransferLeader::from(request)).await;
        Ok(Ok(told.map_err(Unreachable::from_string)?))
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, SnapshotSource<M>>,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let SnapshotSource::Memory(machine) = snapshot.snapshot else {
            unreachable!("the current snapshot is in memory")
        };
        let (meta, ours) = (SnapshotMeta::from(snapshot.meta), vote.into());
        let sending = async {
            if self.peers.proxies_for(self.target.id).is_none() {
                return snapshot_transfer::send(&self.peers, &self.target, ours, meta, machine).await;
            }
            // The proxies need only show that they have what the snapshot covers.
            let check =
                AppendEntries { vote: ours, previous: meta.last, entries: Vec::new(), committed: None };
            self.peers.append_entries(&self.target, Channel::Entries, check).await?.vote_after(ours)
        };
        tokio::select! {
            biased;
            closed = cancelled => Err(closed.into()),
            theirs = sending => {
                let vote = self.without_false_win(theirs.map_err(Unreachable::from_string)?);
                Ok(SnapshotResponse { vote: vote.into() })
            }
        }
    }
}
