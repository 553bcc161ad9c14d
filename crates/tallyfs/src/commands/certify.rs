use std::path::PathBuf;

use anyhow::Result;
use protocol::Role;

use crate::output::say;
use crate::secrets;

/// Make more credentials for a secured cluster, such as a gateway's with its host name. Contacts no node
#[derive(clap::Args)]
pub struct Certify {
    /// coordinator, chunkserver, gateway, operator or monitor
    role: Role,
    /// The authority.pem that `init --new-credentials` wrote
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
    /// A name or IP address by which HTTPS clients will know the holder. Give one for each
    #[arg(long)]
    host: Vec<String>,
    /// The file to write, which mustn't exist
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Certify {
    pub fn run(self) -> Result<()> {
        let authority = secrets::read(&self.authority, tls::Authority::from_pem)?;
        secrets::write(&self.out, &authority.issue(self.role, &self.host)?)?;
        say!("Wrote {}. Give it to the {} as --credentials.", self.out.display(), self.role);
        Ok(())
    }
}
