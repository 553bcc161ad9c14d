//! Who the members are, and what makes a quorum of them.

use std::collections::{BTreeMap, BTreeSet};

use protocol::Addr;
use serde::{Deserialize, Serialize};

use crate::history::RaftId;

pub type Ids = BTreeSet<RaftId>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// One set of voters, or the old and the new during a change. A quorum is a majority of each.
    pub electorates: Vec<Ids>,
    /// Voters and learners, at most one to an address.
    pub members: BTreeMap<RaftId, Addr>,
}

pub fn quorum(voters: &Ids) -> usize {
    voters.len() / 2 + 1
}

/// The fewest voters that are sure to include one from every quorum: n − quorum + 1.
pub fn overlap(voters: &Ids) -> usize {
    voters.len() + 1 - quorum(voters)
}

impl Membership {
    pub fn voters(&self) -> Ids {
        self.electorates.iter().flatten().copied().collect()
    }

    pub fn is_voter(&self, id: RaftId) -> bool {
        self.electorates.iter().any(|voters| voters.contains(&id))
    }

    pub fn id_at(&self, addr: &Addr) -> Option<RaftId> {
        self.members.iter().find(|(_, at)| *at == addr).map(|(id, _)| *id)
    }

    /// The voters whose unanimous word may be taken for that of the `gone` ones, if it has come to that.
    ///
    /// With half of an even number gone, such as one of two after a demotion, there would never be a quorum
    /// again. But every quorum, past or future, includes a survivor, so together they can act as one.
    ///
    /// With more gone than that, a quorum may have committed what no survivor has. Then it takes an operator, who
    /// has `written_off` whatever some of the gone ones knew.
    pub fn stand_ins(&self, gone: &Ids, written_off: &Ids) -> Option<Ids> {
        let surviving = |voters: &Ids| voters.difference(gone).count();
        let stuck = self.electorates.iter().any(|voters| surviving(voters) < quorum(voters));
        let enough = self
            .electorates
            .iter()
            .all(|voters| surviving(voters) + voters.intersection(written_off).count() >= overlap(voters));
        (stuck && enough).then(|| &self.voters() - gone)
    }
}
