//! The coordinator's RPC service: the [`routes`], and the [`Leader`] that answers them for one leader epoch.
//!
//! All that the leader keeps in memory can be rebuilt from the catalog and heartbeats.
//!
//! Each lease has a [`lease_task`], which drives it from grant to seal. Everything else proposes a command,
//! and [`Leader::handle_change`] wakes whoever is waiting on what that changed.
//!
//! Locks are taken in this order: the catalog, then the server registry, then any other.

mod alarms;
mod backups;
mod balancer;
mod combined_prefix;
mod failover;
mod failure_reports;
mod file_watchers;
mod heartbeats;
mod history_alarm;
mod layout;
mod leadership_transfer;
mod lease_end_log;
mod lease_grants;
mod lease_progress;
mod lease_task;
pub(crate) mod leases;
mod namespace;
mod placement;
mod registration;
mod relay;
mod routes;
mod status;
mod tokens;
mod uptime;
mod width;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use consensus::{Consensus, Leadership};
use parking_lot::{Mutex, RwLock};
use protocol::messages::heartbeat::Progress;
use protocol::messages::members::FindLeader;
use protocol::{Addr, Chunk, ClusterId, FileId, LeaderEpoch, LeaseId, Refusal, Secret};
use rpc::{Identity, Pool};
use runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Notify, Semaphore, SetOnce, broadcast, oneshot, watch};

use self::file_watchers::FileWatchers;
use self::relay::Relay;
pub(crate) use self::routes::CoordinatorService;
use self::uptime::UptimeClock;
use crate::Config;
use crate::catalog::{Answer, Catalog, Change, Command};
use crate::lease::failover_limiter::FailoverLimiter;
use crate::lease::failover_storm::FailoverStormDetector;
use crate::lease::hand_over::HandOverCause;
use crate::repair::{self, Repair};
use crate::servers::ServerRegistry;
use crate::traffic::TrafficHistory;

/// A listener that falls this far behind looks through the catalog's provisional seals instead.
const SEALS_QUEUED_MAX: usize = 4096;

pub(crate) struct Leader {
    pub config: Config,
    pub registry: RwLock<ServerRegistry>,
    /// Each lease that gets provisional chunks, as soon as its seal has committed.
    pub seals: broadcast::Sender<LeaseId>,
    pub repair: Repair,
    pub identity: Identity,
    pub began: Instant,
    pub clock: UptimeClock,
    addr: Addr,
    consensus: Consensus<Catalog>,
    leadership: Leadership<Catalog>,
    stepped_down: SetOnce<()>,
    /// Set while history is known to be lost (S19).
    history_alarm: Mutex<Option<history_alarm::HistoryAlarm>>,
    /// When a server was last refused for having a copy of another's disk, and what it was told.
    last_cloned_disk: Mutex<Option<(Instant, String)>>,
    accepting_loss: tokio::sync::Mutex<()>,
    /// Each proposal holds a receiver until it has its outcome.
    proposals_under_way: watch::Sender<()>,
    backup: tokio::sync::Mutex<Option<backups::BackupStream>>,

    lookup_permits: Semaphore,
    file_watchers: FileWatchers,
    balancer: balancer::BalancerHandle,
    /// One for each lease that has a lease task.
    lease_states: Mutex<FxHashMap<LeaseId, LeaseState>>,
    /// The files for which a grant is being proposed.
    granting: Mutex<FxHashSet<FileId>>,
    failover_limiter: Mutex<FailoverLimiter>,
    failover_storm: Mutex<FailoverStormDetector>,
    pending_progress: Mutex<BTreeMap<LeaseId, Progress>>,
    progress_arrived: Notify,
    traffic_history: Mutex<TrafficHistory>,
    /// When this leader was elected, by the wall clock.
    elected: SystemTime,
    /// A notification that times out closes its connection, so fences have their own.
    notifications: Pool,
    fences: Pool,
    /// For readers that can't reach a primary.
    tail_relay: Relay,
}

/// What the leader keeps in memory about one unsealed lease.
struct LeaseState {
    /// When this leader granted it, or inherited it.
    since: Instant,
    /// All three servers have acknowledged it, so clients may be told.
    announced: bool,
    /// One of its disks was found overloaded, so it is handed over however slow that disk then is.
    overloaded: bool,
    hand_over_cause: Option<HandOverCause>,
    /// When this leader began to fence it.
    fenced: Option<Instant>,
    /// What its replicas have verified, once the seal is overdue.
    verified: Vec<Chunk>,
}

impl Leader {
    pub async fn begin(
        consensus: Consensus<Catalog>,
        leadership: Leadership<Catalog>,
        addr: &Addr,
        identity: &Identity,
        config: &Config,
    ) -> Result<Arc<Self>, Refusal> {
        let clock = consensus.read(UptimeClock::resume);
        open_epoch(&consensus, &leadership, &clock, identity).await?;
        let (catalog, began) = (consensus.read(Catalog::clone), runtime::now());
        let leader = Arc::new(Self {
            config: config.clone(),
            registry: RwLock::new(ServerRegistry::new(&catalog, config.clone(), began)),
            seals: broadcast::Sender::new(SEALS_QUEUED_MAX),
            identity: identity.clone(),
            repair: Repair::new(identity.clone(), catalog.limits(), &config.repair),
            began,
            clock,
            addr: addr.clone(),
            consensus,
            leadership,
            stepped_down: SetOnce::new(),
            history_alarm: Mutex::new(history_alarm::HistoryAlarm::from_catalog(&catalog)),
            last_cloned_disk: Mutex::default(),
            accepting_loss: Default::default(),
            proposals_under_way: watch::Sender::new(()),
            backup: Default::default(),
            lookup_permits: Semaphore::new(config.concurrent_lookups_max),
            file_watchers: FileWatchers::default(),
            balancer: Default::default(),
            lease_states: Mutex::default(),
            granting: Mutex::default(),
            failover_limiter: Mutex::default(),
            failover_storm: Mutex::new(FailoverStormDetector::from_catalog(&catalog, runtime::wall_time())),
            pending_progress: Mutex::default(),
            progress_arrived: Notify::new(),
            traffic_history: Mutex::default(),
            elected: runtime::wall_time(),
            notifications: Pool::new(identity.clone()),
            fences: Pool::new(identity.clone()),
            tail_relay: Relay::new(identity.clone()),
        });
        for grant in catalog.leases() {
            // A lease that has committed nothing may have been granted just before the election, so announce it again.
            let is_announced = grant.commit > catalog.chunk_size().start_of(grant.lease.first);
            leader.spawn_lease_task(grant.lease.id, is_announced);
        }
        Ok(leader)
    }

    /// Starts the leader's background tasks, and returns when its leader epoch is over.
    pub async fn run(self: &Arc<Self>) {
        tracing::info!("leading the cluster");
        self.spawn(self.clone().expire_missing_servers());
        self.spawn(self.clone().record_progress());
        self.spawn(self.clone().record_uptime());
        self.spawn(balancer::run(self.clone()));
        repair::start(self);
        self.during_epoch(self.leadership.lost()).await;
        self.step_down();
    }

    pub fn cluster(&self) -> ClusterId {
        self.identity.cluster().expect("only a member of a cluster leads")
    }

    pub async fn find_leader(self: Arc<Self>, FindLeader: FindLeader) -> Result<Addr, Refusal> {
        self.leadership.confirm().await.map(|()| self.addr.clone())
    }

    pub fn step_down(&self) {
        let _ = self.stepped_down.set(());
    }

    /// `None` if the leader epoch ends first.
    pub async fn during_epoch<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.stepped_down.wait() => None,
            done = work => Some(done),
        }
    }

    /// Runs `work` until it ends, or the leader epoch does.
    pub fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) {
        let leader = self.clone();
        runtime::spawn(async move { _ = leader.during_epoch(work).await });
    }

    /// Reads this member's catalog. To know that no other leader has a newer one, [`confirm`](Self::confirm) first.
    pub fn read<T>(&self, read: impl FnOnce(&Catalog) -> T) -> T {
        self.consensus.read(read)
    }

    /// Confirms leadership with a quorum, as in Raft's ReadIndex.
    /// After this, the catalog has everything that was committed before the call.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.leadership.confirm().await?;
        self.check_history()
    }

    /// Commits a command. Dropping the future doesn't withdraw it.
    pub async fn propose(self: &Arc<Self>, command: Command) -> Result<Answer, Refusal> {
        self.check_history()?;
        let (leader, (reply, answer)) = (self.clone(), oneshot::channel());
        let under_way = self.proposals_under_way.subscribe();
        self.spawn(async move {
            let _under_way = under_way;
            // The lease's state may be gone by the time that its release has been applied.
            let hand_over_cause = leader.cause_of_release(&command);
            let outcome = leader.leadership.propose(leader.clock.stamp(command)).await;
            match &outcome {
                Ok(outcome) => {
                    outcome.changes.iter().for_each(|change| leader.handle_change(change, hand_over_cause))
                }
                // It may yet be applied unnoticed, so what is in memory can't be trusted to match the catalog.
                Err(Refusal::InDoubt) => leader.step_down(),
                Err(_) => {}
            }
            let _ = reply.send(outcome.and_then(|outcome| outcome.answer));
        });
        answer.await.unwrap_or(Err(Refusal::InDoubt))
    }

    /// Proposes a command without waiting or retrying, so it is only for those whose cause will be seen again.
    fn propose_in_background(self: &Arc<Self>, command: Command) {
        let leader = self.clone();
        self.spawn(async move { drop(leader.propose(command).await) });
    }

    /// Reacts to a change in the catalog. Changes can arrive out of order, so this goes by how the catalog is now.
    fn handle_change(self: &Arc<Self>, change: &Change, hand_over_cause: Option<HandOverCause>) {
        match *change {
            Change::LeaseEnded(ref grant) => self.log_lease_end(grant, hand_over_cause),
            Change::File(file) => {
                self.read(|it| {
                    it.leases_of(file).for_each(|grant| self.spawn_lease_task(grant.lease.id, false))
                });
                self.file_watchers.notify(file);
            }
            Change::Sealed(lease) => _ = self.seals.send(lease),
            Change::Server(number) => {
                self.read(|catalog| self.registry.write().refresh_server(catalog, number, runtime::now()));
            }
        }
    }
}

/// Commits what has to be in the catalog before this leader decides anything.
async fn open_epoch(
    consensus: &Consensus<Catalog>,
    leadership: &Leadership<Catalog>,
    clock: &UptimeClock,
    identity: &Identity,
) -> Result<(), Refusal> {
    leadership.propose(clock.stamp(Command::BeginEpoch(LeaderEpoch(runtime::random())))).await?;
    if identity.credentials().is_some() && consensus.read(Catalog::writer_key).is_none() {
        leadership.propose(clock.stamp(Command::SetWriterKey(Secret::draw(runtime::random)))).await?;
    }
    if identity.credentials().is_some()
        && consensus.read(|it| it.file_token_rules(runtime::wall_time()).is_none())
    {
        leadership.propose(clock.stamp(Command::SetSigningKey(Secret::draw(runtime::random)))).await?;
    }
    Ok(())
}
