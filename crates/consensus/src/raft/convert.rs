//! Between openraft's types and ours.

use openraft::EntryPayload;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest, VoteRequest,
    VoteResponse,
};
use openraft::type_config::alias::{
    EntryOf, LeaderIdOf, LogIdOf, MembershipOf, SnapshotMetaOf, StoredMembershipOf, VoteOf,
};
use protocol::level::Level;

use super::{Command, Types};
use crate::membership::Membership;
use crate::messages::{AppendEntries, AppendEntriesReply, RequestVote, TransferLeader, VoteReply};
use crate::raft_types::{Ballot, Content, Entry, EntryId, LoggedMembership, SnapshotMeta, Vote};

/// Gives both directions for a pair of types.
macro_rules! both_ways {
    ($ours:ty, $theirs:ty, |$their:ident| $to_ours:expr, |$our:ident| $to_theirs:expr) => {
        impl From<$theirs> for $ours {
            fn from($their: $theirs) -> Self {
                $to_ours
            }
        }

        impl From<$ours> for $theirs {
            fn from($our: $ours) -> Self {
                $to_theirs
            }
        }
    };
}

fn all<A, B: From<A>>(items: Vec<A>) -> Vec<B> {
    items.into_iter().map(B::from).collect()
}

both_ways!(Ballot, LeaderIdOf<Types>, |id| Self { term: id.term, candidate: id.node_id }, |ballot| Self {
    term: ballot.term,
    node_id: ballot.candidate
});

both_ways!(Vote, VoteOf<Types>, |vote| Self { ballot: vote.leader_id.into(), won: vote.committed }, |vote| {
    Self { leader_id: vote.ballot.into(), committed: vote.won }
});

both_ways!(EntryId, LogIdOf<Types>, |id| Self { ballot: id.leader_id.into(), index: id.index }, |id| {
    Self::new(id.ballot.into(), id.index)
});

both_ways!(
    Membership,
    MembershipOf<Types>,
    |membership| Self {
        voter_sets: membership.get_joint_config().clone(),
        members: membership.nodes().map(|(id, addr)| (*id, addr.as_str().into())).collect(),
    },
    |membership| {
        // A voter without an address gets an empty one, so that a bad membership from a peer is no panic.
        let voters = membership.voters().into_iter().map(|id| (id, String::new()));
        let members = voters.chain(membership.members.iter().map(|(id, addr)| (*id, addr.to_string())));
        let members: std::collections::BTreeMap<_, _> = members.collect();
        openraft::Membership::new(membership.voter_sets, members).expect("every voter is a member")
    }
);

both_ways!(
    Entry,
    EntryOf<Types>,
    |entry| Self {
        id: entry.log_id.into(),
        content: match entry.payload {
            EntryPayload::Blank => Content::Blank,
            EntryPayload::Normal(Command(level, bytes)) => Content::command(level, bytes),
            EntryPayload::Membership(membership) => Content::Membership(membership.into()),
        },
    },
    |entry| Self {
        log_id: entry.id.into(),
        payload: match entry.content {
            Content::Blank => EntryPayload::Blank,
            Content::Command(bytes) => EntryPayload::Normal(Command(Level(0), bytes)),
            Content::CommandAt(_, level, bytes) => EntryPayload::Normal(Command(level, bytes)),
            Content::Membership(membership) => EntryPayload::Membership(membership.into()),
        },
    }
);

both_ways!(
    SnapshotMeta,
    SnapshotMetaOf<Types>,
    |meta| Self {
        last: meta.last_log_id.map(Into::into),
        membership: meta.last_membership.log_id().map(|since| LoggedMembership {
            since: since.into(),
            membership: meta.last_membership.membership().clone().into(),
        }),
    },
    |meta| Self {
        last_log_id: meta.last.map(Into::into),
        last_membership: meta.membership.map_or_else(Default::default, |logged| {
            StoredMembershipOf::<Types>::new(Some(logged.since.into()), logged.membership.into())
        }),
    }
);

both_ways!(
    AppendEntries,
    AppendEntriesRequest<Types>,
    |request| Self {
        vote: request.vote.into(),
        previous: request.prev_log_id.map(Into::into),
        entries: all(request.entries),
        committed: request.leader_commit.map(Into::into),
    },
    |append| Self {
        vote: append.vote.into(),
        prev_log_id: append.previous.map(Into::into),
        entries: all(append.entries),
        leader_commit: append.committed.map(Into::into),
    }
);

both_ways!(
    AppendEntriesReply,
    AppendResult<Types>,
    |result| match result {
        Ok(last) => Self::Matched(last.map(Into::into)),
        Err(AppendError::Conflict { log_id, hint }) => {
            Self::Conflict { missing: log_id.into(), hint: hint.map(|hint| all(hint.log_ids)) }
        }
        Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote.into()),
    },
    |appended| match appended {
        AppendEntriesReply::Matched(last) => Ok(last.map(Into::into)),
        AppendEntriesReply::Conflict { missing, hint } => Err(AppendError::Conflict {
            log_id: missing.into(),
            hint: hint.map(|ids| ConflictHint::new(all(ids))),
        }),
        AppendEntriesReply::HigherVote(vote) => Err(AppendError::HigherVote(vote.into())),
    }
);

both_ways!(
    RequestVote,
    VoteRequest<Types>,
    |request| Self {
        is_pre_vote: false,
        vote: request.vote.into(),
        last: request.last_log_id.map(Into::into),
        transfer_from: request.leadership_transfer_from.map(Into::into),
    },
    |vote_request| Self {
        vote: vote_request.vote.into(),
        last_log_id: vote_request.last.map(Into::into),
        leadership_transfer_from: vote_request.transfer_from.map(Into::into),
    }
);

both_ways!(
    VoteReply,
    VoteResponse<Types>,
    |response| Self {
        granted: response.vote_granted,
        vote: response.vote.into(),
        last: response.last_log_id.map(Into::into),
    },
    |reply| Self {
        vote: reply.vote.into(),
        vote_granted: reply.granted,
        last_log_id: reply.last.map(Into::into),
    }
);

both_ways!(
    TransferLeader,
    TransferLeaderRequest<Types>,
    |request| Self {
        vote: (*request.from_leader()).into(),
        successor: *request.to_node_id(),
        last: request.last_log_id().map(|id| (*id).into()),
    },
    |transfer_leader| Self::new(
        transfer_leader.vote.into(),
        transfer_leader.successor,
        transfer_leader.last.map(Into::into)
    )
);
