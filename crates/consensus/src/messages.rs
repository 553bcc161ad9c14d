//! The RPCs between members, and those that `init` sends them.

use std::collections::BTreeMap;

use bytes::Bytes;
use protocol::level::{Hint, Level, Since};
use protocol::messages::Visitor;
use protocol::messages::members::Absence;
use protocol::{Access, Addr, ClusterId, Incarnation, Request};
use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::raft_types::{Entry, EntryId, Generation, LoggedMembership, RaftId, SnapshotMeta, Vote};
use crate::renewals::RenewalAges;
use crate::witnesses::HistoryVerdict;

macro_rules! requests {
    ($($method:literal: $request:ty => $reply:ty, $access:ident;)*) => {$(
        impl Request for $request {
            type Reply = $reply;
            const METHOD: u16 = $method;

            fn access(&self) -> Access<'_> {
                Access::$access
            }
        }
    )*

        /// Shows `visitor` each request that members answer among themselves.
        pub fn visit_requests(visitor: &mut impl Visitor) {
            $(visitor.visit::<$request>();)*
            visit_raft_messages(visitor);
        }
    };
}

requests! {
    900: GetStatus => MemberStatus, Operator;
    901: Bootstrap => (), Operator;
    902: JoinCluster => (), Coordinator;
    903: DiskDestroyed => (), Coordinator;
    904: MeasureCpu => CpuShare, Coordinator;
}

/// One of Raft's own RPCs. It is sent in a [`ToMember`], since it is meant for one [`RaftId`] and not just for an
/// address.
pub trait RaftMessage: Clone + Serialize + for<'a> Deserialize<'a> + Send + Sync + 'static {
    type Reply: Serialize + for<'a> Deserialize<'a> + Send + 'static;
    const METHOD: u16;
}

macro_rules! raft_messages {
    ($($method:literal: $message:ty => $reply:ty;)*) => {$(
        impl RaftMessage for $message {
            type Reply = $reply;
            const METHOD: u16 = $method;
        }
    )*

        fn visit_raft_messages(visitor: &mut impl Visitor) {
            $(visitor.visit::<ToMember<$message>>();)*
        }
    };
}

raft_messages! {
    910: AppendEntries => AppendEntriesReply;
    911: RequestVote => VoteReply;
    912: TransferLeader => ();
    913: InstallSnapshotPiece => ();
    914: InstallSnapshotEnd => Vote;
}

/// A Raft message, and the member that it is meant for.
#[derive(Clone, Serialize, Deserialize)]
pub struct ToMember<T> {
    pub member: RaftId,
    /// The sender's [`is_history_checked`](crate::Consensus::is_history_checked).
    pub is_history_checked: bool,
    pub message: T,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum MemberReply<T> {
    Reply {
        reply: T,
        /// How much of `log_bytes_max` that member's log takes.
        log_percent: u64,
        renewal_ages: Hint<3, Option<RenewalAges>>,
    },
    /// That member's data is no longer at this address (S17).
    DiskGone,
}

impl<T: RaftMessage> Request for ToMember<T> {
    type Reply = MemberReply<T::Reply>;
    const METHOD: u16 = T::METHOD;

    fn access(&self) -> Access<'_> {
        Access::Coordinator
    }
}

/// Asks for the status of whichever member is at an address. It answers at once, from memory, in any state.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: RaftId,
    pub incarnation: Incarnation,
    pub addr: Addr,
    /// `None` from a blank member.
    pub cluster: Option<ClusterId>,
    pub generation: Generation,
    /// `restore` wrote this member's directory, and it has yet to lead.
    pub is_pending_restore: bool,
    /// The members that it was started with.
    pub peers: Vec<Addr>,
    /// The member is running Raft, having finished its restart recovery (S18).
    pub active: bool,
    /// The member's log has reached its recovery bound, so it is no older than anything that the member has
    /// acknowledged.
    pub is_recovered: bool,
    pub leads: bool,
    pub vote: Option<Vote>,
    pub last: Option<EntryId>,
    pub membership: Option<LoggedMembership>,
    pub is_disk_hung: bool,
    /// See [`Member::kept_copy`](protocol::messages::members::Member::kept_copy).
    pub kept_copy: Option<String>,
    /// See [`Member::is_new`](protocol::messages::members::Member::is_new).
    pub is_new: bool,
    /// The last index that each other member has told this process it holds, when this process was leading.
    pub matched: BTreeMap<RaftId, u64>,
    pub history_verdict: Hint<1, HistoryVerdict>,
    pub renewal_ages: Hint<3, Option<RenewalAges>>,
}

/// Has a member compute flat out for a moment, to see how much CPU time it can get.
#[derive(Clone, Serialize, Deserialize)]
pub struct MeasureCpu;

/// In thousandths of one core. A member of release 0.4.0 tries for only one core, and so may understate its share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CpuShare(pub u32);

/// Makes a blank member the first and only voter of a new cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bootstrap {
    pub cluster: ClusterId,
    pub membership: Membership,
    pub first_command: Bytes,
    /// What the command is encoded at.
    pub level: Since<1, Level>,
}

/// Tells a blank member which cluster it now belongs to.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinCluster {
    pub member: RaftId,
    pub cluster: ClusterId,
    pub generation: Generation,
    pub peers: Vec<Addr>,
}

/// Passes on an operator's declaration that a member's disk is destroyed.
#[derive(Clone, Serialize, Deserialize)]
pub struct DiskDestroyed {
    pub seen: Absence,
    pub loss_accepted: bool,
}

/// With no entries, it is a heartbeat.
#[derive(Clone, Serialize, Deserialize)]
pub struct AppendEntries {
    pub vote: Vote,
    pub previous: Option<EntryId>,
    pub entries: Vec<Entry>,
    pub committed: Option<EntryId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum AppendEntriesReply {
    /// The follower's log matches the leader's up to this entry, and is synced.
    Matched(Option<EntryId>),
    /// The follower's log lacks that entry. The hint lists some that it has.
    Conflict {
        missing: EntryId,
        hint: Option<Vec<EntryId>>,
    },
    HigherVote(Vote),
}

/// A candidate's request for a vote, or for a pre-vote.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestVote {
    /// A pre-vote changes nobody's term or vote.
    pub is_pre_vote: bool,
    pub vote: Vote,
    pub last: Option<EntryId>,
    /// In a leadership transfer, the vote of the leader that asked the candidate to take over.
    pub transfer_from: Option<Vote>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct VoteReply {
    pub granted: bool,
    pub vote: Vote,
    pub last: Option<EntryId>,
}

/// Raft's TimeoutNow: the leader asks `successor` to start an election at once.
#[derive(Clone, Serialize, Deserialize)]
pub struct TransferLeader {
    pub vote: Vote,
    pub successor: RaftId,
    pub last: Option<EntryId>,
}

/// Part of Raft's InstallSnapshot. Piece 0 begins a transfer, and ends any other.
#[derive(Clone, Serialize, Deserialize)]
pub struct InstallSnapshotPiece {
    pub transfer: u64,
    pub number: u64,
    /// A slice of an encoded list of parts, which goes on in the next piece if `continues`.
    pub bytes: Bytes,
    pub continues: bool,
    /// What the parts are encoded at.
    pub level: Since<1, Level>,
}

/// Ends a snapshot transfer. Answered with the receiver's vote, once the snapshot is installed.
#[derive(Clone, Serialize, Deserialize)]
pub struct InstallSnapshotEnd {
    pub transfer: u64,
    pub pieces: u64,
    pub vote: Vote,
    pub meta: SnapshotMeta,
    /// Some entries of the sender's history, for the receiver to check its own committed entries against (S17).
    pub commit_history: Vec<EntryId>,
}
