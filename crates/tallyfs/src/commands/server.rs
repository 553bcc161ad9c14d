use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use client::Client;
use protocol::level::Added;
use protocol::messages::heartbeat::DiskHealth;
use protocol::messages::housekeeping::{DiskInfo, Forget, ListServers, Mode, ServerInfo, SetMode};
use protocol::messages::recovery::ForgetUnknown;
use protocol::{Addr, DiskId};
use serde_json::{Value, json};

use super::drain::Target;
use crate::Global;
use crate::consent::Consent;
use crate::exit::{Exit, after_change};
use crate::output::{self, say};
use crate::progress::Progress;
use crate::units::{self, show_bytes, show_count, show_time};

/// List chunkservers, and take them out of service
#[derive(clap::Subcommand)]
pub enum Server {
    /// Show every chunkserver, and what it holds
    List,
    /// Move everything off a server, one of its disks or a rack, and wait until that can be removed for good
    Drain {
        #[command(flatten)]
        target: Target,
        /// Return at once, and let the drain go on by itself
        #[arg(long)]
        no_wait: bool,
    },
    /// Let a server be away for a while without its replicas being copied, and wait until it can be stopped
    Maintain {
        #[arg(value_parser = units::addr)]
        addr: Addr,
        /// How long. After that it is back in service, or counts as lost
        #[arg(long = "for", value_name = "TIME", default_value = "1h", value_parser = units::duration)]
        time: Duration,
    },
    /// Put a server, one of its disks or a rack back in service, which ends its drain or its maintenance
    Resume {
        #[command(flatten)]
        target: Target,
    },
    /// Declare a stopped server's disks destroyed, so that nothing waits for them any longer
    Forget {
        #[arg(value_parser = units::addr, required_unless_present = "unknown")]
        addr: Option<Addr>,
        /// Instead, all the servers that joined in a lost history, and haven't been back since `accept-loss`
        #[arg(long, conflicts_with_all = ["addr", "disk"])]
        unknown: bool,
        /// Only this disk, by the id that `server list --json` gives
        #[arg(long, value_name = "ID", value_parser = disk_id)]
        disk: Option<DiskId>,
        #[command(flatten)]
        consent: Consent,
    },
}

pub fn disk_id(text: &str) -> Result<DiskId, String> {
    u64::from_str_radix(text, 16).map(DiskId).map_err(|_| "expected 16 hexadecimal digits".to_owned())
}

impl Server {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        match self {
            Self::List => list(&client.call(&ListServers).await?, global.json),
            Self::Drain { target, no_wait } => target.drain(&client, no_wait).await,
            Self::Maintain { addr, time } => {
                let until = SystemTime::now() + time;
                client.change(&SetMode { addr: addr.clone(), mode: Mode::Maintenance { until } }).await?;
                after_change("the maintenance was begun", follow_maintenance(&client, &addr, until).await)
            }
            Self::Resume { target } => target.resume(&client).await,
            Self::Forget { addr: None, consent, .. } => {
                let seen = client.revision(None).await?;
                consent.ask(
                    "Seals will stop waiting for the servers that joined in a lost history. Any record that is only on \
                     those will be given up for good.",
                )?;
                Ok(client.change_over(seen, ForgetUnknown(Added)).await?)
            }
            Self::Forget { addr: Some(addr), disk, consent, .. } => {
                let seen = client.revision(None).await?;
                let holdings = match find(&client, &addr).await {
                    // A disk that has been replaced can outlast its server.
                    Err(error) if disk.is_some() && !error.is::<client::Error>() => String::new(),
                    server => describe_holdings(&server?, disk),
                };
                consent.ask(&format!(
                    "{holdings}Any record that is on no other disk will be given up for good."
                ))?;
                Ok(client.change_over(seen, Forget { addr, disk }).await?)
            }
        }
    }
}

pub async fn find(client: &Client, addr: &Addr) -> Result<ServerInfo> {
    let found = client.call(&ListServers).await?.into_iter().find(|server| server.addr == *addr);
    found.ok_or_else(|| Exit::Failed.because(format!("no server has the address {addr}; see `server list`")))
}

async fn follow_maintenance(client: &Client, addr: &Addr, until: SystemTime) -> Result<()> {
    let mut progress = Progress::new();
    loop {
        let server = find(client, addr).await?;
        if !matches!(server.mode, Mode::Maintenance { .. }) {
            bail!("the maintenance of {addr} ended before it could be stopped");
        }
        let leases = server.leases.saturating_sub(server.earlier_leases);
        let left = if leases > 0 && server.silent_for.is_none() {
            format!("{addr} has {leases} leases left to hand over")
        } else if server.drain_waits_for.iter().any(|it| it == ServerInfo::OTHER_COPIES) {
            format!(
                "{addr} is waiting for {}; if that lasts, start one of those and run `tallyfs server resume` for it",
                ServerInfo::OTHER_COPIES
            )
        } else {
            drop(progress);
            let until = show_time(until);
            say!("{addr} can be stopped until {until}. When it is back, run `tallyfs server resume {addr}`.");
            return Ok(());
        };
        progress.show(&left, &[]).await;
    }
}

fn describe_holdings(server: &ServerInfo, disk: Option<DiskId>) -> String {
    let replicas = sum(server, |it| if disk.is_none_or(|disk| disk == it.disk) { it.replicas } else { 0 });
    let leases = match server.leases {
        0 => String::new(),
        count => format!(", and its disks have the records of {} unsealed leases", show_count(count)),
    };
    let unfinished = match server.drain_waits_for.is_empty() {
        true => "",
        false => {
            " Its drain hasn't ended, so it may have last copies that aren't counted here; `server drain` says why."
        }
    };
    format!("{} has {} replicas there{leases}.{unfinished} ", server.addr, show_count(replicas))
}

fn list(servers: &[ServerInfo], as_json: bool) -> Result<()> {
    if as_json {
        return output::json(&Value::from_iter(servers.iter().map(to_json)));
    }
    let rows = servers.iter().map(|server| {
        let mut state = state(server).to_owned();
        if let Mode::Maintenance { until } = server.mode {
            state += &format!(" until {}", show_time(until));
        }
        if let Some(silence) = server.silent_for {
            state += &format!(
                ", silent for {}",
                humantime::format_duration(Duration::from_secs(silence.as_secs()))
            );
        }
        let unwell =
            server.disks.iter().filter(|disk| server.silent_for.is_none() && health(disk) != "healthy");
        state.extend(unwell.map(|disk| format!(", disk {} {}", disk.disk, health(disk))));
        state.extend(
            server
                .disks
                .iter()
                .filter_map(|it| Some(format!(", disk {} {}", it.disk, drain_state(server, it)?))),
        );
        [
            server.addr.to_string(),
            server.rack.clone(),
            server.disks.len().to_string(),
            show_count(sum(server, |it| it.replicas)),
            show_bytes(sum(server, |it| it.replica_bytes)),
            show_bytes(sum(server, |it| it.free_bytes)),
            server.leases.to_string(),
            state,
        ]
    });
    output::listing(["ADDR", "RACK", "DISKS", "REPLICAS", "HOLDS", "FREE", "LEASES", "STATE"], rows)
}

fn sum(server: &ServerInfo, figure: impl Fn(&DiskInfo) -> u64) -> u64 {
    server.disks.iter().map(figure).fold(0, u64::saturating_add)
}

fn state(server: &ServerInfo) -> &'static str {
    match server.mode {
        Mode::InService if server.silent_for.is_some() => "down",
        Mode::InService => "up",
        Mode::Draining
            if sum(server, |it| it.replicas) + server.leases == 0 && server.drain_waits_for.is_empty() =>
        {
            "drained"
        }
        Mode::Draining => "draining",
        Mode::Maintenance { .. } => "maintenance",
    }
}

fn drain_state(server: &ServerInfo, disk: &DiskInfo) -> Option<&'static str> {
    disk.leases_to_drain.map(|leases| {
        if leases + disk.replicas == 0 && server.drain_waits_for.is_empty() { "drained" } else { "draining" }
    })
}

fn health(disk: &DiskInfo) -> &'static str {
    match disk.health {
        Some(DiskHealth::Healthy) => "healthy",
        Some(DiskHealth::Full) => "full",
        Some(DiskHealth::Failed) => "failed",
        None => "unreported",
    }
}

fn to_json(server: &ServerInfo) -> Value {
    let disk = |disk: &DiskInfo| {
        json!({
            "id": disk.disk.to_string(), "health": health(disk), "replicas": disk.replicas,
            "replica_bytes": disk.replica_bytes, "free_bytes": disk.free_bytes, "total_bytes": disk.total_bytes,
            "load_bytes_per_second": disk.load_bytes_per_second, "slowness": f64::from(disk.slowness_percent) / 100.0,
            "delay_ms": disk.delay.map(|delay| delay.as_secs_f64() * 1e3), "drain": drain_state(server, disk),
        })
    };
    json!({
        "addr": server.addr,
        "rack": server.rack,
        "state": state(server),
        "up": server.silent_for.is_none(),
        "silent_for_s": server.silent_for.map(|time| time.as_secs_f64()),
        "leases": server.leases,
        "replicas": sum(server, |it| it.replicas),
        "replica_bytes": sum(server, |it| it.replica_bytes),
        "free_bytes": sum(server, |it| it.free_bytes),
        "disks": Value::from_iter(server.disks.iter().map(disk)),
    })
}
