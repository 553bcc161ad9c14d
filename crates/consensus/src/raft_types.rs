//! Raft's ids, votes and log entries, as they are stored and sent. openraft's own types appear in neither format.

use std::fmt;

use bytes::Bytes;
use protocol::level::{Added, Level};
use serde::{Deserialize, Serialize};

use crate::membership::Membership;

/// A member's id in Raft, which belongs to its data directory. A wiped member draws a new one, and so has promised
/// nothing (S17).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RaftId(pub u64);

impl RaftId {
    const NOBODY: Self = Self(u64::MAX);

    pub fn draw() -> Self {
        Self(runtime::random_below(Self::NOBODY.0))
    }
}

impl fmt::Display for RaftId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A term and a candidate in it. Ballots are totally ordered, so two candidates can't split a vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub term: u64,
    pub candidate: RaftId,
}

impl Ballot {
    /// A vote that is higher than every ballot of this term, and lower than those of the next. It deposes this term's
    /// leader.
    pub fn end_of_term(self) -> Vote {
        Vote { ballot: Self { candidate: RaftId::NOBODY, ..self }, won: false }
    }
}

/// Tells apart the Raft groups that one cluster has had. `init` forms the first, and each `restore` begins a later one,
/// which is named by its first ballot. Their logs have nothing in common, so a member takes part only in its own (S17).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub Option<Ballot>);

impl Generation {
    /// Where the log of a restored member ends until it first leads.
    pub fn first_entry(self) -> Option<EntryId> {
        self.0.map(|ballot| EntryId { ballot, index: 1 })
    }
}

/// The highest ballot that a member has voted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Vote {
    pub ballot: Ballot,
    /// A quorum is known to have voted for the ballot, so its candidate is the leader.
    pub won: bool,
}

/// Identifies a log entry. Of two logs, the one whose last id is greater is the more up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub ballot: Ballot,
    pub index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub id: EntryId,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The no-op entry that a leader begins its term with.
    Blank,
    /// A command that is encoded at level 0.
    Command(Bytes),
    Membership(Membership),
    /// A command that is encoded at a higher level.
    CommandAt(Added<1>, Level, Bytes),
}

impl Content {
    pub fn command(level: Level, bytes: Bytes) -> Self {
        if level == Level(0) { Self::Command(bytes) } else { Self::CommandAt(Added, level, bytes) }
    }

    /// The lowest level that can read it.
    pub fn level(&self) -> Level {
        if let Self::CommandAt(_, level, _) = self { *level } else { Level(0) }
    }
}

impl Entry {
    /// The entry's approximate size in memory.
    pub fn bytes(&self) -> u64 {
        const OVERHEAD_BYTES: u64 = 128;
        match &self.content {
            Content::Command(command) | Content::CommandAt(.., command) => {
                OVERHEAD_BYTES + command.len() as u64
            }
            Content::Blank | Content::Membership(_) => OVERHEAD_BYTES,
        }
    }
}

/// A membership, and the id of the log entry that holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedMembership {
    pub since: EntryId,
    pub membership: Membership,
}

/// The last entry that a state machine has applied, and the membership as of that entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotMeta {
    pub last: Option<EntryId>,
    pub membership: Option<LoggedMembership>,
}
