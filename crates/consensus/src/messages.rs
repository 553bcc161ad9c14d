//! What members say to each other, and what `init` says to them.

use bytes::Bytes;
use protocol::messages::Visitor;
use protocol::{Access, Addr, ClusterId, Incarnation, Request};
use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::raft_types::{Entry, EntryId, LoggedMembership, RaftId, SnapshotMeta, Vote};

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
}

/// One of Raft's own messages, which is meant for one life of a member and not just for an address.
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

#[derive(Clone, Serialize, Deserialize)]
pub struct ToMember<T> {
    pub member: RaftId,
    pub message: T,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum MemberReply<T> {
    Reply(T),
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

/// Asks whoever is at an address where it stands. It answers at once, from memory, in any state.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetStatus;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: RaftId,
    pub incarnation: Incarnation,
    pub addr: Addr,
    /// `None` from a blank member.
    pub cluster: Option<ClusterId>,
    /// It takes part in Raft, rather than waiting to be vouched for (S18).
    pub active: bool,
    /// Its log is as new as any that it may have promised, so what it says can be relied on.
    pub is_recovered: bool,
    pub leads: bool,
    pub vote: Option<Vote>,
    pub last: Option<EntryId>,
    pub membership: Option<LoggedMembership>,
    pub is_disk_hung: bool,
}

/// Has a blank member begin a cluster, as its only voter.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bootstrap {
    pub cluster: ClusterId,
    pub membership: Membership,
    pub first_command: Bytes,
}

/// Tells a blank member which cluster it now belongs to.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinCluster {
    pub member: RaftId,
    pub cluster: ClusterId,
    pub peers: Vec<Addr>,
}

/// Passes on an operator's word that a member's disk is destroyed.
#[derive(Clone, Serialize, Deserialize)]
pub struct DiskDestroyed {
    pub member: RaftId,
    pub loss_accepted: bool,
}

/// Raft's AppendEntries. With no entries it is a heartbeat.
#[derive(Clone, Serialize, Deserialize)]
pub struct AppendEntries {
    pub vote: Vote,
    pub previous: Option<EntryId>,
    pub entries: Vec<Entry>,
    pub committed: Option<EntryId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum AppendEntriesReply {
    /// Everything up to here is synced.
    Matched(Option<EntryId>),
    /// The log lacks that entry. The hint lists some that it has.
    Conflict {
        missing: EntryId,
        hint: Option<Vec<EntryId>>,
    },
    HigherVote(Vote),
}

/// Raft's RequestVote.
#[derive(Clone, Serialize, Deserialize)]
pub struct RequestVote {
    /// A pre-vote, which binds nobody.
    pub is_pre_vote: bool,
    pub vote: Vote,
    pub last: Option<EntryId>,
    /// The leader that asked the candidate to take over.
    pub transfer_from: Option<Vote>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct VoteReply {
    pub granted: bool,
    pub vote: Vote,
    pub last: Option<EntryId>,
}

/// A leader names its successor.
#[derive(Clone, Serialize, Deserialize)]
pub struct TransferLeader {
    pub vote: Vote,
    pub successor: RaftId,
    pub last: Option<EntryId>,
}

/// Piece 0 begins a transfer, and ends any other.
#[derive(Clone, Serialize, Deserialize)]
pub struct InstallSnapshotPiece {
    pub transfer: u64,
    pub number: u64,
    /// A slice of an encoded list of parts, which goes on in the next piece if `continues`.
    pub bytes: Bytes,
    pub continues: bool,
}

/// Answered with the receiver's vote, once the snapshot is installed.
#[derive(Clone, Serialize, Deserialize)]
pub struct InstallSnapshotEnd {
    pub transfer: u64,
    pub pieces: u64,
    pub vote: Vote,
    pub meta: SnapshotMeta,
}
