use anyhow::Result;
use protocol::FilePath;

use crate::Global;
use crate::consent::Consent;
use crate::exit::after_change;

/// Remove files or directories. Once this returns, nothing more can be appended to them
///
/// They stay in the trash for a while, and take up space there. `undelete` brings them back.
#[derive(clap::Args)]
pub struct Rm {
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<FilePath>,
    /// Remove a directory with all that is in it
    #[arg(short, long)]
    recursive: bool,
    /// Don't mind a path that isn't there
    #[arg(short, long)]
    force: bool,
    /// Free the space now: skip the trash, and give up all that was removed from these paths before
    #[arg(long, alias = "skip-trash")]
    purge: bool,
    /// Remove one of a Kafka topic's partitions, which hides any higher ones and changes where keys go
    #[arg(long)]
    end_topic: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Rm {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let client = if self.end_topic { client.ending_topics() } else { client };
        // Only what is found here, before the question, is removed or given up.
        let mut found = Vec::new();
        for path in self.paths.iter().map(FilePath::as_str) {
            let trash = if self.purge { client.list_trash(path).await? } else { Vec::new() };
            found.push((path, client.look_up(path).await?, trash));
        }
        if self.purge {
            let paths = Vec::from_iter(self.paths.iter().map(FilePath::as_str)).join(", ");
            self.consent.ask(&format!(
                "This gives up {paths} for good, with all that was removed from there before."
            ))?;
        }
        let mut has_removed = false;
        for (path, node, mut trash) in found {
            match client.remove_exactly(path, node, self.recursive).await {
                // A purge that was interrupted has left its path in the trash.
                Err(client::Error::NotFound(_)) if self.force || !trash.is_empty() => {}
                Err(error) if has_removed && error.is_transient() => {
                    return Err(error.after(&format!("the paths before {path} were removed")).into());
                }
                removed => removed?,
            }
            has_removed = true;
            if self.purge {
                let made = format!("{path} was removed");
                let now_in_trash = after_change(&made, client.list_trash(path).await)?.into_iter();
                trash.extend(now_in_trash.filter(|entry| Some(entry.key.node) == node));
                after_change(&made, client.empty_trash(path, &trash).await)?;
            }
        }
        Ok(())
    }
}
