use anyhow::Result;
use protocol::level::Added;
use protocol::messages::recovery::{self, GetLoss, Resume, Suspended};

use crate::Global;
use crate::consent::Consent;
use crate::output::say;

const WHAT_IS_LOST: &str = "\
This gives up, for good, every decision that the coordinators no longer have.
  - Files made since then are gone, and renames, removals and changes of retention are undone.
  - A file keeps the records that it had, and those of the lease that it had open. Later records leave it, \
acknowledged or not.
  - Their chunks are kept on the servers' disks, as quarantine/lost_*, until you delete them.
  - A Kafka group that is younger than the backup loses its offsets, and reads its topics again from their starts.
If a newer backup or coordinator's directory exists anywhere, restore that instead.";

/// Carry on after a restore, or after the alarm that history has been lost
#[derive(clap::Args)]
pub struct AcceptLoss {
    /// Go ahead even though more than two servers are silent, or may be. They may know of more that was lost
    #[arg(long)]
    without_silent: bool,
    /// End what an accepted loss has suspended, once you have checked it: `retention`, `trash`, `tokens` or `groups`
    #[arg(long, value_name = "WHAT", value_parser = suspended, conflicts_with = "without_silent")]
    resume: Option<Suspended>,
    #[command(flatten)]
    consent: Consent,
}

fn suspended(text: &str) -> Result<Suspended, String> {
    let named = Suspended::ALL.into_iter().find(|what| what.to_string() == text);
    named.ok_or_else(|| "expected `retention`, `trash`, `tokens` or `groups`".to_owned())
}

fn resume_warning(what: Suspended) -> &'static str {
    match what {
        Suspended::Retention => {
            "Every retention rule will apply again, and what is past it will be deleted at once."
        }
        Suspended::Trash => "Whatever has expired in the trash will be deleted at once.",
        Suspended::Tokens => {
            "Every token will work again, unless `token list` shows that it has ended. So will a secret that was retired after the backup."
        }
        Suspended::Groups(_) => {
            "A Kafka group with no offset will follow its `auto.offset.reset`, and on `latest` skip records."
        }
    }
}

impl AcceptLoss {
    pub async fn run(self, global: &Global) -> Result<()> {
        let client = global.cluster.connect().await?;
        if let Some(what) = self.resume {
            let seen = client.revision(None).await?;
            if what.resumed_by(client.known_level()) != what {
                return Err(client::Error::from(protocol::level::not_finalized("`--resume groups`")).into());
            }
            self.consent.ask(resume_warning(what))?;
            return Ok(client.change_over(seen, Resume(Added, what)).await?);
        }
        let Some(loss) = client.call(&GetLoss).await? else {
            say!("The coordinators know of no lost history. Nothing was changed.");
            return Ok(());
        };
        match loss.newest_shown {
            Some(index) => {
                say!("Servers have acted on log entries up to {index}, which the coordinators lack.")
            }
            None => say!("So far, no server has shown a decision that the coordinators lack."),
        }
        if let Some(addr) = loss.silent.first() {
            say!("Servers yet to be heard from: {}, such as {addr}.", loss.silent.len());
        }
        self.consent.ask(WHAT_IS_LOST)?;
        say!("Waiting for the old leases to run out.");
        client
            .change(&recovery::AcceptLoss { alarm: loss.alarm, without_silent: self.without_silent })
            .await?;
        say!(
            "The cluster is running again. See `tallyfs status` for what is suspended, run `tallyfs fsck`, and take a new backup."
        );
        Ok(())
    }
}
