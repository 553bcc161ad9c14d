use std::cmp::Reverse;

use anyhow::{Context, Result};
use client::Client;
use protocol::FilePath;
use protocol::messages::namespace::Entry;
use protocol::messages::quotas::Usage;

use crate::units::{show_bytes, show_count};
use crate::{Global, output};

/// Show the space that a directory and each of its entries take, largest first
///
/// The sizes are of one copy, as stored, and can be a moment behind. A quota counts what is stored, what only snapshots
/// still hold, and what was removed from there and is in the trash.
#[derive(clap::Args)]
pub struct Du {
    #[arg(default_value = "/")]
    pub(super) path: FilePath,
    /// Show only the total
    #[arg(short, long)]
    pub(super) summarize: bool,
}

impl Du {
    pub async fn run(self, global: &Global) -> Result<()> {
        self.show(&global.cluster.connect().await?, global).await
    }

    pub(super) async fn show(self, client: &Client, global: &Global) -> Result<()> {
        let top = client.stat(self.path.as_str()).await?;
        let mut usages = vec![(self.path.clone(), usage_of(&top)?)];
        if top.file.is_none() && !self.summarize {
            for entry in client.list(self.path.as_str()).await? {
                usages.push((self.path.join(&entry.name)?, usage_of(&entry)?));
            }
            usages[1..].sort_by_key(|(_, usage)| Reverse(usage.charged_bytes()));
        }
        if global.json {
            return output::json(&Vec::from_iter(
                usages.iter().map(|(path, usage)| monitor::describe_usage(path, usage)),
            ));
        }
        output::listing(["STORED", "SNAPSHOTS", "TRASH", "QUOTA", "FILES", "PATH"], usages.iter().map(row))
    }
}

fn usage_of(entry: &Entry) -> Result<Usage> {
    (*entry.usage).context("directories have sizes only after `tallyfs upgrade finalize`")
}

fn row((path, usage): &(FilePath, Usage)) -> [String; 6] {
    let quota = usage.quota_bytes.zip(usage.quota_percent());
    [
        super::stat::show_total(*usage.awaits_seal, show_bytes(usage.size.stored_bytes)),
        show_bytes(usage.size.held_bytes),
        show_bytes(usage.trash_bytes),
        quota.map_or("-".to_owned(), |(bytes, percent)| format!("{percent}% of {}", show_bytes(bytes))),
        show_count(usage.size.files),
        path.to_string(),
    ]
}
