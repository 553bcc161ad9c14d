use std::num::NonZero;
use std::path::PathBuf;

use anyhow::Result;
use protocol::{Addr, Role};
use serde::Deserialize;

use crate::exit::Exit;
use crate::{Global, node, signals, units};

/// Run one member of the coordinator
///
/// Name all members in --cluster. A new member waits for `tallyfs init`, or joins the cluster that the others
/// already form.
#[derive(Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Coordinator {
    /// A TOML file with any of these options, and "cluster", as keys. Flags win
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    config: Option<PathBuf>,
    /// A directory for the log and the snapshots
    #[arg(long)]
    dir: Option<PathBuf>,
    /// [default: 127.0.0.1:7400]
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    listen: Option<Addr>,
    /// Where others reach this member, if not at --listen
    #[arg(long, value_name = "HOST:PORT", value_parser = units::addr)]
    advertise: Option<Addr>,
    /// Threads for the network [default: one a core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// How many members may be put back to old images of their disks at once. With 2, five members that all
    /// restart wait for the fifth, or for `member forget`; with 1, four will do [default: 2]
    #[arg(long, value_name = "N")]
    old_images_tolerated: Option<NonZero<usize>>,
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

impl Coordinator {
    pub fn run(self, global: &Global) -> Result<()> {
        let file: Self = node::read_config(self.config.as_deref())?;
        let no_dir = || Exit::Usage.because("say where to keep the log, with --dir");
        let mut tuning = coordinator::Tuning {
            connections: node::connection_limits(self.max_connections.or(file.max_connections)),
            ..coordinator::Tuning::default()
        };
        if let Some(count) = self.old_images_tolerated.or(file.old_images_tolerated) {
            tuning.consensus.old_images_tolerated = count.get();
        }
        let listen = self.listen.or(file.listen).unwrap_or_else(|| local::DEFAULT_COORDINATOR.into());
        let advertise = self.advertise.or(file.advertise);
        node::check_reachable(&listen, advertise.as_ref())?;
        let credentials = global.cluster.login.credentials_file().or(file.credentials.as_deref());
        let certificate =
            node::certificate(Role::Coordinator, credentials, &listen, self.insecure || file.insecure)?;
        let config = coordinator::Config {
            credentials: certificate.map(|it| it.credentials),
            listen,
            advertise,
            dir: self.dir.or(file.dir).ok_or_else(no_dir)?,
            peers: match global.cluster.given() {
                [] => file.cluster,
                given => given.to_vec(),
            },
            tuning,
        };
        node::block_on(self.threads.or(file.threads), serve(config))
    }
}

async fn serve(config: coordinator::Config) -> Result<()> {
    let member = coordinator::Coordinator::start_watched(config, monitor::watch_coordinator).await?;
    let stop = signals::stop_requested()?;
    tracing::info!(addr = %member.addr(), "the coordinator is listening");
    tokio::select! {
        error = member.failed() => return Err(error.into()),
        () = stop => {}
    }
    node::leave_in_time(member.leave()).await;
    Ok(())
}
