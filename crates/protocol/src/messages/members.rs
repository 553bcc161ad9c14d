//! Operator to coordinator: the coordinators' own membership.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Addr, Incarnation, LogIndex};

requests! {
    800: ListMembers => Vec<Member>, |_| Observer, waits Duration::from_secs(1), repeatable "it changes nothing";
    801: OverMembers<AddMember> => (), |_| Admin, waits Duration::from_secs(5), repeatable "it is made only over what its caller saw";
    802: OverMembers<RemoveMember> => (), |_| Admin, waits Duration::from_secs(5), repeatable "it is made only over what its caller saw";
    803: OverMembers<ForgetMember, Absence> => Option<String>, |_| Operator, waits Duration::from_secs(2), repeatable "it is made only over what its caller saw";
    804: FindLeader => Addr, |_| Anyone, repeatable "it changes nothing";
    806: CountServerCalls => u64, |_| Coordinator, repeatable "it changes nothing";
    807: GetMembers => Vec<Addr>, |_| Anyone, reads 0;
    808: GetMembersRevision => MembersRevision, |_| Admin, waits Duration::from_secs(5), reads 0;
    809: GetAbsence => Absence, |_| Operator, waits Duration::from_secs(1), repeatable "it changes nothing";
}

/// How often a client that is making calls asks who the members are.
pub const MEMBERS_REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// Asks which member leads. A leader that its quorum confirms gives its own address, and other members refuse with a
/// hint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindLeader;

/// Asks the leader for the members' addresses, so that the caller can find its successor. Other members refuse with the
/// addresses that they know. A chunkserver answers too, with those that it last heard from a leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetMembers;

/// How many calls for the leader have come to a member from chunkservers since it started. A leader asks the other
/// members this, to learn whether servers reach them and not it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountServerCalls;

/// Lists the members and their states. Any member answers, since this is needed most when there is no leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListMembers;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub addr: Addr,
    pub role: Role,
    pub condition: Condition,
    /// The end of its log, if it answered and has one.
    pub last_index: Option<LogIndex>,
    /// Where it keeps a copy of its directory from before a leader replaced entries that may have been committed (S17).
    pub kept_copy: Option<String>,
    /// It joined so lately that running clients may have yet to learn its address.
    pub is_new: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Leader,
    Voter,
    /// Counts toward no quorum. The leader promotes it once it is present and has caught up.
    Learner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Up,
    /// It has restarted, and takes no part until it has heard from enough of the others (S18).
    Waiting,
    /// Its data is lost. The process at its address is about to rejoin in its place (S17).
    DiskGone,
    Unreachable,
    /// It answers, but can't write its log, and so counts toward no quorum.
    DiskHung,
}

/// Asks the leader for the present revision, before a change to the membership.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetMembersRevision;

/// A place in Raft's log. A restore starts the indices again, but in a later term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MembersRevision {
    pub term: u64,
    pub index: u64,
}

/// A change to the membership, which is refused if its address may have been added or removed since `seen`, unless the
/// address already is as asked (S22). [`ForgetMember`] needs no leader, and so goes by an [`Absence`] instead.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverMembers<C, Seen = MembersRevision> {
    pub seen: Seen,
    pub change: C,
}

/// Adds a running coordinator as a learner. It is no error if it is a member already.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddMember {
    pub addr: Addr,
}

/// Takes an address out of the cluster for good. It is no error if it isn't a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoveMember {
    pub addr: Addr,
}

/// Asks any member how the others stand without the one at `addr`, before that one is forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetAbsence {
    pub addr: Addr,
}

/// The state over which a member may be forgotten. [`ForgetMember`] is refused if one of the witnesses has stopped since,
/// or if the member may have been sent a later entry than the newest that the others had (S22).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    /// The absent member's Raft id.
    pub member: u64,
    /// The processes of the other members that were running.
    pub witnesses: Vec<Incarnation>,
    /// The newest entry in their logs, and the Raft id of the leader that made it.
    pub newest: Option<(MembersRevision, u64)>,
}

/// Declares a member's disk destroyed, so that the others stop waiting for it (S18). Needs no leader.
///
/// The address stays a member, and a coordinator started there later rejoins by itself. The reply says what still keeps
/// the others from going on without its entries, if `accept_loss` was given and something does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForgetMember {
    pub addr: Addr,
    /// For when most of the voters are destroyed: the rest go on without whatever only they had committed.
    pub accept_loss: bool,
}
