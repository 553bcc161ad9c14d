use anyhow::Result;
use protocol::FilePath;
use protocol::messages::housekeeping::EmptyTrash;

use crate::Global;
use crate::consent::Consent;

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
    #[command(flatten)]
    consent: Consent,
}

impl Rm {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        if self.purge {
            let paths = Vec::from_iter(self.paths.iter().map(FilePath::as_str)).join(", ");
            self.consent.ask(&format!(
                "This gives up {paths} for good, with all that was removed from there before."
            ))?;
        }
        for path in &self.paths {
            match client.remove(path.as_str(), self.recursive).await {
                Err(client::Error::NotFound(_)) if self.force => {}
                removed => removed?,
            }
            if self.purge {
                client.change(&EmptyTrash { within: path.clone() }).await?;
            }
        }
        Ok(())
    }
}
