use std::time::Duration;

use anyhow::Result;
use client::{Client, Error};
use protocol::level::Level;
use protocol::messages::upgrade::{self, Finalize, GetUpgrade, NodeRelease, OldClient};
use serde_json::{Value, json};

use crate::Global;
use crate::consent::Consent;
use crate::output::{self, say, show};

/// How many clients or servers the warning before finalizing names.
const NAMED_MAX: usize = 10;

/// See how far an upgrade has come, and finish it
#[derive(clap::Subcommand)]
pub enum Upgrade {
    /// Show each node's version, the old clients seen lately, and whether the upgrade can be finalized
    Status,
    /// Turn on this release's formats and features. No node or client can run the previous release afterwards
    Finalize {
        #[command(flatten)]
        consent: Consent,
    },
}

impl Upgrade {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let upgrade = client.call(&GetUpgrade).await?;
        match self {
            Self::Status if global.json => output::json(&to_json(&upgrade)),
            Self::Status => print(&upgrade),
            Self::Finalize { consent } => finalize(&client, &upgrade, consent).await,
        }
    }
}

async fn finalize(client: &Client, upgrade: &upgrade::Upgrade, consent: Consent) -> Result<()> {
    if upgrade.level >= Level::NEWEST {
        say!("The cluster is already at level {}. Nothing was changed.", upgrade.level);
        return Ok(());
    }
    // The leader gives silent nodes longer to answer before it refuses because of them.
    let answered = upgrade.nodes.iter().filter(|node| node.release.is_some()).cloned().collect();
    upgrade::Upgrade { nodes: answered, ..upgrade.clone() }
        .check_all_support(Level::NEWEST)
        .map_err(Error::from)?;
    let mut warning =
        "After this, no node or client can run the previous release, and there is no way back.".to_owned();
    if let Some(clients) = name_some(upgrade.old_clients.iter().map(show_client)) {
        warning += &format!(
            "\nThese old clients have called lately, and will be refused until they are upgraded: {clients}."
        );
    }
    let down = upgrade.nodes.iter().filter(|node| node.is_down);
    if let Some(servers) = name_some(down.map(|node| node.addr.to_string())) {
        warning += &format!("\nThese servers are down, and can return only with this release: {servers}.");
    }
    consent.ask(&warning)?;
    client.change(&Finalize { level: Level::NEWEST }).await?;
    say!("The cluster is now at level {}. Take a new backup.", Level::NEWEST);
    Ok(())
}

fn name_some(mut names: impl Iterator<Item = String>) -> Option<String> {
    let first = Vec::from_iter(names.by_ref().take(NAMED_MAX)).join(", ");
    match names.count() {
        0 => Some(first).filter(|first| !first.is_empty()),
        more => Some(format!("{first} and {more} more")),
    }
}

fn show_client(client: &OldClient) -> String {
    let token = client.token.map(|token| format!("token {token}, ")).unwrap_or_default();
    let age = humantime::format_duration(Duration::from_secs(client.silent_for.as_secs()));
    format!("{} ({token}{age} ago)", client.ip)
}

/// The line that `status` shows too.
pub fn show_versions(upgrade: &upgrade::Upgrade) -> String {
    let total = upgrade.nodes.len();
    let versions = upgrade.versions().into_iter().map(|(version, count)| format!("{version} on {count}"));
    let pending = if upgrade.level < Level::NEWEST { "; the upgrade isn't finalized" } else { "" };
    format!("{} of {total} nodes{pending}", Vec::from_iter(versions).join(" and "))
}

fn print(upgrade: &upgrade::Upgrade) -> Result<()> {
    let next = match upgrade.check_all_support(Level::NEWEST) {
        _ if upgrade.level >= Level::NEWEST => "nothing, since the upgrade is finalized".to_owned(),
        Err(obstacle) => obstacle.to_string(),
        Ok(()) => "see that every client is upgraded, and then run `tallyfs upgrade finalize`".to_owned(),
    };
    let level = format!("{}, and this program's is {}", upgrade.level, Level::NEWEST);
    let clients = upgrade.old_clients.iter().map(|client| ("old client", show_client(client)));
    output::info(
        [("level", level), ("versions", show_versions(upgrade)), ("to do", next)].into_iter().chain(clients),
    )?;
    show!("")?;
    let row = |node: &NodeRelease| {
        let version = node.version().unwrap_or(if node.is_down { "down" } else { "no answer" });
        [node.addr.to_string(), node.role.to_string(), version.to_owned()]
    };
    output::listing(["NODE", "ROLE", "VERSION"], upgrade.nodes.iter().map(row))
}

fn to_json(upgrade: &upgrade::Upgrade) -> Value {
    let node = |node: &NodeRelease| {
        let supports = node.release.as_ref().map(|release| release.supports);
        json!({
            "addr": node.addr, "role": node.role.name(), "version": node.version(), "supports": supports,
            "down": node.is_down,
        })
    };
    let client = |client: &OldClient| {
        let token = client.token.map(|token| token.to_string());
        json!({ "ip": client.ip, "token": token, "silent_s": client.silent_for.as_secs_f64() })
    };
    let is_finalized = upgrade.level >= Level::NEWEST;
    json!({
        "level": upgrade.level,
        "newest_level": Level::NEWEST,
        "finalized": is_finalized,
        "can_finalize": !is_finalized && upgrade.check_all_support(Level::NEWEST).is_ok(),
        "nodes": Value::from_iter(upgrade.nodes.iter().map(node)),
        "old_clients": Value::from_iter(upgrade.old_clients.iter().map(client)),
    })
}
