use anyhow::Result;
use protocol::messages::housekeeping::{self, PreviewDrop};
use protocol::{FilePath, Nonce};

use crate::Global;
use crate::consent::Consent;

/// Bring back what was last removed from a path, while it is still in the trash
///
/// It asks first if a retention rule there would drop some of its records at once. --to can save those.
#[derive(clap::Args)]
pub struct Undelete {
    path: FilePath,
    /// Put it here instead, as when its old name is taken
    #[arg(long, value_name = "PATH")]
    to: Option<FilePath>,
    #[command(flatten)]
    consent: Consent,
}

impl Undelete {
    pub async fn run(self, global: &Global) -> Result<()> {
        let to = self.to.unwrap_or_else(|| self.path.clone());
        let client = global.cluster.connect().await?;
        let change = PreviewDrop::Undelete { from: self.path.clone(), to: to.clone() };
        let node = self.consent.ask_to_move(&client, &change, &to).await?;
        let request = housekeeping::Undelete { nonce: Nonce(runtime::random()), path: self.path, node, to };
        Ok(client.change(&request).await?)
    }
}
