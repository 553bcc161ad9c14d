//! Whether a chunk would survive the loss of a rack.

use std::collections::{BTreeMap, BTreeSet};

use client::{Client, Location};
use protocol::Addr;
use protocol::messages::housekeeping::{ListServers, Mode, ServerInfo};

use super::chunk::Fault;
use crate::output::say;

/// Each server's rack. It is empty if the cluster has only one rack, or if the caller may not list the servers.
#[derive(Default)]
pub struct Racks(BTreeMap<Addr, String>);

impl Racks {
    pub async fn of(client: &Client) -> Result<Self, client::Error> {
        let servers = match client.call(&ListServers).await {
            Err(client::Error::Forbidden(_)) => {
                say!(
                    "tallyfs: the replicas' racks aren't checked, since this token may not list the servers"
                );
                return Ok(Self::default());
            }
            servers => servers?,
        };
        let is_kept = |server: &&ServerInfo| {
            server.mode != Mode::Draining && server.disks.iter().any(|disk| disk.leases_to_drain.is_none())
        };
        let has_several = BTreeSet::from_iter(servers.iter().filter(is_kept).map(|it| &it.rack)).len() > 1;
        Ok(Self(servers.into_iter().filter(|_| has_several).map(|it| (it.addr, it.rack)).collect()))
    }

    pub fn fault(&self, chunk: &Location) -> Option<Fault> {
        let [a, b, c] = chunk.replicas() else { return None };
        let [a, b, c] = [a, b, c].map(|holder| self.0.get(&holder.addr));
        let rack = a.filter(|_| a == b && b == c)?;
        Some((None, format!("all three of its replicas are in rack {rack}")))
    }
}
