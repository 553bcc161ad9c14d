//! Finding the followers that the log isn't reaching. Such a member may answer every poll, and still add no redundancy.

use std::collections::BTreeMap;
use std::time::Duration;

use runtime::Instant;

use crate::raft_types::RaftId;
use crate::reconfigure::Follower;

/// It is longer than a call's timeout and a restarted member's recovery, so that neither counts as a stall.
const STALL_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Stalls(BTreeMap<RaftId, Progress>);

struct Progress {
    matched: Option<u64>,
    /// When the follower last took an entry, or was known to need none.
    at: Instant,
    is_stalled: bool,
}

impl Stalls {
    /// Takes the followers that are running Raft. One that has matched `applied` lacks nothing.
    pub fn update(&mut self, followers: BTreeMap<RaftId, Follower>, applied: u64, now: Instant) {
        self.0.retain(|id, _| followers.contains_key(id));
        for (id, Follower { answered, matched }) in followers {
            let progress = self.0.entry(id).or_insert(Progress { matched, at: now, is_stalled: false });
            if std::mem::replace(&mut progress.matched, matched) != matched {
                progress.at = now;
            } else if let Some(answered) = answered.filter(|_| matched >= Some(applied)) {
                progress.at = progress.at.max(answered);
            }
            progress.is_stalled = now - progress.at > STALL_TIMEOUT;
        }
    }

    pub fn is_stalled(&self, follower: RaftId) -> bool {
        self.0.get(&follower).is_some_and(|progress| progress.is_stalled)
    }
}
