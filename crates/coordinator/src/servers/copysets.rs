//! The few sets of three servers that chunks are placed on.
//!
//! If any three servers could share a chunk, almost any three failures at once would lose one. So the servers
//! stand in a few shuffled rings, and a copyset is a server with the next two along a ring that are in other
//! racks. A server that comes or goes changes only its neighbours' copysets, and there is nothing to store.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::catalog::ServerNumber;

/// Each ring gives a server about four partners, from which it can be repaired in parallel.
pub const RINGS: usize = 4;

type Rack = Arc<str>;

#[derive(Default)]
pub struct Copysets {
    /// By position.
    rings: [BTreeMap<u64, (ServerNumber, Rack)>; RINGS],
    /// In order, to draw from.
    servers: Vec<ServerNumber>,
    servers_by_rack: BTreeMap<Rack, usize>,
}

impl Copysets {
    pub fn len(&self) -> usize {
        self.servers.len()
    }

    pub fn racks(&self) -> usize {
        self.servers_by_rack.len()
    }

    pub fn insert(&mut self, server: ServerNumber, rack: &Rack) {
        for (nth, ring) in self.rings.iter_mut().enumerate() {
            ring.insert(position(nth, server), (server, rack.clone()));
        }
        self.servers.insert(self.servers.partition_point(|other| *other < server), server);
        *self.servers_by_rack.entry(rack.clone()).or_default() += 1;
    }

    pub fn remove(&mut self, server: ServerNumber, rack: &Rack) {
        for (nth, ring) in self.rings.iter_mut().enumerate() {
            ring.remove(&position(nth, server));
        }
        self.servers.remove(self.servers.binary_search(&server).expect("it was inserted"));
        let servers = self.servers_by_rack.get_mut(rack).expect("it was inserted");
        *servers -= 1;
        if *servers == 0 {
            self.servers_by_rack.remove(rack);
        }
    }

    /// Each server is as likely as any other. That isn't so of the one after a random position, since arcs differ.
    pub fn random_server(&self) -> ServerNumber {
        self.servers[runtime::random_below(self.len() as u64) as usize]
    }

    /// The copysets that start at the server, or at one of the two before it in a ring. Most of them include it. They step
    /// round the servers that it `skips`, even if that leaves only two racks, which are all that is promised.
    pub fn around(
        &self,
        server: ServerNumber,
        skips: impl Fn(ServerNumber) -> bool + Copy,
    ) -> impl Iterator<Item = [ServerNumber; 3]> {
        self.rings.iter().enumerate().flat_map(move |(nth, ring)| {
            let starts = ring.range(..=position(nth, server)).rev().chain(ring.iter().rev()).take(3);
            starts.filter_map(move |(&start, _)| {
                let skipping = [3, 2].into_iter().find_map(|racks| self.at(nth, start, skips, racks));
                skipping.or_else(|| self.at(nth, start, |_| false, 3))
            })
        })
    }

    /// Once round a ring, from a position on.
    pub fn walk(&self, ring: usize, from: u64) -> impl Iterator<Item = (ServerNumber, &str)> {
        let ring = &self.rings[ring];
        ring.range(from..).chain(ring.range(..from)).map(|(_, (server, rack))| (*server, &**rack))
    }

    /// The copyset that starts at a position. It is in that many `racks`, or in as many as there are. If it `skips`
    /// any server, it is the one that there would be if that server were down.
    pub fn at(
        &self,
        ring: usize,
        from: u64,
        skips: impl Fn(ServerNumber) -> bool,
        racks: usize,
    ) -> Option<[ServerNumber; 3]> {
        let mut repeats_allowed = 3 - racks.min(self.racks());
        let mut chosen: Vec<(ServerNumber, &str)> = Vec::with_capacity(3);
        for (server, rack) in self.walk(ring, from).filter(|(server, _)| !skips(*server)) {
            if chosen.iter().any(|(_, taken)| *taken == rack) {
                let Some(fewer) = repeats_allowed.checked_sub(1) else { continue };
                repeats_allowed = fewer;
            }
            chosen.push((server, rack));
            if let [a, b, c] = chosen[..] {
                return Some([a.0, b.0, c.0]);
            }
        }
        None
    }
}

/// SplitMix64's finaliser. It is a bijection, so no two servers share a position, and every leader agrees.
pub fn position(ring: usize, server: ServerNumber) -> u64 {
    let mut bits = ((ring as u64) << 32 | u64::from(server.0)).wrapping_add(0x9E37_79B9_7F4A_7C15);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ (bits >> 31)
}
