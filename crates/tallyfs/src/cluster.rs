//! Which cluster a command is for, and how long it keeps trying.

use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use client::{AppendOptions, Client, Config, ReadOptions};
use local::{DEFAULT_COORDINATOR, registry};
use protocol::Addr;

use crate::exit::Exit;
use crate::login::Login;
use crate::output::say;
use crate::units;

#[derive(clap::Args)]
#[group(skip)]
pub struct Cluster {
    /// One or more of the coordinators [default: the `dev` cluster on this machine]
    #[arg(long, global = true, env = "TALLYFS_CLUSTER", value_name = "HOST:PORT,...")]
    #[arg(value_parser = units::addrs)]
    cluster: Option<Box<[Addr]>>,
    /// How long to keep trying a cluster that doesn't answer, or can't serve
    #[arg(long, global = true, value_name = "TIME", value_parser = units::duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    pub login: Login,
    #[arg(skip)]
    found: OnceLock<Vec<Addr>>,
}

impl Cluster {
    /// The coordinators that the user named, if any.
    pub fn given(&self) -> &[Addr] {
        self.cluster.as_deref().unwrap_or_default()
    }

    pub fn addrs(&self) -> Vec<Addr> {
        match self.given() {
            [] => self.found.get_or_init(find_dev_cluster).clone(),
            given => given.to_vec(),
        }
    }

    /// Stands in for the `dev` cluster.
    pub fn default_to(&self, addrs: Vec<Addr>) {
        _ = self.found.set(addrs);
    }

    pub fn timeout(&self) -> Option<Duration> {
        self.timeout
    }

    /// Says within a few seconds if nobody is there, rather than waiting as it would for an election.
    pub async fn connect(&self) -> Result<Client> {
        let client = self.client();
        client.reach().await?;
        Ok(client)
    }

    /// A client that shares nothing with any other, and connects when it is first used.
    pub fn client(&self) -> Client {
        let usual = Config::default();
        let connect_timeout = self.timeout.unwrap_or(usual.connect_timeout);
        self.client_with(Config { connect_timeout, timeout: self.timeout.unwrap_or(usual.timeout), ..usual })
    }

    pub fn client_with(&self, config: Config) -> Client {
        Client::with_credentials(self.addrs(), config, self.login.credentials())
    }

    pub fn read_options(&self) -> ReadOptions {
        let usual = ReadOptions::default();
        ReadOptions { give_up_after: self.timeout.unwrap_or(usual.give_up_after), ..usual }
    }

    pub fn append_options(&self) -> AppendOptions {
        let usual = AppendOptions::default();
        AppendOptions { give_up_after: self.timeout.unwrap_or(usual.give_up_after), ..usual }
    }
}

pub fn split(addrs: &str) -> Vec<Addr> {
    addrs.split(',').map(Addr::from).collect()
}

fn find_dev_cluster() -> Vec<Addr> {
    let waiting = |dir: &Path| say!("tallyfs: waiting for the dev cluster in {} to start", dir.display());
    let latest = registry::await_latest(waiting).unwrap_or_else(|error| {
        say!("tallyfs: {error}");
        std::process::exit(Exit::Unreachable as i32)
    });
    let Some((dir, latest)) = latest else {
        say!("tallyfs: no dev cluster is running, so trying {DEFAULT_COORDINATOR}; --cluster picks another");
        return split(DEFAULT_COORDINATOR);
    };
    if let count @ 2.. = registry::running().len() {
        say!(
            "tallyfs: using the latest of {count} dev clusters, in {}; --cluster picks another",
            dir.display()
        );
    }
    split(&latest.cluster)
}
