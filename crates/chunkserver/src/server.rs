//! What all of a chunkserver's tasks share.
//!
//! Imports go one way. Tasks and request handlers import [`Server`], and the modules that define its parts do not.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coordinator_client::CoordinatorClient;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::messages::heartbeat::{DiskHealth, ReportFailure};
use protocol::stats::ChunkserverStats;
use protocol::{Addr, DiskId, Handle, Incarnation, LeaseId, LogIndex, LogPosition, Refusal};
use rpc::{Identity, MemoryBudget};
use store::Store;
use tokio::sync::{Notify, Semaphore, oneshot};

use crate::authorizer::FileTokenAuthorizer;
use crate::coding::state::CodingState;
use crate::credits::Credits;
use crate::crowd::CrowdMeter;
use crate::disks::Disks;
use crate::guide::Guide;
use crate::heartbeat::HeartbeatState;
use crate::leases::Leases;
use crate::meter::AppendMeter;
use crate::peers::Peers;
use crate::repair::state::RepairState;
use crate::stamps::CheckedDisks;
use crate::{Config, StartOptions};

/// A log position that was noted only in memory is saved within this time.
const SAVE_DELAY_MAX: Duration = Duration::from_secs(30);

/// A fence or a new lease prompts a save just when appends are waiting for the same disks. The save lets those go first.
const SAVE_DELAY: Duration = Duration::from_millis(200);

/// How often, at most, the newest log position is saved. Saving it for every new lease would cost the appends a sync
/// each time.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// How far the saved log position may fall behind the leader's. It is well within the margin that a coordinator adds
/// when it accepts a loss.
const LOG_POSITION_LAG_MAX: u64 = 1 << 16;

/// A report of a failure, and where to say whether it was accepted.
pub(crate) type UnsentReport = (ReportFailure, oneshot::Sender<bool>);

pub(crate) struct Server {
    pub addr: Addr,
    pub rack: String,
    pub incarnation: Incarnation,
    /// See [`runtime::net::Listener::id`].
    pub listener: Option<u64>,
    pub identity: Identity,
    pub config: Config,
    pub disks: Disks,
    pub checked_disks: CheckedDisks,
    pub coordinators: CoordinatorClient,
    pub authorizer: Arc<FileTokenAuthorizer>,
    pub leases: Leases,
    pub guide: Guide,
    pub peers: Peers,
    pub unsent_reports: Mutex<Vec<UnsentReport>>,
    pub heartbeat: HeartbeatState,
    pub repair: RepairState,
    pub coding: CodingState,
    pub meter: Mutex<AppendMeter>,
    pub crowd: Mutex<CrowdMeter>,
    pub append_credits: Arc<Credits<LeaseId>>,
    pub batch_credits: Arc<Credits<DiskId>>,
    /// For the replies to followers that share the caches' buffers.
    pub sharing_permits: Arc<Semaphore>,
    /// The entries that its primaries' tables of writers can borrow.
    pub writer_table_pool: Arc<MemoryBudget>,
    pub pack_checker: crate::pack_checker::PackChecker,
    newest_log_position: Mutex<Option<LogPosition>>,
    /// What the disks that opened late had saved, until a leader has found it in its history. It may be of another
    /// history than the newest position, so that one doesn't vouch for it.
    pub unchecked_positions: Mutex<Vec<(DiskId, LogPosition)>>,
    log_position_unsaved: Notify,
}

impl Server {
    pub fn new(
        options: StartOptions,
        addr: Addr,
        listener: Option<u64>,
        incarnation: Incarnation,
        identity: Identity,
        disks: Disks,
    ) -> Self {
        Self {
            addr,
            rack: options.rack.unwrap_or_else(|| "default".to_owned()),
            incarnation,
            listener,
            coordinators: CoordinatorClient::new(options.coordinators, identity.clone()),
            checked_disks: CheckedDisks::default(),
            authorizer: Arc::default(),
            leases: Leases::default(),
            guide: Guide::new(),
            peers: Peers::new(identity.clone(), &options.config),
            unsent_reports: Mutex::default(),
            heartbeat: HeartbeatState::default(),
            repair: RepairState::new(identity.clone(), &options.config),
            coding: CodingState::new(identity.clone()),
            meter: Mutex::new(AppendMeter::new(runtime::now())),
            crowd: Mutex::new(CrowdMeter::new(options.config.turns, runtime::now())),
            append_credits: Credits::for_many(options.config.primary_queue_bytes),
            batch_credits: Credits::new(options.config.secondary_queue_bytes),
            sharing_permits: Arc::new(Semaphore::new(crate::tail::SHARING_REPLIES)),
            pack_checker: Default::default(),
            writer_table_pool: MemoryBudget::new(options.config.server_writer_table_entries),
            newest_log_position: Mutex::new(disks.iter().filter_map(|store| store.log_position()).max()),
            unchecked_positions: Mutex::default(),
            log_position_unsaved: Notify::new(),
            config: options.config,
            identity,
            disks,
        }
    }

    pub fn disk(&self, disk: DiskId) -> Result<Store, Refusal> {
        Ok(self.disks.driver(disk)?.store.clone())
    }

    /// How long a turn lasts, if the server is working in [turns](crate::crowd).
    pub fn turn_interval(&self) -> Option<Duration> {
        self.crowd.lock().turn_interval(runtime::now())
    }

    /// Whether it is working in turns, and keeping up. Its leases can then share a connection to each peer, since none has a
    /// backlog for the others to wait behind.
    pub fn is_keeping_up_with_crowd(&self) -> bool {
        self.turn_interval().is_some()
            && self.append_credits.held_bytes() < self.config.primary_queue_bytes / 8 * 3
    }

    pub fn stats(&self) -> ChunkserverStats {
        let disks = self.disks.reports();
        let has_working_disk =
            disks.iter().filter_map(|(_, report)| report.as_ref()).any(|it| it.health != DiskHealth::Failed);
        let (primary_replicas, secondary_replicas) = self.leases.count_replicas();
        ChunkserverStats {
            health: if self.disks.is_any_opening() {
                Err("a disk is still opening")
            } else if has_working_disk {
                self.heartbeat.health()
            } else {
                Err("every disk has failed")
            },
            appends: self.meter.lock().total.clone(),
            batches: self.disks.batch_stats(),
            coding: *self.coding.stats.lock(),
            primary_replicas,
            secondary_replicas,
            primary_queue_bytes: self.append_credits.held_bytes(),
            secondary_queue_bytes: self.batch_credits.held_bytes(),
            disks,
            stores: self.disks.store_stats(),
        }
    }

    /// Whether this process has a replica in the lease, and hasn't learned of its seal.
    pub fn holds(&self, lease: LeaseId) -> bool {
        self.leases.get(lease).is_ok()
    }

    /// Fences a lease whose end the coordinator logged at `ended_at`, on whichever disk it is, or may yet be activated.
    pub fn fence(&self, lease: LeaseId, ended_at: LogIndex) {
        self.disks
            .drivers()
            .for_each(|driver| drop(driver.with(|shard| shard.handle_fence(lease, ended_at))));
    }

    /// Fences the lease if it is still writing this chunk, and waits for its syncs, so that nothing more is written.
    /// Only for a chunk that the coordinator has recorded.
    pub async fn quiesce_chunk(&self, handle: Handle) {
        if let Ok(replica) = self.leases.get(handle.lease)
            && replica.inspect(|it| !it.has_synced_all_of(handle.index)) == Some(true)
        {
            replica.quiesce().await;
        }
    }

    pub async fn quiesce_lease(&self, lease: LeaseId) {
        if let Ok(replica) = self.leases.get(lease) {
            replica.quiesce().await;
        }
    }

    /// The newest position in the coordinator's log that this server has acted on (S19).
    pub fn newest_log_position(&self) -> Option<LogPosition> {
        *self.newest_log_position.lock()
    }

    /// Records a log position in memory now, and on disk soon. One from a leader that has yet to check ours is ignored,
    /// or a leader that had lost history could overwrite the evidence of that.
    pub fn note_log_position(&self, log_position: LogPosition) {
        self.note_log_position_in_memory(log_position);
        self.log_position_unsaved.notify_one();
    }

    /// For a decision whose effects end with this process, such as forgetting a chunk that has been recorded.
    pub fn note_log_position_in_memory(&self, log_position: LogPosition) {
        let mut newest = self.newest_log_position.lock();
        if self.heartbeat.trusts(log_position.epoch) {
            *newest = newest.max(Some(log_position));
        }
    }

    /// For a position that may be from an earlier leader epoch: one that the leader which has just checked ours gives us
    /// to remember, or one that a disk which opens late had saved.
    pub fn note_checked_position(&self, log_position: LogPosition) {
        let mut newest = self.newest_log_position.lock();
        *newest = newest.max(Some(log_position));
    }

    /// Follows the leader's log from a distance, so that even an idle server can say about how far a lost history went
    /// (S19).
    pub fn note_log_position_if_far_behind(&self, log_position: LogPosition) {
        if log_position.index
            >= self.newest_log_position().map_or(LogIndex(0), |it| it.index) + LOG_POSITION_LAG_MAX
        {
            self.note_log_position(log_position);
        }
    }

    /// A disk that fails this keeps its saved position, which may be the only evidence of a lost history (S19).
    pub fn require_checked_position(&self, store: &Store) -> Result<(), Refusal> {
        let disk = store.disk();
        if self.unchecked_positions.lock().iter().any(|(unchecked, _)| *unchecked == disk) {
            return Err(Refusal::Unavailable(format!(
                "the leader has yet to check the log position of disk {disk}"
            )));
        }
        Ok(())
    }

    /// Checks that a request's log position is from a trusted leader, and saves it on a disk. It comes before any
    /// change to that disk that can't be undone.
    pub async fn persist_log_position(
        &self,
        log_position: LogPosition,
        store: &Store,
    ) -> Result<(), Refusal> {
        self.heartbeat.until_trusted(log_position.epoch).await?;
        self.require_checked_position(store)?;
        self.note_log_position(log_position);
        // A full disk must still be deleted from, and a broken one reports its own trouble.
        let _ = store.raise_level(self.identity.level()).await;
        let _ = store.save_log_position(log_position).await;
        Ok(())
    }

    /// Writes the cluster's id, its level and the newest log position to each disk that lacks them. A disk that fails is
    /// tried again with the next position, and one that is slow finishes by itself.
    pub async fn save_identities(&self) {
        let save = async |store: Store| {
            if let Some(cluster) = self.identity.cluster().filter(|_| store.cluster().is_none()) {
                let _ = store.join(cluster).await;
            }
            if store.cluster().is_some() && self.heartbeat.has_registered.load(Ordering::Relaxed) {
                let _ = store.raise_level(self.identity.level()).await;
            }
            if let Some(log_position) = self.newest_log_position()
                && self.require_checked_position(&store).is_ok()
            {
                let _ = store.save_log_position(log_position).await;
            }
        };
        let saves: Vec<_> = self.disks.iter().map(save).collect();
        let _ = runtime::timeout(SAVE_INTERVAL, join_all(saves)).await;
    }

    /// Has the cluster's level saved soon, if a disk lacks it.
    pub fn note_level(&self) {
        if self.disks.iter().any(|store| store.level() < self.identity.level() && store.failure().is_none()) {
            self.log_position_unsaved.notify_one();
        }
    }

    pub async fn save_log_positions(self: Arc<Self>) {
        loop {
            let _ = runtime::timeout(SAVE_DELAY_MAX, self.log_position_unsaved.notified()).await;
            if self.disks.iter().all(|store| store.level() == self.identity.level()) {
                runtime::sleep(runtime::jitter(SAVE_DELAY)).await;
            }
            self.save_identities().await;
            runtime::sleep(SAVE_INTERVAL - SAVE_DELAY).await;
        }
    }
}
