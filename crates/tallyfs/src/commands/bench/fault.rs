//! Killing or pausing one node in the middle of a benchmark.

use std::time::Duration;

use anyhow::{Context, Result};
use client::Client;
use local::process::Signal;
use protocol::Addr;
use protocol::messages::admin::Status;
use protocol::messages::layout::AwaitLease;
use serde::Serialize;

use super::servers::Servers;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    None,
    /// Kill the hottest file's primary
    Kill,
    /// Pause the hottest file's primary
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
            Self::Kill | Self::Pause => primary_of(client, path).await?,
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

pub async fn primary_of(client: &Client, path: &str) -> Result<Addr> {
    let file = client.open(path, false).await?.file;
    let offer = client.call(&AwaitLease { file, past: Default::default() }).await?.pop();
    Ok(offer.with_context(|| format!("{path} has no primary at the moment"))?.lease.primary().addr.clone())
}
