//! Finding out which node a connection leads to, and whether data gets there.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Addr;

requests! {
    510: Identify => NodeName, |_| Anyone, reads 0;
    511: Echo => Padding, |_| Anyone, reads PADDING_BYTES;
    650: CheckReach => (Result<(), String>, Padding), |_| Coordinator, waits REACH_TIMEOUT, reads PADDING_BYTES;
}

/// How long a node has to connect to a chunkserver and get an [`Echo`] back.
pub const REACH_TIMEOUT: Duration = Duration::from_secs(3);

/// More than a jumbo frame holds.
const PADDING_BYTES: usize = 10 << 10;

/// The first request on each connection, which says which node the caller wants. An IP address may have passed to another
/// node, and the caller's name server may not know yet.
///
/// A node that isn't [the one wanted](Self::accepts) answers this, and acts on nothing else on the connection. So the
/// caller needn't wait for the reply before it sends more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identify {
    /// The address that the node must advertise. `None` if a user gave the address, which may be an alias.
    pub addr: Option<Addr>,
    pub must_be_coordinator: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeName {
    /// The address that the node advertises.
    pub addr: Addr,
    pub is_coordinator: bool,
}

impl Identify {
    pub fn accepts(&self, node: &NodeName) -> bool {
        self.addr.as_ref().is_none_or(|addr| *addr == node.addr)
            && (node.is_coordinator || !self.must_be_coordinator)
    }
}

/// Bytes that only make a message fill a packet. A path with a wrong MTU carries pings and heartbeats, but not this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding(Bytes);

impl Default for Padding {
    fn default() -> Self {
        Self(Bytes::from_static(&[0; PADDING_BYTES]))
    }
}

/// Moves full packets to a chunkserver and back.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Echo(pub Padding);

/// Has a node send an [`Echo`] to `server` on a new connection, and say why that failed, if it did. The request and its
/// reply are padded too, so a node that can't move data itself gives no verdict on others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReach {
    pub server: Addr,
    pub padding: Padding,
}
