use anyhow::Result;
use client::{WidthInfo, WidthLimits};
use protocol::FilePath;
use protocol::messages::width::{MAX_SUCCESSORS, MAX_WIDTH, SetWidth};
use serde_json::json;

use crate::Global;
use crate::exit::after_change;
use crate::output::{self, show};

/// Show or limit how many primaries a file may have at once. A directory's limits apply to each file beneath it that has none nearer
///
/// A busy file is widened by itself, and narrowed again when it cools. Each writer's records stay in order, but two writers' are then not in
/// the order of their acknowledgements. `--max 1` keeps that order, and returns once it holds. A limit that isn't given stays as it is.
#[derive(clap::Args)]
pub struct Width {
    path: FilePath,
    /// The most leases at once, or `auto` to leave that to the cluster
    #[arg(long, value_name = "N|auto", value_parser = parse_max)]
    max: Option<u32>,
    /// Start with this many leases, for a load that can't wait for the file to be widened
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_SUCCESSORS)))]
    min: Option<u32>,
    /// Remove the limits, and go by the directories above
    #[arg(long, conflicts_with_all = ["max", "min"])]
    clear: bool,
}

impl Width {
    pub async fn run(self, global: &Global) -> Result<()> {
        let (client, path) = (global.cluster.connect().await?, self.path.as_str());
        if self.clear {
            client.set_width_limits(path, None).await?;
        } else if self.max.is_some() || self.min.is_some() {
            let seen = client.revision(Some(&self.path)).await?;
            let before = client.width_limits(path).await?.limits;
            let limits = Some(before.with(self.min, self.max));
            client.change_over(seen, SetWidth { path: self.path.clone(), limits }).await?;
        }
        let is_change = self.clear || self.max.is_some() || self.min.is_some();
        let found = futures::try_join!(client.width_limits(path), client.stat(path));
        let (WidthInfo { limits, set_on }, entry) =
            if is_change { after_change("the limits were changed", found)? } else { found? };
        let width = entry.file.map(|file| file.width);
        if global.json {
            let max = Some(limits.max).filter(|max| *max < MAX_WIDTH);
            return output::json(
                &json!({ "path": path, "width": width, "min": limits.min, "max": max, "set_on": set_on }),
            );
        }
        let subject = match width {
            None => format!("Each file in {path}"),
            Some(0) => format!("{path} has no lease now, and"),
            Some(1) => format!("{path} has 1 lease now, and"),
            Some(width) => format!("{path} has {width} leases now, and"),
        };
        let inherited =
            set_on.filter(|set_on| *set_on != self.path).map(|set_on| format!(", as set on {set_on}"));
        show!("{subject} {}{}", show_limits(limits), inherited.unwrap_or_default())
    }
}

fn parse_max(text: &str) -> Result<u32, String> {
    let max = if text == "auto" { Some(MAX_WIDTH) } else { text.parse().ok() };
    max.filter(|max| (1..=MAX_WIDTH).contains(max)).ok_or(format!("give 1 to {MAX_WIDTH}, or auto"))
}

fn show_limits(limits: WidthLimits) -> String {
    match (limits.min, limits.max) {
        (_, 1) => "is never widened".to_owned(),
        (1, MAX_WIDTH) => "is widened as its load needs".to_owned(),
        (1, max) => format!("is widened as its load needs, to {max} at most"),
        (min, MAX_WIDTH) => format!("starts at a width of {min}"),
        (min, max) => format!("starts at a width of {min}, and stays within {max}"),
    }
}
