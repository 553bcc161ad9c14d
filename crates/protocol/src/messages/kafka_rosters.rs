//! Gateway to coordinator: the members and assignments of Kafka's groups, kept for the gateway that has each group next (K6).
//!
//! The catalog doesn't look inside a roster. Each token has its own groups.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{Fingerprint, Nonce, Rights};

requests! {
    280: GetRoster => FoundRoster, |_| Somewhere(Rights::ANY), reads ROSTER_BYTES_MAX;
    281: SaveRoster => (), |_| Somewhere(Rights::ANY), repeatable "it names the version that it follows";
}

pub const ROSTER_BYTES_MAX: usize = 512 << 10;
/// A page of this size fits in a client's message.
pub const PAGE_BYTES: usize = 15 << 10;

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
