//! Gateway to coordinator: the members and assignments of Kafka's groups, kept for the gateway that has each group next (K6).
//!
//! The catalog doesn't look inside a roster. Each token has its own groups, but all those of one name are on one gateway.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{Addr, Fingerprint, LogIndex, Nonce, Rights};

requests! {
    280: GetRoster => FoundRoster, |_| Somewhere(Rights::ANY), reads ROSTER_BYTES_MAX;
    281: SaveRoster => (), |_| Somewhere(Rights::ANY), repeatable "it names the version that it follows";
    285: FindGroups => Vec<Option<Addr>>, |_| Gateway, reads GROUPS_PER_PAGE * 270;
    286: ClaimGroup => Option<LogIndex>, |_| Gateway, repeatable "it takes no group from a running gateway";
    287: ReleaseGroup => (), |_| Gateway, repeatable "it names the claim that it ends";
}

pub const ROSTER_BYTES_MAX: usize = 512 << 10;
/// A page of this size fits in a client's message.
pub const PAGE_BYTES: usize = 15 << 10;
/// So do this many groups' hashes.
pub const GROUPS_PER_PAGE: usize = 400;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRoster {
    pub added: Added<2>,
    /// A hash of the group's name and the directory of its topics.
    pub group: Fingerprint,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundRoster {
    /// `None` if nothing is stored.
    pub version: Option<Nonce>,
    /// They are cut short if a gateway stopped between two pages.
    pub bytes: Bytes,
    /// It rises whenever a loss of the coordinators' history is accepted.
    pub history_mark: u64,
}

/// Begins a roster afresh, or adds a page to it. An empty roster is removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SaveRoster {
    pub added: Added<2>,
    pub group: Fingerprint,
    /// The request is fenced unless this is the stored version, so a deposed gateway replaces nothing of its successor's.
    pub seen: Option<Nonce>,
    pub version: Nonce,
    pub is_first: bool,
    pub page: Bytes,
}

/// Asks which gateway has claimed each of these groups, unless that has stopped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FindGroups {
    pub added: Added<3>,
    pub groups: Vec<Fingerprint>,
}

/// Makes a gateway a group's coordinator for as long as it stays registered, and gives the claim. `None` if the group is another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimGroup {
    pub added: Added<3>,
    pub group: Fingerprint,
    pub gateway: Addr,
    /// The gateway is to have the group if no running one has it. Otherwise it only takes back its own.
    pub is_chosen: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseGroup {
    pub added: Added<3>,
    pub group: Fingerprint,
    pub claim: LogIndex,
}
