//! A server's disks. The server runs as long as one of them works, and uses a failed or hung disk again if it recovers.
//! An empty disk that is mounted in the place of a failed one is taken in.

pub mod orphaned_logs;
mod ownership;
pub mod supervisor;

use std::path::PathBuf;
use std::sync::Arc;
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

pub(crate) struct Disks(Vec<Bay>);

/// One of the server's directories, and the disks that have been mounted there.
struct Bay {
    dir: PathBuf,
    ownership: Arc<Ownership>,
    began: runtime::Instant,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    current: Option<Arc<Driver>>,
    /// Why there is no current disk.
    open_failure: Option<String>,
    /// Disks that have been replaced, until their leases have been fenced and forgotten.
    replaced: Vec<Arc<Driver>>,
    admitted_count: usize,
}

impl Bay {
    fn new(dir: PathBuf, ownership: Arc<Ownership>) -> Self {
        Self { dir, ownership, began: runtime::now(), contents: Mutex::default() }
    }

    fn is_opening(&self) -> bool {
        let contents = self.contents.lock();
        contents.admitted_count == 0
            && contents.open_failure.is_none()
            && self.began.elapsed() < OPENING_TIME_MAX
    }

    fn why_closed(&self) -> String {
        let failure = self.contents.lock().open_failure.clone();
        failure.unwrap_or_else(|| "it hasn't finished opening, and may be hung".to_owned())
    }

    fn note_open_failure(&self, error: &impl ToString) {
        self.contents.lock().open_failure = Some(error.to_string());
    }

    fn driver(&self) -> Option<Arc<Driver>> {
        self.contents.lock().current.clone()
    }

    fn store(&self) -> Option<Store> {
        Some(self.driver()?.store.clone())
    }

    /// `path` is a spelling of the bay's directory that leads to the disk which is there now.
    fn open(&self, path: PathBuf, config: store::Config) -> OpenAttempt {
        let ownership = self.ownership.clone();
        Task::spawn(async move { Store::open_for(Some(&*ownership), &path, config).await })
    }
}

impl Contents {
    fn drivers(&self) -> impl Iterator<Item = &Arc<Driver>> {
        self.replaced.iter().chain(&self.current)
    }
}

impl Disks {
    /// Opens all the disks at once. Also returns the attempts that are still under way, for the [`supervisor`] to wait for.
    pub async fn open(
        options: &StartOptions,
        incarnation: Incarnation,
        identity: &Identity,
    ) -> Result<(Self, Vec<Option<OpenAttempt>>), StartError> {
        let ownership =
            Arc::new(Ownership::new(&options.disks, options.coordinators.clone(), identity.clone()));
        let disks = Self(options.disks.iter().map(|dir| Bay::new(dir.clone(), ownership.clone())).collect());
        let mut openings: Vec<_> = disks
            .0
            .iter()
            .map(|disk| {
                Some(disk.open(disk.dir.clone(), options.config.store.clone().shared_by(disks.0.len())))
            })
            .collect();
        let began = runtime::now();
        let (mut broken, mut foreign) = (None, None);
        let mut leave_out = |nth: usize, error: OpenError| {
            tracing::error!(%error, "carrying on without this disk");
            disks.0[nth].note_open_failure(&error);
            match error {
                OpenError::OtherCluster { .. } => foreign = Some(error),
                _ => broken = Some(error),
            }
        };
        let mut opened = Vec::new();
        let mut outcomes: FuturesUnordered<_> = (openings.iter_mut().enumerate())
            .map(async |(nth, opening)| {
                let outcome = opening.as_mut().expect("each has begun").await;
                *opening = None;
                (nth, outcome)
            })
            .collect();
        let mut deadline = began + Duration::MAX;
        let mut has_warned = false;
        loop {
            let (nth, outcome) = match runtime::timeout_at(deadline, outcomes.next()).await {
                Ok(Some(next)) => next,
                // Only blank disks have opened, and those would join whichever cluster answered.
                Err(runtime::Elapsed) if ownership.is_in_doubt() => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "the server joins no cluster until it has opened a disk that a coordinator knows as its \
                             cluster's; if this lasts, check --cluster, the coordinators and the disks"
                        );
                    }
                    deadline = runtime::now() + OPEN_TIMEOUT_MIN;
                    continue;
                }
                Ok(None) | Err(runtime::Elapsed) => break,
            };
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
        drop(outcomes);
        // Otherwise a blank disk would take a server that has the wrong `--cluster` into that cluster.
        let has_no_member =
            opened.iter().all(|(_, store)| store.cluster().is_none()) && openings.iter().all(Option::is_none);
        if let Some(error) = foreign.filter(|_| has_no_member) {
            return Err(error.into());
        }
        for (nth, store) in opened {
            disks.admit(nth, store, incarnation, identity, &options.config)?;
        }
        // The disk that named it may still be opening, and one of the coordinators may be another cluster's.
        if let Some(cluster) = ownership.confirmed().filter(|_| identity.cluster().is_none()) {
            identity.join(cluster).expect("it has joined none");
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
    pub fn iter(&self) -> impl Iterator<Item = Store> {
        self.0.iter().filter_map(|disk| disk.store())
    }

    /// How many disks have ever opened.
    pub fn admitted_count(&self) -> usize {
        self.0.iter().map(|bay| bay.contents.lock().admitted_count).sum()
    }

    /// It includes those of replaced disks that still have leases.
    pub fn drivers(&self) -> impl Iterator<Item = Arc<Driver>> {
        self.0.iter().flat_map(|bay| Vec::from_iter(bay.contents.lock().drivers().cloned()))
    }

    pub fn driver(&self, disk: DiskId) -> Result<Arc<Driver>, Refusal> {
        let find = |bay: &Bay| bay.contents.lock().drivers().find(|driver| driver.disk == disk).cloned();
        self.0.iter().find_map(find).ok_or(Refusal::NoDisk)
    }

    pub fn reports(&self) -> Vec<(PathBuf, Option<DiskReport>)> {
        self.0.iter().map(|disk| (disk.dir.clone(), disk.store().as_ref().map(Store::report))).collect()
    }

    /// Each store's figures, by the directory that the server was given.
    pub fn store_stats(&self) -> Vec<(PathBuf, protocol::stats::StoreStats)> {
        self.0.iter().filter_map(|disk| Some((disk.dir.clone(), disk.store()?.stats()))).collect()
    }

    pub fn batch_stats(&self) -> Vec<(PathBuf, protocol::stats::BatchStats)> {
        let of_disk = |disk: &Bay| {
            let driver = disk.contents.lock().current.clone()?;
            Some((disk.dir.clone(), driver.with(|shard| shard.stats().clone())))
        };
        self.0.iter().filter_map(of_disk).collect()
    }

    /// Whether a disk that the server started with has yet to open, fail or hang.
    pub fn is_any_opening(&self) -> bool {
        self.0.iter().any(Bay::is_opening)
    }

    pub fn failed(&self) -> Vec<FailedDisk> {
        let describe = |disk: &Bay| {
            let cause =
                disk.store().map_or_else(|| Some(disk.why_closed()), |store| store.why_out_of_use())?;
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
    ) -> Result<Store, StartError> {
        let disk = &self.0[nth];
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
        let mut contents = disk.contents.lock();
        contents.current = Some(Driver::new(store.clone(), incarnation, config));
        contents.open_failure = None;
        contents.admitted_count += 1;
        Ok(store)
    }
}
