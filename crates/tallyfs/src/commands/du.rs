use std::cmp::Reverse;

use anyhow::{Context, Result};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::FilePath;
use protocol::level::Added;
use protocol::messages::housekeeping::MeasureTrashFromAbove;
use protocol::messages::namespace::Entry;
use protocol::messages::quotas::Usage;

use crate::units::{show_bytes, show_count};
use crate::{Global, output};

/// How many entries' shares of the trash are asked for at once.
const MEASURES_IN_FLIGHT_MAX: usize = 16;

/// Show the space that a directory and each of its entries take, largest first
///
/// The sizes are of one copy, as stored, and can be a moment behind. A quota counts what is stored, what only snapshots
/// still hold, and what was removed from there and is in the trash. Once an upgrade is finalized, TRASH also has what was removed
/// along with a directory above.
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
        let usage = usage_of(&top)?;
        let from_above = removed_from_above(client, &self.path).await?;
        let mut usages = vec![(self.path.clone(), usage, usage.trash_bytes + from_above)];
        if top.file.is_none() && !self.summarize {
            // The directory's own figure has whatever left an entry when the directory itself was removed.
            let may_have_shares = usage.trash_bytes + from_above > 0;
            let measure = async |entry: Entry| {
                let (path, usage) = (self.path.join(&entry.name)?, usage_of(&entry)?);
                let share = if may_have_shares { removed_from_above(client, &path).await? } else { 0 };
                anyhow::Ok((path, usage, usage.trash_bytes + share))
            };
            let entries = stream::iter(client.list(self.path.as_str()).await?);
            usages
                .extend(entries.map(measure).buffered(MEASURES_IN_FLIGHT_MAX).try_collect::<Vec<_>>().await?);
            usages[1..].sort_by_key(|(_, usage, _)| Reverse(usage.charged_bytes()));
        }
        if global.json {
            let describe = |(path, usage, trash_bytes): &(FilePath, Usage, u64)| {
                let mut described = monitor::describe_usage(path, usage);
                described["trash_bytes"] = (*trash_bytes).into();
                described
            };
            return output::json(&Vec::from_iter(usages.iter().map(describe)));
        }
        output::listing(["STORED", "SNAPSHOTS", "TRASH", "QUOTA", "FILES", "PATH"], usages.iter().map(row))
    }
}

/// The bytes that were at `path` when a directory above it was removed.
async fn removed_from_above(client: &Client, path: &FilePath) -> Result<u64> {
    Ok(client.call(&MeasureTrashFromAbove { added: Added, path: path.clone() }).await?)
}

fn usage_of(entry: &Entry) -> Result<Usage> {
    (*entry.usage).context("directories have sizes only after `tallyfs upgrade finalize`")
}

fn row((path, usage, trash_bytes): &(FilePath, Usage, u64)) -> [String; 6] {
    let quota = usage.quota_bytes.zip(usage.quota_percent());
    [
        super::stat::show_total(*usage.awaits_seal, show_bytes(usage.size.stored_bytes)),
        show_bytes(usage.size.held_bytes),
        show_bytes(*trash_bytes),
        quota.map_or("-".to_owned(), |(bytes, percent)| format!("{percent}% of {}", show_bytes(bytes))),
        show_count(usage.size.files),
        path.to_string(),
    ]
}
