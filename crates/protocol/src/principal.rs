//! Who a request counts against.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};

use serde::{Deserialize, Serialize};

use crate::{Role, TokenId};

/// Whom a node's connections, memory, disk time and failovers are shared between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Principal {
    Token(TokenId),
    Role(Role),
    /// A caller that has shown no credential, as all are in an open cluster.
    Address(IpAddr),
}

impl Principal {
    /// The principal for an IP address. One IPv6 host commonly has a whole /64, so that is what counts.
    pub fn at(peer: IpAddr) -> Self {
        Self::Address(match peer.to_canonical() {
            IpAddr::V6(peer) => Ipv6Addr::from_bits(peer.to_bits() >> 64 << 64).into(),
            peer => peer,
        })
    }

    pub fn token(self) -> Option<TokenId> {
        match self {
            Self::Token(token) => Some(token),
            Self::Role(_) | Self::Address(_) => None,
        }
    }
}

impl fmt::Display for Principal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Token(token) => write!(f, "token {token}"),
            Self::Role(role) => write!(f, "the {role}'s credentials"),
            Self::Address(address) => write!(f, "{address}"),
        }
    }
}
