//! What a shard asks its driver to do.

use std::collections::VecDeque;

use bytes::Bytes;
use protocol::messages::data::Appended;
use protocol::messages::heartbeat::{Cause, Close, Release};
use protocol::messages::replication::{Confirm, Replicate};
use protocol::stats::BatchStats;
use protocol::{ChunkDigest, Handle, Incarnation, Lease, LeaseId, Refusal};

use crate::read_barrier::Round;

/// Work for the disk, which must be given to it in this order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Write {
    /// Its outcome goes to [`Shard::handle_synced`](crate::Shard::handle_synced). `digest` describes the chunk up to the end
    /// of the frames.
    Append { handle: Handle, position: u32, frames: Vec<Bytes>, digest: ChunkDigest },
    /// The lease is fenced, so nothing more will be appended to this chunk, or to any other of its chunks.
    Close(Handle),
}

/// Work for a primary's driver. `A` is the driver's handle on an append that it has yet to answer.
#[derive(Debug, PartialEq, Eq)]
pub enum Action<A> {
    /// This server has become the lease's primary. It comes before any other action for the lease.
    Connect(Lease),
    /// The lease is sealed, so its connections and calls can go. No other action for it follows.
    Disconnect(LeaseId),

    Answer(A, Result<Appended, Refusal>),
    /// The lease takes no more appends, so those that are waiting for memory can be refused.
    RefuseWaiting(LeaseId),
    /// The lease's reads may now get further with [`Shard::poll_read`](crate::Shard::poll_read).
    WakeReads(LeaseId),

    /// Send a batch to both secondaries, in order. Their answers go to [`Shard::handle_ack`](crate::Shard::handle_ack).
    Replicate {
        request: Replicate,
        frames: Vec<Bytes>,
        round: Round,
        has_small_records: bool,
        /// No earlier batch is in flight, so this one may take another connection.
        is_alone: bool,
        /// Its disks may take longer over it than over other leases' batches. They have yet to create its chunk's file, or to
        /// write a backlog of this lease's.
        may_wait: bool,
    },
    /// Ask both secondaries. Their answers go to [`Shard::handle_confirm`](crate::Shard::handle_confirm).
    Confirm(Confirm),
    /// Tick the failure detectors of the connections to the secondaries, given which of them owe an answer.
    CheckConnections {
        lease: LeaseId,
        is_waiting: [bool; 2],
    },
    Probe(Probe),

    /// Tell the coordinator once. If that fails, writers move on at the release.
    Close(Close),
    /// Tell the coordinator, until it has heard.
    Release(Release),
    /// Tell the coordinator, until it has heard.
    ReportFailure {
        lease: LeaseId,
        suspect: Incarnation,
        cause: Cause,
    },
    /// A lease's demand or delay has surged, which the coordinator should hear at once.
    Heartbeat,

    /// A coverage mark on a rare branch, for the simulator.
    Cover(&'static str),
}

/// Asks a replica that owes an answer whether its disk has fallen silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    pub lease: LeaseId,
    pub slot: usize,
    pub suspect: Incarnation,
    /// Another replica is getting on with its batches. Disks that stall together probably share the cause, which a new
    /// lease wouldn't escape.
    pub is_alone: bool,
    /// One batch has waited so long that the answer doesn't matter.
    pub is_overdue: bool,
}

impl Probe {
    /// Whether to report [`Cause::DiskSilent`], given the replica's answer.
    pub fn should_report(&self, is_silent: bool) -> bool {
        self.is_overdue || (self.is_alone && is_silent)
    }
}

/// What the driver has yet to poll.
pub(crate) struct Outputs<A> {
    pub writes: VecDeque<Write>,
    pub actions: VecDeque<Action<A>>,
    pub stats: BatchStats,
}

impl<A> Outputs<A> {
    pub fn push(&mut self, action: Action<A>) {
        self.actions.push_back(action);
    }
}
