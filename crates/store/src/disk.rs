//! The owner of a disk's [`State`]. It gives each call to the disk its turn, watches that it returns, and wakes whoever
//! waits for the state to change.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use protocol::Handle;
use runtime::disk::{self, File, HeldDir};
use tokio::sync::{Notify, oneshot, watch};

use crate::directory_sync::DirectorySyncs;
use crate::error::{is_out_of_space, is_resource_exhaustion};
use crate::identity::Identity;
use crate::layout::{CHUNKS, ReplicaName};
use crate::lengths::Lengths;
use crate::scan::LogPasses;
use crate::state::{self, Access, Backoff, Chore, Class, Damage, Grant, Liveness};
use crate::{Config, StoreError};

pub type State = state::State<oneshot::Sender<Turn>>;

pub struct Disk {
    this: Weak<Self>,
    pub dir: PathBuf,
    /// The directory that has `log/`. It is `dir`, unless the log is on another device.
    pub log_home: PathBuf,
    pub config: Config,
    state: Mutex<State>,
    /// Wake the procedures that wait for a replica, and the tasks that wait for work.
    news: Notify,
    work: Notify,
    pub appended: Notify,
    /// Wakes the watchdog, which doesn't tick while no call is pending.
    pub call_begun: Notify,
    /// Has the list of damaged replicas saved at once.
    pub damage_found: Notify,
    pub liveness: watch::Sender<Liveness>,
    directory_syncs: DirectorySyncs,
    pub lengths: tokio::sync::Mutex<Lengths>,
    pub lengths_syncs: DirectorySyncs,
    pub saving_identity: tokio::sync::Mutex<()>,
    pub changing_birth_mark: tokio::sync::Mutex<()>,
    pub changing_shelf: tokio::sync::Mutex<()>,
    pub reading_lists: tokio::sync::RwLock<()>,
    /// Held while the incomplete segments are read again.
    pub reread_backoff: tokio::sync::Mutex<Backoff>,
    pub log_passes: LogPasses,
    claims: Vec<Claim>,
}

/// The sole use of a directory.
pub struct Claim {
    pub held: Arc<dyn HeldDir>,
    pub _lock: Arc<dyn File>,
}

/// A place in the queue's window, which is given back when this is dropped.
pub struct Turn {
    disk: Arc<Disk>,
    grant: Grant,
    /// When the transfer began, if it has been made.
    began: Option<runtime::Instant>,
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut state = self.disk.state();
        state.queue.finish_turn(self.grant, self.began, runtime::now());
        let may_have_held_appends = state.queue.takes_turns();
        drop(state);
        if may_have_held_appends {
            crate::append::submit(&self.disk);
        }
        self.disk.give_turns();
    }
}

/// The sole right to change one replica.
pub struct ReplicaGuard<'a> {
    disk: &'a Disk,
    pub handle: Handle,
}

impl ReplicaGuard<'_> {
    pub fn name_and_length(&self) -> (ReplicaName, u32) {
        let mut state = self.disk.state();
        let (replica, _) = state.locked_replica(self.handle);
        (replica.name, replica.length)
    }
}

impl Drop for ReplicaGuard<'_> {
    fn drop(&mut self) {
        self.disk.change(|state| state.unlock(self.handle));
    }
}

/// The sole right to drain one replica. It holds up no seal or removal.
pub struct DrainGuard {
    disk: Arc<Disk>,
    handle: Handle,
}

impl Drop for DrainGuard {
    fn drop(&mut self) {
        self.disk.change(|state| state.draining.remove(&self.handle));
    }
}

/// A call that the watchdog counts as pending, until this is dropped.
struct Pending<'a> {
    disk: &'a Disk,
    access: Access,
    number: u64,
    has_returned: bool,
}

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.disk.state().watchdog.end(self.access, self.number, self.has_returned);
    }
}

impl Disk {
    pub fn new(
        dir: &Path,
        log_home: PathBuf,
        config: Config,
        state: State,
        lengths: Lengths,
        claims: Vec<Claim>,
    ) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            dir: dir.to_owned(),
            log_home,
            config,
            state: Mutex::new(state),
            news: Notify::new(),
            work: Notify::new(),
            appended: Notify::new(),
            call_begun: Notify::new(),
            damage_found: Notify::new(),
            liveness: watch::Sender::default(),
            directory_syncs: DirectorySyncs::default(),
            lengths: lengths.into(),
            lengths_syncs: DirectorySyncs::default(),
            saving_identity: tokio::sync::Mutex::default(),
            reading_lists: tokio::sync::RwLock::default(),
            changing_birth_mark: tokio::sync::Mutex::default(),
            changing_shelf: tokio::sync::Mutex::default(),
            reread_backoff: Backoff::new(runtime::now()).into(),
            log_passes: LogPasses::default(),
            claims,
        })
    }

    pub fn has_separate_log(&self) -> bool {
        self.config.log_dir.is_some()
    }

    /// Fails unless the next start would find the directories that are being written to.
    pub async fn check_in_place(&self) -> io::Result<()> {
        for claim in &self.claims {
            claim.held.check_in_place().await?;
        }
        Ok(())
    }

    /// For a look, or for a change that nobody waits for. It is never held across an `await`.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Changes the state, and wakes those whom the state says that the change concerns.
    pub fn step<T>(&self, step: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state();
        let had_outcomes = state.has_outcomes();
        let outcome = step(&mut state);
        let has_news = state.take_news();
        let has_work = has_news && !state.is_at_rest();
        let has_first_outcome = !had_outcomes && state.has_outcomes();
        drop(state);
        if has_news {
            self.news.notify_waiters();
        }
        if has_work {
            self.work.notify_waiters();
        }
        if has_first_outcome {
            self.appended.notify_one();
        }
        outcome
    }

    /// Changes the state, and wakes all who wait for it.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        self.step(|state| {
            state.note_news();
            change(state)
        })
    }

    pub async fn until<T>(&self, poll: impl FnMut(&mut State) -> Option<T>) -> T {
        self.poll_on(&self.news, poll).await
    }

    /// Like [`until`](Self::until), for a background task. It isn't woken while the disk is [at rest](State::is_at_rest).
    pub async fn until_work<T>(&self, poll: impl FnMut(&mut State) -> Option<T>) -> T {
        self.poll_on(&self.work, poll).await
    }

    /// Like [`until_work`](Self::until_work), for a `poll` that searches all segments. It is run only once for each
    /// [revision](state::Log::revision) of the log.
    pub async fn until_log_work<T>(&self, mut poll: impl FnMut(&mut State) -> Option<T>) -> T {
        let mut seen = None;
        self.until_work(|state| (seen.replace(state.log.revision) != seen).then(|| poll(state))?).await
    }

    /// Lets a periodic task skip its checks while the log holds nothing, since a starved server needs each turn of its CPU
    /// for requests. It returns after a while in any case, since not every change to the shelf is news.
    pub async fn rest_while_log_is_empty(&self) {
        const CHECKS_SKIPPED_MAX: u32 = 30;
        let filled = self.until_work(|state| state.has_log_to_look_after().then_some(()));
        let _ = runtime::timeout(self.config.check_interval * CHECKS_SKIPPED_MAX, filled).await;
    }

    async fn poll_on<T>(&self, notify: &Notify, mut poll: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let news = notify.notified();
            if let Some(outcome) = poll(&mut self.state()) {
                return outcome;
            }
            news.await;
        }
    }

    pub async fn lock(&self, handle: Handle) -> ReplicaGuard<'_> {
        self.until(|state| state.locked.insert(handle).then_some(())).await;
        ReplicaGuard { disk: self, handle }
    }

    pub fn try_lock(&self, handle: Handle) -> Option<ReplicaGuard<'_>> {
        let is_ours = self.state().locked.insert(handle);
        is_ours.then(|| ReplicaGuard { disk: self, handle })
    }

    pub async fn begin_draining(self: &Arc<Self>, handle: Handle) -> DrainGuard {
        self.until(|state| state.draining.insert(handle).then_some(())).await;
        DrainGuard { disk: self.clone(), handle }
    }

    /// Closes a replica, and waits until nothing more will be appended to it.
    pub async fn close(&self, handle: Handle) {
        self.step(|state| state.close(handle));
        self.until(|state| (!state.is_open(handle)).then_some(())).await;
    }

    /// Locks a replica and closes it. A handle with no replica isn't locked even for a moment, since that could turn away
    /// its first append.
    pub async fn lock_closed(&self, handle: Handle) -> Option<ReplicaGuard<'_>> {
        self.state().replicas.get(handle)?;
        let guard = self.lock(handle).await;
        self.close(handle).await;
        // Dropping the guard locks the state, which must be free by then.
        let exists = self.state().replicas.get(handle).is_some();
        exists.then_some(guard)
    }

    /// Waits for a turn in the queue, and then makes one transfer on a disk thread. `begin` is told how many bytes it may
    /// transfer.
    pub async fn transfer<F>(
        self: &Arc<Self>,
        class: Class,
        access: Access,
        wanted_bytes: usize,
        begin: impl FnOnce(usize) -> F,
    ) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (waiter, turn) = oneshot::channel();
        self.state().queue.push(class, wanted_bytes, waiter);
        self.give_turns();
        let mut turn = turn.await.expect("the queue outlives its waiters");
        let work = begin(turn.grant.bytes);
        // The turn goes with the thread, which a hung disk keeps long after the caller has given up.
        runtime::on_disk_thread(async move {
            let began = runtime::now();
            let outcome = turn.disk.watch(access, work).await;
            turn.began = Some(began);
            drop(turn);
            outcome
        })
        .await
    }

    /// Like [`transfer`](Self::transfer), but a class that gives way then pauses. The pause follows from how long
    /// the transfer had the drive, and not from its waits for a turn or a thread, which cost appends nothing.
    pub async fn transfer_and_pause<F>(
        self: &Arc<Self>,
        class: Class,
        access: Access,
        wanted_bytes: usize,
        begin: impl FnOnce(usize) -> F,
    ) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let begin_timed = |granted_bytes| {
            let work = begin(granted_bytes);
            async move {
                let began = runtime::now();
                (work.await, began.elapsed())
            }
        };
        let (outcome, time) = self.transfer(class, access, wanted_bytes, begin_timed).await;
        let pause = match (class, access) {
            (Class::Conversion, _) => self.state().queue.pause_conversion(time, runtime::now()),
            (_, Access::Read) => self.state().queue.pause_after(class, time, runtime::now()),
            _ => Duration::ZERO,
        };
        if !pause.is_zero() {
            runtime::sleep(pause).await;
        }
        outcome
    }

    pub fn busy_time(&self) -> Duration {
        self.state().watchdog.busy_time
    }

    pub fn give_turns(&self) {
        let Some(disk) = self.this.upgrade() else { return };
        loop {
            let mut state = self.state();
            let Some((waiter, grant)) = state.queue.poll_turn(runtime::now()) else { return };
            if waiter.is_closed() {
                state.queue.finish_turn(grant, None, runtime::now());
                if state.queue.takes_turns() {
                    drop(state);
                    crate::append::submit(&disk);
                }
                continue;
            }
            drop(state);
            let _ = waiter.send(Turn { disk: disk.clone(), grant, began: None });
        }
    }

    /// Has the watchdog count a call as pending. A write should end in a sync, since the page cache takes it whatever the
    /// drive does.
    pub async fn watch<T>(&self, access: Access, call: impl Future<Output = T>) -> T {
        self.watch_steps(access, 1, call).await
    }

    /// Like [`watch`](Self::watch), for a write that makes up to `sync_count` syncs, one after another.
    pub async fn watch_syncs<T>(&self, sync_count: u32, call: impl Future<Output = T>) -> T {
        self.watch_steps(Access::Write, sync_count, call).await
    }

    /// The same, for a write to the log's device.
    pub async fn watch_log_syncs<T>(&self, sync_count: u32, call: impl Future<Output = T>) -> T {
        self.watch_steps(Access::log_write(self.has_separate_log()), sync_count, call).await
    }

    async fn watch_steps<T>(&self, access: Access, step_count: u32, call: impl Future<Output = T>) -> T {
        let mut pending = self.begin_call(access, step_count);
        let outcome = call.await;
        pending.has_returned = true;
        drop(pending);
        outcome
    }

    fn begin_call(&self, access: Access, step_count: u32) -> Pending<'_> {
        let number = self.state().watchdog.begin_steps(access, step_count);
        self.call_begun.notify_one();
        Pending { disk: self, access, number, has_returned: false }
    }

    /// Makes a call that changes the disk, and marks the disk as full or failed if it fails.
    pub async fn write<T>(&self, call: impl Future<Output = io::Result<T>>) -> Result<T, StoreError> {
        self.watch(Access::Write, call).await.map_err(|error| self.write_failed(&error))
    }

    /// Like [`write`](Self::write), for a call to the log's device.
    pub async fn write_log<T>(&self, call: impl Future<Output = io::Result<T>>) -> Result<T, StoreError> {
        self.watch_log_syncs(1, call).await.map_err(|error| self.write_failed(&error))
    }

    /// Like [`write`](Self::write), for a call that makes no sync.
    pub async fn write_unsynced<T>(
        &self,
        call: impl Future<Output = io::Result<T>>,
    ) -> Result<T, StoreError> {
        self.watch(Access::UnsyncedWrite, call).await.map_err(|error| self.write_failed(&error))
    }

    /// Makes every create, rename and removal of a replica so far durable.
    pub async fn sync_chunks_directory(&self) -> Result<(), StoreError> {
        self.directory_syncs.share_in_turn(self.chore_turn(Chore::Sync), self.sync_chunks_unshared()).await
    }

    /// The same, for a caller that has its turn.
    pub async fn sync_chunks_directory_at_once(&self) -> Result<(), StoreError> {
        self.directory_syncs.share(self.sync_chunks_unshared()).await
    }

    async fn sync_chunks_unshared(&self) -> Result<(), StoreError> {
        let creation_count = self.state().births.creation_count;
        let synced = self.write(disk::sync_dir(&self.dir.join(CHUNKS))).await;
        synced.map(|()| self.state().births.handle_files_synced(creation_count))
    }

    /// Durably removes the files that a locked replica's own has replaced. The log no longer has their bytes, so none may
    /// outlast it, and be taken for the replica at the next start.
    pub async fn remove_replaced_files(&self, guard: &ReplicaGuard<'_>) -> Result<(), StoreError> {
        let (current, _) = guard.name_and_length();
        let is_replaced = |name: &ReplicaName| name.handle == guard.handle && *name != current;
        let names: Vec<_> = self.state().replaced_files.iter().copied().filter(is_replaced).collect();
        if names.is_empty() {
            return Ok(());
        }
        for name in names {
            let failure = disk::remove(&name.path(&self.dir)).await.err();
            if let Some(error) = failure.filter(|error| error.kind() != io::ErrorKind::NotFound) {
                return Err(self.write_failed(&error));
            }
        }
        self.sync_chunks_directory().await?;
        self.state().replaced_files.retain(|name| name.handle != guard.handle);
        Ok(())
    }

    /// Gives a locked replica's file a new name, which isn't durable yet.
    pub async fn rename(&self, guard: &ReplicaGuard<'_>, to: ReplicaName) -> Result<(), StoreError> {
        let from = {
            let mut state = self.state();
            let (replica, _) = state.locked_replica(guard.handle);
            replica.next_name = Some(to);
            replica.name
        };
        let renamed = disk::rename(&from.path(&self.dir), &to.path(&self.dir)).await;
        if renamed.is_ok() {
            self.state().locked_replica(guard.handle).0.name = to;
        }
        self.state().locked_replica(guard.handle).0.next_name = None;
        renamed.map_err(|error| self.write_failed(&error))
    }

    /// Marks the disk as full or failed, after a failed write, sync, rename or removal.
    pub fn write_failed(&self, error: &io::Error) -> StoreError {
        let is_full = is_out_of_space(error) && *self.liveness.borrow() != Liveness::Hung;
        let write_error = if is_full { StoreError::Full } else { self.describe(error) };
        if !is_resource_exhaustion(error) {
            let before =
                self.change(|state| state.handle_write_error(write_error.clone(), error.to_string()));
            if before.is_none_or(|before| (before == StoreError::Full) != is_full) {
                tracing::error!(dir = %self.dir.display(), %error, "the disk takes no writes until a probe succeeds");
            }
        }
        write_error
    }

    pub fn read_failed(&self, handle: Handle, error: &io::Error) -> StoreError {
        runtime::cover("a replica was unreadable");
        self.suspect(handle, error)
    }

    /// Lists a replica as damaged until it has been verified, and has a probe decide whether it is the whole disk.
    pub fn suspect(&self, handle: Handle, error: &io::Error) -> StoreError {
        if !is_resource_exhaustion(error) {
            let mut state = self.state();
            state.handle_read_error();
            if state.replicas.note_damage(handle, Damage::Unreadable) {
                tracing::warn!(dir = %self.dir.display(), %handle, %error, "can't read or drain a replica");
                self.damage_found.notify_one();
            }
        }
        self.describe(error)
    }

    /// Fails unless the identity file is still this disk's. Returns whether both of its copies are sound.
    pub async fn check_identity(&self) -> io::Result<bool> {
        let ours = self.state().identity.disk;
        match Identity::load(&self.dir).await.map_err(io::Error::other)? {
            Some((found, both_sound)) if found.disk == ours => Ok(both_sound),
            _ => Err(io::Error::other("its identity file is gone, or is another disk's; restart the server")),
        }
    }

    /// If the whole drive has stopped reading, a read that failed was no bad sector.
    pub async fn check_drive_reads(&self) -> Result<(), StoreError> {
        self.watch(Access::Read, self.check_identity()).await.map(drop).map_err(|error| self.describe(&error))
    }

    pub fn describe(&self, error: &io::Error) -> StoreError {
        let kind = if is_resource_exhaustion(error) { StoreError::Exhausted } else { StoreError::Failed };
        kind(format!("{}: {error}", self.dir.display()))
    }

    pub fn hang(&self) -> io::Error {
        let limit = self.config.hang_timeout;
        let device = match self.state().watchdog.blames_separate_log() {
            true => format!("the device of its log, {},", self.log_home.display()),
            false => "it".to_owned(),
        };
        io::Error::other(format!("{device} is hung, with no answer to a read or a sync for over {limit:?}"))
    }

    /// Doesn't start `work` on a hung disk, and stops waiting for it if the disk hangs.
    pub fn unless_hung<T, E: From<StoreError>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, E>> {
        // Boxed, so that a request has room for `work` only once, and only when it has come this far.
        let work = Box::pin(work);
        async move {
            let mut liveness = self.liveness.subscribe();
            let hung = async { drop(liveness.wait_for(|liveness| *liveness == Liveness::Hung).await) };
            tokio::select! {
                biased;
                () = hung => Err(self.describe(&self.hang()).into()),
                done = work => done,
            }
        }
    }
}

/// Runs `work` to its end even if the caller stops waiting, so that the state and the disk never disagree.
pub async fn run_to_completion<T: Send + 'static>(
    work: impl Future<Output = Result<T, StoreError>> + Send + 'static,
) -> Result<T, StoreError> {
    let (done, outcome) = oneshot::channel();
    runtime::spawn(async move { drop(done.send(work.await)) });
    outcome.await.unwrap_or_else(|_| Err(StoreError::Failed("the server is stopping".to_owned())))
}

/// Removes a file that nothing refers to. If that fails, the next start finds it.
pub async fn remove_leftover(path: &Path) {
    if let Err(error) = disk::remove(path).await {
        tracing::debug!(path = %path.display(), %error, "can't remove a leftover file");
    }
}
