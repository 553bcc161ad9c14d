//! The store's public interface, and the state that its modules share.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::messages::heartbeat::DiskReport;
use protocol::{ChunkDigest, ClusterId, DiskId, Handle, LeaseId, LogPosition, Version};
use runtime::Task;
use runtime::disk::{File, Space};
use tokio::sync::{Semaphore, oneshot};

use crate::append::WritePath;
use crate::capacity::CapacityEstimator;
use crate::chunk_locks::{ChunkGuard, ChunkLocks};
use crate::directory_sync::DirectorySyncs;
use crate::health::{Health, is_out_of_space};
use crate::identity::Identity;
use crate::journal::Journal;
use crate::meter::LoadMeter;
use crate::quarantine::Removal;
use crate::replica_table::{Replica, ReplicaTable};
use crate::watchdog::Watchdog;
use crate::{Config, Incoming, OpenError, ReplicaInfo, StoreError, Syncing, replica_path};

/// The most damaged replicas in one report. The rest wait for a later report, by when these have been repaired.
const MAX_REPORTED_DAMAGED: usize = 1024;

pub struct Appended {
    pub handle: Handle,
    pub end: u32,
    pub result: Result<(), StoreError>,
}

/// One disk. Its directory stays locked until the last clone is dropped, and the work under way has ended.
#[derive(Clone)]
pub struct Store {
    shared: Arc<Shared>,
    _tasks: Arc<[Task; 4]>,
    appended: Arc<(Mutex<Vec<Appended>>, tokio::sync::Notify)>,
}

pub(crate) struct Shared {
    pub dir: PathBuf,
    pub config: Config,
    /// The contents of the identity file, as last saved.
    pub identity: Mutex<Identity>,
    pub saving_identity: tokio::sync::Mutex<()>,
    pub table: Mutex<ReplicaTable>,
    pub chunk_locks: ChunkLocks,
    pub write_path: WritePath,
    pub journal: Journal,
    pub directory_syncs: DirectorySyncs,
    pub read_permits: Arc<Semaphore>,
    pub scan_permits: Semaphore,
    /// Held by the one scan that is reading a piece from the drive, so that an append waits behind one piece at most.
    pub scan_lock: tokio::sync::Mutex<()>,
    /// Held for reading by everything that a seal is waiting for.
    pub sealing: tokio::sync::RwLock<()>,
    /// Held by the one copy that is writing between appends.
    pub copy_lock: tokio::sync::Mutex<()>,
    pub health: Mutex<Health>,
    pub watchdog: Watchdog,
    pub meter: Mutex<LoadMeter>,
    pub capacity: Mutex<CapacityEstimator>,
    /// Something was written or removed since the last health check.
    pub active: AtomicBool,
    pub quarantine_grew: AtomicBool,
    /// The files of copies that were dropped unfinished.
    pub abandoned: Mutex<Vec<PathBuf>>,
    _lock: Arc<dyn File>,
}

impl Store {
    /// Locks `dir`, and formats it as a new disk if it is empty or missing.
    pub async fn open(dir: &Path, config: Config) -> Result<Self, OpenError> {
        let shared = crate::open::open(dir, config).await?;
        let tasks = [
            Task::spawn(shared.clone().monitor_health()),
            Task::spawn(shared.clone().run_checkpoints()),
            Task::spawn(shared.clone().watch_for_hangs()),
            Task::spawn(shared.clone().ping_periodically()),
        ];
        Ok(Self { _tasks: Arc::new(tasks), shared, appended: Arc::default() })
    }

    pub fn dir(&self) -> &Path {
        &self.shared.dir
    }

    pub fn disk(&self) -> DiskId {
        self.shared.identity.lock().disk
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.shared.identity.lock().cluster
    }

    /// Gives the disk to `cluster` for good. Fails if it belongs to another.
    pub async fn join(&self, cluster: ClusterId) -> Result<(), StoreError> {
        let join = move |old: Identity| Identity { cluster: old.cluster.or(Some(cluster)), ..old };
        self.run(self.shared.clone().change_identity(join)).await?;
        match self.cluster() {
            Some(ours) if ours != cluster => Err(StoreError::OtherCluster { ours, theirs: cluster }),
            _ => Ok(()),
        }
    }

    /// The newest log position that was saved (S19).
    pub fn log_position(&self) -> Option<LogPosition> {
        self.shared.identity.lock().log_position
    }

    /// Returns once this log position or a newer one is durable. It costs two syncs, or none if such a position is
    /// saved already.
    pub async fn save_log_position(&self, log_position: LogPosition) -> Result<(), StoreError> {
        let is_newer =
            move |known: Option<LogPosition>| known.is_none_or(|known| known.index < log_position.index);
        if !is_newer(self.log_position()) {
            return Ok(());
        }
        let advance = move |old: Identity| {
            if is_newer(old.log_position) {
                Identity { log_position: Some(log_position), ..old }
            } else {
                old
            }
        };
        self.run(self.shared.clone().change_identity(advance)).await
    }

    /// Queues frames during the call, so that a caller can check its lease and write in one step (S4). Position 0
    /// creates the replica, at its lease's version, and each later append starts where the last one ended.
    ///
    /// It resolves once these bytes and all before them are durable and readable. After one fails, so do all later
    /// ones on that replica (S6). It is for the caller to bound how much it has queued.
    pub fn append_and_wait(&self, handle: Handle, position: u32, frames: Vec<Bytes>) -> Syncing {
        let (waiter, outcome) = tokio::sync::oneshot::channel();
        self.append_then(handle, position, frames, |outcome| drop(waiter.send(outcome)));
        Syncing(outcome)
    }

    /// Like [`append`](Self::append), but the outcome goes to `then`, which saves waking a task. `then` must not block.
    /// It is never run on this thread during this call, so the caller may hold a lock that it takes.
    pub fn append_then(
        &self,
        handle: Handle,
        position: u32,
        frames: Vec<Bytes>,
        then: impl FnOnce(Result<(), StoreError>) + Send + 'static,
    ) {
        self.shared.append(handle, position, frames, Box::new(then));
    }

    /// Queues frames, whose outcome comes from [`appended`](Self::appended).
    pub fn append(&self, handle: Handle, position: u32, frames: Vec<Bytes>, digest: ChunkDigest) {
        let appended = self.appended.clone();
        self.append_then(handle, position, frames, move |result| {
            appended.0.lock().push(Appended { handle, end: digest.length, result });
            appended.1.notify_one();
        });
        if digest.padded {
            self.close(handle);
        }
    }

    pub fn submit(&self) {}

    pub async fn appended(&self) -> Vec<Appended> {
        self.appended.1.notified().await;
        std::mem::take(&mut self.appended.0.lock())
    }

    /// No more appends will come. Those queued still complete. Closing twice, or what was never open, does nothing.
    pub fn close(&self, handle: Handle) {
        self.shared.close(handle);
    }

    /// Fails a lease's appends that have yet to reach the disk, which frees the memory that is held for them.
    pub fn cancel_waiting(&self, lease: LeaseId) {
        let error = self.shared.describe(&io::Error::other("it has stalled"));
        self.shared.fail_waiting_appends(&error, |handle| handle.lease == lease);
    }

    /// Leaves all that has been appended durable in the replicas' own files, and none of it in the journal. This
    /// happens by itself soon after appends stop.
    pub async fn checkpoint(&self) -> Result<(), StoreError> {
        self.run(self.shared.clone().checkpoint()).await
    }

    /// Unverified bytes of the replica at exactly `version` (S14). They stop short only where the replica does.
    pub async fn read(
        &self,
        handle: Handle,
        version: Version,
        position: u32,
        length: u32,
    ) -> Result<Bytes, StoreError> {
        let (bytes, error) = self.unless_hung(self.shared.read(handle, version, position, length)).await?;
        error.map_or(Ok(bytes), Err)
    }

    /// Like [`read`](Self::read), at whatever version the replica has, but it stops short at a bad sector. It fails only
    /// if that leaves nothing.
    pub async fn salvage(&self, handle: Handle, position: u32, length: u32) -> Result<Bytes, StoreError> {
        if self.shared.table.lock().get(handle).is_some_and(|replica| replica.may_be_short(handle)) {
            // The journal may have the only sound copy of these bytes. If it is still unreadable, the file's will do.
            let _ = self.run(self.shared.clone().replay_for_copy(handle, position)).await;
        }
        let version = self.replica(handle).ok_or(StoreError::NoReplica)?.version;
        let (bytes, error) = self.unless_hung(self.shared.read(handle, version, position, length)).await?;
        error.filter(|_| bytes.is_empty()).map_or(Ok(bytes), Err)
    }

    /// The longest run of good frames, within `at_most` bytes, that the disk itself holds, whatever the page cache
    /// says. It is empty if there is no such replica. Nothing is cut.
    pub async fn examine(&self, handle: Handle, at_most: u32) -> Result<ChunkDigest, StoreError> {
        self.run(self.shared.clone().examine(handle, at_most)).await
    }

    /// Closes the replica and [examines](Self::examine) it. Retries, and the adoption that follows, share the one scan.
    ///
    /// It stops short at a sector that can't be read, so only [`examine_rest`](Self::examine_rest) shows that there is
    /// no more (S10).
    pub async fn examine_for_seal(&self, handle: Handle, at_most: u32) -> Result<ChunkDigest, StoreError> {
        self.run(self.shared.clone().examine_for_seal(handle, at_most)).await
    }

    /// How far good frames go on from `after`, within `at_most` bytes. It gives `after` itself only if the replica has
    /// no next frame, and never had one for all that the store knows. If it can't tell, it fails.
    pub async fn examine_rest(
        &self,
        handle: Handle,
        after: ChunkDigest,
        at_most: u32,
    ) -> Result<ChunkDigest, StoreError> {
        self.run(self.shared.clone().examine_rest(handle, after, at_most)).await
    }

    /// Gives up on the frame that follows `after`, unless it can be read after all (S10). The replica is moved whole to
    /// quarantine, for good, and a copy that lacks its unreadable bytes takes its place.
    pub async fn give_up(&self, handle: Handle, after: ChunkDigest) -> Result<(), StoreError> {
        self.run(self.shared.clone().give_up(handle, after)).await
    }

    /// Closes the replica, and takes `version` if that isn't older than its own and its frames begin with exactly
    /// `sealed` (S11). What lies beyond goes to quarantine. Returns whether it took it. Safe to repeat.
    pub async fn adopt(
        &self,
        handle: Handle,
        version: Version,
        sealed: ChunkDigest,
    ) -> Result<bool, StoreError> {
        self.run(self.shared.clone().adopt(handle, version, sealed)).await
    }

    /// Starts a copy of a chunk, which must add up to `digest` (S21).
    pub async fn receive(
        &self,
        handle: Handle,
        version: Version,
        digest: ChunkDigest,
    ) -> Result<Incoming, StoreError> {
        self.run(Incoming::begin(self.shared.clone(), handle, version, digest)).await
    }

    /// Reads a whole replica, and lists it as [damaged](Self::damaged) if any of it fails to verify. One in use is
    /// read through the page cache, as its readers see it. Any other is read from the disk, and not left cached.
    ///
    /// A replica that lost whole frames from its end still verifies: compare the digest with the coordinator's.
    pub async fn verify(&self, handle: Handle) -> Result<ChunkDigest, StoreError> {
        self.run(self.shared.clone().verify(handle)).await
    }

    /// Replicas that this process found damaged, until each is replaced, removed or shown to be sound.
    pub fn damaged(&self) -> Vec<Handle> {
        self.shared.table.lock().damaged().collect()
    }

    /// It is no error if there is no such replica. A removal waits even for a hung disk, so that it can't take effect
    /// after its caller has gone on to other things (S20).
    pub async fn delete(&self, handle: Handle) -> Result<(), StoreError> {
        self.delete_if(handle, |_| true).await.map(drop)
    }

    /// Deletes a replica if `should_remove` says so, and returns whether it did. The replica can't be adopted or
    /// replaced between the two, so a late request can't hit a newer copy (S20).
    pub async fn delete_if(
        &self,
        handle: Handle,
        should_remove: impl FnOnce(ReplicaInfo) -> bool + Send + 'static,
    ) -> Result<bool, StoreError> {
        run_to_completion(self.shared.clone().remove(handle, Removal::Delete, should_remove)).await
    }

    /// Like [`delete`](Self::delete), but an operator can still get at the file for a while.
    pub async fn quarantine(&self, handle: Handle) -> Result<(), StoreError> {
        run_to_completion(self.shared.clone().remove(handle, Removal::Quarantine, |_| true)).await.map(drop)
    }

    /// Like [`quarantine`](Self::quarantine), but only an operator ever deletes the file.
    pub async fn preserve(&self, handle: Handle) -> Result<(), StoreError> {
        run_to_completion(self.shared.clone().remove(handle, Removal::Preserve, |_| true)).await.map(drop)
    }

    /// In order of handle.
    pub fn replicas(&self) -> Vec<ReplicaInfo> {
        self.shared.table.lock().all().collect()
    }

    pub fn replica(&self, handle: Handle) -> Option<ReplicaInfo> {
        self.shared.table.lock().get(handle).map(|replica| replica.info(handle))
    }

    /// In order of chunk index.
    pub fn replicas_of(&self, lease: LeaseId) -> Vec<ReplicaInfo> {
        self.shared.table.lock().of_lease(lease).collect()
    }

    /// Why the disk has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        self.shared.failure()
    }

    /// Whether calls are pending, and none has finished for [`Config::stall_timeout`].
    pub fn is_stalled(&self) -> bool {
        self.shared.watchdog.is_stalled()
    }

    /// Whether it has been stalled for [`Config::silence_timeout`], and for longer than its recent calls would explain,
    /// or has had one sync pending for [`Config::hang_timeout`].
    pub fn is_silent(&self) -> bool {
        self.shared.watchdog.is_silent()
    }

    /// Whether a replica is being examined for a seal, or is adopting one.
    pub fn is_sealing(&self) -> bool {
        self.shared.sealing.try_write().is_err()
    }

    /// Resolves when the disk next stalls, hangs or answers again.
    pub async fn stall_changed(&self) {
        self.shared.watchdog.changed().await;
    }

    /// Doesn't start `work` if the disk is hung, and drops it if the disk hangs.
    pub async fn unless_hung<T, E: From<StoreError>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.shared.unless_hung(work).await
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        self.unless_hung(run_to_completion(work)).await
    }

    /// The disk's health, space and load, for a heartbeat. It never waits for the disk.
    pub fn report(&self) -> DiskReport {
        let (disk, load) = (self.disk(), self.shared.meter.lock().load(runtime::now()));
        let damaged = self.shared.table.lock().damaged().take(MAX_REPORTED_DAMAGED).collect();
        let health = self.shared.health.lock();
        DiskReport {
            disk,
            device: health.space.device,
            health: health.state(),
            total_bytes: health.space.total_bytes,
            free_bytes: health.space.free_bytes,
            append_bytes_per_second: load.bytes_per_second,
            append_latency: load.latency,
            damaged,
            stalled: self.is_stalled(),
        }
    }
}

impl Shared {
    pub fn new(dir: &Path, config: Config, lock: Arc<dyn File>, identity: Identity, space: Space) -> Self {
        Self {
            dir: dir.to_owned(),
            identity: Mutex::new(identity),
            saving_identity: tokio::sync::Mutex::default(),
            table: Mutex::default(),
            chunk_locks: ChunkLocks::default(),
            write_path: WritePath::new(&config),
            journal: Journal::default(),
            directory_syncs: DirectorySyncs::default(),
            read_permits: Arc::new(Semaphore::new(config.concurrent_reads)),
            scan_permits: Semaphore::new(config.concurrent_scans),
            scan_lock: tokio::sync::Mutex::default(),
            sealing: tokio::sync::RwLock::default(),
            copy_lock: tokio::sync::Mutex::default(),
            health: Mutex::new(Health::new(space)),
            watchdog: Watchdog::default(),
            meter: Mutex::new(LoadMeter::new(runtime::now())),
            capacity: Mutex::default(),
            active: AtomicBool::new(false),
            quarantine_grew: AtomicBool::new(false),
            abandoned: Mutex::default(),
            _lock: lock,
            config,
        }
    }

    pub fn path_of(&self, handle: Handle, name_version: Version) -> PathBuf {
        replica_path(&self.dir, handle, name_version)
    }

    /// A handle with no replica isn't locked even for a moment, since that could turn away its first append.
    pub async fn lock_replica(&self, handle: Handle) -> Option<(ChunkGuard<'_>, Replica)> {
        self.table.lock().get(handle)?;
        let guard = self.chunk_locks.lock(handle).await;
        Some((guard, self.table.lock().get(handle)?))
    }

    /// A replica that the caller has locked, as it is now.
    pub fn locked_replica(&self, handle: Handle) -> Replica {
        self.table.lock().get(handle).expect("a replica stays while it is locked")
    }

    pub async fn lock_drained_replica(&self, handle: Handle) -> Option<(ChunkGuard<'_>, Replica)> {
        let (guard, _) = self.lock_replica(handle).await?;
        self.drain(handle).await;
        Some((guard, self.table.lock().get(handle)?))
    }

    async fn change_identity(
        self: Arc<Self>,
        change: impl FnOnce(Identity) -> Identity,
    ) -> Result<(), StoreError> {
        let _saving = self.saving_identity.lock().await;
        let old = *self.identity.lock();
        let new = change(old);
        if new != old {
            let shared = self.clone();
            let saved = runtime::on_disk_thread(async move {
                match new.save(&shared.dir).await {
                    Err(error) if is_out_of_space(&error) => {
                        shared.write_failed(&error);
                        shared.release_reserve().await;
                        new.save(&shared.dir).await
                    }
                    saved => saved,
                }
            });
            self.watchdog.write(saved).await.map_err(|error| self.write_failed(&error))?;
            *self.identity.lock() = new;
        }
        Ok(())
    }
}

/// Runs `work` to its end even if the caller stops waiting, so that the table and the disk never disagree.
pub(crate) async fn run_to_completion<T: Send + 'static>(
    work: impl Future<Output = Result<T, StoreError>> + Send + 'static,
) -> Result<T, StoreError> {
    let (done, outcome) = oneshot::channel();
    runtime::spawn(async move { drop(done.send(work.await)) });
    outcome.await.unwrap_or_else(|_| Err(StoreError::Failed("the server is stopping".to_owned())))
}
