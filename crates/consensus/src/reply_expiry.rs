//! Votes and acknowledgements expire, which S18 needs once there are more than three voters.
//!
//! Say that of five, M acknowledges an entry to leader L and restarts on an old image. It hears from the three
//! others, who don't have the entry yet. If L could add one of them to its quorum any time later, the entry would
//! be committed, and yet M and the last two could elect a leader without it. So L stops counting on M's answer
//! after a while, and M waits that long before it makes do without hearing from L.

use std::collections::BTreeMap;
use std::time::Duration;

use runtime::Instant;

use crate::raft_types::{RaftId, Vote};

/// The answers that this member has had as a candidate or a leader, under its latest vote.
#[derive(Default)]
pub struct QuorumReplies {
    pub committed: Option<u64>,
    vote: Option<Vote>,
    latest: BTreeMap<RaftId, QuorumReply>,
}

#[derive(Clone, Copy)]
pub struct QuorumReply {
    /// When it was asked for, since it may have been given at once.
    pub asked: Instant,
    /// The last index that it stands for. A vote stands for all of them, until the election is won.
    pub up_to: Option<u64>,
}

impl QuorumReplies {
    /// Notes an answer, and says whether it may count. If not, the ballot has to be given up, because openraft
    /// can't be made to forget the expired answer that this one would be added to.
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
