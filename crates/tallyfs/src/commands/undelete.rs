use anyhow::Result;
use protocol::messages::upkeep;
use protocol::{FilePath, Nonce};

use crate::Global;

/// Bring back what was last removed from a path, while it is still in the trash
#[derive(clap::Args)]
pub struct Undelete {
    path: FilePath,
    /// Put it here instead, as when its old name is taken
    #[arg(long, value_name = "PATH")]
    to: Option<FilePath>,
}

impl Undelete {
    pub async fn run(self, global: &Global) -> Result<()> {
        let to = self.to.unwrap_or_else(|| self.path.clone());
        let request = upkeep::Undelete { nonce: Nonce(runtime::random()), path: self.path, to };
        Ok(global.cluster.connect().await?.change(&request).await?)
    }
}
