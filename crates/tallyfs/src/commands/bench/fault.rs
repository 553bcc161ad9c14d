//! Killing or pausing one node in the middle of a benchmark.

use std::time::Duration;

use anyhow::{Context, Result};
use client::Client;
use local::process::Signal;
use protocol::messages::admin::Status;
use protocol::messages::layout::AwaitLease;
use protocol::{Addr, Lease, Version};
use serde::Serialize;

use super::servers::Servers;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    None,
    /// Kill the hottest file's primary, or one of them if it is wide
    Kill,
    /// Pause the hottest file's primary, or one of them if it is wide
    Pause,
    /// Kill the coordinators' leader
    KillLeader,
    /// Pause the coordinators' leader
    PauseLeader,
}

impl Fault {
    pub async fn strike(self, client: &Client, path: &str, servers: &Servers, pause: Duration) -> Result<()> {
        let victim = match self {
            Self::None => return Ok(()),
            Self::Kill | Self::Pause => lease_after(client, path, Version(0)).await?.primary().addr.clone(),
            Self::KillLeader | Self::PauseLeader => client.call(&Status).await?.leader,
        };
        if matches!(self, Self::Kill | Self::KillLeader) {
            return servers.signal(&victim, Signal::KILL);
        }
        servers.signal(&victim, Signal::STOP)?;
        let _paused = Paused { servers, victim };
        runtime::sleep(pause).await;
        Ok(())
    }
}

/// Wakes the node however the benchmark ends.
struct Paused<'a> {
    servers: &'a Servers,
    victim: Addr,
}

impl Drop for Paused<'_> {
    fn drop(&mut self) {
        _ = self.servers.signal(&self.victim, Signal::CONT);
    }
}

/// The newest of a file's leases that follow `past`. With version 0, that is of all its leases.
pub async fn lease_after(client: &Client, path: &str, past: Version) -> Result<Lease> {
    let file = client.open(path, false).await?.file;
    let offer = client.call(&AwaitLease { file, past }).await?.pop();
    Ok(offer.with_context(|| format!("{path} has no primary at the moment"))?.lease)
}
