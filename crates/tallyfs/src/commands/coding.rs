use std::time::Duration;

use anyhow::Result;
use protocol::FilePath;
use protocol::level::Added;
use protocol::messages::coding::{CodingInfo, CodingRule, GetCoding, SetCoding};
use serde_json::json;

use crate::Global;
use crate::exit::after_change;
use crate::output::{self, show};
use crate::units::{self, show_bytes};

/// Show or set when a file's chunks are erasure coded. A directory's rule applies to each file beneath it that has none nearer
///
/// A coded chunk is stored as nine pieces on nine servers. It takes half the space of three replicas, and survives the loss of any
/// three of those servers. Coding needs twelve servers in three racks. It runs in the background, and this command shows its progress.
#[derive(clap::Args)]
pub struct Coding {
    path: FilePath,
    /// Code each chunk once it has been full or sealed for this long, such as 7d
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    after: Option<Duration>,
    /// Keep three replicas, whatever the directories above say. Chunks that are coded go back to replicas
    #[arg(long, conflicts_with_all = ["after", "clear"])]
    off: bool,
    /// Remove the rule, and go by the directories above
    #[arg(long, conflicts_with = "after")]
    clear: bool,
}

impl Coding {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let rule = self.after.map(CodingRule::After).or(self.off.then_some(CodingRule::Off));
        let is_change = rule.is_some() || self.clear;
        if is_change {
            client.change(&SetCoding { added: Added, path: self.path.clone(), rule }).await?;
        }
        let info = client.call(&GetCoding { added: Added, path: self.path.clone() }).await;
        let info = if is_change { after_change("the rule was changed", info)? } else { info? };
        if global.json { self.print_json(info) } else { self.print(info) }
    }

    fn print_json(&self, info: CodingInfo) -> Result<()> {
        let after_s = match info.rule {
            CodingRule::Off => None,
            CodingRule::After(delay) => Some(delay.as_secs_f64()),
        };
        output::json(&json!({
            "path": self.path, "after_s": after_s, "set_on": info.set_on,
            "coded_bytes": info.coded_bytes, "replicated_bytes": info.replicated_bytes,
            "bytes_to_code": info.bytes_to_code, "bytes_to_replicate": info.bytes_to_replicate,
            "obstacle": info.obstacle,
        }))
    }

    fn print(&self, info: CodingInfo) -> Result<()> {
        let rule = match info.rule {
            CodingRule::Off => "keeps three replicas".to_owned(),
            CodingRule::After(delay) => format!("is coded after {}", humantime::format_duration(delay)),
        };
        let inherited = info.set_on.filter(|it| *it != self.path).map(|it| format!(", as set on {it}"));
        show!("{} {rule}{}", self.path, inherited.unwrap_or_default())?;
        let amount = |bytes, due, what| match due {
            0 => show_bytes(bytes),
            _ => format!("{}, of which {} is waiting to {what}", show_bytes(bytes), show_bytes(due)),
        };
        output::info([
            ("coded", amount(info.coded_bytes, info.bytes_to_replicate, "go back to replicas")),
            ("replicated", amount(info.replicated_bytes, info.bytes_to_code, "be coded")),
        ])?;
        match info.obstacle.filter(|_| info.rule != CodingRule::Off || info.bytes_to_code > 0) {
            Some(obstacle) => show!("Nothing can be coded now: {obstacle}"),
            None => Ok(()),
        }
    }
}
