//! Chunkserver to every coordinator: keeping leases live while there is no leader to renew them (S3).

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::members::MembersRevision;
use crate::level::Added;

requests! {
    540: AskForStay => Stay, |_| Chunkserver, repeatable "it only makes a leader wait longer";
}

/// A round of stays counts only if it is complete this soon after it began.
pub const STAY_TIMEOUT: Duration = Duration::from_secs(2);

/// A voter that has no leader answers, even while it is loading its snapshot. Any other member refuses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskForStay(pub Added<3>);

/// A member's promise to tell any leader that leases may have been renewed just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stay {
    /// Its Raft id.
    pub member: u64,
    /// The log entry that named the voters that it knows of.
    pub membership: MembersRevision,
    /// How many of those make a quorum.
    pub quorum: u32,
}

impl Stay {
    /// Whether this one is among a quorum of the same voters in `stays`.
    pub fn has_quorum_in(&self, stays: &[Self]) -> bool {
        let agreeing = stays.iter().filter(|it| (it.membership, it.quorum) == (self.membership, self.quorum));
        BTreeSet::from_iter(agreeing.map(|it| it.member)).len() >= self.quorum as usize
    }
}

#[test]
fn a_quorum_has_different_members_that_know_of_the_same_voters() {
    let stay = |member, index| Stay { member, membership: MembersRevision { term: 1, index }, quorum: 2 };
    assert!(stay(1, 7).has_quorum_in(&[stay(1, 7), stay(2, 9), stay(3, 7)]));
    assert!(!stay(1, 7).has_quorum_in(&[stay(1, 7), stay(2, 9), stay(1, 7)]));
}
