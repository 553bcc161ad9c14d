//! The appends, batches and answers that have come since a shard's last step.
//!
//! A connection's task only lists them. So it never waits for a step or for the store's lock, and a step goes through many of one
//! kind in a row, on one core, with one reading of the clock.

use protocol::LeaseId;
use protocol::messages::heartbeat::Cause;
use protocol::messages::replication::Replicate;
use replication::Instant;
use replication::frames::ReceivedBatch;
use replication::primary::IncomingAppend;
use replication::read_barrier::Round;
use rpc::Account;

use super::{AppendCall, BatchCall, Shard};
use crate::server::Server;
use crate::tail::Follower;

#[derive(Default)]
pub(crate) struct Inputs {
    pub appends: Vec<(LeaseId, IncomingAppend<AppendCall>)>,
    pub batches: Vec<(BatchCall, Replicate, ReceivedBatch)>,
    pub acks: Vec<(Ack, Result<(), Cause>)>,
    /// Requests for a commit mark.
    pub followers: Vec<Follower>,
}

/// What the shard needs to know of a batch when a secondary's answer comes.
#[derive(Clone, Copy)]
pub(crate) struct Ack {
    pub lease: LeaseId,
    pub round: Round,
    pub slot: usize,
}

impl Inputs {
    pub fn is_empty(&self) -> bool {
        self.appends.is_empty()
            && self.batches.is_empty()
            && self.acks.is_empty()
            && self.followers.is_empty()
    }

    /// The writer of each frame.
    pub fn writers(&self) -> impl Iterator<Item = protocol::WriterId> {
        let as_primary = self.appends.iter().flat_map(|(_, append)| append.records.writers());
        as_primary.chain(self.batches.iter().flat_map(|(.., batch)| batch.writers()))
    }

    /// Hands all but the followers to the shard. Each kind stays in the order of its arrival.
    pub fn apply(&mut self, shard: &mut Shard, server: &Server, now: Instant) {
        for (Ack { lease, round, slot }, outcome) in self.acks.drain(..) {
            shard.handle_ack(lease, round, slot, outcome, now);
        }
        for (call, request, batch) in self.batches.drain(..) {
            shard.handle_replicate(call, &request, batch);
        }
        for (lease, append) in self.appends.drain(..) {
            let sender = Account { principal: append.call.responder.principal(), file: Some(lease.file) };
            let pool = |entries| {
                Some(Box::new(server.writer_table_pool.try_reserve(sender, entries)?) as Box<dyn Send>)
            };
            shard.handle_append(lease, append, pool, now);
        }
    }
}
