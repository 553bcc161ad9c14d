//! Votes and acknowledgements expire, which S18 needs once there are more than three voters.
//!
//! Say that of five voters, M acknowledges an entry to leader L, and restarts on an old image of its disk. It hears
//! from the three others, which don't have the entry yet. If L could add one of them to its quorum any time later, the
//! entry would be committed, and yet M and the last two could elect a leader without it. So L stops counting M's reply
//! after `reply_lifetime`, and M waits that long before it recovers without hearing from L.

use std::collections::BTreeMap;
use std::time::Duration;

use runtime::Instant;

use crate::raft_types::{RaftId, Vote};

/// The votes and acknowledgements that this member has received as a candidate or a leader, under its latest vote.
#[derive(Default)]
pub struct QuorumReplies {
    pub committed: Option<u64>,
    vote: Option<Vote>,
    latest: BTreeMap<RaftId, QuorumReply>,
}

#[derive(Clone, Copy)]
pub struct QuorumReply {
    /// When the request was sent. The reply's age counts from then, since it may have been given at once.
    pub asked: Instant,
    /// The last log index that the reply acknowledges. A vote counts for every index, until the election is won.
    pub up_to: Option<u64>,
}

impl QuorumReplies {
    /// Records a reply, and returns whether it may count toward a quorum. If not, the caller must give up the ballot,
    /// because openraft can't be made to forget the expired reply that this one would be added to.
    pub fn admit(
        &mut self,
        vote: Vote,
        from: RaftId,
        reply: QuorumReply,
        now: Instant,
        lifetime: Duration,
    ) -> bool {
        if Some(vote) > self.vote {
            self.vote = Some(vote);
            self.latest.clear();
        }
        if Some(vote) < self.vote {
            // That ballot has been given up, or won.
            return true;
        }
        let latest = self.latest.entry(from).or_insert(reply);
        if reply.up_to >= latest.up_to {
            *latest = reply;
        }
        self.latest.values().all(|reply| reply.up_to <= self.committed || now - reply.asked < lifetime)
    }
}
