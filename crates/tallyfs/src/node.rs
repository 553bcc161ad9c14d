//! What running any kind of node involves.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use monitor::AllowedHosts;
use protocol::{Addr, Role};
use tls::{Certificate, PublicCertificate};

use crate::exit::Exit;
use crate::{Global, secrets, units};

/// A node that can't hand its work over in this time just stops, which the others take as a crash.
pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);

/// The options of every kind of node.
#[derive(clap::Args)]
pub struct Options {
    /// A TOML file with any of these options, and "cluster", as keys. Flags win
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Threads for the network [default: one a core. A chunkserver has one more than its disks, and at most 4]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<usize>>,
    /// Listen beyond this machine even without --credentials
    #[arg(long)]
    insecure: bool,
}

impl Options {
    /// Without a certificate a node does as anybody says, so it keeps to this machine unless told otherwise.
    pub fn certificate(&self, role: Role, listen: &Addr, global: &Global) -> Result<Option<Certificate>> {
        self.certificate_showing(None, role, listen, global)
    }

    /// Like [`certificate`](Self::certificate), for a node that shows its clients `public`.
    pub fn certificate_showing(
        &self,
        public: Option<PublicCertificate>,
        role: Role,
        listen: &Addr,
        global: &Global,
    ) -> Result<Option<Certificate>> {
        let Some(file) = global.cluster.login.credentials_file() else {
            let is_exposed =
                listen.to_socket_addrs().into_iter().flatten().any(|addr| !addr.ip().is_loopback());
            if is_exposed && !self.insecure {
                return Err(Exit::Usage.because(format!(
                    "anyone who can reach {listen} could read, change or destroy the data; add --credentials FILE \
                     (see `tallyfs init --help`), or --insecure"
                )));
            }
            return Ok(None);
        };
        match secrets::read(file, |text| Certificate::from_pem_showing(text, public))? {
            certificate if certificate.role == role => Ok(Some(certificate)),
            Certificate { role: theirs, .. } => Err(Exit::Usage
                .because(format!("{} holds the {theirs}'s credentials, not a {role}'s", file.display()))),
        }
    }
}

/// The host names that a gateway or a coordinator answers to, since a browser could read data from it.
#[derive(clap::Args)]
pub struct Hosts {
    /// Without --credentials: another DNS name by which HTTP clients know this node, or * for any. Other names with
    /// a dot are refused, so that no web page can pass itself off as this node. Give one for each
    #[arg(long, value_name = "NAME")]
    allow_host: Vec<String>,
}

impl Hosts {
    pub fn allowed<'a>(&self, own: impl IntoIterator<Item = &'a Addr>) -> AllowedHosts {
        AllowedHosts::new(own.into_iter().map(ToString::to_string).chain(self.allow_host.clone()))
    }
}

/// The further options of a coordinator or a chunkserver, which the rest of the cluster calls.
#[derive(clap::Args)]
pub struct Callers {
    /// Where others reach this node, if not at --listen
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    advertise: Option<Addr>,
    /// Clients' connections at once, shared between their tokens [default: 65536, or what the limit on open files allows]
    #[arg(long, value_name = "N")]
    max_connections: Option<NonZero<usize>>,
}

impl Callers {
    pub fn advertise(&self, listen: &Addr) -> Result<Option<Addr>> {
        check_advertised(listen, self.advertise.as_ref(), "--advertise")?;
        Ok(self.advertise.clone())
    }

    pub fn limits(&self) -> rpc::Limits {
        connection_limits(rpc::Limits::default(), self.max_connections)
    }
}

/// Others could make nothing of a wildcard address, so a node that listens on one has to be given a name.
pub fn check_advertised(listen: &Addr, advertise: Option<&Addr>, flag: &str) -> Result<()> {
    let named = advertise.unwrap_or(listen);
    // The resolver knows every spelling, such as `0:7410`. An advertised name may not resolve until the node is up.
    let is_wildcard = |addr: SocketAddr| addr.ip().to_canonical().is_unspecified();
    let is_advertised_name = advertise.is_some() && named.starts_with(char::is_alphabetic);
    if !is_advertised_name && named.to_socket_addrs().is_ok_and(|mut addrs| addrs.any(is_wildcard)) {
        return Err(Exit::Usage.because(format!("others can't reach {named}; add {flag} HOST:PORT")));
    }
    Ok(())
}

/// Keeps connections within what the process may open, so that they never cost a node its files or its peers.
pub fn connection_limits(usual: rpc::Limits, max_connections: Option<NonZero<usize>>) -> rpc::Limits {
    let wanted = rpc::Limits { clients: max_connections.map_or(usual.clients, NonZero::get), ..usual };
    let Some(descriptors) = local::process::file_limit() else { return wanted };
    let limits = wanted.within_descriptors(descriptors as usize);
    if max_connections.is_some() && limits.clients < wanted.clients {
        tracing::warn!(
            "the limit of {descriptors} open files allows only {} clients' connections",
            limits.clients
        );
    }
    limits
}

pub fn runtime_builder(threads: Option<NonZero<usize>>) -> tokio::runtime::Builder {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder.worker_threads(threads.get());
    }
    builder.enable_all();
    builder
}

pub fn block_on(threads: Option<NonZero<usize>>, work: impl Future<Output = Result<()>>) -> Result<()> {
    block_on_with(runtime_builder(threads), work)
}

/// Runs `work` to its end, without waiting for any task or thread that it leaves behind.
pub fn block_on_with(
    mut builder: tokio::runtime::Builder,
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let tokio = builder.build().context("can't start threads")?;
    let result = tokio.block_on(work);
    // Tasks that saw their runtime being torn down would take it for a fault, so it lasts until the exit.
    std::mem::forget(tokio);
    result
}

pub async fn leave_in_time(timeout: Duration, leaving: impl Future<Output = ()>) {
    leave_before(runtime::sleep(timeout), leaving).await;
}

pub async fn leave_before(deadline: impl Future<Output = ()>, leaving: impl Future<Output = ()>) {
    tracing::info!("stopping");
    tokio::select! {
        biased;
        () = leaving => {}
        () = deadline => tracing::warn!("stopped without having handed everything over"),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tokio::sync::Barrier;

    #[test]
    fn every_call_of_a_dozen_disks_can_wait_for_another_thread() {
        let syncs = 12 * 130;
        let all_there = Arc::new(Barrier::new(syncs + 1));
        let work = async {
            for all_there in vec![all_there.clone(); syncs] {
                runtime::spawn_on_disk_thread(async move { _ = all_there.wait().await });
            }
            let meeting = runtime::timeout(Duration::from_secs(30), all_there.wait()).await;
            anyhow::ensure!(meeting.is_ok(), "some never got a thread");
            Ok(())
        };
        super::block_on(None, work).unwrap();
    }
}
