use std::num::NonZero;
use std::path::PathBuf;

use anyhow::Result;
use protocol::{Addr, Role};
use serde::Deserialize;

use crate::exit::Exit;
use crate::{Global, node, signals, units};

const DEFAULT_LISTEN: &str = "127.0.0.1:7410";

/// Run a storage server, which joins the cluster by itself
#[derive(Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Chunkserver {
    /// A TOML file with any of these options, and "cluster", as keys. Flags win
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// A directory to keep chunks in. Give one for each disk
    #[arg(long)]
    #[serde(deserialize_with = "node::one_or_many")]
    dir: Vec<PathBuf>,
    /// [default: 127.0.0.1:7410]
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    listen: Option<Addr>,
    /// Where others reach this server, if not at --listen
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    advertise: Option<Addr>,
    /// What this server is likely to fail together with [default: default]
    #[arg(long)]
    rack: Option<String>,
    /// Threads for the network [default: one a core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Clients' connections at once, before more are refused [default: 65536]
    #[arg(long, value_name = "N")]
    #[serde(alias = "max_connections", rename = "max-connections")]
    max_connections: Option<NonZero<usize>>,
    /// Listen beyond this machine even without --credentials
    #[arg(long)]
    insecure: bool,
    #[arg(skip)]
    credentials: Option<PathBuf>,
    #[arg(skip)]
    #[serde(deserialize_with = "node::addrs")]
    cluster: Vec<Addr>,
}

impl Chunkserver {
    pub fn run(self, global: &Global) -> Result<()> {
        let file: Self = node::read_config(self.config.as_deref())?;
        let listen = self.listen.or(file.listen).unwrap_or_else(|| DEFAULT_LISTEN.into());
        let advertise = self.advertise.or(file.advertise);
        node::check_reachable(&listen, advertise.as_ref())?;
        let credentials = global.cluster.login.credentials_file().or(file.credentials.as_deref());
        let certificate =
            node::certificate(Role::Chunkserver, credentials, &listen, self.insecure || file.insecure)?;
        let config = chunkserver::Config {
            credentials: certificate.map(|it| it.credentials),
            listen,
            advertise,
            rack: self.rack.or(file.rack).unwrap_or_else(|| "default".to_owned()),
            disks: if self.dir.is_empty() { file.dir } else { self.dir },
            coordinators: global.cluster.addrs_or(file.cluster),
            tuning: chunkserver::Tuning {
                connections: node::connection_limits(self.max_connections.or(file.max_connections)),
                ..chunkserver::Tuning::default()
            },
        };
        if config.disks.is_empty() {
            return Err(Exit::Usage.because("say where to keep chunks, with --dir"));
        }
        node::block_on(self.threads.or(file.threads), serve(config))
    }
}

async fn serve(config: chunkserver::Config) -> Result<()> {
    let server = chunkserver::Chunkserver::start_watched(config, monitor::watch_chunkserver).await?;
    let stop = signals::stop_requested()?;
    tracing::info!(addr = %server.addr(), "the chunkserver is listening");
    tokio::select! {
        error = server.failed() => return Err(error.into()),
        () = stop => {}
    }
    node::leave_in_time(server.leave()).await;
    Ok(())
}
