//! The gateways that serve the same topics, which clients see as Kafka's brokers.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use kafka_protocol::messages::BrokerId;
use kafka_protocol::protocol::StrBytes;
use protocol::{Addr, FileId, Fingerprint};

use crate::StartOptions;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gateway {
    pub id: BrokerId,
    pub host: StrBytes,
    pub port: i32,
}

/// The gateways that are up. There is always at least one.
pub struct Gateways {
    pub all: Vec<Gateway>,
}

pub struct Registry {
    pub own: Gateway,
}

impl Registry {
    pub fn start(advertised: &Addr, _: &StartOptions) -> io::Result<Self> {
        let own =
            Gateway::at(advertised).ok_or_else(|| io::Error::other(format!("{advertised} has no port")))?;
        Ok(Self { own })
    }

    pub fn gateways(&self) -> Arc<Gateways> {
        Arc::new(Gateways { all: vec![self.own.clone()] })
    }
}

impl Gateway {
    /// The id is a hash of the address, so it outlives restarts and needs no one to give it out. It is below 2^30, because
    /// Java's client takes the ids above that for its connections to groups' coordinators.
    fn at(addr: &Addr) -> Option<Self> {
        let (host, port) = addr.rsplit_once(':')?;
        Some(Self {
            id: BrokerId((hash([addr.as_bytes()]) >> 34) as i32),
            host: host.trim_matches(['[', ']']).to_owned().into(),
            port: port.parse::<u16>().ok()?.into(),
        })
    }
}

impl Gateways {
    /// The gateway that holds a group's membership.
    pub fn for_group(&self, group: &str) -> &Gateway {
        self.choose(group.as_bytes())
    }

    /// The gateway that a client is told leads a partition. Any would do, so a busy partition's clients are spread over all.
    pub fn for_partition(&self, file: FileId, client: IpAddr) -> &Gateway {
        self.choose(format!("{file} {client}").as_bytes())
    }

    /// Rendezvous hashing: when a gateway comes or goes, only its own keys move.
    fn choose(&self, key: &[u8]) -> &Gateway {
        let weight = |gateway: &&Gateway| hash([key, &gateway.id.0.to_le_bytes()]);
        self.all.iter().max_by_key(weight).expect("there is at least one")
    }
}

fn hash<const N: usize>(parts: [&[u8]; N]) -> u64 {
    u64::from_le_bytes(*Fingerprint::of_parts(parts).as_bytes().first_chunk().expect("it has 32 bytes"))
}
