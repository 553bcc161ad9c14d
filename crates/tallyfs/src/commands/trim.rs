use std::time::Duration;

use anyhow::Result;
use protocol::messages::upkeep::{self, Keep, Retention};
use protocol::{FilePath, Offset};
use serde_json::json;

use crate::consent::Consent;
use crate::output::{self, show};
use crate::{Global, units};

/// Drop a file's oldest chunks for good. The records that stay keep their offsets
///
/// Only whole chunks go, and never the one being appended to, so up to a chunk more is kept than was asked for.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("keep").required(true).multiple(true))]
pub struct Trim {
    path: FilePath,
    /// Drop what lies before this offset
    #[arg(long, alias = "to", value_name = "OFFSET", value_parser = units::offset, group = "keep")]
    #[arg(conflicts_with_all = ["age", "size"])]
    before: Option<Offset>,
    /// Drop what is older than this
    #[arg(long, alias = "older-than", value_name = "TIME", value_parser = units::duration, group = "keep")]
    age: Option<Duration>,
    /// Drop all but the newest this many bytes
    #[arg(long, value_name = "SIZE", value_parser = units::bytes_with_unit, group = "keep")]
    size: Option<u64>,
    #[command(flatten)]
    consent: Consent,
}

impl Trim {
    pub async fn run(self, global: &Global) -> Result<()> {
        let keep =
            self.before.map_or(Keep::Within(Retention { age: self.age, bytes: self.size }), Keep::From);
        let client = global.cluster.connect().await?;
        self.consent.ask(&format!("This drops the oldest chunks of {} for good.", self.path))?;
        let start = client.change(&upkeep::Trim { path: self.path.clone(), keep }).await?;
        if global.json {
            output::json(&json!({ "path": self.path, "start": start }))
        } else {
            show!("{} now starts at offset {start}", self.path)
        }
    }
}
