//! One member of a group, what it asks for, and what it is told.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::{Buf, Bytes};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::ConsumerProtocolSubscription;
use kafka_protocol::protocol::StrBytes;
use runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::wire;

/// What a member and each of its protocols are charged, besides their strings and bytes.
pub(super) const MEMBER_OVERHEAD_BYTES: usize = 512;
const PROTOCOL_OVERHEAD_BYTES: usize = 96;

pub type MemberId = String;

/// Names a request whose answer may come later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

/// Who a request says that it is from.
#[derive(Clone, Copy, Debug)]
pub struct Identity<'a> {
    pub member: &'a str,
    pub instance: Option<&'a str>,
    pub generation: i32,
}

/// What a member says of itself when it joins. It is stored in rosters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// A static member's `group.instance.id`, which outlives its process.
    pub instance: Option<String>,
    pub client_id: String,
    pub host: String,
    pub session_timeout: Duration,
    pub rebalance_timeout: Duration,
    pub protocol_type: String,
    /// The assignors that it supports, the preferred one first, each with the member's subscription.
    pub protocols: Vec<(String, Bytes)>,
}

#[derive(Debug, PartialEq)]
pub enum Answer {
    Joined(Joined),
    /// The member must join again with this id.
    IdRequired(MemberId),
    Assigned {
        protocol_type: String,
        protocol: String,
        assignment: Bytes,
    },
    Refused(ResponseError),
}

#[derive(Debug, PartialEq)]
pub struct Joined {
    pub generation: i32,
    pub protocol: String,
    pub leader: MemberId,
    pub member: MemberId,
    /// Only the leader is given these.
    pub subscriptions: Vec<Subscription>,
    /// The leader is a static member that has restarted, and the assignment that it made still stands.
    pub skips_assignment: bool,
}

#[derive(Debug, PartialEq)]
pub struct Subscription {
    pub member: MemberId,
    pub instance: Option<String>,
    pub metadata: Bytes,
}

#[derive(Debug)]
pub struct Member {
    pub profile: Profile,
    pub assignment: Bytes,
    /// Its JoinGroup while the group is joining, or its SyncGroup while the group awaits the leader's assignment.
    pub(super) waiting: Option<Ticket>,
    pub(super) heard: Instant,
}

impl Profile {
    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, metadata)| metadata)
    }

    /// The topics that it subscribes to, or `None` if it isn't a consumer.
    pub fn topics(&self) -> Option<BTreeSet<StrBytes>> {
        // Each version of a subscription begins with the fields of version 0.
        let mut subscription = self.protocols.first()?.1.clone();
        subscription.try_get_i16().ok()?;
        Some(
            wire::decode::<ConsumerProtocolSubscription>(&mut subscription, 0)
                .ok()?
                .0
                .topics
                .into_iter()
                .collect(),
        )
    }

    pub fn bytes(&self) -> usize {
        let protocols =
            self.protocols.iter().map(|(name, it)| PROTOCOL_OVERHEAD_BYTES + name.len() + it.len());
        let texts = [&self.client_id, &self.protocol_type].into_iter().chain(&self.instance);
        MEMBER_OVERHEAD_BYTES + protocols.chain(texts.map(String::len)).sum::<usize>()
    }
}

impl Member {
    /// A member sends no heartbeats while it waits for an answer.
    pub(super) fn has_expired(&self, now: Instant) -> bool {
        self.waiting.is_none() && self.heard + self.profile.session_timeout <= now
    }
}
