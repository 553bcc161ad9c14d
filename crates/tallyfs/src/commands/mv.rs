use anyhow::Result;
use protocol::messages::housekeeping::PreviewDrop;
use protocol::messages::namespace::Rename;
use protocol::{FilePath, Nonce};

use crate::Global;
use crate::consent::Consent;

/// Move a file or directory in one step. Appenders and readers follow it
///
/// It asks first if a retention rule at the new path would drop some of its records at once.
#[derive(clap::Args)]
pub struct Mv {
    from: FilePath,
    /// The new path, or a directory to move into. A file that is already there goes to the trash
    to: FilePath,
    /// Fail rather than replace a file
    #[arg(short, long)]
    no_clobber: bool,
    #[command(flatten)]
    consent: Consent,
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
        let replace = if self.no_clobber { None } else { client.look_up(to.as_str()).await? };
        let change = PreviewDrop::Rename { from: self.from.clone(), to: to.clone() };
        let node = self.consent.ask_to_move(&client, &change, &to).await?;
        Ok(client
            .change(&Rename { nonce: Nonce(runtime::random()), from: self.from, node, to, replace })
            .await?)
    }
}
