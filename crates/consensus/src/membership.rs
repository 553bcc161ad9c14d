//! Who the members are, and what makes a quorum of them.

use std::collections::{BTreeMap, BTreeSet};

use protocol::Addr;
use serde::{Deserialize, Serialize};

use crate::raft_types::RaftId;

pub type MemberIds = BTreeSet<RaftId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// One set of voters, or the old and the new during joint consensus. A quorum is a majority of each.
    pub voter_sets: Vec<MemberIds>,
    /// Voters and learners, at most one to an address.
    pub members: BTreeMap<RaftId, Addr>,
}

pub fn quorum(voters: &MemberIds) -> usize {
    voters.len() / 2 + 1
}

/// The fewest voters that are sure to include one from every quorum: n − quorum + 1.
pub fn min_quorum_overlap(voters: &MemberIds) -> usize {
    voters.len() + 1 - quorum(voters)
}

impl Membership {
    /// The fewest disks on which these members may confirm a change, however few of them vote. Five members promise to
    /// survive the loss of any two disks.
    pub fn disks_per_change_min(&self) -> usize {
        if self.members.len() >= 5 { 3 } else { 1 }
    }

    /// Whether every quorum has that many disks, not counting the `gone` ones, for which others may act as proxies.
    pub fn has_enough_disks(&self, gone: &MemberIds) -> bool {
        let disks = |voters: &MemberIds| quorum(voters).min(voters.difference(gone).count());
        self.voter_sets.iter().all(|voters| disks(voters) >= self.disks_per_change_min())
    }

    pub fn voters(&self) -> MemberIds {
        self.voter_sets.iter().flatten().copied().collect()
    }

    pub fn is_voter(&self, id: RaftId) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains(&id))
    }

    /// Whether a member is only in the new set of voters. It then can't yet stand in for another that fails.
    pub fn is_being_promoted(&self, id: RaftId) -> bool {
        matches!(&self.voter_sets[..], [old, new] if new.contains(&id) && !old.contains(&id))
    }

    pub fn id_at(&self, addr: &Addr) -> Option<RaftId> {
        self.members.iter().find(|(_, at)| *at == addr).map(|(id, _)| *id)
    }

    /// The surviving voters that may act as proxies for the `gone` ones, if there is no quorum otherwise. When all the
    /// proxies grant a vote or acknowledge an entry, a gone voter counts as having done so too.
    ///
    /// With half of an even number gone, such as one of two after a demotion, there would never be a quorum
    /// again. But every quorum, past or future, includes a survivor, so together they can act as one.
    ///
    /// With more gone than that, a quorum may have committed what no survivor has. Then an operator must accept the
    /// loss of what some of the gone voters held. Those are in `loss_accepted`.
    pub fn proxies(&self, gone: &MemberIds, loss_accepted: &MemberIds) -> Option<MemberIds> {
        let surviving = |voters: &MemberIds| voters.difference(gone).count();
        let stuck = self.voter_sets.iter().any(|voters| surviving(voters) < quorum(voters));
        let enough = self.voter_sets.iter().all(|voters| {
            surviving(voters) + voters.intersection(loss_accepted).count() >= min_quorum_overlap(voters)
        });
        (stuck && enough).then(|| &self.voters() - gone)
    }
}
