use std::path::PathBuf;

use anyhow::Result;
use protocol::Addr;

use super::backup::report;
use crate::output::say;
use crate::{Global, units};

/// Begin a new group of coordinators from a backup, when the old group is lost for good
///
/// Name all the new members in --cluster. This writes the directory of one of them, and the others start with
/// empty ones. No old coordinator may be running, or ever be started again. Without --dir, it only checks FROM.
#[derive(clap::Args)]
pub struct Restore {
    /// A file that `backup` wrote, or the directory of a stopped coordinator
    from: PathBuf,
    /// An empty directory, for the coordinator on this machine
    #[arg(long, requires = "advertise")]
    dir: Option<PathBuf>,
    /// That coordinator's address
    #[arg(long, requires = "dir", value_name = "HOST:PORT", value_parser = units::addr)]
    advertise: Option<Addr>,
}

impl Restore {
    pub async fn run(self, global: &Global) -> Result<()> {
        let mut backup = coordinator::Backup::read(&self.from).await?;
        let info = backup.machine.info();
        let Some((dir, addr)) = self.dir.zip(self.advertise) else {
            return report("It is sound, and holds", &info, global);
        };
        backup.machine.mark_restored();
        let identity = rpc::Identity::outsider().with(global.cluster.login.credentials()).to_coordinators();
        backup.restore(&dir, &addr, global.cluster.given(), identity).await?;
        report("Restored", &info, global)?;
        say!(
            "Now start this coordinator, and the others with empty directories. Then run `tallyfs accept-loss`."
        );
        Ok(())
    }
}
