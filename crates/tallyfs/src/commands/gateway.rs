use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Context, Result};
use gateway::Tuning;
use protocol::{Addr, Role};
use serde::Deserialize;

use crate::exit::Exit;
use crate::{Global, node, signals, units};

const DEFAULT_LISTEN: &str = "127.0.0.1:7480";

/// Run an HTTP gateway, which appends what is POSTed to /v1/files/PATH and streams it back to a GET
#[derive(Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Gateway {
    /// A TOML file with any of these options, and "cluster", as keys. Flags win
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// [default: 127.0.0.1:7480]
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    listen: Option<Addr>,
    /// The largest body, before or after decompression [default: 64MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    #[serde(deserialize_with = "node::size")]
    max_body: Option<u64>,
    /// What all appends under way may hold, before more get 429 [default: 512MiB]
    #[arg(long, value_name = "SIZE", value_parser = units::bytes)]
    #[serde(deserialize_with = "node::size")]
    memory: Option<u64>,
    /// Reads and tails at once, before more get 429 [default: 256]
    #[arg(long, value_name = "N")]
    max_reads: Option<NonZero<u32>>,
    /// Connections at once, before more have to wait [default: 8192]
    #[arg(long, value_name = "N")]
    max_connections: Option<NonZero<u32>>,
    /// [default: one a core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Listen beyond this machine even without --credentials
    #[arg(long)]
    insecure: bool,
    #[arg(skip)]
    credentials: Option<PathBuf>,
    #[arg(skip)]
    #[serde(deserialize_with = "node::addrs")]
    cluster: Vec<Addr>,
}

impl Gateway {
    pub fn run(self, global: &Global) -> Result<()> {
        let file: Self = node::read_config(self.config.as_deref())?;
        let usual = Tuning::default();
        let tuning = Tuning {
            body_bytes: self.max_body.or(file.max_body).map_or(usual.body_bytes, |bytes| bytes as usize),
            memory_bytes: self.memory.or(file.memory).map_or(usual.memory_bytes, |bytes| bytes as usize),
            reads: self.max_reads.or(file.max_reads).map_or(usual.reads, NonZero::get),
            connections: self
                .max_connections
                .or(file.max_connections)
                .map_or(usual.connections, NonZero::get),
            patience: global.cluster.timeout().unwrap_or(usual.patience),
            ..usual
        };
        if tuning.memory_bytes / 4 < tuning.body_bytes {
            return Err(Exit::Usage.because("--memory must be at least four times --max-body"));
        }
        let listen = self.listen.or(file.listen).unwrap_or_else(|| DEFAULT_LISTEN.into());
        let credentials = global.cluster.login.credentials_file().or(file.credentials.as_deref());
        let certificate =
            node::certificate(Role::Gateway, credentials, &listen, self.insecure || file.insecure)?;
        let config = gateway::Config {
            certificate,
            listen,
            coordinators: global.cluster.addrs_or(file.cluster),
            tuning,
        };
        node::block_on(self.threads.or(file.threads), serve(config))
    }
}

async fn serve(config: gateway::Config) -> Result<()> {
    let (stop, listen) = (signals::stop_requested()?, config.listen.clone());
    let gateway =
        gateway::Gateway::start(config).await.with_context(|| format!("can't listen on {listen}"))?;
    tracing::info!(addr = %gateway.addr(), "the gateway is listening");
    stop.await;
    node::leave_in_time(gateway.leave()).await;
    Ok(())
}
