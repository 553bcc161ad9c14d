//! When an operator last added or removed each address, so that a late request undoes no later one (S22).

use std::collections::BTreeMap;

use protocol::Addr;
use protocol::messages::members::MembersRevision;

use crate::raft_types::{EntryId, LoggedMembership};

/// What one term's leader knows of that. The log doesn't say which changes were an operator's, so the membership that the
/// leader inherits counts as a change to every address.
pub struct MemberRevisions {
    inherited: MembersRevision,
    in_this_term: BTreeMap<Addr, MembersRevision>,
}

pub fn revision_at(entry: Option<EntryId>) -> MembersRevision {
    entry.map(|id| MembersRevision { term: id.ballot.term, index: id.index }).unwrap_or_default()
}

impl MemberRevisions {
    pub fn new(inherited: Option<LoggedMembership>) -> Self {
        Self { inherited: revision_at(inherited.map(|it| it.since)), in_this_term: BTreeMap::new() }
    }

    pub fn is_set_since(&self, addr: &Addr, seen: MembersRevision) -> bool {
        *self.in_this_term.get(addr).unwrap_or(&self.inherited) > seen
    }

    pub fn revise(&mut self, addr: Addr, committed: Option<LoggedMembership>) {
        self.in_this_term.insert(addr, revision_at(committed.map(|it| it.since)));
    }
}
