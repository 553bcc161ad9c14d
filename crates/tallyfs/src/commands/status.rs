use std::time::Duration;

use anyhow::Result;
use client::{Config, ErrorKind};
use protocol::messages::admin::{self, ClusterStatus, Failover};
use protocol::messages::upgrade::{GetUpgrade, Upgrade};
use serde_json::{Value, json};

use super::upgrade::show_versions;
use crate::Global;
use crate::exit::Exit;
use crate::output::{self, show};
use crate::units::{show_bytes, show_count, show_time};

/// Long enough for an election, and short enough for a glance.
const TIMEOUT: Duration = Duration::from_secs(4);
const WIDEST_SHOWN: usize = 3;
const FAILOVERS_SHOWN: usize = 5;

/// Show the cluster's health at a glance. Exits 0 if it is healthy, and 3 if not
#[derive(clap::Args)]
pub struct Status;

impl Status {
    pub async fn run(self, global: &Global) -> Result<()> {
        let timeout = global.cluster.timeout().unwrap_or(TIMEOUT);
        let client = global.cluster.client_with(Config { timeout, ..Config::default() });
        let status = match client.call(&admin::Status).await {
            Ok(status) => status,
            Err(error) => {
                if global.json && error.kind() == ErrorKind::Unhealthy {
                    output::json(&json!({
                        "healthy": false, "alarms": [error.to_string()], "leader": null, "servers": null,
                        "chunks": null, "under_replicated": null, "unavailable": null,
                    }))?;
                }
                return Err(error.into());
            }
        };
        // A leader of the first release doesn't answer this, and it isn't worth waiting for an election.
        let upgrade = runtime::timeout(2 * GetUpgrade::SURVEY_TIMEOUT, client.call(&GetUpgrade)).await;
        let upgrade = upgrade.ok().and_then(Result::ok);
        let upgrade = upgrade.as_ref();
        let printed =
            if global.json { output::json(&to_json(&status, upgrade)) } else { print(&status, upgrade) };
        if status.healthy { printed } else { Err(Exit::Unhealthy.because("the cluster is unhealthy")) }
    }
}

fn print(status: &ClusterStatus, upgrade: Option<&Upgrade>) -> Result<()> {
    let health = match (status.healthy, status.degraded) {
        (true, _) => "healthy",
        (false, true) => "DEGRADED",
        (false, false) => "UNHEALTHY",
    };
    let chunks = format!(
        "{} finished, holding {} with the open ones; {} under-replicated, {} unavailable",
        show_count(status.chunks),
        show_bytes(status.chunk_bytes),
        show_count(status.under_replicated),
        show_count(status.unavailable)
    );
    let info = [
        ("cluster", format!("{}, {health}", status.cluster)),
        (
            "leader",
            format!(
                "{}, with {} of {} coordinators up",
                status.leader, status.coordinators_up, status.coordinators
            ),
        ),
        (
            "servers",
            format!("{} of {} up, in {} racks", status.servers_up, status.servers, status.racks.len()),
        ),
        ("space", format!("{} free of {}", show_bytes(status.free_bytes), show_bytes(status.total_bytes))),
        ("files", show_files(status)),
        ("chunks", chunks),
        ("appends", format!("{}/s", show_bytes(status.append_bytes_per_second))),
        (
            "failovers",
            format!(
                "{}, of {} leases ended",
                show_count(status.failover_count),
                show_count(status.lease_move_count)
            ),
        ),
    ];
    let alarms = status.alarms.iter().map(|alarm| ("ALARM", alarm.clone()));
    let notices = status.notices.iter().map(|notice| ("notice", notice.clone()));
    let versions = upgrade.map(|upgrade| ("versions", show_versions(upgrade)));
    output::info(info.into_iter().chain(versions).chain(alarms).chain(notices))?;
    if status.failovers.is_empty() {
        return Ok(());
    }
    show!("\nLatest failovers")?;
    let rows = status.failovers.iter().take(FAILOVERS_SHOWN).map(|failover| {
        let suspect = failover.suspect.as_ref().map_or("-".to_owned(), ToString::to_string);
        let sealed = failover.sealed_after.map_or("not yet".to_owned(), |time| format!("{time:.0?}"));
        [show_time(failover.at), failover.path.clone(), suspect, sealed, failover.reason.to_string()]
    });
    output::listing(["WHEN", "FILE", "SERVER", "SEALED IN", "WHY"], rows)
}

fn show_files(status: &ClusterStatus) -> String {
    let open = format!("{}, {} of them open", show_count(status.files), show_count(status.open_files));
    if status.wide_files == 0 {
        return open;
    }
    let widest = status.widest_files.iter().take(WIDEST_SHOWN);
    let widest: Vec<_> = widest.map(|file| format!("{} has {} leases", file.path, file.width)).collect();
    format!("{open}, and {} wide: {}", show_count(status.wide_files), widest.join(", "))
}

fn to_json(status: &ClusterStatus, upgrade: Option<&Upgrade>) -> Value {
    let mut described = json!(status);
    described["cluster"] = json!(status.cluster.to_string());
    described["level"] = json!(upgrade.map(|upgrade| upgrade.level));
    described["versions"] = json!(upgrade.map(Upgrade::versions));
    described["failovers"] = status.failovers.iter().map(failover_to_json).collect();
    described
}

fn failover_to_json(failover: &Failover) -> Value {
    json!({
        "at": show_time(failover.at),
        "path": failover.path,
        "lease": failover.lease.to_string(),
        "reason": failover.reason.to_string(),
        "suspect": failover.suspect,
        "sealed_after_ms": failover.sealed_after.map(|time| time.as_secs_f64() * 1e3),
    })
}
