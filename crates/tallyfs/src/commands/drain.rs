//! `server drain` and `server resume`, for a server, one of its disks or a rack.

use anyhow::{Result, bail};
use client::Client;
use protocol::level::Added;
use protocol::messages::housekeeping::{
    DiskInfo, DrainDisk, GetRepairInfo, ListServers, Mode, ServerInfo, SetMode,
};
use protocol::{Addr, DiskId};

use super::server::{disk_id, find};
use crate::exit::{Exit, after_change};
use crate::output::say;
use crate::progress::Progress;
use crate::units::{self, show_bytes, show_count};

#[derive(clap::Args)]
pub struct Target {
    #[arg(value_parser = units::addr, required_unless_present = "rack")]
    addr: Option<Addr>,
    /// Only this disk, by the id that `server list --json` gives
    #[arg(long, value_name = "ID", value_parser = disk_id)]
    disk: Option<DiskId>,
    /// Instead, every server in this rack
    #[arg(long, value_name = "NAME", conflicts_with_all = ["addr", "disk"])]
    rack: Option<String>,
}

impl Target {
    pub async fn drain(&self, client: &Client, no_wait: bool) -> Result<()> {
        let servers = self.servers(client).await?;
        if let Some(rack) = &self.rack {
            check_rack_can_go(client, rack).await?;
        }
        self.set_mode(client, &servers, Mode::Draining).await?;
        if no_wait {
            Ok(())
        } else {
            after_change("the drain was begun", self.follow(client, &servers).await)
        }
    }

    pub async fn resume(&self, client: &Client) -> Result<()> {
        let servers = self.servers(client).await?;
        self.set_mode(client, &servers, Mode::InService).await?;
        for server in servers.iter().filter(|_| self.disk.is_none()) {
            for disk in server.disks.iter().filter(|disk| disk.leases_to_drain.is_some()) {
                if let Some(unmounted) = *disk.stands_in_for {
                    say!(
                        "Disk {} of {} stays drained, since it is on the bare mount point of disk {unmounted}. Mount that \
                         disk, or forget it if it is gone, as `tallyfs status` says.",
                        disk.disk,
                        server.addr
                    );
                    continue;
                }
                let resumed = client.change(&drain_disk(server, disk.disk, Mode::InService)).await;
                after_change("the server was put back in service", resumed)?;
            }
        }
        Ok(())
    }

    async fn servers(&self, client: &Client) -> Result<Vec<ServerInfo>> {
        let Some(rack) = &self.rack else {
            return Ok(vec![find(client, self.addr.as_ref().expect("one of the two is required")).await?]);
        };
        let mut servers = client.call(&ListServers).await?;
        servers.retain(|server| server.rack == *rack);
        if servers.is_empty() {
            return Err(Exit::Failed.because(format!("no server is in the rack {rack}; see `server list`")));
        }
        Ok(servers)
    }

    async fn set_mode(&self, client: &Client, servers: &[ServerInfo], mode: Mode) -> Result<()> {
        for (nth, server) in servers.iter().enumerate() {
            let outcome = match self.disk {
                Some(disk) => client.change(&drain_disk(server, disk, mode)).await,
                None => client.change(&SetMode { addr: server.addr.clone(), mode }).await,
            };
            if nth == 0 {
                outcome?
            } else {
                after_change("some of the rack's servers were changed", outcome)?
            }
        }
        Ok(())
    }

    async fn follow(&self, client: &Client, begun: &[ServerInfo]) -> Result<()> {
        let mut progress = Progress::new();
        loop {
            let servers = self.servers(client).await?;
            let (name, advice) = self.describe(&servers[0].addr);
            let (servers, joined): (Vec<_>, Vec<_>) = servers.into_iter().partition(|server| {
                server.mode == Mode::Draining || begun.iter().any(|it| it.addr == server.addr)
            });
            let Some(leases) = servers.iter().map(|server| self.leases_left(server)).sum::<Option<u64>>()
            else {
                bail!("the drain of {name} was called off");
            };
            let disks = || servers.iter().flat_map(|server| self.disks(server));
            let (replicas, bytes) =
                (disks().map(|it| it.replicas).sum(), disks().map(|it| it.replica_bytes).sum());
            if replicas == 0 && leases == 0 && servers.iter().all(|server| server.drain_waits_for.is_empty())
            {
                drop(progress);
                if !joined.is_empty() {
                    let joined = Vec::from_iter(joined.iter().map(|it| it.addr.to_string())).join(", ");
                    bail!(
                        "{name} is drained except for {joined}, which joined it meanwhile; run this again to drain the \
                         whole rack"
                    );
                }
                say!("{name} is drained. {advice}");
                return Ok(());
            }
            let (replicas, bytes) = (show_count(replicas), show_bytes(bytes));
            let mut left = format!("{name} has {replicas} replicas ({bytes}) and {leases} leases left");
            let reasons = servers.iter().flat_map(|server| &server.drain_waits_for);
            left.extend(reasons.map(|reason| format!("\n  waiting for {reason}")));
            progress.show(&left, &client.call(&GetRepairInfo).await?.stuck).await;
        }
    }

    fn disks<'a>(&self, server: &'a ServerInfo) -> impl Iterator<Item = &'a DiskInfo> {
        server.disks.iter().filter(|info| self.disk.is_none_or(|disk| disk == info.disk))
    }

    /// `None` if it is no longer being drained.
    fn leases_left(&self, server: &ServerInfo) -> Option<u64> {
        match self.disk {
            Some(_) => *self.disks(server).next()?.leases_to_drain,
            None => (server.mode == Mode::Draining).then_some(server.leases),
        }
    }

    /// What to call it, and what to do once it is drained.
    fn describe(&self, addr: &Addr) -> (String, String) {
        match (&self.rack, self.disk) {
            (Some(rack), _) => (
                format!("rack {rack}"),
                "Stop its servers, and then run `tallyfs server forget ADDR` for each.".to_owned(),
            ),
            (_, Some(disk)) => (
                format!("disk {disk} of {addr}"),
                format!(
                    "Detach it with `umount --lazy`. Then mount an empty disk in its place, or run `tallyfs server \
                     forget {addr} --disk {disk}`."
                ),
            ),
            _ => (addr.to_string(), format!("Stop it, and then run `tallyfs server forget {addr}`.")),
        }
    }
}

fn drain_disk(server: &ServerInfo, disk: DiskId, mode: Mode) -> DrainDisk {
    DrainDisk { added: Added, addr: server.addr.clone(), disk, is_draining: mode == Mode::Draining }
}

/// The leader checks this for each server too, but would refuse only partway through the rack.
async fn check_rack_can_go(client: &Client, rack: &str) -> Result<()> {
    let stays = |it: &&ServerInfo| it.rack != rack && it.mode == Mode::InService && it.silent_for.is_none();
    match client.call(&ListServers).await?.iter().filter(stays).count() {
        3.. => Ok(()),
        count => Err(Exit::Failed.because(format!(
            "without rack {rack}, only {count} servers would be up and in service, and three are needed; add some first"
        ))),
    }
}
