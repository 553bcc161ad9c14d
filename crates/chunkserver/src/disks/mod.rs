//! A server's disks. The server runs as long as one of them works, and uses a failed or hung disk again if it recovers.
//! An empty disk that is mounted in the place of a failed one is taken in.

mod ownership;
pub mod supervisor;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use protocol::messages::heartbeat::{DiskReport, FailedDisk};
use protocol::{DiskId, Incarnation, Refusal};
use rpc::Identity;
use runtime::Task;
use store::{OpenError, Store};

use self::ownership::Ownership;
use crate::driver::Driver;
use crate::{Config, StartError, StartOptions};

/// Once a disk has opened, the server waits for the next as long again as it has waited so far, and at least this.
const OPEN_TIMEOUT_MIN: Duration = Duration::from_secs(1);
/// A disk that has been opening for this long counts as hung. Moving a full log may take minutes.
const OPENING_TIME_MAX: Duration = Duration::from_secs(10 * 60);

/// An attempt to open a disk. It is never abandoned for another, or a hung disk would gather threads.
type OpenAttempt = Task<Result<Store, OpenError>>;

pub(crate) struct Disks(Vec<Disk>);

struct Disk {
    dir: PathBuf,
    ownership: Arc<Ownership>,
    driver: OnceLock<Arc<Driver>>,
    /// Why there is no driver yet.
    open_failure: Mutex<Option<String>>,
    began: runtime::Instant,
    /// The disk that has been mounted in this one's place.
    replacement: OnceLock<Box<Self>>,
}

impl Disk {
    fn new(dir: PathBuf, ownership: Arc<Ownership>) -> Self {
        Self {
            dir,
            ownership,
            driver: OnceLock::new(),
            open_failure: Mutex::default(),
            began: runtime::now(),
            replacement: OnceLock::new(),
        }
    }

    fn is_opening(&self) -> bool {
        self.store().is_none()
            && self.open_failure.lock().is_none()
            && self.began.elapsed() < OPENING_TIME_MAX
    }

    fn why_closed(&self) -> String {
        self.open_failure
            .lock()
            .clone()
            .unwrap_or_else(|| "it hasn't finished opening, and may be hung".to_owned())
    }

    fn with_replacements(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |disk| disk.replacement.get().map(Box::as_ref))
    }

    fn current(&self) -> &Self {
        self.with_replacements().last().unwrap_or(self)
    }

    fn store(&self) -> Option<&Store> {
        Some(&self.driver.get()?.store)
    }

    fn open(&self, config: store::Config) -> OpenAttempt {
        let (dir, ownership) = (self.dir.clone(), self.ownership.clone());
        Task::spawn(async move { Store::open_for(Some(&*ownership), &dir, config).await })
    }
}

impl Disks {
    /// Opens all the disks at once. Also returns the attempts that are still under way, for the [`supervisor`] to wait for.
    pub async fn open(
        options: &StartOptions,
        incarnation: Incarnation,
        identity: &Identity,
    ) -> Result<(Self, Vec<Option<OpenAttempt>>), StartError> {
        let ownership = Arc::new(Ownership::new(options.coordinators.clone(), identity.clone()));
        let disks = Self(options.disks.iter().map(|dir| Disk::new(dir.clone(), ownership.clone())).collect());
        let mut openings: Vec<_> = disks
            .0
            .iter()
            .map(|disk| Some(disk.open(options.config.store.clone().shared_by(disks.0.len()))))
            .collect();
        let began = runtime::now();
        let mut broken = None;
        let mut leave_out = |nth: usize, error: OpenError| {
            tracing::error!(%error, "carrying on without this disk");
            *disks.0[nth].open_failure.lock() = Some(error.to_string());
            broken = Some(error);
        };
        let mut opened = Vec::new();
        let mut outcomes: FuturesUnordered<_> = (openings.iter_mut().enumerate())
            .map(async |(nth, opening)| {
                let outcome = opening.as_mut().expect("each has begun").await;
                *opening = None;
                (nth, outcome)
            })
            .collect();
        while opened.is_empty() && !outcomes.is_empty() {
            let mut deadline = began + Duration::MAX;
            while let Ok(Some((nth, outcome))) = runtime::timeout_at(deadline, outcomes.next()).await {
                match outcome {
                    Ok(store) => {
                        opened.push((nth, store));
                        deadline = runtime::now() + began.elapsed().max(OPEN_TIMEOUT_MIN);
                    }
                    // These say that the wrong process has been started, and not that one disk is in trouble.
                    Err(
                        error @ (OpenError::Locked(_)
                        | OpenError::OldFormat { .. }
                        | OpenError::UnknownFormat { .. }),
                    ) => {
                        return Err(error.into());
                    }
                    Err(error) => leave_out(nth, error),
                }
            }
            for (nth, store) in std::mem::take(&mut opened) {
                // A slower disk may have named another cluster since this one was checked.
                match store::check_owner(Some(&*ownership), store.dir(), store.cluster(), false).await {
                    Ok(()) => opened.push((nth, store)),
                    Err(error) => leave_out(nth, error),
                }
            }
        }
        drop(outcomes);
        for (nth, store) in opened {
            disks.admit(nth, store, incarnation, identity, &options.config)?;
        }
        match broken {
            Some(error) if disks.iter().next().is_none() => Err(error.into()),
            _ => Ok((disks, openings)),
        }
    }

    /// How many directories the server was given.
    pub fn configured(&self) -> usize {
        self.0.len()
    }

    /// The stores of the disks that have opened, and haven't been replaced.
    pub fn iter(&self) -> impl Iterator<Item = &Store> {
        self.0.iter().filter_map(|disk| disk.current().store())
    }

    /// None is ever removed, since the leases of a disk that has been replaced must still be fenced and forgotten.
    pub fn drivers(&self) -> impl Iterator<Item = &Arc<Driver>> {
        self.0.iter().flat_map(Disk::with_replacements).filter_map(|disk| disk.driver.get())
    }

    pub fn driver(&self, disk: DiskId) -> Result<&Arc<Driver>, Refusal> {
        self.drivers().find(|driver| driver.disk == disk).ok_or(Refusal::NoDisk)
    }

    pub fn reports(&self) -> Vec<(PathBuf, Option<DiskReport>)> {
        self.0.iter().map(|disk| (disk.dir.clone(), disk.current().store().map(Store::report))).collect()
    }

    /// Each store's figures, by the directory that the server was given.
    pub fn store_stats(&self) -> Vec<(PathBuf, protocol::stats::StoreStats)> {
        self.0.iter().filter_map(|disk| Some((disk.dir.clone(), disk.current().store()?.stats()))).collect()
    }

    /// Whether a disk that the server started with has yet to open, fail or hang.
    pub fn is_any_opening(&self) -> bool {
        self.0.iter().any(Disk::is_opening)
    }

    pub fn failed(&self) -> Vec<FailedDisk> {
        let describe = |disk: &Disk| {
            let cause =
                disk.current().store().map_or_else(|| Some(disk.current().why_closed()), Store::failure)?;
            Some(FailedDisk {
                dir: disk.dir.display().to_string(),
                cause,
                is_opening: disk.is_opening().into(),
            })
        };
        self.0.iter().filter_map(describe).collect()
    }

    fn admit(
        &self,
        nth: usize,
        store: Store,
        incarnation: Incarnation,
        identity: &Identity,
        config: &Config,
    ) -> Result<&Store, StartError> {
        let disk = self.0[nth].current();
        if self.iter().any(|other| other.disk() == store.disk()) {
            return Err(StartError::SameDisk(disk.dir.clone()));
        }
        if let Some(ours) = store.cluster().filter(|ours| identity.join(*ours).is_err()) {
            return Err(StartError::OtherCluster {
                ours,
                theirs: identity.cluster().expect("it has joined one"),
            });
        }
        identity.raise_level(store.level());
        Ok(&disk.driver.get_or_init(|| Driver::new(store, incarnation, config)).store)
    }
}
