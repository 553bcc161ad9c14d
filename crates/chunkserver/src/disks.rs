//! A server's disks. It outlives a broken one as long as it has another, and takes it back if it recovers.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use protocol::messages::heartbeat::DiskReport;
use rpc::Identity;
use store::{OpenError, Store};

use crate::server::Server;
use crate::{Config, StartError};

const REOPEN_INTERVAL: Duration = Duration::from_secs(5);

/// Each directory, with its store once that has opened.
pub(crate) struct Disks(Vec<(PathBuf, OnceLock<Store>)>);

impl Disks {
    pub async fn open(config: &Config, identity: &Identity) -> Result<Self, StartError> {
        let disks = Self(config.disks.iter().map(|dir| (dir.clone(), OnceLock::new())).collect());
        let mut broken = None;
        for (nth, dir) in config.disks.iter().enumerate() {
            match Store::open(dir, config.tuning.store.clone()).await {
                Ok(store) => disks.admit(nth, store, identity)?,
                Err(error @ (OpenError::Io { .. } | OpenError::DamagedIdentity(_))) => {
                    tracing::error!(%error, "carrying on without this disk");
                    broken = Some(error);
                }
                Err(error) => return Err(error.into()),
            }
        }
        match broken {
            Some(error) if disks.iter().next().is_none() => Err(error.into()),
            _ => Ok(disks),
        }
    }

    /// Those that are open. None ever leaves.
    pub fn iter(&self) -> impl Iterator<Item = &Store> {
        self.0.iter().filter_map(|(_, store)| store.get())
    }

    pub fn reports(&self) -> Vec<(PathBuf, Option<DiskReport>)> {
        self.0.iter().map(|(dir, store)| (dir.clone(), store.get().map(Store::report))).collect()
    }

    fn admit(&self, nth: usize, store: Store, identity: &Identity) -> Result<(), StartError> {
        let (dir, slot) = &self.0[nth];
        if self.iter().any(|other| other.disk() == store.disk()) {
            return Err(StartError::SameDisk(dir.clone()));
        }
        if let Some(ours) = store.cluster().filter(|ours| identity.join(*ours).is_err()) {
            return Err(StartError::OtherCluster {
                ours,
                theirs: identity.cluster().expect("it has joined one"),
            });
        }
        slot.get_or_init(|| store);
        Ok(())
    }
}

/// Keeps trying the disks that didn't open. A failed lease may be waiting for the testimony of one (S10).
pub(crate) async fn reopen_broken(server: Arc<Server>) {
    let mut broken: Vec<_> =
        server.disks.0.iter().enumerate().filter(|(_, (_, store))| store.get().is_none()).collect();
    while !broken.is_empty() {
        runtime::sleep(REOPEN_INTERVAL).await;
        for (nth, disk @ (dir, _)) in std::mem::take(&mut broken) {
            let Ok(store) = Store::open(dir, server.tuning.store.clone()).await else {
                broken.push((nth, disk));
                continue;
            };
            let decision = store.decision();
            match server.disks.admit(nth, store, &server.identity) {
                Ok(()) => {
                    runtime::probe("a disk that failed to open comes back");
                    tracing::info!(dir = %dir.display(), "this disk works again");
                    decision.inspect(|decision| server.note(*decision));
                }
                Err(error) => tracing::error!(dir = %dir.display(), %error, "leaving this disk out"),
            }
        }
    }
}
