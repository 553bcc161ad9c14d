//! Client to leader, by way of a follower, so that the leader needn't hold a connection for each client.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::fences::LeaderTime;
use crate::level::{Added, Hint, Since};
use crate::{Access, Addr, Principal, Request};

/// What a [`Relayed`] request adds to the number of its method.
pub const RELAYED_METHOD_BASE: u16 = 10_000;

/// A request on its way to the leader through another member. Its reply is the request's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relayed<R> {
    pub hop: Hop,
    pub request: R,
    /// The leader refuses it from then on. Only a gateway's changes have one (S25).
    pub expiry: Since<4, Option<LeaderTime>>,
}

impl<R> Relayed<R> {
    /// One that doesn't expire.
    pub fn new(hop: Hop, request: R) -> Self {
        Self { hop, request, expiry: Since(None) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    /// Refused with `NotLeader` unless the member follows that leader. A refusal that names that very leader leaves the
    /// call to it, so the client sends it there itself.
    ToFollower { leader: Addr },
    /// The follower has checked the caller's credentials. If they were a token, the leader checks its rights again.
    ToLeader {
        principal: Principal,
        /// How many of the token's secrets the follower knew to be retired. The leader can't check the secret itself.
        retired: Hint<3, Option<u32>>,
    },
    /// From a client to the member that it takes for the leader, only so that the request can have an expiry.
    Direct(Added<4>),
}

/// Whether a follower may relay the request.
///
/// Chunkservers' requests aren't relayed: the leader has to reach them too, so a leader that they can't reach steps
/// down instead. Nor are the [`members`](super::members) requests, which each member answers for itself.
pub fn can_be_relayed<R: Request>(request: &R) -> bool {
    let is_from_client = matches!(
        request.access(),
        Access::Path(..)
            | Access::Move(..)
            | Access::File(..)
            | Access::Somewhere(_)
            | Access::Observer
            | Access::Admin
    );
    is_from_client && !(800..900).contains(&R::METHOD)
}

impl<R: Request> Request for Relayed<R> {
    type Reply = R::Reply;
    const METHOD: u16 = RELAYED_METHOD_BASE + R::METHOD;
    const MAX_WAIT: Duration = R::MAX_WAIT;
    const IS_READ_ONLY: bool = R::IS_READ_ONLY;
    const IS_CANCELLABLE: bool = R::IS_CANCELLABLE;

    fn access(&self) -> Access<'_> {
        match self.hop {
            Hop::ToFollower { .. } | Hop::Direct(_) if can_be_relayed(&self.request) => self.request.access(),
            _ => Access::Coordinator,
        }
    }

    fn reply_bytes(&self) -> usize {
        self.request.reply_bytes()
    }

    fn relayed_for(&self) -> Option<Principal> {
        match self.hop {
            Hop::ToFollower { .. } | Hop::Direct(_) => None,
            Hop::ToLeader { principal, .. } => Some(principal),
        }
    }
}
