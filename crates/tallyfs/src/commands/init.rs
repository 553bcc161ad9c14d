use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use coordinator::{InitError, Settings};
use protocol::ChunkSize;
use rpc::CallError;
use serde_json::json;

use crate::exit::Exit;
use crate::output::{self, say};
use crate::{Global, secrets, units};

/// Form a new cluster from running, blank coordinators: all of those named in --cluster
///
/// For a secured cluster, first run it with --new-credentials, then start the coordinators with theirs, and then
/// run it with the operator's --credentials.
#[derive(clap::Args)]
pub struct Init {
    /// Fixed for the life of the cluster [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::chunk_size)]
    chunk_size: Option<ChunkSize>,
    /// How long a server may be missing before its chunks are copied elsewhere [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = units::duration)]
    repair_delay: Option<Duration>,
    /// Don't mind if they already form a cluster
    #[arg(long)]
    if_needed: bool,
    /// Only write a new cluster's keys and certificates, into a new directory
    #[arg(long, value_name = "DIR", conflicts_with_all = ["chunk_size", "repair_delay", "if_needed"])]
    new_credentials: Option<PathBuf>,
    /// A name or IP address by which HTTPS clients will know a gateway or a status page. Give one for each
    #[arg(long, requires = "new_credentials")]
    host: Vec<String>,
    /// The authority.pem of a running cluster, which is to change over to the new credentials with no stop
    #[arg(long, value_name = "FILE", requires = "new_credentials")]
    replaces: Option<PathBuf>,
}

impl Init {
    pub fn is_offline(&self) -> bool {
        self.new_credentials.is_some()
    }

    pub async fn run(self, global: &Global) -> Result<()> {
        if let Some(dir) = &self.new_credentials {
            let old = self.replaces.map(|file| secrets::read(&file, tls::Authority::from_pem)).transpose()?;
            let say_next = if old.is_some() { say_how_to_change_over } else { say_what_next };
            return secrets::write_all(dir, &self.host, old.as_ref()).map(|()| say_next(dir));
        }
        let usual = Settings::default();
        let settings = Settings {
            chunk_size: self.chunk_size.unwrap_or(usual.chunk_size),
            repair_delay: self.repair_delay.unwrap_or(usual.repair_delay),
            ..usual
        };
        let members = global.cluster.addrs();
        let cluster = match coordinator::init(&members, settings, global.cluster.login.credentials()).await {
            Ok(cluster) => cluster,
            Err(InitError::AlreadyInitialised(_)) if self.if_needed => return Ok(()),
            Err(error) => return Err(exit_for(&error).because(error.to_string())),
        };
        say!("Formed cluster {cluster}. It takes appends once three chunkservers have joined.");
        if global.json {
            output::json(&json!({ "cluster": cluster.to_string(), "members": members }))
        } else {
            Ok(())
        }
    }
}

fn say_what_next(dir: &Path) {
    let dir = dir.display();
    say!(
        "Wrote a new cluster's credentials in {dir}. Next:
  1. Copy coordinator.pem, chunkserver.pem and gateway.pem to nodes of those kinds, and start each with --credentials.
  2. tallyfs init --cluster HOST:PORT,... --credentials {dir}/operator.pem
  3. tallyfs token create --rights admin --cluster HOST:PORT,... --credentials {dir}/operator.pem
Keep authority.pem and operator.pem off the servers: only a new authority revokes them. Backups need only backup.pem."
    );
}

fn say_how_to_change_over(dir: &Path) {
    let (dir, transition) = (dir.display(), secrets::TRANSITION_DIR);
    say!(
        "Wrote the cluster's next credentials in {dir}. Next:
  1. Restart the nodes one at a time, with the files in {dir}/{transition}. They then accept both authorities.
  2. Renew each token with --credentials {dir}/operator.pem, and hand out the new secrets, ca.pem, monitor.pem and backup.pem.
  3. Restart the nodes one at a time, with the files in {dir}. That ends the old authority.
  4. Run `tallyfs token renew ID --retire` for each token, and `tallyfs token rotate-key`."
    );
}

fn exit_for(error: &InitError) -> Exit {
    match error {
        InitError::Call(CallError::Unreachable { .. } | CallError::Lost { .. }) => Exit::Unreachable,
        InitError::Unfinished(_) => Exit::Unhealthy,
        _ => Exit::Failed,
    }
}
