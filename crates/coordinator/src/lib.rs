//! The coordinator: a replicated [`catalog`] of files, chunks and leases, and the work of its leader.
//!
//! The decisions are plain values and functions: the [`catalog`]'s commands, the [`seal`](lease::seal) of a failed lease and its [`recovery`] from disks,
//! the steps that make a [`seal`] final, placement on [`servers`], and the [`balance`] of load. The `service` moves messages for them: it routes each request to this member's
//! `Leader`, or says which member leads. A `Leader` lasts for one leader epoch, and also runs [`repair`].

pub mod balance;
mod config;
mod failure_streak;
pub mod lease;
mod migration;
pub mod recovery;
pub mod repair;
pub mod seal;
pub mod servers;
mod service;
pub mod traffic;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

pub use catalog;
use consensus::Consensus;
pub use consensus::{BackupHeader, InitError};
use futures::future::BoxFuture;
use protocol::level::OUTDATED_CLUSTER;
use protocol::stats::{CoordinatorStats, StatsSource};
use protocol::{Addr, ClusterId, Refusal};
use rpc::{Credentials, Identity, Router};
use runtime::Task;

pub use crate::catalog::Settings;
use crate::catalog::{Catalog, Command, Proposal, Uptime};
pub use crate::config::Config;
pub use crate::repair::Config as RepairConfig;
use crate::service::CoordinatorService;

/// A member that starts more quickly than this gives no stays meanwhile, which spares every server a handshake.
const QUICK_START: Duration = Duration::from_millis(500);

pub type Backup = consensus::Backup<Catalog>;

#[derive(Clone, Debug)]
pub struct StartOptions {
    pub listen: Addr,
    /// Where others should call this member, if not at `listen`.
    pub advertise: Option<Addr>,
    pub dir: PathBuf,
    /// The other members. It may include this one.
    pub peers: Vec<Addr>,
    /// `None` leaves the node open to all, and in plain text.
    pub credentials: Option<Credentials>,
    pub config: Config,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("can't listen on {addr}: {error}; choose another address, or stop what is using this one")]
    Listen { addr: Addr, error: io::Error },
    #[error("the coordinator at {0} is running, but {OUTDATED_CLUSTER}")]
    OlderMember(Addr),
    #[error(transparent)]
    Consensus(#[from] consensus::StartError),
}

/// Called once at start, to add the routes of the status page and the metrics, which this crate knows nothing of.
pub type MonitorHook = Box<dyn FnOnce(&mut Router, Addr, Identity, StatsSource<CoordinatorStats>) + Send>;

/// A running member of the coordinator.
pub struct Coordinator {
    addr: Addr,
    consensus: Consensus<Catalog>,
    service: Arc<CoordinatorService>,
    old_members: migration::OldMemberCheck,
    _background: [Task; 2],
}

impl Coordinator {
    /// Returns once the log is open and the port is bound. A blank member then waits for [`init`], or rejoins.
    pub async fn start(options: StartOptions) -> Result<Self, StartError> {
        Self::start_monitored(options, Box::new(|_, _, _, _| {})).await
    }

    /// Like [`start`](Self::start), but lets `hook` add routes to the member's port, and call the other members under its
    /// identity.
    ///
    /// Boxed, so that openraft's generic code is compiled once in this crate, and not in each crate that uses it.
    pub fn start_monitored(
        options: StartOptions,
        hook: MonitorHook,
    ) -> BoxFuture<'static, Result<Self, StartError>> {
        Box::pin(Self::launch(options, hook))
    }

    async fn launch(
        StartOptions { listen, advertise, dir, peers, credentials, config }: StartOptions,
        hook: MonitorHook,
    ) -> Result<Self, StartError> {
        let listening = runtime::net::listen(&listen).await;
        let listener = listening.map_err(|error| StartError::Listen { addr: listen, error })?;
        let addr = advertise.unwrap_or_else(|| listener.addr().into());
        let (identity, mut router) = (Identity::node().assuming_level().with(credentials), Router::default());
        let member = consensus::StartOptions {
            addr: addr.clone(),
            dir,
            peers: peers.clone(),
            identity: identity.to_coordinators(),
            config: config.consensus.clone(),
        };
        let old_members = migration::OldMemberCheck {
            addr: addr.clone(),
            peers,
            identity: identity.clone(),
            timeout: config.consensus.status_timeout,
        };
        let (while_loading, stays) = tokio::sync::oneshot::channel();
        let starting = async {
            let consensus = Consensus::start_giving_stays(member, &mut router, while_loading).await?;
            old_members.run(&consensus).await?;
            Ok::<_, StartError>(consensus)
        };
        let early_routes = async {
            runtime::sleep(QUICK_START).await;
            let (identity, mut router) = stays.await.ok()?;
            router.refuse_others_with(Refusal::NotLeader { leader: None, members: Vec::new() });
            Some((identity, router))
        };
        let (consensus, listener) = rpc::serve_during_start(listener, early_routes, starting).await;
        let consensus = consensus?;
        let service = CoordinatorService::new(consensus.clone(), &identity);
        service.add_routes(&mut router);
        router.check_reach_as(&identity);
        router
            .authorizer(service.clone())
            .limits(rpc::Limits { evicts_idle_clients: true, ..config.connections })
            .share_threads()
            .refuse_lower_levels();
        let stats_source = service.clone();
        hook(&mut router, addr.clone(), identity.to_coordinators(), Arc::new(move || stats_source.stats()));
        let background = [
            Task::spawn(service.clone().lead_when_elected(addr.clone(), identity.clone(), config)),
            Task::spawn(rpc::serve(listener, identity, router)),
        ];
        Ok(Self { addr, consensus, service, old_members, _background: background })
    }

    pub fn addr(&self) -> &Addr {
        &self.addr
    }

    /// This member's copy of the catalog, which may lag the leader's.
    pub fn catalog(&self) -> Catalog {
        self.consensus.read(Catalog::clone)
    }

    pub fn is_leader(&self) -> bool {
        self.service.leader().is_ok()
    }

    /// Waits for a fatal error.
    pub async fn failed(&self) -> StartError {
        tokio::select! {
            biased;
            error = self.consensus.failed() => error.into(),
            error = self.old_members.watch(&self.consensus) => error,
        }
    }

    /// Transfers leadership to another member, so that stopping this one costs no election.
    pub async fn leave(&self) {
        self.consensus.step_down().await;
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        self.service.close();
    }
}

/// Forms a cluster from running, blank members. It is safe to repeat.
pub async fn init(
    members: &[Addr],
    settings: Settings,
    credentials: Option<Credentials>,
) -> Result<ClusterId, InitError> {
    consensus::init::<Catalog>(
        members,
        Proposal::new(runtime::wall_time(), Uptime::ZERO, Command::Init(settings)),
        credentials,
    )
    .await
}
