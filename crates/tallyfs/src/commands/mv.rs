use anyhow::Result;
use protocol::FilePath;

use crate::Global;

/// Move a file or directory in one step. Appenders and readers follow it
#[derive(clap::Args)]
pub struct Mv {
    from: FilePath,
    /// The new path, or a directory to move into. A file that is already there is removed
    to: FilePath,
    /// Fail rather than replace a file
    #[arg(short, long)]
    no_clobber: bool,
}

impl Mv {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let into_directory = match client.stat(self.to.as_str()).await {
            Ok(entry) => entry.file.is_none(),
            Err(client::Error::NotFound(_)) => false,
            Err(error) => return Err(error.into()),
        };
        let to = match self.from.split_last() {
            Some((_, name)) if into_directory => self.to.join(name)?,
            _ => self.to,
        };
        Ok(client.rename(self.from.as_str(), to.as_str(), !self.no_clobber).await?)
    }
}
