use anyhow::Result;
use protocol::messages::housekeeping::{self, PreviewDrop};
use protocol::{FilePath, Nonce};

use crate::Global;
use crate::consent::Consent;
use crate::destination::Destination;

/// Bring back what was last removed from a path, while it is still in the trash
///
/// It asks first if a retention rule would drop some of its records, or may keep less than before its removal. --to can save it from a rule of the directories above.
#[derive(clap::Args)]
pub struct Undelete {
    path: FilePath,
    /// Put it here instead, as when its old name is taken. With a slash at its end, put it in this directory
    #[arg(long, value_name = "PATH")]
    to: Option<Destination>,
    #[command(flatten)]
    consent: Consent,
}

impl Undelete {
    pub async fn run(self, global: &Global) -> Result<()> {
        let to = match self.to {
            Some(to) if to.ends_with_slash => to.inside(&self.path)?,
            Some(to) => to.path,
            None => self.path.clone(),
        };
        let client = global.cluster.connect().await?;
        let seen = client.revision(Some(&self.path)).await?.position.index;
        let change = PreviewDrop::Undelete { from: self.path.clone(), to: to.clone() };
        let node = self.consent.ask_to_move(&client, &change, &to).await?;
        let request =
            housekeeping::Undelete { nonce: Nonce(runtime::random()), seen, path: self.path, node, to };
        Ok(client.change(&request).await?)
    }
}
