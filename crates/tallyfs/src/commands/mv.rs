use anyhow::{Result, bail};
use client::Error;
use protocol::messages::housekeeping::PreviewDrop;
use protocol::messages::namespace::Rename;
use protocol::{FilePath, Nonce};

use crate::Global;
use crate::consent::Consent;
use crate::destination::Destination;

/// Move a file or directory in one step. Appenders and readers follow it
///
/// It asks first if a retention rule at the new path would drop some of its records, now or at a lower age.
#[derive(clap::Args)]
pub struct Mv {
    from: FilePath,
    /// The new path, or a directory to move into. A file that is already there goes to the trash. With a slash at its end, it is never taken for a file
    to: Destination,
    /// Fail rather than replace a file
    #[arg(short, long)]
    no_clobber: bool,
    /// Move or replace a Kafka topic that has producers or groups. Consumers that are behind then stop, and retries are stored again
    #[arg(long)]
    end_topic: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Mv {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        let seen = client.revision(Some(&self.from)).await?.position.index;
        let is_file = async |path: &FilePath| client.stat(path.as_str()).await.map(|it| it.file.is_some());
        let to = match is_file(&self.to.path).await {
            Ok(false) => self.to.inside(&self.from)?,
            Ok(true) if self.to.ends_with_slash => return Err(Error::NotADirectory(self.to.path).into()),
            Err(Error::NotFound(path)) if self.to.ends_with_slash && is_file(&self.from).await? => {
                bail!(
                    "there is no directory {path}; make it with `tallyfs mkdir`, or leave out the last slash to name a file"
                )
            }
            Ok(true) | Err(Error::NotFound(_)) => self.to.path,
            Err(error) => return Err(error.into()),
        };
        let replace = if self.no_clobber { None } else { client.look_up(to.as_str()).await? };
        let change = PreviewDrop::Rename { from: self.from.clone(), to: to.clone() };
        let node = self.consent.ask_to_move(&client, &change, &to).await?;
        let ends_topics = self.end_topic.into();
        Ok(client
            .change(&Rename {
                nonce: Nonce(runtime::random()),
                seen,
                from: self.from,
                node,
                to,
                replace,
                ends_topics,
            })
            .await?)
    }
}
