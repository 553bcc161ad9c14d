//! Our peers, as openraft sees them.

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

use super::state::Source;
use super::{Types, transfer};
use crate::Machine;
use crate::history::{Mark, RaftId};
use crate::messages::{Append, Canvass, HandOver};
use crate::peers::{Lane, Peers, Target};

pub struct Network<M> {
    peers: Arc<Peers>,
    machine: PhantomData<fn() -> M>,
}

pub struct Link<M> {
    peers: Arc<Peers>,
    target: Target,
    /// Which way appends go.
    lane: Lane,
    machine: PhantomData<fn() -> M>,
}

impl<M> Network<M> {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self { peers, machine: PhantomData }
    }

    fn link(&self, id: RaftId, addr: &str, lane: Lane) -> Link<M> {
        Link {
            peers: self.peers.clone(),
            target: Target { id, addr: addr.into() },
            lane,
            machine: PhantomData,
        }
    }
}

impl<M: Machine> RaftNetworkFactory<Types> for Network<M> {
    type Network = Link<M>;

    async fn new_client(&mut self, id: RaftId, addr: &String) -> Link<M> {
        self.link(id, addr, Lane::Entries)
    }

    async fn new_heartbeat_client(&mut self, id: RaftId, addr: &String) -> Link<M> {
        self.link(id, addr, Lane::Control)
    }
}

impl<M> Link<M> {
    async fn canvass(&self, canvass: Canvass) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.peers.canvass(&self.target, canvass).await.map_err(Unreachable::from_string)?.into())
    }
}

impl<M: Machine> RaftNetworkV2<Types> for Link<M> {
    type SnapshotData = Source<M>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let appended = self.peers.append(&self.target, self.lane, request.into()).await;
        Ok(appended.map_err(Unreachable::from_string)?.into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(request.into()).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.canvass(Canvass { trial: true, ..request.into() }).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        let told = self.peers.call(&self.target, Lane::Control, HandOver::from(request)).await;
        Ok(Ok(told.map_err(Unreachable::from_string)?))
    }

    async fn full_snapshot(
        &mut self,
        vote: VoteOf<Types>,
        snapshot: SnapshotOf<Types, Source<M>>,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Source::Memory(machine) = snapshot.snapshot else {
            unreachable!("the current snapshot is in memory")
        };
        let (mark, ours) = (Mark::from(snapshot.meta), vote.into());
        let sending = async {
            if self.peers.stand_ins_for(self.target.id).is_none() {
                return transfer::send(&self.peers, &self.target, ours, mark, machine).await;
            }
            // The stand-ins need only show that they have what the snapshot covers.
            let check = Append { vote: ours, previous: mark.last, entries: Vec::new(), committed: None };
            self.peers.append(&self.target, Lane::Entries, check).await?.vote_after(ours)
        };
        tokio::select! {
            biased;
            closed = cancelled => Err(closed.into()),
            theirs = sending => Ok(SnapshotResponse { vote: theirs.map_err(Unreachable::from_string)?.into() }),
        }
    }
}
