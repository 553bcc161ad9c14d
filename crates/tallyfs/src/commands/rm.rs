use anyhow::Result;
use protocol::FilePath;

use crate::Global;

/// Remove files or directories. Once this returns, nothing more can be appended to them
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
}

impl Rm {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        for path in &self.paths {
            match client.remove(path.as_str(), self.recursive).await {
                Err(client::Error::NotFound(_)) if self.force => {}
                removed => removed?,
            }
        }
        Ok(())
    }
}
