//! Learning the cluster's level and each node's release, and finalizing an upgrade.
//!
//! These requests are needed before the upgrade is finalized, so they carry no [`Added`](crate::level::Added). Release
//! 0.1.0 refuses them as it does any unknown method, and that is how its nodes are recognized.

use serde::{Deserialize, Serialize};

use crate::level::Level;

requests! {
    790: GetLevel => Level, |_| Anyone, reads 0;
    791: GetRelease => Release, |_| Operator, reads 0;
}

/// Asks any node for the cluster's level, as far as that node knows it.
///
/// A node also sends this reply unasked, ahead of its reply to any request that was sent below its level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetLevel;

/// Asks any node which program it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetRelease;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Such as `0.2.0`.
    pub version: String,
    /// The newest level that the program supports.
    pub supports: Level,
    /// The cluster's level, as far as the node knows it.
    pub level: Level,
}

impl Release {
    pub fn of_this_program(level: Level) -> Self {
        Self { version: env!("CARGO_PKG_VERSION").to_owned(), supports: Level::NEWEST, level }
    }

    /// What a node runs if it doesn't know [`GetRelease`].
    pub fn first() -> Self {
        Self { version: "0.1.0".to_owned(), supports: Level(0), level: Level(0) }
    }
}
