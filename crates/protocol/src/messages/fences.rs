//! Gateway to primary and leader: what keeps a relayed request from acting after its sender has given up on it (S25).
//!
//! Every time here is by its receiver's own clock, so that only the rates of clocks have to agree.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::level::Added;
use crate::{Fingerprint, LogPosition, Rights};

requests! {
    1000: ReadLeaderClock => LeaderTime, |_| Somewhere(Rights::ANY), reads 0;
}

/// Asks for the time by which a relayed change is to expire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadLeaderClock(pub Added<4>);

/// A time by one leader's clock. To any other leader it has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderTime {
    /// Where the log stood when the leader began to take requests, which names the leader.
    pub opened_at: LogPosition,
    pub since_elected: Duration,
}

/// How long a primary has had its lease, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseTime(pub u64);

impl LeaseTime {
    pub const NEVER: Self = Self(u64::MAX);
}

impl From<Duration> for LeaseTime {
    fn from(time: Duration) -> Self {
        Self(time.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

/// A gateway's client. It is the same at every gateway, and clients that can't be told apart share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SenderId(pub u64);

impl SenderId {
    pub fn of<const N: usize>(parts: [&[u8]; N]) -> Self {
        Self(u64::from_le_bytes(
            *Fingerprint::of_parts(parts).as_bytes().first_chunk().expect("it has 32 bytes"),
        ))
    }
}

/// An append's place among those of its gateway, which may use several connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub gateway: u64,
    pub number: u64,
}

/// The terms on which a primary takes an append from a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendFence {
    pub ticket: Ticket,
    /// It is refused from then on.
    pub expiry: LeaseTime,
    /// Whose records it has, each with a time from before those were sent. It is refused if another gateway has brought
    /// records of that sender since.
    pub senders: Vec<(SenderId, LeaseTime)>,
}
