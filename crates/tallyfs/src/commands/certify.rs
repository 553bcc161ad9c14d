use std::path::PathBuf;
use std::str::FromStr;

use anyhow::Result;
use protocol::Role;
use tls::Authority;

use crate::exit::Exit;
use crate::output::say;
use crate::secrets;

/// Make more credentials for a secured cluster, such as a gateway's with its host name. Contacts no node
#[derive(clap::Args)]
pub struct Certify {
    /// coordinator, chunkserver, gateway, operator, monitor or backup. Or "ca", for a ca.pem that vouches only for each --host
    role: Holder,
    /// The authority.pem that `init --new-credentials` wrote
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
    /// A name or IP address by which HTTPS clients will know the holder. Give one for each
    #[arg(long)]
    host: Vec<String>,
    /// The old authority.pem, for a node that is to accept both while that is being replaced
    #[arg(long, value_name = "FILE")]
    replaces: Option<PathBuf>,
    /// The file to write, which mustn't exist
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy)]
enum Holder {
    Role(Role),
    HttpsClients,
}

impl FromStr for Holder {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "ca" => Ok(Self::HttpsClients),
            role => role.parse().map(Self::Role).map_err(|expected| format!("{expected}, or ca")),
        }
    }
}

impl Certify {
    pub fn run(self) -> Result<()> {
        let (authority, out) = (secrets::read(&self.authority, Authority::from_pem)?, self.out.display());
        let Holder::Role(role) = self.role else {
            if self.replaces.is_some() {
                return Err(Exit::Usage.because("--replaces is for a node's credentials; leave it out"));
            }
            secrets::write(&self.out, &authority.certificate_for(&self.host)?)?;
            say!("Wrote {out}. Give it to HTTPS and Kafka clients in place of ca.pem.");
            return Ok(());
        };
        let mut credentials = authority.issue(role, &self.host)?;
        if let Some(old) = &self.replaces {
            credentials += &secrets::read(old, Authority::from_pem)?.vouch_for(&authority)?;
        }
        secrets::write(&self.out, &credentials)?;
        say!("Wrote {out}. Give it to the {role} as --credentials.");
        if !self.host.is_empty() {
            say!(
                "A ca.pem vouches only for the names that it was made with, and those beneath them. For another name, make a \
                 new one with `tallyfs certify ca`."
            );
        }
        Ok(())
    }
}
