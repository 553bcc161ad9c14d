//! Noticing that the disk is full or has failed, and that it has recovered.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use protocol::Handle;
use protocol::messages::heartbeat::DiskHealth;
use runtime::disk::{self, Mode, Space};

use crate::StoreError;
use crate::identity::{self, Identity};
use crate::layout::{CHUNKS, IDENTITY, RESERVE};
use crate::receive::remove_leftover;
use crate::replica_table::Damage;
use crate::store::Shared;

const IDLE_CHECK_FACTOR: u32 = 5;
const PING_INTERVAL: Duration = Duration::from_secs(3);
const SWEEP_INTERVAL: Duration = Duration::from_secs(600);

pub(crate) struct Health {
    /// Why writes are refused: `Full` or `Failed`.
    write_error: Option<StoreError>,
    /// The error of the last write that failed, for an operator.
    cause: String,
    /// A read failed. That may be one bad sector, so a probe decides whether it is the whole disk.
    has_read_error: bool,
    pub space: Space,
}

impl Health {
    pub fn new(space: Space) -> Self {
        Self { write_error: None, cause: String::new(), has_read_error: false, space }
    }

    pub fn state(&self) -> DiskHealth {
        match self.write_error {
            None => DiskHealth::Healthy,
            Some(StoreError::Full) => DiskHealth::Full,
            Some(_) => DiskHealth::Failed,
        }
    }
}

pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The process is short of memory or of file descriptors, which says nothing about the disk.
pub(crate) fn is_resource_exhaustion(error: &io::Error) -> bool {
    const ENFILE: i32 = 23;
    const EMFILE: i32 = 24;
    error.kind() == io::ErrorKind::OutOfMemory || matches!(error.raw_os_error(), Some(ENFILE | EMFILE))
}

impl Shared {
    /// Why the disk has failed, if it has.
    pub fn failure(&self) -> Option<String> {
        let health = self.health.lock();
        (health.state() == DiskHealth::Failed).then(|| health.cause.clone())
    }

    pub fn check_writable(&self) -> Result<(), StoreError> {
        self.health.lock().write_error.clone().map_or(Ok(()), Err)
    }

    /// Marks the disk as full or failed, after a failed write, sync, rename or removal.
    pub fn write_failed(&self, error: &io::Error) -> StoreError {
        let is_full = is_out_of_space(error) && !self.watchdog.is_hung();
        let write_error = if is_full { StoreError::Full } else { self.describe(error) };
        if !is_resource_exhaustion(error) {
            let mut health = self.health.lock();
            let before = health.state();
            health.write_error = Some(write_error.clone());
            health.cause = error.to_string();
            if health.state() != before {
                tracing::error!(dir = %self.dir.display(), %error, "the disk takes no writes until a probe succeeds");
            }
        }
        write_error
    }

    pub fn read_failed(&self, handle: Handle, error: &io::Error) -> StoreError {
        if !is_resource_exhaustion(error) {
            runtime::cover("a replica was unreadable");
            self.health.lock().has_read_error = true;
            if self.table.lock().note_damage(handle, Damage::Unreadable) {
                tracing::warn!(dir = %self.dir.display(), %handle, %error, "can't read a replica");
            }
        }
        self.describe(error)
    }

    pub fn describe(&self, error: &io::Error) -> StoreError {
        StoreError::Failed(format!("{}: {error}", self.dir.display()))
    }

    pub fn note_activity(&self) {
        self.active.store(true, Relaxed);
    }

    /// Checks the disk's health and free space, and clears away idle files, abandoned copies and old quarantine, for as
    /// long as the store is open.
    pub async fn monitor_health(self: Arc<Self>) {
        let interval = self.config.check_interval;
        let (mut last_check, mut last_sweep) = (runtime::now(), runtime::now());
        loop {
            runtime::sleep(interval).await;
            self.table.lock().close_idle_files(self.config.idle_file_timeout);
            self.table.lock().forget_old_scans();
            self.journal.forget_last_retry();
            self.discard_abandoned_copies().await;
            let sweep_interval = SWEEP_INTERVAL.min(self.config.quarantine_max_age);
            if self.quarantine_grew.swap(false, Relaxed) || last_sweep.elapsed() >= sweep_interval {
                last_sweep = runtime::now();
                let disk_bytes = self.health.lock().space.total_bytes;
                if let Err(error) = self.sweep_quarantine(disk_bytes).await {
                    tracing::warn!(dir = %self.dir.display(), %error, "can't tidy the quarantine");
                }
            }
            let is_idle = !self.active.swap(false, Relaxed) && !self.needs_probe();
            if !is_idle || last_check.elapsed() >= interval * IDLE_CHECK_FACTOR {
                last_check = runtime::now();
                if let Err(error) = self.check().await {
                    self.write_failed(&error);
                }
            }
            self.clone().retry_unreadable().await;
        }
    }

    /// Has the drive itself answer now and then, so that an idle disk that hangs or fails is noticed too.
    pub async fn ping_periodically(self: Arc<Self>) {
        loop {
            runtime::sleep(PING_INTERVAL).await;
            if self.ping().await.is_err_and(|error| !is_resource_exhaustion(&error)) {
                self.health.lock().has_read_error = true;
            }
        }
    }

    /// Reads a sector, and has the drive flush its cache. It writes nothing.
    async fn ping(&self) -> io::Result<()> {
        let reading = async {
            let file = disk::open(&self.dir.join(IDENTITY), Mode::Read).await?;
            file.evict().await?;
            file.read_at(0, 1).await.map(|_| file)
        };
        let file = self.watchdog.read(reading).await?;
        if self.meter.lock().is_taking_appends(runtime::now()) {
            return Ok(());
        }
        self.watchdog.write(file.sync()).await
    }

    /// Verifies one unreadable replica again, so that a passing fault, such as a loose cable, doesn't leave every
    /// replica that it touched listed as damaged.
    async fn retry_unreadable(self: Arc<Self>) {
        if self.health.lock().state() == DiskHealth::Failed {
            return;
        }
        let unreadable = self.table.lock().take_unreadable();
        if let Some(handle) = unreadable {
            let _ = self.verify(handle).await;
        }
    }

    fn needs_probe(&self) -> bool {
        let health = self.health.lock();
        health.write_error.is_some() || health.has_read_error
    }

    async fn check(&self) -> io::Result<()> {
        // Files that are open go on taking writes after their directory is gone. This is what notices.
        let space = disk::space(&self.dir.join(CHUNKS)).await?;
        let reserve_before = self.reserve_bytes();
        self.health.lock().space = space;
        if self.is_replay_postponed() {
            return Ok(());
        }
        // On a disk that has shrunk, the reserve would take more than its share. A probe makes it afresh.
        if !self.needs_probe() && self.reserve_bytes() >= reserve_before {
            return Ok(());
        }
        let resume_bytes = self.config.resume_free_bytes.min(space.total_bytes / 50);
        if space.free_bytes < resume_bytes.max(2 * self.reserve_bytes())
            && self.check_writable() == Err(StoreError::Full)
        {
            self.release_reserve().await;
            return Ok(());
        }
        self.watchdog.write(self.probe()).await?;
        let mut health = self.health.lock();
        if self.watchdog.is_hung() {
            return Ok(());
        }
        health.has_read_error = false;
        if health.write_error.take().is_some() {
            runtime::cover("a disk recovered");
            tracing::info!(dir = %self.dir.display(), "the disk takes writes again");
        }
        Ok(())
    }

    /// Shows that this is still the same disk, and that it can be written.
    async fn probe(&self) -> io::Result<()> {
        self.check_identity().await?;
        // Writing over the old reserve would take no new blocks, and so would pass on a full disk.
        self.release_reserve().await;
        self.fill_reserve().await?;
        if !self.check_identity().await? {
            let _saving = self.saving_identity.lock().await;
            let identity = *self.identity.lock();
            // The good copy will do if the file can't be rewritten now.
            let _ = identity.save(&self.dir).await;
        }
        Ok(())
    }

    /// Fails unless the identity file is still this disk's. Returns whether both of its copies are sound.
    pub async fn check_identity(&self) -> io::Result<bool> {
        let ours = self.identity.lock().disk;
        match Identity::load(&self.dir).await.map_err(io::Error::other)? {
            Some((found, both_sound)) if found.disk == ours => Ok(both_sound),
            _ => Err(io::Error::other("its identity file is gone, or is another disk's; restart the server")),
        }
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.config.reserve_bytes.min(self.health.lock().space.total_bytes / 100).max(identity::FILE_BYTES)
    }

    pub async fn fill_reserve(&self) -> io::Result<()> {
        let file = disk::open(&self.dir.join(RESERVE), Mode::Create).await?;
        let filled = file.write_at(0, vec![vec![0xa5; self.reserve_bytes() as usize].into()]).await;
        if filled.is_err() {
            self.release_reserve().await;
        }
        filled?;
        file.sync().await?;
        // It is after a power cut that a replay may need it.
        disk::sync_dir(&self.dir).await
    }

    /// Makes a little room for renames, the identity file or a replay. No new data is let into it while the disk is full.
    pub async fn release_reserve(&self) {
        remove_leftover(&self.dir.join(RESERVE)).await;
    }
}
