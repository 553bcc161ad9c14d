//! A lease's servers are its *guides*: they take its clients' questions, and ask the leader once for all of them.
//!
//! From level 3, a chunkserver answers [`AwaitLease`], [`AwaitBucketLease`], [`AwaitFence`], [`CannotReach`] and [`Watch`] about the
//! files that it has lately served. After any refusal the client asks the coordinators, whose word alone is final.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Visitor;
use super::layout::{AwaitBucketLease, AwaitFence, AwaitLease, CannotReach, LeaseOffer, Watch};
use crate::level::Added;
use crate::{Access, LeaseId, Principal, Request};

/// Chunkserver to leader: a client's request, whose reply is this one's. The leader checks the client's rights, and counts the
/// request against its quotas and limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guided<R> {
    pub added: Added<3>,
    /// The first of the clients that share the call.
    pub principal: Principal,
    pub request: R,
}

impl<R: Request> Request for Guided<R> {
    type Reply = R::Reply;
    const METHOD: u16 = 20_000 + R::METHOD;
    const MAX_WAIT: Duration = R::MAX_WAIT;
    const IS_READ_ONLY: bool = R::IS_READ_ONLY;
    const IS_CANCELLABLE: bool = R::IS_CANCELLABLE;

    fn access(&self) -> Access<'_> {
        Access::Chunkserver
    }

    /// All of a lease's writers are stalled while a guide asks for its successors, so that doesn't wait behind their token's other calls.
    fn relayed_for(&self) -> Option<Principal> {
        let is_for_writers = [AwaitLease::METHOD, AwaitBucketLease::METHOD].contains(&R::METHOD);
        Some(if is_for_writers { Principal::Role(crate::Role::Chunkserver) } else { self.principal })
    }
}

/// A message that a server sends on a caller's connection, unasked and with no call's number.
pub trait Notice: Serialize + DeserializeOwned {
    const METHOD: u16;
}

/// Primary to each client that has appended under a lease that is being handed over: the leader's answer to [`AwaitLease`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseMoved {
    pub added: Added<3>,
    pub past: LeaseId,
    pub offers: Vec<LeaseOffer>,
}

impl Notice for LeaseMoved {
    const METHOD: u16 = 399;
}

pub(super) fn visit(visitor: &mut impl Visitor) {
    visitor.visit::<Guided<AwaitLease>>();
    visitor.visit::<Guided<AwaitBucketLease>>();
    visitor.visit::<Guided<AwaitFence>>();
    visitor.visit::<Guided<CannotReach>>();
    visitor.visit::<Guided<Watch>>();
}
